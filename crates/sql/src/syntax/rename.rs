//! Changes names in a stored query or expression, and leaves the rest of its text as it was written.

use std::ops::Range;

use expr::quote_identifier;
use model::Result;

use super::lower::Mention;
use super::{EXPR_PREFIX, parse_with_mentions, query_of_expr};

/// Each pair is a name as the query spells it, and the text to put in its place.
pub fn respell_relations(sql: &str, renames: &[(&[String], String)]) -> String {
    if renames.is_empty() {
        return sql.to_owned();
    }
    try_respell_relations(sql, renames).unwrap_or_else(|_| sql.to_owned())
}

fn try_respell_relations(sql: &str, renames: &[(&[String], String)]) -> Result<String> {
    // Mentions point into the text as the scanner spells it.
    let (sql, _) = grammar::scan(sql)?;
    let (_, mentions) = parse_with_mentions(&sql)?;
    let mut edits = Vec::new();
    for (Mention { name, bytes, .. }, takes_alias) in mentions.relations {
        let Some((_, new)) = renames.iter().find(|(old, _)| *old == name) else { continue };
        // The query's columns may still be qualified by the old name.
        let old = quote_identifier(&name[name.len() - 1]);
        let needs_alias = takes_alias && *new != old && !new.ends_with(&format!(".{old}"));
        if !matches!(name.as_slice(), [simple] if mentions.ctes.contains(simple)) {
            edits.push((bytes, if needs_alias { format!("{new} {old}") } else { new.clone() }));
        }
    }
    Ok(edited(&sql, edits))
}

/// Drops the table's name from the columns in a CHECK, so that it survives a rename or a copy; and renames one column.
pub(crate) fn respell_columns(sql: &str, rename: Option<(&str, &str)>) -> Result<String> {
    let (sql, _) = grammar::scan(sql)?;
    let query = query_of_expr(&sql);
    let (_, mentions) = parse_with_mentions(&query)?;
    let edit = |Mention { name, bytes, last_part }| {
        let spelling = match rename {
            Some((old, new)) if name.last().is_some_and(|last| last == old) => quote_identifier(new),
            _ => query[last_part].to_owned(),
        };
        (bytes.start - EXPR_PREFIX.len()..bytes.end - EXPR_PREFIX.len(), spelling)
    };
    Ok(edited(&sql, mentions.columns.into_iter().map(edit).collect()))
}

fn edited(sql: &str, mut edits: Vec<(Range<usize>, String)>) -> String {
    edits.sort_by_key(|(bytes, _)| std::cmp::Reverse(bytes.start));
    let mut sql = sql.to_owned();
    edits.into_iter().for_each(|(bytes, spelling)| sql.replace_range(bytes, &spelling));
    sql
}
