//! How large tables are, and how evenly they are spread.
//!
//! A size is that of the files which the statement's snapshot sees, on the primaries. The mirrors hold as much again.
//! As in PostgreSQL anyone may know it, but only those who may read a table are told of its rows.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::Duration;

use expr::system::Pending;
use model::catalog::{Catalog, Distribution, Privileges, Table};
use model::{ObjectId, Registry, Result, RoleId, SqlError, SqlState, Type, Value};
use monitor::TableSize;
use system::{Args, Extent, Extents, Function, IntoValue, Measure, Module, function, relation};

use super::{LISTING, Live, Watcher, skew};

/// `pg_class` and the metrics can be read while a segment is down. After so long, they say that the sizes are unknown.
const CATALOG_TIMEOUT: Duration = Duration::from_secs(2);
const LARGEST_TABLES: usize = 20;
const RELATION: &[Type] = &[Type::Reg(Registry::Class)];

pub(crate) const SIZES: Module<Live> = Module {
    relations: &[
        relation!(pg_catalog.gp_table_size(12230), |live| for (table, size) in live.watcher.tables().await? => {
            relid: Oid = table.id,
            schemaname: Name = &table.name.schema,
            relname: Name = &table.name.name,
            rows: Int8 = size.total.rows / copies_of(table),
            deleted_rows: Int8 = size.total.deleted_rows / copies_of(table),
            bytes: Int8 = size.total.bytes,
            files: Int8 = size.total.files,
            min_rows: Int8 = size.fewest_rows,
            max_rows: Int8 = size.most_rows.map(|(rows, _)| rows),
            max_segment: Int4 = size.most_rows.map(|(_, segment)| segment.0),
            skew: Float8 = size.most_rows.and_then(|(most, _)| skew(most, size.total.rows, table.segments)),
        }),
        relation!(pg_catalog.gp_largest_tables(12624), |live| for (table, size) in live.watcher.largest_tables().await => {
            relid: Oid = table.id,
            schemaname: Name = &table.name.schema,
            relname: Name = &table.name.name,
            bytes: Int8 = size.total.bytes,
        }),
    ],
    // There are no indexes and no TOAST, so these are all one.
    functions: &[
        of_relation("pg_relation_size"),
        function("pg_relation_size", &[Type::Reg(Registry::Class), Type::Text], Type::Int8, fork_size)
            .prepared_by(measure),
        of_relation("pg_table_size"),
        of_relation("pg_total_relation_size"),
        function("pg_indexes_size", RELATION, Type::Int8, indexes_size),
        function("pg_database_size", &[Type::Name], Type::Int8, database_size).prepared_by(measure),
        function("pg_database_size", &[Type::Oid], Type::Int8, database_size).prepared_by(measure),
        function("pg_tablespace_size", &[Type::Oid], Type::Int8, tablespace_size).prepared_by(measure),
    ],
};

const fn of_relation(name: &'static str) -> Function<Live> {
    function(name, RELATION, Type::Int8, relation_size).prepared_by(measure)
}

fn measure(live: &Live) -> Pending<'_, ()> {
    Box::pin(async { live.watcher.sizes().await.map(drop) })
}

/// NULL if there is no such relation. Views and the system's relations store nothing.
fn relation_size(live: &Live, args: Args) -> Result<Value> {
    // As in PostgreSQL, the bytes of a partitioned table are its partitions', so that a sum counts them once.
    let id = args.object(0);
    // The sizes are those of every database's tables, and the catalog has only this one's.
    let has_files =
        live.watcher.view.catalog.root_table(id).is_some_and(|it| it.id != id || !it.partitioning.is_declared());
    match live.watcher.sizes.get().and_then(|sizes| sizes.get(&id)).filter(|_| has_files) {
        Some(size) => Ok(size.total.bytes.into_value()),
        None => Ok(zero_if_exists(live, id)),
    }
}

fn indexes_size(live: &Live, args: Args) -> Result<Value> {
    Ok(zero_if_exists(live, args.object(0)))
}

