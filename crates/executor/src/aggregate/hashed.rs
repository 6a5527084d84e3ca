//! Complete aggregation, for aggregates whose partial results can be combined.
//!
//! Each writer aggregates [partially](Partial), and scatters what comes out into [`Buckets`]. Each reader then
//! combines one bucket at a time in a table. A bucket with too many groups is scattered in its turn.
//! A large group is no trouble, since it is one row by then.

use std::collections::VecDeque;
use std::sync::Arc;

use model::{Batch, Result};

use super::Aggregation;
use super::partial::Partial;
use super::table::Table;
use crate::operator::{Breaker, Reader, Setup, Transform, Writer};
use crate::rowset::block::no_rows;
use crate::rowset::buckets::{BucketRows, Buckets, Dealer};

/// Groups that are still together after this many divisions have the same hash, and will never be parted.
const DEEPEST_LEVEL: u32 = 8;

pub struct Hashed {
    aggregation: Arc<Aggregation>,
    buckets: Arc<Buckets>,
    setup: Setup,
}

impl Hashed {
    pub fn new(aggregation: Aggregation, setup: &Setup) -> Result<Self> {
        let buckets = Buckets::new((0..aggregation.shape.keys.len()).collect(), 0, &setup.memory);
        let hashed = Self { aggregation: Arc::new(aggregation), buckets, setup: setup.clone() };
        // Without keys there is a row even if no writer ever comes: this one's.
        if hashed.aggregation.shape.keys.is_empty() {
            Box::new(hashed.new_writer()?).finish()?;
        }
        Ok(hashed)
    }

    fn new_writer(&self) -> Result<HashedWriter> {
        Ok(HashedWriter {
            partial: Partial::new(self.aggregation.clone(), &self.setup)?,
            dealer: self.buckets.dealer(),
        })
    }
}

impl Breaker for Hashed {
    fn writer(self: Arc<Self>) -> Result<Box<dyn Writer>> {
        Ok(Box::new(self.new_writer()?))
    }

    fn reader(self: Arc<Self>) -> Result<Box<dyn Reader>> {
        let levels = vec![self.buckets.clone()];
        Ok(Box::new(HashedReader { hashed: self, levels, combining: None, output: VecDeque::new(), drained: None }))
    }
}

struct HashedWriter {
    partial: Partial,
    dealer: Dealer,
}

impl HashedWriter {
    fn deal_output(&mut self) -> Result<()> {
        while let Some(batch) = self.partial.pull()? {
            self.dealer.push(&batch)?;
        }
        Ok(())
    }
}

impl Writer for HashedWriter {
    fn push(&mut self, batch: Batch) -> Result<()> {
        self.partial.push(batch)?;
        self.deal_output()
    }

    fn finish(mut self: Box<Self>) -> Result<()> {
        self.partial.finish()?;
        self.deal_output()?;
        drop(self.partial);
        self.dealer.finish()
    }
}

struct HashedReader {
    hashed: Arc<Hashed>,
    /// The buckets that all readers share, and above them those that this reader has made of one, and so on.
    levels: Vec<Arc<Buckets>>,
    combining: Option<Combining>,
    output: VecDeque<Batch>,
    /// The table that `output` came from. Its reservation pays for that, and its sizes will suit the next bucket.
    drained: Option<Table>,
}

/// A bucket that is being read.
struct Combining {
    rows: BucketRows,
    level: u32,
    table: Table,
    /// Where groups go once they have outgrown the table.
    overflow: Option<(Arc<Buckets>, Dealer)>,
}

impl Combining {
    fn add(&mut self, batch: &Batch, hashed: &Hashed) -> Result<()> {
        for piece in self.table.pieces(batch) {
            if self.level == DEEPEST_LEVEL {
                self.table.must_keep()?;
            } else if !self.table.may_keep(hashed.setup.workers + 1)? {
                let (_, dealer) = self.overflow.get_or_insert_with(|| {
                    let keys = (0..hashed.aggregation.shape.keys.len()).collect();
                    let buckets = Buckets::new(keys, self.level + 1, &hashed.setup.memory);
                    (buckets.clone(), buckets.dealer())
                });
                self.table.drain()?.iter().try_for_each(|groups| dealer.push(groups))?;
            }
            self.table.update(&piece)?;
        }
        Ok(())
    }
}

impl HashedReader {
    fn claim(&mut self) -> Result<Option<Combining>> {
        while let Some(buckets) = self.levels.last() {
            if let Some(rows) = buckets.claim()? {
                let new = || Table::new(&self.hashed.aggregation.shape.combining(), &self.hashed.setup.memory);
                let table = self.drained.take().map_or_else(new, Ok)?;
                return Ok(Some(Combining { rows, level: buckets.level(), table, overflow: None }));
            }
            self.levels.pop();
        }
        self.drained = None;
        Ok(None)
    }

    fn conclude(&mut self, Combining { mut table, overflow, .. }: Combining) -> Result<()> {
        let groups = table.drain()?;
        let Some((buckets, mut dealer)) = overflow else {
            (self.output, self.drained) = (groups, Some(table));
            return Ok(());
        };
        groups.iter().try_for_each(|groups| dealer.push(groups))?;
        self.levels.push(buckets);
        dealer.finish()
    }
}

impl Reader for HashedReader {
    fn next(&mut self) -> Result<Option<Batch>> {
        if let Some(groups) = self.output.pop_front() {
            return Ok(Some(groups.project(&self.hashed.aggregation.outputs)));
        }

        let Some(mut combining) = self.combining.take().map_or_else(|| self.claim(), |taken| Ok(Some(taken)))? else {
            return Ok(None);
        };
        match combining.rows.next().transpose()? {
            Some(batch) => {
                combining.add(&batch, &self.hashed)?;
                self.combining = Some(combining);
            }
            None => self.conclude(combining)?,
        }
        Ok(Some(no_rows()))
    }
}
