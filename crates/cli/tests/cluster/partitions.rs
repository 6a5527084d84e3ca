//! Tables of several partitions, as `ledgerline.table_partitions` makes them, on real segments.

use testbed::{Cluster, Role, Session, eventually};

use crate::LEDGERLINE;
use crate::workload::Workload;

async fn partitioning_session(cluster: &Cluster) -> Session {
    let session = cluster.connect().await;
    session.run("SET ledgerline.table_partitions = 6").await;
    session
}

#[tokio::test]
async fn writers_on_partitioned_tables_keep_the_promises_through_a_failover_and_a_backfill() {
    let cluster = Cluster::start(LEDGERLINE, 4, 1).await;
    let mut workload = Workload::start_in(&partitioning_session(&cluster).await, &cluster).await;
    let status = cluster.status().await;
    let lost = &status.one(Role::Coordinator).host;
    status.on_host(lost).kill();
    workload.await_progress().await;
    for copy in status.on_host(lost).0.iter().filter(|process| process.segment.is_some()) {
        std::fs::remove_dir_all(&copy.dir).unwrap();
    }
    cluster.up().await;
    cluster.await_health().await;
    workload.await_progress().await;
    workload.finish(&cluster).await;
}

#[tokio::test]
async fn sizes_statistics_compaction_and_truncate_cover_every_partition() {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let session = partitioning_session(&cluster).await;
    // The keys 0, 1, 4, 16, 64 and 256 fall in one partition each, and every load brings each of them to both segments.
    session.run("CREATE TABLE parts (key int, id int) DISTRIBUTED BY (id)").await;
    let load = |first: u32| {
        format!(
            "INSERT INTO parts SELECT key, id FROM unnest(ARRAY[0, 1, 4, 16, 64, 256]) key, generate_series({first}, {first} + 99) id"
        )
    };
    let size = "SELECT rows, deleted_rows, files FROM gp_table_size WHERE relname = 'parts'";
    let contents = "SELECT key, count(*), sum(id) FROM parts GROUP BY key ORDER BY key";
    for first in [0, 100, 200] {
        session.run(&load(first)).await;
    }
    assert_eq!(session.value("SELECT rows FROM gp_table_size WHERE relname = 'parts'").await, "1800");
    let plan = session.rows("EXPLAIN SELECT * FROM parts").await.join("\n");
    assert!(plan.contains("rows=1800"), "{plan}");

    session.run("DELETE FROM parts WHERE id >= 100").await;
    // These rows change their partition.
    session.run("UPDATE parts SET key = 256 WHERE key = 1 AND id < 50").await;
    let expected = ["0|100|4950", "1|50|3725", "4|100|4950", "16|100|4950", "64|100|4950", "256|150|6175"];
    assert_eq!(session.rows(contents).await, expected);
    session.run("VACUUM parts").await;
    assert_eq!(session.rows(contents).await, expected);
    assert_eq!(session.rows(size).await, ["600|0|12"], "one file for each partition on each segment");

    // Small loads are merged in the background too, each partition by itself.
    for first in (1..=40).map(|load| load * 100) {
        session.run(&load(first)).await;
    }
    let files = "SELECT files < 40 * 12 / 2 FROM gp_table_size WHERE relname = 'parts'";
    eventually("small files are merged", async || (session.value(files).await == "t").then_some(())).await;
    assert_eq!(session.value("SELECT count(*) FROM parts").await, "24600");

    session.run("BEGIN; TRUNCATE parts; ROLLBACK").await;
    assert_eq!(session.value("SELECT count(*) FROM parts").await, "24600");
    session.run("TRUNCATE parts").await;
    assert_eq!(session.rows(size).await, ["0|0|0"]);
    assert_eq!(session.value("SELECT pg_relation_size('parts')").await, "0");
    session.run(&load(0)).await;
    cluster.down().await;
    cluster.up().await;
    assert_eq!(cluster.connect().await.rows("SELECT count(*), count(DISTINCT key) FROM parts").await, ["600|6"]);
}
