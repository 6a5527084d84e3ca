//! Reading an external table, and writing rows to files: INSERT into a writable one, and COPY TO.

use std::sync::Arc;

use expr::{Column, Expr};
use itertools::Itertools;
use model::catalog::{Distribution, External, Privileges, QualifiedName, Relation, Table, TableColumn};
use model::{ColumnNumber, LockMode, ObjectId, Result, SqlError, SqlState, StorageId, Type, Value};
use plan::logical::{CopyIn, Logical, Relocation};
use plan::{Compression, CopyFormat, CopyOptions, CopyOrigin, Export, Location, RejectLimit, RejectLog, RejectPolicy};

use crate::binder::Binder;
use crate::column_names::check_distinct_columns;
use crate::copy_options::{options, parquet_options};
use crate::query::Rows;
use crate::refusal::refuse;
use crate::relation::{empty_table, is_external};
use crate::scalar::round_time;
use crate::scope::Source;
use crate::syntax::OptionValue;
use crate::{Statement, WriteVerb};

/// No text has this byte, and so it stands for no delimiter.
const NO_DELIMITER: u8 = 0xff;

/// How files are written, or read.
struct FileFormat {
    is_parquet: bool,
    options: CopyOptions,
    compression: Option<Compression>,
}

pub(crate) fn is_iceberg(external: &External) -> bool {
    external.option("format") == Some("iceberg")
}

/// Greenplum's options are COPY's, but for a few values.
fn format_of(table: &Table, external: &External) -> Result<FileFormat> {
    let is_off = |name: &str| external.option(name).is_some_and(|value| value.eq_ignore_ascii_case("off"));
    let is_text = external.option("format") == Some("text");
    let mut given = Vec::new();
    for (name, values) in &external.options {
        let value = match (name.as_str(), &values[..]) {
            ("format", [format]) if ["custom", "binary"].contains(&format.as_str()) => {
                return Err(SqlError::unsupported(format!("the format \"{format}\" for an external table")));
            }
            ("format", _) if is_iceberg(external) => OptionValue::One("parquet".to_owned()),
            ("partition_by", _) => {
                return Err(SqlError::unsupported("PARTITION_BY for an external table").hint("Use COPY TO a folder."));
            }
            ("delimiter" | "escape", _) if is_off(name) && !external.is_writable && (is_text || name != "escape") => {
                continue;
            }
            ("escape", [escape]) if is_text && escape == "\\" => continue,
            // Either is recognised.
            ("newline", [end]) if end.eq_ignore_ascii_case("lf") => continue,
            ("newline", [end]) if end.eq_ignore_ascii_case("crlf") && !external.is_writable => continue,
            ("newline", [end]) => return Err(SqlError::unsupported(format!("NEWLINE '{end}'"))),
            (_, []) => OptionValue::Star,
            _ if name.starts_with("force_") => OptionValue::Names(values.clone()),
            (_, [value, ..]) => OptionValue::One(value.clone()),
        };
        given.push((name.clone(), value));
    }
    let names = table.columns.iter().map(|column| column.name.clone()).collect_vec();
    let mut format = file_format(&given, &names, !external.is_writable)?;
    if !format.is_parquet {
        let options = &mut format.options;
        options.may_mix_line_ends = external.rejects.is_some();
        if is_off("delimiter") {
            options.delimiter = NO_DELIMITER;
        }
        if is_off("escape") {
            // This is CSV in which nothing can be quoted.
            *options = CopyOptions { format: CopyFormat::Csv, quote: 0, escape: 0, ..options.clone() };
        }
    }
    Ok(format)
}

fn file_format(given: &[(String, OptionValue)], columns: &[String], is_in: bool) -> Result<FileFormat> {
    let is =
        |value: &OptionValue, wanted: &str| matches!(value, OptionValue::One(it) if it.eq_ignore_ascii_case(wanted));
    let (compression, rest): (Vec<_>, Vec<_>) = given.iter().cloned().partition(|(name, _)| name == "compression");
    let compression = match &compression[..] {
        [] => None,
        [(_, value)] if is(value, "gzip") => Some(Compression::Gzip),
        [(_, value)] if is(value, "zstd") => Some(Compression::Zstd),
        _ => return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "compression must be gzip or zstd")),
    };
    if !rest.iter().any(|(name, value)| name == "format" && is(value, "parquet")) {
        return Ok(FileFormat { is_parquet: false, options: options(&rest, columns, is_in)?, compression });
    }
    let options = parquet_options(&rest, columns, is_in)?;
    check_distinct_columns(columns)?;
    Ok(FileFormat { is_parquet: true, options, compression })
}

