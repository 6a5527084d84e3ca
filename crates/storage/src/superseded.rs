//! Finds the rows of a file that have been deleted or updated, wherever compactions and patches have put them since.
//!
//! Invariant: no such row is left out. A row is wrongly included only if a sort has mixed it with one that has changed,
//! or it has been moved very often.

use std::collections::HashMap;

use model::Result;
use roaring::{RoaringBitmap, RoaringTreemap};

use crate::FileId;
use crate::conflicts::{Lookup, Move};

/// A row that has been moved more often than this counts as changed.
const MAX_MOVES: usize = 100;

pub(crate) struct Superseded<'a> {
    lookup: Lookup<'a>,
    known: HashMap<FileId, RoaringBitmap>,
    depth: usize,
}

pub(crate) fn all_rows(count: u32) -> RoaringBitmap {
    let mut rows = RoaringBitmap::new();
    rows.insert_range(0..count);
    rows
}

impl<'a> Superseded<'a> {
    pub fn new(lookup: Lookup<'a>) -> Self {
        Self { lookup, known: HashMap::new(), depth: 0 }
    }

    /// Of a committed file with so many rows. Settled deletes are left out, since every snapshot sees them.
    /// May read the disk.
    pub fn rows_of(&mut self, file: FileId, count: u32) -> Result<RoaringBitmap> {
        // There may be a patch for each commit since the snapshot, which is too many to recur through.
        let mut rows = RoaringBitmap::new();
        let mut entry = (self.lookup)(file);
        while let Some(successor) = entry.as_mut().and_then(|entry| entry.successor.take()) {
            rows |= &*successor.changed.load()?;
            entry = (self.lookup)(successor.file);
        }
        let Some(entry) = entry else { return Ok(all_rows(count)) };
        for (_, deleted) in entry.deletes.iter() {
            rows |= &*deleted.load()?;
        }
        if let Some(moved) = &entry.moved {
            rows |= self.moved_rows(moved, count)?;
        }
        Ok(rows)
    }

    fn moved_rows(&mut self, moved: &Move, count: u32) -> Result<RoaringBitmap> {
        let mut positions = RoaringTreemap::new();
        let mut start = 0;
        for &(output, rows) in moved.outputs.iter() {
            if !self.known.contains_key(&output) {
                self.depth += 1;
                let found = if self.depth > MAX_MOVES { all_rows(rows) } else { self.rows_of(output, rows)? };
                self.depth -= 1;
                self.known.insert(output, found);
            }
            positions.extend(self.known[&output].iter().map(|row| start + u64::from(row)));
            start += u64::from(rows);
        }
        if positions.is_empty() {
            return Ok(RoaringBitmap::new());
        }
        let mut copied = all_rows(count);
        if let Some(left_behind) = &moved.left_behind {
            copied -= &*left_behind.load()?;
        }
        if moved.permutation.is_some() {
            return Ok(copied);
        }
        Ok(copied.iter().zip(moved.start..).filter(|(_, rank)| positions.contains(*rank)).map(|(row, _)| row).collect())
    }
}
