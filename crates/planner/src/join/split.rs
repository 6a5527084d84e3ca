//! What joining two sets of relations involves: its kind, its keys, and how many rows it yields.

use itertools::Itertools;
use plan::logical::JoinKind;

use super::graph::{Condition, Graph, Operand};
use super::relation_set::{Set, is_within};
use crate::estimate::{combinations, surviving};
use crate::feedback::HotValues;

/// Distinct counts are too rough to show that an anti join keeps less than this.
const MIN_UNMATCHED: f64 = 0.05;

pub const LEFT: usize = 0;
pub const RIGHT: usize = 1;

pub struct Split<'a> {
    /// An attached relation is on the right.
    pub sets: [Set; 2],
    pub kind: &'a JoinKind,
    /// One equality of each class, and then the others of those classes, which need no testing.
    equalities: Vec<Key<'a>>,
    key_count: usize,
    pub residual: Vec<&'a Condition>,
    /// To be applied to the result of a join that is not inner.
    pub filters: Vec<&'a Condition>,
}

#[derive(Clone, Copy)]
pub struct Key<'a> {
    pub operands: [&'a Operand; 2],
    pub nulls_equal: bool,
    class: Option<usize>,
    frequent_matches: f64,
}

impl Key<'_> {
    fn is_implied_by(&self, others: &[Key]) -> bool {
        self.class.is_some() && others.iter().any(|other| other.class == self.class)
    }

    /// The fraction of the other side's rows whose key is among those of `side`, which has so many rows.
    pub fn coverage(&self, side: usize, rows: f64) -> f64 {
        let own = self.operands[side];
        let other = self.operands[1 - side];
        (surviving(own.profile.distinct, own.rows, rows) / own.profile.joint_domain(&other.profile)).min(1.0)
    }
}

#[derive(Clone, Copy)]
pub struct Size {
    /// The pairs of rows with equal keys.
    pub pairs: f64,
    /// Before the filters.
    pub joined: f64,
    pub rows: f64,
    /// The fraction of the left rows that have a match.
    pub matched: f64,
}

/// A lower and an upper limit on one value, which are far from independent.
#[derive(Clone, Copy)]
pub struct Band {
    /// Positions in the residual.
    conditions: [usize; 2],
    pub selectivity: f64,
}

/// How unevenly the values of some keys are spread over one side's rows.
#[derive(Clone, Copy)]
pub struct Skew {
    /// The number of hot values, and the fraction of the rows that they hold together.
    pub hot_values: f64,
    pub hot_share: f64,
    pub largest_share: f64,
}

impl<'a> Split<'a> {
    /// `None` if these two sets may not be joined.
    pub fn new(graph: &'a Graph, a: Set, b: Set) -> Option<Self> {
        let (left, right) = if graph.attachment(a).is_some() { (b, a) } else { (a, b) };
        let attachment = graph.attachment(right);
        if graph.attachment(left).is_some() || attachment.is_some_and(|it| !is_within(it.requires, left)) {
            return None;
        }
        let kind = attachment.map_or(&JoinKind::Inner, |attachment| &attachment.kind);
        let owner = attachment.map(|_| right.trailing_zeros() as usize);
        let residual = Vec::new();
        let filters = Vec::new();
        let mut split = Self { sets: [left, right], kind, equalities: Vec::new(), key_count: 0, residual, filters };
        for condition in &graph.conditions {
            let is_new = |set: Set| is_within(set, left | right) && set & left != 0 && set & right != 0;
            if !is_new(condition.relations) {
                continue;
            }
            if condition.owner != owner {
                split.filters.extend(condition.owner.is_none().then_some(condition));
            } else if let Some(key) = split.as_key(condition) {
                let is_implied = key.is_implied_by(split.keys());
                split.equalities.insert(if is_implied { split.equalities.len() } else { split.key_count }, key);
                split.key_count += usize::from(!is_implied);
            } else {
                split.residual.push(condition);
            }
        }
        Some(split)
    }

