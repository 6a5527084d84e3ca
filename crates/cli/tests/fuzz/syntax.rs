//! A differential fuzzer of lexing and precedence: text with few parentheses and few spaces must be read as
//! PostgreSQL reads it.
//!
//! Each statement is drawn from its own seed. An expression is built well typed and then written without its
//! parentheses, so what it means is up to the grammar. Many come out ill typed or malformed, and must fail on both sides,
//! with the same SQLSTATE unless they are shown to have several mistakes.
//!
//! ```text
//! FUZZ_SEED=1000000 FUZZ_SYNTAX_STATEMENTS=200000 cargo test --workspace --test fuzz syntax -- --nocapture
//! ```

use std::collections::BTreeMap;

use testbed::{Cluster, Postgres, Reply, Wire, difference};

use crate::dice::Dice;
use crate::variable;

const FROM: &str = r#"FROM (VALUES (3, -2, 'ab'::text, true)) t(a, "B", é, p)"#;
const SYNTAX_ERROR: &str = "42601";
const NOT_SUPPORTED: &str = "0A000";
const OUT_OF_RANGE: &str = "22003";

/// In these templates `N`, `B` and `T` stand for a number, a truth value and a text. Spaces separate tokens.
const NUMBER_FORMS: &str = "N + N, N - N, N * N, N / N, N % N, N ^ N, N & N, N | N, N # N, N << N, N >> N, - N, + N, \
    @ N, ~ N, |/ N, ||/ N, - N, N :: int, N :: float8, N operator ( pg_catalog . + ) N, operator ( pg_catalog . - ) N, \
    case when B then N else N end, ( values ( N ) ), ( array [ N ] ) [ 1 ], position ( T in T ), length ( T )";
const TRUTH_FORMS: &str = "N = N, N < N, N > N, N <= N, N >= N, N <> N, N != N, B = B, B < B, B and B, B or B, not B, \
    B is true, B is not false, B is unknown, N is null, B isnull, N notnull, N is distinct from N, \
    B is not distinct from B, N between N and N, N not between symmetric N and N, B between B and B, N in ( N ), \
    B not in ( B ), N = any ( array [ N ] ), N > all ( select N ), T like T, T not ilike T escape '!', T ~ T, T !~~ T, \
    T similar to T, T < T, N :: bool";
const TEXT_FORMS: &str = "T || T, T || N, N || T, N :: text, B :: text, T collate \"C\", substring ( T from N for 2 ), \
    trim ( leading T from T ), cast ( N as varchar ( 2 ) )";

const NUMBERS: &[&str] = &["0", "1", "2", "3", "7", "02", "a", "A", "\"B\"", "t . a", "U&\"\\0061\""];
const ODD_NUMBERS: &[&str] = &[
    "1.",
    ".5",
    "1.5",
    "1e1",
    "1.e1",
    "2E-1",
    "1e",
    "1e+",
    "1..2",
    "12abc",
    "1_0",
    "0x10",
    "0b1",
    "0o7",
    "1.5_0",
    "b",
    "2147483648",
    "\"\"",
    "$1",
    "$0a",
];
const TRUTHS: &[&str] = &["true", "FALSE", "p", "null :: bool", "bool 't'"];
const TEXTS: &[&str] = &["'a'", "'ab'", "''", "é", "'a%'", "$$a$$", "text 'b'"];
const ODD_TEXTS: &[&str] = &[
    "'a''b'",
    "'a'\n'b'",
    "'a' 'b'",
    "'a' -- c\n 'b'",
    "'a' /* c */\n 'b'",
    "'--'",
    "'/*'",
    "'\\'",
    "E'\\''",
    "e'\\x41\\101\\u0041'",
    "E'\\v\\\\v\\q'",
    "E'a'\n'\\t'",
    "E'\\xff'",
    "E'\\0'",
    "E'\\u12'",
    "U&'\\0041\\+000042'",
    "U&'!0041' uescape '!'",
    "U&'\\zz'",
    "$x$a$$b$x$",
    "$é$'$é$",
    "$x$a$X$",
    "N'a'",
    "'a",
];
const GAPS: &[&str] = &["\n", "\t", "\r", "\x0c", "/**/", "/* /* - */ ' */", "--\n", "-- */ '\n", "/*+*/"];

/// `?` stands for a keyword.
const KEYWORD_PLACES: &[&str] = &[
    "SELECT 1 ?",
    "SELECT 1 AS ?",
    "SELECT ? FROM (SELECT 1 AS \"?\") t",
    "SELECT t.? FROM (SELECT 1 AS \"?\") t",
    "SELECT 1 FROM (SELECT 1) t ?",
    "SELECT * FROM (SELECT 1) AS ?",
    "SELECT * FROM (SELECT 1) t(?)",
    "WITH ? AS (SELECT 1) SELECT * FROM \"?\"",
    "SELECT count(*) OVER ? FROM (SELECT 1) t WINDOW \"?\" AS ()",
    "SELECT 1 FROM (SELECT 1 AS \"?\") t WHERE ? IS NOT NULL ORDER BY ? DESC",
];
/// Words that only later versions of PostgreSQL give a meaning, and those of Greenplum's clauses.
const OTHER_WORDS: &str = "system_user json json_array json_object json_table json_value merge_action absent format \
    keys scalar source target period distributed randomly segment log";

