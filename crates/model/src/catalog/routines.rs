//! The functions and procedures that users define.
//!
//! As in PostgreSQL, a body is kept as text, and its names are looked up each time that it runs.
//!
//! Invariant: no two routines of one schema have the same name and input types, and every routine that a view, a
//! default or a check calls exists.

use std::borrow::Cow;
use std::sync::Arc;

use super::changes::still_needed;
use super::{Catalog, QualifiedName, Relation, TableColumn, no_such_schema};
use crate::{ObjectId, Result, SqlError, SqlState, Type};

#[derive(Clone, Debug, PartialEq)]
pub struct Routine {
    pub id: ObjectId,
    pub name: QualifiedName,
    pub parameters: Vec<Parameter>,
    pub returns: Returns,
    pub returns_set: bool,
    pub is_procedure: bool,
    pub language: Language,
    pub body: Arc<str>,
    pub volatility: Volatility,
    /// Whether a NULL argument makes the result NULL without a call.
    pub is_strict: bool,
    /// Whether it runs with its owner's rights.
    pub is_security_definer: bool,
    /// The settings that hold while it runs.
    pub settings: Vec<(String, String)>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Parameter {
    /// Empty if it has none.
    pub name: String,
    pub ty: SignatureType,
    pub mode: ParameterMode,
    pub is_optional: bool,
    /// An optional parameter without one defaults to NULL.
    pub default: Option<super::Definition>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ParameterMode {
    In,
    Out,
    InOut,
    /// A column of RETURNS TABLE.
    Table,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SignatureType {
    Exact(Type),
    /// With its base type.
    Domain(ObjectId, Type),
    /// Each call chooses one type for all of these, and the array of that type for each `AnyArray`.
    AnyElement,
    AnyArray,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Returns {
    Value(SignatureType),
    /// The values of its output parameters. A procedure may have none.
    Outputs,
    /// A row of this table or view.
    Row(ObjectId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Language {
    Sql,
    PlPgSql,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Volatility {
    Immutable,
    Stable,
    Volatile,
}

impl Parameter {
    pub fn is_input(&self) -> bool {
        matches!(self.mode, ParameterMode::In | ParameterMode::InOut)
    }

    pub fn is_output(&self) -> bool {
        self.mode != ParameterMode::In
    }
}

impl SignatureType {
    /// The type in a call that has chosen `element`.
    pub fn given(self, element: Option<Type>) -> Result<Type> {
        let undetermined = || {
            let message = "could not determine polymorphic type because input has type unknown";
            SqlError::new(SqlState::DATATYPE_MISMATCH, message)
        };
        match self {
            SignatureType::Exact(ty) | SignatureType::Domain(_, ty) => Ok(ty),
            SignatureType::AnyElement => element.ok_or_else(undetermined),
            SignatureType::AnyArray => {
                element.ok_or_else(undetermined)?.array().ok_or_else(|| SqlError::unsupported("an array of this type"))
            }
        }
    }

    pub fn is_polymorphic(self) -> bool {
        matches!(self, SignatureType::AnyElement | SignatureType::AnyArray)
    }

    pub fn domain(self) -> Option<ObjectId> {
        if let SignatureType::Domain(id, _) = self { Some(id) } else { None }
    }

    fn user_type(self) -> Option<ObjectId> {
        self.domain().or_else(|| self.given(None).ok()?.enum_id())
    }

    pub fn oid(self) -> u32 {
        const ANY_ELEMENT: u32 = 2283;
        match self {
            SignatureType::Exact(ty) => ty.oid(),
            SignatureType::Domain(id, _) => id.0,
            SignatureType::AnyElement => ANY_ELEMENT,
            SignatureType::AnyArray => Type::AnyArray.oid(),
        }
    }
}

impl std::fmt::Display for SignatureType {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            SignatureType::Exact(ty) => ty.fmt(f),
            SignatureType::Domain(id, _) => write!(f, "{}{id}", crate::types::TYPE_PLACEHOLDER),
            SignatureType::AnyElement => f.write_str("anyelement"),
            SignatureType::AnyArray => f.write_str("anyarray"),
        }
    }
}

impl Routine {
    pub fn inputs(&self) -> impl Iterator<Item = &Parameter> + Clone {
        self.parameters.iter().filter(|parameter| parameter.is_input())
    }

    pub fn outputs(&self) -> impl Iterator<Item = &Parameter> + Clone {
        self.parameters.iter().filter(|parameter| parameter.is_output())
    }

    pub fn input_types(&self) -> impl Iterator<Item = SignatureType> + Clone {
        self.inputs().map(|parameter| parameter.ty)
    }

    /// The relation whose rows it returns.
    pub fn row_type(&self) -> Option<ObjectId> {
        if let Returns::Row(relation) = self.returns { Some(relation) } else { None }
    }

    /// Its row type, the users' types in its signature, and whatever its parameters' defaults name.
    pub fn used_objects(&self) -> impl Iterator<Item = ObjectId> {
        let defaults = self.parameters.iter().flat_map(|parameter| &parameter.default);
        let returned = if let Returns::Value(ty) = self.returns { Some(ty) } else { None };
        let types = self.parameters.iter().map(|it| it.ty).chain(returned).filter_map(SignatureType::user_type);
        self.row_type().into_iter().chain(types).chain(defaults.flat_map(super::Definition::objects))
    }

    pub fn noun(&self) -> &'static str {
        if self.is_procedure { "procedure" } else { "function" }
    }

    /// As messages name it, such as `fee(integer, text)`.
    pub fn signature(&self) -> String {
        let types: Vec<_> = self.input_types().map(|ty| ty.to_string()).collect();
        format!("{}({})", self.name.name, types.join(", "))
    }
}

impl Relation {
    /// The routines that its query, defaults and checks call.
    pub fn called_routines(&self) -> impl Iterator<Item = ObjectId> {
        self.definitions().flat_map(super::Definition::routines)
    }
}

impl Catalog {
    pub fn routines(&self) -> impl Iterator<Item = &Arc<Routine>> {
        self.routines.values().filter(|routine| self.shows(routine.id))
    }

    pub fn routine(&self, id: ObjectId) -> Option<&Arc<Routine>> {
        self.routines.get(&id).filter(|_| self.shows(id))
    }

    /// Those of all schemas.
    pub fn routines_named<'a>(&'a self, name: &str) -> impl Iterator<Item = &'a Arc<Routine>> + use<'a> {
        self.routine_names.get(name).into_iter().flatten().filter_map(|id| self.routine(*id))
    }

    /// The columns of the relation whose rows a routine returns.
    pub fn row_columns(&self, relation: ObjectId) -> Result<Cow<'_, [TableColumn]>> {
        let gone = || SqlError::new(SqlState::UNDEFINED_OBJECT, "the type that a function returns has been dropped");
        self.get(relation).map(Relation::own_columns).ok_or_else(gone)
    }

    pub(super) fn insert_routine(&mut self, routine: &Arc<Routine>) -> Result<()> {
        let QualifiedName { schema, name } = &routine.name;
        let database = self.database_of(routine.id);
        if self.schema_in(database, schema).is_none() {
            return Err(no_such_schema(schema));
        }
        let is_same =
            |other: &Arc<Routine>| other.name == routine.name && other.input_types().eq(routine.input_types());
        if self.routines_named(name).filter(|other| self.database_of(other.id) == database).any(is_same) {
            let message = format!("function \"{name}\" already exists with same argument types");
            return Err(SqlError::new(SqlState::DUPLICATE_FUNCTION, message));
        }
        self.routine_names.entry(name.clone()).or_default().push(routine.id);
        self.routines.insert(routine.id, routine.clone());
        Ok(())
    }

    pub(super) fn remove_routine(&mut self, id: ObjectId) -> Result<Arc<Routine>> {
        let routine = self.routines.remove(&id).ok_or_else(routine_changed_meanwhile)?;
        let mut namesakes = self.routine_names.remove(&routine.name.name).unwrap_or_default();
        namesakes.retain(|other| *other != id);
        if !namesakes.is_empty() {
            self.routine_names.insert(routine.name.name.clone(), namesakes);
        }
        Ok(routine)
    }

    pub(super) fn drop_routine(&mut self, id: ObjectId) -> Result<()> {
        let dropped = self.remove_routine(id)?;
        self.access.remove(&id);
        self.forget_orphaned_comments(id);
        let caller = self.relations().find(|relation| relation.called_routines().any(|called| called == id));
        caller.map_or(Ok(()), |caller| Err(still_needed(&format!("function {}", dropped.signature()), caller.name())))
    }
}

pub(super) fn routine_changed_meanwhile() -> SqlError {
    SqlError::new(SqlState::SERIALIZATION_FAILURE, "a function was altered or dropped by another transaction")
        .hint("Run the transaction again.")
}
