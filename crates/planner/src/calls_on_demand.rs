//! Keeps a subquery in FROM or a WITH query from making calls for rows that are never read.
//!
//! PostgreSQL computes such a query as its rows are asked for, and here it would be computed whole. So the rows that can
//! be asked of each node, its *demand*, are worked out from the top, and the others are dropped beneath the calls that
//! have effects. The demand on a WITH query is the greatest among its scans.
//!
//! A demand that depends on what the calls give, or on a join, is taken to be for all rows.
//!
//! Invariant: a node's readers would have taken no rows but those that it still outputs.

use std::collections::HashMap;

use expr::{Aggregate, Column, CompareOp, Expr};
use model::Type;
use plan::logical::{CteId, JoinKind, Logical};
use plan::{Columns, Frame, FrameBound, FrameUnits, RowOrder, Window, WindowCall, WindowFunction};

use crate::rewrite::{contains, writes};
use crate::scalar::{columns_of, ids, size, substitute};
use crate::subquery_joins::is_subquery;

/// Nested projections could otherwise double a condition at each level.
const LARGEST_CONDITION: usize = 1000;

pub fn limit_to_demand(root: &mut Logical, columns: &mut Columns) {
    if root.runs_even_if_unused() {
        Pass { columns, scans: HashMap::new() }.visit(root, None);
    }
}

/// The first rows, up to the one that brings the number of those which meet all conditions to `rows`.
#[derive(Clone)]
struct Demand {
    rows: u64,
    /// The conditions that PostgreSQL tests before the calls. Each list is in the order of evaluation.
    sinking: Vec<Expr>,
    /// Those above a fence. The calls are made for the rows that fail them too.
    fenced: Vec<Expr>,
}

impl Demand {
    fn first(rows: u64) -> Demand {
        Demand { rows, sinking: Vec::new(), fenced: Vec::new() }
    }

    fn conditions(&self) -> impl Iterator<Item = &Expr> {
        self.sinking.iter().chain(&self.fenced)
    }

    fn unconditional_rows(&self) -> Option<u64> {
        self.conditions().next().is_none().then_some(self.rows)
    }

    fn is_about(&self, columns: &[Column]) -> bool {
        columns_of(self.conditions()).is_subset(&ids(columns))
    }

    fn beneath_fence(self) -> Demand {
        Demand { rows: self.rows, sinking: Vec::new(), fenced: [self.sinking, self.fenced].concat() }
    }

    fn beneath_filter(self, predicate: &Expr) -> Option<Demand> {
        let sinking = [predicate.clone().into_conjuncts(), self.sinking].concat();
        (!predicate.is_volatile()).then_some(Demand { sinking, ..self })
    }

    fn beneath_projection(mut self, exprs: &[(Column, Expr)]) -> Option<Demand> {
        for condition in self.sinking.iter_mut().chain(&mut self.fenced) {
            *condition = substitute(std::mem::replace(condition, Expr::TRUE), exprs);
        }
        let is_usable = self.conditions().all(|it| !it.stays_in_its_list() && size(it) <= LARGEST_CONDITION);
        is_usable.then_some(self)
    }

    /// What serves two scans of a WITH query. `None` stands for all rows.
    fn covering(a: Option<Demand>, b: Option<Demand>) -> Option<Demand> {
        let (a, b) = a.zip(b).filter(|(a, b)| a.fenced == b.fenced)?;
        Some(Demand { rows: a.rows.max(b.rows), ..a })
    }
}

struct Pass<'a> {
    columns: &'a mut Columns,
    /// The demands of the scans that have been visited, in their definitions' columns.
    scans: HashMap<CteId, Vec<Option<Demand>>>,
}

