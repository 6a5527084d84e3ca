//! Makes the effects of a subquery show in the expression that reads it.
//!
//! An expression holds only a subquery's column, so by itself it would seem free to be dropped or moved. The binder
//! wraps the column of a subquery that has an effect in a *stand-in*: a volatile call that gives its argument.
//!
//! Invariant: a stand-in is never evaluated. The planner removes it once it has settled which rows reach the subquery.

use crate::Expr;
use crate::system::{FunctionId, SystemFunction};

impl Expr {
    /// The same value, as an expression that runs even if it is unused.
    #[must_use]
    pub fn with_stand_in(self) -> Expr {
        let function = SystemFunction::new(FunctionId::STAND_IN, "subquery", true);
        Expr::SystemFunctionCall { function: Box::new(function), ty: self.ty(), args: vec![self] }
    }

    pub fn is_stand_in(&self) -> bool {
        matches!(self, Expr::SystemFunctionCall { function, .. } if function.id == FunctionId::STAND_IN)
    }

    pub fn remove_stand_ins(&mut self) {
        self.children_mut().into_iter().for_each(Expr::remove_stand_ins);
        if self.is_stand_in() {
            *self = std::mem::replace(self.children_mut().remove(0), Expr::TRUE);
        }
    }
}
