//! `SECURITY LABEL FOR ledgerline ON TABLE t IS 'DISTRIBUTED BY (a)'`, which is `ALTER TABLE t SET DISTRIBUTED BY (a)`.
//!
//! `pg_dump` knows nothing of distribution, of templates for subpartitions or of Greenplum's names for partitions,
//! but it writes a table's labels straight after its definition. In the same way, the label `HISTORY TO analyst` of a view
//! or a routine is a `GRANT HISTORY`.

use model::{Result, SqlError, SqlState};

use super::text::Text;

/// The ALTER TABLE or the GRANT that the statement stands for, if it is such a label.
pub(super) fn as_statement(text: &Text) -> Result<Option<Text<'static>>> {
    const CLAUSES: [&str; 3] = ["DISTRIBUTED ", "SUBPARTITION BY ", "PARTITION "];
    let is_ours = ["ledgerline", "\"ledgerline\""].iter().any(|provider| text.has_words(3, provider));
    let kinds = ["table", "materialized view", "view", "function", "procedure"];
    let kind = kinds.into_iter().find(|kind| text.has_words(5, kind));
    let is_label = is_ours && text.has_words(0, "security label for") && text.has_words(4, "on");
    let Some(kind) = kind.filter(|_| is_label) else { return Ok(None) };
    let name = 5 + kind.split(' ').count();
    let Some(is) = text.find(name + 1, "is") else { return Ok(None) };
    let is_of_table = matches!(kind, "table" | "materialized view");
    let invalid = || {
        let message = match is_of_table {
            true => "a table's label must be a DISTRIBUTED, SUBPARTITION BY or PARTITION clause".to_owned(),
            false => format!("a {kind}'s label must be HISTORY TO and a list of roles"),
        };
        SqlError::new(SqlState::INVALID_NAME, message)
    };
    let end =
        text.tokens.iter().rposition(|token| !token.is_semicolon()).filter(|end| *end == is + 1).ok_or_else(invalid)?;
    let label = text.between(end..end + 1).strip_prefix('\'').and_then(|rest| rest.strip_suffix('\''));
    let label = label.ok_or_else(invalid)?.replace("''", "'");
    let name = text.between(name..is);
    let sql = match label.strip_prefix("HISTORY TO ") {
        Some(roles) if kind == "view" => format!("GRANT HISTORY ON {name} TO {roles}"),
        Some(roles) if !is_of_table => format!("GRANT HISTORY ON {kind} {name} TO {roles}"),
        _ if is_of_table && CLAUSES.iter().any(|it| label.starts_with(it)) => format!("ALTER TABLE {name} SET {label}"),
        _ => return Err(invalid()),
    };
    let (sql, tokens) = grammar::scan(&sql)?;
    if tokens.iter().any(|token| token.is_semicolon()) {
        return Err(invalid());
    }
    Ok(Some(Text { sql: sql.into_owned().into(), tokens }))
}
