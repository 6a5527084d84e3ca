//! Takes all work off one host, so that it can be stopped without failing a statement.
//!
//! The log names the host that is draining, so a drain outlasts both the command that began it and a change of leader.
//! [`protocol::FailureDetector`] moves the segments' roles. This module moves the clients and the leadership:
//!
//! - The sessions of a coordinator on that host end between transactions, and new ones are refused. Nobody waits for that.
//! - A change of leader runs reads again, which some cannot be. So a leader on that host then needs a moment at which
//!   no client [depends](crate::Dependence) on it. It pauses new transactions until that comes, and hands over. A pause
//!   that runs out costs only that wait. Later ones may last longer, so that a load of long queries is outlasted in the end.
//! - A `setval` cannot be repeated, so each counts as a transaction that must end first.
//! - A pause lets a session go on while another waits or polls for its advisory lock, since that one's transaction could not end otherwise.
//! - Transactions and advisory locks [pass to the successor](crate::succession).

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use interconnect::Network;
use model::call::{Call, TrafficClass};
use model::config::ConfigDigest;
use model::{CoordinatorId, HostId, Result, SqlError, SqlState, TxnId};
use protocol::{ClusterState, Command};
use tokio::time::{Instant, sleep, timeout};

use crate::{Coordinator, Leader};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const QUIET_CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// How often a leader that turns its clients away makes sure that they have somewhere to go.
const CHECK_SUCCESSOR_EVERY: Duration = Duration::from_secs(1);
/// A pause may last this long, or half as long as the handover has been due if that is longer.
const FIRST_PAUSE_LIMIT: Duration = Duration::from_secs(5);
/// Every client waits out a pause, so none is longer than this until longer transactions have been seen to end.
const LONG_PAUSE: Duration = Duration::from_secs(30);
/// A transaction of this age may be polling for a lock. Sessions that merely try each other's locks must not keep each other going.
const AGE_OF_POLLER: Duration = Duration::from_millis(500);
/// The least time between two pauses that are tried only because an old transaction may be polling.
const BETWEEN_TRIES_FOR_POLLERS: Duration = Duration::from_secs(20);
/// Longer than the ordinary election that follows a handover which the standby did not take up.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the leader waits for a standby. One that is silent has no clients that a drain could spare anything.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a standby pauses its clients unless it is asked again.
const STANDBY_PAUSE: Duration = Duration::from_secs(5);

/// Begins to drain a host, unless it is draining already.
pub struct Drain {
    pub config_digest: ConfigDigest,
    pub host: HostId,
}

impl Call for Drain {
    /// Why the host cannot be stopped yet. It can if there is no reason.
    type Reply = Vec<String>;
    const NAME: &'static str = "drain";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

/// Lets a host take its roles and clients back.
pub struct Undrain {
    pub config_digest: ConfigDigest,
    pub host: HostId,
}

impl Call for Undrain {
    type Reply = ();
    const NAME: &'static str = "undrain";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

/// Has a standby keep its idle clients from starting a transaction, or let them again.
pub(crate) struct PauseClients {
    pub is_paused: bool,
    /// The holders of advisory locks that may begin one transaction all the same.
    pub passes: Vec<TxnId>,
}

impl Call for PauseClients {
    /// For how long its oldest transaction has been open, if it has any.
    type Reply = Option<Duration>;
    const NAME: &'static str = "pause_clients";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

/// Asks the standby on the draining host how many clients it still has.
pub(crate) struct CountClients;

impl Call for CountClients {
    type Reply = usize;
    const NAME: &'static str = "count_clients";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

pub(crate) fn is_on_draining_host(state: &ClusterState, coordinator: CoordinatorId) -> bool {
    state.draining().is_some_and(|host| host == state.layout().coordinator_host(coordinator))
}

/// How long the load's transactions last. One that never ends says nothing of that, and earns no longer pause.
#[derive(Default)]
struct TransactionAges {
    oldest_open: Duration,
    oldest_ended: Duration,
    /// For how long the handover must have been due before a polled lock earns another pause.
    next_try_for_pollers: Duration,
}

impl TransactionAges {
    fn note(&mut self, oldest_open: Duration) {
        // Ages come from several coordinators, so a slight fall may be only a late answer.
        if oldest_open + LOOK_EVERY < self.oldest_open {
            self.oldest_ended = self.oldest_ended.max(self.oldest_open);
        }
        self.oldest_open = oldest_open;
    }

