//! Finds the commit that a moment names, and the catalog of that commit, from the [`Timeline`] and its pages.
//!
//! Each coordinator does so by itself, and keeps the few pages and catalogs that it used last.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use coordinator::{Changes, HistoryChange, PAGE_SEGMENT};
use model::catalog::{Catalog, Drift, Moment, Past};
use model::{CommitNumber, ObjectId, Result, Retry, SqlError, SqlState, StorageId};
use protocol::{Holders, Page, PageContents, Stretch, Timeline};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::handle::RETRY_FOR;
use crate::link::Link;
use crate::locator::{RETRY_PAUSE, no_leader};
use crate::requests::ChangeHistory;
use crate::{LeaderHandle, Snapshot};

/// The encodings of the cached pages take at most this much, besides the latest. So do those of the catalogs.
const CACHE_BYTES: u64 = 4 << 20;
const MAX_CACHED: usize = 8;
/// How long a read waits for the leader's clock to reach a moment that has passed by this coordinator's.
const MAX_CLOCK_WAIT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct PastCache {
    /// Its lock is held while a page is read, so that many sessions read it once, and only one is decoded at a time.
    cached: Mutex<Cached>,
}

#[derive(Default)]
struct Cached {
    pages: Recent<StorageId, Arc<PageContents>>,
    /// By the commit that made them, and without temporary tables.
    catalogs: Recent<CommitNumber, Catalog>,
}

struct Recent<K, V>(VecDeque<(K, V, u64)>);

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<K: PartialEq, V: Clone> Recent<K, V> {
    fn get(&mut self, key: &K) -> Option<V> {
        let entry = self.0.remove(self.0.iter().position(|(known, ..)| known == key)?)?;
        self.0.push_front(entry);
        self.0.front().map(|(_, value, _)| value.clone())
    }

    fn insert(&mut self, key: K, value: V, bytes: u64) {
        while self.0.len() >= MAX_CACHED || self.0.iter().map(|(.., bytes)| bytes).sum::<u64>() > CACHE_BYTES {
            self.0.pop_back();
        }
        self.0.push_front((key, value, bytes));
    }
}

fn too_old() -> SqlError {
    SqlError::history_gone("it is older than the oldest that is kept")
}

fn in_gap() -> SqlError {
    SqlError::history_gone("its definitions were not recorded")
}

fn in_the_future() -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "that moment is in the future")
}

impl LeaderHandle {
    /// Returns `now`, or a later snapshot, in which the moment means the commit that it will always mean.
    ///
    /// Commits that are under way may have earlier times, and so may those of a later leader whose clock is behind. But
    /// the timeline's times never fall, so a moment is settled once any commit has a later time. An empty one will do.
    pub async fn settle(&self, moment: &Moment, mut now: Snapshot) -> Result<Snapshot> {
        let Moment::Time(time) = *moment else { return Ok(now) };
        let began = Instant::now();
        let mut has_committed = false;
        while let Some(latest) = now.state().timeline().map(|it| it.tail.until()).filter(|latest| *latest <= time) {
            if time > model::clock::now_micros() {
                return Err(in_the_future());
            }
            if has_committed {
                let behind = Duration::from_micros(time.abs_diff(latest));
                if behind > MAX_CLOCK_WAIT {
                    return Err(in_the_future().detail("This coordinator's clock is ahead of the cluster's."));
                }
                sleep(behind).await;
            }
            has_committed = self.begin().await?.commit(Changes::default()).await.is_ok();
            if !has_committed {
                if began.elapsed() > RETRY_FOR {
                    return Err(no_leader());
                }
                sleep(RETRY_PAUSE).await;
            }
            now = self.snapshot().await?;
        }
        Ok(now)
    }

    /// `now` must have [settled](Self::settle) the moment. Also returns about how many bytes the encoding of the catalog takes, if
    /// that is not shared with the present one.
    pub async fn past(&self, moment: &Moment, now: &Snapshot) -> Result<(Past, u64)> {
        let timeline = now.state().timeline();
        let named = match (moment, timeline) {
            (Moment::Named(name), Some(timeline)) => Some(timeline.snapshot(name)?.page),
            (Moment::Named(name), None) => return Err(protocol::no_such_snapshot(name)),
            _ => None,
        };
        let timeline = timeline.ok_or_else(too_old)?;
        let commit = match *moment {
            Moment::Time(time) => self.commit_at(time, timeline, now).await?,
            Moment::Commit(commit) => commit,
            Moment::Named(_) => named.map_or(now.commit(), |page| page.through),
        };
        let is_named = timeline.is_named(commit);
        if commit < timeline.floor && !is_named {
            return Err(too_old());
        }
        let (then, bytes) = self.catalog_at(commit, timeline, now).await?;
        let purged = timeline.purged.iter().filter(|(_, purge)| commit < purge.floor && !is_named);
        let past = Past {
            commit,
            catalog: then.with_rights_of(now.catalog()),
            drift: Arc::new(Drift {
                then,
                now: now.catalog().clone(),
                dropped: timeline.dropped_access(),
                is_history: true,
            }),
            purged: purged.map(|(storage, _)| *storage).collect(),
        };
        Ok((past, bytes))
    }

