//! Aggregates over a frame that moves forward, in constant time for each row however wide it is.
//!
//! This is the queue made of two stacks. Rows that enter the frame are added to one state, the *back*. When a row
//! that is in the back must leave, the frame is read backwards to give each row the state from there to the
//! end, the *front*; those then leave for nothing. Nothing is ever subtracted, so `min` works as `sum` does, and a
//! float's rounding errors leave with its rows. A running total never has a front.
//!
//! The front is spelled out for one block at a time, and later blocks have one state each. So a frame of
//! millions of rows on disk takes no more memory than a short one.

use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use model::{Batch, Result};

use super::frame::Spans;
use crate::operators::aggregate::fold::{Fold, FoldUser};
use crate::operators::aggregate::{counted_rows, true_rows};
use crate::rowset::tape::{Cursor, Tape};

/// A frame this short is added up afresh, which is quicker, and rounds floats exactly as PostgreSQL does.
const SHORT_FRAME: usize = 6;

pub trait FrameAggregate: Send {
    /// The result over each row's frame, which comes in the same number of pieces every time.
    fn compute(&mut self, tape: &Tape, pieces: &[Spans]) -> Result<ArrayRef>;
}

/// Where an aggregate's inputs are on the tape.
#[derive(Clone, Copy)]
pub struct Inputs {
    pub argument: Option<usize>,
    pub filter: Option<usize>,
}

impl Inputs {
    pub fn counted(self, block: &Batch) -> Option<BooleanBuffer> {
        let filter = self.filter.map(|filter| true_rows(block.column(filter)));
        counted_rows(self.argument.map(|argument| block.column(argument)), filter.as_ref())
    }
}

impl FoldUser for Inputs {
    type Output = Box<dyn FrameAggregate>;

    fn build<F: Fold>(self, fold: F) -> Self::Output {
        Box::new(Sliders { source: FrameInput { fold, inputs: self }, sliders: Vec::new() })
    }
}

/// `None` until a row has counted.
type State<F> = Option<<F as Fold>::State>;
/// A block's values, and which of its rows count.
type View<F> = (<F as Fold>::Values, Option<BooleanBuffer>);

struct FrameInput<F> {
    fold: F,
    inputs: Inputs,
}

impl<F: Fold> FrameInput<F> {
    fn view(&self, block: &Batch) -> Result<View<F>> {
        Ok((self.fold.values(self.inputs.argument.map(|argument| block.column(argument))), self.inputs.counted(block)))
    }

    #[inline(always)]
    fn add(&self, state: &mut State<F>, cursor: &mut Cursor<View<F>>, tape: &Tape, rows: Range<usize>) -> Result<()> {
        let mut next = rows.start;
        while next < rows.end {
            let ((values, counted), block) = cursor.seek(tape, next, |block| self.view(block))?;
            let end = rows.end.min(block.end);
            for row in next - block.start..end - block.start {
                if counted.as_ref().is_none_or(|counted| counted.value(row)) {
                    self.fold.add(state.get_or_insert_with(|| self.fold.empty()), values, row);
                }
            }
            next = end;
        }
        Ok(())
    }

    #[inline(always)]
    fn merge(&self, state: &mut State<F>, later: &State<F>) {
        match (state, later) {
            (Some(state), Some(later)) => self.fold.merge(state, later),
            (state @ None, later) => state.clone_from(later),
            (Some(_), None) => {}
        }
    }
}

struct Sliders<F: Fold> {
    source: FrameInput<F>,
    /// One for each piece of the frame.
    sliders: Vec<Slider<F>>,
}

impl<F: Fold> FrameAggregate for Sliders<F> {
    fn compute(&mut self, tape: &Tape, pieces: &[Spans]) -> Result<ArrayRef> {
        self.sliders.resize_with(pieces.len(), Slider::new);
        let rows = pieces[0].starts.len();
        let mut results = Results { states: Vec::with_capacity(rows), empty_rows: Vec::new() };
        while results.states.len() < rows {
            let row = results.states.len();
            let mut state = None;
            for (slider, spans) in self.sliders.iter_mut().zip(pieces) {
                slider.slide(spans.at(row), &self.source, tape, &mut state)?;
            }
            results.push(state, &self.source.fold);
            if let ([slider], [frames]) = (&mut self.sliders[..], pieces) {
                slider.run(frames, &self.source.fold, &mut results);
            }
        }
        let nulls = (!results.empty_rows.is_empty()).then(|| {
            let mut has_value = vec![true; rows];
            results.empty_rows.iter().for_each(|&row| has_value[row] = false);
            NullBuffer::from(has_value)
        });
        self.source.fold.finish(results.states, nulls)
    }
}

struct Results<F: Fold> {
    states: Vec<F::State>,
    empty_rows: Vec<usize>,
}

impl<F: Fold> Results<F> {
    #[inline(always)]
    fn push(&mut self, state: State<F>, fold: &F) {
        if state.is_none() {
            self.empty_rows.push(self.states.len());
        }
        self.states.push(state.unwrap_or_else(|| fold.empty()));
    }
}

