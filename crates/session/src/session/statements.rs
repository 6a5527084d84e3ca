//! What each kind of statement does, once it is bound.

use std::sync::Arc;

use dispatch::{
    Delivery, Dispatch, Field, Fields, Finished, QueryOrigin, QueryRecord, ReadView, Rows, SequenceUser, Spool, fields,
};
use model::catalog::{CatalogChange, Distribution, Relation, Table};
use model::{QueryId, Result, Rule, Rules, SqlError, SqlState, Type};
use monitor::{CopyKind, TransactionStatus as Status};
use plan::RowOrder;
use plan::logical::Query;
use plan::{CopyOptions, CopyOrigin, RejectPolicy};
use sql::{Discard, Fetch, Isolation, Statement, Target, TransactionMode, Write, WriteVerb};

use super::foreign_keys::{Agenda, transition_storages};
use super::row_locks::Locking;
use super::{Cursor, ENTRY_BYTES, Session, TempSchema, explain};
use crate::copy_in::{CopySource, Input, Load};
use crate::settings::{self, Settings};
use crate::system_views::pg_settings::Assignments;
use crate::transaction::Savepoint;
use crate::written::Written;

pub enum Outcome {
    /// The statement returns no rows. This is its command tag.
    Done(String),
    Rows(Rows, Tag),
    CopyOut(Rows, CopyOptions),
}

/// The command tag that follows a result's rows.
#[derive(Clone, Copy)]
pub enum Tag {
    Plain(&'static str),
    /// Followed by the number of rows.
    Counted(&'static str),
}

impl Tag {
    pub fn spell(self, rows: u64) -> String {
        match self {
            Tag::Plain(tag) => tag.to_owned(),
            // The zero is where PostgreSQL once put an oid.
            Tag::Counted("INSERT") => format!("INSERT 0 {rows}"),
            Tag::Counted(tag) => format!("{tag} {rows}"),
        }
    }
}

pub(super) fn verb_name(verb: &WriteVerb) -> &'static str {
    match verb {
        WriteVerb::Insert => "INSERT",
        WriteVerb::Update => "UPDATE",
        WriteVerb::Delete => "DELETE",
        WriteVerb::Merge => "MERGE",
        WriteVerb::Select | WriteVerb::CreateTableAs => "SELECT",
        WriteVerb::Refresh => "REFRESH MATERIALIZED VIEW",
        WriteVerb::CopyIn(_) | WriteVerb::CopyOut => "COPY",
    }
}

fn done(tag: &str) -> Result<Outcome> {
    Ok(Outcome::Done(tag.to_owned()))
}

fn text_fields(names: &[&str]) -> Fields {
    names
        .iter()
        .map(|&name| Field { name: name.to_owned(), ty: Type::Text, origin: None, row_type: None, modifier: None })
        .collect()
}

impl Session {
    /// The columns that a statement returns, if it returns rows.
    pub(super) fn fields_of(&self, statement: &Statement) -> Option<Fields> {
        match statement {
            Statement::Query(query) | Statement::Write(Write { query, returning: true, .. }) => Some(fields(query)),
            Statement::Explain { style, .. } => Some(explain::fields(*style)),
            Statement::Show(Some(name)) => Some(text_fields(&[Settings::proper_name(name)])),
            Statement::Show(None) => Some(text_fields(&["name", "setting"])),
            Statement::Fetch(Fetch { cursor, skip: false, .. }) => self.cursor_fields(cursor),
            Statement::Call(call) => super::routines::output_fields(&call.callee),
            Statement::Execute { name, .. } => self.prepared.get(name)?.fields.clone(),
            _ => None,
        }
    }

