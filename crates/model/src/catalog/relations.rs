//! Tables and views, with their columns, checks and indexes.

use std::sync::Arc;

use super::{
    Definition, External, FileLogOf, ForeignKey, ForeignKeyOptions, IndexMethod, Key, NamedPartition, OwnedSequence,
    PartitionIndex, Partitioning, ReferentialAction, Sequence, Spreading, TEMP_SCHEMA_PREFIX, partitions,
};
use crate::{ColumnNumber, Layout, ObjectId, Result, SqlError, SqlState, StorageId, Type, Value};

#[derive(Clone, Debug, PartialEq)]
pub struct Table {
    pub id: ObjectId,
    pub name: QualifiedName,
    pub partitioning: Partitioning,
    pub columns: Vec<TableColumn>,
    /// The number that the next added column gets.
    pub next_column: ColumnNumber,
    pub distribution: Distribution,
    /// The table's rows are stored on segments `0..segments`. That is the cluster's width, unless that has changed and
    /// the table has yet to follow.
    pub segments: u16,
    /// Unset if it lies as it would if it were loaded onto `segments` now.
    pub spreading: Option<Spreading>,
    pub checks: Vec<CheckConstraint>,
    /// Whether it was declared UNLOGGED. That only gives leave to lose its rows, so it is stored like any other.
    pub is_unlogged: bool,
    pub indexes: Vec<Index>,
    pub external: Option<External>,
    pub foreign_keys: Vec<ForeignKey>,
    pub sequences: Vec<OwnedSequence>,
    /// Whether no DISTRIBUTED clause has been given, so that a key which is added later may choose the distribution.
    pub has_default_distribution: bool,
    /// Set if it is a materialized view, whose rows only REFRESH writes.
    pub materialized: Option<Materialized>,
    /// Set if a load created it to log that table's rejected rows. It then follows the table, whoever renames that.
    pub log_of: Option<ObjectId>,
    /// Set if it lists the files that were loaded into another table.
    pub file_log_of: Option<FileLogOf>,
    /// Only release 0.5 reads or sets this. It is carried along so that coordinators of two builds have equal catalogs.
    pub missing_file_logs: Vec<String>,
    /// Whether each column is known to have always had its number. A table that was once a partition may have taken
    /// its parent's, and below cluster version 5 that left no trace.
    pub has_first_numbers: bool,
    /// Oldest first. Those below cluster version 5 are missing.
    pub renumberings: Vec<Renumbering>,
}

/// The old and the new number of each column, when ATTACH or EXCHANGE gave a relation those of a partitioned table.
pub type Renumbering = Vec<(ColumnNumber, ColumnNumber)>;

#[derive(Clone, Debug, PartialEq)]
pub struct Materialized {
    pub query: Definition,
    /// False after WITH NO DATA, and then it cannot be read.
    pub is_populated: bool,
}

impl Table {
    /// One for each partition.
    pub fn storages(&self) -> impl ExactSizeIterator<Item = StorageId> + Clone {
        self.partitioning.storages()
    }

    /// The columns that an index gives Bloom filters, ascending. A number by which the rows are sorted needs none.
    pub fn indexed_columns(&self) -> Vec<ColumnNumber> {
        let needs_filters = |column: &&TableColumn| {
            let is_sorted = self.clustering_key().first() == Some(&column.number);
            self.indexes.iter().any(|index| index.columns.contains(&column.number))
                && !(is_sorted && matches!(column.ty.layout(), Layout::I16 | Layout::I32 | Layout::I64))
        };
        let mut numbers: Vec<_> = self.columns.iter().filter(needs_filters).map(|column| column.number).collect();
        numbers.sort();
        numbers
    }

    /// The columns in whose order the rows are kept. It is empty if no order has been declared.
    pub fn clustering_key(&self) -> &[ColumnNumber] {
        self.indexes.iter().find(|index| index.is_clustered).map_or(&[], |index| &index.columns)
    }

    pub(super) fn validate(&self) -> Result<()> {
        let exists = |number: &ColumnNumber| self.columns.iter().any(|column| column.number == *number);
        let mut indexed = self.indexes.iter().flat_map(|index| &index.columns);
        partitions::require(indexed.all(exists), "an index needs a column that is gone")?;
        let key = self.partitioning.key_columns();
        partitions::require(key.iter().all(exists), "the partition key needs a column that is gone")?;
        self.check_keys_include(&key)?;
        self.check_generated_columns(&key)?;
        partitions::require(
            (1..=self.segments).contains(&self.home_segments()),
            "a table must lie on at least one segment",
        )?;
        let is_replicated = self.distribution == Distribution::Replicated;
        partitions::require(!(is_replicated && self.is_moving()), "the rows of a replicated table cannot be moving")?;
        partitions::require(is_replicated || !self.is_copying(), "only a replicated table can have partial copies")?;
        PartitionIndex::new(&self.partitioning).map(drop)
    }

