//! The history of statements, `pg_stat_statements` and the audit: what they say, to whom, and what they survive.

use testbed::{Cluster, Session};

use crate::LEDGERLINE;

const CHANGES: &str =
    "SELECT event, command, objects[1], acting_role FROM gp_audit_log WHERE command IS NOT NULL ORDER BY time";
const ANNS: &str = "SELECT query, state, rows FROM gp_query_history WHERE usename = 'ann' ORDER BY query_start";

#[tokio::test]
async fn the_history_and_the_audit_say_who_did_what_and_outlast_their_coordinator() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let admin = cluster.connect_at("h0").await;
    changes_are_audited_if_they_commit(&admin).await;
    a_role_sees_only_its_own(&cluster, &admin).await;
    statements_are_added_up(&cluster, &admin).await;
    for view in ["gp_query_history", "gp_audit_log", "pg_stat_statements"] {
        assert_eq!(admin.value(&format!("SELECT count(*) FROM {view} it WHERE it::text ~ 'h[u]nter'")).await, "0");
    }

    let anns = cluster.connect_at("h1").await.rows(ANNS).await;
    let mut changes = admin.rows(CHANGES).await;
    admin.run("DROP TABLE loads").await;
    changes.push("definition|DROP TABLE|public.loads|ledgerline".to_owned());
    cluster.status().await.on_host("h0").kill();
    let assert_all_is_there = async |host| {
        let session =
            testbed::eventually("a session", async || Session::open(&cluster.dsn_at(host, "ledgerline")).await.ok())
                .await;
        assert_eq!(session.rows(CHANGES).await, changes);
        assert_eq!(session.rows(ANNS).await, anns);
    };
    assert_all_is_there("h2").await;
    cluster.down().await;
    std::fs::remove_dir_all(cluster.dir().join("h0")).unwrap();
    cluster.up().await;
    cluster.await_health().await;
    assert_all_is_there("h0").await;
    a_change_that_cannot_be_audited_does_not_commit(&cluster).await;
    cluster.assert_nothing_panicked();
}

async fn a_change_that_cannot_be_audited_does_not_commit(cluster: &Cluster) {
    let book = cluster.dir().join("h0/coordinator-0/logbook/changes");
    testbed::eventually("a file in the place of the book's folder", async || {
        let _ = std::fs::remove_dir_all(&book);
        std::fs::write(&book, "").ok()
    })
    .await;
    let session = cluster.connect_at("h0").await;
    assert!(session.error("CREATE SCHEMA unaudited").await.contains("cannot be audited"));
    cluster.connect_at("h1").await.run("CREATE SCHEMA unaudited").await;
}

#[tokio::test]
async fn every_right_of_every_role_is_recorded_in_order_and_no_log_has_a_masked_constant() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let admin = cluster.connect_at("h0").await;
    admin.run("CREATE TABLE pay (name text, salary int); CREATE ROLE staff").await;
    admin.run("GRANT SELECT (salary) ON pay TO staff; REVOKE SELECT (salary) ON pay FROM staff").await;
    admin.run("ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO staff").await;
    admin.run("CREATE TABLE later (n int); CREATE ROLE boss; GRANT staff TO boss WITH ADMIN OPTION").await;
    let items = admin.rows("SELECT unnest(objects) FROM gp_audit_log").await;
    for item in [
        "public.pay (salary) {staff=r/ledgerline}",
        "public.pay (salary) {}",
        "each new relation of ledgerline in public {staff=r/ledgerline}",
        "public.later {ledgerline=arwdDxt/ledgerline,staff=r/ledgerline}",
        "boss in {staff*}",
    ] {
        assert!(items.iter().any(|it| it == item), "{item} is not in {items:?}");
    }

    // More than one item and one frame can hold.
    let names: Vec<_> = (0..250).map(|n| format!("r{n:060}")).collect();
    admin.run(&names.iter().map(|name| format!("CREATE ROLE {name};")).collect::<String>()).await;
    admin.run("CREATE SCHEMA wide").await;
    admin.run(&(0..20).map(|n| format!("CREATE VIEW wide.v{n} AS SELECT 1;")).collect::<String>()).await;
    admin.run(&format!("GRANT SELECT ON ALL TABLES IN SCHEMA wide TO {}", names.join(","))).await;
    let items = admin
        .rows("SELECT unnest(objects) FROM gp_audit_log WHERE objects[1] ~ '^wide' AND outcome = 'succeeded'")
        .await;
    assert_eq!(items.concat().matches("=r/").count(), 20 * 250);

    let mut sessions = Vec::new();
    for n in 0..10 {
        admin.run(&format!("CREATE USER u{n}")).await;
        sessions.push(Session::open(&cluster.dsn_at(&format!("h{}", n % 3), &format!("u{n}"))).await.unwrap());
    }
    for n in 0..40 {
        sessions[n % 10].run(&format!("SELECT {n}")).await;
        if n % 13 == 0 {
            let newest_first: Vec<_> = (0..=n).rev().map(|n| format!("SELECT {n}")).collect();
            assert_eq!(admin.rows("SELECT query FROM gp_query_history WHERE usename ~ '^u'").await, newest_first);
        }
    }
    assert_eq!(admin.rows("SELECT DISTINCT state FROM gp_query_history").await, ["finished"]);

    admin.run("INSERT INTO pay VALUES ('ann', 0)").await;
    admin.error("SELECT 'hunter2' AS token, 1 / salary FROM pay").await;
    let is_logged = |words: &str| cluster.logs().iter().any(|(_, log)| log.contains(words));
    testbed::eventually("the failure is logged", async || is_logged("AS token").then_some(())).await;
    assert!(!is_logged("hunter2"));
}

