//! The questions that are put to the source about its log and its slots.

use std::time::Duration;

use model::catalog::{Lsn, QualifiedName, SourcePosition};
use model::{Result, SqlError, SqlState};

use crate::connection::{Connection, Row, unexpected};
use crate::identity::Server;

const EVICTION_TRIES: u32 = 50;
const EVICTION_PAUSE: Duration = Duration::from_millis(100);
/// The remedy when changes cannot be had any more.
pub const COPY_AGAIN: &str = "Drop the subscription, truncate its tables, and create it again.";

pub struct Source {
    pub(crate) connection: Connection,
    /// PostgreSQL's major version.
    pub(crate) version: u32,
    /// The process that serves the connection.
    pub(crate) pid: i32,
    pub server: Server,
}

pub struct Slot {
    /// The source may have dropped its log up to here, and will send nothing earlier.
    pub confirmed: Lsn,
    pub is_active: bool,
}

/// Every transaction that had committed by `time` finishes before `lsn`.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    /// By the source's clock, in microseconds since 1970.
    pub time: i64,
    pub lsn: Lsn,
}

pub fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

pub fn quoted_name(name: &QualifiedName) -> String {
    format!("{}.{}", quoted(&name.schema), quoted(&name.name))
}

pub(crate) fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

pub(crate) fn text(row: &Row, column: usize) -> Result<&str> {
    row.get(column).and_then(Option::as_deref).ok_or_else(unexpected)
}

pub(crate) fn number<T: std::str::FromStr>(row: &Row, column: usize) -> Result<T> {
    text(row, column)?.parse().map_err(|_| unexpected())
}

pub(crate) fn lsn(row: &Row, column: usize) -> Result<Lsn> {
    Lsn::parse(text(row, column)?).ok_or_else(unexpected)
}

impl Source {
    pub(crate) async fn row(&mut self, sql: &str) -> Result<Row> {
        self.connection.query(sql).await?.pop().ok_or_else(unexpected)
    }

    /// The end of what the source has flushed.
    pub async fn end_of_log(&mut self) -> Result<SourcePosition> {
        let row = self.row("IDENTIFY_SYSTEM").await?;
        Ok(SourcePosition { system: number(&row, 0)?, timeline: number(&row, 1)?, lsn: lsn(&row, 2)? })
    }

    pub async fn is_standby(&mut self) -> Result<bool> {
        Ok(text(&self.row("SELECT pg_is_in_recovery()").await?, 0)? == "t")
    }

    /// The latest that the source can vouch for. A standby knows only of the last commit that it has replayed, if any.
    pub async fn latest_moment(&mut self) -> Result<Option<Moment>> {
        let sql = "SELECT (1e6 * extract(epoch FROM
                       CASE WHEN is_standby THEN pg_last_xact_replay_timestamp() ELSE statement_timestamp() END))::int8,
                       CASE WHEN is_standby THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END
                   FROM pg_is_in_recovery() is_standby";
        let row = self.row(sql).await?;
        let lsn = lsn(&row, 1)?;
        Ok(number(&row, 0).ok().map(|time| Moment { time, lsn }))
    }

    /// `None` if this database has no such slot of `pgoutput`, or the source has given up its log.
    pub async fn slot(&mut self, name: &str) -> Result<Option<Slot>> {
        let sql = format!(
            "SELECT confirmed_flush_lsn, active FROM pg_replication_slots WHERE slot_name = {} AND plugin = 'pgoutput'
             AND database = current_database() AND wal_status <> 'lost' AND confirmed_flush_lsn IS NOT NULL",
            literal(name)
        );
        let slot = |row| Ok(Slot { confirmed: lsn(&row, 0)?, is_active: text(&row, 1)? == "t" });
        self.connection.query(&sql).await?.pop().map(slot).transpose()
    }

    /// Fails unless a new slot could have this name.
    pub(crate) async fn check_slot_name(&mut self, name: &str) -> Result<()> {
        let is_allowed = |byte: u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_');
        if name.is_empty() || name.len() > model::MAX_NAME_BYTES || !name.bytes().all(is_allowed) {
            return Err(SqlError::new(
                SqlState::INVALID_NAME,
                format!("replication slot name \"{name}\" is not valid"),
            )
            .hint("Give a slot_name of up to 63 lower case letters, numbers and underscores."));
        }
        let taken = format!("SELECT 1 FROM pg_replication_slots WHERE slot_name = {}", literal(name));
        if self.connection.query(&taken).await?.is_empty() {
            return Ok(());
        }
        Err(SqlError::new(SqlState::DUPLICATE_OBJECT, format!("replication slot \"{name}\" already exists")).hint(
            format!("Give another slot_name, or run pg_drop_replication_slot('{name}') there if nobody needs it."),
        ))
    }

    /// It waits for the source's open writes. Returns the slot's name, and the position from which it has changes.
    pub(crate) async fn create_temporary_slot(&mut self, prefix: &str, snapshot: &str) -> Result<(String, Lsn)> {
        let name = format!("ledgerline_{prefix}{:x}", rand::random::<u64>());
        let sql = format!("CREATE_REPLICATION_SLOT {name} TEMPORARY LOGICAL pgoutput (SNAPSHOT '{snapshot}')");
        Ok((name, lsn(&self.row(&sql).await?, 1)?))
    }

    /// Fails unless the source has room for one more slot.
    pub(crate) async fn check_has_free_slot(&mut self) -> Result<()> {
        let sql = "SELECT count(*) < current_setting('max_replication_slots')::int FROM pg_replication_slots";
        if text(&self.row(sql).await?, 0)? == "t" {
            return Ok(());
        }
        Err(SqlError::new(SqlState::CONFIGURATION_LIMIT_EXCEEDED, "all replication slots are in use")
            .hint("A subscription needs two while it begins. Raise max_replication_slots at the publisher."))
    }

    /// Makes a lasting slot that stands where another does.
    pub(crate) async fn copy_slot(&mut self, from: &str, to: &str) -> Result<()> {
        let sql = format!("SELECT pg_copy_logical_replication_slot({}, {}, false)", literal(from), literal(to));
        self.connection.query(&sql).await.map(drop)
    }

    /// Waits for the open writes. Every transaction that finishes after the position returned has begun after this call.
    pub(crate) async fn await_open_writes(&mut self) -> Result<Lsn> {
        let (slot, lsn) = self.create_temporary_slot("", "nothing").await?;
        self.connection.query(&format!("DROP_REPLICATION_SLOT {slot}")).await.map(|_| lsn)
    }

    /// Ends each connection that uses the slot, until it can be dropped. Returns whether there was such a slot.
    pub(crate) async fn drop_slot(&mut self, name: &str) -> Result<bool> {
        let evict = format!(
            "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots
             WHERE slot_name = {} AND database = current_database()",
            literal(name)
        );
        let mut tries = 0;
        while let Some(evicted) = self.connection.query(&evict).await?.pop() {
            tries += 1;
            if evicted == [None] || tries >= EVICTION_TRIES {
                match self.connection.query(&format!("DROP_REPLICATION_SLOT {}", quoted(name))).await {
                    // A worker that was connecting has taken it meanwhile.
                    Err(error) if error.state == SqlState::OBJECT_IN_USE && tries < EVICTION_TRIES => {
                        self.connection.finish().await?;
                    }
                    dropped => return dropped.map(|_| true),
                }
            }
            tokio::time::sleep(EVICTION_PAUSE).await;
        }
        Ok(false)
    }
}
