//! Text held as keys into shared values: a file's dictionary, a column of a join's build side, or a repeated constant.
//!
//! Arrow's `DictionaryArray` allows more than Ledgerline's operators are ready for: a row may be NULL because its value
//! is, and the key beneath a NULL may point anywhere. So only this module names that type (`clippy.toml` sees to it),
//! and every dictionary is made and read through [`TextDictionary`], whose invariant is:
//!
//! 1. The values are a flat `StringArray` without NULLs, and there is at least one. A row is NULL only if its key is.
//! 2. Every key is the position of a value, even beneath a NULL, so a loop may look keys up without testing them.
//!
//! Nothing more may be assumed. Values may repeat, be in any order, be used by no row and far outnumber the keys, so
//! whatever keeps a batch calls [`crate::Batch::flatten`] first.

#![expect(clippy::disallowed_types, clippy::disallowed_methods, reason = "this module wraps Arrow's dictionaries")]

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, DictionaryArray, StringArray, UInt32Array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, UInt32Type};

use crate::masks::fill_nulls;
use crate::{Result, SqlError};

/// What the keys of a [`TextDictionary`] stand for: one or more strings, none of them NULL.
///
/// Clones share one address, by which operators recognise a dictionary that they have already worked on. So whoever
/// makes many batches over the same strings makes this once.
#[derive(Clone, Debug)]
pub struct DictionaryValues(ArrayRef);

impl DictionaryValues {
    /// Takes constant time. A NULL among the strings becomes whatever string lies beneath it, so the caller must give
    /// a NULL key to each row that would point there.
    pub fn new(strings: &StringArray) -> Self {
        if strings.is_empty() {
            return Self(Arc::new(StringArray::from(vec![""])));
        }
        // SAFETY: the offsets and bytes are those of a `StringArray`, which are valid beneath its NULLs too.
        Self(Arc::new(unsafe { StringArray::new_unchecked(strings.offsets().clone(), strings.values().clone(), None) }))
    }

    pub fn array(&self) -> &ArrayRef {
        &self.0
    }

    pub fn strings(&self) -> &StringArray {
        self.0.as_string()
    }
}

#[derive(Clone, Debug)]
#[repr(transparent)]
pub struct TextDictionary(DictionaryArray<UInt32Type>);

impl TextDictionary {
    /// Fails if any key is out of range, even one beneath a NULL.
    pub fn new(keys: UInt32Array, values: &DictionaryValues) -> Result<Self> {
        check_keys(&keys, values.0.len())?;
        // SAFETY: the keys have just been checked.
        Ok(unsafe { Self::new_unchecked(keys, values) })
    }

    /// # Safety
    /// Every key is below the number of values, even beneath a NULL. Debug builds check that.
    pub unsafe fn new_unchecked(keys: UInt32Array, values: &DictionaryValues) -> Self {
        debug_assert_eq!(check_keys(&keys, values.0.len()), Ok(()));
        // SAFETY: the caller's promise is stronger than the one that Arrow asks for.
        Self(unsafe { DictionaryArray::new_unchecked(keys, values.0.clone()) })
    }

    /// The first of the values in every row.
    pub fn repeat(values: &DictionaryValues, rows: usize) -> Self {
        // SAFETY: there is at least one value.
        unsafe { Self::new_unchecked(vec![0; rows].into(), values) }
    }

    /// The array as a dictionary, if it is one.
    pub fn of(array: &dyn Array) -> Option<&Self> {
        let dictionary = array.as_dictionary_opt::<UInt32Type>()?;
        // SAFETY: `Self` is a transparent wrapper of that type.
        Some(unsafe { &*std::ptr::from_ref(dictionary).cast::<Self>() })
    }

    pub fn into_array(self) -> ArrayRef {
        Arc::new(self.0)
    }

    pub fn keys(&self) -> &UInt32Array {
        self.0.keys()
    }

    pub fn nulls(&self) -> Option<&NullBuffer> {
        self.keys().nulls()
    }

    pub fn rows(&self) -> usize {
        self.keys().len()
    }

    /// The length of each row's string in bytes, or 0 for a NULL.
    pub fn lengths(&self) -> Vec<u32> {
        let offsets = self.values().as_string::<i32>().value_offsets();
        let length = |&key: &u32| (offsets[key as usize + 1] - offsets[key as usize]) as u32;
        let keys = self.keys().values();
        let mut lengths: Vec<u32> = if offsets.len() < keys.len() {
            let of_values: Vec<i32> = offsets.windows(2).map(|ends| ends[1] - ends[0]).collect();
            crate::copying::look_up(&of_values, keys, |length| length as u32)
        } else {
            keys.iter().map(length).collect()
        };
        fill_nulls(&mut lengths, self.nulls(), 0);
        lengths
    }

    /// The values as a flat column.
    pub fn values(&self) -> &ArrayRef {
        self.0.values()
    }

    /// The values, for making another dictionary over them.
    pub fn share_values(&self) -> DictionaryValues {
        DictionaryValues(self.values().clone())
    }

    #[must_use]
    pub fn slice(&self, offset: usize, rows: usize) -> Self {
        Self(self.0.slice(offset, rows))
    }

    /// Checks the invariant, which only one of Arrow's own kernels could have broken. It reads every key.
    pub fn verify(&self) -> Result<()> {
        let values = self.values();
        if values.data_type() != &DataType::Utf8 || values.is_empty() || values.nulls().is_some() {
            return Err(SqlError::internal("a dictionary's values are not one or more strings without NULLs"));
        }
        check_keys(self.keys(), values.len())
    }
}

/// Unlike Arrow's check, this ignores NULLs and never stops early, so it is vectorised.
fn check_keys(keys: &UInt32Array, values: usize) -> Result<()> {
    let greatest = keys.values().iter().fold(0, |greatest, &key| greatest.max(key));
    if greatest as usize >= values {
        return Err(SqlError::internal(format!("a dictionary of {values} values has the key {greatest}")));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use arrow::array::new_null_array;

    use super::*;

    #[test]
    fn values_never_hold_a_null_and_are_never_empty() {
        for strings in [StringArray::from(vec![Some("a"), None]), StringArray::new_null(0)] {
            TextDictionary::repeat(&DictionaryValues::new(&strings), 3).verify().unwrap();
        }
    }

    #[test]
    fn a_key_out_of_range_is_refused_even_beneath_a_null() {
        let values = DictionaryValues::new(&StringArray::from(vec!["a", "b"]));
        let keys = |last: u32| UInt32Array::new(vec![0, last].into(), Some(vec![true, false].into()));
        assert!(TextDictionary::new(keys(1), &values).is_ok());
        assert!(TextDictionary::new(keys(2), &values).is_err());
    }

    #[test]
    fn what_only_arrow_could_make_fails_verification() {
        let with_null: ArrayRef =
            Arc::new(DictionaryArray::new(UInt32Array::from(vec![0]), Arc::new(StringArray::new_null(1))));
        for array in [new_null_array(with_null.data_type(), 2), with_null] {
            assert!(TextDictionary::of(&array).unwrap().verify().is_err());
        }
    }
}
