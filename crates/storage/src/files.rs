//! The data files on disk.
//!
//! Invariant: a file under its final name is complete and flushed. It is written under another name and renamed last,
//! so after any crash, having a file and having all of it are the same thing.

use std::borrow::Borrow;
use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use ::disk::{DiskWork, FileRange, watched};
use bytes::Bytes;
use columnar::{BlockChecksum, FileBytes};
use model::{Claim, DiskSpace, Result, SqlError, SqlState};
use nix::fcntl::{OFlag, PosixFadviseAdvice, posix_fadvise};
use parking_lot::Mutex;

use crate::clones::Clones;
use crate::{Disk, FileId, FileRecord, UndoLog, disk};

const MAX_OPEN_FILES: usize = 256;
/// Trial reads take turns among so many files.
const MAX_FILES_TRIED: usize = 256;
/// A long file is flushed as it grows, so that no one flush takes long or holds up the log's.
const FLUSH_EVERY_BYTES: u64 = 8 << 20;
const VERIFY_CHUNK_BYTES: usize = 256 << 10;
/// What a read that bypasses the page cache asks of its buffer.
const DIRECT_ALIGNMENT: usize = 4096;

/// Reads a range of a file from another copy of the segment, blocking. Fails with 57P03 if a copy that may have it is down.
pub type OtherCopy = Box<dyn Fn(&Arc<FileRecord>, u64, usize, Option<BlockChecksum>) -> Result<Bytes> + Send + Sync>;

/// What is known of a file that the manifest names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Missing,
    /// It was found on the disk, at the right length. Each block is still checked as it is read.
    Unverified,
    Sound,
    /// Its bad blocks are read from another copy until it has been replaced.
    Damaged,
}

/// What a copy was last found to lack of a damaged file.
#[derive(Clone, Copy)]
pub(crate) enum Loss {
    /// No copy supplied the footer, without which no block can be read.
    Everything,
    /// A digest of the bad blocks' offsets.
    Blocks(u32),
}

impl Loss {
    pub fn of(offsets: &[u64]) -> Loss {
        Loss::Blocks(crc32fast::hash(&Vec::from_iter(offsets.iter().flat_map(|offset| offset.to_le_bytes()))))
    }
}

pub struct Files {
    dir: PathBuf,
    incoming: PathBuf,
    /// The files that are on the disk, each with its length and its condition.
    present: Mutex<HashMap<FileId, (u64, Condition)>>,
    losses: Mutex<HashMap<FileId, Loss>>,
    clones: Clones,
    /// Rises after any file has stopped being sound.
    doubts: AtomicU64,
    /// Each descriptor, and whether it has been used since [`Files::close_idle`] was last called.
    open: Mutex<HashMap<FileId, (Arc<File>, bool)>>,
    forgotten_descriptors: AtomicU64,
    drafts: AtomicU64,
    trial_reads: AtomicU64,
    disk: Disk,
    pub(crate) other_copy: OtherCopy,
    undo_log: UndoLog,
}

impl Files {
    pub(crate) fn open(folder: &Path, disk: Disk, other_copy: OtherCopy) -> Result<Arc<Files>> {
        let dir = folder.join("files");
        let incoming = folder.join("incoming");
        if incoming.exists() {
            fs::remove_dir_all(&incoming)?;
        }
        fs::create_dir_all(&incoming)?;
        fs::create_dir_all(&dir)?;
        let undo_log = UndoLog::open(folder)?;
        undo_log.flush(&disk)?;
        // The last process may have died between a rename and its flush, and a power cut could still undo that.
        for directory in [dir.as_path(), folder].into_iter().chain(folder.parent().filter(|parent| parent.is_dir())) {
            disk.flush_folder(directory)?;
        }
        let mut present = HashMap::new();
        for entry in fs::read_dir(&dir)? {
            let entry = entry?;
            if let Some(id) = entry.file_name().to_str().and_then(FileId::from_name) {
                present.insert(id, (entry.metadata()?.len(), Condition::Unverified));
            }
        }
        Ok(Arc::new(Files {
            dir,
            incoming,
            present: Mutex::new(present),
            losses: Mutex::default(),
            clones: Clones::default(),
            doubts: AtomicU64::new(0),
            open: Mutex::default(),
            forgotten_descriptors: AtomicU64::new(0),
            drafts: AtomicU64::new(0),
            trial_reads: AtomicU64::new(0),
            disk,
            other_copy,
            undo_log,
        }))
    }

