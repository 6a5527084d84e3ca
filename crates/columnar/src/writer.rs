//! Turns batches into a file.
//!
//! Rows wait until they fill a block, and encoded blocks wait until their column has a long [chunk](crate::chunks).
//!
//! A wide table needs more bytes of rows, or its blocks would have a few hundred rows and cost more to find than to
//! decode. That memory and the room for large dictionaries are borrowed. A writer that is refused makes do without
//! them until memory is plentiful again.
//!
//! Invariant: both waits are bounded in bytes as well as rows, and what they hold is on the writer's account.

use std::io::Write;

use disk::Pageable;
use memory::{Account, Reservation};
use model::batch::{BATCH_BYTES, BATCH_ROWS, concat, flat_bytes};
use model::{Batch, ColumnNumber, Layout, Result, SqlError, Type};

use crate::block_maker::PreparedBlock;
use crate::bloom::STRIPE_BLOCKS;
use crate::borrowing::{borrow_spare, is_plentiful};
use crate::chunks::{Chunks, Output};
use crate::encoding::LARGE_BLOCK_BYTES;
use crate::encoding::{EncodingContext, Encodings, PagedDictionary, PlainBlock, TextEncoder, Zstd, is_string};
use crate::file::{ColumnSummary, Extent, FileSummary};
use crate::footer::{BlockEntry, ColumnIndex, Footer};
use crate::key_index::{KeyIndexBuilder, Stripes};
use crate::sketch::{Sketch, SketchBuilder};
use crate::strings::Strings;
use crate::time_order::{BlockOrder, ColumnPart};
use crate::waiting::Waiting;
use crate::write_options::WriteOptions;
use crate::zone::Zone;

/// A file is full at this size, if it has [`FILE_ROWS`].
const FILE_BYTES: usize = 48 << 20;
/// In a file of fewer rows, a column of a byte or two for each is too short to be worth a request to the disk.
pub const FILE_ROWS: usize = 256 << 10;
/// A file is full at this size, however few rows it has.
pub const MAX_FILE_BYTES: usize = 192 << 20;
/// About how many times smaller rows are in a file than in a batch.
const USUAL_RATIO: usize = 3;
const SMALL_FILE_STRING_BYTES: usize = 4 << 10;
/// Bounds the footer of a file whose blocks take next to nothing.
const FILE_BLOCK_ENTRIES: usize = 24 << 10;
/// What the values of a fixed width may take in one block, before they are encoded.
const BLOCK_FIXED_BYTES: usize = 1 << 20;
/// Shared by the text columns, for their dictionaries and compressors.
const TEXT_BYTES: usize = 2 << 20;
/// A block's strings may take this much for each column of the table, up to [`LARGE_BLOCK_BYTES`].
const BYTES_PER_COLUMN: usize = 32 << 10;
/// Shared by the paged dictionaries that are being filled, and the encoders of tokens.
const DICTIONARY_BYTES: usize = 8 << 20;
/// Shared by the key indexes that wait for their stripes to fill. A look-up reads a page of each stripe.
const STRIPE_BYTES: usize = 16 << 20;
const UNBORROWED_STRIPE_BYTES: usize = 1 << 20;
/// A writer borrows what it holds beyond this, besides its chunks and its key indexes.
const UNBORROWED_BYTES: usize = 4 << 20;

/// How much a writer lets gather before it encodes.
#[derive(Clone, Copy, PartialEq)]
struct Limits {
    block_string_bytes: usize,
    dictionary_bytes: usize,
}

impl Limits {
    const FRUGAL: Limits = Limits { block_string_bytes: BATCH_BYTES, dictionary_bytes: 0 };

    fn of(columns: usize, encodings: Encodings) -> Limits {
        let large = if encodings.large_blocks { (columns * BYTES_PER_COLUMN).min(LARGE_BLOCK_BYTES) } else { 0 };
        Limits {
            block_string_bytes: large.max(BATCH_BYTES),
            dictionary_bytes: if encodings.paged_dictionaries || encodings.token_text { DICTIONARY_BYTES } else { 0 },
        }
    }
}

