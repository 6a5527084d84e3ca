//! Reads the rows of a table's files that pass a plan's filters, touching as little as it can.
//!
//! Zones rule out whole files ([`skipping`]) and then blocks ([`prune`]), and key indexes rule out more ([`lookup`]) as each file is
//! opened ([`opening`]). The blocks that are left are handed to the workers' cursors a few at a time.
//! For each, a [`cursor`] decodes the columns that its [`filter`]s need, and the other columns only at the rows that pass.
//! Or else each cursor reads one of the [`ranges`] of a column.
//! What is not cached is requested by [`read_ahead`], and a cursor yields until it comes.
//!
//! A scan reads still less if it is told that only its first rows are wanted ([`top_n`]), or only its [`totals`].
//! A long one may be cut into [`round`]s, and may change its [`order`] for the sake of [`sharing`] the reads of another.

mod current_block;
mod cursor;
mod dictionaries;
mod encoded_filter;
mod fetch;
mod filter;
mod keeping;
mod key_directory;
mod lengths;
mod lookup;
mod opening;
mod order;
mod output;
mod prune;
mod ranges;
mod read_ahead;
mod reader;
mod requests;
mod round;
mod sample;
mod selection;
mod sharing;
mod skipping;
mod stripe;
mod tids;
mod top_n;
mod totals;

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use expr::{Column, ColumnId, Context};
use memory::{Account, Reservation};
use model::catalog::TableColumn;
use model::tid::Tid;
use model::{ColumnNumber, ObjectId, Result, Rule, Rules, SegmentId, SqlError, Type, Value};
use parking_lot::{Mutex, MutexGuard};
use plan::Stretch;
use plan::logical::ScanColumn;
use roaring::RoaringBitmap;

pub use cursor::ScanCursor;
use dictionaries::Dictionaries;
use filter::Filter;
pub use key_directory::forget_useless_key_directories;
use lookup::Lookup;
use opening::OpenFile;
pub use ranges::KeyRanges;
use read_ahead::ReadAhead;
pub(crate) use reader::BlockReader;
pub use round::{RoundEnd, ScanRound, digest_of, listings_differ};
pub use sharing::Sharing;
use sharing::{Membership, Visit, Visits, visit_around};
pub use top_n::TopN;
pub use totals::Total;

use crate::footer_cache::PartialFooter;
use crate::summaries::Summaries;
use crate::zone::{Verdict, Zone};
use crate::{FileList, KeyFilter, VisibleFile, deleted};

const MORSEL_BLOCKS: usize = 8;
const MORSEL_ROWS: u64 = (MORSEL_BLOCKS * model::batch::BATCH_ROWS) as u64;

/// What a scan reads, and what it outputs.
pub struct ScanRequest<'a> {
    pub files: FileList,
    /// Each partition's id, with the position in `files` at which its own end. Only a scan of `tableoid` needs them.
    pub partitions: Vec<(usize, ObjectId)>,
    pub plan: &'a plan::physical::Scan,
    /// Any of the plan's columns, in any order.
    pub output: &'a [ColumnId],
    pub segment: SegmentId,
    pub context: &'a Context,
    /// The run-time filters that are ready, with the scanned column of each. All but a complement reject NULLs.
    pub key_filters: Vec<(Vec<ColumnId>, Arc<KeyFilter>)>,
    pub memory: &'a Account,
}

/// Shared by the workers of a pipeline.
pub struct Scan {
    files: FileList,
    columns: Vec<(Type, ColumnOrigin)>,
    /// Positions in `columns`.
    output: Vec<usize>,
    filters: Vec<Filter>,
    /// The stored columns that the filters read, ascending.
    filtered: Vec<ColumnNumber>,
    lookup: Option<Lookup>,
    dictionaries: Dictionaries,
    read_ahead: ReadAhead,
    rules: Rules,
    memory: Account,
    queue: Mutex<Queue>,
    /// Not under the queue's lock, which may be held while a disk is read.
    rows_unread: AtomicU64,
    last_deletes: Mutex<Option<LoadedDeletes>>,
    top_n: OnceLock<Arc<TopN>>,
    totals: OnceLock<totals::Totals>,
    lengths_only: OnceLock<lengths::LengthsOnly>,
    membership: Membership,
}

