//! Computes a LIMIT or OFFSET that a subquery gives before its statement is planned, if the rows beneath it make calls.
//!
//! Invariant: such a query reads the statement's own snapshot, and has no effect. If it fails by its own fault, the
//! statement is left as it was, and raises that error if it comes to need the count.

use model::{Result, SqlState};
use planner::ComputedLimit;

use crate::query::{Dispatch, is_of_cluster};
use crate::rows::{Delivery, Fields};
use crate::status::QueryRecord;

impl Dispatch {
    /// The same statement with those counts in their places, or `None` if it has none.
    pub(crate) async fn with_known_limits(&self) -> Result<Option<(Dispatch, memory::Reservation)>> {
        let (limits, _memory) = self.run_planner(|| Ok(ComputedLimit::within(&self.query)))?;
        if limits.is_empty() {
            return Ok(None);
        }
        let (mut statement, memory) = self.run_planner(|| Ok(self.clone()))?;
        for limit in limits {
            let record = QueryRecord::new(self.view.leader.next_query_id(), self.record.status().origin);
            let (counts, _memory) =
                self.run_planner(|| Ok(Dispatch { query: limit.query.clone(), record, ..self.clone() }))?;
            match counts.run_as_written(&Delivery::Keep, None).await {
                Ok(mut finished) => {
                    let batch = finished.take_rows(Fields::new()).next(1).await?.expect("the counts are one row");
                    limit.settle(&mut statement.query, &batch.row(0));
                }
                Err(error) if is_of_cluster(&error) && error.state != SqlState::OUT_OF_MEMORY => return Err(error),
                Err(_) => {}
            }
        }
        Ok(Some((statement, memory)))
    }
}
