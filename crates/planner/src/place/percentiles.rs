//! Places the percentiles and modes of a few huge groups, whose rows would otherwise all go to a few segments.
//!
//! The rows are first grouped by their values too, which every segment shares in. Each of those finer groups then
//! stands for all of its rows, by a weight. If a percentile's values are too many for that to leave few rows, they are
//! first [coarsened](plan::physical::Coarsen).

use expr::{Aggregate, AggregateFunction, Column, Expr, SortKey};
use itertools::Itertools;
use model::{MotionId, Result, Rule, Type};
use plan::logical::Logical;
use plan::physical::{Coarsen, Operator};

use super::Planner;
use super::aggregate::Grouping;
use super::ranges::only_where;
use crate::cost;
use crate::estimate::{Profile, combinations, expected_distinct};
use crate::locus::Sites;
use crate::path::{Choices, Path};
use crate::rewrite::{Combination, combine};

/// So many finer groups fit in a partial aggregate.
const FEW_VALUES: f64 = 20e3;
/// Counting pays even for small groups if each site has so many rows for each finer group.
const MIN_ROWS_FOR_EACH_VALUE: f64 = 16.0;
/// About how many values a coarsened column has, apart from those near its percentiles.
const COARSE_VALUES: f64 = 256.0;
/// One segment selects the percentiles of so many numbers in less processor time than coarsening takes, and soon enough.
const MAX_SELECTED_ROWS: f64 = 4e6;
/// The finer groups multiply with each further expression.
const MAX_EXPRESSIONS: usize = 3;

