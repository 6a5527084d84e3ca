//! What a coordinator remembers of Raft, as openraft's log storage.
//!
//! Snapshots keep the log short, so all of it stays in memory as an [`Image`]. Each [`Change`] is made to the image at
//! once and to the [`Disk`] in the background.
//!
//! Raft overwrites only entries that were never committed. But after an operator's wrong word, or a restore, the leader may lack
//! one that was, and this may be the last log that has it. So the file is first set aside.
//!
//! Invariant: the disk receives the changes in the order in which the image did.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use model::{ClusterId, CoordinatorId, Term};
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;

use super::bounds::one_message_of;
use super::disk::{Disk, Job, OnFlush, encode_entry};
use super::{Entry, LogId, SnapshotMeta, Types, Vote};

#[derive(Clone, Default)]
pub struct Image {
    pub vote: Option<Vote>,
    /// The last entry that was dropped because a snapshot covers it.
    pub purged: Option<LogId>,
    pub entries: BTreeMap<u64, Entry>,
    pub snapshot: Option<StoredSnapshot>,
    /// The peer that an operator has declared lost.
    pub lost: Option<CoordinatorId>,
}

#[derive(Clone)]
pub struct StoredSnapshot {
    pub meta: SnapshotMeta,
    pub state: Bytes,
}

pub enum Change {
    Vote(Vote),
    Append(Vec<Entry>),
    TruncateFrom(u64),
    PurgeThrough(LogId),
    Snapshot(StoredSnapshot),
    Lost(Option<CoordinatorId>),
    /// Takes another coordinator's vote, log and snapshot in one step.
    Replace(Box<Image>),
}

impl Image {
    pub fn term(&self) -> Term {
        Term(self.vote.map_or(0, |vote| vote.leader_id.term))
    }

    pub fn last_log_id(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).or(self.purged)
    }

    pub fn snapshot_log_id(&self) -> Option<LogId> {
        self.snapshot.as_ref()?.meta.last_log_id
    }

    /// Whether the change may drop a proposal that is not in the log which takes this one's place.
    fn may_lose_entries_to(&self, change: &Change) -> bool {
        let Some(last) = self.last_log_id().max(self.snapshot_log_id()) else { return false };
        // One leader's log only grows, so a later entry of the same term has this log before it.
        let is_continued_by = |id: LogId| id.leader_id == last.leader_id && id.index >= last.index;
        let is_left_behind_by = |id: LogId| id > last && !is_continued_by(id);
        match change {
            Change::TruncateFrom(index) => {
                self.entries.range(index..).any(|(_, entry)| matches!(entry.payload, EntryPayload::Normal(_)))
            }
            Change::Replace(image) => match (image.entries.get(&last.index), self.entries.get(&last.index)) {
                (Some(theirs), Some(own)) => encode_entry(theirs).ok() != encode_entry(own).ok(),
                (Some(theirs), None) => theirs.log_id != last,
                (None, _) => !image.purged.into_iter().chain(image.snapshot_log_id()).any(is_continued_by),
            },
            Change::Snapshot(snapshot) => snapshot.meta.last_log_id.is_some_and(is_left_behind_by),
            Change::PurgeThrough(id) => is_left_behind_by(*id),
            Change::Vote(_) | Change::Append(_) | Change::Lost(_) => false,
        }
    }

    fn apply(&mut self, change: &Change) {
        match change {
            Change::Vote(vote) => self.vote = Some(*vote),
            Change::Append(entries) => {
                self.entries.extend(entries.iter().map(|entry| (entry.log_id.index, entry.clone())))
            }
            Change::TruncateFrom(index) => drop(self.entries.split_off(index)),
            Change::PurgeThrough(id) => {
                self.entries = self.entries.split_off(&(id.index + 1));
                self.purged = Some(*id);
            }
            Change::Snapshot(snapshot) => self.snapshot = Some(snapshot.clone()),
            Change::Lost(lost) => self.lost = *lost,
            Change::Replace(image) => *self = Image { lost: self.lost, ..Image::clone(image) },
        }
    }
}

#[derive(Clone)]
pub struct Store {
    image: Arc<Mutex<Image>>,
    disk: Arc<Disk>,
    /// Whether this process has more than its disk's word for [`Image::lost`].
    pub(super) is_lost_confirmed: Arc<AtomicBool>,
}

