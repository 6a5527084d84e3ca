//! Accounts for the bad rows that a load, or a read of an external table, leaves out.
//!
//! Invariant: running a query tells its session nothing. A log's rows share their statement number with all else that the
//! query wrote, so to record them is to make the whole [attempt](super::attempts) part of the transaction.

use dispatch::{Delivery, Dispatch, Finished};
use model::{Result, SqlError, SqlState};
use plan::RejectPolicy;
use plan::physical::Operator;

use super::Session;
use crate::written::Written;

/// Runs a query to its end, and holds the rows that it left out of each external table against that table's limit.
pub(super) async fn run_within_limits(dispatch: &Dispatch, delivery: &Delivery<'_>) -> Result<Finished> {
    let finished = dispatch.run(delivery, None).await?;
    limited_reads(&finished).iter().try_for_each(|(policy, read)| check_limit(policy, read))?;
    Ok(finished)
}

/// Only the session knows how many rows all the segments together left out.
pub(super) fn check_limit(policy: &RejectPolicy, load: &Written) -> Result<()> {
    policy.limit.check(load.rejected, Some(load.good_rows())).map_err(|reached| reached.detail(load.reject_summary()))
}

/// What a query took from each external table that has a reject limit.
fn limited_reads(finished: &Finished) -> Vec<(RejectPolicy, Written)> {
    let mut reads = Vec::new();
    finished.planned.plan.root.visit(&mut |node| {
        if let Operator::ParseCopy(copy) | Operator::ReadParquet { copy, .. } = &node.operator
            && let Some(policy) = &copy.rejects
        {
            let mut read = Written::default();
            read.add(finished, 0);
            let reported = finished.reports.iter().flat_map(|(_, report)| &report.metrics);
            let metrics = reported.filter(|metrics| metrics.node == node.id);
            read.rows = metrics.clone().map(|metrics| metrics.rows).sum();
            read.rejected = metrics.map(|metrics| metrics.rejected).sum();
            reads.push((policy.clone(), read));
        }
    });
    reads
}

impl Session {
    /// Call only once it is certain that the attempt counts.
    pub(super) fn record_external_rejects(&mut self, finished: &Finished) {
        for (policy, read) in limited_reads(finished) {
            self.record_rejects(&policy, &read);
        }
    }

    pub(super) fn record_rejects(&mut self, policy: &RejectPolicy, load: &Written) {
        let rejected = load.rejected;
        if rejected > 0 {
            let message = format!("found {rejected} data formatting errors, rejected related input data");
            self.notices.push(SqlError::new(SqlState::SUCCESSFUL_COMPLETION, message));
            if let Some(log) = &policy.log {
                self.open_transaction().record_write(load, vec![log.storage], rejected);
            }
        }
    }
}
