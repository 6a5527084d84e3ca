//! Turns a grouping key's values into integers, and back.
//!
//! A string becomes its number in an [`Interner`]. Most text arrives as positions in a dictionary, a file's or a
//! join's, so each position is looked up once and remembered. Any other value becomes its key words, and one more
//! that says whether it is NULL. A key whose strings seldom repeat may be left [uncoded](super::uncoded).

use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::*;
use memory::{Account, Reservation};
use model::batch::flat_bytes;
use model::copying::{look_up, positions_of, take};
use model::dictionary::{DictionaryValues, TextDictionary};
use model::masks::{self, with_nulls_filled};
use model::{Layout, Result};

use super::fold::strings_as;
use super::uncoded::UncodedStrings;
use crate::rowset::interner::Interner;
use crate::rowset::key::{as_bytes, fill_nulls, first_valid, key_word_count, key_words, nulls_of, numeric_keys};
use crate::rowset::may_hold;

/// An interner this small is kept when the groups are flushed, and with it what is known of the dictionary.
const KEPT_INTERNER_BYTES: usize = 32 << 10;
/// A dictionary this small is interned whole, in the hope that its positions can then stand for codes.
const SMALL_DICTIONARY: usize = 64;
const MIN_MEMO_BYTES: usize = 16 << 10;
const MAX_GROUPS_PER_STRING: usize = 4;

/// One integer for each row, no wider than it came.
pub enum Codes {
    Zeros,
    Short(ScalarBuffer<i16>),
    Narrow(ScalarBuffer<i32>),
    Wide(ScalarBuffer<i64>),
    /// Each is one less than its code.
    Positions(ScalarBuffer<u32>),
}

pub enum Coder {
    Fixed {
        layout: Layout,
        /// What each key word holds for a NULL: some real value, so as not to widen its range.
        fillers: Vec<i64>,
    },
    Strings(Box<StringCoder>),
}

/// Whether a key can be rebuilt from its codes. `1.0` and `1.00` have the same.
pub fn is_reversible(layout: Layout) -> bool {
    matches!(layout, Layout::Bool | Layout::I16 | Layout::I32 | Layout::I64 | Layout::Text | Layout::Bytes)
}

impl Coder {
    pub fn new(layout: Layout, memory: &Account) -> Self {
        match layout {
            Layout::Text | Layout::Bytes | Layout::Numeric => {
                let interner = Interner::default();
                let memo = Memo::default();
                let reservation = memory.reservation();
                Self::Strings(Box::new(StringCoder { layout, interner, memo, reservation, uncoded: None }))
            }
            _ => Self::Fixed { layout, fillers: Vec::new() },
        }
    }

    /// For each of its columns of codes, whether that counts up from zero.
    pub fn counts_from_zero(&self) -> Vec<bool> {
        match self {
            Self::Fixed { layout, .. } => std::iter::repeat_n(false, key_word_count(*layout)).chain([true]).collect(),
            Self::Strings(_) => vec![true],
        }
    }

    /// Whether it has a string for every so many of these groups, or has left its strings uncoded.
    pub fn has_distinct_strings(&self, groups: usize) -> bool {
        let Self::Strings(strings) = self else { return false };
        strings.uncoded.is_some() || (strings.interner.codes() - 1) * MAX_GROUPS_PER_STRING >= groups
    }

    /// Has a key of strings, which has no groups now, keep them once for each group. It expects so many.
    pub fn leave_uncoded(&mut self, groups: usize) {
        if let Self::Strings(strings) = self {
            strings.interner = Interner::default();
            strings.memo = Memo::default();
            strings.uncoded = Some(UncodedStrings::expecting(groups));
        }
    }

    pub fn uncoded(&self) -> Option<&UncodedStrings> {
        if let Self::Strings(strings) = self { strings.uncoded.as_ref() } else { None }
    }

    pub fn uncoded_mut(&mut self) -> Option<&mut UncodedStrings> {
        if let Self::Strings(strings) = self { strings.uncoded.as_mut() } else { None }
    }

