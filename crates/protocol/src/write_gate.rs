//! Keeps a planned switchover, in which a healthy primary gives its role back to the copy at home, from costing a write.
//!
//! Unprepared work may be in one primary's memory only. The leader both routes writes and proposes switchovers, so it can
//! keep the two apart without asking anyone: a transaction enters a segment's gate before it looks up the primary, and
//! stays inside until it ends. A switchover closes the gate, which it can do only while nobody is inside.
//!
//! Writers that always overlap would keep a gate open for ever. So a switchover that has waited starts a *drain*: for a
//! moment, transactions that have yet to lock or write anything wait, while those under way finish. A drain that runs
//! out of time costs only that wait, and is tried again later.
//!
//! A moment is too short for longer writers, but nobody should wait longer just to tidy up after a failure. So drains grow
//! only while an operator's command is waiting for the switchover, and only to the length that it allows.
//!
//! Only the primary that sorted a table knows where each row went. A transaction with an older snapshot may yet come to
//! delete one, so the gate also stays open until no such snapshot is left. Background sorts rest meanwhile, or where long
//! queries overlap there would always be one.
//!
//! Invariant: no transaction is inside a closed gate.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use model::{CommitNumber, SegmentId, TxnId};
use roaring::RoaringBitmap;

/// How long a switchover waits for a gap between writers before it makes one.
const DRAIN_AFTER: Duration = Duration::from_secs(5);
/// The longest that a drain holds up a new transaction, unless an operator allows more.
const SHORT_DRAIN: Duration = Duration::from_secs(2);
/// From the start of one drain to the start of the next. After a long drain, writers get as long again to themselves.
const DRAIN_INTERVAL: Duration = Duration::from_secs(10);
/// An operator's allowance ends this soon after the command last repeated it.
const ALLOWANCE_LAPSE: Duration = Duration::from_secs(10);
/// While a switchover waits, background sorts first rest for so long. Then they work for as long, and rest twice as long
/// as the last time, in turn. So a rest outlasts the load's queries in the end, however long they are.
const SORTING_REST: Duration = Duration::from_secs(600);
/// A rest ends this soon after the last switchover that asked for it.
const SORTING_REST_LAPSE: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct WriteGate {
    writers: BTreeMap<TxnId, Writer>,
    closed: BTreeSet<SegmentId>,
    drain: Option<Drain>,
    allowance: Option<Allowance>,
    /// The last sort on each segment, if some snapshot is older.
    sorts: BTreeMap<SegmentId, CommitNumber>,
    sorting_rests_until: Duration,
}

#[derive(Debug)]
struct Writer {
    entered_at: Duration,
    segments: RoaringBitmap,
}

#[derive(Debug)]
struct Drain {
    began: Duration,
    limit: Duration,
    /// When a switchover last waited for it. One that a failure has called off holds nobody up for long.
    needed_at: Duration,
    /// The segments whose gates it has yet to close.
    segments: BTreeSet<SegmentId>,
}

impl Drain {
    fn ends(&self) -> Duration {
        (self.began + self.limit).min(self.needed_at + SHORT_DRAIN)
    }

    fn next_may_begin(&self) -> Duration {
        self.began + DRAIN_INTERVAL.max(2 * (self.ends() - self.began))
    }
}

/// An operator's leave for drains to be longer than [`SHORT_DRAIN`].
#[derive(Debug, Default)]
struct Allowance {
    limit: Duration,
    renewed_at: Duration,
    /// When each switchover that is still waiting first found a writer in its way.
    blocked_since: BTreeMap<SegmentId, Duration>,
}

impl WriteGate {
    /// Whether a transaction that has yet to lock anything should wait for a drain. One that is inside is waited for.
    pub fn holds_back(&self, now: Duration, txn: TxnId) -> bool {
        let is_under_way = |drain: &Drain| now < drain.ends() && !drain.segments.is_empty();
        self.drain.as_ref().is_some_and(is_under_way) && !self.writers.contains_key(&txn)
    }

    /// Lets drains last for up to `limit`. It must be repeated for as long as it is to hold.
    pub fn allow_drains_of(&mut self, now: Duration, limit: Duration) {
        let blocked_since = self.allowance(now).map(|it| std::mem::take(&mut it.blocked_since)).unwrap_or_default();
        self.allowance = Some(Allowance { limit, renewed_at: now, blocked_since });
    }

    /// The longest that a drain may last now, if an operator's command says so.
    pub fn allowed_drain(&mut self, now: Duration) -> Option<Duration> {
        self.allowance(now).map(|allowance| allowance.limit.max(SHORT_DRAIN))
    }

    fn allowance(&mut self, now: Duration) -> Option<&mut Allowance> {
        self.allowance.as_mut().filter(|allowance| now < allowance.renewed_at + ALLOWANCE_LAPSE)
    }

