//! The figures in `journal/storage.md`: `cargo test -p ledgerline-storage measurements -- --ignored --nocapture`.

use std::io::Write;
use std::time::Instant;

use columnar::FileWriter;
use memory::Account;
use model::{Batch, ColumnNumber, Type, Value};

use crate::folder::{Folder, TABLE, insert, many_rows};

fn resident_mib() -> u64 {
    let pages = std::fs::read_to_string("/proc/self/statm").unwrap();
    pages.split(' ').nth(1).unwrap().parse::<u64>().unwrap() / 256
}

/// 417 GB is about 9,000 full files. These have the summaries of twenty columns, and only enough bytes to be files.
#[test]
#[ignore = "a measurement"]
fn a_segment_of_ten_thousand_files() {
    let columns: Vec<_> = (0..20).map(|number| (ColumnNumber(number), Type::Int8)).collect();
    let mut writer = FileWriter::new(Vec::new(), &columns, &Account::standalone(64 << 20)).unwrap();
    writer.write(&Batch::from_rows(&[Type::Int8.layout(); 20], &[vec![Value::Int(1 << 50); 20]])).unwrap();
    let (_, summary) = writer.finish().unwrap();
    let folder = Folder::new();
    for _ in 0..100 {
        folder.autocommit(|statement| {
            for _ in 0..100 {
                let mut file = statement.create_file(TABLE).unwrap();
                file.write_all(&[0; 66_000]).unwrap();
                file.finish(summary.clone()).unwrap();
            }
        });
    }
    let mut began = Instant::now();
    let folder = folder.restart_after(|_| began = Instant::now());
    let log_bytes = folder.dir.path().join("log").metadata().unwrap().len();
    println!("opened in {:?}; {log_bytes} bytes of log; {} MiB resident", began.elapsed(), resident_mib());
    for what in ["the first listing", "a later listing"] {
        let began = Instant::now();
        assert_eq!(folder.files_at(folder.store.applied()).unwrap().len(), 10_000);
        println!("{what}: {:?}", began.elapsed());
    }
    let began = Instant::now();
    folder.store.unsound_files();
    println!("a look at every file: {:?}", began.elapsed());
}

#[tokio::test]
#[ignore = "a measurement"]
async fn a_prepare_just_small_enough_for_the_log_and_one_just_too_large() {
    let folder = Folder::new();
    let rows = many_rows(1);
    let mut times = [Vec::new(), Vec::new()];
    for round in 0..200 {
        let (mut txn, began) = (folder.begin(), Instant::now());
        folder.run(&mut txn, |it| insert(it, &rows[..[7500, 8500][round % 2]])).unwrap();
        folder.store.prepare(txn.own.txn, &txn.own.earlier).unwrap();
        folder.store.flushed().await.unwrap();
        times[round % 2].push(began.elapsed());
    }
    assert_eq!(folder.data_files().len(), 100);
    times.iter_mut().for_each(|times| times.sort());
    println!("median in the log: {:?}; in a file: {:?}", times[0][50], times[1][50]);
}
