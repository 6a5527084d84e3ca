//! Every release's data folder, in `tests/releases`, must open with this build. `scripts/make-release-folder` makes one.
//! So must the archive of each release that could write one, which `scripts/make-release-archive` makes.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use model::config::ClusterConfig;
use model::version::{FormatVersion, LAST_RELEASED, supported};
use testbed::{Cluster, Role, Session, eventually};

use crate::LEDGERLINE;

#[tokio::test]
async fn the_data_folder_of_every_release_opens_with_its_contents_and_takes_writes() {
    let releases = releases_with("cluster.tar.xz");
    assert!(releases.len() >= usize::from(LAST_RELEASED.0));
    for release in releases {
        let cluster = start(&release).await;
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

#[tokio::test]
async fn the_archive_of_every_release_is_restored_with_its_contents_and_takes_writes() {
    let releases = releases_with("archived/archive.tar.xz");
    assert_eq!(releases.len(), (FormatVersion::V4.0..=LAST_RELEASED.0).len());
    for release in releases {
        let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
        cluster.up().await;
        let archive = cluster.scratch("archive");
        extract(&folder_of(&release).join("archived/archive.tar.xz"), &archive);
        let archive = archive.to_str().unwrap();
        let verified = Command::new(LEDGERLINE).args(["archive", "verify", "--from", archive]).output().unwrap();
        assert!(verified.status.success(), "{release}: {verified:?}");
        cluster.ledgerline(&["restore", "--from", archive]).await.unwrap();
        let session = cluster.connect().await;
        check_contents(&session, &format!("{release}/archived")).await;

        cluster.ledgerline(&["restore", "--from", archive, "--table", "books.entries", "--as", "again"]).await.unwrap();
        let differences =
            "(TABLE again EXCEPT ALL TABLE books.entries) UNION ALL (TABLE books.entries EXCEPT ALL TABLE again)";
        assert_eq!(session.rows(differences).await, [""; 0]);
        check_writes(&session).await;
        cluster.assert_nothing_panicked();
    }
}

fn releases_with(file: &str) -> Vec<String> {
    let names = fs::read_dir(folder_of("")).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    names.filter(|name| folder_of(name).join(file).exists()).collect()
}

fn extract(packed: &Path, folder: &Path) {
    fs::create_dir_all(folder).unwrap();
    assert!(Command::new("tar").arg("-xJf").arg(packed).arg("-C").arg(folder).status().unwrap().success());
}

fn folder_of(release: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases").join(release)
}

/// Migrates the folder only if this build asks for that. Returns once the cluster is healthy.
pub async fn start(release: &str) -> Cluster {
    let cluster = unpack(release).await;
    let files = cluster.scratch("load");
    fs::create_dir_all(&files).unwrap();
    fs::write(files.join("rows.csv"), "1\nx\n").unwrap();
    edit_config(&cluster, |config| config.load_folder = Some(files));
    if let Err(refusal) = cluster.try_up(&[]).await {
        assert!(refusal.contains("ledgerline raise-version"), "{release}: {refusal}");
        cluster.ledgerline(&["raise-version"]).await.unwrap();
        cluster.up().await;
    }
    cluster.await_health().await;
    cluster
}

/// The folder gets this test's ports, as an operator would give them. It has no secrets, so `up` makes new ones.
pub async fn unpack(release: &str) -> Cluster {
    let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    extract(&folder_of(release).join("cluster.tar.xz"), &cluster.dir());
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
pub async fn check_contents(session: &Session, release: &str) {
    let answers = fs::read_to_string(folder_of(release).join("answers.txt")).unwrap();
    // Below version 4 every foreign key was a hint, and did not say so.
    let had_only_hints = ["0.1", "220bd883", "0.2"].iter().any(|old| release.contains(old));
    for paragraph in answers.trim_end().split("\n\n") {
        let lines: Vec<_> = paragraph.lines().collect();
        let mut rows = session.rows(lines[0]).await;
        for key in rows.iter_mut().filter(|row| had_only_hints && row.contains("FOREIGN KEY")) {
            assert!(key.contains(" NOT ENFORCED"), "{release}: {key}");
            *key = key.replace(" NOT ENFORCED", "");
        }
        assert_eq!(rows, lines[1..], "{release}: {}", lines[0]);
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

/// Each worked in release 0.5. A statement that uses a later form once it may belongs here.
const WORK_OF_VERSION_6: &[&str] = &[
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
    "CREATE TABLE april (day int, price int, owner int) DISTRIBUTED BY (day)",
    "ALTER TABLE charge ATTACH PARTITION april FOR VALUES FROM (10) TO (19)",
    "ALTER TABLE ONLY charge ALTER price SET DEFAULT 2",
    "ALTER TABLE charge ADD FOREIGN KEY (owner) REFERENCES owner ON DELETE SET NULL (owner) NOT VALID",
    "CREATE EXTERNAL TABLE inbox (n int) LOCATION ('a') FORMAT 'CSV' LOG ERRORS INTO freight.inbox_errors SEGMENT REJECT LIMIT 5",
    "CREATE FUNCTION work.or_first(m int) RETURNS int LANGUAGE plpgsql STABLE AS
        'BEGIN IF m IS NULL THEN RETURN (SELECT min(n) FROM freight.sorted); END IF; RETURN m; END'",
    "SELECT sum(work.or_first(n::int)) FROM freight.sorted",
    "CREATE DOMAIN grams AS int",
    "CREATE TYPE stage AS ENUM ('packed')",
    "CREATE TYPE pair AS (a int, b int)",
    "CREATE TABLE doubled (a int, b int GENERATED ALWAYS AS (2 * a) STORED)",
    "CREATE INDEX ON owner (name) WHERE id > 0",
    "ALTER SCHEMA work RENAME TO idle; ALTER SCHEMA idle RENAME TO work",
];

/// The session is on a standby, so that what it asks of the leader is encoded too.
#[tokio::test]
async fn what_worked_at_version_6_needs_no_later_form() {
    let cluster = start("0.5").await;
    let status = cluster.await_health().await;
    let session = cluster.connect_at(&status.one(Role::Standby).host).await;
    for version in [6, supported().newest.0] {
        assert_eq!(cluster.status().await.version, Some(version));
        check_contents(&cluster.connect().await, "0.5").await;
        let overview = cluster.status().await.console_overview().await;
        assert_eq!(overview["hosts"], serde_json::json!(["h0", "h1", "h2"]));
        for sql in WORK_OF_VERSION_6 {
            session.run(sql).await;
        }
        let frame = "OVER (ORDER BY n % 2 GROUPS 1 PRECEDING EXCLUDE GROUP)";
        let first = format!(
            "SELECT max(f) FROM (SELECT first_value(n) {frame} f FROM (TABLE freight.sorted ORDER BY n DESC) s) w"
        );
        assert_eq!(session.value(&first).await, "998");
        assert_eq!(session.value("SELECT count(*) FROM pg_description WHERE description = 'Paid'").await, "1");
        let far =
            "CREATE EXTERNAL TABLE work.far (n int) LOCATION ('t/metadata/1.metadata.json', 'other') FORMAT 'iceberg'";
        if version == 6 {
            assert!(session.error(far).await.starts_with("55000"), "a form of version 7 waits for the raise");
        }
        session.run("DROP SCHEMA work CASCADE").await;
        cluster.ledgerline(&["raise-version"]).await.unwrap();
    }
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn the_types_keys_and_file_logs_of_release_0_5_still_govern_writes() {
    let cluster = start("0.5").await;
    let session = cluster.connect().await;
    for (sql, code) in [
        ("INSERT INTO yard.crate (weight) VALUES (0)", "23514"),
        ("INSERT INTO yard.crate (label, stage) VALUES ('crate 1', 'packed')", "23505"),
        ("INSERT INTO yard.town (name) VALUES ('Åre')", "23505"),
        ("TRUNCATE yard.landed_files", "2BP01"),
    ] {
        assert!(session.error(sql).await.starts_with(code), "{sql}");
    }
    let delivered = "INSERT INTO yard.crate (label, stage) VALUES ('crate 1', 'delivered') RETURNING kilos = 0.5";
    assert_eq!(session.value(delivered).await, "t");

    // Labels are hashed again by this build, and must go to the segments that already have them.
    session.run("INSERT INTO yard.crate (stage) SELECT unnest(enum_range(NULL::yard.stage))").await;
    assert_eq!(session.value("SELECT count(DISTINCT (stage, gp_segment_id)) FROM yard.crate").await, "3");
    session.run("TRUNCATE yard.landed").await;
    assert_eq!(session.value("SELECT count(*) FROM yard.landed_files").await, "0");
}

#[tokio::test]
async fn the_large_files_of_version_3_are_rewritten_once_the_version_is_raised() {
    let cluster = start("crashed/0.2").await;
    let session = cluster.connect().await;
    let bytes = async |table: &str| -> f64 {
        session.value(&format!("SELECT bytes FROM gp_table_size WHERE relname = '{table}'")).await.parse().unwrap()
    };
    let old_bytes: f64 = session.value("TABLE scan_size").await.parse().unwrap();
    assert!(old_bytes > 4e6, "each of three segments has a file that counts as old");

    let rows = "SELECT n, n * 742938285 % 2147483647, CASE WHEN n % 2 = 0 THEN n * n % 2147483647 ELSE 1 END";
    session.run("CREATE TABLE twin (id bigint, parcel bigint, shipper int) DISTRIBUTED BY (id)").await;
    session.run(&format!("INSERT INTO twin {rows} FROM generate_series(1::bigint, 600000) n")).await;
    let saving = old_bytes - bytes("twin").await;
    assert!(saving > old_bytes / 10.0, "{saving} of {old_bytes} bytes");
    let is_rewritten = async || (old_bytes - bytes("scan").await > 0.8 * saving).then_some(());
    eventually("the files of every segment are rewritten", is_rewritten).await;
    check_contents(&session, "crashed/0.2").await;
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn views_that_220bd883_stored_keep_their_fields_and_keys() {
    let cluster = start("220bd883").await;
    let session = cluster.connect().await;
    // The tables' owner has no right to the views.
    session.run("GRANT USAGE ON SCHEMA freight TO alice; ALTER TABLE freight.rate OWNER TO alice").await;
    session.run("REVOKE ALL ON FUNCTION freight.doubled, freight.usual_rate FROM public").await;
    let views = "SELECT * FROM freight.prices, freight.expanded, freight.usual_price, freight.kept_prices, freight.early_prices";
    let before = session.rows(views).await;
    for ending in ["ROLLBACK", "COMMIT"] {
        session.run("BEGIN").await;
        for (table, role) in [("rate", "alice"), ("charge", "NONE")] {
            session.run(&format!("SET ROLE {role}")).await;
            for (old, new) in [("price", "spare"), ("kilos", "price"), ("spare", "kilos")] {
                session.run(&format!("ALTER TABLE freight.{table} RENAME {old} TO {new}")).await;
            }
        }
        session.run("REFRESH MATERIALIZED VIEW freight.kept_prices").await;
        assert_eq!(session.rows(views).await, before);
        session.run(ending).await;
        assert_eq!(session.rows(views).await, before);

        for change in ["charge DROP kilos, DROP price", "shipper DROP CONSTRAINT shipper_pkey"] {
            session.run("BEGIN; ALTER TABLE freight.charge DROP CONSTRAINT charge_shipper_fkey").await;
            assert!(session.error(&format!("ALTER TABLE freight.{change}")).await.starts_with("2BP01"), "{change}");
            session.run("ROLLBACK").await;
        }
    }
}

#[tokio::test]
async fn numerics_that_version_2_stored_keep_their_segments_beside_longer_ones() {
    let cluster = start("crashed/220bd883").await;
    let session = cluster.connect().await;
    assert_eq!(session.value("SELECT third * third FROM third").await, "0.1111111111111111111088888888888888888889");
    session.run("INSERT INTO rates SELECT round(rate, 60) FROM rates ON CONFLICT DO NOTHING").await;
    assert_eq!(session.value("SELECT count(*) FROM rates").await, "100");
    session.run("INSERT INTO rates SELECT rate + 1e-60 FROM rates").await;
    assert_eq!(session.value("SELECT count(*) FROM rates a JOIN rates b ON a.rate = round(b.rate, 50)").await, "200");
}

#[tokio::test]
async fn a_row_whose_rounded_cost_passed_a_check_can_be_updated_after_the_raise() {
    let cluster = start("crashed/220bd883").await;
    let session = cluster.connect().await;
    session.run("UPDATE charged SET paid = true").await;
    session.run("INSERT INTO charged (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET paid = false").await;

    // A change to what the check reads is still checked, and so is a row that has never been.
    assert!(session.error("UPDATE charged SET kg = 2").await.starts_with("23514"));
    assert!(session.error("UPDATE charged SET cost = cost + 1").await.starts_with("23514"));
    session.run("ALTER TABLE charged ADD CHECK (kg / 3 > 1) NOT VALID").await;
    assert!(session.error("UPDATE charged SET paid = true").await.starts_with("23514"));
}

/// These are the two remedies that docs/upgrading.md gives.
#[tokio::test]
async fn costs_that_were_stored_with_38_digits_match_fresh_ones_when_rounded_or_computed_again() {
    let cluster = start("crashed/0.1").await;
    let session = cluster.connect().await;
    let equal = "SELECT count(*) FROM billed b JOIN costed c USING (i) WHERE";
    assert_eq!(session.value(&format!("{equal} round(b.cost, 30) = round(c.cost, 30)")).await, "1000");
    assert_ne!(session.value(&format!("{equal} b.cost = c.cost")).await, "1000");
    session.run("UPDATE billed b SET cost = c.cost FROM costed c WHERE c.i = b.i").await;
    assert_eq!(session.value(&format!("{equal} b.cost = c.cost")).await, "1000");
}

#[tokio::test]
async fn a_standby_of_a_cluster_from_release_0_1_keeps_its_sessions_through_a_failover() {
    let cluster = start("0.1").await;
    let status = cluster.await_health().await;
    let session = cluster.connect_at(&status.one(Role::Standby).host).await;
    session.run("CREATE TEMPORARY TABLE mine AS SELECT 1 AS n").await;
    status.one(Role::Coordinator).alone().kill();
    assert_eq!(session.value("TABLE mine").await, "1");
    cluster.await_health().await;
    assert_eq!(cluster.connect().await.value("SELECT count(*) FROM pg_class WHERE relname = 'mine'").await, "1");
}
