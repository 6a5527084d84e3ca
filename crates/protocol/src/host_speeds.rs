//! Learns how fast each host does its part of a query, from how busy its jobs keep it.
//!
//! A *job* is one query's work on one segment. A host that is busier than its jobs explain is slower than was thought,
//! whatever the cause: a slow clock, fewer cores, the leader, or another program. Busy time is in proportion to the work,
//! as the length of a queue is not, so a few seconds of any queries show all the speeds at once.
//!
//! Nothing here bears on safety.

use std::collections::BTreeMap;
use std::time::Duration;

use model::HostId;

use crate::ProcessorUse;

/// While no host is this busy, something other than the processors limits the queries, and nothing is learned.
const SATURATED: f64 = 0.75;
/// Nor until that has lasted so long. One query whose rows lie on one host says nothing of that host's speed.
const LASTING: Duration = Duration::from_secs(2);
/// Speeds return to even this many times more slowly than they are learned. So a host without jobs is tried again.
const FORGETTING: f64 = 30.0;
/// The same while nothing is learned.
const UNSATURATED_FORGETTING: f64 = 10.0;
/// A host cannot be more than fully busy, so then its queue tells by how much it is behind. One that is so many times the
/// median counts as this much more busy, and again for each time that it doubles.
const USUAL_BACKLOG: f64 = 2.0;
const BUSY_PER_DOUBLING: f64 = 0.08;
/// A host that shares its processors counts as fully busy once so many times the median's tasks wait for its workers.
const SHARED_BACKLOG: f64 = 4.0;
const MIN_SPEED: f64 = 0.05;
/// A copy that uses less of a core than this is only answering heartbeats.
const ACTIVE_CORES: f64 = 0.02;

/// What the copies of one host have lately reported, together.
#[derive(Clone, Copy, Debug, Default)]
pub struct HostLoad {
    /// The mean number of query tasks that were running or ready to run.
    pub tasks: f64,
    used_cores: f64,
    cores: f64,
    /// The worker threads of the copies that had work.
    workers: f64,
    machine_busy: f64,
    pool: Option<u32>,
}

impl HostLoad {
    /// Adds a copy's [`load`](crate::Report::load) and [`processors`](crate::Report::processors).
    pub fn add(&mut self, load: u32, processors: Option<ProcessorUse>) {
        let whole = |thousandths: u32| f64::from(thousandths) / 1000.0;
        self.tasks += whole(load);
        let Some(processors) = processors else { return };
        // An idle copy repeats what it last found.
        self.pool = self.pool.filter(|_| load == 0).or(Some(processors.pool));
        self.used_cores += whole(processors.used);
        self.cores = self.cores.max(whole(processors.available));
        self.machine_busy = self.machine_busy.max(whole(processors.machine_busy));
        if whole(processors.used) > ACTIVE_CORES {
            self.workers += f64::from(processors.workers);
        }
    }

    /// The fraction of the time in which the host could have done no more. It is `None` if its build does not tell.
    fn busy(self) -> Option<f64> {
        let cores = self.cores.min(self.workers.max(1.0));
        if cores == 0.0 {
            return (self.tasks < ACTIVE_CORES).then_some(0.0);
        }
        // Another program may fill whatever is left, and that holds up no query unless tasks are waiting.
        Some(self.machine_busy.max(self.used_cores / cores).min(self.tasks / cores).min(1.0))
    }

    /// The same, or over 1 if far more tasks wait here than on the median host.
    ///
    /// Hosts that share their processors are equally fast, so there only a far longer queue tells of anything.
    fn pressure(self, median_tasks: f64, shares_processors: bool) -> Option<f64> {
        if shares_processors {
            let workers = self.workers.max(1.0);
            return Some(((self.tasks - workers) / (workers + SHARED_BACKLOG * median_tasks)).clamp(0.0, 1.0));
        }
        let busy = self.busy()?;
        let backlog = self.tasks / (USUAL_BACKLOG * median_tasks.max(self.workers).max(1.0));
        Some(if busy < SATURATED { busy } else { busy + BUSY_PER_DOUBLING * backlog.max(1.0).log2() })
    }
}

#[derive(Debug, Default)]
pub(crate) struct HostSpeeds {
    /// Against the mean.
    speeds: BTreeMap<HostId, f64>,
    /// It grows while some host is saturated, and shrinks otherwise.
    saturated_for: Duration,
}

impl HostSpeeds {
    pub fn of(&self, host: HostId) -> f64 {
        self.speeds.get(&host).copied().unwrap_or(1.0)
    }

