//! The statements that define functions and procedures, as they were written.

use std::sync::Arc;

use model::catalog::{Language, ParameterMode, Volatility};

use crate::ast;

/// The dotted parts of a name.
type Name = Vec<String>;

pub(crate) struct CreateRoutine {
    pub name: Name,
    pub replace: bool,
    pub is_procedure: bool,
    pub parameters: Vec<ParameterDefinition>,
    pub returns: Option<WrittenType>,
    pub returns_set: bool,
    pub language: Language,
    pub body: Arc<str>,
    pub options: Vec<RoutineOption>,
}

pub(crate) struct ParameterDefinition {
    pub name: String,
    pub ty: WrittenType,
    pub mode: ParameterMode,
    pub is_mode_written: bool,
    pub default: Option<ast::Expr>,
}

pub(crate) enum WrittenType {
    Named(ast::TypeName),
    /// `table.column%TYPE`.
    OfColumn(Name),
}

pub(crate) enum RoutineOption {
    Volatility(Volatility),
    Strict(bool),
    SecurityDefiner(bool),
    /// No value removes the setting, and no name removes them all.
    Set {
        name: Option<String>,
        value: Option<String>,
    },
}

pub(crate) struct RoutineName {
    pub name: Name,
    /// Without them, there must be just one routine of the name.
    pub parameters: Option<Vec<ParameterDefinition>>,
    /// `None` for ROUTINE, which means either.
    pub is_procedure: Option<bool>,
}

pub(crate) enum RoutineAlteration {
    Options(Vec<RoutineOption>),
    Rename(String),
    SetSchema(String),
}

impl RoutineName {
    pub fn noun(&self) -> &'static str {
        self.is_procedure.map_or("routine", |is_procedure| if is_procedure { "procedure" } else { "function" })
    }
}
