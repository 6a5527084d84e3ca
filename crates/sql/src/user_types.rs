//! Which domain or enum a name means.

use std::sync::Arc;

use model::catalog::{Catalog, UserType};
use model::{Result, SqlError, TYPE_PLACEHOLDER, Type};

use crate::binder::Binder;
use crate::refusal::refuse;
use crate::syntax::{ColumnDefinition, ast, syntax_error};
use crate::type_command::Prepare;
use crate::type_name::{self, NamedType, check_collatable};
use crate::{Collation, Statement};

/// What a client has declared a parameter to be, if that [may be an enum](Type::from_oid_or_enum).
pub(crate) fn parameter_type(catalog: &Catalog, declared: Type) -> Result<Type> {
    let Some(id) = declared.enum_id() else { return Ok(declared) };
    match catalog.user_type(id) {
        Some(ty) if ty.as_domain().is_none() => Ok(declared),
        Some(ty) if declared.element().is_none() && !crate::domains::has_constraints(catalog, id) => {
            Ok(ty.base().unconstrained())
        }
        _ => Err(SqlError::unsupported(format_args!("a parameter of the type with oid {}", declared.oid()))),
    }
}

impl Binder<'_> {
    /// A relation that comes earlier on the search path hides it, since its rows are a type.
    pub fn find_type(&self, name: &[String]) -> Result<Option<Arc<UserType>>> {
        for candidate in self.candidates(name)?.take_while(|candidate| self.catalog.find(candidate).is_none()) {
            if let Some(ty) = self.catalog.user_type_named(&candidate) {
                return Ok(Some(ty.clone()));
            }
        }
        Ok(None)
    }

    fn written_user_type(&self, written: &ast::TypeName) -> Result<Option<Arc<UserType>>> {
        match crate::stored::pinned_object(&written.name).filter(|_| self.is_in_stored_text()) {
            Some(id) => Ok(self.catalog.user_type(id).cloned()),
            None if written.has_quoted_dot || self.catalog.enums().is_none() => Ok(None),
            None => self.find_type(&Vec::from_iter(written.name.split('.').map(str::to_owned))),
        }
    }

    /// A built-in type, or else a user's.
    pub fn named_type(&self, written: &ast::TypeName) -> Result<NamedType> {
        if let Some(built_in) = type_name::resolve_if_built_in(written)? {
            return Ok(built_in);
        }
        let Some(ty) = self.written_user_type(written)? else { return type_name::resolve(written) };
        if !written.modifiers.is_empty() {
            return Err(syntax_error(format!("type modifier is not allowed for type \"{}\"", written.name)));
        }
        let second_digits = ty.as_domain().and_then(|domain| domain.value.second_digits);
        let named = NamedType { ty: ty.base(), second_digits, domain: ty.as_domain().map(|_| ty.id) };
        if written.is_array { named.into_array() } else { Ok(named) }
    }

    /// The same for a cast, which may be part of a definition.
    pub fn type_of_cast(&mut self, written: &ast::TypeName) -> Result<NamedType> {
        let named = self.named_type(written)?;
        if let Some(id) = named.domain.or(named.ty.enum_id()) {
            self.recorder.note(|recorded| _ = recorded.types.insert(written.name.clone(), id));
        }
        Ok(named)
    }

    pub fn type_of_column(&self, column: &ColumnDefinition) -> Result<NamedType> {
        let Some(written) = &column.user_type else {
            return Ok(NamedType { ty: column.ty, second_digits: column.second_digits, domain: None });
        };
        let named = self.named_type(written)?;
        if column.collation != Collation::Default {
            check_collatable(named.ty)?;
        }
        Ok(named)
    }

    pub fn prepare(&self, Prepare { name, parameter_types, statement }: &Prepare) -> Result<Statement> {
        let resolve = |written| {
            let NamedType { ty, domain, .. } = self.named_type(written)?;
            let has_constraints = domain.is_some_and(|id| crate::domains::has_constraints(&self.catalog, id));
            refuse(has_constraints, "a parameter of a domain with constraints").map(|()| (ty, domain))
        };
        let (parameter_types, domains) = parameter_types.iter().map(resolve).collect::<Result<_>>()?;
        let statement = statement.clone().with_parameter_domains(domains);
        Ok(Statement::Prepare { name: name.clone(), parameter_types, statement })
    }

    /// Names the users' types of which a message speaks.
    pub fn with_type_names(&self, error: SqlError) -> SqlError {
        if !error.message.contains(TYPE_PLACEHOLDER) {
            return error;
        }
        let named = SqlError::new(error.state, self.catalog.with_type_names(&error.message)).at(error.position);
        let named = error.detail.iter().fold(named, |named, it| named.detail(self.catalog.with_type_names(it)));
        error.hint.iter().fold(named, |named, hint| named.hint(hint))
    }
}