/// The positions of the columns that the option PARTITION_BY names, if it is given.
fn partition_keys(given: &[(String, OptionValue)], columns: &[String], file_name: &str) -> Result<Vec<usize>> {
    let value = match given {
        [] => return Ok(Vec::new()),
        [(_, OptionValue::One(name))] => &OptionValue::Names(vec![name.clone()]),
        [(_, value)] => value,
        _ => return Err(crate::syntax::syntax_error("conflicting or redundant options")),
    };
    check_distinct_columns(columns)?;
    let keys = crate::copy_options::positions("partition_by", value, columns)?;
    let fault = match () {
        () if !file_name.is_empty() => "PARTITION_BY needs a folder, whose path ends in a slash",
        () if keys.len() == columns.len() => "PARTITION_BY must leave a column for the files",
        () => return Ok(keys),
    };
    Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, fault))
}

/// Whether equal values have one spelling, which every reader takes for the same value.
fn may_name_folders(ty: Type) -> bool {
    ty.element().is_none()
        && expr::equal_means_same(ty)
        && !expr::needs_key(ty)
        && !matches!(ty, Type::Bytea | Type::Json | Type::Void | Type::Reg(_))
}

impl Binder<'_> {
    pub fn check_format(table: &Table, external: &External) -> Result<()> {
        format_of(table, external).map(drop)
    }

    pub fn read_external(
        &mut self,
        table: &Table,
        external: &External,
        alias: Option<&str>,
    ) -> Result<(Logical, Source)> {
        if external.is_writable {
            return Err(is_external(table));
        }
        if self.past_in_force().is_some() && self.denial.is_none() {
            let message = format!("external table \"{}\" cannot be read as of another moment", table.name.name);
            let error = SqlError::new(SqlState::WRONG_OBJECT_TYPE, message).detail("Its files have no history.");
            self.denial = Some(error.hint("RESET ledgerline.as_of, and read the other tables FOR SYSTEM_TIME AS OF."));
        }
        let alias = alias.unwrap_or(&table.name.name);
        let FileFormat { is_parquet, options, .. } = format_of(table, external)?;
        let column = |stored: &TableColumn| {
            (self.columns.add(format!("{alias}.{}", stored.name), stored.ty), stored.name.clone())
        };
        let columns = table.columns.iter().map(column).collect_vec();
        let value = |((column, _), stored): (&(Column, String), &TableColumn)| {
            Ok((format!("{alias}.{}", stored.name), round_time((*column).into(), stored.second_digits)?))
        };
        let values = columns.iter().zip(&table.columns).map(value).collect::<Result<Vec<_>>>()?;
        let may_read = |&role: &_| {
            self.require_on_schema(role, &table.name.schema, Privileges::USAGE).is_ok()
                && self.check(role, table.id, Privileges::SELECT).is_ok()
        };
        let hides_values = !may_read(&self.user()) || !self.environment.callers_of_definers().iter().all(may_read);
        // A date is converted before a barrier drops its row, and under a reject limit even if no view selects it.
        // A SECURITY DEFINER function may hide rows as a barrier does.
        let is_behind_barrier = !self.environment.callers_of_definers().iter().all(may_read)
            || self.views.iter().any(|view| self.catalog.access(view.id).is_some_and(|it| it.is_barrier));
        let converts_hidden_dates = hides_values && (is_behind_barrier || external.rejects.is_some());
        // Whoever may not read the table could set the order by a function of her own.
        let forbids_date_order = converts_hidden_dates && self.environment.has_own_date_order(&|it| may_read(&it));
        let load = CopyIn {
            table_name: table.log_label().to_owned(),
            columns,
            not_null: Vec::new(),
            second_digits: table.columns.iter().map(|column| column.second_digits).collect(),
            origin: CopyOrigin::External {
                locations: external.locations.clone(),
                is_parquet,
                files: Vec::new(),
                iceberg: is_iceberg(external).then(Box::default),
            },
            options,
            rejects: self.reject_policy(table, external)?,
            partitions: None,
            hides_values,
            forbids_date_order,
            line: None,
        };
        let named = values.iter().map(|(name, value)| (name.as_str(), value.clone()));
        let (plan, values) = self.project(Logical::CopyIn(load), named)?;
        for (value, stored) in values.iter().zip(&table.columns) {
            self.columns.set_modifier(*value, Some(plan::Modifier::of_stored(stored)));
        }
        Ok((plan, self.row_of(table, &values)))
    }

    /// Whoever may read the table adds to its log, by the right of the table's owner.
    fn reject_policy(&mut self, table: &Table, external: &External) -> Result<Option<RejectPolicy>> {
        let Some(rejects) = &external.rejects else { return Ok(None) };
        let limit =
            if rejects.is_percent { RejectLimit::Percent(rejects.limit) } else { RejectLimit::Rows(rejects.limit) };
        let Some(log) = rejects.log else { return Ok(Some(RejectPolicy { limit, log: None })) };
        let Some(Relation::Table(log)) = self.catalog.get(log).cloned() else {
            let message = format!("the error log of external table \"{}\" has been dropped", table.name.name);
            return Err(SqlError::new(SqlState::UNDEFINED_TABLE, message).hint("Create the external table again."));
        };
        if self.is_read_only_for(&log.name) {
            return Ok(Some(RejectPolicy { limit, log: None }));
        }
        if let Some(access) = self.catalog.access(table.id).filter(|_| !rejects.owns_log && self.denial.is_none()) {
            let owner = access.owner;
            self.denial = self.check(owner, log.id, Privileges::INSERT).err();
            self.require_all_rows(owner, log.id, "log errors into");
        }
        self.lock(log.id, LockMode::Append);
        Ok(Some(RejectPolicy { limit, log: Some(self.as_reject_log(&log)?) }))
    }

    /// `gp_read_error_log(name)`: the rows that were left out of an external table, or of a COPY into a table.
    pub fn read_error_log(&mut self, args: &[Expr]) -> Result<(Logical, Source)> {
        refuse(self.recorder.is_on(), "gp_read_error_log in a view")?;
        let (table, log) = self.error_log_named(args)?;
        // The caller has not named the log, and a view of that name would run its owner's functions as the caller.
        self.table(&log)?;
        let (plan, source) = self.read_relation(&log, None)?;
        let relation = source.fields.iter().find(|field| field.name == "relname");
        let relation =
            relation.ok_or_else(|| SqlError::unsupported("reading a table of other columns as an error log"))?;
        let name = Expr::Literal(Value::Text(table.log_label().to_owned()), Type::Text);
        let plan = plan.filter(expr::compare(expr::CompareOp::Eq, relation.column.into(), name)?);
        Ok((plan, Source { name: vec!["gp_read_error_log".to_owned()], ..source }))
    }

    /// The table that a function's only argument names, and the name of its log.
    pub fn error_log_named(&mut self, args: &[Expr]) -> Result<(Arc<Table>, Vec<String>)> {
        let name = match args {
            [name] => self.value_now(name)?,
            _ => None,
        };
        let Some(Value::Text(name)) = name else {
            return Err(SqlError::unsupported("naming an error log's table by anything but one constant text"));
        };
        let table = self.any_table(&crate::syntax::parse_name(&name)?)?;
        let log = table.external.as_ref().and_then(External::log).and_then(|log| self.catalog.get(log));
        let name = match log {
            Some(log) => vec![log.name().schema.clone(), log.name().name.clone()],
            None => Self::usual_log_name(&table),
        };
        Ok((table, name))
    }

    /// Where the rows go that are inserted into a table, if it is external.
    pub fn export_of(&mut self, table: &Table) -> Result<Option<Box<Export>>> {
        let Some(external) = &table.external else { return Ok(None) };
        if !external.is_writable {
            return Err(is_external(table));
        }
        let folders: Vec<_> = external.locations.iter().map(|location| Location::parse(location)).try_collect()?;
        let folder = folders.into_iter().map(|location| location.path).all_equal_value();
        let folder = folder.map_err(|_| SqlError::unsupported("a writable external table with several paths"))?;
        let columns = table.columns.iter().map(|column| (column.name.clone(), column.ty)).collect();
        self.export(folder, format_of(table, external)?, columns).map(|export| Some(Box::new(export)))
    }

    fn export(&mut self, folder: String, format: FileFormat, columns: Vec<(String, Type)>) -> Result<Export> {
        refuse(folder.contains(['*', '?', '[']), "a pattern as the place to write to")?;
        let seconds = self.environment.context().statement_start / 1_000_000;
        let random = u128::from_le_bytes(self.environment.fresh_salt()) as u32;
        Ok(Export {
            folder,
            file_name: None,
            needs_empty_folder: false,
            token: format!("{seconds}-{random:08x}"),
            columns,
            options: (!format.is_parquet).then_some(format.options),
            compression: format.compression,
            partition_by: Vec::new(),
        })
    }

    /// A path that ends in a slash is a folder, to which all the segments write. Any other is one file.
    pub fn copy_to_files(&mut self, rows: Rows, path: &str, given: &[(String, OptionValue)]) -> Result<Statement> {
        let path = Location::parse(path)?.path;
        let (folder, file_name) = path.split_at(path.rfind('/').map_or(0, |slash| slash + 1));
        refuse(folder == "s3://" || [".", ".."].contains(&file_name), "writing to a path that names no file")?;
        let names = rows.outputs.iter().map(|(name, _)| name.clone()).collect_vec();
        let (by, given): (Vec<_>, Vec<_>) = given.iter().cloned().partition(|(name, _)| name == "partition_by");
        let keys = partition_keys(&by, &names, file_name)?;
        let stored = (0..names.len()).filter(|position| !keys.contains(position)).collect_vec();
        let mut format = file_format(&given, &stored.iter().map(|at| names[*at].clone()).collect_vec(), false)?;
        format.compression = format.compression.or(Compression::of_file(file_name));
        if !file_name.is_empty() {
            let query = self.finish(rows)?;
            let columns = query.outputs.iter().map(|(name, column)| (name.clone(), column.ty)).collect();
            let export = self.export(folder.to_owned(), format, columns)?;
            return Ok(Statement::CopyToFile {
                query,
                export: Export { file_name: Some(file_name.to_owned()), ..export },
            });
        }
        let (plan, fields) = self.materialize(rows)?;
        refuse(fields.is_empty(), "exporting rows without columns")?;
        let fields = stored.iter().chain(&keys).map(|position| &fields[*position]).collect_vec();
        let values = fields.iter().map(|field| field.column).collect_vec();
        let mut columns = fields.iter().map(|field| (field.name.clone(), field.column.ty)).collect_vec();
        let mut table = self.table_for_export(&columns);
        let partition_by = columns.split_off(stored.len());
        let mut relocation = None;
        if !keys.is_empty() {
            if let Some((name, ty)) = partition_by.iter().find(|(_, ty)| !may_name_folders(*ty)) {
                return Err(SqlError::unsupported(format!("PARTITION_BY the column \"{name}\" of type {ty}"))
                    .hint("Cast it to text, or to a numeric with a scale."));
            }
            // So each folder has one writer, and that has one file open.
            table.distribution =
                Distribution::Hashed(table.columns[stored.len()..].iter().map(|it| it.number).collect());
            relocation = Some(Box::new(Relocation { destination: None, order: values[stored.len()..].to_vec() }));
        }
        let table = Arc::new(table);
        let export =
            Export { needs_empty_folder: true, partition_by, ..self.export(folder.to_owned(), format, columns)? };
        let insert = Logical::Insert {
            input: Box::new(plan),
            table: table.clone(),
            values,
            checks: Vec::new(),
            replaces: None,
            export: Some(Box::new(export)),
            relocation,
        };
        let count = self.count_rows(insert);
        self.finish_write(WriteVerb::CopyOut, table, count, false).map(Statement::Write)
    }

    /// A table that is in no catalog, and takes any row on any segment.
    fn table_for_export(&self, columns: &[(String, Type)]) -> Table {
        let column = |(number, (name, ty)): (u16, &(String, Type))| TableColumn {
            number: ColumnNumber(number),
            name: name.clone(),
            ty: *ty,
            second_digits: None,
            collation: None,
            not_null: false,
            default: None,
            missing: Value::Null,
            domain: None,
            generated: None,
        };
        let name = QualifiedName { schema: String::new(), name: String::new() };
        Table {
            columns: (1..).zip(columns).map(column).collect(),
            segments: self.environment.segments(),
            ..empty_table(ObjectId(0), name, StorageId(0))
        }
    }

    /// Whether the transaction may not write to this log. One that is READ ONLY may still write to a temporary table.
    pub fn is_read_only_for(&self, log: &QualifiedName) -> bool {
        self.environment.is_read_only() && log.schema != self.environment.temp_schema()
    }

    pub fn usual_log_name(loaded: &Table) -> Vec<String> {
        vec![loaded.name.schema.clone(), format!("{}_errors", loaded.name.name)]
    }

    pub fn as_reject_log(&self, log: &Table) -> Result<RejectLog> {
        let has_the_columns = log.columns.iter().map(|column| (&*column.name, column.ty)).eq(RejectLog::COLUMNS);
        let is_constrained = log.constraints().next().is_some() || log.columns.iter().any(TableColumn::is_constrained);
        // A log follows the cluster onto new segments by itself.
        let follows = log.spreading.is_none();
        let is_everywhere =
            log.distribution == Distribution::Random && (follows || log.segments == self.environment.segments());
        // A partition takes only the rows within its bounds, and only REFRESH writes to a materialized view.
        let is_plain =
            !log.partitioning.is_declared() && self.catalog.partition(log.id).is_none() && log.materialized.is_none();
        let storage = log.partitioning.only_storage().filter(|_| is_plain);
        let Some(storage) = storage.filter(|_| has_the_columns && !is_constrained && is_everywhere) else {
            let message = format!("table \"{}\" is not a log of rejected rows", log.name.name);
            return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message)
                .hint("Name a table that does not exist yet with LOG ERRORS INTO, and COPY will create it."));
        };
        Ok(RejectLog { storage, columns: log.columns.iter().map(|column| column.number).collect() })
    }
}
