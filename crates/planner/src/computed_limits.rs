//! Finds the LIMIT and OFFSET that subqueries give to rows that make calls, so that those can be computed beforehand.
//!
//! The binder numbers the rows of such a limit, which reads them all. Once the counts are known, a plain limit takes
//! its place, and [`crate::calls_on_demand`] spares the calls as it does for any other.
//!
//! Invariant: a count is computed beforehand only if that has no effect, if it can see none of the statement's, and if
//! nothing else can see another version of the rows that it reads.

use expr::Expr;
use model::{Type, Value};
use plan::logical::{CteId, Logical, Query};

use crate::counts::Counts;
use crate::decorrelate::is_repeatable;
use crate::rewrite::{contains, writes};
use crate::scalar::ids;

/// A limit whose counts a query of their own can give.
pub struct ComputedLimit {
    counts: Counts,
    /// Returns one row, with the offset and the limit.
    pub query: Query,
}

impl ComputedLimit {
    /// Those of a statement that have calls beneath them.
    pub fn within(statement: &Query) -> Vec<ComputedLimit> {
        let mut found = Vec::new();
        if statement.root.runs_even_if_unused() {
            search(&statement.root, &mut Vec::new(), statement, &mut found);
        }
        found
    }

    /// Puts the row that its query returned in the place of its counts.
    pub fn settle(&self, statement: &mut Query, row: &[Value]) {
        let [offset, limit] = [&row[0], &row[1]].map(|count| count.as_int().map(|count| count as u64));
        let made = self.counts.source.outputs();
        let is_its_own = |count: &Expr| !count.columns().is_disjoint(&ids(&made));
        statement.root.visit_mut(&mut |node| {
            if Counts::of(node).is_some_and(|it| is_its_own(&it.offset) || is_its_own(&it.limit)) {
                let unread = made.iter().map(|column| (*column, Expr::null(column.ty))).collect();
                *node = plain_limit(node.take(), offset.unwrap_or(0), limit).extend(unread);
            }
            // The rows that were skipped may be told by the offset further up.
            for expr in node.exprs_mut() {
                expr.replace(&mut |part| {
                    let is_offset = matches!(part, Expr::Call { name, .. } if name == "(offset)") && is_its_own(part);
                    is_offset.then(|| Expr::Literal(row[0].clone(), Type::Int8))
                });
            }
        });
    }
}

/// What takes the place of the binder's filter. It has the same columns, but for those of the subqueries.
fn plain_limit(filter: Logical, mut offset: u64, mut limit: Option<u64>) -> Logical {
    let Logical::Filter { mut input, predicate: Expr::Case { branches, .. } } = filter else { unreachable!() };
    let keeps_skipped = matches!(branches[0].1, Expr::Or(_));
    if keeps_skipped {
        limit = limit.map(|limit| if limit == 0 { 0 } else { limit.saturating_add(offset) });
        offset = 0;
    }
    while let Logical::Join { left, .. } = *input {
        input = left;
    }
    let Logical::UnionAll { columns, mut inputs } = *input else { unreachable!("a row of NULLs has been added") };
    let (mut numbered, own) = inputs.remove(0);
    let rows = Counts::rows_of(&mut numbered);
    *rows = Logical::Limit { input: Box::new(rows.take()), offset, limit };
    numbered.project(columns.into_iter().zip(own.into_iter().map(Expr::Column)).collect())
}

/// `ctes` are those around the node, outermost first.
fn search<'p>(
    node: &'p Logical,
    ctes: &mut Vec<(CteId, &'p Logical)>,
    statement: &Query,
    found: &mut Vec<ComputedLimit>,
) {
    if let Logical::With { cte, definition, body } = node {
        search(definition, ctes, statement, found);
        ctes.push((*cte, definition));
        search(body, ctes, statement, found);
        ctes.pop();
        return;
    }
    if let Some(counts) = Counts::of(node)
        && with_definitions(node.clone(), ctes).0.runs_even_if_unused()
        && !writes(node)
    {
        let mut columns = statement.columns.clone();
        let (row, outputs) = counts.clone().row(&mut columns);
        let (root, definitions) = with_definitions(row, ctes);
        // It may be in a branch that no row takes, so it must be sure to end.
        let may_not_end = |it: &Logical| matches!(it, Logical::Recursive { .. } | Logical::CopyIn(_));
        // A WITH query that varies makes those that read it vary too.
        let are_repeatable = definitions.iter().all(|(_, it)| is_repeatable(it));
        if root.free_columns().is_empty()
            && !root.runs_even_if_unused()
            && !writes(&root)
            && !contains(&root, &|it| may_not_end(it) || may_see_effects(it))
            && !contains(&root, &|it| matches!(it, Logical::CteScan { cte, .. } if !defines(&root, *cte)))
            && (are_repeatable
                || definitions.iter().all(|(cte, _)| scans_of(*cte, &root) == scans_of(*cte, &statement.root)))
        {
            let outputs = outputs.map(|column| ("count".to_owned(), column)).into();
            found.push(ComputedLimit { counts, query: Query { root, outputs, columns } });
        }
    }
    node.inputs().into_iter().for_each(|input| search(input, ctes, statement, found));
}

/// Whether it may read a sequence or a setting, which the statement may change before it needs the count.
fn may_see_effects(node: &Logical) -> bool {
    matches!(node, Logical::SystemScan(_))
        || node.exprs().into_iter().any(|expr| expr.is_volatile() || expr.needs_coordinator())
}

pub(crate) fn scans_of(id: CteId, plan: &Logical) -> usize {
    let mut scans = 0;
    plan.visit(&mut |it| scans += usize::from(matches!(it, Logical::CteScan { cte, .. } if *cte == id)));
    scans
}

fn defines(plan: &Logical, id: CteId) -> bool {
    contains(plan, &|it| matches!(it, Logical::With { cte, .. } if *cte == id))
}

/// Puts the WITH queries that a plan reads around it, and returns them too.
fn with_definitions<'p>(mut plan: Logical, ctes: &[(CteId, &'p Logical)]) -> (Logical, Vec<(CteId, &'p Logical)>) {
    let mut read = Vec::new();
    for &(id, definition) in ctes.iter().rev() {
        if scans_of(id, &plan) > 0 {
            plan = plan.after(id, definition.clone());
            read.push((id, definition));
        }
    }
    (plan, read)
}
