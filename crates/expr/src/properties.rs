//! What a planner must know about an expression before it moves it. Each answer errs on the safe side.

use model::Type;

use crate::functions::{Meaning, Operator};
use crate::system::SystemMeaning;
use crate::{ColumnId, CompareOp, Expr, Function, is_immutable_cast};

impl CompareOp {
    /// The operator that says the same with the sides swapped.
    #[must_use]
    pub fn mirrored(self) -> Self {
        match self {
            CompareOp::Lt => CompareOp::Gt,
            CompareOp::LtEq => CompareOp::GtEq,
            CompareOp::Gt => CompareOp::Lt,
            CompareOp::GtEq => CompareOp::LtEq,
            symmetric => symmetric,
        }
    }

    pub fn negated(self) -> Option<Self> {
        match self {
            CompareOp::Eq => Some(CompareOp::NotEq),
            CompareOp::NotEq => Some(CompareOp::Eq),
            CompareOp::Lt => Some(CompareOp::GtEq),
            CompareOp::LtEq => Some(CompareOp::Gt),
            CompareOp::Gt => Some(CompareOp::LtEq),
            CompareOp::GtEq => Some(CompareOp::Lt),
            CompareOp::NotDistinct => None,
        }
    }
}

impl Expr {
    pub(crate) fn any_node(&self, test: impl Fn(&Expr) -> bool) -> bool {
        let mut found = false;
        self.visit(&mut |node| found = found || test(node));
        found
    }

    /// Its function, if it is a call of a built-in one.
    pub fn function(&self) -> Option<&Function> {
        if let Expr::Call { function, .. } = self { Some(function) } else { None }
    }

    /// What its function is declared to mean, if it is a call.
    pub fn meaning(&self) -> Option<Meaning> {
        self.function()?.meaning()
    }

    /// The same, if it is a call of a system function.
    pub fn system_meaning(&self) -> Option<SystemMeaning> {
        if let Expr::SystemFunctionCall { function, .. } = self { function.meaning } else { None }
    }

    /// Its arguments, if it is a call with this meaning.
    pub fn arguments_of(&self, meaning: Meaning) -> Option<&[Expr]> {
        match self {
            Expr::Call { function, args, .. } if function.meaning() == Some(meaning) => Some(args),
            _ => None,
        }
    }

    /// Its operator and operands, if it is a call of an [`Operator`].
    pub fn as_operation(&self) -> Option<(Operator, &[Expr])> {
        let Expr::Call { function, args, .. } = self else { return None };
        Some((function.operator()?, args))
    }

    /// Whether any part of it is a call with one of these meanings.
    pub fn calls_any(&self, meanings: &[Meaning]) -> bool {
        self.any_node(|node| node.meaning().is_some_and(|meaning| meanings.contains(&meaning)))
    }

    /// Whether it is a call whose result is the same wherever the subscripts of its arrays start.
    pub fn ignores_subscripts(&self) -> bool {
        self.function().and_then(Function::overload).is_some_and(|it| it.ignores_subscripts)
    }

    /// Whether it is a call that runs a regular expression over its first argument.
    pub fn uses_regex(&self) -> bool {
        self.function().is_some_and(Function::uses_regex)
    }

    /// Whether it is a call that was written as an operator, such as `a % b`, rather than by name.
    pub fn is_operator(&self) -> bool {
        self.function().is_some_and(Function::is_symbolic)
    }

    /// Whether two evaluations on one row may differ, as `random()` does.
    pub fn is_volatile(&self) -> bool {
        self.any_node(Expr::is_volatile_call)
    }

    /// Whether its value depends only on its columns, so that PostgreSQL would compute it while planning if it had none.
    /// A cast of a constant may have been made already, and then leaves no trace here.
    pub fn is_immutable(&self) -> bool {
        !self.any_node(|node| match node {
            Expr::Call { function, .. } => !function.is_immutable(),
            Expr::Cast { input, to, .. } => !is_immutable_cast(input.ty(), *to),
            Expr::SystemFunctionCall { .. } | Expr::Parameter(..) => true,
            Expr::Program { program, .. } => program.is_volatile || !program.exprs().all(Expr::is_immutable),
            _ => false,
        })
    }

