//! Sets of positions in a text, and classes of characters that advance them.
//!
//! After `[a-z]*` or `.*` the positions that a pattern can have reached lie side by side, so a set is kept as a few runs.

use std::ops::Range;

use regex_syntax::hir::ClassUnicode;
use tinyvec::TinyVec;

/// The boundaries of characters from one byte offset to another. Both are boundaries, and both are included.
#[derive(Clone, Copy, Default)]
pub struct Run {
    pub first: usize,
    pub last: usize,
}

impl Run {
    #[inline]
    pub fn positions(self, text: &str) -> impl DoubleEndedIterator<Item = usize> {
        (self.first..self.last + 1).filter(|&at| text.is_char_boundary(at))
    }
}

/// Invariant: the runs ascend and do not overlap.
#[derive(Clone, Default)]
pub struct Positions(TinyVec<[Run; 2]>);

impl Positions {
    #[inline]
    pub fn only(at: usize) -> Self {
        Self::between(at, at)
    }

    #[inline]
    pub fn between(first: usize, last: usize) -> Self {
        Self(TinyVec::from_array_len([Run { first, last }; 2], 1))
    }

    #[inline]
    pub fn as_one(&self) -> Option<usize> {
        if let [Run { first, last }] = self.runs() { (first == last).then_some(*first) } else { None }
    }

    #[inline]
    pub fn runs(&self) -> &[Run] {
        &self.0
    }

    pub fn iter(&self, text: &str) -> impl DoubleEndedIterator<Item = usize> {
        self.0.iter().flat_map(|run| run.positions(text))
    }

    #[inline]
    pub fn contains(&self, at: usize) -> bool {
        self.0.iter().any(|run| (run.first..=run.last).contains(&at))
    }

    #[inline]
    pub fn last(&self) -> Option<usize> {
        self.0.last().map(|run| run.last)
    }

    /// Adds a run that starts no earlier than those before it.
    #[inline]
    pub fn add(&mut self, first: usize, last: usize) {
        match self.0.last_mut() {
            Some(run) if first <= run.last + 1 => run.last = run.last.max(last),
            _ => self.0.push(Run { first, last }),
        }
    }

    pub fn union(&self, other: &Self) -> Self {
        let mut union = Self::default();
        for run in itertools::Itertools::merge_by(self.0.iter(), &other.0, |a, b| a.first <= b.first) {
            union.add(run.first, run.last);
        }
        union
    }
}

/// The positions must ascend.
impl FromIterator<usize> for Positions {
    fn from_iter<I: IntoIterator<Item = usize>>(all: I) -> Self {
        let mut positions = Self::default();
        all.into_iter().for_each(|at| positions.add(at, at));
        positions
    }
}

pub struct CharacterClass {
    /// A bit for each ASCII character.
    ascii: [u64; 2],
    members: ClassUnicode,
    is_everything: bool,
}

impl CharacterClass {
    pub fn new(members: ClassUnicode) -> Self {
        let mut ascii = [0; 2];
        for code in members.iter().flat_map(|range| range.start() as usize..=(range.end() as usize).min(127)) {
            ascii[code / 64] |= 1 << (code % 64);
        }
        let is_everything = matches!(members.ranges(), [all] if all.start() == '\0' && all.end() == char::MAX);
        Self { ascii, members, is_everything }
    }

    /// The end of the character that starts here, if it is a member.
    #[inline]
    pub fn past_one(&self, text: &str, at: usize) -> Option<usize> {
        match usize::from(*text.as_bytes().get(at)?) {
            code @ ..128 => (self.ascii[code / 64] >> (code % 64) & 1 == 1).then_some(at + 1),
            _ => {
                let next = text[at..].chars().next()?;
                let is_member = self.members.iter().any(|range| (range.start()..=range.end()).contains(&next));
                is_member.then_some(at + next.len_utf8())
            }
        }
    }

    /// The first member from an offset on, with those that follow it, up to `most` in all.
    pub fn find(&self, text: &str, from: usize, most: u32) -> Option<Range<usize>> {
        let start = (from..text.len()).find(|&at| text.is_char_boundary(at) && self.past_one(text, at).is_some())?;
        Some(start..self.past_many(text, start, most))
    }

    /// The end of the members that start here, or of the first `most` of them.
    pub fn past_many(&self, text: &str, mut at: usize, most: u32) -> usize {
        if self.is_everything && most as usize >= text.len() {
            return text.len();
        }
        for _ in 0..most {
            let Some(next) = self.past_one(text, at) else { break };
            at = next;
        }
        at
    }
}
