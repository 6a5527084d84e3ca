//! Keeps temporary files from using up a process's descriptors.
//!
//! A file has a descriptor of its own while those are plentiful, because writers of one file wait for each other in the
//! kernel. Any more become *extents* of one shared file. Each extent of a file is twice as long as the one before, up to
//! a limit, and takes only as much of the disk as has been written.
//!
//! Invariant: however many temporary files there are, they take one descriptor more than their budget.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Weak};

use disk::{FileRange, read_exact_at};
use memory::charge_to_process;
use nix::fcntl::{FallocateFlags, fallocate};
use nix::sys::resource::{Resource, getrlimit};
use parking_lot::Mutex;

/// The rest of a process's limit is for its sockets and data files.
const LIMIT_PER_BUDGET: u64 = 4;
/// Each also takes an inode.
const MAX_BUDGET: u64 = 16 << 10;
const FIRST_EXTENT_BYTES: u64 = 4096;
const DOUBLINGS: usize = 16;

pub(crate) struct Descriptors {
    budget: usize,
    /// Has a clone for each file with a descriptor of its own.
    in_use: Arc<()>,
    shared: Mutex<Weak<SharedFile>>,
}

impl Descriptors {
    pub fn new() -> Descriptors {
        let limit = getrlimit(Resource::RLIMIT_NOFILE).map_or(0, |(limit, _)| limit);
        Descriptors::with_budget((limit / LIMIT_PER_BUDGET).min(MAX_BUDGET) as usize)
    }

    fn with_budget(budget: usize) -> Descriptors {
        Descriptors { budget, in_use: Arc::default(), shared: Mutex::default() }
    }

    pub fn open(&self, dir: &Path) -> io::Result<Backing> {
        let _place = self.in_use.clone();
        if Arc::strong_count(&self.in_use) - 1 <= self.budget {
            return Ok(Backing::Own { file: tempfile::tempfile_in(dir)?.into(), _place });
        }
        let mut current = self.shared.lock();
        let shared = match current.upgrade() {
            Some(shared) => shared,
            None => Arc::new(SharedFile { file: tempfile::tempfile_in(dir)?.into(), space: Mutex::default() }),
        };
        *current = Arc::downgrade(&shared);
        Ok(Backing::Extents(Extents { shared, starts: Mutex::default() }))
    }
}

/// Where a temporary file's bytes are.
pub(crate) enum Backing {
    Own { file: Arc<File>, _place: Arc<()> },
    Extents(Extents),
}

impl Backing {
    /// The same file again, if it has a descriptor of its own.
    pub fn share(&self) -> Option<Backing> {
        let Backing::Own { file, _place: place } = self else { return None };
        Some(Backing::Own { file: file.clone(), _place: place.clone() })
    }

    pub fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        match self {
            Backing::Own { file, .. } => file.write_all_at(bytes, offset),
            Backing::Extents(extents) => {
                extents.for_each_piece(offset, bytes.len(), |file, piece, at| file.write_all_at(&bytes[piece], at))
            }
        }
    }

    pub fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        match self {
            Backing::Own { file, .. } => read_exact_at(file, bytes, offset),
            Backing::Extents(extents) => extents
                .for_each_piece(offset, bytes.len(), |file, piece, at| read_exact_at(file, &mut bytes[piece], at)),
        }
    }

    pub fn on_disk(&self, bytes: Range<u64>) -> io::Result<Vec<FileRange>> {
        let mut ranges = Vec::new();
        match self {
            Backing::Own { file, .. } => ranges.push(FileRange::new(file.clone(), bytes)),
            Backing::Extents(extents) => {
                extents.for_each_piece(bytes.start, (bytes.end - bytes.start) as usize, |file, piece, at| {
                    ranges.push(FileRange::new(file.clone(), at..at + piece.len() as u64));
                    Ok(())
                })?;
            }
        }
        Ok(ranges)
    }

    /// Gives its blocks back to the disk now. If that fails, they go when it is dropped.
    pub fn empty(&self) {
        match self {
            Backing::Own { file, .. } => drop(file.set_len(0)),
            Backing::Extents(extents) => {
                let starts = extents.starts.lock();
                starts.iter().enumerate().for_each(|(number, start)| _ = extents.shared.punch(number, *start));
            }
        }
    }
}

