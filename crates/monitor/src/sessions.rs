//! The sessions that are open on this coordinator.

use std::collections::HashMap;
use std::sync::Arc;

use model::catalog::Role;
use model::{Result, SqlError, SqlState};
use parking_lot::Mutex;

use crate::interrupt::Handle;

const MAX_SESSIONS: usize = 2000;
/// So many of the sessions are reserved, so that a superuser can always connect and end the others.
const KEPT_FOR_SUPERUSERS: usize = 10;

#[derive(Default)]
pub struct SessionRegistry {
    sessions: Mutex<HashMap<i32, Arc<Handle>>>,
}

impl SessionRegistry {
    pub fn register(&self, role: &Role) -> Result<Arc<Handle>> {
        let mut sessions = self.sessions.lock();
        if sessions.len() >= MAX_SESSIONS - if role.is_superuser { 0 } else { KEPT_FOR_SUPERUSERS } {
            return Err(SqlError::new(SqlState::TOO_MANY_CONNECTIONS, "sorry, too many clients already"));
        }
        let is_reached = |limit| sessions.values().filter(|session| session.role == role.id).count() >= limit as usize;
        if !role.is_superuser && role.connection_limit.is_some_and(is_reached) {
            let message = format!("too many connections for role \"{}\"", role.name);
            return Err(SqlError::new(SqlState::TOO_MANY_CONNECTIONS, message));
        }
        // The pid is random, so that a late cancel, or a temporary schema of another coordinator's session, matches nobody.
        let mut pids = std::iter::repeat_with(|| rand::random_range(1..i32::MAX));
        let pid = pids.find(|pid| !sessions.contains_key(pid)).expect("the pids never run out");
        Ok(sessions.entry(pid).or_insert(Arc::new(Handle::new(pid, role.id))).clone())
    }

    pub fn unregister(&self, pid: i32) {
        self.sessions.lock().remove(&pid);
    }

    pub fn all(&self) -> Vec<Arc<Handle>> {
        self.sessions.lock().values().cloned().collect()
    }

    pub fn get(&self, pid: i32) -> Option<Arc<Handle>> {
        self.sessions.lock().get(&pid).cloned()
    }
}
