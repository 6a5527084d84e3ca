//! Decides whether an overflow that only Ledgerline raised is a legal outcome of the statement.
//!
//! There are two reasons why it may be, and PostgreSQL must show one of them for the very statement and rows.
//!
//! - A `numeric` holds 38 digits. So PostgreSQL runs the statement with `+`, `-` and `*` that fail beyond that.
//! - SQL lets a plan compute a subquery in FROM whole, even if a join then needs few of its rows or none. So PostgreSQL
//!   computes each such subquery by itself. Only the columns that the statement names count, and only the rows that
//!   pass what the enclosing WHERE and its own ON ask of that subquery alone, since such a filter must sink. Nothing
//!   inside a subquery in an expression counts, since Ledgerline promises to compute that only for the rows that reach it.
//!
//! Invariant: an error is excused only if PostgreSQL then raises the same SQLSTATE with the same message.

use std::ops::Range;

use testbed::{Postgres, Wire};

use crate::query::FENCE;
use crate::round::{error, must};

/// A number, and a date or an interval.
const OVERFLOWS: [&str; 2] = ["22003", "22008"];
/// Only a result whose places are fixed fails with this message, so its trailing zeros count. One that has to drop
/// them fails with another, which the narrow operators never excuse.
const TOO_MANY_DIGITS: &str = "numeric field overflow";
/// PostgreSQL may now compute what its own plan skipped. If it runs out of time, nothing is proved.
const PROOF_TIMEOUT: &str = "'60s'";
const SET_OPERATORS: [&str; 3] = ["UNION", "INTERSECT", "EXCEPT"];
const AFTER_ON: [&str; 7] = ["JOIN", "LEFT", "RIGHT", "FULL", "CROSS", "ON", "WHERE"];
const AFTER_WHERE: [&str; 7] = ["GROUP", "HAVING", "WINDOW", "ORDER", "LIMIT", "OFFSET", "FETCH"];

#[derive(Debug, PartialEq)]
pub enum Proof {
    Over38Digits,
    UnneededRows,
}

/// `failure` is Ledgerline's SQLSTATE and message. The search path must name a schema that PostgreSQL may write to.
pub async fn prove(postgres: &mut Wire, sql: &str, failure: (&str, &str)) -> Option<Proof> {
    if !OVERFLOWS.contains(&failure.0) {
        return None;
    }
    let sql = sql.replace(FENCE, "OFFSET 0");
    let subqueries = subqueries_in_from(&sql);
    if any_fails(postgres, "", &subqueries, failure).await {
        return Some(Proof::UnneededRows);
    }
    let narrow = narrow_operators();
    let is_too_long = failure.1 == TOO_MANY_DIGITS
        && (fails(postgres, &narrow, &sql, failure).await || any_fails(postgres, &narrow, &subqueries, failure).await);
    is_too_long.then_some(Proof::Over38Digits)
}

/// A subquery must also fail without its filters, or the overflow would be theirs.
async fn any_fails(postgres: &mut Wire, setup: &str, subqueries: &[Subquery<'_>], failure: (&str, &str)) -> bool {
    for subquery in subqueries {
        let filtered = subquery.filtered(postgres).await;
        if fails(postgres, setup, &filtered, failure).await && fails(postgres, setup, &subquery.query, failure).await {
            return true;
        }
    }
    false
}

async fn fails(postgres: &mut Wire, setup: &str, sql: &str, failure: (&str, &str)) -> bool {
    must(postgres, &format!("BEGIN; SET LOCAL statement_timeout = {PROOF_TIMEOUT}; {setup}")).await;
    let replies = postgres.query(sql).await;
    must(postgres, "ROLLBACK").await;
    error(&replies) == Some(failure)
}

/// Hides PostgreSQL's own `+`, `-` and `*` of numerics until the transaction ends.
fn narrow_operators() -> String {
    let operators = [("+", "add"), ("-", "sub"), ("*", "mul")].map(|(symbol, name)| {
        format!(
            "CREATE FUNCTION narrow_{name}(a numeric, b numeric) RETURNS numeric STABLE STRICT LANGUAGE plpgsql AS $$
             DECLARE result numeric := numeric_{name}(a, b);
             BEGIN
                 IF length(ltrim(translate(result::text, '-.', ''), '0')) > 38 OR scale(result) > 38 THEN
                     RAISE numeric_value_out_of_range USING MESSAGE = '{TOO_MANY_DIGITS}';
                 END IF;
                 RETURN result;
             END $$;
             CREATE OPERATOR {symbol} (LEFTARG = numeric, RIGHTARG = numeric, FUNCTION = narrow_{name});"
        )
    });
    format!("{} SELECT set_config('search_path', current_schema() || ', pg_catalog', true)", operators.concat())
}

/// A subquery in FROM.
struct Subquery<'a> {
    /// A query that computes it. That of a correlated one is invalid, and so proves nothing.
    query: String,
    /// Those of the enclosing WHERE and of its own ON that have no subquery of their own.
    conjuncts: Vec<&'a str>,
}

