//! Constraints. To the standard, NOT NULL is a CHECK like any other.

use model::catalog::{Privileges, Relation};

use super::System;
use crate::pg_catalog::check_clause;
use crate::snapshot::checks;
use crate::{Module, NULL, Snapshot, relation};

pub const MODULE: Module<Snapshot> =
    Module { relations: &[TABLE_CONSTRAINTS, CHECK_CONSTRAINTS, CONSTRAINT_COLUMN_USAGE], functions: &[] };

struct Constraint<'a> {
    table: &'a Relation,
    name: String,
    clause: String,
}

fn constraints<'a>(snapshot: &'a Snapshot, table: &'a Relation) -> impl Iterator<Item = Constraint<'a>> + use<'a> {
    let schema = snapshot.schema_of(table).unwrap_or_default();
    let written = table
        .checks()
        .iter()
        .map(move |check| (check.name.clone(), check_clause(snapshot, table, check, false).unwrap_or_default()));
    let not_null = table.columns().iter().filter(|column| column.not_null).map(move |column| {
        (format!("{schema}_{}_{}_not_null", table.id(), column.number), format!("{} IS NOT NULL", column.name))
    });
    written.chain(not_null).map(move |(name, clause)| Constraint { table, name, clause })
}

const TABLE_CONSTRAINTS: System = relation!(information_schema.table_constraints(13010), |snapshot|
    for constraint in snapshot.relations_with(!Privileges::SELECT).flat_map(|table| constraints(snapshot, table)) => {
        constraint_catalog: Name = &snapshot.asker.database,
        constraint_schema: Name = &constraint.table.name().schema,
        constraint_name: Name = &constraint.name,
        table_catalog: Name = &snapshot.asker.database,
        table_schema: Name = &constraint.table.name().schema,
        table_name: Name = &constraint.table.name().name,
        constraint_type: Varchar(None) = "CHECK",
        is_deferrable: Varchar(None) = "NO",
        initially_deferred: Varchar(None) = "NO",
        enforced: Varchar(None) = "YES",
        nulls_distinct: Varchar(None) = NULL,
    }
);

const CHECK_CONSTRAINTS: System = relation!(information_schema.check_constraints(13011), |snapshot|
    for constraint in snapshot.owned_relations().flat_map(|table| constraints(snapshot, table)) => {
        constraint_catalog: Name = &snapshot.asker.database,
        constraint_schema: Name = &constraint.table.name().schema,
        constraint_name: Name = &constraint.name,
        check_clause: Varchar(None) = &constraint.clause,
    }
);

const CONSTRAINT_COLUMN_USAGE: System = relation!(information_schema.constraint_column_usage(13012), |snapshot|
    for (table, check, column) in checks(snapshot.owned_relations()).flat_map(|(table, check)| {
        let checked = table.columns().iter().filter(|column| check.condition.checks_column(column.number));
        checked.map(move |column| (table, check, column))
    }) => {
        table_catalog: Name = &snapshot.asker.database,
        table_schema: Name = &table.name().schema,
        table_name: Name = &table.name().name,
        column_name: Name = &column.name,
        constraint_catalog: Name = &snapshot.asker.database,
        constraint_schema: Name = &table.name().schema,
        constraint_name: Name = &check.name,
    }
);
