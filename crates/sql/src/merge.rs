//! MERGE: a join of the source to the target, whose rows are then [sent to](crate::branches) a delete, an update or an
//! insert. All clauses of one kind share a branch, so a night makes no more files than an UPDATE and an INSERT would.

use std::collections::BTreeMap;
use std::sync::Arc;

use expr::{Column, Expr};
use itertools::Itertools;
use model::catalog::{Distribution, PolicyCommand, Table};
use model::{Result, SqlError, SqlState, Type};
use plan::logical::Logical;

use crate::MatchedBy;
use crate::binder::Binder;
use crate::branches::{Branch, Split, action_number, first_of};
use crate::fixed_columns::{fixed_columns, includes_a_key};
use crate::keyed_feed::{Change, Effect, Keyed};
use crate::refusal::after_checks;
use crate::row_security::CheckedRow;
use crate::scalar::is_null;
use crate::scope::{Clause, Source, columns_of};
use crate::syntax::ast::{self, MergeAction, MergeRows, Preserved};
use crate::write::{Found, RowAddress};

/// The join of a MERGE, as its branches need it.
struct Joined<'a> {
    table: &'a Arc<Table>,
    clauses: &'a [ast::When],
    address: RowAddress,
    /// Set if the join is made in one copy of a [replicated table](crate::replicated_rows): the values that name its row.
    identity: Option<Vec<Column>>,
    /// The target, and then the source's FROM items.
    sources: Vec<Source>,
    /// NULL for a row of the target alone. It is there if some clause is about those.
    source_marker: Option<Column>,
}

fn affected_twice() -> SqlError {
    SqlError::new(SqlState::CARDINALITY_VIOLATION, "MERGE command cannot affect row a second time")
        .hint("Ensure that not more than one source row matches any one target row.")
}

/// Has an expression read the values of a plan of one row, instead of its columns.
fn inline_row(expr: &mut Expr, plan: &Logical) -> Result<()> {
    let mut substitute = |made: Vec<(&Column, &Expr)>| {
        expr.replace(&mut |part| Some(made.iter().find(|(column, _)| part.as_column() == Some(**column))?.1.clone()));
    };
    match plan {
        Logical::Values { columns, rows } if rows.len() == 1 => substitute(columns.iter().zip(&rows[0]).collect()),
        Logical::Project { input, exprs } => {
            substitute(exprs.iter().map(|(column, value)| (column, value)).collect());
            inline_row(expr, input)?;
        }
        _ => return Err(SqlError::unsupported("this source of a MERGE in a feed")),
    }
    Ok(())
}

impl Joined<'_> {
    /// The clauses of one kind, with their numbers.
    fn clauses<'c, T>(&'c self, pick: impl Fn(&'c MergeAction) -> Option<T>) -> (Vec<usize>, Vec<T>) {
        self.clauses.iter().enumerate().filter_map(|(number, when)| Some((number, pick(&when.action)?))).unzip()
    }
}

