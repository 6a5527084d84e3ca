//! A column file: its footer, its statistics, its Bloom filters and its blocks, read whole and at a few rows.
//!
//! The first byte chooses the type of its one column. [`columnar::fuzzing`] lays out the rest.

use columnar::{Encodings, FileWriter, Sketch, VisibleFile, WriteOptions};
use model::{ColumnNumber, Result, Type};

use crate::rows::{self, SAMPLES};
use crate::{select, with_selector};

pub fn run(input: &[u8]) -> bool {
    let ((ty, _), input) = select(SAMPLES, input);
    let Ok(file) = columnar::fuzzing::file_from(input, *ty) else { return false };
    let with_few_rows = VisibleFile { deleted: columnar::fuzzing::max_rows_deleted(&file), ..file.clone() };
    let probed = columnar::fuzzing::probe_filters(&file);
    let outcomes =
        [probed, scan(&file), scan(&with_few_rows), Sketch::of_files(&[file]).map(|sketch| drop(sketch.statistics()))];
    outcomes.iter().all(Result::is_ok)
}

fn scan(file: &VisibleFile) -> Result<()> {
    let mut cursor = columnar::live_rows_as_written([file.clone()].into(), &rows::account())?;
    while let Some(batch) = cursor.next()? {
        rows::validate(&batch);
    }
    Ok(())
}

pub fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (selector, sample) in SAMPLES.iter().enumerate() {
        // Only a file of several blocks stores its statistics.
        let sizes: &[usize] = if sample.0 == Type::Int8 { &[600, 4200] } else { &[20, 600] };
        let forced = Encodings { is_forced: true, ..Encodings::default() };
        let usual = sizes.iter().map(|&size| (size, Encodings::default()));
        // Forced strings take their codec by their total length, so several sizes are needed to reach each.
        let others = [(600, Encodings::NONE), (600, forced)].into_iter().chain((20..26).map(|size| (size, forced)));
        let is_string = sample.0.layout().width().is_none();
        for (size, encodings) in usual.chain(others.filter(|_| is_string || sample.0 == Type::Int8)) {
            let options = WriteOptions { encodings, ..WriteOptions::default() };
            let columns = [(ColumnNumber(1), sample.0)];
            let mut writer = FileWriter::with_options(Vec::new(), &columns, &options, &rows::account()).unwrap();
            writer.write(&rows::batch(sample, size)).unwrap();
            let (bytes, summary) = writer.finish().unwrap();
            seeds.push(with_selector(selector, &columnar::fuzzing::input_from(&bytes, &summary)));
        }
    }
    seeds
}
