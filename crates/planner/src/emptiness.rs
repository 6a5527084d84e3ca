//! Makes *probes*: small queries that show a part of a statement to have no rows, so that it need not be computed.
//!
//! A plan is cut into *regions*. A region is a tree of joins, filters and the like, in which each output row comes from
//! one row of each of the region's *parts* and satisfies each of its conjuncts. So a region is empty if any part is, or
//! any two parts have no match, or any node between the parts and the root is empty. Each of those is one probe.
//! Whatever else lies beneath a region, such as the input of an aggregate or the optional side of an outer join,
//! starts a region of its own. `dispatch` decides when to run the probes.
//!
//! Invariant: a region is replaced only if some valid evaluation of the statement gives it no rows. A WITH query that
//! may give other rows each time is therefore never probed on behalf of just some of its readers.

use std::collections::{BTreeMap, BTreeSet};

use expr::{AggregateFunction, Column, ColumnId, CompareOp, Expr};
use itertools::Itertools;
use model::{Rule, Rules, Value};
use plan::logical::{CteId, JoinKind, Logical};

use crate::Rewritten;
use crate::rewrite::{contains, prune, writes};
use crate::scalar::{ColumnSet, as_literal, ids, rejects_nulls, size, substitute};

/// A join of many tables has too many pairs to try.
const MAX_PROBES: usize = 500;
/// Nested projections could double a conjunct at each level. A probe is sound without any of its conjuncts.
const MAX_CONJUNCT: usize = 500;

/// The positions of the inputs that lead from the root to a node.
type Address = Vec<usize>;

/// Asks whether the product of `parts` has a row that satisfies `conjuncts`. If it has none, neither has `region`.
pub struct Probe {
    region: Address,
    parts: Vec<Address>,
    conjuncts: Vec<Expr>,
}

/// Hands out the probes of one plan, from the leaves up, and removes the regions that they find empty.
pub struct Prober {
    plan: Rewritten,
    pending: std::vec::IntoIter<Probe>,
    /// The definition of each WITH query. One that reads another has a longer address.
    definitions: BTreeMap<CteId, Address>,
    /// The nodes whose probes ran out of time. A probe that needs one of them would too.
    slow: Vec<Address>,
    emptied: Vec<Address>,
    joins_at_first: usize,
}

impl Prober {
    pub fn new(plan: Rewritten) -> Self {
        let root = &plan.root;
        let mut finder = Finder { root, probes: Vec::new(), definitions: BTreeMap::new() };
        if !root.is_volatile() {
            finder.search_region(Address::new(), false);
        }
        let Finder { probes, definitions, .. } = finder;
        let joins_at_first = joins_in(root);
        Self { plan, pending: probes.into_iter(), definitions, slow: Vec::new(), emptied: Vec::new(), joins_at_first }
    }

    /// The next probe that is worth running, and its query, which returns one row or none.
    pub fn next_probe(&mut self, rules: &Rules) -> Option<(Probe, Rewritten)> {
        loop {
            let probe = self.pending.next()?;
            if let Some(mut root) = self.query_of(&probe) {
                prune(&mut root, ColumnSet::new(), rules);
                let columns = self.plan.columns.clone();
                return Some((probe, Rewritten { root, outputs: Vec::new(), columns }));
            }
        }
    }

    pub fn note_empty(&mut self, probe: Probe) {
        let region = probe.region.iter().fold(&mut self.plan.root, |node, i| node.inputs_mut().swap_remove(*i));
        *region = Logical::Values { columns: region.outputs(), rows: Vec::new() };
        self.slow.retain(|slow| !slow.starts_with(&probe.region));
        self.emptied.push(probe.region);
    }

    pub fn note_slow(&mut self, probe: Probe) {
        if probe.parts.len() == 1 {
            self.slow.extend(probe.parts);
        }
    }

