//! Predicate transfer: thins a join's build side by the keys of its probe side.
//!
//! A build side is complete before its probe side starts, so the join's own filters pass only one way. Where the probe
//! side's keys are selective too, a cheap part of it is run a second time, beforehand, for its keys alone. They make a
//! filter, which drops build rows before they are moved or held.
//!
//! An anti join wants the opposite: to drop the rows that do have a match. Only an exact filter can say which, so this
//! is done for dense integer keys. Once few of its rows are left, the join's own filter thins the other side too.
//!
//! Invariant: the part that is run twice gives the same rows each time. For an anti join it is the whole other side.
//! Otherwise it has every key that the probe side will have, apart from NULL, since the joins above it only drop rows,
//! repeat them or extend them with NULLs.

use std::rc::Rc;

use expr::equal_means_same;
use model::{MotionId, Rule};
use plan::logical;
use plan::physical::{FilterBasis, JoinKey, JoinKind, Operator, Prefilter, RuntimeFilter};

use super::placement::{FilterSite, Placement};
use super::relation_set::is_within;
use super::search::{Candidate, CandidateId, Search, Step};
use super::split::{LEFT, RIGHT, Split};
use crate::cost::{self, Volume};
use crate::locus::Sites;
use crate::path::Path;
use crate::place::Move;
use crate::runtime_filter::max_exchanged_bytes;
use crate::scalar::{columns_of, ids};

/// Estimates are rough, so a transfer must be expected to save this many times what it costs.
const MIN_RETURN: f64 = 1.5;
/// A site always has room for a bitmap of the first size, and can be counted on for the second when it is busy.
const SMALL_BITMAP_BYTES: f64 = 512e3;
const LARGE_BITMAP_BYTES: f64 = 4e6;

/// A join as the search decided it.
pub struct PlacedJoin<'a> {
    pub split: &'a Split<'a>,
    pub placement: &'a Placement,
    pub inputs: [CandidateId; 2],
    pub build: usize,
}

/// A part of a probe side, and the positions of the join's keys that it is to make a filter of.
pub struct Transfer<'a> {
    pub source: &'a Candidate,
    keys: Vec<usize>,
    is_negated: bool,
}

/// The transfer that saves most, if any pays. The caller checks that unmatched build rows may be dropped.
pub fn best<'a>(search: &'a Search, join: &PlacedJoin) -> Option<Transfer<'a>> {
    let &PlacedJoin { split, placement, inputs, build } = join;
    let placer = &search.placer;
    let built = search.candidate(inputs[build]);
    if built.locus.sites != Sites::Spread || !placer.is_enabled(Rule::PredicateTransfer) {
        return None;
    }
    let share = placer.cluster.share(Sites::Spread);
    let at_stake = at_stake(search, built, placement.moves[build]);
    let mut found: Option<(f64, Transfer)> = None;
    let mut parts = vec![inputs[1 - build]];
    while let Some(part) = parts.pop() {
        let source = search.candidate(part);
        match source.step {
            Step::Leaf(_) => {}
            Step::EarlyAggregate { input, .. } => parts.push(input),
            Step::Join { inputs, .. } => parts.extend(inputs),
        }
        if source.is_aggregated || source.locus.sites != Sites::Spread {
            continue;
        }
        let has_key = |key: &usize| {
            let operand = split.keys()[*key].operands[1 - build];
            is_within(operand.relations, source.set)
                && operand.expr.is_speculable()
                && operand.expr.is_null_when(&|_| true)
        };
        for (keys, kept) in placer.runtime_filters(split, 1 - build, source.rows, FilterSite::Scan) {
            let price = source.cost + cost::transfer(source.rows * share, built.rows * share);
            let gain = (1.0 - kept) * at_stake - MIN_RETURN * price;
            let is_best = found.as_ref().map_or(gain > 0.0 || placer.forces_transfers(), |(best, _)| gain > *best);
            if is_best && keys.iter().all(has_key) {
                found = Some((gain, Transfer { source, keys, is_negated: false }));
            }
        }
    }
    found.map(|(_, transfer)| transfer)
}

