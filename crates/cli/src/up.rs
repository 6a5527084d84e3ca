//! Plays a whole cluster on one machine: makes it if it is new, and starts whichever of its hosts are not running.
//!
//! Each host is an ordinary `ledgerline host` process with its own folder and ports, and owes nothing to this one.
//!
//! Invariant: everything that can be checked is checked before anything is written or started.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use archive::Archive;
use coordinator::PlanRollback;
use model::config::{COORDINATORS, ClusterConfig, FOUNDING_LAYOUT_VERSION};
use model::{ByteSize, ClusterId, HostId};
use protocol::{ClusterLayout, Host};
use tokio::time::{Instant, sleep};

use crate::backup::{parse_location, start_archiving};
use crate::down::down;
use crate::folder::{CONFIG_FILE, ClusterFolder, HostFolder, Process, names_in, read_config, write_config};
use crate::host::{machine, told_to_stop};
use crate::status::{State, Status};
use crate::{founding, grow, leader, maintenance, rebalance, secrets};

const TIME_LIMIT: Duration = Duration::from_secs(120);
/// Once the cluster takes writes, how much longer to wait for the processes that it can do without.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a process that the cluster cannot do without may keep failing. A restart may cure it.
const ERROR_TIMEOUT: Duration = Duration::from_secs(10);
const ROLLBACK_PLAN_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// For a cluster that exists, a flag that is left out means "as before".
#[derive(Clone, Default, clap::Args)]
pub struct Options {
    /// Where the cluster keeps everything
    #[arg(long)]
    pub dir: PathBuf,
    /// How many machines to play. More than a cluster has adds hosts, and rows spread to them [default: 4]
    #[arg(long)]
    pub hosts: Option<u16>,
    /// Divide the hosts among this many racks, three or more, any one of which may be lost [default: none]
    #[arg(long)]
    pub racks: Option<u16>,
    /// Primaries on each; it holds as many mirrors [default: 2]
    #[arg(long)]
    pub segments_per_host: Option<u16>,
    /// The cap on each primary, mirror and host process [default: 256MiB]
    #[arg(long, value_parser = parse_size)]
    pub segment_memory: Option<ByteSize>,
    /// The first coordinator's SQL port; the cluster's other ports follow it [default: 5432]
    #[arg(long)]
    pub port: Option<u16>,
    /// The one folder that `COPY ... FROM 'file'` may read [default: none]
    #[arg(long)]
    pub load_folder: Option<PathBuf>,
    /// A bucket that statements may name as `s3://BUCKET/...`, with the credentials of the AWS_ variables
    #[arg(long = "bucket", value_name = "BUCKET")]
    pub buckets: Vec<String>,
    /// Keep an archive in this empty folder or at s3://BUCKET/PREFIX, from which any moment can be restored
    #[arg(long, value_name = "FOLDER_OR_URL", value_parser = parse_location)]
    pub archive: Option<String>,
    /// Ask even your own clients for a password, as a real cluster does; the first is in DIR/secrets/password
    #[arg(long)]
    pub authentication: bool,
    /// Encrypt every connection, as a real cluster does; clients can verify it by DIR/secrets/ca.crt
    #[arg(long)]
    pub tls: bool,
}

pub fn parse_size(text: &str) -> Result<ByteSize, String> {
    text.parse().map_err(|error: model::SqlError| error.message.clone())
}

/// Prints a line. The cluster is up even if nobody reads it, as under `| head -1`, so a failure is ignored.
macro_rules! say {
    ($($line:tt)*) => { writeln!(std::io::stdout(), $($line)*).unwrap_or_default() };
}

pub async fn detached(options: &Options) -> Result<()> {
    announce(&up(options).await?, &options.dir)
}

/// Stops the cluster on Ctrl-C, and returns when it has stopped for any reason.
pub async fn in_foreground(options: &Options) -> Result<()> {
    let run = async {
        announce(&up(options).await?, &options.dir)?;
        say!("Ctrl-C stops it too.");
        let cluster = ClusterFolder::open(&options.dir)?;
        while cluster.hosts.iter().any(|(_, folder)| folder.pid_of(Process::Host).is_some()) {
            sleep(Duration::from_millis(500)).await;
        }
        Ok(())
    };
    tokio::select! {
        biased;
        signalled = told_to_stop() => signalled?,
        stopped = run => return stopped,
    }
    down(&options.dir).await
}

