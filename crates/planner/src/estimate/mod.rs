//! How many rows each step yields, and what their columns look like.
//!
//! A [`Profile`] starts from a table's statistics and is carried up the plan, so that ranges and frequent values
//! are still known on intermediate results. Columns are taken to be independent, except that columns of one table
//! cannot together have more values than that table has rows.
//!
//! Invariant: no answer depends on anything here.

mod selectivity;
mod skew;

use std::collections::BTreeMap;
use std::rc::Rc;

use expr::{Aggregate, AggregateFunction, Column, ColumnId, Expr, Meaning};
use itertools::Itertools;
use model::statistics::ColumnStatistics;
use model::vocabulary::MAX_WORDS;
use model::{Interval, Layout, Type, Value};

use crate::scalar::widened_column;

/// How many of two columns' frequent values are compared to estimate their join.
const COMPARED_VALUES: usize = 8;
/// A key's value is still called frequent after a grouping if it may be in this share of the groups.
const MIN_GROUPED_SHARE: f64 = 0.01;
/// A column is taken to be unique if it has a value for this share of its rows, since those are counted only roughly.
pub const UNIQUE_SHARE: f64 = 0.9;

#[derive(Clone, Debug)]
pub struct Profile {
    pub rows: f64,
    pub columns: BTreeMap<ColumnId, ColumnProfile>,
}

#[derive(Clone, Debug)]
pub struct ColumnProfile {
    pub distinct: f64,
    /// How many values the distinct ones come from. Only a predicate on this very column makes it smaller, so
    /// `distinct / domain` is the share of a foreign key's rows that still find a match.
    pub domain: f64,
    pub null_fraction: f64,
    /// The least and greatest value, as [`position`]s.
    pub range: Option<(f64, f64)>,
    pub width: f64,
    pub frequent: Rc<[(Value, f64)]>,
    pub clustering: f64,
    /// Whether its values come straight from a scan, which a run-time filter could reach.
    pub is_scanned: bool,
    /// Whether `distinct` is only the most values that an expression could have.
    pub is_computed: bool,
    pub origin: Origin,
}

/// The table, or other source of rows, that a column came from.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    /// One of its columns, which stands for it.
    pub id: ColumnId,
    pub stored_rows: f64,
    /// Those of its rows that are left.
    pub rows: f64,
}

impl Origin {
    pub fn new(id: ColumnId, rows: f64) -> Self {
        Self { id, stored_rows: rows, rows }
    }
}

impl ColumnProfile {
    /// A column of which nothing is known: its values are taken to differ.
    pub fn unknown(ty: Type, origin: Origin) -> Self {
        let distinct = if ty == Type::Bool { origin.rows.min(2.0) } else { origin.rows };
        Self {
            distinct,
            domain: distinct,
            null_fraction: 0.0,
            range: None,
            width: default_width(ty),
            frequent: Rc::new([]),
            clustering: 0.0,
            is_scanned: false,
            is_computed: false,
            origin,
        }
    }

    pub fn stored(statistics: &ColumnStatistics, ty: Type, origin: Origin) -> Self {
        let distinct = statistics.distinct.min(origin.rows).max(1.0);
        // In a sample of evenly spread values, some are commonest by chance.
        let listed: f64 = statistics.frequent.iter().map(|(_, share)| share).sum();
        let is_complete =
            statistics.frequent.len() as f64 >= 0.9 * distinct || listed + statistics.null_fraction >= 0.9;
        let frequent = statistics.frequent.iter().filter(|(_, share)| is_complete || *share > 2.0 / distinct);
        Self {
            distinct,
            domain: distinct,
            null_fraction: statistics.null_fraction,
            range: position(&statistics.min, ty).zip(position(&statistics.max, ty)),
            width: ty.layout().usual_width().map_or_else(|| held_width(statistics), |width| width as f64),
            frequent: frequent.cloned().collect(),
            clustering: statistics.clustering,
            is_scanned: true,
            is_computed: false,
            origin,
        }
    }

    /// How many values two columns that are equated take theirs from.
    ///
    /// That is the larger domain, with one exception. A dimension often has far more keys than its facts use, as a
    /// calendar of two centuries has. A query that picks out a few of them surely picks some that are in use.
    pub fn joint_domain(&self, other: &ColumnProfile) -> f64 {
        let (smaller, larger) = if self.domain < other.domain { (self, other) } else { (other, self) };
        if larger.distinct < smaller.domain { smaller.domain } else { larger.domain }
    }

