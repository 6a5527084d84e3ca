//! The syntax of JSON that is more than a call: its aggregates, its subscripts, and a path given as VARIADIC.

use expr::{Aggregate, Coercion, Expr, SortKey};
use model::{Result, SqlError, SqlState, Type};

use super::aggregate::Request;
use super::array::array_agg;
use super::{coerce_or, no_such_function, resolve_unknown};
use crate::binder::Binder;
use crate::set_functions::json_function;
use crate::syntax::ast;

pub(super) const AGGREGATES: [&str; 4] = ["json_agg", "jsonb_agg", "json_object_agg", "jsonb_object_agg"];

impl Request<'_, '_> {
    /// Collects each row's piece of JSON in an array, and joins those at the end.
    pub fn json_aggregate(&mut self, name: &str, args: Vec<Expr>, order_by: Vec<SortKey>) -> Result<Expr> {
        let args: Vec<_> = args.into_iter().map(|arg| self.binder.evaluated_once(arg)).collect();
        let piece = match (name, args.as_slice()) {
            ("json_agg", [_]) => expr::call("to_json", args.clone())?,
            ("jsonb_agg", [_]) => expr::call("to_jsonb", args.clone())?,
            ("json_object_agg" | "jsonb_object_agg", [_, _]) => expr::call("(json_member)", args.clone())?,
            _ => return Err(no_such_function(name, &args)),
        };
        let is_composite = matches!(args[0].ty(), Type::Record(_)) || args[0].ty().element().is_some();
        let Aggregate { function, args: pieces, mut order_by, ty, .. } = array_agg(piece, false, order_by)?;
        for arg in args.into_iter().filter(|_| self.distinct) {
            order_by.push(SortKey { expr: resolve_unknown(arg)?, descending: false, nulls_first: false }.by_key());
        }
        let mut joined = vec![self.add(function, pieces, order_by, ty)];
        joined.extend((name == "json_agg").then_some(if is_composite { Expr::TRUE } else { Expr::FALSE }));
        expr::call(&format!("({name})"), joined)
    }
}

/// The operator that does what this function does, but takes its path as an array.
pub(super) fn path_operator(function: &str) -> Option<&'static str> {
    match json_function(function)? {
        "extract_path" => Some("#>"),
        "extract_path_text" => Some("#>>"),
        _ => None,
    }
}

impl Binder<'_> {
    pub(super) fn path_of_array(
        &mut self,
        name: &str,
        operator: &str,
        json: &ast::Expr,
        path: &ast::Expr,
    ) -> Result<Expr> {
        let args = self.scalars([json, path])?;
        let missing = no_such_function(name, &args);
        let types = [if name.starts_with("jsonb") { Type::Jsonb } else { Type::Json }, Type::TEXT_ARRAY];
        let args =
            args.into_iter().zip(types).map(|(arg, ty)| coerce_or(arg, ty, Coercion::Implicit, |_| missing.clone()));
        expr::call(operator, args.collect::<Result<_>>()?)
    }

    /// A subscript is one step of a path, so an integer finds a key too, and a text an element.
    pub(super) fn json_subscript(&mut self, jsonb: Expr, step: &ast::Access) -> Result<Expr> {
        let mismatch = |message: String| SqlError::new(SqlState::DATATYPE_MISMATCH, message);
        let ast::Access::Index(index) = step else {
            return Err(mismatch("jsonb subscript does not support slices".to_owned()));
        };
        let index = self.scalar(index)?;
        if !matches!(index.ty(), Type::Unknown | Type::Int2 | Type::Int4) && !index.ty().is_string() {
            return Err(mismatch(format!("subscript type {} is not supported", index.ty())));
        }
        expr::call("jsonb_extract_path", vec![jsonb, expr::coerce(index, Type::Text, Coercion::Assignment)?])
    }
}
