//! The pairs of rows that a probe considers, a batch at a time.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow::array::UInt32Array;
use hashbrown::HashMap;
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

/// The members of large groups that had no match when this worker last looked. Without it, a right semi or anti
/// join with a residual would try every pair of a hot key, long after the first few had settled nearly all.
pub struct Unmatched {
    /// By the place of the group's members, which the table never moves.
    groups: HashMap<(usize, usize), Vec<u32>>,
    held: Reservation,
}

impl Unmatched {
    /// Smaller groups are simply tried whole.
    const LARGE_GROUP: usize = 32;
    const ENTRY_BYTES: usize = 64;

    pub fn new(memory: &Account) -> Self {
        Self { groups: HashMap::new(), held: memory.reservation() }
    }

    /// The most members of a group that can still be without a match.
    pub fn count(&self, members: &[u32]) -> usize {
        self.groups.get(&place_of(members)).map_or(members.len(), Vec::len)
    }

    /// `None` if the group is not tracked, because it is small or because there is no memory for it.
    pub fn take(&mut self, members: &[u32], matched: &[AtomicBool]) -> Option<Vec<u32>> {
        if members.len() < Self::LARGE_GROUP {
            return None;
        }
        let mut open = self.groups.remove(&place_of(members)).or_else(|| {
            let bytes = self.held.size() + size_of_val(members) + Self::ENTRY_BYTES;
            let is_granted = self.held.try_resize(bytes) || bytes <= CHUNK_BYTES && self.held.require(bytes).is_ok();
            is_granted.then(|| members.to_vec())
        })?;
        open.retain(|&row| !matched[row as usize].load(Relaxed));
        Some(open)
    }

    pub fn put_back(&mut self, members: &[u32], open: Option<Vec<u32>>) {
        self.groups.extend(open.map(|open| (place_of(members), open)));
    }
}

fn place_of(members: &[u32]) -> (usize, usize) {
    (members.as_ptr().addr(), members.len())
}
