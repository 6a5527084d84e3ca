//! The sending end of a motion: gathers rows into messages that are worth their cost.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use interconnect::{Leg, MotionSender, without_large_dictionaries};
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::{Batch, Result, Rule, Site, SqlError};
use packing::NarrowBatch;
use plan::MotionPeers;
use plan::physical::{Gang, Motion, Node, Routing};
use tokio::time::{Instant, sleep_until};

use super::backlog::Backlog;
use super::buffer::{FullBuffer, RowBuffer, grow};
use super::collector::{Collectors, Handover};
use super::receive::{is_merged, listen, listen_narrow, widen};
use super::route::{Destination, Router, is_by_row, take_stops};
use super::sizing::{BufferLimits, has_few_parsers, is_long_load, is_wide};
use crate::operators::rowwise;
use crate::rowset::coalesce::coalesce;
use crate::rowset::columns::positions;
use crate::rowset::placement::PARTITIONS;
use crate::rowset::scatter::{AddressedRows, MessageShape, Narrower, Scatter};
use crate::stream::{Messages, Rows};
use crate::worker::meter::Meter;
use crate::worker::scheduler::Spawner;
use crate::worker::site::SiteContext;

/// A message costs system calls and wakes threads at both ends, so one of narrow rows holds several batches.
const MESSAGE_ROWS: usize = 8 * BATCH_ROWS;
/// A message with fewer rows is sent as if it were unsorted, since its receiver would pay more for its short runs than
/// for sorting it again with others.
const MIN_PARTITIONED_ROWS: usize = 1024;
/// The workers share the sending of the last rows only if each then makes messages of this size.
const MIN_SHARED_MESSAGE_BYTES: usize = 32 << 10;
/// A large message waits a round trip for credit. Round robin does not stop for that, since the next is for someone
/// else.
const ROUND_ROBIN_IN_FLIGHT: usize = 4;
/// How long a gather lets rows collect, so that a client sees a slow query's rows as they are found.
const GATHER_TIMEOUT: Duration = Duration::from_millis(20);
/// How often a motion that takes long looks whether its receivers have all hung up.
const WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// The same for a motion whose receivers seldom hang up. Its first look costs a message to each of them.
const UNHURRIED_WATCH_INTERVAL: Duration = Duration::from_secs(3);
/// So it puts that look off until its query has had this much of a worker's time here, or for that long.
const WORK_WORTH_STOPPING: Duration = Duration::from_secs(1);
const MAX_SILENCE: Duration = Duration::from_secs(30);

/// What a site's workers share.
struct Outlet {
    sender: Arc<MotionSender>,
    /// Present if this site may leave its rows to a collector.
    handover: Option<Handover>,
    receivers: u16,
    /// Where this sender's rows go first, so that senders do not all queue at one receiver.
    home: u16,
    /// The receiver of the first whole batch.
    first_turn: u16,
    shape: MessageShape,
    /// Whether rows should not wait long in a buffer.
    is_hurried_gather: bool,
    is_broadcast: bool,
    /// How many of one worker's whole batches may be on their way.
    max_under_way: usize,
    /// One worker's part of the buffer.
    buffer_bytes: usize,
    /// The rows that wait to be sent, if each is routed by itself.
    buffer: RowBuffer,
    narrower: Narrower,
    /// Whether whole batches are joined into messages as large as can be, at some cost in memory.
    joins_batches: bool,
    /// Whether a relay keeps all the batches that it is sent.
    keeps_batches: bool,
    /// Whether the input may be left unread once every receiver has hung up.
    may_stop: bool,
    /// The workers that have yet to send their last rows.
    at_work: AtomicUsize,
    /// How much each worker may leave in its [`Backlog`].
    backlog_bytes: usize,
    meter: Arc<Meter>,
}

/// What one worker sends.
enum Payload {
    /// The router chooses a receiver for each row.
    Rows(Arc<Router>, Rows),
    /// Rows whose last column names their receiver.
    Forwarded(Messages),
    /// Whole batches.
    Batches(Rows),
}

