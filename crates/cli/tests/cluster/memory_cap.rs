//! What one session makes of its routines and definitions stays within the coordinator's cap.

use testbed::Cluster;

use crate::LEDGERLINE;

fn function(body: &str) -> String {
    format!("CREATE OR REPLACE FUNCTION f(x int) RETURNS int LANGUAGE plpgsql AS $$ {body} $$")
}

#[tokio::test]
async fn endless_recursion_fails_however_deep_each_call_stands() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect_at("h0").await;
    let terms = " + 1".repeat(900);
    let in_blocks = |statement: &str| format!("{} {statement}; {}", "BEGIN ".repeat(60), "END; ".repeat(60));
    let cases = format!("{} f(x - 1) {}", "CASE WHEN x <> 7 THEN ".repeat(300), "END ".repeat(300));
    for body in [
        format!("BEGIN RETURN f(x - 1){terms}; END"),
        format!("BEGIN RETURN {cases}; END"),
        in_blocks("RETURN f(x - 1)"),
        in_blocks(&format!("EXECUTE 'SELECT f(1){terms}'")),
    ] {
        session.run(&function(&body)).await;
        let error = session.error("SELECT f(1)").await;
        assert!(["54001", "53200"].contains(&&error[..5]), "{error}");
    }
    session.run(&function("BEGIN IF x = 0 THEN RETURN 0; END IF; RETURN f(x - 1) + 1; END")).await;
    assert_eq!(session.rows("SELECT f(n) FROM generate_series(490, 491) n ORDER BY 1").await, ["490", "491"]);
}

#[tokio::test]
async fn copies_of_a_long_variable_are_refused() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect_at("h0").await;
    let copies = ["s"; 100].join(", ");
    for statement in [format!("SELECT {copies} INTO r"), format!("a := ARRAY[{copies}]")] {
        let block =
            format!("DO $$ DECLARE s text := repeat('x', 15000000); r record; a text[]; BEGIN {statement}; END $$");
        assert_eq!(session.error(&block).await, "53200: out of memory");
    }
    assert_eq!(session.value("SELECT 1").await, "1");
}
