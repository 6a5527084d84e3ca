//! What queries read of footers that are stored whole, and of those that are stored by column.
//!
//! Every byte of a footer that is read is also decoded, so one count serves for both.

#[allow(dead_code)]
#[path = "files/table.rs"]
mod table;

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array};
use bytes::Bytes;
use expr::CompareOp;
use ledgerline_columnar::{
    BlockChecksum, Changes, FileBytes, PatchPlan, Patcher, Sketch, VisibleFile, WriteOptions, fuzzing,
    live_rows_as_written,
};
use model::{Batch, Result, SqlState, Type, Value};
use parking_lot::Mutex;
use plan::logical::ScanColumn;
use table::*;
use xxhash_rust::xxh3::xxh3_64;

const TYPES: [Type; 200] = [Type::Int8; 200];
const BLOCK_ROWS: i64 = 655;
/// With so many blocks, a file of 200 columns is full.
const ROWS: i64 = 123 * BLOCK_ROWS;
const KEY: usize = 0;

/// The key is in no order. Another column has a few values in each block, which differ from block to block.
fn value(column: usize, row: i64) -> i64 {
    let hash = |number: i64| (xxh3_64(&(number << 8 | column as i64).to_le_bytes()) >> 24) as i64;
    if column == KEY { hash(row) } else { hash(row / BLOCK_ROWS) % 100_000 + row % 4 }
}

fn rows(columns: &[usize], rows: impl IntoIterator<Item = i64>) -> Vec<Row> {
    rows.into_iter().map(|row| columns.iter().map(|&column| Value::Int(value(column, row).into())).collect()).collect()
}

/// A file's summary and bytes.
struct Written(VisibleFile, Vec<u8>);

impl Written {
    fn new(numbers: Range<i64>) -> Written {
        Written::with(numbers, &WriteOptions::default())
    }

    fn with(numbers: Range<i64>, options: &WriteOptions) -> Written {
        let batch = |first: i64| {
            let values = |column| (first..first + BLOCK_ROWS).map(move |row| value(column, row));
            let column = |column| Arc::new(Int64Array::from_iter_values(values(column))) as ArrayRef;
            Batch::new((0..TYPES.len()).map(column).collect(), BLOCK_ROWS as usize)
        };
        let batches = numbers.step_by(BLOCK_ROWS as usize).map(batch);
        let (file, copies) = write_batches_with(&TYPES, batches, options, &account());
        Written(file, copies.own.clone())
    }

    /// The file as one of which nothing is cached.
    fn cold(&self) -> (VisibleFile, Arc<Copies>) {
        let copies = Copies::new(self.1.clone(), self.1.clone());
        (VisibleFile { bytes: copies.clone(), ..self.0.clone() }, copies)
    }

    fn footer_start(&self) -> u64 {
        self.0.summary.bytes - self.0.summary.footer_bytes()
    }

    /// Runs a query on a cold copy, and returns the lengths of its reads of the footer and of everything else.
    fn reads_of(&self, query: &Query, expected: &[Row]) -> (Vec<u64>, Vec<u64>) {
        let (file, copies) = self.cold();
        assert!(query.rows(&[file]).unwrap() == expected);
        let reads = copies.reads.lock();
        let lengths = |is_of_footer| {
            let reads = reads.iter().filter(|read| (read.start >= self.footer_start()) == is_of_footer);
            reads.map(|read| read.end - read.start).collect()
        };
        (lengths(true), lengths(false))
    }

