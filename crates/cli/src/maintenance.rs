//! The steps of an upgrade that are asked of the leader: `drain`, `undrain` and `raise-version`.
//!
//! They work from any host's folder. Each may be interrupted and run again, since its effect is in the Raft log.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use coordinator::{Drain, RaiseVersion, Undrain};
use interconnect::Network;
use model::HostId;
use model::call::Call;
use model::version::{FormatVersion, SUPPORTED};
use tokio::time::{Instant, sleep};

use crate::folder::ClusterFolder;
use crate::leader;
use crate::status::{State, Status};

const LEADER_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A wait that is shorter than this is not explained.
const EXPLAIN_AFTER: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Options {
    /// The folder given to `up`, or to `host` on any machine
    #[arg(long)]
    dir: PathBuf,
    /// How many seconds to wait for any one step
    #[arg(long, default_value_t = 3600)]
    timeout: u64,
}

/// A running cluster, as these commands see it.
pub struct Maintenance {
    pub cluster: ClusterFolder,
    network: Arc<Network>,
    time_limit: Duration,
}

impl Options {
    pub fn new(dir: &Path, timeout: Duration) -> Options {
        Options { dir: dir.to_owned(), timeout: timeout.as_secs() }
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn open(&self) -> Result<Maintenance> {
        let cluster = ClusterFolder::open(&self.dir)?;
        Ok(Maintenance { network: cluster.network()?, cluster, time_limit: Duration::from_secs(self.timeout) })
    }
}

pub async fn drain(options: &Options, name: &str) -> Result<()> {
    let maintenance = options.open()?;
    maintenance.drain(maintenance.cluster.config.host_named(name)?).await?;
    println!("{name} is drained, and can be stopped. It gets no work until `ledgerline undrain`.");
    Ok(())
}

pub async fn undrain(options: &Options, name: &str) -> Result<()> {
    let maintenance = options.open()?;
    maintenance.undrain(maintenance.cluster.config.host_named(name)?).await?;
    println!("{name} is back at work, and the cluster is healthy.");
    Ok(())
}

impl Maintenance {
    /// Returns once the host can be stopped without failing a statement.
    pub async fn drain(&self, host: HostId) -> Result<()> {
        let request = Drain { config_digest: self.cluster.config.digest(), host };
        self.wait(&format!("{} to drain", self.name(host)), async || self.request(&request).await).await
    }

    /// Returns once the cluster is healthy, so that the next host can be drained.
    pub async fn undrain(&self, host: HostId) -> Result<()> {
        self.request(&Undrain { config_digest: self.cluster.config.digest(), host }).await?;
        self.await_health(None).await
    }

    /// Returns the cluster version afterwards.
    pub async fn raise_version(&self) -> Result<FormatVersion> {
        self.request(&RaiseVersion { config_digest: self.cluster.config.digest(), to: SUPPORTED.newest }).await
    }

    /// Waits until every process is up and in sync, apart from those on one host.
    pub async fn await_health(&self, except: Option<HostId>) -> Result<()> {
        let except = except.map(|host| self.name(host));
        let obstacles = async || {
            let status = self.status().await;
            let unwell = status.processes.iter().filter(|it| it.state != State::Up && Some(&*it.host) != except);
            Ok(unwell.map(|process| process.trouble()).chain(status.error.clone()).collect())
        };
        self.wait("the cluster to be healthy", obstacles).await
    }

    /// Waits until there are no obstacles, and says what they are whenever they change.
    pub async fn wait(&self, goal: &str, mut obstacles: impl AsyncFnMut() -> Result<Vec<String>>) -> Result<()> {
        let began = Instant::now();
        let mut explained = String::new();
        loop {
            let present = obstacles().await?.join("; ");
            if present.is_empty() {
                return Ok(());
            }
            if began.elapsed() > self.time_limit {
                bail!("gave up waiting for {goal}: {present}. Run the same command again to go on");
            }
            if began.elapsed() > EXPLAIN_AFTER && present != explained {
                println!("  Waiting for {goal}: {present}.");
                explained = present;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub async fn status(&self) -> Status {
        Status::of(&self.cluster, &self.network).await
    }

    pub fn name(&self, host: HostId) -> &str {
        &self.cluster.config.host(host).name
    }

    pub async fn request<C: Call>(&self, request: &C) -> Result<C::Reply> {
        leader::request(&self.network, &self.cluster.config, request, LEADER_TIMEOUT).await
    }
}
