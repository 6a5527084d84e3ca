//! Keeps a database from being dropped or renamed under its sessions.
//!
//! This is a courtesy, and safety does not rest on it. A session that connects just afterwards, or whose coordinator
//! does not answer, is ended by its next statement if its database has gone, and nothing that it defined there can commit.

use std::time::Duration;

use model::catalog::Roles;
use model::{Result, SqlError, SqlState};
use monitor::Signal;
use sql::Vacancy;
use tokio::time::{Instant, sleep};

use super::Session;

/// As in PostgreSQL, so that a client which has just disconnected is not in the way.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Session {
    pub(super) async fn await_vacancy(
        &mut self,
        Vacancy { database, is_forced }: &Vacancy,
        roles: &Roles,
    ) -> Result<()> {
        let monitor = self.warehouse.monitor.clone();
        let deadline = Instant::now() + EXIT_TIMEOUT;
        loop {
            let mut sessions = monitor.all_sessions().await;
            sessions.retain(|session| *session.activity.database == **database);
            if sessions.is_empty() {
                return Ok(());
            }
            if *is_forced {
                if !sessions.iter().all(|session| roles.may_signal(self.current_role(), session.role)) {
                    return Err(SqlError::denied(format!(
                        "permission denied to end a session of database \"{database}\""
                    )));
                }
                for session in sessions {
                    monitor.signal(session.pid, Signal::Terminate).await;
                }
            } else if Instant::now() >= deadline {
                let message = format!("database \"{database}\" is being accessed by other users");
                return Err(
                    SqlError::new(SqlState::OBJECT_IN_USE, message).hint("pg_stat_activity lists their sessions.")
                );
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
