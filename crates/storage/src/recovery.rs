//! Turns a log into the state that it describes, and that state back into a checkpoint.
//!
//! A copy that has missed commits fetches another copy's log and reads it just as it would its own.
//!
//! Invariant: reading changes nothing, and "could not be read" is never taken for "is not there".

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs::File;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use columnar::RowSet;
use disk::PageFile;
use model::version::{self, FormatVersion};
use model::{CommitNumber, Result, SqlError, SqlState, StorageId, TxnId};
use protocol::{Label, Watermark};
use roaring::RoaringBitmap;

use crate::log::{End, Reader, Record, Tail};
use crate::manifest::{Entry, Manifest};
use crate::settling::Unsettled;
use crate::shelf::{BACKLOG_BYTES, Shelved};
use crate::{Assembly, FileRecord, Identity, WriteSet};

/// So much of a log is read, at most, before what it describes is settled.
const SETTLE_EVERY_BYTES: u64 = 2 << 20;

/// Everything that the log holds.
#[derive(Default)]
pub struct Recovered {
    pub(crate) manifest: Manifest,
    pub(crate) prepared: BTreeMap<TxnId, Arc<WriteSet>>,
    /// The other prepared transactions. None is in both.
    pub(crate) shelved: BTreeMap<TxnId, Arc<Shelved>>,
}

/// A whole log.
#[derive(Default)]
pub(crate) struct Checkpoint {
    pub records: Vec<Record>,
    /// These follow the records.
    pub shelved: Vec<Arc<Shelved>>,
}

/// Where to carry on writing a log that was read.
pub(crate) struct Extent {
    pub checkpoint_bytes: u64,
    pub end: End,
}

/// What was found where a log should be.
pub(crate) enum Found {
    Nothing,
    /// A log that lacks nothing that was flushed, as far as can be told. A torn tail is beyond the extent.
    Sound(Recovered, Extent),
    /// A log with damage, and the state before the damage unless that is in the checkpoint.
    Damaged {
        prefix: Option<Recovered>,
        sound_bytes: u64,
    },
}

impl Recovered {
    /// The manifest of a copy that has nothing but these files, each with its deleted rows and in its storage's order.
    /// They count as `added` by one commit. It shows no snapshot before `horizon`, and has no history.
    pub fn of_files(
        watermark: Watermark,
        added: CommitNumber,
        horizon: CommitNumber,
        files: impl IntoIterator<Item = (StorageId, Arc<FileRecord>, Option<Arc<RowSet>>)>,
    ) -> Recovered {
        let Watermark { applied, txn } = watermark;
        let mut manifest = Manifest::default();
        for (storage, file, deleted) in files {
            let deletes = deleted.map(|rows| (added, rows)).into_iter().collect();
            let entry = Entry { file, added, removed: None, moved: None, successor: None, settled: None, deletes };
            manifest.restore(storage, entry);
        }
        manifest.applied = applied;
        manifest.last_txn = Some(txn);
        manifest.horizon = horizon;
        manifest.retired_through = Some(horizon);
        Recovered { manifest, ..Recovered::default() }
    }

    pub fn applied(&self) -> CommitNumber {
        self.manifest.applied
    }

