//! `string_agg` and `array_agg` over a frame.
//!
//! A FILTER or NULLs can leave a few values of a long frame. So the values that count are kept as the frame moves, and
//! each row of the tape is read once. They take about as much memory as one result does.

use std::collections::VecDeque;
use std::ops::Range;

use arrow::array::{Array, ArrayRef, BinaryArray};
use arrow::buffer::BooleanBuffer;
use memory::{Account, Reservation};
use model::{Layout, Result};

use super::frame::Spans;
use super::slider::{FrameAggregate, Inputs};
use crate::operators::aggregate::Concatenation;
use crate::rowset::key::as_bytes;
use crate::rowset::tape::{Cursor, Tape};

pub struct FrameConcatenation {
    inputs: Inputs,
    /// The columns of the values and of the delimiters.
    columns: [usize; 2],
    results: Concatenation,
    /// One for each piece of the frame. EXCLUDE makes several.
    pieces: Vec<Piece>,
    memory: Account,
}

impl FrameConcatenation {
    pub fn new(inputs: Inputs, columns: [usize; 2], result: Layout, memory: &Account) -> Self {
        Self {
            inputs,
            columns,
            results: Concatenation::new(result, memory),
            pieces: Vec::new(),
            memory: memory.clone(),
        }
    }
}

impl FrameAggregate for FrameConcatenation {
    fn compute(&mut self, tape: &Tape, spans: &[Spans]) -> Result<ArrayRef> {
        self.pieces.resize_with(spans.len(), || Piece::new(&self.memory));
        for row in 0..spans[0].starts.len() {
            memory::checkpoint();
            for (piece, spans) in self.pieces.iter_mut().zip(spans).filter(|(_, spans)| !spans.at(row).is_empty()) {
                piece.move_to(spans.at(row), tape, self.inputs, self.columns)?;
                if let Some(first) = piece.entries.front() {
                    let (delimiter, rest) = piece.bytes[piece.dropped_bytes..].split_at(first.delimiter_bytes as usize);
                    self.results.add_bytes(delimiter, rest)?;
                }
            }
            self.results.end_result();
        }
        self.results.finish()
    }
}

/// The values that count, of one span of the tape.
struct Piece {
    span: Range<usize>,
    entries: VecDeque<Entry>,
    /// Each entry's delimiter and value, after those of some entries that have left.
    bytes: Vec<u8>,
    dropped_bytes: usize,
    cursor: Cursor<([BinaryArray; 2], Option<BooleanBuffer>)>,
    held: Reservation,
}

struct Entry {
    position: usize,
    delimiter_bytes: u32,
    value_bytes: u32,
}

impl Piece {
    fn new(memory: &Account) -> Piece {
        let held = memory.reservation();
        Piece {
            span: 0..0,
            entries: VecDeque::new(),
            bytes: Vec::new(),
            dropped_bytes: 0,
            cursor: Cursor::default(),
            held,
        }
    }

    fn move_to(&mut self, span: Range<usize>, tape: &Tape, inputs: Inputs, columns: [usize; 2]) -> Result<()> {
        let goes_back = span.start < self.span.start || span.end < self.span.end;
        self.drop_before(if goes_back { usize::MAX } else { span.start });
        let first_unread = if goes_back { span.start } else { span.start.max(self.span.end) };
        for position in first_unread..span.end {
            memory::checkpoint();
            let (([values, delimiters], counted), rows) = self.cursor.seek(tape, position, |block| {
                Ok((columns.map(|column| as_bytes(block.column(column))), inputs.counted(block)))
            })?;
            let row = position - rows.start;
            if values.is_null(row) || counted.as_ref().is_some_and(|counted| !counted.value(row)) {
                continue;
            }
            let value = values.value(row);
            let delimiter = if delimiters.is_valid(row) { delimiters.value(row) } else { &[] };
            // Both lists double as they grow.
            let bytes = self.bytes.len() + delimiter.len() + value.len() + size_of::<Entry>() * self.entries.len();
            if 2 * bytes > self.held.size() {
                self.held.require(2 * bytes + bytes / 8)?;
            }
            self.bytes.extend_from_slice(delimiter);
            self.bytes.extend_from_slice(value);
            self.entries.push_back(Entry {
                position,
                delimiter_bytes: delimiter.len() as u32,
                value_bytes: value.len() as u32,
            });
        }
        self.span = span;
        Ok(())
    }

    fn drop_before(&mut self, position: usize) {
        while let Some(entry) = self.entries.pop_front_if(|entry| entry.position < position) {
            self.dropped_bytes += entry.delimiter_bytes as usize + entry.value_bytes as usize;
        }
        if 2 * self.dropped_bytes >= self.bytes.len() {
            self.bytes.drain(..std::mem::take(&mut self.dropped_bytes));
        }
    }
}