/// Sends the rows of `workers` to `receivers`, the gang above the motion `node`.
pub async fn send(
    local: &SiteContext,
    node: &Node,
    motion: &Motion,
    receivers: Gang,
    workers: Vec<Rows>,
) -> Result<()> {
    let grid = local.grid_of(motion);
    if grid.is_by_host() {
        local.context.rules.record(Rule::HostRouting);
        if grid.routes_by_size() && is_by_row(&motion.routing) {
            local.context.rules.record(Rule::RoutingBySize);
        }
    }
    let available = node.inputs[0].column_ids();
    let sent = if is_merged(motion) { (0..available.len()).collect() } else { positions(&node.columns, &available)? };
    let home = number(local.here);
    let destination = Destination::new(&motion.routing, &available, local, home, node)?;
    let workers = match destination {
        Some(destination) => {
            let is_partitioned = local.partitioned_motions.contains(&node.id);
            let destination = if is_partitioned { destination.partitioned() } else { destination };
            let router = Arc::new(Router::new(destination, sent, grid, local.columns_of(motion)));
            workers.into_iter().map(|rows| Payload::Rows(router.clone(), rows)).collect()
        }
        None => rowwise::select(workers, &sent).into_iter().map(Payload::Batches).collect(),
    };
    let stops = local.present_among(local.peers_of(motion, receivers).sends_to);
    send_leg(local, node, motion, (Leg::First, &stops), workers).await
}

/// Passes on the rows of the senders for which this site is a relay, if there are any.
pub async fn relay(local: &SiteContext, node: &Node, motion: &Motion, receivers: Gang) -> Result<()> {
    let MotionPeers { relays_from, relays_to, .. } = local.peers_of(motion, receivers);
    if relays_from.is_empty() {
        return Ok(());
    }
    // One worker has the whole buffer, and so makes the largest messages.
    let worker = match is_by_row(&motion.routing) {
        true => Payload::Forwarded(listen_narrow(local, node, motion, &relays_from)?),
        false => Payload::Batches(listen(local, node, motion, Leg::First, &relays_from, 1)?.remove(0)),
    };
    send_leg(local, node, motion, (Leg::Second, &relays_to), vec![worker]).await
}

fn number(site: Site) -> u16 {
    if let Site::Segment(segment) = site { segment.0 } else { 0 }
}

