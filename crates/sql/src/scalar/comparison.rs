//! Comparisons of values and of rows: the operators, BETWEEN, IN, ANY and ALL.
//!
//! Two rows that are both written out are compared field by field, so a NULL may leave the answer unknown. Any other row is a
//! [record](super::record), in which NULL equals NULL.

use expr::{Column, ColumnId, CompareOp, Expr};
use itertools::Itertools;
use model::{Result, SqlError, SqlState, Type};
use plan::logical::Logical;

use super::{is_null, not, not_if, resolve_unknown};
use crate::binder::Binder;
use crate::syntax::{ast, syntax_error, too_complex};

/// Each further field of `<` between rows nests the expression, and repeats all before it.
const MAX_ORDERED_FIELDS: usize = 100;

/// `pg_dump` tests `typname[0] = '_'`. A `"char"` cannot hold the first byte of a letter beyond ASCII, so this compares that letter.
fn first_character(left: Expr, op: CompareOp, right: &Expr) -> Result<Expr> {
    let is_one_byte = matches!(right, Expr::Literal(model::Value::Text(it), Type::Unknown) if it.len() == 1);
    match left {
        Expr::Cast { input, to: Type::InternalChar, .. }
            if op == CompareOp::Eq
                && is_one_byte
                && matches!(&*input, Expr::Cast { input: name, .. } if name.ty() == Type::Name) =>
        {
            expr::call("left", vec![*input, expr::number_literal("1")?])
        }
        other => Ok(other),
    }
}

pub(super) fn compare_op(symbol: &str) -> Option<CompareOp> {
    Some(match symbol {
        "=" => CompareOp::Eq,
        "<>" => CompareOp::NotEq,
        "<" => CompareOp::Lt,
        "<=" => CompareOp::LtEq,
        ">" => CompareOp::Gt,
        ">=" => CompareOp::GtEq,
        _ => return None,
    })
}

pub(super) fn any(mut parts: Vec<Expr>) -> Expr {
    if parts.len() > 1 { Expr::Or(parts) } else { parts.pop().unwrap_or(Expr::FALSE) }
}

/// The fields of `(a, b)` or `ROW(a, b)`.
pub(super) fn row_fields(expr: &ast::Expr) -> Option<&[ast::Expr]> {
    if let ast::ExprKind::Row(fields) = &expr.kind { Some(fields) } else { None }
}

