//! The formats of the calls that copies of segments make to each other.

use std::sync::Arc;

use bytes::Bytes;
use model::{Epoch, SegmentId, StatementNumber};
use protocol::Member;
use storage::{FileId, FileRecord, WorkUpdate, WriteSet, WriteSetPart};

use crate::history::{ListChunks, ReadIndex};
use crate::mirroring::{Mirror, MirrorPart, MirrorWork, Mirrored, Offer};
use crate::peers::{ReadFile, ReadLog, VerifyFile};
use crate::pressure::{MeasurePressure, Pressure};
use crate::probes::{BandwidthProbe, Probe};
use crate::read_back::ListHeldFiles;
use crate::salvage::TakeRemains;
use crate::sort_orders::MirrorOrder;

model::formats! {
    call Mirror { 0 => segment: SegmentId, 1 => epoch: Epoch, 2 => writes: Arc<WriteSet> }

    enum Mirrored {
        0 => FlushedBy(0 => member: Member),
        1 => Fetching { 0 => chunks_fetched: u64, 1 => is_receiving: bool },
        2 => NotTheMirror,
        #[since(V2)] 63 => HasWork(0 => change: u64),
        #[since(V3)] 200 => HasPart,
    }

    #[since(V3)] call MirrorPart { 0 => segment: SegmentId, 1 => epoch: Epoch, 2 => part: WriteSetPart }

    #[since(V7)] call MirrorOrder { 0 => txn: model::TxnId, 1 => sort: FileId, 2 => number: u32, 3 => ranks: Vec<u32> }

    #[since(V2)] call MirrorWork { 0 => segment: SegmentId, 1 => epoch: Epoch, 2 => update: WorkUpdate }

    call Offer {
        0 => segment: SegmentId,
        1 => file: Arc<FileRecord>,
        #[skippable(V6)] 2 => is_compaction: bool,
        #[skippable(V6)] 3 => statement: Option<StatementNumber>,
    }

    #[since(V5)] call TakeRemains { 0 => segment: SegmentId, 1 => file: Arc<FileRecord> }
    call ReadFile { 0 => file: FileId, 1 => offset: u64, 2 => length: usize }
    #[since(V6)] call VerifyFile { 0 => file: FileId }
    #[since(V7)] call ListHeldFiles { 0 => segment: SegmentId }
    call ReadLog { 0 => segment: SegmentId, 1 => offset: u64, #[since(V2)] 2 => length: Option<usize> }
    #[since(V4)] call ListChunks { 0 => segment: SegmentId }
    #[since(V4)] call ReadIndex { 0 => segment: SegmentId, 1 => chunk: storage::ChunkId, 2 => offset: u64 }
    #[since(V4)] call MeasurePressure {}
    struct Pressure { 0 => cores: u32, 1 => are_cores_full: bool, 2 => is_disk_wanted: bool }
    call Probe {}
    call BandwidthProbe(0 => bytes: Bytes)
}
