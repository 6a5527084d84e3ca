//! A Parquet file in the load folder. The first byte chooses the type of the column that it is loaded into.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Date32Array, Decimal128Array, Float64Array, Int64Array};
use arrow::array::{RecordBatch, StringArray, TimestampNanosecondArray};
use copy::{LoadFolder, ParquetReader};
use expr::Context;
use model::{HostId, Result, SegmentId, Type};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use plan::{CopyFormat, LoadFile};

use crate::{rows, select, with_selector};

const TYPES: [Type; 7] = [
    Type::Bool,
    Type::Int4,
    Type::Float8,
    Type::Decimal { precision: 9, scale: 2 },
    Type::Text,
    Type::Date,
    Type::Timestamp,
];

pub fn run(input: &[u8]) -> bool {
    let (ty, bytes) = select(&TYPES, input);
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("file"), bytes).unwrap();
    load(&LoadFolder { host: HostId(0), path: Some(dir.path().to_owned()) }, *ty).is_ok()
}

fn load(folder: &LoadFolder, ty: Type) -> Result<()> {
    let version = folder.list("file", None)?.remove(0).version;
    let file = LoadFile { version, host: None, readers: vec![SegmentId(0)], real_name: None, iceberg: None };
    let copy = rows::copy_in(&[ty], CopyFormat::Text);
    let mut reader = ParquetReader::open(folder, &file, 0, &copy, &Context::default(), &rows::account())?;
    // A short file can hold any number of equal rows, so only the first batches are read.
    for _ in 0..4 {
        reader.decode()?;
        let Some(batch) = reader.take_batch(&mut |rejection| Err(rejection.error))? else { continue };
        rows::validate(&batch);
    }
    Ok(())
}

pub fn seeds() -> Vec<Vec<u8>> {
    let columns: [ArrayRef; TYPES.len()] = [
        Arc::new(BooleanArray::from(vec![Some(true), None])),
        Arc::new(Int64Array::from(vec![Some(1), None, Some(-7)])),
        Arc::new(Float64Array::from(vec![0.5, 2.0])),
        Arc::new(Decimal128Array::from(vec![150, 275]).with_precision_and_scale(20, 2).unwrap()),
        Arc::new(StringArray::from(vec!["lost", "lost", "délivré"])),
        Arc::new(Date32Array::from(vec![20_000])),
        Arc::new(TimestampNanosecondArray::from(vec![1_000_000_000])),
    ];
    let mut seeds = Vec::new();
    for (selector, column) in columns.into_iter().enumerate() {
        let batch = RecordBatch::try_from_iter([("c0", column)]).unwrap();
        for (compression, has_dictionary) in [(Compression::UNCOMPRESSED, false), (Compression::SNAPPY, true)] {
            let properties =
                WriterProperties::builder().set_compression(compression).set_dictionary_enabled(has_dictionary);
            let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build())).unwrap();
            writer.write(&batch).unwrap();
            seeds.push(with_selector(selector, &writer.into_inner().unwrap()));
        }
    }
    seeds
}
