//! A spilled build side that many small probe sides use in turn, as the rounds of a recursion do.
//!
//! To read a whole partition for a few probe rows would make each round cost a fixed share of the table. So the first
//! such round sorts the partition into *buckets* by another hash, and cuts it into *pages*. It and later rounds read only
//! the pages that hold their buckets. No page is larger than a batch, so a round's cost does not grow with the table.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray, Int32Array};
use arrow::datatypes::Int32Type;
use memory::{Account, Reservation};
use model::batch::BATCH_ROWS;
use model::{Batch, Result};
use spill::{SpillBlocks, Spills};

use super::partitions::{Partitions, Splitter};
use super::spec::{JoinSpec, Side};
use crate::operators::sort::Sorter;
use crate::rowset::key::hash_comparable_keys;
use crate::rowset::partition_store::PartitionRows;
use crate::stream::Output;

/// Few enough that most buckets lie within one page.
const BUCKET_ROWS: u64 = 128;
const MIN_PAGE_ROWS: u64 = 256;
/// A partition's pages grow rather than be more than this, until each is a whole batch.
const MAX_SMALL_PAGES: u64 = 512;
/// Neither a table nor a split uses this one.
const SEED: u64 = 1 << 32;

pub struct KeptPartitions {
    pub partitions: Vec<PartitionRows>,
    pages: Vec<OnceLock<Pages>>,
    file: SpillBlocks,
}

struct Pages {
    in_order: Vec<Page>,
    _held: Reservation,
}

struct Page {
    first_bucket: i32,
    last_bucket: i32,
    place: Range<u64>,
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
        if 2 * probe.rows().max(1) * page_rows(whole) > whole.rows() || spec.nulls_equal.is_empty() {
            return Ok(whole.clone());
        }
        let pages = match self.pages[partition].get() {
            Some(pages) => pages,
            None => {
                let pages = self.paged(whole, &spec.build, memory, output).await?;
                self.pages[partition].get_or_init(|| pages)
            }
        };
        let pages = &pages.in_order;
        let mut is_wanted = vec![false; pages.len()];
        for batch in probe.batches() {
            for &bucket in buckets_of(&spec.probe, &batch?, whole).values() {
                let first = pages.partition_point(|page| page.last_bucket < bucket);
                is_wanted[first..pages.partition_point(|page| page.first_bucket <= bucket)].fill(true);
            }
            output.still_working().await;
        }
        let rows = Partitions::new(1, 1, memory);
        let mut splitter = Splitter::new(rows.clone(), memory)?;
        for (page, _) in pages.iter().zip(is_wanted).filter(|(_, is_wanted)| *is_wanted) {
            splitter.push(&spec.build, &self.file.read(page.place.clone())?.widen()?, 0)?;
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
            let buckets: ArrayRef = Arc::new(buckets_of(side, &batch, rows));
            sorter.push(&Batch::new([batch.columns(), &[buckets]].concat(), batch.rows()))?;
            output.still_working().await;
        }
        let mut sorted = sorter.finish()?;
        let page_rows = page_rows(rows) as usize;
        let mut in_order = Vec::new();
        while let Some(batch) = sorted.next()? {
            output.still_working().await;
            let Some(buckets) = batch.columns().get(width) else { continue };
            let buckets = buckets.as_primitive::<Int32Type>().values();
            let rows = Batch::new(batch.columns()[..width].to_vec(), batch.rows()).flatten()?;
            let mut packed = Vec::new();
            let mut pages = Vec::new();
            for (buckets, first) in buckets.chunks(page_rows).zip((0..).step_by(page_rows)) {
                let place = self.file.pack(&rows.slice(first, buckets.len()).into(), &mut packed)?;
                pages.push(Page { first_bucket: buckets[0], last_bucket: buckets[buckets.len() - 1], place });
            }
            let start = self.file.append(&packed)?;
            let in_file = |page: Page| Page { place: start + page.place.start..start + page.place.end, ..page };
            in_order.extend(pages.into_iter().map(in_file));
        }
        in_order.shrink_to_fit();
        Ok(Pages { _held: memory.require(size_of_val(in_order.as_slice()))?, in_order })
    }
}

fn page_rows(partition: &PartitionRows) -> u64 {
    (partition.rows() / MAX_SMALL_PAGES).next_power_of_two().clamp(MIN_PAGE_ROWS, BATCH_ROWS as u64)
}

fn buckets_of(side: &Side, batch: &Batch, partition: &PartitionRows) -> Int32Array {
    let count = partition.rows().div_ceil(BUCKET_ROWS).min(i32::MAX as u64);
    let hashes = hash_comparable_keys(&side.keys_of(batch), SEED, batch.rows());
    Int32Array::from_iter_values(hashes.into_iter().map(|hash| (((hash >> 32) * count) >> 32) as i32))
}