    fn as_key(&self, condition: &'a Condition) -> Option<Key<'a>> {
        let equality = condition.equality.as_ref()?;
        let [a, b] = &equality.operands;
        let fits = |operands: &[&Operand; 2]| (0..2).all(|side| is_within(operands[side].relations, self.sets[side]));
        let operands = [[a, b], [b, a]].into_iter().find(fits)?;
        Some(Key {
            operands,
            nulls_equal: equality.nulls_equal,
            class: equality.class,
            frequent_matches: equality.frequent_matches,
        })
    }

    pub fn keys(&self) -> &[Key<'a>] {
        &self.equalities[..self.key_count]
    }

    /// Returns the hot values that an earlier attempt found when it redistributed `side` by the keys at these positions.
    pub fn observed_hot_values(&self, keys: &[usize], side: usize) -> Option<&'a [(u64, f64)]> {
        let operands = || keys.iter().map(|key| self.keys()[*key].operands[side]);
        let is_match = |hot: &&HotValues| hot.keys.iter().eq(operands().map(|operand| &operand.expr));
        Some(&operands().next()?.hot_values.iter().find(is_match)?.shares)
    }

    /// Statistics know the hot values of single columns only.
    pub fn skew(&self, keys: &[usize], side: usize) -> Skew {
        if let Some(observed) = self.observed_hot_values(keys, side) {
            let shares = observed.iter().map(|(_, share)| *share);
            let largest_share = shares.clone().fold(0.0, f64::max);
            return Skew { hot_values: observed.len() as f64, hot_share: shares.sum(), largest_share };
        }
        let operand = |key: &usize| self.keys()[*key].operands[side];
        if let [key] = keys
            && let nulls @ f64::MIN_POSITIVE..1.0 = self.dropped_nulls(&self.keys()[*key], side)
        {
            let Operand { hot: (hot_values, hot_share), profile, .. } = operand(key);
            let largest_share = profile.frequent.iter().map(|(_, share)| *share).fold(0.0, f64::max) / (1.0 - nulls);
            return Skew {
                hot_values: (hot_values - 1.0).max(0.0),
                hot_share: ((hot_share - nulls) / (1.0 - nulls)).max(0.0),
                largest_share: largest_share.max(1.0 / profile.distinct),
            };
        }
        let (hot_values, hot_share) = if let [key] = keys { operand(key).hot } else { (0.0, 0.0) };
        Skew { hot_values, hot_share, largest_share: keys.iter().map(|key| operand(key).largest_share).product() }
    }

    /// The fraction of a side's rows that are left to be moved, once those with NULL keys are dropped.
    pub fn share_with_keys(&self, side: usize) -> f64 {
        self.keys().iter().map(|key| 1.0 - self.dropped_nulls(key, side)).product()
    }

    fn dropped_nulls(&self, key: &Key, side: usize) -> f64 {
        let Operand { profile, has_many_nulls, .. } = key.operands[side];
        if needs_a_match(self, side) && !key.nulls_equal && *has_many_nulls { profile.null_fraction } else { 0.0 }
    }

    /// For sides with so many rows.
    pub fn residual_selectivity(&self, rows: [f64; 2]) -> f64 {
        let band = self.band(rows);
        let others =
            self.residual.iter().enumerate().filter(|(at, _)| band.is_none_or(|it| !it.conditions.contains(at)));
        others.map(|(_, condition)| condition.selectivity).product::<f64>() * band.map_or(1.0, |band| band.selectivity)
    }

    /// The two limits among the residual that best enclose a value, if there are any.
    pub fn band(&self, rows: [f64; 2]) -> Option<Band> {
        let limits =
            self.residual.iter().enumerate().flat_map(|(at, it)| it.limits.iter().map(move |limit| (at, limit)));
        let from = |side: usize| limits.clone().filter(move |(_, it)| is_within(it.lower_relation, self.sets[side]));
        let pairs = from(LEFT).cartesian_product(from(RIGHT)).filter(|((_, a), (_, b))| a.kinship(b) > 0);
        let ((first, a), (second, b)) = pairs.max_by_key(|((_, a), (_, b))| a.kinship(b))?;
        let alone = |at: usize| self.residual[at].selectivity;
        let independent = if first == second { alone(first) } else { alone(first) * alone(second) };
        let selectivity = a.share_enclosed(b, rows, rows[LEFT] * rows[RIGHT] * self.key_selectivity());
        Some(Band { conditions: [first, second], selectivity: selectivity.min(independent) })
    }

