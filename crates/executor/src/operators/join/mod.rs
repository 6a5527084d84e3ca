//! The hash join, of every kind, in bounded memory. A join without keys is the case in which all rows have one key.
//!
//! The build side is collected (`build`) and becomes a `table`. There each row's key is reduced to one 64-bit code
//! (`keys`), and an `index` maps codes to groups of rows with equal keys. Workers then `probe` the table with whole
//! batches. If the build side does not fit in memory, or is far too large for the cache, both sides are split into
//! `partitions`, and the workers join those afterwards, one at a time (`spill`). In a large cluster, one segment may
//! make a `packed` table for all.
//!
//! Invariant: a probe row and a build row with equal keys are always in the same partition, so each partition is
//! a complete join by itself, whatever its kind.

mod agreement;
mod band;
mod barrier;
mod build;
mod by_arms;
mod columns;
mod disjunction;
mod filters;
mod gatherer;
mod index;
mod key_set;
mod keys;
mod known_values;
mod lines;
mod named_keys;
mod narrow_limits;
mod one_sided;
mod packed;
mod pages;
mod pairs;
mod partitions;
mod perfect_hash;
mod prefilter;
mod probe;
mod scale;
mod search;
mod sparse_bits;
mod spec;
mod spill;
mod sweep;
mod table;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use futures::TryStreamExt;
use memory::Account;
use model::{Batch, Result};

pub use self::agreement::is_true_everywhere;
use self::barrier::Ticket;
pub use self::build::{Builder, MANY_PROBES};
pub use self::filters::{FilterCollector, ReadyFilter};
pub use self::named_keys::NamedKeys;
pub use self::packed::{BuiltOnce, Header, PackedColumnCoding, PackedColumnFormat, build_once};
use self::partitions::Splitter;
pub use self::perfect_hash::PerfectHash;
pub use self::prefilter::{PrefilterWriter, apply_filter};
use self::probe::Prober;
use self::spec::JoinSpec;
use self::spill::PartitionedJoin;
use self::table::Table;
use crate::stream::{self, Messages, Output, Rows};

/// What a join needs in order to finish by spilling: a buffer to partition through, and a chunk of its build side.
pub const MINIMUM_BYTES: usize = partitions::BUFFER_BYTES + spill::CHUNK_BYTES;

/// A join whose build side is complete.
pub struct Built {
    spec: Arc<JoinSpec>,
    memory: Account,
    /// The rows of the partitions that stayed in memory.
    table: Arc<Table>,
    spilled: Option<Spilled>,
}

#[derive(Clone)]
struct Spilled {
    /// The partitions below this number are in memory.
    resident: usize,
    partitions: Arc<PartitionedJoin>,
}

impl Built {
    /// Whether probing leaves this build side unchanged, so that it can be probed again.
    pub fn is_reusable(&self) -> bool {
        self.spilled.is_none() && !self.spec.tracks_build_rows()
    }

    /// The same build side for another probe side, if probing leaves it unchanged. It must not have been probed itself.
    pub fn for_another_probe(&self) -> Result<Option<Built>> {
        if self.spec.tracks_build_rows() {
            return Ok(None);
        }
        let again = |Spilled { resident, partitions }: &Spilled| -> Result<Spilled> {
            Ok(Spilled { resident: *resident, partitions: Arc::new(partitions.for_another_probe(&self.memory)?) })
        };
        let spilled = self.spilled.as_ref().map(again).transpose()?;
        Ok(Some(Built { spec: self.spec.clone(), memory: self.memory.clone(), table: self.table.clone(), spilled }))
    }

    /// The rows and bytes that each probe side makes it read back and index.
    pub fn partitioned_size(&self) -> Option<(u64, u64)> {
        let store = &self.spilled.as_ref()?.partitions.build.store;
        Some((store.rows(), store.flat_bytes()))
    }

    /// Counts the nanoseconds that workers spend on that.
    pub fn reload_nanos(&self) -> Option<Arc<AtomicU64>> {
        Some(self.spilled.as_ref()?.partitions.reload_nanos.clone())
    }

