//! Remembers, for each set of relations, the candidate joins that might be part of the best plan.
//!
//! A candidate is dropped when another is cheaper and its rows are as well placed, or is so much cheaper that it could
//! pay for a motion. Candidates are small records that point at their inputs, so that trying one allocates nothing.

use expr::Column;
use foldhash::HashMap;
use plan::logical::JoinKind;

use super::early_aggregation::{EarlyAggregation, Point, local_reduction};
use super::graph::Graph;
use super::named_keys::NamedKeys;
use super::packing::Kept;
use super::placement::{Filtering, Input, Placement, Placer, Work, build_sides};
use super::relation_set::{Set, is_within};
use super::split::{LEFT, RIGHT, Split};
use crate::cost::{self, Volume};
use crate::feedback::{Feedback, JoinChoice};
use crate::locus::{Locus, Sites, Term};
use crate::place::Move;

/// How many candidates are kept for a set; and as many again that have aggregated early.
const KEPT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CandidateId(u32);

#[derive(Clone, Copy)]
pub struct Candidate {
    pub set: Set,
    pub step: Step,
    pub locus: Locus,
    /// The estimated rows. They are fewer than the set's own estimate if the candidate aggregates early or removes
    /// duplicates.
    pub rows: f64,
    pub cost: f64,
    pub is_aggregated: bool,
}

impl Candidate {
    /// Whether it was aggregated early, or is a relation without its duplicates. `entry` is that of its set.
    pub fn is_reduced(&self, entry: &Entry) -> bool {
        self.is_aggregated || matches!(self.step, Step::Leaf(_)) && self.rows < 0.9 * entry.rows
    }

    /// Whether it is a relation whose rows have been moved to one site.
    fn is_gathered(&self, graph: &Graph) -> bool {
        let Step::Leaf(path) = self.step else { return false };
        self.locus.sites.is_single() && graph.relations[self.set.trailing_zeros() as usize].paths[path].has_motion()
    }
}

#[derive(Clone, Copy)]
pub enum Step {
    /// The relation's path with this position.
    Leaf(usize),
    Join {
        inputs: [CandidateId; 2],
        placement: Placement,
        build: usize,
    },
    EarlyAggregate {
        input: CandidateId,
        point: Point,
        /// On each segment.
        groups: Volume,
        /// The column on which the groups are then brought together and completed, if they are.
        completed_by: Option<Column>,
    },
}

pub struct Entry {
    pub rows: f64,
    pub width: f64,
    cautious_rows: f64,
    /// The values that a later join, or the operator above, could want the rows hashed on.
    interesting: Vec<Term>,
    /// The best first.
    pub candidates: Vec<CandidateId>,
    /// Whether early aggregation has been tried on the candidates as they now are.
    is_sealed: bool,
}

impl Entry {
    fn new(graph: &Graph, set: Set, rows: f64) -> Self {
        Self {
            rows,
            width: graph.width(set),
            cautious_rows: graph.cautious_rows(set),
            interesting: graph.interesting_terms(set),
            candidates: Vec::new(),
            is_sealed: false,
        }
    }
}

pub struct Search<'a> {
    pub graph: &'a Graph,
    pub placer: Placer,
    pub early_aggregation: Option<&'a EarlyAggregation>,
    feedback: &'a Feedback,
    /// The sets whose estimates the feedback has changed, and by what factor.
    corrections: Vec<(Set, f64)>,
    entries: HashMap<Set, Entry>,
    candidates: Vec<Candidate>,
    placements: Vec<Placement>,
}

impl<'a> Search<'a> {
    pub fn new(
        graph: &'a Graph,
        placer: Placer,
        early_aggregation: Option<&'a EarlyAggregation>,
        feedback: &'a Feedback,
    ) -> Self {
        let mut search = Self {
            graph,
            placer,
            early_aggregation,
            feedback,
            corrections: Vec::new(),
            entries: HashMap::default(),
            candidates: Vec::new(),
            placements: Vec::new(),
        };
        for (index, relation) in graph.relations.iter().enumerate() {
            let set = 1 << index;
            let mut entry = Entry::new(graph, set, relation.rows);
            for (position, path) in relation.paths.iter().enumerate() {
                let locus = path.locus;
                let rows = path.rows;
                let cost = path.cost;
                entry.candidates.push(CandidateId(search.candidates.len() as u32));
                search.candidates.push(Candidate {
                    set,
                    step: Step::Leaf(position),
                    locus,
                    rows,
                    cost,
                    is_aggregated: false,
                });
            }
            search.entries.insert(set, entry);
        }
        search
    }

