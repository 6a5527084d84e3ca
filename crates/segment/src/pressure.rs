//! Measures whether this copy's machine has processor time and disk to spare, for a transfer that can wait.

use std::time::Duration;

use model::call::{Call, TrafficClass};
use storage::Store;

use crate::processors::Ticks;

/// The kernel counts processor time in ticks of 10 ms.
const SAMPLE: Duration = Duration::from_millis(200);
/// When the cores are busier than this, statements queue for one.
const FULL: f64 = 0.875;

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
        are_cores_full: Ticks::now().busy_since(ticks_before) > FULL,
        is_disk_wanted: disk::scan_reads() > reads_before || store.files().disk().slowest_flush_lately().is_some(),
    }
}
