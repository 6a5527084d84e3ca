//! Carries a check over a change of its columns' types.
//!
//! PostgreSQL prints the check with every cast that the old types implied, and reads that for the new types. A stored
//! check has only the casts that were written, so the others are written in here. The bound expression is no guide to
//! them: it folds the casts of literals, and has some that PostgreSQL's operators do without, as between integers.
//!
//! Only operations on the changed columns are rewritten. A check stays as it is if the new types imply the same casts.

use expr::Expr as Bound;
use itertools::{Itertools, izip};
use model::catalog::{Definition, Table};
use model::oids::TYPES;
use model::{Result, Type};

use super::{exact_sql, pinned_object};
use crate::ast::{Access, Expr, ExprKind, Literal, QuantifiedSet, TypeName};
use crate::binder::Binder;
use crate::recorder::Recorded;
use crate::scope::{Clause, Level};
use crate::syntax::parse_expr;
use crate::type_name;

impl Binder<'_> {
    /// What a check of `old` is for `new`, which has the same columns. It fails if the check has no meaning there.
    pub fn retyped_check(&self, old: &Table, new: &Table, check: &Definition) -> Result<Definition> {
        let pairs = old.columns.iter().zip(&new.columns);
        let changed: Vec<_> = pairs.filter(|(old, new)| old.ty != new.ty).map(|(old, _)| old.name.as_str()).collect();
        let written = parse_expr(&exact_sql(&self.catalog, check, &old.columns)?)?;
        let with_casts = |table: &Table, condition: &Expr| self.with_implied_casts(table, &changed, condition);
        // An earlier release may have left the check without a meaning, which this change restores.
        let Ok(carried) = with_casts(old, &written) else { return with_casts(new, &written).map(|_| check.clone()) };
        let meant = with_casts(new, &carried)?;
        if with_casts(new, &written).is_ok_and(|unchanged| unchanged == meant) {
            return Ok(check.clone());
        }
        let mut binder = self.recording();
        binder.record_stored_text();
        let values: Vec<_> = new.columns.iter().map(|column| binder.columns.add(&column.name, column.ty)).collect();
        let row = binder.row_of(new, &values);
        binder.row_condition(Clause::Check, &carried, row)?;
        binder.recorded_check(new, &carried, &values)
    }

    fn record_stored_text(&mut self) {
        self.recorder.start(Box::new(Recorded { is_of_stored_text: true, ..Recorded::default() }));
    }

    fn with_implied_casts(&self, table: &Table, changed: &[&str], condition: &Expr) -> Result<Expr> {
        let mut binder = self.describing();
        binder.calls.are_only_defined = true;
        let values: Vec<_> = table.columns.iter().map(|column| binder.columns.add(&column.name, column.ty)).collect();
        let row = binder.row_of(table, &values);
        binder.row_condition(Clause::Check, condition, row)?;
        let level = Level { sources: vec![binder.row_of(table, &values)], clause: Clause::Check, ..Level::default() };
        let mut condition = condition.clone();
        binder.in_level(level, |binder| binder.write_casts(&mut condition, changed))?;
        Ok(condition)
    }

    /// Returns whether the expression uses one of the changed columns.
    fn write_casts(&mut self, node: &mut Expr, changed: &[&str]) -> Result<bool> {
        if let ExprKind::Column(name) = &mut node.kind {
            return Ok(name.last().is_some_and(|name| changed.contains(&name.as_str())));
        }
        let mut is_affected = false;
        for operand in operands(node) {
            is_affected |= self.nested(|binder| binder.write_casts(operand, changed))?;
        }
        if is_affected {
            self.cast_operands(node)?;
        }
        Ok(is_affected)
    }

    fn cast_operands(&mut self, node: &mut Expr) -> Result<()> {
        match &mut node.kind {
            ExprKind::Cast(operand, target) if self.is_idle_cast(operand, target)? => *node = (**operand).clone(),
            ExprKind::Prefix(operator, operand) => self.cast_arguments(operator, vec![operand])?,
            ExprKind::Infix(left, operator, right) => self.cast_arguments(operator, vec![left, right])?,
            ExprKind::IsDistinct { left, right, .. } => self.cast_arguments("=", vec![left, right])?,
            ExprKind::Between { value, low, high, symmetric, negated } => {
                let (operators, is_any) = if *negated { (["<", ">"], true) } else { ([">=", "<="], false) };
                let mut ranges = Vec::new();
                for bounds in [[&**low, high], [high, low]].into_iter().take(1 + usize::from(*symmetric)) {
                    let tests = operators.into_iter().zip(bounds).map(|(op, bound)| self.operation(value, op, bound));
                    ranges.push(joined(is_any, tests.try_collect()?));
                }
                *node = joined(!is_any, ranges);
            }
            ExprKind::InList { value, items, negated } => *node = self.list_test(value, items, *negated)?,
            ExprKind::Quantified { value, operator, set: QuantifiedSet::Array(array), .. } => {
                self.cast_quantified(value, operator, array)?
            }
            ExprKind::Case { operand, branches, otherwise } => {
                if let Some(operand) = operand {
                    let ty = self.type_of(operand)?;
                    // PostgreSQL prints no cast here but that of a quoted literal.
                    for (sought, _) in branches.iter_mut() {
                        if self.type_of(sought)? == Type::Unknown {
                            cast(sought, Type::Unknown, expr::operand_types("=", &[ty, Type::Unknown])[1]);
                        }
                    }
                }
                let otherwise = otherwise.get_or_insert_with(|| Box::new(ExprKind::Literal(Literal::Null).into()));
                self.cast_alike(
                    [&mut **otherwise].into_iter().chain(branches.iter_mut().map(|it| &mut it.1)).collect(),
                )?;
            }
            ExprKind::Array(items) => self.cast_alike(items.iter_mut().collect())?,
            // PostgreSQL prints SQL's own syntax with no casts but those of quoted literals.
            ExprKind::Call(call) if call.sql_syntax().is_some() => {
                let types: Vec<_> = call.args.iter().map(|arg| self.type_of(arg)).try_collect()?;
                for (arg, from, to) in izip!(&mut call.args, &types, expr::operand_types(&call.name, &types)) {
                    if *from == Type::Unknown {
                        cast(arg, *from, to);
                    }
                }
            }
            ExprKind::Call(call) => match (call.name.as_str(), call.args.as_mut_slice()) {
                ("coalesce" | "greatest" | "least", args) => self.cast_alike(args.iter_mut().collect())?,
                ("nullif", [left, right]) => self.cast_arguments("=", vec![left, right])?,
                // Its first argument is a keyword.
                ("extract", _) => {}
                (name, [operand]) if self.is_idle_call(name, operand)? => *node = operand.clone(),
                (name, args) if pinned_object(name).is_none() => {
                    self.cast_arguments(name, args.iter_mut().collect())?
                }
                _ => self.cast_for_routine(node)?,
            },
            _ => {}
        }
        Ok(())
    }

    fn type_of(&mut self, node: &Expr) -> Result<Type> {
        Ok(self.scalar(node)?.ty().unconstrained())
    }

    /// PostgreSQL keeps no cast of a value to the type that it has.
    fn is_idle_cast(&mut self, operand: &Expr, target: &TypeName) -> Result<bool> {
        let Ok(target) = type_name::resolve(target) else { return Ok(false) };
        let ty = match &operand.kind {
            ExprKind::Array(_) => return Ok(false),
            ExprKind::Column(_) | ExprKind::Cast(..) => self.scalar(operand)?.ty(),
            _ => self.type_of(operand)?,
        };
        Ok(ty == target.ty && target.second_digits.is_none())
    }

    /// Nor does it keep a cast that is written as a call, such as `date(day)`.
    fn is_idle_call(&mut self, name: &str, operand: &Expr) -> Result<bool> {
        let Ok(target) = type_name::by_name(name, &[]) else { return Ok(false) };
        Ok(!matches!(&operand.kind, ExprKind::NamedArgument(..) | ExprKind::Variadic(_))
            && self.type_of(operand)? == target.ty)
    }

    fn cast_arguments(&mut self, name: &str, mut args: Vec<&mut Expr>) -> Result<()> {
        if let [Expr { kind: ExprKind::Row(left), .. }, Expr { kind: ExprKind::Row(right), .. }] = args.as_mut_slice() {
            let mut fields = left.iter_mut().zip(right);
            return fields.try_for_each(|(a, b)| self.nested(|binder| binder.cast_arguments(name, vec![a, b])));
        }
        if args.iter().any(|arg| matches!(arg.kind, ExprKind::NamedArgument(..) | ExprKind::Variadic(_))) {
            return Ok(());
        }
        let types: Vec<_> = args.iter().map(|arg| self.type_of(arg)).try_collect()?;
        for ((arg, from), to) in args.into_iter().zip(&types).zip(expr::operand_types(name, &types)) {
            cast(arg, *from, to);
        }
        Ok(())
    }

    /// The casts for a user's function are those that a new check would be stored with.
    fn cast_for_routine(&mut self, node: &mut Expr) -> Result<()> {
        self.record_stored_text();
        let bound = self.scalar(node);
        let recorded = self.recorder.stop().expect("it was just set");
        let ExprKind::Call(call) = &mut node.kind else { return Ok(()) };
        let casts = recorded.routines.get(&call.id()).map_or(&[][..], |(_, casts)| casts);
        for (arg, to) in call.args.iter_mut().zip(casts) {
            let arg = if let ExprKind::NamedArgument(_, value) = &mut arg.kind { &mut **value } else { arg };
            if let Some(to) = to.filter(|_| !matches!(&mut arg.kind, ExprKind::Variadic(_))) {
                cast(arg, self.type_of(arg)?, to);
            }
        }
        bound.map(drop)
    }

    fn cast_alike(&mut self, values: Vec<&mut Expr>) -> Result<()> {
        let types: Vec<_> = values.iter().map(|value| self.type_of(value)).try_collect()?;
        if let Ok(common) = expr::common_type("CHECK", &types) {
            values.into_iter().zip(types).for_each(|(value, from)| cast(value, from, common));
        }
        Ok(())
    }

    fn cast_quantified(&mut self, value: &mut Expr, operator: &str, array: &mut Expr) -> Result<()> {
        let array_type = self.type_of(array)?;
        let types = [self.type_of(value)?, array_type.element().map_or(Type::Unknown, Type::unconstrained)];
        let wanted = expr::operand_types(operator, &types);
        cast(value, types[0], wanted[0]);
        if let Some(to) = wanted[1].array().filter(|_| wanted[1] != types[1]) {
            cast(array, array_type, to);
        }
        Ok(())
    }

    fn operation(&mut self, left: &Expr, operator: &str, right: &Expr) -> Result<Expr> {
        let mut operation =
            ExprKind::Infix(Box::new(left.clone()), operator.to_owned(), Box::new(right.clone())).into();
        self.cast_operands(&mut operation)?;
        Ok(operation)
    }

    /// PostgreSQL makes an array of the items of IN that use no column, if there are several, and compares with each other one.
    fn list_test(&mut self, value: &Expr, items: &[Expr], negated: bool) -> Result<Expr> {
        let operator = if negated { "<>" } else { "=" };
        let bound: Vec<Bound> = self.scalars(items)?;
        let (fixed, others): (Vec<_>, Vec<_>) = items.iter().zip(&bound).partition(|(_, it)| self.is_fixed(it));
        let types = [self.type_of(value)?].into_iter().chain(fixed.iter().map(|(_, it)| it.ty().unconstrained()));
        let common = expr::common_type("IN", &types.collect_vec()).ok();
        let mut tests = Vec::new();
        let mut compared = items.iter().collect_vec();
        if let Some(common) = common.filter(|ty| fixed.len() > 1 && !ty.has_records() && ty.element().is_none()) {
            let mut elements = Vec::new();
            for (item, bound) in fixed {
                let mut element = item.clone();
                cast(&mut element, bound.ty(), common);
                elements.push(element);
            }
            let mut value = Box::new(value.clone());
            let mut array = Box::new(ExprKind::Array(elements).into());
            self.cast_quantified(&mut value, operator, &mut array)?;
            let set = QuantifiedSet::Array(array);
            tests.push(ExprKind::Quantified { value, operator: operator.to_owned(), set, all: negated }.into());
            compared = others.into_iter().map(|(item, _)| item).collect();
        }
        for item in compared {
            tests.push(self.operation(value, operator, item)?);
        }
        Ok(joined(!negated, tests))
    }
}

