//! Reads books from their newest entries back, with one chunk of each writer in memory at a time.

use std::sync::Arc;

use itertools::Itertools;
use model::{Result, SqlError};

use super::chunks::{ChunkId, split_frames};
use super::{Book, Entry, FRAME_BYTES, Logbook, OpenBook};

impl Logbook {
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
                streams.push(frames.map(|frame| decode(&frame?)).flatten_ok());
            }
        }
        // An error comes before any entry.
        let age = |entry: &Result<Entry>| entry.as_ref().ok().map(|entry| std::cmp::Reverse(entry.time));
        Ok(streams.into_iter().kmerge_by(move |a: &Result<Entry>, b: &Result<Entry>| age(a) < age(b)))
    }
}

/// Their bodies, last first.
fn frames_of(book: &OpenBook, id: ChunkId, length: u64) -> Result<Vec<Vec<u8>>> {
    let (bytes, is_removed) = {
        let mut chunks = book.chunks();
        (chunks.read(id), Some(id) <= chunks.removed)
    };
    if (bytes.len() as u64) < length && !is_removed {
        return Err(SqlError::corrupted("a file of this coordinator's logbook is damaged")
            .hint("Run the query again, which fetches another coordinator's copy."));
    }
    Ok(split_frames(&bytes).0.into_iter().rev().map(<[u8]>::to_vec).collect())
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
