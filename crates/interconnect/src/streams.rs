//! What an executor holds of a motion: its sending and its receiving end. The rules are in [`crate::inbox`].

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::try_join_all;
use memory::Account;
use model::call::{Address, TrafficClass};
use model::{Batch, MotionId, QueryId, Result, Site, SqlError, SqlState};
use packing::{Compression, NarrowBatch};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::Network;
use crate::inbox::{Notice, Taken};
use crate::link::{Header, StreamId, frame};
use crate::mailbox::{Contents, Mailbox, Outflow, Path, lost_contact};

/// How long a site waits for the other receivers of a huge row that it broadcasts.
const MAX_WAIT_FOR_OTHERS: std::time::Duration = std::time::Duration::from_secs(5);

/// A batch has one row at least, however large, and a segment must be able to hold a few.
const MAX_BATCH_BYTES: usize = 32 << 20;

/// A motion that is relayed has two legs, each with streams and a budget of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Leg {
    First,
    Second,
    /// Before each leg, a sender with few rows may hand them to another sender.
    FirstHandover,
    SecondHandover,
}

pub type Channel = (MotionId, Leg);

/// This process's ends of a query's motions. Dropping it, and all that it made, frees whatever they had buffered.
#[derive(Clone)]
pub struct Streams {
    ends: Arc<Ends>,
    allowance: usize,
}

struct Ends {
    network: Arc<Network>,
    mailbox: Arc<Mailbox>,
    budget: usize,
    memory: Account,
    motion_offset: AtomicU16,
}

impl Drop for Ends {
    fn drop(&mut self) {
        self.network.mailboxes.end(&self.mailbox);
    }
}

impl Network {
    /// `routes` names every site that this one may talk to. Each channel's receiver grants room from a pool of half
    /// of `budget` bytes, and each of its senders may have `allowance` bytes on the way without asking.
    pub fn streams(
        self: &Arc<Self>,
        query: QueryId,
        here: Site,
        routes: Vec<(Site, Address)>,
        budget: usize,
        allowance: usize,
        memory: Account,
    ) -> Streams {
        let mailbox = self.mailboxes.get_or_make(query, here).unwrap_or_else(|| {
            // The plan came so late that its early rows were thrown away.
            let mailbox = Arc::new(Mailbox { query, here, state: Mutex::default() });
            mailbox.fail(lost_contact(Site::Coordinator));
            mailbox
        });
        mailbox.state.lock().routes = routes.into_iter().collect();
        let ends = Ends { network: self.clone(), mailbox, budget, memory, motion_offset: 0.into() };
        Streams { ends: Arc::new(ends), allowance }
    }
}

impl Streams {
    /// The same streams, with allowances that add up to as much for `senders` as these do for `usual_senders`. Both ends of a
    /// channel must agree on them.
    #[must_use]
    pub fn among(&self, senders: usize, usual_senders: usize) -> Self {
        Self { ends: self.ends.clone(), allowance: self.allowance * usual_senders / senders }
    }

    /// Bytes are worth compressing only if they leave this machine.
    fn compression_for(&self, receivers: &[Site]) -> Compression {
        let state = self.ends.mailbox.state.lock();
        let machine = |site: &Site| Some(state.routes.get(site)?.rsplit_once(':')?.0);
        let here = machine(&self.ends.mailbox.here);
        if receivers.iter().all(|receiver| machine(receiver) == here) { Compression::None } else { Compression::Tight }
    }

    /// Adds `offset` to the motion of each channel that is opened from now on. A channel can be used only once, so this is
    /// how the sites run a motion again.
    pub fn set_motion_offset(&self, offset: u16) {
        self.ends.motion_offset.store(offset, Relaxed);
    }

    fn offset(&self, (motion, leg): Channel) -> Channel {
        (MotionId(motion.0 + self.ends.motion_offset.load(Relaxed)), leg)
    }

    pub fn sender(&self, channel: Channel, receivers: &[Site]) -> MotionSender {
        MotionSender {
            ends: self.ends.clone(),
            allowance: self.allowance,
            compression: self.compression_for(receivers),
            channel: self.offset(channel),
            receivers: receivers.to_vec(),
            asking: Mutex::new(()),
        }
    }

    pub fn receiver(&self, channel: Channel, senders: &[Site]) -> MotionReceiver {
        MotionReceiver {
            ends: self.ends.clone(),
            allowance: self.allowance,
            channel: self.offset(channel),
            senders: senders.to_vec(),
            is_unhurried: false,
            is_open: Mutex::new(false),
        }
    }
}

