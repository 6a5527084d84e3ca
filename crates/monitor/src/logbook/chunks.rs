//! One book's files on this coordinator's disk.
//!
//! A *chunk* is a file of frames, each a checksum over some compressed entries. One process writes it, by appending.
//! Every other copy is a prefix of that one, so two copies are compared by their lengths alone.
//!
//! Invariant: the listed length of a chunk ends at a frame's end, and all the chunks together fit in the book's room.
//! A chunk has one owner's entries, and each owner is part of one *share*. Room is taken only from the largest share,
//! and there from the owner who has the most. The shares of dropped roles count as one beside the others, and divide
//! that by the same rule.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::hash::Hash;
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use itertools::Itertools;
use model::{CoordinatorId, RoleId};

use super::entry::Owner;

/// A chunk counts as at least so many bytes, which bounds their number too.
const MIN_CHARGE: u64 = 16 << 10;

/// A frame's length and checksum.
pub(super) const HEADER_BYTES: usize = 8;

/// They sort by age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ChunkId {
    /// Microseconds since 1970.
    pub begun: u64,
    pub writer: CoordinatorId,
    pub nonce: u32,
    pub role: Option<RoleId>,
    pub sponsor: Option<RoleId>,
}

impl ChunkId {
    fn owner(self) -> Owner {
        Owner { role: self.role, sponsor: self.sponsor }
    }

    fn file_name(self) -> String {
        let owner = self.role.iter().chain(&self.sponsor).map(|role| format!(".{}", role.0)).join("");
        format!("{}-{}-{}{owner}", self.begun, self.writer, self.nonce)
    }

    fn from_file_name(name: &str) -> Option<ChunkId> {
        let mut parts = name.split('.');
        let name = parts.next()?;
        let roles: Vec<_> = parts.map(|role| role.parse().map(RoleId)).try_collect().ok()?;
        let [begun, writer, nonce] = name.split('-').collect::<Vec<_>>()[..] else { return None };
        Some(ChunkId {
            begun: begun.parse().ok()?,
            writer: CoordinatorId(writer.parse().ok()?),
            nonce: nonce.parse().ok()?,
            role: roles.first().copied(),
            sponsor: roles.get(1).copied(),
        })
    }
}

pub(super) fn frame(entries: &[u8]) -> Vec<u8> {
    let body = zstd::bulk::compress(entries, 1).expect("any bytes can be compressed");
    [&(body.len() as u32).to_le_bytes()[..], &crc32fast::hash(&body).to_le_bytes(), &body].concat()
}

/// The bodies of the whole and undamaged frames at the start of some bytes, and how far those frames reach.
pub(super) fn split_frames(bytes: &[u8]) -> (Vec<&[u8]>, usize) {
    fn split_first(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
        let (length, rest) = bytes.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        // A crash may leave zeros, which would pass for empty frames.
        (!body.is_empty() && crc32fast::hash(body).to_le_bytes() == *checksum).then_some((body, rest))
    }
    let mut bodies = Vec::new();
    let mut rest = bytes;
    while let Some((body, after)) = split_first(rest) {
        bodies.push(body);
        rest = after;
    }
    (bodies, bytes.len() - rest.len())
}

pub(super) type IsDropped = Arc<dyn Fn(RoleId) -> bool + Send + Sync>;

pub(super) struct Chunks {
    folder: PathBuf,
    room: u64,
    is_dropped: IsDropped,
    pub lengths: BTreeMap<ChunkId, u64>,
    /// Each owner's newest that has been removed for room. Neither it nor an older one is taken again.
    removed: BTreeMap<Owner, ChunkId>,
    /// The files and folders that have changed since the last [`Chunks::sync`].
    unsynced: BTreeSet<PathBuf>,
}

impl Chunks {
    pub fn open(folder: PathBuf, room: u64, is_dropped: IsDropped) -> Chunks {
        let mut chunks = Chunks {
            folder,
            room,
            is_dropped,
            lengths: BTreeMap::new(),
            removed: BTreeMap::new(),
            unsynced: BTreeSet::new(),
        };
        for file in fs::read_dir(&chunks.folder).into_iter().flatten().flatten() {
            if let Some(id) = file.file_name().to_str().and_then(ChunkId::from_file_name) {
                chunks.lengths.insert(id, u64::MAX);
                chunks.read(id);
                if file.metadata().is_ok_and(|it| it.len() == 0) {
                    chunks.remove_if_empty(id);
                }
            }
        }
        chunks
    }

