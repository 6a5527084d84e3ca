//! Goes on receiving a COPY's rows while their writer is busy.
//!
//! A writer gathers a block of rows at almost no cost, and then encodes it for tens of milliseconds. Meanwhile every parser
//! would run out of credit for that one segment, and stop. So parsers and writers would take turns instead of overlapping.
//!
//! Invariant: the rows keep their order, and no more than two batches wait in memory that is not borrowed.

use std::sync::Arc;

use futures::TryStreamExt;
use memory::Account;
use tokio::sync::{Semaphore, mpsc};

use crate::stream::{self, Rows};
use crate::worker::scheduler::Spawner;

/// About two blocks of wide rows.
const MAX_BYTES: usize = 8 << 20;

pub fn read_ahead(rows: Rows, tasks: Spawner, memory: Account) -> Rows {
    stream::generate(|output| async move {
        let (sender, mut waiting) = mpsc::unbounded_channel();
        let reader = tasks.spawn(async move {
            let mut rows = stream::sharing_state(rows);
            let room = Arc::new(Semaphore::new(MAX_BYTES));
            while let Some(batch) = rows.try_next().await? {
                let bytes = batch.flat_bytes().clamp(1, MAX_BYTES);
                let mut borrowed = memory.reservation();
                let is_lent = !borrowed.should_yield() && borrowed.try_resize(bytes);
                let place = room.clone().acquire_many_owned(if is_lent { bytes } else { MAX_BYTES } as u32).await;
                if sender.send((batch, borrowed, place)).is_err() {
                    break;
                }
            }
            Ok(())
        });
        while let Some((batch, ..)) = waiting.recv().await {
            output.emit(batch).await;
        }
        reader.await
    })
}