    pub(super) fn dispatch(&mut self, mut query: Query, mut view: ReadView) -> Dispatch {
        dispatch::follow_moved_tables(&mut query, &view.catalog);
        // A statement that is a transaction by itself is mirrored by its commit, and would gain only a moment.
        let is_alone = !self.is_in_block() && !self.script_has_several && view.work.statements.is_empty();
        view.is_mirrored = !is_alone && self.settings.mirrors_statements();
        let mut disabled = self.settings.disabled_rules();
        if self.transaction.as_ref().is_some_and(|it| it.isolation == Isolation::RepeatableRead || it.has_unlocked_rows)
        {
            // A patch from an old snapshot, or without the table's lock, would conflict with a change to any row of its file.
            disabled.insert(Rule::ColumnPatches);
        }
        let mut context = expr::Context { rules: Rules::without(disabled), ..self.context_at(&view) };
        context.tid_aliases.take_if(|_| !super::tids::reads_tids(&query));
        let record = self.record_query(view.leader.next_query_id());
        self.update_own_sequences();
        Dispatch {
            dispatcher: self.warehouse.dispatcher.clone(),
            view,
            query,
            context,
            options: self.settings.planner_options(),
            tuning: self.settings.tuning(),
            terms: self.service_terms(),
            is_measured: self.settings.is_on("ledgerline.measured_work"),
            resumption: self.settings.resumption(),
            sequence_user: SequenceUser {
                role: self.current_role(),
                is_read_only: self.is_read_only(),
                current_values: self.current_values.clone(),
                own: self.own_sequences.clone(),
                copy_values: Arc::default(),
            },
            force_mirrors: self.settings.forces_mirrors(),
            memory: self.memory.clone(),
            record,
            _query_memory: self.bound_memory.take(),
        }
    }

    /// Makes the record of a new query, and notes that it is this session's latest.
    fn record_query(&mut self, id: QueryId) -> Arc<QueryRecord> {
        let mut activity = self.handle.activity();
        activity.query = Some(id);
        let origin = QueryOrigin {
            pid: self.handle.pid,
            role: self.handle.role,
            group: Some(self.service_terms().tenant.group),
            user: self.settings.login().user_name().to_owned(),
            application_name: activity.application_name.clone(),
            text: activity.text.clone(),
        };
        let record = QueryRecord::new(id, origin, self.routines.scope.has_owners_rights);
        if let Some(recording) = &mut self.recording {
            recording.add_query(Some(record.clone()));
        }
        record
    }

    pub(super) async fn run_on_tables(
        &mut self,
        statement: Statement,
        view: ReadView,
        client: &mut impl CopySource,
    ) -> Result<Outcome> {
        match statement {
            Statement::Query(query) => self.select(query, view, false).await,
            Statement::CopyOut { query, options } => {
                self.handle().activity().begin_copy(CopyKind::ToClient, None);
                Ok(Outcome::CopyOut(self.start_query(query, view).await?, options))
            }
            Statement::CopyToFile { query, export } => {
                let rows = Box::pin(self.export_to_file(query, export, view)).await?;
                Ok(Outcome::Done(Tag::Counted("COPY").spell(rows)))
            }
            Statement::Write(write @ Write { verb: WriteVerb::CopyIn(_), .. }) => {
                let rows = self.load(write, view, Input::Whole, client).await?.rows;
                Ok(Outcome::Done(Tag::Counted("COPY").spell(rows)))
            }
            Statement::Write(write) => Ok(self.write(write, view).await?.0),
            Statement::Define { tag, changes } => {
                self.check_routine_bodies(&changes)?;
                self.confirm_keys_before(&changes).await?;
                let renamed = super::error_logs::renamed_tables(&changes);
                self.change_catalog(&view, changes)?;
                Box::pin(self.move_rejected_rows(renamed, client)).await?;
                done(tag)
            }
            Statement::SetConstraints { constraints, is_deferred } => {
                Box::pin(self.set_constraints(constraints.as_deref(), is_deferred)).await.and(done("SET CONSTRAINTS"))
            }
            Statement::Reshape(mut reshape) => {
                Box::pin(self.confirm_foreign_keys_before(&reshape, &view)).await?;
                self.change_catalog(&view, std::mem::take(&mut reshape.changes))?;
                drop(view);
                Box::pin(self.reshape(&reshape)).await.and(done(reshape.tag))
            }
            Statement::Reorganize(reorganize) => self.reorganize(*reorganize, view).await,
            Statement::CloneTable(clone) => Box::pin(self.clone_table(*clone, view)).await,
            Statement::Explain { statement, analyze, style } => self.explain(*statement, analyze, style, view).await,
            Statement::Analyze(tables) => {
                for table in tables {
                    self.warehouse.dispatcher.statistics.forget(&table);
                    self.warehouse.dispatcher.statistics.of(&table, &view).await;
                }
                done("ANALYZE")
            }
            Statement::Vacuum(tables) => {
                self.refuse_in_block("VACUUM")?;
                for table in tables {
                    view.leader.compact(&table, self.advisory.holder(), self.settings.timeout("lock_timeout")).await?;
                }
                done("VACUUM")
            }
            Statement::Cluster { tables, changes } => self.cluster(&tables, changes, view).await,
            Statement::Lock => self.require_block_or_script("LOCK TABLE").and(done("LOCK TABLE")),
            Statement::Declare { cursor, query, hold } => self.declare(cursor, query, hold, view).await,
            other => self.run_on_session(other).await,
        }
    }