    pub fn condition(&self, file: &FileRecord) -> Condition {
        if file.inline.is_some() {
            return Condition::Sound;
        }
        let present = self.present.lock().get(&file.id).copied().filter(|(length, _)| *length == file.length);
        present.map_or(Condition::Missing, |(_, condition)| condition)
    }

    pub fn has(&self, file: &FileRecord) -> bool {
        self.condition(file) != Condition::Missing
    }

    /// Whether the file should be fetched from another copy.
    pub fn wants(&self, file: &FileRecord) -> bool {
        matches!(self.condition(file), Condition::Missing | Condition::Damaged)
    }

    pub fn read_at(&self, id: FileId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let file = self.descriptor(id)?;
        ::disk::read_exact_at(&file, buffer, offset)
    }

    /// Reads a whole file, and notes whether it matches its checksum.
    pub fn verify(&self, record: &FileRecord) -> bool {
        let file = watched(DiskWork::Read, || File::open(self.path(record.id)));
        let check = |file: File| matches(|| Ok(&file), record.length, record.checksum, &mut |_| {});
        let is_sound = file.and_then(check).unwrap_or(false);
        self.note(record.id, if is_sound { Condition::Sound } else { Condition::Damaged });
        is_sound
    }

    /// Verifies a file like [`Files::verify`], but calls `pace` after each read. It bypasses the page cache, because
    /// cached pages would hide damage on the disk and because queries need the cache's room.
    pub fn scrub(&self, record: &FileRecord, pace: &mut dyn FnMut(u64)) {
        let path = self.path(record.id);
        let inode = || path.metadata().ok().map(|metadata| metadata.ino());
        let inode_before = inode();
        let is_sound = is_sound_on_disk(&path, record.length, record.checksum, pace);
        let was_replaced = inode() != inode_before;
        if !was_replaced {
            self.note(record.id, if is_sound { Condition::Sound } else { Condition::Damaged });
        }
    }

    /// Returns the ids of the files that are known to be damaged, in ascending order.
    pub(crate) fn damaged(&self) -> Vec<FileId> {
        let is_damaged =
            |(id, (_, condition)): (&FileId, &(u64, Condition))| (*condition == Condition::Damaged).then_some(*id);
        let mut damaged: Vec<_> = self.present.lock().iter().filter_map(is_damaged).collect();
        damaged.sort_unstable();
        damaged
    }

    pub(crate) fn loss(&self, id: FileId) -> Option<Loss> {
        self.losses.lock().get(&id).copied()
    }

    pub(crate) fn note_loss(&self, id: FileId, loss: Loss) {
        self.losses.lock().insert(id, loss);
    }

    pub fn draft(self: &Arc<Self>, claim: Claim) -> io::Result<Draft> {
        let path = self.incoming.join(self.drafts.fetch_add(1, Ordering::Relaxed).to_string());
        let is_lasting = claim != Claim::Temporary;
        let file = self.disk.write(|| File::create_new(&path)).inspect_err(|error| {
            if is_lasting && error.kind() == io::ErrorKind::StorageFull {
                self.undo_log.note_refusal();
            }
        })?;
        let hasher = crc32fast::Hasher::new();
        let spares_reserve = claim == Claim::Rewrite;
        Ok(Draft { files: self.clone(), path, file, hasher, length: 0, flushed: 0, claim, is_lasting, spares_reserve })
    }

    /// Writes and flushes a file without a name, for the sake of what [`Disk`] notes of it.
    pub fn try_a_flush(&self) -> io::Result<()> {
        let page = [0; 4096];
        let mut file = self.disk.write(|| tempfile::tempfile_in(&self.incoming))?;
        disk::check_room(&self.incoming, page.len() as u64, Claim::Log)?;
        self.disk.write(|| file.write_all(&page))?;
        self.disk.flush(&file)
    }

