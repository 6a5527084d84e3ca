//! Follows the elections, opens a link to each leader in turn, and keeps renewing it.
//!
//! Invariant: this process has at most one link that has not ended, and each new one is told of every open session.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use admission::Admission;
use coordinator::{Coordinator, Leader, Leadership, LocalLog};
use futures::future::join_all;
use interconnect::{CallError, LinkTrial, Network, PathWatch};
use model::call::TrafficClass;
use model::config::{COORDINATORS, ClusterConfig};
use model::{CommitNumber, CoordinatorId, QueryId, Result, Site, SqlError, Term};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::LeaderHandle;
use crate::contact::Contact;
use crate::exports::Exports;
use crate::fitness::{CHECK_EVERY, Fitness, UNFIT_REASON};
use crate::leases::Leases;
use crate::link::{Link, Transport};
use crate::requests::{self, AwaitCommit, OpenLink, Renew};
use crate::server::{News, Server};

/// Longer than an election takes, unless disks are slow to flush its votes.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(6);
/// How long a leader is awaited while a majority is there to elect one.
const SLOW_ELECTION_TIMEOUT: Duration = Duration::from_secs(30);
const FIRST_LINK_TIMEOUT: Duration = Duration::from_secs(1);
/// A link is renewed this often, and at once when a lease is released.
const RENEW_EVERY: Duration = Duration::from_millis(100);
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// A leader that is only starved is replaced within this time.
const MAX_SILENCE: Duration = Duration::from_secs(20);
/// While an election is under way, a silent leader is waited for only this long.
const SILENCE_IN_ELECTION: Duration = Duration::from_secs(3);

const EXCHANGE_EVERY: Duration = Duration::from_secs(2);
/// Coordinators use it for nothing else, so an echo holds up no call.
const EXCHANGE_CLASS: TrafficClass = TrafficClass::Files;

/// Gives out [`LeaderHandle`]s. A coordinator process has one.
pub struct Locator {
    coordinator: Arc<Coordinator>,
    pub(crate) network: Arc<Network>,
    pub(crate) exports: Exports,
    pub(crate) past: crate::past::PastCache,
    pub(crate) admission: Arc<Admission>,
    pub(crate) leases: Arc<Leases>,
    /// The latest link, which may have ended.
    link: watch::Sender<Option<Arc<Link>>>,
    /// It is there while this process leads.
    server: watch::Sender<Option<Arc<Server>>>,
    pub(crate) fitness: Fitness,
    contact: Mutex<Contact>,
    /// Follows `contact`.
    is_overdue: watch::Sender<bool>,
    queries_numbered: AtomicU64,
}

impl Locator {
    /// The standbys' requests arrive by `network`, and are answered on the caller's runtime.
    pub fn start(coordinator: Arc<Coordinator>, network: Arc<Network>, config: &ClusterConfig) -> Arc<Locator> {
        // Hosts are taken to be like this one.
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let workers = config.host_ids().map(|host| config.worker_threads(host, cores)).next().unwrap_or(1);
        let locator = Arc::new(Locator {
            leases: Arc::new(Leases::new(coordinator.custody())),
            coordinator,
            exports: Exports::serve(&network),
            past: Default::default(),
            network,
            admission: Admission::new(memory::lendable_bytes(config.segment_memory.bytes()), workers),
            link: watch::Sender::default(),
            server: watch::Sender::default(),
            fitness: Fitness::default(),
            contact: Mutex::default(),
            is_overdue: watch::Sender::default(),
            queries_numbered: AtomicU64::new(1),
        });
        requests::serve(&locator.network, &locator.server.subscribe());
        tokio::spawn(locator.coordinator.clone().watch_dials(locator.network.clone()));
        tokio::spawn(locator.clone().follow_leaders());
        tokio::spawn(locator.clone().keep_time());
        for peer in config.coordinator_ids().filter(|peer| *peer != locator.coordinator.id()) {
            tokio::spawn(locator.clone().keep_exchanging(peer));
        }
        tokio::spawn(locator.clone().give_way_if_only_small_packets_pass());
        locator
    }

    /// This process's coordinator, whether or not it leads.
    pub fn coordinator(&self) -> &Coordinator {
        &self.coordinator
    }

