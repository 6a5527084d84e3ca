//! Follows a column's hot values through an expression, so that `coalesce(id, 0)` is known to be as skewed as `id`.
//!
//! No form of expression is known here: it is simply evaluated on each of those values.

use expr::Expr;
use model::Value;

use super::{ColumnProfile, Profile};

/// A value is hot only among many others, and if it holds this many times its even share.
const MANY_VALUES: f64 = 100.0;
const TIMES_ITS_SHARE: f64 = 10.0;
const MIN_SHARE: f64 = 0.002;

impl Profile {
    /// As [`Profile::of`], for what may become the key of a motion.
    pub fn of_key(&self, expr: &Expr) -> ColumnProfile {
        let mut profile = self.of(expr);
        if expr.as_column().is_some() || !profile.frequent.is_empty() || profile.distinct < MANY_VALUES {
            return profile;
        }
        let columns = expr.columns();
        let only = columns.first().filter(|_| columns.len() == 1);
        let Some(input) = only.and_then(|id| self.columns.get(id)) else { return profile };
        let mut images: Vec<(Value, f64)> = Vec::new();
        for (value, share) in input.values_above(MIN_SHARE.max(TIMES_ITS_SHARE / input.distinct)) {
            let Some(image) = expr.value_for_statistic(value) else { continue };
            match images.iter_mut().find(|(other, _)| *other == image) {
                Some((_, total)) => *total += share,
                None => images.push((image, share)),
            }
        }
        if let Some(null) = images.iter().position(|(image, _)| image.is_null()) {
            profile.null_fraction = images.remove(null).1;
        }
        ColumnProfile { frequent: images.into(), ..profile }
    }
}
