//! Chooses where to cut the large partitions, and finds the piece that each row falls in.
//!
//! A *splitter* is a row of keys. A partition with `n` splitters has `n + 1` pieces, and one with none is not cut.
//!
//! Invariant: whether a row's partition is cut depends only on its partition keys, and within a partition a row that
//! sorts later never has an earlier piece. Any splitters give that; good ones only make the pieces even.

use std::cmp::Ordering;
use std::ops::Range;

use arrow::array::{ArrayRef, AsArray, UInt32Array};
use arrow::datatypes::Int64Type;
use model::distribution::hash_rows;
use model::{Batch, Result, Rules, Type};

use super::directory::Directory;
use crate::operators::sort::sorted_positions;
use crate::rowset::key::{Key, KeyValues, Order, compare_rows};

/// Names a piece throughout the cluster. Pieces of one partition sort in the order of their rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PieceId(pub i32);

impl PieceId {
    /// What the rows of a partition that is not cut have.
    pub const UNCUT: Self = Self(-1);

    fn new(partition: usize, number: usize) -> Self {
        Self((partition << u16::BITS | number) as i32)
    }

    /// Its partition's number among those that are cut.
    pub fn partition(self) -> usize {
        self.0 as usize >> u16::BITS
    }

    /// Its number among the pieces of all partitions, from 0 and without gaps.
    pub fn number(self) -> usize {
        usize::from(self.0 as u16)
    }
}

/// Where the keys are in a batch: the partition's first, and then the sort keys.
pub struct KeyColumns {
    pub partition_types: Vec<Type>,
    pub order: Vec<Order>,
}

impl KeyColumns {
    fn partition(&self) -> Range<usize> {
        0..self.partition_types.len()
    }

    fn sort_keys(&self) -> Range<usize> {
        self.partition_types.len()..self.order.len()
    }

    /// The hashes by which a motion would distribute the partitions.
    pub fn hashes(&self, keys: &Batch) -> Result<Vec<u64>> {
        let column = |(key, ty): (&Order, &Type)| (keys.column(key.column).clone(), *ty);
        hash_rows(&self.order.iter().zip(&self.partition_types).map(column).collect::<Vec<_>>(), keys.rows())
    }

    fn compare(&self, which: Range<usize>, left: (&[Key], usize), right: (&[Key], usize)) -> Ordering {
        compare_rows(&left.0[which.clone()], left.1, &right.0[which.clone()], right.1, &self.order[which])
    }

    /// Numbers that never fall as the sort key at this `position` rises.
    fn scores(&self, keys: &[Key], position: usize, rows: usize) -> Vec<i64> {
        self.sort_keys().nth(position).map_or_else(|| vec![0; rows], |key| keys[key].scores(self.order[key]))
    }
}

pub struct Limits {
    pub segments: usize,
    pub min_piece_rows: usize,
    pub max_pieces: usize,
    /// How many rows of each piece every segment will get.
    pub shared_rows: usize,
}

/// What every segment may be sent of all the pieces together. Rows of uneven width can make that a few times more.
const SHARED_BYTES: usize = 2 << 20;

