//! Which rows of a source a deferred column has.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, UInt32Array};

use crate::copying::{check_bounds, look_up, take_nulls};

/// Positions among some rows, in any order and with any repeats. A NULL position stands for a row of NULLs.
///
/// Invariant: every position is in range, even beneath a NULL, so loops need not test for NULLs. Hence only an empty
/// selection can be made of no rows.
#[derive(Clone, Debug)]
pub struct Selection(Rows);

#[derive(Clone, Debug)]
enum Rows {
    /// A source can copy or decode these in one sweep.
    Range(Range<u32>),
    /// Clones share one address, by which a view recognises the columns whose rows were chosen together.
    Listed(Arc<UInt32Array>),
}

impl Selection {
    pub fn new(positions: UInt32Array) -> Self {
        Self(Rows::Listed(Arc::new(positions)))
    }

    pub fn range(rows: Range<u32>) -> Self {
        Self(Rows::Range(rows))
    }

    pub fn rows(&self) -> usize {
        match &self.0 {
            Rows::Range(range) => range.len(),
            Rows::Listed(positions) => positions.len(),
        }
    }

    pub fn as_range(&self) -> Option<Range<u32>> {
        if let Rows::Range(range) = &self.0 { Some(range.clone()) } else { None }
    }

    pub fn positions(&self) -> Cow<'_, UInt32Array> {
        match &self.0 {
            Rows::Range(range) => Cow::Owned(UInt32Array::from_iter_values(range.clone())),
            Rows::Listed(positions) => Cow::Borrowed(positions),
        }
    }

    /// The one selection that does what this one and then `outer` do.
    pub(super) fn select(&self, outer: &Selection) -> Self {
        match (&self.0, &outer.0) {
            (_, Rows::Range(range)) => self.slice(range.start as usize, range.len()),
            (Rows::Range(range), Rows::Listed(positions)) => {
                check_bounds(positions.values(), range.len());
                if range.start == 0 { outer.clone() } else { Self::new(positions.unary(|row| range.start + row)) }
            }
            (Rows::Listed(inner), Rows::Listed(outer)) => {
                let positions = look_up(inner.values(), outer.values(), |position| position);
                Self::new(UInt32Array::new(positions.into(), take_nulls(inner.nulls(), outer)))
            }
        }
    }

    pub(super) fn slice(&self, offset: usize, rows: usize) -> Self {
        assert!(offset + rows <= self.rows(), "a slice is out of bounds");
        match &self.0 {
            Rows::Range(range) => Self::range(range.start + offset as u32..range.start + (offset + rows) as u32),
            Rows::Listed(positions) => Self::new(positions.slice(offset, rows)),
        }
    }

    pub(super) fn is_same(&self, other: &Selection) -> bool {
        match (&self.0, &other.0) {
            (Rows::Range(a), Rows::Range(b)) => a == b,
            (Rows::Listed(a), Rows::Listed(b)) => Arc::ptr_eq(a, b),
            _ => false,
        }
    }
}
