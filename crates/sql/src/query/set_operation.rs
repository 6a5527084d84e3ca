//! UNION, INTERSECT and EXCEPT, all built from `UnionAll` and grouping.
//!
//! INTERSECT and EXCEPT tag each row with its side and count the tags of each distinct row. The ALL forms then repeat
//! the row as often as those counts say. A chain of UNIONs becomes one node, however long it is, but
//! its types are resolved pair by pair, so a new node begins wherever an arm changes the type of those before it.

use expr::{Aggregate, AggregateFunction, Coercion, Column, CompareOp, Expr};
use itertools::Itertools;
use model::{Result, Type, Value};
use plan::logical::{Logical, Series};

use super::Rows;
use crate::binder::Binder;
use crate::modifiers::agreed;
use crate::scalar::{check_comparable, resolve_unknown, unify_in_place};
use crate::scope::{Field, columns_of};
use crate::syntax::ast::{self, SetOperator};
use crate::syntax::syntax_error;

impl Binder<'_> {
    /// PostgreSQL merges the arms into their reader if the query [`only_appends`] them, and they agree in their types.
    pub(super) fn set_operations(
        &mut self,
        first: &ast::Query,
        operations: &[ast::SetOperation],
        mut is_merged: bool,
    ) -> Result<Rows> {
        // The operations so far are the union of `arms`.
        let mut arms = vec![self.query(first)?];
        let mut distinct = false;
        let mut types: Vec<_> = arms[0].outputs.iter().map(|(_, output)| output.ty().unconstrained()).collect();
        for &ast::SetOperation { operator, all, right: ref written } in operations {
            let mut right = self.query(written)?;
            let agree = |a: Type, b: Type| a == Type::Unknown || b == Type::Unknown || a.oid() == b.oid();
            is_merged &= types.iter().zip(&right.outputs).all(|(ty, (_, output))| agree(*ty, output.ty()));
            let is_retyped = resolve_pair(operator, &mut types, &mut right, written)? && arms.len() > 1;
            // A parameter that an arm gives takes its type now, before a later arm can use it.
            for arm in [&arms[0], &right] {
                for ((_, output), ty) in arm.outputs.iter().zip(&types) {
                    if let Expr::Parameter(_, Type::Unknown) = output {
                        expr::coerce(output.clone(), *ty, Coercion::Implicit)?;
                    }
                }
            }
            if operator == SetOperator::Union && !(all && distinct) && !is_retyped {
                distinct = !all;
                arms.push(right);
                continue;
            }
            self.size.count_join()?;
            let left = self.union(std::mem::take(&mut arms), distinct)?;
            distinct = operator == SetOperator::Union && !all;
            arms = match operator {
                SetOperator::Union => vec![left, right],
                _ => vec![self.compare_counts(left, right, operator, all)?],
            };
        }
        let rows = self.union(arms, distinct)?;
        if !is_merged && !operations.is_empty() {
            self.columns.always_computed.extend(rows.outputs.iter().flat_map(|(_, output)| output.columns()));
        }
        Ok(rows)
    }

    pub(super) fn union(&mut self, mut arms: Vec<Rows>, distinct: bool) -> Result<Rows> {
        if arms.len() == 1 {
            return Ok(arms.remove(0));
        }
        let (mut plan, mut fields) = self.concatenate(arms, "UNION")?;
        if distinct && fields.is_empty() {
            return Ok(Rows::new(Logical::Limit { input: Box::new(plan), offset: 0, limit: Some(1) }, fields));
        }
        if distinct {
            fields.iter().try_for_each(|field| check_comparable(field.column.ty))?;
            plan = self.distinct_rows(plan, fields.iter_mut().map(|field| &mut field.column), Vec::new());
        }
        Ok(Rows::new(plan, fields))
    }

    fn concatenate(&mut self, mut arms: Vec<Rows>, operation: &str) -> Result<(Logical, Vec<Field>)> {
        if !arms.iter().map(|arm| arm.outputs.len()).all_equal() {
            return Err(syntax_error(format!("each {operation} query must have the same number of columns")));
        }
        let mut fields = Vec::new();
        for position in 0..arms[0].outputs.len() {
            let modifier = agreed(arms.iter().map(|arm| self.modifier_of_column(&arm.outputs[position].1)));
            let ty = unify_in_place(operation, arms.iter_mut().map(|arm| &mut arm.outputs[position].1).collect())?;
            fields.push(self.field(arms[0].outputs[position].0.clone(), ty));
            self.columns.set_modifier(fields[position].column, modifier);
            self.collations.note_all(fields[position].column, arms.iter().map(|arm| &arm.outputs[position].1));
        }
        let inputs = arms.into_iter().map(|arm| self.conform(arm, &fields)).try_collect()?;
        Ok((Logical::UnionAll { columns: columns_of(&fields), inputs }, fields))
    }

    /// Gives an arm the types of `fields`.
    pub(super) fn conform(&mut self, arm: Rows, fields: &[Field]) -> Result<(Logical, Vec<Column>)> {
        let mut exprs = Vec::new();
        for ((_, output), field) in arm.outputs.into_iter().zip(fields) {
            exprs.push((field.name.as_str(), expr::coerce(output, field.column.ty, Coercion::Implicit)?));
        }
        self.record_row(exprs.iter_mut().map(|(_, output)| output))?;
        let is_vector = |value: &Expr| matches!(value, Expr::Cast { input, to: Type::Array(_), .. } if input.ty().lower_bound() == 0);
        let vectors: Vec<_> = exprs.iter().positions(|(_, value)| is_vector(value)).collect();
        let (plan, columns) = self.project(arm.plan, exprs)?;
        self.united_vectors.extend(vectors.into_iter().map(|position| columns[position].id));
        Ok((plan, columns))
    }

    fn compare_counts(&mut self, mut left: Rows, mut right: Rows, operator: SetOperator, all: bool) -> Result<Rows> {
        left.outputs.push(("side".to_owned(), Expr::TRUE));
        right.outputs.push(("side".to_owned(), Expr::Literal(Value::Null, Type::Bool)));
        let (plan, mut fields) = self.concatenate(vec![left, right], operator.name())?;
        fields.iter().try_for_each(|field| check_comparable(field.column.ty))?;
        let side = fields.pop().expect("a tag was added").column;

        let in_both = self.columns.add("rows", Type::Int8);
        let in_left = self.columns.add("left_rows", Type::Int8);
        let count_left = Aggregate::new(AggregateFunction::Count, vec![side.into()], Type::Int8);
        let counts = vec![(in_both, Aggregate::count_rows()), (in_left, count_left)];
        let plan = self.distinct_rows(plan, fields.iter_mut().map(|field| &mut field.column), counts);
        let in_right = expr::call("-", vec![in_both.into(), in_left.into()])?;
        let in_left = Expr::Column(in_left);
        // The planner can tell from these conjuncts that a side must have rows.
        let mut conjuncts = vec![expr::compare(CompareOp::Gt, in_left.clone(), Expr::bigint(0))?];
        let copies = match operator {
            SetOperator::Intersect => {
                conjuncts.push(expr::compare(CompareOp::Lt, in_left.clone(), in_both.into())?);
                expr::call("least", vec![in_left, in_right])?
            }
            _ if all => {
                conjuncts.push(expr::compare(CompareOp::Gt, in_left.clone(), in_right.clone())?);
                expr::call("-", vec![in_left, in_right])?
            }
            _ => {
                let plan = plan.filter(only_left(in_left, in_right)?).keep(columns_of(&fields));
                return Ok(Rows::new(plan.fenced(), fields));
            }
        };
        let mut plan = plan.filter(Expr::all(conjuncts));
        if all {
            let column = self.columns.add("copy", Type::Int8);
            plan = self.plan_series(plan, Series::counting(column, copies))?;
        }
        // As in PostgreSQL, a filter never meets the rows that EXCEPT leaves out.
        Ok(Rows::new(if operator == SetOperator::Except { plan.fenced() } else { plan }, fields))
    }
}

