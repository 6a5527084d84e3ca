//! Keeps the log and the state small, whatever clients define.
//!
//! A commit record is tiny but for its DDL and its list of storages. Each is measured before it is logged, since an entry
//! that a standby cannot take in would hold up every later one. What it adds to the state is *reserved* until it has been
//! applied, so commits that are under way together cannot pass a limit together.
//!
//! Invariant: a snapshot fits in the interconnect's 64 MiB a message, and a coordinator has room for two of its states.

use std::collections::{BTreeMap, HashSet};
use std::convert::Infallible;
use std::sync::Arc;

use model::catalog::{Catalog, CatalogChange, Subject};
use model::codec::{Encoder, Format, Write, checked_size, encoded_size};
use model::{Result, RoleId, SqlError, SqlState};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::format::entry_size;
use super::{Applied, Entry};

pub const MAX_DDL_BYTES: usize = 8 << 20;
/// For a transaction that makes the catalog no larger, such as one that truncates many partitioned tables.
pub(super) const MAX_RECORD_BYTES: usize = 16 << 20;
const BYTES_PER_STORAGE_ID: usize = 9;
/// Room for some tens of thousands of tables, or for about sixty with ten years of daily partitions each.
const MAX_CATALOG_BYTES: usize = 32 << 20;
/// The catalog may take one part in so many of a coordinator's memory.
const MEMORY_PARTS: usize = 4;
/// What a struct, a variant or a list takes in memory besides its encoding, on average. The terms of a view and the
/// partitions of a table both come close to it.
const BYTES_PER_CONTAINER: usize = 48;
/// Each takes 13 bytes in a snapshot, and is listed to the copies.
const MAX_STORAGES: usize = 1 << 20;
/// Anyone may make temporary tables and views, and must not be able to fill the catalog with them.
const MAX_TEMPORARY_BYTES_A_ROLE: usize = 2 << 20;
/// Small changes may pass a limit by one part in so many, so that a full catalog can still be administered.
const HEADROOM_PARTS: usize = 32;
const SMALL_CHANGE_BYTES: usize = 4 << 10;
/// Heartbeats share a connection with these messages.
const APPEND_BYTES: usize = 1 << 20;

/// Something of which the state may hold only so much.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Resource {
    CatalogBytes,
    CatalogMemory,
    /// Those in the catalog, and those that have been dropped but that a snapshot can see.
    Storages,
    TemporaryBytes(RoleId),
}

#[derive(Clone, Default)]
struct Amounts(BTreeMap<Resource, usize>);

impl Amounts {
    fn used_by(catalog: &Catalog, dropped_storages: usize) -> Amounts {
        let Footprint { bytes, containers } = Footprint::of(catalog);
        let live_storages: usize = catalog.tables().map(|table| table.storages().len()).sum();
        let shared = [
            (Resource::CatalogBytes, bytes),
            (Resource::CatalogMemory, bytes + containers * BYTES_PER_CONTAINER),
            (Resource::Storages, live_storages + dropped_storages),
        ];
        let temporary = temporary_bytes(catalog).into_iter();
        Amounts(temporary.map(|(owner, bytes)| (Resource::TemporaryBytes(owner), bytes)).chain(shared).collect())
    }

    fn of(&self, resource: Resource) -> usize {
        self.0.get(&resource).copied().unwrap_or(0)
    }

    /// Only what there is more of.
    fn beyond(&self, other: &Amounts) -> Amounts {
        let excess = self.0.iter().map(|(resource, amount)| (*resource, amount.saturating_sub(other.of(*resource))));
        Amounts(excess.filter(|(_, amount)| *amount > 0).collect())
    }

    fn add(&mut self, more: &Amounts) {
        more.0.iter().for_each(|(resource, amount)| *self.0.entry(*resource).or_default() += amount);
    }
}

/// The length of a value's encoding, and how many short arrays are in it.
#[derive(Default)]
struct Footprint {
    bytes: usize,
    containers: usize,
}

impl Footprint {
    fn of(value: &impl Format) -> Footprint {
        let mut encoder = Encoder::new(Footprint::default());
        // The changes that made it were encoded before they were accepted.
        let _cannot_fail = value.encode(&mut encoder);
        encoder.into_writer()
    }
}

