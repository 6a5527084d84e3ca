//! Reads a row group's column chunks side by side, in requests that are worth their cost.
//!
//! Invariant: a decoder that moves forward in each chunk has no byte fetched twice, and none from outside its chunks.

use std::ops::Range;

use bytes::Bytes;
use model::Result;

use crate::source::OpenFile;

/// What the windows on one file may hold in all, unless there are so many that each would be under the minimum.
const TOTAL_BYTES: u64 = 12 << 20;
const MIN_WINDOW_BYTES: u64 = 64 << 10;

pub struct Windows {
    /// In the order of the file.
    spans: Vec<Span>,
    window_bytes: u64,
}

/// One long chunk, or a run of short ones.
struct Span {
    range: Range<u64>,
    /// Whether it is fetched by one request.
    is_whole: bool,
    window_start: u64,
    window: Bytes,
}

impl Windows {
    pub fn new(file: &OpenFile, mut chunks: Vec<Range<u64>>) -> Self {
        let share = TOTAL_BYTES / chunks.len().max(1) as u64;
        let window_bytes = share.max(MIN_WINDOW_BYTES).min(file.request_bytes() as u64);
        chunks.sort_by_key(|chunk| chunk.start);
        let mut spans: Vec<Span> = Vec::new();
        for chunk in chunks {
            let range = chunk.start..chunk.end.min(file.version.bytes);
            let is_whole = range.end.saturating_sub(range.start) <= window_bytes;
            match spans.last_mut() {
                Some(last) if is_whole && last.is_whole && last.range.end == range.start => last.range.end = range.end,
                _ => spans.push(Span { window_start: range.start, range, is_whole, window: Bytes::new() }),
            }
        }
        Self { spans, window_bytes }
    }

    pub fn held_bytes(&self) -> usize {
        self.spans.iter().map(|span| span.window.len()).sum()
    }

    /// The bytes from `start` to the end of its window. There are none if it lies in no chunk.
    pub fn ahead(&mut self, file: &OpenFile, start: u64) -> Result<Bytes> {
        let window_bytes = self.window_bytes;
        let Some(span) = self.span_at(start) else { return Ok(Bytes::new()) };
        if span.held_from(start).is_empty() {
            span.fetch(file, if span.is_whole { span.range.clone() } else { start..start + window_bytes })?;
        }
        Ok(span.held_from(start))
    }

    pub fn read(&mut self, file: &OpenFile, wanted: Range<u64>) -> Result<Bytes> {
        let window_bytes = self.window_bytes;
        let length = (wanted.end - wanted.start) as usize;
        let Some(span) = self.span_at(wanted.start).filter(|span| wanted.end <= span.range.end) else {
            return file.read(wanted);
        };
        if span.is_whole && span.window.is_empty() {
            span.fetch(file, span.range.clone())?;
        }
        let held = span.held_from(wanted.start);
        if let Some(bytes) = held.get(..length) {
            return Ok(Bytes::copy_from_slice(bytes));
        }
        // One request brings the rest of this page and the start of the next.
        let end = span.range.end.min(wanted.end + window_bytes);
        let mut bytes = vec![0; (end - wanted.start) as usize];
        bytes[..held.len()].copy_from_slice(&held);
        file.read_at(wanted.start + held.len() as u64, &mut bytes[held.len()..])?;
        span.window_start = wanted.end;
        span.window = bytes.split_off(length).into();
        bytes.shrink_to_fit();
        Ok(bytes.into())
    }

    fn span_at(&mut self, position: u64) -> Option<&mut Span> {
        let found = self.spans.partition_point(|span| span.range.start <= position).checked_sub(1)?;
        Some(&mut self.spans[found]).filter(|span| position < span.range.end)
    }
}

impl Span {
    fn held_from(&self, position: u64) -> Bytes {
        let offset = position.checked_sub(self.window_start).filter(|offset| *offset < self.window.len() as u64);
        offset.map_or(Bytes::new(), |offset| self.window.slice(offset as usize..))
    }

    fn fetch(&mut self, file: &OpenFile, range: Range<u64>) -> Result<()> {
        self.window = file.read(range.start..range.end.min(self.range.end))?;
        self.window_start = range.start;
        Ok(())
    }
}
