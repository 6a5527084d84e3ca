//! The syntax of arrays: `ARRAY[...]`, `ARRAY(subquery)`, subscripts, and ANY and ALL over an array.

use expr::{Aggregate, AggregateFunction, Coercion, CompareOp, Expr, SortKey};
use itertools::Itertools;
use model::{Result, SqlError, SqlState, Type, Value};
use plan::logical::{JoinKind, Logical};
use sqlparser::ast::{self, AccessExpr, Subscript};

use super::comparison::{any, compare_op, opposite};
use super::function::wrong_use;
use super::{Deferred, coerce_or, is_null, not, not_if, unnested};
use crate::binder::Binder;
use crate::query::natural_order;
use crate::scope::refuse;
use crate::syntax::syntax_error;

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

/// The query of `ARRAY(query)`.
pub(super) fn array_query(expr: &ast::Expr) -> Option<&ast::Query> {
    match unnested(expr) {
        ast::Expr::Function(ast::Function { name, args: ast::FunctionArguments::Subquery(query), .. })
            if name.to_string() == "array" =>
        {
            Some(query)
        }
        _ => None,
    }
}

impl Binder<'_> {
    /// `element` is given when a cast follows, which then applies to each item.
    pub(super) fn array(&mut self, array: &ast::Array, element: Option<Type>) -> Result<Expr> {
        refuse(
            array.elem.iter().any(|item| matches!(item, ast::Expr::Array(_))),
            "an array of more than one dimension",
        )?;
        if !array.named {
            return Err(syntax_error("syntax error at or near \"[\""));
        }
        let items = self.scalars(&array.elem)?;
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
            None => expr::call("array", items),
        }
    }

    pub(super) fn array_subquery(&mut self, query: &ast::Query) -> Result<Expr> {
        let (mut plan, columns) = self.subquery(query)?;
        let [column] = columns[..] else { return Err(syntax_error("subquery must return only one column")) };
        let aggregate = array_agg(column.into(), false, natural_order(&mut plan))?;
        let array = self.columns.add("array", aggregate.ty);
        let plan = Box::new(plan.aggregate(Vec::new(), vec![(array, aggregate)]));
        self.deferred.insert(array.id, Deferred::Subquery { kind: JoinKind::Single, plan, condition: Expr::TRUE });
        Ok(Expr::Coalesce(vec![array.into(), expr::empty_array(array.ty)]))
    }

    /// `t.a[1]`, `(record).field` and the like.
    pub(super) fn access(&mut self, root: &ast::Expr, chain: &[AccessExpr]) -> Result<Expr> {
        let (mut value, mut chain) = match root {
            ast::Expr::Identifier(first) => {
                let names = [first].into_iter().chain(chain.iter().map_while(field_name)).cloned().collect_vec();
                let rest = &chain[names.len() - 1..];
                (self.scalar(&ast::Expr::CompoundIdentifier(names))?, rest)
            }
            _ => (self.scalar(root)?, chain),
        };
        while let Some(access) = chain.split_off_first() {
            value = match (access, field_name(access)) {
                (AccessExpr::Subscript(subscript), _) => {
                    let has_more = matches!(chain.first(), Some(AccessExpr::Subscript(_)));
                    refuse(has_more && value.ty().element().is_some(), "an array of more than one dimension")?;
                    self.subscript(value, subscript)?
                }
                (_, Some(name)) => field(value, &name.value)?,
                (_, None) => return Err(SqlError::unsupported("this kind of field selection")),
            };
        }
        Ok(value)
    }

    fn subscript(&mut self, array: Expr, subscript: &Subscript) -> Result<Expr> {
        let mismatch = |message: String| SqlError::new(SqlState::DATATYPE_MISMATCH, message);
        refuse(array.ty() == Type::Name, "a subscript of a name")?;
        if array.ty().element().is_none() {
            let ty = array.ty();
            return Err(mismatch(format!("cannot subscript type {ty} because it does not support subscripting")));
        }
        let mut bound = |given: Option<&ast::Expr>, default: i32| match given {
            Some(given) => coerce_or(self.scalar(given)?, Type::Int4, Coercion::Assignment, |_| {
                mismatch("array subscript must have type integer".to_owned())
            }),
            None => Ok(Expr::Literal(Value::Int(default.into()), Type::Int4)),
        };
        match subscript {
            Subscript::Index { index } => expr::call("subscript", vec![array, bound(Some(index), 0)?]),
            Subscript::Slice { lower_bound, upper_bound, stride: None } => {
                let (lower, upper) = (bound(lower_bound.as_ref(), i32::MIN)?, bound(upper_bound.as_ref(), i32::MAX)?);
                expr::call("slice", vec![array, lower, upper])
            }
            Subscript::Slice { .. } => Err(syntax_error("syntax error at or near \":\"")),
        }
    }

    /// `value op ANY (array)`, or ALL.
    pub(super) fn quantified_array(&mut self, value: Expr, symbol: &str, array: Expr, all: bool) -> Result<Expr> {
        let op = compare_op(symbol);
        let array = match array.ty() {
            Type::Unknown => {
                let element = op.map(|_| value.ty().unconstrained()).filter(|ty| *ty != Type::Unknown);
                expr::coerce(array, expr::array_type(element.unwrap_or(Type::Text))?, Coercion::Implicit)?
            }
            ty if ty.element().is_some() => array,
            _ => return Err(wrong_use("op ANY/ALL (array) requires array on right side".to_owned())),
        };
        // As a list, a test for equality is hashed, prunes files, and may become a join's key.
        let is_membership = op == Some(if all { CompareOp::NotEq } else { CompareOp::Eq });
        let items = if is_membership || op.is_none() { self.known_items(&array) } else { None };
        match (items, op) {
            (Some(items), Some(_)) => Ok(not_if(all, self.in_list(value, items)?)),
            (None, Some(op)) => Ok(not_if(all, expr::compare_any(if all { opposite(op) } else { op }, value, array)?)),
            (Some(items), None) => {
                let value = self.evaluated_once(value);
                let tests = items.into_iter().map(|item| expr::call(symbol, vec![self.copy_of(&value)?, item]));
                let tests = tests.try_collect()?;
                Ok(if all { Expr::all(tests) } else { any(tests) })
            }
            (None, None) => self.quantified_by_unnesting(value, symbol, array, all),
        }
    }

    /// The elements, if they are written out or constant.
    fn known_items(&mut self, array: &Expr) -> Option<Vec<Expr>> {
        let (ty, element) = (array.ty(), array.ty().element()?);
        match array {
            Expr::Call { name, args, .. } if name == "array" => Some(args.clone()),
            _ if array.is_volatile() => None,
            _ => {
                let Value::Bytes(bytes) = self.constant(array).ok()?? else { return None };
                let item = |value| {
                    memory::checkpoint();
                    Expr::Literal(value, element)
                };
                Some(expr::array_elements(&bytes, ty).map(item).collect())
            }
        }
    }

    fn quantified_by_unnesting(&mut self, value: Expr, symbol: &str, array: Expr, all: bool) -> Result<Expr> {
        self.check_subquery_is_allowed()?;
        let (value, array) = (self.evaluated_once(value), self.evaluated_once(array));
        refuse(self.has_deferred(&array), &format!("{symbol} ANY or ALL of an array that comes from a subquery"))?;
        let (element, set) = self.elements(array.clone())?;
        let (plan, _) = self.plan_sets(Logical::unit(), vec![set], false)?;
        let found = self.mark(plan, not_if(all, expr::call(symbol, vec![value, element.into()])?));
        let branches = vec![(not(is_null(array)), not_if(all, found))];
        Ok(Expr::Case { branches, otherwise: Box::new(Expr::null(Type::Bool)) })
    }
}

pub(super) fn field_name(access: &AccessExpr) -> Option<&ast::Ident> {
    if let AccessExpr::Dot(ast::Expr::Identifier(name)) = access { Some(name) } else { None }
}

fn field(record: Expr, name: &str) -> Result<Expr> {
    match (record.ty(), name) {
        (Type::Numbered(_), "x" | "n") => expr::call(&format!("({name})"), vec![record]),
        (Type::Numbered(_), _) => {
            let message = format!("could not identify column \"{name}\" in record data type");
            Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message))
        }
        (ty, _) => {
            Err(wrong_use(format!("column notation .{name} applied to type {ty}, which is not a composite type")))
        }
    }
}
