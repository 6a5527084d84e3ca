//! A parsed statement, with what its binding has been told so far.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use model::{ObjectId, Type};
use model::{RoleId, SqlError, Value};

use crate::command::{Command, CreateTable, TableContent};
use crate::invocation::{CallResult, EarlierValues, ExprSite};
use crate::variables::Variables;
use crate::{Statement, ast};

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
    /// The domain that each of its parameters was declared with, if it was prepared with any.
    pub(crate) parameter_domains: Arc<[Option<ObjectId>]>,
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
            parameter_domains: Arc::default(),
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

    /// Takes the types that a client has declared, where a user's type [may be a domain](Type::from_oid_or_enum).
    #[must_use]
    pub fn declared_with(self, types: &[Type]) -> Self {
        let user_type = |ty: &Type| if let Type::Enum(id) = ty { Some(*id) } else { None };
        self.with_parameter_domains(types.iter().map(user_type).collect())
    }

    pub(crate) fn with_parameter_domains(self, domains: Vec<Option<ObjectId>>) -> Self {
        let is_first = self.parameter_domains.is_empty() && domains.iter().any(Option::is_some);
        if is_first { Self { parameter_domains: domains.into(), ..self } } else { self }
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