    /// How long a drain for this segment may last. It grows with the wait, so one writer that just stays open is always older.
    fn drain_limit(&mut self, now: Duration, segment: SegmentId) -> Duration {
        let Some(allowance) = self.allowance(now) else { return SHORT_DRAIN };
        let blocked_for = now - *allowance.blocked_since.entry(segment).or_insert(now);
        (blocked_for / 2).min(allowance.limit).max(SHORT_DRAIN)
    }

    /// Returns false while the segment's switchover is in flight. After true, its primary stays unless it fails.
    pub fn try_enter(&mut self, now: Duration, txn: TxnId, segment: SegmentId) -> bool {
        if self.closed.contains(&segment) {
            return false;
        }
        let writer = self.writers.entry(txn).or_insert(Writer { entered_at: now, segments: RoaringBitmap::new() });
        writer.segments.insert(segment.0.into());
        true
    }

    /// Whether a transaction that is still open has used the segment.
    pub(crate) fn has_writers(&self, segment: SegmentId) -> bool {
        self.writers.values().any(|writer| writer.segments.contains(segment.0.into()))
    }

    /// Called before the transaction that sorted leaves.
    pub fn note_sort(&mut self, segment: SegmentId, commit: CommitNumber) {
        let last = self.sorts.entry(segment).or_insert(commit);
        *last = commit.max(*last);
    }

    pub fn holds_back_sorts(&self, now: Duration) -> bool {
        now < self.sorting_rests_until
    }

    pub fn note_oldest_snapshot(&mut self, oldest: CommitNumber) {
        self.sorts.retain(|_, sorted_at| *sorted_at > oldest);
    }

    /// Called when a transaction has ended.
    pub fn leave(&mut self, txn: TxnId) {
        self.writers.remove(&txn);
    }

    /// Called once the log has applied or rejected every switchover that was proposed.
    pub fn reopen(&mut self) {
        for segment in &self.closed {
            let is_inside = |writer: &Writer| writer.segments.contains(segment.0.into());
            assert!(!self.writers.values().any(is_inside), "a transaction is inside the closed gate of {segment}");
        }
        self.closed.clear();
    }

    /// Returns whether a switchover, which has been due for `waited`, may be proposed now.
    pub(crate) fn try_close(&mut self, now: Duration, segment: SegmentId, waited: Duration) -> bool {
        if self.sorts.contains_key(&segment) {
            if is_time_to_rest(waited) {
                self.sorting_rests_until = now + SORTING_REST_LAPSE;
            }
            return false;
        }
        let inside = self.writers.values().filter(|writer| writer.segments.contains(segment.0.into()));
        let Some(oldest) = inside.map(|writer| writer.entered_at).min() else {
            self.closed.insert(segment);
            if let Some(drain) = &mut self.drain {
                drain.segments.remove(&segment);
            }
            if let Some(allowance) = &mut self.allowance {
                allowance.blocked_since.remove(&segment);
            }
            return true;
        };
        let limit = self.drain_limit(now, segment);
        // A transaction that has already outlasted a drain is unlikely to end within the next.
        let wants_drain = waited >= DRAIN_AFTER && now < oldest + limit;
        if wants_drain && self.drain.as_ref().is_none_or(|last| now >= last.next_may_begin()) {
            self.drain = Some(Drain { began: now, limit, needed_at: now, segments: BTreeSet::new() });
        }
        if let Some(drain) = self.drain.as_mut().filter(|drain| now < drain.ends().min(drain.began + limit))
            && (wants_drain || drain.segments.contains(&segment))
        {
            drain.segments.insert(segment);
            drain.needed_at = now;
        }
        false
    }
}

fn is_time_to_rest(mut waited: Duration) -> bool {
    let mut rest = SORTING_REST;
    while waited >= rest + SORTING_REST {
        waited -= rest + SORTING_REST;
        rest *= 2;
    }
    waited < rest
}

#[cfg(test)]
mod tests {
    use model::Term;

    use super::*;

    const SEGMENT: SegmentId = SegmentId(1);
    const TXN: TxnId = TxnId { term: Term(1), sequence: 0 };
    const NEWCOMER: TxnId = TxnId { term: Term(1), sequence: 1 };
    const START: Duration = Duration::ZERO;

    #[test]
    fn a_writer_and_a_switchover_exclude_each_other_on_their_segment_alone() {
        let mut gate = WriteGate::default();
        assert!(gate.try_enter(START, TXN, SEGMENT));
        assert!(!gate.try_close(START, SEGMENT, Duration::ZERO));
        assert!(gate.try_close(START, SegmentId(2), Duration::ZERO));
        assert!(!gate.try_enter(START, TXN, SegmentId(2)));
        gate.reopen();
        assert!(gate.try_enter(START, TXN, SegmentId(2)));
        gate.leave(TXN);
        assert!(gate.try_close(START, SEGMENT, Duration::ZERO));
    }

