//! Complete aggregation, for aggregates whose partial results can be combined.
//!
//! Each writer aggregates [partially](Partial), and scatters what comes out into [`Buckets`]. Each reader then
//! combines one bucket at a time in a table. A bucket with too many groups is scattered in its turn.
//! A large group is no trouble, since it is one row by then.
//!
//! Input that comes [in parts](HashedParts) needs no first step, for each part is as good as a bucket.

use std::collections::VecDeque;
use std::sync::Arc;

use model::{Batch, Result};

use super::Aggregation;
use super::partial::{Destination, Partial};
use super::table::Table;
use crate::operator::{Breaker, Footprint, InParts, Reader, Setup, Transform, Writer};
use crate::rowset::block::no_rows;
use crate::rowset::bucket_queue::{BucketQueue, Claim};
use crate::rowset::buckets::{BucketRows, Buckets, Distributor};

/// Groups that are still together after this many divisions have the same hash, and will never be parted.
pub const MAX_LEVEL: u32 = 8;

/// What the table of a scan's part may hold even if it is lent nothing. Parts are many, and each that overflows is spilled.
pub const MIN_PART_BYTES: usize = 2 << 20;

pub struct Hashed {
    aggregation: Arc<Aggregation>,
    buckets: Arc<Buckets>,
    setup: Setup,
}

impl Hashed {
    pub fn new(aggregation: Aggregation, setup: &Setup) -> Result<Self> {
        let buckets = Buckets::new((0..aggregation.spec.keys.len()).collect(), 0, &setup.memory);
        let hashed = Self { aggregation: Arc::new(aggregation), buckets, setup: setup.clone() };
        // Without keys there is a row even if no writer ever comes: this one's.
        if hashed.aggregation.spec.keys.is_empty() {
            Box::new(hashed.new_writer()?).finish()?;
        }
        Ok(hashed)
    }

    fn new_writer(&self) -> Result<HashedWriter> {
        Ok(HashedWriter {
            partial: Partial::new(self.aggregation.clone(), Destination::Buckets, &self.setup)?,
            distributor: self.buckets.distributor(),
        })
    }
}

impl Breaker for Hashed {
    fn writer(self: Arc<Self>) -> Result<Box<dyn Writer>> {
        Ok(Box::new(self.new_writer()?))
    }

    fn reader(self: Arc<Self>) -> Result<Box<dyn Reader>> {
        Ok(Box::new(HashedReader::new(Some(self.buckets.clone()), self)))
    }
}

struct HashedWriter {
    partial: Partial,
    distributor: Distributor,
}

impl HashedWriter {
    fn distribute_output(&mut self) -> Result<()> {
        while let Some(batch) = self.partial.pull()? {
            self.distributor.push(&batch)?;
        }
        Ok(())
    }
}

impl Writer for HashedWriter {
    fn push(&mut self, batch: Batch) -> Result<()> {
        self.partial.push(batch)?;
        self.distribute_output()
    }

    fn finish(mut self: Box<Self>) -> Result<()> {
        self.partial.finish()?;
        self.distribute_output()?;
        drop(self.partial);
        self.distributor.finish()
    }
}

struct HashedReader {
    hashed: Arc<Hashed>,
    buckets: BucketQueue,
    combining: Option<(BucketRows, Combining)>,
    output: VecDeque<Batch>,
    /// The table that `output` came from. Its reservation pays for that, and its sizes will suit the next bucket.
    drained: Option<Table>,
}

/// The groups of a bucket that is being read.
struct Combining {
    level: u32,
    table: Table,
    /// Where groups go once they have outgrown the table.
    overflow: Option<(Arc<Buckets>, Distributor)>,
}