    /// It is newer than any other, whatever the clocks say, so it is not the next to be removed.
    pub fn new_id(&self, writer: CoordinatorId, owner: Owner) -> ChunkId {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let after_newest = self.lengths.keys().chain(self.removed.values()).max().map_or(0, |id| id.begun + 1);
        ChunkId {
            begun: now.max(after_newest),
            writer,
            nonce: rand::random(),
            role: owner.role,
            sponsor: owner.sponsor,
        }
    }

    pub fn is_removed(&self, id: ChunkId) -> bool {
        self.removed.get(&id.owner()).is_some_and(|newest| id <= *newest)
    }

    /// How many of its owner's chunks were begun after this one.
    pub fn count_newer(&self, id: ChunkId) -> usize {
        self.lengths.range(id..).filter(|(other, _)| other.owner() == id.owner() && **other != id).count()
    }

    pub fn path_of(&self, id: ChunkId) -> PathBuf {
        self.folder.join(id.file_name())
    }

    pub fn length_of(&self, id: ChunkId) -> u64 {
        self.lengths.get(&id).copied().unwrap_or(0)
    }

    /// The chunk is cut short at any damage, so that the rest is fetched from another coordinator again.
    pub fn read(&mut self, id: ChunkId) -> Vec<u8> {
        let path = self.path_of(id);
        let Some(length) = self.lengths.get_mut(&id) else { return Vec::new() };
        let mut bytes = fs::read(path).unwrap_or_default();
        bytes.truncate(*length as usize);
        bytes.truncate(split_frames(&bytes).1);
        *length = bytes.len() as u64;
        bytes
    }

    /// Adds frames that begin at `offset`, unless they would leave a gap or add nothing. They outlast this process,
    /// but not a power cut until they are synced.
    pub fn append(&mut self, id: ChunkId, offset: u64, frames: &[u8]) -> io::Result<()> {
        let end = offset + frames.len() as u64;
        if !(offset..end).contains(&self.length_of(id)) || self.is_removed(id) {
            return Ok(());
        }
        DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
        let file = OpenOptions::new().write(true).create(true).truncate(false).open(self.path_of(id))?;
        if let Err(error) = file.write_all_at(frames, offset) {
            self.remove_if_empty(id);
            return Err(error);
        }
        self.unsynced.insert(self.path_of(id));
        if offset == 0 {
            self.unsynced.extend(self.folder.ancestors().take(3).map(PathBuf::from));
        }
        self.lengths.insert(id, end);
        self.make_room()
    }

    /// A chunk without entries must not take room from those that have some.
    fn remove_if_empty(&mut self, id: ChunkId) {
        if self.length_of(id) == 0 {
            self.lengths.remove(&id);
            self.unsynced.remove(&self.path_of(id));
            let _or_else_at_the_next_start = fs::remove_file(self.path_of(id));
        }
    }

    /// Otherwise a power cut could take the record of a definition that was then committed.
    pub fn sync(&mut self) -> io::Result<()> {
        while let Some(path) = self.unsynced.pop_last() {
            File::open(path)?.sync_all()?;
        }
        Ok(())
    }

    fn make_room(&mut self) -> io::Result<()> {
        while let Some(id) = self.next_to_remove() {
            let path = self.path_of(id);
            self.lengths.remove(&id);
            self.removed.insert(id.owner(), id);
            self.unsynced.remove(&path);
            fs::remove_file(path)?;
        }
        Ok(())
    }

