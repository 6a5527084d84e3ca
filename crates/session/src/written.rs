//! What one SQL statement wrote. A load or a long write does so under several statement numbers, one for each of its rounds.

use std::collections::{BTreeMap, BTreeSet};

use dispatch::Finished;
use model::{LockMode, Lockable, ObjectId, SegmentId, Site, StatementNumber, StorageId};
use plan::physical::Operator;

#[derive(Default)]
pub(crate) struct Written {
    /// Each statement number, with the segments that hold something under it.
    pub statements: Vec<(StatementNumber, Vec<SegmentId>)>,
    /// Those that it wrote to.
    pub storages: BTreeSet<StorageId>,
    pub rows: u64,
    /// The rows that a load left out.
    pub rejected: u64,
    /// The good rows that a load's WHERE dropped.
    pub filtered: u64,
    pub file_yields: copy::FileYields,
    /// The names that the segments were asked to give its rows, each with its table.
    pub row_names: BTreeSet<(ObjectId, u64)>,
    /// The marks to be taken together with those.
    pub marks: BTreeMap<Lockable, LockMode>,
    /// The marks of the columns that a MERGE went by.
    pub merge_marks: Vec<(Lockable, LockMode)>,
    /// The locks of the rows that ON CONFLICT left alone. It waits for them, but need not keep them.
    pub met_rows: BTreeMap<Lockable, LockMode>,
    /// The tables for which DO NOTHING dropped a row.
    pub tables_with_skipped_rows: Vec<ObjectId>,
    /// Whether the segments were not asked, or there were too many.
    pub has_unnamed_rows: bool,
    /// Whether the transaction has locked all that there was to name.
    pub are_rows_locked: bool,
}

impl Written {
    pub fn add(&mut self, finished: &Finished, rows: u64) {
        self.add_earlier_rounds(finished);
        let writers = finished.reports.iter().filter(|(_, report)| report.wrote);
        let segments: Vec<_> =
            writers.filter_map(|(site, _)| if let Site::Segment(id) = site { Some(*id) } else { None }).collect();
        if !segments.is_empty() {
            self.statements.push((finished.statement, segments));
        }
        self.storages.extend(finished.reports.iter().flat_map(|(_, report)| &report.storages));
        for (_, report) in finished.reports.iter().filter(|(_, report)| report.wrote || report.storages_written > 0) {
            match report.row_names.as_ref().filter(|_| self.row_names.len() <= leader::MAX_ROW_LOCKS) {
                Some(names) => self.row_names.extend(names),
                None => self.has_unnamed_rows = true,
            }
        }
        self.rows += rows;
        self.rejected += finished.reports.iter().map(|(_, report)| report.load.rejected).sum::<u64>();
    }

    /// No report says where those wrote, or names their rows.
    fn add_earlier_rounds(&mut self, finished: &Finished) {
        if finished.earlier_rounds.is_empty() {
            return;
        }
        let segments = finished.planned.participants();
        self.statements.extend(finished.earlier_rounds.iter().map(|round| (StatementNumber(round), segments.clone())));
        finished.planned.plan.root.visit(&mut |node| {
            if let Operator::Insert { table, .. } | Operator::Delete { table, .. } = &node.operator {
                self.storages.extend(table.partitioning.storages());
            }
        });
        self.has_unnamed_rows = true;
    }

    pub fn first_statement(&self) -> Option<StatementNumber> {
        self.statements.iter().map(|(statement, _)| *statement).min()
    }

    /// The rows that a load read and did not reject.
    pub fn good_rows(&self) -> u64 {
        self.rows + self.filtered
    }

    pub fn reject_summary(&self) -> String {
        format!("Rejected {} of {} rows.", self.rejected, self.rejected + self.good_rows())
    }
}
