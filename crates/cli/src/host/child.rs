//! Keeps one process running until it is told to stop.
//!
//! Invariant: a child never outlives its host process. It asks the kernel for that as it starts (see `server`), so
//! that killing a host leaves no orphan to hold its ports and folders.

use std::io;
use std::process::Stdio;
use std::time::Duration;

use tokio::process::Command;
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::folder::{HostFolder, Process};

/// The wait before a restart doubles from the first to the longest, while the child keeps dying young.
const FIRST_DELAY: Duration = Duration::from_millis(100);
const LONGEST_DELAY: Duration = Duration::from_secs(3);

pub struct Child {
    stop: CancellationToken,
    supervisor: JoinHandle<()>,
}

impl Child {
    /// `arguments` are the subcommand and the flags that are particular to it.
    pub fn start(folder: &HostFolder, process: Process, arguments: Vec<String>) -> Child {
        let stop = CancellationToken::new();
        Child { supervisor: tokio::spawn(supervise(folder.clone(), process, arguments, stop.clone())), stop }
    }

    /// Kills it at once. The future resolves when it has gone.
    pub fn stop(self) -> impl Future<Output = ()> {
        self.stop.cancel();
        async { drop(self.supervisor.await) }
    }
}

async fn supervise(folder: HostFolder, process: Process, arguments: Vec<String>, stop: CancellationToken) {
    let mut delay = FIRST_DELAY;
    while !stop.is_cancelled() {
        let began = Instant::now();
        if let Err(error) = run_once(&folder, process, &arguments, &stop).await {
            tracing::error!("cannot run {process}: {error}");
        }
        delay = if began.elapsed() > LONGEST_DELAY { FIRST_DELAY } else { LONGEST_DELAY.min(2 * delay) };
        stop.run_until_cancelled(tokio::time::sleep(delay)).await;
    }
}

async fn run_once(
    folder: &HostFolder,
    process: Process,
    arguments: &[String],
    stop: &CancellationToken,
) -> io::Result<()> {
    let log = folder.open_log(process)?;
    // This very program, even if an upgrade or a rebuild has since replaced its file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("ledgerline").args(arguments).arg("--dir").arg(&folder.0);
    command.arg("--parent").arg(std::process::id().to_string());
    let mut child = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).kill_on_drop(true).spawn()?;
    tracing::info!(pid = child.id(), "started {process}");
    match stop.run_until_cancelled(child.wait()).await {
        Some(status) => tracing::warn!("{process} ended ({}); see {}", status?, folder.log_path(process).display()),
        None => {
            child.kill().await?;
            tracing::info!("stopped {process}");
        }
    }
    Ok(())
}
