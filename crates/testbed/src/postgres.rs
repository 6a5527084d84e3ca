//! A real PostgreSQL 15 in a temporary folder: the reference for what SQL means.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use crate::ports::Ports;
use crate::{Session, eventually};

/// Runs until its input closes, which it does however the test ends.
///
/// PostgreSQL 15's Memoize gives one row of a LATERAL item another's values, and whether it is chosen depends on autovacuum.
const SERVER: &str = r#"
dir=$(mktemp -d) && cd "$dir" && "$0/initdb" -D data -U ledgerline -A trust --locale=C --lc-collate=C.utf8 --lc-ctype=C.utf8 -E UTF8 --no-sync >/dev/null || exit
echo 'CREATE DATABASE ledgerline' | "$0/postgres" --single -F -D data postgres >/dev/null
"$0/postgres" -D data -F -p "$1" -h 127.0.0.1 -k "$dir" -c timezone=UTC -c jit=off -c enable_memoize=off -c work_mem=64MB -c temp_file_limit=2GB 2>log &
read _; kill -QUIT $!; wait; rm -rf "$dir"
"#;
/// PostgreSQL refuses to run as root.
pub(crate) const NOBODY: u32 = 65534;

/// The folder of PostgreSQL's programs.
pub(crate) fn programs() -> String {
    let programs = std::env::var("PG_BIN").unwrap_or_else(|_| "/usr/lib/postgresql/15/bin".to_owned());
    assert!(std::path::Path::new(&programs).exists(), "there is no PostgreSQL in {programs}; run scripts/test");
    programs
}

pub struct Postgres {
    server: Child,
    ports: Ports,
}

impl Postgres {
    pub async fn start() -> Postgres {
        let ports = eventually("a port is free", async || Ports::try_reserve(1)).await;
        let mut command = Command::new("sh");
        command.args(["-c", SERVER, &programs(), &ports.first.to_string()]).current_dir("/").process_group(0);
        command.env("LC_ALL", "C");
        if nix::unistd::geteuid().is_root() {
            command.uid(NOBODY).gid(NOBODY).env_remove("TMPDIR");
        }
        let postgres = Postgres { server: command.stdin(Stdio::piped()).spawn().expect("sh"), ports };
        eventually("PostgreSQL accepts a client", async || Session::open(&postgres.dsn()).await.ok()).await;
        postgres
    }

    pub fn port(&self) -> u16 {
        self.ports.first
    }

    pub fn dsn(&self) -> String {
        format!("postgresql://ledgerline@127.0.0.1:{}/ledgerline", self.port())
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        // Waiting closes its input.
        let _ = self.server.wait();
    }
}
