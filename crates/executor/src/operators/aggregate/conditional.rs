//! Aggregates of `CASE WHEN c THEN x ELSE k END`, of which a pivot has dozens, each for few of the rows.
//!
//! Such a call folds `x` for only the rows where `c` holds. A sum of zeros, or an extreme of a constant, is the same
//! however often that is repeated, so each group is given `k` once, for the first of its other rows.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanBufferBuilder, PrimitiveArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{ArrowPrimitiveType, Decimal128Type, Int16Type, Int32Type, Int64Type};
use expr::{Aggregate, AggregateFunction, Expr};
use model::masks::fill_unless;
use model::{Layout, Value};

use super::accumulator::{GroupIds, Membership};

/// With more groups than this, most rows would be the first of theirs. The CASE is then computed for every row.
pub const MAX_GROUPS: usize = 4096;

/// The same aggregate with its CASE's condition as a FILTER, and the constant of the other rows unless that is NULL.
pub fn as_filtered(aggregate: &Aggregate) -> Option<(Aggregate, Option<i128>)> {
    use AggregateFunction::{Count, Max, Min, Sum};
    let [Expr::Case { branches, otherwise }] = &aggregate.args[..] else { return None };
    let ([(condition, value)], Expr::Literal(constant, ty)) = (&branches[..], &**otherwise) else { return None };
    let is_integer = matches!(ty.layout(), Layout::I16 | Layout::I32 | Layout::I64 | Layout::I128);
    let constant = match (aggregate.function, constant) {
        (Count | Sum | Min | Max, Value::Null) => None,
        (Sum, &Value::Int(constant @ 0)) | (Min | Max, &Value::Int(constant)) if is_integer => Some(constant),
        _ => return None,
    };
    let suits = aggregate.is_decomposable()
        && aggregate.filter.is_none()
        && is_cheap(value)
        && !aggregate.exprs().any(|expr| expr.is_volatile() || expr.needs_coordinator());
    let filtered = || Aggregate { args: vec![value.clone()], filter: Some(condition.clone()), ..aggregate.clone() };
    suits.then(|| (filtered(), constant))
}

/// Whether it may as well be computed for every row.
fn is_cheap(value: &Expr) -> bool {
    let is_plain = |part: &Expr| part.ty().layout().width().is_some() && is_cheap(part);
    let is_function = matches!(value, Expr::Call { .. }) && !value.is_operator();
    value.children().is_empty()
        || !is_function && value.ty().layout().width().is_some() && value.children().into_iter().all(is_plain)
}

/// The groups that have been given one call's constant.
#[derive(Clone, Default)]
pub struct GroupsWithConstant {
    groups: Vec<bool>,
    count: usize,
}

impl GroupsWithConstant {
    /// Of the rows that are not `taken`, the first of each group that has not had the constant, if there are any.
    pub fn first_others(&mut self, taken: &BooleanBuffer, ids: GroupIds) -> Option<BooleanBuffer> {
        if self.count == ids.groups {
            return None;
        }
        self.groups.resize(ids.groups, false);
        let before = self.count;
        let mut firsts = BooleanBufferBuilder::new(ids.rows);
        firsts.append_n(ids.rows, false);
        let mut give = |row: usize, id: u32| {
            if !self.groups[id as usize] {
                self.groups[id as usize] = true;
                self.count += 1;
                firsts.set_bit(row, true);
            }
        };
        let others = !taken;
        match ids.ids {
            Membership::One(id) => others.set_indices().take(1).for_each(|row| give(row, id)),
            Membership::Each(ids) => others.set_indices().for_each(|row| give(row, ids[row])),
        }
        (self.count > before).then(|| firsts.finish())
    }
}

/// The CASE itself: the integers `values` in the rows that are `taken`, and the constant in the others.
pub fn or_else(values: &ArrayRef, taken: &BooleanBuffer, constant: i128) -> ArrayRef {
    fn fill<T: ArrowPrimitiveType>(values: &ArrayRef, taken: &BooleanBuffer, constant: T::Native) -> ArrayRef {
        let mut filled = values.as_primitive::<T>().values().to_vec();
        fill_unless(&mut filled, taken, constant);
        let nulls = values.nulls().map(|nulls| NullBuffer::new(nulls.inner() | &!taken));
        Arc::new(PrimitiveArray::<T>::new(filled.into(), nulls.filter(|nulls| nulls.null_count() > 0)))
    }
    match Layout::of(values) {
        Layout::I16 => fill::<Int16Type>(values, taken, constant as i16),
        Layout::I32 => fill::<Int32Type>(values, taken, constant as i32),
        Layout::I64 => fill::<Int64Type>(values, taken, constant as i64),
        _ => fill::<Decimal128Type>(values, taken, constant),
    }
}
