//! A table of many files is listed in groups, which snapshots share.

use std::collections::BTreeMap;
use std::sync::Arc;

use columnar::{FileList, GROUP_LENGTH};
use roaring::RoaringBitmap;

use crate::folder::{Folder, TABLE, compact, delete, insert, patch};

/// File `n` has the rows `2n` and `2n + 1`.
fn with_files(count: i64) -> Folder {
    let folder = Folder::new();
    for first in (0..count).step_by(50) {
        folder.autocommit(|it| (first..count.min(first + 50)).for_each(|file| insert(it, &[2 * file, 2 * file + 1])));
    }
    folder
}

/// How many of the later list's files had to be listed again.
fn listed_again(earlier: &FileList, later: &FileList) -> usize {
    let is_shared = |group| earlier.groups().any(|(_, other)| Arc::ptr_eq(group, other));
    later.groups().filter(|(_, group)| !is_shared(group)).map(|(_, group)| group.items.len()).sum()
}

#[test]
fn an_update_lists_only_two_groups_again_in_its_transaction_after_it_and_for_older_snapshots() {
    let folder = with_files(10 * GROUP_LENGTH as i64 + 5);
    let snapshot = folder.store.applied();
    let before = folder.files_at(snapshot).unwrap();
    let mut txn = folder.begin();
    let update = |it: &_| {
        insert(it, &[-1]);
        it.delete(TABLE, BTreeMap::from([(200, RoaringBitmap::from([0]))])).unwrap();
    };
    folder.run(&mut txn, update).unwrap();
    let own = folder.statement(txn.snapshot, Some(&txn.own)).unwrap().files(TABLE).unwrap();
    assert_eq!(listed_again(&before, &own), GROUP_LENGTH + 1);
    let after = folder.files_at(folder.commit(txn).unwrap()).unwrap();
    assert_eq!(listed_again(&before, &after), GROUP_LENGTH + 6);
    assert_eq!(listed_again(&after, &folder.files_at(snapshot).unwrap()), GROUP_LENGTH + 5);
}

#[test]
fn every_snapshot_keeps_its_rows_while_files_come_change_move_and_go() {
    let folder = with_files(200);
    let mut rows: Vec<i64> = (0..400).collect();
    let mut history = Vec::new();
    for step in 0..24 {
        let chosen = rows[step * 131 % rows.len()];
        let fresh = 1000 + 2 * step as i64;
        let commit = folder.autocommit(|it| match step % 8 {
            0 | 4 => delete(it, |row| row == chosen),
            1 | 5 => delete(it, |row| row / 2 == chosen / 2),
            2 => patch(it, |row| (row == chosen).then_some(fresh)),
            3 | 6 => insert(it, &[fresh]),
            _ => compact(it, 2),
        });
        match step % 8 {
            0 | 2 | 4 => rows.retain(|row| *row != chosen),
            1 | 5 => rows.retain(|row| row / 2 != chosen / 2),
            _ => {}
        }
        rows.extend([2, 3, 6].contains(&(step % 8)).then_some(fresh));
        history.push((commit, rows.clone()));
        if history.len() > 4 && step % 3 == 0 {
            history.drain(..3);
            folder.reclaim(history[0].0);
        }
        for (commit, expected) in history.iter().chain(history.iter().rev()) {
            let mut seen = folder.rows_at(*commit);
            seen.sort_unstable();
            assert_eq!(&seen, expected, "at {commit}, after step {step}");
        }
    }
}
