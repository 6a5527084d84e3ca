//! Answers the calls of users' functions that a running query makes, one for each row.
//!
//! They reach the coordinator as system functions. Such a call cannot wait, so its body may only evaluate expressions.

use std::cell::Cell;
use std::collections::HashSet;
use std::sync::Arc;

use expr::Context;
use expr::system::{Batches, FunctionId, Heading, Pending, Request, Signature, System};
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use model::catalog::QualifiedName;
use model::{Notice, ObjectId, Result, RoleId, SqlError, SqlState, Type, Value};
use parking_lot::Mutex;
use spill::SpillFile;
use sql::{Callee, Collation, Parsed};

use crate::evaluator::{Evaluator, SessionFacts, needs_session};
use crate::host::{Host, Reply};
use crate::notices::Notices;
use crate::runtime::Runtime;
use crate::settings::Settings;
use crate::{interpreter, returned};

const MAX_RECURSION: usize = 500;

thread_local! {
    /// How many calls this thread is inside.
    static DEPTH: Cell<usize> = const { Cell::new(0) };
}

/// The system's relations and functions, and the users' functions too.
#[derive(Clone)]
struct Routines {
    system: Arc<dyn System>,
    facts: Arc<SessionFacts>,
    runtime: Arc<Runtime>,
    context: Context,
    tentative: Option<Arc<Notices>>,
    /// The numbers of the drawn values that a row has taken.
    taken_draws: Arc<Mutex<HashSet<i128>>>,
    spilled: Vec<Arc<SpillFile>>,
}

/// The same context, in which users' functions can be called, and the rows that their calls have spilled can be scanned.
pub fn with_routines(
    context: Context,
    facts: SessionFacts,
    runtime: Arc<Runtime>,
    spilled: Vec<Arc<SpillFile>>,
) -> Context {
    Routines { spilled, ..Routines::new(context, facts, runtime, None) }.context()
}

impl Evaluator {
    /// One that leaves to its session whatever it cannot do itself.
    pub fn tentative(context: Context, facts: SessionFacts, runtime: Arc<Runtime>) -> Arc<Self> {
        let notices = Notices::new(&runtime.memory);
        let body_owner = facts.body_owner;
        Arc::new(Routines::new(context, facts, runtime, Some(notices)).evaluator(body_owner))
    }
}

impl Routines {
    fn new(context: Context, facts: SessionFacts, runtime: Arc<Runtime>, tentative: Option<Arc<Notices>>) -> Self {
        let system = context.system.clone().expect("a statement's context has the system");
        Self {
            system,
            facts: Arc::new(facts),
            runtime,
            context,
            tentative,
            taken_draws: Arc::default(),
            spilled: Vec::new(),
        }
    }

    fn spilled(&self, relation: ObjectId) -> Option<&SpillFile> {
        self.spilled.get(sql::SpilledRows::position_of(relation)).map(Arc::as_ref)
    }

    fn context(&self) -> Context {
        Context { system: Some(Arc::new(self.clone())), ..self.context.clone() }
    }

    fn evaluator(&self, body_owner: Option<RoleId>) -> Evaluator {
        let (facts, runtime) = (self.facts.clone(), self.runtime.clone());
        Evaluator::new(facts, runtime, self.context(), body_owner, self.tentative.clone())
    }

    fn interpret(
        &self,
        id: ObjectId,
        element: Option<Type>,
        collation: Collation,
        zero_based: &[u8],
        arguments: &[Value],
    ) -> Result<Value> {
        struct Restore(usize);
        impl Drop for Restore {
            fn drop(&mut self) {
                DEPTH.set(self.0);
            }
        }
        let catalog = &self.facts.catalog;
        let routine = catalog.routine(id).ok_or_else(|| SqlError::internal("a plan calls a function that is gone"))?;
        if routine.is_security_definer || !routine.settings.is_empty() {
            return Err(SqlError::unsupported("interpreting a function with SECURITY DEFINER or SET for each row")
                .hint("Have it SET only search_path, and be one SQL query or PL/pgSQL that only reads and computes."));
        }
        let depth = DEPTH.get();
        if depth >= MAX_RECURSION {
            return Err(interpreter::too_deep());
        }
        let _restore = Restore(DEPTH.replace(depth + 1));
        let callee =
            Callee { collation, zero_based: zero_based.to_vec(), ..sql::callee_of(catalog, routine, element)? };
        let mut evaluator = self.evaluator(catalog.access(id).map(|it| it.owner));
        evaluator.is_nested = true;
        let mut host = RowHost { evaluator: Arc::new(evaluator) };
        let rows = interpreter::call(&mut host, &callee, arguments.to_vec(), false).now_or_never();
        let mut returned = rows.unwrap_or_else(|| Err(needs_session()))?;
        Ok(returned.rows.pop().and_then(|mut row| row.pop()).unwrap_or(Value::Null))
    }
}