    /// Whether this node itself is a call of a volatile function.
    pub fn is_volatile_call(&self) -> bool {
        match self {
            Expr::Call { function, .. } => function.is_volatile(),
            Expr::SystemFunctionCall { function, .. } => function.is_volatile,
            Expr::Program { program, .. } => program.is_volatile,
            _ => false,
        }
    }

    /// Whether a volatile call may give another result on a second run. A check that fails is volatile, but does not.
    pub fn has_varying_call(&self) -> bool {
        self.any_node(|node| node.is_volatile_call() && node.meaning() != Some(Meaning::Fail))
    }

    /// Whether PostgreSQL would compute it only in the select list in which it is written, and never copy it into a
    /// condition of the query around that.
    pub fn stays_in_its_list(&self) -> bool {
        self.is_volatile()
            || self.any_node(
                |node| matches!(node, Expr::SystemFunctionCall { function, .. } if function.is_declared_volatile),
            )
            || self.any_node(|node| matches!(node, Expr::Program { program, .. } if program.is_declared_volatile))
    }

    /// Whether it does something, as `pg_cancel_backend` does, and so must be evaluated for exactly its own rows.
    pub fn has_effect(&self) -> bool {
        self.any_node(|node| {
            matches!(node, Expr::SystemFunctionCall { function, .. } if function.is_volatile) && !node.is_stand_in()
        })
    }

    /// Whether it must be evaluated even if nothing uses its value, because it or a subquery that it reads has an effect
    /// or moves a sequence.
    pub fn runs_even_if_unused(&self) -> bool {
        self.has_effect()
            || self.moves_sequence()
            || self.has_stand_in()
            || self.any_node(|node| matches!(node, Expr::Program { program, .. } if program.is_volatile))
    }

    pub fn has_program(&self) -> bool {
        self.any_node(|node| matches!(node, Expr::Program { .. }))
    }

    pub fn moves_sequence(&self) -> bool {
        self.calls_any(&[Meaning::NextValue, Meaning::SetValue])
    }

    /// Whether a needless call would do harm, as one of `setval`, `set_config` or `pg_terminate_backend` would, or of a
    /// user's function that calls those. A needless `nextval` only leaves a gap.
    pub fn changes_state(&self) -> bool {
        self.sets_sequence()
            || self.any_node(|node| matches!(node, Expr::SystemFunctionCall { function, .. } if function.changes_state))
    }

    pub fn has_stand_in(&self) -> bool {
        self.any_node(Expr::is_stand_in)
    }

    /// Whether it calls `currval` or `lastval`.
    pub fn reads_sequence(&self) -> bool {
        self.calls_any(&[Meaning::CurrentValue])
    }

    /// Whether it calls `setval`. To repeat that would give out again the values that others have taken meanwhile.
    pub fn sets_sequence(&self) -> bool {
        self.calls_any(&[Meaning::SetValue])
    }

    pub fn needs_coordinator(&self) -> bool {
        self.any_node(|node| match node {
            Expr::Cast { to, .. } => matches!(to.element().unwrap_or(*to), Type::Reg(_)),
            _ => matches!(node, Expr::SystemFunctionCall { .. }),
        })
    }

    /// Whether it is sure to be NULL when all the columns for which `is_null` holds are.
    pub fn is_null_when(&self, is_null: &dyn Fn(ColumnId) -> bool) -> bool {
        let null = |expr: &Expr| expr.is_null_when(is_null);
        match self {
            Expr::Column(column) => is_null(column.id),
            Expr::Literal(value, _) => value.is_null(),
            Expr::Parameter(..)
            | Expr::SystemFunctionCall { .. }
            | Expr::Program { .. }
            | Expr::IsNull(_)
            | Expr::Compare(CompareOp::NotDistinct, ..) => false,
            Expr::Cast { input, .. } | Expr::Not(input) => null(input),
            Expr::InList(sought, items) => !items.is_empty() && null(sought),
            Expr::Call { args, .. } if self.meaning() == Some(Meaning::FirstOrNull) => null(&args[0]),
            Expr::Call { function, args, .. } => function.is_strict() && args.iter().any(null),
            Expr::Compare(_, left, right) => null(left) || null(right),
            Expr::And(parts) | Expr::Or(parts) | Expr::Coalesce(parts) => !parts.is_empty() && parts.iter().all(null),
            Expr::Case { branches, otherwise } => {
                branches.iter().all(|(when, then)| null(when) || null(then)) && null(otherwise)
            }
        }
    }
}