    /// Sets one column of the first row to -1.
    fn patched(&self, column: usize) -> Written {
        let ScanColumn::Stored(changed) = stored(column, Type::Int8, Value::Null).1 else { unreachable!() };
        let changes = Changes { rows: ROWS as u64, ..Changes::default() };
        let options = WriteOptions::default();
        let plan = PatchPlan::new(&self.cold().0, &[changed], changes, &options, &account()).unwrap().unwrap();
        let mut patcher = Patcher::new(plan, Vec::new(), &options, &account()).unwrap();
        patcher.change([0].into_iter(), &batches_of(&[Type::Int8], &ints([-1]))[0]).unwrap();
        while patcher.block_end().is_some() {
            patcher.write_block().unwrap();
        }
        let (patch, summary) = patcher.finish().unwrap();
        let bytes = [&self.1[..summary.base_bytes as usize], &patch].concat();
        Written(VisibleFile { summary: Arc::new(summary), ..self.0.clone() }, bytes)
    }
}

/// The same rows, as written at version 5 and at version 6.
fn old_and_new() -> &'static [Written; 2] {
    static FILES: OnceLock<[Written; 2]> = OnceLock::new();
    FILES.get_or_init(|| {
        let mut old = WriteOptions::default();
        old.encodings.whole_footers = true;
        [Written::with(0..ROWS, &old), Written::new(0..ROWS)]
    })
}

fn select(columns: &[usize]) -> Query {
    Query {
        columns: columns.iter().map(|&column| stored(column, Type::Int8, Value::Null)).collect(),
        ..Query::of(&TYPES[..columns.len()])
    }
}

fn look_up(columns: &[usize], row: i64) -> Query {
    select(columns).filter(compare(column(0, Type::Int8), CompareOp::Eq, Value::Int(value(KEY, row).into())))
}

fn all_columns() -> Vec<usize> {
    (0..TYPES.len()).collect()
}

/// Prints what a query reads of each form, and returns the bytes of the footers.
fn footer_bytes_read(name: &str, query: &Query, expected: &[Row]) -> [u64; 2] {
    old_and_new().each_ref().map(|written| {
        let (of_footer, others) = written.reads_of(query, expected);
        let summary = &written.0.summary;
        let other_bytes: u64 = others.iter().sum();
        println!("{name}, by column {}: {of_footer:?}, and {other_bytes} in {}", summary.is_by_column, others.len());
        of_footer.iter().sum()
    })
}

#[test]
fn a_long_footer_is_by_column_from_version_6_and_hardly_longer() {
    let [old, new] = old_and_new().each_ref().map(|written| &written.0.summary);
    let [old_record, new_record] = [old, new].map(|summary| model::codec::to_bytes(&**summary).unwrap().len());
    println!("files of {} and {} bytes, summaries of {old_record} and {new_record}", old.bytes, new.bytes);
    assert!(old.is_full && !old.is_by_column && new.is_by_column);
    assert!(new.footer_bytes() < old.footer_bytes() * 21 / 20);
    assert!(!write(&[Type::Int8], &ints(0..50_000)).0.summary.is_by_column);
}

#[test]
fn a_scan_of_two_columns_reads_only_their_parts() {
    let [old, new] = footer_bytes_read("two columns", &select(&[3, 150]), &rows(&[3, 150], 0..ROWS));
    assert!(new * 80 < old);
}

#[test]
fn a_count_reads_one_part() {
    let [old, new] = footer_bytes_read("no column", &select(&[]), &rows(&[], 0..ROWS));
    assert!(new * 160 < old);
}

#[test]
fn a_look_up_reads_only_the_keys_part_and_a_page_of_a_file_that_lacks_its_key() {
    let query = look_up(&all_columns(), ROWS + 1);
    let [old, new] = footer_bytes_read("absent key", &query, &[]);
    assert!(new * 60 < old);
    let (of_footer, others) = old_and_new()[1].reads_of(&query, &[]);
    assert_eq!((of_footer.len(), others.len()), (1, 1));
}

#[test]
fn a_key_that_passes_the_index_by_chance_costs_its_own_block_and_no_other_part() {
    let reads = (1..100).map(|row| old_and_new()[1].reads_of(&look_up(&all_columns(), ROWS + row), &[]));
    let counts: Vec<_> = reads.map(|(of_footer, others)| (of_footer.len(), others.len())).collect();
    assert!(counts.contains(&(1, 2)) && counts.iter().all(|(parts, _)| *parts == 1), "{counts:?}");
}

