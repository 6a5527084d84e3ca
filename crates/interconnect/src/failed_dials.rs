//! Remembers the peers that this process has failed to connect to, and dials them again until that works.
//!
//! The cause does not matter: a name that does not resolve, no free port, a firewall and a rejected certificate all count. The
//! leader decides who is at fault. The redialling goes on after it has routed around the fault, since no query dials that peer then.
//!
//! A connection that opens and is then reset, or goes dead, counts too. A handshake proves nothing after that, so the peer stays
//! listed until a *trial*, on a new connection, has carried more than the broken one had. Most breaks do not recur, so the first
//! trial is cut short. If another connection to that peer breaks soon after, the next is not.
//!
//! Invariant: a peer is listed only until a new connection gets further than those that failed. Only dials and trials lengthen
//! its streak, so a query that makes a peer hang up, however often, gets nobody blamed.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use model::call::{Address, TrafficClass};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::network::{CloseOnDrop, Connection, HANDSHAKE_TIMEOUT_FOR_QUERIES};
use crate::stalls::Echo;
use crate::{LARGE_PACKET_BYTES, Network};

/// This many are enough to show that the fault is at this end.
const MAX_PEERS: usize = 32;
/// In a full list, a peer that has been failing for this long gives way to a new one. The leader has judged it by then.
const EVICTABLE_AFTER: Duration = Duration::from_secs(60);
/// A peer that only restarts is not worth a line.
const LOG_AFTER: Duration = Duration::from_secs(8);
const FIRST_REDIAL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_REDIAL_INTERVAL: Duration = Duration::from_secs(3);
const MAX_FIRST_TRIAL_BYTES: u64 = 256 << 10;
const MAX_TRIAL_BYTES: u64 = 1 << 30;
/// A trial has only this much on its way at a time.
const ECHO_BYTES: u64 = 32 << 10;
/// A break that comes within this time of the last, to the same peer, is a relapse.
const RELAPSE_WITHIN: Duration = Duration::from_secs(120);
const MAX_REMEMBERED_BREAKS: usize = 4096;

#[derive(Default)]
pub(crate) struct FailedDials {
    peers: Mutex<HashMap<Address, Streak>>,
    /// When a connection to each peer last broke, whether or not it is still listed.
    last_breaks: Mutex<HashMap<Address, Break>>,
    peer_added: Notify,
}

struct Break {
    at: Instant,
    is_relapse: bool,
}

/// An unbroken run of failures to dial one peer.
struct Streak {
    first_failure: Instant,
    last_failure: Instant,
    /// How much a connection must carry each way to end it. A handshake is enough for zero.
    bytes_to_prove: u64,
    /// Dropping it ends the redialling.
    redialling: Option<DropGuard>,
}

impl Streak {
    fn length(&self) -> Duration {
        self.last_failure - self.first_failure
    }
}

impl FailedDials {
    /// A new connection has carried so many bytes each way.
    pub fn note_success(&self, peer: &str, bytes: u64) {
        let mut peers = self.peers.lock();
        if peers.get(peer).is_some_and(|streak| streak.bytes_to_prove <= bytes) {
            peers.remove(peer);
        }
    }

    pub fn note_failed_dial(&self, peer: &str, error: &io::Error) {
        self.note_failure(peer, 0, error);
        // A peer that has gone, or is out of reach, explains the connections that broke.
        self.last_breaks.lock().remove(peer);
        self.update(peer, |streak| streak.bytes_to_prove = 0);
    }

    /// A new connection has failed to carry so many bytes.
    fn note_failure(&self, peer: &str, bytes: u64, error: &io::Error) {
        let now = Instant::now();
        self.update(peer, |streak| {
            let was_logged = streak.length() >= LOG_AFTER;
            streak.last_failure = now.max(streak.last_failure);
            streak.bytes_to_prove = bytes.max(streak.bytes_to_prove);
            if !was_logged && streak.length() >= LOG_AFTER {
                tracing::warn!("cannot connect to {peer}: {error}");
            }
        });
    }

    /// A connection has been reset, or has gone dead, after it had carried so many bytes.
    pub fn note_break(&self, peer: &str, carried: u64) {
        let limit = if self.is_relapse(peer) { MAX_TRIAL_BYTES } else { MAX_FIRST_TRIAL_BYTES };
        // Twice as much makes up for the headers of packets that were smaller than a trial's.
        let bytes = carried.saturating_mul(2).clamp(LARGE_PACKET_BYTES as u64, limit);
        self.update(peer, |streak| streak.bytes_to_prove = bytes.max(streak.bytes_to_prove));
    }

