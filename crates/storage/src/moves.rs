//! Maps rows between the files that a compaction read and those that it wrote.
//!
//! A row's place in the new files is its *rank* among the rows that were live, or else the [`Permutation`] has it.

use std::collections::BTreeMap;
use std::sync::Arc;

use columnar::{RowSet, VisibleFile};
use disk::PageFile;
use model::{Result, SqlError, SqlState};
use roaring::{RoaringBitmap, RoaringTreemap};

use crate::permutation::Permutation;
use crate::{FileId, FileRecord};

pub(crate) type Rows = BTreeMap<FileId, Arc<RowSet>>;

/// Where compaction put one file's rows.
#[derive(Clone, Debug)]
pub(crate) struct Move {
    pub(crate) left_behind: Option<Arc<RowSet>>,
    /// The rank of its first live row among those of all the files that were replaced.
    pub(crate) start: u64,
    /// The files that the compaction wrote, in order, each with its number of rows.
    pub(crate) outputs: Arc<[(FileId, u32)]>,
    /// Without one, a row's rank is its position in `outputs`, taken end to end.
    pub(crate) permutation: Option<Permutation>,
}

impl Move {
    pub fn plan(
        inputs: &[(FileId, VisibleFile)],
        outputs: &[Arc<FileRecord>],
        permutation: Option<&Permutation>,
        pages: &Arc<PageFile>,
    ) -> Result<BTreeMap<FileId, Move>> {
        let outputs: Arc<[_]> = outputs.iter().map(|file| (file.id, file.summary.rows)).collect();
        let mut moves = BTreeMap::new();
        let mut start = 0;
        for (id, input) in inputs {
            let left_behind = input.deleted.load()?.map(|rows| RowSet::placed(Arc::unwrap_or_clone(rows), pages));
            moves.insert(*id, Move { left_behind, start, outputs: outputs.clone(), permutation: permutation.cloned() });
            start += input.live_rows();
        }
        let written: u64 = outputs.iter().map(|(_, rows)| u64::from(*rows)).sum();
        if start == written { Ok(moves) } else { Err(SqlError::internal("compaction changed the number of rows")) }
    }

    /// Tells the compaction from others, unless it wrote nothing.
    pub fn first_output(&self) -> Option<FileId> {
        self.outputs.first().map(|(file, _)| *file)
    }

    /// The ranks of the rows at some positions in `outputs`, or `None` if a sort's order is forgotten. May read the disk.
    pub fn ranks_at(&self, positions: RoaringTreemap) -> Option<RoaringTreemap> {
        match &self.permutation {
            Some(permutation) if !positions.is_empty() => permutation.ranks_at(&positions),
            _ => Some(positions),
        }
    }

    /// Those of some rows of the old file that were copied, each with its rank. May read the disk.
    pub fn ranked(&self, rows: &RoaringBitmap) -> Result<impl Iterator<Item = (u32, u64)> + use<>> {
        let left_behind = self.left_behind.as_ref().map(|rows| rows.load()).transpose()?.unwrap_or_default();
        let copied = rows - &*left_behind;
        let start = self.start;
        Ok(copied.into_iter().map(move |row| (row, start + u64::from(row) - left_behind.rank(row))))
    }
}

/// Rows of replaced files, gathered by compaction so that each permutation is read once.
#[derive(Default)]
pub(crate) struct MovedRows {
    /// By the first file that each compaction wrote.
    ranks: BTreeMap<FileId, (Move, RoaringTreemap)>,
}

impl MovedRows {
    /// Rows that were not copied are left out. May read the disk.
    pub fn add(&mut self, moved: &Move, rows: &RowSet) -> Result<()> {
        let mut copied = moved.ranked(&*rows.load()?)?.peekable();
        if let Some(first) = moved.first_output().filter(|_| copied.peek().is_some()) {
            let (_, ranks) = self.ranks.entry(first).or_insert_with(|| (moved.clone(), RoaringTreemap::new()));
            ranks.extend(copied.map(|(_, rank)| rank));
        }
        Ok(())
    }

    /// Their places in the new files. May read the disk.
    pub fn follow(self, pages: &Arc<PageFile>) -> Result<Rows> {
        let mut followed = Rows::new();
        for (moved, ranks) in self.ranks.into_values() {
            let positions = match &moved.permutation {
                Some(permutation) => permutation.positions_of(&ranks).ok_or_else(order_forgotten)?,
                None => ranks,
            };
            for (file, rows) in rows_at(&moved.outputs, positions.into_iter()) {
                followed.insert(file, RowSet::placed(rows, pages));
            }
        }
        Ok(followed)
    }
}

/// The rows at some ascending positions in files taken end to end.
pub(crate) fn rows_at(
    files: &[(FileId, u32)],
    positions: impl Iterator<Item = u64>,
) -> BTreeMap<FileId, RoaringBitmap> {
    let mut rows = BTreeMap::<_, RoaringBitmap>::new();
    let mut file = 0;
    let mut start = 0;
    for position in positions {
        assert!(position >= start, "positions must not go back to an earlier file");
        while position >= start + u64::from(files[file].1) {
            start += u64::from(files[file].1);
            file += 1;
        }
        rows.entry(files[file].0).or_default().insert((position - start) as u32);
    }
    rows
}

fn order_forgotten() -> SqlError {
    concurrent_update().detail("The table was sorted after the transaction began, and the copies that knew the new order have been lost since.")
}

pub(crate) fn concurrent_update() -> SqlError {
    SqlError::new(SqlState::SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
}
