//! Functions of a frame's values that are not NULL, which no fold can compute: the nth, the median, and how many differ.
//!
//! Invariant: neither edge of a piece of a frame ever moves back, unless the piece is empty. So each row enters and leaves once.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Float64Array, Int64Array};
use hashbrown::HashMap;
use memory::{Account, Reservation};
use model::{Result, Value};
use plan::OfValues;

use super::frame::Spans;
use super::slider::FrameAggregate;
use crate::rowset::tape::{Cursor, NOWHERE, Tape};

/// What a table takes for each different value, with its spare room and its growth.
const ENTRY_BYTES: usize = 3 * size_of::<(Value, usize)>();

/// `column` is the position of the values on the tape.
pub fn start(function: OfValues, column: usize, memory: &Account) -> Box<dyn FrameAggregate> {
    let memory = memory.reservation();
    match function {
        OfValues::Nth { n, from_end } => Box::new(Nth { column, n: n as usize, from_end, pieces: Vec::new(), memory }),
        OfValues::CountDistinct => Box::new(Moving { column, bag: Counts::default(), pieces: Vec::new(), memory }),
        OfValues::Median => Box::new(Moving { column, bag: Halves::default(), pieces: Vec::new(), memory }),
    }
}

struct Nth {
    column: usize,
    n: usize,
    from_end: bool,
    pieces: Vec<Search>,
    memory: Reservation,
}

/// The positions of the first `n` values of one piece of the frame, or of the last `n`.
#[derive(Default)]
struct Search {
    found: VecDeque<usize>,
    /// The first row that has not been looked at.
    next: usize,
    cursor: Cursor<ArrayRef>,
}

impl FrameAggregate for Nth {
    fn compute(&mut self, tape: &Tape, pieces: &[Spans]) -> Result<ArrayRef> {
        self.pieces.resize_with(pieces.len(), Search::default);
        let mut positions = Vec::new();
        for row in 0..pieces[0].starts.len() {
            for (search, frame) in self.pieces.iter_mut().zip(pieces.iter().map(|spans| spans.at(row))) {
                if frame.is_empty() {
                    continue;
                }
                search.found.drain(..search.found.partition_point(|position| *position < frame.start));
                search.next = search.next.max(frame.start);
                while search.next < frame.end && (self.from_end || search.found.len() < self.n) {
                    let (values, rows) =
                        search.cursor.seek(tape, search.next, |it| Ok(it.column(self.column).clone()))?;
                    search.found.extend(values.is_valid(search.next - rows.start).then_some(search.next));
                    search.found.drain(..search.found.len().saturating_sub(self.n));
                    search.next += 1;
                }
            }
            let with_rows = self.pieces.iter().zip(pieces).filter(|(_, spans)| !spans.at(row).is_empty());
            let mut found = with_rows.flat_map(|(search, _)| &search.found);
            let nth = if self.from_end { found.nth_back(self.n - 1) } else { found.nth(self.n - 1) };
            positions.push(nth.copied().unwrap_or(NOWHERE));
        }
        self.memory.require(self.pieces.iter().map(|search| search.found.capacity() * size_of::<usize>()).sum())?;
        tape.gather(self.column, &positions)
    }
}

/// The values that are in a frame.
trait Bag: Send {
    type Answer;
    fn add(&mut self, value: Value);
    fn remove(&mut self, value: Value);
    fn answer(&self) -> Self::Answer;
    fn bytes(&self) -> usize;
    fn array(answers: Vec<Self::Answer>) -> ArrayRef;
}

struct Moving<B> {
    column: usize,
    bag: B,
    /// For each piece of the frame, the rows that are in the bag, and a cursor at either edge.
    pieces: Vec<(Range<usize>, [Cursor<ArrayRef>; 2])>,
    memory: Reservation,
}