impl System for Routines {
    fn relation(&self, name: &QualifiedName) -> Option<&'static Heading> {
        self.system.relation(name)
    }

    fn expected_rows(&self, relation: ObjectId) -> f64 {
        self.spilled(relation).map_or_else(|| self.system.expected_rows(relation), |file| file.rows() as f64)
    }

    fn scan<'a>(&'a self, relation: ObjectId, request: &'a Request) -> Pending<'a, Batches<'a>> {
        match self.spilled(relation) {
            Some(file) => ready(Ok(returned::scan(file, request))).boxed(),
            None => self.system.scan(relation, request),
        }
    }

    fn overloads(&self, name: &str) -> Vec<(FunctionId, &'static Signature)> {
        self.system.overloads(name)
    }

    fn prepare(&self, function: FunctionId) -> Pending<'_, ()> {
        match function {
            FunctionId::ROUTINE | FunctionId::FAILURE | FunctionId::DRAWN => ready(Ok(())).boxed(),
            _ => self.system.prepare(function),
        }
    }

    fn call(&self, function: FunctionId, args: &[Value]) -> Result<Value> {
        match (function, args) {
            (
                FunctionId::ROUTINE,
                [Value::Int(id), element, Value::Text(collation), Value::Bytes(zero_based), arguments @ ..],
            ) => {
                let element = element.as_int().and_then(|oid| Type::from_oid_or_enum(oid as u32));
                self.interpret(
                    ObjectId(*id as u32),
                    element,
                    Collation::named(collation).unwrap_or(Collation::Indeterminate),
                    zero_based,
                    arguments,
                )
            }
            (
                FunctionId::FAILURE,
                [
                    Value::Text(state),
                    Value::Text(message),
                    Value::Text(detail),
                    Value::Text(hint),
                    Value::Text(context),
                ],
            ) => {
                let error = SqlError::new(SqlState::parse(state).unwrap_or(SqlState::INTERNAL_ERROR), message);
                let error = if detail.is_empty() { error } else { error.detail(detail) };
                let error = if context.is_empty() { error } else { error.context(context) };
                Err(if hint.is_empty() { error } else { error.hint(hint) })
            }
            (FunctionId::DRAWN, [Value::Int(number), value]) if self.taken_draws.lock().insert(*number) => {
                Ok(value.clone())
            }
            (FunctionId::DRAWN, _) => Err(SqlError::unsupported(
                "drawing this default, whose function has a volatile LIMIT or OFFSET, for several rows",
            )
            .hint("Write one row in each statement, or give the column's values.")),
            _ => self.system.call(function, args),
        }
    }

    fn before(&self, defining_call: u32) -> Option<Arc<dyn System>> {
        Some(Arc::new(Self { system: self.system.before(defining_call)?, ..self.clone() }))
    }
}

/// It writes nothing, so a subtransaction has nothing to undo.
struct RowHost {
    evaluator: Arc<Evaluator>,
}

impl Host for RowHost {
    fn runtime(&self) -> &Arc<Runtime> {
        &self.evaluator.runtime
    }

    fn serves_query(&self) -> bool {
        self.evaluator.tentative.is_none()
    }

    fn settings(&self) -> Settings {
        self.evaluator.facts.settings
    }

    fn evaluator(&mut self) -> BoxFuture<'_, Result<Arc<Evaluator>>> {
        ready(Ok(self.evaluator.clone())).boxed()
    }

    fn run<'a>(&'a mut self, _: Parsed, _: &'a [(Value, Type)], _: u64) -> BoxFuture<'a, Result<Reply>> {
        ready(Err(needs_session())).boxed()
    }

    fn run_text<'a>(&'a mut self, _: &'a str, _: &'a [(Value, Type)], _: u64) -> BoxFuture<'a, Result<Reply>> {
        ready(Err(needs_session())).boxed()
    }

    fn begin_subtransaction(&mut self) -> Result<()> {
        Ok(())
    }

    fn end_subtransaction(&mut self, _: bool) {}

    fn end_transaction(&mut self, _: bool) -> BoxFuture<'_, Result<()>> {
        ready(Err(needs_session())).boxed()
    }

    fn notice(&mut self, notice: &Notice) {
        self.evaluator.tentative.as_ref().unwrap_or(&self.evaluator.runtime.notices).push(notice);
    }
}
