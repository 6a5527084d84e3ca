//! It watches the whole process, so it is a program of its own.

use std::time::{Duration, Instant};

use ledgerline_memory::Broker;

const MIB: usize = 1 << 20;

fn resident_mib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmRSS")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() >> 10
}

#[test]
fn a_process_at_rest_gives_back_freed_pages_though_they_are_less_than_half_of_its_heap() {
    let broker = Broker::new(1024 * MIB, std::env::temp_dir()).unwrap();
    let query = broker.account(0, false);
    let mut blocks: Vec<_> = (0..100).map(|_| std::hint::black_box(vec![1_u8; MIB])).collect();
    let busy = resident_mib();
    blocks.truncate(70);
    drop(query);
    let deadline = Instant::now() + Duration::from_secs(60);
    while resident_mib() > busy - 25 {
        assert!(Instant::now() < deadline, "it still has {} of {busy} MiB", resident_mib());
        std::thread::sleep(Duration::from_millis(100));
    }
}