async fn send_leg(
    local: &SiteContext,
    node: &Node,
    motion: &Motion,
    (leg, stops): (Leg, &[Site]),
    workers: Vec<Payload>,
) -> Result<()> {
    let is_loading = local.loading.contains(&node.id);
    let grid = local.grid_of(motion);
    let is_last_leg = leg == Leg::Second || !grid.has_relays();
    let limits = BufferLimits::of(local, node, motion, leg, stops.len(), workers.len());
    let uses_large_buffers = is_wide(local) && !is_loading && local.context.rules.try_fire(Rule::ElasticMotionBuffers);
    let sender = Arc::new(local.streams_of(motion, leg).sender((motion.id, leg), stops));
    let collectors = Collectors::of(local, node, motion, leg);
    let mut collected = collectors.and_then(|collectors| collectors.collect(local, motion, stops, sender.clone()));
    let is_unhurried =
        local.unhurried_motions.contains(&node.id) && local.context.rules.is_enabled(Rule::DeferredMotionWakeups);
    let is_gather = matches!(motion.routing, Routing::Gather { .. });
    let is_bulk_gather = is_gather && is_unhurried && uses_large_buffers && !is_merged(motion);
    let is_by_row = is_by_row(&motion.routing);
    let mut narrower = Narrower::default();
    // A short load keeps its order better if its buffer holds fewer rows.
    let may_narrow = is_by_row && (!is_loading || is_long_load(local, node));
    narrower.keeps_widths = !(may_narrow && local.context.rules.try_fire(Rule::NarrowMotionBuffers));
    narrower.rules = Some(local.context.rules.clone());
    let keeps_batches =
        has_few_parsers(local, node) && leg == Leg::Second && matches!(motion.routing, Routing::RoundRobin);
    let home = stops.iter().position(|stop| *stop == local.here).unwrap_or(0);
    let is_in_turns = matches!(motion.routing, Routing::RoundRobin) && !keeps_batches;
    let shift = if is_in_turns { super::route::first_turn(local, node, leg == Leg::Second) } else { 0 };
    let outlet = Arc::new(Outlet {
        sender,
        buffer: RowBuffer::new(limits, workers.len(), &local.meter(node).memory),
        narrower,
        keeps_batches,
        handover: collectors
            .and_then(|collectors| collectors.handover(local, motion, if is_by_row { 1 } else { workers.len() })),
        receivers: stops.len() as u16,
        home: home as u16,
        first_turn: ((home + shift) % stops.len().max(1)) as u16,
        shape: MessageShape {
            max_rows: 2 * MESSAGE_ROWS,
            partitions: if is_last_leg && local.partitioned_motions.contains(&node.id) { PARTITIONS } else { 1 },
            min_partitioned_rows: if local.tuning.force_spill { 2 } else { MIN_PARTITIONED_ROWS },
        },
        is_hurried_gather: is_gather && !is_bulk_gather,
        is_broadcast: matches!(motion.routing, Routing::Broadcast),
        max_under_way: if matches!(motion.routing, Routing::RoundRobin) {
            ROUND_ROBIN_IN_FLIGHT.min(stops.len())
        } else {
            1
        },
        buffer_bytes: limits.min_bytes,
        backlog_bytes: if is_by_row && local.context.rules.try_fire(Rule::SendBacklog) {
            limits.max_bytes / workers.len()
        } else {
            0
        },
        joins_batches: uses_large_buffers && (matches!(motion.routing, Routing::Broadcast) || is_bulk_gather),
        may_stop: !node.writes_when_read(),
        at_work: AtomicUsize::new(workers.len()),
        meter: local.meter(node),
    });
    if outlet.keeps_batches {
        let others = (0..outlet.receivers).filter(|stop| *stop != outlet.home);
        try_join_all(others.map(|stop| outlet.sender.skip(stop.into()))).await?;
    }
    let start = |payload| {
        let outlet = outlet.clone();
        // The first worker goes on to the rows that were handed over. No other can end a stream while it is at work.
        let collected = collected.take().unwrap_or_else(|| stream::empty().boxed());
        local.tasks.spawn(async move {
            let mut backlog = outlet.backlog();
            match payload {
                Payload::Rows(router, rows) => {
                    outlet.route(&router, rows, &mut backlog).await?;
                    outlet.forward(collected, &mut backlog).await?;
                    outlet.send_share(&mut backlog).await?;
                }
                Payload::Forwarded(messages) => outlet.forward(messages.chain(collected).boxed(), &mut backlog).await?,
                Payload::Batches(rows) => outlet.send_by_batch(rows.chain(widen(collected)).boxed()).await?,
            }
            outlet.at_work.fetch_sub(1, SeqCst);
            Ok(backlog)
        })
    };
    let tasks: Vec<_> = workers.into_iter().map(start).collect();
    let send_all = async {
        let backlogs = try_join_all(tasks).await?;
        if is_by_row {
            outlet.send_last_rows().await?;
        }
        try_join_all(backlogs.into_iter().map(Backlog::finish)).await.map(drop)
    };
    tokio::select! {
        biased;
        sent = send_all => sent?,
        unwanted = outlet.until_unwanted(&local.tasks, is_unhurried && (stops.len() > 1 || grid.has_relays())), if outlet.may_stop => unwanted?,
    }
    outlet.meter.count_traffic(leg, outlet.sender.traffic());
    match &outlet.handover {
        Some(handover) => handover.finish(&outlet.sender).await,
        None => outlet.sender.finish().await,
    }
}

