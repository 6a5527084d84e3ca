//! The simple and the extended query protocol.
//!
//! After an error in the extended protocol, everything up to the next Sync is skipped; that is how a client can
//! send many statements without waiting. A commit is always made before the message that tells of it.

mod feed;
mod live_notices;

use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::pin::{Pin, pin};
use std::time::Duration;

use coordinator::ClientLease;
use expr::Format;
use futures::FutureExt;
use model::{Result, SqlError, SqlState, Type, Value};
use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{Bind, BindComplete, CloseComplete, ParseComplete, PortalSuspended};
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus};
use session::{ENTRY_BYTES, Outcome, Portal, Progress, Session, Status, Tag};

use self::feed::{Feed, GATHERING_TIMEOUT};
use self::live_notices::SharedWire;
use crate::oids;
use crate::parameters::ParameterReader;
use crate::results::{copy_out, formats, send_description, send_rows};
use crate::wire::{Received, Wire, protocol_violation};

/// How long a client is given to make room for the error that ends its session.
const FATAL_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Conversation {
    session: Session,
    wire: Wire,
    lease: ClientLease,
    /// What the client was last told of each reported setting.
    reported: HashMap<&'static str, String>,
    is_skipping_to_sync: bool,
    /// As in PostgreSQL, this limits only the wait that follows a ReadyForQuery.
    idle_timeout: Option<Duration>,
    feed: Feed,
}

impl Conversation {
    pub fn new(session: Session, mut wire: Wire, lease: ClientLease) -> Self {
        wire.outgoing.session = Some(session.handle().clone());
        Self {
            session,
            wire,
            lease,
            reported: HashMap::new(),
            is_skipping_to_sync: false,
            idle_timeout: None,
            feed: Feed::default(),
        }
    }

    pub async fn run(mut self) {
        let outcome = self.converse().await;
        // The locks go first, since the client may never read the error.
        self.session.roll_back();
        if let Err(error) = outcome {
            self.session.end_recording(Err(&error)).await;
            self.drop_feed();
            self.wire.outgoing.error("FATAL", &error);
            let _ = tokio::time::timeout(FATAL_TIMEOUT, self.wire.outgoing.flush()).await;
        }
        drop(self.wire);
        drop(self.lease);
        self.session.close().await;
    }

    /// Returns an error only if it ends the session.
    async fn converse(&mut self) -> Result<()> {
        self.ready().await?;
        loop {
            let received = match self.feed.is_empty() {
                true => Some(self.next_message().await?),
                false => tokio::time::timeout(GATHERING_TIMEOUT, self.next_message()).await.ok().transpose()?,
            };
            let request = received.iter().flatten().find_map(|received| received.request.as_ref().ok());
            if !self.feed.is_empty() && !request.is_some_and(|request| self.continues_feed(request)) {
                let outcome = despite_bugs(pin!(self.run_feed())).await;
                self.report(outcome, false).await?;
            }
            match received {
                Some(Some(received)) => self.receive(received).await?,
                Some(None) => return Ok(()),
                None => {}
            }
            if self.feed.is_empty() {
                self.wire.outgoing.flush_if_full().await?;
            }
        }
    }

    async fn receive(&mut self, received: Received) -> Result<()> {
        // The rest of a COPY that has already failed gets no answer, even if there was no room to read it.
        if matches!(received.kind, b'd' | b'c' | b'f') {
            return Ok(());
        }
        self.wire.outgoing.set_answering(true);
        let admitted = self.wait_out_pause().await;
        let ends_exchange = matches!(received.kind, b'Q' | b'S' | b'F');
        if self.is_skipping_to_sync && received.kind != b'S' {
            return Ok(());
        }
        let mut outcome = match admitted.and(received.request) {
            Ok(request) => despite_bugs(pin!(self.answer(request))).await,
            Err(error) => Err(error),
        };
        // The statements that were put off came first, and so would an error of theirs.
        if outcome.is_err() {
            outcome = despite_bugs(pin!(self.run_feed())).await.and(outcome);
        }
        self.report(outcome, ends_exchange).await?;
        if ends_exchange {
            self.is_skipping_to_sync = false;
            self.ready().await?;
        }
        Ok(())
    }

