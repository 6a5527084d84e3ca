//! PostgreSQL's own catalogs, its views of them, and its functions for reading them.
//!
//! Each has PostgreSQL 15's columns, in its order, and most have its oid. As there, anyone may read them.

mod absent;
mod acl_items;
mod comments;
mod constraints;
mod database;
mod definitions;
mod dump;
mod external;
mod indexes;
mod names;
mod object_names;
mod partitions;
mod policies;
mod privileges;
mod relations;
mod resource_groups;
mod roles;
mod routine_sql;
mod routines;
mod sequences;
mod server;
pub(crate) mod types;
mod usage;
mod user_types;

pub(crate) use constraints::{check_clause, domain_check_clause, is_enforced, referenced_key};
pub(crate) use database::collation_name;
pub(crate) use definitions::{expression, view_definition};
pub(crate) use routine_sql::default as parameter_default;
pub(crate) use routines::result_type;
pub(crate) use types::{in_signature, spell_type, spell_type_with_oid, type_name, type_routines};

use crate::{Module, Snapshot};

pub(crate) const MODULES: &[Module<Snapshot>] = &[
    absent::MODULE,
    acl_items::MODULE,
    comments::MODULE,
    constraints::MODULE,
    database::MODULE,
    definitions::MODULE,
    dump::MODULE,
    indexes::MODULE,
    object_names::MODULE,
    partitions::MODULE,
    external::MODULE,
    policies::MODULE,
    privileges::MODULE,
    relations::MODULE,
    resource_groups::MODULE,
    roles::MODULE,
    routines::MODULE,
    sequences::MODULE,
    server::ABSENT,
    server::MODULE,
    types::MODULE,
    usage::MODULE,
    usage::UNTRACKED,
    user_types::MODULE,
];

/// For a column that names no object.
const NO_OID: u32 = 0;
