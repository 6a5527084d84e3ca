//! What the tests of the archive share.

use std::fs;
use std::path::{Path, PathBuf};

use nix::sys::stat::Mode;
use serde_json::Value;
use testbed::{Cluster, ObjectServer, Session, eventually};

use crate::LEDGERLINE;

/// Enough rows that each segment has a data file.
pub const EVENTS: &str = "CREATE TABLE events AS SELECT id, md5(id::text) AS memo, 0 AS amount
    FROM generate_series(1, 40000) id DISTRIBUTED BY (id)";
pub const EVENTS_DIGEST: &str = "SELECT count(*), sum(id), sum(amount), max(memo) FROM events";

/// Starts a cluster with one segment on each host.
pub async fn start(hosts: u16, server: Option<&ObjectServer>, flags: &[&str]) -> Cluster {
    let mut cluster = Cluster::reserve(LEDGERLINE, hosts, 1).await;
    cluster.environment = server.map(ObjectServer::environment).unwrap_or_default();
    cluster.try_up(flags).await.unwrap();
    cluster
}

/// Starts a cluster that archives to a folder, and returns that too.
pub async fn start_with_folder(hosts: u16) -> (Cluster, String) {
    let cluster = Cluster::reserve(LEDGERLINE, hosts, 1).await;
    let folder = cluster.scratch("archive").display().to_string();
    cluster.try_up(&["--archive", &folder]).await.unwrap();
    (cluster, folder)
}

pub fn now() -> String {
    jiff::Timestamp::now().to_string()
}

pub async fn succeeds(cluster: &Cluster, arguments: &[&str]) -> String {
    cluster.ledgerline(arguments).await.unwrap_or_else(|complaint| panic!("{arguments:?} failed: {complaint}"))
}

pub async fn fails_with(cluster: &Cluster, arguments: &[&str], wanted: &str) {
    let complaint = cluster.ledgerline(arguments).await.unwrap_err();
    assert!(complaint.contains(wanted), "{arguments:?} should say {wanted}, but said {complaint}");
}

/// Runs `archive show` or `archive verify`, with any flags that follow the verb. Returns its output, or else its complaint.
pub async fn inspect(cluster: &Cluster, verb: &str, location: &str) -> Result<String, String> {
    let mut command = tokio::process::Command::new(LEDGERLINE);
    command.arg("archive").args(verb.split(' ')).args(["--from", location]).envs(cluster.environment.clone());
    let output = command.output().await.unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

pub async fn status_json(cluster: &Cluster) -> Value {
    serde_json::from_str(&succeeds(cluster, &["status", "--json"]).await).unwrap()
}

/// Waits for the archive to catch up by itself, which it must within a minute.
pub async fn await_archive(cluster: &Cluster) -> Value {
    let has_caught_up = |archive: &Value| archive["commits_behind"] == 0 && archive["lag_seconds"] == 0.0;
    eventually("the archive catches up", async || {
        Some(status_json(cluster).await["archive"].take()).filter(has_caught_up)
    })
    .await
}

/// Every file beneath a folder, in order.
pub fn files_in(folder: impl AsRef<Path>) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> = paths.flat_map(|path| if path.is_dir() { files_in(path) } else { vec![path] }).collect();
    files.sort();
    files
}

/// A file in whose place there is a pipe, so that opening it hangs as on a server that has died.
pub struct HungFile {
    path: PathBuf,
    original: PathBuf,
}

impl HungFile {
    pub fn new(cluster: &Cluster, path: impl Into<PathBuf>) -> HungFile {
        let hung = HungFile { path: path.into(), original: cluster.scratch("original") };
        let pipe = cluster.scratch("pipe");
        nix::unistd::mkfifo(&pipe, Mode::S_IRWXU).unwrap();
        fs::hard_link(&hung.path, &hung.original).unwrap();
        fs::rename(pipe, &hung.path).unwrap();
        hung
    }

    pub fn release(self) {
        // Opening the other end wakes the readers.
        let _other_end = fs::File::options().read(true).write(true).open(&self.path).unwrap();
        fs::rename(self.original, self.path).unwrap();
    }
}

/// Makes a second database, with a table of which the role `clerk` sees three rows.
pub async fn make_governed_database(cluster: &Cluster) {
    cluster.connect().await.run("CREATE DATABASE sales").await;
    let definitions = "
        CREATE TABLE deals AS SELECT generate_series(1, 10) AS n;
        CREATE TABLE allowed AS SELECT generate_series(1, 3) AS n;
        CREATE TEMP TABLE scratch (n int);
        GRANT SELECT (n) ON deals, allowed TO clerk;
        ALTER TABLE deals ENABLE ROW LEVEL SECURITY;
        CREATE POLICY few ON deals USING (n IN (SELECT n FROM allowed))";
    connect_to_sales(cluster).await.run(definitions).await;
}

pub async fn assert_has_governed_database(cluster: &Cluster) {
    let counts = "SELECT count(n) FROM deals; SET ROLE clerk; SELECT count(n) FROM deals";
    assert_eq!(connect_to_sales(cluster).await.rows(counts).await, ["10", "3"]);
}

async fn connect_to_sales(cluster: &Cluster) -> Session {
    let dsn = cluster.dsn().replace("/ledgerline?", "/sales?");
    eventually("the database takes a session", async || Session::open(&dsn).await.ok()).await
}