    /// Fails if the log cannot be read, or is intact but not what this build and this copy would have written.
    /// `after_piece` is given the manifest so far, and how many more bytes have been read.
    pub(crate) fn read(
        path: &Path,
        identity: Identity,
        pages: &Arc<PageFile>,
        after_piece: &dyn Fn(&mut Manifest, u64),
    ) -> Result<Found> {
        let failed = |error| unreadable(path, error);
        let Some(mut reader) = open(path)? else { return Ok(Found::Nothing) };
        match reader.next_record(pages).map_err(failed)? {
            Some(Record::Header { version, identity: found }) => check_header(path, version, found, identity)?,
            Some(_) => return Err(unreadable(path, "it does not begin with a header")),
            None => return Ok(Found::Damaged { prefix: None, sound_bytes: 0 }),
        }
        let mut recovered = Recovered::default();
        let mut checkpoint_bytes = None;
        let mut last_horizon = CommitNumber(0);
        let mut settled_at = 0;
        let mut assembly = Assembly::default();
        while let Some(record) = reader.next_record(pages).map_err(failed)? {
            match record {
                Record::Header { .. } => return Err(unreadable(path, "it has two headers")),
                Record::Entry(storage, entry) => recovered.manifest.restore(storage, entry),
                Record::CheckpointEnd { applied, last_txn, horizon, retired_through } => {
                    recovered.manifest.retired_through = retired_through;
                    recovered.manifest.last_txn = last_txn;
                    (recovered.manifest.applied, recovered.manifest.horizon) = (applied, horizon);
                    checkpoint_bytes = Some(reader.end.offset);
                }
                Record::Prepared(writes) => {
                    // It may never commit, and so never be settled.
                    writes.place(pages);
                    recovered.prepare(writes);
                }
                Record::PreparedPart(part) => {
                    // A crash may have left the first parts of another write set before it.
                    if part.start == 0 {
                        assembly = Assembly::default();
                    }
                    part.writes.place(pages);
                    let is_last = part.is_last;
                    assembly.add(part);
                    if is_last {
                        let writes = std::mem::take(&mut assembly).whole();
                        let writes = writes.ok_or_else(|| unreadable(path, "it lacks a part of a write set"))?;
                        recovered.prepare(Arc::new(writes));
                    }
                }
                Record::Committed { commit, txn, horizon } => {
                    last_horizon = horizon;
                    if let Some(shelved) = recovered.shelved.get(&txn) {
                        recovered.prepare(shelved.load(pages)?);
                    }
                    if commit <= recovered.applied() || !recovered.commit(commit, txn) {
                        return Err(unreadable(
                            path,
                            format!("it commits {txn} out of order, or without preparing it"),
                        ));
                    }
                }
                Record::Retired(through) => recovered.manifest.retired_through = Some(through),
                Record::Dropped { horizon, storages } => recovered.manifest.reclaim(horizon, &storages),
                #[cfg(debug_assertions)]
                Record::Remark(_) => {}
            }
            if reader.end.offset - settled_at > SETTLE_EVERY_BYTES {
                for writes in recovered.backlog() {
                    Shelved::new(&writes, pages).into_iter().for_each(|shelved| recovered.shelve(&writes, shelved));
                }
                after_piece(&mut recovered.manifest, reader.end.offset - settled_at);
                recovered.settle(last_horizon, pages)?;
                settled_at = reader.end.offset;
            }
        }
        after_piece(&mut recovered.manifest, reader.end.offset - settled_at);
        recovered.settle(last_horizon, pages)?;
        let sound_bytes = reader.end.offset;
        // A checkpoint is flushed before it gets its name, so no crash can tear one.
        let Some(checkpoint_bytes) = checkpoint_bytes else { return Ok(Found::Damaged { prefix: None, sound_bytes }) };
        match reader.tail().map_err(failed)? {
            Tail::Clean => {}
            Tail::Torn => tracing::info!(log = %path.display(), "ignoring an unfinished write at byte {sound_bytes}"),
            Tail::Damaged => return Ok(Found::Damaged { prefix: Some(recovered), sound_bytes }),
        }
        Ok(Found::Sound(recovered, Extent { checkpoint_bytes, end: reader.end }))
    }

    fn settle(&mut self, horizon: CommitNumber, pages: &Arc<PageFile>) -> Result<()> {
        self.manifest.reclaim(horizon, &[]);
        Unsettled::of(&self.manifest).settle(pages, |storage, file, rows| self.manifest.settle(storage, file, rows))
    }

    pub(crate) fn prepare(&mut self, writes: Arc<WriteSet>) {
        self.shelved.remove(&writes.txn);
        self.prepared.insert(writes.txn, writes);
    }

    /// The label and the statements of a prepared transaction, wherever it is.
    pub(crate) fn held(&self, txn: TxnId) -> Option<(Label, &RoaringBitmap)> {
        let shelved = || self.shelved.get(&txn).map(|shelved| (shelved.label, &shelved.statements));
        self.prepared.get(&txn).map(|writes| (writes.label, &writes.statements)).or_else(shelved)
    }

    /// The write sets that are in memory, if they take so much that they should go on the shelf.
    pub(crate) fn backlog(&self) -> Vec<Arc<WriteSet>> {
        let bytes: usize = self.prepared.values().map(|writes| writes.resident_bytes()).sum();
        if bytes > BACKLOG_BYTES && self.prepared.len() > 1 {
            self.prepared.values().cloned().collect()
        } else {
            Vec::new()
        }
    }

