//! Makes a part's groups from those of another [`Member`] of its family.
//!
//! Each term of their [`Difference`] is aggregated by a query of its own, at the reader's snapshot. One more query computes
//! the groups that this leaves in doubt. The segments find a table's changes from its undo history, so they keep nothing
//! for this, and either copy will do.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use expr::Column;
use model::catalog::Distribution;
use model::{Batch, ObjectId, Result, Since, SqlError, SqlState, Type, Value};
use plan::Columns;
use plan::logical::{Logical, Query, Recent, Scan};

use super::difference::Difference;
use super::groups::Groups;
use super::key::version_of;
use super::part::Part;
use crate::kept::{Effort, Member, Reuse, kept_bytes};
use crate::query::{Dispatch, fields};
use crate::read_view::ReadView;
use crate::rows::Delivery;

pub(super) const MAX_GROUPS: u64 = 10_000;
const MAX_GROUP_BYTES: usize = 1 << 20;
/// An update is given up when its plans come to this share of the part's cost.
const MAX_SHARE_OF_COST: f64 = 0.9;
/// Planning a query and sending it, which no site reports as work.
const WORK_FOR_EACH_NODE: Duration = Duration::from_micros(100);

impl Dispatch {
    pub(super) async fn update(&self, part: &Part, base: &Member, whole_cost: f64) -> Result<(Batch, Effort)> {
        let mut columns = part.columns.clone();
        let is_added = columns.add("is_added", Type::Bool);
        let no_rule = || SqlError::unsupported("updating these groups");
        let (terms, _memory) =
            self.run_planner(|| self.terms(part, base, is_added, &mut columns).ok_or_else(no_rule))?;
        let budget = (!self.reuse.is_checked).then_some(MAX_SHARE_OF_COST * whole_cost);
        let mut spent = Effort::default();
        let mut run = async |tree, outputs| {
            let max_cost = budget.map(|budget| budget - spent.cost);
            let step = Dispatch { max_cost, ..self.for_tree(tree, outputs, &columns) };
            let (rows, effort) = step.few_rows_in_own_record().await?;
            spent = Effort { cost: spent.cost + effort.cost, work: spent.work + effort.work };
            Ok::<_, SqlError>((0..rows.rows()).map(move |row| rows.row(row)))
        };
        // The groups are held as values, a few times over.
        let _memory = self.memory.require(8 * kept_bytes(&base.groups))?;
        let mut groups = Groups::new(part);
        (0..base.groups.rows()).try_for_each(|row| groups.add(base.groups.row(row), true))?;
        for term in terms {
            let tree = term.aggregate([&part.keys[..], &[is_added]].concat(), part.aggregates.clone());
            for mut row in run(tree, [part.outputs(), vec![is_added]].concat()).await? {
                let is_added = row.pop() == Some(Value::Bool(true));
                groups.add(row, is_added)?;
            }
        }
        let mut updated = groups.settle()?;
        if let Some(condition) = updated.rows_in_doubt() {
            let again = Part { input: part.input.clone().filter(condition), ..part.clone() };
            run(again.tree(), part.outputs()).await?.for_each(|row| updated.replace(row));
        }
        let groups = updated.into_batch()?;
        check_size(groups.rows() as u64, groups.flat_bytes())?;
        Ok((groups, spent))
    }