/// Encodes batches into one file.
pub struct FileWriter<W> {
    out: Output<W>,
    columns: Vec<ColumnWriter>,
    context: EncodingContext,
    limits: Limits,
    max_rows: u32,
    /// What a row takes in a batch, besides its strings.
    row_width: usize,
    block_rows: usize,
    block_starts: Vec<u32>,
    chunks: Chunks,
    /// The rows of the next block, and the bytes of their strings.
    waiting: Waiting,
    waiting_string_bytes: usize,
    sketch: SketchBuilder,
    memory: Account,
    reservation: Reservation,
    for_key_indexes: Reservation,
}

/// What a footer and a summary say of some columns that are written already.
#[derive(Default)]
pub(crate) struct Contents {
    /// A column has no index here if its part of the footer is written already too.
    pub columns: Vec<(ColumnSummary, Option<ColumnIndex>)>,
    pub sketch: Sketch,
}

struct ColumnWriter {
    summary: ColumnSummary,
    text: TextEncoder,
    /// The extents of blocks, dictionaries and the vocabulary are [located](Chunks::locate) when the file is finished.
    blocks: Vec<BlockEntry>,
    /// `None` unless the footer is to have [`ColumnIndex::string_bytes`].
    string_bytes: Option<Vec<u32>>,
    paged_dictionaries: Vec<PagedDictionary>,
    /// `None` once the column has shown that an index would not help it.
    key_index: Option<KeyIndexBuilder>,
    stripes: Stripes,
    vocabulary: Option<Extent>,
}

impl<W: Write> FileWriter<W> {
    pub fn new(out: W, columns: &[(ColumnNumber, Type)], memory: &Account) -> Result<Self> {
        Self::with_options(out, columns, &WriteOptions::default(), memory)
    }

    pub fn with_options(
        out: W,
        columns: &[(ColumnNumber, Type)],
        options: &WriteOptions,
        memory: &Account,
    ) -> Result<Self> {
        let encodings = options.encodings;
        // A stripe of Bloom filters is of neighbouring blocks.
        let may_reorder = options.may_reorder && encodings.time_order && encodings.fingerprints;
        let needs_sizes = encodings.large_blocks || encodings.zstd_text || encodings.token_text;
        let row_width: usize = columns.iter().map(|(_, ty)| ty.layout().usual_width().unwrap_or(4)).sum();
        let string_columns = columns.iter().filter(|(_, ty)| is_string(ty.layout())).count();
        let column = |&(number, ty): &(ColumnNumber, Type)| ColumnWriter {
            summary: ColumnSummary { number, ty, zone: Zone::EMPTY, is_indexed: false, part: None },
            text: TextEncoder::new(TEXT_BYTES / string_columns.max(1), ty.layout(), encodings),
            blocks: Vec::new(),
            string_bytes: (needs_sizes && is_string(ty.layout())).then(Vec::new),
            paged_dictionaries: Vec::new(),
            key_index: KeyIndexBuilder::new(ty, options.indexed.contains(&number), encodings),
            stripes: Stripes::default(),
            vocabulary: None,
        };
        Ok(Self {
            out: Output { file: out, written: 0 },
            context: EncodingContext { encodings, dictionary_room: 0, blocks_per_file: 0, zstd: Zstd::default() },
            limits: Limits::of(columns.len(), encodings),
            columns: columns.iter().map(column).collect(),
            max_rows: u32::MAX,
            row_width,
            block_rows: (BLOCK_FIXED_BYTES / row_width.max(1)).clamp(1, BATCH_ROWS),
            block_starts: vec![0],
            chunks: Chunks::new(columns.len(), BlockOrder::new(columns, may_reorder, encodings.is_forced), memory),
            waiting: Waiting::default(),
            waiting_string_bytes: 0,
            sketch: SketchBuilder::new(columns),
            memory: memory.clone(),
            reservation: memory.reservation(),
            for_key_indexes: memory.reservation(),
        })
    }

