//! Complete aggregation by [sorting](super::sorted), for many groups: one bucket of them at a time.
//!
//! Sorting everything at once makes runs on disk, and one reader must merge them all. A bucket is more likely to be
//! sorted in memory, and every worker can take one.

use std::sync::Arc;

use model::{Batch, Result};
use plan::physical::Node;

use super::parts;
use super::sorted::SortedAggregation;
use crate::operator::{Breaker, Reader, Setup, Writer};
use crate::operators::sort::external::Sorter;
use crate::rowset::block::no_rows;
use crate::rowset::buckets::{BucketRows, Buckets, Distributor};
use crate::rowset::columns::positions;

/// The fewest groups per site for which buckets pay. With fewer, a bucket is hardly smaller than the whole input, and
/// filling the buckets only copies the rows once more.
pub const LEAST_GROUPS: f64 = 8.0;

pub struct ByBuckets {
    sorted: Arc<SortedAggregation>,
    buckets: Arc<Buckets>,
    workers: usize,
}

impl ByBuckets {
    /// The node must have keys.
    pub fn new(node: &Node, setup: &Setup) -> Result<Self> {
        let keys = positions(parts(node)?.0, &node.inputs[0].column_ids())?;
        let sorted = Arc::new(SortedAggregation::new(node, setup)?);
        Ok(Self { sorted, buckets: Buckets::new(keys, 0, &setup.memory), workers: setup.workers })
    }
}

impl Breaker for ByBuckets {
    fn writer(self: Arc<Self>) -> Result<Box<dyn Writer>> {
        Ok(Box::new(BucketWriter(self.buckets.distributor())))
    }

    fn reader(self: Arc<Self>) -> Result<Box<dyn Reader>> {
        Ok(Box::new(BucketReader { shared: self, bucket: None }))
    }
}

struct BucketWriter(Distributor);

impl Writer for BucketWriter {
    fn push(&mut self, batch: Batch) -> Result<()> {
        self.0.push(&batch)
    }

    fn finish(self: Box<Self>) -> Result<()> {
        self.0.finish()
    }
}

struct BucketReader {
    shared: Arc<ByBuckets>,
    bucket: Option<Bucket>,
}

enum Bucket {
    Sorting(BucketRows, Vec<Sorter>),
    Reading(Box<dyn Reader>),
}

impl Reader for BucketReader {
    fn next(&mut self) -> Result<Option<Batch>> {
        let ByBuckets { sorted, buckets, workers } = &*self.shared;
        self.bucket = match self.bucket.take() {
            None => {
                let Some(rows) = buckets.claim()? else { return Ok(None) };
                Some(Bucket::Sorting(rows, sorted.sorters(*workers)))
            }
            Some(Bucket::Sorting(mut rows, mut sorters)) => match rows.next().transpose()? {
                Some(batch) => sorted.push(&mut sorters, batch).map(|()| Some(Bucket::Sorting(rows, sorters)))?,
                None => Some(Bucket::Reading(sorted.clone().read(sorters)?)),
            },
            Some(Bucket::Reading(mut reader)) => {
                let groups = reader.next()?;
                self.bucket = groups.is_some().then_some(Bucket::Reading(reader));
                return Ok(groups.or_else(|| Some(no_rows())));
            }
        };
        Ok(Some(no_rows()))
    }
}
