//! Encodes a record piece by piece, and hashes it on the way, so that its bytes are never all in memory.

use std::io::{self};

use model::codec::{self, Encoder, Format};
use xxhash_rust::xxh3::Xxh3;

/// Gives `consume` the record's encoding piece by piece. Returns its length and its hash.
pub(crate) fn encode(
    record: &impl Format,
    seed: u64,
    consume: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<(u32, u64)> {
    let mut encoder = Encoder::new(Pieces { consume, length: 0, hasher: Xxh3::with_seed(seed), failure: None });
    let outcome = record.encode(&mut encoder);
    let Pieces { length, hasher, failure, .. } = encoder.into_writer();
    // The writer's own error tells a full disk, which is worth waiting for.
    outcome.map_err(|error| failure.unwrap_or_else(|| io::Error::other(error.to_string())))?;
    Ok((u32::try_from(length).map_err(io::Error::other)?, hasher.digest()))
}

struct Pieces<F> {
    consume: F,
    length: usize,
    hasher: Xxh3,
    failure: Option<io::Error>,
}

impl<F: FnMut(&[u8]) -> io::Result<()>> codec::Write for Pieces<F> {
    type Error = io::ErrorKind;

    fn write_all(&mut self, piece: &[u8]) -> Result<(), io::ErrorKind> {
        self.length += piece.len();
        self.hasher.update(piece);
        (self.consume)(piece).map_err(|error| self.failure.insert(error).kind())
    }
}
