//! What an operator is shown is true, also while processes are lost, and what is cancelled is just what was meant.

use std::fs;
use std::pin::pin;

use bytes::Bytes;
use futures::SinkExt;
use testbed::{Cluster, Role, Session, Wire, eventually, sqlstate};
use tokio::task::JoinHandle;

use crate::LEDGERLINE;

const BOOKS: &str = "
    CREATE USER ann; CREATE USER bob;
    CREATE TABLE t AS SELECT n, md5(n::text) AS s FROM generate_series(1, 30000) n DISTRIBUTED BY (n);
    CREATE TABLE locked (n int);
    GRANT ALL ON t, locked TO ann, bob";
const ENDLESS: &str = "SELECT count(*) FROM t a, t b, t c WHERE a.n + b.n + c.n + length(a.s || b.s || c.s) < 0";
/// Waits, and takes no processor, for as long as `locked` is.
const BLOCKED: &str = "DELETE FROM locked";

async fn books(hosts: u16) -> (Cluster, Session) {
    let cluster = Cluster::start(LEDGERLINE, hosts, 1).await;
    let admin = cluster.connect().await;
    admin.run(BOOKS).await;
    (cluster, admin)
}

/// A session whose statement runs in the background.
struct Analyst {
    pid: String,
    /// The SQLSTATE, or `closed`, if it fails.
    outcome: JoinHandle<Result<(), String>>,
}

impl Analyst {
    async fn start(cluster: &Cluster, user: &str, sql: &str) -> Analyst {
        Analyst::start_on(log_in(cluster, user).await, sql).await
    }

    async fn start_on(session: Session, sql: &str) -> Analyst {
        let (pid, sql) = (session.value("SELECT pg_backend_pid()").await, sql.to_owned());
        let outcome = tokio::spawn(async move {
            session.try_rows(&sql).await.map(drop).map_err(|error| sqlstate(&error).unwrap_or("closed").to_owned())
        });
        Analyst { pid, outcome }
    }

    async fn outcome(self) -> Result<(), String> {
        self.outcome.await.unwrap()
    }
}

async fn log_in(cluster: &Cluster, user: &str) -> Session {
    Session::open(&cluster.dsn().replacen("ledgerline@", &format!("{user}@"), 1)).await.unwrap()
}

async fn await_value(session: &Session, sql: &str, expected: &str) {
    let is_so = async || (session.try_rows(sql).await.ok()? == [expected]).then_some(());
    eventually(&format!("{sql} gives {expected}"), is_so).await;
}

