//! The answers of queries that have ended, and the *flights* of those that are running.

use std::collections::HashMap;
use std::sync::Arc;

use model::catalog::Tenant;
use model::{Batch, CommitNumber, RoleId};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::kept_bytes;
use super::store::Store;
use super::work::{Validity, Work, WorkKey};

pub(crate) struct Answers(Mutex<State>);

struct State {
    kept: Store<WorkKey, Arc<Answer>>,
    flights: HashMap<FlightKey, watch::Receiver<Option<Arc<Answer>>>>,
}

/// The work, its tables' version, the resource group and the role. Each role has its own turn in a group's queue, and
/// its own share of the workers, so nobody waits for another role's query.
type FlightKey = (WorkKey, CommitNumber, RoleId, RoleId);

pub(crate) struct Answer {
    pub validity: Validity,
    /// `None` if there are too many, or the query failed.
    pub rows: Option<Vec<Batch>>,
}

pub(crate) enum Found<'a> {
    Kept(Arc<Answer>),
    InFlight(watch::Receiver<Option<Arc<Answer>>>),
    Nothing(Flight<'a>),
}

/// Dropping it without an answer has the waiters look again.
pub(crate) struct Flight<'a> {
    answers: &'a Answers,
    key: FlightKey,
    waiters: watch::Sender<Option<Arc<Answer>>>,
}

impl Flight<'_> {
    pub fn land(self, answer: Arc<Answer>) {
        self.waiters.send_replace(Some(answer));
    }
}

impl Drop for Flight<'_> {
    fn drop(&mut self) {
        self.answers.0.lock().flights.remove(&self.key);
    }
}

impl Answers {
    pub fn new(capacity: usize) -> Answers {
        Answers(Mutex::new(State { kept: Store::new(capacity), flights: HashMap::new() }))
    }

    pub fn clear(&self) {
        self.0.lock().kept.clear();
    }

    pub fn kept(&self, work: Work) -> Option<Arc<Answer>> {
        self.0.lock().kept_for(work)
    }

    pub fn find(&self, work: Work, tenant: Tenant) -> Found<'_> {
        let state = &mut *self.0.lock();
        if let Some(answer) = state.kept_for(work) {
            return Found::Kept(answer);
        }
        let key = (work.key, work.validity.from, tenant.group, tenant.role);
        if let Some(flight) = state.flights.get(&key) {
            return Found::InFlight(flight.clone());
        }
        memory::charge_to_process(|| {
            let (waiters, flight) = watch::channel(None);
            state.flights.insert(key, flight);
            Found::Nothing(Flight { answers: self, key, waiters })
        })
    }

    /// An answer from an old snapshot does not displace a later one.
    pub fn keep(&self, key: WorkKey, answer: &Arc<Answer>, cost: f64) {
        let kept = &mut self.0.lock().kept;
        if kept.peek(&key).is_none_or(|other| other.validity.through <= answer.validity.through) {
            kept.insert(key, answer.clone(), answer.rows.iter().flatten().map(kept_bytes).sum(), cost);
        }
    }
}

impl State {
    /// An answer that had too many rows is likely to have again, so no twin should wait for the next.
    fn kept_for(&mut self, work: Work) -> Option<Arc<Answer>> {
        self.kept.get(&work.key).filter(|answer| answer.rows.is_none() || answer.validity.overlaps(work.validity))
    }
}
