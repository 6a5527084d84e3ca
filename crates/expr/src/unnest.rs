//! Takes the elements out of a column of arrays, some at a time, without starting a long array again for each.

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray};
use model::{Result, Type};

use crate::array::{self, Elements, element_of};
use crate::vector::cell::{Builder, Cell, Written, append};

pub struct Unnester {
    arrays: BinaryArray,
    ty: Type,
    /// The row that was last read, how many of its elements have been passed, and their bytes.
    row: usize,
    passed: usize,
    passed_bytes: usize,
}

impl Unnester {
    /// There is an array for each row, or one for them all.
    pub fn new(arrays: &ArrayRef, ty: Type) -> Self {
        Self { arrays: arrays.as_binary().clone(), ty, row: 0, passed: 0, passed_bytes: 0 }
    }

    /// The element at each row and place, counted from 0, or NULL if there is none. They ascend, from call to call too.
    pub fn take(&mut self, places: impl ExactSizeIterator<Item = (usize, usize)>) -> Result<ArrayRef> {
        let element_type = element_of(self.ty);
        let mut column = Builder::new(element_type, places.len());
        let no_elements = Elements::like(&[], element_type);
        let is_text = matches!(element_type, Type::Text | Type::Json | Type::Jsonb);
        for (row, place) in places {
            if row != self.row {
                (self.row, self.passed, self.passed_bytes) = (row, 0, 0);
            }
            let held = row.min(self.arrays.len() - 1);
            let array = if self.arrays.is_valid(held) { self.arrays.value(held) } else { &[] };
            let mut rest = no_elements.with_bytes(&array[self.passed_bytes..]);
            let element = rest.nth(place - self.passed);
            (self.passed, self.passed_bytes) = (place + 1, array.len() - rest.bytes().len());
            match element {
                Some(element) if is_text && !array::is_null(element) => {
                    column.write(|out| append(out, array::text_bytes(element)).map(|()| Written::Value))?;
                }
                _ => column.push(&element.map_or(Cell::Null, |element| array::cell(element, element_type)))?,
            }
        }
        Ok(column.finish())
    }
}
