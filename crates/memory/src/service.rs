//! What a query is due of a process, and what it has had.
//!
//! A query's *work* is its processor time and the disk's time for it. A second of the disk counts as a second of every
//! worker, since each is a second of one whole resource.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use model::catalog::ServiceTerms;

use crate::{Flow, ServiceClass};

/// Each account has one.
#[derive(Default)]
pub struct Service {
    /// With the number of the process's workers. Work that nobody admitted has none.
    terms: OnceLock<(ServiceTerms, u32)>,
    work_nanos: AtomicU64,
    /// What its temporary files take on disk.
    pub temp_file_bytes: AtomicU64,
}

impl Service {
    pub fn set_terms(&self, terms: ServiceTerms, workers: usize) {
        assert!(self.terms.set((terms, workers as u32)).is_ok(), "a query is admitted once");
    }

    pub fn terms(&self) -> ServiceTerms {
        self.terms.get().map(|(terms, _)| *terms).unwrap_or_default()
    }

    pub fn work(&self) -> Duration {
        Duration::from_nanos(self.work_nanos.load(Relaxed))
    }

    pub fn add_processor_time(&self, time: Duration) {
        self.work_nanos.fetch_add(time.as_nanos() as u64, Relaxed);
    }

    pub fn add_disk_time(&self, time: Duration) {
        self.add_processor_time(time * self.terms.get().map_or(1, |(_, workers)| *workers));
    }

    /// Where its next task or read waits.
    pub fn flow(&self) -> Flow {
        let terms = self.terms();
        let class = match terms.is_write {
            _ if self.work() < terms.short_work => ServiceClass::Short,
            true => ServiceClass::Write,
            false => ServiceClass::Long,
        };
        Flow { tenant: terms.tenant, class }
    }
}
