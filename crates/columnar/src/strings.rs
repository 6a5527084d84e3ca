//! Reads the rows of a text or binary array as bytes.

use arrow::array::{Array, AsArray};
use model::dictionary::TextDictionary;

/// A flat `StringArray` or `BinaryArray`.
#[derive(Clone, Copy)]
pub(crate) struct Strings<'a> {
    pub offsets: &'a [i32],
    pub bytes: &'a [u8],
}

impl<'a> Strings<'a> {
    pub fn of(array: &'a dyn Array) -> Self {
        match array.as_string_opt::<i32>() {
            Some(text) => Strings { offsets: text.value_offsets(), bytes: text.value_data() },
            None => Strings {
                offsets: array.as_binary::<i32>().value_offsets(),
                bytes: array.as_binary::<i32>().value_data(),
            },
        }
    }

    /// Applies a function to each row of an array, which may be a dictionary. NULL rows get any result.
    pub fn map(array: &dyn Array, function: impl Fn(&[u8]) -> i64) -> Vec<i64> {
        let Some(dictionary) = TextDictionary::of(array) else {
            let strings = Strings::of(array);
            return (0..array.len()).map(|row| function(strings.get(row))).collect();
        };
        let strings = Strings::of(dictionary.values());
        dictionary.keys().iter().map(|code| code.map_or(0, |code| function(strings.get(code as usize)))).collect()
    }

    pub fn get(self, row: usize) -> &'a [u8] {
        self.span(row, row + 1)
    }

    pub fn rows(self) -> usize {
        self.offsets.len() - 1
    }

    pub fn all(self) -> &'a [u8] {
        self.span(0, self.rows())
    }

    pub fn span(self, start: usize, end: usize) -> &'a [u8] {
        &self.bytes[self.offsets[start] as usize..self.offsets[end] as usize]
    }
}
