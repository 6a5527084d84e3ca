//! The questions that are put to the source about its publications and their tables.

use std::collections::HashSet;

use itertools::Itertools;
use model::catalog::{LastTransaction, QualifiedName, SubscribedTable};
use model::{Result, SqlError, SqlState};

use crate::connection::{Row, unexpected};
use crate::source::{Source, literal, number, quoted_name, text};

/// Earlier ones list generated columns that they do not send, also of a replica identity.
const FIRST_TO_SEND_GENERATED_COLUMNS: u32 = 18;

pub struct PublishedTable {
    pub id: u32,
    pub name: QualifiedName,
    pub columns: Vec<String>,
    /// The ids of the publications that have it.
    pub(crate) publications: Vec<u32>,
    /// Whether updates or deletes are published, which name their rows by an identity.
    pub(crate) needs_identity: bool,
    /// The FROM and WHERE clauses that give its published rows.
    pub(crate) rows: String,
}

fn list(names: &[String]) -> String {
    names.iter().map(|name| literal(name)).join(", ")
}

pub(crate) fn oid_array(mut ids: impl Iterator<Item = u32>) -> String {
    format!("'{{{}}}'::oid[]", ids.join(","))
}

/// The WITH query `tree`, which pairs each of some tables with itself and with each of its partitions.
/// Unlike `pg_partition_tree` it takes no locks, and reads the transaction's snapshot.
pub(crate) fn partition_trees(ids: impl Iterator<Item = u32>) -> String {
    format!(
        "tree (root, member) AS (
             SELECT id, id FROM unnest({}) id UNION ALL
             SELECT root, inhrelid FROM tree JOIN pg_inherits ON inhparent = member
             JOIN pg_class c ON c.oid = inhrelid AND c.relispartition)",
        oid_array(ids)
    )
}

impl Source {
    pub(crate) async fn ids(&mut self, sql: &str) -> Result<HashSet<u32>> {
        self.connection.query(sql).await?.iter().map(|row| number(row, 0)).collect()
    }

    pub(crate) async fn missing_publication(&mut self, publications: &[String]) -> Result<Option<String>> {
        let names = list(publications);
        let absent = format!("SELECT unnest(ARRAY[{names}]) EXCEPT SELECT pubname::text FROM pg_publication");
        Ok(self.connection.query(&absent).await?.pop().and_then(|mut row| row.pop()?))
    }