    pub(super) async fn select(&mut self, mut query: Query, view: ReadView, is_on_demand: bool) -> Result<Outcome> {
        // Unlike a client, a routine reads its rows in a window's order: it takes the first, or returns them in turn.
        if self.routines.is_running() && query.root.row_order() == RowOrder::Windowed {
            query.root = query.root.take().keeping_order();
        }
        self.make_advisory_calls(&mut query.root, &view).await?;
        let rows = match is_on_demand {
            true => Box::pin(self.start_on_demand(query, view)).await?,
            false => self.start_query(query, view).await?,
        };
        Ok(Outcome::Rows(rows, Tag::Counted("SELECT")))
    }

    /// Sorting takes many transactions of its own, which must see the order and must not wait for this one's locks. So
    /// it comes after this one's commit, and in a transaction that does more it is left to the background.
    async fn cluster(&mut self, tables: &[Arc<Table>], changes: Vec<CatalogChange>, view: ReadView) -> Result<Outcome> {
        let is_in_block = self.is_in_block() || self.open_transaction().must_last;
        let is_alone = !is_in_block && !self.open_transaction().has_written();
        if !changes.is_empty() {
            self.change_catalog(&view, changes)?;
        }
        if is_alone {
            let leader = view.leader.clone();
            // Its snapshot would keep every replaced file on the disk.
            drop(view);
            self.commit().await?;
            for table in tables {
                leader.cluster(table, self.advisory.holder(), self.settings.timeout("lock_timeout")).await?;
            }
        }
        done("CLUSTER")
    }

    pub(super) fn change_catalog(&mut self, view: &ReadView, changes: Vec<CatalogChange>) -> Result<()> {
        self.audit_changes(&view.catalog, &changes)?;
        let memory = self.bound_memory.clone();
        self.open_transaction().change_catalog(view, changes, memory)?;
        self.update_sequences_of_running_queries();
        Ok(())
    }

    pub(super) async fn write(&mut self, write: Write, view: ReadView) -> Result<(Outcome, Finished)> {
        let outcome = self.try_to_write(write, view, &mut Locking::default()).await?;
        outcome.ok_or_else(|| SqlError::internal("a write that had locked its tables did not count"))
    }

    /// `None` if it was tentative, and must be bound and run again.
    pub(super) async fn try_to_write(
        &mut self,
        write: Write,
        view: ReadView,
        locking: &mut Locking,
    ) -> Result<Option<(Outcome, Finished)>> {
        let mut agenda = Agenda::default();
        let outcome = self.store(write, view, &mut agenda, locking).await?;
        Box::pin(self.enforce_foreign_keys(agenda)).await?;
        Ok(outcome)
    }

