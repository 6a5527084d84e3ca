//! Sorts a load by its time through temporary files, once [`TimeOverlap`] has found that worthwhile.
//!
//! It takes only so many rows at a time as one pass can merge, and as leave most of the room for temporary files free.
//! Each row goes through the sort as one string of bytes. A merge takes a row or two from each run at a time, and
//! slicing a hundred columns for that cost more than encoding the rows.
//!
//! Invariant: every row that it has taken comes out once, after [`TimeSort::flush`] at the latest.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::row::{RowConverter, SortField};
use columnar::TimeOverlap;
use memory::{Account, Sizes};
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::{Batch, Result, Rule, Rules};
use spill::Spills;

use crate::operators::sort::{Sorted, Sorter};
use crate::rowset::block;

/// It takes this part of the room for temporary files, which the other segments of the host share too.
const ROOM_DIVISOR: u64 = 16;
/// A shorter sort would do little more than the writer's own window does.
const MIN_WINDOWS: u64 = 2;
/// The columns of what is sorted.
const TIME: usize = 0;
const ROW: usize = 1;

pub(super) struct TimeSort {
    overlap: TimeOverlap,
    memory: Account,
    rules: Rules,
    state: State,
}

enum State {
    Passing,
    Taking(Box<Taking>),
    Giving(Box<Giving>),
}

struct Taking {
    converter: RowConverter,
    sorter: Sorter,
    /// The bytes that it may still take.
    room: u64,
}

struct Giving {
    converter: RowConverter,
    sorted: Sorted,
    /// What has been merged, and is too little for a batch.
    pieces: Vec<Batch>,
}

impl TimeSort {
    pub fn new(overlap: TimeOverlap, memory: &Account, rules: &Rules) -> TimeSort {
        TimeSort { overlap, memory: memory.clone(), rules: rules.clone(), state: State::Passing }
    }

    /// Returns whether it has taken the rows. Otherwise they are to be written as they come.
    pub fn offer(&mut self, batch: &Batch) -> Result<bool> {
        if matches!(self.state, State::Passing) && self.overlap.observe(batch) {
            self.begin(batch)?;
        }
        let State::Taking(taking) = &mut self.state else { return Ok(false) };
        for piece in block::pieces(batch, BATCH_BYTES) {
            let piece = piece.flatten()?;
            let rows = taking.converter.convert_columns(piece.columns())?.try_into_binary()?;
            let packed = Batch::new(vec![piece.column(self.overlap.time()).clone(), Arc::new(rows)], piece.rows());
            taking.room = taking.room.saturating_sub(packed.flat_bytes() as u64);
            taking.sorter.push(&packed)?;
        }
        if taking.room == 0 {
            self.flush()?;
        }
        Ok(true)
    }

    fn begin(&mut self, batch: &Batch) -> Result<()> {
        let sizes = Sizes::of_process();
        let room = sizes.load_sort_bytes.min(self.memory.room_to_spill()? / ROOM_DIVISOR);
        if room >= MIN_WINDOWS * sizes.load_window_bytes as u64 && self.rules.try_fire(Rule::SortedLoads) {
            let flat = batch.slice(0, 0).flatten()?;
            let fields = flat.columns().iter().map(|column| SortField::new(column.data_type().clone()));
            let converter = RowConverter::new(fields.collect())?;
            self.state =
                State::Taking(Box::new(Taking { converter, sorter: Sorter::ascending([TIME], &self.memory), room }));
        }
        Ok(())
    }

    /// Has [`Self::next`] give all that it has taken.
    pub fn flush(&mut self) -> Result<()> {
        self.state = match std::mem::replace(&mut self.state, State::Passing) {
            State::Taking(taking) => {
                let Taking { converter, sorter, .. } = *taking;
                State::Giving(Box::new(Giving { converter, sorted: sorter.finish()?, pieces: Vec::new() }))
            }
            other => other,
        };
        Ok(())
    }

    pub fn is_giving(&self) -> bool {
        matches!(self.state, State::Giving(_))
    }

    /// A batch without rows means "still working".
    pub fn next(&mut self) -> Result<Option<Batch>> {
        let State::Giving(giving) = &mut self.state else { return Ok(None) };
        let batch = giving.next()?;
        if batch.is_none() {
            self.state = State::Passing;
        }
        Ok(batch)
    }
}

impl Giving {
    fn next(&mut self) -> Result<Option<Batch>> {
        loop {
            let piece = match self.sorted.next()? {
                Some(piece) if piece.rows() == 0 => return Ok(Some(piece)),
                Some(piece) => piece,
                None if self.pieces.is_empty() => return Ok(None),
                None => return self.unpack().map(Some),
            };
            let with_it = || self.pieces.iter().chain([&piece]);
            let fits = with_it().map(Batch::rows).sum::<usize>() <= BATCH_ROWS
                && with_it().map(Batch::flat_bytes).sum::<usize>() <= BATCH_BYTES;
            let batch = (!fits && !self.pieces.is_empty()).then(|| self.unpack()).transpose()?;
            self.pieces.push(piece);
            if batch.is_some() {
                return Ok(batch);
            }
        }
    }

    fn unpack(&mut self) -> Result<Batch> {
        let pieces = std::mem::take(&mut self.pieces);
        let parser = self.converter.parser();
        let rows = pieces.iter().flat_map(|piece| piece.column(ROW).as_binary::<i32>().iter().flatten());
        let columns = self.converter.convert_rows(rows.map(|row| parser.parse(row)))?;
        Ok(Batch::new(columns, pieces.iter().map(Batch::rows).sum()))
    }
}

#[cfg(test)]
mod tests {
    use columnar::{Encodings, WriteOptions};
    use model::{ColumnNumber, Type, Value};

    use super::*;

    #[test]
    fn rows_come_back_as_they_were_in_the_order_of_their_time_though_they_spill() {
        let types = [Type::Int8, Type::Date, Type::Text, Type::Float8];
        let row = |id: i128| {
            let text = if id % 7 == 0 { Value::Null } else { Value::Text("é".repeat(id as usize % 300)) };
            vec![Value::Int(id), Value::Int(id * 7919 % 20_011), text, Value::Float(id as f64 / -3.0)]
        };
        let mut rows: Vec<_> = (0..20_000).map(row).collect();
        let encodings = Encodings { is_forced: true, ..Encodings::default() };
        let options = WriteOptions { encodings, may_reorder: true, ..WriteOptions::default() };
        let overlap = TimeOverlap::new(&Vec::from_iter((0..).map(ColumnNumber).zip(types)), &options).unwrap();
        let mut sort = TimeSort::new(overlap, &Account::standalone(4 << 20), &Rules::default());
        for rows in rows.chunks(1000) {
            assert!(sort.offer(&Batch::from_rows(&types.map(Type::layout), rows)).unwrap());
        }
        sort.flush().unwrap();
        let mut sorted = Vec::new();
        while let Some(batch) = sort.next().unwrap() {
            sorted.extend((0..batch.rows()).map(|row| batch.row(row)));
        }
        rows.sort_by_key(|row| row[1].as_int());
        assert!(sorted == rows);
    }
}
