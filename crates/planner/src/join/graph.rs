//! The relations of a join, each already planned, and the conditions between them.
//!
//! Equalities are closed under transitivity: from `a = b` and `b = c`, `a` may join `c` first. Such equalities form
//! a *class*, of which each join needs to test only one.
//!
//! Invariant: a class has at most one member in each relation, so all its members within a joined set are equal.

use std::collections::{BTreeMap, HashMap};

use expr::{Column, ColumnId, CompareOp, Expr, equal_means_same};
use itertools::Itertools;
use model::{Result, Rule, Rules};
use plan::logical::JoinKind;
use plan::lookup::Sides;
use plan::physical::{HotKeys, Operator};

use super::flatten::{Flat, Leaf, Projections};
use super::limits::Limit;
use super::relation_set::{Set, is_within, members};
use super::split::Split;
use super::used_keys::used_keys;
use crate::cost::{self, Volume};
use crate::estimate::{ColumnProfile, Profile};
use crate::feedback::{HotValues, ResultId};
use crate::locus::{Locus, Sites, Term};
use crate::path::{Choices, Path};
use crate::place::{Planner, needs_one_copy};
use crate::scalar::{ColumnSet, columns_of, widened_column};

/// A class of n members has n² equalities. Those that would make it larger stay on their own.
const MAX_CLASS: usize = 8;
const MANY_NULLS: f64 = 0.1;
const MIN_TRUSTED_SELECTIVITY: f64 = 1e-4;
/// A semi join's keys are worth a motion of their own if each is on so many segments.
const MIN_COPIES_WORTH_MEETING: f64 = 3.0;

pub struct Graph {
    pub relations: Vec<Relation>,
    pub conditions: Vec<Condition>,
    pub columns: Vec<GraphColumn>,
    pub projections: Projections,
    /// All the relations' columns. Its number of rows means nothing.
    pub profile: Profile,
    homes: HashMap<ColumnId, Set>,
    /// In the order of their relations.
    nullable_copies: Vec<NullableCopy>,
}

/// A column that a left join equates with a value of its left side. In its result the two are equal, or the column is NULL.
struct NullableCopy {
    source: Term,
    copy: Term,
    /// The relations of that equality.
    relations: Set,
}

pub struct Relation {
    id: ResultId,
    pub rows: f64,
    /// The rows of the largest table beneath it, before any filter.
    pub stored_rows: f64,
    pub paths: Vec<Path>,
    pub attachment: Option<Attachment>,
    pub neighbours: Set,
    /// Whether it differs between the rounds of a recursion.
    pub changes: bool,
}

pub struct Attachment {
    pub kind: JoinKind,
    /// The relations that the join's left side must contain before this relation can be joined to it.
    pub requires: Set,
    /// The fraction of the left rows that find a match, judging by the keys seen so far.
    matched: f64,
}

pub struct Condition {
    pub expr: Expr,
    /// The relations that the condition needs. It is evaluated by the first join that contains all of them.
    pub relations: Set,
    /// The attached relation whose ON clause it is part of.
    pub owner: Option<usize>,
    pub equality: Option<Equality>,
    pub selectivity: f64,
    /// For a condition on two relations: the limits that it implies, and whether its arms can be looked up.
    pub limits: Vec<Limit>,
    pub has_arms: bool,
}

pub struct Equality {
    pub operands: [Operand; 2],
    pub nulls_equal: bool,
    pub class: Option<usize>,
    /// See [`ColumnProfile::frequent_matches`].
    pub frequent_matches: f64,
}

pub struct Operand {
    pub expr: Expr,
    pub term: Term,
    pub relations: Set,
    pub profile: ColumnProfile,
    /// The rows of the largest of its relations.
    pub rows: f64,
    /// How many of its values are hot, and the fraction of the rows that they hold.
    pub hot: (f64, f64),
    pub largest_share: f64,
    /// Whether so many of its values are NULL that those rows should not move, if they can match nothing.
    pub has_many_nulls: bool,
    /// What an earlier attempt found hot among the keys of redistributions whose first key this was.
    pub hot_values: Vec<HotValues>,
}

pub struct GraphColumn {
    pub column: Column,
    pub relation: Set,
    /// The relations of the conditions that use it.
    pub users: Set,
    pub is_wanted: bool,
    pub width: f64,
}

