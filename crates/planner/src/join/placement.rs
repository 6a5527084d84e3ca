//! The ways in which a join's two sides can be made to meet, and what each costs.
//!
//! Invariant: every pair of rows that could match meets on exactly one site, and a row that the join may output
//! without a match is on one site only. So only a side that is not preserved may be on several sites at once:
//! replicated, broadcast, or broadcast for its hot keys.

use expr::{CompareOp, Expr};
use model::{Rule, RuleSet};
use plan::logical::JoinKind;
use plan::physical::FilterBasis;
use tinyvec::ArrayVec;

use super::graph::{Condition, Graph, Operand};
use super::named_keys::Thinning;
use super::packing::{self, Kept, PackedSize};
use super::relation_set::{is_within, members};
use super::split::{Key, LEFT, RIGHT, Split};
use crate::Options;
use crate::cost::{self, Volume};
use crate::locus::{Locus, MAX_KEYS, Sites};
use crate::place::{Cluster, Move, Planner};
use crate::scalar::{filtered_column, widened_column};

/// A run-time filter that would keep more than this fraction of the rows is not worth testing.
const USEFUL_FILTER: f64 = 0.6;
/// Rows cost far more to move than to test, so before a motion a filter may keep this fraction.
const USEFUL_BEFORE_MOTION: f64 = 0.8;
/// A motion of fewer rows than this is not worth a filter that a scan alone would not be.
pub const LARGE_MOTION_ROWS: f64 = 1e6;
/// Unless it can be enlarged, a filter on several keys is made only for fewer build rows than this. More would saturate it.
const MAX_COMPOSITE_KEYS: f64 = 1e6;
/// A range filter is made only for at most this many build rows, since the minimum or maximum of more values seldom
/// excludes much.
const MAX_BOUNDS: f64 = 1000.0;
/// The fraction of other keys that a run-time filter lets through.
const FALSE_POSITIVES: f64 = 0.02;
/// A filter is a bitmap if that takes no more bits than this for each key.
const MAX_BITMAP_BITS_PER_ROW: f64 = 32.0;
/// What sending a key's bits of a filter to one segment costs, as a fraction of moving a row.
const FILTER_COPY_PER_MOVE: f64 = 0.02;
/// In a smaller cluster, building a table on every segment at once is as good as waiting for one to build it.
const MIN_SEGMENTS_FOR_TABLE_BROADCAST: f64 = 16.0;
/// What it costs to put a packed table's row into a run-time filter.
const FILTER_KEY_COST: f64 = 6.0;

/// Where a run-time filter would be applied.
#[derive(Clone, Copy, PartialEq)]
pub enum FilterSite {
    /// In a scan, which can test only its own columns.
    Scan,
    /// In a scan or later, but before a large motion.
    BeforeMotion,
}

#[derive(Clone, Copy, Debug)]
pub struct Placement {
    pub moves: [Move; 2],
    pub sites: Sites,
    /// Positions among the split's keys: what a side that is redistributed is hashed on.
    pub keys: ArrayVec<[usize; MAX_KEYS]>,
    /// The side whose rows with hot keys stay where they are.
    pub hot: Option<usize>,
    /// Whether the build side is left only the [keys that the other names](super::named_keys).
    pub is_thinned: bool,
}

impl FilterSite {
    fn can_compute(self, key: &Expr) -> bool {
        self == FilterSite::BeforeMotion && !key.is_volatile() && !key.needs_coordinator()
    }
}

impl Placement {
    fn new(moves: [Move; 2], sites: Sites) -> Self {
        Self { moves, sites, keys: ArrayVec::new(), hot: None, is_thinned: false }
    }

    /// The side whose table is broadcast, if any. It must be the build side.
    pub fn packed_side(&self) -> Option<usize> {
        self.moves.iter().position(|how| *how == Move::BroadcastTable)
    }

    /// Whether a side stays where it is only because of [`Graph::locus_for_matching`].
    pub fn relies_on_nullable_copy(&self, graph: &Graph, split: &Split, inputs: [&Locus; 2]) -> bool {
        let is_on_keys = |side: usize, locus: &Locus| {
            locus.keys_among(split.keys().iter().map(|key| key.operands[side].term)).is_some()
        };
        [LEFT, RIGHT].into_iter().any(|side| {
            self.moves[side] == Move::Stay
                && matches!(self.moves[1 - side], Move::Stay | Move::Redistribute)
                && inputs[1 - side].sites == Sites::Spread
                && !is_on_keys(side, inputs[side])
                && is_on_keys(side, &graph.locus_for_matching(split, side, inputs[side]))
        })
    }