    pub fn candidate(&self, id: CandidateId) -> &Candidate {
        &self.candidates[id.0 as usize]
    }

    pub fn entry(&self, set: Set) -> &Entry {
        &self.entries[&set]
    }

    pub fn is_planned(&self, set: Set) -> bool {
        self.entries.get(&set).is_some_and(|entry| !entry.candidates.is_empty())
    }

    /// The rows that a split yields. The first estimate for a set stands for all the splits that make it.
    pub fn estimate(&mut self, split: &Split) -> f64 {
        let set = split.sets[LEFT] | split.sets[RIGHT];
        if let Some(entry) = self.entries.get(&set) {
            return entry.rows;
        }
        let rows = split.size(split.sets.map(|set| self.entry(set).rows)).rows;
        let rows = if self.feedback.knows_sizes() { self.corrected(split.sets, rows) } else { rows };
        self.entries.insert(set, Entry::new(self.graph, set, rows));
        rows
    }

    /// Corrects the estimate for the join of two sets. A smaller join that straddles the two passes its own error on.
    fn corrected(&mut self, sides: [Set; 2], mut rows: f64) -> f64 {
        let set = sides[LEFT] | sides[RIGHT];
        let straddles = |part: Set| is_within(part, set) && sides.iter().all(|side| !is_within(part, *side));
        for (_, factor) in self.corrections.iter().filter(|(part, _)| straddles(*part)) {
            rows = (rows * factor).clamp(1.0, 1e30);
        }
        let Some(bounds) = self.feedback.rows_of(self.graph.id_of(set)) else { return rows };
        self.corrections.push((set, bounds.correct(rows) / rows));
        bounds.correct(rows)
    }

    /// Makes the joins of this graph that the feedback fixes. One whose inputs no longer lie as they did is made freely.
    pub fn repeat_fixed_joins(&mut self) {
        let all = self.graph.all();
        let tree = self.graph.id_of(all);
        for choice in self.feedback.fixed_joins.iter().filter(|choice| choice.tree == tree) {
            let [a, b] = choice.sets;
            self.join_as(a, b, Some(choice));
            if !self.is_planned(a | b) {
                self.join(a, b);
            }
        }
    }

    /// Tries every method of joining two sets, if both have been planned and they may be joined.
    pub fn join(&mut self, a: Set, b: Set) {
        self.join_as(a, b, None);
    }

    fn join_as(&mut self, a: Set, b: Set, fixed: Option<&JoinChoice>) {
        debug_assert!(a & b == 0, "the two sides of a join share no relation");
        if !self.is_planned(a) || !self.is_planned(b) {
            return;
        }
        let Some(split) = Split::new(self.graph, a, b) else { return };
        split.sets.into_iter().for_each(|set| self.seal(set));
        let rows = self.estimate(&split);
        let input_rows = split.sets.map(|set| self.entry(set).rows);
        let pairs = match split.kind {
            JoinKind::Inner => rows / split.residual_selectivity(input_rows).max(1e-15),
            _ => split.size(input_rows).pairs,
        };
        let fraction_tried = self.placer.fraction_of_pairs_tried(&split, input_rows);
        let filtering = [LEFT, RIGHT].map(|build| match fixed {
            Some(JoinChoice { has_key_filters: false, .. }) => Filtering::NONE,
            _ => self.placer.filtering(&split, build, input_rows[build]),
        });
        let packed =
            [LEFT, RIGHT].map(|build| self.placer.packed_size(self.graph, &split, build, input_rows[build], Kept::ALL));
        let thinning = [LEFT, RIGHT].map(|build| {
            let named = NamedKeys::of(&self.placer, self.graph, &split, build, input_rows[build])?;
            Some(named.thinning(&self.placer, self.graph, &split, build, input_rows[build]))
        });
        let work = Work { pairs, fraction_tried, rows, filtering, packed, thinning };

        let Some(mut entry) = self.entries.remove(&(a | b)) else { return };
        let mut placements = std::mem::take(&mut self.placements);
        let inputs = split.sets.map(|set| &self.entries[&set]);
        let mut memo = Memo { placer: &self.placer, candidates: &mut self.candidates, entry: &mut entry, fixed };
        for left in &inputs[LEFT].candidates {
            for right in &inputs[RIGHT].candidates {
                memo.join(self.graph, &split, inputs, [*left, *right], work, &mut placements);
            }
        }
        self.placements = placements;
        self.entries.insert(a | b, entry);
    }

