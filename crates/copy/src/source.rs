//! An open file, in the load folder or in a bucket, and its bytes as they were before any compression.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use disk::REQUEST_BYTES;
use model::{Result, SqlError};
use parking_lot::Mutex;
use plan::{FileVersion, LoadFile, bucket_and_key};

use crate::bucket::Key;
use crate::folder::{LoadFolder, changed, unreadable, version_of};
use crate::folder_threads::close_later;

pub(crate) const GZIP: &[u8] = b"\x1f\x8b";
pub(crate) const ZSTD: &[u8] = b"\x28\xb5\x2f\xfd";
/// 32 MiB. Only `zstd --long` and `--ultra` ask for more.
const MAX_ZSTD_WINDOW_LOG: u32 = 25;
const LOCAL_REQUEST_BYTES: usize = 64 << 10;
/// A request to a bucket costs as much as a megabyte or so.
const BUCKET_REQUEST_BYTES: usize = 4 << 20;
/// The scans of all of a host's processes have about as many requests on a congested disk, so one reader gets half of it.
const MAX_READ_AHEAD_BYTES: u64 = 32 * REQUEST_BYTES;
/// Less is read ahead of a reader that has not come far, since it may stop or jump.
const READ_AHEAD_PER_BYTE_READ: u64 = 8;

pub(crate) struct OpenFile {
    content: Content,
    pub version: FileVersion,
    /// The bytes that the latest reads took in a row, and the end of what the kernel has been asked to read ahead.
    run: Mutex<(Range<u64>, u64)>,
}

enum Content {
    Local(File),
    Remote(Key),
    Closed,
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        if let Content::Local(file) = std::mem::replace(&mut self.content, Content::Closed) {
            close_later(file);
        }
    }
}

impl OpenFile {
    pub fn open(folder: &LoadFolder, load: &LoadFile) -> Result<Arc<Self>> {
        let version = load.version.clone();
        let content = match bucket_and_key(&version.name) {
            Some((bucket, key)) => Content::Remote(Key::new(bucket, key)?),
            None => Content::Local(folder.open(load)?),
        };
        let file = Self { content, version, run: Mutex::default() };
        file.check_unchanged().map(|()| Arc::new(file))
    }

    /// How much is worth reading at a time.
    pub fn request_bytes(&self) -> usize {
        let most = if matches!(self.content, Content::Remote(_)) { BUCKET_REQUEST_BYTES } else { LOCAL_REQUEST_BYTES };
        most.min(self.version.bytes as usize)
    }

    pub fn read(&self, range: Range<u64>) -> Result<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.read_at(range.start, &mut bytes).map(|()| bytes.into())
    }

    pub fn read_at(&self, position: u64, buffer: &mut [u8]) -> Result<()> {
        // A file may be read for long without giving a row.
        memory::pause()?;
        self.read_ahead(position..position + buffer.len() as u64);
        match &self.content {
            Content::Local(file) => file
                .read_exact_at(buffer, position)
                .or_else(|error| self.check_unchanged().and(Err(unreadable(&self.version.name, error)))),
            Content::Remote(key) => key.read_at(&self.version, position, buffer),
            Content::Closed => unreachable!("a file is closed only as it is dropped"),
        }
    }

    /// The kernel's own read-ahead is too little to get a share of a disk that scans keep full. The process's queue of
    /// reads is not used, since a load folder that hangs must not hold up the tables' reads.
    fn read_ahead(&self, read: Range<u64>) {
        let Content::Local(file) = &self.content else { return };
        let (run, hinted_end) = &mut *self.run.lock();
        if run.end != read.start {
            *hinted_end = read.end;
            *run = read;
            return;
        }
        let ahead = (READ_AHEAD_PER_BYTE_READ * (run.end - run.start)).min(MAX_READ_AHEAD_BYTES);
        run.end = read.end;
        *hinted_end = read.start.max(*hinted_end);
        while ahead >= REQUEST_BYTES && *hinted_end < self.version.bytes.min(read.end + ahead) {
            let end = (*hinted_end + 1).next_multiple_of(REQUEST_BYTES);
            disk::hint_at_read(file, *hinted_end..end);
            *hinted_end = end;
        }
    }

    /// An object is checked by each read of it.
    pub fn check_unchanged(&self) -> Result<()> {
        let Content::Local(file) = &self.content else { return Ok(()) };
        let name = &self.version.name;
        let metadata = file.metadata().map_err(|error| unreadable(name, error))?;
        if version_of(name.clone(), &metadata)? == self.version { Ok(()) } else { Err(changed(name)) }
    }

    fn onwards(self: &Arc<Self>, position: u64) -> Onwards {
        Onwards { file: self.clone(), position }
    }

    /// Compression is told by the first bytes, which no text has.
    pub fn uncompressed(self: &Arc<Self>) -> io::Result<Box<dyn Read + Send>> {
        let mut stored = BufReader::with_capacity(self.request_bytes(), self.onwards(0));
        Ok(match stored.fill_buf()? {
            start if start.starts_with(GZIP) => Box::new(flate2::bufread::MultiGzDecoder::new(stored)),
            start if start.starts_with(ZSTD) || is_skippable_frame(start) => {
                let mut decoder = zstd::Decoder::with_buffer(stored)?;
                decoder.window_log_max(MAX_ZSTD_WINDOW_LOG)?;
                Box::new(decoder)
            }
            start if is_cut_signature(start, &self.version.name) => return Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Box::new(stored),
        })
    }

    /// The cause of an error in reading what [`Self::uncompressed`] gave.
    pub fn explain(&self, error: io::Error) -> SqlError {
        error.downcast::<SqlError>().unwrap_or_else(|error| {
            let damaged = crate::bad_format(format!("could not decompress file: {error}"));
            self.check_unchanged().err().unwrap_or(damaged)
        })
    }
}

/// Whether a whole file is the start of a signature. Its first byte alone is also a character, so then the name decides.
fn is_cut_signature(bytes: &[u8], name: &str) -> bool {
    let least = if name.ends_with(".gz") || name.ends_with(".zst") { 1 } else { 2 };
    bytes.len() >= least && (GZIP.starts_with(bytes) || ZSTD.starts_with(bytes))
}

/// A zstd file may begin with a frame that holds no data, as those of `pzstd` do.
fn is_skippable_frame(start: &[u8]) -> bool {
    matches!(start, [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..])
}

/// The rest of a file.
struct Onwards {
    file: Arc<OpenFile>,
    position: u64,
}

impl Read for Onwards {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.file.version.bytes.saturating_sub(self.position).min(buffer.len() as u64);
        self.file.read_at(self.position, &mut buffer[..length as usize]).map_err(io::Error::other)?;
        self.position += length;
        Ok(length as usize)
    }
}
