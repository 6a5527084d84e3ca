//! Keeps a cursor, a portal or a loop from giving rows that PostgreSQL would compute otherwise by now.
//!
//! Its query runs ahead of its reader. PostgreSQL computes a row when it is fetched, by the settings of that moment, and a
//! volatile function then sees all that the transaction has written. So such a result carries its [`Basis`].
//!
//! Invariant: no row is read once a part of the basis that bears on it has changed. The fetch fails with 0A000 instead.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock, Weak};

use dispatch::{ReadView, Rows, Work};
use expr::Expr;
use model::catalog::{Table, Volatility};
use model::{ObjectId, Result, SqlError, Value};
use plan::logical::{Logical, Query};
use sql::{Bound, CallPlace};

use super::Session;
use super::setting_calls::{DATE_STYLE, TIME_ZONE, is_routine_call, settings_of, visit_with_bodies};
use crate::system_views::pg_settings::CURRENT_SETTING;

#[derive(Default)]
pub(super) struct ComputedAhead {
    /// Whether the statement that is being bound has made a call that stands for those of all its rows.
    has_shared_call: bool,
    /// That of the latest such call.
    place: Option<CallPlace>,
    /// The tables that such calls have read, each with the routines that were running.
    shared_reads: BTreeSet<(ObjectId, CallPlace, Vec<ObjectId>)>,
    /// Those of the statement that was bound last.
    calls: Calls,
    unsettled: Vec<Weak<Basis>>,
}

impl ComputedAhead {
    pub fn begin_shared_call(&mut self, volatility: Volatility, place: CallPlace) {
        self.has_shared_call |= volatility != Volatility::Immutable && place != CallPlace::BeforeFirstRow;
        self.place = Some(place);
    }
}

/// What a statement's functions depend on, as far as its plan does not show it.
#[derive(Default)]
struct Calls {
    reads: Vec<VolatileRead>,
    has_shared: bool,
    may_read_settings: bool,
}

/// The last fetch on which a change bears.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    FirstRow,
    LastRow,
    /// It decides which rows there are, so even the fetch that finds none might have found one.
    End,
}

/// A table that a volatile function reads, and how far the transaction had got with it.
struct VolatileRead {
    table: Arc<Table>,
    changed_rows: u64,
    definitions: usize,
    reach: Reach,
}

pub(super) struct Basis {
    settings: BTreeMap<String, (Option<String>, Reach)>,
    /// All of the users' own, if it cannot be told which of them are read.
    own_settings: Option<BTreeMap<String, String>>,
    reads: Vec<VolatileRead>,
    /// What had changed when its transaction ended. PostgreSQL computes all the remaining rows then.
    settled: OnceLock<Result<Option<Change>>>,
}

/// With the words for what has changed.
type Change = (Reach, String);

fn changed_rows(table: &Table, work: &Work) -> u64 {
    let storages = BTreeSet::from_iter(table.storages());
    let own = work.changed_rows.iter().filter(|(written, _)| written.iter().any(|it| storages.contains(it)));
    own.map(|(_, rows)| rows).sum()
}

fn tables_of(plan: &Logical) -> BTreeSet<ObjectId> {
    let mut tables = BTreeSet::new();
    plan.visit(&mut |node| {
        if let Logical::Scan(scan) = node {
            tables.insert(scan.table.id);
        }
    });
    tables
}

/// For a table that an inlined function reads. Its query is joined to the rows that call it, which are the first input.
fn reach_of_table(plan: &Logical, table: ObjectId, reach: Reach) -> Reach {
    let reach = match plan {
        Logical::Aggregate { .. } | Logical::GroupingSets { .. } => return Reach::FirstRow,
        Logical::Filter { .. } => Reach::End,
        Logical::With { .. } | Logical::UnionAll { .. } => return reach,
        _ => reach,
    };
    let mut inputs = plan.inputs().into_iter();
    let beneath = inputs.next().map_or(Reach::LastRow, |first| reach_of_table(first, table, reach));
    if inputs.any(|joined| tables_of(joined).contains(&table)) { beneath.max(reach) } else { beneath }
}

/// Whether PostgreSQL tests all of a plan's conditions for its first row.
fn filters_at_once(plan: &Logical) -> bool {
    match plan {
        Logical::Aggregate { .. } | Logical::GroupingSets { .. } => true,
        Logical::Sort { input, keys, .. } => !keys.is_empty() || filters_at_once(input),
        Logical::Project { input, .. } | Logical::Limit { input, .. } => filters_at_once(input),
        _ => false,
    }
}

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

