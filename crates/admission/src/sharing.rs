//! Starts together the long queries that would read the same bytes from the disk.
//!
//! Scans that run at the same time share their reads. So when a long query starts, those that are waiting and have its shape, or
//! much the same [`Footprint`], start with it as its *companions*. Together they are a *convoy*, and make one pass.
//!
//! A busy disk gains nothing by more passes at a time, while each query that is left waiting may join a larger convoy. So there
//! are few places, and a whole convoy takes one. The more that a pass would serve, the sooner its turn comes.
//!
//! What is spilled is written, read again, and evicts tables' bytes meanwhile. So a convoy is as large as fits in memory, by what
//! its shape has been measured to hold, and it waits for that memory rather than start short. Nobody waits for a companion to arrive.
//!
//! Invariant: companions leave memory for the oldest query that waits, and a convoy waits only for queries that are older or
//! started in their turns. So each query that starts in its turn lets only a few pass, and the oldest still has its turn.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Instant;

use expr::{CompareOp, Expr};
use model::{ColumnNumber, Layout, Type};
use plan::logical::ScanColumn;
use plan::physical::{Operator, Plan, Scan};

use crate::{Demand, LONG_QUEUE, Lane, PLACES, Queue, Running, Tally};

/// It takes the place of [`PLACES`] for a query that reads from the disk: one convoy reads while the other computes.
const CONVOYS: usize = 2;
/// No convoy takes a common place, and no companion starts, while so many long queries are running.
const MAX_PLACES: usize = 16;
/// A companion has at least this share of its footprint in common with the first.
const MIN_SHARE: f64 = 0.5;
/// A footprint leaves out filters that come from joins, so the work must be alike too.
const MAX_WORK_RATIO: u32 = 4;
/// A column of strings is taken to have the bytes of so many others.
const TEXT_WEIGHT: u32 = 8;

/// Roughly what a query's largest scan reads.
#[derive(Clone, Copy, Debug)]
pub struct Footprint {
    /// A hash of the table's name.
    pub(crate) table: u64,
    /// A bit for each column. Those of a wide table share bits.
    pub(crate) columns: u64,
    /// Those of them that hold strings.
    pub(crate) text_columns: u64,
    pub(crate) period: Option<Period>,
}

/// The bounds that a scan's filters put on a date or a time. Most tables are stored in about the order of those.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Period {
    pub column: ColumnNumber,
    pub first: i64,
    pub last: i64,
}

impl Footprint {
    /// It has no column in common with any other.
    const UNKNOWN: Footprint = Footprint { table: 0, columns: 0, text_columns: 0, period: None };

    pub fn of(plan: &Plan) -> Option<Footprint> {
        let mut largest = None;
        let mut max_values = 0.0;
        plan.root.visit(&mut |node| {
            let Operator::Scan(scan) = &node.operator else { return };
            let values = node.estimated_rows * scan.columns.len() as f64;
            if values > max_values {
                max_values = values;
                largest = Some(Footprint::of_scan(scan));
            }
        });
        largest
    }

    fn of_scan(scan: &Scan) -> Footprint {
        let mut hasher = DefaultHasher::new();
        scan.table.name.hash(&mut hasher);
        let mut footprint = Footprint { table: hasher.finish(), ..Footprint::UNKNOWN };
        for (column, source) in &scan.columns {
            let ScanColumn::Stored(stored) = source else { continue };
            let bit = 1 << (stored.number.0 % 64);
            footprint.columns |= bit;
            footprint.text_columns |= if matches!(column.ty.layout(), Layout::Text | Layout::Bytes) { bit } else { 0 };
            if footprint.period.is_none() && matches!(column.ty, Type::Date | Type::Timestamp | Type::TimestampTz) {
                let bounds = scan.filters.iter().filter_map(|filter| bounds(filter, *column));
                let bounds = bounds.reduce(|a, b| (a.0.max(b.0), a.1.min(b.1)));
                footprint.period = bounds.map(|(first, last)| Period { column: stored.number, first, last });
            }
        }
        footprint
    }

    /// About how much of this one's columns the other has too, from 0 to 1.
    fn share_of_columns(&self, other: &Footprint) -> f64 {
        let weight =
            |columns: u64| columns.count_ones() + (TEXT_WEIGHT - 1) * (columns & self.text_columns).count_ones();
        let common = if self.table == other.table { self.columns & other.columns } else { 0 };
        f64::from(weight(common)) / f64::from(weight(self.columns).max(1))
    }

