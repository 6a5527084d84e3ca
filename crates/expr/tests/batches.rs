//! A batch must give what its rows would give one at a time.
//!
//! A row whose columns are replaced by literals is computed by the functions' definitions alone. So these tests hold
//! the kernels, dictionaries, speculation and `simplify` against the code that is itself compared with PostgreSQL.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, StringArray, UInt32Array};
use ledgerline_expr::numeric;
use ledgerline_expr::*;
use model::dictionary::{DictionaryValues, TextDictionary};
use model::{Batch, Interval, Numeric, Result, SqlState, Type, Value};
use rand::prelude::*;

const fn decimal(precision: u8, scale: u8) -> Type {
    Type::Decimal { precision, scale }
}

#[rustfmt::skip]
const TYPES: [Type; 18] = [
    Type::Bool, Type::Int2, Type::Int4, Type::Int8, Type::Float4, Type::Float8, decimal(9, 2), decimal(18, 0),
    decimal(20, 4), decimal(38, 2), Type::Numeric, Type::Text, Type::Char(Some(4)), Type::Date, Type::Timestamp,
    Type::TimestampTz, Type::Interval, Type::Int4,
];
const WORDS: [&str; 16] =
    ["", "%a%", "%_a_%", "%e_r%", "ÉaB", "%b%%", "day", "a", "ab", "12", "a%", "%b", "é_", "year", "epoch", "month"];

fn random_value(random: &mut StdRng, ty: Type, is_tame: bool) -> Value {
    let mut integer = |limit: i128| match random.random_range(0..if is_tame { 1 } else { 4 }) {
        0 => random.random_range(-20..=20),
        1 => random.random_range(-limit..=limit),
        2 => random.random_range(-limit.isqrt()..=limit.isqrt()),
        _ => *[limit, -limit].choose(random).unwrap(),
    };
    match ty {
        Type::Bool => Value::Bool(integer(20) > 0),
        Type::Int2 => Value::Int(integer(i16::MAX.into())),
        Type::Int4 => Value::Int(integer(i32::MAX.into())),
        Type::Int8 => Value::Int(integer(i64::MAX.into())),
        Type::Decimal { precision, .. } => Value::Int(integer(10_i128.pow(precision.into()) - 1)),
        Type::Numeric => {
            let value = Numeric::new(integer(1 << 100), integer(20).unsigned_abs() as u8);
            let is_long = value.scale() % 4 == 3;
            Value::Numeric(if is_long { numeric::multiply(&value, &Numeric::new(7, 38)).unwrap() } else { value })
        }
        Type::Float4 | Type::Float8 => match integer(1 << 20) {
            19 => Value::Float(f64::NAN),
            20 => Value::Float(f64::INFINITY),
            quarters => Value::Float(quarters as f64 / 4.0),
        },
        Type::Date => Value::Int(integer(2_000_000)),
        Type::Timestamp | Type::TimestampTz => Value::Int(integer(8_000_000) * 21_600_000_000),
        Type::Interval => {
            let (months, days) = (integer(20) as i32 / 15, integer(100_000) as i32);
            Value::Interval(Interval { months, days, micros: integer(1 << 50) as i64 })
        }
        _ => Value::Text(
            WORDS[integer(20).unsigned_abs() as usize % WORDS.len()]
                .chars()
                .take(if ty == Type::Text { 9 } else { 4 })
                .collect(),
        ),
    }
}

