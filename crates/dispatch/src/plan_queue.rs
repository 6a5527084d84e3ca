//! Keeps long planning off the threads that serve sessions.
//!
//! The planner computes a statement's constants, and cannot pause. Each function may take a fraction of a second, so a
//! few statements with hundreds of them could hold all those threads, and nobody could log in, commit or cancel. Such
//! statements give their thread's other tasks away while they are planned. Ordinary ones never queue.
//!
//! Invariant: only a few such statements are planned at once, since each holds a thread, and a constant's memory for a moment.

use expr::Expr;
use plan::logical::Query;
use tokio::sync::Semaphore;

const MOST_CALLS_IN_PLACE: usize = 32;
const MOST_ASIDE: usize = 4;

pub(crate) struct PlanQueue(Semaphore);

impl PlanQueue {
    pub(crate) fn new() -> Self {
        Self(Semaphore::new(MOST_ASIDE))
    }

    pub(crate) async fn run<T>(&self, query: &Query, plan: impl FnOnce() -> T) -> T {
        if calls_in(query) <= MOST_CALLS_IN_PLACE {
            return plan();
        }
        let _turn = self.0.acquire().await;
        tokio::task::block_in_place(plan)
    }
}

/// Counts every function call, since any may become constant as the query is rewritten.
fn calls_in(query: &Query) -> usize {
    let mut calls = 0;
    let mut count =
        |part: &Expr| calls += usize::from(matches!(part, Expr::Call { .. } | Expr::SystemFunctionCall { .. }));
    query.root.visit(&mut |node| node.exprs().into_iter().for_each(|expr| expr.visit(&mut count)));
    calls
}
