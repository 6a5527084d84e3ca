//! `has_table_privilege` and its kin.
//!
//! Each takes a role, which may be left out to mean the asker; an object; and a list of privileges, of which any one
//! will do. A name that finds nothing is an error, and an oid that finds nothing gives NULL.

use expr::system::SystemMeaning;
use model::Type::{Bool, Int2, Name, Oid, Text};
use model::catalog::{ObjectClass, Privileges, Relation, no_such_schema};
use model::{ColumnNumber, ObjectId, Registry, Result, RoleId, SqlError, SqlState, Value};

use super::relations::has_dropped_column;
use crate::{Args, IntoValue, Module, NULL, Snapshot, function};

/// Declares each function for every way to give its role and its object.
macro_rules! overloads {
    ($($name:literal($object:ident $(, $column:ident)?) = $formula:ident $(, $meaning:ident)?;)+) => {
        &[$(
            function($name, &[$object, $($column,)? Text], Bool, $formula)$(.means(SystemMeaning::$meaning))?,
            function($name, &[Oid, $($column,)? Text], Bool, $formula)$(.means(SystemMeaning::$meaning))?,
            function($name, &[Name, $object, $($column,)? Text], Bool, $formula)$(.means(SystemMeaning::$meaning))?,
            function($name, &[Name, Oid, $($column,)? Text], Bool, $formula)$(.means(SystemMeaning::$meaning))?,
            function($name, &[Oid, $object, $($column,)? Text], Bool, $formula)$(.means(SystemMeaning::$meaning))?,
            function($name, &[Oid, Oid, $($column,)? Text], Bool, $formula)$(.means(SystemMeaning::$meaning))?,
        )+]
    };
}

pub const MODULE: Module<Snapshot> = Module {
    relations: &[],
    functions: overloads! {
        "has_table_privilege"(Text) = on_table, HasPrivilegeOnPath;
        "has_any_column_privilege"(Text) = on_any_column, HasPrivilegeOnPath;
        "has_column_privilege"(Text, Text) = on_column, HasPrivilegeOnPath;
        "has_column_privilege"(Text, Int2) = on_column, HasPrivilegeOnPath;
        "has_function_privilege"(Text) = on_function, HasPrivilegeOnPath;
        "has_sequence_privilege"(Text) = on_sequence, HasPrivilegeOnPath;
        "has_schema_privilege"(Text) = on_schema;
        "has_database_privilege"(Text) = on_database;
        "pg_has_role"(Name) = on_role, HasRole;
    },
};

struct Question<'a> {
    role: RoleId,
    /// The position of the object's argument.
    object: usize,
    wanted: &'a str,
    /// What may be asked about, besides the privileges that the object can have.
    foreign: Privileges,
}

impl<'a> Question<'a> {
    /// `naming` is how many arguments name the object.
    fn of(snapshot: &Snapshot, args: Args<'a>, naming: usize) -> Result<Self> {
        let object = args.values.len() - naming - 1;
        let role = match &args.values[0] {
            _ if object == 0 => snapshot.asker.role,
            Value::Text(name) if name == "public" => RoleId::PUBLIC,
            _ => role_argument(snapshot, args, 0)?,
        };
        Ok(Self { role, object, wanted: args.text(args.values.len() - 1), foreign: Privileges::empty() })
    }

    /// About one column of a relation or, without one, any.
    fn answer_for_column(&self, snapshot: &Snapshot, table: ObjectId, column: Option<ColumnNumber>) -> Result<Value> {
        let of_table = self.answer(snapshot, table)?;
        let held = snapshot.catalog.column_privileges(self.role, table, column);
        let holds = |word: &str| Privileges::named(word.trim()).is_some_and(|named| held.contains(named));
        Ok(if self.wanted.split(',').any(holds) { Value::Bool(true) } else { of_table })
    }

    /// About an object that exists.
    fn answer(&self, snapshot: &Snapshot, object: ObjectId) -> Result<Value> {
        let holds = snapshot.catalog.has_privilege(self.role, object, self.wanted, self.foreign)?;
        let is_granted_on_system = |word: &str| {
            Privileges::named(word.trim()).is_some_and(|named| snapshot.privileges(object).contains(named))
        };
        let is_closed = object == super::roles::PG_AUTHID.heading.id
            && !snapshot.catalog.roles().has_privileges_of(self.role, RoleId::READ_ALL_DATA);
        let is_system = snapshot.catalog.access(object).is_none() && !is_closed;
        Ok((holds || is_system && self.wanted.split(',').any(is_granted_on_system)).into_value())
    }
}

