//! Files in memory that count their reads, and shorthand for scanning them.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use expr::{Column, ColumnId, CompareOp, Context, Expr};
use ledgerline_columnar::{
    Encodings, FileBytes, FileWriter, KeyFilter, Scan, ScanCursor, ScanRequest, VisibleFile, WriteOptions,
};
use memory::Account;
use model::catalog::TableColumn;
use model::{Batch, ColumnNumber, Result, Rules, SegmentId, StorageId, Type, Value};
use parking_lot::Mutex;
use plan::logical::ScanColumn;
use plan::physical::TableRef;

pub type Row = Vec<Value>;

pub struct Copies {
    key: u64,
    pub own: Vec<u8>,
    other: Vec<u8>,
    pub bytes_read: AtomicU64,
    pub reads: Mutex<Vec<Range<u64>>>,
    pub repairs: AtomicU64,
}

impl Copies {
    pub fn new(own: Vec<u8>, other: Vec<u8>) -> Arc<Copies> {
        static NEXT_KEY: AtomicU64 = AtomicU64::new(0);
        Arc::new(Copies {
            key: NEXT_KEY.fetch_add(1, Relaxed),
            own,
            other,
            bytes_read: 0.into(),
            reads: Mutex::default(),
            repairs: 0.into(),
        })
    }

    /// In how many separate stretches of the file the reads lie.
    pub fn stretches_read(&self) -> usize {
        let mut reads = self.reads.lock().clone();
        reads.sort_by_key(|read| read.start);
        reads.chunk_by(|a, b| a.end >= b.start).count()
    }
}

impl FileBytes for Copies {
    fn cache_key(&self) -> u64 {
        self.key
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.bytes_read.fetch_add(buffer.len() as u64, Relaxed);
        self.reads.lock().push(offset..offset + buffer.len() as u64);
        let bytes = self.own.get(offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(bytes.ok_or(std::io::Error::from(std::io::ErrorKind::UnexpectedEof))?);
        Ok(())
    }

    fn read_other_copy(
        &self,
        offset: u64,
        length: usize,
        _: Option<ledgerline_columnar::BlockChecksum>,
    ) -> Result<Bytes> {
        self.repairs.fetch_add(1, Relaxed);
        Ok(Bytes::copy_from_slice(&self.other[offset as usize..][..length]))
    }
}

pub fn account() -> Account {
    Account::standalone(64 << 20)
}

pub fn numbered(types: &[Type]) -> Vec<(ColumnNumber, Type)> {
    (0..).map(ColumnNumber).zip(types.iter().copied()).collect()
}

pub fn write_batches(types: &[Type], batches: impl IntoIterator<Item = Batch>) -> (VisibleFile, Arc<Copies>) {
    write_batches_with(types, batches, &WriteOptions::default(), &account())
}

pub fn write_batches_with(
    types: &[Type],
    batches: impl IntoIterator<Item = Batch>,
    options: &WriteOptions,
    memory: &Account,
) -> (VisibleFile, Arc<Copies>) {
    let mut writer = FileWriter::with_options(Vec::new(), &numbered(types), options, memory).unwrap();
    batches.into_iter().for_each(|batch| writer.write(&batch).unwrap());
    finish(writer)
}

pub fn finish(writer: FileWriter<Vec<u8>>) -> (VisibleFile, Arc<Copies>) {
    let (bytes, summary) = writer.finish().unwrap();
    assert_eq!(summary.bytes, bytes.len() as u64);
    let copies = Copies::new(bytes.clone(), bytes);
    (VisibleFile { summary: Arc::new(summary), bytes: copies.clone(), deleted: Default::default() }, copies)
}

pub fn write(types: &[Type], rows: &[Row]) -> (VisibleFile, Arc<Copies>) {
    write_with(types, rows, Encodings::default())
}

pub fn write_with(types: &[Type], rows: &[Row], encodings: Encodings) -> (VisibleFile, Arc<Copies>) {
    write_batches_with(
        types,
        batches_of(types, rows),
        &WriteOptions { encodings, ..WriteOptions::default() },
        &account(),
    )
}

pub fn batches_of(types: &[Type], rows: &[Row]) -> Vec<Batch> {
    let layouts: Vec<_> = types.iter().map(|ty| ty.layout()).collect();
    rows.chunks(3001).map(|rows| Batch::from_rows(&layouts, rows)).collect()
}

pub fn ints(values: impl IntoIterator<Item = i64>) -> Vec<Row> {
    values.into_iter().map(|value| vec![Value::Int(value.into())]).collect()
}

pub fn column(position: usize, ty: Type) -> Expr {
    Expr::Column(Column { id: ColumnId(position as u32), ty })
}

pub fn compare(left: Expr, op: CompareOp, value: Value) -> Expr {
    let literal = Expr::Literal(value, left.ty());
    Expr::Compare(op, Box::new(left), Box::new(literal))
}

/// A scan whose columns have their positions as ids.
pub struct Query {
    pub columns: Vec<(Type, ScanColumn)>,
    pub filters: Vec<Expr>,
    pub key_filters: Vec<(Vec<ColumnId>, Arc<KeyFilter>)>,
    pub output: Vec<usize>,
    pub memory: Account,
    pub rules: Rules,
}

pub fn stored(number: usize, ty: Type, missing: Value) -> (Type, ScanColumn) {
    let number = ColumnNumber(number as u16);
    (
        ty,
        ScanColumn::Stored(TableColumn {
            number,
            name: String::new(),
            ty,
            second_digits: None,
            collation: None,
            domain: None,
            generated: None,
            not_null: false,
            default: None,
            missing,
        }),
    )
}

impl Query {
    pub fn of(types: &[Type]) -> Query {
        Query {
            columns: types.iter().enumerate().map(|(i, &ty)| stored(i, ty, Value::Null)).collect(),
            filters: Vec::new(),
            key_filters: Vec::new(),
            output: (0..types.len()).collect(),
            memory: account(),
            rules: Rules::default(),
        }
    }

