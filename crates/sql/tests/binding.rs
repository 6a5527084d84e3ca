//! What cannot be seen by comparing answers with PostgreSQL: catalog changes, locks, parameters and limits.

use ledgerline_sql::{Bound, InMemory, Parameters, Statement, WriteVerb, parse};
use model::catalog::{Distribution, Table};
use model::{ColumnNumber, LockMode, Result, SqlState, Type};
use plan::logical::Logical;

fn freight() -> InMemory {
    let mut environment = InMemory::new();
    environment.define("CREATE TABLE load (id bigint NOT NULL, kg numeric(9,2), day date, note varchar(20))").unwrap();
    environment
}

fn bind(sql: &str) -> Result<Bound> {
    freight().bind(sql, Parameters::Values(&[]))
}

fn refusal(sql: &str) -> Option<SqlState> {
    bind(sql).err().map(|error| error.state)
}

fn defined(sql: &str) -> Table {
    let mut environment = freight();
    environment.define(sql).unwrap();
    Table::clone(environment.catalog.tables().last().unwrap())
}

fn nodes(sql: &str, is_counted: impl Fn(&Logical) -> usize) -> usize {
    let mut count = 0;
    freight().query(sql).unwrap().root.visit(&mut |node| count += is_counted(node));
    count
}

#[test]
fn statements_after_copy_from_stdin_are_not_taken_for_its_rows() {
    assert_eq!(
        parse("COPY load FROM STDIN; SELECT 'é';; COPY load FROM STDIN (FORMAT csv);\nCOMMIT").unwrap().len(),
        4
    );
}

#[test]
fn old_and_new_copy_options_mean_the_same() {
    let options = |sql| match &bind(sql).unwrap().statement {
        Statement::Write(write) if let WriteVerb::CopyIn(copy) = &write.verb => copy.options.clone(),
        other => panic!("{other:?}"),
    };
    let old = options("COPY load FROM STDIN WITH DELIMITER AS '|' NULL '' CSV HEADER QUOTE '''' FORCE NOT NULL note");
    let new = options("COPY load FROM STDIN (FORMAT csv, DELIMITER '|', HEADER, QUOTE '''', FORCE_NOT_NULL (note))");
    assert_eq!(old, new);
    assert_eq!((new.delimiter, new.escape, new.header, new.force_not_null), (b'|', b'\'', true, vec![3]));
}

#[test]
fn a_table_is_distributed_as_asked_or_else_by_its_first_column() {
    let by = |number| Distribution::Hashed(vec![ColumnNumber(number)]);
    assert_eq!(defined("CREATE TABLE t (a int, b int)").distribution, by(1));
    assert_eq!(defined("CREATE TABLE t (a int, b int) WITH (appendonly=true) DISTRIBUTED BY (b)").distribution, by(2));
    assert_eq!(defined("CREATE TABLE t AS SELECT * FROM load").distribution, Distribution::Random);
    assert_eq!(defined("CREATE TABLE t AS TABLE load DISTRIBUTED REPLICATED").distribution, Distribution::Replicated);
    assert_eq!(defined("ALTER TABLE load DROP id").distribution, Distribution::Random);
}

#[test]
fn writes_lock_their_table_and_reads_do_not() {
    let modes = |sql| bind(sql).unwrap().locks.into_iter().map(|(_, mode)| mode).collect::<Vec<_>>();
    assert_eq!(modes("SELECT * FROM load"), []);
    assert_eq!(modes("INSERT INTO load TABLE load"), [LockMode::Append]);
    assert_eq!(modes("DELETE FROM load"), [LockMode::Modify]);
    assert_eq!(modes("DELETE FROM load WHERE true"), [LockMode::ModifyRows]);
    assert_eq!(modes("TRUNCATE load"), [LockMode::Exclusive]);
}

#[test]
fn parameters_take_their_types_from_their_uses() {
    let types = |sql| freight().bind(sql, Parameters::Types(&[])).unwrap().parameter_types;
    assert_eq!(types("INSERT INTO load VALUES ($1, $2, $3)"), [Type::Int8, Type::Numeric, Type::Date]);
    assert_eq!(
        types("SELECT $3 FROM load WHERE $1 IS NULL OR day = $1 LIMIT $2"),
        [Type::Date, Type::Int8, Type::Text]
    );
}

#[test]
fn equal_aggregates_are_computed_once() {
    let aggregates =
        |node: &Logical| if let Logical::Aggregate { aggregates, .. } = node { aggregates.len() } else { 0 };
    assert_eq!(nodes("SELECT sum(kg), avg(kg) FROM load HAVING count(kg) > 1", aggregates), 2);
}

#[test]
fn a_with_query_is_kept_only_if_it_is_read_twice_or_is_volatile() {
    let kept = |sql| nodes(sql, |node| usize::from(matches!(node, Logical::With { .. })));
    assert_eq!(kept("WITH t AS (TABLE load) SELECT * FROM t"), 0);
    assert_eq!(kept("WITH t AS (TABLE load) SELECT * FROM t a, t b"), 1);
    assert_eq!(kept("WITH t AS (SELECT random()) SELECT * FROM t"), 1);
}

