//! A cluster in a temporary folder.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use model::config::ClusterConfig;
use model::{ClusterId, CoordinatorId};

use crate::ports::Ports;
use crate::{Session, Status};

/// The promise for recovery from a fault. Nothing that a test waits for should take longer.
const TIMEOUT: Duration = Duration::from_secs(60);
const LOG_LINES_SHOWN: usize = 12;

/// Waits for its input to close, which it does however the test ends, and then cleans up.
const JANITOR: &str = r#"read _; for dir in "$1"/*; do "$0" down --dir "$dir"; done; rm -rf "$1""#;

pub struct Cluster {
    /// Variables for every command, and so for the processes that `up` starts.
    pub environment: Vec<(&'static str, String)>,
    /// How many hosts `up` is to play. There are ports for as many as were reserved.
    pub hosts: u16,
    program: PathBuf,
    scratch: PathBuf,
    /// What `up` makes, but for the cluster's id.
    config: ClusterConfig,
    janitor: Child,
    _ports: Ports,
}

impl Cluster {
    /// `program` is `env!("CARGO_BIN_EXE_ledgerline")`. Returns once the cluster is healthy.
    pub async fn start(program: &str, hosts: u16, segments_per_host: u16) -> Cluster {
        let cluster = Cluster::reserve(program, hosts, segments_per_host).await;
        cluster.up().await;
        cluster.await_health().await;
        cluster
    }

    /// Only sets aside ports and a folder.
    pub async fn reserve(program: &str, hosts: u16, segments_per_host: u16) -> Cluster {
        let config =
            |port| ClusterConfig::loopback(ClusterId(1), hosts, segments_per_host, port).expect("a valid shape");
        let ports = loop {
            match Ports::try_reserve(hosts * config(1).ports_per_host()) {
                Some(ports) => break ports,
                None => tokio::time::sleep(Duration::from_millis(200)).await,
            }
        };
        let scratch = tempfile::Builder::new().prefix("ledgerline-test-").tempdir().expect("a temporary folder").keep();
        let mut janitor = Command::new("sh");
        janitor.args(["-c", JANITOR, program]).arg(&scratch).process_group(0);
        let janitor = janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().expect("sh");
        Cluster {
            environment: Vec::new(),
            hosts,
            program: program.into(),
            scratch,
            config: config(ports.first),
            janitor,
            _ports: ports,
        }
    }

    pub fn config(&self) -> &ClusterConfig {
        &self.config
    }

    pub fn dir(&self) -> PathBuf {
        self.scratch("cluster")
    }

    /// A path for the test's own use. Any host or cluster that is started there is stopped with this one.
    pub fn scratch(&self, name: &str) -> PathBuf {
        self.scratch.join(name)
    }

    pub fn dsn(&self) -> String {
        self.config.dsn()
    }

    /// The first coordinator's SQL port.
    pub fn port(&self) -> u16 {
        self.config.hosts[0].port
    }

    /// The same, with this coordinator's address first.
    pub fn dsn_via(&self, first: CoordinatorId) -> String {
        let mut addresses: Vec<_> = self.config.coordinator_ids().map(|id| self.config.sql_address(id)).collect();
        addresses.rotate_left(first.0.into());
        format!("postgresql://ledgerline@{}/ledgerline", addresses.join(","))
    }

    /// The program with these arguments, and `--dir`.
    pub fn command(&self, dir: &Path, arguments: &[&str]) -> tokio::process::Command {
        let mut command = tokio::process::Command::new(&self.program);
        command.args(arguments).arg("--dir").arg(dir).envs(self.environment.clone()).kill_on_drop(true);
        command
    }

    /// Runs the program on this cluster's folder. Returns its output, or else its complaint.
    pub async fn ledgerline(&self, arguments: &[&str]) -> Result<String, String> {
        self.ledgerline_in(&self.dir(), arguments).await
    }

    pub async fn ledgerline_in(&self, dir: &Path, arguments: &[&str]) -> Result<String, String> {
        let Output { status, stdout, stderr } = self.command(dir, arguments).output().await.expect("the program");
        let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
        if status.success() { Ok(text(&stdout)) } else { Err(text(&stderr)) }
    }

