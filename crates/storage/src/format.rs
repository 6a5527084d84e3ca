//! The formats of a segment's log, with its checkpoints and write sets, and of the scrub's state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use columnar::{FileSummary, RowSet, SettledDeletes};
use model::codec::{Budget, DecodeError, Decoder, EncodeError, Encoder, Format, Sampler, Write};
use model::version::FormatVersion;
use model::{ClusterId, CommitNumber, Epoch, SegmentId, StorageId, TxnId};
use protocol::{Retention, WorkPosition};
use roaring::RoaringBitmap;

use crate::history::{FileChange, FileEvent, HeldBack};
use crate::log::{Identity, Record};
use crate::manifest::{Entry, Settled};
use crate::moves::Move;
use crate::permutation::Permutation;
use crate::scrub_state::ScrubState;
use crate::transaction::{Bundle, Change, WorkUpdate};
use crate::undo::{ChunkId, Footer, Undo};
use crate::write_set::{Successor, TableWrites};
use crate::{FileId, FileRecord, WriteSet, WriteSetPart};

model::formats! {
    struct Move {
        0 => left_behind: Option<Arc<RowSet>>,
        1 => start: u64,
        2 => outputs: Arc<[(FileId, u32)]>,
        #[since(V2)] 3 => permutation: Option<Permutation>,
    }

    custom Permutation {}

    struct Identity { 0 => cluster: ClusterId, 1 => segment: SegmentId }

    enum Record {
        0 => Header { 0 => version: FormatVersion, 1 => identity: Identity },
        1 => Entry(0 => storage_id: StorageId, 1 => entry: Entry),
        2 => CheckpointEnd {
            0 => applied: CommitNumber,
            1 => last_txn: Option<TxnId>,
            2 => horizon: CommitNumber,
            #[since(V4)] 3 => retired_through: Option<CommitNumber>,
        },
        3 => Prepared(0 => write_set: Arc<WriteSet>),
        4 => Committed { 0 => commit: CommitNumber, 1 => txn: TxnId, 2 => horizon: CommitNumber },
        5 => Dropped { 0 => horizon: CommitNumber, 1 => storages: Vec<StorageId> },
        #[since(V3)] 200 => PreparedPart(0 => part: WriteSetPart),
        #[since(V4)] 201 => Retired(0 => through: CommitNumber),
        #[cfg(debug_assertions)]
        #[since(NEXT)] 1000 => Remark(0 => text: String),
    }

    struct Entry {
        0 => file: Arc<FileRecord>,
        1 => added: CommitNumber,
        2 => removed: Option<CommitNumber>,
        3 => moved: Option<Box<Move>>,
        4 => settled: Option<Box<Settled>>,
        5 => deletes: Vec<(CommitNumber, Arc<RowSet>)>,
        #[since(V2)] 6 => successor: Option<Box<Successor>>,
    }

    struct Settled { 0 => through: CommitNumber, 1 => rows: Arc<SettledDeletes> }

    struct ScrubState {
        0 => last_complete: Option<SystemTime>,
        1 => cursor: Option<FileId>,
        2 => damaged: Vec<FileId>,
    }

    struct FileId { 0 => tenure: Epoch, 1 => number: u32, 2 => txn: TxnId }

    struct FileRecord {
        0 => id: FileId,
        1 => length: u64,
        2 => checksum: u32,
        3 => summary: Arc<FileSummary>,
        4 => inline: Option<Bytes>,
        #[since(V2)] 5 => base: Option<Arc<FileRecord>>,
        #[since(V4)] 85 => origin: Option<FileId>,
        #[advisory(V7)] 86 => first_origin: Option<FileId>,
    }

    struct FileChange {
        0 => storage: StorageId,
        1 => file: FileId,
        2 => position: u32,
        3 => commit: CommitNumber,
        4 => event: FileEvent,
    }

    enum FileEvent { 0 => Added(0 => file: Arc<FileRecord>), 1 => RowsDeleted(0 => rows: Arc<RowSet>), 2 => Removed }
    struct HeldBack { 0 => disk_bytes: u64, 1 => is_in_the_way: bool }

    enum Undo {
        0 => File { 0 => record: Arc<FileRecord>, 1 => deleted: Arc<RowSet> },
        1 => Rows { 0 => file: FileId, 1 => rows: Arc<RowSet> },
    }

    struct Footer { 0 => retention: Retention, 1 => frame_bytes: u64, 2 => sections: u64, 3 => files: u64, 4 => file_bytes: u64 }
    struct ChunkId { 0 => after: CommitNumber, 1 => through: CommitNumber, 2 => serial: u64 }

    struct Successor { 0 => file: FileId, 1 => changed: Arc<RowSet> }

    struct TableWrites {
        0 => added: Vec<Arc<FileRecord>>,
        1 => deleted: BTreeMap<FileId, Arc<RowSet>>,
        2 => replaced: BTreeMap<FileId, Move>,
        3 => read_at: Option<CommitNumber>,
        #[since(V2)] 4 => patched: BTreeMap<FileId, Successor>,
    }

    struct WriteSet {
        0 => txn: TxnId,
        1 => statements: RoaringBitmap,
        2 => tables: BTreeMap<StorageId, TableWrites>,
        #[since(V2)] 63 => label: Option<Epoch>,
    }

    struct WriteSetPart { 0 => start: u64, 1 => end: u64, 2 => is_last: bool, 3 => writes: Arc<WriteSet> }

    struct WorkUpdate { 0 => txn: TxnId, 1 => after: WorkPosition, 2 => changes: Vec<(u64, Arc<Change>)> }

    enum Change {
        0 => Statement { 0 => number: u32, 1 => tables: Vec<(StorageId, TableWrites)> },
        1 => Bundle(0 => bundle: Bundle),
    }

    struct Bundle { 0 => storage: StorageId, 1 => files: Vec<Arc<FileRecord>>, 2 => statements: Vec<(u32, u32)> }
}

/// Only the fact that there was one is stored and sent.
impl Format for Permutation {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        true.encode(encoder)
    }

    fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
        bool::decode(decoder, budget).map(|_| Permutation::default())
    }

    fn sample(_: &mut Sampler) -> Self {
        Permutation::default()
    }
}
