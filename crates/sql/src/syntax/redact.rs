//! The text of a query string as it may be shown or logged.
//!
//! It does not parse the text. A statement with a typing mistake holds the same password as one without.

use model::{SqlError, SqlState};

const KEYWORD: &[u8] = b"password";
const QUOTES: [char; 2] = ['\'', '$'];
const NOUNS: [&[u8]; 3] = [b"role", b"user", b"group"];
/// The grammar says this of any stray word, such as the middle of a password whose quotes were not doubled.
const UNKNOWN_OPTION: &str = "unrecognized role option";

/// Cuts the text short after the word PASSWORD, if ROLE, USER or GROUP comes before that, and before a connection string.
pub fn without_passwords(sql: &str) -> &str {
    let sql = before_connection_string(sql);
    let end_of = |words: &[&[u8]], from: usize| {
        let bytes = sql.as_bytes();
        let is_letter = |byte: &u8| byte.is_ascii_alphabetic() || *byte == b'_';
        let mut end = from;
        bytes[from..].chunk_by(|a, b| is_letter(a) == is_letter(b)).find_map(|run| {
            end += run.len();
            words.iter().any(|word| run.eq_ignore_ascii_case(word)).then_some(end)
        })
    };
    end_of(&NOUNS, 0).and_then(|noun| end_of(&[KEYWORD], noun)).map_or(sql, |end| &sql[..end])
}

/// A connection string is the first string after CREATE or ALTER SUBSCRIPTION, or after the word CONNECTION.
fn before_connection_string(sql: &str) -> &str {
    let is_letter = |byte: &u8| byte.is_ascii_alphabetic() || *byte == b'_';
    let mut end = 0;
    let (mut follows_verb, mut has_verb, mut has_noun) = (false, false, false);
    for run in sql.as_bytes().chunk_by(|a, b| is_letter(a) == is_letter(b)) {
        end += run.len();
        if !is_letter(&run[0]) {
            continue;
        }
        let rest = &sql[end..];
        let is = |word: &str| run.eq_ignore_ascii_case(word.as_bytes());
        let has_string = || rest.trim_start().trim_start_matches(['e', 'E']).starts_with(QUOTES);
        if is("subscription") && follows_verb
            || is("connection") && (has_noun || rest.starts_with(char::is_whitespace) && has_string())
        {
            // A quoted name may come first, unless it is the string in the wrong quotes.
            let quote = rest.find(QUOTES).or_else(|| rest.find('"').filter(|_| rest.contains(['=', '@'])));
            return quote.map_or(sql, |at| &sql[..end + at]);
        }
        // Comments may lie between the words.
        has_noun |= has_verb && is("subscription");
        follows_verb = is("create") || is("alter");
        has_verb |= follows_verb;
    }
    sql
}

/// Whether a statement speaks of a secret anywhere, even within a name or a function's body, or has a URL that may carry one.
pub(super) fn may_hold_secret(sql: &str) -> bool {
    const WORDS: &str =
        "password passwd pwd passphrase secret credential token access_key api_key apikey private_key crypt";
    let sql = sql.to_ascii_lowercase();
    WORDS.split(' ').any(|word| sql.contains(word))
        || sql.split_once("://").is_some_and(|(_, rest)| rest.contains(['@', '?']))
}

/// Keeps a syntax error from quoting what may be a password.
pub(super) fn error_without_passwords(sql: &str, error: SqlError) -> SqlError {
    let unknown_option = || Some((UNKNOWN_OPTION, error.message.strip_prefix(UNKNOWN_OPTION)?));
    let Some((problem, quoted)) = error.message.split_once(" at or near ").or_else(unknown_option) else {
        return error;
    };
    // The word PASSWORD may be what was misspelt or left out.
    let is_string = quoted.contains(['\'', '$']);
    let has_word = |words: &[&[u8]]| {
        sql.split_whitespace().any(|word| words.iter().any(|it| word.as_bytes().eq_ignore_ascii_case(it)))
    };
    if without_passwords(sql).len() < sql.len() || is_string && has_word(&[b"create", b"alter"]) && has_word(&NOUNS) {
        SqlError::new(SqlState::SYNTAX_ERROR, problem)
    } else {
        error
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_after_a_roles_password_is_shown_even_if_the_statement_is_misspelt() {
        assert_eq!(without_passwords("SELECT 1; ALTR User é Password'x'; SELECT 2"), "SELECT 1; ALTR User é Password");
        assert_eq!(without_passwords("SELECT password FROM users"), "SELECT password FROM users");
    }

    #[test]
    fn no_connection_string_is_shown() {
        for sql in [
            "CREATE SUBSCRIPTION s CONNECTION 'postgres://a:secret@b/c' PUBLICATION p",
            "alter subscription s conection $$password=secret$$",
            "CREATE SUBSCRIPTON s CONNECTION E'password=secret'",
            "CREATE SUBSCRIPTION s CONNECTION \"password=secret\" PUBLICATION p",
            "CREATE SUBSCRIPTION s CONNECTION \"postgres://a:secret@b/c\" PUBLICATION p",
            "ALTER /* one */ SUBSCRIPTION s CONNECTION -- two\n 'postgres://a:secret@b/c'",
            "CREATE SUBSCRIPTION s CONNECTION 'password='secret' host=b' PUBLICATION p",
        ] {
            assert!(!without_passwords(sql).contains("secret"), "{sql}");
            assert!(!crate::parse(sql).is_err_and(|error| error.message.contains("secret")), "{sql}");
        }
        let query = "SELECT connection, 'connection' FROM subscription WHERE plan = 'gold'";
        assert_eq!(without_passwords(query), query);
    }

    #[test]
    fn no_syntax_error_quotes_a_password() {
        for sql in [
            "CREATE ROLE a PASSWORD 'secret",
            "CREATE ROLE a PASSWORD secret",
            "ALTER ROLE a PASSWORD 'top' 'secret'",
            "ALTER ROLE a PASSWORD 'top'secret'word'",
            "ALTER USER a WITH 'secret'",
            "CREATE ROLE a PASWORD 'secret'",
        ] {
            let error = crate::parse(sql).unwrap_err();
            assert!(!error.message.contains("secret"), "{}", error.message);
        }
    }
}