    /// Has the file be full at so many rows, so that a test can have many files without much data.
    #[must_use]
    pub fn full_at(self, max_rows: u32) -> Self {
        Self { max_rows, ..self }
    }

    pub fn write(&mut self, batch: &Batch) -> Result<()> {
        self.check_layouts(batch)?;
        let mut start = 0;
        while start < batch.rows() {
            let mut piece = batch.slice(start, (batch.rows() - start).min(self.block_rows - self.waiting.rows));
            let mut bytes = string_bytes(&piece);
            let room = self.limits.block_string_bytes.saturating_sub(self.waiting_string_bytes).min(BATCH_BYTES);
            while piece.rows() > 1 && bytes > room {
                piece = piece.slice(0, piece.rows() / 2);
                bytes = string_bytes(&piece);
            }
            start += piece.rows();
            self.hold(&piece, bytes)?;
            let has_enough_text = self.waiting_string_bytes >= self.limits.block_string_bytes * 7 / 8;
            if self.waiting.rows == self.block_rows || has_enough_text {
                self.encode_block()?;
                self.relax_limits();
            }
        }
        self.account()
    }

    pub fn write_prepared(&mut self, block: &PreparedBlock) -> Result<()> {
        let is_usable = block.encodings == self.context.encodings && block.rows.rows() == self.block_rows;
        let Some(encoded) = block.encoded.as_ref().filter(|_| is_usable) else { return self.write(&block.rows) };
        self.check_layouts(&block.rows)?;
        self.encode_block()?;
        self.waiting_string_bytes = string_bytes(&block.rows);
        self.waiting.push(block.rows.flatten()?, 0)?;
        self.encode_block_with(encoded)?;
        self.relax_limits();
        self.account()
    }

    fn check_layouts(&self, batch: &Batch) -> Result<()> {
        let layouts = batch.columns().iter().map(|column| Layout::of(column));
        if !layouts.eq(self.columns.iter().map(|column| column.summary.ty.layout())) {
            return Err(SqlError::internal("a batch does not have the columns of the file that it is written to"));
        }
        Ok(())
    }

    fn relax_limits(&mut self) {
        if self.limits == Limits::FRUGAL && is_plentiful(&self.memory, 0) {
            self.limits = Limits::of(self.columns.len(), self.context.encodings);
        }
    }

    /// Whether the file is as large as files should be, and the next rows should begin another.
    pub fn is_full(&self) -> bool {
        let bytes = self.out.written + self.chunks.waiting_bytes();
        let rows = self.block_starts[self.blocks()] as usize + self.waiting.rows;
        bytes >= if rows >= FILE_ROWS { FILE_BYTES } else { MAX_FILE_BYTES }
            || self.blocks() * self.columns.len().max(1) >= FILE_BLOCK_ENTRIES
            || rows >= self.max_rows as usize
    }

    /// Has the file's offsets begin after so many bytes that lie elsewhere.
    #[must_use]
    pub(crate) fn after(mut self, base_bytes: usize) -> Self {
        assert_eq!(self.out.written, 0, "nothing has been written");
        self.out.written = base_bytes;
        self
    }

    /// Writes exactly these rows as the next block, however large they are.
    pub(crate) fn write_block(&mut self, batch: &Batch) -> Result<()> {
        assert_eq!(self.waiting.rows, 0, "blocks are not mixed with loose rows");
        self.hold(batch, string_bytes(batch))?;
        self.encode_block()
    }

    pub fn finish(self) -> Result<(W, FileSummary)> {
        self.finish_with(Contents::default())
    }

