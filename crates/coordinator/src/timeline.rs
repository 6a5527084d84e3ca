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
    Command, MAX_CLOCK_LAG, Page, PageContents, ReadPage, Rejection, Stretch, Timeline, TimelineChange, WritePage,
    micros,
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
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Each step of the floor has the copies rewrite a chunk, so it takes only so many in the time that history is kept.
const FLOOR_STEPS: u32 = 1000;
/// After the clock has leapt, or the cluster has been down, history ages at most so many times as fast as time passes.
const MAX_AGING_RATE: i64 = 10;
/// How far history has aged is logged once in each step of the floor, within these bounds.
const MIN_AGING_STEP: Duration = Duration::from_secs(5);
const MAX_AGING_STEP: Duration = Duration::from_secs(600);

/// All that one transaction asks of history. It does no harm if it is made twice.
#[derive(Clone)]
pub struct HistoryChange {
    /// Tells a repeated request from another for the same names.
    pub made_at: SystemTime,
    /// Names for the latest snapshot, each with its owner.
    pub kept: Vec<(String, RoleId)>,
    /// Each with its `made_at`, since another snapshot may have taken the name.
    pub dropped: Vec<(String, SystemTime)>,
    pub others: Vec<TimelineChange>,
}

impl HistoryChange {
    pub fn new(made_at: SystemTime) -> Self {
        Self { made_at, kept: Vec::new(), dropped: Vec::new(), others: Vec::new() }
    }

    /// What it does to this timeline, besides naming a snapshot.
    pub fn changes_to(&self, timeline: Option<&Timeline>) -> Vec<TimelineChange> {
        let dropped = self.dropped.iter().filter(|(name, made_at)| has_snapshot(timeline, name, *made_at));
        dropped.map(|(name, _)| TimelineChange::DropSnapshot(name.clone())).chain(self.others.clone()).collect()
    }
}

fn has_snapshot(timeline: Option<&Timeline>, name: &str, made_at: SystemTime) -> bool {
    timeline.and_then(|it| it.snapshots.get(name)).is_some_and(|it| micros(it.made_at) == micros(made_at))
}