    /// Where the result lies, before the join's own equalities are noted.
    pub fn locus(&self, split: &Split, inputs: [&Locus; 2]) -> Locus {
        // A NULL-extended row has NULL for the other side's keys, and lies where its own keys put it.
        let telling: &[usize] = match split.kind {
            _ if self.hot.is_some() => &[],
            JoinKind::Full => &[],
            JoinKind::Inner => &[LEFT, RIGHT],
            _ => &[LEFT],
        };
        let locus = |side: &usize| match self.moves[*side] {
            Move::Stay if inputs[*side].sites == self.sites => Some(*inputs[*side]),
            Move::Redistribute => {
                Some(Locus::hashed(self.sites, self.keys.iter().map(|key| split.keys()[*key].operands[*side].term)))
            }
            _ => None,
        };
        telling.iter().find_map(locus).unwrap_or(self.sites.into())
    }
}

/// One side of a join, over all sites.
#[derive(Clone, Copy)]
pub struct Input<'a> {
    pub locus: &'a Locus,
    pub volume: Volume,
    /// See [`Graph::cautious_rows`].
    pub cautious_rows: f64,
    pub cost: f64,
    /// Whether a motion has already brought its rows to one site.
    pub is_gathered: bool,
}

/// What a join does, over all sites.
#[derive(Clone, Copy)]
pub struct Work {
    pub pairs: f64,
    /// The fraction of those on which the residual is evaluated.
    pub fraction_tried: f64,
    pub rows: f64,
    /// For each side, as the build side.
    pub filtering: [Filtering; 2],
    /// For each side, if its table may be built once and broadcast.
    pub packed: [Option<PackedSize>; 2],
    /// For each side, as the build side.
    pub thinning: [Option<Thinning>; 2],
}

impl Work {
    fn may_pack(&self, side: usize) -> bool {
        self.packed[side].or(self.thinning[side].and_then(|thinning| thinning.packed)).is_some()
    }
}

/// What a build side's run-time filters do to the probe side.
#[derive(Clone, Copy)]
pub struct Filtering {
    /// The fraction of its rows that are left.
    kept: f64,
    /// The fraction of its cost that is saved.
    saved: f64,
}

impl Filtering {
    pub const NONE: Filtering = Filtering { kept: 1.0, saved: 0.0 };
}

/// Lists and costs the placements of one graph's joins.
#[derive(Clone, Copy)]
pub struct Placer {
    pub cluster: Cluster,
    pub options: Options,
    disabled: RuleSet,
    /// The rows to delete from a replicated table are being found, which each segment must do by itself.
    stays_replicated: bool,
    /// A condition calls a function that only the coordinator has.
    needs_coordinator: bool,
    /// Whether rows may be moved even though the join could run where they are.
    may_move: bool,
}

impl Placer {
    pub fn new(planner: &Planner, graph: &Graph) -> Self {
        let may_move = planner.cluster.worker != Sites::Coordinator && !planner.is_in_recursion();
        let mut paths = graph.relations.iter().flat_map(|relation| &relation.paths);
        let stays_replicated =
            paths.any(|path| path.locus.sites == Sites::Replicated && !path.resident_row_ids.is_empty());
        let needs_coordinator = graph.conditions.iter().any(|condition| condition.expr.needs_coordinator());
        let cluster = planner.cluster;
        let options = planner.environment.options;
        Self { cluster, options, disabled: planner.rules().disabled(), stays_replicated, needs_coordinator, may_move }
    }

    pub fn is_enabled(&self, rule: Rule) -> bool {
        !self.disabled.contains(rule)
    }

    /// Whether a test has asked for every run-time filter that is sound, however little it would save.
    /// One setting that forces the rest does not, since a cascade comes only to a join without a filter.
    pub fn forces_filters(&self) -> bool {
        self.options.exaggeration % 2 == 1 && self.options.exaggeration % 32 != 29
    }

