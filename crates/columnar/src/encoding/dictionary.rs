//! Dictionaries of a column's distinct strings.
//!
//! A small one is kept in the file's footer. A large one is *paged*: it is stored after its blocks in compressed
//! pages, so that it takes memory only while it is scanned, and fetching a few rows reads only their pages. When a
//! paged dictionary is full, the column begins another. Those of bytes, such as UUIDs, are always paged.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanBufferBuilder, StringArray, UInt32Array};
use arrow::datatypes::{BinaryType, Utf8Type};
use hashbrown::HashTable;
use model::copying::{look_up, positions_of, take};
use model::dictionary::{DictionaryValues, TextDictionary};
use model::masks::fill_nulls;
use model::strings::{from_parts, offsets_of};
use model::{Layout, Result};

use super::bitmaps::Bitmap;
use super::frames::{self, Codec, Tables, TextTest};
use super::integers::{Forms, Rows};
use super::symbols::DECOMPRESSION_SLACK;
use super::tokens::TokenEncoder;
use super::{EncodingContext, SLACK, Subset, ill_formed};
use crate::file::{Extent, FileBytes};
use crate::strings::Strings;

const MAX_FOOTER_ENTRIES: usize = 4096;
const MAX_FOOTER_BYTES: usize = 64 << 10;
const MAX_PAGED_ENTRIES: usize = u16::MAX as usize;
const MAX_PAGED_BYTES: usize = 2 << 20;
/// What a page holds on average, before it is compressed.
const PAGE_BYTES: usize = 32 << 10;
/// The most that one read of several pages takes.
const READ_BYTES: u32 = 64 << 10;
const FORCED_PAGE_ENTRIES: usize = 5;
/// No block of codes stands for more than this, since a block ends with the value that takes it past its own limit.
const MAX_BLOCK_BYTES: usize = super::LARGE_BLOCK_BYTES + MAX_PAGED_BYTES;
/// Fewer repeats than this in a block say nothing about the number of distinct values.
const MIN_REPEATS: usize = 4;
/// A dictionary this small stays in the processor's cache.
const CACHED_BYTES: usize = 16 << 10;
const UUID_BYTES: usize = 16;

#[derive(Clone, Copy)]
pub(super) struct DictionaryLimits {
    entries: usize,
    bytes: usize,
    /// The most that a column may seem to have, if its first blocks repeat little.
    distinct_values: usize,
}

impl DictionaryLimits {
    pub fn in_footer(room: usize) -> Self {
        Self { entries: MAX_FOOTER_ENTRIES, bytes: room.min(MAX_FOOTER_BYTES), distinct_values: MAX_FOOTER_ENTRIES }
    }

    /// For a column that will have about `values` in the file, so that an entry is used twice or more.
    pub fn paged(room: usize, values: usize) -> Self {
        let distinct_values = (values / 2).min(MAX_PAGED_ENTRIES);
        Self { entries: MAX_PAGED_ENTRIES, bytes: room.min(MAX_PAGED_BYTES), distinct_values }
    }

    #[must_use]
    pub fn at_least(self, other: Self) -> Self {
        Self {
            entries: self.entries.max(other.entries),
            bytes: self.bytes.max(other.bytes),
            distinct_values: self.distinct_values.max(other.distinct_values),
        }
    }
}

/// Why a dictionary did not take a block.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Refusal {
    Full,
    TooFewRepeats,
}

pub(super) struct DictionaryBuilder {
    bytes: Vec<u8>,
    offsets: Vec<i32>,
    codes: HashTable<u16>,
    hasher: foldhash::fast::FixedState,
    /// How many values have been given codes, repeats included.
    values: usize,
}

impl Default for DictionaryBuilder {
    fn default() -> Self {
        Self { bytes: Vec::new(), offsets: vec![0], codes: HashTable::new(), hasher: Default::default(), values: 0 }
    }
}

