//! Deletes that race with sorts and with patches.

use std::collections::BTreeSet;

use model::{CommitNumber, Since, SqlState};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::folder::{Folder, TABLE, compact, delete, insert, many_rows, patch, rows_of, sort};

fn set_of(rows: Vec<i64>) -> BTreeSet<i64> {
    let set: BTreeSet<_> = rows.iter().copied().collect();
    assert_eq!(set.len(), rows.len(), "a row is there twice");
    set
}

fn superseded_since(folder: &Folder, snapshot: CommitNumber) -> BTreeSet<i64> {
    let statement = folder.statement(snapshot, Some(&folder.begin().own)).unwrap();
    set_of(rows_of(statement.files_since(TABLE, Since::Superseded).unwrap()).unwrap())
}

/// Rewrites and deletes begin at one time and commit at another, with anything in between.
#[test]
fn no_row_is_lost_or_comes_back_through_any_history() {
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut folder = Folder::new();
        let mut rows = BTreeSet::new();
        let mut compaction = None;
        let mut deletion = None;
        for step in 0..150 {
            let modulus = random.random_range(1..20);
            match (random.random_range(0..10), &mut compaction, &mut deletion) {
                (0 | 4, None, _) => {
                    let rewrite = if random.random_bool(0.8) { sort } else { compact };
                    folder.run(compaction.insert(folder.begin()), |it| rewrite(it, 3 * modulus as usize)).unwrap();
                }
                (0 | 4, Some(_), _) => drop(folder.commit(compaction.take().unwrap()).unwrap()),
                (1, _, None) => {
                    let doomed: BTreeSet<_> = rows.iter().copied().filter(|row| row % 23 == modulus).collect();
                    let (txn, doomed) = deletion.insert((folder.begin(), doomed));
                    folder.run(txn, |it| delete(it, |row| doomed.contains(&row))).unwrap();
                }
                (1, _, Some(_)) => {
                    let (txn, doomed) = deletion.take().unwrap();
                    let has_conflict = !doomed.is_subset(&rows);
                    assert_eq!(folder.commit(txn).is_err(), has_conflict, "seed {seed}, step {step}");
                    rows.retain(|row| has_conflict || !doomed.contains(row));
                }
                (2, ..) if modulus > 8 => {
                    folder.autocommit(|it| delete(it, |row| row % modulus == 0));
                    rows.retain(|row| row % modulus != 0);
                }
                (3, None, None) => {
                    folder.reclaim(CommitNumber(folder.store.applied().0.saturating_sub(modulus as u64)));
                    folder = if modulus > 10 { folder.restart_after(|_| {}) } else { folder };
                }
                (5 | 6, ..) => {
                    let mut txn = folder.begin();
                    for remainder in 0..random.random_range(1..4) {
                        let new_value = |row: i64| (row % 31 == modulus + remainder).then_some(row + 1_000_000);
                        folder.run(&mut txn, |it| patch(it, new_value)).unwrap();
                        rows = rows.into_iter().map(|row| new_value(row).unwrap_or(row)).collect();
                        if random.random_bool(0.3) {
                            folder.run(&mut txn, |it| delete(it, |row| row % 37 == modulus)).unwrap();
                            rows.retain(|row| row % 37 != modulus);
                        }
                    }
                    folder.commit(txn).unwrap();
                }
                _ => {
                    let new: Vec<_> = (0..modulus).map(|row| step * 100 + row).collect();
                    folder.autocommit(|it| insert(it, &new));
                    rows.extend(new);
                }
            }
            assert_eq!(set_of(folder.rows()), rows, "seed {seed}, step {step}");
            if let Some((txn, _)) = &deletion {
                let changed = &set_of(folder.rows_at(txn.snapshot)) - &rows;
                assert_eq!(superseded_since(&folder, txn.snapshot), changed, "seed {seed}, step {step}");
            }
        }
    }
}

#[test]
fn deletes_follow_a_permutation_that_is_on_the_disk() {
    let folder = Folder::new();
    (0..8).for_each(|seed| _ = folder.autocommit(|it| insert(it, &many_rows(seed))));
    let mut rows = set_of(folder.rows());
    let [mut sorting, mut late] = [(); 2].map(|()| folder.begin());
    folder.run(&mut sorting, |it| sort(it, 70_000)).unwrap();
    folder.autocommit(|it| delete(it, |row| row.rem_euclid(7) == 0));
    folder.commit(sorting).unwrap();
    folder.run(&mut late, |it| delete(it, |row| row.rem_euclid(7) == 1)).unwrap();
    folder.commit(late).unwrap();
    rows.retain(|row| row.rem_euclid(7) > 1);
    assert_eq!(set_of(folder.rows()), rows);
}

#[test]
fn a_delete_that_needs_a_forgotten_permutation_fails_rather_than_take_another_row() {
    let folder = Folder::new();
    let rows = many_rows(1);
    folder.autocommit(|it| insert(it, &rows));
    let before = folder.store.applied();
    folder.autocommit(|it| sort(it, rows.len()));
    let folder = folder.restart_after(|_| {});
    let mut late = folder.begin();
    late.snapshot = before;
    folder.run(&mut late, |it| delete(it, |row| row == rows[1])).unwrap();
    assert_eq!(folder.commit(late).unwrap_err().state, SqlState::SERIALIZATION_FAILURE);
    assert_eq!(set_of(folder.rows()), set_of(rows));
}

#[test]
fn a_base_is_kept_and_missed_for_as_long_as_a_patch_needs_it() {
    let folder = Folder::new();
    let rows = many_rows(1);
    folder.autocommit(|it| insert(it, &rows));
    let [base] = folder.data_files().try_into().unwrap();
    folder.autocommit(|it| patch(it, |row| (row == rows[0]).then_some(0)));
    folder.reclaim(folder.autocommit(|it| patch(it, |row| (row == rows[1]).then_some(1))));
    assert_eq!(folder.data_files().len(), 2, "the base and the second patch");
    let folder = folder.restart_after(|_| {});
    assert_eq!(folder.rows(), [&[0, 1], &rows[2..]].concat());

    let bytes = std::fs::read(&base).unwrap();
    let folder = folder.restart_after(|_| std::fs::remove_file(&base).unwrap());
    folder.reclaim(folder.store.applied());
    assert_eq!(folder.store.file_counts().missing, 1);
    let folder = folder.restart_after(|_| std::fs::write(&base, bytes).unwrap());
    folder.reclaim(folder.autocommit(|it| delete(it, |_| true)));
    assert!(folder.data_files().is_empty());
}

/// With a bit for each row, an UPDATE of a whole large table would pass the limit on a write set.
#[test]
fn a_patch_of_every_row_has_a_small_write_set() {
    let folder = Folder::new();
    let rows: Vec<_> = (0..10).flat_map(many_rows).collect();
    folder.autocommit(|it| insert(it, &rows));
    let mut txn = folder.begin();
    folder.run(&mut txn, |it| patch(it, |row| Some(!row))).unwrap();
    let writes = folder.store.prepare(txn.own.txn, &txn.own.earlier).unwrap();
    let bytes = model::codec::encoded_size(&*writes);
    assert!(bytes < 1000, "{bytes} bytes");
}