    /// Called when a pause has run out. What is still open may have waited for the pause itself, as when its client needs a
    /// second connection. So it counts only if it is seen again, after the others have had their turn.
    fn forget_open(&mut self) {
        self.oldest_open = Duration::ZERO;
    }

    /// The old transaction may be no poller and never end, so such tries grow ever rarer.
    fn note_try_for_pollers(&mut self, due_for: Duration) {
        self.next_try_for_pollers = due_for * 2 + BETWEEN_TRIES_FOR_POLLERS;
    }

    fn pause_limit(&self, due_for: Duration) -> Duration {
        (due_for / 2).clamp(FIRST_PAUSE_LIMIT, LONG_PAUSE.max(self.oldest_ended * 3 / 2))
    }
}

impl Coordinator {
    /// Returns how many remain.
    fn dismiss_clients(&self) -> usize {
        let turned_away: Vec<_> =
            self.config().coordinator_ids().filter(|id| self.turns_away_clients_of(*id)).collect();
        self.clients.dismiss(|entry| turned_away.contains(&entry))
    }

    pub(crate) async fn dismiss_drained_clients(&self) -> Infallible {
        let log = self.local_log().await;
        loop {
            log.wait_for(ClusterState::draining).await;
            self.dismiss_clients();
            sleep(LOOK_EVERY).await;
        }
    }

    /// Until this coordinator has applied the drain it may let in more clients, so it waits for that first.
    async fn count_clients(&self) -> usize {
        let knows_of_drain = async { self.local_log().await.wait_for(ClusterState::draining).await };
        let _or_its_log_is_stuck = timeout(STANDBY_TIMEOUT / 2, knows_of_drain).await;
        self.dismiss_clients()
    }
}

pub fn serve(network: &Network, coordinator: &Arc<Coordinator>) {
    let clients = coordinator.clients.clone();
    network.handle(move |PauseClients { is_paused, passes }| {
        clients.let_pass(&passes);
        clients.pause_for(if is_paused { STANDBY_PAUSE } else { Duration::ZERO });
        std::future::ready(Ok(clients.report_dependents().map(|since| since.elapsed())))
    });
    let asked = coordinator.clone();
    network.handle(move |CountClients| {
        let coordinator = asked.clone();
        async move { Ok(coordinator.count_clients().await) }
    });
    let asked = coordinator.clone();
    network.handle(move |Drain { config_digest, host }| {
        let coordinator = asked.clone();
        async move { leader_for(&coordinator, config_digest, host)?.drain(host).await }
    });
    let asked = coordinator.clone();
    network.handle(move |Undrain { config_digest, host }| {
        let coordinator = asked.clone();
        async move { leader_for(&coordinator, config_digest, host)?.decree(Command::Undrain(host)).await }
    });
}

fn leader_for(coordinator: &Coordinator, config_digest: ConfigDigest, host: HostId) -> Result<Arc<Leader>> {
    let leader = coordinator.leader_for_operator(config_digest)?;
    if leader.layout().has_host(host) { Ok(leader) } else { Err(SqlError::corrupted("the cluster has no such host")) }
}

impl Leader {
    async fn drain(&self, host: HostId) -> Result<Vec<String>> {
        let layout = self.layout();
        let refusal = |reason: String| Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, reason));
        match self.applied().state.draining() {
            _ if layout.active_host(host).is_none() => return Ok(Vec::new()),
            _ if layout.host_count() < 3 => {
                return refusal("a cluster of two hosts cannot do without either, so it cannot be drained".into());
            }
            Some(other) if other != host => {
                return refusal(format!("{} is draining, and only one host may at a time", layout.host(other).name));
            }
            Some(_) => {}
            None => self.decree(Command::Drain(host)).await?,
        }
        let obstacles = self.obstacles_to_stopping(host).await;
        // A deposed leader's view may be stale.
        self.confirm().await?;
        Ok(obstacles)
    }

