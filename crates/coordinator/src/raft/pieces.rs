//! Copies a peer's image in pieces, so that no log is too large to rejoin from.
//!
//! The peer encodes its image when it is asked for the first piece, and keeps the bytes until it has sent the last.
//!
//! Invariant: all the pieces of one transfer are of one encoding. At most one is kept for each coordinator.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use interconnect::Network;
use model::call::{Call, TrafficClass};
use model::config::COORDINATORS;
use model::{CoordinatorId, Result, SqlError};
use parking_lot::Mutex;

use super::Peers;
use super::disk::{decode, encode};
use super::format::ImageReply;
use super::store::{Image, Store};

const PIECE_BYTES: usize = 4 << 20;
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// Asks for the whole image in one message, which is all that an earlier build answers.
pub(super) struct CopyImage;

impl Call for CopyImage {
    type Reply = ImageReply;
    const NAME: &'static str = "raft.copy";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Files;
}

pub(super) struct CopyPiece {
    pub(super) from: CoordinatorId,
    /// A random number, the same for all the pieces of one image.
    pub(super) transfer: u64,
    pub(super) offset: u64,
}

pub(super) struct Piece {
    pub(super) bytes: Bytes,
    pub(super) is_last: bool,
}

impl Call for CopyPiece {
    type Reply = Piece;
    const NAME: &'static str = "raft.copy_piece";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Files;
    /// A cluster that an earlier build has left with too large a log must start before its version can be raised.
    const IS_NEGOTIATED: bool = true;
}

/// The number and the bytes of the transfer that each peer has under way.
#[derive(Default)]
struct Transfers(Mutex<HashMap<CoordinatorId, (u64, Bytes)>>);

impl Transfers {
    async fn answer(
        &self,
        read: impl FnOnce() -> io::Result<Image> + Send + 'static,
        CopyPiece { from, transfer, offset }: CopyPiece,
    ) -> Result<Piece> {
        if usize::from(from.0) >= COORDINATORS {
            return Err(SqlError::corrupted("the cluster has no such coordinator"));
        }
        if offset == 0 {
            self.0.lock().remove(&from);
            let encoded = tokio::task::spawn_blocking(move || encode(&ImageReply::from(read()?)));
            let encoded = encoded.await.map_err(io::Error::other)??;
            self.0.lock().insert(from, (transfer, encoded.into()));
        }
        let mut transfers = self.0.lock();
        let kept = transfers.get(&from).filter(|(number, image)| *number == transfer && offset < image.len() as u64);
        let (_, image) = kept.ok_or_else(|| SqlError::interrupted("that copy of the log is no longer kept"))?;
        let rest = image.slice(offset as usize..);
        let is_last = rest.len() <= PIECE_BYTES;
        if is_last {
            transfers.remove(&from);
        }
        Ok(Piece { bytes: rest.slice(..rest.len().min(PIECE_BYTES)), is_last })
    }
}

pub fn serve(peers: &Peers, store: &Store) {
    let copied = store.clone();
    peers.network.handle(move |CopyImage| std::future::ready(Ok(copied.image_for_peer().into())));
    let copied = store.clone();
    serve_pieces(&peers.network, move || Ok(copied.image_for_peer()));
}

/// Sends whatever image `read` gives when a transfer begins. That may block.
pub fn serve_pieces(network: &Network, read: impl Fn() -> io::Result<Image> + Clone + Send + Sync + 'static) {
    let transfers = Arc::new(Transfers::default());
    network.handle(move |request: CopyPiece| {
        let read = read.clone();
        let transfers = transfers.clone();
        async move { transfers.answer(read, request).await }
    });
}

/// `address` is a coordinator's, or that of a host which has a [retired log](super::retired_logs).
pub async fn copy_image(peers: &Peers, address: &str, sends_pieces: bool) -> Result<Image> {
    if !sends_pieces {
        return Ok(peers.call_at(address, &CopyImage, CALL_TIMEOUT).await?.into());
    }
    let transfer = rand::random();
    let mut encoded = Vec::new();
    loop {
        let request = CopyPiece { from: peers.me, transfer, offset: encoded.len() as u64 };
        let Piece { bytes, is_last } = peers.call_at(address, &request, CALL_TIMEOUT).await?;
        encoded.extend_from_slice(&bytes);
        if is_last {
            return Ok(decode::<ImageReply>(&encoded)?.into());
        }
    }
}
