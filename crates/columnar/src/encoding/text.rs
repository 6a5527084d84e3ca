//! Strings: as codes into the file's dictionary for as long as that stays small, and otherwise spelled out.
//!
//! A spelled-out block has its strings' lengths, and then their bytes, frame by frame, so that reading a few rows
//! decodes only their frames. The bytes are compressed with FSST, which replaces common substrings by one-byte codes
//! from a table that is learned once for each column of a file.

use std::hash::BuildHasher;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{BinaryType, Utf8Type};
use fsst::{Compressor, Decompressor, Symbol};
use hashbrown::HashTable;
use model::Layout;
use model::copying::look_up;
use model::dictionary::{DictionaryValues, TextDictionary};
use model::strings::{from_parts, offsets_of};

use super::EncodedBlock;
use super::integers::{self, FRAME_ROWS, take_below};
use crate::strings::Strings;
use model::bits::{put_varint, take_bytes, take_varint};

const CODES: u8 = 0;
const PLAIN: u8 = 1;
const COMPRESSED: u8 = 2;

const MAX_DICTIONARY_ENTRIES: usize = 4096;
/// Fewer bytes than this do not pay for a table of symbols.
const MIN_TRAINING_BYTES: usize = 4 << 10;
const COMPRESSOR_BYTES: usize = 192 << 10;
/// FSST writes whole symbols, and takes a slower path when it is near the end of its output.
const DECOMPRESSION_SLACK: usize = 64;

/// What one column's blocks share while a file is written.
pub(crate) struct TextEncoder {
    budget: usize,
    dictionary: Dictionary,
    /// Set by the first block that the dictionary does not suit. Earlier blocks keep their codes.
    dictionary_closed: bool,
    symbols: Option<SymbolTable>,
    compressor: Option<Compressor>,
}

impl TextEncoder {
    /// It keeps about `budget` bytes between blocks, at most.
    pub fn new(budget: usize) -> Self {
        Self { budget, dictionary: Dictionary::default(), dictionary_closed: false, symbols: None, compressor: None }
    }

    pub fn held_bytes(&self) -> usize {
        self.dictionary.held_bytes() + self.compressor.as_ref().map_or(0, |_| COMPRESSOR_BYTES)
    }

    pub fn finish(self) -> (Option<DictionaryValues>, Option<SymbolTable>) {
        let values = (0..self.dictionary.ends.len()).map(|code| String::from_utf8_lossy(self.dictionary.get(code)));
        let dictionary = (values.len() > 0).then(|| DictionaryValues::new(&StringArray::from_iter_values(values)));
        (dictionary, self.symbols)
    }

    pub(super) fn encode(&mut self, array: &dyn Array, out: &mut Vec<u8>) {
        if Layout::of(array) == Layout::Text && !self.dictionary_closed {
            if let Some(mut codes) = self.dictionary.codes(array, (self.budget / 4).min(64 << 10)) {
                array.nulls().inspect(|nulls| super::fill_nulls(&mut codes, nulls));
                out.push(CODES);
                return integers::encode(&codes, out);
            }
            self.dictionary_closed = true;
        }
        let strings = Strings::of(array);
        let start = out.len();
        if let Some(compressor) = self.take_compressor(strings) {
            spell_out(strings, Some(&compressor), out);
            self.compressor = (self.budget >= COMPRESSOR_BYTES).then_some(compressor);
            if out.len() - start < strings.span(0, strings.rows()).len() {
                return;
            }
            out.truncate(start);
        }
        spell_out(strings, None, out);
    }

    fn take_compressor(&mut self, strings: Strings) -> Option<Compressor> {
        if let Some(symbols) = &self.symbols {
            return self.compressor.take().or_else(|| Some(symbols.compressor()));
        }
        let bytes = strings.span(0, strings.rows());
        if bytes.len() < MIN_TRAINING_BYTES {
            return None;
        }
        let compressor = Compressor::train(&bytes.chunks(512).collect());
        self.symbols = Some(SymbolTable::of(&compressor));
        Some(compressor)
    }
}

fn spell_out(strings: Strings, compressor: Option<&Compressor>, out: &mut Vec<u8>) {
    out.push(if compressor.is_some() { COMPRESSED } else { PLAIN });
    let lengths: Vec<i64> = strings.offsets.windows(2).map(|pair| i64::from(pair[1] - pair[0])).collect();
    integers::encode(&lengths, out);
    for start in (0..strings.rows()).step_by(FRAME_ROWS) {
        let plain = strings.span(start, strings.rows().min(start + FRAME_ROWS));
        let compressed = compressor.map(|compressor| compressor.compress(plain));
        let stored = compressed.as_deref().unwrap_or(plain);
        put_varint(stored.len() as u64, out);
        out.extend_from_slice(stored);
    }
}

#[derive(Default)]
struct Dictionary {
    bytes: Vec<u8>,
    ends: Vec<u32>,
    codes: HashTable<u16>,
    hasher: foldhash::fast::FixedState,
}

impl Dictionary {
    fn get(&self, code: usize) -> &[u8] {
        let start = code.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        &self.bytes[start as usize..self.ends[code] as usize]
    }

