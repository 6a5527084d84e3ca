//! Temporary files of batches.
//!
//! A spill file has no name, so the kernel frees it when its last descriptor closes: after success, error,
//! cancel and crash alike, or a moment later if it is kept as a [spare](crate::spares). It is a run of blocks, each a length, a checksum and a [`packing`] of one batch.
//! [`SpillBlocks`] is such a file whose blocks are read in any order. [`SpillPages`] is for the rare operator that has to change what it has written.
//!
//! Invariant: where a file ends is known from memory, and zeros are no block. So a file that is cut short or zeroed is an error.

use std::ops::Range;
use std::sync::Arc;

use arrow::buffer::Buffer;
use disk::is_disk_congested;
use memory::{Account, Meter};
use model::{Batch, Result, SqlError};
use packing::{Compression, NarrowBatch};
use parking_lot::Mutex;

use crate::area::SpillArea;
use crate::quota::{SpillOwner, TemporaryFile};

const HEADER_BYTES: usize = 8;
/// While a process's spill files are no larger, they are likely to be gone before the kernel writes them out. Then
/// compressing them costs more than the copies that it saves. Not so while tables are read from a busy disk, since
/// each byte that is spilled then takes the place of one that was cached.
const CACHED_BYTES: u64 = 512 << 20;
/// Most files of a [`SpillWriter`] stay small, so the larger spares are left for [`SpillBlocks`].
const MAX_WRITER_SPARE_BYTES: u64 = 8 << 20;
/// How much of a reader's next blocks is requested at a miss.
const BYTES_AHEAD: u64 = 1 << 20;

/// Opens temporary files, which count against an account.
pub trait Spills {
    fn spill(&self) -> Result<SpillWriter>;
    fn spill_blocks(&self) -> Result<SpillBlocks>;
    fn spill_queue(&self) -> Result<SpillQueue>;
    fn spill_pages(&self, pages: u64) -> Result<SpillPages>;
    /// How many more bytes its temporary files could take, if nothing else used the disk.
    fn room_to_spill(&self) -> Result<u64>;
}

impl Spills for Account {
    fn spill(&self) -> Result<SpillWriter> {
        Ok(SpillWriter::new(SpillOwner::of(self), self.meter().clone()))
    }

    fn spill_blocks(&self) -> Result<SpillBlocks> {
        SpillBlocks::new(SpillOwner::of(self), self.meter().clone(), u64::MAX)
    }

    fn spill_queue(&self) -> Result<SpillQueue> {
        // A queue may last as long as its client likes, so it takes no spare.
        let blocks = SpillBlocks::new(SpillOwner::of(self), self.meter().clone(), 0)?;
        Ok(SpillQueue { blocks: Arc::new(blocks), unread: 0..0 })
    }

    fn spill_pages(&self, pages: u64) -> Result<SpillPages> {
        SpillPages::new(SpillOwner::of(self), self.meter(), pages)
    }

    fn room_to_spill(&self) -> Result<u64> {
        let on_disk = SpillArea::of(self.broker()).free_bytes()?;
        Ok(on_disk.min(self.service().terms().temp_file_limit.unwrap_or(u64::MAX)))
    }
}

impl SpillArea {
    /// Appends a batch to `out` as one block of `file`.
    fn pack(&self, batch: &NarrowBatch, file: &TemporaryFile, out: &mut Vec<u8>) -> Result<()> {
        let start = out.len();
        out.extend([0; HEADER_BYTES]);
        let may_reach_disk = self.used() > CACHED_BYTES || is_disk_congested();
        packing::pack(batch, if may_reach_disk { Compression::Tight } else { Compression::None }, out)?;
        seal(file, &mut out[start..]);
        Ok(())
    }
}

#[derive(Default)]
struct Contents {
    /// Made at the first write, because most partitions of a small spill stay empty.
    file: Option<Arc<TemporaryFile>>,
    bytes: u64,
    rows: u64,
    flat_bytes: u64,
}

