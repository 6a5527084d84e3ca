//! One buffer for rows that are bound for many places: the receivers of a motion, or the partitions of a join.
//!
//! Rows are sorted by target only when the buffer is emptied, so its size does not grow with the number of targets.

use arrow::array::UInt32Array;
use model::batch::BATCH_ROWS;
use model::{Batch, Result};

#[derive(Default)]
pub struct Scatter {
    batches: Vec<Batch>,
    /// One for each row.
    targets: Vec<u16>,
    bytes: usize,
}

impl Scatter {
    pub fn push(&mut self, batch: &Batch, targets: impl IntoIterator<Item = u16>) -> Result<()> {
        let batch = batch.flatten()?;
        // Each row also costs its target now, and its place in the order later.
        self.bytes += batch.flat_bytes() + batch.rows() * (size_of::<u16>() + size_of::<u32>());
        self.targets.extend(targets);
        self.batches.push(batch);
        Ok(())
    }

    pub fn rows(&self) -> usize {
        self.targets.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Empties the buffer. Each target, of `ways`, gets its rows in the order in which they came; target `first`
    /// gets them first. A batch is copied out only when it is asked for.
    pub fn drain(&mut self, ways: usize, first: usize) -> Result<impl Iterator<Item = Result<(usize, Batch)>> + use<>> {
        let Scatter { batches, targets, .. } = std::mem::take(self);
        let all = if batches.is_empty() { Batch::new(Vec::new(), 0) } else { Batch::concat(&batches)? };
        debug_assert_eq!(all.rows(), targets.len(), "each row has one target");
        let mut starts = vec![0; ways + 1];
        targets.iter().for_each(|&target| starts[usize::from(target) + 1] += 1);
        (0..ways).for_each(|way| starts[way + 1] += starts[way]);
        let (mut next, mut order) = (starts.clone(), vec![0; targets.len()]);
        for (row, &target) in targets.iter().enumerate() {
            let place = &mut next[usize::from(target)];
            order[*place] = row as u32;
            *place += 1;
        }
        let order = UInt32Array::from(order);
        let spans = (first..ways).chain(0..first).flat_map(move |way| {
            let end = starts[way + 1];
            (starts[way]..end).step_by(BATCH_ROWS).map(move |start| (way, start, BATCH_ROWS.min(end - start)))
        });
        Ok(spans.map(move |(way, start, rows)| Ok((way, all.take(&order.slice(start, rows))?))))
    }
}
