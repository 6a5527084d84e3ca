//! A set of the values of one column, as sorted intervals.

use std::cmp::Ordering;

use model::Value;

/// A place between two values. An interval runs from one cut to another, so no end is ever open or closed.
#[derive(Clone, Debug)]
pub(super) enum Cut {
    First,
    Before(Value),
    After(Value),
    Last,
}

impl Cut {
    /// Nothing lies between two consecutive integers, dates or times, so they share a cut.
    pub fn after(value: &Value) -> Cut {
        match value.as_int().and_then(|number| number.checked_add(1)) {
            Some(next) => Cut::Before(Value::Int(next)),
            None => Cut::After(value.clone()),
        }
    }

    fn compare(&self, other: &Cut) -> Ordering {
        let rank = |cut: &Cut| match cut {
            Cut::First => 0,
            Cut::Before(_) => 1,
            Cut::After(_) => 2,
            Cut::Last => 3,
        };
        let by_value = match (self, other) {
            (Cut::Before(a) | Cut::After(a), Cut::Before(b) | Cut::After(b)) => a.compare(b),
            _ => None,
        };
        by_value.unwrap_or(Ordering::Equal).then(rank(self).cmp(&rank(other)))
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct KeySet {
    /// Ascending and not empty, with gaps between them.
    intervals: Vec<(Cut, Cut)>,
    has_null: bool,
}

impl KeySet {
    pub const NULL: KeySet = KeySet { intervals: Vec::new(), has_null: true };

    pub fn all() -> KeySet {
        KeySet::default().complement()
    }

    pub fn between(from: Cut, to: Cut) -> KeySet {
        KeySet { intervals: Vec::from_iter(from.compare(&to).is_lt().then_some((from, to))), has_null: false }
    }

    pub fn of(value: &Value) -> KeySet {
        if value.is_null() { KeySet::NULL } else { KeySet::between(Cut::Before(value.clone()), Cut::after(value)) }
    }

    pub fn union(sets: impl IntoIterator<Item = KeySet>) -> KeySet {
        let mut united = KeySet::default();
        let mut intervals = Vec::new();
        for set in sets {
            united.has_null |= set.has_null;
            intervals.extend(set.intervals);
        }
        intervals.sort_by(|a, b| a.0.compare(&b.0));
        for (from, to) in intervals {
            match united.intervals.last_mut().filter(|(_, end)| from.compare(end).is_le()) {
                Some((_, end)) if end.compare(&to).is_lt() => *end = to,
                Some(_) => {}
                None => united.intervals.push((from, to)),
            }
        }
        united
    }

    pub fn intersection(sets: impl IntoIterator<Item = KeySet>) -> KeySet {
        KeySet::union(sets.into_iter().map(KeySet::complement)).complement()
    }

    pub fn complement(self) -> KeySet {
        let mut intervals = Vec::new();
        let mut start = Cut::First;
        for (from, to) in self.intervals.into_iter().chain([(Cut::Last, Cut::Last)]) {
            intervals.extend(KeySet::between(std::mem::replace(&mut start, to), from).intervals);
        }
        KeySet { intervals, has_null: !self.has_null }
    }

    pub fn intersects(&self, other: &KeySet) -> bool {
        let meets = |(from, to): &(Cut, Cut)| {
            let first_to_end_later = self.intervals.partition_point(|(_, end)| end.compare(from).is_le());
            self.intervals.get(first_to_end_later).is_some_and(|(start, _)| start.compare(to).is_lt())
        };
        self.has_null && other.has_null || other.intervals.iter().any(meets)
    }
}