/// The negated transfer from the right side of an anti join to its left, if that is sound and pays.
pub fn for_anti_join<'a>(search: &'a Search, join: &PlacedJoin) -> Option<Transfer<'a>> {
    let &PlacedJoin { split, placement, inputs, build } = join;
    let placer = &search.placer;
    let [key] = split.keys() else { return None };
    let [left, right] = inputs.map(|input| search.candidate(input));
    // Such a grouping only drops repeats of the key.
    let source = if let Step::EarlyAggregate { input, .. } = right.step { search.candidate(input) } else { right };
    let is_sound = *split.kind == logical::JoinKind::Anti
        && split.residual.is_empty()
        && !key.nulls_equal
        && key.operands.iter().all(|operand| operand.expr.ty().is_integer() && operand.expr.is_speculable())
        && !source.is_aggregated
        && [left, source].iter().all(|side| side.locus.sites == Sites::Spread);
    let is_enabled = placer.is_enabled(Rule::AntiJoinPrefilter) && placer.is_enabled(Rule::RuntimeKeyFilter);
    if !is_sound || !is_enabled || placement.moves == [Move::Stay; 2] {
        return None;
    }
    let share = placer.cluster.share(Sites::Spread);
    let max_bytes =
        max_exchanged_bytes(placer.cluster.grid, left.rows * share).clamp(SMALL_BITMAP_BYTES, LARGE_BITMAP_BYTES);
    let is_dense = key.operands[RIGHT].profile.range.is_some_and(|(low, high)| (high - low) / 8.0 <= max_bytes);
    // Only the right rows that the join's own filter would have kept are at stake.
    let kept = if build == LEFT { key.coverage(LEFT, left.rows) } else { 0.0 };
    let thinned_later = kept * at_stake(search, right, placement.moves[RIGHT]);
    let saved = key.coverage(RIGHT, source.rows) * (at_stake(search, left, placement.moves[LEFT]) + thinned_later);
    // Rows that stay where they lie are often stored in the order of the key, and then their join is cheap already.
    let pays = placement.moves[LEFT] != Move::Stay
        && is_dense
        && saved > MIN_RETURN * (source.cost + cost::transfer(source.rows * share / 2.0, left.rows * share));
    (pays || placer.forces_transfers()).then(|| Transfer { source, keys: vec![0], is_negated: true })
}

/// What would be saved if a filter dropped all of a side's rows.
fn at_stake(search: &Search, side: &Candidate, how: Move) -> f64 {
    let cluster = search.placer.cluster;
    let share = cluster.share(Sites::Spread);
    let volume = Volume { rows: side.rows, width: search.entry(side.set).width };
    let motion = cluster.motion_cost(Sites::Spread, how, volume, share, 0.0);
    // Of a row that is dropped only the key is read, so about half of the cost of making it is saved too.
    side.cost / 2.0 + motion + cost::hash_join(volume.times(share), volume.times(0.0))
}

impl Transfer<'_> {
    /// Puts the filter on `input`, which is that `side` before it moves, unless `source` must not be run twice.
    pub fn apply(self, split: &Split, side: usize, input: Path, mut source: Path) -> Path {
        // A filter takes a repeated key more cheaply than a grouping drops it.
        if matches!(&source.operator, Operator::Aggregate { aggregates, partial: true, .. } if aggregates.is_empty()) {
            source = Path::clone(&source.inputs[0]);
        }
        // A mark belongs to the relation that it tests, but only the join with that relation makes it.
        let wanted = columns_of(self.keys.iter().map(|key| &split.keys()[*key].operands[1 - side].expr));
        if !is_repeatable_path(&source) || !wanted.is_subset(&ids(&source.columns)) {
            return input;
        }
        let key = |position: &usize| {
            let operands = split.keys()[*position].operands;
            JoinKey { probe: operands[side].expr.clone(), build: operands[1 - side].expr.clone(), nulls_equal: false }
        };
        let filter = RuntimeFilter::new(FilterBasis::Keys((0..self.keys.len()).collect()), Some(MotionId::default()));
        let filter = RuntimeFilter { is_negated: self.is_negated, ..filter };
        let prefilter = Prefilter { keys: self.keys.iter().map(key).collect(), filter, span: None };
        let rows = input.rows;
        prefiltered(prefilter, input, source, rows)
    }
}

/// So many `rows` of `input` are left.
pub fn prefiltered(prefilter: Prefilter, input: Path, source: Path, rows: f64) -> Path {
    let locus = input.locus;
    // None of the source's rows are output, so its row ids say nothing about where these lie.
    let resident_row_ids = input.resident_row_ids.clone();
    let inputs = vec![Rc::new(input), Rc::new(source)];
    Path { resident_row_ids, ..Path::new(Operator::Prefilter(prefilter), inputs, locus, rows, 0.0) }
}

/// Whether a path gives the same rows each time, and cannot fail on rows that the first run would not have reached.
fn is_repeatable_path(path: &Path) -> bool {
    let own = match &path.operator {
        Operator::Scan(scan) => scan.filters.iter().all(expr::Expr::is_speculable),
        Operator::Filter(predicate) => predicate.is_speculable(),
        Operator::Project(exprs) => exprs.iter().all(|(_, expr)| expr.is_speculable()),
        Operator::Join(join) => {
            let keys = join.keys.iter().flat_map(|key| [&key.probe, &key.build]);
            join.kind != JoinKind::Single && keys.chain(&join.residual).all(expr::Expr::is_speculable)
        }
        // A partial one may drop other repeats each time, which changes no key. But any may keep `1.0` or `1.00`.
        Operator::Aggregate { keys, aggregates, .. } => {
            aggregates.is_empty() && keys.iter().all(|key| equal_means_same(key.ty))
        }
        Operator::Motion(_) | Operator::UnionAll { .. } | Operator::CteScan { .. } => true,
        _ => false,
    };
    own && path.inputs.iter().all(|input| is_repeatable_path(input))
}
