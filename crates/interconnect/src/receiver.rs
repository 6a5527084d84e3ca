//! The receiving end of a motion. The rules are in [`crate::inbox`].

use std::sync::Arc;

use model::{Batch, Result, Site};
use packing::NarrowBatch;
use parking_lot::Mutex;

use crate::Channel;
use crate::inbox::{Taken, Terms};
use crate::mailbox::{Contents, InboxMemory};
use crate::streams::Ends;

/// An inbox lends no more than so many budgets, nor more than this part of what its query could hold.
const MAX_BUDGETS_LENT: usize = 8;
const SHARE_PER_LOANS: usize = 6;

/// A message, and how far its sender had got.
pub struct Received {
    /// A position among the receiver's senders.
    pub sender: usize,
    /// How many rows that had queued for all of its receivers, or 0 if it does not say.
    pub progress: u64,
    pub rows: NarrowBatch,
}

/// The receiving end of a motion, shared by a site's workers. Dropping one of its futures loses no rows.
pub struct MotionReceiver {
    pub(crate) ends: Arc<Ends>,
    pub(crate) allowance: usize,
    pub(crate) withheld: usize,
    pub(crate) may_lend: bool,
    pub(crate) channel: Channel,
    pub(crate) senders: Vec<Site>,
    pub(crate) is_unhurried: bool,
    /// Set by the first read. No credit is granted before then, so a later stage's motion buffers very little.
    pub(crate) is_open: Mutex<bool>,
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
        Ok(self.take(None, |_| Some(0)).await?.map(|(.., rows)| rows))
    }

    /// A batch from one sender, by its position in `senders`: for merging.
    pub async fn next_from(&self, sender: usize) -> Result<Option<Batch>> {
        let sender = self.senders[sender];
        self.take(Some(sender), |from| (from == sender).then_some(0)).await?.map(|(.., rows)| rows.widen()).transpose()
    }

    /// A batch from the sender with the least `rank` among those that have a rank and rows.
    /// Returns `None` if there is none and the `awaited` sender has ended. That sender must have a rank.
    pub async fn next_by_rank(&self, awaited: usize, rank: impl Fn(usize) -> Option<u64>) -> Result<Option<Received>> {
        let position = |site| self.senders.iter().position(|sender| *sender == site);
        let next = self.take(Some(self.senders[awaited]), |site| rank(position(site)?)).await?;
        Ok(next.map(|(site, progress, rows)| Received {
            sender: position(site).expect("it has a rank"),
            progress,
            rows,
        }))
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

    async fn take(
        &self,
        awaited: Option<Site>,
        rank: impl Fn(Site) -> Option<u64>,
    ) -> Result<Option<(Site, u64, NarrowBatch)>> {
        self.open()?;
        loop {
            // The wait is made under the inbox's lock, so no arrival can slip between the look and the wait.
            let look = |inbox: &mut crate::inbox::Inbox<Contents>, changed: &Arc<tokio::sync::Notify>| {
                (inbox.take(awaited, &rank), changed.clone().notified_owned())
            };
            match self.ends.mailbox.with_inbox(self.channel, look)? {
                (Taken::Rows { from, progress, contents }, _) => {
                    let rows = match contents {
                        Contents::Plain(rows) => rows,
                        Contents::Packed(bytes) => packing::unpack(&bytes.into())?,
                    };
                    return Ok(Some((from, progress, rows)));
                }
                (Taken::Ended, _) => return Ok(None),
                (Taken::NotYet, changed) => changed.await,
            }
        }
    }

    fn open(&self) -> Result<()> {
        let Ends { mailbox, budget, memory, .. } = &*self.ends;
        let mut is_open = self.is_open.lock();
        if !*is_open {
            let covered = InboxMemory { budget: *budget, held: memory.reservation(), lent: memory.reservation() };
            mailbox.state.lock().buffers.insert(self.channel, covered);
            let max_lent =
                if self.may_lend { (MAX_BUDGETS_LENT * budget).min(memory.share() / SHARE_PER_LOANS) } else { 0 };
            let terms = Terms { pool: budget / 2, allowance: self.allowance, withheld: self.withheld, max_lent };
            mailbox.with_inbox(self.channel, |inbox, _| {
                inbox.is_unhurried = self.is_unhurried;
                inbox.open(&self.senders, terms)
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
