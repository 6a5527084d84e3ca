//! The report of `ledgerline status --json`, and what can be done to the processes that it names.

use std::path::PathBuf;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::Deserialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    pub dsn: String,
    /// Release 0.1 has none.
    pub balanced_dsn: Option<String>,
    pub console: String,
    pub healthy: bool,
    pub takes_writes: bool,
    pub term: Option<u64>,
    pub epoch: u64,
    pub version: Option<u16>,
    pub draining: Option<String>,
    pub processes: Vec<Process>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Host,
    Coordinator,
    Standby,
    Primary,
    Mirror,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Process {
    pub role: Role,
    pub host: String,
    pub rack: Option<String>,
    pub segment: Option<u16>,
    pub pid: Option<i32>,
    pub dir: PathBuf,
    pub memory_cap_bytes: u64,
}

impl Status {
    pub fn select(&self, wanted: impl Fn(&Process) -> bool) -> Processes {
        Processes(self.processes.iter().filter(|process| wanted(process)).cloned().collect())
    }

    pub fn all(&self) -> Processes {
        self.select(|_| true)
    }

    pub fn on_host(&self, host: &str) -> Processes {
        self.select(|process| process.host == host)
    }

    pub fn in_rack(&self, rack: &str) -> Processes {
        self.select(|process| process.rack.as_deref() == Some(rack))
    }

    /// A host's coordinator with its host process, which would otherwise kill it if it stayed paused for long.
    pub fn coordinator_and_supervisor(&self, host: &str) -> Processes {
        self.select(|it| it.host == host && matches!(it.role, Role::Host | Role::Coordinator | Role::Standby))
    }

    pub fn copies_of(&self, segment: u16) -> Processes {
        self.select(|process| process.segment == Some(segment))
    }

    /// The figures from which the console draws its first page. The cluster must not use TLS.
    pub async fn console_overview(&self) -> serde_json::Value {
        let mut stream = TcpStream::connect(self.console.trim_start_matches("http://")).await.unwrap();
        let request = "GET /api/overview HTTP/1.0\r\nHost: localhost\r\nX-Ledgerline-Console: 1\r\n\r\n";
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut reply = String::new();
        stream.read_to_string(&mut reply).await.unwrap();
        let body = reply.split_once("\r\n\r\n").and_then(|(_, body)| serde_json::from_str(body).ok());
        body.unwrap_or_else(|| panic!("the console answered: {reply}"))
    }

    /// The first process with this role.
    pub fn one(&self, role: Role) -> &Process {
        self.processes.iter().find(|process| process.role == role).unwrap_or_else(|| panic!("there is no {role:?}"))
    }

    /// Also fails if any of them has died since this report, as its peak would then be unknown.
    pub fn assert_within_memory_caps(&self) {
        for process in &self.processes {
            let peak = process.peak_memory_bytes().unwrap_or_else(|| panic!("{process:?} has died"));
            assert!(peak <= process.memory_cap_bytes, "{process:?} peaked at {} MiB", peak >> 20);
        }
    }
}

impl Process {
    /// VmHWM.
    pub fn peak_memory_bytes(&self) -> Option<u64> {
        let kib = self.kernel_says("VmHWM:")?.strip_suffix(" kB")?.parse::<u64>().ok()?;
        Some(kib << 10)
    }

    pub fn is_running(&self) -> bool {
        // The first thread of a killed process may be a zombie while others still hold its files.
        self.kernel_says("State:").is_some_and(|state| !state.starts_with('Z'))
            || self.kernel_says("Threads:").is_some_and(|threads| threads != "1")
    }

    pub fn alone(&self) -> Processes {
        Processes(vec![self.clone()])
    }

    fn has_a_thread_at_work(&self) -> bool {
        let threads = self.pid.and_then(|pid| std::fs::read_dir(format!("/proc/{pid}/task")).ok());
        let mut reports = threads
            .into_iter()
            .flatten()
            .flatten()
            .flat_map(|thread| std::fs::read_to_string(thread.path().join("status")));
        reports.any(|report| !report.contains("State:\tT") && !report.contains("State:\tZ"))
    }

    fn kernel_says(&self, field: &str) -> Option<String> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.pid?)).ok()?;
        Some(status.lines().find_map(|line| line.strip_prefix(field))?.trim().to_owned())
    }
}

#[derive(Clone, Debug)]
pub struct Processes(pub Vec<Process>);

impl Processes {
    /// `kill -9`. Returns once they have gone. A host process that lives on starts its children again.
    pub fn kill(&self) {
        self.signal(Signal::SIGKILL);
        while self.0.iter().any(Process::is_running) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Returns once every thread has stopped, which on a busy machine is well after the signal was sent.
    pub fn pause(&self) {
        self.signal(Signal::SIGSTOP);
        while self.0.iter().any(Process::has_a_thread_at_work) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    pub fn resume(&self) {
        self.signal(Signal::SIGCONT);
    }

    fn signal(&self, signal: Signal) {
        assert!(!self.0.is_empty(), "no process was selected");
        for pid in self.0.iter().filter_map(|process| process.pid) {
            // Children die with their host, so some may have gone already.
            let _ = kill(Pid::from_raw(pid), signal);
        }
    }
}
