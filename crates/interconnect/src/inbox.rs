//! The receiving end of a motion: who may send, and when a stream has ended. A pure state machine.
//!
//! A motion has one budget at each receiver, however many senders there are. Half is shared out as standing
//! *allowances*, so that a small result needs no round trip. The other half is a pool: a sender whose batch
//! exceeds what is left of its allowance asks, and is *granted* room in turn. A query may choose larger allowances,
//! which add to the budget. Part of those may be *withheld* until a stream's first grant, since nobody is charged for the rows that
//! come before the reader has opened the inbox.
//!
//! Asking costs two more frames and a round trip. So a stream that keeps asking is *lent* a larger allowance, out of memory that
//! the driver can borrow. A loan is given by refilling more than was read, and is taken back by refilling less.
//!
//! Invariants:
//! - Buffered and granted bytes stay within the budget and the loans, but for one batch for each sender that a merge is waiting
//!   on, and one batch that is larger than the pool. Without those two exceptions the reader would starve.
//! - A stream ends only by a [`Notice`] with the count of rows that did arrive. Silence is never an end.

use std::collections::{BTreeMap, VecDeque};

use model::{Result, Site, SqlError};

/// Waking a reader costs about as much as its work on a message of this size.
const FEW_BYTES: usize = 96 << 10;

/// From a sender to a receiver.
#[derive(Clone, Debug, PartialEq)]
pub enum Notice {
    Rows {
        rows: u64,
        bytes: usize,
        granted: bool,
        /// Present if these are the last, which saves an `End`: the count of all the stream's rows.
        total: Option<u64>,
        /// Stands for an [`Answer::Refill`] to the stream that runs the other way, which saves a frame.
        refill: usize,
        /// How many rows the sender had queued for all of its receivers by then, or 0 if it does not say.
        progress: u64,
    },
    Want {
        bytes: usize,
    },
    /// Says nothing, but gives the receiver a way to answer.
    Hello,
    End {
        rows: u64,
    },
    /// Ends the stream as `End` does, and says that the sender has other rows, which it sends on by itself.
    Bypassed {
        rows: u64,
    },
    /// Names more senders, whose streams must end too.
    Expect {
        senders: Vec<Site>,
    },
}

impl Notice {
    pub fn is_last(&self) -> bool {
        matches!(self, Notice::End { .. } | Notice::Bypassed { .. } | Notice::Rows { total: Some(_), .. })
    }
}

/// From a receiver to a sender.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    /// So much of the allowance may be used again.
    Refill { bytes: usize },
    /// The oldest `Want` may be sent.
    Grant,
    /// No more rows are wanted.
    HangUp,
}

/// The usual allowance of each stream. Both ends derive it from what every site of a query is told.
pub fn allowance(budget: usize, senders: usize) -> usize {
    budget / 2 / senders
}

pub enum Taken<T> {
    Rows { from: Site, progress: u64, contents: T },
    NotYet,
    Ended,
}

struct Envelope<T> {
    from: Site,
    bytes: usize,
    granted: bool,
    progress: u64,
    contents: T,
}

#[derive(Default)]
struct Stream {
    rows: u64,
    ended: bool,
    /// Pool bytes granted to this stream that have not yet arrived.
    on_the_way: usize,
    /// Allowance that has been read and not yet refilled.
    to_refill: usize,
    /// What has been added to its allowance.
    loan: usize,
    /// The bytes of its envelopes that came within that and the allowance.
    buffered: usize,
    has_asked: bool,
    has_been_granted: bool,
}

