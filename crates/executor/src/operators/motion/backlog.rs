//! The messages that one worker has queued, and that their receivers have yet to make room for.
//!
//! A receiver gets only its share of each buffer. So a backlog as large as one buffer lets a worker send as many more as there
//! are receivers, while one of those stands still.
//!
//! Invariant: a worker goes on only when borrowed memory covers its backlog, and it ends only when that is empty.

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use interconnect::Delivery;
use memory::{Account, Reservation};
use model::Result;

pub struct Backlog {
    deliveries: FuturesUnordered<Delivery>,
    bytes: usize,
    max_bytes: usize,
    borrowed: Reservation,
}

impl Backlog {
    pub fn new(max_bytes: usize, memory: &Account) -> Self {
        Self { deliveries: FuturesUnordered::new(), bytes: 0, max_bytes, borrowed: memory.reservation() }
    }

    pub fn add(&mut self, deliveries: Vec<Delivery>) {
        self.bytes += deliveries.iter().map(Delivery::bytes).sum::<usize>();
        self.deliveries.extend(deliveries);
    }

    /// Waits until the worker may go on.
    pub async fn make_room(&mut self) -> Result<()> {
        loop {
            while let Some(delivered) = self.deliveries.next().now_or_never().flatten() {
                self.bytes -= delivered?;
            }
            let may_stay = self.bytes == 0 || self.bytes <= self.max_bytes && !self.borrowed.should_yield();
            if may_stay && self.borrowed.try_resize(self.bytes) {
                return Ok(());
            }
            self.bytes -= self.deliveries.try_next().await?.expect("only messages take bytes");
        }
    }

    pub async fn finish(self) -> Result<()> {
        self.deliveries.try_for_each(async |_| Ok(())).await
    }
}
