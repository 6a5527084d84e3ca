//! How a join's columns are stored, measured and gathered.
//!
//! Each match reads each of the build side's columns at a random place, so what counts is whether they stay in the
//! processor's cache. Text with few values, and integers with a short range, are therefore held in a byte or two.
//! Text leaves a join as a [`TextDictionary`], so no byte of it is copied for each match.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int32Array, Int64Array, StringArray, UInt32Array};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use model::batch::{concat, flat_bytes};
use model::copying::{look_up, take, take_nulls};
use model::dictionary::{DictionaryValues, TextDictionary};
use model::vocabulary::{MAX_WORDS, Vocabulary};
use model::{Layout, Result};

use super::keys::{Extent, widened};
use crate::rowset::block::{longest_string, offsets, widest_value};
use crate::rowset::interner::Interner;
use crate::rowset::key::as_bytes;

const MAX_VALUES_BYTES: usize = 256 << 10;
/// With fewer rows, integers are in the cache as they are.
const FEW_ROWS: usize = 8192;

/// Counts one column's pieces as they are collected, and keeps text in one vocabulary for as long as that can be done.
pub struct Collecting {
    vocabulary: Option<Vocabulary>,
    /// Whether an earlier table of this join found too many values in it to number.
    pub was_varied: bool,
    coded_bytes: usize,
    flat_bytes: usize,
}

impl Collecting {
    pub fn new(layout: Layout, was_varied: bool) -> Self {
        let vocabulary = (layout == Layout::Text && !was_varied).then(Vocabulary::default);
        Self { vocabulary, was_varied, coded_bytes: 0, flat_bytes: 0 }
    }

    pub fn has_vocabulary(&self) -> bool {
        self.vocabulary.is_some()
    }

    /// Returns the piece as it is to be held.
    pub fn add(&mut self, piece: ArrayRef) -> ArrayRef {
        self.flat_bytes += piece.get_array_memory_size().max(flat_bytes(&piece));
        let coded = self.vocabulary.as_mut().and_then(|vocabulary| match TextDictionary::of(&piece) {
            Some(text) => vocabulary.recode(text),
            None => vocabulary.encode(&piece),
        });
        let Some(coded) = coded else {
            self.vocabulary = None;
            return piece;
        };
        let coded = coded.into_array();
        self.coded_bytes += coded.get_array_memory_size();
        coded
    }

    /// What the pieces take, or will when they are joined.
    pub fn bytes(&self) -> usize {
        if self.vocabulary.is_some() { self.coded_bytes } else { self.flat_bytes }
    }

    /// Joins what [`Self::add`] returned, of which there is something.
    pub fn join(self, pieces: Vec<ArrayRef>) -> Result<ArrayRef> {
        let coded: Option<Vec<_>> = pieces.iter().map(|piece| TextDictionary::of(piece)).collect();
        let Some(coded) = self.vocabulary.and(coded) else { return concat(&pieces) };
        let keys: Vec<_> = coded.iter().map(|text| Arc::new(text.keys().clone()) as ArrayRef).collect();
        let values = coded[coded.len() - 1].share_values();
        Ok(TextDictionary::new(concat(&keys)?.as_primitive().clone(), &values)?.into_array())
    }
}

/// One column of a table's payload.
pub enum BuildColumn {
    /// Any layout but text.
    Plain(ArrayRef),
    /// Text with a value for each row. `values` shares the array's buffers.
    Text {
        array: ArrayRef,
        values: DictionaryValues,
    },
    Narrow {
        codes: Codes,
        nulls: Option<NullBuffer>,
        meaning: Meaning,
    },
}

pub enum Codes {
    Bytes(ScalarBuffer<u8>),
    Words(Vec<u16>),
}

pub enum Meaning {
    /// A position among these strings. Whatever groups or filters by it can handle each just once.
    Text(DictionaryValues),
    Above(i64, Layout),
}

impl BuildColumn {
    pub fn new(column: ArrayRef, is_read_often: bool, is_varied: bool) -> Self {
        let narrowed = match Layout::of(&column) {
            Layout::Text if let Some(text) = TextDictionary::of(&column) => {
                assert!(text.values().len() <= 1 << u16::BITS, "only small dictionaries are kept");
                let codes = text.keys().values().iter().map(|&key| key as u16).collect();
                Some((codes, Meaning::Text(text.share_values())))
            }
            Layout::Text if !is_varied => number_strings(&column),
            Layout::I32 | Layout::I64 if is_read_often && column.len() > FEW_ROWS => measure_from_least(&column),
            _ => None,
        };
        let Some((codes, meaning)) = narrowed else { return Self::whole(column) };
        let codes = match codes.iter().max() {
            Some(256..) => Codes::Words(codes),
            _ => Codes::Bytes(codes.into_iter().map(|code| code as u8).collect()),
        };
        Self::Narrow { codes, nulls: column.nulls().cloned(), meaning }
    }

    pub fn whole(column: ArrayRef) -> Self {
        match column.as_string_opt() {
            Some(strings) => Self::Text { values: DictionaryValues::new(strings), array: column },
            None => Self::Plain(column),
        }
    }

    pub fn held_bytes(&self) -> usize {
        match self {
            Self::Plain(array) | Self::Text { array, .. } => array.get_buffer_memory_size(),
            Self::Narrow { codes, nulls, meaning } => {
                let values =
                    if let Meaning::Text(values) = meaning { values.array().get_buffer_memory_size() } else { 0 };
                let codes = match codes {
                    Codes::Bytes(codes) => codes.inner().capacity(),
                    Codes::Words(codes) => 2 * codes.capacity(),
                };
                codes + values + nulls.as_ref().map_or(0, |nulls| nulls.buffer().capacity())
            }
        }
    }

