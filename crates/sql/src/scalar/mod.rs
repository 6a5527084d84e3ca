//! Expressions. Which operator, function or cast applies is for `expr` to say; this turns syntax into calls of it.

pub(crate) mod aggregate;
mod array;
mod borrowed;
mod comparison;
mod function;
mod holistic_windows;
mod json;
mod literal;
mod long_arrays;
mod long_constant;
mod record;
mod statistics;
mod subquery;
mod window;

use expr::{Coercion, Collation, CompareOp, Derivation, Expr, unify};
pub(crate) use function::no_such_function;
pub(crate) use literal::round_time;
use model::{Result, SqlError, SqlState, Type};
pub(crate) use record::is_expansion;

use crate::binder::Binder;
use crate::blame::blame_mismatch;
use crate::invocation::ExprSite;
use crate::mentions::Mention;
use crate::scope::Clause;
use crate::syntax::{ast, syntax_error};
use crate::type_name::check_collatable;

pub(crate) fn resolve_unknown(expr: Expr) -> Result<Expr> {
    if expr.ty() == Type::Unknown { expr::coerce(expr, Type::Text, Coercion::Implicit) } else { Ok(expr) }
}

/// A value by which rows are to be sorted, grouped or told apart.
pub(crate) fn comparable(expr: Expr) -> Result<Expr> {
    check_comparable(expr.ty())?;
    resolve_unknown(expr)
}

