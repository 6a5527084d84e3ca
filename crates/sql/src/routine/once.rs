//! Finds the calls that PostgreSQL would make exactly once, whatever the data. Only those may have effects.

use std::collections::HashSet;

use crate::syntax::ast::{Body, Expr, FromItem, FromSource, Query, WriteAction};
use crate::syntax::{Command, CreateTable, TableContent};

type Names = HashSet<*const u8>;

/// Gives the addresses of their names.
pub(crate) fn calls_made_once(command: &Command) -> Names {
    let mut found = Names::new();
    match command {
        Command::Query(query)
        | Command::CreateTable(CreateTable { content: TableContent::Query { query, with_data: true, .. }, .. }) => {
            in_query(query, &mut found);
        }
        Command::Write(write) => {
            if let WriteAction::Insert { rows: Some(query), .. } = &write.action {
                in_query(query, &mut found);
            }
        }
        Command::Call(call) => call.args.iter().for_each(|arg| in_expr(arg, &mut found)),
        Command::Explain { command, analyze: true, .. } => return calls_made_once(command),
        _ => {}
    }
    found
}

pub(super) fn in_query(query: &Query, found: &mut Names) {
    if query.ordering.limit.is_some() {
        return;
    }
    match &query.body {
        Body::Values(rows) => rows.iter().flatten().for_each(|value| in_expr(value, found)),
        Body::Select(select) => match select.from.as_slice() {
            [] if select.condition.is_none() && select.having.is_none() && select.group_by.is_empty() => {
                select.outputs.iter().for_each(|output| in_expr(&output.expr, found));
            }
            [] => {}
            [first, ..] => in_item(first, found),
        },
        Body::SetOperations(..) | Body::Write(_) => {}
    }
}

fn in_item(item: &FromItem, found: &mut Names) {
    match &item.source {
        FromSource::Function { name, args, .. } => {
            found.insert(name.as_ptr());
            args.iter().for_each(|arg| in_expr(arg, found));
        }
        FromSource::Join(join) => in_item(&join.left, found),
        _ => {}
    }
}

/// Descends only into the operands that are always evaluated.
fn in_expr(expr: &Expr, found: &mut Names) {
    let operands: Vec<&Expr> = match expr {
        Expr::Call(call) if call.filter.is_none() => {
            found.insert(call.name.as_ptr());
            call.args.iter().take(if call.name == "coalesce" { 1 } else { usize::MAX }).collect()
        }
        Expr::Subquery(query) => return in_query(query, found),
        Expr::Cast(operand, _) | Expr::Prefix(_, operand) | Expr::Not(operand) | Expr::NamedArgument(_, operand) => {
            vec![operand]
        }
        Expr::IsNull { operand, .. } | Expr::IsTruth { operand, .. } | Expr::InList { value: operand, .. } => {
            vec![operand]
        }
        Expr::Infix(left, _, right) | Expr::IsDistinct { left, right, .. } => vec![left, right],
        Expr::Array(items) => items.iter().collect(),
        Expr::And(operands) | Expr::Or(operands) => operands.iter().take(1).collect(),
        Expr::Case { operand, branches, .. } => {
            operand.as_deref().into_iter().chain(branches.first().map(|(when, _)| when)).collect()
        }
        _ => Vec::new(),
    };
    operands.into_iter().for_each(|operand| in_expr(operand, found));
}
