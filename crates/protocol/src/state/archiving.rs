//! What the log keeps for the archive, so that a new leader goes on where the last one stopped.
//!
//! Until commits are archived, a [`Hold`] keeps their times and their DDL, and stops the horizon, so that the segments
//! can still tell what each of them did. The hold is given up if it grows too large. The archive then has a gap.
//!
//! Invariant: a hold lists every commit after its `after`, and the horizon does not pass that.

use std::time::{Duration, SystemTime};

use imbl::Vector;
use model::catalog::CatalogChange;
use model::config::ArchiveSettings;
use model::version::FormatVersion;
use model::{ClusterId, CommitNumber, StorageId, codec};

use super::ClusterState;
use crate::Setbacks;

/// With the largest catalog, a snapshot of the state must still fit in one message.
const MAX_HOLD_BYTES: usize = 12 << 20;
/// From cluster version 5, the largest commit fits too.
const MAX_HOLD_BYTES_SINCE_V5: usize = 17 << 20;

#[derive(Clone, Debug, PartialEq)]
pub struct ArchiveState {
    pub settings: ArchiveSettings,
    pub is_stopped: bool,
    pub last: Option<Archived>,
    /// The time of the oldest commit that is not in the archive.
    pub behind_since: Option<SystemTime>,
    /// Why the last attempt failed, if it did.
    pub error: Option<String>,
    pub hold: Option<Hold>,
    /// The number of the record that this cluster last set out to add. It is kept from cluster version 5.
    pub announced: Option<u64>,
    /// Those that a leader has seen since the archive was set. They are kept from cluster version 7.
    pub setbacks: Option<Setbacks>,
}