/// Tries random nodes until one is well typed.
fn random_expr(random: &mut StdRng, depth: u32) -> Expr {
    const OPS: [CompareOp; 7] = {
        use CompareOp::*;
        [Eq, NotEq, Lt, LtEq, Gt, GtEq, NotDistinct]
    };
    const NAMES: &str = "+ - * / % + - * || ~~ !~~* ~ extract date_part date_trunc round trunc substr greatest least nullif strpos to_char concat & # >> << power";
    const UNARY_NAMES: &str = "- abs floor ceil round sqrt ln lower upper trunc sign sin acos log radians";
    if depth == 0 {
        let position = random.random_range(0..TYPES.len());
        return match random.random_range(0..20) {
            0 => Expr::null(TYPES[position]),
            1..8 => Expr::Literal(random_value(random, TYPES[position], true), TYPES[position]),
            _ => Column { id: ColumnId(position as u32), ty: TYPES[position] }.into(),
        };
    }
    let shape = random.random_range(0..17);
    loop {
        let [a, b] = [depth - 1, random.random_range(0..depth)].map(|depth| random_expr(random, depth));
        let (a, b) = if random.random() { (a, b) } else { (b, a) };
        let condition = |random: &mut StdRng| loop {
            let (a, b) = (random_expr(random, depth - 1), random_expr(random, 0));
            if let Ok(condition) = compare(*OPS.choose(random).unwrap(), a, b) {
                return condition;
            }
        };
        let expr = match shape {
            0 => coerce(a, *TYPES.choose(random).unwrap(), Coercion::Explicit),
            1 => Ok(condition(random)),
            2 => unify("COALESCE", vec![a, b]).map(Expr::Coalesce),
            3 => unify("CASE", vec![a, b]).map(|mut results| Expr::Case {
                otherwise: Box::new(results.remove(1)),
                branches: vec![(condition(random), results.remove(0))],
            }),
            4 => Ok(Expr::Not(Box::new(Expr::And(vec![condition(random), Expr::IsNull(Box::new(a))])))),
            5 => {
                let shared = condition(random);
                Ok(Expr::Or((0..2).map(|_| Expr::And(vec![shared.clone(), condition(random)])).collect()))
            }
            6 => {
                let items =
                    (0..random.random_range(1..20)).map(|_| Expr::Literal(random_value(random, b.ty(), true), b.ty()));
                in_list(a, items.chain([b.clone()]).collect())
            }
            // The same value is needed for all rows, for some, and for some of those.
            15 | 16 => {
                let first = Expr::Case {
                    branches: vec![(condition(random), a.clone())],
                    otherwise: Box::new(Expr::null(a.ty())),
                };
                let is_missing = Expr::IsNull(Box::new(if shape == 15 { a.clone() } else { first.clone() }));
                let guard = Expr::Or(vec![is_missing, condition(random)]);
                Ok(Expr::Case {
                    branches: vec![(guard, Expr::Coalesce(vec![first, a.clone()]))],
                    otherwise: Box::new(a),
                })
            }
            7 => call(UNARY_NAMES.split(' ').choose(random).unwrap(), vec![a]),
            _ => call(NAMES.split(' ').choose(random).unwrap(), vec![a, b]),
        };
        if let Ok(expr) = expr {
            return expr;
        }
    }
}

/// Sliced, with other values left beneath the NULLs, and with text sometimes in a dictionary.
fn random_column(random: &mut StdRng, ty: Type, rows: usize, is_tame: bool) -> ArrayRef {
    let values: Vec<Value> = (0..rows + 3).map(|_| random_value(random, ty, is_tame)).collect();
    let mut array = Value::to_array(ty.layout(), &values);
    if array.as_any().is::<StringArray>() && random.random() {
        let keys = UInt32Array::from_iter_values((0..rows + 3).map(|_| random.random_range(0..4)));
        array = TextDictionary::new(keys, &DictionaryValues::new(&array.as_string().slice(0, 4))).unwrap().into_array();
    }
    let null_share = *[0.0, 0.3].choose(random).unwrap();
    let is_null: BooleanArray = (0..rows + 3).map(|_| Some(random.random_bool(null_share))).collect();
    arrow::compute::nullif(&array, &is_null).unwrap().slice(3, rows)
}

fn one_row(expr: &Expr, row: &[Value], context: &Context) -> Result<Value> {
    let mut expr = expr.clone();
    expr.replace(&mut |node| {
        node.as_column().map(|column| Expr::Literal(row[column.id.0 as usize].clone(), column.ty))
    });
    evaluate_constant(&expr, context)
}

