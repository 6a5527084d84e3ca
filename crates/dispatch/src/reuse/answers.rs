//! Gives a query the whole answer of a twin: one that has ended, or one that is in *flight*.
//!
//! The first of some twins runs as any query does, and the others wait for it without a place in admission. If it is
//! cancelled, one of them takes over. If it fails, or its answer is too large to be held back from its client, each runs alone.
//!
//! Invariant: a query waits only for one that no client can hold up, and only if its session holds nothing that the other may need.

use std::collections::HashMap;
use std::sync::Arc;

use model::{Batch, CommitNumber, Result, RoleId};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::key::{Validity, Work, WorkKey};
use super::store::Store;
use super::{copy_to_keep, kept_bytes};
use crate::outlet::Outlet;
use crate::query::Dispatch;
use crate::rows::Delivery;

pub(super) const KEPT_ANSWER: &str = "a kept answer";
const SHARED_ANSWER: &str = "the answer of a running query";

pub(super) struct Answers(Mutex<State>);

struct State {
    kept: Store<WorkKey, Arc<Answer>>,
    flights: HashMap<FlightKey, watch::Receiver<Option<Arc<Answer>>>>,
}

/// The work, its tables' version, and the resource group. Nobody waits in the queue of another group.
type FlightKey = (WorkKey, CommitNumber, RoleId);

struct Answer {
    validity: Validity,
    /// `None` if there are too many, or the query failed.
    rows: Option<Vec<Batch>>,
}

enum Found<'a> {
    Kept(Arc<Answer>),
    InFlight(watch::Receiver<Option<Arc<Answer>>>),
    Nothing(Flight<'a>),
}

/// Dropping it without an answer has the waiters look again.
struct Flight<'a> {
    answers: &'a Answers,
    key: FlightKey,
    waiters: watch::Sender<Option<Arc<Answer>>>,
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

    fn kept(&self, work: Work) -> Option<Arc<Answer>> {
        self.0.lock().kept_for(work)
    }

    fn find(&self, work: Work, group: RoleId) -> Found<'_> {
        let state = &mut *self.0.lock();
        if let Some(answer) = state.kept_for(work) {
            return Found::Kept(answer);
        }
        let key = (work.key, work.validity.from, group);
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
    fn keep(&self, key: WorkKey, answer: &Arc<Answer>, cost: f64) {
        let kept = &mut self.0.lock().kept;
        if kept.peek(&key).is_none_or(|other| other.validity.through <= answer.validity.through) {
            kept.insert(key, answer.clone(), answer.rows.iter().flatten().map(kept_bytes).sum(), cost);
        }
    }
}

impl State {
    fn kept_for(&mut self, work: Work) -> Option<Arc<Answer>> {
        self.kept.get(&work.key).filter(|answer| answer.validity.overlaps(work.validity))
    }
}

impl Dispatch {
    /// Leaves the query's rows with an outlet, by running it or otherwise.
    pub(crate) async fn answer(&self, outlet: &Outlet) -> Result<()> {
        let delivery = Delivery::Stream(outlet);
        let Some(work) = self.work_of_answer() else { return self.run(&delivery, None).await.map(drop) };
        self.dispatcher.queries.open_during(&self.record, Box::pin(self.reuse_or_compute(work, outlet))).await
    }

    pub(super) fn has_kept_answer(&self) -> bool {
        let kept = self.work_of_answer().and_then(|work| self.dispatcher.kept.answers.kept(work));
        kept.is_some_and(|answer| answer.rows.is_some())
    }

    fn work_of_answer(&self) -> Option<Work> {
        if !self.reuse.answers || self.may_be_run_row_by_row() {
            return None;
        }
        let outputs: Vec<_> = self.query.outputs.iter().map(|(_, column)| *column).collect();
        self.work_of(&self.query.root, &outputs)
    }

    async fn reuse_or_compute(&self, work: Work, outlet: &Outlet) -> Result<()> {
        let answers = &self.dispatcher.kept.answers;
        if self.reuse.is_checked {
            let kept = answers.kept(work).filter(|_| self.query.root.is_repeatable());
            let computed = self.compute(work, outlet, None).await?;
            return match (kept.as_ref().and_then(|kept| kept.rows.as_ref()), &computed.rows) {
                (Some(kept), Some(computed)) => self.check_reused(KEPT_ANSWER, kept, computed),
                _ => Ok(()),
            };
        }
        let (answer, source) = loop {
            match answers.find(work, self.terms.tenant.group) {
                Found::Kept(answer) => break (Some(answer), KEPT_ANSWER),
                Found::Nothing(flight) => return self.compute(work, outlet, Some(flight)).await.map(drop),
                Found::InFlight(_) if !self.may_wait_for_twin() => break (None, SHARED_ANSWER),
                Found::InFlight(mut flight) => {
                    let landed = self.record.queued_during(flight.wait_for(Option::is_some)).await;
                    if let Ok(answer) = landed {
                        break (answer.clone(), SHARED_ANSWER);
                    }
                }
            }
        };
        match answer.as_ref().and_then(|answer| answer.rows.as_ref()) {
            Some(rows) => {
                self.record.note_reuse(source.to_owned());
                outlet.hold(rows).await
            }
            None => self.compute(work, outlet, None).await.map(drop),
        }
    }

    /// Admission lets a query pass for the sake of its session's locks and cursors, which the twin's session lacks.
    fn may_wait_for_twin(&self) -> bool {
        self.view.txn.is_none() && !self.is_read_on_demand && self.dispatcher.queries.is_alone_in_session(&self.record)
    }

    async fn compute(&self, work: Work, outlet: &Outlet, mut flight: Option<Flight<'_>>) -> Result<Arc<Answer>> {
        let answer = |rows| memory::charge_to_process(|| Arc::new(Answer { validity: work.validity, rows }));
        let mut land = |answer: &Arc<Answer>| flight.take().map(|it| it.waiters.send_replace(Some(answer.clone())));
        let delivery = Delivery::Stream(outlet);
        let mut run = Box::pin(self.run_with_kept_groups(&delivery));
        let outcome = tokio::select! {
            biased;
            outcome = &mut run => outcome,
            () = outlet.first_use() => {
                land(&answer(None));
                run.await
            }
        };
        let finished = outcome.inspect_err(|_| drop(land(&answer(None))))?;
        let rows = outlet.whole_result().await.and_then(|rows| rows.iter().map(|it| copy_to_keep(it).ok()).collect());
        let computed = answer(rows);
        self.dispatcher.kept.answers.keep(work.key, &computed, finished.planned.plan.cost + finished.cost_of_groups);
        land(&computed);
        Ok(computed)
    }
}
