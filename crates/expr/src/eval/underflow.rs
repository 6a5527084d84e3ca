//! Finds the numerics whose far places cannot be seen, and lets those [underflow](crate::numeric::underflow).
//! That matters only below cluster version 3.
//!
//! `round(avg(z_score), 4)`, `exp(-x) < 0.01` and `sum(amount * exp(-age))` have PostgreSQL's value even if a part of
//! them is too small to hold. Such a part goes on as a faint value, and fails only where its lost digits would show.

use std::collections::HashSet;

use model::{Type, Value};

use super::{Kind, Node};
use crate::{ColumnId, Expr, Meaning};

/// What is lost in an underflow lies 16 places beyond these.
const MAX_PLACES_SEEN: u8 = 22;
/// A faint value may lie on the wrong side of a constant that is smaller than this.
const MIN_THRESHOLD: f64 = 1e-32;

/// Whether the expression shows no more than the first places of its operands, or else notices that they are faint.
pub(super) fn hides_far_places(expr: &Expr) -> bool {
    match expr {
        Expr::Cast { to: Type::Decimal { scale, .. }, .. } => *scale <= MAX_PLACES_SEEN,
        Expr::Cast { to, .. } => to.is_integer(),
        Expr::Compare(_, left, right) => !is_minute_literal(left) && !is_minute_literal(right),
        Expr::IsNull(_) => true,
        Expr::Call { name, args, ty } => match (&**name, ty) {
            ("round" | "trunc", Type::Decimal { .. }) | ("scale" | "(moments)", _) => true,
            ("floor" | "ceil" | "ceiling" | "sign", Type::Decimal { .. }) => true,
            ("width_bucket", _) => args.iter().skip(1).all(|bound| matches!(bound, Expr::Literal(..))),
            ("to_char", _) => args.last().is_some_and(is_template_without_exponent),
            (_, Type::Numeric) => matches!(expr.meaning(), Some(Meaning::NumericSum | Meaning::Extreme)),
            _ => false,
        },
        _ => false,
    }
}

fn is_minute_literal(expr: &Expr) -> bool {
    let size = match expr {
        Expr::Literal(Value::Float(value), _) => *value,
        Expr::Literal(Value::Numeric(value), _) => value.estimate(),
        Expr::Literal(Value::Int(units), Type::Decimal { scale, .. }) => *units as f64 / 10f64.powi((*scale).into()),
        _ => return false,
    };
    size != 0.0 && size.abs() < MIN_THRESHOLD
}

fn is_template_without_exponent(template: &Expr) -> bool {
    matches!(template, Expr::Literal(Value::Text(text), _) if !text.to_lowercase().contains("eeee"))
}

/// Adds the numeric columns whose far places are seen if the expression's are.
pub fn add_seen_columns(expr: &Expr, seen: &mut HashSet<ColumnId>) {
    match expr {
        Expr::Column(column) => seen.extend((column.ty == Type::Numeric).then_some(column.id)),
        _ if hides_far_places(expr) => {}
        _ => expr.children().into_iter().for_each(|operand| add_seen_columns(operand, seen)),
    }
}

impl Node {
    pub(super) fn let_operands_underflow(&mut self) {
        match &mut self.kind {
            Kind::Call(_, operands) => operands.iter_mut().for_each(Node::let_underflow),
            Kind::Compare(_, sides) => sides.iter_mut().for_each(Node::let_underflow),
            Kind::IsNull(operand) => operand.let_underflow(),
            _ => {}
        }
    }

    pub(super) fn let_underflow(&mut self) {
        let is_cast = matches!(&self.kind, Kind::Call(call, _) if call.is_cast());
        if !(self.ty == Type::Numeric || self.ty == Type::Float8 && is_cast) {
            return;
        }
        self.shared_as = self.shared_as.map(|number| number | 1);
        match &mut self.kind {
            Kind::Call(call, _) if call.may_underflow => {}
            Kind::Call(call, operands) => {
                call.may_underflow = true;
                operands.iter_mut().for_each(Node::let_underflow);
            }
            Kind::Case(branches, otherwise) => {
                branches.iter_mut().for_each(|(_, then)| then.let_underflow());
                otherwise.let_underflow();
            }
            Kind::Coalesce(operands) => operands.iter_mut().for_each(Node::let_underflow),
            _ => {}
        }
    }

    pub(super) fn is_computed_numeric(&self) -> bool {
        self.ty == Type::Numeric && matches!(&self.kind, Kind::Call(call, _) if !call.is_cast())
    }
}
