//! The statements that define domains, enums and composite types, as they were written.

use crate::ast::{Expr, TypeName};
use crate::command::{ColumnDefinition, ConstraintDefinition, Name, RoleName};

pub(crate) enum TypeCommand {
    CreateDomain(Name, Box<ColumnDefinition>),
    CreateEnum(Name, Vec<String>),
    CreateComposite(Name, Vec<ColumnDefinition>),
    Alter(TypeReference, TypeAlteration),
    Drop { types: Vec<TypeReference>, if_exists: bool, cascade: bool },
}

pub(crate) struct TypeReference {
    pub name: Name,
    /// Whether the statement says DOMAIN. TYPE will do for any.
    pub is_domain: bool,
}

pub(crate) enum TypeAlteration {
    Rename(String),
    SetSchema(String),
    Owner(RoleName),
    /// The neighbour comes with whether the label goes after it.
    AddLabel {
        text: String,
        neighbour: Option<(String, bool)>,
        if_not_exists: bool,
    },
    SetDefault(Option<Expr>),
    SetNotNull(bool),
    AddConstraint(ConstraintDefinition),
    DropConstraint {
        name: String,
        if_exists: bool,
    },
    RenameConstraint {
        old: String,
        new: String,
    },
    ValidateConstraint(String),
}

/// A PREPARE that names a type which may be a user's.
pub(crate) struct Prepare {
    pub name: String,
    pub parameter_types: Vec<TypeName>,
    pub statement: crate::Parsed,
}
