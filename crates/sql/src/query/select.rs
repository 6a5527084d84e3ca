//! One SELECT, in the order in which SQL evaluates it.
//!
//! The select list, HAVING and ORDER BY are first bound as if over the rows of FROM. An aggregate, window function or
//! subquery in them becomes a column that nothing makes yet, and is noted in the [`Level`]. Only then is it known
//! whether the query groups, and the plan is built upwards: WHERE, grouping, HAVING, windows, QUALIFY, sets, and the rest.

use expr::Expr;
use itertools::Itertools;
use model::{Result, SqlError, SqlState};
use plan::Modifier;
use plan::logical::Logical;

use super::Rows;
use crate::binder::Binder;
use crate::deferred::Deferred;
use crate::mentions::Mention;
use crate::refusal::{failing_rows, refuse};
use crate::scalar::is_expansion;
use crate::scope::{Clause, Level, columns_of, unqualified_fields};
use crate::set_functions::Set;
use crate::syntax::{Name, ast, syntax_error};

const MAX_OUTPUTS: usize = 1664;

type Outputs = Vec<(String, Expr)>;
/// That of an output as it is written, and once its constants have been folded.
type BothModifiers = (Option<Modifier>, Option<Modifier>);

/// Puts windows in the order in which PostgreSQL computes them, since each takes its peers as the one before left them.
/// It numbers the keys as it meets them: in ORDER BY, GROUP BY, the WINDOW clause and then the calls. The window with the
/// later key comes first, and one whose keys begin another's comes after that.
fn sort_windows(level: &mut Level, mut met: Vec<Expr>) {
    let Level { windows, keys_of_named_windows, .. } = level;
    met.extend(std::mem::take(keys_of_named_windows).into_values().flatten());
    for window in windows.iter() {
        met.extend(window.order_by.iter().map(|key| &key.expr).chain(&window.partition_by).cloned());
    }
    let number = |key: &Expr| met.iter().position(|other| other == key);
    windows.sort_by_cached_key(|window| {
        let partition_by = window.partition_by.iter().map(|key| (number(key), false, false));
        let order_by = window.order_by.iter().map(|key| (number(&key.expr), key.descending, key.nulls_first));
        std::cmp::Reverse(partition_by.chain(order_by).collect::<Vec<_>>())
    });
}

