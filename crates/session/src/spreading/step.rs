//! One transaction of the mover, which has no session.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use dispatch::{Delivery, Dispatch, Dispatcher, Fields, QueryOrigin, QueryRecord, ReadView, Resumption, SequenceUser};
use leader::{LeaderHandle, Locator};
use memory::{Account, Broker};
use model::catalog::{CatalogChange, Distribution, Relation, Spreading, Table, changed_meanwhile};
use model::{LockMode, ObjectId, Result, RoleId, SqlError, SqlState, StorageId};
use plan::logical::Query;

use crate::settings::Settings;
use crate::transaction::Transaction;
use crate::written::Written;

/// What `gp_stat_queries` shows as its application.
const APPLICATION_NAME: &str = "ledgerline rebalance";
/// A lock that waits only for DDL and LOCK TABLE does so this many times as long as one that holds up writers.
const WEAK_LOCK_TIMEOUT_FACTOR: u32 = 10;

/// What the mover shares with its coordinator's sessions.
#[derive(Clone)]
pub(crate) struct Services {
    pub locator: Arc<Locator>,
    pub dispatcher: Arc<Dispatcher>,
    pub broker: Arc<Broker>,
}

pub(super) fn in_use() -> SqlError {
    SqlError::new(SqlState::LOCK_NOT_AVAILABLE, "another transaction is writing to it")
}

pub(super) struct Step<'a> {
    services: &'a Services,
    /// The definition that all of its work assumes.
    table: &'a Arc<Table>,
    transaction: Transaction,
    memory: Account,
    locked: Vec<ObjectId>,
}