    /// Reads the start of some data file, past the page cache, for the sake of what the disk's watch notes of it.
    pub fn try_a_read(&self) {
        let turn = self.trial_reads.fetch_add(1, Ordering::Relaxed) as usize;
        let id = {
            let present = self.present.lock();
            present.keys().nth(turn % present.len().clamp(1, MAX_FILES_TRIED)).copied()
        };
        let Some(path) = id.map(|id| self.path(id)) else { return };
        let mut space = vec![0; 2 * DIRECT_ALIGNMENT];
        let start = space.as_ptr().align_offset(DIRECT_ALIGNMENT);
        let buffer = &mut space[start..][..DIRECT_ALIGNMENT];
        let mut read =
            |flags: OFlag| File::options().read(true).custom_flags(flags.bits()).open(&path)?.read_at(buffer, 0);
        let _ = watched(DiskWork::Read, || read(OFlag::O_DIRECT).or_else(|_| read(OFlag::empty())));
    }

    pub fn disk(&self) -> &Disk {
        &self.disk
    }

    pub fn undo_log(&self) -> &UndoLog {
        &self.undo_log
    }

    /// Fails unless so many bytes are free, or history can make them so.
    pub(crate) fn make_room(&self, wanted_free_bytes: u64) -> io::Result<()> {
        let has_room =
            self.free_bytes()? >= wanted_free_bytes || self.undo_log.make_room(&self.disk, wanted_free_bytes);
        if has_room { Ok(()) } else { Err(disk::no_space()) }
    }

    /// Calls `action` with a file's path, which may be in the undo log.
    fn with_path<T>(&self, id: FileId, action: impl Fn(&Path) -> io::Result<T>) -> io::Result<T> {
        match action(&self.path(id)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => self.undo_log.with_file(id, action),
            outcome => outcome,
        }
    }

    /// Gives a file a further name.
    pub(crate) fn link(&self, id: FileId, to: &Path) -> io::Result<()> {
        self.with_path(id, |path| fs::hard_link(path, to))
    }

    /// Makes a file that is missing out of any here that has its bytes.
    pub(crate) fn link_locally(&self, record: &FileRecord) -> io::Result<()> {
        self.link_to_content(record, &self.path(record.id))
    }

    /// Gives a further name to the file, or else to one with its bytes. Either may be in the undo log.
    pub(crate) fn link_to_content(&self, record: &FileRecord, to: &Path) -> io::Result<()> {
        let link = |from: &Path| match from.metadata()?.len() == record.length {
            true => fs::hard_link(from, to),
            false => Err(io::ErrorKind::NotFound.into()),
        };
        let is_linked = self.ids_with_content_of(record).into_iter().any(|id| self.with_path(id, link).is_ok());
        if is_linked { Ok(()) } else { Err(io::ErrorKind::NotFound.into()) }
    }

    fn ids_with_content_of(&self, record: &FileRecord) -> Vec<FileId> {
        let mut ids: Vec<_> = record.origin.into_iter().chain([record.id]).chain(record.first_origin).collect();
        ids.extend(self.clones.with_content_of(record));
        ids
    }

    /// Lets later files with the bytes of this one be linked to it, once it is here.
    pub fn note_clone(&self, record: &FileRecord) {
        self.clones.note(record);
    }

    pub(crate) fn forget_absent_clones(&self) {
        self.clones.retain(|id| self.present.lock().contains_key(&id));
    }

    /// Whether a clone of the file is here, and has just been found to have its checksum.
    pub fn has_sound_clone_of(&self, record: &FileRecord) -> bool {
        let mut ids = self.clones.with_content_of(record).into_iter();
        let first = ids.find(|id| self.present.lock().contains_key(id));
        first.is_some_and(|id| self.verify(&record.clone_as(id, None)))
    }

    /// What is known of the other names of a file that has just been linked.
    fn condition_of_link(&self, record: &FileRecord) -> Condition {
        let inode = |id| self.path(id).metadata().ok().map(|metadata| metadata.ino());
        let doubt = |id| {
            let (_, condition) = self.present.lock().get(&id).copied()?;
            (condition != Condition::Sound && id != record.id && inode(id) == inode(record.id)).then_some(condition)
        };
        let doubts = self.ids_with_content_of(record).into_iter().filter_map(doubt);
        doubts.max_by_key(|condition| *condition == Condition::Damaged).unwrap_or(Condition::Sound)
    }