#[test]
fn a_look_up_that_finds_its_key_reads_each_of_its_parts_once() {
    let [old, new] = footer_bytes_read("key and one", &look_up(&[KEY, 9], 50_000), &rows(&[KEY, 9], [50_000]));
    assert!(new * 50 < old);
    let all = all_columns();
    let read = footer_bytes_read("key and all", &look_up(&all, 50_000), &rows(&all, [50_000]));
    assert_eq!(read, old_and_new().each_ref().map(|written| written.0.summary.footer_bytes()));
}

#[test]
fn a_look_up_in_60_files_of_both_forms_gives_each_row_once_to_several_cursors() {
    let [old, new] = old_and_new();
    let other = Written::new(ROWS..ROWS + 8 * BLOCK_ROWS);
    let files: Vec<_> = [&other, new, &other, old].iter().cycle().take(60).map(|written| written.cold().0).collect();
    let scan = look_up(&[KEY, 9], 70_000).scan(&files);
    let found = std::thread::scope(|scope| {
        let workers = [(); 4].map(|()| scope.spawn(|| rows_of(&drain(scan.cursor()).unwrap())));
        workers.map(|worker| worker.join().unwrap()).concat()
    });
    assert_eq!(found, rows(&[KEY, 9], [70_000; 30]));
    assert_eq!((scan.rows_left(), scan.rows_unread()), (0, 0));
}

#[test]
fn a_column_of_many_files_of_either_form_is_scanned_again_without_reading_their_footers() {
    for written in old_and_new() {
        // Decoded whole, these footers would take four times the cache.
        let (files, copies): (Vec<_>, Vec<_>) = (0..60).map(|_| written.cold()).unzip();
        let footers_read = || {
            let batches = select(&[3]).batches(&files).unwrap();
            assert_eq!(batches.iter().map(Batch::rows).sum::<usize>(), 60 * ROWS as usize);
            let reads = copies.iter().flat_map(|file| std::mem::take(&mut *file.reads.lock()));
            reads.filter(|read| read.start >= written.footer_start()).count()
        };
        assert_eq!([footers_read(), footers_read()], [60, 0]);
    }
}

/// Tells of its first read, and then waits to be let through.
struct Gated {
    file: Arc<Copies>,
    reached: mpsc::Sender<()>,
    gate: Mutex<Option<mpsc::Receiver<()>>>,
}

impl FileBytes for Gated {
    fn cache_key(&self) -> u64 {
        self.file.cache_key()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        if let Some(gate) = self.gate.lock().take() {
            self.reached.send(()).unwrap();
            let _dropped = gate.recv();
        }
        self.file.read_at(offset, buffer)
    }

    fn read_other_copy(&self, offset: u64, length: usize, expected: Option<BlockChecksum>) -> Result<Bytes> {
        self.file.read_other_copy(offset, length, expected)
    }
}

#[test]
fn one_cursor_opens_the_next_file_while_another_waits_for_a_footer() {
    let (reached, has_reached) = mpsc::channel();
    let gated = |_| {
        let (file, copies) = old_and_new()[1].cold();
        let (key, gate) = mpsc::channel::<()>();
        let bytes = Arc::new(Gated { file: copies, reached: reached.clone(), gate: Mutex::new(Some(gate)) });
        (VisibleFile { bytes, ..file }, key)
    };
    let (files, keys): (Vec<_>, Vec<_>) = (0..2).map(gated).unzip();
    let scan = look_up(&[KEY, 9], 5).scan(&files);
    let start = || {
        let cursor = scan.cursor();
        let worker = std::thread::spawn(|| rows_of(&drain(cursor).unwrap()));
        has_reached.recv_timeout(Duration::from_secs(60)).expect("the cursor is stuck behind the other");
        worker
    };
    let workers = [start(), start()];
    drop(keys);
    assert_eq!(workers.map(|worker| worker.join().unwrap()).concat(), rows(&[KEY, 9], [5, 5]));
}