    /// If the book is too large, the oldest chunk of the owner who has the most of the largest share.
    fn next_to_remove(&self) -> Option<ChunkId> {
        let charges = || self.lengths.iter().map(|(id, length)| (id.owner(), MIN_CHARGE.max(*length)));
        if charges().map(|(_, charge)| charge).sum::<u64>() <= self.room {
            return None;
        }
        let owners = charges().into_grouping_map().sum().into_iter().collect();
        let owners = largest_group(owners, |owner| Some(owner.share()).filter(|it| !it.is_some_and(&*self.is_dropped)));
        let owners = largest_group(owners, Owner::share);
        let (largest, _) = owners.into_iter().max_by_key(|&(owner, sum)| (sum, owner))?;
        self.lengths.keys().copied().find(|id| id.owner() == largest)
    }
}

/// The owners, with their charges, of the group that is charged the most.
fn largest_group<K: Copy + Ord + Hash>(owners: Vec<(Owner, u64)>, group_of: impl Fn(Owner) -> K) -> Vec<(Owner, u64)> {
    let groups = owners.into_iter().into_group_map_by(|(owner, _)| group_of(*owner));
    let total = |owners: &[(Owner, u64)]| owners.iter().map(|(_, sum)| sum).sum::<u64>();
    groups
        .into_iter()
        .max_by_key(|(group, owners)| (total(owners), *group))
        .map(|(_, owners)| owners)
        .unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_chunks_make_room_and_are_not_taken_again() {
        let folder = tempfile::tempdir().unwrap();
        let mut chunks = Chunks::open(folder.path().into(), 3 * MIN_CHARGE, Arc::new(|_| false));
        let mut ids = Vec::new();
        for _ in 0..5 {
            let id = chunks.new_id(CoordinatorId(0), Owner::default());
            chunks.append(id, 0, &frame(b"entries")).unwrap();
            ids.push(id);
        }
        chunks.append(ids[1], 0, &frame(b"entries")).unwrap();
        assert!(chunks.lengths.keys().eq(&ids[2..]));
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 3);
    }

    #[test]
    fn a_flood_removes_only_its_owners_chunks_even_after_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Chunks::open(folder.path().into(), 5 * MIN_CHARGE, Arc::new(|_| false));
        let add = |role: Option<u32>| {
            let id = open().new_id(CoordinatorId(0), Owner { role: role.map(RoleId), sponsor: None });
            open().append(id, 0, &frame(b"entries")).unwrap();
            id
        };
        let quiet = [None, Some(9)].map(add);
        let flood = [Some(7); 10].map(add);
        assert!(open().lengths.keys().eq(quiet.iter().chain(&flood[7..])));
    }

    #[test]
    fn the_roles_of_one_sponsor_displace_only_each_other_whoever_is_dropped() {
        for first_dropped in [0, 50, 100, 200] {
            let folder = tempfile::tempdir().unwrap();
            let is_dropped = move |role: RoleId| role.0 == 7 || role.0 >= first_dropped;
            let open = || Chunks::open(folder.path().into(), 7 * MIN_CHARGE, Arc::new(is_dropped));
            for role in [7, 7, 7].into_iter().chain(100..120) {
                let owner = Owner { role: Some(RoleId(role)), sponsor: (role >= 100).then_some(RoleId(50)) };
                let id = open().new_id(CoordinatorId(0), owner);
                open().append(id, 0, &frame(b"entries")).unwrap();
            }
            assert!(open().lengths.keys().map(|id| id.role.unwrap().0).eq([7, 7, 7, 100, 101, 102, 103]));
        }
    }

    #[test]
    fn damage_to_any_byte_cuts_a_chunk_at_that_frame_and_another_copy_mends_it() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Chunks::open(folder.path().into(), MIN_CHARGE, Arc::new(|_| false));
        let id = open().new_id(CoordinatorId(1), Owner::default());
        let first = frame(b"first");
        let whole = [first.clone(), frame(b"second")].concat();
        for at in 0..whole.len() {
            let mut damaged = whole.clone();
            damaged[at] ^= 4;
            fs::write(folder.path().join(id.file_name()), damaged).unwrap();
            let mut chunks = open();
            let kept = if at < first.len() { 0 } else { first.len() };
            assert_eq!(chunks.length_of(id), kept as u64);
            chunks.append(id, kept as u64, &whole[kept..]).unwrap();
            assert_eq!(chunks.read(id), whole);
        }
    }
}
