//! Drives [`protocol::Witnesses`]: keeps a leader from acting until its log is known to be current, and holds back the
//! acknowledgement of a commit until an older log would be noticed.
//!
//! A disk goes back in time only between two runs of a process, and `raft::rejoin` makes up for one that has. So the
//! hosts need not be waited for if two coordinators have kept running since the log was last vouched for, as after any
//! ordinary failover. Each remembers that in its [`Continuity`], which is in memory only.
//!
//! Invariant: a leader calls no copy, proposes no change and gives out no snapshot before its log is vouched for.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use interconnect::Network;
use model::call::{Call, TrafficClass};
use model::config::ConfigDigest;
use model::{CommitNumber, CoordinatorId, HostId, Result, SqlError, SqlState};
use parking_lot::Mutex;
use protocol::{ClusterState, CopyAhead, HEARTBEAT, Watermark, Witnesses};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::raft::{Continuity, Fence, Fenced, Peers};
use crate::routes::{FAILOVER_TIMEOUT, RECHECK_INTERVAL};
use crate::witness_file::AskWitness;
use crate::{Changes, Coordinator, Leader};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// For a process that refuses connections, as one does that is about to start.
const REDIAL_INTERVAL: Duration = Duration::from_millis(100);

/// The longest that a commit waits for a prompt host. It is safe on its copies and in the log without one.
const PROMPT_TIMEOUT: Duration = Duration::from_millis(250);

/// An operator's word that a host is gone, and holds no commit that the others lack. It counts only for the leader that
/// is asked, and is not stored: in a backup it would excuse a host that has since returned.
pub struct ExcuseHost {
    pub config_digest: ConfigDigest,
    pub host: HostId,
}

impl Call for ExcuseHost {
    /// Whether the leader was waiting for that host.
    type Reply = bool;
    const NAME: &'static str = "excuse_host";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

pub fn serve(network: &Network, coordinator: &Arc<Coordinator>) {
    let asked = coordinator.clone();
    network.handle(move |ExcuseHost { config_digest, host }| {
        let coordinator = asked.clone();
        async move { coordinator.leader_for_operator(config_digest)?.excuse(host).await }
    });
}

/// Asks a standby for its [`Continuity`], after setting it if the leader has a verdict on the log.
pub(crate) struct ShareContinuity {
    pub config_digest: ConfigDigest,
    pub is_log_current: Option<bool>,
    /// A leader that was cut off and then replaced never hears of a later term, and would go on giving its verdict.
    pub fence: Option<Fence>,
}

impl Call for ShareContinuity {
    type Reply = bool;
    const NAME: &'static str = "share_continuity";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

impl Fenced for ShareContinuity {
    fn fence(&mut self) -> &mut Option<Fence> {
        &mut self.fence
    }
}

/// Only for a coordinator that has rejoined, since until then its log may be an old one.
pub(crate) fn serve_continuity(peers: &Arc<Peers>, continuity: &Continuity) {
    let shared = continuity.clone();
    let own_digest = peers.config.digest();
    let asked = peers.clone();
    peers.network.handle(move |ShareContinuity { config_digest, is_log_current, fence }| {
        std::future::ready(if config_digest == own_digest {
            asked.check_fence(fence).map(|()| shared.update(is_log_current))
        } else {
            Err(SqlError::corrupted("the request is for a cluster of another shape"))
        })
    });
}

#[derive(PartialEq)]
enum Wanted {
    Write,
    Flush,
}

pub(crate) struct Vouching {
    witnesses: watch::Sender<Witnesses>,
    /// The latest commit whose acknowledgement has had to wait for the hosts.
    awaited: watch::Sender<Option<CommitNumber>>,
    /// The latest commit that has waited for a prompt host.
    prompted: watch::Sender<CommitNumber>,
    /// The prompt hosts that answered their last call.
    prompt_hosts: Mutex<BTreeSet<HostId>>,
    /// Set once the log is proven to have lost commits.
    alarm: watch::Sender<bool>,
    continuity: Continuity,
    /// The standbys that have said that they have continuity.
    continuous_standbys: Mutex<BTreeSet<CoordinatorId>>,
}

impl Vouching {
    pub fn new(state: &ClusterState, continuity: Continuity) -> Vouching {
        Vouching {
            witnesses: watch::Sender::new(Witnesses::new(state)),
            awaited: watch::Sender::new(None),
            prompted: watch::Sender::default(),
            prompt_hosts: Mutex::default(),
            alarm: watch::Sender::new(false),
            continuity,
            continuous_standbys: Mutex::default(),
        }
    }

