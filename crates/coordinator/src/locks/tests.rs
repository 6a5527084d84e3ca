use std::hash::Hasher;

use futures::FutureExt;
use futures::future::BoxFuture;
use model::LockMode::{Append, Exclusive, Modify};
use model::{CommitNumber, Term};

use super::*;

type Request<'a> = BoxFuture<'a, Result<()>>;

fn txn(sequence: u64) -> TxnId {
    TxnId { term: Term(1), sequence }
}

fn holds(locks: &LockManager, sequence: u64, object: u32, mode: LockMode) {
    assert_eq!(locks.acquire(txn(sequence), ObjectId(object), mode).now_or_never(), Some(Ok(())));
}

fn waits(locks: &LockManager, sequence: u64, object: u32, mode: LockMode) -> Request<'_> {
    let mut request = locks.acquire(txn(sequence), ObjectId(object), mode).boxed();
    assert_eq!((&mut request).now_or_never(), None);
    request
}

fn deadlocks(locks: &LockManager, sequence: u64, object: u32, mode: LockMode) {
    let refusal = locks.acquire(txn(sequence), ObjectId(object), mode).now_or_never().unwrap().unwrap_err();
    assert_eq!(refusal.state, SqlState::DEADLOCK_DETECTED);
}

fn is_granted(request: &mut Request) -> bool {
    request.now_or_never() == Some(Ok(()))
}

#[test]
fn appenders_share_a_table_with_one_modifier() {
    let locks = LockManager::default();
    holds(&locks, 1, 7, Append);
    holds(&locks, 2, 7, Modify);
    let mut second = waits(&locks, 3, 7, Modify);
    holds(&locks, 4, 7, Append);
    locks.release_all(txn(2));
    assert!(is_granted(&mut second));
}

#[test]
fn writers_of_different_partitions_share_a_table_and_keep_out_a_writer_of_all() {
    let locks = LockManager::default();
    holds(&locks, 1, 7, Modify.intention());
    holds(&locks, 2, 7, Modify.intention());
    holds(&locks, 3, 7, Append);
    let mut truncation = waits(&locks, 4, 7, Exclusive.intention());
    locks.release_all(txn(3));
    assert!(is_granted(&mut truncation));
    let _all = waits(&locks, 5, 7, Modify);
}

#[test]
fn later_appenders_cannot_starve_a_drop_but_a_holder_passes_it() {
    let locks = LockManager::default();
    holds(&locks, 1, 7, Append);
    let mut drop_table = waits(&locks, 2, 7, Exclusive);
    let mut late = waits(&locks, 3, 7, Append);
    holds(&locks, 1, 7, Modify);
    locks.release_all(txn(1));
    assert!(is_granted(&mut drop_table));
    assert!(!is_granted(&mut late));
}

#[test]
fn a_cancelled_waiter_stops_blocking_those_behind_it() {
    let locks = LockManager::default();
    holds(&locks, 1, 7, Append);
    let cancelled = waits(&locks, 2, 7, Exclusive);
    let mut behind = waits(&locks, 3, 7, Append);
    drop(cancelled);
    assert!(is_granted(&mut behind));
}

#[test]
fn the_wait_that_closes_a_cycle_is_refused_and_the_others_go_on() {
    let locks = LockManager::default();
    (1..=3).for_each(|n| holds(&locks, n, n as u32, Modify));
    let _first = waits(&locks, 1, 2, Modify);
    let mut second = waits(&locks, 2, 3, Modify);
    deadlocks(&locks, 3, 1, Modify);
    locks.release_all(txn(3));
    assert!(is_granted(&mut second));
}

#[test]
fn a_cycle_may_pass_from_a_transaction_to_its_partner() {
    let locks = LockManager::default();
    holds(&locks, 1, 7, Exclusive);
    holds(&locks, 3, 8, Modify);
    locks.pair(txn(1), txn(2));
    locks.pair(txn(3), txn(4));
    let _first = waits(&locks, 2, 8, Modify);
    deadlocks(&locks, 4, 7, Exclusive);
}

#[test]
fn two_upgrades_of_one_table_deadlock() {
    let locks = LockManager::default();
    holds(&locks, 1, 7, Append);
    holds(&locks, 2, 7, Append);
    let _first = waits(&locks, 1, 7, Exclusive);
    deadlocks(&locks, 2, 7, Exclusive);
}

