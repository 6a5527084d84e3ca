//! How a table follows the cluster's width, when hosts are added or retired.
//!
//! Rows move by ordinary commits, within the same storages. So the catalog of each commit says where that commit's rows
//! lie, and an old snapshot needs nothing but its own catalog.

use super::{Catalog, Distribution, Table};
use crate::{LockMode, ObjectId, StorageId, Type};

/// The columns of a log of rejected rows. They are named as in Greenplum's `gp_read_error_log`, where that has them.
pub const REJECT_LOG_COLUMNS: [(&str, Type); 8] = [
    ("cmdtime", Type::TimestampTz),
    ("relname", Type::Text),
    ("filename", Type::Text),
    ("linenum", Type::Int8),
    ("colname", Type::Text),
    ("errcode", Type::Text),
    ("errmsg", Type::Text),
    ("rawdata", Type::Text),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spreading {
    /// A test has chosen its segments, and it stays on those.
    Pinned,
    /// A row may be on any of the table's segments, but a new one goes to its home among the first `to`.
    Moving { from: u16, to: u16 },
    /// Every row is at its home, but the files may still hold those that have left.
    Compacting,
    /// A replicated table is gaining or losing copies beside its writers. Beyond its segments, those up to `held` have
    /// *partial* copies, which no statement reads or deletes from. A new row goes to all of the first `written`.
    Copying { written: u16, held: u16 },
}

impl Table {
    /// The number of segments over which new rows are spread.
    pub fn home_segments(&self) -> u16 {
        if let Some(Spreading::Moving { to, .. }) = self.spreading { to } else { self.segments }
    }

    /// Whether a row may be elsewhere than its distribution key says.
    pub fn is_moving(&self) -> bool {
        matches!(self.spreading, Some(Spreading::Moving { .. }))
    }

    pub fn is_copying(&self) -> bool {
        matches!(self.spreading, Some(Spreading::Copying { .. }))
    }

    /// The number of segments that an insert may have to reach.
    pub fn written_segments(&self) -> u16 {
        if let Some(Spreading::Copying { written, .. }) = self.spreading { written } else { self.segments }
    }

    /// The number of segments that may have files of it.
    pub fn held_segments(&self) -> u16 {
        if let Some(Spreading::Copying { held, .. }) = self.spreading { held } else { self.segments }
    }

    /// Forgets the partial copies that a cluster of so many segments has no place for.
    pub(super) fn limit_partial_copies(&mut self, segments: u16) {
        if let Some(Spreading::Copying { written, held }) = &mut self.spreading {
            *written = segments.min(*written);
            *held = segments.min(*held);
        }
    }

    /// Any segment that reads a load's files appends to its log, so such a table lies on the spare segments too.
    pub fn may_be_reject_log(&self) -> bool {
        let columns = self.columns.iter().map(|column| (&*column.name, column.ty));
        self.distribution == Distribution::Random && columns.eq(REJECT_LOG_COLUMNS)
    }

    /// The number of segments on which it belongs, in a cluster that has `all` and spreads tables over `width` of them.
    pub fn proper_segments(&self, width: u16, all: u16) -> u16 {
        if self.spreading == Some(Spreading::Pinned) || (self.name.is_temporary() && !self.may_be_reject_log()) {
            self.segments
        } else if self.may_be_reject_log() {
            all
        } else {
            width
        }
    }
}

impl Catalog {
    /// The locks that keep UPDATE and DELETE away from a storage, in the order in which statements take them.
    pub fn locks_to_modify(&self, table: ObjectId, storage: StorageId) -> Option<Vec<(ObjectId, LockMode)>> {
        let partitions = &self.get(table)?.as_table()?.partitioning.partitions;
        let own = partitions.iter().find(|partition| partition.storage == storage)?.id.unwrap_or(table);
        let mut locks: Vec<_> = self.ancestors(own).into_iter().map(|id| (id, LockMode::IntendModify)).collect();
        locks.push((own, LockMode::Modify));
        locks.sort();
        Some(locks)
    }
}
