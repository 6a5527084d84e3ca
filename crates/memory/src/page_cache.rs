//! Asks the kernel which parts of a file it has cached, and moves them in and out.
//!
//! The page cache is the only cache of tables' bytes. It costs a process nothing of its cap, and all queries share it.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use nix::errno::Errno;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::libc;

use crate::disk_waits::wait_for_disk;
use crate::{DiskWork, Global, watched};

/// The kernel cuts a hint short at the device's largest request, which is at least this.
const SAFE_HINT_BYTES: u64 = 128 << 10;
/// It has this number on every architecture, since Linux 6.5.
const SYS_CACHESTAT: libc::c_long = 451;

pub(crate) static PAGE_BYTES: Global<u64> =
    Global::new(|| nix::unistd::sysconf(nix::unistd::SysconfVar::PAGE_SIZE).ok().flatten().unwrap_or(4096) as u64);

/// Some bytes of an open file.
#[derive(Clone)]
pub struct FileRange {
    pub(crate) file: Arc<File>,
    pub(crate) bytes: Range<u64>,
}

impl FileRange {
    pub fn new(file: Arc<File>, bytes: Range<u64>) -> Self {
        Self { file, bytes }
    }

    pub fn length(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }

    /// How many of its bytes are cached, to within a page. Those that are on their way may count. It reads nothing.
    pub fn cached_bytes(&self) -> u64 {
        self.length().saturating_sub(self.missing_pages() * *PAGE_BYTES)
    }

    pub fn is_cached(&self) -> bool {
        self.missing_pages() == 0
    }

    /// Drops the pages that lie wholly within it.
    pub fn evict(&self) {
        self.advise(self.bytes.clone(), PosixFadviseAdvice::POSIX_FADV_DONTNEED);
    }

    /// Brings it into the cache, and waits for that. An error is left for whoever reads the bytes to find.
    ///
    /// A plain read would copy the bytes for nothing. It would also count as their first use, so that the scan's own
    /// read would make the kernel keep them as it does those that are often used.
    pub(crate) fn load(&self) {
        let _ = watched(DiskWork::Read, || {
            self.advise(self.bytes.clone(), PosixFadviseAdvice::POSIX_FADV_WILLNEED);
            if self.count_cached_pages().is_none_or(|cached| cached < self.pages()) {
                for start in self.bytes.clone().step_by(SAFE_HINT_BYTES as usize).skip(1) {
                    let end = self.bytes.end.min(start + SAFE_HINT_BYTES);
                    self.advise(start..end, PosixFadviseAdvice::POSIX_FADV_WILLNEED);
                }
            }
            self.file.read_at(&mut [0], self.bytes.end - 1)
        });
    }

    pub(crate) fn overlaps(&self, other: &FileRange) -> bool {
        Arc::ptr_eq(&self.file, &other.file) && self.bytes.start < other.bytes.end && other.bytes.start < self.bytes.end
    }

    pub(crate) fn with_bytes(&self, bytes: Range<u64>) -> FileRange {
        FileRange { file: self.file.clone(), bytes }
    }

    fn advise(&self, bytes: Range<u64>, advice: PosixFadviseAdvice) {
        // A length of zero would mean the rest of the file.
        if !bytes.is_empty() {
            let _ = posix_fadvise(&*self.file, bytes.start as i64, (bytes.end - bytes.start) as i64, advice);
        }
    }

    fn pages(&self) -> u64 {
        self.bytes.end.div_ceil(*PAGE_BYTES) - self.bytes.start / *PAGE_BYTES
    }

    /// A read that may not wait (`RWF_NOWAIT`) is no way to ask, since newer kernels send it to the disk all the same.
    fn missing_pages(&self) -> u64 {
        if self.bytes.is_empty() {
            return 0;
        }
        let cached = self.count_cached_pages().or_else(|| self.count_resident_pages());
        self.pages().saturating_sub(cached.unwrap_or(0))
    }