    /// The plan without its empty regions, if that spares it a join.
    pub fn into_smaller_plan(mut self, rules: &Rules) -> Option<Rewritten> {
        if self.emptied.is_empty() {
            return None;
        }
        // This also drops each WITH query that has lost all of its readers.
        prune(&mut self.plan.root, ids(&self.plan.outputs), rules);
        (joins_in(&self.plan.root) < self.joins_at_first && rules.try_fire(Rule::EmptinessProbes)).then_some(self.plan)
    }

    fn query_of(&self, probe: &Probe) -> Option<Logical> {
        let is_gone = |emptied: &Address| {
            probe.region.starts_with(emptied)
                || probe.parts.iter().any(|part| part != emptied && part.starts_with(emptied))
        };
        if self.emptied.iter().any(is_gone) {
            return None;
        }
        let node = |address: &Address| node_at(&self.plan.root, address);
        let definitions = self.definitions_read_by(&probe.parts)?;
        for (address, _) in &definitions {
            let is_shared = !address.starts_with(&probe.region);
            if writes(node(address)) || is_shared && !node(address).is_repeatable() {
                return None;
            }
        }
        let mut needed = probe.parts.iter().chain(definitions.iter().map(|(address, _)| address));
        if needed.any(|address| self.slow.iter().any(|slow| slow.starts_with(address))) {
            return None;
        }

        let condition = Expr::all(probe.conjuncts.clone());
        let rows = match &probe.parts[..] {
            [only] => node(only).clone().filter(condition),
            [left, right] => node(left).clone().join(JoinKind::Inner, node(right).clone(), condition),
            _ => unreachable!("a probe has one part or two"),
        };
        let first_row = Logical::Limit { input: Box::new(rows), offset: 0, limit: Some(1) };
        let define = |body, (address, cte): (Address, CteId)| Logical::With {
            cte,
            definition: Box::new(node(&address).clone()),
            body: Box::new(body),
        };
        Some(definitions.into_iter().sorted_by_key(|(address, _)| address.len()).rfold(first_row, define))
    }

    /// The WITH queries outside `parts` that they read, directly or not. `None` if they read a recursion's last round.
    fn definitions_read_by(&self, parts: &[Address]) -> Option<BTreeSet<(Address, CteId)>> {
        let mut found = BTreeSet::new();
        let mut pending = parts.to_vec();
        while let Some(address) = pending.pop() {
            for cte in free_ctes(node_at(&self.plan.root, &address)) {
                let definition = self.definitions.get(&cte)?;
                if found.insert((definition.clone(), cte)) {
                    pending.push(definition.clone());
                }
            }
        }
        Some(found)
    }
}

#[derive(Default)]
struct Region {
    parts: Vec<Address>,
    /// The filters and joins above the parts, inputs first.
    inner_nodes: Vec<Address>,
    conjuncts: Vec<Expr>,
}

impl Region {
    /// Spells the conjuncts in the columns of the node beneath.
    fn substitute(&mut self, definitions: &[(Column, Expr)]) {
        let spelled_out = self.conjuncts.drain(..).map(|conjunct| substitute(conjunct, definitions));
        self.conjuncts = spelled_out.filter(|conjunct| size(conjunct) <= MAX_CONJUNCT).collect();
    }
}

struct Finder<'a> {
    root: &'a Logical,
    probes: Vec<Probe>,
    definitions: BTreeMap<CteId, Address>,
}

