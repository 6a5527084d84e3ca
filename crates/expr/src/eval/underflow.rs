//! Finds the numerics whose far places cannot be seen, and lets those [underflow](crate::numeric::underflow).
//!
//! `round(avg(z_score), 4)` and `1 / (1 + exp(-x))` have PostgreSQL's value even if a part of them is too small to hold.

use model::{Type, Value};

use super::{Kind, Node};
use crate::{Expr, Meaning};

/// What is lost in an underflow lies 16 places beyond these.
const MOST_PLACES_SEEN: u8 = 22;
/// A factor with so many digits before its point still leaves that loss out of sight.
const MOST_FACTOR_DIGITS: u8 = 6;

/// Whether the expression shows no more than the first places of its operands.
pub(super) fn hides_far_places(expr: &Expr) -> bool {
    match expr {
        Expr::Cast { to: Type::Decimal { scale, .. }, .. } => *scale <= MOST_PLACES_SEEN,
        Expr::Cast { to, .. } => to.is_integer(),
        Expr::Call { name, ty: Type::Decimal { .. }, .. } => matches!(&**name, "round" | "trunc"),
        Expr::Call { args, ty: Type::Numeric, .. } => {
            expr.meaning() == Some(Meaning::NumericSum) && args.iter().any(outweighs_tiny)
        }
        _ => false,
    }
}

/// Whether it is a short constant such as 1 or 0.05, and not zero.
fn outweighs_tiny(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(Value::Int(units), Type::Decimal { precision: ..=3, .. }) if *units != 0)
}

fn is_small_factor(ty: Type) -> bool {
    matches!(ty, Type::Decimal { precision, scale } if precision.saturating_sub(scale) <= MOST_FACTOR_DIGITS)
}

impl Node {
    pub(super) fn let_operands_underflow(&mut self) {
        if let Kind::Call(_, operands) = &mut self.kind {
            operands.iter_mut().for_each(Node::let_underflow);
        }
    }

    fn let_underflow(&mut self) {
        if self.ty != Type::Numeric {
            return;
        }
        // Another occurrence may be in full view.
        self.shared_as = None;
        match &mut self.kind {
            Kind::Call(call, operands) => {
                if std::mem::replace(&mut call.may_underflow, true) {
                    return;
                }
                let keeps_them_hidden = match call.overload.meaning {
                    Some(Meaning::NumericSum | Meaning::NumericWithSign | Meaning::Extreme) => true,
                    Some(Meaning::NumericProduct) => operands.iter().any(|operand| is_small_factor(operand.ty)),
                    _ => false,
                };
                if keeps_them_hidden {
                    operands.iter_mut().for_each(Node::let_underflow);
                }
            }
            Kind::Case(branches, otherwise) => {
                branches.iter_mut().for_each(|(_, then)| then.let_underflow());
                otherwise.let_underflow();
            }
            Kind::Coalesce(operands) => operands.iter_mut().for_each(Node::let_underflow),
            _ => {}
        }
    }
}