fn evaluator(expr: &Expr, context: &Context) -> Evaluator {
    Evaluator::new(expr, &(0..TYPES.len() as u32).map(ColumnId).collect::<Vec<_>>(), context).unwrap()
}

#[test]
fn a_batch_gives_what_its_rows_give_alone() {
    for seed in 0..6000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let context =
            Context { time_zone: ["", "Europe/Oslo"][seed as usize / 3 % 2].to_owned(), ..Context::default() };
        let (expr, is_tame) = (random_expr(random, 1 + seed as u32 % 3), random.random());
        let batch = Batch::new(TYPES.iter().map(|&ty| random_column(random, ty, 100, is_tame)).collect(), 100);
        let alone: Vec<_> = (0..batch.rows()).map(|row| one_row(&expr, &batch.row(row), &context)).collect();
        let whole = evaluator(&expr, &context).evaluate(&batch);
        assert_eq!(whole.is_ok(), alone.iter().all(Result::is_ok), "seed {seed}: {expr:?} gave {whole:?}");
        assert!(alone.iter().all(|row| row.as_ref().err().is_none_or(|error| error.state != SqlState::INTERNAL_ERROR)));

        let batch = batch.filter(&alone.iter().map(|row| Some(row.is_ok())).collect()).unwrap();
        let expected: Vec<Value> = alone.into_iter().flatten().collect();
        let simple = simplify(expr.clone(), &context);
        assert_eq!(simple.ty(), expr.ty(), "seed {seed}");
        for expr in [&expr, &simple] {
            let evaluator = evaluator(expr, &context);
            let array = evaluator.evaluate(&batch).unwrap_or_else(|error| panic!("seed {seed}: {expr:?}: {error}"));
            for (row, expected) in expected.iter().enumerate() {
                let actual = Value::from_array(&array, row);
                let is_same = actual == *expected
                    || matches!((&actual, expected), (Value::Float(a), Value::Float(b)) if a.is_nan() && b.is_nan());
                assert!(is_same, "seed {seed}: {expr:?} gave {actual:?}, not {expected:?}, for {:?}", batch.row(row));
            }
            if expr.ty() == Type::Bool {
                let selected: Vec<bool> = evaluator.select(&batch).unwrap().iter().collect();
                assert!(
                    selected.iter().copied().eq(expected.iter().map(|value| *value == Value::Bool(true))),
                    "seed {seed}"
                );
            }
        }
    }
}

/// Up to a random number of digits, and at one scale even as `Numeric`s, so that a batch may take narrower loops.
fn exact_numbers(random: &mut StdRng) -> (Type, ArrayRef) {
    let scale = *[0, 2, 6, 17, 18, 19, 30].choose(random).unwrap();
    let precision = (*[9, 18, 19, 28, 38].choose(random).unwrap()).max(scale);
    let ty = if random.random() { decimal(precision, scale) } else { Type::Numeric };
    let limit = 10_i128.pow((*[1, 4, 9, 16, 17, 18, 19, 38].choose(random).unwrap()).min(precision).into()) - 1;
    let value = |_| {
        let half = 5 * 10_i128.pow(random.random_range(0..=limit.ilog10())) - random.random_range(0..2);
        let units =
            *[limit, half, 0, random.random_range(0..=limit), random.random_range(0..=limit)].choose(random).unwrap();
        match (random.random_range(0..9), ty) {
            (0, _) => Value::Null,
            (sign, Type::Numeric) => Value::Numeric(Numeric::new(if sign < 4 { -units } else { units }, scale)),
            (sign, _) => Value::Int(if sign < 4 { -units } else { units }),
        }
    };
    (ty, Value::to_array(ty.layout(), &(0..23).map(value).collect::<Vec<_>>()).slice(3, 20))
}

