//! Notices that this host's coordinator has frozen.
//!
//! The cluster carries on without it. But its kernel keeps its clients' connections open, so they would wait for ever, and
//! only the end of the process tells them to try another.

use std::sync::Arc;
use std::time::Duration;

use interconnect::Network;
use model::call::Address;
use tokio::time::{sleep, timeout};

use super::starvation::has_runnable_thread;

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// Its clients are then served by another within a minute. Checks are counted, and not time, since this process may have
/// been paused too.
const CHECKS: u32 = 45;

/// Where a process answers calls, each with the name of the threads that answer there.
#[derive(Clone)]
pub struct Pulse {
    pub network: Arc<Network>,
    pub ports: Vec<(Address, &'static str)>,
}

impl Pulse {
    /// Returns when the process has long been silent on some port, and not for want of a processor.
    pub async fn stopped(&self, pid: u32) {
        let watches = self.ports.iter().map(|(address, threads)| Box::pin(self.silent_at(address, pid, threads)));
        futures::future::select_all(watches).await;
    }

    async fn silent_at(&self, address: &str, pid: u32, threads: &str) {
        let mut missed = 0;
        while missed < CHECKS {
            let (is_alive, ()) =
                tokio::join!(timeout(CHECK_EVERY, self.network.answers_or_refuses(address)), sleep(CHECK_EVERY));
            missed = if is_alive == Ok(true) || has_runnable_thread(pid, threads) { 0 } else { missed + 1 };
        }
    }
}
