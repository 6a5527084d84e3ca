//! Tells when the coordinator only passes a few rows on, so that handing its share to a worker would cost more than doing it.
//!
//! If the rows turn out to be many, the work for each is still less than formatting it for the client, which a session does too.

use expr::{Aggregate, Expr};
use plan::physical::{Gang, Node, Operator, Plan, Routing};

const FEW_ROWS: f64 = 1000.0;

pub fn is_light(plan: &Plan) -> bool {
    is_light_in(&plan.root, Gang::Coordinator)
}

fn is_light_in(node: &Node, gang: Gang) -> bool {
    let mut inputs = node.inputs.iter().enumerate();
    (gang != Gang::Coordinator || node.estimated_rows <= FEW_ROWS && passes_rows_on(node))
        && inputs.all(|(position, input)| is_light_in(input, node.operator.input_gang(position, gang)))
}

fn passes_rows_on(node: &Node) -> bool {
    let is_given = |expr: &Expr| matches!(expr, Expr::Column(_) | Expr::Literal(..));
    match &node.operator {
        Operator::Motion(motion) => {
            matches!(&motion.routing, Routing::Gather { merge } if merge.iter().all(|key| is_given(&key.expr)))
        }
        Operator::With { sites, .. } => *sites != Gang::Coordinator,
        Operator::Limit { .. } | Operator::UnionAll { .. } => true,
        Operator::Values { rows, .. } => rows.iter().flatten().all(is_given),
        Operator::Project(exprs) => exprs.iter().all(|(_, expr)| is_given(expr)),
        // It combines one row from each segment.
        Operator::Aggregate { keys, aggregates, .. } => {
            let takes_columns = |aggregate: &Aggregate| aggregate.exprs().into_iter().all(is_given);
            let is_partial = |below: &Node| matches!(below.operator, Operator::Aggregate { .. });
            keys.is_empty()
                && aggregates.iter().all(|(_, aggregate)| takes_columns(aggregate))
                && node.inputs[0].inputs.first().is_some_and(is_partial)
        }
        _ => false,
    }
}
