//! Decides what may be computed early or twice. `plan` extends these answers from expressions to whole plans.
//!
//! A rewrite that computes something for rows that the statement would not have brought to it, or more than once for
//! one row, asks here which [`Hazard`]s that has. Each answer errs on the safe side.

use model::{SqlState, Type, Value};

use crate::functions::{Meaning, Operator};
use crate::{Aggregate, AggregateFunction, Context, Expr, equal_means_same, evaluate_constant, is_lossless_cast};

/// It takes a hundred billion terms of so many digits to make a sum of more than 38.
pub const MAX_SAFE_TERM_DIGITS: u8 = 27;

/// What could go wrong if something were computed needlessly, or again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hazard {
    /// Some row could make it raise an error.
    Error,
    /// It is an exact sum that could outgrow 38 digits. PostgreSQL's would not, so nobody misses this error.
    TooManyDigits,
    /// It has a loop of a user's. Unlike an error, that cannot be noticed and made up for.
    EndlessLoop,
    /// It may make any number of rows of one, as a recursion or a series does.
    UnboundedRows,
    /// It could be written so as to tell of a row that a policy hides.
    Leak,
    /// A second run over the same rows, which may come in another order, could give another result.
    Variation,
}

impl Hazard {
    pub const FAILURES: &[Hazard] = &[Hazard::Error, Hazard::TooManyDigits];
    /// What a CASE, a FILTER or a function's IF must spare the rows that it keeps from a query.
    pub const GUARDED: &[Hazard] = &[Hazard::Error, Hazard::TooManyDigits, Hazard::EndlessLoop, Hazard::UnboundedRows];
}

impl Expr {
    /// Whether it has any of these hazards.
    pub fn risks(&self, hazards: &[Hazard]) -> bool {
        hazards.iter().any(|hazard| match hazard {
            Hazard::Error => self.can_fail(),
            Hazard::EndlessLoop => self.may_never_end(),
            Hazard::Leak => !self.is_leakproof(),
            Hazard::Variation => self.is_volatile(),
            Hazard::TooManyDigits | Hazard::UnboundedRows => false,
        })
    }

    /// Whether it has a loop of a user's, and so must not be tried on values that no row may bring to it.
    pub fn may_never_end(&self) -> bool {
        self.any_node(|node| matches!(node, Expr::Program { program, .. } if program.has_loop()))
    }

    /// Whether some row could make it fail. If not, it may be run on rows that a filter or join would have removed.
    pub fn can_fail(&self) -> bool {
        self.any_node(Expr::can_fail_itself)
    }

    /// The same, but for a mean, and for exact arithmetic that fails only by outgrowing 38 digits.
    pub fn can_fail_in_postgres(&self) -> bool {
        self.any_node(|node| match node {
            Expr::Call { function, ty: Type::Numeric | Type::Decimal { .. }, .. }
                if matches!(function.operator(), Some(Operator::Plus | Operator::Minus | Operator::Times))
                    || function.meaning() == Some(Meaning::Average) =>
            {
                false
            }
            Expr::Cast { input, to: Type::Numeric, .. } if input.ty().is_exact_number() => false,
            _ => node.can_fail_itself(),
        })
    }

    /// Whether each part of it that can fail is built in and makes a number, a time or a truth value. Such a part
    /// fails with an error of data, and takes little time or memory before it does.
    pub fn fails_only_in_arithmetic(&self) -> bool {
        let is_arithmetic = |node: &Expr| {
            matches!(node, Expr::Call { .. } | Expr::Cast { .. })
                && (node.ty() == Type::Bool || node.ty().layout().usual_width().is_some())
                && !node.uses_regex()
        };
        self.may_be_tried() && !self.any_node(|node| node.can_fail_itself() && !is_arithmetic(node))
    }

    /// Whether its outermost operation can fail, whatever its operands do.
    pub fn can_fail_itself(&self) -> bool {
        match self {
            Expr::Cast { input, to, .. } => {
                let is_total = matches!(to, Type::Text | Type::Varchar(None))
                    || input.ty().is_exact_number() && input.ty() != Type::Numeric && *to == Type::Float8
                    || (input.ty(), *to) == (Type::Timestamp, Type::Date);
                !is_total && !is_lossless_cast(input.ty(), *to)
            }
            Expr::Call { function, args, ty } => !function.is_infallible(args, *ty),
            Expr::SystemFunctionCall { .. } | Expr::Program { .. } => true,
            _ => false,
        }
    }

