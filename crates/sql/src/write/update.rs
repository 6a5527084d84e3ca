//! UPDATE and DELETE.
//!
//! Stored rows never change. An UPDATE deletes each row and inserts its successor, so it reads every column, and a
//! new distribution key needs nothing special.

use std::collections::BTreeMap;
use std::sync::Arc;

use expr::{Column, Expr};
use itertools::Itertools;
use model::catalog::{Distribution, PolicyCommand, Privileges, Table};
use model::{ColumnNumber, LockMode, Result, SqlError, Type};
use plan::logical::{Logical, ScanColumn};

use super::generated::add_affected;
use super::value::{assign, generated_always, is_always_generated};
use crate::binder::Binder;
use crate::branches::Branch;
use crate::scope::{Clause, Source, WholeRow};
use crate::syntax::{ast, syntax_error};

/// The columns that say where a stored row is.
#[derive(Clone, Copy)]
pub(crate) struct RowAddress {
    pub segment_id: Column,
    pub row_id: Column,
}

/// The rows that an UPDATE or DELETE has found.
pub(crate) struct Found {
    pub plan: Logical,
    /// The target, with only the partitions that were searched.
    pub table: Arc<Table>,
    pub address: RowAddress,
    /// The error for a row that is found twice, if that is one.
    pub if_repeated: Option<SqlError>,
}

impl RowAddress {
    pub fn in_branch(self, branch: &Branch) -> RowAddress {
        RowAddress { segment_id: branch.column(self.segment_id), row_id: branch.column(self.row_id) }
    }

    /// Each segment finds the rows in its own copy of a replicated table, so by its id each would change different ones.
    pub fn check_same_in_every_copy(self, table: &Table, search: &Logical) -> Result<()> {
        if table.distribution == Distribution::Replicated && reads(search, self.segment_id) {
            return Err(SqlError::unsupported("choosing the rows to change in a replicated table by gp_segment_id"));
        }
        Ok(())
    }
}

/// Whether any expression of the plan, or of a subquery in it, uses the column.
pub(crate) fn reads(plan: &Logical, column: Column) -> bool {
    let is_computed_from = |expr: &&Expr| expr.columns().contains(&column.id);
    let mut is_read = false;
    plan.visit(&mut |node| {
        is_read |= match node {
            Logical::Project { exprs, .. } => {
                exprs.iter().any(|(made, expr)| *made != column && is_computed_from(&expr))
            }
            _ => node.exprs().iter().any(is_computed_from),
        }
    });
    is_read
}

