//! Asks the kernel which parts of a file it has cached, and moves them in and out.
//!
//! The page cache is the only lasting cache of tables' bytes. It costs a process nothing of its cap, and all queries share it.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::Relaxed};

use memory::Global;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::libc;
use nix::sys::resource::{UsageWho, getrusage};

use crate::traffic::{self, SECTOR_BYTES};
use crate::{
    DiskWork, REQUEST_BYTES, is_ready_to_read, request_cost_bytes, staging, time_waited_for_disk, wait_for_disk,
    watched,
};

/// The kernel cuts a hint short at the device's largest request, which is at least this.
const SAFE_HINT_BYTES: u64 = 128 << 10;
/// It has this number on every architecture, since Linux 6.5.
const SYS_CACHESTAT: libc::c_long = 451;

const WARY_READS_AFTER_A_MISS: i32 = 4096;
/// A slow read may only have lost its processor, as many do on a busy machine. So many are asked about to find out.
const WARY_READS_AFTER_A_SLOW_READ: i32 = 64;

/// How many more reads will first ask whether their bytes are cached.
static WARY_READS: AtomicI32 = AtomicI32::new(0);
/// On a stacked file system, as in a container, the pages belong to the file beneath, which only a mapping reaches.
static IS_CACHESTAT_BLIND: AtomicBool = AtomicBool::new(false);

pub(crate) static PAGE_BYTES: Global<u64> =
    Global::new(|| nix::unistd::sysconf(nix::unistd::SysconfVar::PAGE_SIZE).ok().flatten().unwrap_or(4096) as u64);

/// Some bytes of an open file.
#[derive(Clone)]
pub struct FileRange {
    pub(crate) file: Arc<File>,
    pub(crate) bytes: Range<u64>,
    /// Parts that are read only because that saves a request, and are not to stay cached. They ascend.
    gaps: Option<Arc<[Range<u64>]>>,
    /// How many cached bytes are worth reading again to save a request.
    request_cost: u32,
    /// Whether its bytes are to be [staged](crate::staging) once they have come.
    pub(crate) is_staged: bool,
}

impl FileRange {
    pub fn new(file: Arc<File>, bytes: Range<u64>) -> Self {
        Self { file, bytes, gaps: None, request_cost: request_cost_bytes(), is_staged: false }
    }

    #[must_use]
    pub fn with_request_cost(self, request_cost: u32) -> Self {
        Self { request_cost, ..self }
    }

    /// For bytes that never change, and that the cache might evict before their use.
    #[must_use]
    pub fn staged_if(self, is_staged: bool) -> Self {
        Self { is_staged, ..self }
    }

