//! CREATE, ALTER and DROP DATABASE.

use std::collections::HashMap;

use grammar::raw;
use itertools::Itertools;
use model::{Collation, IcuLocale, Result, SqlError};

use super::roles::stored_setting;
use super::{options, required, value_text};
use crate::command::Command;
use crate::database_command::DatabaseAction;
use crate::syntax::syntax_error;

/// Any option but OWNER and those of the locale may only say what is true of every database.
pub(super) fn create(create: &raw::CreatedbStmt) -> Result<Command> {
    let given = options(&create.options)?;
    if !given.iter().map(|(name, _)| name).all_unique() {
        return Err(syntax_error("conflicting or redundant options"));
    }
    let mut owner = None;
    let mut of_locale = HashMap::new();
    for (name, value) in given {
        let value = value.map(value_text).transpose()?;
        let possible: &[&str] = match name {
            "owner" => {
                owner = value;
                continue;
            }
            "template" => &["template0", "template1"],
            "encoding" => &["utf8", "utf-8", "unicode", "6"],
            "locale" | "lc_collate" | "lc_ctype" | "locale_provider" | "icu_locale" => {
                of_locale.extend(value.map(|value| (name, value)));
                continue;
            }
            "strategy" => &["wal_log", "file_copy"],
            "tablespace" => &["pg_default"],
            "allow_connections" => &["true", "on", "1"],
            "is_template" => &["false", "off", "0"],
            "connection_limit" => &["-1"],
            "collation_version" | "oid" => &["DEFAULT"],
            _ => return Err(syntax_error(format!("option \"{name}\" not recognized"))),
        };
        if let Some(value) = value.filter(|value| !possible.iter().any(|it| it.eq_ignore_ascii_case(value))) {
            let refusal = SqlError::unsupported(format!("CREATE DATABASE ... {} {value}", name.to_uppercase()));
            return Err(refusal.hint(format!("Leave the option out, or give {}.", possible[0])));
        }
    }
    Ok(Command::Database(create.dbname.clone(), DatabaseAction::Create { owner, locale: locale(&of_locale)? }))
}

/// The C library's two locales have the same order, so LC_CTYPE decides between them.
fn locale(options: &HashMap<&str, String>) -> Result<Option<Collation>> {
    let option = |name| options.get(name).or(options.get("locale"));
    let absent = |name: &str| {
        SqlError::unsupported(format!("the locale \"{name}\""))
            .hint("Give C or C.utf8. For a language's order, write LOCALE_PROVIDER icu ICU_LOCALE 'en-US' or the like.")
    };
    let of_c_library = |name: &String| match name.to_ascii_lowercase().as_str() {
        "c" | "posix" => Ok(Collation::C),
        "c.utf8" | "c.utf-8" => Ok(Collation::CUtf8),
        _ => Err(absent(name)),
    };
    let invalid = |message: &str| SqlError::new(model::SqlState::INVALID_OBJECT_DEFINITION, message);
    match options.get("locale_provider").map(|name| name.to_ascii_lowercase()).as_deref() {
        Some("icu") => {
            let tag = option("icu_locale").ok_or_else(|| invalid("ICU locale must be specified"))?;
            Ok(Some(Collation::Icu(IcuLocale::tagged(&tag.replace('_', "-")).ok_or_else(|| absent(tag))?)))
        }
        None | Some("libc") if options.contains_key("icu_locale") => {
            Err(invalid("ICU locale cannot be specified unless locale provider is ICU"))
        }
        None | Some("libc") => {
            option("lc_collate").map(of_c_library).transpose()?;
            option("lc_ctype").map(of_c_library).transpose()
        }
        Some(other) => Err(invalid(&format!("unrecognized locale provider: {other}"))),
    }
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
