//! Scans and fetches of real files that are not cached: what they give, and what they bring into the page cache.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use disk::FileRange;
use expr::CompareOp;
use ledgerline_columnar::{BlockChecksum, Encodings, FileBytes, RoundEnd, ScanRound, Sharing, VisibleFile};
use model::batch::BATCH_ROWS;
use model::{Result, Rule, Rules, SqlError, Type, Value};
use plan::ScanPosition;
use plan::logical::ScanColumn;
use rand::{Rng, SeedableRng};

use crate::table::{Query, Row, column, compare, drain, rows_of, write_with};

const TYPES: [Type; 3] = [Type::Int8; 3];
const ROWS: usize = 600_000;
/// The first column has this in a few rows, and no zone shows where.
const RARE: i128 = 500;
const RARE_ROWS: [usize; 3] = [70_000, 300_001, 599_999];

struct OnDisk {
    key: u64,
    file: Arc<File>,
    length: u64,
    /// The reads that nothing had requested ahead.
    misses: AtomicU64,
}

impl OnDisk {
    fn whole(&self) -> FileRange {
        FileRange::new(self.file.clone(), 0..self.length)
    }
}

impl FileBytes for OnDisk {
    fn cache_key(&self) -> u64 {
        self.key
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let is_cached = FileRange::new(self.file.clone(), offset..offset + buffer.len() as u64).is_cached();
        self.misses.fetch_add(u64::from(!is_cached), Relaxed);
        Ok(disk::read_exact_at(&self.file, buffer, offset)?)
    }

    fn on_disk(&self, bytes: Range<u64>) -> Option<FileRange> {
        Some(FileRange::new(self.file.clone(), bytes))
    }

    fn read_other_copy(&self, _: u64, _: usize, _: Option<BlockChecksum>) -> Result<Bytes> {
        Err(SqlError::corrupted("there is only one copy"))
    }
}

/// The same rows in each of its files.
struct Table {
    rows: Vec<Row>,
    files: Vec<VisibleFile>,
    on_disk: Vec<Arc<OnDisk>>,
}

impl Table {
    /// The tests' shares of a file count on its key indexes being as small as Bloom filters are.
    fn cold(files: usize) -> Option<Table> {
        Self::cold_with(files, Encodings { fingerprints: false, ..Encodings::default() })
    }

    fn cold_with(files: usize, encodings: Encodings) -> Option<Table> {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let mut row = |number| {
            let first = if RARE_ROWS.contains(&number) { RARE } else { 2 * random.random_range(0..500) + 1 };
            [first, random.random_range(0..1 << 30), random.random_range(0..1 << 30)].map(Value::Int).to_vec()
        };
        Self::cold_of(&TYPES, (0..ROWS).map(&mut row).collect(), files, encodings)
    }

    /// `None` where files cannot be evicted, as in a file system in memory.
    fn cold_of(types: &[Type], rows: Vec<Row>, files: usize, encodings: Encodings) -> Option<Table> {
        static NEXT_KEY: AtomicU64 = AtomicU64::new(1 << 60);
        let (written, copies) = write_with(types, &rows, encodings);
        let store = |_| {
            let file = tempfile::tempfile_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
            file.write_all_at(&copies.own, 0).unwrap();
            file.sync_all().unwrap();
            let length = copies.own.len() as u64;
            Arc::new(OnDisk { key: NEXT_KEY.fetch_add(1, Relaxed), file: Arc::new(file), length, misses: 0.into() })
        };
        let on_disk: Vec<_> = (0..files).map(store).collect();
        let files = on_disk.iter().map(|bytes| VisibleFile { bytes: bytes.clone(), ..written.clone() }).collect();
        let table = Table { rows, files, on_disk };
        table.evict();
        (table.cached_share() == 0.0).then_some(table)
    }

    fn evict(&self) {
        self.on_disk.iter().for_each(|file| file.whole().evict());
    }

    fn cached_share(&self) -> f64 {
        let share = |file: &Arc<OnDisk>| file.whole().cached_bytes() as f64 / file.length as f64;
        self.on_disk.iter().map(share).sum::<f64>() / self.on_disk.len() as f64
    }

    fn misses(&self) -> u64 {
        self.on_disk.iter().map(|file| file.misses.load(Relaxed)).sum()
    }

    fn rows_where(&self, passes: impl Fn(&Row) -> bool) -> Vec<Row> {
        self.files.iter().flat_map(|_| self.rows.iter().filter(|row| passes(row)).cloned()).collect()
    }
}

/// These tests measure what a scan brings into the cache, so it must leave that there. It would not once another test of
/// this process had emptied the cache, which looks like a shortage.
fn all_columns() -> Query {
    Query { rules: Rules::without([Rule::ScanEviction].into_iter().collect()), ..Query::of(&TYPES) }
}

fn with_first(op: CompareOp, value: i128) -> Query {
    all_columns().filter(compare(column(0, Type::Int8), op, Value::Int(value)))
}

