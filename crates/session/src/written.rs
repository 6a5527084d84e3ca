//! What one SQL statement wrote. A load does so under several statement numbers, one for each of its rounds.

use std::collections::BTreeSet;

use dispatch::Finished;
use model::{SegmentId, Site, StatementNumber, StorageId};

#[derive(Default)]
pub(crate) struct Written {
    /// Each statement number, with the segments that hold something under it.
    pub statements: Vec<(StatementNumber, Vec<SegmentId>)>,
    /// Those that it wrote to. Empty below cluster version 4.
    pub storages: BTreeSet<StorageId>,
    pub rows: u64,
    /// The rows that a load left out.
    pub rejected: u64,
}

impl Written {
    pub fn add(&mut self, finished: &Finished, rows: u64) {
        let writers = finished.reports.iter().filter(|(_, report)| report.wrote);
        let segments: Vec<_> =
            writers.filter_map(|(site, _)| if let Site::Segment(id) = site { Some(*id) } else { None }).collect();
        if !segments.is_empty() {
            self.statements.push((finished.statement, segments));
        }
        self.storages.extend(finished.reports.iter().flat_map(|(_, report)| &report.storages));
        self.rows += rows;
        self.rejected += finished.reports.iter().map(|(_, report)| report.load.rejected).sum::<u64>();
    }

    pub fn first_statement(&self) -> Option<StatementNumber> {
        self.statements.iter().map(|(statement, _)| *statement).min()
    }

    pub fn reject_summary(&self) -> String {
        format!("Rejected {} of {} rows.", self.rejected, self.rejected + self.rows)
    }
}
