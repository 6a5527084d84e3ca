//! Adds up the work and the memory that a query's segments report, for admission to learn from.

use std::time::Duration;

use admission::Usage;
use executor::JobReport;

/// Rows take about so many times more room in memory than in a temporary file.
const SPILL_RATIO: usize = 2;

/// The last reports may come after the client has its rows, or never. So it tells what it has when it is dropped.
pub(crate) struct WorkMeter {
    total: Duration,
    usage: Usage,
    segments_heard: u32,
    segments: usize,
    reporter: Option<Box<dyn FnOnce(Duration, Usage) + Send>>,
}

impl WorkMeter {
    pub fn new(segments: usize, reporter: impl FnOnce(Duration, Usage) + Send + 'static) -> WorkMeter {
        let reporter = Some(Box::new(reporter) as _);
        WorkMeter { total: Duration::ZERO, usage: Usage::default(), segments_heard: 0, segments, reporter }
    }

    pub fn add(&mut self, report: &JobReport) {
        self.total = self.total.saturating_add(report.work.unwrap_or_default());
        self.segments_heard += u32::from(report.work.is_some());
        let spilled = report.metrics.iter().fold(0, |sum: usize, node| sum.saturating_add(node.spilled_bytes as usize));
        let memory = report.peak_bytes.map(|peak| peak.saturating_add(spilled.saturating_mul(SPILL_RATIO)));
        self.usage.memory = self.usage.memory.max(memory);
        self.usage.most_work = self.usage.most_work.max(report.work);
    }
}

impl Drop for WorkMeter {
    fn drop(&mut self) {
        // The first few to finish may have had nothing to do.
        if let Some(report) = self.reporter.take().filter(|_| 2 * self.segments_heard as usize > self.segments) {
            report(self.total / self.segments_heard, self.usage);
        }
    }
}
