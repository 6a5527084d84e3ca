//! Looks through arrays for numerics that have [underflowed](crate::numeric::underflow).

use arrow::array::Array;
use model::{Result, Type};

use super::cell::View;
use crate::numeric::may_be_long;
use crate::numeric::underflow::{error, is_faint};

/// Fails if in some row both `first` and one of the `others` are faint.
pub(crate) fn check_not_both_faint(first: &View, others: &[View], rows: usize) -> Result<()> {
    let is_faint_at = |view: &View, row| !view.is_null(row) && is_faint(&view.numeric(row));
    let is_lost = |row| is_faint_at(first, row) && others.iter().any(|other| is_faint_at(other, row));
    if !may_be_long() && (0..rows).any(is_lost) { Err(error()) } else { Ok(()) }
}

/// Fails if any of these numerics may have underflowed.
pub fn check_not_faint(values: &dyn Array) -> Result<()> {
    let view = View::new(values, Type::Numeric, false);
    let is_lost = |row| !view.is_null(row) && is_faint(&view.numeric(row));
    if !may_be_long() && (0..values.len()).any(is_lost) { Err(error()) } else { Ok(()) }
}
