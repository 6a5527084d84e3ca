//! Reads books from their newest entries back, with one frame of each writer in memory at a time.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use itertools::Itertools;
use model::{Result, SqlError};

use super::chunks::{ChunkId, HEADER_BYTES, split_frames};
use super::{Book, Entry, FRAME_BYTES, Logbook, OpenBook};

impl Logbook {
    /// What a reader must reserve: a decoded frame of each writer in each of two books.
    pub const READER_BYTES: usize = 2 * model::config::COORDINATORS * 4 * FRAME_BYTES;

    /// The entries of some books, newest first. Iterating reads the disk.
    pub async fn entries(
        self: &Arc<Self>,
        books: [Book; 2],
    ) -> Result<impl Iterator<Item = Result<Entry>> + Send + use<>> {
        let logbook = self.clone();
        self.apart(async move { tokio::try_join!(logbook.gather(books[0]), logbook.gather(books[1])).map(drop) })
            .await?;
        let mut streams = Vec::new();
        for book in books.map(|book| self.book(book)) {
            let lengths = book.with_chunks(|chunks| Ok(chunks.lengths.clone())).await?;
            for of_one_writer in lengths.into_iter().rev().into_group_map_by(|(id, _)| id.writer).into_values() {
                let book = book.clone();
                let frames =
                    of_one_writer.into_iter().map(move |(id, length)| frames_of(&book, id, length)).flatten_ok();
                streams.push(frames.map(|frame| decode(&frame??)).flatten_ok());
            }
        }
        // An error comes before any entry.
        let age = |entry: &Result<Entry>| entry.as_ref().ok().map(|entry| std::cmp::Reverse(entry.time));
        Ok(streams.into_iter().kmerge_by(move |a: &Result<Entry>, b: &Result<Entry>| age(a) < age(b)))
    }
}

/// Their bodies, last first. The chunk is read once to find them, and then each is read again when it is wanted.
fn frames_of(book: &OpenBook, id: ChunkId, length: u64) -> Result<impl Iterator<Item = Result<Vec<u8>>> + use<>> {
    let mut chunks = book.chunks();
    let bytes = chunks.read(id);
    if (bytes.len() as u64) < length && Some(id) > chunks.removed {
        return Err(damaged());
    }
    let file = (!bytes.is_empty()).then(|| File::open(chunks.path_of(id))).transpose()?;
    let lengths = split_frames(&bytes).0.iter().map(|body| HEADER_BYTES + body.len()).collect_vec();
    let mut offset = bytes.len();
    Ok(lengths.into_iter().rev().map(move |length| {
        offset -= length;
        let mut frame = vec![0; length];
        file.iter().try_for_each(|file| file.read_exact_at(&mut frame, offset as u64))?;
        Ok(split_frames(&frame).0.first().ok_or_else(damaged)?.to_vec())
    }))
}

fn damaged() -> SqlError {
    SqlError::corrupted("a file of this coordinator's logbook is damaged")
        .hint("Run the query again, which fetches another coordinator's copy.")
}

/// A frame's entries, last first.
fn decode(body: &[u8]) -> Result<Vec<Entry>> {
    let unreadable = || SqlError::corrupted("a frame of the logbook cannot be read");
    // No entry is as long as a frame.
    let bytes = zstd::bulk::decompress(body, 2 * FRAME_BYTES).map_err(|_| unreadable())?;
    let mut entries = Vec::new();
    let mut rest = &bytes[..];
    while !rest.is_empty() {
        let (entry, after) = model::codec::from_prefix(rest).map_err(|_| unreadable())?;
        entries.push(entry);
        rest = after;
    }
    entries.reverse();
    Ok(entries)
}