    /// Adds the candidates that aggregate a set's rows before they are joined further.
    pub fn seal(&mut self, set: Set) {
        let (Some(early_aggregation), Some(entry)) = (self.early_aggregation, self.entries.get_mut(&set)) else {
            return;
        };
        if std::mem::replace(&mut entry.is_sealed, true) {
            return;
        }
        let share = self.placer.cluster.share(Sites::Spread);
        let rows = entry.rows;
        let width = entry.width;
        let mut inputs = entry.candidates.clone();
        let mut memo = Memo { placer: &self.placer, candidates: &mut self.candidates, entry, fixed: None };
        inputs.retain(|id| memo.candidate(*id).locus.sites == Sites::Spread && !memo.candidate(*id).is_aggregated);
        for point in early_aggregation.points(self.graph, set) {
            let Some(all_groups) = early_aggregation.groups(self.graph, point, rows) else { continue };
            let local = local_reduction(all_groups, rows * share);
            let key = early_aggregation.completing_key(self.graph, point, all_groups, rows);
            for input in inputs.iter().copied() {
                let candidate = Candidate { is_aggregated: true, ..*memo.candidate(input) };
                let volume = Volume { rows: candidate.rows * share, width };
                let before = candidate.cost + volume.rows * early_aggregation.key_cost(point);
                let key = key.filter(|key| !candidate.locus.keeps_together(&[key.id.into()]));
                // When other queries compete for memory, a large partial aggregate is emptied too often to reduce much.
                // So if the groups can be completed by a motion instead, only a small partial aggregate is considered.
                let local = local.filter(|groups| key.is_none() || cost::is_safe_partial_aggregate(*groups));
                if let Some(groups) = local {
                    let step = Step::EarlyAggregate { input, point, groups, completed_by: None };
                    let cost = cost::aggregate(volume, groups);
                    memo.offer(Candidate { step, rows: groups.rows / share, cost: before + cost, ..candidate });
                } else if let Some(key) = key {
                    let groups = all_groups.times(share);
                    let moved = Volume { rows: candidate.rows, ..all_groups };
                    let cost = self.placer.cluster.motion_cost(Sites::Spread, Move::Redistribute, moved, share, 0.0)
                        + cost::aggregate(volume, groups);
                    let locus =
                        with_equalities(Locus::hashed(Sites::Spread, [key.id.into()].into_iter()), self.graph, set);
                    let step = Step::EarlyAggregate { input, point, groups, completed_by: Some(key) };
                    memo.offer(Candidate { step, locus, rows: all_groups.rows, cost: before + cost, ..candidate });
                }
            }
        }
    }
}

/// One entry, while candidates are being added to it.
struct Memo<'a> {
    placer: &'a Placer,
    candidates: &'a mut Vec<Candidate>,
    entry: &'a mut Entry,
    /// If this is set, only joins that agree with it are tried.
    fixed: Option<&'a JoinChoice>,
}