    /// The fraction of the pairs of this column's rows and `other`'s in which both have the same one of their commonest values.
    pub fn frequent_matches(&self, other: &ColumnProfile) -> f64 {
        let pairs =
            self.frequent.iter().take(COMPARED_VALUES).cartesian_product(other.frequent.iter().take(COMPARED_VALUES));
        pairs.filter(|(own, theirs)| own.0 == theirs.0).map(|(own, theirs)| own.1 * theirs.1).sum()
    }

    /// Makes this fraction of the rows NULL, as an outer join does. Every value's share shrinks to make room.
    pub fn extend_with_nulls(&mut self, fraction: f64) {
        self.null_fraction = fraction + self.null_fraction * (1.0 - fraction);
        self.frequent = self.frequent.iter().map(|(value, share)| (value.clone(), share * (1.0 - fraction))).collect();
    }

    /// The values, NULL among them, that each hold more than this fraction of the rows.
    pub fn values_above(&self, fraction: f64) -> impl Iterator<Item = (&Value, f64)> {
        let frequent = self.frequent.iter().map(|(value, share)| (value, *share));
        frequent.chain([(&Value::Null, self.null_fraction)]).filter(move |(_, share)| *share > fraction)
    }

    /// How many values of an integer layout lie in the range, if it is known.
    pub fn span(&self, ty: Type) -> Option<f64> {
        self.range.filter(|_| step(ty) > 0.0).map(|(least, greatest)| (greatest - least) / step(ty) + 1.0)
    }

    /// How many words of a bitmap over this integer's range its values fall in.
    fn bitmap_words(&self) -> Option<f64> {
        let (low, high) = self.range?;
        let all = (high - low) / 64.0 + 1.0;
        let scattered = expected_distinct(all, self.distinct);
        // What a filter leaves of a clustered column is likely to be one stretch of it.
        let together = (all * self.distinct / self.domain).min(scattered);
        Some(scattered + (together - scattered) * self.clustering)
    }

    /// The fraction of the rows that the commonest value holds.
    pub fn largest_share(&self) -> f64 {
        self.values_above(0.0).map(|(_, share)| share).fold(1.0 / self.distinct, f64::max)
    }
}

impl Profile {
    pub fn unknown(columns: &[Column], rows: f64) -> Self {
        let mut profile = Self { rows: rows.max(1.0), columns: BTreeMap::new() };
        profile.add_unknown(columns.iter().copied());
        profile
    }

    pub fn add_unknown(&mut self, columns: impl IntoIterator<Item = Column>) {
        for column in columns {
            self.columns.insert(column.id, ColumnProfile::unknown(column.ty, Origin::new(column.id, self.rows)));
        }
    }

    /// The profile of a grouping of these rows.
    pub fn aggregate(&self, keys: &[Column], aggregates: &[(Column, Aggregate)]) -> Profile {
        let mut groups = self.group(keys);
        aggregates.iter().for_each(|(column, aggregate)| groups.add_aggregate(*column, aggregate, self));
        groups
    }

    /// Adds a column whose values might all differ, or might be few.
    pub fn add_computed(&mut self, column: Column) {
        let unknown = ColumnProfile::unknown(column.ty, Origin::new(column.id, self.rows));
        self.columns.insert(column.id, ColumnProfile { is_computed: true, ..unknown });
    }

    /// Adds the result of an aggregate over `input` to the profile of its groups.
    pub fn add_aggregate(&mut self, column: Column, aggregate: &Aggregate, input: &Profile) {
        let mut result = ColumnProfile::unknown(column.ty, Origin::new(column.id, self.rows));
        let chosen_from = match (aggregate.function, aggregate.args.first()) {
            (AggregateFunction::Min | AggregateFunction::Max | AggregateFunction::AnyValue, Some(argument)) => {
                let argument = input.of(argument);
                result.width = argument.width;
                // Of many values, the least or greatest is not spread over the range as they are.
                result.range = argument.range.filter(|_| input.rows < 10.0 * self.rows);
                argument.domain
            }
            // Different counts that add up to n number at most about the square root of 2n.
            (AggregateFunction::Count, _) => (2.0 * input.rows).sqrt().min(10.0 * input.rows / self.rows),
            _ => self.rows,
        };
        (result.distinct, result.domain) = (chosen_from.min(self.rows).max(1.0), chosen_from.max(1.0));
        self.columns.insert(column.id, ColumnProfile { is_computed: true, ..result });
    }