    fn terms(&self, part: &Part, base: &Member, is_added: Column, columns: &mut Columns) -> Option<Vec<Logical>> {
        let mut new = part.input.clone();
        let mut old = part.with_bounds(&base.bounds).input;
        let mut is_known = true;
        for (tree, is_old) in [(&mut new, false), (&mut old, true)] {
            tree.visit_mut(&mut |node| {
                let Logical::Scan(scan) = node else { return };
                // A table's changed rows need not have partners among another's.
                if !scan.table.foreign_keys.is_empty() {
                    Arc::make_mut(&mut scan.table).foreign_keys.clear();
                }
                if is_old && self.has_changed(scan, base) {
                    // The copies of a replicated table have files of their own, and may differ in the rows that have moved.
                    is_known &= scan.table.distribution != Distribution::Replicated;
                    let since = Since::Before(base.validity.through);
                    scan.recent = Some(Recent { since, estimated_rows: u64::MAX });
                }
            });
        }
        let then = |scan: &Scan| base.changed_rows.get(&scan.table.id).copied().unwrap_or(0);
        let changed_rows = |scan: &Scan| self.changed_rows(scan).saturating_sub(then(scan));
        Difference { columns, is_added, changed_rows: &changed_rows }.terms(&old, &new).filter(|_| is_known)
    }

    fn has_changed(&self, scan: &Scan, base: &Member) -> bool {
        version_of(scan, &self.view).is_none_or(|version| version > base.validity.through)
    }

    pub(super) fn changed_tables(&self, part: &Part, base: &Member) -> Vec<ObjectId> {
        scans(&part.input).into_iter().filter(|scan| self.has_changed(scan, base)).map(|scan| scan.table.id).collect()
    }

    fn changed_rows(&self, scan: &Scan) -> u64 {
        self.view.snapshot.rows_changed(&scan.table.storages().collect::<Vec<_>>()).1
    }

    pub(super) fn changed_rows_of(&self, part: &Part) -> HashMap<ObjectId, u64> {
        scans(&part.input).into_iter().map(|scan| (scan.table.id, self.changed_rows(scan))).collect()
    }

    /// Another query, at the same snapshot.
    pub(super) fn for_tree(&self, root: Logical, outputs: Vec<Column>, columns: &Columns) -> Dispatch {
        let outputs = outputs.into_iter().map(|column| (String::new(), column)).collect();
        let other = self.as_new_query();
        self.record.note_step(&other.record);
        Dispatch {
            query: Query { root, outputs, columns: columns.clone() },
            view: ReadView { row_naming: None, ..other.view },
            reuse: Reuse::default(),
            ..other
        }
    }

    pub(super) async fn few_rows_in_own_record(self) -> Result<(Batch, Effort)> {
        let dispatcher = self.dispatcher.clone();
        let record = self.record.clone();
        dispatcher.queries.open_during(&record, self.few_rows()).await
    }

    /// Returns all of the query's rows. Fails with 54000 if there are too many to keep.
    pub(super) async fn few_rows(mut self) -> Result<(Batch, Effort)> {
        let input = Box::new(self.query.root.take());
        self.query.root = Logical::Limit { input, offset: 0, limit: Some(MAX_GROUPS + 1) };
        let mut finished = self.run_as_written(&Delivery::Keep, None).await?;
        let layouts: Vec<_> = self.query.outputs.iter().map(|(_, column)| column.ty.layout()).collect();
        let mut batches = vec![Batch::empty(&layouts)];
        let mut bytes = 0;
        let mut rows = finished.take_rows(fields(&self.query));
        while let Some(batch) = rows.next(usize::MAX).await? {
            bytes += batch.flat_bytes();
            check_size(rows.reading.rows, bytes)?;
            batches.push(batch);
        }
        let mut work = finished.reports.iter().filter_map(|(_, report)| report.work).sum();
        finished.planned.plan.root.visit(&mut |_| work += WORK_FOR_EACH_NODE);
        Ok((Batch::concat(&batches)?, Effort { cost: finished.planned.plan.cost, work }))
    }
}

fn check_size(groups: u64, bytes: usize) -> Result<()> {
    if groups > MAX_GROUPS || bytes > MAX_GROUP_BYTES {
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "there are too many groups to keep"));
    }
    Ok(())
}

fn scans(root: &Logical) -> Vec<&Scan> {
    let mut scans = Vec::new();
    root.visit(&mut |node| scans.extend(if let Logical::Scan(scan) = node { Some(scan) } else { None }));
    scans
}
