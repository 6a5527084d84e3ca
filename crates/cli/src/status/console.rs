//! Gives the web console the verdict of `ledgerline status`.

use std::collections::BTreeSet;
use std::sync::Arc;

use interconnect::Network;
use model::config::ClusterConfig;
use model::directory::Directory;
use serde_json::{Value, json};

use super::{ProcessStatus, State, Status};
use crate::folder::{ClusterFolder, HostFolder, secrets_in};

pub fn health_check(directory: Directory, folder: HostFolder, network: Arc<Network>) -> console::HealthCheck {
    Box::new(move || {
        let config = ClusterConfig::clone(&directory.current());
        // Every host is asked over the network. A process that opened its own lock file would lose the lock.
        let hosts = Vec::new();
        let cluster =
            ClusterFolder { layout: Arc::new((&config).into()), config, secrets: secrets_in(&folder.0), hosts };
        let status = tokio::runtime::Handle::current().block_on(Status::of(&cluster, &network));
        let failing = status.processes.iter().filter(|process| process.state == State::Failing);
        let is_silent = |host: &&str| {
            let mut processes = status.processes.iter().filter(|process| process.host == *host);
            processes.all(|process| matches!(process.state, State::Silent | State::Down))
        };
        let hosts: BTreeSet<_> = status.processes.iter().map(|process| process.host.as_str()).collect();
        json!({
            "has_leader": status.term.is_some(),
            "silent_hosts": hosts.into_iter().filter(is_silent).collect::<Value>(),
            "draining": status.draining,
            "healthy": status.healthy,
            "takes_writes": status.takes_writes,
            "troubles": troubles(&status),
            "failing": failing.map(|it| json!({ "host": it.host, "segment": it.segment })).collect::<Value>(),
        })
    })
}

/// Any role may read these, so they leave out the processes' own errors.
fn troubles(status: &Status) -> Vec<String> {
    let unwell = status.processes.iter().filter(|process| process.state != State::Up).map(ProcessStatus::symptom);
    let hung = status.hung_load_folders.iter().map(|host| format!("the load folder hangs on {host}"));
    unwell.chain(hung).collect()
}
