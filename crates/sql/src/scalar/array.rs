//! The syntax of arrays: `ARRAY[...]`, `ARRAY(subquery)`, subscripts, and ANY and ALL over an array.

use std::cmp::Ordering;

use expr::{Aggregate, AggregateFunction, Coercion, CompareOp, Expr, SortKey};
use itertools::Itertools;
use model::{Result, SqlError, SqlState, Type, Value};
use plan::logical::{JoinKind, Logical};

use super::comparison::{any, compare_op, opposite};
use super::function::wrong_use;
use super::{coerce_or, not_if};
use crate::binder::Binder;
use crate::blame::blame_mismatch;
use crate::refusal::refuse;
use crate::syntax::{ast, syntax_error};

/// A list takes a few hundred bytes for each item on every segment. A longer array is joined with instead.
const MAX_LISTED: usize = 50_000;

/// `array_agg` of a value. With DISTINCT, `order_by` names nothing but that value.
pub(super) fn array_agg(value: Expr, distinct: bool, order_by: Vec<SortKey>) -> Result<Aggregate> {
    let single = expr::call("array", vec![value])?;
    let mut order_by: Vec<_> = order_by.into_iter().map(SortKey::by_key).collect();
    if distinct {
        order_by.push(SortKey { expr: single.clone(), descending: false, nulls_first: false }.by_key());
    }
    let ty = single.ty();
    let args = vec![single, expr::empty_array(ty)];
    Ok(Aggregate { distinct, order_by, ..Aggregate::new(AggregateFunction::ArrayAgg, args, ty) })
}

