//! Chooses the files to sort together, in a table that has a declared order.
//!
//! A new file is first sorted by itself or with a few others, after which a narrow range of keys is in one of its blocks.
//! What is left to improve is the number of files in which a key may lie. A file's *span* is how many ends of files lie
//! within its range of keys. Files are merged when several of about the same size and span overlap, so each merge makes
//! a row's file some times larger, or some times narrower. A row is thus rewritten a logarithmic number of times, and a
//! small late load never causes the files of the whole table to be rewritten. Each step is bounded, whatever the table's size.
//!
//! CLUSTER goes on until no files overlap, by sweeping from the least key to the greatest.
//!
//! Invariant: the files of a merge share keys, and those that it writes do not. So the total length of all the ranges
//! falls with each merge, and merging ends.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use model::batch::BATCH_ROWS;

use crate::compaction::{MAX_FILES, MAX_ROWS};

/// Bounds one step. It allows five full files.
const MAX_BYTES: u64 = 256 << 20;
const FILES_WORTH_MERGING: usize = 4;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Candidate {
    /// In the table's listing.
    pub position: usize,
    /// Of its live rows.
    pub bytes: u64,
    pub rows: u64,
    pub is_sorted: bool,
    /// The least and greatest order keys of the leading column, unless it is all NULL.
    pub keys: Option<(i64, i64)>,
}

/// A sorted file that has more than one key. Merging would not narrow any other.
#[derive(Clone, Copy)]
struct Run<'a> {
    file: &'a Candidate,
    min: i64,
    max: i64,
}

/// The positions of the files to sort together next, ascending.
pub(crate) fn choose(files: &[Candidate], completely: bool) -> Option<Vec<usize>> {
    // The order within one block does not help a scan to skip anything.
    let is_due = |file: &&Candidate| !file.is_sorted && (completely || file.rows > BATCH_ROWS as u64);
    let mut chosen: Vec<_> = files.iter().filter(is_due).collect();
    if chosen.is_empty() {
        let runs = runs_of(files);
        let mut overlapping = most_overlapping_peers(&runs);
        if overlapping.len() < FILES_WORTH_MERGING {
            overlapping = if completely { first_chain(&runs) } else { Vec::new() };
        }
        chosen = overlapping.iter().map(|run| run.file).collect();
    }
    let mut positions: Vec<_> = within_bounds(&chosen).iter().map(|file| file.position).collect();
    positions.sort_unstable();
    (!positions.is_empty()).then_some(positions)
}

/// In the order of their least keys.
fn runs_of(files: &[Candidate]) -> Vec<Run<'_>> {
    let sorted = files.iter().filter(|file| file.is_sorted);
    let mut runs: Vec<_> = sorted.filter_map(|file| file.keys.map(|(min, max)| Run { file, min, max })).collect();
    runs.retain(|run| run.min < run.max);
    runs.sort_by_key(|run| run.min);
    runs
}

/// The largest set of runs that share some keys, and whose spans and sizes are each within a factor of four.
fn most_overlapping_peers<'a>(runs: &[Run<'a>]) -> Vec<Run<'a>> {
    let mut ends: Vec<_> = runs.iter().flat_map(|run| [run.min, run.max]).collect();
    ends.sort_unstable();
    let mut tiers = BTreeMap::<_, Vec<Run>>::new();
    for run in runs {
        let span = ends.partition_point(|end| *end <= run.max) - ends.partition_point(|end| *end < run.min);
        tiers.entry((span.ilog(4), run.file.bytes.max(1).ilog(4))).or_default().push(*run);
    }
    tiers.values().map(|peers| most_overlapping(peers)).max_by_key(Vec::len).unwrap_or_default()
}

fn most_overlapping<'a>(runs: &[Run<'a>]) -> Vec<Run<'a>> {
    let mut open = BinaryHeap::new();
    let depth_at_start = |run: &Run| {
        while open.peek().is_some_and(|Reverse(max)| *max <= run.min) {
            open.pop();
        }
        open.push(Reverse(run.max));
        (open.len(), run.min)
    };
    let Some((_, key)) = runs.iter().map(depth_at_start).max() else { return Vec::new() };
    runs.iter().filter(|run| run.min <= key && key < run.max).copied().collect()
}

