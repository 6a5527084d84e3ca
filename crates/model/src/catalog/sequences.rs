//! Sequences: their definitions, and the arithmetic of counting.
//!
//! A definition changes with its transaction, and a count does not. So the count lies beside the sequence, under a
//! [`Counter`] that the definition names. A restart names a new one, and so can be rolled back.
//!
//! Invariant: the catalog's position of a counter is never before a value that has been given out.

use std::sync::Arc;

use super::{Catalog, QualifiedName, Relation, Table};
use crate::{ColumnNumber, ObjectId, SqlError, SqlState, Type};

#[derive(Clone, Debug, PartialEq)]
pub struct Sequence {
    pub id: ObjectId,
    pub name: QualifiedName,
    pub options: SequenceOptions,
    /// A number that the cluster uses once. It is renewed by each restart.
    pub generation: u64,
    /// The first value since the last restart.
    pub first: i64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SequenceOptions {
    pub ty: Type,
    pub start: i64,
    /// Never zero.
    pub increment: i64,
    pub min: i64,
    pub max: i64,
    /// It is only shown. Sessions keep no values for later.
    pub cache: i64,
    pub cycles: bool,
}

/// A sequence that is dropped with a table's column.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct OwnedSequence {
    pub column: ColumnNumber,
    pub sequence: ObjectId,
    pub identity: Option<Identity>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Identity {
    Always,
    ByDefault,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Counter {
    pub sequence: ObjectId,
    pub generation: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Position {
    pub last_value: i64,
    /// If not, `last_value` is the next to be given.
    pub is_called: bool,
}

/// Values at even steps.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Run {
    pub first: i64,
    pub step: i64,
    pub count: u64,
}

/// What an expression asks of a sequence. The answer is a list of [`Run`]s, which is empty for NULL.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SequenceOperation {
    /// So many calls of `nextval`. An identity column needs no right to its sequence.
    Next {
        count: u64,
        is_for_identity: bool,
    },
    Set(Position),
    /// `currval`.
    Current,
    /// `lastval`, which names no sequence.
    Latest,
    /// The two parts of its position.
    LastValue,
    IsCalled,
    /// The results of some of a COPY's calls of `nextval`, which are numbered from 0 in the order of its lines.
    Nth {
        first: u64,
        count: u64,
        is_for_identity: bool,
    },
}

impl Run {
    pub fn of(value: i64) -> Run {
        Run { first: value, step: 0, count: 1 }
    }

    /// The next `count` values, if nothing ends the run.
    #[must_use]
    pub fn following(self, count: u64) -> Run {
        Run { first: self.first.wrapping_add(self.step.wrapping_mul(self.count as i64)), step: self.step, count }
    }

    /// Its values from position `start` up to, and not including, position `end`.
    #[must_use]
    pub fn slice(self, start: u64, end: u64) -> Run {
        Run { count: start, ..self }.following(end - start)
    }

    /// The distance from the first value may not fit in 64 bits, but each value does.
    pub fn values(self) -> impl DoubleEndedIterator<Item = i64> {
        (0..self.count).map(move |steps| self.first.wrapping_add(self.step.wrapping_mul(steps as i64)))
    }
}

impl SequenceOptions {
    /// `clause` is the one that gives the value, or that could replace it.
    pub fn check_bounds(&self, clause: &str, value: i64) -> crate::Result<()> {
        let SequenceOptions { min, max, .. } = *self;
        if (min..=max).contains(&value) {
            return Ok(());
        }
        let message = format!("{clause} value ({value}) must be between MINVALUE ({min}) and MAXVALUE ({max})");
        Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message))
    }

    /// Moves the position on by `count` values, and returns them. They are fewer if the sequence ends first.
    pub fn advance(&self, position: &mut Position, count: u64) -> Vec<Run> {
        let step = i128::from(self.increment);
        let range = i128::from(self.min)..=i128::from(self.max);
        let (beginning, end) = if step > 0 { (*range.start(), *range.end()) } else { (*range.end(), *range.start()) };
        let mut runs = Vec::new();
        let mut left = i128::from(count);
        while left > 0 {
            let next = i128::from(position.last_value) + if position.is_called { step } else { 0 };
            if (next - end).signum() == step.signum() && !self.cycles {
                break;
            }
            let first = if range.contains(&next) { next } else { beginning };
            let count = left.min((end - first) / step + 1);
            *position = Position { last_value: (first + step * (count - 1)) as i64, is_called: true };
            runs.push(Run { first: first as i64, step: self.increment, count: count as u64 });
            left -= count;
        }
        runs
    }

    /// How many values there are from one end to the other.
    pub fn length(&self) -> u128 {
        u128::from(self.max.abs_diff(self.min) / self.increment.unsigned_abs()) + 1
    }
}

const LAST_ALLOCATED: &str = "Last value drawn: ";

impl Sequence {
    pub fn counter(&self) -> Counter {
        Counter { sequence: self.id, generation: self.generation }
    }

