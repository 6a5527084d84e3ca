//! Old schemas and old functions give a role no way around the rights of today.

use super::*;

#[tokio::test]
async fn a_schema_that_is_gone_or_left_still_guards_its_past() {
    let (_cluster, db) = with_payments(3).await;
    db.run("CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk").await;
    for schema in ["dropped", "remade", "left_behind", "open"] {
        db.run(&format!("CREATE SCHEMA {schema}; CREATE TABLE {schema}.t AS SELECT 1 AS a, 2 AS secret")).await;
        db.run(&format!("GRANT SELECT ON {schema}.t TO PUBLIC")).await;
    }
    db.run("GRANT USAGE ON SCHEMA open TO clerk").await;
    let then = format!("FOR SYSTEM_TIME AS OF '{}'", now(&db).await);
    db.run("DROP SCHEMA dropped, remade, open CASCADE").await;
    db.run("CREATE SCHEMA remade; GRANT USAGE ON SCHEMA remade TO clerk").await;
    db.run("ALTER TABLE left_behind.t DROP secret; ALTER TABLE left_behind.t SET SCHEMA public").await;
    db.run("SET ROLE clerk").await;
    for table in ["dropped.t", "remade.t", "public.t"] {
        assert_eq!(state_of(&db, &format!("SELECT * FROM {table} {then}")).await, "42501", "{table}");
        assert_eq!(state_of(&db, &format!("CREATE TABLE leak CLONE {table} {then}")).await, "42501", "{table}");
    }
    assert_eq!(db.value(&format!("SELECT secret FROM open.t {then}")).await, "2");
}

#[tokio::test]
async fn a_definers_function_runs_only_at_its_own_moment() {
    let (_cluster, db) = with_payments(3).await;
    let define = async |name: &str, body: &str| {
        let head = format!("CREATE OR REPLACE FUNCTION {name}(text) RETURNS bigint SECURITY DEFINER");
        db.run(&format!("{head} LANGUAGE plpgsql AS $$ BEGIN {body}; END $$")).await;
    };
    let count = "RETURN (SELECT count(*) FROM payment)";
    db.run("CREATE ROLE clerk").await;
    define("mended", count).await;
    define("dropped", "DELETE FROM payment; RETURN 0").await;
    let first = now(&db).await;
    define("mended", "RETURN 0").await;
    db.run("DROP FUNCTION dropped; DELETE FROM payment WHERE id > 10").await;
    define("newer", count).await;
    let second = now(&db).await;
    db.run("SET ROLE clerk").await;
    for (from, function, to) in [
        (&*first, "mended", ""),
        (&first, "mended", &second),
        (&first, "dropped", ""),
        ("", "newer", &first),
        (&second, "newer", ""),
        (&second, "newer", &first),
    ] {
        let change = format!("set_config('ledgerline.as_of', '{to}', false)");
        for sql in [format!("SELECT {change}, {function}('')"), format!("SELECT {function}({change})")] {
            db.run(&format!("SET ledgerline.as_of = '{from}'")).await;
            assert_eq!(state_of(&db, &sql).await, "42501", "{sql}");
        }
    }
    db.run(&format!("SET ledgerline.as_of = '{first}'")).await;
    assert_eq!(state_of(&db, "SELECT mended('')").await, "42501");
    db.run("RESET ROLE").await;
    assert_eq!(db.value("SELECT mended('')").await, "40000");
    db.run("RESET ledgerline.as_of").await;
    db.run("GRANT HISTORY ON FUNCTION newer TO clerk").await;
    db.run(&format!("SET ROLE clerk; SET ledgerline.as_of = '{second}'")).await;
    assert_eq!(db.value("SELECT newer('')").await, "10");
    db.run("RESET ledgerline.as_of").await;
    assert_eq!(db.value("SELECT newer('')").await, "10");
}

