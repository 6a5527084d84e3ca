//! A query's place in admission, as its session's coordinator knows it.
//!
//! A new leader knows nothing of the memory that running queries have. So a query ends with its link and is run again,
//! unless it is of a transaction that the next link has, and is admitted again at once. It then goes on undisturbed.

use std::sync::Arc;
use std::time::Duration;

use admission::{Demand, EARLIEST_RECALL, Recall, Usage, WorkGrant};
use coordinator::{ReadPreference, Route};
use model::{Result, SegmentId, TxnId};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::lease_table::{LeaseId, LinkId};
use crate::link::Link;
use crate::requests::{AdmitWithGrant, AwaitRecall, GiveBackMemory, ReportWork, Request};
use crate::{LeaderHandle, Lease};

/// For so long a query runs on without a place under a new leader. That has yet to hear from the segments.
const READMISSION_TIMEOUT: Duration = Duration::from_secs(5);

/// A query's right to run, until it is dropped.
pub struct Admitted {
    /// A member of each segment that was asked for, in the same order.
    pub routes: Vec<Route>,
    pub grant: WorkGrant,
    demand: Demand,
    txn: Option<TxnId>,
    link: Mutex<Arc<Link>>,
    lease: Lease,
}

impl Admitted {
    /// Resolves once admission wants the query's memory back at least so urgently. Most queries end before this asks.
    pub async fn recalled(&self, urgency: Recall) {
        sleep(EARLIEST_RECALL).await;
        self.insist(|link, lease| AwaitRecall { link, lease, urgency }).await;
    }

    /// For a query whose segments have finished.
    pub async fn give_back_memory(&self) {
        self.insist(|link, lease| GiveBackMemory { link, lease }).await;
    }

    /// Returns a function that tells admission the query's work. It may be called after this is dropped, and may not be heard.
    pub fn work_reporter(&self, shape: u64, estimate: Duration) -> impl FnOnce(Duration, Usage) + Send + use<> {
        let link = self.link();
        move |work, usage| {
            let report = ReportWork { link: link.id, shape, estimate, work, usage: Some(usage) };
            drop(tokio::spawn(async move { link.call(report).await.ok() }))
        }
    }

    fn link(&self) -> Arc<Link> {
        self.link.lock().clone()
    }

    /// Never resolves once the admission has ended.
    async fn insist<R: Request>(&self, request: impl Fn(LinkId, LeaseId) -> R) {
        loop {
            let link = self.link();
            if link.call(request(link.id, self.lease.id)).await.is_ok() {
                return;
            }
            sleep(EARLIEST_RECALL).await;
        }
    }
}

impl LeaderHandle {
    /// Waits out any failover of these segments, and then for the query's turn. The leader fills in `blocks_others`.
    pub async fn admit(
        &self,
        demand: Demand,
        segments: &[SegmentId],
        preference: ReadPreference,
        txn: Option<TxnId>,
        mirrors: Option<Vec<SegmentId>>,
    ) -> Result<Admitted> {
        let ask = |link: &Link, lease| AdmitWithGrant {
            link: link.id,
            lease,
            demand,
            segments: segments.to_vec(),
            preference,
            txn,
            mirrors: mirrors.clone(),
        };
        let ((routes, grant), link, lease) = self.ask_for_lease(ask).await?;
        Ok(Admitted { routes, grant, demand, txn, link: Mutex::new(link), lease })
    }

    /// Like [`LeaderHandle::any_route_lost`], for a query that was admitted to these segments, if it uses any.
    pub async fn admission_lost(&self, admitted: Option<&Admitted>, segments: &[SegmentId]) -> Option<SegmentId> {
        let Some(admitted) = admitted else { return std::future::pending().await };
        let follow_leaders = async {
            loop {
                admitted.link().halted().await;
                *admitted.link.lock() = Box::pin(self.admit_again(admitted, segments)).await?;
            }
        };
        tokio::select! {
            segment = self.log.any_route_lost(segments, &admitted.routes) => Some(segment),
            none = follow_leaders => none,
        }
    }

    /// Returns the link on which the query now has its place.
    async fn admit_again(&self, admitted: &Admitted, segments: &[SegmentId]) -> Option<Arc<Link>> {
        let txn = admitted.txn.filter(|_| admitted.link().ended.is_cancelled())?;
        let link = self.locator.link().await.ok()?;
        let request = AdmitWithGrant {
            link: link.id,
            lease: admitted.lease.id,
            demand: admitted.demand,
            segments: segments.to_vec(),
            preference: ReadPreference::Primary,
            txn: Some(txn),
            mirrors: None,
        };
        timeout(READMISSION_TIMEOUT, link.call(request)).await.ok()?.ok()?;
        Some(link)
    }
}
