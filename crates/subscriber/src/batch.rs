//! Decides when the source's transactions so far are committed, and finds the one that cannot be applied.
//!
//! Invariant: a batch ends only between two transactions, and never before the snapshot of a copy that it holds.

use std::time::{Duration, Instant};

use model::catalog::Lsn;
use replication::Moment;

/// A commit costs about the same for one row as for thousands, so transactions are gathered for this long.
const GATHER_FOR: Duration = Duration::from_millis(500);
/// An idle subscription commits its position this often, since the source may drop only what is behind that.
const IDLE_COMMIT_INTERVAL: Duration = Duration::from_secs(5);
/// So long before that, the source is asked for its time, which gives the stream a moment to get there.
const PROBE_LEAD: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct Batch {
    /// Every transaction that finished before this is committed or in the batch.
    pub reached: Lsn,
    /// The source's time at `reached`, if the batch has learned it.
    pub source_time: Option<i64>,
    /// A moment that `reached` has yet to pass. A keepalive's own time would not do, since it may be sent amid a backlog.
    awaited: Option<Moment>,
    has_probed: bool,
    /// Where the transaction finishes that is being received.
    pub open: Option<Lsn>,
    /// The snapshot of the tables that were copied in this batch.
    pub copied_at: Option<Lsn>,
    /// Where its first transaction finishes.
    first: Option<Lsn>,
    transactions: u64,
    due: Instant,
}

impl Batch {
    pub fn new(position: Lsn, now: Instant) -> Batch {
        Batch {
            reached: position,
            source_time: None,
            awaited: None,
            has_probed: false,
            open: None,
            copied_at: None,
            first: None,
            transactions: 0,
            due: now + IDLE_COMMIT_INTERVAL,
        }
    }

    /// The one that follows it, once it is committed.
    pub fn next(&self, now: Instant) -> Batch {
        Batch { awaited: self.awaited, ..Batch::new(self.reached, now) }
    }

    pub fn begin(&mut self, finish: Lsn, now: Instant) {
        self.open = Some(finish);
        self.transactions += 1;
        if self.first.is_none() {
            self.first = Some(finish);
            self.due = now + GATHER_FOR;
        }
    }

    pub fn commit(&mut self, end: Lsn, time: i64) {
        self.open = None;
        self.source_time = self.source_time.max(Some(time));
        self.reach(end);
    }

    /// A source that has just been connected to reads its log again from before the position.
    pub fn reach(&mut self, lsn: Lsn) {
        if self.open.is_none() {
            self.reached = self.reached.max(lsn);
            let passed = self.awaited.take_if(|moment| moment.lsn <= self.reached);
            self.source_time = self.source_time.max(passed.map(|moment| moment.time));
        }
    }

    /// Whether the source is to be asked for its time, since no transaction tells it.
    pub fn needs_probe(&self, now: Instant) -> bool {
        self.is_empty() && !self.has_probed && self.awaited.is_none() && now + PROBE_LEAD >= self.due
    }

    pub fn probed(&mut self, moment: Option<Moment>) {
        self.has_probed = true;
        self.awaited = moment;
        self.reach(self.reached);
    }

    pub fn is_empty(&self) -> bool {
        self.transactions == 0
    }

    pub fn has_several(&self) -> bool {
        self.transactions > 1
    }

    /// Has it end as soon as it may.
    pub fn hurry(&mut self, now: Instant) {
        self.due = now;
    }

    pub fn is_due(&self, search: &Search, now: Instant) -> bool {
        match self.copied_at {
            _ if self.open.is_some() => false,
            Some(snapshot) => self.reached >= snapshot,
            None => now >= self.due || search.suspects > 0 && self.transactions >= (search.suspects / 2).max(1),
        }
    }
}

/// Halves a batch that has failed, until all before the transaction at fault are committed.
#[derive(Debug, Default)]
pub(crate) struct Search {
    /// The fault is among the next so many transactions. Zero if there is none.
    suspects: u64,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Verdict {
    TryFewer,
    /// The error is this transaction's, or none's.
    Blame(Option<Lsn>),
}

impl Search {
    pub fn is_under_way(&self) -> bool {
        self.suspects > 0
    }

    pub fn committed(&mut self, batch: &Batch) {
        self.suspects = self.suspects.saturating_sub(batch.transactions);
    }

    /// A transaction is blamed only when it fails a second time, since a table may just have been altered.
    pub fn failed(&mut self, batch: &Batch) -> Verdict {
        // The next try commits the transactions that followed the copy before it makes another.
        if batch.is_empty() || batch.copied_at.is_some() {
            return Verdict::Blame(None);
        }
        let suspects = std::mem::replace(&mut self.suspects, batch.transactions);
        if suspects == 1 { Verdict::Blame(batch.first) } else { Verdict::TryFewer }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_ends_neither_within_a_transaction_nor_before_its_copy() {
        let (start, search) = (Instant::now(), Search::default());
        let late = start + 10 * IDLE_COMMIT_INTERVAL;
        let mut batch = Batch { copied_at: Some(Lsn(50)), ..Batch::new(Lsn(10), start) };
        batch.reach(Lsn(5));
        assert_eq!((batch.reached, batch.source_time), (Lsn(10), None));
        batch.reach(Lsn(49));
        assert!(!batch.is_due(&search, late));
        batch.begin(Lsn(60), start);
        batch.reach(Lsn(70));
        assert!(!batch.is_due(&search, late) && batch.reached == Lsn(49));
        batch.commit(Lsn(61), 4);
        assert!(batch.is_due(&search, start));
    }

    #[test]
    fn a_time_counts_only_once_its_position_is_reached() {
        let now = Instant::now();
        let mut batch = Batch::new(Lsn(10), now);
        batch.probed(Some(Moment { time: 7, lsn: Lsn(50) }));
        batch.reach(Lsn(49));
        assert_eq!(batch.source_time, None);
        let mut batch = batch.next(now);
        assert!(!batch.needs_probe(now + IDLE_COMMIT_INTERVAL));
        batch.reach(Lsn(50));
        assert_eq!(batch.source_time, Some(7));
        assert!(batch.needs_probe(now + IDLE_COMMIT_INTERVAL) && !batch.needs_probe(now));
    }

    #[test]
    fn the_search_commits_all_before_the_fault_in_few_tries() {
        for fault in [0, 1, 499, 500, 998, 999] {
            let (now, mut search) = (Instant::now(), Search::default());
            let (mut position, mut batches) = (0, 0);
            let blamed = loop {
                let mut batch = Batch::new(Lsn(position), now);
                while batch.reached.0 < 1000 && !batch.is_due(&search, now) {
                    batch.begin(batch.reached, now);
                    batch.commit(Lsn(batch.reached.0 + 1), 0);
                }
                batches += 1;
                if batch.reached.0 <= fault {
                    search.committed(&batch);
                    position = batch.reached.0;
                } else if let Verdict::Blame(blamed) = search.failed(&batch) {
                    break blamed;
                }
            };
            assert_eq!((blamed, position), (Some(Lsn(fault)), fault));
            assert!(batches <= 13, "{batches}");
        }
    }
}