impl Planner<'_> {
    /// The union of two groupings, if that is worth it: one by weights for the common keys, and a plain one for the rest.
    /// `rows` must be the same each time that they are read, and `planned` is what planning them gave.
    pub(super) fn group_by_common_keys(
        &mut self,
        rows: Logical,
        planned: &Path,
        grouping: &Grouping,
    ) -> Result<Option<Choices>> {
        let Grouping { keys, aggregates, input: profile, home, .. } = *grouping;
        let largest_share = keys.iter().map(|key| profile.of(&(*key).into()).largest_share()).product();
        let common = keys.iter().find_map(|key| self.common_values(&(*key).into(), profile));
        let Some((key, values)) = common.filter(|_| self.is_worth_cutting(planned, largest_share)) else {
            return Ok(None);
        };
        let is_plain = |it: &Aggregate| !it.exprs().any(|expr| expr.is_volatile() || expr.needs_coordinator());
        let suits = aggregates.iter().all(|(_, it)| is_plain(it) && (it.is_decomposable() || is_weighable(it)));
        if !suits || !self.rules().try_fire(Rule::CommonKeyGroupSplit) {
            return Ok(None);
        }
        let whole = rows.aggregate(keys.to_vec(), aggregates.to_vec());
        let split = self.split_by_common_values(&whole, key, &values, |planner, copy, is_common| {
            let Logical::Aggregate { input, keys, aggregates } = copy else {
                unreachable!("it is a copy of a grouping")
            };
            let (input, path) = planner.plan(*input)?.into_best();
            let output = input.aggregate(&keys, &aggregates);
            let input_width = input.width();
            let grouping =
                Grouping { keys: &keys, aggregates: &aggregates, input: &input, input_width, output: &output, home };
            let weighed = if is_common { planner.by_weights(&path, &grouping) } else { None };
            let paths = weighed.unwrap_or_else(|| planner.group(path, &grouping));
            Ok(Choices::new(output, paths))
        })?;
        Ok(Some(Choices { profile: Profile { rows: grouping.output.rows, ..split.profile }, ..split }))
    }

    /// The ways to group by weights, if the aggregates allow it, and some group is huge or the values are few.
    pub(super) fn by_weights(&mut self, input: &Path, grouping: &Grouping) -> Option<Vec<Path>> {
        let Grouping { keys, aggregates, .. } = *grouping;
        let (folds, ordered): (Vec<_>, Vec<_>) = aggregates.iter().cloned().partition(|(_, it)| it.is_decomposable());
        let values: Vec<Expr> = ordered.iter().map(|(_, aggregate)| value_of(aggregate)).collect::<Option<_>>()?;
        let key_profiles = keys.iter().map(|key| grouping.input.of(&(*key).into())).collect_vec();
        let largest_share: f64 = key_profiles.iter().map(|key| key.largest_share()).product();
        let value_profiles = values.iter().unique().map(|value| grouping.input.of(value)).collect_vec();
        let fine_groups = combinations(key_profiles.iter().chain(&value_profiles), grouping.input.rows);
        let has_few_values = input.locus.sites == Sites::Spread
            && fine_groups <= FEW_VALUES.min(self.rows_per_site(input) / MIN_ROWS_FOR_EACH_VALUE);
        let mut exprs = aggregates.iter().flat_map(|(_, aggregate)| aggregate.exprs());
        if !(1..=MAX_EXPRESSIONS).contains(&values.iter().unique().count())
            || !self.rules().is_enabled(Rule::WeightedPercentiles)
            || !(has_few_values || self.is_worth_cutting(input, largest_share))
            || exprs.any(|expr| expr.is_volatile() || expr.needs_coordinator())
        {
            return None;
        }
        let is_small = largest_share * input.rows < MAX_SELECTED_ROWS && self.environment.options.exaggeration == 0;
        if is_small && !has_few_values && can_be_selected(&ordered, &values) {
            return None;
        }

        let mut path = input.clone();
        let mut profile = grouping.input.clone();
        let mut fine_keys = keys.to_vec();
        let weight = self.columns.add("weight", Type::Int8);
        let Combination { mut partial, mut combining, repairs } = combine(&folds, keys.is_empty(), self.columns);
        partial.push((weight, Aggregate::count_rows()));
        // The finer groups multiply, so each expression may have only its share of them.
        let share = if has_few_values { 1.0 } else { 1.0 / value_profiles.len() as f64 };
        let few_values = FEW_VALUES.powf(share).max(COARSE_VALUES);
        for value in values.iter().unique() {
            let users = ordered.iter().zip(&values).filter(|(_, own)| *own == value).map(|(user, _)| user);
            let fractions = users.clone().map(|(_, aggregate)| ascending_fraction(aggregate)).collect();
            let column;
            (path, column) = self.counted_value(path, &mut profile, grouping, value, fractions, few_values);
            fine_keys.push(column);
            for (result, aggregate) in users {
                let args = aggregate.args.iter().cloned().chain([weight.into()]).collect();
                let order_by = vec![SortKey { expr: column.into(), ..aggregate.order_by[0] }];
                combining.push((*result, Aggregate { args, order_by, filter: None, ..aggregate.clone() }));
            }
        }
        let fine = profile.aggregate(&fine_keys, &partial);
        let counting = Grouping { keys: &fine_keys, aggregates: &partial, input: &profile, output: &fine, ..*grouping };
        // The finer groups are completed on all segments, since there may be many more of them than estimated.
        let counted = self.group(path, &counting).into_iter().next()?.made_by(Rule::WeightedPercentiles);
        let weighing = Grouping { aggregates: &combining, input: &fine, input_width: fine.width(), ..*grouping };
        Some(self.group(counted, &weighing).into_iter().map(|path| self.extend(path, &repairs)).collect())
    }

    /// Adds a column to count the rows by: the value, or a coarser one if only these `fractions` of it are wanted.
    fn counted_value(
        &mut self,
        input: Path,
        profile: &mut Profile,
        grouping: &Grouping,
        value: &Expr,
        fractions: Option<Vec<f64>>,
        few_values: f64,
    ) -> (Path, Column) {
        let column = self.columns.add("value", value.ty());
        let partition_by = grouping.keys.iter().map(|key| Expr::from(*key)).collect_vec();
        // Coarsening does little for small groups, so only those that are about as large as the largest count.
        let largest_share: f64 = partition_by.iter().map(|key| profile.of(key).largest_share()).product();
        let fine_groups = expected_distinct(profile.of(value).distinct / largest_share, profile.rows);
        let are_many = fine_groups > few_values || self.is_forced();
        let Some(fractions) = fractions.filter(|_| are_many && self.rules().is_enabled(Rule::PercentileCoarsening))
        else {
            let computed = [(column, value.clone())];
            profile.columns.extend(profile.project(&computed).columns);
            return (self.extend(input, &computed), column);
        };
        profile.add_ordinal(column, COARSE_VALUES);
        // The value is computed once, and not at each pass.
        let exact = self.columns.add_like(column);
        let input = self.extend(input, &[(exact, value.clone())]);
        let ranges =
            self.ranges(partition_by, vec![SortKey { expr: exact.into(), descending: false, nulls_first: false }]);
        let coarsen = Coarsen { ranges, coarse: column, fractions, count_exchange: MotionId::default() };
        let volume = self.volume(&input, grouping.input_width);
        let rows = input.rows;
        let coarsened = input.then(Operator::Coarsen(coarsen), rows, cost::keep(volume) + 2.0 * cost::scatter(volume));
        (coarsened.made_by(Rule::PercentileCoarsening), column)
    }
}

/// Whether they are all percentiles of one number, which a segment finds without sorting.
fn can_be_selected(aggregates: &[(Column, Aggregate)], values: &[Expr]) -> bool {
    values.iter().all_equal() && aggregates.iter().all(|(_, aggregate)| aggregate.selectable_fraction().is_some())
}

/// Whether it is a mode, or a percentile of a constant fraction.
pub(super) fn is_weighable(aggregate: &Aggregate) -> bool {
    aggregate.function == AggregateFunction::Mode || ascending_fraction(aggregate).is_some()
}

/// What a mode, or a percentile of a constant fraction, is taken of. It is NULL for the rows that a FILTER refuses.
fn value_of(aggregate: &Aggregate) -> Option<Expr> {
    if !is_weighable(aggregate) {
        return None;
    }
    Some(only_where(aggregate.filter.as_ref(), aggregate.order_by[0].expr.clone()))
}

/// About what share of the values are less than a percentile's, if its fraction is a valid constant.
fn ascending_fraction(aggregate: &Aggregate) -> Option<f64> {
    let fraction = aggregate.constant_fraction()?;
    Some(if aggregate.order_by[0].descending { 1.0 - fraction } else { fraction })
}
