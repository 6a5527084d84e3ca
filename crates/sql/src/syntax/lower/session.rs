//! Statements about the session itself: transactions, settings, cursors and prepared statements.

use grammar::raw::{self, Node, TransactionStmtKind, VariableSetKind};
use model::{Result, SqlError};

use super::expression::type_name;
use super::{Kind, Lowering, contents, malformed, options, required, value_text};
use crate::command::Parsed;
use crate::refusal::refuse;
use crate::type_name::resolve;
use crate::{Fetch, Isolation, Statement, TransactionMode};

impl Lowering<'_> {
    pub(super) fn prepare(&mut self, prepare: &raw::PrepareStmt) -> Result<Statement> {
        let parameter_type = |node: &Node| Ok(resolve(&type_name(contents!(node, TypeName)?)?)?.ty);
        Ok(Statement::Prepare {
            name: prepare.name.clone(),
            parameter_types: prepare.argtypes.iter().map(parameter_type).collect::<Result<_>>()?,
            statement: Parsed::new(self.command(required(&prepare.query)?)?),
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
            ("transaction_isolation", "serializable") => {
                return Err(SqlError::unsupported("isolation level SERIALIZABLE"));
            }
            ("transaction_isolation", "repeatable read") => mode.isolation = Some(Isolation::RepeatableRead),
            ("transaction_isolation", _) => mode.isolation = Some(Isolation::ReadCommitted),
            ("transaction_read_only", value) => mode.read_only = Some(value == "1"),
            // It has an effect only under SERIALIZABLE.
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
            let is_interval = set.args.iter().any(|value| matches!(value.node, Some(Kind::TypeCast(_))));
            refuse(is_interval, "SET TIME ZONE INTERVAL")?;
            let mut values = set.args.iter().map(value_text).collect::<Result<Vec<_>>>()?;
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
        VariableSetKind::VarSetMulti if name == "session characteristics" => session_characteristics(&set.args)?,
        VariableSetKind::VarSetMulti => return Err(SqlError::unsupported(format!("SET {}", set.name))),
        VariableSetKind::VarSetCurrent => return Err(SqlError::unsupported("SET ... FROM CURRENT")),
        VariableSetKind::VarReset => Statement::Reset(name),
        VariableSetKind::VarResetAll => Statement::ResetAll,
        VariableSetKind::Undefined => return Err(malformed()),
    })
}

fn session_characteristics(given: &[Node]) -> Result<Statement> {
    let (name, value) = match transaction_mode(given)? {
        TransactionMode { isolation: Some(isolation), read_only: None } => {
            let level = if isolation == Isolation::RepeatableRead { "repeatable read" } else { "read committed" };
            ("default_transaction_isolation", level)
        }
        TransactionMode { isolation: None, read_only: Some(read_only) } => {
            ("default_transaction_read_only", if read_only { "on" } else { "off" })
        }
        _ => return Err(SqlError::unsupported("setting several session characteristics at once")),
    };
    Ok(Statement::Set { name: name.to_owned(), value: Some(value.to_owned()), local: false })
}

pub(super) fn show(show: &raw::VariableShowStmt) -> Statement {
    Statement::Show(Some(show.name.to_lowercase()).filter(|name| name != "all"))
}

pub(super) fn discard(discard: &raw::DiscardStmt) -> Result<Statement> {
    refuse(discard.target() != raw::DiscardMode::DiscardAll, "DISCARD of anything but ALL")?;
    Ok(Statement::DiscardAll)
}

pub(super) fn fetch(fetch: &raw::FetchStmt) -> Result<Fetch> {
    const ALL: i64 = i64::MAX;
    // FETCH 0 asks for the current row again.
    let is_forward = fetch.direction() == raw::FetchDirection::FetchForward && fetch.how_many > 0;
    refuse(!is_forward, "moving a cursor in any way but forward")?;
    let rows = (fetch.how_many != ALL).then_some(fetch.how_many as u64);
    Ok(Fetch { cursor: fetch.portalname.clone(), rows, skip: fetch.ismove })
}
