//! The shapes that keep subqueries cheap. Their answers are compared with PostgreSQL's by the SQL scripts.

use model::{Rule, Rules};
use plan::logical::{JoinKind, Logical};

use super::decorrelate;

/// Without steps, so that a subquery with one inequality needs a domain.
fn decorrelated(query: &str) -> Logical {
    decorrelated_by(Rules::without([Rule::AsOfJoin, Rule::RunningAggregate].into_iter().collect()), query)
}

fn decorrelated_by(rules: Rules, query: &str) -> Logical {
    let mut environment = sql::InMemory::new();
    environment.define("CREATE TABLE o (id int NOT NULL, k int); CREATE TABLE i (id int NOT NULL, k int)").unwrap();
    let mut query = environment.query(query).unwrap();
    let outputs = query.outputs.iter().map(|(_, column)| column.id).collect();
    let context = expr::Context { rules, ..Default::default() };
    decorrelate(query.root, &outputs, super::Turns::default(), &mut query.columns, &context, crate::Options::default())
        .unwrap()
}

/// The scans, joins and `With`s of a decorrelated query, parents first.
fn shape(query: &str) -> String {
    shape_of(&decorrelated(query))
}

fn shape_of(plan: &Logical) -> String {
    let mut words = Vec::new();
    plan.visit(&mut |node| match node {
        Logical::Scan(scan) => words.push(scan.alias.clone()),
        Logical::With { .. } => words.push("With".to_owned()),
        Logical::Join { kind, right, .. } => {
            assert_eq!(right.free_columns(), [], "a join is still dependent");
            words.push(match kind {
                JoinKind::Mark { test, .. } if *test == expr::Expr::TRUE => "Mark".to_owned(),
                other => format!("{other:?}"),
            });
        }
        _ => {}
    });
    words.join(" ")
}

#[test]
fn equality_is_lifted_through_groupings_and_limits_so_each_table_is_read_once() {
    assert_eq!(shape("SELECT (SELECT count(*) FROM i WHERE i.k = o.k) FROM o"), "Left o i");
    assert_eq!(shape("SELECT (SELECT id FROM i WHERE i.k = o.k ORDER BY id LIMIT 1) FROM o"), "Left o i");
    assert_eq!(shape("SELECT FROM o WHERE EXISTS (SELECT FROM i WHERE i.k = o.k AND i.id < o.id)"), "Mark o i");
}

#[test]
fn only_a_subquery_that_may_have_two_rows_is_checked_for_them() {
    assert_eq!(shape("SELECT (SELECT id FROM i WHERE i.k = o.k) FROM o"), "Single o i");
    assert_eq!(shape("SELECT (SELECT max(id) FROM i) FROM o"), "Inner o i");
}

#[test]
fn a_second_join_looks_for_nulls_only_where_they_could_show() {
    assert_eq!(shape("SELECT FROM o WHERE k IN (SELECT k FROM i)"), "Mark o i");
    assert_eq!(shape("SELECT FROM o WHERE id NOT IN (SELECT id FROM i)"), "Mark o i");
    assert_eq!(shape("SELECT FROM o WHERE id NOT IN (SELECT k FROM i)"), "Mark Mark o i i");
}

#[test]
fn outer_rows_that_could_differ_on_a_second_reading_are_computed_once() {
    let count = "(SELECT count(*) FROM i WHERE i.k < o.k)";
    assert!(!shape(&format!("SELECT {count} FROM o")).contains("With"));
    assert!(shape(&format!("SELECT {count} FROM (SELECT k FROM o LIMIT 5) o")).starts_with("With o Left"));
}

#[test]
fn many_subqueries_side_by_side_do_not_copy_one_another() {
    let counts = vec!["(SELECT count(*) FROM i WHERE i.k < o.k)"; 100].join(", ");
    assert_eq!(shape(&format!("SELECT {counts} FROM o")).split(' ').filter(|word| *word == "i").count(), 100);
}

#[test]
fn a_subquery_that_nothing_reads_is_dropped() {
    assert_eq!(shape("SELECT count(*) FROM (SELECT (SELECT id FROM i WHERE i.k = o.k) FROM o) o"), "o");
}

#[test]
fn only_a_guarded_subquery_that_can_fail_pays_for_a_domain_and_gates() {
    let guarded = |value: &str| {
        shape(&format!("SELECT CASE WHEN id > 0 THEN (SELECT {value} FROM i WHERE i.k = o.k) END FROM o"))
    };
    assert_eq!(guarded("sum(id)"), "Left o i");
    // One semi join selects the rows that some outer value asks for. The other two are gates.
    assert_eq!(guarded("sum(1 / id)"), "With o Left o Left Inner Semi Semi i Semi");
    assert_eq!(shape("SELECT (SELECT sum(1 / id) FROM i WHERE i.k = o.k) FROM o"), "Left o i");
}

#[test]
fn a_subquery_in_the_select_list_is_computed_after_the_limit_unless_rows_are_sorted_by_it() {
    let query = "SELECT id, (SELECT max(id) FROM i WHERE i.k > o.k) FROM o";
    assert!(shape(&format!("{query} ORDER BY 1 LIMIT 3")).starts_with("With o Left"));
    assert!(shape(&format!("{query} ORDER BY 2 LIMIT 3")).starts_with("Left o"));
}

#[test]
fn a_limit_under_one_inequality_is_taken_before_the_join() {
    assert_eq!(shape("SELECT (SELECT id FROM i WHERE i.k <= o.k LIMIT 1) FROM o"), "Left o i");
    assert_eq!(shape("SELECT (SELECT id FROM i WHERE i.k <= o.k ORDER BY k DESC LIMIT 1) FROM o"), "Left o Inner o i");
}

#[test]
fn a_guard_restricts_the_domain() {
    let plan = decorrelated("SELECT CASE WHEN id = 1 THEN (SELECT max(id) FROM i WHERE i.k > o.k) END FROM o");
    let is_restricted = |node: &Logical| {
        matches!(node, Logical::Aggregate { input, aggregates, .. }
            if aggregates.is_empty() && matches!(**input, Logical::Filter { .. }))
    };
    assert!(crate::rewrite::contains(&plan, &is_restricted));
}

#[test]
fn nested_subqueries_are_not_copied_at_each_level() {
    let nest =
        |inner: String, level: usize| format!("SELECT id FROM i i{level} WHERE id > o.id AND k NOT IN ({inner})");
    let query = format!("SELECT FROM o WHERE k NOT IN ({})", (0..25).fold("SELECT 1".to_owned(), nest));
    assert!(shape(&query).split(' ').filter(|word| word.starts_with('i')).count() <= 4 * 25);
}

#[test]
fn steps_read_the_outer_rows_once_and_leave_a_guarded_subquery_that_can_fail_its_domain() {
    let shape = |query| shape_of(&decorrelated_by(Rules::default(), query));
    assert_eq!(shape("SELECT (SELECT id FROM i WHERE i.k <= o.k ORDER BY k DESC LIMIT 1) FROM o"), "Left o i");
    assert_eq!(shape("SELECT (SELECT count(*) FROM i WHERE i.k < o.k) FROM (SELECT k FROM o LIMIT 5) o"), "Left o i");
    assert_eq!(shape("SELECT (SELECT count(*) FROM o i WHERE i.k < o.k) FROM (SELECT k FROM o LIMIT 5) o"), "o i");
    let guarded = shape("SELECT CASE WHEN id = 1 THEN (SELECT sum(1 / id) FROM i WHERE i.k > o.k) END FROM o");
    assert!(guarded.starts_with("With o Left"), "{guarded}");
}
