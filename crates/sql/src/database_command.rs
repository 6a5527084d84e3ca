//! CREATE, ALTER and DROP DATABASE, as they were written.

use crate::command::RoleName;

pub(crate) enum DatabaseAction {
    Create {
        owner: Option<String>,
        locale: Option<model::Collation>,
    },
    Rename(String),
    Give(RoleName),
    /// No value means the default, and no name means every setting.
    Set {
        name: Option<String>,
        value: Option<String>,
    },
    Drop {
        if_exists: bool,
        is_forced: bool,
    },
}

/// A database to which no session may be connected when the statement runs.
pub struct Vacancy {
    pub database: String,
    /// Whether those that are will be ended.
    pub is_forced: bool,
}
