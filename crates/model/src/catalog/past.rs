//! The catalog of an old commit, as a statement of today may use it.

use std::collections::HashSet;
use std::sync::Arc;

use super::{Catalog, Drift, Table};
use crate::{CommitNumber, ObjectId, Result, SqlError, StorageId, codec};

/// For its name, its grants and its entry among the relations.
const BYTES_PER_OBJECT: usize = 150;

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

    /// The same, with today's copy of each definition that has not changed. Also returns about how many bytes the
    /// encoding of the rest takes.
    #[must_use]
    pub fn sharing_definitions(self) -> (Past, usize) {
        let Drift { mut then, now, dropped, is_history } = Drift::clone(&self.drift);
        let mut bytes = then.access.len() * BYTES_PER_OBJECT;
        bytes += then.comments.values().map(|text| text.len()).sum::<usize>();
        for (id, old) in self.drift.then.relations.iter() {
            // Partitions that have other columns are equal all the same.
            match now.relations.get(id).filter(|new| *new == old && new.columns() == old.columns()) {
                Some(new) => _ = then.relations.insert(*id, new.clone()),
                None => bytes += codec::encoded_size(old),
            }
        }
        for (id, old) in &self.drift.then.routines {
            match now.routines.get(id).filter(|new| *new == old) {
                Some(new) => _ = then.routines.insert(*id, new.clone()),
                None => bytes += codec::encoded_size(old),
            }
        }
        let catalog = then.with_rights_of(&now);
        (Past { catalog, drift: Arc::new(Drift { then, now, dropped, is_history }), ..self }, bytes)
    }

    pub fn check_is_kept(&self, table: &Table) -> Result<()> {
        if table.storages().any(|storage| self.purged.contains(&storage)) {
            return Err(SqlError::history_gone(format!("that of \"{}\" has been purged", table.name.name)));
        }
        Ok(())
    }

    pub fn is_kept(&self, relation: crate::ObjectId) -> bool {
        let table = self.catalog.get(relation).and_then(|relation| self.catalog.table_of(relation));
        table.is_none_or(|table| self.check_is_kept(&table).is_ok())
    }
}