    /// Whether it has asked for every transfer too.
    pub fn forces_transfers(&self) -> bool {
        self.options.exaggeration % 4 == 3
    }

    /// Whether it has asked for every table to be broadcast that may be, whatever its rows are like.
    fn forces_table_broadcasts(&self) -> bool {
        self.options.exaggeration % 8 == 5
    }

    /// Whether it has asked for every build side to be thinned by named keys that may be.
    pub fn forces_named_keys(&self) -> bool {
        matches!(self.options.exaggeration % 16, 7 | 13)
    }

    fn is_large(&self) -> bool {
        self.cluster.segments >= MIN_SEGMENTS_FOR_TABLE_BROADCAST || self.cluster.grid.has_relays()
    }

    pub fn may_name_keys(&self) -> bool {
        let rules = [Rule::NamedKeys, Rule::PredicateTransfer, Rule::RuntimeKeyFilter, Rule::IntermediateKeyFilter];
        (self.is_large() || self.forces_named_keys())
            && self.may_move
            && !self.stays_replicated
            && rules.into_iter().all(|rule| self.is_enabled(rule))
    }

    /// Returns the size of the table of `build`, which has so many rows, if it may be built once and broadcast.
    pub fn packed_size(&self, graph: &Graph, split: &Split, build: usize, rows: f64, kept: Kept) -> Option<PackedSize> {
        let is_forced = self.forces_table_broadcasts();
        let may_hash = self.is_enabled(Rule::HashedTableBroadcast);
        if !((self.is_large() || is_forced)
            && self.is_enabled(Rule::TableBroadcast)
            && packing::is_sound(split, build, may_hash))
        {
            return None;
        }
        packing::size(graph, split, build, rows, kept, may_hash).or(is_forced.then(PackedSize::default))
    }

    /// The rule that offered a placement, if the join could have done without it.
    pub fn rule_of(&self, split: &Split, placement: &Placement) -> Option<Rule> {
        match placement.moves {
            _ if placement.hot.is_some() => Some(Rule::SkewJoin),
            [Move::RoundRobin, _] => Some(Rule::RoundRobinJoin),
            [Move::BroadcastTable, _] | [_, Move::BroadcastTable] => Some(Rule::BroadcastJoin),
            [Move::Broadcast, _] | [_, Move::Broadcast] if !self.stays_replicated && !split.keys().is_empty() => {
                Some(Rule::BroadcastJoin)
            }
            _ => None,
        }
    }

    /// Replaces the contents of `found`, and always finds at least one.
    pub fn placements(&self, split: &Split, inputs: [&Locus; 2], work: &Work, found: &mut Vec<Placement>) {
        found.clear();
        let sites = inputs.map(|input| input.sites);
        if self.needs_coordinator {
            return found.push(Placement::new([Move::Gather; 2], Sites::Coordinator));
        }
        if self.stays_replicated {
            let moves = sites.map(|sites| if sites.has_copies() { Move::Stay } else { Move::Broadcast });
            return found.push(Placement::new(moves, Sites::Replicated));
        }
        let is_forced = self.options.force_motions && self.may_move && !split.keys().is_empty();
        if !is_forced && let Some(sites) = in_place(split, inputs) {
            found.push(Placement::new([Move::Stay; 2], sites));
            // Small inputs can have a large result, which one site should not have to make alone.
            if self.may_move
                && sites.has_copies()
                && may_be_copied(split.kind, RIGHT)
                && self.is_enabled(Rule::RoundRobinJoin)
            {
                found.push(Placement::new([Move::RoundRobin, Move::Stay], Sites::Spread));
            }
            return;
        }
        if !split.keys().is_empty() {
            self.redistributions(split, inputs, is_forced, found);
        }
        for (side, other) in [(LEFT, RIGHT), (RIGHT, LEFT)] {
            let moving = |how: Move| if side == LEFT { [how, Move::Stay] } else { [Move::Stay, how] };
            if sites[other].is_single() && !is_forced {
                found.push(Placement::new(moving(Move::Gather), sites[other]));
            }
            let may_broadcast =
                may_be_copied(split.kind, side) && (self.is_enabled(Rule::BroadcastJoin) || split.keys().is_empty());
            if may_broadcast && !sites[other].is_single() {
                let sites = if sites[other] == Sites::Spread { Sites::Spread } else { Sites::Replicated };
                found.push(Placement::new(moving(Move::Broadcast), sites));
            }
            if may_broadcast && sites == [Sites::Spread; 2] && work.may_pack(side) {
                found.push(Placement::new(moving(Move::BroadcastTable), Sites::Spread));
            }
        }
        if self.forces_table_broadcasts() && found.iter().any(|it| it.packed_side().is_some()) {
            found.retain(|it| it.packed_side().is_some());
        }
        if found.is_empty() {
            found.push(Placement::new([Move::Gather; 2], self.cluster.worker));
        }
    }

