//! Keeps a cursor, a portal or a loop from giving rows that PostgreSQL would compute otherwise by now.
//!
//! Its query runs ahead of its reader. PostgreSQL computes a row when it is fetched, by the settings of that moment.
//! A VOLATILE function in it then also sees what the transaction has written. So such a result carries its [`Basis`].
//!
//! Plain tables are watched one by one, and the role and settings by their values. A function that reads anything else is taken to
//! depend on all *system state*: the catalog, sequences, files and the session. Every statement counts as a change of that, unless
//! it is known to touch only plain tables.
//!
//! Invariant: no row is read once a part of the basis that bears on it has changed. The fetch fails with 0A000 instead.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use dispatch::{ReadView, Rows, Work};
use expr::Expr;
use expr::system::SystemMeaning::ReadsSetting;
use model::catalog::{Catalog, CatalogChange};
use model::{ObjectId, Result, RoleId, SqlError, StorageId, Type, Value};
use plan::logical::{Logical, Query};
use sql::{Bound, Repeats, SESSION_SETTINGS, Statement};

use super::Session;
use super::setting_calls::{
    DATE_STYLE, TIME_ZONE, has_part, is_routine_call, settings_in_use, settings_of, visit_with_bodies,
};
use crate::routine_scope::any_node;
use crate::settings::AS_OF;
use crate::system_views::pg_settings::CURRENT_SETTING;

#[derive(Default)]
pub(super) struct ComputedAhead {
    /// Whether the statement that is being bound has made a call that stands for those of all its rows.
    pub has_shared_call: bool,
    /// Those of the statement that was bound last.
    calls: Calls,
    unsettled: Vec<Weak<Basis>>,
    /// Set while a call is made for a statement that has yet to run.
    pub reads_of_call: Option<Reads>,
    /// How many of the session's statements and fetches may have changed system state.
    system_changes: u64,
}

impl ComputedAhead {
    pub fn note_statement(&mut self, statement: &Statement) {
        self.system_changes += u64::from(!keeps_system_state(statement));
    }

    /// A function that catches the error has learnt something of the catalog.
    pub fn note_failure_to_bind(&mut self) {
        if let Some(reads) = &mut self.reads_of_call {
            reads.tables.insert(sql::SYSTEM_STATE);
        }
    }
}

/// Whether it changes plain tables at most, but for the effects of its calls.
fn keeps_system_state(statement: &Statement) -> bool {
    use Statement::{
        Begin, Call, Close, Commit, CopyOut, Declare, Execute, Explain, Fetch, Release, RollbackTo, Savepoint, Show,
    };
    match statement {
        Statement::Write(write) => write.changes.is_empty() && write.table.external.is_none(),
        Explain { statement, analyze, .. } => !analyze || keeps_system_state(statement),
        Statement::Query(_) | CopyOut { .. } | Show(_) | Declare { .. } | Fetch(_) | Close(_) => true,
        // The statements that these run or undo count for themselves.
        Call(_) | Execute { .. } | Begin { .. } | Savepoint(_) | Release(_) | RollbackTo(_) | Commit => true,
        _ => false,
    }
}

fn has_effect(query: &Query) -> bool {
    let is_own_effect = |expr: &Expr| expr.moves_sequence() || expr.changes_state();
    let is_effect = |expr: &Expr| is_own_effect(expr) || expr.has_program() && has_part(expr, &is_own_effect);
    any_node(&query.root, &|node| node.exprs().into_iter().any(is_effect))
}

/// What some statements, and the functions that they call, have read.
#[derive(Default)]
pub(super) struct Reads {
    tables: BTreeSet<ObjectId>,
    /// Those that were read for a VOLATILE function.
    volatile: BTreeSet<(ObjectId, Repeats)>,
    /// Views and functions.
    definitions: BTreeSet<ObjectId>,
    /// Those on which their expressions depend without naming them.
    pub settings: BTreeSet<&'static str>,
}

