//! Shows a system function the definitions that the calls to its left have made, and none of those to its right.
//!
//! The session has made all those calls before the plan runs. It keeps the system as it was before each that changed a
//! definition, and a function that is bound before such a call is marked with that call's number.

use expr::{Context, Expr};
use model::{Result, Type, Value};

use crate::binder::Binder;
use crate::system_state::{SYSTEM_STATE, is_object_name, state_read_by};

fn is_quoted_name(value: &Expr) -> bool {
    matches!(value, Expr::Cast { input, to, .. } if is_object_name(*to) && matches!(**input, Expr::Literal(_, Type::Unknown)))
}

impl Binder<'_> {
    pub(super) fn next_defining_call(&self) -> Option<u32> {
        self.calls.defining.clone().next()
    }

    /// Takes a call of a system function that has just been bound.
    pub fn amid_defining_calls(&self, mut call: Expr) -> Result<Expr> {
        self.check_suits_frame(&call)?;
        if self.calls.defining.end > 0
            && state_read_by(&call) == Some(SYSTEM_STATE)
            && let Expr::SystemFunctionCall { function, args, .. } = &mut call
        {
            function.precedes = self.next_defining_call();
            for arg in args.iter_mut().filter(|arg| is_quoted_name(arg)) {
                *arg = Expr::Literal(self.evaluate_in_place(arg)?, arg.ty());
            }
        }
        Ok(call)
    }

    /// Computes a constant by the definitions of its place. A quoted name of the statement's own is looked up before any call.
    pub fn evaluate_in_place(&self, constant: &Expr) -> Result<Value> {
        self.check_names_no_object(constant)?;
        let context = self.environment.context();
        let is_read_first = self.calls.defining.end > 0 && self.calls.inlining.is_empty() && is_quoted_name(constant);
        let call = if is_read_first { Some(0) } else { self.next_defining_call() };
        match call.and_then(|call| context.system.as_ref()?.before(call)) {
            Some(earlier) => expr::evaluate_constant(constant, &Context { system: Some(earlier), ..context.clone() }),
            None => expr::evaluate_constant(constant, context),
        }
    }
}