#[test]
fn a_cycle_made_only_by_queue_order_costs_nobody_a_transaction() {
    let locks = LockManager::default();
    holds(&locks, 1, 7, Append);
    holds(&locks, 3, 8, Modify);
    let _drop_table = waits(&locks, 2, 7, Exclusive);
    let mut queued_behind_drop = waits(&locks, 3, 7, Append);
    let _closes_cycle = waits(&locks, 1, 8, Modify);
    assert!(is_granted(&mut queued_behind_drop));
}

#[test]
fn a_repeated_request_keeps_its_place_when_the_first_is_dropped() {
    let locks = LockManager::default();
    holds(&locks, 1, 7, Modify);
    let first = waits(&locks, 2, 7, Modify);
    let _later = waits(&locks, 3, 7, Modify);
    let mut repeated = waits(&locks, 2, 7, Modify);
    drop(first);
    locks.release_all(txn(1));
    assert!(is_granted(&mut repeated));
}

#[test]
fn a_compaction_gives_way_to_the_wait_that_closes_its_cycle() {
    let locks = LockManager::default();
    locks.give_way(txn(2));
    holds(&locks, 1, 8, Modify);
    holds(&locks, 2, 7, Modify.intention());
    let compaction = waits(&locks, 2, 8, Modify);
    let mut user = waits(&locks, 1, 7, Modify);
    assert_eq!(compaction.now_or_never().unwrap().unwrap_err().state, SqlState::DEADLOCK_DETECTED);
    locks.release_all(txn(2));
    assert!(is_granted(&mut user));
}

#[test]
fn a_waiter_that_can_spare_the_lock_in_a_cycle_gives_way_to_the_wait_that_closes_it() {
    let locks = LockManager::default();
    holds(&locks, 1, 7, Modify);
    holds(&locks, 2, 8, Modify);
    locks.offer(txn(1), vec![ObjectId(7)]);
    let sparing = waits(&locks, 1, 8, Modify);
    let _closes_cycle = waits(&locks, 2, 7, Modify);
    assert_eq!(sparing.now_or_never().unwrap().unwrap_err().state, SqlState::DEADLOCK_DETECTED);
}

#[test]
fn a_cycle_may_pass_from_the_holder_of_a_turn_to_its_step_and_then_fails_whoever_awaits_the_turn() {
    let locks = LockManager::default();
    let turn = Lockable::Compaction(ObjectId(7));
    let [cluster, step, vacuum, writer] = [1, 2, 3, 4];
    assert!(locks.try_acquire(txn(cluster), turn, Exclusive));
    holds(&locks, writer, 7, Modify);
    holds(&locks, vacuum, 8, Modify);
    locks.follow(txn(cluster), txn(step));
    [step, vacuum].into_iter().for_each(|it| locks.give_way(txn(it)));
    let mut behind = locks.acquire(txn(vacuum), turn, Exclusive).boxed();
    assert_eq!((&mut behind).now_or_never(), None);
    let _writer = waits(&locks, writer, 8, Modify);
    let _step = waits(&locks, step, 7, Modify);
    assert_eq!(behind.now_or_never().unwrap().unwrap_err().state, SqlState::DEADLOCK_DETECTED);
}

#[test]
fn a_sealed_table_grants_its_locks_to_nobody() {
    let locks = LockManager::default();
    let key = Lockable::Advisory { key: 1, is_pair: false };
    assert!(locks.try_acquire(txn(1), key, Exclusive));
    holds(&locks, 2, 7, Modify);
    locks.seal();
    locks.release_all(txn(1));
    assert!(!locks.try_acquire(txn(3), key, Exclusive));
    assert!(locks.acquire(txn(3), key, Exclusive).now_or_never().unwrap().is_err());
}

