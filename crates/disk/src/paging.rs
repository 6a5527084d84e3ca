//! Values that never change, of which a process has more the more data it stores.
//!
//! A [`Pageable`] begins in memory. Its owner later *places* it, from a thread that may wait for the disk: it stays
//! if the [`PageFile`]'s budget has room, and otherwise is written there and read again at each use. That file has no
//! name and is never flushed, so it lives in the kernel's cache while it is in use, and dies with the process.
//!
//! Invariant: the values that have been placed take no more memory than the budget.

use std::cell::RefCell;
use std::fmt;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use model::codec::{self, Budget, DecodeError, Decoder, EncodeError, Encoder, Format, Sampler, Write};
use model::{Result, SqlError};
use parking_lot::{Mutex, RwLock};

use crate::watch::{DiskWork, watched};

thread_local! {
    /// Where the values that this thread decodes go, during [`PageFile::page_decoded`].
    static DECODED_GO_TO: RefCell<Option<Arc<PageFile>>> = const { RefCell::new(None) };
}

pub struct PageFile {
    dir: PathBuf,
    /// What is left of the budget.
    room: AtomicUsize,
    /// Made at the first write, which most segments never come to.
    file: OnceLock<File>,
    space: Mutex<Space>,
    failure: OnceLock<SqlError>,
}

/// Slots are powers of two long, so that one which is freed will fit another value.
#[derive(Default)]
struct Space {
    end: u64,
    /// Offsets, by the logarithm of the length.
    free: [Vec<u64>; 32],
}

fn size_class(length: u32) -> usize {
    length.next_power_of_two().ilog2() as usize
}

impl PageFile {
    pub fn new(dir: PathBuf, budget_bytes: usize) -> Arc<PageFile> {
        let (file, space, failure) = Default::default();
        Arc::new(PageFile { dir, room: AtomicUsize::new(budget_bytes), file, space, failure })
    }

    /// Fails once a value could not be read back. Its owner must then rebuild it from wherever it first came from.
    pub fn check(&self) -> Result<()> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    /// Pages out each value as soon as `decode` has decoded it, so that a record of many is never in memory at once.
    pub fn page_decoded<T>(self: &Arc<Self>, decode: impl FnOnce() -> T) -> T {
        let outer = DECODED_GO_TO.replace(Some(self.clone()));
        let decoded = decode();
        DECODED_GO_TO.set(outer);
        decoded
    }

    fn page<T: Format>(self: &Arc<Self>, value: &T) -> Option<Residence<T>> {
        let bytes = codec::to_bytes(value).ok()?;
        self.write(&bytes).ok().map(Residence::Paged)
    }

    fn keep(self: &Arc<Self>, bytes: usize) -> Option<Share> {
        self.room.try_update(Relaxed, Relaxed, |room| room.checked_sub(bytes)).ok()?;
        Some(Share { owner: self.clone(), bytes })
    }

    fn write(self: &Arc<Self>, bytes: &[u8]) -> io::Result<Slot> {
        let length = i32::try_from(bytes.len()).map_err(io::Error::other)? as u32;
        let file = match self.file.get() {
            Some(file) => file,
            None => watched(DiskWork::Write, || tempfile::tempfile_in(&self.dir))
                .map(|file| self.file.get_or_init(|| file))?,
        };
        let offset = self.space.lock().take(size_class(length));
        let slot = Slot { owner: self.clone(), offset, length, checksum: crc32fast::hash(bytes) };
        watched(DiskWork::Write, || file.write_all_at(bytes, offset)).map(|()| slot)
    }
}

impl Space {
    fn take(&mut self, class: usize) -> u64 {
        self.free[class].pop().unwrap_or_else(|| {
            self.end += 1 << class;
            self.end - (1 << class)
        })
    }
}

/// A part of the budget.
struct Share {
    owner: Arc<PageFile>,
    bytes: usize,
}

impl Drop for Share {
    fn drop(&mut self) {
        self.owner.room.fetch_add(self.bytes, Relaxed);
    }
}

/// A part of the file.
struct Slot {
    owner: Arc<PageFile>,
    offset: u64,
    length: u32,
    checksum: u32,
}

impl Slot {
    fn read<T: Format>(&self) -> io::Result<T> {
        Ok(codec::from_own_bytes(&self.encoding()?)?)
    }

    /// Tells the owner too.
    fn fail(&self, error: io::Error) -> SqlError {
        self.owner.failure.get_or_init(|| error.into()).clone()
    }

