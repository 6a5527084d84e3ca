//! A mirror that follows an open transaction can take it over, and no earlier primary's write set outlives that.

use std::sync::Arc;

use ledgerline_storage::{FileId, Statement, WriteSet};
use model::{Retry, SqlState, TxnId};
use protocol::CommitStore;

use crate::folder::{Folder, Txn, delete, insert, many_rows, rows_of};

fn mirror() -> Folder {
    let folder = Folder::new();
    folder.store.set_tenure(None);
    folder
}

fn begin_mirrored(primary: &Folder) -> Txn {
    let mut txn = primary.begin();
    txn.own.is_mirrored = true;
    txn
}

fn send_work(primary: &Folder, mirror: &Folder, txn: TxnId) {
    let through = primary.store.last_change(txn);
    while let Some(update) = primary.store.work_update(primary.tenure, txn, through) {
        let change = mirror.store.follow_work(&update).unwrap();
        assert_eq!(mirror.store.follow_work(&update).unwrap(), change, "a repeated call changes nothing");
        primary.store.note_acknowledged(txn, change);
    }
}

/// Inserts enough single rows to be bundled, and has the mirror follow each.
fn insert_crowd(primary: &Folder, mirror: &Folder, txn: &mut Txn) {
    for row in 0..256 {
        primary.run(txn, |statement| insert(statement, &[row])).unwrap();
        send_work(primary, mirror, txn.own.txn);
    }
}

fn bundle(primary: &Folder, txn: &mut Txn) {
    let merge = |statement: &Arc<Statement>| {
        let (_, files) = statement.begin_bundling().unwrap().expect("there is a crowd");
        insert(statement, &rows_of(files).unwrap());
    };
    primary.run(txn, merge).unwrap();
}

fn file_ids(writes: &WriteSet) -> Vec<FileId> {
    writes.files().map(|file| file.id).collect()
}

#[test]
fn each_mirror_in_turn_takes_over_bundles_deletes_and_savepoints() {
    let first = Folder::new();
    let mut second = mirror();
    let mut third = mirror();
    let mut txn = begin_mirrored(&first);
    insert_crowd(&first, &second, &mut txn);
    bundle(&first, &mut txn);
    first.run(&mut txn, |statement| delete(statement, |row| row >= 4)).unwrap();
    let savepoint = txn.own.earlier.clone();
    first.run(&mut txn, |statement| delete(statement, |row| row == 0)).unwrap();
    send_work(&first, &second, txn.own.txn);

    second.promote();
    assert_eq!(second.rows_seen_by(&txn), [1, 2, 3]);
    txn.own.earlier = savepoint;
    second.run(&mut txn, |statement| delete(statement, |row| row == 2)).unwrap();
    send_work(&second, &third, txn.own.txn);

    third.promote();
    third.commit(txn).unwrap();
    assert_eq!(third.rows(), [0, 1, 3]);
}

#[test]
fn a_mirror_that_missed_a_statement_fails_the_transaction_for_good() {
    let primary = Folder::new();
    let mut mirror = mirror();
    let mut txn = begin_mirrored(&primary);
    primary.run(&mut txn, |statement| insert(statement, &[1])).unwrap();
    send_work(&primary, &mirror, txn.own.txn);
    primary.run(&mut txn, |statement| insert(statement, &[2])).unwrap();
    let late = primary.store.work_update(primary.tenure, txn.own.txn, u64::MAX).unwrap();

    mirror.promote();
    assert!(mirror.store.follow_work(&late).is_err(), "a primary follows nobody");
    for error in [mirror.run(&mut txn, |_| {}).unwrap_err(), mirror.commit(txn).unwrap_err()] {
        assert_eq!((error.state, error.retry), (SqlState::SERIALIZATION_FAILURE, Retry::Never));
    }
}

