//! Finds the calls that PostgreSQL would make exactly once, whatever the data. Only those may have effects.

use std::collections::HashSet;

use model::catalog::Catalog;

use crate::set_functions::returns_set;
use crate::syntax::ast::{Body, Expr, FromItem, FromSource, Literal, Query, WriteAction};
use crate::syntax::{Command, CreateTable, TableContent};

type Names = HashSet<*const u8>;

/// Gives the addresses of their names.
pub(super) fn calls_made_once(command: &Command, catalog: &Catalog) -> Names {
    match command {
        Command::Query(query)
        | Command::CreateTable(CreateTable { content: TableContent::Query { query, with_data: true, .. }, .. }) => {
            calls_in_body(query, catalog)
        }
        Command::Write(write) if let WriteAction::Insert { rows: Some(query), .. } = &write.action => {
            calls_in_body(query, catalog)
        }
        Command::Call(call) => {
            let mut search = Search::new(catalog);
            call.args.iter().for_each(|arg| search.expr(arg));
            search.found
        }
        Command::Explain { command, analyze: true, .. } => calls_made_once(command, catalog),
        _ => Names::new(),
    }
}

/// The same for a query that is itself run once.
pub(super) fn calls_in_body(query: &Query, catalog: &Catalog) -> Names {
    let mut search = Search::new(catalog);
    search.query(query);
    search.found
}

/// The same for an expression that is itself computed once.
pub(super) fn calls_in_expr(expr: &Expr, catalog: &Catalog) -> Names {
    let mut search = Search::new(catalog);
    search.expr(expr);
    search.found
}

/// The names themselves, without their schemas, of the calls in that query's expressions.
pub(super) fn names_called_once<'a>(query: &'a Query, catalog: &'a Catalog) -> HashSet<&'a str> {
    let mut search = Search::new(catalog);
    search.query(query);
    search.names
}

struct Search<'a> {
    catalog: &'a Catalog,
    found: Names,
    names: HashSet<&'a str>,
}

impl<'a> Search<'a> {
    fn new(catalog: &'a Catalog) -> Self {
        Self { catalog, found: Names::new(), names: HashSet::new() }
    }

    fn query(&mut self, query: &'a Query) {
        if query.ordering.limit.is_some() {
            return;
        }
        match &query.body {
            Body::Values(rows) => rows.iter().flatten().for_each(|value| self.expr(value)),
            // A condition may be known to be false, and a join's other side to be empty, before anything is called.
            Body::Select(select) if select.condition.is_none() && select.having.is_none() => match &select.from[..] {
                [] if select.group_by.is_empty() => {
                    let outputs = || select.outputs.iter().map(|output| &output.expr);
                    let sets: Vec<_> = outputs().flat_map(|output| self.sets_in(output)).collect();
                    // What stands beside a set is computed for each of its rows.
                    let once = if sets.is_empty() { outputs().collect() } else { sets };
                    once.into_iter().for_each(|expr| self.expr(expr));
                }
                [FromItem { source: FromSource::Function { name, args, .. }, .. }] => {
                    self.found.insert(name.as_ptr());
                    args.iter().for_each(|arg| self.expr(arg));
                }
                _ => {}
            },
            Body::Select(_) | Body::SetOperations(..) | Body::Write(_) => {}
        }
    }

    fn expr(&mut self, expr: &'a Expr) {
        match expr {
            Expr::Call(call) if call.filter.is_none() => {
                self.found.insert(call.name.as_ptr());
                self.names.extend(call.name.rsplit('.').next());
            }
            Expr::Subquery(query) => self.query(query),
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
        if inner.is_empty() && matches!(expr, Expr::Call(call) if is_set(&call.name)) { vec![expr] } else { inner }
    }
}

/// PostgreSQL's planner drops the other operands of a constant that decides the result.
fn always_evaluated(expr: &Expr) -> Vec<&Expr> {
    let mut operands = operands(expr);
    let kept = match expr {
        Expr::Infix(..) if operands.iter().copied().any(is_null) => 0,
        Expr::And(_) | Expr::Or(_) if operands.iter().any(|operand| matches!(operand, Expr::Literal(_))) => 0,
        Expr::And(_) | Expr::Or(_) => 1,
        Expr::Call(call) if call.filter.is_some() => 0,
        Expr::Call(call) if call.name == "coalesce" => 1,
        // The binder adds the others as it finds that they are reached.
        Expr::Call(call) if call.name == "decode" => 2,
        _ => operands.len(),
    };
    operands.truncate(kept);
    operands
}

fn is_null(expr: &Expr) -> bool {
    match expr {
        Expr::Cast(operand, _) => is_null(operand),
        _ => matches!(expr, Expr::Literal(Literal::Null)),
    }
}

/// Those of the common forms. Of a CASE, only what comes first.
fn operands(expr: &Expr) -> Vec<&Expr> {
    match expr {
        Expr::Call(call) => call.args.iter().collect(),
        Expr::Cast(operand, _) | Expr::Prefix(_, operand) | Expr::Not(operand) | Expr::NamedArgument(_, operand) => {
            vec![operand]
        }
        Expr::IsNull { operand, .. } | Expr::IsTruth { operand, .. } | Expr::InList { value: operand, .. } => {
            vec![operand]
        }
        Expr::Infix(left, _, right) | Expr::IsDistinct { left, right, .. } => vec![left, right],
        Expr::Array(items) | Expr::And(items) | Expr::Or(items) => items.iter().collect(),
        Expr::Case { operand, branches, .. } => {
            operand.as_deref().into_iter().chain(branches.first().map(|(when, _)| when)).collect()
        }
        _ => Vec::new(),
    }
}
