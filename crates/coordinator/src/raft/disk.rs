//! A coordinator's one file: its vote, its log and the snapshot that the log continues, in redb.
//!
//! One thread writes, in the order asked, and covers everything that queued meanwhile with one flush. So a slow disk
//! holds up acknowledgements, but never the threads that answer heartbeats.
//!
//! Invariant: after a crash the file holds a prefix of the [`Change`]s, which includes all reported as flushed.
//!
//! A file that fails redb's checksums is damaged, and is set aside. One that cannot be read, or that passes them and
//! cannot be decoded, stays where it is and stops the coordinator.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use model::ClusterId;
use model::codec::{self, Format};
use model::version::{self, FormatVersion};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};

use super::Entry;
use super::format::{EntryId, EntryRecord, SnapshotRecord, VoteRecord};
use super::store::{Change, Image};

pub(super) const FILE: &str = "raft.redb";
/// A replacement for a damaged file, until it is complete.
const DRAFT_FILE: &str = "raft.redb.new";
/// Copies from before the log gave up some of its entries get this name and a rising number.
const SUPERSEDED_FILE: &str = "raft.redb.superseded-";
/// Damaged files get this name and a rising number.
const DAMAGED_FILE: &str = "raft.redb.damaged-";
/// So many of each kind are kept once the coordinator is known to have all that they held.
const OLD_FILES_KEPT: usize = 3;
/// Reads are served from the [`Image`], so the cache has only to hold the pages being written.
const CACHE_BYTES: usize = 4 << 20;

pub(super) const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
pub(super) const FIELDS: TableDefinition<&str, &[u8]> = TableDefinition::new("fields");

pub type OnFlush = Box<dyn FnOnce(io::Result<()>) + Send>;

pub enum Job {
    Write(Change),
    CopyTo(PathBuf),
    /// Keeps a copy of the file for good. If that fails, no later change is made.
    SetAside,
    /// Sets the file aside as damaged, and puts one with these contents in its place.
    Rewrite(Box<Image>),
}

pub struct Disk {
    queue: mpsc::Sender<(Job, OnFlush)>,
}

impl Disk {
    /// A damaged file is set aside, and the coordinator starts as one with an empty disk does.
    pub fn open(dir: &Path, cluster: ClusterId) -> io::Result<(Disk, Image)> {
        std::fs::create_dir_all(dir)?;
        let path = dir.join(FILE);
        let (database, image) = match load_guarded(&path, cluster) {
            Ok(loaded) => loaded,
            Err(error) if is_damage(&error) => {
                let kept = next_path(dir, DAMAGED_FILE)?;
                tracing::error!("the log is damaged ({error}); it is kept as {}", kept.display());
                std::fs::rename(&path, kept)?;
                load(&path, cluster).map_err(io::Error::other)?
            }
            Err(error) => {
                return Err(io::Error::other(format!(
                    "cannot read the log \"{}\": {error}. It was left in place. \
                     Make it readable or run the build that wrote it, and this coordinator will start again.",
                    path.display()
                )));
            }
        };
        // Without this, a power cut could take the file's name, and every flushed entry with it.
        std::fs::File::open(dir)?.sync_all()?;
        let (queue, queued) = mpsc::channel();
        let writer = Writer { database, inode: path.metadata()?.ino(), dir: dir.to_owned(), cluster };
        std::thread::Builder::new().name("raft-disk".into()).spawn(move || writer.work_until_closed(&queued))?;
        Ok((Disk { queue }, image))
    }

    /// Reads the log that a process has left in `dir`, if any. Fails with `ResourceBusy` while that process runs.
    pub fn read_retired(dir: &Path, cluster: ClusterId) -> io::Result<Option<Image>> {
        let path = dir.join(FILE);
        if !path.try_exists()? {
            return Ok(None);
        }
        match load_guarded(&path, cluster) {
            Ok((_, image)) => Ok(Some(image)),
            Err(redb::Error::DatabaseAlreadyOpen) => Err(io::ErrorKind::ResourceBusy.into()),
            Err(error) => Err(io::Error::other(error)),
        }
    }

    pub fn was_damaged(dir: &Path) -> io::Result<bool> {
        Ok(!numbers_of(dir, DAMAGED_FILE)?.is_empty())
    }

