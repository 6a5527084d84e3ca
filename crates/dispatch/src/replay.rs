//! Keeps the data of one round of a COPY FROM STDIN, so that the round can be run again.
//!
//! Invariant: each attempt is fed every piece of the round, from the first and in order. Its channel is closed, which
//! tells it that the data is complete, only after the last.
//!
//! A round may also be *gathered*: all of its data is kept before it asks to be admitted, so it never holds a segment's
//! memory while it waits for its client.

use memory::Account;
use model::{Batch, Result};
use tokio::sync::mpsc;

use crate::attempt::ClientData;
use crate::kept_pieces::KeptPieces;

/// The data of one round, which ends when the channel is closed.
pub struct ClientStream {
    pub pieces: ClientData,
    /// Whether to wait for all of it before the round begins.
    pub is_gathered: bool,
}

pub(crate) struct Replay {
    live: ClientData,
    /// The piece at which gathering stopped, since it could not be kept. It comes before those in `live`.
    unkept: Option<Batch>,
    /// `None` once a piece could not be kept, as when the disk is full. The load goes on, but cannot be run again.
    kept: Option<KeptPieces>,
}

impl Replay {
    pub fn new(live: ClientData, account: &Account) -> Replay {
        Replay { live, unkept: None, kept: Some(KeptPieces::new(account)) }
    }

    /// Whether it has every piece that the client has sent so far.
    pub fn is_complete(&self) -> bool {
        self.kept.is_some()
    }

    /// Waits for the rest of the round's data, or for as much of it as can be kept.
    pub async fn gather(&mut self) -> Result<()> {
        let Some(kept) = &mut self.kept else { return Ok(()) };
        while self.unkept.is_none()
            && let Some(piece) = self.live.recv().await.transpose()?
        {
            self.unkept = kept.push(&piece).is_err().then_some(piece);
        }
        Ok(())
    }

    /// Runs one attempt on the round's data.
    pub async fn feed<T, F>(&mut self, attempt: impl FnOnce(ClientData) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let (sender, receiver) = mpsc::channel(1);
        let mut sender = Some(sender);
        let send_all = async {
            self.send_all(sender.as_ref().expect("it is dropped only below")).await?;
            sender = None;
            Ok(())
        };
        Ok(tokio::try_join!(attempt(receiver), send_all)?.0)
    }

    /// It may be cancelled at any wait, because a piece is kept as soon as it has been taken from the client.
    async fn send_all(&mut self, sender: &mpsc::Sender<Result<Batch>>) -> Result<()> {
        // If the attempt has stopped listening, it has an error of its own to report.
        let send = async |piece| drop(sender.send(Ok(piece)).await);
        let kept = self.kept.as_mut().expect("a round that lacks a piece is not run again");
        for piece in kept.replay() {
            send(piece?).await;
        }
        if let Some(piece) = self.unkept.take() {
            tracing::warn!("this round of a COPY cannot be kept, and will not survive a failover");
            self.kept = None;
            send(piece).await;
        }
        while let Some(piece) = self.live.recv().await.transpose()? {
            if let Some(Err(error)) = self.kept.as_mut().map(|kept| kept.push(&piece)) {
                tracing::warn!(%error, "this round of a COPY cannot be kept, and will not survive a failover");
                self.kept = None;
            }
            send(piece).await;
        }
        Ok(())
    }
}
