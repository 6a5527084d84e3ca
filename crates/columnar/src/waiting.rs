//! Batches that wait to be written, joined as they come so that they hold little more than their rows.

use model::batch::BATCH_BYTES;
use model::{Batch, Result};

const MAX_LOOSE_BATCHES: usize = 64;
const MAX_LOOSE_BYTES: usize = 4 * BATCH_BYTES;

#[derive(Default)]
pub(crate) struct Waiting {
    pub batches: Vec<Batch>,
    pub rows: usize,
    /// How many of the batches, from the first, were made by joining others, and what they hold.
    joined: usize,
    joined_bytes: usize,
    /// What the rest hold.
    loose_bytes: usize,
}

impl Waiting {
    /// The batch must be flat. A caller that will soon join them all may let the loose ones hold more.
    pub fn push(&mut self, batch: Batch, more_loose_bytes: usize) -> Result<()> {
        self.rows += batch.rows();
        self.loose_bytes += batch.held_bytes();
        self.batches.push(batch);
        // Small batches are mostly overhead, and slices keep their parents alive.
        let loose = &self.batches[self.joined..];
        if loose.len() > MAX_LOOSE_BATCHES || self.loose_bytes > MAX_LOOSE_BYTES + more_loose_bytes {
            let joined = Batch::concat(loose)?;
            self.joined_bytes += joined.flat_bytes();
            self.loose_bytes = 0;
            self.batches.truncate(self.joined);
            self.batches.push(joined);
            self.joined += 1;
        }
        Ok(())
    }

    pub fn held_bytes(&self) -> usize {
        self.joined_bytes + self.loose_bytes
    }
}
