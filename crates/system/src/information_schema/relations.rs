//! Schemas, tables, views, sequences and columns.

use model::catalog::{Identity, Privileges, Relation, SequenceOptions, TableColumn, View};
use model::{Result, Type, Value};

use super::{System, yes_or_no};
use crate::listing::{PG_CATALOG, as_users_view, is_table};
use crate::pg_catalog::{collation_name, expression, spell_type, type_name, view_definition};
use crate::snapshot::columns;
use crate::{Args, Function, IntoValue, Module, NULL, Snapshot, function, relation};

pub const MODULE: Module<Snapshot> = Module {
    relations: &[CATALOG_NAME, CHARACTER_SETS, SCHEMATA, TABLES, VIEWS, VIEW_TABLE_USAGE, SEQUENCES, COLUMNS],
    functions: &[
        of_type("information_schema._pg_char_max_length", |_, args| Ok(maximum_length(type_in(args)).into_value())),
        of_type("information_schema._pg_char_octet_length", |_, args| Ok(octet_length(type_in(args)).into_value())),
        of_type("information_schema._pg_numeric_precision", |_, args| Ok(digits(type_in(args)).precision.into_value())),
        of_type("information_schema._pg_numeric_precision_radix", |_, args| {
            Ok(digits(type_in(args)).radix.into_value())
        }),
        of_type("information_schema._pg_numeric_scale", |_, args| Ok(digits(type_in(args)).scale.into_value())),
        of_type("information_schema._pg_datetime_precision", |_, args| {
            Ok(second_digits(type_in(args), u8::try_from(args.int(1)).ok()).into_value())
        }),
    ],
};

/// A function of a type's oid and its modifier.
const fn of_type(name: &'static str, formula: fn(&Snapshot, Args) -> Result<Value>) -> Function<Snapshot> {
    function(name, &[Type::Oid, Type::Int4], Type::Int4, formula)
}

fn type_in(args: Args) -> Type {
    Type::from_oid(args.object(0).0).map_or(Type::Unknown, |ty| ty.with_modifier(args.int(1) as i32))
}

const CATALOG_NAME: System = relation!(information_schema.information_schema_catalog_name(13001), |snapshot|
    for () in [()] => {
        catalog_name: Name = &snapshot.asker.database,
    }
);

const CHARACTER_SETS: System = relation!(information_schema.character_sets(13002), |snapshot|
    for () in [()] => {
        character_set_catalog: Name = NULL,
        character_set_schema: Name = NULL,
        character_set_name: Name = "UTF8",
        character_repertoire: Name = "UCS",
        form_of_use: Name = "UTF8",
        default_collate_catalog: Name = &snapshot.asker.database,
        default_collate_schema: Name = PG_CATALOG.0,
        default_collate_name: Name = "C",
    }
);

const SCHEMATA: System = relation!(information_schema.schemata(13003), |snapshot|
    for &(name, id) in snapshot.schemas().filter(|&(_, id)| {
        !snapshot.privileges(id).is_empty() || snapshot.acts_as(snapshot.owner(id))
    }) => {
        catalog_name: Name = &snapshot.asker.database,
        schema_name: Name = name,
        schema_owner: Name = snapshot.role_name(snapshot.owner(id)),
        default_character_set_catalog: Name = NULL,
        default_character_set_schema: Name = NULL,
        default_character_set_name: Name = NULL,
        sql_path: Varchar(None) = NULL,
    }
);

const TABLES: System = relation!(information_schema.tables(13004), |snapshot|
    for relation in snapshot.relations_with(Privileges::all()) => {
        table_catalog: Name = &snapshot.asker.database,
        table_schema: Name = &relation.name().schema,
        table_name: Name = &relation.name().name,
        table_type: Varchar(None) = match is_table(relation) {
            _ if relation.name().schema == snapshot.asker.temp_schema => "LOCAL TEMPORARY",
            true => "BASE TABLE",
            false => "VIEW",
        },
        self_referencing_column_name: Name = NULL,
        reference_generation: Varchar(None) = NULL,
        user_defined_type_catalog: Name = NULL,
        user_defined_type_schema: Name = NULL,
        user_defined_type_name: Name = NULL,
        is_insertable_into: Varchar(None) = yes_or_no(relation.is_table_or_partition()),
        is_typed: Varchar(None) = "NO",
        commit_action: Varchar(None) = NULL,
    }
);