    /// Runs a write and checks its unique keys. What its foreign keys call for is added to `agenda`.
    pub(super) async fn store(
        &mut self,
        write: Write,
        mut view: ReadView,
        agenda: &mut Agenda,
        locking: &mut Locking,
    ) -> Result<Option<(Outcome, Finished)>> {
        let Write { verb, changes, query, returning, targets, .. } = write;
        let transitions = transition_storages(&query);
        self.change_catalog(&view, changes)?;
        let may_miss_conflicts = !view.is_fresh && targets.iter().any(|target| !target.conflict_keys.is_empty());
        if may_miss_conflicts || !view.is_fresh && locking.is_repeated() {
            view.later = Some(view.leader.snapshot().await?);
        }
        view.row_naming = self.row_naming(&targets, &view, locking);
        let tentative_at = locking.is_tentative().then(|| view.snapshot.clone());
        let before = targets.iter().any(|target| !target.orphans.is_empty()).then(|| view.clone());
        let may_see_keys = targets.iter().all(|target| view.may_read(self.current_role(), target.table.id));
        let mut dispatch = self.dispatch(query, view);
        // The rows must outlast a primary while their keys are checked.
        let is_checked = may_miss_conflicts || before.is_some() || targets.iter().any(Target::has_checks);
        dispatch.view.is_mirrored |= self.settings.mirrors_statements() && is_checked;
        let fields = fields(&dispatch.query);
        let (mut finished, drafts) = match dispatch.query.root.export().cloned() {
            Some(export) => {
                let (finished, drafts) = Box::pin(self.export_from_segments(dispatch, export)).await?;
                (finished, Some(drafts))
            }
            None if may_see_keys => (self.run_query(dispatch, &Delivery::Keep).await?, None),
            None => (self.run_query(dispatch, &Delivery::Keep).await.map_err(without_partition_key)?, None),
        };
        let tag = if let WriteVerb::Refresh = verb { Tag::Plain } else { Tag::Counted }(verb_name(&verb));
        let (outcome, count) = if returning {
            let count = finished.spool.rows_pushed();
            (Outcome::Rows(finished.take_rows(fields), tag), count)
        } else {
            let count = finished.take_row_count().await?;
            (Outcome::Done(tag.spell(count)), count)
        };
        let mut written = Written::default();
        written.add(&finished, count);
        if tentative_at.is_some() && !written.has_unnamed_rows {
            let add = |target| crate::row_naming::add_unchanged_rows(target, &mut written, &self.context);
            self.memory.guarded(|| targets.iter().try_for_each(add))?;
        }
        match tentative_at {
            Some(snapshot) if !Box::pin(self.lock_rows(&mut written, &snapshot, locking)).await? => return Ok(None),
            Some(_) => {}
            None => Box::pin(self.lock_new_keys(&mut written)).await?,
        }
        for target in &targets {
            let (inserted, deleted) = finished.rows_changed_in(&target.table.name.name);
            let copies = if target.table.distribution == Distribution::Replicated { target.table.segments } else { 1 };
            let changed = inserted.max(deleted) / u64::from(copies);
            self.open_transaction().record_write(&written, target.table.storages().collect(), changed);
            agenda.add(target, &written, changed);
            self.record_transitions(&transitions, &written, changed);
            if Box::pin(self.check_keys(target, &written, changed)).await? {
                finished.reports.iter_mut().for_each(|(_, report)| report.fired.insert(Rule::IncrementalKeyCheck));
            }
            if may_miss_conflicts {
                Box::pin(self.check_unseen_conflicts(target, &written)).await?;
            }
            if let Some(before) = &before {
                Box::pin(self.check_orphans(target, &written, before)).await?;
            }
        }
        if let Some(drafts) = drafts {
            Box::pin(self.publish(drafts)).await?;
        }
        Ok(Some((outcome, finished)))
    }