    /// Takes in `elapsed`, in which the hosts had these `jobs`. The speeds are means over about `memory`.
    pub fn learn(
        &mut self,
        loads: &BTreeMap<HostId, HostLoad>,
        jobs: impl Fn(HostId) -> f64,
        elapsed: Duration,
        memory: Duration,
    ) {
        let mut queues: Vec<_> = loads.values().map(|load| load.tasks).collect();
        queues.sort_by(f64::total_cmp);
        let median = queues.get(queues.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        let mut pools: Vec<_> = loads.values().filter_map(|load| load.pool).collect();
        pools.sort_unstable();
        let is_shared = |pool| pools.get(pools.partition_point(|other| *other < pool) + 1) == Some(&pool);
        let pressure = |load: &HostLoad| load.pressure(median, load.pool.is_some_and(is_shared));
        let busy: Vec<_> = loads.iter().filter_map(|(host, load)| Some((*host, pressure(load)?))).collect();
        let all_jobs: f64 = busy.iter().map(|(host, _)| jobs(*host)).sum();
        let gain = elapsed.div_duration_f64(memory).min(0.5);
        let is_saturated = all_jobs > 0.0 && busy.iter().any(|(_, busy)| *busy >= SATURATED);
        self.saturated_for = match is_saturated {
            true => (self.saturated_for + elapsed.min(LASTING / 2)).min(2 * LASTING),
            false => self.saturated_for.saturating_sub(elapsed),
        };
        let is_learning = is_saturated && self.saturated_for > LASTING;
        let work_per_job = busy.iter().map(|(host, busy)| busy * self.of(*host)).sum::<f64>() / all_jobs;
        let learned = |&(host, busy): &(HostId, f64)| {
            let speed = self.of(host);
            let expected = jobs(host) * work_per_job / speed;
            let step = match is_learning {
                true => (expected - busy).min(1.0) - speed.ln() / FORGETTING,
                false => -speed.ln() / UNSATURATED_FORGETTING,
            };
            (host, speed * (gain * step).exp())
        };
        let speeds: Vec<_> = busy.iter().map(learned).collect();
        let mean = speeds.iter().map(|(_, speed)| speed).sum::<f64>() / speeds.len() as f64;
        self.speeds = speeds.into_iter().map(|(host, speed)| (host, (speed / mean).max(MIN_SPEED))).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a host with two copies, each of which reports these.
    fn busy(load: u32, used: u32, available: u32, machine_busy: u32) -> Option<f64> {
        let mut host = HostLoad::default();
        (0..2).for_each(|_| host.add(load, Some(ProcessorUse { used, available, workers: 2, machine_busy, pool: 0 })));
        host.busy()
    }

    #[test]
    fn a_host_is_as_busy_as_the_first_of_its_limits() {
        assert_eq!(busy(4000, 500, 2000, 750), Some(0.75), "the machine");
        assert_eq!(busy(4000, 250, 500, 100), Some(1.0), "a quota");
        assert_eq!(busy(4000, 2000, 32_000, 125), Some(1.0), "the workers");
    }

    #[test]
    fn another_program_does_not_count_while_no_task_waits() {
        assert_eq!(busy(250, 200, 2000, 1000), Some(0.25));
    }

    /// The first host's speed after so many seconds with these tasks, if all have two workers and share their processors.
    fn shared_speed(tasks: [u32; 4], seconds: u32) -> f64 {
        let load = |tasks: u32| {
            let mut host = HostLoad::default();
            let processors = ProcessorUse { used: 1000, available: 4000, workers: 2, machine_busy: 1000, pool: 7 };
            host.add(1000 * tasks, Some(processors));
            host
        };
        let loads = (0..).map(HostId).zip(tasks.map(load)).collect();
        let mut speeds = HostSpeeds::default();
        (0..seconds).for_each(|_| speeds.learn(&loads, |_| 1.0, Duration::from_secs(1), Duration::from_secs(2)));
        speeds.of(HostId(0))
    }

    #[test]
    fn among_hosts_that_share_their_processors_only_a_far_longer_queue_counts() {
        assert_eq!(shared_speed([10, 4, 4, 1], 60), 1.0);
        assert_eq!(shared_speed([2, 0, 0, 0], 60), 1.0, "no task waits");
        assert!(shared_speed([40, 4, 4, 1], 3) < 0.8);
    }

    #[test]
    fn nothing_is_known_of_a_working_host_that_does_not_measure() {
        let mut host = HostLoad::default();
        assert_eq!(host.busy(), Some(0.0));
        host.add(3000, None);
        assert_eq!(host.busy(), None);
    }
}