    /// Does nothing if `writes` has been applied or replaced since `shelved` was made of it.
    pub(crate) fn shelve(&mut self, writes: &Arc<WriteSet>, shelved: Shelved) {
        if self.prepared.get(&writes.txn).is_some_and(|held| Arc::ptr_eq(held, writes)) {
            self.prepared.remove(&writes.txn);
            self.shelved.insert(writes.txn, Arc::new(shelved));
        }
    }

    pub(crate) fn commit(&mut self, commit: CommitNumber, txn: TxnId) -> bool {
        self.prepared.remove(&txn).map(|writes| self.manifest.apply(commit, &writes)).is_some()
    }

    /// A whole log for this state. It shares the state's files and bitmaps, so it is quick to make.
    pub(crate) fn checkpoint(&self, identity: Identity) -> Checkpoint {
        let Recovered { manifest, prepared, shelved } = self;
        let mut records = vec![Record::Header { version: version::active(), identity }];
        for storage in manifest.storages() {
            records.extend(manifest.entries_of(storage).iter().map(|entry| Record::Entry(storage, entry.clone())));
        }
        let Manifest { applied, last_txn, horizon, retired_through, .. } = *manifest;
        records.push(Record::CheckpointEnd { applied, last_txn, horizon, retired_through });
        records.extend(prepared.values().cloned().map(Record::Prepared));
        Checkpoint { records, shelved: shelved.values().cloned().collect() }
    }
}

/// The watermark of a copy that is not running, as far as its log is sound. It builds no manifest.
pub fn watermark_in(folder: &Path, identity: Identity) -> Result<Option<Watermark>> {
    let path = folder.join("log");
    let Some(mut reader) = open(&path)? else { return Ok(None) };
    let mut applied = CommitNumber(0);
    let mut newest = None;
    let pages = PageFile::new(folder.to_owned(), 0);
    while let Some(record) = reader.next_record(&pages).map_err(|error| unreadable(&path, error))? {
        match record {
            Record::Header { version, identity: found } => check_header(&path, version, found, identity)?,
            Record::CheckpointEnd { applied: commit, last_txn, .. } => (applied, newest) = (commit, last_txn),
            Record::Prepared(writes) => newest = newest.max(Some(writes.txn)),
            Record::PreparedPart(part) if part.is_last => newest = newest.max(Some(part.writes.txn)),
            Record::Committed { commit, .. } => applied = commit,
            _ => {}
        }
    }
    Ok(newest.map(|txn| Watermark { applied, txn }))
}

/// Whether a copy's folder was written before release 0.1. A log that is damaged or cannot be read says nothing.
pub fn predates_first_release(folder: &Path) -> bool {
    matches!(open(&folder.join("log")).map(|log| log.map(Reader::begins_in_postcard)), Ok(Some(Ok(true))))
}

/// `None` if there is no log.
fn open(path: &Path) -> Result<Option<Reader>> {
    match File::open(path) {
        // A link to a disk that is not mounted is also "not found".
        Err(error) if error.kind() == ErrorKind::NotFound && !path.is_symlink() => Ok(None),
        file => file.and_then(Reader::new).map(Some).map_err(|error| unreadable(path, error)),
    }
}

fn unreadable(path: &Path, reason: impl Display) -> SqlError {
    let problem = format!("cannot read the log \"{}\": {reason}", path.display());
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, problem).hint(
        "Nothing was changed. Make the file readable or run the build that wrote it, and this copy will start again.",
    )
}

fn check_header(path: &Path, version: FormatVersion, found: Identity, expected: Identity) -> Result<()> {
    let folder = path.parent().unwrap_or(path).display();
    let problem = if found.cluster != expected.cluster {
        format!("folder \"{folder}\" belongs to another cluster")
    } else if found.segment != expected.segment {
        format!("folder \"{folder}\" holds segment {}, not segment {}", found.segment, expected.segment)
    } else {
        return version::check("it", version).map_err(|error| unreadable(path, &error.message));
    };
    Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, problem)
        .hint("Nothing in it was changed. Move it away, and this copy will be rebuilt from the other."))
}
