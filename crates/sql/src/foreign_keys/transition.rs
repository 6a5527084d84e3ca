//! Transition tables, which hold the values that some columns had before and after each change to a row.
//!
//! Such a table is in no catalog. Its rows are written by the statement that makes the changes, into a
//! [scratch storage](StorageId::scratch), so they are mirrored and rolled back with that statement, and never committed.

use std::sync::Arc;

use expr::{Column, CompareOp, Expr};
use itertools::Itertools;
use model::catalog::{Distribution, Partitioning, Table, TableColumn};
use model::{ColumnNumber, ObjectId, Result, StorageId, Type, Value};
use plan::Columns;
use plan::logical::{Logical, Recent};
use plan::partitions::is_in_partition;

use super::{KeyEvent, stored_columns};
use crate::assertion::scan;
use crate::orphans::pick;
use crate::relation::empty_table;
use crate::replicated_rows::exact_keys;
use crate::scalar::not;

/// Says whether an UPDATE has changed some columns, given their old values and their new ones.
type ChangeTest = fn(&[Column], &[Column]) -> Result<Expr>;

fn any_distinct(pairs: impl IntoIterator<Item = (Expr, Expr)>) -> Result<Expr> {
    let same = pairs.into_iter().map(|(old, new)| expr::compare(CompareOp::NotDistinct, old, new));
    Ok(not(Expr::all(same.collect::<Result<Vec<_>>>()?)))
}

pub(super) fn are_distinct(old: &[Column], new: &[Column]) -> Result<Expr> {
    any_distinct(old.iter().zip(new).map(|(old, new)| ((*old).into(), (*new).into())))
}

/// As in PostgreSQL, a referenced key has changed even if its new value is equal, as `1.10` is to `1.1`.
pub(crate) fn key_has_changed(old: &[Column], new: &[Column]) -> Result<Expr> {
    let exact = |key: &[Column]| key.iter().copied().map(exact_keys).flatten_ok().collect::<Result<Vec<_>>>();
    any_distinct(exact(old)?.into_iter().zip(exact(new)?))
}

pub(super) struct Transition {
    /// Its columns are the old values, the new values, and whether the change was an UPDATE. If not, the two are the same.
    table: Arc<Table>,
    /// The columns of the changed table.
    tracked: Vec<ColumnNumber>,
    has_changed: ChangeTest,
    /// See [`Transition::seen_from`].
    partition: Option<(Arc<Table>, ObjectId)>,
}

/// Some rows of a transition table.
pub(super) struct Changes {
    pub plan: Logical,
    pub old: Vec<Column>,
    pub new: Vec<Column>,
}

impl Transition {
    /// `id` and `name` are those of the constraint over the columns.
    pub fn new(id: ObjectId, name: &str, changed: &Table, tracked: &[ColumnNumber], has_changed: ChangeTest) -> Self {
        let name = changed.name.sibling(&format!("changes to {name}"));
        let mut table = empty_table(id, name, StorageId::scratch(id));
        table.segments = changed.segments;
        let stored = stored_columns(changed, tracked);
        let values = ["old", "new"]
            .into_iter()
            .cartesian_product(&stored)
            .map(|(age, it)| (format!("{age}_{}", it.name), it.ty));
        for (name, ty) in values.chain([("is_update".to_owned(), Type::Bool)]) {
            let number = table.next_column;
            let missing = Value::Null;
            table.columns.push(TableColumn {
                number,
                name,
                ty,
                second_digits: None,
                collation: None,
                domain: None,
                generated: None,
                not_null: false,
                default: None,
                missing,
            });
            table.next_column = number.next();
        }
        // Where it can, a change stays on the segment of its row.
        let of_old = |key| Some(table.columns[tracked.iter().position(|number| number == key)?].number);
        if let Distribution::Hashed(keys) = &changed.distribution
            && let Some(keys) = keys.iter().map(of_old).collect()
        {
            table.distribution = Distribution::Hashed(keys);
        }
        Self { table: Arc::new(table), tracked: tracked.to_vec(), has_changed, partition: None }
    }

    /// Has events mean what they do to one partition of `root`, whose partition key must be tracked. As in PostgreSQL, a
    /// row that an UPDATE moves out of it counts as deleted.
    pub fn seen_from(self, root: &Arc<Table>, partition: ObjectId) -> Self {
        Self { partition: Some((root.clone(), partition)), ..self }
    }

    pub fn stored_in(self, storage: StorageId) -> Self {
        Self {
            table: Arc::new(Table { partitioning: Partitioning::single(storage), ..Table::clone(&self.table) }),
            ..self
        }
    }

    pub fn id(&self) -> ObjectId {
        self.table.id
    }

    /// Has a write record each row that it outputs. `old` and `new` are whole rows of `changed`, and one may be absent.
    pub fn record(
        &self,
        write: Logical,
        changed: &Table,
        old: Option<&[Column]>,
        new: Option<&[Column]>,
        columns: &mut Columns,
    ) -> Logical {
        let rows = [old.or(new), new.or(old)].into_iter().flatten();
        let values = rows.flat_map(|row| pick(changed, row, &self.tracked)).map(Expr::from);
        let is_update = if old.is_some() && new.is_some() { Expr::TRUE } else { Expr::FALSE };
        let made = self.table.columns.iter().map(|column| columns.add(&column.name, column.ty)).collect_vec();
        let input = Box::new(write.extend(made.iter().copied().zip_eq(values.chain([is_update])).collect()));
        Logical::Insert {
            input,
            table: self.table.clone(),
            values: made,
            checks: Vec::new(),
            replaces: None,
            export: None,
            relocation: None,
        }
    }

    /// The changes among `rows`, of one kind or of all, with the columns in the `wanted` order. An UPDATE that left the
    /// values as they were is no change.
    pub fn read(
        &self,
        rows: Recent,
        event: Option<KeyEvent>,
        wanted: &[ColumnNumber],
        columns: &mut Columns,
    ) -> Result<Changes> {
        // The changed table may have had another distribution when the rows were stored, so they may be on any segment.
        let table = Arc::new(Table { distribution: Distribution::Random, ..Table::clone(&self.table) });
        let (mut plan, row) = scan(&table, &table.columns, Some(rows), None, columns)?;
        let width = self.tracked.len();
        let positions = wanted.iter().filter_map(|wanted| self.tracked.iter().position(|number| number == wanted));
        let (old, new): (Vec<_>, Vec<_>) = positions.map(|at| (row[at], row[width + at])).unzip();
        let mut is_update = Expr::from(row[2 * width]);
        if let Some((root, id)) = self.partition.as_ref().filter(|_| event.is_some()) {
            let holds = |key: &[Column]| {
                let place =
                    |number| self.tracked.iter().position(|it| *it == number).expect("the partition key is tracked");
                is_in_partition(&root.partitioning, *id, &|number| key[place(number)])
            };
            plan = plan.filter(holds(&row[..width])?);
            is_update = Expr::all(vec![is_update, holds(&row[width..])?]);
        }
        let is_wanted = match event {
            Some(KeyEvent::Delete) => not(is_update),
            Some(KeyEvent::Update) => Expr::all(vec![is_update, (self.has_changed)(&old, &new)?]),
            None => not(Expr::all(vec![is_update, not((self.has_changed)(&old, &new)?)])),
        };
        Ok(Changes { plan: plan.filter(is_wanted), old, new })
    }
}
