//! The decoders of frames and calls without their sockets, for the targets in `fuzz/`.

pub use crate::calls::{is_call_or_reply, payload_of};
use crate::link::{FrameReader, Header, PREFIX_BYTES, frame};

/// Decodes what follows a frame's length and checksum, as if both were right.
pub fn is_frame_body(body: &[u8]) -> bool {
    FrameReader::decode(body.to_vec(), crc32fast::hash(body)).is_ok()
}

pub fn sample_frame_bodies() -> Vec<Vec<u8>> {
    let headers =
        [Header::Call { id: 1, name: "prepare".to_owned() }, Header::Cancel { id: 1 }, Header::Reply { id: 1 }];
    headers.iter().map(|header| frame(header, "payload".into()).into_iter().skip(PREFIX_BYTES).collect()).collect()
}