impl Graph {
    pub fn new(planner: &mut Planner, flat: Flat, wanted: &ColumnSet) -> Result<Self> {
        let Flat { mut leaves, mut conditions, projections, .. } = flat;
        let profile = Profile { rows: 1.0, columns: BTreeMap::new() };
        let relations = Vec::new();
        let homes = HashMap::new();
        let mut graph = Self {
            relations,
            conditions: Vec::new(),
            columns: Vec::new(),
            projections,
            profile,
            homes,
            nullable_copies: Vec::new(),
        };
        let outputs = leaves.iter().map(leaf_outputs).collect_vec();
        for (index, columns) in outputs.iter().enumerate() {
            graph.homes.extend(columns.iter().map(|column| (column.id, 1 << index)));
        }
        conditions.retain(|(condition, owner)| {
            let relations = graph.relations_of(condition);
            let only = members(relations).next().unwrap_or(0);
            let is_local = owner.is_none() && relations.count_ones() <= 1 && leaves[only].attachment.is_none();
            if is_local {
                leaves[only].node = leaves[only].node.take().filter(condition.clone());
            }
            !is_local
        });
        for leaf in leaves {
            graph.add_relation(planner, leaf, &conditions)?;
        }
        if conditions.iter().any(|(condition, _)| condition.is_volatile()) {
            let left = &mut graph.relations[0].paths;
            *left = left.drain(..).map(|path| planner.pin(path)).collect();
            // Nor may each copy of a replicated table test it while it finds its own rows to change.
            let would_differ = |path: &Path| {
                !path.resident_row_ids.is_empty() && conditions.iter().any(|(it, _)| needs_one_copy(it, path))
            };
            for Relation { paths, .. } in &mut graph.relations[1..] {
                *paths =
                    paths.drain(..).map(|path| if would_differ(&path) { planner.pin(path) } else { path }).collect();
            }
        }
        conditions.iter().for_each(|(condition, owner)| graph.narrow_dimension(condition, *owner));
        graph.add_conditions(planner, conditions);
        graph.add_columns(outputs, wanted);
        if planner.rules().is_enabled(Rule::NullableKeyColocation) {
            graph.nullable_copies = graph.conditions.iter().filter_map(|it| graph.nullable_copy(it)).collect();
            graph.nullable_copies.sort_by_key(|it| it.relations);
        }
        Ok(graph)
    }

    pub fn all(&self) -> Set {
        Set::MAX >> (Set::BITS as usize - self.relations.len())
    }

    pub fn id_of(&self, set: Set) -> ResultId {
        ResultId::of_join(members(set).map(|member| self.relations[member].id))
    }

    pub fn relations_of(&self, expr: &Expr) -> Set {
        expr.columns().iter().filter_map(|id| self.homes.get(id)).fold(0, |all, home| all | home)
    }

    pub fn neighbours(&self, set: Set) -> Set {
        members(set).fold(0, |all, member| all | self.relations[member].neighbours) & !set
    }

    /// The fewest rows that a set is trusted to have. Estimates of very selective filters are often far too low,
    /// and a hash table is a costly place to find that out.
    pub fn cautious_rows(&self, set: Set) -> f64 {
        members(set).map(|member| self.relations[member].stored_rows).fold(0.0, f64::max) * MIN_TRUSTED_SELECTIVITY
    }

    /// The values that a join to come, or the operator above, could want a set's rows hashed on.
    pub fn interesting_terms(&self, set: Set) -> Vec<Term> {
        let pending = self.conditions.iter().filter(|condition| !is_within(condition.relations, set));
        let operands = pending.filter_map(|condition| condition.equality.as_ref()).flat_map(|it| &it.operands);
        let wanted = self.columns.iter().filter(|column| column.is_wanted && column.relation & set != 0);
        let keys = operands.filter(|operand| is_within(operand.relations, set)).map(|operand| operand.term);
        let mut terms = keys.collect_vec();
        for NullableCopy { source, copy, .. } in self.nullable_copies_within(set).rev() {
            terms.extend(terms.contains(copy).then_some(*source));
        }
        terms.extend(wanted.map(|column| Term::from(column.column.id)));
        terms
    }

    /// Where those rows of one side lie that can match. A row with a NULL key cannot, so it may lie anywhere.
    pub fn locus_for_matching(&self, split: &Split, side: usize, locus: &Locus) -> Locus {
        let mut locus = *locus;
        if split.keys().iter().all(|key| !key.nulls_equal) {
            self.nullable_copies_within(split.sets[side]).for_each(|it| locus.add_nullable_copy(it.source, it.copy));
        }
        locus
    }

