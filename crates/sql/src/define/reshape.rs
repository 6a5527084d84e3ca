//! Works out what must be done with a table's rows when its definition changes: nothing, checking them, or storing them anew.
//!
//! It compares the two definitions, so any mix of changes in one statement reads the rows once to rewrite them.

use std::collections::BTreeMap;
use std::sync::Arc;

use expr::Expr;
use model::catalog::{CheckConstraint, Distribution, Index, Relation, Spreading, Table, TableColumn};
use model::{ColumnNumber, Result, SqlError, SqlState, Type, Value};
use plan::logical::{Logical, Query};

use super::keys::distribution_for_keys;
use crate::define::Definer;
use crate::scalar::is_null;
use crate::scope::{Clause, Level};
use crate::syntax::ast;
use crate::write::assign;
use crate::{Assertion, Reshape, ScanOfRows, Statement, Validation};

/// What a statement said about a table's rows that the new definition does not show.
#[derive(Default)]
pub(super) struct RowChanges<'a> {
    /// The columns whose values are computed anew: by a USING clause, or else by a cast or, if new, by their defaults.
    pub computed: BTreeMap<ColumnNumber, Option<&'a ast::Expr>>,
    /// What the old rows get in a new column: its default as it was added, whatever the statement makes of that later.
    pub first_values: BTreeMap<ColumnNumber, Expr>,
    pub reorganizes: bool,
}

/// Whether every value of one type is stored exactly as the same value of another would be.
pub(super) fn is_stored_alike(old: &TableColumn, new: &TableColumn) -> bool {
    let is_widened = match (old.ty, new.ty) {
        (Type::Varchar(_) | Type::Text, Type::Varchar(_) | Type::Text) => expr::is_lossless_cast(old.ty, new.ty),
        (Type::Decimal { scale: old_scale, .. }, Type::Decimal { scale, .. }) => {
            scale == old_scale && old.ty.layout() == new.ty.layout() && expr::is_lossless_cast(old.ty, new.ty)
        }
        _ => old.ty == new.ty,
    };
    let digits = |column: &TableColumn| crate::type_name::rounded_digits(column.second_digits).unwrap_or(u8::MAX);
    is_widened && digits(new) >= digits(old)
}

/// PostgreSQL has no distribution, and stores some types alike that differ here.
fn is_rewritten_in_postgresql(old: &Table, new: &Table, rows: &RowChanges) -> bool {
    rows.computed.iter().any(|(number, using)| {
        let type_in = |table: &Table| table.columns.iter().find(|it| it.number == *number).map(|it| it.ty);
        let may_be_stored_alike = match type_in(old).zip(type_in(new)) {
            Some((from @ Type::Decimal { scale: old_scale, .. }, to @ Type::Decimal { scale, .. })) => {
                scale == old_scale && expr::is_lossless_cast(from, to)
            }
            Some(
                (Type::Decimal { .. }, Type::Numeric)
                | (Type::Timestamp, Type::TimestampTz)
                | (Type::TimestampTz, Type::Timestamp)
                | (Type::Int4, Type::Oid)
                | (Type::Oid, Type::Int4),
            ) => true,
            _ => false,
        };
        !may_be_stored_alike || using.is_some_and(|using| !is_cast_of_column(using))
    })
}

fn is_cast_of_column(expr: &ast::Expr) -> bool {
    match &expr.kind {
        ast::ExprKind::Cast(input, _) => is_cast_of_column(input),
        kind => matches!(kind, ast::ExprKind::Column(_)),
    }
}

/// If nobody has said how a table is to be distributed, a new key may, unless an older key would lose by that.
/// A key that includes the distribution key is checked without moving rows.
fn let_new_key_choose(old: &Table, new: &mut Table) {
    let Some(chosen) = distribution_for_keys(new).filter(|_| new.has_default_distribution) else { return };
    let is_local = |key: &&Index| new.distribution.keeps_together(&key.columns);
    let is_declared_hint = |index: &Index| index.key.is_some_and(|key| key.is_enforced == Some(false));
    let may_choose = |key: &&Index| {
        key.predicate.is_none() && !is_local(key) && !is_declared_hint(key) && old.keys().all(|it| it.id != key.id)
    };
    let is_kept = |key: &Index| chosen.keeps_together(&key.columns);
    if new.keys().filter(may_choose).any(is_kept) && new.keys().filter(is_local).all(is_kept) {
        new.distribution = chosen;
    }
}

/// Whether rows that lie as `old` has them must move in order to lie as `new` has them.
fn moves_rows(old: &Distribution, new: &Distribution) -> bool {
    old != new && (*new != Distribution::Random || *old == Distribution::Replicated)
}

