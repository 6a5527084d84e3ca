//! INSERT ... ON CONFLICT, as a join of the proposed rows to the table.
//!
//! PostgreSQL takes the rows one at a time, so a row may also conflict with an earlier one of the same statement. Here
//! windows find those rows. "Earlier" goes by the order of VALUES, of ORDER BY or of a series, and is otherwise arbitrary.
//!
//! PostgreSQL looks for conflicts among the rows as they are now. The snapshot differs from those by the statement's own
//! [earlier writes](crate::earlier_writes), which are allowed for, and under REPEATABLE READ by what others have committed
//! since. A proposed row that meets such a change fails with 40001: here if a row has gone, and in the session if one has come.
//!
//! Invariant: under READ COMMITTED, no conflicting row commits unseen. The statement holds the table's key lock from before
//! its snapshot. If it only shares that, it locks the keys that it has stored, and is run again if another had stored one.

use std::sync::Arc;

use expr::{Aggregate, AggregateFunction, Column, CompareOp, Expr, SortKey};
use itertools::Itertools;
use model::catalog::{Constraint, Index, PolicyCommand, Privileges, Table, Timing};
use model::{LockMode, Result, Since, SqlError, SqlState, Type};
use plan::WindowFunction;
use plan::logical::{Check, JoinKind, Logical, Recent};

use crate::IfMet;
use crate::assertion::{can_conflict, conflict, of_key};
use crate::binder::Binder;
use crate::branches::{action_number, first_of};
use crate::earlier_writes::Keys;
use crate::keyed_feed::{Change, Effect, Proposed};
use crate::refusal::{after_checks, fail, refuse_rows};
use crate::row_security::CheckedRow;
use crate::scalar::{is_null, not};
use crate::scope::{Clause, Source, columns_of};
use crate::syntax::ast::{self, Arbiter};
use crate::write::{Found, NewRows};

const UPDATE: usize = 0;
const INSERT: usize = 1;
/// A guess at how many rows others have changed since a transaction began.
const SUPERSEDED_ROWS: u64 = 10_000;

fn affected_twice() -> SqlError {
    SqlError::new(SqlState::CARDINALITY_VIOLATION, "ON CONFLICT DO UPDATE command cannot affect row a second time")
        .hint("Ensure that no rows proposed for insertion within the same command have duplicate constrained values.")
}

fn ascending(expr: Expr) -> SortKey {
    SortKey { expr, descending: false, nulls_first: false }
}

fn keys_of(values: &[Column]) -> Vec<Expr> {
    values.iter().map(|value| expr::key_of((*value).into())).collect()
}

/// The keys that a clause means, which are hints too if it names none. Of several over the same columns, the strictest will do.
fn arbiters<'t>(table: &'t Table, arbiter: &Arbiter) -> Result<Vec<&'t Index>> {
    let named: Vec<_> = match arbiter {
        Arbiter::Any => table.keys().sorted_by_key(|key| !table.enforces(key)).collect(),
        Arbiter::Columns(names) => {
            let number = |name: &ast::ColumnName| Ok(table.columns[name.position_in(table)?].number);
            let numbers = names.iter().map(number).collect::<Result<std::collections::BTreeSet<_>>>()?;
            let keys = table.keys().filter(|key| key.columns.iter().sorted().dedup().eq(&numbers));
            let message = "there is no unique or exclusion constraint matching the ON CONFLICT specification";
            let key = keys
                .max_by_key(|key| (key.predicate.is_none(), key.timing() != Timing::Immediate, key.nulls_are_equal()));
            vec![key.ok_or_else(|| SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message))?]
        }
        Arbiter::Constraint(name) => match table.constraints().find(|constraint| constraint.name() == name) {
            Some(Constraint::Key(key, _)) => vec![key],
            Some(_) => {
                let message = "constraint in ON CONFLICT clause has no associated index";
                return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
            }
            None => {
                let message = format!("constraint \"{name}\" for table \"{}\" does not exist", table.name.name);
                return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message));
            }
        },
    };
    if let Some(partial) = named.iter().find(|key| key.predicate.is_some()) {
        return Err(SqlError::unsupported(format!("ON CONFLICT with the partial index \"{}\"", partial.name))
            .hint("Name another key, or use MERGE."));
    }
    if let Some(hint) = named.iter().find(|key| *arbiter != Arbiter::Any && !table.enforces(key)) {
        return Err(SqlError::unsupported(format!(
            "ON CONFLICT with the key \"{}\", which is not enforced,",
            hint.name
        ))
        .hint("Enforce it with ALTER TABLE ... ALTER CONSTRAINT, or use MERGE."));
    }
    if named.iter().any(|key| key.timing() != Timing::Immediate) {
        let message = "ON CONFLICT does not support deferrable unique constraints/exclusion constraints as arbiters";
        return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
    }
    Ok(named)
}