impl Session {
    /// Follows the binding of each statement, once its calls have been made.
    pub(super) async fn note_calls(&mut self, bound: &Bound, view: &ReadView, is_of_portal: bool) -> Result<()> {
        let running = self.routines.running().to_vec();
        if self.routines.scope.stands_for_many {
            let tables = bound.queries().flat_map(|query| tables_of(&query.root));
            let place = self.computed_ahead.place.unwrap_or(CallPlace::Output);
            self.computed_ahead.shared_reads.extend(tables.map(|table| (table, place, running.clone())));
            return Ok(());
        }
        let read = |table, work: &Work, reach| {
            let table = view.catalog.root_table(table)?.clone();
            let changed_rows = changed_rows(&table, work);
            Some(VolatileRead { table, changed_rows, definitions: work.catalog.len(), reach })
        };
        let mut reads = Vec::new();
        let reach = |table, place| match (bound.statement.query(), place) {
            (Some(query), CallPlace::Output) => reach_of_table(&query.root, table, Reach::LastRow),
            (Some(query), CallPlace::Condition) if !filters_at_once(&query.root) => Reach::End,
            _ => Reach::FirstRow,
        };
        for &(table, place) in &bound.volatile_reads {
            reads.extend(read(table, &view.work, reach(table, place)));
        }
        for (table, place, stack) in std::mem::take(&mut self.computed_ahead.shared_reads) {
            let callees = stack.get(running.len()..).unwrap_or_default();
            if view.catalog.routines().any(|it| it.volatility == Volatility::Volatile && callees.contains(&it.id)) {
                reads.extend(read(table, &self.open_transaction().work, reach(table, place)));
            }
        }
        let may_read_settings = (bound.called_names.iter().flat_map(|name| view.catalog.routines_named(name)))
            .any(|routine| routine.body.to_lowercase().contains(CURRENT_SETTING));
        let has_shared = std::mem::take(&mut self.computed_ahead.has_shared_call);
        // A portal has the view of its Bind, which may be out of date already.
        if is_of_portal && let Some((_, what)) = Box::pin(self.change_of_tables(&reads)).await? {
            return Err(refusal(&what));
        }
        self.computed_ahead.calls = Calls { reads, has_shared, may_read_settings };
        Ok(())
    }

    /// That of the query which has just been bound, unless nothing that can change bears on it.
    pub(super) fn basis_of(&mut self, query: &Query) -> Option<dispatch::Basis> {
        let Calls { mut reads, has_shared, may_read_settings } = std::mem::take(&mut self.computed_ahead.calls);
        let farthest = if query.root.has_at_most_one_row() { Reach::FirstRow } else { Reach::End };
        reads.iter_mut().for_each(|read| read.reach = read.reach.min(farthest));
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
            Expr::SystemFunctionCall { function, args, .. } if function.name == CURRENT_SETTING => match args.first() {
                Some(Expr::Literal(Value::Text(name), _)) => note(&name.to_lowercase(), reach),
                _ => reads_any = true,
            },
            _ => {
                reads_any |= may_read_settings && is_routine_call(part);
                settings_of(part).iter().for_each(|name| note(name, reach));
            }
        });
        if settings.is_empty() && reads.is_empty() && !reads_any {
            return None;
        }
        let own_settings = reads_any.then(|| self.settings.users_own());
        let basis = Arc::new(Basis { settings, own_settings, reads, settled: OnceLock::new() });
        self.computed_ahead.unsettled.retain(|basis| basis.strong_count() > 0);
        self.computed_ahead.unsettled.push(Arc::downgrade(&basis));
        Some(basis)
    }

    /// Comes before each fetch.
    pub(super) async fn check_basis(&mut self, rows: &mut Rows) -> Result<()> {
        let change = self.change_for(rows.reading.clone()).await?;
        refuse_if_affected(rows, change).await
    }

    /// The same for the cursor of this name, if there is one.
    pub(super) async fn check_basis_of_cursor(&mut self, name: &str) -> Result<()> {
        let Some(cursor) = self.cursors.get(name) else { return Ok(()) };
        let change = self.change_for(cursor.rows.reading.clone()).await?;
        refuse_if_affected(&mut self.cursors.get_mut(name).expect("it has been found").rows, change).await
    }

    /// Comes before the end of a transaction that a result may outlive.
    pub(super) async fn settle_bases(&mut self) {
        for basis in std::mem::take(&mut self.computed_ahead.unsettled) {
            if let Some(basis) = basis.upgrade() {
                let change = self.change_of(&basis).await;
                basis.settled.get_or_init(|| change);
            }
        }
    }

    async fn change_for(&mut self, reading: dispatch::Reading) -> Result<Option<Change>> {
        let basis = reading.basis.filter(|_| !reading.has_ended).and_then(|basis| basis.downcast::<Basis>().ok());
        let Some(basis) = basis else { return Ok(None) };
        Ok(self.change_of(&basis).await?.filter(|(reach, _)| *reach > Reach::FirstRow || reading.rows == 0))
    }

    /// The one that reaches farthest.
    async fn change_of(&mut self, basis: &Basis) -> Result<Option<Change>> {
        if let Some(change) = basis.settled.get() {
            return change.clone();
        }
        let mut change = self.change_of_tables(&basis.reads).await?;
        for (name, (value, reach)) in &basis.settings {
            if self.show(name).ok() != *value {
                change = change.max(Some((*reach, format!("{name}, on which they depend"))));
            }
        }
        if basis.own_settings.as_ref().is_some_and(|own| *own != self.settings.users_own()) {
            change = change.max(Some((Reach::LastRow, "a setting, on which they may depend".to_owned())));
        }
        Ok(change)
    }

    async fn change_of_tables(&mut self, reads: &[VolatileRead]) -> Result<Option<Change>> {
        let Some(transaction) = &mut self.transaction else { return Ok(None) };
        let mut change = None;
        for read in reads {
            let mut has_changed = changed_rows(&read.table, &transaction.work) != read.changed_rows;
            // TRUNCATE, and a change of partitions, give the table other storages.
            if !has_changed && transaction.work.catalog.len() != read.definitions {
                let catalog = transaction.view().await?.catalog;
                has_changed =
                    catalog.root_table(read.table.id).is_none_or(|it| it.storages().ne(read.table.storages()));
            }
            if has_changed {
                let what = format!("\"{}\", which a volatile function reads for them", read.table.name.name);
                change = change.max(Some((read.reach, what)));
            }
        }
        Ok(change)
    }
}

async fn refuse_if_affected(rows: &mut Rows, change: Option<Change>) -> Result<()> {
    match change {
        Some((reach, what)) if reach == Reach::End || rows.has_more().await? => Err(refusal(&what)),
        _ => Ok(()),
    }
}