/// It covers the length too, because the CRC of an empty body alone is zero.
fn checksum(file: &TemporaryFile, body: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(file.checksum_seed());
    hasher.update(&(body.len() as u32).to_le_bytes());
    hasher.update(body);
    hasher.finalize().to_le_bytes()
}

/// Fills in the header at the start of a block.
fn seal(file: &TemporaryFile, block: &mut [u8]) {
    let (header, body) = block.split_at_mut(HEADER_BYTES);
    header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
    header[4..].copy_from_slice(&checksum(file, body));
}

fn body_length(header: &[u8]) -> usize {
    u32::from_le_bytes([header[0], header[1], header[2], header[3]]) as usize
}

/// Splits what follows a header into its block's body, checked, and the rest.
fn unseal<'a>(file: &TemporaryFile, header: &[u8], bytes: &'a [u8]) -> Result<(&'a [u8], &'a [u8])> {
    (bytes.split_at_checked(body_length(header)))
        .filter(|(body, _)| checksum(file, body) == header[4..])
        .ok_or_else(|| SqlError::corrupted("a temporary file failed its checksum"))
}

/// Holds no buffer: each write goes to the file.
pub struct SpillWriter {
    owner: SpillOwner,
    contents: Contents,
    meter: Arc<Meter>,
}

impl SpillWriter {
    pub(crate) fn new(owner: SpillOwner, meter: Arc<Meter>) -> Self {
        Self { owner, contents: Contents::default(), meter }
    }

    pub fn write(&mut self, batch: &Batch) -> Result<()> {
        self.write_coded(&batch.flatten()?)
    }

    /// Writes a batch without flattening it first, so that small dictionaries are read back as dictionaries.
    pub fn write_coded(&mut self, batch: &Batch) -> Result<()> {
        self.write_narrow(&memory::refusable(|| batch.flatten_sparse())?.into())
    }

    /// Writes a batch as [`SpillWriter::write_coded`] does. It is read back widened.
    pub fn write_narrow(&mut self, batch: &NarrowBatch) -> Result<()> {
        let contents = &mut self.contents;
        let file = match &mut contents.file {
            Some(file) => file,
            none => none.insert(TemporaryFile::reusing(&self.owner, MAX_WRITER_SPARE_BYTES)?),
        };
        let mut block = Vec::new();
        self.owner.area.pack(batch, file, &mut block)?;
        file.grow_to(contents.bytes + block.len() as u64)?;
        file.write_at(&block, contents.bytes)?;
        contents.bytes += block.len() as u64;
        contents.rows += batch.rows() as u64;
        contents.flat_bytes += batch.flat_bytes() as u64;
        self.meter.add_spilled(block.len() as u64);
        Ok(())
    }

    /// Where the next batch will begin, for [`SpillFile::reader_at`].
    pub fn position(&self) -> u64 {
        self.contents.bytes
    }

    pub fn finish(self) -> SpillFile {
        SpillFile(Arc::new(self.contents))
    }
}

/// Cheap to clone; its disk is freed with the last clone and reader.
#[derive(Clone)]
pub struct SpillFile(Arc<Contents>);

impl SpillFile {
    pub fn rows(&self) -> u64 {
        self.0.rows
    }

    /// What its batches take in memory, together.
    pub fn flat_bytes(&self) -> u64 {
        self.0.flat_bytes
    }

    /// Yields the batches as they were written. Any number of readers may run at once.
    pub fn reader(&self) -> SpillReader {
        self.reader_at(0)
    }

    /// Reads on from a [`SpillWriter::position`].
    pub fn reader_at(&self, position: u64) -> SpillReader {
        debug_assert!(position <= self.0.bytes, "a reader must start within its spill file");
        SpillReader { contents: self.0.clone(), offset: position, header: None }
    }
}

pub struct SpillReader {
    contents: Arc<Contents>,
    offset: u64,
    /// The header at `offset`, which came with the block before it.
    header: Option<[u8; HEADER_BYTES]>,
}

