//! Gives a query the whole answer of a twin: one that has ended, or one that is in *flight*.
//!
//! The first of some twins runs as any query does, and the others wait for it without a place in admission. If it is
//! cancelled, one of them takes over. If it fails, or its answer is too large to be held back from its client, each runs alone.
//!
//! Invariant: a query waits only for one of its own tenant that no client can hold up, and only if its session holds nothing
//! that the other may need.

use std::sync::Arc;

use model::Result;

use crate::kept::{Answer, Flight, Found, Reuse, Work, copy_to_keep};
use crate::outlet::Outlet;
use crate::query::Dispatch;
use crate::rows::Delivery;

pub(super) const KEPT_ANSWER: &str = "a kept answer";
const SHARED_ANSWER: &str = "the answer of a running query";

impl Dispatch {
    /// Leaves the query's rows with an outlet, by running it or otherwise.
    pub(crate) async fn answer(&self, outlet: &Outlet) -> Result<()> {
        let delivery = Delivery::Stream(outlet);
        let Some(work) = self.work_of_answer() else { return self.run(&delivery, None).await.map(drop) };
        self.as_open_query(Box::pin(self.reuse_or_compute(work, outlet))).await
    }

    pub(super) fn has_kept_answer(&self) -> bool {
        let kept = self.work_of_answer().and_then(|work| self.dispatcher.kept.answers.kept(work));
        kept.is_some_and(|answer| answer.rows.is_some())
    }

    fn work_of_answer(&self) -> Option<Work> {
        if self.reuse == Reuse::Off || self.may_be_run_row_by_row() {
            return None;
        }
        let outputs: Vec<_> = self.query.outputs.iter().map(|(_, column)| *column).collect();
        // Its constants are computed, and may be long. A query that has no room for that does without reuse.
        self.run_planner(|| Ok(self.work_of(&self.query.root, &outputs))).ok()?.0
    }

    async fn reuse_or_compute(&self, work: Work, outlet: &Outlet) -> Result<()> {
        let answers = &self.dispatcher.kept.answers;
        if self.reuse == Reuse::Check {
            let kept = answers.kept(work).filter(|_| self.query.root.is_repeatable());
            let computed = self.compute(work, outlet, None).await?;
            return match (kept.as_ref().and_then(|kept| kept.rows.as_ref()), &computed.rows) {
                (Some(kept), Some(computed)) => self.check_reused(KEPT_ANSWER, kept, computed),
                _ => Ok(()),
            };
        }
        let (answer, source) = loop {
            match answers.find(work, self.terms.tenant) {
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
        let mut land = |answer: &Arc<Answer>| flight.take().map(|it| it.land(answer.clone()));
        let delivery = Delivery::Stream(outlet);
        let mut run = Box::pin(self.run_as_written(&delivery, None));
        let outcome = tokio::select! {
            biased;
            outcome = &mut run => outcome,
            () = outlet.first_use() => {
                land(&answer(None));
                run.await
            }
        };
        let finished = outcome.inspect_err(|_| _ = land(&answer(None)))?;
        let rows = outlet.whole_result().await.and_then(|rows| rows.iter().map(|it| copy_to_keep(it).ok()).collect());
        let computed = answer(rows);
        self.dispatcher.kept.answers.keep(work.key, &computed, finished.planned.plan.cost);
        land(&computed);
        Ok(computed)
    }
}
