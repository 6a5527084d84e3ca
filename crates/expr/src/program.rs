//! A user's function, compiled into numbered steps that a segment can run over a batch.
//!
//! The steps assign, jump, return and raise. Their expressions read only the program's own variables, where variable
//! `n` is the column whose id is `n`. So to the planner a call is as opaque as that of a built-in function.
//!
//! Invariant: no step is volatile or needs the coordinator, and every path ends in a step that returns or raises.

use std::collections::BTreeSet;

pub use crate::handler_conditions::{Condition, is_ledgerlines_own};
use model::{SqlState, Type};

use crate::{ColumnId, Expr};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Program {
    pub name: String,
    /// Each variable starts as NULL, unless it is an input.
    pub variables: Vec<Type>,
    /// The variable that takes each argument.
    pub inputs: Vec<ColumnId>,
    pub steps: Vec<Step>,
    pub returns: Type,
    /// As for a [`SystemFunction`](crate::system::SystemFunction). Its only effect can be an error.
    pub is_volatile: bool,
    pub is_declared_volatile: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Step {
    pub action: Action,
    /// Where a row goes if the action fails for it: to the first that matches.
    pub handlers: Vec<Handler>,
    /// The CONTEXT of an error that no handler catches.
    pub context: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    Assign {
        variable: ColumnId,
        value: Expr,
    },
    /// Goes on to the next step only if the condition is true.
    JumpUnless {
        condition: Expr,
        target: u32,
    },
    Return(Expr),
    /// A detail or a hint that is NULL is left out.
    Raise {
        state: SqlState,
        message: Expr,
        detail: Expr,
        hint: Expr,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Handler {
    pub conditions: Vec<Condition>,
    pub target: u32,
    /// The variables that take the error's code and its message.
    pub state: ColumnId,
    pub message: ColumnId,
}

impl Action {
    pub fn exprs(&self) -> Vec<&Expr> {
        match self {
            Action::Assign { value, .. } | Action::JumpUnless { condition: value, .. } | Action::Return(value) => {
                vec![value]
            }
            Action::Raise { message, detail, hint, .. } => vec![message, detail, hint],
        }
    }

    /// Whether it can be left out, given the variables that may be read after it.
    pub(crate) fn is_needless(&self, live: &BTreeSet<ColumnId>) -> bool {
        matches!(self, Action::Assign { variable, value } if !live.contains(variable) && !value.can_fail())
    }
}

impl Program {
    /// For each step, the variables whose values on reaching it may yet be read.
    pub fn live_variables(&self) -> Vec<BTreeSet<ColumnId>> {
        let mut live = vec![BTreeSet::new(); self.steps.len()];
        loop {
            let mut has_changed = false;
            for position in (0..self.steps.len()).rev() {
                let now = self.live_before(position, &live);
                has_changed |= now != live[position];
                live[position] = now;
            }
            if !has_changed {
                return live;
            }
        }
    }

    fn live_before(&self, position: usize, live: &[BTreeSet<ColumnId>]) -> BTreeSet<ColumnId> {
        let Step { action, handlers, .. } = &self.steps[position];
        let mut before = match action {
            Action::Assign { .. } if action.is_needless(&live[position + 1]) => return live[position + 1].clone(),
            Action::Assign { variable, .. } => live[position + 1].iter().copied().filter(|it| it != variable).collect(),
            Action::JumpUnless { condition, target } if *condition == Expr::FALSE => live[*target as usize].clone(),
            Action::JumpUnless { target, .. } => &live[position + 1] | &live[*target as usize],
            Action::Return(_) | Action::Raise { .. } => BTreeSet::new(),
        };
        before.extend(action.exprs().into_iter().flat_map(Expr::columns));
        for handler in handlers {
            let is_kept = |it: &&ColumnId| ![handler.state, handler.message].contains(it);
            before.extend(live[handler.target as usize].iter().filter(is_kept));
        }
        before
    }

    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.steps.iter().flat_map(|step| step.action.exprs())
    }

    pub(crate) fn has_loop(&self) -> bool {
        let jumps_back = |(step, position): (&Step, u32)| matches!(step.action, Action::JumpUnless { target, .. } if target <= position);
        self.steps.iter().zip(0..).any(jumps_back) || self.exprs().any(Expr::may_never_end)
    }

    /// Whether all that it names is there. One that came in a message may not be so.
    pub(crate) fn is_well_formed(&self, args: &[Expr]) -> bool {
        let has_type = |variable: ColumnId, ty: Type| {
            self.variables.get(variable.0 as usize).is_some_and(|own| own.layout() == ty.layout())
        };
        let is_step = |target: u32| (target as usize) < self.steps.len();
        let is_sound = |(step, next): (&Step, u32)| {
            let mut reads_its_own = true;
            for expr in step.action.exprs() {
                expr.visit(&mut |part| reads_its_own &= part.as_column().is_none_or(|it| has_type(it.id, it.ty)));
            }
            let is_handled =
                |it: &Handler| is_step(it.target) && has_type(it.state, Type::Text) && has_type(it.message, Type::Text);
            let acts_soundly = match &step.action {
                Action::Assign { variable, value } => is_step(next) && has_type(*variable, value.ty()),
                Action::JumpUnless { condition, target } => {
                    is_step(next) && is_step(*target) && condition.ty() == Type::Bool
                }
                Action::Return(value) => value.ty().layout() == self.returns.layout(),
                Action::Raise { .. } => step.action.exprs().iter().all(|text| text.ty() == Type::Text),
            };
            reads_its_own && acts_soundly && step.handlers.iter().all(is_handled)
        };
        is_step(0)
            && self.steps.iter().zip(1..).all(is_sound)
            && args.len() == self.inputs.len()
            && self.inputs.iter().zip(args).all(|(input, arg)| has_type(*input, arg.ty()))
    }
}
