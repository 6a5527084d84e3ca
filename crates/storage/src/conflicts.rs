//! Brings a transaction's deletes up to date with what has committed since its snapshot.
//!
//! A row's place in a compaction's new files is its rank among the rows that were live, or else the [`Permutation`] has it.
//! That lets a delete follow its row, whichever of the two commits first. So compaction takes no lock while it works, is
//! not starved by small updates every second, and does not make a REPEATABLE READ transaction fail. A patch, though,
//! deletes every row of its file, and so also the copies of them that a compaction has made meanwhile.
//!
//! Invariant: of two transactions that delete one row, the second fails.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use columnar::{Deleted, RowSet, VisibleFile};
use memory::PageFile;
use model::{CommitNumber, Result, SqlError, SqlState};
use roaring::{RoaringBitmap, RoaringTreemap};

use crate::manifest::Entry;
use crate::permutation::Permutation;
use crate::write_set::TableWrites;
use crate::{FileId, FileRecord};

type Rows = BTreeMap<FileId, Arc<RowSet>>;

/// Later than every commit.
pub(crate) const LATEST: CommitNumber = CommitNumber(u64::MAX);

/// Finds a file of the table in the manifest.
pub(crate) type Lookup<'a> = &'a dyn Fn(FileId) -> Option<Entry>;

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
}

/// Rows of replaced files, gathered by compaction so that each permutation is read once.
#[derive(Default)]
struct MovedRows {
    /// By the first file that each compaction wrote.
    ranks: BTreeMap<FileId, (Move, RoaringTreemap)>,
}

impl MovedRows {
    /// Rows that were not copied are left out. May read the disk.
    fn add(&mut self, moved: &Move, rows: &RowSet) -> Result<()> {
        let left_behind = moved.left_behind.as_ref().map(|rows| rows.load()).transpose()?.unwrap_or_default();
        let copied = &*rows.load()? - &*left_behind;
        if let Some((first, _)) = moved.outputs.first().filter(|_| !copied.is_empty()) {
            let (_, ranks) = self.ranks.entry(*first).or_insert_with(|| (moved.clone(), RoaringTreemap::new()));
            ranks.extend(copied.into_iter().map(|row| moved.start + u64::from(row) - left_behind.rank(row)));
        }
        Ok(())
    }

