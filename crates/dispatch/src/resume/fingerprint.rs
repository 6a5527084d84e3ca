//! Reduces each row to 128 bits, by which it is recognised when its query is run again.
//!
//! Rows have the same fingerprint if they have the same bits, so `1.0` and `1.00` differ. The seed is random for each
//! query. Two of a trillion different rows then collide with a chance below 10^-14.

use arrow::array::{Array, ArrayRef, AsArray};
use model::{Batch, Layout, Result, numeric};
use xxhash_rust::xxh3::xxh3_128_with_seed;

pub(crate) type Fingerprint = u128;

/// Rows are laid out for hashing in runs of about this many bytes, which stay in the processor's cache.
const SCRATCH_BYTES: usize = 32 << 10;

/// A summary of a multiset of rows. It does not depend on their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Digest {
    pub rows: u64,
    sum: u128,
}

impl Digest {
    pub(crate) fn add(&mut self, fingerprints: &[Fingerprint]) {
        self.rows += fingerprints.len() as u64;
        self.sum = fingerprints.iter().fold(self.sum, |sum, fingerprint| sum.wrapping_add(*fingerprint));
    }
}

/// Lays out each row as a record of fixed width, and hashes that. A value takes a byte that is 0 for NULL, and then its
/// bits, or their hash if their length varies.
pub(crate) fn of_rows(batch: &Batch, seed: u64) -> Result<Vec<Fingerprint>> {
    let batch = batch.flatten()?;
    let record_bytes = batch.columns().iter().map(|column| 1 + value_bytes(column)).sum::<usize>().max(1);
    let run_rows = SCRATCH_BYTES.div_ceil(record_bytes);
    let mut fingerprints = Vec::with_capacity(batch.rows());
    let mut records = Vec::new();
    for start in (0..batch.rows()).step_by(run_rows) {
        records.clear();
        records.resize(record_bytes * run_rows.min(batch.rows() - start), 0);
        let mut offset = 0;
        for column in batch.columns() {
            let end = offset + 1 + value_bytes(column);
            let slots = records.chunks_exact_mut(record_bytes).map(|record| &mut record[offset..end]);
            write_column(column, (start..).zip(slots), seed);
            offset = end;
        }
        fingerprints.extend(records.chunks_exact(record_bytes).map(|record| xxh3_128_with_seed(record, seed)));
    }
    Ok(fingerprints)
}

fn value_bytes(column: &ArrayRef) -> usize {
    match Layout::of(column) {
        Layout::Bool => 1,
        _ => column.data_type().primitive_width().unwrap_or(size_of::<Fingerprint>()),
    }
}

/// Takes pairs of a row's number and its slot, which is all zeros.
fn write_column<'a>(column: &ArrayRef, slots: impl Iterator<Item = (usize, &'a mut [u8])>, seed: u64) {
    let nulls = column.nulls();
    let slots = slots.filter(|(row, _)| nulls.is_none_or(|nulls| nulls.is_valid(*row)));
    let hash = |bytes: &[u8]| xxh3_128_with_seed(bytes, seed).to_le_bytes();
    match Layout::of(column) {
        Layout::Bool => {
            let values = column.as_boolean();
            write_values(slots, |row| [u8::from(values.value(row))]);
        }
        Layout::Text => {
            let values = column.as_string::<i32>();
            write_values(slots, |row| hash(values.value(row).as_bytes()));
        }
        Layout::Bytes => {
            let values = column.as_binary::<i32>();
            write_values(slots, |row| hash(values.value(row)));
        }
        Layout::I16 => write_fixed::<2>(column, slots),
        Layout::I32 | Layout::F32 => write_fixed::<4>(column, slots),
        Layout::I64 | Layout::F64 => write_fixed::<8>(column, slots),
        Layout::I128 | Layout::Interval => write_fixed::<16>(column, slots),
        Layout::Numeric => {
            let entries = numeric::column::entries(column);
            write_values(slots, |row| hash(entries.value(row)));
        }
    }
}

fn write_fixed<'a, const N: usize>(column: &ArrayRef, slots: impl Iterator<Item = (usize, &'a mut [u8])>) {
    let data = column.to_data();
    let values = &data.buffers()[0].as_chunks::<N>().0[data.offset()..];
    write_values(slots, |row| values[row]);
}

fn write_values<'a, const N: usize>(
    slots: impl Iterator<Item = (usize, &'a mut [u8])>,
    value: impl Fn(usize) -> [u8; N],
) {
    for (row, slot) in slots {
        slot[0] = 1;
        slot[1..].copy_from_slice(&value(row));
    }
}
