//! Users' functions and procedures, and their parameters.

use model::Type;
use model::catalog::{Language, Parameter, ParameterMode, Routine, Volatility};

use super::{System, yes_or_no};
use crate::listing::PG_CATALOG;
use crate::pg_catalog::{parameter_default, result_type, spell_type_with_oid, type_name};
use crate::{Module, NULL, Snapshot, relation};

pub const MODULE: Module<Snapshot> = Module { relations: &[ROUTINES, PARAMETERS], functions: &[] };

fn routines(snapshot: &Snapshot) -> impl Iterator<Item = &Routine> {
    let is_shown = |it: &&Routine| !snapshot.privileges(it.id).is_empty() || snapshot.acts_as(snapshot.owner(it.id));
    snapshot.catalog.routines().map(|routine| &**routine).filter(is_shown)
}

fn parameters(snapshot: &Snapshot) -> impl Iterator<Item = (&Routine, &Parameter, u32)> {
    routines(snapshot)
        .flat_map(|routine| routine.parameters.iter().zip(1..).map(move |(it, number)| (routine, it, number)))
}

fn data_type(snapshot: &Snapshot, oid: u32) -> Option<String> {
    match Type::from_oid(oid) {
        Some(ty) if ty.element().is_some() => Some("ARRAY".to_owned()),
        _ if let Some((_, true)) = snapshot.user_type(oid) => Some("ARRAY".to_owned()),
        _ if snapshot.row_type(oid).is_some() || snapshot.user_type(oid).is_some() => Some("USER-DEFINED".to_owned()),
        _ => spell_type_with_oid(snapshot, oid, None),
    }
}

fn returned(snapshot: &Snapshot, routine: &Routine) -> Option<u32> {
    (!routine.is_procedure).then(|| result_type(snapshot, routine))
}

const ROUTINES: System = relation!(information_schema.routines(13105), |snapshot|
    for routine in routines(snapshot) => {
        specific_catalog: Name = &snapshot.asker.database,
        specific_schema: Name = &routine.name.schema,
        specific_name: Name = format!("{}_{}", routine.name.name, routine.id),
        routine_catalog: Name = &snapshot.asker.database,
        routine_schema: Name = &routine.name.schema,
        routine_name: Name = &routine.name.name,
        routine_type: Varchar(None) = routine.noun().to_uppercase(),
        module_catalog: Name = NULL,
        module_schema: Name = NULL,
        module_name: Name = NULL,
        udt_catalog: Name = NULL,
        udt_schema: Name = NULL,
        udt_name: Name = NULL,
        data_type: Varchar(None) = returned(snapshot, routine).and_then(|oid| data_type(snapshot, oid)),
        character_maximum_length: Int4 = NULL,
        character_octet_length: Int4 = NULL,
        character_set_catalog: Name = NULL,
        character_set_schema: Name = NULL,
        character_set_name: Name = NULL,
        collation_catalog: Name = NULL,
        collation_schema: Name = NULL,
        collation_name: Name = NULL,
        numeric_precision: Int4 = NULL,
        numeric_precision_radix: Int4 = NULL,
        numeric_scale: Int4 = NULL,
        datetime_precision: Int4 = NULL,
        interval_type: Varchar(None) = NULL,
        interval_precision: Int4 = NULL,
        type_udt_catalog: Name = returned(snapshot, routine).map(|_| &snapshot.asker.database),
        type_udt_schema: Name = returned(snapshot, routine).map(|_| PG_CATALOG.0),
        type_udt_name: Name = returned(snapshot, routine).and_then(Type::from_oid).map(type_name),
        scope_catalog: Name = NULL,
        scope_schema: Name = NULL,
        scope_name: Name = NULL,
        maximum_cardinality: Int4 = NULL,
        dtd_identifier: Name = returned(snapshot, routine).map(|_| "0"),
        routine_body: Varchar(None) = if routine.language == Language::Sql { "SQL" } else { "EXTERNAL" },
        routine_definition: Varchar(None) = Some(&*routine.body).filter(|_| snapshot.acts_as(snapshot.owner(routine.id))),
        external_name: Varchar(None) = NULL,
        external_language: Varchar(None) = if routine.language == Language::Sql { "SQL" } else { "PLPGSQL" },
        parameter_style: Varchar(None) = "GENERAL",
        is_deterministic: Varchar(None) = yes_or_no(routine.volatility == Volatility::Immutable),
        sql_data_access: Varchar(None) = "MODIFIES",
        is_null_call: Varchar(None) = (!routine.is_procedure).then(|| yes_or_no(routine.is_strict)),
        sql_path: Varchar(None) = NULL,
        schema_level_routine: Varchar(None) = "YES",
        max_dynamic_result_sets: Int4 = 0,
        is_user_defined_cast: Varchar(None) = NULL,
        is_implicitly_invocable: Varchar(None) = NULL,
        security_type: Varchar(None) = if routine.is_security_definer { "DEFINER" } else { "INVOKER" },
        to_sql_specific_catalog: Name = NULL,
        to_sql_specific_schema: Name = NULL,
        to_sql_specific_name: Name = NULL,
        as_locator: Varchar(None) = "NO",
        created: TimestampTz = NULL,
        last_altered: TimestampTz = NULL,
        new_savepoint_level: Varchar(None) = NULL,
        is_udt_dependent: Varchar(None) = "NO",
        result_cast_from_data_type: Varchar(None) = NULL,
        result_cast_as_locator: Varchar(None) = NULL,
        result_cast_char_max_length: Int4 = NULL,
        result_cast_char_octet_length: Int4 = NULL,
        result_cast_char_set_catalog: Name = NULL,
        result_cast_char_set_schema: Name = NULL,
        result_cast_char_set_name: Name = NULL,
        result_cast_collation_catalog: Name = NULL,
        result_cast_collation_schema: Name = NULL,
        result_cast_collation_name: Name = NULL,
        result_cast_numeric_precision: Int4 = NULL,
        result_cast_numeric_precision_radix: Int4 = NULL,
        result_cast_numeric_scale: Int4 = NULL,
        result_cast_datetime_precision: Int4 = NULL,
        result_cast_interval_type: Varchar(None) = NULL,
        result_cast_interval_precision: Int4 = NULL,
        result_cast_type_udt_catalog: Name = NULL,
        result_cast_type_udt_schema: Name = NULL,
        result_cast_type_udt_name: Name = NULL,
        result_cast_scope_catalog: Name = NULL,
        result_cast_scope_schema: Name = NULL,
        result_cast_scope_name: Name = NULL,
        result_cast_maximum_cardinality: Int4 = NULL,
        result_cast_dtd_identifier: Name = NULL,
    }
);