#[test]
fn a_scan_requests_all_that_it_reads_ahead_and_no_other_column() {
    let Some(table) = Table::cold(3) else { return };
    let query = Query { output: vec![0, 1], ..with_first(CompareOp::Lt, 20) };
    let mut expected = table.rows_where(|row| matches!(row[0], Value::Int(..20)));
    expected.iter_mut().for_each(|row| row.truncate(2));
    assert!(query.rows(&table.files).unwrap() == expected);
    assert_eq!(table.misses(), 0);
    assert!((0.4..0.7).contains(&table.cached_share()), "{}", table.cached_share());
    assert!(query.memory.disk_use().time_with_pending_reads() > Duration::ZERO);
}

#[test]
fn other_columns_are_fetched_only_for_blocks_in_which_rows_survive() {
    let Some(table) = Table::cold(2) else { return };
    let rows = with_first(CompareOp::Eq, RARE).rows(&table.files).unwrap();
    assert_eq!(rows, table.rows_where(|row| row[0] == Value::Int(RARE)));
    assert_eq!((rows.len(), table.misses()), (2 * RARE_ROWS.len(), 0));
    assert!(table.cached_share() < 0.25, "{}", table.cached_share());
}

#[test]
fn a_look_up_requests_its_page_of_the_key_index_ahead() {
    let Some(table) = Table::cold_with(2, Encodings::default()) else { return };
    let key = &table.rows[123_456][1];
    let query = all_columns().filter(compare(column(1, Type::Int8), CompareOp::Eq, key.clone()));
    assert_eq!(query.rows(&table.files).unwrap(), table.rows_where(|row| row[1] == *key));
    assert!(table.misses() == 0 && table.cached_share() < 0.02, "{}", table.cached_share());
}

#[test]
fn a_look_up_that_has_found_a_row_reads_only_the_keys_of_a_file_without_an_index() {
    let unindexed = Encodings { bloom_filters: false, fingerprints: false, ..Encodings::default() };
    let Some((indexed, other)) = Table::cold_with(1, Encodings::default()).zip(Table::cold_with(1, unindexed)) else {
        return;
    };
    let key = &indexed.rows[123_456][1];
    let query = all_columns().filter(compare(column(1, Type::Int8), CompareOp::Eq, key.clone()));
    let rows = query.rows(&[indexed.files[0].clone(), other.files[0].clone()]).unwrap();
    assert_eq!(rows, [&indexed, &other].map(|table| table.rows_where(|row| row[1] == *key)).concat());
    assert!(other.cached_share() < 0.55, "{}", other.cached_share());
}

#[test]
fn a_look_up_with_a_row_in_each_of_several_blocks_requests_no_whole_dictionary() {
    const TYPES: [Type; 2] = [Type::Int8, Type::Text];
    const KEY: Value = Value::Int(1 << 29);
    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    let texts: Vec<_> =
        (0..20_000).map(|_| [(); 3].map(|()| format!("{:x}", random.random::<u128>())).concat()).collect();
    let row = |number: usize| {
        let is_sought = number < 6 * BATCH_ROWS && number % BATCH_ROWS == 7;
        let key = if is_sought { KEY } else { Value::Int(random.random_range(0..1 << 30)) };
        vec![key, Value::Text(texts[random.random_range(0..texts.len())].clone())]
    };
    let Some(table) = Table::cold_of(&TYPES, (0..200_000).map(row).collect(), 1, Encodings::default()) else { return };
    let query = Query { rules: all_columns().rules, ..Query::of(&TYPES) };
    let rows = query.filter(compare(column(0, Type::Int8), CompareOp::Eq, KEY)).rows(&table.files).unwrap();
    assert_eq!(rows, table.rows_where(|row| row[0] == KEY));
    assert!(table.cached_share() < 0.2, "{}", table.cached_share());
}

#[test]
fn a_look_up_requests_the_parts_of_footers_ahead_for_any_number_of_cursors() {
    let Some(table) = Table::cold_with(20, Encodings { is_forced: true, ..Encodings::default() }) else { return };
    assert!(table.files[0].summary.is_by_column);
    let key = &table.rows[123_456][1];
    let scan = all_columns().filter(compare(column(1, Type::Int8), CompareOp::Eq, key.clone())).scan(&table.files);
    let rows = std::thread::scope(|scope| {
        let workers = [(); 4].map(|()| scope.spawn(|| rows_of(&drain(scan.cursor()).unwrap())));
        workers.map(|worker| worker.join().unwrap()).concat()
    });
    assert_eq!(rows, table.rows_where(|row| row[1] == *key));
    assert_eq!(table.misses(), 0);
}

