//! Reads some of the row groups of a Parquet file as rows of a table. Columns are matched by name, or an Iceberg table's by id.

mod calendar;
mod convert;
mod decoder;
mod deletes;
mod field_ids;
mod field_values;
mod footer;
mod group;
mod intervals;
mod leaves;
mod nested;
mod pages;
mod scaled;
mod schema;
mod spark;
mod wide_deltas;
mod windows;

use std::ops::Range;

use arrow::array::BooleanArray;
use expr::Context;
use memory::Account;
use model::{Batch, Result};
use plan::LoadFile;
use plan::logical::CopyIn;

use self::decoder::{Faults, Mapping, TableColumn};
use self::deletes::DeletedRows;
pub use self::deletes::ParquetScan;
use self::footer::Footer;
use self::group::{GroupReader, Step};
use crate::partitions::PartitionCheck;
use crate::piece::place;
use crate::source::OpenFile;
use crate::{LoadFolder, Rejection, null_in};

pub struct ParquetReader {
    mapping: Mapping,
    partitions: Option<PartitionCheck>,
    deleted: Option<DeletedRows>,
    /// This reader's row groups that it has not begun, each with the numbers of its rows.
    groups: std::vec::IntoIter<(usize, Range<i64>)>,
    group: Option<GroupReader>,
    /// What [`Self::decode`] has made, with the number of its first row.
    decoded: Option<(i64, Batch, Faults)>,
}

impl ParquetReader {
    /// `turn` is this segment's position among the file's readers. A file that has deletes is opened by a [`ParquetScan`].
    pub fn open(
        folder: &LoadFolder,
        load: &LoadFile,
        turn: usize,
        copy: &CopyIn,
        context: &Context,
        memory: &Account,
    ) -> Result<Self> {
        Self::open_without(None, (load, turn), folder, copy, context, memory)
    }

    fn open_without(
        deleted: Option<DeletedRows>,
        (load, turn): (&LoadFile, usize),
        folder: &LoadFolder,
        copy: &CopyIn,
        context: &Context,
        memory: &Account,
    ) -> Result<Self> {
        let has_deletes = load.iceberg.as_deref().is_some_and(|file| !file.deletes.is_empty());
        assert_eq!(deleted.is_some(), has_deletes, "a file is read without its deletes");
        let place = place(Some(&copy.table_name), Some(&load.version.name));
        let footer = Footer::read(OpenFile::open(folder, load)?, memory).map_err(|error| error.context(&place))?;
        let column = |(position, (column, name)): (usize, &(expr::Column, String))| {
            let field = copy.origin.iceberg().and_then(|scan| scan.fields.iter().find(|field| field.name == *name));
            let source = match field {
                Some(field) => footer.source_by_id(field, load.iceberg.as_deref(), column.ty, context),
                None => footer.source(name, column.ty, &copy.options, context),
            };
            Ok(TableColumn {
                name: name.clone(),
                ty: column.ty,
                field: field.cloned(),
                second_digits: copy.second_digits[position],
                null_error: copy.not_null.contains(&position).then(|| null_in(name, &copy.table_name)),
                source: source.map_err(|error| error.context(format!("{place}, column {name}")))?,
            })
        };
        let columns = copy.columns.iter().enumerate().map(column).collect::<Result<Vec<_>>>()?;
        let all_groups = footer.metadata.metadata().row_groups().iter();
        let numbered = all_groups
            .scan(1_i64, |next, group| Some(std::mem::replace(next, next.saturating_add(group.num_rows()))..*next));
        let mut groups = numbered.enumerate().skip(turn).step_by(load.readers.len()).collect::<Vec<_>>().into_iter();
        Ok(Self {
            group: groups.next().map(|(position, rows)| GroupReader::new(position, rows, columns.len())),
            groups,
            deleted,
            partitions: PartitionCheck::new(copy, context)?,
            mapping: Mapping { footer, columns, place, context: context.clone(), memory: memory.clone() },
            decoded: None,
        })
    }

    /// Passes over the row groups in which the first column, of text, has no value between the two that `may_have` is given.
    /// It must be called before any row is decoded.
    fn keep_groups(&mut self, may_have: impl Fn(&[u8], &[u8]) -> bool) {
        let Mapping { footer, columns, .. } = &self.mapping;
        let footer::Source::Stored(field, _) = columns[0].source else { return };
        let name = footer.metadata.schema().field(field).name();
        let is_wanted = |(position, _): &(usize, Range<i64>)| {
            let chunks = footer.metadata.metadata().row_group(*position).columns();
            let chunk = chunks.iter().find(|chunk| chunk.column_path().parts() == std::slice::from_ref(name));
            let bounds = chunk.and_then(|chunk| chunk.statistics()).filter(|it| !it.is_min_max_deprecated());
            bounds
                .and_then(|it| it.min_bytes_opt().zip(it.max_bytes_opt()))
                .is_none_or(|(low, high)| may_have(low, high))
        };
        let first = self.group.take().map(GroupReader::into_place);
        self.groups = Vec::from_iter(first.into_iter().chain(&mut self.groups).filter(is_wanted)).into_iter();
        self.group = self.groups.next().map(|(position, rows)| GroupReader::new(position, rows, columns.len()));
    }

    /// Does the next batch's worth of the work that reads the file. Returns false once all is done.
    pub fn decode(&mut self) -> Result<bool> {
        let Some(group) = &mut self.group else {
            let checked = self.mapping.footer.file.check_unchanged();
            return checked.map(|()| false).map_err(|error| error.context(&self.mapping.place));
        };
        match group.step(&self.mapping)? {
            Step::Rows(first, batch, faults) => self.decoded = Some((first, batch, faults)),
            Step::Working => {}
            Step::End => {
                let width = group.width;
                self.group = self.groups.next().map(|(position, rows)| GroupReader::new(position, rows, width));
            }
        }
        Ok(true)
    }

    /// Takes the rows that [`Self::decode`] has made, if any. Those that do not fit go to `reject`, and are left out.
    pub fn take_batch(&mut self, reject: &mut dyn FnMut(Rejection) -> Result<()>) -> Result<Option<Batch>> {
        let Some((first, mut batch, faults)) = self.decoded.take() else { return Ok(None) };
        let Mapping { footer, columns, place, .. } = &self.mapping;
        let named = |(row, (column, error)): (usize, (usize, _))| (row, (Some(columns[column].name.as_str()), error));
        let mut faults: std::collections::BTreeMap<_, _> = faults.into_iter().map(named).collect();
        for stray in self.partitions.iter().flat_map(|check| check.strays(&batch)) {
            let (row, error) = stray?;
            faults.entry(row).or_insert((None, error));
        }
        let mut kept = self.deleted.as_ref().and_then(|deleted| deleted.live(first as u64 - 1, batch.rows()));
        if !faults.is_empty() {
            let is_live = |row: usize| kept.as_ref().is_none_or(|live| live.value(row));
            faults.retain(|row, _| is_live(*row));
            kept =
                Some((0..batch.rows()).map(|row| is_live(row) && !faults.contains_key(&row)).collect::<BooleanArray>());
        }
        if let Some(kept) = kept {
            batch = batch.filter(&kept)?;
        }
        for (row, (column, error)) in faults {
            let line = first + row as i64;
            let field = column.map(|column| format!(", column {column}")).unwrap_or_default();
            let error = error.context(format!("{place}, row {line}{field}"));
            reject(Rejection { file: Some(&footer.file.version.name), line, column, raw: None, rows: 1, error })?;
        }
        Ok(Some(batch))
    }
}
