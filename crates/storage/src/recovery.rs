//! Turns a log into the state that it describes, and that state back into a checkpoint.
//!
//! A copy that has missed commits fetches another copy's log and reads it just as it would its own.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use memory::PageFile;
use model::{CommitNumber, Result, SqlError, SqlState, TxnId};

use crate::log::{End, FORMAT_VERSION, Reader, Record};
use crate::manifest::Manifest;
use crate::settling::Unsettled;
use crate::{Identity, Store, WriteSet};

/// So much of a log is read, at most, before what it describes is settled.
const SETTLE_EVERY_BYTES: u64 = 2 << 20;

/// Everything that the log holds.
#[derive(Default)]
pub struct Recovered {
    pub(crate) manifest: Manifest,
    pub(crate) prepared: BTreeMap<TxnId, Arc<WriteSet>>,
}

/// Where to carry on writing a log that was read.
pub(crate) struct Extent {
    pub checkpoint_bytes: u64,
    pub end: End,
}

impl Recovered {
    /// Reads a log that was fetched from another copy. `None` if it has no sound checkpoint.
    pub fn from_log(path: &Path, for_store: &Store) -> Result<Option<Recovered>> {
        Ok(Self::read(path, for_store.identity(), for_store.pages())?.map(|(recovered, _)| recovered))
    }

    pub fn applied(&self) -> CommitNumber {
        self.manifest.applied
    }

    pub(crate) fn read(path: &Path, identity: Identity, pages: &Arc<PageFile>) -> Result<Option<(Recovered, Extent)>> {
        let mut reader = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => Reader::new(file?)?,
        };
        if let Some(Record::Header { version, identity: found }) = reader.next() {
            check_header(path, version, found, identity)?;
        } else {
            return Ok(None);
        }
        let mut recovered = Recovered::default();
        let (mut checkpoint_bytes, mut last_horizon, mut settled_at) = (None, CommitNumber(0), 0);
        while let Some(record) = reader.next() {
            match record {
                Record::Header { .. } => return Err(SqlError::corrupted("the log has two headers")),
                Record::Entry(storage, entry) => recovered.manifest.restore(storage, entry),
                Record::CheckpointEnd { applied, horizon } => {
                    (recovered.manifest.applied, recovered.manifest.horizon) = (applied, horizon);
                    checkpoint_bytes = Some(reader.end.offset);
                }
                Record::Prepared(writes) => drop(recovered.prepared.insert(writes.txn, writes)),
                Record::Committed { commit, txn, horizon } => {
                    last_horizon = horizon;
                    if !recovered.commit(commit, txn) {
                        return Err(SqlError::corrupted(format!("the log commits {txn}, which it never prepared")));
                    }
                }
                Record::Dropped { horizon, storages } => recovered.manifest.reclaim(horizon, &storages),
            }
            if reader.end.offset - settled_at > SETTLE_EVERY_BYTES {
                recovered.settle(last_horizon, pages)?;
                settled_at = reader.end.offset;
            }
        }
        recovered.settle(last_horizon, pages)?;
        if reader.end.offset < reader.length {
            tracing::warn!(log = %path.display(), "only {} of {} bytes are sound", reader.end.offset, reader.length);
        }
        Ok(checkpoint_bytes.map(|checkpoint_bytes| (recovered, Extent { checkpoint_bytes, end: reader.end })))
    }

    fn settle(&mut self, horizon: CommitNumber, pages: &Arc<PageFile>) -> Result<()> {
        self.manifest.reclaim(horizon, &[]);
        Unsettled::of(&self.manifest).settle(pages, |storage, file, rows| self.manifest.settle(storage, file, rows))
    }

    pub(crate) fn commit(&mut self, commit: CommitNumber, txn: TxnId) -> bool {
        self.prepared.remove(&txn).map(|writes| self.manifest.apply(commit, &writes)).is_some()
    }

    /// A whole log for this state. It shares the state's files and bitmaps, so it is quick to make.
    pub(crate) fn checkpoint(&self, identity: Identity) -> Vec<Record> {
        let Recovered { manifest, prepared } = self;
        let mut records = vec![Record::Header { version: FORMAT_VERSION, identity }];
        for storage in manifest.storages() {
            records.extend(manifest.entries_of(storage).iter().map(|entry| Record::Entry(storage, entry.clone())));
        }
        records.push(Record::CheckpointEnd { applied: manifest.applied, horizon: manifest.horizon });
        records.extend(prepared.values().cloned().map(Record::Prepared));
        records
    }
}

fn check_header(path: &Path, version: u32, found: Identity, expected: Identity) -> Result<()> {
    let folder = path.parent().unwrap_or(path).display();
    let problem = if found.cluster != expected.cluster {
        format!("folder \"{folder}\" belongs to another cluster")
    } else if found.segment != expected.segment {
        format!("folder \"{folder}\" holds segment {}, not segment {}", found.segment, expected.segment)
    } else if version != FORMAT_VERSION {
        format!("folder \"{folder}\" has format {version}, and this build reads format {FORMAT_VERSION}")
    } else {
        return Ok(());
    };
    Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, problem)
        .hint("Nothing in it was changed. Move it away, and this copy will be rebuilt from the other."))
}
