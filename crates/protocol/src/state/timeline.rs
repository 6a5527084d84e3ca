//! What the log keeps of the past: when each commit was made, what the catalog was, and which snapshots are kept.
//!
//! The latest commits' times and DDL are the *tail*. Before that grows large, the leader writes it, with the catalog at
//! its end, to a *page*: a storage of segment 0 that no table has. Pages are mirrored, rebuilt and scrubbed as tables
//! are. The catalog at any commit is then that of the page before, with some DDL applied. A named snapshot is a page
//! that never expires.
//!
//! Invariant: everything here has a limit, so the state does not grow with the history.

use std::ops::Deref;
use std::time::{Duration, SystemTime};

use imbl::{OrdMap, Vector};
use model::catalog::{Access, Catalog, CatalogChange, DroppedAccess, LastSchema, QualifiedName, Relation};
use model::version::FormatVersion;
use model::{CommitNumber, ObjectId, RoleId, SqlError, SqlState, StorageId, codec};

use super::{ClusterState, CommitRecord, Rejection, require};
use crate::{Erasure, HistoryOrder, MAX_CLOCK_LAG, Setbacks};

pub const DEFAULT_KEEP: Duration = Duration::from_secs(7 * 24 * 3600);
const BYTES_PER_TIME: usize = 9;
/// A page is due at this size of the tail, which is 32 hours of a commit each second.
const PAGE_BYTES: usize = 1 << 20;
/// A tail that cannot be written is given up at this size, and the timeline has a gap. The most DDL that one
/// transaction may add must fit.
const MAX_TAIL_BYTES: usize = 10 << 20;
/// Room for some hundreds of millions of commits.
const MAX_PAGES: usize = 4096;
const MAX_SNAPSHOTS: usize = 1000;
const MAX_PURGED: usize = 50_000;
pub(super) const MAX_DROPPED: usize = 10_000;

#[derive(Clone, Debug, PartialEq)]
pub struct Timeline {
    pub keep: Duration,
    /// The oldest unnamed snapshot that is kept.
    pub floor: CommitNumber,
    /// When that commit was made, or a little earlier.
    pub since: i64,
    /// Oldest first. The first may be kept only for its catalog.
    pub pages: Vector<Page>,
    pub tail: Stretch,
    /// The storage to which a page is being written.
    pub(crate) staged: Option<StorageId>,
    pub snapshots: OrdMap<String, NamedSnapshot>,
    pub purged: OrdMap<StorageId, Purge>,
    /// Oldest first.
    pub dropped: Vector<DroppedObject>,
    /// Tables whose past is gone from here, though a follower may still have it. A purge can name them. Oldest first.
    /// A materialized view is listed as soon as it is dropped, since `dropped` lacks its name.
    /// It is kept from cluster version 6, once the cluster has an archive.
    pub(crate) forgotten: Option<Vector<DroppedObject>>,
    /// When history was last given up for lack of room.
    pub shed_at: Option<SystemTime>,
    /// Transactions must let go of their snapshots of earlier commits, and read them as history.
    pub released_before: CommitNumber,
    /// About the time by which history last expired. It trails clocks that have leapt. Zero below cluster version 5.
    pub aged_to: i64,
    /// It is kept from cluster version 5.
    pub(crate) setbacks: Option<Setbacks>,
    /// It is kept from cluster version 5.
    pub(crate) erasure: Option<Erasure>,
}

