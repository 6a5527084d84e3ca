//! Each coordinator asks all three how their work is going, as heartbeats ask the copies. Only the leader acts on the answers.
//! The standbys ask too, because a leader that dies may win the next election, and cannot count its own deaths.
//!
//! A coordinator is *unfit* while its disk is stuck or failing and the other hosts' are not, while it keeps dying, while
//! large packets cannot pass between it and some primary, or while it is blamed for connections that cannot be opened.
//! It still votes, but it gives up the leadership and its clients.
//! One that restarts should be known for that before its first client comes, so it is asked as it rejoins, and again as it links to the leader.
//! A thread that waits for a disk cannot even end its session, so one whose disk stays stuck exits.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use interconnect::Network;
use model::call::{Call, TrafficClass};
use model::config::ConfigDigest;
use model::{CommitNumber, CoordinatorId, SqlError};
use parking_lot::Mutex;
use protocol::{CoordinatorReport, FailedDial, Incarnation, Peer, Restarts};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::raft::Peers;
use crate::{Coordinator, Leader, Leadership};

const CHECK_EVERY: Duration = Duration::from_secs(1);
const REDIAL_INTERVAL: Duration = Duration::from_millis(200);
/// No query dials a coordinator that has no clients, so the other coordinators do.
const IDLE_DIAL_INTERVAL: Duration = Duration::from_secs(10);
const FRESH_CHECK_TIMEOUT: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A longer gap between two answers is a break even if no call failed, since the coordinator that asks was paused.
const MAX_ANSWER_GAP: Duration = CHECK_EVERY.saturating_add(CALL_TIMEOUT);
const STUCK_DISK_THAT_ENDS_A_PROCESS: Duration = Duration::from_secs(20);
const HEARSAY_LASTS: Duration = Duration::from_millis(2500);
/// A standby lags if it lacks a commit that the leader had so many checks ago.
const CHECKS_BEHIND: u32 = 5;

pub(crate) struct CheckUp {
    /// This call can cause an election, and almost any few bytes would decode as its other fields.
    pub(crate) config_digest: ConfigDigest,
    /// Whether the caller leads, and finds the coordinator that it asks unfit.
    pub(crate) is_unfit: bool,
    /// Whether the caller has seen that one keep dying.
    pub(crate) keeps_dying: bool,
}

impl Call for CheckUp {
    type Reply = Vitals;
    const NAME: &'static str = "check_up";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

#[derive(Clone)]
pub(crate) struct Vitals {
    pub(crate) incarnation: Incarnation,
    pub(crate) disk_trouble: Duration,
    /// The last commit that it has applied, once it has joined the others.
    pub(crate) applied: Option<CommitNumber>,
    /// Whether another coordinator has lately told it so.
    pub(crate) keeps_dying: bool,
    pub(crate) failed_dials: Vec<FailedDial>,
}

/// Answers the others, and asks them, from now on.
pub fn serve(peers: &Arc<Peers>, coordinator: &Arc<Coordinator>) {
    let asked = coordinator.clone();
    let incarnation = Incarnation(rand::random());
    let own_digest = peers.config.digest();
    let own_peers = peers.clone();
    let told_at = Mutex::new(None);
    peers.network.handle(move |CheckUp { config_digest, is_unfit, keeps_dying }| {
        if config_digest != own_digest {
            return std::future::ready(Err(SqlError::corrupted("the request is for a cluster of another shape")));
        }
        if is_unfit && disk::disk_stuck_for() >= STUCK_DISK_THAT_ENDS_A_PROCESS {
            asked.give_up("its disk is stuck");
        }
        if is_unfit {
            asked.note_verdict(true);
        }
        let mut told_at = told_at.lock();
        if keeps_dying && told_at.is_none() {
            own_peers.hasten_check_of(own_peers.me);
        }
        *told_at = keeps_dying.then(Instant::now).or(*told_at).filter(|at| at.elapsed() < HEARSAY_LASTS);
        let applied = asked.last_applied_commit();
        let keeps_dying = told_at.is_some();
        let failures = asked.checkups.sessions_network.get().map(|it| it.failed_dials()).unwrap_or_default();
        let failed_dials = FailedDial::list(&asked.config(), &failures);
        let disk_trouble = disk::disk_trouble();
        std::future::ready(Ok(Vitals { incarnation, disk_trouble, applied, keeps_dying, failed_dials }))
    });
    for other in peers.config.coordinator_ids() {
        tokio::spawn(keep_checking_on(other, peers.clone(), coordinator.clone()));
    }
}

impl Coordinator {
    /// Reports the failed dials of the sessions' network in this coordinator's vitals, from now on.
    pub async fn watch_dials(self: Arc<Self>, network: Arc<Network>) -> Infallible {
        self.checkups.sessions_network.get_or_init(|| network.clone());
        let keep_dialling_the_others = async {
            loop {
                sleep(IDLE_DIAL_INTERVAL).await;
                let config = self.config();
                let others = config.coordinator_ids().filter(|other| *other != self.id());
                let addresses: Vec<_> = others.map(|other| config.motion_address(other)).collect();
                join_all(addresses.iter().map(|address| network.try_dial(address))).await;
            }
        };
        tokio::select! {
            never = network.keep_redialling(|address| Peer::at(&self.config(), address).is_some()) => never,
            never = keep_dialling_the_others => never,
        }
    }

