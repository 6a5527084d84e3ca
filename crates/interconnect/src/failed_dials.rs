//! Remembers the peers that this process has failed to connect to, and dials them again until that works.
//!
//! The cause does not matter: a name that does not resolve, no free port, a firewall and a rejected certificate all count. The
//! leader decides who is at fault. The redialling goes on after it has routed around the fault, since no query dials that peer then.
//!
//! A connection that opens and is then reset, or goes dead, counts too. A handshake proves nothing after that, so the peer stays
//! listed until a new connection has carried data both ways.
//!
//! Invariant: a peer is listed only until a new connection gets further than the last one that failed.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use model::call::{Address, TrafficClass};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::Network;
use crate::network::HANDSHAKE_TIMEOUT_FOR_QUERIES;

/// This many are enough to show that the fault is at this end.
const MAX_PEERS: usize = 32;
/// In a full list, a peer that has been failing for this long gives way to a new one. The leader has judged it by then.
const EVICTABLE_AFTER: Duration = Duration::from_secs(60);
/// A peer that only restarts is not worth a line.
const LOG_AFTER: Duration = Duration::from_secs(8);
const FIRST_REDIAL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_REDIAL_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct FailedDials {
    peers: Mutex<HashMap<Address, Streak>>,
    peer_added: Notify,
}

/// The stages of a connection's life, in order.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Stage {
    Handshake,
    Traffic,
}

/// An unbroken run of failures to dial one peer.
struct Streak {
    first_failure: Instant,
    last_failure: Instant,
    last_stage: Stage,
    /// Dropping it ends the redialling.
    redialling: Option<DropGuard>,
}

impl Streak {
    fn length(&self) -> Duration {
        self.last_failure - self.first_failure
    }
}

impl FailedDials {
    pub fn note_success(&self, peer: &str, stage: Stage) {
        let mut peers = self.peers.lock();
        if peers.get(peer).is_some_and(|streak| streak.last_stage <= stage) {
            peers.remove(peer);
        }
    }

    pub fn note_failure(&self, peer: &str, stage: Stage, error: &io::Error) {
        let mut peers = self.peers.lock();
        let now = Instant::now();
        if let Some(streak) = peers.get_mut(peer) {
            let was_logged = streak.length() >= LOG_AFTER;
            streak.last_failure = now;
            streak.last_stage = stage;
            if !was_logged && streak.length() >= LOG_AFTER {
                tracing::warn!("cannot connect to {peer}: {error}");
            }
            return;
        }
        if peers.len() == MAX_PEERS && peers.extract_if(|_, it| it.length() >= EVICTABLE_AFTER).next().is_none() {
            return;
        }
        peers.insert(
            peer.to_owned(),
            Streak { first_failure: now, last_failure: now, last_stage: stage, redialling: None },
        );
        self.peer_added.notify_one();
    }

    /// Returns the peers that are not being redialled yet, each with a token that is cancelled when it leaves the list.
    fn take_new_peers(&self) -> Vec<(Address, CancellationToken)> {
        let mut new_peers = Vec::new();
        for (peer, streak) in self.peers.lock().iter_mut().filter(|(_, streak)| streak.redialling.is_none()) {
            let unlisted = CancellationToken::new();
            streak.redialling = Some(unlisted.clone().drop_guard());
            new_peers.push((peer.clone(), unlisted));
        }
        new_peers
    }
}

impl Network {
    /// The peers whose latest dial failed, each with the time from the first failure in a row to the last.
    pub fn failed_dials(&self) -> Vec<(Address, Duration)> {
        self.failed_dials.peers.lock().iter().map(|(peer, streak)| (peer.clone(), streak.length())).collect()
    }

