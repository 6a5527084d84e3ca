//! GROUP BY, grouping sets, and what may be said of a group afterwards.
//!
//! Invariant: above the grouping, no expression uses a column of FROM. Each part of an expression that equals a key
//! is replaced by the key's column, and any column of FROM that is left is an error.

use std::collections::HashSet;
use std::sync::Arc;

use expr::{Aggregate, AggregateFunction, Coercion, Column, ColumnId, CompareOp, Expr};
use itertools::{Itertools, izip};
use model::catalog::Table;
use model::{Position, Result, SqlError, SqlState, Type, Value};
use plan::Window;
use plan::logical::{Logical, ScanColumn};

use super::ordering::Targets;
use crate::binder::Binder;
use crate::deferred::Deferred;
use crate::mentions::{ClosedCall, Mentions};
use crate::refusal::{fail, refuse};
use crate::scalar::{comparable, is_null};
use crate::scope::{Clause, WrittenKey, unqualified_fields};
use crate::syntax::ast;

const MAX_SETS: usize = 4096;
const MAX_CUBE_ELEMENTS: usize = 12;

/// Positions among the keys.
type Set = Vec<usize>;

/// As in PostgreSQL, two outputs with equal expressions are different keys, so a set may hold one without the other.
#[derive(PartialEq)]
struct Key {
    expr: Expr,
    /// The target that shows it, if any does.
    target: Option<usize>,
    mentions: Mentions,
}

pub(super) struct GroupBy {
    keys: Vec<Key>,
    sets: Vec<Set>,
}

impl GroupBy {
    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.keys.iter().map(|key| &key.expr)
    }
}

impl Default for GroupBy {
    fn default() -> Self {
        Self { keys: Vec::new(), sets: vec![Vec::new()] }
    }
}

/// What became of the columns of FROM.
pub(super) struct Grouped {
    /// The targets that are keys, with what stands for each.
    pub key_targets: Vec<(usize, Expr)>,
    has_several_sets: bool,
    /// Whether a key casts a `varchar` to `text`. Only then does it matter where else that is done.
    casts_to_text: bool,
    /// What stands for each key, and for each call of `GROUPING()`.
    replacements: Vec<(Expr, Expr)>,
    /// What stands for each key of a window that equals several keys of the grouping.
    window_keys: Vec<(Expr, Expr)>,
    /// See [`crate::mentions::MentionLog`].
    closed_calls: Vec<ClosedCall>,
    lost: HashSet<ColumnId>,
}

impl Grouped {
    pub fn choose_keys_of(&self, window: &mut Window) {
        for key in window.partition_by.iter_mut().chain(window.order_by.iter_mut().map(|key| &mut key.expr)) {
            // As a whole key of a window, even a constant stands for the key that equals it.
            let constants = self.replacements.iter().filter(|(key, _)| matches!(key, Expr::Literal(..)));
            if let Some((_, shown)) = self.window_keys.iter().chain(constants).find(|(written, _)| written == key) {
                *key = shown.clone();
            }
        }
    }

    fn replacement(&self, part: &Expr) -> Option<Expr> {
        // `GROUP BY 1` may name a constant. Others that happen to equal it are not keys.
        if matches!(part, Expr::Literal(..)) {
            return None;
        }
        let key = self.replacements.iter().find(|(key, _)| key == part);
        key.map(|(_, new)| new.clone()).or_else(|| self.call_over_keys(part))
    }

    /// Computes a closed call from its arguments alone, if those are known for a group.
    fn call_over_keys(&self, part: &Expr) -> Option<Expr> {
        let ClosedCall { value: call, arguments, .. } = self.closed_calls.iter().find(|it| it.value == *part)?;
        let mut value = call.clone();
        value.replace(&mut |inner| {
            let mut operand =
                (inner.as_column().is_some() || inner != call && arguments.contains(inner)).then(|| inner.clone())?;
            if operand != *call {
                operand.replace(&mut |it| self.replacement(it));
            }
            Some(operand)
        });
        value.columns().iter().all(|id| !self.lost.contains(id)).then_some(value)
    }
}