#[tokio::test]
async fn a_resource_group_is_defined_as_in_greenplum_and_holds_its_roles_to_its_limits() {
    let (cluster, admin) = books(3).await;
    let ann = log_in(&cluster, "ann").await;
    admin.run("CREATE RESOURCE GROUP adhoc WITH (CONCURRENCY=1, CPU_MAX_PERCENT=-1, CPU_WEIGHT=50)").await;
    admin
        .run("ALTER ROLE ann RESOURCE GROUP adhoc; CREATE ROLE cy RESOURCE GROUP adhoc LOGIN; GRANT bob TO ann, cy")
        .await;
    admin.run("BEGIN; ALTER RESOURCE GROUP adhoc SET CPU_WEIGHT 7; ROLLBACK").await;
    let members = "SELECT rolname, concurrency, cpu_weight FROM pg_roles JOIN gp_toolkit.gp_resgroup_config
        ON groupid = rolresgroup WHERE groupname = 'adhoc' ORDER BY 1";
    assert_eq!(ann.rows(members).await, ["ann|1|50", "cy|1|50"]);
    for (session, sql, state) in [
        (&admin, "CREATE RESOURCE GROUP adhoc", "42710"),
        (&admin, "CREATE RESOURCE GROUP default_group", "42710"),
        (&admin, "CREATE RESOURCE GROUP g WITH (cpu_weight=0)", "22023"),
        (&admin, "CREATE RESOURCE GROUP g WITH (concurrency=1, concurrency=2)", "42601"),
        (&admin, "CREATE RESOURCE GROUP g WITH (speed=1)", "42601"),
        (&admin, "ALTER RESOURCE GROUP adhoc SET temp_file_limit 'much'", "22023"),
        (&admin, "ALTER RESOURCE GROUP admin_group SET statement_timeout 1", "22023"),
        (&admin, "ALTER RESOURCE GROUP admin_group SET concurrency 0", "22023"),
        (&admin, "ALTER ROLE bob RESOURCE GROUP g", "42704"),
        (&admin, "ALTER ROLE ledgerline RESOURCE GROUP adhoc", "42501"),
        (&admin, "DROP RESOURCE GROUP adhoc", "2BP01"),
        (&admin, "DROP RESOURCE GROUP default_group", "2BP01"),
        (&ann, "ALTER RESOURCE GROUP adhoc SET concurrency 9", "42501"),
        (&ann, "ALTER ROLE ann RESOURCE GROUP NONE", "42501"),
        (&ann, "SET temp_file_limit = -1", "42501"),
    ] {
        assert_eq!(&session.error(sql).await[..5], state, "{sql}");
    }

    const COUNT: &str = "SELECT count(*) FROM t";
    let status = "SELECT num_running, num_queueing FROM gp_toolkit.gp_resgroup_status WHERE groupname = 'adhoc'";
    let sleeper = Analyst::start(&cluster, "ann", "SELECT pg_sleep(600 * n) FROM t WHERE n = 1").await;
    await_value(&admin, status, "1|0").await;
    let waiter = Analyst::start(&cluster, "cy", COUNT).await;
    await_value(&admin, "SELECT queued_ms > 1500 FROM gp_stat_queries WHERE usename = 'cy' AND state = 'queued'", "t")
        .await;
    await_value(&admin, status, "1|1").await;
    assert_eq!(log_in(&cluster, "bob").await.value(COUNT).await, "30000");
    admin.run("ALTER RESOURCE GROUP adhoc SET concurrency 2").await;
    assert_eq!(waiter.outcome().await, Ok(()));
    admin.run(&format!("SELECT pg_cancel_backend({})", sleeper.pid)).await;
    assert_eq!(sleeper.outcome().await, Err("57014".to_owned()));

    let spills = "SELECT count(*) FROM t a JOIN t b USING (s)";
    admin.run("SET ledgerline.force_spill = on; SET temp_file_limit = 16").await;
    assert_eq!(admin.error(spills).await, "53400: temporary file size exceeds temp_file_limit (16kB)");
    admin.run("SET temp_file_limit = '1024MB'; ALTER RESOURCE GROUP adhoc SET temp_file_limit '16kB'").await;
    assert_eq!([admin.value("SHOW temp_file_limit").await, admin.value(spills).await], ["1GB", "30000"]);
    admin.run("SET SESSION AUTHORIZATION ann; SET ROLE bob").await;
    assert_eq!(admin.error(spills).await, "53400: temporary file size exceeds temp_file_limit (16kB)");
    admin.run("RESET SESSION AUTHORIZATION; ALTER RESOURCE GROUP adhoc SET statement_timeout '100ms'").await;
    assert_eq!(&ann.error("SELECT pg_sleep(600)").await[..5], "57014");

    admin.run("ALTER ROLE ann RESOURCE GROUP NONE; DROP ROLE cy; DROP RESOURCE GROUP adhoc").await;
    assert_eq!(ann.rows("SELECT rsgname FROM pg_resgroup ORDER BY oid").await, ["default_group", "admin_group"]);

    admin.run("ALTER RESOURCE GROUP admin_group SET cpu_weight 200").await;
    admin.run("ALTER RESOURCE GROUP admin_group SET temp_file_limit '16kB'").await;
    assert_eq!(&admin.error(spills).await[..5], "53400");
    admin.run("ALTER RESOURCE GROUP default_group SET statement_timeout '100ms'").await;
    assert_eq!(&ann.error("SELECT pg_sleep(600)").await[..5], "57014");
}