    /// Remembers a break. Those that come while the peer is listed belong to the one that got it listed.
    fn is_relapse(&self, peer: &str) -> bool {
        let is_listed = self.peers.lock().contains_key(peer);
        let mut last_breaks = self.last_breaks.lock();
        if last_breaks.len() == MAX_REMEMBERED_BREAKS {
            last_breaks.clear();
        }
        let recent = last_breaks.get(peer).filter(|last| last.at.elapsed() < RELAPSE_WITHIN);
        let is_relapse = recent.is_some_and(|last| last.is_relapse || !is_listed);
        last_breaks.insert(peer.to_owned(), Break { at: Instant::now(), is_relapse });
        is_relapse
    }

    /// Lists the peer first, if it is new and there is room.
    fn update(&self, peer: &str, change: impl FnOnce(&mut Streak)) {
        let mut peers = self.peers.lock();
        if let Some(streak) = peers.get_mut(peer) {
            return change(streak);
        }
        if peers.len() == MAX_PEERS && peers.extract_if(|_, it| it.length() >= EVICTABLE_AFTER).next().is_none() {
            return;
        }
        let now = Instant::now();
        let mut streak = Streak { first_failure: now, last_failure: now, bytes_to_prove: 0, redialling: None };
        change(&mut streak);
        peers.insert(peer.to_owned(), streak);
        self.peer_added.notify_one();
    }

    fn trial_bytes(&self, peer: &str) -> u64 {
        self.peers.lock().get(peer).map_or(0, |streak| streak.bytes_to_prove).max(LARGE_PACKET_BYTES as u64)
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
        let bytes = self.failed_dials.trial_bytes(peer);
        match run_trial(connection, peer, bytes).await {
            Ok(()) => self.failed_dials.note_success(peer, bytes),
            Err(error) => self.failed_dials.note_failure(peer, bytes, &error),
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

/// Each echo has its own time limit, so a slow network passes. The connection is closed even if the caller gives up.
async fn run_trial(connection: Connection, peer: &str, bytes: u64) -> io::Result<()> {
    let _close = CloseOnDrop(connection.link.clone());
    connection.link.discard_unsent_on_close();
    let echo = Echo(Bytes::from(vec![0; bytes.min(ECHO_BYTES) as usize]));
    for _ in 0..bytes.div_ceil(ECHO_BYTES) {
        timeout(HANDSHAKE_TIMEOUT_FOR_QUERIES, connection.call(peer, &echo)).await?.map_err(io::Error::other)?;
    }
    Ok(())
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
        dials.note_break("peer", 0);
        dials.note_success("peer", 0);
        assert!(dials.peers.lock().contains_key("peer"));
        dials.note_success("peer", LARGE_PACKET_BYTES as u64);
        assert!(dials.peers.lock().is_empty());
    }

    #[test]
    fn after_a_relapse_a_trial_must_carry_more_than_the_broken_connection_had() {
        let dials = FailedDials::default();
        for expected in [MAX_FIRST_TRIAL_BYTES, 20 << 20] {
            for carried in [100, 10 << 20, 100] {
                dials.note_break("peer", carried);
            }
            dials.note_success("peer", expected - 1);
            assert_eq!(dials.trial_bytes("peer"), expected);
            assert_eq!(dials.peers.lock()["peer"].length(), Duration::ZERO, "no trial has failed");
            dials.note_success("peer", expected);
            assert!(dials.peers.lock().is_empty());
        }
    }

    #[test]
    fn a_full_list_gives_up_only_a_peer_that_has_long_been_failing() {
        let dials = FailedDials::default();
        let error = io::ErrorKind::TimedOut.into();
        (0..MAX_PEERS).for_each(|peer| dials.note_failed_dial(&peer.to_string(), &error));
        dials.note_failed_dial("new", &error);
        assert!(!dials.peers.lock().contains_key("new"));
        dials.peers.lock().get_mut("7").unwrap().last_failure += EVICTABLE_AFTER;
        dials.note_failed_dial("new", &error);
        assert!(dials.peers.lock().contains_key("new"));
        assert!(!dials.peers.lock().contains_key("7"));
    }
}
