//! Adds up the work that a query's segments report, for admission to learn from.

use std::time::Duration;

use executor::JobReport;

/// The last reports may come after the client has its rows, or never. So it tells what it has when it is dropped.
pub(crate) struct WorkMeter {
    total: Duration,
    segments_heard: u32,
    segments: usize,
    reporter: Option<Box<dyn FnOnce(Duration) + Send>>,
}

impl WorkMeter {
    pub fn new(segments: usize, reporter: impl FnOnce(Duration) + Send + 'static) -> WorkMeter {
        WorkMeter { total: Duration::ZERO, segments_heard: 0, segments, reporter: Some(Box::new(reporter)) }
    }

    pub fn add(&mut self, report: &JobReport) {
        self.total = self.total.saturating_add(report.work.unwrap_or_default());
        self.segments_heard += u32::from(report.work.is_some());
    }
}

impl Drop for WorkMeter {
    fn drop(&mut self) {
        // The first few to finish may have had nothing to do.
        if let Some(report) = self.reporter.take().filter(|_| 2 * self.segments_heard as usize > self.segments) {
            report(self.total / self.segments_heard);
        }
    }
}
