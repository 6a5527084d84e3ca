//! The *mover*, which spreads tables over the cluster's width when that has changed. It runs beside the leader.
//!
//! A table goes through the states of [`Spreading`], one table at a time, since it is not co-located with any other meanwhile:
//!
//! 1. Under a brief lock against writers it becomes `Moving`. So each transaction that placed rows the old way has ended.
//! 2. Short transactions delete the rows that belong elsewhere, and insert them there (`partition`).
//! 3. It becomes `Compacting`, and plans rely on its distribution again.
//! 4. Its files are rewritten without the rows that left.
//!
//! Writers that overlap may never leave room for that lock. The table then changes state *beside* them, and takes its next
//! step only when those that were open have ended. So writers know at most two neighbouring states, and one more state
//! comes first, to make each pair compatible: `Moving` to where it is. No writer relies on where a row lies by the time
//! that the first row goes elsewhere.
//!
//! A replicated table, and a log of rejected rows that has a key, have no such pairs of states. They get a [`long_pause`].
//!
//! Invariant: every commit leaves each row on exactly one segment, and what is left to do follows from the catalog and the
//! rows. So any leader carries on, and nothing is undone after a failure.

mod long_pause;
mod partition;
mod queries;
mod replicated;
mod step;

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use leader::{Leader, LeaderHandle, Leadership};
use model::catalog::{Distribution, Relation, Spreading, Table};
use model::{LockMode, ObjectId, Result, SegmentId, SqlError, SqlState, StorageId, TxnId};
use tokio::time::sleep;

use self::long_pause::LongPause;
use self::partition::Pacing;
pub(crate) use self::step::Services;
use self::step::{Step, in_use};
use crate::transaction::Transaction;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Unlike `Exclusive`, it admits the writers of tables that refer to this one. They check their keys by its latest state.
const NO_WRITERS: LockMode = LockMode::ShareRow;
/// New writers queue behind a request for that lock, so it is soon given up. It waits twice as long after a failure.
const FIRST_LOCK_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_LOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// A table rests for this many times its lock timeout after a failure.
const REST_FACTOR: u32 = 2;

/// A table's segments, and how far it has been spread over them.
type State = (u16, Option<Spreading>);

/// What the mover remembers of a table, for as long as it leads and the width stays. It only saves work.
#[derive(Default)]
struct Memory {
    failures: u32,
    /// The lock that it needs however crowded it is.
    needed_lock: Option<LockMode>,
    long_pause: LongPause,
    has_met_an_update: bool,
    /// Whether an open writer has ever kept it from a lock.
    has_met_a_writer: bool,
    rests_until: Option<Instant>,
    /// The partitions that need no more work in this state.
    done: (Option<Spreading>, HashSet<StorageId>),
    pacing: Pacing,
    /// Whether open writers have kept it from a lock for the longest that it waits.
    is_crowded: bool,
    /// A state of the table, and the transactions that may have been bound before it had that.
    earlier_writers: Option<(State, BTreeSet<TxnId>)>,
}

impl Memory {
    fn lock_timeout(&mut self, leader: &Leader, table: ObjectId) -> Duration {
        let growing = FIRST_LOCK_TIMEOUT * (1 << self.failures.min(8));
        let short = growing.min(MAX_LOCK_TIMEOUT);
        let Some(mode) = self.needed_lock.filter(|_| self.is_crowded) else { return short };
        match leader.allowed_write_pause() {
            Some(allowed) => growing.min(allowed),
            None => self.long_pause.due(Instant::now(), leader.holders_against(table, mode)).unwrap_or(short),
        }
    }
}

struct Mover<'a> {
    services: &'a Services,
    leader: &'a Arc<Leader>,
    handle: &'a LeaderHandle,
    /// The width for which the present work was chosen.
    width: u16,
    lock_timeout: Duration,
}