#[tokio::test]
async fn random_text_is_read_as_postgresql_reads_it() {
    let first = variable("FUZZ_SEED", 0);
    let count = variable("FUZZ_SYNTAX_STATEMENTS", 3000);
    let program = crate::program();
    let (cluster, postgres) = tokio::join!(Cluster::start(&program, 2, 1), Postgres::start());
    let mut ours = Wire::connect(cluster.port(), "").await;
    let mut reference = Wire::connect(postgres.port(), "").await;
    let keywords = keywords(&mut reference).await;

    let mut outcomes = BTreeMap::<&str, usize>::new();
    let mut findings = Vec::new();
    for seed in first..first + count {
        let pieces = statement(&Dice::new(seed as u64, &[]), &keywords);
        let sql = pieces.concat();
        let (expected, got) = tokio::join!(reference.query(&sql), ours.query(&sql));
        let outcome = match (error_code(&expected), error_code(&got), difference(&sql, &expected, &got)) {
            (None, _, None) => "same answer",
            (Some(SYNTAX_ERROR), _, None) => "same syntax error",
            (Some(_), _, None) => "same other error",
            (theirs, Some(NOT_SUPPORTED), _) if theirs != Some(SYNTAX_ERROR) => "refused",
            (None, Some(OUT_OF_RANGE), _) => "refused",
            // Which of several mistakes is reported is not a matter of syntax.
            (Some(theirs), Some(own), _)
                if ![theirs, own].contains(&SYNTAX_ERROR)
                    && has_several_mistakes(&pieces, [(&mut reference, &got), (&mut ours, &expected)]).await =>
            {
                "several mistakes"
            }
            (_, _, difference) => {
                findings.push(format!("seed {seed}: {sql}\n{}", difference.unwrap_or_default()));
                "different"
            }
        };
        *outcomes.entry(outcome).or_default() += 1;
    }
    println!("{outcomes:?}");
    findings.sort_by_key(String::len);
    findings.truncate(30);
    findings.extend(crate::faults(&cluster).await);
    assert!(findings.is_empty(), "{}", findings.join("\n\n"));
    assert!(outcomes["same answer"] >= count * 4 / 10, "too few statements were answered");
    assert!(outcomes.get("refused").is_none_or(|refused| *refused <= count / 1000), "too many statements were refused");
}

/// Each server comes with the other's error. Returns whether one of them gives that very error once a token is taken out,
/// or replaced by NULL.
async fn has_several_mistakes(pieces: &[String], servers: [(&mut Wire, &[Reply]); 2]) -> bool {
    for (server, replies) in servers {
        let others_error = replies.iter().find(|reply| matches!(reply, Reply::Error { .. })).expect("it failed");
        for (position, replacement) in (0..pieces.len()).flat_map(|position| [(position, " "), (position, " NULL ")]) {
            let sql = [&pieces[..position].concat(), replacement, &pieces[position + 1..].concat()].concat();
            if server.query(&sql).await.contains(others_error) {
                return true;
            }
        }
    }
    false
}

async fn keywords(postgres: &mut Wire) -> Vec<String> {
    let replies = postgres.query("SELECT word FROM pg_get_keywords() ORDER BY 1").await;
    let word = |reply| if let Reply::Row(mut row) = reply { String::from_utf8(row.remove(0)?).ok() } else { None };
    // The values of these differ between two servers.
    let is_value = |word: &String| {
        word.starts_with("current_") || word.starts_with("localtime") || ["user", "session_user"].contains(&&**word)
    };
    let words = replies.into_iter().filter_map(word).filter(|word| !is_value(word));
    words.chain(OTHER_WORDS.split_whitespace().map(str::to_owned)).collect()
}

fn error_code(replies: &[Reply]) -> Option<&str> {
    replies.iter().find_map(|reply| if let Reply::Error { code, .. } = reply { Some(code.as_str()) } else { None })
}

/// Each piece is a token, with the gap before it.
fn statement(dice: &Dice, keywords: &[String]) -> Vec<String> {
    if dice.chance(15) {
        return vec![dice.pick(KEYWORD_PLACES).replace('?', &dice.pick(keywords))];
    }
    let mut tokens = Vec::new();
    expression(dice, dice.pick(&["N", "N", "B", "B", "T"]), 1 + dice.below(3), &mut tokens);
    if dice.chance(3) {
        tokens.remove(dice.below(tokens.len()));
    }
    let mut pieces = vec!["SELECT ".to_owned()];
    let is_word = |character: char| character.is_alphanumeric() || character == '$';
    for token in tokens {
        let would_merge = pieces.last().is_some_and(|last| last.ends_with(is_word)) && token.starts_with(is_word);
        let gap = if dice.chance(8) {
            dice.pick(GAPS)
        } else if dice.chance(if would_merge { 98 } else { 50 }) {
            " "
        } else {
            ""
        };
        pieces.push(format!("{gap}{token}"));
    }
    pieces.push(format!("\n{FROM}"));
    pieces
}

fn expression(dice: &Dice, kind: &str, depth: usize, tokens: &mut Vec<&'static str>) {
    let (forms, usual, odd) = match kind {
        "N" => (NUMBER_FORMS, NUMBERS, ODD_NUMBERS),
        "B" => (TRUTH_FORMS, TRUTHS, TRUTHS),
        _ => (TEXT_FORMS, TEXTS, ODD_TEXTS),
    };
    if depth == 0 || dice.chance(15) {
        let odd_percent = if kind == "N" { 5 } else { 20 };
        tokens.push(dice.pick(if dice.chance(odd_percent) { odd } else { usual }));
        return;
    }
    let is_parenthesized = dice.chance(10);
    tokens.extend(is_parenthesized.then_some("("));
    for token in dice.pick(&forms.split(", ").collect::<Vec<_>>()).split(' ') {
        match token {
            "N" | "B" | "T" => expression(dice, token, depth - 1, tokens),
            _ => tokens.push(token),
        }
    }
    tokens.extend(is_parenthesized.then_some(")"));
}
