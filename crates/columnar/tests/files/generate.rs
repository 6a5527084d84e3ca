//! Random columns with the shapes that the encodings tell apart, and random conditions on them.

use std::cmp::Ordering;

use expr::{CompareOp, Expr};
use ledgerline_columnar::Encodings;
use model::{Interval, Layout, Numeric, Type, Value};
use rand::prelude::*;

use crate::table::{Row, column};

/// One of each layout.
pub const TYPES: [Type; 11] = [
    Type::Bool,
    Type::Int2,
    Type::Int4,
    Type::Int8,
    Type::Decimal { precision: 38, scale: 2 },
    Type::Float4,
    Type::Float8,
    Type::Numeric,
    Type::Interval,
    Type::Text,
    Type::Bytea,
];

/// Each is mostly on, and half the time they are forced.
pub fn encodings(rng: &mut StdRng) -> Encodings {
    Encodings {
        bloom_filters: rng.random_bool(0.8),
        paged_dictionaries: rng.random_bool(0.8),
        sized_frames: rng.random_bool(0.8),
        token_text: rng.random_bool(0.8),
        zstd_text: rng.random_bool(0.8),
        large_blocks: rng.random_bool(0.8),
        decimal_floats: rng.random_bool(0.8),
        cascades: rng.random_bool(0.8),
        fingerprints: rng.random_bool(0.8),
        time_order: rng.random_bool(0.8),
        whole_footers: false,
        is_forced: rng.random_bool(0.5),
    }
}

pub fn rows(rng: &mut StdRng, types: &[Type], count: usize) -> Vec<Row> {
    let columns: Vec<Vec<Value>> = types.iter().map(|&ty| values(rng, ty, count)).collect();
    (0..count).map(|row| columns.iter().map(|column| column[row].clone()).collect()).collect()
}

/// Stretches of different shapes, so that one column changes its encoding from block to block.
pub fn values(rng: &mut StdRng, ty: Type, count: usize) -> Vec<Value> {
    let mut values = Vec::new();
    while values.len() < count {
        let length = rng.random_range(1..12_000).min(count - values.len());
        let null_chance = *[0.0, 0.0, 0.0, 0.02, 0.9, 1.0].choose(rng).unwrap();
        let change_chance = *[1.0, 1.0, 0.1, 0.01].choose(rng).unwrap();
        let spread_bits = *[0, 1, 3, 6, rng.random_range(0..=64)].choose(rng).unwrap();
        let base = *[0, 0, -40, i64::MIN, i64::MAX, rng.random()].choose(rng).unwrap();
        let (slope, step) = (rng.random_range(0..2), *[1, 1, 6, 60_000_000].choose(rng).unwrap());
        let mut number = base;
        for row in 0..length as i64 {
            if rng.random_bool(change_chance) {
                let noise = rng.random::<u64>().unbounded_shr(64 - spread_bits) as i64;
                number = base.wrapping_add(noise.wrapping_add(slope * row).wrapping_mul(step));
            }
            values.push(if rng.random_bool(null_chance) { Value::Null } else { value_for(ty, number) });
        }
    }
    values
}

pub fn value_for(ty: Type, number: i64) -> Value {
    let wide = i128::from(number) << (if number % 5 == 4 { 60 } else { 0 });
    let special = [-0.0, 0.0, f64::NAN, -f64::NAN, f64::INFINITY, f64::NEG_INFINITY];
    let float = special.get(number as usize).copied().unwrap_or(number as f64 / 8.0);
    let text = || format!("{}{number}", ["", "é", "a long shared prefix "][number.rem_euclid(3) as usize]);
    match ty.layout() {
        Layout::Bool => Value::Bool(number % 2 == 0),
        Layout::I16 => Value::Int((number as i16).into()),
        Layout::I32 => Value::Int((number as i32).into()),
        Layout::I64 => Value::Int(number.into()),
        Layout::I128 => Value::Int(wide),
        Layout::F32 => Value::Float((float as f32).into()),
        Layout::F64 => Value::Float(float),
        Layout::Numeric if number % 7 == 3 => Value::Numeric(Numeric::new(wide, 2).long().at_scale(50).into()),
        Layout::Numeric => Value::Numeric(Numeric::new(wide, number.rem_euclid(3) as u8)),
        Layout::Interval => {
            Value::Interval(Interval { months: (number % 3) as i32, days: number as i32, micros: number })
        }
        Layout::Text => Value::Text(if number == 0 { String::new() } else { text() }),
        Layout::Bytes => Value::Bytes(number.to_le_bytes()[..number.rem_euclid(9) as usize].repeat(2)),
    }
}