    pub fn is_vouched_for(&self) -> bool {
        self.witnesses.borrow().is_vouched_for()
    }

    pub async fn vouched_for(&self) {
        let _sender_is_here = self.witnesses.subscribe().wait_for(Witnesses::is_vouched_for).await.is_ok();
    }

    pub fn host_ahead(&self) -> Option<HostId> {
        self.witnesses.borrow().host_ahead().map(|(host, _)| host)
    }

    pub fn is_alarmed(&self) -> bool {
        *self.alarm.borrow()
    }

    /// Returns when the log is proven to have lost commits.
    pub async fn alarm(&self) {
        let _sender_is_here = self.alarm.subscribe().wait_for(|is_raised| *is_raised).await.is_ok();
    }

    /// Notes that a standby has continuity, and returns whether two coordinators now do.
    fn makes_two(&self, standby: CoordinatorId, leader_has_continuity: bool) -> bool {
        let mut standbys = self.continuous_standbys.lock();
        standbys.insert(standby);
        standbys.len() + usize::from(leader_has_continuity) >= 2
    }

    fn verdict(&self) -> Option<bool> {
        if self.is_alarmed() { Some(false) } else { self.is_vouched_for().then_some(true) }
    }
}

impl Leader {
    /// Whether some host or copy holds a commit that the log does not know. Either this leader has been deposed, or its
    /// log has lost commits.
    pub(crate) fn has_met_unknown_commit(&self) -> bool {
        self.unknown_commit().is_some()
    }

    /// Whether [`Leader::require_current_log`] may fail though this leader has a majority.
    pub(crate) fn is_log_in_doubt(&self) -> bool {
        self.has_met_unknown_commit() || self.rival_error().is_some()
    }

    /// Returns the holder's name, and its watermark.
    fn unknown_commit(&self) -> Option<(String, Watermark)> {
        let name = |host| self.layout().host(host).name.clone();
        if let Some(CopyAhead { segment, host, watermark }) = self.heartbeats.copy_ahead() {
            return Some((format!("segment {segment} on {}", name(host)), watermark));
        }
        let (host, watermark) = self.vouching.witnesses.borrow().host_ahead()?;
        Some((format!("the witness file on {}", name(host)), watermark))
    }

    /// Does what [`Leader::confirm`] does, and returns an error to give clients if the log is known to have lost
    /// commits, or has yet to be vouched for.
    pub(crate) async fn confirm_and_check_log(&self) -> Result<Option<SqlError>> {
        // A deposed leader also meets commits that it does not know. So one proves that the log has lost commits only
        // if the leadership is confirmed after it was found.
        let unknown = self.unknown_commit();
        self.confirm().await?;
        if let Some(rival) = self.rival_error() {
            return Ok(Some(rival));
        }
        if let Some((holder, Watermark { applied, txn })) = unknown {
            let problem = format!(
                "the coordinators' log has lost commits: {holder} is ahead of it, at commit {applied} and transaction {txn}"
            );
            let hint = "Stop all the hosts and put the latest raft.redb files back, or if they are gone restore \
                from the archive; see \"Damage\" in docs/operating.md.";
            return Ok(Some(SqlError::new(SqlState::CANNOT_CONNECT_NOW, problem).hint(hint)));
        }
        Ok((!self.vouching.is_vouched_for()).then(|| self.not_yet_vouched_for()))
    }