    /// Their places in the new files. May read the disk.
    fn follow(self, pages: &Arc<PageFile>) -> Result<Rows> {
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

/// Fails if a committed row that these writes delete has been deleted since. Unless it `follows_sorts`, it passes a
/// row that has been sorted since. It uses the disk only for a file that has changed since.
pub(crate) fn check(lookup: Lookup, writes: &TableWrites, follows_sorts: bool, pages: &Arc<PageFile>) -> Result<()> {
    let committed = writes.deleted.iter().filter(|(file, _)| lookup(**file).is_some());
    let since = Since { lookup, read_at: writes.read_at, through: LATEST, follows_sorts, pages };
    since.find_live(committed.map(|(file, rows)| (*file, rows.clone())).collect()).map(drop)
}

/// Makes a whole transaction's writes to a table apply to the manifest as of `through`, or fails if they cannot. It may
/// read the disk. If that is [`LATEST`], the transaction's locks must keep its rows where they are meanwhile.
pub(crate) fn reconcile(
    lookup: Lookup,
    writes: &mut TableWrites,
    through: CommitNumber,
    pages: &Arc<PageFile>,
) -> Result<()> {
    if !writes.changes_rows() {
        return Ok(());
    }
    let since = Since { lookup, read_at: writes.read_at, through, follows_sorts: true, pages };
    let own: HashSet<_> = writes.added.iter().map(|file| file.id).collect();
    let committed = writes.deleted.extract_if(.., |file, _| !own.contains(file)).collect();
    let still_live = since.find_live(committed)?;
    let mut deleted_meanwhile = MovedRows::default();
    for (file, moved) in &writes.replaced {
        let entry = lookup(*file).filter(|entry| entry.moved.is_none()).ok_or_else(concurrent_update)?;
        let unseen = since.deletes(&entry)?;
        if !unseen.is_empty() {
            deleted_meanwhile.add(moved, &*RowSet::union(&unseen, pages)?)?;
        }
    }
    for (file, rows) in still_live.into_iter().chain(deleted_meanwhile.follow(pages)?) {
        add_rows(&mut writes.deleted, file, rows, pages)?;
    }
    writes.drop_emptied_files();
    Ok(())
}

/// What has happened to a table since a transaction read it.
struct Since<'a> {
    lookup: Lookup<'a>,
    read_at: Option<CommitNumber>,
    /// Later commits are left out.
    through: CommitNumber,
    follows_sorts: bool,
    pages: &'a Arc<PageFile>,
}

impl Since<'_> {
    /// The deletes that the transaction may not have seen. Settled ones, which may be on the disk, are among them only
    /// if it has neither kept its snapshot nor locked the whole table.
    fn deletes(&self, entry: &Entry) -> Result<Vec<Arc<RowSet>>> {
        let seen = self.read_at.map_or(0, |read_at| entry.deletes_through(read_at).len());
        let recent = entry.deletes_through(self.through).iter().skip(seen);
        let mut unseen: Vec<_> = recent.map(|(_, rows)| rows.clone()).collect();
        if let Some(settled) = entry.settled.as_ref().filter(|settled| Some(settled.through) > self.read_at) {
            let rows = Deleted { settled: Some(settled.rows.clone()), recent: Vec::new() }.load()?;
            unseen.extend(rows.map(|rows| RowSet::new(Arc::unwrap_or_clone(rows))));
        }
        Ok(unseen)
    }

    /// Follows rows through any number of compactions and patches to the files that hold them now.
    fn find_live(&self, mut sought: Rows) -> Result<Rows> {
        let mut found = Rows::new();
        while !sought.is_empty() {
            let mut moved_rows = MovedRows::default();
            while let Some((file, rows)) = sought.pop_first() {
                let mut entry = (self.lookup)(file).ok_or_else(concurrent_update)?;
                if entry.removed > Some(self.through) {
                    (entry.successor, entry.moved) = (None, None);
                }
                // A successor has its file's earlier deletes too.
                if let Some(successor) = &entry.successor
                    && !overlaps(&rows, std::slice::from_ref(&successor.changed))?
                {
                    add_rows(&mut sought, successor.file, rows, self.pages)?;
                    continue;
                }
                if overlaps(&rows, &self.deletes(&entry)?)? {
                    return Err(concurrent_update());
                }
                match entry.moved {
                    Some(moved) if moved.permutation.is_some() && !self.follows_sorts => {}
                    Some(moved) => moved_rows.add(&moved, &rows)?,
                    None => add_rows(&mut found, file, rows, self.pages)?,
                }
            }
            sought = moved_rows.follow(self.pages)?;
        }
        Ok(found)
    }
}

fn overlaps(rows: &RowSet, others: &[Arc<RowSet>]) -> Result<bool> {
    if others.is_empty() {
        return Ok(false);
    }
    let rows = rows.load()?;
    for other in others {
        if !other.load()?.is_disjoint(&rows) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn add_rows(all: &mut Rows, file: FileId, rows: Arc<RowSet>, pages: &Arc<PageFile>) -> Result<()> {
    let parts: Vec<_> = all.remove(&file).into_iter().chain([rows]).collect();
    all.insert(file, RowSet::union(&parts, pages)?);
    Ok(())
}

fn order_forgotten() -> SqlError {
    concurrent_update().detail("The table was sorted after the transaction began, and a segment has restarted since.")
}

pub(crate) fn concurrent_update() -> SqlError {
    SqlError::new(SqlState::SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
}
