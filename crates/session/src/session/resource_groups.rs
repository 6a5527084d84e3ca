//! Holds a session to the limits of its resource group, which no setting of its own can raise.
//!
//! The group is looked up for each statement, as last committed, so a change reaches sessions that are already open.

use std::sync::Arc;
use std::time::Duration;

use model::catalog::{ResourceGroup, ServiceTerms, Tenant};

use super::Session;

impl Session {
    pub(super) fn statement_timeout(&self) -> Option<Duration> {
        let (_, group) = self.tenant();
        stricter(self.settings.timeout("statement_timeout"), group.statement_timeout)
    }

    pub(super) fn slot_timeout(&self) -> Option<Duration> {
        let (_, group) = self.tenant();
        group.concurrency.and(group.statement_timeout)
    }

    pub(super) fn service_terms(&self) -> ServiceTerms {
        let (tenant, group) = self.tenant();
        let temp_file_limit = stricter(self.settings.temp_file_limit(), group.temp_file_limit);
        ServiceTerms { tenant, temp_file_limit, ..ServiceTerms::default() }
    }

    fn tenant(&self) -> (Tenant, Arc<ResourceGroup>) {
        self.leader.with_latest_roles(|roles| roles.tenant_of(self.session_role(), self.current_role()))
    }
}

fn stricter<T: Ord>(own: Option<T>, of_group: Option<T>) -> Option<T> {
    own.into_iter().chain(of_group).min()
}