impl DictionaryBuilder {
    fn strings(&self) -> Strings<'_> {
        Strings { offsets: &self.offsets, bytes: &self.bytes }
    }

    pub fn entries(&self) -> usize {
        self.offsets.len() - 1
    }

    /// The entries from one on.
    pub fn entries_from(&self, first: usize) -> Strings<'_> {
        Strings { offsets: &self.offsets[first..], bytes: &self.bytes }
    }

    pub fn is_empty(&self) -> bool {
        self.entries() == 0
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes.capacity() + 4 * self.offsets.capacity() + self.codes.allocation_size()
    }

    pub fn fits(&self, limits: DictionaryLimits) -> bool {
        self.entries() <= limits.entries && self.bytes.len() <= limits.bytes
    }

    /// Whether its entries were used often enough that another like it is worth beginning.
    pub fn has_paid(&self) -> bool {
        !self.is_empty() && 2 * self.values >= 3 * self.entries()
    }

    /// Returns a code for each row. After a refusal the earlier entries can be stored, but no block may be added.
    pub fn add(&mut self, array: &dyn Array, limits: DictionaryLimits) -> Result<Vec<i64>, Refusal> {
        let old_entries = self.entries();
        let codes = self.codes_of(array, limits).and_then(|codes| {
            if self.is_worthwhile(array, &codes, old_entries, limits) { Ok(codes) } else { Err(Refusal::TooFewRepeats) }
        });
        if codes.is_ok() {
            self.values += array.len() - array.null_count();
        } else {
            self.codes = HashTable::new();
            self.offsets.truncate(old_entries + 1);
            self.bytes.truncate(self.offsets[old_entries] as usize);
        }
        codes
    }

    /// Finding a string takes three dependent cache misses. So all the rows first guess their codes from the hash table
    /// alone and then check their guesses, which lets the misses of different rows overlap.
    fn codes_of(&mut self, array: &dyn Array, limits: DictionaryLimits) -> Result<Vec<i64>, Refusal> {
        let strings = Strings::of(array);
        let rows: Vec<usize> = match array.nulls() {
            Some(nulls) => nulls.valid_indices().collect(),
            None => (0..array.len()).collect(),
        };
        let hashes: Vec<u64> = rows.iter().map(|&row| self.hasher.hash_one(strings.get(row))).collect();
        let guess = |&hash: &u64| self.codes.find(hash, |_| true).copied();
        let guesses: Vec<Option<u16>> = hashes.iter().map(guess).collect();
        let known = self.strings();
        // The checks branch on the strings' lengths, which would keep their misses from overlapping.
        let first_byte = |&code: &u16| known.bytes.get(known.offsets[usize::from(code)] as usize).copied();
        if known.bytes.len() > CACHED_BYTES {
            std::hint::black_box(guesses.iter().flatten().filter_map(first_byte).fold(0, u8::wrapping_add));
        }
        let check = |(&row, guess): (&usize, Option<u16>)| {
            guess.filter(|&code| are_equal(known.get(code.into()), strings.get(row)))
        };
        let checked: Vec<Option<u16>> = rows.iter().zip(guesses).map(check).collect();
        let mut codes = vec![0; array.len()];
        for ((&row, hash), code) in rows.iter().zip(hashes).zip(checked) {
            codes[row] = code.map_or_else(|| self.find_or_insert(hash, strings.get(row), limits), Ok)?.into();
        }
        Ok(codes)
    }

    fn find_or_insert(&mut self, hash: u64, string: &[u8], limits: DictionaryLimits) -> Result<u16, Refusal> {
        match self.codes.find(hash, |&code| are_equal(self.strings().get(code.into()), string)) {
            Some(&code) => Ok(code),
            None if self.entries() < limits.entries && self.bytes.len() + string.len() <= limits.bytes => {
                Ok(self.insert(hash, string))
            }
            None => Err(Refusal::Full),
        }
    }

    /// Judges the block that was just given `codes`. Either a third of its values were repeats, or its few repeats
    /// imply, as birthdays do, that the column has few enough distinct values.
    fn is_worthwhile(&self, array: &dyn Array, codes: &[i64], old_entries: usize, limits: DictionaryLimits) -> bool {
        let values = array.len() - array.null_count();
        let new_entries = self.entries() - old_entries;
        if new_entries <= (values * 2 / 3).max(array.len() / 128) {
            return true;
        }
        // Repeats among neighbouring rows say nothing of the whole column, so later blocks are judged by old entries.
        let (repeats, entries) = match old_entries {
            0 => (values - new_entries, new_entries / 2),
            _ => (codes.iter().filter(|&&code| code < old_entries as i64).count() - array.null_count(), old_entries),
        };
        let distinct = values * entries / repeats.max(1);
        repeats >= MIN_REPEATS
            && distinct <= limits.distinct_values
            && distinct * self.bytes.len() / self.entries() <= limits.bytes
    }

    fn insert(&mut self, hash: u64, string: &[u8]) -> u16 {
        let code = self.entries() as u16;
        if self.bytes.capacity() - self.bytes.len() < string.len() {
            // Doubling would waste too much of the room that the columns share.
            self.bytes.reserve_exact(string.len() + self.bytes.len() / 4);
        }
        self.bytes.extend_from_slice(string);
        self.offsets.push(self.bytes.len() as i32);
        let strings = Strings { offsets: &self.offsets, bytes: &self.bytes };
        self.codes.insert_unique(hash, code, |&code| self.hasher.hash_one(strings.get(code.into())));
        code
    }

    pub fn into_values(self) -> DictionaryValues {
        let values = (0..self.entries()).map(|code| String::from_utf8_lossy(self.strings().get(code)));
        DictionaryValues::new(&StringArray::from_iter_values(values))
    }

    /// Without `tokens`, the pages are compressed by zstd.
    pub fn into_pages(self, tokens: Option<&TokenEncoder>, context: &mut EncodingContext) -> DictionaryPages {
        let entries = self.entries();
        let page_entries = match context.encodings.is_forced {
            true => FORCED_PAGE_ENTRIES.max(entries / 64),
            false => entries.div_ceil((self.bytes.len() + 4 * entries).div_ceil(PAGE_BYTES)),
        };
        let page = |first: usize| {
            let offsets = &self.offsets[first..=entries.min(first + page_entries)];
            let codec = match tokens {
                Some(tokens) => Codec::Tokens(tokens),
                None if context.encodings.zstd_text => Codec::Zstd(&mut context.zstd),
                None => Codec::Plain,
            };
            let mut page = Vec::new();
            frames::encode(Strings { offsets, bytes: &self.bytes }, codec, true, Forms::default(), &mut page);
            page
        };
        let pages = (0..entries).step_by(page_entries).map(page).collect();
        DictionaryPages { entries, string_bytes: self.bytes.len(), page_entries, pages }
    }
}

