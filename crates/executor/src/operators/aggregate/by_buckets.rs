//! Complete aggregation of many groups whose values are needed together: one bucket of them at a time.
//!
//! [Sorting](super::sorted) everything at once makes runs on disk, and one reader must merge them all. A bucket is more
//! likely to be sorted in memory, and every worker can take one.
//!
//! [DISTINCT counts and sums, and percentiles](super::distinct), need no order, so for them a bucket is hashed first. If that does not fit,
//! the bucket is divided again, or sorted if its groups are too few to divide.

use std::collections::VecDeque;
use std::sync::Arc;

use memory::Reservation;
use model::{Batch, Result};
use plan::physical::Node;

use super::distinct::{DistinctTable, rule_for};
use super::hashed::MAX_LEVEL;
use super::sorted::SortedAggregation;
use super::{Aggregation, parts};
use crate::operator::{Breaker, Footprint, Reader, Setup, Writer};
use crate::operators::sort::external::Sorter;
use crate::rowset::block::no_rows;
use crate::rowset::bucket_queue::{BucketQueue, Claim};
use crate::rowset::buckets::{BucketRows, Buckets, Distributor};
use crate::rowset::columns::positions;

/// The fewest groups per site for which buckets pay. With fewer, a bucket is hardly smaller than the whole input, and
/// filling the buckets only copies the rows once more.
pub const MIN_GROUPS: f64 = 8.0;

/// A bucket that outgrows memory with fewer groups than this owes its size to large groups, which no division parts.
const MIN_GROUPS_TO_DIVIDE: usize = 64;

pub struct ByBuckets {
    sorted: Arc<SortedAggregation>,
    /// Present if buckets may be hashed.
    hashed: Option<Arc<Aggregation>>,
    keys: Vec<usize>,
    buckets: Arc<Buckets>,
    setup: Setup,
}

impl ByBuckets {
    /// The node must have keys. `given` are buckets that divide its input by some of them.
    pub fn new(node: &Node, setup: &Setup, given: Option<Arc<Buckets>>) -> Result<Self> {
        let (keys, aggregates) = parts(node)?;
        let keys = positions(keys, &node.inputs[0].column_ids())?;
        let sorted = Arc::new(SortedAggregation::new(node, setup)?);
        let rules = &setup.context.rules;
        let needed: Option<Vec<_>> =
            aggregates.iter().filter(|(_, it)| !it.is_decomposable()).map(|(_, it)| rule_for(it)).collect();
        let needed = needed.filter(|needed| needed.iter().all(|rule| rules.is_enabled(*rule)));
        needed.iter().flatten().for_each(|rule| rules.record(*rule));
        let may_hash = needed.is_some();
        let hashed = may_hash.then(|| Aggregation::new(node, setup).map(Arc::new)).transpose()?;
        let buckets = given.unwrap_or_else(|| Buckets::new(keys.clone(), 0, &setup.memory));
        Ok(Self { sorted, hashed, keys, buckets, setup: setup.clone() })
    }
}

impl Breaker for ByBuckets {
    fn writer(self: Arc<Self>) -> Result<Box<dyn Writer>> {
        Ok(Box::new(self.buckets.distributor()))
    }

    fn reader(self: Arc<Self>) -> Result<Box<dyn Reader>> {
        let buckets = BucketQueue::new(Some(self.buckets.clone()), &self.setup);
        Ok(Box::new(BucketReader { shared: self, buckets, bucket: None, output: VecDeque::new(), drained: None }))
    }
}

struct BucketReader {
    shared: Arc<ByBuckets>,
    buckets: BucketQueue,
    bucket: Option<Bucket>,
    output: VecDeque<Batch>,
    /// The table that `output` came from. Its reservation pays for that, and its sizes will suit the next bucket.
    drained: Option<Box<DistinctTable>>,
}

enum Bucket {
    Hashing(BucketRows, Box<DistinctTable>),
    Dividing(Unread, Box<Distributor>),
    Sorting(Unread, Vec<Sorter>),
    Reading(Box<dyn Reader>),
}

