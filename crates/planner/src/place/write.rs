//! Brings each row that is written to the segment that stores it.
//!
//! Invariant: every copy of a replicated table gets the same change. New rows are computed once and broadcast.
//! Row ids mean nothing on another segment, so each segment finds the rows to delete in its own copy, and
//! everything that decides which they are must be the same on all.
//!
//! A narrow replicated table is changed by the same plans. The segments that have no copy find no rows to delete and
//! keep none that are inserted, and nothing that they compute from the table leaves them, because
//! [`Environment::any_segment`](crate::Environment::any_segment) has a copy, and no run-time filter crosses a motion.

use expr::{Column, Expr, SortKey};
use itertools::Itertools;
use model::catalog::{Distribution, Table};
use model::{Result, Rule, SqlError, Type, Value};
use plan::Export;
use plan::logical::{Check, Logical, OldRows, Relocation};
use plan::physical::{HotKeys, Operator, Replaces, TableRef};

use super::Planner;
use super::leaves::table_ref;
use crate::cost;
use crate::locus::{Locus, Sites};
use crate::path::{Choices, Path};
use crate::scalar::{as_literal, ids};

impl Planner<'_> {
    pub(super) fn insert(
        &mut self,
        input: Logical,
        table: &Table,
        values: &[Column],
        checks: Vec<Check>,
        export: Option<Box<Export>>,
        relocation: Option<Box<Relocation>>,
    ) -> Result<Choices> {
        let Choices { profile, paths } = self.plan(input)?;
        let width = profile.width_of(ids(values));
        let values = table.columns.iter().map(|column| column.number).zip(values.iter().copied()).collect_vec();
        let mut candidates = Vec::new();
        for path in paths {
            let path = match &table.distribution {
                _ if let Some(segment) = relocation.as_ref().and_then(|it| it.destination) => {
                    self.send_to_named_segment(path, segment, width)
                }
                Distribution::Hashed(numbers) => {
                    let value = |key| values.iter().find(|(number, _)| number == key).map(|(_, value)| *value);
                    let keys = numbers.iter().map(value).collect::<Option<Vec<_>>>();
                    let keys = keys.ok_or_else(|| SqlError::internal("a distribution key is not among the columns"))?;
                    self.hash_for_insert(path, table, &keys, width)?
                }
                Distribution::Random => match self.environment.narrow_segments(table) {
                    Some(segments) => self.send_to_first(path, &[], segments, width),
                    None if self.environment.options.force_motions => self.round_robin(path, width),
                    None if path.locus.sites == Sites::Spread && !is_lumpy(&path) => path,
                    None => self.round_robin(path, width),
                },
                Distribution::Replicated => self.broadcast(path, width),
            };
            let rows = path.rows;
            let volume = self.volume(&path, width);
            let ascending = |key: &Column| SortKey { expr: (*key).into(), descending: false, nulls_first: false };
            let keys = relocation.iter().flat_map(|it| &it.order).map(ascending).collect_vec();
            let path = if keys.is_empty() {
                path
            } else {
                path.then(Operator::Sort { keys, limit: None }, rows, cost::sort(volume))
            };
            let cost = cost::write(volume);
            let insert = Operator::Insert {
                table: TableRef { export: export.clone(), segments: table.written_segments(), ..table_ref(table) },
                values: values.clone(),
                checks: checks.clone(),
                replaces: None,
            };
            let path = path.then(insert, rows, cost);
            candidates.push(if table.distribution == Distribution::Replicated { self.one_copy(path) } else { path });
        }
        Ok(Choices::new(profile, candidates))
    }

    /// The new version of each row stays on the segment that deleted the old one.
    pub(super) fn update(
        &mut self,
        input: Logical,
        table: &Table,
        values: &[Column],
        checks: &[Check],
        old: &OldRows,
    ) -> Result<Choices> {
        let Choices { profile, paths } = self.plan(input)?;
        let width = profile.width_of(ids(values));
        let update = Operator::Insert {
            table: table_ref(table),
            values: old.changed.iter().copied().zip(values.iter().copied()).collect(),
            checks: checks.to_vec(),
            replaces: Some(Replaces { row_id: old.row_id, columns: table.columns.clone() }),
        };
        let place = |path: Path| {
            let path =
                if follows_delete(&path) { path } else { self.send_to_named_segment(path, old.segment_id, width) };
            let rows = path.rows;
            let whole_row = width * table.columns.len() as f64 / values.len() as f64;
            let cost = cost::write(self.volume(&path, whole_row));
            path.then(update.clone(), rows, cost)
        };
        let candidates = paths.into_iter().map(place).collect();
        Ok(Choices::new(profile, candidates))
    }

    fn hash_for_insert(&mut self, path: Path, table: &Table, keys: &[Column], width: f64) -> Result<Path> {
        let narrow_segments = self.environment.narrow_segments(table);
        let terms = keys.iter().map(|key| key.id.into());
        if !self.environment.options.force_motions {
            if path.locus.is_hashed_on(terms.clone()) && path.locus.narrow_segments() == narrow_segments {
                return Ok(path);
            }
            if let Some(key) = constant_key(&path.operator, keys)
                && self.rules().try_fire(Rule::DirectDispatch)
            {
                let segment = self.segment_of(table, &key)?;
                return Ok(path.at(Locus::hashed(Sites::One(segment), terms).over(narrow_segments)));
            }
        }
        if let Some(segments) = narrow_segments {
            return Ok(self.send_to_first(path, keys, segments, width));
        }
        Ok(self.redistribute(path, keys.iter().map(|key| Expr::from(*key)).collect(), HotKeys::None, width))
    }

    pub(super) fn delete(
        &mut self,
        input: Logical,
        table: &Table,
        segment_id: Column,
        row_id: Column,
        if_repeated: Option<SqlError>,
    ) -> Result<Choices> {
        let is_empty = self.is_vacant(&input, row_id.id);
        let Choices { profile, paths } = self.plan(input)?;
        let delete = |path: Path| {
            let rows = path.rows;
            let cost = cost::evaluate(self.rows_per_site(&path), 20);
            path.then(
                Operator::Delete { table: table_ref(table), row_id, if_repeated: if_repeated.clone() },
                rows,
                cost,
            )
        };
        let place = |path: Path| {
            let is_resident = path.resident_row_ids.contains(&row_id.id);
            match table.distribution {
                _ if is_empty => Some(delete(self.pin(path))),
                Distribution::Replicated => {
                    (is_resident && path.locus.sites == Sites::Replicated).then(|| self.one_copy(delete(path)))
                }
                _ if is_resident => Some(delete(path)),
                _ => Some(delete(self.send_to_named_segment(path, segment_id, profile.width()))),
            }
        };
        let candidates = paths.into_iter().filter_map(place).collect_vec();
        if candidates.is_empty() {
            let what =
                "choosing the rows to change in a replicated table by a condition that could differ between its copies";
            return Err(SqlError::unsupported(what).hint("Select the rows' keys into a temporary table first."));
        }
        Ok(Choices::new(profile, candidates))
    }
}

/// Whether the rows are still where they were deleted.
fn follows_delete(path: &Path) -> bool {
    match path.operator {
        Operator::Project(_) => follows_delete(&path.inputs[0]),
        _ => matches!(path.operator, Operator::Delete { .. }),
    }
}

/// Whether a few segments may have all the rows, as they do of a Parquet file with few row groups.
fn is_lumpy(path: &Path) -> bool {
    match path.operator {
        Operator::Project(_) => is_lumpy(&path.inputs[0]),
        _ => matches!(path.operator, Operator::ReadParquet { .. }),
    }
}

/// The key of the only row, if that is written out in the statement and a segment can compute the row.
fn constant_key(operator: &Operator, keys: &[Column]) -> Option<Vec<(Value, Type)>> {
    let Operator::Values { columns, rows } = operator else { return None };
    let [row] = rows.as_slice() else { return None };
    if row.iter().any(expr::Expr::needs_coordinator) {
        return None;
    }
    let value = |key: &Column| as_literal(&row[columns.iter().position(|column| column == key)?]);
    keys.iter().map(|key| Some((value(key)?.clone(), key.ty))).collect()
}