pub(crate) async fn spread_tables(services: Services) {
    loop {
        sleep(LOOK_EVERY).await;
        let Leadership::Here(leader) = services.locator.coordinator().leadership() else { continue };
        let Ok(handle) = services.locator.leader().await else { continue };
        let work = async {
            let mut memories = HashMap::new();
            let mut width = 0;
            loop {
                if width != leader.layout().width() {
                    width = leader.layout().width();
                    memories.clear();
                }
                if !sweep(&services, &leader, &handle, width, &mut memories).await {
                    sleep(LOOK_EVERY).await;
                }
            }
        };
        tokio::select! {
            () = leader.deposed() => {}
            () = work => {}
        }
    }
}

/// Works on each table that needs it and is not resting. Returns whether any came further.
async fn sweep(
    services: &Services,
    leader: &Arc<Leader>,
    handle: &LeaderHandle,
    width: u16,
    memories: &mut HashMap<ObjectId, Memory>,
) -> bool {
    let mut tables = leader.tables_to_spread();
    let pending: HashSet<_> = tables.iter().map(|table| table.id).collect();
    memories.retain(|id, _| pending.contains(id));
    let is_resting = |table: &Table| memories.get(&table.id).is_some_and(|it| it.rests_until > Some(Instant::now()));
    // A load that has a log of rejected rows waits for that, and no row has to move.
    tables.retain(|table| !is_resting(table) && (leader.may_move_rows() || table.may_be_reject_log()));
    if tables.iter().any(|table| table.spreading != Some(Spreading::Compacting)) {
        tables.retain(|table| table.spreading != Some(Spreading::Compacting) || table.segments != width);
    }
    let Ok(tables) = in_order(services, handle, tables).await else { return false };
    let mut has_advanced = false;
    for id in tables {
        let memory = memories.entry(id).or_default();
        let lock_timeout = memory.lock_timeout(leader, id);
        let began = Instant::now();
        let outcome = Mover { services, leader, handle, width, lock_timeout }.spread(id, memory).await;
        has_advanced |= outcome.is_ok();
        leader.note_spreading(|progress| progress.end(id, outcome.as_ref().err()));
        if let Err(error) = outcome {
            tracing::debug!(%error, table = id.0, "cannot go on spreading a table yet");
            memory.failures += 1;
            memory.has_met_a_writer |=
                [SqlState::LOCK_NOT_AVAILABLE, SqlState::DEADLOCK_DETECTED].contains(&error.state);
            memory.is_crowded |= error.state == SqlState::LOCK_NOT_AVAILABLE && lock_timeout >= MAX_LOCK_TIMEOUT;
            memory.has_met_an_update |= error.state == SqlState::SERIALIZATION_FAILURE;
            let waited = began.elapsed().max(MAX_LOCK_TIMEOUT).min(lock_timeout);
            if error.state == SqlState::LOCK_NOT_AVAILABLE {
                memory.long_pause.note_failure(Instant::now(), waited);
            }
            memory.rests_until = Some(Instant::now() + waited * REST_FACTOR);
        }
    }
    has_advanced
}

/// A join with a table that has been spread moves only the other, so large ones go first.
async fn in_order(services: &Services, leader: &LeaderHandle, tables: Vec<Arc<Table>>) -> Result<Vec<ObjectId>> {
    let mut ranked = Vec::new();
    for table in tables {
        let view = Transaction::without_session(leader.clone(), &services.broker.superuser_account()).view().await?;
        let rows = services.dispatcher.statistics.of(&table, &view).await.map_or(0, |it| it.rows as u64);
        // A replicated table serves joins only while it is as wide as the others.
        let turn = match table.distribution {
            _ if table.may_be_reject_log() => 0,
            Distribution::Replicated if table.segments < leader.layout().width() => 1,
            Distribution::Replicated => 3,
            Distribution::Hashed(_) | Distribution::Random => 2,
        };
        ranked.push((turn, !table.is_moving(), Reverse(rows), table.id));
    }
    ranked.sort();
    Ok(ranked.into_iter().map(|(.., id)| id).collect())
}

