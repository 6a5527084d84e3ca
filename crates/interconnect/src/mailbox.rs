//! Where a query's streams meet the connections: one mailbox for each query in each process.
//!
//! Rows can arrive before the plan does, so whichever comes first makes the mailbox. Rows can also arrive after
//! the query has ended here, so ended queries are remembered for a while, and their senders told to stop.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use memory::Reservation;
use model::call::Address;
use model::{QueryId, Result, Site, SqlError, Term};
use packing::NarrowBatch;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::Channel;
use crate::inbox::{Answer, Inbox, Notice};
use crate::link::{Header, Link, StreamId, frame};
use crate::outflow::Outflow;

/// Rows between two sites of one process are never packed.
#[derive(Clone)]
pub enum Contents {
    Packed(Bytes),
    Plain(NarrowBatch),
}

impl From<Bytes> for Contents {
    fn from(bytes: Bytes) -> Self {
        Contents::Packed(bytes)
    }
}

#[derive(Clone)]
pub enum Path {
    Local,
    Remote(Arc<Link>),
}

/// What goes with a notice.
pub struct Parcel {
    pub contents: Contents,
    /// Is dropped once the kernel has the message, or it never will.
    pub sent: oneshot::Sender<()>,
    /// Whether the receiver understands a refill that comes with rows.
    pub may_refill: bool,
}

/// The memory of an open inbox.
pub struct InboxMemory {
    pub budget: usize,
    /// What it has come to need.
    pub held: Reservation,
    pub lent: Reservation,
}

#[derive(Default)]
pub struct MailboxState {
    pub inboxes: HashMap<Channel, (Inbox<Contents>, Arc<Notify>)>,
    pub buffers: HashMap<Channel, InboxMemory>,
    pub outflows: HashMap<(Channel, Site), Outflow<Parcel>>,
    /// How rows go to each receiver. A query keeps to one connection, so a reconnection cannot reorder its rows.
    pub paths_out: HashMap<Site, Path>,
    /// How answers go to each sender: back along the connection that brought its rows.
    paths_back: HashMap<Site, Path>,
    /// Empty until the query's plan has arrived.
    pub routes: HashMap<Site, Address>,
    pub failure: Option<SqlError>,
}

pub struct Mailbox {
    pub query: QueryId,
    pub here: Site,
    pub state: Mutex<MailboxState>,
}

impl Mailbox {
    /// Steps a motion's inbox, and sends the answers that come of it.
    pub fn with_inbox<R>(
        &self,
        channel: Channel,
        step: impl FnOnce(&mut Inbox<Contents>, &Arc<Notify>) -> R,
    ) -> Result<R> {
        let mut guard = self.state.lock();
        let state = &mut *guard;
        let (inbox, changed) = state.inboxes.entry(channel).or_default();
        let outcome = step(inbox, changed);
        if let Some(Err(error)) = state.buffers.get_mut(&channel).map(|memory| memory.cover(inbox)) {
            // The grant is never sent.
            inbox.answers.clear();
            drop(guard);
            self.fail(error.clone());
            return Err(error);
        }
        let outcome = state.failure.clone().map_or(Ok(outcome), Err);
        // A sender that has not been heard from yet is told to hang up when it is.
        let answers = inbox.answers.drain(..);
        let answers: Vec<_> =
            answers.filter_map(|(to, answer)| Some((to, answer, state.paths_back.get(&to)?.clone()))).collect();
        drop(guard);
        for (from, answer, path) in answers {
            let stream = StreamId { query: self.query, channel, from, to: self.here };
            match path {
                Path::Local => self.answer(stream, answer),
                Path::Remote(link) => link.send(frame(&Header::Answer(stream, answer), Bytes::new())),
            }
        }
        outcome
    }

    pub fn deliver(&self, stream: StreamId, notice: Notice, contents: Contents, path: Path) {
        self.state.lock().paths_back.entry(stream.from).or_insert(path);
        if let Notice::Rows { refill: bytes @ 1.., .. } = notice {
            self.answer(StreamId { from: stream.to, to: stream.from, ..stream }, Answer::Refill { bytes });
        }
        let received = self.with_inbox(stream.channel, |inbox, changed| {
            let is_worth_waking = inbox.is_worth_waking_for(&notice);
            let received = inbox.receive(stream.from, notice, contents);
            // One batch is work for one reader, but the last end concerns them all.
            if inbox.is_complete() {
                changed.notify_waiters();
            } else if is_worth_waking {
                changed.notify_one();
            }
            received
        });
        if let Ok(Err(error)) = received {
            self.fail(error);
        }
    }

