//! Keeps an action from the rows that another foreign key's cascade has only just given one of its old keys.
//!
//! Foreign keys may share a column, as `(region, origin)` and `(region, destination)` do. When region 2 becomes 1 and 1
//! becomes 0, the first cascade writes a 1 that the second must not take for the old region 1.
//!
//! So from a statement's first cascade to such a table, each action records the rows that it stores in a *trail*: their
//! values in the foreign keys, and for each shared column the foreign key that has renumbered it. The next action finds a
//! row's last entry by those values, and passes it on.
//!
//! Invariant: once a cascade has changed a shared column of a row, no change to that column's key reaches the row by
//! another foreign key in the same statement.

use std::sync::Arc;

use expr::{Aggregate, AggregateFunction, Column, CompareOp, Expr};
use itertools::Itertools;
use model::catalog::{ForeignKey, ReferentialAction, Table, TableColumn};
use model::version::{self, FormatVersion};
use model::{ColumnNumber, Result, Since, SqlError, StatementNumber, StorageId, Type, Value};
use plan::Columns;
use plan::logical::{JoinKind, Logical, Recent, Scan, ScanColumn};

use super::stored_columns;
use super::transition::{Changes, are_distinct};
use crate::assertion::scan;
use crate::orphans::{all_equal, pick, same_key};
use crate::relation::empty_table;
use crate::scalar::{is_null, not};
use crate::write::RowAddress;
use crate::{KeyChanges, KeyEvent, Reference, TrailPosition};

/// An entry for a shared column is its action's step times this, plus [`MAX_ID`] less a foreign key's id. So the last is the
/// greatest, and of rows that one action has made equal, one that nobody has renumbered speaks for all.
const STEP: i64 = 1 << 32;
const MAX_ID: i64 = STEP - 1;
/// In place of a foreign key's id, for a column that no cascade has changed.
const NOBODY: i64 = 0;

/// Whole rows of the referencing table.
pub(super) struct Referrers<'a> {
    pub plan: Logical,
    pub row: &'a [Column],
    pub address: RowAddress,
}

pub(super) struct Trail {
    /// Its columns are the values, and then the entries.
    table: Arc<Table>,
    /// The columns of the referencing table whose values it has.
    tracked: Vec<ColumnNumber>,
    shared: Vec<ColumnNumber>,
    position: TrailPosition,
    /// For each shared column, the id of the foreign key that has renumbered it in the row at hand.
    renumbered_by: Vec<Expr>,
    ahead: Option<Ahead>,
}

/// See [`Trail::look_ahead`].
struct Ahead {
    /// Whether this is a change's second form.
    is_second: Column,
    /// For some positions among the shared columns, whether only the next write changes that column of the key.
    is_late: Vec<(usize, Column)>,
}

impl Trail {
    /// `None` if no cascade can come between another foreign key and its rows.
    pub fn of(child: &Table, position: TrailPosition) -> Option<Self> {
        let enforced = child.foreign_keys.iter().filter(|foreign| foreign.is_enforced).collect_vec();
        let is_shared = |number: &ColumnNumber| {
            let has_it = |foreign: &&&ForeignKey| foreign.columns.contains(number);
            let actions = enforced.iter().filter(has_it).map(|foreign| foreign.options.on_update);
            let actions = actions.filter(|action| *action != ReferentialAction::NoAction).collect_vec();
            actions.len() > 1 && actions.contains(&ReferentialAction::Cascade)
        };
        let tracked = enforced.iter().flat_map(|foreign| &foreign.columns).copied().unique().collect_vec();
        let shared = tracked.iter().copied().filter(is_shared).collect_vec();
        let first = enforced.first().filter(|_| !shared.is_empty())?;
        let name = child.name.sibling(&format!("cascades to {}", child.name.name));
        let mut table = empty_table(first.id, name, StorageId::second_scratch(child.id));
        table.segments = child.segments;
        let nullable = |it: TableColumn| TableColumn { not_null: false, default: None, missing: Value::Null, ..it };
        let entry = |it: TableColumn| TableColumn {
            number: ColumnNumber(u16::MAX - it.number.0),
            name: format!("{}_renumbered_by", it.name),
            ty: Type::Int8,
            second_digits: None,
            ..it
        };
        let entries = stored_columns(child, &shared).into_iter().map(entry);
        table.columns = stored_columns(child, &tracked).into_iter().chain(entries).map(nullable).collect();
        let renumbered_by = vec![Expr::bigint(NOBODY); shared.len()];
        Some(Self { table: Arc::new(table), tracked, shared, position, renumbered_by, ahead: None })
    }