    /// Only for a coordinator that has rejoined, and so holds all that those files did.
    pub fn remove_old_damaged_files(dir: &Path) -> io::Result<()> {
        remove_old(dir, DAMAGED_FILE)
    }

    /// Only while the hosts vouch for the log, and so show that those files have no acknowledged commit that it lacks.
    pub fn remove_old_superseded_files(dir: &Path) -> io::Result<()> {
        remove_old(dir, SUPERSEDED_FILE)
    }

    pub fn submit(&self, job: Job, on_flush: OnFlush) {
        if let Err(mpsc::SendError((_, on_flush))) = self.queue.send((job, on_flush)) {
            on_flush(Err(io::Error::other("an earlier write to the log failed")));
        }
    }
}

fn remove_old(dir: &Path, kind: &str) -> io::Result<()> {
    let mut old = numbers_of(dir, kind)?.into_iter().rev().skip(OLD_FILES_KEPT);
    old.try_for_each(|number| std::fs::remove_file(dir.join(format!("{kind}{number}"))))
}

fn next_path(dir: &Path, kind: &str) -> io::Result<PathBuf> {
    Ok(dir.join(format!("{kind}{}", numbers_of(dir, kind)?.last().map_or(1, |last| last + 1))))
}

/// Oldest first.
fn numbers_of(dir: &Path, kind: &str) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for entry in std::fs::read_dir(dir)? {
        let name = entry?.file_name();
        numbers.extend(name.to_str().and_then(|name| name.strip_prefix(kind)?.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

/// Whether redb found bytes that it cannot have written. No other failure says anything about the file.
pub(super) fn is_damage(error: &redb::Error) -> bool {
    match error {
        redb::Error::Io(error) => matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof),
        // No build has written an earlier format of redb, so that is a damaged version byte.
        redb::Error::Corrupted(_) | redb::Error::UpgradeRequired(_) => true,
        _ => false,
    }
}

/// redb may panic on a page that is not what it wrote.
pub(super) fn load_guarded(path: &Path, cluster: ClusterId) -> Result<(Database, Image), redb::Error> {
    catch_unwind(|| load(path, cluster)).unwrap_or_else(|_| Err(redb::Error::Corrupted("unreadable".into())))
}

pub(super) fn load(path: &Path, cluster: ClusterId) -> Result<(Database, Image), redb::Error> {
    let mut database = Database::builder().set_cache_size(CACHE_BYTES).create(path)?;
    database.check_integrity()?;
    claim(&database, cluster)?;
    let transaction = database.begin_read()?;
    let fields = transaction.open_table(FIELDS)?;
    let mut image = Image {
        vote: field::<VoteRecord>(&fields, "vote")?.map(Into::into),
        purged: field::<EntryId>(&fields, "purged")?.map(Into::into),
        snapshot: field::<SnapshotRecord>(&fields, "snapshot")?.map(Into::into),
        lost: field(&fields, "lost")?,
        ..Image::default()
    };
    for row in transaction.open_table(ENTRIES)?.iter()? {
        let (index, entry) = row?;
        image.entries.insert(index.value(), decode::<EntryRecord>(entry.value())?.into());
    }
    Ok((database, image))
}

/// Marks a new file as this cluster's, and refuses another's.
fn claim(database: &Database, cluster: ClusterId) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    transaction.open_table(ENTRIES)?;
    let mut fields = transaction.open_table(FIELDS)?;
    match field::<(FormatVersion, ClusterId)>(&fields, "owner")? {
        None => set_field(&mut fields, "owner", &Some((version::active(), cluster)))?,
        Some((_, owner)) if owner != cluster => {
            return Err(io::Error::other(format!("the log belongs to cluster {owner}, not to {cluster}")).into());
        }
        Some((found, _)) => version::check("it", found).map_err(|error| io::Error::other(error.message.clone()))?,
    }
    drop(fields);
    Ok(transaction.commit()?)
}

struct Writer {
    database: Database,
    /// That of the file which `database` has open.
    inode: u64,
    dir: PathBuf,
    cluster: ClusterId,
}

impl Writer {
    /// Stops at the first failed write, since a later write must not land without an earlier one.
    fn work_until_closed(mut self, queued: &mpsc::Receiver<(Job, OnFlush)>) -> Result<(), String> {
        while let Ok(first) = queued.recv() {
            let mut writes = Vec::new();
            for (job, on_done) in std::iter::once(first).chain(queued.try_iter()).collect::<Vec<_>>() {
                match job {
                    Job::Write(change) => writes.push((change, on_done)),
                    Job::CopyTo(path) => {
                        self.flush_together(&mut writes)?;
                        on_done(std::fs::copy(self.dir.join(FILE), path).map(drop));
                    }
                    Job::SetAside => {
                        self.flush_together(&mut writes)?;
                        report(self.set_aside().map_err(Into::into), [on_done])?;
                    }
                    Job::Rewrite(image) => {
                        self.flush_together(&mut writes)?;
                        report(self.rewrite(image), [on_done])?;
                    }
                }
            }
            self.flush_together(&mut writes)?;
        }
        Ok(())
    }

    fn flush_together(&self, writes: &mut Vec<(Change, OnFlush)>) -> Result<(), String> {
        if writes.is_empty() {
            return Ok(());
        }
        let (changes, callbacks): (Vec<_>, Vec<_>) = writes.drain(..).unzip();
        let outcome = disk::watched(disk::DiskWork::Flush, || Ok(flush(&self.database, &changes)));
        report(outcome.unwrap_or_else(|error| Err(error.into())), callbacks)
    }

    fn set_aside(&self) -> io::Result<()> {
        let draft = self.dir.join(DRAFT_FILE);
        let kept = next_path(&self.dir, SUPERSEDED_FILE)?;
        let copied = std::fs::copy(self.dir.join(FILE), &draft).and_then(|_| std::fs::File::open(&draft)?.sync_all());
        if let Err(error) = copied {
            tracing::error!("cannot keep a copy of the log before it gives up some entries: {error}");
            let _it_only_takes_room = std::fs::remove_file(draft);
            return Err(error);
        }
        std::fs::rename(draft, &kept)?;
        tracing::warn!("the log may have entries that the leader's lacks, so it is kept as {}", kept.display());
        // Without this, a power cut could take the copy after those entries have been overwritten.
        std::fs::File::open(&self.dir)?.sync_all()
    }

    /// A crash leaves either the old file or the new one.
    fn rewrite(&mut self, image: Box<Image>) -> Result<(), redb::Error> {
        let path = self.dir.join(FILE);
        let is_present = path.try_exists()?;
        if is_present && path.metadata()?.ino() != self.inode {
            return Err(io::Error::other("another file was moved into the place of the log").into());
        }
        let draft = self.dir.join(DRAFT_FILE);
        let inode = std::fs::File::create(&draft)?.metadata()?.ino();
        let (database, _) = load(&draft, self.cluster)?;
        flush(&database, &[Change::Lost(image.lost), Change::Replace(image)])?;
        if is_present {
            std::fs::hard_link(&path, next_path(&self.dir, DAMAGED_FILE)?)?;
        }
        std::fs::rename(draft, path)?;
        // Without this, a power cut could bring back the old file, which lacks whatever is acknowledged from now on.
        std::fs::File::open(&self.dir)?.sync_all()?;
        self.inode = inode;
        let damaged = std::mem::replace(&mut self.database, database);
        // Closing a database reads its pages, on which redb may panic.
        let _ = catch_unwind(AssertUnwindSafe(|| drop(damaged)));
        Ok(Disk::remove_old_damaged_files(&self.dir)?)
    }
}

fn report(outcome: Result<(), redb::Error>, callbacks: impl IntoIterator<Item = OnFlush>) -> Result<(), String> {
    let outcome = outcome.map_err(|error| error.to_string());
    callbacks.into_iter().for_each(|on_done| on_done(outcome.clone().map_err(io::Error::other)));
    outcome
}

pub(super) fn flush(database: &Database, changes: &[Change]) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    changes.iter().try_for_each(|change| write_change(&transaction, change))?;
    Ok(transaction.commit()?)
}

