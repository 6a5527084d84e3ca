//! Greenplum's own expressions, which PostgreSQL lacks. Each must equal its spelling in PostgreSQL's terms.

use testbed::Cluster;

use crate::LEDGERLINE;

#[tokio::test]
async fn decode_guards_its_arguments_as_case_does_and_gives_way_to_a_users_function() {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let session = cluster.connect().await;
    session
        .run(
            "CREATE TABLE notes (n int);
             CREATE FUNCTION note(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO notes VALUES (n) RETURNING n';
             CREATE SEQUENCE s",
        )
        .await;
    assert_eq!(session.value("SELECT decode(note(1), note(1), 'same')").await, "same");
    assert_eq!(session.value("SELECT decode(2, note(2), 'first', note(3), 'second', note(4)::text)").await, "first");
    assert_eq!(session.rows("SELECT n FROM notes ORDER BY n").await, ["1", "1", "2"]);
    session.run("TRUNCATE notes").await;
    assert_eq!(session.value("SELECT decode(1, 1, note(5), note(0))").await, "5");
    assert_eq!(session.value("SELECT decode(note(6), 1, note(0), note(7), note(0), note(8))").await, "8");
    session
        .run(
            "DO $$ DECLARE k text := 'b'; BEGIN PERFORM decode(k, 'a', note(0), 'b', decode(1, 2, 0, note(9))); END $$",
        )
        .await;
    assert_eq!(session.rows("SELECT n FROM notes ORDER BY n").await, ["5", "6", "7", "8", "9"]);
    let arms = "SELECT sum(decode(n, 0, 0, 1, (SELECT 6 / n), nextval('s'))) FROM generate_series(0, 2) n";
    assert_eq!(session.value(arms).await, "7");

    assert_eq!(session.value(r#"SELECT "decode"(2, 2, 3)"#).await, "3");
    session.run("CREATE VIEW earlier AS SELECT decode(2, 2, 3) AS own").await;
    session.run("CREATE FUNCTION decode(int, int, int) RETURNS int LANGUAGE sql AS 'SELECT $1 * $2 * $3'").await;
    session.run("CREATE VIEW v AS SELECT pg_catalog.decode(2, 2, 3) AS named, decode(2, 2, 3) AS users").await;
    let all = r#"SELECT ARRAY[decode(2, 2, 3), "decode"(2, 2, 3), own, named, users] FROM earlier, v"#;
    assert_eq!(session.value(all).await, "{12,12,3,3,12}");
    assert_eq!(session.value("SELECT decode(2, 2, note(3))").await, "12");
    assert!(session.value("SELECT pg_get_viewdef('v')").await.contains(" decode(2, 2, 3) AS users"));
    assert!(session.value("SELECT pg_get_viewdef('earlier')").await.contains("pg_catalog.decode(2, 2, 3)"));

    // A user's function that cannot take the arguments leaves the name to Greenplum's.
    session.run("TRUNCATE notes; CREATE FUNCTION median(numeric[]) RETURNS int LANGUAGE sql AS 'SELECT 0'").await;
    assert_eq!(session.value("SELECT decode(note(1), 1, true)").await, "t");
    assert_eq!(session.rows("SELECT n FROM notes").await, ["1"]);
    assert_eq!(session.value("SELECT median(n) FROM generate_series(1, 3) n").await, "2");
}

#[tokio::test]
async fn median_decode_and_a_framed_window_in_parentheses_mean_what_they_do_in_greenplum() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    session
        .run("CREATE TABLE t AS SELECT i, nullif(i % 3, 0) AS k, i * i * 0.5 AS x FROM generate_series(1, 20) i")
        .await;
    let at = "timestamptz '2025-03-09 00:00+00'";
    session.run("SET TIME ZONE 'America/New_York'").await;
    for (ours, theirs, rest) in [
        ("median(x)", "percentile_cont(0.5) WITHIN GROUP (ORDER BY x)", "GROUP BY k ORDER BY k"),
        ("median(k) FILTER (WHERE i > 99)", "NULL", ""),
        ("median(i * interval '1 hour')", "interval '10.5 hours'", ""),
        (&format!("median({at} + i * interval '5 hours')"), &format!("{at} + max(i) * interval '2.625 hours'"), ""),
        (
            "decode(k, 1, 'one', NULL, 'none')",
            "CASE WHEN k = 1 THEN 'one' WHEN k IS NULL THEN 'none' END",
            "ORDER BY i",
        ),
        ("decode(k, 2, 0, x)", "CASE k WHEN 2 THEN 0 ELSE x END", "ORDER BY i"),
        ("sum(x) OVER (w)", "sum(x) OVER w", "WINDOW w AS (ORDER BY i ROWS 1 PRECEDING) ORDER BY i"),
    ] {
        let mut expected = session.rows(&format!("SELECT {theirs} FROM t {rest}")).await;
        expected.truncate(if rest.is_empty() { 1 } else { usize::MAX });
        assert_eq!(session.rows(&format!("SELECT {ours} FROM t {rest}")).await, expected, "{ours}");
    }
    cluster.assert_nothing_panicked();
}