fn zero_if_exists(live: &Live, relation: ObjectId) -> Value {
    let exists = live.watcher.view.catalog.get(relation).is_some() || LISTING.has_relation(relation);
    exists.then_some(0).into_value()
}

/// PostgreSQL keeps a table's rows in its main fork. Ledgerline has nothing like the others.
fn fork_size(live: &Live, args: Args) -> Result<Value> {
    let size = relation_size(live, args)?;
    match args.text(1) {
        "main" => Ok(size),
        "fsm" | "vm" | "init" => Ok(size.as_int().map(|_| 0).into_value()),
        _ => Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "invalid fork name")),
    }
}

fn database_size(live: &Live, args: Args) -> Result<Value> {
    let Watcher { view, role, .. } = &live.watcher;
    let database = match &args.values[0] {
        // Every PostgreSQL has the templates, so whoever asks for them is not at fault.
        Value::Text(name) if matches!(name.as_str(), "template0" | "template1") => None,
        Value::Text(name) => Some(view.catalog.database_named(name)?),
        _ => view.catalog.database(args.object(0)),
    };
    let database = database.ok_or_else(|| SqlError::unsupported("the size of a database that is not listed"))?;
    let catalog = view.catalog.within(database.id);
    if !catalog.privileges(*role, database.id).contains(Privileges::CONNECT)
        && !catalog.roles().has_privileges_of(*role, RoleId::READ_ALL_STATS)
    {
        return Err(SqlError::denied(format!("permission denied for database {}", database.name)));
    }
    total_size(live, &catalog)
}

fn tablespace_size(live: &Live, args: Args) -> Result<Value> {
    const PG_DEFAULT: ObjectId = ObjectId(1663);
    if args.object(0) == PG_DEFAULT {
        total_size(live, &live.watcher.view.catalog.of_all_databases())
    } else {
        Ok(Value::Null)
    }
}

fn total_size(live: &Live, catalog: &Catalog) -> Result<Value> {
    let total = |sizes: &HashMap<_, TableSize>| {
        catalog.tables().filter_map(|table| Some(sizes.get(&table.id)?.total.bytes)).sum::<u64>()
    };
    Ok(live.watcher.sizes.get().map(total).into_value())
}

impl Measure for Live {
    fn extents(&self) -> Pending<'_, Extents> {
        let extent = |(table, TableSize { total, .. }): (&Table, TableSize)| {
            let [rows, deleted_rows] = [total.rows, total.deleted_rows].map(|rows| rows / copies_of(table));
            (table.id, Extent { rows, deleted_rows, bytes: total.bytes })
        };
        Box::pin(async move { Ok(self.watcher.tables_if_known().await.into_iter().map(extent).collect()) })
    }
}

impl Watcher {
    async fn sizes(&self) -> Result<&HashMap<ObjectId, TableSize>> {
        self.sizes.get_or_try_init(|| self.monitor.measure(&self.view)).await
    }

    async fn tables_if_known(&self) -> Vec<(&Table, TableSize)> {
        tokio::time::timeout(CATALOG_TIMEOUT, self.tables()).await.ok().and_then(Result::ok).unwrap_or_default()
    }

    async fn largest_tables(&self) -> Vec<(&Table, TableSize)> {
        let mut tables = self.tables_if_known().await;
        tables.sort_by_key(|(_, size)| Reverse(size.total.bytes));
        tables.truncate(LARGEST_TABLES);
        tables
    }

    async fn tables(&self) -> Result<Vec<(&Table, TableSize)>> {
        let sizes = self.sizes().await?;
        let catalog = &self.view.catalog;
        let reads_all_stats = catalog.roles().has_privileges_of(self.role, RoleId::READ_ALL_STATS);
        let may_see = |table: &&Table| reads_all_stats || self.view.may_read(self.role, table.id);
        let tables = catalog.tables().map(|table| &**table).filter(may_see);
        Ok(tables.filter_map(|table| Some((table, *sizes.get(&table.id)?))).collect())
    }
}

/// How many segments hold each row.
fn copies_of(table: &Table) -> u64 {
    if table.distribution == Distribution::Replicated { table.segments.into() } else { 1 }
}