    /// Lets the files that were linked count as present. A power cut could otherwise leave a prepared transaction in the
    /// log but lose them.
    pub(crate) fn flush_links<'a>(&self, linked: impl IntoIterator<Item = &'a FileRecord>) -> io::Result<()> {
        let flushed = self.disk.flush_folder(&self.dir);
        for record in linked {
            if flushed.is_err() {
                self.remove(record.id);
                continue;
            }
            let condition = self.condition_of_link(record);
            self.present.lock().insert(record.id, (record.length, condition));
            self.note_clone(record);
            if condition != Condition::Sound {
                self.doubts.fetch_add(1, Ordering::SeqCst);
            }
        }
        flushed
    }

    /// Returns whether a missing file could be had without another copy.
    pub fn find_locally(&self, record: &FileRecord) -> bool {
        !self.has(record) && self.link_locally(record).is_ok() && self.flush_links([record]).is_ok()
    }

    pub fn free_bytes(&self) -> io::Result<u64> {
        disk::free_bytes(&self.dir)
    }

    pub fn disk_space(&self) -> io::Result<DiskSpace> {
        disk::measure_disk(&self.dir)
    }

    /// Whether another copy could fetch this file from here, as far as is known.
    pub fn can_supply(&self, id: FileId) -> bool {
        self.present.lock().get(&id).is_some_and(|(_, condition)| *condition != Condition::Damaged)
    }

    pub(crate) fn doubts(&self) -> u64 {
        self.doubts.load(Ordering::SeqCst)
    }

    pub fn present(&self) -> Vec<FileId> {
        self.present.lock().keys().copied().collect()
    }

    pub(crate) fn remove(&self, id: FileId) {
        self.present.lock().remove(&id);
        self.losses.lock().remove(&id);
        if let Err(error) = fs::remove_file(self.path(id)) {
            tracing::warn!(file = %id, %error, "could not remove a file");
        }
        self.forget_descriptor(id);
    }

    pub(crate) fn reader(self: &Arc<Self>, record: &Arc<FileRecord>) -> Arc<dyn FileBytes> {
        let reader = |record: &Arc<FileRecord>| Reader { files: self.clone(), record: record.clone() };
        match &record.base {
            Some(base) => Arc::new(PatchReader { base: reader(base), patch: reader(record) }),
            None => Arc::new(reader(record)),
        }
    }

    fn descriptor(&self, id: FileId) -> io::Result<Arc<File>> {
        let cached = self.open.lock().get_mut(&id).map(|(file, is_used)| {
            *is_used = true;
            file.clone()
        });
        cached.map_or_else(|| self.open_and_cache(id), Ok)
    }

    fn open_and_cache(&self, id: FileId) -> io::Result<Arc<File>> {
        let forgotten_before = self.forgotten_descriptors.load(Ordering::SeqCst);
        let file = Arc::new(watched(DiskWork::Read, || self.with_path(id, |path| File::open(path)))?);
        // A scan knows which parts it will want next, and the kernel does not.
        let _ = posix_fadvise(&*file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM);
        let mut open = self.open.lock();
        // The file may have been replaced or removed meanwhile, and then this descriptor must not be left cached.
        if self.forgotten_descriptors.load(Ordering::SeqCst) != forgotten_before {
            return Ok(file);
        }
        if open.len() >= MAX_OPEN_FILES
            && let Some(any) = open.keys().next().copied()
        {
            open.remove(&any);
        }
        Ok(open.entry(id).or_insert_with(|| (file.clone(), true)).0.clone())
    }

    /// Closes the files that nobody has read since the last call.
    pub(crate) fn close_idle(&self) {
        let idle: Vec<_> = self.open.lock().extract_if(|_, (_, is_used)| !std::mem::take(is_used)).collect();
        drop(idle);
    }

    pub(crate) fn forget_descriptor(&self, id: FileId) {
        self.forgotten_descriptors.fetch_add(1, Ordering::SeqCst);
        // Closing the last descriptor of a removed file frees its blocks, which is too slow to do under the lock.
        let descriptor = self.open.lock().remove(&id);
        drop(descriptor);
    }

    pub(crate) fn note(&self, id: FileId, found: Condition) {
        let before = self.present.lock().get_mut(&id).map(|(_, condition)| std::mem::replace(condition, found));
        if found == Condition::Damaged && before != Some(found) {
            self.undo_log.doubt_links_to(id);
        }
        if found == Condition::Damaged && before.is_some_and(|before| before != found) {
            self.doubts.fetch_add(1, Ordering::SeqCst);
            tracing::warn!(file = %id, "a file is damaged, and will be fetched from another copy");
        }
    }

    fn path(&self, id: FileId) -> PathBuf {
        self.dir.join(id.to_string())
    }
}

