//! What a statement's Greenplum clauses said, on its way from [`super::extensions`] to [`super::lower`].

use crate::command::{DistributedBy, RejectClause};

#[derive(Default)]
pub(super) struct Extensions {
    pub distribution: Option<DistributedBy>,
    /// Present if ALTER TABLE sets the distribution or REORGANIZE.
    pub reorganize: Option<bool>,
    pub rejects: Option<RejectClause>,
}
