//! Has the primaries clone some storages, as one statement of a transaction.

use std::time::Duration;

use futures::future::try_join_all;
use model::{Result, Retry, RoleId, SegmentId, SqlError, StatementNumber, StorageId};
use protocol::{CloneStorages, Cloned};
use tokio::time::{Instant, sleep};

use crate::{Dispatcher, ReadView};

/// For so long a segment whose primary is lost is asked again.
const RETRY_TIMEOUT: Duration = Duration::from_secs(25);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

impl Dispatcher {
    /// Returns what each of the first `segments` did, and under which statement number.
    pub async fn clone_storages(
        &self,
        pairs: &[(StorageId, StorageId)],
        segments: u16,
        role: RoleId,
        view: &ReadView,
    ) -> Result<Vec<(SegmentId, StatementNumber, Cloned)>> {
        let began = Instant::now();
        let clone_on = |segment| async move {
            let mut outcome = self.clone_once(segment, pairs, role, view).await;
            while outcome.as_ref().is_err_and(|error| error.retry == Retry::AfterInterruption)
                && began.elapsed() < RETRY_TIMEOUT
            {
                sleep(RETRY_PAUSE).await;
                outcome = self.clone_once(segment, pairs, role, view).await;
            }
            outcome.map(|(statement, cloned)| (segment, statement, cloned))
        };
        try_join_all((0..segments).map(SegmentId).map(clone_on)).await
    }

    async fn clone_once(
        &self,
        segment: SegmentId,
        pairs: &[(StorageId, StorageId)],
        role: RoleId,
        view: &ReadView,
    ) -> Result<(StatementNumber, Cloned)> {
        let route = view.route(segment).await?;
        let statement = view.next_statement();
        let call =
            CloneStorages { pairs: pairs.to_vec(), stamp: view.stamp(segment, &route, statement), role: Some(role) };
        tokio::select! {
            cloned = self.network.call(&route.address, &call) => Ok((statement, cloned?)),
            () = view.leader.route_lost(segment, &route) => Err(SqlError::interrupted(format!("segment {segment} lost its primary"))),
        }
    }
}
