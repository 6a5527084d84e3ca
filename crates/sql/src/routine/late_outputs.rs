//! Finds the outputs of a cursor that PostgreSQL computes at each fetch, from its tables as they are then.
//!
//! Those *late outputs* call a volatile function that reads tables. The cursor's query is given their *inputs* as hidden
//! outputs: the columns, aggregates, subqueries and stable calls in them, which all go by the cursor's own view.
//! From those, a small query can compute the late outputs of any rows again.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use model::catalog::{Relation, Routine, Volatility};
use model::{Result, SqlError, StorageId, Type, Value};

use super::earlier_effects::uses_session_state;
use crate::binder::Binder;
use crate::command::HiddenOutputs;
use crate::scalar::aggregate::is_aggregate;
use crate::set_functions::returns_set;
use crate::syntax::ast::{Access, Body, Expr, ExprKind, GroupingItem, Literal, Output, Query, Select};
use crate::syntax::{Command, parse};
use crate::{Environment, Parameters, Parsed};

pub struct LateOutputs {
    outputs: Vec<(Slot, Expr)>,
    /// How many hidden outputs follow the written ones.
    pub inputs: usize,
    /// The statement's own. Those that follow stand for the inputs.
    parameters: Vec<(Value, Type)>,
    /// What the functions read, or `None` if that may be anything.
    pub storages: Option<BTreeSet<StorageId>>,
}

/// Where a column is among the written outputs, counted from a side on which there is no `*`.
#[derive(Clone, Copy)]
enum Slot {
    FromFirst(usize),
    FromLast(usize),
}

fn select_of(statement: &Parsed) -> Option<(&Query, &Select)> {
    let (Command::Query(query) | Command::Declare { query, .. }) = statement.command() else { return None };
    let Body::Select(select) = &query.body else { return None };
    let is_plain = !select.from.is_empty() && select.distinct.is_none() && !select.groups_by_all;
    (is_plain && !statement.has_write_in_with()).then_some((query, select))
}

fn called_name(expr: &Expr) -> Option<&str> {
    if let ExprKind::Call(call) = &expr.kind { call.name.rsplit('.').next() } else { None }
}

fn is_wildcard(output: &Output) -> bool {
    match &output.expr.kind {
        ExprKind::Access(_, steps) => matches!(steps.last(), Some(Access::AllFields(_))),
        kind => matches!(kind, ExprKind::Star(_)),
    }
}

/// Whether a key of ORDER BY or GROUP BY may mean this output, which is then computed before the first row is given.
fn may_name(key: &Expr, output: &Output, slot: Slot, index: usize) -> bool {
    match &key.kind {
        ExprKind::Literal(Literal::Number(digits)) => {
            let number = digits.parse().unwrap_or(0);
            number == index + 1 || number > index && matches!(slot, Slot::FromLast(_))
        }
        ExprKind::Column(name) if let [name] = &name[..] => match &output.alias {
            Some(alias) => alias == name,
            None => output.expr.has_part(&|part| called_name(part) == Some(name)),
        },
        _ => *key == output.expr,
    }
}

impl Binder<'_> {
    /// A name that cannot be looked up fails when its statement is bound.
    fn routines_called_by(&self, expr: &Expr) -> impl Iterator<Item = Arc<Routine>> + use<> {
        let candidates = match &expr.kind {
            ExprKind::Call(call) if !call.is_built_in => self.candidate_routines(&call.name).unwrap_or_default(),
            _ => Vec::new(),
        };
        candidates.into_iter().map(|(routine, _)| routine)
    }

    fn is_input(&self, expr: &Expr) -> bool {
        match &expr.kind {
            ExprKind::Column(_) | ExprKind::Star(_) | ExprKind::Grouping(_) => true,
            ExprKind::Call(call) if call.over.is_some() || is_aggregate(&call.name) => true,
            _ => self.reads_cursors_view(expr),
        }
    }

    fn reads_cursors_view(&self, expr: &Expr) -> bool {
        expr.holds_query() || self.routines_called_by(expr).any(|routine| routine.volatility == Volatility::Stable)
    }

    /// Whether its inputs can be computed apart from it, and it can be computed a second time.
    fn may_be_late(&self, output: &Expr) -> bool {
        let is_choice = |part: &Expr| {
            matches!(part.kind, ExprKind::Case { .. } | ExprKind::And(_) | ExprKind::Or(_))
                || matches!(called_name(part), Some("coalesce" | "decode"))
        };
        let is_unrepeatable = |part: &Expr| {
            called_name(part).is_some_and(|name| returns_set(name) || uses_session_state(name))
                || self.routines_called_by(part).any(|routine| routine.returns_set)
        };
        let guards_input = output.has_part(&is_choice) && output.has_part(&|part| self.reads_cursors_view(part));
        !guards_input && !output.has_part(&is_unrepeatable)
    }
}

impl LateOutputs {
    /// A quick test that needs no catalog.
    pub fn may_be_in(statement: &Parsed) -> bool {
        let may_be_users = |part: &Expr| matches!(&part.kind, ExprKind::Call(call) if !call.is_built_in);
        select_of(statement).is_some_and(|(_, select)| select.outputs.iter().any(|it| it.expr.has_part(&may_be_users)))
    }

