//! Ends a recursion once the limits that read it have their rows.
//!
//! PostgreSQL makes a recursion's rows as they are asked for, so people write one without an end and put a LIMIT on it. Here
//! that works by itself only while the rows stream to the limit. They do not if they are stored for several readers, made for
//! all outer rows at once, or sorted.
//!
//! So each limit states a [`Demand`], which is passed down to the recursion. Each round then has one more row, its *tally*,
//! which counts for each demand the rows that have reached the limit so far. It is made by a copy of the nodes between the
//! recursion and the limit. A round is followed by another only while some count is short. All this is an ordinary plan, so
//! a correlated recursion gets a tally for each outer value when it is decorrelated.
//!
//! What a copy could not repeat, such as `random()` or a row's number, the recursion first [`absorb`]s.
//!
//! Invariant: a recursion is cut only between rounds, and its rows are then sorted in the order in which they were made. So
//! every limit takes the rows that it would have taken from the whole.

mod absorb;
mod rounds;

use std::collections::{HashMap, HashSet};

use expr::{Aggregate, AggregateFunction, Column, CompareOp, Expr, Meaning, SortKey};
use itertools::Itertools;
use model::Type;
use plan::logical::{CteId, JoinKind, Logical};
use plan::{Columns, Frame, FrameBound, FrameUnits, RowOrder, RowOrders, Window, WindowCall, WindowFunction};

use self::absorb::{absorbed, looks_up, numbers_rows};
use self::rounds::{always_rises, has_one_row_a_round, is_plainly_endless, keeps_growing};
use crate::rewrite::contains;
use crate::scalar::{ColumnSet, any, as_bound, ids, rename};
use crate::subquery_joins::{correlated_columns, is_subquery};

/// Each demand is a column and a part of the step. Nested WITH queries could otherwise double them at each level.
const MAX_DEMANDS: usize = 32;
const MAX_COPIED_NODES: usize = 200;
/// A limit above may be met long before a later bound on a row's number is.
const NEAR_ROW: i64 = 10_000;

/// Returns whether a volatile call may have gone into both the seed and the step of one.
pub fn end_recursions(root: &mut Logical, columns: &mut Columns) -> bool {
    if !contains(root, &is_recursion) {
        return false;
    }
    let mut pass = Pass {
        columns,
        orders: RowOrders::within(root),
        outer: ColumnSet::new(),
        ctes: HashMap::new(),
        read_once: HashSet::new(),
        has_absorbed: false,
    };
    pass.visit(root, None);
    pass.has_absorbed
}

/// What one limit needs of a node.
#[derive(Clone)]
struct Demand {
    /// So many rows must reach the limit.
    rows: Expr,
    /// One row, of the subqueries that `rows` uses.
    subqueries: Option<Logical>,
    /// The nodes that lead from the limit down to here, as far as they can drop or add rows.
    path: Vec<Hop>,
    /// Whether something on the way takes all rows before it passes one on.
    is_blocked: bool,
    /// Whether it reads stored rows, so that what guards it does not guard the recursion.
    is_stored: bool,
    /// Whether a sort stands before the limit. It takes all rows too, unless its input is limited first.
    is_sorted: bool,
    /// Whether the path has a join that could be far dearer within the recursion, on its one site and in each round.
    is_dear: bool,
    /// Whether it stands for a reader of a WITH query that has no limit, and so may need all rows.
    is_whole: bool,
    /// Whether the limit becomes a window, which takes rows in their order only if they are sorted.
    is_numbered: bool,
    /// Whether its rows may be endless and are joined with sorted ones. Only once they are cut can that order be kept.
    leads_sorted_side: bool,
}

impl Demand {
    fn of(rows: Expr, is_blocked: bool) -> Demand {
        Demand {
            rows,
            subqueries: None,
            path: Vec::new(),
            is_blocked,
            is_stored: false,
            is_sorted: false,
            is_dear: false,
            is_whole: false,
            is_numbered: false,
            leads_sorted_side: false,
        }
    }

    fn whole() -> Demand {
        Demand { is_whole: true, ..Demand::of(Expr::bigint(0), true) }
    }

    /// Whether the rows are joined with sorted ones, whose order the limit takes unless the recursion is sorted too.
    fn follows_another_side(&self) -> bool {
        self.is_sorted && self.is_dear
    }
}

#[derive(Clone)]
struct Hop {
    /// Its input on the path has been taken out. A union has none after that.
    node: Logical,
    input: usize,
}

/// `None` if all rows may be needed.
type Demands = Option<Vec<Demand>>;