impl SpillReader {
    fn read_block(&mut self) -> Result<Batch> {
        let file = self.contents.file.as_ref().expect("a spill file with bytes has been made");
        let mut header = self.header.unwrap_or_default();
        if self.header.is_none() {
            file.read_on_from(&mut header, self.offset)?;
        }
        let start = self.offset + HEADER_BYTES as u64;
        let length = body_length(&header).min((self.contents.bytes - start) as usize);
        memory::make_room(length)?;
        let mut block = vec![0; (length + HEADER_BYTES).min((self.contents.bytes - start) as usize)];
        file.read_on_from(&mut block, start)?;
        let (body, next) = unseal(file, &header, &block)?;
        self.header = next.try_into().ok();
        self.offset = start + length as u64;
        let length = body.len();
        packing::unpack(&Buffer::from_vec(block).slice_with_length(0, length))?.widen()
    }
}

impl Iterator for SpillReader {
    type Item = Result<Batch>;

    fn next(&mut self) -> Option<Result<Batch>> {
        (self.offset < self.contents.bytes).then(|| self.read_block())
    }
}

/// A file to which any thread may append many blocks at once. Its user remembers where they are.
///
/// The kernel's work is mostly for each file and each call, so 64 partitions in one of these take a quarter of the time
/// that they would in 64 files.
pub struct SpillBlocks {
    file: Arc<TemporaryFile>,
    area: Arc<SpillArea>,
    length: Mutex<u64>,
    meter: Arc<Meter>,
}

impl SpillBlocks {
    pub(crate) fn new(owner: SpillOwner, meter: Arc<Meter>, max_spare_bytes: u64) -> Result<Self> {
        Ok(Self {
            file: TemporaryFile::reusing(&owner, max_spare_bytes)?,
            area: owner.area,
            length: Mutex::new(0),
            meter,
        })
    }

    /// Appends a batch to `blocks` as one more block, and returns where it is among them.
    pub fn pack(&self, batch: &NarrowBatch, blocks: &mut Vec<u8>) -> Result<Range<u64>> {
        let start = blocks.len() as u64;
        self.area.pack(batch, &self.file, blocks).map(|()| start..blocks.len() as u64)
    }

    /// Writes what [`Self::pack`] has made, and returns where that begins in the file.
    pub fn append(&self, blocks: &[u8]) -> Result<u64> {
        let mut length = self.length.lock();
        let start = *length;
        self.file.grow_to(start + blocks.len() as u64)?;
        *length += blocks.len() as u64;
        drop(length);
        self.meter.add_spilled(blocks.len() as u64);
        self.file.write_at(blocks, start)?;
        Ok(start)
    }

    /// Reads back some of what was appended, unchecked.
    pub fn read_bytes(&self, buffer: &mut [u8], start: u64) -> Result<()> {
        self.file.read_at(buffer, start)
    }

    /// Reads the one block that lies at these bytes of the file.
    pub fn read(&self, place: Range<u64>) -> Result<NarrowBatch> {
        self.read_first(&[place])
    }

    /// Reads the first of some blocks that will be read in turn. If it is not cached, the next few are requested with it.
    ///
    /// What lies between them is other readers', and would seldom stay cached until those came. So each request takes only
    /// as much of that as one more request would cost.
    pub fn read_first(&self, places: &[Range<u64>]) -> Result<NarrowBatch> {
        let request_cost = u64::from(disk::request_cost_bytes());
        let mut room = BYTES_AHEAD;
        let windows = places.iter().map(|place| place.start..place.end.max(place.start + request_cost));
        let has_room = |window: &Range<u64>| {
            let had_room = room > 0;
            room = room.saturating_sub(window.end - window.start);
            had_room
        };
        let place = places[0].clone();
        self.file.request_if_missing(place.clone(), windows.take_while(has_room))?;
        let length = (place.end - place.start) as usize;
        memory::make_room(length)?;
        let mut block = vec![0; length];
        self.file.read_at(&mut block, place.start)?;
        let (header, rest) = block.split_at(HEADER_BYTES);
        let length = unseal(&self.file, header, rest)?.0.len();
        packing::unpack(&Buffer::from_vec(block).slice_with_length(HEADER_BYTES, length))
    }
}

