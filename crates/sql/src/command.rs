//! Statements as they were written, before their names are looked up.

use std::sync::Arc;

use model::catalog::{ForeignKeyOptions, Identity, IndexMethod, Key, ObjectClass, Privileges, Timing};
use model::{LockMode, ObjectId, Position, SqlError, Type};

use crate::database_command::DatabaseAction;
use crate::partition_command::PartitionCommand;
use crate::policy_command::PolicyStatement;
use crate::routine_command::{CreateRoutine, RoutineAlteration, RoutineName};
use crate::type_command::{TypeCommand, TypeReference};
use crate::{KeyChanges, Statement, Validation, ast};

/// The dotted parts of a name.
pub(crate) type Name = Vec<String>;

pub(crate) enum Command {
    Query(Box<ast::Query>),
    Write(Box<ast::Write>),
    /// Its grammar is good, but it is wrong or not implemented. Binding it gives this error.
    Refused(SqlError),
    /// Needs no binding.
    Session(Box<Statement>),
    Explain {
        command: Box<Command>,
        analyze: bool,
        style: crate::ExplainStyle,
    },
    Declare {
        cursor: String,
        query: Box<ast::Query>,
        hold: bool,
    },
    Execute {
        name: String,
        arguments: Vec<ast::Expr>,
    },
    Copy(Copy),
    /// It is refused, but how depends on who asks.
    CopyWithProgram,
    External(Box<ExternalCommand>),
    /// No names means every table.
    /// Each table, with the columns that were listed for it.
    Analyze(Vec<(Name, Vec<String>)>),
    Vacuum(Vec<(Name, Vec<String>)>),
    /// No table means every one that has a clustered index.
    Cluster {
        table: Option<Name>,
        index: Option<String>,
    },
    /// Any one of the privileges allows it.
    Lock(Vec<Name>, Option<LockMode>, Privileges),
    CreateSchema {
        /// Without one, it is named after its owner.
        name: Option<String>,
        owner: RoleName,
        if_not_exists: bool,
        /// The statements within it, in the order in which to run them.
        elements: Vec<Command>,
    },
    RenameSchema {
        old: String,
        new: String,
    },
    Type(Box<TypeCommand>),
    Prepare(Box<crate::type_command::Prepare>),
    /// DROP ... IF EXISTS of a kind of which there are none, with a notice for each name.
    DropNothing {
        tag: &'static str,
        notices: Vec<String>,
    },
    GiveSchema {
        name: String,
        owner: RoleName,
    },
    CloneTable(Box<CloneTable>),
    Undrop(Name),
    ResourceGroup(ResourceGroupCommand),
    Subscription(String, Box<crate::subscription_command::SubscriptionCommand>),
    CreateTable(CreateTable),
    Partition(Box<PartitionCommand>),
    CreateView(CreateView),
    CreateMaterializedView(CreateTable),
    Refresh {
        name: Name,
        with_data: bool,
    },
    /// The part of a REFRESH that is run as the view's owner. It has no syntax.
    Refill(ObjectId),
    /// The search for rows that break a check. It has no syntax either.
    Validate(Box<Validation>),
    /// What a foreign key does to the rows that refer to changed keys. It has no syntax either.
    ReferentialAction(KeyChanges),
    /// No names means ALL.
    SetConstraints {
        names: Vec<Name>,
        is_deferred: bool,
    },
    CreateRoutine(Box<CreateRoutine>),
    AlterRoutine(RoutineName, RoutineAlteration),
    GiveRoutine(RoutineName, RoleName),
    DropRoutines {
        names: Vec<RoutineName>,
        if_exists: bool,
        cascade: bool,
    },
    Call(Box<ast::Call>),
    /// The body of an anonymous block.
    Do(Arc<str>),
    DropIndex {
        names: Vec<Name>,
        if_exists: bool,
        cascade: bool,
    },
    CreateIndex {
        name: Option<String>,
        if_not_exists: bool,
        table: Name,
        columns: Vec<String>,
        key: Option<Key>,
        method: IndexMethod,
        predicate: Option<ast::Expr>,
    },
    CreateSequence {
        name: Name,
        temporary: bool,
        if_not_exists: bool,
        clauses: SequenceClauses,
    },
    AlterSequence {
        name: Name,
        if_exists: bool,
        clauses: SequenceClauses,
    },
    Alter {
        kind: ObjectKind,
        name: Name,
        if_exists: bool,
        only: bool,
        actions: Vec<Alteration>,
    },
    Drop {
        kind: ObjectKind,
        names: Vec<Name>,
        if_exists: bool,
        cascade: bool,
    },
    Truncate {
        /// Each with whether it was written with ONLY.
        names: Vec<(Name, bool)>,
        restarts_identity: bool,
        cascade: bool,
    },
    Role(RoleCommand),
    Grant(GrantCommand),
    Policy(Box<PolicyStatement>),
    Database(String, DatabaseAction),
    /// An empty text removes the comment.
    Comment(Commented, String),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ObjectKind {
    Table,
    View,
    MaterializedView,
    Sequence,
    Schema,
}

impl ObjectKind {
    pub fn noun(self) -> &'static str {
        match self {
            ObjectKind::Table => "table",
            ObjectKind::View => "view",
            ObjectKind::MaterializedView => "materialized view",
            ObjectKind::Sequence => "sequence",
            ObjectKind::Schema => "schema",
        }
    }
}