    /// Opens a connection as a query would, with as much patience for a starved peer, and passes some data through it.
    pub async fn try_dial(self: &Arc<Self>, peer: &str) {
        let Ok(connection) = self.clone().dial(peer.to_owned(), TrafficClass::Rows).await else { return };
        match timeout(HANDSHAKE_TIMEOUT_FOR_QUERIES, connection.echo_and_close(peer, crate::LARGE_PACKET_BYTES)).await {
            Ok(Ok(())) => self.failed_dials.note_success(peer, Stage::Traffic),
            Ok(Err(error)) => self.failed_dials.note_failure(peer, Stage::Traffic, &io::Error::other(error)),
            Err(elapsed) => self.failed_dials.note_failure(peer, Stage::Traffic, &elapsed.into()),
        }
    }

    /// Keeps [`Network::failed_dials`] up to date. An address that fails `is_peer` is dropped from the list instead.
    pub async fn keep_redialling(self: &Arc<Self>, is_peer: impl Fn(&str) -> bool) -> Infallible {
        let mut redials = FuturesUnordered::new();
        loop {
            for (peer, unlisted) in self.failed_dials.take_new_peers() {
                redials.push(unlisted.run_until_cancelled_owned(self.redial(peer, &is_peer)));
            }
            tokio::select! {
                Some(_) = redials.next() => {}
                () = self.failed_dials.peer_added.notified() => {}
            }
        }
    }

    async fn redial(self: &Arc<Self>, peer: Address, is_peer: &impl Fn(&str) -> bool) {
        let mut interval = FIRST_REDIAL_INTERVAL;
        sleep(interval).await;
        while is_peer(&peer) {
            interval = MAX_REDIAL_INTERVAL.min(interval + FIRST_REDIAL_INTERVAL);
            tokio::join!(self.try_dial(&peer), sleep(interval));
        }
        self.failed_dials.peers.lock().remove(&peer);
    }
}

#[cfg(test)]
mod tests {
    use model::ClusterId;
    use tokio::net::TcpSocket;
    use trust::Credentials;

    use super::*;

    #[tokio::test]
    async fn a_peer_is_listed_and_redialled_until_it_takes_a_connection() {
        let [network, peer] = [(); 2].map(|()| Network::new(Credentials::new(ClusterId(1), b"key", None)));
        let closed = TcpSocket::new_v4().unwrap();
        closed.set_reuseaddr(true).unwrap();
        closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = closed.local_addr().unwrap().to_string();
        let story = async {
            network.try_dial(&address).await;
            assert_eq!(network.failed_dials(), [(address.clone(), Duration::ZERO)]);
            while network.failed_dials()[0].1.is_zero() {
                sleep(FIRST_REDIAL_INTERVAL).await;
            }
            peer.listen(&address).await.unwrap();
            while !network.failed_dials().is_empty() {
                sleep(FIRST_REDIAL_INTERVAL).await;
            }
        };
        tokio::select! {
            never = network.keep_redialling(|_| true) => match never {},
            outcome = tokio::time::timeout(Duration::from_secs(60), story) => outcome.unwrap(),
        }
    }

    #[test]
    fn a_handshake_does_not_clear_a_peer_whose_connections_break_after_it() {
        let dials = FailedDials::default();
        dials.note_failure("peer", Stage::Traffic, &io::ErrorKind::ConnectionReset.into());
        dials.note_success("peer", Stage::Handshake);
        assert!(dials.peers.lock().contains_key("peer"));
        dials.note_success("peer", Stage::Traffic);
        assert!(dials.peers.lock().is_empty());
    }

    #[test]
    fn a_full_list_gives_up_only_a_peer_that_has_long_been_failing() {
        let dials = FailedDials::default();
        let error = io::ErrorKind::TimedOut.into();
        (0..MAX_PEERS).for_each(|peer| dials.note_failure(&peer.to_string(), Stage::Handshake, &error));
        dials.note_failure("new", Stage::Handshake, &error);
        assert!(!dials.peers.lock().contains_key("new"));
        dials.peers.lock().get_mut("7").unwrap().last_failure += EVICTABLE_AFTER;
        dials.note_failure("new", Stage::Handshake, &error);
        assert!(dials.peers.lock().contains_key("new"));
        assert!(!dials.peers.lock().contains_key("7"));
    }
}
