//! Statements as they were written, before their names are looked up.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use model::catalog::{ForeignKeyOptions, Identity, IndexMethod, Key, ObjectClass, Privileges, Timing};
use model::{LockMode, ObjectId, Position, RoleId, SqlError, Type, Value};

use crate::database_command::DatabaseAction;
use crate::invocation::{CallResult, EarlierValues, ExprSite};
use crate::partition_command::PartitionCommand;
use crate::policy_command::PolicyStatement;
use crate::routine_command::{CreateRoutine, RoutineAlteration, RoutineName};
use crate::type_command::{TypeCommand, TypeReference};
use crate::variables::Variables;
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

/// One statement whose syntax is good. Cheap to clone.
#[derive(Clone)]
pub struct Parsed {
    command: Arc<Command>,
    /// Those of the routine that it is a part of.
    pub(crate) variables: Option<Arc<Variables>>,
    /// What its calls have given so far, in the order in which binding meets them.
    pub(crate) results: Vec<CallResult>,
    pub(crate) later_results: HashMap<crate::CallKey, CallResult>,
    /// How many of those are [`CallResult::Defining`].
    pub(crate) defining_calls: u32,
    pub(crate) earlier_values: HashMap<ExprSite, Value>,
    /// The time zone and clock by which its literals are read, if it was prepared.
    pub(crate) prepared_in: Option<Arc<expr::Context>>,
    /// Set if no more of its rows will be read.
    pub(crate) max_rows: Option<u64>,
    /// Set if it stands for so many statements: see [`crate::feed`].
    pub(crate) feed_rows: Option<usize>,
    /// Whether its reader may stop before its last row.
    pub is_read_on_demand: bool,
    /// Set if a client sent it.
    pub summary: Option<Arc<Summary>>,
}

/// A statement's text as it may be recorded: short, and without secrets.
pub struct Summary {
    pub text: Arc<str>,
    /// With parameters for its constants, and without comments.
    pub normalized: Arc<str>,
    /// The same for statements that differ only in constants, case and spacing.
    pub fingerprint: u64,
}

impl Summary {
    pub const MAX_BYTES: usize = 16 << 10;
}

impl Parsed {
    pub(crate) fn new(command: Command) -> Self {
        Self {
            command: Arc::new(command),
            variables: None,
            results: Vec::new(),
            later_results: HashMap::new(),
            defining_calls: 0,
            earlier_values: HashMap::new(),
            prepared_in: None,
            max_rows: None,
            feed_rows: None,
            is_read_on_demand: false,
            summary: None,
        }
    }

    pub(crate) fn command(&self) -> &Command {
        &self.command
    }

    pub(crate) fn into_query(self) -> Option<Box<ast::Query>> {
        if let Command::Query(query) = Arc::into_inner(self.command)? { Some(query) } else { None }
    }

    /// As in PostgreSQL, a statement that defines or alters something is given none.
    #[must_use]
    pub fn with_variables(&self, variables: Arc<Variables>) -> Self {
        let takes_variables = matches!(
            self.command(),
            Command::Query(_)
                | Command::Write(_)
                | Command::Call(_)
                | Command::Explain { .. }
                | Command::Declare { .. }
                | Command::CreateTable(CreateTable { content: TableContent::Query { .. }, .. })
        );
        Self { variables: takes_variables.then_some(variables), ..self.clone() }
    }

    /// Makes it stand for so many statements, whose parameters it is given one after another.
    #[must_use]
    pub fn as_feed(&self, rows: usize) -> Self {
        Self { feed_rows: Some(rows), ..self.clone() }
    }

    /// A query then makes no call for the rows beyond these, as under a LIMIT.
    #[must_use]
    pub fn read_up_to(self, max_rows: u64) -> Self {
        Self { max_rows: Some(max_rows), ..self.read_on_demand() }
    }

    #[must_use]
    pub fn read_on_demand(self) -> Self {
        Self { is_read_on_demand: true, ..self }
    }

    /// As in PostgreSQL, PREPARE reads the literals of a statement that has a query, and not those of a definition.
    #[must_use]
    pub fn prepared_in(self, context: &expr::Context) -> Self {
        let has_query = self.has_query();
        let prepared_in = self.prepared_in.or_else(|| has_query.then(|| Arc::new(context.clone())));
        Self { prepared_in, ..self }
    }