pub(crate) enum Commented {
    Object(ObjectKind, Name),
    /// The relation's name, and then the column's.
    Column(Name),
    Constraint {
        name: String,
        table: Name,
    },
    Policy {
        name: String,
        table: Name,
    },
    Role(String),
    Type(TypeReference),
    DomainConstraint {
        name: String,
        domain: TypeReference,
    },
    Routine(RoutineName),
    Database(String),
}

pub(crate) struct Copy {
    pub rows: CopyRows,
    /// The file, directory or glob to load or write. Without one, the rows come from the client or go to it.
    pub path: Option<String>,
    pub options: Vec<(String, OptionValue)>,
    pub rejects: Option<RejectClause>,
    /// The table that the option FILE_LOG names. That option is not in `options`.
    pub file_log: Option<String>,
    pub condition: Option<crate::ast::Expr>,
}

/// CREATE, ALTER or DROP EXTERNAL TABLE.
pub(crate) struct ExternalCommand {
    /// The same statement for an ordinary table.
    pub command: Command,
    /// What CREATE says besides.
    pub definition: Option<ExternalDefinition>,
}

pub(crate) struct ExternalDefinition {
    pub locations: Vec<String>,
    pub is_writable: bool,
    pub options: Vec<(String, Vec<String>)>,
    pub rejects: Option<RejectClause>,
    /// Set by a dump, which has made the table's own log already.
    pub owns_log: bool,
}

/// `[LOG ERRORS [INTO table | PERSISTENTLY]] SEGMENT REJECT LIMIT n [ROWS | PERCENT]`.
pub(crate) struct RejectClause {
    pub logs: bool,
    pub is_persistent: bool,
    pub into: Option<Name>,
    pub limit: plan::RejectLimit,
}

pub(crate) enum CopyRows {
    IntoTable(Name, Vec<String>),
    OutOfTable(Name, Vec<String>),
    OutOfQuery(Box<ast::Query>),
}

#[derive(Clone)]
pub(crate) enum OptionValue {
    None,
    One(String),
    Names(Vec<String>),
    Star,
}

pub(crate) struct CloneTable {
    pub name: Name,
    pub is_temporary: bool,
    pub if_not_exists: bool,
    pub source: Name,
    pub moment: Option<crate::ast::Expr>,
}

pub(crate) struct CreateTable {
    pub name: Name,
    pub position: Position,
    pub temporary: bool,
    pub unlogged: bool,
    pub if_not_exists: bool,
    pub drops_at_commit: bool,
    pub content: TableContent,
    pub distribution: Option<DistributedBy>,
}

