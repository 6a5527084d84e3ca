//! Brings a replicated table onto more segments or fewer.
//!
//! That is one transaction, if writers leave a gap for its commit. If they do not, it is two, and no insert ever waits:
//!
//! 1. The table becomes [`Spreading::Copying`], so that new rows go to the segments that are to have a copy.
//! 2. Once the writers that may not know of that have ended, the partial copies' rows at one snapshot are replaced by the
//!    source's. UPDATE and DELETE are locked out meanwhile. Every later insert reaches all copies by itself.
//!
//! Invariant: a new copy is used only if it has the source's count and checksum of rows, and no open writer has left it out.

use std::sync::Arc;

use dispatch::ReadView;
use model::catalog::{Spreading, Table, changed_meanwhile};
use model::{LockMode, Result, Since, SqlError, SqlState};
use plan::logical::Recent;

use super::step::Step;
use super::{Mover, NO_WRITERS, REST_FACTOR, queries};

/// A guess at how many rows are added while the others are copied.
const LATE_ROWS: u64 = 10_000;
const LOCK_ATTEMPTS: u32 = 3;

impl Mover<'_> {
    /// The rows are copied while writers go on, and those that they add meanwhile under a brief lock. That fails if one of
    /// the others has changed or been compacted. So a later attempt `keeps_updates_out` from the start.
    pub(super) async fn add_copies(&self, table: &Arc<Table>, to: u16, keeps_updates_out: bool) -> Result<()> {
        let mut step = self.begin(table)?;
        if keeps_updates_out {
            step.lock_table(LockMode::Modify, self.lock_timeout).await?;
        }
        let view = step.view().await?;
        let late = Some(Recent { since: Since::Commit(view.snapshot.commit()), estimated_rows: LATE_ROWS });
        let copied = step.write(queries::replicate(table, None, to)?, table, view).await?[0];

        let mut locked = step.lock_table(NO_WRITERS, self.lock_timeout).await;
        // The copying is worth a few more tries, unless it keeps others waiting.
        for _ in 1..if keeps_updates_out { 1 } else { LOCK_ATTEMPTS } {
            if locked.as_ref().is_err_and(|error| error.state == SqlState::LOCK_NOT_AVAILABLE) {
                tokio::time::sleep(self.lock_timeout * REST_FACTOR).await;
                locked = step.lock_table(NO_WRITERS, self.lock_timeout).await;
            }
        }
        locked?;
        let view = step.view().await?;
        let all_rows = step.read(queries::count(table, None)?, view.clone()).await?[0][0];
        let late_rows = step.read(queries::count(table, late)?, view.clone()).await?[0][0];
        // A newer file may hold old rows, which an UPDATE or a compaction has put there. But files never change, and never
        // regain a row. So if the old files still have as many as were copied, the newer ones have only new rows.
        if (all_rows - late_rows) * u64::from(to - table.segments) != copied {
            return Err(changed_meanwhile());
        }
        step.write(queries::replicate(table, late, to)?, table, view).await?;
        verify_copies(&step, table, to).await?;
        step.commit_on(to, None).await
    }

    /// Has new rows go to the first `to` segments, and gives up any copies beyond those.
    pub(super) async fn redirect_inserts(&self, table: &Arc<Table>, to: u16) -> Result<()> {
        let mut step = self.begin(table)?;
        step.lock_table(LockMode::ShareUpdate, self.lock_timeout).await?;
        if to < table.segments {
            step.lock_table(LockMode::Modify, self.lock_timeout).await?;
        }
        let copying = Spreading::Copying { written: to, held: table.held_segments().max(to) };
        step.commit_on(table.segments.min(to), Some(copying)).await
    }

    /// Makes whole the partial copies that get new rows, and empties the others.
    pub(super) async fn settle_copies(&self, table: &Arc<Table>) -> Result<()> {
        let to = table.written_segments();
        let mut step = self.begin(table)?;
        step.lock_table(LockMode::ShareUpdate, self.lock_timeout).await?;
        step.lock_table(LockMode::Modify, self.lock_timeout).await?;
        let view = step.view().await?;
        let snapshot = view.snapshot.clone();
        step.write(queries::drop_copies(table, table.segments)?, table, view).await?;
        if to > table.segments {
            let view = ReadView { snapshot, is_fresh: false, ..step.view().await? };
            step.write(queries::replicate(table, None, to)?, table, view).await?;
            verify_copies(&step, table, to).await?;
        }
        step.commit_on(to, None).await
    }

    pub(super) async fn drop_copies(&self, table: &Arc<Table>, to: u16) -> Result<()> {
        let mut step = self.begin(table)?;
        step.lock_table(NO_WRITERS, self.lock_timeout).await?;
        // This one tells the leader that rows are deleted, so that it frees their space.
        step.lock_table(LockMode::Modify, self.lock_timeout).await?;
        let view = step.view().await?;
        step.write(queries::drop_copies(table, to)?, table, view).await?;
        step.commit_on(to, None).await
    }
}

async fn verify_copies(step: &Step<'_>, table: &Table, to: u16) -> Result<()> {
    let checksums = step.read(queries::checksums(table, to)?, step.view().await?).await?;
    let checksum_of = |segment: u16| checksums.iter().find_map(|row| row.strip_prefix(&[u64::from(segment)]));
    let source = checksum_of(queries::SOURCE);
    let Some(segment) = (table.segments..to).find(|segment| checksum_of(*segment) != source) else { return Ok(()) };
    let problem = format!("the new copy of {} on segment {segment} differs from the old one", table.name.name);
    tracing::error!("{problem}, and is discarded");
    Err(SqlError::internal(problem))
}
