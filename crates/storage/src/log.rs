//! The log's format: a header, a checkpoint, and then the records that came after it.
//!
//! Each record is framed as its length, a hash, and its postcard encoding. The hash is seeded with the hash before it,
//! so a record that is torn, damaged, out of place or spliced in from another log ends the log there.
//!
//! Invariant: every prefix that includes the whole checkpoint is a state in which the copy once was.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::sync::Arc;

use model::{ClusterId, CommitNumber, SegmentId, StorageId, TxnId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::WriteSet;
use crate::manifest::Entry;

pub(crate) const FORMAT_VERSION: u32 = 3;
const FRAME_HEADER_BYTES: u64 = 12;

/// Whose folder this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub cluster: ClusterId,
    pub segment: SegmentId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    /// Comes first, and keeps this shape in every version.
    Header {
        version: u32,
        identity: Identity,
    },
    Entry(StorageId, Entry),
    CheckpointEnd {
        applied: CommitNumber,
        horizon: CommitNumber,
    },
    Prepared(Arc<WriteSet>),
    Committed {
        commit: CommitNumber,
        txn: TxnId,
        /// So that a replay need not hold what had already been reclaimed or settled.
        horizon: CommitNumber,
    },
    Dropped {
        horizon: CommitNumber,
        storages: Vec<StorageId>,
    },
}

/// The end of a log: where the next frame goes, and the hash that it chains to.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct End {
    pub offset: u64,
    hash: u64,
}

impl End {
    pub fn write(&mut self, out: &mut impl io::Write, record: &Record) -> io::Result<()> {
        let payload = postcard::to_stdvec(record).map_err(io::Error::other)?;
        let length = u32::try_from(payload.len()).map_err(io::Error::other)?;
        self.hash = xxh3_64_with_seed(&payload, self.hash);
        self.offset += FRAME_HEADER_BYTES + u64::from(length);
        out.write_all(&length.to_le_bytes())?;
        out.write_all(&self.hash.to_le_bytes())?;
        out.write_all(&payload)
    }
}

pub(crate) struct Reader {
    input: BufReader<File>,
    pub length: u64,
    /// Of the records read so far.
    pub end: End,
}

impl Reader {
    pub fn new(file: File) -> io::Result<Reader> {
        Ok(Reader { length: file.metadata()?.len(), input: BufReader::new(file), end: End::default() })
    }
}

impl Iterator for Reader {
    type Item = Record;

    /// Ends at the first frame that cannot be read or is not sound.
    fn next(&mut self) -> Option<Record> {
        let (mut length, mut hash) = ([0; 4], [0; 8]);
        self.input.read_exact(&mut length).ok()?;
        self.input.read_exact(&mut hash).ok()?;
        let (length, hash) = (u32::from_le_bytes(length), u64::from_le_bytes(hash));
        let offset = self.end.offset + FRAME_HEADER_BYTES + u64::from(length);
        if offset > self.length {
            return None;
        }
        let mut payload = vec![0; length as usize];
        self.input.read_exact(&mut payload).ok()?;
        if xxh3_64_with_seed(&payload, self.end.hash) != hash {
            return None;
        }
        let record = postcard::from_bytes(&payload).ok()?;
        self.end = End { offset, hash };
        Some(record)
    }
}