    /// `up --detach` with this cluster's shape, and any further flags.
    pub async fn try_up(&self, flags: &[&str]) -> Result<String, String> {
        let hosts = format!("--hosts={}", self.hosts);
        let segments = format!("--segments-per-host={}", self.config.segments_per_host);
        let port = format!("--port={}", self.config.hosts[0].port);
        self.ledgerline(&[&["up", "--detach", &hosts, &segments, &port], flags].concat()).await
    }

    pub async fn up(&self) {
        self.try_up(&[]).await.unwrap_or_else(|complaint| panic!("up failed: {complaint}"));
    }

    pub async fn down(&self) {
        self.ledgerline(&["down"]).await.unwrap_or_else(|complaint| panic!("down failed: {complaint}"));
    }

    pub async fn status(&self) -> Status {
        let json = self.ledgerline(&["status", "--json"]).await.unwrap_or_else(|why| panic!("status failed: {why}"));
        serde_json::from_str(&json).expect("the status report of the contract")
    }

    pub async fn await_status(&self, what: &str, condition: impl Fn(&Status) -> bool) -> Status {
        eventually(what, async || Some(self.status().await).filter(&condition)).await
    }

    pub async fn await_health(&self) -> Status {
        self.await_status("the cluster is healthy", |status| status.healthy).await
    }

    /// Keeps trying through a failover.
    pub async fn connect(&self) -> Session {
        let dsn = self.dsn();
        eventually("a coordinator accepts a client", async || Session::open(&dsn).await.ok()).await
    }

    /// Connects to the coordinator on this host, and to no other.
    pub async fn connect_at(&self, host: &str) -> Session {
        let dsn = self.dsn_at(host, "ledgerline");
        eventually("the coordinator accepts a client", async || Session::open(&dsn).await.ok()).await
    }

    pub fn dsn_at(&self, host: &str, user: &str) -> String {
        let host = self.config.hosts.iter().find(|it| it.name == host).expect("a host of the cluster");
        format!("postgresql://{user}@127.0.0.1:{}/ledgerline", host.port)
    }

    /// Copies a folder, as a backup would.
    pub fn back_up(&self, dir: &Path, name: &str) {
        let copied = Command::new("cp").arg("-a").arg(dir).arg(self.scratch(name)).status();
        assert!(copied.is_ok_and(|status| status.success()), "cannot copy {}", dir.display());
    }

    /// Takes a folder back in time.
    pub fn restore(&self, dir: &Path, name: &str) {
        std::fs::remove_dir_all(dir).expect("the folder to replace");
        std::fs::rename(self.scratch(name), dir).expect("the backup");
    }

    /// Each log's name and text.
    pub fn logs(&self) -> Vec<(String, String)> {
        let mut logs = Vec::new();
        for host in &self.config.hosts {
            for file in std::fs::read_dir(self.dir().join(&host.name).join("logs")).into_iter().flatten().flatten() {
                let name = format!("{}/{}", host.name, file.file_name().display());
                logs.push((name, std::fs::read_to_string(file.path()).unwrap_or_default()));
            }
        }
        logs.sort();
        logs
    }

    pub fn assert_nothing_panicked(&self) {
        for (name, text) in self.logs() {
            let panic: Vec<_> = text.lines().skip_while(|line| !line.contains("panicked at")).take(3).collect();
            assert!(panic.is_empty(), "{name}: {}", panic.join("\n"));
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for (name, text) in self.logs() {
                let lines: Vec<_> = text.lines().collect();
                eprintln!("--- {name}\n{}", lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n"));
            }
        }
        // Waiting closes its input.
        let _ = self.janitor.wait();
    }
}

/// Repeats an attempt until it yields something. Panics if that takes longer than recovery is promised to.
pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match tokio::time::timeout_at(deadline.into(), attempt()).await {
            Ok(Some(found)) => return found,
            Ok(None) if Instant::now() < deadline => tokio::time::sleep(Duration::from_millis(50)).await,
            _ => panic!("gave up waiting until {what}"),
        }
    }
}
