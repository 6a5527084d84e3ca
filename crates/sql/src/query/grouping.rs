//! GROUP BY, grouping sets, and what may be said of a group afterwards.
//!
//! Invariant: above the grouping, no expression uses a column of FROM. Each part of an expression that equals a key
//! is replaced by the key's column, and any column of FROM that is left is an error.

use std::collections::HashSet;

use expr::{Aggregate, AggregateFunction, Coercion, Column, ColumnId, CompareOp, Expr};
use itertools::Itertools;
use model::{Result, SqlError, SqlState, Type, Value};
use plan::logical::Logical;

use super::ordering::Targets;
use crate::binder::Binder;
use crate::scalar::{Deferred, is_null, resolve_unknown};
use crate::scope::{Clause, unqualified_fields};
use crate::syntax::ast;

const MAX_SETS: usize = 4096;
const MAX_CUBE_ELEMENTS: usize = 12;

/// Positions among the keys.
type Set = Vec<usize>;

pub(super) struct GroupBy {
    keys: Vec<Expr>,
    sets: Vec<Set>,
}

impl Default for GroupBy {
    fn default() -> Self {
        Self { keys: Vec::new(), sets: vec![Vec::new()] }
    }
}

/// What became of the columns of FROM.
pub(super) struct Grouped {
    /// What stands for each key, and for each call of `GROUPING()`.
    replacements: Vec<(Expr, Expr)>,
    lost: HashSet<ColumnId>,
}

fn grouping_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::GROUPING_ERROR, message)
}

fn integer(value: usize) -> Expr {
    Expr::Literal(Value::Int(value as i128), Type::Int4)
}

