//! Runs one attempt at a write, and decides whether it counts. See [`super::row_locks`] for why it may not.
//!
//! An attempt that fails is judged as one that succeeds is. PostgreSQL locks a row before it evaluates ON CONFLICT or
//! RETURNING, so such an error stands only if the rows that led to it can be locked as the attempt found them.
//!
//! Invariant: the rows, the logs and the error of an attempt leave this module only if it counts, so nothing else can make
//! them part of the transaction.

use std::sync::Arc;

use dispatch::{Delivery, Dispatch, Finished, ReadView, may_be_of_row};
use executor::RowNaming;
use model::{Result, SqlError, SqlState};
use sql::Target;

use super::Session;
use super::external::Drafts;
use super::rejects::run_within_limits;
use super::row_locks::Locking;
use crate::cursors::Names;
use crate::written::Written;

/// What an attempt that counts has done.
pub(super) struct Counted {
    pub finished: Finished,
    pub written: Written,
    /// The files that it has exported, which are yet to be published.
    pub drafts: Option<Drafts>,
}

/// What an attempt can change in its session, as it was before. No write that moves `currval` may also read it.
pub(super) struct BeforeAttempt {
    portal_view: Option<Box<ReadView>>,
    portal_names: Option<Names>,
    notices: usize,
    notices_of_routines: usize,
}

impl Session {
    pub(super) fn before_attempt(&self) -> BeforeAttempt {
        BeforeAttempt {
            portal_view: self.portal_view.clone().map(Box::new),
            portal_names: self.portal_names.clone(),
            notices: self.notices.len(),
            notices_of_routines: self.routines.notices.count(),
        }
    }

    pub(super) fn forget_attempt(&mut self, before: BeforeAttempt) {
        self.portal_view = before.portal_view.map(|view| *view);
        self.portal_names = before.portal_names;
        self.notices.truncate(before.notices);
        self.routines.notices.truncate(before.notices_of_routines);
    }

    /// Lets a long write keep its work through a failure. The caller must take all of its statement numbers, as [`Written`] does.
    pub(super) fn allow_rounds(&self, dispatch: &mut Dispatch) {
        dispatch.options.checkpointing.iter_mut().for_each(|it| it.keeps_writes = self.settings.mirrors_statements());
    }

    /// `None` if the attempt does not count, and the statement must be bound and run again.
    pub(super) async fn attempt_write(
        &mut self,
        mut dispatch: Dispatch,
        targets: &[Target],
        returning: bool,
        has_writes_in_with: bool,
        locking: &mut Locking,
    ) -> Result<Option<Counted>> {
        // Referential actions and ON CONFLICT find what a statement has recorded by its one number.
        if targets.iter().all(|target| target.referrers.is_empty() && target.recorded_keys.is_none()) {
            self.allow_rounds(&mut dispatch);
        }
        let outcome = match dispatch.query.root.export().cloned() {
            Some(export) => {
                let exported = Box::pin(self.export_from_segments(&dispatch, export)).await;
                exported.map(|(finished, drafts)| (finished, Some(drafts)))
            }
            None => run_within_limits(&dispatch, &Delivery::Keep).await.map(|finished| (finished, None)),
        };
        // A second attempt takes new values from sequences, which a test would see.
        let is_forced = dispatch.options.force_retries && !dispatch.query.root.is_volatile();
        if is_forced && locking.give_up_first_attempt() {
            return Ok(None);
        }
        let is_upsert = targets.iter().any(|target| !target.conflict_keys.is_empty());
        let may_follow_lock = |error: &SqlError| {
            let may_have_matched_twice = error.state == SqlState::CARDINALITY_VIOLATION;
            may_be_of_row(error) && (is_upsert || returning || has_writes_in_with || may_have_matched_twice)
        };
        let (mut finished, drafts) = match outcome {
            Err(error) if locking.is_tentative() && may_follow_lock(&error) => {
                // An upsert must also wait for an open INSERT, which no lock on the table shows.
                let may_skip_search = !is_upsert && !is_forced;
                let counts = may_skip_search && Box::pin(self.is_only_writer(&dispatch.view.snapshot, locking)).await?
                    || Box::pin(self.lock_rows_of_failure(&dispatch, targets, locking)).await?;
                return if counts { Err(error) } else { Ok(None) };
            }
            outcome => outcome?,
        };
        let tentative_at = locking.is_tentative().then(|| dispatch.view.snapshot.clone());
        let read_at = dispatch.view.snapshot.commit();
        let uncounted = dispatch.uncounted();
        drop(dispatch);
        let count = if returning { finished.spool.rows_pushed() } else { finished.take_row_count().await? };
        let mut written = Written::default();
        written.add(&finished, count);
        crate::row_naming::note_freed_and_met_keys(targets, has_writes_in_with, &finished, &mut written);
        written.statements.iter().for_each(|(statement, segments)| uncounted.add([statement.0], segments));
        let counts = match tentative_at {
            Some(snapshot) => {
                crate::row_naming::add_merge_marks(targets, &finished, &mut written);
                Box::pin(self.lock_rows_met(targets, &mut written, &snapshot, locking)).await?
            }
            None => Box::pin(self.lock_new_keys(&mut written)).await.map(|()| true)?,
        };
        let counts = counts && Box::pin(self.check_passed_keys(targets, &written, read_at, locking)).await?;
        // A few rows are not worth the calls.
        if counts || !written.has_unnamed_rows {
            uncounted.release();
        }
        Ok(counts.then_some(Counted { finished, written, drafts }))
    }

    /// Locks the rows that were written, and those that ON CONFLICT left alone. Returns whether the attempt counts.
    async fn lock_rows_met(
        &mut self,
        targets: &[Target],
        written: &mut Written,
        snapshot: &leader::Snapshot,
        locking: &mut Locking,
    ) -> Result<bool> {
        if !written.has_unnamed_rows {
            let add = |target| crate::row_naming::add_unchanged_rows(target, written, &self.context);
            self.memory.guarded(|| targets.iter().try_for_each(add))?;
        }
        self.lock_rows(written, snapshot, locking).await
    }

    /// A failed attempt has named no rows. So its steps are run again, up to the one that fails, only to name theirs.
    async fn lock_rows_of_failure(
        &mut self,
        Dispatch { query, view, .. }: &Dispatch,
        targets: &[Target],
        locking: &mut Locking,
    ) -> Result<bool> {
        let naming = view.row_naming.clone().expect("a tentative write names its rows");
        let naming = RowNaming { only_names: true, ..Arc::unwrap_or_clone(naming) };
        let before = self.before_attempt();
        let mut reached = Written::default();
        for step in sql::steps_of_write(query) {
            match self.search(step, view.clone(), naming.clone()).await {
                Ok(finished) => reached.add(&finished, 0),
                Err(error) if may_be_of_row(&error) => break,
                Err(error) => return Err(error),
            }
            if reached.has_unnamed_rows {
                break;
            }
        }
        self.forget_attempt(before);
        self.lock_rows_met(targets, &mut reached, &view.snapshot, locking).await
    }
}
