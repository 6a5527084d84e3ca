//! What a statement's Greenplum clauses said, on its way from [`super::extensions`] to [`super::lower`].

use crate::command::{DistributedBy, RejectClause};

#[derive(Default)]
pub(super) struct Extensions {
    pub distribution: Option<DistributedBy>,
    pub rejects: Option<RejectClause>,
}
