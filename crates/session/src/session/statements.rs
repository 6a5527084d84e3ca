//! What each statement that reads or changes tables does, once it is bound.

use std::sync::Arc;

use dispatch::{Dispatch, Field, Fields, Finished, QueryOrigin, QueryRecord, ReadView, SequenceUser, fields};
use model::catalog::{CatalogChange, Distribution};
use model::{QueryId, Result, Rule, Rules, SqlError, SqlState, Type};
use monitor::CopyKind;
use plan::CopyOrigin;
use plan::RowOrder;
use plan::logical::Query;
use sql::{Fetch, Isolation, Statement, Target, Write, WriteVerb};

use super::attempts::Counted;
use super::foreign_keys::{Agenda, transition_storages};
use super::row_locks::Locking;
use super::{Session, explain};
use crate::copy_in::{CopySource, Input, Load};
use crate::outcome::{Outcome, Tag};
use crate::settings::Settings;
use crate::written::Written;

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

pub(super) fn done(tag: &str) -> Result<Outcome> {
    Ok(Outcome::Done(tag.to_owned()))
}

fn text_fields(names: &[&str]) -> Fields {
    names
        .iter()
        .map(|&name| Field {
            name: name.to_owned(),
            ty: Type::Text,
            origin: None,
            row_type: None,
            modifier: None,
            collation: sql::Collation::Default,
        })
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
            Statement::Fetch(Fetch { cursor, skip: false, .. }) => self.cursors.fields_of(cursor),
            Statement::Call(call) => super::routines::output_fields(&call.callee),
            Statement::Execute { name, .. } => self.prepared.find(name)?.fields.clone(),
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
        context.enums = context.enums.and_then(|all| super::enums::read_by(&query, &all));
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
            slot_timeout: self.slot_timeout(),
            is_measured: self.settings.is_on("ledgerline.measured_work"),
            resumption: self.settings.resumption(),
            reuse: self.settings.reuse(),
            kept_plans: self.feeding_with.clone(),
            sequence_user: SequenceUser {
                role: self.current_role(),
                is_read_only: self.is_read_only(),
                current_values: self.current_values.clone(),
                own: self.own_sequences.clone(),
                copy_values: Arc::default(),
            },
            force_mirrors: self.settings.forces_mirrors(),
            is_read_on_demand: false,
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
        let logged_text = self.logged_text(&origin.text);
        let record = QueryRecord::new(id, origin, logged_text, self.routines.scope.has_owners_rights);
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
            Statement::Subscription(statement) => Box::pin(self.define_subscription(*statement, view)).await,
            Statement::Explain { statement, analyze, style } => self.explain(*statement, analyze, style, view).await,
            Statement::Analyze(tables) => {
                for table in tables {
                    self.warehouse.dispatcher.statistics.forget(&table);
                    self.warehouse.dispatcher.statistics.of(&table, &view).await;
                }
                done("ANALYZE")
            }
            Statement::Vacuum(tables) => self.vacuum(&tables, view).await,
            Statement::Cluster { tables, changes } => self.cluster(tables, changes, &view),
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
        let mut agenda = Agenda::new(&view);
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
        let Write { verb, changes, query, returning, has_writes_in_with, targets, .. } = write;
        let transitions = transition_storages(&query);
        self.change_catalog(&view, changes)?;
        let may_miss_conflicts = !view.is_fresh && targets.iter().any(|target| !target.conflict_keys.is_empty());
        if may_miss_conflicts || !view.is_fresh && locking.is_repeated() {
            view.later = Some(view.leader.snapshot().await?);
        }
        view.row_naming = self.row_naming(&targets, &view, locking);
        let before = targets.iter().any(|target| !target.orphans.is_empty()).then(|| view.clone());
        let may_see_keys = targets.iter().all(|target| view.may_read(self.current_role(), target.table.id));
        let read_at = view.snapshot.commit();
        let mut dispatch = self.dispatch(query, view);
        // The rows must outlast a primary while their keys are checked.
        let is_checked = may_miss_conflicts || before.is_some() || targets.iter().any(Target::has_checks);
        dispatch.view.is_mirrored |= self.settings.mirrors_statements() && is_checked;
        let fields = fields(&dispatch.query);
        let attempt = Box::pin(self.attempt_write(dispatch, &targets, returning, has_writes_in_with, locking)).await;
        let attempt = if may_see_keys { attempt } else { attempt.map_err(without_partition_key) };
        let Some(Counted { mut finished, written, drafts }) = attempt? else { return Ok(None) };
        self.record_external_rejects(&finished);
        let tag = if let WriteVerb::Refresh = verb { Tag::Plain } else { Tag::Counted }(verb_name(&verb));
        let outcome = match returning {
            true => Outcome::Rows(finished.take_rows(fields), tag),
            false => Outcome::Done(tag.spell(written.rows)),
        };
        for target in &targets {
            let (inserted, deleted) = finished.rows_changed_in(&target.table.name.name);
            let is_replicated = target.table.distribution == Distribution::Replicated;
            let in_one_copy = |rows: u64, copies: u16| if is_replicated { rows / u64::from(copies) } else { rows };
            let changed =
                in_one_copy(inserted, target.table.written_segments()).max(in_one_copy(deleted, target.table.segments));
            self.open_transaction().record_write(&written, target.table.storages().collect(), changed);
            agenda.add(target, &written, changed);
            self.record_transitions(&transitions, &written, changed);
            if Box::pin(self.check_keys(target, &written, changed, read_at)).await? {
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
        let mut agenda = Agenda::new(&view);
        let row_naming = self.row_naming(&targets, &view, &Locking::default());
        let read_at = view.snapshot.commit();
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
            turns: &self.warehouse.long_row_turns,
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
            super::rejects::check_limit(policy, &written)?;
            self.record_rejects(policy, &written);
        }
        Box::pin(self.lock_new_keys(&mut written)).await?;
        self.open_transaction().record_write(&written, table.storages().collect(), written.rows);
        self.record_transitions(&transitions, &written, written.rows);
        for target in &targets {
            Box::pin(self.check_keys(target, &written, written.rows, read_at)).await?;
            agenda.add(target, &written, written.rows);
        }
        Box::pin(self.enforce_foreign_keys(agenda)).await?;
        Ok(written)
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
