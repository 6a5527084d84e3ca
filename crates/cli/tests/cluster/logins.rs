//! Only a role's password opens a session as that role, and the session can do only what was granted: on any
//! coordinator's port, and whichever of them leads.

use std::fs;
use std::path::Path;
use std::process::Stdio;

use model::CoordinatorId;
use testbed::{Cluster, Role, Session, eventually};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::LEDGERLINE;

const BOOKS: &str = "
    CREATE USER loader PASSWORD 'heavy lifting' IN ROLE pg_read_server_files;
    CREATE USER ann PASSWORD 'hunter2';
    CREATE TABLE pay AS SELECT 1 AS n;
    CREATE TABLE rates AS SELECT 2 AS n;
    GRANT SELECT, INSERT ON rates TO ann, loader";

/// The DSN of one coordinator alone.
fn dsn(cluster: &Cluster, coordinator: CoordinatorId, user: &str, password: &str) -> String {
    let address = cluster.config().sql_address(coordinator);
    format!("postgresql://{user}:{}@{address}/ledgerline", password.replace(' ', "%20"))
}

async fn log_in(cluster: &Cluster, user: &str, password: &str) -> Result<Session, String> {
    Session::open(&dsn(cluster, CoordinatorId(0), user, password)).await
}

async fn refusal(cluster: &Cluster, user: &str, password: &str) -> String {
    log_in(cluster, user, password).await.err().unwrap_or_else(|| panic!("{user} was let in"))
}

fn wrong_password(user: &str) -> String {
    format!("28P01: password authentication failed for user \"{user}\"")
}

/// With the tables of `BOOKS`, a load folder, and a superuser's session.
async fn cluster_that_asks_for_passwords() -> (Cluster, Session) {
    let cluster = Cluster::reserve(LEDGERLINE, 4, 1).await;
    let folder = cluster.scratch("incoming");
    fs::create_dir(&folder).unwrap();
    fs::write(folder.join("rates.csv"), "3\n").unwrap();
    fs::write(cluster.scratch("outside.csv"), "4\n").unwrap();
    cluster.try_up(&["--authentication", &format!("--load-folder={}", folder.display())]).await.unwrap();
    cluster.await_health().await;
    let password = fs::read_to_string(cluster.dir().join("secrets/password")).unwrap();
    let admin = log_in(&cluster, "ledgerline", password.trim()).await.unwrap();
    admin.run(BOOKS).await;
    (cluster, admin)
}

async fn assert_guarded(cluster: &Cluster, via: CoordinatorId) {
    let open = async |user, password| Session::open(&dsn(cluster, via, user, password)).await;
    let ann = eventually("ann can log in", async || open("ann", "hunter2").await.ok()).await;
    for (user, password) in [("ann", "hunter3"), ("ann", "heavy lifting"), ("nobody", "x"), ("ledgerline", "")] {
        assert_eq!(open(user, password).await.err(), Some(wrong_password(user)));
    }
    assert_eq!(ann.value("SELECT current_user, min(n) FROM rates").await, "ann|2");
    assert_eq!(ann.error("SELECT * FROM pay").await, "42501: permission denied for table pay");
    assert!(ann.error("COPY rates FROM 'rates.csv'").await.starts_with("42501: must be superuser or have"));
    assert!(ann.error("SET SESSION AUTHORIZATION loader").await.starts_with("42501"));

    let loader = open("loader", "heavy lifting").await.unwrap();
    loader.run("COPY rates FROM 'rates.csv'").await;
    for outside in ["../outside.csv", &cluster.scratch("outside.csv").display().to_string()] {
        assert!(loader.error(&format!("COPY rates FROM '{outside}'")).await.starts_with("42501"));
    }
}

fn assert_nowhere_in(folder: &Path, secret: &str) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            assert_nowhere_in(&path, secret);
        } else if let Ok(bytes) = fs::read(&path) {
            assert!(!bytes.windows(secret.len()).any(|there| there == secret.as_bytes()), "in {}", path.display());
        }
    }
}

#[tokio::test]
async fn a_wrong_password_a_missing_grant_and_a_path_outside_are_turned_away_by_standbys_and_after_failover() {
    let (cluster, admin) = cluster_that_asks_for_passwords().await;
    for via in cluster.config().coordinator_ids() {
        assert_guarded(&cluster, via).await;
    }
    assert!(!admin.error("ALTER ROLE ann PASSWORD hunter4").await.contains("hunter"));
    admin.run("BEGIN; GRANT SELECT ON pay TO ann; ALTER ROLE ann PASSWORD 'hunter3'").await;

    let status = cluster.status().await;
    let lost = &status.one(Role::Coordinator).host;
    status.on_host(lost).kill();
    cluster.await_status("writes are taken", |now| now.takes_writes && now.term > status.term).await;
    let survivors = cluster.config().coordinator_ids().filter(|id| format!("h{id}") != *lost);
    for via in survivors {
        assert_guarded(&cluster, via).await;
    }
    cluster.down().await;
    assert_nowhere_in(&cluster.dir(), "hunter");
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn on_loopback_the_dsn_is_enough_but_a_role_that_has_a_password_must_give_it() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let admin = Session::open(&cluster.status().await.dsn).await.unwrap();
    admin.run("CREATE USER ann PASSWORD 'hunter2'; CREATE USER bob; CREATE ROLE staff").await;
    assert_eq!(refusal(&cluster, "ann", "").await, wrong_password("ann"));
    assert_eq!(refusal(&cluster, "nobody", "").await, wrong_password("nobody"));
    assert!(refusal(&cluster, "staff", "").await.starts_with("28000"));
    log_in(&cluster, "ann", "hunter2").await.unwrap();
    log_in(&cluster, "bob", "").await.unwrap();
}

