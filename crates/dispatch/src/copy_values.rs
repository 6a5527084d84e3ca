//! The values that one COPY has taken from its sequences, kept by the number of the call that each belongs to.
//!
//! Segments parse a stream's pieces in any order. Whichever first asks for the values of some lines has those of all
//! earlier lines taken too, and they wait here. So the values rise along the stream, and no segment waits for another.
//!
//! Invariant: a call's value never changes, so a round that is run again stores the same ones.

use std::collections::{HashMap, VecDeque};

use model::ObjectId;
use model::catalog::Run;
use parking_lot::Mutex;

/// Shared by all the rounds of a load.
#[derive(Default)]
pub struct CopyValues(Mutex<HashMap<ObjectId, Taken>>);

#[derive(Default)]
struct Taken {
    /// Each with the number of its first call. They leave no number out.
    runs: VecDeque<(u64, Run)>,
    /// For each round that is under way, by its query's number: a call that belongs to it.
    rounds: HashMap<u64, u64>,
}

impl Taken {
    fn count(&self) -> u64 {
        self.runs.back().map_or(0, |(start, run)| start + run.count)
    }
}

impl CopyValues {
    /// How many calls have their values.
    pub(crate) fn count(&self, sequence: ObjectId) -> u64 {
        self.0.lock().get(&sequence).map_or(0, Taken::count)
    }

    pub(crate) fn last(&self, sequence: ObjectId) -> Option<i64> {
        self.0.lock().get(&sequence)?.runs.back()?.1.values().next_back()
    }

    /// Gives these values to the next calls that have none.
    pub(crate) fn extend(&self, sequence: ObjectId, runs: &[Run]) {
        let mut sequences = self.0.lock();
        let taken = sequences.entry(sequence).or_default();
        for run in runs {
            let start = taken.count();
            match taken.runs.back_mut() {
                Some((_, last)) if last.following(run.count) == *run => last.count += run.count,
                _ => taken.runs.push_back((start, *run)),
            }
        }
    }

    /// The values of the calls from `first` up to `end`, for one round. Returns `None` if any is not kept.
    pub(crate) fn of_calls(&self, round: u64, sequence: ObjectId, first: u64, end: u64) -> Option<Vec<Run>> {
        let mut sequences = self.0.lock();
        let taken = sequences.get_mut(&sequence)?;
        taken.rounds.insert(round, first);
        let earlier = taken.runs.partition_point(|(start, run)| start + run.count <= first);
        let overlapping = taken.runs.range(earlier..).take_while(|(start, _)| *start < end);
        let wanted = |(start, run): &(u64, Run)| run.slice(first.saturating_sub(*start), run.count.min(end - start));
        let runs: Vec<_> = overlapping.map(wanted).collect();
        (runs.iter().map(|run| run.count).sum::<u64>() == end - first).then_some(runs)
    }

    /// Forgets values that no later round can need. Call when a round has ended, and so have all before it.
    pub fn end_round(&self, round: u64) {
        for taken in self.0.lock().values_mut() {
            let Some(call) = taken.rounds.remove(&round) else { continue };
            taken.runs.retain(|(start, run)| start + run.count > call);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEQUENCE: ObjectId = ObjectId(1);

    #[test]
    fn a_call_keeps_its_value_until_its_round_has_ended() {
        let kept = CopyValues::default();
        let values = |round, first, end| {
            Some(kept.of_calls(round, SEQUENCE, first, end)?.into_iter().flat_map(Run::values).collect::<Vec<_>>())
        };
        kept.extend(SEQUENCE, &[10, 16, 100].map(|first| Run { first, step: 2, count: 3 }));
        assert_eq!(values(2, 7, 9), Some(vec![102, 104]));
        assert_eq!(values(1, 4, 7), Some(vec![18, 20, 100]));
        assert_eq!(values(1, 6, 7), Some(vec![100]));
        kept.end_round(1);
        assert_eq!(values(1, 4, 7), None);
        assert_eq!(values(2, 7, 9), Some(vec![102, 104]));
        assert_eq!((kept.count(SEQUENCE), kept.last(SEQUENCE)), (9, Some(104)));
    }
}
