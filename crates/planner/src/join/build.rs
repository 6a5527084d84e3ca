//! Turns the search's winning candidates into paths, and describes their result.

use std::rc::Rc;

use expr::Expr;
use model::distribution::hash_values;
use model::{MotionId, Result, Rule};
use plan::logical::JoinKind;
use plan::physical::{self, FilterBasis, HotKeys, Join, JoinKey, Operator, RuntimeFilter, TableBroadcast};

use super::graph::{Condition, Operand};
use super::named_keys::NamedKeys;
use super::packing::Kept;
use super::placement::{FilterSite, LARGE_MOTION_ROWS, Placement, build_sides};
use super::relation_set::{is_within, members};
use super::search::{Candidate, CandidateId, Search, Step};
use super::split::{LEFT, RIGHT, Split, needs_a_match};
use super::transfer;
use crate::estimate::Profile;
use crate::feedback::JoinChoice;
use crate::locus::Sites;
use crate::path::{Choices, Path};
use crate::place::{Joined, LocalGroups, Move, Planner};
use crate::scalar::{ColumnSet, widened_column};

/// A side is cheap if it has no more rows than this, and costs no more than this fraction of the other side.
const CHEAP_SIDE_ROWS: f64 = 1000.0;
const CHEAP_SIDE_COST: f64 = 0.05;

/// A broadcast passes its cap only if it has this many times its estimated rows, and at least so many rows.
const CAP_FACTOR: f64 = 4.0;
const MIN_CAP: f64 = 100_000.0;
/// The sites take a round of messages to agree on a cap, so a join whose inputs take fewer nanoseconds than this has none.
const MIN_COST_FOR_CAP: f64 = 3e6;

pub fn winners(planner: &mut Planner, search: &Search, wanted: &ColumnSet) -> Result<Joined> {
    let graph = search.graph;
    let candidates = &search.entry(graph.all()).candidates;
    let mut plain = Vec::new();
    let mut aggregated = Vec::new();
    for candidate in candidates.iter().map(|id| search.candidate(*id)) {
        let path = path(planner, search, candidate, true)?;
        match search.early_aggregation.filter(|_| candidate.is_aggregated) {
            Some(early_aggregation) => aggregated.push(planner.extend(path, &early_aggregation.final_keys())),
            None => plain.push(graph.projections.0.iter().fold(path, |path, exprs| planner.extend(path, exprs))),
        }
    }
    let mut profile = profile(search, search.candidate(candidates[0]));
    for exprs in &graph.projections.0 {
        let mut computed = profile.project(exprs);
        profile.columns.append(&mut computed.columns);
    }
    profile.columns.retain(|id, _| wanted.contains(id));
    Ok(Joined { plain: Choices::new(profile, plain), aggregated })
}

fn split_of<'a>(search: &Search<'a>, inputs: [CandidateId; 2]) -> Split<'a> {
    let [left, right] = inputs.map(|input| search.candidate(input).set);
    Split::new(search.graph, left, right).expect("the search made this split before")
}