/// It is closed with the last of its extents.
struct SharedFile {
    file: Arc<File>,
    space: Mutex<Space>,
}

#[derive(Default)]
struct Space {
    end: u64,
    /// The starts of the extents that are holes again, by how often their length has doubled.
    free: [Vec<u64>; DOUBLINGS + 1],
}

fn extent_bytes(number: usize) -> u64 {
    FIRST_EXTENT_BYTES << number.min(DOUBLINGS)
}

impl SharedFile {
    /// Returns the start of a hole for a file's extent of this number.
    fn take(&self, number: usize) -> io::Result<u64> {
        let mut space = self.space.lock();
        if let Some(start) = space.free[number.min(DOUBLINGS)].pop() {
            return Ok(start);
        }
        let start = space.end;
        self.file.set_len(start + extent_bytes(number))?;
        space.end += extent_bytes(number);
        Ok(start)
    }

    fn punch(&self, number: usize, start: u64) -> nix::Result<()> {
        let hole = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
        fallocate(&self.file, hole, start as i64, extent_bytes(number) as i64)
    }
}

pub(crate) struct Extents {
    shared: Arc<SharedFile>,
    starts: Mutex<Vec<u64>>,
}

impl Extents {
    /// Gives `access` each part of these bytes that lies in one extent, and where that is in the shared file.
    fn for_each_piece(
        &self,
        offset: u64,
        length: usize,
        mut access: impl FnMut(&Arc<File>, Range<usize>, u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut done = 0;
        let mut within = offset;
        let mut number = 0;
        while done < length {
            if let Some(room @ 1..) = extent_bytes(number).checked_sub(within) {
                let end = length.min(done + room as usize);
                access(&self.shared.file, done..end, self.start_of(number)? + within)?;
                done = end;
            }
            within = within.saturating_sub(extent_bytes(number));
            number += 1;
        }
        Ok(())
    }

    fn start_of(&self, number: usize) -> io::Result<u64> {
        charge_to_process(|| {
            let mut starts = self.starts.lock();
            for next in starts.len()..=number {
                starts.push(self.shared.take(next)?);
            }
            Ok(starts[number])
        })
    }
}

impl Drop for Extents {
    fn drop(&mut self) {
        for (number, &start) in self.starts.get_mut().iter().enumerate() {
            // An extent that could not be emptied is not used again, since its next owner may rely on zeroes.
            if self.shared.punch(number, start).is_ok() {
                charge_to_process(|| self.shared.space.lock().free[number.min(DOUBLINGS)].push(start));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_beyond_the_budget_share_a_descriptor_and_keep_their_own_bytes() {
        let descriptors = Descriptors::with_budget(1);
        let open = || descriptors.open(&std::env::temp_dir()).unwrap();
        let mut files: Vec<_> = (0..4).map(|_| open()).collect();
        assert_eq!(files.iter().filter(|file| matches!(file, Backing::Own { .. })).count(), 1);
        let contents = |seed: usize| Vec::from_iter((0..100_000).map(|position| ((position + seed) % 251) as u8));
        for start in (0..100_000).step_by(10_000) {
            for (seed, file) in files.iter().enumerate() {
                file.write_all_at(&contents(seed)[start..][..10_000], start as u64).unwrap();
            }
        }
        files.pop();
        let heir = open();
        heir.write_all_at(&[1], 1 << 30).unwrap();
        let mut bytes = vec![9; 99_000];
        heir.read_exact_at(&mut bytes, 1000).unwrap();
        assert!(bytes.iter().all(|byte| *byte == 0));
        for (seed, file) in files.iter().enumerate() {
            file.read_exact_at(&mut bytes, 1000).unwrap();
            assert!(bytes == contents(seed)[1000..]);
        }
    }
}