fn write_change(transaction: &WriteTransaction, change: &Change) -> Result<(), redb::Error> {
    let mut entries = transaction.open_table(ENTRIES)?;
    let mut fields = transaction.open_table(FIELDS)?;
    match change {
        Change::Vote(vote) => set_field(&mut fields, "vote", &Some(VoteRecord::from(*vote)))?,
        Change::Append(appended) => {
            for entry in appended {
                entries.insert(entry.log_id.index, encode_entry(entry)?.as_slice())?;
            }
        }
        Change::TruncateFrom(index) => entries.retain_in(*index.., |_, _| false)?,
        Change::PurgeThrough(id) => {
            entries.retain_in(..=id.index, |_, _| false)?;
            set_field(&mut fields, "purged", &Some(EntryId::from(*id)))?;
        }
        Change::Snapshot(snapshot) => {
            set_field(&mut fields, "snapshot", &Some(SnapshotRecord::from(snapshot.clone())))?;
            // A snapshot has the forms of the active version, so the file's own version follows it.
            let owner = field::<(FormatVersion, ClusterId)>(&fields, "owner")?;
            set_field(&mut fields, "owner", &owner.map(|(found, cluster)| (found.max(version::active()), cluster)))?;
        }
        Change::Lost(lost) => set_field(&mut fields, "lost", lost)?,
        Change::Replace(image) => {
            entries.retain(|_, _| false)?;
            for (index, entry) in &image.entries {
                entries.insert(index, encode_entry(entry)?.as_slice())?;
            }
            set_field(&mut fields, "vote", &image.vote.map(VoteRecord::from))?;
            set_field(&mut fields, "purged", &image.purged.map(EntryId::from))?;
            set_field(&mut fields, "snapshot", &image.snapshot.clone().map(SnapshotRecord::from))?;
        }
    }
    Ok(())
}

