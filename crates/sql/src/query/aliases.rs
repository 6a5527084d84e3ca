//! An output's alias, used elsewhere in its query as Snowflake and DuckDB allow. It stands for the output's expression.
//!
//! Invariant: an alias is tried only for a name that means nothing else, so that PostgreSQL would refuse it.

use expr::Expr;
use itertools::Itertools;
use model::{Result, SqlError, SqlState};

use crate::binder::Binder;
use crate::syntax::ast;

impl Binder<'_> {
    /// `None` if no output that may be seen from here has this alias.
    pub fn aliased_output(&mut self, node: &ast::Expr, name: &String) -> Result<Option<Expr>> {
        let Some((outputs, visible)) = self.level().aliases.clone() else { return Ok(None) };
        let Ok(found) = outputs[..visible].iter().positions(|it| it.alias.as_ref() == Some(name)).at_most_one() else {
            return Err(SqlError::new(SqlState::AMBIGUOUS_COLUMN, format!("column reference \"{name}\" is ambiguous")));
        };
        let Some(position) = found else { return Ok(None) };
        let effects = self.calls.effects;
        self.show_aliases(position);
        let value = self.scalar(&outputs[position].expr);
        self.show_aliases(visible);
        let value = value?;
        if value.is_volatile() || self.deferred.waits_for(&value, Expr::is_volatile) || self.calls.effects > effects {
            return Err(SqlError::unsupported(format!("using the alias \"{name}\" of a volatile expression"))
                .hint("Compute it in a subquery."));
        }
        if let Some(recorded) = self.recorder.recorded_if_on() {
            recorded.aliases.insert(node.id(), (outputs, position));
        }
        Ok(Some(value))
    }

    /// Lets the aliases of only the first so many outputs be used.
    pub(super) fn show_aliases(&mut self, count: usize) {
        if let Some((_, visible)) = &mut self.level().aliases {
            *visible = count;
        }
    }
}
