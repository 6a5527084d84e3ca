//! The formats of the catalog and its changes, which the Raft log and its snapshots store.

use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;

use crate::catalog::access::{Access, DefaultScope, Grants, ObjectClass, Privileges};
use crate::catalog::comments::{Part, Subject};
use crate::catalog::databases::{Database, Namespace};
use crate::catalog::definition::{Definition, RangeEntry, RangeIndex, Term};
use crate::catalog::external::{External, ExternalRejects};
use crate::catalog::file_logs::FileLogOf;
use crate::catalog::index_method::IndexMethod;
use crate::catalog::keys::{ForeignKey, ForeignKeyOptions, Key, KeyKind, ReferentialAction, Timing};
use crate::catalog::named_partitions::{NamedPartition, Relations, Repartition};
use crate::catalog::numbering::Newest;
use crate::catalog::own_columns::OwnColumns;
use crate::catalog::partitions::{
    Bounds, Branch, LoadAfterRestore, Partition, Partitioning, RangeBound, Split, Strategy, Template,
};
use crate::catalog::policies::{Policy, PolicyCommand, RowSecurity};
use crate::catalog::resource_groups::{ResourceGroup, ServiceTerms, Tenant};
use crate::catalog::roles::{Role, RoleMembership, Roles};
use crate::catalog::routines::{Language, Parameter, ParameterMode, Returns, Routine, SignatureType, Volatility};
use crate::catalog::sequences::{
    Counter, Identity, OwnedSequence, Position, Run, Sequence, SequenceOperation, SequenceOptions,
};
use crate::catalog::spreading::Spreading;
use crate::catalog::subscriptions::{
    Conninfo, Failure, FailureKind, FormerTable, LastTransaction, Lsn, Progress, SourcePosition, Stretch,
    SubscribedTable, Subscription,
};
use crate::catalog::user_types::{Domain, Enums, Label, TypeKind, UserType};
use crate::catalog::{
    Catalog, CatalogChange, CheckConstraint, Distribution, Index, Materialized, QualifiedName, Relation, Renumbering,
    Table, TableColumn, View,
};
use crate::codec::{Budget, DecodeError, Decoder, EncodeError, Encoder, Format, Sampler, Write};
use crate::scram::Verifier;
use crate::{ClusterId, Collation, ColumnNumber, IcuLocale, ObjectId, RoleId, SqlError, StorageId, Type, Value};

