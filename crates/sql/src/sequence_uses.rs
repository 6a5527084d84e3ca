//! Where a statement uses sequences, for the few cases in which the order of evaluation would show.

use std::collections::{BTreeSet, HashMap};

use expr::{Aggregate, Column, ColumnId, CompareOp, Expr, Meaning};
use model::catalog::Sequence;
use model::{Result, SqlError, Type, Value};
use plan::logical::{CteId, JoinKind, Logical, Query};
use plan::{Columns, Frame, Window, WindowCall, WindowFunction};

use crate::binder::Binder;
use crate::refusal::refuse_rows;

const DRAWS: [Meaning; 2] = [Meaning::NextValue, Meaning::NextIdentity];

/// The sequences that a statement advances, and those whose `currval` it reads. `None` may be any.
#[derive(Default)]
pub(crate) struct SequenceUses {
    pub advanced: Vec<Option<Value>>,
    pub read: Vec<Option<Value>>,
    /// Those for which it calls `setval`.
    pub set: Vec<Option<Value>>,
}

/// The nodes of a plan that move a sequence, and those that read one, by their numbers.
#[derive(Clone, Default)]
struct Callers {
    moving: BTreeSet<usize>,
    reading: BTreeSet<usize>,
}

#[derive(Default)]
struct CallerSearch {
    nodes: usize,
    ctes: HashMap<CteId, Callers>,
    /// Those of each subquery in an expression, with its outputs if it is uncorrelated.
    subqueries: Vec<(Callers, Vec<Column>)>,
    /// The columns that each call of `nextval` or `setval` takes as arguments.
    arguments: Vec<BTreeSet<ColumnId>>,
}

impl CallerSearch {
    /// A WITH query counts as part of each of its scans.
    fn visit(&mut self, node: &Logical) -> Callers {
        match node {
            Logical::CteScan { cte, .. } => return self.ctes.get(cte).cloned().unwrap_or_default(),
            Logical::With { cte, definition, body } => {
                let callers = self.visit(definition);
                self.ctes.insert(*cte, callers);
                return self.visit(body);
            }
            _ => self.nodes += 1,
        }
        let own =
            |test: fn(&Expr) -> bool| node.exprs().into_iter().any(test).then_some(self.nodes).into_iter().collect();
        let mut callers = Callers { moving: own(Expr::moves_sequence), reading: own(Expr::reads_sequence) };
        for expr in node.exprs() {
            expr.visit(&mut |part| {
                if part.moves_sequence() && part.is_volatile_call() {
                    self.arguments.push(part.columns());
                }
            });
        }
        for (position, input) in node.inputs().into_iter().enumerate() {
            let of_input = self.visit(input);
            callers.moving.extend(&of_input.moving);
            callers.reading.extend(&of_input.reading);
            if position == 1 && matches!(node, Logical::Join { kind: JoinKind::Single | JoinKind::Mark { .. }, .. }) {
                let outputs = if input.free_columns().is_empty() { input.outputs() } else { Vec::new() };
                self.subqueries.push((of_input, outputs));
            }
        }
        callers
    }
}

fn out_of_turn() -> SqlError {
    SqlError::unsupported(
        "currval or lastval beside nextval or setval, with one of them in a subquery or a SQL function's argument,",
    )
    .hint("Call nextval in FROM, and read its column.")
}

impl Binder<'_> {
    /// An operand that is used twice is computed before its whole list, which `currval` must not show.
    pub fn check_order_of_operands<'e>(&self, list: impl Iterator<Item = &'e Expr> + Clone) -> Result<()> {
        if !self.sequence_uses.reads_what_it_moves() {
            return Ok(());
        }
        let overtakes = |early: fn(&Expr) -> bool, late: fn(&Expr) -> bool| {
            let mut outputs = list.clone().skip_while(|output| !late(output)).peekable();
            // A call comes after its own arguments anyway.
            outputs.next_if(|first| matches!(first, Expr::Call { args, .. } if !args.iter().any(late)));
            outputs.any(|output| self.deferred.waits_for(output, early))
        };
        if overtakes(Expr::moves_sequence, Expr::reads_sequence)
            || overtakes(Expr::reads_sequence, Expr::moves_sequence)
        {
            return Err(out_of_turn());
        }
        Ok(())
    }
}

impl SequenceUses {
    /// Whether it may read a sequence that it advances.
    pub fn overlap(&self) -> bool {
        self.reads_any_of(&self.advanced)
    }

    fn reads_what_it_moves(&self) -> bool {
        self.overlap() || self.reads_any_of(&self.set)
    }

    fn reads_any_of(&self, moved: &[Option<Value>]) -> bool {
        self.read.iter().any(|read| moved.iter().any(|moved| moved.is_none() || read.is_none() || moved == read))
    }