/// The source of a transfer has no transfers of its own, or the plan could double at each join.
fn path(planner: &mut Planner, search: &Search, candidate: &Candidate, may_transfer: bool) -> Result<Path> {
    Ok(match candidate.step {
        Step::Leaf(position) => search.graph.relations[candidate.set.trailing_zeros() as usize].paths[position].clone(),
        Step::EarlyAggregate { input, point, groups, completed_by } => {
            let early_aggregation = search.early_aggregation.expect("only an early aggregation makes this step");
            let (keys, computed) = early_aggregation.keys_at(search.graph, point);
            let input = path(planner, search, search.candidate(input), may_transfer)?;
            let input = planner.extend(input, &computed);
            let aggregates = early_aggregation.aggregates.clone();
            let width = search.entry(candidate.set).width;
            let grouped = match completed_by {
                None => planner.partial_groups(
                    input,
                    keys,
                    aggregates,
                    width,
                    LocalGroups { output: groups, table: groups },
                ),
                Some(key) => Path {
                    cost: candidate.cost,
                    ..planner.completed_groups(input, keys, &aggregates, key, groups).at(candidate.locus)
                },
            };
            let grouped = grouped.made_by(Rule::EagerAggregation);
            match early_aggregation.is_speculative(search.graph, point) {
                true => grouped.made_by(Rule::SpeculativeArithmetic),
                false => grouped,
            }
        }
        Step::Join { inputs, placement, build } => {
            let split = split_of(search, inputs);
            let swaps = placement.packed_side().is_none()
                && !placement.is_thinned
                && should_build_on_probe_side(planner, search, &split, inputs, build);
            let searched_build = build;
            let build = if swaps { 1 - build } else { build };
            let placed = transfer::PlacedJoin { split: &split, placement: &placement, inputs, build };
            let input_rows = split.sets.map(|set| search.entry(set).rows);
            let name_keys = || NamedKeys::of(&search.placer, search.graph, &split, build, input_rows[build]);
            let mut named = placement.is_thinned.then(name_keys).flatten();
            let kept = named.as_ref().map_or(Kept::ALL, NamedKeys::kept);
            let mut sides = Vec::new();
            for side in [build, 1 - build] {
                let mut input = path(planner, search, search.candidate(inputs[side]), may_transfer)?;
                let transfer = match needs_a_match(&split, side) {
                    true if side == build => transfer::best(search, &placed),
                    false if side == LEFT => transfer::for_anti_join(search, &placed),
                    _ => None,
                };
                // The build side comes first.
                if let Some(named) = named.take() {
                    input = named.apply(input);
                } else if let Some(transfer) = transfer.filter(|_| may_transfer) {
                    let source = path(planner, search, transfer.source, false)?;
                    input = transfer.apply(&split, side, input, source);
                }
                sides.push(Rc::new(moved(
                    planner,
                    input,
                    &split,
                    &placement,
                    side,
                    search.entry(split.sets[side]).width,
                )?));
            }
            let is_shared_out = sides[0].locus.sites == Sites::Spread;
            sides.reverse();

            let is_before_motion = placement.moves[1 - build] == Move::Redistribute
                && (input_rows[1 - build] >= LARGE_MOTION_ROWS || search.placer.forces_filters())
                && search.placer.is_enabled(Rule::IntermediateKeyFilter);
            let site = if is_before_motion { FilterSite::BeforeMotion } else { FilterSite::Scan };
            let keys = search.placer.runtime_filters(&split, build, input_rows[build], site);
            let join_choice = Some(JoinChoice {
                tree: search.graph.id_of(search.graph.all()),
                sets: split.sets,
                are_reduced: inputs.map(|id| search.candidate(id)).map(|it| it.is_reduced(search.entry(it.set))),
                moves: placement.moves,
                hot: placement.hot,
                build: searched_build,
                has_key_filters: !keys.is_empty(),
                has_whole_build: sides[1].locus.sites.has_copies(),
                cap: broadcast_cap(planner, search, &split, &placement, build, &sides),
            });
            let bounds = search.placer.bounds(search.graph, &split, build, input_rows[build]);
            let filters = keys
                .into_iter()
                .map(|(keys, _)| FilterBasis::Keys(keys))
                .chain(bounds)
                .map(|basis| RuntimeFilter::new(basis, is_shared_out.then(MotionId::default)));
            let packed = placement
                .packed_side()
                .and_then(|side| search.placer.packed_size(search.graph, &split, side, input_rows[side], kept));
            let table_broadcast = packed.map(|size| TableBroadcast {
                motion: MotionId::default(),
                expected_bytes: size.bytes(sides[1].rows) as u64,
                fallback: None,
            });
            let operator = Operator::Join(Join { table_broadcast, ..join(&split, build, filters.collect()) });
            let size = split.size(input_rows);
            let joined = Path::new(operator, sides, candidate.locus, candidate.rows * size.joined / size.rows, 0.0);
            let joined = Path { join_choice, ..joined };
            let joined = search.placer.rule_of(&split, &placement).into_iter().fold(joined, Path::made_by);
            let is_kept = search.placer.kept_side(search.graph, &split) == Some(build);
            let joined = if is_kept { joined.made_by(Rule::RecursionKeepsTable) } else { joined };
            let loci = inputs.map(|input| &search.candidate(input).locus);
            let relies_on_copy = placement.relies_on_nullable_copy(search.graph, &split, loci);
            let joined = if relies_on_copy { joined.made_by(Rule::NullableKeyColocation) } else { joined };
            let joined = if swaps { joined.made_by(Rule::CheapSideBuild) } else { joined };
            let path = match conjunction(&split.filters) {
                Some(predicate) => planner.filter(joined, &predicate, size.rows / size.joined),
                None => joined,
            };
            let result = (!candidate.is_aggregated).then(|| search.graph.id_of(candidate.set));
            // The search's figure also knows of skew, and of what run-time filters save.
            Path { cost: candidate.cost, result, ..path }
        }
    })
}

