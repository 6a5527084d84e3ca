//! Queries about keys that have passed from one row to another while a transaction was open.
//!
//! The [checks](super::checks) go by value, and so pass for a reference that was meant for the key's former holder.
//! The session decides from these queries whether there is one.

use std::collections::BTreeSet;
use std::sync::Arc;

use expr::{Aggregate, Column, CompareOp, Expr};
use model::catalog::{Distribution, Table};
use model::{CommitNumber, ObjectId, Result, Since, SqlError, SqlState, Type};
use plan::Columns;
use plan::logical::{JoinKind, Logical, Query, Recent};

use super::checks::{Keys, read};
use super::{KeyEvent, Reference};
use crate::assertion::Assertion;
use crate::orphans::all_equal;

/// A guess at how many rows others have stored since a transaction last looked.
const LATE_ROWS: u64 = 10_000;
/// The positions of two [moments](model::PastReads), which the session supplies.
const BEFORE: usize = 0;
const AFTER: usize = 1;

/// They include the rows that a compaction or a patch has only moved.
fn stored_since(commit: CommitNumber) -> Option<Recent> {
    Some(Recent { since: Since::Commit(commit), estimated_rows: LATE_ROWS })
}

fn listing((root, values): Keys, columns: Columns) -> Query {
    Query { root, outputs: values.into_iter().map(|value| ("key".to_owned(), value)).collect(), columns }
}

