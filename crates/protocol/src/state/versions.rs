//! When each storage was last written, so that a coordinator can tell that what it computed earlier still holds.
//!
//! Each process works this out from the commits that it applies, and never stores or sends it. So two coordinators may
//! differ, but only in how much they have forgotten.
//!
//! Invariant: no commit after a storage's version, up to the state's own, has changed its rows.

use imbl::OrdMap;
use model::{CommitNumber, StorageId};

use super::{ClusterState, CommitRecord};

/// All is forgotten when more storages than this are listed, since many will have been dropped.
const MAX_LISTED: usize = 1 << 16;

#[derive(Clone, Debug, Default)]
pub(crate) struct Versions {
    /// `written` has all the writes after this commit. `None` until a commit has been applied.
    since: Option<CommitNumber>,
    written: OrdMap<StorageId, CommitNumber>,
}

/// They are no part of what the coordinators agree on.
impl PartialEq for Versions {
    fn eq(&self, _: &Versions) -> bool {
        true
    }
}

impl ClusterState {
    /// A commit since which this storage's rows have not changed. It is the last that wrote them, if that is known.
    pub fn version_of(&self, storage: StorageId) -> CommitNumber {
        self.versions.written.get(&storage).copied().or(self.versions.since).unwrap_or(self.commit)
    }

    /// Called with the record that is about to become the next commit.
    pub(super) fn note_writes(&mut self, record: &CommitRecord, is_restoring: bool) {
        let commit = self.commit.next();
        let versions = &mut self.versions;
        // A restore and a follower do not say where they write.
        let is_unlisted = is_restoring || record.storages.is_empty() && !record.segments.is_empty();
        if is_unlisted || versions.written.len() > MAX_LISTED {
            *versions = Versions { since: Some(commit), written: OrdMap::new() };
            return;
        }
        versions.since.get_or_insert(self.commit);
        let lasting = record.storages.iter().filter(|storage| !storage.is_temporary());
        versions.written.extend(lasting.map(|storage| (*storage, commit)));
    }
}