    pub fn heap_bytes(&self) -> usize {
        let Self::Strings(strings) = self else { return 0 };
        strings.uncoded.as_ref().map_or_else(|| strings.interner.held_bytes(), UncodedStrings::held_bytes)
    }

    pub fn encode(&mut self, array: &ArrayRef, codes: &mut Vec<Codes>) -> Result<()> {
        let (layout, fillers) = match self {
            Self::Fixed { layout, fillers } => (*layout, fillers),
            Self::Strings(strings) => return strings.encode(array).map(|coded| codes.push(coded)),
        };
        let nulls = nulls_of(array);
        match (layout, nulls) {
            (Layout::I16, None) => codes.push(Codes::Short(array.as_primitive::<Int16Type>().values().clone())),
            (Layout::I32, None) => codes.push(Codes::Narrow(array.as_primitive::<Int32Type>().values().clone())),
            (_, None) => codes.extend(key_words(array).into_iter().map(Codes::Wide)),
            (Layout::I32, Some(valid)) => {
                let values = array.as_primitive::<Int32Type>().values();
                if fillers.is_empty() {
                    fillers.push(valid.valid_indices().next().map_or(0, |row| values[row].into()));
                }
                codes.push(Codes::Narrow(with_nulls_filled(values, nulls, fillers[0] as i32).into()));
            }
            (_, Some(_)) => {
                let key_words = key_words(array);
                if fillers.is_empty() {
                    fillers.extend(key_words.iter().map(|key_word| first_valid(key_word, nulls)));
                }
                let filled =
                    key_words.iter().zip(&*fillers).map(|(key_word, &filler)| fill_nulls(key_word, nulls, filler));
                codes.extend(filled.map(Codes::Wide));
            }
        }
        let flags = |nulls: &NullBuffer| {
            let mut flags = vec![0; nulls.len()];
            masks::fill_nulls(&mut flags, Some(nulls), 1);
            Codes::Narrow(flags.into())
        };
        codes.push(nulls.map_or(Codes::Zeros, flags));
        Ok(())
    }

    /// Gives the key for each group if it [`is_reversible`]. `codes(n)` is the groups' `n`th column of codes.
    /// Afterwards the same value may get other codes, and no key is left uncoded.
    pub fn decode(&mut self, codes: impl Fn(usize) -> Vec<i64>) -> Result<Option<ArrayRef>> {
        let (layout, had_nulls) = match self {
            Self::Strings(strings) if strings.layout == Layout::Numeric => {
                strings.interner = Interner::default();
                strings.uncoded = None;
                return Ok(None);
            }
            Self::Strings(strings) => return strings.decode(&codes(0)).map(Some),
            Self::Fixed { layout, fillers } => (*layout, !std::mem::take(fillers).is_empty()),
        };
        if !is_reversible(layout) {
            return Ok(None);
        }
        let values = codes(0);
        let flags = if had_nulls { codes(1) } else { Vec::new() };
        let nulls = nulls_where(&flags, 1);
        Ok(Some(match layout {
            Layout::Bool => Arc::new(BooleanArray::new(values.iter().map(|&value| value == 1).collect(), nulls)),
            Layout::I16 => Arc::new(Int16Array::new(values.iter().map(|&value| value as i16).collect(), nulls)),
            Layout::I32 => Arc::new(Int32Array::new(values.iter().map(|&value| value as i32).collect(), nulls)),
            _ => Arc::new(Int64Array::new(values.into(), nulls)),
        }))
    }
}

fn nulls_where(codes: &[i64], null: i64) -> Option<NullBuffer> {
    Some(NullBuffer::new(masks::mask_of(codes, |code| code != null))).filter(|nulls| nulls.null_count() > 0)
}

pub struct StringCoder {
    layout: Layout,
    interner: Interner,
    memo: Memo,
    reservation: Reservation,
    /// If present, it takes the place of the interner.
    uncoded: Option<UncodedStrings>,
}

