//! Constraints. To the standard, NOT NULL is a CHECK like any other. `enforced` tells a key from a hint.

use std::collections::BTreeSet;

use model::ColumnNumber;
use model::catalog::{Constraint, ForeignKey, KeyKind, Privileges, Relation, TableColumn, Timing};

use super::{System, yes_or_no};
use crate::pg_catalog::{check_clause, domain_check_clause, is_enforced, referenced_key};
use crate::snapshot::constraints;
use crate::{Module, Snapshot, relation};

pub const MODULE: Module<Snapshot> = Module {
    relations: &[
        TABLE_CONSTRAINTS,
        CHECK_CONSTRAINTS,
        CONSTRAINT_COLUMN_USAGE,
        CONSTRAINT_TABLE_USAGE,
        KEY_COLUMN_USAGE,
        REFERENTIAL_CONSTRAINTS,
    ],
    functions: &[],
};

struct Listed<'a> {
    table: &'a Relation,
    name: String,
    /// None for NOT NULL.
    constraint: Option<Constraint<'a>>,
    /// Only a check has one.
    clause: Option<String>,
}

impl Listed<'_> {
    fn timing(&self) -> Timing {
        self.constraint.map_or(Timing::Immediate, Constraint::timing)
    }
}

fn listed<'a>(snapshot: &'a Snapshot, table: &'a Relation) -> impl Iterator<Item = Listed<'a>> + use<'a> {
    let schema = snapshot.schema_of(table).unwrap_or_default();
    let written = table.constraints().map(move |constraint| {
        let clause =
            if let Constraint::Check(check) = constraint { check_clause(snapshot, table, check, false) } else { None };
        Listed { table, name: constraint.name().to_owned(), constraint: Some(constraint), clause }
    });
    let not_null =
        crate::snapshot::columns([table].into_iter()).filter(|(_, column)| column.not_null).map(move |(_, column)| {
            let name = format!("{schema}_{}_{}_not_null", table.id(), column.number);
            Listed { table, name, constraint: None, clause: Some(format!("{} IS NOT NULL", column.name)) }
        });
    written.chain(not_null)
}

const TABLE_CONSTRAINTS: System = relation!(information_schema.table_constraints(13010), |snapshot|
    for listed in snapshot.relations_with(!Privileges::SELECT).flat_map(|table| listed(snapshot, table)) => {
        constraint_catalog: Name = &snapshot.asker.database,
        constraint_schema: Name = &listed.table.name().schema,
        constraint_name: Name = &listed.name,
        table_catalog: Name = &snapshot.asker.database,
        table_schema: Name = &listed.table.name().schema,
        table_name: Name = &listed.table.name().name,
        constraint_type: Varchar(None) = match listed.constraint {
            Some(Constraint::Key(_, key)) if key.kind == KeyKind::Primary => "PRIMARY KEY",
            Some(Constraint::Key(..)) => "UNIQUE",
            Some(Constraint::Foreign(_)) => "FOREIGN KEY",
            _ => "CHECK",
        },
        is_deferrable: Varchar(None) = yes_or_no(listed.timing() != Timing::Immediate),
        initially_deferred: Varchar(None) = yes_or_no(listed.timing() == Timing::Deferred),
        enforced: Varchar(None) = yes_or_no(listed.constraint.is_none_or(|it| is_enforced(listed.table, it))),
        nulls_distinct: Varchar(None) = match listed.constraint {
            Some(Constraint::Key(_, key)) if key.kind == KeyKind::Unique => Some(yes_or_no(!key.nulls_are_equal)),
            _ => None,
        },
    }
);

/// The schema, name and clause of each check of a table or a domain. As in PostgreSQL, equal ones are listed once.
fn checks(snapshot: &Snapshot) -> BTreeSet<(String, String, String)> {
    let of_tables = snapshot.owned_relations().flat_map(|table| listed(snapshot, table));
    let of_tables = of_tables.filter_map(|it| Some((it.table.name().schema.clone(), it.name, it.clause?)));
    let of_domains = snapshot.domain_checks().filter(|(domain, _)| snapshot.acts_as(snapshot.owner(domain.id)));
    let of_domains = of_domains.filter_map(|(domain, check)| {
        Some((domain.name.schema.clone(), check.name.clone(), domain_check_clause(snapshot, check, false)?))
    });
    of_tables.chain(of_domains).collect()
}

const CHECK_CONSTRAINTS: System = relation!(information_schema.check_constraints(13011), |snapshot|
    for (schema, name, clause) in checks(snapshot).into_iter() => {
        constraint_catalog: Name = &snapshot.asker.database,
        constraint_schema: Name = schema,
        constraint_name: Name = name,
        check_clause: Varchar(None) = clause,
    }
);

