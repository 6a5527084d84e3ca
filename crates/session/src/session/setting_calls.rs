//! Lets a statement see its own changes of the settings that expressions depend on, such as the time zone.
//!
//! Those settings travel with the plan, and cannot change while it runs. A function that the session calls beforehand can
//! change them, and so can a `set_config` that is an item of a SELECT without FROM, which is made beforehand too, after the
//! items to its left. Any other `set_config` fails if it changes a setting that the query uses.
//! So it does if a function that was called beforehand, in place of a call for each row, has read that setting.

use dispatch::ReadView;
use expr::system::FunctionId;
use expr::system::SystemMeaning::{HasPrivilegeOnPath, ReadsSetting, UsesSearchPath, WritesSetting};
use expr::{Column, ColumnId, Expr, Meaning};
use model::{Result, Type};
use plan::logical::{Logical, Query};
use sql::{Bound, Statement};

use super::Session;
use super::advisory_calls::operand;
use crate::system_views::pg_settings::{names_passed_to, order_reads_of_one_row};

pub(super) const TIME_ZONE: &str = "timezone";
pub(super) const DATE_STYLE: &str = "datestyle";
pub(super) const INTERVAL_STYLE: &str = "intervalstyle";
const QUOTING: &str = "quote_all_identifiers";
const SEARCH_PATH: &str = "search_path";

/// The columns of system relations that hold SQL, whose names are spelled by the search path.
const DEFINITION_COLUMNS: [&str; 8] = [
    "adbin",
    "check_clause",
    "column_default",
    "conbin",
    "definition",
    "ev_action",
    "parameter_default",
    "view_definition",
];

/// Whether it calls a system function that looks up a name, or spells one, by the search path.
fn uses_search_path(expr: &Expr) -> bool {
    let Expr::SystemFunctionCall { function, args, ty } = expr else { return false };
    match function.meaning {
        _ if is_routine_call(expr) => false,
        Some(UsesSearchPath) => true,
        // One text is the privilege. Another may be the object's name.
        Some(HasPrivilegeOnPath) => args.iter().filter(|arg| arg.ty() == Type::Text).count() > 1,
        _ => matches!(ty.element().unwrap_or(*ty), Type::Reg(_)),
    }
}

fn reads_definitions(query: &Query) -> bool {
    let is_definition = |column: &Column| {
        query.columns.name(column.id).rsplit_once('.').is_some_and(|(_, name)| DEFINITION_COLUMNS.contains(&name))
    };
    let mut definitions = Vec::new();
    query.root.visit(&mut |node| {
        if let Logical::SystemScan(scan) = node {
            let columns = scan.columns.iter().map(|(column, _)| *column);
            definitions.extend(columns.filter(is_definition));
        }
    });
    if definitions.is_empty() {
        return false;
    }
    let mut is_read = query.outputs.iter().any(|(_, column)| definitions.contains(column));
    let mut note = |part: &Expr| is_read |= part.as_column().is_some_and(|it| definitions.contains(&it));
    query.root.visit(&mut |node| match node {
        // Until the plan is pruned, a projection passes on columns that nothing reads.
        Logical::Project { exprs, .. } => {
            let computed = exprs.iter().filter(|(column, expr)| expr.as_column() != Some(*column));
            computed.for_each(|(_, expr)| expr.visit(&mut note));
        }
        _ => node.exprs().into_iter().for_each(|expr| expr.visit(&mut note)),
    });
    is_read
}

/// The outermost calls in an expression that use the search path, but for those that a CASE or the like may skip.
fn search_path_calls(expr: &mut Expr) -> Vec<&mut Expr> {
    match expr {
        _ if uses_search_path(expr) => vec![expr],
        Expr::Call { .. } | Expr::Cast { .. } | Expr::Compare(..) | Expr::Not(_) | Expr::IsNull(_) => {
            expr.children_mut().into_iter().flat_map(search_path_calls).collect()
        }
        _ => Vec::new(),
    }
}

fn is_setting_call(expr: &Expr) -> bool {
    matches!(expr.system_meaning(), Some(ReadsSetting | WritesSetting))
}

