//! Columns of 128-bit identifiers in transit: uuids, and texts that spell an md5 or a uuid.
//!
//! As strings they take 20, 36 or 40 bytes each, and each is copied by its offsets. Here each takes sixteen.
//!
//! Invariant: widening gives back exactly the strings that were packed, except beneath NULLs.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BinaryArray, StringArray};
use arrow::buffer::{Buffer, NullBuffer, OffsetBuffer};
use model::copying::{join_nulls, prefetch_start};
use model::dictionary::TextDictionary;
use model::scattering::Scattering;
use model::strings::FlatStrings;
use model::{Layout, hex};

pub const WIDTH: usize = 16;
type Identifier = [u8; WIDTH];
type Run<'a> = (&'a Identifiers, Range<usize>);

/// Where each group of a uuid's digits is among them. A dash follows each but the last.
const GROUPS: [Range<usize>; 5] = [0..8, 8..12, 12..16, 16..20, 20..32];

/// Each is the length of its strings, and is sent as that.
#[derive(Clone, Copy, PartialEq)]
pub enum Spelling {
    Bytes = 16,
    Digits = 32,
    DashedDigits = 36,
}

impl Spelling {
    pub fn of_length(length: usize) -> Option<Self> {
        [Self::Bytes, Self::Digits, Self::DashedDigits].into_iter().find(|spelling| spelling.length() == length)
    }

    pub fn length(self) -> usize {
        self as usize
    }

    fn layout(self) -> Layout {
        if self == Self::Bytes { Layout::Bytes } else { Layout::Text }
    }
}

#[derive(Clone)]
pub struct Identifiers {
    pub spelling: Spelling,
    pub nulls: Option<NullBuffer>,
    /// [`WIDTH`] for each row.
    pub bytes: Buffer,
}

impl Identifiers {
    /// Returns `None` unless the array is flat, and all of its values are spelled in one way. NULLs take room here, so
    /// most rows must have a value.
    pub fn of(array: &ArrayRef) -> Option<Self> {
        let layout = Layout::of(array);
        let is_flat = matches!(layout, Layout::Text | Layout::Bytes) && TextDictionary::of(array).is_none();
        if !is_flat || 2 * array.null_count() >= array.len() {
            return None;
        }
        let strings = FlatStrings::of(array);
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0);
        let first = nulls.map_or(Some(0), |nulls| nulls.valid_indices().next())?;
        let spelling = Spelling::of_length(strings.span(first).len()).filter(|it| it.layout() == layout)?;
        let packed = match spelling {
            Spelling::Bytes => pack(strings, nulls, |&bytes| (bytes, true)),
            Spelling::Digits => pack(strings, nulls, hex::decode),
            Spelling::DashedDigits => pack(strings, nulls, decode_dashed),
        };
        Some(Self { spelling, nulls: nulls.cloned(), bytes: packed?.into_flattened().into() })
    }

    /// Returns `None` unless all of the columns are identifiers, and have one spelling.
    pub fn alike<'a>(columns: impl Iterator<Item = (Option<&'a Self>, Range<usize>)>) -> Option<Vec<Run<'a>>> {
        let runs: Vec<_> = columns.map(|(column, run)| Some((column?, run))).collect::<Option<_>>()?;
        runs.iter().all(|(column, _)| column.spelling == runs[0].0.spelling).then_some(runs)
    }

    /// Copies one or more runs that are [alike](Self::alike), `rows` in all, end to end.
    pub fn join(runs: &[Run], rows: usize) -> Self {
        Self { spelling: runs[0].0.spelling, nulls: nulls_of(runs, rows), bytes: spell(runs, rows, |&bytes| bytes) }
    }

    /// The same as an array.
    pub fn widen(runs: &[Run], rows: usize) -> ArrayRef {
        let spelling = runs[0].0.spelling;
        let length = spelling.length();
        assert!(i32::try_from(rows * length).is_ok(), "rows are widened a batch at a time");
        let bytes = match spelling {
            Spelling::Bytes => spell(runs, rows, |&bytes| bytes),
            Spelling::Digits => spell(runs, rows, hex::encode),
            Spelling::DashedDigits => spell(runs, rows, encode_dashed),
        };
        let offsets: Vec<i32> = (0..rows as i32 + 1).map(|row| row * length as i32).collect();
        let nulls = nulls_of(runs, rows);
        // SAFETY: the offsets ascend from 0 to the length of the bytes, and digits and dashes are ASCII.
        unsafe {
            let offsets = OffsetBuffer::new_unchecked(offsets.into());
            match spelling {
                Spelling::Bytes => Arc::new(BinaryArray::new_unchecked(offsets, bytes, nulls)),
                _ => Arc::new(StringArray::new_unchecked(offsets, bytes, nulls)),
            }
        }
    }

    /// Scatters whole columns that are [alike](Self::alike), one for each batch, and returns one for each page.
    pub fn scatter(columns: &[Run], scattering: &Scattering) -> Vec<Self> {
        let spelling = columns[0].0.spelling;
        let nulls = scattering.nulls(&columns.iter().map(|(column, _)| column.nulls.as_ref()).collect::<Vec<_>>());
        let mut scattered = scattering.column::<Identifier>();
        columns.iter().for_each(|run| scattered.push(values(run), |identifier| identifier));
        let page =
            |(values, nulls): (Vec<Identifier>, _)| Self { spelling, nulls, bytes: values.into_flattened().into() };
        scattered.finish().into_iter().zip(nulls).map(page).collect()
    }
}

fn values<'a>((column, run): &Run<'a>) -> &'a [Identifier] {
    &column.bytes.as_chunks().0[run.clone()]
}

