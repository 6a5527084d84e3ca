//! Primary, unique and foreign keys.
//!
//! A key is *enforced* unless it is declared NOT ENFORCED, which makes it a *hint*: it forbids no row and changes no query.
//! Below cluster version 4, every foreign key is a hint, and so is a unique key whose equal rows may lie on different
//! segments. Such keys stay hints when the version is raised.
//!
//! Invariant: no committed state has two rows that are equal in an enforced key, or a row whose enforced and valid foreign
//! key refers to nothing.

use std::sync::Arc;

use super::{Catalog, CheckConstraint, Distribution, Index, Relation, Table, TableColumn};
use crate::{ColumnNumber, ObjectId, Result, SqlError, SqlState};

/// What makes an [`Index`] unique.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Key {
    pub kind: KeyKind,
    /// NULLS NOT DISTINCT.
    pub nulls_are_equal: bool,
    pub timing: Timing,
    /// Unset in a key from below cluster version 4, for which the distribution decides. See [`Table::enforces`].
    pub is_enforced: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeyKind {
    Primary,
    Unique,
    /// CREATE UNIQUE INDEX, which makes no constraint.
    Index,
}

/// When a key is checked, unless SET CONSTRAINTS says otherwise. The first two both mean at the end of each statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timing {
    Immediate,
    Deferrable,
    /// At COMMIT.
    Deferred,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ForeignKey {
    pub id: ObjectId,
    pub name: String,
    pub columns: Vec<ColumnNumber>,
    pub table: ObjectId,
    pub referenced: Vec<ColumnNumber>,
    pub options: ForeignKeyOptions,
    /// The columns of `ON DELETE SET NULL (...)` or `SET DEFAULT (...)`. None means all of `columns`.
    pub set_on_delete: Vec<ColumnNumber>,
    /// NOT VALID: the rows that the table had already were not checked.
    pub is_unvalidated: bool,
    pub is_enforced: bool,
    /// The unique key that it relies on. Unset below cluster version 4, and in a hint that has none.
    pub key: Option<ObjectId>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ForeignKeyOptions {
    pub is_match_full: bool,
    pub on_update: ReferentialAction,
    pub on_delete: ReferentialAction,
    pub timing: Timing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReferentialAction {
    NoAction,
    Restrict,
    Cascade,
    SetNull,
    SetDefault,
}

impl ReferentialAction {
    pub const ALL: [Self; 5] = [Self::NoAction, Self::Restrict, Self::Cascade, Self::SetNull, Self::SetDefault];

    /// As PostgreSQL's grammar and catalog abbreviate it.
    pub fn letter(self) -> char {
        ['a', 'r', 'c', 'n', 'd'][self as usize]
    }

    /// Whether it changes the rows that refer to a key. The others only forbid.
    pub fn changes_rows(self) -> bool {
        !matches!(self, Self::NoAction | Self::Restrict)
    }

    pub fn sql(self) -> &'static str {
        ["NO ACTION", "RESTRICT", "CASCADE", "SET NULL", "SET DEFAULT"][self as usize]
    }
}

/// Any of a table's constraints. That of a key has the id and the name of its index.
#[derive(Clone, Copy)]
pub enum Constraint<'a> {
    Check(&'a CheckConstraint),
    Key(&'a Index, Key),
    Foreign(&'a ForeignKey),
}

impl<'a> Constraint<'a> {
    pub fn id(self) -> ObjectId {
        match self {
            Constraint::Check(check) => check.id,
            Constraint::Key(index, _) => index.id,
            Constraint::Foreign(foreign) => foreign.id,
        }
    }

    pub fn name(self) -> &'a str {
        match self {
            Constraint::Check(check) => &check.name,
            Constraint::Key(index, _) => &index.name,
            Constraint::Foreign(foreign) => &foreign.name,
        }
    }

    pub fn timing(self) -> Timing {
        match self {
            Constraint::Check(_) => Timing::Immediate,
            Constraint::Key(_, key) => key.timing,
            Constraint::Foreign(foreign) => foreign.options.timing,
        }
    }

    /// The columns that it constrains, given all of its table's.
    pub fn columns(self, all: &[TableColumn]) -> Vec<ColumnNumber> {
        match self {
            Constraint::Check(check) => {
                all.iter().map(|column| column.number).filter(|number| check.condition.checks_column(*number)).collect()
            }
            Constraint::Key(index, _) => index.columns.clone(),
            Constraint::Foreign(foreign) => foreign.columns.clone(),
        }
    }
}

impl Index {
    pub fn is_primary(&self) -> bool {
        self.key.is_some_and(|key| key.kind == KeyKind::Primary)
    }

    /// Whether rows that keep this key also keep another.
    pub fn implies(&self, other: &Index) -> bool {
        self.predicate.is_none()
            && self.columns.iter().all(|column| other.columns.contains(column))
            && (self.nulls_are_equal() || !other.nulls_are_equal())
    }

    /// Whether a change of this column can change what the key asks of a row.
    pub fn depends_on(&self, column: ColumnNumber) -> bool {
        self.columns.contains(&column) || self.predicate.as_ref().is_some_and(|it| it.checks_column(column))
    }

    pub fn nulls_are_equal(&self) -> bool {
        self.key.is_some_and(|key| key.nulls_are_equal)
    }

    pub fn timing(&self) -> Timing {
        self.key.map_or(Timing::Immediate, |key| key.timing)
    }

    pub fn as_constraint(&self) -> Option<Constraint<'_>> {
        self.key.filter(|key| key.kind != KeyKind::Index).map(|key| Constraint::Key(self, key))
    }
}

impl Distribution {
    /// Whether rows that are equal in these columns lie on the same segment.
    pub fn keeps_together(&self, columns: &[ColumnNumber]) -> bool {
        match self {
            Distribution::Hashed(hashed) => hashed.iter().all(|column| columns.contains(column)),
            Distribution::Replicated => true,
            Distribution::Random => false,
        }
    }
}

impl Table {
    /// A build from before cluster version 4 checks a key only in the partitions that a statement writes to.
    pub(super) fn check_keys_include(&self, partition_key: &[ColumnNumber]) -> Result<()> {
        let is_old = |index: &&Index| index.key.is_some_and(|key| key.is_enforced.is_none());
        let includes_it = |key: &Index| partition_key.iter().all(|column| key.columns.contains(column));
        if self.partitioning.is_declared() && !self.keys().filter(is_old).all(includes_it) {
            let message = "unique constraint on partitioned table must include all partitioning columns";
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        Ok(())
    }

    /// Its unique indexes, whether or not they are enforced.
    pub fn keys(&self) -> impl Iterator<Item = &Index> {
        self.indexes.iter().filter(|index| index.key.is_some())
    }

    pub fn enforces(&self, index: &Index) -> bool {
        index.key.is_some_and(|key| key.is_enforced.unwrap_or_else(|| self.distribution.keeps_together(&index.columns)))
    }

    /// Whether rows that are equal in a key may lie in different partitions.
    pub fn spans_partitions(&self, key: &Index) -> bool {
        !self.partitioning.key_columns().iter().all(|column| key.columns.contains(column))
    }

    /// The keys over just these columns, in any order. Those that a foreign key can rely on come first.
    pub fn keys_over(&self, columns: &[ColumnNumber]) -> Vec<&Index> {
        let is_over = |key: &&Index| {
            key.columns.iter().all(|it| columns.contains(it)) && columns.iter().all(|it| key.columns.contains(it))
        };
        let mut keys: Vec<_> = self.keys().filter(|key| key.predicate.is_none()).filter(is_over).collect();
        keys.sort_by_key(|key| (key.timing() != Timing::Immediate, !self.enforces(key)));
        keys
    }

    /// The key that a foreign key to this table relies on. ATTACH and DETACH give keys new ids, and then its columns find it.
    pub fn key_for(&self, foreign: &ForeignKey) -> Option<&Index> {
        let keys = self.keys_over(&foreign.referenced);
        keys.iter().find(|key| Some(key.id) == foreign.key).or(keys.first()).copied()
    }

    pub fn enforced_keys(&self) -> impl Iterator<Item = &Index> {
        self.keys().filter(|index| self.enforces(index))
    }

    pub fn primary_key(&self) -> Option<&Index> {
        self.keys().find(|index| index.is_primary())
    }

    /// The primary key, if a grouping by it may show the other columns. It may be a hint, which each group must then bear out.
    pub fn determining_key(&self) -> Option<&Index> {
        self.primary_key().filter(|key| key.timing() == Timing::Immediate)
    }

    /// What a transaction locks from its last check of this table's keys until it has committed.
    pub fn key_lock(&self) -> Option<ObjectId> {
        self.enforced_keys().next().map(|index| index.id)
    }

    pub fn constraints(&self) -> impl Iterator<Item = Constraint<'_>> {
        let checks = self.checks.iter().map(Constraint::Check);
        let keys = self.indexes.iter().filter_map(Index::as_constraint);
        checks.chain(keys).chain(self.foreign_keys.iter().map(Constraint::Foreign))
    }
}

impl Catalog {
    /// The foreign keys that may refer to rows of this table or partition, each with the table that has it.
    pub fn foreign_keys_to(&self, id: ObjectId) -> impl Iterator<Item = (&Arc<Table>, &ForeignKey)> {
        let ancestors = self.ancestors(id);
        let all = self.tables().flat_map(|table| table.foreign_keys.iter().map(move |foreign| (table, foreign)));
        all.filter(move |(_, foreign)| {
            foreign.table == id || ancestors.contains(&foreign.table) || self.ancestors(foreign.table).contains(&id)
        })
    }
}

impl Relation {
    pub fn constraints(&self) -> impl Iterator<Item = Constraint<'_>> {
        let of_partition = self.as_partition().into_iter().flat_map(|it| &it.checks).map(Constraint::Check);
        self.as_table().into_iter().flat_map(|table| table.constraints()).chain(of_partition)
    }
}