    /// Returns the number of rows.
    pub(super) async fn load(
        &mut self,
        write: Write,
        view: ReadView,
        input: Input,
        client: &mut impl CopySource,
    ) -> Result<Written> {
        let Write { verb: WriteVerb::CopyIn(copy), table, changes, query, targets, .. } = write else {
            return Err(SqlError::internal("only a COPY is a load"));
        };
        self.change_catalog(&view, changes)?;
        let transitions = transition_storages(&query);
        let row_naming = self.row_naming(&targets, &view, &Locking::default());
        let mut dispatch = self.dispatch(query, ReadView { row_naming, ..view });
        let gathered_bytes = self.settings.load_round_bytes() * u64::from(table.segments);
        let mut round_bytes = u64::MAX;
        if self.settings.mirrors_statements() {
            dispatch.view.is_mirrored = true;
            round_bytes = gathered_bytes;
        }
        let load = Load {
            dispatch: &dispatch,
            copy: &copy,
            session: self.handle(),
            round_bytes,
            gathered_bytes,
            partitions: 0.into(),
        };
        let mut written = if copy.origin == CopyOrigin::Client {
            self.handle().activity().begin_copy(CopyKind::FromClient, Some(table.id));
            load.read_client(client).await?
        } else {
            self.handle().activity().begin_copy(CopyKind::FromFiles, Some(table.id));
            load.read_files(input).await?
        };
        drop(dispatch);
        if let Some(policy) = &copy.rejects {
            self.settle_rejects(policy, &written)?;
        }
        Box::pin(self.lock_new_keys(&mut written)).await?;
        self.open_transaction().record_write(&written, table.storages().collect(), written.rows);
        self.record_transitions(&transitions, &written, written.rows);
        let mut agenda = Agenda::default();
        for target in &targets {
            Box::pin(self.check_keys(target, &written, written.rows)).await?;
            agenda.add(target, &written, written.rows);
        }
        Box::pin(self.enforce_foreign_keys(agenda)).await?;
        Ok(written)
    }

    /// Only here is it known how many rows all the segments together left out of a load.
    pub(super) fn settle_rejects(&mut self, policy: &RejectPolicy, load: &Written) -> Result<()> {
        let rejected = load.rejected;
        policy.limit.check(rejected, Some(load.rows)).map_err(|reached| reached.detail(load.reject_summary()))?;
        if rejected > 0 {
            let message = format!("found {rejected} data formatting errors, rejected related input data");
            self.notices.push(SqlError::new(SqlState::SUCCESSFUL_COMPLETION, message));
            if let Some(log) = &policy.log {
                self.open_transaction().record_write(load, vec![log.storage], rejected);
            }
        }
        Ok(())
    }

    async fn declare(&mut self, name: String, query: Query, hold: bool, view: ReadView) -> Result<Outcome> {
        self.check_cursor_name_is_free(&name)?;
        let assignments = Assignments::default();
        let rows = if hold {
            if self.is_in_block() {
                super::on_demand::refuse_effects(&query, "a cursor WITH HOLD in a transaction block")?;
            }
            // It will outlive its transaction, and with it the segments' record of that transaction's own writes.
            self.keep_rows(query, view).await?
        } else {
            self.require_block_or_script("DECLARE CURSOR")?;
            let sessions_own = std::mem::replace(&mut self.assignments, assignments.clone());
            let rows = self.start_on_demand(query, view).await;
            self.assignments = sessions_own;
            rows?
        };
        let _memory = self.memory.keep(ENTRY_BYTES)?;
        let held_since = hold.then_some(self.transactions_ended);
        let savepoints_before = self.savepoints_made;
        self.cursors
            .insert(name, Cursor { rows, held_since, savepoints_before, assignments, has_failed: false, _memory });
        done("DECLARE CURSOR")
    }

