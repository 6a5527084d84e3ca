//! The server that holds one copy of a segment.

mod calls;

use std::path::PathBuf;
use std::sync::Arc;

use model::config::ClusterConfig;
use model::{HostId, Result, SegmentId, Slot};

pub use calls::{Compact, Describe};

pub struct Settings {
    pub config: Arc<ClusterConfig>,
    pub segment: SegmentId,
    pub host: HostId,
    pub slot: Slot,
    /// Made if it is not there. Everything that the copy writes, spill files included, is inside.
    pub dir: PathBuf,
}

/// Serves until the disk fails. The process should then exit, so that its host starts it afresh.
pub async fn run(_settings: Settings) -> Result<std::convert::Infallible> {
    todo!()
}
