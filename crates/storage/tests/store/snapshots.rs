//! What statements see, and what is reclaimed behind them.

use std::collections::BTreeMap;

use ledgerline_storage::Condition;
use model::{CommitNumber, SqlState};
use protocol::LiveStorages;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::folder::{Folder, compact, delete, insert, many_rows, rows_of};

#[test]
fn a_transaction_sees_exactly_the_statements_that_it_names_and_nobody_else_sees_any() {
    let folder = Folder::new();
    folder.autocommit(|it| insert(it, &[1, 2]));
    let mut txn = folder.begin();
    folder.run(&mut txn, |it| insert(it, &[3, 4])).unwrap();
    folder.run(&mut txn, |it| delete(it, |row| row % 2 == 0)).unwrap();
    folder.run(&mut txn, |it| delete(it, |row| row == 1)).unwrap();
    assert_eq!(folder.rows_seen_by(&txn), [3]);
    assert_eq!(folder.rows(), [1, 2]);
    txn.own.earlier.remove(2);
    assert_eq!(folder.rows_seen_by(&txn), [1, 3]);
    folder.commit(txn).unwrap();
    assert_eq!(folder.rows(), [1, 3]);
}

#[test]
fn a_transaction_whose_work_was_lost_fails_rather_than_commit_the_rest() {
    let folder = Folder::new();
    let mut txn = folder.begin();
    folder.run(&mut txn, |it| insert(it, &[1])).unwrap();
    let folder = folder.restart_after(|_| {});
    assert_eq!(folder.run(&mut txn, |it| insert(it, &[2])).unwrap_err().state, SqlState::SERIALIZATION_FAILURE);
    assert_eq!(folder.commit(txn).unwrap_err().state, SqlState::SERIALIZATION_FAILURE);
}

#[test]
fn the_second_transaction_to_delete_a_row_fails_even_if_compaction_moved_it() {
    let folder = Folder::new();
    folder.autocommit(|it| insert(it, &[1, 2]));
    folder.autocommit(|it| insert(it, &[3, 4]));
    let [mut early, mut late, mut unrelated] = [(); 3].map(|()| folder.begin());
    folder.run(&mut early, |it| delete(it, |row| row == 3)).unwrap();
    folder.autocommit(|it| compact(it, 3));
    folder.autocommit(|it| delete(it, |row| row == 3));

    assert_eq!(folder.commit(early).unwrap_err().state, SqlState::SERIALIZATION_FAILURE);
    assert_eq!(
        folder.run(&mut late, |it| delete(it, |row| row == 3)).unwrap_err().state,
        SqlState::SERIALIZATION_FAILURE
    );
    folder.run(&mut unrelated, |it| delete(it, |row| row == 4)).unwrap();
    folder.commit(unrelated).unwrap();
    assert_eq!(folder.rows(), [1, 2]);
}

#[test]
fn of_two_compactions_of_the_same_files_the_second_fails() {
    let folder = Folder::new();
    folder.autocommit(|it| insert(it, &[1]));
    folder.autocommit(|it| insert(it, &[2]));
    let mut second = folder.begin();
    folder.run(&mut second, |it| compact(it, 10)).unwrap();
    folder.autocommit(|it| compact(it, 10));
    assert!(folder.commit(second).is_err());
}

/// Compactions and deletes begin at one time and commit at another, with anything in between.
#[test]
fn every_snapshot_keeps_its_rows_and_their_order_through_any_history() {
    for seed in 0..30 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut folder = Folder::new();
        let (mut rows, mut history) = (Vec::new(), BTreeMap::from([(CommitNumber(0), Vec::new())]));
        let (mut compaction, mut deletion) = (None, None);
        for step in 0..150 {
            let modulus = random.random_range(1..20);
            match (random.random_range(0..8), &mut compaction, &mut deletion) {
                (0, None, _) => {
                    let txn = compaction.insert(folder.begin());
                    folder.run(txn, |it| compact(it, modulus as usize)).unwrap();
                }
                (0, Some(_), _) => drop(folder.commit(compaction.take().unwrap()).unwrap()),
                (1, _, None) => {
                    let doomed: Vec<_> = rows.iter().copied().filter(|row| row % modulus == step % modulus).collect();
                    let (txn, doomed) = deletion.insert((folder.begin(), doomed));
                    folder.run(txn, |it| delete(it, |row| doomed.contains(&row))).unwrap();
                }
                (1, _, Some(_)) => {
                    let (txn, doomed) = deletion.take().unwrap();
                    let has_conflict = !doomed.iter().all(|row| rows.contains(row));
                    assert_eq!(folder.commit(txn).is_err(), has_conflict, "seed {seed}");
                    rows.retain(|row| has_conflict || !doomed.contains(row));
                }
                (2, ..) if modulus > 8 => {
                    folder.autocommit(|it| delete(it, |row| row % modulus == 0));
                    rows.retain(|row| row % modulus != 0);
                }
                (3, None, None) => {
                    let horizon = CommitNumber(folder.store.applied().0.saturating_sub(modulus as u64));
                    history.retain(|commit, _| *commit >= horizon);
                    folder.reclaim(horizon);
                    folder = if modulus > 10 { folder.restart_after(|_| {}) } else { folder };
                }
                _ => {
                    let new: Vec<_> = (0..modulus).map(|row| step * 100 + row).collect();
                    folder.autocommit(|it| insert(it, &new));
                    rows.extend(new);
                }
            }
            history.insert(folder.store.applied(), rows.clone());
            for (commit, rows) in history.iter().rev().step_by(7).take(3) {
                assert_eq!(folder.rows_at(*commit), *rows, "seed {seed}, step {step}, commit {commit}");
            }
        }
    }
}

