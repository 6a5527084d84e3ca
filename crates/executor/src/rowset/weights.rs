//! Moves some keys of a redistribution away from segments of little weight, so that each gets rows by its weight.
//!
//! A segment below the mean keeps only a part of the keys that the distribution hash gives it. The others are dealt among
//! the segments above the mean.
//!
//! Invariant: a key's segment depends only on its hash and the weights, and no float is involved. So all senders agree.

/// Fractions are counted in so many parts.
const PARTS: u64 = 1 << 12;
/// The hash's own bits have already chosen a segment and a partition, so they are mixed again.
const MIXER: u64 = 0x9E37_79B9_7F4A_7C15;

pub struct Weights {
    /// For each segment, how many parts of its keys it keeps.
    kept_parts: Vec<u16>,
    /// For each part of the keys that are not kept, the segment that takes it.
    takers: Vec<u16>,
}

impl Weights {
    /// There is a weight for each segment. Returns `None` if they are all equal.
    pub fn new(weights: &[u8]) -> Option<Self> {
        let total: u64 = weights.iter().copied().map(u64::from).sum();
        // On this scale, the mean weight is `total`.
        let scaled = || weights.iter().map(|&weight| u64::from(weight) * weights.len() as u64);
        let all_room: u64 = scaled().map(|weight| weight.saturating_sub(total)).sum();
        let mut takers = Vec::new();
        let mut room = 0;
        for (segment, weight) in scaled().enumerate() {
            room += weight.saturating_sub(total);
            takers.resize((PARTS * room).checked_div(all_room)? as usize, segment as u16);
        }
        let kept_parts = scaled().map(|weight| (PARTS * weight.min(total) / total) as u16).collect();
        (all_room > 0).then_some(Self { kept_parts, takers })
    }

    /// `targets` has each row's segment by the distribution hash.
    pub fn redirect(&self, hashes: &[u64], targets: &mut [u16]) {
        for (target, hash) in targets.iter_mut().zip(hashes) {
            let bits = hash.wrapping_mul(MIXER) >> (u64::BITS - 2 * PARTS.ilog2());
            let is_kept = bits / PARTS < self.kept_parts[usize::from(*target)].into();
            *target = std::hint::select_unpredictable(is_kept, *target, self.takers[(bits % PARTS) as usize]);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;
    use model::Type;
    use model::distribution::{hash_rows, segments_of};

    use super::*;
    use crate::rowset::placement::{PARTITIONS, partition_of};

    #[test]
    fn each_partition_of_each_segment_gets_rows_by_its_weight() {
        let hashes = hash_rows(&[(Arc::new(Int64Array::from_iter_values(0..1 << 20)), Type::Int8)], 1 << 20).unwrap();
        for weights in [&[100, 25, 100, 125, 50][..], &[0, 100], &[255, 30, 30]] {
            let mut targets = segments_of(&hashes, weights.len() as u16);
            Weights::new(weights).unwrap().redirect(&hashes, &mut targets);
            let mut counts = vec![[0usize; PARTITIONS]; weights.len()];
            for (&target, &hash) in targets.iter().zip(&hashes) {
                counts[usize::from(target)][usize::from(partition_of(hash))] += 1;
            }
            let total: usize = weights.iter().copied().map(usize::from).sum();
            for (&weight, counts) in weights.iter().zip(counts) {
                let share = hashes.len() * usize::from(weight) / total / PARTITIONS;
                assert!(counts.iter().all(|count| count.abs_diff(share) <= share / 5), "{weights:?}: {counts:?}");
            }
        }
    }

    #[test]
    fn equal_weights_move_nothing() {
        assert!([&[][..], &[0, 0], &[7, 7, 7]].into_iter().all(|weights| Weights::new(weights).is_none()));
    }
}