impl Binder<'_> {
    /// A row's fields, a subquery's columns, or else one value.
    pub fn row(&mut self, expr: &ast::Expr) -> Result<Vec<Expr>> {
        match &expr.kind {
            ast::ExprKind::Row(fields) => self.row_items(fields),
            ast::ExprKind::Subquery(query) => Ok(match <[Expr; 1]>::try_from(self.subquery_row(query)?) {
                Ok([value]) => vec![self.sharing_keys(expr, value)],
                Err(fields) => fields,
            }),
            _ => Ok(vec![self.scalar(expr)?]),
        }
    }

    pub(super) fn comparison(&mut self, op: CompareOp, left: &ast::Expr, right: &ast::Expr) -> Result<Expr> {
        if row_fields(left).is_none() || !matches!(&right.kind, ast::ExprKind::Row(_) | ast::ExprKind::Subquery(_)) {
            let left = self.scalar(left)?;
            let right = self.scalar(right)?;
            let right = self.shapes.in_shape_of(&left, right);
            let left = first_character(left, op, &right)?;
            return self.collations.compare(op, left, right);
        }
        let left = self.row(left)?;
        let right = self.row(right)?;
        self.compare_rows(op, left, right)
    }

    fn compare_rows(&mut self, op: CompareOp, left: Vec<Expr>, right: Vec<Expr>) -> Result<Expr> {
        crate::refusal::refuse(left.is_empty() && right.is_empty(), "comparing rows without fields")?;
        if left.len() != right.len() {
            let is_untyped =
                |side: &[Expr]| matches!(side, [only] if matches!(only.ty(), Type::Unknown | Type::Record(_)));
            crate::refusal::refuse(
                is_untyped(&left) || is_untyped(&right),
                "comparing a row with an untyped value or a record here",
            )?;
            return Err(syntax_error("unequal number of entries in row expressions"));
        }
        let mut pairs = left.into_iter().zip(right);
        let strict = match op {
            CompareOp::Eq | CompareOp::NotDistinct => {
                return Ok(Expr::all(pairs.map(|(a, b)| expr::compare(op, a, b)).try_collect()?));
            }
            CompareOp::NotEq => return Ok(any(pairs.map(|(a, b)| expr::compare(op, a, b)).try_collect()?)),
            _ if pairs.len() > MAX_ORDERED_FIELDS => return Err(too_complex()),
            CompareOp::Lt | CompareOp::LtEq => CompareOp::Lt,
            CompareOp::Gt | CompareOp::GtEq => CompareOp::Gt,
        };
        // PostgreSQL never folds it.
        self.modifiers.stable_values += usize::from(pairs.len() > 1);
        let (a, b) = pairs.next_back().expect("rows are not empty");
        pairs.try_rfold(self.collations.compare(op, a, b)?, |rest, (a, b)| {
            let a = self.evaluated_once(a);
            let b = self.evaluated_once(b);
            let [first, second] = [self.copy_of(&a)?, self.copy_of(&b)?];
            let decided = self.collations.compare(strict, first, second)?;
            Ok(Expr::Or(vec![decided, Expr::And(vec![expr::compare(CompareOp::Eq, a, b)?, rest])]))
        })
    }

    fn copy_of_row(&mut self, row: &[Expr]) -> Result<Vec<Expr>> {
        row.iter().map(|field| self.copy_of(field)).collect()
    }

    /// A row IS NULL when all its fields are, and IS NOT NULL when none is.
    pub(super) fn null_test(&mut self, operand: &ast::Expr, negated: bool) -> Result<Expr> {
        let fields = match &operand.kind {
            ast::ExprKind::Star(name) => self.whole_row(operand, name)?,
            ast::ExprKind::Row(fields) => self.row_items(fields)?,
            _ => match self.scalar(operand)? {
                record if matches!(record.ty(), Type::Record(_)) => {
                    return expr::call(
                        "(all_fields_null)",
                        vec![record, if negated { Expr::FALSE } else { Expr::TRUE }],
                    );
                }
                value => vec![value],
            },
        };
        if matches!(&operand.kind, ast::ExprKind::Star(_) | ast::ExprKind::Row(_)) {
            self.note_tested_row(&fields);
        }
        // The test gives a parameter no type, so that `$1 IS NULL OR id = $1` works.
        let typed = |field| if matches!(field, Expr::Parameter(..)) { Ok(field) } else { resolve_unknown(field) };
        let test = |field| typed(field).map(|field| not_if(negated, is_null(field)));
        Ok(Expr::all(fields.into_iter().map(test).try_collect()?))
    }

    pub(super) fn between(
        &mut self,
        value: &ast::Expr,
        low: &ast::Expr,
        high: &ast::Expr,
        symmetric: bool,
        negated: bool,
    ) -> Result<Expr> {
        if self.parameter_uses.is_in_postgres_order {
            // The comparison with the first bound gives parameters their types before the second is read.
            self.comparison(CompareOp::GtEq, value, low)?;
        }
        let value = self.row(value)?;
        let low = self.row(low)?;
        let high = self.row(high)?;
        let within = |binder: &mut Self, low: &[Expr], high: &[Expr]| {
            let mut against = |op, bound: &[Expr]| {
                let value = binder.repetition_of(&value)?;
                let bound = binder.repetition_of(bound)?;
                binder.compare_rows(op, value, bound)
            };
            let test = match negated {
                false => Expr::And(vec![against(CompareOp::GtEq, low)?, against(CompareOp::LtEq, high)?]),
                true => Expr::Or(vec![against(CompareOp::Lt, low)?, against(CompareOp::Gt, high)?]),
            };
            Ok::<_, SqlError>(binder.guard_branches(test))
        };
        let mut test = within(self, &low, &high)?;
        if symmetric {
            let both = vec![test, within(self, &high, &low)?];
            test = self.guard_branches(if negated { Expr::And(both) } else { Expr::Or(both) });
        }
        self.recorder.note_unused(value.iter().chain(&low).chain(&high));
        Ok(test)
    }

    pub(super) fn membership(&mut self, value: &ast::Expr, items: &[ast::Expr]) -> Result<Expr> {
        if row_fields(value).is_none() {
            let value = self.scalar(value)?;
            let items = self.scalars(items)?;
            let items = expr::items_of_in(value.ty(), items, |item| self.is_fixed(item))?;
            let is_volatile = value.is_volatile() || self.deferred.waits_for(&value, Expr::is_volatile);
            return if is_volatile { self.in_list_with_calls(value, items) } else { self.in_list(value, items) };
        }
        let value = self.row(value)?;
        let equal = |item| {
            let value = self.repetition_of(&value)?;
            let item = self.row(item)?;
            self.compare_rows(CompareOp::Eq, value, item)
        };
        let tests = items.iter().map(equal).try_collect()?;
        self.recorder.note_unused(&value);
        Ok(self.guard_branches(any(tests)))
    }

    /// Whether it uses no column of its own query. It may use those of outer ones, and a function's arguments.
    pub fn is_fixed(&self, item: &Expr) -> bool {
        let is_outer = |id: &ColumnId| {
            let sources = self.levels.iter().rev().skip(1).flat_map(|level| &level.sources);
            sources.flat_map(|source| &source.fields).any(|field| field.column.id == *id)
        };
        let is_given = |id: &ColumnId| self.deferred.contains(id) || self.calls.variables.uses(*id) || is_outer(id);
        self.deferred.columns_needed_by(item).iter().all(is_given)
    }

    /// PostgreSQL computes the value once for all the items that use no column of their own query, if there are several.
    /// Then it computes it again for each other item, until one is equal.
    fn in_list_with_calls(&mut self, value: Expr, mut items: Vec<Expr>) -> Result<Expr> {
        let are_listed = items.iter().filter(|item| self.is_fixed(item)).count() > 1;
        let listed: Vec<_> = items.extract_if(.., |item| are_listed && self.is_fixed(item)).collect();
        let mut tests = Vec::new();
        if are_listed {
            let value = self.repetition_of(std::slice::from_ref(&value))?.remove(0);
            tests.push(self.in_list(value, listed)?);
        }
        for item in items {
            let value = self.repetition_of(std::slice::from_ref(&value))?.remove(0);
            tests.push(expr::compare(CompareOp::Eq, value, item)?);
        }
        Ok(self.guard_branches(any(tests)))
    }

    /// The constants make a list, and each other item an equality, which the planner can join on.
    pub(super) fn in_list(&mut self, value: Expr, items: Vec<Expr>) -> Result<Expr> {
        let value = self.evaluated_once(value);
        let (constants, mut others): (Vec<_>, Vec<_>) = items.into_iter().partition(|item| item.columns().is_empty());
        let mut tests = Vec::new();
        if constants.len() > 1 {
            tests.push(expr::in_list(self.copy_of(&value)?, constants)?);
        } else {
            others.extend(constants);
        }
        for item in others {
            tests.push(expr::compare(CompareOp::Eq, self.copy_of(&value)?, item)?);
        }
        self.recorder.note_unused([&value]);
        Ok(any(tests))
    }

    /// `value op ANY (...)`, or ALL.
    pub(super) fn quantified(
        &mut self,
        value: &ast::Expr,
        symbol: &str,
        set: &ast::QuantifiedSet,
        all: bool,
    ) -> Result<Expr> {
        match set {
            ast::QuantifiedSet::Query(query) => self.quantified_subquery(value, row_fields(value), symbol, query, all),
            ast::QuantifiedSet::Array(array) if let ast::ExprKind::ArraySubquery(query) = &array.kind => {
                // A row is one value here, as an element is.
                let fields = row_fields(value).filter(|_| self.row_reading.is_earlier());
                let test = self.quantified_subquery(value, fields, symbol, query, all)?;
                Ok(test)
            }
            ast::QuantifiedSet::Array(array) => {
                let value = self.scalar(value)?;
                let array = self.scalar(array)?;
                self.quantified_array(value, symbol, array, all)
            }
        }
    }

    fn quantified_subquery(
        &mut self,
        value: &ast::Expr,
        fields: Option<&[ast::Expr]>,
        symbol: &str,
        query: &ast::Query,
        all: bool,
    ) -> Result<Expr> {
        let early = self.parameter_uses.is_in_postgres_order.then(|| self.subquery(query)).transpose()?;
        let value = match fields {
            Some(fields) => self.row_items(fields)?,
            None => vec![self.scalar(value)?],
        };
        let value: Vec<_> = value.into_iter().map(|field| self.evaluated_once(field)).collect();
        let (plan, columns) = early.map_or_else(|| self.subquery(query), Ok)?;
        if columns.len() != value.len() {
            let amount = if columns.len() > value.len() { "many" } else { "few" };
            return Err(syntax_error(format!("subquery has too {amount} columns")));
        }
        self.quantified_rows(value, symbol, plan, columns, all)
    }

    pub(super) fn quantified_rows(
        &mut self,
        value: Vec<Expr>,
        symbol: &str,
        plan: Logical,
        columns: Vec<Column>,
        all: bool,
    ) -> Result<Expr> {
        // `a op ALL (...)` is `NOT (NOT (a op b) for ANY b)`.
        let columns =
            value.iter().zip(columns).map(|(field, column)| self.shapes.in_shape_of(field, column.into())).collect();
        let mut test = match compare_op(symbol).filter(|_| all) {
            Some(op) => self.compare_rows(opposite(op), value, columns)?,
            None => match self.apply(symbol, value, columns)? {
                test if test.ty() == Type::Bool => not_if(all, test),
                other => {
                    let message = format!("row comparison operator must yield type boolean, not type {}", other.ty());
                    return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
                }
            },
        };
        self.record_operand(&mut test)?;
        Ok(not_if(all, self.mark(plan, test)))
    }

    pub(super) fn apply(&mut self, symbol: &str, left: Vec<Expr>, right: Vec<Expr>) -> Result<Expr> {
        match compare_op(symbol) {
            Some(op) => self.compare_rows(op, left, right),
            None => self.collations.call(symbol, [left, right].concat()),
        }
    }

    /// Whether two periods, each given by its ends or by its start and length, share a moment.
    pub(super) fn overlaps(&mut self, left: [&ast::Expr; 2], right: [&ast::Expr; 2]) -> Result<Expr> {
        let mut bind = |operand| self.scalar(operand).map(|operand| self.evaluated_once(operand));
        let left = [bind(left[0])?, bind(left[1])?];
        let right = [bind(right[0])?, bind(right[1])?];
        let ty = type_of_moments(&left.iter().chain(&right).map(Expr::ty).collect_vec());
        // Where clocks skip, a cast to `timestamptz` keeps neither order nor distance. So it comes before all else.
        let converted = |operand: Expr| match (operand.ty(), ty) {
            (Type::Date | Type::Timestamp | Type::Unknown, Some(ty)) => {
                expr::coerce(operand, ty, expr::Coercion::Implicit)
            }
            _ => Ok(operand),
        };
        let mut period = |[start, end]: [Expr; 2]| {
            let start = converted(start)?;
            let end = converted(end)?;
            let end = if end.ty() == Type::Interval { expr::call("+", vec![self.copy_of(&start)?, end])? } else { end };
            // As in PostgreSQL, a period with one NULL end starts at the other.
            let ends = [start, end];
            let both_known = not(Expr::Or(self.copy_of_row(&ends)?.into_iter().map(is_null).collect()));
            self.recorder.note_unused(&ends);
            let mut first = expr::call("least", self.copy_of_row(&ends)?)?;
            let mut last = expr::call("greatest", ends.to_vec())?;
            self.record_operand(&mut first)?;
            self.record_operand(&mut last)?;
            let otherwise = Box::new(Expr::null(last.ty()));
            Ok::<_, SqlError>((first, Expr::Case { branches: vec![(both_known, last)], otherwise }))
        };
        let ((start1, end1), (start2, end2)) = (period(left)?, period(right)?);
        let compare = |op, a: &Expr, b: &Expr| expr::compare(op, a.clone(), b.clone());
        let ends_known =
            Expr::Or(vec![compare(CompareOp::Eq, &end1, &end2)?, compare(CompareOp::NotEq, &end1, &end2)?]);
        let starts_within = |start, other_end, own_end| {
            Ok::<_, SqlError>(Expr::Or(vec![
                compare(CompareOp::Lt, start, other_end)?,
                compare(CompareOp::Lt, own_end, other_end)?,
            ]))
        };
        let branches = vec![
            (compare(CompareOp::Gt, &start1, &start2)?, starts_within(&start1, &end2, &end1)?),
            (compare(CompareOp::Lt, &start1, &start2)?, starts_within(&start2, &end1, &end2)?),
            (compare(CompareOp::Eq, &start1, &start2)?, ends_known),
        ];
        self.copy_of(&Expr::Case { branches, otherwise: Box::new(Expr::null(Type::Bool)) })
    }
}

/// PostgreSQL has no OVERLAPS of dates, and prefers that of `timestamptz`.
fn type_of_moments(operands: &[Type]) -> Option<Type> {
    let widest = [Type::TimestampTz, Type::Timestamp, Type::Date].into_iter().find(|ty| operands.contains(ty))?;
    Some(if widest == Type::Date { Type::TimestampTz } else { widest })
}

pub(super) fn opposite(op: CompareOp) -> CompareOp {
    match op {
        CompareOp::Eq | CompareOp::NotDistinct => CompareOp::NotEq,
        CompareOp::NotEq => CompareOp::Eq,
        CompareOp::Lt => CompareOp::GtEq,
        CompareOp::LtEq => CompareOp::Gt,
        CompareOp::Gt => CompareOp::LtEq,
        CompareOp::GtEq => CompareOp::Lt,
    }
}