const VIEWS: System = relation!(information_schema.views(13005), |snapshot|
    for view in snapshot.relations_with(Privileges::all()).filter(|relation| !is_table(relation)) => {
        table_catalog: Name = &snapshot.asker.database,
        table_schema: Name = &view.name().schema,
        table_name: Name = &view.name().name,
        view_definition: Varchar(None) =
            view_definition(snapshot, view, false).filter(|_| snapshot.acts_as(snapshot.owner(view.id()))),
        check_option: Varchar(None) = "NONE",
        is_updatable: Varchar(None) = "NO",
        is_insertable_into: Varchar(None) = "NO",
        is_trigger_updatable: Varchar(None) = "NO",
        is_trigger_deletable: Varchar(None) = "NO",
        is_trigger_insertable_into: Varchar(None) = "NO",
    }
);

/// Each view, with each of the asker's relations that it reads.
fn uses(snapshot: &Snapshot) -> impl Iterator<Item = (&View, &Relation)> {
    snapshot.catalog.relations().filter_map(as_users_view).flat_map(move |view| {
        let owned = view.query.relations().filter(|id| snapshot.acts_as(snapshot.owner(*id)));
        owned.filter_map(move |id| Some((view, snapshot.catalog.get(id)?)))
    })
}

const VIEW_TABLE_USAGE: System = relation!(information_schema.view_table_usage(13006), |snapshot|
    for (view, table) in uses(snapshot) => {
        view_catalog: Name = &snapshot.asker.database,
        view_schema: Name = &view.name.schema,
        view_name: Name = &view.name.name,
        table_catalog: Name = &snapshot.asker.database,
        table_schema: Name = &table.name().schema,
        table_name: Name = &table.name().name,
    }
);

fn data_type(ty: Type) -> String {
    match ty {
        _ if ty.element().is_some() => "ARRAY".to_owned(),
        Type::Enum(_) => "USER-DEFINED".to_owned(),
        _ => spell_type(ty, None),
    }
}

pub(super) fn underlying_type(snapshot: &Snapshot, ty: Type) -> model::catalog::QualifiedName {
    match ty.enum_id().and_then(|id| snapshot.catalog.name_of(id)) {
        Some(name) if ty.element().is_some() => name.sibling(&format!("_{}", name.name)),
        Some(name) => name.clone(),
        None => model::catalog::QualifiedName { schema: PG_CATALOG.0.to_owned(), name: type_name(ty) },
    }
}

pub(super) fn maximum_length(ty: Type) -> Option<u32> {
    if let Type::Varchar(length) | Type::Char(length) = ty { length } else { None }
}

pub(super) fn octet_length(ty: Type) -> Option<u32> {
    const UNLIMITED: u32 = 1 << 30;
    let has_one = matches!(ty, Type::Text | Type::Varchar(_) | Type::Char(_));
    has_one.then(|| maximum_length(ty).map_or(UNLIMITED, |length| length * char::MAX.len_utf8() as u32))
}

#[derive(Default)]
pub(super) struct Digits {
    pub precision: Option<u8>,
    pub radix: Option<u8>,
    pub scale: Option<u8>,
}

pub(super) fn digits(ty: Type) -> Digits {
    let binary = |bits, scale| Digits { precision: Some(bits), radix: Some(2), scale };
    match ty {
        Type::Int2 => binary(16, Some(0)),
        Type::Int4 => binary(32, Some(0)),
        Type::Int8 => binary(64, Some(0)),
        Type::Float4 => binary(24, None),
        Type::Float8 => binary(53, None),
        Type::Decimal { precision, scale } => {
            Digits { precision: Some(precision), radix: Some(10), scale: Some(scale) }
        }
        Type::Numeric => Digits { radix: Some(10), ..Digits::default() },
        _ => Digits::default(),
    }
}

pub(super) fn second_digits(ty: Type, declared: Option<u8>) -> Option<u8> {
    match ty {
        Type::Date => Some(0),
        Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval => declared.or(Some(6)),
        _ => None,
    }
}

const SEQUENCES: System = relation!(information_schema.sequences(13106), |snapshot|
    for sequence in snapshot.objects_with(Privileges::all()).filter_map(Relation::as_sequence).filter(|sequence| {
        snapshot.catalog.owner_of_sequence(sequence.id).is_none_or(|(_, owned)| owned.identity.is_none())
    }) => {
        sequence_catalog: Name = &snapshot.asker.database,
        sequence_schema: Name = &sequence.name.schema,
        sequence_name: Name = &sequence.name.name,
        data_type: Varchar(None) = spell_type(sequence.options.ty, None),
        numeric_precision: Int4 = digits(sequence.options.ty).precision,
        numeric_precision_radix: Int4 = digits(sequence.options.ty).radix,
        numeric_scale: Int4 = digits(sequence.options.ty).scale,
        start_value: Varchar(None) = sequence.options.start.to_string(),
        minimum_value: Varchar(None) = sequence.options.min.to_string(),
        maximum_value: Varchar(None) = sequence.options.max.to_string(),
        increment: Varchar(None) = sequence.options.increment.to_string(),
        cycle_option: Varchar(None) = yes_or_no(sequence.options.cycles),
    }
);

