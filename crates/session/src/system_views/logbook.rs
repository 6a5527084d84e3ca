//! The history of statements and the audit, newest first.

use std::collections::{HashMap, HashSet};

use memory::Account;
use model::{Result, RoleId, SqlState, Type};
use monitor::logbook::{Action, Actor, Book, Entry, Event, Execution, Logbook, Outcome};
use system::{Module, array, relation};

use super::{Live, Watcher, milliseconds, timestamp};

pub(crate) const MODULE: Module<Live> = Module {
    relations: &[
        relation!(pg_catalog.gp_query_history(12420), |live| try for (end, actor, it) in live.watcher.executions(&live.memory).await? => {
            query_start: TimestampTz = end - it.elapsed.as_micros() as i64,
            query_end: TimestampTz = *end,
            pid: Int4 = actor.pid,
            usename: Name = actor.role.as_ref().map(|(_, name)| name),
            datname: Name = &actor.database,
            application_name: Text = &actor.application_name,
            client_addr: Text = actor.client.as_ref().map(|(address, _)| address),
            state: Text = match it.error {
                None => "finished",
                Some(SqlState::QUERY_CANCELED) => "cancelled",
                Some(SqlState::TRANSACTION_RESOLUTION_UNKNOWN) => "unknown",
                Some(_) => "failed",
            },
            sqlstate: Text = it.error.as_ref().map(SqlState::as_str),
            calls: Int4 = it.calls,
            rows: Int8 = it.rows,
            elapsed_ms: Float8 = milliseconds(it.elapsed),
            query_id: Int8 = it.query.as_ref().map(|query| query.id),
            attempt: Int4 = it.query.as_ref().map(|query| query.attempts),
            queued_ms: Float8 = it.query.as_ref().map(|query| milliseconds(query.queued)),
            spill_bytes: Int8 = it.query.as_ref().filter(|query| !query.hides_counts).map(|query| query.spilled_bytes),
            queryid: Int8 = it.fingerprint as i64,
            query: Text = &*it.text,
            plan: Text = it.query.as_ref().filter(|query| !query.hides_counts).map(|query| &query.plan),
        }),
        relation!(pg_catalog.gp_audit_log(12421), |live| try for (time, actor, it) in live.watcher.actions(&live.memory).await? => {
            time: TimestampTz = *time,
            event: Text = it.kind.name(),
            outcome: Text = match it.outcome {
                Outcome::Succeeded => "succeeded",
                Outcome::OfCommit { .. } | Outcome::Failed(SqlState::TRANSACTION_RESOLUTION_UNKNOWN) => "unknown",
                Outcome::Failed(_) => "failed",
            },
            sqlstate: Text = if let Outcome::Failed(state) = &it.outcome { Some(state.as_str()) } else { None },
            pid: Int4 = actor.pid,
            usename: Name = actor.role.as_ref().map(|(_, name)| name),
            acting_role: Name = it.acting_role.as_ref(),
            datname: Name = actor.pid.map(|_| &actor.database),
            application_name: Text = actor.pid.map(|_| &actor.application_name),
            client_addr: Text = actor.client.as_ref().map(|(address, _)| address),
            command: Text = it.command.as_ref(),
            objects: TEXT_ARRAY = array(Type::TEXT_ARRAY, &it.objects),
            query: Text = it.text.as_deref(),
        }),
    ],
    functions: &[],
};

/// An entry's time, its actor, and what it says.
type Row<T> = Result<(i64, Actor, T)>;

impl Watcher {
    fn may_watch_all(&self) -> bool {
        self.view.catalog.roles().has_privileges_of(self.role, RoleId::READ_ALL_STATS)
    }

    /// Those that this role may see, with the marks that every reader needs.
    pub(super) async fn entries(
        &self,
        books: [Book; 2],
        memory: &Account,
    ) -> Result<impl Iterator<Item = Result<Entry>> + Send> {
        let sees_all = self.may_watch_all();
        let reserved = memory.require(Logbook::READER_BYTES)?;
        let is_shown = move |entry: &Entry| {
            let _held_by_the_scan = &reserved;
            sees_all
                || matches!(entry.event, Event::StatisticsReset)
                || entry.actor.role.as_ref().is_some_and(|(role, _)| self.may_watch(*role))
        };
        let entries = self.monitor.logbook.entries(books).await?;
        // A long run of entries that are left out makes no batch, and so must notice a cancel by itself.
        Ok(entries.map(|entry| memory::pause().and(entry)).filter(move |entry| entry.as_ref().map_or(true, &is_shown)))
    }

    async fn executions(&self, memory: &Account) -> Result<impl Iterator<Item = Row<Execution>> + Send> {
        let sees_all = self.may_watch_all();
        let mut ended = HashSet::new();
        let mut row = move |Entry { time, actor, event }| {
            let mut execution = match event {
                Event::Statement(execution) => execution,
                Event::Committing(key, execution) if !ended.remove(&key) => execution,
                Event::CommitEnded(key, _) => {
                    ended.insert(key);
                    return None;
                }
                _ => return None,
            };
            execution.query.iter_mut().for_each(|query| query.hides_counts &= !sees_all);
            Some((timestamp(time), actor, execution))
        };
        Ok(self.entries(Book::STATEMENTS, memory).await?.filter_map(move |entry| entry.map(&mut row).transpose()))
    }

    async fn actions(&self, memory: &Account) -> Result<impl Iterator<Item = Row<Action>> + Send> {
        // The commits whose ends have been read, but not yet all of their actions.
        let mut ends = HashMap::new();
        let mut row = move |Entry { time, actor, event }| match event {
            Event::CommitEnded(key, error) => {
                ends.insert(key, error.map_or(Outcome::Succeeded, Outcome::Failed));
                None
            }
            Event::Audit(mut action) => {
                if let Outcome::OfCommit { key, is_first } = action.outcome {
                    let end = if is_first { ends.remove(&key) } else { ends.get(&key).copied() };
                    action.outcome = end.unwrap_or(action.outcome);
                }
                Some((timestamp(time), actor, action))
            }
            Event::Statement(_) | Event::Committing(..) | Event::StatisticsReset => None,
        };
        Ok(self.entries(Book::AUDIT, memory).await?.filter_map(move |entry| entry.map(&mut row).transpose()))
    }
}
