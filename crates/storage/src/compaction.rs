//! Chooses files to rewrite.
//!
//! Only neighbours are merged, so a table stays in the order in which it was written and date ranges keep pruning. A
//! file is merged only with at least its own weight of later ones, so a row is rewritten a logarithmic number of times.
//!
//! In a table with a declared order every rewrite sorts, and [`clustering`] chooses more files when these rules find none.
//! Last of all come [old](is_old) files.
//!
//! On a disk that is short of room, a step that gives room back comes first.
//!
//! Invariant: only a step that frees more than it writes may use the reserve. A file that a clone or a named snapshot keeps
//! frees nothing.

use std::cell::LazyCell;
use std::collections::HashMap;
use std::ops::Range;

use columnar::{FILE_ROWS, FileSummary, MAX_FILE_BYTES, VisibleFile};
use model::{Claim, ColumnNumber, DiskSpace, Result, TxnId};

use crate::FileId;
use crate::clustering::{self, Candidate};
use crate::listing::Listing;
use crate::manifest::Entry;
use crate::space::Sharing;

/// A file this large is left alone until many of its rows are deleted.
const LARGE_BYTES: u64 = 4 << 20;
/// Replaces `LARGE_BYTES` in a table of `MANY_FILES` or more, because each file takes some memory.
const LARGE_AMONG_MANY_BYTES: u64 = 16 << 20;
const MANY_FILES: usize = 256;
/// A file of fewer rows is not large, unless it has `LARGE_AND_WIDE_BYTES`: its lean columns are too short for a disk.
const LARGE_ROWS: u64 = FILE_ROWS as u64 / 8;
const LARGE_AND_WIDE_BYTES: u64 = MAX_FILE_BYTES as u64 / 4;
/// An old file of this size was written as one piece for each column.
const OLD_CHUNKS_BYTES: u64 = 1 << 20;
/// A shorter footer costs little more than the request for it, so it is not worth rewriting its file.
const OLD_FOOTER_BYTES: u64 = 64 << 10;
pub(crate) const MIN_FREE_BYTES_TO_REWRITE: u64 = 1 << 30;
/// A file this small costs more to open than to rewrite.
pub(crate) const TINY_BYTES: u64 = 64 << 10;
pub(crate) const FILES_WORTH_MERGING: usize = 8;
/// A file is rewritten once one row in this many is deleted.
const ROWS_PER_DELETED_ROW: u64 = 4;
/// The same for a table whose rows have just been spread over more segments.
const ROWS_PER_PURGED_ROW: u64 = 20;
/// Bounds on one rewrite. It may take more bytes to make a file of wide rows.
const MAX_BYTES: u64 = 64 << 20;
pub(crate) const MAX_FILES: usize = 2000;
/// A rank must fit in 32 bits, and each takes some bytes of a temporary file.
pub(crate) const MAX_ROWS: u64 = 1 << 26;

/// What a compaction should make of a table's files.
#[derive(Default)]
pub struct Goal<'a> {
    /// The columns that the table has now.
    pub columns: &'a [ColumnNumber],
    /// Those that must have Bloom filters.
    pub indexed: &'a [ColumnNumber],
    /// Those in whose order the rows are kept.
    pub key: &'a [ColumnNumber],
    /// Whether to take whatever can be improved, rather than only what repays the work.
    pub thorough: bool,
    /// If set, the only aim is to sort completely what the transactions before this one wrote. With `thorough`, it is
    /// instead to give back the space of the rows that have been deleted from that.
    pub sort_before: Option<TxnId>,
    /// Whether to take old files, if there is nothing else to do.
    pub rewrites_old_files: bool,
    /// The fuller of the disks that the new files go to, if it is known.
    pub disk: Option<DiskSpace>,
}

/// Whether a file's columns lie in short pieces, as they did before cluster version 4, or it has a long footer that
/// would now be stored by column.
pub fn is_old(file: &FileSummary) -> bool {
    let has_short_pieces = !file.is_chunked && file.bytes > OLD_CHUNKS_BYTES;
    let has_long_footer = !file.is_by_column && file.footer_bytes() > OLD_FOOTER_BYTES;
    has_short_pieces || has_long_footer
}

