//! The third promise: no process passes its cap, and a query that cannot fit fails alone.
//!
//! The hogs are those of `bench/robustness/attacks/hogs.py`. The script that runs them reads every process's VmHWM, and keeps a
//! neighbour asking throughout.

use testbed::{Cluster, Reply, Session, Wire, eventually};

use crate::{LEDGERLINE, python};

/// Returns a line for each trial. Few segments, so that each one's share is several times its cap.
async fn set_hogs_on_a_cluster(options: &str) -> String {
    let reserved = Cluster::reserve(LEDGERLINE, 3, 1).await;
    let (port, dir) = (reserved.port(), reserved.dir().display().to_string());
    let arguments =
        format!("--ledgerline {LEDGERLINE} --port {port} --dir {dir} --hosts 3 --segments-per-host 1 {options}");
    let report = python("bench/robustness/caps.py", &arguments.split_whitespace().collect::<Vec<_>>()).await;
    assert!(report.contains("\n0 of "), "{report}");
    report
}

#[tokio::test]
async fn every_operator_finishes_on_more_rows_than_fit() {
    let hogs = "inner_join full_join anti_join not_in one_key null_key group distincts top_k set_operations shared_cte";
    set_hogs_on_a_cluster(&format!("--rows 2000000 --clients 1 {hogs} first_element delete_all update_all")).await;
}

#[tokio::test]
async fn a_window_finishes_though_its_few_long_rows_lie_together() {
    set_hogs_on_a_cluster("--rows 1000000 --clients 1 long_edges long_arguments long_lags").await;
}

#[tokio::test]
async fn many_queries_that_spill_finish_together() {
    set_hogs_on_a_cluster("--rows 200000 --clients 40 left_join group percentiles window many_joins").await;
}

#[tokio::test]
async fn wide_tables_and_long_rows_are_answered() {
    let hogs =
        "wide_sort wide_insert wide_projection long_projection long_keys long_load long_result long_sort long_fan_out";
    let report =
        set_hogs_on_a_cluster(&format!("--rows 200000 --clients 1 {hogs} copy_long_rows values in_list")).await;
    assert!(report.lines().filter(|line| line.contains(" x1 ")).all(|line| line.ends_with("1 answered")), "{report}");
}

#[tokio::test]
async fn values_that_cannot_fit_fail_only_their_own_queries() {
    let hogs = "gigabyte string_agg array_agg padded_rows long_values long_columns repeated_column long_join long_unread doubling";
    set_hogs_on_a_cluster(&format!("--rows 400000 --clients 8 {hogs} copy_long_rows copy_huge_row")).await;
}

#[tokio::test]
async fn patterns_that_cannot_all_be_kept_are_answered() {
    let report = set_hogs_on_a_cluster("--rows 200000 --clients 2 patterns").await;
    assert!(report.lines().filter(|line| line.contains(" x2 ")).all(|line| line.ends_with("2 answered")), "{report}");
}

#[tokio::test]
async fn memory_that_nobody_reserves_fails_only_its_own_queries() {
    let report = set_hogs_on_a_cluster("--rows 200000 --clients 1,4 submatches repeated_choice").await;
    // If it were answered, the guard would have had nothing to stop.
    assert!(report.lines().any(|line| line.starts_with("repeated_choice") && line.ends_with("4 53200")), "{report}");
}

#[tokio::test]
async fn generated_expressions_wide_rows_and_large_plans_stay_within_the_caps() {
    set_hogs_on_a_cluster("--rows 200000 --clients 10 --seed 50 --generated 20 --patience 5").await;
}

#[tokio::test]
async fn a_recursion_without_an_end_is_stopped_within_the_caps() {
    set_hogs_on_a_cluster("--rows 200000 --clients 1 runaway_recursion").await;
}

#[tokio::test]
async fn statements_and_sessions_that_cannot_fit_harm_no_other() {
    let hogs = "huge_statement huge_literal repeated_parameter sunk_literal longest_list subqueries stars";
    set_hogs_on_a_cluster(&format!("--rows 200000 --clients 4 {hogs} prepared cursors savepoints")).await;
}