/// Like [`matches`], past the page cache. The file is closed during each pause, so one that is removed frees its room at once.
pub(crate) fn is_sound_on_disk(path: &Path, length: u64, checksum: u32, pace: &mut dyn FnMut(u64)) -> bool {
    let mut check = |flags: OFlag| {
        matches(|| File::options().read(true).custom_flags(flags.bits()).open(path), length, checksum, pace)
    };
    match check(OFlag::O_DIRECT) {
        // Some file systems have no direct reads.
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => check(OFlag::empty()).unwrap_or(false),
        outcome => outcome.unwrap_or(false),
    }
}

/// Whether a file has this length and checksum. `open` is called for each read.
fn matches<F: Borrow<File>>(
    open: impl Fn() -> io::Result<F>,
    length: u64,
    checksum: u32,
    pace: &mut dyn FnMut(u64),
) -> io::Result<bool> {
    let mut space = vec![0; VERIFY_CHUNK_BYTES + DIRECT_ALIGNMENT];
    let start = space.as_ptr().align_offset(DIRECT_ALIGNMENT);
    let buffer = &mut space[start..][..VERIFY_CHUNK_BYTES];
    let mut hasher = crc32fast::Hasher::new();
    let mut offset = 0;
    while offset < length {
        let file = open()?;
        let read @ 1.. = watched(DiskWork::Read, || file.borrow().read_at(buffer, offset))? else { return Ok(false) };
        drop(file);
        hasher.update(&buffer[..read]);
        offset += read as u64;
        pace(read as u64);
    }
    Ok(offset == length && hasher.finalize() == checksum)
}

/// A file being written. It is removed if it is dropped unpublished.
pub struct Draft {
    files: Arc<Files>,
    path: PathBuf,
    file: File,
    hasher: crc32fast::Hasher,
    length: u64,
    flushed: u64,
    claim: Claim,
    /// Whether history gives way to it.
    is_lasting: bool,
    /// Whether it asks history for room before it goes into the reserve. It does until that is in vain.
    spares_reserve: bool,
}

impl Draft {
    /// Keeps it from costing any history.
    pub(crate) fn temporary(mut self) -> Draft {
        self.is_lasting = false;
        self
    }

