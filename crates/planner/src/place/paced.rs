//! Places calls that have effects on the site of the limit that reads them, so that the executor can make them on demand.
//!
//! A *paced stream* runs from such calls up through filters, projections, unions and the joins of subqueries to its
//! *reader*: a limit, the top-N sort beneath one, or the partition top-N of a correlated one. It has no motion. Beneath the
//! calls lies a *gate*, a limit that counts nothing, through which the executor lets only the rows that the reader lacks.
//!
//! Invariant: the rows pass the gates in the reader's order, so those that are held back would not have been kept. The
//! plan gives the same rows if its gates stay open.

use std::rc::Rc;

use expr::{Column, CompareOp, Expr, SortKey};
use itertools::Itertools;
use model::{Result, Value};
use plan::logical::{JoinKind, Logical};
use plan::physical::{self, Join, JoinKey, Operator, PartitionTopN};
use plan::{Window, WindowFunction};

use super::{Planner, is_movable};
use crate::cost;
use crate::estimate::Profile;
use crate::locus::Sites;
use crate::path::{Choices, Path};
use crate::rewrite::{contains, writes};
use crate::scalar::{as_literal, ids, size, substitute};

/// A larger subquery is not brought to one site. Its join would spill there, and read all rows before it gave any.
const MAX_JOINED_BYTES: f64 = 16e6;
/// Nested projections could otherwise double a key at each level.
const MAX_KEY: usize = 1000;

/// What a reader asks of a part of its stream.
#[derive(Clone)]
struct Wanted {
    site: Sites,
    /// If there are any, the reader counts the rows of each of their values.
    groups: Vec<Column>,
    order: Vec<SortKey>,
    /// Known unless something on the way drops rows.
    rows: Option<u64>,
}

impl Wanted {
    fn beneath(&self, exprs: &[(Column, Expr)]) -> Option<Wanted> {
        let group = |column: &Column| substitute((*column).into(), exprs).as_column();
        let groups = self.groups.iter().map(group).collect::<Option<Vec<_>>>()?;
        let order = order_beneath(&self.order, exprs).filter(|_| groups == self.groups)?;
        Some(Wanted { groups, order, ..*self })
    }

    fn order_within_groups(&self) -> Vec<SortKey> {
        self.order
            .iter()
            .filter(|key| key.expr.as_column().is_none_or(|it| !self.groups.contains(&it)))
            .cloned()
            .collect()
    }

    fn filtered(&self) -> Wanted {
        Wanted { rows: None, ..self.clone() }
    }
}