impl SetOperator {
    fn name(self) -> &'static str {
        match self {
            SetOperator::Union => "UNION",
            SetOperator::Intersect => "INTERSECT",
            SetOperator::Except => "EXCEPT",
        }
    }
}

/// Whether a set operation is made of nothing but UNION ALL.
pub(super) fn only_appends(query: &ast::Query) -> bool {
    let ast::Body::SetOperations(_, operations) = &query.body else { return false };
    query.with.is_none()
        && query.ordering.is_empty()
        && operations.iter().all(|it| it.all && it.operator == SetOperator::Union)
}

/// Advances `types`, those of the arms so far, over one more arm, and says whether any changed.
fn resolve_pair(operator: SetOperator, types: &mut [Type], right: &mut Rows, written: &ast::Query) -> Result<bool> {
    if types.len() != right.outputs.len() {
        let message = format!("each {} query must have the same number of columns", operator.name());
        return Err(written.blame_output(0, syntax_error(message)));
    }
    let mut has_changed = false;
    for (position, (ty, (_, output))) in types.iter_mut().zip(&mut right.outputs).enumerate() {
        let blame = |error| written.blame_output(position, error);
        if *ty == Type::Unknown {
            *output = resolve_unknown(std::mem::replace(output, Expr::TRUE))?;
        }
        let common = expr::common_type(operator.name(), &[*ty, output.ty()]).map_err(blame)?.unconstrained();
        if let Expr::Literal(_, Type::Unknown) = output {
            expr::coerce(output.clone(), common, Coercion::Implicit).map_err(blame)?;
        }
        has_changed |= std::mem::replace(ty, common) != common;
    }
    Ok(has_changed)
}

fn only_left(in_left: Expr, in_right: Expr) -> Result<Expr> {
    let against_zero = |op, count| expr::compare(op, count, Expr::bigint(0));
    Ok(Expr::And(vec![against_zero(CompareOp::Gt, in_left)?, against_zero(CompareOp::Eq, in_right)?]))
}