#[tokio::test]
async fn a_roles_attributes_and_settings_apply_as_it_logs_in() {
    let (cluster, admin) = cluster_that_asks_for_passwords().await;
    admin.run("ALTER ROLE ann CONNECTION LIMIT 1; ALTER ROLE ann SET statement_timeout = '60s'").await;
    let ann = log_in(&cluster, "ann", "hunter2").await.unwrap();
    assert_eq!(ann.value("SHOW statement_timeout").await, "1min");
    assert_eq!(refusal(&cluster, "ann", "hunter2").await, "53300: too many connections for role \"ann\"");

    let spilling =
        dsn(&cluster, CoordinatorId(0), "loader", "heavy lifting") + "?options=-cLedgerline.force_spill%3Don";
    assert!(Session::open(&spilling).await.is_err_and(|why| why.starts_with("42501")));
    for (change, outcome) in [
        ("REVOKE CONNECT ON DATABASE ledgerline FROM PUBLIC", "42501"),
        ("ALTER ROLE loader NOLOGIN", "28000"),
        ("ALTER ROLE loader VALID UNTIL '2000-01-01'", "28P01"),
        ("ALTER ROLE loader LOGIN PASSWORD NULL VALID UNTIL 'infinity'", "28P01"),
    ] {
        admin.run(change).await;
        assert!(refusal(&cluster, "loader", "heavy lifting").await.starts_with(outcome), "{change}");
        assert_eq!(refusal(&cluster, "loader", "wrong").await, wrong_password("loader"));
    }
}

#[tokio::test]
async fn psql_changes_a_password_without_sending_it() {
    let (cluster, _admin) = cluster_that_asks_for_passwords().await;
    // Without a terminal, psql reads its prompts' answers from its input. U+00AD is dropped when it is normalised.
    let mut psql = tokio::process::Command::new("setsid");
    psql.args(["--wait", "psql", "-X", &dsn(&cluster, CoordinatorId(1), "ann", "hunter2"), "-c", r"\password"]);
    let mut psql = psql.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().expect("psql");
    psql.stdin.take().unwrap().write_all("ne\u{ad}wer\nne\u{ad}wer\n".as_bytes()).await.unwrap();
    let output = psql.wait_with_output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(refusal(&cluster, "ann", "hunter2").await, wrong_password("ann"));

    let ann = log_in(&cluster, "ann", "newer").await.unwrap();
    ann.run("ALTER ROLE ann PASSWORD 'ne\u{ad}west'").await;
    log_in(&cluster, "ann", "newest").await.unwrap();
}

/// The salt and count of iterations with which a name is challenged.
async fn challenge(cluster: &Cluster, via: CoordinatorId, user: &str) -> String {
    let mut socket = TcpStream::connect(cluster.config().sql_address(via).to_string()).await.unwrap();
    let mut exchange = async |kind: &[u8], body: &[u8]| {
        socket.write_all(&[kind, &(4 + body.len() as u32).to_be_bytes(), body].concat()).await.unwrap();
        assert_eq!(socket.read_u8().await.unwrap(), b'R');
        let mut reply = vec![0; socket.read_u32().await.unwrap() as usize - 4];
        socket.read_exact(&mut reply).await.unwrap();
        String::from_utf8(reply).unwrap()
    };
    assert!(exchange(b"", format!("\0\x03\0\0user\0{user}\0\0").as_bytes()).await.contains("SCRAM-SHA-256"));
    let first = exchange(b"p", b"SCRAM-SHA-256\0\0\0\0\x0bn,,n=,r=abc").await;
    first.split_once(",s=").unwrap().1.to_owned()
}

#[tokio::test]
async fn a_name_that_is_no_roles_is_challenged_like_one_that_is() {
    let (cluster, _admin) = cluster_that_asks_for_passwords().await;
    let [here, there] = [CoordinatorId(0), CoordinatorId(1)];
    let (real, decoy) = (challenge(&cluster, here, "ann").await, challenge(&cluster, here, "nobody").await);
    assert_eq!((decoy.len(), decoy.split_once(',').unwrap().1), (real.len(), real.split_once(',').unwrap().1));
    assert_eq!(challenge(&cluster, there, "nobody").await, decoy);
    assert_ne!(challenge(&cluster, here, "nobody else").await, decoy);
}

