//! CREATE, ALTER and DROP SUBSCRIPTION, who may run them, and what they show.

use testbed::{Cluster, PausePoints, Publisher, PublisherVersion, Role, Session, dumps, eventually};

use super::rig::{MARKS, Pair, on_each_version};
use crate::LEDGERLINE;

on_each_version!(
    a_subscription_is_altered_and_dropped_as_in_postgresql,
    a_create_that_is_cut_short_leaves_no_slot_that_a_drop_would_not_remove,
    a_drop_during_its_create_leaves_no_slot,
    a_create_whose_slots_name_is_taken_while_it_waits_leaves_nothing,
    a_subscription_lends_nobody_its_password_or_its_rights
);

const SLOTS: &str = "SELECT slot_name FROM pg_replication_slots WHERE NOT temporary";

async fn a_subscription_is_altered_and_dropped_as_in_postgresql(version: PublisherVersion) {
    let pair = Pair::start(version).await;
    let Pair { there, here, .. } = &pair;
    pair.on_both(&format!("{MARKS}; CREATE TABLE a (id int PRIMARY KEY, n int); CREATE TABLE b (id int PRIMARY KEY)"))
        .await;
    there
        .run(
            "ALTER TABLE a ADD private text; INSERT INTO a SELECT n, n, 'no' FROM generate_series(-2, 2) n; INSERT INTO b VALUES (1);
             CREATE TABLE tree (id int) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF tree DEFAULT;
             INSERT INTO tree VALUES (1); CREATE TABLE noise (n int); CREATE PUBLICATION absent FOR TABLE noise;
             CREATE PUBLICATION p FOR TABLE marks, a (id, n) WHERE (id > 0), tree WITH (publish_via_partition_root)",
        )
        .await;
    here.run("CREATE TABLE tree (id int)").await;
    let create = pair.create("");
    for (sql, state) in [
        (create.replace("PUBLICATION p", "PUBLICATION nothing"), "42704"),
        (create.replace("PUBLICATION p", "PUBLICATION absent"), "42P01"),
        (create.replace("PUBLICATION p", "PUBLICATION p, p"), "42710"),
        (create.replace("password=", "password=x"), "28P01"),
        (create.replace("host=127.0.0.1", "host=localhost"), "08006"),
        (create.replace("verify-full", "disable"), "28000"),
        (pair.create("WITH (connect = false, enabled)"), "42601"),
        (pair.create("WITH (slot_name = NONE)"), "42601"),
        (pair.create("WITH (slot_name = 'S')"), "42602"),
        (pair.create("WITH (colour = red)"), "42601"),
        (pair.create("WITH (two_phase)"), "0A000"),
        (format!("SELECT 1; {create}"), "25001"),
        ("ALTER SUBSCRIPTION s ENABLE".to_owned(), "42704"),
    ] {
        assert_eq!(&here.error(&sql).await[..5], state, "{sql}");
    }
    assert!(there.rows(SLOTS).await.is_empty());

    here.run(&pair.create("WITH (binary, streaming = off, synchronous_commit = off)")).await;
    assert_eq!(&here.error(&create).await[..5], "42710");
    there
        .run("INSERT INTO a VALUES (3, 3), (-3, 3); UPDATE a SET id = -9 WHERE id = 1; INSERT INTO tree VALUES (2)")
        .await;
    pair.assert_equal("tree").await;
    assert_eq!(here.rows("SELECT * FROM a ORDER BY id").await, ["2|2", "3|3"]);
    let worker = "SELECT subname, lag_seconds < 3600 FROM pg_stat_subscription JOIN pg_stat_activity USING (pid)";
    // A worker begins anew, in another session, once it has committed a copy.
    assert_eq!(eventually("the worker has a session", async || here.rows(worker).await.pop()).await, "s|t");

    here.run("ALTER SUBSCRIPTION s DISABLE").await;
    there.run("INSERT INTO tree VALUES (3)").await;
    eventually("the slot is free", async || there.rows(&format!("{SLOTS} AND NOT active")).await.pop()).await;
    assert_eq!(
        here.value("SELECT state, pid, (SELECT count(*) FROM tree) FROM pg_stat_subscription").await,
        "disabled|NULL|2"
    );
    here.run("ALTER SUBSCRIPTION s ENABLE").await;
    pair.assert_equal("tree").await;

    // PostgreSQL cannot decode a change from before a publication that it is asked for.
    there.run("INSERT INTO noise VALUES (1)").await;
    there.run("CREATE PUBLICATION q FOR TABLE b").await;
    here.run("ALTER SUBSCRIPTION s ADD PUBLICATION q").await;
    there.run("INSERT INTO b VALUES (2)").await;
    pair.assert_equal("b tree").await;
    assert_eq!(here.value("SELECT count(*) FROM pg_subscription_rel WHERE srsubstate = 'r'").await, "4");
    here.run("ALTER SUBSCRIPTION s DROP PUBLICATION q").await;
    there.run("INSERT INTO b VALUES (3)").await;
    pair.catch_up().await;
    assert_eq!(here.value("SELECT count(*) FROM b").await, "2");

    there.run("ALTER TABLE leaf REPLICA IDENTITY FULL; INSERT INTO tree VALUES (3); UPDATE tree SET id = id * 2").await;
    there.run("DELETE FROM tree WHERE id = 2").await;
    pair.assert_equal("tree").await;

    // The slot moves on though nothing that is published changes.
    there.run("INSERT INTO noise SELECT generate_series(1, 10000)").await;
    let end = there.value("SELECT pg_current_wal_lsn()").await;
    let moved = format!("{SLOTS} AND confirmed_flush_lsn >= '{end}'");
    eventually("an idle slot moves", async || there.rows(&moved).await.pop()).await;

    here.run("CREATE ROLE admin SUPERUSER LOGIN; CREATE ROLE clerk; ALTER SUBSCRIPTION s RENAME TO t").await;
    assert_eq!(&here.error("ALTER SUBSCRIPTION t OWNER TO clerk").await[..5], "42501");
    here.run("ALTER SUBSCRIPTION t OWNER TO admin").await;
    assert_eq!(&here.error("DROP ROLE admin").await[..5], "2BP01");
    here.run("ALTER ROLE admin NOSUPERUSER; SELECT pg_terminate_backend(pid) FROM pg_stat_subscription").await;
    here.run("ALTER SUBSCRIPTION t ENABLE").await;
    assert_eq!(pair.stop("error_code").await, "42501");
    here.run("REASSIGN OWNED BY admin TO ledgerline").await;
    pair.catch_up().await;
    here.run("DROP SUBSCRIPTION t").await;
    here.run("DROP SUBSCRIPTION IF EXISTS t").await;
    assert!(there.rows(SLOTS).await.is_empty());

    here.run("CREATE DATABASE other").await;
    let other =
        Session::open(&pair.cluster.dsn().replace("/ledgerline", "/other").replacen("//other", "//ledgerline", 1))
            .await
            .unwrap();
    other.run(MARKS).await;
    there.run("CREATE PUBLICATION m FOR TABLE marks").await;
    other.run(&create.replace("PUBLICATION p", "PUBLICATION m")).await;
    super::rig::catch_up(there, &other).await;
    assert_eq!(&here.error("DROP DATABASE other WITH (FORCE)").await[..5], "55006");
    pair.cluster.assert_nothing_panicked();
}