#[test]
fn locks_are_granted_again_as_they_were_held_and_others_wait_for_every_holder() {
    let locks = LockManager::default();
    let mark = Lockable::Row { table: ObjectId(7), hash: 1 };
    for (holder, mode) in [(1, Append), (2, LockMode::Share)] {
        locks.grant_again(txn(holder), &HeldLocks::default(), &BTreeMap::from([((mark, mode), 1)]));
    }
    assert!(!locks.try_acquire(txn(3), mark, Append) && !locks.try_acquire(txn(3), mark, LockMode::Share));
    locks.release_all(txn(2));
    assert!(locks.try_acquire(txn(3), mark, Append));
}

#[test]
fn a_new_leader_tells_a_mark_that_the_log_has_from_one_that_nobody_held() {
    let mark = |hash| Lockable::Row { table: ObjectId(7), hash };
    let earlier = LockManager::default();
    earlier.grant_again(txn(1), &HeldLocks::default(), &BTreeMap::from([((mark(1), Append), 1)]));
    let mut logged = CommittedMarks::after(CommitNumber(2));
    logged.note(CommitNumber(5), &earlier.marks_of(txn(1)));
    let locks = LockManager::after(CommitNumber(9), logged);
    let last_commit = |hash| {
        let asked = vec![(mark(hash), LockMode::Share), (Lockable::UnlockedRows(ObjectId(7)), LockMode::Share)];
        let timeout = Some(Duration::ZERO);
        let batch = LockBatch { locks: asked, number: hash, gives_way: false, spares_rows_after: None, timeout };
        match locks.acquire_all(txn(2), &batch).now_or_never() {
            Some(Ok(Grant::Granted { changed_at, .. })) => changed_at.0,
            other => panic!("{other:?}"),
        }
    };
    assert_eq!([1, 2].map(last_commit), [5, 2]);
}

#[test]
fn a_commit_keeps_its_sessions_locks_after_their_holder_has_ended() {
    let locks = LockManager::default();
    holds(&locks, 1, 7, Exclusive);
    locks.pair(txn(2), txn(1));
    let mut next = waits(&locks, 3, 7, Exclusive);
    locks.share_partners_locks(txn(2));
    locks.release_all(txn(1));
    assert!(!is_granted(&mut next));
    locks.release_all(txn(2));
    assert!(is_granted(&mut next));
}

#[test]
fn nothing_is_kept_for_ended_transactions() {
    let locks = LockManager::default();
    holds(&locks, 1, 7, Exclusive);
    drop(waits(&locks, 2, 7, Append));
    locks.release_all(txn(2));
    locks.release_all(txn(1));
    let table = locks.table.lock();
    assert!(table.locks.is_empty() && table.objects_of.is_empty());
}

fn row(hash: u64) -> (Lockable, LockMode) {
    (Lockable::Row { table: ObjectId(7), hash }, Exclusive)
}

fn batch(number: u64, locks: impl IntoIterator<Item = (Lockable, LockMode)>) -> LockBatch {
    LockBatch { locks: locks.into_iter().collect(), number, gives_way: false, spares_rows_after: None, timeout: None }
}

