//! Brings an aggregate's groups up to date, given the aggregates of the rows that were added to them and removed.
//!
//! Counts and sums are added and subtracted. A group is in *doubt* if that cannot tell its value: it has lost a row that
//! may have been its minimum or maximum, a sum has come to 0 and may now be NULL, or a sum without a fixed scale has lost a
//! term. The caller computes those groups again.

use std::cmp::Ordering;
use std::collections::{HashMap, HashSet};

use expr::{Aggregate, AggregateFunction, Expr};
use model::{Batch, Result, SqlError, SqlState, Type, Value};

use super::part::Part;

type Key = Vec<Value>;

pub(super) struct Groups<'a> {
    part: &'a Part,
    /// For each group, the aggregates of the rows that it had or has gained, and of those that it has lost.
    sides: HashMap<Key, [Vec<Value>; 2]>,
}

/// The groups after a change.
pub(super) struct Updated<'a> {
    part: &'a Part,
    groups: HashMap<Key, Vec<Value>>,
    in_doubt: HashSet<Key>,
}

impl<'a> Groups<'a> {
    pub fn new(part: &'a Part) -> Self {
        Groups { part, sides: HashMap::new() }
    }

    /// The row has the part's outputs.
    pub fn add(&mut self, mut row: Vec<Value>, is_added: bool) -> Result<()> {
        let values = row.split_off(self.part.keys.len());
        let nothing = || vec![Value::Null; values.len()];
        let sides = self.sides.entry(row).or_insert_with(|| [nothing(), nothing()]);
        let side = &mut sides[usize::from(!is_added)];
        for ((total, value), (_, aggregate)) in side.iter_mut().zip(values).zip(&self.part.aggregates) {
            *total = match (&*total, value) {
                (_, Value::Null) => continue,
                (Value::Null, value) => value,
                (old, value) if let Some(wins) = extreme(aggregate) => {
                    if value.compare(old) == Some(wins) {
                        value
                    } else {
                        continue;
                    }
                }
                (old, value) => sum(old, &value)?,
            };
        }
        Ok(())
    }

    pub fn settle(self) -> Result<Updated<'a>> {
        let Groups { part, sides } = self;
        let count = part.aggregates.iter().position(|(_, it)| *it == Aggregate::count_rows()).expect("a part counts");
        let mut updated = Updated { part, groups: HashMap::new(), in_doubt: HashSet::new() };
        for (key, [gained, lost]) in sides {
            match whole(&gained[count]).cmp(&whole(&lost[count])) {
                Ordering::Less => return Err(SqlError::internal("a kept group has lost more rows than it had")),
                Ordering::Equal if !key.is_empty() => continue,
                _ => {}
            }
            let values = gained.into_iter().zip(lost).zip(&part.aggregates);
            let values = values.map(|((gained, lost), (_, aggregate))| remainder(aggregate, gained, &lost));
            match values.collect::<Result<Option<Vec<_>>>>()? {
                Some(values) => _ = updated.groups.insert(key, values),
                None => _ = updated.in_doubt.insert(key),
            }
        }
        Ok(updated)
    }
}

impl Updated<'_> {
    /// A condition that all rows of the groups in doubt meet, if there are any. It may hold for other whole groups too.
    pub fn rows_in_doubt(&self) -> Option<Expr> {
        let of_key = |(position, key): (usize, &expr::Column)| {
            let values: HashSet<_> = self.in_doubt.iter().map(|group| &group[position]).collect();
            let known = values.iter().filter(|value| !value.is_null());
            let known: Vec<_> = known.map(|value| Expr::Literal((*value).clone(), key.ty)).collect();
            let key = || Box::new(Expr::from(*key));
            match (known.is_empty(), values.contains(&Value::Null)) {
                (true, _) => Expr::IsNull(key()),
                (false, false) => Expr::InList(key(), known),
                (false, true) => Expr::Or(vec![Expr::InList(key(), known), Expr::IsNull(key())]),
            }
        };
        (!self.in_doubt.is_empty()).then(|| Expr::all(self.part.keys.iter().enumerate().map(of_key).collect()))
    }

    /// Takes a group that has been computed again.
    pub fn replace(&mut self, mut row: Vec<Value>) {
        let values = row.split_off(self.part.keys.len());
        self.in_doubt.remove(&row);
        self.groups.insert(row, values);
    }

    pub fn into_batch(self) -> Result<Batch> {
        if !self.in_doubt.is_empty() {
            return Err(SqlError::internal("a kept group that has rows was not found again"));
        }
        let rows: Vec<_> = self.groups.into_iter().map(|(key, values)| [key, values].concat()).collect();
        let layouts: Vec<_> = self.part.outputs().iter().map(|column| column.ty.layout()).collect();
        Ok(Batch::from_rows(&layouts, &rows))
    }
}

/// For a minimum or a maximum, how a value that replaces it compares with it.
fn extreme(aggregate: &Aggregate) -> Option<Ordering> {
    match aggregate.function {
        AggregateFunction::Min => Some(Ordering::Less),
        AggregateFunction::Max => Some(Ordering::Greater),
        _ => None,
    }
}

/// The aggregate of some rows without some of them. `None` if it is in doubt.
fn remainder(aggregate: &Aggregate, all: Value, lost: &Value) -> Result<Option<Value>> {
    if let Some(wins) = extreme(aggregate) {
        return Ok((lost.is_null() || all.compare(lost) == Some(wins)).then_some(all));
    }
    if matches!(aggregate.ty, Type::Numeric | Type::Float8) {
        return Ok(lost.is_null().then_some(all));
    }
    let left = whole(&all).checked_sub(whole(lost)).ok_or_else(out_of_range)?;
    let fits = match aggregate.ty {
        Type::Decimal { precision, .. } => left.unsigned_abs() < 10_u128.pow(precision.into()),
        _ => i64::try_from(left).is_ok(),
    };
    if !fits {
        return Err(out_of_range());
    }
    let may_be_null = aggregate.function == AggregateFunction::Sum && left == 0;
    Ok(if may_be_null { lost.is_null().then_some(all) } else { Some(Value::Int(left)) })
}

fn sum(a: &Value, b: &Value) -> Result<Value> {
    match (a, b) {
        (Value::Int(a), Value::Int(b)) => a.checked_add(*b).map(Value::Int).ok_or_else(out_of_range),
        (Value::Numeric(a), Value::Numeric(b)) => expr::numeric::add(a, b).map(Value::Numeric),
        (Value::Float(a), Value::Float(b)) if (a + b).is_finite() => Ok(Value::Float(a + b)),
        _ => Err(out_of_range()),
    }
}

fn whole(value: &Value) -> i128 {
    value.as_int().unwrap_or(0)
}

fn out_of_range() -> SqlError {
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "a kept sum is out of range")
}
