//! Raises the cluster version, after which the forms of that version may be written (see [`model::version`]).
//!
//! 1. The leader asks every host which versions it supports. A host's children run the very program that it does.
//! 2. It has every host *pin* its folder: record the version there durably, so that no older build will start on it.
//! 3. It appends the raise to the log.
//!
//! Without the second step, a host could go back to an older build between the first and the third. The first is there
//! so that a raise that is refused leaves every host able to go back.
//!
//! A cluster that is too old to be served takes the second step while it is stopped, and its first leader takes the third.
//! A host that was left out is then refused as a peer until it has the new build, as one with a restored folder is.
//!
//! Invariant: when a running cluster's raise is in the log, every host's folder refuses the builds that lack its version.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use interconnect::Network;
use model::call::{Call, TrafficClass};
use model::config::ConfigDigest;
use model::version::{self, FormatVersion, OLDEST_SERVED, VersionRange};
use model::{Result, SqlError, SqlState};
use protocol::Command;
use tokio::time::timeout;

use crate::raft::ReplicatedLog;
use crate::{Coordinator, Leader};

const HOST_TIMEOUT: Duration = Duration::from_secs(10);

/// Asked of the leader. It may be repeated.
pub struct RaiseVersion {
    pub config_digest: ConfigDigest,
    pub to: FormatVersion,
}

impl Call for RaiseVersion {
    /// The cluster version afterwards.
    type Reply = FormatVersion;
    const NAME: &'static str = "raise_version";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

/// Asked of a host process.
pub struct SupportedVersions;

impl Call for SupportedVersions {
    type Reply = HostVersions;
    const NAME: &'static str = "supported_versions";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

/// The versions that a host's build supports, and the one that it is using.
pub struct HostVersions {
    pub(crate) oldest: FormatVersion,
    pub(crate) newest: FormatVersion,
    /// The cluster version as far as the host knows it. `None` at the first.
    pub active: Option<FormatVersion>,
    /// The version to which its folder was pinned when the host started.
    pub(crate) pinned_at_start: Option<FormatVersion>,
}

impl HostVersions {
    pub fn of_this_process(pinned_at_start: Option<FormatVersion>) -> HostVersions {
        let VersionRange { oldest, newest } = version::supported();
        HostVersions { oldest, newest, active: Some(version::active()), pinned_at_start }
    }
}

/// Asked of a host process, which refuses if it does not support the version.
pub struct PinFolder {
    pub config_digest: ConfigDigest,
    pub version: FormatVersion,
}

impl Call for PinFolder {
    type Reply = ();
    const NAME: &'static str = "pin_folder";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

pub fn serve(network: &Network, coordinator: &Arc<Coordinator>) {
    let asked = coordinator.clone();
    network.handle(move |RaiseVersion { config_digest, to }| {
        let coordinator = asked.clone();
        async move { coordinator.leader_for_operator(config_digest)?.raise_version(to).await }
    });
}

/// The version to which a new leader must raise the log in its first entry, if the log is too old to be served.
/// Earlier entries come before the raise, so they keep the effect that they had in the build that wrote them.
pub(crate) async fn due_at_election(log: &ReplicatedLog) -> Option<FormatVersion> {
    let applied = log.applied.borrow().clone();
    let layout = applied.state.layout();
    if applied.state.version() >= OLDEST_SERVED {
        return None;
    }
    if !layout.is_founded() {
        // A new cluster has no older build to go back to.
        return Some(version::supported().newest);
    }
    let peers = &log.peers;
    let ask = async |host| {
        let address = layout.host_process_address(host, &peers.config);
        timeout(HOST_TIMEOUT, peers.network.call(&address, &SupportedVersions)).await.ok()?.ok()
    };
    let hosts: Vec<_> = join_all(layout.host_ids().map(ask)).await.into_iter().flatten().collect();
    Some(after_migration(&hosts))
}

/// The version that the operator asked for, as the folders show it, unless a running host lacks that one.
fn after_migration(hosts: &[HostVersions]) -> FormatVersion {
    let pinned = hosts.iter().filter_map(|host| host.pinned_at_start).fold(OLDEST_SERVED, Ord::max);
    hosts.iter().map(|host| host.newest).fold(pinned, Ord::min)
}

impl Leader {
    async fn raise_version(&self, version: FormatVersion) -> Result<FormatVersion> {
        self.confirm().await?;
        if version > self.applied().state.version() {
            let lack = |HostVersions { oldest, newest, .. }| {
                let range = VersionRange { oldest, newest };
                (!range.contains(version)).then(|| format!("it supports only {range}"))
            };
            self.require_of_every_host(&SupportedVersions, lack).await?;
            let pin = PinFolder { config_digest: self.log.peers.config.digest(), version };
            self.require_of_every_host(&pin, |()| None).await?;
            self.decree(Command::RaiseVersion(version)).await?;
        }
        Ok(self.applied().state.version())
    }

    /// Fails, naming them, if any hosts do not answer, or give a reply to which there is an objection.
    async fn require_of_every_host<C: Call>(
        &self,
        call: &C,
        objection: impl Fn(C::Reply) -> Option<String>,
    ) -> Result<()> {
        let peers = &self.log.peers;
        let layout = self.layout();
        let ask = async |host| {
            let address = layout.host_process_address(host, &peers.config);
            let objection = match timeout(HOST_TIMEOUT, peers.network.call(&address, call)).await {
                Ok(Ok(reply)) => objection(reply)?,
                Ok(Err(error)) => error.to_string(),
                Err(_) => "it does not answer".to_owned(),
            };
            Some(format!("{}: {objection}", layout.host(host).name))
        };
        let objections: Vec<_> = join_all(layout.host_ids().map(ask)).await.into_iter().flatten().collect();
        if objections.is_empty() {
            return Ok(());
        }
        let problem = format!("the cluster version cannot be raised ({})", objections.join("; "));
        Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, problem)
            .hint("Every host must be running a build that supports the new version."))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_migrated_log_rises_no_further_than_a_folder_asks_and_every_running_host_supports() {
        let [old, new] = [OLDEST_SERVED, version::NEWEST];
        let host = |newest, pinned_at_start| HostVersions { newest, ..HostVersions::of_this_process(pinned_at_start) };
        assert_eq!(after_migration(&[host(new, None), host(new, Some(new)), host(new, Some(old))]), new);
        assert_eq!(after_migration(&[host(new, Some(old)), host(new, None)]), old);
        assert_eq!(after_migration(&[host(new, Some(new)), host(old, None)]), old);
        assert_eq!(after_migration(&[]), old);
    }
}