    fn not_yet_vouched_for(&self) -> SqlError {
        let state = &self.applied().state;
        let silent = self.vouching.witnesses.borrow().silent_hosts(state);
        let names: Vec<_> = silent.iter().map(|host| state.layout().host(*host).name.as_str()).collect();
        let problem = format!("the coordinators are waiting for hosts to vouch for their log: {}", names.join(", "));
        SqlError::new(SqlState::CANNOT_CONNECT_NOW, problem).hint(
            "Start those hosts. If one cannot return, and the others were not restored from a backup, \
             run `ledgerline declare-lost` for it.",
        )
    }

    /// Returns whether it was waiting for that host.
    async fn excuse(&self, host: HostId) -> Result<bool> {
        self.confirm().await?;
        let witnesses = &self.vouching.witnesses;
        let is_silent = witnesses.borrow().silent_hosts(&self.applied().state).contains(&host);
        let is_awaited = is_silent && !self.vouching.is_vouched_for();
        if is_awaited {
            tracing::warn!("an operator has declared {} lost", self.layout().host(host).name);
            witnesses.send_modify(|witnesses| witnesses.excuse(host));
        }
        Ok(is_awaited)
    }

    /// Confirms the leadership, and fails unless the log is current. It waits for the hosts as long as for a failover.
    pub(crate) async fn require_current_log(&self) -> Result<()> {
        if !self.vouching.is_vouched_for() {
            let verdict = async {
                tokio::select! {
                    () = self.vouching.vouched_for() => Ok(()),
                    () = self.vouching.alarm() => Ok(()),
                }
            };
            timeout(FAILOVER_TIMEOUT, self.while_leading(verdict)).await.unwrap_or(Ok(()))?;
        }
        self.confirm_and_check_log().await?.map_or(Ok(()), Err)
    }

    /// For work that already has its snapshot. It costs no round trip unless something is amiss.
    pub(crate) async fn refuse_if_log_has_lost_commits(&self) -> Result<()> {
        if self.is_log_in_doubt() { self.require_current_log().await } else { Ok(()) }
    }

    /// Returns whether the commit may be acknowledged. It may not if too few hosts have recorded it in time.
    pub(crate) async fn have_witnessed(&self, commit: Watermark, touches_segments: bool) -> bool {
        let Vouching { witnesses, awaited, .. } = &self.vouching;
        let state = &self.applied().state;
        // Nobody is woken, since most commits reach the hosts with their next regular call.
        witnesses.send_if_modified(|witnesses| {
            witnesses.committed(state, commit);
            false
        });
        let required = witnesses.borrow().required_for(commit.applied, touches_segments);
        let is_recorded = |witnesses: &Witnesses| witnesses.enough_have_recorded(state, required);
        if is_recorded(&witnesses.borrow()) {
            self.await_prompt_host(commit.applied).await;
            return true;
        }
        awaited.send_modify(|awaited| *awaited = Some(required).max(*awaited));
        let recorded = async { Ok(witnesses.subscribe().wait_for(is_recorded).await.is_ok()) };
        timeout(FAILOVER_TIMEOUT, self.while_leading(recorded)).await == Ok(Ok(true))
    }

    async fn await_prompt_host(&self, commit: CommitNumber) {
        let Vouching { witnesses, prompted, prompt_hosts, .. } = &self.vouching;
        let hosts = prompt_hosts.lock().clone();
        prompted.send_modify(|prompted| *prompted = commit.max(*prompted));
        let is_written = |it: &Witnesses| hosts.is_empty() || hosts.iter().any(|host| it.has_written(*host, commit));
        let _or_both_are_slow = timeout(PROMPT_TIMEOUT, witnesses.subscribe().wait_for(is_written)).await.is_ok();
    }