fn is_under_way(table: &Table) -> bool {
    table.is_moving() || table.is_copying()
}

/// Whether no writer minds if it gains segments, since a row may lie anywhere and none is checked against another.
fn is_plain_log(table: &Table) -> bool {
    table.may_be_reject_log() && table.foreign_keys.is_empty() && table.enforced_keys().next().is_none()
}

/// The lock without which its width cannot change. Other tables can change theirs beside their writers.
fn needed_lock(table: &Table) -> Option<LockMode> {
    match table.distribution {
        Distribution::Replicated => Some(LockMode::Modify),
        _ => (table.may_be_reject_log() && !is_plain_log(table)).then_some(NO_WRITERS),
    }
}

impl<'a> Mover<'a> {
    /// Takes a table as far as `Compacting`, or from there to the end.
    async fn spread(&self, id: ObjectId, memory: &mut Memory) -> Result<()> {
        let latest = async || {
            let snapshot = self.handle.snapshot().await?;
            Ok::<_, SqlError>(snapshot.catalog().get(id).and_then(Relation::as_table).cloned())
        };
        let Some(mut table) = latest().await? else { return Ok(()) };
        let to = self.leader.layout().proper_segments(&table);
        memory.needed_lock = needed_lock(&table);
        self.check_writers_know(&table, memory)?;
        while to != table.home_segments() || table.is_copying() {
            // Queries of the table will need those segments.
            if let Some(down) = (table.segments..to).map(SegmentId).find(|segment| !self.handle.is_up(*segment)) {
                return Err(SqlError::new(SqlState::CANNOT_CONNECT_NOW, format!("segment {down} is not up")));
            }
            self.leader.note_spreading(|progress| progress.begin(id, 0, 1));
            self.change_width(&table, to, memory).await?;
            memory.failures = 0;
            let Some(moving) = latest().await?.filter(|table| is_under_way(table)) else { return Ok(()) };
            table = moving;
            self.check_writers_know(&table, memory)?;
        }
        if memory.done.0 != table.spreading {
            memory.done = (table.spreading, HashSet::new());
        }
        // A partition that comes later has its rows at their homes.
        for (position, storage) in table.storages().enumerate() {
            if memory.done.1.contains(&storage) {
                continue;
            }
            self.leader.note_spreading(|progress| progress.begin(id, position, table.storages().len()));
            let outcome = match table.spreading {
                Some(Spreading::Moving { .. }) => self.empty_of_strays(&table, storage, &mut memory.pacing).await,
                Some(Spreading::Compacting) => self.compact(&table, storage).await,
                Some(Spreading::Pinned | Spreading::Copying { .. }) | None => return Ok(()),
            };
            match outcome {
                Ok(()) => _ = memory.done.1.insert(storage),
                // The rows that have left already may hold the room that the next ones need.
                Err(error) if error.state == SqlState::DISK_FULL && table.is_moving() => {
                    for storage in table.storages().take(position + 1) {
                        self.compact(&table, storage).await?;
                    }
                    return Err(error);
                }
                Err(error) if latest().await?.is_some_and(|now| now.storages().any(|it| it == storage)) => {
                    return Err(error);
                }
                Err(_) => {}
            }
        }
        self.redefine(&table, table.home_segments(), table.is_moving().then_some(Spreading::Compacting), memory).await
    }

    /// Fails while a transaction is open that may have been bound before a moving table took its present state.
    fn check_writers_know(&self, table: &Table, memory: &mut Memory) -> Result<()> {
        let state = (table.segments, table.spreading);
        let mut writers = self.leader.holders_against(table.id, NO_WRITERS);
        if let Some((_, earlier)) = memory.earlier_writers.as_ref().filter(|(known, _)| *known == state) {
            writers.retain(|writer| earlier.contains(writer));
        }
        let must_wait = is_under_way(table) && !writers.is_empty();
        memory.earlier_writers = Some((state, writers));
        if must_wait { Err(in_use()) } else { Ok(()) }
    }

