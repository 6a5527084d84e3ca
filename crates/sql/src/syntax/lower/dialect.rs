//! Takes the [markers](crate::syntax::dialect) of borrowed syntax out of a tree, and sets what they stand for.

use model::{Result, SqlError};

use crate::ast::{Call, Expr, ExprKind, GroupingItem, Join, JoinConstraint, Output, Preserved, Select};
use crate::syntax::dialect::{ALL, AS_OF, EXCLUDE, IGNORE_NULLS, QUALIFY, TRY};
use crate::syntax::syntax_error;

fn is_marker(expr: &Expr, marker: &str) -> bool {
    matches!(&expr.kind, ExprKind::Column(name) if *name == [marker])
}

pub(super) fn call(mut call: Call) -> Result<ExprKind> {
    if call.name == TRY {
        let Some(ExprKind::Cast(operand, target)) = call.args.pop().map(|cast| cast.kind) else {
            return Err(syntax_error("TRY_CAST needs a value and a type"));
        };
        return Ok(ExprKind::TryCast(operand, target));
    }
    if call.name == "listagg" {
        call.order_by.append(&mut call.within_group);
    }
    call.ignores_nulls = call.args.pop_if(|last| is_marker(last, IGNORE_NULLS)).is_some();
    let has_values = ["first_value", "last_value", "nth_value", "lag", "lead"].contains(&call.name.as_str());
    if call.ignores_nulls && !(has_values && call.over.is_some()) {
        return Err(SqlError::unsupported(format!("IGNORE NULLS in this call of {}", call.name)));
    }
    Ok(ExprKind::Call(Box::new(call)))
}

pub(super) fn select(mut select: Box<Select>) -> Result<Box<Select>> {
    if let Some(position) = select.windows.iter().position(|(name, _)| name == QUALIFY) {
        let (_, window) = select.windows.remove(position);
        let is_repeated = select.windows.iter().any(|(name, _)| name == QUALIFY);
        let ([condition], None, false) = (&*window.partition_by, &window.frame, is_repeated) else {
            return Err(syntax_error("QUALIFY takes one condition"));
        };
        select.qualify = Some(condition.clone());
    }
    select.groups_by_all = matches!(&select.group_by[..], [GroupingItem::Keys(only)] if is_marker(only, ALL));
    if select.groups_by_all {
        select.group_by.clear();
    }
    Ok(select)
}

pub(super) fn outputs(written: Vec<Output>) -> Result<Vec<Output>> {
    let mut outputs: Vec<Output> = Vec::with_capacity(written.len());
    for output in written {
        match &output.expr.kind {
            ExprKind::Call(call) if call.name == EXCLUDE => {
                let name = |arg: &Expr| if let ExprKind::Column(name) = &arg.kind { Some(name.clone()) } else { None };
                let star = outputs.last_mut().filter(|star| matches!(star.expr.kind, ExprKind::Star(_)));
                let Some((star, names)) = star.zip(call.args.iter().map(name).collect()) else {
                    return Err(syntax_error("EXCLUDE must follow * and list the names of columns"));
                };
                star.excluded = names;
            }
            _ => outputs.push(output),
        }
    }
    Ok(outputs)
}

pub(super) fn join(mut join: Box<Join>) -> Result<Box<Join>> {
    join.is_as_of = match &mut join.constraint {
        JoinConstraint::On(Expr { kind: ExprKind::And(parts), .. }) => {
            parts.extract_if(..1, |first| is_marker(first, AS_OF)).count() > 0
        }
        JoinConstraint::On(Expr { kind: ExprKind::Or(ways), .. }) if matches!(&ways[0].kind, ExprKind::And(parts) if is_marker(&parts[0], AS_OF)) =>
        {
            return Err(syntax_error("the condition of an ASOF JOIN cannot have OR"));
        }
        JoinConstraint::Using { columns, .. } => columns.extract_if(..1, |first| first == AS_OF).count() > 0,
        _ => false,
    };
    if join.is_as_of && matches!(join.preserved, Preserved::Right | Preserved::Both) {
        return Err(SqlError::unsupported("a RIGHT or FULL ASOF JOIN"));
    }
    Ok(join)
}
