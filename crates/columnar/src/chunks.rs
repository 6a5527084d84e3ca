//! Gathers each column's encoded bytes into long *chunks*, so that a scan reads a column in few requests.
//!
//! A column's blocks, dictionary pages and vocabulary form one *stream*, which is cut into chunks. Chunks wait until
//! they take [`WAITING_BYTES`] together, and then the longest is written. So the fat columns of a table leave in
//! pieces of megabytes, and a lean column usually waits for the end of the file and lies whole.
//!
//! The memory in which they wait is borrowed. If it is refused, they wait in a temporary file: the file is laid out
//! nearly as well, at the price of writing its bytes twice.
//!
//! Invariant: until [`Chunks::locate`] has been applied to it, an extent's offset counts from the start of its stream.

use std::io::Write;
use std::ops::Range;

use memory::{Account, Reservation, SpillBlocks};
use model::{Result, SqlError};

use crate::file::{BlockChecksum, Extent};

const WAITING_BYTES: usize = 32 << 20;
/// So much may wait in memory without being borrowed.
const UNBORROWED_BYTES: usize = 1 << 20;
/// Memory is borrowed only if this much more could be, so that the statement's other needs come first.
const HEADROOM_BYTES: usize = 16 << 20;
/// A chunk this long costs a disk more to transfer than to find, so it is not worth a second write to lengthen it.
const LONG_CHUNK_BYTES: usize = 1 << 20;
/// Short pieces are joined up to this size before they are written.
const WRITE_BYTES: usize = 256 << 10;

/// A file that is being written from its start to its end.
pub(crate) struct Output<W> {
    pub file: W,
    pub written: usize,
}

impl<W: Write> Output<W> {
    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.file.write_all(bytes)?;
        self.written += bytes.len();
        Ok(())
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<Extent> {
        let extent = Extent::of(self.written, bytes)?;
        self.write(bytes).map(|()| extent)
    }
}

/// The streams of all the columns of one file.
pub(crate) struct Chunks {
    streams: Vec<Stream>,
    staging: Option<SpillBlocks>,
    /// Set once the temporary file could not be made or extended. Chunks are then written as short as they are.
    has_staging_failed: bool,
    memory: Account,
    reservation: Reservation,
}

#[derive(Default)]
struct Stream {
    /// Of all that has been pushed, and of the part that is in the file.
    length: usize,
    written: usize,
    /// Where each written chunk begins in the stream, and in the file.
    places: Vec<(u32, u32)>,
    /// The chunk that waits is these bytes of the temporary file, followed by `pieces`.
    staged: Vec<(Range<u64>, BlockChecksum)>,
    pieces: Vec<Box<[u8]>>,
    piece_bytes: usize,
}

impl Stream {
    fn waiting_bytes(&self) -> usize {
        self.length - self.written
    }

    fn take_pieces(&mut self) -> Vec<Box<[u8]>> {
        self.piece_bytes = 0;
        std::mem::take(&mut self.pieces)
    }
}

impl Chunks {
    pub fn new(columns: usize, memory: &Account) -> Self {
        Self {
            streams: (0..columns).map(|_| Stream::default()).collect(),
            staging: None,
            has_staging_failed: false,
            memory: memory.clone(),
            reservation: memory.reservation(),
        }
    }

    /// Adds bytes to a column's stream. No chunk ends inside them.
    pub fn push(&mut self, column: usize, bytes: &[u8]) -> Result<Extent> {
        let stream = &mut self.streams[column];
        let extent = Extent::of(stream.length, bytes)?;
        stream.pieces.extend((!bytes.is_empty()).then(|| bytes.into()));
        stream.piece_bytes += bytes.len();
        stream.length += bytes.len();
        Ok(extent)
    }

    /// What has been pushed and is not yet in the file.
    pub fn waiting_bytes(&self) -> usize {
        self.streams.iter().map(Stream::waiting_bytes).sum()
    }