fn grouping_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::GROUPING_ERROR, message)
}

fn integer(value: usize) -> Expr {
    Expr::Literal(Value::Int(value as i128), Type::Int4)
}

impl Binder<'_> {
    pub(super) fn note_written_keys(&mut self, select: &ast::Select) {
        let mut items: Vec<_> = select.group_by.iter().collect();
        let mut keys = Vec::new();
        while let Some(item) = items.pop() {
            match item {
                ast::GroupingItem::Keys(key) => keys.push(key),
                ast::GroupingItem::Rollup(listed) | ast::GroupingItem::Cube(listed) => keys.extend(listed),
                ast::GroupingItem::Sets(listed) => items.extend(listed),
            }
        }
        let is_star = |output: &&ast::Output| matches!(output.expr.kind, ast::ExprKind::Star(_));
        while let Some(key) = keys.pop() {
            let output = match &key.kind {
                ast::ExprKind::Row(fields) => {
                    keys.extend(fields);
                    continue;
                }
                ast::ExprKind::Column(_) if self.is_input_column(key) => None,
                ast::ExprKind::Column(name) => select.outputs.iter().find(|output| output.alias.as_slice() == *name),
                ast::ExprKind::Literal(ast::Literal::Number(digits))
                    if let Ok(number @ 1..) = digits.parse::<usize>() =>
                {
                    select.outputs.iter().take_while(|output| !is_star(output)).nth(number - 1)
                }
                _ => None,
            };
            let syntax = output.map_or(key, |output| &output.expr);
            if !matches!(&syntax.kind, ast::ExprKind::Column(_) | ast::ExprKind::Literal(_)) {
                self.level().written_keys.push(WrittenKey { syntax: syntax.clone(), first: None });
            }
        }
    }

    /// Takes a value that depends on the session or the catalog. If it is a key of grouping sets, it must not pass for a
    /// constant, which no set turns into NULL, merely because binding has computed it.
    pub fn stable_key(&self, node: &ast::Expr, value: Expr) -> Expr {
        let level = self.levels.last().filter(|level| level.mentions.is_kept && matches!(value, Expr::Literal(..)));
        let is_key = level.is_some_and(|level| level.written_keys.iter().any(|key| key.syntax == *node));
        if is_key { Expr::Coalesce(vec![value]) } else { value }
    }

    /// Gives every copy of a key that holds a subquery the value of the first. The others are bound all the same,
    /// since output names and stored definitions are made from what binding notes about each node.
    pub fn sharing_keys(&mut self, node: &ast::Expr, value: Expr) -> Expr {
        let keys = self.levels.last().map_or(&[][..], |level| &level.written_keys);
        let Some(key) = keys.iter().position(|key| key.syntax == *node) else { return value };
        // The columns within a key, which were noted last, are not ungrouped.
        while self.level().ungrouped_uses.pop_if(|(_, position)| position.0 >= node.start().0).is_some() {}
        if !self.deferred.any_in(&value) {
            return value;
        }
        let (first, value) = self.level().written_keys[key].first.get_or_insert((node.id(), value)).clone();
        self.recorder.note_shared_key(node, first);
        value
    }

    /// Call when a column's name, or a call of `GROUPING()`, has just been bound.
    pub fn note_ungrouped_use(&mut self, name: &ast::Expr, value: &Expr) {
        let level = self.referenced_levels.last().and_then(|depth| self.levels.get_mut(*depth));
        if let Some((level, column)) = level.zip(value.as_column())
            && let Clause::Select | Clause::Having | Clause::WindowArgument | Clause::WindowDefinition = level.clause
        {
            level.ungrouped_uses.push((column.id, name.position()));
        }
    }

    fn first_ungrouped_use(&mut self, column: ColumnId) -> Position {
        let first_use = self.level().ungrouped_uses.iter().find(|(used, _)| *used == column);
        first_use.map(|(_, position)| *position).unwrap_or_default()
    }

    /// Finds the copies of keys with subqueries that are spelled in another way, and makes them the keys themselves.
    pub(super) fn recognize_keys<'e>(&mut self, group_by: &GroupBy, exprs: impl IntoIterator<Item = &'e mut Expr>) {
        let keys: Vec<_> = group_by.exprs().filter(|key| self.deferred.any_in(key)).collect();
        if keys.is_empty() {
            return;
        }
        for expr in exprs {
            expr.replace(&mut |part| keys.iter().find(|key| self.means_the_same(key, part)).map(|&key| key.clone()));
        }
    }

    /// Whether they differ only in which of equal subqueries they use.
    pub fn means_the_same(&mut self, key: &Expr, other: &Expr) -> bool {
        if key.ty() != other.ty() || std::mem::discriminant(key) != std::mem::discriminant(other) {
            return false;
        }
        let pairs: Vec<_> = self.deferred.all_in(other).into_iter().zip(self.deferred.all_in(key)).collect();
        let mut renamed = other.clone();
        renamed.replace(&mut |part| pairs.iter().find(|(own, _)| own == part).map(|(_, of_key)| of_key.clone()));
        let is_same = renamed == *key
            && pairs.iter().all(|(own, of_key)| own == of_key || self.are_equal_subqueries(own, of_key));
        for (own, of_key) in pairs.iter().filter(|(own, of_key)| is_same && own != of_key) {
            self.recorder.note_equal_subqueries([own, of_key]);
        }
        is_same
    }

    fn are_equal_subqueries(&self, a: &Expr, b: &Expr) -> bool {
        // Numbered afresh from the same start, equal plans get equal columns.
        let renumbered = |value: &Expr| {
            let Deferred::Subquery { kind, plan } = self.deferred.get(&value.as_column()?.id)? else { return None };
            let joined = Logical::unit().join(kind.clone(), Logical::clone(plan), Expr::TRUE);
            let (mut copy, _) = joined.duplicate(&mut self.columns.clone());
            copy.visit_mut(&mut |node| {
                if let Logical::Scan(scan) = node {
                    scan.alias.clear();
                }
            });
            Some(copy)
        };
        renumbered(a).is_some_and(|a| Some(a) == renumbered(b))
    }

    fn is_input_column(&mut self, item: &ast::Expr) -> bool {
        matches!(&item.kind, ast::ExprKind::Column(name)
            if unqualified_fields(&self.level().sources).any(|field| *name == [field.name.as_str()]))
    }

    pub(super) fn group_by(
        &mut self,
        items: &[ast::GroupingItem],
        distinct: bool,
        targets: &mut Targets,
    ) -> Result<Option<GroupBy>> {
        if items.is_empty() {
            return Ok(None);
        }
        let GroupBy { mut keys, mut sets } = GroupBy::default();
        for item in items {
            let choices = self.grouping_sets(item, &mut keys, targets)?;
            check_set_count(sets.len() * choices.len())?;
            let merged = |(set, choice): (&Set, &Set)| set.iter().chain(choice).copied().sorted().dedup().collect();
            sets = sets.iter().cartesian_product(&choices).map(merged).collect();
        }
        if distinct {
            sets = sets.into_iter().unique().collect();
        }
        Ok(Some(GroupBy { keys, sets }))
    }

    /// The sets that one item of GROUP BY stands for.
    fn grouping_sets(
        &mut self,
        item: &ast::GroupingItem,
        keys: &mut Vec<Key>,
        targets: &mut Targets,
    ) -> Result<Vec<Set>> {
        let (is_cube, elements) = match item {
            ast::GroupingItem::Keys(item) => return Ok(vec![self.grouping_set(item, keys, targets)?]),
            ast::GroupingItem::Cube(elements) => (true, elements),
            ast::GroupingItem::Rollup(elements) => (false, elements),
            ast::GroupingItem::Sets(listed) => {
                let mut sets = Vec::new();
                for item in listed {
                    sets.extend(self.nested(|binder| binder.grouping_sets(item, keys, targets))?);
                    check_set_count(sets.len())?;
                }
                return Ok(sets);
            }
        };
        if is_cube && elements.len() > MAX_CUBE_ELEMENTS {
            return Err(SqlError::new(
                SqlState::TOO_MANY_COLUMNS,
                format!("CUBE is limited to {MAX_CUBE_ELEMENTS} elements"),
            ));
        }
        check_set_count(elements.len())?;
        let elements =
            elements.iter().map(|item| self.grouping_set(item, keys, targets)).collect::<Result<Vec<_>>>()?;
        Ok(match is_cube {
            true => elements.into_iter().powerset().map(|chosen| chosen.concat()).collect(),
            false => (0..=elements.len()).rev().map(|length| elements[..length].concat()).collect(),
        })
    }

    fn grouping_set(&mut self, item: &ast::Expr, keys: &mut Vec<Key>, targets: &mut Targets) -> Result<Set> {
        if let ast::ExprKind::Row(items) = &item.kind {
            return items.iter().map(|item| self.grouping_set(item, keys, targets)).flatten_ok().collect();
        }
        let key = self.grouping_key(item, targets).map_err(|error| item.blame_value(error))?;
        Ok(vec![keys.iter().position(|existing| *existing == key).unwrap_or_else(|| {
            keys.push(key);
            keys.len() - 1
        })])
    }

    /// Here, unlike in ORDER BY, a column of FROM wins over an output of the same name.
    fn grouping_key(&mut self, item: &ast::Expr, targets: &mut Targets) -> Result<Key> {
        let named = if self.is_input_column(item) { None } else { targets.output(item, "GROUP BY")? };
        let Some(output) = named.or_else(|| self.output_spelled_like(item)) else {
            let (expr, mentions) =
                self.in_clause(Clause::GroupBy, |binder| binder.with_mentions(|it| it.scalar(item)))?;
            let expr = comparable(expr)?;
            let log = &self.level().mentions;
            let target =
                (0..targets.exprs.len()).find(|&it| targets.exprs[it] == expr && log.is_of_target(it, &mentions));
            return self.check_key(Key { expr, target, mentions });
        };
        self.recorder.note_output(item, output);
        targets.settle_type(output)?;
        let mentions = self.level().mentions.of_targets.get(&output).cloned().unwrap_or_default();
        self.check_key(Key { expr: targets.exprs[output].clone(), target: Some(output), mentions })
            .map_err(|error| self.blame_output(output, error))
    }

    /// A key may have been bound in the select list, where more is allowed.
    fn check_key(&mut self, key: Key) -> Result<Key> {
        let mut used = self.deferred.columns_needed_by(&key.expr);
        for set in self.level().sets.iter_mut().rev() {
            if used.contains(&set.column().id) {
                used.extend(set.exprs_mut().into_iter().flat_map(|expr| expr.columns()));
            }
        }
        let level = self.level();
        if level.aggregates_any(&used) {
            Err(grouping_error("aggregate functions are not allowed in GROUP BY"))
        } else if level.windows.iter().flat_map(|window| &window.calls).any(|call| used.contains(&call.0.id)) {
            Err(SqlError::new(SqlState::WINDOWING_ERROR, "window functions are not allowed in GROUP BY"))
        } else {
            Ok(key)
        }
    }

    pub(super) fn group(
        &mut self,
        plan: Logical,
        GroupBy { keys, sets }: GroupBy,
        mut aggregates: Vec<(Column, Aggregate)>,
        groupings: Vec<(Column, Vec<Expr>)>,
    ) -> Result<(Logical, Grouped)> {
        let log = std::mem::take(&mut self.level().mentions);
        let written = keys;
        let keys: Vec<_> = written.iter().map(|key| key.expr.clone()).collect();
        let arguments = aggregates.iter().flat_map(|(_, aggregate)| aggregate.exprs());
        let plan = self.attach(plan, keys.iter().chain(arguments))?;
        let mut lost: HashSet<_> = plan.outputs().into_iter().map(|column| column.id).collect();
        let mut computed = Vec::new();
        let mut unclaimed = lost.clone();
        let mut as_column = |key: &Expr| {
            key.as_column().filter(|column| unclaimed.remove(&column.id)).unwrap_or_else(|| {
                let column = self.columns.add(key.to_sql(&|id| self.columns.name(id).to_owned()), key.ty());
                self.collations.note(column, key);
                computed.push((column, key.clone()));
                column
            })
        };
        let inputs: Vec<_> = keys.iter().map(|key| as_column(&expr::key_of(key.clone()))).collect();
        let padded = |key: &Expr| expr::needs_key(key.ty()).then(|| self.any_value(key.clone(), &mut aggregates));
        let padded: Vec<_> = keys.iter().map(padded).collect();
        let mut replacements = Vec::new();
        for (column, table) in self.determined_by(&keys, &sets, &plan) {
            let value = self.any_value(column.into(), &mut aggregates);
            self.recorder.note(|recorded| _ = recorded.determined.insert(value.id, table.id));
            let shown = match table.determining_key().is_some_and(|key| table.enforces(key)) {
                true => Some(value.into()),
                false => self.only_value(column, value, &table, &mut aggregates).ok(),
            };
            replacements.extend(shown.map(|shown| (column.into(), shown)));
        }
        let grouped: Vec<_> = keys.iter().chain(replacements.iter().map(|(column, _)| column)).cloned().collect();
        let is_degenerate = keys.is_empty() && aggregates.is_empty();
        let plan = if is_degenerate && self.may_discard(&plan) { Logical::unit() } else { plan.extend(computed) };

        let (plan, outputs, set_number) = if sets.len() == 1 {
            (plan.aggregate(inputs.clone(), aggregates), inputs, None)
        } else {
            let outputs: Vec<_> = inputs.iter().map(|input| self.columns.add_like(*input)).collect();
            for (output, input) in outputs.iter().zip(&inputs) {
                self.collations.note(*output, &(*input).into());
            }
            let keys = outputs.iter().copied().zip(inputs).collect();
            let set_number = self.columns.add("grouping_set", Type::Int4);
            let input = Box::new(plan);
            (
                Logical::GroupingSets { input, keys, sets: sets.clone(), set_number, aggregates },
                outputs,
                Some(set_number),
            )
        };
        lost.retain(|id| outputs.iter().all(|output| output.id != *id));
        for (column, args) in groupings {
            let positions = args.iter().zip(&log.of_groupings[&column.id]).map(|(arg, mentions)| {
                let is_it = |key: &Key| key.expr == *arg && key.mentions == *mentions;
                written.iter().position(is_it).or_else(|| keys.iter().position(|key| key == arg))
            });
            let value = grouping_function(positions.collect(), &sets, set_number);
            replacements.push((column.into(), value.map_err(|error| error.at(self.first_ungrouped_use(column.id)))?));
        }
        let mut key_targets = Vec::new();
        let mut window_keys = Vec::new();
        let has_twin = |key: &Key| written.iter().any(|other| other.expr == key.expr && other.mentions != key.mentions);
        // Of equal keys, the first in the select list stands for the expression wherever else it is used.
        let in_select_order = izip!(&written, &outputs, padded)
            .sorted_by_key(|(key, ..)| (key.target.is_none() && has_twin(key), key.target));
        for (own @ Key { expr: key, target, mentions }, &output, padded) in in_select_order {
            // A grouping set that leaves the key out shows NULL.
            let shown = padded.map_or(output.into(), |padded| Expr::Case {
                branches: vec![(is_null(output.into()), Expr::null(padded.ty))],
                otherwise: Box::new(padded.into()),
            });
            key_targets.extend(target.map(|target| (target, shown.clone())));
            let of_windows =
                log.window_keys.iter().filter(|it| it.value == *key && it.mentions == *mentions && has_twin(own));
            window_keys.extend(of_windows.map(|it| (expr::key_of(it.stand_in.clone()), expr::key_of(shown.clone()))));
            replacements.push((key.clone(), shown.clone()));
            if let Some(definition) = key.as_column().and_then(|column| self.level().merged_columns.get(&column.id)) {
                if let Expr::Cast { input, to, .. } = definition {
                    replacements.push((expr::coerce(Expr::clone(input), *to, Coercion::Explicit)?, shown.clone()));
                }
                if !is_widened_key(definition, &grouped) {
                    replacements.push((definition.clone(), shown));
                }
            }
        }
        for (key, output) in keys.iter().zip(outputs) {
            for form in other_forms(key).into_iter().filter(|form| !is_widened_key(form, &grouped)) {
                // The output of a key that is compared by other bytes holds only those.
                let shown = replacements.iter().find(|(own, _)| own == key && expr::needs_key(key.ty()));
                let value = shown.map_or(output.into(), |(_, shown)| shown.clone());
                let value = expr::coerce(value, form.ty(), Coercion::Explicit)?;
                replacements.push((form, value));
            }
        }
        let casts_to_text = keys.iter().any(casts_to_text);
        if casts_to_text {
            replacements.iter_mut().for_each(|(form, _)| expr::spell_casts_to_text(form));
        }
        let has_several_sets = sets.len() > 1;
        let closed_calls = if has_several_sets { log.closed_calls } else { Vec::new() };
        Ok((
            plan,
            Grouped { key_targets, has_several_sets, casts_to_text, replacements, window_keys, closed_calls, lost },
        ))
    }

    /// The other columns that are used of each table whose primary key is in every grouping set.
    fn determined_by(&self, keys: &[Expr], sets: &[Set], plan: &Logical) -> Vec<(Column, Arc<Table>)> {
        let is_common = |column: &Column| sets.iter().all(|set| set.iter().any(|&key| keys[key] == (*column).into()));
        let mut determined = Vec::new();
        plan.visit(&mut |node| {
            let Logical::Scan(scan) = node else { return };
            let table = &scan.table;
            let Some(primary) = table.determining_key() else { return };
            let is_key = |column: &Column| keys.contains(&(*column).into());
            let is_grouped = |number| {
                let is_it = |source: &ScanColumn| matches!(source, ScanColumn::Stored(it) if it.number == number);
                scan.columns.iter().any(|(column, source)| is_it(source) && is_common(column))
            };
            if primary.columns.iter().copied().all(is_grouped) {
                let others = scan.columns.iter().map(|(column, _)| *column).filter(|column| !is_key(column));
                let used = others.filter(|column| self.usage.columns.contains(&column.id));
                determined.extend(used.map(|column| (column, table.clone())));
            }
        });
        determined.retain(|(column, _)| plan.outputs().contains(column));
        determined
    }

    /// A hint proves nothing, so `any` of a group's values stands for a column only where the group has no other.
    fn only_value(
        &mut self,
        column: Column,
        any: Column,
        table: &Table,
        aggregates: &mut Vec<(Column, Aggregate)>,
    ) -> Result<Expr> {
        let name = self.columns.name(column.id).to_owned();
        let error = grouping_error(format!(
            "column \"{name}\" has several values in a group, since \"{}\" repeats its primary key, which is a hint",
            table.name.name
        ));
        let text = expr::coerce(column.into(), Type::Text, Coercion::Explicit)?;
        let mut conditions = Vec::new();
        for compared in [text, is_null(column.into())] {
            let [least, greatest] = [AggregateFunction::Min, AggregateFunction::Max].map(|function| {
                let bound = self.columns.add(&name, compared.ty());
                aggregates.push((bound, Aggregate::new(function, vec![compared.clone()], bound.ty)));
                bound.into()
            });
            conditions.push((expr::compare(CompareOp::Lt, least, greatest)?, fail(&error)?));
        }
        let is_only = Expr::Case { branches: conditions, otherwise: Box::new(Expr::TRUE) };
        Ok(Expr::Case { branches: vec![(is_only, any.into())], otherwise: Box::new(Expr::null(any.ty)) })
    }

    /// Without keys or aggregates, the groups do not depend on the input, and PostgreSQL does not run it. We keep it
    /// only for what is still to be learned from it: the types of parameters, stored literals, and recursion.
    fn may_discard(&self, input: &Logical) -> bool {
        let mut reads_cte = false;
        input.visit(&mut |node| reads_cte |= matches!(node, Logical::CteScan { .. }));
        !self.is_describing() && !self.recorder.is_on() && !reads_cte
    }

    /// Groups by all of `columns`. One that needs a key is grouped by that, and replaced by a member of its group.
    pub(super) fn distinct_rows<'c>(
        &mut self,
        plan: Logical,
        columns: impl IntoIterator<Item = &'c mut Column>,
        mut aggregates: Vec<(Column, Aggregate)>,
    ) -> Logical {
        let mut keys = Vec::new();
        let mut computed = Vec::new();
        for column in columns {
            if expr::needs_key(column.ty) {
                let value = expr::key_of((*column).into());
                let key = self.columns.add("key", value.ty());
                computed.push((key, value));
                keys.push(key);
                *column = self.any_value((*column).into(), &mut aggregates);
            } else {
                keys.push(*column);
            }
        }
        plan.extend(computed).aggregate(keys, aggregates)
    }

    fn any_value(&mut self, value: Expr, aggregates: &mut Vec<(Column, Aggregate)>) -> Column {
        let column = self.columns.add(value.to_sql(&|id| self.columns.name(id).to_owned()), value.ty());
        self.collations.note(column, &value);
        self.columns.set_modifier(column, self.modifier_of_column(&value));
        aggregates.push((column, Aggregate::new(AggregateFunction::AnyValue, vec![value], column.ty)));
        column
    }

    /// The fraction of a percentile is computed with each row, but must be the same for a whole group.
    pub(super) fn check_direct_arguments(&mut self, grouped: &Grouped, arguments: Vec<Expr>) -> Result<()> {
        for argument in arguments {
            let mut over_groups = argument.clone();
            self.rewrite_over_groups(grouped, [&mut over_groups])?;
            let is_key = over_groups != argument && !argument.columns().is_empty();
            refuse(is_key && grouped.has_several_sets, "a key of grouping sets as the fraction of a percentile")?;
        }
        Ok(())
    }

    pub(super) fn rewrite_over_groups<'e>(
        &mut self,
        grouped: &Grouped,
        exprs: impl IntoIterator<Item = &'e mut Expr>,
    ) -> Result<()> {
        for expr in exprs {
            if grouped.casts_to_text {
                expr::spell_casts_to_text(expr);
            }
            expr.replace(&mut |part| grouped.replacement(part));
            if self.recorder.is_on() {
                expr.visit(&mut |part| self.recorder.note_shown(part));
            }
            for id in expr.columns() {
                if grouped.lost.contains(&id)
                    && let Some(mut value) = self.level().merged_columns.get(&id).cloned()
                {
                    self.nested(|binder| binder.rewrite_over_groups(grouped, [&mut value]))?;
                    expr.replace(&mut |part| part.as_column().filter(|column| column.id == id).map(|_| value.clone()));
                } else if grouped.lost.contains(&id) {
                    let name = self.columns.name(id);
                    let message = format!(
                        "column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function"
                    );
                    return Err(grouping_error(message).at(self.first_ungrouped_use(id)));
                }
                if let Some(mut deferred) = self.deferred.remove(&id) {
                    self.rewrite_deferred(grouped, &mut deferred)?;
                    self.deferred.insert(id, deferred);
                }
            }
        }
        Ok(())
    }

    /// As in PostgreSQL, a subquery may use only the keys that are plain columns. The arguments of an inlined
    /// function that the grouped query itself calls are not in a subquery as written, and may use any.
    fn rewrite_deferred(&mut self, grouped: &Grouped, deferred: &mut Deferred) -> Result<()> {
        if let Deferred::Subquery { plan, .. } = deferred {
            let mut expression_key = |part: &Expr| {
                let found = grouped.replacements.iter().find(|(key, _)| key == part && !key.columns().is_empty());
                found.map(|(_, new)| new.clone())
            };
            let is_own_argument = |column: &Column| self.calls.arguments.get(&column.id) == Some(&self.query_depth());
            plan.visit_mut(&mut |node| {
                let Logical::Project { exprs, .. } = node else { return };
                let arguments = exprs.iter_mut().filter(|(column, _)| is_own_argument(column));
                arguments.for_each(|(_, argument)| argument.replace(&mut expression_key));
            });
            let mut replacement = |part: &Expr| {
                let found = grouped.replacements.iter().find(|(key, _)| key == part && key.as_column().is_some());
                found.map(|(_, new)| new.clone()).inspect(|new| new.visit(&mut |part| self.recorder.note_shown(part)))
            };
            plan.visit_mut(&mut |node| node.exprs_mut().into_iter().for_each(|expr| expr.replace(&mut replacement)));
            if let Some(column) = plan.free_columns().into_iter().find(|column| grouped.lost.contains(&column.id)) {
                let name = self.columns.name(column.id);
                let message = format!("subquery uses ungrouped column \"{name}\" from outer query");
                return Err(grouping_error(message).at(self.first_ungrouped_use(column.id)));
            }
        }
        self.rewrite_over_groups(grouped, deferred.exprs_mut())
    }
}