impl Reads {
    pub fn add_call(&mut self, call: Reads, is_volatile: bool, repeats: Repeats) {
        let is_read_anew = |id: &&ObjectId| is_volatile || call.volatile.iter().any(|(table, _)| table == *id);
        self.volatile.extend(call.tables.iter().filter(is_read_anew).map(|id| (*id, repeats)));
        self.add(&Reads { volatile: BTreeSet::new(), ..call });
    }

    fn add(&mut self, other: &Reads) {
        self.tables.extend(&other.tables);
        self.volatile.extend(&other.volatile);
        self.definitions.extend(&other.definitions);
        self.settings.extend(&other.settings);
    }

    /// Watches the tables that are read for the VOLATILE calls of each kind, from the point of `work` on.
    fn watches(&self, catalog: &Catalog, work: &Work) -> Vec<Watch> {
        let watch = |repeats| {
            let ids = self.volatile.iter().filter(|(_, it)| *it == repeats).map(|(id, _)| *id);
            let tables = Vec::from_iter(ids.clone().filter_map(|id| catalog.root_table(id)));
            let reads_settings = ids.clone().any(|id| id == SESSION_SETTINGS);
            let reads_system = ids.count() > tables.len() + usize::from(reads_settings);
            let relations = tables.iter().flat_map(|table| catalog.descendants(table.id).into_iter().chain([table.id]));
            let storages = tables.iter().flat_map(|table| table.storages()).collect();
            if !reads_system && !reads_settings && tables.is_empty() {
                return None;
            }
            let objects = BTreeSet::from_iter(relations.chain(self.definitions.iter().copied()));
            let name_of = |id| catalog.get(id).map(|it| it.name()).or_else(|| catalog.routine(id).map(|it| &it.name));
            let has_policies = objects.iter().any(|id| catalog.row_security(*id).is_some_and(|it| it.is_enabled));
            Some(Watch {
                repeats,
                reads_system,
                reads_settings: reads_settings || has_policies,
                has_policies,
                names: objects.iter().filter_map(|id| name_of(*id)).map(|it| it.name.clone()).collect(),
                objects,
                earlier_rows: rows_changed_in(&storages, work),
                earlier_definitions: work.catalog.len(),
                storages,
            })
        };
        [Repeats::ForFirstRow, Repeats::ForEachRow].into_iter().filter_map(watch).collect()
    }
}

/// Tells whether a transaction has changed what some VOLATILE calls read.
struct Watch {
    repeats: Repeats,
    /// Whether they ask for the role or a setting.
    reads_settings: bool,
    /// Whether they read anything else but plain tables.
    reads_system: bool,
    /// A policy may go by the role, or by any setting.
    has_policies: bool,
    objects: BTreeSet<ObjectId>,
    /// Theirs, without the schema. Another object that takes one may now be found first.
    names: BTreeSet<String>,
    storages: BTreeSet<StorageId>,
    earlier_rows: u64,
    earlier_definitions: usize,
}

impl Watch {
    fn is_changed_by(&self, work: &Work) -> bool {
        let is_watched = |change: &CatalogChange| match change {
            CatalogChange::Create(new, _) => self.names.contains(&new.name().name),
            CatalogChange::CreateRoutine(new, _) => self.names.contains(&new.name.name),
            CatalogChange::Replace { old, new } => {
                self.objects.contains(&old.id()) || old.name() != new.name() && self.names.contains(&new.name().name)
            }
            CatalogChange::ReplaceRoutine { old, .. } => self.objects.contains(&old.id),
            CatalogChange::Drop(id) => self.objects.contains(id),
            CatalogChange::Repartition(change) => self.objects.contains(&change.table),
            CatalogChange::ReplaceAccess { object, old, new } => {
                self.objects.contains(object) && old.row_security != new.row_security
            }
            _ => false,
        };
        rows_changed_in(&self.storages, work) != self.earlier_rows
            || work.catalog.iter().skip(self.earlier_definitions).any(|it| self.reads_system || is_watched(it))
    }
}