/// The last commit that changed what it has locked.
async fn takes(locks: &LockManager, sequence: u64, batch: LockBatch) -> u64 {
    match locks.acquire_all(txn(sequence), &LockBatch { timeout: Some(Duration::ZERO), ..batch }).await {
        Ok(Grant::Granted { changed_at, .. }) => changed_at.0,
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn the_next_holder_of_a_row_is_told_who_changed_it_and_no_other_is() {
    let locks = LockManager::default();
    assert_eq!(takes(&locks, 1, batch(1, [row(1)])).await, 0);
    let same = batch(1, [row(1)]);
    let mut second = locks.acquire_all(txn(2), &same).boxed();
    assert!((&mut second).now_or_never().is_none());
    locks.note_commit(txn(1), CommitNumber(5), false);
    locks.release_all(txn(1));
    assert!(matches!(second.await, Ok(Grant::Granted { changed_at: CommitNumber(5), .. })));
    assert_eq!(takes(&locks, 2, batch(1, [row(1)])).await, 5, "a repeated request has the same answer");
    assert_eq!(takes(&locks, 3, batch(1, [row(2)])).await, 0);
}

#[tokio::test]
async fn the_holder_of_a_mark_is_told_only_of_commits_under_its_other_mode() {
    let locks = LockManager::default();
    let mark = |number, mode| batch(number, [(row(1).0, mode)]);
    takes(&locks, 1, mark(1, LockMode::Append)).await;
    takes(&locks, 2, mark(1, LockMode::Append)).await;
    assert!(!locks.try_acquire(txn(2), row(1).0, LockMode::Share));
    locks.note_commit(txn(1), CommitNumber(5), false);
    locks.release_all(txn(1));
    assert_eq!(takes(&locks, 2, mark(2, LockMode::Append)).await, 0);
    assert_eq!(takes(&locks, 2, mark(3, LockMode::Share)).await, 5);
}

#[tokio::test]
async fn a_savepoint_keeps_the_rows_of_earlier_batches_only() {
    let locks = LockManager::default();
    takes(&locks, 1, batch(1, [row(1)])).await;
    takes(&locks, 1, batch(2, [row(1), row(2)])).await;
    locks.release_since(txn(1), &HeldLocks::default(), 1);
    assert!(!locks.try_acquire(txn(2), row(1).0, Exclusive));
    takes(&locks, 2, batch(1, [row(2)])).await;
    [1, 2].into_iter().for_each(|it| locks.release_all(txn(it)));
    let table = locks.table.lock();
    assert!(table.locks.is_empty() && table.objects_of.is_empty() && table.rows.of(txn(1)).next().is_none());
}

#[tokio::test]
async fn a_wait_for_the_whole_table_gives_way_to_a_wait_for_a_row() {
    let locks = LockManager::default();
    [1, 2].into_iter().for_each(|it| holds(&locks, it, 7, LockMode::ModifyRows));
    takes(&locks, 1, batch(1, [row(1)])).await;
    let whole = LockBatch { gives_way: true, ..batch(2, [(ObjectId(7).into(), Modify)]) };
    let mut escalation = locks.acquire_all(txn(1), &whole).boxed();
    assert!((&mut escalation).now_or_never().is_none());
    let one = batch(1, [row(1)]);
    let mut closes_cycle = locks.acquire_all(txn(2), &one).boxed();
    assert!((&mut closes_cycle).now_or_never().is_none());
    assert_eq!(escalation.await.unwrap_err().state, SqlState::DEADLOCK_DETECTED);
}

#[tokio::test]
async fn a_statement_gives_up_its_own_rows_to_end_a_deadlock_but_not_those_of_an_earlier_one() {
    for (spares_rows_after, gives_way) in [(Some(0), true), (Some(1), false)] {
        let locks = LockManager::default();
        takes(&locks, 1, batch(1, [row(1)])).await;
        takes(&locks, 2, batch(1, [row(2)])).await;
        let second_row = LockBatch { spares_rows_after, ..batch(2, [row(2)]) };
        let mut waiting = locks.acquire_all(txn(1), &second_row).boxed();
        assert!((&mut waiting).now_or_never().is_none());
        assert_eq!(locks.acquire_all(txn(2), &batch(2, [row(1)])).now_or_never().is_none(), gives_way);
        assert_eq!(waiting.now_or_never(), gives_way.then_some(Ok(Grant::GaveWay)));
    }
}

#[test]
fn writers_that_insert_first_cannot_starve_a_writer_of_the_whole_table() {
    let locks = LockManager::default();
    holds(&locks, 1, 7, LockMode::ModifyRows);
    let _whole = waits(&locks, 2, 7, Modify);
    holds(&locks, 1, 7, LockMode::ModifyRows);
    holds(&locks, 3, 7, Append);
    let _behind = waits(&locks, 3, 7, LockMode::ModifyRows);
}

#[tokio::test]
async fn row_locks_are_bounded_for_each_transaction_and_in_all_but_a_few_are_always_had() {
    let locks = LockManager::default();
    let many = |first: u64, count| batch(1, (first << 32..).take(count).map(row));
    assert_eq!(locks.acquire_all(txn(1), &many(1, MAX_ROW_LOCKS + 1)).await, Ok(Grant::TooMany));
    for sequence in 1..=4 {
        takes(&locks, sequence, many(sequence, MAX_ROW_LOCKS)).await;
    }
    assert_eq!(locks.acquire_all(txn(5), &many(5, 100)).await, Ok(Grant::TooMany));
    takes(&locks, 5, many(5, 10)).await;
}

type RowRequest<'a> = BoxFuture<'a, Result<Grant>>;

fn asks_for_rows<'a>(locks: &'a LockManager, sequence: u64, hashes: &[u64]) -> RowRequest<'a> {
    let rows = batch(1, hashes.iter().copied().map(row));
    async move { locks.acquire_all(txn(sequence), &rows).await }.boxed()
}