fn joined(is_any: bool, mut tests: Vec<Expr>) -> Expr {
    match tests.len() {
        1 => tests.remove(0),
        _ if is_any => ExprKind::Or(tests).into(),
        _ => ExprKind::And(tests).into(),
    }
}

/// Lengths and scales play no part in an implied cast.
fn cast(node: &mut Expr, from: Type, to: Type) {
    let element = to.element().unwrap_or(to);
    if let ExprKind::Collate(operand, _) = &mut node.kind
        && element.is_string()
    {
        return cast(operand, from, to);
    }
    let is_needed = from.unconstrained() != to.unconstrained() && to != Type::Unknown && !to.has_records();
    if let Some(known) = TYPES.iter().find(|known| is_needed && known.oid == element.oid()) {
        let target = TypeName {
            name: known.name.to_owned(),
            modifiers: Vec::new(),
            is_array: element != to,
            has_quoted_dot: false,
            schema: None,
            position: Default::default(),
        };
        let operand = std::mem::replace(node, ExprKind::Default.into());
        *node = ExprKind::Cast(Box::new(operand), Box::new(target)).into();
    }
}

/// A check has no subqueries, aggregates or windows.
fn operands(node: &mut Expr) -> Vec<&mut Expr> {
    match &mut node.kind {
        ExprKind::Cast(operand, _) => match &mut **operand {
            // The cast gives the elements their type, so they need have none in common.
            Expr { kind: ExprKind::Array(items), .. } => items.iter_mut().collect(),
            operand => vec![operand],
        },
        ExprKind::Collate(operand, _) | ExprKind::Prefix(_, operand) | ExprKind::Not(operand) => vec![operand],
        ExprKind::IsNull { operand, .. } | ExprKind::IsTruth { operand, .. } => vec![operand],
        ExprKind::NamedArgument(_, operand) | ExprKind::Variadic(operand) => vec![operand],
        ExprKind::Infix(left, _, right) | ExprKind::IsDistinct { left, right, .. } => vec![left, right],
        ExprKind::Quantified { value, set: QuantifiedSet::Array(array), .. } => vec![value, array],
        ExprKind::And(list) | ExprKind::Or(list) | ExprKind::Array(list) | ExprKind::Row(list) => {
            list.iter_mut().collect()
        }
        ExprKind::Between { value, low, high, .. } => vec![value, low, high],
        ExprKind::InList { value, items, .. } => [&mut **value].into_iter().chain(items).collect(),
        ExprKind::Case { operand, branches, otherwise } => {
            let arms = branches.iter_mut().flat_map(|(condition, result)| [condition, result]);
            operand.as_deref_mut().into_iter().chain(arms).chain(otherwise.as_deref_mut()).collect()
        }
        ExprKind::Access(root, path) => {
            let subscripts = path.iter_mut().flat_map(|step| match step {
                Access::Index(index) => vec![index],
                Access::Slice(lower, upper) => lower.iter_mut().chain(upper).collect(),
                Access::Field(..) | Access::AllFields(_) => Vec::new(),
            });
            [&mut **root].into_iter().chain(subscripts).collect()
        }
        ExprKind::Call(call) => call.args.iter_mut().collect(),
        _ => Vec::new(),
    }
}