/// Pieces of bytes that are read once, in the order in which they were written. A clone reads them again, and must not
/// be written to.
#[derive(Clone)]
pub struct SpillQueue {
    blocks: Arc<SpillBlocks>,
    unread: Range<u64>,
}

impl SpillQueue {
    /// The size of the file, which reading does not lessen.
    pub fn bytes(&self) -> u64 {
        self.unread.end
    }

    /// After a failure, the earlier pieces can still be read, but no more may be written.
    pub fn push(&mut self, piece: &[u8]) -> Result<()> {
        let mut block = [&[0; HEADER_BYTES], piece].concat();
        seal(&self.blocks.file, &mut block);
        self.unread.end = self.blocks.append(&block)? + block.len() as u64;
        Ok(())
    }

    pub fn pop(&mut self) -> Result<Option<Vec<u8>>> {
        if self.unread.is_empty() {
            return Ok(None);
        }
        let file = &self.blocks.file;
        let mut header = [0; HEADER_BYTES];
        file.read_on_from(&mut header, self.unread.start)?;
        self.unread.start += HEADER_BYTES as u64;
        let length = body_length(&header).min(self.unread.end.saturating_sub(self.unread.start) as usize);
        memory::make_room(length)?;
        let mut piece = vec![0; length];
        file.read_on_from(&mut piece, self.unread.start)?;
        self.unread.start += length as u64;
        unseal(file, &header, &piece)?;
        Ok(Some(piece))
    }
}

/// A fixed number of small pages, all empty at first, that can be read and rewritten in any order.
pub struct SpillPages {
    file: Arc<TemporaryFile>,
}

impl SpillPages {
    const PAGE_BYTES: usize = 1024;
    const PAGES_PER_WRITE: usize = 16;
    /// The most that a page holds.
    pub const CAPACITY: usize = Self::PAGE_BYTES - HEADER_BYTES;

    pub(crate) fn new(owner: SpillOwner, meter: &Meter, pages: u64) -> Result<Self> {
        let file = TemporaryFile::new(&owner)?;
        let length = pages * Self::PAGE_BYTES as u64;
        file.grow_to(length)?;
        meter.add_spilled(length);
        let mut empty = [0; Self::PAGE_BYTES];
        seal(&file, &mut empty[..HEADER_BYTES]);
        let run = empty.repeat(Self::PAGES_PER_WRITE);
        for start in (0..length).step_by(run.len()) {
            file.write_at(&run[..run.len().min((length - start) as usize)], start)?;
        }
        Ok(Self { file })
    }

    pub fn read(&self, page: u64) -> Result<Vec<u8>> {
        let mut block = [0; Self::PAGE_BYTES];
        self.file.read_at(&mut block, page * Self::PAGE_BYTES as u64)?;
        let (header, rest) = block.split_at(HEADER_BYTES);
        Ok(unseal(&self.file, header, rest)?.0.to_vec())
    }

    pub fn write(&mut self, page: u64, contents: &[u8]) -> Result<()> {
        assert!(contents.len() <= Self::CAPACITY, "{} bytes do not fit in a page", contents.len());
        let mut block = [&[0; HEADER_BYTES], contents].concat();
        seal(&self.file, &mut block);
        self.file.write_at(&block, page * Self::PAGE_BYTES as u64)
    }
}

#[cfg(test)]
mod tests {
    use model::{Layout, Value};

    use model::SqlState;

    use super::*;