    /// Brings what waits within its bounds, and accounts for it.
    pub fn settle(&mut self, out: &mut Output<impl Write>) -> Result<()> {
        while self.waiting_bytes() > WAITING_BYTES {
            let longest = (0..self.streams.len()).max_by_key(|&column| self.streams[column].waiting_bytes());
            self.write_chunk(longest.expect("only a column's bytes wait"), out)?;
        }
        let held = self.held_bytes();
        if held <= UNBORROWED_BYTES {
            return self.reservation.require(held);
        }
        // The trial has a meter of its own, so that it does not count toward the operator's peak.
        let leaves_headroom = |more: usize| self.memory.metered().reservation().try_resize(more + HEADROOM_BYTES);
        let is_lent = !self.reservation.should_yield()
            && (held <= self.reservation.size() || leaves_headroom(held - self.reservation.size()))
            && self.reservation.try_resize(held);
        if is_lent { Ok(()) } else { self.give_back_memory(out) }
    }

    pub fn give_back_memory(&mut self, out: &mut Output<impl Write>) -> Result<()> {
        for column in 0..self.streams.len() {
            if self.streams[column].waiting_bytes() >= LONG_CHUNK_BYTES || !self.stage(column) {
                self.write_chunk(column, out)?;
            }
        }
        self.reservation.require(self.held_bytes())
    }

    /// Writes all that waits, in the order of the columns.
    pub fn finish(&mut self, out: &mut Output<impl Write>) -> Result<()> {
        (0..self.streams.len()).try_for_each(|column| self.write_chunk(column, out))?;
        self.staging = None;
        self.reservation.require(self.held_bytes())
    }

    /// Turns an extent of a column's stream into one of the file. Its bytes must have been written.
    pub fn locate(&self, column: usize, extent: &mut Extent) {
        let places = &self.streams[column].places;
        let (in_stream, in_file) = places[places.partition_point(|(start, _)| *start <= extent.offset) - 1];
        extent.offset = in_file + (extent.offset - in_stream);
    }

    fn held_bytes(&self) -> usize {
        // The allocator rounds each piece up, by an eighth on average.
        let held = |stream: &Stream| {
            stream.piece_bytes + stream.piece_bytes / 8 + size_of_val(&*stream.pieces) + size_of_val(&*stream.staged)
        };
        self.streams.iter().map(held).sum()
    }

    /// Moves a column's pieces to the temporary file, and returns whether it could.
    fn stage(&mut self, column: usize) -> bool {
        if self.streams[column].pieces.is_empty() {
            return true;
        }
        // A want of temporary space does not fail the statement. A disk that is broken will fail the file's own writes.
        self.has_staging_failed = self.has_staging_failed || self.try_staging(column).is_err();
        !self.has_staging_failed
    }

    fn try_staging(&mut self, column: usize) -> Result<()> {
        let staging = match &self.staging {
            Some(staging) => staging,
            None => self.staging.insert(self.memory.spill_blocks()?),
        };
        let stream = &mut self.streams[column];
        let bytes = stream.pieces.concat();
        let start = staging.append(&bytes)?;
        stream.staged.push((start..start + bytes.len() as u64, BlockChecksum::of(&bytes)));
        stream.take_pieces();
        Ok(())
    }

    fn write_chunk(&mut self, column: usize, out: &mut Output<impl Write>) -> Result<()> {
        let stream = &mut self.streams[column];
        if stream.waiting_bytes() == 0 && !stream.places.is_empty() {
            return Ok(());
        }
        stream.places.push((stream.written as u32, Extent::offset_of(out.written, stream.waiting_bytes())?));
        stream.written = stream.length;
        let read_back = |(place, checksum): (Range<u64>, BlockChecksum)| {
            let mut piece = vec![0; (place.end - place.start) as usize];
            self.staging.as_ref().expect("a piece was staged").read_bytes(&mut piece, place.start)?;
            match checksum.matches(&piece) {
                true => Ok(piece.into_boxed_slice()),
                false => Err(SqlError::corrupted("a temporary file failed its checksum")),
            }
        };
        let staged = std::mem::take(&mut stream.staged).into_iter().map(read_back);
        let mut joined = Vec::new();
        for piece in staged.chain(stream.take_pieces().into_iter().map(Ok)) {
            let piece = piece?;
            if joined.len() + piece.len() > WRITE_BYTES {
                out.write(&joined)?;
                joined.clear();
            }
            if piece.len() > WRITE_BYTES {
                out.write(&piece)?;
            } else {
                joined.extend_from_slice(&piece);
            }
        }
        out.write(&joined)
    }
}
