//! Real clients read `pg_catalog` and `information_schema`, and must print what they print for PostgreSQL.

use testbed::{Cluster, Postgres, Reply, Wire};

use crate::{LEDGERLINE, REPOSITORY, python};

const FOLDER: &str = "crates/cli/tests/sql/catalogs";

/// Runs a file with psql, and returns what it printed.
async fn psql(dsn: &str, file: &str) -> String {
    let mut command = tokio::process::Command::new("psql");
    command.current_dir(REPOSITORY).args(["-Xqe", "-v", "ON_ERROR_STOP=on", "-f", &format!("{FOLDER}/{file}"), dsn]);
    let output = command.output().await.expect("psql; scripts/test installs it");
    assert!(output.status.success(), "{file} failed on {dsn}:\n{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8_lossy(&output.stdout).into_owned()
}

async fn both_with_freight() -> (Cluster, Postgres) {
    let (cluster, postgres) = tokio::join!(Cluster::start(LEDGERLINE, 3, 1), Postgres::start());
    for dsn in [cluster.dsn(), postgres.dsn()] {
        psql(&dsn, "freight.sql").await;
    }
    (cluster, postgres)
}

fn assert_same_lines(ours: &str, reference: &str) {
    let only_in = |one: &str, other: &str| {
        one.lines().filter(|line| other.lines().all(|another| another != *line)).collect::<Vec<_>>().join("\n")
    };
    assert!(ours == reference, "Ledgerline:\n{}\nPostgreSQL:\n{}", only_in(ours, reference), only_in(reference, ours));
}

#[tokio::test]
async fn psql_describes_objects_as_it_does_postgresqls() {
    let (cluster, postgres) = both_with_freight().await;
    let ours = psql(&cluster.dsn(), "describe.psql").await;
    assert_same_lines(&ours, &psql(&postgres.dsn(), "describe.psql").await);
    assert!(ours.contains("\"sane\" CHECK (id < 1000 AND legs < 10)") && ours.contains("analysts=r/ledgerline"));

    let own = psql(&cluster.dsn(), "differences.psql").await;
    insta::assert_snapshot!(own);
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn sqlalchemy_reflects_and_pandas_reads_and_writes_through_both_psycopgs() {
    let (cluster, postgres) = both_with_freight().await;
    for driver in ["psycopg", "psycopg2"] {
        let run = async |dsn: String| python(&format!("{FOLDER}/reflect.py"), &[&dsn, driver]).await;
        let one_host = format!("postgresql://ledgerline@127.0.0.1:{}/ledgerline", cluster.port());
        let (ours, reference) = tokio::join!(run(one_host), run(postgres.dsn()));
        assert_same_lines(&ours, &reference);
        assert!(ours.contains("NUMERIC(precision=6, scale=2)") && ours.contains("a'b"), "{ours}");
    }
    cluster.assert_nothing_panicked();
}

async fn rows(wire: &mut Wire, sql: &str) -> Vec<String> {
    let row = |reply| match reply {
        Reply::Row(values) => Some(
            values
                .into_iter()
                .map(|value| String::from_utf8(value.unwrap_or_default()).unwrap())
                .collect::<Vec<_>>()
                .join("|"),
        ),
        Reply::Error { .. } => panic!("{sql}: {reply:?}"),
        _ => None,
    };
    wire.query(sql).await.into_iter().filter_map(row).collect()
}

#[tokio::test]
async fn every_system_relation_can_be_read_and_has_postgresqls_columns() {
    let (cluster, postgres) = both_with_freight().await;
    let (mut ours, mut reference) = (Wire::connect(cluster.port(), "").await, Wire::connect(postgres.port(), "").await);
    let all = "SELECT oid::regclass FROM pg_class WHERE relnamespace::regnamespace::text ~ '^(pg_c|information_)'";
    let (own_relations, postgresqls) = (rows(&mut ours, all).await, rows(&mut reference, all).await);
    assert!(own_relations.len() > 70);
    for name in own_relations {
        rows(&mut ours, &format!("SELECT * FROM {name}")).await;
        let columns = format!(
            "SELECT attname FROM pg_attribute WHERE attrelid = '{name}'::regclass AND attnum > 0 ORDER BY attnum"
        );
        // A view of activity may have more, at its end.
        if postgresqls.contains(&name) {
            let (own, theirs) = (rows(&mut ours, &columns).await, rows(&mut reference, &columns).await);
            assert!(own.starts_with(&theirs), "{name} has {own:?} instead of {theirs:?}");
        }
    }
    let repeated = "SELECT oid FROM pg_class GROUP BY oid HAVING count(*) > 1";
    assert_eq!(rows(&mut ours, repeated).await, [""; 0]);
    cluster.assert_nothing_panicked();
}