    /// Adds a column whose values are the integers from 1 to `count`.
    pub fn add_ordinal(&mut self, column: Column, count: f64) {
        let unknown = ColumnProfile::unknown(column.ty, Origin::new(column.id, self.rows));
        self.columns
            .insert(column.id, ColumnProfile { distinct: count, domain: count, range: Some((1.0, count)), ..unknown });
    }

    pub fn width(&self) -> f64 {
        self.columns.values().map(|column| column.width).sum()
    }

    pub fn width_of(&self, columns: impl IntoIterator<Item = ColumnId>) -> f64 {
        columns.into_iter().filter_map(|id| self.columns.get(&id)).map(|column| column.width).sum()
    }

    pub fn of(&self, expr: &Expr) -> ColumnProfile {
        if let Some(known) = widened_column(expr).and_then(|column| self.columns.get(&column.id)) {
            return known.clone();
        }
        if let Expr::Cast { input, to, .. } = expr {
            let input = self.of(input);
            // A coarser type, such as a timestamp's date, has only so many values in the range.
            let most = input.range.map_or(f64::MAX, |(low, high)| (high - low) / step(*to) + 1.0);
            let distinct = input.distinct.min(most);
            let domain = input.domain.min(most);
            return ColumnProfile { distinct, domain, frequent: Rc::new([]), width: default_width(*to), ..input };
        }
        let inputs: Vec<&ColumnProfile> = expr.columns().iter().filter_map(|id| self.columns.get(id)).collect();
        let origin = match inputs.as_slice() {
            [first, rest @ ..] if rest.iter().all(|other| other.origin.id == first.origin.id) => first.origin,
            _ => Origin::new(ColumnId(u32::MAX), self.rows),
        };
        let mut profile = ColumnProfile { is_computed: true, ..ColumnProfile::unknown(expr.ty(), origin) };
        if !expr.is_volatile() {
            let cap = self.max_values(expr).unwrap_or(f64::MAX).min(profile.distinct).max(1.0);
            profile.distinct = inputs.iter().map(|input| input.distinct).product::<f64>().min(cap);
            profile.domain = inputs.iter().map(|input| input.domain).product::<f64>().min(cap);
        }
        match expr {
            Expr::Literal(Value::Null, _) => profile.null_fraction = 1.0,
            Expr::Literal(value, ty) => {
                profile.range = position(value, *ty).map(|only| (only, only));
                profile.frequent = Rc::new([(value.clone(), 1.0)]);
            }
            Expr::Call { args, .. } if expr.is_operator() && expr.meaning() == Some(Meaning::Remainder) => {
                if let [_, Expr::Literal(Value::Int(modulus @ 1..), ty)] = args.as_slice() {
                    profile.range = position(&Value::Int(modulus - 1), *ty).map(|high| (0.0, high));
                }
            }
            _ => {}
        }
        profile
    }

    /// A bound on the number of an expression's values that follows from its form.
    fn max_values(&self, expr: &Expr) -> Option<f64> {
        match expr {
            Expr::Case { branches, otherwise } => {
                Some(branches.iter().map(|(_, then)| then).chain([&**otherwise]).map(|arm| self.of(arm).distinct).sum())
            }
            // Its arguments usually stand for the same thing, as the two keys of a full join do.
            Expr::Coalesce(args) => args.iter().map(|arg| self.of(arg).domain).reduce(f64::max),
            Expr::Call { args, ty, .. } => match (expr.meaning()?, args.as_slice()) {
                (Meaning::Remainder, [_, Expr::Literal(Value::Int(modulus), _)]) if ty.is_integer() => {
                    Some(modulus.abs() as f64)
                }
                (Meaning::IntegerQuotient, [dividend, Expr::Literal(Value::Int(divisor), _)]) => {
                    Some(self.of(dividend).distinct / (divisor.abs() as f64).max(1.0) + 1.0)
                }
                (Meaning::BitmapWord, [integer]) => self.of(integer).bitmap_words(),
                (Meaning::PeriodStart | Meaning::OtherTruncation, [Expr::Literal(Value::Text(unit), _), time, ..]) => {
                    Some(self.periods_in(time, unit)?.0)
                }
                (Meaning::CalendarField | Meaning::DurationField, [Expr::Literal(Value::Text(unit), _), time]) => {
                    self.periods_in(time, unit).map(|(periods, cycle)| periods.min(cycle))
                }
                _ => None,
            },
            _ => None,
        }
    }

