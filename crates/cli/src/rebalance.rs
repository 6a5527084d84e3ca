//! `rebalance` and `retire`: has the leader plan the moves of rows, copies and coordinators, and shows them being made.
//!
//! The plan is in the Raft log and the cluster carries it out by itself, so either command may be killed and run again.

use std::path::PathBuf;

use anyhow::Result;
use coordinator::{Replan, SetThrottle};
use model::HostId;

use crate::down;
use crate::folder::read_config;
use crate::maintenance::{self, Maintenance};
use crate::status::Status;

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// First tell the cluster the racks that this configuration file names
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// First tell the cluster that a host is in this rack; may be repeated
    #[arg(long = "rack", value_name = "HOST=RACK", value_parser = parse_rack)]
    racks: Vec<(String, String)>,
    /// Move rows for this share of the time, from now on [at first: 33]
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(1..=100))]
    throttle: Option<u8>,
    /// Stop moving rows and beginning to move copies, and return at once
    #[arg(long, conflicts_with = "resume")]
    pause: bool,
    /// Go on after --pause
    #[arg(long)]
    resume: bool,
}

fn parse_rack(text: &str) -> Result<(String, String), &'static str> {
    let (host, rack) = text.split_once('=').ok_or("it must be HOST=RACK")?;
    Ok((host.to_owned(), rack.to_owned()))
}

pub async fn rebalance(cluster: &maintenance::Options, options: &Options) -> Result<()> {
    let maintenance = cluster.open()?;
    let config = &maintenance.cluster.config;
    let status = await_status(cluster, "a leader", |_| Vec::new()).await?;
    if options.throttle.is_some() || options.pause || options.resume {
        let is_paused = (options.pause || options.resume).then_some(options.pause);
        maintenance
            .request(&SetThrottle { config_digest: config.digest(), percent: options.throttle, is_paused })
            .await?;
    }
    let from_file = match &options.config {
        Some(path) => {
            let file = read_config(path)?;
            anyhow::ensure!(file.cluster_id == config.cluster_id, "{} is of another cluster", path.display());
            anyhow::ensure!(!file.racks().is_empty(), "{} names no racks", path.display());
            file.racks()
        }
        // The folder's file may be older than the racks in the log.
        None if status.layout.has_racks() => Vec::new(),
        None => config.racks(),
    };
    let is_overridden = |host: &String| options.racks.iter().any(|(other, _)| other == host);
    let racks = from_file.into_iter().filter(|(host, _)| !is_overridden(host)).chain(options.racks.clone());
    let racks: Vec<_> = racks.collect();
    if !racks.is_empty() || !status.layout.planned_moves().is_empty() {
        replan(&maintenance, racks, None).await?;
    }
    if options.pause {
        println!("Moves are paused. `ledgerline rebalance --resume` goes on with them.");
        return Ok(());
    }
    let status = await_status(cluster, "the moves", |status| status.placement.moving.clone()).await?;
    if status.restore.refuses_writes() {
        println!("No copy or coordinator is waiting to move. Rows move only once the cluster takes writes.");
    } else {
        println!("No row, copy or coordinator is waiting to move.");
    }
    for (name, rack) in config.racks() {
        let actual = status.layout.rack_of(config.host_named(&name)?);
        if let Some(actual) = actual.filter(|actual| *actual != rack) {
            println!("The cluster has {name} in rack {actual}, though this folder's file says {rack}.");
        }
    }
    announce_new_dsn(&maintenance, &status);
    Ok(())
}

pub async fn retire(options: &maintenance::Options, name: &str) -> Result<()> {
    let maintenance = options.open()?;
    let host = maintenance.cluster.config.host_named(name)?;
    await_status(options, "a leader", |_| Vec::new()).await?;
    replan(&maintenance, Vec::new(), Some(host)).await?;
    let obstacles = |Status { placement, .. }: &Status| {
        if placement.awaits_only_absent_hosts { Vec::new() } else { placement.moving.clone() }
    };
    let status = await_status(options, &format!("{name} to retire"), obstacles).await?;
    match maintenance.cluster.host(host).filter(|_| maintenance.cluster.hosts.len() > 1) {
        Some(folder) => {
            down::stop(&[folder]).await?;
            println!("{name} is retired and has been stopped. {} can be deleted.", folder.0.display());
        }
        None => println!("{name} is retired, and can be stopped."),
    }
    if !status.placement.moving.is_empty() {
        println!("Every segment has two whole copies, but {}.", status.placement.moving.join("; "));
    }
    announce_new_dsn(&maintenance, &status);
    Ok(())
}

/// Tells the cluster its racks, and returns when the coordinators, which the DSN names, are where they will stay.
pub async fn tell_racks(options: &maintenance::Options, racks: Vec<(String, String)>) -> Result<Status> {
    replan(&options.open()?, racks, None).await?;
    await_status(options, "the coordinators", |status| status.placement.moving_coordinators.clone()).await
}

async fn replan(maintenance: &Maintenance, racks: Vec<(String, String)>, retiring: Option<HostId>) -> Result<()> {
    maintenance.request(&Replan { config_digest: maintenance.cluster.config.digest(), racks, retiring }).await
}

/// Returns the first status that has a leader and shows no obstacles.
async fn await_status(
    options: &maintenance::Options,
    goal: &str,
    obstacles: impl Fn(&Status) -> Vec<String>,
) -> Result<Status> {
    let mut latest = None;
    let look = async || {
        // The folder is read afresh, since coordinators move.
        let status = latest.insert(options.open()?.status().await);
        Ok(if status.leader.is_some() { obstacles(status) } else { vec!["no leader answers".to_owned()] })
    };
    options.open()?.wait(goal, look).await?;
    Ok(latest.expect("a wait looks at least once"))
}

fn announce_new_dsn(before: &Maintenance, after: &Status) {
    if before.cluster.config.dsn() != after.dsn {
        println!("Coordinators have moved. Give clients the new DSN:\n\n    {}", after.dsn);
    }
}