    /// Waits out any election. Returns the leader if a new client is to be forwarded to it, rather than served here.
    pub async fn leader_to_forward_to(&self) -> Result<Option<CoordinatorId>> {
        // A leader may have only just come within reach.
        let _or_it_has_not = timeout(FIRST_LINK_TIMEOUT, self.in_touch()).await;
        let mut given_up = pin!(self.election_overdue());
        loop {
            let changed = self.coordinator.leadership_changed();
            match self.coordinator.leadership() {
                Leadership::Here(leader) if leader.is_about_to_give_way().await => return Err(host_is_failing()),
                Leadership::Here(_) => return Ok(None),
                _ if self.is_cut_off() => return Err(out_of_touch()),
                Leadership::Elsewhere(leader, _) => {
                    self.refuse_if_unfit().await?;
                    return Ok(self.fitness.is_impaired().then_some(leader));
                }
                Leadership::Unknown if self.is_unfit_and_unlinked() => return Err(host_is_failing()),
                Leadership::Unknown => tokio::select! {
                    biased;
                    () = changed => {}
                    () = &mut given_up => return Err(no_leader()),
                },
            }
        }
    }

    /// Whether a new client must wait for a leader. It is then served here, since each link judges this coordinator's fitness afresh.
    pub fn holds_own_clients_back(&self) -> bool {
        matches!(self.coordinator.leadership(), Leadership::Unknown)
    }

    /// Returns when it is no use to go on waiting for a leader.
    async fn election_overdue(&self) {
        let last_term = self.link.borrow().as_ref().map_or(Term(0), |link| link.term);
        let election = async {
            sleep(ELECTION_TIMEOUT).await;
            while self.coordinator.has_majority_after(last_term).await {
                sleep(ELECTION_TIMEOUT).await;
            }
        };
        tokio::select! {
            _ = timeout(SLOW_ELECTION_TIMEOUT, election) => {}
            () = self.cut_off() => {}
        }
    }

    /// A client that is forwarded would still depend on this process and its links. Drivers try their next address on 57P03.
    async fn refuse_if_unfit(&self) -> Result<()> {
        // A process that has only just started learns the verdict as its first link opens.
        let mut links = self.link.subscribe();
        let _ = timeout(FIRST_LINK_TIMEOUT, links.wait_for(Option::is_some)).await;
        let is_unfit = |link: &Arc<Link>| link.news.borrow().unfit.contains(&self.coordinator.id());
        let is_said_to_be_unfit = self.link.borrow().as_ref().is_some_and(is_unfit);
        // Its own verdict lags the news. A client that was let in between the two would be forwarded for as long as it stayed.
        if is_said_to_be_unfit || self.fitness.is_unfit() || self.is_unfit_and_unlinked() {
            return Err(host_is_failing());
        }
        Ok(())
    }

    /// Returns the reason, when this coordinator has long been unable to serve its sessions, though another might.
    pub async fn found_unfit(&self) -> String {
        tokio::select! {
            reason = self.fitness.lost() => reason,
            () = self.unfit_and_unlinked() => UNFIT_REASON.to_owned(),
            () = self.cut_off() => "it cannot reach a leading coordinator".to_owned(),
        }
    }

    /// While it leads a majority, no other coordinator could do better.
    pub(crate) fn is_cut_off(&self) -> bool {
        *self.is_overdue.borrow() && !matches!(self.coordinator.leadership(), Leadership::Here(_))
    }

    /// Returns when this coordinator has for too long been unable to work with a leader, and so cannot even forward a client.
    pub async fn cut_off(&self) {
        let mut is_overdue = self.is_overdue.subscribe();
        while is_overdue.wait_for(|is_overdue| *is_overdue).await.is_ok() && !self.is_cut_off() {
            sleep(RENEW_EVERY).await;
        }
    }

    async fn in_touch(&self) {
        while self.is_cut_off() {
            sleep(RETRY_PAUSE).await;
        }
    }

    fn update_contact(&self, update: impl FnOnce(&mut Contact)) {
        let mut contact = self.contact.lock();
        update(&mut contact);
        let is_overdue = contact.is_overdue();
        if self.is_overdue.send_if_modified(|was| std::mem::replace(was, is_overdue) != is_overdue) {
            tracing::warn!(refuses_clients = is_overdue, "this coordinator's contact with the others has changed");
        }
    }

    async fn keep_time(self: Arc<Self>) -> Infallible {
        loop {
            sleep(CHECK_EVERY).await;
            let link = self.link.borrow().clone().filter(|link| !link.ended.is_cancelled());
            if link.is_some_and(|link| self.is_singled_out(&link.news.borrow())) {
                self.update_contact(Contact::note_singled_out);
            }
            self.update_contact(Contact::check);
        }
    }

