//! Whose rights a session has.

use model::RoleId;

use crate::Session;

impl Session {
    /// `current_user`: the role whose rights its statements have.
    pub fn current_role(&self) -> RoleId {
        RoleId::BOOTSTRAP
    }

    /// `session_user`: the role that it is a session of.
    pub fn session_role(&self) -> RoleId {
        RoleId::BOOTSTRAP
    }
}