/// Consecutive commits. Times are in microseconds since 1970, as their leaders proposed them, and never fall.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Stretch {
    pub after: CommitNumber,
    /// From when `after` was the latest commit.
    pub since: i64,
    pub(crate) times: Vector<i64>,
    pub(crate) ddl: Vector<(CommitNumber, Vec<CatalogChange>)>,
    pub(crate) ddl_bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Page {
    pub storage: StorageId,
    pub after: CommitNumber,
    pub since: i64,
    pub through: CommitNumber,
    pub until: i64,
    /// The length of its [`PageContents`].
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub struct PageContents {
    pub stretch: Stretch,
    /// As of the end of the stretch.
    pub catalog: Catalog,
}

#[derive(Clone, Debug, PartialEq)]
pub struct NamedSnapshot {
    pub page: Page,
    pub owner: RoleId,
    pub made_at: SystemTime,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Purge {
    /// The storage's oldest unnamed snapshot that is kept.
    pub floor: CommitNumber,
    /// Whether no table had the storage by then. The copies do not know just when it was dropped, so they are told to
    /// keep no unnamed snapshot of it at all.
    pub(crate) was_dropped: bool,
    /// Rises from each purge to the next, from cluster version 5. Zero if followers are not told of it.
    pub serial: u64,
    /// The table that was purged, from cluster version 5. A follower may know of other storages that it has had.
    pub table: Option<ObjectId>,
}

/// Something that has left the catalog, with the owner and the grants that it had last.
#[derive(Clone, Debug, PartialEq)]
pub struct DroppedObject {
    pub commit: CommitNumber,
    pub at: i64,
    pub id: ObjectId,
    pub access: Access,
    /// Its name, if it was a table that can be brought back.
    pub table: Option<QualifiedName>,
    /// The schema that it was in, if it was a relation. It is kept from cluster version 5.
    pub(crate) schema: Option<ObjectId>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum TimelineChange {
    Keep(Duration),
    Expire {
        floor: CommitNumber,
        since: i64,
        shed_at: Option<SystemTime>,
    },
    ReleaseBefore(CommitNumber),
    AgeTo(i64),
    /// The leader's clock has gone back from `given` to `shown`.
    SetBack {
        shown: i64,
        given: i64,
    },
    Stage(StorageId),
    /// Adds the staged page, whose rows have been committed.
    Seal {
        page: Page,
        name: Option<(String, RoleId, SystemTime)>,
    },
    DropSnapshot(String),
    /// Their segment has lost pages, so unnamed history begins anew.
    LosePages,
    /// Gives up the unnamed snapshots of these storages that are older than `floor`.
    Purge {
        storages: Vec<StorageId>,
        floor: CommitNumber,
        table: Option<ObjectId>,
    },
}

pub fn micros(time: SystemTime) -> i64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as i64
}

impl Stretch {
    pub fn through(&self) -> CommitNumber {
        CommitNumber(self.after.0 + self.times.len() as u64)
    }

    pub fn until(&self) -> i64 {
        self.times.back().copied().unwrap_or(self.since)
    }

    /// The latest commit at a time that is not before `since`.
    pub fn commit_at(&self, time: i64) -> CommitNumber {
        let later = self.times.binary_search_by(|at| at.cmp(&time).then(std::cmp::Ordering::Less));
        CommitNumber(self.after.0 + later.unwrap_or_else(|position| position) as u64)
    }

    /// When a commit of the stretch was made, or `after`.
    pub fn time_of(&self, commit: CommitNumber) -> i64 {
        let position = commit.0.checked_sub(self.after.0 + 1);
        position.and_then(|position| self.times.get(position as usize)).copied().unwrap_or(self.since)
    }

    pub fn ddl_bytes(&self) -> u64 {
        self.ddl_bytes as u64
    }

    /// The changes of each commit that made any.
    pub fn ddl(&self) -> impl DoubleEndedIterator<Item = (CommitNumber, &[CatalogChange])> {
        self.ddl.iter().map(|(commit, changes)| (*commit, changes.deref()))
    }

    /// How much more it may take as the tail, before it is given up.
    pub fn spare_bytes(&self) -> usize {
        MAX_TAIL_BYTES.saturating_sub(self.bytes())
    }

    fn bytes(&self) -> usize {
        self.times.len() * BYTES_PER_TIME + self.ddl_bytes
    }

    fn forget_through(&mut self, commit: CommitNumber) {
        while self.after < commit
            && let Some(time) = self.times.pop_front()
        {
            self.after = self.after.next();
            self.since = time;
        }
        while self.ddl.front().is_some_and(|(of, _)| *of <= commit)
            && let Some((_, changes)) = self.ddl.pop_front()
        {
            self.ddl_bytes = self.ddl_bytes.saturating_sub(codec::encoded_size(&changes));
        }
    }
}

impl Timeline {
    fn beginning(after: CommitNumber, since: i64) -> Timeline {
        let (pages, staged, snapshots, purged, dropped, shed_at, released_before) = Default::default();
        let tail = Stretch { after, since, ..Stretch::default() };
        Timeline {
            keep: DEFAULT_KEEP,
            floor: after,
            since,
            pages,
            tail,
            staged,
            snapshots,
            purged,
            dropped,
            forgotten: None,
            shed_at,
            released_before,
            aged_to: 0,
            setbacks: None,
            erasure: None,
        }
    }

    /// Whether the clocks may have shown a time twice. `now` is what they show, which the log may not have heard of yet.
    pub fn is_in_doubt(&self, time: i64, now: i64) -> bool {
        let latest = self.tail.until();
        let just_now = now - model::clock::TOLERANCE.as_micros() as i64;
        self.setbacks.as_ref().is_some_and(|setbacks| setbacks.put_in_doubt(time))
            || now < latest - MAX_CLOCK_LAG && (just_now..latest).contains(&time)
    }

    /// For how long history is kept, unless that is the default.
    pub fn chosen_keep(&self) -> Option<Duration> {
        Some(self.keep).filter(|keep| *keep != DEFAULT_KEEP)
    }

    /// Whether the tail is long, or no page has the catalog from which it starts.
    pub fn needs_page(&self) -> bool {
        let has_start = self.tail.after == self.pages.back().map_or(CommitNumber(0), |page| page.through);
        !self.keep.is_zero() && (self.tail.bytes() >= PAGE_BYTES || !has_start)
    }

    /// The storages of the pages that unnamed history reads, or soon will.
    pub fn page_storages(&self) -> impl Iterator<Item = StorageId> {
        self.pages.iter().map(|page| page.storage).chain(self.staged)
    }

    pub fn is_named(&self, commit: CommitNumber) -> bool {
        self.snapshots.values().any(|snapshot| snapshot.page.through == commit)
    }

    pub fn check_may_name(&self, name: &str) -> model::Result<()> {
        if self.snapshots.contains_key(name) {
            return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, format!("snapshot \"{name}\" already exists")));
        }
        if self.snapshots.len() >= MAX_SNAPSHOTS {
            let problem = format!("a cluster may keep at most {MAX_SNAPSHOTS} named snapshots");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, problem));
        }
        Ok(())
    }

    pub fn snapshot(&self, name: &str) -> model::Result<&NamedSnapshot> {
        self.snapshots.get(name).ok_or_else(|| no_such_snapshot(name))
    }

    /// The last drop of each table that `catalog` lacks, newest first. Its schema has the name that it has there.
    pub fn dropped_tables<'a>(
        &'a self,
        catalog: &'a Catalog,
    ) -> impl Iterator<Item = (QualifiedName, &'a DroppedObject)> {
        last_drops(self.dropped.iter(), catalog)
    }

    /// The same, with those that only a follower may remember.
    pub fn purgeable_tables<'a>(
        &'a self,
        catalog: &'a Catalog,
    ) -> impl Iterator<Item = (QualifiedName, &'a DroppedObject)> {
        last_drops(self.forgotten.iter().flatten().chain(&self.dropped).filter(|it| it.table.is_some()), catalog)
    }

    pub fn dropped_access(&self) -> DroppedAccess {
        let access: DroppedAccess = self.dropped.iter().map(|it| (it.commit, it.id, it.access.clone())).collect();
        access.with_schemas(self.dropped.iter().filter_map(|it| {
            let named = || it.table.as_ref().map(|name| LastSchema::Named(name.schema.clone()));
            Some((it.id, it.schema.map(LastSchema::Known).or_else(named)?))
        }))
    }

    pub(super) fn storages(&self) -> impl Iterator<Item = StorageId> {
        let named = self.snapshots.values().map(|snapshot| &snapshot.page);
        self.page_storages().chain(named.map(|page| page.storage))
    }

    pub(super) fn named_commits(&self) -> Vec<CommitNumber> {
        let mut commits: Vec<_> = self.snapshots.values().map(|snapshot| snapshot.page.through).collect();
        commits.sort_unstable();
        commits
    }

    pub(super) fn purges_for_copies(&self) -> Vec<(StorageId, CommitNumber)> {
        let floor = |purge: &Purge| if purge.was_dropped { CommitNumber(u64::MAX) } else { purge.floor };
        self.purged.iter().map(|(storage, purge)| (*storage, floor(purge))).collect()
    }

    /// Returns whether the copies must be told of more than the floor.
    fn raise_floor(&mut self, floor: CommitNumber) -> bool {
        self.floor = self.floor.max(floor);
        let before = (self.pages.len(), self.purged.len());
        while self.pages.get(1).is_some_and(|next| next.through <= self.floor) {
            self.pages.pop_front();
        }
        if self.keep.is_zero() {
            self.pages.clear();
            self.tail.forget_through(self.floor);
        }
        let start = self.pages.front().map_or((self.tail.after, self.tail.since), |page| (page.through, page.until));
        if start.0 <= self.floor {
            self.since = self.since.max(start.1);
        }
        if self.purged.values().any(|purge| purge.floor <= self.floor) {
            self.purged = self.purged.clone().into_iter().filter(|(_, purge)| purge.floor > self.floor).collect();
        }
        let oldest = self.snapshots.values().map(|snapshot| snapshot.page.through).fold(self.floor, Ord::min);
        while self.dropped.front().is_some_and(|dropped| dropped.commit <= oldest) {
            self.forget_oldest_drop();
        }
        before != (self.pages.len(), self.purged.len())
    }

    fn note_drops(
        &mut self,
        commit: CommitNumber,
        before: &Catalog,
        changes: &[CatalogChange],
        after: &Catalog,
        version: FormatVersion,
    ) {
        let mut gone = DroppedAccess::default();
        gone.note(commit, before, changes, after);
        // A table may have thousands of partitions, and a temporary schema has no history.
        let is_minor = |id: ObjectId| match before.get(id) {
            Some(Relation::Partition(partition)) => after.get(partition.table).is_none(),
            Some(_) => false,
            None => before.schemas().any(|(name, it)| it == id && name.starts_with(model::catalog::TEMP_SCHEMA_PREFIX)),
        };
        for (id, access) in gone.iter().filter(|(id, _)| !is_minor(*id)) {
            let table = before.get(id).and_then(Relation::as_table);
            let view = table.filter(|it| it.materialized.is_some()).map(|it| it.name.clone());
            let table = table.filter(|it| it.external.is_none() && it.materialized.is_none()).map(|it| it.name.clone());
            let schema = before.schema_holding(id).filter(|_| version >= FormatVersion::V5);
            let access = access.clone();
            let dropped = DroppedObject { commit, at: self.tail.until(), id, access, table, schema };
            if view.is_some() {
                self.note_forgotten(DroppedObject { table: view, ..dropped.clone() });
            }
            self.dropped.push_back(dropped);
        }
        while self.dropped.len() > MAX_DROPPED {
            self.forget_oldest_drop();
        }
    }

    fn forget_oldest_drop(&mut self) {
        if let Some(dropped) = self.dropped.pop_front() {
            self.note_forgotten(dropped);
        }
    }

    fn note_forgotten(&mut self, dropped: DroppedObject) {
        let Some(forgotten) = self.forgotten.as_mut().filter(|_| dropped.table.is_some()) else { return };
        let Access { class, owner, database, .. } = dropped.access;
        forgotten.push_back(DroppedObject { access: Access { database, ..Access::new(class, owner) }, ..dropped });
        if forgotten.len() > MAX_DROPPED {
            forgotten.pop_front();
        }
    }

    fn seal(&mut self, page: Page, name: Option<(String, RoleId, SystemTime)>) -> Result<(), Rejection> {
        require(self.staged == Some(page.storage))?;
        if let Some((name, owner, made_at)) = name {
            self.check_may_name(&name).map_err(Rejection::Failed)?;
            self.snapshots.insert(name, NamedSnapshot { page, owner, made_at });
        }
        self.staged = None;
        self.pages.push_back(page);
        self.tail.forget_through(page.through);
        let excess = self.pages.len().saturating_sub(MAX_PAGES);
        self.raise_floor(if excess > 0 { self.pages[excess].through } else { self.floor });
        Ok(())
    }
}

