//! A view or a function that guards one table reads the past only if it judges each row by itself.

use super::*;

const STAFF: &str = "CREATE ROLE clerk; CREATE TABLE staff AS
    SELECT session_user::text AS login, 1 AS dept, 7 AS pay, true AS is_open, ARRAY[session_user::text] AS readers";
const BY_DEPT: &str = "(SELECT dept, max(pay) AS pay, array_agg(login) AS logins, bool_or(is_open) AS is_open
    FROM staff GROUP BY dept) s";

async fn check_in_the_past(db: &Session, cases: Vec<(bool, String, String)>) {
    let then = now(db).await;
    for may_read_table in [false, true] {
        db.run(&format!("SET ROLE clerk; SET ledgerline.as_of = '{then}'")).await;
        for (is_allowed, sql, text) in &cases {
            let outcome = db.try_rows(sql).await.map_err(|error| error.code().map(|state| state.code().to_owned()));
            let expected = if *is_allowed || may_read_table { Ok(vec!["7".into()]) } else { Err(Some("42501".into())) };
            assert_eq!(outcome, expected, "{sql}: {text}");
        }
        db.run("RESET ROLE; RESET ledgerline.as_of").await;
        db.run("GRANT SELECT ON staff TO clerk").await;
    }
}

#[tokio::test]
async fn a_query_may_show_what_comes_of_several_rows_but_not_choose_by_it() {
    let (_cluster, db) = with_payments(3).await;
    db.run(STAFF).await;
    let queries = [
        (true, "SELECT coalesce(sum(pay) / nullif(count(*), 0), 0) FROM staff WHERE login = session_user OR is_open"),
        (true, "SELECT max(pay) AS pay FROM staff GROUP BY dept HAVING dept = 1 ORDER BY sum(pay) LIMIT 3"),
        (true, "SELECT pay FROM staff WHERE session_user IN (SELECT r FROM unnest(readers) r)"),
        (true, "SELECT CASE WHEN login = session_user THEN pay END FROM staff"),
        (true, &format!("SELECT pay FROM {BY_DEPT} WHERE dept = 1")),
        (false, &format!("SELECT pay FROM {BY_DEPT} WHERE session_user = ANY (logins)")),
        (false, &format!("SELECT pay FROM {BY_DEPT} WHERE is_open")),
        (false, &format!("SELECT b FROM {BY_DEPT} (a, b, c, dept) WHERE dept")),
        (false, &format!("SELECT pay FROM {BY_DEPT} JOIN (VALUES (true)) yes (is_open) USING (is_open)")),
        (false, &format!("SELECT pay FROM (SELECT pay, is_open FROM {BY_DEPT} INTERSECT SELECT 7, true) both_")),
        (false, "SELECT CASE WHEN bool_or(is_open) THEN max(pay) END FROM staff GROUP BY dept"),
        (true, "SELECT 2 * max(pay) - min(pay) FROM staff"),
        (true, "SELECT sum(pay * dept) / count(*) FROM staff"),
        (true, "SELECT pay FROM staff ORDER BY dept DESC LIMIT 1"),
        (true, "SELECT max_by(pay, dept) FROM staff"),
        (true, "SELECT CASE WHEN is_open THEN pay END FROM staff LIMIT 1"),
        (true, "SELECT sum(CASE WHEN is_open THEN pay END) FROM staff GROUP BY dept ORDER BY 1 LIMIT 3"),
        (false, "SELECT max(pay) + max(CASE WHEN is_open THEN 0 END) FROM staff"),
        (false, "SELECT max(pay) / count(*) FILTER (WHERE is_open) FROM staff"),
        (false, "SELECT max(pay) * least(count(*), 1) FROM staff"),
        (false, "SELECT pay * is_open::int FROM staff ORDER BY dept LIMIT 1"),
        (false, "SELECT (SELECT pay WHERE is_open) FROM staff ORDER BY dept LIMIT 1"),
        (false, "SELECT p FROM (SELECT CASE WHEN is_open THEN pay END p FROM staff ORDER BY dept) s LIMIT 1"),
        (false, "SELECT max_by(CASE WHEN is_open THEN pay END, dept) FROM staff"),
        (false, "SELECT (array_agg(CASE WHEN is_open THEN pay END ORDER BY dept))[1] FROM staff"),
        (false, "SELECT max(pay) * max((login = session_user)::int) FROM staff GROUP BY dept"),
        (false, "SELECT max(pay) FROM staff GROUP BY dept ORDER BY bool_or(login = session_user) DESC LIMIT 1"),
        (false, "SELECT max(pay) FROM staff WHERE login = session_user OR pay > 0 GROUP BY dept HAVING count(*) > 0"),
        (false, "SELECT pay FROM staff QUALIFY bool_or(is_open) OVER (PARTITION BY dept)"),
        (
            false,
            "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT pay FROM staff, r WHERE dept = n) SELECT n FROM r WHERE n > 1",
        ),
    ];
    let mut cases = Vec::new();
    for (n, (is_allowed, query)) in queries.into_iter().enumerate() {
        db.run(&format!(
            "CREATE VIEW v{n} WITH (security_barrier) AS {query}; GRANT SELECT ON v{n} TO clerk;
            CREATE FUNCTION f{n}() RETURNS int SECURITY DEFINER LANGUAGE sql AS $$ {query} $$"
        ))
        .await;
        cases.extend([format!("TABLE v{n}"), format!("SELECT f{n}()")].map(|sql| (is_allowed, sql, query.to_owned())));
    }
    check_in_the_past(&db, cases).await;
}

