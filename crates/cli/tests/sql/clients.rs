//! Real clients, doing what their users do.

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use testbed::{Cluster, eventually};
use tokio::io::AsyncWriteExt;

use crate::{LEDGERLINE, python};

#[tokio::test]
async fn psycopg_binds_copies_cancels_and_times_out() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    python("crates/cli/tests/sql/with_psycopg.py", &[&cluster.dsn()]).await;
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn asyncpg_pools_connections_and_reads_json_and_plans() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    python("crates/cli/tests/sql/with_asyncpg.py", &[&cluster.dsn()]).await;
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn psql_loads_and_is_told_the_line_and_column_of_a_bad_row() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let script = r"
        CREATE TABLE parcel (id bigint, kg numeric(6,2)) WITH (appendonly=true, orientation=column, compresstype=zstd) DISTRIBUTED BY (id);
        COPY parcel FROM STDIN WITH (FORMAT csv);
1,2.5
2,
\.
        COPY parcel FROM STDIN WITH (FORMAT csv);
3,1
4,heavy
\.
        SELECT * FROM parcel ORDER BY id;
        \copy (SELECT sum(kg) FROM parcel) to stdout
        EXPLAIN (COSTS OFF) SELECT kg, count(*) FROM parcel GROUP BY kg;
    ";
    let piped = std::process::Stdio::piped;
    let mut psql = tokio::process::Command::new("psql");
    let mut psql =
        psql.args(["-XAt", &cluster.dsn()]).stdin(piped()).stdout(piped()).stderr(piped()).spawn().expect("psql");
    psql.stdin.take().unwrap().write_all(script.as_bytes()).await.unwrap();
    let output = psql.wait_with_output().await.unwrap();
    let (printed, complained) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(printed.starts_with("CREATE TABLE\nCOPY 2\n1|2.50\n2|\n2.50\n"), "{printed}\n{complained}");
    assert!(printed.contains("Gather Motion 3:1"), "{printed}");
    assert!(complained.contains("COPY parcel, line 2, column kg: \"heavy\""), "{complained}");
}

#[tokio::test]
async fn ctrl_c_in_psql_cancels_the_query() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let endless = "SELECT count(*) FROM generate_series(1, 1000000000000) a WHERE a % 7 = 8";
    let mut psql = tokio::process::Command::new("psql");
    let psql = psql.args(["-X", "-c", endless, &cluster.dsn()]).stderr(std::process::Stdio::piped()).kill_on_drop(true);
    let psql = psql.spawn().expect("psql");
    let watcher = cluster.connect().await;
    let running = format!("SELECT 1 FROM pg_stat_activity WHERE state = 'active' AND query = '{endless}'");
    eventually("the query runs", async || watcher.rows(&running).await.pop()).await;

    kill(Pid::from_raw(psql.id().unwrap() as i32), Signal::SIGINT).unwrap();
    let complained = String::from_utf8(psql.wait_with_output().await.unwrap().stderr).unwrap();
    assert!(complained.contains("canceling statement due to user request"), "{complained}");
    eventually("it has ended", async || watcher.rows(&running).await.is_empty().then_some(())).await;
}