async fn a_create_that_is_cut_short_leaves_no_slot_that_a_drop_would_not_remove(version: PublisherVersion) {
    let mut cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    let points = PausePoints::of(&mut cluster);
    cluster.up().await;
    let pair = Pair::around(cluster, version).await;
    let Pair { there, here, cluster, .. } = &pair;
    pair.on_both(MARKS).await;
    there.run("CREATE PUBLICATION p FOR ALL TABLES").await;
    let create = pair.create("");
    points.hold("slot");
    let kill = async {
        let pid = points.await_arrival("slot").await;
        cluster.status().await.select(|it| it.role != Role::Host && it.pid == Some(pid)).kill();
    };
    assert!(tokio::join!(here.try_rows(&create), kill).0.is_err());
    points.release("slot");

    cluster.await_health().await;
    let pair = Pair { here: pair.cluster.connect().await, ..pair };
    let Pair { there, here, .. } = &pair;
    assert_eq!(there.rows(SLOTS).await, ["s"]);
    assert_eq!(here.value("SELECT state FROM pg_stat_subscription").await, "disabled");
    here.run("DROP SUBSCRIPTION s").await;
    assert!(there.rows(SLOTS).await.is_empty());
    here.run(&create).await;
    pair.catch_up().await;
    assert_eq!(
        &here
            .error(&create.replace("SUBSCRIPTION s", "SUBSCRIPTION t").replace(" p ", " p WITH (slot_name = s)"))
            .await[..5],
        "42710"
    );
    assert_eq!(here.rows("SELECT subname FROM pg_subscription").await, ["s"]);
}

async fn a_drop_during_its_create_leaves_no_slot(version: PublisherVersion) {
    let mut cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    let points = PausePoints::of(&mut cluster);
    cluster.up().await;
    let pair = Pair::around(cluster, version).await;
    let Pair { there, here, cluster, .. } = &pair;
    there.run("CREATE PUBLICATION p FOR ALL TABLES").await;
    points.hold("created");
    let drop = async {
        points.await_arrival("created").await;
        cluster.connect().await.run("DROP SUBSCRIPTION s").await;
        points.release("created");
    };
    let create = pair.create("WITH (enabled = false)");
    assert!(tokio::join!(here.try_rows(&create), drop).0.is_err());
    assert!(there.rows(SLOTS).await.is_empty());
}

