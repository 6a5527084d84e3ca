//! Lets a result go on from where it stopped, when its query has to be run again after some rows have been sent.
//!
//! A second run reads the same snapshot, but it need not give the same rows in the same order: segments interleave by
//! chance, ties fall differently, and floats are added in another order. So nothing is assumed about it, and everything is checked.
//!
//! Rows with equal sort keys are *peers*. In a result without an order, all rows are peers. [`SentRows`] keeps a
//! [`fingerprint`] of each peer of the last row that was sent, and one digest of all the rows before those. The new run
//! must begin with rows that have that digest. Among the peers that follow, it must have a match for each fingerprint.
//! The peers without a match are held back until all matches have been found, and then the result goes on with them.
//!
//! Invariant: whenever a row is sent, it and all the rows before it begin the latest run's result, but for the order of
//! peers. That is one valid result. If the new run does not allow this, the query fails with 40001 and sends nothing more.
//!
//! A row counts as sent once it is in the outlet's spool, which outlives the attempts.

pub(crate) mod fingerprint;
mod order;
mod subtract;
#[cfg(test)]
mod tests;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use memory::{Account, Reservation};
use model::batch::comparable;
use model::{Batch, Result, Retry, SqlError};
use spill::SpillFile;

use fingerprint::{Digest, Fingerprint};
pub(crate) use order::expose_sort_keys;
use subtract::{BufferedWriter, Setup, Subtraction};

/// So many bytes of rows are kept as they are, so that a small result is never fingerprinted.
const DEFERRED_BYTES: usize = 1 << 20;

pub(crate) type Batches<'a> = BoxStream<'a, Result<Batch>>;

/// What is remembered of the rows that have been sent. Its memory is bounded, and it takes 16 bytes of disk for each peer.
pub(crate) struct SentRows {
    keys: SortKeys,
    setup: Setup,
    /// The rows that have not been fingerprinted yet, which come after all others.
    deferred: Vec<Batch>,
    deferred_memory: Reservation,
    all: Digest,
    before_peers: Digest,
    /// The fingerprint of the last row's sort keys, if there is a row.
    last_key: Option<Fingerprint>,
    peers: FingerprintLog,
    keeps_order: bool,
}

#[derive(Clone)]
struct SortKeys {
    positions: Vec<usize>,
    seed: u64,
}

#[derive(Default)]
struct FingerprintLog {
    /// There is one for each time that the log has been read.
    files: Vec<SpillFile>,
    writer: Option<BufferedWriter>,
}

impl SentRows {
    /// `key_positions` says which of the columns are the sort keys.
    pub(crate) fn new(key_positions: Vec<usize>, memory: &Account, force_spill: bool) -> Self {
        let seed = rand::random();
        let max_in_memory = if force_spill { subtract::MIN_IN_MEMORY } else { subtract::MAX_IN_MEMORY };
        Self {
            keys: SortKeys { positions: key_positions, seed },
            setup: Setup { memory: memory.clone(), seed, max_in_memory },
            deferred: Vec::new(),
            deferred_memory: memory.reservation(),
            all: Digest::default(),
            before_peers: Digest::default(),
            last_key: None,
            peers: FingerprintLog::default(),
            keeps_order: false,
        }
    }

    /// For a result whose sort keys are not known. The rest has the order of the new run, or else it is refused.
    pub(crate) fn keeping_order(memory: &Account) -> Self {
        Self { keeps_order: true, ..Self::new(Vec::new(), memory, false) }
    }

    pub(crate) fn key_positions(&self) -> &[usize] {
        &self.keys.positions
    }

    /// Notes that these rows have been sent too. After an error, nothing here can be trusted.
    pub(crate) fn add(&mut self, batch: &Batch) -> Result<()> {
        self.deferred.push(batch.clone());
        let bytes = self.deferred_memory.size() + batch.held_bytes();
        if self.all.rows == 0 && bytes <= DEFERRED_BYTES && self.deferred_memory.try_resize(bytes) {
            return Ok(());
        }
        self.record_deferred()
    }

    fn record_deferred(&mut self) -> Result<()> {
        for batch in std::mem::take(&mut self.deferred).iter().filter(|batch| batch.rows() > 0) {
            let fingerprints = fingerprint::of_rows(batch, self.setup.seed)?;
            let last_key = self.keys.of_row(batch, batch.rows() - 1)?;
            let (earlier, peers) = fingerprints.split_at(self.keys.first_where(batch, |key| key == last_key)?);
            self.all.add(earlier);
            if self.last_key.replace(last_key) != Some(last_key) {
                self.before_peers = self.all;
                self.peers = FingerprintLog::default();
            }
            self.all.add(peers);
            self.peers.append(peers, &self.setup.memory)?;
        }
        self.deferred_memory.require(0)
    }

