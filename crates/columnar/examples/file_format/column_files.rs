//! Ledgerline's files, in the page cache.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use expr::{Column, ColumnId, CompareOp, Context, Expr};
use ledgerline_columnar::{FileBytes, FileList, FileWriter, Scan, ScanRequest, VisibleFile};
use memory::Account;
use model::catalog::TableColumn;
use model::{Batch, ColumnNumber, Result, SegmentId, SqlError, StorageId, Value};
use plan::logical::ScanColumn;
use plan::physical::TableRef;

use crate::Query;
use crate::events::TYPES;

static NEXT_KEY: AtomicU64 = AtomicU64::new(0);

#[derive(Default)]
pub struct ColumnFiles {
    files: FileList,
}

struct OnDisk {
    key: u64,
    file: File,
}

impl FileBytes for OnDisk {
    fn cache_key(&self) -> u64 {
        self.key
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        Ok(self.file.read_exact_at(buffer, offset)?)
    }

    fn read_other_copy(
        &self,
        _offset: u64,
        _length: usize,
        _: Option<ledgerline_columnar::BlockChecksum>,
    ) -> Result<Bytes> {
        Err(SqlError::corrupted("there is only one copy"))
    }
}

impl ColumnFiles {
    /// Returns the bytes written.
    pub fn write(&mut self, batches: &[Batch], each_batch: &mut dyn FnMut()) -> u64 {
        let columns: Vec<_> = (0..).map(ColumnNumber).zip(TYPES).collect();
        let (mut files, mut batches) = (Vec::new(), batches.iter().peekable());
        while batches.peek().is_some() {
            let memory = Account::standalone(16 << 20);
            let mut writer = FileWriter::new(tempfile::tempfile().unwrap(), &columns, &memory).unwrap();
            while let Some(batch) = batches.next_if(|_| !writer.is_full()) {
                writer.write(batch).unwrap();
                each_batch();
            }
            let (file, summary) = writer.finish().unwrap();
            let bytes = Arc::new(OnDisk { key: NEXT_KEY.fetch_add(1, Ordering::Relaxed), file });
            files.push(VisibleFile { summary: Arc::new(summary), bytes, deleted: Default::default() });
        }
        self.files = files.into();
        self.files.iter().map(|file| file.summary.bytes).sum()
    }

    /// Returns the rows found.
    pub fn scan(&self, query: &Query, each_batch: &mut dyn FnMut()) -> usize {
        let request = ScanRequest {
            partitions: Vec::new(),
            files: self.files.clone(),
            plan: &plan(query),
            output: &query.output.iter().map(|&position| column(position).id).collect::<Vec<_>>(),
            segment: SegmentId(0),
            context: &Context::default(),
            key_filters: Vec::new(),
            memory: &Account::standalone(16 << 20),
        };
        let (mut cursor, mut rows) = (Scan::new(request).unwrap().cursor(), 0);
        while let Some(batch) = cursor.next().unwrap() {
            rows += batch.rows();
            each_batch();
        }
        rows
    }
}

fn column(position: usize) -> Column {
    Column { id: ColumnId(position as u32), ty: TYPES[position] }
}

fn plan(query: &Query) -> plan::physical::Scan {
    let is_read =
        |position: &usize| query.output.contains(position) || query.ranges.iter().any(|range| range.0 == *position);
    let stored = |position: usize| {
        let (number, ty) = (ColumnNumber(position as u16), TYPES[position]);
        let stored = TableColumn {
            number,
            name: String::new(),
            ty,
            second_digits: None,
            collation: None,
            not_null: false,
            default: None,
            missing: Value::Null,
            domain: None,
            generated: None,
        };
        (column(position), ScanColumn::Stored(stored))
    };
    let compare = |position: usize, op, bound: i64| {
        let bound = Expr::Literal(Value::Int(bound.into()), TYPES[position]);
        Expr::Compare(op, Box::new(column(position).into()), Box::new(bound))
    };
    let between =
        |&(position, low, high)| [compare(position, CompareOp::GtEq, low), compare(position, CompareOp::LtEq, high)];
    plan::physical::Scan {
        table: TableRef::ordinary("events", StorageId(0)),
        alias: "events".into(),
        columns: (0..TYPES.len()).filter(is_read).map(stored).collect(),
        filters: query.ranges.iter().flat_map(between).collect(),
        runtime_filters: Vec::new(),
    }
}
