//! What the interpreter asks of whoever runs it.

use std::sync::Arc;

use dispatch::{ReadView, Rows};
use futures::future::BoxFuture;
use model::{Notice, Result, SqlError, Type, Value};
use sql::Parsed;

use crate::evaluator::Evaluator;
use crate::runtime::Runtime;
use crate::settings::Settings;

/// Stands for the most rows that a loop or a cursor reads. It may be all of them, but the reader may stop at any.
pub const ON_DEMAND: u64 = u64::MAX - 1;
/// The same for a cursor that is only being opened, and may never be read.
pub const ON_OPEN: u64 = u64::MAX - 2;

/// A cursor's query that cannot start without having an effect, and so waits for the first FETCH.
pub struct Postponed {
    pub statement: Parsed,
    pub parameters: Vec<(Value, Type)>,
    /// The snapshot and the setting when the cursor was opened.
    pub view: ReadView,
    pub search_path: String,
    pub _memory: memory::Reservation,
}

/// What a SQL statement has given.
#[derive(Default)]
pub struct Reply {
    /// They have all been computed, so the query holds nothing on the segments.
    pub rows: Option<Rows>,
    /// The rows that it returned or wrote. Those that are read [`ON_DEMAND`] are not counted.
    pub count: u64,
    /// Whether the rows are a RETURNING list, or those of a query with a write in its WITH.
    pub is_of_write: bool,
    /// Stands in place of the rows, and only [`ON_OPEN`].
    pub postponed: Option<Box<Postponed>>,
    /// See [`sql::Invocation::output_arguments`].
    pub output_arguments: Vec<Option<usize>>,
}

pub trait Host: Send {
    fn runtime(&self) -> &Arc<Runtime>;
    fn settings(&self) -> Settings;
    /// For the catalog and the settings as they are now.
    fn evaluator(&mut self) -> BoxFuture<'_, Result<Arc<Evaluator>>>;
    /// Whether a statement sees what the routine's earlier ones have defined. Otherwise all have the caller's catalog.
    fn sees_new_definitions(&self) -> bool {
        false
    }
    /// Whether the call is made by a running query, rather than by the session.
    fn serves_query(&self) -> bool {
        false
    }
    /// A query may be stopped once it has given `max_rows`. With zero, it runs to its end and its rows are only counted.
    fn run<'a>(
        &'a mut self,
        statement: Parsed,
        parameters: &'a [(Value, Type)],
        max_rows: u64,
    ) -> BoxFuture<'a, Result<Reply>>;
    /// Runs each statement of a text, and gives the reply of the last.
    fn run_text<'a>(
        &'a mut self,
        text: &'a str,
        parameters: &'a [(Value, Type)],
        max_rows: u64,
    ) -> BoxFuture<'a, Result<Reply>>;
    fn start(&mut self, _query: Box<Postponed>) -> BoxFuture<'_, Result<Reply>> {
        unreachable!("a host that postpones a query also starts it")
    }
    /// Fails if the rows that are left would now be computed otherwise.
    fn check_basis<'a>(&'a mut self, _: &'a mut Rows) -> BoxFuture<'a, Result<()>> {
        Box::pin(async { Ok(()) })
    }
    fn may_end_transaction(&self) -> bool {
        false
    }
    /// Puts in force the settings that reading a row has changed.
    fn adopt_settings(&mut self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async { Ok(()) })
    }
    fn begin_subtransaction(&mut self) -> Result<()>;
    fn end_subtransaction(&mut self, commits: bool);
    /// How many FOR loops over the rows of a write are running, here or in a caller. None may see its transaction end.
    /// A host that runs no statement has none.
    fn loops_over_writes(&self) -> usize {
        0
    }
    fn set_loops_over_writes(&mut self, _: usize) {}
    /// A handler has this error. A call for each row does nothing, since other tasks may have raised the same.
    fn note_caught(&mut self, _: &SqlError) {}
    /// Begins another transaction too.
    fn end_transaction(&mut self, commits: bool) -> BoxFuture<'_, Result<()>>;
    fn notice(&mut self, notice: &Notice);
}
