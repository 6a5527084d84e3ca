//! Turns batches into a file.
//!
//! Rows wait until they fill a block, and encoded blocks wait until their column has a long [chunk](crate::chunks).
//!
//! A wide table needs more bytes of rows, or its blocks would have a few hundred rows and cost more to find than to
//! decode. That memory and the room for large dictionaries are borrowed. A writer that is refused makes do without
//! them for the rest of its file.
//!
//! Invariant: both waits are bounded in bytes as well as rows, and what they hold is on the writer's account.

use std::io::Write;

use memory::{Account, Pageable, Reservation};
use model::batch::{BATCH_BYTES, BATCH_ROWS, concat, flat_bytes};
use model::{Batch, ColumnNumber, Layout, Result, SqlError, Type};

use crate::bloom::{BloomBuilder, BloomStripe, STRIPE_BLOCKS};
use crate::chunks::{Chunks, Output};
use crate::encoding::LARGE_BLOCK_BYTES;
use crate::encoding::{EncodingContext, Encodings, PagedDictionary, PlainBlock, TextEncoder, Zstd};
use crate::file::{ColumnSummary, Extent, FileSummary};
use crate::footer::{BlockEntry, ColumnIndex, Footer};
use crate::sketch::{Sketch, SketchBuilder};
use crate::strings::Strings;
use crate::zone::Zone;

/// A file is full at this size, if it has [`FILE_ROWS`].
const FILE_BYTES: usize = 48 << 20;
/// In a file of fewer rows, a column of a byte or two for each is too short to be worth a request to the disk.
const FILE_ROWS: usize = 256 << 10;
/// A file is full at this size, however few rows it has.
const MAX_FILE_BYTES: usize = 192 << 20;
/// About how many times smaller rows are in a file than in a batch.
const USUAL_RATIO: usize = 3;
const SMALL_FILE_STRING_BYTES: usize = 4 << 10;
/// Bounds the footer of a file whose blocks take next to nothing.
const FILE_BLOCK_ENTRIES: usize = 24 << 10;
/// What the values of a fixed width may take in one block, before they are encoded.
const BLOCK_FIXED_BYTES: usize = 1 << 20;
/// Shared by the text columns, for their dictionaries and compressors.
const TEXT_BYTES: usize = 2 << 20;
const MAX_WAITING_BATCHES: usize = 64;
/// A block's strings may take this much for each column of the table, up to [`LARGE_BLOCK_BYTES`].
const BYTES_PER_COLUMN: usize = 32 << 10;
/// Shared by the paged dictionaries that are being filled, and the encoders of tokens.
const DICTIONARY_BYTES: usize = 8 << 20;
/// Shared by the Bloom filters that wait for their stripes to fill.
const STRIPE_BYTES: usize = 1 << 20;
/// A writer borrows what it holds beyond this, besides its chunks.
const UNBORROWED_BYTES: usize = 4 << 20;

/// How a file is to be written.
#[derive(Clone, Debug, Default)]
pub struct WriteOptions {
    pub encodings: Encodings,
    /// The columns that have an index, and so always get Bloom filters.
    pub indexed: Vec<ColumnNumber>,
}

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
    most_rows: u32,
    /// What a row takes in a batch, besides its strings.
    row_width: usize,
    block_rows: usize,
    block_starts: Vec<u32>,
    chunks: Chunks,
    waiting: Waiting,
    sketch: SketchBuilder,
    reservation: Reservation,
}

/// What a footer and a summary say of some columns that are written already.
#[derive(Default)]
pub(crate) struct Contents {
    pub columns: Vec<(ColumnSummary, ColumnIndex)>,
    pub sketch: Sketch,
}

struct ColumnWriter {
    summary: ColumnSummary,
    text: TextEncoder,
    /// The extents of blocks, dictionaries and the vocabulary are in the column's stream until the file is finished.
    blocks: Vec<BlockEntry>,
    /// `None` unless the footer is to have [`ColumnIndex::string_bytes`].
    string_bytes: Option<Vec<u32>>,
    paged_dictionaries: Vec<PagedDictionary>,
    /// `None` once the column has shown that Bloom filters would not help it.
    bloom: Option<BloomBuilder>,
    bloom_stripes: Vec<BloomStripe>,
    vocabulary: Option<Extent>,
}

