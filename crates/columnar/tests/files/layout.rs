//! A column lies in few long chunks, whatever memory its writer is given.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::Int64Type;
use ledgerline_columnar::{VisibleFile, WriteOptions};
use memory::Account;
use model::{Batch, Type};

use crate::table::*;

const BLOCK_ROWS: i64 = 512;

/// Noise of as many bits as `bits`.
fn value(column: usize, row: i64, bits: u32) -> i64 {
    let mixed = (row + 1).wrapping_mul(2 * column as i64 + 0x2545_f491_4f6c_dd1d);
    ((mixed ^ (mixed >> 29)).wrapping_mul(0x2545_f491_4f6c_dd1d) as u64 >> (64 - bits)) as i64
}

fn write_noise(bits: &[u32], rows: i64, memory: &Account) -> (VisibleFile, Arc<Copies>) {
    let batch = |first: i64| {
        let column = |(column, &bits): (usize, &u32)| -> ArrayRef {
            Arc::new(Int64Array::from_iter_values((first..first + BLOCK_ROWS).map(|row| value(column, row, bits))))
        };
        Batch::new(bits.iter().enumerate().map(column).collect(), BLOCK_ROWS as usize)
    };
    let batches = (0..rows).step_by(BLOCK_ROWS as usize).map(batch);
    write_batches_with(&vec![Type::Time; bits.len()], batches, &WriteOptions::default(), memory)
}

/// Scans one column, checks its values, and returns in how many separate stretches of the file it lay.
fn chunks_of(column: usize, bits: &[u32], (file, copies): &(VisibleFile, Arc<Copies>)) -> usize {
    let mut query = Query::of(&vec![Type::Time; bits.len()]);
    query.output = vec![column];
    let files = std::slice::from_ref(file);
    // The first scan reads the footer too.
    query.batches(files).unwrap();
    copies.reads.lock().clear();
    let batches = query.batches(files).unwrap();
    let values = batches.iter().flat_map(|batch| batch.column(0).as_primitive::<Int64Type>().values().to_vec());
    assert!(values.eq((0..file.summary.rows.into()).map(|row| value(column, row, bits[column]))));
    copies.stretches_read()
}

#[test]
fn each_of_200_columns_lies_whole_and_is_written_once() {
    let bits = [20; 200];
    let memory = account();
    let written = write_noise(&bits, 16 * BLOCK_ROWS, &memory);
    assert!([0, 77, 199].iter().all(|&column| chunks_of(column, &bits, &written) == 1));
    assert_eq!(memory.spilled_bytes(), 0);
}

#[test]
fn a_writer_without_memory_lays_columns_out_as_well_by_way_of_a_temporary_file() {
    let bits = [40; 20];
    let memory = Account::standalone(8 << 20);
    let written = write_noise(&bits, 200 * BLOCK_ROWS, &memory);
    assert!([0, 7, 19].iter().all(|&column| chunks_of(column, &bits, &written) == 1));
    assert!(memory.peak_bytes() < 4 << 20 && memory.spilled_bytes() > 8 << 20);
}

#[test]
fn fat_columns_leave_memory_first_so_that_lean_ones_lie_whole() {
    let bits = [64, 64, 4, 64, 64, 64, 64, 64, 64, 9];
    let memory = account();
    let written = write_noise(&bits, 1400 * BLOCK_ROWS, &memory);
    assert!(written.0.summary.bytes > 44 << 20 && memory.peak_bytes() < 56 << 20 && memory.spilled_bytes() == 0);
    let chunks = [2, 9, 8].map(|column| chunks_of(column, &bits, &written));
    assert_eq!(chunks, [1, 1, 2]);
}