impl Write for Footprint {
    type Error = Infallible;

    /// The encoder writes the head of a short array by itself, as one byte.
    fn write_all(&mut self, bytes: &[u8]) -> Result<(), Infallible> {
        self.bytes += bytes.len();
        self.containers += usize::from(matches!(bytes, [0x80..=0x97]));
        Ok(())
    }
}

/// What one leader's commits may add to the state.
pub struct Room {
    max_memory: usize,
    /// Both only rise. So the difference from an earlier `released` covers all that a state read since then may lack.
    reserved: Mutex<Amounts>,
    released: Mutex<Amounts>,
}

/// It must be kept until its commit has been applied or rejected.
pub struct Reservation {
    room: Arc<Room>,
    growth: Amounts,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.room.released.lock().add(&self.growth);
    }
}

impl Room {
    pub fn new(memory_cap: usize) -> Arc<Room> {
        Arc::new(Room { max_memory: memory_cap / MEMORY_PARTS, reserved: Mutex::default(), released: Mutex::default() })
    }

    /// Refuses a commit whose record is too large, or that would make the state so. Only what it adds counts, so
    /// dropping is allowed however full the state is.
    pub fn reserve(
        self: &Arc<Self>,
        applied: &watch::Receiver<Arc<Applied>>,
        changes: &[CatalogChange],
        written_storages: usize,
    ) -> Result<Option<Reservation>> {
        let ddl_bytes = changes.iter().map(checked_size).sum::<Result<usize>>()?;
        if ddl_bytes + written_storages * BYTES_PER_STORAGE_ID > MAX_RECORD_BYTES {
            return Err(too_large("the record of one transaction's commit", MAX_RECORD_BYTES)
                .hint("Do the work in several transactions."));
        }
        if changes.is_empty() {
            return Ok(None);
        }
        let released = self.released.lock().clone();
        let applied = applied.borrow().clone();
        let catalog = applied.state.catalog();
        if changes.iter().all(|change| needs_no_room(catalog, change)) {
            return Ok(None);
        }
        // A change that does not apply now might by the time of its record, and would then not have been measured.
        let changed = catalog.with(changes)?;
        let dropped_storages = applied.state.dropped_storage_count();
        let before = Amounts::used_by(catalog, dropped_storages);
        let mut after = Amounts::used_by(&changed, dropped_storages);
        // The storages that these changes drop are not forgotten yet.
        after.0.insert(Resource::Storages, before.of(Resource::Storages) + new_storages(catalog, changes));
        let growth = after.beyond(&before);
        let is_small = ddl_bytes <= SMALL_CHANGE_BYTES;
        let only_adjusts = growth.of(Resource::CatalogBytes) <= SMALL_CHANGE_BYTES && !changes.iter().any(creates);
        if ddl_bytes > MAX_DDL_BYTES && !only_adjusts {
            return Err(too_large("the definitions made by one transaction", MAX_DDL_BYTES));
        }

        let mut reserved = self.reserved.lock();
        let pending = reserved.beyond(&released);
        for &resource in growth.0.keys() {
            let (limit, has_headroom) = match resource {
                Resource::CatalogBytes => (MAX_CATALOG_BYTES, only_adjusts),
                Resource::CatalogMemory => (self.max_memory, only_adjusts),
                Resource::Storages => (MAX_STORAGES, is_small),
                Resource::TemporaryBytes(owner) if changed.roles().is_superuser(owner) => continue,
                Resource::TemporaryBytes(_) => (MAX_TEMPORARY_BYTES_A_ROLE, only_adjusts),
            };
            let headroom = if has_headroom { limit / HEADROOM_PARTS } else { 0 };
            if after.of(resource) + pending.of(resource) > limit + headroom {
                return Err(exhausted(resource, limit));
            }
        }
        reserved.add(&growth);
        Ok(Some(Reservation { room: self.clone(), growth }))
    }
}