struct Pass<'a> {
    columns: &'a mut Columns,
    orders: RowOrders,
    /// The columns of enclosing queries that the node may use.
    outer: ColumnSet,
    /// The WITH queries that the node may read, with the demands on those that lead to a recursion.
    ctes: HashMap<CteId, Demands>,
    /// Those that have one scan. Their rows will stream to it, unless the rule that inlines them is off.
    read_once: HashSet<CteId>,
    has_absorbed: bool,
}

impl Pass<'_> {
    fn visit(&mut self, node: &mut Logical, demands: Demands) {
        match node {
            Logical::With { cte, definition, body } => {
                if is_worth_copying(definition) {
                    self.copy_into_scans(*cte, definition, body);
                    *node = body.take();
                    return self.visit(node, demands);
                }
                let mut scans = 0;
                body.visit(&mut |it| scans += usize::from(matches!(it, Logical::CteScan { cte: id, .. } if id == cte)));
                self.read_once.extend((scans == 1).then_some(*cte));
                self.ctes.insert(*cte, self.leads_to_recursion(definition).then(Vec::new));
                self.visit(body, demands);
                let demands = self.ctes.remove(cte).flatten();
                self.visit(definition, demands.filter(|demands| !demands.is_empty()));
            }
            Logical::CteScan { cte, columns } => {
                let Some(known) = self.ctes.get_mut(cte) else { return };
                let names = columns.iter().map(|(own, id)| (*own, Column { id: *id, ty: own.ty }.into()));
                let renaming = Logical::unit().project(names.collect());
                let is_shared = !self.read_once.contains(cte);
                let stored = |it: Demand| Demand { is_blocked: it.is_blocked || is_shared, is_stored: true, ..it };
                let demands = demands.unwrap_or_else(|| vec![Demand::whole()]);
                let own = demands.into_iter().map(|it| pass(stored(it), &renaming, 0)).collect::<Demands>();
                let both = known.take().zip(own).map(|(known, own): (_, Vec<_>)| [known, own].concat());
                *known = both.filter(|all| all.len() <= MAX_DEMANDS);
            }
            Logical::Recursive { cte, seed: (seed, _), step: (step, _), .. } => {
                self.visit(seed, None);
                self.ctes.insert(*cte, None);
                self.visit(step, None);
                self.ctes.remove(cte);
                let Some(demands) = demands else { return };
                let is_whole = demands.iter().any(|demand| demand.is_whole);
                // The sort would burden the readers of all rows too.
                let needs_sort = |demand: &Demand| if is_whole { demand.is_numbered } else { demand.is_blocked };
                if !is_whole && self.should_end(node, &demands) {
                    self.end(node, &demands);
                } else if !demands.iter().any(|demand| needs_sort(demand) && !demand.follows_another_side()) {
                    return;
                }
                self.sort_as_made(node);
            }
            Logical::Join { kind, left, right, .. } if demands.is_some() && is_worth_storing(kind, left, right) => {
                let (cte, definition) = self.store(right);
                *node = node.take().after(cte, definition);
                self.visit(node, demands);
            }
            _ if demands.iter().flatten().any(|demand| cannot_count_through(demand, node))
                && let Some(plan) = absorbed(node, self.columns) =>
            {
                *node = plan;
                self.has_absorbed = true;
                self.visit(node, demands);
            }
            _ => {
                if let Some((cte, definition)) = self.store_count(node) {
                    *node = node.take().after(cte, definition);
                    return self.visit(node, demands);
                }
                if let Some((demand, counted)) = computed_limit(node) {
                    self.visit(counted, Some(vec![demand]));
                    return subqueries_of_counts(node).into_iter().for_each(|it| self.visit(it, None));
                }
                let is_limited = demands.as_ref().is_some_and(|demands| demands.iter().all(|it| !it.is_whole));
                if let Some((demand, counted)) = bounded_numbering(node, if is_limited { NEAR_ROW } else { i64::MAX }) {
                    return self.visit(counted, Some(vec![demand]));
                }
                let outer = self.outer.clone();
                for position in 0..node.inputs().len() {
                    if !self.leads_to_recursion(node.inputs()[position]) {
                        continue;
                    }
                    if let (1, Logical::Join { left, .. }) = (position, &*node) {
                        self.outer.extend(ids(&left.outputs()));
                    }
                    let mut input = node.inputs_mut()[position].take();
                    let mut below = self.demands_on(node, position, &input, &demands);
                    let hides_order = self.joins_sorted_side(node, position) && input.may_be_endless();
                    below.iter_mut().flatten().for_each(|demand| demand.leads_sorted_side |= hides_order);
                    self.visit(&mut input, below);
                    // If it has not been cut, it must end by itself. A sort without keys says so.
                    if hides_order && input.may_be_endless() && !contains(&input, &cannot_end) {
                        input = input.keeping_order();
                    }
                    *node.inputs_mut()[position] = input;
                }
                self.outer = outer;
                if demands.iter().flatten().any(|demand| demand.is_numbered) && self.takes_rows_as_made(node) {
                    self.sort_as_made(node);
                }
            }
        }
    }

    /// Leaves a scan in a plan's place, and returns the definition that it reads.
    fn store(&mut self, plan: &mut Logical) -> (CteId, Logical) {
        let (definition, renamed) = plan.duplicate(self.columns);
        let cte = self.columns.add_cte();
        let columns = plan.outputs().into_iter().map(|column| (column, renamed[&column.id].id)).collect();
        *plan = Logical::CteScan { cte, columns };
        (cte, definition)
    }

    /// Stores a subquery of a computed limit, if its copy in the tally of an endless recursion might give another count.
    fn store_count(&mut self, node: &mut Logical) -> Option<(CteId, Logical)> {
        computed_limit(node).filter(|(_, counted)| contains(counted, &is_plainly_endless))?;
        subqueries_of_counts(node).into_iter().find(|it| can_be_made_to_repeat(it)).map(|it| self.store(it))
    }

    /// Whether it is a join whose other side has an order, which is lost if this side may be endless.
    /// No limit can cut a side of a full join, so that must go on streaming.
    fn joins_sorted_side(&self, node: &Logical, position: usize) -> bool {
        matches!(node, Logical::Join { kind: JoinKind::Inner | JoinKind::Left, right, .. }
            if position == 0 && self.orders.of(right) >= RowOrder::Windowed)
    }

    /// Whether it is a limit whose rows have no order but that in which a recursion made them.
    fn takes_rows_as_made(&self, node: &Logical) -> bool {
        matches!(node, Logical::Limit { input, limit: Some(_), .. } | Logical::Limit { input, offset: 1.., .. }
            if self.leads_to_recursion(input) && input.free_columns().is_empty() && self.orders.of(input) < RowOrder::Windowed)
    }

    fn leads_to_recursion(&self, node: &Logical) -> bool {
        contains(node, &|it| match it {
            Logical::CteScan { cte, .. } => matches!(self.ctes.get(cte), Some(Some(_))),
            _ => is_recursion(it),
        })
    }

    /// What a node needs of the `input` that has been taken out of it.
    fn demands_on(&self, node: &Logical, position: usize, input: &Logical, demands: &Demands) -> Demands {
        let first_rows = |rows: u64| {
            let demand = Demand::of(Expr::bigint(rows.try_into().ok()?), !input.free_columns().is_empty());
            let is_numbered = demand.is_blocked && matches!(node, Logical::Limit { .. });
            Some(vec![Demand { is_sorted: self.orders.of(input) >= RowOrder::Windowed, is_numbered, ..demand }])
        };
        let is_lateral = match node {
            Logical::Limit { offset, limit: Some(limit), .. } => return first_rows(offset.checked_add(*limit)?),
            Logical::Join { kind: JoinKind::Mark { test, .. }, .. } if position == 1 && *test == Expr::TRUE => {
                return first_rows(1);
            }
            Logical::Join { left, .. } if position == 1 => !correlated_columns(left, input).is_empty(),
            Logical::Join { right, .. } => !correlated_columns(input, right).is_empty(),
            _ => false,
        };
        if let (true, 1, Logical::Join { kind, condition, .. }) = (is_lateral, position, node) {
            // No left row needs more rows than all together. Its columns are outer ones here, which only a filter may use.
            let of_one_row = |demand: &Demand| {
                let only_filters = demand.path.iter().all(|hop| matches!(hop.node, Logical::Filter { .. }));
                let filter = Logical::Filter { input: Box::new(Logical::unit()), predicate: condition.clone() };
                let demand = pass(demand.clone(), &filter, 0).filter(|_| *kind == JoinKind::Inner && only_filters)?;
                Some(Demand { is_dear: true, ..demand })
            };
            return demands.as_ref()?.iter().map(of_one_row).collect();
        }
        let is_dear = match node {
            Logical::Join { kind, left, right, .. } => {
                let other = if position == 0 { right } else { left };
                is_lateral || !(other.has_at_most_one_row() || *kind == JoinKind::Single)
            }
            _ => false,
        };
        let below = |demand: &Demand| {
            let demand = pass(demand.clone(), node, position)?;
            Some(Demand { is_dear: demand.is_dear || is_dear, ..demand })
        };
        demands.as_ref()?.iter().map(below).collect()
    }

    fn should_end(&self, recursion: &Logical, demands: &[Demand]) -> bool {
        let own_arguments = ids(&recursion.free_columns());
        // Such a recursion can be given any work, since it would never have answered.
        let is_endless = is_plainly_endless(recursion)
            || recursion.may_be_endless() && demands.iter().any(|demand| demand.leads_sorted_side);
        let is_countable = |demand: &Demand| {
            let counted = along(&demand.path, no_rows(&recursion.outputs()), false);
            let has_one_count = has_repeatable_count(&counted);
            let wanted = demand.subqueries.clone().unwrap_or_else(Logical::unit).filter(is_null(demand.rows.clone()));
            let is_exact = has_one_count && wanted.is_repeatable();
            let counted = counted.join(JoinKind::Single, wanted, Expr::TRUE);
            let arguments = ids(&counted.free_columns());
            // A recursion that all outer rows share would be made again for each.
            let is_shared = own_arguments.is_empty() && !arguments.is_empty();
            let needs_coordinator = contains(&counted, &|it| it.exprs().into_iter().any(Expr::needs_coordinator));
            let may_fail_needlessly = demand.is_stored && counted.can_fail();
            let is_affordable =
                is_endless || !(demand.is_dear || is_shared || needs_coordinator || may_fail_needlessly);
            is_exact && self.can_be_copied(&counted) && is_affordable && !(is_shared && recursion.is_volatile())
        };
        // A join streams only if it builds its table from the other side, and does not spill.
        let is_joined = |demand: &Demand| demand.path.iter().any(|hop| matches!(hop.node, Logical::Join { .. }));
        demands
            .iter()
            .any(|it| it.is_blocked || it.is_stored || it.is_sorted || it.is_dear || is_endless && is_joined(it))
            && demands.iter().all(is_countable)
    }

    /// Whether a copy of a plan could stand at the node that is being visited.
    fn can_be_copied(&self, plan: &Logical) -> bool {
        let mut defined: Vec<_> = self.ctes.keys().copied().collect();
        let mut is_in_scope = ids(&plan.free_columns()).is_subset(&self.outer);
        let mut nodes = 0;
        plan.visit(&mut |node| {
            nodes += 1;
            match node {
                Logical::With { cte, .. } | Logical::Recursive { cte, .. } => defined.push(*cte),
                Logical::CteScan { cte, .. } => is_in_scope &= defined.contains(cte),
                _ => {}
            }
        });
        is_in_scope && nodes <= MAX_COPIED_NODES
    }

    /// Gives a recursion its tallies. It keeps its columns.
    fn end(&mut self, node: &mut Logical, demands: &[Demand]) {
        let is_endless = is_plainly_endless(node);
        let Logical::Recursive { cte, columns: outputs, seed, mut step, distinct } = node.take() else {
            unreachable!("the caller matched a recursion")
        };
        let own = self.like(&outputs);
        // The number of the round comes first. It is NULL in other rows, and keeps a UNION from dropping a tally.
        let counts = (0..=demands.len()).map(|_| self.columns.add("tally", Type::Int8)).collect_vec();
        let round = Round { cte, own: own.clone(), counts: counts.clone() };

        let wanted = self.columns.add_cte();
        let (next_tally, next_counts) = self.next_tally(&round, &outputs, demands);
        let gate = || Logical::CteScan { cte: wanted, columns: Vec::new() };
        let may_make_rows = contains(&step.0, &|it| matches!(it, Logical::UnionAll { .. }));
        step.0.visit_mut(&mut |it| {
            if let Logical::CteScan { cte: read, columns } = it
                && *read == cte
            {
                let position = |id| outputs.iter().position(|it| it.id == id).expect("a column of the recursion");
                let names = columns.iter().map(|(name, id)| (*name, own[position(*id)]));
                *it = self.rows_of(&round, names.collect()).join(JoinKind::Semi, gate(), Expr::TRUE);
            }
        });
        if may_make_rows {
            *step.0 = step.0.take().join(JoinKind::Semi, gate(), Expr::TRUE);
        }
        let read = self.like(&next_counts);
        let scan =
            Logical::CteScan { cte: wanted, columns: read.iter().zip(next_counts).map(|(a, b)| (*a, b.id)).collect() };
        let (step, step_outputs) = self.with_tally(step, scan, read.into_iter().map(Expr::Column).collect());
        let step = (Box::new(step.after(wanted, next_tally)), step_outputs);

        let (first_tally, first_counts) = self.first_tally(&outputs, demands, is_endless);
        let (seed, seed_outputs) = self.with_tally(seed, first_tally, first_counts);
        let columns = [own.clone(), counts.clone()].concat();
        let recursion = Logical::Recursive { cte, columns, seed: (Box::new(seed), seed_outputs), step, distinct };
        let names = outputs.into_iter().zip(own.into_iter().map_into()).collect();
        *node = recursion.filter(is_null(counts[0].into())).project(names);
    }

    fn sort_as_made(&mut self, node: &mut Logical) {
        let outputs = node.outputs();
        let position = self.columns.add("position", Type::Int8);
        let calls = vec![(position, WindowCall { function: WindowFunction::RowNumber, frame: Frame::default() })];
        let input =
            Box::new(Logical::Window { input: Box::new(node.take()), window: Window { calls, ..Window::default() } });
        let keys = vec![SortKey { expr: position.into(), descending: false, nulls_first: false }];
        *node = Logical::Sort { input, keys }.keep(outputs);
    }

    /// One row, and its counts: of the rows that reach each limit before any of the recursion's. Too low a count
    /// only makes it run longer, which may be for ever if it has no end.
    fn first_tally(&mut self, outputs: &[Column], demands: &[Demand], counts_earlier: bool) -> (Logical, Vec<Expr>) {
        let mut tally = Logical::unit();
        let mut counts = vec![Expr::bigint(0)];
        for Demand { path, .. } in demands {
            let has_earlier = path.iter().any(|hop| hop.input > 0 && matches!(hop.node, Logical::UnionAll { .. }));
            let earlier = along(path, no_rows(outputs), true);
            if !(counts_earlier && has_earlier && self.can_be_copied(&earlier) && earlier.is_repeatable()) {
                counts.push(Expr::bigint(0));
                continue;
            }
            let (earlier, _) = earlier.duplicate(self.columns);
            let count = self.columns.add("count", Type::Int8);
            let counted = earlier.aggregate(Vec::new(), vec![(count, Aggregate::count_rows())]);
            tally = tally.join(JoinKind::Inner, counted, Expr::TRUE);
            counts.push(count.into());
        }
        (tally, counts)
    }

    /// The last round's tally with that round's rows added to it, if it had any and more are wanted.
    fn next_tally(&mut self, round: &Round, outputs: &[Column], demands: &[Demand]) -> (Logical, Vec<Column>) {
        let width = round.counts.len();
        let one_at = |position| (0..=width).map(|it| Expr::bigint(i64::from(it == position))).collect_vec();
        let last = self.like(&round.counts);
        let columns = last.iter().zip(&round.counts).map(|(new, old)| (*new, old.id)).collect();
        let is_row = case(is_null(last[0].into()), Expr::bigint(1));
        let carried = last.iter().map(|count| Expr::Column(*count)).chain([is_row]).collect();
        let mut parts = vec![(Logical::CteScan { cte: round.cte, columns }, carried)];
        for (demand, position) in demands.iter().zip(1..) {
            let rows = self.rows_of(round, outputs.iter().copied().zip(round.own.iter().copied()).collect());
            let (mut counted, _) = along(&demand.path, rows, false).duplicate(self.columns);
            if contains(&counted, &is_recursion) && !counted.is_repeatable() {
                self.visit(&mut counted, None);
            }
            parts.push((counted, one_at(position)));
        }
        // Without a key, a correlated tally would be made in every round for the outer values that have ended too.
        parts.iter_mut().for_each(|(_, terms)| terms.push(Expr::TRUE));
        let (union, mut terms) = self.union(parts);
        let key = terms.pop().expect("it has just been added");
        let sum = |term: &Column| Aggregate::new(AggregateFunction::Sum, vec![(*term).into()], Type::Int8);
        let mut sums = self.like(&terms);
        let mut tally = union.aggregate(vec![key], sums.iter().copied().zip(terms.iter().map(sum)).collect());

        let rows = sums.pop().expect("the last term counts the round's rows");
        let mut shortages = Vec::new();
        for (count, demand) in sums[1..].iter().zip(demands) {
            let mut wanted = demand.rows.clone();
            if let Some(subquery) = &demand.subqueries {
                let (copy, renamed) = subquery.duplicate(self.columns);
                rename(&mut wanted, &renamed);
                tally = tally.join(JoinKind::Single, copy, Expr::TRUE);
            }
            shortages.push(compare(CompareOp::Lt, (*count).into(), wanted));
        }
        let is_wanted = Expr::And(vec![compare(CompareOp::Gt, rows.into(), Expr::bigint(0)), any(shortages)]);
        let next = expr::call("+", vec![sums[0].into(), Expr::bigint(1)]).expect("bigints can be added");
        sums[0] = self.columns.add_like(sums[0]);
        (tally.filter(is_wanted).extend(vec![(sums[0], next)]), sums)
    }

    /// The last round without its tally. Each new column is paired with the recursion's.
    fn rows_of(&mut self, round: &Round, names: Vec<(Column, Column)>) -> Logical {
        let number = self.columns.add_like(round.counts[0]);
        let columns = names.iter().chain([&(number, round.counts[0])]).map(|(new, old)| (*new, old.id)).collect();
        Logical::CteScan { cte: round.cte, columns }.filter(is_null(number.into())).keep(names.iter().map(|it| it.0))
    }

    /// A seed's or a step's rows, and then a tally.
    fn with_tally(
        &mut self,
        (rows, outputs): (Box<Logical>, Vec<Column>),
        tally: Logical,
        counts: Vec<Expr>,
    ) -> (Logical, Vec<Column>) {
        let of_rows = outputs.iter().map(|it| Expr::Column(*it)).chain(counts.iter().map(|it| Expr::null(it.ty())));
        let of_rows = of_rows.collect();
        let of_tally = outputs.iter().map(|it| Expr::null(it.ty)).chain(counts).collect();
        self.union(vec![(*rows, of_rows), (tally, of_tally)])
    }

    fn union(&mut self, parts: Vec<(Logical, Vec<Expr>)>) -> (Logical, Vec<Column>) {
        let columns = parts[0].1.iter().map(|value| self.columns.add("column", value.ty())).collect_vec();
        let input = |(plan, values): (Logical, Vec<Expr>)| {
            let own = self.like(&columns);
            (plan.project(own.iter().copied().zip(values).collect()), own)
        };
        let inputs = parts.into_iter().map(input).collect();
        (Logical::UnionAll { columns: columns.clone(), inputs }, columns)
    }

    fn like(&mut self, columns: &[Column]) -> Vec<Column> {
        columns.iter().map(|column| self.columns.add_like(*column)).collect()
    }

    fn copy_into_scans(&mut self, cte: CteId, definition: &Logical, body: &mut Logical) {
        body.visit_mut(&mut |node| {
            if let Logical::CteScan { cte: read, columns } = node
                && *read == cte
            {
                let (copy, renamed) = definition.duplicate(self.columns);
                *node = copy.project(columns.iter().map(|(new, old)| (*new, renamed[old].into())).collect());
            }
        });
    }
}

