//! The SQL that would make an object again.
//!
//! PostgreSQL rebuilds it from a tree. Ledgerline kept the text, and gives that back as it was written.

use expr::quote_identifier;
use model::Type::{Bool, Int4, Int8, Oid, Text};
use model::catalog::{CheckConstraint, Distribution, Relation, Table};
use model::{Result, Value};

use crate::listing::as_users_view;
use crate::{Args, IntoValue, Module, NULL, Snapshot, function};

pub const MODULE: Module<Snapshot> = Module {
    relations: &[],
    functions: &[
        function("pg_get_viewdef", &[Oid], Text, view),
        function("pg_get_viewdef", &[Oid, Bool], Text, view),
        function("pg_get_viewdef", &[Oid, Int4], Text, view),
        function("pg_get_viewdef", &[Text], Text, view),
        function("pg_get_viewdef", &[Text, Bool], Text, view),
        function("pg_get_constraintdef", &[Oid], Text, constraint),
        function("pg_get_constraintdef", &[Oid, Bool], Text, constraint),
        function("pg_get_expr", &[Text, Oid], Text, |_, args| Ok(args.values[0].clone())),
        function("pg_get_expr", &[Text, Oid, Bool], Text, |_, args| Ok(args.values[0].clone())),
        function("pg_get_table_distributedby", &[Oid], Text, |snapshot, args| {
            let table = snapshot.catalog.get(args.object(0)).and_then(Relation::as_table);
            Ok(table.map(|table| distributed_by(table)).into_value())
        }),
        function("pg_get_ruledef", &[Oid], Text, rule),
        function("pg_get_ruledef", &[Oid, Bool], Text, rule),
        // No view can be written through. For a table, these are the bits of UPDATE, INSERT and DELETE.
        function("pg_relation_is_updatable", &[Oid, Bool], Int4, |snapshot, args| {
            let table = snapshot.catalog.get(args.object(0)).and_then(Relation::as_table);
            Ok(table.map_or(0, |_| 0b11100).into_value())
        }),
        // NULL is PostgreSQL's answer for an oid that is no such thing, and here none is.
        function("pg_get_indexdef", &[Oid], Text, nothing),
        function("pg_get_indexdef", &[Oid, Int4, Bool], Text, nothing),
        function("pg_stat_get_numscans", &[Oid], Int8, nothing),
        function("pg_get_triggerdef", &[Oid], Text, nothing),
        function("pg_get_triggerdef", &[Oid, Bool], Text, nothing),
        function("pg_get_partkeydef", &[Oid], Text, nothing),
        function("pg_get_partition_constraintdef", &[Oid], Text, nothing),
        function("pg_get_statisticsobjdef", &[Oid], Text, nothing),
        function("pg_get_statisticsobjdef_columns", &[Oid], Text, nothing),
        function("pg_get_serial_sequence", &[Text, Text], Text, |snapshot, args| {
            let table = snapshot.relation(snapshot.relation_argument(args, 0)?);
            table.map_or(Ok(()), |table| super::privileges::require_column(table, args.text(1))).map(|()| NULL)
        }),
        function("pg_relation_is_publishable", &[Oid], Bool, |_, _| Ok(false.into_value())),
    ],
};

fn nothing(_: &Snapshot, _: Args) -> Result<Value> {
    Ok(NULL)
}

fn view(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let relation = snapshot.relation(snapshot.relation_argument(args, 0)?);
    Ok(relation.and_then(|relation| view_definition(snapshot, relation)).into_value())
}

/// A relation that has been renamed since, or that the search path would not find, goes by the name that finds it now.
pub fn view_definition(snapshot: &Snapshot, relation: &Relation) -> Option<String> {
    let view = as_users_view(relation)?;
    let stale = view.references.iter().filter(|reference| {
        snapshot.find_relation(&reference.spelling).ok().flatten().map(Relation::id) != Some(reference.relation)
    });
    let renames = stale.filter_map(|reference| {
        Some((reference.spelling.as_slice(), snapshot.spell_relation(snapshot.catalog.get(reference.relation)?)))
    });
    Some(format!(" {};", sql::respell_relations(&view.sql, &renames.collect::<Vec<_>>())))
}

fn rule(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let spell = |view: &Relation| {
        let (name, query) = (snapshot.spell_relation(view), view_definition(snapshot, view)?);
        Some(format!("CREATE RULE \"_RETURN\" AS\n    ON SELECT TO {name} DO INSTEAD {query}"))
    };
    Ok(snapshot.catalog.get(args.object(0)).and_then(spell).into_value())
}

fn constraint(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let spell = |(_, check)| format!("CHECK {}", check_clause(check, args.is_true(1)));
    Ok(snapshot.constraint(args.object(0)).map(spell).into_value())
}

/// Unless it is to be pretty, PostgreSQL puts every expression in parentheses of its own.
pub fn check_clause(check: &CheckConstraint, is_pretty: bool) -> String {
    if is_pretty { format!("({})", check.sql) } else { format!("(({}))", check.sql) }
}

fn distributed_by(table: &Table) -> String {
    match &table.distribution {
        Distribution::Replicated => "DISTRIBUTED REPLICATED".to_owned(),
        Distribution::Random => "DISTRIBUTED RANDOMLY".to_owned(),
        Distribution::Hashed(keys) => {
            let columns = keys.iter().filter_map(|key| table.columns.iter().find(|column| column.number == *key));
            let names: Vec<_> = columns.map(|column| quote_identifier(&column.name)).collect();
            format!("DISTRIBUTED BY ({})", names.join(", "))
        }
    }
}
