//! Paces the fetching of many files, and keeps count of what is left.
//!
//! A transfer mostly waits: for a busy peer, for the link and for a flush. So several run at once, and the rate limits
//! only when each may begin.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use model::ByteSize;
use parking_lot::Mutex;
use protocol::BackfillProgress;
use storage::FileRecord;
use tokio::time::{Instant, sleep_until};

use crate::fetch::BACKGROUND_TRANSFERS;

#[derive(Default)]
pub struct Backfill(Mutex<Option<Tally>>);

struct Tally {
    began: Instant,
    /// The first file goes at once, so the rate so far can be above this.
    rate: ByteSize,
    bytes_done: u64,
    bytes_left: u64,
}

impl Backfill {
    /// `None` unless files are being fetched.
    pub fn progress(&self) -> Option<BackfillProgress> {
        self.0.lock().as_ref().map(|tally| BackfillProgress {
            bytes_left: tally.bytes_left,
            bytes_per_second: ((tally.bytes_done as f64 / tally.began.elapsed().as_secs_f64().max(1e-3)) as u64)
                .min(tally.rate.0),
        })
    }

    /// Calls `fetch` for each file, while `may_go_on`, and returns for how many it succeeded.
    pub async fn run<F: Future<Output = bool>>(
        &self,
        files: &[Arc<FileRecord>],
        rate: ByteSize,
        may_go_on: impl Fn() -> bool,
        fetch: impl Fn(Arc<FileRecord>) -> F,
    ) -> usize {
        let bytes_left = files.iter().map(|file| file.length).sum();
        *self.0.lock() = (bytes_left > 0).then(|| Tally { began: Instant::now(), rate, bytes_done: 0, bytes_left });
        let next_start = Mutex::new(Instant::now());
        let fetch_in_turn = async |file: Arc<FileRecord>| {
            let length = file.length;
            let share = Duration::from_secs_f64(length as f64 / rate.0 as f64);
            // Time that was lost to a slow transfer is not made up in a burst.
            let start = {
                let mut next_start = next_start.lock();
                let start = Instant::now().max(*next_start);
                *next_start = start + share;
                start
            };
            sleep_until(start).await;
            let is_fetched = may_go_on() && fetch(file).await;
            if !is_fetched {
                *next_start.lock() -= share;
            }
            if let Some(tally) = self.0.lock().as_mut() {
                tally.bytes_left -= length;
                tally.bytes_done += if is_fetched { length } else { 0 };
            }
            usize::from(is_fetched)
        };
        let mut outcomes = stream::iter(files.to_vec()).map(fetch_in_turn).buffer_unordered(BACKGROUND_TRANSFERS);
        let mut fetched = 0;
        while may_go_on()
            && let Some(count) = outcomes.next().await
        {
            fetched += count;
        }
        *self.0.lock() = None;
        fetched
    }
}
