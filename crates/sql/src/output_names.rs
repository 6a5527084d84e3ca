//! The name that an output gets when it is given none.

use std::collections::HashMap;

use crate::node_id::NodeId;
use crate::syntax::ast;

#[derive(Default)]
pub(crate) struct OutputNames {
    /// The name of the column of each scalar subquery that has been bound.
    of_subqueries: HashMap<NodeId, String>,
}

impl OutputNames {
    pub fn note_subquery(&mut self, query: NodeId, first_column: Option<&str>) {
        self.of_subqueries.extend(first_column.map(|name| (query, name.to_owned())));
    }

    pub fn of(&self, item: &ast::Expr) -> String {
        self.own_name(item).or_else(|| fallback_name(item)).unwrap_or_else(|| "?column?".to_owned())
    }

    /// A name that survives a cast, or being the ELSE of a CASE.
    fn own_name(&self, item: &ast::Expr) -> Option<String> {
        use ast::ExprKind as Node;
        let name = match &item.kind {
            Node::Column(name) | Node::Star(name) => name.last()?,
            Node::Row(_) => "row",
            Node::Call(call) => call.name.rsplit('.').next()?,
            Node::Grouping(_) => "grouping",
            Node::Array(_) | Node::ArraySubquery(_) => "array",
            Node::Access(root, path) => match path.iter().rfind(|step| matches!(step, ast::Access::Field(..))) {
                Some(ast::Access::Field(field, _)) => field,
                _ => return self.own_name(root),
            },
            Node::Cast(operand, _) | Node::TryCast(operand, _) | Node::Collate(operand, _) => {
                return self.own_name(operand);
            }
            Node::Case { otherwise, .. } => return self.own_name(otherwise.as_deref()?),
            Node::Subquery(query) => self.of_subqueries.get(&query.id())?,
            Node::Exists(_) => "exists",
            _ => return None,
        };
        Some(name.to_owned())
    }
}

fn fallback_name(item: &ast::Expr) -> Option<String> {
    match &item.kind {
        ast::ExprKind::Cast(_, target) | ast::ExprKind::TryCast(_, target) => {
            target.name.rsplit('.').next().map(str::to_owned)
        }
        ast::ExprKind::Collate(operand, _) | ast::ExprKind::Access(operand, _) => fallback_name(operand),
        ast::ExprKind::Case { .. } => Some("case".to_owned()),
        _ => None,
    }
}