/// A recursion's columns, as its step scans them.
struct Round {
    cte: CteId,
    own: Vec<Column>,
    counts: Vec<Column>,
}

/// What the nodes of a path make of `rows`. The earlier inputs of its unions count only `with_earlier`.
fn along(path: &[Hop], rows: Logical, with_earlier: bool) -> Logical {
    path.iter().rfold(rows, |below, hop| {
        let mut node = hop.node.clone();
        *node.inputs_mut()[hop.input] = below;
        if let (false, Logical::UnionAll { inputs, .. }) = (with_earlier, &mut node) {
            inputs.drain(..hop.input);
        }
        node
    })
}

fn no_rows(columns: &[Column]) -> Logical {
    Logical::Values { columns: columns.to_vec(), rows: Vec::new() }
}

/// The demand on an input of a node, if the node makes its first rows of that input's first rows.
fn pass(mut demand: Demand, node: &Logical, input: usize) -> Option<Demand> {
    let only_counts = demand.path.is_empty();
    let mut node = node.clone();
    match &mut node {
        Logical::Limit { offset: 0, limit: None, .. } => return Some(demand),
        Logical::Limit { offset, limit: None, .. } if only_counts => {
            let rows = sum_of_counts(demand.rows.clone(), Expr::bigint((*offset).try_into().ok()?))?;
            return Some(Demand { rows, ..demand });
        }
        Logical::Sort { keys, .. } if keys.is_empty() => return Some(demand),
        Logical::Project { .. } if only_counts => return Some(demand),
        Logical::Join { kind, .. } if only_counts && input == 0 && is_subquery(kind) => return Some(demand),
        Logical::Window { window, .. } if only_counts && only_looks_back(window) => {
            return Some(Demand { is_blocked: true, ..demand });
        }
        Logical::UnionAll { inputs, .. } => inputs.truncate(input + 1),
        Logical::Join { kind, .. } if *kind == JoinKind::Inner || input == 0 && *kind != JoinKind::Full => {}
        Logical::Project { .. } | Logical::Filter { .. } | Logical::Series { .. } => {}
        _ => return None,
    }
    demand.path.push(Hop { node, input });
    Some(demand)
}