    fn make_room(&mut self, bytes: u64) -> io::Result<()> {
        let space = disk::free_and_total(&self.files.incoming)?;
        if self.is_lasting && self.spares_reserve && space.room_for(Claim::Committed) < bytes {
            self.spares_reserve = self.files.make_room(space.floor(Claim::Committed) + bytes).is_ok();
        }
        match space.room_for(self.claim) >= bytes {
            true => Ok(()),
            false if self.is_lasting => self.files.make_room(space.floor(self.claim) + bytes),
            false => Err(disk::no_space()),
        }
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.make_room(bytes.len() as u64)?;
        self.files.disk.write(|| self.file.write_all(bytes))?;
        self.hasher.update(bytes);
        self.length += bytes.len() as u64;
        if self.length - self.flushed >= FLUSH_EVERY_BYTES {
            self.files.disk.flush(&self.file)?;
            self.flushed = self.length;
        }
        Ok(())
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn length(&self) -> u64 {
        self.length
    }

    pub fn checksum(&self) -> u32 {
        self.hasher.clone().finalize()
    }

    /// Flushes the draft and renames it to its final name, replacing any damaged file of that name.
    pub fn publish(self, id: FileId) -> io::Result<()> {
        self.publish_as(id, Condition::Sound)
    }

    /// Publishes what could be read of a file, unless this copy has got that meanwhile. It awaits repair if its checksum is wrong.
    pub fn publish_salvaged(self, record: &FileRecord) -> io::Result<()> {
        if self.files.has(record) {
            return Ok(());
        }
        let is_sound = self.checksum() == record.checksum;
        self.publish_as(record.id, if is_sound { Condition::Sound } else { Condition::Damaged })
    }

    /// Like [`Draft::publish_salvaged`], for a file of which nothing is left. It takes no room, and every block is bad.
    pub fn publish_hole(mut self, record: &FileRecord) -> io::Result<()> {
        if self.files.has(record) {
            return Ok(());
        }
        self.files.disk.write(|| self.file.set_len(record.length))?;
        self.length = record.length;
        self.publish_as(record.id, Condition::Damaged)
    }

    pub(crate) fn publish_as(self, id: FileId, condition: Condition) -> io::Result<()> {
        // Without this, a power cut could leave the name on a file that lacks its bytes.
        self.files.disk.flush(&self.file)?;
        self.files.disk.write(|| fs::rename(&self.path, self.files.path(id)))?;
        // Without this flush, a power cut could leave a prepared transaction in the log but lose its file.
        if let Err(error) = self.files.disk.flush_folder(&self.files.dir) {
            // Nothing knows of a new file yet, so it would keep its room until the next start.
            if !self.files.present.lock().contains_key(&id) {
                self.files.remove(id);
            }
            return Err(error);
        }
        self.files.losses.lock().remove(&id);
        self.files.present.lock().insert(id, (self.length, condition));
        if condition == Condition::Damaged {
            self.files.doubts.fetch_add(1, Ordering::SeqCst);
        }
        self.files.forget_descriptor(id);
        Ok(())
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        // After `publish` there is nothing to remove. Whatever else is left goes at the next start.
        let _ = fs::remove_file(&self.path);
    }
}

struct Reader {
    files: Arc<Files>,
    record: Arc<FileRecord>,
}

impl FileBytes for Reader {
    fn cache_key(&self) -> u64 {
        self.record.id.cache_key()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        if offset.checked_add(buffer.len() as u64).is_none_or(|end| end > self.record.length) {
            return Err(SqlError::corrupted(format!("read past the end of file {}", self.record.id)));
        }
        if let Some(bytes) = &self.record.inline {
            buffer.copy_from_slice(&bytes[offset as usize..][..buffer.len()]);
        } else if memory::charge_to_process(|| self.files.read_at(self.record.id, offset, buffer)).is_err() {
            buffer.copy_from_slice(&self.read_other_copy(offset, buffer.len(), None)?);
        }
        Ok(())
    }

    fn on_disk(&self, bytes: Range<u64>) -> Option<FileRange> {
        if self.record.inline.is_some() || bytes.end > self.record.length {
            return None;
        }
        let file = memory::charge_to_process(|| self.files.descriptor(self.record.id).ok())?;
        Some(FileRange::new(file, bytes))
    }

    fn read_other_copy(&self, offset: u64, length: usize, expected: Option<BlockChecksum>) -> Result<Bytes> {
        let id = self.record.id;
        let fetched = memory::charge_to_process(|| {
            self.files.note(id, Condition::Damaged);
            (self.files.other_copy)(&self.record, offset, length, expected)
        });
        let is_unreadable_here =
            || memory::charge_to_process(|| self.files.read_at(id, offset, &mut vec![0; length]).is_err());
        match fetched {
            Ok(bytes) if bytes.len() == length => Ok(bytes),
            // Both copies are down, and nothing is known to be lost.
            Err(error) if error.state == SqlState::CANNOT_CONNECT_NOW && is_unreadable_here() => Err(error),
            _ => Err(SqlError::corrupted(format!("file {id} is damaged, and no other copy could supply it"))
                .hint("`ledgerline status` names the table, and shows which copies are damaged or down.")),
        }
    }
}

/// Reads a base and its patch as one file. No read spans both.
struct PatchReader {
    base: Reader,
    patch: Reader,
}

impl PatchReader {
    fn part_at(&self, offset: u64) -> (&Reader, u64) {
        offset.checked_sub(self.base.record.length).map_or((&self.base, offset), |offset| (&self.patch, offset))
    }
}

impl FileBytes for PatchReader {
    fn cache_key(&self) -> u64 {
        self.patch.cache_key()
    }

    fn rows_key(&self) -> u64 {
        self.base.rows_key()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let (part, offset) = self.part_at(offset);
        part.read_at(offset, buffer)
    }

    fn on_disk(&self, bytes: Range<u64>) -> Option<FileRange> {
        let (part, start) = self.part_at(bytes.start);
        part.on_disk(start..start + (bytes.end - bytes.start))
    }

    fn read_other_copy(&self, offset: u64, length: usize, expected: Option<BlockChecksum>) -> Result<Bytes> {
        let (part, offset) = self.part_at(offset);
        part.read_other_copy(offset, length, expected)
    }
}