impl Binder<'_> {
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
        keys: &mut Vec<Expr>,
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

    fn grouping_set(&mut self, item: &ast::Expr, keys: &mut Vec<Expr>, targets: &mut Targets) -> Result<Set> {
        if let ast::Expr::Row(items) = item {
            return items.iter().map(|item| self.grouping_set(item, keys, targets)).flatten_ok().collect();
        }
        let key = self.grouping_key(item, targets)?;
        Ok(vec![keys.iter().position(|existing| *existing == key).unwrap_or_else(|| {
            keys.push(key);
            keys.len() - 1
        })])
    }

    /// Here, unlike in ORDER BY, a column of FROM wins over an output of the same name.
    fn grouping_key(&mut self, item: &ast::Expr, targets: &mut Targets) -> Result<Expr> {
        let is_input = matches!(item, ast::Expr::Column(name)
            if unqualified_fields(&self.level().sources).any(|field| *name == [field.name.as_str()]));
        let named = if is_input { None } else { targets.output(item, "GROUP BY")? };
        let Some(output) = named.or_else(|| self.output_spelled_like(item)) else {
            return resolve_unknown(self.in_clause(Clause::GroupBy, |binder| binder.scalar(item))?);
        };
        self.record_output(item, output);
        targets.settle_type(output)?;
        let key = targets.exprs[output].clone();
        let used = self.columns_needed_by(&key);
        let level = self.level();
        if level
            .aggregates
            .iter()
            .map(|call| call.0)
            .chain(level.groupings.iter().map(|call| call.0))
            .any(|column| used.contains(&column.id))
        {
            Err(grouping_error("aggregate functions are not allowed in GROUP BY"))
        } else if level.windows.iter().flat_map(|window| &window.calls).any(|call| used.contains(&call.0.id)) {
            Err(SqlError::new(SqlState::WINDOWING_ERROR, "window functions are not allowed in GROUP BY"))
        } else if level.sets.iter().any(|set| used.contains(&set.column().id)) {
            Err(SqlError::unsupported("grouping by a set-returning function"))
        } else {
            Ok(key)
        }
    }

    pub(super) fn group(
        &mut self,
        mut plan: Logical,
        GroupBy { keys, sets }: GroupBy,
        mut aggregates: Vec<(Column, Aggregate)>,
        groupings: Vec<(Column, Vec<Expr>)>,
    ) -> Result<(Logical, Grouped)> {
        let mut collecting = aggregates
            .iter_mut()
            .map(|(_, aggregate)| aggregate)
            .filter(|aggregate| aggregate.is_swayed_by_order())
            .peekable();
        if collecting.peek().is_some() {
            let order = super::natural_order(&mut plan);
            collecting.for_each(|aggregate| aggregate.order_by.clone_from(&order));
        }
        let arguments = aggregates.iter().flat_map(|(_, aggregate)| aggregate.exprs());
        let plan = self.attach(plan, keys.iter().chain(arguments))?;
        let mut lost: HashSet<_> = plan.outputs().into_iter().map(|column| column.id).collect();
        let mut computed = Vec::new();
        let mut as_column = |key: &Expr| {
            key.as_column().filter(|column| lost.contains(&column.id)).unwrap_or_else(|| {
                let column = self.columns.add(key.to_sql(&|id| self.columns.name(id).to_owned()), key.ty());
                computed.push((column, key.clone()));
                column
            })
        };
        let inputs: Vec<_> = keys.iter().map(|key| as_column(&expr::key_of(key.clone()))).collect();
        let padded = |key: &Expr| expr::needs_key(key.ty()).then(|| self.any_value(key.clone(), &mut aggregates));
        let padded: Vec<_> = keys.iter().map(padded).collect();
        let plan = plan.extend(computed);

        let (plan, outputs, set_number) = if sets.len() == 1 {
            (plan.aggregate(inputs.clone(), aggregates), inputs, None)
        } else {
            let outputs: Vec<_> = inputs.iter().map(|input| self.columns.add_like(*input)).collect();
            let (keys, set_number) =
                (outputs.iter().copied().zip(inputs).collect(), self.columns.add("grouping_set", Type::Int4));
            let input = Box::new(plan);
            (
                Logical::GroupingSets { input, keys, sets: sets.clone(), set_number, aggregates },
                outputs,
                Some(set_number),
            )
        };
        lost.retain(|id| outputs.iter().all(|output| output.id != *id));
        let mut replacements = Vec::new();
        for (column, args) in groupings {
            replacements.push((column.into(), grouping_function(&args, &keys, &sets, set_number)?));
        }
        for ((key, &output), padded) in keys.iter().zip(&outputs).zip(padded) {
            // A grouping set that leaves the key out shows NULL.
            let shown = padded.map_or(output.into(), |padded| Expr::Case {
                branches: vec![(is_null(output.into()), Expr::null(padded.ty))],
                otherwise: Box::new(padded.into()),
            });
            replacements.push((key.clone(), shown));
        }
        for (key, output) in keys.iter().zip(outputs) {
            for form in other_forms(key) {
                let value = expr::coerce(output.into(), form.ty(), Coercion::Explicit)?;
                replacements.push((form, value));
            }
        }
        Ok((plan, Grouped { replacements, lost }))
    }

    /// Groups by all of `columns`. One that needs a key is grouped by that, and replaced by a member of its group.
    pub(super) fn distinct_rows<'c>(
        &mut self,
        plan: Logical,
        columns: impl IntoIterator<Item = &'c mut Column>,
        mut aggregates: Vec<(Column, Aggregate)>,
    ) -> Logical {
        let (mut keys, mut computed) = (Vec::new(), Vec::new());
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
        aggregates.push((column, Aggregate::new(AggregateFunction::AnyValue, vec![value], column.ty)));
        column
    }

    pub(super) fn rewrite_over_groups<'e>(
        &mut self,
        grouped: &Grouped,
        exprs: impl IntoIterator<Item = &'e mut Expr>,
    ) -> Result<()> {
        let replacement =
            |part: &Expr| grouped.replacements.iter().find(|(key, _)| key == part).map(|(_, new)| new.clone());
        for expr in exprs {
            // `GROUP BY 1` may name a constant. Others that happen to equal it are not keys.
            match replacement(expr) {
                Some(whole) => *expr = whole,
                None => expr.replace(&mut |part| replacement(part).filter(|_| !matches!(part, Expr::Literal(..)))),
            }
            for id in expr.columns() {
                if grouped.lost.contains(&id) {
                    let name = self.columns.name(id);
                    return Err(grouping_error(format!(
                        "column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function"
                    )));
                }
                if let Some(mut deferred) = self.deferred.remove(&id) {
                    self.rewrite_deferred(grouped, &mut deferred)?;
                    self.deferred.insert(id, deferred);
                }
            }
        }
        Ok(())
    }

    /// As in PostgreSQL, a subquery may use only the keys that are plain columns.
    fn rewrite_deferred(&mut self, grouped: &Grouped, deferred: &mut Deferred) -> Result<()> {
        if let Deferred::Subquery { plan, .. } = deferred {
            let mut replacement = |part: &Expr| {
                let found = grouped.replacements.iter().find(|(key, _)| key == part && key.as_column().is_some());
                found.map(|(_, new)| new.clone())
            };
            plan.visit_mut(&mut |node| node.exprs_mut().into_iter().for_each(|expr| expr.replace(&mut replacement)));
            if let Some(column) = plan.free_columns().into_iter().find(|column| grouped.lost.contains(&column.id)) {
                let name = self.columns.name(column.id);
                return Err(grouping_error(format!("subquery uses ungrouped column \"{name}\" from outer query")));
            }
        }
        self.rewrite_over_groups(grouped, deferred.exprs_mut())
    }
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

/// `GROUPING(args)`: a bit for each argument, set where the row's set leaves it out.
fn grouping_function(args: &[Expr], keys: &[Expr], sets: &[Set], set_number: Option<Column>) -> Result<Expr> {
    let positions: Option<Vec<_>> = args.iter().map(|arg| keys.iter().position(|key| key == arg)).collect();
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
