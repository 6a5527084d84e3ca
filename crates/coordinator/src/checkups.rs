//! The leader asks each coordinator how its work is going, as heartbeats ask the copies.
//!
//! A coordinator is *unfit* while its disk is stuck or failing and the other hosts' are not, while it keeps dying, or while
//! large packets cannot pass between it and some primary. It still votes, but it gives up the leadership and its clients.
//! A thread that waits for a disk cannot even end its session, so one whose disk stays stuck exits.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use interconnect::Network;
use model::call::{Call, Lane};
use model::{CommitNumber, CoordinatorId};
use parking_lot::Mutex;
use protocol::{Incarnation, Restarts};
use tokio::time::sleep;

use crate::{Coordinator, Leader};

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// A coordinator that has restarted should be known for that before its first client comes.
const REDIAL_INTERVAL: Duration = Duration::from_millis(200);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const STUCK_DISK_THAT_ENDS_A_PROCESS: Duration = Duration::from_secs(25);
/// A standby lags if it lacks a commit that the leader had so many checks ago.
const CHECKS_BEHIND: u32 = 5;

pub(crate) struct CheckUp {
    /// The leader's present verdict on the coordinator that is asked.
    pub(crate) is_unfit: bool,
}

impl Call for CheckUp {
    type Reply = Vitals;
    const NAME: &'static str = "check_up";
    const LANE: Lane = Lane::Control;
}

#[derive(Clone, Copy)]
pub(crate) struct Vitals {
    pub(crate) incarnation: Incarnation,
    pub(crate) disk_trouble: Duration,
    /// The last commit that it has applied, once it has joined the others.
    pub(crate) applied: Option<CommitNumber>,
}

pub fn serve(network: &Network, coordinator: &Arc<Coordinator>) {
    let coordinator = coordinator.clone();
    let incarnation = Incarnation(rand::random());
    network.handle(move |CheckUp { is_unfit }| {
        if is_unfit && memory::disk_stuck_for() >= STUCK_DISK_THAT_ENDS_A_PROCESS {
            coordinator.give_up("its disk is stuck");
        }
        let applied = coordinator.last_applied_commit();
        std::future::ready(Ok(Vitals { incarnation, disk_trouble: memory::disk_trouble(), applied }))
    });
}

#[derive(Default)]
pub(crate) struct Checkups(Mutex<BTreeMap<CoordinatorId, Record>>);

#[derive(Default)]
struct Record {
    restarts: Restarts,
    disk_trouble: Duration,
    /// A commit that the leader has had for `checks_behind` checks.
    due: CommitNumber,
    checks_behind: u32,
}

impl Record {
    fn note_progress(&mut self, applied: Option<CommitNumber>, leaders: CommitNumber) {
        if applied.is_some_and(|applied| applied < self.due) {
            self.checks_behind += 1;
        } else {
            self.due = leaders;
            self.checks_behind = 0;
        }
    }
}

impl Leader {
    /// Whether a coordinator should neither lead nor take clients.
    pub fn is_unfit(&self, coordinator: CoordinatorId) -> bool {
        let host = self.layout().coordinator_host(coordinator);
        let now = self.heartbeats.now();
        let of_record = |record: &Record| (record.restarts.keeps_dying(now), record.disk_trouble);
        let (keeps_dying, disk_trouble) = self.checkups.0.lock().get(&coordinator).map(of_record).unwrap_or_default();
        keeps_dying || self.heartbeats.is_unfit_for_sessions(host, disk_trouble)
    }

    /// Whether `status` should say that a coordinator is not doing its work, whether or not another could do better.
    pub(crate) fn is_failing(&self, coordinator: CoordinatorId) -> bool {
        let is_amiss =
            |record: &Record| record.checks_behind >= CHECKS_BEHIND || record.disk_trouble >= protocol::FAILING_DISK;
        let is_amiss = self.checkups.0.lock().get(&coordinator).is_some_and(is_amiss);
        is_amiss || self.is_unfit(coordinator)
    }

    pub(crate) async fn check_on_coordinators(&self) -> Infallible {
        join_all(self.log.peers.config.coordinator_ids().map(|id| self.keep_checking_on(id))).await;
        std::future::pending().await
    }

    /// Until the cluster version allows the call it is refused, and nothing is known.
    async fn keep_checking_on(&self, coordinator: CoordinatorId) {
        loop {
            let call = CheckUp { is_unfit: self.is_unfit(coordinator) };
            let vitals = self.log.peers.call(coordinator, &call, CALL_TIMEOUT).await.ok();
            let leaders = self.applied().state.commit();
            {
                let mut records = self.checkups.0.lock();
                let record = records.entry(coordinator).or_default();
                record.note_progress(vitals.and_then(|vitals| vitals.applied), leaders);
                if let Some(vitals) = vitals {
                    record.restarts.heard(self.heartbeats.now(), vitals.incarnation);
                    record.disk_trouble = vitals.disk_trouble;
                }
            }
            sleep(if vitals.is_some() { CHECK_EVERY } else { REDIAL_INTERVAL }).await;
        }
    }
}