    /// Takes all the rows of a new run, and returns those that are still to be sent.
    pub(crate) fn rest_of<'a>(&mut self, run: Batches<'a>) -> Result<Batches<'a>> {
        self.record_deferred()?;
        let Some(last_key) = self.last_key else { return Ok(run) };
        let catch_up = CatchUp {
            keys: self.keys.clone(),
            setup: self.setup.clone(),
            before_peers: self.before_peers,
            last_key,
            peers: self.peers.read()?,
            keeps_order: self.keeps_order,
        };
        Ok(stream::once(catch_up.run(run)).try_flatten().boxed())
    }
}

impl FingerprintLog {
    fn append(&mut self, fingerprints: &[Fingerprint], memory: &Account) -> Result<()> {
        let writer = match &mut self.writer {
            Some(writer) => writer,
            none => none.insert(BufferedWriter::new(memory)?),
        };
        writer.write(subtract::batch_of(fingerprints))
    }

    fn read(&mut self) -> Result<Vec<SpillFile>> {
        self.files.extend(self.writer.take().map(BufferedWriter::finish).transpose()?);
        Ok(self.files.clone())
    }
}

impl SortKeys {
    /// Peers have the same, even if their keys print differently.
    fn of_row(&self, batch: &Batch, row: usize) -> Result<Fingerprint> {
        let keys = batch.project(&self.positions).slice(row, 1).flatten()?;
        Ok(fingerprint::of_rows(&Batch::new(keys.columns().iter().map(comparable).collect(), 1), self.seed)?[0])
    }

    /// Finds the first row whose keys pass a test, which those of all later rows must pass too.
    fn first_where(&self, batch: &Batch, test: impl Fn(Fingerprint) -> bool) -> Result<usize> {
        if test(self.of_row(batch, 0)?) {
            return Ok(0);
        }
        let mut range = 1..batch.rows();
        while !range.is_empty() {
            let middle = range.start.midpoint(range.end);
            range = if test(self.of_row(batch, middle)?) { range.start..middle } else { middle + 1..range.end };
        }
        Ok(range.start)
    }
}

/// What a new run must be seen to contain before the result may go on.
struct CatchUp {
    keys: SortKeys,
    setup: Setup,
    before_peers: Digest,
    last_key: Fingerprint,
    peers: Vec<SpillFile>,
    keeps_order: bool,
}

impl CatchUp {
    async fn run(self, mut run: Batches<'_>) -> Result<Batches<'_>> {
        let Self { keys, setup, before_peers, last_key, peers, keeps_order } = self;
        let mut skipped = Digest::default();
        let mut subtraction = Subtraction::new(peers, setup.clone()).await?;
        if keeps_order && !subtraction.keeps_order() {
            return Err(diverged());
        }
        let mut after_peers = None;
        while after_peers.is_none() && !subtraction.is_complete() {
            let Some(batch) = run.try_next().await? else { break };
            let skipping = (before_peers.rows - skipped.rows).min(batch.rows() as u64) as usize;
            skipped.add(&fingerprint::of_rows(&batch.slice(0, skipping), setup.seed)?);
            let batch = batch.slice(skipping, batch.rows() - skipping);
            if batch.rows() == 0 {
                continue;
            }
            if skipped != before_peers {
                return Err(diverged());
            }
            let begins_with_peer = keys.of_row(&batch, 0)? == last_key;
            let peers = if begins_with_peer { keys.first_where(&batch, |key| key != last_key)? } else { 0 };
            subtraction.push(&batch.slice(0, peers))?;
            after_peers = (peers < batch.rows()).then(|| batch.slice(peers, batch.rows() - peers));
        }
        let mut unsent = subtraction.finish().await?;
        if let Some(batch) = after_peers {
            unsent.write(batch)?;
        }
        Ok(read_back(&unsent.finish()?, setup.memory).chain(run).boxed())
    }
}

/// Reads a file without keeping its thread from other tasks.
fn read_back<'a>(file: &SpillFile, memory: Account) -> Batches<'a> {
    let mut reader = file.reader();
    let batches = stream::iter(std::iter::from_fn(move || memory.step(|| reader.next())));
    batches.then(|batch| futures::FutureExt::map(tokio::task::yield_now(), |()| batch)).boxed()
}

fn diverged() -> SqlError {
    SqlError::interrupted(DIVERGED)
        .retry(Retry::Never)
        .detail("The query was run again after a failure, and did not repeat the rows that had already been sent.")
}

const DIVERGED: &str = "could not continue the result after a segment was lost";

pub(crate) fn is_divergence(error: &SqlError) -> bool {
    error.message == DIVERGED
}