#[test]
fn the_later_primarys_write_set_wins_in_either_order_and_after_a_restart() {
    let old = Folder::new();
    let mut new = mirror();
    let mut txn = begin_mirrored(&old);
    let id = txn.own.txn;
    insert_crowd(&old, &new, &mut txn);
    // The mirror never hears of this bundle.
    bundle(&old, &mut txn);
    let olds = old.store.prepare(id, &txn.own.earlier).unwrap();
    new.promote();
    let news = new.store.prepare(id, &txn.own.earlier).unwrap();
    assert_ne!(file_ids(&olds), file_ids(&news));

    assert_ne!(olds.digest().unwrap(), news.digest().unwrap());

    assert!(new.store.accept(olds).is_err());
    assert_eq!((&*old.store).label(id), Some(old.tenure));
    old.store.set_tenure(None);
    old.store.accept(news.clone()).unwrap();
    let old = old.restart_after(|_| {});
    assert_eq!((&*old.store).label(id), Some(new.tenure));

    // It is a primary again, and so makes the write set its own.
    assert_eq!(file_ids(&old.store.prepare(id, &txn.own.earlier).unwrap()), file_ids(&news));
    assert_eq!((&*old.store).label(id), Some(old.tenure));
    assert_eq!((&*old.store).digest(id), news.digest().ok(), "neither a label nor a restart changes the digest");
}

#[test]
fn a_statement_that_outlasts_its_transaction_does_not_begin_the_work_anew() {
    let primary = Folder::new();
    let txn = begin_mirrored(&primary);
    let statement = primary.statement(txn.snapshot, Some(&txn.own)).unwrap();
    insert(&statement, &[1]);
    primary.reclaim(txn.snapshot);
    assert!(statement.finish().is_err());
    assert_eq!(primary.store.last_change(txn.own.txn), 0);
}

#[test]
fn a_mirror_goes_on_from_the_rounds_that_it_has_and_refuses_to_go_on_from_others() {
    let primary = Folder::new();
    let mut mirror = mirror();
    let mut txn = primary.begin();
    let first = txn.own.current.0;
    let attempt = primary.statement(primary.store.applied(), Some(&txn.own)).unwrap();
    for row in 0..3 {
        insert(&attempt, &[row]);
        attempt.end_round(true).unwrap();
        if row < 2 {
            send_work(&primary, &mirror, txn.own.txn);
        }
    }

    mirror.promote();
    txn.own.current.0 = first + 10;
    let attempt = mirror.statement(mirror.store.applied(), Some(&txn.own)).unwrap();
    assert_eq!(attempt.continue_after(&(first..first + 3).collect()).unwrap_err().retry, Retry::WithoutCheckpoints);
    attempt.continue_after(&[first].into()).unwrap();
    insert(&attempt, &[1, 2]);
    attempt.finish().unwrap();
    txn.own.earlier.extend([first, first + 10]);
    mirror.commit(txn).unwrap();
    assert_eq!(mirror.rows(), [0, 1, 2]);
}

#[test]
fn two_rounds_may_not_delete_from_one_file() {
    let folder = Folder::new();
    folder.autocommit(|statement| insert(statement, &[1, 2]));
    let attempt = folder.statement(folder.store.applied(), Some(&folder.begin().own)).unwrap();
    delete(&attempt, |row| row == 1);
    attempt.end_round(true).unwrap();
    delete(&attempt, |row| row == 2);
    assert_eq!(attempt.finish().unwrap_err().state, SqlState::INTERNAL_ERROR);
}

#[test]
fn an_abandoned_statement_loses_its_files_and_can_never_count() {
    let primary = Folder::new();
    let mut mirror = mirror();
    let mut txn = begin_mirrored(&primary);
    primary.run(&mut txn, |statement| insert(statement, &[1])).unwrap();
    let counted = txn.own.earlier.clone();
    primary.run(&mut txn, |statement| insert(statement, &many_rows(0))).unwrap();
    let abandoned = &txn.own.earlier - &counted;

    // The mirror hears first, and follows the primary without the files.
    mirror.store.abandon(txn.own.txn, &abandoned);
    send_work(&primary, &mirror, txn.own.txn);
    assert_eq!(primary.data_files().len(), 1);
    primary.store.abandon(txn.own.txn, &abandoned);
    primary.store.tidy().unwrap();
    assert_eq!(primary.data_files().len(), 0);
    let error = primary.store.prepare(txn.own.txn, &txn.own.earlier).unwrap_err();
    assert_eq!(error.state, SqlState::SERIALIZATION_FAILURE);

    txn.own.earlier = counted;
    primary.run(&mut txn, |statement| insert(statement, &[2])).unwrap();
    send_work(&primary, &mirror, txn.own.txn);
    mirror.promote();
    assert!(mirror.store.prepare(txn.own.txn, &abandoned).is_err());
    mirror.commit(txn).unwrap();
    assert_eq!(mirror.rows(), [1, 2]);
}
