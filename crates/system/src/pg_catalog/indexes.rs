//! Indexes, which are all Bloom filters on plain columns.

use expr::quote_identifier;
use model::Type::{self, Bool, Int4, Oid, Text};
use model::catalog::{Index, Relation, Timing};
use model::{Result, Value};

use super::NO_OID;
use crate::{Args, IntoValue, Module, NULL, Snapshot, array, function, relation};

type System = crate::Relation<Snapshot>;

pub const MODULE: Module<Snapshot> = Module {
    relations: &[PG_INDEX, PG_INDEXES],
    functions: &[
        function("pg_get_indexdef", &[Oid], Text, index_definition).uses_search_path(),
        function("pg_get_indexdef", &[Oid, Int4, Bool], Text, index_definition).uses_search_path(),
    ],
};

const PG_INDEX: System = relation!(pg_catalog.pg_index(2610), |snapshot|
    for (table, index) in snapshot.indexes() => {
        indexrelid: Oid = index.id,
        indrelid: Oid = table.id(),
        indnatts: Int2 = index.columns.len(),
        indnkeyatts: Int2 = index.columns.len(),
        indisunique: Bool = index.key.is_some(),
        indnullsnotdistinct: Bool = index.nulls_are_equal(),
        indisprimary: Bool = index.is_primary(),
        indisexclusion: Bool = false,
        indimmediate: Bool = index.timing() == Timing::Immediate,
        indisclustered: Bool = index.is_clustered,
        indisvalid: Bool = true,
        indcheckxmin: Bool = false,
        indisready: Bool = true,
        indislive: Bool = true,
        indisreplident: Bool = false,
        indkey: Int2Vector = array(Type::Int2Vector, index.columns.iter().map(|number| table.attribute_number(*number))),
        indcollation: OidVector = array(Type::OidVector, index.columns.iter().map(|_| NO_OID)),
        indclass: OidVector = array(Type::OidVector, index.columns.iter().map(|_| NO_OID)),
        indoption: Int2Vector = array(Type::Int2Vector, index.columns.iter().map(|_| 0)),
        indexprs: NodeTree = NULL,
        indpred: NodeTree = predicate(snapshot, table, index, false),
    }
);

const PG_INDEXES: System = relation!(pg_catalog.pg_indexes(12043), |snapshot|
    for (table, index) in snapshot.indexes() => {
        schemaname: Name = &table.name().schema,
        tablename: Name = &table.name().name,
        indexname: Name = &index.name,
        tablespace: Name = NULL,
        indexdef: Text = statement(snapshot, table, index, false),
    }
);

/// The whole statement, or the name of the column at a position.
fn index_definition(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let Some((table, index)) = snapshot.index(args.object(0)) else { return Ok(NULL) };
    let spelling = match args.values.get(1).and_then(Value::as_int) {
        None | Some(0) if args.is_true(2) => statement(snapshot, table, index, true),
        None | Some(0) => statement(snapshot, table, index, false),
        Some(wanted) => (1..).zip(column_names(table, index)).find(|(at, _)| *at == wanted).unwrap_or_default().1,
    };
    Ok(spelling.into_value())
}

fn predicate(snapshot: &Snapshot, table: &Relation, index: &Index, is_pretty: bool) -> Option<String> {
    super::expression(snapshot, table, index.predicate.as_ref()?, is_pretty)
}

fn statement(snapshot: &Snapshot, table: &Relation, index: &Index, is_pretty: bool) -> String {
    let table_name = if is_pretty { snapshot.spell_relation(table) } else { qualified(table) };
    let predicate = predicate(snapshot, table, index, is_pretty).map_or_else(String::new, |it| format!(" WHERE {it}"));
    let columns = column_names(table, index).collect::<Vec<_>>().join(", ");
    let unique = if index.key.is_some() { " UNIQUE" } else { "" };
    let nulls = if index.nulls_are_equal() { " NULLS NOT DISTINCT" } else { "" };
    let options = if super::constraints::is_hint(table, index) { " WITH (enforced='false')" } else { "" };
    let method = index.method.unwrap_or_default().name();
    format!(
        "CREATE{unique} INDEX {} ON {table_name} USING {method} ({columns}){nulls}{options}{predicate}",
        quote_identifier(&index.name)
    )
}

pub(super) fn qualified(table: &Relation) -> String {
    format!("{}.{}", quote_identifier(&table.name().schema), quote_identifier(&table.name().name))
}

fn column_names(table: &Relation, index: &Index) -> impl Iterator<Item = String> {
    let column = |number| table.columns().iter().find(|column| column.number == number);
    index.columns.iter().copied().filter_map(column).map(|column| quote_identifier(&column.name))
}