    /// How many periods of a unit a time spans, and after how many of them the field of that unit repeats.
    fn periods_in(&self, time: &Expr, unit: &str) -> Option<(f64, f64)> {
        let (days, cycle) = match unit.to_lowercase().as_str() {
            "year" | "isoyear" => (365.0, f64::MAX),
            "quarter" => (91.0, 4.0),
            "month" => (30.0, 12.0),
            "week" => (7.0, 53.0),
            "day" => (1.0, 31.0),
            "dow" | "isodow" => (1.0, 7.0),
            "hour" => (1.0 / 24.0, 24.0),
            _ => return None,
        };
        let span = self.of(time).range.map_or(3650.0, |(low, high)| high - low);
        Some((span / days + 1.0, cycle))
    }

    pub fn project(&self, exprs: &[(Column, Expr)]) -> Profile {
        Profile {
            rows: self.rows,
            columns: exprs.iter().map(|(column, expr)| (column.id, self.of_key(expr))).collect(),
        }
    }

    /// Changes the number of rows without regard to their values.
    pub fn resize(&mut self, rows: f64) {
        let rows = rows.max(1.0);
        for column in self.columns.values_mut() {
            column.distinct = surviving(column.distinct, self.rows, rows);
            column.origin.rows = surviving(column.origin.rows, self.rows, rows);
        }
        self.rows = rows;
    }

    /// Keeps only a range of a table's key, with the same stretch of each column that rises with it. Returns the share of
    /// the table's rows that are left. If a filter has already picked fewer rows than that, they are taken to lie within it.
    pub fn narrow_table(&mut self, key: ColumnId, used: (f64, f64)) -> f64 {
        let ColumnProfile { range: Some((low, high)), origin, clustering, .. } = self.columns[&key] else { return 1.0 };
        let [start, end] = [used.0, used.1].map(|bound| (bound - low) / (high - low));
        let share = end - start;
        let kept = if origin.rows <= share * origin.stored_rows { 1.0 } else { share };
        for (id, column) in self.columns.iter_mut().filter(|(_, column)| column.origin.id == origin.id) {
            let slice = if *id == key { share } else { (share + 2.0 - clustering - column.clustering).min(1.0) };
            if let Some((low, high)) = column.range.filter(|_| slice <= 2.0 * share) {
                column.range = Some((low + start * (high - low), low + (start + slice).min(1.0) * (high - low)));
            }
            column.origin.rows = (origin.rows * kept).max(1.0);
            column.origin.stored_rows = (origin.stored_rows * share).max(1.0);
            column.domain = (column.domain * slice).min(column.origin.stored_rows).max(1.0);
            column.distinct = surviving(column.distinct, origin.rows, column.origin.rows).min(column.domain);
        }
        kept
    }

    /// Replaces the estimate of the number of rows. If it was too low, so were the numbers of values that it limited.
    pub fn correct(&mut self, rows: f64) {
        let growth = (rows / self.rows).max(1.0);
        for column in self.columns.values_mut() {
            column.distinct = (column.distinct * growth).min(column.domain).max(column.distinct);
            column.origin.rows = (column.origin.rows * growth).min(column.origin.stored_rows).max(column.origin.rows);
        }
        self.resize(rows);
    }