    async fn change_width(&self, table: &Arc<Table>, to: u16, memory: &mut Memory) -> Result<()> {
        let from = if let Some(Spreading::Moving { from, .. }) = table.spreading { from } else { table.segments };
        let widest = table.segments.max(to);
        match table.distribution {
            _ if table.external.is_some() => self.redefine(table, to, None, memory).await,
            _ if table.may_be_reject_log() => self.redefine(table, widest, None, memory).await,
            Distribution::Replicated if table.is_copying() && table.written_segments() == to => {
                self.settle_copies(table).await
            }
            Distribution::Replicated if table.is_copying() || memory.has_met_a_writer => {
                memory.earlier_writers = None;
                self.redirect_inserts(table, to).await
            }
            Distribution::Replicated if to > table.segments => {
                self.add_copies(table, to, memory.has_met_an_update).await
            }
            Distribution::Replicated => self.drop_copies(table, to).await,
            _ if memory.is_crowded && !table.is_moving() => {
                self.redefine(table, from, Some(Spreading::Moving { from, to: from }), memory).await
            }
            _ => self.redefine(table, widest, Some(Spreading::Moving { from, to }), memory).await,
        }
    }

    async fn redefine(
        &self,
        table: &Arc<Table>,
        segments: u16,
        spreading: Option<Spreading>,
        memory: &mut Memory,
    ) -> Result<()> {
        // Otherwise a writer that was bound by the old definition is right by the new one too.
        let is_incompatible = segments != table.segments || matches!(spreading, Some(Spreading::Moving { .. }));
        let mode = match is_incompatible {
            true if is_plain_log(table) || table.external.is_some() => LockMode::ShareUpdate,
            _ if memory.is_crowded && (spreading.is_some() || !is_incompatible) => LockMode::ShareUpdate,
            true => NO_WRITERS,
            false => LockMode::Modify,
        };
        let mut step = self.begin(table)?;
        step.lock_table(mode, self.lock_timeout).await?;
        memory.earlier_writers = None;
        step.commit_on(segments, spreading).await?;
        memory.earlier_writers = (mode == NO_WRITERS).then(|| ((segments, spreading), BTreeSet::new()));
        Ok(())
    }

    /// It ends, since the files that it writes are too new to be rewritten again.
    async fn compact(&self, table: &Arc<Table>, storage: StorageId) -> Result<()> {
        let before = self.leader.begin().id();
        let mut segments: BTreeSet<_> = (0..table.segments).map(SegmentId).collect();
        while !segments.is_empty() {
            self.check_may_go_on(table)?;
            let began = Instant::now();
            segments = self.leader.purge_some_files(table.id, storage, &segments, before).await?;
            if !segments.is_empty() {
                self.rest_after(began.elapsed()).await;
            }
        }
        Ok(())
    }

    fn begin<'t>(&self, table: &'t Arc<Table>) -> Result<Step<'t>>
    where
        'a: 't,
    {
        self.check_may_go_on(table)?;
        Ok(Step::begin(self.services, self.handle, table))
    }

    fn check_may_go_on(&self, table: &Table) -> Result<()> {
        if (self.leader.may_move_rows() || table.may_be_reject_log()) && self.leader.layout().width() == self.width {
            return Ok(());
        }
        Err(SqlError::new(SqlState::QUERY_CANCELED, "it was interrupted"))
    }

    /// Keeps to the throttle.
    async fn rest_after(&self, work: Duration) {
        let began = Instant::now();
        loop {
            let percent = u32::from(self.leader.layout().throttle().percent);
            let Some(left) = (work * (100 - percent) / percent).checked_sub(began.elapsed()) else { return };
            sleep(left.min(LOOK_EVERY)).await;
        }
    }
}