    fn nullable_copies_within(&self, set: Set) -> impl DoubleEndedIterator<Item = &NullableCopy> {
        self.nullable_copies.iter().filter(move |it| is_within(it.relations, set))
    }

    fn nullable_copy(&self, condition: &Condition) -> Option<NullableCopy> {
        let own = 1 << condition.owner?;
        let [a, b] = &condition.equality.as_ref()?.operands;
        let (source, copy) = if b.relations == own { (a, b) } else { (b, a) };
        // An expression of the right side's columns need not be NULL when they are.
        let is_copy = copy.relations == own && source.relations & own == 0 && widened_column(&copy.expr).is_some();
        let is_left_join = matches!(self.attachment(own)?.kind, JoinKind::Left | JoinKind::Single);
        (is_copy && is_left_join).then_some(NullableCopy {
            source: source.term,
            copy: copy.term,
            relations: condition.relations,
        })
    }

    /// The attachment, if the set is one attached relation.
    pub fn attachment(&self, set: Set) -> Option<&Attachment> {
        self.relations.get(set.trailing_zeros() as usize)?.attachment.as_ref().filter(|_| set.is_power_of_two())
    }

    /// The bytes of each of a set's rows that something later needs.
    pub fn width(&self, set: Set) -> f64 {
        let is_needed = |column: &&GraphColumn| column.is_wanted || !is_within(column.users, set);
        self.columns
            .iter()
            .filter(|column| column.relation & set != 0)
            .filter(is_needed)
            .map(|column| column.width)
            .sum()
    }

    fn add_relation(&mut self, planner: &mut Planner, leaf: Leaf, conditions: &[(Expr, Option<usize>)]) -> Result<()> {
        let index = self.relations.len();
        let outputs = leaf.node.outputs();
        let id = ResultId::of(&leaf.node);
        let changes = planner.is_in_recursion() && planner.changes(&leaf.node);
        let Choices { mut profile, mut paths } = planner.plan(leaf.node)?;
        let own = conditions.iter().filter(|(_, owner)| *owner == Some(index)).map(|(condition, _)| condition);
        let attachment = leaf.attachment.map(|(kind, left)| self.attach(index, kind, left, conditions));
        if let Some(Attachment { kind: JoinKind::Semi | JoinKind::Anti | JoinKind::Mark { .. }, .. }) = attachment {
            let used = columns_of(own);
            let keys = outputs.into_iter().filter(|column| used.contains(&column.id)).collect();
            let deduplicated = without_most_duplicates(planner, &paths[0], &profile, keys);
            paths.extend(deduplicated.into_iter().map(|path| path.made_by(Rule::SemiJoinDeduplication)));
        }
        if let Some(Attachment { kind: JoinKind::Mark { mark, .. }, .. }) = attachment {
            profile.add_unknown([mark]);
        }
        let stored_rows = profile.columns.values().map(|column| column.origin.stored_rows).fold(1.0, f64::max);
        self.profile.rows = self.profile.rows.max(profile.rows);
        self.profile.columns.append(&mut profile.columns);
        self.relations.push(Relation {
            id,
            rows: profile.rows,
            stored_rows,
            paths,
            attachment,
            neighbours: 0,
            changes,
        });
        Ok(())
    }

    /// Works out which relations an attached relation needs on its left. They are a subset of `left`, which holds all
    /// that the query joined before it.
    fn attach(&self, index: usize, kind: JoinKind, left: Set, conditions: &[(Expr, Option<usize>)]) -> Attachment {
        let owned_by =
            |wanted| conditions.iter().filter(move |(_, owner)| *owner == wanted).map(|(condition, _)| condition);
        let named = owned_by(Some(index)).fold(0, |all, condition| all | self.relations_of(condition)) & left;
        // An uncorrelated subquery goes with the relations that a predicate compares it to.
        let mut predicates = owned_by(None).map(|condition| self.relations_of(condition));
        let compared = predicates.find(|set| set & 1 << index != 0 && set & left != 0).filter(|_| named == 0);
        // A join that can fail must not see rows which the joins beneath it would have removed.
        let can_fail = kind == JoinKind::Single || owned_by(Some(index)).any(Expr::can_fail);
        let requires = match compared {
            Some(set) => set & left,
            None if can_fail => left,
            None if named == 0 => left & left.wrapping_neg(),
            None => named,
        };
        Attachment { kind, requires, matched: 1.0 }
    }