    /// Makes an empty commit, and returns whether a log that lacks it would be noticed. Such a log may ask the hosts of
    /// the layout `before`, so half of those must hold it too.
    pub(crate) async fn have_witnessed_all(self: &Arc<Self>, before: &ClusterState) -> bool {
        let transaction = self.begin();
        let txn = transaction.id();
        let Ok(applied) = transaction.commit(Changes::default()).await else { return false };
        let mut witnesses = self.vouching.witnesses.subscribe();
        let recorded = async { Ok(witnesses.wait_for(|it| it.enough_have_recorded(before, applied)).await.is_ok()) };
        self.have_witnessed(Watermark { applied, txn }, false).await
            && timeout(FAILOVER_TIMEOUT, self.while_leading(recorded)).await == Ok(Ok(true))
    }

    pub(crate) async fn consult_witnesses(&self) -> Infallible {
        let calls = async {
            let standbys = join_all(self.log.peers.others().map(|standby| self.keep_sharing_continuity(standby)));
            tokio::join!(self.keep_asking_witnesses(), standbys, self.keep_announcing())
        };
        tokio::join!(self.reach_verdict(), calls);
        std::future::pending().await
    }

    /// Returns when it has raised the alarm.
    async fn reach_verdict(&self) {
        while !self.vouching.is_vouched_for() && !self.has_met_unknown_commit() {
            let state = &self.applied().state;
            let lost = self.log.declared_lost().map(|lost| state.layout().coordinator_host(lost));
            self.vouching.witnesses.send_modify(|witnesses| {
                lost.into_iter().for_each(|host| witnesses.excuse(host));
                witnesses.review(state);
            });
            sleep(RECHECK_INTERVAL).await;
        }
        while !self.has_met_unknown_commit() || self.confirm().await.is_err() {
            sleep(REDIAL_INTERVAL).await;
        }
        self.vouching.alarm.send_replace(true);
    }

    /// Starts afresh whenever the layout changes, since hosts may have been added or retired.
    async fn keep_asking_witnesses(&self) {
        let mut applied = self.log.applied.clone();
        loop {
            let layout = self.layout();
            let next_layout = applied.wait_for(|applied| !Arc::ptr_eq(applied.state.layout(), &layout));
            let prompt = Witnesses::prompt_hosts(&layout);
            self.vouching.prompt_hosts.lock().retain(|host| prompt.contains(host));
            let calls = layout.host_ids().map(|host| self.keep_asking_witness(host, prompt.contains(&host)));
            tokio::select! {
                _never = join_all(calls) => {}
                is_running = next_layout.map(|applied| applied.is_ok()) => if !is_running { return },
            }
        }
    }

    async fn keep_asking_witness(&self, host: HostId, is_prompt: bool) -> Infallible {
        let peers = &self.log.peers;
        let witnesses = &self.vouching.witnesses;
        let address = self.layout().host_process_address(host, &peers.config);
        let config_digest = peers.config.digest();
        let mut awaited = self.vouching.awaited.subscribe();
        let mut prompted = self.vouching.prompted.subscribe();
        let mut may_put_off_flush = false;
        loop {
            let update = if self.has_met_unknown_commit() { None } else { witnesses.borrow().update_for(host) };
            let question = AskWitness { config_digest, update, may_put_off_flush };
            let Ok(Ok(held)) = timeout(CALL_TIMEOUT, peers.network.call(&address, &question)).await else {
                self.vouching.prompt_hosts.lock().remove(&host);
                sleep(REDIAL_INTERVAL).await;
                continue;
            };
            self.vouching.prompt_hosts.lock().extend(is_prompt.then_some(host));
            let applied = self.applied();
            let note = if may_put_off_flush { Witnesses::heard_unflushed } else { Witnesses::heard };
            witnesses.send_modify(|witnesses| note(witnesses, &applied.state, host, held));
            let mut wanted = self.wanted_of(host, is_prompt, &mut awaited, &mut prompted);
            if wanted.is_none() || self.has_met_unknown_commit() {
                tokio::select! {
                    _ = timeout(HEARTBEAT, awaited.changed()) => {}
                    _ = prompted.changed(), if is_prompt => {}
                }
                wanted = self.wanted_of(host, is_prompt, &mut awaited, &mut prompted);
            }
            may_put_off_flush = wanted == Some(Wanted::Write);
        }
    }