impl Subquery<'_> {
    /// The query, with the conjuncts that name no other table.
    async fn filtered(&self, postgres: &mut Wire) -> String {
        let mut filtered = format!("{} WHERE true", self.query);
        for conjunct in &self.conjuncts {
            let narrower = format!("{filtered} AND ({conjunct})");
            if error(&postgres.query(&format!("PREPARE narrower AS {narrower}; DEALLOCATE narrower")).await).is_none() {
                filtered = narrower;
            }
        }
        filtered
    }
}

/// This relies on how the generator writes: keywords in capitals, aliases in lower case, and no bracket in a string.
fn subqueries_in_from(sql: &str) -> Vec<Subquery<'_>> {
    let groups = bracketed(sql);
    let is_outside_expressions = |inner: &Range<usize>| {
        let mut enclosing = groups.iter().filter(|outer| outer.contains(&inner.start));
        enclosing
            .all(|outer| alias(sql, outer).is_some() || with_query(sql, outer).is_some() || is_set_operand(sql, outer))
    };
    let query = |group: &Range<usize>| {
        let alias = alias(sql, group).filter(|_| is_outside_expressions(group))?;
        let earlier = groups.iter().filter(|other| other.end <= group.start);
        let definitions: Vec<_> = earlier.filter_map(|other| with_query(sql, other)).collect();
        let with = if definitions.is_empty() { "" } else { "WITH RECURSIVE " };
        let counts: String = columns_named(sql, alias).map(|column| format!(", count({column})")).collect();
        let enclosing = groups.iter().find(|outer| outer.start < group.start && outer.contains(&group.start));
        let level = enclosing.map_or(0..sql.len(), |outer| outer.start + 1..outer.end - 1);
        let words = outermost_words(sql, level.clone());
        let (before, after) = words.split_at(words.partition_point(|(start, _)| *start < group.start));
        let ends_with = |keywords: &[&str]| before.iter().map(|(_, word)| word).rev().take(2).eq(keywords.iter().rev());
        let is_padded = ends_with(&["LEFT", "JOIN"])
            || ends_with(&["FULL", "JOIN"])
            || after.iter().any(|(_, word)| ["RIGHT", "FULL"].contains(word));
        // Only a filter that refuses NULLs can sink into a side that an outer join pads with them.
        let (outer, on) = if is_padded { ("(SELECT) one LEFT JOIN ", " ON true") } else { ("", "") };
        let from = format!("{outer}{} {alias}{on}", &sql[group.clone()]);
        let query = format!("{with}{} SELECT count(*){counts} FROM {from}", definitions.join(", "));
        let mut conjuncts = conjuncts_of(sql, "WHERE", &[], after, level.end);
        let keeps_its_rows = ends_with(&["RIGHT", "JOIN"]) || ends_with(&["FULL", "JOIN"]);
        if !keeps_its_rows && after.get(1).is_some_and(|(_, word)| *word == "ON") {
            conjuncts.extend(conjuncts_of(sql, "ON", &AFTER_ON, after, level.end));
        }
        conjuncts.retain(|conjunct| !conjunct.contains("SELECT"));
        Some(Subquery { query, conjuncts })
    };
    groups.iter().filter_map(query).collect()
}