impl<B: Bag> FrameAggregate for Moving<B> {
    fn compute(&mut self, tape: &Tape, pieces: &[Spans]) -> Result<ArrayRef> {
        self.pieces.resize_with(pieces.len(), Default::default);
        let value_at = |cursor: &mut Cursor<ArrayRef>, position: usize| {
            let (values, rows) =
                cursor.seek(tape, position, |it| Ok(model::batch::comparable(it.column(self.column))))?;
            Ok::<_, model::SqlError>(Some(Value::from_array(values, position - rows.start)).filter(|it| !it.is_null()))
        };
        let mut answers = Vec::new();
        for row in 0..pieces[0].starts.len() {
            for ((held, [leaving, entering]), spans) in self.pieces.iter_mut().zip(pieces) {
                let frame = spans.at(row);
                let kept = Some(frame.start..held.end).filter(|kept| !kept.is_empty() && !frame.is_empty());
                for position in held.start..kept.as_ref().map_or(held.end, |kept| kept.start) {
                    value_at(leaving, position)?.into_iter().for_each(|value| self.bag.remove(value));
                }
                for position in kept.map_or(frame.start, |kept| kept.end)..frame.end {
                    memory::checkpoint();
                    value_at(entering, position)?.into_iter().for_each(|value| self.bag.add(value));
                    if self.bag.bytes() > self.memory.size() {
                        self.memory.require(self.bag.bytes() * 5 / 4)?;
                    }
                }
                *held = if frame.is_empty() { 0..0 } else { frame };
            }
            answers.push(self.bag.answer());
        }
        Ok(B::array(answers))
    }
}

#[derive(Default)]
struct Counts {
    counts: HashMap<Value, usize>,
    bytes: usize,
}

impl Bag for Counts {
    type Answer = i64;

    fn add(&mut self, value: Value) {
        let bytes = ENTRY_BYTES + value.heap_bytes();
        let count = self.counts.entry(value).or_default();
        *count += 1;
        self.bytes += if *count == 1 { bytes } else { 0 };
    }

    fn remove(&mut self, value: Value) {
        let count = self.counts.get_mut(&value).expect("a row leaves a frame only after it has entered");
        *count -= 1;
        if *count == 0 {
            self.counts.remove(&value);
            self.bytes -= ENTRY_BYTES + value.heap_bytes();
        }
    }

    fn answer(&self) -> i64 {
        self.counts.len() as i64
    }

    fn bytes(&self) -> usize {
        self.bytes
    }

    fn array(answers: Vec<i64>) -> ArrayRef {
        Arc::new(Int64Array::from(answers))
    }
}

/// Floats, as integers in the same order. The lower half has as many as the upper, or one more.
#[derive(Default)]
struct Halves {
    lower: Half,
    upper: Half,
}

#[derive(Default)]
struct Half {
    counts: BTreeMap<i64, usize>,
    size: usize,
}

impl Half {
    fn put(&mut self, key: i64) {
        *self.counts.entry(key).or_default() += 1;
        self.size += 1;
    }

    /// Returns the key, if it was there.
    fn take(&mut self, key: Option<i64>) -> Option<i64> {
        let count = self.counts.get_mut(&key?)?;
        *count -= 1;
        self.size -= 1;
        if *count == 0 {
            self.counts.remove(&key?);
        }
        key
    }

    fn least(&self) -> Option<i64> {
        self.counts.keys().next().copied()
    }

    fn greatest(&self) -> Option<i64> {
        self.counts.keys().next_back().copied()
    }
}

/// Turns a float's bits into an integer of the same order, and back.
fn flip(bits: i64) -> i64 {
    bits ^ (bits >> 63 & i64::MAX)
}

fn key_of(value: &Value) -> i64 {
    let Value::Float(float) = value else { unreachable!("a moving median is of floats") };
    flip(float.to_bits() as i64)
}

impl Halves {
    fn balance(&mut self) {
        let Self { lower, upper } = self;
        if lower.size > upper.size + 1 {
            lower.take(lower.greatest()).into_iter().for_each(|key| upper.put(key));
        } else if upper.size > lower.size {
            upper.take(upper.least()).into_iter().for_each(|key| lower.put(key));
        }
    }
}

impl Bag for Halves {
    type Answer = Option<f64>;

    fn add(&mut self, value: Value) {
        let key = key_of(&value);
        let half = if Some(key) <= self.lower.greatest() { &mut self.lower } else { &mut self.upper };
        half.put(key);
        self.balance();
    }

    fn remove(&mut self, value: Value) {
        let key = Some(key_of(&value));
        self.lower.take(key).or_else(|| self.upper.take(key));
        self.balance();
    }

    fn answer(&self) -> Option<f64> {
        let float = |key| f64::from_bits(flip(key) as u64);
        let low = float(self.lower.greatest()?);
        let high = self.upper.least().filter(|_| self.upper.size == self.lower.size).map_or(low, float);
        Some(if low == high { low } else { low + (high - low) * 0.5 })
    }

    fn bytes(&self) -> usize {
        3 * size_of::<(i64, usize)>() * (self.lower.counts.len() + self.upper.counts.len())
    }

    fn array(answers: Vec<Option<f64>>) -> ArrayRef {
        Arc::new(Float64Array::from(answers))
    }
}