/// `==` without the call to `memcmp`, which costs more than comparing a short string does.
#[inline]
fn are_equal(a: &[u8], b: &[u8]) -> bool {
    a.len() == b.len()
        && match a.len() {
            ..4 => a.iter().zip(b).all(|(a, b)| a == b),
            4..=8 => (a.first_chunk::<4>() == b.first_chunk()) & (a.last_chunk::<4>() == b.last_chunk()),
            9..=16 => (a.first_chunk::<8>() == b.first_chunk()) & (a.last_chunk::<8>() == b.last_chunk()),
            _ => a == b,
        }
}

/// A paged dictionary that is encoded, but not yet in a file.
pub(crate) struct DictionaryPages {
    entries: usize,
    string_bytes: usize,
    page_entries: usize,
    pages: Vec<Vec<u8>>,
}

impl DictionaryPages {
    /// `append` writes a page to the file.
    pub fn store(self, end_block: usize, mut append: impl FnMut(&[u8]) -> Result<Extent>) -> Result<PagedDictionary> {
        Ok(PagedDictionary {
            end_block: end_block as u32,
            entries: self.entries as u32,
            string_bytes: self.string_bytes as u32,
            page_entries: self.page_entries as u32,
            pages: self.pages.iter().map(|page| append(page)).collect::<Result<_>>()?,
        })
    }
}

/// What the footer says of a paged dictionary.
pub(crate) struct PagedDictionary {
    /// It serves the blocks before this one, back to the end of the column's previous dictionary.
    pub end_block: u32,
    pub entries: u32,
    pub string_bytes: u32,
    /// How many entries each page has, but for the last.
    pub page_entries: u32,
    pub pages: Vec<Extent>,
}

impl PagedDictionary {
    pub fn is_well_formed(&self) -> bool {
        (1..=MAX_PAGED_ENTRIES).contains(&(self.entries as usize))
            && self.string_bytes as usize <= MAX_PAGED_BYTES
            && self.page_entries > 0
            && self.pages.len() == self.entries.div_ceil(self.page_entries) as usize
    }

    pub fn loaded_bytes(&self) -> usize {
        self.string_bytes as usize + 4 * self.entries as usize
    }