/// Returns the splitters in order, given the [samples](super::sample::Sample::take) of all segments.
pub fn choose(sample: &Batch, columns: &KeyColumns, limits: &Limits, rules: &Rules) -> Result<Batch> {
    let positions = sorted_positions(sample, &columns.order, rules)?;
    let sample = positions.map_or_else(|| Ok(sample.clone()), |positions| sample.take(&positions))?;
    let key_columns = sample.columns().len() - 2;
    let numbers = |column: usize| sample.column(column).as_primitive::<Int64Type>().values();
    let total = |numbers: &[i64]| numbers.iter().sum::<i64>() as usize;
    let weights = numbers(key_columns);
    let all_rows = total(weights);
    let row_bytes = numbers(key_columns + 1).iter().copied().max().unwrap_or(0) as usize;
    let max_pieces = limits.max_pieces.min(SHARED_BYTES / (limits.shared_rows * row_bytes).max(1)).max(1);

    let keys = Key::of_batch(&sample, &columns.order)?;
    let mut large = partitions(&keys, sample.rows(), columns);
    // A smaller partition adds less than a quarter to its segment's share.
    large.retain(|rows| 4 * limits.segments * total(&weights[rows.clone()]) > all_rows);
    let large_rows: usize = large.iter().map(|rows| total(&weights[rows.clone()])).sum();
    let piece_rows = limits.min_piece_rows.max(large_rows.div_ceil(max_pieces));
    let mut chosen = Vec::new();
    for rows in large {
        let partition_rows = total(&weights[rows.clone()]);
        let even_rows = partition_rows / (partition_rows / piece_rows).max(1);
        let mut before = 0;
        let mut next_cut = even_rows;
        for row in rows {
            if before >= next_cut {
                chosen.push(row as u32);
                next_cut += even_rows;
            }
            before += weights[row] as usize;
        }
    }
    sample.project(&Vec::from_iter(0..key_columns)).take(&UInt32Array::from(chosen))
}

/// The rows of each partition, among rows that are in order.
fn partitions(keys: &[Key], rows: usize, columns: &KeyColumns) -> Vec<Range<usize>> {
    let mut partitions: Vec<Range<usize>> = Vec::new();
    for row in 0..rows {
        match partitions.last_mut() {
            Some(last) if columns.compare(columns.partition(), (keys, row - 1), (keys, row)).is_eq() => last.end += 1,
            _ => partitions.push(row..row + 1),
        }
    }
    partitions
}

#[derive(Default)]
pub struct Splitters {
    columns: Vec<ArrayRef>,
    keys: Vec<Key>,
    /// For each partition that is cut, its splitters' scores by the first sort key.
    directories: Vec<Directory>,
    /// Each splitter's score by the second.
    second_scores: Vec<i64>,
    /// The splitters of each partition that is cut.
    partitions: Vec<Range<usize>>,
    /// Those partitions' hashes in order, each with the partition's number.
    by_hash: Vec<(u64, usize)>,
}

impl Splitters {
    /// Takes what [`choose`] returned.
    pub fn new(splitters: &Batch, columns: &KeyColumns) -> Result<Self> {
        let keys = Key::of_batch(splitters, &columns.order)?;
        let partitions = partitions(&keys, splitters.rows(), columns);
        assert!(splitters.rows() + partitions.len() < 1 << 15, "a piece's numbers must fit in its id");
        let hashes = columns.hashes(splitters)?;
        let mut by_hash: Vec<_> = partitions.iter().map(|rows| hashes[rows.start]).zip(0..).collect();
        by_hash.sort_unstable();
        let [scores, second_scores] = [0, 1].map(|position| columns.scores(&keys, position, splitters.rows()));
        let directories = partitions.iter().map(|rows| Directory::new(&scores[rows.clone()])).collect();
        Ok(Self { columns: splitters.columns().to_vec(), keys, directories, second_scores, partitions, by_hash })
    }

    /// Each splitter's value in a column of the keys.
    pub fn column(&self, position: usize) -> &ArrayRef {
        &self.columns[position]
    }

    pub fn pieces(&self) -> usize {
        self.second_scores.len() + self.partitions.len()
    }

    /// For each partition that is cut, the numbers of its pieces, and its splitters.
    pub fn partitions(&self) -> impl Iterator<Item = (Range<usize>, Range<usize>)> {
        self.partitions.iter().enumerate().map(|(number, own)| (own.start + number..own.end + number + 1, own.clone()))
    }

