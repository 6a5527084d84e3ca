//! A spilled build side that many small probe sides use in turn, as the rounds of a recursion do.
//!
//! To read a whole partition for a few probe rows would make each round cost a fixed share of the table. So the first
//! such round divides the partition into *pages* by another hash, and it and later ones read only the pages that they need.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray, Int32Array};
use arrow::datatypes::Int32Type;
use memory::{Account, Reservation, SpillBlocks};
use model::{Batch, Result};

use super::partitions::{Partitions, Splitter};
use super::spec::{JoinSpec, Side};
use crate::operators::sort::Sorter;
use crate::rowset::key::hash_comparable_keys;
use crate::rowset::partition_store::PartitionRows;
use crate::stream::Output;

/// One for each bit of a word.
const PAGES: u32 = u64::BITS;
/// A smaller partition is as quickly read whole.
const MIN_PAGED_ROWS: u64 = 2048;
/// Neither a table nor a split uses this one.
const SEED: u64 = 1 << 32;

pub struct KeptPartitions {
    pub partitions: Vec<PartitionRows>,
    pages: Vec<OnceLock<Pages>>,
    file: SpillBlocks,
}

struct Pages {
    /// Each block's page, and its place in the file.
    blocks: Vec<(i32, Range<u64>)>,
    _held: Reservation,
}

impl KeptPartitions {
    pub fn new(partitions: Vec<PartitionRows>, memory: &Account) -> Result<Self> {
        Ok(Self {
            pages: partitions.iter().map(|_| OnceLock::new()).collect(),
            partitions,
            file: memory.spill_blocks()?,
        })
    }

    /// Those of a partition's rows that the probe rows could match, and perhaps others.
    pub async fn rows_for(
        &self,
        partition: usize,
        probe: &PartitionRows,
        (spec, memory, output): (&JoinSpec, &Account, &Output),
    ) -> Result<PartitionRows> {
        let whole = &self.partitions[partition];
        if probe.rows() > u64::from(PAGES) / 2 || whole.rows() < MIN_PAGED_ROWS || spec.nulls_equal.is_empty() {
            return Ok(whole.clone());
        }
        let pages = match self.pages[partition].get() {
            Some(pages) => pages,
            None => {
                let pages = self.paged(whole, &spec.build, memory, output).await?;
                self.pages[partition].get_or_init(|| pages)
            }
        };
        let mut wanted = 0u64;
        for batch in probe.batches() {
            pages_of(&spec.probe, &batch?).values().iter().for_each(|page| wanted |= 1 << page);
        }
        let rows = Partitions::new(1, 1, memory);
        let mut splitter = Splitter::new(rows.clone(), memory)?;
        for (_, place) in pages.blocks.iter().filter(|(page, _)| wanted & 1 << page != 0) {
            splitter.push(&spec.build, &self.file.read(place.clone())?.widen()?, 0)?;
            splitter.flush_if_full()?;
            output.still_working().await;
        }
        splitter.flush(0)?;
        rows.store.take(0)
    }

    async fn paged(&self, rows: &PartitionRows, side: &Side, memory: &Account, output: &Output) -> Result<Pages> {
        let width = side.layouts.len();
        let mut sorter = Sorter::ascending([width], memory);
        for batch in rows.batches() {
            let batch = batch?;
            let pages: ArrayRef = Arc::new(pages_of(side, &batch));
            sorter.push(&Batch::new([batch.columns(), &[pages]].concat(), batch.rows()))?;
            output.still_working().await;
        }
        let mut sorted = sorter.finish()?;
        let mut blocks = Vec::new();
        while let Some(batch) = sorted.next()? {
            output.still_working().await;
            let Some(pages) = batch.columns().get(width) else { continue };
            let rows = Batch::new(batch.columns()[..width].to_vec(), batch.rows()).flatten()?;
            let mut packed = Vec::new();
            let mut places = Vec::new();
            let mut first = 0;
            for page in pages.as_primitive::<Int32Type>().values().chunk_by(|a, b| a == b) {
                places.push((page[0], self.file.pack(&rows.slice(first, page.len()).into(), &mut packed)?));
                first += page.len();
            }
            let start = self.file.append(&packed)?;
            blocks.extend(places.into_iter().map(|(page, place)| (page, start + place.start..start + place.end)));
        }
        blocks.shrink_to_fit();
        Ok(Pages { _held: memory.require(size_of_val(blocks.as_slice()))?, blocks })
    }
}

fn pages_of(side: &Side, batch: &Batch) -> Int32Array {
    let hashes = hash_comparable_keys(&side.keys_of(batch), SEED, batch.rows());
    Int32Array::from_iter_values(hashes.into_iter().map(|hash| (hash >> (u64::BITS - PAGES.ilog2())) as i32))
}
