//! CREATE, ALTER and DROP POLICY, as they were written.

use model::catalog::PolicyCommand;

use crate::ast;
use crate::command::{Name, RoleName};

pub(crate) struct PolicyStatement {
    pub name: String,
    pub table: Name,
    pub action: PolicyAction,
}

pub(crate) enum PolicyAction {
    Create { command: PolicyCommand, is_restrictive: bool, clauses: PolicyClauses },
    Alter(PolicyClauses),
    Rename(String),
    Drop { if_exists: bool },
}

/// ALTER leaves alone what is not given.
pub(crate) struct PolicyClauses {
    pub roles: Vec<RoleName>,
    pub using: Option<ast::Expr>,
    pub check: Option<ast::Expr>,
}
