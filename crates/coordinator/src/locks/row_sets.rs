//! Grants a statement all of its rows together, so that later writers cannot starve it.
//!
//! A *row set* joins the queues of all its rows at once, and holds none of them until it is first in every one. It is
//! awake in one queue at a time, and only that wait is in the waits-for graph. Its other places just keep later requests
//! behind it. A transaction for which it waits may need one of those rows, and then *passes* the queue.
//!
//! Invariant: only a transaction that would otherwise be in a deadlock passes. That removes waits and adds none, so it
//! closes no other cycle.

use model::{LockMode, Lockable, Result, TxnId};
use tokio::sync::oneshot;

use super::{LockManager, LockTable, QueuePlace, Ticket, Waiter, is_row, withdrawn};

type Rows = [(Lockable, LockMode)];

impl LockManager {
    /// Dropping the future leaves the queues.
    pub(super) async fn acquire_row_set(&self, txn: TxnId, rows: &Rows) -> Result<()> {
        let ticket = self.table.lock().enqueue_row_set(txn, rows)?;
        let _places: Vec<_> =
            rows.iter().map(|&(object, _)| QueuePlace { manager: self, txn, ticket, object }).collect();
        loop {
            let Some(turn) = self.table.lock().grant_or_wait(txn, ticket, rows)? else { return Ok(()) };
            turn.await.unwrap_or_else(|_| Err(withdrawn()))?;
        }
    }
}

impl LockTable {
    fn enqueue_row_set(&mut self, txn: TxnId, rows: &Rows) -> Result<Ticket> {
        // A batch that was cancelled may go on for a moment after its rows have been released.
        if !rows.iter().all(|(row, _)| self.rows.has(txn, *row)) {
            return Err(withdrawn());
        }
        let ticket = self.next_ticket();
        for &(row, mode) in rows {
            self.join_queue(
                row,
                Waiter { txn, mode, ticket, wake: None, is_of_set: true, passes: false, excused: Vec::new() },
            );
        }
        Ok(ticket)
    }

    /// Grants all the rows, or else begins a wait for its turn at one of them.
    fn grant_or_wait(
        &mut self,
        txn: TxnId,
        ticket: Ticket,
        rows: &Rows,
    ) -> Result<Option<oneshot::Receiver<Result<()>>>> {
        if self.is_sealed {
            return Err(withdrawn());
        }
        for &(row, _) in rows {
            let position = self.locks.get(&row).and_then(|lock| lock.position_of(ticket)).ok_or_else(withdrawn)?;
            self.recheck_excused(row, position);
            let lock = self.locks.get_mut(&row).ok_or_else(withdrawn)?;
            if lock.blockers(position).next().is_some() {
                let (wake, turn) = oneshot::channel();
                lock.queue[position].wake = Some(wake);
                self.break_cycles(txn, ticket, row)?;
                return Ok(Some(turn));
            }
        }
        for &(row, _) in rows {
            self.update(row, |lock| lock.position_of(ticket).into_iter().for_each(|position| lock.grant(position)));
        }
        Ok(None)
    }

    /// Returns whether some member of the cycle waited for the next only because of its place in a row's queue.
    pub(super) fn let_one_pass(&mut self, cycle: &[TxnId]) -> bool {
        let is_only_behind = |(txn, next): (&TxnId, &TxnId)| {
            self.wait_of(*txn).is_some_and(|(object, position)| {
                let is_next = |holder| holder == *next || self.partners.get(&holder) == Some(next);
                is_row(&object) && !self.locks[&object].conflicting_holders(position).any(is_next)
            })
        };
        let are_behind: Vec<_> = cycle.iter().zip(cycle.iter().cycle().skip(1)).map(is_only_behind).collect();
        // One whose lock is awaited passes, rather than a newcomer that only stands in a queue.
        let is_newcomer = |member: &usize| are_behind[(member + cycle.len() - 1) % cycle.len()];
        let passer = (0..cycle.len()).filter(|member| are_behind[*member]).min_by_key(is_newcomer);
        let Some((row, position)) = passer.and_then(|member| self.wait_of(cycle[member])) else { return false };
        let Waiter { txn, ticket, .. } = self.locks[&row].queue[position];
        let rows: Vec<_> = self.objects_of[&txn].iter().copied().filter(is_row).collect();
        for row in rows {
            self.update(row, |lock| lock.queue.iter_mut().for_each(|waiter| waiter.passes |= waiter.ticket == ticket));
        }
        true
    }
}