pub(crate) fn check_comparable(ty: Type) -> Result<()> {
    if matches!(ty.element().unwrap_or(ty), Type::Json | Type::Void) {
        let message = format!("could not identify an equality operator for type {ty}");
        return Err(SqlError::new(SqlState::UNDEFINED_FUNCTION, message));
    }
    Ok(())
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
    /// Binds an expression that may not use the rows of the query around it, as a `bigint`.
    pub fn count(&mut self, clause: Clause, count: &ast::Expr) -> Result<Expr> {
        self.without_variables(clause, count, |count| {
            argument_of(clause.name(), count, Type::Int8, Coercion::Assignment)
        })
    }

    pub fn scalar(&mut self, expr: &ast::Expr) -> Result<Expr> {
        if let ast::ExprKind::Literal(ast::Literal::Text(text)) = &expr.kind
            && self.calls.inlining.is_empty()
        {
            self.prepared_literals.note(text, self.environment.context());
        }
        let stable_values = self.modifiers.stable_values;
        let was_in_choice = self.modifiers.is_in_choice;
        self.modifiers.is_in_choice |= crate::modifiers::is_choice(expr);
        let value = self.by_settings_of(ExprSite::Written(expr.id()), |binder| {
            let value = binder.nested(|binder| binder.record_scalar(expr, |binder| binder.scalar_node(expr)));
            value.map(long_constant::without_overflow)
        });
        self.modifiers.is_in_choice = was_in_choice;
        let mut value = value.map_err(|error| expr.blame(error))?;
        // A variable stands for the caller's own expression.
        let is_variable = matches!(expr.kind, ast::ExprKind::Column(_) | ast::ExprKind::Parameter(_));
        if !is_variable {
            self.read_stored_intervals(&mut value);
            self.read_enums_of_moment(&mut value)?;
        }
        self.check_object_names(&value, 2)?;
        if !is_variable {
            self.check_suits_frame(&value)?;
        }
        self.calls.tables_read.extend(crate::system_state::state_read_by(&value));
        self.note_modifier(expr, &value, stable_values);
        self.recorder.note_subquery(expr, &value);
        let value = if self.modifiers.stable_values > stable_values { self.stable_key(expr, value) } else { value };
        Ok(self.sharing_keys(expr, value))
    }

    /// A quoted literal that an operator or function takes for a `regclass` or its kin must name something, even if no
    /// row comes to need it. Deeper operands were checked when they were bound.
    fn check_object_names(&self, expr: &Expr, depth: u8) -> Result<()> {
        match expr {
            Expr::Cast { input, to: Type::Reg(_), .. } if matches!(**input, Expr::Literal(_, Type::Unknown)) => {
                self.evaluate_constant(expr.clone()).map(drop)
            }
            _ if depth == 0 => Ok(()),
            Expr::Cast { input, .. } if matches!(**input, Expr::Cast { to: Type::Reg(_), .. }) => {
                self.check_object_names(input, depth)
            }
            _ => expr.children().into_iter().try_for_each(|operand| self.check_object_names(operand, depth - 1)),
        }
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
        self.level().condition = Some(expr.id());
        let bound = self.in_clause(clause, |binder| binder.boolean(construct, expr));
        self.level().condition = None;
        bound
    }

    pub fn boolean(&mut self, construct: &str, expr: &ast::Expr) -> Result<Expr> {
        argument_of(construct, self.scalar(expr)?, Type::Bool, Coercion::Implicit)
            .map_err(|error| expr.blame_value(error))
    }

    fn is_in_default(&mut self) -> bool {
        let level = self.level();
        level.around_aggregate.unwrap_or(level.clause) == Clause::Default
    }

    fn scalar_node(&mut self, node: &ast::Expr) -> Result<Expr> {
        use ast::ExprKind as Node;
        match &node.kind {
            Node::Default => Err(syntax_error("DEFAULT is not allowed in this context")),
            Node::Column(_) if self.is_in_default() => {
                Err(SqlError::unsupported("a column reference in a DEFAULT expression"))
            }
            Node::Column(name) => match self.column_or_variable(name) {
                Err(error)
                    if error.state == SqlState::UNDEFINED_COLUMN && name.len() == 1 && self.source(name).is_ok() =>
                {
                    self.whole_row_value(node, name)
                }
                Err(error) if error.state == SqlState::UNDEFINED_COLUMN && name.len() == 1 => {
                    self.aliased_output(node, &name[0])?.ok_or(error)
                }
                value => value.inspect(|value| self.note_ungrouped_use(node, value)),
            },
            Node::Star(name) if name.is_empty() => Err(syntax_error("* is not allowed here")),
            Node::Star(name) => self.whole_row_value(node, name),
            Node::Literal(value) => literal::literal(value),
            Node::Parameter(number) => self.parameter(*number),
            Node::Cast(operand, target) => self.cast(operand, target),
            Node::TryCast(operand, target) => self.try_cast(operand, target),
            Node::Collate(operand, collation) => self.collate(operand, collation),
            Node::Prefix(operator, operand) => self.call(operator, [&**operand]),
            Node::Infix(left, operator, right) => self.binary(left, operator, right),
            Node::And(operands) if self.level().condition == Some(node.id()) => {
                self.booleans("AND", operands).map(|parts| self.guard_conjuncts(parts))
            }
            Node::And(operands) => self.booleans("AND", operands).map(|parts| self.guard_branches(Expr::And(parts))),
            Node::Or(operands) => self.booleans("OR", operands).map(|parts| self.guard_branches(Expr::Or(parts))),
            Node::Not(operand) => self.boolean("NOT", operand).map(not),
            Node::IsNull { operand, negated } => self.null_test(operand, *negated),
            Node::IsTruth { operand, value, negated } => self.truth_test(operand, *value, *negated),
            Node::IsDistinct { left, right, negated } => {
                Ok(not_if(!negated, self.comparison(CompareOp::NotDistinct, left, right)?))
            }
            Node::Between { value, low, high, symmetric, negated } => {
                self.between(value, low, high, *symmetric, *negated)
            }
            Node::InList { value, items, negated } => Ok(not_if(*negated, self.membership(value, items)?)),
            Node::Quantified { value, operator, set, all } => self.quantified(value, operator, set, *all),
            Node::Case { operand, branches, otherwise } => {
                let results = branches.iter().map(|(_, result)| result).chain(otherwise.as_deref());
                let guards_effect = self.guards_effect(node, results);
                self.case(operand.as_deref(), branches, otherwise.as_deref(), guards_effect)
            }
            Node::Exists(query) => self.exists(query),
            Node::Subquery(query) => match <[Expr; 1]>::try_from(self.subquery_row(query)?) {
                Ok([value]) => Ok(value),
                Err(_) => Err(syntax_error("subquery must return only one column")),
            },
            Node::ArraySubquery(query) => self.array_subquery(query),
            Node::Array(items) => self.array(items, None),
            Node::Row(items) => self.row_value(items),
            Node::Access(root, path) => self.access(root, path),
            Node::Call(call) => self.function(call),
            Node::Grouping(args) => self.grouping_call(args).inspect(|value| self.note_ungrouped_use(node, value)),
            Node::NamedArgument(..) => Err(SqlError::unsupported("a named argument")),
            Node::Variadic(_) => Err(SqlError::unsupported("VARIADIC in this call")),
        }
    }

    fn collate(&mut self, operand: &ast::Expr, collation: &str) -> Result<Expr> {
        let value = self.scalar(operand)?;
        check_collatable(value.ty())?;
        let named = Collation::named(collation).unwrap_or(Collation::C);
        if named == Collation::C && !self.is_in_stored_text() {
            self.collations.note_name_of_c(collation)?;
        }
        Ok(self.mark_collation(value, Derivation::explicit(named)))
    }

    /// Whether a view, policy, default or check is being read back. Whatever an earlier release stored must still be accepted.
    pub fn is_in_stored_text(&self) -> bool {
        let is_of_table =
            self.levels.last().is_some_and(|level| matches!(level.clause, Clause::Check | Clause::Default));
        !self.views.is_empty() || !self.policies.is_empty() || (is_of_table && !self.recorder.is_of_new_text())
    }

    fn call<'e>(&mut self, name: &str, args: impl IntoIterator<Item = &'e ast::Expr>) -> Result<Expr> {
        let args = self.scalars(args)?;
        self.modifiers.note_call(name, &args);
        self.collations.call(name, args)
    }

    /// The operands of AND or OR. Those in parentheses that have the same operator join the same list.
    fn booleans(&mut self, operator: &str, operands: &[ast::Expr]) -> Result<Vec<Expr>> {
        let mut parts = Vec::new();
        for operand in operands {
            match (operator, &operand.kind) {
                ("AND", ast::ExprKind::And(inner)) | ("OR", ast::ExprKind::Or(inner)) => {
                    parts.extend(self.nested(|binder| binder.booleans(operator, inner))?);
                }
                _ => parts.push(self.boolean(operator, operand)?),
            }
        }
        Ok(parts)
    }

    fn truth_test(&mut self, operand: &ast::Expr, value: Option<bool>, negated: bool) -> Result<Expr> {
        let word = value.map_or("UNKNOWN", |value| if value { "TRUE" } else { "FALSE" });
        let operand = self.boolean(&format!("IS {}{word}", if negated { "NOT " } else { "" }), operand)?;
        Ok(match value {
            Some(value) => {
                Expr::Coalesce(vec![not_if(value == negated, operand), if negated { Expr::TRUE } else { Expr::FALSE }])
            }
            None => not_if(negated, is_null(operand)),
        })
    }

    fn binary(&mut self, left: &ast::Expr, operator: &str, right: &ast::Expr) -> Result<Expr> {
        match comparison::compare_op(operator) {
            Some(op) => self.comparison(op, left, right),
            None if let (ast::ExprKind::Row(_), ast::ExprKind::Row(_)) = (&left.kind, &right.kind) => {
                Err(SqlError::unsupported(format!("the operator {operator} between rows")))
            }
            None => self.call(operator, [left, right]),
        }
    }

    fn case(
        &mut self,
        operand: Option<&ast::Expr>,
        branches: &[(ast::Expr, ast::Expr)],
        otherwise: Option<&ast::Expr>,
        mut is_reached_once: bool,
    ) -> Result<Expr> {
        let operand = match operand {
            Some(operand) => {
                let operand = resolve_unknown(self.scalar(operand)?)?;
                let has_subquery = self.deferred.any_in(&operand);
                self.mention(|| Mention::CaseOperand((!has_subquery).then(|| operand.clone())));
                // PostgreSQL casts a stand-in for the operand to text, so a key that casts the operand is not found here.
                let may_be_cast =
                    self.level().written_keys.iter().any(|key| matches!(key.syntax.kind, ast::ExprKind::Cast(..)));
                let is_shielded =
                    may_be_cast && matches!(operand, Expr::Column(it) if matches!(it.ty, Type::Varchar(_)));
                Some(if is_shielded { Expr::Coalesce(vec![operand]) } else { self.evaluated_once(operand) })
            }
            None => None,
        };
        let mut conditions = Vec::new();
        let mut results = vec![Expr::null(Type::Unknown)];
        for (condition, result) in branches {
            conditions.push(match &operand {
                Some(operand) => self.record_part(|binder| {
                    expr::compare(CompareOp::Eq, binder.copy_of(operand)?, binder.scalar(condition)?)
                        .map_err(|error| condition.blame_value(error))
                })?,
                None => self.boolean("CASE/WHEN", condition)?,
            });
            let holds = conditions.last_mut().filter(|_| is_reached_once).and_then(|it| self.decide(it));
            if holds == Some(true) {
                self.note_reached(result);
            }
            is_reached_once = holds == Some(false);
            results.push(self.scalar(result)?);
        }
        if let Some(otherwise) = otherwise {
            if is_reached_once {
                self.note_reached(otherwise);
            }
            results[0] = self.scalar(otherwise)?;
        }
        let types: Vec<_> = results.iter().map(Expr::ty).collect();
        let written = otherwise.into_iter().chain(branches.iter().map(|(_, result)| result));
        let typed = written.zip(types.into_iter().skip(usize::from(otherwise.is_none())));
        let mut results = unify("CASE", results).map_err(|error| blame_mismatch(typed, error))?;
        let otherwise = Box::new(results.remove(0));
        self.without_sets("CASE", Expr::Case { branches: conditions.into_iter().zip(results).collect(), otherwise })
    }
}
