//! What a coordinator can ask of a primary, besides running a job, and what `protocol` has for commits and compaction.

use std::time::Duration;

use columnar::Sketch;
use futures::{Stream, StreamExt};
use model::call::{Address, Call, TrafficClass};
use model::{SegmentStamp, StorageId, TxnId};
use roaring::RoaringBitmap;

/// The statistics of one segment's slice of a table, merged with those of as many of the `onward` ones as answer soon.
#[derive(Clone, Debug)]
pub struct Describe {
    /// Those of all its partitions.
    pub storages: Vec<StorageId>,
    pub stamp: SegmentStamp,
    pub onward: Vec<(Address, SegmentStamp)>,
    /// How many columns the table has, and so how large a sketch may be. It is 0 from an earlier build.
    pub columns: usize,
}

#[derive(Default)]
pub struct Description {
    pub sketch: Sketch,
    /// How many slices the sketch covers.
    pub slices: u16,
}

impl Description {
    /// About the memory of one with so many columns, each with its counter of distinct values and its commonest ones.
    pub fn bytes_for(columns: usize) -> usize {
        const COLUMN_BYTES: usize = 16 << 10;
        columns.max(1) * COLUMN_BYTES
    }

    /// Merges those that come within `timeout`.
    pub async fn of_all(parts: impl Stream<Item = Option<Description>>, timeout: Duration) -> Description {
        let mut parts = std::pin::pin!(parts.take_until(tokio::time::sleep(timeout)));
        let mut whole = Description::default();
        while let Some(part) = parts.next().await {
            if let Some(part) = part {
                whole.sketch.merge(&part.sketch);
                whole.slices += part.slices;
            }
        }
        whole
    }
}

impl Call for Describe {
    type Reply = Description;
    const NAME: &'static str = "describe";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
    const CANCELLABLE: bool = true;
}

/// Tells a copy, in any role, that these statements of a transaction will never be named, so that it may free their files.
#[derive(Clone, Debug)]
pub struct Abandon {
    pub txn: TxnId,
    pub statements: RoaringBitmap,
}

impl Call for Abandon {
    type Reply = ();
    const NAME: &'static str = "abandon";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

/// The files that a path or a glob names in the load folder of the primary's host.
#[derive(Clone, Debug)]
pub struct ListFiles {
    pub pattern: String,
    pub filter: Option<copy::FolderFilter>,
}

impl Call for ListFiles {
    type Reply = Vec<copy::Listed>;
    const NAME: &'static str = "list_files";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

/// The sizes of one segment's slices of these partitions, in the same order.
#[derive(Clone, Debug)]
pub struct Measure {
    pub storages: Vec<StorageId>,
    pub stamp: SegmentStamp,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct SliceSize {
    pub rows: u64,
    /// Rows that compaction has yet to remove.
    pub deleted_rows: u64,
    pub bytes: u64,
    pub files: u64,
}

impl SliceSize {
    #[must_use]
    pub fn plus(self, other: SliceSize) -> SliceSize {
        SliceSize {
            rows: self.rows + other.rows,
            deleted_rows: self.deleted_rows + other.deleted_rows,
            bytes: self.bytes + other.bytes,
            files: self.files + other.files,
        }
    }
}

impl Call for Measure {
    type Reply = Vec<SliceSize>;
    const NAME: &'static str = "measure";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
    const CANCELLABLE: bool = true;
}