    async fn obstacles_to_stopping(&self, host: HostId) -> Vec<String> {
        let peers = &self.log.peers;
        let mut obstacles = Vec::new();
        let roster = self.roster();
        let affected = roster.copies.chunk_by(|a, b| a.segment == b.segment).filter(|copies| {
            let others = copies.iter().filter(|copy| copy.place.host != host && copy.is_member && copy.is_up);
            copies.iter().any(|copy| copy.place.host == host) && others.count() < 2
        });
        let segments: Vec<_> = affected.map(|copies| copies[0].segment.to_string()).collect();
        if !segments.is_empty() {
            obstacles.push(format!("these segments still need it: {}", segments.join(", ")));
        }
        if self.is_on_draining_host(peers.me) {
            obstacles
                .push("its coordinator leads, and waits for its own transactions and for all running reads".into());
        } else if self.count_clients_of_draining_standby().await > 0 {
            obstacles.push("clients of its coordinator are still in transactions".into());
        }
        // A coordinator that restarts must hear from both of the others, and meanwhile they are the majority.
        let layout = self.layout();
        let has_coordinator = peers.config.coordinator_ids().any(|id| layout.coordinator_host(id) == host);
        for standby in peers.others().filter(|standby| !self.is_on_draining_host(*standby)) {
            if has_coordinator && !self.hears_from(standby).await {
                let name = &layout.host(layout.coordinator_host(standby)).name;
                obstacles.push(format!("the coordinator on {name} does not answer"));
            }
        }
        obstacles
    }

    pub(crate) fn is_on_draining_host(&self, coordinator: CoordinatorId) -> bool {
        is_on_draining_host(&self.applied().state, coordinator)
    }

    /// Counts the sessions that run on that standby, and those that it forwards here.
    pub(crate) async fn count_clients_of_draining_standby(&self) -> usize {
        let peers = &self.log.peers;
        let Some(standby) = peers.others().find(|standby| self.is_on_draining_host(*standby)) else { return 0 };
        let forwarded = self.clients.dismiss(|entry| entry == standby);
        forwarded + peers.call(standby, &CountClients, STANDBY_TIMEOUT).await.unwrap_or(0)
    }

    /// Pauses the standbys' clients, except for `passes`, or with `None` lets all go on. Returns the age of the oldest transaction on any coordinator.
    /// It returns none only if no client has a pass either, so that none can begin one while the pause lasts.
    async fn oldest_transaction(&self, passes: Option<Vec<TxnId>>) -> Option<Duration> {
        let peers = &self.log.peers;
        let is_paused = passes.is_some();
        let passes = passes.unwrap_or_default();
        self.clients.let_pass(&passes);
        let about_to_begin = (!passes.is_empty()).then_some(Duration::ZERO);
        let pause = PauseClients { is_paused, passes };
        let answers = join_all(peers.others().map(|standby| peers.call(standby, &pause, STANDBY_TIMEOUT))).await;
        let own = self.clients.busy_since().map(|since| since.elapsed());
        answers.into_iter().flatten().fold(own.max(about_to_begin), Ord::max)
    }

    /// Who may go on during a pause, in which the oldest transaction had this age at the last look.
    fn passes(&self, oldest: Duration) -> Vec<TxnId> {
        let mut passes = self.locks.awaited_advisory_holders();
        if oldest >= AGE_OF_POLLER {
            passes.extend(self.locks.polled_advisory_holders());
        }
        passes
    }

