//! The sessions that are open on this coordinator. The leader limits their number, and [`crate::peers`] finds the others.

use std::collections::HashMap;
use std::sync::Arc;

use model::RoleId;
use parking_lot::Mutex;

use crate::interrupt::Handle;

#[derive(Default)]
pub struct SessionRegistry {
    sessions: Mutex<HashMap<i32, Arc<Handle>>>,
}

impl SessionRegistry {
    pub fn register(&self, pid: i32, role: RoleId) -> Arc<Handle> {
        let handle = Arc::new(Handle::new(pid, role));
        let earlier = self.sessions.lock().insert(pid, handle.clone());
        assert!(earlier.is_none(), "two sessions have the same pid");
        handle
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
