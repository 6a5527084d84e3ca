//! Write sets that are too long for one message or one record.

use std::fs::OpenOptions;
use std::sync::Arc;

use ledgerline_storage::{Assembly, WriteSet};
use protocol::CommitStore;

use crate::folder::{Folder, delete, insert, many_rows};

/// Its files are small enough to live in the log. It also deletes from an older file and from some of its own.
fn prepare_long(folder: &Folder) -> Arc<WriteSet> {
    let mut txn = folder.begin();
    for statement in 0..3 {
        let files = (0..40).map(|file| many_rows(100 * statement + file));
        folder.run(&mut txn, |it| files.for_each(|rows| insert(it, &rows[..6000]))).unwrap();
    }
    folder.run(&mut txn, |it| delete(it, |row| row % 3 == 0)).unwrap();
    folder.store.prepare(txn.own.txn, &txn.own.earlier).unwrap()
}

#[test]
fn the_parts_make_up_the_write_set_only_when_all_are_there() {
    let folder = Folder::new();
    folder.autocommit(|it| insert(it, &[1, 2, 3]));
    let writes = prepare_long(&folder);
    let mut parts = folder.store.parts_of(&writes);
    let late = parts.remove(3);
    let mut assembly = Assembly::default();
    parts.iter().rev().chain(&parts).for_each(|part| assembly.add(part.clone()));
    assert!(assembly.whole().is_none());
    assembly.add(late);
    assert_eq!(assembly.whole().unwrap().digest().unwrap(), writes.digest().unwrap());
}

#[tokio::test]
async fn a_long_write_set_is_read_back_from_the_log_and_from_a_checkpoint() {
    let mut folder = Folder::new();
    folder.autocommit(|it| insert(it, &[1, 2, 3]));
    let writes = prepare_long(&folder);
    for _ in 0..2 {
        folder = folder.restart_after(|_| {});
        assert_eq!((&*folder.store).digest(writes.txn), writes.digest().ok());
        folder.store.refresh_log();
        folder.store.flushed().await.unwrap();
    }
    assert!((&*folder.store).commit(folder.store.applied().next(), writes.txn));
    let rows = folder.rows();
    assert!(rows.starts_with(&[1, 2]) && rows.len() > 400_000 && rows.iter().all(|row| row % 3 != 0));
    assert_eq!(folder.restart_after(|_| {}).rows(), rows);
}

#[test]
fn the_first_parts_of_a_write_set_that_a_crash_interrupted_count_for_nothing() {
    let folder = Folder::new();
    let interrupted = prepare_long(&folder).txn;
    let cut = |dir: &std::path::Path| OpenOptions::new().write(true).open(dir.join("log")).unwrap().set_len(3 << 20);
    let folder = folder.restart_after(|dir| cut(dir).unwrap());
    let later = prepare_long(&folder);
    let folder = folder.restart_after(|_| {});
    assert_eq!([interrupted, later.txn].map(|txn| (&*folder.store).digest(txn)), [None, later.digest().ok()]);
}

#[tokio::test]
async fn a_backlog_waits_on_the_disk_outlasts_a_checkpoint_and_a_restart_and_is_applied_whole() {
    let mut folder = Folder::new();
    let backlog: Vec<_> = (0..4).map(|_| prepare_long(&folder)).collect();
    folder.store.set_tenure(None);
    folder.store.tidy().unwrap();
    let resident = folder.store.unapplied_bytes();
    folder.store.tend_backlog().unwrap();
    folder.store.tidy().unwrap();
    assert!(folder.store.unapplied_bytes() < resident / 100, "{} of {resident}", folder.store.unapplied_bytes());
    assert!(!(&*folder.store).commit(folder.store.applied().next(), backlog[0].txn) && folder.store.awaits_shelf());

    folder.store.refresh_log();
    folder.store.flushed().await.unwrap();
    folder = folder.restart_after(|_| {});
    folder.store.set_tenure(None);
    for writes in &backlog {
        if (&*folder.store).digest(writes.txn).is_none() {
            folder.store.tend_backlog().unwrap();
        }
        assert_eq!((&*folder.store).digest(writes.txn), writes.digest().ok());
        assert!((&*folder.store).commit(folder.store.applied().next(), writes.txn));
    }
    let values = (0..3)
        .flat_map(|statement| (0..40).flat_map(move |file| many_rows(100 * statement + file).into_iter().take(6000)));
    let kept = values.filter(|row| row % 3 != 0).count();
    folder.store.flushed().await.unwrap();
    assert_eq!(folder.restart_after(|_| {}).rows().len(), 4 * kept);
}