fn announce(status: &Status, dir: &Path) -> Result<()> {
    say!("Ledgerline is up. Connect with:\n\n    psql \"{}\"\n", status.dsn);
    say!("To spread many clients over the coordinators, give them {}\n", status.balanced_dsn);
    let ClusterFolder { config, secrets, .. } = ClusterFolder::open(dir)?;
    if config.requires_authentication() {
        say!("The first password is in {}", secrets.password_file().display());
    } else {
        say!("Other users of this machine need a password. The first is in {}", secrets.password_file().display());
    }
    if config.encrypts_clients() {
        say!("Clients can verify its certificate by {}", secrets.authority_file().display());
    }
    if !status.layout.planned_moves().is_empty() || status.layout.has_grown() || status.placement.has_rows_to_move {
        say!("Rows or copies are moving. `ledgerline rebalance --dir {}` shows how far they are.", dir.display());
    }
    say!("Its console is at {}", status.console);
    say!("`ledgerline down --dir {}` stops it.", dir.display());
    Ok(())
}

/// Returns once the cluster takes writes, and leaves it running.
pub async fn up(options: &Options) -> Result<Status> {
    let dir = std::path::absolute(&options.dir)?;
    let is_new = !dir.join(CONFIG_FILE).exists();
    let mut cluster = if is_new { plan_new(&dir, options)? } else { open_existing(&dir, options)? };
    let new_hosts = grow::new_hosts(&dir, &cluster, options.hosts, options.racks)?;
    cluster.forget_retired_hosts();
    let racked_file = match options.racks {
        Some(_) if is_new => Some(cluster.config.clone()),
        Some(racks) => Some(file_with_racks(&dir, racks)?),
        None => None,
    };
    for (host, folder) in &cluster.hosts {
        folder.check(&cluster.config, *host)?;
        if folder.pid_of(Process::Host).is_none() {
            machine::check_ports(&cluster.config, *host).await?;
        }
    }
    // An archive that is out of reach must not keep the hosts of an existing cluster down.
    if let Some(location) = options.archive.as_ref().filter(|_| is_new) {
        cluster.config.check_archive_is_private(location)?;
        Archive::open(location)?.check_claim(cluster.config.cluster_id).await?;
    }
    if let Some(shortage) =
        machine::memory_shortage(&cluster.config, &cluster.layout, cluster.hosts.iter().map(|(host, _)| *host))
    {
        eprintln!("warning: {shortage}");
    }

    fs::create_dir_all(&dir).with_context(|| format!("cannot make {}", dir.display()))?;
    make_private(&dir)?;
    let only_one_up = File::open(&dir)?;
    if only_one_up.try_lock().is_err() || is_new == dir.join(CONFIG_FILE).exists() {
        bail!("another `ledgerline up` is at work in {}", dir.display());
    }
    if is_new {
        write_config(&dir, &cluster.config)?;
    }
    // New secrets would shut out any host that is running with the old.
    if cluster.hosts.iter().all(|(_, host)| host.running().is_empty()) {
        secrets::make_if_missing(&dir.join(CONFIG_FILE), &cluster.config)?;
    }
    let mut started = BTreeMap::new();
    let outcome = match start_and_wait(&dir, &cluster, is_new, &mut started).await {
        Ok(status) => add_and_start(&dir, status, new_hosts, &mut started).await,
        failure => failure,
    };
    if outcome.is_err() && is_new {
        down(&dir).await?;
    }
    // So that a host that is killed while this process lives does not linger as a zombie.
    started.into_values().for_each(|mut host| drop(std::thread::spawn(move || host.wait())));
    let status = outcome?;
    if let Some(location) = &options.archive {
        start_archiving(&dir, location, is_new).await.context("the cluster is up, but cannot use that archive")?;
    }
    match racked_file {
        Some(file) => adopt_racks(&dir, &file, status).await,
        // The leader would take them from the file too, but only after this had printed a DSN that is about to change.
        None if !status.layout.has_racks() => adopt_racks(&dir, &read_config(&dir.join(CONFIG_FILE))?, status).await,
        None => Ok(status),
    }
}

fn file_with_racks(dir: &Path, racks: u16) -> Result<ClusterConfig> {
    let mut file = read_config(&dir.join(CONFIG_FILE))?;
    file.divide_into_racks(racks)?;
    Ok(file)
}

/// Tells the cluster the racks of `file`, unless it has them. The file is written only if the cluster accepts them.
async fn adopt_racks(dir: &Path, file: &ClusterConfig, mut status: Status) -> Result<Status> {
    let is_known = |id| status.layout.active_host(id).is_none_or(|host| host.rack == file.host(id).rack);
    if !file.host_ids().all(is_known) {
        let racks = grow::racks_with_added_hosts(file, &status.layout);
        status = rebalance::tell_racks(&maintenance::Options::new(dir, TIME_LIMIT), racks).await?;
    }
    if read_config(&dir.join(CONFIG_FILE))? != *file {
        write_config(dir, file)?;
    }
    Ok(status)
}