#[test]
fn a_damaged_part_is_repaired_or_fails_only_the_queries_of_its_column() {
    let written = &old_and_new()[1];
    let mut damaged = written.1.clone();
    *damaged.last_mut().unwrap() ^= 1;
    let on_both = [VisibleFile { bytes: Copies::new(damaged.clone(), damaged.clone()), ..written.0.clone() }];
    assert_eq!(select(&[198, 199]).rows(&on_both).unwrap_err().state, SqlState::DATA_CORRUPTED);
    assert!(select(&[198]).rows(&on_both).unwrap() == rows(&[198], 0..ROWS));
    let copies = Copies::new(damaged, written.1.clone());
    let on_one = [VisibleFile { bytes: copies.clone(), ..written.0.clone() }];
    assert!(select(&[198, 199]).rows(&on_one).unwrap() == rows(&[198, 199], 0..ROWS));
    assert_eq!(copies.repairs.load(Relaxed), 1);
}

/// A repair puts a file together from these blocks.
fn assert_blocks_make_the_file(written: &Written) {
    let own = &written.1[written.0.summary.base_bytes as usize..];
    let mut end = 0;
    for (range, checksum) in written.cold().0.checksummed_blocks().unwrap() {
        assert_eq!(std::mem::replace(&mut end, range.end), range.start);
        assert!(checksum.matches(&own[range.start as usize..range.end as usize]));
    }
    assert_eq!(end, own.len() as u64);
}

#[test]
fn patches_of_either_form_are_by_column_and_share_the_parts_that_their_base_has() {
    let mut expected = rows(&[KEY, 7, 8, 9], 0..ROWS);
    expected[0][1..3].fill(Value::Int(-1));
    for base in old_and_new() {
        let first = base.patched(7);
        let second = first.patched(8);
        let summary = &second.0.summary;
        println!("a patch of {} bytes has {} of footer", summary.bytes - summary.base_bytes, summary.footer_bytes());
        assert!(summary.is_by_column);
        assert_eq!(summary.footer_bytes() * 80 < base.0.summary.footer_bytes(), base.0.summary.is_by_column);
        assert!(select(&[KEY, 7, 8, 9]).rows(&[second.cold().0]).unwrap() == expected);
        assert_eq!(look_up(&all_columns(), 9).rows(&[second.cold().0]).unwrap(), rows(&all_columns(), [9]));
        Sketch::of_files(&[second.cold().0]).unwrap();
        [base, &first, &second].into_iter().for_each(assert_blocks_make_the_file);
    }
}

#[test]
fn a_part_with_any_byte_changed_and_a_valid_checksum_causes_no_panic() {
    let mut options = WriteOptions::default();
    options.encodings.is_forced = true;
    let values = ints((0..13_000).map(|row| row / 100));
    let (file, copies) = write_batches_with(&[Type::Int8], batches_of(&[Type::Int8], &values), &options, &account());
    let read = |input: &[u8]| {
        let file = fuzzing::file_from(input, Type::Int8)?;
        fuzzing::probe_filters(&file)?;
        Ok::<_, model::SqlError>((file.summary.is_by_column, drain(live_rows_as_written([file].into(), &account())?)?))
    };
    let seed = fuzzing::input_from(&copies.own, &file.summary);
    let (is_by_column, batches) = read(&seed).unwrap();
    assert!(is_by_column && rows_of(&batches) == values);
    let mut refused = 0;
    for byte in 4 + (file.summary.bytes - file.summary.footer_bytes()) as usize..seed.len() {
        for flip in [1, 0x10, 0x80, 0xff] {
            let mut input = seed.clone();
            input[byte] ^= flip;
            refused += usize::from(read(&input).is_err());
        }
    }
    assert!(refused > 0);
}