fn has_rows(request: &mut RowRequest) -> bool {
    let outcome = request.now_or_never();
    assert!(matches!(outcome, None | Some(Ok(Grant::Granted { .. }))), "{outcome:?}");
    outcome.is_some()
}

#[tokio::test]
async fn a_statement_that_waits_for_several_rows_is_passed_only_by_those_for_which_it_waits() {
    for hashes in [[1, 2], [2, 1]] {
        let locks = LockManager::default();
        assert!(has_rows(&mut asks_for_rows(&locks, 1, &[1])));
        let mut both = asks_for_rows(&locks, 2, &hashes);
        let mut newcomer = asks_for_rows(&locks, 3, &[2]);
        assert!(!has_rows(&mut both) && !has_rows(&mut newcomer));
        assert!(has_rows(&mut asks_for_rows(&locks, 1, &[2])));
        locks.release_all(txn(1));
        assert!(!has_rows(&mut newcomer) && has_rows(&mut both));
        locks.release_all(txn(2));
        assert!(has_rows(&mut newcomer));
    }
}

#[tokio::test]
async fn a_repeated_request_for_rows_keeps_its_places_and_a_dropped_one_leaves_them() {
    let locks = LockManager::default();
    assert!(has_rows(&mut asks_for_rows(&locks, 1, &[1])));
    let mut first = asks_for_rows(&locks, 2, &[1, 2]);
    let mut newcomer = asks_for_rows(&locks, 3, &[2]);
    let mut repeated = asks_for_rows(&locks, 2, &[1, 2]);
    assert!(!has_rows(&mut first) && !has_rows(&mut newcomer) && !has_rows(&mut repeated));
    assert!(first.await.is_err() && !has_rows(&mut newcomer));
    drop(repeated);
    assert!(has_rows(&mut newcomer));
}

/// A dozen writers take three of six rows one by one, and two take several at once. Returns how many deadlocks there were,
/// and the most transactions that began after one of those two and committed before it.
fn race_for_hot_rows(seed: u64, is_in_order: bool) -> (usize, usize) {
    let mut hasher = std::hash::DefaultHasher::new();
    let mut below = |bound: u64| {
        hasher.write_u64(seed);
        hasher.finish() % bound
    };
    let locks = LockManager::default();
    let mut writers: Vec<(u64, Vec<RowRequest>)> = (0..14).map(|_| (0, Vec::new())).collect();
    let mut committed = Vec::new();
    let mut deadlocks = 0;
    let mut max_passers = 0;
    for step in 1..8000 {
        let number = below(14) as usize;
        let (sequence, statements) = &mut writers[number];
        match statements.last_mut().map(FutureExt::now_or_never) {
            Some(None) => {}
            Some(Some(Ok(_))) => _ = statements.pop(),
            Some(Some(Err(error))) => {
                assert_eq!(error.state, SqlState::DEADLOCK_DETECTED);
                assert!(number >= 2, "a transaction that holds nothing is in no deadlock");
                deadlocks += 1;
                statements.clear();
            }
            None if *sequence > 0 => {
                if number < 2 {
                    max_passers = max_passers.max(committed.iter().filter(|other| **other > *sequence).count());
                }
                committed.push(*sequence);
                locks.release_all(txn(std::mem::take(sequence)));
            }
            None if step < 5000 => {
                let mut ids = [(); 3].map(|()| below(6));
                if is_in_order {
                    ids.sort_unstable();
                }
                *sequence = step;
                *statements = match number {
                    0 => vec![asks_for_rows(&locks, step, &[3, 0, 5, 1, 4, 2])],
                    1 => vec![asks_for_rows(&locks, step, &ids)],
                    _ => ids.map(|id| asks_for_rows(&locks, step, &[id])).into(),
                };
            }
            None => {}
        }
    }
    let table = locks.table.lock();
    assert!(table.locks.is_empty() && table.objects_of.is_empty(), "with seed {seed}, somebody waits for ever");
    (deadlocks, max_passers)
}

