//! Keeps one host that cannot read the archive from stopping a follower.
//!
//! A catch-up is a write, so only a primary can make it, and the leader must read the archive too. While catch-ups are
//! held up, each host is asked whether it can. One that cannot has its primaries switch over, and its leader hand over.
//! Its copies stay as mirrors, which get their files from the primaries.
//!
//! Invariant: a host counts as cut off only if it failed both before and after another succeeded, so an archive that is
//! down for all, or has just come back, moves nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use archive::{Archive, FollowFiles};
use futures::future::join_all;
use model::HostId;
use protocol::{ClusterState, RestoreSource};
use tokio::time::{sleep, timeout};

use crate::Leader;
use crate::archive_reach::is_out_of_reach;

const COMPARE_EVERY: Duration = Duration::from_secs(2);
/// It is longer than a host waits for the archive, so that the host can say that it got no answer.
const PROBE_TIMEOUT: Duration = Duration::from_secs(40);

/// Whether each host that could be asked has read the archive.
type Answers = BTreeMap<HostId, bool>;

#[derive(Default)]
struct Reach {
    /// The hosts that failed in the last comparison, if some other succeeded.
    suspects: BTreeSet<HostId>,
    cut_off: BTreeSet<HostId>,
}

impl Reach {
    fn note(&mut self, answers: &Answers) {
        let failed: BTreeSet<_> = answers.iter().filter(|(_, has_read)| !**has_read).map(|(host, _)| *host).collect();
        self.cut_off.retain(|host| answers.get(host) != Some(&true));
        self.cut_off.extend(failed.intersection(&self.suspects));
        self.suspects = if failed.len() < answers.len() { failed } else { BTreeSet::new() };
    }
}

impl Leader {
    pub(crate) async fn work_round_hosts_without_source(&self) -> Infallible {
        let mut reach = Reach::default();
        loop {
            sleep(COMPARE_EVERY).await;
            let state = &self.applied().state;
            let mut answers = Answers::new();
            reach.cut_off.retain(|host| state.layout().active_host(*host).is_some());
            match state.follower().filter(|_| self.follower.is_held_up() || !reach.cut_off.is_empty()) {
                Some(follower) => {
                    let ask = async |host| Some((host, self.reads_source(state, host, &follower.source).await?));
                    answers.extend(join_all(state.layout().host_ids().map(ask)).await.into_iter().flatten());
                    let known = reach.cut_off.clone();
                    reach.note(&answers);
                    for host in reach.cut_off.difference(&known) {
                        let name = &state.layout().host(*host).name;
                        tracing::warn!("{name} cannot read the archive that the cluster follows, so others take over");
                    }
                }
                None => reach = Reach::default(),
            }
            self.heartbeats.note_cut_off_from_source(reach.cut_off.clone());
            let host_of = |coordinator| state.layout().coordinator_host(coordinator);
            let own_host = host_of(self.log.peers.me);
            if reach.cut_off.contains(&own_host)
                && let Some(standby) = self.fit_standby().await
                && answers.get(&host_of(standby)) == Some(&true)
            {
                tracing::warn!("handing over to coordinator {standby}, whose host reads the archive");
                self.log.hand_over_to(standby).await;
            }
        }
    }

    /// `None` if the host could not be asked. The leader answers for its own, which may have no copy.
    async fn reads_source(&self, state: &ClusterState, host: HostId, source: &RestoreSource) -> Option<bool> {
        let attempt = async {
            if host == state.layout().coordinator_host(self.log.peers.me) {
                return Some(Archive::of(source.cluster, &source.location).await.map(drop));
            }
            let (segment, route) = self.route_to_member_on(state, host).await?;
            // Outside a transaction, this only opens the archive.
            let call = FollowFiles {
                source: source.clone(),
                manifests: Vec::new(),
                is_whole: false,
                storages: Vec::new(),
                replicated: Vec::new(),
                salt: 0,
                segments: state.layout().segment_count(),
                stamp: route.stamp(state, segment, None),
            };
            Some(self.call_primary(segment, route, call).await.map(drop))
        };
        match timeout(PROBE_TIMEOUT, attempt).await.ok()?? {
            Ok(()) => Some(true),
            Err(error) => is_out_of_reach(&error).then_some(false),
        }
    }
}