    /// Raft's heartbeats are small, so they would keep in office a leader with which nobody can work. It may not even serve yet.
    async fn give_way_if_only_small_packets_pass(self: Arc<Self>) -> Infallible {
        let is_in_doubt = || self.contact.lock().is_in_doubt() && self.coordinator.is_elected();
        loop {
            sleep(CHECK_EVERY).await;
            if !is_in_doubt() {
                continue;
            }
            let config = self.coordinator.config();
            let standbys = config.coordinator_ids().filter(|id| *id != self.coordinator.id());
            let addresses: Vec<_> = standbys.map(|id| config.motion_address(id)).collect();
            let trials = join_all(addresses.iter().map(|address| self.network.try_link(address))).await;
            if trials.contains(&LinkTrial::OnlySmallPackets) && !trials.contains(&LinkTrial::Passed) && is_in_doubt() {
                tracing::warn!("giving up the leadership, since large packets reach neither standby");
                self.coordinator.give_way().await;
            }
        }
    }

    /// A coordinator that cannot open connections has no link over which to hear that it is unfit.
    fn is_unfit_and_unlinked(&self) -> bool {
        let is_unlinked = self.link.borrow().as_ref().is_none_or(|link| link.ended.is_cancelled());
        is_unlinked && *self.coordinator.is_found_unfit().borrow()
    }

    async fn unfit_and_unlinked(&self) {
        let mut verdict = self.coordinator.is_found_unfit();
        while verdict.wait_for(|is_unfit| *is_unfit).await.is_ok() && !self.is_unfit_and_unlinked() {
            sleep(RENEW_EVERY).await;
        }
    }

    /// Waits out any election.
    pub async fn leader(self: &Arc<Self>) -> Result<LeaderHandle> {
        self.link().await?;
        Ok(LeaderHandle { locator: self.clone(), log: self.coordinator.local_log().await.clone() })
    }

    /// Whether this process leads, and knows that the session with this pid is no more.
    pub fn has_session_ended(&self, pid: i32) -> bool {
        self.server.borrow().as_ref().is_some_and(|server| server.has_session_ended(pid))
    }

    /// The other coordinators that may have sessions.
    pub fn linked_peers(&self) -> Vec<CoordinatorId> {
        let Some(link) = self.link.borrow().clone() else { return Vec::new() };
        link.news.borrow().linked.iter().copied().filter(|id| *id != self.coordinator.id()).collect()
    }

    /// Waits for a link that has not ended. Nothing waits once this coordinator is cut off, not even a commit.
    pub(crate) async fn link(&self) -> Result<Arc<Link>> {
        let mut given_up = pin!(self.election_overdue());
        let mut links = self.link.subscribe();
        loop {
            if self.is_cut_off() {
                return Err(out_of_touch());
            }
            if let Some(link) = links.borrow_and_update().clone().filter(|link| !link.ended.is_cancelled()) {
                return Ok(link);
            }
            tokio::select! {
                biased;
                _ = links.changed() => {}
                () = &mut given_up => return Err(no_leader()),
            }
        }
    }

    /// A link outlasts the start of an election, in case that comes to nothing. This waits until it is known which.
    pub(crate) async fn await_settled_link(&self) {
        let is_settled = || self.coordinator.leadership().term() == Some(self.latest_link().term);
        let give_up_at = Instant::now() + ELECTION_TIMEOUT;
        while !is_settled() && Instant::now() < give_up_at {
            sleep(RETRY_PAUSE).await;
        }
    }

    pub(crate) fn latest_link(&self) -> Arc<Link> {
        self.link.borrow().clone().expect("a handle is given out only once there has been a link")
    }

    /// The coordinators take the numbers in turn. The leader sees to it that a restart in the same term repeats none.
    pub(crate) fn next_query_id(&self) -> QueryId {
        // The term is read first, because the count is raised before a link is published.
        let term = self.latest_link().term;
        let count = self.queries_numbered.fetch_add(1, Relaxed);
        QueryId { term, sequence: count * COORDINATORS as u64 + u64::from(self.coordinator.id().0), attempt: 0 }
    }

