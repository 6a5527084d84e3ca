//! The log's format: a header, a checkpoint, and then the records that came after it.
//!
//! Each record is framed as its length, a hash, and its encoding. The hash is seeded with the hash before it,
//! so a record that is torn, damaged, out of place or spliced in from another log ends the log there.
//! A record whose hash is right was written as it stands. If it cannot be decoded, the fault is this build's and not the
//! log's, so that is an error and never the end of the log. So is a failure to read.
//!
//! Invariant: every prefix that includes the whole checkpoint is a state in which the copy once was.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::sync::Arc;

use disk::PageFile;
use model::version::FormatVersion;
use model::{ClusterId, CommitNumber, SegmentId, StorageId, TxnId};
use xxhash_rust::xxh3::Xxh3;

use crate::manifest::Entry;
use crate::write_set::MAX_WRITE_SET_BYTES;
use crate::{WriteSet, WriteSetPart};
use crate::{hashed_encoding, long_records};

const FRAME_HEADER_BYTES: u64 = 12;
/// No record that is appended is longer. Those of a checkpoint may be.
const MAX_APPENDED_BYTES: u64 = 2 * MAX_WRITE_SET_BYTES as u64;
/// A longer record is written and read [in pieces](long_records).
const LONG_RECORD_BYTES: usize = 1 << 20;
const READ_BUFFER_BYTES: usize = 64 << 10;

/// The cluster and the segment to which a copy's folder belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    pub cluster: ClusterId,
    pub segment: SegmentId,
}

#[derive(Clone, Debug)]
pub(crate) enum Record {
    /// Comes first, and keeps this shape in every version.
    Header {
        version: FormatVersion,
        identity: Identity,
    },
    Entry(StorageId, Entry),
    CheckpointEnd {
        applied: CommitNumber,
        last_txn: Option<TxnId>,
        horizon: CommitNumber,
        retired_through: Option<CommitNumber>,
    },
    Prepared(Arc<WriteSet>),
    /// A long write set is logged as its parts, one after the other.
    PreparedPart(WriteSetPart),
    Committed {
        commit: CommitNumber,
        txn: TxnId,
        /// The horizon at this commit. It lets a replay drop what had already been reclaimed or settled.
        horizon: CommitNumber,
    },
    Dropped {
        horizon: CommitNumber,
        storages: Vec<StorageId>,
    },
    /// Sets [`Manifest::retired_through`](crate::manifest::Manifest). It comes before the horizon moves there.
    Retired(CommitNumber),
    /// The record that the made-up next version adds, with which upgrades are tested. No other build can decode it.
    #[cfg(debug_assertions)]
    Remark(String),
}

/// The end of a log: where the next frame goes, and the hash that it chains to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct End {
    pub offset: u64,
    hash: u64,
}

impl End {
    pub fn write(&mut self, out: &mut impl io::Write, record: &Record) -> io::Result<()> {
        let seed = self.hash;
        let mut payload = Vec::new();
        let (length, hash) = hashed_encoding::encode(record, seed, |piece| {
            if payload.len() <= LONG_RECORD_BYTES {
                payload.extend_from_slice(piece);
            }
            Ok(())
        })?;
        self.hash = hash;
        self.offset += FRAME_HEADER_BYTES + u64::from(length);
        out.write_all(&length.to_le_bytes())?;
        out.write_all(&self.hash.to_le_bytes())?;
        if payload.len() == length as usize {
            return out.write_all(&payload);
        }
        let written = hashed_encoding::encode(record, seed, |piece| out.write_all(piece))?;
        if written == (length, hash) { Ok(()) } else { Err(io::Error::other("a record changed while it was written")) }
    }
}

/// What follows the last sound record of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Tail {
    Clean,
    /// The beginning of a write that a crash interrupted. It was never flushed, so nobody was told of it.
    Torn,
    /// Something that was once written whole, and so may have been acknowledged.
    Damaged,
}

pub(crate) struct Reader {
    input: BufReader<File>,
    pub length: u64,
    /// The end of the last sound record that has been read.
    pub end: End,
}

impl Reader {
    pub fn new(file: File) -> io::Result<Reader> {
        let length = file.metadata()?.len();
        Ok(Reader { length, input: BufReader::with_capacity(READ_BUFFER_BYTES, file), end: End::default() })
    }

