//! Hands out ranges of ports, so that clusters of parallel tests, and of other checkouts, never meet.
//!
//! Invariant: a range belongs to whoever holds the locks on its blocks' files, and the kernel frees those at exit.

use std::fs::{self, File};
use std::net::TcpListener;
use std::ops::Range;

/// Below the range from which the kernel picks the ports of outgoing connections.
const PORTS: Range<u16> = 24_000..32_000;
const BLOCK: u16 = 100;

pub struct Ports {
    pub first: u16,
    _locks: Vec<File>,
}

impl Ports {
    pub fn try_reserve(count: u16) -> Option<Ports> {
        let dir = std::env::temp_dir().join("ledgerline-test-ports");
        fs::create_dir_all(&dir).expect("cannot make the folder of port locks");
        let lock = |block: u16| File::create(dir.join(block.to_string())).ok().filter(|file| file.try_lock().is_ok());
        (PORTS.start..=PORTS.end - count).step_by(BLOCK.into()).find_map(|first| {
            let locks = (first..first + count).step_by(BLOCK.into()).map(lock).collect::<Option<_>>()?;
            let is_free = (first..first + count).all(|port| TcpListener::bind(("127.0.0.1", port)).is_ok());
            is_free.then_some(Ports { first, _locks: locks })
        })
    }
}
