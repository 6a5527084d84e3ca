//! How busy this copy's queries keep it and its machine, which tells the leader where to send reads.
//!
//! The load is the mean number of query tasks that are running or ready to run. It is measured by the clock on the
//! wall, so it rises whatever slows the tasks: few or slow processors, other programs, or a slow disk.

use std::time::{Duration, Instant};

use executor::Executor;
use protocol::ProcessorUse;

use crate::processors::{self, Ticks};

/// Just under the interval of the heartbeats. Those that commits add in between repeat the last figure.
const MIN_SAMPLE: Duration = Duration::from_millis(400);

pub struct LoadGauge {
    sampled_at: Instant,
    task_time: Duration,
    own_time: Duration,
    /// An idle copy spares itself the reading.
    ticks: Option<Ticks>,
    latest: (u32, Option<ProcessorUse>),
}

impl LoadGauge {
    pub fn new() -> LoadGauge {
        let own_time = processors::own_time();
        LoadGauge { sampled_at: Instant::now(), task_time: Duration::ZERO, own_time, ticks: None, latest: (0, None) }
    }

    /// Returns the load in thousandths of a task and, unless that is zero, the use of the processors.
    pub fn read(&mut self, executor: &Executor) -> (u32, Option<ProcessorUse>) {
        let elapsed = self.sampled_at.elapsed();
        if elapsed < MIN_SAMPLE {
            return self.latest;
        }
        let thousandths = |number: f64| (1000.0 * number) as u32;
        let rate = |now: Duration, before| thousandths(now.saturating_sub(before).div_duration_f64(elapsed));
        let task_time = executor.task_time();
        let own_time = processors::own_time();
        let load = rate(task_time, self.task_time);
        let ticks = (load > 0).then(Ticks::now);
        let processors = ticks.map(|ticks| ProcessorUse {
            used: rate(own_time, self.own_time),
            available: thousandths(processors::quota().unwrap_or(f64::MAX).min(ticks.processors.into())),
            workers: executor.workers() as u32,
            machine_busy: self.ticks.map_or(0, |earlier| thousandths(ticks.busy_since(earlier))),
        });
        *self = LoadGauge { sampled_at: Instant::now(), task_time, own_time, ticks, latest: (load, processors) };
        self.latest
    }
}