/// The deleted rows of one file, so that they are not loaded again for each of its morsels.
struct LoadedDeletes {
    file: usize,
    rows: Option<Arc<RoaringBitmap>>,
    _held: Reservation,
}

enum ColumnOrigin {
    /// A stored column, with the value to use for files that were written before the column was added.
    Stored(ColumnNumber, Value),
    Constant(Value),
    RowId,
    Tid(SegmentId),
    PartitionId(Vec<(usize, ObjectId)>),
}

impl ColumnOrigin {
    fn number(&self) -> Option<ColumnNumber> {
        if let ColumnOrigin::Stored(number, _) = self { Some(*number) } else { None }
    }
}

/// Where one of the scan's columns comes from, in one file.
#[derive(Clone, Copy)]
enum Origin<'a> {
    /// Its position among the file's columns.
    File(usize),
    Constant(&'a Value),
    RowId,
    Tid(SegmentId),
    PartitionId(&'a [(usize, ObjectId)]),
}

#[derive(Default)]
struct Queue {
    files: VecDeque<QueuedFile>,
    rows: u64,
    round: Option<Arc<ScanRound>>,
    /// About how many blocks of that round have been handed out.
    round_blocks: usize,
    /// The parts of the table that `files` lie in. There are none while the scan has kept to the stored order.
    stretches: Vec<Stretch>,
    visits: Visits,
    /// Whether a cursor has asked for blocks. From then on the queue alone knows which have been handed out.
    has_begun: bool,
}

#[derive(Clone)]
struct QueuedFile {
    position: usize,
    /// The blocks that zones did not rule out and no cursor has taken, once the footer has been looked at.
    blocks: Option<VecDeque<u32>>,
    /// Whether Bloom filters have had their say on `blocks`.
    is_probed: bool,
    rows: u64,
    /// Under a [`top_n`], how early its best row may come.
    best_rank: i64,
}

/// What the queue gives a cursor.
enum Next {
    Morsel(Morsel),
    /// Nothing was left of the first file, and it has been dropped.
    Skipped,
    /// The first file must be opened.
    Unopened,
    End,
}

/// Some blocks of one file.
struct Morsel {
    file: usize,
    footer: Arc<PartialFooter>,
    /// For each of the scan's columns, its position among the file's if it is there.
    stored: Vec<Option<usize>>,
    deleted: Option<Arc<RoaringBitmap>>,
    blocks: Vec<u32>,
    visit: Option<Arc<Visit>>,
}

impl Scan {
    /// Prunes by the files' summaries, and opens none.
    pub fn new(request: ScanRequest<'_>) -> Result<Arc<Scan>> {
        let columns: Vec<Column> = request.plan.columns.iter().map(|(column, _)| *column).collect();
        let source = |(column, source): &(Column, ScanColumn)| match source {
            ScanColumn::Stored(stored) => (column.ty, ColumnOrigin::Stored(stored.number, stored.missing.clone())),
            ScanColumn::SegmentId => (column.ty, ColumnOrigin::Constant(Value::Int(request.segment.0.into()))),
            ScanColumn::RowId => (column.ty, ColumnOrigin::RowId),
            ScanColumn::Tid => (column.ty, ColumnOrigin::Tid(request.segment)),
            ScanColumn::PartitionId => (column.ty, ColumnOrigin::PartitionId(request.partitions.clone())),
        };
        let ids: Vec<ColumnId> = columns.iter().map(|column| column.id).collect();
        let filters = Filter::compile(&request.plan.filters, request.key_filters, &columns, request.context)?;
        let lookups = request.plan.filters.iter().filter_map(|condition| Lookup::of(condition, &ids));
        let lookup = Lookup::all(lookups.chain(filters.iter().filter_map(Filter::key_lookup)).collect());
        let scan = Scan {
            files: request.files,
            columns: request.plan.columns.iter().map(source).collect(),
            output: request.output.iter().map(|id| filter::position(&columns, *id)).collect::<Result<_>>()?,
            filters,
            filtered: Vec::new(),
            lookup: lookup.filter(|_| request.context.rules.is_enabled(Rule::BloomFilterPruning)),
            dictionaries: Dictionaries::new(columns.len()),
            read_ahead: ReadAhead::new(columns.len()),
            rules: request.context.rules.clone(),
            memory: request.memory.clone(),
            queue: Mutex::default(),
            rows_unread: AtomicU64::new(0),
            last_deletes: Mutex::default(),
            top_n: OnceLock::new(),
            totals: OnceLock::new(),
            lengths_only: OnceLock::new(),
            membership: Membership::default(),
        };
        scan.start()
    }

    fn unfiltered(
        files: FileList,
        columns: Vec<(Type, ColumnOrigin)>,
        rules: Rules,
        memory: &Account,
    ) -> Result<Arc<Scan>> {
        let output = (0..columns.len()).collect();
        let dictionaries = Dictionaries::new(columns.len());
        let read_ahead = ReadAhead::new(columns.len());
        let memory = memory.clone();
        let (filters, lookup, queue, rows_unread, last_deletes, top_n, totals) = Default::default();
        Scan {
            files,
            columns,
            output,
            filters,
            filtered: Vec::new(),
            lookup,
            dictionaries,
            read_ahead,
            rules,
            memory,
            queue,
            rows_unread,
            last_deletes,
            top_n,
            totals,
            lengths_only: OnceLock::new(),
            membership: Membership::default(),
        }
        .start()
    }

    fn start(mut self) -> Result<Arc<Scan>> {
        self.filtered = self.numbers_of(self.filters.iter().flat_map(|filter| &filter.columns).copied());
        self.lookup = self.lookup.take().map(|lookup| lookup.for_files(&self)).transpose()?.flatten();
        let queue = self.first_queue()?;
        (self.rows_unread, self.queue) = (queue.rows.into(), Mutex::new(queue));
        Ok(Arc::new(self))
    }

    /// About how many rows, before filters, no cursor has taken yet.
    pub fn rows_left(&self) -> u64 {
        self.queue.lock().rows
    }

    /// Returns [`Scan::rows_left`] plus the rows that cursors have taken but not yet read. It takes no lock.
    pub fn rows_unread(&self) -> u64 {
        self.rows_unread.load(Relaxed)
    }

    /// About how many more cursors could find work.
    pub fn morsels_left(&self) -> usize {
        self.rows_left().div_ceil(MORSEL_ROWS) as usize
    }

    /// Creates a cursor for one worker. The cursor holds no buffers until its first call of `next`.
    pub fn cursor(self: &Arc<Self>) -> ScanCursor {
        ScanCursor::new(self.clone(), None)
    }

    /// Locks the queue for a cursor.
    fn queue_to_read(&self) -> MutexGuard<'_, Queue> {
        let mut queue = self.queue.lock();
        queue.has_begun = true;
        queue
    }

    /// Locks the queue in order to change what the scan reads. `None` once a cursor has begun, since rows that it has
    /// taken could then be read again, or otherwise than the rest.
    fn queue_to_arrange(&self) -> Option<MutexGuard<'_, Queue>> {
        Some(self.queue.lock()).filter(|queue| !queue.has_begun)
    }

    /// Takes blocks of the queue's first file, provided that it is the one that is `open`.
    fn take_morsel(&self, open: Option<&OpenFile>) -> Result<Next> {
        let queue = &mut *self.queue_to_read();
        if queue.files.front().is_some_and(|queued| self.is_past_bound(queued)) {
            queue.files.clear();
            self.give_up(queue, queue.rows);
        }
        let first = queue.files.front().map(|queued| queued.position);
        let open = open.filter(|open| Some(open.position) == first);
        if first.is_some() && open.is_none() {
            return Ok(if queue.has_stopped() { Next::End } else { Next::Unopened });
        }
        let Some(max_blocks) = self.next_morsel_blocks(queue) else { return Ok(Next::End) };
        let Some((queued, open)) = queue.files.front_mut().zip(open) else { return Ok(Next::End) };
        let file = &self.files[queued.position];
        let footer = open.footer.clone();
        let before_pruning = queued.rows;
        if !std::mem::replace(&mut queued.is_probed, true) || open.is_ruled_out() {
            self.keep_candidates(queued, open);
        }
        self.choose_blocks(queued, &footer, &open.stored);
        queue.rows -= before_pruning;
        self.rows_unread.fetch_sub(before_pruning - queued.rows, Relaxed);
        let left = queued.blocks.get_or_insert_default();
        let visit = visit_around(file, &footer, left.front().copied().unwrap_or(0));
        let count = left.iter().take(max_blocks).take_while(|block| visit.contains(block)).count();
        let blocks: Vec<u32> = left.drain(..count).collect();
        queued.rows -= rows_of(&footer, &blocks);
        queue.rows += queued.rows;
        let deleted = if blocks.is_empty() { None } else { self.deleted_in(queued.position)? };
        let stored = open.stored.clone();
        let mut morsel = Morsel { file: queued.position, footer, stored, deleted, blocks, visit: None };
        if queued.rows == 0 {
            debug_assert!(
                queued.blocks.iter().all(|left| left.is_empty()),
                "a file leaves the queue only when all its blocks have been handed out"
            );
            queue.files.pop_front();
        }
        self.add_to_visit(queue, &mut morsel);
        Ok(if morsel.blocks.is_empty() { Next::Skipped } else { Next::Morsel(morsel) })
    }

    /// Drops the blocks that the key index ruled out, if it was asked.
    fn keep_candidates(&self, queued: &mut QueuedFile, open: &OpenFile) {
        let Some(candidates) = &open.candidates else { return };
        let blocks = queued.blocks.get_or_insert_with(|| {
            let mut blocks = candidates.clone();
            self.order_by_promise(&mut blocks, &open.footer, &open.stored);
            blocks.into()
        });
        blocks.retain(|block| candidates.binary_search(block).is_ok());
        queued.rows = rows_of(&open.footer, blocks.make_contiguous());
    }

    /// Notes that so many of the queue's rows will not be read after all.
    fn give_up(&self, queue: &mut Queue, rows: u64) {
        queue.rows -= rows;
        self.rows_unread.fetch_sub(rows, Relaxed);
    }

    fn deleted_in(&self, file: usize) -> Result<Option<Arc<RoaringBitmap>>> {
        let deleted = &self.files[file].deleted;
        if deleted.is_empty() {
            return Ok(None);
        }
        let mut last = self.last_deletes.lock();
        let loaded = match last.take().filter(|loaded| loaded.file == file) {
            Some(loaded) => loaded,
            None => {
                let rows = deleted.load()?;
                LoadedDeletes {
                    file,
                    _held: self.memory.require(rows.as_deref().map_or(0, deleted::held_bytes))?,
                    rows,
                }
            }
        };
        Ok(last.insert(loaded).rows.clone())
    }

    fn choose_blocks(&self, queued: &mut QueuedFile, footer: &PartialFooter, stored: &[Option<usize>]) {
        if queued.blocks.is_none() {
            let mut blocks = self.possible_blocks(footer, stored);
            self.order_by_promise(&mut blocks, footer, stored);
            queued.rows = rows_of(footer, &blocks);
            queued.blocks = Some(blocks.into());
        }
    }

    fn possible_blocks(&self, footer: &PartialFooter, stored: &[Option<usize>]) -> Vec<u32> {
        let possible = |&block: &usize| {
            let zone = |column: usize| footer.column(column).blocks[block].zone;
            self.judge(stored, footer.block_rows(block), zone) != Verdict::NoRow
        };
        (0..footer.blocks()).filter(possible).map(|block| block as u32).collect()
    }

    fn stored_positions(&self, file: &VisibleFile) -> Result<Vec<Option<usize>>> {
        self.positions_among(&Summaries::all(file)?)
    }

    /// Where each of the scan's columns is among a file's, unless it was added to the table later or `stored` leaves it out.
    fn positions_among(&self, stored: &Summaries) -> Result<Vec<Option<usize>>> {
        let position = |(ty, source): &(Type, ColumnOrigin)| {
            let ColumnOrigin::Stored(number, _) = source else { return Ok(None) };
            let position = stored.find(*number).map(|(position, _)| position);
            if position.is_some_and(|position| stored[position].ty.layout() != ty.layout()) {
                return Err(SqlError::internal(format!("a file does not hold column {number} as {ty}")));
            }
            Ok(position)
        };
        self.columns.iter().map(position).collect()
    }

    fn origin(&self, stored: &[Option<usize>], column: usize) -> Origin<'_> {
        match (stored[column], &self.columns[column].1) {
            (Some(position), _) => Origin::File(position),
            (None, ColumnOrigin::Stored(_, value) | ColumnOrigin::Constant(value)) => Origin::Constant(value),
            (None, ColumnOrigin::RowId) => Origin::RowId,
            (None, ColumnOrigin::Tid(segment)) => Origin::Tid(*segment),
            (None, ColumnOrigin::PartitionId(partitions)) => Origin::PartitionId(partitions),
        }
    }

    /// Judges all the filters on some rows of a file, given the zone of each of the file's columns over those rows.
    fn judge(&self, stored: &[Option<usize>], rows: u32, file_zone: impl Fn(usize) -> Zone) -> Verdict {
        if !self.rules.is_enabled(Rule::ZoneMapPruning) {
            return Verdict::Unknown;
        }
        let zone = |column| self.zone(stored, column, rows, &file_zone);
        let mut verdict = Verdict::EveryRow;
        for filter in &self.filters {
            verdict = verdict.min(filter.zone_test.judge(&zone));
            if verdict == Verdict::NoRow {
                self.rules.record(Rule::ZoneMapPruning);
                break;
            }
        }
        verdict
    }

    fn zone(&self, stored: &[Option<usize>], column: usize, rows: u32, file_zone: impl Fn(usize) -> Zone) -> Zone {
        match self.origin(stored, column) {
            Origin::File(position) => file_zone(position),
            Origin::Constant(value) => Zone::of_constant(value, rows),
            Origin::Tid(_) => tids::zone_between(Tid::BOUNDS),
            Origin::RowId | Origin::PartitionId(_) => Zone::UNKNOWN,
        }
    }
}

