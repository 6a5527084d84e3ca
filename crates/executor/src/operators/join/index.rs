//! Maps a key's code to the number of its group: the build rows that have that key.
//!
//! The denser the codes, the simpler the map. Groups are numbered from 0 without gaps.

use model::batch::BATCH_ROWS;
use model::copying::{MAX_UNPREFETCHED_BYTES, prefetching};

use super::keys::{NO_CODE, NONE};
use super::lines::{Line, Lines};

pub enum Index {
    /// The group of every code, and a last entry of [`NONE`] for all the codes beyond.
    Direct(Vec<u32>),
    /// For every 32 codes, which are present, and how many are present before them; the last block is empty.
    /// A code's group is its rank. At 2 bits a code, this suits keys of which a segment or a filter leaves few.
    Ranked(Vec<Block>),
    Hashed(Lines),
    /// One bit for each code, and a last word of zeroes. It tells only whether a key is present: all are group 0.
    Bits(Vec<u64>),
    /// Such bits, for a table whose rows have been laid out by code. A code's group is the code itself.
    Placed(Vec<u64>),
    /// The same, where every code below this one is present.
    Complete(u64),
}

#[derive(Clone, Copy, Default)]
pub struct Block {
    present: u32,
    before: u32,
}

/// Indexes up to this size are taken for their speed, however few rows they hold.
const SMALL_BYTES: u64 = 128 << 10;

#[derive(Clone, Copy)]
enum Form {
    Direct,
    Ranked,
    Hashed,
}

/// The form for `rows` codes below `span`, and its length.
fn choose(span: u64, rows: usize) -> (Form, usize) {
    let rows = rows as u64;
    if span <= (2 * rows).max(SMALL_BYTES / 4) {
        (Form::Direct, span as usize + 1)
    } else if span <= (64 * rows).max(SMALL_BYTES * 4) {
        (Form::Ranked, span.div_ceil(32) as usize + 1)
    } else {
        (Form::Hashed, Lines::needed_for(rows as usize))
    }
}

impl Index {
    pub fn is_hashed_for(span: u64, rows: usize) -> bool {
        matches!(choose(span, rows), (Form::Hashed, _))
    }

