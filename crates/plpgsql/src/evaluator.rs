//! Evaluates the expressions that need no table, without a snapshot, a plan or a session.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;

use expr::system::FunctionId;
use expr::{Column, ColumnId, Context, Expr, Meaning};
use futures::FutureExt;
use model::catalog::{Catalog, Drift, Past, Routine};
use model::scram::Salt;
use model::{ObjectId, Result, RoleId, SqlError, Type, Value};
use plan::logical::{Logical, Query};
use sql::{DeclaredType, Environment, Parameters, Parsed, Statement, Survey};

use crate::notices::Notices;
use crate::runtime::Runtime;

/// Each field has its name, and the type that it keeps to in a record.
pub(crate) type Row = Vec<(String, Value, Type, DeclaredType)>;

/// The functions that ask about the session, and whose answers do not change within a statement.
const SESSION_FUNCTIONS: [&str; 8] = [
    "version",
    "current_user",
    "session_user",
    "current_database",
    "current_schema",
    "pg_backend_pid",
    "pg_client_encoding",
    "pg_is_in_recovery",
];

/// The others, which only a session can answer.
const ASKED_OF_SESSION: &str = "pg_current_xact_id txid_current pg_xact_status txid_status pg_current_xact_id_if_assigned \
    txid_current_if_assigned pg_current_snapshot txid_current_snapshot inet_client_addr inet_client_port \
    inet_server_addr inet_server_port pg_postmaster_start_time pg_conf_load_time";

/// What binding an expression needs to know of a session.
pub struct SessionFacts {
    pub(crate) catalog: Catalog,
    as_of: Option<Arc<Past>>,
    pub(crate) settings: crate::Settings,
    current_role: RoleId,
    session_role: RoleId,
    callers_of_definers: Vec<RoleId>,
    pub(crate) body_owner: Option<RoleId>,
    search_path: Vec<String>,
    temp_schema: String,
    segments: u16,
    answers: Vec<(&'static str, (Value, Type))>,
}

impl SessionFacts {
    pub fn of(session: &dyn Environment, settings: crate::Settings) -> Self {
        let answer = |name| Some((name, session.session_function(name, &[])?.ok()?));
        Self {
            catalog: session.catalog().clone(),
            as_of: session.as_of().cloned(),
            settings,
            current_role: session.current_role(),
            session_role: session.session_role(),
            callers_of_definers: session.callers_of_definers().to_vec(),
            body_owner: session.body_owner(),
            search_path: session.search_path(),
            temp_schema: session.temp_schema(),
            segments: session.segments(),
            answers: SESSION_FUNCTIONS.into_iter().filter_map(answer).collect(),
        }
    }
}

pub struct Evaluator {
    pub(crate) facts: Arc<SessionFacts>,
    pub(crate) runtime: Arc<Runtime>,
    pub(crate) context: Context,
    /// Not the session's, if the routine is called for each row.
    body_owner: Option<RoleId>,
    /// Set if a session can take over. It then evaluates nothing volatile, and keeps the notices here, so that it can
    /// give up at any point and leave no trace.
    pub(crate) tentative: Option<Arc<Notices>>,
    /// Whether it serves a routine that another evaluator has called, and which that one may yet give up.
    pub(crate) is_nested: bool,
}

pub(crate) fn needs_session() -> SqlError {
    SqlError::unsupported("running SQL statements in a function that is called for each row").hint(
        "Write it as a SQL function of one query, which is inlined. Or call it from a FOR loop, or with constant arguments.",
    )
}

impl Evaluator {
    pub(crate) fn new(
        facts: Arc<SessionFacts>,
        runtime: Arc<Runtime>,
        context: Context,
        body_owner: Option<RoleId>,
        tentative: Option<Arc<Notices>>,
    ) -> Self {
        Self { facts, runtime, context, body_owner, tentative, is_nested: false }
    }

    /// Computes or copies values, and fails with 53200 if the process has no room for them.
    pub(crate) fn guarded<T>(&self, work: impl FnOnce(&Context) -> Result<T>) -> Result<T> {
        self.runtime.watch(|| self.runtime.memory.guarded(|| work(&self.context)))
    }

