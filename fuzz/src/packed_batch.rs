//! A batch as it is sent in a motion or written to a spill file.

use packing::{Compression, pack, unpack};

use crate::rows::{self, SAMPLES};

/// A constant column takes a few bytes however many rows it has, so a short input can be a valid batch of gigabytes.
/// In a server the memory guard refuses those. There is no guard here, so they are left out.
const MAX_ROWS: u32 = 1 << 14;

pub fn run(input: &[u8]) -> bool {
    let is_small = input.first_chunk().is_none_or(|rows| u32::from_le_bytes(*rows) <= MAX_ROWS);
    is_small && unpack(&input.into()).and_then(|batch| batch.widen()).map(|batch| rows::validate(&batch)).is_ok()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for sample in SAMPLES {
        for compression in [Compression::Tight, Compression::None] {
            let mut seed = Vec::new();
            pack(&rows::batch(sample, 40).into(), compression, &mut seed).unwrap();
            seeds.push(seed);
        }
    }
    seeds
}
