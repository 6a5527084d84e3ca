//! The groups of aggregates, and what has been learned of the queries that have them.
//!
//! Aggregates that differ only in the *bounds* of their ranges are the *members* of one *family*.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use model::{Batch, ObjectId};
use parking_lot::Mutex;

use super::kept_bytes;
use super::store::Store;
use super::work::{Validity, Work, WorkKey};

const MAX_BACKOFF: u32 = 256;
/// The members of a family are searched one by one.
const MAX_MEMBERS: usize = 256;

pub(crate) struct KeptGroups {
    shapes: Mutex<Store<u64, Verdict>>,
    /// How long the latest query of each shape that was run whole took.
    whole_times: Mutex<Store<u64, Duration>>,
    /// By the shape, and what the update has to make up for.
    backoffs: Mutex<Store<u64, Backoff>>,
    /// By the family, and a hash of the bounds.
    members: Mutex<Store<(WorkKey, u64), Arc<Member>>>,
}

/// What is known of the queries of one shape. It affects only their speed.
#[derive(Clone, Copy)]
pub(crate) enum Verdict {
    /// One has been costly.
    Seen,
    SplitAt(usize),
    RunWhole,
}

/// How often updates or splits of one kind are passed over, after some that took more work than they saved.
#[derive(Clone, Copy, Default)]
struct Backoff {
    length: u32,
    left: u32,
}

pub(crate) struct Member {
    pub bounds: Vec<i128>,
    pub validity: Validity,
    pub groups: Batch,
    /// What it takes to compute them whole.
    pub effort: Effort,
    /// Each table's count of changed rows at the time, which steers the plans of the terms.
    pub changed_rows: HashMap<ObjectId, u64>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Effort {
    /// The planner's estimate.
    pub cost: f64,
    /// The time that all sites spent.
    pub work: Duration,
}

impl KeptGroups {
    pub fn new(capacity: usize) -> Self {
        KeptGroups {
            shapes: Mutex::new(Store::new(capacity / 16)),
            whole_times: Mutex::new(Store::new(capacity / 16)),
            backoffs: Mutex::new(Store::new(capacity / 8)),
            members: Mutex::new(Store::new(capacity / 4 * 3)),
        }
    }

    pub fn clear(&self) {
        self.members.lock().clear();
    }

    pub fn may_try(&self, kind: u64) -> bool {
        let backoffs = &mut *self.backoffs.lock();
        let Some(backoff) = backoffs.get(&kind).filter(|backoff| backoff.left > 0) else { return true };
        backoffs.insert(kind, Backoff { left: backoff.left - 1, ..backoff }, 0, 1.0);
        false
    }

    pub fn note_try(&self, kind: u64, has_paid: bool) {
        let backoffs = &mut *self.backoffs.lock();
        let before = backoffs.peek(&kind).map_or(0, |backoff| backoff.length);
        let length = if has_paid { before / 4 } else { (2 * before + 1).min(MAX_BACKOFF) };
        backoffs.insert(kind, Backoff { length, left: if has_paid { 0 } else { length / 2 } }, 0, 1.0);
    }

    pub fn whole_time(&self, shape: u64) -> Option<Duration> {
        self.whole_times.lock().get(&shape)
    }

    pub fn note_whole_time(&self, shape: u64, time: Duration) {
        self.whole_times.lock().insert(shape, time, 0, 1.0);
    }

    pub fn verdict(&self, shape: u64) -> Option<Verdict> {
        self.shapes.lock().get(&shape)
    }

    pub fn judge(&self, shape: u64, verdict: Option<Verdict>) {
        match verdict {
            Some(verdict) => self.shapes.lock().insert(shape, verdict, 0, 1.0),
            None => self.shapes.lock().remove(&shape),
        }
    }

    /// The member whose bounds are nearest to these, among those that are not from after the reader's snapshot.
    pub fn nearest(&self, family: Work, bounds: &[i128]) -> Option<Arc<Member>> {
        let members = &mut *self.members.lock();
        let mut usable: Vec<_> = members.range((family.key, 0)..=(family.key, u64::MAX)).collect();
        usable.retain(|(_, member)| member.validity.from <= family.validity.through);
        let gap = |member: &Member, position: usize| member.bounds[position].abs_diff(bounds[position]) as f64;
        // Bounds have units of their own.
        let widest = |position| usable.iter().map(|(_, member)| gap(member, position)).fold(1.0, f64::max);
        let scales: Vec<_> = (0..bounds.len()).map(widest).collect();
        let distance = |member: &Member| (0..bounds.len()).map(|it| gap(member, it) / scales[it]).sum::<f64>();
        let key = *usable.iter().min_by(|a, b| distance(a.1).total_cmp(&distance(b.1)))?.0;
        members.get(&key)
    }

    pub fn keep(&self, family: WorkKey, member: Arc<Member>) {
        let key = (family, hash_of(&member.bounds));
        let members = &mut *self.members.lock();
        if members.peek(&key).is_some_and(|other| other.validity.through > member.validity.through) {
            return;
        }
        let bytes = kept_bytes(&member.groups) + 64 * (member.bounds.len() + member.changed_rows.len());
        members.insert(key, member.clone(), bytes, member.effort.cost);
        let all = || members.range((family, 0)..=(family, u64::MAX));
        if all().count() > MAX_MEMBERS
            && let Some((&oldest, _)) = all().min_by_key(|(_, member)| member.validity.through)
        {
            members.remove(&oldest);
        }
    }
}

pub(crate) fn hash_of(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