fn last_drops<'a>(
    drops: impl DoubleEndedIterator<Item = &'a DroppedObject>,
    catalog: &'a Catalog,
) -> impl Iterator<Item = (QualifiedName, &'a DroppedObject)> {
    let mut seen = std::collections::HashSet::new();
    let shown = drops.rev().filter(|it| catalog.shows_under(&it.access));
    let last = shown.filter(move |it| catalog.get(it.id).is_none() && seen.insert(it.id));
    last.filter_map(|dropped| Some((catalog.name_within(dropped.schema, dropped.table.as_ref()?), dropped)))
}

pub fn no_such_snapshot(name: &str) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_OBJECT, format!("snapshot \"{name}\" does not exist"))
        .hint("gp_snapshots lists the named snapshots.")
}

impl ClusterState {
    /// There is none until the first commit at cluster version 4.
    pub fn timeline(&self) -> Option<&Timeline> {
        self.timeline.as_ref()
    }

    /// Lowers a horizon so that it stops at a named snapshot before it passes that. The copies then see that a storage
    /// was dropped before the snapshot, and do not keep it for the snapshot's sake.
    pub(super) fn horizon_at_next_snapshot(&self, horizon: CommitNumber) -> CommitNumber {
        let Some((first_drop, _)) = self.dropped.front() else { return horizon };
        let named = self.timeline().into_iter().flat_map(Timeline::named_commits);
        named.filter(|named| named >= first_drop).fold(horizon, Ord::min)
    }

