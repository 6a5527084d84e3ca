//! Finds out when a standby cannot serve sessions, though the leader could.
//!
//! A session needs a log that keeps up, and a way to every primary. The leader sees to both for itself, by handing over. A
//! standby that lacks either *forwards* its new clients to the leader, as it also does while its host is degraded. If
//! that lasts, it ends the sessions that it has, whose statements could only wait. It does so at once if the leader finds it unfit.
//!
//! All this needs a link that works. `contact` has the deadline for a coordinator that lacks one.
//!
//! Nothing here bears on an answer.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use coordinator::LocalLog;
use executor::ListJobs;
use interconnect::Network;
use model::call::{Address, TrafficClass};
use model::{CommitNumber, CoordinatorId, HostId};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::link::{Link, Transport};
use crate::requests::GetRoster;

pub(crate) const CHECK_EVERY: Duration = Duration::from_secs(1);
/// After a fault has been found by so many checks in a row, new clients are forwarded.
const CHECKS_TO_FORWARD: u32 = 3;
/// After so many, the sessions are ended. The leader gives up on a host that is really down well before that.
const CHECKS_TO_END_SESSIONS: u32 = 10;
pub(crate) const UNFIT_REASON: &str = "its host is failing";

#[derive(Default)]
pub(crate) struct Fitness {
    verdict: watch::Sender<Verdict>,
    leaders_commit: AtomicU64,
    /// How many entries the leader had applied, when a statement last asked.
    leaders_entries: AtomicU64,
}

#[derive(Clone, Default, PartialEq)]
enum Verdict {
    #[default]
    Fit,
    Impaired,
    Lost(String),
    /// The leader finds it so.
    Unfit,
}

/// A call to one host, and how many checks have gone by since one was answered.
struct HostProbe {
    address: Address,
    call: AbortOnDropHandle<bool>,
    missed: u32,
    /// The checks that it had missed when its primaries last fell silent. They count again once this call misses one too.
    missed_earlier: u32,
}

impl HostProbe {
    fn missed_in_all(&self) -> u32 {
        if self.missed == 0 { 0 } else { self.missed + self.missed_earlier }
    }
}

impl Fitness {
    pub fn is_impaired(&self) -> bool {
        *self.verdict.borrow() != Verdict::Fit
    }

    pub fn is_lost(&self) -> bool {
        matches!(*self.verdict.borrow(), Verdict::Lost(_) | Verdict::Unfit)
    }

    pub fn is_unfit(&self) -> bool {
        *self.verdict.borrow() == Verdict::Unfit
    }

    /// Returns the reason, once the sessions are to be ended.
    pub async fn lost(&self) -> String {
        let mut verdict = self.verdict.subscribe();
        loop {
            match &*verdict.borrow_and_update() {
                Verdict::Lost(reason) => return reason.clone(),
                Verdict::Unfit => return UNFIT_REASON.to_owned(),
                Verdict::Fit | Verdict::Impaired => {}
            }
            let _the_sender_is_here = verdict.changed().await;
        }
    }

    pub fn note_leaders_commit(&self, commit: CommitNumber) {
        self.leaders_commit.store(commit.0, Relaxed);
    }

    pub fn note_leaders_entries(&self, entries: u64) {
        self.leaders_entries.store(entries, Relaxed);
    }

