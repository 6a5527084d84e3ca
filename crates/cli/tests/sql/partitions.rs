//! What PostgreSQL cannot be the reference for: Greenplum's spelling of partitions, pruning, locks and sizes.

use testbed::{Cluster, Session};

use crate::LEDGERLINE;

const SALES: &str = "
    CREATE TABLE sales (id int, day date, amount int) WITH (appendonly=true, orientation=column) DISTRIBUTED BY (id)
    PARTITION BY RANGE (day)
    (START (date '2024-01-01') INCLUSIVE END (date '2024-04-01') EXCLUSIVE EVERY (INTERVAL '1 month'),
     PARTITION april END ('2024-04-30'::date) INCLUSIVE WITH (appendonly=true),
     DEFAULT PARTITION other);
    INSERT INTO sales SELECT n, date '2024-01-01' + n % 200, n FROM generate_series(0, 1999) n";

async fn state_of(session: &Session, statement: &str) -> String {
    session.error(statement).await[..5].to_owned()
}

async fn with_sales() -> (Cluster, Session) {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let session = cluster.connect().await;
    session.run(SALES).await;
    (cluster, session)
}

async fn layout(session: &Session, table: &str) -> String {
    let sql = format!(
        "SELECT partitiontablename, partitionboundary, (SELECT count(*) FROM {table} WHERE tableoid = partitiontablename::text::regclass)
         FROM pg_partitions WHERE tablename = '{table}' ORDER BY partitionlevel, parentpartitiontablename, partitionposition"
    );
    session.rows(&sql).await.join("\n")
}

async fn partitions_read(session: &Session, sql: &str) -> String {
    let plan = session.rows(&format!("EXPLAIN {sql}")).await;
    plan.iter().filter_map(|line| line.trim().strip_prefix("Partitions: ")).collect::<Vec<_>>().join(" ")
}

#[tokio::test]
async fn a_range_without_a_start_or_an_end_meets_its_neighbour_in_whatever_order_they_are_written() {
    let (_cluster, session) = with_sales().await;
    let [low, middle, high, other] =
        ["PARTITION low END (5)", "PARTITION middle START (5)", "PARTITION high START (9)", "DEFAULT PARTITION other"];
    for list in [[low, middle, other, high], [high, middle, low, other], [middle, other, low, high]] {
        session.run(&format!("CREATE TABLE t (n int) PARTITION BY RANGE (n) ({})", list.join(", "))).await;
        session.run("INSERT INTO t VALUES (4), (5), (8), (9)").await;
        let homes = session.value("SELECT string_agg(tableoid::regclass::text, ' ' ORDER BY n) FROM t").await;
        assert_eq!(homes, "t_1_prt_low t_1_prt_middle t_1_prt_middle t_1_prt_high");
        session.run("DROP TABLE t").await;
    }
}

