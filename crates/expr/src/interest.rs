//! Stops the work on a batch that nobody is waiting for.
//!
//! A query is cancelled by dropping its tasks, which takes effect between batches. But a long expression on long values
//! can spend minutes on one batch, and holds a worker thread meanwhile.
//!
//! Invariant: once a query's [`Interest`] has been dropped, its expressions start no further function.

use std::sync::{Arc, Weak};

use model::{Result, SqlError};

/// Held by whoever waits for one query on one site.
#[derive(Default)]
pub struct Interest(Arc<()>);

/// Its expressions' view of that. The default is never abandoned.
#[derive(Clone, Debug, Default)]
pub struct Wanted(Option<Weak<()>>);

impl Interest {
    pub fn wanted(&self) -> Wanted {
        Wanted(Some(Arc::downgrade(&self.0)))
    }
}

impl Wanted {
    /// The error is of the kind that never hides the real reason for a query's end.
    pub fn check(&self) -> Result<()> {
        match &self.0 {
            Some(interest) if interest.strong_count() == 0 => Err(SqlError::interrupted("the query was abandoned")),
            _ => Ok(()),
        }
    }
}