/// Shared by a site's workers. It buffers nothing: each batch is one message, so give it full ones.
/// Batches from one task to one receiver arrive in order.
pub struct MotionSender {
    ends: Arc<Ends>,
    allowance: usize,
    compression: Compression,
    channel: Channel,
    receivers: Vec<Site>,
    asking: Mutex<()>,
}

impl MotionSender {
    /// Waits for credit. `to` is a position in `receivers`. Rows for a receiver that has hung up are dropped.
    /// If this `is_last`, it also ends the stream, so every other send to that receiver must have returned.
    pub async fn send(&self, to: usize, batch: &Batch, is_last: bool) -> Result<()> {
        self.send_narrow(Some(to), without_large_dictionaries(batch)?, is_last).await
    }

    pub async fn broadcast(&self, batch: &Batch, is_last: bool) -> Result<()> {
        self.send_narrow(None, without_large_dictionaries(batch)?, is_last).await
    }

    /// Whether any receiver still wants rows.
    pub fn is_wanted(&self) -> bool {
        let state = self.ends.mailbox.state.lock();
        self.receivers.iter().any(|&to| state.outflows.get(&(self.channel, to)).is_none_or(|outflow| !outflow.hung_up))
    }

    /// A receiver can hang up only on a sender that it has heard from, so one that is slow to find rows calls this.
    pub async fn say_hello(&self) -> Result<()> {
        let hello = async |&to: &Site| {
            if self.with_outflow(to, |outflow| outflow.has_begun)? {
                return Ok(());
            }
            self.post(to, &self.path(to).await?, Notice::Hello, Bytes::new().into()).await
        };
        try_join_all(self.receivers.iter().map(hello)).await.map(drop)
    }

    /// Tells each receiver how many rows it should have, unless it knows or does not care.
    /// Call it once, after the last `send` has returned.
    pub async fn finish(&self) -> Result<()> {
        self.finish_with(|rows| Notice::End { rows }).await
    }

    /// Ends the stream to one receiver that will get no rows, before the others are finished.
    pub async fn skip(&self, to: usize) -> Result<()> {
        let to = self.receivers[to];
        let is_untold = |outflow: &mut Outflow| {
            assert_eq!(outflow.rows, 0, "a receiver that is skipped has had no rows");
            outflow.has_begun = true;
            !std::mem::replace(&mut outflow.has_ended, true) && !outflow.hung_up
        };
        if !self.with_outflow(to, is_untold)? {
            return Ok(());
        }
        self.post(to, &self.path(to).await?, Notice::End { rows: 0 }, Bytes::new().into()).await
    }

    /// Finishes, and has this site listed in [`MotionReceiver::bypassed_by`]. No send may have been the last.
    pub async fn finish_as_bypassed(&self) -> Result<()> {
        for &to in &self.receivers {
            assert!(!self.with_outflow(to, |outflow| outflow.has_ended)?, "a receiver would miss the other rows");
        }
        self.finish_with(|rows| Notice::Bypassed { rows }).await
    }

    /// Tells the receivers to wait for the streams of these other senders too. No send may have been the last.
    pub async fn announce(&self, senders: Vec<Site>) -> Result<()> {
        if senders.is_empty() {
            return Ok(());
        }
        let announce = async |&to: &Site| {
            let notice = Notice::Expect { senders: senders.clone() };
            self.post(to, &self.path(to).await?, notice, Bytes::new().into()).await
        };
        try_join_all(self.receivers.iter().map(announce)).await.map(drop)
    }

    async fn finish_with(&self, notice: fn(u64) -> Notice) -> Result<()> {
        let end = async |&to: &Site| {
            let untold = |outflow: &mut Outflow| (!outflow.has_ended && !outflow.hung_up).then_some(outflow.rows);
            let Some(rows) = self.with_outflow(to, untold)? else { return Ok(()) };
            self.post(to, &self.path(to).await?, notice(rows), Bytes::new().into()).await
        };
        try_join_all(self.receivers.iter().map(end)).await.map(drop)
    }

    /// Does what [`Self::send`] does, or [`Self::broadcast`] if `to` is `None`. The batch must own its buffers.
    pub async fn send_narrow(&self, to: Option<usize>, batch: NarrowBatch, is_last: bool) -> Result<()> {
        if batch.rows() == 0 {
            return Ok(());
        }
        let receivers = to.map_or(&self.receivers[..], |to| &self.receivers[to..=to]);
        let here = self.ends.mailbox.here;
        let held_bytes = batch.held_bytes() + batch.dictionary_bytes();
        check_size(held_bytes)?;
        let mut packed = Vec::new();
        if receivers != [here] {
            packing::pack(&batch, self.compression, &mut packed)?;
        }
        let packed = Bytes::from(packed);
        let rows = batch.rows() as u64;
        if held_bytes >= memory::HUGE_BYTES && receivers.len() > 1 && receivers.contains(&here) {
            return self.broadcast_huge(batch, held_bytes, packed, is_last).await;
        }
        let sends = receivers.iter().map(|&to| match to == here {
            true => self.send_one(to, rows, held_bytes, Contents::Plain(batch.clone()), is_last),
            false => self.send_one(to, rows, packed.len(), Contents::Packed(packed.clone()), is_last),
        });
        let sends = try_join_all(sends);
        drop(batch);
        sends.await.map(drop)
    }