/// Its literals are mostly values that the rows have.
pub fn condition(rng: &mut StdRng, types: &[Type], rows: &[Row], depth: u32) -> Expr {
    use CompareOp::*;
    let position = rng.random_range(0..types.len());
    let (mut ty, mut subject) = (types[position], column(position, types[position]));
    if matches!(ty, Type::Int2 | Type::Int4) && rng.random_bool(0.3) {
        (ty, subject) = (Type::Int8, Expr::Cast { input: Box::new(subject), to: Type::Int8, explicit: false });
    }
    let literal = |rng: &mut StdRng| match rows.choose(rng) {
        Some(row) if rng.random_bool(0.8) => Expr::Literal(row[position].clone(), ty),
        _ => Expr::Literal(value_for(ty, *[0, -1, 40_000, i64::MIN, i64::MAX].choose(rng).unwrap()), ty),
    };
    let op = *[Eq, NotEq, Lt, LtEq, Gt, GtEq].choose(rng).unwrap();
    let part = |rng: &mut StdRng| condition(rng, types, rows, depth + 1);
    match rng.random_range(0..if depth < 2 { 11 } else { 8 }) {
        0..=3 => Expr::Compare(op, Box::new(subject), Box::new(literal(rng))),
        4 => Expr::Compare(op, Box::new(literal(rng)), Box::new(subject)),
        5 => Expr::InList(Box::new(subject), (0..rng.random_range(1..12)).map(|_| literal(rng)).collect()),
        6 if ty == Type::Bool => subject,
        6 => Expr::Not(Box::new(Expr::IsNull(Box::new(subject)))),
        7 => Expr::IsNull(Box::new(subject)),
        8 => Expr::Or(vec![part(rng), part(rng)]),
        9 => Expr::And(vec![part(rng), part(rng)]),
        _ => Expr::Not(Box::new(part(rng))),
    }
}

/// The reference: SQL's three-valued logic, one row at a time.
pub fn holds(condition: &Expr, row: &Row) -> Option<bool> {
    fn value<'a>(expr: &'a Expr, row: &'a Row) -> &'a Value {
        match expr {
            Expr::Column(column) => &row[column.id.0 as usize],
            Expr::Cast { input, .. } => value(input, row),
            Expr::Literal(value, _) => value,
            _ => unreachable!(),
        }
    }
    let any = |parts: Vec<Option<bool>>| {
        parts.contains(&Some(true)).then_some(true).or((!parts.contains(&None)).then_some(false))
    };
    match condition {
        Expr::Compare(op, left, right) => value(left, row).compare(value(right, row)).map(|order| match op {
            CompareOp::Eq | CompareOp::NotDistinct => order.is_eq(),
            CompareOp::NotEq => order.is_ne(),
            CompareOp::Lt => order.is_lt(),
            CompareOp::LtEq => order.is_le(),
            CompareOp::Gt => order.is_gt(),
            CompareOp::GtEq => order.is_ge(),
        }),
        Expr::InList(sought, items) => {
            any(items.iter().map(|item| value(sought, row).compare(value(item, row)).map(Ordering::is_eq)).collect())
        }
        Expr::Or(parts) => any(parts.iter().map(|part| holds(part, row)).collect()),
        Expr::And(parts) => any(parts.iter().map(|part| holds(part, row).map(|is| !is)).collect()).map(|is| !is),
        Expr::Not(input) => holds(input, row).map(|is| !is),
        Expr::IsNull(input) => Some(value(input, row).is_null()),
        other => value(other, row).compare(&Value::Bool(true)).map(Ordering::is_eq),
    }
}