    /// The same for its rows, if they are of one table.
    fn share_of_rows(&self, other: &Footprint) -> f64 {
        let length = |first: i64, last: i64| (last as f64 - first as f64 + 1.0).max(0.0);
        match (self.period, other.period) {
            (Some(own), Some(other)) if own.column == other.column => {
                length(own.first.max(other.first), own.last.min(other.last)) / length(own.first, own.last).max(1.0)
            }
            (None, Some(_)) if self.columns != 0 => 0.0,
            _ => 1.0,
        }
    }
}

/// About the least and the greatest value that a condition allows a column, if it compares that with a constant.
fn bounds(condition: &Expr, column: expr::Column) -> Option<(i64, i64)> {
    let Expr::Compare(op, left, right) = condition else { return None };
    let (op, value) = match (&**left, &**right) {
        (Expr::Column(compared), Expr::Literal(value, _)) if *compared == column => (*op, value),
        (Expr::Literal(value, _), Expr::Column(compared)) if *compared == column => (op.mirrored(), value),
        _ => return None,
    };
    let value = i64::try_from(value.as_int()?).ok()?;
    match op {
        CompareOp::Eq => Some((value, value)),
        CompareOp::Lt | CompareOp::LtEq => Some((i64::MIN, value)),
        CompareOp::Gt | CompareOp::GtEq => Some((value, i64::MAX)),
        CompareOp::NotEq | CompareOp::NotDistinct => None,
    }
}

impl Demand {
    /// The memory that it would use if it could, up to the pool.
    pub(crate) fn appetite(&self, pool: usize) -> usize {
        self.measured_memory.unwrap_or(self.memory.wanted).min(pool)
    }

    /// Whether it does with little more than it is promised, and so spills little whatever the others hold.
    fn is_modest(&self, pool: usize) -> bool {
        self.appetite(pool) <= self.memory.minimum + self.memory.minimum / 2
    }

    /// About how much of what it reads the other reads too, from 0 to 1.
    fn share_in(&self, other: &Demand) -> f64 {
        let Some((own, others)) = self.footprint.zip(other.footprint) else { return 0.0 };
        let is_alike = self.shape.is_some() && self.shape == other.shape;
        let of_columns = if is_alike { 1.0 } else { own.share_of_columns(&others) };
        of_columns * own.share_of_rows(&others)
    }
}

impl<T> Queue<T> {
    /// Those that came before the cache proved too small will read from the disk all the same.
    pub(crate) fn note_short_cache(&mut self) {
        let waiting = self.waiting.values_mut().take(LONG_QUEUE).map(|(demand, _)| demand);
        for demand in waiting.chain(self.running.values_mut().map(|running| &mut running.demand)) {
            demand.footprint.get_or_insert(Footprint::UNKNOWN);
        }
    }

    /// Whether one of the places that all classes share is free for a long query.
    pub(crate) fn has_common_place(&self, demand: &Demand, tally: &Tally) -> bool {
        match demand.footprint {
            Some(_) => tally.convoys.len() < CONVOYS + self.places.extra() && tally.places < MAX_PLACES,
            None => tally.places < PLACES + self.places.extra(),
        }
    }

    /// Whether a long query whose turn it is should wait for others to end, since they hold the memory that its convoy needs.
    /// It does not wait for one that is far longer than the whole convoy.
    pub(crate) fn should_gather(&self, place: u64, tally: &Tally, now: Instant) -> bool {
        let (demand, _) = &self.waiting[&place];
        if demand.footprint.is_none() || demand.blocks_others || demand.is_probe || self.lane(demand) != Lane::Long {
            return false;
        }
        let size = self.convoy_sizes(self.waiting.values().take(LONG_QUEUE).map(|(demand, _)| demand))(demand);
        let lacks_promises =
            size > 1 && tally.in_places + (size - 1) * demand.memory.minimum > self.main_pool() / 4 * 3;
        let would_spill =
            !demand.is_modest(self.pool) && tally.appetite + size * demand.appetite(self.pool) > self.room();
        let is_awaited = |&(other, running): &(&u64, &Running)| {
            running.lane == Lane::Long && !running.demand.is_probe && (running.early.is_none() || *other < place)
        };
        let longest = self.running.iter().filter(is_awaited).map(|(_, running)| running.work(now)).max();
        let patience = demand.work.saturating_mul(MAX_WORK_RATIO * size as u32);
        (lacks_promises || would_spill) && longest.is_some_and(|work| work <= patience)
    }

    /// What the long queries may want together. A little spill costs less than another pass.
    fn room(&self) -> usize {
        self.pool + self.pool / 5
    }

