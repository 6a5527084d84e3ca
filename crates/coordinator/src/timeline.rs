//! Keeps the [`Timeline`]: writes its pages, names snapshots, and raises the floor as history expires.
//!
//! A page is staged in the log, written by an ordinary transaction, and then sealed. One that is cut short at any point
//! is swept away when the next is staged.
//!
//! Invariant: a page's snapshot stays pinned until the page is sealed, so the copies have let go of nothing that it needs.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use model::{CommitNumber, OwnWrites, Result, RoleId, SegmentId, SqlError, StatementNumber, StorageId, codec};
use protocol::{
    Command, Page, PageContents, ReadPage, Rejection, Stretch, Timeline, TimelineChange, WritePage, micros,
};
use roaring::RoaringBitmap;
use tokio::time::{Instant, sleep, timeout};

use crate::{Changes, Leader, LocalLog, Route, Snapshot};

pub const PAGE_SEGMENT: SegmentId = SegmentId(0);
const PART_BYTES: usize = 2 << 20;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const READ_TIMEOUT: Duration = Duration::from_secs(30);
/// A snapshot is never released before it is so many checks old.
const YOUNG_FOR_CHECKS: usize = 8;
const RELEASE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Each step of the floor has the copies rewrite a chunk, so it takes only so many in the time that history is kept.
const FLOOR_STEPS: u32 = 1000;

impl LocalLog {
    /// `snapshot` must have the page, and `route` must lead to [`PAGE_SEGMENT`].
    pub async fn read_page(&self, page: &Page, snapshot: &Snapshot, route: &Route) -> Result<PageContents> {
        let mut bytes = Vec::with_capacity(page.bytes as usize);
        let mut part = 0;
        while (bytes.len() as u64) < page.bytes {
            let call = ReadPage { storage: page.storage, part, stamp: snapshot.stamp(PAGE_SEGMENT, route, None) };
            let read = tokio::select! {
                read = self.log.peers.network.call(&route.address, &call) => read?,
                _ = self.any_route_lost(&[PAGE_SEGMENT], std::slice::from_ref(route)) => {
                    return Err(SqlError::interrupted(format!("segment {PAGE_SEGMENT} lost its primary")));
                }
            };
            bytes.extend_from_slice(&read.ok_or_else(|| SqlError::history_gone("its definitions have just expired"))?);
            part += 1;
        }
        let decoded = tokio::task::spawn_blocking(move || codec::from_own_bytes(&bytes));
        decoded.await.map_err(interconnect::task_failed)?.map_err(|error| error.into_sql_error("cannot decode history"))
    }
}

impl Leader {
    /// Names the latest snapshot. `made_at` tells a repeated request from another for the same name.
    pub async fn keep_snapshot(self: &Arc<Self>, name: String, owner: RoleId, made_at: SystemTime) -> Result<()> {
        let _one_at_a_time = self.writing_page.lock().await;
        self.require_current_log().await?;
        if let Some(timeline) = self.applied().state.timeline() {
            if timeline.snapshots.get(&name).is_some_and(|named| (named.owner, named.made_at) == (owner, made_at)) {
                return Ok(());
            }
            timeline.check_may_name(&name)?;
        }
        self.write_page(Some((name, owner, made_at))).await
    }

    /// If history has been off, it is on again by the time that this returns.
    pub async fn request_of_timeline(self: &Arc<Self>, change: TimelineChange) -> Result<()> {
        let is_keep = matches!(change, TimelineChange::Keep(_));
        self.change_timeline(change).await?;
        if is_keep { self.write_page_if_needed().await } else { Ok(()) }
    }

    async fn write_page_if_needed(self: &Arc<Self>) -> Result<()> {
        let _one_at_a_time = self.writing_page.lock().await;
        if self.applied().state.timeline().is_some_and(Timeline::needs_page) {
            self.write_page(None).await?;
        }
        Ok(())
    }

    /// Until a restored catalog is in a page, a DROP cannot be undone. A restore does not fail for want of that.
    pub(crate) async fn await_first_page(self: &Arc<Self>) {
        let _or_else_in_the_background = self.write_page_if_needed().await;
        let deadline = Instant::now() + 2 * RETRY_INTERVAL;
        while self.applied().state.timeline().is_some_and(Timeline::needs_page) && Instant::now() < deadline {
            sleep(CHECK_INTERVAL / 20).await;
        }
    }

    async fn change_timeline(&self, change: TimelineChange) -> Result<()> {
        self.require_current_log().await?;
        match self.log.propose(self.term(), vec![Command::Timeline(change)]).await.as_deref() {
            Some([Ok(_)]) => Ok(()),
            Some([Err(Rejection::Failed(error))]) => Err(error.clone()),
            _ => Err(SqlError::interrupted("the cluster changed meanwhile")),
        }
    }

    pub(crate) async fn keep_timeline(self: &Arc<Self>) -> Infallible {
        tokio::select! {
            never = self.write_pages() => never,
            never = self.expire_history() => never,
            never = self.release_old_snapshots() => never,
        }
    }