/// The rows of a bucket, of which the first may have been given back by a table.
struct Unread {
    given_back: Option<(std::vec::IntoIter<Batch>, Reservation)>,
    rest: BucketRows,
}

impl Unread {
    fn next(&mut self) -> Result<Option<Batch>> {
        if let Some(batch) = self.given_back.as_mut().and_then(|(batches, _)| batches.next()) {
            return Ok(Some(batch));
        }
        self.given_back = None;
        self.rest.next().transpose()
    }
}

impl BucketReader {
    fn start(&mut self, rest: BucketRows) -> Result<Bucket> {
        let ByBuckets { sorted, hashed, setup, .. } = &*self.shared;
        Ok(match (hashed, self.drained.take()) {
            (_, Some(table)) => Bucket::Hashing(rest, table),
            (Some(hashed), None) => Bucket::Hashing(rest, Box::new(DistinctTable::new(hashed.clone(), setup)?)),
            (None, None) => Bucket::Sorting(Unread { given_back: None, rest }, sorted.sorters(setup.workers)),
        })
    }

    /// Starts a bucket again, because its table has outgrown memory.
    fn start_again(&mut self, rest: BucketRows, table: DistinctTable) -> Result<Bucket> {
        let ByBuckets { sorted, keys, setup, .. } = &*self.shared;
        let level = self.buckets.level();
        let is_divisible = table.groups() >= MIN_GROUPS_TO_DIVIDE && level < MAX_LEVEL;
        let (batches, reservation) = table.into_rows()?;
        let rows = Unread { given_back: Some((batches.into_iter(), reservation)), rest };
        if !is_divisible {
            return Ok(Bucket::Sorting(rows, sorted.sorters(setup.workers)));
        }
        let buckets = Buckets::new(keys.clone(), level + 1, &setup.memory);
        self.buckets.push(buckets.clone());
        Ok(Bucket::Dividing(rows, Box::new(buckets.distributor())))
    }

    /// Does a batch's worth of work on a bucket. Returns `None` once that is finished.
    fn advance(&mut self, bucket: Bucket) -> Result<Option<Bucket>> {
        Ok(Some(match bucket {
            Bucket::Hashing(mut rows, mut table) => {
                let Some(batch) = rows.next().transpose()? else {
                    self.output = table.drain()?;
                    self.drained = Some(table);
                    return Ok(None);
                };
                if table.push(batch)? { Bucket::Hashing(rows, table) } else { self.start_again(rows, *table)? }
            }
            Bucket::Dividing(mut rows, mut distributor) => {
                let Some(batch) = rows.next()? else { return Distributor::finish(*distributor).map(|()| None) };
                Distributor::push(&mut distributor, &batch)?;
                Bucket::Dividing(rows, distributor)
            }
            Bucket::Sorting(mut rows, mut sorters) => match rows.next()? {
                Some(batch) => self.shared.sorted.push(&mut sorters, batch).map(|()| Bucket::Sorting(rows, sorters))?,
                None => Bucket::Reading(self.shared.sorted.clone().read(sorters)?),
            },
            Bucket::Reading(mut reader) => {
                let Some(groups) = reader.next()? else { return Ok(None) };
                self.output.push_back(groups);
                Bucket::Reading(reader)
            }
        }))
    }
}

impl Reader for BucketReader {
    fn next(&mut self) -> Result<Option<Batch>> {
        if self.output.is_empty() {
            self.bucket = match self.bucket.take() {
                Some(bucket) => self.advance(bucket)?,
                None => match self.buckets.claim(Footprint::Rows)? {
                    Claim::Bucket(rows) | Claim::Hot(rows) => Some(self.start(rows)?),
                    Claim::Working => None,
                    Claim::Finished => {
                        self.drained = None;
                        return Ok(None);
                    }
                },
            };
        }
        Ok(Some(self.output.pop_front().unwrap_or_else(no_rows)))
    }
}
