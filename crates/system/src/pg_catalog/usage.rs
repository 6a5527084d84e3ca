//! PostgreSQL's statistics on how each object is used. Tools join to these views, and learn a table's size from them.
//!
//! Only rows are counted. Every other figure is NULL, which says that it is not known.

use model::catalog::Relation;

use crate::relation::empty_relations;
use crate::{Module, NULL, Snapshot, relation};

/// Declares each view twice. The system has no tables of its own, so all objects are the users'.
macro_rules! for_all_and_users {
    ($($all:ident($all_oid:literal), $users:ident($users_oid:literal): ($($definition:tt)+))+) => {
        &[$(
            relation!(pg_catalog.$all($all_oid), $($definition)+),
            relation!(pg_catalog.$users($users_oid), $($definition)+),
        )+]
    };
}

pub const MODULE: Module<Snapshot> = Module {
    relations: for_all_and_users! {
        pg_stat_all_tables(12139), pg_stat_user_tables(12157): (|snapshot| for table in tables(snapshot) => {
            relid: Oid = table.id(),
            schemaname: Name = &table.name().schema,
            relname: Name = &table.name().name,
            seq_scan: Int8 = NULL,
            seq_tup_read: Int8 = NULL,
            idx_scan: Int8 = NULL,
            idx_tup_fetch: Int8 = NULL,
            n_tup_ins: Int8 = NULL,
            n_tup_upd: Int8 = NULL,
            n_tup_del: Int8 = NULL,
            n_tup_hot_upd: Int8 = NULL,
            n_live_tup: Int8 = snapshot.extent(table.id()).map(|extent| extent.rows),
            n_dead_tup: Int8 = snapshot.extent(table.id()).map(|extent| extent.deleted_rows),
            n_mod_since_analyze: Int8 = NULL,
            n_ins_since_vacuum: Int8 = NULL,
            last_vacuum: TimestampTz = NULL,
            last_autovacuum: TimestampTz = NULL,
            last_analyze: TimestampTz = NULL,
            last_autoanalyze: TimestampTz = NULL,
            vacuum_count: Int8 = NULL,
            autovacuum_count: Int8 = NULL,
            analyze_count: Int8 = NULL,
            autoanalyze_count: Int8 = NULL,
        })
        pg_statio_all_tables(12166), pg_statio_user_tables(12175): (|snapshot| for table in tables(snapshot) => {
            relid: Oid = table.id(),
            schemaname: Name = &table.name().schema,
            relname: Name = &table.name().name,
            heap_blks_read: Int8 = NULL,
            heap_blks_hit: Int8 = NULL,
            idx_blks_read: Int8 = NULL,
            idx_blks_hit: Int8 = NULL,
            toast_blks_read: Int8 = NULL,
            toast_blks_hit: Int8 = NULL,
            tidx_blks_read: Int8 = NULL,
            tidx_blks_hit: Int8 = NULL,
        })
        pg_stat_all_indexes(12400), pg_stat_user_indexes(12401): (|snapshot| for (table, index) in snapshot.indexes() => {
            relid: Oid = table.id(),
            indexrelid: Oid = index.id,
            schemaname: Name = &table.name().schema,
            relname: Name = &table.name().name,
            indexrelname: Name = &index.name,
            idx_scan: Int8 = NULL,
            idx_tup_read: Int8 = NULL,
            idx_tup_fetch: Int8 = NULL,
        })
        pg_statio_all_indexes(12402), pg_statio_user_indexes(12403): (|snapshot| for (table, index) in snapshot.indexes() => {
            relid: Oid = table.id(),
            indexrelid: Oid = index.id,
            schemaname: Name = &table.name().schema,
            relname: Name = &table.name().name,
            indexrelname: Name = &index.name,
            idx_blks_read: Int8 = NULL,
            idx_blks_hit: Int8 = NULL,
        })
        pg_statio_all_sequences(12404), pg_statio_user_sequences(12405): (|snapshot|
            for sequence in snapshot.catalog.relations().filter(|it| it.as_sequence().is_some()) => {
                relid: Oid = sequence.id(),
                schemaname: Name = &sequence.name().schema,
                relname: Name = &sequence.name().name,
                blks_read: Int8 = NULL,
                blks_hit: Int8 = NULL,
            }
        )
    },
    functions: &[],
};

/// No calls of functions are counted, and no conflicts with recovery.
pub const UNTRACKED: Module<Snapshot> = Module {
    relations: empty_relations! {
        pg_catalog.pg_stat_user_functions(12406) {
            funcid: Oid, schemaname: Name, funcname: Name, calls: Int8, total_time: Float8, self_time: Float8,
        }
        pg_catalog.pg_stat_database_conflicts(12407) {
            datid: Oid, datname: Name, confl_tablespace: Int8, confl_lock: Int8, confl_snapshot: Int8,
            confl_bufferpin: Int8, confl_deadlock: Int8,
        }
    },
    functions: &[],
};

fn tables(snapshot: &Snapshot) -> impl Iterator<Item = &Relation> {
    snapshot.catalog.relations().filter(|relation| relation.as_table().is_some())
}