pub struct Inbox<T> {
    /// Unknown until the reader opens the inbox. Rows may come before that, within their allowances.
    terms: Option<Terms>,
    streams: BTreeMap<Site, Stream>,
    ended_streams: usize,
    envelopes: VecDeque<Envelope<T>>,
    wants: VecDeque<(Site, usize)>,
    pool_used: usize,
    /// The bytes of the envelopes that came within allowances.
    allowances_used: usize,
    /// The streams that have asked again, each with the loan that would have spared it that.
    applications: Vec<(Site, usize)>,
    lent: usize,
    /// Whether the driver wants the loans back.
    pub is_recalling: bool,
    hung_up: bool,
    is_read_by_sender: bool,
    /// Whether the reader would sooner sleep until the last stream ends than be woken for a few rows.
    pub is_unhurried: bool,
    /// The senders whose streams ended with [`Notice::Bypassed`].
    pub bypassed_by: Vec<Site>,
    /// What the driver must now send.
    pub answers: Vec<(Site, Answer)>,
}

#[derive(Clone, Copy)]
pub struct Terms {
    pub pool: usize,
    pub allowance: usize,
    /// The part of that which a sender does not have from the start.
    pub withheld: usize,
    /// For all streams together.
    pub max_lent: usize,
}

impl<T> Default for Inbox<T> {
    fn default() -> Self {
        let (streams, envelopes, wants, answers, hung_up, is_read_by_sender) = Default::default();
        Self {
            terms: None,
            streams,
            ended_streams: 0,
            envelopes,
            wants,
            pool_used: 0,
            allowances_used: 0,
            applications: Vec::new(),
            lent: 0,
            is_recalling: false,
            hung_up,
            is_read_by_sender,
            is_unhurried: false,
            bypassed_by: Vec::new(),
            answers,
        }
    }
}

impl<T> Inbox<T> {
    pub fn open(&mut self, senders: &[Site], terms: Terms) {
        self.terms = Some(terms);
        self.expect(senders);
        self.grant_in_turn();
    }

    fn expect(&mut self, senders: &[Site]) {
        for &sender in senders {
            self.streams.entry(sender).or_default();
        }
    }

    pub fn receive(&mut self, from: Site, notice: Notice, contents: T) -> Result<()> {
        if self.hung_up {
            self.answers.extend((!notice.is_last()).then_some((from, Answer::HangUp)));
            return Ok(());
        }
        let stream = self.streams.entry(from).or_default();
        match notice {
            Notice::Hello => {}
            _ if stream.ended => return Err(SqlError::internal(format!("{from} sent more after the end of its rows"))),
            Notice::Rows { rows, bytes, granted, total, progress, .. } => {
                stream.rows += rows;
                stream.on_the_way = stream.on_the_way.saturating_sub(if granted { bytes } else { 0 });
                stream.buffered += if granted { 0 } else { bytes };
                self.allowances_used += if granted { 0 } else { bytes };
                self.envelopes.push_back(Envelope { from, bytes, granted, progress, contents });
                total.map_or(Ok(()), |total| self.end(from, total))?;
            }
            Notice::Want { bytes } => {
                self.wants.push_back((from, bytes));
                if std::mem::replace(&mut stream.has_asked, true) {
                    self.apply_for_loan(from, bytes);
                }
            }
            Notice::End { rows } => self.end(from, rows)?,
            Notice::Bypassed { rows } => {
                self.end(from, rows)?;
                self.bypassed_by.push(from);
            }
            Notice::Expect { senders } => self.expect(&senders),
        }
        self.grant_in_turn();
        debug_assert_eq!(
            self.allowances_used,
            self.envelopes.iter().filter(|envelope| !envelope.granted).map(|envelope| envelope.bytes).sum::<usize>(),
            "every buffered envelope counts against the budget"
        );
        Ok(())
    }

    fn end(&mut self, from: Site, rows: u64) -> Result<()> {
        let stream = self.streams.entry(from).or_default();
        if rows != stream.rows {
            return Err(SqlError::interrupted(format!("{from} sent {rows} rows, but {} arrived", stream.rows)));
        }
        assert!(!stream.ended, "a stream that was counted as ended twice would hide another's missing rows");
        stream.ended = true;
        self.ended_streams += 1;
        // A sender may have asked for room and then been stopped short, by a LIMIT above it.
        self.pool_used -= std::mem::take(&mut stream.on_the_way);
        self.lent -= stream.loan.saturating_sub(stream.buffered);
        stream.loan = stream.loan.min(stream.buffered);
        self.wants.retain(|(site, _)| *site != from);
        Ok(())
    }