    /// Tells the client of an error, unless that ends the session.
    async fn report(&mut self, outcome: Result<()>, ends_exchange: bool) -> Result<()> {
        let error = match outcome {
            Err(error) if !self.session.is_ended_by(&error) => self.session.account_for_kept_work(error),
            outcome => return outcome,
        };
        self.session.end_recording(Err(&error)).await;
        self.session.fail();
        // A client may act on the error at once, and must then meet no lock or wait of the failed statement.
        self.session.await_rollback().await;
        self.send_notices().await?;
        self.wire.outgoing.error("ERROR", &error);
        self.is_skipping_to_sync = !ends_exchange;
        self.wire.outgoing.flush().await
    }

    /// A drain may hold a client back between two transactions.
    async fn wait_out_pause(&mut self) -> Result<()> {
        // The rest of an exchange that has failed begins nothing.
        if self.is_skipping_to_sync {
            return Ok(());
        }
        match self.lease.become_busy().now_or_never() {
            Some(admitted) => admitted,
            None => self.session.wait_interruptibly(self.lease.become_busy()).await,
        }
    }

    async fn next_message(&mut self) -> Result<Option<Received>> {
        let idle_timeout = self.idle_timeout.take();
        let idled = async move { tokio::time::sleep(idle_timeout?).map(Some).await };
        tokio::select! {
            biased;
            received = self.wire.incoming.next(self.wire.outgoing.encoding) => Ok(received),
            error = self.session.handle().terminated() => Err(error),
            error = self.lease.dismissed() => Err(error),
            Some(()) = idled => Err(SqlError::new(
                SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                "terminating connection due to idle-in-transaction timeout",
            )),
        }
    }

    async fn answer(&mut self, request: Request) -> Result<()> {
        match request {
            Request::Query(query) => self.simple_query(&query.query).await?,
            Request::Parse(parse) => {
                let types = parse.type_oids.iter().map(|&oid| oids::parameter_type(oid)).collect::<Result<Vec<_>>>()?;
                if !self.feed.repeats(&parse) {
                    self.session.prepare(&parse.name.unwrap_or_default(), &parse.query, &types).await?;
                }
                self.wire.outgoing.send(ParseComplete::new());
            }
            Request::Bind(bind) => self.bind(bind).await?,
            Request::Describe(describe) => self.describe(describe.target_type, &describe.name.unwrap_or_default())?,
            Request::Execute(execute) => {
                let name = execute.name.unwrap_or_default();
                let limit = (execute.max_rows > 0).then_some(execute.max_rows as u64);
                match self.session.cursors.take_portal(&name) {
                    Some(portal) if name.is_empty() && self.session.may_feed(&portal) => self.put_off(portal),
                    Some(mut portal) => {
                        let outcome = self.execute(&name, &mut portal, limit).await;
                        self.session.cursors.return_portal(name, portal);
                        outcome?;
                    }
                    None => {
                        let fields = self.session.cursors.fields_of(&name).ok_or_else(|| no_such_portal(&name))?;
                        self.execute_cursor(&name, &formats(&[], fields.len())?, Tag::Counted("SELECT"), limit).await?;
                    }
                }
                self.session.cursors.note_delivered();
            }
            Request::Close(close) => {
                let name = close.name.unwrap_or_default();
                if close.target_type == b'S' {
                    self.session.prepared.deallocate(&name)
                } else {
                    self.session.cursors.close(&name);
                }
                self.wire.outgoing.send(CloseComplete::new());
            }
            Request::Flush(_) => self.wire.outgoing.flush().await?,
            Request::Sync(_) => self.session.sync().await?,
            _ => return Err(protocol_violation("unexpected message")),
        }
        Ok(())
    }

