//! The questions that are put to the source about its log, slots and publications, and the snapshot for a copy.

use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use memory::Account;
use model::catalog::{Lsn, QualifiedName, SourcePosition, Subscription};
use model::{Result, SqlError, SqlState};

use crate::connection::{Connection, Row, unexpected};

/// Earlier ones have no column lists or row filters in `pg_publication_tables`.
const OLDEST_SOURCE: u32 = 15;
const EVICTION_TRIES: u32 = 50;
const EVICTION_PAUSE: Duration = Duration::from_millis(100);

pub struct Source {
    pub(crate) connection: Connection,
}

pub struct Slot {
    /// The source may have dropped its log up to here, and will send nothing earlier.
    pub confirmed: Lsn,
    pub is_active: bool,
}

pub struct PublishedTable {
    pub id: u32,
    pub name: QualifiedName,
    pub columns: Vec<String>,
    /// The FROM and WHERE clauses that give its published rows.
    rows: String,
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

fn text(row: &Row, column: usize) -> Result<&str> {
    row.get(column).and_then(Option::as_deref).ok_or_else(unexpected)
}

fn number<T: std::str::FromStr>(row: &Row, column: usize) -> Result<T> {
    text(row, column)?.parse().map_err(|_| unexpected())
}

fn lsn(row: &Row, column: usize) -> Result<Lsn> {
    Lsn::parse(text(row, column)?).ok_or_else(unexpected)
}

impl Source {
    /// A connection that takes the commands of replication as well as SQL.
    pub async fn connect(subscription: &Subscription, memory: &Account) -> Result<Source> {
        let connection = Connection::open(&subscription.connection, &subscription.name, true, memory).await?;
        let mut source = Source { connection };
        if number::<u32>(&source.row("SHOW server_version_num").await?, 0)? < OLDEST_SOURCE * 10_000 {
            return Err(SqlError::unsupported(format!("a publisher older than PostgreSQL {OLDEST_SOURCE}")));
        }
        Ok(source)
    }

    /// A connection that takes only SQL, and none of the source's few `max_wal_senders`.
    pub async fn connect_for_sql(subscription: &Subscription, memory: &Account) -> Result<Source> {
        Ok(Source { connection: Connection::open(&subscription.connection, &subscription.name, false, memory).await? })
    }

    async fn row(&mut self, sql: &str) -> Result<Row> {
        self.connection.query(sql).await?.pop().ok_or_else(unexpected)
    }

