//! Makes a commit wait until the log has room to remember its DDL.
//!
//! The log remembers DDL twice: in the archive's hold until it is archived, and in the timeline's tail until it is in a
//! page. Each has a limit, past which it is given up with all its moments. So a commit that would pass one first has it
//! emptied. Large commits leave room for small ones, such as a sequence's, and those for commits without DDL, which never wait.
//!
//! Invariant: a commit's bytes count as pending from its admission until it has been applied, so commits that are under
//! way together cannot pass a limit together.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use model::catalog::CatalogChange;
use model::{CommitNumber, Epoch, Result, SqlError, SqlState, codec};
use protocol::{ClusterState, Timeline};
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep, timeout};

use crate::archiving::HOLD_GRACE;
use crate::routes::RECHECK_INTERVAL;
use crate::{Leader, PAGE_SEGMENT};

const SMALL_DDL_BYTES: usize = 4 << 10;
/// What small DDL leaves to commits without any. Large DDL leaves [`KEPT_FOR_SMALL_DDL_BYTES`].
const KEPT_FOR_COMMITS_BYTES: usize = 512 << 10;
const KEPT_FOR_SMALL_DDL_BYTES: usize = 2 << 20;
/// Large DDL fills the hold no further, since a restore has several records in memory at once.
const MAX_RECORD_DDL_BYTES: usize = 6 << 20;
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(60);
/// A page that takes longer than a failover cannot be written, and DDL may be what it takes to cure that.
const PAGE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct DdlPacer {
    pending_bytes: Arc<AtomicUsize>,
    /// Commits are admitted in turn, the large apart from the small.
    large_turn: Mutex<()>,
    small_turn: Mutex<()>,
    /// Asks for a page of the timeline, however short its tail is.
    pub(crate) page_wanted: Notify,
    /// The epoch of the pages' segment in which a page last could not be written.
    pub(crate) page_failed_in: parking_lot::Mutex<Option<Epoch>>,
}

/// It must be kept until its commit has been applied or rejected.
pub(crate) struct PendingDdl {
    total: Arc<AtomicUsize>,
    bytes: usize,
}

impl Drop for PendingDdl {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, SeqCst);
    }
}

/// A commit that asks to be admitted.
struct Applicant {
    bytes: usize,
    /// The latest commit when its turn began.
    arrived_after: CommitNumber,
}

impl Applicant {
    fn is_small(&self) -> bool {
        self.bytes <= SMALL_DDL_BYTES
    }

    /// Whether hardly anything is left to wait for, in a list of the commits after `start`. It then goes whatever its size.
    fn is_next_after(&self, start: CommitNumber, other_bytes: usize) -> bool {
        start >= self.arrived_after && other_bytes <= KEPT_FOR_COMMITS_BYTES / 2
    }

    fn fits_hold(&self, state: &ClusterState, pending_bytes: usize) -> bool {
        let Some((archive, hold)) = state.archive().and_then(|it| Some((it, it.hold.as_ref()?))) else { return true };
        // Before the first copy is complete, or after a gap, no moment depends on the hold yet.
        let continues_archive = archive.last.is_some_and(|last| last.through >= hold.after);
        let is_out_of_order = archive.error.is_some() && archive.lag(model::clock::now()) >= HOLD_GRACE;
        let limit =
            if self.is_small() { state.max_hold_bytes() - KEPT_FOR_COMMITS_BYTES } else { MAX_RECORD_DDL_BYTES };
        let used = hold.bytes + pending_bytes;
        used + self.bytes <= limit || self.is_next_after(hold.after, used) || !continues_archive || is_out_of_order
    }

    fn fits_tail(&self, state: &ClusterState, pending_bytes: usize) -> bool {
        let Some(timeline) = state.timeline().filter(|timeline| !timeline.keep.is_zero()) else { return true };
        let tail = &timeline.tail;
        let kept = if self.is_small() { KEPT_FOR_COMMITS_BYTES } else { KEPT_FOR_SMALL_DDL_BYTES };
        pending_bytes + self.bytes + kept <= tail.spare_bytes()
            || self.is_next_after(tail.after, tail.ddl_bytes() as usize + pending_bytes)
    }
}

impl DdlPacer {
    /// Whether no page has the catalog yet, so that a DROP could not be undone, and an attempt to write one may succeed.
    fn awaits_first_page(&self, state: &ClusterState) -> bool {
        let lacks_start = |it: &Timeline| it.needs_page() && it.pages.is_empty() && it.tail.after > CommitNumber(0);
        state.timeline().is_some_and(lacks_start) && !state.is_being_replaced() && {
            let membership = state.membership(PAGE_SEGMENT);
            membership.primary.is_some() && *self.page_failed_in.lock() != Some(membership.epoch)
        }
    }
}

impl Leader {
    /// Fails if an archive that works does not make room in time.
    pub(crate) async fn admit_ddl(&self, changes: &[CatalogChange]) -> Result<Option<PendingDdl>> {
        if changes.is_empty() {
            return Ok(None);
        }
        let pacer = &self.ddl_pacer;
        let bytes = changes.iter().map(codec::encoded_size).sum();
        let began = Instant::now();
        let admit = async {
            let _turn = if bytes <= SMALL_DDL_BYTES { &pacer.small_turn } else { &pacer.large_turn }.lock().await;
            let applicant = Applicant { bytes, arrived_after: self.applied().state.commit() };
            loop {
                // It is read before the state, so that a commit which is applied in between counts in one or both.
                let pending_bytes = pacer.pending_bytes.load(SeqCst);
                let state = &self.applied().state;
                let awaits_round = !applicant.fits_hold(state, pending_bytes);
                let needs_page = !applicant.fits_tail(state, pending_bytes) || pacer.awaits_first_page(state);
                let awaits_page = needs_page && began.elapsed() < PAGE_TIMEOUT;
                if awaits_round {
                    self.archiver.hurry();
                }
                if awaits_page {
                    pacer.page_wanted.notify_waiters();
                }
                if !awaits_round && !awaits_page {
                    pacer.pending_bytes.fetch_add(bytes, SeqCst);
                    return Ok(Some(PendingDdl { total: pacer.pending_bytes.clone(), bytes }));
                }
                sleep(RECHECK_INTERVAL).await;
            }
        };
        timeout(ARCHIVE_TIMEOUT, self.while_leading(admit)).await.unwrap_or_else(|_| Err(archive_is_behind()))
    }
}

fn archive_is_behind() -> SqlError {
    SqlError::new(SqlState::CONFIGURATION_LIMIT_EXCEEDED, "too many changes of definitions are waiting for the archive")
        .detail("The transaction was rolled back, since it would have left a gap in the archive.")
        .hint("Run it again when `ledgerline backup` has returned.")
}