    /// Keeps no history of storages that no table ever had. If they are too many to list, they expire as others do.
    pub(super) fn discard_history_of(&mut self, storages: std::ops::Range<u64>) {
        let purge = Purge { floor: self.commit, was_dropped: true, serial: 0, table: None };
        if let Some(timeline) = &mut self.timeline
            && (storages.end - storages.start) as usize + timeline.purged.len() <= MAX_PURGED / 2
        {
            timeline.purged.extend(storages.map(|storage| (StorageId(storage), purge)));
        }
    }

    /// Gives up the pages and the named snapshots. The commit that replaces the catalog raises the floor.
    pub(super) fn forget_history(&mut self) {
        if let Some(timeline) = &mut self.timeline {
            timeline.pages.clear();
            timeline.snapshots.clear();
            timeline.staged = None;
            // Those that are newer than the archive's moment do not come back, and no DROP says so.
            for table in self.catalog.tables().filter(|table| !table.name.is_temporary()) {
                let Some(access) = self.catalog.access(table.id).cloned() else { continue };
                let (commit, at, name) = (self.commit, timeline.tail.until(), Some(table.name.clone()));
                timeline.note_forgotten(DroppedObject { commit, at, id: table.id, access, table: name, schema: None });
            }
        }
    }

    pub(super) fn history_order(&self) -> Option<HistoryOrder> {
        self.timeline().map(|timeline| HistoryOrder { sweep: self.sweep, floor: timeline.floor })
    }