    /// Fails if a publication is missing.
    pub async fn published_tables(&mut self, publications: &[String]) -> Result<Vec<PublishedTable>> {
        if let Some(name) = self.missing_publication(publications).await? {
            let message = format!("publication \"{name}\" does not exist on the publisher");
            return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message));
        }
        let names = list(publications);
        let sends_generated = self.version >= FIRST_TO_SEND_GENERATED_COLUMNS;
        // A row is sent if any publication's filter passes it, and as a row of its topmost published ancestor.
        let sql = format!(
            "WITH published AS (
                 SELECT c.oid, c.relkind, p.*, b.oid::int8 AS pubid, b.pubupdate OR b.pubdelete AS needs_identity
                 FROM pg_publication_tables p JOIN pg_publication b USING (pubname)
                 JOIN pg_namespace n ON n.nspname = p.schemaname
                 JOIN pg_class c ON c.relnamespace = n.oid AND c.relname = p.tablename
                 WHERE p.pubname IN ({names}))
             SELECT p.oid, schemaname, tablename, CASE WHEN relkind = 'p' THEN '' ELSE 'ONLY' END,
                 CASE WHEN bool_or(rowfilter IS NULL) THEN 'true' ELSE string_agg('(' || rowfilter || ')', ' OR ') END,
                 (SELECT json_agg(attname ORDER BY attnum) FROM pg_attribute
                  WHERE attrelid = p.oid AND attnum > 0 AND (attgenerated = '' OR {sends_generated})
                  AND attname = ANY (max(p.attnames))),
                 json_agg(pubid), bool_or(needs_identity)
             FROM published p
             WHERE NOT EXISTS (
                 SELECT FROM pg_partition_ancestors(p.oid) a WHERE a.relid <> p.oid AND a.relid IN (SELECT oid FROM published))
             GROUP BY 1, 2, 3, 4 ORDER BY 1"
        );
        let table = |row: &Row| {
            let name = QualifiedName { schema: text(row, 1)?.to_owned(), name: text(row, 2)?.to_owned() };
            let columns = text(row, 5).map_err(|_| SqlError::unsupported("a published table without columns"))?;
            Ok(PublishedTable {
                id: number(row, 0)?,
                columns: serde_json::from_str(columns).map_err(|_| unexpected())?,
                publications: serde_json::from_str(text(row, 6)?).map_err(|_| unexpected())?,
                needs_identity: text(row, 7)? == "t",
                rows: format!("FROM {} {} WHERE {}", text(row, 3)?, quoted_name(&name), text(row, 4)?),
                name,
            })
        };
        self.connection.query(&sql).await?.iter().map(table).collect()
    }

    /// Fails if the updates and deletes of a table would not say which rows they mean.
    pub(crate) async fn check_identities(&mut self, tables: &[PublishedTable]) -> Result<()> {
        let trees = partition_trees(tables.iter().filter(|it| it.needs_identity).map(|it| it.id));
        let sql = format!(
            "WITH RECURSIVE {trees},
             keys AS (
                 SELECT root, member, attname, attgenerated FROM tree
                 JOIN pg_class c ON c.oid = member AND c.relkind = 'r'
                 JOIN pg_index i ON indrelid = member
                     AND CASE relreplident WHEN 'd' THEN indisprimary AND indimmediate WHEN 'i' THEN indisreplident END
                 JOIN pg_attribute ON attrelid = member AND attnum = ANY (indkey[:indnkeyatts - 1])),
             uses AS (SELECT root, count(*) AS members FROM keys GROUP BY root, attname)
             SELECT root, attname FROM keys WHERE attgenerated <> '' AND {}
             UNION ALL
             SELECT root, NULL FROM (SELECT root, count(DISTINCT member) AS members FROM keys GROUP BY root) keyed
             WHERE (root, members) NOT IN (TABLE uses)
             LIMIT 1",
            self.version < FIRST_TO_SEND_GENERATED_COLUMNS
        );
        let Some(row) = self.connection.query(&sql).await?.pop() else { return Ok(()) };
        let id: u32 = number(&row, 0)?;
        let name = &tables.iter().find(|table| table.id == id).ok_or_else(unexpected)?.name;
        let fault = match text(&row, 1) {
            Ok(column) => format!("whose replica identity has the unpublished generated column \"{column}\""),
            Err(_) => "whose partitions have no column of their replica identities in common".to_owned(),
        };
        Err(SqlError::unsupported(format!("following table \"{}\", {fault},", name.name))
            .table(&name.schema, &name.name)
            .hint("At the publisher, give it or each of its partitions REPLICA IDENTITY FULL."))
    }

    /// A table's partitions, and the tables of which it is a partition, at any depth.
    pub async fn relatives(&mut self, table: u32) -> Result<HashSet<u32>> {
        let trees = partition_trees([table].into_iter());
        let sql = format!(
            "WITH RECURSIVE {trees} SELECT member FROM tree UNION SELECT relid::oid FROM pg_partition_ancestors({table})"
        );
        self.ids(&sql).await
    }

    /// Whether each of these publications has been as it is since before any change that the slot still has.
    pub async fn are_older_than_slot(&mut self, slot: &str, publications: &[String]) -> Result<bool> {
        let sql = format!(
            "SELECT p.oid FROM pg_publication p, pg_replication_slots
             WHERE pubname = ANY (ARRAY[{}]::name[]) AND slot_name = {} AND age(p.xmin) > age(catalog_xmin)",
            list(publications),
            literal(slot)
        );
        Ok(self.ids(&sql).await?.len() == publications.len())
    }

    /// Whether a transaction that was sent may be left out when the slot is read again, though the log still has it.
    ///
    /// PostgreSQL may judge a transaction by a publication that was widened while it was open, or by the one before that,
    /// depending on what it has just decoded. A server that has run ever since the commit has not had its disk put back.
    pub async fn may_not_send_again(
        &mut self,
        slot: &str,
        publications: &[String],
        last: LastTransaction,
    ) -> Result<bool> {
        let sql = format!(
            "SELECT p.oid FROM pg_publication p, pg_replication_slots, LATERAL (
                 SELECT p.xmin UNION ALL SELECT xmin FROM pg_publication_rel WHERE prpubid = p.oid
                 UNION ALL SELECT xmin FROM pg_publication_namespace WHERE pnpubid = p.oid) altered (xid)
             WHERE pubname IN ({}) AND slot_name = {} AND age(altered.xid) <= age(catalog_xmin)
             AND 1e6 * extract(epoch FROM pg_postmaster_start_time()) < {}",
            list(publications),
            literal(slot),
            last.time
        );
        Ok(!self.ids(&sql).await?.is_empty())
    }

    /// Whether these publications can be shown to have had each table for every change that the slot still has.
    ///
    /// The rows of the source's catalog that put it in one must be older than the slot's `catalog_xmin`, so that the source
    /// sees them as of any such change. If no others can give those changes, it is enough that one has had it at each listing.
    pub async fn have_had_throughout(
        &mut self,
        slot: &str,
        publications: &[String],
        tables: &[&SubscribedTable],
        is_only_way: bool,
    ) -> Result<bool> {
        let names = list(publications);
        let named = self.ids(&format!("SELECT oid FROM pg_publication WHERE pubname IN ({names})")).await?;
        let in_doubt =
            tables.iter().filter(|table| !(is_only_way && table.publications.iter().any(|id| named.contains(id))));
        let in_doubt = in_doubt.map(|table| table.source).collect_vec();
        let sql = format!(
            "WITH RECURSIVE slot AS (SELECT age(catalog_xmin) AS horizon FROM pg_replication_slots WHERE slot_name = {}),
             lineage (id, ancestor) AS (
                 SELECT id, id FROM unnest({}) id UNION ALL
                 SELECT id, inhparent FROM lineage, slot, pg_inherits i, pg_class c
                 WHERE inhrelid = ancestor AND c.oid = ancestor AND c.relispartition AND age(i.xmin) > horizon)
             SELECT id FROM lineage, slot, pg_publication p WHERE pubname IN ({names}) AND (
                 puballtables
                 OR EXISTS (SELECT FROM pg_publication_rel r WHERE prpubid = p.oid AND prrelid = ancestor AND age(r.xmin) > horizon)
                 OR EXISTS (
                     SELECT FROM pg_publication_namespace n, pg_depend d
                     WHERE pnpubid = p.oid AND age(n.xmin) > horizon AND age(d.xmin) > horizon
                     AND (classid, objid, refclassid, refobjid) = ('pg_class'::regclass, ancestor, 'pg_namespace'::regclass, pnnspid)))",
            literal(slot),
            oid_array(in_doubt.iter().copied()),
        );
        Ok(self.ids(&sql).await?.len() == in_doubt.len())
    }
}