impl Reference {
    pub fn key_was_taken_over(&self) -> SqlError {
        let Reference { child, parent, foreign, .. } = self;
        SqlError::new(SqlState::SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
            .detail(format!(
                "One transaction stored a reference in \"{}\" while another deleted or changed its key in \"{}\".",
                child.name.name, parent.name.name
            ))
            .hint("Run the transaction again.")
            .constraint(&foreign.name)
    }

    /// At most so many of the keys that were deleted or changed, with their columns in the order of the referenced key.
    pub fn removed_keys(&self, changes: Recent, limit: u64) -> Result<Query> {
        let mut columns = Columns::default();
        let changes = self.key_transition()?.read(changes, None, &self.key()?.columns, &mut columns)?;
        let first = Logical::Limit { input: Box::new(changes.plan), offset: 0, limit: Some(limit) };
        Ok(listing((first, changes.old), columns))
    }

    /// In the same order, the keys that the `written` rows refer to and whose holder may have come after a commit.
    pub fn keys_with_late_holders(&self, written: Recent, since: CommitNumber) -> Result<Query> {
        self.keys_held_by(&self.parent, stored_since(since), written)
    }

    /// The same for the holders in partitions that an `earlier` form of the referenced table lacked, however old their rows.
    pub fn keys_in_new_partitions(&self, written: Recent, earlier: &Table) -> Result<Option<Query>> {
        let known: BTreeSet<_> = earlier.partitioning.partitions.iter().map(|it| it.first_storage()).collect();
        if self.parent.partitioning.partitions.iter().all(|it| known.contains(&it.first_storage())) {
            return Ok(None);
        }
        let mut gained = Table::clone(&self.parent);
        gained.partitioning.partitions.retain(|it| !known.contains(&it.first_storage()));
        self.keys_held_by(&Arc::new(gained), None, written).map(Some)
    }

    fn keys_held_by(&self, parent: &Arc<Table>, among: Option<Recent>, written: Recent) -> Result<Query> {
        let mut columns = Columns::default();
        let referenced = &self.foreign.referenced;
        let holders = read(parent, referenced, among, &mut columns)?;
        let referrers = read(&self.child, &self.foreign.columns, Some(written), &mut columns)?;
        let (plan, values) = self.join(JoinKind::Semi, holders, referrers)?;
        let positions = self.key()?.columns.iter().filter_map(|number| referenced.iter().position(|it| it == number));
        Ok(listing((plan, positions.map(|position| values[position]).collect()), columns))
    }

    /// That no row which may have come after a commit refers to a key that was removed and stored again.
    pub fn reused_keys_have_no_late_referrers(
        &self,
        changes: Recent,
        event: Option<KeyEvent>,
        since: CommitNumber,
    ) -> Result<Assertion> {
        let mut columns = Columns::default();
        let reused = self.reused_keys(changes, event, &mut columns)?;
        let late = read(&self.child, &self.foreign.columns, stored_since(since), &mut columns)?;
        Ok(Assertion::empty(self.join(JoinKind::Semi, late, reused)?.0, columns, self.key_was_taken_over()))
    }

    /// That no such key has more committed referrers at the second moment than at the first. Unlike the above, it passes
    /// for a row that was only moved or updated.
    pub fn reused_keys_have_gained_no_referrers(&self, changes: Recent, event: Option<KeyEvent>) -> Result<Assertion> {
        let mut columns = Columns::default();
        let mut counts_at = |moment| {
            let reused = self.reused_keys(changes, event, &mut columns)?;
            let rows = read(&at_moment(&self.child, moment), &self.foreign.columns, None, &mut columns)?;
            let (plan, values) = self.join(JoinKind::Semi, rows, reused)?;
            let keys = values.into_iter().map(|value| expr::key_of(value.into()));
            let keys: Vec<_> = keys.map(|key| (columns.add("key", key.ty()), key)).collect();
            let groups: Vec<Column> = keys.iter().map(|(group, _)| *group).collect();
            let count = columns.add("count", Type::Int8);
            let plan = plan.extend(keys).aggregate(groups.clone(), vec![(count, Aggregate::count_rows())]);
            Ok::<_, SqlError>((plan, groups, count))
        };
        let (before, keys_before, count_before) = counts_at(BEFORE)?;
        let (after, keys_after, count_after) = counts_at(AFTER)?;
        let had_as_many = Expr::all(vec![
            all_equal(&keys_after, &keys_before)?,
            expr::compare(CompareOp::GtEq, count_before.into(), count_after.into())?,
        ]);
        let gained = after.join(JoinKind::Anti, before, had_as_many);
        Ok(Assertion::empty(gained, columns, self.key_was_taken_over()))
    }

    /// That the `written` rows refer to no key which was there at the first moment and is gone at the second.
    pub fn have_lost_no_key(&self, written: Recent) -> Result<Assertion> {
        let mut columns = Columns::default();
        let mut rows = read(&self.child, &self.foreign.columns, Some(written), &mut columns)?;
        for (kind, moment) in [(JoinKind::Anti, AFTER), (JoinKind::Semi, BEFORE)] {
            rows = self.join(
                kind,
                rows,
                read(&at_moment(&self.parent, moment), &self.foreign.referenced, None, &mut columns)?,
            )?;
        }
        Ok(Assertion::empty(rows.0, columns, self.key_was_taken_over()))
    }

    fn reused_keys(&self, changes: Recent, event: Option<KeyEvent>, columns: &mut Columns) -> Result<Keys> {
        let changes = self.key_transition()?.read(changes, event, &self.foreign.referenced, columns)?;
        self.join(
            JoinKind::Semi,
            (changes.plan, changes.old),
            read(&self.parent, &self.foreign.referenced, None, columns)?,
        )
    }
}

/// Its committed rows, without the transaction's own work.
fn at_moment(table: &Table, moment: usize) -> Arc<Table> {
    let mut table = Table::clone(table);
    for partition in &mut table.partitioning.partitions {
        partition.storage = partition.storage.at_moment(moment).expect("a lasting table can be read at two moments");
        partition.id = partition.id.or(Some(table.id));
    }
    table.id = ObjectId(u32::MAX - 1 - moment as u32);
    table.foreign_keys.clear();
    // Its rows may have been on other segments then.
    if table.distribution != Distribution::Replicated {
        table.distribution = Distribution::Random;
    }
    Arc::new(table)
}
