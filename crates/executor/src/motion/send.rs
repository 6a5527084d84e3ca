//! The sending end of a motion: gathers rows into messages that are worth their cost.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use interconnect::MotionSender;
use memory::Reservation;
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::{Batch, Result, Site};
use plan::physical::{Gang, Motion, Node, Routing};

use super::receive::is_merged;
use super::route::Router;
use crate::coalesce::coalesce;
use crate::meter::Meter;
use crate::phases;
use crate::rowwise::positions;
use crate::run::Run;
use crate::scatter::Scatter;
use crate::stream::Rows;

/// A message costs system calls and wakes threads at both ends, so one of narrow rows holds several batches.
const MESSAGE_ROWS: usize = 8 * BATCH_ROWS;
/// A large message waits a round trip for credit. A deal does not stop for that, since the next is for someone else.
const DEALT_AT_ONCE: usize = 4;
/// How long a gather lets rows collect, so that a client sees a slow query's rows as they are found.
const GATHER_PATIENCE: Duration = Duration::from_millis(20);
/// How often a motion that takes long looks whether its receivers have all hung up.
const WATCH_INTERVAL: Duration = Duration::from_millis(100);

/// What a site's workers share.
struct Outlet {
    sender: MotionSender,
    receivers: u16,
    /// Where this sender's rows go first, so that senders do not all queue at one receiver.
    home: u16,
    router: Option<Router>,
    is_gather: bool,
    is_broadcast: bool,
    /// How many of one worker's whole batches may be on their way.
    most_under_way: usize,
    /// The positions of the columns that travel.
    sent: Vec<usize>,
    /// One worker's part of the buffer.
    buffer_bytes: usize,
    /// Whether the input may be left unread once every receiver has hung up.
    may_stop: bool,
    meter: Arc<Meter>,
}

/// Sends the rows of `workers` to `receivers`, the gang above the motion `node`.
pub async fn send(run: &Run, node: &Node, motion: &Motion, receivers: Gang, workers: Vec<Rows>) -> Result<()> {
    let sites = receivers.sites(run.segments);
    let receivers = sites.len() as u16;
    let home = if let Site::Segment(segment) = run.here { segment.0 % receivers } else { 0 };
    let available = node.inputs[0].column_ids();
    let is_merged = is_merged(motion, motion.senders.sites(run.segments).len());
    // A buffer's rows are mixed with those of other senders, so a load keeps its order better with a small one.
    let parts = if run.loading.contains(&node.id) { 4 } else { workers.len() };
    let outlet = Arc::new(Outlet {
        sender: run.streams.sender(motion.id, &sites),
        receivers,
        home,
        router: Router::new(&motion.routing, &available, &run.context, home, receivers)?,
        is_gather: matches!(motion.routing, Routing::Gather { .. }),
        is_broadcast: matches!(motion.routing, Routing::Broadcast),
        most_under_way: if matches!(motion.routing, Routing::Deal) { DEALT_AT_ONCE.min(sites.len()) } else { 1 },
        sent: if is_merged { (0..available.len()).collect() } else { positions(&node.columns, &available)? },
        buffer_bytes: run.tuning.motion_buffer_bytes / parts,
        may_stop: !phases::writes(node),
        meter: run.meter(node),
    });
    let start = |rows| {
        let outlet = outlet.clone();
        run.tasks.spawn(async move {
            match &outlet.router {
                Some(router) => outlet.send_by_row(router, rows).await,
                None => outlet.send_by_batch(rows).await,
            }
        })
    };
    let tasks: Vec<_> = workers.into_iter().map(start).collect();
    tokio::select! {
        biased;
        sent = try_join_all(tasks) => drop(sent?),
        unwanted = outlet.until_unwanted(), if outlet.may_stop => unwanted?,
    }
    outlet.sender.finish().await
}