    /// Returns each row's piece. A row that equals some splitters goes after them all. With `may_part_peers`, such rows
    /// are instead dealt out among the pieces that those splitters bound.
    pub fn pieces_of(
        &self,
        batch: &Batch,
        hashes: &[u64],
        columns: &KeyColumns,
        may_part_peers: bool,
    ) -> Result<Vec<PieceId>> {
        let mut pieces = vec![PieceId::UNCUT; batch.rows()];
        if self.partitions.is_empty() {
            return Ok(pieces);
        }
        let keys = Key::of_batch(batch, &columns.order)?;
        let scores = columns.scores(&keys, 0, batch.rows());
        let mut searches = self.searches(hashes);
        for key in columns.partition() {
            keep_equal(&mut searches, &self.keys[key], &keys[key], columns.order[key]);
        }
        // A splitter with a score of its own can cut at that score, whatever the later keys are.
        let may_round = columns.sort_keys().len() > 1;
        let first = columns.sort_keys().start;
        let may_use_second = may_round && is_scored_exactly(&self.keys[first]) && is_scored_exactly(&keys[first]);
        let second_scores = may_use_second.then(|| columns.scores(&keys, 1, batch.rows()));
        for Search { row, partition, first } in searches {
            let (row, partition, first) = (row as usize, partition as usize, first as usize);
            let tied = self.directories[partition].equal_range(scores[row]);
            let mut tied = first + tied.start..first + tied.end;
            let mut is_settled = tied.len() <= usize::from(may_round);
            if let Some(scores) = second_scores.as_ref().filter(|_| !is_settled) {
                let less = tied.start + self.second_scores[tied.clone()].partition_point(|score| *score < scores[row]);
                if less == tied.end || self.second_scores[less] != scores[row] {
                    (tied.end, is_settled) = (less, true);
                }
            }
            let mut after = tied.end;
            if !is_settled {
                let compare = |splitter| columns.compare(columns.sort_keys(), (&self.keys, splitter), (&keys, row));
                after = partition_point(tied.clone(), |splitter| compare(splitter).is_le());
                if may_part_peers && after > tied.start && compare(after - 1).is_eq() {
                    let first_equal = partition_point(tied.start..after, |splitter| compare(splitter).is_lt());
                    after -= row % (after - first_equal + 1);
                }
            }
            pieces[row] = PieceId::new(partition, after + partition);
        }
        Ok(pieces)
    }

    /// Starts a search for each row whose hash is that of a partition that is cut. There is no branch to mispredict.
    /// Of two partitions with one hash, the second is never found, and so stays whole.
    fn searches(&self, hashes: &[u64]) -> Vec<Search> {
        let mut searches = vec![Search::default(); hashes.len()];
        let mut found = 0;
        for (&hash, row) in hashes.iter().zip(0..) {
            let place = self.by_hash.partition_point(|&(other, _)| other < hash).min(self.by_hash.len() - 1);
            let (partition_hash, partition) = self.by_hash[place];
            searches[found] =
                Search { row, partition: partition as u16, first: self.partitions[partition].start as u16 };
            found += usize::from(partition_hash == hash);
        }
        searches.truncate(found);
        searches
    }
}

/// The search for one row's place among its partition's splitters.
#[derive(Clone, Copy, Default)]
struct Search {
    row: u32,
    partition: u16,
    /// That partition's first splitter.
    first: u16,
}

/// Whether equal scores mean equal values.
fn is_scored_exactly(key: &Key) -> bool {
    matches!(key, Key { values: KeyValues::KeyWords(words), nulls: None } if words.len() == 1)
}

/// Drops the searches of the rows that differ from their partition in this key.
fn keep_equal(searches: &mut Vec<Search>, splitters: &Key, rows: &Key, order: Order) {
    match (splitters, rows) {
        (
            Key { values: KeyValues::KeyWords(splitters), nulls: None },
            Key { values: KeyValues::KeyWords(rows), nulls: None },
        ) => {
            for (splitters, rows) in splitters.iter().zip(rows) {
                searches.retain(|search| splitters[search.first as usize] == rows[search.row as usize]);
            }
        }
        _ => {
            searches.retain(|search| splitters.compare(search.first as usize, rows, search.row as usize, order).is_eq())
        }
    }
}

/// The first of these positions for which `is_before` is false.
fn partition_point(mut positions: Range<usize>, is_before: impl Fn(usize) -> bool) -> usize {
    while !positions.is_empty() {
        let middle = positions.start.midpoint(positions.end);
        if is_before(middle) { positions.start = middle + 1 } else { positions.end = middle }
    }
    positions.start
}
