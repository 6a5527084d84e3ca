//! Gives a row a partition within its segment, by the same hash that chose the segment.
//!
//! The segment comes from the low bits of each half of that hash, and the partition from its top bits. So the sender of a
//! motion knows both at once, and can sort its rows for the receiver's buckets or join partitions as it sorts them for the
//! network. A receiver computes the partition only for rows that come to it unsorted.

use expr::{ColumnId, Context, Evaluator, Expr};
use model::distribution::hash_rows;
use model::{Batch, Result, Type};

use super::oversize::{self, BatchSizeCheck};

/// The number of partitions at each receiver. More would make each one's run in a message too short.
pub const PARTITIONS: usize = 64;

#[inline(always)]
pub fn partition_of(hash: u64) -> u16 {
    (hash >> (u64::BITS - PARTITIONS.ilog2())) as u16
}

/// The keys of a redistribution, compiled.
pub struct Placement(Vec<(Evaluator, Type)>);

impl Placement {
    pub fn new(keys: &[Expr], input: &[ColumnId], context: &Context) -> Result<Self> {
        let compile = |key: &Expr| Ok((Evaluator::new(key, input, context)?, key.ty()));
        keys.iter().map(compile).collect::<Result<_>>().map(Self)
    }

    /// Each row's distribution hash. It fails with 53200 if the keys of so many rows are too large to compute at once.
    pub fn hashes(&self, batch: &Batch) -> Result<Vec<u64>> {
        let mut size_check = BatchSizeCheck::default();
        let evaluate = |(key, ty): &(Evaluator, Type)| Ok((size_check.add(key.evaluate(batch)?)?, *ty));
        hash_rows(&self.0.iter().map(evaluate).collect::<Result<Vec<_>>>()?, batch.rows())
    }

    /// What `choose` makes of each row's distribution hash.
    pub fn partitions(&self, batch: &Batch, choose: impl Fn(u64) -> u16) -> Result<Vec<u16>> {
        let mut partitions = Vec::with_capacity(batch.rows());
        let mut pending = vec![batch.clone()];
        while let Some(hashes) = oversize::apply_to_next(&mut pending, |piece| self.hashes(piece))? {
            partitions.extend(hashes.into_iter().map(&choose));
        }
        Ok(partitions)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;
    use model::distribution::segments_of;

    use super::*;

    #[test]
    fn the_rows_of_one_segment_fill_all_of_its_partitions_evenly() {
        let hashes = hash_rows(&[(Arc::new(Int64Array::from_iter_values(0..1 << 20)), Type::Int8)], 1 << 20).unwrap();
        for segments in [3, 8, 32] {
            let mut counts = [0usize; PARTITIONS];
            let own = hashes.iter().zip(segments_of(&hashes, segments)).filter(|(_, segment)| *segment == 2);
            own.for_each(|(&hash, _)| counts[usize::from(partition_of(hash))] += 1);
            let share = hashes.len() / usize::from(segments) / PARTITIONS;
            assert!(counts.iter().all(|count| count.abs_diff(share) < share / 5), "{segments} segments: {counts:?}");
        }
    }
}
