//! Finds the calls that PostgreSQL would make exactly once, whatever the data. Only those may have effects.

use std::collections::HashSet;

use model::catalog::Catalog;

use crate::node_id::NodeId;
use crate::set_functions::returns_set;
use crate::syntax::ast::{Body, Expr, ExprKind, FromItem, FromSource, Literal, Query, Select, WriteAction};
use crate::syntax::{Command, CreateTable, TableContent};

type CallIds = HashSet<NodeId>;

/// Gives the ids of those calls.
pub(super) fn calls_made_once(command: &Command, catalog: &Catalog) -> CallIds {
    let mut search = Search::new(catalog);
    search.command(command);
    search.found
}

/// The same for a query that is itself run once.
pub(super) fn calls_in_body(query: &Query, catalog: &Catalog) -> CallIds {
    let mut search = Search::new(catalog);
    search.query(query);
    search.found
}

/// The calls, and all the expressions.
pub(super) type Found = (CallIds, Vec<NodeId>);

pub(super) fn in_expr(expr: &Expr, catalog: &Catalog) -> Found {
    let mut search = Search::new(catalog);
    search.expr(expr);
    (search.found, search.expressions)
}

/// For a query without FROM, whose one row has passed its WHERE.
pub(super) fn in_outputs(select: &Select, catalog: &Catalog) -> Found {
    let mut search = Search::new(catalog);
    search.outputs(select);
    (search.found, search.expressions)
}

/// The names, without their schemas, of the calls in that query's expressions.
pub(super) fn names_called_once<'a>(query: &'a Query, catalog: &'a Catalog) -> HashSet<&'a str> {
    let mut search = Search::new(catalog);
    search.query(query);
    search.names
}

/// The same for a statement, with the calls in FROM.
pub(super) fn names_called_first<'a>(command: &'a Command, catalog: &'a Catalog) -> impl Iterator<Item = &'a str> {
    let mut search = Search::new(catalog);
    search.command(command);
    search.names.into_iter().chain(search.names_in_from)
}

/// The ids of the expressions that are computed exactly once.
pub(super) fn expressions_computed_once(command: &Command, catalog: &Catalog) -> HashSet<NodeId> {
    let mut search = Search::new(catalog);
    search.command(command);
    search.expressions.into_iter().collect()
}

struct Search<'a> {
    catalog: &'a Catalog,
    found: CallIds,
    names: HashSet<&'a str>,
    names_in_from: Vec<&'a str>,
    expressions: Vec<NodeId>,
}

impl<'a> Search<'a> {
    fn new(catalog: &'a Catalog) -> Self {
        Self {
            catalog,
            found: CallIds::new(),
            names: HashSet::new(),
            names_in_from: Vec::new(),
            expressions: Vec::new(),
        }
    }

    fn command(&mut self, command: &'a Command) {
        match command {
            Command::Query(query)
            | Command::CreateTable(CreateTable {
                content: TableContent::Query { query, with_data: true, .. }, ..
            }) => self.query(query),
            Command::Write(write) if let WriteAction::Insert { rows: Some(query), .. } = &write.action => {
                self.query(query)
            }
            Command::Call(call) => call.args.iter().for_each(|arg| self.expr(arg)),
            Command::Explain { command, analyze: true, .. } => self.command(command),
            _ => {}
        }
    }

    fn query(&mut self, query: &'a Query) {
        if query.ordering.limit.is_some() {
            return;
        }
        match &query.body {
            Body::Values(rows) => rows.iter().flatten().for_each(|value| self.expr(value)),
            // A condition may be known to be false, and a join's other side to be empty, before anything is called.
            Body::Select(select)
                if select.condition.is_none() && select.having.is_none() && select.qualify.is_none() =>
            {
                match &select.from[..] {
                    [] if select.group_by.is_empty() => self.outputs(select),
                    [FromItem { source: FromSource::Function(function), .. }] => {
                        self.found.insert(function.id());
                        self.names_in_from.extend(function.name.rsplit('.').next());
                        function.args.iter().for_each(|arg| self.expr(arg));
                    }
                    _ => {}
                }
            }
            // The binder adds the outputs if it finds that the condition holds.
            Body::Select(select) if select.from.is_empty() && select.group_by.is_empty() => {
                let is_only_guard = select.having.is_none() && select.qualify.is_none();
                self.expressions.extend(select.condition.iter().filter(|_| is_only_guard).map(|it| it.id()));
            }
            Body::Select(_) | Body::SetOperations(..) | Body::Write(_) => {}
        }
    }