    pub fn bytes_for(span: u64, rows: usize) -> usize {
        match choose(span, rows) {
            (Form::Direct, length) => length * size_of::<u32>(),
            (Form::Ranked, length) => length * size_of::<Block>(),
            (Form::Hashed, length) => length * size_of::<Line>(),
        }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Index::Direct(groups) => size_of_val(groups.as_slice()),
            Index::Ranked(blocks) => size_of_val(blocks.as_slice()),
            Index::Hashed(lines) => lines.bytes(),
            Index::Bits(words) | Index::Placed(words) => size_of_val(words.as_slice()),
            Index::Complete(_) => 0,
        }
    }

    /// Returns the index, each row's group or [`NONE`], and the number of groups.
    /// `encode` gives the codes of so many rows from a first one.
    pub fn build(span: u64, rows: usize, encode: impl Fn(usize, usize, &mut Vec<u64>)) -> (Index, Vec<u32>, usize) {
        let mut codes = Vec::new();
        let mut each_batch = |visit: &mut dyn FnMut(&[u64])| {
            for first in (0..rows).step_by(BATCH_ROWS) {
                encode(first, BATCH_ROWS.min(rows - first), &mut codes);
                visit(&codes);
            }
        };
        let mut group_of = Vec::with_capacity(rows);
        let mut groups = 0;
        let mut number = |group: &mut u32| {
            if *group == NONE {
                *group = groups;
                groups += 1;
            }
            *group
        };
        let index = match choose(span, rows) {
            (Form::Direct, length) => {
                let mut direct = vec![NONE; length];
                let mut insert = |&code: &u64| if code == NO_CODE { NONE } else { number(&mut direct[code as usize]) };
                each_batch(&mut |codes| group_of.extend(codes.iter().map(&mut insert)));
                Index::Direct(direct)
            }
            (Form::Ranked, length) => {
                let mut blocks = vec![Block::default(); length];
                each_batch(&mut |codes| {
                    for &code in codes.iter().filter(|&&code| code != NO_CODE) {
                        blocks[(code / 32) as usize].present |= 1 << (code % 32);
                    }
                });
                for block in &mut blocks {
                    block.before = groups;
                    groups += block.present.count_ones();
                }
                let index = Index::Ranked(blocks);
                each_batch(&mut |codes| index.find(codes, &mut group_of));
                index
            }
            (Form::Hashed, length) => {
                let mut lines = Lines::new(length);
                each_batch(&mut |codes| lines.insert(codes, &mut groups, &mut group_of));
                Index::Hashed(lines)
            }
        };
        (index, group_of, groups as usize)
    }

    /// The index of the codes whose bits are set, in which a code's group is its rank. All are below `span`.
    pub fn of_bitmap(words: &[u64], span: u64) -> Index {
        if words.iter().map(|word| u64::from(word.count_ones())).sum::<u64>() == span {
            return Index::Complete(span);
        }
        let mut blocks = Vec::with_capacity(2 * words.len() + 1);
        let mut before = 0;
        for present in words.iter().flat_map(|&word| [word as u32, (word >> 32) as u32]).chain([0]) {
            blocks.push(Block { present, before });
            before += present.count_ones();
        }
        Index::Ranked(blocks)
    }

    /// Makes each code its own group, which saves a cache miss on every look-up. Returns the old group of each code,
    /// and any one for a code that is absent. `None` unless the codes are dense.
    pub fn number_by_code(&mut self, rows: usize) -> Option<Vec<u32>> {
        let Index::Direct(direct) = self else { return None };
        if direct.len() * 2 > rows * 3 {
            return None;
        }
        let mut old = std::mem::take(direct);
        old.pop();
        let word = |codes: &[u32]| codes.iter().rev().fold(0, |word, &group| word << 1 | u64::from(group != NONE));
        *self = match old.contains(&NONE) {
            false => Index::Complete(old.len() as u64),
            true => Index::Placed(old.chunks(64).map(word).chain([0]).collect()),
        };
        old.iter_mut().for_each(|group| *group = if *group == NONE { 0 } else { *group });
        Some(old)
    }

    /// Appends each code's group, or [`NONE`].
    pub fn find(&self, codes: &[u64], groups: &mut Vec<u32>) {
        match self {
            Index::Hashed(lines) => lines.find(codes, groups),
            Index::Ranked(blocks) if self.looks_ahead() => {
                self.find_by_position(prefetching(blocks, codes, |code| (code / 32) as usize), groups);
            }
            Index::Bits(words) | Index::Placed(words) if self.looks_ahead() => {
                self.find_by_position(prefetching(words, codes, |code| (code / 64) as usize), groups);
            }
            _ => self.find_by_position(codes.iter().copied(), groups),
        }
    }

    /// Whether a look-up prefetches for later codes, and so needs a list of them.
    pub fn looks_ahead(&self) -> bool {
        match self {
            Index::Hashed(_) => true,
            Index::Ranked(_) | Index::Bits(_) | Index::Placed(_) => self.bytes() > MAX_UNPREFETCHED_BYTES,
            Index::Direct(_) | Index::Complete(_) => false,
        }
    }

    /// The same for an index that is not hashed, which needs no list of the codes.
    #[inline]
    pub fn find_by_position(&self, codes: impl Iterator<Item = u64>, groups: &mut Vec<u32>) {
        match self {
            Index::Direct(direct) => {
                // Clamping is vectorised if it has a pass of its own.
                let last = direct.len().checked_sub(1).expect("there is a last entry");
                let start = groups.len();
                groups.extend(codes.map(move |code| code.min(last as u64) as u32));
                let direct = &direct[..];
                // SAFETY: none is beyond the last entry.
                groups[start..].iter_mut().for_each(|code| *code = unsafe { *direct.get_unchecked(*code as usize) });
            }
            Index::Ranked(blocks) => {
                let blocks = &blocks[..];
                groups.extend(codes.map(move |code| {
                    let block = clamped(blocks, code / 32);
                    let bit = 1 << (code % 32);
                    let rank = block.before + (block.present & (bit - 1)).count_ones();
                    std::hint::select_unpredictable(block.present & bit == 0, NONE, rank)
                }));
            }
            Index::Bits(words) => {
                let words = &words[..];
                groups.extend(codes.map(move |code| none_if_absent(words, code)));
            }
            Index::Placed(words) => {
                let words = &words[..];
                groups.extend(codes.map(move |code| code as u32 | none_if_absent(words, code)));
            }
            &Index::Complete(span) => {
                groups.extend(codes.map(move |code| if code < span { code as u32 } else { NONE }))
            }
            Index::Hashed(_) => unreachable!("a hashed index has no positions"),
        }
    }
}

/// Zero if the code's bit is set.
#[inline(always)]
fn none_if_absent(words: &[u64], code: u64) -> u32 {
    ((clamped(words, code / 64) >> (code % 64) & 1) as u32).wrapping_sub(1)
}

#[inline(always)]
fn clamped<T>(entries: &[T], position: u64) -> &T {
    &entries[(position as usize).min(entries.len() - 1)]
}

#[cfg(test)]
#[test]
fn an_index_that_looks_ahead_finds_the_same_groups_for_any_number_of_codes() {
    const WORDS: usize = MAX_UNPREFETCHED_BYTES / size_of::<u64>() + 1;
    let span = 64 * WORDS as u64;
    let draw = |number: u64| model::xxh3::hash(&number.to_le_bytes(), 0);
    let words: Vec<u64> = (0..WORDS as u64).map(draw).chain([0]).collect();
    for index in [Index::of_bitmap(&words[..WORDS], span), Index::Bits(words.clone()), Index::Placed(words)] {
        assert!(index.looks_ahead());
        for count in [0, 1, 95, 96, 97, BATCH_ROWS as u64] {
            let codes: Vec<_> =
                (0..count).map(|row| if row % 9 == 8 { NO_CODE } else { draw(row) % (2 * span) }).collect();
            let mut found = Vec::new();
            let mut expected = Vec::new();
            index.find(&codes, &mut found);
            index.find_by_position(codes.iter().copied(), &mut expected);
            assert_eq!(found, expected);
        }
    }
}
