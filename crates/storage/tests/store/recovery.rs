//! Restarts, damage, and catching up from another copy.

use std::fs;
use std::sync::Arc;

use ledgerline_storage::{Condition, FileCounts, Identity, Recovered, Store};
use model::{Claim, ClusterId, CommitNumber, SegmentId, SqlState, StorageId};
use protocol::CommitStore;

use crate::folder::{Folder, IDENTITY, TABLE, compact, delete, insert, many_rows, rows_of};

#[tokio::test]
async fn a_prepared_transaction_survives_a_restart_and_can_then_commit() {
    let folder = Folder::new();
    let mut txn = folder.begin();
    folder.run(&mut txn, |it| insert(it, &[1, 2])).unwrap();
    folder.store.prepare(txn.own.txn, &txn.own.earlier).unwrap();
    folder.store.flushed().await.unwrap();
    // Only what is in the file by now, not what a clean stop would add.
    let log = fs::read(folder.dir.path().join("log")).unwrap();
    let folder = folder.restart_after(|dir| fs::write(dir.join("log"), log).unwrap());
    assert!(folder.rows().is_empty());
    assert!((&*folder.store).commit(CommitNumber(1), txn.own.txn));
    assert_eq!(folder.rows(), [1, 2]);
}

#[test]
fn a_log_damaged_or_cut_anywhere_opens_as_an_earlier_state_and_carries_on() {
    let mut folder = Folder::new();
    for row in 0..4 {
        folder.autocommit(|it| insert(it, &[row]));
    }
    let mut log = Vec::new();
    folder = folder.restart_after(|dir| log = fs::read(dir.join("log")).unwrap());
    for position in (0..log.len()).step_by(13) {
        let mut flipped = log.clone();
        flipped[position] ^= 0x40;
        for damaged in [&flipped[..], &log[..position]] {
            folder = folder.restart_after(|dir| fs::write(dir.join("log"), damaged).unwrap());
            let kept = folder.store.applied().0 as i64;
            assert!(kept < 4, "damage at {position} went unseen");
            folder.autocommit(|it| insert(it, &[kept]));
            folder = folder.restart_after(|_| {});
            assert_eq!(folder.rows(), (0..=kept).collect::<Vec<_>>());
        }
    }
}

#[tokio::test]
async fn the_log_stays_short_however_many_commits_pass_through_it() {
    let folder = Folder::new();
    let rows = &many_rows(1)[..7000];
    for round in 0..400 {
        let commit = folder.autocommit(|it| {
            delete(it, |_| true);
            insert(it, &rows[round..]);
        });
        folder.store.flushed().await.unwrap();
        folder.reclaim(commit);
    }
    assert!(folder.data_files().is_empty(), "the rows were meant to go through the log");
    let folder = folder.restart_after(|dir| assert!(fs::metadata(dir.join("log")).unwrap().len() < 5 << 20));
    assert_eq!(folder.rows(), rows[399..]);
}

#[test]
fn a_folder_of_another_cluster_or_segment_is_refused_untouched() {
    let folder = Folder::new();
    folder.autocommit(|it| insert(it, &[1]));
    let folder = folder.restart_after(|dir| {
        for other in [Identity { cluster: ClusterId(2), ..IDENTITY }, Identity { segment: SegmentId(1), ..IDENTITY }] {
            let error = Store::open(dir, other, Box::new(|_, _, _, _| unreachable!())).err().unwrap();
            assert_eq!(error.state, SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE);
        }
    });
    assert_eq!(folder.rows(), [1]);
}

#[test]
fn a_file_that_is_gone_or_cut_short_counts_as_missing() {
    let folder = Folder::new();
    for seed in 0..3 {
        folder.autocommit(|it| insert(it, &many_rows(seed)));
    }
    let files = folder.data_files();
    let folder = folder.restart_after(|_| {
        fs::remove_file(&files[0]).unwrap();
        fs::write(&files[1], b"short").unwrap();
    });
    assert_eq!(folder.store.files_that_are(Condition::Missing).len(), 2);
}