    /// This site gets the row last, since it may have no room to work on it beside the packed copy. The others may be
    /// waiting for this one, so it does not wait for ever.
    async fn broadcast_huge(&self, batch: NarrowBatch, held_bytes: usize, packed: Bytes, is_last: bool) -> Result<()> {
        let here = self.ends.mailbox.here;
        let rows = batch.rows() as u64;
        let others = self.receivers.iter().filter(|to| **to != here);
        let sends = others.map(|&to| self.send_one(to, rows, packed.len(), Contents::Packed(packed.clone()), is_last));
        let mut sends = std::pin::pin!(try_join_all(sends));
        drop(packed);
        let own = self.send_one(here, rows, held_bytes, Contents::Plain(batch), is_last);
        match tokio::time::timeout(MAX_WAIT_FOR_OTHERS, &mut sends).await {
            Ok(Ok(_)) => own.await,
            Ok(Err(error)) => Err(error),
            Err(_) => futures::future::try_join(sends, own).await.map(drop),
        }
    }

    async fn send_one(&self, to: Site, rows: u64, bytes: usize, contents: Contents, is_last: bool) -> Result<()> {
        let path = self.path(to).await?;
        let within_allowance = self.with_outflow(to, |outflow| {
            let fits = outflow.allowance_used + bytes <= self.allowance;
            outflow.allowance_used += if fits { bytes } else { 0 };
            fits
        })?;
        if !within_allowance {
            // A hang-up or a failure ends the wait too, and the next line finds out which.
            let _ = self.ask_for_room(to, &path, bytes)?.await;
        }
        // Nothing is awaited between counting the rows and posting them, so a send that is given up counts none.
        let notice = self.with_outflow(to, |outflow| {
            (!outflow.hung_up).then(|| {
                (outflow.rows, outflow.has_begun, outflow.has_ended) = (outflow.rows + rows, true, is_last);
                Notice::Rows { rows, bytes, granted: !within_allowance, total: is_last.then_some(outflow.rows) }
            })
        })?;
        let Some(notice) = notice else { return Ok(()) };
        self.post(to, &path, notice, contents).await
    }

    fn ask_for_room(&self, to: Site, path: &Path, bytes: usize) -> Result<oneshot::Receiver<()>> {
        let (want, grant) = oneshot::channel();
        // Grants are matched to wants by their order, so the receiver must see them in the order they were queued.
        let _in_turn = self.asking.lock();
        if self.with_outflow(to, |outflow| (!outflow.hung_up).then(|| outflow.wants.push_back(want)))?.is_some() {
            self.post_now(to, path, Notice::Want { bytes }, Bytes::new().into());
        }
        Ok(grant)
    }

    /// Returns once the kernel has the message, so a slow connection holds at most one for each worker.
    async fn post(&self, to: Site, path: &Path, notice: Notice, contents: Contents) -> Result<()> {
        if let Some(written) = self.post_now(to, path, notice, contents) {
            let _ = written.await;
        }
        if matches!(path, Path::Remote(link) if link.is_closed()) { Err(lost_contact(to)) } else { Ok(()) }
    }

    fn post_now(&self, to: Site, path: &Path, notice: Notice, contents: Contents) -> Option<oneshot::Receiver<()>> {
        let mailbox = &self.ends.mailbox;
        let stream = StreamId { query: mailbox.query, channel: self.channel, from: mailbox.here, to };
        match (path, contents) {
            (Path::Remote(link), Contents::Packed(bytes)) => {
                link.send(memory::refusable(|| frame(&Header::Notice(stream, notice), bytes)))
            }
            (Path::Remote(_), Contents::Plain(_)) => unreachable!("rows for another site are packed"),
            (Path::Local, contents) => {
                mailbox.deliver(stream, notice, contents, Path::Local);
                None
            }
        }
    }

    async fn path(&self, to: Site) -> Result<Path> {
        let Ends { network, mailbox, .. } = &*self.ends;
        if to == mailbox.here {
            return Ok(Path::Local);
        }
        let address = {
            let state = mailbox.state.lock();
            if let Some(path) = state.paths_out.get(&to) {
                return Ok(path.clone());
            }
            state.routes.get(&to).cloned().ok_or_else(|| SqlError::internal(format!("there is no route to {to}")))?
        };
        let connection = network.connect(&address, TrafficClass::Rows).await.map_err(|_| lost_contact(to))?;
        Ok(mailbox.state.lock().paths_out.entry(to).or_insert(Path::Remote(connection.link)).clone())
    }

