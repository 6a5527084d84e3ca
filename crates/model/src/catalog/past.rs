//! The catalog of an old commit, as a statement of today may use it.

use std::collections::HashSet;
use std::sync::Arc;

use super::{Catalog, Drift, Table};
use crate::{CommitNumber, ObjectId, Result, SqlError, StorageId};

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
    /// The same, as a session of this database sees it.
    #[must_use]
    pub fn within(self, database: ObjectId) -> Past {
        Past { catalog: self.catalog.within(database), drift: Arc::new(self.drift.within(database)), ..self }
    }

    pub fn check_is_kept(&self, table: &Table) -> Result<()> {
        if table.storages().any(|storage| self.purged.contains(&storage)) {
            return Err(SqlError::history_gone(format!("that of \"{}\" has been purged", table.name.name)));
        }
        Ok(())
    }
}