    /// With room for over two messages, one can be refilled while the next is on its way. If that is not enough, as it is not
    /// for a long round trip or a reader that pauses, the loan doubles.
    fn apply_for_loan(&mut self, from: Site, bytes: usize) {
        let Some(Terms { allowance, max_lent, .. }) = self.terms else { return };
        let loan = self.streams[&from].loan;
        let wanted = (bytes.saturating_mul(9) / 4).saturating_sub(allowance).max(2 * loan).max(bytes);
        let wanted = wanted.min(max_lent / self.streams.len());
        if wanted > loan && allowance + wanted >= bytes {
            self.applications.push((from, wanted - loan));
        }
    }

    /// Makes the loans that have been applied for. `borrow` is told what would then be lent in all, and may refuse.
    pub fn lend(&mut self, mut borrow: impl FnMut(usize) -> bool) {
        for (site, more) in self.applications.drain(..) {
            let stream = self.streams.entry(site).or_default();
            if !stream.ended && !self.is_recalling && borrow(self.lent + more) {
                self.lent += more;
                stream.loan += more;
                self.answers.push((site, Answer::Refill { bytes: more + std::mem::take(&mut stream.to_refill) }));
            }
        }
    }

    pub fn lent_bytes(&self) -> usize {
        self.lent
    }

    /// Returns what a sender's allowance is to be refilled by, for a driver that is sending it something anyway.
    pub fn take_refill(&mut self, sender: Site) -> usize {
        self.streams.get_mut(&sender).map_or(0, |stream| std::mem::take(&mut stream.to_refill))
    }

    /// Whether every sender that it knows of has ended. Once it is open, it knows of all but those that a
    /// sender has yet to name, which that sender does before it ends.
    pub fn is_complete(&self) -> bool {
        self.ended_streams == self.streams.len()
    }

    /// Whether to wake a reader for this notice, although other streams have yet to end.
    pub fn is_worth_waking_for(&self, notice: &Notice) -> bool {
        match notice {
            // A merge may be waiting for this very sender.
            _ if self.is_read_by_sender => true,
            // These rows hold up nobody: their sender has ended, and they take nothing from the pool.
            Notice::Rows { bytes: ..=FEW_BYTES, granted: false, total: Some(_), .. } => !self.is_unhurried,
            Notice::Rows { .. } => true,
            Notice::Want { .. } | Notice::Hello | Notice::Expect { .. } => false,
            Notice::End { .. } | Notice::Bypassed { .. } => false,
        }
    }

    /// Takes the oldest envelope of the sender with the least `rank`, among those that have one. Without such an envelope,
    /// it says whether the `awaited` sender has ended, or all have if none is awaited.
    pub fn take(&mut self, awaited: Option<Site>, rank: impl Fn(Site) -> Option<u64>) -> Taken<T> {
        self.is_read_by_sender |= awaited.is_some();
        let mut ranked =
            self.envelopes.iter().enumerate().filter_map(|(position, it)| Some((rank(it.from)?, position)));
        let first = if awaited.is_some() { ranked.min() } else { ranked.next() };
        if let Some(envelope) = first.and_then(|(_, position)| self.envelopes.remove(position)) {
            self.release(&envelope);
            return Taken::Rows { from: envelope.from, progress: envelope.progress, contents: envelope.contents };
        }
        let Some(site) = awaited else {
            return if self.hung_up || self.is_complete() { Taken::Ended } else { Taken::NotYet };
        };
        let stream = self.streams.entry(site).or_default();
        if self.hung_up || stream.ended {
            return Taken::Ended;
        }
        // The pool may be full of other senders' rows, which a merge will not read before this one's.
        if stream.on_the_way == 0
            && let Some(position) = self.wants.iter().position(|(wanting, _)| *wanting == site)
        {
            self.grant(position);
        }
        Taken::NotYet
    }