    /// The result of grouping by these keys, without the aggregates.
    pub fn group(&self, keys: &[Column]) -> Profile {
        let mut columns: BTreeMap<_, _> = keys.iter().map(|key| (key.id, self.of(&(*key).into()))).collect();
        let rows = combinations(columns.values(), self.rows);
        let ungrouped = columns.clone();
        for (id, column) in &mut columns {
            // However common a value was, it is now in no more rows than the other keys have combinations.
            let others = ungrouped.iter().filter(|(other, _)| *other != id).map(|(_, other)| other);
            let has_common_value = column.null_fraction > 0.0 || !column.frequent.is_empty();
            let most = if has_common_value { (combinations(others, self.rows) / rows).min(1.0) } else { 0.0 };
            column.null_fraction = column.null_fraction.min(most);
            let frequent = column.frequent.iter().map(|(value, share)| (value.clone(), share.min(most)));
            column.frequent =
                frequent.filter(|(_, share)| *share > MIN_GROUPED_SHARE.max(2.0 / column.distinct)).collect();
            column.distinct = column.distinct.min(rows);
            column.origin.rows = column.origin.rows.min(rows);
        }
        Profile { rows, columns }
    }
}

/// How many combinations of these columns' values are found in so many rows.
pub fn combinations<'a>(columns: impl IntoIterator<Item = &'a ColumnProfile>, rows: f64) -> f64 {
    let mut origins: Vec<(Origin, f64)> = Vec::new();
    let mut largest: f64 = 1.0;
    for column in columns {
        largest = largest.max(column.distinct);
        match origins.iter_mut().find(|(origin, _)| origin.id == column.origin.id) {
            Some((_, values)) => *values *= column.distinct,
            None => origins.push((column.origin, column.distinct)),
        }
    }
    let possible: f64 = origins.iter().map(|(origin, values)| values.min(origin.rows)).product();
    expected_distinct(possible, rows).max(largest).min(rows).max(1.0)
}

/// How many of so many equally likely values turn up in so many samples.
pub fn expected_distinct(values: f64, samples: f64) -> f64 {
    let values = values.min(1e30);
    -values * (-samples / values).exp_m1()
}

/// How many of a column's values are left when its rows are thinned at random.
pub fn surviving(distinct: f64, rows_before: f64, rows_after: f64) -> f64 {
    if rows_after >= rows_before {
        return distinct;
    }
    let all_lost = (1.0 - rows_after / rows_before).powf((rows_before / distinct).max(1.0));
    (distinct * (1.0 - all_lost)).max(1.0)
}

/// Where a value lies on a line that casts do not disturb: numbers at their value, and times in days.
pub fn position(value: &Value, ty: Type) -> Option<f64> {
    match value {
        Value::Int(units) => Some(*units as f64 * step(ty)),
        Value::Float(number) => number.is_finite().then_some(*number),
        Value::Numeric(number) => Some(number.estimate()),
        Value::Interval(interval) => Some(interval.comparable() as f64 / Interval::MICROS_PER_DAY as f64),
        _ => None,
    }
}

/// The distance between the [`position`]s of neighbouring values.
fn step(ty: Type) -> f64 {
    match ty {
        Type::Int2 | Type::Int4 | Type::Int8 | Type::Date => 1.0,
        Type::Decimal { scale, .. } => 0.1f64.powi(scale.into()),
        Type::Time | Type::Timestamp | Type::TimestampTz => 1.0 / Interval::MICROS_PER_DAY as f64,
        _ => 0.0,
    }
}

/// Text with few values is held and moved as numbers.
fn held_width(statistics: &ColumnStatistics) -> f64 {
    let is_coded = statistics.distinct <= MAX_WORDS as f64 / 2.0 && statistics.width <= 32.0;
    statistics.width.clamp(1.0, if is_coded { 4.0 } else { f64::MAX })
}

pub fn default_width(ty: Type) -> f64 {
    match ty.layout() {
        Layout::Bool => 1.0,
        layout => layout.usual_width().unwrap_or(20) as f64,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frequent_values_that_hold_nearly_all_rows_are_kept_even_if_some_rare_ones_are_missing() {
        let frequent = (1..=6).map(|value| (Value::Int(value), 0.1665)).collect();
        let statistics = ColumnStatistics {
            null_fraction: 0.0,
            distinct: 7.0,
            min: Value::Int(1),
            max: Value::Int(7),
            width: 4.0,
            frequent,
            clustering: 0.0,
        };
        let profile = ColumnProfile::stored(&statistics, Type::Int4, Origin::new(ColumnId(0), 1e6));
        assert_eq!(profile.frequent.len(), 6);
    }
}