#[test]
fn a_thousand_single_row_statements_become_a_few_files_and_can_still_be_rolled_back() {
    let folder = Folder::new();
    let mut txn = folder.begin();
    for row in 0..1024 {
        folder.run(&mut txn, |it| insert(it, &[row])).unwrap();
        let bundling = folder.statement(txn.snapshot, Some(&txn.own)).unwrap();
        if let Some((_, files)) = bundling.begin_bundling().unwrap() {
            insert(&bundling, &rows_of(files).unwrap());
            bundling.finish().unwrap();
        }
    }
    txn.own.earlier.remove_range(300..800);
    folder.run(&mut txn, |it| delete(it, |row| row < 10)).unwrap();
    let commit = folder.commit(txn).unwrap();
    assert_eq!(folder.rows(), (10..300).chain(800..1024).collect::<Vec<_>>());
    assert_eq!(folder.files_at(commit).unwrap().len(), 3);
}

#[test]
fn a_cancelled_statement_that_is_still_bundling_does_not_take_files_from_under_the_next() {
    let folder = Folder::new();
    let mut txn = folder.begin();
    (0..256).for_each(|row| folder.run(&mut txn, |it| insert(it, &[row])).unwrap());
    let cancelled = folder.statement(txn.snapshot, Some(&txn.own)).unwrap();
    let (_, files) = cancelled.begin_bundling().unwrap().unwrap();
    txn.own.current = txn.own.current.next();
    folder.run(&mut txn, |it| delete(it, |row| row > 1)).unwrap();
    insert(&cancelled, &rows_of(files).unwrap());
    cancelled.finish().unwrap();
    folder.commit(txn).unwrap();
    assert_eq!(folder.rows(), [0, 1]);
}

#[test]
fn a_file_is_removed_only_once_the_horizon_passes_it() {
    let folder = Folder::new();
    let before = folder.autocommit(|it| insert(it, &many_rows(1)));
    let after = folder.autocommit(|it| delete(it, |_| true));
    folder.reclaim(before);
    assert_eq!(folder.rows_at(before), many_rows(1));
    folder.reclaim(after);
    assert!(folder.data_files().is_empty());
    assert!(folder.files_at(before).is_err(), "an older snapshot is refused, not shown an empty table");
}

#[test]
fn an_open_transactions_files_are_kept_and_an_ended_ones_removed() {
    let folder = Folder::new();
    folder.run(&mut folder.begin(), |it| insert(it, &many_rows(1))).unwrap();
    folder.store.tidy().unwrap();
    assert_eq!(folder.data_files().len(), 1);
    folder.reclaim(CommitNumber(0));
    assert!(folder.data_files().is_empty());
}

#[test]
fn a_dropped_table_gives_its_disk_back_and_is_not_missed_after_a_restart() {
    let folder = Folder::new();
    let commit = folder.autocommit(|it| insert(it, &many_rows(1)));
    folder.store.reclaim(commit.next(), Some(&LiveStorages { sweep: 1, ..LiveStorages::default() }));
    folder.reclaim(commit.next());
    assert!(folder.data_files().is_empty());
    let folder = folder.restart_after(|_| {});
    assert!(folder.store.files_that_are(Condition::Missing).is_empty());
    assert!(folder.files_at(commit).is_err());
}

#[test]
fn a_transaction_that_the_horizon_has_passed_still_cannot_delete_a_row_twice() {
    let folder = Folder::new();
    folder.autocommit(|it| insert(it, &[1, 2]));
    let mut late = folder.begin();
    folder.run(&mut late, |it| delete(it, |row| row == 1)).unwrap();
    folder.store.reclaim(folder.autocommit(|it| delete(it, |row| row == 1)), None);
    folder.store.tidy().unwrap();
    assert_eq!(folder.commit(late).unwrap_err().state, SqlState::SERIALIZATION_FAILURE);
}