#[test]
fn a_damaged_block_is_read_from_the_other_copy_and_is_an_error_without_one() {
    let folder = Folder::new();
    let commit = folder.autocommit(|it| insert(it, &many_rows(1)));
    let path = folder.data_files().remove(0);
    let sound = bytes::Bytes::from(fs::read(&path).unwrap());
    let mut damaged = sound.to_vec();
    damaged[5000] ^= 1;
    let alone = folder.restart_after(|_| fs::write(&path, damaged).unwrap());
    assert_eq!(rows_of(alone.files_at(commit).unwrap()).unwrap_err().state, SqlState::DATA_CORRUPTED);

    let other_copy = move |_: &_, offset, length, _| Ok(sound.slice(offset as usize..offset as usize + length));
    let mirrored = Folder::open(alone.close(), Box::new(other_copy));
    assert_eq!(mirrored.rows(), many_rows(1));
    let [file] = &mirrored.store.files_that_are(Condition::Damaged)[..] else { panic!("no repair was asked for") };
    assert!(!mirrored.store.files().verify(file));
}

#[test]
fn a_file_that_is_damaged_and_cannot_be_linked_is_cloned_from_the_other_copy() {
    let clone = StorageId(8);
    let folder = Folder::new();
    folder.autocommit(|it| insert(it, &many_rows(1)));
    let path = folder.data_files().remove(0);
    let sound = bytes::Bytes::from(fs::read(&path).unwrap());
    let damaged = vec![0; sound.len() + 1];
    let other_copy = move |_: &_, offset, length, _| Ok(sound.slice(offset as usize..offset as usize + length));
    let folder = Folder::open(folder.close(), Box::new(other_copy));
    fs::write(&path, damaged).unwrap();

    let commit = folder.autocommit(|it| _ = it.clone_storages(&[(TABLE, clone)]).unwrap());
    assert_eq!(rows_of(folder.statement(commit, None).unwrap().files(clone).unwrap()).unwrap(), many_rows(1));
    assert_eq!(folder.store.files_that_are(Condition::Damaged).len(), 1, "a repair is asked for");
}

#[test]
fn an_old_copy_adopts_a_newer_manifest_and_lacks_only_the_new_files() {
    let current = Folder::new();
    current.autocommit(|it| insert(it, &many_rows(1)));
    let old = Folder::new().restart_after(|dir| {
        let file = current.data_files().remove(0);
        fs::copy(&file, dir.join("files").join(file.file_name().unwrap())).unwrap();
    });
    current.autocommit(|it| delete(it, |row| row % 100 == 0));
    current.autocommit(|it| insert(it, &many_rows(2)));
    let current = current.restart_after(|_| {});

    old.store.adopt(Recovered::from_log(&current.dir.path().join("log"), &old.store).unwrap().unwrap());
    let old = old.restart_after(|_| {});
    let [missing] = &old.store.files_that_are(Condition::Missing)[..] else { panic!("exactly one file is new") };
    let mut draft = old.store.files().draft(Claim::Load).unwrap();
    draft.append(&fs::read(current.dir.path().join("files").join(missing.id.to_string())).unwrap()).unwrap();
    assert_eq!(draft.checksum(), missing.checksum);
    draft.publish(missing.id).unwrap();
    assert_eq!(old.rows(), current.rows());

    old.autocommit(|it| compact(it, 50_000));
    old.store.adopt(Recovered::from_log(&current.dir.path().join("log"), &old.store).unwrap().unwrap());
    assert_eq!(old.store.applied(), CommitNumber(4), "a manifest never goes back");
}

