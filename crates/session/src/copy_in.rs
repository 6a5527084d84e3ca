//! COPY FROM STDIN. The coordinator only cuts the client's bytes at the ends of rows; the segments parse them.

use bytes::Bytes;
use model::{Batch, Result};
use plan::CopyOptions;
use tokio::sync::mpsc;

use crate::dispatch::{Delivery, Dispatch, Finished};

/// The client's side of a COPY.
pub trait CopySource: Send {
    /// Tells the client to start sending.
    fn begin(&mut self, options: &CopyOptions, columns: usize) -> impl Future<Output = Result<()>> + Send;
    /// `None` only when the client says that it is done. A client that vanishes is an error.
    fn next(&mut self) -> impl Future<Output = Result<Option<Bytes>>> + Send;
}

pub(crate) async fn load(
    dispatch: &Dispatch,
    options: &CopyOptions,
    columns: usize,
    client: &mut impl CopySource,
) -> Result<Finished> {
    client.begin(options, columns).await?;
    let (mut splitter, mut unread) = (copy::Splitter::new(options), Bytes::new());
    // The load is admitted only once it has data, so a client that dawdles before its first piece holds nothing.
    let mut piece = next_piece(client, &mut unread, &mut splitter).await?;
    let (pieces, receiver) = mpsc::channel(4);
    // Closing the channel tells the plan that the data is complete, so it must outlive any error here.
    let mut pieces = Some(pieces);
    let feed = async {
        let send = async |piece: Option<Batch>| {
            if let (Some(piece), Some(pieces)) = (piece, &pieces) {
                // If the plan has stopped listening, it has an error of its own to report.
                let _ = pieces.send(Ok(piece)).await;
            }
        };
        while piece.is_some() {
            send(piece).await;
            piece = next_piece(client, &mut unread, &mut splitter).await?;
        }
        send(splitter.finish()?).await;
        pieces = None;
        Ok(())
    };
    Ok(tokio::try_join!(dispatch.run(&Delivery::Keep, Some(receiver)), feed)?.0)
}

/// `None` once the client is done. A large message is fed in by parts, or a segment would get it as one piece.
async fn next_piece(
    client: &mut impl CopySource,
    unread: &mut Bytes,
    splitter: &mut copy::Splitter,
) -> Result<Option<Batch>> {
    loop {
        if unread.is_empty() {
            let Some(message) = client.next().await? else { return Ok(None) };
            *unread = message;
        }
        if let Some(piece) = splitter.push(&unread.split_to(unread.len().min(copy::PIECE_BYTES)))? {
            return Ok(Some(piece));
        }
    }
}