/// If this is the filter that stands for a LIMIT which is not a constant: what it needs, and of which plan.
fn computed_limit(node: &mut Logical) -> Option<(Demand, &mut Logical)> {
    let Logical::Filter { input, predicate } = node else { return None };
    let count = |wanted: Meaning| {
        let mut found = None;
        predicate.visit(&mut |part| {
            if part.meaning() == Some(wanted) {
                found = Some(part.clone());
            }
        });
        found
    };
    let offset = Expr::Coalesce(vec![count(Meaning::Offset).unwrap_or(Expr::bigint(0)), Expr::bigint(0)]);
    let rows = sum_of_counts(count(Meaning::Limit)?, offset)?;
    let mut joins = Vec::new();
    let mut numbered = &mut **input;
    while let Logical::Join { kind, left, right, .. } = numbered {
        if !is_subquery(kind) || contains(right, &is_recursion) {
            return None;
        }
        joins.push((kind.clone(), Logical::clone(right)));
        numbered = left;
    }
    let join = |plan: Logical, (kind, subquery)| plan.join(kind, subquery, Expr::TRUE);
    let subqueries = (!joins.is_empty()).then(|| joins.into_iter().rfold(Logical::unit(), join));
    let demand = Demand { subqueries, is_numbered: true, ..Demand::of(rows, true) };
    let Logical::UnionAll { inputs, .. } = numbered else { return None };
    let Logical::Window { input: counted, window } = &mut inputs[0].0 else { return None };
    only_looks_back(window).then_some((demand, &mut **counted))
}