#[test]
fn exact_numbers_give_the_same_in_loops_of_any_width() {
    let context = Context::default();
    for seed in 0..4000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let [(a_type, a), (b_type, b)] = [(); 2].map(|()| exact_numbers(random));
        let batch = Batch::new(vec![a, b], 20);
        let a = Expr::from(Column { id: ColumnId(0), ty: a_type });
        let b = if random.random_bool(0.8) {
            Column { id: ColumnId(1), ty: b_type }.into()
        } else {
            number_literal("2.50").unwrap()
        };
        let operation = call(["+", "-", "*", "*", "/"].choose(random).unwrap(), vec![a.clone(), b]).unwrap();
        let operand = if random.random_bool(0.3) { a } else { operation };
        let places = *[0, 1, 2, 5, 16].choose(random).unwrap();
        let expr = match random.random_range(0..3) {
            0 => Ok(operand),
            1 => call("round", vec![operand, number_literal(&places.to_string()).unwrap()]),
            _ => {
                let types = [
                    Type::Int4,
                    Type::Int8,
                    Type::Numeric,
                    decimal(17, places),
                    decimal(20, places),
                    decimal(38, places),
                ];
                coerce(operand, *types.choose(random).unwrap(), Coercion::Explicit)
            }
        };
        let expr = expr.unwrap();
        let alone: Vec<_> = (0..batch.rows()).map(|row| one_row(&expr, &batch.row(row), &context)).collect();
        let evaluator = evaluator(&expr, &context);
        assert_eq!(evaluator.evaluate(&batch).is_ok(), alone.iter().all(Result::is_ok), "seed {seed}: {expr:?}");
        let array =
            evaluator.evaluate(&batch.filter(&alone.iter().map(|row| Some(row.is_ok())).collect()).unwrap()).unwrap();
        let actual: Vec<Value> = (0..array.len()).map(|row| Value::from_array(&array, row)).collect();
        assert_eq!(actual, alone.into_iter().flatten().collect::<Vec<_>>(), "seed {seed}: {expr:?}");
    }
}

#[test]
fn a_period_is_the_same_whether_it_is_worked_out_looked_up_or_tested_as_a_range() {
    const HOUR: i128 = 3_600_000_000;
    let random = &mut StdRng::seed_from_u64(0);
    let mut ranges = 0;
    for round in 0..1500 {
        let context = Context { time_zone: ["", "", "Europe/Oslo"][round % 3].to_owned(), ..Context::default() };
        let ty = *[Type::Date, Type::Timestamp, Type::TimestampTz].choose(random).unwrap();
        let unit = "hour day week month quarter year century isodow".split(' ').choose(random).unwrap();
        let (unit, moment) = (Expr::Literal(Value::Text(unit.to_owned()), Type::Text), Column { id: ColumnId(0), ty });
        let period = match "extract date_part date_trunc date_trunc cast".split(' ').choose(random).unwrap() {
            "cast" => coerce(moment.into(), Type::Date, Coercion::Explicit),
            name => call(name, vec![unit, moment.into()]),
        };
        let period = period.unwrap();
        // Around a new year, in batches that move on through time.
        let mut random_value =
            |first_day: i128| match (random.random_range(0..10), first_day + random.random_range(0..20)) {
                (0, _) => Value::Null,
                (_, day) if ty == Type::Date => Value::Int(day),
                (_, day) => Value::Int(day * 24 * HOUR + random.random_range(-1..=1)),
            };
        let batches =
            [20_070, 20_080, 20_120].map(|first_day| (0..150).map(|_| random_value(first_day)).collect::<Vec<_>>());
        let Ok(mut constant) =
            one_row(&period, &[Value::Int(batches[1].iter().find_map(Value::as_int).unwrap())], &context)
        else {
            continue;
        };
        if let Value::Int(constant) = &mut constant {
            *constant += random.random_range(-1..=1);
        }
        let op =
            *[CompareOp::Eq, CompareOp::Lt, CompareOp::LtEq, CompareOp::Gt, CompareOp::GtEq].choose(random).unwrap();
        let test = compare(op, period.clone(), Expr::Literal(constant, period.ty())).unwrap();
        let simple = simplify(test.clone(), &context);
        ranges += usize::from(matches!(simple, Expr::And(_)));
        for (meant, run) in [(&period, &period), (&test, &test), (&test, &simple)] {
            let evaluator = evaluator(run, &context);
            for moments in &batches {
                let got = evaluator.evaluate(&Batch::new(vec![Value::to_array(ty.layout(), moments)], 150)).unwrap();
                for (row, moment) in moments.iter().enumerate().step_by(5) {
                    let expected = one_row(meant, std::slice::from_ref(moment), &context).unwrap();
                    assert_eq!(Value::from_array(&got, row), expected, "{run:?} of {moment:?}");
                }
            }
        }
    }
    assert!(ranges > 50, "{ranges}");
}