    async fn simple_query(&mut self, sql: &str) -> Result<()> {
        // As in PostgreSQL, a query string takes the place of the unnamed statement.
        self.session.prepared.deallocate("");
        let script = self.session.parse(sql).await?;
        let statements = &script.statements;
        if statements.is_empty() {
            // It ends a transaction that the extended protocol began, as any other query string does.
            self.session.sync().await?;
            self.wire.outgoing.send(EmptyQueryResponse::new());
        }
        for (position, statement) in statements.iter().enumerate() {
            self.session.begin_recording(statement, 1);
            let notices = self.session.live_notices();
            let wire = SharedWire::new(&mut self.wire);
            let outcome = wire.sending(&notices, pin!(self.session.execute(statement, &[], &mut &wire))).await?;
            self.send_notices().await?;
            let out = &mut self.wire.outgoing;
            let tag = match outcome {
                Outcome::Done(tag) => tag,
                Outcome::CopyOut(rows, options) => copy_out(&self.session, rows, &options, out).await?,
                Outcome::Rows(mut rows, tag) => {
                    let formats = formats(&[], rows.fields.len())?;
                    send_description(&rows.fields, &formats, out)?;
                    tag.spell(send_rows(&self.session, &mut rows, &formats, u64::MAX, out).await?)
                }
            };
            self.session.cursors.note_delivered();
            if position + 1 == statements.len() {
                self.session.sync().await?;
            }
            self.session.end_recording(Ok(rows_in(&tag))).await;
            self.wire.outgoing.send(CommandComplete::new(tag));
        }
        Ok(())
    }

    async fn bind(&mut self, bind: Bind) -> Result<()> {
        let name = bind.portal_name.unwrap_or_default();
        if !name.is_empty() {
            self.session.cursors.check_name_is_free(&name)?;
        }
        let prepared = self.session.prepared.get(&bind.statement_name.unwrap_or_default())?;
        let given = bind.parameters.len();
        let needed = prepared.parameter_types.len();
        if given != needed {
            return Err(protocol_violation(format!(
                "bind message supplies {given} parameters, but prepared statement requires {needed}"
            )));
        }
        let values = bind
            .parameters
            .iter()
            .map(|bytes| size_of::<(Value, Type)>() + bytes.as_ref().map_or(0, |bytes| bytes.len()));
        let value_bytes = 2 * values.sum::<usize>();
        let start = self.session.begin_portal(&prepared).await?;
        let bytes = ENTRY_BYTES + name.len() + value_bytes + start.bytes();
        let account = self.session.memory();
        let mut _memory = if name.is_empty() { account.require(bytes) } else { account.keep(bytes) }?;
        let mut parameters = Vec::with_capacity(given);
        let mut reader = ParameterReader::new(&self.session);
        for ((bytes, &ty), format) in
            bind.parameters.iter().zip(&prepared.parameter_types).zip(formats(&bind.parameter_format_codes, given)?)
        {
            let value = reader.read(&mut self.session, bytes.as_deref(), ty, format).await?;
            // A value may be far longer than its spelling.
            let growth = value.heap_bytes().saturating_sub(2 * bytes.as_ref().map_or(0, |bytes| bytes.len()));
            _memory.require(_memory.size() + growth)?;
            parameters.push((value, ty));
        }
        let formats = start
            .fields
            .as_ref()
            .map_or(Ok(Vec::new()), |fields| formats(&bind.result_column_format_codes, fields.len()))?;
        self.session
            .cursors
            .add_portal(name, Portal { prepared, parameters, formats, progress: Progress::NotStarted, start, _memory });
        self.wire.outgoing.send(BindComplete::new());
        Ok(())
    }

    fn describe(&mut self, target: u8, name: &str) -> Result<()> {
        let (fields, formats) = if target == b'S' {
            let prepared = self.session.prepared.get(name)?;
            self.wire
                .outgoing
                .send(ParameterDescription::new(prepared.parameter_types.iter().copied().map(oids::oid).collect()));
            let formats = formats(&[], prepared.fields.as_ref().map_or(0, Vec::len))?;
            (prepared.fields.clone(), formats)
        } else if let Some(portal) = self.session.cursors.portal(name) {
            (portal.start.fields.clone(), portal.formats.clone())
        } else {
            // A cursor is a portal too, and drivers describe one before they fetch from it.
            let fields = self.session.cursors.fields_of(name).ok_or_else(|| no_such_portal(name))?;
            return send_description(&fields, &formats(&[], fields.len())?, &mut self.wire.outgoing);
        };
        match &fields {
            Some(fields) => send_description(fields, &formats, &mut self.wire.outgoing)?,
            None => self.wire.outgoing.send(NoData::new()),
        }
        Ok(())
    }

