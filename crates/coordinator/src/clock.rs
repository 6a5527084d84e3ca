//! The time by which commits are dated, and by which history and the archive expire.
//!
//! One wrong date is passed on to later commits, since their dates never fall, and what has expired is gone for good.
//! So each coordinator keeps reading a few other hosts' clocks, and goes by those while they outvote its own.
//!
//! Invariant: no single wrong clock moves this time by more than [`TOLERANCE`], if two others have been read.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use interconnect::Network;
use model::HostId;
use model::call::{Address, Call, TrafficClass};
use model::clock::TOLERANCE;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

const READ_INTERVAL: Duration = Duration::from_millis(250);
const START_PERIOD: Duration = Duration::from_secs(10);
const START_INTERVAL: Duration = Duration::from_millis(10);
/// A slower answer says too little about when the clock was read.
const READ_TIMEOUT: Duration = Duration::from_millis(250);
/// For so long a host that is down still has a vote.
const READING_LIFE: Duration = Duration::from_secs(3600);
const HOSTS_READ: usize = 4;

/// Asks a host for its wall clock.
pub(crate) struct ReadClock;

impl Call for ReadClock {
    type Reply = SystemTime;
    const NAME: &'static str = "read_clock";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

pub fn serve_clock(network: &Network) {
    network.handle(|ReadClock| std::future::ready(Ok(own_time())));
}

fn own_time() -> SystemTime {
    SystemTime::now().max(SystemTime::UNIX_EPOCH)
}

/// The last reading of each host, and when it came.
#[derive(Default)]
pub struct ClusterClock(Mutex<BTreeMap<HostId, (SystemTime, Instant)>>);

impl ClusterClock {
    pub fn now(&self) -> SystemTime {
        let readings = self.0.lock();
        agreed(own_time(), readings.values().map(|(time, read_at)| *time + read_at.elapsed()))
    }

    fn note_reading(&self, host: HostId, time: SystemTime) {
        let mut readings = self.0.lock();
        let now = Instant::now();
        let expected = readings.get(&host).map(|(last, read_at)| *last + (now - *read_at));
        // An answer that was merely slower than the last must not set the time back.
        let kept = expected.filter(|expected| (time..time + READ_TIMEOUT).contains(expected));
        readings.insert(host, (kept.unwrap_or(time), now));
    }

    /// `others` lists the [`hosts_to_read`].
    pub async fn keep_reading(
        &self,
        network: &Arc<Network>,
        others: impl Fn() -> Vec<(HostId, Address)>,
    ) -> Infallible {
        // The hosts and the cluster's version may not be known at first, and until two are read nothing is outvoted.
        let began = Instant::now();
        loop {
            let calls = others().into_iter().map(|(host, address)| async move {
                if let Ok(Ok(time)) = timeout(READ_TIMEOUT, network.call(&address, &ReadClock)).await {
                    self.note_reading(host, time);
                }
            });
            join_all(calls).await;
            self.0.lock().retain(|_, (_, read_at)| read_at.elapsed() < READING_LIFE);
            let is_starting = self.0.lock().len() < 2 && began.elapsed() < START_PERIOD;
            sleep(if is_starting { START_INTERVAL } else { READ_INTERVAL }).await;
        }
    }
}

/// Takes each host with its rack. Neighbours' clocks may be wrong together, so no rack gets a majority of the votes.
pub(crate) fn hosts_to_read(own: HostId, hosts: &[(HostId, Option<&str>)]) -> Vec<HostId> {
    let mut groups = BTreeMap::<_, Vec<HostId>>::new();
    for (position, &(host, rack)) in hosts.iter().enumerate() {
        let stretch = rack.is_none().then_some(position * (HOSTS_READ + 1) / hosts.len());
        groups.entry((rack, stretch)).or_default().push(host);
    }
    groups.values_mut().for_each(|group| group.sort_by_key(|host| *host != own));
    let in_turn = (0..HOSTS_READ / 2).flat_map(|rank| groups.values().filter_map(move |group| group.get(rank)));
    in_turn.copied().filter(|host| *host != own).take(HOSTS_READ).collect()
}

/// The median, if most clocks agree with it and `own` does not.
fn agreed(own: SystemTime, others: impl Iterator<Item = SystemTime>) -> SystemTime {
    let mut times: Vec<_> = others.chain([own]).collect();
    times.sort_unstable();
    let median = times[times.len() / 2];
    let agrees = |time: SystemTime| time.max(median) <= time.min(median) + TOLERANCE;
    let is_outvoted = !agrees(own) && times.iter().filter(|time| agrees(**time)).count() * 2 > times.len();
    if is_outvoted { median } else { own }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_rack_has_three_of_the_five_votes() {
        let hosts: Vec<_> = (0..9).map(|n| (HostId(n), Some(["a", "b", "c"][usize::from(n) / 3]))).collect();
        assert_eq!(hosts_to_read(HostId(2), &hosts), [3, 6, 0, 4].map(HostId));
        let hosts: Vec<_> = (0..9).map(|n| (HostId(n), None)).collect();
        assert_eq!(hosts_to_read(HostId(1), &hosts), [2, 4, 6, 8].map(HostId));
        assert_eq!(hosts_to_read(HostId(1), &hosts[..3]), [0, 2].map(HostId));
    }

    #[test]
    fn only_a_majority_that_agrees_outvotes_the_own_clock() {
        let at = |second: &u64| SystemTime::UNIX_EPOCH + Duration::from_secs(*second);
        let cases: [(u64, &[u64], u64); 7] = [
            (900, &[], 900),
            (900, &[100], 900),
            (900, &[100, 100], 100),
            (0, &[100, 100], 100),
            (101, &[100, 100], 101),
            (900, &[100, 500], 900),
            (100, &[100, 900, 900], 100),
        ];
        for (own, others, expected) in cases {
            assert_eq!(agreed(at(&own), others.iter().map(at)), at(&expected), "{own} among {others:?}");
        }
    }
}