#[tokio::test]
async fn queries_are_seen_to_queue_run_and_spill_and_are_logged_under_one_id() {
    let (cluster, admin) = books(3).await;
    let spilling = "SET ledgerline.force_spill = on;
        SELECT count(*) FROM (SELECT DISTINCT s FROM t) a, t b, t c WHERE md5(a.s || b.s || c.s) = ''";
    let first = Analyst::start(&cluster, "ledgerline", spilling).await;
    let of_first = |columns: &str| format!("SELECT {columns} FROM pg_stat_activity WHERE pid = {}", first.pid);
    let figures = of_first("state, query_state, memory_bytes > 0, spill_bytes > 0, progress BETWEEN 0 AND 0.99");
    await_value(&admin, &figures, "active|running|t|t|t").await;
    let id = admin.value(&of_first("query_id")).await;
    let scanned = format!("SELECT max(rows) FROM gp_stat_query_nodes WHERE query_id = {id} AND operator LIKE 'Scan%'");
    await_value(&admin, &scanned, "30000").await;

    let mut crowd = Vec::new();
    for _ in 0..6 {
        crowd.push(Analyst::start(&cluster, "ann", ENDLESS).await);
    }
    let queued = "SELECT DISTINCT wait_event_type, progress FROM pg_stat_activity WHERE query_state = 'queued'";
    await_value(&admin, queued, "ResourceQueue|0").await;
    await_value(&admin, "SELECT count(*) FROM pg_stat_activity WHERE usename = 'ann' AND query_state > 'p'", "6").await;
    let has_lasted = format!("SELECT elapsed_ms > 3000 FROM gp_stat_queries WHERE query_id = {id}");
    await_value(&admin, &has_lasted, "t").await;

    admin.run("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()").await;
    for analyst in crowd.into_iter().chain([first]) {
        assert_eq!(analyst.outcome().await, Err("57014".to_owned()));
    }
    await_value(&admin, &format!("SELECT state FROM gp_stat_queries WHERE query_id = {id}"), "cancelled").await;
    let number: u64 = id.parse().unwrap();
    let names_it = |line: &str| serde_json::from_str::<serde_json::Value>(line).unwrap()["query_id"] == number;
    let is_logged = async || {
        let logs = cluster.logs().into_iter().filter(|(_, text)| text.lines().any(names_it));
        (logs.count() == 4).then_some(())
    };
    eventually("the leader and each primary have logged it", is_logged).await;
}

#[tokio::test]
async fn a_querys_stages_are_shown_to_its_owner_as_they_run_and_end() {
    let (cluster, admin) = books(3).await;
    let stages = |text: &str| {
        format!(
            "SELECT DISTINCT s.attempt, s.state, s.sites, s.sites_finished FROM gp_stat_query_stages s
             JOIN gp_stat_queries q USING (query_id) WHERE q.query = '{text}' AND s.stage > 0"
        )
    };
    let explained = "EXPLAIN ANALYZE SELECT s, count(*) FROM t GROUP BY s";
    admin.run(explained).await;
    await_value(&admin, &stages(explained), "1|finished|3|3").await;

    let anns = Analyst::start(&cluster, "ann", ENDLESS).await;
    await_value(&admin, &stages(ENDLESS), "1|running|3|0").await;
    let bob = log_in(&cluster, "bob").await;
    assert_eq!(bob.value("SELECT count(*) FROM gp_stat_query_stages WHERE stage > 0").await, "0");
    admin.run(&format!("SELECT pg_cancel_backend({})", anns.pid)).await;
    await_value(&admin, &stages(ENDLESS), "1|aborted|3|0").await;
}

#[tokio::test]
async fn explain_analyze_covers_a_plan_that_is_too_large_to_be_remembered_whole() {
    let (_cluster, admin) = books(3).await;
    let branches: Vec<_> = (1..=300).map(|n| format!("SELECT n FROM t WHERE n > {}", 29_000 + n)).collect();
    let plan = admin.try_rows(&format!("EXPLAIN ANALYZE {}", branches.join(" UNION ALL "))).await.unwrap();
    assert!(plan.iter().filter(|line| line.contains("actual rows=")).count() > 300, "{plan:#?}");
    let remembered = "SELECT count(*) FROM gp_stat_query_nodes JOIN gp_stat_queries USING (query_id)
        WHERE query LIKE 'EXPLAIN ANALYZE%'";
    assert_eq!(admin.value(remembered).await, "256");
}

