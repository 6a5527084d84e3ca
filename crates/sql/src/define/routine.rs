//! CREATE, ALTER and DROP of functions and procedures.

use std::sync::Arc;

use itertools::Itertools;
use model::catalog::{
    CatalogChange, Language, ObjectClass, Parameter, ParameterMode, Privileges, Relation, Returns, Routine,
    SignatureType, Volatility,
};
use model::{LockMode, Result, SqlError, SqlState};

use crate::Statement;
use crate::define::Definer;
use crate::refusal::refuse;
use crate::relation::no_such_relation;
use crate::routine::{as_column, callee_of};
use crate::routine_command::*;
use crate::syntax::{RoleName, ast, parse, syntax_error};

/// Every coordinator keeps all bodies in memory.
const MAX_BODY_BYTES: usize = 512 << 10;
const MAX_PARAMETERS: usize = 100;

fn invalid(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_FUNCTION_DEFINITION, message)
}

impl Definer<'_> {
    pub fn create_routine(&mut self, create: &CreateRoutine) -> Result<Statement> {
        if create.body.len() > MAX_BODY_BYTES || create.parameters.len() > MAX_PARAMETERS {
            let limits = format!("{MAX_PARAMETERS} parameters and a body of {MAX_BODY_BYTES} bytes");
            return Err(SqlError::new(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                format!("a function may have at most {limits}"),
            ));
        }
        let name = self.place(&create.name, false)?;
        refuse(name.is_temporary(), "a temporary function")?;
        refuse(name.name.contains('.') || name.schema.contains('.'), "a period in the name of a function")?;
        let parameters = self.parameters(create)?;
        let mut new = Routine {
            id: self.fresh_object(),
            name,
            returns: self.result_type(create, &parameters)?,
            parameters,
            returns_set: create.returns_set,
            is_procedure: create.is_procedure,
            language: create.language,
            body: create.body.clone(),
            volatility: Volatility::Volatile,
            is_strict: false,
            is_security_definer: false,
            settings: Vec::new(),
        };
        self.apply_options(&mut new, &create.options)?;
        let is_replaced = |old: &&Arc<Routine>| old.name == new.name && old.input_types().eq(new.input_types());
        let old = self.catalog.routines_named(&new.name.name).find(is_replaced).filter(|_| create.replace).cloned();
        let new = Arc::new(Routine { id: old.as_ref().map_or(new.id, |old| old.id), ..new });
        if let Some(old) = old {
            self.require_owner(old.id)?;
            check_replacement(&old, &new)?;
            self.replace_routine(old, new.clone())?;
        } else {
            let schema = self.catalog.schema_id(&new.name.schema);
            let access = self.catalog.access_of_new(ObjectClass::Routine, self.user(), schema);
            self.change(CatalogChange::CreateRoutine(new.clone(), access))?;
        }
        if new.language == Language::Sql && self.environment.checks_function_bodies() {
            parse(&new.body)?;
            // The names in its body may be meant for its own search path.
            if new.settings.is_empty() && !new.input_types().any(SignatureType::is_polymorphic) {
                self.check_body(callee_of(&self.catalog, &new, None)?)?;
            }
        }
        Ok(self.defined(if new.is_procedure { "CREATE PROCEDURE" } else { "CREATE FUNCTION" }))
    }

    fn parameters(&mut self, create: &CreateRoutine) -> Result<Vec<Parameter>> {
        let mut parameters: Vec<Parameter> = Vec::new();
        for ParameterDefinition { name, ty, mode, default, .. } in &create.parameters {
            let ty = self.signature_type(ty)?;
            let mut new =
                Parameter { name: name.clone(), ty, mode: *mode, is_optional: default.is_some(), default: None };
            let clashes = |old: &Parameter| old.is_input() && new.is_input() || old.is_output() && new.is_output();
            if !name.is_empty() && parameters.iter().any(|old| old.name == *name && clashes(old)) {
                return Err(invalid(format!("parameter name \"{name}\" used more than once")));
            }
            let is_passed = new.is_input() || create.is_procedure;
            match (default, ty) {
                (Some(_), _) if !new.is_input() => {
                    return Err(invalid("only input parameters can have default values"));
                }
                (Some(ast::Expr { kind: ast::ExprKind::Literal(ast::Literal::Null), .. }), _) => {}
                (Some(default), SignatureType::Exact(ty) | SignatureType::Domain(_, ty)) => {
                    new.default = self.define_default(&as_column(&new, ty), Some(default))?;
                }
                (Some(_), _) => return Err(SqlError::unsupported("a default for a polymorphic parameter")),
                (None, _) if is_passed && parameters.iter().any(|old| old.is_optional) => {
                    return Err(invalid("input parameters after one with a default value must also have defaults"));
                }
                (None, _) => {}
            }
            parameters.push(new);
        }
        Ok(parameters)
    }

    fn result_type(&self, create: &CreateRoutine, parameters: &[Parameter]) -> Result<Returns> {
        let outputs: Vec<_> = parameters.iter().filter(|it| it.is_output()).map(|it| it.ty).collect();
        let is_record = |ty: &WrittenType| matches!(ty, WrittenType::Named(named) if named.name == "record");
        let returns = match (&create.returns, outputs.as_slice()) {
            (None, []) if !create.is_procedure => return Err(invalid("function result type must be specified")),
            (None, _) => Returns::Outputs,
            (Some(ty), [_, _, ..]) if is_record(ty) => Returns::Outputs,
            (Some(ty), [only]) if !is_record(ty) && self.signature_type(ty)? == *only => Returns::Outputs,
            (Some(ty), []) => match self.named_row(ty)? {
                Some(relation) => Returns::Row(relation.id()),
                None => Returns::Value(self.signature_type(ty)?),
            },
            (Some(_), _) => return Err(invalid("function result type must match its OUT parameters")),
        };
        let is_polymorphic = matches!(returns, Returns::Value(ty) if ty.is_polymorphic())
            || outputs.into_iter().any(SignatureType::is_polymorphic);
        if is_polymorphic && !parameters.iter().any(|it| it.is_input() && it.ty.is_polymorphic()) {
            return Err(invalid("cannot determine result data type"));
        }
        Ok(returns)
    }

    /// The table or view whose name is used as a type.
    fn named_row(&self, written: &WrittenType) -> Result<Option<Relation>> {
        match written {
            WrittenType::Named(named) if !named.is_array && self.named_type(named).is_err() => {
                self.find_relation(&named.name.split('.').map(str::to_owned).collect_vec())
            }
            _ => Ok(None),
        }
    }

    /// As in PostgreSQL, a length or a precision is dropped.
    fn signature_type(&self, written: &WrittenType) -> Result<SignatureType> {
        refuse(self.named_row(written)?.is_some(), "a row as a parameter")?;
        let (ty, domain) = match written {
            WrittenType::Named(named) => match named.name.as_str() {
                "anyelement" => return Ok(SignatureType::AnyElement),
                "anyarray" => return Ok(SignatureType::AnyArray),
                name @ ("record" | "trigger" | "event_trigger" | "refcursor" | "internal" | "cstring") => {
                    return Err(SqlError::unsupported(format!("a function that takes or returns {name}")));
                }
                name if name.starts_with("any") && self.named_type(named).is_err() => {
                    return Err(SqlError::unsupported(format!("type {name}")));
                }
                _ => self.named_type(named).map(|named| (named.ty, named.domain))?,
            },
            WrittenType::OfColumn(name) => {
                let (column, table) = name.split_last().ok_or_else(|| syntax_error("improper %TYPE reference"))?;
                let relation = self.find_relation(table)?.ok_or_else(|| no_such_relation(table))?;
                let missing =
                    || SqlError::new(SqlState::UNDEFINED_COLUMN, format!("column \"{column}\" does not exist"));
                relation
                    .columns()
                    .iter()
                    .find(|it| it.name == *column)
                    .map(|it| (it.ty, it.domain))
                    .ok_or_else(missing)?
            }
        };
        let ty = ty.unconstrained();
        Ok(domain.map_or(SignatureType::Exact(ty), |domain| SignatureType::Domain(domain, ty)))
    }

    fn apply_options(&self, routine: &mut Routine, options: &[RoutineOption]) -> Result<()> {
        for option in options {
            match option {
                RoutineOption::Volatility(volatility) => routine.volatility = *volatility,
                RoutineOption::Strict(is_strict) => routine.is_strict = *is_strict,
                RoutineOption::SecurityDefiner(is_definer) => routine.is_security_definer = *is_definer,
                RoutineOption::Set { name: None, .. } => routine.settings.clear(),
                RoutineOption::Set { name: Some(name), value } => {
                    let is_special = ["role", "session_authorization"].contains(&name.as_str());
                    refuse(is_special || name.starts_with("transaction_"), &format!("a function that sets {name}"))?;
                    routine.settings.retain(|(other, _)| other != name);
                    let value = self.environment.check_setting(name, value.as_deref())?;
                    routine.settings.extend(value.map(|value| (name.clone(), value)));
                }
            }
        }
        Ok(())
    }

    /// The lock keeps a routine from getting a new body in a transaction that commits after it has changed hands.
    fn replace_routine(&mut self, old: Arc<Routine>, new: Arc<Routine>) -> Result<()> {
        self.lock(old.id, LockMode::Exclusive);
        self.change(CatalogChange::ReplaceRoutine { old, new })
    }

    pub(super) fn find_routine(&self, sought: &RoutineName) -> Result<Arc<Routine>> {
        let name = sought.name.join(".");
        let mut found = self.candidate_routines(&name)?;
        let mut spelling = format!("\"{name}\"");
        if let Some(given) = &sought.parameters {
            let typed = |it: &ParameterDefinition| Ok((it.mode, self.signature_type(&it.ty)?));
            let all = given.iter().map(typed).collect::<Result<Vec<_>>>()?;
            let inputs = || all.iter().filter(|(mode, _)| *mode != ParameterMode::Out).map(|(_, ty)| *ty);
            let has_all = |it: &Routine| it.parameters.iter().map(|it| it.ty).eq(all.iter().map(|(_, ty)| *ty));
            // A procedure may also be named by all its parameters, unless their modes are given.
            let has_modes = given.iter().any(|it| it.is_mode_written);
            found.retain(|(it, _)| it.input_types().eq(inputs()) || it.is_procedure && !has_modes && has_all(it));
            spelling = format!("{name}({})", inputs().join(", "));
        }
        found.sort_by_key(|(_, place)| *place);
        let mut visible =
            found.into_iter().map(|(it, _)| it).unique_by(|it| it.input_types().map(|ty| ty.oid()).collect_vec());
        let noun = sought.noun();
        match (visible.next(), visible.next()) {
            (None, _) => Err(SqlError::new(SqlState::UNDEFINED_FUNCTION, format!("{noun} {spelling} does not exist"))),
            (Some(only), None) if sought.is_procedure.is_none_or(|wanted| wanted == only.is_procedure) => Ok(only),
            (Some(only), None) => {
                Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("{} is not a {noun}", only.signature())))
            }
            _ => Err(SqlError::new(SqlState::AMBIGUOUS_FUNCTION, format!("{noun} name {spelling} is not unique"))),
        }
    }

    pub fn alter_routine(&mut self, name: &RoutineName, alteration: &RoutineAlteration) -> Result<Statement> {
        let old = self.find_routine(name)?;
        self.require_owner(old.id)?;
        let mut new = Routine::clone(&old);
        match alteration {
            RoutineAlteration::Options(options) => self.apply_options(&mut new, options)?,
            RoutineAlteration::Rename(name) => new.name.name.clone_from(name),
            RoutineAlteration::SetSchema(schema) => new.name.schema.clone_from(schema),
        }
        if new.name != old.name {
            refuse(super::is_reserved(&new.name.schema), "moving into a temporary or system schema")?;
            refuse(new.name.name.contains('.') || new.name.schema.contains('.'), "a period in the name of a function")?;
            self.require_on_schema(self.user(), &new.name.schema, Privileges::CREATE)?;
        }
        self.replace_routine(old, Arc::new(new))?;
        Ok(self.defined(alter_tag(name)))
    }

    pub fn give_routine(&mut self, name: &RoutineName, owner: &RoleName) -> Result<Statement> {
        let routine = self.find_routine(name)?;
        self.require_owner(routine.id)?;
        self.give_relation(routine.id, &routine.name.schema, owner)?;
        Ok(self.defined(alter_tag(name)))
    }

    pub fn drop_named_routines(&mut self, names: &[RoutineName], if_exists: bool, cascade: bool) -> Result<Statement> {
        let mut ids = Vec::new();
        for name in names {
            match self.find_routine(name) {
                Ok(routine) => {
                    let schema = self.catalog.schema_id(&routine.name.schema);
                    if !schema.is_some_and(|schema| self.catalog.owns(self.user(), schema)) {
                        self.require_owner(routine.id)?;
                    }
                    ids.push(routine.id);
                }
                Err(error) => {
                    let is_missing = matches!(error.state, SqlState::UNDEFINED_FUNCTION | SqlState::UNDEFINED_OBJECT);
                    self.skip_or_fail(if_exists && is_missing, error)?;
                }
            }
        }
        self.drop_relations(ids, cascade)?;
        Ok(self.defined(match names[0].is_procedure {
            Some(true) => "DROP PROCEDURE",
            Some(false) => "DROP FUNCTION",
            None => "DROP ROUTINE",
        }))
    }
}