/// The words in this range that are inside no bracket and no CASE, with their positions.
fn outermost_words(sql: &str, range: Range<usize>) -> Vec<(usize, &str)> {
    let mut words = Vec::new();
    let mut depth = 0;
    let mut start = range.start;
    for piece in sql[range].split_inclusive(|character: char| !character.is_ascii_alphanumeric() && character != '_') {
        let word = first_name(piece);
        depth += i32::from(word == "CASE");
        if depth == 0 && !word.is_empty() {
            words.push((start, word));
        }
        depth += i32::from(piece.ends_with('(')) - i32::from(piece.ends_with(')')) - i32::from(word == "END");
        start += piece.len();
    }
    words
}

/// Splits the condition after the first `keyword`, which any of `enders` or a later clause ends. `words` are the outermost
/// ones from within a FROM clause to the `end` of its query.
fn conjuncts_of<'a>(sql: &'a str, keyword: &str, enders: &[&str], words: &[(usize, &str)], end: usize) -> Vec<&'a str> {
    let is_later_clause = |word: &&str| AFTER_WHERE.contains(word) || SET_OPERATORS.contains(word);
    let found = words.iter().take_while(|(_, word)| !is_later_clause(word)).position(|(_, word)| *word == keyword);
    let Some(found) = found else { return Vec::new() };
    let mut start = words[found].0 + keyword.len();
    let words = &words[found + 1..];
    let length = words.iter().position(|(_, word)| is_later_clause(word) || enders.contains(word));
    let (words, end) = length.map_or((words, end), |length| (&words[..length], words[length].0));
    let mut conjuncts = Vec::new();
    let mut is_in_between = false;
    for &(position, word) in words {
        if word == "AND" && !std::mem::take(&mut is_in_between) {
            conjuncts.push(&sql[start..position]);
            start = position + word.len();
        }
        is_in_between |= word == "BETWEEN";
    }
    conjuncts.push(&sql[start..end]);
    conjuncts
}

/// Each pair of brackets with what it encloses, inner ones first.
fn bracketed(sql: &str) -> Vec<Range<usize>> {
    let mut open = Vec::new();
    let mut groups = Vec::new();
    for (position, bracket) in sql.match_indices(['(', ')']) {
        match bracket {
            "(" => open.push(position),
            _ => groups.extend(open.pop().map(|start| start..position + 1)),
        }
    }
    groups
}

fn first_name(text: &str) -> &str {
    text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_').next().unwrap_or_default()
}

fn alias<'a>(sql: &'a str, group: &Range<usize>) -> Option<&'a str> {
    let name = first_name(sql[group.end..].strip_prefix(' ')?);
    name.starts_with(|first: char| first.is_ascii_lowercase()).then_some(name)
}

/// The whole of `name AS (...)`, if these brackets end that.
fn with_query<'a>(sql: &'a str, group: &Range<usize>) -> Option<&'a str> {
    let before = &sql[..group.start];
    let named = [" AS ", " AS MATERIALIZED ", " AS NOT MATERIALIZED "].iter().find_map(|to| before.strip_suffix(to))?;
    Some(&sql[named.rfind(' ')? + 1..group.end])
}

fn is_set_operand(sql: &str, group: &Range<usize>) -> bool {
    let before = sql[..group.start].trim_end().trim_end_matches(" ALL");
    let after = sql[group.end..].trim_start();
    SET_OPERATORS.iter().any(|operator| before.ends_with(operator) || after.starts_with(operator))
}

/// The columns of a subquery that the statement names as `alias.column`, but for a key that it renames for USING.
fn columns_named<'a>(sql: &'a str, alias: &'a str) -> impl Iterator<Item = &'a str> {
    let uses = sql.match_indices(alias).filter_map(move |(start, _)| sql[start + alias.len()..].strip_prefix('.'));
    uses.map(first_name).filter(|column| !column.is_empty() && !column.starts_with('k'))
}

