//! Gathers each column's encoded bytes into long *chunks*, so that a scan reads a column in few requests.
//!
//! A column's blocks, dictionary pages and vocabulary are its *pieces*. They wait until they take [`WAITING_BYTES`]
//! together, and then those of the column that has most are written as a chunk, in the [`BlockOrder`]. So the fat columns
//! of a table leave by the megabyte, and a lean column usually waits for the end of the file and lies whole.
//!
//! The memory in which they wait is borrowed. If it is refused, they wait in a temporary file: the file is laid out
//! nearly as well, at the price of writing its bytes twice.
//!
//! Invariant: until [`Chunks::locate`] has been applied to it, an extent has its piece's number for an offset.

use std::io::Write;

use memory::{Account, Reservation};
use model::{Result, SqlError};
use spill::{SpillBlocks, Spills};

use crate::borrowing::borrow_spare;
use crate::file::{BlockChecksum, Extent};
use crate::time_order::{BlockOrder, ColumnPart};

const WAITING_BYTES: usize = 32 << 20;
/// So much may wait in memory without being borrowed.
const UNBORROWED_BYTES: usize = 1 << 20;
/// A chunk this long costs a disk more to transfer than to find, so it is not worth a second write to lengthen it.
const LONG_CHUNK_BYTES: usize = 512 << 10;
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

/// The pieces of all the columns of one file.
pub(crate) struct Chunks {
    pub order: BlockOrder,
    columns: Vec<Pieces>,
    staging: Option<SpillBlocks>,
    /// Set once the temporary file could not be made or extended. Chunks are then written as short as they are.
    has_staging_failed: bool,
    memory: Account,
    reservation: Reservation,
}

#[derive(Default)]
struct Pieces {
    /// Where each piece that has been written is in the file.
    offsets: Vec<u32>,
    /// The place and the length of each later piece. Their bytes are in `staged`, and then in `loose`.
    waiting: Vec<(ColumnPart, usize)>,
    waiting_bytes: usize,
    staged: Vec<Staged>,
    loose: Vec<Box<[u8]>>,
    loose_bytes: usize,
}

/// Some pieces of a column, end to end in the temporary file.
struct Staged {
    start: u64,
    length: usize,
    checksum: BlockChecksum,
}

impl Chunks {
    pub fn new(columns: usize, order: BlockOrder, memory: &Account) -> Self {
        Self {
            order,
            columns: (0..columns).map(|_| Pieces::default()).collect(),
            staging: None,
            has_staging_failed: false,
            memory: memory.clone(),
            reservation: memory.reservation(),
        }
    }

    pub fn push(&mut self, column: usize, place: ColumnPart, bytes: &[u8]) -> Result<Extent> {
        let pieces = &mut self.columns[column];
        let extent = Extent::of(pieces.offsets.len() + pieces.waiting.len(), bytes)?;
        pieces.waiting.push((place, bytes.len()));
        pieces.waiting_bytes += bytes.len();
        pieces.loose.push(bytes.into());
        pieces.loose_bytes += bytes.len();
        Ok(extent)
    }

    /// What has been pushed and is not yet in the file.
    pub fn waiting_bytes(&self) -> usize {
        self.columns.iter().map(|pieces| pieces.waiting_bytes).sum()
    }

    /// Brings what waits within its bounds, and accounts for it.
    pub fn make_room(&mut self, out: &mut Output<impl Write>) -> Result<()> {
        while self.waiting_bytes() > WAITING_BYTES || !self.try_holding()? {
            let longest = (0..self.columns.len()).max_by_key(|&column| self.columns[column].waiting_bytes);
            let longest = longest.expect("only a column's bytes wait");
            if self.waiting_bytes() <= WAITING_BYTES && self.columns[longest].waiting_bytes < LONG_CHUNK_BYTES {
                return self.give_back_memory(out);
            }
            self.write_chunk(longest, out)?;
        }
        Ok(())
    }