/// The rows of the next block.
#[derive(Default)]
struct Waiting {
    batches: Vec<Batch>,
    rows: usize,
    string_bytes: usize,
    /// How many of the batches, from the first, were made by joining others, and what they hold.
    joined: usize,
    joined_bytes: usize,
    /// What the rest hold.
    loose_bytes: usize,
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
        let bloom = |number: ColumnNumber, ty: Type| {
            if options.indexed.contains(&number) || encodings.bloom_filters && encodings.is_forced {
                return Some(BloomBuilder::required());
            }
            BloomBuilder::on_trial(ty).filter(|_| encodings.bloom_filters)
        };
        let needs_sizes = encodings.large_blocks || encodings.zstd_text || encodings.token_text;
        let row_width: usize = columns.iter().map(|(_, ty)| ty.layout().usual_width().unwrap_or(4)).sum();
        let string_columns = columns.iter().filter(|(_, ty)| is_string(ty.layout())).count();
        let column = |&(number, ty): &(ColumnNumber, Type)| ColumnWriter {
            summary: ColumnSummary { number, ty, zone: Zone::EMPTY, is_indexed: false },
            text: TextEncoder::new(TEXT_BYTES / string_columns.max(1), ty.layout(), encodings),
            blocks: Vec::new(),
            string_bytes: (needs_sizes && is_string(ty.layout())).then(Vec::new),
            paged_dictionaries: Vec::new(),
            bloom: bloom(number, ty),
            bloom_stripes: Vec::new(),
            vocabulary: None,
        };
        Ok(Self {
            out: Output { file: out, written: 0 },
            context: EncodingContext { encodings, dictionary_room: 0, blocks_per_file: 0, zstd: Zstd::default() },
            limits: Limits::of(columns.len(), encodings),
            columns: columns.iter().map(column).collect(),
            most_rows: u32::MAX,
            row_width,
            block_rows: (BLOCK_FIXED_BYTES / row_width.max(1)).clamp(1, BATCH_ROWS),
            block_starts: vec![0],
            chunks: Chunks::new(columns.len(), memory),
            waiting: Waiting::default(),
            sketch: SketchBuilder::new(columns),
            reservation: memory.reservation(),
        })
    }

    /// Has the file be full at so many rows, so that a test can have many files without much data.
    #[must_use]
    pub fn full_at(self, most_rows: u32) -> Self {
        Self { most_rows, ..self }
    }

    pub fn write(&mut self, batch: &Batch) -> Result<()> {
        let layouts = batch.columns().iter().map(|column| Layout::of(column));
        if !layouts.eq(self.columns.iter().map(|column| column.summary.ty.layout())) {
            return Err(SqlError::internal("a batch does not have the columns of the file that it is written to"));
        }
        let mut start = 0;
        while start < batch.rows() {
            let mut piece = batch.slice(start, (batch.rows() - start).min(self.block_rows - self.waiting.rows));
            let mut bytes = string_bytes(&piece);
            let room = self.limits.block_string_bytes.saturating_sub(self.waiting.string_bytes).min(BATCH_BYTES);
            while piece.rows() > 1 && bytes > room {
                piece = piece.slice(0, piece.rows() / 2);
                bytes = string_bytes(&piece);
            }
            start += piece.rows();
            self.waiting.push(piece.flatten()?, bytes)?;
            self.account()?;
            let has_enough_text = self.waiting.string_bytes >= self.limits.block_string_bytes * 7 / 8;
            if self.waiting.rows == self.block_rows || has_enough_text {
                self.encode_block()?;
            }
        }
        self.account()
    }

    /// Whether the file is as large as files should be, and the next rows should begin another.
    pub fn is_full(&self) -> bool {
        let bytes = self.out.written + self.chunks.waiting_bytes();
        let rows = self.block_starts[self.blocks()] as usize + self.waiting.rows;
        bytes >= if rows >= FILE_ROWS { FILE_BYTES } else { MAX_FILE_BYTES }
            || self.blocks() * self.columns.len().max(1) >= FILE_BLOCK_ENTRIES
            || rows >= self.most_rows as usize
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
        self.waiting.push(batch.flatten()?, string_bytes(batch))?;
        self.account()?;
        self.encode_block()
    }

    pub fn finish(self) -> Result<(W, FileSummary)> {
        self.finish_with(Contents::default())
    }

    /// The file also has those of the columns of `others` that it was not given itself.
    pub(crate) fn finish_with(mut self, mut others: Contents) -> Result<(W, FileSummary)> {
        self.encode_block()?;
        let is_full = self.is_full();
        self.write_stripes()?;
        let blocks = self.blocks();
        let string_bytes = self.columns.iter().flat_map(|column| column.string_bytes.iter().flatten());
        let is_small = string_bytes.map(|&bytes| bytes as usize).sum::<usize>() <= SMALL_FILE_STRING_BYTES;
        for (position, column) in self.columns.iter_mut().enumerate() {
            // A small file's sizes would be much of its footer, and a reader can do without them.
            column.string_bytes.take_if(|_| is_small);
            column.text.close_dictionary(&mut self.context);
            let mut push = |bytes: &[u8]| self.chunks.push(position, bytes);
            column.store_finished_dictionary(blocks, &mut push)?;
            column.vocabulary = column.text.vocabulary().map(|bytes| push(&bytes)).transpose()?;
        }
        self.chunks.finish(&mut self.out)?;
        for (position, column) in self.columns.iter_mut().enumerate() {
            column.extents_in_stream().for_each(|extent| self.chunks.locate(position, extent));
        }
        others.sketch.replace_columns(self.sketch.sketch());
        let sketch = if self.blocks() > 1 { Some(self.out.append(&others.sketch.encode()?)?) } else { None };
        let written: Vec<_> = self.columns.drain(..).map(ColumnWriter::finish).collect();
        others.columns.retain(|(other, _)| written.iter().all(|(own, _)| own.number != other.number));
        let (summaries, columns): (Vec<_>, Vec<_>) = others.columns.into_iter().chain(written).unzip();
        let rows = self.block_starts[self.blocks()];
        let footer = Footer { block_starts: std::mem::take(&mut self.block_starts), columns, sketch };
        let footer = self.out.append(&footer.encode()?)?;
        let bytes = self.out.written as u64;
        let columns = Pageable::new(summaries);
        Ok((self.out.file, FileSummary { rows, bytes, is_full, sorted_by: Vec::new(), base_bytes: 0, footer, columns }))
    }

    fn blocks(&self) -> usize {
        self.block_starts.len() - 1
    }

    fn encode_block(&mut self) -> Result<()> {
        if self.waiting.rows == 0 {
            return Ok(());
        }
        let waiting = std::mem::take(&mut self.waiting);
        let number = self.blocks();
        let end = self.block_starts[number].checked_add(waiting.rows as u32);
        self.block_starts.push(end.ok_or_else(|| SqlError::internal("a column file has too many rows"))?);
        let plain_bytes = waiting.rows * self.row_width + waiting.string_bytes;
        let blocks_of = |file_bytes: usize| USUAL_RATIO * file_bytes / plain_bytes.max(1);
        self.context.blocks_per_file =
            (FILE_ROWS / waiting.rows).clamp(blocks_of(FILE_BYTES), blocks_of(MAX_FILE_BYTES));
        let mut encoded = Vec::new();
        let mut dictionary_bytes: usize = self.columns.iter().map(|column| column.text.dictionary_bytes()).sum();
        // One column is put together at a time, so that it is encoded while it is in the cache.
        for (position, column) in self.columns.iter_mut().enumerate() {
            let parts: Vec<_> = waiting.batches.iter().map(|batch| batch.column(position).clone()).collect();
            let array = concat(&parts)?;
            let plain = PlainBlock::new(&array);
            self.context.dictionary_room = self.limits.dictionary_bytes.saturating_sub(dictionary_bytes);
            dictionary_bytes -= column.text.dictionary_bytes();
            encoded.clear();
            plain.encode(&mut column.text, &mut self.context, &mut encoded);
            dictionary_bytes += column.text.dictionary_bytes();
            column.store_finished_dictionary(number, |page| self.chunks.push(position, page))?;
            column.add_block(&plain, self.chunks.push(position, &encoded)?);
            self.sketch.count(position, &plain, column.text.new_entries());
            let distinct = || self.sketch.distinct_values(position);
            column.bloom.take_if(|bloom| bloom.is_due_for_trial() && !bloom.is_worthwhile(distinct));
        }
        waiting.batches.iter().for_each(|batch| self.sketch.sample(batch));
        self.chunks.settle(&mut self.out)?;
        let blooms = self.columns.iter().filter_map(|column| column.bloom.as_ref());
        let stripe_bytes: usize = blooms.map(BloomBuilder::held_bytes).sum();
        if self.blocks().is_multiple_of(STRIPE_BLOCKS) || stripe_bytes >= STRIPE_BYTES {
            self.write_stripes()?;
        }
        Ok(())
    }

    fn write_stripes(&mut self) -> Result<()> {
        for (position, column) in self.columns.iter_mut().enumerate() {
            column.bloom.take_if(|bloom| !bloom.is_worthwhile(|| self.sketch.distinct_values(position)));
            if let Some(bloom) = &mut column.bloom {
                column.bloom_stripes.extend(bloom.store(|page| self.out.append(page))?);
            }
        }
        Ok(())
    }

    fn held_bytes(&self) -> usize {
        let column = |column: &ColumnWriter| {
            column.text.held_bytes()
                + column.blocks.capacity() * size_of::<BlockEntry>()
                + column.bloom.as_ref().map_or(0, BloomBuilder::held_bytes)
        };
        // Waiting strings are copied once more when their block is put together.
        let waiting = self.waiting.joined_bytes + self.waiting.loose_bytes + self.waiting.string_bytes;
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
        self.bloom.take_if(|bloom| !bloom.admits(plain));
        if let Some(bloom) = &mut self.bloom {
            bloom.add(plain, extent.length as usize);
        }
    }

    /// Stores the dictionary, if there is one, that the text encoder finished before block `end_block`.
    fn store_finished_dictionary(&mut self, end_block: usize, push: impl FnMut(&[u8]) -> Result<Extent>) -> Result<()> {
        if let Some(pages) = self.text.finished.take() {
            self.paged_dictionaries.push(pages.store(end_block, push)?);
        }
        Ok(())
    }

    fn extents_in_stream(&mut self) -> impl Iterator<Item = &mut Extent> {
        let pages = self.paged_dictionaries.iter_mut().flat_map(|dictionary| &mut dictionary.pages);
        self.blocks.iter_mut().map(|block| &mut block.extent).chain(pages).chain(&mut self.vocabulary)
    }

    fn finish(self) -> (ColumnSummary, ColumnIndex) {
        let (dictionary, symbols) = self.text.finish();
        let index = ColumnIndex {
            blocks: self.blocks,
            dictionary,
            symbols,
            string_bytes: self.string_bytes.unwrap_or_default(),
            paged_dictionaries: self.paged_dictionaries,
            bloom_stripes: self.bloom_stripes,
            vocabulary: self.vocabulary,
        };
        (ColumnSummary { is_indexed: self.bloom.is_some(), ..self.summary }, index)
    }
}

impl Waiting {
    fn push(&mut self, batch: Batch, string_bytes: usize) -> Result<()> {
        self.rows += batch.rows();
        self.string_bytes += string_bytes;
        self.loose_bytes += batch.held_bytes();
        self.batches.push(batch);
        // Small batches are mostly overhead, and slices keep their parents alive.
        let loose = &self.batches[self.joined..];
        if loose.len() > MAX_WAITING_BATCHES
            || self.loose_bytes > BLOCK_FIXED_BYTES + 2 * BATCH_BYTES.max(self.string_bytes)
        {
            let joined = Batch::concat(loose)?;
            self.joined_bytes += joined.flat_bytes();
            self.loose_bytes = 0;
            self.batches.truncate(self.joined);
            self.batches.push(joined);
            self.joined += 1;
        }
        Ok(())
    }
}

fn is_string(layout: Layout) -> bool {
    matches!(layout, Layout::Text | Layout::Bytes)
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