#[tokio::test]
async fn progress_rises_as_a_scan_goes_on() {
    let (cluster, admin) = books(3).await;
    admin
        .run("CREATE TABLE long AS SELECT n, md5(n::text) s FROM generate_series(1, 1500000) n DISTRIBUTED BY (n)")
        .await;
    // A client that does not read holds its query part of the way through.
    let reader = cluster.connect().await;
    reader.run("BEGIN; DECLARE c CURSOR FOR SELECT * FROM long").await;
    let progress = "SELECT progress FROM gp_stat_queries WHERE query LIKE '%DECLARE c %' AND pid <> pg_backend_pid()";
    reader.run("MOVE 1 FROM c").await;
    let early: f64 = admin.value(progress).await.parse().unwrap();
    reader.run("MOVE 1400000 FROM c").await;
    let late: f64 = admin.value(progress).await.parse().unwrap();
    assert!(early < late && late > 0.9, "{early} then {late}");
}

#[tokio::test]
async fn a_statement_that_cancels_itself_for_each_row_does_not_cancel_the_next() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    for _ in 0..20 {
        let cancelling = "SELECT pg_cancel_backend(pg_backend_pid()) FROM generate_series(1, 100000)";
        assert_eq!(sqlstate(&session.try_rows(cancelling).await.unwrap_err()), Some("57014"));
        assert_eq!(session.value("SELECT count(*) FROM generate_series(1, 1000)").await, "1000");
    }
}

#[tokio::test]
async fn a_signal_over_a_column_hits_just_the_rows_that_the_query_gives() {
    let (cluster, admin) = books(3).await;
    let holder = cluster.connect().await;
    holder.run("BEGIN; LOCK locked").await;
    let mut blocked = Vec::new();
    for number in 0..7 {
        let session = log_in(&cluster, "ann").await;
        session.run(&format!("SET application_name = 'a{number}'")).await;
        blocked.push(Analyst::start_on(session, BLOCKED).await);
    }
    let waiting = "SELECT string_agg(application_name, '' ORDER BY application_name) FROM pg_stat_activity
        WHERE wait_event_type = 'Lock'";
    await_value(&admin, waiting, "a0a1a2a3a4a5a6").await;
    let anns = "pg_stat_activity WHERE wait_event_type = 'Lock'";
    for (sql, answer, left) in [
        (format!("SELECT pg_cancel_backend(pid) FROM {anns} AND application_name = 'a0'"), "t", "a1a2a3a4a5a6"),
        (format!("SELECT pg_cancel_backend(pid) FROM {anns} ORDER BY application_name LIMIT 1"), "t", "a2a3a4a5a6"),
        (
            format!("SELECT count(*) FROM (SELECT pg_cancel_backend(pid) FROM {anns} AND application_name < 'a3') x"),
            "1",
            "a3a4a5a6",
        ),
        (
            "SELECT n, pg_cancel_backend(pid) FROM pg_stat_activity JOIN t ON application_name = 'a' || n WHERE n = 3"
                .into(),
            "3|t",
            "a4a5a6",
        ),
        (format!("SELECT count(pg_terminate_backend(pid)) FROM {anns} AND application_name = 'a4'"), "1", "a5a6"),
        ("SELECT pg_cancel_backend(0), pg_terminate_backend(NULL)".into(), "f|NULL", "a5a6"),
    ] {
        assert_eq!(admin.value(&sql).await, answer, "{sql}");
        await_value(&admin, waiting, left).await;
    }
    admin.run(&format!("EXPLAIN SELECT pg_cancel_backend({})", blocked[5].pid)).await;

    // Ending the idle session that holds the lock lets the others through.
    admin.run("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE state = 'idle in transaction'").await;
    let outcomes = futures::future::join_all(blocked.into_iter().map(Analyst::outcome)).await;
    let outcomes: Vec<_> = outcomes.iter().map(|outcome| outcome.as_ref().map_or_else(|it| &**it, |()| "ok")).collect();
    assert_eq!(outcomes, ["57014", "57014", "57014", "57014", "57P01", "ok", "ok"]);
    assert!(holder.try_rows("SELECT 1").await.is_err());
}

