//! What becomes of work that is refused a block. No memory is short here: a query is doomed by asking for too much.
//!
//! A process of its own, since it starts the guard, and since a collection that cannot be unwound ends the process.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Barrier, mpsc};
use std::time::Duration;

use ledgerline_memory::{Account, Broker, Global, refusable, sharing_state};
use parking_lot::{Condvar, Mutex};

const CAP_BYTES: usize = 256 << 20;

fn account() -> Account {
    Broker::new(CAP_BYTES, std::env::temp_dir()).unwrap().account(0, false)
}

/// From here on, the query is refused the first block at which that is safe.
fn ignore_a_refusal() {
    let mut block = Vec::<u8>::new();
    assert!(block.try_reserve(2 * CAP_BYTES).is_err());
    black_box(block);
}

fn is_stopped(work: impl FnOnce()) -> bool {
    let account = account();
    let outcome = catch_unwind(AssertUnwindSafe(|| account.step(|| refusable(work))));
    outcome.is_err() && account.cancellation().is_some()
}

#[test]
fn work_that_ignores_or_catches_a_refusal_returns_nothing() {
    assert!(is_stopped(ignore_a_refusal));
    assert!(is_stopped(|| drop(catch_unwind(|| black_box(vec![0u8; 2 * CAP_BYTES])))));
}

#[test]
fn a_refused_query_begins_no_more_refusable_work() {
    let mut has_begun = false;
    assert!(is_stopped(|| {
        ignore_a_refusal();
        refusable(|| has_begun = true);
    }));
    assert!(!has_begun);
}

#[test]
fn work_that_shares_state_is_refused_no_block_of_any_size() {
    let mut shared = Vec::new();
    assert!(is_stopped(|| {
        ignore_a_refusal();
        sharing_state(|| shared.extend([8, 8 << 20].map(|bytes| vec![1u8; bytes])));
        shared.push(black_box(vec![1u8; 8 << 20]));
    }));
    assert_eq!(shared.len(), 2);
}

#[test]
fn a_global_is_made_even_for_a_query_that_is_being_stopped() {
    static TABLE: Global<Vec<u8>> = Global::new(|| vec![1; 1 << 20]);
    let mut length = 0;
    assert!(is_stopped(|| {
        ignore_a_refusal();
        length = TABLE.len();
    }));
    assert_eq!(length, 1 << 20);
}

/// With so many threads, the table that they wait in grows to a size at which a block is always safe to refuse.
#[test]
fn threads_that_first_wait_while_being_stopped_leave_locks_working() {
    const THREADS: usize = 200;
    let (all_have_waited, (report, reports)) = (Arc::new(Barrier::new(THREADS)), mpsc::channel());
    for _ in 0..THREADS {
        let (all_have_waited, report) = (all_have_waited.clone(), report.clone());
        std::thread::spawn(move || {
            let mut has_waited = false;
            is_stopped(|| {
                ignore_a_refusal();
                has_waited = Condvar::new().wait_for(&mut Mutex::new(()).lock(), Duration::ZERO).timed_out();
            });
            report.send(has_waited).unwrap();
            all_have_waited.wait();
        });
        assert_eq!(reports.recv(), Ok(true));
    }
}

/// The guard relies on the order in which the standard library allocates a tree's nodes. If this ends the process after
/// a change of compiler, see `is_safe_point`.
#[test]
fn a_b_tree_survives_a_refusal_at_any_size() {
    // Keys that ascend give the tree a fourth level before there are this many.
    const KEYS: u64 = 700;
    const ROUNDS: usize = 1000;
    let tree = |keys: u64| (0..keys).map(|key| (key, [key; 3])).collect::<BTreeMap<_, _>>();
    let mut grown = BTreeMap::new();
    for keys in 0..KEYS {
        grown.insert(keys, [keys; 3]);
        let mut copy = grown.clone();
        let mut has_ended = false;
        let mut repeat = |step: &mut dyn FnMut(u64)| {
            assert!(is_stopped(|| {
                ignore_a_refusal();
                (keys..).take(ROUNDS).for_each(step);
                has_ended = true;
            }));
        };
        repeat(&mut |key| _ = copy.insert(key, [key; 3]));
        repeat(&mut |_| drop(black_box(grown.clone())));
        repeat(&mut |_| drop(black_box(tree(keys + 1))));
        repeat(&mut |_| drop(black_box(grown.clone().split_off(&(keys / 2)))));
        assert!(!has_ended, "no block was refused with {keys} keys");
        assert!(copy.keys().copied().eq(0..copy.len() as u64));
    }
}

/// A refusal may first be due between a leaf and the inner node that follows it.
#[test]
fn a_b_tree_survives_a_refusal_at_any_entry_of_a_copy() {
    struct Entry {
        is_fatal: bool,
    }
    impl Clone for Entry {
        fn clone(&self) -> Self {
            self.is_fatal.then(ignore_a_refusal);
            Entry { is_fatal: false }
        }
    }
    const KEYS: u64 = 400;
    for fatal in 0..KEYS {
        let tree: BTreeMap<_, _> = (0..KEYS).map(|key| (key, Entry { is_fatal: key == fatal })).collect();
        assert!(is_stopped(|| drop(black_box(tree.clone()))));
    }
}
