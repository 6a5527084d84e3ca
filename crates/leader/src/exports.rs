//! Snapshots that a transaction offers to others: `pg_export_snapshot` and `SET TRANSACTION SNAPSHOT`.
//!
//! An export stays on its own coordinator, which its name tells. Another coordinator fetches the state and pins it too.
//!
//! Invariant: an imported snapshot is pinned at every moment, first by the export and then by the importer. So an import
//! succeeds only if the export was still there after the leader had heard of the importer's pin.
//!
//! The exception is an export that keeps the segments from writing, which is released like any transaction's snapshot.
//! The log says so first. So an importer that looks at the log after taking its pin knows to read it as history.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use interconnect::Network;
use model::call::{Call, TrafficClass};
use model::config::COORDINATORS;
use model::{CoordinatorId, Result, Site, SqlError, SqlState};
use parking_lot::Mutex;
use protocol::ClusterState;
use tokio::time::timeout;

use crate::row_counts::RowCounts;
use crate::{LeaderHandle, ReleasableSnapshot, Snapshot};

/// How long an import waits for the exporter's coordinator and the leader.
const TIMEOUT: Duration = Duration::from_secs(15);
/// History that is kept for so long outlasts a dump.
const MIN_HISTORY: Duration = Duration::from_hours(24);

/// This coordinator's, by their numbers, which are random.
#[derive(Clone, Default)]
pub(crate) struct Exports(Arc<Mutex<HashMap<u64, Arc<Exported>>>>);

struct Exported {
    state: ClusterState,
    snapshot: ReleasableSnapshot,
    /// Too short a history cannot stand in for a pin.
    _lasting_pin: Option<Snapshot>,
}

/// The snapshot can be imported until this is dropped.
pub struct Export {
    exports: Exports,
    coordinator: CoordinatorId,
    number: u64,
}

pub(crate) struct GetExport {
    pub number: u64,
}

impl Call for GetExport {
    type Reply = Option<ClusterState>;
    const NAME: &'static str = "leader.get_export";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

impl Exports {
    pub fn serve(network: &Network) -> Exports {
        let exports = Exports::default();
        let served = exports.clone();
        network.handle(move |GetExport { number }| {
            std::future::ready(Ok(served.get(number).map(|exported| exported.state.clone())))
        });
        exports
    }

    fn get(&self, number: u64) -> Option<Arc<Exported>> {
        self.0.lock().get(&number).cloned()
    }
}

impl Export {
    /// It has the form of PostgreSQL's.
    pub fn name(&self) -> String {
        format!("{:08X}-{:016X}-1", self.coordinator.0, self.number)
    }
}

fn parse(name: &str) -> Option<(CoordinatorId, u64)> {
    let (coordinator, number) = name.strip_suffix("-1")?.split_once('-')?;
    let coordinator = u8::from_str_radix(coordinator, 16).ok().filter(|id| usize::from(*id) < COORDINATORS)?;
    Some((CoordinatorId(coordinator), u64::from_str_radix(number, 16).ok()?))
}

impl Drop for Export {
    fn drop(&mut self) {
        self.exports.0.lock().remove(&self.number);
    }
}

impl LeaderHandle {
    pub fn export_snapshot(&self, snapshot: &Snapshot) -> Export {
        let (exports, number) = (self.locator.exports.clone(), rand::random());
        let has_history = snapshot.state().timeline().is_some_and(|timeline| timeline.keep >= MIN_HISTORY);
        let _lasting_pin = (!has_history).then(|| snapshot.clone());
        let exported = Exported { state: snapshot.state().clone(), snapshot: snapshot.releasable(), _lasting_pin };
        exported.snapshot.exempt_from_memory_limit();
        exports.0.lock().insert(number, Arc::new(exported));
        Export { exports, coordinator: self.locator.coordinator().id(), number }
    }

    pub async fn import_snapshot(&self, name: &str) -> Result<ReleasableSnapshot> {
        let found = match parse(name) {
            None => None,
            Some((exporter, number)) if exporter == self.locator.coordinator().id() => {
                let exported = self.locator.exports.get(number);
                exported.map(|it| it.snapshot.snapshot().unwrap_or_else(|| self.adopt(it.state.clone())))
            }
            Some((exporter, number)) => timeout(TIMEOUT, self.fetch_export(exporter, GetExport { number }))
                .await
                .map_err(|_| SqlError::unavailable(Site::Coordinator))??,
        };
        let message = format!("invalid snapshot identifier: \"{name}\"");
        let imported = found.ok_or_else(|| SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message))?.releasable();
        imported.release_if_due(self.snapshot().await?.state());
        Ok(imported)
    }

    fn adopt(&self, state: ClusterState) -> Snapshot {
        let term = self.locator.latest_link().term;
        Snapshot { pinned: self.log.adopt_snapshot(state), term, row_counts: RowCounts::default() }
    }

    async fn fetch_export(&self, exporter: CoordinatorId, call: GetExport) -> Result<Option<Snapshot>> {
        let (network, address) = (&self.locator.network, self.config().motion_address(exporter));
        let Some(state) = network.call(&address, &call).await? else { return Ok(None) };
        let adopted = self.adopt(state);
        // The first renewal to be answered may have been sent before the pin.
        let mut renewals = self.locator.leases.ends_confirmed.subscribe();
        for _ in 0..2 {
            renewals.changed().await.expect("the locator has the sender");
        }
        let term = self.locator.latest_link().term;
        Ok(network.call(&address, &call).await?.map(|_| Snapshot { term, ..adopted }))
    }
}
