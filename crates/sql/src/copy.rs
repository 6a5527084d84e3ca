//! COPY: in, it is an INSERT of the rows of a client or of files; out, it is a query.

use expr::{Column, Expr, Meaning};
use itertools::Itertools;
use model::catalog::{Privileges, Table};
use model::{LockMode, Result, Type, Value};
use plan::logical::{CopyIn, LoadedPartitions, Logical};
use plan::{CopyFormat, CopyOptions, CopyOrigin, RejectPolicy};

use crate::column_names::column_positions;
use crate::copy_options::{not_available, options, parquet_options};
use crate::define::Definer;
use crate::query::Rows;
use crate::scalar::round_time;
use crate::scope::{Clause, Level};
use crate::syntax::{Copy, CopyRows, OptionValue};
use crate::write::refuse_generated;
use crate::{Statement, WriteVerb};

impl Definer<'_> {
    pub fn copy(&mut self, copy: &Copy) -> Result<Statement> {
        if copy.path.is_some() && !matches!(copy.rows, CopyRows::IntoTable(..)) {
            self.require_may_write_files()?;
        }
        let rows = match &copy.rows {
            CopyRows::IntoTable(table, columns) => return self.copy_in(table, columns, copy),
            CopyRows::OutOfQuery(query) => self.query(query)?,
            CopyRows::OutOfTable(name, columns) => {
                let positions = copied_positions(&*self.any_table(name)?, columns)?;
                let (plan, source) = self.read_relation(name, None)?;
                self.use_columns(positions.iter().map(|position| source.fields[*position].column));
                Rows::new(plan, positions.into_iter().map(|position| source.fields[position].clone()).collect())
            }
        };
        if let Some(path) = &copy.path {
            return self.copy_to_files(rows, path, &copy.options);
        }
        let names: Vec<_> = rows.outputs.iter().map(|(name, _)| name.clone()).collect();
        Ok(Statement::CopyOut { options: options(&copy.options, &names, false)?, query: self.finish(rows)? })
    }

    fn copy_in(&mut self, name: &[String], names: &[String], copy: &Copy) -> Result<Statement> {
        if copy.path.is_some() {
            self.require_may_load_files()?;
        }
        self.refuse_writing_to_system(name)?;
        let table = self.table(name)?;
        self.lock(table.id, LockMode::Append);
        let positions = copied_positions(&table, names)?;
        self.require_on_positions(&table, Privileges::INSERT, positions.iter().copied());
        if self.guarded(table.id).is_some() {
            self.deny(
                model::SqlError::unsupported("COPY FROM with row-level security")
                    .hint("Use INSERT statements instead."),
            );
        }
        let stored = positions.iter().map(|position| &table.columns[*position]);
        let columns: Vec<_> =
            stored.map(|column| (self.columns.add(&column.name, column.ty), column.name.clone())).collect();
        let origin = origin(copy)?;
        let names = columns.iter().map(|(_, name)| name.clone()).collect_vec();
        let options = match origin {
            CopyOrigin::Files { is_parquet: true, .. } => parquet_options(&copy.options, &names, true)?,
            _ => options(&copy.options, &names, true)?,
        };
        if let Some((name, value)) = copy.options.iter().find(|(name, _)| name == "freeze") {
            self.writes.frozen = value.boolean(name)?.then(|| table.clone());
        }
        let options = CopyOptions { may_mix_line_ends: copy.rejects.is_some(), ..options };
        let rejects = match &copy.rejects {
            Some(_) if options.format == CopyFormat::Binary => {
                return Err(not_available("COPY single row error handling is not available in BINARY mode"));
            }
            Some(clause) => {
                let log = clause.logs.then(|| self.reject_log(&table, clause.into.as_deref())).transpose()?;
                Some(RejectPolicy { limit: clause.limit, log })
            }
            None => None,
        };
        // A row that WHERE drops need not satisfy the table.
        let condition = copy.condition.as_ref();
        let keeps_all = condition.is_none();
        let not_null = positions.iter().positions(|position| keeps_all && table.columns[*position].not_null).collect();
        let second_digits = positions.iter().map(|position| table.columns[*position].second_digits).collect();
        let partitions = loaded_partitions(&table, &positions).filter(|_| keeps_all);
        let value = |(position, (column, _)): (usize, &(Column, String))| {
            Ok((position, round_time((*column).into(), table.columns[position].second_digits)?))
        };
        let values = positions.into_iter().zip(&columns).map(value).collect::<Result<_>>()?;
        let mut row = self.with_defaults(&table, values)?;
        let keeps_order = origin == CopyOrigin::Client;
        let line = if keeps_order { self.number_by_line(&mut row)? } else { None };
        let copy = CopyIn {
            table_name: table.name.name.clone(),
            columns,
            not_null,
            second_digits,
            options,
            origin,
            rejects,
            partitions,
            hides_values: false,
            forbids_date_order: false,
            line,
        };
        let verb = WriteVerb::CopyIn(Box::new(copy.clone()));
        let names = table.columns.iter().map(|column| column.name.as_str());
        let (plan, row) = self.project(Logical::CopyIn(copy), names.zip(row))?;
        let plan = match condition {
            Some(condition) => {
                let level = Level { sources: vec![self.row_of(&table, &row)], ..Level::default() };
                let condition = self.in_level(level, |binder| binder.condition(Clause::CopyWhere, condition))?;
                refuse_generated(&table, &row, &condition)?;
                self.filter(plan, condition)?
            }
            None => plan,
        };
        let (plan, _) = self.store(plan, &table, row)?;
        let count = self.count_rows(plan);
        self.write_after_changes(verb, table, count)
    }

    /// Gives each `nextval` in a row its number among all the load's calls for that sequence, so that the values rise
    /// along the lines, whichever segment comes to them first. Returns the column for the line, if there is such a call.
    fn number_by_line(&mut self, row: &mut [Expr]) -> Result<Option<Column>> {
        // `currval` must follow each call, so such rows are computed one at a time.
        if row.iter().any(|value| value.reads_sequence() || value.sets_sequence()) {
            return Ok(None);
        }
        let calls = row.iter_mut().flat_map(calls_of_nextval).into_group_map_by(|call| call.children()[0].clone());
        if calls.is_empty() {
            return Ok(None);
        }
        let line = self.columns.add("line", Type::Int8);
        for of_sequence in calls.into_values() {
            let earlier_calls = expr::call("*", vec![line.into(), Expr::bigint(of_sequence.len() as i64)])?;
            for (call, position) in of_sequence.into_iter().zip(0..) {
                let Expr::Call { function, args, .. } = &*call else { continue };
                let number = expr::call("+", vec![earlier_calls.clone(), Expr::bigint(position)])?;
                *call = function.call(vec![args[0].clone(), number])?;
            }
        }
        Ok(Some(line))
    }
}

