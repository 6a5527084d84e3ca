//! Damage to a file is repaired from the other copy or reported, and never read as data.

use std::sync::atomic::Ordering::Relaxed;

use ledgerline_columnar::{Sketch, VisibleFile};
use model::{Result, SqlState, Type, Value};
use rand::prelude::*;

use crate::generate::{self, TYPES};
use crate::table::*;

/// Between them, a scan and the statistics read every byte.
fn read_everything(types: &[Type], file: VisibleFile) -> Result<Vec<model::Batch>> {
    Sketch::of_files(std::slice::from_ref(&file))?;
    Query::of(types).batches(&[file])
}

fn check_each_flip(types: &[Type], rows: &[Row]) {
    let (file, copies) = write(types, rows);
    let sound = read_everything(types, file.clone()).unwrap();
    for byte in 0..copies.own.len() {
        let mut damaged = copies.own.clone();
        damaged[byte] ^= 1 << (byte % 8);

        let both = VisibleFile { bytes: Copies::new(damaged.clone(), damaged.clone()), ..file.clone() };
        assert_eq!(read_everything(types, both).unwrap_err().state, SqlState::DATA_CORRUPTED, "byte {byte}");

        let one = Copies::new(damaged, copies.own.clone());
        let repaired = read_everything(types, VisibleFile { bytes: one.clone(), ..file.clone() }).unwrap();
        assert!(
            repaired.iter().map(|batch| batch.columns()).eq(sound.iter().map(|batch| batch.columns())),
            "byte {byte}"
        );
        assert!(one.repairs.load(Relaxed) > 0);
    }
}

#[test]
fn a_flipped_bit_in_any_layout_is_repaired_or_reported() {
    check_each_flip(&TYPES, &generate::rows(&mut StdRng::seed_from_u64(3), &TYPES, 20));
}

#[test]
fn a_flipped_bit_in_a_file_of_several_blocks_is_repaired_or_reported() {
    let rows: Vec<Row> = (0..9000).map(|i| vec![Value::Text(format!("kind {}", i % 3))]).collect();
    check_each_flip(&[Type::Text], &rows);
}

#[test]
fn a_file_that_was_cut_short_is_read_from_the_other_copy() {
    let (file, copies) = write(&[Type::Int8], &ints(0..50_000));
    let cut = Copies::new(copies.own[..copies.own.len() / 2].to_vec(), copies.own.clone());
    assert!(Query::of(&[Type::Int8]).rows(&[VisibleFile { bytes: cut, ..file }]).unwrap() == ints(0..50_000));
}
