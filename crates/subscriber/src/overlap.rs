//! Checks that the source's log is still the one that the tables came from.
//!
//! A source whose disk is put back to a snapshot keeps its identity and its slot, and its log then grows anew. Its slot
//! goes back too, though. So a stream begins with an *overlap*: the part before the tables' position that the slot still
//! has, from the last transaction that was applied. That part must hold exactly that transaction, with the same commit time.
//!
//! Invariant: no change of the overlap is applied, and no position is confirmed until it has been checked.

use model::catalog::{LastTransaction, Lsn};
use replication::pgoutput::Event;

pub(crate) struct Overlap {
    end: Lsn,
    /// The transaction that has yet to come, by its position and time.
    expected: Option<(Lsn, i64)>,
    /// Set if the source may leave that one out, though it has it.
    pub is_excused: bool,
    open: Option<Lsn>,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Finding {
    /// The event was applied before.
    Known,
    /// The overlap is over, and the event is the first after it.
    Past,
    Diverged,
}

impl Overlap {
    /// Also returns where the stream is to start. The slot has nothing before `confirmed`.
    pub fn new(last: Option<&LastTransaction>, confirmed: Lsn, end: Lsn) -> (Overlap, Lsn) {
        let expected =
            last.map(|last| (last.finish, last.time)).filter(|(finish, _)| (confirmed..end).contains(finish));
        (Overlap { end, expected, is_excused: false, open: None }, expected.map_or(confirmed, |(finish, _)| finish))
    }

    pub fn has_seen_last(&self) -> bool {
        self.expected.is_none()
    }

    pub fn take(&mut self, event: &Event) -> Finding {
        match *event {
            Event::Begin(lsn) | Event::Keepalive { lsn, .. } if lsn >= self.end && self.open.is_none() => {
                return if self.expected.is_none() || self.is_excused { Finding::Past } else { Finding::Diverged };
            }
            Event::Begin(finish) => self.open = Some(finish),
            Event::Commit { time, .. } if self.open.take().map(|finish| (finish, time)) != self.expected.take() => {
                return Finding::Diverged;
            }
            _ => {}
        }
        Finding::Known
    }
}

#[test]
fn only_the_last_transaction_may_come_again_and_it_must_if_the_slot_has_it() {
    let last = LastTransaction { finish: Lsn(20), time: 7 };
    let outcome = |confirmed, transactions: &[(u64, i64)]| {
        let (mut overlap, _) = Overlap::new(Some(&last), Lsn(confirmed), Lsn(40));
        let events = |&(finish, time)| [Event::Begin(Lsn(finish)), Event::Commit { end: Lsn(finish + 1), time }];
        let events = transactions.iter().flat_map(events).chain([Event::Begin(Lsn(40))]);
        events.map(|event| overlap.take(&event)).find(|finding| *finding != Finding::Known).unwrap()
    };
    assert_eq!([outcome(10, &[(20, 7)]), outcome(21, &[])], [Finding::Past, Finding::Past]);
    for (confirmed, other) in [(10, &[][..]), (10, &[(20, 8)]), (10, &[(20, 7), (30, 9)]), (21, &[(30, 9)])] {
        assert_eq!(outcome(confirmed, other), Finding::Diverged, "{other:?}");
    }
}