    /// The file also has those of the columns of `others` that it was not given itself.
    pub(crate) fn finish_with(mut self, mut others: Contents) -> Result<(W, FileSummary)> {
        self.encode_block()?;
        let is_full = self.is_full();
        let blocks = self.blocks();
        let string_bytes = self.columns.iter().flat_map(|column| column.string_bytes.iter().flatten());
        let is_small = string_bytes.map(|&bytes| bytes as usize).sum::<usize>() <= SMALL_FILE_STRING_BYTES;
        for (position, column) in self.columns.iter_mut().enumerate() {
            // A small file's sizes would be much of its footer, and a reader can do without them.
            column.string_bytes.take_if(|_| is_small);
            column.text.close_dictionary(&mut self.context);
            column.store_finished_dictionary(position, blocks, &mut self.chunks)?;
            let mut push = |bytes: &[u8]| self.chunks.push(position, ColumnPart::PagesBefore(blocks), bytes);
            column.vocabulary = column.text.vocabulary().map(|bytes| push(&bytes)).transpose()?;
        }
        self.chunks.finish(&mut self.out)?;
        self.write_stripes(true)?;
        for (position, column) in self.columns.iter_mut().enumerate() {
            column.extents_of_pieces().for_each(|extent| self.chunks.locate(position, extent));
        }
        self.renumber_blocks();
        others.sketch.replace_columns(self.sketch.sketch());
        let sketch = if self.blocks() > 1 { Some(self.out.append(&others.sketch.encode()?)?) } else { None };
        let written: Vec<_> = self.columns.drain(..).map(|column| column.finish(self.context.encodings)).collect();
        others.columns.retain(|(other, _)| written.iter().all(|(own, _)| own.number != other.number));
        others.columns.extend(written.into_iter().map(|(summary, index)| (summary, Some(index))));
        let rows = self.block_starts[self.blocks()];
        let encodings = self.context.encodings;
        let footer = Footer::store(self.block_starts, others.columns, sketch, encodings, &mut self.out)?;
        let summary = FileSummary {
            rows,
            bytes: self.out.written as u64,
            is_full,
            sorted_by: Vec::new(),
            base_bytes: 0,
            is_chunked: true,
            is_by_column: footer.is_by_column,
            footer: footer.extent,
            sketch: sketch.filter(|_| footer.is_by_column),
            columns: Pageable::new(footer.columns),
        };
        Ok((self.out.file, summary))
    }

    /// Puts all that is known of each block in the order in which the blocks were written.
    fn renumber_blocks(&mut self) {
        fn reordered<T: Copy>(items: &[T], arrivals: &[usize]) -> Vec<T> {
            arrivals.iter().map(|&arrival| items[arrival]).collect()
        }
        let arrivals = self.chunks.order.arrivals(self.blocks());
        let mut numbers = vec![0; arrivals.len()];
        let mut starts = vec![0];
        for (number, &arrival) in arrivals.iter().enumerate() {
            numbers[arrival] = number as u32;
            starts.push(starts[number] + (self.block_starts[arrival + 1] - self.block_starts[arrival]));
        }
        self.block_starts = starts;
        for column in &mut self.columns {
            column.blocks = reordered(&column.blocks, &arrivals);
            column.string_bytes = column.string_bytes.as_ref().map(|sizes| reordered(sizes, &arrivals));
            let indexed = column.stripes.fingerprints.iter_mut().flat_map(|stripe| &mut stripe.blocks);
            indexed.for_each(|block| *block = numbers[*block as usize]);
        }
    }

    fn hold(&mut self, rows: &Batch, string_bytes: usize) -> Result<()> {
        self.waiting_string_bytes += string_bytes;
        self.waiting.push(rows.flatten()?, 2 * self.waiting_string_bytes.saturating_sub(BATCH_BYTES))?;
        self.account()
    }

    fn blocks(&self) -> usize {
        self.block_starts.len() - 1
    }

    fn encode_block(&mut self) -> Result<()> {
        self.encode_block_with(&[])
    }

