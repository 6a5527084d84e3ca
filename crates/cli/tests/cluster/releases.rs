//! Every release's data folder, in `tests/releases`, must open with this build. `scripts/make-release-folder` makes one.

use std::fs;
use std::path::Path;
use std::process::Command;

use model::config::ClusterConfig;
use testbed::{Cluster, Role, Session, eventually};

use crate::LEDGERLINE;

#[tokio::test]
async fn the_data_folder_of_every_release_opens_with_its_contents_and_takes_writes() {
    let releases = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases")).unwrap();
    let releases: Vec<_> = releases.map(|entry| entry.unwrap().path()).filter(|path| path.is_dir()).collect();
    assert!(!releases.is_empty());
    for release in releases {
        let cluster = unpack(&release).await;
        cluster.up().await;
        cluster.await_health().await;
        let session = cluster.connect().await;
        check_contents(&session, &release).await;
        check_writes(&session).await;

        // The logs now hold the records of two builds.
        let totals = session.rows("SELECT * FROM books.totals ORDER BY 1").await;
        cluster.down().await;
        edit_config(&cluster, |config| config.authentication = Some(true));
        cluster.up().await;
        let dsn = cluster.dsn().replace("ledgerline@", "alice:not_a_secret@");
        let alice = eventually("the stored password is accepted", async || Session::open(&dsn).await.ok()).await;
        assert_eq!(alice.rows("SELECT * FROM books.totals ORDER BY 1").await, totals);
        cluster.assert_nothing_panicked();
    }
}

