//! Random rows in every form that a batch can take, and a way to run an operator over them.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use expr::{Column, ColumnId, SortKey};
use memory::Account;
use model::dictionary::{DictionaryValues, TextDictionary};
use model::{Batch, Interval, Layout, Numeric, Result, Type, Value};
use plan::physical::{Node, NodeId, Operator};
use rand::prelude::*;

use crate::operator::{Breaker, Setup};

pub type Row = Vec<Value>;

/// One of each layout.
pub const TYPES: [Type; 11] = {
    use Type::*;
    [Bool, Int2, Int4, Int8, Decimal { precision: 30, scale: 2 }, Float4, Float8, Numeric, Interval, Text, Bytea]
};
/// Memory with which nothing spills, and with which everything does.
pub const BUDGETS: [usize; 2] = [1 << 30, 0];

/// Columns whose ids are their positions, and their rows.
pub struct Sample {
    pub columns: Vec<Column>,
    pub rows: Vec<Row>,
}

impl Sample {
    pub fn of_rows(types: &[Type], rows: impl IntoIterator<Item = Row>) -> Self {
        let columns = types.iter().zip(0..).map(|(&ty, id)| Column { id: ColumnId(id), ty }).collect();
        Self { columns, rows: rows.into_iter().collect() }
    }

    /// Each column has about the given number of distinct values. Some have NULLs, and some drift as they go.
    pub fn random(columns: &[(Type, i64)], rows: usize, random: &mut StdRng) -> Self {
        let habits: Vec<_> =
            columns.iter().map(|_| (random.random(), random.random_bool(0.3), random.random())).collect();
        let row = |row: usize| {
            let cell = |(&(ty, distinct), &(has_nulls, drifts, is_spread)): (&(Type, i64), &(bool, bool, bool))| {
                let drifted = row as i64 * distinct / rows as i64 + random.random_range(0..2.min(distinct));
                let number = if drifts { drifted } else { random.random_range(0..distinct) } - distinct / 2;
                if has_nulls && random.random_bool(0.1) { Value::Null } else { value(ty, number, is_spread, random) }
            };
            columns.iter().zip(&habits).map(cell).collect()
        };
        Self::of_rows(&columns.iter().map(|&(ty, _)| ty).collect::<Vec<_>>(), (0..rows).map(row))
    }

    /// A new column, for an operator's `n`th result.
    pub fn result(&self, n: usize, ty: Type) -> Column {
        Column { id: ColumnId((self.columns.len() + n) as u32), ty }
    }

    pub fn node(&self, operator: Operator, columns: Vec<Column>) -> Node {
        let node = |operator, inputs, columns| Node { id: NodeId(0), operator, inputs, columns, estimated_rows: 1.0 };
        node(operator, vec![node(Operator::ClientData, Vec::new(), self.columns.clone())], columns)
    }

    /// The rows as slices of many lengths, their text flat in some and in a dictionary in others.
    pub fn batches(&self, random: &mut StdRng) -> Vec<Batch> {
        let layouts: Vec<_> = self.columns.iter().map(|column| column.ty.layout()).collect();
        let flat = Batch::from_rows(&layouts, &self.rows);
        let as_dictionary = |column: &ArrayRef| -> ArrayRef {
            if Layout::of(column) != Layout::Text {
                return column.clone();
            }
            let keys = UInt32Array::new((0..column.len() as u32).collect(), column.nulls().cloned());
            TextDictionary::new(keys, &DictionaryValues::new(column.as_string())).unwrap().into_array()
        };
        let coded = Batch::new(flat.columns().iter().map(as_dictionary).collect(), flat.rows());
        let mut batches = Vec::new();
        let mut start = 0;
        while start < flat.rows() {
            let most = *[3, 300, 6000].choose(random).unwrap();
            let rows = random.random_range(0..=most).min(flat.rows() - start);
            batches.push(if random.random() { &flat } else { &coded }.slice(start, rows));
            start += rows;
        }
        batches
    }

    /// The output of an operator that is fed and read by so many workers in turn.
    pub fn run(&self, breaker: Arc<dyn Breaker>, workers: usize) -> Result<Vec<Row>> {
        let batches = run(breaker, self.batches(&mut StdRng::seed_from_u64(self.rows.len() as u64)), workers)?;
        Ok(batches.iter().flat_map(rows_of).collect())
    }
}

