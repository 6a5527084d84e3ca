//! Decides whether an overflow that only Ledgerline raised is a legal outcome of the statement.
//!
//! There are two reasons why it may be, and PostgreSQL must show one of them for the very statement and rows.
//!
//! - A `numeric` holds 38 digits. So PostgreSQL runs the statement with `+`, `-` and `*` that fail beyond that.
//! - SQL lets a plan compute a subquery in FROM whole, even if a join then needs few of its rows or none. So PostgreSQL
//!   computes each such subquery by itself. Only the columns that the statement names count. Nothing inside a subquery
//!   in an expression does, since Ledgerline promises to compute that only for the rows that reach it.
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
    let mut queries = subqueries_in_from(&sql);
    if any_fails(postgres, "", &queries, failure).await {
        return Some(Proof::UnneededRows);
    }
    queries.insert(0, sql);
    let is_too_long = failure.1 == TOO_MANY_DIGITS && any_fails(postgres, &narrow_operators(), &queries, failure).await;
    is_too_long.then_some(Proof::Over38Digits)
}

async fn any_fails(postgres: &mut Wire, setup: &str, statements: &[String], failure: (&str, &str)) -> bool {
    for sql in statements {
        must(postgres, &format!("BEGIN; SET LOCAL statement_timeout = {PROOF_TIMEOUT}; {setup}")).await;
        let replies = postgres.query(sql).await;
        must(postgres, "ROLLBACK").await;
        if error(&replies) == Some(failure) {
            return true;
        }
    }
    false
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

/// A query for each subquery in FROM. That of a correlated one is invalid, and so proves nothing.
///
/// This relies on how the generator writes: keywords in capitals, aliases in lower case, and no bracket in a string.
fn subqueries_in_from(sql: &str) -> Vec<String> {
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
        Some(format!("{with}{} SELECT count(*){counts} FROM {} {alias}", definitions.join(", "), &sql[group.clone()]))
    };
    groups.iter().filter_map(query).collect()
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
        (format!("SELECT r1.c1 FROM {doubled} WHERE false"), SMALLINT, Some(Proof::UnneededRows)),
        (format!("(SELECT r1.c1 FROM {doubled} LIMIT 0) UNION (SELECT 1)"), SMALLINT, Some(Proof::UnneededRows)),
        (
            format!("{shared} SELECT r1.c1 FROM (SELECT a + a AS c1 FROM w1) r1 LIMIT 0"),
            SMALLINT,
            Some(Proof::UnneededRows),
        ),
        (format!("SELECT r1.c1 FROM {doubled} WHERE false"), ("22003", "bigint out of range"), None),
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