crate::formats! {
    custom Privileges {}
    enum ObjectClass { 0 => Database, 1 => Schema, 2 => Relation, #[since(V2)] 3 => Sequence, #[since(V2)] 4 => Routine, #[since(V6)] 5 => Type }
    newtype Grants(Vec<(RoleId, Privileges)>)

    struct Access {
        0 => class: ObjectClass,
        1 => owner: RoleId,
        2 => grants: Option<Grants>,
        #[since(V4)] 3 => database: Option<ObjectId>,
        #[since(V4)] 4 => columns: Vec<(ColumnNumber, Grants)>,
        #[since(V4)] 5 => row_security: Option<Arc<RowSecurity>>,
        #[since(V4)] 6 => is_barrier: bool,
        #[since(V4)] 7 => is_invoker: bool,
        #[since(V6)] 8 => history: Vec<RoleId>,
    }

    struct RowSecurity { 0 => is_enabled: bool, 1 => is_forced: bool, 2 => policies: Vec<Policy> }

    struct Policy {
        0 => id: ObjectId,
        1 => name: String,
        2 => command: PolicyCommand,
        3 => is_restrictive: bool,
        4 => roles: Vec<RoleId>,
        5 => using: Option<Definition>,
        6 => check: Option<Definition>,
    }

    enum PolicyCommand { 0 => All, 1 => Select, 2 => Insert, 3 => Update, 4 => Delete }
    struct Database {
        0 => id: ObjectId,
        1 => name: String,
        2 => settings: Vec<(String, String)>,
        #[since(V6)] 3 => locale: Option<Collation>,
    }

    enum Collation { 0 => Default, 1 => C, 2 => CUtf8, 3 => Indeterminate, 4 => Icu(0 => locale: IcuLocale) }
    custom IcuLocale {}
    struct Namespace { 0 => schemas: OrdMap<String, ObjectId>, 1 => names: OrdMap<QualifiedName, ObjectId> }

    struct DefaultScope {
        0 => creator: RoleId,
        1 => class: ObjectClass,
        2 => schema: Option<ObjectId>,
        #[since(V4)] 3 => database: Option<ObjectId>,
    }

    enum Subject {
        0 => Object(0 => object_id: ObjectId, 1 => part: Part),
        1 => Role(0 => role_id: RoleId),
    }

    enum Part {
        0 => Whole,
        1 => Column(0 => column_number: ColumnNumber),
        2 => Constraint(0 => object_id: ObjectId),
        #[since(V3)] 170 => PartitionLabel,
        #[since(V4)] 171 => Policy(0 => object_id: ObjectId),
    }

    struct Definition {
        0 => range_table: Arc<[RangeEntry]>,
        1 => terms: Arc<[Term]>,
        2 => dependencies: Arc<[ObjectId]>,
        #[since(V3)] 3 => keyed_tables: Vec<ObjectId>,
    }

    struct RangeEntry { 0 => relation: ObjectId, 1 => alias: Option<String> }
    newtype RangeIndex(u32)

    enum Term {
        0 => Sql(0 => value: String),
        1 => Optional(0 => value: String),
        2 => Name(0 => value: String),
        3 => Alias(0 => value: String),
        4 => Label(0 => value: String),
        5 => Relation(0 => range_index: RangeIndex),
        6 => Qualifier(0 => range_index: RangeIndex),
        7 => Column(0 => range_index: Option<RangeIndex>, 1 => column_number: ColumnNumber),
        8 => Constant(0 => value: Value, 1 => ty: Type),
        #[since(V2)] 9 => Routine(0 => object_id: ObjectId),
        #[since(V6)] 10 => Type(0 => object_id: ObjectId),
    }

    struct Table {
        0 => id: ObjectId,
        1 => name: QualifiedName,
        2 => partitioning: Partitioning,
        3 => columns: Vec<TableColumn>,
        4 => next_column: ColumnNumber,
        5 => distribution: Distribution,
        6 => checks: Vec<CheckConstraint>,
        7 => is_unlogged: bool,
        8 => segments: u16,
        #[since(V2)] 9 => indexes: Vec<Index>,
        #[since(V2)] 10 => foreign_keys: Vec<ForeignKey>,
        #[since(V2)] 11 => sequences: Vec<OwnedSequence>,
        #[since(V2)] 12 => has_default_distribution: bool,
        #[since(V2)] 13 => external: Option<External>,
        #[since(V2)] 14 => materialized: Option<Materialized>,
        #[since(V3)] 15 => log_of: Option<ObjectId>,
        #[since(V4)] 18 => spreading: Option<Spreading>,
        #[since(V5)] 19 => has_first_numbers: bool,
        #[since(V5)] 20 => renumberings: Vec<Renumbering>,
        #[since(V6)] 30 => file_log_of: Option<FileLogOf>,
        #[since(V6)] 31 => missing_file_logs: Vec<String>,
    }

    struct FileLogOf { 0 => table: ObjectId, 1 => former_names: Vec<String> }

    enum Spreading {
        0 => Pinned,
        1 => Moving { 0 => from: u16, 1 => to: u16 },
        2 => Compacting,
        #[since(V5)] 3 => Copying { 0 => written: u16, 1 => held: u16 },
    }

    struct Materialized { 0 => query: Definition, 1 => is_populated: bool }

    struct External {
        0 => locations: Vec<String>,
        1 => is_writable: bool,
        2 => options: Vec<(String, Vec<String>)>,
        3 => rejects: Option<ExternalRejects>,
    }

    struct ExternalRejects { 0 => limit: u64, 1 => is_percent: bool, 2 => log: Option<ObjectId>, 3 => owns_log: bool, #[since(V3)] 4 => label: Option<String> }

    struct Index {
        0 => id: ObjectId,
        1 => name: String,
        2 => columns: Vec<ColumnNumber>,
        3 => is_clustered: bool,
        4 => key: Option<Key>,
        #[since(V5)] 5 => method: Option<IndexMethod>,
        #[since(V6)] 6 => predicate: Option<Definition>,
    }

    enum IndexMethod { 0 => Btree, 1 => Hash, 2 => Gist, 3 => Gin, 4 => Spgist, 5 => Brin }

    struct Key {
        0 => kind: KeyKind,
        1 => nulls_are_equal: bool,
        2 => timing: Timing,
        #[since(V4)] 3 => is_enforced: Option<bool>,
    }

    enum KeyKind { 0 => Primary, 1 => Unique, 2 => Index }
    enum Timing { 0 => Immediate, 1 => Deferrable, 2 => Deferred }

    struct ForeignKey {
        0 => id: ObjectId,
        1 => name: String,
        2 => columns: Vec<ColumnNumber>,
        3 => table: ObjectId,
        4 => referenced: Vec<ColumnNumber>,
        5 => options: ForeignKeyOptions,
        #[since(V3)] 6 => set_on_delete: Vec<ColumnNumber>,
        #[since(V3)] 7 => is_unvalidated: bool,
        #[since(V4)] 8 => is_enforced: bool,
        #[since(V4)] 9 => key: Option<ObjectId>,
    }

    struct ForeignKeyOptions {
        0 => is_match_full: bool,
        1 => on_update: ReferentialAction,
        2 => on_delete: ReferentialAction,
        3 => timing: Timing,
    }

    enum ReferentialAction { 0 => NoAction, 1 => Restrict, 2 => Cascade, 3 => SetNull, 4 => SetDefault }

    struct Sequence {
        0 => id: ObjectId,
        1 => name: QualifiedName,
        2 => options: SequenceOptions,
        3 => generation: u64,
        4 => first: i64,
    }

    struct SequenceOptions {
        0 => ty: Type,
        1 => start: i64,
        2 => increment: i64,
        3 => min: i64,
        4 => max: i64,
        5 => cache: i64,
        6 => cycles: bool,
    }

    struct OwnedSequence { 0 => column: ColumnNumber, 1 => sequence: ObjectId, 2 => identity: Option<Identity> }
    enum Identity { 0 => Always, 1 => ByDefault }
    struct Counter { 0 => sequence: ObjectId, 1 => generation: u64 }
    struct Position { 0 => last_value: i64, 1 => is_called: bool }
    struct Run { 0 => first: i64, 1 => step: i64, 2 => count: u64 }

    enum SequenceOperation {
        0 => Next { 0 => count: u64, 1 => is_for_identity: bool },
        1 => Set(0 => position: Position),
        2 => Current,
        3 => Latest,
        4 => LastValue,
        5 => IsCalled,
        #[since(V4)] 6 => Nth { 0 => first: u64, 1 => count: u64, 2 => is_for_identity: bool },
    }

    struct TableColumn {
        0 => number: ColumnNumber,
        1 => name: String,
        2 => ty: Type,
        3 => second_digits: Option<u8>,
        4 => not_null: bool,
        5 => default: Option<Definition>,
        6 => missing: Value,
        #[since(V6)] 7 => collation: Option<Collation>,
        #[since(V6)] 8 => domain: Option<ObjectId>,
        #[since(V6)] 9 => generated: Option<Definition>,
    }

    struct UserType { 0 => id: ObjectId, 1 => name: QualifiedName, 2 => kind: TypeKind }
    enum TypeKind { 0 => Domain(0 => domain: Box<Domain>), 1 => Enum(0 => labels: Vec<Label>) }
    struct Domain { 0 => value: TableColumn, 1 => checks: Vec<CheckConstraint> }
    struct Label { 0 => text: String, 1 => key: Vec<u8> }
    newtype Enums(OrdMap<ObjectId, Arc<UserType>>)

    struct CheckConstraint {
        0 => id: ObjectId,
        1 => name: String,
        2 => condition: Definition,
        #[since(V2)] 3 => is_unvalidated: bool,
        #[since(V3)] 4 => is_uninherited: bool,
    }

    enum Distribution {
        0 => Hashed(0 => column_numbers: Vec<ColumnNumber>),
        1 => Replicated,
        2 => Random,
    }

    struct View {
        0 => id: ObjectId,
        1 => name: QualifiedName,
        2 => columns: Vec<TableColumn>,
        3 => query: Definition,
        #[since(V6)] 4 => is_composite: bool,
    }

    struct QualifiedName { 0 => schema: String, 1 => name: String }

    enum Relation {
        0 => Table(0 => table: Arc<Table>),
        1 => View(0 => view: Arc<View>),
        #[since(V2)] 140 => Partition(0 => partition: Arc<NamedPartition>),
        #[since(V2)] 155 => Sequence(0 => sequence: Arc<Sequence>),
    }

    enum CatalogChange {
        0 => CreateSchema { 0 => name: String, 1 => id: ObjectId, 2 => access: Access },
        1 => DropSchema { 0 => name: String, #[since(V4)] 1 => database: Option<ObjectId> },
        2 => Create(0 => relation: Relation, 1 => access: Access),
        3 => Replace { 0 => old: Relation, 1 => new: Relation },
        4 => Drop(0 => object_id: ObjectId),
        5 => CreateRole(0 => role: Arc<Role>),
        6 => ReplaceRole { 0 => old: Arc<Role>, 1 => new: Arc<Role> },
        7 => ReplaceAccess { 0 => object: ObjectId, 1 => old: Box<Access>, 2 => new: Box<Access> },
        8 => ReplaceDefaultGrants { 0 => scope: DefaultScope, 1 => old: Grants, 2 => new: Grants },
        9 => DropRole(0 => role_id: RoleId),
        10 => Comment(0 => subject: Subject, 1 => value: Option<Arc<str>>),
        #[since(V2)] 90 => CreateRoutine(0 => routine: Arc<Routine>, 1 => access: Access),
        #[since(V2)] 91 => ReplaceRoutine { 0 => old: Arc<Routine>, 1 => new: Arc<Routine> },
        #[since(V2)] 92 => DropRoutine(0 => object_id: ObjectId),
        #[since(V6)] 93 => CreateType(0 => ty: Arc<UserType>, 1 => access: Access),
        #[since(V6)] 94 => ReplaceType { 0 => old: Arc<UserType>, 1 => new: Arc<UserType> },
        #[since(V6)] 95 => DropType(0 => object_id: ObjectId),
        #[since(V2)] 140 => Repartition(0 => change: Repartition),
        #[since(V2)] 155 => SetCounter(0 => counter: Counter, 1 => position: Option<Position>),
        #[since(V4)] 180 => CreateDatabase(0 => database: Arc<Database>, 1 => access: Access),
        #[since(V4)] 181 => ReplaceDatabase { 0 => old: Arc<Database>, 1 => new: Arc<Database> },
        #[since(V4)] 182 => DropDatabase(0 => object_id: ObjectId),
        #[since(V4)] 200 => ReplaceResourceGroup { 0 => old: Option<Arc<ResourceGroup>>, 1 => new: Option<Arc<ResourceGroup>> },
        #[since(V6)] 220 => ReplaceSubscription { 0 => old: Option<Arc<Subscription>>, 1 => new: Option<Arc<Subscription>> },
        #[since(V6)] 221 => AdvanceSubscription { 0 => id: ObjectId, 1 => revision: u64, 2 => from: Option<Lsn>, 3 => to: Box<Progress> },
    }

    struct Routine {
        0 => id: ObjectId,
        1 => name: QualifiedName,
        2 => parameters: Vec<Parameter>,
        3 => returns: Returns,
        4 => returns_set: bool,
        5 => is_procedure: bool,
        6 => language: Language,
        7 => body: Arc<str>,
        8 => volatility: Volatility,
        9 => is_strict: bool,
        10 => is_security_definer: bool,
        11 => settings: Vec<(String, String)>,
    }

    struct Parameter {
        0 => name: String,
        1 => ty: SignatureType,
        2 => mode: ParameterMode,
        3 => is_optional: bool,
        4 => default: Option<Definition>,
    }

    enum ParameterMode { 0 => In, 1 => Out, 2 => InOut, 3 => Table }
    enum SignatureType { 0 => Exact(0 => ty: Type), 1 => AnyElement, 2 => AnyArray, #[since(V6)] 3 => Domain(0 => id: ObjectId, 1 => base: Type) }
    enum Returns { 0 => Value(0 => ty: SignatureType), 1 => Outputs, 2 => Row(0 => object_id: ObjectId) }
    enum Language { 0 => Sql, 1 => PlPgSql }
    enum Volatility { 0 => Immutable, 1 => Stable, 2 => Volatile }

    struct Catalog {
        0 => schemas: OrdMap<String, ObjectId>,
        1 => relations: Relations,
        2 => names: OrdMap<QualifiedName, ObjectId>,
        3 => roles: Roles,
        4 => access: OrdMap<ObjectId, Access>,
        5 => defaults: OrdMap<DefaultScope, Grants>,
        6 => comments: OrdMap<Subject, Arc<str>>,
        7 => newest: Newest,
        #[since(V2)] 8 => counters: OrdMap<Counter, Position>,
        #[since(V2)] 9 => routines: OrdMap<ObjectId, Arc<Routine>>,
        #[since(V2)] 10 => routine_names: OrdMap<String, Vec<ObjectId>>,
        #[since(V4)] 13 => databases: OrdMap<ObjectId, Arc<Database>>,
        #[since(V4)] 14 => namespaces: OrdMap<ObjectId, Namespace>,
        #[since(V6)] 16 => types: OrdMap<ObjectId, Arc<UserType>>,
        #[since(V6)] 17 => type_names: OrdMap<(Option<ObjectId>, QualifiedName), ObjectId>,
        #[since(V6)] 18 => subscriptions: OrdMap<ObjectId, Arc<Subscription>>,
        #[since(V6)] 19 => progress: OrdMap<ObjectId, Progress>;
        scope
    }

    struct Subscription {
        0 => id: ObjectId,
        1 => revision: u64,
        2 => database: ObjectId,
        3 => name: String,
        4 => owner: RoleId,
        5 => connection: Conninfo,
        6 => publications: Vec<String>,
        7 => slot: Option<String>,
        8 => site: Option<ClusterId>,
        9 => is_enabled: bool,
        10 => disables_on_error: bool,
        11 => skip: Option<Lsn>,
        12 => listed_at: Option<Lsn>,
        13 => tables: Vec<SubscribedTable>,
        #[since(V7)] 14 => former_publications: Vec<Stretch>,
        #[since(V7)] 15 => former_tables: Vec<FormerTable>,
    }

    struct Stretch { 0 => publications: Vec<String>, 1 => until: Lsn }
    struct FormerTable { 0 => table: SubscribedTable, 1 => until: Lsn, 2 => takes_backlog: bool }

    struct Progress {
        0 => position: Option<SourcePosition>,
        1 => source_time: Option<i64>,
        2 => applied_time: Option<i64>,
        3 => failure: Option<Arc<Failure>>,
        4 => last: Option<LastTransaction>,
        5 => publications: Vec<String>,
        6 => followed_from: Option<Lsn>,
        #[since(V7)] 7 => earlier: Vec<Stretch>,
    }

    struct LastTransaction { 0 => finish: Lsn, 1 => time: i64 }

    newtype Lsn(u64)
    newtype Conninfo(Vec<(String, String)>)
    struct SubscribedTable {
        0 => source: u32,
        1 => name: QualifiedName,
        2 => local: ObjectId,
        3 => needs_copy: bool,
        #[since(V7)] 4 => publications: Vec<u32>,
    }
    struct SourcePosition { 0 => system: u64, 1 => timeline: u32, 2 => lsn: Lsn }
    struct Failure { 0 => error: SqlError, 1 => transaction: Option<Lsn>, 2 => kind: FailureKind }
    enum FailureKind { 0 => Transient, 1 => Lasting, 2 => Final }

    struct Newest { 0 => object: ObjectId, 1 => role: RoleId }

    struct Role {
        0 => id: RoleId,
        1 => name: String,
        2 => is_superuser: bool,
        3 => inherits: bool,
        4 => can_create_roles: bool,
        5 => can_create_databases: bool,
        6 => can_log_in: bool,
        7 => connection_limit: Option<u32>,
        8 => password: Option<Verifier>,
        9 => valid_until: Option<i64>,
        10 => member_of: Vec<RoleMembership>,
        11 => settings: Vec<(String, String)>,
        #[since(V4)] 14 => bypasses_row_security: bool,
        #[since(V4)] 20 => resource_group: Option<RoleId>,
        #[since(V5)] 21 => sponsor: Option<RoleId>,
    }

    struct RoleMembership { 0 => role: RoleId, 1 => grantor: RoleId, 2 => is_admin: bool }

    struct Roles {
        0 => by_id: OrdMap<RoleId, Arc<Role>>,
        1 => names: OrdMap<String, RoleId>,
        #[since(V4)] 2 => resource_groups: OrdMap<RoleId, Arc<ResourceGroup>>,
    }

    struct ResourceGroup {
        0 => id: RoleId,
        1 => name: String,
        2 => weight: u32,
        3 => concurrency: Option<u32>,
        4 => statement_timeout: Option<Duration>,
        5 => temp_file_limit: Option<u64>,
    }

    struct Tenant { 0 => role: RoleId, 1 => group: RoleId, 2 => weight: u32 }
    struct ServiceTerms { 0 => tenant: Tenant, 1 => short_work: Duration, 2 => is_write: bool, 3 => temp_file_limit: Option<u64> }

    struct Partitioning {
        0 => key: Vec<ColumnNumber>,
        1 => partitions: Vec<Partition>,
        #[since(V2)] 2 => strategy: Option<Strategy>,
        #[since(V2)] 3 => branches: Vec<Branch>,
        #[since(V2)] 4 => templates: Vec<Template>,
        #[since(V5)] 5 => lost_rows_at: Option<i64>,
        #[since(V5)] 6 => loads_after_restores: Vec<LoadAfterRestore>,
    }

    struct LoadAfterRestore { 0 => moment: i64, 1 => origin: StorageId, 2 => log: StorageId }

    struct Partition {
        0 => bounds: Bounds,
        1 => storage: StorageId,
        #[since(V2)] 2 => id: Option<ObjectId>,
        #[since(V2)] 3 => parent: Option<ObjectId>,
        #[since(V4)] 4 => rewritten_from: Option<StorageId>,
        #[since(V4)] 5 => splits: Vec<Split>,
    }

    struct Split { 0 => whole: StorageId, 1 => first: StorageId, 2 => rest: StorageId, #[since(V5)] 3 => restored_to: Option<i64> }

    enum Strategy { 0 => Range, 1 => List }

    struct Branch {
        0 => id: ObjectId,
        1 => parent: Option<ObjectId>,
        2 => bounds: Bounds,
        3 => key: Vec<ColumnNumber>,
        4 => strategy: Strategy,
    }

    struct Template {
        0 => key: Vec<ColumnNumber>,
        1 => strategy: Strategy,
        2 => partitions: Vec<(Option<String>, Bounds)>,
    }

    struct NamedPartition {
        0 => id: ObjectId,
        1 => name: QualifiedName,
        2 => table: ObjectId,
        3 => label: Option<String>,
        4 => checks: Vec<CheckConstraint>,
        #[since(V3)] 5 => own: Option<Box<OwnColumns>>,
        #[since(V3)] 6 => skipped_indexes: Arc<[String]>,
        #[since(V5)] 7 => renumberings: Vec<Renumbering>;
        columns
    }

    struct OwnColumns {
        0 => order: Vec<ColumnNumber>,
        1 => defaults: Vec<(ColumnNumber, Option<Definition>)>,
        2 => not_null: Vec<ColumnNumber>,
    }

    struct Repartition {
        0 => table: ObjectId,
        1 => removed: Vec<ObjectId>,
        2 => branches: Vec<Branch>,
        3 => partitions: Vec<Partition>,
        #[since(V5)] 4 => lost_rows_at: Option<i64>,
        #[since(V5)] 5 => loads_after_restores: Vec<LoadAfterRestore>,
    }

    enum Bounds {
        0 => Default,
        1 => Range { 0 => from: Vec<RangeBound>, 1 => to: Vec<RangeBound> },
        2 => List(0 => values: Vec<Value>),
    }

    enum RangeBound { 0 => MinValue, 1 => Value(0 => value: Value), 2 => MaxValue }
}

/// Privileges are bits. The sample has all those of release 0.1. EXECUTE occurs only with a class that is marked as newer.
impl Format for IcuLocale {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        encoder.str(self.tag()).map(drop)
    }

    fn decode(decoder: &mut Decoder<'_>, _: &mut Budget) -> Result<Self, DecodeError> {
        IcuLocale::tagged(decoder.str()?).ok_or_else(|| DecodeError::message("this build lacks the locale"))
    }

    fn sample(_: &mut Sampler) -> Self {
        IcuLocale::ROOT
    }
}

impl Format for Privileges {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        self.bits().encode(encoder)
    }

    fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
        u16::decode(decoder, budget).map(Privileges::from_bits_retain)
    }

    fn sample(_: &mut Sampler) -> Self {
        Privileges::all() - Privileges::EXECUTE
    }
}

#[test]
fn each_privilege_keeps_its_bit() {
    let bits: Vec<_> = Privileges::all().iter_names().map(|(name, bit)| format!("{name}={}", bit.bits())).collect();
    insta::assert_snapshot!(bits.join(" "));
}