    /// Whether PostgreSQL looks up its names when it is prepared, and not only when it runs.
    pub(crate) fn has_query(&self) -> bool {
        match self.command() {
            Command::CreateTable(create) => matches!(create.content, TableContent::Query { .. }),
            Command::Call(_) | Command::Declare { .. } | Command::Explain { .. } => true,
            _ => self.is_query_or_write(),
        }
    }

    /// Whether it can be prepared though binding it gives this error. It returns no rows, and the statements that run
    /// before it may yet make what it needs, or drop what is in its way.
    pub fn is_prepared_despite(&self, error: &SqlError) -> bool {
        let is_lasting =
            matches!(error.state, model::SqlState::FEATURE_NOT_SUPPORTED | model::SqlState::UNDEFINED_PARAMETER);
        // tokio-postgres loses its place in the conversation if a prepared COPY fails before it has begun.
        let fails_early = matches!(
            self.command(),
            Command::Copy(_) | Command::CopyWithProgram | Command::Execute { .. } | Command::Refused(_)
        );
        !is_lasting && !fails_early && !self.has_query()
    }

    /// Gives the result of the call that its last binding asked for.
    pub fn add_result(&mut self, key: Option<crate::CallKey>, result: CallResult) {
        self.defining_calls += u32::from(matches!(result, CallResult::Defining(_)));
        match key {
            Some(key) => _ = self.later_results.insert(key, result),
            None => self.results.push(result),
        }
    }

    /// Gives the row of the values that its last binding asked for.
    pub fn add_earlier_values(&mut self, asked: EarlierValues, row: Vec<Value>) {
        self.earlier_values.extend(asked.places.into_iter().zip(row));
    }

    /// Whether it is CALL or DO.
    pub fn is_call(&self) -> bool {
        matches!(self.command(), Command::Call(_) | Command::Do(_))
    }

    pub fn is_anonymous_block(&self) -> bool {
        matches!(self.command(), Command::Do(_))
    }

    pub fn is_query(&self) -> bool {
        matches!(self.command(), Command::Query(_))
    }

    pub fn has_write_in_with(&self) -> bool {
        let Command::Query(query) = self.command() else { return false };
        query.with.iter().flat_map(|with| &with.ctes).any(|cte| matches!(cte.query.body, ast::Body::Write(_)))
    }

    /// Whether it reads or writes rows, and is no definition.
    pub fn is_query_or_write(&self) -> bool {
        matches!(self.command(), Command::Query(_) | Command::Write(_))
    }

    /// The statement, if it is one that names no table (BEGIN, SET, FETCH, ...) and so needs no snapshot to bind.
    pub fn as_session_statement(&self) -> Option<Statement> {
        if let Command::Session(statement) = self.command() { Some(Statement::clone(statement)) } else { None }
    }

    /// For a load that commits as it goes, the name of the table in which it records its files.
    pub fn file_log(&self) -> Option<&str> {
        if let Command::Copy(copy) = self.command() { copy.file_log.as_deref() } else { None }
    }

    pub fn creates_materialized_view(&self) -> bool {
        matches!(self.command(), Command::CreateMaterializedView(_))
    }

    /// Whether it counts as a transaction's first query. PostgreSQL lets these prepare for one, as it does SET.
    pub fn fixes_snapshot(&self) -> bool {
        !matches!(self.command(), Command::Lock(..) | Command::SetConstraints { .. })
    }
}

impl Statement {
    /// For a REFRESH, the view's owner and the statement that is to be bound and run as that role.
    pub fn as_owner(&self) -> Option<(RoleId, Parsed)> {
        match *self {
            Statement::Refresh { view, owner } => Some((owner, Parsed::new(Command::Refill(view)))),
            Statement::Explain { ref statement, analyze, style } => {
                let Statement::Refresh { view, owner } = **statement else { return None };
                let command = Box::new(Command::Refill(view));
                Some((owner, Parsed::new(Command::Explain { command, analyze, style })))
            }
            _ => None,
        }
    }
}

impl fmt::Debug for Parsed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Parsed")
    }
}