pub(crate) enum TableContent {
    Elements(Vec<TableElement>),
    Query { column_names: Vec<String>, query: Box<ast::Query>, with_data: bool },
}

#[expect(clippy::large_enum_variant, reason = "most elements are columns")]
pub(crate) enum TableElement {
    Column(ColumnDefinition),
    Constraint(ConstraintDefinition),
    Like(Name, Including, Position),
}

/// What LIKE copies besides the columns.
#[derive(Clone, Copy)]
pub(crate) struct Including {
    pub comments: bool,
    pub defaults: bool,
    pub constraints: bool,
    pub generated: bool,
    pub identity: bool,
    pub indexes: bool,
}

pub(crate) struct ColumnDefinition {
    pub name: String,
    /// Set if its type is not built in. `ty` and `second_digits` then mean nothing.
    pub user_type: Option<ast::TypeName>,
    pub ty: Type,
    pub second_digits: Option<u8>,
    pub collation: model::Collation,
    pub not_null: bool,
    pub default: Option<ast::Expr>,
    pub generated: Option<ast::Expr>,
    pub sequence: Option<ColumnSequence>,
    pub constraints: Vec<ConstraintDefinition>,
}

/// The sequence of a `serial` or an identity column.
#[derive(Default)]
pub(crate) struct ColumnSequence {
    pub identity: Option<Identity>,
    pub clauses: SequenceClauses,
}

/// What was written of a sequence's options. An inner `None` is NO MINVALUE, NO MAXVALUE or a bare RESTART.
#[derive(Default, PartialEq)]
pub(crate) struct SequenceClauses {
    pub ty: Option<Type>,
    pub increment: Option<i64>,
    pub min: Option<Option<i64>>,
    pub max: Option<Option<i64>>,
    pub start: Option<i64>,
    pub restart: Option<Option<i64>>,
    pub cache: Option<i64>,
    pub cycles: Option<bool>,
    /// A table's name and then a column's, or the word `none`.
    pub owned_by: Option<Name>,
    /// SEQUENCE NAME, of an identity column.
    pub name: Option<Name>,
}

pub(crate) struct ConstraintDefinition {
    pub position: Position,
    pub name: Option<String>,
    pub rule: ConstraintRule,
}

pub(crate) enum ConstraintRule {
    Check { condition: ast::Expr, is_unvalidated: bool, is_uninherited: bool },
    Key(Vec<String>, Key),
    KeyUsingIndex(String, Key),
    Foreign(ForeignKeyDefinition),
}

pub(crate) struct ForeignKeyDefinition {
    pub columns: Vec<String>,
    pub table: Name,
    /// None means the columns of the primary key.
    pub referenced: Vec<String>,
    pub options: ForeignKeyOptions,
    pub set_on_delete: Vec<String>,
    pub is_unvalidated: bool,
    pub is_enforced: bool,
}

pub(crate) enum DistributedBy {
    Columns(Vec<String>),
    Replicated,
    Randomly,
}

pub(crate) struct CreateView {
    pub name: Name,
    pub temporary: bool,
    pub replace: bool,
    pub options: ViewOptions,
    pub column_names: Vec<String>,
    pub query: Box<ast::Query>,
}

/// Those that were given.
#[derive(Clone, Copy, Default)]
pub(crate) struct ViewOptions {
    pub is_barrier: Option<bool>,
    pub is_invoker: Option<bool>,
}

