//! Starts together the long queries that would read the same bytes from the disk.
//!
//! Scans that run at the same time share their reads, but only a few long queries run at a time. So when one starts in its
//! turn, those that are waiting and have much the same [`Footprint`] start with it, as its *companions*. Nobody is made to
//! wait for a companion to arrive.
//!
//! Queries that share nothing gain nothing by running together while the disk sets the pace, and what they spill is written,
//! read again, and evicts tables' bytes meanwhile. So there are then fewer places, and those that want much of the pool take turns.
//!
//! Invariant: companions leave memory for the oldest query that waits, and they fill places like any other. So each query that
//! starts in its turn lets only a few pass, and the oldest still has its turn.

use std::hash::{DefaultHasher, Hash, Hasher};

use expr::{CompareOp, Expr};
use model::{ColumnNumber, Type};
use plan::logical::ScanColumn;
use plan::physical::{Operator, Plan, Scan};

use crate::{Demand, Lane, PLACES, Queue, Tally};

/// It takes the place of [`PLACES`] for a query that reads from the disk.
const PLACES_FROM_DISK: usize = 5;
/// No companion starts while so many long queries are running.
const MAX_PLACES: usize = 16;
/// A companion has at least this share of its footprint in common with the first.
const MIN_SHARE: f64 = 0.5;
/// A footprint leaves out filters that come from joins, so the work must be alike too.
const MAX_WORK_RATIO: u32 = 4;

/// Roughly what a query's largest scan reads.
#[derive(Clone, Copy, Debug)]
pub struct Footprint {
    /// A hash of the table's name.
    pub(crate) table: u64,
    /// A bit for each column. Those of a wide table share bits.
    pub(crate) columns: u64,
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
        let mut footprint = Footprint { table: hasher.finish(), columns: 0, period: None };
        for (column, source) in &scan.columns {
            let ScanColumn::Stored(stored) = source else { continue };
            footprint.columns |= 1 << (stored.number.0 % 64);
            if footprint.period.is_none() && matches!(column.ty, Type::Date | Type::Timestamp | Type::TimestampTz) {
                let bounds = scan.filters.iter().filter_map(|filter| bounds(filter, *column));
                let bounds = bounds.reduce(|a, b| (a.0.max(b.0), a.1.min(b.1)));
                footprint.period = bounds.map(|(first, last)| Period { column: stored.number, first, last });
            }
        }
        footprint
    }

    /// About how much of this the other has too, from 0 to 1.
    fn share_in(&self, other: &Footprint) -> f64 {
        if self.table != other.table {
            return 0.0;
        }
        let of_columns =
            f64::from((self.columns & other.columns).count_ones()) / f64::from(self.columns.count_ones().max(1));
        let length = |first: i64, last: i64| (last as f64 - first as f64 + 1.0).max(0.0);
        let of_rows = match (self.period, other.period) {
            (Some(own), Some(other)) if own.column == other.column => {
                length(own.first.max(other.first), own.last.min(other.last)) / length(own.first, own.last).max(1.0)
            }
            (None, Some(_)) => 0.0,
            _ => 1.0,
        };
        of_columns * of_rows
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

impl<T> Queue<T> {
    /// Whether a query reads from the disk, and would spill beside another of its kind.
    pub(crate) fn is_memory_bound(&self, demand: &Demand) -> bool {
        demand.footprint.is_some() && demand.memory.wanted > self.pool / 4
    }

    /// Whether one of the places that all classes share is free for a long query.
    pub(crate) fn has_common_place(&self, demand: &Demand, tally: &Tally) -> bool {
        let places = if demand.footprint.is_some() { PLACES_FROM_DISK } else { PLACES };
        tally.places < places + self.places.extra() && (tally.memory_bound == 0 || !self.is_memory_bound(demand))
    }

    /// The oldest waiting query that may start as a companion of the one that has just started.
    pub(crate) fn next_companion(&self, tally: &Tally) -> Option<u64> {
        let first = self.just_started.filter(|_| tally.places < MAX_PLACES)?;
        let common = first.footprint?;
        let waiting = self.waiting.iter().map(|(place, (demand, _))| (*place, demand));
        let mut long = waiting.filter(|(_, demand)| !demand.is_probe && self.lane(demand) == Lane::Long).peekable();
        let &(oldest, oldest_demand) = long.peek()?;
        // A little spill costs less than another pass.
        let would_spill =
            |wanted: usize| wanted > self.pool / 8 && tally.wanted + wanted.min(self.pool) > self.pool * 3 / 2;
        let is_companion = |&(place, demand): &(u64, &Demand)| {
            let left_free = if place == oldest { 0 } else { oldest_demand.memory.minimum };
            !demand.is_memory_retry
                && self.is_within_concurrency(demand)
                && self.leaves_some_memory(demand, tally)
                && (self.is_memory_bound(&first) || !self.is_memory_bound(demand))
                && demand.work <= first.work.saturating_mul(MAX_WORK_RATIO)
                && !would_spill(demand.memory.wanted)
                && demand.footprint.is_some_and(|footprint| footprint.share_in(&common) >= MIN_SHARE)
                && self.has_memory(Lane::Long, left_free + demand.memory.minimum, tally)
        };
        long.find(is_companion).map(|(place, _)| place)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use executor::MemoryNeed;

    use super::*;
    use crate::tests::{demand, queue_of, started};

    fn reading(table: u64, columns: u64, first: i64, minimum: usize) -> Demand {
        let period = Some(Period { column: ColumnNumber(0), first, last: first + 99 });
        Demand { footprint: Some(Footprint { table, columns, period }), ..demand(minimum, 1000) }
    }

    #[test]
    fn those_that_would_share_start_with_the_first_though_the_places_are_full() {
        let mut queue = queue_of(&[(demand(1, 1000), "cached"); PLACES_FROM_DISK - 1]);
        let now = Instant::now();
        started(&mut queue, now);
        queue.join(reading(1, 0b11, 0, 1), "first");
        queue.join(reading(2, 0b11, 0, 1), "other table");
        queue.join(reading(1, 0b1100, 0, 1), "other columns");
        queue.join(reading(1, 0b11, 100, 1), "other days");
        let all_days = Footprint { table: 1, columns: 0b11, period: None };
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

    #[test]
    fn those_that_would_spill_run_together_only_as_a_pair_that_shares() {
        let large = |table| Demand { memory: MemoryNeed { minimum: 1, wanted: 70 }, ..reading(table, 1, 0, 1) };
        let small = reading(3, 1, 0, 1);
        let mut queue = queue_of(&[
            (large(1), "first"),
            (large(2), "other"),
            (large(1), "second"),
            (large(1), "third"),
            (small, "small"),
        ]);
        let now = Instant::now();
        assert_eq!(started(&mut queue, now), ["first", "second", "small"]);
        queue.leave(1);
        assert!(started(&mut queue, now).is_empty());
        queue.leave(3);
        assert_eq!(started(&mut queue, now), ["other"]);
    }

    #[test]
    fn from_disk_a_query_starts_early_only_if_even_its_dearest_run_was_short() {
        let second = std::time::Duration::from_secs(1);
        let large = |shape| Demand { memory: MemoryNeed { minimum: 5, wanted: 70 }, shape, ..reading(1, 1, 0, 5) };
        let mut queue = queue_of(&[]);
        for (shape, works) in [(0, [60, 60, 60]), (1, [2, 1, 2]), (2, [1, 60, 1])] {
            works.into_iter().for_each(|work| _ = queue.learn(shape, second, work * second));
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