    async fn execute_cursor(&mut self, name: &str, formats: &[Format], tag: Tag, limit: Option<u64>) -> Result<()> {
        let Outcome::Rows(mut rows, _) = self.session.execute_cursor(name, limit).await? else {
            return Err(SqlError::internal("a fetch returned no rows"));
        };
        self.send_notices().await?;
        let out = &mut self.wire.outgoing;
        let sent = send_rows(&self.session, &mut rows, formats, u64::MAX, out).await?;
        match limit {
            Some(limit) if sent == limit => out.send(PortalSuspended::new()),
            _ => out.send(CommandComplete::new(tag.spell(sent))),
        }
        Ok(())
    }

    async fn execute(&mut self, name: &str, portal: &mut Portal, limit: Option<u64>) -> Result<()> {
        let Some(statement) = &portal.prepared.statement else {
            self.wire.outgoing.send(EmptyQueryResponse::new());
            return Ok(());
        };
        self.session.show_executing(&portal.prepared);
        self.session.check_may_execute(statement)?;
        if let Progress::InCursor(tag) = portal.progress {
            return self.execute_cursor(name, &portal.formats, tag, limit).await;
        }
        self.session.begin_recording(statement, matches!(portal.progress, Progress::NotStarted).into());
        let notices = self.session.live_notices();
        let wire = SharedWire::new(&mut self.wire);
        let outcome = wire.sending(&notices, pin!(self.session.run_portal(portal, limit, &mut &wire))).await?;
        let limit = limit.unwrap_or(u64::MAX);
        self.send_notices().await?;
        let out = &mut self.wire.outgoing;
        let tag = match outcome {
            Outcome::Done(tag) => tag,
            Outcome::CopyOut(rows, options) => copy_out(&self.session, rows, &options, out).await?,
            Outcome::Rows(mut rows, tag) => {
                let sent = send_rows(&self.session, &mut rows, &portal.formats, limit, out).await?;
                if matches!(portal.progress, Progress::Done) {
                    portal.progress = Progress::Reading(Box::new(rows), tag);
                }
                if sent == limit {
                    self.session.end_recording_of_execute(sent).await;
                    out.send(PortalSuspended::new());
                    return Ok(());
                }
                tag.spell(sent)
            }
        };
        self.session.end_recording_of_execute(rows_in(&tag)).await;
        out.send(CommandComplete::new(tag));
        Ok(())
    }

    /// Follows each statement, which may have changed the encoding too.
    async fn send_notices(&mut self) -> Result<()> {
        self.wire.outgoing.encoding = self.session.client_encoding();
        let (notices, _memory) = self.session.take_notices();
        for notice in notices {
            self.wire.outgoing.notice(&notice);
            self.wire.outgoing.flush_if_full().await?;
        }
        Ok(())
    }

    async fn ready(&mut self) -> Result<()> {
        self.session.await_rollback().await;
        self.send_notices().await?;
        self.session.show_idle();
        self.idle_timeout = self.session.idle_timeout();
        for (name, value) in self.session.reported_settings() {
            if self.reported.get(name).is_none_or(|reported| reported != value) {
                self.reported.insert(name, value.to_owned());
                self.wire.outgoing.parameter_status(name, value);
            }
        }
        self.wire.outgoing.set_answering(false);
        self.wire.outgoing.send(ReadyForQuery::new(match self.session.status() {
            Status::Idle => TransactionStatus::Idle,
            Status::InTransaction => TransactionStatus::Transaction,
            Status::Failed => TransactionStatus::Error,
        }));
        self.wire.outgoing.flush().await?;
        if self.session.status() == Status::Idle {
            self.lease.note_locks(self.session.advisory_lock_holder());
            self.lease.become_idle();
        } else {
            self.lease.note_dependence(self.session.dependence_on_leader());
        }
        Ok(())
    }
}

/// A statement's future takes tens of kilobytes. Taken by value, it would be copied twice for each message.
async fn despite_bugs(work: Pin<&mut impl Future<Output = Result<()>>>) -> Result<()> {
    let outcome = AssertUnwindSafe(work).catch_unwind().await;
    outcome.unwrap_or_else(|_| Err(SqlError::internal("the statement met a bug in Ledgerline")))
}

/// The count at the end of a command tag, or zero.
fn rows_in(tag: &str) -> u64 {
    tag.rsplit(' ').next().and_then(|count| count.parse().ok()).unwrap_or(0)
}

fn no_such_portal(name: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_CURSOR_NAME, format!("portal \"{name}\" does not exist"))
}
