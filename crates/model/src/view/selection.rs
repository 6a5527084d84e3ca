//! Which rows of a source a deferred column has.

use std::sync::Arc;

use arrow::array::{Array, UInt32Array};

use crate::copying::{look_up, take_nulls};

/// Positions among some rows, in any order and with any repeats. A NULL position stands for a row of NULLs.
///
/// Invariant: every position is in range, even beneath a NULL, so loops need not test for NULLs. Hence only an empty
/// selection can be made of no rows.
///
/// Clones share one address, by which a view recognises the columns whose rows were chosen together.
#[derive(Clone, Debug)]
pub struct Selection(Arc<UInt32Array>);

impl Selection {
    pub fn new(positions: UInt32Array) -> Self {
        Self(Arc::new(positions))
    }

    pub fn rows(&self) -> usize {
        self.0.len()
    }

    pub fn positions(&self) -> &UInt32Array {
        &self.0
    }

    /// The one selection that does what this one and then `outer` do.
    pub(super) fn select(&self, outer: &Selection) -> Self {
        let positions = look_up(self.0.values(), outer.0.values(), |position| position);
        Self::new(UInt32Array::new(positions.into(), take_nulls(self.0.nulls(), &outer.0)))
    }

    pub(super) fn slice(&self, offset: usize, rows: usize) -> Self {
        Self::new(self.0.slice(offset, rows))
    }

    pub(super) fn is_same(&self, other: &Selection) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}