impl Combining {
    fn add(&mut self, batch: &Batch, hashed: &Hashed) -> Result<()> {
        for piece in self.table.pieces(batch) {
            if self.level == MAX_LEVEL {
                self.table.must_keep()?;
            } else if !self.table.may_keep(hashed.setup.workers + 1)? {
                let (_, distributor) = self.overflow.get_or_insert_with(|| {
                    let keys = (0..hashed.aggregation.spec.keys.len()).collect();
                    let buckets = Buckets::new(keys, self.level + 1, &hashed.setup.memory);
                    (buckets.clone(), buckets.distributor())
                });
                self.table.drain()?.iter().try_for_each(|groups| distributor.push(groups))?;
            }
            self.table.update(&piece)?;
        }
        Ok(())
    }

    /// Empties the table. Returns the finished groups, or none if they overflowed: then there is one more level.
    fn conclude(&mut self, queue: &mut BucketQueue) -> Result<VecDeque<Batch>> {
        let groups = self.table.drain()?;
        let Some((buckets, mut distributor)) = self.overflow.take() else { return Ok(groups) };
        groups.into_iter().try_for_each(|groups| distributor.push(&groups))?;
        queue.push(buckets);
        distributor.finish()?;
        self.table.must_keep().map(|()| VecDeque::new())
    }
}

impl HashedReader {
    fn new(shared: Option<Arc<Buckets>>, hashed: Arc<Hashed>) -> Self {
        let buckets = BucketQueue::new(shared, &hashed.setup);
        Self { hashed, buckets, combining: None, output: VecDeque::new(), drained: None }
    }

    /// Takes a step towards the next bucket, and returns whether there may be one.
    fn claim(&mut self) -> Result<bool> {
        match self.buckets.claim(self.drained.as_ref().map_or(Table::UNKNOWN_FOOTPRINT, Table::footprint))? {
            Claim::Bucket(rows) | Claim::Hot(rows) => {
                let new = || Table::new(&self.hashed.aggregation.spec.combining(), &self.hashed.setup);
                let table = self.drained.take().map_or_else(new, Ok)?;
                self.combining = Some((rows, Combining { level: self.buckets.level(), table, overflow: None }));
            }
            Claim::Working => {}
            Claim::Finished => {
                self.drained = None;
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Reader for HashedReader {
    fn next(&mut self) -> Result<Option<Batch>> {
        if let Some(groups) = self.output.pop_front() {
            return Ok(Some(groups.project(&self.hashed.aggregation.outputs)));
        }

        let Some((mut rows, mut combining)) = self.combining.take() else { return Ok(self.claim()?.then(no_rows)) };
        match rows.next().transpose()? {
            Some(batch) => {
                combining.add(&batch, &self.hashed)?;
                self.combining = Some((rows, combining));
            }
            None => {
                self.output = combining.conclude(&mut self.buckets)?;
                self.drained = Some(combining.table);
            }
        }
        Ok(Some(no_rows()))
    }
}

pub struct HashedParts {
    part: Combining,
    reader: HashedReader,
}

impl HashedParts {
    /// A part's table may hold `floor` bytes even if it is lent nothing.
    pub fn new(hashed: Arc<Hashed>, floor: usize) -> Result<Self> {
        let table = Table::new(&hashed.aggregation.spec, &hashed.setup)?.sure_of(floor);
        let part = Combining { level: 0, table, overflow: None };
        Ok(Self { part, reader: HashedReader::new(None, hashed) })
    }
}

impl InParts for HashedParts {
    fn push(&mut self, batch: Batch) -> Result<()> {
        let hashed = &*self.reader.hashed;
        hashed.aggregation.projection.apply_in_pieces(batch, |rows| self.part.add(&rows, hashed))
    }

    fn end_part(&mut self) -> Result<()> {
        debug_assert!(self.reader.output.is_empty(), "the previous part's groups must all have been read");
        self.reader.output = self.part.conclude(&mut self.reader.buckets)?;
        Ok(())
    }

    fn footprint(&self) -> Footprint {
        self.part.table.footprint()
    }
}

impl Reader for HashedParts {
    fn next(&mut self) -> Result<Option<Batch>> {
        self.reader.next()
    }
}