    pub fn load(&self, file: &dyn FileBytes, tables: Tables, layout: Layout) -> Result<Entries> {
        let max_bytes = self.string_bytes as usize;
        let mut values = Values::with_capacity(self.entries as usize, max_bytes + DECOMPRESSION_SLACK);
        self.read_pages(file, 0..self.pages.len(), |page, rows| {
            frames::append_all(page, rows, tables, &mut values.bytes, max_bytes).map(|it| values.lengths.extend(it))
        })?;
        values.finish(layout)
    }

    /// Of each entry, in bytes.
    pub fn lengths(&self, file: &dyn FileBytes) -> Result<Vec<i32>> {
        let mut all = Vec::with_capacity(self.entries as usize);
        self.read_pages(file, 0..self.pages.len(), |mut page, rows| {
            frames::take_lengths(&mut page, rows).map(|(_, lengths)| all.extend(lengths))
        })?;
        Ok(all)
    }

    /// A bit for each entry.
    pub fn select(&self, file: &dyn FileBytes, tables: Tables, test: &mut TextTest) -> Result<Vec<u64>> {
        let mut all = BooleanBufferBuilder::new(self.entries as usize);
        self.read_pages(file, 0..self.pages.len(), |page, rows| {
            frames::select(page, rows, tables, test).map(|passed| all.append_buffer(&passed.into_mask()))
        })?;
        Ok(Bitmap::of_mask(&all.finish()).words)
    }

    /// Reads only the pages that these codes need, and returns their strings.
    fn fetch(&self, file: &dyn FileBytes, tables: Tables, layout: Layout, codes: &UInt32Array) -> Result<ArrayRef> {
        let mut wanted: Vec<u32> = codes.iter().flatten().collect();
        wanted.sort_unstable();
        wanted.dedup();
        if wanted.last().is_some_and(|&last| last >= self.entries) {
            return Err(ill_formed());
        }
        let mut values = Values::with_capacity(wanted.len(), 0);
        for in_page in wanted.chunk_by(|a, b| a / self.page_entries == b / self.page_entries) {
            let entries = Subset::listed(in_page.iter().map(|code| code % self.page_entries).collect());
            let page = (in_page[0] / self.page_entries) as usize;
            self.read_pages(file, page..page + 1, |page, rows| {
                let (offsets, bytes) = frames::decode(page, Rows { wanted: Some(&entries), ..rows }, tables)?;
                values.lengths.extend(offsets.lengths().map(|length| length as i32));
                values.bytes.extend_from_slice(&bytes);
                (values.bytes.len() <= self.string_bytes as usize).then_some(())
            })?;
        }
        let keys = codes.values().iter().map(|code| wanted.binary_search(code).unwrap_or(0) as u32).collect();
        values.finish(layout)?.look_up(&UInt32Array::new(keys, codes.nulls().cloned()))
    }

    /// Gives `read` each of some pages, checked and followed by [`SLACK`]. Neighbours in the file are read together.
    fn read_pages(
        &self,
        file: &dyn FileBytes,
        mut pages: Range<usize>,
        mut read: impl FnMut(&[u8], Rows) -> Option<()>,
    ) -> Result<()> {
        let mut buffer = Vec::new();
        while let Some(first) = self.pages[pages.clone()].first() {
            let continues =
                |pair: &[Extent]| pair[1].offset == pair[0].end() && pair[1].end() - first.offset <= READ_BYTES;
            let count = 1 + self.pages[pages.clone()].windows(2).take_while(|pair| continues(pair)).count();
            let length = (self.pages[pages.start + count - 1].end() - first.offset) as usize;
            buffer.resize(buffer.len().max(length + SLACK), 0);
            // What could not be read fails its checksum, and is then fetched from the other copy.
            let _ = file.read_at(first.offset.into(), &mut buffer[..length]);
            for page in pages.by_ref().take(count) {
                let extent = self.pages[page];
                let stored = &mut buffer[(extent.offset - first.offset) as usize..];
                extent.check_or_replace(file, &mut stored[..extent.length as usize])?;
                let entries = (self.entries - page as u32 * self.page_entries).min(self.page_entries);
                read(&stored[..extent.length as usize + SLACK], Rows::all(entries as usize)).ok_or_else(ill_formed)?;
            }
        }
        Ok(())
    }
}

/// The strings of several pages, end to end.
struct Values {
    lengths: Vec<i32>,
    bytes: Vec<u8>,
}

impl Values {
    fn with_capacity(entries: usize, bytes: usize) -> Self {
        Self { lengths: Vec::with_capacity(entries), bytes: Vec::with_capacity(bytes) }
    }

