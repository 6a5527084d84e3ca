//! The watch on the disk is the whole process's, so this is a program of its own.

use std::fs::{self, File};
use std::os::fd::AsRawFd;

use disk::is_disk_in_doubt;
use ledgerline_spill::Spills;
use memory::Broker;

#[test]
fn a_failed_read_of_a_queue_counts_against_the_disk() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().canonicalize().unwrap();
    let mut queue = Broker::unguarded(1 << 20, path.clone()).account(0, false).spill_queue().unwrap();
    queue.push(b"a piece").unwrap();
    assert!(!is_disk_in_doubt());

    let mut descriptors = fs::read_dir("/proc/self/fd").unwrap().map(Result::unwrap);
    let of_queue = descriptors.find(|it| fs::read_link(it.path()).is_ok_and(|file| file.starts_with(&path))).unwrap();
    let of_queue = of_queue.file_name().to_str().unwrap().parse().unwrap();
    // Nothing is mapped at address zero, so reading the start of this file gives EIO.
    let failing = File::open("/proc/self/mem").unwrap();
    // SAFETY: the descriptor stays open, and the queue is still its only owner.
    assert_eq!(unsafe { nix::libc::dup2(failing.as_raw_fd(), of_queue) }, of_queue);
    assert!(queue.pop().is_err());
    assert!(is_disk_in_doubt());
}
