//! What clients are told to connect to.

use super::{ClusterConfig, Generations};
use crate::CoordinatorId;

impl ClusterConfig {
    /// Every coordinator serves one, whether or not it leads.
    pub fn console_url(&self, coordinator: CoordinatorId) -> String {
        format!("{}://{}", if self.encrypts_clients() { "https" } else { "http" }, self.console_address(coordinator))
    }

    /// Names every coordinator, so it is all that a client needs. The client gives up on a machine that has vanished
    /// within 25 s of its last word, or of a statement that was sent meanwhile, and so within a minute.
    pub fn dsn(&self) -> String {
        self.dsn_with("connect_timeout=10")
    }

    fn dsn_with(&self, options: &str) -> String {
        let liveness = "keepalives_idle=10&keepalives_interval=3&tcp_user_timeout=25000";
        format!("postgresql://ledgerline@{}/ledgerline?{options}&{liveness}", self.sql_addresses())
    }

    /// The same, with the coordinators tried in a random order. libpq knows how from version 16, and before it refuses.
    pub fn balanced_dsn(&self) -> String {
        self.dsn_with("load_balance_hosts=random&connect_timeout=3")
    }

    /// The same for JDBC. It cannot set the times of keepalives, so it times its reads, and asks for heartbeats.
    pub fn jdbc_url(&self) -> String {
        let liveness = "tcpKeepAlive=true&socketTimeout=40&options=--client_heartbeats%3Don";
        format!(
            "jdbc:postgresql://{}/ledgerline?user=ledgerline&loadBalanceHosts=true&{liveness}",
            self.sql_addresses()
        )
    }

    fn sql_addresses(&self) -> String {
        let mut coordinators: Vec<_> = self.coordinator_ids().collect();
        // Until one has moved, the file's order stands.
        if self.generations() != Generations::default() {
            coordinators.sort_by_key(|coordinator| self.coordinator_host(*coordinator));
        }
        Vec::from_iter(coordinators.into_iter().map(|coordinator| self.sql_address(coordinator))).join(",")
    }
}
