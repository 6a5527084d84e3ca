//! What a language's compiler tells the binder about a function's body, to make an [`expr::program::Program`] of it.

use expr::program::{Condition, Handler};
use expr::{Column, Expr};
use model::{Result, SqlState, Type};

use crate::variables::{DeclaredType, Variables};
use crate::{Parsed, TypeResolver};

/// A place in a program, to which steps may jump before it is known.
#[derive(Clone, Copy)]
pub struct Label(pub(crate) u32);

/// The first row of a query.
pub struct QueryRow {
    /// They are NULL if there is none.
    pub fields: Vec<(String, Expr, DeclaredType)>,
    /// How many rows there are, counting only as far as was asked.
    pub count: Expr,
    /// Whether reading the rest of its rows could have raised an error.
    pub later_rows_can_fail: bool,
}

/// What holds for the next steps.
#[derive(Default)]
pub struct StepScope {
    pub handlers: Vec<Handler>,
    pub context: String,
    pub is_in_loop: bool,
}

/// A method fails if the body is not one that a program can stand for. The call is then interpreted.
pub trait ProgramBuilder {
    fn scope(&mut self) -> &mut StepScope;
    fn types(&self) -> TypeResolver<'_>;
    fn variable(&mut self, name: &str, ty: Type) -> Column;
    fn label(&mut self) -> Label;
    /// Puts a label at the next step.
    fn place(&mut self, label: Label);
    /// `texts` are the variables that take the error's code and its message.
    fn handler(&self, conditions: &[Condition], target: Label, texts: [Column; 2]) -> Handler;
    fn assign(&mut self, variable: Column, value: Expr) -> Result<()>;
    fn jump_unless(&mut self, condition: Expr, target: Label) -> Result<()>;
    /// Returns from the function.
    fn give(&mut self, result: Expr) -> Result<()>;
    /// `texts` are the message, the detail and the hint.
    fn raise(&mut self, state: SqlState, texts: [Expr; 3]) -> Result<()>;
    /// Binds a query that may name the variables. Its rows are counted up to two if `counts_two`, and otherwise up to one.
    fn query(&mut self, parsed: &Parsed, variables: &Variables, counts_two: bool) -> Result<QueryRow>;
}