fn rows_changed_in(storages: &BTreeSet<StorageId>, work: &Work) -> u64 {
    let changed = work.changed_rows.iter().filter(|(written, _)| written.iter().any(|it| storages.contains(it)));
    changed.map(|(_, rows)| rows).sum()
}

/// What a statement's functions depend on, as far as its plan does not show it.
#[derive(Default)]
struct Calls {
    has_shared: bool,
    may_read_settings: bool,
    has_effect: bool,
    watches: Vec<Watch>,
}

/// The last fetch on which a change bears.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    FirstRow,
    LastRow,
    /// It decides which rows there are, so even the fetch that finds none might have found one.
    End,
}

pub(super) struct Basis {
    settings: BTreeMap<String, (Option<String>, Reach)>,
    /// All of the users' own, if it cannot be told which of them are read.
    own_settings: Option<BTreeMap<String, String>>,
    watches: Vec<(Watch, Reach)>,
    /// As they were at its start, if a watch reads them.
    built_in_settings: Option<BuiltInSettings>,
    /// Whether its own query changes system state, as it may at any fetch.
    has_effect: bool,
    /// The session's count of such changes, were there none but its own.
    system_changes: AtomicU64,
    /// What had changed when its transaction ended. PostgreSQL computes all the remaining rows then.
    settled: OnceLock<Option<Change>>,
}

/// The current role, the session's role, and the settings that are not the users' own.
type BuiltInSettings = (RoleId, RoleId, BTreeMap<String, String>);

/// With the refusal for the fetches that it reaches.
type Change = (Reach, SqlError);

/// Whether PostgreSQL computes all of a plan for its first row. It puts off a volatile call until after a sort.
fn is_computed_at_once(plan: &Logical) -> bool {
    fn has_volatile_list(plan: &Logical) -> bool {
        let Logical::Project { input, exprs } = plan else { return false };
        exprs.iter().any(|(_, expr)| expr.stays_in_its_list()) || has_volatile_list(input)
    }
    fn is_sorted(plan: &Logical) -> bool {
        match plan {
            Logical::Sort { input, keys, .. } => !keys.is_empty() && !has_volatile_list(input),
            Logical::Project { input, .. } | Logical::Limit { input, .. } => {
                !has_volatile_list(plan) && is_sorted(input)
            }
            _ => false,
        }
    }
    matches!(plan, Logical::Aggregate { .. } | Logical::GroupingSets { .. }) || is_sorted(plan)
}

fn visit_with_reach(plan: &Logical, mut reach: Reach, visit: &mut dyn FnMut(&Expr, Reach)) {
    if is_computed_at_once(plan) {
        reach = Reach::FirstRow;
    } else if reach == Reach::LastRow && matches!(plan, Logical::Filter { .. }) {
        reach = Reach::End;
    }
    plan.exprs().into_iter().for_each(|expr| visit_with_bodies(expr, &mut |part| visit(part, reach)));
    plan.inputs().into_iter().for_each(|input| visit_with_reach(input, reach, visit));
}

fn refusal(what: &str) -> SqlError {
    SqlError::unsupported(format!("fetching rows after a change of {what},"))
        .detail("The rows of a cursor, a portal or a loop are computed before they are fetched.")
        .hint("Make the change before the query begins, or compute the value in a statement of its own.")
}

fn missed_write() -> SqlError {
    SqlError::unsupported("fetching rows after a change to what their VOLATILE function reads")
        .detail("The rows of a cursor, a portal or a loop are computed before they are fetched.")
        .hint("Call the function after the fetch, or declare it STABLE if it need not see the change.")
}