    async fn commit_at(&self, time: i64, timeline: &Timeline, now: &Snapshot) -> Result<CommitNumber> {
        if timeline.is_in_doubt(time, model::clock::now_micros()) {
            return Err(SqlError::history_gone(
                "the clocks were set back, so its commits cannot be told by their dates",
            )
            .hint("Named snapshots and UNDROP do not go by the clocks."));
        }
        if time >= timeline.tail.since {
            return Ok(timeline.tail.commit_at(time));
        }
        let page = timeline.pages.iter().rev().find(|page| page.since <= time).ok_or_else(too_old)?;
        // The next stretch begins with the time of this page's last commit, unless there is a gap.
        if time > page.until {
            return Err(in_gap());
        }
        Ok(self.page(page, now).await?.stretch.commit_at(time))
    }

    async fn catalog_at(&self, commit: CommitNumber, timeline: &Timeline, now: &Snapshot) -> Result<(Catalog, u64)> {
        let named = timeline.snapshots.values().map(|snapshot| &snapshot.page);
        let mut pages = timeline.pages.iter().chain(named).filter(|page| page.through == commit);
        let holder =
            pages.next().or_else(|| timeline.pages.iter().find(|page| (page.after..page.through).contains(&commit)));
        let (stretch, at_end, bytes) = match holder {
            _ if commit >= timeline.tail.after => (timeline.tail.clone(), now.catalog().clone(), 0),
            Some(page) => {
                let contents = self.page(page, now).await?;
                (contents.stretch.clone(), contents.catalog.clone(), page.bytes)
            }
            None => return Err(in_gap()),
        };
        let made_by = stretch.ddl().map(|(of, _)| of).rfind(|of| *of <= commit).unwrap_or(stretch.after);
        let is_at_end = stretch.ddl().all(|(of, _)| of <= commit);
        let start = timeline.pages.iter().find(|page| page.through == stretch.after);
        let bytes = if is_at_end { bytes } else { start.map_or(0, |page| page.bytes) + stretch.ddl_bytes() };
        if let Some(catalog) = self.locator.past.cached.lock().await.catalogs.get(&made_by) {
            return Ok((catalog, bytes));
        }
        let (catalog, stretch) = match start {
            _ if is_at_end => (at_end, Stretch::default()),
            Some(page) => (self.page(page, now).await?.catalog.clone(), stretch),
            None if stretch.after == CommitNumber(0) => {
                (Catalog::before_first(stretch.ddl().flat_map(|(_, changes)| changes), &at_end), stretch)
            }
            None => return Err(in_gap()),
        };
        let replay = move || {
            let mut ddl = stretch.ddl().take_while(|(of, _)| *of <= commit);
            ddl.try_fold(catalog, |catalog, (_, changes)| catalog.with(changes))?.without_temporary_schemas()
        };
        let mut cached = self.locator.past.cached.lock().await;
        let catalog = tokio::task::spawn_blocking(replay).await.map_err(interconnect::task_failed)??;
        cached.catalogs.insert(made_by, catalog.clone(), bytes);
        Ok((catalog, bytes))
    }

    async fn page(&self, page: &Page, now: &Snapshot) -> Result<Arc<PageContents>> {
        let mut cached = self.locator.past.cached.lock().await;
        if let Some(contents) = cached.pages.get(&page.storage) {
            return Ok(contents);
        }
        let began = Instant::now();
        loop {
            let route = self.primaries(&[PAGE_SEGMENT], None).await?.pop();
            let route = route.ok_or_else(|| SqlError::internal("the leader named no primary"))?;
            match self.log.read_page(page, now, &route).await.map(Arc::new) {
                Ok(contents) => {
                    cached.pages.insert(page.storage, contents.clone(), page.bytes);
                    return Ok(contents);
                }
                Err(error) if error.retry == Retry::AfterInterruption && began.elapsed() < RETRY_FOR => {
                    sleep(RETRY_PAUSE).await
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// What the timeline tells of every table.
    pub async fn holders(&self, now: &Snapshot) -> Result<Holders> {
        let mut holders = Holders::default();
        let Some(timeline) = now.state().timeline() else { return Ok(holders) };
        for page in &timeline.pages {
            let contents = self.page(page, now).await?;
            holders.note(&contents.stretch, &contents.catalog);
        }
        holders.note(&timeline.tail, now.catalog());
        Ok(holders)
    }

    /// Every storage that a table or its partitions have had, as far back as the timeline goes, but for those that another has now.
    pub async fn storages_ever_of(&self, table: ObjectId, now: &Snapshot) -> Result<Vec<StorageId>> {
        let mut storages = self.holders(now).await?.storages_of(|holder| holder == table);
        for storage in now.catalog().tables().filter(|other| other.id != table).flat_map(|other| other.storages()) {
            storages.remove(&storage);
        }
        Ok(storages.into_iter().collect())
    }

    /// Any error but 08007 means that none of it was made.
    pub async fn change_history(&self, change: HistoryChange) -> Result<()> {
        let mut requests = 0;
        let request = |link: &Link| {
            requests += 1;
            let HistoryChange { made_at, kept, dropped, others } = change.clone();
            ChangeHistory { link: link.id, made_at, kept, dropped, others }
        };
        let outcome = self.ask(request).await.map(drop);
        outcome.map_err(|error| match requests > 1 || requests == 1 && error == no_leader() {
            true => SqlError::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, "history may or may not have changed")
                .detail(error.message.clone()),
            false => error,
        })
    }
}