fn casts_to_text(key: &Expr) -> bool {
    let mut is_found = false;
    key.visit(&mut |part| {
        is_found |= matches!(part, Expr::Cast { input, to: Type::Text, .. } if matches!(input.ty(), Type::Varchar(_)));
    });
    is_found
}

/// What an operator may have made of a key. It may add by itself the cast that the key spells out, take a `varchar`
/// as `text` without any cast, or fix a scale that cannot be seen.
fn other_forms(key: &Expr) -> Vec<Expr> {
    let mut forms = Vec::new();
    if let Expr::Cast { input, to, .. } = key {
        forms.extend(expr::coerce(Expr::clone(input), *to, Coercion::Implicit));
        if *to == Type::Text && expr::is_lossless_cast(input.ty(), *to) {
            forms.push(Expr::clone(input));
        }
    }
    if key.ty() == Type::Numeric
        && let Ok(Expr::Compare(_, operand, _)) = expr::compare(CompareOp::Eq, key.clone(), key.clone())
    {
        forms.push(*operand);
    }
    forms.retain(|form| form != key && !form.columns().is_empty());
    forms
}

/// Whether this is a key under a cast that we add for an operator, and PostgreSQL does not because its operators take
/// both types. It then stands for that key, even if another key spells out the cast.
fn is_widened_key(expr: &Expr, keys: &[Expr]) -> bool {
    let Expr::Cast { input, to, .. } = expr else { return false };
    let has_mixed_operators = matches!(
        (input.ty(), to),
        (Type::Int2 | Type::Int4, Type::Int4 | Type::Int8)
            | (Type::Float4, Type::Float8)
            | (Type::Date | Type::Timestamp, Type::Timestamp | Type::TimestampTz)
    );
    has_mixed_operators && keys.contains(input)
}

/// `GROUPING(args)`: a bit for each argument, set where the row's set leaves it out.
fn grouping_function(positions: Option<Vec<usize>>, sets: &[Set], set_number: Option<Column>) -> Result<Expr> {
    let positions = positions.ok_or_else(|| {
        grouping_error("arguments to GROUPING must be grouping expressions of the associated query level")
    })?;
    let mask = |set: &Set| positions.iter().fold(0, |mask, key| mask << 1 | usize::from(!set.contains(key)));
    let Some(set_number) = set_number else { return Ok(integer(0)) };
    let is_set = |number| Expr::Compare(CompareOp::Eq, Box::new(set_number.into()), Box::new(integer(number)));
    let branches = sets.iter().enumerate().skip(1).map(|(number, set)| (is_set(number), integer(mask(set)))).collect();
    Ok(Expr::Case { branches, otherwise: Box::new(integer(mask(&sets[0]))) })
}

fn check_set_count(count: usize) -> Result<()> {
    let too_many = || {
        SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, format!("too many grouping sets present (maximum {MAX_SETS})"))
    };
    if count > MAX_SETS { Err(too_many()) } else { Ok(()) }
}
