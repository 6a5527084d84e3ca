//! States that are too large for a store's share of memory.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;

use ledgerline_storage::Statement;
use model::{CommitNumber, SqlState};
use roaring::RoaringBitmap;

use crate::folder::{Folder, TABLE, Txn, compact, delete, insert, many_rows};

const ROWS: u32 = 2_000_000;
/// Each is a bitmap of two bytes a row, so together they pass the budget, and make a long record of a checkpoint.
const PARTS: u32 = 20;

fn part(number: u32) -> RoaringBitmap {
    (number..ROWS).step_by(PARTS as usize + 1).collect()
}

fn delete_part(statement: &Arc<Statement>, number: u32) {
    statement.delete(TABLE, BTreeMap::from([(0, part(number))])).unwrap();
}

fn long_file() -> Folder {
    let folder = Folder::new();
    folder.autocommit(|it| insert(it, &vec![0; ROWS as usize]));
    folder
}

fn deleted_at(folder: &Folder, snapshot: CommitNumber) -> RoaringBitmap {
    let file = &folder.files_at(snapshot).unwrap()[0];
    let deleted = Arc::unwrap_or_clone(file.deleted.load().unwrap().unwrap_or_default());
    assert_eq!(file.deleted.count(), deleted.len());
    deleted
}

#[tokio::test]
async fn each_snapshot_has_its_own_deletes_after_they_are_paged_out_checkpointed_and_read_back() {
    let mut folder = long_file();
    let mut history = vec![(folder.store.applied(), RoaringBitmap::new())];
    for number in 0..PARTS {
        let commit = folder.autocommit(|it| delete_part(it, number));
        history.push((commit, &history[number as usize].1 | part(number)));
    }
    for _ in 0..3 {
        assert!(history.iter().all(|(commit, deleted)| deleted_at(&folder, *commit) == *deleted));
        folder.store.refresh_log();
        folder.store.flushed().await.unwrap();
        folder = folder.restart_after(|dir| assert!(fs::metadata(dir.join("log")).unwrap().len() > 3 << 20));
    }
}

#[test]
fn deletes_that_are_paged_out_still_conflict() {
    let folder = long_file();
    let [mut early, mut late, mut unrelated] = [(); 3].map(|()| folder.begin());
    folder.run(&mut early, |it| delete_part(it, PARTS - 1)).unwrap();
    for number in 0..PARTS {
        folder.autocommit(|it| delete_part(it, number));
    }
    assert_eq!(folder.commit(early).unwrap_err().state, SqlState::SERIALIZATION_FAILURE);
    let refusal = folder.run(&mut late, |it| delete_part(it, PARTS - 2)).unwrap_err();
    assert_eq!(refusal.state, SqlState::SERIALIZATION_FAILURE);
    folder.run(&mut unrelated, |it| delete_part(it, PARTS)).unwrap();
    folder.commit(unrelated).unwrap();
    assert!(folder.rows().is_empty());
}

#[test]
fn a_transaction_cannot_read_a_snapshot_in_which_another_has_deleted_its_rows_too() {
    let folder = Folder::new();
    folder.autocommit(|it| insert(it, &[1, 2, 3, 4]));
    let mut txn = folder.begin();
    folder.run(&mut txn, |it| delete(it, |row| row <= 2)).unwrap();
    txn.snapshot = folder.autocommit(|it| delete(it, |row| row == 4));
    folder.store.reclaim(txn.snapshot, None);
    folder.store.tidy().unwrap();
    assert_eq!(folder.rows_seen_by(&txn), [3]);
    txn.snapshot = folder.autocommit(|it| delete(it, |row| row == 2));
    for _before_and_after_settling in 0..2 {
        let statement = folder.statement(txn.snapshot, Some(&txn.own)).unwrap();
        assert_eq!(statement.files(TABLE).err().unwrap().state, model::SqlState::SERIALIZATION_FAILURE);
        folder.store.reclaim(txn.snapshot, None);
        folder.store.tidy().unwrap();
    }
}

#[test]
fn a_transaction_commits_just_the_statements_that_count_though_they_are_paged_out() {
    let folder = long_file();
    let mut txn = folder.begin();
    for number in 0..PARTS {
        folder.run(&mut txn, |it| delete_part(it, number)).unwrap();
    }
    txn.own.earlier.remove_range(1..PARTS - 1);
    let commit = folder.commit(txn).unwrap();
    assert_eq!(deleted_at(&folder, commit), part(0) | part(PARTS - 1));
}

#[tokio::test]
async fn write_sets_that_were_rolled_back_leave_a_long_log_before_they_outgrow_its_checkpoint() {
    let folder = Folder::new();
    let rows = &many_rows(1)[..7000];
    for _ in 0..2 {
        for _ in 0..100 {
            let mut txn = folder.begin();
            folder.run(&mut txn, |it| insert(it, rows)).unwrap();
            folder.store.prepare(txn.own.txn, &txn.own.earlier).unwrap();
        }
        folder.store.refresh_log();
        folder.store.flushed().await.unwrap();
        folder.reclaim(CommitNumber(0));
    }
    folder.restart_after(|dir| assert!(fs::metadata(dir.join("log")).unwrap().len() < 1 << 20));
}

#[test]
fn a_store_with_too_many_files_refuses_more_and_takes_the_work_that_leaves_fewer() {
    let folder = Folder::new();
    folder.store.keep_within(61 << 10);
    let refusal = || {
        let Txn { own, snapshot } = folder.begin();
        folder.statement(snapshot, Some(&own)).unwrap().create_file(TABLE).err().map(|error| error.state)
    };
    for row in 0..40 {
        folder.autocommit(|it| insert(it, &[row]));
    }
    folder.reclaim(folder.autocommit(|it| insert(it, &[40])));
    assert_eq!(refusal(), Some(SqlState::PROGRAM_LIMIT_EXCEEDED));
    folder.autocommit(|it| delete(it, |row| row == 0));
    folder.reclaim(folder.autocommit(|it| compact(it, 100)));
    assert_eq!(refusal(), None);
    assert_eq!(folder.rows(), Vec::from_iter(1..=40));
}

#[test]
fn writers_are_held_back_until_what_they_left_behind_is_reclaimed() {
    let folder = Folder::new();
    folder.store.keep_within(64 << 20);
    let mut commits = 0;
    while !folder.store.holds_writers_back() {
        folder.autocommit(|it| (0..100).for_each(|row| insert(it, &[row])));
        commits += 1;
    }
    assert!((20..50).contains(&commits), "{commits}");
    let emptied = folder.autocommit(|it| delete(it, |_| true));
    folder.store.tidy().unwrap();
    assert!(folder.store.holds_writers_back() && folder.store.is_crowded());
    folder.reclaim(emptied);
    assert!(!folder.store.holds_writers_back() && !folder.store.is_crowded());
}
