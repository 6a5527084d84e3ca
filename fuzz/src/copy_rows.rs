//! COPY's text, CSV and binary formats, and so each type's input function.
//!
//! The first byte chooses the format, and the second the type of both columns.

use copy::{Parser, Piece, RowWriter, Splitter};
use expr::Context;
use model::{Batch, Result};
use plan::logical::CopyIn;
use plan::{CopyFormat, CopyOptions};

use crate::rows::{self, SAMPLES};
use crate::select;

const FORMATS: [CopyFormat; 3] = [CopyFormat::Text, CopyFormat::Csv, CopyFormat::Binary];
/// The input arrives in messages of this size, so that rows straddle them.
const MESSAGE_BYTES: usize = 61;

pub fn run(input: &[u8]) -> bool {
    let (format, input) = select(&FORMATS, input);
    let ((ty, _), input) = select(SAMPLES, input);
    let batches = load(&rows::copy_in(&[*ty; 2], *format), input, &Context::default());
    batches.map(|batches| batches.iter().for_each(rows::validate)).is_ok()
}

pub(crate) fn load(copy: &CopyIn, input: &[u8], context: &Context) -> Result<Vec<Batch>> {
    let mut splitter = Splitter::new(&copy.options);
    let mut pieces = Vec::new();
    for message in input.chunks(MESSAGE_BYTES) {
        pieces.extend(splitter.push(message)?);
    }
    pieces.extend(splitter.finish()?);
    let mut parser = Parser::new(copy, context)?;
    pieces.iter().map(|piece| parser.parse(Piece::unpack(piece, 0))).collect()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (format_number, format) in (0..).zip(FORMATS) {
        for (sample_number, sample) in (0..).zip(SAMPLES) {
            let columns = vec![("c".to_owned(), sample.0); 2];
            let writer = RowWriter::new(&CopyOptions::new(format), &columns, &Context::default());
            let mut seed = vec![format_number, sample_number];
            seed.extend(writer.header().unwrap_or_default());
            writer.write(&rows::batch(sample, 3).project(&[0, 0]), &mut |bytes| seed.extend(bytes)).unwrap();
            seed.extend(writer.trailer().unwrap_or_default());
            seeds.push(seed);
        }
    }
    seeds
}
