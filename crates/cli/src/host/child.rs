//! Keeps one process running until it is told to stop.
//!
//! Invariant: a child never outlives its host process. It asks the kernel for that as it starts (see `server`), so
//! that killing a host leaves no orphan to hold its ports and folders.

use std::io;
use std::process::Stdio;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::process::Command;
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::frozen::Pulse;
use crate::folder::{HostFolder, Process};

/// The wait before a restart doubles from the first to the longest, while the child keeps dying young.
const FIRST_DELAY: Duration = Duration::from_millis(100);
const MAX_DELAY: Duration = Duration::from_secs(3);
/// A child that gives up with an error sooner than this has died young. Reading a long log to its end takes a while.
const MAX_START: Duration = Duration::from_secs(60);
/// A child that is in a call to a stuck disk cannot exit, and is not waited for any longer.
const EXIT_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Arguments {
    /// The subcommand, and the flags that are particular to it.
    pub always: Vec<String>,
    /// A flag that no restart gets.
    pub once: Option<&'static str>,
}

pub struct Child {
    stop: CancellationToken,
    supervisor: JoinHandle<()>,
}

impl Child {
    /// A child whose `pulse` stops is killed, and started again.
    pub fn start(folder: &HostFolder, process: Process, arguments: Arguments, pulse: Option<Pulse>) -> Child {
        let stop = CancellationToken::new();
        Child { supervisor: tokio::spawn(supervise(folder.clone(), process, arguments, pulse, stop.clone())), stop }
    }

    /// Kills it at once. The future resolves when it has gone, or at least has given up its ports.
    pub fn stop(self) -> impl Future<Output = ()> {
        self.stop.cancel();
        async { drop(self.supervisor.await) }
    }
}

async fn supervise(
    folder: HostFolder,
    process: Process,
    mut arguments: Arguments,
    pulse: Option<Pulse>,
    stop: CancellationToken,
) {
    let mut delay = FIRST_DELAY;
    while !stop.is_cancelled() {
        let began = Instant::now();
        let has_given_up =
            run_once(&folder, process, &mut arguments, pulse.as_ref(), &stop).await.unwrap_or_else(|error| {
                tracing::error!("cannot run {process}: {error}");
                false
            });
        let died_young = began.elapsed() <= if has_given_up { MAX_START } else { MAX_DELAY };
        delay = if died_young { MAX_DELAY.min(2 * delay) } else { FIRST_DELAY };
        stop.run_until_cancelled(tokio::time::sleep(delay)).await;
    }
}

/// Returns whether the child gave up with an error, as opposed to being killed.
async fn run_once(
    folder: &HostFolder,
    process: Process,
    arguments: &mut Arguments,
    pulse: Option<&Pulse>,
    stop: &CancellationToken,
) -> io::Result<bool> {
    let log = folder.open_log(process)?;
    // This very program, even if an upgrade or a rebuild has since replaced its file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("ledgerline").args(&arguments.always).args(arguments.once.take()).arg("--dir").arg(&folder.0);
    command.arg("--parent").arg(std::process::id().to_string());
    let mut child = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).kill_on_drop(true).spawn()?;
    tracing::info!(pid = child.id(), "started {process}");
    let ended = async {
        if let Ok(status) = tokio::time::timeout(MAX_DELAY, child.wait()).await {
            return status;
        }
        folder.clear_error(process);
        if let Some((pulse, pid)) = pulse.zip(child.id()) {
            tokio::select! {
                status = child.wait() => return status,
                () = pulse.stopped(pid) => tracing::warn!("{process} has frozen, and will be killed"),
            }
            crate::hang_up::hang_up_for(pid);
            child.start_kill()?;
        }
        child.wait().await
    };
    let Some(status) = stop.run_until_cancelled(ended).await.transpose()? else {
        if let Some(pid) = child.id() {
            // Its sockets can be reached only before it is killed, and it must not see them go.
            let _has_ended = kill(Pid::from_raw(pid as i32), Signal::SIGSTOP);
            crate::hang_up::hang_up_for(pid);
        }
        match tokio::time::timeout(EXIT_TIMEOUT, child.kill()).await {
            Ok(killed) => killed.map(|()| tracing::info!("stopped {process}"))?,
            Err(_) => tracing::warn!("{process} has been killed, but has yet to exit; a disk may be stuck"),
        }
        return Ok(false);
    };
    tracing::warn!("{process} ended ({status}); see {}", folder.log_path(process).display());
    Ok(status.code().is_some())
}
