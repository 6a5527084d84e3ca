//! Reads books from their newest entries back.
//!
//! What one coordinator has written for one owner is a *stream*, which is in order, and the streams are merged by time.
//! There may be thousands, so a stream's frame stays in memory only once its turn has come. Frames that overlap in
//! time were queued together, which bounds their size.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::SystemTime;

use itertools::Itertools;
use model::{Result, SqlError};

use super::chunks::{ChunkId, HEADER_BYTES, split_frames};
use super::{Book, Entry, FRAME_BYTES, Logbook, OpenBook};

/// One for each writer in each of two books.
const RESERVED_FRAMES: usize = 2 * model::config::COORDINATORS;

impl Logbook {
    /// What a reader must reserve for its decoded frames.
    pub const READER_BYTES: usize = RESERVED_FRAMES * 4 * FRAME_BYTES;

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
            for chunks in lengths.into_iter().into_group_map_by(|(id, _)| (id.writer, id.role)).into_values() {
                streams.push(Stream { book: book.clone(), chunks, bounds: Vec::new(), entries: Vec::new() });
            }
        }
        let turns = (0..streams.len()).map(|stream| (Reverse(None), stream)).collect();
        let mut merge = Merge { streams, turns };
        Ok(std::iter::from_fn(move || merge.next_entry().transpose()))
    }
}

/// The newest is the least, and one that is not yet known is less still.
type Age = Option<Reverse<SystemTime>>;

struct Merge {
    streams: Vec<Stream>,
    /// The streams that have not ended, by the ages of their next entries.
    turns: BinaryHeap<(Reverse<Age>, usize)>,
}

impl Merge {
    fn next_entry(&mut self) -> Result<Option<Entry>> {
        while let Some((Reverse(age), index)) = self.turns.pop() {
            let stream = &mut self.streams[index];
            if age.is_none() {
                let entries = stream.last_frame()?;
                self.turns.extend(entries.last().map(|next| (Reverse(Some(Reverse(next.time))), index)));
                if self.turns.len() <= RESERVED_FRAMES {
                    stream.enter(entries);
                }
                continue;
            }
            if stream.entries.is_empty() {
                let entries = stream.last_frame()?;
                stream.enter(entries);
            }
            let Some(entry) = stream.entries.pop() else { continue };
            if stream.entries.is_empty() {
                stream.entries.shrink_to_fit();
            }
            self.turns.push((Reverse(stream.entries.last().map(|next| Reverse(next.time))), index));
            return Ok(Some(entry));
        }
        Ok(None)
    }
}

/// Each of its lists has what is yet to be read, oldest first.
struct Stream {
    book: Arc<OpenBook>,
    chunks: Vec<(ChunkId, u64)>,
    /// Where the frames of the last chunk begin and end. It is empty until that chunk has been looked at.
    bounds: Vec<u32>,
    entries: Vec<Entry>,
}

impl Stream {
    /// Moves on to the frame that [`Stream::last_frame`] has returned.
    fn enter(&mut self, entries: Vec<Entry>) {
        self.entries = entries;
        self.bounds.pop();
    }

    /// The entries of the newest frame that has not been entered, or none at the stream's end.
    fn last_frame(&mut self) -> Result<Vec<Entry>> {
        while let Some(&(id, length)) = self.chunks.last() {
            let mut chunks = self.book.chunks();
            match self.bounds[..] {
                [] => {
                    let bytes = chunks.read(id);
                    if (bytes.len() as u64) < length && !chunks.is_removed(id) {
                        return Err(damaged());
                    }
                    let mut end = 0;
                    self.bounds.push(end);
                    for body in split_frames(&bytes).0 {
                        end += (HEADER_BYTES + body.len()) as u32;
                        self.bounds.push(end);
                    }
                }
                [.., start, end] if !chunks.is_removed(id) => {
                    let file = File::open(chunks.path_of(id))?;
                    drop(chunks);
                    let mut frame = vec![0; (end - start) as usize];
                    file.read_exact_at(&mut frame, start.into())?;
                    return decode(split_frames(&frame).0.first().ok_or_else(damaged)?);
                }
                _ => {
                    self.bounds.clear();
                    self.chunks.pop();
                }
            }
        }
        Ok(Vec::new())
    }
}

fn damaged() -> SqlError {
    SqlError::corrupted("a file of this coordinator's logbook is damaged")
        .hint("Run the query again, which fetches another coordinator's copy.")
}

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
    Ok(entries)
}