#[test]
fn cursors_give_each_row_once_though_the_cache_is_emptied_under_them() {
    let Some(table) = Table::cold(2) else { return };
    let mut query =
        with_first(CompareOp::Lt, 20).filter(compare(column(1, Type::Int8), CompareOp::Lt, Value::Int(1 << 24)));
    query.columns.push((Type::Int8, ScanColumn::RowId));
    query.output.push(3);
    let scan = query.scan(&table.files);
    let mut rows = std::thread::scope(|scope| {
        let workers = [(); 4].map(|()| scope.spawn(|| rows_of(&drain(scan.cursor()).unwrap())));
        while !workers.iter().all(|worker| worker.is_finished()) {
            table.evict();
            std::thread::sleep(Duration::from_millis(1));
        }
        workers.map(|worker| worker.join().unwrap()).concat()
    });
    rows.sort_by_key(|row| if let Value::Int(id) = row[3] { id } else { unreachable!("a row id is an integer") });
    rows.iter_mut().for_each(|row| row.truncate(3));
    assert_eq!(rows, table.rows_where(|row| matches!(row[..], [Value::Int(..20), Value::Int(..0x100_0000), _])));
}

#[test]
fn cursors_give_each_row_once_while_they_wait_jump_evict_and_stop_for_rounds() {
    let Some(table) = Table::cold(3) else { return };
    let mut query =
        with_first(CompareOp::Lt, 200).filter(compare(column(1, Type::Int8), CompareOp::Lt, Value::Int(1 << 26)));
    query.columns.push((Type::Int8, ScanColumn::RowId));
    query.output.push(3);
    query.rules = Rules::default();
    let mut rows = Vec::new();
    let mut position = Some(ScanPosition::START);
    for end in [RoundEnd::AfterOneBlock; 20].into_iter().chain([RoundEnd::WithTheTable]) {
        let round = ScanRound::new(position.unwrap(), end);
        let scan = query.scan(&table.files);
        scan.share(Sharing { is_any_order_allowed: true, is_forced: true });
        scan.keep_round(round.clone()).unwrap();
        std::thread::scope(|scope| {
            let workers = [(); 4].map(|()| scope.spawn(|| rows_of(&drain(scan.cursor()).unwrap())));
            rows.extend(workers.into_iter().flat_map(|worker| worker.join().unwrap()));
        });
        position = round.stop().map(|(position, _)| position);
    }
    rows.sort_by_key(|row| row[3].as_int());
    rows.iter_mut().for_each(|row| row.truncate(3));
    assert!(rows == table.rows_where(|row| matches!(row[..], [Value::Int(..200), Value::Int(..0x400_0000), _])));
    let fired = query.rules.fired();
    assert!([Rule::ReadAhead, Rule::SharedScans, Rule::ScanEviction].iter().all(|rule| fired.contains(*rule)));
}

#[test]
fn a_fetch_that_evicts_does_so_as_soon_as_it_has_its_rows() {
    let Some(table) = Table::cold(1) else { return };
    let has_evicted = |query: Query| {
        let scan = query.scan(&table.files);
        scan.share(Sharing { is_any_order_allowed: false, is_forced: true });
        let mut cursor = scan.cursor();
        assert_eq!(rows_of(&[cursor.fetch(&[200_000]).unwrap()]), table.rows[200_000..][..1]);
        query.rules.fired().contains(Rule::ScanEviction)
    };
    assert_eq!([all_columns(), Query::of(&TYPES)].map(has_evicted), [false, true]);
}

#[test]
fn without_the_rule_a_scan_requests_nothing_and_gives_the_same_rows() {
    let Some(table) = Table::cold(2) else { return };
    let rules = Rules::without([Rule::ReadAhead, Rule::ScanEviction].into_iter().collect());
    let query = Query { rules, ..with_first(CompareOp::Lt, 20) };
    assert!(query.rows(&table.files).unwrap() == table.rows_where(|row| matches!(row[0], Value::Int(..20))));
    assert!(table.misses() > 0);
    assert_eq!(query.memory.disk_use().time_with_pending_reads(), Duration::ZERO);
}

#[test]
fn a_fetch_requests_the_blocks_of_its_rows_and_a_dense_one_reads_on() {
    let Some(table) = Table::cold(2) else { return };
    let fetch = |chunks: &[&[i64]]| {
        let mut cursor = all_columns().scan(&table.files).cursor();
        for chunk in chunks {
            let mut rows = Vec::new();
            while rows.len() < chunk.len() {
                rows.extend(rows_of(&[cursor.fetch(&chunk[rows.len()..]).unwrap()]));
            }
            assert!(rows.iter().zip(*chunk).all(|(row, id)| *row == table.rows[*id as u32 as usize]));
        }
    };
    fetch(&[&[5, 200_000, 400_000, 1 << 32 | 599_999]]);
    assert!(table.misses() == 0 && table.cached_share() < 0.05, "{}", table.cached_share());
    table.evict();
    fetch(&[&[5], &[5000], &[9000]]);
    assert!(table.misses() == 0 && table.cached_share() > 0.15, "{}", table.cached_share());
}