/// The time from which a new leader goes on aging history. The last commit's will not do, since it may follow a leap.
fn aged_to(timeline: &Timeline) -> i64 {
    match (timeline.aged_to, timeline.since) {
        (0, 0) => timeline.tail.until(),
        (0, since) => timeline.tail.until().min(since.saturating_add(timeline.keep.as_micros() as i64)),
        (logged, since) => logged.max(since),
    }
}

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
    /// Makes all of it, or none. If history has been off, it is on again by the time that this returns, unless no page
    /// can be written yet.
    pub async fn change_history(self: &Arc<Self>, change: HistoryChange) -> Result<()> {
        let one_at_a_time = self.writing_page.lock().await;
        self.require_current_log().await?;
        let applied = self.applied();
        let timeline = applied.state.timeline();
        let changes = change.changes_to(timeline);
        let sets_keep = changes.iter().any(|change| matches!(change, TimelineChange::Keep(_)));
        if change.kept.is_empty() {
            self.change_timeline(changes).await?;
        } else if !change.kept.iter().any(|(name, _)| has_snapshot(timeline, name, change.made_at)) {
            for (name, _) in &change.kept {
                timeline.map_or(Ok(()), |timeline| timeline.check_may_name(name))?;
            }
            let (page, _pinned) = self.stage_page().await?;
            let names = change.kept.into_iter().map(|(name, owner)| Some((name, owner, change.made_at)));
            // They share the page, which each seal needs to find staged.
            let seals =
                names.flat_map(|name| [TimelineChange::Stage(page.storage), TimelineChange::Seal { page, name }]);
            let changes = seals.skip(1).chain(changes).collect();
            self.change_timeline(changes).await?;
        }
        drop(one_at_a_time);
        if sets_keep {
            self.await_first_page().await;
        }
        Ok(())
    }

    async fn write_page_if_needed(self: &Arc<Self>) -> Result<()> {
        let _one_at_a_time = self.writing_page.lock().await;
        if self.applied().state.timeline().is_some_and(Timeline::needs_page) {
            self.write_page().await?;
        }
        Ok(())
    }

    /// Puts every moment until now in a page, since a commit that replaces the catalog gives up the tail.
    pub(crate) async fn save_tail(self: &Arc<Self>) -> Result<()> {
        if self.applied().state.timeline().is_none_or(|timeline| timeline.keep.is_zero()) {
            return Ok(());
        }
        self.begin().commit(Changes::default()).await?;
        let _one_at_a_time = self.writing_page.lock().await;
        self.write_page().await
    }

    /// Until a restored catalog is in a page, a DROP cannot be undone. A restore does not fail for want of that.
    pub(crate) async fn await_first_page(self: &Arc<Self>) {
        let _or_else_in_the_background = self.write_page_if_needed().await;
        let deadline = Instant::now() + 2 * RETRY_INTERVAL;
        while self.applied().state.timeline().is_some_and(Timeline::needs_page) && Instant::now() < deadline {
            sleep(CHECK_INTERVAL / 20).await;
        }
    }

    /// The changes make one entry of the log. Each would be refused by itself there, so they are tried out first.
    async fn change_timeline(&self, changes: Vec<TimelineChange>) -> Result<()> {
        let refusal = |rejection| match rejection {
            Rejection::Failed(error) => error,
            Rejection::Superseded => SqlError::interrupted("the cluster changed meanwhile"),
        };
        self.require_current_log().await?;
        let commands: Vec<_> = changes.into_iter().map(Command::Timeline).collect();
        let mut trial = self.applied().state.clone();
        commands.iter().try_for_each(|command| trial.apply(self.term(), command).map(drop)).map_err(refusal)?;
        let outcomes = self.log.propose(self.term(), commands).await.ok_or_else(|| refusal(Rejection::Superseded))?;
        outcomes.into_iter().try_for_each(|outcome| outcome.map(drop)).map_err(refusal)
    }

    pub(crate) async fn keep_timeline(self: &Arc<Self>) -> Infallible {
        tokio::select! {
            never = self.write_pages() => never,
            never = self.expire_history() => never,
            never = self.release_old_snapshots() => never,
            never = self.note_setbacks() => never,
        }
    }

    /// Commits show a setback only from the first after it, and only as far as the last before it. This sees all of it.
    async fn note_setbacks(&self) -> Infallible {
        let mut given = self.applied().state.timeline().map_or(0, |timeline| timeline.tail.until());
        let mut looked_at = Instant::now();
        loop {
            sleep(CLOCK_CHECK_INTERVAL).await;
            // The clock may have gone back at any time since the last look. It is read second, or a pause here would look like that.
            let unseen = looked_at.elapsed().as_micros() as i64;
            let now = micros(self.log.clock.now());
            let stretch = now - unseen..given + unseen;
            let change = TimelineChange::SetBack { shown: stretch.start, given: stretch.end };
            let must_note = now < given + unseen - MAX_CLOCK_LAG;
            let noted_at = Instant::now();
            if !must_note || self.change_timeline(vec![change]).await.is_ok() {
                if must_note {
                    tracing::warn!("the clocks have gone back by {} s", (given - now) / 1_000_000);
                    self.archiver.new_setbacks.lock().push(stretch);
                    self.archiver.hurry();
                }
                given = now;
                looked_at = noted_at;
            }
        }
    }

    async fn write_pages(self: &Arc<Self>) -> Infallible {
        loop {
            let is_wanted = timeout(CHECK_INTERVAL / 4, self.ddl_pacer.page_wanted.notified()).await.is_ok();
            let one_at_a_time = self.writing_page.lock().await;
            let state = &self.applied().state;
            if (is_wanted || state.timeline().is_some_and(Timeline::needs_page))
                && !state.is_being_replaced()
                && let Err(error) = self.write_page().await
            {
                tracing::info!("could not write a page of the timeline: {error}");
                drop(one_at_a_time);
                let epoch = state.membership(PAGE_SEGMENT).epoch;
                *self.ddl_pacer.page_failed_in.lock() = Some(epoch);
                let has_new_members = self.membership_where(|now| now.membership(PAGE_SEGMENT).epoch != epoch);
                let _changed_or_due = timeout(RETRY_INTERVAL, has_new_members).await;
            }
        }
    }

    async fn write_page(self: &Arc<Self>) -> Result<()> {
        let (page, _pinned) = self.stage_page().await?;
        self.change_timeline(vec![TimelineChange::Seal { page, name: None }]).await
    }

    /// Writes the tail to a page, which is still to be sealed.
    async fn stage_page(self: &Arc<Self>) -> Result<(Page, Snapshot)> {
        let storage = StorageId::temporary(self.fresh_id());
        self.change_timeline(vec![TimelineChange::Stage(storage)]).await?;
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
        Ok((page, snapshot))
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
                let _tried_again_soon = self.change_timeline(vec![TimelineChange::ReleaseBefore(before)]).await;
            }
        }
    }

    async fn expire_history(self: &Arc<Self>) -> Infallible {
        let mut looked_at: Option<Instant> = None;
        let mut last_shed = None;
        let aged_to = self.applied().state.timeline().map(aged_to);
        let mut limit = aged_to.filter(|time| *time > 0).unwrap_or_else(|| micros(self.log.clock.now()));
        loop {
            let began = Instant::now();
            sleep(CHECK_INTERVAL).await;
            let now = micros(self.log.clock.now()).min(limit + MAX_AGING_RATE * began.elapsed().as_micros() as i64);
            limit = limit.max(now);
            let state = &self.applied().state;
            let Some(timeline) = state.timeline().filter(|timeline| !timeline.keep.is_zero()) else {
                limit = micros(self.log.clock.now());
                continue;
            };
            let step = (timeline.keep / FLOOR_STEPS).clamp(MIN_AGING_STEP, MAX_AGING_STEP);
            if now - timeline.aged_to >= step.as_micros() as i64 {
                let _tried_again_soon = self.change_timeline(vec![TimelineChange::AgeTo(now)]).await;
            }
            let (by_one, by_both) = self.heartbeats.shed_floors(state);
            let has_shed = by_one > last_shed;
            last_shed = last_shed.max(by_one);
            let is_pressed = has_shed || by_both > Some(timeline.floor);
            if !is_pressed && looked_at.is_some_and(|at| at.elapsed() < timeline.keep / FLOOR_STEPS) {
                continue;
            }
            looked_at = Some(Instant::now());
            let oldest = now.saturating_sub(timeline.keep.as_micros() as i64);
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
                let change = TimelineChange::Expire { floor, since, shed_at: has_shed.then(model::clock::now) };
                let _tried_again_later = self.change_timeline(vec![change]).await;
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