impl Store {
    pub fn open(dir: &Path, cluster: ClusterId) -> io::Result<Store> {
        let (disk, image) = Disk::open(dir, cluster)?;
        Ok(Store { image: Arc::new(Mutex::new(image)), disk: Arc::new(disk), is_lost_confirmed: Arc::default() })
    }

    pub fn image(&self) -> MutexGuard<'_, Image> {
        self.image.lock()
    }

    /// Returns once the change is flushed.
    pub async fn save(&self, change: Change) -> io::Result<()> {
        self.save_if(|_| true, change).await
    }

    /// Does nothing unless the image, at the moment of the change, meets the condition.
    pub async fn save_if(&self, condition: impl FnOnce(&Image) -> bool, change: Change) -> io::Result<()> {
        let (done, flushed) = oneshot::channel();
        {
            let mut image = self.image();
            if !condition(&image) {
                return Ok(());
            }
            self.submit(&mut image, change, Box::new(|outcome| drop(done.send(outcome))));
        }
        flushed.await.map_err(io::Error::other)?
    }

    /// Copies the file as it is between two flushes, and returns what the copy should hold.
    pub async fn copy_to(&self, path: PathBuf) -> io::Result<Image> {
        self.run_at_current_image(|_| Job::CopyTo(path)).await
    }

    /// Sets the file aside as damaged, and writes a new one from memory.
    pub async fn rewrite(&self) -> io::Result<()> {
        self.run_at_current_image(|image| Job::Rewrite(Box::new(image.clone()))).await.map(drop)
    }

    /// Has the disk do a job when it holds exactly the image that is returned.
    async fn run_at_current_image(&self, job: impl FnOnce(&Image) -> Job) -> io::Result<Image> {
        let (done, outcome) = oneshot::channel();
        let image = {
            let image = self.image();
            self.disk.submit(job(&image), Box::new(|outcome| drop(done.send(outcome))));
            image.clone()
        };
        outcome.await.map_err(io::Error::other)??;
        Ok(image)
    }

    fn submit(&self, image: &mut Image, change: Change, on_flush: OnFlush) {
        if image.may_lose_entries_to(&change) {
            self.disk.submit(Job::SetAside, Box::new(drop));
        }
        image.apply(&change);
        self.disk.submit(Job::Write(change), on_flush);
    }

    /// For a change that nothing waits for. Should it fail, so does the next one that is waited for.
    fn save_in_background(&self, change: Change) {
        self.submit(&mut self.image(), change, Box::new(drop));
    }
}

impl RaftLogReader<Types> for Store {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        Ok(self.image().entries.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        Ok(one_message_of(self.image().entries.range(start..end).map(|(_, entry)| entry)))
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.image().vote)
    }
}

impl RaftLogStorage<Types> for Store {
    type LogReader = Store;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let image = self.image();
        Ok(LogState { last_purged_log_id: image.purged, last_log_id: image.last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Store {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        // A vote forgotten in a crash could be cast twice, and elect two leaders in one term.
        self.save(Change::Vote(*vote)).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        // The callback is what counts this copy towards a majority, so it waits for the flush.
        let change = Change::Append(entries.into_iter().collect());
        self.submit(&mut self.image(), change, Box::new(|outcome| callback.io_completed(outcome)));
        Ok(())
    }

    async fn truncate_after(&mut self, last_kept: Option<LogId>) -> io::Result<()> {
        self.save(Change::TruncateFrom(last_kept.next_index())).await
    }

    async fn purge(&mut self, through: LogId) -> io::Result<()> {
        self.save_in_background(Change::PurgeThrough(through));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::Proposal;
    use super::*;

    const CLUSTER: ClusterId = ClusterId(7);

    fn id(term: u64, index: u64) -> LogId {
        LogId::new(openraft::alias::CommittedLeaderIdOf::<Types>::new(term), index)
    }

    fn append(term: u64, indexes: std::ops::Range<u64>) -> Change {
        Change::Append(indexes.map(|index| Entry { log_id: id(term, index), payload: EntryPayload::Blank }).collect())
    }

    /// The store as the next start would find it, had the process been killed now.
    fn after_crash(dir: &Path, cluster: ClusterId) -> io::Result<Image> {
        let copy = tempfile::tempdir()?;
        std::fs::copy(dir.join("raft.redb"), copy.path().join("raft.redb"))?;
        Ok(Store::open(copy.path(), cluster)?.image().clone())
    }

    fn ids(image: &Image) -> Vec<LogId> {
        image.entries.values().map(|entry| entry.log_id).collect()
    }

    #[tokio::test]
    async fn what_was_saved_is_there_after_a_crash() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), CLUSTER).unwrap();
        let vote = Vote::new(2, CoordinatorId(1));
        for change in [
            append(1, 0..5),
            Change::Vote(vote),
            Change::TruncateFrom(3),
            append(2, 3..4),
            Change::PurgeThrough(id(1, 1)),
        ] {
            store.save(change).await.unwrap();
        }
        for image in [after_crash(dir.path(), CLUSTER).unwrap(), store.image().clone()] {
            assert_eq!((image.vote, image.purged, ids(&image)), (Some(vote), Some(id(1, 1)), vec![id(1, 2), id(2, 3)]));
        }
    }