/// One rewrite.
pub(crate) struct Step {
    /// Their positions in the listing.
    pub files: Vec<usize>,
    pub claim: Claim,
    pub sorts: bool,
}

impl Goal<'_> {
    /// The next rewrite, if any is worth it. `first_writer` gives the transaction that wrote a file, or its base if it is
    /// a patch. `shared` lists the files that would outlast their rewrite.
    pub(crate) fn next_step(
        &self,
        listing: &Listing,
        first_writer: impl Fn(FileId) -> Result<TxnId>,
        shared: impl FnOnce() -> HashMap<FileId, Sharing>,
    ) -> Result<Option<Step>> {
        let shared = LazyCell::new(shared);
        let sharing = |position: usize| shared.get(&listing.ids[position]).copied();
        let short_disk = self.disk.filter(|disk| disk.is_short());
        let is_kept = |position| short_disk.is_some() && sharing(position) == Some(Sharing::Kept);
        let Some(files) = self.choose(listing, first_writer, is_kept)? else { return Ok(None) };
        let weight = |at: usize| Weight::of_rows(&listing.files[at].summary, listing.files[at].live_rows());
        let written: u64 = files.iter().map(|at| weight(*at).live_bytes()).sum();
        let shrinks = files.iter().map(|at| weight(*at).bytes).sum::<u64>() > written;
        let freed = || files.iter().filter(|at| sharing(**at).is_none()).map(|at| weight(*at).bytes).sum::<u64>();
        let claim = if shrinks && freed() > written { Claim::Rewrite } else { Claim::Committed };
        let is_needed = shrinks || self.sort_before.is_some();
        if !is_needed && short_disk.is_some_and(|disk| disk.room_for(claim) < written) {
            return Ok(None);
        }
        // A sort spills its rows uncompressed, and a full disk has no room for that.
        let only_shrinks = short_disk.is_some() && shrinks && files.len() == 1 && !self.is_to_sort_completely();
        Ok(Some(Step { files, claim, sorts: !self.key.is_empty() && !only_shrinks }))
    }

    fn is_to_sort_completely(&self) -> bool {
        self.sort_before.is_some() && !self.thorough
    }

    /// The positions of the files to rewrite. Those for which `is_kept` holds are taken only to be sorted.
    fn choose(
        &self,
        listing: &Listing,
        first_writer: impl Fn(FileId) -> Result<TxnId>,
        is_kept: impl Fn(usize) -> bool,
    ) -> Result<Option<Vec<usize>>> {
        let short_disk = self.disk.filter(|disk| disk.is_short());
        // Other copies on the disk may be rewriting too, and the old files stay for some seconds.
        let max_bytes = self.disk.map_or(u64::MAX, |disk| disk.room_for(Claim::Rewrite) / 4);
        // One file alone keeps its order without a sort.
        let max_to_shrink = if short_disk.is_some() && !self.key.is_empty() { 0 } else { max_bytes };
        if let Some(first_ignored) = self.sort_before.filter(|_| self.thorough) {
            return Ok(choose_to_purge(listing, first_ignored, max_to_shrink, is_kept));
        }
        if self.sort_before.is_some() {
            return self.choose_to_sort(listing, first_writer);
        }
        // Small commits call for a merge every few seconds. Finding it pages in no file's columns, however many the table has.
        let sizes: Vec<_> = listing.files.iter().map(|file| Weight::of_rows(&file.summary, file.live_rows())).collect();
        if let Some(range) = choose_merge(&sizes, self.thorough).filter(|_| short_disk.is_none()) {
            return Ok(Some(within_room(&sizes, range, max_bytes).collect()));
        }
        let weights = listing.files.iter().map(|file| Weight::of(file, self.columns, self.indexed));
        let mut weights = weights.collect::<Result<Vec<_>>>()?;
        if let Some(disk) = short_disk {
            for (_, file) in weights.iter_mut().enumerate().filter(|(at, file)| file.bytes > TINY_BYTES && is_kept(*at))
            {
                *file = Weight { live_rows: file.rows, is_full: true, ..*file };
            }
            let gives_room = |position: usize| {
                let file = Weight { is_outdated: false, ..weights[position] };
                file.bytes > TINY_BYTES && file.is_bloated(self.thorough)
            };
            let range = neighbours_that_fit(&weights, gives_room, max_to_shrink);
            if range.is_some() || disk.room_for(Claim::Committed) == 0 {
                return Ok(range.map(Iterator::collect));
            }
        }
        if let Some(range) = choose(&weights, self.thorough) {
            let max_bytes = short_disk.map_or(max_bytes, |disk| max_bytes.min(disk.room_for(Claim::Committed)));
            return Ok(Some(within_room(&weights, range, max_bytes).collect()));
        }
        let old = || choose_old(&weights).filter(|_| self.rewrites_old_files).map(Iterator::collect);
        Ok(self.choose_to_sort(listing, first_writer)?.or_else(old))
    }

    fn choose_to_sort(
        &self,
        listing: &Listing,
        first_writer: impl Fn(FileId) -> Result<TxnId>,
    ) -> Result<Option<Vec<usize>>> {
        let Some(&leading) = self.key.first() else { return Ok(None) };
        let mut candidates = Vec::new();
        for (position, (id, file)) in listing.ids.iter().zip(listing.files.iter()).enumerate() {
            let is_sorted = file.summary.sorted_by.starts_with(self.key);
            let is_too_new = match self.sort_before {
                Some(first_ignored) => first_writer(*id)? >= first_ignored,
                None => false,
            };
            if is_sorted || !is_too_new {
                let rows = file.live_rows();
                let bytes = file.summary.bytes * rows / u64::from(file.summary.rows).max(1);
                candidates.push(Candidate { position, bytes, rows, is_sorted, keys: file.summary.key_range(leading)? });
            }
        }
        Ok(clustering::choose(&candidates, self.sort_before.is_some()))
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Weight {
    bytes: u64,
    rows: u64,
    live_rows: u64,
    is_full: bool,
    /// Whether it holds a column that has been dropped, or lacks the filters of an index.
    is_outdated: bool,
    is_old: bool,
}

impl From<&Entry> for Weight {
    fn from(entry: &Entry) -> Weight {
        Weight::of_rows(&entry.file.summary, entry.live_rows())
    }
}

impl Weight {
    /// `columns` are those that the table has now, and `indexed` those of them that are in an index.
    fn of(file: &VisibleFile, columns: &[ColumnNumber], indexed: &[ColumnNumber]) -> Result<Weight> {
        let holds_dropped_column = file.summary.columns()?.iter().any(|(number, _)| !columns.contains(number));
        let lacks_index = file.summary.bytes > TINY_BYTES && file.summary.lacks_index(indexed)?;
        Ok(Weight {
            is_outdated: holds_dropped_column || lacks_index,
            ..Weight::of_rows(&file.summary, file.live_rows())
        })
    }

    fn of_rows(file: &FileSummary, live_rows: u64) -> Weight {
        Weight {
            bytes: file.bytes,
            rows: file.rows.into(),
            live_rows,
            is_full: file.is_full,
            is_outdated: false,
            is_old: is_old(file),
        }
    }

    fn live_bytes(&self) -> u64 {
        self.bytes * self.live_rows / self.rows.max(1)
    }

    fn is_bloated(&self, thorough: bool) -> bool {
        let deleted = self.rows - self.live_rows;
        self.is_outdated
            || deleted > 0 && (thorough || (self.bytes > TINY_BYTES && deleted * ROWS_PER_DELETED_ROW >= self.rows))
    }
}

/// The neighbours to rewrite next, if any are worth it.
pub(crate) fn choose(files: &[Weight], thorough: bool) -> Option<Range<usize>> {
    choose_merge(files, thorough).or_else(|| first_neighbours(files, |file| file.is_bloated(thorough)))
}

/// The small neighbours to merge next.
fn choose_merge(files: &[Weight], thorough: bool) -> Option<Range<usize>> {
    let large = if files.len() < MANY_FILES { LARGE_BYTES } else { LARGE_AMONG_MANY_BYTES };
    let is_light =
        |file: &Weight| file.live_bytes() < if file.live_rows < LARGE_ROWS { LARGE_AND_WIDE_BYTES } else { large };
    // Full files of a wide table can be light. Merging them would yield as many again, for ever.
    let is_small = |file: &Weight| is_light(file) && !(file.is_full && 2 * file.live_rows > file.rows);
    let mut start = 0;
    for run in files.chunk_by(|a, b| is_small(a) && is_small(b)) {
        let skipped = if thorough { 0 } else { outweighing_prefix(run) };
        if run.len() - skipped >= if thorough { 2 } else { FILES_WORTH_MERGING } {
            return Some(within_bounds(files, start + skipped..start + run.len(), 2));
        }
        start += run.len();
    }
    None
}

fn choose_old(files: &[Weight]) -> Option<Range<usize>> {
    first_neighbours(files, |file| file.is_old)
}

fn first_neighbours(files: &[Weight], is_wanted: impl Fn(&Weight) -> bool) -> Option<Range<usize>> {
    let first = files.iter().position(&is_wanted)?;
    let count = files[first..].iter().take_while(|file| is_wanted(file)).count();
    Some(within_bounds(files, first..first + count, 1))
}

/// The first neighbours that are old and have lost enough rows. A patch counts as new, or steady updates could undo every step.
fn choose_to_purge(
    listing: &Listing,
    first_ignored: TxnId,
    max_bytes: u64,
    is_kept: impl Fn(usize) -> bool,
) -> Option<Vec<usize>> {
    let weights = listing.files.iter().map(|file| Weight::of_rows(&file.summary, file.live_rows()));
    let weights: Vec<_> = weights.collect();
    let is_due = |position: usize| {
        let file = &weights[position];
        (file.rows - file.live_rows) * ROWS_PER_PURGED_ROW >= file.rows
            && listing.ids[position].txn < first_ignored
            && !is_kept(position)
    };
    neighbours_that_fit(&weights, is_due, max_bytes).map(Iterator::collect)
}

/// The first wanted neighbours whose live rows take at most `max_bytes`. If none does, it is the lightest wanted file.
fn neighbours_that_fit(files: &[Weight], is_wanted: impl Fn(usize) -> bool, max_bytes: u64) -> Option<Range<usize>> {
    let wanted = (0..files.len()).filter(|position| is_wanted(*position));
    let first = wanted.min_by_key(|position| files[*position].live_bytes().max(max_bytes))?;
    let mut bytes = 0;
    let mut fits = |position: &usize| {
        bytes += files[*position].live_bytes();
        is_wanted(*position) && bytes <= max_bytes
    };
    let count = (first..files.len()).take_while(&mut fits).count();
    Some(within_bounds(files, first..first + count, 1))
}

/// Cuts a step down to `max_bytes`, but to no fewer than two files, so that a merge still makes progress.
fn within_room(files: &[Weight], range: Range<usize>, max_bytes: u64) -> Range<usize> {
    let mut bytes = 0;
    let mut fits = |file: &&Weight| {
        bytes += file.live_bytes();
        bytes <= max_bytes
    };
    let count = files[range.clone()].iter().take_while(&mut fits).count();
    range.start..range.end.min(range.start + count.max(2))
}

/// How many files at the head of a run are each heavier than all that follow them.
fn outweighing_prefix(run: &[Weight]) -> usize {
    let mut rest: u64 = run.iter().map(Weight::live_bytes).sum();
    let mut outweighs_rest = |file: &&Weight| {
        rest -= file.live_bytes();
        file.live_bytes() > rest.max(TINY_BYTES)
    };
    run.iter().take_while(&mut outweighs_rest).count()
}

/// A merge must keep two files in any case, or else the first of a run would be rewritten alone for ever.
fn within_bounds(files: &[Weight], range: Range<usize>, min_files: usize) -> Range<usize> {
    let mut bytes = 0;
    let mut rows = 0;
    let mut fits = |file: &&Weight| {
        bytes += file.live_bytes();
        rows += file.live_rows;
        bytes <= if rows <= FILE_ROWS as u64 { MAX_FILE_BYTES as u64 } else { MAX_BYTES } && rows <= 2 * MAX_ROWS
    };
    let count = files[range.clone()].iter().take(MAX_FILES).take_while(&mut fits).count();
    range.start..range.start + count.max(min_files)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file(bytes: u64) -> Weight {
        Weight { bytes, rows: 100_000, live_rows: 100_000, is_full: false, is_outdated: false, is_old: false }
    }

    #[test]
    fn large_files_are_left_alone_until_a_quarter_is_deleted() {
        let mut files = vec![file(40 << 20); 20];
        files[7].live_rows = 75_001;
        assert_eq!(choose(&files, false), None);
        files[7].live_rows = 75_000;
        assert_eq!(choose(&files, false), Some(7..8));
    }

    #[test]
    fn with_little_room_a_step_takes_what_fits_or_else_the_lightest_file() {
        let files = [file(40 << 20), file(3 << 20), file(2 << 20), file(9 << 20)];
        assert_eq!(neighbours_that_fit(&files, |_| true, u64::MAX), Some(0..4));
        assert_eq!(neighbours_that_fit(&files, |_| true, 6 << 20), Some(1..3));
        assert_eq!(neighbours_that_fit(&files, |_| true, 1 << 20), Some(2..3));
    }

    #[test]
    fn small_files_are_never_merged_across_a_large_one() {
        let files = [vec![file(100); 5], vec![file(40 << 20)], vec![file(100); 5]].concat();
        assert_eq!(choose(&files, false), None);
        assert_eq!(choose(&files, true), Some(0..5));
    }

    #[test]
    fn full_files_are_not_merged_however_light_they_are() {
        assert_eq!(choose(&[Weight { is_full: true, ..file(500_000) }; 20], true), None);
    }

    #[test]
    fn a_table_of_many_files_merges_larger_ones() {
        assert_eq!(choose(&[file(5 << 20); MANY_FILES - 1], false), None);
        assert_eq!(choose(&[file(5 << 20); MANY_FILES], false), Some(0..12));
    }

    #[test]
    fn files_of_wide_rows_are_merged_until_their_lean_columns_are_long() {
        let wide =
            |megabytes: u64| Weight { rows: 500 * megabytes, live_rows: 500 * megabytes, ..file(megabytes << 20) };
        assert_eq!(choose(&[wide(20); 12], false), Some(0..9));
        assert_eq!(choose(&[wide(60); 12], true), None);
    }

    #[test]
    fn old_neighbours_are_rewritten_together_within_the_bounds() {
        let old = Weight { is_old: true, rows: 1 << 20, live_rows: 1 << 20, ..file(30 << 20) };
        let files = [file(40 << 20), old, old, old, file(40 << 20)];
        assert_eq!((choose(&files, true), choose_old(&files)), (None, Some(1..3)));
        assert_eq!(choose_old(&files[4..]), None);
    }

    #[test]
    fn endless_small_commits_leave_few_files_and_are_rewritten_few_times() {
        let mut files = Vec::new();
        let mut rewritten = 0;
        let mut max_small_files = 0;
        for _ in 0..100_000 {
            files.push(file(1000));
            if let Some(range) = choose(&files, false) {
                let bytes = files[range.clone()].iter().map(|file| file.bytes).sum();
                rewritten += bytes;
                files.splice(range, [file(bytes)]);
            }
            max_small_files = files.iter().filter(|file| file.bytes < LARGE_BYTES).count().max(max_small_files);
        }
        assert!(max_small_files <= 16, "{max_small_files} small files");
        assert!(rewritten <= 12 * 100_000 * 1000, "{rewritten} bytes rewritten");
    }
}