pub(super) fn is_routine_call(expr: &Expr) -> bool {
    matches!(expr, Expr::SystemFunctionCall { function, .. } if function.id == FunctionId::ROUTINE)
}

fn may_hold_instant(ty: Type) -> bool {
    ty.element().unwrap_or(ty) == Type::TimestampTz || ty.has_records()
}

fn may_hold_moment(ty: Type) -> bool {
    may_hold_instant(ty) || matches!(ty.element().unwrap_or(ty), Type::Date | Type::Time | Type::Timestamp)
}

/// Whether it may read a date from a text, and so depend on the order of day and month. Dates are always written in one way.
fn may_read_date(expr: &Expr) -> bool {
    may_hold_moment(expr.ty())
        && !matches!(
            expr.meaning(),
            Some(Meaning::PeriodStart | Meaning::OtherTruncation | Meaning::Instant | Meaning::AtTimeZone)
        )
        && expr.children().iter().any(|it| !may_hold_moment(it.ty()) && it.ty() != Type::Interval)
}

/// The settings on which one node of an expression may depend.
pub(super) fn settings_of(expr: &Expr) -> &'static [&'static str] {
    let has_moment = || may_hold_moment(expr.ty()) || expr.children().iter().any(|it| may_hold_moment(it.ty()));
    match expr {
        _ if is_routine_call(expr) => &[TIME_ZONE, DATE_STYLE, QUOTING, SEARCH_PATH],
        _ if uses_search_path(expr) => &[SEARCH_PATH],
        _ if expr.meaning() == Some(Meaning::Format) && has_moment() => &[TIME_ZONE, QUOTING],
        _ if matches!(expr.meaning(), Some(Meaning::Format | Meaning::QuotedIdentifier)) => &[QUOTING],
        _ if matches!(expr.meaning(), Some(Meaning::TimestampText | Meaning::DateFromText)) => &[],
        // Such as `now()`, which is the same instant everywhere.
        Expr::Call { args, .. } if args.is_empty() && expr.ty() == Type::TimestampTz => &[],
        Expr::Cast { input, to, .. } if input.ty() == Type::Interval && to.is_string() => &[INTERVAL_STYLE],
        Expr::Call { .. } | Expr::Cast { .. } if has_moment() && !expr.is_immutable() => {
            if may_read_date(expr) {
                &[TIME_ZONE, DATE_STYLE]
            } else {
                &[TIME_ZONE]
            }
        }
        _ => &[],
    }
}

/// Visits the parts of an expression, and those of the compiled functions that it calls.
pub(super) fn visit_with_bodies(expr: &Expr, visit: &mut dyn FnMut(&Expr)) {
    expr.visit(&mut |part| {
        visit(part);
        if let Expr::Program { program, .. } = part {
            program.exprs().for_each(|expr| visit_with_bodies(expr, visit));
        }
    });
}

pub(super) fn has_part(expr: &Expr, test: &dyn Fn(&Expr) -> bool) -> bool {
    let mut is_found = false;
    visit_with_bodies(expr, &mut |part| is_found |= test(part));
    is_found
}

fn changes_setting(item: &Expr) -> bool {
    has_part(item, &|part| part.system_meaning() == Some(WritesSetting))
}

/// What must be computed in turn for each item of a SELECT without FROM to have the settings of its place. `None` if that
/// cannot be done. `early` are the columns that are read to the left of a change.
fn parts_in_turn<'a>(
    plan: &'a mut Logical,
    early: &[ColumnId],
    is_affected: &dyn Fn(&Expr) -> bool,
) -> Option<Vec<&'a mut Expr>> {
    let (input, exprs) = match plan {
        Logical::Project { input, exprs } => (input, exprs),
        // A filter above the calls does not keep them from being made.
        Logical::Filter { input, .. } => return parts_in_turn(input, early, is_affected).filter(|it| !it.is_empty()),
        _ => return (*plan == Logical::unit()).then(Vec::new),
    };
    let last_change = exprs.iter().rposition(|(_, item)| changes_setting(item)).unwrap_or(0);
    let mut parts = Vec::new();
    let mut read_early = Vec::new();
    for (position, (column, item)) in exprs.iter_mut().enumerate() {
        let is_read_early = early.contains(&column.id);
        if position < last_change || is_read_early {
            read_early.extend(item.columns());
            if !changes_setting(item) && has_part(item, is_affected) {
                if is_read_early || item.is_volatile() {
                    return None;
                }
                parts.push(item);
                continue;
            }
        }
        let call = operand(item);
        parts.extend(if is_setting_call(call) { vec![call] } else { search_path_calls(call) });
    }
    Some(parts_in_turn(input, &read_early, is_affected)?.into_iter().chain(parts).collect())
}