/// What is known of the last dictionary.
#[derive(Default)]
struct Memo {
    /// Held, so that no other dictionary can come to have its address.
    values: Option<BinaryArray>,
    rows_seen: usize,
    /// The code for each position, or 0 if that is not known or does not fit. Empty until it is worth making.
    codes: Vec<u16>,
    /// Whether every position's code is one more than it.
    is_in_order: bool,
}

impl StringCoder {
    fn encode(&mut self, array: &ArrayRef) -> Result<Codes> {
        if let Some(uncoded) = &mut self.uncoded {
            let strings = if self.layout == Layout::Numeric { &(Arc::new(numeric_keys(array)) as _) } else { array };
            return Ok(Codes::Narrow(uncoded.hash(strings).into()));
        }
        let Some(dictionary) = TextDictionary::of(array) else {
            let strings = if self.layout == Layout::Numeric { numeric_keys(array) } else { as_bytes(array) };
            return Ok(Codes::Wide(self.interner.intern_all(&strings).into()));
        };
        let values = as_bytes(dictionary.values());
        self.recall(&values, array.len())?;
        let keys = dictionary.keys().values();
        let nulls = nulls_of(array);
        let known = &mut self.memo.codes[..];
        if self.memo.is_in_order && nulls.is_none() {
            return Ok(Codes::Positions(keys.clone()));
        }
        let mut codes: Vec<i32> = if known.is_empty() { vec![0; keys.len()] } else { look_up(known, keys, i32::from) };
        // For now a NULL has a code that is not 0, so that the string beneath it is not interned.
        masks::fill_nulls(&mut codes, nulls, 1);
        if codes.contains(&0) {
            for row in positions_of(&masks::mask_of(&codes, |code| code == 0)) {
                let key = keys[row as usize] as usize;
                let mut unremembered = 0;
                let remembered = known.get_mut(key).unwrap_or(&mut unremembered);
                let code = match *remembered {
                    0 => self.interner.intern(&values, key) as i32,
                    remembered => remembered.into(),
                };
                *remembered = u16::try_from(code).unwrap_or(0);
                codes[row as usize] = code;
            }
        }
        masks::fill_nulls(&mut codes, nulls, 0);
        Ok(Codes::Narrow(codes.into()))
    }

    fn recall(&mut self, values: &BinaryArray, rows: usize) -> Result<()> {
        let is_same = |last: &BinaryArray| {
            std::ptr::eq(last.value_offsets(), values.value_offsets()) && last.values().ptr_eq(values.values())
        };
        if !self.memo.values.as_ref().is_some_and(is_same) {
            self.memo = Memo { values: Some(values.clone()), ..Memo::default() };
            if values.len() <= SMALL_DICTIONARY.min(rows) && flat_bytes(values) <= 32 * SMALL_DICTIONARY {
                let codes = self.interner.intern_all(values);
                self.memo.is_in_order = codes.iter().zip(1..).all(|(&code, next)| code == next);
                self.memo.codes = codes.into_iter().map(|code| u16::try_from(code).unwrap_or(0)).collect();
            }
        }
        self.memo.rows_seen += rows;
        let is_worth_it = self.memo.codes.is_empty() && self.memo.rows_seen >= values.len() / 16;
        if is_worth_it && may_hold(&mut self.reservation, 2 * values.len(), MIN_MEMO_BYTES)? {
            self.memo.codes = vec![0; values.len()];
        }
        Ok(())
    }

    fn decode(&mut self, codes: &[i64]) -> Result<ArrayRef> {
        let nulls = nulls_where(codes, 0);
        if let Some(uncoded) = self.uncoded.take() {
            return strings_as(self.layout, uncoded.finish(nulls));
        }
        let interner = if self.interner.held_bytes() <= KEPT_INTERNER_BYTES {
            self.interner.clone()
        } else {
            self.memo = Memo::default();
            self.interner.restart()
        };
        let keys = UInt32Array::new(codes.iter().map(|&code| code as u32).collect(), nulls);
        let values = strings_as(self.layout, interner.into_values())?;
        Ok(match self.layout {
            Layout::Text => TextDictionary::new(keys, &DictionaryValues::new(values.as_string()))?.into_array(),
            _ => take(&values, &keys)?,
        })
    }
}
