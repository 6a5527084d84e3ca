//! Finds the outputs of a cursor that PostgreSQL computes at each fetch, from its tables as they are then.
//!
//! Those *late outputs* call a volatile function that reads tables. The cursor's query is given their *inputs* as hidden
//! outputs: the columns, aggregates, subqueries and stable calls in them, which all go by the cursor's own view.
//! From those, a small query can compute the late outputs of any rows again.

use std::sync::Arc;

use expr::Collation;
use itertools::Itertools;
use model::catalog::{Routine, Volatility};
use model::{Result, SqlError, Type, Value};

use super::earlier_effects::uses_session_state;
use super::late_reads::LateReads;
use crate::binder::Binder;
use crate::command::{HiddenOutputs, Slot};
use crate::scalar::aggregate::is_aggregate;
use crate::set_functions::returns_set;
use crate::syntax::ast::{Access, Body, Expr, ExprKind, GroupingItem, Literal, Ordering, Output, Over, Query, Select};
use crate::syntax::{Command, parse};
use crate::type_name::{ICU_COLLATION, knows_unicode};
use crate::{Environment, Parameters, Parsed};

pub struct LateOutputs {
    outputs: Vec<(Slot, Expr)>,
    /// How many hidden outputs follow the written ones.
    pub inputs: usize,
    /// Whether an input has a COLLATE "C". That is not passed on, so it could not override another input's collation.
    has_input_under_c: bool,
    /// The statement's own. Those that follow stand for the inputs.
    parameters: Vec<(Value, Type)>,
    /// The time zone and clock by which the cursor's literals are read.
    prepared_in: Option<Arc<expr::Context>>,
    /// The highest position that ORDER BY or GROUP BY names.
    last_numbered: usize,
    pub reads: LateReads,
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

fn group_keys_of(select: &Select) -> Vec<&Expr> {
    let mut all = Vec::new();
    let mut pending = Vec::from_iter(&select.group_by);
    while let Some(item) = pending.pop() {
        match item {
            GroupingItem::Keys(key) => all.push(key),
            GroupingItem::Rollup(keys) | GroupingItem::Cube(keys) => all.extend(keys),
            GroupingItem::Sets(items) => pending.extend(items),
        }
    }
    all.into_iter().flat_map(|key| if let ExprKind::Row(_) = key.kind { key.operands() } else { vec![key] }).collect()
}

fn window_keys_of<'q>(query: &'q Query, select: &'q Select) -> Vec<&'q Expr> {
    let mut windows = Vec::from_iter(select.windows.iter().map(|(_, window)| window));
    let sort_keys = query.ordering.order_by.iter().map(|key| &key.expr);
    let mut pending = Vec::from_iter(select.outputs.iter().map(|it| &it.expr).chain(sort_keys).chain(&select.qualify));
    while let Some(part) = pending.pop() {
        if let ExprKind::Call(call) = &part.kind
            && let Some(Over::Defined(window)) = &call.over
        {
            windows.push(window);
        }
        pending.extend(part.operands());
    }
    windows.into_iter().flat_map(|it| it.partition_by.iter().chain(it.order_by.iter().map(|key| &key.expr))).collect()
}

/// Leaves out that in which two spellings of one value may differ: qualifiers, casts and the names of arguments.
fn outline(value: &Expr) -> Expr {
    let mut value = value.clone();
    let mut pending = vec![&mut value];
    while let Some(part) = pending.pop() {
        while let ExprKind::Cast(operand, _) | ExprKind::NamedArgument(_, operand) = &mut part.kind {
            part.kind = std::mem::replace(&mut operand.kind, ExprKind::Default);
        }
        match &mut part.kind {
            ExprKind::Column(name) => *name = name.split_off(name.len() - 1),
            ExprKind::Call(call) => call.name = call.name.rsplit('.').take(1).collect(),
            _ => {}
        }
        pending.extend(part.operands_mut());
    }
    value
}

fn number_in(key: &Expr) -> Option<usize> {
    if let ExprKind::Literal(Literal::Number(digits)) = &key.kind { digits.parse().ok() } else { None }
}

fn collation_name(collation: Collation) -> Option<&'static str> {
    match collation {
        Collation::CUtf8 => Some("C.utf8"),
        Collation::Icu => Some(ICU_COLLATION),
        Collation::Default | Collation::C | Collation::Indeterminate => None,
    }
}

