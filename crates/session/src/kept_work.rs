//! Remembers whether a request has kept some work, whatever becomes of its open transaction.
//!
//! Invariant: an error that invites a retry reaches the client only if nothing was kept.

use model::{SqlError, SqlState};
use plpgsql::Runtime;

const FILES_STAY: &str = "The files that this transaction has exported stay in place. Do not export them again.";

pub(crate) fn failed_after_export(error: SqlError) -> SqlError {
    SqlError::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, "the transaction failed after it had exported files")
        .detail(format!("It failed with: {error}."))
        .hint(FILES_STAY)
}

#[derive(Default)]
pub(crate) struct KeptWork {
    /// Whether an export has published files in the transaction that is open, or whose end the client has yet to hear of.
    has_published: bool,
    /// Whether the CALL, DO or query string that is running has kept some work.
    has_kept_part: bool,
}

impl KeptWork {
    pub fn note_export(&mut self) {
        self.has_published = true;
        self.has_kept_part = true;
    }

    pub fn note_commit(&mut self, has_written: bool) {
        self.has_kept_part |= has_written;
    }

    pub fn has_published(&self) -> bool {
        self.has_published
    }

    /// The CALL, DO or query string has ended.
    pub fn end_request(&mut self) {
        self.has_kept_part = false;
    }

    /// The client knows how the transaction that exported has ended.
    pub fn forget_exports(&mut self) {
        self.has_published = false;
    }

    /// The error as the client must hear it. One that invites a retry must mean that nothing was kept.
    pub fn account_for(&self, error: SqlError, runtime: &Runtime) -> SqlError {
        let error = self.account_for_exports(error);
        let invites_retry = matches!(error.state, SqlState::SERIALIZATION_FAILURE | SqlState::CANNOT_CONNECT_NOW);
        if !self.has_kept_part || !invites_retry || runtime.was_raised(&error) {
            return error;
        }
        SqlError::new(
            SqlState::TRANSACTION_RESOLUTION_UNKNOWN,
            "the request failed after it had committed some of its work",
        )
        .detail(format!("It failed with: {error}."))
        .hint("What it committed stays. Find out how far it came before you run it again.")
    }

    /// To run the transaction again would double the files that it has published.
    fn account_for_exports(&self, error: SqlError) -> SqlError {
        let says_rolled_back = error.state.as_str().starts_with("40")
            || matches!(error.state, SqlState::CANNOT_CONNECT_NOW | SqlState::DISK_FULL);
        match error {
            _ if !self.has_published => error,
            _ if says_rolled_back => failed_after_export(error),
            _ if error.hint.is_none() => error.hint(FILES_STAY),
            _ => error,
        }
    }
}
