//! The header of a frame between two processes. Its payload is a `call` or a `packed_batch`.

pub use interconnect::fuzzing::{is_frame_body as run, sample_frame_bodies as seeds};
