//! Where a query's streams meet the connections: one mailbox for each query in each process.
//!
//! Rows can arrive before the plan does, so whichever comes first makes the mailbox. Rows can also arrive after
//! the query has ended here, so ended queries are remembered for a while, and their senders told to stop.

use std::collections::{HashMap, HashSet, VecDeque};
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

/// The sending end of one stream.
#[derive(Default)]
pub struct Outflow {
    pub allowance_used: usize,
    pub rows: u64,
    /// Woken by a grant, in the order in which they asked; dropped by a hang-up or a failure.
    pub wants: VecDeque<oneshot::Sender<()>>,
    pub hung_up: bool,
    /// Whether the receiver has heard from this sender, and so has a way to answer.
    pub has_begun: bool,
    pub has_ended: bool,
}

#[derive(Default)]
pub struct MailboxState {
    pub inboxes: HashMap<Channel, (Inbox<Contents>, Arc<Notify>)>,
    /// For each open inbox, its budget, and the memory that it has come to need.
    pub buffers: HashMap<Channel, (usize, Reservation)>,
    pub outflows: HashMap<(Channel, Site), Outflow>,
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
        // Admission counts on a motion of few rows taking little. One of many keeps its budget between messages.
        if let Some((budget, buffer)) = state.buffers.get_mut(&channel)
            && let Err(error) = buffer.require(inbox.held_bytes().max(buffer.size().min(*budget)))
        {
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
                Path::Remote(link) => drop(link.send(frame(&Header::Answer(stream, answer), Bytes::new()))),
            }
        }
        outcome
    }

    pub fn deliver(&self, stream: StreamId, notice: Notice, contents: Contents, path: Path) {
        self.state.lock().paths_back.entry(stream.from).or_insert(path);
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
        let mut state = self.state.lock();
        let outflow = state.outflows.entry((stream.channel, stream.to)).or_default();
        match answer {
            Answer::Refill { bytes } => outflow.allowance_used = outflow.allowance_used.saturating_sub(bytes),
            Answer::Grant => drop(outflow.wants.pop_front().map(|want| want.send(()))),
            Answer::HangUp => {
                outflow.hung_up = true;
                outflow.wants.clear();
            }
        }
    }

    pub fn fail(&self, error: SqlError) {
        let mut state = self.state.lock();
        state.failure.get_or_insert(error);
        state.inboxes.values().for_each(|(_, changed)| changed.notify_waiters());
        state.outflows.values_mut().for_each(|outflow| outflow.wants.clear());
    }

    /// The other sites that this one is waiting on, for rows or for room.
    pub fn awaited(&self) -> HashMap<Site, Address> {
        let state = self.state.lock();
        let senders = state.inboxes.values().flat_map(|(inbox, _)| inbox.awaited());
        let receivers = state.outflows.iter().filter(|(_, outflow)| !outflow.wants.is_empty()).map(|(key, _)| key.1);
        let others = senders.chain(receivers).filter(|&site| site != self.here);
        others.filter_map(|site| Some((site, state.routes.get(&site)?.clone()))).collect()
    }

    pub fn is_open(&self) -> bool {
        !self.state.lock().routes.is_empty()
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
