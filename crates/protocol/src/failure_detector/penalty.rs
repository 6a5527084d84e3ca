//! A wait that doubles while its cause keeps coming back, so that a remedy that does not work is tried ever less often.

use std::time::Duration;

const FIRST: Duration = Duration::from_secs(10);
const MAX_PENALTY: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub struct Penalty {
    length: Duration,
    until: Duration,
}

impl Penalty {
    /// Does nothing while the last one is being served.
    pub fn impose(&mut self, now: Duration) {
        if self.is_over(now) {
            let is_repeat = now < self.until + MAX_PENALTY;
            self.length = if is_repeat { 2 * self.length } else { Duration::ZERO }.clamp(FIRST, MAX_PENALTY);
            self.until = now + self.length;
        }
    }

    pub fn is_over(&self, now: Duration) -> bool {
        now >= self.until
    }
}