    pub fn give_back_memory(&mut self, out: &mut Output<impl Write>) -> Result<()> {
        for column in 0..self.columns.len() {
            if self.columns[column].waiting_bytes >= LONG_CHUNK_BYTES || !self.stage(column) {
                self.write_chunk(column, out)?;
            }
        }
        self.reservation.require(self.held_bytes())
    }

    /// Writes all that waits, in the order of the columns.
    pub fn finish(&mut self, out: &mut Output<impl Write>) -> Result<()> {
        self.order.settle();
        (0..self.columns.len()).try_for_each(|column| self.write_chunk(column, out))?;
        self.staging = None;
        self.reservation.require(self.held_bytes())
    }

    /// Gives the extent of a piece that has been written its offset in the file.
    pub fn locate(&self, column: usize, extent: &mut Extent) {
        extent.offset = self.columns[column].offsets[extent.offset as usize];
    }

    /// Returns whether all that is in memory may stay there.
    fn try_holding(&mut self) -> Result<bool> {
        let held = self.held_bytes();
        if self.columns.iter().map(|pieces| pieces.loose_bytes).sum::<usize>() <= UNBORROWED_BYTES {
            return self.reservation.require(held).map(|()| true);
        }
        Ok(borrow_spare(&self.memory, &mut self.reservation, held))
    }

    fn held_bytes(&self) -> usize {
        // The allocator rounds each piece up, by an eighth on average.
        let held = |pieces: &Pieces| {
            let lists = size_of_val(&*pieces.waiting) + size_of_val(&*pieces.loose) + size_of_val(&*pieces.staged);
            pieces.loose_bytes + pieces.loose_bytes / 8 + lists
        };
        self.columns.iter().map(held).sum()
    }

    /// Moves a column's loose pieces to the temporary file, and returns whether it could.
    fn stage(&mut self, column: usize) -> bool {
        if self.columns[column].loose_bytes == 0 {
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
        let pieces = &mut self.columns[column];
        let bytes = pieces.loose.concat();
        let start = staging.append(&bytes)?;
        pieces.staged.push(Staged { start, length: bytes.len(), checksum: BlockChecksum::of(&bytes) });
        pieces.loose = Vec::new();
        pieces.loose_bytes = 0;
        Ok(())
    }

    /// A column has less than [`LONG_CHUNK_BYTES`] in the temporary file.
    fn read_staged(&self, staged: &[Staged]) -> Result<Vec<u8>> {
        let mut bytes = vec![0; staged.iter().map(|part| part.length).sum()];
        let mut rest = &mut bytes[..];
        for part in staged {
            let buffer = rest.split_off_mut(..part.length).expect("the lengths were added up");
            self.staging.as_ref().expect("a piece was staged").read_bytes(buffer, part.start)?;
            if !part.checksum.matches(buffer) {
                return Err(SqlError::corrupted("a temporary file failed its checksum"));
            }
        }
        Ok(bytes)
    }

    fn write_chunk(&mut self, column: usize, out: &mut Output<impl Write>) -> Result<()> {
        self.order.settle();
        let Pieces { mut offsets, waiting, staged, loose, .. } = std::mem::take(&mut self.columns[column]);
        let staged = self.read_staged(&staged)?;
        let mut rest = &staged[..];
        let of_staged = waiting[..waiting.len() - loose.len()].iter();
        let of_staged = of_staged.map(|(_, length)| rest.split_off(..*length).expect("the piece was staged"));
        let mut pieces: Vec<(usize, &[u8])> = of_staged.chain(loose.iter().map(|piece| &**piece)).enumerate().collect();
        pieces.sort_by_key(|(number, _)| self.order.rank(waiting[*number].0));
        let first = offsets.len();
        offsets.resize(first + pieces.len(), 0);
        let mut joined = Vec::new();
        for (number, piece) in pieces {
            if joined.len() + piece.len() > WRITE_BYTES {
                out.write(&joined)?;
                joined.clear();
            }
            offsets[first + number] = Extent::offset_of(out.written + joined.len(), piece.len())?;
            if piece.len() > WRITE_BYTES {
                out.write(piece)?;
            } else {
                joined.extend_from_slice(piece);
            }
        }
        self.columns[column].offsets = offsets;
        out.write(&joined)
    }
}
