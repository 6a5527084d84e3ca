//! COPY FROM, which runs in *rounds* so that a failover costs it only the round or two that were under way.
//!
//! To the segments each round is a statement of its own, which is mirrored when it ends and run again if it fails. A
//! round of files is some of the files. A round of a client's stream is a stretch of it, which the coordinator keeps
//! until the round has ended. The coordinator only cuts the client's bytes at the ends of rows; the segments parse them.
//!
//! A round leaves a file in each partition that it touches. So once a round has touched many, the later ones are longer.
//!
//! A segment has room for one long piece at a time. So such a piece ends its round, and the next round waits for that one.
//! Other streams [wait their turn](crate::long_row_turns).
//!
//! A running round holds memory that admission has promised it, and its client may be slow, or be waiting for another
//! of its own streams that is queued. So a round that has waited for its client ends early as soon as any query is
//! queued, and the load's later rounds are gathered on the coordinator's disk before they ask to be admitted.
//!
//! Invariant: each piece of the input is in exactly one round, and the transaction is told of no round until all of
//! them have succeeded.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use dispatch::{ClientStream, Delivery, Dispatch, Finished, QueryRecord, QueryState, Task};
use memory::Reservation;
use model::{Batch, QueryId, Result, SqlError};
use monitor::{CopyProgress, Handle};
use plan::logical::CopyIn;
use plan::{CopyOptions, LoadFile};
use tokio::sync::{mpsc, oneshot};

use crate::long_row_turns::{LongRowTurns, Turn};
use crate::written::Written;

/// Two pieces' worth for the buffer that is being cut, which doubles; one waiting for the channel; one in it; and two
/// on their way from there into the plan.
const PIECES_HELD: usize = 6;
/// No longer piece is sent on. Text beyond that is held only by the buffer and the parser, so many times over.
const MAX_SENT_BYTES: usize = 32 << 20;
const UNSENT_COPIES: usize = 3;
/// While a stream waits for its turn, it has only its buffer.
const WAITING_COPIES: usize = 2;
/// A stream that has no more than this to cut never waits for a turn.
const SHORT_BYTES: usize = 1 << 20;
/// A stream gives up its turn once it has waited this long, in all, for the next so many bytes. Its client is slow, or is
/// feeding another stream.
const TURN_TIMEOUT: Duration = Duration::from_secs(1);
const TURN_BYTES: usize = 4 << 20;
/// Files need not be kept, so their rounds can be this much longer than a stream's.
pub(crate) const FILE_ROUND_FACTOR: u64 = 4;

/// A round is once more as long for every so many partitions that it is expected to touch.
const PARTITIONS_A_ROUND: u64 = 16;

/// A round gives way to queued queries once it has waited this long for its client, in all.
const CLIENT_TIMEOUT: Duration = Duration::from_millis(250);

/// The client's side of a COPY.
pub trait CopySource: Send {
    /// Tells the client to start sending.
    fn begin(&mut self, options: &CopyOptions, columns: usize) -> impl Future<Output = Result<()>> + Send;
    /// At most [`copy::PIECE_BYTES`]. `None` only when the client says that it is done. A client that vanishes is an error.
    fn next(&mut self) -> impl Future<Output = Result<Option<Bytes>>> + Send;
}

/// What a load reads.
pub(crate) enum Input {
    /// All that its statement names.
    Whole,
    /// Only these files, as one round.
    Files(Vec<LoadFile>),
}

pub(crate) struct Load<'a> {
    pub dispatch: &'a Dispatch,
    pub copy: &'a CopyIn,
    pub session: &'a Handle,
    pub turns: &'a LongRowTurns,
    /// How much of a client's stream makes a round.
    pub round_bytes: u64,
    /// The same for a round that is gathered. It is finite even in a load that would otherwise be one round.
    pub gathered_bytes: u64,
    /// The most partitions that a round has touched on one segment.
    pub partitions: AtomicU64,
}

/// A round that has been started.
struct Round {
    query: QueryId,
    task: Task<Result<Finished>>,
    /// Is dropped when the round has ended.
    _running: Option<oneshot::Sender<()>>,
}

/// The client's side of the round that is taking its data.
struct Feed {
    /// `None` once the round has been ended early.
    sender: Option<mpsc::Sender<Result<Batch>>>,
    record: Arc<QueryRecord>,
    /// How long the round has waited for the client.
    waited: Duration,
}

