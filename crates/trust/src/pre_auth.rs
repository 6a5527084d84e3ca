//! Where a connection waits until it has shown that it may come in.
//!
//! When the queue is full, the one that has waited longest is put out. Turning newcomers away instead would let a
//! stranger shut everyone out just by holding sockets open. This way it has to open a whole queue's worth in the few
//! round trips that an honest connection stays for.
//!
//! Invariant: those who have proved nothing hold a bounded number of sockets, each for a bounded time.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit};
use parking_lot::Mutex;
use tokio::sync::oneshot;

pub struct PreAuthQueue {
    places: usize,
    timeout: Duration,
    /// By order of arrival. Dropping a sender puts its connection out.
    waiting: Mutex<Waiting>,
}

#[derive(Default)]
struct Waiting {
    arrivals: u64,
    seats: BTreeMap<u64, oneshot::Sender<()>>,
}

impl PreAuthQueue {
    /// It has fewer `places` if they would take more than an eighth of the files that the process may open.
    pub fn new(places: usize, timeout: Duration) -> PreAuthQueue {
        let files = getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(files, _)| files);
        PreAuthQueue { places: (places as u64).min(files / 8) as usize, timeout, waiting: Mutex::default() }
    }

    /// Runs `proof`, unless it takes too long or its place is needed. Then it is dropped, and the caller must hang up.
    pub async fn hold<T>(&self, proof: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let (_seat, put_out) = self.enter();
        tokio::select! {
            biased;
            outcome = tokio::time::timeout(self.timeout, proof) => outcome?,
            _ = put_out => Err(io::Error::other("too many connections have yet to prove themselves")),
        }
    }

    fn enter(&self) -> (Seat<'_>, oneshot::Receiver<()>) {
        let waiting = &mut *self.waiting.lock();
        if waiting.seats.len() >= self.places {
            waiting.seats.pop_first();
        }
        let (sender, put_out) = oneshot::channel();
        waiting.arrivals += 1;
        waiting.seats.insert(waiting.arrivals, sender);
        (Seat { pre_auth: self, arrival: waiting.arrivals }, put_out)
    }
}

struct Seat<'a> {
    pre_auth: &'a PreAuthQueue,
    arrival: u64,
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        self.pre_auth.waiting.lock().seats.remove(&self.arrival);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn idlers_make_way_for_a_newcomer_oldest_first_and_the_rest_time_out() {
        let pre_auth = PreAuthQueue::new(2, Duration::from_millis(200));
        let idle = async || pre_auth.hold(std::future::pending::<io::Result<()>>()).await.unwrap_err().kind();
        let (first, second, honest) = tokio::join!(biased; idle(), idle(), pre_auth.hold(async { Ok(()) }));
        assert_eq!((first, second, honest.is_ok()), (io::ErrorKind::Other, io::ErrorKind::TimedOut, true));
        assert!(pre_auth.waiting.lock().seats.is_empty());
    }
}
