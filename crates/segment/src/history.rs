//! A copy's share of undo: clones, the timeline's pages, and the upkeep of its [undo log](storage::UndoLog).

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use arrow::array::{AsArray, BinaryArray};
use bytes::Bytes;
use columnar::WriteOptions;
use memory::Broker;
use model::call::{Call, TrafficClass};
use model::{Batch, Claim, ColumnNumber, CommitNumber, Result, SegmentId, Site, SqlError, Type};
use protocol::{CloneStorages, Cloned, Place, ReadPage, WritePage};
use storage::{Chunk, ChunkId, FileRecord};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::backfill::Backfill;
use crate::compaction::Rewrite;
use crate::peers::CHUNK_BYTES;
use crate::server::{Server, check_segment};
use crate::statements::SegmentTables;
use crate::{blocking, mirroring};

const PAGE_ROW_BYTES: usize = 16 << 10;
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How soon the other copies are asked again for what they did not have.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);
const LIST_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a read of the past waits for a copy that is still fetching its history.
const INDEX_TIMEOUT: Duration = Duration::from_secs(20);
/// A copy that does not answer may have what is lacking. But one that is lost for good must not keep this one suspect.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(300);
/// A chunk may be rewritten while it is fetched, so one failure says little.
const MAX_FAILURES: u32 = 5;

/// Asks another copy which chunks it has.
pub struct ListChunks {
    pub(crate) segment: SegmentId,
}

impl Call for ListChunks {
    type Reply = Vec<ChunkId>;
    const NAME: &'static str = "list_chunks";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Files;
}

/// A part of a chunk's index. It is short only at the end.
pub struct ReadIndex {
    pub(crate) segment: SegmentId,
    pub(crate) chunk: ChunkId,
    pub(crate) offset: u64,
}

impl Call for ReadIndex {
    type Reply = Bytes;
    const NAME: &'static str = "read_index";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Files;
}

pub async fn clone_storages(server: Arc<Server>, call: CloneStorages) -> Result<Cloned> {
    let CloneStorages { pairs, stamp, role } = call;
    let statement = SegmentTables::at(&server, stamp.clone()).await?.statement;
    if let Some(role) = role {
        statement.charge_to(role);
    }
    let cloned = blocking(move || Ok(Cloned { rows: statement.clone_storages(&pairs)?, wrote: statement.finish()? }));
    let cloned = cloned.await?;
    if let Some(own) = stamp.own.filter(|own| own.is_mirrored && cloned.wrote) {
        mirroring::mirror_work(&server, stamp.epoch, own.txn).await?;
    }
    Ok(cloned)
}

/// A part of a page is one column file, so it has the checksums and the repairs that any has.
pub async fn write_page(server: Arc<Server>, broker: Arc<Broker>, call: WritePage) -> Result<()> {
    let WritePage { storage, bytes, stamp } = call;
    let tables = SegmentTables::at(&server, stamp).await?;
    tables.statement.begin_page();
    blocking(move || {
        let mut batches =
            bytes.chunks(PAGE_ROW_BYTES).map(|row| Batch::new(vec![Arc::new(BinaryArray::from(vec![row]))], 1));
        let rewrite = Rewrite {
            tables: &tables,
            storage,
            columns: vec![(ColumnNumber(1), Type::Bytea)],
            key: &[],
            options: WriteOptions::default(),
            memory: broker.maintenance_account(),
            cancelled: CancellationToken::new(),
        };
        rewrite.write(|| Ok(batches.next()))?;
        tables.statement.finish().map(drop)
    })
    .await
}

pub async fn read_page(server: Arc<Server>, broker: Arc<Broker>, call: ReadPage) -> Result<Option<Arc<[u8]>>> {
    let statement = SegmentTables::at(&server, call.stamp).await?.statement;
    blocking(move || {
        let Some(file) = statement.files(call.storage)?.get(call.part as usize).cloned() else { return Ok(None) };
        let memory = broker.maintenance_account();
        let mut rows = columnar::live_rows_as_written([file].into(), &memory)?;
        let mut bytes = Vec::new();
        while let Some(batch) = rows.next()? {
            let batch = batch.flatten()?;
            let column = batch.columns().first().and_then(|column| column.as_binary_opt::<i32>());
            let column = column.ok_or_else(|| SqlError::internal("that storage is not a page of the timeline"))?;
            column.iter().flatten().for_each(|row| bytes.extend_from_slice(row));
        }
        Ok(Some(bytes.into()))
    })
    .await
}

pub async fn list_chunks(server: Arc<Server>, call: ListChunks) -> Result<Vec<ChunkId>> {
    check_segment(server.segment, call.segment)?;
    Ok(server.store.files().undo_log().offered())
}

pub async fn read_index(server: Arc<Server>, call: ReadIndex) -> Result<Bytes> {
    check_segment(server.segment, call.segment)?;
    blocking(move || server.store.files().undo_log().read_index(call.chunk, call.offset, CHUNK_BYTES)).await
}

/// Returns once the copy has the indexes that a read at `commit` needs, or knows that it never will.
pub async fn await_indexes(server: &Server, commit: CommitNumber) -> Result<()> {
    let deadline = Instant::now() + INDEX_TIMEOUT;
    while server.store.awaits_history_after(commit) {
        if Instant::now() >= deadline {
            return Err(
                SqlError::unavailable(Site::Segment(server.segment)).detail("It is still fetching its history.")
            );
        }
        sleep(CHECK_INTERVAL / 5).await;
    }
    Ok(())
}