#[test]
fn division_by_a_constant_is_exact_at_the_extremes() {
    let dividends = [i64::MIN, i64::MIN + 1, -7, -1, 0, 6, 7, 1 << 62, i64::MAX - 1, i64::MAX];
    let batch = Batch::new(vec![Arc::new(arrow::array::Int64Array::from(dividends.to_vec()))], dividends.len());
    for divisor in [2, 3, 7, 1 << 31, 2_147_483_647, (1 << 62) + 1, i64::MAX] {
        let quotient =
            call("/", vec![Column { id: ColumnId(0), ty: Type::Int8 }.into(), Expr::bigint(divisor)]).unwrap();
        let quotients = evaluator(&quotient, &Context::default()).evaluate(&batch).unwrap();
        for (row, dividend) in dividends.iter().enumerate() {
            assert_eq!(Value::from_array(&quotients, row), Value::Int((dividend / divisor).into()));
        }
    }
}

#[test]
fn text_too_large_for_a_batch_is_refused_even_from_a_dictionary() {
    let text = TextDictionary::repeat(&DictionaryValues::new(&StringArray::from(vec!["x"])), 4096);
    let batch = Batch::new(vec![text.into_array()], 4096);
    let column = Column { id: ColumnId(0), ty: Type::Text };
    let repeated = call("repeat", vec![column.into(), number_literal("100000").unwrap()]).unwrap();
    for batch in [batch.flatten().unwrap(), batch] {
        let evaluator = evaluator(&repeated, &Context::default());
        assert_eq!(evaluator.evaluate(&batch).unwrap_err().state, SqlState::OUT_OF_MEMORY);
        assert!(evaluator.evaluate(&batch.slice(0, 100)).is_ok());
    }
}

#[test]
fn values_read_back_as_they_were_written() {
    let context = Context { time_zone: "Asia/Kathmandu".to_owned(), ..Context::default() };
    let random = &mut StdRng::seed_from_u64(0);
    for (ty, format) in TYPES.into_iter().flat_map(|ty| [(ty, Format::Text), (ty, Format::Binary)]) {
        let array = random_column(random, ty, 500, false);
        let writer = ValueWriter::new(&array, ty, format, &context).unwrap();
        let mut reader = ValueReader::new(ty, format, &context).unwrap();
        for row in 0..array.len() {
            let mut spelled = Vec::new();
            let is_present = writer.write(row, &mut spelled);
            reader.push(is_present.then_some(&spelled)).unwrap();
            let expected = Value::from_array(&array, row);
            assert_eq!(Value::from_array(&reader.finish(), 0), expected, "{ty:?} as {format:?}");
        }
    }
}

#[test]
fn operands_that_fit_only_one_at_a_time_are_refused() {
    let long = || {
        let letter = Expr::Literal(Value::Text("x".to_owned()), Type::Text);
        call("repeat", vec![letter, number_literal("10000000").unwrap()]).unwrap()
    };
    let count =
        |operands| evaluate_constant(&call("num_nonnulls", vec![long(); operands]).unwrap(), &Context::default());
    assert_eq!(count(1), Ok(Value::Int(1)));
    assert_eq!(count(100).unwrap_err().state, SqlState::OUT_OF_MEMORY);
}