impl Session {
    /// Follows the binding of each statement, once its calls have been made.
    /// `reads` are those of the calls.
    pub(super) fn note_calls(&mut self, bound: &Bound, mut reads: Reads, view: &ReadView) -> Result<()> {
        let work = self.open_transaction().work.clone();
        // A portal's plan reads the tables as they were at its Bind.
        if matches!(bound.statement, Statement::Query(_)) && !Arc::ptr_eq(&view.work, &work) {
            let in_plan = Reads { volatile: bound.read_by_volatile.iter().copied().collect(), ..Reads::default() };
            if in_plan.watches(&view.catalog, &view.work).iter().any(|watch| watch.is_changed_by(&work)) {
                return Err(missed_write());
            }
        }
        reads.volatile.extend(bound.read_by_volatile.iter().chain(&bound.read_by_made_calls));
        reads.definitions.extend(&bound.relied_on);
        if let Some(of_call) = &mut self.computed_ahead.reads_of_call {
            of_call.add(&reads);
            of_call.tables.extend(&bound.tables_read);
            of_call.settings.extend((!bound.tables_read.is_empty()).then_some(AS_OF));
            of_call.tables.extend(bound.statement.query().into_iter().flat_map(|it| sql::state_read_in(&it.root)));
            of_call.settings.extend(bound.statement.query().into_iter().flat_map(settings_in_use));
        }
        let has_effect = bound.statement.query().is_some_and(has_effect);
        self.computed_ahead.system_changes += u64::from(has_effect || bound.names_effect);
        self.computed_ahead.note_statement(&bound.statement);
        if self.routines.scope.stands_for_many {
            return Ok(());
        }
        let may_read_settings = (bound.called_names.iter().flat_map(|name| view.catalog.routines_named(name)))
            .any(|routine| routine.body.to_lowercase().contains(CURRENT_SETTING));
        let has_shared = std::mem::take(&mut self.computed_ahead.has_shared_call);
        self.computed_ahead.calls =
            Calls { has_shared, may_read_settings, has_effect, watches: reads.watches(&view.catalog, &work) };
        Ok(())
    }

    /// That of the query which has just been bound, unless nothing that can change bears on it.
    pub(super) fn basis_of(&mut self, query: &Query) -> Option<dispatch::Basis> {
        let Calls { has_shared, may_read_settings, has_effect, watches } =
            std::mem::take(&mut self.computed_ahead.calls);
        let farthest = if query.root.has_at_most_one_row() { Reach::FirstRow } else { Reach::End };
        let mut settings = BTreeMap::new();
        let mut note = |name: &str, reach: Reach| {
            let (_, known) = settings.entry(name.to_owned()).or_insert_with(|| (self.show(name).ok(), Reach::FirstRow));
            *known = reach.min(farthest).max(*known);
        };
        if has_shared {
            [TIME_ZONE, DATE_STYLE].into_iter().for_each(|name| note(name, Reach::LastRow));
        }
        let mut reads_any = has_shared && may_read_settings;
        visit_with_reach(&query.root, Reach::LastRow, &mut |part, reach| match part {
            Expr::SystemFunctionCall { function, args, .. } if function.meaning == Some(ReadsSetting) => {
                match args.first() {
                    Some(Expr::Literal(Value::Text(name), _)) => note(&name.to_lowercase(), reach),
                    _ => reads_any = true,
                }
            }
            // PostgreSQL reads a literal once, with its statement.
            Expr::Cast { input, .. } if matches!(**input, Expr::Literal(_, Type::Unknown)) => {}
            _ => {
                reads_any |= may_read_settings && is_routine_call(part);
                settings_of(part).iter().for_each(|name| note(name, reach));
            }
        });
        let has_union = || any_node(&query.root, &|node| matches!(node, Logical::UnionAll { .. }));
        let with_reach = |watch: Watch| match watch.repeats {
            Repeats::ForFirstRow if !has_union() => (watch, Reach::FirstRow),
            _ => (watch, farthest),
        };
        let watches = Vec::from_iter(watches.into_iter().map(with_reach));
        for (_, reach) in watches.iter().filter(|(watch, _)| !watch.names.is_empty()) {
            note("search_path", *reach);
        }
        if settings.is_empty() && !reads_any && watches.is_empty() && !has_effect {
            return None;
        }
        reads_any |= watches.iter().any(|(watch, _)| watch.has_policies);
        let own_settings = reads_any.then(|| self.settings.users_own());
        let built_in_settings = watches.iter().any(|(watch, _)| watch.reads_settings).then(|| self.built_in_settings());
        let system_changes = AtomicU64::new(self.computed_ahead.system_changes);
        let basis = Arc::new(Basis {
            settings,
            own_settings,
            watches,
            built_in_settings,
            has_effect,
            system_changes,
            settled: OnceLock::new(),
        });
        self.computed_ahead.unsettled.retain(|basis| basis.strong_count() > 0);
        self.computed_ahead.unsettled.push(Arc::downgrade(&basis));
        Some(basis)
    }