/// Those of the filter that stands for a computed limit.
fn subqueries_of_counts(filter: &mut Logical) -> Vec<&mut Logical> {
    let mut subqueries = Vec::new();
    let mut below = filter.inputs_mut().remove(0);
    while let Logical::Join { left, right, .. } = below {
        subqueries.push(&mut **right);
        below = left;
    }
    subqueries
}

/// If this filter keeps only the first rows of an endless recursion by their numbers, as a LIMIT would: what it needs, and of
/// which plan. PostgreSQL stops there too.
fn bounded_numbering(node: &mut Logical, max_rows: i64) -> Option<(Demand, &mut Logical)> {
    let Logical::Filter { input, predicate } = node else { return None };
    let last_row = |conjunct: &Expr| match as_bound(conjunct)? {
        (number, CompareOp::Lt | CompareOp::LtEq | CompareOp::Eq, last) => {
            Some((number.as_column()?, i64::try_from(last.as_int()?).ok()?))
        }
        _ => None,
    };
    let mut bounds = predicate.clone().into_conjuncts().iter().filter_map(last_row).collect_vec();
    let mut below = &mut **input;
    while let Logical::Project { input, exprs } = below {
        let source = |column: Column| exprs.iter().find(|(made, _)| *made == column)?.1.as_column();
        bounds = bounds.into_iter().filter_map(|(column, last)| Some((source(column)?, last))).collect();
        below = input;
    }
    let Logical::Window { input: counted, window } = below else { return None };
    let is_number = |column: &Column| {
        window.calls.iter().any(|(made, call)| made == column && call.function == WindowFunction::RowNumber)
    };
    let rows = bounds.into_iter().filter(|(column, _)| is_number(column)).map(|(_, last)| last).min()?;
    let demand = Demand { is_numbered: true, ..Demand::of(Expr::bigint(rows), true) };
    let can_end = rows <= max_rows && only_looks_back(window) && contains(counted, &is_plainly_endless);
    can_end.then_some((demand, &mut **counted))
}

