//! A session's prepared statements. The protocol's Parse and SQL's PREPARE share their names, as in PostgreSQL.

use std::collections::HashMap;
use std::sync::Arc;

use dispatch::Fields;
use memory::Reservation;
use model::{Result, SqlError, SqlState, Type};
use sql::Parsed;

pub struct Prepared {
    /// `None` for an empty query string.
    pub statement: Option<Parsed>,
    pub parameter_types: Vec<Type>,
    /// `None` if it returns no rows.
    pub fields: Option<Fields>,
    /// Its text, as `pg_stat_activity` shows it.
    pub(crate) text: Arc<str>,
    pub(crate) _memory: (Option<Arc<Reservation>>, Reservation),
}

impl Prepared {
    /// Whether it has this text, as far as that is kept.
    pub fn is_shown_as(&self, sql: &str) -> bool {
        self.text == monitor::shown_text(sql)
    }
}

#[derive(Default)]
pub struct PreparedStatements(HashMap<String, Arc<Prepared>>);

impl PreparedStatements {
    pub(crate) fn find(&self, name: &str) -> Option<&Arc<Prepared>> {
        self.0.get(name)
    }

    pub fn get(&self, name: &str) -> Result<Arc<Prepared>> {
        self.find(name).cloned().ok_or_else(|| {
            SqlError::new(SqlState::INVALID_SQL_STATEMENT_NAME, format!("prepared statement \"{name}\" does not exist"))
        })
    }

    pub(crate) fn check_name_is_free(&self, name: &str) -> Result<()> {
        if self.0.contains_key(name) {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(SqlError::new(SqlState::DUPLICATE_PREPARED_STATEMENT, message));
        }
        Ok(())
    }

    pub(crate) fn add(&mut self, name: &str, prepared: Prepared) {
        self.0.insert(name.to_owned(), Arc::new(prepared));
    }

    pub fn deallocate(&mut self, name: &str) {
        self.0.remove(name);
    }

    /// The protocol's unnamed statement is not among them.
    pub(crate) fn deallocate_all(&mut self) {
        self.0.retain(|name, _| name.is_empty());
    }
}