    pub fn size(&self, rows: [f64; 2]) -> Size {
        let key_selectivity = self.key_selectivity();
        let residual = self.residual_selectivity(rows);
        let pairs = rows[LEFT] * rows[RIGHT] * key_selectivity;
        let matched_by = |side: usize| {
            let keys = combinations(self.keys().iter().map(|key| &key.operands[side].profile), rows[side]);
            (keys * key_selectivity).min(1.0) * (1.0 - (1.0 - residual).powf(rows[side] / keys))
        };
        let matched = matched_by(RIGHT);
        let joined = match self.kind {
            JoinKind::Inner => pairs * residual,
            JoinKind::Semi => rows[LEFT] * matched,
            // Such a test of a whole subquery keeps all rows or none. If it is all, the joins above must be ready.
            JoinKind::Anti if self.keys().is_empty() && self.residual.is_empty() => rows[LEFT] / 2.0,
            JoinKind::Anti => rows[LEFT] * (1.0 - matched).max(MIN_UNMATCHED),
            JoinKind::Single | JoinKind::Mark { .. } => rows[LEFT],
            JoinKind::Left => (pairs * residual + rows[LEFT] * (1.0 - matched)).max(rows[LEFT]),
            JoinKind::Full => pairs * residual + rows[LEFT] * (1.0 - matched) + rows[RIGHT] * (1.0 - matched_by(LEFT)),
        };
        // The filters' selectivities know nothing of the NULLs that an outer join adds.
        let least = if *self.kind == JoinKind::Single { 0.0 } else { MIN_UNMATCHED };
        let kept: f64 = self.filters.iter().map(|condition| condition.selectivity.max(least)).product();
        let bounded = |rows: f64| rows.clamp(1.0, 1e30);
        Size { pairs: bounded(pairs), joined: bounded(joined), rows: bounded(joined * kept), matched }
    }

    /// Keys between the same two relations are judged together, since they are usually one composite foreign key.
    fn key_selectivity(&self) -> f64 {
        let relations = |key: &Key| key.operands.map(|operand| operand.relations);
        let link = |pair| self.equalities.iter().filter(|key| relations(key) == pair).copied().collect_vec();
        let mut links = self.equalities.iter().map(relations).unique().map(link).collect_vec();
        links.sort_by(|a, b| b.len().cmp(&a.len()).then_with(|| link_selectivity(b).total_cmp(&link_selectivity(a))));
        let mut counted = Vec::new();
        let mut selectivity = 1.0;
        for mut link in links {
            link.retain(|key| !key.is_implied_by(&counted));
            selectivity *= link_selectivity(&link);
            counted.extend(link);
        }
        selectivity
    }
}

/// Whether a side's rows affect the result only if they match a row of the other side.
pub fn needs_a_match(split: &Split, side: usize) -> bool {
    match split.kind {
        JoinKind::Inner | JoinKind::Semi => true,
        JoinKind::Full => false,
        _ => side == RIGHT,
    }
}

fn link_selectivity(keys: &[Key]) -> f64 {
    let profiles = |side: usize| keys.iter().map(move |key| &key.operands[side].profile);
    let together = |side: usize| {
        let stored_rows = profiles(side).map(|profile| profile.origin.stored_rows).fold(1.0, f64::max);
        profiles(side).map(|profile| profile.domain).product::<f64>().min(stored_rows)
    };
    let widest = profiles(LEFT).zip(profiles(RIGHT)).map(|(left, right)| left.joint_domain(right)).fold(1.0, f64::max);
    let comparable = keys.iter().filter(|key| !key.nulls_equal).flat_map(|key| key.operands);
    let not_null: f64 = comparable.map(|operand| 1.0 - operand.profile.null_fraction).product();
    let if_even = not_null / together(LEFT).min(together(RIGHT)).max(widest);
    // A value that is common on both sides can make more pairs than all the others together.
    if let [key] = keys { if_even.max(key.frequent_matches) } else { if_even }
}