    /// Those of a query or a DECLARE, if it has any, and the same statement with their inputs as hidden outputs.
    pub fn of(
        statement: &Parsed,
        parameters: &[(Value, Type)],
        environment: &dyn Environment,
    ) -> Result<Option<(Self, Parsed)>> {
        let Some((query, select)) = select_of(statement) else { return Ok(None) };
        let binder = Binder::new(environment, Parameters::Values(parameters));
        let group_keys = Vec::from_iter(select.group_by.iter().flat_map(|item| match item {
            GroupingItem::Keys(key) => std::slice::from_ref(key),
            GroupingItem::Rollup(keys) | GroupingItem::Cube(keys) => keys,
            GroupingItem::Sets(_) => &[],
        }));
        let keys = || group_keys.iter().copied().chain(query.ordering.order_by.iter().map(|key| &key.expr));
        let mut late =
            Self { outputs: Vec::new(), inputs: 0, parameters: parameters.to_vec(), storages: Some(BTreeSet::new()) };
        let mut inputs = Vec::new();
        for (index, output) in select.outputs.iter().enumerate().filter(|(_, output)| !is_wildcard(output)) {
            let (before, after) = (&select.outputs[..index], &select.outputs[index + 1..]);
            let slot = match [before, after].map(|side| side.iter().any(is_wildcard)) {
                [false, _] => Slot::FromFirst(before.len()),
                [true, false] => Slot::FromLast(after.len()),
                [true, true] => continue,
            };
            if keys().any(|key| may_name(key, output, slot, index)) || !binder.may_be_late(&output.expr) {
                continue;
            }
            let inputs_before = inputs.len();
            let mut value = output.expr.clone();
            let mut is_late = false;
            let mut pending = vec![&mut value];
            while let Some(part) = pending.pop() {
                if binder.is_input(part) || !matches!(part.kind, ExprKind::Literal(_)) && group_keys.contains(&&*part) {
                    let number = parameters.len() + inputs.len() + 1;
                    inputs.push(std::mem::replace(part, ExprKind::Parameter(number as i32).into()));
                    continue;
                }
                for routine in binder.routines_called_by(part).filter(|it| it.volatility == Volatility::Volatile) {
                    is_late |= late.note_reads(&binder, &routine)?;
                }
                pending.extend(part.operands_mut());
            }
            match is_late {
                true => late.outputs.push((slot, value)),
                false => inputs.truncate(inputs_before),
            }
        }
        late.inputs = inputs.len();
        let mut statement = statement.clone();
        statement.hidden_outputs = Some(Arc::new(HiddenOutputs { select: select.id(), values: inputs }));
        Ok((!late.outputs.is_empty()).then_some((late, statement)))
    }

    /// Returns whether the routine may read a table.
    fn note_reads(&mut self, binder: &Binder, routine: &Arc<Routine>) -> Result<bool> {
        let catalog = &binder.catalog;
        let survey = binder.survey_with_callees(routine, |_| false)?;
        let named = catalog.relations().filter(|relation| survey.named.contains(&relation.name().name));
        let named = Vec::from_iter(named.map(Relation::id));
        if survey.has_effect || named.iter().any(|id| !catalog.policies_of(*id).is_empty()) {
            self.storages = None;
        }
        if let Some(storages) = &mut self.storages {
            named.iter().filter_map(|id| catalog.root_table(*id)).for_each(|table| storages.extend(table.storages()));
        }
        Ok(survey.has_effect || !named.is_empty())
    }

    /// Their positions among so many written outputs.
    pub fn positions(&self, width: usize) -> impl Iterator<Item = usize> {
        self.outputs.iter().map(move |(slot, _)| match slot {
            Slot::FromFirst(count) => *count,
            Slot::FromLast(count) => width - 1 - count,
        })
    }

    /// The query that computes them for some rows of inputs, in their order, and its parameters.
    pub fn query_for(&self, rows: &[Vec<(Value, Type)>]) -> Result<(Parsed, Vec<(Value, Type)>)> {
        let first = self.parameters.len() + 1;
        let name = |input: usize| format!("input{input}");
        let spell = |row: usize| {
            let inputs = (0..self.inputs).map(|input| format!("${}, ", first + row * self.inputs + input));
            format!("({}{row})", inputs.format(""))
        };
        let names: String = (0..self.inputs).map(|input| name(input) + ", ").collect();
        let text = match rows {
            [_] => "SELECT".to_owned(),
            _ => format!(
                "SELECT FROM (VALUES {}) fetched ({names}place) ORDER BY place",
                (0..rows.len()).map(spell).join(", ")
            ),
        };
        let no_select = || SqlError::internal("a SELECT was parsed as another statement");
        let mut query = parse(&text)?.pop().and_then(Parsed::into_query).ok_or_else(no_select)?;
        let Body::Select(select) = &mut query.body else { return Err(no_select()) };
        let mut outputs = Vec::from_iter(self.outputs.iter().map(|(_, output)| output.clone()));
        let mut pending = Vec::from_iter(outputs.iter_mut().filter(|_| rows.len() > 1));
        while let Some(part) = pending.pop() {
            match part.kind {
                ExprKind::Parameter(number) if number as usize >= first => {
                    part.kind = ExprKind::Column(vec![name(number as usize - first)]);
                }
                _ => pending.extend(part.operands_mut()),
            }
        }
        let output = |expr| Output { expr, alias: Some("late".to_owned()), excluded: Vec::new() };
        select.outputs = Arc::new(outputs.into_iter().map(output).collect());
        Ok((Parsed::new(Command::Query(query)), self.parameters.iter().chain(rows.iter().flatten()).cloned().collect()))
    }
}