    pub fn hang_up(&mut self) {
        if !std::mem::replace(&mut self.hung_up, true) {
            let open = self.streams.iter().filter(|(_, stream)| !stream.ended);
            self.answers.extend(open.map(|(&site, _)| (site, Answer::HangUp)));
            self.envelopes.clear();
            (self.allowances_used, self.lent) = (0, 0);
            self.wants.clear();
        }
    }

    /// The bytes that are buffered, or granted and on their way. It leaves out what the loans cover. An oversize batch
    /// takes them past the budget.
    pub fn held_bytes(&self) -> usize {
        self.pool_used + self.allowances_used.saturating_sub(self.lent)
    }

    /// The senders whose end the reader has yet to see.
    pub fn awaited(&self) -> impl Iterator<Item = Site> {
        let is_reading = self.terms.is_some() && !self.hung_up;
        self.streams.iter().filter(move |(_, stream)| is_reading && !stream.ended).map(|(&site, _)| site)
    }

    fn release(&mut self, envelope: &Envelope<T>) {
        let stream = self.streams.entry(envelope.from).or_default();
        if envelope.granted {
            self.pool_used = self.pool_used.saturating_sub(envelope.bytes);
            return self.grant_in_turn();
        }
        self.allowances_used -= envelope.bytes;
        stream.buffered -= envelope.bytes;
        let repaid = if stream.ended || self.is_recalling { stream.loan.min(envelope.bytes) } else { 0 };
        stream.loan -= repaid;
        self.lent -= repaid;
        stream.to_refill += envelope.bytes - repaid;
        // Nobody ever waits for a refill, so it can be put off until it is worth a message.
        if !stream.ended && self.terms.is_some_and(|terms| stream.to_refill * 2 >= terms.allowance + stream.loan) {
            self.answers.push((envelope.from, Answer::Refill { bytes: std::mem::take(&mut stream.to_refill) }));
        }
    }

    fn grant_in_turn(&mut self) {
        let Some(Terms { pool, .. }) = self.terms else { return };
        while self.wants.front().is_some_and(|(_, bytes)| self.pool_used == 0 || self.pool_used + bytes <= pool) {
            self.grant(0);
        }
    }

    fn grant(&mut self, position: usize) {
        let (site, bytes) = self.wants.remove(position).expect("the want is queued");
        self.pool_used += bytes;
        let stream = self.streams.entry(site).or_default();
        stream.on_the_way += bytes;
        if !std::mem::replace(&mut stream.has_been_granted, true)
            && let Some(Terms { withheld: bytes @ 1.., .. }) = self.terms
        {
            self.answers.push((site, Answer::Refill { bytes }));
        }
        self.answers.push((site, Answer::Grant));
    }
}

#[cfg(test)]
mod tests {
    use model::SegmentId;

    use super::*;

    const A: Site = Site::Segment(SegmentId(0));
    const B: Site = Site::Segment(SegmentId(1));
    const TERMS: Terms = Terms { pool: 100, allowance: 50, withheld: 0, max_lent: 0 };