/// It has a task of its own, so that a long merge does not hold the horizon back.
pub async fn prune(server: &Server) -> Infallible {
    loop {
        sleep(CHECK_INTERVAL).await;
        let store = server.store.clone();
        if let Err(error) = blocking(move || store.tidy_history()).await {
            tracing::warn!(%error, "could not prune history");
            sleep(RETRY_INTERVAL / 10).await;
        }
    }
}

/// Fetches the history that this copy lacks. Until it has, or the others have said that they lack it too, it is suspect.
pub async fn repair(server: &Server) -> Infallible {
    let log = server.store.files().undo_log();
    let mut failures = 0;
    let mut silent_since = None;
    let mut retry_at = Instant::now();
    loop {
        sleep(CHECK_INTERVAL).await;
        let is_whole = || server.store.gap_in_history(CommitNumber(0)).is_none() && log.partial_chunks().is_empty();
        if is_whole() {
            log.note_beyond_repair(false);
            silent_since = None;
            continue;
        }
        let is_due = server.store.lacks_history() || Instant::now() >= retry_at;
        if !is_due || server.replica.borrow().needs_manifest(server.store.applied()) {
            continue;
        }
        let indexes = fetch_indexes(server).await;
        let files = fetch_files(server).await;
        if is_whole() || (indexes.is_ok() && matches!(files, Ok(Attempt::PutOff))) {
            failures = 0;
            silent_since = None;
            continue;
        }
        if let Err(error) = indexes.and(files) {
            tracing::debug!(%error, "could not fetch history");
        }
        if have_all_answered(server).await || silent_since.get_or_insert_with(Instant::now).elapsed() > SILENCE_TIMEOUT
        {
            failures += 1;
        }
        if failures >= MAX_FAILURES {
            tracing::warn!("some history is lost: no other copy can supply it, or there is no room for it");
            log.note_beyond_repair(true);
            retry_at = Instant::now() + RETRY_INTERVAL;
            failures = 0;
        }
    }
}

enum Attempt {
    Done,
    /// The files of tables are still missing, or the leader wants no backfill yet.
    PutOff,
}

async fn chunks_of(server: &Server, place: Place) -> Option<Vec<ChunkId>> {
    timeout(LIST_TIMEOUT, server.peers.call(place, &ListChunks { segment: server.segment })).await.ok()?.ok()
}

async fn have_all_answered(server: &Server) -> bool {
    let answers = futures::future::join_all(server.peers.places().into_iter().map(|place| chunks_of(server, place)));
    answers.await.iter().all(Option::is_some)
}

async fn fetch_indexes(server: &Server) -> Result<()> {
    let mut outcome = Ok(());
    for place in server.peers.places() {
        if server.store.gap_in_history(CommitNumber(0)).is_none() {
            break;
        }
        for chunk in chunks_of(server, place).await.unwrap_or_default() {
            if server.store.gap_in_history(chunk.after).is_some_and(|gap| gap <= chunk.through) {
                outcome = outcome.and(fetch_index(server, place, chunk).await);
            }
        }
    }
    outcome
}

async fn fetch_index(server: &Server, place: Place, chunk: ChunkId) -> Result<()> {
    let mut draft = server.fetcher.new_draft(Claim::Committed).await?;
    loop {
        let call = ReadIndex { segment: server.segment, chunk, offset: draft.length() };
        let bytes = server.peers.read(place, TrafficClass::Files, &call).await?;
        let is_last = bytes.len() < CHUNK_BYTES;
        draft = server.fetcher.append(draft, bytes).await?;
        if is_last {
            let store = server.store.clone();
            return blocking(move || store.adopt_chunk(chunk, &draft)).await;
        }
    }
}

/// The files of tables come first, since the segment has only one whole copy until those are here.
async fn fetch_files(server: &Server) -> Result<Attempt> {
    let may_go_on = || !server.defers_backfill.load(Ordering::Relaxed) && server.store.file_counts().missing == 0;
    let log = server.store.files().undo_log();
    let failure = parking_lot::Mutex::new(None);
    // The newest are the likeliest to be wanted, and the last to be pruned.
    let mut chunks = log.partial_chunks();
    while let Some(chunk) = chunks.pop() {
        let lacking = || {
            let store = server.store.clone();
            let chunk = chunk.clone();
            blocking(move || store.complete_chunk(&chunk))
        };
        let files = lacking().await?;
        let fetch = async |file: Arc<FileRecord>| {
            fetch_file(server, &chunk, &file).await.map_err(|error| *failure.lock() = Some(error)).is_ok()
        };
        let is_wanted = || may_go_on() && log.has_room() && !chunk.is_obsolete();
        Backfill::default().run(&files, server.backfill_rate, is_wanted, &fetch).await;
        if !files.is_empty() && !may_go_on() {
            return Ok(Attempt::PutOff);
        }
        if !files.is_empty() {
            lacking().await?;
        }
        chunks.retain(|chunk| !chunk.is_obsolete());
    }
    failure.into_inner().map_or(Ok(Attempt::Done), Err)
}

async fn fetch_file(server: &Server, chunk: &Arc<Chunk>, file: &Arc<FileRecord>) -> Result<()> {
    let mut outcome = Err(SqlError::interrupted("no other copy is known"));
    for source in server.peers.sources(server.peers.places(), file) {
        outcome =
            server.fetcher.download(&source, TrafficClass::Files, file, Claim::Load, &AtomicBool::new(false)).await;
        if outcome.is_ok() {
            break;
        }
    }
    let draft = outcome?;
    let store = server.store.clone();
    let chunk = chunk.clone();
    let file = file.clone();
    blocking(move || Ok(store.add_to_chunk(&chunk, &file, &draft)?)).await
}
