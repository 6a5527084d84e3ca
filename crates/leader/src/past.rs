//! Finds the commit that a moment names, and the catalog of that commit, from the [`Timeline`] and its pages.
//!
//! Each coordinator does so by itself, and keeps the few pages and catalogs that it used last. One that a statement
//! is still reading is never decoded a second time, and is charged once however many read it.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use coordinator::{Changes, HistoryChange, PAGE_SEGMENT};
use memory::{Account, Reservation};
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
/// A catalog takes about so many times the memory of its encoding.
const MEMORY_PER_BYTE: usize = 4;
/// How long a read waits for the leader's clock to reach a moment that has passed by this coordinator's.
const MAX_CLOCK_WAIT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct PastCache {
    /// Its lock is held while a page is read, so that many sessions read it once, and only one is decoded at a time.
    cached: Mutex<Cached>,
}

#[derive(Default)]
struct Cached {
    pages: Recent<StorageId, PageContents>,
    /// By the commit that made them, and without temporary tables.
    catalogs: Recent<CommitNumber, SharedCatalog>,
}

struct SharedCatalog {
    catalog: Catalog,
    memory: parking_lot::Mutex<Weak<PastMemory>>,
}

/// What it costs to hold a catalog of the past.
pub struct PastCost {
    /// About the size of its encoding, or 0 if it is shared with the present one.
    pub bytes: u64,
    shared: Arc<SharedCatalog>,
}

/// Accounts for a catalog of the past.
pub struct PastMemory {
    reservation: Reservation,
    _shared: Option<Arc<SharedCatalog>>,
}

impl PastCost {
    /// For the catalog as it was given. Its first reader opens an account for all of them.
    pub fn share(&self, session: &Account) -> Result<Arc<PastMemory>> {
        let bytes = self.bytes as usize * MEMORY_PER_BYTE;
        let mut memory = self.shared.memory.lock();
        if let Some(memory) = memory.upgrade().filter(|memory| memory.reservation.size() >= bytes) {
            return Ok(memory);
        }
        let reservation = session.broker().client_account().keep(bytes)?;
        let made = Arc::new(PastMemory { reservation, _shared: Some(self.shared.clone()) });
        *memory = Arc::downgrade(&made);
        Ok(made)
    }

    /// For a session's own copy of it, in which definitions of only so many bytes are not today's.
    pub fn keep_part(&self, session: &Account, unshared_bytes: usize) -> Result<Arc<PastMemory>> {
        let reservation = session.keep(unshared_bytes.min(self.bytes as usize) * MEMORY_PER_BYTE)?;
        Ok(Arc::new(PastMemory { reservation, _shared: None }))
    }
}

struct Recent<K, V> {
    kept: VecDeque<(K, Arc<V>, u64)>,
    /// Those that were evicted, and that somebody may still hold.
    evicted: Vec<(K, Weak<V>)>,
}

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Self { kept: VecDeque::new(), evicted: Vec::new() }
    }
}

impl<K: PartialEq, V> Recent<K, V> {
    fn get(&mut self, key: &K) -> Option<Arc<V>> {
        let Some(position) = self.kept.iter().position(|(known, ..)| known == key) else {
            return self.evicted.iter().filter(|(known, _)| known == key).find_map(|(_, value)| value.upgrade());
        };
        let entry = self.kept.remove(position)?;
        self.kept.push_front(entry);
        self.kept.front().map(|(_, value, _)| value.clone())
    }

    fn insert(&mut self, key: K, value: Arc<V>, bytes: u64) {
        while self.kept.len() >= MAX_CACHED || self.kept.iter().map(|(.., bytes)| bytes).sum::<u64>() > CACHE_BYTES {
            self.evicted.extend(self.kept.pop_back().map(|(key, value, _)| (key, Arc::downgrade(&value))));
        }
        self.evicted.retain(|(_, value)| value.strong_count() > 0);
        self.kept.push_front((key, value, bytes));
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

    /// `now` must have [settled](Self::settle) the moment.
    pub async fn past(&self, moment: &Moment, now: &Snapshot) -> Result<(Past, PastCost)> {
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
        let cost = self.catalog_at(commit, timeline, now).await?;
        let then = cost.shared.catalog.clone();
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
        Ok((past, cost))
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

    async fn catalog_at(&self, commit: CommitNumber, timeline: &Timeline, now: &Snapshot) -> Result<PastCost> {
        let named = timeline.snapshots.values().map(|snapshot| &snapshot.page);
        let mut pages = timeline.pages.iter().chain(named).filter(|page| page.through == commit);
        let holder =
            pages.next().or_else(|| timeline.pages.iter().find(|page| (page.after..page.through).contains(&commit)));
        // While a page is held, others do not decode it again.
        let (stretch, at_end, bytes, _page) = match holder {
            _ if commit >= timeline.tail.after => (timeline.tail.clone(), now.catalog().clone(), 0, None),
            Some(page) => {
                let contents = self.page(page, now).await?;
                (contents.stretch.clone(), contents.catalog.clone(), page.bytes, Some(contents))
            }
            None => return Err(in_gap()),
        };
        let made_by = stretch.ddl().map(|(of, _)| of).rfind(|of| *of <= commit).unwrap_or(stretch.after);
        let is_at_end = stretch.ddl().all(|(of, _)| of <= commit);
        let start = timeline.pages.iter().find(|page| page.through == stretch.after);
        let bytes = if is_at_end { bytes } else { start.map_or(0, |page| page.bytes) + stretch.ddl_bytes() };
        if let Some(shared) = self.locator.past.cached.lock().await.catalogs.get(&made_by) {
            return Ok(PastCost { bytes, shared });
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
        if let Some(shared) = cached.catalogs.get(&made_by) {
            return Ok(PastCost { bytes, shared });
        }
        let catalog = tokio::task::spawn_blocking(replay).await.map_err(interconnect::task_failed)??;
        let shared = Arc::new(SharedCatalog { catalog, memory: Default::default() });
        cached.catalogs.insert(made_by, shared.clone(), bytes);
        Ok(PastCost { bytes, shared })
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
