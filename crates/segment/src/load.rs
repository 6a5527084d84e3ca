//! How busy this copy's queries keep it and its machine, which tells the leader where to send reads.
//!
//! The load is the mean number of query tasks that are running or ready to run. It is measured by the clock on the
//! wall, so it rises whatever slows the tasks: few or slow processors, other programs, or a slow disk.

use std::time::{Duration, Instant};

use executor::Executor;
use protocol::ProcessorUse;

use crate::processors::{self, Quota, Ticks};

/// Just under the interval of the heartbeats. Those that commits add in between repeat the last figure.
const MIN_SAMPLE: Duration = Duration::from_millis(400);

pub struct LoadGauge {
    /// The address of the host, which tells its machine.
    address: String,
    sampled_at: Instant,
    task_time: Duration,
    own_time: Duration,
    /// An idle copy spares itself the reading.
    machine: Option<(Ticks, Option<Quota>)>,
    latest: (u32, Option<ProcessorUse>),
}

impl LoadGauge {
    pub fn new(address: String) -> LoadGauge {
        let own_time = processors::own_time();
        LoadGauge {
            address,
            sampled_at: Instant::now(),
            task_time: Duration::ZERO,
            own_time,
            machine: None,
            latest: (0, None),
        }
    }

    /// Returns the load in thousandths of a task, and the use of the processors.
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
        let idle = self.latest.1.map(|it| ProcessorUse { pool: it.pool, ..ProcessorUse::default() });
        let ticks = (load > 0 || idle.is_none()).then(Ticks::now);
        let binding_quota = |ticks: Ticks| Quota::now().filter(|quota| quota.cores < ticks.processors.into());
        let machine = ticks.map(|ticks| (ticks, binding_quota(ticks)));
        let processors = machine.map(|(ticks, quota)| {
            let busy_since = |(earlier_ticks, earlier_quota): (Ticks, Option<Quota>)| {
                let exhausted =
                    quota.zip(earlier_quota).map_or(0, |(now, earlier)| rate(now.exhausted, earlier.exhausted));
                thousandths(ticks.busy_since(earlier_ticks)).max(exhausted)
            };
            ProcessorUse {
                used: rate(own_time, self.own_time),
                available: thousandths(quota.map_or(ticks.processors.into(), |quota| quota.cores)),
                pool: model::xxh3::hash(
                    self.address.as_bytes(),
                    quota.map_or(ticks.first_processor, |quota| quota.group),
                ) as u32,
                workers: executor.workers() as u32,
                machine_busy: self.machine.map_or(0, busy_since),
            }
        });
        (self.sampled_at, self.task_time, self.own_time) = (Instant::now(), task_time, own_time);
        self.machine = machine;
        self.latest = (load, processors.or(idle));
        self.latest
    }
}