    /// Whether the latest commit, whose record this is, changed no row and no definition.
    pub fn was_empty(&self, record: &CommitRecord) -> bool {
        record.segments.is_empty() && record.catalog.is_empty() && self.replaced_catalog != Some(record.txn)
    }

    /// Adds the latest commit to the timeline. It must be called once for each, as soon as that is applied. `before` is
    /// the catalog that it changed, if it has DDL.
    pub fn extend_timeline(&mut self, at: SystemTime, record: &CommitRecord, before: Option<&Catalog>) {
        if self.version < FormatVersion::V4 {
            return;
        }
        let commit = self.commit;
        let is_restored = self.replaced_catalog == Some(record.txn);
        // A follower's later catalogs have the same ids as its earlier ones, so its history keeps its meaning.
        let is_caught_up = self.version >= FormatVersion::V5 && self.follower().is_some_and(|it| it.progress.shown > 1);
        let may_be_followed = self.version >= FormatVersion::V6 && self.archive().is_some();
        let timeline = self.timeline.get_or_insert_with(|| Timeline::beginning(CommitNumber(commit.0 - 1), micros(at)));
        if may_be_followed {
            timeline.forgotten.get_or_insert_default();
        }
        let tail = &mut timeline.tail;
        // A timeline that was begun before any commit has no date yet.
        if self.version >= FormatVersion::V5 && tail.until() > 0 {
            let note = if self.version >= FormatVersion::V6 { Setbacks::note } else { Setbacks::note_at_version_5 };
            note(timeline.setbacks.get_or_insert_default(), micros(at), tail.until());
        }
        tail.times.push_back(micros(at).max(tail.until()));
        if let Some(before) = before {
            tail.ddl_bytes += codec::encoded_size(&record.catalog);
            tail.ddl.push_back((commit, record.catalog.clone()));
            timeline.note_drops(commit, before, &record.catalog, &self.catalog, self.version);
        }
        // No list of changes describes the last commit of a restore.
        if is_restored || timeline.tail.bytes() > MAX_TAIL_BYTES {
            timeline.tail.forget_through(commit);
        }
        if is_restored && !is_caught_up || timeline.keep.is_zero() {
            self.sweep += u64::from(timeline.raise_floor(commit));
        }
    }

