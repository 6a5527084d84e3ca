//! A model of a transaction's unprepared work on one copy, and of the write set that is made of it.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use ledgerline_protocol::{Label, Reception, WorkPosition, WriteSetDigest};
use model::Epoch;
use roaring::RoaringBitmap;

use crate::world::Bug;

/// A finished statement, or else a bundle of earlier ones.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Change {
    pub statement: Option<u32>,
    /// Stands for the names of its files, which no other change has.
    pub id: u64,
    /// The change that came before it on the primary that made it.
    pub previous: Option<u64>,
}

#[derive(Clone, Debug, Default)]
pub struct Work {
    /// Change number `n` is at position `n - 1`.
    pub changes: Vec<Change>,
    pub is_mirrored: bool,
    pub acknowledged: u64,
    pub followed: Option<Epoch>,
}

/// The changes in a write set. Two that count the same statements differ if their bundles do.
pub type Contents = Vec<Change>;

#[derive(Clone, Debug, PartialEq)]
pub struct WriteSet {
    pub contents: Contents,
    pub label: Label,
}

impl WriteSet {
    pub fn digest(&self, bug: Option<Bug>) -> WriteSetDigest {
        let is_hashed = |change: &&Change| change.statement.is_some() || bug != Some(Bug::LeaveBundlesOutOfTheDigest);
        let hashed: Vec<_> = self.contents.iter().filter(is_hashed).collect();
        WriteSetDigest(BuildHasherDefault::<DefaultHasher>::default().hash_one(hashed))
    }
}

impl Work {
    pub fn statements(&self) -> RoaringBitmap {
        self.changes.iter().filter_map(|change| change.statement).collect()
    }

    pub fn last_change(&self) -> u64 {
        self.changes.len() as u64
    }

    pub fn append(&mut self, statement: Option<u32>, id: u64) {
        self.followed = None;
        self.changes.push(Change { statement, id, previous: self.changes.last().map(|change| change.id) });
    }

    /// Returns the last change that it now has from that primary.
    pub fn follow(&mut self, after: WorkPosition, changes: &[Change]) -> u64 {
        let held = self.followed.map(|tenure| WorkPosition { tenure, change: self.last_change() });
        match after.received_at(held) {
            Reception::Gap(last_held) => return last_held,
            Reception::Append => {}
            Reception::StartOver => *self = Work { followed: Some(after.tenure), is_mirrored: true, ..Work::default() },
        }
        let known = (self.last_change() - after.change) as usize;
        self.changes.extend(changes.iter().skip(known).cloned());
        self.last_change()
    }

    pub fn gather(&self, statements: &RoaringBitmap) -> Contents {
        let counts = |change: &&Change| change.statement.is_none_or(|statement| statements.contains(statement));
        self.changes.iter().filter(counts).cloned().collect()
    }
}