impl Finder<'_> {
    /// Lists the probes of the regions beneath `address`, and then those of its own region.
    fn search_region(&mut self, address: Address, is_definition: bool) {
        let node = node_at(self.root, &address);
        if !is_definition && joins_in(node) == 0 && !contains(node, &|node| matches!(node, Logical::With { .. })) {
            return;
        }
        let mut region = Region::default();
        self.collect(address.clone(), &mut region);
        if writes(node) {
            return;
        }

        let columns = region.parts.iter().map(|part| ids(&node_at(self.root, part).outputs())).collect_vec();
        let conjuncts_on = |columns: &ColumnSet| {
            region.conjuncts.iter().filter(|conjunct| conjunct.columns().is_subset(columns)).cloned().collect_vec()
        };
        let singles = region.parts.iter().zip(&columns).map(|(part, own)| (vec![part.clone()], conjuncts_on(own)));
        let pairs = (0..columns.len()).array_combinations().filter_map(|[left, right]| {
            let conjuncts = conjuncts_on(&columns[left].union(&columns[right]).copied().collect());
            let links = |conjunct: &Expr| [left, right].iter().all(|i| !conjunct.columns().is_subset(&columns[*i]));
            let parts = vec![region.parts[left].clone(), region.parts[right].clone()];
            conjuncts.iter().any(links).then_some((parts, conjuncts))
        });
        let subtrees = region.inner_nodes.iter().map(|inner| (vec![inner.clone()], Vec::new()));
        let probes = singles.chain(pairs).chain(subtrees).take(MAX_PROBES - self.probes.len());
        self.probes.extend(probes.map(|(parts, conjuncts)| Probe { region: address.clone(), parts, conjuncts }));
    }

    /// Adds the node at `address`, which must have a row if the region is to have one.
    fn collect(&mut self, address: Address, region: &mut Region) {
        let input = |position: usize| [&address[..], &[position]].concat();
        let node = node_at(self.root, &address);
        match node {
            Logical::Filter { predicate, .. } => {
                region.conjuncts.extend(predicate.clone().into_conjuncts());
                self.collect(input(0), region);
                region.inner_nodes.push(address);
            }
            Logical::Project { exprs, .. } => {
                region.substitute(exprs);
                self.collect(input(0), region);
            }
            Logical::Recursive { .. }
                if let carried = carried_columns(node)
                    && !carried.is_empty() =>
            {
                region.substitute(&carried);
                self.collect(input(0), region);
                self.search_region(input(1), false);
                region.inner_nodes.push(address);
            }
            Logical::Sort { .. } | Logical::Window { .. } | Logical::Series { .. } => self.collect(input(0), region),
            Logical::Limit { offset: 0, limit: None | Some(1..), .. } => self.collect(input(0), region),
            Logical::With { cte, .. } => {
                self.definitions.insert(*cte, input(0));
                self.search_region(input(0), true);
                self.collect(input(1), region);
            }
            Logical::Join { kind, left, right, condition } => {
                let is_required = |side: &Logical| {
                    let columns = ids(&side.outputs());
                    region.conjuncts.iter().any(|conjunct| rejects_nulls(conjunct, &columns))
                };
                let required = match kind {
                    JoinKind::Inner | JoinKind::Semi => [true, true],
                    JoinKind::Left | JoinKind::Single => [true, is_required(right)],
                    JoinKind::Anti | JoinKind::Mark { .. } => [true, false],
                    JoinKind::Full => [is_required(left), is_required(right)],
                };
                if required == [true, true] {
                    region.conjuncts.extend(condition.clone().into_conjuncts());
                }
                for (position, is_required) in required.into_iter().enumerate() {
                    if is_required {
                        self.collect(input(position), region);
                    } else {
                        self.search_region(input(position), false);
                    }
                }
                if required == [false, false] { &mut region.parts } else { &mut region.inner_nodes }.push(address);
            }
            _ => {
                (0..node.inputs().len()).for_each(|position| self.search_region(input(position), false));
                let arms = region.conjuncts.iter().filter_map(|conjunct| required_arm(node, conjunct));
                region.parts.extend(arms.map(|arm| [&address[..], &arm].concat()));
                region.parts.push(address);
            }
        }
    }
}

