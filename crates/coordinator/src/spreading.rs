//! What the leader knows of the tables that are being spread over the cluster's width. `session` moves their rows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use model::catalog::{Spreading, Table};
use model::{LockMode, ObjectId, SqlError, SqlState, TxnId};

use crate::Leader;

/// So many of the tables that are held up are named.
const MAX_OBSTACLES_SHOWN: usize = 3;

/// How far the mover is. It is only shown to people.
#[derive(Default)]
pub struct SpreadingProgress {
    current: Option<Position>,
    /// Why the last attempt at each of these tables failed.
    obstacles: BTreeMap<ObjectId, String>,
}

struct Position {
    table: ObjectId,
    partitions_done: usize,
    partitions: usize,
    /// The part of the next partition that is done.
    fraction: f64,
}

/// The tables that do not yet lie as they would if they were loaded now.
#[derive(Clone, Debug, PartialEq)]
pub struct SpreadingStatus {
    /// How many still have rows to move.
    pub to_move: u64,
    /// How many have only space to give back.
    pub to_compact: u64,
    /// The table that is being worked on, and the percentage of its present stage that is done.
    pub current: Option<(String, u8)>,
    /// Tables that are held up, each with the reason.
    pub obstacles: Vec<(String, String)>,
}

impl SpreadingProgress {
    pub fn begin(&mut self, table: ObjectId, partitions_done: usize, partitions: usize) {
        self.current = Some(Position { table, partitions_done, partitions, fraction: 0.0 });
    }

    pub fn show_partition(&mut self, rows_moved: u64, rows_to_move: u64) {
        if let Some(position) = &mut self.current {
            position.fraction = position.fraction.max(rows_moved as f64 / rows_to_move as f64);
            self.obstacles.remove(&position.table);
        }
    }

    pub fn end(&mut self, table: ObjectId, error: Option<&SqlError>) {
        self.current = None;
        match error.filter(|error| error.state != SqlState::QUERY_CANCELED) {
            Some(error) => self.obstacles.insert(table, error.message.clone()),
            None => self.obstacles.remove(&table),
        };
    }
}

impl Leader {
    /// There are none while the whole cluster is being restored or follows an archive.
    pub fn tables_to_spread(&self) -> Vec<Arc<Table>> {
        let state = &self.applied().state;
        if state.restore().is_some_and(|restore| restore.table.is_none()) {
            return Vec::new();
        }
        state.layout().tables_to_spread(state.catalog()).cloned().collect()
    }

    /// The transactions whose locks on a table, or on one of its partitions, stand in the way of this one.
    pub fn holders_against(&self, table: ObjectId, wanted: LockMode) -> BTreeSet<TxnId> {
        let open = self.open.note(self.term());
        let conflicts = |(object, mode)| object == table.into() && wanted.conflicts_with(mode);
        open.ids().filter(|txn| self.locks.held_by(*txn).iter().any(conflicts)).collect()
    }

    /// For how long an operator's command that is running lets a move hold writers up.
    pub fn allowed_write_pause(&self) -> Option<Duration> {
        self.heartbeats.gate.lock().allowed_drain(self.heartbeats.now())
    }

    pub fn may_move_rows(&self) -> bool {
        !self.applied().state.are_moves_paused()
    }

    pub fn note_spreading(&self, change: impl FnOnce(&mut SpreadingProgress)) {
        change(&mut self.spreading.lock());
    }

    pub(crate) fn spreading_status(&self) -> Option<SpreadingStatus> {
        let tables = self.tables_to_spread();
        let layout = self.layout();
        let is_in_place = |table: &&Arc<Table>| {
            table.spreading == Some(Spreading::Compacting) && table.segments == layout.proper_segments(table)
        };
        let to_compact = tables.iter().filter(is_in_place).count() as u64;
        let name_of = |id: ObjectId| {
            let name = &tables.iter().find(|table| table.id == id)?.name;
            Some(format!("{}.{}", name.schema, name.name))
        };
        let mut progress = self.spreading.lock();
        progress.obstacles.retain(|id, _| tables.iter().any(|table| table.id == *id));
        let current = progress.current.as_ref().and_then(|at| {
            let done = (at.partitions_done as f64 + at.fraction) / at.partitions as f64;
            Some((name_of(at.table)?, (100.0 * done) as u8))
        });
        let obstacles = progress.obstacles.iter().filter_map(|(id, reason)| Some((name_of(*id)?, reason.clone())));
        let obstacles = obstacles.take(MAX_OBSTACLES_SHOWN).collect();
        let to_move = tables.len() as u64 - to_compact;
        (!tables.is_empty()).then_some(SpreadingStatus { to_move, to_compact, current, obstacles })
    }
}
