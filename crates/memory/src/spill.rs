//! Temporary files of batches.
//!
//! A spill file has no name, so the kernel frees it when its last descriptor closes: after success, error,
//! cancel and crash alike. It is a run of blocks, each a length, a checksum and a [`packing`] of one batch.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use model::{Batch, Result, SqlError, SqlState};

use crate::broker::Meter;
use crate::packing::{self, Compression};

const HEADER_BYTES: usize = 8;
/// The disk's free space is looked at each time that spill files have grown by this much.
const QUOTA_STRIDE: u64 = 64 << 20;
/// While a process's spill files are no larger, they are likely to be gone before the kernel writes them out. Then
/// compressing them costs more than the copies that it saves.
const CACHED_BYTES: u64 = 512 << 20;

/// The folder that a process spills in.
pub(crate) struct SpillArea {
    dir: PathBuf,
    used: AtomicU64,
}

impl SpillArea {
    pub(crate) fn new(dir: PathBuf) -> Arc<Self> {
        Arc::new(Self { dir, used: AtomicU64::new(0) })
    }

    pub(crate) fn used(&self) -> u64 {
        self.used.load(Relaxed)
    }

    /// The quota: a process's spill files never take more than they leave free, so commits always have room.
    fn check_quota(&self, before: u64, after: u64) -> Result<()> {
        if before / QUOTA_STRIDE == after / QUOTA_STRIDE {
            return Ok(());
        }
        let disk = nix::sys::statvfs::statvfs(&self.dir).map_err(std::io::Error::from)?;
        if after <= disk.blocks_available() * disk.fragment_size() {
            return Ok(());
        }
        Err(SqlError::new(SqlState::DISK_FULL, "temporary files exceed their quota")
            .detail(format!("They take {} MiB on one segment, which is more than its disk has left.", after >> 20))
            .hint("Filter earlier or select fewer columns, and check that no join lacks its condition."))
    }
}

struct Contents {
    area: Arc<SpillArea>,
    /// Made at the first write, because most partitions of a small spill stay empty.
    file: Option<File>,
    bytes: u64,
    rows: u64,
    flat_bytes: u64,
}

impl Drop for Contents {
    fn drop(&mut self) {
        self.area.used.fetch_sub(self.bytes, Relaxed);
    }
}

/// Holds no buffer: each write goes to the file.
pub struct SpillWriter {
    contents: Contents,
    meter: Arc<Meter>,
}

impl SpillWriter {
    pub(crate) fn new(area: Arc<SpillArea>, meter: Arc<Meter>) -> Self {
        Self { contents: Contents { area, file: None, bytes: 0, rows: 0, flat_bytes: 0 }, meter }
    }

    pub fn write(&mut self, batch: &Batch) -> Result<()> {
        let batch = batch.flatten()?;
        let mut block = vec![0; HEADER_BYTES];
        let may_reach_disk = self.contents.area.used() > CACHED_BYTES;
        packing::pack(&batch, if may_reach_disk { Compression::Tight } else { Compression::None }, &mut block)?;
        let (header, body) = block.split_at_mut(HEADER_BYTES);
        header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
        header[4..].copy_from_slice(&crc32fast::hash(body).to_le_bytes());

        let contents = &mut self.contents;
        let file = match &mut contents.file {
            Some(file) => file,
            none => none.insert(tempfile::tempfile_in(&contents.area.dir)?),
        };
        file.write_all_at(&block, contents.bytes)?;
        let written = block.len() as u64;
        contents.bytes += written;
        contents.rows += batch.rows() as u64;
        contents.flat_bytes += batch.flat_bytes() as u64;
        self.meter.spilled.fetch_add(written, Relaxed);
        let before = contents.area.used.fetch_add(written, Relaxed);
        contents.area.check_quota(before, before + written)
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

    /// Yields the batches as they were written, but flat. Any number of readers may run at once.
    pub fn reader(&self) -> SpillReader {
        self.reader_at(0)
    }

    /// Reads on from a [`SpillWriter::position`].
    pub fn reader_at(&self, position: u64) -> SpillReader {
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
            file.read_exact_at(&mut header, self.offset)?;
        }
        let word = |at: usize| u32::from_le_bytes([header[at], header[at + 1], header[at + 2], header[at + 3]]);
        let (length, start) = (word(0) as usize, self.offset + HEADER_BYTES as u64);
        crate::make_room(length)?;
        let mut block = vec![0; (length + HEADER_BYTES).min((self.contents.bytes - start) as usize)];
        file.read_exact_at(&mut block, start)?;
        let (body, next) = (block.split_at_checked(length))
            .filter(|(body, _)| crc32fast::hash(body) == word(4))
            .ok_or_else(|| SqlError::corrupted("a temporary file failed its checksum"))?;
        self.header = next.try_into().ok();
        self.offset = start + length as u64;
        packing::unpack(body)
    }
}

impl Iterator for SpillReader {
    type Item = Result<Batch>;

    fn next(&mut self) -> Option<Result<Batch>> {
        (self.offset < self.contents.bytes).then(|| self.read_block())
    }
}

#[cfg(test)]
mod tests {
    use model::{Layout, Value};

    use super::*;
    use crate::Account;

    fn spill(numbers: std::ops::Range<i128>) -> SpillFile {
        let mut writer = Account::standalone(0).spill().unwrap();
        for number in numbers {
            writer.write(&Batch::from_rows(&[Layout::I64], &[vec![Value::Int(number)]])).unwrap();
        }
        writer.finish()
    }

    #[test]
    fn batches_come_back_in_order_and_the_disk_is_freed() {
        let file = spill(0..3);
        let rows: Vec<_> = file.reader().flat_map(|batch| batch.unwrap().row(0)).collect();
        assert_eq!(rows, [Value::Int(0), Value::Int(1), Value::Int(2)]);
        let area = file.0.area.clone();
        assert!(area.used() > 0);
        drop(file);
        assert_eq!(area.used(), 0);
    }

    #[test]
    fn files_that_take_more_than_they_leave_free_are_refused_until_some_are_gone() {
        let (area, batch) =
            (SpillArea::new(std::env::temp_dir()), Batch::from_rows(&[Layout::I64], &[vec![Value::Int(1)]]));
        let write_beside = |others_bytes| {
            area.used.store(others_bytes, Relaxed);
            let outcome = SpillWriter::new(area.clone(), Arc::default()).write(&batch);
            assert_eq!(area.used(), others_bytes);
            outcome
        };
        assert_eq!(write_beside((1 << 60) - 1).unwrap_err().state, SqlState::DISK_FULL);
        write_beside(QUOTA_STRIDE - 1).unwrap();
    }

    #[test]
    fn a_damaged_block_is_an_error() {
        let file = spill(7..8);
        file.0.file.as_ref().unwrap().write_all_at(&[0xff], file.0.bytes - 2).unwrap();
        assert_eq!(file.reader().next().unwrap().unwrap_err().state, SqlState::DATA_CORRUPTED);
    }
}
