//! Raises the cluster version, after which the forms of that version may be written (see [`model::version`]).
//!
//! 1. The leader asks every host which versions it supports. A host's children run the very program that it does.
//! 2. It has every host *pin* its folder: record the version there durably, so that no older build will start on it.
//! 3. It appends the raise to the log.
//!
//! Without the second step, a host could go back to an older build between the first and the third. The first is there
//! so that a raise that is refused leaves every host able to go back.
//!
//! Invariant: when the raise is in the log, every host's folder refuses the builds that lack its version.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use interconnect::Network;
use model::call::{Call, TrafficClass};
use model::config::ConfigDigest;
use model::version::{self, FormatVersion, VersionRange};
use model::{Result, SqlError, SqlState};
use protocol::Command;
use tokio::time::timeout;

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
}

impl HostVersions {
    pub fn of_this_process() -> HostVersions {
        let VersionRange { oldest, newest } = version::SUPPORTED;
        HostVersions { oldest, newest, active: Some(version::active()) }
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

impl Leader {
    async fn raise_version(&self, version: FormatVersion) -> Result<FormatVersion> {
        self.confirm().await?;
        if version > self.applied().state.version() {
            let lack = |HostVersions { oldest, newest, active: _ }| {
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