impl Binder<'_> {
    pub(super) fn select(&mut self, select: &ast::Select, ordering: &ast::Ordering) -> Result<Rows> {
        let was_beneath_sort = self.calls.is_beneath_sort;
        let is_outermost = self.levels.is_empty() && self.calls.inlining.is_empty();
        self.calls.is_beneath_sort |= is_outermost && !(ordering.order_by.is_empty() && select.group_by.is_empty());
        let rows = self.in_level(Level::default(), |binder| {
            let earlier = binder.usage.relations.len();
            let earlier_guarded = binder.usage.guarded_scans.len();
            let mut plan = binder.cross_join_items(None, &select.from)?;
            if select.locks_rows {
                let guarded = binder.usage.guarded_scans.split_off(earlier_guarded);
                binder.guard_locked_rows(&mut plan, &guarded)?;
                let named = binder.usage.relations[earlier..].to_vec();
                binder.lock_rows_of(&plan, &named);
            }
            binder.level().aliases = Some((select.outputs.clone(), select.outputs.len()));
            let is_where_late = binder.parameter_uses.is_in_postgres_order;
            let mut conjuncts = binder.where_conjuncts(select.condition.as_ref().filter(|_| !is_where_late))?;
            binder.decide_only_row(select, &mut conjuncts);
            let lateral_tests = binder.take_lateral_tests(&mut conjuncts);
            let mut plan = binder.filter_items(plan, conjuncts)?;

            binder.calls.is_beneath_sort = was_beneath_sort;
            binder.level().clause = Clause::Select;
            binder.note_written_keys(select);
            binder.level().mentions.is_kept =
                select.group_by.iter().any(|it| !matches!(it, ast::GroupingItem::Keys(_)));
            if binder.level().mentions.is_kept {
                // A subtotal has NULL for a key, though that be a constant.
                binder.level().constants.clear();
            }
            expr::ParameterInference::as_last_part(|| binder.define_windows(&select.windows))?;
            let doubtful_values = binder.doubtful_values();
            let (outputs, modifiers) = binder.select_list(&select.outputs)?;
            if is_where_late {
                plan = binder.where_clause(plan, select.condition.as_ref())?;
            }
            let constants = binder.constants_among(outputs.iter().map(|(_, output)| output), doubtful_values);
            let having = select.having.as_ref().map(|having| binder.condition(Clause::Having, having));
            let mut having = having.transpose()?;
            let all_keys = select.groups_by_all.then(|| binder.all_keys(select, &outputs));
            let mut qualify = select.qualify.as_ref().map(|test| binder.boolean("QUALIFY", test)).transpose()?;
            let mut targets = binder.targets(outputs, ordering, select.distinct.as_ref())?;
            let keys = all_keys.as_ref().unwrap_or(&select.group_by);
            let group_by = binder.group_by(keys, select.distinct_sets, &mut targets)?;
            if let Some(error) = binder.level().window_error.take() {
                return Err(error);
            }
            expr::ParameterInference::as_last_part(|| binder.bind_unused_windows(&select.windows))?;
            binder.record_used_windows(select);
            let grouping_keys = group_by.iter().flat_map(|it| it.exprs().cloned());
            sort_windows(binder.level(), targets.sort_keys().into_iter().chain(grouping_keys).collect());

            let Level {
                sources,
                aggregates,
                direct_arguments,
                mut groupings,
                merged_columns,
                mentions,
                ungrouped_uses,
                mut windows,
                earlier_windows,
                mut sets,
                presences,
                has_users_set,
                offset_error,
                uncorrelated_volatile_items,
                ..
            } = std::mem::take(binder.level());
            *binder.level() = Level { sources, merged_columns, mentions, ungrouped_uses, ..Level::default() };
            windows.splice(..0, earlier_windows);
            let counts_rows =
                having.is_some() || qualify.is_some() || ordering.offset.is_some() || !aggregates.is_empty();
            let is_simple = group_by.is_none()
                && !counts_rows
                && windows.is_empty()
                && sets.is_empty()
                && ordering.is_empty()
                && select.distinct.is_none();
            let only_exists = binder.only_exists == Some(select.id());
            if only_exists && !counts_rows && windows.is_empty() && sets.is_empty() {
                // PostgreSQL discards such a select list. What moves a sequence stays, to be refused.
                for output in &mut targets.exprs {
                    if binder.deferred.any_operand(output, Expr::runs_even_if_unused)
                        && !binder.deferred.moves_sequence(output)
                    {
                        *output = Expr::null(output.ty());
                    }
                }
            }
            // A LATERAL query or an EXISTS that only joins and filters is part of the join around it.
            let has_plain_list = |it: &Self| {
                !targets
                    .exprs
                    .iter()
                    .any(|output| output.is_volatile() || it.deferred.waits_for(output, Expr::is_volatile))
            };
            if !lateral_tests.is_empty() {
                let test = match is_simple && has_plain_list(binder) {
                    true => binder.hand_out_lateral_tests(lateral_tests),
                    false => Expr::all(lateral_tests),
                };
                plan = binder.filter(plan, test)?;
            }
            if !uncorrelated_volatile_items.is_empty() {
                let is_semi_join = only_exists
                    && !counts_rows
                    && windows.is_empty()
                    && sets.is_empty()
                    && !plan.free_columns().is_empty();
                if is_semi_join || is_simple && has_plain_list(binder) && binder.is_lateral_join(&plan, &targets.exprs)
                {
                    binder.store_items(&mut plan, &uncorrelated_volatile_items);
                }
            }
            presences.iter().try_for_each(|presence| presence.add_to(&mut plan, &mut binder.columns))?;
            if group_by.is_some() || having.is_some() || !aggregates.is_empty() || !groupings.is_empty() {
                let group_by = group_by.unwrap_or_default();
                let later = (targets.exprs.iter_mut().chain(&mut having).chain(&mut qualify))
                    .chain(windows.iter_mut().flat_map(|window| window.exprs_mut()))
                    .chain(sets.iter_mut().flat_map(Set::exprs_mut))
                    .chain(groupings.iter_mut().flat_map(|(_, args)| args));
                binder.recognize_keys(&group_by, later);
                // As in PostgreSQL, a set that rows are grouped by is expanded before they are.
                let in_keys = binder.take_sets_of(group_by.exprs(), &mut sets);
                plan = binder.plan_nested_sets(plan, in_keys)?;
                let grouped;
                (plan, grouped) = binder.group(plan, group_by, aggregates, groupings)?;
                windows.iter_mut().for_each(|window| grouped.choose_keys_of(window));
                let later = (targets.exprs.iter_mut().chain(&mut having).chain(&mut qualify))
                    .chain(windows.iter_mut().flat_map(|window| window.exprs_mut()))
                    .chain(sets.iter_mut().flat_map(Set::exprs_mut));
                binder.rewrite_over_groups(&grouped, later)?;
                binder.check_direct_arguments(&grouped, direct_arguments)?;
                for (target, value) in grouped.key_targets {
                    targets.exprs[target] = value;
                }
            }
            plan = binder.filter(plan, having.unwrap_or(Expr::TRUE))?;
            if let Some(error) = offset_error {
                plan = failing_rows(plan.outputs(), &error)?;
            }
            for window in windows {
                plan = Logical::Window { input: Box::new(binder.attach(plan, window.exprs())?), window };
            }
            if let Some(qualify) = qualify {
                let has_set = !binder.take_sets_of([&qualify].into_iter(), &mut sets).is_empty();
                refuse(has_set, "a set-returning function in QUALIFY")?;
                plan = binder.filter(plan, qualify)?;
            }
            if !sets.is_empty() {
                plan = binder.distinct_on_before_sets(plan, &mut targets, &sets)?;
                plan = binder.plan_nested_sets(plan, sets)?;
                if has_users_set {
                    plan = plan.keeping_order();
                }
            }
            let rows = binder.deliver(plan, targets, ordering)?;
            // An output may be a column of FROM, of which nothing else can be seen from here on.
            for ((_, output), (modifier, folded)) in rows.outputs.iter().zip(modifiers) {
                if let Some(column) = output.as_column() {
                    binder.columns.set_modifier(column, modifier);
                    binder.modifiers.set_folded(column, folded.filter(|it| Some(*it) != modifier), is_simple);
                }
            }
            binder.modifiers.constant_outputs = if is_simple && !select.locks_rows { constants } else { Vec::new() };
            Ok(rows)
        });
        self.calls.is_beneath_sort = was_beneath_sort;
        rows
    }

    /// GROUP BY ALL: each output that has no aggregate or window function. A constant beside aggregates is no key.
    fn all_keys(&mut self, select: &ast::Select, outputs: &Outputs) -> Vec<ast::GroupingItem> {
        let level = &self.levels[self.levels.len() - 1];
        let is_key = |(_, output): &(String, Expr)| {
            let needed = self.deferred.columns_needed_by(output);
            let mut of_windows = level.windows.iter().flat_map(|window| &window.calls);
            let is_of_rows = !needed.is_empty() || level.aggregates.is_empty();
            is_of_rows && !level.aggregates_any(&needed) && !of_windows.any(|(result, _)| needed.contains(&result.id))
        };
        let positions: Vec<_> = outputs.iter().positions(is_key).collect();
        let number = |position: &usize| ast::ExprKind::Literal(ast::Literal::Number((position + 1).to_string()));
        let keys = positions.iter().map(|position| ast::GroupingItem::Keys(number(position).into())).collect();
        if let Some(recorded) = self.recorder.recorded_if_on() {
            recorded.all_keys.insert(select.id(), positions);
        }
        keys
    }

    pub fn where_clause(&mut self, plan: Logical, condition: Option<&ast::Expr>) -> Result<Logical> {
        let conjuncts = self.where_conjuncts(condition)?;
        self.filter_items(plan, conjuncts)
    }

    fn where_conjuncts(&mut self, condition: Option<&ast::Expr>) -> Result<Vec<Expr>> {
        let Some(condition) = condition else { return Ok(Vec::new()) };
        Ok(self.condition(Clause::Where, condition)?.into_conjuncts())
    }

    /// An output whose modifier is not that of a column of the table is computed in a column of its own, which has it.
    pub fn returning_list(&mut self, items: &[ast::Output]) -> Result<Outputs> {
        let (mut outputs, modifiers) = self.select_list(items)?;
        for ((name, output), (modifier, _)) in outputs.iter_mut().zip(modifiers) {
            if self.modifier_of_column(output) != modifier {
                let column = self.column_for(name.clone(), output);
                self.columns.set_modifier(column, modifier);
                let value = std::mem::replace(output, column.into());
                self.deferred.insert(column.id, Deferred::Computed(column, value));
            }
        }
        Ok(outputs)
    }

    fn select_list(&mut self, items: &[ast::Output]) -> Result<(Outputs, Vec<BothModifiers>)> {
        let mut outputs = Vec::new();
        let mut modifiers = Vec::new();
        for (earlier, ast::Output { expr: item, alias, excluded }) in items.iter().enumerate() {
            self.show_aliases(earlier);
            if let ast::ExprKind::Star(qualifier) = &item.kind {
                let fields = self.wildcard(item, qualifier, excluded).map_err(|error| item.blame(error))?;
                let record = self.calls.variables.find(qualifier).map(|(variable, _)| variable);
                modifiers.extend(fields.iter().enumerate().map(|(field, (_, value))| match value {
                    Expr::Column(column) => (self.columns.modifier(*column), self.modifiers.folded(*column)),
                    _ => (record.and_then(|record| self.modifier_of_variable(record, field)), None),
                }));
                if let Some(record) = record.filter(|_| self.level().mentions.is_kept) {
                    let mentions = fields.iter().map(|(name, _)| vec![Mention::Variable(record, vec![name.clone()])]);
                    self.level().mentions.of_targets.extend((outputs.len()..).zip(mentions));
                }
                outputs.extend(fields);
            } else if is_expansion(item) {
                for (name, value, modifier) in self.expansion(item)? {
                    outputs.push((name, value));
                    modifiers.push((modifier, None));
                }
            } else {
                let bound = self.output(item, outputs.len())?;
                let name = alias.clone().unwrap_or_else(|| self.output_names.of(item));
                self.recorder.note_label(item, outputs.len(), &name);
                outputs.push((name, bound));
                modifiers.push((self.modifiers.of_node(item), self.modifiers.folded_of_node(item)));
            }
            if outputs.len() > MAX_OUTPUTS {
                let message = format!("target lists can have at most {MAX_OUTPUTS} entries");
                return Err(SqlError::new(SqlState::TOO_MANY_COLUMNS, message));
            }
        }
        self.show_aliases(items.len());
        Ok((outputs, modifiers))
    }

    fn output(&mut self, item: &ast::Expr, position: usize) -> Result<Expr> {
        let unshared_calls = self.unshared_calls;
        let effects = self.calls.effects;
        let (bound, mentions) = self.with_mentions(|binder| binder.scalar(item))?;
        self.level().mentions.of_targets.insert(position, mentions);
        if self.deferred.any_in(&bound) || self.unshared_calls > unshared_calls || self.calls.effects > effects {
            self.level().outputs_with_subqueries.push((item.clone(), position));
        }
        Ok(bound)
    }

    pub(super) fn output_spelled_like(&mut self, item: &ast::Expr) -> Option<usize> {
        self.level().outputs_with_subqueries.iter().find(|(output, _)| output == item).map(|(_, position)| *position)
    }

    fn wildcard(&mut self, star: &ast::Expr, qualifier: &[String], excluded: &[Name]) -> Result<Vec<(String, Expr)>> {
        if let Some(fields) = self.record_fields(qualifier)? {
            refuse(!excluded.is_empty(), "EXCLUDE for the fields of a variable")?;
            return Ok(fields);
        }
        let mut fields: Vec<_> = match qualifier {
            [] if self.level().sources.is_empty() => {
                return Err(syntax_error("SELECT * with no tables specified is not valid"));
            }
            [] => unqualified_fields(&self.level().sources).cloned().collect(),
            _ => self.source(qualifier)?.1.fields.clone(),
        };
        for (name, table) in excluded.iter().filter_map(|name| name.split_last()) {
            let of_table =
                if table.is_empty() { columns_of(&fields) } else { columns_of(&self.source(table)?.1.fields) };
            if fields.extract_if(.., |field| field.name == *name && of_table.contains(&field.column)).count() == 0 {
                let message = format!("column \"{name}\" in EXCLUDE list does not exist");
                return Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message));
            }
        }
        self.recorder.note_star(star, &fields);
        self.level().ungrouped_uses.extend(fields.iter().map(|field| (field.column.id, star.position())));
        self.use_columns(fields.iter().map(|field| field.column));
        Ok(fields.into_iter().map(|field| (field.name, field.column.into())).collect())
    }
}