    fn finish(self, layout: Layout) -> Result<Entries> {
        let offsets = offsets_of(&self.lengths).ok_or_else(ill_formed)?;
        let entries = match layout {
            Layout::Bytes
                if !self.lengths.is_empty() && self.lengths.iter().all(|&length| length as usize == UUID_BYTES) =>
            {
                Some(Entries::Uuids(self.bytes))
            }
            Layout::Text => from_parts::<Utf8Type>(offsets, self.bytes.into(), None)
                .map(|strings| Entries::Text(DictionaryValues::new(&strings))),
            _ => from_parts::<BinaryType>(offsets, self.bytes.into(), None).map(|all| Entries::Bytes(Arc::new(all))),
        };
        entries.ok_or_else(ill_formed)
    }
}

/// Some or all of a paged dictionary, in memory.
pub(crate) enum Entries {
    Text(DictionaryValues),
    Bytes(ArrayRef),
    /// One or more entries of [`UUID_BYTES`] each, end to end.
    Uuids(Vec<u8>),
}

impl Entries {
    fn look_up(&self, codes: &UInt32Array) -> Result<ArrayRef> {
        let values = match self {
            Entries::Text(values) => return as_dictionary(codes, values),
            Entries::Uuids(bytes) => return look_up_uuids(bytes.as_chunks().0, codes).ok_or_else(ill_formed),
            Entries::Bytes(values) => values,
        };
        // Operators take only text as a dictionary, so bytes are spelled out here.
        let strings = Strings::of(values);
        let length = |code: u32| ((code as usize) < strings.rows()).then(|| strings.get(code as usize).len());
        let bytes: Option<usize> = codes.iter().flatten().map(length).sum();
        bytes.filter(|&bytes| bytes <= MAX_BLOCK_BYTES).ok_or_else(ill_formed)?;
        take(values, codes)
    }
}

/// `None` if a code has no entry.
fn look_up_uuids(entries: &[[u8; UUID_BYTES]], codes: &UInt32Array) -> Option<ArrayRef> {
    let without_nulls = codes.nulls().map(|nulls| look_up(codes.values(), &positions_of(nulls.inner()), |code| code));
    let valid = without_nulls.as_deref().unwrap_or(codes.values());
    entries.get(valid.iter().fold(0, |greatest, &code| greatest.max(code)) as usize)?;
    let mut lengths = vec![UUID_BYTES as i32; codes.len()];
    fill_nulls(&mut lengths, codes.nulls(), 0);
    let bytes = look_up(entries, valid, |entry| entry).into_flattened();
    Some(Arc::new(from_parts::<BinaryType>(offsets_of(&lengths)?, bytes.into(), codes.nulls().cloned())?))
}

fn as_dictionary(codes: &UInt32Array, values: &DictionaryValues) -> Result<ArrayRef> {
    TextDictionary::new(codes.clone(), values).map(TextDictionary::into_array).map_err(|_| ill_formed())
}

/// The dictionary of a block that is being decoded.
#[derive(Clone, Copy)]
pub(crate) enum Dictionary<'a> {
    InFooter(&'a DictionaryValues),
    Loaded(&'a Entries),
    Paged(&'a PagedDictionary, &'a dyn FileBytes),
}

impl Dictionary<'_> {
    pub(super) fn look_up(self, layout: Layout, tables: Tables, codes: &UInt32Array) -> Result<ArrayRef> {
        match self {
            Dictionary::InFooter(values) if layout == Layout::Text => as_dictionary(codes, values),
            Dictionary::InFooter(_) => Err(ill_formed()),
            Dictionary::Loaded(entries) => entries.look_up(codes),
            Dictionary::Paged(dictionary, file) => dictionary.fetch(file, tables, layout, codes),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_uuids_code_is_checked_unless_its_row_is_null() {
        let entries = [[1; UUID_BYTES], [2; UUID_BYTES]];
        let codes = UInt32Array::new(vec![1, 99, 0].into(), Some(vec![true, false, true].into()));
        let expected = arrow::array::BinaryArray::from_iter([Some(entries[1]), None, Some(entries[0])]);
        assert_eq!(*look_up_uuids(&entries, &codes).unwrap(), expected);
        assert!(look_up_uuids(&entries, &UInt32Array::from(vec![0, 2])).is_none());
    }
}