#[tokio::test]
async fn a_dozen_writers_of_hot_rows_starve_no_statement_and_deadlock_only_if_their_orders_differ() {
    for seed in 0..20 {
        let (deadlocks, max_passers) = race_for_hot_rows(seed, true);
        assert!(deadlocks == 0 && max_passers <= 12, "seed {seed}: {deadlocks} deadlocks, {max_passers} passers");
        assert!(race_for_hot_rows(seed, false).0 > 0);
    }
}

fn asks_for_mark(locks: &LockManager, sequence: u64, mode: LockMode) -> RowRequest<'_> {
    let mark = Lockable::Row { table: ObjectId(7), hash: 1 };
    let batch =
        LockBatch { locks: vec![(mark, mode)], number: 1, gives_way: true, spares_rows_after: None, timeout: None };
    async move { locks.acquire_all(txn(sequence), &batch).await }.boxed()
}

#[tokio::test]
async fn a_wait_for_a_mark_leaves_out_only_the_holders_that_are_still_waiting_for_the_asker() {
    for (holder_waits_first, holder_gives_up) in [(true, true), (true, false), (false, true), (false, false)] {
        let locks = LockManager::default();
        holds(&locks, 1, 8, Exclusive);
        assert!(has_rows(&mut asks_for_mark(&locks, 2, Append)) && has_rows(&mut asks_for_mark(&locks, 3, Append)));
        let mut holders_wait = holder_waits_first.then(|| waits(&locks, 2, 8, Exclusive));
        let mut asker = asks_for_mark(&locks, 1, LockMode::Share);
        assert!(!has_rows(&mut asker));
        holders_wait.get_or_insert_with(|| waits(&locks, 2, 8, Exclusive));
        assert!(!has_rows(&mut asker));
        holders_wait.take_if(|_| holder_gives_up);
        locks.release_all(txn(3));
        assert_eq!(has_rows(&mut asker), !holder_gives_up);
        locks.release_all(txn(2));
        assert!(!holder_gives_up || has_rows(&mut asker));
        assert!(!has_rows(&mut asks_for_mark(&locks, 4, Append)), "the asker holds the mark");
    }
}

fn batch_of_rows(hashes: std::ops::Range<u64>, mode: LockMode, number: u64) -> LockBatch {
    let locks = hashes.map(|hash| (Lockable::Row { table: ObjectId(7), hash }, mode)).collect();
    LockBatch { locks, number, gives_way: false, spares_rows_after: None, timeout: None }
}

#[tokio::test]
async fn a_release_leaves_a_mark_in_the_mode_that_it_had_before() {
    for (first, second) in [(Append, LockMode::Share), (LockMode::Share, Append)] {
        let locks = LockManager::default();
        locks.acquire_all(txn(1), &batch_of_rows(1..2, first, 1)).await.unwrap();
        locks.acquire_all(txn(1), &batch_of_rows(1..2, second, 2)).await.unwrap();
        let mut other = asks_for_mark(&locks, 2, first);
        assert!(!has_rows(&mut other));
        locks.release_since(txn(1), &HeldLocks::default(), 1);
        assert!(has_rows(&mut other));
        locks.release_all(txn(2));
        let mut rival = asks_for_mark(&locks, 3, second);
        assert!(!has_rows(&mut rival));
        locks.release_all(txn(1));
        assert!(has_rows(&mut rival));
    }
}

#[tokio::test]
async fn there_is_room_for_marks_when_there_is_none_for_rows() {
    let locks = LockManager::default();
    let full = MAX_ROW_LOCKS as u64;
    locks.acquire_all(txn(1), &batch_of_rows(0..full, Exclusive, 1)).await.unwrap();
    for (mode, has_room) in [(Exclusive, false), (Append, true), (LockMode::Share, true)] {
        let grant = locks.acquire_all(txn(1), &batch_of_rows(full..full + 100, mode, 2)).await.unwrap();
        assert_eq!(grant != Grant::TooMany, has_room);
        locks.release_since(txn(1), &HeldLocks::default(), 1);
    }
}