    fn held_bytes(&self) -> usize {
        self.bytes.capacity() + 4 * self.ends.capacity() + self.codes.allocation_size()
    }

    /// A code for each row. If there would be too many, or too few repeats, it keeps the old ones and is of no more use.
    fn codes(&mut self, array: &dyn Array, max_bytes: usize) -> Option<Vec<i64>> {
        let strings = Strings::of(array);
        let nulls = array.nulls();
        let old_entries = self.ends.len();
        let old_bytes = self.bytes.len();
        let max_new_entries = ((array.len() - array.null_count()) * 2 / 3).max(array.len() / 128);
        let max_entries = MAX_DICTIONARY_ENTRIES.min(old_entries + max_new_entries);
        let mut codes = vec![0; array.len()];
        for row in (0..array.len()).filter(|&row| nulls.is_none_or(|nulls| nulls.is_valid(row))) {
            let string = strings.get(row);
            let hash = self.hasher.hash_one(string);
            codes[row] = match self.codes.find(hash, |&code| self.get(code.into()) == string) {
                Some(&code) => code.into(),
                None if self.ends.len() < max_entries && self.bytes.len() + string.len() <= max_bytes => {
                    self.add(hash, string).into()
                }
                None => {
                    self.codes = HashTable::new();
                    self.ends = self.ends[..old_entries].to_vec();
                    self.bytes = self.bytes[..old_bytes].to_vec();
                    return None;
                }
            };
        }
        Some(codes)
    }

    fn add(&mut self, hash: u64, string: &[u8]) -> u16 {
        let code = self.ends.len() as u16;
        self.bytes.extend_from_slice(string);
        self.ends.push(self.bytes.len() as u32);
        let mut codes = std::mem::take(&mut self.codes);
        codes.insert_unique(hash, code, |&code| self.hasher.hash_one(self.get(code.into())));
        self.codes = codes;
        code
    }
}

/// FSST's substrings, padded to the 255 that its decoder wants.
#[derive(Clone)]
pub(crate) struct SymbolTable {
    symbols: Box<[Symbol; 255]>,
    lengths: Box<[u8; 255]>,
    count: usize,
}

impl SymbolTable {
    pub const HELD_BYTES: usize = 255 * 9;

    fn of(compressor: &Compressor) -> Self {
        let entries = compressor.symbol_table().iter().zip(compressor.symbol_lengths()).take(compressor.n_symbols());
        let entries: Vec<_> = entries.map(|(symbol, &length)| (symbol.to_u64(), length)).collect();
        entries.try_into().expect("FSST's own table is well formed")
    }

    fn compressor(&self) -> Compressor {
        Compressor::rebuild_from(&self.symbols[..self.count], &self.lengths[..self.count])
    }

    fn decompress(&self, compressed: &[u8], length: usize, out: &mut Vec<u8>) -> Option<()> {
        out.reserve(length + DECOMPRESSION_SLACK);
        let decompressor = Decompressor::new(&self.symbols, &self.lengths);
        // FSST reports ill-formed input only by panicking, and checking it first would take a second pass.
        let decompress = AssertUnwindSafe(|| decompressor.decompress_into(compressed, out.spare_capacity_mut()));
        let written = catch_unwind(decompress).ok().filter(|&written| written == length)?;
        // SAFETY: the decompressor initialised this many bytes of the spare capacity.
        unsafe { out.set_len(out.len() + written) };
        Some(())
    }
}

impl TryFrom<Vec<(u64, u8)>> for SymbolTable {
    type Error = &'static str;

    /// The decoder writes eight bytes and then moves on by a symbol's length, so a longer symbol would leave a gap.
    fn try_from(entries: Vec<(u64, u8)>) -> Result<Self, Self::Error> {
        if entries.len() > 255 || entries.iter().any(|&(_, length)| length > 8) {
            return Err("a table of symbols is malformed");
        }
        let entry = |code: usize| entries.get(code).copied().unwrap_or_default();
        Ok(Self {
            symbols: Box::new(std::array::from_fn(|code| Symbol::from_slice(&entry(code).0.to_le_bytes()))),
            lengths: Box::new(std::array::from_fn(|code| entry(code).1)),
            count: entries.len(),
        })
    }
}

impl From<&SymbolTable> for Vec<(u64, u8)> {
    fn from(table: &SymbolTable) -> Self {
        (0..table.count).map(|code| (table.symbols[code].to_u64(), table.lengths[code])).collect()
    }
}