impl Load<'_> {
    pub async fn read_files(&self, input: Input) -> Result<Written> {
        let rounds = match input {
            Input::Whole => self.dispatch.rounds_of_files(self.round_bytes.saturating_mul(FILE_ROUND_FACTOR)).await?,
            Input::Files(files) => vec![files],
        };
        let bytes_of = |files: &Vec<LoadFile>| files.iter().map(|file| file.version.bytes).sum::<u64>();
        self.show_progress(|progress| progress.total_bytes = rounds.iter().map(bytes_of).sum());
        let mut written = Written::default();
        let mut bytes_read = 0;
        let mut rounds = rounds.into_iter().enumerate();
        while let Some((position, mut files)) = rounds.next() {
            files.extend(rounds.by_ref().take(self.stretch() as usize - 1).flat_map(|(_, more)| more));
            self.show_progress(|progress| progress.bytes = bytes_read);
            bytes_read += bytes_of(&files);
            let dispatch = self.dispatch.round(position == 0, files);
            self.finish(Round::start(dispatch, None), &mut written).await?;
        }
        Ok(written)
    }

    /// A round begins as soon as the last has all of its data, so the client does not wait while that one is mirrored.
    pub async fn read_client(&self, client: &mut impl CopySource) -> Result<Written> {
        client.begin(&self.copy.options, self.copy.columns.len()).await?;
        // One round is being waited for, and one is in this channel.
        let (started, mut rounds) = mpsc::channel(1);
        let finish_all = async {
            let mut written = Written::default();
            while let Some(round) = rounds.recv().await {
                self.finish(round, &mut written).await?;
            }
            Ok(written)
        };
        Ok(tokio::try_join!(finish_all, self.start_rounds(client, started))?.0)
    }

    /// If this fails, a round may take the data that it has for complete. That round is never recorded.
    async fn start_rounds(&self, client: &mut impl CopySource, started: mpsc::Sender<Round>) -> Result<()> {
        let splitter = Some(copy::Splitter::of_stream(self.copy));
        let memory = self.dispatch.memory.reservation();
        let mut pieces = Pieces {
            client,
            splitter,
            divided: VecDeque::new(),
            memory,
            turn: None,
            pace: Pace::default(),
            in_flight: 0,
            load: self,
        };
        // A round is admitted only once it has data, so a client that dawdles before its first piece holds nothing.
        let mut next = pieces.next().await?;
        let mut is_first = true;
        let mut is_gathered = false;
        'rounds: while is_first || next.is_some() {
            let slot = started.reserve().await.map_err(|_| SqlError::internal("a load outlived its rounds"))?;
            let (sender, receiver) = mpsc::channel(1);
            let dispatch = self.dispatch.round(is_first, Vec::new());
            let mut feed = Feed { sender: Some(sender), record: dispatch.record.clone(), waited: Duration::ZERO };
            let (running, ended) = oneshot::channel();
            let round = Round::start(dispatch, Some(ClientStream { pieces: receiver, is_gathered }));
            slot.send(Round { _running: Some(running), ..round });
            is_first = false;
            let round_bytes = if is_gathered { self.gathered_bytes } else { self.round_bytes };
            let mut bytes = 0;
            while let Some(sender) = &feed.sender
                && let Some(piece) = next.take_if(|_| bytes < round_bytes.saturating_mul(self.stretch()))
            {
                let length = length_of(&piece);
                bytes += length as u64;
                // If the round has stopped listening, it has an error of its own to report.
                let _ = sender.send(Ok(piece)).await;
                if length > copy::LONG_PIECE_BYTES {
                    drop(feed);
                    let _ = ended.await;
                    next = pieces.next().await?;
                    continue 'rounds;
                }
                next = self.wait_for_client(pieces.next(), &mut feed).await?;
            }
            is_gathered |= feed.sender.is_none();
        }
        Ok(())
    }

    /// Waits for the next piece, and meanwhile ends the round if its wait holds up others.
    async fn wait_for_client<T>(&self, piece: impl Future<Output = T>, feed: &mut Feed) -> T {
        let mut piece = pin!(piece);
        loop {
            let began = Instant::now();
            let outcome = tokio::time::timeout(CLIENT_TIMEOUT, &mut piece).await;
            feed.waited += began.elapsed();
            let is_wanted = feed.waited >= CLIENT_TIMEOUT && self.dispatch.view.leader.has_queued_queries();
            feed.sender.take_if(|_| is_wanted && feed.record.status().state == QueryState::Running);
            if let Ok(piece) = outcome {
                return piece;
            }
        }
    }

    async fn finish(&self, round: Round, written: &mut Written) -> Result<()> {
        // Whoever watches adds the counters of the session's query to those of the rounds before it.
        self.session.activity().query = Some(round.query);
        self.show_progress(|progress| {
            progress.rows = written.rows;
            progress.rejected = written.rejected;
        });
        let outcome = round.task.await;
        let mut finished = outcome.map_err(interconnect::task_failed)??;
        self.dispatch.sequence_user.copy_values.end_round(round.query.number());
        let partitions = finished.reports.iter().map(|(_, report)| u64::from(report.storages_written));
        self.partitions.fetch_max(partitions.max().unwrap_or(0), Relaxed);
        let rows = finished.take_row_count().await?;
        written.add(&finished, rows);
        let Some(policy) = &self.copy.rejects else { return Ok(()) };
        let parsed: u64 = finished.reports.iter().map(|(_, report)| report.load.rows).sum();
        written.filtered += parsed.saturating_sub(rows);
        let yields = finished.reports.iter().filter_map(|(_, report)| report.file_yields.as_ref());
        yields.for_each(|yields| written.file_yields.merge(yields));
        policy.limit.check(written.rejected, None).map_err(|reached| reached.detail(written.reject_summary()))
    }

    /// How many times longer than usual a round should be.
    fn stretch(&self) -> u64 {
        (self.partitions.load(Relaxed) / PARTITIONS_A_ROUND).max(1)
    }

    fn show_progress(&self, change: impl FnOnce(&mut CopyProgress)) {
        if let Some(progress) = &mut self.session.activity().copy {
            change(progress);
        }
    }
}