    /// The statements that need no snapshot. COMMIT is not among them, because it may not be interrupted.
    pub(super) async fn run_on_session(&mut self, statement: Statement) -> Result<Outcome> {
        let fields = self.fields_of(&statement).unwrap_or_default();
        match statement {
            Statement::Begin { tag, mode } => {
                if std::mem::replace(&mut self.open_transaction().is_explicit, true) {
                    let message = "there is already a transaction in progress";
                    self.notices.push(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
                }
                self.open_transaction().set_mode(mode).and(done(tag))
            }
            Statement::SetTransaction(mode) => self.open_transaction().set_mode(mode).and(done("SET")),
            Statement::ImportSnapshot(name) => self.import_snapshot(&name).await.and(done("SET")),
            Statement::Unlisten => done("UNLISTEN"),
            Statement::Rollback => {
                if self.status() == Status::Idle {
                    self.warn_no_transaction();
                }
                self.roll_back();
                done("ROLLBACK")
            }
            Statement::Savepoint(name) => self.savepoint(name),
            Statement::Release(name) => {
                let position = self.find_savepoint("RELEASE SAVEPOINT", &name)?;
                self.open_transaction().release(position);
                done("RELEASE")
            }
            Statement::RollbackTo(name) => {
                let position = self.find_savepoint("ROLLBACK TO SAVEPOINT", &name)?;
                self.roll_back_to(position);
                done("ROLLBACK")
            }
            Statement::Set { name, value, local } => self.set(&name, value.as_deref(), local).await.and(done("SET")),
            Statement::Reset(name) => self.set(&name, None, false).await.and(done("RESET")),
            Statement::ResetAll => {
                self.settings_to_change().reset_all();
                done("RESET")
            }
            Statement::Show(name) => {
                let rows = match name {
                    Some(name) => vec![vec![self.show(&name)?]],
                    None => self.settings.all().map(|(name, value)| vec![name.to_owned(), value.to_owned()]).collect(),
                };
                Ok(Outcome::Rows(Rows::of_text(fields, rows), Tag::Plain("SHOW")))
            }
            Statement::SetDefaultMode(TransactionMode { isolation, read_only }) => {
                let isolation = isolation.map(|level| ("default_transaction_isolation", level.name()));
                let read_only =
                    read_only.map(|is_on| ("default_transaction_read_only", if is_on { "on" } else { "off" }));
                for (name, value) in isolation.into_iter().chain(read_only) {
                    self.settings_to_change().set(name, Some(value), false)?;
                }
                done("SET")
            }
            // A prepared statement is planned anew each time that it runs.
            Statement::Discard(Discard::Plans) => done("DISCARD PLANS"),
            Statement::Discard(Discard::Sequences) => {
                self.current_values = Arc::default();
                done("DISCARD SEQUENCES")
            }
            Statement::Discard(Discard::Temp) => Box::pin(self.discard_temp()).await.and(done("DISCARD TEMP")),
            Statement::Discard(Discard::All) => {
                self.refuse_in_block("DISCARD ALL")?;
                self.settings.reset_all();
                self.settings.set_identity(self.settings.login().clone(), false);
                self.deallocate_all();
                self.close_all_cursors();
                self.advisory.unlock_all();
                *self.shown_tids.get_mut() = None;
                self.current_values = Arc::default();
                self.drop_temp_tables().await.and(done("DISCARD ALL"))
            }
            Statement::Fetch(fetch) => self.fetch_from_cursor(fetch).await,
            Statement::Close(Some(name)) => {
                if self.close_cursor(&name) {
                    done("CLOSE CURSOR")
                } else {
                    Err(no_such_cursor(&name))
                }
            }
            Statement::Close(None) => {
                self.close_all_cursors();
                done("CLOSE CURSOR ALL")
            }
            Statement::Prepare { name, statement, parameter_types } => {
                self.prepare_parsed(&name, Some(statement), &parameter_types).await.and(done("PREPARE"))
            }
            Statement::Deallocate(Some(name)) => {
                self.prepared(&name)?;
                self.deallocate(&name);
                done("DEALLOCATE")
            }
            Statement::Deallocate(None) => {
                self.deallocate_all();
                done("DEALLOCATE ALL")
            }
            _ => Err(SqlError::unsupported("this statement, in this place,")),
        }
    }

    /// Unlike DISCARD ALL, it is a part of the open transaction.
    async fn discard_temp(&mut self) -> Result<()> {
        loop {
            let catalog = self.open_transaction().view().await?.catalog;
            // A table takes the sequences that it owns with it.
            let temporary = catalog.relations().filter(|relation| relation.name().schema == self.temp_schema);
            let Some(relation) = temporary.min_by_key(|relation| relation.as_sequence().is_some()) else {
                return Ok(());
            };
            let kind = match relation {
                Relation::Sequence(_) => "SEQUENCE",
                Relation::View(_) => "VIEW",
                Relation::Table(table) if table.external.is_some() => "EXTERNAL TABLE",
                Relation::Table(_) | Relation::Partition(_) => "TABLE",
            };
            let name = expr::quote_identifier(&relation.name().name);
            let drop = sql::parse(&format!("DROP {kind} pg_temp.{name} CASCADE"))?;
            Box::pin(self.execute_unguarded(&drop[0], &[], &mut super::routines::NoClient)).await?;
        }
    }

    /// The protocol's unnamed statement is not among them.
    fn deallocate_all(&mut self) {
        self.prepared.retain(|name, _| name.is_empty());
    }

    async fn import_snapshot(&mut self, name: &str) -> Result<()> {
        self.open_transaction().check_may_import()?;
        let snapshot = self.leader.import_snapshot(name).await?;
        if self.temp_schema_state != TempSchema::Absent
            && !snapshot.catalog().within(self.database_id).has_schema(&self.temp_schema)
        {
            return Err(SqlError::unsupported(
                "importing a snapshot that is older than the session's temporary tables",
            ));
        }
        self.open_transaction().import(snapshot);
        Ok(())
    }

    pub(super) fn roll_back_to(&mut self, position: usize) {
        let savepoint = self.open_transaction().roll_back_to(position);
        let number = savepoint.number;
        self.settings = savepoint.settings.clone();
        self.cursors.retain(|_, cursor| cursor.savepoints_before < number);
        self.audited.retain(|change| change.savepoints_before < number);
        self.portals.retain(|_, portal| portal.start.savepoints_before < number);
        self.rolled_back_to = Some(self.rolled_back_to.map_or(number, |earlier| earlier.min(number)));
        self.advisory.roll_back_to(number);
        self.update_sequences_of_running_queries();
    }

    pub(super) fn savepoint(&mut self, name: String) -> Result<Outcome> {
        self.require_block("SAVEPOINT")?;
        self.push_savepoint(name)?;
        done("SAVEPOINT")
    }

    pub(super) fn push_savepoint(&mut self, name: String) -> Result<()> {
        let locks = self.open_transaction().locks();
        let work = self.open_transaction().work.clone();
        let _memory = self.memory.keep(ENTRY_BYTES + self.settings.bytes() + locks.held.bytes() + work.bytes())?;
        self.savepoints_made += 1;
        let number = self.savepoints_made;
        let settings = self.settings.clone();
        let transaction = self.open_transaction();
        let read_only = transaction.read_only;
        transaction.savepoints.push(Savepoint { name, number, work, locks, settings, read_only, _memory });
        Ok(())
    }

    async fn fetch_from_cursor(&mut self, Fetch { cursor, rows, skip }: Fetch) -> Result<Outcome> {
        self.adopt_portal(&cursor).await?;
        let Cursor { rows: source, assignments, has_failed, .. } =
            self.cursors.get_mut(&cursor).ok_or_else(|| no_such_cursor(&cursor))?;
        if *has_failed {
            let message = format!("portal \"{cursor}\" cannot be run");
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                .detail("An earlier FETCH failed, and may have lost some of its rows."));
        }
        self.fetching = Some(cursor);
        let wanted = rows.unwrap_or(u64::MAX);
        let mut count = 0;
        let mut spool = Spool::new(self.memory.clone());
        while count < wanted
            && let Some(batch) = source.next((wanted - count) as usize).await?
        {
            count += batch.rows() as u64;
            if !skip {
                spool.push(batch)?;
            }
        }
        let assigned = std::mem::take(&mut *assignments.lock());
        self.assignments.lock().extend(assigned);
        Ok(match skip {
            true => Outcome::Done(Tag::Counted("MOVE").spell(count)),
            false => Outcome::Rows(Rows::finished(source.fields.clone(), spool), Tag::Counted("FETCH")),
        })
    }