    async fn write_pages(self: &Arc<Self>) -> Infallible {
        loop {
            let is_wanted = timeout(CHECK_INTERVAL / 4, self.ddl_pacer.page_wanted.notified()).await.is_ok();
            let one_at_a_time = self.writing_page.lock().await;
            let state = &self.applied().state;
            if (is_wanted || state.timeline().is_some_and(Timeline::needs_page))
                && !state.is_being_replaced()
                && let Err(error) = self.write_page(None).await
            {
                tracing::info!("could not write a page of the timeline: {error}");
                drop(one_at_a_time);
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    async fn write_page(self: &Arc<Self>, name: Option<(String, RoleId, SystemTime)>) -> Result<()> {
        let storage = StorageId::temporary(self.fresh_id());
        self.change_timeline(TimelineChange::Stage(storage)).await?;
        let transaction = self.begin();
        transaction.wait_out_drain().await;
        let txn = transaction.id();
        let snapshot = self.snapshot().await?;
        let timeline = snapshot.state().timeline().ok_or_else(|| SqlError::internal("staging began no timeline"))?;
        let tail = &timeline.tail;
        let contents = PageContents { stretch: tail.clone(), catalog: snapshot.catalog().clone() };
        let encoded = tokio::task::spawn_blocking(move || codec::to_bytes(&contents));
        let encoded = encoded.await.map_err(interconnect::task_failed)?;
        let encoded = encoded.map_err(|error| error.into_sql_error("cannot encode history"))?;
        let mut written = RoaringBitmap::new();
        for (number, part) in (0..).zip(encoded.chunks(PART_BYTES)) {
            let route = self.route_for(txn, PAGE_SEGMENT).await?;
            let own = OwnWrites { txn, current: StatementNumber(number), earlier: written.clone(), is_mirrored: false };
            let call =
                WritePage { storage, bytes: part.into(), stamp: snapshot.stamp(PAGE_SEGMENT, &route, Some(own)) };
            self.call_primary(PAGE_SEGMENT, route, call).await?;
            written.insert(number);
        }
        let changes =
            Changes { writes: [(PAGE_SEGMENT, written)].into(), storages: vec![storage], catalog: Vec::new() };
        transaction.commit(changes).await?;
        let Stretch { after, since, .. } = *tail;
        let page =
            Page { storage, after, since, through: tail.through(), until: tail.until(), bytes: encoded.len() as u64 };
        self.change_timeline(TimelineChange::Seal { page, name }).await
    }

    /// While a copy is crowded, has the older half of the snapshots let go. It goes no further if the oldest cannot.
    async fn release_old_snapshots(&self) -> Infallible {
        let mut recent_commits = VecDeque::new();
        loop {
            sleep(RELEASE_CHECK_INTERVAL).await;
            let state = &self.applied().state;
            recent_commits.push_back(state.commit());
            let Some(young) = (recent_commits.len() > YOUNG_FOR_CHECKS).then(|| recent_commits.pop_front()).flatten()
            else {
                continue;
            };
            let Some(timeline) = state.timeline().filter(|_| self.heartbeats.is_crowded(state)) else { continue };
            let oldest = self.oldest_snapshot();
            if oldest < young && oldest >= timeline.released_before {
                let before = CommitNumber(oldest.0.midpoint(young.0)).next();
                tracing::warn!(
                    "old snapshots take too much memory, so those before commit {before} are read as history"
                );
                let _tried_again_soon = self.change_timeline(TimelineChange::ReleaseBefore(before)).await;
            }
        }
    }

    async fn expire_history(self: &Arc<Self>) -> Infallible {
        let mut looked_at: Option<Instant> = None;
        let mut last_shed = None;
        loop {
            sleep(CHECK_INTERVAL).await;
            let state = &self.applied().state;
            let Some(timeline) = state.timeline().filter(|timeline| !timeline.keep.is_zero()) else { continue };
            let (by_one, by_both) = self.heartbeats.shed_floors(state);
            let has_shed = by_one > last_shed;
            last_shed = last_shed.max(by_one);
            let is_pressed = has_shed || by_both > Some(timeline.floor);
            if !is_pressed && looked_at.is_some_and(|at| at.elapsed() < timeline.keep / FLOOR_STEPS) {
                continue;
            }
            looked_at = Some(Instant::now());
            let oldest = micros(SystemTime::now()).saturating_sub(timeline.keep.as_micros() as i64);
            if !is_pressed && oldest < timeline.since {
                continue;
            }
            // While one copy of a segment has it, the other may yet take it back.
            let (floor, since) =
                self.find_floor(timeline, oldest, by_both.unwrap_or_default().max(timeline.floor)).await;
            if has_shed {
                tracing::warn!("a disk is short of room, and a copy has given up its oldest history");
            }
            if has_shed || floor > timeline.floor {
                let change = TimelineChange::Expire { floor, since, shed_at: has_shed.then(SystemTime::now) };
                let _tried_again_later = self.change_timeline(change).await;
            }
        }
    }

    /// The latest commit at a time, or `at_least` if that is later, and when it was made. If the page that says so
    /// cannot be read, the answer is earlier.
    async fn find_floor(&self, timeline: &Timeline, time: i64, at_least: CommitNumber) -> (CommitNumber, i64) {
        let within = |stretch: &Stretch| {
            let floor = stretch.commit_at(time).max(at_least).min(stretch.through());
            (floor, stretch.time_of(floor))
        };
        if time >= timeline.tail.since || at_least >= timeline.tail.after {
            return within(&timeline.tail);
        }
        let Some(page) = timeline.pages.iter().rev().find(|page| page.since <= time || page.after <= at_least) else {
            return (timeline.floor, timeline.since);
        };
        let read = async {
            let log = LocalLog { log: self.log.clone(), pins: self.pins.clone() };
            log.read_page(page, &self.snapshot().await?, &self.route(PAGE_SEGMENT).await?).await
        };
        match timeout(READ_TIMEOUT, read).await {
            Ok(Ok(contents)) => within(&contents.stretch),
            _ => (page.after, page.since),
        }
    }
}