#[tokio::test]
async fn three_hundred_stalled_clients_hold_nobody_up() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let (before, session) = (cluster.status().await, cluster.connect().await);
    session.run("CREATE TABLE t AS SELECT n, lpad(n::text, 100) AS s FROM generate_series(1, 150000) n").await;
    let mut stalled = Vec::new();
    for client in 0..300 {
        let mut wire = Wire::connect(cluster.port(), "").await;
        match client % 3 {
            0 => wire.send('Q', b"SELECT * FROM t\0").await,
            1 => wire.send('Q', b"BEGIN; DECLARE c CURSOR FOR SELECT * FROM t ORDER BY s; FETCH 1 FROM c\0").await,
            _ => {
                wire.query("COPY t FROM STDIN").await;
                wire.send('d', &b"0\tstalled\n".repeat(40_000)).await;
            }
        }
        stalled.push(wire);
    }
    for _ in 0..10 {
        assert_eq!(session.value("SELECT count(*) FROM t a JOIN t b USING (s)").await, "150000");
    }
    let replies = stalled[0].until_ready().await;
    assert!(replies.contains(&Reply::Complete("SELECT 150000".to_owned())), "{:?}", replies.iter().rev().nth(1));
    assert!(stalled[298].until_ready().await.contains(&Reply::Complete("FETCH 1".to_owned())));
    before.assert_within_memory_caps();
}

#[tokio::test]
async fn a_spilled_range_join_on_one_key_matches_each_row_once_in_whatever_order_the_rows_lie() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    let periods =
        "SELECT 1 AS k, 3 * i AS starts, 3 * i + 2 AS ends, i AS rate FROM generate_series(0::bigint, 49999) i";
    session.run(&format!("CREATE TABLE r AS {periods} DISTRIBUTED BY (k); SET ledgerline.force_spill = on")).await;
    let (scattered, scattered_later) =
        ("i * 7919 % 150000", "CASE WHEN i < 30000 THEN i ELSE 30000 + i * 7919 % 120000 END");
    for at in ["i", scattered, scattered_later] {
        let rows = format!("SELECT 1 AS k, {at} AS at FROM generate_series(0::bigint, 149999) i ORDER BY i");
        session.run(&format!("DROP TABLE IF EXISTS s; CREATE TABLE s AS {rows} DISTRIBUTED BY (k)")).await;
        let counts = "SELECT concat_ws(' ', count(*), count(rate), count(*) FILTER (WHERE rate = at / 3)) \
                      FROM s LEFT JOIN r ON r.k = s.k AND at >= starts AND at < ends";
        assert_eq!(session.value(counts).await, "150000 100000 100000", "{at}");
    }
}

#[tokio::test]
async fn a_spilled_outer_join_on_either_key_and_by_chance_gives_each_row_once() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    let rows = "SELECT n, repeat('x', 100) || n AS code, 0.25::float8 AS share FROM generate_series(1, 60000) n";
    session.run(&format!("CREATE TABLE r AS {rows}; SET ledgerline.force_spill = on")).await;
    for (kind, kept) in [("LEFT", "a"), ("RIGHT", "b"), ("FULL", "a"), ("FULL", "b")] {
        let counts = format!(
            "SELECT concat_ws(' ', count({kept}.n), count(DISTINCT {kept}.n)) \
             FROM r a {kind} JOIN r b ON (a.code = b.code OR a.n = b.n) AND random() < a.share + b.share"
        );
        assert_eq!(session.value(&counts).await, "60000 60000", "{kind}");
    }
}

#[tokio::test]
async fn spill_files_are_gone_after_success_error_cancel_and_crash() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let (status, session) = (cluster.status().await, cluster.connect().await);
    let spill_files = || {
        let descriptors =
            status.processes.iter().flat_map(|p| std::fs::read_dir(format!("/proc/{}/fd", p.pid.unwrap())));
        let open = descriptors.flatten().flatten().flat_map(|descriptor| descriptor.path().read_link());
        let named = status.processes.iter().flat_map(|process| std::fs::read_dir(process.dir.join("spill"))).flatten();
        open.filter(|file| file.to_string_lossy().contains("/spill/")).count() + named.count()
    };
    let until =
        async |what, is_any: bool| eventually(what, async || ((spill_files() > 0) == is_any).then_some(())).await;
    session.run("CREATE TABLE t AS SELECT generate_series(1, 300000) AS n; SET ledgerline.force_spill = on").await;

    session.run("SELECT n FROM t ORDER BY -n OFFSET 300000").await;
    until("a finished query's files are gone", false).await;
    session.error("SELECT 1 / (row_number() OVER (ORDER BY n) - 200000) FROM t").await;
    until("a failed query's files are gone", false).await;

    let endless = "SELECT a.n::bigint * b.n FROM t a, t b ORDER BY 1";
    let cancel = async {
        until("the query spills", true).await;
        session.cancel_token().cancel_query(tokio_postgres::NoTls).await.unwrap();
    };
    assert!(tokio::join!(session.error(endless), cancel).0.starts_with("57014"));
    until("a cancelled query's files are gone", false).await;

    let crash = async {
        until("the query spills", true).await;
        status.all().kill();
    };
    assert!(tokio::join!(session.try_rows(endless), crash).0.is_err());
    assert_eq!(spill_files(), 0);
}

