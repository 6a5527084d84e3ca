//! Rules out files by `ctid`, so that the search for one row reads one file.

use model::tid::Tid;
use model::{Rule, Value};

use super::{ColumnOrigin, Scan};
use crate::VisibleFile;
use crate::zone::{Verdict, Zone};

pub(super) fn zone_between(ends: [Tid; 2]) -> Zone {
    let [low, high] = ends.map(|tid| Zone::of_constant(&Value::Bytes(tid.to_bytes().into()), 0));
    // The numbers of a file's blocks may wrap round.
    if low.min <= high.min { low.union(high) } else { Zone::UNKNOWN }
}

impl Scan {
    pub(super) fn has_no_wanted_tid(&self, file: &VisibleFile) -> bool {
        let zone = |column: usize| match self.columns[column].1 {
            ColumnOrigin::Tid(segment) => {
                zone_between([0, file.summary.rows].map(|row| Tid::of_row(segment, file.bytes.rows_key(), row)))
            }
            _ => Zone::UNKNOWN,
        };
        self.columns.iter().any(|(_, origin)| matches!(origin, ColumnOrigin::Tid(_)))
            && self.filters.iter().any(|filter| filter.zone_test.judge(&zone) == Verdict::NoRow)
            && self.rules.try_fire(Rule::ZoneMapPruning)
    }
}
