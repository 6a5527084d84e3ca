//! Outputs a text column of which only the lengths are wanted, without decoding its text.
//!
//! Each row gets as many zero bytes as it has bytes. All batches share those, so nothing is written but the offsets.

use std::sync::Arc;

use arrow::array::{ArrayRef, StringArray};
use arrow::buffer::Buffer;
use memory::Reservation;
use model::copying::look_up;
use model::masks::fill_nulls;
use model::strings::offsets_of;
use model::{Layout, Result, Rule};
use parking_lot::Mutex;

use super::Scan;
use super::current_block::{ColumnState, CurrentBlock};
use crate::encoding::{Holds, PagedDictionary, Subset, ill_formed};

/// Rows that have more text than this are decoded.
const MAX_BYTES: usize = 2 * model::batch::BATCH_BYTES;

pub(super) struct LengthsOnly {
    /// Positions among the scan's columns.
    columns: Vec<usize>,
    zeros: Mutex<(Buffer, Reservation)>,
}

impl Scan {
    /// Says that nothing will be read of some output columns but their lengths in bytes, and which rows are NULL.
    /// A scan that has been read from ignores it.
    pub fn keep_only_lengths(&self, outputs: &[usize]) {
        let Some(_queue) = self.queue_to_arrange() else { return };
        let is_always_among = |&column: &usize| {
            self.columns[column].0.layout() == Layout::Text
                && (0..self.output.len()).all(|output| self.output[output] != column || outputs.contains(&output))
        };
        let columns = outputs.iter().map(|&output| self.output[output]).filter(is_always_among).collect();
        let zeros = Mutex::new((Buffer::default(), self.memory.reservation()));
        self.lengths_only.get_or_init(|| LengthsOnly { columns, zeros });
    }
}

impl LengthsOnly {
    fn zeros(&self, bytes: usize) -> Option<Buffer> {
        let (zeros, reservation) = &mut *self.zeros.lock();
        if zeros.len() < bytes {
            let size =
                Some(bytes.next_power_of_two()).filter(|&size| size <= MAX_BYTES && reservation.try_resize(size))?;
            *zeros = Buffer::from_vec(vec![0u8; size]);
        }
        Some(zeros.slice_with_length(0, bytes))
    }
}

impl CurrentBlock<'_> {
    /// `None` if the column is to be decoded after all.
    pub(super) fn lengths_as_text(
        &self,
        state: &mut ColumnState,
        column: usize,
        rows: Option<&Subset>,
    ) -> Result<Option<ArrayRef>> {
        let wanted = self.scan.lengths_only.get().filter(|wanted| wanted.columns.contains(&column));
        let Some(wanted) = wanted.filter(|_| state.whole.is_none()) else { return Ok(None) };
        let Some(block) = self.read(&mut state.reader, column)? else { return Ok(None) };
        let Some(block) = block.open()? else { return Ok(None) };
        let demand = self.demand(column, self.count(rows));
        let mut lengths = match (block.holds, demand) {
            (Holds::Strings, _) => block.integers(rows)?,
            (Holds::Codes, Some(demand)) => {
                let file = &*self.scan.files[demand.file].bytes;
                let bytes = |dictionary: &PagedDictionary| 4 * dictionary.entries as usize;
                let recent = &self.scan.dictionaries.lengths[column];
                let by_code =
                    recent.provide(demand, &mut state.lengths, bytes, |dictionary| dictionary.lengths(file))?;
                let Some(by_code) = by_code else { return Ok(None) };
                let codes: Vec<u32> = block.integers(rows)?;
                by_code
                    .get(codes.iter().fold(0, |greatest, &code| greatest.max(code)) as usize)
                    .ok_or_else(ill_formed)?;
                look_up(by_code, &codes, |length| length)
            }
            _ => return Ok(None),
        };
        let nulls = block.nulls(rows);
        fill_nulls(&mut lengths, nulls.as_ref(), 0);
        let offsets = offsets_of(&lengths).ok_or_else(ill_formed)?;
        let Some(zeros) = wanted.zeros(offsets[lengths.len()] as usize) else { return Ok(None) };
        self.scan.rules.record(Rule::LengthOnlyScan);
        // SAFETY: the offsets end at the last of the zeros, which are UTF-8, and `fill_nulls` has checked the number of rows.
        Ok(Some(Arc::new(unsafe { StringArray::new_unchecked(offsets, zeros, nulls) })))
    }
}