    /// Returns a function that says about how many of these waiting queries one pass would serve, if it began with a given one.
    pub(crate) fn convoy_sizes<'a>(&self, waiting: impl Iterator<Item = &'a Demand>) -> impl Fn(&Demand) -> usize {
        let mut counts = HashMap::<u64, usize>::new();
        for shape in waiting.filter(|demand| demand.footprint.is_some()).filter_map(|demand| demand.shape) {
            *counts.entry(shape).or_default() += 1;
        }
        let room = self.room();
        let pool = self.pool;
        move |demand| {
            let alike = demand.shape.and_then(|shape| counts.get(&shape));
            alike.map_or(1, |&alike| alike.min(room / demand.appetite(pool).max(1)).clamp(1, MAX_PLACES))
        }
    }

    /// The waiting query that has most in common with the one that has just started, if it may start as its companion.
    pub(crate) fn next_companion(&self, tally: &Tally) -> Option<u64> {
        let convoy = self.just_started?;
        let first = &self.running.get(&convoy)?.demand;
        if first.footprint.is_none() || self.running_in(Lane::Long).count() >= MAX_PLACES {
            return None;
        }
        let waiting = self.waiting.iter().take(LONG_QUEUE).map(|(place, (demand, _))| (*place, demand));
        let mut long = waiting.filter(|(_, demand)| !demand.is_probe && self.lane(demand) == Lane::Long).peekable();
        let &(oldest, oldest_demand) = long.peek()?;
        let may_start = |&(place, demand): &(u64, &Demand)| {
            let left_free = if place == oldest { 0 } else { oldest_demand.memory.minimum };
            !demand.is_memory_retry
                && self.is_within_concurrency(demand)
                && self.leaves_some_memory(demand, tally)
                && demand.work <= first.work.saturating_mul(MAX_WORK_RATIO)
                && (demand.is_modest(self.pool) || tally.appetite + demand.appetite(self.pool) <= self.room())
                && self.has_memory(Lane::Long, left_free + demand.memory.minimum, tally)
        };
        let shares = long.filter(may_start).map(|(place, demand)| (demand.share_in(first), place));
        let best = shares.min_by(|(a, _), (b, _)| b.total_cmp(a));
        best.filter(|(share, _)| *share >= MIN_SHARE).map(|(_, place)| place)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use executor::MemoryNeed;

    use super::*;
    use crate::Usage;
    use crate::tests::{demand, queue_of, started};

    const SECOND: Duration = Duration::from_secs(1);

    fn reading(table: u64, columns: u64, first: i64, minimum: usize) -> Demand {
        let period = Some(Period { column: ColumnNumber(0), first, last: first + 99 });
        Demand { footprint: Some(Footprint { table, columns, period, ..Footprint::UNKNOWN }), ..demand(minimum, 1000) }
    }

    #[test]
    fn those_that_would_share_start_with_the_first_though_the_places_are_full() {
        let mut queue = queue_of(&[(demand(1, 1000), "cached"); CONVOYS - 1]);
        let now = Instant::now();
        started(&mut queue, now);
        queue.join(reading(1, 0b11, 0, 1), "first");
        queue.join(reading(2, 0b11, 0, 1), "other table");
        queue.join(reading(1, 0b1100, 0, 1), "other columns");
        queue.join(reading(1, 0b11, 100, 1), "other days");
        let all_days = Footprint { table: 1, columns: 0b11, ..Footprint::UNKNOWN };
        queue.join(Demand { footprint: Some(all_days), ..demand(1, 1000) }, "all days");
        queue.join(reading(1, 0b111, 20, 1), "companion");
        assert_eq!(started(&mut queue, now), ["first", "companion"]);
        queue.join(reading(1, 0b11, 0, 1), "late");
        assert!(started(&mut queue, now).is_empty());
    }

    #[test]
    fn companions_cannot_starve_a_query_that_shares_with_nobody() {
        for minimum in [1, 40, 75] {
            let common = reading(1, 1, 0, 1);
            let mut queue = queue_of(&[(common, "common"); 2 * MAX_PLACES]);
            let now = Instant::now();
            assert_eq!(started(&mut queue, now).len(), MAX_PLACES);
            queue.join(reading(2, 1, 0, minimum), "lone");
            let mut has_started = || {
                queue.join(common, "common");
                let oldest = *queue.running.keys().next().unwrap();
                queue.leave(oldest);
                started(&mut queue, now).contains(&"lone")
            };
            assert!((0..4 * MAX_PLACES).any(|_| has_started()), "one of {minimum}");
        }
    }

    /// It is estimated to want the whole pool.
    fn of_shape(shape: u64, minimum: usize) -> Demand {
        Demand { shape: Some(shape), memory: MemoryNeed { minimum, wanted: 100 }, ..reading(shape, 1, 0, minimum) }
    }

    /// Each shape has been measured to take a second, and to hold so much.
    fn knowing(memories: &[usize]) -> Queue<&'static str> {
        let mut queue = queue_of(&[]);
        for (shape, &memory) in (0..).zip(memories) {
            queue.learn_usage(shape, SECOND, Usage { memory: Some(memory), most_work: None });
            queue.learn(shape, SECOND, SECOND);
        }
        queue
    }

    #[test]
    fn a_convoy_is_as_large_as_its_measured_memory_allows_and_takes_one_place() {
        let mut queue = knowing(&[30, 1, 1]);
        let now = Instant::now();
        (0..6).for_each(|_| _ = queue.join(of_shape(0, 1), "large"));
        assert_eq!(started(&mut queue, now), ["large"; 4]);
        (0..4).for_each(|place| _ = queue.leave(1 + place));
        (0..3).for_each(|_| _ = queue.join(of_shape(1, 1), "small"));
        queue.join(of_shape(2, 1), "lone");
        assert_eq!(started(&mut queue, now), ["large", "large", "small", "small", "small"]);
    }

    #[test]
    fn a_convoy_waits_for_the_memory_of_a_like_query_and_not_of_a_far_longer_one() {
        for (minutes, expected) in [(0, 0), (60, 2)] {
            let mut queue = knowing(&[100, 10]);
            let now = Instant::now();
            queue.join(of_shape(0, 1), "greedy");
            assert_eq!(started(&mut queue, now), ["greedy"]);
            (0..5).for_each(|_| _ = queue.join(of_shape(1, 1), "member"));
            let later = now + 60 * minutes * SECOND;
            let before = started(&mut queue, later).len();
            assert_eq!(before.min(2), expected);
            queue.leave(1);
            assert_eq!(before + started(&mut queue, later).len(), 5);
        }
    }

    #[test]
    fn the_pass_that_serves_most_goes_first() {
        let mut queue = knowing(&[1, 1]);
        queue.join(of_shape(0, 1), "lone");
        (0..3).for_each(|_| _ = queue.join(of_shape(1, 1), "member"));
        assert_eq!(started(&mut queue, Instant::now()), ["member", "member", "member", "lone"]);
    }

    #[test]
    fn those_that_came_before_the_cache_proved_short_join_convoys_too() {
        let mut queue = knowing(&[1]);
        (0..10).for_each(|_| _ = queue.join(Demand { footprint: None, ..of_shape(0, 1) }, "earlier"));
        queue.join(of_shape(0, 1), "later");
        assert_eq!(started(&mut queue, Instant::now()).len(), 11);
    }

    #[test]
    fn columns_of_text_count_for_more() {
        let footprint = |columns| Footprint { table: 1, columns, text_columns: columns & 1, period: None };
        assert!(footprint(0b1111).share_of_columns(&footprint(0b0001)) >= MIN_SHARE);
        assert!(footprint(0b1111).share_of_columns(&footprint(0b1110)) < MIN_SHARE);
    }

    #[test]
    fn from_disk_a_query_starts_early_only_if_even_its_dearest_run_was_short() {
        let large = |shape| Demand { memory: MemoryNeed { minimum: 5, wanted: 70 }, shape, ..reading(1, 1, 0, 5) };
        let mut queue = queue_of(&[]);
        for (shape, works) in [(0, [60, 60, 60]), (1, [2, 1, 2]), (2, [1, 60, 1])] {
            works.into_iter().for_each(|work| _ = queue.learn(shape, SECOND, work * SECOND));
        }
        queue.join(large(Some(0)), "heavy");
        let now = Instant::now();
        assert_eq!(started(&mut queue, now), ["heavy"]);
        queue.join(large(Some(2)), "has shared a pass");
        queue.join(large(Some(1)), "short");
        assert_eq!(started(&mut queue, now), ["short"]);
    }

    #[test]
    fn a_short_query_does_not_wait_for_companions() {
        let mut queue = queue_of(&[(reading(1, 1, 0, 5), "long"); 40]);
        let now = Instant::now();
        assert_eq!(started(&mut queue, now).len(), 12);
        queue.join(demand(10, 1), "short");
        assert_eq!(started(&mut queue, now), ["short"]);
    }
}