/// For each redistribution and join in the plan, the most rows on one segment as a multiple of the mean.
async fn worst_imbalance(session: &Session, sql: &str) -> f64 {
    let plan = session.rows(&format!("EXPLAIN ANALYZE {sql}")).await;
    let imbalance = |line: &String| {
        let words: Vec<_> = line.split_once("rows avg ")?.1.split(' ').collect();
        let (mean, most) = (words[0].parse::<f64>().ok()?, words[2].parse::<f64>().ok()?);
        (mean > 1000.0).then_some(most / mean)
    };
    assert!(plan.iter().any(|line| line.contains("Redistribute Motion 32:32")), "{plan:#?}");
    plan.iter().filter_map(imbalance).fold(0.0, f64::max)
}

#[tokio::test]
async fn a_hot_key_gives_no_segment_of_thirty_two_twice_its_share() {
    let cluster = Cluster::start(LEDGERLINE, 8, 4).await;
    let (before, session) = (cluster.status().await, cluster.connect().await);
    python("bench/workloads/closebench.py", &["load", "--dsn", &cluster.dsn(), "--rows", "3000000", "--via", "sql"])
        .await;
    session.run("SET ledgerline.broadcast = off; SET ledgerline.early_aggregation = off").await;
    let on_a_table = "SELECT max(s.name), sum(e.weight_kg) FROM shipment_event e JOIN shipper s USING (shipper_id)";
    let on_a_join = "SELECT max(s.name), sum(j.weight_kg) FROM shipper s JOIN
        (SELECT p.shipper_id, e.weight_kg FROM shipment_event e JOIN shipment p USING (shipment_id) OFFSET 0) j USING (shipper_id)";
    let on_null =
        "SELECT max(s.name), count(*) FROM shipment_event e LEFT JOIN shipper s ON s.shipper_id = e.delay_minutes";
    let on_an_expression = "SELECT max(s.name), sum(e.weight_kg)
        FROM (SELECT shipper_id + 1 AS next, weight_kg FROM shipment_event OFFSET 0) e JOIN shipper s ON s.shipper_id = e.next";
    for sql in [on_a_table, on_a_join, on_null, on_an_expression] {
        let imbalance = worst_imbalance(&session, sql).await;
        assert!((1.0..=2.0).contains(&imbalance), "{imbalance} for {sql}");
    }
    session.run("SET ledgerline.hot_keys = off").await;
    assert!(worst_imbalance(&session, on_a_table).await > 5.0);
    before.assert_within_memory_caps();
}

#[tokio::test]
async fn a_query_that_has_no_room_for_bulk_motions_runs_without_them() {
    let cluster = Cluster::reserve(LEDGERLINE, 2, 2).await;
    cluster.try_up(&["--segment-memory", "128MiB"]).await.unwrap();
    let session = cluster.connect().await;
    session.run("CREATE TABLE t AS SELECT i AS id, i + 1 AS a, i + 2 AS b FROM generate_series(1, 10000) i DISTRIBUTED BY (id)").await;
    session.run("ANALYZE t; SET ledgerline.exaggeration = 6; SET ledgerline.motion_buffer_bytes = 4194304").await;
    session.run("SET ledgerline.grid_width = 2; SET ledgerline.grid_host_size = 2").await;
    let query = "SELECT count(*) FROM t x FULL JOIN t y ON y.id = x.a FULL JOIN t z ON z.id = x.b";
    assert_eq!(session.rows(&format!("EXPLAIN {query}")).await.concat().matches("by host").count(), 2);
    assert_eq!(session.value(query).await, "10003");
}
