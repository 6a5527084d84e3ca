//! Estimates how many pairs of rows lie within a band.
//!
//! Its two limits are not independent. Periods, postcode ranges and price tiers mostly lie end to end, so a value is
//! taken to be in one of them. If the band's width is a constant, that width tells the share instead.

use expr::Operator::{Minus, Plus};
use expr::{ColumnId, Expr};
use model::Value;
use plan::lookup;

use super::graph::Graph;
use super::relation_set::Set;
use super::split::{LEFT, RIGHT};
use crate::estimate::position;
use crate::scalar::{ColumnSet, uncast};

/// What is known of `lower <= upper`.
pub struct Limit {
    limit: lookup::Limit,
    pub lower_relation: Set,
    /// Those of the lower end and of the upper end.
    columns: [ColumnSet; 2],
    /// If each end is a column plus a constant: the share of the columns' range by which the constants part them.
    slack: Option<f64>,
}

impl Limit {
    pub fn new(limit: lookup::Limit, graph: &Graph) -> Limit {
        let ends = [&limit.lower.value, &limit.upper.value];
        let slack = shifted_column(ends[0]).zip(shifted_column(ends[1])).and_then(|((column, lower), (_, upper))| {
            let (least, greatest) = graph.profile.columns.get(&column)?.range?;
            (greatest > least).then(|| (upper - lower) / (greatest - least))
        });
        Limit { lower_relation: graph.relations_of(ends[0]), columns: ends.map(Expr::columns), slack, limit }
    }

    pub fn kinship(&self, other: &Limit) -> u8 {
        self.limit.kinship(&other.limit)
    }

    /// The share of so many pairs that satisfy both limits. This one's lower end is on the left, and the other's on the right.
    pub fn share_enclosed(&self, other: &Limit, rows: [f64; 2], pairs: f64) -> f64 {
        let is_point = [self.columns[0] == other.columns[1], self.columns[1] == other.columns[0]];
        let matches = match is_point {
            [true, true] if let Some((own, others)) = self.slack.zip(other.slack) => {
                ((own + others) * pairs).max(rows[LEFT].min(rows[RIGHT]))
            }
            [true, false] => rows[LEFT],
            [false, true] => rows[RIGHT],
            _ => rows[LEFT] + rows[RIGHT],
        };
        matches / pairs.max(1.0)
    }
}

/// A column, and the constant that is added to it.
fn shifted_column(expr: &Expr) -> Option<(ColumnId, f64)> {
    let (operator, shifted, shift) = match uncast(expr) {
        Expr::Column(column) => return Some((column.id, 0.0)),
        call if let Some((operator @ (Plus | Minus), [shifted, shift])) = call.as_operation() => {
            (operator, shifted, shift)
        }
        _ => return None,
    };
    let (column, earlier) = shifted_column(shifted)?;
    let amount = match shift.tried_value()? {
        Value::Interval(interval) => interval.comparable() as f64,
        value => position(&value, shift.ty())?,
    };
    Some((column, if operator == Plus { earlier + amount } else { earlier - amount }))
}
