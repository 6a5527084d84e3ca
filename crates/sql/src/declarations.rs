//! Finds the types that a routine's variables are declared with.
//!
//! Invariant: a declaration is read with the role, the search path and the moment of the queries in the same body.

use std::sync::Arc;

use expr::program::Program;
use model::catalog::{SignatureType, TableColumn};
use model::{Result, Type};
use plan::Modifier;

use crate::binder::Binder;
use crate::parameters::Parameters;
use crate::relation::no_such_relation;
use crate::{Collation, DeclaredType, Environment, Strictness};

/// A compiler gets one from its [`crate::ProgramBuilder`], and has no session to ask instead.
pub struct TypeResolver<'a>(Binder<'a>);

impl<'a> TypeResolver<'a> {
    /// For a body that is interpreted, and so has its own role and settings in force in the session.
    pub fn of_session(environment: &'a dyn Environment) -> Self {
        Self(Binder::new(environment, Parameters::Values(&[])))
    }

    pub(crate) fn within(binder: &Binder<'a>) -> Self {
        Self(binder.for_stored_text())
    }

    pub fn parse(&self, text: &str) -> Result<DeclaredType> {
        let written = crate::syntax::parse_type_name(text)?;
        let named = self.0.named_type(&written).map_err(|error| self.0.refuse_row_type(error))?;
        Ok(DeclaredType { ty: named.ty, second_digits: named.second_digits, collation: None, domain: named.domain })
    }

    /// The columns of a table or view, for `%TYPE` and `%ROWTYPE`.
    pub fn column_types(&self, name: &[String]) -> Result<Vec<(String, DeclaredType)>> {
        let relation = self.0.find_relation(name)?.ok_or_else(|| no_such_relation(name))?;
        let declared = |(column, collation): (&TableColumn, Collation)| {
            let TableColumn { ty, second_digits, domain, .. } = *column;
            (column.name.clone(), DeclaredType { ty, second_digits, collation: Some(collation), domain })
        };
        Ok(relation.own_columns().iter().zip(self.0.collations_of_columns(&relation)?).map(declared).collect())
    }

    /// What each value of a variable must pass through, if it is of a domain with constraints.
    pub fn guard(&mut self, declared: DeclaredType, strictness: Strictness) -> Result<Option<Arc<Program>>> {
        declared.domain.map_or(Ok(None), |domain| self.0.domain_guard(domain, strictness))
    }

    /// The type of the variable that a parameter is. Unlike a plain type, a domain keeps its length or precision.
    pub fn of_parameter(&self, written: SignatureType, plain: Type) -> DeclaredType {
        match self.0.modifier_of_domain(written.domain()) {
            Some(Modifier { ty, second_digits, domain }) => DeclaredType { ty, second_digits, collation: None, domain },
            None => DeclaredType::plain(plain),
        }
    }
}