fn nulls_of(runs: &[Run], rows: usize) -> Option<NullBuffer> {
    join_nulls(runs.iter().map(|(column, run)| (column.nulls.as_ref(), run.clone())), rows)
}

/// `decode` also says whether a string is a spelling of what it returns.
fn pack<const LENGTH: usize>(
    strings: FlatStrings,
    nulls: Option<&NullBuffer>,
    decode: impl Fn(&[u8; LENGTH]) -> (Identifier, bool),
) -> Option<Vec<Identifier>> {
    let mut packed = Vec::with_capacity(strings.offsets().len() - 1);
    for (row, string) in strings.iter().enumerate() {
        packed.push(match string.try_into().map(&decode) {
            Ok((identifier, true)) => identifier,
            _ => nulls?.is_null(row).then_some([0; WIDTH])?,
        });
    }
    Some(packed)
}

fn spell<const LENGTH: usize>(runs: &[Run], rows: usize, encode: impl Fn(&Identifier) -> [u8; LENGTH]) -> Buffer {
    const RUNS_AHEAD: usize = 2;
    let mut strings = Vec::with_capacity(rows);
    for (position, run) in runs.iter().enumerate() {
        if let Some(ahead) = runs.get(position + RUNS_AHEAD) {
            prefetch_start(values(ahead).as_flattened());
        }
        strings.extend(values(run).iter().map(&encode));
    }
    assert_eq!(strings.len(), rows, "the runs have so many rows");
    strings.into_flattened().into()
}

#[inline(always)]
fn decode_dashed(text: &[u8; 36]) -> (Identifier, bool) {
    let mut digits = [0; 32];
    let mut has_dashes = true;
    for (dashes, group) in GROUPS.into_iter().enumerate() {
        has_dashes &= text.get(group.end + dashes).is_none_or(|&next| next == b'-');
        digits[group.clone()].copy_from_slice(&text[dashes..][group]);
    }
    let (identifier, is_valid) = hex::decode(&digits);
    (identifier, is_valid & has_dashes)
}

#[inline(always)]
fn encode_dashed(identifier: &Identifier) -> [u8; 36] {
    let digits = hex::encode(identifier);
    let mut text = [b'-'; 36];
    for (dashes, group) in GROUPS.into_iter().enumerate() {
        text[dashes..][group.clone()].copy_from_slice(&digits[group]);
    }
    text
}

#[cfg(test)]
mod tests {
    use model::Batch;
    use model::batch::concat;

    use super::*;
    use crate::{Compression, NarrowBatch, NarrowColumn, into_pages, pack, unpack};

    const DIGEST: &str = "c4ca4238a0b923820dcc509a6f75849b";
    const UUID: &str = "c81e728d-9d4c-2f63-6f06-7f89cc14862c";

    fn texts(texts: [&str; 2]) -> ArrayRef {
        Arc::new(StringArray::from(vec![Some("sliced off"), None, Some(texts[0]), Some(texts[1])]).slice(1, 3))
    }

    #[test]
    fn a_column_is_left_alone_if_any_text_would_come_back_differently() {
        for spelled in [DIGEST, UUID] {
            assert!(Identifiers::of(&texts([spelled, spelled])).is_some());
            let changed = (0..spelled.len()).map(|at| format!("{}A{}", &spelled[..at], &spelled[at + 1..]));
            for other in changed.chain([String::new(), format!("{spelled}0"), UUID.replace('-', "0")]) {
                assert!(Identifiers::of(&texts([spelled, &other])).is_none(), "{other}");
            }
        }
        assert!(Identifiers::of(&texts([&DIGEST[..16]; 2])).is_none());
    }

    #[test]
    fn batches_of_any_two_spellings_survive_scattering_packing_and_joining() {
        let reversed: String = DIGEST.chars().rev().collect();
        let all = [texts([DIGEST, &reversed]), texts([UUID, &UUID.replace('c', "0")]), texts([DIGEST, "other"])];
        let uuids: ArrayRef = Arc::new(BinaryArray::from(vec![Some(&[0xff; 16][..]), None, Some(&[7; 16][..])]));
        let pairs = all.iter().flat_map(|first| all.iter().map(move |second| [first, second]));
        for arrays in pairs.chain([[&uuids, &uuids]]) {
            let narrow = |array: &ArrayRef| NarrowColumn::of_identifiers(array).unwrap_or_else(|| array.clone().into());
            let batches = arrays.map(|array| NarrowBatch::new(vec![narrow(array)], 3));
            let whole = Batch::new(vec![concat(&arrays.map(Arc::clone)).unwrap()], 6);
            let runs = [(&batches[0], 1..3), (&batches[1], 0..2)];
            for joined in [NarrowBatch::widen_runs(&runs), NarrowBatch::join(&runs).unwrap().widen()] {
                assert_eq!(joined.unwrap().columns(), whole.slice(1, 4).columns());
            }
            let pages = into_pages(batches.to_vec(), &Scattering::new(vec![vec![1, 0, 1]; 2], 2, 1)).unwrap();
            for (page, rows) in pages.iter().zip([vec![1, 4], vec![0, 2, 3, 5]]) {
                let mut bytes = Vec::new();
                pack(page, Compression::Tight, &mut bytes).unwrap();
                let read = unpack(&bytes.as_slice().into()).unwrap().widen().unwrap();
                read.column(0).to_data().validate_full().unwrap();
                assert_eq!(read.columns(), whole.take(&rows.into()).unwrap().columns());
                assert!(unpack(&bytes[..bytes.len() - 1].into()).is_err());
            }
        }
    }
}