/// It cannot overflow, and NULL counts as more rows than there could be.
fn sum_of_counts(first: Expr, second: Expr) -> Option<Expr> {
    let bounded = |count| expr::call("least", vec![count, Expr::bigint(i64::MAX / 2)]).ok();
    expr::call("+", vec![bounded(first)?, bounded(second)?]).ok()
}

/// Whether a window's results for its first rows do not depend on how many follow.
fn only_looks_back(window: &Window) -> bool {
    let looks_back = |(_, WindowCall { function, frame }): &(Column, WindowCall)| match function {
        WindowFunction::RowNumber => true,
        WindowFunction::Lag { offset: Expr::Literal(rows, _), .. } => rows.as_int().is_some_and(|rows| rows >= 0),
        WindowFunction::Aggregate(_) => {
            let is_past = |bound: &FrameBound| matches!(bound, FrameBound::CurrentRow | FrameBound::Offset(..=0));
            frame.units == FrameUnits::Rows && is_past(&frame.end)
        }
        _ => false,
    };
    window.partition_by.is_empty() && window.order_by.is_empty() && window.calls.iter().all(looks_back)
}

/// Whether each reader had better have a copy of an endless recursion, which its own outer row or subquery can then end.
fn is_worth_copying(definition: &Logical) -> bool {
    let mut nodes = 0;
    definition.visit(&mut |_| nodes += 1);
    // Such copies make the same rows in the same order.
    let is_plain = |node: &Logical| match node {
        Logical::Values { rows, .. } => rows.len() <= MAX_COPIED_NODES,
        Logical::Limit { offset: 0, limit: None, .. } | Logical::Recursive { .. } => true,
        _ => matches!(node, Logical::Project { .. } | Logical::Filter { .. } | Logical::CteScan { .. }),
    };
    let mut scans = 0;
    definition.visit(&mut |node| scans += usize::from(matches!(node, Logical::CteScan { .. })));
    contains(definition, &is_plainly_endless)
        && nodes <= MAX_COPIED_NODES
        && scans == 1
        && !definition.is_volatile()
        && (!contains(definition, &|node| !is_plain(node)) || has_one_order(definition))
}

