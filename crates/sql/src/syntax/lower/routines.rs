//! Functions, procedures, DO and CALL.

use grammar::raw::{self, FunctionParameterMode, Node, ObjectType};
use model::catalog::{Language, ParameterMode, Volatility};
use model::{Result, SqlError, SqlState};

use super::expression::type_name;
use super::{Kind, Lowering, contents, items, malformed, options, required, session, string, strings, value_text};
use crate::command::Command;
use crate::refusal::refuse;
use crate::routine_command::*;
use crate::syntax::syntax_error;
use crate::{Statement, ast};

pub(super) fn is_routine(kind: ObjectType) -> bool {
    matches!(kind, ObjectType::ObjectFunction | ObjectType::ObjectProcedure | ObjectType::ObjectRoutine)
}

pub(super) fn is_procedure(kind: ObjectType) -> Option<bool> {
    (kind != ObjectType::ObjectRoutine).then_some(kind == ObjectType::ObjectProcedure)
}

fn invalid(message: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_FUNCTION_DEFINITION, message)
}

impl Lowering<'_> {
    pub(super) fn create_routine(&mut self, create: &raw::CreateFunctionStmt) -> Result<Command> {
        refuse(create.sql_body.is_some(), "a function body that is not in quotes")?;
        let given = options(&create.options)?;
        let option = |wanted: &str| given.iter().find(|(name, _)| *name == wanted).and_then(|(_, value)| *value);
        let language = language(&string(option("language").ok_or_else(|| invalid("no language specified"))?)?)?;
        let [body] = items(option("as").ok_or_else(|| invalid("no function body specified"))?) else {
            return Err(invalid("only one AS item needed for this language"));
        };
        let mut parameters = Vec::new();
        for node in &create.parameters {
            let default = self.optional_expr(&contents!(node, FunctionParameter)?.defexpr)?;
            parameters.push(ParameterDefinition { default, ..parameter(node)? });
        }
        Ok(Command::CreateRoutine(Box::new(CreateRoutine {
            name: strings(&create.funcname)?,
            replace: create.replace,
            is_procedure: create.is_procedure,
            parameters,
            returns: create.return_type.as_ref().map(written_type).transpose()?,
            returns_set: create.return_type.as_ref().is_some_and(|ty| ty.setof),
            language,
            body: string(body)?.into(),
            options: routine_options(&create.options, create.is_procedure)?,
        })))
    }

    pub(super) fn call_procedure(&mut self, call: &raw::CallStmt) -> Result<Command> {
        match self.call(required(&call.funccall)?)? {
            ast::ExprKind::Call(call) if call.aggregate_syntax().is_none() => Ok(Command::Call(call)),
            _ => Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, "a procedure is not an aggregate function")),
        }
    }
}

pub(super) fn anonymous_block(block: &raw::DoStmt) -> Result<Command> {
    let mut body = None;
    for (name, value) in options(&block.args)? {
        let value = string(required(&value)?)?;
        match name {
            "as" if body.is_none() => body = Some(value),
            "language" => refuse(language(&value)? != Language::PlPgSql, "DO in the language SQL")?,
            _ => return Err(syntax_error("conflicting or redundant options")),
        }
    }
    Ok(Command::Do(body.ok_or_else(|| syntax_error("no inline code specified"))?.into()))
}

pub(super) fn alter(alter: &raw::AlterFunctionStmt) -> Result<Command> {
    let name = name_with_types(alter.objtype(), required(&alter.func)?)?;
    let options = routine_options(&alter.actions, name.is_procedure == Some(true))?;
    Ok(Command::AlterRoutine(name, RoutineAlteration::Options(options)))
}

pub(super) fn routine_name(kind: ObjectType, node: &Node) -> Result<RoutineName> {
    name_with_types(kind, contents!(node, ObjectWithArgs)?)
}

fn name_with_types(kind: ObjectType, object: &raw::ObjectWithArgs) -> Result<RoutineName> {
    let parameters = (!object.args_unspecified).then(|| object.objfuncargs.iter().map(parameter).collect());
    Ok(RoutineName {
        name: strings(&object.objname)?,
        parameters: parameters.transpose()?,
        is_procedure: is_procedure(kind),
    })
}

fn language(name: &str) -> Result<Language> {
    match name.to_lowercase().as_str() {
        "sql" => Ok(Language::Sql),
        "plpgsql" => Ok(Language::PlPgSql),
        _ => Err(SqlError::unsupported(format!("language \"{name}\""))),
    }
}

fn parameter(node: &Node) -> Result<ParameterDefinition> {
    let parameter = contents!(node, FunctionParameter)?;
    let mode = match parameter.mode() {
        FunctionParameterMode::FuncParamIn | FunctionParameterMode::FuncParamDefault => ParameterMode::In,
        FunctionParameterMode::FuncParamOut => ParameterMode::Out,
        FunctionParameterMode::FuncParamInout => ParameterMode::InOut,
        FunctionParameterMode::FuncParamTable => ParameterMode::Table,
        FunctionParameterMode::FuncParamVariadic => return Err(SqlError::unsupported("VARIADIC")),
        FunctionParameterMode::Undefined => return Err(malformed()),
    };
    let ty = required(&parameter.arg_type)?;
    if ty.setof {
        return Err(invalid("functions cannot accept set arguments"));
    }
    let is_mode_written = parameter.mode() != FunctionParameterMode::FuncParamDefault;
    Ok(ParameterDefinition {
        name: parameter.name.clone(),
        ty: written_type(ty)?,
        mode,
        is_mode_written,
        default: None,
    })
}

fn written_type(ty: &raw::TypeName) -> Result<WrittenType> {
    match ty.pct_type {
        true => strings(&ty.names).map(WrittenType::OfColumn),
        false => type_name(&raw::TypeName { setof: false, ..ty.clone() }).map(WrittenType::Named),
    }
}

fn routine_options(nodes: &[Node], is_procedure: bool) -> Result<Vec<RoutineOption>> {
    let mut lowered = Vec::new();
    let mut seen = Vec::new();
    for (name, value) in options(nodes)? {
        if name != "set" && seen.contains(&name) {
            return Err(syntax_error("conflicting or redundant options"));
        }
        if is_procedure && !matches!(name, "as" | "language" | "security" | "set") {
            return Err(invalid("invalid attribute in procedure definition"));
        }
        seen.push(name);
        let value = required(&value)?;
        lowered.push(match name {
            // The last four are hints for PostgreSQL's planner.
            "as" | "language" | "cost" | "rows" | "parallel" | "leakproof" => continue,
            "strict" => RoutineOption::Strict(value_text(value)? == "true"),
            "security" => RoutineOption::SecurityDefiner(value_text(value)? == "true"),
            "volatility" => RoutineOption::Volatility(match string(value)?.as_str() {
                "immutable" => Volatility::Immutable,
                "stable" => Volatility::Stable,
                _ => Volatility::Volatile,
            }),
            "set" if let Some(Kind::VariableSetStmt(set)) = &value.node => match session::set(set)? {
                Statement::Set { name, value, .. } => RoutineOption::Set { name: Some(name), value },
                Statement::Reset(name) => RoutineOption::Set { name: Some(name), value: None },
                Statement::ResetAll => RoutineOption::Set { name: None, value: None },
                _ => return Err(SqlError::unsupported("this SET clause of a function")),
            },
            _ => return Err(SqlError::unsupported(format!("a function with {}", name.to_uppercase()))),
        });
    }
    Ok(lowered)
}
