//! Gives a scan the few columns of files' summaries by which it skips them, without decoding the others.
//!
//! Most summaries of a large table are paged out, and one of 200 columns takes longer to page in than its file takes to
//! rule out. So single columns of those are cached. A [`FileGroup`] also remembers the union of its files' zones.

use std::ops::Index;
use std::sync::Arc;

use memory::{Global, Sizes};
use model::{ColumnNumber, Result};
use parking_lot::Mutex;

use crate::VisibleFile;
use crate::file::{ColumnSummary, Extent};
use crate::generations::{Generations, Weighed};
use crate::grouped_list::{Group, GroupedList};
use crate::zone::Zone;

/// A group remembers the unions of so many columns.
const MAX_UNIONS: usize = 8;

/// A table's files, as one statement sees them.
pub type FileList = GroupedList<VisibleFile, ZoneUnions>;
pub type FileGroup = Group<VisibleFile, ZoneUnions>;

/// The newest is last. A union is `None` if some file lacks the column.
#[derive(Default)]
pub struct ZoneUnions(Mutex<Vec<(ColumnNumber, Option<Zone>)>>);

/// The columns of one file's summary. It is indexed by their positions in the file.
pub(crate) enum Summaries {
    All(Arc<Vec<ColumnSummary>>),
    /// Those that were asked for, as far as the file has them.
    Some(Vec<Placed>),
}

type Placed = (usize, ColumnSummary);
type CacheKey = (u64, Extent, ColumnNumber);

static CACHE: Global<Mutex<Generations<CacheKey, Option<Placed>>>> =
    Global::new(|| Mutex::new(Generations::new(Sizes::of_process().summary_cache_bytes)));

impl Weighed for Option<Placed> {
    fn held_bytes(&self) -> usize {
        size_of::<(CacheKey, Self)>() * 3 / 2
    }
}

impl Summaries {
    /// May read the disk.
    pub fn all(file: &VisibleFile) -> Result<Summaries> {
        file.summary.columns.get().map(Summaries::All)
    }

    /// Has at least those of these columns that the file has. May read the disk.
    pub fn of_columns(file: &VisibleFile, numbers: &[ColumnNumber]) -> Result<Summaries> {
        if let Some(all) = file.summary.columns.if_in_memory() {
            return Ok(Summaries::All(all));
        }
        let key = |&number: &ColumnNumber| (file.bytes.cache_key(), file.summary.footer, number);
        let mut found = Vec::with_capacity(numbers.len());
        let is_cached = memory::charge_to_process(|| {
            let cache = &mut *CACHE.lock();
            numbers.iter().all(|number| cache.get(key(number)).map(|placed| found.extend(placed)).is_some())
        });
        if is_cached {
            return Ok(Summaries::Some(found));
        }
        let all = Summaries::all(file)?;
        for number in numbers {
            let placed = all.find(*number).map(|(position, column)| (position, column.clone()));
            memory::charge_to_process(|| drop(CACHE.lock().insert(key(number), placed)));
        }
        Ok(all)
    }

    /// Returns the column's position too.
    pub fn find(&self, number: ColumnNumber) -> Option<(usize, &ColumnSummary)> {
        match self {
            Summaries::All(all) => all.iter().enumerate().find(|(_, column)| column.number == number),
            Summaries::Some(some) => some.iter().map(|(at, column)| (*at, column)).find(|(_, it)| it.number == number),
        }
    }

    pub fn if_all(&self) -> Option<&[ColumnSummary]> {
        if let Summaries::All(all) = self { Some(all) } else { None }
    }
}

impl Index<usize> for Summaries {
    type Output = ColumnSummary;

    fn index(&self, position: usize) -> &ColumnSummary {
        match self {
            Summaries::All(all) => &all[position],
            Summaries::Some(some) => &some.iter().find(|(at, _)| *at == position).expect("it was asked for").1,
        }
    }
}

impl FileGroup {
    /// The zone of a column over all the files, unless some lacks that column. May read the disk.
    pub(crate) fn zone_of(&self, number: ColumnNumber) -> Result<Option<Zone>> {
        if let Some((_, union)) = self.notes.0.lock().iter().find(|(other, _)| *other == number) {
            return Ok(*union);
        }
        let mut union = Some(Zone::EMPTY);
        for file in &self.items {
            let zone = Summaries::of_columns(file, &[number])?.find(number).map(|(_, column)| column.zone);
            // Tests ask only whether there are NULLs, and their true count could overflow.
            union = union.zip(zone).map(|(union, zone)| union.union(Zone { nulls: zone.nulls.min(1), ..zone }));
        }
        memory::charge_to_process(|| {
            let unions = &mut *self.notes.0.lock();
            if unions.len() == MAX_UNIONS {
                unions.remove(0);
            }
            unions.push((number, union));
        });
        Ok(union)
    }
}
