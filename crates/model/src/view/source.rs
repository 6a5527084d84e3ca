//! Where the values of a deferred column lie.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, UInt32Array};

use super::Selection;
use crate::Result;
use crate::copying::take;
use crate::dictionary::TextDictionary;
use crate::strings::{longest_string, offsets};

/// A column that is held in a form of its own, as a join's build side is.
pub trait Gather: Any + Send + Sync {
    /// The values at these positions, each of which is in range. A NULL position gives NULL.
    ///
    /// It may run much later than the rows were chosen, or never. So it reads only memory that does not change, waits
    /// for nothing, and raises no error that depends on a value.
    fn gather(&self, positions: &UInt32Array) -> Result<ArrayRef>;

    /// The same for consecutive rows.
    fn gather_range(&self, rows: Range<u32>) -> Result<ArrayRef> {
        self.gather(&UInt32Array::from_iter_values(rows))
    }
}

#[derive(Clone)]
pub struct Source {
    values: Values,
    width: usize,
}

#[derive(Clone)]
enum Values {
    Array(ArrayRef),
    Other(Arc<dyn Gather>),
}

impl Source {
    /// `width` is no less than the bytes that gathering writes for any one row, apart from its NULL bit.
    pub fn new(values: Arc<dyn Gather>, width: usize) -> Self {
        Self { values: Values::Other(values), width }
    }

    pub fn of_array(array: ArrayRef) -> Self {
        Self { width: Self::width_of(&array), values: Values::Array(array) }
    }

    /// The most bytes that are written to take one row of an array. Of a dictionary, only the key is copied.
    pub fn width_of(array: &dyn Array) -> usize {
        if TextDictionary::of(array).is_some() {
            return size_of::<u32>();
        }
        let fixed = || array.data_type().primitive_width().unwrap_or(1);
        offsets(array).map_or_else(fixed, |offsets| size_of::<i32>() + longest_string(offsets))
    }

    /// The values, if they are a `T`. A reader that knows their form may use them without gathering.
    pub fn downcast<T: Gather>(&self) -> Option<&T> {
        let Values::Other(values) = &self.values else { return None };
        (&**values as &dyn Any).downcast_ref()
    }

    pub fn as_array(&self) -> Option<&ArrayRef> {
        if let Values::Array(array) = &self.values { Some(array) } else { None }
    }

    pub(super) fn width(&self) -> usize {
        self.width
    }

    pub(super) fn gather(&self, selection: &Selection) -> Result<ArrayRef> {
        match (&self.values, selection.as_range()) {
            (Values::Array(array), Some(rows)) => Ok(array.slice(rows.start as usize, rows.len())),
            (Values::Array(array), None) => take(array, &selection.positions()),
            (Values::Other(values), Some(rows)) => values.gather_range(rows),
            (Values::Other(values), None) => values.gather(&selection.positions()),
        }
    }
}