    fn redistributions(&self, split: &Split, inputs: [&Locus; 2], is_forced: bool, found: &mut Vec<Placement>) {
        let both = Placement::new([Move::Redistribute; 2], Sites::Spread);
        let mut offer = |placement: Placement| {
            found.push(placement);
            for side in [LEFT, RIGHT] {
                let is_hot =
                    placement.moves[side] == Move::Redistribute && split.skew(&placement.keys, side).hot_values > 0.0;
                if is_hot
                    && self.is_enabled(Rule::SkewJoin)
                    && inputs[side].sites == Sites::Spread
                    && may_be_copied(split.kind, 1 - side)
                {
                    found.push(Placement { moves: both.moves, hot: Some(side), ..placement });
                }
            }
        };
        for side in [LEFT, RIGHT].into_iter().filter(|side| inputs[*side].sites == Sites::Spread && !is_forced) {
            if let Some(keys) = inputs[side].keys_among(split.keys().iter().map(|key| key.operands[side].term))
                && inputs[side].narrow_segments().is_none()
            {
                let mut placement = Placement { keys, ..both };
                placement.moves[side] = Move::Stay;
                offer(placement);
            }
        }
        let is_even =
            |key: &usize| split.keys()[*key].operands.iter().all(|it| self.cluster.spreads_evenly(&it.profile));
        let all = 0..split.keys().len();
        let even = if all.len() > 1 { all.clone().find(is_even) } else { None };
        offer(Placement { keys: even.map_or(all, |key| key..key + 1).take(MAX_KEYS).collect(), ..both });
    }

    /// The fraction of the pairs with equal keys that are tried. The matches of a band or a disjunction are looked up.
    pub fn fraction_of_pairs_tried(&self, split: &Split, rows: [f64; 2]) -> f64 {
        let disjunctions = split.residual.iter().filter(|it| it.has_arms && self.is_enabled(Rule::DisjunctiveJoin));
        let band = split.band(rows).filter(|_| self.is_enabled(Rule::BandJoin));
        disjunctions.map(|condition| condition.selectivity).product::<f64>() * band.map_or(1.0, |band| band.selectivity)
    }

    /// In a recursion's step, the side whose table can be built once and kept for all rounds. The planner cannot tell how
    /// many there will be, and each would otherwise read that side whole.
    pub fn kept_side(&self, graph: &Graph, split: &Split) -> Option<usize> {
        let changes = split.sets.map(|set| members(set).any(|member| graph.relations[member].changes));
        let side = match changes {
            [true, false] if *split.kind != JoinKind::Full => RIGHT,
            [false, true] if *split.kind == JoinKind::Inner => LEFT,
            _ => return None,
        };
        self.is_enabled(Rule::RecursionKeepsTable).then_some(side)
    }

    /// Whether the probe rows that match nothing may be dropped early.
    fn may_filter(&self, split: &Split, build: usize, rule: Rule) -> bool {
        let drops_unmatched_probes = match split.kind {
            JoinKind::Inner | JoinKind::Semi => true,
            JoinKind::Full => false,
            _ => build == LEFT,
        };
        drops_unmatched_probes && self.is_enabled(rule)
    }