impl<'a> Step<'a> {
    pub fn begin(services: &'a Services, leader: &LeaderHandle, table: &'a Arc<Table>) -> Step<'a> {
        let memory = services.broker.superuser_account();
        let transaction = Transaction::without_session(leader.clone(), &memory);
        Step { services, table, transaction, memory, locked: Vec::new() }
    }

    /// Fails with 55P03 after `timeout`. In a deadlock, it is this transaction that fails.
    async fn lock(&mut self, locks: &[(ObjectId, LockMode)], timeout: Duration) -> Result<()> {
        for &(object, mode) in locks {
            let writer = self.transaction.writer().await?;
            if !writer.lock_sparing(object.into(), mode, Some(timeout), &self.locked).await? {
                return Err(in_use());
            }
            self.locked.push(object);
        }
        Ok(())
    }

    /// Locks the whole table, and waits `timeout` for those who hold it. A busy table's queue may never be that short. So the
    /// weakest lock comes first, which holds up no writer while it waits, and whose holder goes to the head of the queue.
    pub async fn lock_table(&mut self, mode: LockMode, timeout: Duration) -> Result<()> {
        self.lock(&[(self.table.id, LockMode::IntendAppend)], timeout * WEAK_LOCK_TIMEOUT_FACTOR).await?;
        self.lock(&[(self.table.id, mode)], timeout).await
    }

    /// Takes the locks of an UPDATE. Fails with 40001 if the partition has left the table.
    pub async fn lock_partition(&mut self, storage: StorageId, timeout: Duration) -> Result<()> {
        let table = self.table.id;
        let locks = self.view().await?.catalog.locks_to_modify(table, storage).ok_or_else(changed_meanwhile)?;
        self.lock(&locks, timeout).await?;
        let still = self.view().await?.catalog.locks_to_modify(table, storage);
        if still == Some(locks) { Ok(()) } else { Err(changed_meanwhile()) }
    }

    /// A new snapshot. Fails with 40001 if the table's rows are to be stored otherwise by then.
    pub async fn view(&self) -> Result<ReadView> {
        let view = self.transaction.latest_view().await?;
        self.table_in(&view)?;
        Ok(view)
    }

    /// Its partitions may come and go faster than rows can be moved, so only a replicated table must keep them all. A moving
    /// one must keep some: UNDROP brings it back under the same id, with its strays in storages that are all new.
    fn table_in(&self, view: &ReadView) -> Result<Arc<Table>> {
        let then = self.table;
        let is_all_new = |now: &Table| {
            let known: HashSet<_> = then.storages().collect();
            now.storages().len() > 0 && !now.storages().any(|storage| known.contains(&storage))
        };
        let is_alike = |now: &&Arc<Table>| {
            (now.segments, now.spreading, &now.distribution) == (then.segments, then.spreading, &then.distribution)
                && (&now.columns, &now.indexes) == (&then.columns, &then.indexes)
                && (then.distribution != Distribution::Replicated || now.storages().eq(then.storages()))
                && !(then.is_moving() && is_all_new(now))
        };
        let now = view.catalog.get(then.id).and_then(Relation::as_table);
        now.filter(is_alike).cloned().ok_or_else(changed_meanwhile)
    }

    /// Runs a query whose outputs are all whole numbers.
    pub async fn read(&self, query: Query, view: ReadView) -> Result<Vec<Vec<u64>>> {
        Ok(self.run(query, view).await?.0)
    }

    /// Runs a write to `table`'s storages, and returns the last output of each row: the numbers of rows that it changed.
    pub async fn write(&mut self, query: Query, table: &Table, mut view: ReadView) -> Result<Vec<u64>> {
        view.txn = Some(self.transaction.writer().await?.id());
        let (rows, written) = self.run(query, view).await?;
        let counts: Vec<_> = rows.iter().filter_map(|row| row.last().copied()).collect();
        self.transaction.record_write(&written, table.storages().collect(), counts.iter().sum());
        Ok(counts)
    }

    /// The caller holds the locks that its writes need, and that keep the table from being altered.
    pub async fn commit(self) -> Result<()> {
        self.view().await?;
        self.transaction.commit().await
    }

    /// The same, and changes where the table lies. The caller has locked all of it, at least against DDL.
    pub async fn commit_on(mut self, segments: u16, spreading: Option<Spreading>) -> Result<()> {
        let view = self.view().await?;
        let old = self.table_in(&view)?;
        let new = Relation::Table(Arc::new(Table { segments, spreading, ..Table::clone(&old) }));
        self.transaction.change_catalog(
            &view,
            vec![CatalogChange::Replace { old: Relation::Table(old), new }],
            None,
        )?;
        drop(view);
        self.transaction.commit().await
    }

    async fn run(&self, query: Query, view: ReadView) -> Result<(Vec<Vec<u64>>, Written)> {
        let origin = QueryOrigin {
            pid: 0,
            group: None,
            role: RoleId::BOOTSTRAP,
            user: view.catalog.roles().name_of(RoleId::BOOTSTRAP).to_string(),
            application_name: APPLICATION_NAME.to_owned(),
            text: format!("-- spreading the rows of {}", self.table.name.name).into(),
        };
        let dispatch = Dispatch {
            dispatcher: self.services.dispatcher.clone(),
            record: QueryRecord::new(view.leader.next_query_id(), origin.clone(), origin.text, false),
            view,
            query,
            context: expr::Context::default(),
            options: planner::Options::default(),
            tuning: Settings::default().tuning(),
            terms: model::catalog::ServiceTerms::default(),
            slot_timeout: None,
            is_measured: false,
            force_mirrors: false,
            is_read_on_demand: false,
            resumption: Resumption::Off,
            reuse: dispatch::Reuse::default(),
            kept_plans: None,
            sequence_user: SequenceUser {
                role: RoleId::BOOTSTRAP,
                is_read_only: true,
                current_values: Arc::default(),
                own: Arc::default(),
                copy_values: Arc::default(),
            },
            memory: self.memory.clone(),
            _query_memory: None,
        };
        let mut finished = dispatch.run(&Delivery::Keep, None).await?;
        let mut written = Written::default();
        written.add(&finished, 0);
        let mut result = finished.take_rows(Fields::new());
        let mut rows = Vec::new();
        while let Some(batch) = result.next(usize::MAX).await? {
            let numbers = |row| batch.row(row).iter().map(|value| value.as_int().unwrap_or(0) as u64).collect();
            rows.extend((0..batch.rows()).map(numbers));
        }
        Ok((rows, written))
    }
}