/// Each default that is computed in turn costs another binding of the whole statement.
#[test]
fn the_defaults_of_several_rows_are_computed_in_turn_only_for_a_function_that_may_use_a_sequence() {
    let mut environment = InMemory::new();
    environment.define("CREATE TABLE t (id serial, n int)").unwrap();
    environment.define("CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'").unwrap();
    for (called, is_in_turn) in [("currval", true), ("nextval", true), ("random", false), ("current_setting", false)] {
        environment.called_by_routines = Some(called.to_owned());
        let bound = environment.bind("INSERT INTO t VALUES (DEFAULT, f()), (DEFAULT, f())", Parameters::Values(&[]));
        assert_eq!(bound.unwrap().call.unwrap().earlier_effect.is_some(), is_in_turn, "{called}");
    }
}

/// PostgreSQL 15 refuses the first, and 16 does not.
#[test]
fn what_changes_no_answer_is_accepted() {
    for sql in ["SELECT * FROM (SELECT id FROM load), (VALUES (1))", "VACUUM (PARALLEL 2) load"] {
        assert_eq!(refusal(sql), None, "{sql}");
    }
}

#[test]
fn what_would_be_ignored_is_refused() {
    for sql in [
        "CREATE TABLE t (a int, EXCLUDE (a WITH =))",
        "CREATE UNIQUE INDEX ON load ((id + 1))",
        "CREATE TABLE t (a text COLLATE \"en_US\")",
        "CREATE TEMP TABLE t (a int) ON COMMIT DELETE ROWS",
        "SELECT * FROM load FOR UPDATE SKIP LOCKED",
        "SELECT * FROM (WITH gone AS (DELETE FROM load RETURNING id) SELECT * FROM gone) t",
        "COPY load TO PROGRAM 'true'",
    ] {
        assert_eq!(refusal(sql), Some(SqlState::FEATURE_NOT_SUPPORTED), "{sql}");
    }
}

#[test]
fn long_flat_statements_are_bound() {
    let list = |item: &str, separator: &str, length| vec![item; length].join(separator);
    for sql in [
        format!("SELECT * FROM load WHERE {}", list("id = 1", " OR ", 10_000)),
        format!("SELECT * FROM load WHERE id IN ({})", list("1", ", ", 10_000)),
        list("SELECT 1", " UNION ", 10_000),
        format!("{}SELECT 1{}", "SELECT * FROM (".repeat(300), ") t".repeat(300)),
        format!("INSERT INTO load VALUES {}", list("(1, 2.5, NULL, 'a')", ", ", 100_000)),
    ] {
        assert_eq!(refusal(&sql), None, "{}", &sql[..40]);
    }
}

#[test]
fn deep_or_exploding_statements_are_refused_without_exhausting_stack_or_memory() {
    let nest = |before: &str, after: &str, depth| format!("SELECT {}1{}", before.repeat(depth), after.repeat(depth));
    for sql in [
        nest("(", ")", 50_000),
        nest("(SELECT ", ")", 5_000),
        nest("NOT ", "", 50_000),
        nest("CASE WHEN true THEN ", " END", 5_000),
        nest("", " + 1", 90_000),
        nest("", "::int", 90_000),
        nest("", " + 1", 400_000),
        format!("SELECT 1 FROM load{}", " JOIN load".repeat(20_000)),
        format!("SELECT {}(SELECT FROM load{})", "- ".repeat(1500), " CROSS JOIN load".repeat(390)),
        format!("SELECT 1 LIMIT 1{}", " + 1".repeat(90_000)),
        format!("SELECT rank() OVER (ORDER BY 1{})", " + 1".repeat(90_000)),
        nest("", " EXCEPT SELECT 1", 10_000),
        nest("(", "::int BETWEEN 1 AND 2)", 60),
        format!("SELECT 1 FROM load{}", ", (SELECT)".repeat(10_000)),
    ] {
        assert_eq!(refusal(&sql), Some(SqlState::STATEMENT_TOO_COMPLEX), "{}", &sql[..40]);
    }
}

#[test]
fn views_that_double_at_each_step_are_refused_in_the_end() {
    let mut environment = freight();
    environment.define("CREATE VIEW v0 AS SELECT id FROM load").unwrap();
    let mut double =
        |n| environment.define(&format!("CREATE VIEW v{} AS SELECT a.id FROM v{n} a, v{n} b", n + 1)).err();
    assert_eq!((0..40).find_map(&mut double).map(|error| error.state), Some(SqlState::STATEMENT_TOO_COMPLEX));
}

#[test]
fn a_view_cannot_be_made_to_read_itself() {
    let sql = "CREATE VIEW a AS SELECT 1 x; CREATE VIEW b AS TABLE a; CREATE OR REPLACE VIEW a AS TABLE b";
    assert_eq!(freight().define(sql).unwrap_err().state, SqlState::FEATURE_NOT_SUPPORTED);
}