    /// `prepared` has the bytes of any columns that are encoded already.
    fn encode_block_with(&mut self, prepared: &[Option<Vec<u8>>]) -> Result<()> {
        if self.waiting.rows == 0 {
            return Ok(());
        }
        let waiting = std::mem::take(&mut self.waiting);
        let number = self.blocks();
        let end = self.block_starts[number].checked_add(waiting.rows as u32);
        self.block_starts.push(end.ok_or_else(|| SqlError::internal("a column file has too many rows"))?);
        let plain_bytes = waiting.rows * self.row_width + std::mem::take(&mut self.waiting_string_bytes);
        let blocks_of = |file_bytes: usize| USUAL_RATIO * file_bytes / plain_bytes.max(1);
        self.context.blocks_per_file =
            (FILE_ROWS / waiting.rows).clamp(blocks_of(FILE_BYTES), blocks_of(MAX_FILE_BYTES));
        let mut buffer = Vec::new();
        let mut dictionary_bytes: usize = self.columns.iter().map(|column| column.text.dictionary_bytes()).sum();
        // One column is put together at a time, so that it is encoded while it is in the cache.
        for (position, column) in self.columns.iter_mut().enumerate() {
            let parts: Vec<_> = waiting.batches.iter().map(|batch| batch.column(position).clone()).collect();
            let array = concat(&parts)?;
            let plain = PlainBlock::new(&array);
            self.context.dictionary_room = self.limits.dictionary_bytes.saturating_sub(dictionary_bytes);
            dictionary_bytes -= column.text.dictionary_bytes();
            let encoded = prepared.get(position).and_then(Option::as_ref).unwrap_or_else(|| {
                buffer.clear();
                plain.encode(&mut column.text, &mut self.context, &mut buffer);
                &buffer
            });
            dictionary_bytes += column.text.dictionary_bytes();
            column.store_finished_dictionary(position, number, &mut self.chunks)?;
            column.add_block(&plain, self.chunks.push(position, ColumnPart::Block(number), encoded)?);
            self.chunks.order.add(position, plain.zone);
            self.sketch.count(position, &plain, column.text.new_entries());
            let distinct = || self.sketch.distinct_values(position);
            column.key_index.take_if(|index| index.is_due_for_trial() && !index.is_worthwhile(false, distinct));
        }
        waiting.batches.iter().for_each(|batch| self.sketch.sample(batch));
        self.chunks.make_room(&mut self.out)?;
        if self.stripes_are_full()? { self.write_stripes(false) } else { Ok(()) }
    }

    /// Accounts for the key indexes, if they may go on growing.
    fn stripes_are_full(&mut self) -> Result<bool> {
        let indexes = self.columns.iter().filter_map(|column| column.key_index.as_ref());
        let held: usize = indexes.map(KeyIndexBuilder::held_bytes).sum();
        let has_fingerprints = self.context.encodings.fingerprints;
        if held < UNBORROWED_STRIPE_BYTES {
            self.for_key_indexes.require(held)?;
            return Ok(!has_fingerprints && self.blocks().is_multiple_of(STRIPE_BLOCKS));
        }
        // Pages take half as much again, while they are made.
        let may_grow = has_fingerprints && held < STRIPE_BYTES;
        Ok(!(may_grow && borrow_spare(&self.memory, &mut self.for_key_indexes, held + held / 2)))
    }

    fn write_stripes(&mut self, is_last: bool) -> Result<()> {
        for (position, column) in self.columns.iter_mut().enumerate() {
            column.key_index.take_if(|index| !index.is_worthwhile(is_last, || self.sketch.distinct_values(position)));
            if let Some(index) = &mut column.key_index {
                index.store(&mut column.stripes, |page| self.out.append(page))?;
            }
        }
        self.for_key_indexes.require(0)
    }

