//! The formats of the calls that coordinators make to segments.

use std::time::SystemTime;

use columnar::Sketch;
use model::call::Address;
use model::{DiskSpace, SegmentStamp, StorageId, TxnId};

use crate::calls::{Abandon, Describe, Description, ListFiles, Measure, SliceSize};
use crate::health::{Backfill, GetProcessHealth, Integrity, ProcessHealth};

model::formats! {
    call Describe {
        0 => storages: Vec<StorageId>,
        1 => stamp: SegmentStamp,
        2 => onward: Vec<(Address, SegmentStamp)>,
        #[advisory(V4)] 3 => columns: usize,
    }

    struct Description { 0 => sketch: Sketch, 1 => slices: u16 }
    call ListFiles { 0 => pattern: String, #[since(V4)] 1 => filter: Option<copy::FolderFilter> }
    call Measure { 0 => storages: Vec<StorageId>, 1 => stamp: SegmentStamp }
    struct SliceSize { 0 => rows: u64, 1 => deleted_rows: u64, 2 => bytes: u64, 3 => files: u64 }
    #[since(V6)] call Abandon { 0 => txn: TxnId, 1 => statements: roaring::RoaringBitmap }
    call GetProcessHealth {}

    struct ProcessHealth {
        0 => resident_bytes: u64,
        1 => peak_resident_bytes: u64,
        2 => spill_bytes: u64,
        3 => backfill: Option<Backfill>,
        4 => integrity: Option<Integrity>,
        #[advisory(V4)] 85 => history_bytes: Option<u64>,
        #[skippable(V6)] 23 => disk: Option<DiskSpace>,
    }

    struct Integrity {
        0 => last_scrub: Option<SystemTime>,
        1 => damaged_files: u64,
        2 => has_quarantine: bool,
    }

    struct Backfill { 0 => missing_bytes: u64, 1 => total_bytes: u64 }
}