impl Round {
    fn start(dispatch: Dispatch, client_data: Option<ClientStream>) -> Round {
        let query = dispatch.record.id();
        let task =
            Task::spawn(&dispatch.memory.clone(), async move { dispatch.run(&Delivery::Keep, client_data).await });
        Round { query, task, _running: None }
    }
}

/// A client's stream, cut at the ends of rows.
struct Pieces<'a, C> {
    client: &'a mut C,
    /// `None` once the client has said that it is done.
    splitter: Option<copy::Splitter>,
    /// What is left of a long piece.
    divided: VecDeque<Batch>,
    memory: Reservation,
    turn: Option<Turn>,
    pace: Pace,
    /// The length of the longest piece that may still be on its way to the segments.
    in_flight: usize,
    load: &'a Load<'a>,
}

/// How the client has kept up during a turn. Once it has been too slow, the rest of its row is read without one.
#[derive(Default)]
struct Pace {
    waited: Duration,
    bytes: usize,
}

impl<C: CopySource> Pieces<'_, C> {
    /// After a long piece, call it only once that piece's round has ended.
    async fn next(&mut self) -> Result<Option<Batch>> {
        if self.divided.is_empty() {
            self.turn = None;
            self.pace = Pace::default();
            match self.cut().await? {
                Some(piece) if length_of(&piece) > copy::LONG_PIECE_BYTES => {
                    self.take_turn().await;
                    self.divide(piece).await?;
                }
                piece => self.divided.extend(piece),
            }
        }
        let piece = self.divided.pop_front();
        let length = piece.as_ref().map_or(0, length_of);
        self.in_flight = if length > copy::LONG_PIECE_BYTES { 0 } else { self.in_flight.max(length) };
        Ok(piece)
    }

    async fn cut(&mut self) -> Result<Option<Batch>> {
        self.make_room(self.splitter.as_ref().map_or(0, copy::Splitter::pending_bytes)).await?;
        while let Some(pending) = self.splitter.as_ref().map(copy::Splitter::pending_bytes) {
            let Some(bytes) = self.receive().await? else { break };
            self.load.session.activity().add_copied(0, bytes.len() as u64);
            self.make_room(pending + bytes.len()).await?;
            if let Some(splitter) = &mut self.splitter
                && let Some(piece) = splitter.push(&bytes)?
            {
                return Ok(Some(piece));
            }
        }
        self.splitter.take().map_or(Ok(None), copy::Splitter::finish)
    }

    async fn receive(&mut self) -> Result<Option<Bytes>> {
        let mut bytes = pin!(self.client.next());
        if self.turn.is_some() {
            let began = Instant::now();
            let outcome = tokio::time::timeout(TURN_TIMEOUT.saturating_sub(self.pace.waited), &mut bytes).await;
            self.pace.waited += began.elapsed();
            if let Ok(received) = outcome {
                let received = received?;
                self.pace.bytes += received.as_ref().map_or(0, Bytes::len);
                if self.pace.bytes >= TURN_BYTES {
                    self.pace = Pace::default();
                }
                return Ok(received);
            }
            self.turn = None;
        }
        bytes.await
    }

    /// Reserves what it takes to cut and send so much text, and gives back the rest.
    async fn make_room(&mut self, pending: usize) -> Result<()> {
        let longest = pending.max(self.in_flight);
        let needed = PIECES_HELD * longest.min(MAX_SENT_BYTES) + UNSENT_COPIES * longest.saturating_sub(MAX_SENT_BYTES);
        let needed = needed.next_multiple_of(copy::PIECE_BYTES);
        let growth = needed.saturating_sub(self.memory.size());
        let may_take_turn = self.turn.is_none() && self.pace.waited < TURN_TIMEOUT;
        if may_take_turn && pending > SHORT_BYTES && self.load.turns.is_short_of(growth) {
            self.memory.require((WAITING_COPIES * pending).max(PIECES_HELD * self.in_flight))?;
            self.take_turn().await;
        }
        if needed == self.memory.size() { Ok(()) } else { self.memory.require(needed) }
    }

    async fn take_turn(&mut self) {
        if self.turn.is_none() {
            self.turn = Some(self.load.turns.wait().await);
        }
    }

    async fn divide(&mut self, piece: Batch) -> Result<()> {
        let copy = self.load.copy.clone();
        let context = self.load.dispatch.context.clone();
        let account = self.load.dispatch.memory.clone();
        let divide = move || account.guarded(|| copy::divide_long_piece(&piece, &copy, &context));
        self.divided = tokio::task::spawn_blocking(divide).await.map_err(interconnect::task_failed)??.into();
        Ok(())
    }
}

fn length_of(piece: &Batch) -> usize {
    copy::Piece::unpack(piece, 0).bytes.len()
}
