//! Hands a file's bytes to the Parquet decoder, and accounts for the memory that they will take.
//!
//! A row group may be far larger than a segment's memory, but the decoder holds only a page or two of each column, and
//! its dictionary. How large pages are is the writer's choice, so each is accounted for just before it is read.

use std::io::{self, BufReader, Read};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use memory::{Account, Reservation};
use model::SqlError;
use parking_lot::Mutex;
use parquet::errors::ParquetError;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::reader::{ChunkReader, Length};

use crate::source::{Onwards, OpenFile};

/// About how much larger the footer is when it is decoded.
const FOOTER_GROWTH: f64 = 6.0;
/// A dictionary, the page being decoded, and one that the last batch still points into.
const PAGES_HELD: f64 = 3.0;

#[derive(Clone)]
pub struct Pages(Arc<Shared>);

struct Shared {
    file: Arc<OpenFile>,
    held: Mutex<(Vec<Stretch>, Reservation)>,
    /// The decoder turns errors into text, so the real one is kept here.
    failure: Mutex<Option<SqlError>>,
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
        Self::new(file, vec![Stretch { range: 0..u64::MAX, growth: FOOTER_GROWTH, most: usize::MAX, held: 0 }], memory)
    }

    pub fn of_chunks(file: &Arc<OpenFile>, chunks: &[ColumnChunkMetaData], memory: &Account) -> Self {
        let stretch = |chunk: &ColumnChunkMetaData| {
            let start = chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset()) as u64;
            let stored = chunk.compressed_size().max(1);
            let plain = chunk.uncompressed_size().max(1);
            let growth = 1.0 + PAGES_HELD * plain as f64 / stored as f64;
            let most = stored.saturating_add(plain) as usize;
            Stretch { range: start..start.saturating_add(stored as u64), growth, most, held: 0 }
        };
        Self::new(file, chunks.iter().map(stretch).collect(), memory)
    }

    fn new(file: &Arc<OpenFile>, stretches: Vec<Stretch>, memory: &Account) -> Self {
        let held = Mutex::new((stretches, memory.reservation()));
        Self(Arc::new(Shared { file: file.clone(), held, failure: Mutex::default() }))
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
        let (stretches, reservation) = &mut *self.0.held.lock();
        if let Some(stretch) = stretches.iter_mut().find(|stretch| stretch.range.contains(&start)) {
            stretch.held = stretch.held.max((length as f64 * stretch.growth) as usize).min(stretch.most);
        }
        reservation.require(stretches.iter().fold(0, |sum, stretch| stretch.held.saturating_add(sum))).map_err(
            |error| error.hint("Write the file with smaller pages or row groups, or load fewer of its columns."),
        )?;
        let mut bytes = vec![0; length];
        self.0.file.read_at(start, &mut bytes)?;
        Ok(bytes.into())
    }
}

impl Length for Pages {
    fn len(&self) -> u64 {
        self.0.file.version.bytes
    }
}

impl ChunkReader for Pages {
    type T = BufReader<Stream>;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        Ok(BufReader::new(Stream { pages: self.clone(), rest: self.0.file.onwards(start) }))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        self.read(start, length).map_err(|error| ParquetError::External(Box::new(self.keep(error))))
    }
}

/// For what the decoder reads without knowing its length, such as a page's header.
pub struct Stream {
    pages: Pages,
    rest: Onwards,
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.rest.read(buffer).map_err(|error| match error.downcast::<SqlError>() {
            Ok(cause) => io::Error::other(self.pages.keep(cause)),
            Err(other) => other,
        })
    }
}