fn alter_tag(name: &RoutineName) -> &'static str {
    name.is_procedure.map_or("ALTER ROUTINE", |is| if is { "ALTER PROCEDURE" } else { "ALTER FUNCTION" })
}

/// Views may call it, so every call must keep its meaning and its type.
fn check_replacement(old: &Routine, new: &Routine) -> Result<()> {
    if old.is_procedure != new.is_procedure {
        return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, "cannot change routine kind"));
    }
    let result = |routine: &Routine| match (routine.returns, routine.outputs().collect_vec().as_slice()) {
        (_, [only]) if !routine.is_procedure => (Returns::Value(only.ty), Vec::new()),
        (returns, outputs) => (returns, outputs.iter().map(|it| (it.name.clone(), it.ty)).collect()),
    };
    if old.returns_set != new.returns_set || result(old) != result(new) {
        return Err(invalid("cannot change return type of existing function").hint("Drop it first."));
    }
    for (old, new) in old.inputs().zip(new.inputs()) {
        if !old.name.is_empty() && old.name != new.name {
            return Err(invalid(format!("cannot change name of input parameter \"{}\"", old.name)));
        }
        if old.is_optional && !new.is_optional {
            return Err(invalid("cannot remove parameter defaults from existing function"));
        }
    }
    Ok(())
}