#[tokio::test]
async fn an_overflow_is_excused_only_if_postgresql_shows_it_in_that_statement() {
    const SMALLINT: (&str, &str) = ("22003", "smallint out of range");
    const NUMERIC: (&str, &str) = ("22003", TOO_MANY_DIGITS);
    let postgres = Postgres::start().await;
    let mut wire = Wire::connect(postgres.port(), "").await;
    must(&mut wire, "CREATE TABLE t AS SELECT 20000::smallint AS a, 10000000000000000000 AS n").await;
    let doubled = "(SELECT a + a AS c1, a AS c2 FROM t) r1";
    let shared = "WITH w1 AS (SELECT a FROM t)";
    for (sql, failure, proof) in [
        (format!("SELECT r1.c1 FROM {doubled} WHERE false"), SMALLINT, None),
        (format!("SELECT r1.c1 FROM {doubled}, t WHERE a < 0 AND r1.c2 > 0"), SMALLINT, Some(Proof::UnneededRows)),
        (format!("SELECT r1.c1 FROM {doubled}, t WHERE a < 0 AND r1.c2 BETWEEN 1 AND 2 ORDER BY 1"), SMALLINT, None),
        (format!("SELECT r1.c1 FROM {doubled} WHERE CASE WHEN r1.c2 > 0 AND r1.c2 < 9 THEN true END"), SMALLINT, None),
        (format!("SELECT r1.c1 FROM t LEFT JOIN {doubled} ON true WHERE r1.c2 < 0"), SMALLINT, None),
        (format!("SELECT r1.c1 FROM t JOIN {doubled} ON a > 0 AND r1.c2 < 0 WHERE a > 0"), SMALLINT, None),
        (format!("SELECT r1.c1 FROM t LEFT JOIN {doubled} ON r1.c2 < 0 CROSS JOIN t u"), SMALLINT, None),
        (format!("SELECT r1.c1 FROM t RIGHT JOIN {doubled} ON r1.c2 < 0 LIMIT 0"), SMALLINT, Some(Proof::UnneededRows)),
        (format!("(SELECT r1.c1 FROM {doubled} LIMIT 0) UNION (SELECT 1)"), SMALLINT, Some(Proof::UnneededRows)),
        (
            format!("{shared} SELECT r1.c1 FROM (SELECT a + a AS c1 FROM w1) r1 LIMIT 0"),
            SMALLINT,
            Some(Proof::UnneededRows),
        ),
        (format!("SELECT r1.c1 FROM {doubled} LIMIT 0"), ("22003", "bigint out of range"), None),
        (format!("SELECT r1.c2 FROM {doubled}"), SMALLINT, None),
        (format!("SELECT CASE WHEN a < 0 THEN (SELECT r1.c1 FROM {doubled}) END FROM t"), SMALLINT, None),
        (format!("SELECT a < 0 AND a > ALL (SELECT r1.c1 FROM {doubled}) FROM t"), SMALLINT, None),
        ("SELECT r1.c1 FROM (SELECT a / 0 AS c1 FROM t) r1 LIMIT 0".to_owned(), ("22012", "division by zero"), None),
        ("SELECT n * n FROM t".to_owned(), NUMERIC, Some(Proof::Over38Digits)),
        ("SELECT n * (n - 1) FROM t".to_owned(), NUMERIC, None),
        ("SELECT CASE WHEN a < 0 THEN n * n END FROM t".to_owned(), NUMERIC, None),
        ("SELECT n * n FROM t".to_owned(), SMALLINT, None),
        ("SELECT n * 1.00000000000000000000 FROM t".to_owned(), ("22003", "value overflows numeric format"), None),
    ] {
        assert_eq!(error(&wire.query(&sql).await), None, "{sql}");
        assert_eq!(prove(&mut wire, &sql, failure).await, proof, "{sql}");
    }
}
