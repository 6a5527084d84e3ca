//! What a statement's Greenplum clauses said, on its way from [`super::extensions`] to [`super::lower`].

use crate::command::{DistributedBy, RejectClause, RoleOption};
use crate::partition_command::PartitionBy;

#[derive(Default)]
pub(super) struct Extensions {
    pub distribution: Option<DistributedBy>,
    /// Present if ALTER TABLE sets the distribution or REORGANIZE.
    pub reorganize: Option<bool>,
    pub partition_by: Option<PartitionBy>,
    pub fills_missing_fields: bool,
    pub rejects: Option<RejectClause>,
    pub resource_group: Option<RoleOption>,
    /// The locations of the unique keys that are NOT ENFORCED.
    pub key_hints: Vec<i32>,
    /// Each FOR SYSTEM_TIME that no table has taken yet, with the location at which it stood.
    pub moments: Vec<(i32, crate::ast::Expr)>,
}