    /// A key may change in two writes, a column at a time, and a row may have had the second column from elsewhere
    /// before the first write's cascade comes. So each such change gets a second form, which has that column's later value.
    pub fn look_ahead(&mut self, reference: &Reference, changes: Changes, columns: &mut Columns) -> Result<Changes> {
        let Some(next) = self.position.next_changes.filter(|_| self.position.earlier.is_some()) else {
            return Ok(changes);
        };
        let foreign = &reference.foreign;
        let next = reference.key_transition()?.read(next, Some(KeyEvent::Update), &foreign.referenced, columns)?;
        let Changes { plan, mut old, mut new } = changes;
        let plan = plan.join(JoinKind::Left, next.plan, all_equal(&new, &next.old)?);
        let is_second = columns.add("is_second", Type::Bool);
        let forms = Logical::Values { columns: vec![is_second], rows: vec![vec![Expr::FALSE], vec![Expr::TRUE]] };
        let mut is_late = Vec::new();
        let mut tests = Vec::new();
        let mut values = Vec::new();
        for (position, number) in self.shared.iter().enumerate() {
            let Some(place) = foreign.columns.iter().position(|it| it == number) else { continue };
            let is_kept = not(are_distinct(&[old[place]], &[new[place]])?);
            let test = columns.add("is_late", Type::Bool);
            tests.push((test, Expr::all(vec![is_kept, are_distinct(&[next.old[place]], &[next.new[place]])?])));
            is_late.push((position, test));
            for value in [&mut old[place], &mut new[place]] {
                let takes_later = Expr::all(vec![is_second.into(), test.into()]);
                let chosen = either(takes_later, next.new[place].into(), (*value).into());
                *value = columns.add_like(*value);
                values.push((*value, chosen));
            }
        }
        let is_needed = Expr::Or(is_late.iter().map(|(_, it)| (*it).into()).chain([not(is_second.into())]).collect());
        let plan = plan.extend(tests).join(JoinKind::Inner, forms, Expr::TRUE).filter(is_needed).extend(values);
        self.ahead = (!is_late.is_empty()).then_some(Ahead { is_second, is_late });
        Ok(Changes { plan, old, new })
    }

    /// Finds each row's last entry, if there is one. `child` is the table as the rows were scanned.
    fn follow(&mut self, child: &Arc<Table>, rows: Referrers, columns: &mut Columns) -> Result<Logical> {
        let Some((first, estimated_rows)) = self.position.earlier else { return Ok(rows.plan) };
        let since = Recent { since: Since::Statement(first), estimated_rows };
        let (entries, stored) = scan(&self.table, &self.table.columns, Some(since), None, columns)?;
        let (values, steps) = stored.split_at(self.tracked.len());
        let keys = values.iter().map(|value| expr::key_of((*value).into()));
        let keys = keys.map(|key| (columns.add("key", key.ty()), key)).collect_vec();
        let groups = keys.iter().map(|(group, _)| *group).collect_vec();
        let last = steps.iter().map(|_| columns.add("last", Type::Int8)).collect_vec();
        let greatest = |step: &Column| Aggregate::new(AggregateFunction::Max, vec![(*step).into()], Type::Int8);
        let aggregates = last.iter().copied().zip(steps.iter().map(greatest)).collect();
        let entries = entries.extend(keys).aggregate(groups.clone(), aggregates);
        let is_same = |(value, group): (Column, Column)| {
            expr::compare(CompareOp::NotDistinct, expr::key_of(value.into()), group.into())
        };
        let same = pick(child, rows.row, &self.tracked).into_iter().zip(groups).map(is_same).try_collect()?;
        let mut plan = rows.plan.join(JoinKind::Left, entries, Expr::all(same));
        // A new key with a NULL is not unique, so a row that no action has stored may have the same values.
        let mut is_stored = Expr::TRUE;
        if version::allows(FormatVersion::V5) {
            (plan, is_stored) = mark_written(plan, child, rows.address, (first, estimated_rows), columns)?;
        }
        let id_in = |last: Column| {
            let rest = expr::call("%", vec![last.into(), Expr::bigint(STEP)])?;
            let id = expr::call("-", vec![Expr::bigint(MAX_ID), rest])?;
            let has_entry = Expr::all(vec![is_stored.clone(), not(is_null(last.into()))]);
            Ok(either(has_entry, id, Expr::bigint(NOBODY)))
        };
        let ids: Vec<_> = last.into_iter().map(id_in).collect::<Result<_>>()?;
        let ids = ids.into_iter().map(|id| (columns.add("renumbered_by", Type::Int8), id)).collect_vec();
        self.renumbered_by = ids.iter().map(|(column, _)| (*column).into()).collect();
        Ok(plan.extend(ids))
    }

