//! What the history keeps of a statement's text.
//!
//! Invariant: of a statement that may hold a secret, no constant and no comment is kept.

use std::fmt::Write;
use std::hash::Hasher;
use std::sync::Arc;

use grammar::{Token, TokenKind};
use xxhash_rust::xxh3::Xxh3Default;

use super::Summary;
use super::redact::{may_hold_secret, without_passwords};
use super::text::{Text, statements};

pub(super) fn summarize(text: &Text, with_comments: &str) -> Summary {
    let tokens = match text.tokens.split_last() {
        Some((last, others)) if last.is_semicolon() => others,
        _ => &text.tokens,
    };
    // The constants of an EXECUTE are parameters, of a statement whose words are elsewhere.
    let is_guarded = may_hold_secret(with_comments) || tokens.iter().any(|token| token.kind == TokenKind::Execute);
    // A setting's value may be a bare word.
    let is_assignment = |token: &Token| matches!(token.kind, TokenKind::To | TokenKind::Ascii61);
    let tokens = match tokens.iter().position(is_assignment) {
        Some(at) if is_guarded && matches!(tokens[0].kind, TokenKind::Set | TokenKind::Alter) => &tokens[..=at],
        _ => tokens,
    };
    let parameters = tokens.iter().filter(|token| token.kind == TokenKind::Param);
    let mut number =
        parameters.filter_map(|token| text.sql[token.range()][1..].parse::<u32>().ok()).max().map_or(0, u64::from);
    let mut normalized = String::new();
    let mut fingerprint = Xxh3Default::new();
    let mut end = 0;
    for token in tokens {
        let spelling = if is_constant(token) { "" } else { &text.sql[token.range()] };
        match token.kind {
            TokenKind::Ident if !spelling.starts_with('"') => {
                fingerprint.update(spelling.to_ascii_lowercase().as_bytes())
            }
            TokenKind::Ident | TokenKind::Uident | TokenKind::Op | TokenKind::Param => {
                fingerprint.update(spelling.as_bytes())
            }
            _ => {}
        }
        fingerprint.write_i32(if is_constant(token) { 0 } else { token.kind as i32 });
        if normalized.len() < Summary::MAX_BYTES {
            normalized.extend((token.range().start > end).then_some(' '));
            normalized += cut(spelling);
            if is_constant(token) {
                number += 1;
                let _ = write!(normalized, "${number}");
            }
        }
        end = token.range().end;
    }
    let normalized = without_passwords(cut(&normalized));
    let shown = if is_guarded { normalized } else { cut(&text.sql[..end]) };
    Summary { text: shown.into(), normalized: normalized.into(), fingerprint: fingerprint.digest() }
}

impl Summary {
    /// A query string that has this statement, as a log may keep it: with no more of any statement than the history has.
    pub fn logged_within(&self, sql: &Arc<str>) -> Arc<str> {
        if !may_hold_secret(sql) && !sql.to_ascii_lowercase().contains("execute") {
            // The string may have been cut short before the word for which this statement is masked.
            return if sql.contains(&*self.text) { sql } else { &self.text }.clone();
        }
        let Ok((sql, tokens)) = grammar::scan(sql) else { return self.text.clone() };
        let texts = statements(&sql, &tokens).map(|(text, with_comments)| summarize(&text, with_comments).text);
        texts.collect::<Vec<_>>().join("; ").into()
    }
}

fn is_constant(token: &Token) -> bool {
    use TokenKind::*;
    matches!(token.kind, Iconst | Fconst | Sconst | Usconst | Bconst | Xconst)
}

fn cut(text: &str) -> &str {
    &text[..text.floor_char_boundary(Summary::MAX_BYTES)]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn summary(sql: &str) -> Arc<Summary> {
        crate::parse_for_client(sql).unwrap().remove(0).summary.unwrap()
    }

    #[test]
    fn statements_that_differ_in_constants_case_and_spacing_have_one_fingerprint() {
        let first = summary("SELECT a, 'x' FROM t WHERE b = $1 + 2;");
        assert_eq!(&*first.normalized, "SELECT a, $2 FROM t WHERE b = $1 + $3");
        assert_eq!(first.fingerprint, summary("select A,'y' /* why */ from t\nwhere b=$1+3.5").fingerprint);
        assert_ne!(first.fingerprint, summary("SELECT a, 'x' FROM u WHERE b = $1 + 2").fingerprint);
    }

    #[test]
    fn no_secret_is_kept() {
        for sql in [
            "ALTER ROLE a /* was hunter1 */ PASSWORD 'hunter2'",
            "DO $$ DECLARE p text = 'hunter2'; BEGIN EXECUTE format('ALTER ROLE a PASSWORD %L', p); END $$",
            "CALL set_Password('a', 'hunter2')",
            "SET app.api_token = 'hunter2'",
            "/* api_key */ SELECT 'hunter2'",
            "/* api_key */; SELECT 'hunter2'",
            "SELECT 'hunter2' -- api_key",
            "SELECT 'hunter2';; -- api_key\nSELECT 1",
            "SET app.secret = hunter2",
            "EXPLAIN EXECUTE add_login('a', 'hunter2')",
            "INSERT INTO source VALUES ('Uid=a;Pwd=hunter2')",
            "COPY t FROM 's3://key:hunter2@lake/a.csv'",
            "COPY t FROM 'https://lake/a.csv?X-Amz-Signature=hunter2'",
        ] {
            let Summary { text, normalized, .. } = &*summary(sql);
            assert!(!text.contains("hunter") && !normalized.contains("hunter"), "{text}");
        }
    }
}
