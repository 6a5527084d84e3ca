//! The guard by itself: nothing here reserves what it takes, or checks its account.
//!
//! A process of its own, since it measures the whole process.

use std::collections::{BTreeMap, BTreeSet, HashMap, LinkedList, VecDeque};
use std::hint::black_box;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ledgerline_memory::{Account, Broker, refusable, share_thread_caches};
use model::{Result, SqlState};

const MIB: usize = 1 << 20;
/// Twice the cap.
const WANTED: usize = 512 * MIB;

/// Ways to take too much in one step.
const HOGS: [(&str, fn()); 7] = [
    ("tiny blocks", || {
        drop(black_box((0..WANTED / 48).map(|key| (key, Box::new([key; 4]))).collect::<BTreeMap<_, _>>()))
    }),
    ("boxes", || drop(black_box((0..WANTED / 256).map(|_| Box::new([1u64; 32])).collect::<LinkedList<_>>()))),
    ("small blocks", || drop(black_box(vec![vec![1u8; 3000]; WANTED / 3000]))),
    ("large blocks", || drop(black_box(vec![vec![1u8; 9 * MIB]; WANTED / (9 * MIB)]))),
    ("one block", || drop(black_box(vec![1u8; WANTED]))),
    ("one block of zeroes", || black_box(&mut black_box(vec![0u8; WANTED])).fill(1)),
    ("a growing block", || {
        let mut block = Vec::new();
        (0..WANTED / 4096).for_each(|_| block.extend_from_slice(&[1u8; 4096]));
        black_box(block);
    }),
];

fn peak_resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
    kibibytes.unwrap().parse::<usize>().unwrap() << 10
}

/// As the executor runs a task.
fn run(account: &Account, work: impl FnOnce()) -> Result<()> {
    let outcome = catch_unwind(AssertUnwindSafe(|| account.step(|| refusable(work))));
    outcome.map_err(|_| account.cancellation().expect("only a refusal unwinds"))
}

/// Grows collections without end, in such a way that B-trees split at several levels at once.
fn grow_collections(kind: usize) {
    let (mut sets, mut maps) = (vec![BTreeSet::new(); 7], vec![BTreeMap::new(); 7]);
    let (mut hashed, mut queue) = (HashMap::new(), VecDeque::new());
    for key in 0u64.. {
        match kind % 4 {
            0 => _ = sets[key as usize % 7].insert(key),
            1 => _ = maps[key as usize % 7].insert(key, [key; 5]),
            2 => queue.push_back((0..key % 200).map(|key| (key, [key; 5])).collect::<BTreeMap<_, _>>().clone()),
            _ => _ = hashed.insert(key.to_string(), Arc::new(vec![key; 20])),
        }
    }
}

/// Most of the cap is taken beforehand, so that each round is stopped soon, and at another allocation.
fn collections_survive_a_refusal_wherever_it_falls(broker: &Arc<Broker>) {
    let _ballast = black_box(vec![1u8; 190 * MIB]);
    for round in 0..24 {
        let _offset = black_box(vec![1u8; round * 77_777]);
        let outcome = run(&broker.account(0, false), || grow_collections(round));
        assert_eq!(outcome.map_err(|error| error.state), Err(SqlState::OUT_OF_MEMORY));
    }
}

#[test]
fn queries_that_reserve_nothing_fail_within_the_cap_and_harm_no_other() {
    let broker = Broker::new(256 * MIB, std::env::temp_dir()).unwrap();
    let is_over = AtomicBool::new(false);
    let be_a_neighbour = || -> Result<()> {
        let account = broker.account(0, false);
        let _reservation = account.require(60 * MIB)?;
        let mut table = Vec::new();
        run(&account, || table = vec![vec![1u8; 1000]; 55_000])?;
        while !is_over.load(Relaxed) {
            run(&account, || drop(black_box((vec![1u8; MIB], vec![vec![1u8; 100]; 5000]))))?;
        }
        Ok(())
    };
    let be_a_hog = |hog: fn()| {
        share_thread_caches(HOGS.len());
        run(&broker.account(MIB, false), hog).map_err(|error| error.state)
    };
    let mut outcomes = Vec::new();
    let neighbour = std::thread::scope(|scope| {
        let neighbour = scope.spawn(be_a_neighbour);
        let start = |(name, hog)| (name, scope.spawn(move || be_a_hog(hog)));
        for group in HOGS.chunks(1).chain([&HOGS[..]; 3]) {
            let running: Vec<_> = group.iter().copied().map(start).collect();
            outcomes.extend(running.into_iter().map(|(name, thread)| (name, thread.join().ok())));
        }
        outcomes.push(("a tree", {
            let weighed =
                broker.client_account().reservation().weigh(|| Ok(vec![vec![1u8; 3000]; WANTED / 3000].len()));
            Some(weighed.map(drop).map_err(|error| error.state))
        }));
        is_over.store(true, Relaxed);
        neighbour.join().unwrap()
    });
    collections_survive_a_refusal_wherever_it_falls(&broker);
    let peak = peak_resident_bytes();
    assert!((200 * MIB..256 * MIB).contains(&peak), "the peak was {} MiB", peak / MIB);
    assert_eq!(neighbour, Ok(()));
    for (name, outcome) in outcomes {
        assert_eq!(outcome, Some(Err(SqlState::OUT_OF_MEMORY)), "{name}");
    }
    assert_eq!(broker.claimed_bytes(), 0);
    println!("the peak was {} MiB", peak / MIB);
}