const PARAMETERS: System = relation!(information_schema.parameters(13103), |snapshot|
    for &(routine, parameter, number) in parameters(snapshot) => {
        specific_catalog: Name = &snapshot.asker.database,
        specific_schema: Name = &routine.name.schema,
        specific_name: Name = format!("{}_{}", routine.name.name, routine.id),
        ordinal_position: Int4 = number,
        parameter_mode: Varchar(None) = match parameter.mode {
            ParameterMode::In => "IN",
            ParameterMode::InOut => "INOUT",
            ParameterMode::Out | ParameterMode::Table => "OUT",
        },
        is_result: Varchar(None) = "NO",
        as_locator: Varchar(None) = "NO",
        parameter_name: Name = Some(&parameter.name).filter(|name| !name.is_empty()),
        data_type: Varchar(None) = data_type(snapshot, parameter.ty.oid()),
        character_maximum_length: Int4 = NULL,
        character_octet_length: Int4 = NULL,
        character_set_catalog: Name = NULL,
        character_set_schema: Name = NULL,
        character_set_name: Name = NULL,
        collation_catalog: Name = NULL,
        collation_schema: Name = NULL,
        collation_name: Name = NULL,
        numeric_precision: Int4 = NULL,
        numeric_precision_radix: Int4 = NULL,
        numeric_scale: Int4 = NULL,
        datetime_precision: Int4 = NULL,
        interval_type: Varchar(None) = NULL,
        interval_precision: Int4 = NULL,
        udt_catalog: Name = &snapshot.asker.database,
        udt_schema: Name = PG_CATALOG.0,
        udt_name: Name = Type::from_oid(parameter.ty.oid()).map(type_name),
        scope_catalog: Name = NULL,
        scope_schema: Name = NULL,
        scope_name: Name = NULL,
        maximum_cardinality: Int4 = NULL,
        dtd_identifier: Name = number.to_string(),
        parameter_default: Varchar(None) = parameter_default(snapshot, parameter),
    }
);
