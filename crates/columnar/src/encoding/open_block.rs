//! A block whose bitmap of NULLs has been read, so that the rest can be tested or decoded.

use arrow::buffer::NullBuffer;
use model::{Layout, Result, bits};

use super::bitmaps::Bitmap;
use super::frames::{self, Tables, TextTest};
use super::integers::{self, Rows};
use super::packed::Integer;
use super::select::{self, IntegerTest};
use super::subset::Subset;
use super::text::CODES;
use super::{EncodedBlock, ill_formed};
use crate::zone::keys_are_values;

/// What the first sequence of integers in a block is.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Holds {
    /// The order keys, which are the values.
    Values,
    Codes,
    /// The lengths of the strings that follow.
    Strings,
    Other,
}

pub(crate) struct OpenBlock<'a> {
    pub holds: Holds,
    pub tables: Tables<'a>,
    count: usize,
    validity: Option<Bitmap>,
    /// All that follows the bitmap of NULLs.
    pub(super) body: &'a [u8],
}

impl<'a> EncodedBlock<'a> {
    /// `None` if it has no bytes.
    pub fn open(&self) -> Result<Option<OpenBlock<'a>>> {
        (!self.bytes.is_empty()).then(|| self.open_if_well_formed().ok_or_else(ill_formed)).transpose()
    }

    pub(super) fn open_if_well_formed(&self) -> Option<OpenBlock<'a>> {
        let mut body = self.bytes;
        let validity = match self.zone.nulls {
            0 => None,
            _ if self.has_tagged_bitmaps => Some(Bitmap::decode(&mut body, self.rows, None)?),
            _ => Some(Bitmap::of_bytes(bits::take_bytes(&mut body, self.rows.div_ceil(8))?, self.rows)),
        };
        let holds = match (self.layout, *body.first()?) {
            (Layout::Text | Layout::Bytes, CODES) => Holds::Codes,
            (Layout::Text | Layout::Bytes, _) => Holds::Strings,
            // The keys of a wide decimal stop at the ends. Between those, its low half is all of it.
            (Layout::I128, _) if i64::MIN < self.zone.min && self.zone.max < i64::MAX => Holds::Values,
            (layout, _) if keys_are_values(layout) => Holds::Values,
            _ => Holds::Other,
        };
        Some(OpenBlock { holds, tables: self.tables, count: self.rows, validity, body })
    }
}

impl OpenBlock<'_> {
    pub(super) fn rows<'r>(&'r self, wanted: Option<&'r Subset>) -> Rows<'r> {
        Rows { count: self.count, validity: self.validity.as_ref(), wanted }
    }

    fn sequence(&self) -> &[u8] {
        &self.body[usize::from(matches!(self.holds, Holds::Codes | Holds::Strings))..]
    }

    pub fn nulls(&self, wanted: Option<&Subset>) -> Option<NullBuffer> {
        let valid = self.validity.as_ref()?;
        let valid = wanted.map_or_else(|| valid.clone().into_mask(), |wanted| wanted.bits_of(valid));
        Some(NullBuffer::new(valid)).filter(|nulls| nulls.null_count() > 0)
    }

    /// Decodes what it [holds](Holds).
    pub fn integers<T: Integer>(&self, wanted: Option<&Subset>) -> Result<Vec<T>> {
        integers::decode(&mut self.sequence(), self.rows(wanted)).ok_or_else(ill_formed)
    }

    pub fn rows_that_are_null(&self, are_null: bool) -> Bitmap {
        self.with_nulls(Bitmap::filled(!are_null, self.count), are_null)
    }

    /// Whether [`Self::select`] is quicker than decoding every row and testing that.
    pub fn spares_decoding(&self, test: IntegerTest) -> bool {
        self.sequence().first().is_some_and(|&kind| select::spares_decoding(kind, test))
    }

    /// Tests what it [holds](Holds). `for_null` is the answer for a NULL.
    pub fn select(&self, test: IntegerTest, for_null: bool) -> Result<Bitmap> {
        let passed = select::select(&mut self.sequence(), self.rows(None), test).ok_or_else(ill_formed)?;
        Ok(self.with_nulls(passed, for_null))
    }

    /// It must hold [`Holds::Strings`]. No NULL passes.
    pub fn select_strings(&self, test: &mut TextTest) -> Result<Bitmap> {
        let passed = frames::select(self.body, self.rows(None), self.tables, test).ok_or_else(ill_formed)?;
        Ok(self.with_nulls(passed, false))
    }

    fn with_nulls(&self, mut passed: Bitmap, for_null: bool) -> Bitmap {
        let for_null = u64::from(for_null).wrapping_neg();
        if let Some(validity) = &self.validity {
            passed
                .words
                .iter_mut()
                .zip(&validity.words)
                .for_each(|(word, valid)| *word = *word & valid | for_null & !valid);
        }
        Bitmap::new(passed.words, passed.rows)
    }
}
