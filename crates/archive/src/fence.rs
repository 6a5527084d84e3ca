//! The *fence*, which a follower writes as it is promoted. The cluster that finds one in its archive refuses writes.
//!
//! Invariant: a fence is written only if there is none, so of several followers only one can put its own there.

use std::time::SystemTime;

use model::{ClusterId, Result, SqlState};

use crate::Archive;
use crate::sealed::seal;

const FENCE: &str = "fence";

pub struct Fence {
    /// The follower that wrote it.
    pub cluster: ClusterId,
    pub at: SystemTime,
}

impl Archive {
    /// The follower that has written a fence. A damaged one counts too, and is of no cluster in particular.
    pub async fn fenced_by(&self) -> Result<Option<ClusterId>> {
        match self.fence().await {
            Err(error) if error.state == SqlState::DATA_CORRUPTED => Ok(Some(ClusterId(0))),
            fence => Ok(fence?.map(|fence| fence.cluster)),
        }
    }

    pub async fn fence(&self) -> Result<Option<Fence>> {
        self.find(FENCE, None).await
    }

    /// Writes a fence unless there is one, and returns the one that the archive then has.
    pub async fn put_fence(&self, cluster: ClusterId) -> Result<Fence> {
        let (bytes, _) = seal(&Fence { cluster, at: SystemTime::now() })?;
        self.create(FENCE, bytes).await?;
        self.read(FENCE, None).await
    }
}
