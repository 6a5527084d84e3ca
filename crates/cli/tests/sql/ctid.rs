//! `ctid` in the hands of a client, which keeps it from one statement to the next.

use testbed::{Cluster, Postgres, Session};

use crate::LEDGERLINE;

#[tokio::test]
async fn a_client_changes_rows_by_the_ctids_that_it_has_read() {
    let (cluster, postgres) = tokio::join!(Cluster::start(LEDGERLINE, 3, 1), Postgres::start());
    let session = cluster.connect().await;
    session.run("CREATE TABLE loads (id int, miles int) DISTRIBUTED BY (id)").await;
    for batch in 0..6 {
        session.run(&format!("INSERT INTO loads SELECT {batch} * 10 + n, 0 FROM generate_series(0, 9) n")).await;
    }
    a_short_ctid_is_only_its_sessions(&session, &cluster.connect().await).await;
    postgres_fdw_updates_row_by_row(&session, &cluster, &postgres).await;
    a_ctid_never_comes_to_name_another_row(&session).await;
    cluster.assert_nothing_panicked();
}

async fn a_short_ctid_is_only_its_sessions(reader: &Session, other: &Session) {
    reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ").await;
    let snapshot = reader.rows("SELECT pg_export_snapshot()").await.remove(0);
    other.run(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot}'")).await;
    let short = reader.rows("SELECT ctid FROM loads WHERE id = 7").await.remove(0);
    let whole = reader.rows("SELECT ctid::text FROM loads WHERE id = 7").await.remove(0);
    assert_eq!(other.rows(&format!("SELECT id FROM loads WHERE ctid = '{whole}'")).await, ["7"]);
    assert!(!other.rows("SELECT ctid FROM loads").await.contains(&short));
    assert!(other.error(&format!("SELECT id FROM loads WHERE ctid = '{short}'")).await.starts_with("22023"));
    other.run("ROLLBACK").await;

    // This is how DuckDB updates. The segments turn the text into a `tid`.
    reader.run(&format!("CREATE TEMP TABLE changes AS SELECT '{short}'::varchar AS place, 70 AS miles")).await;
    let update = "UPDATE loads SET miles = changes.miles FROM changes WHERE loads.ctid = place::tid RETURNING id";
    assert_eq!(reader.rows(update).await, ["7"]);
    reader.run("ROLLBACK").await;
}

async fn postgres_fdw_updates_row_by_row(session: &Session, cluster: &Cluster, postgres: &Postgres) {
    let local = Session::open(&postgres.dsn()).await.unwrap();
    let server = format!("host '127.0.0.1', port '{}', dbname 'ledgerline'", cluster.port());
    local
        .run(&format!(
            "CREATE EXTENSION postgres_fdw; CREATE SERVER far FOREIGN DATA WRAPPER postgres_fdw OPTIONS ({server})"
        ))
        .await;
    session.run("CREATE USER near PASSWORD 'near'; GRANT ALL ON loads TO near").await;
    local.run("CREATE USER MAPPING FOR PUBLIC SERVER far OPTIONS (user 'near', password 'near')").await;
    local.run("IMPORT FOREIGN SCHEMA public FROM SERVER far INTO public; ANALYZE loads").await;
    // A volatile condition cannot be sent, so each row is read, and then changed by its `ctid`.
    local.run("UPDATE loads SET miles = id * 2 WHERE id % 10 = 3 AND random() < 2").await;
    local.run("DELETE FROM loads WHERE id % 10 = 4 AND random() < 2").await;
    assert_eq!(
        session.rows("SELECT count(*) FROM loads WHERE miles = CASE id % 10 WHEN 3 THEN id * 2 ELSE 0 END").await,
        ["54"]
    );
    assert_eq!(session.rows("SELECT count(*) FROM loads WHERE id % 10 = 4").await, ["0"]);
}

async fn a_ctid_never_comes_to_name_another_row(session: &Session) {
    for upheaval in [
        "DELETE FROM loads WHERE id % 2 = 0",
        "VACUUM loads",
        "ALTER TABLE loads SET DISTRIBUTED BY (miles)",
        "TRUNCATE loads; INSERT INTO loads SELECT n, n FROM generate_series(100, 160) n",
    ] {
        let rows = session.rows("SELECT id, ctid FROM loads").await;
        let pairs: Vec<_> = rows.iter().map(|row| format!("({}'::tid)", row.replace('|', ", '"))).collect();
        session.run(upheaval).await;
        let earlier = format!("(VALUES {}) earlier (id, place)", pairs.join(", "));
        let mistaken = format!("SELECT count(*) FROM loads JOIN {earlier} ON ctid = place AND loads.id <> earlier.id");
        assert_eq!(session.rows(&mistaken).await, ["0"], "after {upheaval}");
    }
}
