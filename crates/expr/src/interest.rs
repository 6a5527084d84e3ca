//! Stops the work on a batch that nobody is waiting for.
//!
//! A query is cancelled by dropping its tasks, which takes effect between batches. But a long expression on long values
//! can spend minutes on one batch, and holds a worker thread meanwhile.
//!
//! Invariant: once a query's [`Interest`] has been dropped, its expressions start no further function.

use std::fmt;
use std::sync::Arc;

use model::{Result, SqlError};

/// Held by whoever waits for one query on one site.
#[derive(Default)]
pub struct Interest(Arc<()>);

/// Its expressions' view of that. The default is never abandoned.
#[derive(Clone, Default)]
pub struct Wanted(Option<Arc<dyn Fn() -> Result<()> + Send + Sync>>);

impl fmt::Debug for Wanted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Wanted")
    }
}

impl Interest {
    pub fn wanted(&self) -> Wanted {
        let interest = Arc::downgrade(&self.0);
        // The error is of the kind that never hides the real reason for a query's end.
        Wanted::until_fails(move || match interest.strong_count() {
            0 => Err(SqlError::interrupted("the query was abandoned")),
            _ => Ok(()),
        })
    }
}

impl Wanted {
    pub fn until_fails(check: impl Fn() -> Result<()> + Send + Sync + 'static) -> Self {
        Self(Some(Arc::new(check)))
    }

    pub fn check(&self) -> Result<()> {
        self.0.as_ref().map_or(Ok(()), |check| check())
    }
}