fn visit_parts(plan: &Logical, mut visit: impl FnMut(&Expr)) {
    plan.visit(&mut |node| node.exprs().into_iter().for_each(|expr| expr.visit(&mut |part| visit(part))));
}

fn is_one_select_list(plan: &Logical) -> bool {
    let Logical::Project { input, .. } = plan else { return *plan == Logical::unit() };
    is_one_select_list(input)
}

pub(super) fn settings_in_use(query: &Query) -> Vec<&'static str> {
    let shows_instant = query.outputs.iter().any(|(_, column)| may_hold_instant(column.ty));
    let mut names = Vec::from_iter(shows_instant.then_some(TIME_ZONE));
    let mut note = |part: &Expr| names.extend(settings_of(part));
    query.root.visit(&mut |node| node.exprs().into_iter().for_each(|expr| visit_with_bodies(expr, &mut note)));
    names.extend(reads_definitions(query).then_some(SEARCH_PATH));
    names.sort_unstable();
    names.dedup();
    names
}

impl Session {
    /// Has the rest of the statement use the settings as they are now.
    pub(super) fn follow_settings(&mut self) {
        let expr::Context { transaction_start, statement_start, .. } = self.context;
        self.context = expr::Context { transaction_start, statement_start, ..self.next_context() };
    }

    pub(super) async fn make_setting_calls(&mut self, bound: &mut Bound, view: &ReadView) -> Result<()> {
        self.settings_in_use.clear();
        let runs_at_once = matches!(bound.statement, Statement::Query(_));
        let Some(query) = bound.statement.query_mut() else { return Ok(()) };
        let written = names_passed_to(WritesSetting, &query.root);
        let mut calls_routine = false;
        visit_parts(&query.root, |part| calls_routine |= is_routine_call(part));
        if written.is_empty() && !calls_routine {
            return Ok(());
        }
        let in_use = settings_in_use(query);
        let may_be_written = |used: &&str| written.iter().any(|name| name.as_deref().is_none_or(|name| name == *used));
        let changing = Vec::from_iter(in_use.iter().copied().filter(may_be_written));
        if runs_at_once && !changing.is_empty() {
            self.make_calls_of_one_row(&mut query.root, &changing, view).await?;
        }
        self.settings_in_use = in_use;
        self.settings_in_use.extend(bound.relies_on_search_path.then_some(SEARCH_PATH));
        Ok(())
    }

    /// Puts their results in the places of a plan's calls for settings, if all of them can be made beforehand.
    async fn make_calls_of_one_row(&mut self, root: &mut Logical, changing: &[&str], view: &ReadView) -> Result<()> {
        if is_one_select_list(root) {
            order_reads_of_one_row(root)?;
        }
        let mut others = 0;
        visit_parts(root, |part| others += usize::from(is_setting_call(part)));
        self.memory.guarded(|| sql::read_literals(root, self.context.clone()))?;
        let is_affected = |part: &Expr| settings_of(part).iter().any(|name| changing.contains(name));
        let Some(calls) = parts_in_turn(root, &[], &is_affected) else { return Ok(()) };
        calls.iter().for_each(|call| call.visit(&mut |part| others -= usize::from(is_setting_call(part))));
        let needs_query = |call: &Expr| !call.columns().is_empty() || call.moves_sequence() || call.reads_sequence();
        if others > 0 || calls.iter().any(|call| needs_query(call)) {
            return Ok(());
        }
        for call in calls {
            let context = self.context_at(view);
            *call = Expr::Literal(self.memory.guarded(|| expr::evaluate_constant(call, &context))?, call.ty());
            self.adopt_assignments().await?;
            self.follow_settings();
        }
        Ok(())
    }
}