fn plan_new(dir: &Path, options: &Options) -> Result<ClusterFolder> {
    // TOML's integers are signed.
    let id = ClusterId(rand::random::<u64>() >> 1);
    let hosts = options.hosts.unwrap_or(4);
    let segments_per_host = options.segments_per_host.unwrap_or(2);
    let mut config = ClusterConfig::loopback(id, hosts, segments_per_host, options.port.unwrap_or(5432))?;
    config.segment_memory = options.segment_memory.unwrap_or(config.segment_memory);
    config.load_folder = options.load_folder.as_deref().map(std::path::absolute).transpose()?;
    config.buckets.clone_from(&options.buckets);
    config.authentication = options.authentication.then_some(true);
    (config.client_tls, config.internal_tls) = (options.tls.then_some(true), options.tls.then_some(true));
    if let Some(racks) = options.racks {
        config.divide_into_racks(racks)?;
        let racks = config.hosts.chunk_by(|a, b| a.rack == b.rack);
        config.coordinators = racks.take(COORDINATORS).map(|hosts| hosts[0].name.clone()).collect();
    }
    config.validate()?;
    let layout = Arc::new(ClusterLayout::with_racks_of(&config)?);
    if !names_in(dir)?.is_empty() {
        bail!("{} is not empty, and holds no Ledgerline cluster", dir.display());
    }
    if hosts == 2 {
        eprintln!("warning: with two hosts, losing either stops writes, and losing h0 stops everything");
    }
    Ok(ClusterFolder { layout, ..ClusterFolder::with_every_host(dir, config) })
}

fn open_existing(dir: &Path, options: &Options) -> Result<ClusterFolder> {
    let cluster = ClusterFolder::open(dir)?;
    let config = &cluster.config;
    if let [(host, _)] = cluster.hosts[..] {
        bail!("{} belongs to host {} of a cluster; `ledgerline host` starts it", dir.display(), config.host(host).name);
    }
    cluster.check_served()?;
    agree(dir, "--segments-per-host", options.segments_per_host, config.segments_per_host)?;
    agree(dir, "--segment-memory", options.segment_memory, config.segment_memory)?;
    agree(dir, "--port", options.port, config.hosts[0].port)?;
    let load_folder = options.load_folder.as_deref().map(std::path::absolute).transpose()?;
    for (setting, differs) in [
        ("load_folder", load_folder.is_some() && config.load_folder != load_folder),
        ("buckets", options.buckets.iter().any(|bucket| !config.buckets.contains(bucket))),
        ("authentication", options.authentication && !config.requires_authentication()),
        ("client_tls", options.tls && !config.encrypts_clients()),
        ("internal_tls", options.tls && !config.encrypts_internally()),
    ] {
        if differs {
            let file = dir.join(CONFIG_FILE);
            bail!("to change that, stop the cluster and set {setting} at the top of {}", file.display());
        }
    }
    Ok(cluster)
}

fn agree<T: PartialEq + std::fmt::Display>(dir: &Path, flag: &str, given: Option<T>, actual: T) -> Result<()> {
    match given.filter(|given| *given != actual) {
        Some(given) => bail!("the cluster in {} has {flag} {actual}, not {given}; leave the flag out", dir.display()),
        None => Ok(()),
    }
}

/// Also founds the cluster, if none of its hosts knows of one. That is so after a first `up` that was interrupted, too.
async fn start_and_wait(
    dir: &Path,
    cluster: &ClusterFolder,
    is_new: bool,
    started: &mut BTreeMap<HostId, Child>,
) -> Result<Status> {
    let network = cluster.network()?;
    let is_empty = |(_, folder): &(HostId, HostFolder)| folder.stored_segments().is_ok_and(|copies| copies.is_empty());
    let mut may_be_new =
        cluster.config.layout_version() == FOUNDING_LAYOUT_VERSION && cluster.hosts.iter().all(is_empty);
    let began = Instant::now();
    let mut look = async || {
        // Looked at every time round, since a host that was killed a moment ago may have still seemed alive.
        for (host, folder) in &cluster.hosts {
            let name = &cluster.config.host(*host).name;
            if let Some(child) = started.get_mut(host) {
                check_alive(name, child)?;
            } else if folder.pid_of(Process::Host).is_none() {
                started.insert(*host, start_host(dir, &cluster.config, name, folder)?);
            }
        }
        sleep(POLL_INTERVAL).await;
        if may_be_new && (is_new || began.elapsed() > founding::OFFER_TIMEOUT) {
            may_be_new = founding::found_if_empty(&network, &cluster.config).await.is_err();
        }
        if may_be_new && began.elapsed() < ERROR_TIMEOUT {
            // A status would wait for a leader, which there cannot be yet.
            return Ok(None);
        }
        let mut status = Status::of(cluster, &network).await;
        // It would ask for the `init` that this is running.
        status.error.take_if(|_| may_be_new);
        let lacks_a_primary = status.leader.is_some() && !status.waiting.is_empty();
        if lacks_a_primary && status.error.is_none() && began.elapsed() > STRAGGLER_TIMEOUT {
            let plan = leader::request(&network, &cluster.config, &PlanRollback, ROLLBACK_PLAN_TIMEOUT).await;
            status.error = plan.ok().filter(|plan| !plan.lost.is_empty()).map(|plan| {
                let lost = protocol::name_segments(&plan.lost);
                format!("the copies of {lost} cannot be rebuilt. See `ledgerline rollback --dir {}`.", dir.display())
            });
        }
        anyhow::Ok(Some(status))
    };
    let next_status = async || loop {
        if let Some(status) = look().await? {
            return Ok(status);
        }
    };
    wait_until_writable(dir, next_status).await
}