    fn narrow_dimension(&mut self, condition: &Expr, owner: Option<usize>) {
        let Some((key, used)) = used_keys(condition, &self.profile) else { return };
        let relation = members(self.relations_of(&key.into())).next();
        if let Some(relation) = relation.filter(|relation| owner.is_none_or(|owner| owner == *relation)) {
            let rows = &mut self.relations[relation].rows;
            *rows = (*rows * self.profile.narrow_table(key.id, used)).max(1.0);
        }
    }

    fn add_conditions(&mut self, planner: &mut Planner, conditions: Vec<(Expr, Option<usize>)>) {
        let mut classes: Vec<Vec<(Expr, Set)>> = Vec::new();
        for (condition, owner) in conditions {
            if owner.is_some() || !self.add_to_class(&mut classes, &condition, planner.rules()) {
                self.add_condition(planner, condition, owner, None);
            }
        }
        for (class, equals) in classes.into_iter().enumerate() {
            for (index, (a, _)) in equals.iter().enumerate() {
                for (b, _) in &equals[index + 1..] {
                    let equality = Expr::Compare(CompareOp::Eq, Box::new(a.clone()), Box::new(b.clone()));
                    self.add_condition(planner, equality, None, Some(class));
                }
            }
        }
        for index in 0..self.relations.len() {
            if let Some(Attachment { requires, .. }) = self.relations[index].attachment
                && self.relations[index].neighbours & requires == 0
            {
                self.connect(1 << index | 1 << requires.trailing_zeros());
            }
        }
    }

    /// Returns whether the condition is an equality that the classes now imply.
    fn add_to_class(&self, classes: &mut Vec<Vec<(Expr, Set)>>, condition: &Expr, rules: &Rules) -> bool {
        let Expr::Compare(CompareOp::Eq, a, b) = condition else { return false };
        let operands = [a, b].map(|operand| ((**operand).clone(), self.relations_of(operand)));
        if operands.iter().any(|(_, set)| !set.is_power_of_two() || self.attachment(*set).is_some()) {
            return false;
        }
        let is_touched = |class: &Vec<(Expr, Set)>| operands.iter().any(|operand| class.contains(operand));
        let merged = classes.iter().filter(|class| is_touched(class)).flatten().chain(&operands).unique().cloned();
        let merged = merged.collect_vec();
        if merged.len() > MAX_CLASS || !merged.iter().map(|(_, set)| set).all_unique() {
            return false;
        }
        if merged.len() > 2 && !rules.try_fire(Rule::EquivalenceClasses) {
            return false;
        }
        classes.retain(|class| !is_touched(class));
        classes.push(merged);
        true
    }

    fn add_condition(&mut self, planner: &mut Planner, expr: Expr, owner: Option<usize>, class: Option<usize>) {
        let mut relations = self.relations_of(&expr) | owner.map_or(0, |owner| 1 << owner);
        self.connect(relations);
        relations |= self.attachment(relations).map_or(0, |attachment| attachment.requires);
        let equality = match &expr {
            Expr::Compare(op @ (CompareOp::Eq | CompareOp::NotDistinct), a, b) if !expr.is_volatile() => {
                let operands = [a, b].map(|operand| self.operand(planner, operand, owner));
                let is_joining = operands.iter().all(|operand| operand.relations != 0);
                let frequent_matches = operands[0].profile.frequent_matches(&operands[1].profile);
                is_joining.then_some(Equality {
                    operands,
                    nulls_equal: *op == CompareOp::NotDistinct,
                    class,
                    frequent_matches,
                })
            }
            _ => None,
        };
        if let (Some(owner), Some(Equality { operands, .. })) = (owner, &equality)
            && let Some(attachment) = &mut self.relations[owner].attachment
            && let Some(own) = operands.iter().find(|operand| operand.relations == 1 << owner)
        {
            let covered = own.profile.distinct / operands[0].profile.joint_domain(&operands[1].profile);
            attachment.matched = attachment.matched.min(covered);
        }
        let selectivity = self.profile.selectivity(&expr);
        let named = self.relations_of(&expr);
        let is_of_first = |id| self.homes.get(&id) == Some(&(named & named.wrapping_neg()));
        let sides = Some(Sides(&is_of_first)).filter(|_| named.count_ones() == 2 && equality.is_none());
        let has_arms = sides.is_some_and(|sides| sides.keys_of_arms(&expr).is_some());
        let limits = sides.into_iter().flat_map(|sides| sides.limits(&expr)).map(|it| Limit::new(it, self)).collect();
        self.conditions.push(Condition { expr, relations, owner, equality, selectivity, limits, has_arms });
    }