/// The search builds on whichever side makes the smaller hash table, however much work that side takes. But a build side
/// is computed first, so if the other is small and cheap it had better go first: when it is empty, all that work is skipped.
fn should_build_on_probe_side(
    planner: &Planner,
    search: &Search,
    split: &Split,
    inputs: [CandidateId; 2],
    build: usize,
) -> bool {
    let probe = 1 - build;
    let candidates = inputs.map(|input| search.candidate(input));
    let probe_rows = candidates[probe].rows.max(search.graph.cautious_rows(candidates[probe].set));
    needs_a_match(split, build)
        && build_sides(split).contains(&probe)
        && probe_rows <= CHEAP_SIDE_ROWS
        && candidates[probe].cost <= CHEAP_SIDE_COST * candidates[build].cost
        && !planner.is_in_recursion()
        && planner.rules().is_enabled(Rule::CheapSideBuild)
}

/// Returns the rows that each sender may broadcast, if the join's build side is a broadcast that should be capped.
/// `inputs` are the probe side and the build side. See [`crate::capped_broadcast`].
fn broadcast_cap(
    planner: &Planner,
    search: &Search,
    split: &Split,
    placement: &Placement,
    build: usize,
    inputs: &[Rc<Path>],
) -> Option<u64> {
    let [probe_side, build_side] = inputs else { unreachable!("a join has two inputs") };
    let is_possible = placement.moves[build] == Move::Broadcast
        && placement.sites == Sites::Spread
        && !split.keys().is_empty()
        && planner.rules().is_enabled(Rule::CappedBroadcast);
    let tree = search.graph.id_of(search.graph.all());
    if !is_possible || planner.environment.feedback.has_passed_cap(tree, split.sets) {
        return None;
    }
    let exaggeration = planner.environment.options.exaggeration;
    if exaggeration != 0 {
        // Tests want small tables to pass their caps.
        return Some(u64::from(exaggeration % 16));
    }
    // By this many rows, the broadcast has cost each segment about as much as redistributing the probe side would,
    // since a row that is received and put in a hash table costs about twice as much as one that is only moved.
    let segments = planner.cluster.segments;
    let total = (probe_side.rows / segments / 2.0).max(CAP_FACTOR * build_side.rows).max(MIN_CAP);
    let stored_rows = members(split.sets[build]).map(|member| search.graph.relations[member].stored_rows);
    let keys: Vec<_> = (0..split.keys().len()).collect();
    let is_worth_it = has_doubtful_size(build_side)
        && (stored_rows.fold(0.0, f64::max) > total || build_side.cost > probe_side.cost)
        && probe_side.cost + build_side.cost >= MIN_COST_FOR_CAP
        && split.skew(&keys, 1 - build).largest_share <= planner.cluster.hot_fraction();
    let senders = if build_side.inputs[0].locus.sites == Sites::Spread { segments } else { 1.0 };
    // A skewed result that was estimated well must not pass the cap of its busiest sender.
    is_worth_it.then_some((total / senders).max(build_side.rows / 2.0) as u64)
}

/// Whether a path's estimate rests on more than the statistics of single columns.
fn has_doubtful_size(path: &Path) -> bool {
    let is_derived = matches!(
        path.operator,
        Operator::Join(_) | Operator::Filter(_) | Operator::CteScan { .. } | Operator::Aggregate { .. }
    );
    is_derived || path.guess.is_some() || path.inputs.iter().any(|input| has_doubtful_size(input))
}

fn join(split: &Split, build: usize, runtime_filters: Vec<RuntimeFilter>) -> Join {
    debug_assert!(build_sides(split).contains(&build), "a join builds on a side that its kind allows");
    let kind = match (split.kind, build) {
        (JoinKind::Inner, _) => physical::JoinKind::Inner,
        (JoinKind::Full, _) => physical::JoinKind::Full,
        (JoinKind::Single, _) => physical::JoinKind::Single,
        (JoinKind::Mark { mark, .. }, _) => physical::JoinKind::Mark(*mark),
        (JoinKind::Left, RIGHT) => physical::JoinKind::Left,
        (JoinKind::Semi, RIGHT) => physical::JoinKind::LeftSemi,
        (JoinKind::Anti, RIGHT) => physical::JoinKind::LeftAnti,
        (JoinKind::Left, _) => physical::JoinKind::Right,
        (JoinKind::Semi, _) => physical::JoinKind::RightSemi,
        (JoinKind::Anti, _) => physical::JoinKind::RightAnti,
    };
    let keys = split.keys().iter().map(|key| JoinKey {
        probe: key.operands[1 - build].expr.clone(),
        build: key.operands[build].expr.clone(),
        nulls_equal: key.nulls_equal,
    });
    Join { runtime_filters, ..Join::new(kind, keys.collect(), conjunction(&split.residual)) }
}

fn conjunction(conditions: &[&Condition]) -> Option<Expr> {
    (!conditions.is_empty()).then(|| Expr::all(conditions.iter().map(|condition| condition.expr.clone()).collect()))
}