fn identity(snapshot: &Snapshot, relation: &Relation, column: &TableColumn) -> Option<(Identity, SequenceOptions)> {
    let (sequence, identity) = crate::snapshot::identity_of(relation, column)?;
    Some((identity, snapshot.catalog.sequence(sequence)?.options))
}

const COLUMNS: System = relation!(information_schema.columns(13007), |snapshot|
    for (relation, column) in columns(snapshot.relations_with(Privileges::OF_COLUMNS))
        .filter(|(relation, column)| snapshot.has_any(Privileges::OF_COLUMNS, relation, Some(&column.name))) => {
        table_catalog: Name = &snapshot.asker.database,
        table_schema: Name = &relation.name().schema,
        table_name: Name = &relation.name().name,
        column_name: Name = &column.name,
        ordinal_position: Int4 = column.number,
        column_default: Varchar(None) = column.default.as_ref().and_then(|default| expression(snapshot, relation, default, false)),
        is_nullable: Varchar(None) =
            yes_or_no(!column.not_null && snapshot.catalog.domains(column.domain).next().is_none_or(|(_, it)| !it.value.not_null)),
        data_type: Varchar(None) = data_type(column.ty),
        character_maximum_length: Int4 = maximum_length(column.ty),
        character_octet_length: Int4 = octet_length(column.ty),
        numeric_precision: Int4 = digits(column.ty).precision,
        numeric_precision_radix: Int4 = digits(column.ty).radix,
        numeric_scale: Int4 = digits(column.ty).scale,
        datetime_precision: Int4 = second_digits(column.ty, column.second_digits),
        interval_type: Varchar(None) = NULL,
        interval_precision: Int4 = NULL,
        character_set_catalog: Name = NULL,
        character_set_schema: Name = NULL,
        character_set_name: Name = NULL,
        collation_catalog: Name = collation_name(column).map(|_| &snapshot.asker.database),
        collation_schema: Name = collation_name(column).map(|_| PG_CATALOG.0),
        collation_name: Name = collation_name(column),
        domain_catalog: Name = column.domain.map(|_| &snapshot.asker.database),
        domain_schema: Name = column.domain.and_then(|id| snapshot.catalog.name_of(id)).map(|name| &name.schema),
        domain_name: Name = column.domain.and_then(|id| snapshot.catalog.name_of(id)).map(|name| &name.name),
        udt_catalog: Name = &snapshot.asker.database,
        udt_schema: Name = underlying_type(snapshot, column.ty).schema,
        udt_name: Name = underlying_type(snapshot, column.ty).name,
        scope_catalog: Name = NULL,
        scope_schema: Name = NULL,
        scope_name: Name = NULL,
        maximum_cardinality: Int4 = NULL,
        dtd_identifier: Name = column.number.to_string(),
        is_self_referencing: Varchar(None) = "NO",
        is_identity: Varchar(None) = yes_or_no(identity(snapshot, relation, column).is_some()),
        identity_generation: Varchar(None) =
            identity(snapshot, relation, column).map(|(when, _)| if when == Identity::Always { "ALWAYS" } else { "BY DEFAULT" }),
        identity_start: Varchar(None) = identity(snapshot, relation, column).map(|(_, it)| it.start.to_string()),
        identity_increment: Varchar(None) = identity(snapshot, relation, column).map(|(_, it)| it.increment.to_string()),
        identity_maximum: Varchar(None) = identity(snapshot, relation, column).map(|(_, it)| it.max.to_string()),
        identity_minimum: Varchar(None) = identity(snapshot, relation, column).map(|(_, it)| it.min.to_string()),
        identity_cycle: Varchar(None) = yes_or_no(identity(snapshot, relation, column).is_some_and(|(_, it)| it.cycles)),
        is_generated: Varchar(None) = if column.generated.is_some() { "ALWAYS" } else { "NEVER" },
        generation_expression: Varchar(None) = column.generated.as_ref().and_then(|it| expression(snapshot, relation, it, false)),
        is_updatable: Varchar(None) = yes_or_no(relation.is_table_or_partition()),
    }
);
