//! The steps of an upgrade that are asked of the leader: `drain`, `undrain` and `raise-version`.
//!
//! They work from any host's folder. Each may be interrupted and run again, since its effect is in the Raft log.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use coordinator::{AllowWritePause, Drain, RaiseVersion, Undrain};
use interconnect::Network;
use model::HostId;
use model::call::Call;
use model::version::{FormatVersion, supported};
use tokio::time::{Instant, sleep};

use crate::folder::ClusterFolder;
use crate::leader;
use crate::status::Status;

const LEADER_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A wait that is shorter than this is not explained.
const EXPLAIN_AFTER: Duration = Duration::from_secs(3);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Options {
    /// The folder given to `up`, or to `host` on any machine
    #[arg(long)]
    dir: PathBuf,
    /// How many seconds to wait for any one step
    #[arg(long, default_value_t = 3600)]
    timeout: u64,
}

/// The options of a command that waits for primaries to switch over.
#[derive(clap::Args)]
pub struct SwitchoverOptions {
    #[command(flatten)]
    pub cluster: Options,
    /// The longest that new writers may wait, if open ones leave no gap in which to move a primary or a replicated table
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = clap::value_parser!(u32).range(2..))]
    max_write_pause: u32,
}

impl SwitchoverOptions {
    /// Runs the command, and keeps telling the leader meanwhile what it allows.
    pub async fn apply_to(&self, command: impl Future<Output = Result<()>>) -> Result<()> {
        tokio::select! {
            outcome = command => outcome,
            never = self.keep_allowing() => match never {},
        }
    }

    async fn keep_allowing(&self) -> Infallible {
        let limit = Duration::from_secs(self.max_write_pause.into());
        loop {
            sleep(RENEWAL_INTERVAL).await;
            // The folder is read afresh, since coordinators move.
            let Ok(Maintenance { cluster, network, .. }) = self.cluster.open() else { continue };
            let allowance = AllowWritePause { config_digest: cluster.config.digest(), limit };
            leader::ask(&network, &cluster.config, &allowance, RENEWAL_TIMEOUT).await;
        }
    }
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
    if maintenance.status().await.damaged_tables.is_empty() {
        println!("{name} is back at work, and the cluster is healthy.");
    } else {
        println!("{name} is back at work. Some tables have damaged files, and `ledgerline status` names them.");
    }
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
        self.request(&RaiseVersion { config_digest: self.cluster.config.digest(), to: supported().newest }).await
    }

    /// Waits until every process is up and in sync, apart from those on one host.
    pub async fn await_health(&self, except: Option<HostId>) -> Result<()> {
        let except = except.map(|host| self.name(host));
        let obstacles = async || {
            let status = self.status().await;
            let unwell = status.processes.iter().filter(|it| !it.is_settled() && Some(&*it.host) != except);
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