impl Binder<'_> {
    /// `element` is given when a cast follows, which then applies to each item.
    pub(super) fn array(&mut self, written: &[ast::Expr], element: Option<Type>) -> Result<Expr> {
        refuse(
            written.iter().any(|item| matches!(&item.kind, ast::ExprKind::Array(_))),
            "an array of more than one dimension",
        )?;
        let items = self.scalars(written)?;
        match element {
            Some(element) if items.is_empty() => Ok(expr::empty_array(expr::array_type(element)?)),
            Some(element) => {
                let items = items.into_iter().map(|item| expr::coerce(item, element, Coercion::Explicit));
                expr::call("array", items.try_collect()?)
            }
            None if items.is_empty() => {
                Err(SqlError::new(SqlState::INDETERMINATE_DATATYPE, "cannot determine type of empty array")
                    .hint("Explicitly cast to the desired type, for example ARRAY[]::integer[]."))
            }
            None => {
                let types: Vec<_> = items.iter().map(Expr::ty).collect();
                expr::call("array", items).map_err(|error| blame_mismatch(written.iter().zip(types), error))
            }
        }
    }

    pub(super) fn array_subquery(&mut self, query: &ast::Query) -> Result<Expr> {
        let (plan, columns) = self.subquery(query)?;
        let [column] = columns[..] else { return Err(syntax_error("subquery must return only one column")) };
        let aggregate = array_agg(column.into(), false, Vec::new())?;
        let array = self.columns.add("array", aggregate.ty);
        self.collations.note(array, &column.into());
        let plan = plan.aggregate(Vec::new(), vec![(array, aggregate)]);
        let value = self.defer_subquery(JoinKind::Single, plan, &[array]).remove(0);
        Ok(Expr::Coalesce(vec![value, expr::empty_array(array.ty)]))
    }

    /// `t.a[1]`, `(record).field` and the like.
    pub(super) fn access(&mut self, root: &ast::Expr, mut path: &[ast::Access]) -> Result<Expr> {
        if let [ast::Access::Index(index)] = path
            && let Some(element) = self.element_of_long_array(root, index)?
        {
            return Ok(element);
        }
        self.taken_apart = Some(match &root.kind {
            // That is how a view stores a whole row.
            ast::ExprKind::Cast(row, to) if to.name == "record" => row.id(),
            _ => root.id(),
        });
        let value = self.scalar(root);
        self.taken_apart = None;
        let mut value = value?;
        while let Some(step) = path.split_off_first() {
            let has_more = matches!(path.first(), Some(ast::Access::Index(_) | ast::Access::Slice(..)));
            value = match step {
                ast::Access::Field(name, _) => {
                    self.record_row_type(step, &value);
                    self.modifiers.of_field = self.modifier_of_field(&value, name);
                    self.field_of(value, name)?
                }
                ast::Access::AllFields(_) => {
                    return Err(SqlError::unsupported("expanding a row with .* in this place"));
                }
                _ if value.ty() == Type::Jsonb => self.json_subscript(value, step)?,
                _ if has_more && value.ty().element().is_some() => {
                    return Err(SqlError::unsupported("an array of more than one dimension"));
                }
                ast::Access::Index(index) => self.subscript("subscript", value, &[(Some(index), 0)])?,
                ast::Access::Slice(lower, upper) => {
                    self.subscript("slice", value, &[(lower.as_ref(), i32::MIN), (upper.as_ref(), i32::MAX)])?
                }
            };
        }
        Ok(value)
    }

    /// Each bound comes with the value that it has if it was left out.
    fn subscript(&mut self, function: &str, array: Expr, bounds: &[(Option<&ast::Expr>, i32)]) -> Result<Expr> {
        let mismatch = |message: String| SqlError::new(SqlState::DATATYPE_MISMATCH, message);
        // `pg_dump` tells an array's type by the first byte of its name.
        if let (Type::Name, [(Some(ast::Expr { kind: ast::ExprKind::Literal(ast::Literal::Number(index)), .. }), _)]) =
            (array.ty(), bounds)
            && index == "0"
        {
            let text = expr::coerce(array, Type::Text, Coercion::Explicit)?;
            return expr::coerce(text, Type::InternalChar, Coercion::Explicit);
        }
        refuse(array.ty() == Type::Name, "a subscript of a name, other than 0,")?;
        if array.ty().element().is_none() {
            let ty = array.ty();
            return Err(mismatch(format!("cannot subscript type {ty} because it does not support subscripting")));
        }
        let bound = |&(given, default): &(Option<&ast::Expr>, i32)| match given {
            Some(given) => self.array_index(given),
            None => Ok(Expr::Literal(Value::Int(default.into()), Type::Int4)),
        };
        expr::call(function, [Ok(array)].into_iter().chain(bounds.iter().map(bound)).try_collect()?)
    }

    pub(super) fn array_index(&mut self, written: &ast::Expr) -> Result<Expr> {
        coerce_or(self.scalar(written)?, Type::Int4, Coercion::Assignment, |_| {
            SqlError::new(SqlState::DATATYPE_MISMATCH, "array subscript must have type integer")
        })
    }

    /// `value op ANY (array)`, or ALL.
    pub(super) fn quantified_array(&mut self, value: Expr, symbol: &str, array: Expr, all: bool) -> Result<Expr> {
        let op = compare_op(symbol);
        let element = if array.ty() == Type::Unknown { Some(Type::Unknown) } else { array.ty().element() };
        if let (None, Some(element)) = (op, element)
            && expr::call(symbol, vec![Expr::null(value.ty()), Expr::null(element)])
                .is_ok_and(|test| test.ty() != Type::Bool)
        {
            return Err(wrong_use("op ANY/ALL (array) requires operator to yield boolean".to_owned()));
        }
        let array = match array.ty() {
            Type::Unknown => {
                let element = op.map(|_| value.ty().unconstrained()).filter(|ty| *ty != Type::Unknown);
                expr::coerce(array, expr::array_type(element.unwrap_or(Type::Text))?, Coercion::Implicit)?
            }
            ty if ty.element().is_some() => array,
            _ => return Err(wrong_use("op ANY/ALL (array) requires array on right side".to_owned())),
        };
        let of_array = self.collations.derive([&array]);
        let needs_order = op.is_some_and(|op| !matches!(op, CompareOp::Eq | CompareOp::NotEq));
        refuse(
            needs_order && self.collations.order_of([&value, &array])?.is_some(),
            "ANY or ALL by order under an ICU collation",
        )?;
        let is_membership = op == Some(if all { CompareOp::NotEq } else { CompareOp::Eq });
        let constant = if array.is_volatile() { None } else { self.constant(&array).ok().flatten() };
        let items: Vec<_> = match (&array, constant) {
            (_, Some(Value::Bytes(bytes))) => {
                let elements = expr::array_elements(&bytes, array.ty());
                let elements: Vec<_> = match op {
                    Some(_) if !is_membership && !expr::needs_key(array.ty().element().unwrap_or(Type::Unknown)) => {
                        extremes(elements)
                    }
                    _ => elements.take(MAX_LISTED + 1).collect(),
                };
                if elements.len() > MAX_LISTED {
                    return self.quantified_by_join(value, symbol, array, all);
                }
                let ty = array.ty().element().unwrap_or(Type::Unknown);
                elements.into_iter().map(|element| Expr::Literal(element, ty)).collect()
            }
            (call @ Expr::Call { args, .. }, _) if call.meaning() == Some(expr::Meaning::ArrayOfArguments) => {
                args.clone()
            }
            _ => {
                return match op.filter(|_| !self.deferred.any_in(&array)) {
                    Some(op) => Ok(not_if(all, expr::compare_any(if all { opposite(op) } else { op }, value, array)?)),
                    None => self.quantified_by_join(value, symbol, array, all),
                };
            }
        };
        // PostgreSQL does not fold the test of a column against no elements, unless that column is a constant.
        let is_unfolded = self.modifiers.make_a_table && items.is_empty() && !value.columns().is_empty();
        self.modifiers.stable_values += usize::from(is_unfolded && self.simplified(&value).is_none());
        // As a list, a test for equality is hashed, prunes files, and may become a join's key.
        if is_membership {
            return Ok(not_if(all, self.in_list(value, items)?));
        }
        let value = self.evaluated_once(value);
        let test = |item| {
            let value = self.copy_of(&value)?;
            let item = if of_array == expr::Derivation::default() { item } else { expr::collate(item, of_array) };
            self.apply(symbol, vec![value], vec![item])
        };
        let tests = items.into_iter().map(test).try_collect()?;
        self.recorder.note_unused([&value]);
        Ok(if all { Expr::all(tests) } else { any(tests) })
    }

    /// As if the elements were a subquery's rows. That takes any operator, and never copies the array into each row.
    fn quantified_by_join(&mut self, value: Expr, symbol: &str, array: Expr, all: bool) -> Result<Expr> {
        self.check_subquery_is_allowed()?;
        // A NULL array gives NULL whatever the value is, as an array of one NULL does.
        let one_null = Expr::Literal(expr::array_value(array.ty(), &[Value::Null]), array.ty());
        let of_array = self.collations.derive([&array]);
        let (element, set) = self.elements(Expr::Coalesce(vec![array, one_null]))?;
        let value =
            if of_array.is_explicit && value.ty().is_collatable() { expr::collate(value, of_array) } else { value };
        let (plan, _) = self.plan_sets(Logical::unit(), vec![set], false)?;
        let value = self.evaluated_once(value);
        let test = self.quantified_rows(vec![value], symbol, plan, vec![element], all)?;
        Ok(test)
    }
}

/// The least, the greatest and a NULL, as far as there are any. For all but membership, they answer as the whole would.
/// The elements' type must not need a key, since they are compared as they are held.
fn extremes(elements: impl Iterator<Item = Value>) -> Vec<Value> {
    let mut null = None;
    let known =
        elements.filter_map(|element| if element.is_null() { null.replace(element).and(None) } else { Some(element) });
    let ends = known.minmax_by(|a, b| a.compare(b).unwrap_or(Ordering::Equal)).into_option();
    ends.into_iter().flat_map(<[Value; 2]>::from).chain(null).collect()
}
