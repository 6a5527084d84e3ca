//! Refuses what PostgreSQL accepts and Ledgerline does not implement.

use model::{Result, SqlError};

pub(crate) fn refuse(present: bool, what: &str) -> Result<()> {
    if present { Err(SqlError::unsupported(what)) } else { Ok(()) }
}
