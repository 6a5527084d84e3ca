//! Makes a scan's queue, of the files that their summaries do not rule out.
//!
//! A group of files is judged first, by the union of their zones, and a look-up then asks the [key directories](super::key_directory).
//! Only the filters' columns of a summary are looked at.

use model::{ColumnNumber, Result};

use super::{ColumnOrigin, Queue, QueuedFile, Scan};
use crate::footer_cache::PartialFooter;
use crate::summaries::Summaries;
use crate::zone::Verdict;
use crate::{FileGroup, VisibleFile};

/// The files of a smaller group are as quickly judged one by one.
const MIN_FILES_TO_JUDGE_TOGETHER: usize = 8;
/// Once so many files are queued, no summary is paged in just to count a file's blocks.
const MAX_FILES_COUNTED: usize = 16;

impl Scan {
    pub(super) fn first_queue(&self) -> Result<Queue> {
        let mut files = Vec::new();
        for (start, group) in self.files.groups() {
            if !self.rules_out_group(group)? {
                files.extend((start..).zip(&group.items));
            }
        }
        self.ask_directories(&mut files)?;
        let mut queue = Queue::default();
        for (position, file) in files.into_iter().filter(|(_, file)| file.live_rows() > 0) {
            if let Some(queued) = self.prune(position, file, queue.files.len())?.filter(|queued| queued.rows > 0) {
                queue.rows += queued.rows;
                queue.files.push_back(queued);
            }
        }
        self.note_files_to_ask(&queue)?;
        Ok(queue)
    }

    /// The numbers of those of some of the scan's columns that are stored.
    pub(super) fn numbers_of(&self, columns: impl Iterator<Item = usize>) -> Vec<ColumnNumber> {
        let mut numbers: Vec<_> = columns.filter_map(|column| self.columns[column].1.number()).collect();
        numbers.sort_unstable();
        numbers.dedup();
        numbers
    }

    fn rules_out_group(&self, group: &FileGroup) -> Result<bool> {
        if self.filters.is_empty() || group.items.len() < MIN_FILES_TO_JUDGE_TOGETHER {
            return Ok(false);
        }
        let mut zones = Vec::new();
        for &number in &self.filtered {
            let Some(zone) = group.zone_of(number)? else { return Ok(false) };
            zones.push(zone);
        }
        let place = |(_, origin): &(_, ColumnOrigin)| self.filtered.binary_search(&origin.number()?).ok();
        let stored: Vec<_> = self.columns.iter().map(place).collect();
        Ok(self.judge(&stored, 1, |place| zones[place]) == Verdict::NoRow)
    }

    fn prune(&self, position: usize, file: &VisibleFile, queued_before: usize) -> Result<Option<QueuedFile>> {
        let mut queued = QueuedFile {
            position,
            blocks: None,
            is_probed: false,
            rows: file.summary.rows.into(),
            best_rank: i64::MIN,
        };
        if self.filters.is_empty() {
            return Ok(Some(queued));
        }
        if self.has_no_wanted_tid(file) {
            return Ok(None);
        }
        let mut summaries = Summaries::of_columns(file, &self.filtered)?;
        let mut stored = self.positions_among(&summaries)?;
        let verdict = self.judge(&stored, file.summary.rows, |column| summaries[column].zone);
        if verdict != Verdict::Unknown {
            return Ok((verdict == Verdict::EveryRow).then_some(queued));
        }
        if summaries.if_all().is_none() {
            if queued_before >= MAX_FILES_COUNTED {
                return Ok(Some(queued));
            }
            summaries = Summaries::all(file)?;
            stored = self.positions_among(&summaries)?;
        }
        // Knowing early that a look-up needs one block saves starting workers for it.
        if let Some(footer) = PartialFooter::cached(file, &self.first_columns(file, &stored)) {
            self.choose_blocks(&mut queued, &footer, &stored);
        }
        Ok(Some(queued))
    }
}