    /// Whether evaluating it tells nothing of a row, even if it was written to: it can neither fail nor have an effect.
    pub fn is_leakproof(&self) -> bool {
        !self.any_node(Expr::may_leak_itself)
    }

    fn may_leak_itself(&self) -> bool {
        self.can_fail_itself()
            || self.is_volatile_call()
            || matches!(self, Expr::Call { function, args, ty } if !function.is_leakproof(args, *ty))
    }

    /// Whether it may be evaluated for any row, any number of times.
    pub fn is_speculable(&self) -> bool {
        !self.can_fail() && !self.is_volatile()
    }

    /// The same, for a caller that has no session, and does without the value if there is an error.
    pub fn may_be_tried(&self) -> bool {
        !self.is_volatile() && !self.needs_coordinator() && !self.may_never_end()
    }

    /// The value of a constant that the statement may never come to, unless it fails or may not be tried.
    pub fn tried_value(&self) -> Option<Value> {
        (self.columns().is_empty() && self.may_be_tried()).then(|| evaluate_constant(self, &Context::default()).ok())?
    }

    /// What an expression of one column gives for a value of that column's statistics, which may be a hidden row's.
    /// No error is shown, but the time would be. So a call must be leakproof, or work on values of a fixed size.
    pub fn value_for_statistic(&self, value: &Value) -> Option<Value> {
        let has_fixed_size = |part: &Expr| part.ty().layout().width().is_some();
        let may_tell = |node: &Expr| match node {
            Expr::Call { args, .. } => node.may_leak_itself() && !args.iter().chain([node]).all(has_fixed_size),
            _ => matches!(node, Expr::Program { .. }),
        };
        if self.any_node(may_tell) {
            return None;
        }
        let mut constant = self.clone();
        constant.replace(&mut |part| Some(Expr::Literal(value.clone(), part.as_column()?.ty)));
        constant.tried_value()
    }
}

impl Aggregate {
    /// Whether it or its expressions have any of these hazards.
    pub fn risks(&self, hazards: &[Hazard]) -> bool {
        self.risks_itself(hazards) || self.exprs().any(|expr| expr.risks(hazards))
    }

    /// The same, apart from its expressions.
    pub fn risks_itself(&self, hazards: &[Hazard]) -> bool {
        use AggregateFunction::{ArrayAgg, StringAgg};
        hazards.iter().any(|hazard| match hazard {
            Hazard::Error => self.own_error().is_some(),
            Hazard::TooManyDigits => self.may_have_too_many_digits(),
            // A list can be made too long.
            Hazard::Leak => self.risks_itself(Hazard::FAILURES) || matches!(self.function, StringAgg | ArrayAgg),
            Hazard::Variation => self.depends_on_arrival(),
            Hazard::EndlessLoop | Hazard::UnboundedRows => false,
        })
    }

    /// The error that some group could make it raise, as it would in PostgreSQL.
    pub fn own_error(&self) -> Option<SqlState> {
        use AggregateFunction::*;
        let is_total = match self.function {
            Count | Min | Max | AnyValue | BitAnd | BitOr | StringAgg | ArrayAgg | Mode | PowerSums => true,
            Sum if self.ty == Type::Interval => return Some(SqlState::DATETIME_FIELD_OVERFLOW),
            Sum => self.ty.is_exact_number(),
            Moments => false,
            PercentileCont | PercentileDisc => {
                matches!(self.args[0], Expr::Literal(Value::Null | Value::Float(0.0..=1.0), _))
            }
        };
        (!is_total).then_some(SqlState::NUMERIC_VALUE_OUT_OF_RANGE)
    }

    fn may_have_too_many_digits(&self) -> bool {
        self.function == AggregateFunction::Sum
            && match self.args[0].ty() {
                Type::Decimal { precision, .. } => precision > MAX_SAFE_TERM_DIGITS,
                other => other == Type::Numeric,
            }
    }

    /// Floats are rounded as they are added up. Of `1.0` and `1.00`, whichever comes first is kept.
    fn depends_on_arrival(&self) -> bool {
        use AggregateFunction::{AnyValue, ArrayAgg, Moments, StringAgg, Sum};
        match self.function {
            Sum if !self.distinct => matches!(self.ty, Type::Float4 | Type::Float8),
            Moments | StringAgg | ArrayAgg | AnyValue => true,
            _ => !equal_means_same(self.ty),
        }
    }
}
