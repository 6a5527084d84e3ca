//! The catalog of an old commit, as a statement of today may use it.

use std::collections::HashSet;
use std::sync::Arc;

use super::{Catalog, Drift, Table};
use crate::{CommitNumber, Result, SqlError, StorageId};

/// How a statement names an old snapshot.
#[derive(Clone, Debug, PartialEq)]
pub enum Moment {
    /// Microseconds since 1970.
    Time(i64),
    Named(String),
    Commit(CommitNumber),
}

pub struct Past {
    pub commit: CommitNumber,
    /// Its definitions, with today's roles and grants. It has no temporary tables.
    pub catalog: Catalog,
    /// Which of those grants may be used.
    pub drift: Arc<Drift>,
    /// The storages whose rows of that time have been purged.
    pub purged: HashSet<StorageId>,
}

impl Past {
    pub fn check_is_kept(&self, table: &Table) -> Result<()> {
        if table.storages().any(|storage| self.purged.contains(&storage)) {
            return Err(SqlError::history_gone(format!("that of \"{}\" has been purged", table.name.name)));
        }
        Ok(())
    }
}