    async fn follow_leaders(self: Arc<Self>) -> Infallible {
        let log = self.coordinator.local_log().await;
        loop {
            let changed = self.coordinator.leadership_changed();
            match self.coordinator.leadership() {
                Leadership::Here(leader) => self.lead(leader, log).await,
                Leadership::Elsewhere(leader, term) => self.follow(leader, term, log).await,
                Leadership::Unknown => {}
            }
            let _or_look_again = timeout(RENEW_EVERY, changed).await;
        }
    }

    async fn lead(&self, leader: Arc<Leader>, log: &LocalLog) {
        let server = Arc::new(Server::new(leader.clone(), log.clone(), self.admission.clone()));
        self.server.send_replace(Some(server.clone()));
        tokio::select! {
            biased;
            () = leader.deposed() => {}
            () = server.end_silent_links() => {}
            never = server.free_unclaimed_locks() => match never {},
            never = self.keep_linked(self.coordinator.id(), Some(&server), log) => match never {},
        }
        self.server.send_replace(None);
        self.leases.set_own_table(None);
        server.close();
    }

    /// Returns when there is a later leader. An election that comes to nothing costs the sessions nothing.
    async fn follow(&self, leader: CoordinatorId, term: Term, log: &LocalLog) {
        let superseded = async {
            loop {
                let changed = self.coordinator.leadership_changed();
                match self.coordinator.leadership() {
                    Leadership::Elsewhere(_, current) if current == term => changed.await,
                    Leadership::Unknown => changed.await,
                    _ => return,
                }
            }
        };
        tokio::select! {
            () = superseded => {}
            never = self.keep_linked(leader, None, log) => match never {},
        }
    }

    /// The link then ends, and with it every call that still waits.
    async fn deadline_passes(&self) {
        self.in_touch().await;
        self.cut_off().await;
    }

    /// Whether this coordinator or `peer` leads, or led last.
    fn works_with(&self, peer: CoordinatorId) -> bool {
        let leader = match self.coordinator.leadership() {
            Leadership::Here(_) => return true,
            Leadership::Elsewhere(leader, _) => Some(leader),
            Leadership::Unknown => self.link.borrow().as_ref().map(|link| link.leader),
        };
        leader.is_some_and(|leader| [self.coordinator.id(), peer].contains(&leader))
    }

    /// It goes on between links, since a coordinator that cannot open one must still find out that its network is at fault.
    async fn keep_exchanging(self: Arc<Self>, peer: CoordinatorId) -> Infallible {
        let mut links = self.link.subscribe();
        let mut path = PathWatch::default();
        loop {
            links.mark_unchanged();
            let began = Instant::now();
            let address = self.coordinator.config().motion_address(peer);
            let mut has_had_trouble = || path.has_had_trouble(&self.network, &address, EXCHANGE_CLASS);
            // Only trouble during an exchange counts. Before it there may be no connection, for any reason.
            has_had_trouble();
            let mut exchange = pin!(self.exchange(peer, &address));
            let has_passed = loop {
                let outcome = timeout(CHECK_EVERY, &mut exchange).await;
                if outcome != Ok(true) && self.works_with(peer) && has_had_trouble() {
                    self.update_contact(Contact::note_network_trouble);
                }
                if let Ok(has_passed) = outcome {
                    break has_passed;
                }
            };
            // A coordinator that is cut off takes clients again as soon as it can.
            let pause = if has_passed || !self.works_with(peer) { EXCHANGE_EVERY } else { EXCHANGE_EVERY / 4 };
            let _or_it_is_due = timeout_at(began + pause, links.changed()).await;
        }
    }

    /// Returns whether it has succeeded. Two standbys make none.
    async fn exchange(&self, peer: CoordinatorId, address: &str) -> bool {
        let exchange = self.contact.lock().begin_exchange();
        let began = Instant::now();
        if !self.works_with(peer) || self.network.echo(EXCHANGE_CLASS, address, exchange.bytes).await.is_err() {
            return false;
        }
        let Some(link) = self.link.borrow().clone() else { return false };
        // Every leader has this commit, so the call only shows that the link works.
        let is_answered = link.call(AwaitCommit { link: link.id, commit: CommitNumber(0), entries: 0 }).await.is_ok();
        // A leader without a majority still answers.
        let has_passed = is_answered && self.works_with(peer) && self.coordinator.leadership().term().is_some();
        if has_passed {
            self.update_contact(|contact| contact.note_success(exchange, began.elapsed()));
        }
        has_passed
    }