    fn answer(&self, stream: StreamId, answer: Answer) {
        let _failed = self.with_outflow(stream.channel, stream.to, |outflow| outflow.answer(answer));
    }

    /// Steps a stream's sending end, and sends what that makes ready. There must be a path for it.
    pub fn with_outflow<R>(
        &self,
        channel: Channel,
        to: Site,
        step: impl FnOnce(&mut Outflow<Parcel>) -> R,
    ) -> Result<R> {
        let mut state = self.state.lock();
        state.failure.clone().map_or(Ok(()), Err)?;
        let outflow = state.outflows.entry((channel, to)).or_default();
        let outcome = step(outflow);
        if !outflow.begin_draining() {
            return Ok(outcome);
        }
        let path = if to == self.here { Path::Local } else { state.paths_out[&to].clone() };
        let stream = StreamId { query: self.query, channel, from: self.here, to };
        while let Some((mut notice, parcel)) = state.outflows.get_mut(&(channel, to)).and_then(Outflow::next_ready) {
            if let (Notice::Rows { refill, .. }, Some(Parcel { may_refill: true, .. })) = (&mut notice, &parcel) {
                *refill = state.inboxes.get_mut(&channel).map_or(0, |(inbox, _)| inbox.take_refill(to));
            }
            drop(state);
            let (contents, sent) = parcel.map_or((Bytes::new().into(), None), |it| (it.contents, Some(it.sent)));
            match (&path, contents) {
                (Path::Remote(link), Contents::Packed(bytes)) => {
                    link.send_watched(frame(&Header::Notice(stream, notice), bytes), sent);
                }
                (Path::Remote(_), Contents::Plain(_)) => unreachable!("rows for another site are packed"),
                (Path::Local, contents) => self.deliver(stream, notice, contents, Path::Local),
            }
            state = self.state.lock();
        }
        Ok(outcome)
    }

    pub fn fail(&self, error: SqlError) {
        let mut state = self.state.lock();
        state.failure.get_or_insert(error);
        state.inboxes.values().for_each(|(_, changed)| changed.notify_waiters());
        state.outflows.values_mut().for_each(Outflow::give_up);
    }

    /// The other sites that this one is waiting on, for rows or for room.
    pub fn awaited(&self) -> HashMap<Site, Address> {
        let state = self.state.lock();
        let senders = state.inboxes.values().flat_map(|(inbox, _)| inbox.awaited());
        let receivers = state.outflows.iter().filter(|(_, outflow)| outflow.is_waiting()).map(|(key, _)| key.1);
        let others = senders.chain(receivers).filter(|&site| site != self.here);
        others.filter_map(|site| Some((site, state.routes.get(&site)?.clone()))).collect()
    }

    pub fn is_open(&self) -> bool {
        !self.state.lock().routes.is_empty()
    }
}

impl InboxMemory {
    fn cover(&mut self, inbox: &mut Inbox<Contents>) -> Result<()> {
        inbox.is_recalling = inbox.lent_bytes() > 0 && self.lent.should_yield();
        inbox.lend(|bytes| self.lent.try_resize(bytes));
        if inbox.lent_bytes() < self.lent.size() {
            let _shrinks = self.lent.try_resize(inbox.lent_bytes());
        }
        // Admission counts on a motion of few rows taking little. One of many keeps its budget between messages.
        let needed = inbox.held_bytes().max(self.held.size().min(self.budget));
        if needed == self.held.size() { Ok(()) } else { self.held.require(needed) }
    }
}

pub type MailboxKey = (QueryId, Site);

#[derive(Default)]
pub struct Mailboxes(Mutex<Register>);

/// The live mailboxes and the recently ended ones. `ended` has two generations, and [`Mailboxes::sweep`] forgets the
/// older.
#[derive(Default)]
struct Register {
    live: HashMap<MailboxKey, Arc<Mailbox>>,
    ended: [HashSet<MailboxKey>; 2],
    /// Mailboxes that had rows and no plan at the last sweep.
    unclaimed: HashSet<MailboxKey>,
    latest_term: Term,
}

