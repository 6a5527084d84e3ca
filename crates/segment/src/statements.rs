//! Runs a coordinator's statements at their snapshots.
//!
//! Invariant: a statement starts only once this copy has applied the last commit that its snapshot needs here.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use columnar::{FileList, FileSummary, Sketch, VisibleFile};
use executor::{Executor, Job, JobReport, NewFile, Role, RunJob, Tables};
use futures::future::{BoxFuture, ready};
use futures::{FutureExt, StreamExt, TryStreamExt};
use memory::{Broker, Throttle, charge_to_process, sharing_state};
use model::call::Address;
use model::{Claim, Result, Rule, SegmentStamp, Since, Site, SqlError, StatementNumber, StorageId};
use roaring::RoaringBitmap;
use segment_api::{Describe, Description, ListFiles, Measure, SliceSize};
use storage::{FileBuilder, Statement};
use tokio::runtime::Handle;

use crate::row_names::RowNamer;
use crate::server::Server;
use crate::{blocking, compaction, mirroring};

/// Bounds the sketches of others that are in memory ...
const SKETCHES_AT_ONCE: usize = 4;
/// ... unless they have no more than this many columns together. Those of a narrow table all come in one round trip.
const COLUMNS_AT_ONCE: usize = 512;
/// Less than the coordinator's own, so that one slow segment does not cost it the statistics of several.
const ONWARD_TIMEOUT: Duration = Duration::from_secs(4);
/// A storage's listing, if it has few files and no other statement has made it.
const LISTING_BYTES: usize = 1 << 10;
/// The two halves of a sample, and the sketch or the block of the file that is being read.
const OWN_SKETCHES: usize = 3;
/// The walk of a load folder may take this much without waiting for its turn ...
const SMALL_WALK_BYTES: usize = 512 << 10;
/// ... and takes about this much for the most files that a statement may read.
const LARGE_WALK_BYTES: usize = 24 << 20;

pub async fn run_job(
    server: Arc<Server>,
    executor: Arc<Executor>,
    broker: Arc<Broker>,
    call: RunJob,
) -> Result<Vec<(Site, JobReport)>> {
    let (RunJob { job, stamp, onward }, network) = (call, server.peers.network());
    let abandoned =
        server.orphans.abandoned(job.query.coordinator(), stamp.term, stamp.own.as_ref().map(|own| own.txn));
    let own = run_share(&server, &executor, broker, job.clone(), stamp);
    let work = futures::future::try_join(job.calls_onward(onward)?.send(network).try_concat(), own);
    let (mut reports, own) = tokio::select! {
        biased;
        outcome = work => outcome?,
        error = abandoned => return Err(error),
    };
    reports.push((Site::Segment(server.segment), own));
    Ok(reports)
}

async fn run_share(
    server: &Arc<Server>,
    executor: &Executor,
    broker: Arc<Broker>,
    job: Job,
    stamp: SegmentStamp,
) -> Result<JobReport> {
    let is_tentative = job.row_naming.as_ref().is_some_and(|naming| naming.is_tentative);
    let only_names = job.row_naming.as_ref().is_some_and(|naming| naming.only_names);
    let namer = job.row_naming.clone().map(|naming| RowNamer::new(naming, broker.clone(), job.terms));
    let tables = Arc::new(SegmentTables { is_tentative, namer, ..SegmentTables::at(server, stamp.clone()).await? });
    if let Some(terms) = job.terms {
        tables.statement.charge_to(terms.tenant.role);
    }
    if !job.kept_rounds.is_empty() {
        tables.statement.continue_after(&job.kept_rounds.iter().collect())?;
    }
    let role = Role::Segment { id: server.segment, tables: tables.clone(), load_folder: server.load_folder.clone() };
    let mut report = executor.run(job, role).await?;
    if stamp.mirror.is_some() {
        report.fired.insert(Rule::MirrorReads);
    }
    report.storages = tables.statement.storages_written();
    report.storages_written = report.storages.len() as u32;
    report.row_names = tables.namer.as_ref().and_then(RowNamer::take_names);
    if only_names && report.storages_written > 0 {
        return Ok(JobReport { wrote: false, ..report });
    }
    let wrote = if is_tentative { tables.statement.finish_tentatively() } else { tables.statement.finish() }?;
    if wrote {
        compaction::bundle_if_crowded(server, broker, stamp.clone()).await?;
    }
    // An earlier round may still be on its way to the mirror, even if the last wrote nothing here.
    if let Some(own) = stamp.own.filter(|own| wrote && own.is_mirrored || tables.statement.has_rounds()) {
        mirroring::mirror_work(server, stamp.epoch, own.txn).await?;
    }
    Ok(JobReport { wrote, ..report })
}