    /// What some commit is waiting for this host to do, if another call could bring it about.
    fn wanted_of(
        &self,
        host: HostId,
        is_prompt: bool,
        awaited: &mut watch::Receiver<Option<CommitNumber>>,
        prompted: &mut watch::Receiver<CommitNumber>,
    ) -> Option<Wanted> {
        let awaited = *awaited.borrow_and_update();
        let prompted = *prompted.borrow_and_update();
        let witnesses = self.vouching.witnesses.borrow();
        let has_update = witnesses.update_for(host).is_some();
        if awaited
            .is_some_and(|it| !witnesses.has_recorded(host, it) && (has_update || witnesses.has_written(host, it)))
        {
            return Some(Wanted::Flush);
        }
        (is_prompt && has_update && !witnesses.has_written(host, prompted)).then_some(Wanted::Write)
    }

    /// Gives a standby the verdict on the log now, so that once `status` has shown it, a failover waits for no host.
    pub(crate) async fn share_verdict(&self, standby: CoordinatorId) {
        let peers = &self.log.peers;
        let is_log_current = self.vouching.verdict();
        if is_log_current.is_some() {
            let verdict = ShareContinuity { config_digest: peers.config.digest(), is_log_current, fence: None };
            let _or_at_the_next_regular_call = peers.call_fenced(standby, verdict, CALL_TIMEOUT).await;
        }
    }

    async fn keep_sharing_continuity(&self, standby: CoordinatorId) -> Infallible {
        let peers = &self.log.peers;
        let vouching = &self.vouching;
        let config_digest = peers.config.digest();
        loop {
            let is_log_current = vouching.verdict();
            let has_continuity = vouching.continuity.update(is_log_current);
            let question = ShareContinuity { config_digest, is_log_current, fence: None };
            let answer = peers.call_fenced(standby, question, CALL_TIMEOUT).await;
            if matches!(answer, Ok(true)) && !vouching.is_vouched_for() && vouching.makes_two(standby, has_continuity) {
                vouching.witnesses.send_modify(Witnesses::vouch);
            }
            if is_log_current.is_some() {
                sleep(if answer.is_ok() { HEARTBEAT } else { REDIAL_INTERVAL }).await;
            } else {
                // The standbys are told at once. Until then a failover needs every host.
                let _due = timeout(REDIAL_INTERVAL, vouching.vouched_for()).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use interconnect::Credentials;
    use model::config::{ClusterConfig, Generations};
    use model::directory::Directory;

    use super::*;

    #[tokio::test]
    async fn a_replaced_leader_gives_no_standby_continuity() {
        let port = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let mut founding = ClusterConfig::loopback(model::ClusterId(1), 3, 1, 5432).unwrap();
        // A coordinator listens for the others on the second port of its host.
        founding.hosts[0].port = port - 1;
        let moved = founding.amended(2, [].into_iter(), &[0, 1, 2].map(HostId), Generations([0, 1, 0]), [].into());
        let peers = |me, config: &ClusterConfig| {
            let config = Arc::new(config.clone());
            let network = Network::new(Credentials::new(config.cluster_id, b"key", None));
            let directory = Directory::new(config.clone());
            Arc::new(Peers {
                check_soon: Default::default(),
                is_retired: false.into(),
                is_first_of_generation: false,
                me: CoordinatorId(me),
                directory,
                config,
                network,
                punctuality: crate::raft::Punctuality::new(),
            })
        };
        let standby = peers(0, &moved);
        let continuity = Continuity::default();
        serve_continuity(&standby, &continuity);
        standby.network.listen(&moved.coordinator_address(standby.me)).await.unwrap();

        for (leader, is_heeded) in [(peers(1, &founding), false), (peers(1, &moved), true)] {
            let verdict = ShareContinuity { config_digest: moved.digest(), is_log_current: Some(true), fence: None };
            assert_eq!(leader.call_fenced(standby.me, verdict, CALL_TIMEOUT).await.is_ok(), is_heeded);
            assert_eq!(continuity.update(None), is_heeded);
        }
    }
}