impl Memo<'_> {
    fn join(
        &mut self,
        graph: &Graph,
        split: &Split,
        entries: [&Entry; 2],
        ids: [CandidateId; 2],
        mut work: Work,
        placements: &mut Vec<Placement>,
    ) {
        let candidates = ids.map(|id| self.candidates[id.0 as usize]);
        // At most one side of a join may be aggregated early, since partial results are not scaled by the sizes of the
        // other side's groups.
        if candidates[LEFT].is_aggregated && candidates[RIGHT].is_aggregated {
            return;
        }
        let are_reduced = || [LEFT, RIGHT].map(|side| candidates[side].is_reduced(entries[side]));
        if self.fixed.is_some_and(|fixed| fixed.are_reduced != are_reduced()) {
            return;
        }
        let is_aggregated = candidates[LEFT].is_aggregated || candidates[RIGHT].is_aggregated;
        let thinned = [LEFT, RIGHT].map(|side| (candidates[side].rows / entries[side].rows).min(1.0));
        work.pairs *= thinned[LEFT] * thinned[RIGHT];
        work.rows *= if *split.kind == JoinKind::Inner { thinned[LEFT] * thinned[RIGHT] } else { thinned[LEFT] };

        let set = split.sets[LEFT] | split.sets[RIGHT];
        let input_cost = candidates[LEFT].cost + candidates[RIGHT].cost;
        let loci = [&candidates[LEFT].locus, &candidates[RIGHT].locus];
        let inputs = [LEFT, RIGHT].map(|side| Input {
            locus: loci[side],
            volume: Volume { rows: candidates[side].rows, width: entries[side].width },
            cautious_rows: entries[side].cautious_rows * thinned[side],
            cost: candidates[side].cost,
            is_gathered: candidates[side].is_gathered(graph),
        });
        // The columns of partial groups are not those by which the size was judged.
        work.packed = [LEFT, RIGHT].map(|side| work.packed[side].filter(|_| !candidates[side].is_aggregated));
        work.thinning = [LEFT, RIGHT].map(|side| work.thinning[side].filter(|_| !candidates[side].is_aggregated));
        let kept_side = self.placer.kept_side(graph, split);
        let for_matching = [LEFT, RIGHT].map(|side| graph.locus_for_matching(split, side, loci[side]));
        self.placer.placements(split, for_matching.each_ref(), &work, placements);
        for placement in placements.iter() {
            let is_allowed = |build: &&usize| {
                placement.packed_side().or(kept_side).is_none_or(|side| side == **build)
                    && self.fixed.is_none_or(|it| it.allows(placement.moves, placement.hot, **build))
            };
            // A broadcast that passes its cap loses its run-time filters.
            let is_fallback = self.fixed.is_some_and(|it| it.moves != placement.moves);
            let work = if is_fallback { Work { filtering: [Filtering::NONE; 2], ..work } } else { work };
            let costs = build_sides(split)
                .iter()
                .filter(is_allowed)
                .filter_map(|build| Some((*build, self.placer.settle(split, *placement, inputs, *build, &work)?)));
            let Some((build, (placement, cost))) = costs.min_by(|(_, a), (_, b)| a.1.total_cmp(&b.1)) else { continue };
            let step = Step::Join { inputs: ids, placement, build };
            let locus = placement.sites.into();
            let mut candidate =
                Candidate { set, step, locus, rows: work.rows.max(1.0), cost: input_cost + cost, is_aggregated };
            if !self.is_hopeless(&candidate) {
                candidate.locus =
                    with_equalities(placement.locus(split, loci), graph, set).known_by(&self.entry.interesting);
                self.offer(candidate);
            }
        }
    }

    fn score(&self, candidate: &Candidate) -> f64 {
        candidate.cost + cost::ROW_AHEAD * candidate.rows * self.placer.cluster.share(Sites::Spread)
    }

    fn rivals(&self, candidate: &Candidate) -> impl Iterator<Item = &Candidate> {
        let kept = self.entry.candidates.iter().map(|id| &self.candidates[id.0 as usize]);
        kept.filter(move |other| other.is_aggregated == candidate.is_aggregated)
    }

    /// Whether no locus could make up for what the candidate costs.
    fn is_hopeless(&self, candidate: &Candidate) -> bool {
        let Some(best) = self.rivals(candidate).next().map(|best| self.score(best)) else { return false };
        let cluster = self.placer.cluster;
        let how = if candidate.locus.sites.has_copies() { Move::Broadcast } else { Move::Redistribute };
        let volume = Volume { rows: candidate.rows, width: self.entry.width };
        best + cluster.motion_cost(Sites::Spread, how, volume, cluster.share(Sites::Spread), 0.0)
            < self.score(candidate)
    }

    fn offer(&mut self, candidate: Candidate) {
        let beats = |a: &Candidate, b: &Candidate| {
            let lies_as_well = a.locus == b.locus || a.locus.sites == Sites::Spread && b.locus.is_strewn();
            a.is_aggregated == b.is_aggregated && lies_as_well && self.score(a) <= self.score(b)
        };
        if self.rivals(&candidate).any(|other| beats(other, &candidate)) {
            return;
        }
        let mut kept: Vec<CandidateId> =
            self.entry.candidates.iter().copied().filter(|id| !beats(&candidate, self.candidate(*id))).collect();
        let place = kept.partition_point(|id| self.score(self.candidate(*id)) <= self.score(&candidate));
        kept.insert(place, CandidateId(self.candidates.len() as u32));
        self.candidates.push(candidate);
        self.entry.candidates.clone_from(&kept);

        let mut counts = [0; 2];
        kept.retain(|id| {
            let count = &mut counts[usize::from(self.candidate(*id).is_aggregated)];
            *count += 1;
            *count == 1 || *count <= KEPT && !self.is_hopeless(self.candidate(*id))
        });
        self.entry.candidates = kept;
    }

    fn candidate(&self, id: CandidateId) -> &Candidate {
        &self.candidates[id.0 as usize]
    }
}

/// Notes in a locus the equalities that hold in every row of a set.
fn with_equalities(mut locus: Locus, graph: &Graph, set: Set) -> Locus {
    let applied = graph.conditions.iter().filter(|it| it.owner.is_none() && is_within(it.relations, set));
    for equality in applied.filter_map(|condition| condition.equality.as_ref()) {
        locus.equate(equality.operands[0].term, equality.operands[1].term);
    }
    locus
}