/// Half of the hosts must record each commit. So fewer are added at a time than there are, and started before the next.
async fn add_and_start(
    dir: &Path,
    mut status: Status,
    mut hosts: Vec<Host>,
    started: &mut BTreeMap<HostId, Child>,
) -> Result<Status> {
    while !hosts.is_empty() {
        let count = usize::from(status.layout.host_count() - 1).clamp(1, hosts.len());
        let mut grown = grow::add_hosts(dir, hosts.drain(..count).collect(), TIME_LIMIT).await?;
        grown.forget_retired_hosts();
        status = start_and_wait(dir, &grown, false, started).await?;
    }
    Ok(status)
}

pub async fn wait_until_writable(dir: &Path, mut look: impl AsyncFnMut() -> Result<Status>) -> Result<Status> {
    let began = Instant::now();
    let mut writable_since = None;
    let mut blocked_since = None;
    loop {
        let status = look().await?;
        let has_stragglers =
            status.processes.iter().any(|process| matches!(process.state, State::Silent | State::Down));
        if status.is_serving
            && (!has_stragglers || writable_since.get_or_insert_with(Instant::now).elapsed() > STRAGGLER_TIMEOUT)
        {
            return Ok(status);
        }
        match status.blocking_error() {
            // The time counts from the first sight of an error, since a status may itself take longer than that.
            Some(error) if blocked_since.get_or_insert_with(Instant::now).elapsed() > ERROR_TIMEOUT => {
                bail!("the cluster is running, but does not take writes: {error}")
            }
            Some(_) => {}
            None => blocked_since = None,
        }
        if began.elapsed() > TIME_LIMIT {
            let dir = dir.display();
            let advice = format!("see `ledgerline status --dir {dir}` and the logs in {dir}/*/logs");
            let reasons: String = status.waiting.iter().map(|reason| format!("\n{reason}")).collect();
            bail!("the cluster does not take writes; {advice}{reasons}");
        }
    }
}

/// Keeps other users out of all that is in the cluster's folder, whatever umask and release it was made with.
pub fn make_private(dir: &Path) -> Result<()> {
    fs::set_permissions(dir, fs::Permissions::from_mode(0o700))
        .with_context(|| format!("cannot make {} private; name a folder that you own", dir.display()))
}

pub fn start_host(dir: &Path, config: &ClusterConfig, name: &str, folder: &HostFolder) -> Result<Child> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["host", "--overcommit", "--join", "--name", name]).arg("--config").arg(dir.join(CONFIG_FILE));
    command.arg("--dir").arg(&folder.0).current_dir("/");
    if read_config(&dir.join(CONFIG_FILE))?.host_named(name).is_err() {
        let known = config.coordinator_ids().map(|id| config.host(config.coordinator_host(id)));
        command.args(known.map(|host| format!("--via={}:{}", host.address, host.port)));
    }
    // It holds none of our caller's pipes, and only says on its own why it could not start.
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped());
    // SAFETY: `setsid` is async-signal-safe. It keeps a closing terminal from taking the host with it.
    unsafe { command.pre_exec(|| Ok(nix::unistd::setsid().map(drop)?)) };
    command.spawn().with_context(|| format!("cannot start host {name}"))
}

pub fn check_alive(name: &str, host: &mut Child) -> Result<()> {
    let Some(status) = host.try_wait()? else { return Ok(()) };
    let mut complaint = String::new();
    host.stderr.take().map(|mut stderr| stderr.read_to_string(&mut complaint)).transpose()?;
    bail!("host {name} stopped ({status}): {}", complaint.trim().trim_start_matches("error: "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_error_in_a_status_that_was_slow_to_come_still_gets_its_timeout() {
        let mut is_first = true;
        let look = async || {
            let mut status = Status::default();
            if std::mem::take(&mut is_first) {
                sleep(ERROR_TIMEOUT + POLL_INTERVAL).await;
                status.error = Some("the coordinators wait for a host".to_owned());
            } else {
                status.is_serving = true;
            }
            Ok(status)
        };
        wait_until_writable(Path::new("cluster"), look).await.unwrap();
    }
}
