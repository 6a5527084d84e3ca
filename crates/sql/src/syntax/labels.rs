//! `SECURITY LABEL FOR ledgerline ON TABLE t IS 'DISTRIBUTED BY (a)'`, which is `ALTER TABLE t SET DISTRIBUTED BY (a)`.
//!
//! `pg_dump` knows nothing of distribution or of templates for subpartitions, but it writes a table's labels straight after its definition.

use model::{Result, SqlError, SqlState};

use super::text::Text;

/// The ALTER TABLE that the statement stands for, if it is such a label.
pub(super) fn as_alter_table(text: &Text) -> Result<Option<Text<'static>>> {
    const STARTS: [&str; 2] =
        ["security label for ledgerline on table", "security label for ledgerline on materialized view"];
    let Some(start) = STARTS.into_iter().find(|start| text.has_words(0, start)) else { return Ok(None) };
    let name = start.split(' ').count();
    let Some(is) = text.find(name + 1, "is") else { return Ok(None) };
    let invalid =
        || SqlError::new(SqlState::INVALID_NAME, "a table's label must be a DISTRIBUTED or SUBPARTITION BY clause");
    let end =
        text.tokens.iter().rposition(|token| !token.is_semicolon()).filter(|end| *end == is + 1).ok_or_else(invalid)?;
    let label = text.between(end..end + 1).strip_prefix('\'').and_then(|rest| rest.strip_suffix('\''));
    let label = label.filter(|label| label.starts_with("DISTRIBUTED ") || label.starts_with("SUBPARTITION BY "));
    let sql = format!("ALTER TABLE {} SET {}", text.between(name..is), label.ok_or_else(invalid)?.replace("''", "'"));
    let (sql, tokens) = grammar::scan(&sql)?;
    if tokens.iter().any(|token| token.is_semicolon()) {
        return Err(invalid());
    }
    Ok(Some(Text { sql: sql.into_owned().into(), tokens }))
}