#[test]
fn a_copy_that_applies_a_commit_below_its_horizon_does_not_wait_for_the_files_that_it_removed() {
    let current = Folder::new();
    current.autocommit(|it| insert(it, &many_rows(1)));
    let current = current.restart_after(|_| {});
    let tail = Folder::new();
    let manifest = Recovered::from_log(&current.dir.path().join("log"), &tail.store).unwrap().unwrap();

    let mut txn = current.begin();
    current.run(&mut txn, |it| delete(it, |_| true)).unwrap();
    let id = txn.own.txn;
    tail.store.accept(current.store.prepare(id, &txn.own.earlier).unwrap()).unwrap();
    let commit = current.commit(txn).unwrap();
    tail.store.reclaim(commit, None);
    tail.store.adopt(manifest);
    assert!(protocol::CommitStore::commit(&mut &*tail.store, commit, id));
    tail.store.reclaim(commit, None);
    assert_eq!(tail.store.file_counts(), FileCounts::default());
}

#[test]
fn a_fetched_manifest_takes_no_memory_for_the_files_and_deletes_that_the_copy_has() {
    let current = Folder::new();
    current.autocommit(|it| insert(it, &[1, 2, 3]));
    let common = current.autocommit(|it| delete(it, |row| row == 1));
    let current = current.restart_after(|_| {});
    let old = Folder::new().restart_after(|dir| _ = fs::copy(current.dir.path().join("log"), dir.join("log")).unwrap());
    current.autocommit(|it| delete(it, |row| row == 2));
    let current = current.restart_after(|_| {});

    let before = old.files_at(common).unwrap();
    old.store.adopt(Recovered::from_log(&current.dir.path().join("log"), &old.store).unwrap().unwrap());
    let after = old.files_at(common).unwrap();
    assert!(Arc::ptr_eq(&before[0].summary, &after[0].summary));
    assert!(Arc::ptr_eq(&before[0].deleted.recent[0], &after[0].deleted.recent[0]));
    assert_eq!(old.rows(), [3]);
}

#[tokio::test]
async fn nothing_is_acknowledged_into_a_folder_that_has_been_removed() {
    let folder = Folder::new();
    fs::remove_dir_all(folder.dir.path()).unwrap();
    folder.autocommit(|it| insert(it, &[1]));
    assert!(folder.store.flushed().await.is_err());
    assert!(folder.store.tidy().is_err());
}

#[test]
fn a_file_lost_between_prepare_and_commit_counts_as_missing() {
    let folder = Folder::new();
    let mut txn = folder.begin();
    folder.run(&mut txn, |it| insert(it, &many_rows(1))).unwrap();
    folder.store.prepare(txn.own.txn, &txn.own.earlier).unwrap();
    let file = folder.data_files().remove(0);
    let folder = folder.restart_after(|_| fs::remove_file(file).unwrap());
    assert_eq!(folder.store.file_counts(), FileCounts::default());
    folder.commit(txn).unwrap();
    assert_eq!(folder.store.files_that_are(Condition::Missing).len(), 1);
}

#[tokio::test]
async fn a_log_damaged_under_a_running_copy_is_made_sound_before_another_reads_it() {
    let folder = Folder::new();
    let commit = folder.autocommit(|it| insert(it, &[1]));
    folder.store.flushed().await.unwrap();
    let log = folder.dir.path().join("log");
    fs::write(&log, b"damaged").unwrap();
    folder.store.refresh_log();
    folder.store.flushed().await.unwrap();
    assert_eq!(Recovered::from_log(&log, &folder.store).unwrap().unwrap().applied(), commit);
}

#[test]
fn a_transaction_whose_file_was_lost_after_one_prepare_is_not_accepted_in_the_next() {
    let folder = Folder::new();
    let mut txn = folder.begin();
    folder.run(&mut txn, |it| insert(it, &many_rows(1))).unwrap();
    let writes = folder.store.prepare(txn.own.txn, &txn.own.earlier).unwrap();
    folder.store.accept(writes.clone()).unwrap();
    let file = folder.data_files().remove(0);
    let folder = folder.restart_after(|_| fs::remove_file(file).unwrap());
    assert!(folder.store.accept(writes).is_err());
}