    /// Whether the whole probe side will be stored in partitions before any of it is joined.
    pub fn stores_probe_side(&self) -> bool {
        self.spilled.as_ref().is_some_and(|spilled| spilled.resident == 0)
    }

    /// Whether the probe side need not even be read.
    pub fn outputs_nothing(&self) -> bool {
        self.table.is_empty() && self.spilled.is_none() && !self.spec.outputs_unmatched_probe_rows()
    }
}

/// One worker's part of the probe side.
pub enum ProbeInput {
    Rows(Rows),
    /// Only for a join that [`Built::stores_probe_side`].
    Messages(Messages),
}

pub fn probe(built: Arc<Built>, input: Vec<ProbeInput>) -> Vec<Rows> {
    let tickets = barrier::tickets(input.len());
    let worker = |(number, (input, mut ticket)): (usize, (ProbeInput, Ticket))| {
        let built = built.clone();
        stream::generate(move |output| async move {
            match input {
                ProbeInput::Rows(rows) => probe_resident(&built, rows, &output).await?,
                ProbeInput::Messages(messages) => store_messages(&built, messages).await?,
            }
            let is_last = ticket.arrive();
            if is_last {
                probe::emit_build_rows(&built.spec, &built.table, &output).await?;
            }
            let Some(Spilled { partitions, .. }) = built.spilled.clone() else { return Ok(()) };
            let spec = built.spec.clone();
            let memory = built.memory.clone();
            // The other partitions need the table's memory.
            drop(built);
            if is_last {
                ticket.open();
            } else if !(ticket.wait().await && partitions.has_room_for(number + 2, &memory)) {
                return Ok(());
            }
            partitions.join(&spec, &memory, &output).await
        })
    };
    input.into_iter().zip(tickets).enumerate().map(worker).collect()
}

async fn probe_resident(built: &Built, mut rows: Rows, output: &Output) -> Result<()> {
    let mut prober = Prober::new(&built.spec, &built.table, &built.memory);
    let mut probe = async |batch: Batch| prober.probe(&batch, None, true, output).await;
    let mut pending = Vec::new();
    let Some(spilled) = &built.spilled else {
        while let Some(batch) = next_arranged(built, &mut rows, &mut pending).await? {
            probe(batch).await?;
        }
        return Ok(());
    };
    let mut splitter = Splitter::new(spilled.partitions.probe.clone(), &built.memory)?;
    loop {
        let next = next_arranged(built, &mut rows, &mut pending).await?;
        if let Some(batch) = &next {
            splitter.push(&built.spec.probe, batch, spilled.resident)?;
        }
        if next.is_none() || splitter.is_full() {
            for batch in splitter.flush(spilled.resident)? {
                probe(batch).await?;
            }
        }
        if next.is_none() {
            return Ok(());
        }
    }
}

async fn store_messages(built: &Built, mut messages: Messages) -> Result<()> {
    let spilled = built.spilled.as_ref().filter(|_| built.stores_probe_side()).expect("no partition is resident");
    let side = &built.spec.probe;
    let mut splitter = Splitter::new(spilled.partitions.probe.clone(), &built.memory)?;
    while let Some(message) = messages.try_next().await? {
        if let Some(arranged) = side.arrange_message(&message) {
            splitter.push_message(side, arranged);
            splitter.flush_if_full()?;
            continue;
        }
        for batch in message.into_batches() {
            let mut pending = vec![batch?];
            while let Some(arranged) = side.arrange_next(&mut pending)? {
                splitter.push(side, &arranged, 0)?;
                splitter.flush_if_full()?;
            }
        }
    }
    splitter.flush(0).map(drop)
}

async fn next_arranged(built: &Built, rows: &mut Rows, pending: &mut Vec<Batch>) -> Result<Option<Batch>> {
    if pending.is_empty() {
        pending.extend(rows.try_next().await?);
    }
    built.spec.probe.arrange_next(pending)
}
