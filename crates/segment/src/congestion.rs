//! Keeps the transfers that no commit waits for to what both machines and their link can spare.
//!
//! They share a *window*: the number of chunks that may be on their way. Below one, it is the share of the time for which
//! one is. Five times a second, the window is halved if either machine is [under pressure](crate::pressure) or the link has a
//! queue, and otherwise grows by a quarter. A window, unlike a rate, needs no knowledge of what a byte costs: where that is
//! more, a chunk takes longer. journal/rebuilding-gives-way.md has the figures.
//!
//! Invariant: a rebuild ends however busy the machines are, since its segment has one copy until then. So the window has a
//! floor, and no chunk keeps its place in it for longer than [`MAX_TURN`].

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use protocol::Place;
use storage::Store;
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::fetch::{BACKGROUND_TRANSFERS, CHUNKS_AHEAD};
use crate::peers::Peers;
use crate::pressure::{self, MeasurePressure, Pressure};
use crate::probes::Probe;

const MAX_CHUNKS: f64 = (BACKGROUND_TRANSFERS * CHUNKS_AHEAD) as f64;
/// A chunk on its way keeps at most one core busy. So a full machine gives a copy at most one part in so many of its time.
const CORES_PER_CHUNK: f64 = 8.0;
/// With one chunk at a time, no request of another's queues behind more than that, in a disk or in a link.
const MIN_CHUNKS_IN_A_QUEUE: f64 = 1.0;
const GROWTH: f64 = 1.25;
/// It also keeps a silent peer from holding up the transfers from others.
const MAX_TURN: Duration = Duration::from_millis(250);
/// A link has a queue if a round trip takes this much longer than its shortest.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(25);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// After so long without a chunk, what was learned of the machines and links is forgotten.
const IDLE_AFTER: Duration = Duration::from_secs(2);
/// A chunk takes a share of these that depends on the window's size, so their number need not change.
const PERMITS: u32 = 1 << 16;

pub struct Window {
    chunks: Mutex<f64>,
    permits: Arc<Semaphore>,
    /// The copies that have been read from since the last adjustment.
    sources: Mutex<HashSet<Place>>,
    used: Notify,
}

impl Window {
    pub fn new() -> Window {
        Window {
            chunks: Mutex::new(floor_for_cores(pressure::cores())),
            permits: Arc::new(Semaphore::new(PERMITS as usize)),
            sources: Mutex::default(),
            used: Notify::new(),
        }
    }

    /// Reads a chunk from `source`, once there is room for it.
    pub async fn admit<T>(&self, source: Place, read: impl Future<Output = T>) -> T {
        let permits = self.permits.clone().acquire_many_owned(self.permits_per_chunk()).await;
        self.sources.lock().insert(source);
        self.used.notify_one();
        let rest_factor = self.rest_factor();
        let began = Instant::now();
        let (_reading, ended) = oneshot::channel::<Infallible>();
        tokio::spawn(timeout(MAX_TURN, async move {
            let _ = ended.await;
            if rest_factor > 0.0 {
                sleep(began.elapsed().mul_f64(rest_factor)).await;
            }
            drop(permits);
        }));
        read.await
    }

    fn permits_per_chunk(&self) -> u32 {
        (f64::from(PERMITS) / self.chunks.lock().max(1.0)) as u32
    }

    /// After a chunk, the window stays shut for this many times as long as that took.
    fn rest_factor(&self) -> f64 {
        (self.chunks.lock().recip() - 1.0).max(0.0)
    }

    pub async fn steer(&self, store: &Store, peers: &Peers) -> Infallible {
        loop {
            self.used.notified().await;
            let mut shortest_trips = HashMap::new();
            self.look(store, peers, &mut shortest_trips).await;
            while timeout(IDLE_AFTER, self.used.notified()).await.is_ok() {
                self.look(store, peers, &mut shortest_trips).await;
            }
            *self.chunks.lock() = floor_for_cores(pressure::cores());
        }
    }

    async fn look(&self, store: &Store, peers: &Peers, shortest_trips: &mut HashMap<Place, Duration>) {
        let examine = async |source| {
            let began = Instant::now();
            let has_failed = matches!(timeout(ANSWER_TIMEOUT, peers.call(source, &Probe)).await, Ok(Err(_)));
            let trip = (!has_failed).then(|| began.elapsed());
            let pressure = timeout(ANSWER_TIMEOUT, peers.call(source, &MeasurePressure)).await;
            (source, trip, pressure.ok().and_then(Result::ok))
        };
        let sources = std::mem::take(&mut *self.sources.lock());
        let (here, sources) = tokio::join!(pressure::measure(store), join_all(sources.into_iter().map(examine)));
        let mut floors = Vec::from_iter(floors_under(here));
        for (source, trip, pressure) in sources {
            floors.extend(pressure.into_iter().flat_map(floors_under));
            let Some(trip) = trip else { continue };
            let shortest = shortest_trips.entry(source).or_insert(trip);
            *shortest = trip.min(*shortest);
            floors.extend((trip > *shortest + MAX_QUEUE_DELAY).then_some(MIN_CHUNKS_IN_A_QUEUE));
        }
        self.adjust(floors);
    }

    /// Takes the least size that each resource which is short must bear.
    fn adjust(&self, floors: impl IntoIterator<Item = f64>) {
        let mut chunks = self.chunks.lock();
        let grown = MAX_CHUNKS.min(*chunks * GROWTH);
        *chunks = floors.into_iter().fold(grown, f64::min).max(*chunks / 2.0);
    }
}

fn floor_for_cores(cores: u32) -> f64 {
    MAX_CHUNKS.min(f64::from(cores.max(1)) / CORES_PER_CHUNK)
}

fn floors_under(pressure: Pressure) -> impl Iterator<Item = f64> {
    let for_cores = pressure.are_cores_full.then(|| floor_for_cores(pressure.cores));
    for_cores.into_iter().chain(pressure.is_disk_wanted.then_some(MIN_CHUNKS_IN_A_QUEUE))
}

#[cfg(test)]
mod tests {
    use model::{HostId, Slot};

    use super::*;

    /// How many chunks go at once, and the rest after each, once the window has settled.
    fn settled(cores: u32, are_cores_full: bool, is_disk_wanted: bool) -> (u32, f64) {
        let window = Window::new();
        (0..30).for_each(|_| window.adjust(floors_under(Pressure { cores, are_cores_full, is_disk_wanted })));
        (PERMITS / window.permits_per_chunk(), window.rest_factor())
    }

    #[test]
    fn a_rebuild_takes_what_is_spare_and_only_a_share_of_what_is_not() {
        assert_eq!(settled(2, false, false), (12, 0.0));
        assert_eq!(settled(32, true, false), (4, 0.0));
        assert_eq!(settled(32, false, true), (1, 0.0));
        assert_eq!(settled(2, true, true), (1, 3.0));
    }

    #[tokio::test]
    async fn a_full_window_holds_a_chunk_back_but_a_silent_source_does_not_keep_it() {
        let source = Place { host: HostId(0), slot: Slot(0) };
        let window = Window { chunks: Mutex::new(1.0), ..Window::new() };
        let began = Instant::now();
        tokio::select! {
            biased;
            () = window.admit(source, std::future::pending()) => unreachable!(),
            waited = window.admit(source, async { began.elapsed() }) => assert!(waited >= MAX_TURN),
        }
    }
}
