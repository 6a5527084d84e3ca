//! Gives back the space of the rows that have left, even on disks that are full.
//!
//! A rewrite needs room for its new files before the old ones go, and a cluster may have grown just because it has none. But a
//! file that has lost all its rows goes without a rewrite. So the table becomes `Moving` again, and a full segment *parks* the rows
//! of its first files on the last segment, which is the newest. It rewrites the rest in the room that those leave. The parked
//! rows are strays like any others, so whichever mover comes next brings them home.
//!
//! Invariant: at most one segment of a hashed partition has parked rows, from at most [`PARKED_BYTES`] of its files.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use model::catalog::{Distribution, Table};
use model::{Result, SegmentId, SqlError, SqlState, StorageId};
use tokio::time::sleep;

use super::{LOOK_EVERY, Memory, Mover};

/// A rewrite may take 192 MiB, and so may the file that has lost only some of its rows.
const PARKED_BYTES: u64 = 512 << 20;
/// A disk may be full only while some statement runs. This doubles each time that parking has not helped.
const FIRST_SHORTAGE: Duration = Duration::from_secs(5);
/// Files that have been replaced leave a disk only once no snapshot needs them.
const ROOM_TIMEOUT: Duration = Duration::from_secs(60);

/// A lack of room to rewrite a table's files, which parking may end.
#[derive(Default)]
pub(super) struct Shortage {
    since: Option<Instant>,
    failed_parkings: u32,
}

impl Shortage {
    pub fn calls_for_parking(&self) -> bool {
        self.since.is_some_and(|since| since.elapsed() >= FIRST_SHORTAGE * (1 << self.failed_parkings.min(12)))
    }

    pub fn forget(&mut self) {
        self.since = None;
    }
}

/// Separates a lack of room from other failures.
fn refusal_in(outcome: Result<()>) -> Result<Option<SqlError>> {
    match outcome {
        Err(error) if error.state == SqlState::DISK_FULL => Ok(Some(error)),
        outcome => outcome.map(|()| None),
    }
}

/// Repeats some work while it fails for lack of room, and returns the refusal if that lasts.
async fn await_room<Work: Future<Output = Result<()>>>(work: impl Fn() -> Work) -> Result<Option<SqlError>> {
    let began = Instant::now();
    loop {
        match refusal_in(work().await)? {
            Some(_) if began.elapsed() < ROOM_TIMEOUT => sleep(LOOK_EVERY).await,
            refusal => return Ok(refusal),
        }
    }
}

impl Mover<'_> {
    pub(super) async fn compact(&self, table: &Arc<Table>, storage: StorageId, shortage: &mut Shortage) -> Result<()> {
        if refusal_in(self.purge(table, storage, 0..table.segments).await)?.is_none() {
            shortage.forget();
            return Ok(());
        }
        // One at a time they need less room, and a full disk holds up only its own.
        let mut last_refusal = None;
        for segment in 0..table.segments {
            let refusal = refusal_in(self.purge(table, storage, [segment]).await)?;
            last_refusal = refusal.map(|error| (segment, error)).or(last_refusal);
        }
        let may_park = last_refusal.as_ref().is_some_and(|(segment, _)| segment + 1 < table.segments)
            && table.distribution != Distribution::Replicated
            && !self.has_named_snapshots().await?;
        shortage.since = may_park.then(|| shortage.since.unwrap_or_else(Instant::now));
        last_refusal.map_or(Ok(()), |(_, error)| Err(error))
    }

    /// Such a snapshot may keep the files, and the parked rows would then have no room to come back to.
    async fn has_named_snapshots(&self) -> Result<bool> {
        let snapshot = self.handle.snapshot().await?;
        Ok(snapshot.state().timeline().is_some_and(|timeline| !timeline.snapshots.is_empty()))
    }

    /// Compacts a partition of a moving table, and leaves it without strays.
    pub(super) async fn compact_by_parking(
        &self,
        table: &Arc<Table>,
        storage: StorageId,
        memory: &mut Memory,
    ) -> Result<()> {
        let last = table.segments - 1;
        for segment in 0..last {
            let purge = || self.purge(table, storage, [segment]);
            if refusal_in(purge().await)?.is_none() {
                continue;
            }
            self.empty_of_strays(table, storage, &mut memory.pacing).await?;
            let wanted = self.rows_to_park(table, storage, segment).await?;
            let mut unparked = wanted;
            refusal_in(self.shift(table, storage, [segment, last], &mut unparked, &mut memory.pacing).await)?;
            let refusal = await_room(purge).await?;
            if table.distribution == Distribution::Random {
                self.shift_back(table, storage, segment, wanted - unparked, memory).await?;
            }
            if let Some(error) = refusal {
                memory.shortage = Shortage { since: None, failed_parkings: memory.shortage.failed_parkings + 1 };
                return Err(error);
            }
        }
        self.empty_of_strays(table, storage, &mut memory.pacing).await
    }

    async fn rows_to_park(&self, table: &Arc<Table>, storage: StorageId, segment: u16) -> Result<u64> {
        let view = self.begin(table)?.view().await?;
        let size = self.services.dispatcher.measure(storage, SegmentId(segment), &view).await?;
        let share = (PARKED_BYTES as f64 / size.bytes.max(1) as f64).min(1.0);
        Ok((size.rows as f64 * share).ceil() as u64)
    }

    /// A table without a key has no strays, and only stays a little uneven if this fails.
    async fn shift_back(
        &self,
        table: &Arc<Table>,
        storage: StorageId,
        segment: u16,
        mut rows: u64,
        memory: &mut Memory,
    ) -> Result<()> {
        let began = Instant::now();
        let route = [table.segments - 1, segment];
        while refusal_in(self.shift(table, storage, route, &mut rows, &mut memory.pacing).await)?.is_some()
            && began.elapsed() < ROOM_TIMEOUT
        {
            sleep(LOOK_EVERY).await;
        }
        Ok(())
    }

    /// It ends, since the files that it writes are too new to be rewritten again.
    async fn purge(&self, table: &Table, storage: StorageId, segments: impl IntoIterator<Item = u16>) -> Result<()> {
        let before = self.leader.begin().id();
        let mut segments: BTreeSet<_> = segments.into_iter().map(SegmentId).collect();
        while !segments.is_empty() {
            self.check_may_go_on(table)?;
            let began = Instant::now();
            segments = self.leader.purge_some_files(table.id, storage, &segments, before).await?;
            if !segments.is_empty() {
                self.rest_after(began.elapsed()).await;
            }
        }
        Ok(())
    }
}
