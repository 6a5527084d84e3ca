//! Lets a UNION ALL mix arrays that start at 0, such as `pg_index.indkey`, with plain ones.
//!
//! Where an array starts is part of its type, so a column cannot hold both kinds, and the cast between them fails. If the
//! rest of the statement reads only the elements, it cannot tell, and the arm gives a slice instead.

use std::collections::HashSet;

use expr::{Column, ColumnId, Expr};
use model::Result;
use plan::logical::Logical;

/// `casts` are the columns that such casts compute.
pub(super) fn drop_from(root: &mut Logical, casts: &[ColumnId]) -> Result<()> {
    let unread: Vec<_> = casts.iter().filter(|cast| !are_read(root, &copies_of(root, **cast))).collect();
    let mut outcome = Ok(());
    if !unread.is_empty() {
        root.visit_mut(&mut |node| {
            let Logical::Project { exprs, .. } = node else { return };
            for (_, cast) in exprs.iter_mut().filter(|(column, _)| unread.contains(&&column.id)) {
                match expr::ignoring_subscripts(cast.clone()) {
                    Ok(slice) => *cast = slice,
                    Err(error) => outcome = Err(error),
                }
            }
        });
    }
    outcome
}

/// A column, and all those to which its values are passed on unchanged.
fn copies_of(root: &Logical, original: ColumnId) -> HashSet<ColumnId> {
    let mut passes = Vec::new();
    root.visit(&mut |node| match node {
        Logical::Project { exprs, .. } => {
            passes.extend(exprs.iter().filter_map(|(to, from)| Some((from.as_column()?.id, to.id))));
        }
        Logical::UnionAll { columns, inputs } => {
            let pairs = inputs.iter().flat_map(|(_, own)| own.iter().zip(columns));
            passes.extend(pairs.map(|(from, to)| (from.id, to.id)));
        }
        Logical::CteScan { columns, .. } => passes.extend(columns.iter().map(|(to, from)| (*from, to.id))),
        _ => {}
    });
    let mut copies = HashSet::from([original]);
    let mut pending = vec![original];
    while let Some(copy) = pending.pop() {
        let next = passes.iter().filter(|(from, _)| *from == copy).map(|(_, to)| *to);
        pending.extend(next.filter(|to| copies.insert(*to)));
    }
    copies
}

/// Whether the statement could tell where the arrays in these columns start.
fn are_read(root: &Logical, copies: &HashSet<ColumnId>) -> bool {
    let has_any = |columns: &[Column]| columns.iter().any(|column| copies.contains(&column.id));
    let mut is_read = has_any(&root.outputs());
    root.visit(&mut |node| {
        // A projection only passes a bare column on, and a series takes its elements.
        let takes_columns = matches!(node, Logical::Project { .. } | Logical::Series { .. });
        let mut exprs = node.exprs().into_iter().filter(|expr| !(takes_columns && expr.as_column().is_some()));
        is_read |= exprs.any(|expr| reads_subscripts(expr, copies));
        is_read |= match node {
            Logical::Aggregate { keys, .. } => has_any(keys),
            Logical::Project { .. }
            | Logical::Series { .. }
            | Logical::Filter { .. }
            | Logical::Join { .. }
            | Logical::Window { .. }
            | Logical::Sort { .. }
            | Logical::Limit { .. }
            | Logical::Barrier { .. }
            | Logical::UnionAll { .. }
            | Logical::With { .. } => false,
            _ => node.inputs().into_iter().any(|input| has_any(&input.outputs())),
        };
    });
    is_read
}

fn reads_subscripts(expr: &Expr, copies: &HashSet<ColumnId>) -> bool {
    let is_column = |operand: &Expr| match operand {
        Expr::Cast { input, to, .. } => to.element().is_some() && input.as_column().is_some(),
        other => other.as_column().is_some(),
    };
    let mut operands = expr.children().into_iter().filter(|it| !(expr.ignores_subscripts() && is_column(it)));
    expr.as_column().is_some_and(|column| copies.contains(&column.id))
        || operands.any(|operand| reads_subscripts(operand, copies))
}