    /// The end of what the source has flushed.
    pub async fn end_of_log(&mut self) -> Result<SourcePosition> {
        let row = self.row("IDENTIFY_SYSTEM").await?;
        Ok(SourcePosition { system: number(&row, 0)?, timeline: number(&row, 1)?, lsn: lsn(&row, 2)? })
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
    pub(crate) async fn create_temporary_slot(&mut self, snapshot: &str) -> Result<(String, Lsn)> {
        let name = format!("ledgerline_{:x}", rand::random::<u64>());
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

    /// Ends the connection that is using the slot, if any. Returns whether there was such a slot.
    pub(crate) async fn drop_slot(&mut self, name: &str) -> Result<bool> {
        let slot =
            format!("FROM pg_replication_slots WHERE slot_name = {} AND database = current_database()", literal(name));
        for _ in 0..EVICTION_TRIES {
            let evicted = self.connection.query(&format!("SELECT pg_terminate_backend(active_pid) {slot}")).await?;
            match evicted.first().and_then(|row| row.first()) {
                None => return Ok(false),
                Some(None) => break,
                Some(Some(_)) => tokio::time::sleep(EVICTION_PAUSE).await,
            }
        }
        self.connection.query(&format!("DROP_REPLICATION_SLOT {}", quoted(name))).await.map(|_| true)
    }

    /// Fails if a publication is missing.
    pub async fn published_tables(&mut self, publications: &[String]) -> Result<Vec<PublishedTable>> {
        let names = publications.iter().map(|name| literal(name)).join(", ");
        let absent = format!("SELECT unnest(ARRAY[{names}]) EXCEPT SELECT pubname::text FROM pg_publication");
        if let Some(row) = self.connection.query(&absent).await?.pop() {
            let message = format!("publication \"{}\" does not exist on the publisher", text(&row, 0)?);
            return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message));
        }
        // A row is sent if any publication's filter passes it, and as a row of its topmost published ancestor.
        let sql = format!(
            "WITH published AS (
                 SELECT c.oid, c.relkind, p.* FROM pg_publication_tables p
                 JOIN pg_namespace n ON n.nspname = p.schemaname
                 JOIN pg_class c ON c.relnamespace = n.oid AND c.relname = p.tablename
                 WHERE p.pubname IN ({names}))
             SELECT p.oid, schemaname, tablename, CASE WHEN relkind = 'p' THEN '' ELSE 'ONLY' END,
                 CASE WHEN bool_or(rowfilter IS NULL) THEN 'true' ELSE string_agg('(' || rowfilter || ')', ' OR ') END,
                 (SELECT json_agg(attname ORDER BY attnum) FROM pg_attribute
                  WHERE attrelid = p.oid AND attnum > 0 AND attgenerated = '' AND attname = ANY (max(p.attnames)))
             FROM published p
             WHERE NOT EXISTS (
                 SELECT FROM pg_partition_ancestors(p.oid) a WHERE a.relid <> p.oid AND a.relid IN (SELECT oid FROM published))
             GROUP BY 1, 2, 3, 4 ORDER BY 1"
        );
        let table = |row: &Row| {
            let name = QualifiedName { schema: text(row, 1)?.to_owned(), name: text(row, 2)?.to_owned() };
            let rows = format!("FROM {} {} WHERE {}", text(row, 3)?, quoted_name(&name), text(row, 4)?);
            let columns = text(row, 5).map_err(|_| SqlError::unsupported("a published table without columns"))?;
            let columns = serde_json::from_str(columns).map_err(|_| unexpected())?;
            Ok(PublishedTable { id: number(row, 0)?, name, columns, rows })
        };
        self.connection.query(&sql).await?.iter().map(table).collect()
    }

    /// Begins a transaction that sees just those that finished before the position which is returned.
    pub async fn take_snapshot(&mut self) -> Result<Lsn> {
        self.connection.query("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
        Ok(self.create_temporary_slot("use").await?.1)
    }

    /// A table that is truncated or rewritten looks empty to an older snapshot. This keeps that from happening to these.
    pub async fn hold(&mut self, tables: &[PublishedTable]) -> Result<()> {
        for table in tables {
            let column = table.columns.first().map_or("1".to_owned(), |column| quoted(column));
            // Unlike LOCK TABLE, a query needs the right to read only some columns.
            self.connection.query(&format!("SELECT {column} {} LIMIT 0", table.rows)).await?;
        }
        let sql = format!(
            "SELECT c.oid FROM unnest('{{{}}}'::oid[]) t LEFT JOIN LATERAL pg_partition_tree(t) part ON true
             JOIN pg_class c ON c.oid = coalesce(part.relid, t)
             WHERE c.relkind = 'r' AND c.relfilenode IS DISTINCT FROM pg_relation_filenode(c.oid)",
            tables.iter().map(|table| table.id).join(",")
        );
        if self.connection.query(&sql).await?.is_empty() {
            return Ok(());
        }
        Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, "the publisher rewrote a table as its copy began"))
    }

    pub async fn begin_copy(&mut self, table: &PublishedTable) -> Result<()> {
        let columns = table.columns.iter().map(|column| quoted(column)).join(", ");
        self.connection.begin_copy(&format!("COPY (SELECT {columns} {}) TO STDOUT", table.rows)).await
    }

    /// The next row of the copy, in COPY's text format.
    pub async fn copied_row(&mut self) -> Result<Option<Bytes>> {
        match self.connection.copied().await? {
            None => self.connection.end_copy().await.map(|()| None),
            row => Ok(row),
        }
    }
}
