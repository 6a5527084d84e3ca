//! A copy's process: a real store and a real replica, driven as the segment server drives them.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::sync::Arc;

use futures::FutureExt;
use ledgerline_storage::{Assembly, Condition, FileRecord, Identity, LogTask, Recovered, Settings, Store, WriteSet};
use model::{Claim, ClusterId, CommitNumber, Result, SegmentId, SegmentStamp, SqlError, TxnId};
use protocol::{CommitStore, Declined, Heartbeat, Member, Readiness, Replica};

use crate::Bug;
use crate::disk::SimulatedDisk;

pub const SEGMENT: SegmentId = SegmentId(0);
const IDENTITY: Identity = Identity { cluster: ClusterId(1), segment: SEGMENT };

pub struct Process {
    pub replica: Replica,
    pub store: Arc<Store>,
    log: LogTask,
}

/// The parts of a report that bear on safety.
#[derive(Clone, Copy, Debug)]
pub struct Report {
    pub by: Member,
    pub applied: CommitNumber,
    pub durable: CommitNumber,
    pub has_every_file: bool,
}

/// What a copy has told others that its disk holds.
#[derive(Default)]
pub struct Promises {
    pub durable: CommitNumber,
    pub flushed: BTreeMap<TxnId, Arc<WriteSet>>,
    pub has_whole_history: bool,
}

impl Process {
    pub fn start(me: Member, disk: &SimulatedDisk, settings: Settings) -> Result<Process> {
        // No file is ever damaged, so a read that turns to another copy has found a bug.
        let no_other_copy = Box::new(|_: &_, _, _, _| Err(SqlError::internal("no other copy")));
        disk.set_starting(true);
        let (store, log) = Store::open_with(&disk.folder(), IDENTITY, no_other_copy, settings)?;
        disk.set_starting(false);
        Ok(Process { replica: Replica::new(me), store, log })
    }

    pub fn follow(&mut self, heartbeat: &Heartbeat, bug: Option<Bug>) -> std::result::Result<Report, Declined> {
        let is_behind = self.store.applied() < heartbeat.after;
        if bug == Some(Bug::DiscardBeforeApplying) || bug == Some(Bug::DiscardWhileBehind) && is_behind {
            (&*self.store).discard_ended(&heartbeat.open);
        }
        let is_at_end = self.replica.follow(heartbeat, &mut &*self.store)?;
        self.store.set_tenure(self.replica.tenure());
        if self.replica.needs_manifest(self.store.applied()) {
            self.store.discard_ended_work(&heartbeat.open);
        }
        self.store.follow_horizon(heartbeat, is_at_end);
        Ok(Report {
            by: self.replica.me(),
            applied: self.store.applied(),
            durable: self.store.durable(),
            has_every_file: self.missing_files().is_empty(),
        })
    }

    pub fn missing_files(&self) -> Vec<Arc<FileRecord>> {
        self.store.files_that_are(Condition::Missing)
    }

    pub fn may_run(&self, stamp: &SegmentStamp) -> bool {
        let has_every_file = || self.missing_files().is_empty();
        self.replica.may_run(stamp, self.store.applied(), self.store.horizon(), has_every_file) == Readiness::Ready
    }

    /// Returns false if the log has failed for good, so that the process must end.
    pub fn write_log(&mut self, max_jobs: usize) -> bool {
        self.log.write_some(max_jobs).err().is_none_or(|error| error.kind() == ErrorKind::StorageFull)
    }

    pub fn has_flushed(&self) -> bool {
        matches!(self.store.flushed().now_or_never(), Some(Ok(())))
    }

    /// A write set as a mirror puts it together, if it is one that goes in parts.
    pub fn reassemble(&self, writes: &WriteSet) -> Option<Arc<WriteSet>> {
        let mut assembly = Assembly::default();
        self.store.parts_of(writes).into_iter().for_each(|part| assembly.add(part));
        assembly.whole().map(Arc::new)
    }

    /// Returns whether it has the file now.
    pub fn fetch<'a>(&self, file: &FileRecord, mut peers: impl Iterator<Item = &'a Process>) -> bool {
        if self.store.files().has(file) {
            return true;
        }
        let mut bytes = vec![0; file.length as usize];
        if !peers.any(|peer| peer.store.files().read_at(file.id, 0, &mut bytes).is_ok()) {
            return false;
        }
        let mut draft = self.store.files().draft(Claim::Load).unwrap();
        draft.append(&bytes).unwrap();
        assert_eq!(draft.checksum(), file.checksum, "a copy has lost a file's bytes, and kept its name");
        draft.publish(file.id).is_ok()
    }

    /// Reads a peer's log as it is, with whatever has yet to be flushed. Returns whether that had a manifest to take.
    pub fn take_manifest(&self, from: &SimulatedDisk) -> bool {
        let manifest = Recovered::from_log(&from.folder().join("log"), &self.store).unwrap();
        let recent =
            manifest.filter(|manifest| self.replica.wants_manifest_at(manifest.applied(), self.store.has_prepared()));
        recent.map(|manifest| self.store.adopt(manifest)).is_some()
    }

    /// Holds a process that has just started to what the last one on its disk promised. `fate` gives the commit of a
    /// transaction that has one, and whether the copy must still have its files.
    pub fn assert_keeps(&self, promises: &Promises, fate: impl Fn(&WriteSet) -> Fate) {
        let store = &*self.store;
        assert!(store.applied() >= promises.durable, "a copy went back before a commit that it had called durable");
        let has_gap = store.gap_in_history(CommitNumber(0)).is_some();
        assert!(!(promises.has_whole_history && has_gap), "a copy lost history that it had kept");
        for file in store.files_that_are(Condition::Unverified) {
            assert!(store.files().verify(&file), "a copy has lost a file's bytes, and kept its name");
        }
        for (txn, writes) in &promises.flushed {
            let Fate::Needed { commit, has_live_files } = fate(writes) else { continue };
            let is_applied = commit.is_some_and(|commit| commit <= store.applied());
            let is_prepared = CommitStore::digest(&store, *txn) == writes.digest().ok();
            assert!(is_applied || is_prepared, "a copy lost a write set that it had flushed, of {txn}");
            let is_sound = |file: &Arc<FileRecord>| file.inline.is_some() || store.files().verify(file);
            assert!(
                !has_live_files || writes.files().all(is_sound),
                "a copy lost a file of {txn}, which it had flushed"
            );
        }
    }
}

/// What has become of a write set.
pub enum Fate {
    /// It did not commit, and never will.
    Void,
    Needed {
        commit: Option<CommitNumber>,
        has_live_files: bool,
    },
}

pub fn data_files(disk: &SimulatedDisk) -> BTreeMap<String, Vec<u8>> {
    let entries = fs::read_dir(disk.folder().join("files")).unwrap().map(|entry| entry.unwrap());
    entries.map(|entry| (entry.file_name().into_string().unwrap(), fs::read(entry.path()).unwrap())).collect()
}