fn role_argument(snapshot: &Snapshot, args: Args, position: usize) -> Result<RoleId> {
    match &args.values[position] {
        Value::Text(name) => Ok(snapshot.catalog.roles().named(name)?.id),
        _ => Ok(RoleId(args.object(position).0)),
    }
}

/// Tools ask it of every row of `pg_class`, and so of sequences and indexes too. Nothing is granted on an index.
fn on_table(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let question = Question { foreign: ObjectClass::Relation.privileges(), ..Question::of(snapshot, args, 1)? };
    let id = snapshot.relation_argument(args, question.object)?;
    if let Some((table, _)) = snapshot.index(id) {
        question.answer(snapshot, table.id())?;
        let is_only_rule = question.wanted.split(',').all(|word| word.trim().eq_ignore_ascii_case("rule"));
        return Ok((!is_only_rule && snapshot.catalog.owns(question.role, table.id())).into_value());
    }
    snapshot.relation(id).map_or(Ok(NULL), |table| question.answer(snapshot, table.id()))
}

fn on_any_column(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let question = Question::of(snapshot, args, 1)?;
    match snapshot.catalog.get(snapshot.relation_argument(args, question.object)?) {
        Some(table) if table.as_sequence().is_none() => question.answer_for_column(snapshot, table.id(), None),
        _ => on_table(snapshot, args),
    }
}

fn on_sequence(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let question = Question::of(snapshot, args, 1)?;
    let table = snapshot.relation(snapshot.relation_argument(args, question.object)?);
    if let Some(other) = table.filter(|it| it.noun() != "sequence") {
        return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{}\" is not a sequence", other.name().name)));
    }
    table.map_or(Ok(NULL), |table| question.answer(snapshot, table.id()))
}

fn on_column(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let question = Question::of(snapshot, args, 2)?;
    let Some(table) = snapshot.relation(snapshot.relation_argument(args, question.object)?) else { return Ok(NULL) };
    let mut columns = table.columns().iter();
    let column = match &args.values[question.object + 1] {
        Value::Text(name) if has_dropped_column(table, name) => None,
        Value::Text(name) => require_column(table, name).map(|()| columns.find(|column| column.name == *name))?,
        number => columns.find(|column| number.as_int() == Some(table.attribute_number(column.number).0.into())),
    };
    column.map_or(Ok(NULL), |column| question.answer_for_column(snapshot, table.id(), Some(column.number)))
}

pub fn require_column(table: &Relation, name: &str) -> Result<()> {
    if table.columns().iter().any(|column| column.name == name) {
        return Ok(());
    }
    let message = format!("column \"{name}\" of relation \"{}\" does not exist", table.name().name);
    Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message))
}

fn on_function(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let question = Question::of(snapshot, args, 1)?;
    let function = match &args.values[question.object] {
        Value::Text(signature) => snapshot.resolve(Registry::Procedure, signature)?,
        _ => args.object(question.object),
    };
    match snapshot.catalog.routine(function) {
        Some(_) => question.answer(snapshot, function),
        None => Ok(snapshot.listing.routine(function).map(|_| true).into_value()),
    }
}

fn on_schema(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let question = Question::of(snapshot, args, 1)?;
    let schema = match &args.values[question.object] {
        Value::Text(name) => Some(snapshot.schema_id(name).ok_or_else(|| no_such_schema(name))?),
        _ => Some(args.object(question.object)).filter(|id| snapshot.schema_name(*id).is_some()),
    };
    schema.map_or(Ok(NULL), |schema| question.answer(snapshot, schema))
}

fn on_database(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let question = Question::of(snapshot, args, 1)?;
    let database = match &args.values[question.object] {
        Value::Text(name) => snapshot.catalog.database_named(name)?.id,
        _ => args.object(question.object),
    };
    snapshot.catalog.database(database).map_or(Ok(NULL), |_| question.answer(snapshot, database))
}

fn on_role(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let Question { role: member, object, wanted, .. } = Question::of(snapshot, args, 1)?;
    Ok(snapshot.catalog.roles().has_role(member, role_argument(snapshot, args, object)?, wanted)?.into_value())
}
