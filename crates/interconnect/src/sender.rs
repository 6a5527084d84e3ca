//! The sending end of a motion. The rules are in [`crate::outflow`].

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use model::call::TrafficClass;
use model::{Batch, Result, Site, SqlError, SqlState};
use packing::{Compression, NarrowBatch};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::Channel;
use crate::inbox::Notice;
use crate::mailbox::{Contents, Mailbox, Parcel, Path, lost_contact};
use crate::outflow::{Message, Outflow};
use crate::streams::Ends;

/// How long a site waits for the other receivers of a huge row that it broadcasts.
const MAX_WAIT_FOR_OTHERS: std::time::Duration = std::time::Duration::from_secs(5);

/// A batch has one row at least, however large, and a segment must be able to hold a few.
const MAX_BATCH_BYTES: usize = 32 << 20;

/// Shared by a site's workers. Each batch is one message, so give it full ones. A receiver gets its messages in the order in
/// which they were queued.
pub struct MotionSender {
    pub(crate) ends: Arc<Ends>,
    pub(crate) allowance: usize,
    pub(crate) has_standing_credit: bool,
    pub(crate) compression: Compression,
    pub(crate) channel: Channel,
    pub(crate) receivers: Vec<Site>,
    pub(crate) traffic: Mutex<Traffic>,
    pub(crate) rows_queued: AtomicU64,
}

/// What a sender has given to other processes.
#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub bytes: u64,
    pub messages: u64,
    /// The messages that had to wait for room.
    pub asked: u64,
}

/// Resolves once the kernel has a message, or its receiver has hung up. The message goes whether or not this is polled.
pub struct Delivery {
    bytes: usize,
    sent: oneshot::Receiver<()>,
    mailbox: Arc<Mailbox>,
    to: Site,
    path: Path,
}

impl Delivery {
    /// The memory that the message holds until it is delivered. The delivery resolves to this too.
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Future for Delivery {
    type Output = Result<usize>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<usize>> {
        let _dropped = ready!(self.sent.poll_unpin(context));
        let is_lost = matches!(&self.path, Path::Remote(link) if link.is_closed());
        let failure = self.mailbox.state.lock().failure.clone();
        Poll::Ready(failure.or_else(|| is_lost.then(|| lost_contact(self.to))).map_or(Ok(self.bytes), Err))
    }
}

impl MotionSender {
    /// Waits for credit. `to` is a position in `receivers`. Rows for a receiver that has hung up are dropped.
    /// If this `is_last`, it also ends the stream, so every other message for that receiver must have been queued.
    pub async fn send(&self, to: usize, batch: &Batch, is_last: bool) -> Result<()> {
        self.send_narrow(Some(to), without_large_dictionaries(batch)?, is_last).await
    }

    pub async fn broadcast(&self, batch: &Batch, is_last: bool) -> Result<()> {
        self.send_narrow(None, without_large_dictionaries(batch)?, is_last).await
    }

    /// Does what [`Self::send`] does, or [`Self::broadcast`] if `to` is `None`. The batch must own its buffers.
    pub async fn send_narrow(&self, to: Option<usize>, batch: NarrowBatch, is_last: bool) -> Result<()> {
        try_join_all(self.queue(to, batch, is_last).await?).await.map(drop)
    }

    /// The same, but it does not wait for credit. The caller must bound the messages that are undelivered.
    pub async fn queue(&self, to: Option<usize>, batch: NarrowBatch, is_last: bool) -> Result<Vec<Delivery>> {
        if batch.rows() == 0 {
            return Ok(Vec::new());
        }
        let receivers = to.map_or(&self.receivers[..], |to| &self.receivers[to..=to]);
        let here = self.ends.mailbox.here;
        let held_bytes = batch.held_bytes() + batch.dictionary_bytes();
        check_size(held_bytes)?;
        let mut packed = Vec::new();
        if receivers != [here] {
            packing::pack(&batch, self.compression, &mut packed)?;
        }
        let (rows, capacity, packed) = (batch.rows() as u64, packed.capacity(), Bytes::from(packed));
        let queued = self.rows_queued.fetch_add(rows, Relaxed) + rows;
        let progress = if self.has_standing_credit { queued } else { 0 };
        let own = receivers.contains(&here).then_some(batch);
        let others = receivers.iter().filter(|to| **to != here).map(|&to| {
            let message =
                Message { rows, bytes: packed.len(), is_last, progress, contents: Contents::Packed(packed.clone()) };
            self.queue_one(to, message, capacity)
        });
        let others = try_join_all(others);
        drop(packed);
        let mut deliveries = others.await?;
        let Some(own) = own else { return Ok(deliveries) };
        // This site gets a huge row last, since it may have no room to work on it beside the packed copy. The others may be
        // waiting for this one, so it does not wait for ever.
        if held_bytes >= memory::HUGE_BYTES {
            let deadline = tokio::time::Instant::now() + MAX_WAIT_FOR_OTHERS;
            while let Some(delivery) = deliveries.last_mut()
                && let Ok(delivered) = tokio::time::timeout_at(deadline, delivery).await
            {
                delivered?;
                deliveries.pop();
            }
        }
        let message = Message { rows, bytes: held_bytes, is_last, progress, contents: Contents::Plain(own) };
        deliveries.push(self.queue_one(here, message, held_bytes).await?);
        Ok(deliveries)
    }