impl Binder<'_> {
    pub fn scan_to_change(
        &mut self,
        table: &Arc<Table>,
        alias: Option<&ast::Alias>,
    ) -> Result<(Logical, Source, RowAddress)> {
        let (mut scan, mut source) = self.scan(table, alias.map(|alias| alias.name.as_str()));
        source.row = WholeRow::OfRelation(table.id);
        let address =
            RowAddress { segment_id: source.hidden[0].column, row_id: self.columns.add("row_id", Type::Int8) };
        scan.columns.push((address.row_id, ScanColumn::RowId));
        Ok((Logical::Scan(scan), source.aliased(alias)?, address))
    }

    /// Leaves the table as the level's first source, and the other FROM items after it.
    pub(super) fn find_rows(
        &mut self,
        table: &Arc<Table>,
        alias: Option<&ast::Alias>,
        search: &ast::Search,
        command: PolicyCommand,
    ) -> Result<Found> {
        let (scan, source, address) = self.scan_to_change(table, alias)?;
        self.writes.search = Some((address.row_id, Some(command)));
        self.level().sources.push(source);
        let plan = self.cross_join_items(Some(scan), &search.others)?;
        let mut plan = self.where_clause(plan, search.condition.as_ref())?;
        address.check_same_in_every_copy(table, &plan)?;
        self.require_select_if_target_is_read(table);
        let table = self.lock_searched_partitions(&mut plan, table, address.row_id);
        let (plan, address) = self.choose_for_all_copies(plan, &table, address)?;
        Ok(Found { plan, table, address, if_repeated: None })
    }

    pub fn delete_rows(&mut self, found: Found) -> Logical {
        let Found { plan, table, address: RowAddress { segment_id, row_id }, if_repeated } = found;
        self.target_of(&table).deletes = true;
        Logical::Delete { input: Box::new(plan), table, segment_id, row_id, if_repeated }
    }

    pub(super) fn update(
        &mut self,
        table: &Arc<Table>,
        found: Found,
        old: Vec<Column>,
        assignments: &[ast::Assignment],
    ) -> Result<Logical> {
        let assigned = self.assignments(table, assignments)?;
        let (plan, row) = self.replace_rows(found, table, old, assigned)?;
        let target = &mut self.level().sources[0];
        (target.fields, target.hidden) = (row.fields, Vec::new());
        Ok(plan)
    }

    /// Deletes the rows, whose columns are `values`, and stores them again with other values at some positions.
    pub fn replace_rows(
        &mut self,
        mut found: Found,
        table: &Arc<Table>,
        mut values: Vec<Column>,
        mut assigned: BTreeMap<usize, Expr>,
    ) -> Result<(Logical, Source)> {
        add_affected(table, &mut assigned);
        let is_new = |number: &ColumnNumber| assigned.keys().any(|position| table.columns[*position].number == *number);
        let may_move = table.partitioning.key_columns().iter().any(is_new);
        if may_move {
            self.lock(table.id, LockMode::Append);
        }
        let table = &if may_move { table.clone() } else { found.table.clone() };
        self.note_new_values(table, is_new);
        let old = values.clone();
        let mut computed = Vec::new();
        for (position, value) in assigned {
            let column = &table.columns[position];
            values[position] = self.columns.add(&column.name, column.ty);
            computed.push((values[position], value));
        }
        // Each copy of a replicated table finds its own rows, so what could differ between them comes after the delete.
        let is_replicated = table.distribution == Distribution::Replicated;
        let (late, early): (Vec<_>, Vec<_>) = computed.iter().map(|(_, value)| value).partition(|it| {
            is_replicated && self.deferred.waits_for(it, |it| it.is_volatile() || it.needs_coordinator())
        });
        found.plan = self.attach(found.plan, early)?;
        let deleted = self.delete_rows(found);
        let deleted = self.attach(deleted, late)?;
        let is_assigned = values.iter().zip(&old).map(|(new, old)| new != old).collect_vec();
        let plan =
            self.with_generated(deleted.extend(computed), table, &mut values, |position| is_assigned[position])?;
        let (plan, row) = self.checked_insert(plan, table, values.clone(), &old)?;
        let plan = self.track_references(plan, table, Some(&old), &values)?;
        Ok((self.track_removed_keys(plan, table, &old, Some(&values))?, row))
    }

    /// The values of a SET list, by the positions of their columns. The table is the level's first source.
    pub fn assignments(&mut self, table: &Table, assignments: &[ast::Assignment]) -> Result<BTreeMap<usize, Expr>> {
        let written = assignments.iter().flat_map(|assignment| match assignment {
            ast::Assignment::Column(name, value) => vec![(value, name)],
            ast::Assignment::Row(names, ast::Expr { kind: ast::ExprKind::Row(values), .. }) => {
                values.iter().zip(names).collect()
            }
            ast::Assignment::Row(..) => Vec::new(),
        });
        let written = written.filter_map(|(value, name)| Some((value, &table.columns[name.position_in(table).ok()?])));
        self.type_assigned_parameters(Clause::Set, written)?;
        let mut assigned = BTreeMap::new();
        for assignment in assignments {
            for (position, value) in self.in_clause(Clause::Set, |binder| binder.assignment(table, assignment))? {
                let column = &table.columns[position];
                if is_always_generated(table, position) && value != self.default_in(table, column)? {
                    let message = format!("column \"{}\" can only be updated to DEFAULT", column.name);
                    return Err(generated_always(message, column));
                }
                if assigned.insert(position, value).is_some() {
                    return Err(syntax_error(format!("multiple assignments to same column \"{}\"", column.name)));
                }
            }
        }
        self.require_on_positions(table, Privileges::UPDATE, assigned.keys().copied());
        self.require_select_if_target_is_read(table);
        add_affected(table, &mut assigned);
        Ok(assigned)
    }

    /// The positions that one item of SET assigns to, with their values.
    fn assignment(&mut self, table: &Table, assignment: &ast::Assignment) -> Result<Vec<(usize, Expr)>> {
        let (names, value, fields) = match assignment {
            ast::Assignment::Column(name, value) => {
                (std::slice::from_ref(name), value, Some(std::slice::from_ref(value)))
            }
            ast::Assignment::Row(names, value @ ast::Expr { kind: ast::ExprKind::Row(fields), .. }) => {
                (&names[..], value, Some(&fields[..]))
            }
            ast::Assignment::Row(names, value @ ast::Expr { kind: ast::ExprKind::Subquery(_), .. }) => {
                (&names[..], value, None)
            }
            ast::Assignment::Row(..) => {
                return Err(SqlError::unsupported(
                    "assigning to several columns from anything but a subquery or a row",
                ));
            }
        };
        let positions: Vec<_> = names.iter().map(|name| name.position_in(table)).try_collect()?;
        let mismatch = || Err(value.blame(syntax_error("number of columns does not match number of values")));
        let columns = positions.iter().map(|position| &table.columns[*position]);
        let values: Vec<_> = match fields {
            Some(fields) if fields.iter().any(|field| matches!(&field.kind, ast::ExprKind::Star(_))) => {
                return Err(SqlError::unsupported("assigning from a whole row"));
            }
            Some(fields) if fields.len() != positions.len() => return mismatch(),
            Some(fields) => {
                fields.iter().zip(columns).map(|(field, column)| self.assigned(field, table, column)).try_collect()?
            }
            None => match self.row(value)? {
                row if row.len() != positions.len() => return mismatch(),
                row => row
                    .into_iter()
                    .zip(columns)
                    .map(|(field, column)| assign(field, column, "expression"))
                    .try_collect()?,
            },
        };
        Ok(positions.into_iter().zip(values).collect())
    }
}
