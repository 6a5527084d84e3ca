//! The views of things that Ledgerline does not have, such as domains and triggers.

use crate::relation::empty_relations;
use crate::{Module, Snapshot};

pub const MODULE: Module<Snapshot> = Module {
    relations: empty_relations! {
        information_schema.domains(13101) {
            domain_catalog: Name, domain_schema: Name, domain_name: Name, data_type: Varchar(None),
            character_maximum_length: Int4, character_octet_length: Int4, character_set_catalog: Name,
            character_set_schema: Name, character_set_name: Name, collation_catalog: Name, collation_schema: Name,
            collation_name: Name, numeric_precision: Int4, numeric_precision_radix: Int4, numeric_scale: Int4,
            datetime_precision: Int4, interval_type: Varchar(None), interval_precision: Int4,
            domain_default: Varchar(None), udt_catalog: Name, udt_schema: Name, udt_name: Name, scope_catalog: Name,
            scope_schema: Name, scope_name: Name, maximum_cardinality: Int4, dtd_identifier: Name,
        }
        information_schema.parameters(13103) {
            specific_catalog: Name, specific_schema: Name, specific_name: Name, ordinal_position: Int4,
            parameter_mode: Varchar(None), is_result: Varchar(None), as_locator: Varchar(None), parameter_name: Name,
            data_type: Varchar(None), character_maximum_length: Int4, character_octet_length: Int4,
            character_set_catalog: Name, character_set_schema: Name, character_set_name: Name, collation_catalog: Name,
            collation_schema: Name, collation_name: Name, numeric_precision: Int4, numeric_precision_radix: Int4,
            numeric_scale: Int4, datetime_precision: Int4, interval_type: Varchar(None), interval_precision: Int4,
            udt_catalog: Name, udt_schema: Name, udt_name: Name, scope_catalog: Name, scope_schema: Name,
            scope_name: Name, maximum_cardinality: Int4, dtd_identifier: Name, parameter_default: Varchar(None),
        }
        information_schema.routines(13105) {
            specific_catalog: Name, specific_schema: Name, specific_name: Name, routine_catalog: Name,
            routine_schema: Name, routine_name: Name, routine_type: Varchar(None), module_catalog: Name,
            module_schema: Name, module_name: Name, udt_catalog: Name, udt_schema: Name, udt_name: Name,
            data_type: Varchar(None), character_maximum_length: Int4, character_octet_length: Int4,
            character_set_catalog: Name, character_set_schema: Name, character_set_name: Name, collation_catalog: Name,
            collation_schema: Name, collation_name: Name, numeric_precision: Int4, numeric_precision_radix: Int4,
            numeric_scale: Int4, datetime_precision: Int4, interval_type: Varchar(None), interval_precision: Int4,
            type_udt_catalog: Name, type_udt_schema: Name, type_udt_name: Name, scope_catalog: Name, scope_schema: Name,
            scope_name: Name, maximum_cardinality: Int4, dtd_identifier: Name, routine_body: Varchar(None),
            routine_definition: Varchar(None), external_name: Varchar(None), external_language: Varchar(None),
            parameter_style: Varchar(None), is_deterministic: Varchar(None), sql_data_access: Varchar(None),
            is_null_call: Varchar(None), sql_path: Varchar(None), schema_level_routine: Varchar(None),
            max_dynamic_result_sets: Int4, is_user_defined_cast: Varchar(None), is_implicitly_invocable: Varchar(None),
            security_type: Varchar(None), to_sql_specific_catalog: Name, to_sql_specific_schema: Name,
            to_sql_specific_name: Name, as_locator: Varchar(None), created: TimestampTz, last_altered: TimestampTz,
            new_savepoint_level: Varchar(None), is_udt_dependent: Varchar(None),
            result_cast_from_data_type: Varchar(None), result_cast_as_locator: Varchar(None),
            result_cast_char_max_length: Int4, result_cast_char_octet_length: Int4, result_cast_char_set_catalog: Name,
            result_cast_char_set_schema: Name, result_cast_char_set_name: Name, result_cast_collation_catalog: Name,
            result_cast_collation_schema: Name, result_cast_collation_name: Name, result_cast_numeric_precision: Int4,
            result_cast_numeric_precision_radix: Int4, result_cast_numeric_scale: Int4,
            result_cast_datetime_precision: Int4, result_cast_interval_type: Varchar(None),
            result_cast_interval_precision: Int4, result_cast_type_udt_catalog: Name, result_cast_type_udt_schema: Name,
            result_cast_type_udt_name: Name, result_cast_scope_catalog: Name, result_cast_scope_schema: Name,
            result_cast_scope_name: Name, result_cast_maximum_cardinality: Int4, result_cast_dtd_identifier: Name,
        }
        information_schema.triggers(13107) {
            trigger_catalog: Name, trigger_schema: Name, trigger_name: Name, event_manipulation: Varchar(None),
            event_object_catalog: Name, event_object_schema: Name, event_object_table: Name, action_order: Int4,
            action_condition: Varchar(None), action_statement: Varchar(None), action_orientation: Varchar(None),
            action_timing: Varchar(None), action_reference_old_table: Name, action_reference_new_table: Name,
            action_reference_old_row: Name, action_reference_new_row: Name, created: TimestampTz,
        }
    },
    functions: &[],
};
