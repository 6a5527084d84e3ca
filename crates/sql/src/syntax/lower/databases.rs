//! CREATE, ALTER and DROP DATABASE.

use grammar::raw;
use itertools::Itertools;
use model::{Result, SqlError};

use super::roles::stored_setting;
use super::{options, required, value_text};
use crate::command::Command;
use crate::database_command::DatabaseAction;
use crate::syntax::syntax_error;

/// Any option but OWNER may only say what is true of every database.
pub(super) fn create(create: &raw::CreatedbStmt) -> Result<Command> {
    let given = options(&create.options)?;
    if !given.iter().map(|(name, _)| name).all_unique() {
        return Err(syntax_error("conflicting or redundant options"));
    }
    let mut owner = None;
    for (name, value) in given {
        let value = value.map(value_text).transpose()?;
        let possible: &[&str] = match name {
            "owner" => {
                owner = value;
                continue;
            }
            "template" => &["template0", "template1"],
            "encoding" => &["utf8", "utf-8", "unicode", "6"],
            "locale" | "lc_collate" | "lc_ctype" => &["C", "POSIX"],
            "locale_provider" => &["libc"],
            "strategy" => &["wal_log", "file_copy"],
            "tablespace" => &["pg_default"],
            "allow_connections" => &["true", "on", "1"],
            "is_template" => &["false", "off", "0"],
            "connection_limit" => &["-1"],
            "icu_locale" | "collation_version" | "oid" => &["DEFAULT"],
            _ => return Err(syntax_error(format!("option \"{name}\" not recognized"))),
        };
        if let Some(value) = value.filter(|value| !possible.iter().any(|it| it.eq_ignore_ascii_case(value))) {
            let refusal = SqlError::unsupported(format!("CREATE DATABASE ... {} {value}", name.to_uppercase()));
            return Err(refusal.hint(format!("Leave the option out, or give {}.", possible[0])));
        }
    }
    Ok(Command::Database(create.dbname.clone(), DatabaseAction::Create { owner }))
}

pub(super) fn set(alter: &raw::AlterDatabaseSetStmt) -> Result<Command> {
    let (name, value) = stored_setting(required(&alter.setstmt)?)?;
    Ok(Command::Database(alter.dbname.clone(), DatabaseAction::Set { name, value }))
}

pub(super) fn drop(drop: &raw::DropdbStmt) -> Command {
    // FORCE is the only option that the grammar has.
    let action = DatabaseAction::Drop { if_exists: drop.missing_ok, is_forced: !drop.options.is_empty() };
    Command::Database(drop.dbname.clone(), action)
}