#[tokio::test]
async fn a_session_whose_client_has_stopped_reading_can_be_terminated() {
    let (cluster, admin) = books(3).await;
    let mut deaf = Wire::connect(cluster.port(), "").await;
    deaf.send('Q', b"COPY (SELECT repeat(s, 100) FROM t) TO STDOUT\0").await;
    await_value(&admin, "SELECT command, tuples_processed > 0 FROM pg_stat_progress_copy", "COPY TO|t").await;
    let mut last = String::new();
    let has_stalled = async || {
        let now = admin.value("SELECT bytes_processed FROM pg_stat_progress_copy").await;
        (std::mem::replace(&mut last, now) == last).then_some(())
    };
    eventually("the socket is full", has_stalled).await;
    assert_eq!(admin.value("SELECT pg_terminate_backend(pid) FROM pg_stat_progress_copy").await, "t");
    await_value(&admin, "SELECT count(*) FROM pg_stat_activity", "1").await;
}

#[tokio::test]
async fn statements_that_are_slow_to_plan_leave_the_operator_a_thread() {
    let (cluster, admin) = books(3).await;
    let terms: Vec<_> = (0..400).map(|n| format!("length(repeat('x', {}))", 16_000_000 + n)).collect();
    // More than there are threads for sessions.
    let mut analysts = Vec::new();
    for _ in 0..24 {
        analysts.push(Wire::connect(cluster.port(), "").await);
    }
    for analyst in &mut analysts {
        analyst.send('Q', format!("SELECT {}\0", terms.join(" + ")).as_bytes()).await;
    }
    await_value(&admin, "SELECT count(*) > 16 FROM pg_stat_activity WHERE query_state = 'planning'", "t").await;
}

#[tokio::test]
async fn a_cancelled_query_gives_up_its_threads_in_the_middle_of_a_batch() {
    let (cluster, admin) = books(3).await;
    let terms: Vec<_> = (0..800)
        .map(|n| format!("length(regexp_replace(repeat('a', {} + g), 'a', 'b', 'g'))", 4_000_000 + n))
        .collect();
    let minutes_a_row = format!("SELECT {} FROM generate_series(1, 1) g", terms.join(" + "));
    // Between them, they would hold every one of the coordinator's workers.
    for _ in 0..4 {
        let ann = log_in(&cluster, "ann").await;
        ann.run("SET statement_timeout = '2s'").await;
        assert!(ann.error(&minutes_a_row).await.starts_with("57014"));
    }
    admin.run("SET statement_timeout = '30s'").await;
    assert_eq!(admin.value("SELECT count(*) FROM t").await, "30000");
}