    /// The run-time filters that come of comparing with a few build rows, as in `at > (SELECT max(at) - 7 ...)`.
    /// Nothing tells beforehand how much they will keep, but they cost next to nothing.
    pub fn bounds(&self, graph: &Graph, split: &Split, build: usize, rows: f64) -> Vec<FilterBasis> {
        if !self.may_filter(split, build, Rule::RuntimeRangeFilter)
            || rows > MAX_BOUNDS && self.options.exaggeration.is_multiple_of(2)
        {
            return Vec::new();
        }
        let is_over = |expr: &Expr, side: usize| is_within(graph.relations_of(expr), split.sets[side]);
        let mut bounds = Vec::new();
        for Condition { expr, .. } in &split.residual {
            let (Expr::Compare(CompareOp::Lt | CompareOp::LtEq, lower, upper)
            | Expr::Compare(CompareOp::Gt | CompareOp::GtEq, upper, lower)) = expr
            else {
                continue;
            };
            let is_plain =
                lower.ty().layout().usual_width().is_some() && !expr.is_volatile() && !expr.needs_coordinator();
            for (probe, bound, is_floor) in [(upper, lower, true), (lower, upper, false)] {
                if is_plain && filtered_column(probe).is_some() && is_over(probe, 1 - build) && is_over(bound, build) {
                    bounds.push(FilterBasis::Bound { probe: (**probe).clone(), build: (**bound).clone(), is_floor });
                }
            }
        }
        bounds
    }

