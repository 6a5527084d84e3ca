//! HyperLogLog: counts distinct values to about 1.6% in 4 KB, and merges without loss.
//!
//! Its registers are stored in files, so the hash is part of the format and must never change.

use model::{Layout, Numeric, numeric};
use xxhash_rust::xxh3::xxh3_64;

use crate::encoding::PlainBlock;
use crate::scramble::scramble;
use crate::strings::Strings;
use crate::zone::keys_are_values;

const INDEX_BITS: u32 = 12;
const REGISTERS: usize = 1 << INDEX_BITS;
const NARROW_RANGE: usize = 1024;

/// Each register holds the rarest pattern, counted in leading zeros, among the hashes that fell to it.
#[derive(Clone, Debug)]
pub(super) struct DistinctCounter {
    pub(super) registers: Vec<u8>,
}

impl Default for DistinctCounter {
    fn default() -> Self {
        Self { registers: vec![0; REGISTERS] }
    }
}

impl DistinctCounter {
    pub const HELD_BYTES: usize = REGISTERS;

    /// The block must have a value.
    pub fn count(&mut self, block: &PlainBlock, new_strings: Option<Strings>) {
        let registers = &mut self.registers[..REGISTERS];
        let mut add = |identity: i64| {
            let hash = scramble(identity);
            let rarity = (hash | REGISTERS as u64 >> 1).leading_zeros() as u8 + 1;
            let register = &mut registers[hash as usize % REGISTERS];
            if rarity > *register {
                *register = rarity;
            }
        };
        let array = block.array;
        let zone = block.zone;
        match block.planes.as_slice() {
            [] if let Some(strings) = new_strings => {
                (0..strings.rows()).for_each(|row| add(xxh3_64(strings.get(row)) as i64));
            }
            [] => {
                let strings = Strings::of(array);
                let add_row = |row: usize| add(xxh3_64(strings.get(row)) as i64);
                match array.nulls() {
                    Some(nulls) => nulls.valid_indices().for_each(add_row),
                    None => (0..array.len()).for_each(add_row),
                }
            }
            // Ticking off the few values that there can be is cheaper than hashing each row.
            [values] if keys_are_values(Layout::of(array)) && zone.max.abs_diff(zone.min) < NARROW_RANGE as u64 => {
                let mut seen = [false; NARROW_RANGE];
                values.iter().for_each(|value| seen[(value - zone.min) as usize % NARROW_RANGE] = true);
                (zone.min..=zone.max).zip(seen).filter(|(_, seen)| *seen).for_each(|(value, _)| add(value));
            }
            [values] => values.iter().copied().for_each(add),
            // The planes of a long value tell only where it lies.
            [.., headers] if Layout::of(array) == Layout::Numeric && headers.contains(&Numeric::LONG_HEADER.into()) => {
                numeric::column::entries(array).iter().flatten().for_each(|entry| add(xxh3_64(entry) as i64));
            }
            planes => {
                let identity = |row: usize| planes.iter().fold(0, |so_far, plane| scramble(so_far) as i64 ^ plane[row]);
                (0..array.len()).map(identity).for_each(add);
            }
        }
    }

    pub fn merge(&mut self, other: &DistinctCounter) {
        self.registers.iter_mut().zip(other.registers.iter()).for_each(|(mine, theirs)| *mine = (*mine).max(*theirs));
    }

    /// Ertl's estimator, which needs no separate rule for small counts.
    pub fn estimate(&self) -> f64 {
        let registers = REGISTERS as f64;
        let mut histogram = [0u32; 256];
        self.registers.iter().for_each(|&rarity| histogram[usize::from(rarity)] += 1);
        if histogram[0] as usize == REGISTERS {
            return 0.0;
        }
        let used = histogram[1..=64].iter().rev().fold(0.0, |sum, &count| (sum + f64::from(count)) / 2.0);
        let mut power = f64::from(histogram[0]) / registers;
        let mut unused = power;
        for doubling in 0..32 {
            power *= power;
            unused += power * f64::from(1u32 << doubling);
        }
        registers * registers / (2.0 * std::f64::consts::LN_2 * (used + registers * unused))
    }
}