    pub(super) async fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        match name {
            "transaction_isolation" | "transaction_read_only" => return self.set_transaction_mode(name, value),
            "role" | "session_authorization" => return self.set_identity(name, value, local).await,
            super::history::AS_OF if let Some(text) = value => Box::pin(self.check_as_of(text)).await?,
            _ if settings::is_for_superusers(name) => {
                let view = self.open_transaction().view().await?;
                settings::check_allowed(name, view.catalog.roles().is_superuser(self.current_role()))?;
            }
            _ => {}
        }
        self.settings_to_change().set(name, value, local)
    }

    async fn set_identity(&mut self, setting: &str, name: Option<&str>, local: bool) -> Result<()> {
        if self.routines.scope.has_owners_rights {
            return Err(SqlError::denied(format!(
                "cannot set parameter \"{setting}\" within security-definer function"
            )));
        }
        let view = self.open_transaction().view().await?;
        let identity = match setting {
            "role" => {
                let login = self.settings.login();
                let at_login = login.show("role").filter(|_| login.session_role() == self.session_role());
                self.settings.identity().with_role(name.or(at_login), view.catalog.roles())?
            }
            _ => self.settings.login().with_session_user(name, view.catalog.roles())?,
        };
        self.settings_to_change().set_identity(identity, local);
        Ok(())
    }

