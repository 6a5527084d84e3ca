//! The hash join, of every kind, in bounded memory. A join without keys is the case in which all rows have one key.
//!
//! The build side is collected (`build`) and becomes a `table`. There each row's key is reduced to one 64-bit code
//! (`keys`), and an `index` maps codes to groups of rows with equal keys. Workers then `probe` the table with whole
//! batches. If the build side does not fit, some partitions of both sides go to disk, and the last worker to
//! finish joins them afterwards (`spill`).
//!
//! Invariant: a probe row and a build row with equal keys are always in the same partition, so each partition is
//! a complete join by itself, whatever its kind.

mod agreement;
mod band;
mod build;
mod columns;
mod filters;
mod gatherer;
mod index;
mod key_set;
mod keys;
mod lines;
mod one_sided;
mod pairs;
mod probe;
mod spec;
mod spill;
mod table;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::AcqRel};

use futures::TryStreamExt;
use memory::Account;
use model::{Batch, Result};

pub use self::agreement::is_true_everywhere;
pub use self::build::Builder;
pub use self::filters::ReadyFilter;
use self::probe::Prober;
use self::spec::JoinSpec;
use self::spill::{PartitionFiles, Splitter};
use self::table::Table;
use crate::stream::{self, Output, Rows};

/// What a join needs in order to finish by spilling: a buffer to partition through, and a chunk of its build side.
pub const MINIMUM_BYTES: usize = spill::BUFFER_BYTES + spill::CHUNK_BYTES;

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
    build: Arc<PartitionFiles>,
    probe: Arc<PartitionFiles>,
}

impl Built {
    /// Whether probing leaves this build side unchanged, so that it can be probed again.
    pub fn is_reusable(&self) -> bool {
        self.spilled.is_none() && !self.spec.tracks_build_rows()
    }

    /// Whether the probe side need not even be read.
    pub fn outputs_nothing(&self) -> bool {
        self.table.is_empty() && self.spilled.is_none() && !self.spec.outputs_unmatched_probe_rows()
    }
}

pub fn probe(built: Arc<Built>, input: Vec<Rows>) -> Vec<Rows> {
    let workers_left = Arc::new(AtomicUsize::new(input.len()));
    let worker = |rows| {
        let built = built.clone();
        let workers_left = workers_left.clone();
        stream::generate(|output| async move {
            probe_resident(&built, rows, &output).await?;
            // A worker that fails or is dropped never counts down, so no row is wrongly reported as unmatched.
            if workers_left.fetch_sub(1, AcqRel) > 1 {
                return Ok(());
            }
            probe::emit_build_rows(&built.spec, &built.table, &output).await?;
            let spec = built.spec.clone();
            let memory = built.memory.clone();
            let spilled = built.spilled.clone();
            // The spilled partitions need the table's memory.
            drop(built);
            match spilled {
                Some(spilled) => spill::join_partitions(&spec, &memory, &spilled.build, &spilled.probe, &output).await,
                None => Ok(()),
            }
        })
    };
    input.into_iter().map(worker).collect()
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
    let mut splitter = Splitter::new(spilled.probe.clone(), &built.memory)?;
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

async fn next_arranged(built: &Built, rows: &mut Rows, pending: &mut Vec<Batch>) -> Result<Option<Batch>> {
    if pending.is_empty() {
        pending.extend(rows.try_next().await?);
    }
    built.spec.probe.arrange_next(pending)
}