    pub fn filter(mut self, condition: Expr) -> Query {
        self.filters.push(condition);
        self
    }

    pub fn scan(&self, files: &[VisibleFile]) -> Arc<Scan> {
        let column =
            |((ty, source), id): (&(Type, ScanColumn), u32)| (Column { id: ColumnId(id), ty: *ty }, source.clone());
        let plan = plan::physical::Scan {
            table: TableRef::ordinary("t", StorageId(1)),
            alias: "t".into(),
            columns: self.columns.iter().zip(0..).map(column).collect(),
            filters: self.filters.clone(),
            runtime_filters: Vec::new(),
        };
        let request = ScanRequest {
            partitions: Vec::new(),
            files: files.into(),
            plan: &plan,
            output: &self.output.iter().map(|&position| ColumnId(position as u32)).collect::<Vec<_>>(),
            segment: SegmentId(7),
            context: &Context { rules: self.rules.clone(), ..Context::default() },
            key_filters: self.key_filters.clone(),
            memory: &self.memory,
        };
        Scan::new(request).unwrap()
    }

    pub fn batches(&self, files: &[VisibleFile]) -> Result<Vec<Batch>> {
        drain(self.scan(files).cursor())
    }

    pub fn rows(&self, files: &[VisibleFile]) -> Result<Vec<Row>> {
        Ok(rows_of(&self.batches(files)?))
    }
}

pub fn drain(mut cursor: ScanCursor) -> Result<Vec<Batch>> {
    let mut batches = Vec::new();
    while let Some(batch) = cursor.next()? {
        assert!(batch.rows() <= model::batch::BATCH_ROWS);
        batch.columns().iter().for_each(|column| column.to_data().validate_full().unwrap());
        batches.extend((batch.rows() > 0).then_some(batch));
    }
    Ok(batches)
}

pub fn rows_of(batches: &[Batch]) -> Vec<Row> {
    batches.iter().flat_map(|batch| (0..batch.rows()).map(|row| batch.row(row))).collect()
}