    /// The one row of a query, or `None` if only a session can compute it.
    pub(crate) fn row(&self, query: &Parsed) -> Result<Option<Row>> {
        let mut is_bound = false;
        let outcome = self.guarded(|context| {
            let Statement::Query(query) = sql::bind(query, self, Parameters::Values(&[]))?.statement else {
                return Ok(None);
            };
            is_bound = true;
            let Some(values) = constant_row(&query, context, self.tentative.is_none())? else { return Ok(None) };
            let declared = |column: Column| {
                DeclaredType::of_column(column.ty, query.columns.modifier(column), query.columns.collation_of(column))
            };
            let outputs = query.outputs.into_iter().zip(values);
            Ok(Some(outputs.map(|((name, it), value)| (name, value, it.ty, declared(it))).collect()))
        });
        let Some(held) = &self.tentative else { return outcome };
        let notices = (!self.is_nested).then(|| held.take());
        // The session must also see a name that is missing, since a cursor's rows then depend on the catalog.
        let is_for_session = |error: &SqlError| {
            error.state == needs_session().state || !is_bound && error.state.as_str().starts_with("42")
        };
        if outcome.as_ref().is_err_and(is_for_session) {
            return Ok(None);
        }
        notices.iter().flat_map(|(notices, _)| notices).for_each(|notice| self.runtime.notices.push(notice));
        outcome
    }
}

/// Computes a query that is only a list of expressions. Gives `None` for any other.
pub fn constant_row(query: &Query, context: &Context, allows_volatile: bool) -> Result<Option<Vec<Value>>> {
    let mut layers = Vec::new();
    let mut plan = &query.root;
    while let Logical::Project { input, exprs } = plan {
        layers.push(exprs);
        plan = input;
    }
    let mut is_possible = *plan == Logical::unit();
    for (_, expr) in layers.iter().copied().flatten() {
        expr.visit(&mut |part| is_possible &= can_evaluate(part, context, allows_volatile));
    }
    if !is_possible {
        return Ok(None);
    }
    let mut known: HashMap<ColumnId, Value> = HashMap::new();
    for (column, expr) in layers.into_iter().rev().flatten() {
        let mut expr = Cow::Borrowed(expr);
        if !known.is_empty() {
            let literal = |column: Column| Some(Expr::Literal(known.get(&column.id)?.clone(), column.ty));
            expr.to_mut().replace(&mut |part| part.as_column().and_then(literal));
        }
        known.insert(column.id, expr::evaluate_constant(&expr, context)?);
    }
    Ok(query.outputs.iter().map(|(_, column)| known.get(&column.id).cloned()).collect())
}

fn can_evaluate(node: &Expr, context: &Context, allows_volatile: bool) -> bool {
    match node {
        _ if node.meaning() == Some(Meaning::Sleep) => false,
        Expr::Call { function, .. } => allows_volatile || !function.is_volatile(),
        _ if node.is_stand_in() => false,
        Expr::SystemFunctionCall { function, .. } if function.id == FunctionId::ROUTINE => true,
        Expr::SystemFunctionCall { function, .. } => {
            let prepared = || function.answerer(context.system.as_ref()?).prepare(function.id).now_or_never()?.ok();
            (allows_volatile || !function.is_volatile) && prepared().is_some()
        }
        _ => true,
    }
}

impl Environment for Evaluator {
    fn catalog(&self) -> &Catalog {
        &self.facts.catalog
    }

    fn drift(&self) -> Option<&Drift> {
        self.as_of().map(|past| &*past.drift)
    }

    fn as_of(&self) -> Option<&Arc<Past>> {
        self.facts.as_of.as_ref()
    }

    fn context(&self) -> &Context {
        &self.context
    }

    fn survey(&self, routine: &Arc<Routine>) -> Result<Survey> {
        self.runtime.survey(routine)
    }

    fn callers_of_definers(&self) -> &[RoleId] {
        &self.facts.callers_of_definers
    }

    fn body_owner(&self) -> Option<RoleId> {
        self.body_owner
    }

    fn current_role(&self) -> RoleId {
        self.facts.current_role
    }

    fn session_role(&self) -> RoleId {
        self.facts.session_role
    }

    fn search_path(&self) -> Vec<String> {
        self.facts.search_path.clone()
    }

    fn temp_schema(&self) -> String {
        self.facts.temp_schema.clone()
    }

    fn session_function(&self, name: &str, args: &[(Value, Type)]) -> Option<Result<(Value, Type)>> {
        if ASKED_OF_SESSION.split_whitespace().any(|asked| asked == name) {
            return Some(Err(needs_session()));
        }
        let known = self.facts.answers.iter().find(|(known, _)| *known == name && args.is_empty());
        known.map(|(_, answer)| Ok(answer.clone()))
    }

    fn segments(&self) -> u16 {
        self.facts.segments
    }

    // Only definitions ask for the rest, and only queries are bound here.

    fn fresh_id(&self) -> u64 {
        unreachable!("a query makes no storage")
    }

    fn new_table_segments(&self) -> u16 {
        1
    }

    fn fresh_object(&self) -> ObjectId {
        unreachable!("a query makes no object")
    }

    fn fresh_role(&self) -> Result<RoleId> {
        Err(needs_session())
    }

    fn fresh_salt(&self) -> Salt {
        unreachable!("a query sets no password")
    }

    fn check_setting(&self, _: &str, _: Option<&str>) -> Result<Option<String>> {
        Err(needs_session())
    }
}
