//! The server that holds one copy of a segment.
