//! Runs the rounds of a [`Collective`] operator, at the end of the phase that fills it.

use std::sync::Arc;

use futures::TryStreamExt;
use memory::Reservation;
use model::Result;
use parking_lot::Mutex;
use plan::physical::Node;

use crate::operator::{Breaker, Collective, Reader, Writer};
use crate::operators::motion::all_gather;
use crate::rowset::block::no_rows;
use crate::runtime::run::Run;
use crate::stream;

/// An operator that has been through its rounds, and the memory of what it learned in them.
struct PreparedCollective {
    operator: Arc<dyn Collective>,
    _outcomes: Vec<Reservation>,
}

impl Run {
    /// Returns the operator, ready to be read.
    pub async fn run_rounds(
        &self,
        node: &Node,
        operator: Arc<dyn Collective>,
        workers: usize,
    ) -> Result<Arc<dyn Breaker>> {
        let meter = self.local.meter(node);
        let mut outcomes = Vec::new();
        for round in operator.rounds() {
            let report = Arc::new(Mutex::new(Vec::new()));
            let worker = |_| {
                let mut reader = operator.clone().report(round);
                let report = report.clone();
                // The rows are set aside here, so that the meter does not count them as the node's output.
                let steps = stream::pull(move || {
                    let Some(rows) = reader.next()? else { return Ok(None) };
                    report.lock().extend((rows.rows() > 0).then_some(rows));
                    Ok(Some(no_rows()))
                });
                meter.watch(steps).try_collect::<Vec<_>>()
            };
            self.run_workers((0..workers).map(worker).collect()).await?;
            let report = std::mem::take(&mut *report.lock());
            let mut held = meter.memory.reservation();
            let combine = |reports, is_whole| meter.time(|| operator.combine(round, reports, is_whole));
            let outcome = all_gather(&self.local, round, report, &mut held, combine).await?;
            meter.time(|| operator.learn(round, outcome))?;
            outcomes.push(held);
        }
        Ok(Arc::new(PreparedCollective { operator, _outcomes: outcomes }))
    }
}

impl Breaker for PreparedCollective {
    fn writer(self: Arc<Self>) -> Result<Box<dyn Writer>> {
        unreachable!("the writers finished before the rounds began")
    }

    fn reader(self: Arc<Self>) -> Result<Box<dyn Reader>> {
        let mut reader = self.operator.clone().reader()?;
        Ok(Box::new(move || {
            let _outcomes_are_held = &self;
            reader.next()
        }))
    }
}
