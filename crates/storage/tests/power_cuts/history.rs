//! The undo log's part in the simulation: its upkeep, and reads of what the horizon has passed.

use std::sync::Arc;

use ledgerline_storage::{Statement, Store};
use model::{Claim, CommitNumber, PastReads, SegmentStamp, SqlState};
use rand::Rng;

use crate::rows;
use crate::world::World;

const PIECE_BYTES: usize = 1 << 20;

fn has_every_index(store: &Store) -> bool {
    store.gap_in_history(CommitNumber(0)).is_none() && store.files().undo_log().shed_floor().is_none()
}

impl World {
    /// Merges and prunes, and takes from the other copies what this one lacks.
    pub fn keep_up_history(&mut self, host: usize) {
        let store = self.process(host).store.clone();
        let peers: Vec<_> = self.peers_of(host).map(|peer| peer.store.clone()).collect();
        let draft_of = |bytes: &[u8]| {
            let mut draft = store.files().draft(Claim::Load).unwrap();
            draft.append(bytes).map(|()| draft).unwrap()
        };
        let log = store.files().undo_log();
        let chunks_before = log.usage().chunks;
        // A flush may find the disk full, and then all of this is tried again later.
        if store.tidy_history().is_ok() && log.usage().chunks < chunks_before && !self.expires_history {
            self.count("merges of history");
        }
        for theirs in peers.iter().map(|peer| peer.files().undo_log()) {
            for chunk in theirs.offered() {
                if store.gap_in_history(chunk.after).is_some_and(|gap| gap <= chunk.through)
                    && store.adopt_chunk(chunk, &draft_of(&theirs.read_index(chunk, 0, PIECE_BYTES).unwrap())).is_ok()
                {
                    self.count("chunks fetched");
                }
            }
        }
        for chunk in log.partial_chunks() {
            for file in store.complete_chunk(&chunk).unwrap_or_default() {
                let mut bytes = vec![0; file.length as usize];
                if peers.iter().any(|peer| peer.files().read_at(file.id, 0, &mut bytes).is_ok()) {
                    let _may_find_no_room = store.add_to_chunk(&chunk, &file, &draft_of(&bytes));
                }
            }
        }
    }

    /// A copy may refuse a moment only if it is not kept, or the copy knows that it lacks some history.
    pub fn read_the_past(&mut self, host: usize, stamp: SegmentStamp) {
        let commit = CommitNumber(self.random.random_range(0..=stamp.snapshot.0));
        let store = self.process(host).store.clone();
        if !store.files().undo_log().partial_chunks().is_empty() {
            return;
        }
        let past = Some(Arc::new(PastReads { as_of: Some(commit), moments: Vec::new() }));
        let statement = Statement::begin(&store, SegmentStamp { past, ..stamp }).unwrap();
        match rows::assert_sees(&statement, &self.history[commit.0 as usize]) {
            Ok(()) if commit < store.horizon() => self.count("reads of the undo log"),
            Ok(()) => {}
            Err(error) => {
                let is_excused = Some(commit) < self.history_floor || !has_every_index(&store);
                assert!(error.state == SqlState::SNAPSHOT_TOO_OLD && is_excused, "a kept moment was refused: {error}");
            }
        }
    }

    /// Notes what a process that is about to die has kept.
    pub fn promise_history(&mut self, host: usize) {
        let Some(process) = &self.hosts[host].process else { return };
        let is_whole = self.history_floor == Some(CommitNumber(0)) && has_every_index(&process.store);
        self.hosts[host].promises.has_whole_history = is_whole;
    }
}