    /// A subquery is computed before the expression around it, which `currval` must not show.
    fn check_subqueries(&self, plan: &Logical) -> Result<()> {
        if !self.reads_what_it_moves() {
            return Ok(());
        }
        let mut search = CallerSearch::default();
        let all = search.visit(plan);
        let is_apart = |(own, outputs): &(Callers, Vec<Column>)| {
            // PostgreSQL too computes it first in `setval('s', (SELECT currval('s') + 1))`.
            let is_argument = search.arguments.iter().all(|read| outputs.iter().any(|it| read.contains(&it.id)));
            let reads_early = !own.reading.is_empty() && own.moving != all.moving && !is_argument;
            reads_early || !own.moving.is_empty() && own.reading != all.reading
        };
        if search.subqueries.iter().any(is_apart) { Err(out_of_turn()) } else { Ok(()) }
    }

    /// PostgreSQL computes one row after another, and we compute one column after another. `currval` would show that.
    pub fn check_order(&self, query: &mut Query) -> Result<()> {
        self.check_subqueries(&query.root)?;
        self.check_reads_beside_moves(query)?;
        self.check_draws_beside_setval(query)
    }

    fn check_reads_beside_moves(&self, query: &mut Query) -> Result<()> {
        if !self.reads_what_it_moves() {
            return Ok(());
        }
        let refusal = SqlError::unsupported(
            "currval or lastval beside nextval or setval, in a write or in a query of many rows,",
        )
        .hint("Call nextval in a subquery, or use RETURNING.");
        let plan = &query.root;
        if !plan.has_at_most_one_row() || has_write(plan) {
            return Err(refusal);
        }
        if !calls_for_many_rows(plan, Expr::moves_sequence) || !calls_for_many_rows(plan, Expr::reads_sequence) {
            return Ok(());
        }
        if calls_in_one_pass(plan) {
            refuse_second_row(&mut query.root, &mut query.columns, &refusal)
        } else {
            Err(refusal)
        }
    }

    /// Every row's `nextval` would come before the first row's `setval`, or after the last.
    fn check_draws_beside_setval(&self, query: &mut Query) -> Result<()> {
        if self.set.is_empty()
            || !calls_for_many_rows(&query.root, Expr::sets_sequence)
            || !calls_for_many_rows(&query.root, |expr| expr.calls_any(&DRAWS))
        {
            return Ok(());
        }
        let draws = arguments_of_calls(&query.root, &DRAWS);
        let sets = arguments_of_calls(&query.root, &[Meaning::SetValue]);
        // If each `setval` draws from its own sequence, a sequence with one draw has been used by only one row.
        let are_paired = sets.iter().all(|set| !set[0].is_volatile() && always_draws(&set[1], &set[0]));
        let is_sure_to_meet = |set: &&[Expr]| {
            let may_vary = are_paired && !matches!(set[0], Expr::Literal(..));
            !may_vary && draws.iter().any(|draw| draw[0] == set[0])
        };
        if !sets.iter().any(is_sure_to_meet) {
            query.columns.max_draws_beside_setval = Some(are_paired.into());
            return Ok(());
        }
        let refusal = Sequence::draw_beside_setval();
        if !calls_in_one_pass(&query.root) {
            return Err(refusal);
        }
        refuse_second_row(&mut query.root, &mut query.columns, &refusal)
    }
}

fn arguments_of_calls<'a>(plan: &'a Logical, meanings: &[Meaning]) -> Vec<&'a [Expr]> {
    let mut found = Vec::new();
    plan.visit(&mut |node| {
        for expr in node.exprs() {
            expr.visit(&mut |part| found.extend(meanings.iter().find_map(|meaning| part.arguments_of(*meaning))));
        }
    });
    found
}

/// Whether a value cannot be computed without a `nextval` of this sequence.
fn always_draws(value: &Expr, sequence: &Expr) -> bool {
    match value {
        Expr::Cast { input, .. } => always_draws(input, sequence),
        Expr::Call { args, .. } => {
            value.arguments_of(Meaning::NextValue).is_some_and(|args| args[0] == *sequence)
                || args.iter().any(|arg| always_draws(arg, sequence))
        }
        _ => false,
    }
}

/// Keeps a sequence from being moved for rows that nobody will read.
/// Any other query is just stopped, and keeps its plan.
pub(crate) fn spare_unread_rows(plan: &mut Logical, max_rows: u64) {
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
            spare_unread_rows(body, max_rows);
        }
        return;
    }
    let mut moves_sequence = false;
    plan.visit(&mut |node| moves_sequence |= node.exprs().into_iter().any(Expr::moves_sequence));
    if moves_sequence && !plan.has_at_most_one_row() {
        *plan = Logical::Limit { input: Box::new(plan.take()), offset: 0, limit: Some(max_rows) };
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
fn calls_for_many_rows(mut plan: &Logical, calls: fn(&Expr) -> bool) -> bool {
    if let Logical::Limit { limit: Some(0 | 1), input, .. } = plan {
        plan = input;
        // These are computed only for the row that is kept.
        while let Logical::Project { input, .. } = plan {
            plan = input;
        }
    }
    let inputs = plan.inputs();
    let is_repeated = || !inputs.iter().all(|input| input.has_at_most_one_row()) || !plan.free_columns().is_empty();
    plan.exprs().into_iter().any(calls) && is_repeated() || inputs.iter().any(|input| calls_for_many_rows(input, calls))
}

pub(crate) fn uses_sequence(expr: &Expr) -> bool {
    expr.moves_sequence() || expr.reads_sequence()
}
