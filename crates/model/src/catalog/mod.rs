//! Schemas, tables, views, sequences and roles, as of one commit.
//!
//! A [`Catalog`] is a persistent structure: cloning is free, so each snapshot keeps the version that it began
//! with, and a transaction lays its own uncommitted changes over a clone.
//!
//! Invariant: every object has an [`Access`], and every role that one names exists. Changes are checked again as they
//! commit, so two transactions cannot break this between them.

mod access;
mod comments;
mod databases;
mod definition;
mod drift;
mod external;
mod file_logs;
mod format;
mod index_method;
mod keys;
mod named_partitions;
mod numbering;
mod own_columns;
mod partitions;
mod past;
mod past_rights;
mod policies;
mod premises;
mod questions;
mod redefinitions;
mod removal;
mod resource_groups;
mod restored;
mod roles;
mod routines;
mod sequences;
mod spreading;
mod storage_hints;
mod subscriptions;
mod table_copy;
mod translation;
mod user_types;

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

pub use access::{Access, DefaultScope, Grants, ObjectClass, Privileges};
pub use comments::{Part, Subject};
pub use databases::{DATABASE, DATABASE_NAME, Database, TEMPLATE, TEMPLATE_NAME};
pub use definition::{Definition, RangeEntry, RangeIndex, Term};
pub use drift::{Drift, DroppedAccess, LastSchema};
pub use external::{External, ExternalRejects};
pub use file_logs::FileLogOf;
pub use index_method::IndexMethod;
pub use keys::{Constraint, ForeignKey, ForeignKeyOptions, Key, KeyKind, ReferentialAction, Timing};
pub use named_partitions::{NamedPartition, Repartition};
pub use numbering::Numbering;
pub use own_columns::OwnColumns;
pub use partitions::{
    Bounds, Branch, LoadAfterRestore, Member, Partition, PartitionIndex, Partitioning, RangeBound, Split, Strategy,
    Template,
};
pub use past::{Moment, Past};
pub use past_rights::PastUse;
pub use policies::{Policy, PolicyCommand, RowSecurity};
pub use premises::Premise;
pub use removal::Removal;
pub use resource_groups::{ResourceGroup, ServiceTerms, Tenant};
pub use roles::{BOOTSTRAP_ROLE, Role, RoleMembership, Roles, no_such_role};
pub use routines::{Language, Parameter, ParameterMode, Returns, Routine, SignatureType, Volatility};
pub use sequences::{Counter, Identity, OwnedSequence, Position, Run, Sequence, SequenceOperation, SequenceOptions};
pub use spreading::{REJECT_LOG_COLUMNS, Spreading};
pub use subscriptions::{
    Conninfo, Failure, FailureKind, LastTransaction, Lsn, Progress, SourcePosition, SubscribedTable, Subscription,
};
pub use table_copy::CopiedTable;
pub use translation::Translation;
pub use user_types::{
    DOMAIN_VALUE, Domain, Enums, Label, TypeKind, UserType, type_exists, type_is_gone, with_type_names,
};

use imbl::OrdMap;

use self::databases::Namespace;
use self::named_partitions::Relations;
use self::numbering::Newest;
use self::routines::routine_changed_meanwhile;
use crate::{ColumnNumber, Layout, ObjectId, Result, RoleId, SqlError, SqlState, StorageId, Type, Value};