    /// Has an action's UPDATE, which outputs the `old` and the `new` rows, record them.
    pub fn record(
        self,
        write: Logical,
        Reference { child, foreign, .. }: &Reference,
        (old, new): (&[Column], &[Column]),
        is_cascade: bool,
        columns: &mut Columns,
    ) -> Result<Logical> {
        if !is_cascade && self.position.earlier.is_none() {
            return Ok(write);
        }
        let mut writer = Expr::bigint(if is_cascade { foreign.id.0.into() } else { NOBODY });
        if !version::allows(FormatVersion::V5) {
            // Without addresses, the entry would also stand for the rows that had such a key before.
            let nulls = pick(child, new, &foreign.columns).into_iter().map(|value| is_null(value.into()));
            writer = either(Expr::Or(nulls.collect()), Expr::bigint(NOBODY), writer);
        }
        let mut values = pick(child, new, &self.tracked).into_iter().map(Expr::from).collect_vec();
        for (number, earlier) in self.shared.iter().zip(self.renumbered_by) {
            let is_changed = are_distinct(&pick(child, old, &[*number]), &pick(child, new, &[*number]))?;
            let step = Expr::bigint(i64::from(self.position.step) * STEP + MAX_ID);
            values.push(expr::call("-", vec![step, either(is_changed, writer.clone(), earlier)])?);
        }
        let made = self.table.columns.iter().map(|column| columns.add(&column.name, column.ty)).collect_vec();
        Ok(Logical::Insert {
            input: Box::new(write.extend(made.iter().copied().zip_eq(values).collect())),
            table: self.table,
            values: made,
            checks: Vec::new(),
            replaces: None,
            export: None,
            relocation: None,
        })
    }
}