    /// Comes before each fetch.
    pub(super) async fn check_basis(&mut self, rows: &mut Rows) -> Result<()> {
        let change = self.change_for(rows.reading.clone());
        refuse_if_affected(rows, change).await
    }

    /// The same for the cursor of this name, if there is one.
    pub(super) async fn check_basis_of_cursor(&mut self, name: &str) -> Result<()> {
        let Ok(cursor) = self.cursors.cursor(name) else { return Ok(()) };
        let reading = cursor.rows.reading.clone();
        let change = self.change_for(reading);
        refuse_if_affected(&mut self.cursors.cursor(name).expect("it has been found").rows, change).await
    }

    /// Comes before the end of a transaction that a result may outlive.
    pub(super) fn settle_bases(&mut self) {
        for basis in std::mem::take(&mut self.computed_ahead.unsettled) {
            if let Some(basis) = basis.upgrade() {
                let change = self.change_of(&basis);
                basis.settled.get_or_init(|| change);
            }
        }
    }

    fn built_in_settings(&self) -> BuiltInSettings {
        (self.current_role(), self.session_role(), self.settings.built_in())
    }

    /// The one that reaches farthest.
    fn change_of(&self, basis: &Basis) -> Option<Change> {
        if let Some(change) = basis.settled.get() {
            return change.clone();
        }
        let mut changes = Vec::new();
        for (name, (value, reach)) in &basis.settings {
            if self.show(name).ok() != *value {
                changes.push((*reach, refusal(&format!("{name}, on which they depend"))));
            }
        }
        if basis.own_settings.as_ref().is_some_and(|own| *own != self.settings.users_own()) {
            changes.push((Reach::LastRow, refusal("a setting, on which they may depend")));
        }
        let has_system_changed = basis.system_changes.load(Relaxed) != self.computed_ahead.system_changes;
        let has_setting_changed = basis.built_in_settings.as_ref().is_some_and(|it| *it != self.built_in_settings());
        for (watch, reach) in &basis.watches {
            let is_written =
                self.transaction.as_ref().is_some_and(|transaction| watch.is_changed_by(&transaction.work));
            if is_written || watch.reads_system && has_system_changed || watch.reads_settings && has_setting_changed {
                changes.push((*reach, missed_write()));
            }
        }
        changes.into_iter().max_by_key(|(reach, _)| *reach)
    }

    fn change_for(&mut self, reading: dispatch::Reading) -> Option<Change> {
        let basis = reading.basis.filter(|_| !reading.has_ended)?.downcast::<Basis>().ok()?;
        if basis.has_effect {
            self.computed_ahead.system_changes += 1;
            basis.system_changes.fetch_add(1, Relaxed);
        }
        self.change_of(&basis).filter(|(reach, _)| *reach > Reach::FirstRow || reading.rows == 0)
    }
}

async fn refuse_if_affected(rows: &mut Rows, change: Option<Change>) -> Result<()> {
    match change {
        Some((reach, refusal)) if reach == Reach::End || rows.has_more().await? => Err(refusal),
        _ => Ok(()),
    }
}
