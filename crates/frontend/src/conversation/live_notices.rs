//! Sends a statement's notices while it runs, which is how a long procedure shows its progress.

use bytes::Bytes;
use model::{Notice, Result};
use plan::CopyOptions;
use session::{CopySource, Notices};
use tokio::sync::{Mutex, oneshot};

use crate::wire::{Outgoing, Wire};

/// The connection, as a statement shares it with the sending of its notices.
pub(super) struct SharedWire<'a>(Mutex<&'a mut Wire>);

impl<'a> SharedWire<'a> {
    pub fn new(wire: &'a mut Wire) -> Self {
        Self(Mutex::new(wire))
    }

    /// The statement does not wait for a client that is slow to read. Its outcome does, so that no message is cut short.
    pub async fn sending<T>(&self, notices: &Notices, statement: impl Future<Output = T>) -> T {
        let (running, mut ended) = oneshot::channel::<()>();
        let run = async move {
            let _running = running;
            statement.await
        };
        let send = async {
            loop {
                let (published, _memory) = tokio::select! {
                    biased;
                    _ = &mut ended => return,
                    published = notices.next_published() => published,
                };
                let outgoing = &mut self.0.lock().await.outgoing;
                // The next write meets the same failure, and ends the session.
                if send_all(published, outgoing).await.is_err() {
                    return;
                }
            }
        };
        futures::future::join(run, send).await.0
    }
}

async fn send_all(notices: Vec<Notice>, outgoing: &mut Outgoing) -> Result<()> {
    for notice in notices {
        outgoing.notice(&notice);
        outgoing.flush_if_full().await?;
    }
    outgoing.flush().await
}

impl CopySource for &SharedWire<'_> {
    async fn begin(&mut self, options: &CopyOptions, columns: usize) -> Result<()> {
        self.0.lock().await.begin(options, columns).await
    }

    async fn next(&mut self) -> Result<Option<Bytes>> {
        self.0.lock().await.next().await
    }
}