/// Whether the change is known to add nothing, or only the counter of a sequence that has been counted.
fn needs_no_room(catalog: &Catalog, change: &CatalogChange) -> bool {
    match change {
        CatalogChange::SetCounter(counter, Some(_)) => catalog.sequence(counter.sequence).is_some(),
        CatalogChange::SetCounter(_, None)
        | CatalogChange::Drop(_)
        | CatalogChange::DropSchema { .. }
        | CatalogChange::DropRole(_)
        | CatalogChange::DropDatabase(_)
        | CatalogChange::ReplaceResourceGroup { new: None, .. }
        | CatalogChange::ReplaceSubscription { new: None, .. }
        | CatalogChange::AdvanceSubscription { .. }
        | CatalogChange::DropType(_)
        | CatalogChange::DropRoutine(_) => true,
        _ => false,
    }
}

fn creates(change: &CatalogChange) -> bool {
    matches!(
        change,
        CatalogChange::Create(..)
            | CatalogChange::CreateSchema { .. }
            | CatalogChange::CreateRole(_)
            | CatalogChange::CreateDatabase(..)
            | CatalogChange::ReplaceResourceGroup { old: None, .. }
            | CatalogChange::ReplaceSubscription { old: None, .. }
            | CatalogChange::CreateRoutine(..)
            | CatalogChange::CreateType(..)
    )
}

/// How many storages the changes name that the catalog has not. Even one that they drop again is remembered.
fn new_storages(catalog: &Catalog, changes: &[CatalogChange]) -> usize {
    let mut named = HashSet::new();
    for change in changes {
        match change {
            CatalogChange::Create(new, _) | CatalogChange::Replace { new, .. } => {
                named.extend(new.as_table().into_iter().flat_map(|table| table.storages()));
            }
            CatalogChange::Repartition(change) => named.extend(change.partitions.iter().map(|it| it.storage)),
            _ => {}
        }
    }
    catalog.tables().flat_map(|table| table.storages()).for_each(|storage| _ = named.remove(&storage));
    named.len()
}

fn too_large(what: &str, limit: usize) -> SqlError {
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, format!("{what} would take more than {} MiB", limit >> 20))
}

fn exhausted(resource: Resource, limit: usize) -> SqlError {
    const DROP_SOME: &str = "Drop tables or views that are not needed.";
    match resource {
        Resource::CatalogBytes => too_large("the catalog", limit).hint(DROP_SOME),
        Resource::CatalogMemory => too_large("the catalog in a coordinator's memory", limit).hint(DROP_SOME),
        Resource::Storages => {
            let problem = format!("more than {limit} tables and partitions would exist, or be kept for old snapshots");
            SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, problem)
                .detail("What has been dropped or truncated is kept until no snapshot can see it.")
                .hint("End the oldest transaction in pg_stat_activity, and try again.")
        }
        Resource::TemporaryBytes(_) => too_large("the definitions of one role's temporary tables and views", limit),
    }
}

/// What each owner's temporary relations take, with their grants and comments.
fn temporary_bytes(catalog: &Catalog) -> BTreeMap<RoleId, usize> {
    let definitions = catalog.relations().filter(|relation| relation.name().is_temporary());
    let definitions = definitions.map(|relation| {
        (relation.id(), encoded_size(relation) + catalog.access(relation.id()).map_or(0, encoded_size))
    });
    let comments = catalog.stored_comments().filter_map(|(subject, text)| match subject {
        Subject::Object(id, _) if catalog.get(id)?.name().is_temporary() => Some((id, text.len())),
        _ => None,
    });
    let mut totals = BTreeMap::new();
    for (access, bytes) in definitions.chain(comments).filter_map(|(id, bytes)| Some((catalog.access(id)?, bytes))) {
        *totals.entry(access.owner).or_default() += bytes;
    }
    totals
}

/// As many entries as make one message to a follower, and at least one.
pub fn one_message_of<'a>(entries: impl Iterator<Item = &'a Entry>) -> Vec<Entry> {
    let mut bytes = 0;
    let has_room = |entry: &&Entry| {
        let before = bytes;
        bytes += entry_size(entry);
        before < APPEND_BYTES
    };
    entries.take_while(has_room).cloned().collect()
}