    /// Whether the last word of any leader was that this coordinator is unfit. It stands while no leader can be reached.
    pub fn is_found_unfit(&self) -> watch::Receiver<bool> {
        self.checkups.is_found_unfit.subscribe()
    }

    pub fn note_verdict(&self, is_unfit: bool) {
        self.checkups.note_verdict(is_unfit);
    }
}

async fn keep_checking_on(other: CoordinatorId, peers: Arc<Peers>, coordinator: Arc<Coordinator>) {
    let checkups = &coordinator.checkups;
    let config_digest = peers.config.digest();
    loop {
        let is_unfit = matches!(coordinator.leadership(), Leadership::Here(leader) if leader.is_unfit(other));
        // Only what this coordinator has seen itself is passed on, so no rumour lasts.
        let keeps_dying = checkups.with_record(other, |record, now| record.restarts.keeps_dying(now));
        let call = CheckUp { config_digest, is_unfit, keeps_dying };
        let asked_at = Instant::now();
        let vitals = peers.call(other, &call, CALL_TIMEOUT).await.ok();
        let applied_here = coordinator.last_applied_commit().unwrap_or_default();
        checkups.with_record(other, |record, now| record.note(now, vitals.as_ref(), applied_here));
        if vitals.is_some() {
            checkups.last_answered.send_modify(|checks| _ = checks.insert(other, asked_at));
        }
        let has_news = !keeps_dying && checkups.with_record(other, |record, now| record.restarts.keeps_dying(now));
        if !has_news {
            let wait = if vitals.is_some() { CHECK_EVERY } else { REDIAL_INTERVAL };
            let _or_it_is_due = timeout(wait, peers.check_soon[usize::from(other.0)].notified()).await;
        }
    }
}

/// Outlasts the terms.
pub(crate) struct Checkups {
    started: Instant,
    records: Mutex<BTreeMap<CoordinatorId, Record>>,
    /// When the last check that each answered was begun.
    last_answered: watch::Sender<BTreeMap<CoordinatorId, Instant>>,
    sessions_network: OnceLock<Arc<Network>>,
    is_found_unfit: watch::Sender<bool>,
}

impl Checkups {
    pub fn new() -> Checkups {
        Checkups {
            started: Instant::now(),
            records: Mutex::default(),
            last_answered: watch::Sender::default(),
            sessions_network: OnceLock::new(),
            is_found_unfit: watch::Sender::default(),
        }
    }

    pub fn note_verdict(&self, is_unfit: bool) {
        self.is_found_unfit.send_if_modified(|verdict| std::mem::replace(verdict, is_unfit) != is_unfit);
    }

    /// What the coordinators that answered their last check-up have said of their dials.
    pub fn reports(&self) -> Vec<CoordinatorReport> {
        let report = |(coordinator, record): (&CoordinatorId, &Record)| {
            let steady_for = record.last_answer - record.answering_since?;
            Some(CoordinatorReport { coordinator: *coordinator, steady_for, failed_dials: record.failed_dials.clone() })
        };
        self.records.lock().iter().filter_map(report).collect()
    }

