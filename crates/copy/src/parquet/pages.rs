//! Hands a file's bytes to the Parquet decoder, and accounts for the memory that they will take.
//!
//! A row group may be far larger than a segment's memory, but the decoder holds only a page or two of each column, and
//! its dictionary. How large pages are is the writer's choice, so each is accounted for just before it is read.

use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use memory::{Account, Reservation};
use model::SqlError;
use parking_lot::Mutex;
use parquet::errors::ParquetError;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::reader::{ChunkReader, Length};

use super::windows::Windows;
use crate::source::OpenFile;

/// About how much larger the footer is when it is decoded.
const FOOTER_GROWTH: f64 = 6.0;
/// A dictionary, the page being decoded, and one that the last batch still points into.
const PAGES_HELD: f64 = 3.0;
/// Columns whose pages take less than this are never read in several passes.
const MIN_PASS_BYTES: usize = 8 << 20;
/// Most footers come with one request of this size.
const TAIL_BYTES: u64 = 64 << 10;

#[derive(Clone)]
pub struct Pages(Arc<Shared>);

struct Shared {
    file: Arc<OpenFile>,
    memory: Account,
    /// Whether the chunks could be read a few at a time.
    is_divisible: bool,
    held: Mutex<Held>,
    /// The decoder turns errors into text, so the real one is kept here.
    failure: Mutex<Option<SqlError>>,
}

struct Held {
    stretches: Vec<Stretch>,
    windows: Windows,
    reservation: Reservation,
    /// If a page was refused so that fewer chunks would be read at once, about how many would fit.
    fitting: Option<usize>,
}

/// A column chunk, or the footer.
struct Stretch {
    range: Range<u64>,
    /// The memory that it takes for each byte of its largest read ...
    growth: f64,
    /// ... and at the most.
    most: usize,
    held: usize,
}

impl Pages {
    pub fn of_footer(file: &Arc<OpenFile>, memory: &Account) -> Self {
        let footer = Stretch { range: 0..u64::MAX, growth: FOOTER_GROWTH, most: usize::MAX, held: 0 };
        let tail = file.version.bytes.saturating_sub(TAIL_BYTES)..file.version.bytes;
        Self::new(file, vec![footer], Windows::new(file, vec![tail]), false, memory)
    }

    pub fn of_chunks<'a>(
        file: &Arc<OpenFile>,
        chunks: impl Iterator<Item = &'a ColumnChunkMetaData>,
        is_divisible: bool,
        memory: &Account,
    ) -> Self {
        let stretch = |chunk: &ColumnChunkMetaData| {
            let start = chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset()) as u64;
            let stored = chunk.compressed_size().max(1);
            let plain = chunk.uncompressed_size().max(1);
            let growth = 1.0 + PAGES_HELD * plain as f64 / stored as f64;
            let most = stored.saturating_add(plain) as usize;
            Stretch { range: start..start.saturating_add(stored as u64), growth, most, held: 0 }
        };
        let stretches: Vec<_> = chunks.map(stretch).collect();
        let windows = Windows::new(file, stretches.iter().map(|stretch| stretch.range.clone()).collect());
        Self::new(file, stretches, windows, is_divisible, memory)
    }

    fn new(
        file: &Arc<OpenFile>,
        stretches: Vec<Stretch>,
        windows: Windows,
        is_divisible: bool,
        memory: &Account,
    ) -> Self {
        let held = Mutex::new(Held { stretches, windows, reservation: memory.reservation(), fitting: None });
        let memory = memory.clone();
        Self(Arc::new(Shared { file: file.clone(), memory, is_divisible, held, failure: Mutex::default() }))
    }

    /// Runs a step of the decoder. That panics at some kinds of damage, which are the file's fault and not ours.
    pub fn decode<T, E: ToString>(&self, step: impl FnOnce() -> Result<T, E>) -> model::Result<T> {
        match std::panic::catch_unwind(std::panic::AssertUnwindSafe(step)) {
            Ok(outcome) => outcome.map_err(|error| self.explain(error)),
            Err(_) => Err(self.explain("It is damaged.")),
        }
    }

    /// If the decoder has failed because there are too many chunks to read at once, about how many would fit.
    pub fn chunks_that_fit(&self) -> Option<usize> {
        self.0.held.lock().fitting
    }

    /// The cause of an error that the decoder gave.
    pub fn explain(&self, error: impl ToString) -> SqlError {
        let malformed = || crate::bad_format("could not read Parquet file").detail(error.to_string());
        self.0.failure.lock().take().unwrap_or_else(malformed)
    }

    /// Keeps an error for [`Self::explain`], and hands it on.
    fn keep(&self, error: SqlError) -> SqlError {
        *self.0.failure.lock() = Some(error.clone());
        error
    }

    pub fn read(&self, start: u64, length: usize) -> model::Result<Bytes> {
        if start.saturating_add(length as u64) > self.len() {
            return Err(self.explain("A page lies beyond the end of the file."));
        }
        let Held { stretches, windows, reservation, fitting } = &mut *self.0.held.lock();
        if let Some(stretch) = stretches.iter_mut().find(|stretch| stretch.range.contains(&start)) {
            stretch.held = stretch.held.max((length as f64 * stretch.growth) as usize).min(stretch.most);
        }
        let bytes = stretches.iter().fold(windows.held_bytes(), |sum, stretch| stretch.held.saturating_add(sum));
        if self.0.is_divisible && bytes > MIN_PASS_BYTES.max(reservation.size()) {
            // The chunks that have not been begun are taken to be like the others, so that little is read in vain.
            let size = |stretch: &Stretch| stretch.most as f64;
            let begun: f64 = stretches.iter().filter(|stretch| stretch.held > 0).map(size).sum();
            let foreseen = bytes as f64 * stretches.iter().map(size).sum::<f64>() / begun.max(1.0);
            // The rest of the query needs room too.
            let room = (self.0.memory.share() / 2).max(MIN_PASS_BYTES) as f64;
            if foreseen > room || !reservation.try_resize(bytes) {
                let room = if foreseen > room { room } else { bytes as f64 };
                *fitting = Some((stretches.len() as f64 * room / foreseen) as usize);
                return Err(SqlError::internal("the columns must be read a few at a time"));
            }
        }
        reservation.require(bytes).map_err(|error| error.hint("Write the file with smaller pages or row groups."))?;
        windows.read(&self.0.file, start..start + length as u64)
    }
}

impl Length for Pages {
    fn len(&self) -> u64 {
        self.0.file.version.bytes
    }
}

impl ChunkReader for Pages {
    type T = Stream;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        Ok(Stream { pages: self.clone(), position: start, ahead: Bytes::new() })
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        self.read(start, length).map_err(|error| ParquetError::External(Box::new(self.keep(error))))
    }
}

/// For what the decoder reads without knowing its length, such as a page's header.
pub struct Stream {
    pages: Pages,
    position: u64,
    /// The bytes from there on that are at hand.
    ahead: Bytes,
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.ahead.is_empty() {
            let ahead = self.pages.0.held.lock().windows.ahead(&self.pages.0.file, self.position);
            self.ahead = ahead.map_err(|error| io::Error::other(self.pages.keep(error)))?;
        }
        let length = (&self.ahead[..]).read(buffer)?;
        self.ahead.advance(length);
        self.position += length as u64;
        Ok(length)
    }
}