impl Planner<'_> {
    /// Plans the input of a limit that reads so many rows, if a union or a join lies between it and calls.
    pub(super) fn paced_for_limit(&mut self, input: &Logical, rows: u64) -> Result<Option<Choices>> {
        if !self.may_pace(input) {
            return Ok(None);
        }
        let mut projections = Vec::new();
        let mut sort = input;
        while let Logical::Project { input, exprs } = sort
            && !makes_calls(sort)
        {
            projections.push(exprs);
            sort = input;
        }
        let (stream, order) = match sort {
            Logical::Sort { input, keys } => (&**input, keys.clone()),
            other => (other, Vec::new()),
        };
        if !passes(stream, &|node| matches!(node, Logical::UnionAll { .. } | Logical::Join { .. })) {
            return Ok(None);
        }
        let wanted = Wanted { site: self.site_for(input), groups: Vec::new(), order: order.clone(), rows: Some(rows) };
        let Some((mut profile, mut path)) = self.paced_stream(stream, &wanted)? else { return Ok(None) };
        if !order.is_empty() {
            let sorted = self.sorted(Choices::only(profile, path), order, Some(rows));
            (profile, path) = sorted.into_best();
        }
        for exprs in projections.into_iter().rev() {
            (profile, path) = (profile.project(exprs), self.extend(path, exprs));
        }
        Ok(Some(Choices::only(profile, path)))
    }

    /// Plans the input of the window that a correlated limit has become, if a filter lies between it and calls.
    pub(super) fn paced_for_window(&mut self, input: &Logical, window: &Window, rows: i64) -> Result<Option<Choices>> {
        let is_possible = self.may_pace(input)
            && window.calls[0].1.function == WindowFunction::RowNumber
            && passes(input, &|node| matches!(node, Logical::Filter { .. }))
            && !passes(input, &|node| matches!(node, Logical::UnionAll { .. } | Logical::Join { .. }));
        let groups: Option<Vec<_>> = window.partition_by.iter().map(Expr::as_column).collect();
        let (true, Some(groups), Ok(last_rank @ 1..)) = (is_possible, groups, u8::try_from(rows)) else {
            return Ok(None);
        };
        let Some(first_group) = groups.first().map(ascending) else { return Ok(None) };
        let sort_key = window.order_by.first().cloned().unwrap_or(first_group);
        let wanted = Wanted { site: self.site_for(input), groups, order: window.order_by.clone(), rows: None };
        let Some((profile, path)) = self.paced_stream(input, &wanted)? else { return Ok(None) };
        let reader = PartitionTopN { partition_by: window.partition_by.clone(), sort_key, last_rank, is_dense: false };
        let (rows, cost) = (path.rows, cost::copy(self.volume(&path, profile.width())));
        Ok(Some(Choices::only(profile, path.then(Operator::PartitionTopN(reader), rows, cost))))
    }

    fn may_pace(&self, input: &Logical) -> bool {
        self.limits_read_streams && !self.is_in_recursion() && !writes(input)
    }

    fn site_for(&self, stream: &Logical) -> Sites {
        let asks_coordinator = contains(stream, &|node| node.exprs().into_iter().any(Expr::needs_coordinator));
        if asks_coordinator { Sites::Coordinator } else { self.cluster.worker }
    }

    /// Leaves no trace if the stream turns out not to be one that can be paced.
    fn paced_stream(&mut self, stream: &Logical, wanted: &Wanted) -> Result<Option<(Profile, Path)>> {
        let (definitions, wide_scans) = (self.definitions.len(), self.wide_scans.len());
        let planned = self.paced(stream, wanted)?;
        if planned.is_none() {
            self.definitions.truncate(definitions);
        }
        // A late fetch could put a motion into the stream.
        self.wide_scans.truncate(wide_scans);
        Ok(planned)
    }

    fn paced(&mut self, node: &Logical, wanted: &Wanted) -> Result<Option<(Profile, Path)>> {
        match node {
            _ if !streams_calls(node) => self.unpaced(node.clone(), wanted).map(Some),
            Logical::Project { input, exprs } => {
                let Some(wanted) = wanted.beneath(exprs) else { return Ok(None) };
                let planned = self.paced_input(input, &wanted)?;
                Ok(planned.map(|(profile, path)| (profile.project(exprs), self.extend(path, exprs))))
            }
            // PostgreSQL tests it beneath the sort, and so for all rows.
            Logical::Filter { input, .. } if !streams_calls(input) && !wanted.order_within_groups().is_empty() => {
                Ok(None)
            }
            Logical::Filter { input, predicate } => {
                let Some((mut profile, path)) = self.paced_input(input, &wanted.filtered())? else { return Ok(None) };
                profile.filter(predicate);
                let kept = (profile.rows / path.rows).min(1.0);
                Ok(Some((profile, self.filter(path, predicate, kept))))
            }
            // VALUES makes its calls even if it is never read.
            Logical::Values { columns, rows } => {
                self.paced(&Logical::unit().project(columns.iter().copied().zip(rows[0].clone()).collect()), wanted)
            }
            Logical::Limit { input, .. } => self.paced(input, wanted),
            Logical::With { cte, definition, body } => {
                self.with(*cte, Logical::clone(definition), Logical::unit(), wanted.site)?;
                self.paced(body, wanted)
            }
            Logical::UnionAll { columns, inputs } => self.paced_union(columns, inputs, wanted),
            Logical::Join { kind, left, right, condition } => self.paced_join(kind, left, right, condition, wanted),
            _ => unreachable!("no other node streams calls"),
        }
    }

    /// The input of a filter or projection. If that makes the first calls, this ends in the gate.
    fn paced_input(&mut self, input: &Logical, wanted: &Wanted) -> Result<Option<(Profile, Path)>> {
        if streams_calls(input) {
            return self.paced(input, wanted);
        }
        let mut source = input.clone();
        if !is_in_order(&source, &wanted.groups, wanted.order_within_groups()) {
            return Ok(None);
        }
        if !wanted.groups.is_empty() && !is_sorted(&source) {
            source = Logical::Sort { input: Box::new(source), keys: wanted.groups.iter().map(ascending).collect() };
        }
        let (profile, path) = self.planned_at(source, wanted.site)?;
        let rows = path.rows;
        Ok(Some((profile, path.then(Operator::GATE, rows, 0.0))))
    }

    /// An input of a union that is read to its end, if at all.
    fn unpaced(&mut self, mut node: Logical, wanted: &Wanted) -> Result<(Profile, Path)> {
        if wanted.rows.is_some() && !node.is_volatile() {
            if !wanted.order.is_empty() {
                node = Logical::Sort { input: Box::new(node), keys: wanted.order.clone() };
            }
            node = Logical::Limit { input: Box::new(node), offset: 0, limit: wanted.rows };
        }
        self.planned_at(node, wanted.site)
    }

    fn planned_at(&mut self, node: Logical, site: Sites) -> Result<(Profile, Path)> {
        let (profile, path) = self.plan_towards(node, site)?.into_best();
        let path = self.gather(path, site, profile.width());
        Ok((profile, path))
    }

    fn paced_union(
        &mut self,
        columns: &[Column],
        inputs: &[(Logical, Vec<Column>)],
        wanted: &Wanted,
    ) -> Result<Option<(Profile, Path)>> {
        let mut planned = Vec::new();
        let mut last_place: Option<Vec<Option<Value>>> = None;
        for (input, own) in inputs {
            let names = columns.iter().zip(own).map(|(united, own)| (*united, (*own).into())).collect_vec();
            let place = wanted.order.iter().map(|key| constant_of(input, substitute(key.expr.clone(), &names)));
            let place = place.collect_vec();
            let follows = last_place.as_ref().is_none_or(|last| comes_before(last, &place, &wanted.order));
            let Some(wanted) = wanted.beneath(&names).filter(|_| follows) else { return Ok(None) };
            let Some((profile, path)) = self.paced(input, &wanted)? else { return Ok(None) };
            planned.push(Choices::only(profile, path));
            last_place = Some(place);
        }
        let own = inputs.iter().map(|(_, own)| own.clone()).collect_vec();
        Ok(Some(self.unite(columns.to_vec(), planned, &own).into_best()))
    }

    fn paced_join(
        &mut self,
        kind: &JoinKind,
        left: &Logical,
        right: &Logical,
        condition: &Expr,
        wanted: &Wanted,
    ) -> Result<Option<(Profile, Path)>> {
        let Some((mut profile, probe)) = self.paced(left, &wanted.filtered())? else { return Ok(None) };
        let (built, build) = self.planned_at(right.clone(), wanted.site)?;
        if built.rows * built.width().max(16.0) > MAX_JOINED_BYTES {
            return Ok(None);
        }
        let mut keys = Vec::new();
        let mut residual = Vec::new();
        for conjunct in condition.clone().into_conjuncts() {
            match as_key(&conjunct, left, right) {
                Some(key) => keys.push(key),
                None => residual.push(conjunct),
            }
        }
        let residual = Some(Expr::all(residual)).filter(|it| *it != Expr::TRUE);
        // The search for a join order knows ways to give such a join keys.
        if keys.is_empty() && residual.is_some() && built.rows * profile.rows > MAX_JOINED_BYTES {
            return Ok(None);
        }
        let kind = match kind {
            JoinKind::Inner => physical::JoinKind::Inner,
            JoinKind::Left => physical::JoinKind::Left,
            JoinKind::Single => physical::JoinKind::Single,
            JoinKind::Semi => physical::JoinKind::LeftSemi,
            JoinKind::Anti => physical::JoinKind::LeftAnti,
            JoinKind::Mark { mark, .. } => physical::JoinKind::Mark(*mark),
            JoinKind::Full => unreachable!("it streams no calls"),
        };
        let cost = cost::keep(self.volume(&build, built.width())) + cost::copy(self.volume(&probe, profile.width()));
        let join =
            Join { kind, keys, residual, runtime_filters: Vec::new(), emptiness_exchange: None, table_broadcast: None };
        let inputs = vec![Rc::new(probe), Rc::new(build)];
        let path = Path::new(Operator::Join(join), inputs, wanted.site.into(), profile.rows, cost);
        let added = path.columns.iter().filter(|it| !profile.columns.contains_key(&it.id)).copied().collect_vec();
        profile.add_unknown(added);
        Ok(Some((profile, path)))
    }
}