#[tokio::test]
async fn an_analyst_neither_sees_nor_stops_anothers_query_and_nobody_sees_a_password() {
    let (cluster, admin) = books(3).await;
    let anns = Analyst::start(&cluster, "ann", ENDLESS).await;
    let row = format!("SELECT usename, state, query_state, query FROM pg_stat_activity WHERE pid = {}", anns.pid);
    await_value(&admin, &row, &format!("ann|active|running|{ENDLESS}")).await;
    let bob = log_in(&cluster, "bob").await;
    assert_eq!(bob.value(&row).await, "ann|NULL|NULL|<insufficient privilege>");
    assert_eq!(bob.value("SELECT count(*) FROM gp_stat_queries WHERE usename <> 'bob'").await, "0");
    assert_eq!(bob.value("SELECT count(*) FROM gp_stat_query_nodes WHERE operator LIKE 'Scan%'").await, "0");
    for function in ["pg_cancel_backend", "pg_terminate_backend"] {
        assert!(bob.error(&format!("SELECT {function}({})", anns.pid)).await.starts_with("42501: must be a member"));
    }
    admin.run("GRANT pg_signal_backend, pg_read_all_stats TO bob").await;
    assert_eq!(bob.value(&row).await, format!("ann|active|running|{ENDLESS}"));
    let superusers = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE usename = 'ledgerline'";
    assert_eq!(bob.error(superusers).await, "42501: must be a superuser to cancel superuser query");
    assert_eq!(log_in(&cluster, "ann").await.value(&format!("SELECT pg_cancel_backend({})", anns.pid)).await, "t");
    assert_eq!(anns.outcome().await, Err("57014".to_owned()));

    assert!(admin.error("CREATE USER cy PASSWORD 'hunter2'; SELECT 1 / (n - n) FROM t").await.starts_with("22012"));
    let texts = bob.rows("SELECT query FROM pg_stat_activity UNION ALL SELECT query FROM gp_stat_queries").await;
    let texts = [texts.concat(), cluster.logs().into_iter().map(|(_, text)| text).collect()];
    assert!(texts.iter().all(|text| text.contains("CREATE USER cy PASSWORD") && !text.contains("hunter2")));
}

#[tokio::test]
async fn a_load_shows_its_bytes_and_rows_so_far() {
    let (cluster, admin) = books(3).await;
    let loader = cluster.connect().await;
    let mut sink = pin!(loader.copy_in("COPY locked FROM STDIN").await.unwrap());
    sink.send(Bytes::from("1234567\n".repeat(1_000_000))).await.unwrap();
    let progress = "SELECT relid::regclass, command, type, bytes_processed, tuples_processed BETWEEN 1 AND 1000000
        FROM pg_stat_progress_copy";
    await_value(&admin, progress, "locked|COPY FROM|PIPE|8000000|t").await;
    assert_eq!(sink.finish().await.unwrap(), 1_000_000);
    await_value(&admin, "SELECT count(*) FROM pg_stat_progress_copy", "0").await;
}

#[tokio::test]
async fn sizes_and_skew_are_those_of_the_segments() {
    let (cluster, admin) = books(3).await;
    let tables = "CREATE TABLE lopsided AS SELECT 1 AS k, s FROM t DISTRIBUTED BY (k);
        CREATE TABLE everywhere AS SELECT n FROM t WHERE n <= 10 DISTRIBUTED REPLICATED;
        DELETE FROM t WHERE n <= 5";
    admin.run(tables).await;
    let sizes = "SELECT relname, rows, deleted_rows, round(skew::numeric, 1) FROM gp_table_size ORDER BY 1";
    let expected = ["everywhere|10|0|1.0", "locked|0|0|NULL", "lopsided|30000|0|3.0", "t|29995|5|1.0"];
    assert_eq!(admin.rows(sizes).await, expected);
    assert_eq!(log_in(&cluster, "ann").await.rows(sizes).await, [expected[1], expected[3]]);
    assert_eq!(
        admin.value("SELECT max_segment, max_rows FROM gp_table_size WHERE relname = 't'").await,
        admin.value("SELECT gp_segment_id, count(*) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 1").await
    );

    let primaries = cluster.status().await.select(|process| process.role == Role::Primary);
    let files = primaries.0.iter().flat_map(|primary| fs::read_dir(primary.dir.join("files")).unwrap());
    let on_disk: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
    let both = "SELECT pg_relation_size('t') + pg_total_relation_size('lopsided'::regclass)";
    assert_eq!(admin.value(both).await, on_disk.to_string());
    assert!(admin.value("SELECT pg_size_pretty(pg_table_size('t'))").await.ends_with(" kB"));
    let all = "SELECT sum(pg_table_size(oid)) = pg_database_size(current_database()) FROM pg_class";
    assert_eq!(admin.value(all).await, "t");
}

