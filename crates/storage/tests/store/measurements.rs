//! The figures in `journal/storage.md`: `cargo test -p ledgerline-storage measurements -- --ignored --nocapture`.

use std::time::Instant;

use crate::folder::{Folder, insert, many_rows};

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