    fn exhausted(&self) -> SqlError {
        let SequenceOptions { increment, min, max, .. } = self.options;
        let (end, value) = if increment > 0 { ("maximum", max) } else { ("minimum", min) };
        let message = format!("nextval: reached {end} value of sequence \"{}\" ({value})", self.name.name);
        SqlError::new(SqlState::SEQUENCE_GENERATOR_LIMIT_EXCEEDED, message)
    }

    /// For a request that wanted more values than were left, and has used up `runs`.
    pub fn exhausted_by(&self, runs: &[Run]) -> SqlError {
        let last = runs.last().and_then(|run| run.values().next_back());
        last.into_iter().fold(self.exhausted(), |error, last| error.detail(format!("{LAST_ALLOCATED}{last}")))
    }

    /// Takes the last value that was used up out of such an error. Leaders before 0.2.2 do not tell it.
    pub fn take_last_allocated(error: &mut SqlError) -> Option<i64> {
        let is_exhaustion = error.state == SqlState::SEQUENCE_GENERATOR_LIMIT_EXCEEDED;
        error.0.detail.take_if(|_| is_exhaustion)?.strip_prefix(LAST_ALLOCATED)?.parse().ok()
    }

    pub fn draw_beside_setval() -> SqlError {
        SqlError::unsupported("nextval beside setval of the same sequence, for several rows,")
            .hint("Make the calls for one row at a time, as in a FOR loop.")
    }
}

impl Table {
    /// The sequence of an identity column, and how it is generated.
    pub fn identity(&self, column: ColumnNumber) -> Option<(ObjectId, Identity)> {
        let mut owned = self.sequences.iter().filter(|owned| owned.column == column);
        owned.find_map(|owned| Some((owned.sequence, owned.identity?)))
    }
}

impl Relation {
    pub fn as_sequence(&self) -> Option<&Arc<Sequence>> {
        if let Relation::Sequence(sequence) = self { Some(sequence) } else { None }
    }

    pub fn owned_sequences(&self) -> &[OwnedSequence] {
        self.as_table().map_or(&[], |table| &table.sequences)
    }
}

impl Catalog {
    pub fn sequence(&self, id: ObjectId) -> Option<&Arc<Sequence>> {
        self.get(id)?.as_sequence()
    }

    /// The table that owns a sequence.
    pub fn owner_of_sequence(&self, id: ObjectId) -> Option<(&Arc<Table>, OwnedSequence)> {
        self.tables().find_map(|table| Some((table, *table.sequences.iter().find(|owned| owned.sequence == id)?)))
    }

    /// Where a new leader would count on from.
    pub fn position(&self, sequence: &Sequence) -> Position {
        let unused = Position { last_value: sequence.first, is_called: false };
        self.counters.get(&sequence.counter()).copied().unwrap_or(unused)
    }

    /// These include the counters of sequences whose creation has not committed, and may never.
    pub fn counters(&self) -> impl Iterator<Item = Counter> {
        self.counters.keys().copied()
    }

    pub fn counters_of(&self, sequence: ObjectId) -> impl Iterator<Item = Counter> {
        let all = Counter { sequence, generation: 0 }..=Counter { sequence, generation: u64::MAX };
        self.counters.range(all).map(|(counter, _)| *counter)
    }

    pub(super) fn set_counter(&mut self, counter: Counter, position: Option<Position>) {
        match position {
            Some(position) => self.counters.insert(counter, position),
            None => self.counters.remove(&counter),
        };
    }

    /// Call when a relation has been dropped or replaced.
    pub(super) fn forget_unused_counters(&mut self, old: &Relation) {
        let Some(old) = old.as_sequence() else { return };
        let unused: Vec<_> = match self.sequence(old.id) {
            None => self.counters_of(old.id).collect(),
            Some(new) => Vec::from_iter((new.generation != old.generation).then(|| old.counter())),
        };
        unused.into_iter().for_each(|counter| self.set_counter(counter, None));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn values(increment: i64, (min, max): (i64, i64), cycles: bool, from: i64, count: u64) -> Vec<i64> {
        let options = SequenceOptions { ty: Type::Int8, start: from, increment, min, max, cache: 1, cycles };
        let runs = options.advance(&mut Position { last_value: from, is_called: false }, count);
        runs.into_iter().flat_map(Run::values).collect()
    }

    #[test]
    fn counting_stops_or_cycles_at_either_end() {
        assert_eq!(values(3, (1, 10), false, 2, 5), [2, 5, 8]);
        assert_eq!(values(3, (1, 10), true, 2, 5), [2, 5, 8, 1, 4]);
        assert_eq!(values(-4, (-5, 5), true, 0, 4), [0, -4, 5, 1]);
    }

    #[test]
    fn the_widest_range_does_not_overflow() {
        assert_eq!(values(i64::MAX, (i64::MIN, i64::MAX), false, i64::MIN, 9), [i64::MIN, -1, i64::MAX - 1]);
    }
}