struct Slider<F: Fold> {
    back_rows: Range<usize>,
    back: State<F>,
    /// The front's first block: where it ends, and the states of its rows, the last row first.
    front_end: usize,
    front: Vec<State<F>>,
    /// The front's other blocks, the last first: each one's rows, and the state of all the front after them.
    later: Vec<(Range<usize>, State<F>)>,
    back_cursor: Cursor<View<F>>,
    front_cursor: Cursor<View<F>>,
}

impl<F: Fold> Slider<F> {
    fn new() -> Self {
        let (back_cursor, front_cursor) = Default::default();
        Self {
            back_rows: 0..0,
            back: None,
            front_end: 0,
            front: Vec::new(),
            later: Vec::new(),
            back_cursor,
            front_cursor,
        }
    }

    /// Moves to the frame, and merges its state into `result`.
    #[inline(always)]
    fn slide(&mut self, frame: Range<usize>, source: &FrameInput<F>, tape: &Tape, result: &mut State<F>) -> Result<()> {
        if frame.is_empty() {
            return Ok(());
        }
        if frame.start > self.back_rows.start {
            if frame.start >= self.back_rows.end || frame.len() <= SHORT_FRAME {
                (self.back_rows, self.back) = (frame.start..frame.start, None);
            } else {
                self.turn_back_into_front(frame.start, source, tape)?;
            }
        }
        source.add(&mut self.back, &mut self.back_cursor, tape, self.back_rows.end..frame.end)?;
        self.back_rows.end = frame.end;
        if frame.start < self.back_rows.start {
            if frame.start >= self.front_end {
                self.spell_out_front(frame.start, source, tape)?;
            }
            source.merge(result, &self.front[self.front_end - 1 - frame.start]);
        }
        source.merge(result, &self.back);
        Ok(())
    }

    /// Goes on for as long as frames only grow, or start afresh, within the block in hand: the loop of a running
    /// total and of a partition's total, with its state in registers.
    fn run(&mut self, frames: &Spans, fold: &F, results: &mut Results<F>) {
        let Some(((values, counted), block)) = self.back_cursor.current() else { return };
        let mut rows = self.back_rows.clone();
        let mut state = self.back.take();
        while let Some((&start, &end)) =
            frames.starts.get(results.states.len()).zip(frames.ends.get(results.states.len()))
        {
            let is_in_block = end == rows.end || block.start <= rows.end && end <= block.end;
            if !is_in_block || start >= end || start != rows.start && start != rows.end {
                break;
            }
            if start != rows.start {
                (rows.start, state) = (start, None);
            }
            while rows.end < end {
                let row = rows.end - block.start;
                if counted.as_ref().is_none_or(|counted| counted.value(row)) {
                    fold.add(state.get_or_insert_with(|| fold.empty()), values, row);
                }
                rows.end += 1;
            }
            results.push(state.clone(), fold);
            // A running total's frames each have one more row than the last.
            if let Some(total) = state.as_mut().filter(|_| counted.is_none() && block.start <= end) {
                let next = results.states.len();
                let later = frames.starts[next..].iter().zip(&frames.ends[next..]).zip(end..block.end);
                rows.end += later.take_while(|&((&first, &past), added)| first == start && past == added + 1).count();
                let mut running = std::mem::replace(total, fold.empty());
                for row in end - block.start..rows.end - block.start {
                    fold.add(&mut running, values, row);
                    results.states.push(running.clone());
                }
                *total = running;
            }
        }
        (self.back_rows, self.back) = (rows, state);
    }

    fn turn_back_into_front(&mut self, start: usize, source: &FrameInput<F>, tape: &Tape) -> Result<()> {
        let mut end = self.back_rows.end;
        let mut after = None;
        (self.back_rows, self.back, self.front_end) = (end..end, None, 0);
        self.later.clear();
        while end > start {
            let rows = tape.block_rows(tape.block_of(end - 1)).start.max(start)..end;
            let mut from_here = None;
            if rows.start > start {
                source.add(&mut from_here, &mut self.front_cursor, tape, rows.clone())?;
                source.merge(&mut from_here, &after);
            }
            end = rows.start;
            self.later.push((rows, std::mem::replace(&mut after, from_here)));
        }
        Ok(())
    }

    fn spell_out_front(&mut self, start: usize, source: &FrameInput<F>, tape: &Tape) -> Result<()> {
        let mut blocks = std::iter::from_fn(|| self.later.pop());
        let (rows, after) = blocks.find(|(rows, _)| rows.end > start).expect("the front reaches to the back");
        self.front_end = rows.end;
        self.front.clear();
        for row in (start..rows.end).rev() {
            let mut state = None;
            source.add(&mut state, &mut self.front_cursor, tape, row..row + 1)?;
            source.merge(&mut state, self.front.last().unwrap_or(&after));
            self.front.push(state);
        }
        Ok(())
    }
}
