//! Where a statement uses sequences, for the few cases in which the order of evaluation would show.

use expr::{Aggregate, CompareOp, Expr};
use model::{Result, SqlError, Type, Value};
use plan::logical::{CteId, Logical, Query};
use plan::{Columns, Frame, Window, WindowCall, WindowFunction};

use crate::refusal::refuse_rows;

/// The sequences that a statement advances, and those whose `currval` it reads. `None` may be any.
#[derive(Default)]
pub(crate) struct SequenceUses {
    pub advanced: Vec<Option<Value>>,
    pub read: Vec<Option<Value>>,
    /// Whether it calls `setval`.
    pub sets_any: bool,
    /// The WITH queries that read any.
    pub reading_ctes: Vec<CteId>,
    /// Whether a set operation has begun. A limit may never read its later branches, so less is computed beforehand.
    pub has_branches: bool,
    /// How many queries enclose what is being bound.
    pub depth: usize,
    /// Whether that is in an item of FROM, a WITH query, or a VALUES list of several rows.
    pub is_inner: bool,
}

impl SequenceUses {
    /// Whether it may read a sequence that it advances.
    pub fn overlap(&self) -> bool {
        let may_be_advanced = |read: &Option<Value>| {
            self.advanced.iter().any(|advanced| advanced.is_none() || read.is_none() || advanced == read)
        };
        self.read.iter().any(may_be_advanced)
    }

    /// Whether a list of one row must make its calls in turn, because it may read a sequence that it advances or sets.
    pub fn take_turns(&self) -> bool {
        let reads_what_is_set = self.sets_any && !self.read.is_empty() && self.is_outermost_list();
        (self.overlap() || reads_what_is_set) && !self.has_branches
    }

    /// Whether the list that is being bound is the statement's own. A join or a limit may never ask for any other.
    pub fn is_outermost_list(&self) -> bool {
        self.depth <= 1 && !self.is_inner && !self.has_branches
    }

    /// PostgreSQL computes one row after another, and we compute one column after another. `currval` would show that.
    pub fn check_order(&self, query: &mut Query) -> Result<()> {
        if !self.overlap() {
            return Ok(());
        }
        let refusal =
            SqlError::unsupported("currval or lastval beside nextval, in a write or in a query of many rows,")
                .hint("Call nextval in a subquery, or use RETURNING.");
        let plan = &query.root;
        if !plan.has_at_most_one_row() || has_write(plan) {
            return Err(refusal);
        }
        if !calls_for_many_rows(plan, &["(nextval)"]) || !calls_for_many_rows(plan, &["(currval)", "(lastval)"]) {
            return Ok(());
        }
        if calls_in_one_pass(plan) {
            refuse_second_row(&mut query.root, &mut query.columns, &refusal)
        } else {
            Err(refusal)
        }
    }
}

/// Keeps a sequence from being moved for rows that nobody will read.
/// Any other query is just stopped, and keeps its plan.
pub(crate) fn spare_unread_rows(plan: &mut Logical, most_rows: u64) {
    if has_write(plan) {
        // A WITH query that writes is run to its end. So the outputs and their limit go into the body, where a written one is.
        if !plan.has_at_most_one_row()
            && let Logical::Project { input, exprs } = plan
            && exprs.iter().any(|(_, value)| value.moves_sequence())
            && let Logical::With { body, .. } = &mut **input
        {
            **body = Logical::Project { input: Box::new(body.take()), exprs: std::mem::take(exprs) };
            *plan = input.take();
        }
        if let Logical::With { body, .. } = plan {
            spare_unread_rows(body, most_rows);
        }
        return;
    }
    let mut moves_sequence = false;
    plan.visit(&mut |node| moves_sequence |= node.exprs().into_iter().any(Expr::moves_sequence));
    if moves_sequence && !plan.has_at_most_one_row() {
        *plan = Logical::Limit { input: Box::new(plan.take()), offset: 0, limit: Some(most_rows) };
    }
}

fn makes_calls(node: &Logical) -> bool {
    node.exprs().into_iter().any(uses_sequence)
}

/// Whether one node makes all the calls, once for each row of its only input.
fn calls_in_one_pass(plan: &Logical) -> bool {
    let mut nodes = Vec::new();
    plan.visit(&mut |node| nodes.push(node));
    let is_repeated = |node: &&Logical| matches!(node, Logical::Recursive { .. }) || !node.free_columns().is_empty();
    let callers: Vec<_> = nodes.iter().filter(|node| makes_calls(node)).collect();
    matches!(callers[..], [Logical::Project { .. } | Logical::Aggregate { .. }]) && !nodes.iter().any(is_repeated)
}

/// Has the query fail, before it makes any call, if it finds several rows to make them for.
fn refuse_second_row(plan: &mut Logical, columns: &mut Columns, refusal: &SqlError) -> Result<()> {
    let is_caller = makes_calls(plan);
    for input in plan.inputs_mut() {
        if !is_caller {
            refuse_second_row(input, columns, refusal)?;
            continue;
        }
        let count = columns.add("count", Type::Int8);
        let call = WindowCall { function: WindowFunction::Aggregate(Aggregate::count_rows()), frame: Frame::default() };
        let counted = Logical::Window {
            input: Box::new(input.take()),
            window: Window { calls: vec![(count, call)], ..Window::default() },
        };
        let are_several = expr::compare(CompareOp::Gt, count.into(), Expr::bigint(1))?;
        *input = refuse_rows(counted, are_several, refusal)?.fenced();
    }
    Ok(())
}

fn has_write(plan: &Logical) -> bool {
    plan.writes() || plan.inputs().into_iter().any(has_write)
}

/// A query of one row may have made that row from many.
fn calls_for_many_rows(mut plan: &Logical, names: &[&str]) -> bool {
    if let Logical::Limit { limit: Some(0 | 1), input, .. } = plan {
        plan = input;
        // These are computed only for the row that is kept.
        while let Logical::Project { input, .. } = plan {
            plan = input;
        }
    }
    let inputs = plan.inputs();
    let is_repeated = || !inputs.iter().all(|input| input.has_at_most_one_row()) || !plan.free_columns().is_empty();
    plan.exprs().into_iter().any(|expr| calls(expr, names)) && is_repeated()
        || inputs.iter().any(|input| calls_for_many_rows(input, names))
}

pub(crate) fn uses_sequence(expr: &Expr) -> bool {
    calls(expr, &["(nextval)", "(setval)", "(currval)", "(lastval)"])
}

fn calls(expr: &Expr, names: &[&str]) -> bool {
    let mut is_used = false;
    expr.visit(&mut |part| is_used |= matches!(part, Expr::Call { name, .. } if names.contains(&&**name)));
    is_used
}