    #[tokio::test]
    async fn a_copied_log_leaves_nothing_of_the_old_one_and_keeps_the_operators_word() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), CLUSTER).unwrap();
        let mut theirs = Image::default();
        theirs.apply(&append(3, 0..2));
        for change in [append(1, 0..9), Change::Lost(Some(CoordinatorId(2))), Change::Replace(Box::new(theirs))] {
            store.save(change).await.unwrap();
        }
        for image in [after_crash(dir.path(), CLUSTER).unwrap(), store.image().clone()] {
            assert_eq!((image.lost, ids(&image)), (Some(CoordinatorId(2)), vec![id(3, 0), id(3, 1)]));
        }
    }

    #[tokio::test]
    async fn a_log_is_set_aside_before_it_loses_a_proposal_and_not_when_it_is_only_continued() {
        let log_of = |changes: &[Change]| {
            let mut image = Image::default();
            changes.iter().for_each(|change| image.apply(change));
            Change::Replace(Box::new(image))
        };
        let proposal = || {
            let proposal = Proposal { commands: Vec::new(), by: CoordinatorId(0), at: std::time::UNIX_EPOCH };
            Change::Append(vec![Entry { log_id: id(1, 2), payload: EntryPayload::Normal(proposal) }])
        };
        let snapshot = |last| {
            let meta = SnapshotMeta { last_log_id: Some(last), ..SnapshotMeta::default() };
            Change::Snapshot(StoredSnapshot { meta, state: Bytes::new() })
        };
        for (change, is_kept) in [
            (Change::TruncateFrom(2), true),
            (Change::TruncateFrom(3), false),
            (log_of(&[append(1, 0..2), append(2, 2..5)]), true),
            (log_of(&[append(1, 0..5)]), true),
            (log_of(&[append(1, 0..2), proposal(), append(2, 3..5)]), false),
            (log_of(&[Change::PurgeThrough(id(2, 9))]), true),
            (log_of(&[Change::PurgeThrough(id(1, 9))]), false),
            (snapshot(id(2, 9)), true),
            (snapshot(id(1, 1)), false),
            (Change::PurgeThrough(id(2, 9)), true),
        ] {
            let dir = tempfile::tempdir().unwrap();
            let store = Store::open(dir.path(), CLUSTER).unwrap();
            for change in [append(1, 0..2), proposal(), change] {
                store.save(change).await.unwrap();
            }
            let kept = dir.path().join("raft.redb.superseded-1");
            let found = kept.exists().then(|| ids(&super::super::disk::load(&kept, CLUSTER).unwrap().1));
            assert_eq!(found, is_kept.then(|| vec![id(1, 0), id(1, 1), id(1, 2)]));
        }
    }

    #[test]
    fn another_clusters_log_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let _store = Store::open(dir.path(), CLUSTER).unwrap();
        let refusal = after_crash(dir.path(), ClusterId(8)).err().unwrap().to_string();
        assert!(refusal.contains("belongs to cluster 7"), "{refusal}");
    }
}
