//! The function names that Ledgerline borrows from other dialects.
//!
//! PostgreSQL has no such function, so a statement that works there means a user's own. That one wins wherever it can take
//! the arguments, whatever the search path says about `pg_catalog`. A new borrowed name needs only a line in [`BORROWED`].

use std::mem::{replace, take};

use expr::Expr;
use model::{Result, SqlState, Type};

use crate::binder::Binder;
use crate::syntax::ast;

/// Each name, with the fewest arguments for which it is not PostgreSQL's own.
const BORROWED: [(&str, usize); 3] = [("decode", 3), ("median", 0), ("pg_get_table_distributedby", 0)];
/// PostgreSQL 15 has none of these.
const WAREHOUSE_NAMES: [&str; 9] = [
    "nvl",
    "dateadd",
    "datediff",
    "listagg",
    "any_value",
    "max_by",
    "min_by",
    "approx_count_distinct",
    "approx_percentile",
];
/// Every function whose name begins so is Greenplum's or Ledgerline's.
const GREENPLUM_PREFIX: &str = "gp_";

pub fn is_borrowed(name: &str, arguments: usize) -> bool {
    name.starts_with(GREENPLUM_PREFIX)
        || WAREHOUSE_NAMES.contains(&name)
        || BORROWED.iter().any(|&(it, fewest)| it == name && arguments >= fewest)
}

impl Binder<'_> {
    /// Whether a call has a borrowed name, and means a user's function.
    pub fn overrides_borrowed_name(&mut self, call: &ast::Call) -> Result<bool> {
        let is_plain = !call.is_built_in && call.aggregate_syntax().is_none() && call.over.is_none();
        if !is_plain || !is_borrowed(&call.name, call.args.len()) || !self.may_be_users(&call.name)? {
            return Ok(false);
        }
        // No borrowed function has names for its parameters.
        if call.args.iter().any(|arg| matches!(&arg.kind, ast::ExprKind::NamedArgument(..))) {
            return Ok(true);
        }
        match self.types_of(&call.args) {
            // It may be a bare unit of time. If not, binding the call finds the mistake again.
            Err(error) if error.state == SqlState::UNDEFINED_COLUMN => Ok(false),
            types => self.has_routine_for(&call.name, &types?),
        }
    }

    /// The types of expressions that will be bound again. It asks for none of their calls to be made.
    fn types_of(&mut self, args: &[ast::Expr]) -> Result<Vec<Type>> {
        let was_only_checked = replace(&mut self.is_only_checked, true);
        let made_once = take(&mut self.calls.made_once);
        let results = take(&mut self.calls.results);
        let answered = take(&mut self.calls.answered);
        let values = self.scalars(args);
        self.is_only_checked = was_only_checked;
        self.calls.made_once = made_once;
        self.calls.results = results;
        self.calls.answered = answered;
        Ok(values?.iter().map(Expr::ty).collect())
    }
}