#[tokio::test]
async fn greenplums_clauses_add_split_exchange_rename_truncate_and_drop_partitions() {
    let (cluster, session) = with_sales().await;
    insta::assert_snapshot!("as_created", layout(&session, "sales").await);

    assert_eq!(
        state_of(&session, "ALTER TABLE sales ADD PARTITION may START ('2024-05-01') END ('2024-06-01')").await,
        "23514"
    );
    assert_eq!(state_of(&session, "ALTER TABLE sales DROP PARTITION FOR ('2020-01-01')").await, "42704");
    assert_eq!(state_of(&session, "ALTER TABLE sales SPLIT PARTITION april AT ('2024-06-01')").await, "42P17");
    session
        .run(
            "ALTER TABLE sales SPLIT DEFAULT PARTITION START ('2024-05-01') INCLUSIVE END ('2024-06-01') EXCLUSIVE
                 INTO (PARTITION may, DEFAULT PARTITION);
             ALTER TABLE sales SPLIT PARTITION FOR ('2024-04-02') AT ('2024-04-11') INTO (PARTITION early, PARTITION late);
             ALTER TABLE sales ADD PARTITION q4 START (date '2024-10-01') END (date '2024-12-01') EVERY ('1 mon'::interval);
             ALTER TABLE sales DROP PARTITION FOR (RANK(1));
             ALTER TABLE sales DROP PARTITION IF EXISTS nothing;
             ALTER TABLE sales RENAME PARTITION FOR ('2024-02-15') TO february;
             ALTER TABLE sales TRUNCATE DEFAULT PARTITION;
             CREATE TABLE staging (LIKE sales);
             INSERT INTO staging VALUES (1, '2024-03-31', 5), (2, '2024-04-01', 6)",
        )
        .await;
    let exchange = "ALTER TABLE sales EXCHANGE PARTITION FOR (date '2024-03-01') WITH TABLE staging WITHOUT VALIDATION";
    assert_eq!(state_of(&session, exchange).await, "23514");
    session.run(&format!("DELETE FROM staging WHERE id = 2; {exchange}; ALTER TABLE sales RENAME TO sold")).await;
    assert_eq!(session.rows("SELECT count(*), min(day), max(day) FROM staging").await, ["310|2024-03-01|2024-03-31"]);
    let changed = layout(&session, "sold").await;
    insta::assert_snapshot!("after_changes", changed);

    cluster.down().await;
    cluster.up().await;
    let session = cluster.connect().await;
    assert_eq!(layout(&session, "sold").await, changed);
    assert_eq!(session.rows("SELECT * FROM sold_1_prt_4").await, ["1|2024-03-31|5"]);
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn a_template_divides_each_partition_that_is_added() {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let session = cluster.connect().await;
    session
        .run(
            "CREATE TABLE trips (id int, year int, region text) DISTRIBUTED BY (id)
             PARTITION BY RANGE (year)
             SUBPARTITION BY LIST (region) SUBPARTITION TEMPLATE (SUBPARTITION eu VALUES ('de', 'fr'), DEFAULT SUBPARTITION other)
             (START (2022) END (2023) INCLUSIVE EVERY (1));
             ALTER TABLE trips SET SUBPARTITION TEMPLATE (SUBPARTITION world VALUES ('de', 'fr', 'us'));
             ALTER TABLE trips ADD PARTITION recent END (2025);
             ALTER TABLE trips ADD PARTITION old START (2000) END (2022) (SUBPARTITION us VALUES ('us'));
             INSERT INTO trips SELECT 1, year, region FROM generate_series(2022, 2024) year, unnest(ARRAY['de', 'fr', 'us']) region;
             ALTER TABLE trips ALTER PARTITION FOR (2022) SPLIT PARTITION eu AT ('fr') INTO (PARTITION de, PARTITION fr);
             ALTER TABLE trips ALTER PARTITION FOR (RANK(3)) DROP DEFAULT PARTITION",
        )
        .await;
    insta::assert_snapshot!("from_templates", layout(&session, "trips").await);
    assert_eq!(state_of(&session, "INSERT INTO trips VALUES (1, 2023, 'us')").await, "23514");
    assert_eq!(partitions_read(&session, "SELECT * FROM trips WHERE region = 'us'").await, "3");
}

#[tokio::test]
async fn partitions_are_pruned_when_planned_and_their_files_while_running() {
    let (_cluster, session) = with_sales().await;
    for (condition, partitions) in [
        ("day = '2024-02-29'", "1"),
        ("day > '2024-01-31' AND day < date '2024-01-01' + interval '3 months'", "2"),
        ("day IN ('2024-01-01', '2024-04-30') OR day IS NULL", "3"),
        ("extract(year FROM day) = 2023", "1"),
        ("day = '2024-02-29' OR id = 1", "5"),
    ] {
        assert_eq!(
            partitions_read(&session, &format!("SELECT * FROM sales WHERE {condition}")).await,
            partitions,
            "{condition}"
        );
        assert_eq!(
            partitions_read(&session, &format!("DELETE FROM sales WHERE {condition}")).await,
            partitions,
            "{condition}"
        );
    }
    session
        .run(
            "INSERT INTO sales SELECT n, date '2024-01-01' + n % 200, n FROM generate_series(0, 199999) n;
             CREATE TABLE holidays AS SELECT date '2024-02-14' AS day DISTRIBUTED REPLICATED",
        )
        .await;
    for query in ["sales JOIN holidays USING (day)", "sales WHERE day = (SELECT max(day) FROM holidays)"] {
        let plan = session.rows(&format!("EXPLAIN (ANALYZE, RULES) SELECT sum(amount) FROM {query}")).await.join("\n");
        assert!(plan.contains("zone_map_pruning"), "{plan}");
    }
}

#[tokio::test]
async fn writers_of_different_partitions_do_not_block_each_other() {
    let (cluster, first) = with_sales().await;
    let second = cluster.connect().await;
    second.run("SET lock_timeout = '300ms'").await;
    first.run("BEGIN; UPDATE sales SET amount = 0 WHERE day < '2024-02-01' AND day >= '2024-01-01'").await;
    first.run("TRUNCATE sales_1_prt_april; INSERT INTO sales_1_prt_april VALUES (1, '2024-04-01', 1)").await;
    second.run("DELETE FROM sales WHERE day = '2024-02-02'; UPDATE sales_1_prt_other SET amount = 1").await;
    second.run("ALTER TABLE sales TRUNCATE PARTITION FOR ('2024-03-01')").await;
    second.run("VACUUM sales_1_prt_3").await;
    for blocked in [
        "DELETE FROM sales WHERE day = '2024-01-02'",
        "DELETE FROM sales WHERE id = 1",
        "INSERT INTO sales VALUES (1, '2024-04-02', 1)",
        "DROP TABLE sales_1_prt_2",
        "ALTER TABLE sales ADD note text",
    ] {
        assert_eq!(state_of(&second, blocked).await, "55P03", "{blocked}");
    }
    second.run("DROP TABLE sales_1_prt_other").await;
    first.run("COMMIT").await;
    let rows =
        second.rows("SELECT tableoid::regclass::text, count(*), max(amount) FROM sales GROUP BY 1 ORDER BY 1").await;
    assert_eq!(rows, ["sales_1_prt_2|310|0", "sales_1_prt_3|280|1859", "sales_1_prt_april|1|1"]);
}

#[tokio::test]
async fn a_change_under_an_old_snapshot_checks_the_rows_that_came_since() {
    let (cluster, session) = with_sales().await;
    session.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
    cluster.connect().await.run("INSERT INTO sales VALUES (1, '2030-01-01', 1)").await;
    assert_eq!(
        state_of(&session, "ALTER TABLE sales ADD PARTITION far START ('2030-01-01') END ('2031-01-01')").await,
        "23514"
    );
    session.run("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
    cluster.connect().await.run("INSERT INTO sales VALUES (2, '2030-01-01', 1)").await;
    session.run("ALTER TABLE sales SPLIT DEFAULT PARTITION START ('2030-01-01') END ('2031-01-01'); COMMIT").await;
    assert_eq!(session.value("SELECT count(*) FROM sales WHERE day = '2030-01-01'").await, "2");
}

#[tokio::test]
async fn a_load_into_three_thousand_partitions_makes_one_file_for_each_and_holds_the_cap() {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let session = cluster.connect().await;
    session
        .run(
            "CREATE TABLE events (id int, day date, note text) DISTRIBUTED BY (id)
             PARTITION BY RANGE (day) (START (date '2016-01-01') END (date '2016-01-01' + 3000) EVERY (interval '1 day'))",
        )
        .await;
    session.run("SET ledgerline.force_spill = on").await;
    session.run("INSERT INTO events SELECT n, date '2016-01-01' + (n * 7 % 3000), md5(n::text) FROM generate_series(1, 300000) n").await;
    assert_eq!(session.rows("SELECT rows, files FROM gp_table_size WHERE relname = 'events'").await, ["300000|6000"]);
    assert_eq!(session.rows("SELECT count(*), count(DISTINCT day) FROM events_1_prt_3000").await, ["100|1"]);
    assert_eq!(
        partitions_read(&session, "SELECT * FROM events WHERE day BETWEEN '2020-02-01' AND '2020-02-29'").await,
        "29"
    );
    session.run("DROP TABLE events").await;
    cluster.status().await.assert_within_memory_caps();
}
