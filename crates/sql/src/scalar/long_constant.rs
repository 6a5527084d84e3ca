//! Sums and products of constants that have more than 38 digits.
//!
//! A constant, such as a routine's variable, passes for a `Decimal` only because that is quicker. So a result that
//! outgrows every `Decimal` becomes a `Numeric`.

use expr::{Context, Expr, Meaning};
use model::{SqlState, Type};

/// Computes a sum or product of constants that might overflow its type. Any other expression is left as it is.
pub(super) fn without_overflow(value: Expr) -> Expr {
    let Expr::Call { function, args, ty: Type::Decimal { precision: Type::MAX_PRECISION, .. } } = &value else {
        return value;
    };
    let is_arithmetic = matches!(value.meaning(), Some(Meaning::NumericSum | Meaning::NumericProduct));
    if !is_arithmetic || !value.columns().is_empty() || !value.is_immutable() {
        return value;
    }
    let computed =
        |call: &Expr| expr::evaluate_constant(call, &Context::default()).map(|it| Expr::Literal(it, call.ty()));
    match computed(&value) {
        Err(error) if error.state == SqlState::NUMERIC_VALUE_OUT_OF_RANGE => {
            let widen = |arg: &Expr| Expr::Cast { input: Box::new(arg.clone()), to: Type::Numeric, explicit: false };
            let wide =
                Expr::Call { function: function.clone(), args: args.iter().map(widen).collect(), ty: Type::Numeric };
            computed(&wide).unwrap_or(value)
        }
        outcome => outcome.unwrap_or(value),
    }
}