    pub(super) fn change_timeline(&mut self, change: &TimelineChange) -> Result<(), Rejection> {
        let mut timeline = self.timeline.clone().unwrap_or_else(|| Timeline::beginning(self.commit, 0));
        let mut must_sweep = true;
        match change.clone() {
            TimelineChange::Keep(keep) => {
                let is_longer = keep > timeline.keep && self.version >= FormatVersion::V5;
                if is_longer {
                    timeline.erasure = Some(Erasure { floor: timeline.floor, serial: self.sweep + 1 });
                }
                timeline.keep = keep;
                must_sweep = is_longer || keep.is_zero() && timeline.raise_floor(self.commit);
            }
            TimelineChange::Expire { floor, since, shed_at } => {
                timeline.since = timeline.since.max(since);
                timeline.shed_at = shed_at.or(timeline.shed_at);
                must_sweep = timeline.raise_floor(floor.min(self.commit));
            }
            TimelineChange::ReleaseBefore(commit) => {
                timeline.released_before = timeline.released_before.max(commit);
                must_sweep = false;
            }
            TimelineChange::AgeTo(time) => {
                timeline.aged_to = time;
                must_sweep = false;
            }
            TimelineChange::SetBack { shown, given } => {
                timeline.setbacks.get_or_insert_default().note(shown, given);
                if let Some(archive) = self.archive.as_mut().filter(|_| self.version >= FormatVersion::V7) {
                    archive.setbacks.get_or_insert_default().note(shown, given);
                }
                must_sweep = false;
            }
            TimelineChange::Stage(storage) => must_sweep = timeline.staged.replace(storage).is_some(),
            TimelineChange::Seal { page, name } => {
                // Otherwise a copy may have let go of some of it.
                require(name.is_none() || page.through >= self.horizon)?;
                timeline.seal(page, name)?;
            }
            TimelineChange::LosePages => {
                timeline.pages.clear();
                timeline.staged = None;
                timeline.since = timeline.tail.until();
                timeline.raise_floor(self.commit);
            }
            TimelineChange::DropSnapshot(name) => must_sweep = timeline.snapshots.remove(&name).is_some(),
            TimelineChange::Purge { storages, floor, table } => {
                let live = super::storages_of(&self.catalog);
                for storage in storages {
                    let purge = timeline.purged.entry(storage).or_default();
                    purge.floor = floor.min(self.commit).max(purge.floor);
                    if self.version >= FormatVersion::V5 {
                        purge.serial = self.sweep + 1;
                        purge.table = table;
                    }
                    let is_dropped_later =
                        || self.dropped.iter().rev().take_while(|it| it.0 > floor).any(|it| it.1 == storage);
                    purge.was_dropped = !live.contains(&storage) && !is_dropped_later();
                }
                if timeline.purged.len() > MAX_PURGED {
                    let problem = format!("the history of at most {MAX_PURGED} partitions can be purged at a time");
                    return Err(Rejection::Failed(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, problem)));
                }
            }
        }
        self.timeline = Some(timeline);
        self.sweep += u64::from(must_sweep);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use model::{Epoch, Term, TxnId};