impl Outlet {
    /// Stops the workers that are not sending, because their input finds no rows or is itself waiting for some.
    async fn until_unwanted(&self) -> Result<()> {
        tokio::time::sleep(WATCH_INTERVAL).await;
        self.sender.say_hello().await?;
        while self.sender.is_wanted() {
            tokio::time::sleep(WATCH_INTERVAL).await;
        }
        Ok(())
    }

    async fn next(&self, rows: &mut Rows) -> Result<Option<Batch>> {
        if self.may_stop && !self.sender.is_wanted() { Ok(None) } else { rows.try_next().await }
    }

    async fn send_by_row(&self, router: &Router, rows: Rows) -> Result<()> {
        let mut rows = coalesce(rows);
        let (mut buffer, mut held) =
            (Scatter::keeping_dictionaries(usize::from(self.receivers) + 1), self.meter.memory.reservation());
        while let Some(batch) = self.next(&mut rows).await? {
            self.meter.time(|| buffer.push(&batch.project(&self.sent), &router.targets(&batch, self.receivers)?))?;
            grow(&mut held, buffer.bytes())?;
            if buffer.bytes() >= self.buffer_bytes {
                self.flush(&mut buffer).await?;
            }
        }
        self.flush(&mut buffer).await
    }

    async fn flush(&self, buffer: &mut Scatter) -> Result<()> {
        let everyone = usize::from(self.receivers);
        let mut messages = buffer.drain(self.home.into(), MESSAGE_ROWS);
        while let Some((target, batch)) = self.meter.time(|| messages.next()).transpose()? {
            if target == everyone {
                self.sender.broadcast(&batch).await?;
            } else {
                self.sender.send(target, &batch).await?;
            }
        }
        Ok(())
    }

    /// Keeps the order of rows, unless it deals them.
    async fn send_by_batch(&self, mut rows: Rows) -> Result<()> {
        let mut held = self.meter.memory.reservation();
        let (mut buffer, mut buffered_rows, mut buffered_bytes) = (Vec::new(), 0, 0);
        let mut turn = self.home;
        let mut due = self.is_gather.then(Instant::now);
        let mut under_way = FuturesUnordered::new();
        loop {
            let next = tokio::select! {
                biased;
                Some(delivered) = under_way.next() => {
                    delivered?;
                    continue;
                }
                next = self.next(&mut rows), if under_way.len() < self.most_under_way => next?,
            };
            let Some(batch) = next else { break };
            let batch = self.meter.time(|| batch.project(&self.sent).flatten())?;
            buffered_rows += batch.rows();
            buffered_bytes += batch.flat_bytes();
            buffer.push(batch);
            grow(&mut held, buffered_bytes * (1 + under_way.len()))?;
            let is_full =
                buffered_rows >= BATCH_ROWS * 3 / 4 || buffered_bytes >= self.buffer_bytes.min(BATCH_BYTES / 4);
            if is_full || due.is_some_and(|due| Instant::now() >= due) {
                under_way.push(self.deliver(std::mem::take(&mut buffer), turn));
                (buffered_rows, buffered_bytes, turn) = (0, 0, (turn + 1) % self.receivers);
                due = due.map(|_| Instant::now() + GATHER_PATIENCE);
            }
        }
        under_way.push(self.deliver(buffer, turn));
        under_way.try_collect().await
    }

    async fn deliver(&self, batches: Vec<Batch>, turn: u16) -> Result<()> {
        if batches.is_empty() {
            return Ok(());
        }
        let batch = self.meter.time(|| Batch::concat(&batches))?;
        drop(batches);
        if self.is_broadcast {
            self.sender.broadcast(&batch).await
        } else {
            self.sender.send(turn.into(), &batch).await
        }
    }
}

/// A buffer refills as soon as it is sent, so its memory is kept rather than asked for again.
fn grow(held: &mut Reservation, bytes: usize) -> Result<()> {
    if bytes > held.size() { held.require(bytes) } else { Ok(()) }
}
