//! Answers counts, minima and maxima from zones, for the files and blocks whose zones know them.
//!
//! Zones know them if every row passes the filters, none is deleted, and the least or greatest order key stands for just
//! one value. That leaves out text, whose keys are only its first bytes. Other files and blocks are scanned as usual.
//!
//! Invariant: each row is either output by a cursor or counted in the totals, never both.

use model::{Layout, Result, Rule, Value};
use parking_lot::Mutex;

use super::Scan;
use crate::summaries::Summaries;
use crate::zone::{Verdict, Zone, value_of_key};

/// An aggregate of a scan's output. Its argument is a position among the output columns.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Total {
    Rows,
    Count(usize),
    Min(usize),
    Max(usize),
}

pub(super) struct Totals {
    wanted: Vec<Total>,
    /// For each total, its count or its order key so far.
    found: Mutex<Vec<Option<i64>>>,
}

impl Scan {
    /// Lets the scan leave out any rows, provided that it counts them in these totals.
    /// Returns false, and keeps no totals, if it has been read from.
    pub fn keep_totals(&self, wanted: Vec<Total>) -> Result<bool> {
        let Some(mut queue) = self.queue_to_arrange() else { return Ok(false) };
        self.totals.get_or_init(|| Totals { found: Mutex::new(vec![None; wanted.len()]), wanted });
        // Files beyond the end of this round would be counted again in the next.
        if queue.round.is_some() {
            return Ok(true);
        }
        let numbers = self.numbers_of(0..self.columns.len());
        for queued in std::mem::take(&mut queue.files) {
            let file = &self.files[queued.position];
            let columns = Summaries::of_columns(file, &numbers)?;
            let stored = self.positions_among(&columns)?;
            if self.add_to_totals(&stored, file.summary.rows, file.live_rows(), |column| columns[column].zone) {
                self.give_up(&mut queue, queued.rows);
            } else {
                queue.files.push_back(queued);
            }
        }
        Ok(true)
    }

    /// Returns the totals of the rows that have been left out since the last call. The extremes of no rows are NULL.
    pub fn take_totals(&self) -> Vec<Value> {
        let Some(Totals { wanted, found }) = self.totals.get() else { return Vec::new() };
        let value = |(total, found): (&Total, &mut Option<i64>)| match *total {
            Total::Rows | Total::Count(_) => Value::Int(found.take().unwrap_or(0).into()),
            Total::Min(output) | Total::Max(output) => {
                found.take().and_then(|key| exact_value(self.layout_of(output), key)).unwrap_or(Value::Null)
            }
        };
        wanted.iter().zip(found.lock().iter_mut()).map(value).collect()
    }

    /// Whether the zones of a file or a block give its part of the totals.
    pub(super) fn zones_give_totals(
        &self,
        stored: &[Option<usize>],
        rows: u32,
        live_rows: u64,
        file_zone: impl Fn(usize) -> Zone,
    ) -> bool {
        let Some(Totals { wanted, .. }) = self.totals.get() else { return false };
        let zone = |output: usize| self.zone(stored, self.output[output], rows, &file_zone);
        let is_exact = |output, key| !zone(output).has_values() || exact_value(self.layout_of(output), key).is_some();
        let is_known = |total: &Total| match *total {
            Total::Rows => true,
            _ if live_rows < rows.into() => false,
            Total::Min(output) | Total::Max(output) if zone(output) == Zone::UNKNOWN => false,
            Total::Count(_) => true,
            Total::Min(output) => is_exact(output, zone(output).min),
            Total::Max(output) => is_exact(output, zone(output).max),
        };
        wanted.iter().all(is_known) && self.judge(stored, rows, &file_zone) == Verdict::EveryRow
    }

    /// Counts a file or a block in the totals if its zones allow, and returns whether they did.
    pub(super) fn add_to_totals(
        &self,
        stored: &[Option<usize>],
        rows: u32,
        live_rows: u64,
        file_zone: impl Fn(usize) -> Zone,
    ) -> bool {
        let totals = self.totals.get().filter(|_| self.zones_give_totals(stored, rows, live_rows, &file_zone));
        let Some(Totals { wanted, found }) = totals else { return false };
        let zone = |output: usize| self.zone(stored, self.output[output], rows, &file_zone);
        for (total, found) in wanted.iter().zip(found.lock().iter_mut()) {
            let values = |output| Some(zone(output)).filter(|zone| zone.has_values());
            *found = match *total {
                Total::Rows => Some(found.unwrap_or(0) + live_rows as i64),
                Total::Count(output) => Some(found.unwrap_or(0) + i64::from(rows - zone(output).nulls)),
                Total::Min(output) => found.iter().copied().chain(values(output).map(|zone| zone.min)).min(),
                Total::Max(output) => found.iter().copied().chain(values(output).map(|zone| zone.max)).max(),
            };
        }
        self.rules.record(Rule::MetadataAggregation);
        true
    }

    fn layout_of(&self, output: usize) -> Layout {
        self.columns[self.output[output]].0.layout()
    }
}

/// The one value that has this key. The key of a floating-point zero is also that of -0.
fn exact_value(layout: Layout, key: i64) -> Option<Value> {
    value_of_key(layout, key).filter(|value| !matches!(value, Value::Float(_) if key == 0))
}
