//! What a process says of itself when an operator looks. It is no part of a heartbeat, and nothing is decided by it.

use std::time::SystemTime;

use memory::Broker;
use model::DiskSpace;
use model::call::{Call, TrafficClass};
use serde::Serialize;

/// Any copy of a segment answers this, and so does any coordinator.
pub struct GetProcessHealth;

impl Call for GetProcessHealth {
    type Reply = ProcessHealth;
    const NAME: &'static str = "process_health";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

#[derive(Clone, Copy, Debug)]
pub struct ProcessHealth {
    pub resident_bytes: u64,
    /// What the cap is on.
    pub peak_resident_bytes: u64,
    /// What spill files take on disk now.
    pub spill_bytes: u64,
    /// `None` unless it lacks files.
    pub backfill: Option<Backfill>,
    /// `None` for a coordinator.
    pub integrity: Option<Integrity>,
    /// What its undo log takes on disk. `None` for a coordinator.
    pub history_bytes: Option<u64>,
    /// The disk that holds its folder. `None` for a coordinator.
    pub disk: Option<DiskSpace>,
}

/// What a copy knows of damage to its folder.
#[derive(Clone, Copy, Debug)]
pub struct Integrity {
    /// When it last finished reading back all that it stores.
    pub last_scrub: Option<SystemTime>,
    /// The files that are known to be damaged and await repair. The log counts as one.
    pub damaged_files: u64,
    /// Whether it keeps a damaged log and its files, because it has not been found whole since.
    pub has_quarantine: bool,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Backfill {
    pub missing_bytes: u64,
    pub total_bytes: u64,
}

impl Backfill {
    /// From 0 to 1.
    pub fn done(self) -> f64 {
        self.total_bytes.saturating_sub(self.missing_bytes) as f64 / self.total_bytes.max(1) as f64
    }
}

impl ProcessHealth {
    pub fn of_this_process(broker: &Broker) -> ProcessHealth {
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let kibibytes = |field: &str| {
            let line = status.lines().find_map(|line| line.strip_prefix(field))?;
            line.trim().strip_suffix(" kB")?.parse::<u64>().ok()
        };
        ProcessHealth {
            resident_bytes: kibibytes("VmRSS:").unwrap_or(0) << 10,
            peak_resident_bytes: kibibytes("VmHWM:").unwrap_or(0) << 10,
            spill_bytes: spill::SpillArea::of(broker).used(),
            backfill: None,
            integrity: None,
            history_bytes: None,
            disk: None,
        }
    }
}