/// The way from an aggregate over a union to the one input of the union without which no group satisfies `conjunct`.
/// INTERSECT and EXCEPT have this shape: they count a column that is NULL in one input and not in the other.
fn required_arm(aggregate: &Logical, conjunct: &Expr) -> Option<Address> {
    let Logical::Aggregate { input, aggregates, .. } = aggregate else { return None };
    let counted_by = |count: &Expr| {
        let (_, call) = aggregates.iter().find(|(column, _)| count.as_column() == Some(*column))?;
        (call.function == AggregateFunction::Count && !call.distinct && call.filter.is_none()).then_some(&call.args[..])
    };
    let Expr::Compare(op, count, bound) = conjunct else { return None };
    let [Expr::Column(counted)] = counted_by(count)? else { return None };
    let needs_null = match op {
        CompareOp::Gt if **bound == Expr::bigint(0) => false,
        CompareOp::Lt if counted_by(bound)?.is_empty() => true,
        _ => return None,
    };

    let mut way = vec![0];
    let mut node = &**input;
    while let Logical::Project { input, .. } = node {
        way.push(0);
        node = input;
    }
    let Logical::UnionAll { columns, inputs } = node else { return None };
    let position = columns.iter().position(|column| column == counted)?;
    let may_supply = |(arm, own): &(Logical, Vec<Column>)| {
        let Logical::Project { exprs, .. } = arm else { return true };
        let constant = exprs.iter().find(|(column, _)| *column == own[position]).and_then(|(_, expr)| as_literal(expr));
        constant.is_none_or(|value| matches!(value, Value::Null) == needs_null)
    };
    way.push(inputs.iter().positions(may_supply).exactly_one().ok()?);
    Some(way)
}

/// The columns of a recursion that every round passes on unchanged, each with the seed's column that it starts as.
/// If there is one, every row of the recursion descends from one row of the seed.
fn carried_columns(recursion: &Logical) -> Vec<(Column, Expr)> {
    let Logical::Recursive { cte, columns, seed, step, .. } = recursion else { return Vec::new() };
    let mut scans = 0;
    step.0.visit(&mut |node| scans += usize::from(matches!(node, Logical::CteScan { cte: read, .. } if read == cte)));
    itertools::izip!(columns, &seed.1, &step.1)
        .filter(|(own, _, next)| scans == 1 && source_of(&step.0, **next) == Some((*cte, own.id)))
        .map(|(own, first, _)| (*own, (*first).into()))
        .collect()
}

/// The WITH query, and the column of it, that `column` repeats in every row of `node`.
fn source_of(node: &Logical, column: Column) -> Option<(CteId, ColumnId)> {
    match node {
        Logical::CteScan { cte, columns } => Some((*cte, columns.iter().find(|(own, _)| *own == column)?.1)),
        Logical::Project { input, exprs } => {
            source_of(input, exprs.iter().find(|(own, _)| *own == column)?.1.as_column()?)
        }
        Logical::Filter { input, .. } => source_of(input, column),
        Logical::Join { kind: JoinKind::Inner, left, right, .. } => {
            source_of(left, column).or_else(|| source_of(right, column))
        }
        Logical::Join { kind, left, .. } if *kind != JoinKind::Full => source_of(left, column),
        _ => None,
    }
}

fn node_at<'a>(root: &'a Logical, address: &[usize]) -> &'a Logical {
    address.iter().fold(root, |node, position| node.inputs()[*position])
}

fn joins_in(root: &Logical) -> usize {
    let mut joins = 0;
    root.visit(&mut |node| joins += usize::from(matches!(node, Logical::Join { .. })));
    joins
}

/// The WITH queries that a plan reads and does not define.
fn free_ctes(root: &Logical) -> BTreeSet<CteId> {
    let mut read = BTreeSet::new();
    let mut defined = BTreeSet::new();
    root.visit(&mut |node| match node {
        Logical::CteScan { cte, .. } => read.extend([*cte]),
        Logical::With { cte, .. } | Logical::Recursive { cte, .. } => defined.extend([*cte]),
        _ => {}
    });
    &read - &defined
}
