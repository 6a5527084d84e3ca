//! It watches the whole process, so it is a program of its own.

use std::hint::black_box;

use ledgerline_memory::Broker;

const KIB: usize = 1 << 10;
const TABLE_BYTES: usize = 16 << 20;

/// Stands for code: it is a read-only part of the program, and nothing else touches it.
static TABLE: [u8; TABLE_BYTES] = [1; TABLE_BYTES];

/// The resident bytes of the mappings that hold any of the table.
fn resident_bytes() -> usize {
    let table = TABLE.as_ptr_range();
    let address = |digits: &str| usize::from_str_radix(digits, 16).unwrap();
    let mut holds_table = false;
    let mut bytes = 0;
    for line in std::fs::read_to_string("/proc/self/smaps").unwrap().lines() {
        let mut words = line.split_whitespace();
        let first = words.next().unwrap();
        if let Some((start, end)) = first.split_once('-') {
            holds_table = address(start) < table.end.addr() && address(end) > table.start.addr();
        } else if first == "Rss:" && holds_table {
            bytes += words.next().unwrap().parse::<usize>().unwrap() * KIB;
        }
    }
    bytes
}

#[test]
fn once_a_process_has_run_short_touching_the_program_makes_few_neighbouring_pages_resident() {
    let read_every =
        |stride| (0..TABLE_BYTES).step_by(stride).map(|at| usize::from(black_box(&TABLE)[at])).sum::<usize>();
    assert_eq!(read_every(4 * KIB), 4096);
    let _broker = Broker::new(256 << 20, std::env::temp_dir()).unwrap();
    let mappings = std::fs::read_to_string("/proc/self/maps").unwrap().lines().count();
    assert!(mappings < TABLE_BYTES / (32 * KIB), "a process that has room has {mappings} mappings");
    drop(black_box(Vec::from_iter((0..200).map(|_| vec![1_u8; 1 << 20]))));
    assert_eq!(read_every(256 * KIB), 64);
    // The mappings at the table's two ends also hold other constants.
    let resident = resident_bytes();
    assert!(resident <= (64 + 2) * 32 * KIB, "{} KiB are resident", resident / KIB);
}