async fn a_create_whose_slots_name_is_taken_while_it_waits_leaves_nothing(version: PublisherVersion) {
    let pair = Pair::start(version).await;
    let Pair { publisher, there, here, .. } = &pair;
    pair.on_both(MARKS).await;
    there.run("CREATE PUBLICATION p FOR ALL TABLES").await;
    let writer = publisher.connect().await;
    writer.run("BEGIN; INSERT INTO marks VALUES (0)").await;
    let take_name = async {
        let begun = "SELECT FROM pg_replication_slots WHERE temporary";
        eventually("it waits for the writer", async || there.rows(begun).await.pop()).await;
        there.run("SELECT pg_create_physical_replication_slot('s')").await;
        writer.run("COMMIT").await;
    };
    let create = pair.create("");
    assert_eq!(&tokio::join!(here.error(&create), take_name).0[..5], "42710");
    assert!(here.rows("SELECT subname FROM pg_subscription").await.is_empty());
    assert_eq!(there.rows(SLOTS).await, ["s"]);
}

async fn a_subscription_lends_nobody_its_password_or_its_rights(version: PublisherVersion) {
    let pair = Pair::start(version).await;
    let Pair { there, here, cluster, .. } = &pair;
    pair.on_both(&format!("{MARKS}; CREATE TABLE owned (id int PRIMARY KEY, n int)")).await;
    there.run("INSERT INTO owned VALUES (1, 1); CREATE PUBLICATION p FOR ALL TABLES").await;
    here.run("CREATE ROLE clerk LOGIN; ALTER TABLE owned OWNER TO clerk, ADD who text DEFAULT current_user").await;
    let clerk = Session::open(&cluster.dsn_at("h0", "clerk")).await.unwrap();
    let create = pair.create("");
    let mut shown = vec![clerk.error(&create).await];
    assert_eq!(&shown[0][..5], "42501");
    for mistyped in [
        create.replace("password=", "password= x"),
        create.replace("CONNECTION", ""),
        create.replace("port=", "port=x"),
    ] {
        shown.push(format!("{:?}", here.try_rows(&mistyped).await.unwrap_err()));
    }
    shown.push(here.error(r#"CREATE SUBSCRIPTION s CONNECTION "postgresql://feed:hunter2@db" PUBLICATION p"#).await);
    here.run(&create).await;
    shown.extend(clerk.rows("SELECT * FROM pg_subscription").await);
    let watcher = cluster.connect().await;
    let url = format!("postgresql://feed:{}@", Publisher::PASSWORD);
    let url = pair.publisher.dsn().replace("postgresql://ledgerline@", &url);
    pair.catch_up().await;
    here.run(&format!("ALTER SUBSCRIPTION s CONNECTION '{url}'")).await;
    shown.extend(watcher.rows("SELECT query FROM pg_stat_activity").await);
    assert!(shown.iter().any(|text| text.starts_with("ALTER SUBSCRIPTION s CONNECTION")));
    here.run(&format!("ALTER /* again */ SUBSCRIPTION s CONNECTION -- moved\n '{url}'")).await;
    shown.extend(watcher.rows("SELECT query FROM pg_stat_activity").await);
    for statement in ["ALTER SUBSCRIPTION s DISABLE", "DROP SUBSCRIPTION s"] {
        assert_eq!(&clerk.error(statement).await[..5], "42501");
    }

    there.run("INSERT INTO owned VALUES (2, 2); UPDATE owned SET n = 3").await;
    pair.catch_up().await;
    assert_eq!(here.rows("SELECT * FROM owned ORDER BY id").await, ["1|3|clerk", "2|3|clerk"]);

    clerk.run("ALTER TABLE owned ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY").await;
    there.run("UPDATE owned SET n = 4").await;
    assert_eq!(pair.stop("error_code, error_message LIKE '%row-level security%'").await, "42501|t");
    here.run("ALTER TABLE owned NO FORCE ROW LEVEL SECURITY; ALTER SUBSCRIPTION s ENABLE").await;
    pair.catch_up().await;
    assert_eq!(here.value("SELECT sum(n) FROM owned").await, "8");

    let audit = here.rows("SELECT * FROM gp_audit_log").await;
    assert!(audit.iter().any(|entry| entry.contains("CREATE SUBSCRIPTION") && entry.contains("subscription s")));
    for view in ["gp_audit_log", "gp_query_history", "pg_stat_statements", "pg_subscription", "pg_stat_subscription"] {
        shown.extend(here.rows(&format!("SELECT * FROM {view}")).await);
    }
    let dump = dumps::run("pg_dump", &["--schema-only", &cluster.dsn()]).await;
    shown.extend(cluster.logs().into_iter().map(|(_, log)| log).chain([dump.clone()]));
    assert_eq!(shown.iter().find(|text| text.contains("hunter2")), None);

    // What a dump makes has no claim on the slot.
    let dumped = dump.lines().find(|line| line.starts_with("CREATE SUBSCRIPTION")).unwrap();
    here.run(&dumped.replace("SUBSCRIPTION s ", "SUBSCRIPTION twin ")).await;
    here.run(&format!("ALTER SUBSCRIPTION twin CONNECTION '{url}'")).await;
    assert_eq!(&here.error("ALTER SUBSCRIPTION twin ENABLE").await[..5], "55006");
    here.run("DROP SUBSCRIPTION twin").await;
    pair.catch_up().await;
}