pub const DEFAULT_SCHEMA: &str = "public";
/// The schema of a session's temporary tables is named this, and then its process id.
pub const TEMP_SCHEMA_PREFIX: &str = "pg_temp_";
/// PostgreSQL's own id for it.
const DEFAULT_SCHEMA_ID: ObjectId = ObjectId(2200);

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
    /// The names of file logs that may list its rows, but did not come along when it was copied. No load creates one of these.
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

    fn validate(&self) -> Result<()> {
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
    fn names(&self) -> impl Iterator<Item = QualifiedName> {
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

    fn references(&self) -> impl Iterator<Item = ObjectId> {
        self.query().into_iter().flat_map(Definition::relations)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum CatalogChange {
    CreateSchema {
        name: String,
        id: ObjectId,
        access: Access,
    },
    DropSchema {
        name: String,
        /// Unset for the first database.
        database: Option<ObjectId>,
    },
    Create(Relation, Access),
    /// Applies only while the relation is still `old`, so one ALTER never silently undoes another.
    Replace {
        old: Relation,
        new: Relation,
    },
    /// The partitions within a table or a branch go with it.
    Drop(ObjectId),
    Repartition(Repartition),
    CreateRole(Arc<Role>),
    /// Like `Replace`, this change and the next two apply only while the current value is still `old`.
    ReplaceRole {
        old: Arc<Role>,
        new: Arc<Role>,
    },
    /// Boxed, since this would double the size of every change.
    ReplaceAccess {
        object: ObjectId,
        old: Box<Access>,
        new: Box<Access>,
    },
    ReplaceDefaultGrants {
        scope: DefaultScope,
        old: Grants,
        new: Grants,
    },
    DropRole(RoleId),
    /// Creates, alters or drops one, while it is still `old`.
    ReplaceResourceGroup {
        old: Option<Arc<ResourceGroup>>,
        new: Option<Arc<ResourceGroup>>,
    },
    Comment(Subject, Option<Arc<str>>),
    CreateRoutine(Arc<Routine>, Access),
    ReplaceRoutine {
        old: Arc<Routine>,
        new: Arc<Routine>,
    },
    DropRoutine(ObjectId),
    CreateType(Arc<UserType>, Access),
    ReplaceType {
        old: Arc<UserType>,
        new: Arc<UserType>,
    },
    DropType(ObjectId),
    /// The leader commits these by themselves, outside any client's transaction.
    SetCounter(Counter, Option<Position>),
    CreateDatabase(Arc<Database>, Access),
    ReplaceDatabase {
        old: Arc<Database>,
        new: Arc<Database>,
    },
    DropDatabase(ObjectId),
    /// Creates, alters or drops one, while it is still `old`.
    ReplaceSubscription {
        old: Option<Arc<Subscription>>,
        new: Option<Arc<Subscription>>,
    },
    /// Applies only while the subscription has this revision, and is at `from`.
    AdvanceSubscription {
        id: ObjectId,
        revision: u64,
        from: Option<Lsn>,
        to: Box<Progress>,
    },
}

impl CatalogChange {
    pub fn replace_access(object: ObjectId, old: Access, new: Access) -> Self {
        Self::ReplaceAccess { object, old: Box::new(old), new: Box::new(new) }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Catalog {
    /// These and `names` are the first database's.
    schemas: OrdMap<String, ObjectId>,
    relations: Relations,
    /// The name of an index leads to its table.
    names: OrdMap<QualifiedName, ObjectId>,
    roles: Roles,
    access: OrdMap<ObjectId, Access>,
    defaults: OrdMap<DefaultScope, Grants>,
    comments: OrdMap<Subject, Arc<str>>,
    newest: Newest,
    routines: OrdMap<ObjectId, Arc<Routine>>,
    /// Names without their schemas.
    routine_names: OrdMap<String, Vec<ObjectId>>,
    types: OrdMap<ObjectId, Arc<UserType>>,
    /// Each with its database, as that is stored.
    type_names: OrdMap<(Option<ObjectId>, QualifiedName), ObjectId>,
    counters: OrdMap<Counter, Position>,
    databases: OrdMap<ObjectId, Arc<Database>>,
    namespaces: OrdMap<ObjectId, Namespace>,
    subscriptions: OrdMap<ObjectId, Arc<Subscription>>,
    progress: OrdMap<ObjectId, Progress>,
    /// The only database whose objects it shows. It is not stored.
    scope: Option<ObjectId>,
}

impl Default for Catalog {
    fn default() -> Self {
        let schema = Access::of_default_schema(RoleId::BOOTSTRAP);
        let database = Access::new(ObjectClass::Database, RoleId::BOOTSTRAP);
        Self {
            schemas: OrdMap::unit(DEFAULT_SCHEMA.to_owned(), DEFAULT_SCHEMA_ID),
            relations: Relations::default(),
            names: OrdMap::new(),
            roles: Roles::default(),
            access: OrdMap::from_iter([(DATABASE, database), (DEFAULT_SCHEMA_ID, schema)]),
            defaults: OrdMap::new(),
            comments: OrdMap::new(),
            newest: Newest::default(),
            routines: OrdMap::new(),
            routine_names: OrdMap::new(),
            types: OrdMap::new(),
            type_names: OrdMap::new(),
            counters: OrdMap::new(),
            databases: OrdMap::new(),
            namespaces: OrdMap::new(),
            subscriptions: OrdMap::new(),
            progress: OrdMap::new(),
            scope: None,
        }
    }
}

static BETWEEN_CHANGES: std::sync::OnceLock<fn()> = std::sync::OnceLock::new();

/// A transaction's changes are applied again for each of its statements, so that work needs a preemption point.
pub fn set_preemption_point(point: fn()) {
    BETWEEN_CHANGES.get_or_init(|| point);
}

impl Catalog {
    pub fn has_schema(&self, name: &str) -> bool {
        self.schema_id(name).is_some()
    }

    pub fn schema_id(&self, name: &str) -> Option<ObjectId> {
        self.schema_in(self.stored_database(), name)
    }

    pub fn schemas(&self) -> impl Iterator<Item = (&str, ObjectId)> {
        let all = self.schemas.iter().chain(self.namespaces.values().flat_map(|namespace| &namespace.schemas));
        all.map(|(name, id)| (name.as_str(), *id)).filter(|(_, id)| self.shows(*id))
    }

    pub fn get(&self, id: ObjectId) -> Option<&Relation> {
        self.relations.get(&id).filter(|_| self.shows(id))
    }

    pub fn find(&self, name: &QualifiedName) -> Option<&Relation> {
        self.get(self.bearer_of(name)?).filter(|relation| relation.name() == name)
    }

    pub fn table_of_index(&self, name: &QualifiedName) -> Option<&Arc<Table>> {
        self.get(self.bearer_of(name)?).filter(|relation| relation.name() != name)?.as_table()
    }

    /// Whether a relation or an index has this name.
    pub fn is_name_taken(&self, name: &QualifiedName) -> bool {
        self.bearer_of(name).is_some()
    }

    pub fn relations(&self) -> impl Iterator<Item = &Relation> {
        self.relations.values().filter(|relation| self.shows(relation.id()))
    }

    pub fn relation_count(&self) -> usize {
        self.relations.len()
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.relations().filter_map(Relation::as_table)
    }

    /// The views that name this relation, or a partition within it.
    pub fn dependents(&self, id: ObjectId) -> impl Iterator<Item = &Relation> {
        let within: HashSet<_> = self.descendants(id).into_iter().collect();
        self.relations().filter(move |relation| relation.references().any(|it| it == id || within.contains(&it)))
    }

    pub fn roles(&self) -> &Roles {
        &self.roles
    }

    /// The owner and grants of the database, a schema or a relation.
    pub fn access(&self, object: ObjectId) -> Option<&Access> {
        self.access.get(&object)
    }

    pub fn accesses(&self) -> impl Iterator<Item = (ObjectId, &Access)> {
        self.access.iter().map(|(object, access)| (*object, access)).filter(|(_, access)| self.shows_under(access))
    }

    /// The scopes that ALTER DEFAULT PRIVILEGES has changed.
    pub fn defaults(&self) -> impl Iterator<Item = (DefaultScope, &Grants)> {
        let all = self.defaults.iter().map(|(scope, grants)| (*scope, grants));
        all.filter(|(scope, _)| self.scope.is_none() || scope.database == self.stored_database())
    }

    /// That of a relation, a routine or a type.
    pub fn name_of(&self, object: ObjectId) -> Option<&QualifiedName> {
        let of_type = || Some(&self.user_type(object)?.name);
        self.get(object).map(Relation::name).or_else(|| Some(&self.routine(object)?.name)).or_else(of_type)
    }

    /// The relations, routines and types, which are what a schema holds.
    pub fn schema_members(&self) -> impl Iterator<Item = (ObjectId, &QualifiedName)> {
        let relations = self.relations().map(|relation| (relation.id(), relation.name()));
        let routines = self.routines().map(|routine| (routine.id, &routine.name));
        relations.chain(routines).chain(self.user_types().map(|ty| (ty.id, &ty.name)))
    }

    /// An object as messages name it, such as `table events`.
    pub fn describe(&self, object: ObjectId) -> String {
        match (self.get(object), self.schemas().find(|(_, id)| *id == object)) {
            (Some(relation), _) => format!("{} {}", relation.noun(), relation.name().name),
            (_, Some((name, _))) => format!("schema {name}"),
            _ if let Some(routine) = self.routine(object) => format!("{} {}", routine.noun(), routine.name.name),
            _ if let Some(ty) = self.user_type(object) => format!("type {}", ty.name.name),
            _ if let Some(database) = self.database(object) => format!("database {}", database.name),
            _ => "the database".to_owned(),
        }
    }

    /// These definitions, under the roles and grants of a later commit. An object that is gone by then keeps its own.
    /// [`Drift`] says which of those rights may be used.
    #[must_use]
    pub fn with_rights_of(&self, later: &Catalog) -> Catalog {
        let mut access = later.access.clone();
        if !access.ptr_eq(&self.access) {
            let gone = self.accesses().filter(|(object, _)| later.access(*object).is_none());
            access.extend(gone.map(|(object, access)| (object, access.clone())));
        }
        Catalog { roles: later.roles.clone(), access, defaults: later.defaults.clone(), ..self.clone() }
    }

    /// The catalog after all of these changes, or why one of them cannot apply.
    pub fn with(&self, changes: &[CatalogChange]) -> Result<Catalog> {
        self.with_each(changes, Catalog::apply)
    }

    fn with_each(
        &self,
        changes: &[CatalogChange],
        apply: impl Fn(&mut Catalog, &CatalogChange) -> Result<()>,
    ) -> Result<Catalog> {
        let mut next = self.of_all_databases();
        for change in changes {
            BETWEEN_CHANGES.get().inspect(|between| between());
            apply(&mut next, change)?;
            next.newest.note(change);
        }
        let repartitioned = changes.iter().filter_map(|change| match change {
            CatalogChange::Repartition(change) => Some(change.table),
            _ => None,
        });
        for table in repartitioned.collect::<BTreeSet<_>>() {
            next.get(table).and_then(Relation::as_table).map_or(Ok(()), |table| table.validate())?;
        }
        Ok(Catalog { scope: self.scope, ..next })
    }

    fn apply(&mut self, change: &CatalogChange) -> Result<()> {
        match change {
            CatalogChange::CreateSchema { name, id, access } => match self
                .schemas_mut(access.database)?
                .insert(name.clone(), *id)
            {
                Some(_) => Err(SqlError::new(SqlState::DUPLICATE_SCHEMA, format!("schema \"{name}\" already exists"))),
                None => self.set_access(*id, access),
            },
            CatalogChange::DropSchema { name, database } => {
                let id = self.schemas_mut(*database)?.remove(name).ok_or_else(|| no_such_schema(name))?;
                // A schema is renamed by being created under its new name, and dropped under its old.
                if !self.schemas_mut(*database)?.values().any(|other| *other == id) {
                    self.access.remove(&id);
                    self.forget_orphaned_comments(id);
                    self.defaults =
                        self.defaults.clone().into_iter().filter(|(scope, _)| scope.schema != Some(id)).collect();
                }
                let within = self.within(database.unwrap_or(DATABASE));
                let member = within.schema_members().map(|(_, name)| name).find(|it| it.schema == *name);
                member.map_or(Ok(()), |member| Err(still_needed(&format!("schema {name}"), member)))
            }
            CatalogChange::Create(relation, access) => {
                let has_roles = self.set_access(relation.id(), access);
                self.insert(relation).and(has_roles)
            }
            CatalogChange::Replace { old, new } if self.remove(old.id())? == *old => {
                self.insert(new)?;
                self.forget_orphaned_comments(new.id());
                self.forget_unused_counters(old);
                Ok(())
            }
            CatalogChange::Replace { .. } => Err(changed_meanwhile()),
            CatalogChange::Drop(id) => self.drop_relation(*id),
            CatalogChange::Repartition(change) => self.repartition(change),
            CatalogChange::CreateRole(role) => self.roles.insert(role),
            CatalogChange::ReplaceRole { old, new } if self.roles.remove(old.id)? == *old => self.roles.insert(new),
            CatalogChange::ReplaceAccess { object, old, new } if self.access(*object) == Some(&**old) => {
                self.set_access(*object, new)?;
                if !old.policies().is_empty() {
                    self.forget_orphaned_comments(*object);
                }
                Ok(())
            }
            CatalogChange::ReplaceDefaultGrants { scope, old, new } if self.default_grants(*scope) == *old => {
                self.set_default_grants(*scope, new)
            }
            CatalogChange::ReplaceRole { .. }
            | CatalogChange::ReplaceAccess { .. }
            | CatalogChange::ReplaceDefaultGrants { .. } => Err(access_changed_meanwhile()),
            CatalogChange::DropRole(id) => self.drop_role(*id),
            CatalogChange::ReplaceResourceGroup { old, new } => {
                self.roles.replace_resource_group(old.as_ref(), new.as_ref())
            }
            CatalogChange::Comment(subject, text) => self.set_comment(*subject, text.clone()),
            CatalogChange::CreateRoutine(routine, access) => {
                let has_roles = self.set_access(routine.id, access);
                self.insert_routine(routine).and(has_roles)
            }
            CatalogChange::ReplaceRoutine { old, new } if self.remove_routine(old.id)? == *old => {
                self.insert_routine(new)
            }
            CatalogChange::ReplaceRoutine { .. } => Err(routine_changed_meanwhile()),
            CatalogChange::DropRoutine(id) => self.drop_routine(*id),
            CatalogChange::CreateType(ty, access) => self.set_access(ty.id, access).and(self.insert_type(ty)),
            CatalogChange::ReplaceType { old, new } => self.replace_type(old, new),
            CatalogChange::DropType(id) => self.drop_type(*id),
            CatalogChange::SetCounter(counter, position) => {
                self.set_counter(*counter, *position);
                Ok(())
            }
            CatalogChange::CreateDatabase(database, access) => self.create_database(database, access),
            CatalogChange::ReplaceDatabase { old, new } => self.replace_database(old, new),
            CatalogChange::DropDatabase(id) => self.drop_database(*id),
            CatalogChange::ReplaceSubscription { old, new } => self.replace_subscription(old.as_ref(), new.as_ref()),
            CatalogChange::AdvanceSubscription { id, revision, from, to } => {
                self.advance_subscription(*id, *revision, *from, to)
            }
        }
    }

    fn drop_relation(&mut self, id: ObjectId) -> Result<()> {
        let within = self.descendants(id);
        let dependent = self.dependents(id).find(|view| view.id() != id).cloned();
        let dropped = self.remove(id)?;
        if let Relation::Partition(partition) = &dropped {
            self.repartition(&Repartition { table: partition.table, removed: vec![id], ..Repartition::default() })?;
        }
        for &partition in &within {
            self.remove(partition)?;
        }
        for object in within.into_iter().chain([id]) {
            self.access.remove(&object);
            self.forget_orphaned_comments(object);
        }
        self.forget_unused_counters(&dropped);
        let object = format!("{} {}", dropped.noun(), dropped.name().name);
        dependent.map_or(Ok(()), |view| Err(still_needed(&object, view.name())))
    }

    fn check_roles_exist(&self, mut roles: impl Iterator<Item = RoleId>) -> Result<()> {
        if roles.all(|role| self.roles.get(role).is_some()) { Ok(()) } else { Err(access_changed_meanwhile()) }
    }

    fn set_access(&mut self, object: ObjectId, access: &Access) -> Result<()> {
        self.access.insert(object, access.clone());
        self.check_roles_exist(access.roles())
    }

    fn set_default_grants(&mut self, scope: DefaultScope, grants: &Grants) -> Result<()> {
        if scope.schema.or(scope.database).is_some_and(|place| self.access(place).is_none()) {
            return Err(access_changed_meanwhile());
        }
        match *grants == scope.initial_grants() {
            true => self.defaults.remove(&scope),
            false => self.defaults.insert(scope, grants.clone()),
        };
        self.check_roles_exist(grants.roles().chain([scope.creator]))
    }

    fn drop_role(&mut self, id: RoleId) -> Result<()> {
        let role = self.roles.remove(id)?;
        self.roles.remove_members_of(id);
        self.comments.remove(&Subject::Role(id));
        let object = self.accesses().find(|(_, access)| access.roles().any(|named| named == id));
        let in_defaults =
            self.defaults().any(|(scope, grants)| scope.creator == id || grants.roles().any(|to| to == id));
        let dependent = match object {
            Some((_, access)) if let Some(database) = access.database => {
                format!("objects in {}", self.describe(database))
            }
            Some((object, access)) if access.owner == id => format!("owner of {}", self.describe(object)),
            Some((object, access)) if let Some(policy) = access.policies().iter().find(|it| it.roles.contains(&id)) => {
                format!("target of policy {} on {}", policy.name, self.describe(object))
            }
            Some((object, _)) => format!("privileges for {}", self.describe(object)),
            None if let Some(owned) = self.subscriptions().find(|it| it.owner == id) => {
                format!("owner of subscription {}", owned.name)
            }
            None if in_defaults => "default privileges".to_owned(),
            None => return Ok(()),
        };
        let message = format!("role \"{}\" cannot be dropped because some objects depend on it", role.name);
        Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
            .detail(dependent)
            .hint("Use REASSIGN OWNED or DROP OWNED first."))
    }

    fn insert(&mut self, relation: &Relation) -> Result<()> {
        let name = relation.name();
        let database = self.database_of(relation.id());
        if self.schema_in(database, &name.schema).is_none() {
            return Err(no_such_schema(&name.schema));
        }
        for name in relation.names() {
            let message = format!("relation \"{}\" already exists", name.name);
            if self.names_mut(database)?.insert(name, relation.id()).is_some() {
                return Err(SqlError::new(SqlState::DUPLICATE_TABLE, message));
            }
        }
        if relation.references().any(|id| self.get(id).is_none()) {
            return Err(changed_meanwhile());
        }
        if relation.called_routines().any(|id| self.routine(id).is_none()) {
            return Err(routine_changed_meanwhile());
        }
        self.check_types_of(relation)?;
        relation.as_table().map_or(Ok(()), |table| table.validate())?;
        self.relations.put(relation);
        Ok(())
    }

    fn remove(&mut self, id: ObjectId) -> Result<Relation> {
        let relation = self.relations.remove(&id).ok_or_else(changed_meanwhile)?;
        for name in relation.names() {
            self.names_mut(self.database_of(id))?.remove(&name);
        }
        Ok(relation)
    }
}

pub fn no_such_schema(name: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_SCHEMA_NAME, format!("schema \"{name}\" does not exist"))
}

pub fn changed_meanwhile() -> SqlError {
    SqlError::new(SqlState::SERIALIZATION_FAILURE, "a relation was altered or dropped by another transaction")
        .hint("Run the transaction again.")
}

pub fn access_changed_meanwhile() -> SqlError {
    SqlError::new(SqlState::SERIALIZATION_FAILURE, "a role or a grant was changed by another transaction")
        .hint("Run the transaction again.")
}

fn still_needed(object: &str, by: &QualifiedName) -> SqlError {
    let message = format!("cannot drop {object} because other objects depend on it");
    SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
        .detail(format!("{} depends on {object}", by.name))
        .hint("Use DROP ... CASCADE to drop the dependent objects too.")
}
