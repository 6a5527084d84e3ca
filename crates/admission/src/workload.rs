//! Learns how much work queries really take, and how little is short.
//!
//! The planner's estimates can be off by orders of magnitude, and know nothing of the disk. But tools and reports send the
//! same queries over and over, with other constants. So each query's work is remembered under its [`shape`], and the next
//! of that shape is expected to take as much.
//!
//! A query is *short* if it is well below the size at which half of all recent work was done. So short queries are
//! together a minority of the work, whether the others take a second or an hour.

use std::collections::{HashMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;
use std::time::Duration;

use executor::MIN_SHORT_WORK;
use expr::Expr;
use model::RoleId;
use plan::logical::Logical;

/// Up to twice as many are remembered.
const MAX_SHAPES: usize = 10_000;
const RUNS_PER_SHAPE: usize = 5;
/// One run raises the memory that is expected of its shape by at most one part in so many.
const MEMORY_GROWTH_DIVISOR: usize = 4;
const RECENT_QUERIES: usize = 256;
/// One query moves the bias by this part of its own error ...
const BIAS_GAIN: f64 = 0.125;
/// ... which counts as no more than this factor.
const MAX_ERROR: f64 = 16.0;

/// A hash of a query without its constants. Those still count if they change its estimate by much. Each role has shapes of
/// its own, so that none can spoil another's.
pub fn shape(query: &Logical, role: RoleId, estimate: Duration) -> u64 {
    let mut hasher = DefaultHasher::new();
    (role, estimate.as_millis().max(1).ilog(8)).hash(&mut hasher);
    query.visit(&mut |node| {
        discriminant(node).hash(&mut hasher);
        if let Logical::Scan(scan) = node {
            scan.table.id.hash(&mut hasher);
        }
        let mut add = |part: &Expr| match part {
            Expr::Literal(..) | Expr::Parameter(..) => {}
            Expr::Column(column) => column.id.hash(&mut hasher),
            Expr::Call { function, .. } => function.hash(&mut hasher),
            _ => discriminant(part).hash(&mut hasher),
        };
        node.exprs().into_iter().for_each(|expr| expr.visit(&mut add));
    });
    hasher.finish()
}

/// What a shape's last runs say of its next.
#[derive(Clone, Copy)]
pub(crate) struct Expected {
    median: Duration,
    dearest: Duration,
}

impl Expected {
    fn of(runs: &VecDeque<Duration>) -> Option<Expected> {
        let mut sorted = Vec::from(runs.clone());
        sorted.sort_unstable();
        // Of an even number, the median is the lower.
        Some(Expected { dearest: *sorted.last()?, median: sorted[(sorted.len() - 1) / 2] })
    }

    /// A run that shared another's reads seems cheap. If that let the next start early, it would have to make its own.
    pub fn if_from_disk(self, is_from_disk: bool) -> Duration {
        if is_from_disk { self.dearest } else { self.median }
    }
}

/// What a query's segments have reported, besides their mean work.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// The work of the busiest.
    pub most_work: Option<Duration>,
    /// What the fullest would have held, had it spilled nothing.
    pub memory: Option<usize>,
}

/// What is known of one shape.
#[derive(Default)]
struct Runs {
    /// The latest is last.
    works: VecDeque<Duration>,
    /// By [`Usage::memory`].
    memory: Option<usize>,
}

#[derive(Default)]
pub(crate) struct Workload {
    runs: HashMap<u64, Runs>,
    /// What `runs` held when it was last full, and has not been needed since.
    older_runs: HashMap<u64, Runs>,
    /// The work of the latest queries that are not short in any case. Those that still wait count too.
    recent: VecDeque<Duration>,
    short_work: Duration,
    /// The logarithm of how many times their estimates long queries take.
    bias: f64,
}

impl Workload {
    /// A query is short if it does less on each segment.
    pub fn short_work(&self) -> Duration {
        self.short_work.max(MIN_SHORT_WORK)
    }

    pub fn has_seen(&self, shape: u64) -> bool {
        self.runs.contains_key(&shape) || self.older_runs.contains_key(&shape)
    }

    pub fn has_measured(&self, shape: u64) -> bool {
        self.runs.get(&shape).is_some_and(|runs| !runs.works.is_empty())
    }

    /// The memory with which a query of this shape spills nothing, if that has been measured.
    pub fn memory_of(&self, shape: u64) -> Option<usize> {
        self.runs.get(&shape)?.memory
    }

    /// A run that was short of memory may spill far more than it lacked, so the figure falls at once and rises slowly.
    pub fn learn_memory(&mut self, shape: u64, bytes: usize) {
        let memory = &mut self.runs_of(shape).memory;
        *memory =
            Some(memory.map_or(bytes, |known| bytes.min(known.saturating_add(known / MEMORY_GROWTH_DIVISOR + 1))));
    }