impl Binder<'_> {
    /// Returns the rows that were inserted or updated.
    pub fn insert_on_conflict(
        &mut self,
        table: &Arc<Table>,
        alias: Option<&ast::Alias>,
        mut rows: NewRows,
        clause: &ast::OnConflict,
    ) -> Result<NewRows> {
        let arbiters = arbiters(table, &clause.arbiter)?;
        let Some(first) = arbiters.first() else { return self.store_rows(rows, table) };
        let root = self.catalog.root_table(table.id).filter(|root| root.id != table.id);
        if root.is_some_and(|root| arbiters.iter().any(|key| root.spans_partitions(key))) {
            let refusal =
                SqlError::unsupported("ON CONFLICT on one partition, with a key that lacks the partition key,");
            return Err(refusal.hint("Insert into the partitioned table."));
        }
        self.lock(table.key_lock().unwrap_or(first.id), LockMode::ModifyRows);
        if clause.arbiter != Arbiter::Any {
            self.require_on_columns(table.id, Privileges::SELECT, &first.columns);
            self.writes.reads_target = true;
        }
        let if_met = match &clause.update {
            None => IfMet::Skips,
            Some((_, Some(_))) => IfMet::MayUpdate,
            Some((_, None)) => IfMet::Updates,
        };
        let are_keys_known = self.note_proposed_keys(table, &rows, &arbiters, if_met);
        if !are_keys_known && if_met == IfMet::MayUpdate {
            self.lock(table.id, LockMode::Modify);
        }
        // As in PostgreSQL, even a row that will not be inserted must pass the table's policies and other constraints.
        let commands = self.with_select(Some(PolicyCommand::Insert));
        let proposed = self.row_of(table, &rows.values);
        let mut checks = self.policy_checks(table.id, &commands, &proposed, CheckedRow::New)?;
        checks.extend(self.row_checks(table, &rows.values, &[])?);
        checks.extend(self.partition_checks(table, &rows.values)?);
        let passes = after_checks(checks, Expr::TRUE)?;
        rows.plan = self.attach(rows.plan, [&passes])?.filter(passes);
        if !are_keys_known && if_met == IfMet::Skips {
            rows = self.record_proposed_keys(table, rows);
        }
        self.target_of(table).arbiters = arbiters.iter().map(|key| key.id).collect();
        self.target_of(table).conflict_keys.extend(arbiters.iter().map(|key| key.id));
        if self.environment.has_fixed_snapshot() {
            rows = arbiters.iter().try_fold(rows, |rows, key| self.fail_on_superseded_rows(table, rows, key))?;
        }
        match &clause.update {
            Some((assignments, condition)) => {
                self.upsert(table, alias, rows, arbiters[0], assignments, condition.as_ref())
            }
            None => self.insert_new_keys(table, rows, &arbiters),
        }
    }

    fn fail_on_superseded_rows(&mut self, table: &Arc<Table>, rows: NewRows, key: &Index) -> Result<NewRows> {
        let (mut scan, stored) = self.scan(table, None);
        scan.recent = Some(Recent { since: Since::Superseded, estimated_rows: SUPERSEDED_ROWS });
        let stored = of_key(table, key, &columns_of(&stored.fields));
        let conflicts = conflict(key, &of_key(table, key, &rows.values), &stored)?;
        let (plan, is_met) = self.mark_matches(rows.plan, Logical::Scan(scan), conflicts);
        let message = "could not serialize access due to concurrent update";
        let plan = refuse_rows(plan, is_met.into(), &SqlError::new(SqlState::SERIALIZATION_FAILURE, message))?;
        Ok(NewRows { plan, ..rows })
    }

    /// Adds a column that says whether a row has a match among `others`.
    pub fn mark_matches(&mut self, plan: Logical, others: Logical, condition: Expr) -> (Logical, Column) {
        let mark = self.columns.add("has_match", Type::Bool);
        (plan.join(JoinKind::Mark { mark, test: Expr::TRUE }, others.filter(condition), Expr::TRUE), mark)
    }

    fn earlier_keys(
        &mut self,
        table: &Table,
        key: &Index,
        proposed: &Logical,
        wanted: Keys,
    ) -> Vec<(Logical, Vec<Column>)> {
        self.writes.earlier.keys(&self.catalog, (table, key), proposed, wanted, &mut self.columns)
    }

    /// Takes a scan of the table, whose columns are `row`, and leaves out the rows that are gone when `proposed` arrive.
    fn without_freed_keys(
        &mut self,
        mut scan: Logical,
        row: &[Column],
        (table, key): (&Table, &Index),
        proposed: &Logical,
    ) -> Result<Logical> {
        for (freed, values) in self.earlier_keys(table, key, proposed, Keys::Freed) {
            scan = scan.join(JoinKind::Anti, freed, conflict(key, &of_key(table, key, row), &values)?);
        }
        Ok(scan)
    }

    fn insert_new_keys(&mut self, table: &Arc<Table>, mut rows: NewRows, keys: &[&Index]) -> Result<NewRows> {
        for key in keys {
            let (scan, stored) = self.scan(table, None);
            let stored = columns_of(&stored.fields);
            let scan = self.without_freed_keys(Logical::Scan(scan), &stored, (table, key), &rows.plan)?;
            let mut taken = vec![(scan, of_key(table, key, &stored))];
            taken.extend(self.earlier_keys(table, key, &rows.plan, Keys::Taken));
            for (plan, values) in taken {
                let conflicts = conflict(key, &of_key(table, key, &rows.values), &values)?;
                rows.plan = rows.plan.join(JoinKind::Anti, plan, conflicts);
            }
        }
        if !rows.plan.has_at_most_one_row() {
            rows = self.first_of_each_key(table, rows, keys)?;
        }
        self.store_rows(rows, table)
    }

    /// Keeps the rows that conflict with no earlier one that is kept.
    ///
    /// Each key in turn drops the repetitions among the rows that are left. With several keys, a row may so be dropped only
    /// for one that a later key drops. Whether it is kept then depends on a chain of any length, so that is refused.
    fn first_of_each_key(&mut self, table: &Table, rows: NewRows, keys: &[&Index]) -> Result<NewRows> {
        let NewRows { mut plan, values, order } = rows;
        // All the windows must agree on one order.
        let mut total_order = order.clone();
        if keys.len() > 1 {
            total_order.extend(keys.iter().flat_map(|key| keys_of(&of_key(table, key, &values))).map(ascending));
        }
        let mut is_left = Vec::new();
        for key in keys {
            let key_values = of_key(table, key, &values);
            let mut group = keys_of(&key_values);
            group.extend((!is_left.is_empty()).then(|| Expr::all(is_left.clone())));
            let number;
            (plan, number) = self.number_rows(plan, WindowFunction::RowNumber, group, total_order.clone());
            let is_later = expr::compare(CompareOp::Gt, number.clone(), Expr::bigint(1))?;
            is_left.push(not(Expr::all(vec![is_later, can_conflict(key, &key_values)])));
            total_order.push(ascending(number));
        }
        let is_kept = Expr::all(is_left);
        if keys.len() == 1 {
            return Ok(NewRows { plan: plan.filter(is_kept), values, order });
        }
        let one_if_kept =
            Expr::Case { branches: vec![(is_kept.clone(), Expr::bigint(1))], otherwise: Expr::bigint(0).into() };
        let mut branches = vec![(is_kept, Expr::TRUE)];
        for key in keys {
            let key_values = of_key(table, key, &values);
            let any_kept = Aggregate::new(AggregateFunction::Max, vec![one_if_kept.clone()], Type::Int8);
            let so_far;
            (plan, so_far) =
                self.number_rows(plan, WindowFunction::Aggregate(any_kept), keys_of(&key_values), total_order.clone());
            let follows_a_kept_row = expr::compare(CompareOp::Eq, so_far, Expr::bigint(1))?;
            branches.push((Expr::all(vec![follows_a_kept_row, can_conflict(key, &key_values)]), Expr::FALSE));
        }
        let chain =
            SqlError::unsupported("ON CONFLICT DO NOTHING of rows that conflict in a chain through several keys");
        Ok(NewRows { plan: plan.filter(Expr::Case { branches, otherwise: Box::new(fail(&chain)?) }), values, order })
    }

    fn upsert(
        &mut self,
        table: &Arc<Table>,
        alias: Option<&ast::Alias>,
        rows: NewRows,
        key: &Index,
        assignments: &[ast::Assignment],
        condition: Option<&ast::Expr>,
    ) -> Result<NewRows> {
        self.lock(table.id, LockMode::ModifyRows);
        self.require_on_columns(table.id, Privileges::UPDATE, &[]);
        if self.writes.feed.is_some() {
            return self.feed_of_upserts(table, alias, rows, key, (assignments, condition));
        }
        let NewRows { mut plan, values, order } = rows;
        for (taken, taken_values) in self.earlier_keys(table, key, &plan, Keys::Taken) {
            let conflicts = conflict(key, &of_key(table, key, &values), &taken_values)?;
            let (marked, is_taken) = self.mark_matches(plan, taken, conflicts);
            plan = refuse_rows(marked, is_taken.into(), &affected_twice())?;
        }
        let (plan, is_followed) = self.mark_followed(plan, key, &of_key(table, key, &values), &order)?;
        let (scan, target, address) = self.scan_to_change(table, alias)?;
        let old = columns_of(&target.fields);
        let scan = self.without_freed_keys(scan, &old, (table, key), &plan)?;
        let conflicts = conflict(key, &of_key(table, key, &values), &of_key(table, key, &old))?;
        let ordinals: Vec<_> = order.iter().filter_map(|key| key.expr.as_column()).collect();
        let sources = self.see_excluded(table, target, &values);
        if self.parameter_uses.is_in_postgres_order {
            self.assignments(table, assignments)?;
        }
        let action = self.upsert_action(table, address.row_id, condition)?;
        let mut split = self.split(plan.join(JoinKind::Left, scan, conflicts), action)?;
        address.check_same_in_every_copy(table, split.rows())?;

        for action in [UPDATE, INSERT] {
            let (plan, branch) = self.branch(&split, &[action]);
            let (mut write, row) = if action == UPDATE {
                self.level().sources = branch.sources(&sources);
                let assigned = self.assignments(table, assignments)?;
                if assigned.keys().any(|position| key.columns.contains(&table.columns[*position].number)) {
                    self.target_of(table).arbiters.clear();
                }
                let address = address.in_branch(&branch);
                let found = Found { plan, table: table.clone(), address, if_repeated: Some(affected_twice()) };
                self.replace_rows(found, table, branch.columns(&old), assigned)?
            } else {
                self.store(plan, table, branch.columns(&values))?
            };
            write.visit_mut(&mut |node| {
                if let Logical::Insert { checks, .. } = node {
                    checks.push(Check { violated: branch.column(is_followed).into(), error: affected_twice() });
                }
            });
            let before = match action {
                _ if !self.writes.earlier.returns_keys => Vec::new(),
                UPDATE => branch.columns(&old),
                _ => columns_of(&row.fields),
            };
            split.add(write, [columns_of(&row.fields), branch.columns(&ordinals), before].concat());
        }
        self.writes.has_excluded = false;
        let (plan, mut values) = self.rejoin(split);
        let before = values.split_off(table.columns.len() + ordinals.len());
        self.writes.earlier.upserted = self.writes.earlier.returns_keys.then_some(before);
        let ordinals = values.split_off(table.columns.len());
        let order =
            order.into_iter().zip(ordinals).map(|(key, column)| SortKey { expr: column.into(), ..key }).collect();
        Ok(NewRows { plan, values, order })
    }

    /// Makes the stored row and the proposed one the level's sources, and returns them.
    fn see_excluded(&mut self, table: &Table, target: Source, proposed: &[Column]) -> Vec<Source> {
        let excluded = Source { name: vec!["excluded".to_owned()], ..self.row_of(table, proposed) };
        self.level().sources = vec![target, excluded];
        self.usage.columns.clear();
        self.writes.has_excluded = true;
        self.level().sources.clone()
    }

    /// `matched` is NULL for a proposed row that meets no stored one.
    fn upsert_action(&mut self, table: &Table, matched: Column, condition: Option<&ast::Expr>) -> Result<Expr> {
        let condition = condition.map_or(Ok(Expr::TRUE), |condition| self.condition(Clause::Where, condition))?;
        self.require_select_if_target_is_read(table);
        // PostgreSQL tests the condition first, which lets it probe a hidden row.
        let commands = self.with_select(Some(PolicyCommand::Update));
        let target = self.level().sources[0].clone();
        let checks = self.policy_checks(table.id, &commands, &target, CheckedRow::Conflicting)?;
        let is_updated = after_checks(checks, condition)?;
        Ok(first_of(vec![(is_null(matched.into()), action_number(INSERT)), (is_updated, action_number(UPDATE))]))
    }

    /// Returns only the ordinals of the rows.
    fn feed_of_upserts(
        &mut self,
        table: &Arc<Table>,
        alias: Option<&ast::Alias>,
        rows: NewRows,
        key: &Index,
        (assignments, condition): (&[ast::Assignment], Option<&ast::Expr>),
    ) -> Result<NewRows> {
        let keyed = self.keyed_target(table, alias)?;
        let values = self.target_of(table).proposed.last().map(|keys| keys.columns.clone());
        let values = values.ok_or_else(|| SqlError::unsupported("a feed whose keys are not constants"))?;
        let proposed = Proposed {
            plan: rows.plan,
            operator: if key.nulls_are_equal() { CompareOp::NotDistinct } else { CompareOp::Eq },
            key: of_key(table, key, &columns_of(&keyed.target.fields)).into_iter().zip(values).collect(),
        };
        self.see_excluded(table, keyed.target.clone(), &rows.values);
        let (plan, columns) = self.keyed_feed(&keyed, Some(proposed), |binder| {
            let action = binder.upsert_action(table, keyed.matched, condition)?;
            let update = (Effect::Update, binder.assignments(table, assignments)?);
            let insert = (Effect::Insert, rows.values.iter().copied().map_into().enumerate().collect());
            Ok(Change { search: Expr::TRUE, action, effects: vec![update, insert] })
        })?;
        self.writes.has_excluded = false;
        Ok(NewRows { plan, values: Vec::new(), order: vec![ascending(columns[0].into())] })
    }

    /// Adds a column that says whether a later row has the same key. That one would meet this one's work, which is an error.
    fn mark_followed(
        &mut self,
        plan: Logical,
        key: &Index,
        values: &[Column],
        order: &[SortKey],
    ) -> Result<(Logical, Column)> {
        let mark = self.columns.add("is_followed", Type::Bool);
        if plan.has_at_most_one_row() {
            return Ok((plan.extend(vec![(mark, Expr::FALSE)]), mark));
        }
        let reversed = |key: &SortKey| SortKey {
            expr: key.expr.clone(),
            descending: !key.descending,
            nulls_first: !key.nulls_first,
        };
        let backwards = order.iter().map(reversed).collect();
        let (plan, number) = self.number_rows(plan, WindowFunction::RowNumber, keys_of(values), backwards);
        let is_followed =
            Expr::all(vec![expr::compare(CompareOp::Gt, number, Expr::bigint(1))?, can_conflict(key, values)]);
        Ok((plan.extend(vec![(mark, is_followed)]), mark))
    }
}