/// The last record of an archive.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Archived {
    pub record: u64,
    pub through: CommitNumber,
    /// The latest moment that can be restored.
    pub until: SystemTime,
    /// How many gaps the archive has ever had.
    pub gaps: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Hold {
    pub after: CommitNumber,
    pub commits: Vector<DatedCommit>,
    /// The size of the encodings of `commits`.
    pub bytes: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub struct DatedCommit {
    pub number: CommitNumber,
    /// When the leader proposed it.
    pub at: SystemTime,
    pub catalog: Vec<CatalogChange>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ArchiveChange {
    Configure {
        settings: ArchiveSettings,
        at: SystemTime,
    },
    Stop,
    /// Begins a hold at the latest commit, unless there is one.
    Hold,
    Release,
    Advance {
        location: String,
        to: Archived,
    },
    Fail(String),
    /// This follower has been promoted, so the cluster takes no more writes.
    Fence(ClusterId),
    /// Takes writes again, and stops archiving.
    Unfence,
    /// The record of this number is about to be added.
    Announce(u64),
}

impl ArchiveState {
    /// How long the oldest commit that is not in the archive has waited.
    pub fn lag(&self, now: SystemTime) -> Duration {
        self.behind_since.and_then(|since| now.duration_since(since).ok()).unwrap_or_default()
    }

    pub fn commits_behind(&self, latest: CommitNumber) -> u64 {
        latest.0.saturating_sub(self.last.map_or(0, |last| last.through.0))
    }

    fn advance(&mut self, to: Archived) {
        self.last = Some(to);
        self.error = None;
        if let Some(hold) = &mut self.hold {
            while hold.after < to.through
                && let Some(commit) = hold.commits.pop_front()
            {
                hold.after = commit.number;
                hold.bytes = hold.bytes.saturating_sub(codec::encoded_size(&commit));
            }
            self.behind_since = hold.commits.front().map(|commit| commit.at);
        }
    }
}

impl ClusterState {
    /// The archive to which the cluster writes.
    pub fn archive(&self) -> Option<&ArchiveState> {
        self.archive.as_ref().filter(|archive| !archive.is_stopped)
    }

    pub fn fenced_by(&self) -> Option<ClusterId> {
        self.fenced_by
    }

    /// The latest settings, even if archiving has been stopped since.
    pub fn archive_settings(&self) -> Option<&ArchiveSettings> {
        self.archive.as_ref().map(|archive| &archive.settings)
    }

    /// A moment at which the latest archive had been set already.
    pub fn archive_set_by(&self) -> Option<SystemTime> {
        self.archive.as_ref().and_then(|archive| archive.last.map(|last| last.until).or(archive.behind_since))
    }

    /// Lowers a horizon to what the archive's hold allows.
    pub fn held_horizon(&self, horizon: CommitNumber) -> CommitNumber {
        let hold = self.archive().and_then(|archive| archive.hold.as_ref());
        hold.map_or(horizon, |hold| hold.after.min(horizon))
    }

    /// The storages that a table has, or may be given by an unfinished restore, in ascending order.
    pub fn restorable_storages(&self) -> Vec<StorageId> {
        let mut storages = super::storages_of(&self.catalog);
        storages.extend(self.staged_ids().map(StorageId));
        storages.extend(self.restore().into_iter().flat_map(|restore| &restore.kept));
        storages.into_iter().collect()
    }

    /// The storages that have left the catalog after a commit, which must be no older than the horizon.
    pub fn dropped_after(&self, commit: CommitNumber) -> Vec<StorageId> {
        self.dropped.iter().filter(|(dropped, _)| *dropped > commit).map(|(_, storage)| *storage).collect()
    }

    /// A hold that grows past this is given up.
    pub fn max_hold_bytes(&self) -> usize {
        if self.version < FormatVersion::V5 { MAX_HOLD_BYTES } else { MAX_HOLD_BYTES_SINCE_V5 }
    }

    /// Notes the time and the DDL of the latest commit. It must be called once for each, as soon as that is applied.
    pub fn date_commit(&mut self, at: SystemTime, catalog: &[CatalogChange]) {
        let limit = self.max_hold_bytes();
        let Some(archive) = &mut self.archive else { return };
        archive.behind_since.get_or_insert(at);
        let Some(hold) = &mut archive.hold else { return };
        let commit = DatedCommit { number: self.commit, at, catalog: catalog.to_vec() };
        hold.bytes += codec::encoded_size(&commit);
        hold.commits.push_back(commit);
        archive.hold.take_if(|hold| hold.bytes > limit);
    }

    pub(super) fn change_archive(&mut self, change: &ArchiveChange) {
        match (change, &mut self.archive) {
            (ArchiveChange::Configure { settings, .. }, Some(archive))
                if archive.settings.location == settings.location =>
            {
                archive.settings = settings.clone();
                archive.is_stopped = false;
            }
            (ArchiveChange::Configure { settings, at }, archive) => {
                *archive = Some(ArchiveState {
                    settings: settings.clone(),
                    is_stopped: false,
                    last: None,
                    behind_since: Some(*at),
                    error: None,
                    hold: None,
                    announced: None,
                    setbacks: None,
                });
            }
            (ArchiveChange::Stop, Some(archive)) => {
                archive.is_stopped = true;
                archive.hold = None;
            }
            (ArchiveChange::Fence(by), Some(archive)) if !archive.is_stopped => self.fenced_by = Some(*by),
            (ArchiveChange::Unfence, _) if self.fenced_by.is_some() => {
                self.fenced_by = None;
                self.change_archive(&ArchiveChange::Stop);
            }
            (ArchiveChange::Hold, Some(archive)) if !archive.is_stopped => {
                archive.hold.get_or_insert(Hold { after: self.commit, commits: Vector::new(), bytes: 0 });
            }
            (ArchiveChange::Release, Some(archive)) => archive.hold = None,
            (ArchiveChange::Advance { location, to }, Some(archive)) if archive.settings.location == *location => {
                archive.advance(*to);
            }
            (ArchiveChange::Announce(record), Some(archive)) => archive.announced = Some(*record),
            (ArchiveChange::Fail(error), Some(archive)) => archive.error = Some(error.clone()),
            // The archive for which it was proposed has been stopped or replaced.
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use model::catalog::{DATABASE, Part, Subject};
    use model::{Epoch, Term, TxnId};

    use super::*;
    use crate::{ClusterLayout, Command, CommitRecord};

    fn holding() -> ClusterState {
        let mut state = ClusterState::new(ClusterLayout::regular(3, 1, 3));
        let settings = ArchiveSettings::at("/archive".to_owned());
        state.change_archive(&ArchiveChange::Configure { settings, at: SystemTime::UNIX_EPOCH });
        state.change_archive(&ArchiveChange::Hold);
        state
    }

    /// Commits a comment of so many bytes, and returns how far the horizon can then be raised.
    fn commit(state: &mut ClusterState, bytes: usize) -> u64 {
        let comment = CatalogChange::Comment(Subject::Object(DATABASE, Part::Whole), Some("x".repeat(bytes).into()));
        let record = CommitRecord {
            txn: TxnId { term: Term(1), sequence: state.commit.0 },
            prepared_in: Epoch(0),
            segments: Default::default(),
            storages: Vec::new(),
            catalog: vec![comment.clone()],
            digests: Vec::new(),
            inherited_in: None,
            marks: None,
        };
        let commit = state.apply(Term(1), &Command::Commit(record)).unwrap();
        state.date_commit(SystemTime::UNIX_EPOCH, &[comment]);
        state.tidy(commit, CommitNumber(0), &Default::default());
        state.horizon.0
    }

    #[test]
    fn the_horizon_waits_for_the_archive() {
        let mut state = holding();
        assert_eq!([commit(&mut state, 1), commit(&mut state, 1)], [0, 0]);
        let to = Archived { record: 0, through: CommitNumber(1), until: SystemTime::UNIX_EPOCH, gaps: 0 };
        state.change_archive(&ArchiveChange::Advance { location: "/another".to_owned(), to });
        assert_eq!(commit(&mut state, 1), 0);
        state.change_archive(&ArchiveChange::Advance { location: "/archive".to_owned(), to });
        assert_eq!(commit(&mut state, 1), 1);
    }

    #[test]
    fn a_hold_that_outgrows_its_limit_is_given_up() {
        let mut state = holding();
        assert_eq!(commit(&mut state, MAX_HOLD_BYTES / 2), 0);
        assert_eq!(commit(&mut state, MAX_HOLD_BYTES / 2), 2);
        assert!(state.archive().is_some_and(|archive| archive.hold.is_none() && archive.behind_since.is_some()));
    }
}