/// The first runs, two at least, of which each overlaps an earlier one.
fn first_chain<'a>(runs: &[Run<'a>]) -> Vec<Run<'a>> {
    let Some(first) = runs.windows(2).position(|pair| pair[1].min < pair[0].max) else { return Vec::new() };
    let mut reach = runs[first].max;
    let is_linked = |run: &&Run| {
        let overlaps = run.min < reach;
        reach = reach.max(run.max);
        overlaps
    };
    runs[first..].iter().take_while(is_linked).copied().collect()
}

/// Keeps two files in any case, since a merge of fewer would make no progress.
fn within_bounds<'a>(files: &'a [&'a Candidate]) -> &'a [&'a Candidate] {
    let mut bytes = 0;
    let mut rows = 0;
    let fits = |file: &&&Candidate| {
        bytes += file.bytes;
        rows += file.rows;
        bytes <= MAX_BYTES && rows <= MAX_ROWS
    };
    let count = files.iter().take(MAX_FILES).take_while(fits).count();
    &files[..count.max(2).min(files.len())]
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Each key stands for a megabyte of rows.
    const FULL_FILE_KEYS: usize = 48;

    #[derive(Default)]
    struct Table {
        files: Vec<(Vec<i64>, bool)>,
        loaded: usize,
        rewritten: usize,
    }

    impl Table {
        fn load(&mut self, keys: impl Iterator<Item = i64>) {
            let keys: Vec<_> = keys.collect();
            self.loaded += keys.len();
            self.files.push((keys, false));
        }

        fn candidates(&self) -> Vec<Candidate> {
            let candidate = |(position, (keys, is_sorted)): (usize, &(Vec<i64>, bool))| Candidate {
                position,
                bytes: (keys.len() as u64) << 20,
                rows: keys.len() as u64 * 10_000,
                is_sorted: *is_sorted,
                keys: keys.iter().copied().min().zip(keys.iter().copied().max()),
            };
            self.files.iter().enumerate().map(candidate).collect()
        }

        fn compact(&mut self, completely: bool) {
            while let Some(chosen) = choose(&self.candidates(), completely) {
                let mut keys: Vec<_> = chosen.iter().rev().flat_map(|&file| self.files.remove(file).0).collect();
                assert!((keys.len() as u64) << 20 <= MAX_BYTES);
                keys.sort_unstable();
                self.rewritten += keys.len();
                self.files.extend(keys.chunks(FULL_FILE_KEYS).map(|keys| (keys.to_vec(), true)));
            }
        }

        /// The most files in which one key may lie.
        fn depth(&self) -> usize {
            most_overlapping(&runs_of(&self.candidates())).len()
        }

        fn rewrites_of_a_row(&self) -> f64 {
            self.rewritten as f64 / self.loaded as f64
        }
    }

    #[test]
    fn rows_in_no_order_are_rewritten_a_logarithmic_number_of_times() {
        let mut random = StdRng::seed_from_u64(1);
        let mut table = Table::default();
        for _ in 0..300 {
            table.load((0..FULL_FILE_KEYS).map(|_| random.random_range(0..1 << 40)));
            table.compact(false);
        }
        assert!(table.rewrites_of_a_row() < 8.0 && table.depth() <= 20);
        table.compact(true);
        assert!(table.rewrites_of_a_row() < 14.0 && table.depth() == 1);
    }

    #[test]
    fn late_rows_do_not_have_the_rest_of_the_table_rewritten_again_and_again() {
        let mut random = StdRng::seed_from_u64(1);
        let mut table = Table::default();
        for day in 1..300 {
            table.load((0..FULL_FILE_KEYS).map(|_| random.random_range(day << 20..(day + 1) << 20)));
            table.compact(false);
            table.load((0..3).map(|_| random.random_range(0..day << 20)));
            table.compact(false);
        }
        assert!(table.rewrites_of_a_row() < 1.5 && table.depth() <= 15);
    }

    #[test]
    fn files_that_share_only_a_boundary_or_have_one_key_are_left_alone() {
        let mut table = Table::default();
        for keys in [[1, 2], [2, 2], [2, 2], [2, 2], [2, 2], [2, 3]] {
            table.files.push((keys.to_vec(), true));
        }
        assert_eq!(choose(&table.candidates(), true), None);
    }
}
