//! The archive, and restores from it, against a folder and against a real S3-compatible server.

mod followed_history;
mod following;
mod lost_records;
mod moments;
mod outages;
mod privacy;
mod restores;
mod rig;
mod rollback;
mod third_copy;
mod undo;
