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

#[derive(Clone)]
pub struct CharacterClass {
    /// Whether every character that has a byte is a member.
    by_byte: Box<[bool; 256]>,
    members: ClassUnicode,
    is_everything: bool,
    /// If it has every character but one of ASCII.
    only_other: Option<u8>,
}

impl CharacterClass {
    pub fn new(members: ClassUnicode) -> Self {
        let mut by_byte = Box::new([false; 256]);
        for code in members.iter().flat_map(|range| range.start() as usize..=(range.end() as usize).min(127)) {
            by_byte[code] = true;
        }
        let last = members.ranges().last();
        by_byte[128..].fill(last.is_some_and(|last| last.start() <= '\u{80}' && last.end() == char::MAX));
        let others: Vec<u8> = (0..=u8::MAX).filter(|&byte| !by_byte[usize::from(byte)]).collect();
        let only_other = if let [only] = others[..] { Some(only) } else { None };
        Self { is_everything: others.is_empty(), only_other, by_byte, members }
    }

    pub fn is_disjoint(&self, other: &Self) -> bool {
        let mut common = self.members.clone();
        common.intersect(&other.members);
        common.ranges().is_empty()
    }

    /// The end of the character that starts here, if it is a member.
    #[inline(always)]
    pub fn past_one(&self, text: &str, at: usize) -> Option<usize> {
        match usize::from(*text.as_bytes().get(at)?) {
            code @ ..128 => self.by_byte[code].then_some(at + 1),
            _ => self.past_one_of_several_bytes(text, at),
        }
    }

    fn past_one_of_several_bytes(&self, text: &str, at: usize) -> Option<usize> {
        let next = text[at..].chars().next()?;
        let ranges = self.members.ranges();
        let range = ranges.get(ranges.partition_point(|range| range.end() < next))?;
        (range.start() <= next).then_some(at + next.len_utf8())
    }

    /// The first member from an offset on, with those that follow it, up to `most` in all.
    pub fn find(&self, text: &str, from: usize, most: u32) -> Option<Range<usize>> {
        let start = (from..text.len()).find(|&at| text.is_char_boundary(at) && self.past_one(text, at).is_some())?;
        Some(start..self.past_many(text, start, most))
    }

    /// The end of the members that start here, or of the first `most` of them.
    #[inline(always)]
    pub fn past_many(&self, text: &str, mut at: usize, most: u32) -> usize {
        if most as usize >= text.len() {
            if self.is_everything {
                return text.len();
            }
            if let Some(other) = self.only_other {
                return memchr::memchr(other, &text.as_bytes()[at..]).map_or(text.len(), |passed| at + passed);
            }
            at += text.as_bytes()[at..].iter().take_while(|&&byte| self.by_byte[usize::from(byte)]).count();
        }
        for _ in 0..most {
            let Some(next) = self.past_one(text, at) else { break };
            at = next;
        }
        at
    }
}
