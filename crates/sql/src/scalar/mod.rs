//! Expressions. Which operator, function or cast applies is for `expr` to say; this turns syntax into calls of it.

mod aggregate;
mod array;
mod comparison;
mod function;
mod literal;
mod naming;
mod statistics;
mod subquery;
mod window;

pub(crate) use comparison::row_fields;
use expr::{Coercion, CompareOp, Expr, unify};
pub(crate) use function::{function_name, no_such_function, plain_call, positional};
pub(crate) use literal::round_time;
use model::{Result, SqlError, SqlState, Type};
use sqlparser::ast::{self, BinaryOperator, UnaryOperator};
pub(crate) use subquery::Deferred;

use crate::binder::Binder;
use crate::scope::{Clause, name_parts};
use crate::syntax::{is_reserved, syntax_error};
use crate::type_name::check_collation;

pub(crate) fn unnested(mut expr: &ast::Expr) -> &ast::Expr {
    while let ast::Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

/// Whether this is the word, and not a quoted name that is spelled like it.
pub(crate) fn is_keyword(expr: &ast::Expr, word: &str) -> bool {
    matches!(expr, ast::Expr::Identifier(name) if name.quote_style.is_none() && name.value == word)
}

pub(crate) fn resolve_unknown(expr: Expr) -> Result<Expr> {
    if expr.ty() == Type::Unknown { expr::coerce(expr, Type::Text, Coercion::Implicit) } else { Ok(expr) }
}

pub(crate) fn is_null(expr: Expr) -> Expr {
    Expr::IsNull(Box::new(expr))
}

pub(crate) fn not(expr: Expr) -> Expr {
    Expr::Not(Box::new(expr))
}

fn not_if(negated: bool, expr: Expr) -> Expr {
    if negated { not(expr) } else { expr }
}

/// Coerces, and words the error when no cast applies.
pub(crate) fn coerce_or(
    expr: Expr,
    to: Type,
    coercion: Coercion,
    mismatch: impl FnOnce(Type) -> SqlError,
) -> Result<Expr> {
    let from = expr.ty();
    expr::coerce(expr, to, coercion).map_err(|error| match error.state {
        SqlState::CANNOT_COERCE | SqlState::DATATYPE_MISMATCH => mismatch(from),
        _ => error,
    })
}

pub(crate) fn argument_of(construct: &str, expr: Expr, to: Type, coercion: Coercion) -> Result<Expr> {
    coerce_or(expr, to, coercion, |from| {
        SqlError::new(
            SqlState::DATATYPE_MISMATCH,
            format!("argument of {construct} must be type {to}, not type {from}"),
        )
    })
}

/// Coerces one or more expressions to their common type, and returns it.
pub(crate) fn unify_in_place(construct: &str, mut exprs: Vec<&mut Expr>) -> Result<Type> {
    let unified = unify(construct, exprs.iter_mut().map(|expr| std::mem::replace(*expr, Expr::TRUE)).collect())?;
    exprs.iter_mut().zip(unified).for_each(|(expr, unified)| **expr = unified);
    Ok(exprs[0].ty())
}

impl Binder<'_> {
    pub fn scalar(&mut self, expr: &ast::Expr) -> Result<Expr> {
        self.nested(|binder| binder.scalar_node(expr))
    }

    pub fn scalars<'e>(&mut self, exprs: impl IntoIterator<Item = &'e ast::Expr>) -> Result<Vec<Expr>> {
        exprs.into_iter().map(|expr| self.scalar(expr)).collect()
    }

    pub fn condition(&mut self, clause: Clause, expr: &ast::Expr) -> Result<Expr> {
        let construct = match clause {
            Clause::On => "JOIN/ON",
            Clause::Check => "CHECK",
            _ => clause.name(),
        };
        self.in_clause(clause, |binder| binder.boolean(construct, expr))
    }

    fn boolean(&mut self, construct: &str, expr: &ast::Expr) -> Result<Expr> {
        argument_of(construct, self.scalar(expr)?, Type::Bool, Coercion::Implicit)
    }

    fn scalar_node(&mut self, node: &ast::Expr) -> Result<Expr> {
        use ast::Expr as Node;
        match node {
            _ if is_keyword(node, "default") => Err(syntax_error("DEFAULT is not allowed in this context")),
            _ if is_keyword(node, "current_schema") => self.scalar_function("current_schema", Vec::new()),
            _ if is_keyword(node, "current_role") => self.scalar_function("current_user", Vec::new()),
            Node::Identifier(name) if name.quote_style.is_none() && is_reserved(&name.value) => {
                Err(syntax_error(format!("syntax error at or near \"{}\"", name.value)))
            }
            Node::Identifier(name) => self.column(&[], &name.value).map(Expr::Column),
            Node::CompoundIdentifier(parts) if let [qualifier @ .., name] = parts.as_slice() => {
                let qualifier: Vec<_> = qualifier.iter().map(|part| part.value.clone()).collect();
                self.column(&qualifier, &name.value).map(Expr::Column)
            }
            Node::Nested(inner) => self.scalar(inner),
            Node::Value(value) => self.literal(&value.value),
            Node::TypedString(ast::TypedString { data_type, value, uses_odbc_syntax: false }) => {
                let text = self.literal(&value.value)?;
                self.typed_literal(text, data_type)
            }
            Node::Interval(interval) => self.interval(interval),
            Node::Cast { kind: ast::CastKind::Cast | ast::CastKind::DoubleColon, expr, data_type, format: None } => {
                let input = match unnested(expr) {
                    Node::Array(array) => self.array(array, crate::type_name::resolve(data_type)?.ty.element())?,
                    _ => self.scalar(expr)?,
                };
                self.cast(input, data_type)
            }
            Node::Collate { expr, collation } => {
                check_collation(&name_parts(collation)?)?;
                self.scalar(expr)
            }
            Node::UnaryOp { op, expr } => self.unary(*op, expr),
            Node::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => self.chain(op, node),
            Node::BinaryOp { left, op, right } => self.binary(left, op, right),
            Node::IsNull(operand) => self.null_test(operand, false),
            Node::IsNotNull(operand) => self.null_test(operand, true),
            Node::IsTrue(operand) => Ok(Expr::Coalesce(vec![self.boolean("IS TRUE", operand)?, Expr::FALSE])),
            Node::IsNotTrue(operand) => {
                Ok(Expr::Coalesce(vec![not(self.boolean("IS NOT TRUE", operand)?), Expr::TRUE]))
            }
            Node::IsFalse(operand) => Ok(Expr::Coalesce(vec![not(self.boolean("IS FALSE", operand)?), Expr::FALSE])),
            Node::IsNotFalse(operand) => Ok(Expr::Coalesce(vec![self.boolean("IS NOT FALSE", operand)?, Expr::TRUE])),
            Node::IsUnknown(operand) => Ok(is_null(self.boolean("IS UNKNOWN", operand)?)),
            Node::IsNotUnknown(operand) => Ok(not(is_null(self.boolean("IS NOT UNKNOWN", operand)?))),
            Node::IsDistinctFrom(left, right) => self.comparison(CompareOp::NotDistinct, left, right).map(not),
            Node::IsNotDistinctFrom(left, right) => self.comparison(CompareOp::NotDistinct, left, right),
            Node::Between { expr, negated, low, high } => self.between(expr, low, high, *negated),
            Node::In { expr, target, negated, global: false } => Ok(not_if(*negated, self.membership(expr, target)?)),
            Node::AnyOp { left, compare_op, right, is_some: _ } => {
                self.quantified(left, &symbol(compare_op), right, false)
            }
            Node::AllOp { left, compare_op, right } => self.quantified(left, &symbol(compare_op), right, true),
            Node::Like { negated, any: false, expr, pattern, escape_char } => {
                self.like(if *negated { "!~~" } else { "~~" }, expr, pattern, escape_char.as_deref())
            }
            Node::ILike { negated, any: false, expr, pattern, escape_char } => {
                self.like(if *negated { "!~~*" } else { "~~*" }, expr, pattern, escape_char.as_deref())
            }
            Node::SimilarTo { negated, expr, pattern, escape_char } => {
                let text = self.scalar(expr)?;
                let pattern = self.call("similar_to_escape", [&**pattern].into_iter().chain(escape_char.as_deref()))?;
                expr::call(if *negated { "!~" } else { "~" }, vec![text, pattern])
            }
            Node::Case { case_token: _, end_token: _, operand, conditions, else_result } => {
                self.case(operand.as_deref(), conditions, else_result.as_deref())
            }
            Node::Exists { subquery, negated } => Ok(not_if(*negated, self.exists(subquery)?)),
            Node::Subquery(query) => match <[Expr; 1]>::try_from(self.subquery_row(query)?) {
                Ok([value]) => Ok(value),
                Err(_) => Err(syntax_error("subquery must return only one column")),
            },
            _ if let Some(query) = array::array_query(node) => self.array_subquery(query),
            Node::Function(function) => self.function(function),
            _ => self.special_function(node),
        }
    }

    fn call<'e>(&mut self, name: &str, args: impl IntoIterator<Item = &'e ast::Expr>) -> Result<Expr> {
        expr::call(name, self.scalars(args)?)
    }

    /// A run of ANDs or ORs, without recursion, so that it may be of any length.
    fn chain(&mut self, operator: &BinaryOperator, node: &ast::Expr) -> Result<Expr> {
        let (construct, mut pending, mut parts) = (operator.to_string(), vec![node], Vec::new());
        while let Some(next) = pending.pop() {
            match unnested(next) {
                ast::Expr::BinaryOp { left, op, right } if op == operator => pending.extend([&**right, &**left]),
                operand => parts.push(self.boolean(&construct, operand)?),
            }
        }
        Ok(if *operator == BinaryOperator::And { Expr::And(parts) } else { Expr::Or(parts) })
    }

    fn unary(&mut self, operator: UnaryOperator, operand: &ast::Expr) -> Result<Expr> {
        match (operator, operand) {
            (UnaryOperator::Not, _) => self.boolean("NOT", operand).map(not),
            // PostgreSQL reads -2^2 as (-2)^2, and `sqlparser` as -(2^2).
            (UnaryOperator::Minus, ast::Expr::BinaryOp { left, op: BinaryOperator::PGExp, right }) => {
                let base = self.nested(|binder| binder.unary(operator, left))?;
                expr::call("^", vec![base, self.scalar(right)?])
            }
            (UnaryOperator::Minus, _) if let Some(digits) = literal::digits(unnested(operand)) => {
                expr::number_literal(&format!("-{digits}"))
            }
            _ => self.call(&operator.to_string(), [operand]),
        }
    }

    fn binary(&mut self, left: &ast::Expr, operator: &BinaryOperator, right: &ast::Expr) -> Result<Expr> {
        let symbol = symbol(operator);
        match comparison::compare_op(&symbol) {
            Some(op) => self.comparison(op, left, right),
            None if *operator == BinaryOperator::Overlaps => self.overlaps(left, right),
            None => self.call(&symbol, [left, right]),
        }
    }

    fn like(
        &mut self,
        symbol: &str,
        text: &ast::Expr,
        pattern: &ast::Expr,
        escape: Option<&ast::Expr>,
    ) -> Result<Expr> {
        let text = self.scalar(text)?;
        let pattern = match escape {
            Some(escape) => self.call("like_escape", [pattern, escape])?,
            None => self.scalar(pattern)?,
        };
        expr::call(symbol, vec![text, pattern])
    }

    fn case(
        &mut self,
        operand: Option<&ast::Expr>,
        branches: &[ast::CaseWhen],
        otherwise: Option<&ast::Expr>,
    ) -> Result<Expr> {
        let operand = match operand {
            Some(operand) => {
                let operand = resolve_unknown(self.scalar(operand)?)?;
                Some(self.evaluated_once(operand))
            }
            None => None,
        };
        let mut conditions = Vec::new();
        let mut results = vec![otherwise.map_or(Ok(Expr::null(Type::Unknown)), |otherwise| self.scalar(otherwise))?];
        for ast::CaseWhen { condition, result } in branches {
            conditions.push(match &operand {
                Some(operand) => expr::compare(CompareOp::Eq, self.copy_of(operand)?, self.scalar(condition)?)?,
                None => self.boolean("CASE/WHEN", condition)?,
            });
            results.push(self.scalar(result)?);
        }
        let mut results = unify("CASE", results)?;
        let otherwise = Box::new(results.remove(0));
        Ok(Expr::Case { branches: conditions.into_iter().zip(results).collect(), otherwise })
    }
}

fn symbol(operator: &BinaryOperator) -> String {
    match operator {
        BinaryOperator::PGCustomBinaryOperator(parts) => parts.join("."),
        _ => operator.to_string(),
    }
}
