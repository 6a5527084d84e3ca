//! Puts off, until after a limit, the aggregates that only the groups which it keeps need.
//!
//! Of very many groups, the few that a limit keeps are found by just the aggregates that choose them. The table is then
//! read again, for the other aggregates of those groups alone.
//!
//! Invariant: nothing that is left uncomputed could have failed.

use expr::{Column, CompareOp, Expr, Hazard};
use model::catalog::TableColumn;
use model::{Result, Rule};
use plan::logical::{JoinKind, Logical, Scan, ScanColumn};

use super::Planner;
use crate::cost::CACHED_GROUPS;
use crate::rewrite::{is_cheap_to_repeat, prune};
use crate::scalar::{columns_of, ids, substitute};

/// With fewer rows than this, there is too little work to be worth putting off.
const MIN_ROWS: f64 = 100e3;
const MAX_GROUPS: u64 = 100_000;
/// The limit must keep no more than one in so many.
const MIN_REDUCTION: f64 = 100.0;
/// What grouping a row costs besides its keys and arguments, in the bytes of those that would cost as much.
const ROW_BYTES: f64 = 32.0;
/// The same for an aggregate that needs its group's values together.
const WHOLE_GROUP_BYTES: f64 = 64.0;
/// The nanoseconds in which such a byte is grouped, moved and grouped again.
const BYTE_COST: f64 = 2.0;

impl Planner<'_> {
    /// Returns a plan that has the same rows as this limit and does less beneath it, if there is one.
    pub(super) fn with_aggregates_after_limit(
        &mut self,
        input: &Logical,
        offset: u64,
        limit: u64,
    ) -> Result<Option<Logical>> {
        if limit.saturating_add(offset) > MAX_GROUPS || self.is_in_recursion() {
            return Ok(None);
        }
        let Some(Logical::Aggregate { input: rows, keys, aggregates }) = grouping_beneath(input) else {
            return Ok(None);
        };
        let is_possible = !keys.is_empty()
            && !aggregates.is_empty()
            && is_cheap_to_repeat(rows)
            && !input.is_volatile()
            && !may_hide_error(input);
        if !is_possible || !self.rules().is_enabled(Rule::AggregatesAfterLimit) {
            return Ok(None);
        }
        let mut choosing = input.clone();
        pass_on(&mut choosing, keys);
        let mut choosing = limited(choosing, offset, limit).keep(keys.iter().copied());
        prune(&mut choosing, ids(keys), self.rules());
        let mut needed = Vec::new();
        choosing.visit(&mut |node| {
            if let Logical::Aggregate { aggregates, .. } = node {
                needed.clone_from(aggregates);
            }
        });
        if needed.len() == aggregates.len() {
            return Ok(None);
        }

        let (profile, path) = self.plan(Logical::clone(rows))?.into_best();
        let bytes_of = |aggregates: &[(Column, expr::Aggregate)]| {
            let read = &columns_of(aggregates.iter().flat_map(|(_, aggregate)| aggregate.exprs())) | &ids(keys);
            let whole = aggregates.iter().filter(|(_, aggregate)| !aggregate.is_decomposable()).count();
            ROW_BYTES + profile.width_of(read) + WHOLE_GROUP_BYTES * whole as f64
        };
        let saved_bytes = bytes_of(aggregates) - bytes_of(&needed);
        // An expression may have far fewer values than it is estimated to.
        let stored_keys = keys.iter().map(|key| &profile.columns[&key.id]).filter(|key| !key.is_computed);
        let groups = stored_keys.map(|key| key.distinct).fold(0.0, f64::max);
        let pays = profile.rows >= MIN_ROWS
            && groups >= CACHED_GROUPS.max(MIN_REDUCTION * (offset + limit) as f64)
            && saved_bytes >= bytes_of(&needed)
            && self.rows_per_site(&path) * saved_bytes * BYTE_COST >= 2.0 * path.cost;
        if !pays && self.environment.options.exaggeration.is_multiple_of(2) {
            return Ok(None);
        }
        self.rules().record(Rule::AggregatesAfterLimit);
        let (chosen, renamed) = choosing.duplicate(self.columns);
        let is_chosen = |key: &Column| {
            let is_never_null = stored_source(rows, *key).is_some_and(|(_, stored)| stored.not_null);
            let op = if is_never_null { CompareOp::Eq } else { CompareOp::NotDistinct };
            Expr::Compare(op, Box::new((*key).into()), Box::new(renamed[&key.id].into()))
        };
        let rows = Logical::clone(rows).join(JoinKind::Semi, chosen, Expr::all(keys.iter().map(is_chosen).collect()));
        Ok(Some(limited(regrouped(input.clone(), rows), 0, limit)))
    }
}

fn limited(input: Logical, offset: u64, limit: u64) -> Logical {
    Logical::Limit { input: Box::new(input), offset, limit: Some(limit) }
}

/// Whether a plan computes anything that can fail, other than the filters of the rows that it groups.
fn may_hide_error(node: &Logical) -> bool {
    let is_always_computed = matches!(node, Logical::Filter { input, .. } if grouping_beneath(input).is_none());
    !is_always_computed && node.node_risks(&[Hazard::Error]) || node.inputs().into_iter().any(may_hide_error)
}

/// The grouping whose rows reach this node through nothing but sorts, filters and projections.
fn grouping_beneath(node: &Logical) -> Option<&Logical> {
    match node {
        Logical::Aggregate { .. } => Some(node),
        Logical::Sort { input, .. } | Logical::Filter { input, .. } | Logical::Project { input, .. } => {
            grouping_beneath(input)
        }
        _ => None,
    }
}

/// Has the projections above a grouping output its keys too.
fn pass_on(node: &mut Logical, keys: &[Column]) {
    if let Logical::Project { exprs, .. } = node {
        exprs.retain(|(column, _)| !keys.contains(column));
        exprs.extend(keys.iter().map(|&key| (key, key.into())));
    }
    if !matches!(node, Logical::Aggregate { .. }) {
        node.inputs_mut().into_iter().for_each(|input| pass_on(input, keys));
    }
}

/// Gives a grouping other rows, whose groups have all passed the filters above it already.
fn regrouped(mut node: Logical, rows: Logical) -> Logical {
    let is_grouping = matches!(node, Logical::Aggregate { .. });
    let input = node.inputs_mut().remove(0);
    *input = if is_grouping { rows } else { regrouped(input.take(), rows) };
    if let Logical::Filter { input, .. } = node { *input } else { node }
}

/// The stored column that a column of some filtered, projected or joined rows is.
pub(super) fn stored_source(rows: &Logical, column: Column) -> Option<(&Scan, &TableColumn)> {
    match rows {
        Logical::Scan(scan) => scan.columns.iter().find_map(|(own, source)| match source {
            ScanColumn::Stored(stored) if *own == column => Some((scan, stored)),
            _ => None,
        }),
        Logical::Project { input, exprs } => stored_source(input, substitute(column.into(), exprs).as_column()?),
        Logical::Filter { input, .. } => stored_source(input, column),
        Logical::Join { kind: JoinKind::Inner | JoinKind::Semi, left, right, .. } => {
            stored_source(left, column).or_else(|| stored_source(right, column))
        }
        _ => None,
    }
}
