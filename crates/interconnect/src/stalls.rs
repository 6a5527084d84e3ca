//! Replaces a connection that has stalled or crawls, while the network beneath it is well.
//!
//! The kernel ends a connection only when nothing at all gets through. One that moves a packet now and then lives for ever,
//! and every query between two processes queues on it, retries included. A clock cannot tell it from a connection on a
//! full network, or to a busy peer, which must be kept. A new connection can: it shares the network and the peer, and nothing else.
//!
//! Invariant: a connection is closed here only after new ones to the same peer have overtaken it several times in a row.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use model::call::{Address, Call, TrafficClass};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::network::{CloseOnDrop, Connection};
use crate::{CallError, Network};

const ROUND: Duration = Duration::from_secs(2);
/// A connection in use is checked this often even if it has nothing waiting to be sent.
const ROUTINE_CHECK: Duration = Duration::from_secs(10);
const TRIAL_BYTES: usize = 256 << 10;
/// A trial that takes longer is abandoned, so on a full network it costs only a few packets.
const QUICK_TRIAL: Duration = Duration::from_millis(250);
const MAX_DIAL: Duration = Duration::from_secs(1);
/// These rounds outlast the longest that a sound connection waits to retransmit after a partition has healed.
const OVERTAKES_THAT_CONDEMN: u32 = 3;

/// More than fits in any packet, even a jumbo frame.
pub const LARGE_PACKET_BYTES: usize = 10 << 10;
const MAX_LARGE_ECHO: Duration = Duration::from_secs(3);

/// What became of a large echo on a new connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkTrial {
    Passed,
    /// It did not come back, though the peer answered small packets promptly both before and after.
    OnlySmallPackets,
    Silent,
}

impl Network {
    pub async fn try_link(self: &Arc<Self>, address: &str) -> LinkTrial {
        // TLS has large packets of its own, so only the proof of membership is sure to be small.
        let answers_small_packets =
            async || matches!(timeout(MAX_DIAL, self.prove_membership(address)).await, Ok(Ok(())));
        let large_echo = async {
            let trial = self.clone().dial(address.to_owned(), Echo::TRAFFIC_CLASS).await.ok()?;
            trial.echo_and_close(address, LARGE_PACKET_BYTES).await.ok()
        };
        if !answers_small_packets().await {
            return LinkTrial::Silent;
        }
        match timeout(MAX_LARGE_ECHO, large_echo).await {
            Ok(Some(())) => LinkTrial::Passed,
            Err(_) if answers_small_packets().await => LinkTrial::OnlySmallPackets,
            _ => LinkTrial::Silent,
        }
    }

    /// Has the peer send so many bytes back, over the usual connection of a traffic class.
    pub async fn echo(self: &Arc<Self>, class: TrafficClass, address: &str, bytes: usize) -> Result<(), CallError> {
        self.call_on(class, address, &Echo(vec![0; bytes].into())).await.map(drop)
    }

    /// Whether anything but silence comes from this address. A closed port, a rejected certificate or a name that does not
    /// resolve is no sign of a frozen process. On silence this may wait for ever.
    pub async fn answers_or_refuses(self: &Arc<Self>, address: &str) -> bool {
        match self.connect(address, Echo::TRAFFIC_CLASS).await {
            Ok(connection) => !matches!(connection.call(address, &Echo(Bytes::new())).await, Err(CallError::Lost(_))),
            Err(error) => error.kind() != std::io::ErrorKind::TimedOut,
        }
    }
}

impl Connection {
    /// Tries a connection that was opened for the purpose. It is closed even if the caller gives up.
    pub(crate) async fn echo_and_close(self, address: &str, bytes: usize) -> Result<(), CallError> {
        let _close = CloseOnDrop(self.link.clone());
        self.link.discard_unsent_on_close();
        self.call(address, &Echo(vec![0; bytes].into())).await.map(drop)
    }
}

/// The peer sends these bytes back.
pub(crate) struct Echo(pub(crate) Bytes);

impl Call for Echo {
    type Reply = Bytes;
    const NAME: &'static str = "link_echo";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

/// Watches the connections that this process dials, from now on.
pub(crate) fn start(network: &Arc<Network>) {
    network.handle(|Echo(bytes)| std::future::ready(Ok(bytes)));
    let network = network.clone();
    tokio::spawn(async move {
        let turn = Mutex::new(());
        let mut checks = FuturesUnordered::new();
        let mut next_round = Instant::now() + ROUND;
        loop {
            tokio::select! {
                Some(()) = checks.next() => continue,
                () = tokio::time::sleep_until(next_round) => next_round = Instant::now() + ROUND,
            }
            let due = network.connections_to_check(ROUTINE_CHECK).into_iter();
            checks.extend(due.map(|(address, connection)| check(&network, address, connection, &turn)));
        }
    });
}

/// Returns when an empty echo has passed everything that is queued on the connection, both ways, or it has closed.
async fn check(network: &Arc<Network>, address: Address, connection: Connection, turn: &Mutex<()>) {
    let condemn = async {
        let mut overtakes = 0;
        while overtakes < OVERTAKES_THAT_CONDEMN {
            let moved_before = connection.link.bytes_moved();
            sleep(ROUND).await;
            let is_crawling = connection.link.bytes_moved() - moved_before < TRIAL_BYTES as u64;
            if is_crawling && connection.link.is_losing_packets() {
                network.note_stalled_peer(&address);
            }
            let is_overtaken = is_crawling && is_new_connection_quick(network, &address, turn).await;
            overtakes = if is_overtaken { overtakes + 1 } else { 0 };
        }
        tracing::warn!("the connection to {address} has stalled while new ones are quick, and will be replaced");
        network.failed_dials.note_break(&address, connection.link.bytes_moved());
        connection.link.discard_unsent_on_close();
        connection.link.close();
    };
    let echo = Echo(Bytes::new());
    tokio::select! {
        biased;
        _ = connection.call(&address, &echo) => {}
        () = condemn => {}
    }
    connection.link.end_check();
}

async fn is_new_connection_quick(network: &Arc<Network>, address: &str, turn: &Mutex<()>) -> bool {
    // Trials take turns, so that they neither slow each other nor add much to a full network or a busy peer.
    let _turn = turn.lock().await;
    let Ok(Ok(trial)) = timeout(MAX_DIAL, network.clone().dial(address.to_owned(), Echo::TRAFFIC_CLASS)).await else {
        return false;
    };
    matches!(timeout(QUICK_TRIAL, trial.echo_and_close(address, TRIAL_BYTES)).await, Ok(Ok(())))
}
