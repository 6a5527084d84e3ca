//! Stores a long string once for a block in which it recurs, although the column has far too many values for a dictionary.
//! The events of one parcel, or the lines of one order, repeat their parent's text and lie close together.
//!
//! ```text
//!  │ kind │ a bit for each row that is a repeat │ how many originals back each repeat's is │ the originals, as frames │
//! ```

use std::hash::BuildHasher;

use arrow::buffer::{Buffer, OffsetBuffer};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use model::bits::take_bytes;
use model::copying::look_up;
use model::strings::offsets_of;

use super::frames::{self, Tables};
use super::integers;
use crate::strings::Strings;

pub(super) const REPEATS: u8 = 6;
/// Bounds what an ill-formed block can make a reader allocate.
const MOST_BYTES: usize = 4 << 20;

/// A block's strings, of which one at least is a repeat.
pub(super) struct Repeats {
    is_repeat: Vec<u8>,
    distances: Vec<i64>,
    offsets: Vec<i32>,
    bytes: Vec<u8>,
}

impl Repeats {
    /// Returns `None` unless the repeats take more than so many bytes.
    pub fn find(strings: Strings, least_bytes: usize) -> Option<Repeats> {
        if strings.all().len() > MOST_BYTES {
            return None;
        }
        let hasher = foldhash::fast::FixedState::default();
        // The row of each original, and its position among them.
        let mut seen = HashTable::<(u32, u32)>::with_capacity(strings.rows());
        let mut originals = Vec::with_capacity(strings.rows());
        let mut is_repeat = vec![0u8; strings.rows().div_ceil(8)];
        let mut distances = Vec::new();
        let mut repeated_bytes = 0;
        for row in 0..strings.rows() {
            let string = strings.get(row);
            let string_of = |&(row, _): &(u32, u32)| strings.get(row as usize);
            let rehash = |original: &(u32, u32)| hasher.hash_one(string_of(original));
            match seen.entry(hasher.hash_one(string), |original| string_of(original) == string, rehash) {
                Entry::Occupied(original) if !string.is_empty() => {
                    is_repeat[row / 8] |= 1 << (row % 8);
                    distances.push(originals.len() as i64 - i64::from(original.get().1));
                    repeated_bytes += string.len();
                }
                entry => {
                    entry.insert((row as u32, originals.len() as u32));
                    originals.push(string);
                }
            }
        }
        if repeated_bytes <= least_bytes {
            return None;
        }
        let mut offsets = vec![0];
        originals.iter().for_each(|string| offsets.push(offsets[offsets.len() - 1] + string.len() as i32));
        Some(Repeats { is_repeat, distances, offsets, bytes: originals.concat() })
    }

    pub fn originals(&self) -> Strings<'_> {
        Strings { offsets: &self.offsets, bytes: &self.bytes }
    }

    /// Writes all that comes before the frames.
    pub fn encode_header(&self, out: &mut Vec<u8>) {
        out.push(REPEATS);
        out.extend(&self.is_repeat);
        integers::encode(&self.distances, out);
    }
}

/// Like [`frames::decode`], for what follows the kind.
pub(super) fn decode(
    mut input: &[u8],
    rows: usize,
    tables: Tables,
    positions: Option<&[u32]>,
) -> Option<(OffsetBuffer<i32>, Buffer)> {
    let bits = take_bytes(&mut input, rows.div_ceil(8))?;
    let repeats = bits.iter().map(|byte| byte.count_ones() as usize).sum();
    if !(1..rows).contains(&repeats) {
        return None;
    }
    let mut distances = integers::decode::<u32>(&mut input, repeats, None)?;
    distances.push(0);
    // Each row's position among the originals. No branch depends on the bits, which are as good as random.
    let mut originals = 0u32;
    let mut original_of = |row: usize| {
        let is_repeat = u32::from(bits[row / 8] >> (row % 8) & 1);
        let code = originals.wrapping_sub(is_repeat * distances[row - originals as usize]);
        originals += 1 - is_repeat;
        code
    };
    let mut codes: Vec<u32> = (0..rows).map(&mut original_of).collect();
    if originals as usize + repeats != rows || codes.iter().any(|&code| code >= originals) {
        return None;
    }
    let mut wanted = None;
    if let Some(positions) = positions {
        codes = look_up(&codes, positions, |code| code);
        let mut places = vec![u32::MAX; originals as usize];
        codes.iter().for_each(|&code| places[code as usize] = 0);
        let needed: Vec<u32> = (0..originals).filter(|&code| places[code as usize] == 0).collect();
        (0..).zip(&needed).for_each(|(place, &code)| places[code as usize] = place);
        codes.iter_mut().for_each(|code| *code = places[*code as usize]);
        wanted = Some(needed);
    }
    let (offsets, bytes) = frames::decode(input, originals as usize, tables, wanted.as_deref())?;
    expand(Strings { offsets: &offsets, bytes: &bytes }, &codes)
}

fn expand(originals: Strings, codes: &[u32]) -> Option<(OffsetBuffer<i32>, Buffer)> {
    let lengths: Vec<i32> = codes.iter().map(|&code| originals.get(code as usize).len() as i32).collect();
    let offsets = offsets_of(&lengths).filter(|offsets| offsets[codes.len()] as usize <= MOST_BYTES)?;
    let mut bytes = Vec::with_capacity(offsets[codes.len()] as usize);
    for run in codes.chunk_by(|a, b| a + 1 == *b) {
        bytes.extend_from_slice(originals.span(run[0] as usize, run[0] as usize + run.len()));
    }
    Some((offsets, bytes.into()))
}
