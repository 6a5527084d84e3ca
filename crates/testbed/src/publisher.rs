//! A PostgreSQL to subscribe to, which can be stopped, killed and put back to an earlier state.

use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use nix::unistd::geteuid;

use crate::ports::Ports;
use crate::postgres::{NOBODY, programs};
use crate::{Session, eventually};

/// Runs until its input closes, which it does however the test ends.
const JANITOR: &str = r#"read _; "$0/pg_ctl" stop -D data -m immediate >/dev/null 2>&1; rm -rf "$PWD""#;
/// Tests log in without a password. A subscriber needs TLS and SCRAM.
const ACCESS: &str = "host all ledgerline 127.0.0.1/32 trust\nhostssl all feed 127.0.0.1/32 scram-sha-256\n";

/// The oldest and the newest PostgreSQL that subscriptions are tested with.
#[derive(Clone, Copy)]
pub enum PublisherVersion {
    V15,
    V18,
}

/// The folder of PostgreSQL's programs.
struct Programs(PathBuf);

impl Programs {
    fn of(version: PublisherVersion) -> Programs {
        let installed = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/postgresql-18/bin");
        let folder = match version {
            PublisherVersion::V15 => programs(),
            PublisherVersion::V18 => std::env::var("PG18_BIN").unwrap_or_else(|_| installed.to_owned()),
        };
        Programs(Path::new(&folder).canonicalize().unwrap_or_else(|_| panic!("there is no {folder}; run scripts/test")))
    }

    /// PostgreSQL refuses to run as root. If no other user can reach its programs, root only takes another name.
    fn user(&self) -> Option<u32> {
        let is_open = |folder: &Path| folder.metadata().is_ok_and(|it| it.permissions().mode() & 0o001 != 0);
        (geteuid().is_root() && self.0.ancestors().all(is_open)).then_some(NOBODY)
    }

    fn shell(&self, dir: &Path, script: &str) -> Command {
        let mut command = Command::new("sh");
        if let Some(user) = self.user() {
            command.uid(user).gid(user);
        } else if geteuid().is_root() {
            command = Command::new("unshare");
            command.args([&format!("--map-user={NOBODY}"), "sh"]);
        }
        command.args(["-c", script]).arg(&self.0).current_dir(dir).process_group(0).env("LC_ALL", "C");
        command
    }
}

pub struct Publisher {
    programs: Programs,
    dir: PathBuf,
    janitor: Child,
    ports: Ports,
}

impl Publisher {
    pub const PASSWORD: &str = "hunter2-of-the-feed";

    pub async fn start(version: PublisherVersion) -> Publisher {
        let programs = Programs::of(version);
        let ports = eventually("a port is free", async || Ports::try_reserve(1)).await;
        let dir = tempfile::Builder::new().prefix("ledgerline-publisher-").tempdir().expect("a folder").keep();
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).expect("a certificate");
        let key = identity.signing_key.serialize_pem();
        let mut own = vec![dir.clone()];
        for (name, text) in [("server.crt", identity.cert.pem()), ("server.key", key), ("hba", ACCESS.to_owned())] {
            std::fs::write(dir.join(name), text).expect("the server's files");
            own.push(dir.join(name));
        }
        for path in own {
            std::fs::set_permissions(&path, PermissionsExt::from_mode(if path == dir { 0o700 } else { 0o600 }))
                .unwrap();
            chown(path, programs.user(), None).expect("the server's files");
        }
        let janitor = programs.shell(&dir, JANITOR).stdin(Stdio::piped()).spawn().expect("sh");
        let publisher = Publisher { programs, dir, janitor, ports };
        publisher.run(r#""$0/initdb" -D data -U ledgerline --locale=C -E UTF8 --no-sync"#).await;
        let role = format!("CREATE ROLE feed LOGIN REPLICATION PASSWORD '{}' IN ROLE pg_read_all_data", Self::PASSWORD);
        let single = r#""$0/postgres" --single -F -D data postgres"#;
        publisher.run(&format!(r#"printf '%s\n' 'CREATE DATABASE ledgerline' "{role}" | {single}"#)).await;
        publisher.restart().await;
        publisher
    }

    /// Runs a script in its folder, with the folder of PostgreSQL's programs as `$0`.
    pub async fn run(&self, script: &str) {
        let output = tokio::process::Command::from(self.programs.shell(&self.dir, script)).output().await.expect("sh");
        assert!(output.status.success(), "{script}: {output:?}");
    }

    pub async fn restart(&self) {
        let settings = "-c wal_level=logical -c timezone=UTC -c ssl=on -c hba_file=$PWD/hba \
                        -c ssl_cert_file=$PWD/server.crt -c ssl_key_file=$PWD/server.key";
        let options = format!("-F -p {} -h 127.0.0.1 -k $PWD {settings}", self.ports.first);
        self.run(&format!(r#""$0/pg_ctl" start -D data -l log -o "{options}""#)).await;
    }

    /// `mode` is `fast`, or `immediate` for a crash.
    pub async fn stop(&self, mode: &str) {
        self.run(&format!(r#""$0/pg_ctl" stop -D data -m {mode}"#)).await;
    }

    pub fn dsn(&self) -> String {
        format!("postgresql://ledgerline@127.0.0.1:{}/ledgerline", self.ports.first)
    }

    pub async fn connect(&self) -> Session {
        Session::open(&self.dsn()).await.expect("the publisher runs")
    }

    /// The connection string for a subscription.
    pub fn conninfo(&self) -> String {
        let tls = format!("sslmode=verify-full sslrootcert={}/server.crt", self.dir.display());
        format!(
            "host=127.0.0.1 port={} dbname=ledgerline user=feed password={} {tls}",
            self.ports.first,
            Self::PASSWORD
        )
    }

    pub fn pgbench(&self, arguments: &str) -> tokio::process::Command {
        let mut command = tokio::process::Command::new(self.programs.0.join("pgbench"));
        command
            .args(arguments.split(' '))
            .arg(self.dsn())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .kill_on_drop(true);
        command
    }
}

impl Drop for Publisher {
    fn drop(&mut self) {
        // Waiting closes its input.
        let _ = self.janitor.wait();
    }
}