    /// Notes that a query has come, and returns the work that it is expected to do.
    pub fn expect(&mut self, shape: u64, estimate: Duration, is_from_disk: bool) -> Duration {
        match Expected::of(&self.runs_of(shape).works).map(|expected| expected.if_from_disk(is_from_disk)) {
            Some(work) => {
                self.add_recent(work);
                work
            }
            None if estimate < MIN_SHORT_WORK => estimate,
            None => estimate.saturating_mul(self.bias.exp().round().max(1.0) as u32),
        }
    }

    /// Notes that a query has ended, and returns the work that others of its shape are now expected to do.
    pub fn learn(&mut self, shape: u64, estimate: Duration, work: Duration) -> Expected {
        let runs = &mut self.runs_of(shape).works;
        let is_first = runs.is_empty();
        // A first run may have met cold caches, so it takes a second to prove a shape longer than its estimate.
        runs.extend(is_first.then_some(estimate.min(work)));
        runs.push_back(work);
        if runs.len() > RUNS_PER_SHAPE {
            runs.pop_front();
        }
        let expected = Expected::of(runs).expect("it has a run");
        if is_first {
            self.add_recent(work);
        }
        if estimate >= MIN_SHORT_WORK {
            let error = work.div_duration_f64(estimate).clamp(1.0 / MAX_ERROR, MAX_ERROR);
            self.bias += BIAS_GAIN * (error.ln() - self.bias);
        }
        expected
    }

    fn runs_of(&mut self, shape: u64) -> &mut Runs {
        if self.runs.len() >= MAX_SHAPES {
            self.older_runs = std::mem::take(&mut self.runs);
        }
        self.runs.entry(shape).or_insert_with(|| self.older_runs.remove(&shape).unwrap_or_default())
    }

    fn add_recent(&mut self, work: Duration) {
        if work < MIN_SHORT_WORK {
            return;
        }
        if self.recent.len() == RECENT_QUERIES {
            self.recent.pop_front();
        }
        self.recent.push_back(work);
        let mut sorted = Vec::from(self.recent.clone());
        sorted.sort_unstable();
        let total = sorted.iter().fold(Duration::ZERO, |sum, work| sum.saturating_add(*work));
        let mut below = Duration::ZERO;
        let middle = sorted.iter().find(|work| {
            below = below.saturating_add(**work);
            below >= total / 2
        });
        // One huge query must not make all the others short.
        let twice_the_mean = (total / sorted.len() as u32).saturating_mul(2);
        self.short_work = middle.map_or(Duration::ZERO, |middle| *middle / 3 * 2).min(twice_the_mean);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn what_is_short_follows_the_workload_at_any_scale() {
        for unit in [SECOND / 20, 60 * SECOND] {
            let mut workload = Workload::default();
            let mix = [1, 1, 1, 1, 1, 2, 2, 10, 10, 30].map(|size| size * unit);
            (0..100).zip(mix.iter().cycle()).for_each(|(shape, work)| _ = workload.learn(shape, *work, *work));
            assert!((3 * unit..15 * unit).contains(&workload.short_work()));
        }
    }

    #[test]
    fn queries_that_are_all_alike_are_not_short() {
        let mut workload = Workload::default();
        (0..100).for_each(|shape| _ = workload.learn(shape, SECOND, SECOND));
        assert!(workload.short_work() < SECOND);
    }

    #[test]
    fn one_run_proves_a_shape_short_and_two_prove_it_long_and_an_outlier_proves_nothing() {
        let mut workload = Workload::default();
        let mut after = |shape, work| workload.learn(shape, 10 * SECOND, work * SECOND).median.as_secs();
        assert_eq!([after(1, 1), after(1, 1), after(1, 500)], [1, 1, 1]);
        assert_eq!([after(2, 500), after(2, 500)], [10, 500]);
    }

    #[test]
    fn the_memory_of_a_shape_falls_at_once_and_rises_slowly() {
        let mut workload = Workload::default();
        let mut after = |bytes| {
            workload.learn_memory(1, bytes);
            workload.memory_of(1).unwrap()
        };
        assert_eq!([after(900), after(100), after(900), after(130)], [900, 100, 126, 130]);
    }

    #[test]
    fn a_new_shape_is_expected_to_overrun_its_estimate_as_the_others_do() {
        let mut workload = Workload::default();
        (0..100).for_each(|shape| _ = workload.learn(shape, SECOND, 5 * SECOND));
        assert_eq!(workload.expect(1000, 2 * SECOND, false), 10 * SECOND);
    }

    #[test]
    fn shapes_are_forgotten_unless_they_are_in_use() {
        let mut workload = Workload::default();
        for shape in 1..5 * MAX_SHAPES as u64 {
            workload.expect(shape, SECOND, false);
            assert!(shape == 1 || workload.has_seen(0));
            workload.expect(0, SECOND, false);
        }
        assert!(!workload.has_seen(1));
    }
}