impl Pass<'_> {
    fn visit(&mut self, node: &mut Logical, demand: Option<Demand>) {
        match node {
            Logical::Limit { input, offset, limit } => {
                let is_fence = *offset == 0 && limit.is_none();
                let wanted = demand.as_ref().and_then(Demand::unconditional_rows).into_iter().chain(*limit).min();
                // A subquery that has an effect waits for the limit above it, unless a sort comes between.
                let sorts_calls = |it: &Logical| matches!(it, Logical::Sort { .. }) && it.runs_even_if_unused();
                if input.runs_even_if_unused() && !writes(input) && !contains(input, &sorts_calls) {
                    *limit = wanted;
                }
                let own = wanted.map(|rows| Demand::first(rows.saturating_add(*offset)));
                self.visit(input, if is_fence { demand.map(Demand::beneath_fence) } else { own });
            }
            Logical::Project { input, exprs } => {
                let demand = demand.and_then(|demand| demand.beneath_projection(exprs));
                self.visit(input, demand.clone());
                let makes_first_calls =
                    exprs.iter().any(|it| it.1.runs_even_if_unused()) && !input.runs_even_if_unused();
                if let Some(demand) = demand.filter(|_| makes_first_calls) {
                    self.keep_demanded(input, demand);
                }
            }
            Logical::Filter { input, predicate } => {
                self.visit(input, demand.and_then(|demand| demand.beneath_filter(predicate)));
            }
            Logical::With { cte, definition, body } => {
                self.visit(body, demand);
                let demand = self.scans.remove(cte).and_then(|scans| scans.into_iter().reduce(Demand::covering));
                self.visit(definition, demand.flatten());
            }
            Logical::CteScan { cte, columns } => {
                let (own, shared): (Vec<_>, Vec<_>) =
                    columns.iter().map(|(own, id)| (*own, (*own, Column { id: *id, ty: own.ty }.into()))).unzip();
                let demand = demand.filter(|demand| demand.is_about(&own)).map(Demand::beneath_fence);
                self.scans.entry(*cte).or_default().push(demand.and_then(|it| it.beneath_projection(&shared)));
            }
            Logical::Join { kind, left, right, .. } if is_subquery(kind) => {
                let only_exists = matches!(kind, JoinKind::Mark { test, .. } if *test == Expr::TRUE);
                self.visit(left, demand);
                self.visit(right, only_exists.then(|| Demand::first(1)));
            }
            Logical::UnionAll { inputs, .. } => {
                let demand = demand.filter(|demand| demand.unconditional_rows().is_some());
                inputs.iter_mut().for_each(|(input, _)| self.visit(input, demand.clone()));
            }
            _ => node.inputs_mut().into_iter().for_each(|input| self.visit(input, None)),
        }
    }

    /// Drops the rows that come after the last one that is demanded.
    fn keep_demanded(&mut self, plan: &mut Logical, demand: Demand) {
        // Among rows in no order, it is open how many come before one that meets a condition.
        let is_open = demand.unconditional_rows().is_none() && plan.row_order() == RowOrder::Unspecified;
        // A recursion may be endless, and a window would read all of it.
        let may_recur = |it: &Logical| matches!(it, Logical::Recursive { .. } | Logical::CteScan { .. });
        let may_not_end = !demand.fenced.is_empty() && contains(plan, &may_recur);
        if is_open || may_not_end || !demand.is_about(&plan.outputs()) || plan.has_at_most_one_row() || writes(plan) {
            return;
        }
        let input = Box::new(plan.take().filter(Expr::all(demand.sinking)));
        if demand.fenced.is_empty() {
            *plan = Logical::Limit { input, offset: 0, limit: Some(demand.rows) };
            return;
        }
        let earlier = self.columns.add("count", Type::Int8);
        let count = Aggregate { filter: Some(Expr::all(demand.fenced)), ..Aggregate::count_rows() };
        let frame = Frame { units: FrameUnits::Rows, end: FrameBound::Offset(-1), ..Frame::default() };
        let calls = vec![(earlier, WindowCall { function: WindowFunction::Aggregate(count), frame })];
        let wanted = Expr::bigint(demand.rows.try_into().unwrap_or(i64::MAX));
        let is_read = Expr::Compare(CompareOp::Lt, Box::new(earlier.into()), Box::new(wanted));
        *plan = Logical::Window { input, window: Window { calls, ..Window::default() } }.filter(is_read);
    }
}
