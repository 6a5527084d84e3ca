//! The SQL that would make an object again.

use expr::quote_identifier;
use model::Type::{Bool, Int4, Int8, Oid, Text};
use model::catalog::{Definition, Distribution, Relation, Table};
use model::{ObjectId, Registry, Result, Value};

use crate::{Args, IntoValue, Module, NULL, Snapshot, function};

pub const MODULE: Module<Snapshot> = Module {
    relations: &[],
    functions: &[
        function("pg_get_viewdef", &[Oid], Text, view).uses_search_path(),
        function("pg_get_viewdef", &[Oid, Bool], Text, view).uses_search_path(),
        function("pg_get_viewdef", &[Oid, Int4], Text, view).uses_search_path(),
        function("pg_get_viewdef", &[Text], Text, view).uses_search_path(),
        function("pg_get_viewdef", &[Text, Bool], Text, view).uses_search_path(),
        function("pg_get_expr", &[Text, Oid], Text, respelled).uses_search_path(),
        function("pg_get_expr", &[Text, Oid, Bool], Text, respelled).uses_search_path(),
        function("pg_get_table_distributedby", &[Oid], Text, |snapshot, args| {
            let table = snapshot.catalog.root_table(args.object(0));
            Ok(table.map(|table| distributed_by(table)).into_value())
        }),
        function("pg_get_ruledef", &[Oid], Text, rule).uses_search_path(),
        function("pg_get_ruledef", &[Oid, Bool], Text, rule).uses_search_path(),
        // No view can be written through. For a table, these are the bits of UPDATE, INSERT and DELETE.
        function("pg_relation_is_updatable", &[Oid, Bool], Int4, |snapshot, args| {
            let table = snapshot.catalog.root_table(args.object(0));
            Ok(table.map_or(0, |_| 0b11100).into_value())
        }),
        // NULL is PostgreSQL's answer for an oid that is no such thing, and here none is.
        function("pg_stat_get_numscans", &[Oid], Int8, nothing),
        function("pg_get_triggerdef", &[Oid], Text, nothing).uses_search_path(),
        function("pg_get_triggerdef", &[Oid, Bool], Text, nothing).uses_search_path(),
        function("pg_get_statisticsobjdef", &[Oid], Text, nothing).uses_search_path(),
        function("pg_get_statisticsobjdef_columns", &[Oid], Text, nothing),
        function("pg_relation_is_publishable", &[Oid], Bool, |_, _| Ok(false.into_value())),
    ],
};

fn nothing(_: &Snapshot, _: Args) -> Result<Value> {
    Ok(NULL)
}

fn view(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let relation = snapshot.relation(snapshot.relation_argument(args, 0)?);
    Ok(relation.and_then(|relation| view_definition(snapshot, relation, args.is_true(1))).into_value())
}

impl sql::Reader for Snapshot {
    fn is_on_search_path(&self, object: ObjectId) -> bool {
        match self.catalog.routine(object) {
            Some(routine) => self.is_routine_visible(routine),
            None if let Some(ty) = self.catalog.user_type(object) => self.is_type_visible(ty),
            None => self.relation(object).is_some_and(|relation| self.is_visible(relation)),
        }
    }

    fn hides_built_in(&self, function: &str) -> bool {
        let is_borrowed = sql::is_borrowed(function, usize::MAX);
        let earlier =
            || self.search_path(true).take_while(|schema| is_borrowed || *schema != crate::listing::PG_CATALOG.0);
        self.catalog.routines_named(function).any(|routine| earlier().any(|schema| schema == routine.name.schema))
    }

    fn object_name(&self, registry: Registry, object: ObjectId) -> Option<String> {
        self.spell(registry, object)
    }

    fn time_zone(&self) -> &str {
        &self.asker.time_zone
    }
}

/// One of a relation's definitions as SQL. There is none if a column that it uses is gone.
pub fn expression(snapshot: &Snapshot, of: &Relation, definition: &Definition, is_pretty: bool) -> Option<String> {
    sql::Printer { catalog: &snapshot.catalog, reader: snapshot, is_pretty }.print(definition, of.columns()).ok()
}

pub fn view_definition(snapshot: &Snapshot, relation: &Relation, is_pretty: bool) -> Option<String> {
    // The system's views have no query.
    let query = relation.query().filter(|query| !query.terms.is_empty())?;
    let printer = sql::Printer { catalog: &snapshot.catalog, reader: snapshot, is_pretty };
    Some(format!(" {};", printer.print_query(relation, query).ok()?))
}

/// `adbin` and `conbin` are SQL already. Only the pretty form needs the definition that they were printed from.
fn respelled(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let pretty = snapshot.catalog.get(args.object(1)).filter(|_| args.is_true(2)).and_then(|table| {
        let columns = table.own_columns();
        let defaults = columns.iter().filter_map(|column| column.expression());
        let defaults = defaults.chain(table.indexes().iter().flat_map(|index| &index.predicate));
        let mut definitions = defaults.chain(table.checks().iter().map(|check| &check.condition));
        let given = definitions.find(|it| expression(snapshot, table, it, false).into_value() == args.values[0])?;
        expression(snapshot, table, given, true)
    });
    Ok(pretty.map_or_else(|| args.values[0].clone(), Value::Text))
}

fn rule(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let spell = |view: &Relation| {
        let name = snapshot.spell_relation(view);
        let query = view_definition(snapshot, view, args.is_true(1))?;
        Some(format!("CREATE RULE \"_RETURN\" AS\n    ON SELECT TO {name} DO INSTEAD {query}"))
    };
    Ok(snapshot.catalog.get(args.object(0)).and_then(spell).into_value())
}

pub(super) fn distributed_by(table: &Table) -> String {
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