    fn with_outflow<R>(&self, to: Site, step: impl FnOnce(&mut Outflow) -> R) -> Result<R> {
        let mut state = self.ends.mailbox.state.lock();
        state.failure.clone().map_or_else(|| Ok(step(state.outflows.entry((self.channel, to)).or_default())), Err)
    }
}

/// Prepares a batch for [`MotionSender::send_narrow`].
pub fn without_large_dictionaries(batch: &Batch) -> Result<NarrowBatch> {
    check_size(batch.flat_bytes())?;
    memory::refusable(|| batch.flatten_sparse()).map(NarrowBatch::from)
}

fn check_size(bytes: usize) -> Result<()> {
    if bytes <= MAX_BATCH_BYTES {
        return Ok(());
    }
    let message = format!("{} MiB of rows is too much to move between segments at once", bytes >> 20);
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).hint("Make the longest values shorter."))
}

/// The receiving end of a motion, shared by a site's workers. Dropping one of its futures loses no rows.
pub struct MotionReceiver {
    ends: Arc<Ends>,
    allowance: usize,
    channel: Channel,
    senders: Vec<Site>,
    is_unhurried: bool,
    /// Set by the first read. No credit is granted before then, so a later stage's motion buffers very little.
    is_open: Mutex<bool>,
}

impl MotionReceiver {
    /// For a reader that needs all the rows before it can do anything useful. It is not woken for a sender's last few,
    /// so a small motion wakes it once and not once for each sender.
    #[must_use]
    pub fn unhurried(mut self) -> Self {
        self.is_unhurried = true;
        self
    }

    /// A batch from any sender, or `None` once every sender's count has been met. A lost sender is an error.
    pub async fn next(&self) -> Result<Option<Batch>> {
        self.next_narrow().await?.as_ref().map(NarrowBatch::widen).transpose()
    }

    /// The same without widening it, for a reader that would cut a large message into batches.
    pub async fn next_narrow(&self) -> Result<Option<NarrowBatch>> {
        self.take(None).await
    }

    /// A batch from one sender, by its position in `senders`: for merging.
    pub async fn next_from(&self, sender: usize) -> Result<Option<Batch>> {
        self.take(Some(self.senders[sender])).await?.as_ref().map(NarrowBatch::widen).transpose()
    }

    /// Once all rows have been read: the senders that ended with [`MotionSender::finish_as_bypassed`].
    pub fn bypassed_by(&self) -> Result<Vec<Site>> {
        self.ends.mailbox.with_inbox(self.channel, |inbox, _| inbox.bypassed_by.clone())
    }

    /// Tells the senders that no more rows are wanted. Dropping the receiver before its end does too.
    pub fn hang_up(&self) {
        let _ = self.ends.mailbox.with_inbox(self.channel, |inbox, changed| {
            inbox.hang_up();
            changed.notify_waiters();
        });
    }

    async fn take(&self, sender: Option<Site>) -> Result<Option<NarrowBatch>> {
        self.open()?;
        loop {
            // The wait is made under the inbox's lock, so no arrival can slip between the look and the wait.
            let look = |inbox: &mut crate::inbox::Inbox<Contents>, changed: &Arc<tokio::sync::Notify>| {
                (inbox.take(sender), changed.clone().notified_owned())
            };
            match self.ends.mailbox.with_inbox(self.channel, look)? {
                (Taken::Rows(Contents::Plain(batch)), _) => return Ok(Some(batch)),
                (Taken::Rows(Contents::Packed(bytes)), _) => return packing::unpack(&bytes.into()).map(Some),
                (Taken::Ended, _) => return Ok(None),
                (Taken::NotYet, changed) => changed.await,
            }
        }
    }

    fn open(&self) -> Result<()> {
        let Ends { mailbox, budget, memory, .. } = &*self.ends;
        let mut is_open = self.is_open.lock();
        if !*is_open {
            mailbox.state.lock().buffers.insert(self.channel, (*budget, memory.reservation()));
            mailbox.with_inbox(self.channel, |inbox, _| {
                inbox.is_unhurried = self.is_unhurried;
                inbox.open(&self.senders, *budget, self.allowance)
            })?;
            *is_open = true;
        }
        Ok(())
    }
}

impl Drop for MotionReceiver {
    fn drop(&mut self) {
        let _buffer = self.ends.mailbox.state.lock().buffers.remove(&self.channel);
        self.hang_up();
    }
}