    /// Returns `None` at the first frame that is not sound. The zones and bitmaps of a long record go to `pages`.
    pub fn next_record(&mut self, pages: &Arc<PageFile>) -> io::Result<Option<Record>> {
        let start = self.end.offset;
        // The length is trusted with memory only after the hash has vouched for it.
        let Some(length) = self.skip_frame(&mut |_| {})? else { return Ok(None) };
        self.input.seek_relative(-i64::from(length))?;
        let mut payload = (&mut self.input).take(length.into());
        let record = match length as usize > LONG_RECORD_BYTES {
            true => pages.page_decoded(|| long_records::decode(&mut payload))?,
            false => long_records::decode_whole(Vec::new(), &mut payload)?,
        };
        record.map(Some).map_err(|error| {
            let fault = if error.refusal().is_some() { "cannot be read now" } else { "unknown to this build" };
            io::Error::other(format!("the record at byte {start} is intact, but {fault} ({error})"))
        })
    }

    /// Whether the log begins with an intact header in postcard, which builds used before release 0.1. That starts with
    /// a zero, where every record in CBOR starts as an array.
    pub fn begins_in_postcard(mut self) -> io::Result<bool> {
        let Some(length @ 1..) = self.skip_frame(&mut |_| {})? else { return Ok(false) };
        self.input.seek_relative(-i64::from(length))?;
        let mut first = [0];
        self.input.read_exact(&mut first)?;
        Ok(first == [0])
    }

    /// Whether the log is sound up to `end`, which its writer has flushed. `pace` is told of each read.
    pub fn reaches(mut self, end: End, pace: &mut dyn FnMut(u64)) -> io::Result<bool> {
        while self.end.offset < end.offset && self.skip_frame(pace)?.is_some() {}
        Ok(self.end == end)
    }

    /// Classifies what is left after the last record. When in doubt it says damaged, which only costs keeping the log.
    pub fn tail(&mut self) -> io::Result<Tail> {
        let rest = self.length - self.end.offset;
        if rest == 0 {
            return Ok(Tail::Clean);
        }
        self.input.seek(SeekFrom::Start(self.end.offset))?;
        let Some((length, hash)) = self.read_header()? else { return Ok(Tail::Torn) };
        let present = rest - FRAME_HEADER_BYTES;
        if u64::from(length) <= present || u64::from(length) > MAX_APPENDED_BYTES {
            return Ok(Tail::Damaged);
        }
        // The frame runs past the end of the file. So does one whose length is damaged, but then either its hash fits
        // the bytes that are there, or a later frame ends exactly where the file does.
        let mut hasher = Xxh3::with_seed(self.end.hash);
        let mut last_four = 0_u32;
        let mut bytes_left = present;
        let mut has_later_frame = false;
        self.read_in_pieces(present, |piece| {
            hasher.update(piece);
            for byte in piece {
                last_four = last_four >> 8 | u32::from(*byte) << 24;
                bytes_left -= 1;
                has_later_frame |= last_four > 0 && u64::from(last_four) + size_of::<u64>() as u64 == bytes_left;
            }
        })?;
        Ok(if has_later_frame || hasher.digest() == hash { Tail::Damaged } else { Tail::Torn })
    }

    /// Moves past the next frame if it is sound, and returns the length of its payload.
    fn skip_frame(&mut self, pace: &mut dyn FnMut(u64)) -> io::Result<Option<u32>> {
        let Some((length, hash)) = self.read_header()? else { return Ok(None) };
        let offset = self.end.offset + FRAME_HEADER_BYTES + u64::from(length);
        if offset > self.length {
            return Ok(None);
        }
        let mut hasher = Xxh3::with_seed(self.end.hash);
        self.read_in_pieces(length.into(), |piece| {
            hasher.update(piece);
            pace(piece.len() as u64);
        })?;
        if hasher.digest() != hash {
            return Ok(None);
        }
        self.end = End { offset, hash };
        Ok(Some(length))
    }

    /// The length and the hash of the next frame, or `None` if the file is too short to hold them.
    fn read_header(&mut self) -> io::Result<Option<(u32, u64)>> {
        if self.end.offset + FRAME_HEADER_BYTES > self.length {
            return Ok(None);
        }
        let mut length = [0; 4];
        let mut hash = [0; 8];
        self.input.read_exact(&mut length)?;
        self.input.read_exact(&mut hash)?;
        Ok(Some((u32::from_le_bytes(length), u64::from_le_bytes(hash))))
    }

    fn read_in_pieces(&mut self, mut bytes: u64, mut consume: impl FnMut(&[u8])) -> io::Result<()> {
        while bytes > 0 {
            let buffered = self.input.fill_buf()?;
            let taken = bytes.min(buffered.len() as u64) as usize;
            if taken == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            consume(&buffered[..taken]);
            self.input.consume(taken);
            bytes -= taken as u64;
        }
        Ok(())
    }
}
