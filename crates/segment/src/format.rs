//! The formats of the calls that a segment answers.

use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use columnar::Sketch;
use model::call::Address;
use model::{Epoch, SegmentId, SegmentStamp, StorageId};
use protocol::Member;
use storage::{FileId, FileRecord, WriteSet};

use crate::calls::{Describe, Description, ListFiles, Measure, SliceSize};
use crate::mirroring::{Mirror, Mirrored, Offer};
use crate::peers::{ReadFile, ReadLog};
use crate::probes::{Parcel, Probe};
use crate::vitals::{Backfill, Integrity, TakeVitals, Vitals};

model::formats! {
    call Describe {
        0 => storage: StorageId,
        1 => stamp: SegmentStamp,
        2 => onward: Vec<(Address, SegmentStamp)>,
    }

    struct Description { 0 => sketch: Sketch, 1 => slices: u16 }
    call ListFiles { 0 => pattern: String }
    call Measure { 0 => storages: Vec<StorageId>, 1 => stamp: SegmentStamp }
    struct SliceSize { 0 => rows: u64, 1 => deleted_rows: u64, 2 => bytes: u64, 3 => files: u64 }
    call Mirror { 0 => segment: SegmentId, 1 => epoch: Epoch, 2 => writes: Arc<WriteSet> }

    enum Mirrored {
        0 => FlushedBy(0 => member: Member),
        1 => Fetching { 0 => chunks_fetched: u64, 1 => is_receiving: bool },
        2 => NotTheMirror,
    }

    call Offer { 0 => segment: SegmentId, 1 => file: Arc<FileRecord> }
    call ReadFile { 0 => file: FileId, 1 => offset: u64, 2 => length: usize }
    call ReadLog { 0 => segment: SegmentId, 1 => offset: u64 }
    call Probe {}
    call Parcel(0 => bytes: Bytes)
    call TakeVitals {}

    struct Vitals {
        0 => resident_bytes: u64,
        1 => peak_resident_bytes: u64,
        2 => spill_bytes: u64,
        3 => backfill: Option<Backfill>,
        4 => integrity: Option<Integrity>,
    }

    struct Integrity {
        0 => last_scrub: Option<SystemTime>,
        1 => damaged_files: u64,
        2 => has_quarantine: bool,
    }

    struct Backfill { 0 => missing_bytes: u64, 1 => total_bytes: u64 }
}
