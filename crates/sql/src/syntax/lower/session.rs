//! Statements about the session itself: transactions, settings, cursors and prepared statements.

use grammar::raw::{self, Node, TransactionStmtKind, VariableSetKind};
use model::{Interval, Result, SqlError, SqlState, Value};

use super::expression::type_name;
use super::{Kind, Lowering, contents, malformed, options, required, value_text};
use crate::command::Command;
use crate::interval_fields::interval_with_fields;
use crate::parsed::Parsed;
use crate::refusal::refuse;
use crate::type_command::Prepare;
use crate::type_name::resolve_if_built_in;
use crate::{Discard, Fetch, Isolation, Statement, TransactionMode};

impl Lowering<'_> {
    pub(super) fn prepare(&mut self, prepare: &raw::PrepareStmt) -> Result<Command> {
        let written = |node: &Node| type_name(contents!(node, TypeName)?);
        let parameter_types = prepare.argtypes.iter().map(written).collect::<Result<Vec<_>>>()?;
        let built_in = parameter_types.iter().map(|it| Ok(resolve_if_built_in(it)?.map(|named| named.ty)));
        let built_in = built_in.collect::<Result<Option<_>>>()?;
        let name = prepare.name.clone();
        let statement = Parsed::new(self.command(required(&prepare.query)?)?);
        Ok(match built_in {
            Some(parameter_types) => {
                Command::Session(Box::new(Statement::Prepare { name, parameter_types, statement }))
            }
            None => Command::Prepare(Box::new(Prepare { name, parameter_types, statement })),
        })
    }
}

pub(super) fn transaction(transaction: &raw::TransactionStmt) -> Result<Statement> {
    use TransactionStmtKind::*;
    refuse(transaction.chain, "AND CHAIN")?;
    let savepoint = transaction.savepoint_name.clone();
    Ok(match transaction.kind() {
        TransStmtBegin => Statement::Begin { tag: "BEGIN", mode: transaction_mode(&transaction.options)? },
        TransStmtStart => Statement::Begin { tag: "START TRANSACTION", mode: transaction_mode(&transaction.options)? },
        TransStmtCommit => Statement::Commit,
        TransStmtRollback => Statement::Rollback,
        TransStmtSavepoint => Statement::Savepoint(savepoint),
        TransStmtRelease => Statement::Release(savepoint),
        TransStmtRollbackTo => Statement::RollbackTo(savepoint),
        TransStmtPrepare | TransStmtCommitPrepared | TransStmtRollbackPrepared => {
            return Err(SqlError::unsupported("a prepared transaction"));
        }
        Undefined => return Err(malformed()),
    })
}

fn transaction_mode(given: &[Node]) -> Result<TransactionMode> {
    let mut mode = TransactionMode::default();
    for (name, value) in options(given)? {
        match (name, value_text(required(&value)?)?.as_str()) {
            ("transaction_isolation", level) => mode.isolation = Some(Isolation::named(level)),
            ("transaction_read_only", value) => mode.read_only = Some(value == "1"),
            // No SERIALIZABLE transaction writes, so every snapshot is safe at once.
            ("transaction_deferrable", _) => {}
            _ => return Err(malformed()),
        }
    }
    Ok(mode)
}

pub(super) fn set(set: &raw::VariableSetStmt) -> Result<Statement> {
    let name = set.name.to_lowercase();
    let local = set.is_local;
    Ok(match set.kind() {
        VariableSetKind::VarSetValue => {
            let mut values = set.args.iter().map(setting_text).collect::<Result<Vec<_>>>()?;
            if name == "search_path" {
                values = values.iter().map(|schema| expr::quote_identifier(schema)).collect();
            }
            Statement::Set { name, value: Some(values.join(", ")), local }
        }
        VariableSetKind::VarSetDefault => Statement::Set { name, value: None, local },
        VariableSetKind::VarSetMulti if name == "transaction" => {
            Statement::SetTransaction(transaction_mode(&set.args)?)
        }
        VariableSetKind::VarSetMulti if name == "transaction snapshot" => {
            refuse(local, "SET LOCAL TRANSACTION SNAPSHOT")?;
            Statement::ImportSnapshot(value_text(set.args.first().ok_or_else(malformed)?)?)
        }
        VariableSetKind::VarSetMulti if name == "session characteristics" => {
            Statement::SetDefaultMode(transaction_mode(&set.args)?)
        }
        VariableSetKind::VarSetMulti => return Err(SqlError::unsupported(format!("SET {}", set.name))),
        VariableSetKind::VarSetCurrent => return Err(SqlError::unsupported("SET ... FROM CURRENT")),
        VariableSetKind::VarReset => Statement::Reset(name),
        VariableSetKind::VarResetAll => Statement::ResetAll,
        VariableSetKind::Undefined => return Err(malformed()),
    })
}

/// The value of a setting. SET TIME ZONE also takes an interval, which is passed on as a number of hours.
fn setting_text(value: &Node) -> Result<String> {
    let Some(Kind::TypeCast(cast)) = &value.node else { return value_text(value) };
    let text = value_text(required(&cast.arg)?)?;
    let fields = type_name(required(&cast.type_name)?)?.modifiers.first().copied();
    let interval = interval_with_fields(&text, fields.unwrap_or_default())?;
    match expr::evaluate_constant(&interval, &expr::Context::default())? {
        Value::Interval(Interval { months: 0, days: 0, micros }) => {
            // The zone is cut off at whole seconds, which a rounded quotient might fall just short of.
            Ok((((micros / 1_000_000) as f64 + 0.5 * micros.signum() as f64) / 3600.0).to_string())
        }
        _ => {
            let message = format!("invalid value for parameter \"TimeZone\": \"INTERVAL '{text}'\"");
            Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message))
        }
    }
}

pub(super) fn show(show: &raw::VariableShowStmt) -> Statement {
    Statement::Show(Some(show.name.to_lowercase()).filter(|name| name != "all"))
}

pub(super) fn discard(discard: &raw::DiscardStmt) -> Result<Statement> {
    Ok(Statement::Discard(match discard.target() {
        raw::DiscardMode::DiscardAll => Discard::All,
        raw::DiscardMode::DiscardPlans => Discard::Plans,
        raw::DiscardMode::DiscardSequences => Discard::Sequences,
        raw::DiscardMode::DiscardTemp => Discard::Temp,
        raw::DiscardMode::Undefined => return Err(malformed()),
    }))
}

pub(super) fn fetch(fetch: &raw::FetchStmt) -> Result<Fetch> {
    const ALL: i64 = i64::MAX;
    // FETCH 0 asks for the current row again.
    let is_forward = fetch.direction() == raw::FetchDirection::FetchForward && fetch.how_many > 0;
    refuse(!is_forward, "moving a cursor in any way but forward")?;
    let rows = (fetch.how_many != ALL).then_some(fetch.how_many as u64);
    Ok(Fetch { cursor: fetch.portalname.clone(), rows, skip: fetch.ismove })
}