fn moved(
    planner: &mut Planner,
    mut path: Path,
    split: &Split,
    placement: &Placement,
    side: usize,
    width: f64,
) -> Result<Path> {
    if needs_a_match(split, side)
        && placement.moves[side] != Move::Stay
        && planner.rules().is_enabled(Rule::NullKeyFilter)
    {
        for key in split.keys().iter().filter(|key| !key.nulls_equal) {
            let Operand { expr, profile, has_many_nulls, .. } = key.operands[side];
            if *has_many_nulls {
                let is_not_null = Expr::Not(Box::new(Expr::IsNull(Box::new(expr.clone()))));
                path = planner.filter(path, &is_not_null, 1.0 - profile.null_fraction).made_by(Rule::NullKeyFilter);
            }
        }
    }
    path.order.clear();
    let operands = |side: usize| placement.keys.iter().map(move |key| split.keys()[*key].operands[side]);
    Ok(match placement.moves[side] {
        Move::Stay => path,
        Move::Gather => planner.gather(path, placement.sites, width),
        Move::RoundRobin => planner.round_robin(path, width),
        Move::Broadcast | Move::BroadcastTable => planner.broadcast(path, width),
        Move::Redistribute => {
            let hot = match placement.hot {
                None => HotKeys::None,
                Some(hot) if hot == side => HotKeys::Stay(hot_hashes(planner, split, &placement.keys, hot)?),
                Some(hot) => HotKeys::Broadcast(hot_hashes(planner, split, &placement.keys, hot)?),
            };
            planner.redistribute(path, operands(side).map(|operand| operand.expr.clone()).collect(), hot, width)
        }
    })
}

/// Returns the hashes of the values that are hot on one side, in the keys at these positions.
fn hot_hashes(planner: &Planner, split: &Split, keys: &[usize], side: usize) -> Result<Vec<u64>> {
    if let Some(observed) = split.observed_hot_values(keys, side) {
        return Ok(observed.iter().map(|(hash, _)| *hash).collect());
    }
    debug_assert!(keys.len() == 1, "statistics know the hot values of single keys only");
    let operand = split.keys()[keys[0]].operands[side];
    let values = operand.profile.values_above(planner.cluster.hot_fraction());
    values.map(|(value, _)| hash_values(&[(value.clone(), operand.expr.ty())])).collect()
}

/// Follows one candidate from its leaves up, since what a join does to a column depends on the joins before it.
fn profile(search: &Search, candidate: &Candidate) -> Profile {
    let graph = search.graph;
    let rows = search.entry(candidate.set).rows;
    let inputs = match candidate.step {
        Step::Leaf(_) => {
            let own = graph.columns.iter().filter(|column| is_within(column.relation, candidate.set));
            let columns = own.filter_map(|it| Some((it.column.id, graph.profile.columns.get(&it.column.id)?.clone())));
            return Profile { rows, columns: columns.collect() };
        }
        Step::EarlyAggregate { input, .. } => return profile(search, search.candidate(input)),
        Step::Join { inputs, .. } => inputs,
    };
    let split = split_of(search, inputs);
    let mut sides = inputs.map(|input| profile(search, search.candidate(input)));
    let input_rows = [sides[LEFT].rows, sides[RIGHT].rows];
    if matches!(split.kind, JoinKind::Inner | JoinKind::Semi) {
        for key in split.keys() {
            let before = [LEFT, RIGHT].map(|side| sides[side].of(&key.operands[side].expr));
            for side in [LEFT, RIGHT] {
                let own = &before[side];
                let other = &before[1 - side];
                let coverage = (other.distinct / own.joint_domain(other)).min(1.0);
                sides[side].resize(sides[side].rows * coverage);
                let column = widened_column(&key.operands[side].expr);
                if let Some(after) = column.and_then(|column| sides[side].columns.get_mut(&column.id)) {
                    after.distinct = (own.distinct * coverage).min(other.distinct).max(1.0);
                    // A key that is unique on the other side determines that side's columns.
                    if other.distinct >= 0.9 * other.origin.rows && other.origin.stored_rows < own.origin.stored_rows {
                        after.origin = other.origin;
                    }
                    after.null_fraction *= f64::from(key.nulls_equal);
                }
            }
        }
    } else if matches!(split.kind, JoinKind::Left | JoinKind::Single | JoinKind::Full) {
        let unmatched = (input_rows[LEFT] * (1.0 - split.size(input_rows).matched) / rows).min(1.0);
        sides[RIGHT].columns.values_mut().for_each(|column| column.extend_with_nulls(unmatched));
    }
    sides.iter_mut().for_each(|side| side.resize(rows));
    let [left, right] = sides;
    Profile { rows, columns: left.columns.into_iter().chain(right.columns).collect() }
}