    fn spill(account: &Account, numbers: std::ops::Range<i128>) -> SpillFile {
        let mut writer = account.spill().unwrap();
        for number in numbers {
            writer.write(&Batch::from_rows(&[Layout::I64], &[vec![Value::Int(number)]])).unwrap();
        }
        writer.finish()
    }

    #[test]
    fn batches_come_back_in_order_and_the_disk_is_freed() {
        let account = Account::standalone(0);
        let file = spill(&account, 0..3);
        let rows: Vec<_> = file.reader().flat_map(|batch| batch.unwrap().row(0)).collect();
        assert_eq!(rows, [Value::Int(0), Value::Int(1), Value::Int(2)]);
        let area = SpillArea::of(account.broker());
        assert!(area.used() > 0);
        drop(file);
        assert_eq!(area.used(), 0);
    }

    #[test]
    fn a_page_is_empty_until_it_is_written_and_an_error_once_it_is_zeroed() {
        let mut pages = Account::standalone(0).spill_pages(37).unwrap();
        assert!((0..37).all(|page| pages.read(page).unwrap().is_empty()));
        pages.write(0, b"rows").unwrap();
        assert_eq!(pages.read(0).unwrap(), b"rows");
        pages.file.write_at(&[0; SpillPages::PAGE_BYTES], 0).unwrap();
        assert_eq!(pages.read(0).unwrap_err().state, SqlState::DATA_CORRUPTED);
    }

    #[test]
    fn a_header_of_all_zeros_or_all_ones_is_an_error() {
        let account = Account::standalone(0);
        for header in [[0; HEADER_BYTES], [0xff; HEADER_BYTES]] {
            let mut queue = account.spill_queue().unwrap();
            queue.push(b"rows").unwrap();
            queue.blocks.file.write_at(&header, 0).unwrap();
            assert_eq!(queue.blocks.read(0..queue.bytes()).err().unwrap().state, SqlState::DATA_CORRUPTED);
            assert_eq!(queue.pop().unwrap_err().state, SqlState::DATA_CORRUPTED);

            let file = spill(&account, 0..2);
            file.0.file.as_ref().unwrap().write_at(&header, 0).unwrap();
            assert_eq!(file.reader().next().unwrap().unwrap_err().state, SqlState::DATA_CORRUPTED);
        }
    }

    #[test]
    fn a_file_that_lacks_its_last_block_is_an_error() {
        let account = Account::standalone(0);
        let short = spill(&account, 0..1);
        let file = SpillFile(Arc::new(Contents { file: short.0.file.clone(), bytes: 2 * short.0.bytes, ..*short.0 }));
        assert!(file.reader().nth(1).unwrap().is_err());

        let mut queue = account.spill_queue().unwrap();
        queue.push(b"").unwrap();
        queue.unread.end *= 2;
        assert_eq!(queue.pop(), Ok(Some(Vec::new())));
        assert!(queue.pop().is_err());
        assert!(account.spill_pages(2).unwrap().read(2).is_err());
    }

    #[test]
    fn a_block_from_an_earlier_use_of_a_file_is_an_error() {
        let account = Account::standalone(0);
        let earlier = spill(&account, 7..8);
        let file = earlier.0.file.clone().unwrap();
        let (bytes, area) = (earlier.0.bytes, SpillArea::of(account.broker()));
        file.grow_to(1 << 20).unwrap();
        area.spares.note_room(u64::MAX);
        drop((earlier, file));
        let later = account.spill_blocks().unwrap();
        assert_eq!(later.file.checksum_seed(), 1);
        assert_eq!(later.read(0..bytes).err().unwrap().state, SqlState::DATA_CORRUPTED);
    }

    #[test]
    fn a_damaged_block_is_an_error() {
        let file = spill(&Account::standalone(0), 7..8);
        file.0.file.as_ref().unwrap().write_at(&[0xff], file.0.bytes - 2).unwrap();
        assert_eq!(file.reader().next().unwrap().unwrap_err().state, SqlState::DATA_CORRUPTED);
    }
}
