//! A breaker that only puts its input into buckets, and then gives each bucket as one part to an operator that works
//! [in parts](InParts). Since the rows are stored as they come, a partitioned motion's messages need not be opened.

use std::sync::Arc;

use model::{Batch, Result};

use crate::operator::{Breaker, InParts, Reader, Setup, Writer};
use crate::rowset::block::no_rows;
use crate::rowset::bucket_queue::{BucketQueue, Claim};
use crate::rowset::buckets::{BucketRows, Buckets};

struct ByParts<F> {
    buckets: Arc<Buckets>,
    setup: Setup,
    new_operator: F,
}

/// `new_operator` makes one worker's operator. Each of its groups or partitions must be within one of the buckets.
pub fn by_parts(
    buckets: Arc<Buckets>,
    setup: &Setup,
    new_operator: impl Fn() -> Result<Box<dyn InParts>> + Send + Sync + 'static,
) -> Arc<dyn Breaker> {
    Arc::new(ByParts { buckets, setup: setup.clone(), new_operator })
}

impl<F: Fn() -> Result<Box<dyn InParts>> + Send + Sync> Breaker for ByParts<F> {
    fn writer(self: Arc<Self>) -> Result<Box<dyn Writer>> {
        Ok(Box::new(self.buckets.distributor()))
    }

    fn reader(self: Arc<Self>) -> Result<Box<dyn Reader>> {
        let buckets = BucketQueue::new(Some(self.buckets.clone()), &self.setup);
        Ok(Box::new(PartReader { buckets, operator: (self.new_operator)()?, part: None }))
    }
}

struct PartReader {
    buckets: BucketQueue,
    operator: Box<dyn InParts>,
    /// The bucket that is being pushed. While there is none, the last one's results are read.
    part: Option<BucketRows>,
}

impl Reader for PartReader {
    fn next(&mut self) -> Result<Option<Batch>> {
        let Some(part) = &mut self.part else {
            if let Some(results) = self.operator.next()? {
                return Ok(Some(results));
            }
            match self.buckets.claim(self.operator.footprint())? {
                Claim::Bucket(rows) | Claim::Hot(rows) => self.part = Some(rows),
                Claim::Working => {}
                Claim::Finished => return Ok(None),
            }
            return Ok(Some(no_rows()));
        };
        match part.next().transpose()? {
            Some(batch) => self.operator.push(batch)?,
            None => {
                self.part = None;
                self.operator.end_part()?;
            }
        }
        Ok(Some(no_rows()))
    }
}