#[tokio::test]
async fn views_answer_while_a_host_is_paused_and_the_history_outlives_the_leader() {
    let (cluster, admin) = books(4).await;
    let running = Analyst::start(&cluster, "ann", ENDLESS).await;
    let row = format!("FROM pg_stat_activity WHERE pid = {}", running.pid);
    await_value(&admin, &format!("SELECT query_state {row}"), "running").await;
    let id = admin.value(&format!("SELECT query_id {row}")).await;
    let before = cluster.status().await;
    before.on_host("h3").pause();
    // These begin before the failover, and none may wait for the paused processes.
    let (memory, activity, size) = tokio::join!(
        async {
            cluster
                .connect()
                .await
                .value("SELECT count(memory_bytes) FROM gp_segment_configuration WHERE hostname = 'h3'")
                .await
        },
        async { cluster.connect().await.value(&format!("SELECT query_id {row}")).await },
        async { cluster.connect().await.value("SELECT rows FROM gp_table_size WHERE relname = 't'").await },
    );
    assert_eq!([&*memory, &activity, &size], ["0", &id, "30000"]);
    await_value(&admin, &format!("SELECT attempt > 1, state FROM gp_stat_queries WHERE query_id = {id}"), "t|running")
        .await;
    let promoted = "SELECT role, preferred_role FROM gp_segment_configuration WHERE content = 3 AND role = 'p'";
    assert_eq!(admin.value(promoted).await, "p|m");
    let table = cluster.ledgerline(&["status"]).await.unwrap();
    assert!(table.contains("3(silent)") && table.contains("Queries: 1 running"), "{table}");
    before.on_host("h3").resume();
    cluster.await_health().await;

    let history = "SELECT number, time, \"desc\" FROM gp_configuration_history ORDER BY number";
    let remembered = admin.rows(history).await;
    assert!(remembered.iter().any(|event| event.ends_with("segment 3 on h3: primary lost")), "{remembered:#?}");
    let by_dbid = "SELECT DISTINCT process.content || ' on ' || process.hostname FROM gp_configuration_history \
                   JOIN gp_segment_configuration process USING (dbid) WHERE \"desc\" = 'segment 3 on h3: primary lost'";
    assert_eq!(admin.rows(by_dbid).await, ["3 on h3"]);
    let status = cluster.status().await;
    status.on_host(&status.one(Role::Coordinator).host).kill();
    let after = cluster.await_status("there is a new leader", |it| it.term > status.term).await;
    assert_ne!(after.console, status.console);
    let admin = cluster.connect().await;
    let elected = "SELECT hostname FROM gp_configuration_history WHERE event = 'elected' ORDER BY number DESC LIMIT 1";
    await_value(&admin, elected, &after.one(Role::Coordinator).host).await;
    assert!(admin.rows(history).await.starts_with(&remembered));
}

#[tokio::test]
async fn a_backfill_shows_how_far_it_has_come() {
    let (cluster, admin) = books(3).await;
    admin.run("INSERT INTO t SELECT * FROM t").await;
    // The mirror loses one of its two files, and cannot have it back, because the primary's is damaged.
    let copies = cluster.status().await.copies_of(0);
    let mirror = copies.0.iter().find(|copy| copy.role == Role::Mirror).unwrap();
    let file = fs::read_dir(mirror.dir.join("files")).unwrap().next().unwrap().unwrap().file_name();
    copies.0.iter().for_each(|copy| fs::write(copy.dir.join("files").join(&file), "damaged").unwrap());
    fs::remove_file(mirror.dir.join("files").join(&file)).unwrap();
    mirror.alone().kill();
    let backfill = format!(
        "SELECT backfill_progress BETWEEN 0.4 AND 0.6, backfill_bytes_left > 0, mode FROM gp_segment_configuration
         WHERE content = 0 AND hostname = '{}'",
        mirror.host
    );
    await_value(&admin, &backfill, "t|t|n").await;
    assert!(cluster.ledgerline(&["status"]).await.unwrap().contains("% backfilled, with "));
    assert!(cluster.ledgerline(&["status", "--json"]).await.unwrap().contains("missing_bytes"));
}
