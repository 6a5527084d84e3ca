//! Keeps a cursor, a portal or a loop from giving rows that PostgreSQL would compute otherwise by now.
//!
//! Its query runs ahead of its reader. PostgreSQL computes a row when it is fetched, by the settings of that moment.
//! So such a result carries its [`Basis`].
//!
//! Invariant: no row is read once a part of the basis that bears on it has changed. The fetch fails with 0A000 instead.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use dispatch::{ReadView, Rows};
use expr::Expr;
use model::{Result, SqlError, Type, Value};
use plan::logical::{Logical, Query};
use sql::Bound;

use super::Session;
use super::setting_calls::{DATE_STYLE, TIME_ZONE, is_routine_call, settings_of, visit_with_bodies};
use crate::system_views::pg_settings::CURRENT_SETTING;

#[derive(Default)]
pub(super) struct ComputedAhead {
    /// Whether the statement that is being bound has made a call that stands for those of all its rows.
    pub has_shared_call: bool,
    /// Those of the statement that was bound last.
    calls: Calls,
    unsettled: Vec<Weak<Basis>>,
    pub late_calls: super::late_outputs::Unsettled,
}

/// What a statement's functions depend on, as far as its plan does not show it.
#[derive(Default)]
struct Calls {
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

pub(super) struct Basis {
    settings: BTreeMap<String, (Option<String>, Reach)>,
    /// All of the users' own, if it cannot be told which of them are read.
    own_settings: Option<BTreeMap<String, String>>,
    /// What had changed when its transaction ended. PostgreSQL computes all the remaining rows then.
    settled: OnceLock<Option<Change>>,
}

/// With the words for what has changed.
type Change = (Reach, String);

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
    pub(super) fn note_calls(&mut self, bound: &Bound, view: &ReadView) {
        if self.routines.scope.stands_for_many {
            return;
        }
        let may_read_settings = (bound.called_names.iter().flat_map(|name| view.catalog.routines_named(name)))
            .any(|routine| routine.body.to_lowercase().contains(CURRENT_SETTING));
        let has_shared = std::mem::take(&mut self.computed_ahead.has_shared_call);
        self.computed_ahead.calls = Calls { has_shared, may_read_settings };
    }

    /// That of the query which has just been bound, unless nothing that can change bears on it.
    pub(super) fn basis_of(&mut self, query: &Query) -> Option<dispatch::Basis> {
        let Calls { has_shared, may_read_settings } = std::mem::take(&mut self.computed_ahead.calls);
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
            Expr::SystemFunctionCall { function, args, .. } if function.name == CURRENT_SETTING => match args.first() {
                Some(Expr::Literal(Value::Text(name), _)) => note(&name.to_lowercase(), reach),
                _ => reads_any = true,
            },
            // PostgreSQL reads a literal once, with its statement.
            Expr::Cast { input, .. } if matches!(**input, Expr::Literal(_, Type::Unknown)) => {}
            _ => {
                reads_any |= may_read_settings && is_routine_call(part);
                settings_of(part).iter().for_each(|name| note(name, reach));
            }
        });
        if settings.is_empty() && !reads_any {
            return None;
        }
        let own_settings = reads_any.then(|| self.settings.users_own());
        let basis = Arc::new(Basis { settings, own_settings, settled: OnceLock::new() });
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
        let Some(cursor) = self.cursors.get(name) else { return Ok(()) };
        let change = self.change_for(cursor.rows.reading.clone());
        refuse_if_affected(&mut self.cursors.get_mut(name).expect("it has been found").rows, change).await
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

    /// The one that reaches farthest.
    fn change_of(&self, basis: &Basis) -> Option<Change> {
        if let Some(change) = basis.settled.get() {
            return change.clone();
        }
        let mut change = None;
        for (name, (value, reach)) in &basis.settings {
            if self.show(name).ok() != *value {
                change = change.max(Some((*reach, format!("{name}, on which they depend"))));
            }
        }
        if basis.own_settings.as_ref().is_some_and(|own| *own != self.settings.users_own()) {
            change = change.max(Some((Reach::LastRow, "a setting, on which they may depend".to_owned())));
        }
        change
    }

    fn change_for(&self, reading: dispatch::Reading) -> Option<Change> {
        let basis = reading.basis.filter(|_| !reading.has_ended)?.downcast::<Basis>().ok()?;
        self.change_of(&basis).filter(|(reach, _)| *reach > Reach::FirstRow || reading.rows == 0)
    }
}

async fn refuse_if_affected(rows: &mut Rows, change: Option<Change>) -> Result<()> {
    match change {
        Some((reach, what)) if reach == Reach::End || rows.has_more().await? => Err(refusal(&what)),
        _ => Ok(()),
    }
}