    #[test]
    fn a_switchover_waits_for_the_snapshots_that_are_older_than_a_sort() {
        let mut gate = WriteGate::default();
        gate.note_sort(SEGMENT, CommitNumber(5));
        gate.note_oldest_snapshot(CommitNumber(4));
        assert!(!gate.try_close(START, SEGMENT, Duration::ZERO));
        assert!(gate.holds_back_sorts(START));
        assert!(!gate.try_close(SORTING_REST, SEGMENT, SORTING_REST));
        assert!(!gate.holds_back_sorts(SORTING_REST));
        assert!(gate.try_close(START, SegmentId(2), Duration::ZERO));
        gate.note_oldest_snapshot(CommitNumber(5));
        assert!(gate.try_close(START, SEGMENT, Duration::ZERO));
    }

    #[test]
    fn overlapping_queries_of_hours_do_not_hold_off_a_switchover_for_ever() {
        const QUERY_MINUTES: u64 = 150;
        let mut gate = WriteGate::default();
        // A commit is numbered by its minute. There is a sort in each minute that allows one.
        gate.note_sort(SEGMENT, CommitNumber(QUERY_MINUTES));
        let is_closed = (0..6 * QUERY_MINUTES).any(|minute| {
            let now = Duration::from_secs(60 * minute);
            gate.note_oldest_snapshot(CommitNumber(minute));
            let is_closed = gate.try_close(now, SEGMENT, now);
            if !gate.holds_back_sorts(now) {
                gate.note_sort(SEGMENT, CommitNumber(minute + QUERY_MINUTES));
            }
            is_closed
        });
        assert!(is_closed);
    }

    /// Plays clients that each begin a transaction of `seconds` as soon as their last has ended, a second apart at first, beside a
    /// command that allows drains of 30 s until `allowed_until`. Returns when the gate closed, and the longest wait of a new writer.
    fn beside_writers(clients: u64, seconds: u64, allowed_until: u64) -> (Option<u64>, u64) {
        let mut gate = WriteGate::default();
        let mut ends = BTreeMap::new();
        let (mut wait, mut longest_wait) = (0, 0);
        for second in 0..1000 {
            let now = Duration::from_secs(second);
            if second < allowed_until {
                gate.allow_drains_of(now, Duration::from_secs(30));
            }
            for client in 0..clients.min(second + 1) {
                let txn = TxnId { term: Term(2), sequence: client };
                if ends.get(&client).is_none_or(|end| *end <= second) {
                    gate.leave(txn);
                    if !gate.holds_back(now, txn) && gate.try_enter(now, txn, SEGMENT) {
                        ends.insert(client, second + seconds);
                    }
                }
            }
            if gate.try_close(now, SEGMENT, now) {
                gate.reopen();
                return (Some(second), longest_wait);
            }
            wait = if gate.holds_back(now, NEWCOMER) { wait + 1 } else { 0 };
            longest_wait = longest_wait.max(wait);
        }
        (None, longest_wait)
    }

    #[test]
    fn drains_grow_to_the_length_of_overlapping_writers_only_while_an_operator_allows_it() {
        for seconds in 3..30 {
            let (closed_at, longest_wait) = beside_writers(3, seconds, u64::MAX);
            assert!(closed_at.is_some_and(|at| at <= 20 + 5 * seconds), "{seconds}: {closed_at:?}");
            assert!(longest_wait <= seconds);
        }
        assert_eq!(beside_writers(2, 10, 0), (None, 2));
        assert_eq!(beside_writers(2, 100, u64::MAX), (None, 30));
        assert_eq!(beside_writers(1, 2000, u64::MAX), (None, 0));
        let (closed_at, longest_wait) = beside_writers(2, 100, 102);
        assert!(closed_at.is_none() && longest_wait <= 12, "a drain outlasted its command by {longest_wait} s");
    }

    #[test]
    fn a_drain_ends_in_time_and_is_not_repeated_for_a_long_transaction() {
        let mut gate = WriteGate::default();
        assert!(gate.try_enter(START, TXN, SEGMENT));
        assert!(!gate.try_close(START, SEGMENT, DRAIN_AFTER));
        assert!(gate.holds_back(START, NEWCOMER));
        assert!(!gate.holds_back(START, TXN));
        assert!(!gate.holds_back(SHORT_DRAIN, NEWCOMER));
        assert!(!gate.try_close(DRAIN_INTERVAL, SEGMENT, DRAIN_AFTER));
        assert!(!gate.holds_back(DRAIN_INTERVAL, NEWCOMER));
    }
}