    /// Whether the leader finds this coordinator's host slower than the other coordinators'.
    fn is_singled_out(&self, news: &News) -> bool {
        let config = self.coordinator.config();
        let is_slow =
            |id: &CoordinatorId| news.degraded.contains(id) || news.suspects.contains(&config.coordinator_host(*id));
        config.coordinator_ids().filter(is_slow).eq([self.coordinator.id()])
    }

    /// `server` is given if this process is the leader.
    async fn keep_linked(&self, leader: CoordinatorId, server: Option<&Arc<Server>>, log: &LocalLog) -> Infallible {
        loop {
            let transport = match server {
                Some(server) => Transport::Local(server.clone()),
                None => Transport::Remote(self.network.clone(), self.coordinator.config().motion_address(leader)),
            };
            let request = OpenLink {
                attestation: log.attest(),
                sessions: self.leases.sessions(),
                transactions: self.leases.transactions(),
            };
            let Ok(Ok(opened)) = timeout(MAX_SILENCE, transport.open(request)).await else {
                sleep(RETRY_PAUSE).await;
                continue;
            };
            self.queries_numbered.fetch_max(opened.queries_numbered, Relaxed);
            self.leases.keep_transactions(&opened.inherited);
            self.leases.set_own_table(server.and_then(|server| server.table(opened.link).ok()));
            let link = Arc::new(Link::new(leader, transport, opened));
            let _ends_the_link = link.ended.clone().drop_guard();
            self.update_contact(|contact| contact.note_link(link.term));
            self.link.send_replace(Some(link.clone()));
            tokio::select! {
                () = self.keep_renewing(&link, log) => tracing::info!("the link to coordinator {leader} has ended"),
                () = self.deadline_passes() => {}
                never = self.fitness.keep_checking(self.coordinator.id(), &link, log) => match never {},
            }
        }
    }

    /// Returns when the leader has ended the link, or has been silent for too long.
    async fn keep_renewing(&self, link: &Link, log: &LocalLog) {
        let mut answered_at = Instant::now();
        loop {
            let transactions_ended = self.leases.transactions_ended();
            let is_standby = matches!(link.transport, Transport::Remote(..));
            let forfeits = log.read(|state| state.forfeits_in(link.term, self.coordinator.id()));
            let renew = Renew {
                link: link.id,
                leases: self.leases.live(),
                // A log that is stuck would keep every dead file for ever.
                oldest_snapshot: (is_standby && !self.fitness.is_lost()).then(|| log.oldest_snapshot()),
                queries_numbered: self.queries_numbered.load(Relaxed),
            };
            let reply = tokio::select! {
                biased;
                reply = link.call(renew) => reply,
                () = self.leader_silent(answered_at) => return,
            };
            match reply {
                Ok((news, commit)) => {
                    answered_at = Instant::now();
                    self.leases.custody.lock().confirm(forfeits);
                    if is_standby {
                        self.coordinator.note_verdict(news.unfit.contains(&self.coordinator.id()));
                    }
                    link.news.send_if_modified(|known| std::mem::replace(known, news) != *known);
                    self.leases.ends_confirmed.send_replace(transactions_ended);
                    self.fitness.note_leaders_commit(commit);
                    let _due = timeout(RENEW_EVERY, self.leases.released.notified()).await;
                }
                Err(CallError::Refused(_)) => return,
                Err(_) if self.has_waited_enough(answered_at) => return,
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    async fn leader_silent(&self, answered_at: Instant) {
        // The first wait is for a process that has itself been paused, whose call has had no time yet.
        sleep(SILENCE_IN_ELECTION).await;
        while !self.has_waited_enough(answered_at) {
            sleep(RENEW_EVERY).await;
        }
    }

    fn has_waited_enough(&self, answered_at: Instant) -> bool {
        let is_electing = matches!(self.coordinator.leadership(), Leadership::Unknown);
        answered_at.elapsed() > if is_electing { SILENCE_IN_ELECTION } else { MAX_SILENCE }
    }
}

fn host_is_failing() -> SqlError {
    no_leader().detail("This coordinator's host is failing.").hint("Connect to another of the cluster's three.")
}

fn out_of_touch() -> SqlError {
    let detail = "This coordinator has long been unable to work with a leader.";
    no_leader().detail(detail).hint("Connect to another of the cluster's three.")
}

pub(crate) fn no_leader() -> SqlError {
    SqlError::unavailable(Site::Coordinator)
}
