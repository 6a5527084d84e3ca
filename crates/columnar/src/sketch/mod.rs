//! Statistics that come free with writing a file, and add up over files and segments, so no table needs ANALYZE.
//!
//! They are estimates. A file's deleted rows are taken to be like its other rows.

mod builder;
mod distinct;
mod format;

use std::cmp::Ordering;
use std::collections::BTreeMap;

use foldhash::HashMap;
use model::statistics::{ColumnStatistics, TableStatistics};
use model::{Batch, ColumnNumber, Result, SqlError, Value};

pub(crate) use builder::SketchBuilder;
use distinct::DistinctCounter;

use crate::VisibleFile;
use crate::encoding::PlainBlock;
use crate::footer_cache::PartialFooter;
use crate::scan::BlockReader;
use crate::zone::{order_key, value_of_key};

/// Room for every value that has half a percent of the rows.
const MAX_FREQUENT: usize = 200;
const MIN_FREQUENT_FRACTION: f64 = 0.001;
const MAX_FILES_READ: usize = 128;

/// Mergeable statistics of any number of files, of a size that does not grow with them.
#[derive(Clone, Debug, Default)]
pub struct Sketch {
    rows: f64,
    columns: BTreeMap<ColumnNumber, ColumnSketch>,
}

/// Its counts are of live rows.
#[derive(Clone, Debug, Default)]
struct ColumnSketch {
    /// Fewer than the table's, if the column was added later.
    rows: f64,
    deleted_rows: f64,
    nulls: f64,
    bytes: f64,
    /// Exact where order keys are, and otherwise those of a sample.
    bounds: Option<(Value, Value)>,
    distinct: DistinctCounter,
    /// The values that files which were not read would have added, for each that was counted; times `rows`.
    uncounted: f64,
    /// With their numbers of rows, commonest first.
    frequent: Vec<(Value, f64)>,
    /// The sum, over values, of the range of order keys in the value's block.
    spans: f64,
}

impl Sketch {
    /// Reads what each file stores about itself; of very many files, a sample.
    pub fn of_files<'a>(files: impl IntoIterator<Item = &'a VisibleFile>) -> Result<Sketch> {
        let files: Vec<&VisibleFile> = files.into_iter().filter(|file| file.live_rows() > 0).collect();
        let sample = sample_by_rows(&files);
        let mut halves = [Sketch::default(), Sketch::default()];
        for (place, &(file, weight)) in sample.iter().enumerate() {
            let mut sketch = Sketch::of_file(file)?;
            sketch.scale(weight / f64::from(file.summary.rows), file.live_rows() as f64 / f64::from(file.summary.rows));
            halves[place % 2].merge(&sketch);
        }
        let [mut sketch, half] = halves;
        sketch.merge(&half);
        if sample.len() < files.len() {
            let rows_read: u64 = sample.iter().map(|(file, _)| file.live_rows()).sum();
            sketch.extrapolate_distinct(&half, sketch.rows / rows_read as f64);
        }
        for file in files {
            for column in file.summary.columns.get()?.iter().filter(|column| column.zone.has_values()) {
                let Some(sketch) = sketch.columns.get_mut(&column.number) else { continue };
                let ends = [column.zone.min, column.zone.max].map(|key| value_of_key(column.ty.layout(), key));
                ends.iter().flatten().for_each(|value| widen(&mut sketch.bounds, value));
                // The file may not be in the sample, and these ends may be those of its deleted rows.
                if file.live_rows() < u64::from(file.summary.rows) {
                    sketch.deleted_rows = sketch.deleted_rows.max(1.0);
                }
            }
        }
        Ok(sketch)
    }

    pub(crate) fn encode(&self) -> Result<Vec<u8>> {
        model::codec::to_bytes(self).map_err(|error| SqlError::internal(error.to_string()))
    }

    /// `newer` is of the same rows.
    pub(crate) fn replace_columns(&mut self, newer: Sketch) {
        self.rows = newer.rows;
        self.columns.extend(newer.columns);
    }

    pub(crate) fn of_file(file: &VisibleFile) -> Result<Sketch> {
        let stored =
            if file.summary.is_by_column { file.summary.sketch } else { PartialFooter::load(file, &[])?.sketch };
        if let Some(extent) = stored {
            return model::codec::from_bytes(&extent.read(&*file.bytes)?)
                .map_err(|error| error.into_sql_error("invalid statistics in a table's file"));
        }
        let mut reader = BlockReader::default();
        let stored = file.summary.columns()?;
        let footer = PartialFooter::load(file, &(0..stored.len()).map(Some).collect::<Vec<_>>())?;
        let column = |column| reader.read_alone(file, &footer, column, 0)?.decode(None);
        let columns = stored.iter().map(|(_, ty)| ty.layout()).enumerate().map(column).collect::<Result<_>>()?;
        let block = Batch::new(columns, file.summary.rows as usize).flatten()?;
        let mut builder = SketchBuilder::new(&stored);
        (0..).zip(block.columns()).for_each(|(position, array)| builder.count(position, &PlainBlock::new(array), None));
        builder.sample(&block);
        Ok(builder.sketch())
    }

    /// Makes each row stand for `weight` live ones, in a file of which a fraction is `live`.
    fn scale(&mut self, weight: f64, live: f64) {
        self.rows *= weight;
        for column in self.columns.values_mut() {
            let counts = [&mut column.rows, &mut column.nulls, &mut column.bytes, &mut column.spans];
            counts
                .into_iter()
                .chain(column.frequent.iter_mut().map(|(_, rows)| rows))
                .for_each(|count| *count *= weight);
            column.deleted_rows = column.rows * (1.0 - live) / live;
        }
    }

    /// Supposes that each further doubling of the files would add as large a share of new values as the last did.
    fn extrapolate_distinct(&mut self, half: &Sketch, times_more_rows: f64) {
        for (number, column) in &mut self.columns {
            let Some(half) = half.columns.get(number) else { continue };
            let growth = (column.distinct.estimate() / half.distinct.estimate().max(1.0)).clamp(1.0, 2.0);
            column.uncounted = column.rows * (times_more_rows.powf(growth.log2()) - 1.0);
        }
    }

    pub fn merge(&mut self, other: &Sketch) {
        self.rows += other.rows;
        for (number, column) in &other.columns {
            self.columns.entry(*number).or_default().merge(column);
        }
    }

    pub fn statistics(&self) -> TableStatistics {
        let columns = self.columns.iter().map(|(number, column)| (*number, column.statistics()));
        let has_deleted_rows = self.columns.values().any(|column| column.deleted_rows > 0.0);
        TableStatistics { rows: self.rows.round(), columns: columns.collect(), has_deleted_rows }
    }
}

