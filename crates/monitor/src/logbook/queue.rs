//! The entries of one book that wait for the disk.
//!
//! Invariant: they take at most [`MAX_BYTES`], and only the owner who has the most of that loses any.

use std::collections::BTreeMap;

use super::FRAME_BYTES;
use super::entry::Owner;

const MAX_BYTES: usize = 32 * FRAME_BYTES;

#[derive(Default)]
pub(super) struct Queue {
    /// The encoded entries of each frame.
    frames: BTreeMap<Owner, Vec<Vec<u8>>>,
    bytes: usize,
}

fn size(frames: &[Vec<u8>]) -> usize {
    frames.iter().map(Vec::len).sum()
}

impl Queue {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn owners(&self) -> Vec<Owner> {
        self.frames.keys().copied().collect()
    }

    /// Returns the owners of the frames that were dropped for room.
    pub fn push(&mut self, owner: Owner, entry: &[u8]) -> Vec<Owner> {
        let frames = self.frames.entry(owner).or_default();
        match frames.last_mut() {
            Some(last) if last.len() < FRAME_BYTES => last.extend_from_slice(entry),
            _ => frames.push(entry.to_vec()),
        }
        self.bytes += entry.len();
        let mut losers = Vec::new();
        while self.bytes > MAX_BYTES
            && let Some((largest, frames)) = self.frames.iter_mut().max_by_key(|(_, frames)| size(frames))
        {
            self.bytes -= frames.pop().map_or(0, |frame| frame.len());
            losers.push(*largest);
        }
        losers
    }

    pub fn take(&mut self, owner: Owner) -> Vec<Vec<u8>> {
        let frames = self.frames.remove(&owner).unwrap_or_default();
        self.bytes -= size(&frames);
        frames
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_queue_still_takes_the_entry_of_another_role() {
        let [loud, quiet] = [1, 2].map(|id| Owner { role: Some(model::RoleId(id)), sponsor: None });
        let mut queue = Queue::default();
        while queue.push(loud, &vec![0; FRAME_BYTES]).is_empty() {}
        assert_eq!(queue.push(quiet, b"entry"), [loud]);
        assert_eq!(queue.take(quiet), [b"entry"]);
    }
}