/// New storages get every row at its home, so a move that was under way is over.
pub(super) fn end_move(table: &mut Table) {
    table.segments = table.home_segments();
    table.spreading.take_if(|spreading| *spreading != Spreading::Pinned);
}

impl Definer<'_> {
    /// Replaces a table's definition, and ends the statement.
    pub(super) fn reshape(
        &mut self,
        tag: &'static str,
        old: Arc<Table>,
        mut new: Table,
        rows: &RowChanges,
        cascading: &[ColumnNumber],
    ) -> Result<Statement> {
        Self::settle_enforcement(Some(&old), &mut new);
        let_new_key_choose(&old, &mut new);
        let retyped = self.retype_checks(&old, &mut new);
        let is_rewritten =
            !rows.computed.is_empty() || rows.reorganizes || moves_rows(&old.distribution, &new.distribution);
        crate::refusal::refuse(is_rewritten && old.external.is_some(), "rewriting an external table")?;
        let mut copy = None;
        if is_rewritten {
            for partition in &mut new.partitioning.partitions {
                *partition = partition.rewritten_to(self.fresh_storage_for(&old.name));
            }
            end_move(&mut new);
            copy = Some(self.rewritten_rows(&old, &new, rows)?);
            new.columns.iter_mut().for_each(|column| column.missing = Value::Null);
        }
        // As in PostgreSQL, a column that cannot be cast is reported first.
        retyped?;
        let new = Arc::new(new);
        let assertions = if is_rewritten { Vec::new() } else { self.assertions(&old, &new)? };
        let is_known = |key: &Index| {
            old.enforced_keys().any(|other| other.id == key.id)
                && !key.columns.iter().any(|column| rows.computed.contains_key(column))
        };
        let keys: Vec<_> = new.enforced_keys().filter(|key| !is_known(key)).map(|key| key.id).collect();
        self.replace(Relation::Table(old.clone()), Relation::Table(new.clone()))?;
        self.rename_partitions_after(new.id, &old.name.name, &new.name.name)?;
        self.follow_with_sequences(&old, &new, cascading)?;
        let validations = self.validations(&old, &new, rows);
        let computed: Vec<_> = rows.computed.keys().copied().collect();
        let references = self.references_to_validate(&old, &new, &computed)?;
        let referrers = self.referrers_to_validate(&new, &computed)?;
        let keeps_keys = keys.is_empty() && references.is_empty() && referrers.is_empty();
        if copy.is_none() && assertions.is_empty() && validations.is_empty() && keeps_keys {
            return Ok(self.defined(tag));
        }
        self.admit_appenders(new.id);
        let changes = std::mem::take(&mut self.changes);
        Ok(Statement::Reshape(Reshape {
            tag,
            changes,
            is_rewritten_in_postgresql: is_rewritten_in_postgresql(&old, &new, rows),
            table: new,
            copy,
            reorganizes: rows.reorganizes,
            assertions,
            validations,
            keys,
            references,
            referrers,
        }))
    }

    /// Carries the checks of a table and its partitions over to the new types. One that is NOT VALID must have a meaning too.
    fn retype_checks(&mut self, old: &Table, new: &mut Table) -> Result<()> {
        let mut before = new.clone();
        let mut retyped = Vec::new();
        for column in &mut before.columns {
            if let Some(stored) = old.columns.iter().find(|it| it.number == column.number && it.ty != column.ty) {
                column.ty = stored.ty;
                retyped.push(column.number);
            }
        }
        if retyped.is_empty() {
            return Ok(());
        }
        // These were written for the new types, and a partition's check that has merged with one must stay like it.
        let added: Vec<_> = new.checks.iter().filter(|check| old.checks.iter().all(|it| it.id != check.id)).collect();
        let carry = |definer: &Self, checks: &[CheckConstraint]| {
            let mut checks = checks.to_vec();
            for check in &mut checks {
                let is_affected = retyped.iter().any(|number| check.condition.checks_column(*number));
                if is_affected && !added.iter().any(|it| it.merges_with(check)) {
                    check.condition = definer.retyped_check(&before, new, &check.condition)?;
                }
            }
            Ok::<_, SqlError>(checks)
        };
        for id in self.catalog.descendants(new.id) {
            let partition = self.named_partition(id)?;
            let checks = carry(self, &partition.checks)?;
            self.set_checks(partition, checks)?;
        }
        new.checks = carry(self, &new.checks)?;
        Ok(())
    }

    fn rewritten_rows(&mut self, old: &Arc<Table>, new: &Table, rows: &RowChanges) -> Result<(Query, ScanOfRows)> {
        let (scan, source) = self.scan(old, None);
        let mut given = Vec::new();
        for column in &new.columns {
            let stored = old.columns.iter().zip(&source.fields).find(|(stored, _)| stored.number == column.number);
            let value = match (rows.computed.get(&column.number), stored) {
                (Some(Some(using)), _) => {
                    let level = Level { sources: vec![source.clone()], clause: Clause::Transform, ..Level::default() };
                    self.in_level(level, |binder| binder.scalar(using))?
                }
                (_, Some((_, field))) => field.column.into(),
                (Some(None), None) => rows.first_values[&column.number].clone(),
                (None, None) => Expr::Literal(column.missing.clone(), column.ty),
            };
            let value = assign(value, column, "expression").map_err(|error| match error.state {
                SqlState::DATATYPE_MISMATCH => {
                    let message =
                        format!("column \"{}\" cannot be cast automatically to type {}", column.name, column.ty);
                    SqlError::new(error.state, message).hint("You might need to specify USING, with a cast.")
                }
                _ => error,
            });
            given.push(value?);
        }
        let mut plan = Logical::Scan(scan.clone());
        let is_new = |position: usize| rows.first_values.contains_key(&new.columns[position].number);
        if new.columns.iter().enumerate().any(|(position, column)| column.generated.is_some() && is_new(position)) {
            let (row, mut values) =
                self.project(plan, new.columns.iter().map(|column| column.name.as_str()).zip(given))?;
            plan = self.with_generated(row, new, &mut values, is_new)?;
            given = values.into_iter().map(Expr::from).collect();
        }
        let mut plan = self.store_moved(plan, &Arc::new(new.clone()), given)?;
        // Only USING can turn a value into NULL.
        if let Logical::Insert { values, checks, .. } = &mut plan
            && rows.computed.values().any(Option::is_some)
        {
            checks.extend(self.partition_null_checks(new, values)?);
        }
        let count = self.count_rows(plan);
        Ok((self.finish(count)?, ScanOfRows(scan)))
    }

    /// One for each NOT NULL that the rows are not known to pass. Each is a plain filter, so zones may answer it.
    fn assertions(&self, old: &Table, new: &Arc<Table>) -> Result<Vec<(Assertion, ScanOfRows)>> {
        let relation = &new.name.name;
        let mut assertions = Vec::new();
        for (position, column) in new.columns.iter().enumerate().filter(|(_, column)| column.not_null) {
            let before = old.columns.iter().find(|before| before.number == column.number);
            if before.map_or(column.missing.is_null(), |before| !before.not_null) {
                let mut binder = self.for_stored_text();
                let (scan, row) = binder.scan(new, None);
                let nulls = Logical::Scan(scan.clone()).filter(is_null(row.fields[position].column.into()));
                let message = format!("column \"{}\" of relation \"{relation}\" contains null values", column.name);
                let error = SqlError::new(SqlState::NOT_NULL_VIOLATION, message);
                let error = error.table(&new.name.schema, relation).column(&column.name);
                assertions.push((Assertion::empty(nulls, binder.columns, error), ScanOfRows(scan)));
            }
        }
        Ok(assertions)
    }

    /// One for each CHECK that the rows are not known to pass: it is new, or looks at a column that is computed anew.
    fn validations(&self, old: &Table, new: &Arc<Table>, rows: &RowChanges) -> Vec<Validation> {
        let sees_new_values =
            |check: &CheckConstraint| rows.computed.keys().any(|it| check.condition.checks_column(*it));
        let was_valid = |check: &CheckConstraint| old.checks.iter().any(|it| it.id == check.id && !it.is_unvalidated);
        let is_due = |check: &&CheckConstraint| !check.is_unvalidated && (sees_new_values(check) || !was_valid(check));
        let mut validations: Vec<_> =
            new.checks.iter().filter(is_due).map(|check| self.validation(new, new, new.id, check)).collect();
        for column in new.columns.iter().filter(|column| column.domain.is_some()) {
            let had_domain = old.columns.iter().any(|it| it.number == column.number && it.domain == column.domain);
            validations.extend(
                self.domain_validations(new, column, |_| !had_domain || rows.computed.contains_key(&column.number)),
            );
        }
        for partition in self.catalog.descendants(new.id).into_iter().filter_map(|id| self.catalog.get(id)) {
            for check in partition.checks().iter().filter(|check| !check.is_unvalidated && sees_new_values(check)) {
                if self.catalog.original_check(partition.id(), check).is_some_and(|original| !original.is_unvalidated) {
                    continue;
                }
                let own_rows = self.catalog.table_of(partition);
                validations.extend(own_rows.map(|own_rows| self.validation(&own_rows, new, partition.id(), check)));
            }
        }
        validations
    }
}
