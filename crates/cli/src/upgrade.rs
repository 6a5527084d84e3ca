//! Rolls a cluster that `up` made onto this program, one host at a time: drain, restart, undrain.
//!
//! It keeps no record of its own. The Raft log says which host is draining and the kernel says which program each host
//! runs, so the command can be killed and run again at any point, by this build or, to go back, by the one before.
//! It never raises the cluster version, since that cannot be undone.
//!
//! Invariant: a host is stopped only after the leader has said that nothing depends on it.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use model::HostId;
use model::version::supported;

use crate::folder::{HostFolder, Process};
use crate::maintenance::{Maintenance, Options};
use crate::status::{State, Status};
use crate::{down, up};

pub async fn upgrade(options: &Options) -> Result<()> {
    let dir = std::path::absolute(options.dir())?;
    let maintenance = options.open()?;
    let cluster = &maintenance.cluster;
    cluster.check_served()?;
    if cluster.layout.host_ids().any(|host| cluster.host(host).is_none()) {
        bail!("{} holds only one host; docs/upgrading.md says how to upgrade real machines", dir.display());
    }
    cluster.hosts.iter().try_for_each(|(host, folder)| folder.check(&cluster.config, *host))?;
    let only_one = File::open(&dir)?;
    ensure!(only_one.try_lock().is_ok(), "another `ledgerline up` or `upgrade` is at work in {}", dir.display());
    up::make_private(&dir)?;

    let version = loop {
        let status = maintenance.status().await;
        let version = status.version.context("the cluster has no leader; `ledgerline up` starts its hosts")?;
        model::version::check_served(dir.display(), version)?;
        match next_host(&maintenance, &status)? {
            Some((host, folder)) => roll(&maintenance, &dir, &status, *host, folder).await?,
            None => break version,
        }
    };
    maintenance.await_health(None).await?;
    println!("Every host runs this build, and the cluster version is {version}.");
    if version < supported().newest {
        println!("To go back, run this command with the previous build.");
        println!("`ledgerline raise-version` moves on to version {}, which cannot be undone.", supported().newest);
    }
    Ok(())
}

/// A host that an earlier run left draining comes first, and then any that is unwell, as one on a bad build may be.
/// The leader's comes last, so that the leadership moves only once.
fn next_host<'a>(maintenance: &'a Maintenance, status: &Status) -> Result<Option<&'a (HostId, HostFolder)>> {
    let mut due = Vec::new();
    for entry @ (host, folder) in &maintenance.cluster.hosts {
        let name = maintenance.name(*host);
        if status.draining.as_deref() == Some(name) {
            return Ok(Some(entry));
        }
        if status.layout.active_host(*host).is_some() && !runs_this_program(folder)? {
            let mut processes = status.processes.iter().filter(|process| process.host == name);
            let is_well = processes.all(|process| matches!(process.state, State::Up | State::Syncing));
            let leads = status.leader.is_some_and(|id| maintenance.cluster.config.coordinator_host(id) == *host);
            due.push(((is_well, leads), entry));
        }
    }
    Ok(due.into_iter().min_by_key(|(order, _)| *order).map(|(_, entry)| entry))
}

async fn roll(maintenance: &Maintenance, dir: &Path, status: &Status, host: HostId, folder: &HostFolder) -> Result<()> {
    let name = maintenance.name(host);
    let mut started = None;
    if !runs_this_program(folder)? {
        if folder.pid_of(Process::Host).is_some() {
            if status.draining.is_none() {
                maintenance.await_health(Some(host)).await?;
            }
            println!("Draining {name}.");
            maintenance.drain(host).await?;
        }
        println!("Restarting {name}.");
        down::stop(&[folder]).await?;
        started = Some(up::start_host(dir, &maintenance.cluster.config, name, folder)?);
    }
    // A host that does not come back stays drained.
    let obstacles = async || {
        started.iter_mut().try_for_each(|child| up::check_alive(name, child))?;
        let status = maintenance.status().await;
        let processes = status.processes.iter().filter(|process| process.host == name);
        let absent = processes.filter(|process| matches!(process.state, State::Silent | State::Down));
        Ok(absent.map(|process| process.trouble()).collect())
    };
    maintenance.wait(&format!("{name} to start"), obstacles).await?;
    println!("Undraining {name}.");
    maintenance.undrain(host).await
}

/// Compares files and not paths, since a new build is usually installed under the name of the old.
fn runs_this_program(folder: &HostFolder) -> Result<bool> {
    let Some(pid) = folder.pid_of(Process::Host) else { return Ok(false) };
    let identity = |process: &str| {
        let path = format!("/proc/{process}/exe");
        fs::metadata(&path).map(|file| (file.dev(), file.ino())).with_context(|| format!("cannot read {path}"))
    };
    Ok(identity(&pid.to_string())? == identity("self")?)
}