    fn connect(&mut self, set: Set) {
        members(set).for_each(|member| self.relations[member].neighbours |= set & !(1 << member));
    }

    fn operand(&self, planner: &mut Planner, expr: &Expr, owner: Option<usize>) -> Operand {
        let relations = self.relations_of(expr);
        let mut profile = self.profile.of_key(expr);
        let expr = &expr::as_join_key(expr);
        // To the joins after its own, an outer join's right side is NULL wherever it found no match.
        if let Some(attachment) = self.attachment(relations).filter(|_| owner.is_none_or(|it| relations != 1 << it)) {
            profile.extend_with_nulls(1.0 - attachment.matched);
        }
        let hot = profile.values_above(planner.cluster.hot_fraction());
        let hot_values = planner.environment.feedback.hot_values.iter();
        Operand {
            expr: expr.clone(),
            term: planner.terms.of(expr),
            relations,
            rows: members(relations).map(|member| self.relations[member].rows).fold(1.0, f64::max),
            hot: hot.fold((0.0, 0.0), |(count, total), (_, share)| (count + 1.0, total + share)),
            largest_share: profile.largest_share(),
            // Left in place as a hot key, they would have the other side move though it lay well.
            has_many_nulls: profile.null_fraction >= MANY_NULLS
                || planner.cluster.grid.has_relays() && profile.null_fraction > planner.cluster.hot_fraction(),
            hot_values: hot_values.filter(|hot| hot.keys.first() == Some(expr)).cloned().collect(),
            profile,
        }
    }

    fn add_columns(&mut self, outputs: Vec<Vec<Column>>, wanted: &ColumnSet) {
        let mut wanted = wanted.clone();
        for (column, expr) in self.projections.0.iter().rev().flatten() {
            if wanted.contains(&column.id) {
                wanted.extend(expr.columns());
            }
        }
        let mut users: HashMap<ColumnId, Set> = HashMap::new();
        for condition in &self.conditions {
            condition.expr.columns().into_iter().for_each(|id| *users.entry(id).or_default() |= condition.relations);
        }
        let columns = outputs.into_iter().flatten().map(|column| GraphColumn {
            column,
            relation: self.homes[&column.id],
            users: users.get(&column.id).copied().unwrap_or(0),
            is_wanted: wanted.contains(&column.id),
            width: self.profile.width_of([column.id]),
        });
        self.columns = columns.filter(|column| column.is_wanted || column.users != 0).collect();
    }
}

/// A mark counts as a column of the relation that is looked into.
fn leaf_outputs(leaf: &Leaf) -> Vec<Column> {
    let mut outputs = leaf.node.outputs();
    if let Some((JoinKind::Mark { mark, .. }, _)) = leaf.attachment {
        outputs.push(mark);
    }
    outputs
}

/// A relation that is only searched for a match needs each key once, which may be far less to move and to hold. Returns a
/// path on which each segment drops its own repeats, and one on which equal keys then meet, if those drop many.
fn without_most_duplicates(planner: &mut Planner, path: &Path, profile: &Profile, keys: Vec<Column>) -> Vec<Path> {
    let is_allowed = planner.rules().is_enabled(Rule::SemiJoinDeduplication)
        && path.locus.sites == Sites::Spread
        && !keys.is_empty()
        && keys.iter().all(|key| equal_means_same(key.ty));
    if !is_allowed {
        return Vec::new();
    }
    let share = planner.cluster.share(Sites::Spread);
    let distinct = profile.group(&keys);
    let groups = planner.local_groups(path, &keys, &distinct);
    let width = groups.output.width;
    // A relayed row is moved twice, so a smaller saving is worth trying for.
    let max_kept = if planner.cluster.grid.has_relays() { 0.9 } else { 0.75 };
    let local = planner.partial_groups(path.clone(), keys.clone(), Vec::new(), width, groups);
    let mut paths = Vec::from_iter((local.rows < max_kept * path.rows).then(|| local.clone()));
    let terms = keys.iter().map(|key| key.id.into()).collect_vec();
    if MIN_COPIES_WORTH_MEETING * distinct.rows > local.rows || local.locus.keeps_together(&terms) {
        return paths;
    }
    let cost =
        cost::aggregate(Volume { rows: local.rows * share, width }, Volume { rows: distinct.rows * share, width });
    let moved = planner.redistribute(local, keys.iter().map(|&key| key.into()).collect(), HotKeys::None, width);
    paths.push(moved.then(Operator::Aggregate { keys, aggregates: Vec::new(), partial: false }, distinct.rows, cost));
    paths
}