    /// The keys that `build` could make run-time filters of, with their positions.
    fn filtering_keys<'a>(
        &self,
        split: &'a Split,
        build: usize,
        site: FilterSite,
    ) -> impl Iterator<Item = (usize, &'a Key<'a>)> + Clone {
        let keys = if self.may_filter(split, build, Rule::RuntimeKeyFilter) { split.keys() } else { &[] };
        let is_testable = move |probe: &Expr| filtered_column(probe).is_some() || site.can_compute(probe);
        keys.iter().enumerate().filter(move |(_, key)| !key.nulls_equal && is_testable(&key.operands[1 - build].expr))
    }

    /// The run-time filters that `build` makes if it has so many rows: the positions of each one's keys, and what it keeps.
    pub fn runtime_filters(&self, split: &Split, build: usize, rows: f64, site: FilterSite) -> Vec<(Vec<usize>, f64)> {
        let keys = self.filtering_keys(split, build, site);
        let is_forced = self.forces_filters();
        let useful_below = if site == FilterSite::Scan { USEFUL_FILTER } else { USEFUL_BEFORE_MOTION };
        let alone = keys.clone().map(|(position, key)| (position, key.coverage(build, rows)));
        let pays = |position: usize, kept: f64| self.is_worth_making(&split.keys()[position], build, rows, kept);
        let useful = alone.filter(|(position, kept)| *kept < useful_below && pays(*position, *kept) || is_forced);
        let mut filters: Vec<_> = useful.map(|(position, kept)| (vec![position], kept)).collect();
        // A filter on all the keys together can be selective where no single key is: a few accounts may cover every
        // branch and every account number, but not every pair of the two.
        let keys = keys.filter(|(_, key)| {
            let probe = &key.operands[1 - build].expr;
            widened_column(probe).is_some() || site.can_compute(probe)
        });
        if keys.clone().count() > 1 {
            let parts = keys.clone().map(|(_, key)| &key.operands[build].profile);
            let stored_rows = parts.clone().map(|part| part.origin.stored_rows).fold(1.0, f64::max);
            let kept = rows / parts.map(|part| part.domain).product::<f64>().min(stored_rows);
            let best_alone = filters.iter().map(|(_, kept)| *kept).fold(1.0, f64::min);
            let fits = rows < MAX_COMPOSITE_KEYS || self.is_enabled(Rule::LargeKeyFilter);
            // That estimate is little more than a guess, and a filter that removes nothing soon switches itself off.
            let is_worth_trying = site == FilterSite::BeforeMotion && best_alone > USEFUL_FILTER;
            if (is_worth_trying || kept + FALSE_POSITIVES < useful_below * best_alone) && fits || is_forced {
                filters.push((keys.map(|(position, _)| position).collect(), kept));
            }
        }
        filters
    }

    /// A bitmap of keys is cheap. But a row costs about as much to put in a large Bloom filter as to move, and every
    /// segment gets the whole filter. So such a filter must drop more rows than it is made of.
    fn is_worth_making(&self, key: &Key, build: usize, rows: f64, kept: f64) -> bool {
        let Operand { expr, profile, .. } = key.operands[build];
        let is_bitmap = profile.span(expr.ty()).is_some_and(|span| span <= MAX_BITMAP_BITS_PER_ROW * rows);
        let dropped = (1.0 - kept) * key.operands[1 - build].rows;
        is_bitmap || rows < LARGE_MOTION_ROWS || dropped > rows * (1.0 + self.cluster.segments * FILTER_COPY_PER_MOVE)
    }

    pub fn filtering(&self, split: &Split, build: usize, rows: f64) -> Filtering {
        let mut filtering = Filtering::NONE;
        for (keys, kept) in self.runtime_filters(split, build, rows, FilterSite::Scan) {
            let mut parts = keys.iter().map(|key| &split.keys()[*key].operands[1 - build].profile);
            let Some(probe) = parts.next() else { continue };
            if probe.is_scanned && parts.all(|part| part.origin.id == probe.origin.id) {
                let clustering = if keys.len() == 1 { probe.clustering } else { 0.0 };
                filtering.kept = filtering.kept.min(kept + FALSE_POSITIVES);
                // Only the key is read of a row that is dropped; and not even that, if such rows lie together.
                filtering.saved = filtering.saved.max((1.0 - kept) * (0.4 + 0.5 * clustering));
            }
        }
        // What the joins within a larger set would save is not counted, so that a selective join is still done first.
        if !split.sets[1 - build].is_power_of_two() {
            filtering.saved = 0.0;
        }
        filtering
    }

    /// Decides whether to thin the build side. Returns the placement with that choice, and the cost of the motions and the join.
    pub fn settle(
        &self,
        split: &Split,
        placement: Placement,
        inputs: [Input; 2],
        build: usize,
        work: &Work,
    ) -> Option<(Placement, f64)> {
        let is_possible = |packed: Option<PackedSize>| placement.packed_side().is_none() || packed.is_some();
        let whole =
            is_possible(work.packed[build]).then(|| (placement, self.cost(split, &placement, inputs, build, work)));
        let may_thin = inputs[build].locus.sites == Sites::Spread && placement.moves != [Move::Stay; 2];
        let Some(thinning) = work.thinning[build].filter(|it| may_thin && is_possible(it.packed)) else { return whole };
        let (mut inputs, mut work) = (inputs, *work);
        inputs[build].volume.rows *= thinning.kept.expected;
        inputs[build].cautious_rows *= thinning.kept.expected;
        work.packed[build] = thinning.packed;
        let cost = thinning.cost + self.cost(split, &placement, inputs, build, &work);
        let whole = whole.filter(|(_, whole)| *whole <= cost && !self.forces_named_keys());
        whole.or(Some((Placement { is_thinned: true, ..placement }, cost)))
    }

    fn cost(&self, split: &Split, placement: &Placement, mut inputs: [Input; 2], build: usize, work: &Work) -> f64 {
        let probe = 1 - build;
        let mut total = 0.0;
        inputs[build].volume.rows = inputs[build].volume.rows.max(inputs[build].cautious_rows);
        // The filter of a join on one site crosses no motion.
        let reaches_the_scan =
            placement.sites == Sites::Spread || placement.moves[probe] == Move::Stay && !inputs[probe].is_gathered;
        let Filtering { kept, saved } = work.filtering[build];
        if kept < 1.0 && reaches_the_scan {
            total -= saved * inputs[probe].cost;
            total += cost::runtime_filter(inputs[probe].volume.rows * self.cluster.share(inputs[probe].locus.sites));
            // If the filter disappoints, every one of very many segments pays for the whole of a broadcast.
            let is_gamble = placement.moves[probe] == Move::Broadcast && self.cluster.grid.has_relays();
            inputs[probe].volume.rows *= if is_gamble { kept.sqrt() } else { kept };
        }
        let local = [LEFT, RIGHT].map(|side| {
            let Input { locus, mut volume, .. } = inputs[side];
            let is_filtered = side == probe && kept < 1.0 && reaches_the_scan;
            if placement.moves[side] != Move::Stay && !is_filtered && self.is_enabled(Rule::NullKeyFilter) {
                volume = volume.times(split.share_with_keys(side));
            }
            let share = self.share_after(split, placement, side, locus.sites);
            let staying = if placement.hot == Some(side) { split.skew(&placement.keys, side).hot_share } else { 0.0 };
            total += self.cluster.motion_cost(locus.sites, placement.moves[side], volume, share, staying);
            volume.times(share)
        });
        let share = self.cluster.share(placement.sites);
        let asks_only_whether = matches!(split.kind, JoinKind::Semi | JoinKind::Anti | JoinKind::Mark { .. });
        let mut pairs = work.pairs * share;
        if asks_only_whether && split.residual.is_empty() {
            pairs = pairs.min(local[LEFT].rows + local[RIGHT].rows);
        }
        // Where each probe row gives exactly one row, its columns are passed on without a copy.
        let passes_through = (work.rows / inputs[probe].volume.rows - 1.0).abs() < 0.01;
        let copied = Volume { rows: if passes_through { 0.0 } else { work.rows * share }, width: local[probe].width };
        let mut table = local[build];
        if let Some(size) = placement.packed_side().and(work.packed[build]) {
            let bytes = size.bytes(table.rows);
            total += cost::packed_join(bytes, table, local[probe], self.cluster.grid.has_relays());
            total += if kept < 1.0 { FILTER_KEY_COST * table.rows } else { 0.0 };
            table.width = bytes / table.rows;
        } else {
            total += cost::hash_join(table, local[probe]);
        }
        // A band or a disjunction spares the residual, but its rows are still listed and searched.
        if pairs > 1.5 * local[probe].rows {
            total += cost::lists_of_matches(local[build], local[probe]);
        }
        total
            + cost::matches(work.rows * share, table)
            + cost::evaluate(pairs * work.fraction_tried, 2 + 4 * split.residual.len())
            + cost::copy(copied)
    }

    /// The fraction of a side's rows that the busiest site joins.
    fn share_after(&self, split: &Split, placement: &Placement, side: usize, from: Sites) -> f64 {
        let even = self.cluster.share(Sites::Spread);
        match placement.moves[side] {
            Move::Stay => self.cluster.share(from),
            Move::Gather | Move::Broadcast | Move::BroadcastTable => 1.0,
            Move::RoundRobin => even,
            Move::Redistribute => {
                let own = split.skew(&placement.keys, side);
                let extra = match placement.hot {
                    None => own.largest_share,
                    Some(hot) if hot == side => 0.0,
                    Some(hot) => {
                        let domains = placement.keys.iter().map(|key| split.keys()[*key].operands[side].profile.domain);
                        (split.skew(&placement.keys, hot).hot_values / domains.product::<f64>()).max(own.hot_share)
                    }
                };
                even + extra.min(1.0) * (1.0 - even)
            }
        }
    }
}

