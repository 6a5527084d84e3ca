//! How busy this copy's queries keep it, which tells the leader where to send reads.
//!
//! The load is the mean number of query tasks that are running or ready to run. It is measured by the clock on the
//! wall, so it rises whatever slows the tasks: few or slow processors, other programs, or a slow disk.

use std::time::{Duration, Instant};

/// Just under the interval of the heartbeats. Those that commits add in between repeat the last figure.
const MIN_SAMPLE: Duration = Duration::from_millis(400);

pub struct LoadGauge {
    sampled_at: Instant,
    task_time: Duration,
    load: u32,
}

impl LoadGauge {
    pub fn new() -> LoadGauge {
        LoadGauge { sampled_at: Instant::now(), task_time: Duration::ZERO, load: 0 }
    }

    /// Returns the load in thousandths of a task. `task_time` is [`executor::Executor::task_time`].
    pub fn read(&mut self, task_time: Duration) -> u32 {
        let elapsed = self.sampled_at.elapsed();
        if elapsed >= MIN_SAMPLE {
            let tasks = task_time.saturating_sub(self.task_time).div_duration_f64(elapsed);
            *self = LoadGauge { sampled_at: Instant::now(), task_time, load: (1000.0 * tasks) as u32 };
        }
        self.load
    }
}