    #[must_use]
    pub fn with_gaps(self, gaps: &[Range<u64>]) -> Self {
        Self { gaps: (!gaps.is_empty()).then(|| gaps.into()), ..self }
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

    /// Reads it from the cache, which the kernel counts as a use of its pages. An error is left for whoever needs the bytes to find.
    pub fn touch(&self) {
        const BUFFER_BYTES: u64 = 64 << 10;
        let mut buffer = vec![0; BUFFER_BYTES.min(self.length()) as usize];
        for start in self.bytes.clone().step_by(BUFFER_BYTES as usize) {
            let length = BUFFER_BYTES.min(self.bytes.end - start) as usize;
            let _ = read_through_cache(&self.file, &mut buffer[..length], start);
        }
    }

    /// Drops the pages that lie wholly within it.
    pub fn evict(&self) {
        advise(&self.file, self.bytes.clone(), PosixFadviseAdvice::POSIX_FADV_DONTNEED);
    }

    /// Drops every page that has any of its bytes.
    pub fn evict_with_edges(&self) {
        let start = self.bytes.start - self.bytes.start % *PAGE_BYTES;
        self.with_bytes(start..self.bytes.end.next_multiple_of(*PAGE_BYTES)).evict();
    }

    /// Brings it into the cache, and waits for that. An error is left for whoever reads the bytes to find.
    ///
    /// A plain read would copy the bytes for nothing. It would also count as their first use, so that the scan's own
    /// read would make the kernel keep them as it does those that are often used.
    pub(crate) fn load(&self) {
        note_miss();
        self.evict_islands();
        let _ = watched(DiskWork::Read, || {
            hint_at_read(&self.file, self.bytes.clone());
            if self.count_cached_pages().is_none_or(|cached| cached < self.pages()) {
                for start in self.bytes.clone().step_by(SAFE_HINT_BYTES as usize).skip(1) {
                    let end = self.bytes.end.min(start + SAFE_HINT_BYTES);
                    hint_at_read(&self.file, start..end);
                }
            }
            self.file.read_at(&mut [0], self.bytes.end - 1)
        });
        let last = self.with_bytes(self.bytes.end - 1..self.bytes.end);
        if last.count_cached_pages() == Some(0) && last.count_resident_pages() == Some(1) {
            IS_CACHESTAT_BLIND.fetch_or(last.count_cached_pages() == Some(0), Relaxed);
        }
    }

    /// Returns the stretch from the first page that is needed and missing to the last, and the missing pages of the gaps in that.
    pub(crate) fn missing_part(&self) -> Option<(FileRange, Vec<FileRange>)> {
        let is_cached = match self.missing_pages() {
            0 => return None,
            missing if missing < self.pages() => self.resident_pages(),
            _ => None,
        };
        let first = self.bytes.start / *PAGE_BYTES;
        let is_missing = |page: &u64| is_cached.as_ref().is_none_or(|flags| !flags[(page - first) as usize]);
        let missing: Vec<u64> = (first..first + self.pages()).filter(is_missing).collect();
        let stretch = |pages: &[u64]| {
            let end = (pages[pages.len() - 1] + 1) * *PAGE_BYTES;
            self.with_bytes(self.bytes.start.max(pages[0] * *PAGE_BYTES)..self.bytes.end.min(end))
        };
        let is_needed = |page: &u64| !self.is_in_a_gap(&(page * *PAGE_BYTES..(page + 1) * *PAGE_BYTES));
        let missing = &missing[missing.iter().position(is_needed)?..=missing.iter().rposition(is_needed)?];
        let runs = missing.split(is_needed).flat_map(|pages| pages.chunk_by(|page, next| page + 1 == *next));
        Some((stretch(missing), runs.map(stretch).collect()))
    }

    /// Whether it has any of the other's bytes, but for its gaps.
    pub(crate) fn needs(&self, other: &FileRange) -> bool {
        let common = self.bytes.start.max(other.bytes.start)..self.bytes.end.min(other.bytes.end);
        self.overlaps(other) && !self.is_in_a_gap(&common)
    }

    /// What lies between its gaps, in ascending order.
    pub(crate) fn needed_parts(&self) -> Vec<FileRange> {
        let gaps = self.gaps.as_deref().unwrap_or_default();
        let starts = std::iter::once(0).chain(gaps.iter().map(|gap| gap.end));
        let ends = gaps.iter().map(|gap| gap.start).chain([u64::MAX]);
        let parts = starts.zip(ends).map(|(start, end)| start.max(self.bytes.start)..end.min(self.bytes.end));
        parts.filter(|part| !part.is_empty()).map(|part| self.with_bytes(part)).collect()
    }

    fn is_in_a_gap(&self, bytes: &Range<u64>) -> bool {
        let gaps = self.gaps.as_deref().unwrap_or_default();
        gaps.get(gaps.partition_point(|gap| gap.end < bytes.end)).is_some_and(|gap| gap.start <= bytes.start)
    }

    /// What a request for it costs the disk, in bytes.
    fn cost(&self) -> u64 {
        self.length() + u64::from(self.request_cost)
    }

    /// The same, as a share of what the largest request costs.
    pub(crate) fn relative_cost(&self) -> f64 {
        self.cost() as f64 / (REQUEST_BYTES + u64::from(self.request_cost)) as f64
    }

    /// Drops the short runs of cached pages that lie between missing ones, since the kernel would end a request at each.
    ///
    /// They are common. A page that two reads share counts as used twice, and outlives its neighbours.
    fn evict_islands(&self) {
        let is_partly_cached = self.count_cached_pages().is_none_or(|cached| (1..self.pages()).contains(&cached));
        let Some(flags) = is_partly_cached.then(|| self.resident_pages()).flatten() else { return };
        let first = self.bytes.start / *PAGE_BYTES;
        for pages in islands(&flags, (u64::from(self.request_cost) / *PAGE_BYTES) as usize) {
            let offset = |page: usize| (first + page as u64) * *PAGE_BYTES;
            self.with_bytes(offset(pages.start)..offset(pages.end)).evict();
        }
    }

    pub(crate) fn overlaps(&self, other: &FileRange) -> bool {
        Arc::ptr_eq(&self.file, &other.file) && self.bytes.start < other.bytes.end && other.bytes.start < self.bytes.end
    }

    pub(crate) fn with_bytes(&self, bytes: Range<u64>) -> FileRange {
        FileRange { bytes, ..self.clone() }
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
        if IS_CACHESTAT_BLIND.load(Relaxed) {
            return None;
        }
        let range = [self.bytes.start, self.length()];
        let mut counts = [0u64; 5];
        // SAFETY: the arrays have the layouts of `struct cachestat_range` and `struct cachestat`.
        let status = unsafe { libc::syscall(SYS_CACHESTAT, self.file.as_raw_fd(), &range, &mut counts, 0) };
        (status == 0).then_some(counts[0])
    }

    /// For older kernels and stacked file systems.
    fn count_resident_pages(&self) -> Option<u64> {
        Some(self.resident_pages()?.into_iter().map(u64::from).sum())
    }

    /// Whether each of its pages is cached, and has come. It takes three calls.
    fn resident_pages(&self) -> Option<Vec<bool>> {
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
        (status == 0).then(|| flags.iter().map(|flag| flag & 1 == 1).collect())
    }
}

/// How much this process has ever read that was not cached.
pub fn bytes_read_from_disk() -> u64 {
    getrusage(UsageWho::RUSAGE_SELF).map_or(0, |usage| usage.block_reads() as u64 * SECTOR_BYTES)
}

/// How many pages of files the kernel has ever evicted because the machine, or some cgroup, was short of memory.
/// Before Linux 5.8 it does not say.
pub fn pages_reclaimed() -> Option<u64> {
    let counters = std::fs::read_to_string("/proc/vmstat").ok()?;
    counters.lines().find_map(|line| line.strip_prefix("pgsteal_file ")?.parse().ok())
}

/// Returns the stretches from one missing page to another in which no more than `longest` pages on end are cached.
fn islands(is_cached: &[bool], longest: usize) -> Vec<Range<usize>> {
    let missing: Vec<usize> = (0..is_cached.len()).filter(|&page| !is_cached[page]).collect();
    let near = missing.chunk_by(|page, next| next - page - 1 <= longest);
    let spans = near.map(|pages| (pages[0]..pages[pages.len() - 1] + 1, pages.len()));
    spans.filter(|(span, missing)| span.len() > *missing).map(|(span, _)| span).collect()
}

/// Has the kernel begin to read some bytes, at most a request's worth, and does not wait for them.
pub fn hint_at_read(file: &File, bytes: Range<u64>) {
    advise(file, bytes, PosixFadviseAdvice::POSIX_FADV_WILLNEED);
}

fn advise(file: &File, bytes: Range<u64>, advice: PosixFadviseAdvice) {
    // A length of zero would mean the rest of the file.
    if !bytes.is_empty() {
        let _ = posix_fadvise(file, bytes.start as i64, (bytes.end - bytes.start) as i64, advice);
    }
}

/// Fills `buffer`. If that takes the disk, a worker first hands its place in the pool to another thread.
///
/// A process whose data is all cached does not ask before it reads, so its first miss holds up one worker for one read.
pub fn read_exact_at(file: &Arc<File>, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    let Some(left) = staging::copy_staged(file, buffer, offset) else {
        return read_through_cache(file, buffer, offset);
    };
    left.into_iter().try_for_each(|part| {
        read_through_cache(file, &mut buffer[(part.start - offset) as usize..(part.end - offset) as usize], part.start)
    })
}

fn read_through_cache(file: &Arc<File>, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    let is_wary = has_missed_lately() && WARY_READS.fetch_sub(1, Relaxed) > 0;
    let is_missing = is_wary && !is_ready_to_read(&FileRange::new(file.clone(), offset..offset + buffer.len() as u64));
    let waited_before = time_waited_for_disk();
    let mut read = || watched(DiskWork::Read, || file.read_exact_at(buffer, offset));
    let outcome = if is_missing { wait_for_disk(read) } else { read() };
    if is_missing && outcome.is_ok() {
        traffic::note_read();
    }
    if is_missing {
        note_miss();
    } else if !is_wary && time_waited_for_disk() > waited_before {
        WARY_READS.fetch_max(WARY_READS_AFTER_A_SLOW_READ, Relaxed);
    }
    outcome
}

pub fn has_missed_lately() -> bool {
    WARY_READS.load(Relaxed) > 0
}

fn note_miss() {
    WARY_READS.store(WARY_READS_AFTER_A_MISS, Relaxed);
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
        advise(&whole.file, 0..length, PosixFadviseAdvice::POSIX_FADV_RANDOM);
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
    fn a_request_shrinks_to_what_is_still_needed_and_missing() {
        let Some(whole) = cold_file(40 * *PAGE_BYTES) else { return };
        let pages = |pages: Range<u64>| pages.start * *PAGE_BYTES..pages.end * *PAGE_BYTES;
        let request = whole.with_gaps(&[5..10, 15..25, 30..35].map(pages));
        let missing_after = |loaded: Range<u64>| {
            request.with_bytes(pages(loaded)).load();
            let (part, gaps) = request.missing_part()?;
            Some((part.bytes, Vec::from_iter(gaps.into_iter().map(|gap| gap.bytes))))
        };
        assert_eq!(missing_after(35..40), Some((pages(0..30), vec![pages(5..10), pages(15..25)])));
        assert_eq!(missing_after(0..18), Some((pages(25..30), Vec::new())));
        assert_eq!(missing_after(25..30), None);
    }

    #[test]
    fn short_runs_of_cached_pages_between_missing_ones_are_islands() {
        let is_cached: Vec<bool> = "#..#.##.###..###.#.#".chars().map(|page| page == '#').collect();
        assert_eq!(islands(&is_cached, 2), [1..8, 16..19]);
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
