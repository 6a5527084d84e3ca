//! Parquet, given every advantage: cached metadata, zones of 4,096 rows held outside it, one pread for each
//! page, and no checksums or statistics to compute.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use arrow::array::*;
use arrow::compute::kernels::cmp::{gt_eq, lt_eq};
use arrow::compute::{and, cast, max, min};
use arrow::datatypes::*;
use bytes::Bytes;
use model::Batch;
use parquet::arrow::arrow_reader::*;
use parquet::arrow::{ArrowWriter, ProjectionMask};
use parquet::basic::{Compression, Encoding};
use parquet::file::metadata::PageIndexPolicy;
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterVersion};
use parquet::file::reader::{ChunkReader, Length};

use crate::events::TYPES;
use crate::{Format, Query};

const GROUP_BLOCKS: usize = 16;

pub struct ParquetFiles {
    properties: WriterProperties,
    /// For each batch, its rows and each numeric column's range.
    zones: Vec<(usize, Vec<(i64, i64)>)>,
    file: Option<(OnDisk, ArrowReaderMetadata)>,
}

#[derive(Clone)]
struct OnDisk(Arc<File>);

impl Length for OnDisk {
    fn len(&self) -> u64 {
        self.0.len()
    }
}

impl ChunkReader for OnDisk {
    type T = <File as ChunkReader>::T;

    fn get_read(&self, start: u64) -> parquet::errors::Result<Self::T> {
        self.0.get_read(start)
    }

    fn get_bytes(&self, start: u64, length: usize) -> parquet::errors::Result<Bytes> {
        let mut bytes = vec![0; length];
        self.0.read_exact_at(&mut bytes, start)?;
        Ok(bytes.into())
    }
}

pub fn settings(batches: &[Batch]) -> Vec<(&'static str, ParquetFiles)> {
    let range = |array: &ArrayRef| {
        let values = cast(array, &DataType::Int64).unwrap();
        let values = values.as_primitive::<Int64Type>();
        (min(values).unwrap_or(0), max(values).unwrap_or(0))
    };
    let zones: Vec<_> =
        batches.iter().map(|batch| (batch.rows(), batch.columns()[..10].iter().map(range).collect())).collect();
    let base = |compression| {
        WriterProperties::builder()
            .set_max_row_group_row_count(Some(GROUP_BLOCKS * 4096))
            .set_data_page_row_count_limit(4096)
            .set_statistics_enabled(EnabledStatistics::None)
            .set_compression(compression)
    };
    let plain = |compression| base(compression).set_dictionary_enabled(false);
    let delta = |compression| {
        let builder = plain(compression).set_writer_version(WriterVersion::PARQUET_2_0);
        ["c10", "c11"]
            .into_iter()
            .fold(builder, |builder, text| builder.set_column_encoding(text.into(), Encoding::DELTA_LENGTH_BYTE_ARRAY))
    };
    let zstd = Compression::ZSTD(Default::default());
    let settings = [
        ("parquet, plain", plain(Compression::UNCOMPRESSED)),
        ("parquet, dictionary", base(Compression::UNCOMPRESSED)),
        ("parquet, dictionary and LZ4", base(Compression::LZ4_RAW)),
        ("parquet, delta", delta(Compression::UNCOMPRESSED)),
        ("parquet, delta and zstd", delta(zstd)),
    ];
    settings
        .map(|(name, builder)| (name, ParquetFiles { properties: builder.build(), zones: zones.clone(), file: None }))
        .into()
}

impl Format for ParquetFiles {
    fn write(&mut self, batches: &[Batch], each_batch: &mut dyn FnMut()) -> u64 {
        let field = |i: usize| Field::new(format!("c{i}"), TYPES[i].layout().data_type(), i == 9 || i == 11);
        let schema = Arc::new(Schema::new((0..TYPES.len()).map(field).collect::<Vec<_>>()));
        let file = tempfile::tempfile().unwrap();
        let mut writer = ArrowWriter::try_new(&file, schema.clone(), Some(self.properties.clone())).unwrap();
        for batch in batches {
            writer.write(&RecordBatch::try_new(schema.clone(), batch.columns().to_vec()).unwrap()).unwrap();
            each_batch();
        }
        writer.close().unwrap();
        let options = ArrowReaderOptions::new().with_offset_index_policy(PageIndexPolicy::Required);
        let metadata = ArrowReaderMetadata::load(&file, options).unwrap();
        self.file.insert((OnDisk(Arc::new(file)), metadata)).0.len()
    }

    fn scan(&self, query: &Query, each_batch: &mut dyn FnMut()) -> usize {
        let (file, metadata) = self.file.clone().unwrap();
        let schema = metadata.parquet_schema();
        let possible = |(_, zone): &(usize, Vec<(i64, i64)>)| {
            query.ranges.iter().all(|&(column, low, high)| zone[column].0 <= high && low <= zone[column].1)
        };
        let groups = || self.zones.chunks(GROUP_BLOCKS).enumerate().filter(|(_, zones)| zones.iter().any(possible));
        let selector =
            |zone: &(usize, _)| if possible(zone) { RowSelector::select(zone.0) } else { RowSelector::skip(zone.0) };
        let predicate = |&(column, low, high): &(usize, i64, i64)| -> Box<dyn ArrowPredicate> {
            let scalar =
                |value| Scalar::new(cast(&Int64Array::from(vec![value]), &TYPES[column].layout().data_type()).unwrap());
            let (low, high) = (scalar(low), scalar(high));
            let test = move |batch: RecordBatch| and(&gt_eq(batch.column(0), &low)?, &lt_eq(batch.column(0), &high)?);
            Box::new(ArrowPredicateFn::new(ProjectionMask::roots(schema, [column]), test))
        };
        let mut builder = ParquetRecordBatchReaderBuilder::new_with_metadata(file, metadata.clone())
            .with_batch_size(4096)
            .with_projection(ProjectionMask::roots(schema, query.output.iter().copied()));
        if !query.ranges.is_empty() {
            builder = builder
                .with_row_groups(groups().map(|(group, _)| group).collect())
                .with_row_selection(groups().flat_map(|(_, zones)| zones).map(selector).collect())
                .with_row_filter(RowFilter::new(query.ranges.iter().rev().map(predicate).collect()));
        }
        builder.build().unwrap().map(|batch| batch.inspect(|_| each_batch()).unwrap().num_rows()).sum()
    }
}
