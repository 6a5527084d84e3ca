//! What the log remembers of the marks under which transactions have committed, so that a new leader knows them too.
//!
//! A *mark* stands for something that a transaction did, such as removing a referenced key. Marks are filed under an
//! object, and named by a hash. A leader that did not know them would have to say that every key was removed at its election.
//!
//! Invariant: no answer is earlier than the last commit under that mark. It is later only if very many marks of the same
//! object, or the marks of very many objects, have been committed since.

use std::collections::BTreeMap;

use imbl::OrdMap;
use model::{CommitNumber, ObjectId};

/// For each object, in a commit's record. The state keeps up to twice as many.
const MAX_NAMED: usize = 1000;
const MAX_OBJECTS: usize = 128;

/// The marks of one commit. `None` stands for all of an object's.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Marks(pub(crate) BTreeMap<ObjectId, Option<Vec<u64>>>);

impl Marks {
    /// `None` adds all of the object's marks. So do too many names.
    pub fn add(&mut self, object: ObjectId, name: Option<u64>) {
        let names = self.0.entry(object).or_insert(Some(Vec::new()));
        match (names.as_mut(), name) {
            (Some(names), Some(name)) if names.len() < MAX_NAMED => names.push(name),
            _ => *names = None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct CommittedMarks {
    /// No object that is missing from the map has had a mark since.
    pub(crate) forgotten_through: CommitNumber,
    pub(crate) objects: OrdMap<ObjectId, ObjectMarks>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct ObjectMarks {
    /// The last commit whose marks are not known by name.
    pub(crate) unnamed_through: CommitNumber,
    pub(crate) named: OrdMap<u64, CommitNumber>,
}

impl ObjectMarks {
    fn last_commit(&self) -> CommitNumber {
        self.named.values().copied().fold(self.unnamed_through, Ord::max)
    }

    /// Keeps at most half of the names, so that this is seldom needed.
    fn forget_older_names(&mut self) {
        let mut commits: Vec<_> = self.named.values().copied().collect();
        let middle = commits.len() / 2;
        self.unnamed_through = self.unnamed_through.max(*commits.select_nth_unstable(middle).1);
        let later = self.named.iter().filter(|(_, commit)| **commit > self.unnamed_through);
        self.named = later.map(|(name, commit)| (*name, *commit)).collect();
    }
}

impl CommittedMarks {
    /// Knows nothing of the commits up to this one.
    pub fn after(commit: CommitNumber) -> CommittedMarks {
        CommittedMarks { forgotten_through: commit, objects: OrdMap::new() }
    }

    /// Commits may be noted out of order.
    pub fn note(&mut self, commit: CommitNumber, marks: &Marks) {
        for (object, names) in &marks.0 {
            let unknown = ObjectMarks { unnamed_through: self.forgotten_through, named: OrdMap::new() };
            let known = self.objects.entry(*object).or_insert(unknown);
            if names.is_none() {
                known.unnamed_through = known.unnamed_through.max(commit);
            }
            for name in names.iter().flatten() {
                let last = known.named.entry(*name).or_insert(commit);
                *last = commit.max(*last);
            }
            if known.named.len() > 2 * MAX_NAMED {
                known.forget_older_names();
            }
        }
        while self.objects.len() > MAX_OBJECTS
            && let Some((last, stalest)) = self.objects.iter().map(|(id, its)| (its.last_commit(), *id)).min()
        {
            self.objects.remove(&stalest);
            self.forgotten_through = self.forgotten_through.max(last);
        }
    }

    /// The last commit that may have had all of an object's marks.
    pub fn last_of_all(&self, object: ObjectId) -> CommitNumber {
        self.objects.get(&object).map_or(self.forgotten_through, |known| known.unnamed_through)
    }

    /// The last commit that may have had this mark.
    pub fn last_of(&self, object: ObjectId, name: u64) -> CommitNumber {
        let named = self.objects.get(&object).and_then(|known| known.named.get(&name));
        named.copied().unwrap_or_default().max(self.last_of_all(object))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn note(known: &mut CommittedMarks, commit: u64, object: u32, names: impl IntoIterator<Item = u64>) {
        let mut marks = Marks::default();
        names.into_iter().for_each(|name| marks.add(ObjectId(object), Some(name)));
        known.note(CommitNumber(commit), &marks);
    }

    #[test]
    fn a_mark_changes_no_answer_about_other_names_or_objects() {
        let mut known = CommittedMarks::after(CommitNumber(3));
        note(&mut known, 7, 1, [10]);
        note(&mut known, 8, 2, 0..=MAX_NAMED as u64);
        let last = |(object, name)| known.last_of(ObjectId(object), name).0;
        assert_eq!([(1, 10), (1, 11), (2, 99_999), (3, 10)].map(last), [7, 3, 8, 3]);
    }

    #[test]
    fn a_mark_that_is_forgotten_seems_no_earlier_than_it_was() {
        let mut known = CommittedMarks::default();
        let object_of = |commit: u64| if commit.is_multiple_of(20) { commit as u32 } else { 1 };
        let commits = 1..=3 * MAX_NAMED as u64;
        commits.clone().for_each(|commit| note(&mut known, commit, object_of(commit), [commit]));
        assert!(known.objects.len() == MAX_OBJECTS && known.objects[&ObjectId(1)].named.len() <= 2 * MAX_NAMED);
        assert!(commits.into_iter().all(|commit| known.last_of(ObjectId(object_of(commit)), commit).0 >= commit));
    }
}