/// A generated column is neither loaded nor unloaded.
fn copied_positions(table: &Table, names: &[String]) -> Result<Vec<usize>> {
    let mut positions = column_positions(table, names)?;
    let generated = positions.extract_if(.., |position| table.columns[*position].generated.is_some()).collect_vec();
    match generated.first().filter(|_| !names.is_empty()) {
        Some(&position) => {
            let message = format!("column \"{}\" is a generated column", table.columns[position].name);
            Err(model::SqlError::new(model::SqlState::INVALID_COLUMN_REFERENCE, message)
                .detail("Generated columns cannot be used in COPY."))
        }
        None => Ok(positions),
    }
}

/// Each call of `nextval` whose sequence is a constant.
fn calls_of_nextval(value: &mut Expr) -> Vec<&mut Expr> {
    let args = value.arguments_of(Meaning::NextValue).or(value.arguments_of(Meaning::NextIdentity));
    match args {
        Some([Expr::Literal(Value::Int(_), _)]) => vec![value],
        _ => value.children_mut().into_iter().flat_map(calls_of_nextval).collect(),
    }
}

/// `None` unless the whole of a partition key is read, and is stored as it is read.
fn loaded_partitions(table: &Table, loaded: &[usize]) -> Option<Box<LoadedPartitions>> {
    let partitioning = Some(&table.partitioning).filter(|it| it.is_declared())?;
    let position = |key: &_| {
        let mut columns = loaded.iter().map(|&position| &table.columns[position]);
        columns.position(|column| {
            column.number == *key && crate::type_name::rounded_digits(column.second_digits).is_none()
        })
    };
    let key = partitioning.key_columns().iter().map(position).collect::<Option<Vec<_>>>()?;
    (!key.is_empty()).then(|| Box::new(LoadedPartitions { partitioning: partitioning.clone(), key }))
}

fn origin(copy: &Copy) -> Result<CopyOrigin> {
    let Some(pattern) = copy.path.clone() else { return Ok(CopyOrigin::Client) };
    let names_parquet = |(name, value): &(String, OptionValue)| {
        name == "format" && matches!(value, OptionValue::One(format) if format == "parquet")
    };
    let is_parquet = copy.options.iter().any(names_parquet);
    Ok(CopyOrigin::Files { pattern, is_parquet, files: Vec::new() })
}