impl Binder<'_> {
    /// Outputs a row for each that it changes.
    pub fn merge(&mut self, table: &Arc<Table>, alias: Option<&ast::Alias>, merge: &ast::Merge) -> Result<Logical> {
        let ast::Merge { source, on, clauses } = merge;
        let source = self.cross_join_items(None, std::slice::from_ref(source))?;
        let (mut scan, target, address) = self.scan_to_change(table, alias)?;
        crate::scope::check_distinct_names(std::slice::from_ref(&target), &self.level().sources)?;
        self.level().sources.insert(0, target);
        let on = self.condition(Clause::On, on)?;
        let inserts = clauses.iter().any(|when| matches!(when.action, MergeAction::Insert(..)));
        let keeps_target = clauses.iter().any(|when| when.rows == MergeRows::OnlyInTarget);
        let fixed = fixed_columns(table, &self.level().sources[0], &on);
        let is_by_key = includes_a_key(table, &fixed);
        self.writes.is_one_row =
            source.has_at_most_one_row() && !keeps_target && !self.deferred.any_in(&on) && is_by_key;
        if inserts {
            self.target_of(table).matched_by = Some(if is_by_key { MatchedBy::Key } else { MatchedBy::Columns(fixed) });
        }
        let mut identity = None;
        let is_volatile = on.is_volatile() || self.deferred.waits_for(&on, Expr::is_volatile);
        if table.distribution == Distribution::Replicated && is_volatile {
            let (numbered, values) = self.identified(scan, Vec::new())?;
            scan = numbered;
            identity = Some(values.iter().filter_map(Expr::as_column).collect());
        }
        let preserved = match (inserts, keeps_target) {
            (false, false) => Preserved::Neither,
            (true, false) => Preserved::Left,
            (false, true) => Preserved::Right,
            (true, true) => Preserved::Both,
        };
        let source_marker = keeps_target.then(|| self.columns.add("in source", Type::Bool));
        let source = source.extend(source_marker.map(|marker| (marker, Expr::TRUE)).into_iter().collect());
        let rows = self.plan_join(source, scan, preserved, on)?;

        let joined = Joined { table, clauses, address, identity, sources: self.level().sources.clone(), source_marker };
        let action = self.choose_clause(&joined)?;
        self.require_select_if_target_is_read(table);
        let mut split = self.split(rows, action)?;
        address.check_same_in_every_copy(table, split.rows())?;
        if clauses.iter().all(|when| when.action == MergeAction::Nothing) {
            return Ok(Logical::Values { columns: Vec::new(), rows: Vec::new() });
        }
        self.writes.search = Some((address.row_id, None));
        self.merge_deletes(&joined, &mut split)?;
        self.merge_updates(&joined, &mut split)?;
        self.merge_inserts(&joined, &mut split)?;
        Ok(self.rejoin(split).0)
    }

    /// For a feed, whose source is one row of parameters.
    pub fn merge_as_change(&mut self, keyed: &Keyed, merge: &ast::Merge) -> Result<Change> {
        let Keyed { table, target, matched, .. } = keyed;
        self.level().sources.clear();
        let source = self.cross_join_items(None, std::slice::from_ref(&merge.source))?;
        crate::refusal::refuse(source.is_volatile(), "a volatile source of a MERGE in a feed")?;
        crate::scope::check_distinct_names(std::slice::from_ref(target), &self.level().sources)?;
        self.level().sources.insert(0, target.clone());
        let search = self.condition(Clause::On, &merge.on)?;
        let sources = self.level().sources.clone();
        let address = RowAddress { segment_id: *matched, row_id: *matched };
        let joined = Joined { table, clauses: &merge.clauses, address, identity: None, sources, source_marker: None };
        let action = self.choose_clause(&joined)?;
        self.require_select_if_target_is_read(table);
        let mut effects = Vec::new();
        for when in &merge.clauses {
            effects.push(match &when.action {
                MergeAction::Nothing => (Effect::Nothing, BTreeMap::new()),
                MergeAction::Delete => (Effect::Delete, BTreeMap::new()),
                MergeAction::Update(list) => (Effect::Update, self.assignments(table, list)?),
                MergeAction::Insert(columns, values) => {
                    let row = self.seeing(joined.sources[1..].to_vec(), |it| it.merged_row(table, columns, values))?;
                    (Effect::Insert, row.into_iter().enumerate().collect())
                }
            });
        }
        let mut change = Change { search, action, effects };
        change.exprs_mut().try_for_each(|expr| inline_row(expr, &source))?;
        Ok(change)
    }

    /// The values that an INSERT clause gives to all of the table's columns.
    fn merged_row(&mut self, table: &Table, columns: &ast::InsertColumns, values: &[ast::Expr]) -> Result<Vec<Expr>> {
        let given = self.in_clause(Clause::Values, |binder| binder.inserted_row(table, columns, values))?;
        self.with_defaults(table, given)
    }

    /// The number of the first clause that applies to a row of the join.
    fn choose_clause(&mut self, joined: &Joined) -> Result<Expr> {
        let mut matched = Vec::new();
        let mut unmatched = Vec::new();
        let mut left_over = Vec::new();
        for (number, ast::When { rows, condition, action, .. }) in joined.clauses.iter().enumerate() {
            let (visible, choices) = match rows {
                MergeRows::Matched => (joined.sources.clone(), &mut matched),
                MergeRows::OnlyInSource => (joined.sources[1..].to_vec(), &mut unmatched),
                MergeRows::OnlyInTarget => (joined.sources[..1].to_vec(), &mut left_over),
            };
            let bind = |condition| self.seeing(visible.clone(), |binder| binder.condition(Clause::When, condition));
            let mut condition = condition.as_ref().map_or(Ok(Expr::TRUE), bind)?;
            if self.parameter_uses.is_in_postgres_order {
                self.seeing(visible, |binder| match action {
                    MergeAction::Update(list) => binder.assignments(joined.table, list).map(drop),
                    MergeAction::Insert(columns, values) => {
                        binder.inserted_row(joined.table, columns, values).map(drop)
                    }
                    MergeAction::Delete | MergeAction::Nothing => Ok(()),
                })?;
            }
            let command = match action {
                MergeAction::Update(_) => Some(PolicyCommand::Update),
                MergeAction::Delete => Some(PolicyCommand::Delete),
                MergeAction::Insert(..) | MergeAction::Nothing => None,
            };
            let checks =
                self.policy_checks(joined.table.id, command.as_slice(), &joined.sources[0], CheckedRow::Matched)?;
            if !checks.is_empty() {
                let branches = vec![(condition, after_checks(checks, Expr::TRUE)?)];
                condition = Expr::Case { branches, otherwise: Box::new(Expr::FALSE) };
            }
            choices.push((condition, action_number(number)));
        }
        let mut branches = vec![(is_null(joined.address.row_id.into()), self.guard_branches(first_of(unmatched)))];
        if let Some(marker) = joined.source_marker {
            branches.push((is_null(marker.into()), self.guard_branches(first_of(left_over))));
        }
        Ok(Expr::Case { branches, otherwise: Box::new(self.guard_branches(first_of(matched))) })
    }

    fn found_in_branch(&mut self, joined: &Joined, plan: Logical, branch: &Branch) -> Result<Found> {
        let (plan, address) = match &joined.identity {
            Some(identity) => {
                self.find_in_each_copy(plan, joined.table, branch.columns(identity).into_iter().map_into().collect())?
            }
            None => (plan, joined.address.in_branch(branch)),
        };
        Ok(Found { plan, table: joined.table.clone(), address, if_repeated: Some(affected_twice()) })
    }

    fn merge_deletes(&mut self, joined: &Joined, split: &mut Split) -> Result<()> {
        let (numbers, _) = joined.clauses(|action| (*action == MergeAction::Delete).then_some(()));
        if !numbers.is_empty() {
            let (plan, branch) = self.branch(split, &numbers);
            let old = branch.columns(&columns_of(&joined.sources[0].fields));
            let found = self.found_in_branch(joined, plan, &branch)?;
            let deleted = self.delete_rows(found);
            split.add(self.track_removed_keys(deleted, joined.table, &old, None)?, Vec::new());
        }
        Ok(())
    }

    fn merge_updates(&mut self, joined: &Joined, split: &mut Split) -> Result<()> {
        let (numbers, lists) =
            joined.clauses(|action| if let MergeAction::Update(list) = action { Some(list) } else { None });
        if numbers.is_empty() {
            return Ok(());
        }
        let (plan, branch) = self.branch(split, &numbers);
        self.level().sources = branch.sources(&joined.sources);
        let old = columns_of(&self.level().sources[0].fields);
        let mut assigned = Vec::new();
        for (&number, list) in numbers.iter().zip(lists) {
            let mut visible = self.level().sources.clone();
            if joined.clauses[number].rows == MergeRows::OnlyInTarget {
                visible.truncate(1);
            }
            assigned.push(self.seeing(visible, |binder| binder.assignments(joined.table, list))?);
        }
        let positions: Vec<_> = assigned.iter().flat_map(BTreeMap::keys).copied().collect();
        let mut values = BTreeMap::new();
        for position in positions {
            values.entry(position).or_insert_with(|| {
                let value = |list: &mut BTreeMap<_, _>| list.remove(&position).unwrap_or(old[position].into());
                branch.by_action(self, numbers.iter().copied().zip(assigned.iter_mut().map(value)).collect())
            });
        }
        let found = self.found_in_branch(joined, plan, &branch)?;
        split.add(self.replace_rows(found, joined.table, old, values)?.0, Vec::new());
        Ok(())
    }

    fn merge_inserts(&mut self, joined: &Joined, split: &mut Split) -> Result<()> {
        let (numbers, lists) = joined.clauses(|action| {
            if let MergeAction::Insert(columns, values) = action { Some((columns, values)) } else { None }
        });
        if numbers.is_empty() {
            return Ok(());
        }
        let table = joined.table;
        let (plan, branch) = self.branch(split, &numbers);
        self.level().sources = branch.sources(&joined.sources[1..]);
        let mut by_column = vec![Vec::new(); table.columns.len()];
        for (number, (columns, values)) in numbers.into_iter().zip(lists) {
            let row = self.merged_row(table, columns, values)?;
            by_column.iter_mut().zip(row).for_each(|(values, value)| values.push((number, value)));
        }
        let row = by_column.into_iter().map(|values| branch.by_action(self, values)).enumerate().collect();
        split.add(self.store_with_defaults(plan, table, row)?.0, Vec::new());
        Ok(())
    }
}