    async fn queue_one(&self, to: Site, message: Message<Contents>, held_bytes: usize) -> Result<Delivery> {
        let Message { rows, bytes, is_last, progress, contents } = message;
        let push = |outflow: &mut Outflow<Parcel>, contents| {
            outflow.push(Message { rows, bytes, is_last, progress, contents }, self.allowance);
            if to != self.ends.mailbox.here && !outflow.is_hung_up() {
                let traffic = &mut *self.traffic.lock();
                traffic.bytes += bytes as u64;
                traffic.messages += 1;
                traffic.asked += u64::from(outflow.is_waiting());
            }
        };
        Ok(Delivery { bytes: held_bytes, ..self.post(to, contents, push).await? })
    }

    pub fn traffic(&self) -> Traffic {
        *self.traffic.lock()
    }

    /// Whether any receiver still wants rows.
    pub fn is_wanted(&self) -> bool {
        let state = self.ends.mailbox.state.lock();
        self.receivers.iter().any(|&to| state.outflows.get(&(self.channel, to)).is_none_or(|it| !it.is_hung_up()))
    }

    /// A receiver can hang up only on a sender that it has heard from, so one that is slow to find rows calls this.
    pub async fn say_hello(&self) -> Result<()> {
        self.tell(&self.receivers, |outflow| !outflow.has_begun(), |outflow, it| outflow.notify(Notice::Hello, it))
            .await
    }

    /// Tells each receiver how many rows it should have, unless it knows or does not care.
    /// Call it once, after the last message has been queued.
    pub async fn finish(&self) -> Result<()> {
        self.end(&self.receivers, |rows| Notice::End { rows }).await
    }

    /// Ends the stream to one receiver that will get no rows, before the others are finished.
    pub async fn skip(&self, to: usize) -> Result<()> {
        let rows = self.look_at(self.receivers[to], Outflow::rows)?;
        assert_eq!(rows, 0, "a receiver that is skipped has had no rows");
        self.end(&self.receivers[to..=to], |rows| Notice::End { rows }).await
    }

    /// Finishes, and has this site listed in [`crate::MotionReceiver::bypassed_by`]. No send may have been the last.
    pub async fn finish_as_bypassed(&self) -> Result<()> {
        for &to in &self.receivers {
            assert!(!self.look_at(to, Outflow::has_ended)?, "a receiver would miss the other rows");
        }
        self.end(&self.receivers, |rows| Notice::Bypassed { rows }).await
    }

    /// Tells the receivers to wait for the streams of these other senders too. No send may have been the last.
    pub async fn announce(&self, senders: Vec<Site>) -> Result<()> {
        let expect =
            |outflow: &mut Outflow<Parcel>, it| outflow.notify(Notice::Expect { senders: senders.clone() }, it);
        self.tell(&self.receivers, |_| !senders.is_empty(), expect).await
    }

    async fn end(&self, receivers: &[Site], notice: fn(u64) -> Notice) -> Result<()> {
        let is_untold = |outflow: &Outflow<Parcel>| !outflow.has_ended() && !outflow.is_hung_up();
        self.tell(receivers, is_untold, |outflow, parcel| outflow.end(notice, parcel)).await
    }

    /// Sends a notice without rows to each of `receivers` that `needs_it`.
    async fn tell(
        &self,
        receivers: &[Site],
        needs_it: impl Fn(&Outflow<Parcel>) -> bool,
        notify: impl Fn(&mut Outflow<Parcel>, Parcel),
    ) -> Result<()> {
        let tell = async |&to: &Site| match self.look_at(to, &needs_it)? {
            true => self.post(to, Bytes::new().into(), &notify).await?.await.map(drop),
            false => Ok(()),
        };
        try_join_all(receivers.iter().map(tell)).await.map(drop)
    }

    async fn post(
        &self,
        to: Site,
        contents: Contents,
        step: impl FnOnce(&mut Outflow<Parcel>, Parcel),
    ) -> Result<Delivery> {
        let path = self.path(to).await?;
        let mailbox = self.ends.mailbox.clone();
        let (sent, watched) = oneshot::channel();
        let parcel = Parcel { contents, sent, may_refill: self.has_standing_credit };
        mailbox.with_outflow(self.channel, to, |outflow| step(outflow, parcel))?;
        Ok(Delivery { bytes: 0, sent: watched, mailbox, to, path })
    }

    fn look_at<R>(&self, to: Site, look: impl FnOnce(&Outflow<Parcel>) -> R) -> Result<R> {
        self.ends.mailbox.with_outflow(self.channel, to, |outflow| look(outflow))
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
