//! Shows that a connection has reached the source, and not another server that its address has come to lead to.
//!
//! Table ids, slots and positions mean something only in one database of one history. A first connection is therefore checked
//! against the subscription's position, and each further one must reach the very [`Server`] that the first did.
//!
//! Invariant: a [`Source`] is made only here, and is checked before anybody else can ask it anything.

use std::sync::Arc;

use memory::Account;
use model::catalog::{SourcePosition, SubscribedTable, Subscription};
use model::{Result, SqlError, SqlState};

use crate::connection::{Connection, lost};
use crate::publications::oid_array;
use crate::source::{COPY_AGAIN, Source, literal, number, quoted_name, text};

/// Earlier ones have no column lists or row filters in `pg_publication_tables`.
const OLDEST_SOURCE: u32 = 15;
const FIRST_WITH_TRANSACTION_TIMEOUT: u32 = 17;
/// The message of a subscription that has found other transactions in the log than it has applied.
pub const DIVERGED: &str = "the publisher's log no longer has what was applied";

/// One run of the source, from its start to its shutdown.
#[derive(Clone)]
pub struct Server {
    subscription: Arc<Subscription>,
    pub(crate) memory: Account,
    /// To the microsecond, which tells it even from its standbys and from copies of its disk.
    started: String,
}

impl Server {
    /// Another connection that takes the commands of replication as well as SQL.
    pub async fn connect(&self) -> Result<Source> {
        self.open(true).await
    }

    /// Another connection that takes only SQL, and none of the source's few `max_wal_senders`.
    pub async fn connect_for_sql(&self) -> Result<Source> {
        self.open(false).await
    }

    async fn open(&self, is_walsender: bool) -> Result<Source> {
        let source = open_unchecked(self.subscription.clone(), is_walsender, &self.memory).await?;
        if source.server.started == self.started {
            return Ok(source);
        }
        Err(lost("it has restarted, or its address now leads to another server"))
    }
}

async fn open_unchecked(subscription: Arc<Subscription>, is_walsender: bool, memory: &Account) -> Result<Source> {
    let connection = Connection::open(&subscription.connection, &subscription.name, is_walsender, memory).await?;
    let server = Server { subscription, memory: memory.clone(), started: String::new() };
    let mut source = Source { connection, version: 0, pid: 0, server };
    let row = source.row("SELECT current_setting('server_version_num'), pg_backend_pid(), pg_postmaster_start_time()");
    let row = row.await?;
    source.version = number::<u32>(&row, 0)? / 10_000;
    source.pid = number(&row, 1)?;
    source.server.started = text(&row, 2)?.to_owned();
    if source.version < OLDEST_SOURCE {
        return Err(SqlError::unsupported(format!("a publisher older than PostgreSQL {OLDEST_SOURCE}")));
    }
    if source.version >= FIRST_WITH_TRANSACTION_TIMEOUT {
        source.connection.query("SET transaction_timeout = 0").await?;
    }
    Ok(source)
}

fn elsewhere(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .hint(format!("Point the subscription at the former server and database. If that is gone: {COPY_AGAIN}"))
}

fn another_server() -> SqlError {
    elsewhere("the publisher is another server than before, or has been restored or promoted")
}

impl Source {
    /// A connection that takes the commands of replication as well as SQL. Fails unless `position` is in its log.
    pub async fn connect(
        subscription: &Subscription,
        position: Option<SourcePosition>,
        memory: &Account,
    ) -> Result<Source> {
        match Source::connect_on_any_timeline(subscription, position, memory).await? {
            (source, true) => Ok(source),
            (_, false) => Err(another_server()),
        }
    }

    /// Also takes a server that was restored or promoted from the source. Returns whether it is on the position's timeline.
    pub(crate) async fn connect_on_any_timeline(
        subscription: &Subscription,
        position: Option<SourcePosition>,
        memory: &Account,
    ) -> Result<(Source, bool)> {
        let mut source = open_unchecked(Arc::new(subscription.clone()), true, memory).await?;
        let Some(position) = position else { return Ok((source, true)) };
        let end = source.end_of_log().await?;
        if end.system != position.system {
            return Err(another_server());
        }
        if let Some(slot) = &subscription.slot {
            let sql = format!(
                "SELECT FROM pg_replication_slots WHERE slot_name = {} AND database <> current_database()",
                literal(slot)
            );
            if !source.connection.query(&sql).await?.is_empty() {
                return Err(elsewhere(format!("replication slot \"{slot}\" is in another database of the publisher")));
            }
        }
        Ok((source, end.timeline == position.timeline))
    }

    /// A connection whose tables and positions may be stored beside those that the subscription has.
    ///
    /// A copy of the source's disk has its identifier and its timeline, so this also wants the slot and the log up to the position.
    pub(crate) async fn connect_for_listing(
        subscription: &Subscription,
        position: Option<SourcePosition>,
        memory: &Account,
    ) -> Result<Source> {
        let mut source = Source::connect(subscription, position, memory).await?;
        let Some(position) = position else { return Ok(source) };
        let Some(slot) = &subscription.slot else {
            let message = "without a slot, the publisher cannot be told from another";
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).hint("Set slot_name first."));
        };
        if source.slot(slot).await?.is_none() {
            return Err(elsewhere(format!(
                "the publisher has no replication slot \"{slot}\", or has given up its log"
            )));
        }
        let end = source.end_of_log().await?.lsn;
        if end < position.lsn {
            return Err(elsewhere(format!(
                "the publisher's log ends at {end}, and the tables here are at {}",
                position.lsn
            )));
        }
        Ok(source)
    }

    /// Fails unless each table has the id and the name that were listed. Without a position nothing else tells who listed them.
    pub async fn check_has_listed(&mut self, tables: &[SubscribedTable]) -> Result<()> {
        let sql = format!(
            "SELECT c.oid, nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ANY ({})",
            oid_array(tables.iter().map(|table| table.source))
        );
        let found = std::collections::HashSet::<_>::from_iter(self.connection.query(&sql).await?);
        for SubscribedTable { source, name, .. } in tables {
            if !found.contains(&[source.to_string(), name.schema.clone(), name.name.clone()].map(Some)[..]) {
                let message = format!("the publisher's table {} is not the one that was listed", quoted_name(name));
                return Err(SqlError::new(SqlState::UNDEFINED_TABLE, message)
                    .table(&name.schema, &name.name)
                    .hint("Run ALTER SUBSCRIPTION ... REFRESH PUBLICATION."));
            }
        }
        Ok(())
    }
}
