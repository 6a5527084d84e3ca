//! Reads tables as the source had them at one position of its log.
//!
//! A snapshot has the rows of its moment, but PostgreSQL finds names, partitions and files by its latest catalog. The
//! tables cannot be locked first: making the snapshot waits for transactions that might wait for those locks.
//!
//! Invariant: a copy that succeeds has read the table, the columns and the files that the snapshot knew.

use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use model::catalog::Lsn;
use model::{Result, SqlError, SqlState};
use postgres_protocol::authentication::md5_hash;
use tokio_util::task::AbortOnDropHandle;

use crate::identity::Server;
use crate::publications::{PublishedTable, oid_array, partition_trees};
use crate::source::{Moment, Source, lsn, quoted};

/// It gives a confirmation the time to reach the source, and to have its effect.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Holds at a source whose commits may wait for this subscription. They stay open, and keep their locks, while they do.
const MAY_WAIT_FOR_STANDBYS: &str = "current_setting('synchronous_standby_names') <> '' AND NOT pg_is_in_recovery()";

/// A snapshot that is being made, which takes until the source's open writes have ended.
pub struct PendingSnapshot {
    server: Server,
    pid: i32,
    task: AbortOnDropHandle<Result<Snapshot>>,
}

/// A transaction that sees just those that finished before `lsn`.
pub struct Snapshot {
    pub source: Source,
    pub lsn: Lsn,
    /// It is no later than the snapshot.
    pub moment: Option<Moment>,
}

pub enum SnapshotWait {
    Ended(Box<Snapshot>),
    /// The writes that it waits for may themselves wait until the stream is confirmed up to here.
    NeedsConfirmation(Lsn),
}

impl PendingSnapshot {
    /// `slot` is the subscription's own.
    pub async fn begin(server: &Server, slot: &str) -> Result<PendingSnapshot> {
        let mut source = server.connect().await?;
        let (pid, prefix) = (source.pid, copy_prefix(slot));
        let task = tokio::spawn(async move {
            let moment = source.latest_moment().await?;
            source.connection.query("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
            let (_, lsn) = source.create_temporary_slot(&prefix, "use").await?;
            // Nothing after the snapshot can be confirmed before the copy has ended, so the copy must give way to such a lock.
            let give_way = format!("SELECT set_config('lock_timeout', '5s', true) WHERE {MAY_WAIT_FOR_STANDBYS}");
            source.connection.query(&give_way).await?;
            Ok(Snapshot { source, lsn, moment })
        });
        Ok(PendingSnapshot { server: server.clone(), pid, task: AbortOnDropHandle::new(task) })
    }

    /// It must not be called again once it has ended.
    pub async fn wait(&mut self) -> Result<SnapshotWait> {
        let sql = format!(
            "SELECT pg_current_wal_flush_lsn() WHERE {MAY_WAIT_FOR_STANDBYS} AND pg_blocking_pids({}) <> '{{}}'",
            self.pid
        );
        let server = &self.server;
        let needed = async {
            loop {
                tokio::time::sleep(POLL_INTERVAL).await;
                // No row is an error too. One that matters also ends the snapshot.
                if let Ok(lsn) = async { lsn(&server.connect_for_sql().await?.row(&sql).await?, 0) }.await {
                    return lsn;
                }
            }
        };
        tokio::select! {
            biased;
            ended = &mut self.task => {
                let snapshot = ended.map_err(|error| SqlError::internal(error.to_string()))??;
                Ok(SnapshotWait::Ended(Box::new(snapshot)))
            }
            lsn = needed => Ok(SnapshotWait::NeedsConfirmation(lsn)),
        }
    }
}

/// Marks the temporary slots of the copies that belong to a lasting slot, whose own name may leave no room for more.
fn copy_prefix(slot: &str) -> String {
    format!("{:.19}_", md5_hash(slot.as_bytes(), b"", [0; 4]))
}

fn altered() -> SqlError {
    SqlError::new(SqlState::SERIALIZATION_FAILURE, "the publisher altered a table as its copy began")
}

/// The snapshot has every name that a copy uses.
fn as_altered(error: SqlError) -> SqlError {
    let of_names = [SqlState::UNDEFINED_TABLE, SqlState::UNDEFINED_COLUMN, SqlState::INVALID_SCHEMA_NAME];
    if of_names.contains(&error.state) { altered() } else { error }
}

impl Source {
    /// Ends the copies that earlier holders of this slot have left. The source may not notice for hours that their machine is
    /// gone, and keeps a slot, a snapshot and locks for each.
    pub async fn end_copies(&mut self, slot: &str) -> Result<()> {
        let sql = format!(
            "SELECT pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
             WHERE temporary AND starts_with(slot_name, 'ledgerline_{}') AND usename = session_user",
            copy_prefix(slot)
        );
        self.connection.query(&sql).await.map(drop)
    }

    /// Locks the tables. Returns those that have been truncated or rewritten since the snapshot, to which they look empty.
    pub async fn hold(&mut self, tables: &[PublishedTable]) -> Result<HashSet<u32>> {
        for table in tables {
            let column = table.columns.first().map_or("1".to_owned(), |column| quoted(column));
            // Unlike LOCK TABLE, a query needs the right to read only some columns. It locks the partitions that it may read.
            self.connection.query(&format!("SELECT {column} {} LIMIT 0", table.rows)).await.map_err(as_altered)?;
        }
        self.check_names(tables).await?;
        let trees = partition_trees(tables.iter().map(|table| table.id));
        let sql = format!(
            "WITH RECURSIVE {trees} SELECT root FROM tree JOIN pg_class c ON c.oid = member
             WHERE c.relkind = 'r' AND c.relfilenode IS DISTINCT FROM pg_relation_filenode(member)
             OR member <> root AND root NOT IN (SELECT relid::oid FROM pg_partition_ancestors(member))"
        );
        self.ids(&sql).await
    }

    /// Fails unless the names of these tables and of their columns mean what they mean in the snapshot.
    async fn check_names(&mut self, tables: &[PublishedTable]) -> Result<()> {
        let sql = format!(
            "SELECT attrelid FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace
             WHERE attrelid = ANY ({}) AND attnum > 0 AND NOT attisdropped AND ARRAY[nspname, relname, attname]::text[]
                 IS DISTINCT FROM (pg_identify_object_as_address('pg_class'::regclass, attrelid, attnum)).object_names",
            oid_array(tables.iter().map(|table| table.id))
        );
        if self.ids(&sql).await?.is_empty() { Ok(()) } else { Err(altered()) }
    }

    pub async fn begin_copy(&mut self, table: &PublishedTable) -> Result<()> {
        let columns = table.columns.iter().map(|column| quoted(column)).join(", ");
        let sql = format!("COPY (SELECT {columns} {}) TO STDOUT", table.rows);
        self.connection.begin_copy(&sql).await.map_err(as_altered)
    }

    /// The next row of the copy, in COPY's text format.
    pub async fn copied_row(&mut self, table: &PublishedTable) -> Result<Option<Bytes>> {
        let row = self.connection.copied().await?;
        if row.is_none() {
            self.connection.finish().await?;
            // No lock keeps a schema from being renamed.
            self.check_names(std::slice::from_ref(table)).await?;
        }
        Ok(row)
    }
}
