//! Tells which expressions may give another value in a later transaction with the same settings.

use model::Type;

use crate::Expr;
use crate::functions::Meaning;

impl Expr {
    /// Whether its value may depend on when its transaction or statement began, as that of `now()` does, and that of a
    /// cast of the text `today`. A stable function counts as such unless it is known not to be.
    pub fn may_read_clock(&self) -> bool {
        self.any_node(|node| match node {
            Expr::Cast { input, to, .. } => may_hold_words(input.ty()) && may_hold_time(*to),
            Expr::Call { function, args, ty } => {
                let is_document = |arg: &Expr| matches!(arg.ty(), Type::Json | Type::Jsonb);
                let reads_only_settings = function.operator().is_some()
                    || ty.is_string() && !args.is_empty()
                    || matches!(
                        function.meaning(),
                        Some(Meaning::CalendarField | Meaning::PeriodStart | Meaning::OtherTruncation)
                    );
                !(function.is_immutable() || reads_only_settings) || may_hold_time(*ty) && args.iter().any(is_document)
            }
            Expr::Program { program, .. } => program.exprs().any(Expr::may_read_clock),
            Expr::SystemFunctionCall { .. } | Expr::Parameter(..) => true,
            Expr::Column(_)
            | Expr::Literal(..)
            | Expr::Compare(..)
            | Expr::And(_)
            | Expr::Or(_)
            | Expr::Not(_)
            | Expr::IsNull(_)
            | Expr::InList(..)
            | Expr::Case { .. }
            | Expr::Coalesce(_) => false,
        })
    }
}

fn is_number_or_truth(ty: Type) -> bool {
    ty.is_exact_number() || matches!(ty, Type::Float4 | Type::Float8 | Type::Bool)
}

fn may_hold_words(ty: Type) -> bool {
    !is_number_or_truth(ty) && !matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz)
}

fn may_hold_time(ty: Type) -> bool {
    let ty = ty.element().unwrap_or(ty);
    !is_number_or_truth(ty) && !ty.is_string() && !matches!(ty, Type::Json | Type::Jsonb | Type::Uuid | Type::Bytea)
}