pub async fn describe(server: Arc<Server>, throttle: Arc<Throttle>, call: Describe) -> Result<Description> {
    let Describe { storages, stamp, onward, columns } = call;
    let tables = SegmentTables::at(&server, stamp).await?;
    let at_once = COLUMNS_AT_ONCE.checked_div(columns).unwrap_or(0).max(SKETCHES_AT_ONCE);
    let sketches = OWN_SKETCHES + onward.len().min(at_once);
    // The onward segments have higher numbers, so no two copies wait for each other's throttles.
    let permit = throttle.reserve(sketches * Description::bytes_for(columns) + storages.len() * LISTING_BYTES).await;
    let permit = Arc::new(permit);
    let storages = &storages;
    let own = async {
        let storages = storages.clone();
        // The thread goes on even if the call is given up.
        let permit = permit.clone();
        blocking(move || {
            let _permit = permit;
            Sketch::of_files(tables.files_of_all(&storages)?.iter())
        })
        .await
    };
    let network = server.peers.network();
    let ask = |(address, stamp): (Address, _)| async move {
        network.call(&address, &Describe { storages: storages.clone(), stamp, onward: Vec::new(), columns }).await.ok()
    };
    let others = futures::stream::iter(onward).map(ask).buffer_unordered(at_once);
    let (own, mut all) = tokio::join!(own, Description::of_all(others, ONWARD_TIMEOUT));
    all.sketch.merge(&own?);
    Ok(Description { slices: all.slices + 1, ..all })
}

pub async fn measure(server: Arc<Server>, throttle: Arc<Throttle>, call: Measure) -> Result<Vec<SliceSize>> {
    let tables = SegmentTables::at(&server, call.stamp).await?;
    let permit = throttle.reserve(call.storages.len() * LISTING_BYTES).await;
    let add = |size: SliceSize, file: &VisibleFile| SliceSize {
        rows: size.rows + file.live_rows(),
        deleted_rows: size.deleted_rows + u64::from(file.summary.rows) - file.live_rows(),
        bytes: size.bytes + file.summary.bytes,
        files: size.files + 1,
    };
    let size_of = move |storage| Ok(tables.files(storage)?.iter().fold(SliceSize::default(), add));
    blocking(move || {
        let _permit = permit;
        call.storages.into_iter().map(size_of).collect()
    })
    .await
}

/// Nobody knows how many files a walk will find. One that proves large is begun again when it has its turn, so that small ones
/// never wait for it.
pub async fn list_files(server: Arc<Server>, throttle: Arc<Throttle>, call: ListFiles) -> Result<Vec<copy::Listed>> {
    let folder = server.load_folder.clone();
    let list = move || copy::list_filtered(call.filter.as_ref(), |skip| folder.list(&call.pattern, skip));
    let trial = list.clone();
    if let Some(files) = copy::FolderThread::acquire().await.run(|| memory::if_small(SMALL_WALK_BYTES, trial)).await? {
        return Ok(files);
    }
    let permit = throttle.reserve(LARGE_WALK_BYTES).await;
    let list = move || {
        let _permit = permit;
        list()
    };
    copy::FolderThread::acquire().await.run(list).await
}

/// A [`Statement`] whose files start on their way to the mirror as soon as each is written.
pub struct SegmentTables {
    pub statement: Arc<Statement>,
    is_tentative: bool,
    namer: Option<RowNamer>,
    server: Arc<Server>,
    runtime: Handle,
}

