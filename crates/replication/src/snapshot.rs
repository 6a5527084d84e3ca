//! Reads tables as the source had them at one position of its log.
//!
//! A snapshot has the rows of its moment, but PostgreSQL finds names, partitions and files by its latest catalog. The
//! tables cannot be locked first: making the snapshot waits for transactions that might wait for those locks.
//!
//! Invariant: a copy that succeeds has read the table, the columns and the files that the snapshot knew.

use std::collections::HashSet;

use bytes::Bytes;
use itertools::Itertools;
use model::catalog::Lsn;
use model::{Result, SqlError, SqlState};

use crate::publications::{PublishedTable, oid_array, partition_trees};
use crate::source::{Source, quoted};

fn altered() -> SqlError {
    SqlError::new(SqlState::SERIALIZATION_FAILURE, "the publisher altered a table as its copy began")
}

/// The snapshot has every name that a copy uses.
fn as_altered(error: SqlError) -> SqlError {
    let of_names = [SqlState::UNDEFINED_TABLE, SqlState::UNDEFINED_COLUMN, SqlState::INVALID_SCHEMA_NAME];
    if of_names.contains(&error.state) { altered() } else { error }
}

impl Source {
    /// Begins a transaction that sees just those that finished before the position which is returned.
    pub async fn take_snapshot(&mut self) -> Result<Lsn> {
        self.connection.query("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
        Ok(self.create_temporary_slot("use").await?.1)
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