fn field<T: Format>(
    fields: &impl ReadableTable<&'static str, &'static [u8]>,
    name: &str,
) -> Result<Option<T>, redb::Error> {
    Ok(fields.get(name)?.map(|bytes| decode(bytes.value())).transpose()?.flatten())
}

fn set_field<T: Format>(
    fields: &mut redb::Table<&'static str, &'static [u8]>,
    name: &str,
    value: &Option<T>,
) -> Result<(), redb::Error> {
    fields.insert(name, encode(value)?.as_slice())?;
    Ok(())
}

pub(super) fn encode_entry(entry: &Entry) -> io::Result<Vec<u8>> {
    encode(&EntryRecord::from(entry.clone()))
}

pub fn encode(value: &impl Format) -> io::Result<Vec<u8>> {
    Ok(codec::to_bytes(value)?)
}

/// Its input has passed a checksum, so a failure means another build and not damage.
pub fn decode<T: Format>(bytes: &[u8]) -> io::Result<T> {
    codec::from_bytes(bytes)
        .map_err(|error| io::Error::other(format!("a record is intact, but unknown to this build ({error})")))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stray bytes on one disk must never be taken for a log that needs an operator.
    #[test]
    fn a_coordinator_starts_wherever_its_file_is_overwritten() {
        let cluster = ClusterId(1);
        let original = tempfile::tempdir().unwrap();
        let (database, _) = load(&original.path().join(FILE), cluster).unwrap();
        flush(&database, &[Change::Lost(Some(model::CoordinatorId(1)))]).unwrap();
        // It is read while it is open, as a crash would leave it.
        let sound = std::fs::read(original.path().join(FILE)).unwrap();
        let is_in_use = |position: &usize| sound[*position..][..8] != [0; 8];
        let in_pages = (4096..sound.len() - 16).step_by(8).filter(is_in_use).take(20);
        let mut refused = Vec::new();
        for position in (0..320).step_by(8).chain(in_pages) {
            for byte in [1, 0x9d] {
                let dir = tempfile::tempdir().unwrap();
                let mut damaged = sound.clone();
                damaged[position..][..8].fill(byte);
                std::fs::write(dir.path().join(FILE), damaged).unwrap();
                refused.extend(Disk::open(dir.path(), cluster).err().map(|error| format!("{position}: {error}")));
            }
        }
        assert!(refused.is_empty(), "{refused:#?}");
    }
}