    fn set_transaction_mode(&mut self, name: &str, value: Option<&str>) -> Result<()> {
        // These take the same values as their defaults do.
        let mut scratch = self.settings.clone();
        let default_name = format!("default_{name}");
        scratch.set(&default_name, value, false)?;
        let mode = match scratch.text(&default_name) {
            switch @ ("on" | "off") => TransactionMode { isolation: None, read_only: Some(switch == "on") },
            level => TransactionMode { isolation: Some(Isolation::named(level)), read_only: None },
        };
        // PostgreSQL 15 lets RESET skip the checks, by a mistake. Later versions refuse it, with this SQLSTATE.
        self.open_transaction().set_mode(mode).map_err(|error| match value {
            Some(_) => error,
            None => SqlError::unsupported(format!("resetting {name} after a query or a savepoint")),
        })
    }

    pub(super) fn show(&self, name: &str) -> Result<String> {
        let value = match (name, &self.transaction) {
            ("transaction_isolation", Some(transaction)) => transaction.isolation.name(),
            ("transaction_read_only", _) if self.is_read_only() => "on",
            ("transaction_read_only", _) => "off",
            _ => self.settings.get(name)?,
        };
        Ok(value.to_owned())
    }

    pub(super) fn settings_to_change(&mut self) -> &mut Settings {
        if let Some(transaction) = &mut self.transaction {
            transaction.settings_before.get_or_insert_with(|| self.settings.clone());
        }
        &mut self.settings
    }

    fn find_savepoint(&mut self, verb: &str, name: &str) -> Result<usize> {
        self.require_block(verb)?;
        let position = self.open_transaction().savepoints.iter().rposition(|savepoint| savepoint.name == name);
        position.ok_or_else(|| {
            SqlError::new(SqlState::INVALID_SAVEPOINT_SPECIFICATION, format!("savepoint \"{name}\" does not exist"))
        })
    }

    /// A routine counts as a transaction block.
    pub(super) fn is_in_block(&self) -> bool {
        self.status() != Status::Idle || self.routines.is_running()
    }

    fn require_block(&self, verb: &str) -> Result<()> {
        let message = format!("{verb} can only be used in transaction blocks");
        if self.is_in_block() { Ok(()) } else { Err(SqlError::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, message)) }
    }

    /// For what lasts until the transaction ends. A query string of several statements is a transaction too.
    fn require_block_or_script(&mut self, verb: &str) -> Result<()> {
        if !self.script_has_several {
            return self.require_block(verb);
        }
        self.open_transaction().must_last = true;
        Ok(())
    }

    /// For a statement that runs transactions of its own. They would wait for ever for a lock that this one holds,
    /// as it can without BEGIN if a write came earlier in the query string.
    fn refuse_in_block(&mut self, verb: &str) -> Result<()> {
        let message = format!("{verb} cannot run inside a transaction block");
        let is_in_block = self.is_in_block() || self.open_transaction().must_last;
        if !is_in_block && !self.open_transaction().has_locked_or_written() {
            Ok(())
        } else {
            Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message))
        }
    }
}

/// The segments quote the key of a row that fits no partition, and they know nothing of rights.
fn without_partition_key(error: SqlError) -> SqlError {
    let quotes_key = error.state == SqlState::CHECK_VIOLATION && error.message.starts_with("no partition of relation");
    if quotes_key {
        SqlError::new(error.state, &error.message).about(error.subject.clone().unwrap_or_default())
    } else {
        error
    }
}

fn no_such_cursor(name: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_CURSOR_NAME, format!("cursor \"{name}\" does not exist"))
}