/// Whether it only renames and filters a recursion that would make the same rows in the same order again.
fn has_one_order(plan: &Logical) -> bool {
    match plan {
        Logical::Project { input, .. }
        | Logical::Filter { input, .. }
        | Logical::Limit { input, offset: 0, limit: None } => has_one_order(input),
        _ => has_one_row_a_round(plan) && plan.is_repeatable(),
    }
}

/// Whether a join's right side must be computed first, so that the tallies of an endless recursion see the same rows as its reader.
fn is_worth_storing(kind: &JoinKind, left: &Logical, right: &Logical) -> bool {
    *kind != JoinKind::Full && contains(left, &is_plainly_endless) && can_be_made_to_repeat(right)
}

/// Whether a plan could give other rows each time, and may be stored instead.
fn can_be_made_to_repeat(plan: &Logical) -> bool {
    !plan.is_repeatable() && !plan.runs_even_if_unused() && plan.free_columns().is_empty()
}

/// Whether the node would hold back a demand's rows, or keep its tally from counting them.
fn cannot_count_through(demand: &Demand, node: &Logical) -> bool {
    let needs_tally = demand.is_blocked || demand.is_stored || demand.is_sorted || demand.is_dear;
    match node {
        _ if demand.is_whole => false,
        Logical::Window { window, .. } => numbers_rows(window) && !demand.path.is_empty(),
        Logical::Limit { offset: 1.., limit: None, .. } => needs_tally && !demand.path.is_empty(),
        Logical::Join { right, .. } => looks_up(node) && !demand.path.is_empty() && !right.is_repeatable(),
        Logical::Project { .. } if demand.path.is_empty() => false,
        _ => demand.is_blocked && node.exprs().into_iter().any(Expr::is_volatile),
    }
}

