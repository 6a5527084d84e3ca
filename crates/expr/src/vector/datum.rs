//! What a node of an expression gives: a column, or a constant that is not spread over the rows.

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array, new_null_array};
use arrow::buffer::BooleanBuffer;
use model::batch::{BATCH_ROWS, flat_bytes};
use model::copying::take;
use model::dictionary::{DictionaryValues, TextDictionary};
use model::{Result, Type};

use super::cell::check_size;

/// A value for each row of a batch.
///
/// Invariant: a scalar's array is flat and has exactly one value, which all rows share.
#[derive(Clone)]
pub struct Datum {
    array: ArrayRef,
    scalar: bool,
}

impl Datum {
    pub fn new(array: ArrayRef, scalar: bool) -> Self {
        assert!(!scalar || array.len() == 1 && TextDictionary::of(&array).is_none(), "a scalar is one flat value");
        Self { array, scalar }
    }

    pub fn rows(array: ArrayRef) -> Self {
        Self { array, scalar: false }
    }

    pub fn null(ty: Type) -> Self {
        Self::new(new_null_array(&ty.layout().data_type(), 1), true)
    }

    /// Other values in place of these: a scalar if this is one.
    #[must_use]
    pub fn with_array(&self, array: ArrayRef) -> Self {
        assert_eq!(array.len(), self.array.len(), "values were replaced by more or fewer");
        Self::new(array, self.scalar)
    }

    /// A value for each row, or only one if this [is a scalar](Self::is_scalar).
    pub fn array(&self) -> &ArrayRef {
        &self.array
    }

    pub fn is_scalar(&self) -> bool {
        self.scalar
    }

    pub fn is_null_scalar(&self) -> bool {
        self.scalar && self.array.is_null(0)
    }

    pub fn valid_rows(&self, rows: usize) -> BooleanBuffer {
        match self.array.nulls() {
            Some(nulls) if !self.scalar => nulls.inner().clone(),
            _ => all_or_none(!self.is_null_scalar(), rows),
        }
    }

    /// The rows at which a boolean has this value, and so is not NULL.
    pub fn rows_that_are(&self, wanted: bool, rows: usize) -> BooleanBuffer {
        let array = self.array.as_boolean();
        if self.scalar {
            return all_or_none(array.is_valid(0) && array.value(0) == wanted, rows);
        }
        let matching = if wanted { array.values().clone() } else { !array.values() };
        array.nulls().map_or_else(|| matching.clone(), |nulls| &matching & nulls.inner())
    }

    pub fn into_array(self, rows: usize) -> Result<ArrayRef> {
        if !self.scalar || rows == 1 {
            return Ok(self.array);
        }
        if self.array.is_null(0) {
            return Ok(new_null_array(self.array.data_type(), rows));
        }
        check_size(flat_bytes(&self.array) * rows.min(BATCH_ROWS))?;
        match self.array.as_string_opt::<i32>() {
            Some(text) => Ok(TextDictionary::repeat(&DictionaryValues::new(text), rows).into_array()),
            None => take(&self.array, &UInt32Array::from(vec![0; rows])),
        }
    }
}

pub fn all_or_none(all: bool, rows: usize) -> BooleanBuffer {
    if all { BooleanBuffer::new_set(rows) } else { BooleanBuffer::new_unset(rows) }
}
