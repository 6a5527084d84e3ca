//! The results that one coordinator keeps for [reuse](crate::reuse), within a share of its memory.

mod answers;
mod store;
mod work;

use arrow::array::UInt32Array;
use model::{Batch, Result};

pub(crate) use answers::{Answer, Flight, Found};
pub(crate) use store::Store;
pub(crate) use work::{Validity, Work, WorkKey};

/// What a query may take from earlier ones, and leave for later ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reuse {
    #[default]
    Off,
    On,
    /// Whatever could be reused is computed afresh too, and compared.
    Check,
}

/// All that one coordinator keeps.
pub(crate) struct Kept {
    pub answers: answers::Answers,
}

impl Kept {
    /// It takes at most a thirty-second of the process's cap.
    pub fn new(cap_bytes: usize) -> Kept {
        Kept { answers: answers::Answers::new(cap_bytes / 32) }
    }

    pub fn clear(&self) {
        self.answers.clear();
    }
}

/// A copy that belongs to the process, and shares no larger buffer with the query that made it.
pub(crate) fn copy_to_keep(batch: &Batch) -> Result<Batch> {
    memory::charge_to_process(|| batch.take(&UInt32Array::from_iter_values(0..batch.rows() as u32))?.flatten())
}

pub(crate) fn kept_bytes(batch: &Batch) -> usize {
    const ARRAY_BYTES: usize = 256;
    batch.held_bytes() + batch.columns().len() * ARRAY_BYTES
}
