//! Places groupings.
//!
//! A group must be whole on one site. Where it is not, each site first combines the rows that it has, if that
//! makes them fewer, and the rest meet through a motion: gathered if they are few, redistributed if not. In a
//! large cluster a gather passes through the hubs, which combine the rows once more.

use expr::{Aggregate, Column, Expr, Hazard, equal_means_same};
use itertools::Itertools;
use model::{Result, Rule};
use plan::logical::Logical;
use plan::physical::{Gang, HotKeys, Operator};

use super::percentiles::is_weighable;
use super::{Joined, PendingAggregate, Planner};
use crate::cost::{self, Volume};
use crate::estimate::{ColumnProfile, Profile, combinations, expected_distinct};
use crate::locus::{MAX_KEYS, Sites, Term};
use crate::path::{Choices, Path};
use crate::rewrite::{
    Combination, bitmap_word, combine, expand_postponed, is_cheap_to_repeat, is_postponed, may_be_single_stage,
};
use crate::scalar::{columns_of, ids};

/// With fewer rows than this on a site, a partial stage costs next to nothing, and insures against a low estimate.
const ALWAYS_PARTIAL_ROWS: f64 = 10_000.0;

/// A single stage with DISTINCT aggregates has to sort a group that is much larger than this.
const MAX_SINGLE_STAGE_GROUP_ROWS: f64 = 100_000.0;

/// Bitmaps are worth their wider rows if there are this many distinct values in all groups, and that many for each word.
const MIN_BITMAP_VALUES: f64 = 4096.0;
const MIN_VALUES_IN_A_WORD: f64 = 3.0;
/// A word's row takes over twice the bytes of a value's. Among relays it must repay that with one segment's own values.
const MIN_LOCAL_VALUES_IN_A_WORD: f64 = 2.0;

/// A partial aggregate on one site.
#[derive(Clone, Copy)]
pub struct LocalGroups {
    pub output: Volume,
    /// The groups that it holds at one time.
    pub table: Volume,
}

pub(super) struct Grouping<'a> {
    pub keys: &'a [Column],
    pub aggregates: &'a [(Column, Aggregate)],
    pub input: &'a Profile,
    pub input_width: f64,
    pub output: &'a Profile,
    pub home: Sites,
}