pub(crate) enum Alteration {
    Rename(String),
    SetSchema(String),
    Owner(RoleName),
    AddColumn {
        column: ColumnDefinition,
        if_not_exists: bool,
    },
    DropColumn {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    RenameColumn {
        old: String,
        new: String,
    },
    SetDefault {
        column: String,
        default: Option<ast::Expr>,
    },
    DropNotNull(String),
    SetNotNull(String),
    SetType {
        column: String,
        /// Only its type and collation count.
        definition: ColumnDefinition,
        using: Option<ast::Expr>,
    },
    DropExpression {
        column: String,
        if_exists: bool,
    },
    AddIdentity(String, ColumnSequence),
    SetIdentity(String, ColumnSequence),
    DropIdentity {
        column: String,
        if_exists: bool,
    },
    AddConstraint(ConstraintDefinition),
    ValidateConstraint(String),
    AlterConstraint {
        name: String,
        timing: Option<Timing>,
        is_enforced: Option<bool>,
    },
    RenameConstraint {
        old: String,
        new: String,
    },
    /// With no distribution, the table keeps the one that it has.
    Redistribute {
        distribution: Option<DistributedBy>,
        reorganize: bool,
    },
    DropConstraint {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    /// Names an index, or none for SET WITHOUT CLUSTER.
    ClusterOn(Option<String>),
    EnableRowSecurity(bool),
    ForceRowSecurity(bool),
    ViewOptions(ViewOptions),
    /// The table that a file log is to belong to, if any.
    FileLogOf(Option<String>),
}

/// A role as a statement names it.
pub(crate) enum RoleName {
    Named(String),
    CurrentUser,
    SessionUser,
    Public,
}

pub(crate) enum RoleCommand {
    Create {
        name: String,
        is_user: bool,
        options: Vec<RoleOption>,
    },
    Alter {
        role: RoleName,
        options: Vec<RoleOption>,
    },
    Rename {
        old: String,
        new: String,
    },
    /// No value means the default, and no name means every setting.
    Set {
        role: RoleName,
        name: Option<String>,
        value: Option<String>,
    },
    Drop {
        names: Vec<String>,
        if_exists: bool,
    },
}

pub(crate) enum ResourceGroupCommand {
    Create { name: String, attributes: Vec<(String, String)> },
    Alter { name: String, attribute: (String, String) },
    Drop { name: String, if_exists: bool },
}

pub(crate) enum RoleOption {
    Superuser(bool),
    Inherit(bool),
    CreateRole(bool),
    CreateDatabase(bool),
    Login(bool),
    BypassRowSecurity(bool),
    ConnectionLimit(i32),
    ResourceGroup(Option<String>),
    /// In the clear, or as a verifier.
    Password(Option<String>),
    ValidUntil(String),
    InRoles(Vec<RoleName>),
    Members(Vec<RoleName>),
    Admins(Vec<RoleName>),
}

pub(crate) enum GrantCommand {
    OnObjects(Granted, Grant),
    /// ALTER DEFAULT PRIVILEGES. No creator means the current user, and no schema means all.
    ByDefault {
        creators: Vec<RoleName>,
        schemas: Vec<String>,
        class: ObjectClass,
        grant: Grant,
    },
    /// Revoking with `admin_option` takes only that away.
    Membership {
        verb: GrantVerb,
        groups: Vec<String>,
        members: Vec<RoleName>,
        admin_option: bool,
        grantor: Option<RoleName>,
    },
    ReassignOwned {
        from: Vec<RoleName>,
        to: RoleName,
    },
    DropOwned {
        roles: Vec<RoleName>,
        cascade: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum GrantVerb {
    Grant,
    Revoke,
}

pub(crate) struct Grant {
    pub verb: GrantVerb,
    pub privileges: Privileges,
    pub of_columns: Vec<(String, Privileges)>,
    /// Whether HISTORY is named, or ALL is revoked.
    pub has_history: bool,
    pub grantees: Vec<RoleName>,
}

pub(crate) enum Granted {
    Relations(Vec<Name>),
    Sequences(Vec<Name>),
    /// Every table and view, or every sequence, of these schemas.
    AllIn(ObjectClass, Vec<String>),
    Routines(Vec<RoutineName>),
    /// With whether they are procedures, unless both kinds are meant.
    AllRoutinesIn(Vec<String>, Option<bool>),
    Schemas(Vec<String>),
    Databases(Vec<String>),
}