/// `None` if the block does not hold well-formed text, in spite of its checksum.
pub(super) fn decode(
    block: &EncodedBlock,
    input: &mut &[u8],
    positions: Option<&[u32]>,
    nulls: Option<NullBuffer>,
) -> Option<ArrayRef> {
    let kind = take_bytes(input, 1)?[0];
    if kind == CODES {
        let codes = UInt32Array::new(integers::decode::<u32>(input, block.rows, positions)?.into(), nulls);
        return TextDictionary::new(codes, block.dictionary?).ok().map(TextDictionary::into_array);
    }
    let symbols = block.symbols.filter(|_| kind == COMPRESSED);
    let lengths = integers::decode::<i32>(input, block.rows, None)?;
    let (offsets, bytes) = match positions {
        Some(positions) => decode_some(input, &lengths, symbols, positions)?,
        None => decode_all(input, &lengths, symbols)?,
    };
    Some(match block.layout {
        Layout::Text => Arc::new(from_parts::<Utf8Type>(offsets, bytes.into(), nulls)?),
        _ => Arc::new(from_parts::<BinaryType>(offsets, bytes.into(), nulls)?),
    })
}

fn decode_all(
    input: &mut &[u8],
    lengths: &[i32],
    symbols: Option<&SymbolTable>,
) -> Option<(OffsetBuffer<i32>, Vec<u8>)> {
    let offsets = possible_offsets(lengths, input)?;
    let mut bytes = Vec::with_capacity(offsets[lengths.len()] as usize + DECOMPRESSION_SLACK);
    for start in (0..lengths.len()).step_by(FRAME_ROWS) {
        let length = offsets[lengths.len().min(start + FRAME_ROWS)] - offsets[start];
        append_frame(take_frame(input)?, length as usize, symbols, &mut bytes)?;
    }
    Some((offsets, bytes))
}

fn decode_some(
    input: &mut &[u8],
    lengths: &[i32],
    symbols: Option<&SymbolTable>,
    mut positions: &[u32],
) -> Option<(OffsetBuffer<i32>, Vec<u8>)> {
    let offsets = possible_offsets(&look_up(lengths, positions, |length| length), input)?;
    let mut bytes = Vec::with_capacity(offsets[positions.len()] as usize);
    let mut frame = Vec::new();
    for (number, lengths) in lengths.chunks(FRAME_ROWS).enumerate() {
        let stored = take_frame(input)?;
        let wanted = take_below(&mut positions, (number + 1) * FRAME_ROWS);
        if wanted.is_empty() {
            continue;
        }
        let frame_offsets = possible_offsets(lengths, stored)?;
        frame.clear();
        append_frame(stored, frame_offsets[lengths.len()] as usize, symbols, &mut frame)?;
        let strings = Strings { offsets: &frame_offsets, bytes: &frame };
        wanted.iter().for_each(|&row| bytes.extend_from_slice(strings.get(row as usize % FRAME_ROWS)));
    }
    Some((offsets, bytes))
}

/// `None` if the strings are longer than `stored` could hold. A stored byte stands for a symbol of at most eight.
fn possible_offsets(lengths: &[i32], stored: &[u8]) -> Option<OffsetBuffer<i32>> {
    offsets_of(lengths).filter(|offsets| offsets[lengths.len()] as usize <= 8 * stored.len())
}

fn take_frame<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_varint(input)? as usize;
    take_bytes(input, length)
}

fn append_frame(stored: &[u8], length: usize, symbols: Option<&SymbolTable>, out: &mut Vec<u8>) -> Option<()> {
    match symbols {
        Some(symbols) if length > 0 => symbols.decompress(stored, length, out),
        _ => (stored.len() == length).then(|| out.extend_from_slice(stored)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::SLACK;
    use crate::zone::Zone;

    /// Decodes a block of two rows that a faulty writer might have made, in a column with a dictionary of two values.
    fn is_accepted(kind: u8, numbers: [i64; 2], frame: &[u8]) -> bool {
        let mut bytes = vec![kind];
        integers::encode(&numbers, &mut bytes);
        put_varint(frame.len() as u64, &mut bytes);
        bytes.extend(frame.iter().chain(&[0; SLACK]));
        let dictionary = Some(DictionaryValues::new(&StringArray::from(vec!["a", "b"])));
        let zone = Zone::of_keys(&[0, 1], 0);
        let block = EncodedBlock {
            layout: Layout::Text,
            rows: 2,
            zone,
            bytes: &bytes,
            dictionary: dictionary.as_ref(),
            symbols: None,
        };
        let is_accepted = block.decode(None).is_ok();
        assert_eq!(block.decode(Some(&[1])).is_ok(), is_accepted);
        is_accepted
    }

    #[test]
    fn ill_formed_text_is_refused_whatever_its_checksum() {
        assert!(is_accepted(CODES, [0, 1], &[]));
        assert!(!is_accepted(CODES, [0, 2], &[]), "a code is beyond the dictionary");
        assert!(is_accepted(PLAIN, [1, 2], "aé".as_bytes()));
        assert!(!is_accepted(PLAIN, [2, 1], "aé".as_bytes()), "a character is cut in two");
        assert!(!is_accepted(PLAIN, [1, 1], b"a\xff"), "a byte is not UTF-8");
        assert!(!is_accepted(PLAIN, [3, -1], b"ab"), "a length is negative");
    }

    #[test]
    fn a_symbol_of_more_than_eight_bytes_is_refused() {
        assert!(SymbolTable::try_from(vec![(0, 8)]).is_ok());
        assert!(SymbolTable::try_from(vec![(0, 9)]).is_err());
    }
}
