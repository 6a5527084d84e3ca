//! The name that an output gets when it is given none.

use expr::Expr;
use sqlparser::ast;

use super::array::field_name;
use super::unnested;
use crate::binder::Binder;
use crate::scope::name_parts;
use crate::type_name;

impl Binder<'_> {
    pub fn output_name(&self, item: &ast::Expr, bound: &Expr) -> String {
        self.own_name(item, bound).or_else(|| fallback_name(item)).unwrap_or_else(|| "?column?".to_owned())
    }

    /// A name that survives a cast, or being the ELSE of a CASE.
    fn own_name(&self, item: &ast::Expr, bound: &Expr) -> Option<String> {
        use ast::Expr as Node;
        let name = match unnested(item) {
            Node::Identifier(name) => &name.value,
            Node::CompoundIdentifier(parts) => &parts.last()?.value,
            Node::Function(function) => return name_parts(&function.name).ok()?.pop(),
            Node::Array(_) => "array",
            Node::CompoundFieldAccess { root, access_chain } => match access_chain.iter().rev().find_map(field_name) {
                Some(field) => &field.value,
                None => return self.own_name(root, bound),
            },
            Node::Cast { expr, .. } | Node::Collate { expr, .. } => return self.own_name(expr, bound),
            Node::Case { else_result, .. } => {
                let otherwise = if let Expr::Case { otherwise, .. } = bound { otherwise } else { bound };
                return self.own_name(else_result.as_deref()?, otherwise);
            }
            Node::Subquery(_) => self.columns.name(*bound.columns().last()?),
            Node::Exists { negated: false, .. } => "exists",
            Node::Extract { .. } => "extract",
            Node::Position { .. } => "position",
            Node::Substring { .. } => "substring",
            Node::Overlay { .. } => "overlay",
            Node::AtTimeZone { .. } => "timezone",
            Node::Trim { trim_where, .. } => super::function::trim_function(*trim_where),
            Node::BinaryOp { op: ast::BinaryOperator::Overlaps, .. } => "overlaps",
            _ => return None,
        };
        Some(name.to_owned())
    }
}

fn fallback_name(item: &ast::Expr) -> Option<String> {
    match unnested(item) {
        ast::Expr::Cast { data_type, .. } | ast::Expr::TypedString(ast::TypedString { data_type, .. }) => {
            Some(type_name::resolve(data_type).map_or_else(|_| data_type.to_string(), |named| named.name))
        }
        ast::Expr::Collate { expr, .. } | ast::Expr::CompoundFieldAccess { root: expr, .. } => fallback_name(expr),
        ast::Expr::Interval(_) => Some("interval".to_owned()),
        ast::Expr::Case { .. } => Some("case".to_owned()),
        _ => None,
    }
}
