//! COPY FROM STDIN. The coordinator only cuts the client's bytes at the ends of rows; the segments parse them.

use bytes::Bytes;
use dispatch::{Delivery, Dispatch, Finished};
use memory::Reservation;
use model::{Batch, Result};
use monitor::Handle;
use plan::CopyOptions;
use tokio::sync::mpsc;

/// Two pieces' worth for the buffer that is being cut, which doubles; one waiting for the channel; and one in it.
const PIECES_HELD: usize = 4;

/// The client's side of a COPY.
pub trait CopySource: Send {
    /// Tells the client to start sending.
    fn begin(&mut self, options: &CopyOptions, columns: usize) -> impl Future<Output = Result<()>> + Send;
    /// At most [`copy::PIECE_BYTES`]. `None` only when the client says that it is done. A client that vanishes is an error.
    fn next(&mut self) -> impl Future<Output = Result<Option<Bytes>>> + Send;
}

pub(crate) async fn load(
    dispatch: &Dispatch,
    options: &CopyOptions,
    columns: usize,
    client: &mut impl CopySource,
    session: &Handle,
) -> Result<Finished> {
    client.begin(options, columns).await?;
    let mut splitter = copy::Splitter::new(options);
    let mut memory = dispatch.memory.reservation();
    // The load is admitted only once it has data, so a client that dawdles before its first piece holds nothing.
    let mut first = None;
    while first.is_none() {
        match client.next().await? {
            Some(bytes) => first = split(&mut splitter, &bytes, &mut memory, session)?,
            None => break,
        }
    }
    let (pieces, receiver) = mpsc::channel(1);
    // Closing the channel tells the plan that the data is complete, so it must outlive any error here.
    let mut pieces = Some(pieces);
    let feed = async {
        let send = async |piece: Option<Batch>| {
            if let (Some(piece), Some(pieces)) = (piece, &pieces) {
                // If the plan has stopped listening, it has an error of its own to report.
                let _ = pieces.send(Ok(piece)).await;
            }
        };
        if first.is_some() {
            send(first).await;
            while let Some(bytes) = client.next().await? {
                send(split(&mut splitter, &bytes, &mut memory, session)?).await;
            }
        }
        send(splitter.finish()?).await;
        pieces = None;
        Ok(())
    };
    Ok(tokio::try_join!(dispatch.run(&Delivery::Keep, Some(receiver)), feed)?.0)
}

fn split(
    splitter: &mut copy::Splitter,
    bytes: &[u8],
    memory: &mut Reservation,
    session: &Handle,
) -> Result<Option<Batch>> {
    session.activity().add_copied(0, bytes.len() as u64);
    let needed = (PIECES_HELD * (splitter.pending_bytes() + bytes.len())).next_multiple_of(copy::PIECE_BYTES);
    memory.require(memory.size().max(needed))?;
    splitter.push(bytes)
}