    fn with_record<T>(&self, coordinator: CoordinatorId, work: impl FnOnce(&mut Record, Duration) -> T) -> T {
        work(self.records.lock().entry(coordinator).or_default(), self.started.elapsed())
    }
}

#[derive(Default)]
struct Record {
    restarts: Restarts,
    answering_since: Option<Duration>,
    last_answer: Duration,
    failed_dials: Vec<FailedDial>,
    is_said_to_fail: bool,
    disk_trouble: Duration,
    /// A commit that this coordinator has had for `checks_behind` checks.
    due: CommitNumber,
    checks_behind: u32,
}

impl Record {
    fn is_known_to_fail(&self, now: Duration) -> bool {
        self.is_said_to_fail || self.restarts.keeps_dying(now)
    }

    fn note(&mut self, now: Duration, vitals: Option<&Vitals>, applied_here: CommitNumber) {
        if vitals.and_then(|vitals| vitals.applied).is_some_and(|applied| applied < self.due) {
            self.checks_behind += 1;
        } else {
            self.due = applied_here;
            self.checks_behind = 0;
        }
        let unbroken_since = self.answering_since.filter(|_| now <= self.last_answer + MAX_ANSWER_GAP);
        self.answering_since = vitals.map(|_| unbroken_since.unwrap_or(now));
        if let Some(vitals) = vitals {
            self.last_answer = now;
            self.failed_dials.clone_from(&vitals.failed_dials);
            self.restarts.heard(now, vitals.incarnation);
            self.is_said_to_fail = vitals.keeps_dying;
            self.disk_trouble = vitals.disk_trouble;
        }
    }
}

impl Leader {
    /// Waits briefly for a check that begins now, since the last may have been answered by an earlier process.
    pub async fn check_afresh(&self, coordinator: CoordinatorId) {
        let now = Instant::now();
        self.log.peers.hasten_check_of(coordinator);
        let mut checks = self.checkups.last_answered.subscribe();
        let answered = checks.wait_for(|checks| checks.get(&coordinator).is_some_and(|asked_at| *asked_at >= now));
        let _or_it_is_out_of_reach = timeout(FRESH_CHECK_TIMEOUT, answered).await;
    }

    /// Whether it has won an election though it is known to fail, and so will end its sessions as soon as it has handed over.
    pub async fn is_about_to_give_way(&self) -> bool {
        let me = self.log.peers.me;
        if !self.checkups.last_answered.borrow().contains_key(&me) {
            self.check_afresh(me).await;
        }
        self.checkups.with_record(me, |record, now| record.is_known_to_fail(now)) && self.fit_standby().await.is_some()
    }

    /// Whether a coordinator should neither lead nor take clients.
    pub fn is_unfit(&self, coordinator: CoordinatorId) -> bool {
        let (fails, disk_trouble) =
            self.checkups.with_record(coordinator, |record, now| (record.is_known_to_fail(now), record.disk_trouble));
        fails || self.heartbeats.is_unfit_for_sessions(self.layout().coordinator_host(coordinator), disk_trouble)
    }

    /// Whether `status` should say that a coordinator is not doing its work, whether or not another could do better.
    pub(crate) fn is_failing(&self, coordinator: CoordinatorId) -> bool {
        let is_amiss = self.checkups.with_record(coordinator, |record, _| {
            record.checks_behind >= CHECKS_BEHIND || record.disk_trouble >= protocol::FAILING_DISK
        });
        is_amiss || self.is_unfit(coordinator)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nobody_counts_as_answering_while_the_coordinator_that_asks_is_paused() {
        let vitals = Vitals {
            incarnation: Incarnation(1),
            disk_trouble: Duration::ZERO,
            applied: None,
            keeps_dying: false,
            failed_dials: Vec::new(),
        };
        let mut record = Record::default();
        for (now, answering_since) in [(1, 1), (2, 1), (7, 1), (60, 60), (61, 60)] {
            record.note(Duration::from_secs(now), Some(&vitals), CommitNumber(0));
            assert_eq!(record.answering_since, Some(Duration::from_secs(answering_since)));
        }
    }
}