/// Whether a key of ORDER BY or GROUP BY may mean this output, which is then computed before the first row is given.
fn may_name(key: &Expr, output: &Output, slot: Slot, index: usize) -> bool {
    match &key.kind {
        _ if let Some(number) = number_in(key) => {
            number == index + 1 || number > index && matches!(slot, Slot::FromLast(_))
        }
        ExprKind::Column(name) if let [name] = &name[..] => match &output.alias {
            Some(alias) => alias == name,
            None => output.expr.has_part(&|part| called_name(part) == Some(name)),
        },
        _ => outline(key) == outline(&output.expr),
    }
}

impl Binder<'_> {
    /// Whether an output, or a part of it, may be computed before the other outputs: it is a key, or has an aggregate or a window.
    pub fn may_be_computed_first(select: &Select, ordering: &Ordering, index: usize) -> bool {
        let output = &select.outputs[index];
        let slot = match select.outputs[..index].iter().any(is_wildcard) {
            true => Slot::FromLast(select.outputs.len() - index - 1),
            false => Slot::FromFirst(index),
        };
        let group_keys = group_keys_of(select);
        let mut keys = group_keys.iter().copied().chain(ordering.order_by.iter().map(|key| &key.expr));
        let is_input = |part: &Expr| {
            matches!(&part.kind, ExprKind::Call(call) if call.over.is_some() || is_aggregate(&call.name)
                || group_keys.iter().any(|key| outline(key) == outline(part)))
        };
        select.groups_by_all || keys.any(|key| may_name(key, output, slot, index)) || output.expr.has_part(&is_input)
    }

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
        let (group_keys, window_keys) = (group_keys_of(select), window_keys_of(query, select));
        let keys = || group_keys.iter().copied().chain(query.ordering.order_by.iter().map(|key| &key.expr));
        let has_users_call = |key: &Expr| key.has_part(&|part| binder.routines_called_by(part).next().is_some());
        let grouped_calls = Vec::from_iter(group_keys.iter().filter(|key| has_users_call(key)).map(|key| outline(key)));
        let is_group_key = |part: &Expr| match part.kind {
            ExprKind::Literal(_) | ExprKind::NamedArgument(..) => false,
            _ => group_keys.contains(&part) || !grouped_calls.is_empty() && grouped_calls.contains(&outline(part)),
        };
        let mut late = Self {
            outputs: Vec::new(),
            inputs: 0,
            has_input_under_c: false,
            parameters: parameters.to_vec(),
            prepared_in: statement.clone().prepared_in(environment.context()).prepared_in,
            last_numbered: keys().filter_map(number_in).max().unwrap_or(0),
            reads: LateReads::default(),
        };
        let mut inputs = Vec::new();
        for (index, output) in select.outputs.iter().enumerate().filter(|(_, output)| !is_wildcard(output)) {
            let (before, after) = (&select.outputs[..index], &select.outputs[index + 1..]);
            let slot = match [before, after].map(|side| side.iter().any(is_wildcard)) {
                [false, _] => Slot::FromFirst(before.len()),
                [true, false] => Slot::FromLast(after.len()),
                [true, true] => continue,
            };
            let is_key = keys().any(|key| may_name(key, output, slot, index))
                || window_keys.iter().any(|key| outline(key) == outline(&output.expr));
            if is_key || !binder.may_be_late(&output.expr) {
                continue;
            }
            let inputs_before = inputs.len();
            let mut value = output.expr.clone();
            let mut is_late = false;
            let mut pending = vec![&mut value];
            while let Some(part) = pending.pop() {
                if binder.is_input(part) || is_group_key(part) {
                    let number = parameters.len() + inputs.len() + 1;
                    inputs.push(std::mem::replace(part, ExprKind::Parameter(number as i32).into()));
                    continue;
                }
                for routine in binder.routines_called_by(part).filter(|it| it.volatility == Volatility::Volatile) {
                    is_late |= late.reads.add(&binder, &routine)?;
                }
                late.reads.called_by_outputs.extend(called_name(part).map(str::to_owned));
                pending.extend(part.operands_mut());
            }
            match is_late {
                true => late.outputs.push((slot, value)),
                false => inputs.truncate(inputs_before),
            }
        }
        late.inputs = inputs.len();
        let names_c = |part: &Expr| matches!(&part.kind, ExprKind::Collate(_, name) if !knows_unicode(name));
        late.has_input_under_c = inputs.iter().any(|input| input.has_part(&names_c));
        let mut statement = statement.clone();
        let slots = late.outputs.iter().map(|(slot, _)| *slot).collect();
        statement.hidden_outputs = Some(Arc::new(HiddenOutputs { select: select.id(), values: inputs, late: slots }));
        Ok((!late.outputs.is_empty()).then_some((late, statement)))
    }

    /// Whether the query, as it has been bound with their inputs, is valid as written, and the inputs can be passed on.
    pub fn suit(&self, query: &plan::logical::Query) -> bool {
        let (written, inputs) = query.outputs.split_at(query.outputs.len() - self.inputs);
        let can_be_passed = |input: &expr::Column| match query.columns.collation_of(*input) {
            Collation::Indeterminate => false,
            collation => !input.ty.has_records() && (collation.is_plain() || !self.has_input_under_c),
        };
        self.last_numbered <= written.len() && inputs.iter().all(|(_, input)| can_be_passed(input))
    }

    /// Their positions among so many written outputs.
    pub fn positions(&self, width: usize) -> impl Iterator<Item = usize> {
        self.outputs.iter().map(move |(slot, _)| slot.position(width))
    }

    /// The query that computes them for some rows of inputs, in their order, and its parameters.
    /// `of_inputs` has the collation of each input.
    pub fn query_for(
        &self,
        rows: &[Vec<(Value, Type)>],
        of_inputs: &[Collation],
    ) -> Result<(Parsed, Vec<(Value, Type)>)> {
        let first = self.parameters.len() + 1;
        let name = |input: usize| format!("input{input}");
        let collations = Vec::from_iter(of_inputs.iter().copied().map(collation_name));
        let spell = |row: usize| {
            let inputs = (first + row * self.inputs..).zip(&collations).map(|(number, collation)| match collation {
                Some(collation) => format!("${number} COLLATE \"{collation}\", "),
                None => format!("${number}, "),
            });
            format!("({}{row})", inputs.format(""))
        };
        let names: String = (0..self.inputs).map(|input| name(input) + ", ").collect();
        let text = match rows {
            // As in the cursor, FROM must name a collation before the outputs name any other.
            [_] if collations.iter().all(Option::is_none) => "SELECT".to_owned(),
            _ => format!(
                "SELECT FROM (VALUES {}) fetched ({names}place) ORDER BY place",
                (0..rows.len()).map(spell).join(", ")
            ),
        };
        let no_select = || SqlError::internal("a SELECT was parsed as another statement");
        let mut query = parse(&text)?.pop().and_then(Parsed::into_query).ok_or_else(no_select)?;
        let Body::Select(select) = &mut query.body else { return Err(no_select()) };
        let mut outputs = Vec::from_iter(self.outputs.iter().map(|(_, output)| output.clone()));
        let mut pending = Vec::from_iter(&mut outputs);
        while let Some(part) = pending.pop() {
            match part.kind {
                ExprKind::Parameter(number) if number as usize >= first => {
                    let input = number as usize - first;
                    if rows.len() > 1 {
                        part.kind = ExprKind::Column(vec![name(input)]);
                    } else if let Some(collation) = collations[input] {
                        *part = ExprKind::Collate(Box::new(part.clone()), collation.to_owned()).into();
                    }
                }
                _ => pending.extend(part.operands_mut()),
            }
        }
        let output = |expr| Output { expr, alias: Some("late".to_owned()), excluded: Vec::new() };
        select.outputs = Arc::new(outputs.into_iter().map(output).collect());
        let mut query = Parsed::new(Command::Query(query));
        query.prepared_in.clone_from(&self.prepared_in);
        Ok((query, self.parameters.iter().chain(rows.iter().flatten()).cloned().collect()))
    }
}