    pub async fn keep_checking(&self, me: CoordinatorId, link: &Link, log: &LocalLog) -> Infallible {
        self.verdict.send_replace(Verdict::Fit);
        let Transport::Remote(network, _) = &link.transport else { return std::future::pending().await };
        let mut probes = BTreeMap::new();
        let mut set_aside = BTreeMap::new();
        let mut lagged = 0;
        loop {
            let entries = log.entries_applied();
            let is_behind = entries < self.leaders_entries.load(Relaxed)
                || log.read(|state| state.commit().0) < self.leaders_commit.load(Relaxed);
            sleep(CHECK_EVERY).await;
            // A log that is catching up is not stuck.
            let is_stuck = is_behind && log.entries_applied() == entries;
            lagged = if is_stuck { lagged + 1 } else { 0 };
            let Ok(roster) = link.call(GetRoster { link: link.id }).await else { continue };
            let layout = log.layout();
            let answering =
                roster.copies.iter().filter(|it| it.is_primary && it.is_up && layout.has_host(it.place.host));
            let places: BTreeMap<_, _> = answering.map(|copy| (copy.place.host, copy.place)).collect();
            let addresses = places.into_iter().map(|(host, place)| (host, log.address_of(place)));
            probes = probe_again(probes, &mut set_aside, addresses, network).await;
            let needed: BTreeSet<_> = roster.copies.iter().filter(|it| it.is_primary).map(|it| it.place.host).collect();
            set_aside.retain(|host, _| needed.contains(host));

            let cut = |(host, probe): (&HostId, &HostProbe)| (probe.missed_in_all(), Some(*host));
            let (missed, host) = probes.iter().map(cut).fold((lagged, None), Ord::max);
            let verdict = match host {
                _ if link.news.borrow().unfit.contains(&me) => Verdict::Unfit,
                Some(host) if missed >= CHECKS_TO_END_SESSIONS => {
                    Verdict::Lost(format!("it cannot reach host {}", layout.host(host).name))
                }
                None if missed >= CHECKS_TO_END_SESSIONS => Verdict::Lost("its log is stuck".to_owned()),
                _ if missed >= CHECKS_TO_FORWARD || link.news.borrow().degraded.contains(&me) => Verdict::Impaired,
                _ => Verdict::Fit,
            };
            if self.verdict.send_replace(verdict.clone()) != verdict {
                tracing::info!(forwards_clients = self.is_impaired(), "this coordinator's fitness has changed");
            }
        }
    }
}

/// A call that is still unanswered is left to go on, since a slow host is not a lost one.
/// One to a copy that is no longer the one to ask is dropped, since that copy may be frozen on a host that is well.
/// The count stays until some copy there answers, or a primary that comes and goes would hide a cut for ever. While the host has
/// no copy to ask, its count is kept in `set_aside`.
async fn probe_again(
    earlier: BTreeMap<HostId, HostProbe>,
    set_aside: &mut BTreeMap<HostId, u32>,
    hosts: impl Iterator<Item = (HostId, Address)>,
    network: &Arc<Network>,
) -> BTreeMap<HostId, HostProbe> {
    let hosts: BTreeMap<_, _> = hosts.collect();
    let mut probes = BTreeMap::new();
    for (host, mut probe) in earlier {
        let is_finished = probe.call.is_finished();
        if is_finished && (&mut probe.call).await.unwrap_or(false) {
            continue;
        }
        match hosts.get(&host) {
            None => _ = set_aside.insert(host, probe.missed + probe.missed_earlier),
            Some(address) if *address == probe.address && !is_finished => {
                probes.insert(host, HostProbe { missed: probe.missed + 1, ..probe });
            }
            Some(address) => {
                let missed = probe.missed + u32::from(is_finished);
                probes.insert(host, HostProbe { missed, ..start_probe(network, address, probe.missed_earlier) });
            }
        }
    }
    for (host, address) in &hosts {
        probes.entry(*host).or_insert_with(|| start_probe(network, address, set_aside.remove(host).unwrap_or(0)));
    }
    probes
}

fn start_probe(network: &Arc<Network>, address: &Address, missed_earlier: u32) -> HostProbe {
    let network = network.clone();
    let to = address.clone();
    // Any question would do that a copy answers from memory.
    let call =
        async move { network.call_on(TrafficClass::Control, &to, &ListJobs { with_nodes: false }).await.is_ok() };
    HostProbe { address: address.clone(), call: AbortOnDropHandle::new(tokio::spawn(call)), missed: 0, missed_earlier }
}
