//! Schemas, tables, views, sequences and roles, as of one commit.
//!
//! A [`Catalog`] is a persistent structure: cloning is free, so each snapshot keeps the version that it began
//! with, and a transaction lays its own uncommitted changes over a clone.
//!
//! Invariant: every object has an [`Access`], and every role that one names exists. Changes are checked again as they
//! commit, so two transactions cannot break this between them.

mod access;
mod changes;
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
mod relations;
mod removal;
mod resource_groups;
mod restored;
mod roles;
mod routines;
mod seen;
mod sequence_skips;
mod sequences;
mod spreading;
mod storage_hints;
mod subscriptions;
mod table_copy;
mod translation;
mod user_types;

use std::collections::HashSet;
use std::sync::Arc;

pub use access::{Access, DefaultScope, Grants, ObjectClass, Privileges};
pub use changes::{CatalogChange, access_changed_meanwhile, changed_meanwhile, no_such_schema, set_preemption_point};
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
pub use relations::{
    CheckConstraint, Distribution, Index, Materialized, QualifiedName, Relation, Renumbering, Table, TableColumn, View,
};
pub use removal::Removal;
pub use resource_groups::{ResourceGroup, ServiceTerms, Tenant};
pub use roles::{BOOTSTRAP_ROLE, Role, RoleMembership, Roles, no_such_role};
pub use routines::{Language, Parameter, ParameterMode, Returns, Routine, SignatureType, Volatility};
pub use sequences::{Counter, Identity, OwnedSequence, Position, Run, Sequence, SequenceOperation, SequenceOptions};
pub use spreading::{REJECT_LOG_COLUMNS, Spreading};
pub use subscriptions::{
    Conninfo, Failure, FailureKind, FormerTable, LastTransaction, Lsn, Progress, SourcePosition, Stretch,
    SubscribedTable, Subscription,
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
use crate::{ObjectId, RoleId};

pub const DEFAULT_SCHEMA: &str = "public";
/// The schema of a session's temporary tables is named this, and then its process id.
pub const TEMP_SCHEMA_PREFIX: &str = "pg_temp_";
/// PostgreSQL's own id for it.
const DEFAULT_SCHEMA_ID: ObjectId = ObjectId(2200);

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
}