fn makes_calls(node: &Logical) -> bool {
    node.exprs().into_iter().any(Expr::runs_even_if_unused)
}

/// The inputs whose rows a node can pass on as they come.
fn streamed(node: &Logical) -> Vec<&Logical> {
    match node {
        Logical::Filter { input, .. }
        | Logical::Project { input, .. }
        | Logical::Limit { input, offset: 0, limit: None }
        | Logical::With { body: input, .. } => vec![input],
        Logical::UnionAll { .. } => node.inputs(),
        Logical::Join { kind, left, right, condition } if is_movable(kind, condition) && !right.is_volatile() => {
            vec![left]
        }
        _ => Vec::new(),
    }
}

fn streams_calls(node: &Logical) -> bool {
    let can_wait = match node {
        Logical::Values { rows, .. } => rows.len() == 1,
        _ => matches!(node, Logical::Filter { .. } | Logical::Project { .. }),
    };
    can_wait && makes_calls(node) || streamed(node).into_iter().any(streams_calls)
}

/// Whether such a node makes the calls of a stream, or lies above them.
fn passes(node: &Logical, is_such: &impl Fn(&Logical) -> bool) -> bool {
    if is_such(node) { streams_calls(node) } else { streamed(node).into_iter().any(|input| passes(input, is_such)) }
}

