//! What a client is told besides results and errors. It is never stored, or sent to another process.

use crate::SqlError;

/// In the order in which `client_min_messages` hides them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Severity {
    Debug,
    Log,
    Notice,
    Warning,
    /// No `client_min_messages` hides it.
    Info,
}

pub struct Notice {
    pub severity: Severity,
    pub report: SqlError,
}

impl Severity {
    pub fn name(self) -> &'static str {
        match self {
            Severity::Debug => "DEBUG",
            Severity::Log => "LOG",
            Severity::Notice => "NOTICE",
            Severity::Warning => "WARNING",
            Severity::Info => "INFO",
        }
    }
}

/// The code of one of Ledgerline's own notices tells whether it is a warning.
impl From<SqlError> for Notice {
    fn from(report: SqlError) -> Self {
        let is_warning = ["01", "25"].contains(&&report.state.as_str()[..2]);
        Self { severity: if is_warning { Severity::Warning } else { Severity::Notice }, report }
    }
}
