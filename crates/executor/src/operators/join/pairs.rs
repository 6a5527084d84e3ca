//! The pairs of rows that a probe considers, a batch at a time.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow::array::UInt32Array;
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use memory::{Account, Reservation};
use model::batch::BATCH_ROWS;

use super::spill::CHUNK_BYTES;

/// Rows of the probe batch, each beside a row of the table.
pub struct Pairs {
    /// `None` is every row once, in order.
    pub probe: Option<UInt32Array>,
    pub build: UInt32Array,
}

impl Pairs {
    pub fn probe_row(&self, pair: usize) -> u32 {
        self.probe.as_ref().map_or(pair as u32, |rows| rows.value(pair))
    }

    pub fn slice(&self, first: usize, count: usize) -> Pairs {
        let probe = match &self.probe {
            Some(rows) => Some(rows.slice(first, count)),
            None if count == self.build.len() => None,
            None => Some(UInt32Array::from_iter_values(first as u32..(first + count) as u32)),
        };
        Pairs { probe, build: self.build.slice(first, count) }
    }
}

/// Collects pairs until there is a batch of them.
#[derive(Default)]
pub struct Candidates {
    probe: Vec<u32>,
    build: Vec<u32>,
}

impl Candidates {
    /// Pairs `row` with `members`, taking them off the front. Returns a batch each time that one is full.
    #[inline]
    pub fn fill(&mut self, row: u32, members: &mut &[u32]) -> Option<Pairs> {
        let room = BATCH_ROWS - self.build.len();
        self.build.reserve(room);
        self.probe.reserve(room);
        let (taken, rest) = members.split_at(members.len().min(room));
        *members = rest;
        self.build.extend(taken.iter().copied());
        self.probe.resize(self.build.len(), row);
        (taken.len() == room).then(|| self.take())
    }

    pub fn take(&mut self) -> Pairs {
        let Candidates { probe, build } = std::mem::take(self);
        Pairs { probe: Some(probe.into()), build: build.into() }
    }
}

/// Finds the members of a group that have no match yet. Without it, a right semi or anti join with a residual would try
/// every pair of a hot key, long after the first few had settled nearly all.
pub struct Unmatched {
    /// For each block of a group's members: itself, or a later block before which all have matched.
    /// A group is known by the place of its members, which the table never moves.
    skips: HashMap<(usize, usize), Vec<u32>>,
    held: Reservation,
}

impl Unmatched {
    const BLOCK: usize = 32;
    const ENTRY_BYTES: usize = 64;

    pub fn new(memory: &Account) -> Self {
        Self { skips: HashMap::new(), held: memory.reservation() }
    }

    /// Takes some places from the start of `span`, and lists the members there that have no match, a batch at most.
    pub fn take(&mut self, members: &[u32], span: &mut Range<usize>, matched: &[AtomicBool], open: &mut Vec<u32>) {
        let is_open = |row: &&u32| !matched[**row as usize].load(Relaxed);
        let mut skips = (span.len() > 2 * Self::BLOCK).then(|| self.skips_of(members)).flatten();
        open.clear();
        while span.start < span.end && open.len() < BATCH_ROWS {
            let mut block = span.start / Self::BLOCK;
            if let Some(skips) = &mut skips {
                block = first_unskipped(skips, block);
            }
            let start = (block * Self::BLOCK).clamp(span.start, span.end);
            span.start = span.end.min((block + 1) * Self::BLOCK);
            let listed = open.len();
            open.extend(members[start..span.start].iter().filter(is_open));
            if let Some(skips) = skips.as_mut().filter(|_| open.len() == listed && span.start - start == Self::BLOCK) {
                skips[block] += 1;
            }
        }
    }

    /// `None` if there is no memory for them.
    fn skips_of(&mut self, members: &[u32]) -> Option<&mut Vec<u32>> {
        let vacant = match self.skips.entry(place_of(members)) {
            Entry::Occupied(known) => return Some(known.into_mut()),
            Entry::Vacant(vacant) => vacant,
        };
        let last_block = members.len() / Self::BLOCK;
        let bytes = self.held.size() + size_of::<u32>() * last_block + Self::ENTRY_BYTES;
        let is_granted = self.held.try_resize(bytes) || bytes <= CHUNK_BYTES && self.held.require(bytes).is_ok();
        is_granted.then(|| vacant.insert((0..=last_block as u32).collect()))
    }
}

/// Follows the skips, and halves their path for the next time.
fn first_unskipped(skips: &mut [u32], mut block: usize) -> usize {
    while skips[block] as usize != block {
        skips[block] = skips[skips[block] as usize];
        block = skips[block] as usize;
    }
    block
}

fn place_of(members: &[u32]) -> (usize, usize) {
    (members.as_ptr().addr(), members.len())
}
