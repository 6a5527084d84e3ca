//! The keys that one partition takes.

use std::cmp::Ordering;

use crate::Value;

/// Its values are in the types of the key's columns.
#[derive(Clone, Debug, PartialEq)]
pub enum Bounds {
    /// Every key that no sibling takes.
    Default,
    /// From `from` up to but not including `to`, comparing column by column. A key with a NULL is in no range.
    Range { from: Vec<RangeBound>, to: Vec<RangeBound> },
    /// These values of a key of one column. NULL may be among them.
    List(Vec<Value>),
}

#[derive(Clone, Debug, PartialEq)]
pub enum RangeBound {
    MinValue,
    Value(Value),
    MaxValue,
}

impl Bounds {
    /// Whether it names this key. A default partition names none.
    pub fn contains(&self, key: &[Value]) -> bool {
        match self {
            Bounds::Default => false,
            Bounds::Range { from, to } => !key.iter().any(Value::is_null) && !is_above(from, key) && is_above(to, key),
            Bounds::List(values) => values.iter().any(|value| compare_values(value, &key[0]).is_eq()),
        }
    }

    /// Whether the two cannot be siblings.
    pub fn overlaps(&self, other: &Bounds) -> bool {
        match (self, other) {
            (Bounds::Default, Bounds::Default) => true,
            (Bounds::Range { from, to }, Bounds::Range { from: other_from, to: other_to }) => {
                RangeBound::compare_all(from, other_to).is_lt() && RangeBound::compare_all(other_from, to).is_lt()
            }
            (Bounds::List(values), _) => values.iter().any(|value| other.contains(std::slice::from_ref(value))),
            _ => false,
        }
    }

    /// Orders siblings: ranges by their starts, then lists, and the default last.
    pub fn compare(&self, other: &Bounds) -> Ordering {
        match (self, other) {
            (Bounds::Range { from, .. }, Bounds::Range { from: other, .. }) => RangeBound::compare_all(from, other),
            _ => (*self == Bounds::Default).cmp(&(*other == Bounds::Default)),
        }
    }
}

impl RangeBound {
    /// Compares two bounds of a key, column by column.
    pub fn compare_all(a: &[RangeBound], b: &[RangeBound]) -> Ordering {
        first_difference(a.iter().zip(b).map(|(a, b)| a.compare(b)))
    }

    fn compare_to(&self, value: &Value) -> Ordering {
        match self {
            RangeBound::MinValue => Ordering::Less,
            RangeBound::Value(own) => compare_values(own, value),
            RangeBound::MaxValue => Ordering::Greater,
        }
    }

    fn compare(&self, other: &RangeBound) -> Ordering {
        match other {
            RangeBound::Value(value) => self.compare_to(value),
            _ if self == other => Ordering::Equal,
            RangeBound::MinValue => Ordering::Greater,
            RangeBound::MaxValue => Ordering::Less,
        }
    }
}

pub(super) fn is_above<'a>(bound: &[RangeBound], key: impl IntoIterator<Item = &'a Value>) -> bool {
    first_difference(bound.iter().zip(key).map(|(bound, value)| bound.compare_to(value))).is_gt()
}

/// SQL's order, with NULL first and equal to itself.
pub(super) fn compare_values(a: &Value, b: &Value) -> Ordering {
    a.compare(b).unwrap_or_else(|| b.is_null().cmp(&a.is_null()))
}

fn first_difference(mut orders: impl Iterator<Item = Ordering>) -> Ordering {
    orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
}