impl Mailboxes {
    /// `None` if the query has ended here.
    pub fn get_or_make(&self, query: QueryId, here: Site) -> Option<Arc<Mailbox>> {
        let mut register = self.0.lock();
        if register.ended.iter().any(|ended| ended.contains(&(query, here))) {
            return None;
        }
        register.latest_term = register.latest_term.max(query.term);
        let make = || Arc::new(Mailbox { query, here, state: Mutex::default() });
        Some(register.live.entry((query, here)).or_insert_with(make).clone())
    }

    /// The latest leader's term from which a query has arrived.
    pub fn latest_term(&self) -> Term {
        self.0.lock().latest_term
    }

    pub fn get(&self, key: MailboxKey) -> Option<Arc<Mailbox>> {
        self.0.lock().live.get(&key).cloned()
    }

    /// Whether the query has ended here, and not so long ago that it has been forgotten.
    pub fn has_ended(&self, key: MailboxKey) -> bool {
        self.0.lock().ended.iter().any(|ended| ended.contains(&key))
    }

    pub fn all(&self) -> Vec<Arc<Mailbox>> {
        self.0.lock().live.values().cloned().collect()
    }

    pub fn end(&self, mailbox: &Mailbox) {
        let mut register = self.0.lock();
        register.live.remove(&(mailbox.query, mailbox.here));
        register.ended[0].insert((mailbox.query, mailbox.here));
        drop(register);
        let channels: Vec<_> = mailbox.state.lock().inboxes.keys().copied().collect();
        for channel in channels {
            let _ = mailbox.with_inbox(channel, |inbox, _| inbox.hang_up());
        }
    }

    pub fn deliver(&self, stream: StreamId, notice: Notice, contents: Contents, path: Path) {
        match (self.get_or_make(stream.query, stream.to), path) {
            (Some(mailbox), path) => mailbox.deliver(stream, notice, contents, path),
            (None, Path::Remote(link)) if !notice.is_last() => {
                link.send(frame(&Header::Answer(stream, Answer::HangUp), Bytes::new()));
            }
            (None, _) => {}
        }
    }

    pub fn answer(&self, stream: StreamId, answer: Answer) {
        if let Some(mailbox) = self.get((stream.query, stream.from)) {
            mailbox.answer(stream, answer);
        }
    }

    /// The links over which the queries that are running here have sent rows.
    pub fn links_in_use(&self) -> Vec<Arc<Link>> {
        let mut links = Vec::new();
        for mailbox in self.all() {
            for path in mailbox.state.lock().paths_out.values() {
                if let Path::Remote(link) = path {
                    links.push(link.clone());
                }
            }
        }
        links
    }

    /// Fails the queries that sent rows over this link, since some may not have arrived.
    pub fn link_lost(&self, lost: &Arc<Link>) {
        for mailbox in self.all() {
            let is_lost = |path: &Path| matches!(path, Path::Remote(link) if Arc::ptr_eq(link, lost));
            let site = mailbox.state.lock().paths_out.iter().find(|(_, path)| is_lost(path)).map(|(&site, _)| site);
            if let Some(site) = site {
                mailbox.fail(lost_contact(site));
            }
        }
    }

    /// Forgets queries that ended long ago, and drops rows whose plan never came.
    pub fn sweep(&self) {
        let unopened = self.all().into_iter().filter(|mailbox| !mailbox.is_open());
        let unopened: HashMap<_, _> = unopened.map(|mailbox| ((mailbox.query, mailbox.here), mailbox)).collect();
        let mut register = self.0.lock();
        register.ended = [HashSet::new(), std::mem::take(&mut register.ended[0])];
        let before = std::mem::replace(&mut register.unclaimed, unopened.keys().copied().collect());
        drop(register);
        for mailbox in before.iter().filter_map(|key| unopened.get(key)) {
            // Failed first: if the plan comes at this very moment, it must not take the hang-up for an end.
            mailbox.fail(lost_contact(Site::Coordinator));
            self.end(mailbox);
        }
    }
}

pub fn lost_contact(site: Site) -> SqlError {
    SqlError::interrupted(format!("lost contact with {site} in the middle of a query"))
}