    fn count_cached_pages(&self) -> Option<u64> {
        let range = [self.bytes.start, self.length()];
        let mut counts = [0u64; 5];
        // SAFETY: the arrays have the layouts of `struct cachestat_range` and `struct cachestat`.
        let status = unsafe { libc::syscall(SYS_CACHESTAT, self.file.as_raw_fd(), &range, &mut counts, 0) };
        (status == 0).then_some(counts[0])
    }

    /// For older kernels. It takes three calls.
    fn count_resident_pages(&self) -> Option<u64> {
        let mut flags = vec![0u8; self.pages() as usize];
        let length = flags.len() * *PAGE_BYTES as usize;
        let start = (self.bytes.start - self.bytes.start % *PAGE_BYTES) as i64;
        let descriptor = self.file.as_raw_fd();
        // SAFETY: the mapping is new, is never touched, and ends here. There is a flag for each of its pages.
        let status = unsafe {
            let mapping =
                libc::mmap(std::ptr::null_mut(), length, libc::PROT_NONE, libc::MAP_SHARED, descriptor, start);
            if mapping == libc::MAP_FAILED {
                return None;
            }
            let status = libc::mincore(mapping, length, flags.as_mut_ptr());
            libc::munmap(mapping, length);
            status
        };
        (status == 0).then(|| flags.iter().map(|flag| u64::from(flag & 1)).sum())
    }
}

/// Fills `buffer`. If that takes the disk, a worker first hands its place in the pool to another thread.
pub fn read_exact_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    let read = |buffer: &mut [u8], offset| watched(DiskWork::Read, || file.read_exact_at(buffer, offset));
    let done = match watched(DiskWork::Read, || Ok(read_cached(file, buffer, offset)))? {
        Ok(done) if done == buffer.len() => return Ok(()),
        Ok(done) => done,
        Err(Errno::EAGAIN) => 0,
        // Some file systems cannot tell. Any other error will come again.
        Err(_) => return read(buffer, offset),
    };
    wait_for_disk(|| read(&mut buffer[done..], offset + done as u64))
}

/// Reads up to the first byte that is not cached.
fn read_cached(file: &File, buffer: &mut [u8], offset: u64) -> nix::Result<usize> {
    let target = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
    // SAFETY: the one vector is the buffer.
    let read = unsafe { libc::preadv2(file.as_raw_fd(), &target, 1, offset as i64, libc::RWF_NOWAIT) };
    Errno::result(read).map(|read| read as usize)
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// A file of which nothing is cached, or `None` where temporary files live in memory.
    pub fn cold_file(length: u64) -> Option<FileRange> {
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(&Vec::from_iter((0..length).map(|position| (position % 251) as u8)), 0).unwrap();
        file.sync_all().unwrap();
        let whole = FileRange::new(Arc::new(file), 0..length);
        whole.advise(0..length, PosixFadviseAdvice::POSIX_FADV_RANDOM);
        whole.evict();
        (whole.cached_bytes() == 0).then_some(whole)
    }

    #[test]
    fn asking_loads_nothing_and_loading_brings_just_its_range() {
        let Some(whole) = cold_file(4 << 20) else { return };
        let part = whole.with_bytes(1 << 20..3 << 19);
        assert!(!part.is_cached() && whole.count_resident_pages() == Some(0));
        part.load();
        assert!(part.is_cached());
        assert_eq!(whole.cached_bytes(), part.length());
        read_exact_at(&whole.file, &mut vec![0; 1 << 19], 1 << 20).unwrap();
        assert_eq!(whole.count_resident_pages(), Some(part.pages()));
    }

    #[test]
    fn a_read_that_is_partly_cached_gets_all_of_its_bytes() {
        let Some(whole) = cold_file(1 << 20) else { return };
        whole.with_bytes(0..10_000).load();
        let mut bytes = vec![0; 500_000];
        read_exact_at(&whole.file, &mut bytes, 251).unwrap();
        assert!(bytes.iter().enumerate().all(|(position, byte)| *byte == (position % 251) as u8));
        let past_the_end = read_exact_at(&whole.file, &mut bytes, 1_000_000).unwrap_err();
        assert_eq!(past_the_end.kind(), io::ErrorKind::UnexpectedEof);
    }
}
