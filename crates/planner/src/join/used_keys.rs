//! Estimates a small dimension as only the stretch of its keys that its facts use, as five years of a calendar of two centuries.
//!
//! Otherwise a year that is picked through another join would seem to leave a fortieth of the facts that it does, and a
//! grouping by the year to have forty times its groups. The relation's paths keep their rows, since all are still read.

use expr::{Column, CompareOp, Expr};

use crate::estimate::{Profile, UNIQUE_SHARE};
use crate::scalar::widened_column;

/// The rows that no fact names do reach a join with another dimension. That is cheap only while they are few.
const MAX_ROWS: f64 = 200_000.0;
/// Statistics lag behind loads, so a larger share of the keys counts as all.
const MAX_USED_SHARE: f64 = 0.5;

/// If a condition equates a dimension's key with few of its values, returns that key and the range that is used.
pub fn used_keys(condition: &Expr, profile: &Profile) -> Option<(Column, (f64, f64))> {
    let Expr::Compare(CompareOp::Eq, a, b) = condition else { return None };
    let (a, b) = widened_column(a).zip(widened_column(b))?;
    [(a, b), (b, a)].into_iter().find_map(|(key, reference)| {
        let (own, facts) = profile.columns.get(&key.id).zip(profile.columns.get(&reference.id))?;
        let ((low, high), (first, last)) = own.range.zip(facts.range)?;
        let used = (first.max(low), last.min(high));
        let share = (used.1 - used.0) / (high - low);
        let is_dimension = own.origin.stored_rows <= MAX_ROWS.min(facts.origin.stored_rows)
            && own.domain >= UNIQUE_SHARE * own.origin.stored_rows
            && own.origin.id != facts.origin.id;
        (is_dimension && share > 0.0 && share <= MAX_USED_SHARE).then_some((key, used))
    })
}