    fn outputs(&mut self, select: &'a Select) {
        let outputs = || select.outputs.iter().map(|output| &output.expr);
        let sets: Vec<_> = outputs().flat_map(|output| self.sets_in(output)).collect();
        // What stands beside a set is computed for each of its rows.
        let once = if sets.is_empty() { outputs().collect() } else { sets };
        once.into_iter().for_each(|expr| self.expr(expr));
    }

    fn expr(&mut self, expr: &'a Expr) {
        self.expressions.extend((!matches!(expr.kind, ExprKind::Literal(_))).then(|| expr.id()));
        match &expr.kind {
            ExprKind::Call(call) if call.filter.is_none() => {
                self.found.insert(call.id());
                self.names.extend(call.name.rsplit('.').next());
            }
            ExprKind::Subquery(query) => self.query(query),
            _ => {}
        }
        always_evaluated(expr).into_iter().for_each(|operand| self.expr(operand));
    }

    /// The innermost calls that may return sets.
    fn sets_in<'e>(&self, expr: &'e Expr) -> Vec<&'e Expr> {
        let inner: Vec<_> = operands(expr).into_iter().flat_map(|operand| self.sets_in(operand)).collect();
        let is_set = |name: &str| {
            let own_name = name.rsplit('.').next().unwrap_or(name);
            returns_set(own_name) || self.catalog.routines_named(own_name).any(|routine| routine.returns_set)
        };
        if inner.is_empty() && matches!(&expr.kind, ExprKind::Call(call) if is_set(&call.name)) {
            vec![expr]
        } else {
            inner
        }
    }
}

/// PostgreSQL's planner drops the other operands of a constant that decides the result.
fn always_evaluated(expr: &Expr) -> Vec<&Expr> {
    let mut operands = operands(expr);
    let kept = match &expr.kind {
        ExprKind::Infix(..) if operands.iter().copied().any(is_null) => 0,
        ExprKind::And(_) | ExprKind::Or(_)
            if operands.iter().any(|operand| matches!(operand.kind, ExprKind::Literal(_))) =>
        {
            0
        }
        ExprKind::And(_) | ExprKind::Or(_) => 1,
        ExprKind::Call(call) if call.filter.is_some() => 0,
        ExprKind::Call(call) if call.name == "coalesce" => 1,
        // The binder adds the others as it finds that they are reached.
        ExprKind::Call(call) if call.name == "decode" => 2,
        _ => operands.len(),
    };
    operands.truncate(kept);
    operands
}

fn is_null(expr: &Expr) -> bool {
    match &expr.kind {
        ExprKind::Cast(operand, _) => is_null(operand),
        _ => matches!(&expr.kind, ExprKind::Literal(Literal::Null)),
    }
}

/// Those of the common forms. Of a CASE, only what comes first.
fn operands(expr: &Expr) -> Vec<&Expr> {
    match &expr.kind {
        ExprKind::Call(call) => call.args.iter().collect(),
        ExprKind::Cast(operand, _)
        | ExprKind::Prefix(_, operand)
        | ExprKind::Not(operand)
        | ExprKind::NamedArgument(_, operand) => {
            vec![operand]
        }
        ExprKind::IsNull { operand, .. }
        | ExprKind::IsTruth { operand, .. }
        | ExprKind::InList { value: operand, .. } => {
            vec![operand]
        }
        ExprKind::Infix(left, _, right) | ExprKind::IsDistinct { left, right, .. } => vec![left, right],
        ExprKind::Array(items) | ExprKind::And(items) | ExprKind::Or(items) => items.iter().collect(),
        ExprKind::Case { operand, branches, .. } => {
            operand.as_deref().into_iter().chain(branches.first().map(|(when, _)| when)).collect()
        }
        _ => Vec::new(),
    }
}
