//! What partitions add to a write: which of them it locks, and what it must check.

use std::sync::Arc;

use expr::{Column, Expr};
use model::catalog::{Bounds, Table};
use model::{ColumnNumber, LockMode, ObjectId, Result, Rule, SqlError, SqlState, Type, Value};
use plan::logical::{Check, JoinKind, Logical, ScanColumn};
use plan::partitions::{is_in_partition, negated, prune};

use crate::binder::Binder;
use crate::scalar::{is_null, not};

/// A statement that would lock more partitions than this locks their table instead.
const MAX_LOCKED_PARTITIONS: usize = 100;

/// Finds the value of each of a table's columns in a row of them all.
pub(crate) fn by_number<'a>(table: &'a Table, values: &'a [Column]) -> impl Fn(ColumnNumber) -> Column + 'a {
    |number| values[table.columns.iter().position(|column| column.number == number).expect("keys are never dropped")]
}

/// The `tableoid` of a row that the table takes.
pub(crate) fn holder_of(table: &Table, values: &[Column]) -> Result<Expr> {
    let oid = |id: ObjectId| Expr::Literal(Value::Int(id.0.into()), Type::Oid);
    let leaves = table.partitioning.partitions.iter().filter_map(|leaf| leaf.id).filter(|id| *id != table.id);
    let branch = |id| Ok((is_in_partition(&table.partitioning, id, &by_number(table, values))?, oid(id)));
    let branches = leaves.map(branch).collect::<Result<Vec<_>>>()?;
    Ok(if branches.is_empty() { oid(table.id) } else { Expr::Case { branches, otherwise: Box::new(oid(table.id)) } })
}

impl Binder<'_> {
    /// Takes the plan that finds the rows of an UPDATE or DELETE. Prunes the scan that makes `row_id`, locks what is left
    /// of its table, and returns that.
    pub fn lock_searched_partitions(&mut self, plan: &mut Logical, table: &Arc<Table>, row_id: Column) -> Arc<Table> {
        let mut searched = table.clone();
        let context = self.environment.context();
        let mut conjuncts = Vec::new();
        let mut node = plan;
        while !table.partitioning.key.is_empty() && !self.is_describing() {
            node = match node {
                Logical::Filter { input, predicate } => {
                    // A literal that cannot be read fails the statement when its plan is finished.
                    let _ = self.prepared_literals.read(predicate);
                    conjuncts.push(expr::simplify(predicate.clone(), context));
                    input
                }
                Logical::Join { kind: JoinKind::Inner | JoinKind::Single | JoinKind::Mark { .. }, left, .. } => left,
                Logical::Project { input, .. } => input,
                Logical::Scan(scan) if scan.columns.contains(&(row_id, ScanColumn::RowId)) => {
                    let pruned = prune(scan, &conjuncts).filter(|_| context.rules.try_fire(Rule::PartitionPruning));
                    if let Some(partitioning) = pruned {
                        searched = Arc::new(Table { partitioning, ..Table::clone(table) });
                        scan.table = searched.clone();
                    }
                    break;
                }
                _ => break,
            };
        }
        let partitions = &searched.partitioning.partitions;
        let is_few = !Arc::ptr_eq(&searched, table) && partitions.len() <= MAX_LOCKED_PARTITIONS;
        match partitions.iter().map(|partition| partition.id).collect::<Option<Vec<_>>>().filter(|_| is_few) {
            Some(ids) => ids.into_iter().for_each(|id| self.lock(id, LockMode::ModifyRows)),
            None => self.lock(table.id, LockMode::ModifyRows),
        }
        searched
    }

    /// The checks of a row that is written to a partition by its name, and those that single partitions have.
    pub fn partition_checks(&mut self, table: &Table, values: &[Column]) -> Result<Vec<Check>> {
        let Some(root) = self.catalog.root_table(table.id).filter(|root| root.partitioning.is_declared()).cloned()
        else {
            return Ok(Vec::new());
        };
        let is_in = |id| is_in_partition(&root.partitioning, id, &by_number(table, values));
        let violation = |relation: &str, constraint: String| {
            SqlError::new(
                SqlState::CHECK_VIOLATION,
                format!("new row for relation \"{relation}\" violates {constraint}"),
            )
        };
        let mut checks = Vec::new();
        if table.id != root.id {
            let error = violation(&table.name.name, "partition constraint".to_owned())
                .table(&table.name.schema, &table.name.name);
            checks.push(Check { violated: negated(is_in(table.id)?), error });
        }
        checks.extend(self.partition_null_checks(table, values)?);
        let within = table.partitioning.members().filter_map(|member| member.id).filter(|id| *id != table.id);
        let related = self.catalog.ancestors(table.id).into_iter().chain([table.id]).chain(within);
        let constrained = related.filter_map(|id| self.catalog.partition(id)).filter(|it| !it.checks.is_empty());
        for partition in constrained.cloned().collect::<Vec<_>>() {
            for check in &partition.checks {
                if self.catalog.original_check(partition.id, check).is_some() {
                    continue;
                }
                let row = self.row_of(table, values);
                let fails = not(self.check_condition(table, &check.condition, row)?);
                let violated =
                    Expr::Case { branches: vec![(is_in(partition.id)?, fails)], otherwise: Box::new(Expr::FALSE) };
                let error = violation(&partition.name.name, format!("check constraint \"{}\"", check.name));
                let error = error.table(&partition.name.schema, &partition.name.name).constraint(&check.name);
                checks.push(Check { violated, error });
            }
        }
        Ok(checks)
    }

    /// The NOT NULLs that single partitions have.
    pub fn partition_null_checks(&self, table: &Table, values: &[Column]) -> Result<Vec<Check>> {
        let Some(root) = self.catalog.root_table(table.id) else { return Ok(Vec::new()) };
        let is_in = |id| is_in_partition(&root.partitioning, id, &by_number(table, values));
        let mut checks = Vec::new();
        for leaf in &table.partitioning.partitions {
            let Some(partition) = leaf.id.and_then(|id| self.catalog.partition(id)) else { continue };
            let Some(own) = partition.own.as_ref().filter(|own| !own.not_null.is_empty()) else { continue };
            // No NULL reaches a range.
            let is_range = matches!(leaf.bounds, Bounds::Range { .. });
            let bounded = if is_range { table.partitioning.key_under(leaf.parent) } else { &[] };
            for (column, value) in table.columns.iter().zip(values) {
                if own.not_null.contains(&column.number) && !column.not_null && !bounded.contains(&column.number) {
                    let message = format!(
                        "null value in column \"{}\" of relation \"{}\" violates not-null constraint",
                        column.name, partition.name.name
                    );
                    let violated = Expr::And(vec![is_null((*value).into()), is_in(partition.id)?]);
                    let error = SqlError::new(SqlState::NOT_NULL_VIOLATION, message).column(&column.name);
                    checks.push(Check { violated, error: error.table(&partition.name.schema, &partition.name.name) });
                }
            }
        }
        Ok(checks)
    }
}