    pub fn plain(&self) -> Option<&ArrayRef> {
        if let Self::Plain(array) | Self::Text { array, .. } = self { Some(array) } else { None }
    }

    pub fn widest_value(&self) -> usize {
        match self {
            Self::Plain(values) => widest_value(values),
            Self::Text { values, .. } | Self::Narrow { meaning: Meaning::Text(values), .. } => {
                widest_value(values.array())
            }
            Self::Narrow { meaning: Meaning::Above(..), .. } => size_of::<i64>(),
        }
    }

    /// No less than what one value takes when it is flat.
    pub fn value_bytes(&self, row: usize) -> usize {
        let (values, at) = match self {
            Self::Plain(values) => (values, row),
            Self::Text { values, .. } => (values.array(), row),
            Self::Narrow { codes, meaning: Meaning::Text(values), .. } => (values.array(), codes.get(row)),
            Self::Narrow { .. } => return size_of::<i64>(),
        };
        let fixed = || values.data_type().primitive_width().unwrap_or(1);
        offsets(values).map_or_else(fixed, |offsets| (offsets[at + 1] - offsets[at]) as usize)
    }

    pub fn reordered(self, order: &UInt32Array) -> Result<Self> {
        Ok(match self {
            Self::Plain(array) | Self::Text { array, .. } => Self::whole(take(&array, order)?),
            Self::Narrow { codes, nulls, meaning } => {
                let codes = match codes {
                    Codes::Bytes(_) => Codes::Bytes(codes.at(order.values(), |code| code as u8).into()),
                    Codes::Words(_) => Codes::Words(codes.at(order.values(), |code| code)),
                };
                Self::Narrow { codes, nulls: take_nulls(nulls.as_ref(), order), meaning }
            }
        })
    }

    /// The values at these rows. A NULL row gives NULL, but must still hold a valid position.
    pub fn gather(&self, rows: &UInt32Array) -> Result<ArrayRef> {
        match self {
            Self::Text { array, values } => {
                let keys = UInt32Array::new(rows.values().clone(), take_nulls(array.nulls(), rows));
                Ok(TextDictionary::new(keys, values)?.into_array())
            }
            // A subquery's long array fills a batch by itself, and is shared with each row and not copied.
            Self::Plain(array) if array.len() == 1 && rows.len() == 1 && rows.is_valid(0) => Ok(array.clone()),
            Self::Plain(array) => take(array, rows),
            Self::Narrow { codes, nulls, meaning } => {
                let nulls = take_nulls(nulls.as_ref(), rows);
                let rows = rows.values();
                match *meaning {
                    Meaning::Text(ref values) => {
                        let keys = UInt32Array::new(codes.at(rows, u32::from).into(), nulls);
                        // SAFETY: each code was the number of one of these values.
                        Ok(unsafe { TextDictionary::new_unchecked(keys, values) }.into_array())
                    }
                    Meaning::Above(least, Layout::I32) => {
                        let values = codes.at(rows, |code| least as i32 + i32::from(code));
                        Ok(Arc::new(Int32Array::new(values.into(), nulls)))
                    }
                    Meaning::Above(least, _) => {
                        Ok(Arc::new(Int64Array::new(codes.at(rows, |code| least + i64::from(code)).into(), nulls)))
                    }
                }
            }
        }
    }
}

impl Codes {
    fn get(&self, row: usize) -> usize {
        match self {
            Codes::Bytes(codes) => codes[row].into(),
            Codes::Words(codes) => codes[row].into(),
        }
    }

    fn at<T>(&self, rows: &[u32], widen: impl Fn(u16) -> T) -> Vec<T> {
        match self {
            Codes::Bytes(codes) => look_up(codes, rows, |code| widen(code.into())),
            Codes::Words(codes) => look_up(codes, rows, widen),
        }
    }
}

fn number_strings(column: &ArrayRef) -> Option<(Vec<u16>, Meaning)> {
    let strings = as_bytes(column);
    let most = MAX_WORDS.min(column.len() / 2);
    let mut interner = Interner::default();
    let mut codes = Vec::new();
    // The interner copies what is new, and nothing has been reserved for that.
    let step = MAX_VALUES_BYTES / longest_string(strings.value_offsets()).clamp(256, MAX_VALUES_BYTES);
    for first in (0..strings.len()).step_by(step) {
        let numbered = interner.intern_all(&strings.slice(first, step.min(strings.len() - first)));
        codes.extend(numbered.into_iter().map(|code| (code as u16).saturating_sub(1)));
        if interner.codes() > most + 1 || interner.held_bytes() > MAX_VALUES_BYTES {
            return None;
        }
    }
    if interner.codes() == 1 {
        return None;
    }
    let values = interner.into_values();
    let values = StringArray::try_from_binary(values.slice(1, values.len() - 1)).ok()?;
    Some((codes, Meaning::Text(DictionaryValues::new(&values))))
}

fn measure_from_least(column: &ArrayRef) -> Option<(Vec<u16>, Meaning)> {
    let mut extent = Extent::EMPTY;
    extent.include(column);
    let span = u16::try_from(extent.max.checked_sub(extent.min)?).ok()?;
    let code = |value: i64| (value.wrapping_sub(extent.min) as u16).min(span);
    let mut codes = Vec::with_capacity(column.len());
    for first in (0..column.len()).step_by(FEW_ROWS) {
        codes.extend(widened(&column.slice(first, FEW_ROWS.min(column.len() - first))).into_iter().map(code));
    }
    Some((codes, Meaning::Above(extent.min, Layout::of(column))))
}
