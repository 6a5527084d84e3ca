//! Names the rows that a statement has changed, so that its session can lock them.
//!
//! A row's name is a hash of its values in some columns. So it is the same in every file, partition and segment that the
//! row may be moved to, and a key that is inserted has the name that it will have when it is deleted.
//!
//! Invariant: rows that are equal in a [`LockKey`] have the same name by it.

use std::sync::Arc;

use columnar::{RowSet, VisibleFile};
use expr::{Column, ColumnId, Context, Expr};
use memory::Account;
use model::catalog::TableColumn;
use model::distribution::hash_values;
use model::{ObjectId, Result, StorageId, Value};

use crate::rowset::placement::Placement;

/// A statement that changes more of a table's rows on one segment names none.
pub const MAX_NAMED_ROWS: u64 = 1000;

/// Which names the segments are to report.
#[derive(Clone, Debug)]
pub struct RowNaming {
    pub tables: Vec<NamedTable>,
    /// The statement has not locked its tables, and counts only if its rows can be locked as it found them.
    pub is_tentative: bool,
    /// It deletes rows only to have them named, for FOR UPDATE, and so leaves no work behind.
    pub only_names: bool,
}

#[derive(Clone, Debug)]
pub struct NamedTable {
    /// The table, or the root of its partitions.
    pub root: ObjectId,
    /// In order.
    pub storages: Vec<StorageId>,
    /// The keys by which deleted rows are named.
    pub old: Vec<LockKey>,
    /// The same for stored rows.
    pub new: Vec<LockKey>,
}

#[derive(Clone, Debug)]
pub struct LockKey {
    pub columns: Vec<TableColumn>,
    /// Whether a row with a NULL in it has no name, since it is equal to no other.
    pub skips_nulls: bool,
}

impl LockKey {
    /// The names of some rows of some files. It reads the disk.
    pub fn names_of(&self, rows: &[(VisibleFile, Arc<RowSet>)], memory: &Account) -> Result<Vec<u64>> {
        if self.columns.is_empty() {
            return Ok(vec![self.salt()]);
        }
        let mut ids = Vec::new();
        for (file, (_, rows)) in (0i64..).zip(rows) {
            ids.extend(rows.load()?.iter().map(|row| file << 32 | i64::from(row)));
        }
        let input: Vec<_> = (0..).map(ColumnId).take(self.columns.len()).collect();
        let key_of = |(&id, column): (_, &TableColumn)| expr::key_of(Column { id, ty: column.ty }.into());
        let keys: Vec<_> = input.iter().zip(&self.columns).map(key_of).collect();
        let hasher = Placement::new(&keys, &input, &Context::default())?;
        let salt = self.salt();
        let files = rows.iter().map(|(file, _)| file.clone()).collect();
        let mut cursor = columnar::live_rows(files, &self.columns, memory)?;
        let mut names = Vec::with_capacity(ids.len());
        let mut rest = &ids[..];
        while !rest.is_empty() {
            let batch = cursor.fetch(rest)?;
            rest = &rest[batch.rows()..];
            let nulls: Vec<_> = batch.columns().iter().filter_map(|column| column.logical_nulls()).collect();
            let is_named = |row| !self.skips_nulls || nulls.iter().all(|nulls| nulls.is_valid(row));
            let hashes = hasher.hashes(&batch)?.into_iter().enumerate();
            names.extend(hashes.filter(|(row, _)| is_named(*row)).map(|(_, hash)| hash ^ salt));
        }
        Ok(names)
    }

    /// The name that a row with these constants in the key would have.
    pub fn name_of(&self, values: impl Iterator<Item = Expr>, context: &Context) -> Result<Option<u64>> {
        let evaluate = |key: Expr| Ok((expr::evaluate_constant(&key, context)?, key.ty()));
        let values = values.map(expr::key_of).map(evaluate).collect::<Result<Vec<_>>>()?;
        let is_named = !self.skips_nulls || values.iter().all(|(value, _)| *value != Value::Null);
        Ok(is_named.then_some(hash_values(&values)? ^ self.salt()))
    }

    /// Tells equal values in different keys apart. A key's id would not do, since ATTACH and DETACH change it.
    fn salt(&self) -> u64 {
        self.columns.iter().fold(0, |salt, column| salt.rotate_left(11) ^ u64::from(column.number.0))
    }
}