impl ColumnSketch {
    fn merge(&mut self, other: &ColumnSketch) {
        self.rows += other.rows;
        self.deleted_rows += other.deleted_rows;
        self.nulls += other.nulls;
        self.bytes += other.bytes;
        self.uncounted += other.uncounted;
        self.spans += other.spans;
        self.distinct.merge(&other.distinct);
        other.bounds.iter().flat_map(|(min, max)| [min, max]).for_each(|value| widen(&mut self.bounds, value));

        let mut theirs: HashMap<&Value, f64> = other.frequent.iter().map(|(value, rows)| (value, *rows)).collect();
        self.frequent.iter_mut().for_each(|(value, rows)| *rows += theirs.remove(value).unwrap_or(0.0));
        self.frequent.extend(other.frequent.iter().filter(|(value, _)| theirs.contains_key(value)).cloned());
        self.frequent.sort_by(|a, b| b.1.total_cmp(&a.1));
        self.frequent.truncate(MAX_FREQUENT);
    }

    fn statistics(&self) -> ColumnStatistics {
        let rows = self.rows.max(1.0);
        let values = (self.rows - self.nulls).max(0.0);
        let (min, max) = self.bounds.clone().unwrap_or((Value::Null, Value::Null));
        let range = order_key(&max).zip(order_key(&min)).map_or(0.0, |(max, min)| max.abs_diff(min) as f64);

        let mut distinct = self.distinct.estimate() * (1.0 + self.uncounted / rows);
        // A value is gone if all of its rows are.
        let deleted = self.deleted_rows / (rows + self.deleted_rows);
        distinct *= 1.0 - deleted.powf((values / (1.0 - deleted) / distinct.max(1.0)).max(1.0));
        if let Some((min, max)) = min.as_int().zip(max.as_int()) {
            distinct = distinct.min(max.abs_diff(min) as f64 + 1.0);
        }
        let frequent = self.frequent.iter().map(|(value, count)| (value.clone(), count / rows));
        ColumnStatistics {
            null_fraction: self.nulls / rows,
            distinct: distinct.max(1.0).min(values).round(),
            min,
            max,
            width: self.bytes / rows,
            frequent: frequent.filter(|(_, fraction)| *fraction >= MIN_FREQUENT_FRACTION).collect(),
            clustering: if range > 0.0 { (1.0 - self.spans / values.max(1.0) / range).clamp(0.0, 1.0) } else { 0.0 },
        }
    }
}

/// Picks files evenly by rows, each with the number of live rows that it stands for.
fn sample_by_rows<'a>(files: &[&'a VisibleFile]) -> Vec<(&'a VisibleFile, f64)> {
    if files.len() <= MAX_FILES_READ {
        return files.iter().map(|&file| (file, file.live_rows() as f64)).collect();
    }
    let stride = files.iter().map(|file| file.live_rows()).sum::<u64>() as f64 / MAX_FILES_READ as f64;
    let mut sample = Vec::new();
    let mut rows_before = 0.0;
    for &file in files {
        let rows_after = rows_before + file.live_rows() as f64;
        let picks = (rows_after / stride).round() - (rows_before / stride).round();
        sample.extend((picks > 0.0).then_some((file, picks * stride)));
        rows_before = rows_after;
    }
    sample
}

/// Stretches bounds to take in a value that is not NULL.
fn widen(bounds: &mut Option<(Value, Value)>, value: &Value) {
    match bounds {
        None => *bounds = Some((value.clone(), value.clone())),
        Some((min, _)) if value.compare(min) == Some(Ordering::Less) => *min = value.clone(),
        Some((_, max)) if value.compare(max) == Some(Ordering::Greater) => *max = value.clone(),
        Some(_) => {}
    }
}
