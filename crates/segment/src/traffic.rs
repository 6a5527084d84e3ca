//! Whether this host's network is carrying a lot, which tells a link that is full from one that is broken.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::{Instant, sleep};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Both ways together. Far more than a link that counts as slow can carry, and far less than any sound one.
const BUSY_BYTES_PER_SECOND: f64 = (8 << 20) as f64;

#[derive(Default)]
pub struct Traffic {
    is_heavy: AtomicBool,
}

impl Traffic {
    pub fn is_heavy(&self) -> bool {
        self.is_heavy.load(Ordering::Relaxed)
    }

    pub async fn watch(&self) -> Infallible {
        let look = || (Instant::now(), bytes_carried(&std::fs::read_to_string("/proc/net/dev").unwrap_or_default()));
        let (mut then, mut before) = look();
        loop {
            sleep(LOOK_EVERY).await;
            let (now, bytes) = look();
            let rate = bytes.saturating_sub(before) as f64 / (now - then).as_secs_f64();
            self.is_heavy.store(rate > BUSY_BYTES_PER_SECOND, Ordering::Relaxed);
            (then, before) = (now, bytes);
        }
    }
}

/// Received and sent, by every interface that leads off the machine.
fn bytes_carried(table: &str) -> u64 {
    const COLUMNS_EACH_WAY: usize = 8;
    let interfaces = table.lines().filter_map(|line| line.split_once(':')).filter(|(name, _)| name.trim() != "lo");
    let bytes = interfaces.flat_map(|(_, counters)| counters.split_whitespace().step_by(COLUMNS_EACH_WAY));
    bytes.filter_map(|count| count.parse::<u64>().ok()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_are_counted_both_ways_but_not_on_loopback() {
        let table = "Inter-|   Receive |  Transmit
             face |bytes packets errs drop fifo frame compressed multicast|bytes packets
                lo: 900 9 0 0 0 0 0 0 900 9 0 0 0 0 0 0
              eth0: 100 7 0 0 0 0 0 0  20 7 0 0 0 0 0 0";
        assert_eq!(bytes_carried(table), 120);
    }
}