impl Planner<'_> {
    pub(super) fn aggregate(
        &mut self,
        input: Logical,
        keys: Vec<Column>,
        aggregates: Vec<(Column, Aggregate)>,
        home: Sites,
    ) -> Result<Choices> {
        let first_groups = self.first_groups.take();
        let has_ordered_sets = aggregates.iter().any(|(_, aggregate)| is_weighable(aggregate));
        let mut wanted = columns_of(aggregates.iter().flat_map(|(_, aggregate)| aggregate.exprs()));
        wanted.extend(ids(&keys));
        let may_be_early = self.rules().is_enabled(Rule::EagerAggregation)
            && aggregates.iter().all(|(_, aggregate)| aggregate.is_decomposable() && !needs_coordinator(aggregate));
        let early = may_be_early.then(|| combine(&aggregates, keys.is_empty(), self.columns));
        let early_aggregation =
            early.as_ref().map(|early| PendingAggregate { keys: &keys, aggregates: &early.partial });
        let postponed = is_postponed(&keys, &aggregates, self.rules()).then(|| input.clone());
        let repeatable = (has_ordered_sets && is_cheap_to_repeat(&input)).then(|| input.clone());
        let earlier_definitions = self.definitions.len();
        let Joined { plain: Choices { profile: input, paths }, aggregated } =
            (self.search_joins)(self, input, &wanted, early_aggregation)?;

        if let Some(joins) = &postponed
            && let Some(described) = self.with_descriptions_last(joins, &keys, &aggregates, &input)?
        {
            self.definitions.truncate(earlier_definitions);
            return self.plan_towards(described, home);
        }

        let output = input.aggregate(&keys, &aggregates);
        let input_width = input.width_of(wanted);
        let grouping =
            Grouping { keys: &keys, aggregates: &aggregates, input: &input, input_width, output: &output, home };
        if let Some(input) = postponed
            && !(self.suits_single_stage(&paths[0], &grouping) && self.rules().try_fire(Rule::SingleStageDistinct))
        {
            let dense = aggregates.iter().filter(|(_, aggregate)| self.suits_bitmaps(aggregate, &paths[0], &grouping));
            let dense = dense.map(|(result, _)| result.id).collect_vec();
            self.definitions.truncate(earlier_definitions);
            self.interesting_keys.add(&keys);
            let rules = self.rules();
            let spellings = expand_postponed(input, keys, aggregates, &dense, self.columns, rules);
            return self.plan_cheapest(spellings, home);
        }
        if let (Some(rows), None) = (repeatable, &first_groups)
            && let Some(split) = self.group_by_common_keys(rows, &paths[0], &grouping)?
        {
            return Ok(split);
        }
        let paths = match &first_groups {
            Some(first) => paths.into_iter().map(|path| self.keep_first_groups(path, first, input_width)).collect(),
            None => paths,
        };
        let mut candidates = paths
            .into_iter()
            .flat_map(|path| self.by_weights(&path, &grouping).unwrap_or_else(|| self.group(path, &grouping)))
            .collect_vec();
        if let Some(Combination { combining, repairs, .. }) = &early {
            let grouping = Grouping { aggregates: combining, input_width: output.width(), ..grouping };
            let grouped = aggregated.into_iter().flat_map(|path| self.group(path, &grouping)).collect_vec();
            candidates.extend(grouped.into_iter().map(|path| self.extend(path, repairs)));
        }
        Ok(Choices::new(output, candidates))
    }

    /// Whether DISTINCT aggregates are better computed from the rows themselves than by grouping twice. They are if the
    /// groups are small, and grouping by each argument too would not make the rows much fewer before they move.
    fn suits_single_stage(&self, input: &Path, grouping: &Grouping) -> bool {
        let Grouping { keys, aggregates, .. } = *grouping;
        if !may_be_single_stage(keys, aggregates, self.rules()) {
            return false;
        }
        if self.is_forced() {
            return true;
        }
        let local_rows = self.rows_per_site(input);
        let arguments = aggregates.iter().filter(|(_, call)| call.distinct).flat_map(|(_, call)| &call.args);
        let moves_every_row = aggregates.iter().any(|(_, call)| call.selectable_fraction().is_some());
        let finer_groups = |argument: &Expr| {
            let argument = grouping.input.of(argument);
            let columns = keys.iter().map(|key| &grouping.input.columns[&key.id]).chain([&argument]);
            expected_distinct(combinations(columns, grouping.input.rows), local_rows)
        };
        // What is cut out of a text, such as the domain of an address, may well have only a few values.
        let is_guessed = |key: &Column| key.ty.is_string() && grouping.input.columns[&key.id].is_computed;
        local_rows > ALWAYS_PARTIAL_ROWS
            && self.spreads_evenly(&keys.iter().copied().filter(|key| !is_guessed(key)).collect_vec(), grouping.input)
            && grouping.input.rows <= MAX_SINGLE_STAGE_GROUP_ROWS * grouping.output.rows
            && widest(keys, grouping.output).is_some_and(|key| key.clustering < 0.5)
            && (moves_every_row || arguments.unique().map(finer_groups).sum::<f64>() >= local_rows / 2.0)
    }

    /// Whether an aggregate is a DISTINCT count whose values, in each group, mostly share a bitmap's words with others.
    /// Values that already lie together are better counted where they are.
    fn suits_bitmaps(&self, aggregate: &Aggregate, input: &Path, grouping: &Grouping) -> bool {
        let Some(word) = bitmap_word(aggregate).filter(|_| self.rules().is_enabled(Rule::BitmapDistinctCount)) else {
            return false;
        };
        if self.environment.options.exaggeration != 0 {
            return true;
        }
        let value = &aggregate.args[0];
        let groups_with = |key: &Expr| {
            let key = grouping.input.of(key);
            let keys = grouping.keys.iter().map(|key| &grouping.input.columns[&key.id]);
            combinations(keys.chain([&key]), grouping.input.rows)
        };
        let terms = grouping.keys.iter().map(|key| key.id.into()).chain(self.terms.find(value)).collect_vec();
        let values = groups_with(value);
        let words = groups_with(&word);
        let local = |groups: f64| expected_distinct(groups, self.rows_per_site(input));
        values >= MIN_BITMAP_VALUES
            && values >= MIN_VALUES_IN_A_WORD * words
            && (!self.cluster.grid.has_relays() || local(values) >= MIN_LOCAL_VALUES_IN_A_WORD * local(words))
            && !input.locus.keeps_together(&terms)
    }

    /// Whether hashing on these columns together gives every segment about the same number of rows.
    fn spreads_evenly(&self, keys: &[Column], profile: &Profile) -> bool {
        let keys = keys.iter().map(|key| profile.of(&(*key).into())).collect_vec();
        let largest_share = keys.iter().map(ColumnProfile::largest_share).product();
        self.cluster.is_even(combinations(&keys, profile.rows), largest_share)
    }

    pub(super) fn group(&mut self, mut input: Path, grouping: &Grouping) -> Vec<Path> {
        let Grouping { keys, aggregates, input_width, output, .. } = *grouping;
        let same_on_every_copy = aggregates.iter().all(|(_, aggregate)| !aggregate.risks(&[Hazard::Variation]))
            && keys.iter().all(|key| equal_means_same(key.ty));
        if !same_on_every_copy {
            input = self.pin(input);
        }
        if aggregates.iter().any(|(_, aggregate)| needs_coordinator(aggregate)) {
            input = self.gather(input, Sites::Coordinator, input_width);
        }
        let terms: Vec<Term> = keys.iter().map(|key| key.id.into()).collect();
        let is_forced = self.environment.options.force_motions && input.locus.sites == Sites::Spread;
        if input.locus.keeps_together(&terms) && !is_forced {
            return vec![self.whole_groups(input, grouping, aggregates, input_width)];
        }

        let local_rows = self.rows_per_site(&input);
        let local_groups = self.local_groups(&input, keys, output);
        let is_decomposable = aggregates.iter().all(|(_, aggregate)| aggregate.is_decomposable());
        let is_worth_it = self.may_repeat(keys, grouping.input, input.rows) || local_rows <= ALWAYS_PARTIAL_ROWS;
        if !is_decomposable || !is_worth_it || !self.rules().is_enabled(Rule::PartialAggregation) {
            let (input, rest) = self.without_repeats(input, grouping);
            let moved = self.bring_together(input, grouping, grouping.input, self.cluster.worker, input_width);
            let grouped = moved.into_iter().map(|path| self.whole_groups(path, grouping, &rest.combining, input_width));
            return grouped.map(|path| self.extend(path, &rest.repairs)).collect();
        }
        // Each site gives a row even for no input, so a count is never combined from nothing.
        let Combination { partial, combining, .. } = combine(aggregates, false, self.columns);
        let partial = self
            .partial_groups(input, keys.to_vec(), partial, input_width, local_groups)
            .made_by(Rule::PartialAggregation);
        let mut ways = Vec::new();
        for moved in self.bring_together(partial.clone(), grouping, output, grouping.home, output.width()) {
            let is_relayed = self.cluster.grid.has_relays() && partial.locus.sites == Sites::Spread;
            ways.push(
                if is_relayed && moved.locus.sites.is_single() && self.rules().is_enabled(Rule::RelayAggregation) {
                    self.combine_at_hubs(partial.clone(), grouping, &combining).made_by(Rule::RelayAggregation)
                } else {
                    self.whole_groups(moved, grouping, &combining, output.width())
                },
            );
        }
        ways
    }

    /// Whether a partial stage might reduce so many rows by these keys.
    ///
    /// Skew, correlation and misjudged filters all make groups fewer than estimated. A partial stage sees that for itself,
    /// and lets the rows pass if it does not reduce them. So it is left out only for a key that is nearly unique where it
    /// is stored, has no common value, and is not repeated by joins.
    fn may_repeat(&self, keys: &[Column], profile: &Profile, rows: f64) -> bool {
        let is_nearly_unique = |key: &Column| {
            let key = &profile.columns[&key.id];
            !key.is_computed
                && 2.0 * key.distinct >= rows
                && 2.0 * key.domain >= key.origin.stored_rows
                && key.largest_share() < self.cluster.hot_fraction()
        };
        !keys.iter().any(is_nearly_unique)
    }

    /// Has each site combine the rows that its DISTINCT aggregates cannot tell apart, if the others are decomposable.
    /// Also returns what is left to compute.
    fn without_repeats(&mut self, input: Path, grouping: &Grouping) -> (Path, Combination) {
        let Grouping { keys, aggregates, input_width, .. } = *grouping;
        let (folds, distinct): (Vec<_>, Vec<_>) = aggregates.iter().cloned().partition(|(_, it)| it.is_decomposable());
        let read = &columns_of(distinct.iter().flat_map(|(_, call)| call.exprs())) | &ids(keys);
        let columns = input.columns.iter().copied().filter(|column| read.contains(&column.id)).unique().collect_vec();
        // Partial results are wider than their arguments, so with those the estimate must leave room for a gain.
        let may_gain = || {
            let groups = self.local_groups(&input, &columns, &grouping.input.group(&columns)).output.rows;
            let is_guess = |column: &Column| grouping.input.of(&(*column).into()).is_computed;
            2.0 * groups <= self.rows_per_site(&input) || columns.iter().any(is_guess) || self.is_forced()
        };
        let suits = !distinct.is_empty()
            && distinct.iter().all(|(_, call)| call.distinct)
            && !aggregates.iter().flat_map(|(_, call)| call.exprs()).any(Expr::is_volatile)
            && !columns.is_empty()
            && columns.iter().all(|column| equal_means_same(column.ty))
            && self.may_repeat(&columns, grouping.input, input.rows)
            && (folds.is_empty() || may_gain())
            && self.rules().is_enabled(Rule::PartialAggregation);
        if !suits {
            return (input, Combination { partial: Vec::new(), combining: aggregates.to_vec(), repairs: Vec::new() });
        }
        let mut rest = combine(&folds, keys.is_empty(), self.columns);
        rest.combining.extend(distinct);
        let groups = self.local_groups(&input, &columns, &grouping.input.aggregate(&columns, &rest.partial));
        let partial = self.partial_groups(input, columns, std::mem::take(&mut rest.partial), input_width, groups);
        (partial.made_by(Rule::PartialAggregation), rest)
    }

    /// Gathers partial groups, and completes them. The last site gets each group from every hub, not every segment.
    fn combine_at_hubs(&mut self, partial: Path, grouping: &Grouping, aggregates: &[(Column, Aggregate)]) -> Path {
        let hubs = f64::from(self.cluster.grid.size(Gang::Hubs));
        let width = grouping.output.width();
        let Combination { partial: aggregates, combining, .. } = combine(aggregates, false, self.columns);
        let gathered = self.gather_by_hubs(partial, grouping.home, width, |path| {
            let input = Volume { rows: path.rows / hubs, width };
            let groups = Volume { rows: expected_distinct(grouping.output.rows, input.rows).max(1.0), width };
            let operator = Operator::Aggregate { keys: grouping.keys.to_vec(), aggregates, partial: true };
            path.then(operator, groups.rows * hubs, cost::aggregate(input, groups))
        });
        self.whole_groups(gathered, grouping, &combining, width)
    }

    /// The ways of putting each group on one site.
    fn bring_together(
        &mut self,
        path: Path,
        grouping: &Grouping,
        profile: &Profile,
        home: Sites,
        width: f64,
    ) -> Vec<Path> {
        if grouping.keys.is_empty() {
            return vec![self.gather(path, home, width)];
        }
        let mut keys = self.hash_keys(grouping.keys.iter().map(|key| Expr::from(*key)).collect(), profile);
        if self.cluster.grid.has_relays() && grouping.output.rows < self.cluster.segments && keys.len() < MAX_KEYS {
            keys.push(self.salt());
        }
        let mut ways = vec![self.redistribute(path.clone(), keys.clone(), HotKeys::None, width)];
        for subset in self.interesting_keys.among(grouping.keys) {
            let subset_keys = self.hash_keys(subset.iter().map(|key| Expr::from(*key)).collect(), grouping.input);
            let is_even = self.spreads_evenly(&subset, grouping.input) || self.environment.options.exaggeration != 0;
            if subset_keys != keys && is_even && self.rules().is_enabled(Rule::GroupingSubsetMotion) {
                let moved = self.redistribute(path.clone(), subset_keys, HotKeys::None, width);
                ways.push(moved.made_by(Rule::GroupingSubsetMotion));
            }
        }
        if !self.environment.options.force_motions {
            ways.push(self.gather(path, home, width));
        }
        ways
    }

    /// Returns a constant to add to the hash keys when there are fewer groups than segments. It varies between queries,
    /// so that they do not all send their groups to the same few segments.
    fn salt(&self) -> Expr {
        Expr::bigint(self.environment.any_segment.0.into())
    }

    fn whole_groups(&self, input: Path, grouping: &Grouping, aggregates: &[(Column, Aggregate)], width: f64) -> Path {
        let Grouping { keys, output, .. } = *grouping;
        let terms = || keys.iter().map(|key| key.id.into()).chain(self.terms.find(&self.salt())).collect_vec();
        debug_assert!(input.locus.keeps_together(&terms()));
        let groups = Volume { rows: output.rows * self.cluster.share(input.locus.sites), width: output.width() };
        let mut cost = cost::aggregate(self.volume(&input, width), groups) + self.argument_cost(&input, aggregates);
        if aggregates.iter().any(|(_, aggregate)| !aggregate.is_decomposable()) {
            cost += cost::sort(self.volume(&input, width));
        }
        let operator = Operator::Aggregate { keys: keys.to_vec(), aggregates: aggregates.to_vec(), partial: false };
        // Without keys there is a row even for no input, and nothing says which segment that one belongs on.
        let locus = if keys.is_empty() { input.locus.sites.into() } else { input.locus };
        input.then(operator, output.rows, cost).at(locus)
    }

    /// What the aggregates' arguments and filters cost. Arguments that read no long text are cheap beside grouping.
    fn argument_cost(&self, input: &Path, aggregates: &[(Column, Aggregate)]) -> f64 {
        let arguments = aggregates.iter().flat_map(|(_, aggregate)| aggregate.exprs());
        let filters = aggregates.iter().filter_map(|(_, aggregate)| aggregate.filter.as_ref());
        let per_row = arguments.map(|expr| self.long_text_cost(expr)).chain(filters.map(cost::expression));
        self.rows_per_site(input) * per_row.sum::<f64>()
    }

    /// What a partial aggregate would make of each site's rows. `grouped` describes the complete groups.
    pub fn local_groups(&self, input: &Path, keys: &[Column], grouped: &Profile) -> LocalGroups {
        let rows = self.rows_per_site(input);
        let width = grouped.width();
        let scattered = Volume { rows: expected_distinct(grouped.rows, rows).max(1.0), width };
        let clustering = widest(keys, grouped).map_or(0.0, |key| key.clustering);
        let fits = cost::fits_partial_aggregate(scattered);
        // Clustered keys were loaded together. Whether they went to one segment is not known, so split the difference.
        let together = (grouped.rows * self.cluster.share(input.locus.sites)).min(scattered.rows);
        let apart = if fits { scattered.rows } else { rows };
        let output = Volume { rows: apart + (together - apart) * clustering / 2.0, width };
        let held = if fits && clustering < 0.5 { output.rows } else { output.rows.min(cost::CACHED_GROUPS) };
        LocalGroups { output, table: Volume { rows: held, width } }
    }

    /// Aggregates spread rows in two stages, with a redistribution between them on `key`, which is one of `keys`.
    /// `groups` estimates the complete groups on each segment.
    pub fn completed_groups(
        &mut self,
        input: Path,
        keys: Vec<Column>,
        aggregates: &[(Column, Aggregate)],
        key: Column,
        groups: Volume,
    ) -> Path {
        let Combination { partial, combining, .. } = combine(aggregates, false, self.columns);
        let local = LocalGroups {
            output: self.volume(&input, groups.width),
            table: Volume { rows: cost::CACHED_GROUPS, ..groups },
        };
        let partial = self.partial_groups(input, keys.clone(), partial, groups.width, local);
        let moved = self.redistribute(partial, vec![key.into()], HotKeys::None, groups.width);
        let cost = cost::aggregate(self.volume(&moved, groups.width), groups);
        moved.then(
            Operator::Aggregate { keys, aggregates: combining, partial: false },
            groups.rows * self.cluster.segments,
            cost,
        )
    }

    /// Combines the rows that each site has.
    pub fn partial_groups(
        &self,
        input: Path,
        keys: Vec<Column>,
        aggregates: Vec<(Column, Aggregate)>,
        input_width: f64,
        groups: LocalGroups,
    ) -> Path {
        let cost =
            cost::aggregate(self.volume(&input, input_width), groups.table) + self.argument_cost(&input, &aggregates);
        let rows = groups.output.rows / self.cluster.share(input.locus.sites);
        input.then(Operator::Aggregate { keys, aggregates, partial: true }, rows, cost)
    }
}

/// The key with the most values.
fn widest<'a>(keys: &[Column], grouped: &'a Profile) -> Option<&'a ColumnProfile> {
    keys.iter().map(|key| &grouped.columns[&key.id]).max_by(|a, b| a.distinct.total_cmp(&b.distinct))
}

fn needs_coordinator(aggregate: &Aggregate) -> bool {
    aggregate.exprs().any(Expr::needs_coordinator)
}