    /// What it holds besides its chunks and key indexes.
    pub fn held_bytes(&self) -> usize {
        let column =
            |column: &ColumnWriter| column.text.held_bytes() + column.blocks.capacity() * size_of::<BlockEntry>();
        // Waiting strings are copied once more when their block is put together.
        let waiting = self.waiting.held_bytes() + self.waiting_string_bytes;
        waiting
            + self.sketch.held_bytes()
            + self.context.zstd.held_bytes()
            + self.columns.iter().map(column).sum::<usize>()
    }

    fn account(&mut self) -> Result<()> {
        let held = self.held_bytes();
        if held > UNBORROWED_BYTES && self.limits != Limits::FRUGAL {
            if self.borrow(held) {
                return Ok(());
            }
            // Chunks can wait on the disk, and nothing else can.
            self.chunks.give_back_memory(&mut self.out)?;
            if self.borrow(held) {
                return Ok(());
            }
            // With no room left, each large dictionary is written out when its column's next block has a new value.
            self.limits = Limits::FRUGAL;
            self.encode_block()?;
            return self.reservation.require(self.held_bytes());
        }
        if held > self.reservation.size() { self.reservation.require(held) } else { Ok(()) }
    }

    fn borrow(&mut self, bytes: usize) -> bool {
        !self.reservation.should_yield() && self.reservation.try_resize(bytes.max(self.reservation.size()))
    }
}

impl ColumnWriter {
    fn add_block(&mut self, plain: &PlainBlock, extent: Extent) {
        self.blocks.push(BlockEntry { zone: plain.zone, extent });
        self.summary.zone = self.summary.zone.union(plain.zone);
        if let Some(sizes) = &mut self.string_bytes {
            sizes.push(Strings::of(plain.array).all().len() as u32);
        }
        self.key_index.take_if(|index| !index.admits(plain));
        if let Some(index) = &mut self.key_index {
            index.add(plain, extent.length as usize);
        }
    }

    /// Stores the dictionary, if there is one, that the text encoder finished before block `end_block`.
    fn store_finished_dictionary(&mut self, position: usize, end_block: usize, chunks: &mut Chunks) -> Result<()> {
        if let Some(pages) = self.text.finished.take() {
            chunks.order.end_dictionary(end_block);
            let push = |page: &[u8]| chunks.push(position, ColumnPart::PagesBefore(end_block), page);
            self.paged_dictionaries.push(pages.store(end_block, push)?);
        }
        Ok(())
    }

    fn extents_of_pieces(&mut self) -> impl Iterator<Item = &mut Extent> {
        let pages = self.paged_dictionaries.iter_mut().flat_map(|dictionary| &mut dictionary.pages);
        self.blocks.iter_mut().map(|block| &mut block.extent).chain(pages).chain(&mut self.vocabulary)
    }

    fn finish(self, encodings: Encodings) -> (ColumnSummary, ColumnIndex) {
        let (dictionary, symbols) = self.text.finish();
        let index = ColumnIndex {
            blocks: self.blocks,
            dictionary,
            symbols,
            string_bytes: self.string_bytes.unwrap_or_default(),
            paged_dictionaries: self.paged_dictionaries,
            bloom_stripes: self.stripes.bloom,
            fingerprint_stripes: self.stripes.fingerprints,
            // The field is left out where it can be, for the sake of tiny files.
            has_tagged_bitmaps: encodings.cascades && self.summary.zone.nulls > 0 && self.summary.zone.has_values(),
            packed_blocks: Vec::new(),
            vocabulary: self.vocabulary,
        };
        (ColumnSummary { is_indexed: self.key_index.is_some(), ..self.summary }, index)
    }
}

/// The bytes that the width of a row does not allow for: those of strings, and of long numerics.
fn string_bytes(batch: &Batch) -> usize {
    let bytes = |column: &arrow::array::ArrayRef| match Layout::of(column) {
        Layout::Numeric => model::numeric::column::long_bytes(column),
        layout if is_string(layout) => flat_bytes(column) - 4 * column.len(),
        _ => 0,
    };
    batch.columns().iter().map(bytes).sum()
}