#[tokio::test]
async fn no_variable_or_call_carries_an_entitlement_from_one_row_to_another() {
    let (_cluster, db) = with_payments(3).await;
    db.run(STAFF).await;
    db.run("CREATE FUNCTION pay_of(text) RETURNS int LANGUAGE sql AS 'SELECT pay FROM staff WHERE login = $1'").await;
    db.run("CREATE FUNCTION only_if(bool, int) RETURNS int LANGUAGE sql AS 'SELECT $2 WHERE $1'").await;
    let bodies = [
        (true, "SELECT * INTO r FROM staff; IF r.login <> me THEN RAISE 'no'; END IF; RETURN r.pay;"),
        (true, "SELECT sum(pay) INTO n FROM staff WHERE login = me; IF n IS NULL THEN n := 0; END IF; RETURN n;"),
        (true, "n := 0; FOR r IN SELECT pay FROM staff WHERE is_open LOOP n := n + r.pay; END LOOP; RETURN n;"),
        (true, "RETURN pay_of(me);"),
        (false, "IF pay_of(me) > 0 THEN RETURN pay_of('ledgerline'); END IF;"),
        (false, "RETURN (SELECT only_if(bool_or(is_open), max(pay)) FROM staff);"),
        (false, "SELECT max(pay) p, array_agg(login) l INTO r FROM staff; ASSERT me = ANY (r.l); RETURN r.p;"),
        (false, "FOR r IN TABLE staff LOOP IF r.login = me THEN n := 1; END IF; END LOOP; RETURN r.pay * n;"),
        (false, "FOR i IN 0..1 LOOP SELECT pay INTO n FROM staff WHERE dept = i; END LOOP; RETURN n;"),
    ];
    let mut cases = Vec::new();
    for (n, (is_allowed, body)) in bodies.into_iter().enumerate() {
        db.run(&format!(
            "CREATE FUNCTION f{n}() RETURNS int SECURITY DEFINER LANGUAGE plpgsql
            AS $$ DECLARE me text := session_user; n int; r record; BEGIN {body} END $$"
        ))
        .await;
        cases.push((is_allowed, format!("SELECT f{n}()"), body.to_owned()));
    }
    check_in_the_past(&db, cases).await;
}