/// The sides that the executor can build on. To ask only whether the right side has any row, the left is never held.
pub fn build_sides(split: &Split) -> &'static [usize] {
    match split.kind {
        JoinKind::Single | JoinKind::Mark { .. } => &[RIGHT],
        JoinKind::Semi | JoinKind::Anti if split.keys().is_empty() && split.residual.is_empty() => &[RIGHT],
        _ => &[RIGHT, LEFT],
    }
}

fn may_be_copied(kind: &JoinKind, side: usize) -> bool {
    *kind == JoinKind::Inner || side == RIGHT && *kind != JoinKind::Full
}

/// Where the join can run without a motion, if anywhere.
fn in_place(split: &Split, inputs: [&Locus; 2]) -> Option<Sites> {
    let serves = |side: usize| {
        let place = inputs[1 - side].sites;
        let is_safe = place != Sites::Spread || may_be_copied(split.kind, side);
        (inputs[side].sites.is_whole_at(place) && is_safe).then_some(place)
    };
    let terms = |side: usize| split.keys().iter().map(move |key| key.operands[side].term);
    let is_hashed_like = |side: usize| {
        inputs[side].keys_among(terms(side)).is_some_and(|keys| {
            inputs[1 - side].is_hashed_on(keys.iter().map(|key| split.keys()[*key].operands[1 - side].term))
        })
    };
    let are_spread = inputs.iter().all(|input| input.sites == Sites::Spread);
    let are_on_same_segments = inputs[LEFT].narrow_segments() == inputs[RIGHT].narrow_segments();
    let colocated = || {
        (are_spread && are_on_same_segments && (is_hashed_like(LEFT) || is_hashed_like(RIGHT))).then_some(Sites::Spread)
    };
    serves(RIGHT).or_else(|| serves(LEFT)).or_else(colocated)
}
