//! `SECURITY LABEL FOR ledgerline ON TABLE t IS 'DISTRIBUTED BY (a)'`, which is `ALTER TABLE t SET DISTRIBUTED BY (a)`.
//!
//! `pg_dump` knows nothing of distribution, of templates for subpartitions or of Greenplum's names for partitions,
//! but it writes a table's labels straight after its definition.

use model::{Result, SqlError, SqlState};

use super::text::Text;

/// The ALTER TABLE that the statement stands for, if it is such a label.
pub(super) fn as_alter_table(text: &Text) -> Result<Option<Text<'static>>> {
    const CLAUSES: [&str; 3] = ["DISTRIBUTED ", "SUBPARTITION BY ", "PARTITION "];
    let is_ours = ["ledgerline", "\"ledgerline\""].iter().any(|provider| text.has_words(3, provider));
    let kind = ["on table", "on materialized view"].into_iter().find(|kind| text.has_words(4, kind));
    let Some(kind) = kind.filter(|_| is_ours && text.has_words(0, "security label for")) else { return Ok(None) };
    let name = 4 + kind.split(' ').count();
    let Some(is) = text.find(name + 1, "is") else { return Ok(None) };
    let invalid = || {
        SqlError::new(
            SqlState::INVALID_NAME,
            "a table's label must be a DISTRIBUTED, SUBPARTITION BY or PARTITION clause",
        )
    };
    let end =
        text.tokens.iter().rposition(|token| !token.is_semicolon()).filter(|end| *end == is + 1).ok_or_else(invalid)?;
    let label = text.between(end..end + 1).strip_prefix('\'').and_then(|rest| rest.strip_suffix('\''));
    let label = label.filter(|label| CLAUSES.iter().any(|clause| label.starts_with(clause)));
    let sql = format!("ALTER TABLE {} SET {}", text.between(name..is), label.ok_or_else(invalid)?.replace("''", "'"));
    let (sql, tokens) = grammar::scan(&sql)?;
    if tokens.iter().any(|token| token.is_semicolon()) {
        return Err(invalid());
    }
    Ok(Some(Text { sql: sql.into_owned().into(), tokens }))
}