impl SegmentTables {
    pub async fn at(server: &Arc<Server>, stamp: SegmentStamp) -> Result<SegmentTables> {
        let store = &server.store;
        let has_every_file = || store.file_counts().missing == 0;
        if server
            .admit(|replica| replica.may_run(&stamp, store.applied(), store.horizon(), has_every_file))
            .await
            .is_none()
        {
            let role = if stamp.mirror.is_some() { "mirror" } else { "primary" };
            return Err(SqlError::interrupted(format!("segment {} changed its {role}", server.segment)));
        }
        if let Some(oldest) = stamp.past.as_ref().and_then(|past| past.oldest()) {
            crate::history::await_indexes(server, oldest).await?;
        }
        let statement = match stamp.own.as_ref().map(|own| own.txn) {
            Some(txn) => server.unless_ended(txn, || Statement::begin(store, stamp))?,
            None => Statement::begin(store, stamp)?,
        };
        Ok(SegmentTables {
            statement,
            is_tentative: false,
            namer: None,
            server: server.clone(),
            runtime: Handle::current(),
        })
    }
}

/// The store outlives the query, so the memory guard must not unwind a change to it. The query pays for its listings.
impl Tables for SegmentTables {
    fn files(&self, storage: StorageId) -> Result<FileList> {
        sharing_state(|| self.statement.files(storage))
    }

    fn files_since(&self, storage: StorageId, since: Since) -> Result<FileList> {
        sharing_state(|| self.statement.files_since(storage, since))
    }

    fn deleted(&self, storage: StorageId) -> Result<BTreeMap<u32, RoaringBitmap>> {
        sharing_state(|| self.statement.deleted(storage))
    }

    fn is_tentative(&self) -> bool {
        self.is_tentative
    }

    fn end_round(&self) -> Result<()> {
        charge_to_process(|| self.statement.end_round(!self.is_tentative))
    }

    fn mirror_rounds(&self) -> BoxFuture<'static, bool> {
        let Ok((tenure, txn)) = self.statement.tenure_and_transaction() else { return ready(false).boxed() };
        let sending =
            charge_to_process(|| self.runtime.spawn(mirroring::mirror_rounds(self.server.clone(), tenure, txn)));
        sending.map(|is_mirrored| is_mirrored.unwrap_or(false)).boxed()
    }

    fn storages_written(&self) -> usize {
        charge_to_process(|| self.statement.storages_written().len())
    }

    fn end_plan(&self) -> Result<()> {
        self.namer.as_ref().map_or(Ok(()), |namer| charge_to_process(|| namer.name_rows_of(&self.statement)))
    }

    fn create_file(&self, storage: StorageId) -> Result<Box<dyn NewFile>> {
        let builder = charge_to_process(|| self.statement.create_file(storage))?;
        let statement = self.statement.number_of_new_rows();
        Ok(Box::new(MirroredFile { builder, statement, server: self.server.clone(), runtime: self.runtime.clone() }))
    }

    fn delete(&self, storage: StorageId, rows: BTreeMap<u32, RoaringBitmap>) -> Result<()> {
        charge_to_process(|| self.statement.delete(storage, rows))
    }
}

struct MirroredFile {
    builder: FileBuilder,
    statement: Option<StatementNumber>,
    server: Arc<Server>,
    runtime: Handle,
}

impl Write for MirroredFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        charge_to_process(|| self.builder.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        charge_to_process(|| self.builder.flush())
    }
}

impl NewFile for MirroredFile {
    fn finish(self: Box<Self>, summary: FileSummary) -> Result<()> {
        charge_to_process(|| {
            let is_compaction = self.builder.claim() >= Claim::Committed;
            if let Some(file) = self.builder.finish(summary)?.filter(|file| file.inline.is_none()) {
                self.runtime.spawn(mirroring::offer(self.server, file, is_compaction, self.statement));
            }
            Ok(())
        })
    }

    fn finish_patch(self: Box<Self>, summary: FileSummary, position: u32, changed: RoaringBitmap) -> Result<()> {
        charge_to_process(|| {
            let file = self.builder.finish_patch(summary, position, changed)?;
            if file.inline.is_none() {
                self.runtime.spawn(mirroring::offer(self.server, file, false, self.statement));
            }
            Ok(())
        })
    }
}