async fn changes_are_audited_if_they_commit(admin: &Session) {
    admin
        .run("CREATE TABLE loads AS SELECT n FROM generate_series(1, 100) n; CREATE USER ann PASSWORD 'hunter2'")
        .await;
    admin.run("CREATE TEMP TABLE draft (n int); DROP TABLE draft").await;
    admin.run("BEGIN; CREATE TABLE never (n int); ROLLBACK").await;
    admin.run("BEGIN; CREATE SCHEMA kept; SAVEPOINT s; CREATE SCHEMA undone; ROLLBACK TO s; COMMIT").await;
    admin.run("DO $$ BEGIN EXECUTE 'GRANT SELECT ON loads TO ann'; END $$").await;
    admin.run("CREATE DATABASE sandbox").await;
    admin.error("ALTER USER ann WITH 'hunter3'").await;
    let expected = [
        "definition|CREATE TABLE AS|public.loads|ledgerline",
        "role|CREATE ROLE|ann|ledgerline",
        "definition|CREATE SCHEMA|kept|ledgerline",
        "grant|GRANT|public.loads {ledgerline=arwdDxt/ledgerline,ann=r/ledgerline}|ledgerline",
        "definition|CREATE DATABASE|database sandbox|ledgerline",
    ];
    assert_eq!(admin.rows(CHANGES).await, expected);
    assert_eq!(admin.rows("SELECT DISTINCT outcome FROM gp_audit_log WHERE event <> 'login'").await, ["succeeded"]);
}

async fn a_role_sees_only_its_own(cluster: &Cluster, admin: &Session) {
    let log_in = async |user, password| Session::open(&cluster.dsn_at("h0", &format!("{user}:{password}"))).await;
    assert!(log_in("ann", "hunter1").await.is_err() && log_in("hunter2", "ann").await.is_err());
    let ann = log_in("ann", "hunter2").await.unwrap();
    ann.run("SELECT n FROM loads WHERE n < 8; SELECT 1").await;
    ann.error("DELETE FROM loads").await;
    let expected = ["SELECT n FROM loads WHERE n < 8|finished|7", "SELECT 1|finished|1", "DELETE FROM loads|failed|0"];
    assert_eq!(cluster.connect_at("h2").await.rows(ANNS).await, expected);
    assert!(ann.value("SELECT plan FROM gp_query_history WHERE rows = 7").await.contains("Gather Motion"));
    let access = "SELECT event, coalesce(usename, '?'), coalesce(sqlstate, outcome) FROM gp_audit_log
                  WHERE usename = 'ann' OR sqlstate = '28P01' ORDER BY time";
    assert_eq!(
        admin.rows(access).await,
        ["login|ann|28P01", "login|?|28P01", "login|ann|succeeded", "denial|ann|42501"]
    );

    let users = "SELECT usename::text FROM gp_query_history UNION SELECT coalesce(usename, '?') FROM gp_audit_log
                 UNION SELECT userid::regrole::text FROM pg_stat_statements ORDER BY 1";
    assert_eq!(ann.rows(users).await, ["ann"]);
    assert!(ann.error("SELECT pg_stat_statements_reset()").await.starts_with("42501"));
    let definer = "CREATE PROCEDURE add_up() SECURITY DEFINER LANGUAGE sql AS 'SELECT sum(n) FROM loads'";
    admin.run(definer).await;
    ann.run("CALL add_up()").await;
    let plans = "SELECT count(*) FROM gp_query_history WHERE query = 'CALL add_up()' AND plan ~ 'Scan on loads'";
    assert_eq!(admin.value(plans).await, "1");
    assert_eq!(ann.value(plans).await, "0", "a function's owner may read rows that its caller may not count");
    admin.run("GRANT pg_read_all_stats TO ann").await;
    assert_eq!(ann.rows(users).await, ["?", "ann", "ledgerline"]);
}

async fn statements_are_added_up(cluster: &Cluster, admin: &Session) {
    let totals = "SELECT query, calls, rows FROM pg_stat_statements WHERE query ~ '^SELECT n' AND min_exec_time > 0";
    admin.run("SELECT pg_stat_statements_reset()").await;
    for (host, bound) in [("h0", 1), ("h1", 2), ("h2", 30)] {
        cluster.connect_at(host).await.run(&format!("SELECT n FROM loads WHERE n <= {bound}")).await;
    }
    assert_eq!(admin.rows(totals).await, ["SELECT n FROM loads WHERE n <= $1|3|33"]);
}
