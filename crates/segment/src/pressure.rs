//! Measures whether this copy's machine has processor time and disk to spare, for a transfer that can wait.

use std::time::Duration;

use model::call::{Call, TrafficClass};
use storage::Store;

/// The kernel counts processor time in ticks of 10 ms.
const SAMPLE: Duration = Duration::from_millis(200);
/// With less idle time than one part in so many, statements queue for a core.
const MIN_IDLE_PART: u64 = 8;

pub struct MeasurePressure;

impl Call for MeasurePressure {
    type Reply = Pressure;
    const NAME: &'static str = "measure_pressure";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

#[derive(Clone, Copy, Debug)]
pub struct Pressure {
    pub cores: u32,
    pub are_cores_full: bool,
    /// Whether scans are reading from the disk, or flushes are queueing in it.
    pub is_disk_wanted: bool,
}

pub fn cores() -> u32 {
    std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32)
}

/// Takes [`SAMPLE`].
pub async fn measure(store: &Store) -> Pressure {
    let ticks_before = Ticks::now();
    let reads_before = disk::scan_reads();
    tokio::time::sleep(SAMPLE).await;
    Pressure {
        cores: cores(),
        are_cores_full: Ticks::now().were_full_since(ticks_before),
        is_disk_wanted: disk::scan_reads() > reads_before || store.files().disk().slowest_flush_lately().is_some(),
    }
}

/// The time of the processors on which this process may run, whoever used it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Ticks {
    idle: u64,
    total: u64,
}

impl Ticks {
    fn now() -> Ticks {
        let [stat, status] = ["/proc/stat", "/proc/self/status"].map(std::fs::read_to_string);
        Ticks::parse(&stat.unwrap_or_default(), &status.unwrap_or_default()).unwrap_or_default()
    }

    fn parse(stat: &str, status: &str) -> Option<Ticks> {
        let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?;
        let parse_range = |text: &str| {
            let (first, last) = text.split_once('-').unwrap_or((text, text));
            Some(first.parse::<u64>().ok()?..=last.parse().ok()?)
        };
        let allowed = list.trim().split(',').map(parse_range).collect::<Option<Vec<_>>>()?;
        let mut ticks = Ticks::default();
        // The first line is the sum of the others.
        for line in stat.lines().skip(1).map_while(|line| line.strip_prefix("cpu")) {
            let numbers: Vec<u64> = line.split(' ').filter_map(|number| number.parse().ok()).collect();
            let [processor, user, nice, system, idle, iowait, irq, softirq, steal] = *numbers.first_chunk()?;
            if allowed.iter().any(|range| range.contains(&processor)) {
                ticks.idle += idle + iowait;
                ticks.total += user + nice + system + idle + iowait + irq + softirq + steal;
            }
        }
        Some(ticks)
    }

    fn were_full_since(self, earlier: Ticks) -> bool {
        self.idle.saturating_sub(earlier.idle) * MIN_IDLE_PART < self.total.saturating_sub(earlier.total)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_processors_that_this_process_may_use_count() {
        let stat = "cpu  180 0 10 100 10 0 0 0 0 0\n\
                    cpu0 90 0 5 0 5 0 0 0 0 0\n\
                    cpu1 0 0 0 100 0 0 0 0 0 0\n\
                    cpu2 90 0 5 0 5 0 0 0 0 0\n\
                    intr 7";
        let on = |list| Ticks::parse(stat, &format!("Cpus_allowed:\t7\nCpus_allowed_list:\t{list}\n")).unwrap();
        assert_eq!(on("0,2"), Ticks { idle: 10, total: 200 });
        assert!(on("0,2").were_full_since(Ticks::default()));
        assert!(!on("0-2").were_full_since(Ticks::default()));
        assert!(Ticks::now().total > 0);
    }
}
