//! Gives one reader its buckets, and first divides those that would not fit in its cache.
//!
//! A first division has a fixed number of buckets, since its blocks must be long enough for a network and a disk. So they
//! grow with the data. But a bucket's narrow rows take a third of what a sort or a table makes of them, and so it can be
//! divided again in memory long after it could no longer be finished there. Its rows are then spilled only once.
//!
//! A bucket far larger than the median owes that to a few keys, which no division parts. It is left as it is.

use std::sync::Arc;

use model::{Result, Rule, Rules};

use super::buckets::{BucketRows, Buckets, Distributor};
use super::partition_store::PartitionRows;
use super::placement::PARTITIONS;
use crate::operator::{Footprint, Setup};

/// If its reader would hold more than this, the cache misses cost more than dividing a bucket does.
const MAX_UNDIVIDED_BYTES: u64 = 3 << 20;
/// In its place under `ledgerline.force_spill`, so that tests of few rows divide them too.
const FORCED_UNDIVIDED_BYTES: u64 = 16 << 10;
/// The parts are so many times smaller than that.
const PARTS_PER_UNDIVIDED: u64 = 4;
/// Each part of a bucket with fewer rows would have only a few.
const MIN_DIVIDED_ROWS: u64 = 256;
/// There can be 262,144 buckets at this level, and they are not divided again.
const LAST_LEVEL: u32 = 2;
/// What a sort or a set needs for a row, besides the row.
const SCRATCH_BYTES: u64 = 32;

impl Footprint {
    fn bytes(self, bucket: &PartitionRows) -> u64 {
        match self {
            Self::Rows => bucket.flat_bytes() + SCRATCH_BYTES * bucket.rows(),
            Self::Summary { bytes, rows } => bucket.rows().saturating_mul(bytes as u64) / rows.max(1) as u64,
        }
    }
}

pub enum Claim {
    Bucket(BucketRows),
    /// One that is too large for the cache, and that no division would part.
    Hot(BucketRows),
    /// A bucket is being divided; call again.
    Working,
    Finished,
}

pub struct BucketQueue {
    /// The buckets that all readers share, and above them those that this reader has made of one, and so on.
    levels: Vec<Arc<Buckets>>,
    /// The rest of the bucket that is being divided into the last level.
    dividing: Option<(BucketRows, Box<Distributor>)>,
    max_undivided_bytes: u64,
    rules: Rules,
}

impl BucketQueue {
    pub fn new(shared: Option<Arc<Buckets>>, setup: &Setup) -> Self {
        Self {
            levels: Vec::from_iter(shared),
            dividing: None,
            max_undivided_bytes: if setup.memory.is_stingy() { FORCED_UNDIVIDED_BYTES } else { MAX_UNDIVIDED_BYTES },
            rules: setup.context.rules.clone(),
        }
    }

    /// The level of the bucket that was claimed last.
    pub fn level(&self) -> u32 {
        self.levels.last().expect("a bucket has been claimed").level()
    }

    /// Adds buckets into which the reader itself has divided its last. They are claimed next.
    pub fn push(&mut self, buckets: Arc<Buckets>) {
        self.levels.push(buckets);
    }

    pub fn claim(&mut self, footprint: Footprint) -> Result<Claim> {
        if let Some((mut rows, mut distributor)) = self.dividing.take() {
            let Some(batch) = rows.next().transpose()? else { return distributor.finish().map(|()| Claim::Working) };
            distributor.push(&batch)?;
            self.dividing = Some((rows, distributor));
            return Ok(Claim::Working);
        }
        while let Some(buckets) = self.levels.last() {
            let Some(bucket) = buckets.claim()? else {
                self.levels.pop();
                continue;
            };
            let count = self.parts_for(&bucket, buckets, footprint);
            let Some(count) = count.filter(|_| self.rules.try_fire(Rule::CacheSizedBuckets)) else {
                let is_hot = buckets.is_hot(&bucket) && footprint.bytes(&bucket) > self.max_undivided_bytes;
                return Ok(if is_hot { Claim::Hot(bucket.batches()) } else { Claim::Bucket(bucket.batches()) });
            };
            let parts = buckets.next_level(count);
            self.dividing = Some((bucket.batches(), Box::new(parts.distributor())));
            self.levels.push(parts);
            return Ok(Claim::Working);
        }
        Ok(Claim::Finished)
    }

    /// Into how many parts to divide one of `buckets`, if at all.
    fn parts_for(&self, bucket: &PartitionRows, buckets: &Buckets, footprint: Footprint) -> Option<usize> {
        let bytes = footprint.bytes(bucket);
        let pays = bytes > self.max_undivided_bytes
            && bucket.rows() >= MIN_DIVIDED_ROWS
            && buckets.is_divided()
            && !buckets.is_hot(bucket)
            && buckets.level() < LAST_LEVEL;
        pays.then(|| (bytes / (self.max_undivided_bytes / PARTS_PER_UNDIVIDED)).min(PARTITIONS as u64) as usize)
    }
}
