//! Window functions, with every kind of frame.
//!
//! Invariant: functions that tell tied rows apart, such as `row_number` or any with a ROWS frame, all share one
//! window, which is ordered by every column that the select list can see.

use crate::kind::Kind::{self, *};
use crate::scope::{Scope, list};
use crate::tables::Column;

/// Beyond this PostgreSQL is too slow with frames that it must add up anew for each row.
const ROWS_FOR_ANY_FRAME: f64 = 1000.0;

impl Scope<'_> {
    /// A select list of these kinds.
    pub fn windowed(&self, kinds: &[Kind]) -> Vec<Column> {
        let dice = self.dice;
        let mut visible = dice.several(3, || dice.pick(&self.columns));
        visible.extend(kinds.iter().filter_map(|&kind| self.without_outer().column(|other| other == kind)));
        let scope = self.with_columns(visible);
        let (partition, order) = (scope.partition(), scope.order(dice.shuffled(scope.columns.clone())));
        let strict =
            format!(" OVER ({partition} {order}{})", dice.clause(75, || self.frame("ROWS", &["1", "2", "7", "0"])));
        let output = |&kind: &Kind| {
            let call =
                dice.maybe(55, || if dice.chance(50) { scope.by_row(kind, &strict) } else { scope.by_peers(kind) });
            call.map_or_else(|| scope.operand(kind), |call| Column::computed(call, kind))
        };
        kinds.iter().map(output).collect()
    }

    fn by_row(&self, kind: Kind, over: &str) -> String {
        let (dice, value) = (self.dice, || self.value(kind));
        match (kind, dice.below(12)) {
            (Integer, 0..3) => format!("row_number(){over}"),
            (Integer, 3) => format!("ntile({}){over}", 1 + dice.below(7)),
            (_, 4) => format!("{}({}){over}", dice.pick(&["lag", "lead"]), value()),
            (_, 5) => format!("{}({}, {}, {}){over}", dice.pick(&["lag", "lead"]), value(), dice.below(4), value()),
            (_, 6) => format!("{}({}){over}", dice.pick(&["first_value", "last_value"]), value()),
            (_, 7) => format!("nth_value({}, {}){over}", value(), 1 + dice.below(3)),
            _ => self.window_aggregate(kind, over),
        }
    }

    /// A function that treats tied rows alike, over a window of its own.
    fn by_peers(&self, kind: Kind) -> String {
        let dice = self.dice;
        let keys = dice.several(2, || dice.pick(&self.columns));
        let offsets: &[&str] = match (&keys[..], keys[0].kind) {
            ([_], Integer) => &["1", "3", "0", "50"],
            ([_], Money | Float) => &["1", "0.5", "2.5"],
            ([_], Date | Timestamp | Interval) => &["interval '1 day'", "interval '36 hours'", "interval '1 month'"],
            _ => &[],
        };
        let frame = dice.clause(60, || match dice.chance(40) {
            true => self.frame("GROUPS", &["1", "2", "0"]),
            false => self.frame("RANGE", offsets),
        });
        let over = format!(" OVER ({}{})", self.partition(), dice.clause(75, || self.order(keys) + &frame));
        match (kind, dice.below(10)) {
            (Integer, 0..4) => format!("{}(){over}", dice.pick(&["rank", "dense_rank"])),
            (Float, 0..4) => format!("floor(64 * {}(){over})", dice.pick(&["percent_rank", "cume_dist"])),
            _ => self.window_aggregate(kind, &over),
        }
    }

    fn window_aggregate(&self, kind: Kind, over: &str) -> String {
        let filter = self.dice.clause(12, || format!("FILTER (WHERE {})", self.condition()));
        self.streaming_aggregate(kind, "", &(filter + over))
    }

    fn partition(&self) -> String {
        let keys = || self.dice.several(2, || self.dice.pick(&self.columns));
        self.dice.clause(65, || format!("PARTITION BY {}", list(&keys())))
    }

    pub fn order(&self, keys: Vec<Column>) -> String {
        let keys: Vec<_> = keys.iter().map(|key| format!("{}{}", key.sql, self.direction())).collect();
        format!("ORDER BY {}", keys.join(", "))
    }

    fn frame(&self, unit: &str, offsets: &[&str]) -> String {
        const BOUNDS: [&str; 5] =
            ["UNBOUNDED PRECEDING", "PRECEDING", "CURRENT ROW", "FOLLOWING", "UNBOUNDED FOLLOWING"];
        let dice = self.dice;
        let bound = |position: usize| match position % 2 {
            1 => dice.try_pick(offsets).map_or(BOUNDS[2].to_owned(), |offset| format!("{offset} {}", BOUNDS[position])),
            _ => BOUNDS[position].to_owned(),
        };
        let is_small = self.rows * self.repeats <= ROWS_FOR_ANY_FRAME;
        let start = if is_small || unit == "ROWS" { dice.below(4) } else { 0 };
        let last_end = if is_small || start == 0 { 4 } else { 3 };
        let end = dice.pick(&(start.max(1)..=last_end).collect::<Vec<_>>());
        // With EXCLUDE TIES, PostgreSQL's `first_value` and its like assume that the frame holds the current row.
        let exclusions =
            &["CURRENT ROW", "GROUP", "TIES"][..if unit == "ROWS" && (start > 2 || end < 2) { 2 } else { 3 }];
        let exclusion = || format!("EXCLUDE {}", dice.pick(exclusions));
        let exclusion = dice.clause(if is_small || start > 0 { 25 } else { 0 }, exclusion);
        format!("{unit} BETWEEN {} AND {}{exclusion}", bound(start), bound(end))
    }
}
