//! Finds a coordinator whose port for query results is blocked, as by a firewall, while its control port is open.
//!
//! Such a coordinator answers every check-up and every heartbeat, and no query of a table ends there. So the other two try that
//! port. What stops their dials also stops those of the segments on their hosts.
//!
//! Invariant: a port is called blocked only when the control port has promptly taken a connection before and after each of several
//! trials that failed. The kernel completes a connection by itself, so a process that is dead, paused or busy is not taken for one,
//! unless thousands of connections already wait for it there.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;

const TRY_EVERY: Duration = Duration::from_secs(4);
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// The kernel repeats a lost first packet within this time.
const MAX_DIAL: Duration = Duration::from_millis(2500);
const PROMPT_DIAL: Duration = Duration::from_millis(900);
/// Only the second and later ones are known to have begun while the control port was open.
const TRIALS_THAT_CONDEMN: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PortTrial {
    Passed,
    OnlyControlPort,
    Inconclusive,
}

impl PortTrial {
    pub async fn make(result_port: &str, control_port: &str) -> PortTrial {
        use ErrorKind::{ConnectionRefused, HostUnreachable, NetworkUnreachable, PermissionDenied, TimedOut};
        // A name server that loses some questions says nothing of the port, so its time does not count.
        let (Ok(result_port), Ok(control_port)) = (resolve(result_port).await, resolve(control_port).await) else {
            return PortTrial::Inconclusive;
        };
        match dial(&result_port, MAX_DIAL).await {
            Ok(()) => PortTrial::Passed,
            // Other errors, such as a lack of descriptors, are this process's own.
            Err(TimedOut | ConnectionRefused | HostUnreachable | NetworkUnreachable | PermissionDenied)
                if dial(&control_port, PROMPT_DIAL).await.is_ok() =>
            {
                PortTrial::OnlyControlPort
            }
            Err(_) => PortTrial::Inconclusive,
        }
    }
}

async fn resolve(address: &str) -> std::io::Result<Vec<SocketAddr>> {
    Ok(lookup_host(address).await?.collect())
}

async fn dial(addresses: &[SocketAddr], limit: Duration) -> Result<(), ErrorKind> {
    let outcome = timeout(limit, TcpStream::connect(addresses)).await.map_err(|_| ErrorKind::TimedOut)?;
    outcome.map(drop).map_err(|error| error.kind())
}

/// What the trials of one coordinator's port have shown.
#[derive(Default)]
pub(crate) struct ResultPort {
    failed_in_a_row: u32,
    /// This stands until a trial passes, since a restart of that coordinator opens no firewall.
    is_blocked: bool,
}

impl ResultPort {
    pub fn note(&mut self, trial: PortTrial) {
        self.failed_in_a_row = if trial == PortTrial::OnlyControlPort { self.failed_in_a_row + 1 } else { 0 };
        self.is_blocked =
            trial != PortTrial::Passed && (self.is_blocked || self.failed_in_a_row >= TRIALS_THAT_CONDEMN);
    }

    pub fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    pub fn next_trial_in(&self) -> Duration {
        if self.is_blocked || self.failed_in_a_row > 0 { TRY_AGAIN_AFTER } else { TRY_EVERY }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;

    use super::PortTrial::{Inconclusive, OnlyControlPort, Passed};
    use super::*;

    fn is_blocked_after(trials: &[&[PortTrial]]) -> bool {
        let mut port = ResultPort::default();
        trials.concat().into_iter().for_each(|trial| port.note(trial));
        port.is_blocked()
    }

    #[test]
    fn only_an_unbroken_run_of_failures_condemns_a_port_and_only_a_pass_clears_it() {
        assert!(!is_blocked_after(&[&[Inconclusive; 100]]));
        assert!(!is_blocked_after(&[&[OnlyControlPort; 3], &[Inconclusive], &[OnlyControlPort; 3]]));
        assert!(is_blocked_after(&[&[OnlyControlPort; 4], &[Inconclusive; 100]]));
        assert!(!is_blocked_after(&[&[OnlyControlPort; 4], &[Passed], &[OnlyControlPort; 3]]));
    }

    #[tokio::test]
    async fn neither_a_process_that_accepts_nothing_nor_a_dead_one_has_a_blocked_port() {
        let busy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let busy = &busy.local_addr().unwrap().to_string();
        let closed = TcpSocket::new_v4().unwrap();
        closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let closed = &closed.local_addr().unwrap().to_string();
        assert_eq!(PortTrial::make(busy, busy).await, Passed);
        assert_eq!(PortTrial::make(closed, closed).await, Inconclusive);
    }

    #[test]
    fn a_slow_name_server_is_not_a_blocked_port() {
        let open = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let open = &format!("localhost:{}", open.local_addr().unwrap().port());
        // Names are looked up on a blocking thread, and the only one is kept until the dial's time is up.
        let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).enable_all().build();
        runtime.unwrap().block_on(async {
            let (answer, answered) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || answered.recv());
            let mut trial = std::pin::pin!(PortTrial::make(open, open));
            assert!(timeout(MAX_DIAL + PROMPT_DIAL / 2, &mut trial).await.is_err());
            drop(answer);
            assert_eq!(trial.await, Passed);
        });
    }
}