impl Outlet {
    /// Stops the workers that are not sending, because their input finds no rows or is itself waiting for some.
    async fn until_unwanted(&self, tasks: &Spawner, is_unhurried: bool) -> Result<()> {
        let interval = if is_unhurried { UNHURRIED_WATCH_INTERVAL } else { WATCH_INTERVAL };
        let began = Instant::now();
        let worked_before = tasks.time_worked();
        tokio::time::sleep(interval).await;
        // On a busy cluster every motion takes long, but mostly by waiting, and then there is little to be saved.
        while is_unhurried && tasks.time_worked() - worked_before < WORK_WORTH_STOPPING && began.elapsed() < MAX_SILENCE
        {
            tokio::time::sleep(interval).await;
        }
        if self.handover.as_ref().is_none_or(Handover::bypass) {
            self.sender.say_hello().await?;
            tokio::time::sleep(WATCH_INTERVAL).await;
        }
        while self.sender.is_wanted() {
            tokio::time::sleep(interval).await;
        }
        Ok(())
    }

    /// The streams to the receivers. Once they are used, this site hands over no more rows.
    fn direct(&self) -> &MotionSender {
        assert!(self.handover.as_ref().is_none_or(Handover::bypass), "nobody would wait for these rows");
        &self.sender
    }

    async fn next<T>(&self, rows: &mut BoxStream<'static, Result<T>>) -> Result<Option<T>> {
        if self.may_stop && !self.sender.is_wanted() { Ok(None) } else { rows.try_next().await }
    }

    /// Whether all the other workers have sent all that they had, so that this one's last rows can end the streams.
    fn is_alone(&self) -> bool {
        self.at_work.load(SeqCst) == 1
    }

    fn backlog(&self) -> Backlog {
        Backlog::new(self.backlog_bytes, &self.meter.memory)
    }

    /// Adds all of `rows` to the buffer, and sends it whenever it is full.
    async fn route(&self, router: &Router, rows: Rows, backlog: &mut Backlog) -> Result<()> {
        let mut rows = coalesce(rows);
        while let Some(batch) = self.next(&mut rows).await? {
            let route = move || router.route(&batch).and_then(|(batch, stops)| self.narrower.narrow(&batch, stops));
            self.add(self.meter.time(route)?, backlog).await?;
        }
        Ok(())
    }

    /// Adds other sites' rows to the buffer in the same way.
    async fn forward(&self, mut messages: Messages, backlog: &mut Backlog) -> Result<()> {
        while let Some(mut rows) = self.next(&mut messages).await? {
            let route = move || {
                let stops = take_stops(&mut rows, self.receivers, self.shape.partitions as u16)?;
                self.narrower.pass(&rows, stops)
            };
            self.add(self.meter.time(route)?, backlog).await?;
        }
        Ok(())
    }

    async fn add(&self, rows: AddressedRows, backlog: &mut Backlog) -> Result<()> {
        let Some(mut full) = self.buffer.add(rows)? else { return Ok(()) };
        self.flush(&mut full.rows, false, backlog).await
    }

    async fn send_share(&self, backlog: &mut Backlog) -> Result<()> {
        let Some(mut share) = self.buffer.take_share(MIN_SHARED_MESSAGE_BYTES * usize::from(self.receivers)) else {
            return Ok(());
        };
        self.flush(&mut share.rows, false, backlog).await
    }

    /// Sends or hands over what is left in the buffer. Every worker must have finished.
    async fn send_last_rows(&self) -> Result<()> {
        let FullBuffer { rows, .. } = &mut self.buffer.take();
        match &self.handover {
            Some(handover) if rows.is_within(handover.max_bytes) && handover.claim(true) => {
                let Some(rows) = self.meter.time(|| rows.drain_with_targets())? else { return Ok(()) };
                handover.send(rows, true).await
            }
            _ => {
                let mut backlog = self.backlog();
                self.flush(rows, true, &mut backlog).await?;
                backlog.finish().await
            }
        }
    }