    fn encoding(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.length as usize];
        let file = self.owner.file.get().expect("a slot has been written");
        watched(DiskWork::Read, || file.read_exact_at(&mut bytes, self.offset))?;
        if crc32fast::hash(&bytes) != self.checksum {
            return Err(io::Error::other("a temporary file failed its checksum"));
        }
        Ok(bytes)
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        memory::charge_to_process(|| self.owner.space.lock().free[size_class(self.length)].push(self.offset));
    }
}

/// It is encoded as its value, wherever that is.
pub struct Pageable<T>(RwLock<Residence<T>>);

enum Residence<T> {
    Unplaced(Arc<T>),
    Kept { value: Arc<T>, _share: Share },
    Paged(Slot),
}

impl<T> Pageable<T> {
    pub fn new(value: T) -> Self {
        Self(RwLock::new(Residence::Unplaced(Arc::new(value))))
    }

    pub fn is_placed(&self) -> bool {
        !matches!(*self.0.read(), Residence::Unplaced(_))
    }

    pub fn if_in_memory(&self) -> Option<Arc<T>> {
        match &*self.0.read() {
            Residence::Unplaced(value) | Residence::Kept { value, .. } => Some(value.clone()),
            Residence::Paged(_) => None,
        }
    }
}

impl<T: Format> Pageable<T> {
    /// For a value that has just been decoded, which may be [paged out at once](PageFile::page_decoded).
    pub fn decoded(value: T) -> Self {
        let paged = DECODED_GO_TO.with_borrow(|pages| pages.as_ref()?.page(&value));
        paged.map_or_else(|| Self::new(value), |place| Self(RwLock::new(place)))
    }

    /// May read the disk.
    pub fn get(&self) -> Result<Arc<T>> {
        match &*self.0.read() {
            Residence::Unplaced(value) | Residence::Kept { value, .. } => Ok(value.clone()),
            Residence::Paged(slot) => slot.read().map(Arc::new).map_err(|error| slot.fail(error)),
        }
    }

    /// If the disk will not take it, it stays unplaced.
    pub fn place(&self, pages: &Arc<PageFile>, held_bytes: impl FnOnce(&T) -> usize) {
        let value = match &*self.0.read() {
            Residence::Unplaced(value) => value.clone(),
            _ => return,
        };
        let place = match pages.keep(held_bytes(&value)) {
            Some(share) => Some(Residence::Kept { value, _share: share }),
            None => pages.page(&*value),
        };
        if let Some(place) = place {
            *self.0.write() = place;
        }
    }
}

impl<T: Format> Format for Pageable<T> {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        let encoding = match &*self.0.read() {
            Residence::Unplaced(value) | Residence::Kept { value, .. } => return value.encode(encoder),
            Residence::Paged(slot) => slot.encoding().map_err(|error| EncodeError::<W>::message(slot.fail(error)))?,
        };
        encoder.writer_mut().write_all(&encoding).map_err(EncodeError::<W>::write)
    }

    fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
        T::decode(decoder, budget).map(Self::decoded)
    }

    fn sample(sampler: &mut Sampler) -> Self {
        Self::new(T::sample(sampler))
    }
}

impl<T> fmt::Debug for Pageable<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Pageable").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn placed(pages: &Arc<PageFile>, byte: u8) -> Pageable<Vec<u8>> {
        let value = Pageable::new(vec![byte; 100]);
        value.place(pages, Vec::len);
        value
    }

    #[test]
    fn values_beyond_the_budget_come_back_from_the_disk_and_both_kinds_of_room_are_used_again() {
        let pages = PageFile::new(std::env::temp_dir(), 250);
        for _ in 0..3 {
            let values: Vec<_> = (0..5).map(|byte| placed(&pages, byte)).collect();
            assert!((0..).zip(&values).all(|(byte, value)| *value.get().unwrap() == [byte; 100]));
            assert_eq!((pages.room.load(Relaxed), pages.space.lock().end), (50, 3 * 128));
        }
    }

    #[test]
    fn damage_is_an_error_that_the_owner_hears_of_too() {
        let pages = PageFile::new(std::env::temp_dir(), 0);
        let value = placed(&pages, 1);
        pages.file.get().unwrap().write_all_at(&[2], 50).unwrap();
        assert!(pages.check().is_ok() && value.get().is_err() && pages.check().is_err());
    }
}