fn rows_of(footer: &PartialFooter, blocks: &[u32]) -> u64 {
    blocks.iter().map(|&block| u64::from(footer.block_rows(block as usize))).sum()
}

/// Reads the live rows of some files in order, as batches of `columns`, for a [`crate::FileWriter`] to write anew.
/// The cursor can instead [fetch](ScanCursor::fetch) rows by their ids.
pub fn live_rows(files: FileList, columns: &[TableColumn], memory: &Account) -> Result<ScanCursor> {
    Ok(whole_scan(files, columns, Rules::default(), memory)?.cursor())
}

/// The scan behind [`live_rows`], for a query that has rules of its own.
pub fn whole_scan(files: FileList, columns: &[TableColumn], rules: Rules, memory: &Account) -> Result<Arc<Scan>> {
    let columns = columns.iter().map(|column| (column.ty, ColumnOrigin::Stored(column.number, column.missing.clone())));
    Scan::unfiltered(files, columns.collect(), rules, memory)
}

/// Makes a cursor that fetches some columns of one file. Each comes with what it reads as if the file lacks it.
pub(crate) fn cursor_over(
    file: &VisibleFile,
    columns: impl Iterator<Item = (ColumnNumber, Type, Value)>,
    memory: &Account,
) -> Result<ScanCursor> {
    let columns = columns.map(|(number, ty, missing)| (ty, ColumnOrigin::Stored(number, missing)));
    Ok(Scan::unfiltered([file.clone()].into(), columns.collect(), Rules::default(), memory)?.cursor())
}

/// Like [`live_rows`], for a caller without the catalog: the batches have the [`crate::FileSummary::columns`] of the
/// files, which must all have the same.
pub fn live_rows_as_written(files: FileList, memory: &Account) -> Result<ScanCursor> {
    let columns = files.first().map(|file| file.summary.columns()).transpose()?.unwrap_or_default();
    for file in files.iter() {
        if file.summary.columns()? != columns {
            return Err(SqlError::internal("files with different columns cannot be read as they were written"));
        }
    }
    let columns = columns.into_iter().map(|(number, ty)| (ty, ColumnOrigin::Stored(number, Value::Null)));
    Ok(Scan::unfiltered(files, columns.collect(), Rules::default(), memory)?.cursor())
}

fn restricted_too_late() -> model::SqlError {
    model::SqlError::internal("a scan was restricted after its first read")
}
