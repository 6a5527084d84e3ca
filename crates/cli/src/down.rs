//! Stops the hosts in a folder.
//!
//! There is no clean shutdown to get wrong: every process is built to be killed at any moment, and that is how it stops.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::time::Instant;

use crate::folder::{ClusterFolder, HostFolder, Process};

/// How long a host has to stop its own children.
const GRACE: Duration = Duration::from_secs(3);
const TIME_LIMIT: Duration = Duration::from_secs(60);

/// Returns once every process has gone.
pub async fn down(dir: &Path) -> Result<()> {
    let cluster = ClusterFolder::open(dir)?;
    stop(&cluster.hosts.iter().map(|(_, folder)| folder).collect::<Vec<_>>()).await
}

pub async fn stop(hosts: &[&HostFolder]) -> Result<()> {
    let began = Instant::now();
    loop {
        let running: Vec<_> = hosts.iter().flat_map(|folder| folder.running()).collect();
        let Some((straggler, pid)) = running.first() else { return Ok(()) };
        if began.elapsed() > TIME_LIMIT {
            bail!("the {straggler} process (pid {pid}) does not stop");
        }
        for (process, pid) in running {
            let signals: &[Signal] = match process {
                _ if began.elapsed() > GRACE => &[Signal::SIGKILL],
                Process::Host => &[Signal::SIGTERM, Signal::SIGCONT],
                _ => &[],
            };
            for signal in signals {
                // It may have exited since its pid was read.
                let _ = kill(Pid::from_raw(pid as i32), *signal);
            }
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
