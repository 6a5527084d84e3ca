//! Reads another copy's log over many connections at once.
//!
//! A new mirror keeps each commit in memory until it has the manifest. A full link gives each connection an equal share, and
//! queries have one to every segment, so a single connection may get a twentieth. The log is therefore read in stripes,
//! which together get about as much as all the rest. The log's chain of hashes vouches for the reassembled whole.
//!
//! Invariant: pieces come out in order, up to the first that is short, and at most [`STRIPES`] are held at once.

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use model::Result;
use model::call::TrafficClass;

const STRIPES: u8 = 16;
const PIECE_BYTES: usize = 128 << 10;

pub struct Piece {
    pub offset: u64,
    pub length: usize,
    pub traffic_class: TrafficClass,
}

/// Every traffic class on which a piece may arrive.
pub fn traffic_classes() -> impl Iterator<Item = TrafficClass> {
    (0..STRIPES).map(TrafficClass::Manifest).chain([TrafficClass::Log])
}

/// The first piece is read by itself. Asking for it makes the peer write a fresh checkpoint, and a small log ends there
/// without opening any connection.
pub fn read<F>(read_piece: impl Fn(Piece) -> F) -> impl Stream<Item = Result<Bytes>>
where
    F: Future<Output = Result<Bytes>>,
{
    let length = PIECE_BYTES;
    let first = read_piece(Piece { offset: 0, length, traffic_class: TrafficClass::Log });
    let piece = move |number: u64| {
        let traffic_class = TrafficClass::Manifest((number % u64::from(STRIPES)) as u8);
        read_piece(Piece { offset: number * length as u64, length, traffic_class })
    };
    let pieces = stream::once(first).chain(stream::iter(1..).map(piece).buffered(STRIPES.into()));
    stream::unfold(Some(Box::pin(pieces)), move |pieces| async move {
        let mut pieces = pieces?;
        let piece = pieces.next().await?;
        let is_last = !piece.as_ref().is_ok_and(|bytes| bytes.len() == length);
        Some((piece, (!is_last).then_some(pieces)))
    })
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::collections::HashMap;

    use futures::TryStreamExt;

    use super::*;

    /// Checks that the log arrives whole, and returns the bytes that each traffic class carried.
    async fn loads_of_traffic_classes(log_bytes: usize) -> HashMap<TrafficClass, usize> {
        let log: Bytes = (0..log_bytes).map(|position| (position % 251) as u8).collect();
        let loads = RefCell::new(HashMap::new());
        let serve = async |Piece { offset, length, traffic_class }| {
            let start = log_bytes.min(offset as usize);
            let piece = log.slice(start..log_bytes.min(start + length));
            *loads.borrow_mut().entry(traffic_class).or_default() += piece.len();
            // Later pieces overtake earlier ones.
            for _ in 0..7 - start / length % 7 {
                tokio::task::yield_now().await;
            }
            Ok(piece)
        };
        let pieces: Vec<_> = read(serve).try_collect().await.unwrap();
        assert!(pieces.concat() == log);
        loads.into_inner()
    }

    #[tokio::test]
    async fn a_large_log_is_spread_over_the_connections_and_a_small_one_opens_none() {
        for log_bytes in [8 << 20, (8 << 20) + 1] {
            let loads = loads_of_traffic_classes(log_bytes).await;
            assert!(loads.values().all(|&bytes| bytes <= log_bytes / 15), "{loads:?}");
        }
        for log_bytes in [0, PIECE_BYTES - 1] {
            assert_eq!(loads_of_traffic_classes(log_bytes).await, HashMap::from([(TrafficClass::Log, log_bytes)]));
        }
    }
}