#[tokio::test]
async fn a_revoke_reaches_an_open_transaction_and_a_prepared_statement() {
    let (cluster, admin) = cluster_that_asks_for_passwords().await;
    let ann = log_in(&cluster, "ann", "hunter2").await.unwrap();
    let prepared = ann.prepare("SELECT n FROM rates").await.unwrap();
    ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO rates VALUES (5)").await;
    ann.query(&prepared, &[]).await.unwrap();

    admin.run("REVOKE SELECT ON rates FROM ann").await;
    assert_eq!(testbed::sqlstate(&ann.query(&prepared, &[]).await.unwrap_err()), Some("42501"));
}

#[tokio::test]
async fn two_transactions_cannot_between_them_leave_a_grant_to_nobody_or_a_cycle_of_roles() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let (first, second) = (cluster.connect().await, cluster.connect().await);
    first.run("CREATE ROLE a; CREATE ROLE b; CREATE ROLE c; CREATE ROLE d; CREATE TABLE t (n int)").await;
    for (slow, quick, outcome) in [
        ("GRANT a TO b", "GRANT b TO a", "0LP01"),
        ("GRANT SELECT ON t TO c", "DROP ROLE c", "40001"),
        ("DROP ROLE d", "GRANT SELECT ON t TO d", "2BP01"),
        ("GRANT INSERT ON t TO d", "REVOKE SELECT ON t FROM d", "40001"),
        ("ALTER ROLE a PASSWORD 'x'", "ALTER ROLE a LOGIN", "40001"),
    ] {
        first.run(&format!("BEGIN; {slow}")).await;
        second.run(quick).await;
        assert!(first.error("COMMIT").await.starts_with(outcome), "{slow}");
    }
}

#[tokio::test]
async fn a_temporary_table_is_closed_to_every_other_session() {
    let (cluster, admin) = cluster_that_asks_for_passwords().await;
    let ann = log_in(&cluster, "ann", "hunter2").await.unwrap();
    ann.run("CREATE TEMP TABLE notes AS SELECT 1 AS n; GRANT ALL ON notes TO PUBLIC").await;
    let schema = format!("pg_temp_{}", ann.value("SELECT pg_backend_pid()").await);

    let ann_again = log_in(&cluster, "ann", "hunter2").await.unwrap();
    for sql in ["SELECT * FROM {}.notes", "DROP TABLE {}.notes", "CREATE TABLE {}.t (n int)", "DROP SCHEMA {} CASCADE"]
    {
        assert!(ann_again.error(&sql.replace("{}", &schema)).await.starts_with("42501"), "{sql}");
    }
    assert!(ann_again.error(&format!("SET search_path = {schema}; TABLE notes")).await.starts_with("42P01"));
    assert!(admin.error(&format!("SELECT * FROM {schema}.notes")).await.starts_with("0A000"));
}

#[tokio::test]
async fn a_role_without_grants_can_fill_neither_the_catalog_nor_the_coordinators_memory() {
    let (cluster, admin) = cluster_that_asks_for_passwords().await;
    let (status, ann) = (cluster.status().await, log_in(&cluster, "ann", "hunter2").await.unwrap());
    let first_refusal = async |text_bytes: usize| {
        for n in 0..300 {
            let create = format!("CREATE TEMP VIEW v{text_bytes}_{n} AS SELECT '{}'", "x".repeat(text_bytes));
            if let Err(error) = ann.try_rows(&create).await {
                return testbed::sqlstate(&error).map(str::to_owned);
            }
        }
        None
    };
    assert_eq!(first_refusal(1 << 20).await.as_deref(), Some("54000"));
    admin.run(&format!("CREATE VIEW wide AS SELECT '{}'", "x".repeat(2 << 20))).await;

    ann.run("BEGIN").await;
    assert_eq!(first_refusal(4 << 20).await.as_deref(), Some("53200"));
    ann.run("ROLLBACK").await;
    status.assert_within_memory_caps();
}

#[tokio::test]
async fn a_report_in_progress_keeps_its_grant_on_a_table_that_has_been_rebuilt() {
    let (cluster, admin) = cluster_that_asks_for_passwords().await;
    let ann = log_in(&cluster, "ann", "hunter2").await.unwrap();
    ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
    admin.run("DROP TABLE rates; CREATE TABLE rates AS SELECT 9 AS n").await;
    assert_eq!(ann.value("SELECT n FROM rates").await, "2");
    assert!(ann.error("COMMIT; SELECT n FROM rates").await.starts_with("42501"));
}

#[tokio::test]
async fn an_unknown_database_is_refused_after_authentication() {
    let (cluster, _admin) = cluster_that_asks_for_passwords().await;
    let address = cluster.config().sql_address(CoordinatorId(1));
    let refusal = async |password: &str, path: &str| {
        let dsn = format!("postgresql://ann:{password}@{address}{path}");
        let error = tokio_postgres::connect(&dsn, tokio_postgres::NoTls).await.err()?;
        Some(testbed::sqlstate(&error).unwrap().to_owned())
    };
    assert_eq!(refusal("hunter2", "/ledgerline").await, None);
    for path in ["/scratch", "/postgres", "/template0", "/Ledgerline", ""] {
        assert_eq!(refusal("hunter2", path).await.unwrap(), "3D000", "{path}");
        assert_eq!(refusal("wrong", path).await.unwrap(), "28P01", "{path}");
    }
}