    use super::*;
    use crate::{ClusterLayout, Command};

    fn commit_at(state: &mut ClusterState, second: u64) {
        let (segments, storages, catalog, digests) = Default::default();
        let txn = TxnId { term: Term(1), sequence: state.commit.0 };
        let record = CommitRecord {
            txn,
            prepared_in: Epoch(0),
            segments,
            storages,
            catalog,
            digests,
            inherited_in: None,
            marks: None,
        };
        state.apply(Term(1), &Command::Commit(record.clone())).unwrap();
        state.extend_timeline(SystemTime::UNIX_EPOCH + Duration::from_secs(second), &record, None);
    }

    fn cluster() -> ClusterState {
        ClusterState { version: FormatVersion::V4, ..ClusterState::new(ClusterLayout::regular(3, 1, 3)) }
    }

    fn write_page(state: &mut ClusterState, name: Option<&str>) -> Result<(), Rejection> {
        let storage = StorageId(state.commit.0);
        state.change_timeline(&TimelineChange::Stage(storage))?;
        let tail = &state.timeline().unwrap().tail;
        let page = Page {
            storage,
            after: tail.after,
            since: tail.since,
            through: tail.through(),
            until: tail.until(),
            bytes: 0,
        };
        let name = name.map(|name| (name.to_owned(), RoleId::BOOTSTRAP, SystemTime::UNIX_EPOCH));
        state.change_timeline(&TimelineChange::Seal { page, name })
    }

    #[test]
    fn a_clock_that_goes_back_does_not_reorder_commits() {
        let mut state = cluster();
        [10, 20, 15, 30].into_iter().for_each(|second| commit_at(&mut state, second));
        let commits = [10, 19, 20, 29, 30].map(|second| state.timeline().unwrap().tail.commit_at(second * 1_000_000).0);
        assert_eq!(commits, [1, 1, 3, 3, 4]);
    }

    #[test]
    fn five_weeks_of_a_commit_each_second_leave_the_timeline_small() {
        let mut timeline = Timeline::beginning(CommitNumber(0), 0);
        for second in 0..35 * 24 * 3600 {
            timeline.tail.times.push_back(second * 1_000_000);
            if timeline.needs_page() {
                let Stretch { after, since, .. } = timeline.tail;
                let storage = *timeline.staged.insert(StorageId(after.0));
                let page = Page { storage, after, since, through: timeline.tail.through(), until: second, bytes: 0 };
                timeline.seal(page, None).unwrap();
            }
        }
        assert_eq!((timeline.floor, timeline.pages.len()), (CommitNumber(0), 25));
        assert!(timeline.tail.bytes() < PAGE_BYTES);
    }

    #[test]
    fn a_named_page_outlasts_the_floor() {
        let mut state = cluster();
        for name in [Some("december"), None, None] {
            commit_at(&mut state, 1);
            write_page(&mut state, name).unwrap();
        }
        state.change_timeline(&TimelineChange::Expire { floor: CommitNumber(3), since: 0, shed_at: None }).unwrap();
        assert_eq!(Vec::from_iter(state.timeline().unwrap().storages()), [StorageId(3), StorageId(1)]);
        assert!(matches!(write_page(&mut state, Some("december")), Err(Rejection::Failed(_))));
    }
}