/// Whether each copy of a plan has as many rows, though a limit in it may take others.
fn has_repeatable_count(plan: &Logical) -> bool {
    match plan {
        Logical::Project { exprs, .. } if exprs.iter().any(|(_, value)| value.is_volatile()) => false,
        Logical::Project { input, .. } | Logical::Limit { input, .. } => has_repeatable_count(input),
        Logical::Join { kind: JoinKind::Inner | JoinKind::Left, left, right, condition }
            if *condition == Expr::TRUE =>
        {
            let mut recursions = 0;
            right.visit(&mut |node| recursions += usize::from(is_recursion(node)));
            // Nested ones would double at each level.
            plan.is_repeatable() || recursions <= 1 && left.is_repeatable() && has_repeatable_count(right)
        }
        _ => plan.is_repeatable(),
    }
}

fn cannot_end(node: &Logical) -> bool {
    is_plainly_endless(node)
        || keeps_growing(node)
        || always_rises(node)
        || matches!(node, Logical::Series { series, .. } if series.is_endless())
}

fn is_recursion(node: &Logical) -> bool {
    matches!(node, Logical::Recursive { .. })
}

fn is_null(value: Expr) -> Expr {
    Expr::IsNull(Box::new(value))
}

fn compare(op: CompareOp, left: Expr, right: Expr) -> Expr {
    Expr::Compare(op, Box::new(left), Box::new(right))
}

fn case(condition: Expr, value: Expr) -> Expr {
    let otherwise = Box::new(Expr::null(value.ty()));
    Expr::Case { branches: vec![(condition, value)], otherwise }
}
