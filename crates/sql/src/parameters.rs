//! A statement's parameters, and the types of those that were given none.
//!
//! An untyped parameter takes its type from its first use, and later uses see that type. *First* is in the order in which
//! PostgreSQL reads a statement's clauses, which is not quite the order in which plans are built here.

use expr::{Expr, ParameterInference};
use model::{Result, SqlError, SqlState, Type, Value};

use crate::binder::Binder;
use crate::mentions::Mention;
use crate::syntax::ast;

#[derive(Clone, Copy)]
pub enum Parameters<'a> {
    /// Only describing. Types that are `Unknown`, or beyond the end, are inferred; any still unknown become text.
    Types(&'a [Type]),
    Values(&'a [(Value, Type)]),
}

/// How a statement that is being described has used its parameters so far.
#[derive(Default)]
pub(crate) struct ParameterUses {
    /// Set if the clauses are bound in PostgreSQL's order. Only the parameters' types are then of any use.
    pub is_in_postgres_order: bool,
    /// For each parameter, how often it was used without a given type.
    untyped: Vec<u32>,
    /// See [`crate::Parsed::declared_with`].
    pub domains: std::sync::Arc<[Option<model::ObjectId>]>,
}

impl ParameterUses {
    /// Whether another order of the clauses could give other types. A binding that failed may have missed some uses.
    pub fn may_depend_on_order(&self, has_failed: bool) -> bool {
        self.untyped.iter().any(|uses| uses + u32::from(has_failed) > 1)
    }
}

impl Binder<'_> {
    pub fn is_describing(&self) -> bool {
        matches!(self.parameters, Parameters::Types(_))
    }

    pub fn parameter(&mut self, number: i32) -> Result<Expr> {
        let value = self.parameter_as_given(number)?;
        self.within_domain(value, self.domain_of_parameter(number))
    }

    /// Only one of the statement's own has a domain here. A routine's was fitted to its own when it was passed.
    pub fn domain_of_parameter(&self, number: i32) -> Option<model::ObjectId> {
        let is_statements = self.calls.inlining.is_empty() && self.calls.variables.numbered == 0;
        self.parameter_uses.domains.get(index_of(number)?).copied().flatten().filter(|_| is_statements)
    }

    fn parameter_as_given(&mut self, number: i32) -> Result<Expr> {
        let missing = || SqlError::new(SqlState::UNDEFINED_PARAMETER, format!("there is no parameter ${number}"));
        let index = index_of(number).ok_or_else(missing)?;
        let variables = self.calls.variables.clone();
        match self.parameters {
            _ if index < variables.numbered => self.variable(index, &[]),
            _ if !self.calls.inlining.is_empty() => Err(missing()),
            Parameters::Values(values) if let Some(feed) = &self.writes.feed => {
                let parameter = feed.parameter(index, values).ok_or_else(missing)?;
                // A constant of this type has that collation, and so must the column that stands for one.
                if let Some(column) = parameter.as_column().filter(|column| column.ty == Type::Name) {
                    self.give_collation(column, self.collations.of_names());
                }
                Ok(parameter)
            }
            Parameters::Values(values) => {
                self.mention(|| Mention::Parameter(index));
                values.get(index).map(|(value, ty)| Expr::Literal(value.clone(), *ty)).ok_or_else(missing)
            }
            Parameters::Types(given) => {
                let uses = &mut self.parameter_uses.untyped;
                uses.resize(uses.len().max(index + 1), 0);
                uses[index] += u32::from(given_type(given, index).is_none());
                Ok(Expr::Parameter(index as u16 + 1, known_type(given, index).unwrap_or(Type::Unknown)))
            }
        }
    }

    /// JDBC sends such an argument for each output of a routine. As in PostgreSQL, it is no argument of a function, and
    /// an untyped one of a procedure.
    pub fn is_void_parameter(&self, argument: &ast::Expr) -> bool {
        let ast::ExprKind::Parameter(number) = argument.kind else { return false };
        let is_clients = self.calls.variables.list.is_empty() && self.calls.inlining.is_empty();
        let ty = index_of(number).filter(|_| is_clients).and_then(|index| match self.parameters {
            Parameters::Types(given) => given_type(given, index),
            Parameters::Values(values) => values.get(index).map(|(_, ty)| *ty),
        });
        ty == Some(Type::Void)
    }

    /// The types that parameters were given or took.
    pub fn parameter_types(&self) -> Vec<Type> {
        match self.parameters {
            Parameters::Values(values) => values.iter().map(|(_, ty)| *ty).collect(),
            Parameters::Types(given) => (0..given.len().max(self.parameter_uses.untyped.len()))
                .map(|index| ParameterInference::as_last_part(|| known_type(given, index)).unwrap_or(Type::Text))
                .collect(),
        }
    }
}

fn index_of(number: i32) -> Option<usize> {
    u16::try_from(number).ok()?.checked_sub(1).map(usize::from)
}

fn given_type(given: &[Type], index: usize) -> Option<Type> {
    given.get(index).copied().filter(|ty| *ty != Type::Unknown)
}

fn known_type(given: &[Type], index: usize) -> Option<Type> {
    given_type(given, index).or_else(|| ParameterInference::type_of(u16::try_from(index + 1).ok()?))
}