/// A constraint, with the table and the columns that it uses. Those of a foreign key are the ones that it refers to.
#[derive(Clone, Copy)]
struct Use<'a> {
    table: &'a Relation,
    constraint: Constraint<'a>,
    used: &'a Relation,
}

fn uses(snapshot: &Snapshot) -> impl Iterator<Item = Use<'_>> {
    let with_used = |(table, constraint)| {
        let used =
            if let Constraint::Foreign(foreign) = constraint { snapshot.catalog.get(foreign.table)? } else { table };
        snapshot.acts_as(snapshot.owner(used.id())).then_some(Use { table, constraint, used })
    };
    constraints(snapshot.catalog.relations()).filter_map(with_used)
}

/// Each with its position in the list, from 1.
fn numbered(table: &Relation, numbers: Vec<ColumnNumber>) -> impl Iterator<Item = (usize, &TableColumn)> {
    let column = |number| table.columns().iter().find(|column| column.number == number);
    (1..).zip(numbers.into_iter().filter_map(column))
}

const CONSTRAINT_COLUMN_USAGE: System = relation!(information_schema.constraint_column_usage(13012), |snapshot|
    for (it, column) in uses(snapshot).flat_map(|it| {
        let numbers = match it.constraint {
            Constraint::Foreign(foreign) => foreign.referenced.clone(),
            other => other.columns(it.table.columns()),
        };
        numbered(it.used, numbers).map(move |(_, column)| (it, column))
    }) => {
        table_catalog: Name = &snapshot.asker.database,
        table_schema: Name = &it.used.name().schema,
        table_name: Name = &it.used.name().name,
        column_name: Name = &column.name,
        constraint_catalog: Name = &snapshot.asker.database,
        constraint_schema: Name = &it.table.name().schema,
        constraint_name: Name = it.constraint.name(),
    }
);

const CONSTRAINT_TABLE_USAGE: System = relation!(information_schema.constraint_table_usage(13100), |snapshot|
    for it in uses(snapshot).filter(|it| !matches!(it.constraint, Constraint::Check(_))) => {
        table_catalog: Name = &snapshot.asker.database,
        table_schema: Name = &it.used.name().schema,
        table_name: Name = &it.used.name().name,
        constraint_catalog: Name = &snapshot.asker.database,
        constraint_schema: Name = &it.table.name().schema,
        constraint_name: Name = it.constraint.name(),
    }
);

/// Where the column that the one at this position refers to is in the referenced key.
fn position_in_key(snapshot: &Snapshot, constraint: Constraint, position: usize) -> Option<usize> {
    let Constraint::Foreign(foreign) = constraint else { return None };
    let (_, key) = referenced_key(snapshot, foreign)?;
    Some(key.columns.iter().position(|column| *column == foreign.referenced[position - 1])? + 1)
}

const KEY_COLUMN_USAGE: System = relation!(information_schema.key_column_usage(13102), |snapshot|
    for &(table, constraint, (position, column)) in constraints(snapshot.relations_with(Privileges::OF_COLUMNS))
        .filter(|(_, constraint)| !matches!(constraint, Constraint::Check(_)))
        .flat_map(|(table, key)| numbered(table, key.columns(&[])).map(move |column| (table, key, column))) => {
        constraint_catalog: Name = &snapshot.asker.database,
        constraint_schema: Name = &table.name().schema,
        constraint_name: Name = constraint.name(),
        table_catalog: Name = &snapshot.asker.database,
        table_schema: Name = &table.name().schema,
        table_name: Name = &table.name().name,
        column_name: Name = &column.name,
        ordinal_position: Int4 = position,
        position_in_unique_constraint: Int4 = position_in_key(snapshot, constraint, position),
    }
);

fn foreign_keys(table: &Relation) -> impl Iterator<Item = (&Relation, &ForeignKey)> {
    table.as_table().into_iter().flat_map(|it| &it.foreign_keys).map(move |foreign| (table, foreign))
}

const REFERENTIAL_CONSTRAINTS: System = relation!(information_schema.referential_constraints(13104), |snapshot|
    for (table, foreign, key) in snapshot.relations_with(!Privileges::SELECT).flat_map(foreign_keys)
        .map(|(table, foreign)| (table, foreign, referenced_key(snapshot, foreign))) => {
        constraint_catalog: Name = &snapshot.asker.database,
        constraint_schema: Name = &table.name().schema,
        constraint_name: Name = &foreign.name,
        unique_constraint_catalog: Name = key.map(|_| &snapshot.asker.database),
        unique_constraint_schema: Name = key.map(|(table, _)| &table.name().schema),
        unique_constraint_name: Name = key.map(|(_, key)| &key.name),
        match_option: Varchar(None) = if foreign.options.is_match_full { "FULL" } else { "NONE" },
        update_rule: Varchar(None) = foreign.options.on_update.sql(),
        delete_rule: Varchar(None) = foreign.options.on_delete.sql(),
    }
);