    /// Neither the partition key nor a foreign key's action may have a say in one.
    fn check_generated_columns(&self, partition_key: &[ColumnNumber]) -> Result<()> {
        for column in self.columns.iter().filter(|column| column.generated.is_some()) {
            if partition_key.contains(&column.number) {
                let message = "cannot use generated column in partition key";
                return Err(SqlError::new(SqlState::INVALID_OBJECT_DEFINITION, message));
            }
            let sets_it = |foreign: &ForeignKey| {
                let ForeignKeyOptions { on_update, on_delete, .. } = foreign.options;
                let sets =
                    on_update.changes_rows() || on_delete.changes_rows() && on_delete != ReferentialAction::Cascade;
                sets && foreign.columns.contains(&column.number)
            };
            if self.foreign_keys.iter().any(sets_it) {
                let message = "invalid action for foreign key constraint containing generated column";
                return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
            }
        }
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TableColumn {
    pub number: ColumnNumber,
    pub name: String,
    pub ty: Type,
    /// For a `time(p)` or `timestamp(p)`: the digits of a second that values are rounded to, if fewer than all six.
    pub second_digits: Option<u8>,
    pub not_null: bool,
    pub default: Option<Definition>,
    /// What rows written before the column was added read as.
    pub missing: Value,
    /// `None` for its database's, or if its type has none.
    pub collation: Option<crate::Collation>,
    /// If it was declared with one, `ty` is that domain's base type.
    pub domain: Option<ObjectId>,
    /// What computes it from the row's other columns, whenever those are written. It then has no default.
    pub generated: Option<Definition>,
}

impl TableColumn {
    /// One with nothing but a name and a type.
    pub fn new(number: ColumnNumber, name: impl Into<String>, ty: Type) -> Self {
        Self {
            number,
            name: name.into(),
            ty,
            second_digits: None,
            not_null: false,
            default: None,
            missing: Value::Null,
            collation: None,
            domain: None,
            generated: None,
        }
    }

    /// Whether a write must check or compute its value.
    pub fn is_constrained(&self) -> bool {
        self.not_null || self.domain.is_some() || self.generated.is_some()
    }

    /// Its default, or what generates it. PostgreSQL's catalogs do not tell the two apart.
    pub fn expression(&self) -> Option<&Definition> {
        self.default.as_ref().or(self.generated.as_ref())
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct CheckConstraint {
    pub id: ObjectId,
    pub name: String,
    pub condition: Definition,
    /// NOT VALID: the rows that were there when it was added have not been checked.
    pub is_unvalidated: bool,
    /// NO INHERIT. It is only shown, since no table inherits from an ordinary one.
    pub is_uninherited: bool,
}

impl CheckConstraint {
    /// Whether a partition that has one of the two, and inherits the other, has just one check.
    pub fn merges_with(&self, other: &CheckConstraint) -> bool {
        self.name == other.name && self.condition == other.condition
    }
}

/// Has a table's files keep a Bloom filter on each of some columns. Its name is in its table's schema.
#[derive(Clone, Debug, PartialEq)]
pub struct Index {
    pub id: ObjectId,
    pub name: String,
    pub columns: Vec<ColumnNumber>,
    /// Whether compaction keeps the table's rows in the order of these columns. At most one index of a table is.
    pub is_clustered: bool,
    pub key: Option<Key>,
    /// Unset for the default.
    pub method: Option<IndexMethod>,
    /// The WHERE of a partial index. Its key then holds only among the rows that pass, and so names no row.
    pub predicate: Option<Definition>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Distribution {
    Hashed(Vec<ColumnNumber>),
    Replicated,
    Random,
}

impl Distribution {
    pub fn keys(&self) -> &[ColumnNumber] {
        if let Distribution::Hashed(keys) = self { keys } else { &[] }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct View {
    pub id: ObjectId,
    pub name: QualifiedName,
    /// Numbered by position, since a view can only gain more at the end.
    pub columns: Vec<TableColumn>,
    pub query: Definition,
    /// Whether it is no view but a composite type, which has columns and no query.
    pub is_composite: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct QualifiedName {
    pub schema: String,
    pub name: String,
}

impl QualifiedName {
    /// Another name in the same schema.
    #[must_use]
    pub fn sibling(&self, name: &str) -> QualifiedName {
        QualifiedName { schema: self.schema.clone(), name: name.to_owned() }
    }

    pub fn is_temporary(&self) -> bool {
        self.schema.starts_with(TEMP_SCHEMA_PREFIX)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Relation {
    Table(Arc<Table>),
    View(Arc<View>),
    Partition(Arc<NamedPartition>),
    Sequence(Arc<Sequence>),
}

impl Relation {
    pub fn id(&self) -> ObjectId {
        match self {
            Relation::Table(table) => table.id,
            Relation::View(view) => view.id,
            Relation::Partition(partition) => partition.id,
            Relation::Sequence(sequence) => sequence.id,
        }
    }

    pub fn name(&self) -> &QualifiedName {
        match self {
            Relation::Table(table) => &table.name,
            Relation::View(view) => &view.name,
            Relation::Partition(partition) => &partition.name,
            Relation::Sequence(sequence) => &sequence.name,
        }
    }

    pub fn columns(&self) -> &[TableColumn] {
        match self {
            Relation::Table(table) => &table.columns,
            Relation::View(view) => &view.columns,
            Relation::Partition(partition) => &partition.columns,
            Relation::Sequence(_) => &[],
        }
    }

    pub fn checks(&self) -> &[CheckConstraint] {
        match self {
            Relation::Partition(partition) => &partition.checks,
            _ => self.as_table().map_or(&[], |table| &table.checks),
        }
    }

    pub fn indexes(&self) -> &[Index] {
        self.as_table().map_or(&[], |table| &table.indexes)
    }

    /// Its own name, and then those of its indexes.
    pub(super) fn names(&self) -> impl Iterator<Item = QualifiedName> {
        let of_indexes = self.indexes().iter().map(|index| self.name().sibling(&index.name));
        [self.name().clone()].into_iter().chain(of_indexes)
    }

    pub fn as_table(&self) -> Option<&Arc<Table>> {
        if let Relation::Table(table) = self { Some(table) } else { None }
    }

    pub fn as_partition(&self) -> Option<&Arc<NamedPartition>> {
        if let Relation::Partition(partition) = self { Some(partition) } else { None }
    }

    /// Whether it is a table or a partition of one, which SQL does not tell apart.
    pub fn is_table_or_partition(&self) -> bool {
        matches!(self, Relation::Table(_) | Relation::Partition(_))
    }

    pub fn noun(&self) -> &'static str {
        match self {
            Relation::Table(_) if self.is_materialized_view() => "materialized view",
            Relation::Table(_) | Relation::Partition(_) => "table",
            Relation::Sequence(_) => "sequence",
            Relation::View(view) if view.is_composite => "type",
            Relation::View(_) => "view",
        }
    }

    pub fn is_composite(&self) -> bool {
        matches!(self, Relation::View(view) if view.is_composite)
    }

    pub fn is_materialized_view(&self) -> bool {
        self.as_table().is_some_and(|table| table.materialized.is_some())
    }

    /// The query of a view or a materialized view.
    pub fn query(&self) -> Option<&Definition> {
        match self {
            Relation::Table(table) => table.materialized.as_ref().map(|materialized| &materialized.query),
            Relation::View(view) => Some(&view.query).filter(|_| !view.is_composite),
            Relation::Partition(_) | Relation::Sequence(_) => None,
        }
    }

    pub fn query_mut(&mut self) -> Option<&mut Definition> {
        match self {
            Relation::View(view) => Some(&mut Arc::make_mut(view).query),
            Relation::Table(table) => Some(&mut Arc::make_mut(table).materialized.as_mut()?.query),
            Relation::Partition(_) | Relation::Sequence(_) => None,
        }
    }

    /// Its query, defaults, generation expressions, checks and predicates.
    pub fn definitions(&self) -> impl Iterator<Item = &Definition> {
        let own = self.as_partition().and_then(|partition| partition.own.as_ref());
        let own_defaults = own.into_iter().flat_map(|own| &own.defaults).flat_map(|(_, default)| default);
        let defaults = self.as_table().into_iter().flat_map(|table| &table.columns).filter_map(TableColumn::expression);
        let predicates = self.indexes().iter().flat_map(|index| &index.predicate);
        let checks = self.checks().iter().map(|check| &check.condition);
        self.query().into_iter().chain(defaults).chain(checks).chain(own_defaults).chain(predicates)
    }

    /// The schemas that its query, defaults and checks name as a `regnamespace`.
    pub fn named_schemas(&self) -> impl Iterator<Item = ObjectId> {
        self.definitions().flat_map(Definition::schemas)
    }

    pub(super) fn references(&self) -> impl Iterator<Item = ObjectId> {
        self.query().into_iter().flat_map(Definition::relations)
    }
}
