//! What each resource group is running, and what waits in it.

use std::collections::BTreeSet;
use std::sync::Arc;

use dispatch::{QueryState, QueryStatus};
use model::catalog::ResourceGroup;
use monitor::ListQueries;
use system::{Module, relation};

use super::{Live, Watcher};

pub(crate) const MODULE: Module<Live> = Module {
    relations: &[relation!(pg_catalog.gp_resgroup_status(12463), |live|
        for (group, running, queued) in live.watcher.sessions_by_group().await => {
            groupid: Oid = group.id,
            groupname: Name = &group.name,
            num_running: Int4 = *running,
            num_queueing: Int4 = *queued,
        }
    )],
    functions: &[],
};

impl Watcher {
    /// How many of each group's sessions have a query running on the segments, and how many have one queued.
    async fn sessions_by_group(&self) -> Vec<(Arc<ResourceGroup>, usize, usize)> {
        let queries = self.monitor.all_queries(ListQueries { progress: None, only: None }).await;
        let count = |group: &ResourceGroup, state| {
            let counts = |query: &&QueryStatus| {
                query.state == state && query.segments > 0 && query.origin.group == Some(group.id)
            };
            queries.iter().filter(counts).map(|query| query.origin.pid).collect::<BTreeSet<_>>().len()
        };
        let groups = self.view.catalog.roles().resource_groups();
        groups
            .map(|group| (group.clone(), count(&group, QueryState::Running), count(&group, QueryState::Queued)))
            .collect()
    }
}