impl Reference {
    /// Joins rows to the changes that concern them. `kind` is inner or semi, and `child` is the table as they were scanned.
    pub(super) fn join_to_changes(
        &self,
        kind: JoinKind,
        (child, rows): (&Arc<Table>, Referrers),
        (of_write, changes): (KeyChanges, Changes),
        trail: Option<&mut Trail>,
        columns: &mut Columns,
    ) -> Result<Logical> {
        let values = pick(child, rows.row, &self.foreign.columns);
        let refers = same_key(&self.parent, &self.foreign, &values, &changes.old)?;
        let Some(trail) = trail.filter(|trail| trail.position.earlier.is_some()) else {
            return Ok(rows.plan.join(kind, changes.plan, refers));
        };
        // A statement changes a key only once, so an inner join repeats no row.
        let plan = rows.plan.join(JoinKind::Inner, changes.plan, refers);
        let mut plan = trail.follow(child, Referrers { plan, ..rows }, columns)?;
        let is_renumbered = |position: usize| {
            let harmless = vec![Expr::bigint(NOBODY), Expr::bigint(self.foreign.id.0.into())];
            not(Expr::InList(Box::new(trail.renumbered_by[position].clone()), harmless))
        };
        // For each shared column, whether a change alters it and the row has had a new value there already.
        let repeats = |old: &[Column], new: &[Column]| {
            let mut tests = Vec::new();
            for (position, number) in trail.shared.iter().enumerate() {
                let Some(place) = self.foreign.columns.iter().position(|it| it == number) else { continue };
                tests.push(Expr::all(vec![are_distinct(&[old[place]], &[new[place]])?, is_renumbered(position)]));
            }
            Ok::<_, SqlError>(tests)
        };
        let tests = repeats(&changes.old, &changes.new)?;
        if tests.is_empty() {
            return Ok(plan);
        }
        plan = plan.filter(not(Expr::Or(tests)));
        // A change that keeps the shared column does concern the row, unless the row's parent has just taken over that key.
        if of_write.event == KeyEvent::Update {
            let moves = self.key_transition()?;
            let moves = moves.read(of_write.rows, Some(of_write.event), &self.foreign.referenced, columns)?;
            let has_new_key = same_key(&self.parent, &self.foreign, &values, &moves.new)?;
            let has_followed = Expr::all(vec![has_new_key, Expr::Or(repeats(&moves.old, &moves.new)?)]);
            plan = plan.join(JoinKind::Anti, moves.plan, has_followed);
        }
        if let Some(Ahead { is_second, is_late }) = &trail.ahead {
            let has_it = |&(position, it): &(usize, Column)| Expr::Or(vec![not(it.into()), is_renumbered(position)]);
            let any_is_late = Expr::Or(is_late.iter().map(|(_, it)| (*it).into()).collect());
            let is_ahead = Expr::all(is_late.iter().map(has_it).chain([any_is_late]).collect());
            plan = plan.filter(expr::compare(CompareOp::Eq, (*is_second).into(), is_ahead)?);
        }
        Ok(plan)
    }
}

fn either(condition: Expr, then: Expr, otherwise: Expr) -> Expr {
    Expr::Case { branches: vec![(condition, then)], otherwise: Box::new(otherwise) }
}

/// Scans some of a table's columns, with the rows' addresses.
pub(super) fn scan_with_address(
    table: &Arc<Table>,
    stored: &[TableColumn],
    recent: Option<Recent>,
    names: &mut Columns,
) -> (Logical, Vec<Column>, RowAddress) {
    let values = stored.iter().map(|column| names.add(&column.name, column.ty)).collect_vec();
    let segment_id = names.add("gp_segment_id", Type::Int4);
    let row_id = names.add("row_id", Type::Int8);
    let sources = values.iter().copied().zip(stored.iter().cloned().map(ScanColumn::Stored));
    let columns = sources.chain([(segment_id, ScanColumn::SegmentId), (row_id, ScanColumn::RowId)]).collect();
    let scan = Scan { table: table.clone(), alias: table.name.name.clone(), columns, recent };
    (Logical::Scan(scan), values, RowAddress { segment_id, row_id })
}

/// Also returns whether the transaction has stored a row, in this statement or a later one.
fn mark_written(
    plan: Logical,
    table: &Arc<Table>,
    address: RowAddress,
    (first, estimated_rows): (StatementNumber, u64),
    columns: &mut Columns,
) -> Result<(Logical, Expr)> {
    let recent = Recent { since: Since::Written(first), estimated_rows };
    let (written, _, theirs) = scan_with_address(table, &[], Some(recent), columns);
    let is_same = Expr::all(vec![
        expr::compare(CompareOp::Eq, address.segment_id.into(), theirs.segment_id.into())?,
        expr::compare(CompareOp::Eq, address.row_id.into(), theirs.row_id.into())?,
    ]);
    let mark = columns.add("is_written", Type::Bool);
    Ok((plan.join(JoinKind::Mark { mark, test: Expr::TRUE }, written.filter(is_same), Expr::TRUE), mark.into()))
}