fn ascending(column: &Column) -> SortKey {
    SortKey { expr: (*column).into(), descending: false, nulls_first: false }
}

/// The same order in the columns of a projection's input, without the keys that are constant.
fn order_beneath(order: &[SortKey], exprs: &[(Column, Expr)]) -> Option<Vec<SortKey>> {
    let keys = order.iter().map(|key| SortKey { expr: substitute(key.expr.clone(), exprs), ..*key });
    let keys = keys.filter(|key| as_literal(&key.expr).is_none()).collect_vec();
    keys.iter().all(|key| !key.expr.is_volatile() && size(&key.expr) <= MAX_KEY).then_some(keys)
}

fn is_sorted(node: &Logical) -> bool {
    match node {
        Logical::Filter { input, .. } | Logical::Project { input, .. } | Logical::Limit { input, .. } => {
            is_sorted(input)
        }
        _ => matches!(node, Logical::Sort { .. }),
    }
}

/// Whether the rows that have the same values of `groups` come in this order.
fn is_in_order(node: &Logical, groups: &[Column], order: Vec<SortKey>) -> bool {
    match node {
        _ if order.is_empty() || node.has_at_most_one_row() => true,
        Logical::Sort { keys, .. } => {
            let own = keys.iter().filter(|key| key.expr.as_column().is_none_or(|it| !groups.contains(&it)));
            own.take(order.len()).eq(&order)
        }
        Logical::Filter { input, .. } | Logical::Limit { input, .. } => is_in_order(input, groups, order),
        Logical::Project { input, exprs } => {
            order_beneath(&order, exprs).is_some_and(|it| is_in_order(input, groups, it))
        }
        _ => false,
    }
}

/// The value that an expression is plainly seen to have in all of a node's rows.
fn constant_of(node: &Logical, expr: Expr) -> Option<Value> {
    match node {
        _ if expr.as_column().is_none() => as_literal(&expr).cloned(),
        Logical::Project { input, exprs } => constant_of(input, substitute(expr, exprs)),
        Logical::Filter { input, .. } | Logical::Limit { input, .. } | Logical::Sort { input, .. } => {
            constant_of(input, expr)
        }
        Logical::Values { columns, rows } if rows.len() == 1 => {
            as_literal(&rows[0][columns.iter().position(|it| Some(*it) == expr.as_column())?]).cloned()
        }
        _ => None,
    }
}

/// Whether all rows that have the first of these constants for their keys come before all that have the second.
fn comes_before(first: &[Option<Value>], second: &[Option<Value>], order: &[SortKey]) -> bool {
    for ((first, second), key) in first.iter().zip(second).zip(order) {
        match (first, second) {
            (Some(Value::Int(first)), Some(Value::Int(second))) if first != second => {
                return (first < second) != key.descending;
            }
            (Some(Value::Int(_)), Some(Value::Int(_))) | (Some(Value::Null), Some(Value::Null)) => {}
            _ => return false,
        }
    }
    true
}

fn as_key(conjunct: &Expr, left: &Logical, right: &Logical) -> Option<JoinKey> {
    let Expr::Compare(op @ (CompareOp::Eq | CompareOp::NotDistinct), a, b) = conjunct else { return None };
    let is_of = |expr: &Expr, side: &Logical| {
        let read = expr.columns();
        !read.is_empty() && read.is_subset(&ids(&side.outputs()))
    };
    let (probe, build) = [(a, b), (b, a)].into_iter().find(|(a, b)| is_of(a, left) && is_of(b, right))?;
    let nulls_equal = *op == CompareOp::NotDistinct;
    Some(JoinKey { probe: expr::as_join_key(probe), build: expr::as_join_key(build), nulls_equal })
}