    fn inbox() -> Inbox<&'static str> {
        let mut inbox = Inbox::default();
        inbox.open(&[A, B], TERMS);
        inbox
    }

    fn rows(bytes: usize, granted: bool, total: Option<u64>) -> Notice {
        Notice::Rows { rows: 1, bytes, granted, total, refill: 0, progress: 0 }
    }

    fn anyone(_: Site) -> Option<u64> {
        Some(0)
    }

    fn fill_pool_from_a_and_queue_b(inbox: &mut Inbox<&'static str>) {
        inbox.receive(A, Notice::Want { bytes: 80 }, "").unwrap();
        inbox.receive(B, Notice::Want { bytes: 80 }, "").unwrap();
        inbox.receive(A, rows(80, true, None), "a").unwrap();
        assert_eq!(std::mem::take(&mut inbox.answers), [(A, Answer::Grant)]);
    }

    #[test]
    fn a_full_pool_holds_senders_back_until_it_is_read() {
        let mut inbox = inbox();
        fill_pool_from_a_and_queue_b(&mut inbox);
        assert!(matches!(inbox.take(None, anyone), Taken::Rows { contents: "a", .. }));
        assert_eq!(inbox.answers, [(B, Answer::Grant)]);
    }

    #[test]
    fn a_stream_that_keeps_asking_is_lent_room_until_that_is_recalled() {
        let mut inbox = Inbox::default();
        inbox.open(&[A, B], Terms { max_lent: 1000, ..TERMS });
        for expected_loan in [0, 130] {
            inbox.receive(A, Notice::Want { bytes: 80 }, "").unwrap();
            inbox.lend(|_| true);
            inbox.receive(A, rows(80, true, None), "").unwrap();
            inbox.take(None, anyone);
            assert_eq!(inbox.lent_bytes(), expected_loan);
        }
        let (grant, refill) = ((A, Answer::Grant), |bytes| (A, Answer::Refill { bytes }));
        assert_eq!(std::mem::take(&mut inbox.answers), [grant, grant, refill(130)]);
        inbox.is_recalling = true;
        for _ in 0..2 {
            inbox.receive(A, rows(80, false, None), "").unwrap();
            inbox.take(None, anyone);
        }
        assert_eq!((inbox.lent_bytes(), inbox.answers), (0, vec![refill(30)]));
    }

    #[test]
    fn a_merge_gets_the_sender_it_waits_for_even_when_the_pool_is_full() {
        let mut inbox = inbox();
        fill_pool_from_a_and_queue_b(&mut inbox);
        assert!(matches!(inbox.take(Some(B), |site| (site == B).then_some(0)), Taken::NotYet));
        assert_eq!(inbox.answers, [(B, Answer::Grant)]);
    }

    #[test]
    fn an_unhurried_reader_sleeps_only_beside_rows_that_no_sender_waits_on() {
        let mut inbox = inbox();
        let rows = |granted, total| rows(9, granted, total);
        assert!(inbox.is_worth_waking_for(&rows(false, Some(1))));
        inbox.is_unhurried = true;
        assert!(!inbox.is_worth_waking_for(&rows(false, Some(1))));
        assert!(inbox.is_worth_waking_for(&rows(true, Some(1))));
        assert!(inbox.is_worth_waking_for(&rows(false, None)));
    }

    #[test]
    fn the_motion_ends_only_when_every_sender_has() {
        let mut inbox = inbox();
        inbox.receive(A, Notice::End { rows: 0 }, "").unwrap();
        assert!(matches!(inbox.take(None, anyone), Taken::NotYet));
        inbox.receive(B, Notice::End { rows: 0 }, "").unwrap();
        assert!(matches!(inbox.take(None, anyone), Taken::Ended));
    }

    #[test]
    fn the_motion_also_waits_for_a_sender_that_another_has_named() {
        let mut inbox = Inbox::default();
        inbox.open(&[A], TERMS);
        inbox.receive(A, Notice::Expect { senders: vec![B] }, "").unwrap();
        inbox.receive(A, Notice::End { rows: 0 }, "").unwrap();
        assert!(matches!(inbox.take(None, anyone), Taken::NotYet));
        assert_eq!(inbox.awaited().collect::<Vec<_>>(), [B]);
        inbox.receive(B, Notice::End { rows: 0 }, "").unwrap();
        assert!(matches!(inbox.take(None, anyone), Taken::Ended));
    }

    #[test]
    fn an_end_that_counts_rows_which_never_came_is_an_error() {
        let mut inbox = inbox();
        inbox.receive(A, rows(9, false, None), "a").unwrap();
        assert!(inbox.receive(A, Notice::End { rows: 6 }, "").is_err());
        assert!(inbox.receive(B, rows(9, false, Some(6)), "b").is_err());
    }
}