    async fn flush(&self, buffer: &mut Scatter, is_final: bool, backlog: &mut Backlog) -> Result<()> {
        let home = usize::from(self.home);
        let everyone = usize::from(self.receivers);
        let mut pages = self.meter.time(|| buffer.drain_messages(everyone + 1, self.shape))?;
        // What is for everyone goes first, while no stream has ended.
        for message in pages.pop().expect("the last page is for everyone") {
            backlog.add(self.direct().queue(None, message, false).await?);
        }
        let queue = async |(stop, messages): (usize, Vec<NarrowBatch>)| {
            let mut deliveries = Vec::new();
            let count = messages.len();
            for (number, message) in messages.into_iter().enumerate() {
                deliveries.extend(self.direct().queue(Some(stop), message, is_final && number + 1 == count).await?);
            }
            Ok::<_, SqlError>(deliveries)
        };
        let mut pages: Vec<_> = pages.into_iter().enumerate().collect();
        pages.rotate_left(home);
        // Only a dial is waited for, and all are made at once.
        try_join_all(pages.into_iter().map(queue)).await?.into_iter().for_each(|deliveries| backlog.add(deliveries));
        backlog.make_room().await
    }

    /// Keeps the order of rows, unless it sends them round robin.
    async fn send_by_batch(&self, mut rows: Rows) -> Result<()> {
        let mut held = self.meter.memory.reservation();
        let mut buffer = Vec::new();
        let mut buffered_rows = 0;
        let mut buffered_bytes = 0;
        let (full_rows, full_bytes) = match self.joins_batches {
            true => (MESSAGE_ROWS, self.buffer_bytes.min(BATCH_BYTES)),
            false => (BATCH_ROWS, self.buffer_bytes.min(BATCH_BYTES / 4)),
        };
        let mut turn = self.first_turn;
        let mut due: Option<Instant> = None;
        let mut under_way = FuturesUnordered::new();
        loop {
            let has_room = under_way.len() < self.max_under_way;
            let is_full = tokio::select! {
                biased;
                Some(delivered) = under_way.next() => {
                    delivered?;
                    continue;
                }
                () = async { sleep_until(due.expect("the branch is guarded")).await }, if has_room && due.is_some() => true,
                next = self.next(&mut rows), if has_room => {
                    let Some(batch) = next? else { break };
                    if batch.rows() == 0 {
                        continue;
                    }
                    let flatten = if self.is_broadcast || self.joins_batches { Batch::flatten_sparse } else { Batch::flatten };
                    let batch = self.meter.time(|| flatten(&batch))?;
                    buffered_rows += batch.rows();
                    buffered_bytes += batch.flat_bytes();
                    buffer.push(batch);
                    grow(&mut held, buffered_bytes * (1 + under_way.len()))?;
                    buffered_rows >= full_rows * 3 / 4 || buffered_bytes >= full_bytes
                }
            };
            if is_full {
                under_way.push(self.deliver(std::mem::take(&mut buffer), turn, false));
                (buffered_rows, buffered_bytes, due) = (0, 0, None);
                if !self.keeps_batches {
                    turn = (turn + 1) % self.receivers;
                }
            } else if self.is_hurried_gather {
                due.get_or_insert_with(|| Instant::now() + GATHER_TIMEOUT);
            }
        }
        under_way.try_collect::<()>().await?;
        let is_last = self.is_alone();
        match &self.handover {
            Some(handover) if buffered_rows > 0 && buffered_bytes <= handover.max_bytes && handover.claim(is_last) => {
                let rows = self.meter.time(|| without_large_dictionaries(&Batch::concat_coded(&buffer)?))?;
                handover.send(rows, is_last).await
            }
            _ => self.deliver(buffer, turn, is_last).await,
        }
    }

    async fn deliver(&self, batches: Vec<Batch>, turn: u16, is_last: bool) -> Result<()> {
        if batches.is_empty() {
            return Ok(());
        }
        let batch = self.meter.time(|| Batch::concat_coded(&batches))?;
        drop(batches);
        if self.is_broadcast {
            self.direct().broadcast(&batch, is_last).await
        } else {
            self.direct().send(turn.into(), &batch, is_last).await
        }
    }
}
