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
