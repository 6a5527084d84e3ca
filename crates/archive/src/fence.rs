//! The *fence*, which a follower writes as it is promoted. The cluster that finds one in its archive refuses writes.
//!
//! Invariant: a fence never replaces another cluster's, so of several followers only one can put its own there.

use std::time::SystemTime;

use model::{ClusterId, Result, SqlState};

use crate::Archive;
use crate::sealed::seal;

const FENCE: &str = "fence";

#[derive(PartialEq)]
pub struct Fence {
    /// The follower that wrote it.
    pub cluster: ClusterId,
    pub at: SystemTime,
}

impl Archive {
    /// A damaged fence counts too, and is of no cluster in particular.
    pub async fn fence(&self) -> Result<Option<Fence>> {
        match self.find(FENCE, None).await {
            Err(error) if error.state == SqlState::DATA_CORRUPTED => {
                Ok(Some(Fence { cluster: ClusterId(0), at: SystemTime::UNIX_EPOCH }))
            }
            fence => fence,
        }
    }

    /// Writes a fence unless there is another cluster's, and returns the one that the archive then has. The cluster's
    /// own gets a new time, which asks the old cluster to confirm again that it has stopped.
    pub async fn put_fence(&self, cluster: ClusterId) -> Result<Fence> {
        let (bytes, _) = seal(&Fence { cluster, at: model::clock::now() })?;
        if !self.create(FENCE, bytes.clone()).await?
            && self.fence().await?.is_some_and(|fence| fence.cluster == cluster)
        {
            self.put(FENCE, bytes).await?;
        }
        self.read(FENCE, None).await
    }
}