    pub(crate) async fn drain_coordinators(&self) -> Infallible {
        let me = self.log.peers.me;
        let mut due = None;
        let mut next_check = Instant::now();
        loop {
            sleep(LOOK_EVERY).await;
            if !self.is_on_draining_host(me) {
                self.clients.set_leaving(false);
                due = None;
                next_check = Instant::now();
                continue;
            }
            if Instant::now() >= next_check {
                self.clients.set_leaving(self.fit_standby().await.is_some());
                next_check = Instant::now() + CHECK_SUCCESSOR_EVERY;
            }
            if !self.clients.is_leaving() {
                continue;
            }
            // A pause might hold up what one of its own clients waits for. But only a pause may give a poller its turn.
            if self.clients.dismiss(|entry| entry == me) == 0 || !self.locks.polled_advisory_holders().is_empty() {
                let (since, ages) = due.get_or_insert_with(|| (Instant::now(), TransactionAges::default()));
                self.try_quiet_handover(since.elapsed(), ages).await;
            }
        }
    }

    async fn try_quiet_handover(&self, due_for: Duration, ages: &mut TransactionAges) {
        let pause_limit = ages.pause_limit(due_for);
        let mut oldest = self.oldest_transaction(None).await.unwrap_or_default();
        ages.note(oldest);
        // A transaction that has already lasted as long as the pause could is unlikely to end within it, unless it polls
        // for a lock. Polling is not fair, so it may get its turn only once a pause keeps the holder from taking another.
        let is_too_old = oldest > pause_limit;
        if is_too_old && (due_for < ages.next_try_for_pollers || self.locks.polled_advisory_holders().is_empty()) {
            return;
        }
        let Some(successor) = self.fit_standby().await else { return };
        if is_too_old {
            ages.note_try_for_pollers(due_for);
        }
        let began = Instant::now();
        let mut pause = self.clients.pause();
        while let Some(age) = self.oldest_transaction(Some(self.passes(oldest))).await {
            oldest = age;
            ages.note(age);
            let is_in_vain = began.elapsed() > pause_limit;
            if is_in_vain || !self.is_on_draining_host(self.log.peers.me) {
                drop(pause);
                ages.forget_open();
                self.oldest_transaction(None).await;
                // The transactions that were held back get their turn before the next attempt.
                sleep(began.elapsed()).await;
                return;
            }
            sleep(QUIET_CHECK_INTERVAL).await;
        }
        tracing::info!(paused = ?began.elapsed(), "handing over to coordinator {successor}, since this host is draining");
        // The end of the term drops this task, and the pause with it. So clients reconnect only when there is a successor.
        pause.ends_sessions = true;
        self.log.hand_over_to(successor).await;
        sleep(HANDOVER_TIMEOUT).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_grow_to_outlast_transactions_that_end_but_not_one_that_stays_open() {
        let hour = Duration::from_secs(3600);
        let mut ages = TransactionAges::default();
        for age in [Duration::from_secs(10), Duration::from_secs(200)] {
            ages.note(age);
        }
        assert_eq!(ages.pause_limit(hour), LONG_PAUSE);
        ages.note(Duration::from_secs(100));
        assert_eq!(ages.pause_limit(hour), Duration::from_secs(300));
        assert_eq!(ages.pause_limit(Duration::ZERO), FIRST_PAUSE_LIMIT);
    }

    #[test]
    fn a_transaction_that_ends_as_soon_as_a_pause_has_run_out_earns_no_longer_one() {
        let hour = Duration::from_secs(3600);
        let mut ages = TransactionAges::default();
        ages.note(LONG_PAUSE);
        ages.forget_open();
        ages.note(Duration::ZERO);
        assert_eq!(ages.pause_limit(hour), LONG_PAUSE);
        ages.note(LONG_PAUSE);
        ages.forget_open();
        ages.note(LONG_PAUSE * 2);
        ages.note(Duration::ZERO);
        assert_eq!(ages.pause_limit(hour), LONG_PAUSE * 3);
    }
}
