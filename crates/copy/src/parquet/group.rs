//! Reads one row group, however wide.
//!
//! A page of each column must be in memory at once, and writers make pages of a megabyte or more. Their sizes are not
//! known until they are read. So all the columns are tried together, and if their pages prove too much, the rest of the
//! group is read in *passes* of fewer columns. Each pass goes to a temporary file, and those are then read side by side.
//!
//! Invariant: every pass begins at the first row that has not been returned.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, BinaryArray};
use model::codec::{self, CodecError};
use model::{Batch, Result, SqlError};
use spill::{SpillReader, SpillWriter, Spills};

use super::decoder::{Decoder, Faults, Mapping};

pub struct GroupReader {
    position: usize,
    /// The numbers of the rows that have not been returned.
    rows: Range<i64>,
    /// How many columns are decoded together.
    pub width: usize,
    /// With the file of its pass, unless it has all the columns.
    decoder: Option<(Decoder, Option<SpillWriter>)>,
    /// The passes that have ended, each with the rows that were read back and not yet returned.
    passes: Vec<(SpillReader, Batch)>,
    /// How many of the table's first columns they hold.
    passed_columns: usize,
}

pub enum Step {
    /// The number of the first row, the rows, and their faults.
    Rows(i64, Batch, Faults),
    /// Some work was done that gave no rows yet.
    Working,
    End,
}

impl GroupReader {
    pub fn new(position: usize, rows: Range<i64>, width: usize) -> Self {
        Self { position, rows, width, decoder: None, passes: Vec::new(), passed_columns: 0 }
    }

    /// Its position in the file, and the numbers of the rows that have not been returned.
    pub fn into_place(self) -> (usize, Range<i64>) {
        (self.position, self.rows)
    }

    pub fn step(&mut self, mapping: &Mapping) -> Result<Step> {
        let all = mapping.columns.len();
        if !self.passes.is_empty() && self.passed_columns == all {
            return self.join_passes();
        }
        let (mut decoder, mut pass) = match self.decoder.take() {
            Some(begun) => begun,
            None => {
                let columns = self.passed_columns..all.min(self.passed_columns + self.width);
                let pass = (columns.len() < all).then(|| mapping.memory.spill()).transpose()?;
                let decoder = Decoder::new(mapping, self.position, self.rows.clone(), columns);
                (decoder.map_err(|error| error.context(&mapping.place))?, pass)
            }
        };
        let step = match (decoder.next_batch(mapping), &mut pass) {
            (Err(error), _) => {
                let fitting = decoder.pages.chunks_that_fit().ok_or(error)?;
                // Later pages may be larger than the first ones.
                self.width = (fitting.min(decoder.columns.len()) * 2 / 3).max(1);
                return Ok(Step::Working);
            }
            (Ok(None), None) => return Ok(Step::End),
            (Ok(None), Some(_)) => {
                self.passes.extend(pass.map(|pass| (pass.finish().reader(), Batch::empty(&[]))));
                self.passed_columns = decoder.columns.end;
                return Ok(Step::Working);
            }
            (Ok(Some((batch, faults))), None) => self.number(batch, faults),
            (Ok(Some((batch, faults))), Some(pass)) => pass.write(&pack(batch, &faults)?).map(|()| Step::Working)?,
        };
        self.decoder = Some((decoder, pass));
        Ok(step)
    }

    fn join_passes(&mut self) -> Result<Step> {
        if self.rows.is_empty() {
            return Ok(Step::End);
        }
        for (reader, waiting) in self.passes.iter_mut().filter(|(_, waiting)| waiting.rows() == 0) {
            *waiting = reader.next().ok_or_else(|| SqlError::internal("a pass over a row group lacks rows"))??;
        }
        let rows = self.passes.iter().map(|(_, waiting)| waiting.rows()).min().unwrap_or(0);
        let mut arrays = Vec::new();
        let mut faults = Faults::new();
        for (_, waiting) in &mut self.passes {
            arrays.extend(waiting.slice(0, rows).flatten()?.into_columns());
            *waiting = waiting.slice(rows, waiting.rows() - rows);
            let packed = arrays.pop().expect("a pass ends in a column of faults");
            for (row, fault) in packed.as_binary::<i32>().iter().enumerate() {
                if let Some(fault) = fault {
                    faults.entry(row).or_insert(codec::from_own_bytes(fault).map_err(not_kept)?);
                }
            }
        }
        Ok(self.number(Batch::new(arrays, rows), faults))
    }

    fn number(&mut self, batch: Batch, faults: Faults) -> Step {
        let first = self.rows.start;
        self.rows.start += batch.rows() as i64;
        Step::Rows(first, batch, faults)
    }
}

/// Adds the faults as a last column.
fn pack(batch: Batch, faults: &Faults) -> Result<Batch> {
    let rows = batch.rows();
    let packed = (0..rows).map(|row| faults.get(&row).map(codec::to_bytes).transpose());
    let packed: BinaryArray = packed.collect::<Result<_, _>>().map_err(not_kept)?;
    let mut arrays = batch.into_columns();
    arrays.push(Arc::new(packed));
    Ok(Batch::new(arrays, rows))
}

fn not_kept(error: CodecError) -> SqlError {
    error.into_sql_error("could not keep the error of a row")
}
