//! A process of its own, since it measures the whole process.

use std::hint::black_box;
use std::sync::Barrier;

use ledgerline_memory::{Broker, share_thread_caches};

const MIB: usize = 1 << 20;
const THREADS: usize = 48;

fn peak_resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
    kibibytes.unwrap().parse::<usize>().unwrap() << 10
}

/// The threads never hold more than 144 MiB. In each round they leave freed pages in pieces that are too small for the
/// large blocks that follow, and all ask for those before any touches its own.
#[test]
fn freed_pages_and_threads_caches_leave_a_tenth_of_the_cap_unused() {
    let _broker = Broker::new(256 * MIB, std::env::temp_dir()).unwrap();
    let together = Barrier::new(THREADS);
    let churn = || {
        share_thread_caches(THREADS);
        for _ in 0..10 {
            let pieces: Vec<_> = (0..160).map(|piece| black_box(vec![1u8; (1 + piece % 32) << 10])).collect();
            together.wait();
            let kept: Vec<_> = pieces.into_iter().step_by(32).collect();
            together.wait();
            let mut large = black_box(Vec::<u8>::with_capacity(3 * MIB));
            together.wait();
            large.resize(3 * MIB, 1);
            black_box((kept, large));
            together.wait();
        }
    };
    std::thread::scope(|scope| (0..THREADS).for_each(|_| drop(scope.spawn(churn))));
    let peak = peak_resident_bytes();
    assert!((144 * MIB..230 * MIB).contains(&peak), "the peak was {} MiB", peak / MIB);
}