async fn start(release: &str) -> Cluster {
    let cluster = unpack(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases").join(release)).await;
    let files = cluster.scratch("load");
    fs::create_dir_all(&files).unwrap();
    fs::write(files.join("rows.csv"), "1\nx\n").unwrap();
    edit_config(&cluster, |config| config.load_folder = Some(files));
    cluster.up().await;
    cluster
}

/// The folder gets this test's ports, as an operator would give them. It has no secrets, so `up` makes new ones.
async fn unpack(release: &Path) -> Cluster {
    let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    fs::create_dir(cluster.dir()).unwrap();
    let tar = Command::new("tar").arg("-xJf").arg(release.join("cluster.tar.xz")).arg("-C").arg(cluster.dir()).status();
    assert!(tar.unwrap().success());
    edit_config(&cluster, |config| config.hosts = cluster.config().hosts.clone());
    cluster
}

fn edit_config(cluster: &Cluster, edit: impl FnOnce(&mut ClusterConfig)) {
    let file = cluster.dir().join("cluster.toml");
    let mut config = ClusterConfig::from_toml(&fs::read_to_string(&file).unwrap()).unwrap();
    edit(&mut config);
    fs::write(file, config.to_toml().unwrap()).unwrap();
}

/// `answers.txt` has each query, and then the rows that the release itself gave.
async fn check_contents(session: &Session, release: &Path) {
    let answers = fs::read_to_string(release.join("answers.txt")).unwrap();
    for paragraph in answers.trim_end().split("\n\n") {
        let lines: Vec<_> = paragraph.lines().collect();
        assert_eq!(session.rows(lines[0]).await, lines[1..], "{}: {}", release.display(), lines[0]);
    }
}

async fn check_writes(session: &Session) {
    session.run("INSERT INTO books.entries (id, account, amount) VALUES (0, 'account 0', 1)").await;
    assert_eq!(session.value("SELECT booked, currency FROM books.entries WHERE id = 0").await, "2025-01-02|EUR");
    assert!(session.error("INSERT INTO books.entries (id, amount) VALUES (0, -1)").await.starts_with("23514"));
    assert!(session.error("INSERT INTO books.entries (amount) VALUES (1)").await.starts_with("23502"));
    assert!(session.error("DROP TABLE books.accounts").await.starts_with("2BP01"));

    session.run("DELETE FROM books.entries WHERE id > 20000").await;
    session.run("VACUUM books.entries").await;
    session.run("CREATE TABLE books.copied AS SELECT * FROM books.entries DISTRIBUTED BY (id)").await;
    assert_eq!(session.value("SELECT count(*) FROM books.entries JOIN books.copied USING (id)").await, "18001");
    assert_eq!(session.value("SELECT has_table_privilege('alice', 'books.copied', 'select')").await, "t");

    // The same keys are hashed again by this build, and must go to the segments that already have them.
    session.run("CREATE TABLE scattered AS SELECT * FROM keys DISTRIBUTED RANDOMLY").await;
    session.run("INSERT INTO keys SELECT * FROM scattered").await;
    let homes = "SELECT count(*) FROM (SELECT DISTINCT n, gp_segment_id FROM keys) homes";
    assert_eq!(session.value(homes).await, "50");
}

#[tokio::test]
async fn a_forwarded_session_loses_its_advisory_lock_when_its_standby_hangs() {
    let cluster = unpack(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases/0.1")).await;
    cluster.up().await;
    let status = cluster.await_health().await;
    let standby = status.one(Role::Standby);
    let holder = cluster.connect_at(&standby.host).await;
    let rival = cluster.connect_at(&status.one(Role::Coordinator).host).await;
    holder.run("SELECT pg_advisory_lock(1)").await;
    standby.alone().pause();
    let take = async || (rival.value("SELECT pg_try_advisory_lock(1)").await == "t").then_some(());
    eventually("the lock is free", take).await;
    standby.alone().resume();
    assert!(holder.try_rows("SELECT 1").await.is_err());
}

#[tokio::test]
async fn standbys_forward_their_clients_until_the_version_is_raised() {
    let cluster = start("0.1").await;
    for is_raised in [false, true] {
        let status = cluster.await_health().await;
        let session = cluster.connect_at(&status.one(Role::Standby).host).await;
        session.run("CREATE TEMPORARY TABLE mine AS SELECT 1 AS n").await;
        status.one(Role::Coordinator).alone().kill();
        assert_eq!(session.try_rows("TABLE mine").await.is_ok(), is_raised);

        cluster.await_health().await;
        let observer = cluster.connect().await;
        let left = async || observer.value("SELECT count(*) FROM pg_class WHERE relname = 'mine'").await;
        eventually("only a live session has its table", async || {
            (left().await == u8::from(is_raised).to_string()).then_some(())
        })
        .await;
        cluster.ledgerline(&["raise-version"]).await.unwrap();
    }
}

/// Each worked at 220bd883, and uses a later form once it may.
const WORK_OF_VERSION_2: &[&str] = &[
    "CREATE SCHEMA work; SET search_path = work",
    "SELECT stddev(id), var_pop(amount) FROM books.entries",
    "CREATE TABLE owner (id int PRIMARY KEY, name text CHECK (name <> '') NO INHERIT, ticket serial)",
    "BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO owner VALUES (1, 'ann') ON CONFLICT DO NOTHING; COMMIT",
    "BEGIN; SAVEPOINT s; LOCK owner IN ROW SHARE MODE; LOCK owner IN SHARE UPDATE EXCLUSIVE MODE; ROLLBACK TO s",
    "LOCK owner IN SHARE MODE; LOCK owner IN SHARE ROW EXCLUSIVE MODE; COMMIT",
    "SET lock_timeout = '1min'; SELECT pg_advisory_lock(1); ALTER SEQUENCE owner_ticket_seq INCREMENT 2",
    "INSERT INTO owner VALUES (2, 'bob')",
    "VACUUM owner",
    "CREATE TABLE loaded (n int); COPY loaded FROM 'rows.csv' LOG ERRORS SEGMENT REJECT LIMIT 5",
    "CLUSTER freight.sorted",
    "CREATE VIEW named AS SELECT id, name FROM owner GROUP BY id",
    "CREATE TABLE charge (day int, owner int, price int DEFAULT 1) DISTRIBUTED BY (day) PARTITION BY RANGE (day)",
    "CREATE TABLE march (day int NOT NULL, owner int, price int CONSTRAINT paid CHECK (price > 0)) DISTRIBUTED BY (day)",
    "COMMENT ON CONSTRAINT paid ON march IS 'Paid'; ALTER TABLE charge ATTACH PARTITION march FOR VALUES FROM (0) TO (9)",
    "ALTER TABLE ONLY charge ALTER price SET DEFAULT 2",
    "ALTER TABLE charge ADD FOREIGN KEY (owner) REFERENCES owner ON DELETE SET NULL (owner) NOT VALID",
    "CREATE EXTERNAL TABLE inbox (n int) LOCATION ('a') FORMAT 'CSV' LOG ERRORS INTO freight.inbox_errors SEGMENT REJECT LIMIT 5",
];

/// The session is on a standby, so that what it asks of the leader is encoded too.
#[tokio::test]
async fn what_worked_at_version_2_needs_no_later_form() {
    let cluster = start("220bd883").await;
    let status = cluster.await_health().await;
    assert_eq!(status.version, Some(2));
    let session = cluster.connect_at(&status.one(Role::Standby).host).await;
    let reordered = "CREATE TABLE april (day int, price int, owner int) DISTRIBUTED BY (day);
        ALTER TABLE charge ATTACH PARTITION april FOR VALUES FROM (10) TO (19)";
    for is_raised in [false, true] {
        for sql in WORK_OF_VERSION_2 {
            session.run(sql).await;
        }
        let frame = "OVER (ORDER BY n % 2 GROUPS 1 PRECEDING EXCLUDE GROUP)";
        let first = format!(
            "SELECT max(f) FROM (SELECT first_value(n) {frame} f FROM (TABLE freight.sorted ORDER BY n DESC) s) w"
        );
        assert_eq!(session.value(&first).await, "998");
        // A coordinator of that build would have forgotten it, and would store the columns in the wrong order.
        let comments = session.value("SELECT count(*) FROM pg_description WHERE description = 'Paid'").await;
        assert_eq!(comments, u8::from(is_raised).to_string());
        match is_raised {
            true => session.run(reordered).await,
            false => assert!(session.error(reordered).await.starts_with("55000")),
        }
        session.run("DROP SCHEMA work CASCADE").await;
        cluster.ledgerline(&["raise-version"]).await.unwrap();
    }
    cluster.assert_nothing_panicked();
}

/// A coordinator of that build applies the same log, and must give the same verdicts and hold the same comments.
#[tokio::test]
async fn at_version_2_comments_on_checks_follow_the_log_as_in_220bd883() {
    let cluster = start("220bd883").await;
    cluster.await_health().await;
    let session = cluster.connect().await;
    let other = cluster.connect().await;
    let attach = "ALTER TABLE charge ATTACH PARTITION march FOR VALUES FROM (0) TO (9)";
    let comment = "COMMENT ON CONSTRAINT paid ON march IS 'Paid'";
    session.run("CREATE TABLE charge (day int) DISTRIBUTED BY (day) PARTITION BY RANGE (day)").await;
    session.run("CREATE TABLE march (day int CONSTRAINT paid CHECK (day > 0)) DISTRIBUTED BY (day)").await;

    session.run(&format!("{attach}; ALTER TABLE charge DETACH PARTITION march; {comment}")).await;
    assert_eq!(session.value("SELECT count(*) FROM pg_description WHERE description = 'Paid'").await, "1");

    session.run(&format!("BEGIN; {comment}")).await;
    other.run(attach).await;
    assert!(session.error("COMMIT").await.starts_with("40001"));
}

#[tokio::test]
async fn views_that_220bd883_stored_keep_their_fields_and_keys() {
    let cluster = start("220bd883").await;
    cluster.await_health().await;
    let session = cluster.connect().await;
    // The tables' owner has no right to the views.
    session.run("GRANT USAGE ON SCHEMA freight TO alice; ALTER TABLE freight.rate OWNER TO alice").await;
    session.run("REVOKE ALL ON FUNCTION freight.doubled, freight.usual_rate FROM public").await;
    let views = "SELECT * FROM freight.prices, freight.expanded, freight.usual_price, freight.kept_prices, freight.early_prices";
    let before = session.rows(views).await;
    for is_raised in [false, true] {
        session.run("BEGIN").await;
        for (table, role) in [("rate", "alice"), ("charge", "NONE")] {
            session.run(&format!("SET ROLE {role}")).await;
            for (old, new) in [("price", "spare"), ("kilos", "price"), ("spare", "kilos")] {
                session.run(&format!("ALTER TABLE freight.{table} RENAME {old} TO {new}")).await;
            }
        }
        session.run("REFRESH MATERIALIZED VIEW freight.kept_prices").await;
        assert_eq!(session.rows(views).await, before);
        session.run(if is_raised { "COMMIT" } else { "ROLLBACK" }).await;
        assert_eq!(session.rows(views).await, before);

        for change in ["charge DROP kilos, DROP price", "shipper DROP CONSTRAINT shipper_pkey"] {
            session.run("BEGIN; ALTER TABLE freight.charge DROP CONSTRAINT charge_shipper_fkey").await;
            assert!(session.error(&format!("ALTER TABLE freight.{change}")).await.starts_with("2BP01"), "{change}");
            session.run("ROLLBACK").await;
        }
        cluster.ledgerline(&["raise-version"]).await.unwrap();
    }
}

#[tokio::test]
async fn below_version_3_digits_that_were_lost_to_an_underflow_never_reach_the_result() {
    let cluster = start("220bd883").await;
    cluster.await_health().await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE t AS SELECT g AS id, g * 1.5::numeric AS x FROM generate_series(70, 90) g").await;
    for sql in [
        "SELECT round(exp(-x), 2), exp(-x) FROM t",
        "SELECT exp(-x) + exp(-x - 1) FROM t",
        "SELECT exp(-x) - exp(-x - 1) FROM t",
        "SELECT id FROM t WHERE exp(-x) < 1e-38",
        "SELECT id FROM t WHERE exp(-x)::float8 < '1e-50'",
        "SELECT least(exp(-x), 1) FROM t",
        "SELECT sum(exp(-x)) FROM t",
        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY exp(-x))::text FROM t",
        "SELECT mode() WITHIN GROUP (ORDER BY exp(-x)) FROM t",
        "SELECT avg(exp(-x)) FROM t",
        "SELECT min(exp(-x)) FROM t",
        "SELECT max(exp(-x)) FROM t",
        "SELECT ln(max(exp(-x))) FROM t",
        "SELECT max(exp(-x)) / max(exp(-x - 1)) FROM t",
        "SELECT min(exp(-x))::float8 FROM t",
        "SELECT max(exp(-x)) OVER () FROM t",
        "SELECT max(exp(-x)) FROM t UNION ALL SELECT 1",
        "SELECT max(1e-20 / (x * 1e25)) FROM t",
        "CREATE TABLE most AS SELECT max(exp(-x)) FROM t",
        "SELECT count(DISTINCT exp(-x)) FROM t",
        "SELECT id FROM t ORDER BY exp(-x) LIMIT 1",
        "SELECT id FROM t WHERE exp(-x) > exp(-x - 1)",
        "SELECT round(exp(-x) / sum(exp(-x)) OVER (), 4) FROM t",
        "SELECT round(ln(exp(-x)), 2) FROM t",
        "SELECT round(exp(-x) * 1e35, 16) FROM t",
        "SELECT exp(-x) FROM t UNION ALL SELECT 1",
        "WITH s AS MATERIALIZED (SELECT exp(-x) AS w FROM t) SELECT a.w FROM s a, s b",
        "INSERT INTO t SELECT id, exp(-x) FROM t",
        "SELECT sum(exp(-x) + 0 * random()::numeric) FROM t",
        "SELECT sum(1e-20 / (x * 1e25) * (1 + random())::int) OVER (), x - 1 FROM t",
        "SELECT max(1e-20 / (x * 1e25)), max(x - 1) FROM t",
        "SELECT min(-(1e-20 / ((x - 1) * 1e25))), sum(x) FROM t",
        "WITH s AS MATERIALIZED (SELECT 1e-20 / (x * 1e25) AS w, x FROM t) SELECT max(a.w), max(b.x - 1) FROM s a, s b",
        "SELECT (1e-12 / x * (x / 7)) ^ 2 FROM t",
    ] {
        let error = session.error(sql).await;
        assert!(error.starts_with("22003") && error.contains("underflows"), "{sql}: {error}");
    }

    // What is left when long values cancel has not underflowed.
    let deviation = "(id / 130.0) * (1 / 7.0) * (1 / 3.0) - (id / 130.0) * ((1 / 7.0) * (1 / 3.0))";
    session.run(&format!("CREATE TABLE kept AS SELECT x, {deviation} AS deviation FROM t")).await;
    assert_eq!(session.value("SELECT count(*) > 0 FROM kept WHERE deviation <> 0").await, "t");
    for sql in [
        format!("SELECT max(abs({deviation})), max(abs({deviation}) / x) FROM t"),
        "SELECT max(abs(deviation) * 100), max(x / 3 - 1) FROM kept".to_owned(),
        "SELECT deviation ^ 2, sum(deviation ^ 2) OVER () FROM kept".to_owned(),
        "SELECT round(sum(exp(-x) + 0 * random()::numeric), 4), round(max((x / 7000 * (1 / 7.0)) ^ 12), 4) FROM t"
            .to_owned(),
    ] {
        session.run(&sql).await;
    }
}

#[tokio::test]
async fn numerics_have_38_digits_until_the_version_is_raised_and_keep_their_segments_afterwards() {
    let cluster = start("220bd883").await;
    cluster.await_health().await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE rates (rate numeric PRIMARY KEY)").await;
    session.run("INSERT INTO rates SELECT (i / 7.0) * (i / 3.0) FROM generate_series(1, 100) i").await;
    session.run("CREATE VIEW third AS SELECT 0.33333333333333333333 AS third").await;
    assert_eq!(session.value("SELECT (1.0 / 3) * (1.0 / 3)").await, "0.11111111111111111110888888888888888889");
    assert!(session.error("SELECT third * third FROM third").await.starts_with("22003"));
    assert!(session.error("INSERT INTO rates VALUES (1e-39)").await.starts_with("22003"));

    // A statement that is running rounds its last row as it did its first.
    let ninths = "SELECT (sign(i::numeric) / 3.0) * (1.0 / 3) FROM generate_series(1, 300000) i";
    session.run(&format!("BEGIN; DECLARE ninths CURSOR FOR {ninths}")).await;
    let first = session.value("FETCH 1 FROM ninths").await;
    cluster.ledgerline(&["raise-version"]).await.unwrap();
    session.run("MOVE 299998 FROM ninths").await;
    assert_eq!(session.value("FETCH 1 FROM ninths").await, first);
    session.run("COMMIT").await;

    // A restart brings the news to every process.
    cluster.down().await;
    cluster.up().await;
    cluster.await_health().await;
    let session = cluster.connect().await;
    assert_eq!(session.value("SELECT third * third FROM third").await, "0.1111111111111111111088888888888888888889");
    session.run("INSERT INTO rates SELECT round(rate, 60) FROM rates ON CONFLICT DO NOTHING").await;
    assert_eq!(session.value("SELECT count(*) FROM rates").await, "100");
    session.run("INSERT INTO rates SELECT rate + 1e-60 FROM rates").await;
    assert_eq!(session.value("SELECT count(*) FROM rates a JOIN rates b ON a.rate = round(b.rate, 50)").await, "200");
}

#[tokio::test]
async fn a_row_whose_rounded_cost_passed_a_check_can_be_updated_after_the_raise() {
    let cluster = start("220bd883").await;
    cluster.await_health().await;
    let session = cluster.connect().await;
    let cost = "cost numeric CHECK (cost = (kg / 3) * (kg / 3))";
    session.run(&format!("CREATE TABLE charged (id int PRIMARY KEY, paid bool, kg numeric, {cost})")).await;
    session.run("INSERT INTO charged VALUES (1, false, 1.0, (1.0 / 3) * (1.0 / 3))").await;
    cluster.ledgerline(&["raise-version"]).await.unwrap();
    // A restart brings the news to every process.
    cluster.down().await;
    cluster.up().await;
    cluster.await_health().await;
    let session = cluster.connect().await;
    session.run("UPDATE charged SET paid = true").await;
    session.run("INSERT INTO charged (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET paid = false").await;

    // A change to what the check reads is still checked, and so is a row that has never been.
    assert!(session.error("UPDATE charged SET kg = 2").await.starts_with("23514"));
    assert!(session.error("UPDATE charged SET cost = cost + 1").await.starts_with("23514"));
    session.run("ALTER TABLE charged ADD CHECK (kg / 3 > 1) NOT VALID").await;
    assert!(session.error("UPDATE charged SET paid = true").await.starts_with("23514"));
}