#[tokio::test]
async fn a_guard_of_any_shape_needs_history() {
    let (_cluster, db) = with_payments(3).await;
    db.run("CREATE ROLE clerk; CREATE TABLE staff AS SELECT session_user::text AS login, 1 AS dept, 7 AS pay").await;
    let cases = [
        "WITH s AS (SELECT * FROM staff) SELECT s.pay FROM s WHERE s.login = session_user",
        "SELECT max(pay) OVER (PARTITION BY dept) FROM staff WHERE login = session_user",
        "SELECT max(pay) FROM staff WHERE login = session_user GROUP BY dept HAVING count(*) > 0",
        "SELECT max(pay) OVER w FROM staff WINDOW w AS (ORDER BY dept)",
        "SELECT max(pay) FROM staff GROUP BY dept HAVING bool_or(login = session_user)",
        "SELECT pay FROM (SELECT pay, array_agg(login) OVER () l FROM staff) s WHERE session_user = ANY (l)",
        "WITH s (l, d, p) AS MATERIALIZED (TABLE staff) SELECT a.p FROM s a, s b WHERE b.l = session_user",
    ];
    for (n, query) in cases.iter().enumerate() {
        db.run(&format!("CREATE VIEW v{n} WITH (security_barrier) AS {query}; GRANT SELECT ON v{n} TO clerk")).await;
        db.run(&format!("CREATE FUNCTION f{n}() RETURNS int SECURITY DEFINER LANGUAGE sql AS $$ {query} $$")).await;
    }
    let then = now(&db).await;
    for has_history in [false, true] {
        db.run(&format!("SET ROLE clerk; SET ledgerline.as_of = '{then}'")).await;
        for (n, query) in cases.into_iter().enumerate() {
            for sql in [format!("TABLE v{n}"), format!("SELECT f{n}()")] {
                match has_history {
                    true => assert_eq!(db.value(&sql).await, "7", "{sql}: {query}"),
                    false => assert_eq!(state_of(&db, &sql).await, "42501", "{sql}: {query}"),
                }
            }
        }
        db.run("RESET ROLE; RESET ledgerline.as_of").await;
        db.run("GRANT HISTORY ON ALL TABLES IN SCHEMA public TO clerk").await;
        db.run("GRANT HISTORY ON ALL FUNCTIONS IN SCHEMA public TO clerk").await;
    }
}

#[tokio::test]
async fn a_function_that_sets_the_moment_reads_it_whatever_its_volatility() {
    let (_cluster, db) = with_payments(3).await;
    db.run("SELECT ledgerline.keep_snapshot('december')").await;
    db.run("DELETE FROM payment").await;
    for kind in ["VOLATILE", "STABLE", "STABLE SECURITY DEFINER"] {
        let head = format!("CREATE OR REPLACE FUNCTION closed() RETURNS bigint LANGUAGE sql {kind}");
        db.run(&format!("{head} SET ledgerline.as_of = 'december' AS 'SELECT count(*) FROM payment'")).await;
        assert_eq!(db.value("SELECT closed(), count(*) FROM payment").await, "40000|0", "{kind}");
    }
}

#[tokio::test]
async fn a_policy_that_comes_back_reads_its_own_table_and_no_strangers_namesake() {
    let (_cluster, db) = with_payments(3).await;
    let then = now(&db).await;
    db.run("CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk; CREATE TABLE allowed AS SELECT 1 AS id").await;
    db.run("GRANT SELECT ON payment, allowed TO clerk; ALTER TABLE payment ENABLE ROW LEVEL SECURITY").await;
    db.run("CREATE POLICY few ON payment USING (id IN (SELECT id FROM allowed))").await;
    db.run(&format!("CREATE TABLE twin CLONE {}; DROP TABLE twin, payment", as_of(&then))).await;
    db.run("ALTER TABLE allowed RENAME TO listed; ALTER TABLE listed ADD note text").await;
    db.run("SET ROLE clerk; CREATE TABLE allowed AS SELECT generate_series(1, 9) AS id; RESET ROLE").await;
    db.run("UNDROP TABLE payment; SET ROLE clerk").await;
    assert_eq!(db.value("SELECT count(*) FROM payment").await, "1");

    db.run("RESET ROLE; DROP TABLE payment; ALTER TABLE listed ALTER id TYPE text").await;
    assert_eq!(state_of(&db, "UNDROP TABLE payment").await, "42804");
    db.run("ALTER TABLE listed ALTER id TYPE numeric USING id::numeric").await;
    assert_eq!(state_of(&db, "UNDROP TABLE payment").await, "42804");
    db.run("ALTER TABLE listed ALTER id TYPE int; UNDROP TABLE payment; SET ROLE clerk").await;
    assert_eq!(db.value("SELECT count(*) FROM payment").await, "1");

    db.run("RESET ROLE; DROP TABLE payment; ALTER TABLE listed DROP id").await;
    assert_eq!(state_of(&db, "UNDROP TABLE payment").await, "42703");
    db.run("DROP TABLE listed; ALTER TABLE allowed ADD note text; ALTER TABLE allowed RENAME TO listed").await;
    assert_eq!(state_of(&db, "UNDROP TABLE payment").await, "42501");
    db.run("ALTER TABLE listed OWNER TO CURRENT_USER; UNDROP TABLE payment").await;

    db.run("CREATE TEMP TABLE own CLONE payment; CREATE TEMP TABLE ids (id int)").await;
    db.run("CREATE POLICY fleeting ON own AS RESTRICTIVE USING (id IN (TABLE ids))").await;
    assert_eq!(state_of(&db, "CREATE TABLE lasting CLONE own").await, "0A000");
}
