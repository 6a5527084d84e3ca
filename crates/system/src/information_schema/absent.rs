//! The views of things that Ledgerline does not have, such as triggers.

use crate::relation::empty_relations;
use crate::{Module, Snapshot};

pub const MODULE: Module<Snapshot> = Module {
    relations: empty_relations! {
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
