//! Spares a query the work that earlier ones on this coordinator have done, whose results are [kept](crate::kept).
//!
//! | Module | Does |
//! |---|---|
//! | `key` | says when two pieces of work are the same, and for which snapshots a result holds |
//! | `answers` | gives a query the answer of its twin, which has ended or is still running |
//!
//! Every query is bound first, so its rights have been checked, and today's views, functions and policies are in its tree.
//! Nothing is ever invalidated. A result says for which commits it holds, and each reader compares that with its own snapshot.
//!
//! Invariant: a query gets the answer that it could have got by running alone. Losing what is kept costs only time.

mod answers;
mod key;

use model::{Batch, Result, SqlError};

use crate::kept::Reuse;
use crate::query::Dispatch;
use crate::resume::fingerprint::{self, Digest};

impl Dispatch {
    /// Says what the query would reuse if it were run now, unless that could tell of rows that are hidden from it.
    pub fn reusable(&self) -> Option<String> {
        let may_tell = self.reuse == Reuse::On && !self.query.columns.has_hidden_rows;
        (may_tell && self.has_kept_answer()).then(|| answers::KEPT_ANSWER.to_owned())
    }

    /// Fails unless the two are the same multiset of rows.
    fn check_reused(&self, what: &str, reused: &[Batch], computed: &[Batch]) -> Result<()> {
        let seed = rand::random();
        let digest = |batches: &[Batch]| {
            let mut digest = Digest::default();
            batches.iter().try_for_each(|batch| fingerprint::of_rows(batch, seed).map(|rows| digest.add(&rows)))?;
            Ok::<_, SqlError>(digest)
        };
        let reused = digest(reused)?;
        let computed = digest(computed)?;
        if reused == computed {
            self.record.note_reuse(format!("checked {what}"));
            return Ok(());
        }
        tracing::error!(
            query_id = self.record.id().number(),
            query = &*self.record.logged_text,
            what,
            "reuse is wrong"
        );
        Err(SqlError::internal(format!("computing afresh gave other rows than {what}"))
            .detail(format!("It gave {} rows, and {} were kept.", computed.rows, reused.rows))
            .hint("Set ledgerline.reuse to off, and report this."))
    }
}