pub fn run(breaker: Arc<dyn Breaker>, batches: Vec<Batch>, workers: usize) -> Result<Vec<Batch>> {
    let mut writers = (0..workers).map(|_| breaker.clone().writer()).collect::<Result<Vec<_>>>()?;
    batches.into_iter().enumerate().try_for_each(|(index, batch)| writers[index % workers].push(batch))?;
    writers.into_iter().try_for_each(|writer| writer.finish())?;
    let readers = if breaker.is_ordered() { 1 } else { workers };
    let mut readers = (0..readers).map(|_| breaker.clone().reader()).collect::<Result<Vec<_>>>()?;
    let mut output = Vec::new();
    while let Some(mut reader) = readers.pop() {
        if let Some(batch) = reader.next()? {
            output.extend(Some(batch).filter(|batch| batch.rows() > 0));
            readers.insert(0, reader);
        }
    }
    Ok(output)
}

pub fn rows_of(batch: &Batch) -> Vec<Row> {
    (0..batch.rows()).map(|row| batch.row(row)).collect()
}

pub fn setup(memory_bytes: usize, workers: usize) -> Setup {
    Setup { context: Arc::default(), memory: Account::standalone(memory_bytes), workers, sites: 1 }
}

/// The value for a number, spelled in any of its equal ways. With `is_spread`, values span their whole type.
fn value(ty: Type, number: i64, is_spread: bool, random: &mut StdRng) -> Value {
    let spread = if is_spread { number.wrapping_mul(0x5851_f42d_4c95_7f2d) } else { number };
    match ty.layout() {
        Layout::Bool => Value::Bool(number % 2 == 0),
        Layout::I16 => Value::Int((spread as i16).into()),
        Layout::I32 => Value::Int((spread as i32).into()),
        Layout::I64 => Value::Int(spread.into()),
        Layout::I128 => Value::Int(i128::from(spread) * if is_spread { 1 << 30 } else { 1 }),
        Layout::F32 | Layout::F64 => Value::Float(match number {
            0 if random.random() => -0.0,
            1 if is_spread => f64::NAN,
            -1 if is_spread => f64::NEG_INFINITY,
            _ => (number % 64) as f64 / 4.0,
        }),
        Layout::Numeric => {
            let zeros = random.random_range(0..3);
            let value = Numeric::new(i128::from(spread) * 10i128.pow(zeros), 1 + zeros as u8);
            Value::Numeric(if zeros == 2 && number % 7 == 3 { value.long().at_scale(50).into() } else { value })
        }
        Layout::Interval => {
            let days = random.random_range(0..3);
            Value::Interval(Interval { months: 0, days, micros: (number - i64::from(days) * 24) * 3_600_000_000 })
        }
        Layout::Text if number == 0 => Value::Text(String::new()),
        Layout::Text => Value::Text(if is_spread { format!("Zoë and {spread}") } else { number.to_string() }),
        Layout::Bytes => Value::Bytes(spread.to_le_bytes()[..number.rem_euclid(9) as usize].to_vec()),
    }
}

pub fn position(expr: &expr::Expr) -> usize {
    expr.as_column().expect("samples are sorted and grouped by columns").id.0 as usize
}

pub fn random_key(column: Column, random: &mut StdRng) -> SortKey {
    SortKey { expr: column.into(), descending: random.random(), nulls_first: random.random() }
}

pub fn ascending(column: Column) -> SortKey {
    SortKey { expr: column.into(), descending: false, nulls_first: false }
}

pub fn compare_values(a: &Value, b: &Value, key: &SortKey) -> Ordering {
    match a.compare(b) {
        Some(ordering) if key.descending => ordering.reverse(),
        Some(ordering) => ordering,
        None if key.nulls_first => b.is_null().cmp(&a.is_null()),
        None => a.is_null().cmp(&b.is_null()),
    }
}

pub fn compare(a: &Row, b: &Row, keys: &[SortKey]) -> Ordering {
    let mut orderings = keys.iter().map(|key| compare_values(&a[position(&key.expr)], &b[position(&key.expr)], key));
    orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
}

/// Asserts that the rows are equal as SQL sees them, in the same order.
#[track_caller]
pub fn assert_same(actual: &[Row], expected: &[Row], case: &dyn std::fmt::Debug) {
    let is_same = |(a, b): (&Value, &Value)| a == b || a.compare(b) == Some(Ordering::Equal);
    for (actual, expected) in actual.iter().zip(expected) {
        assert!(actual.iter().zip(expected).all(is_same), "{actual:?}\nshould be\n{expected:?}\nin {case:?}");
    }
    assert_eq!(actual.len(), expected.len(), "in {case:?}");
}
