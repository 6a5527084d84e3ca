//! Asks a primary how large its slice of a storage is.

use model::{Result, SegmentId, SqlError, StorageId};
use segment_api::{Measure, SliceSize};

use crate::{Dispatcher, ReadView};

impl Dispatcher {
    pub async fn measure(&self, storage: StorageId, segment: SegmentId, view: &ReadView) -> Result<SliceSize> {
        let route = view.route(segment).await?;
        let call = Measure { storages: vec![storage], stamp: view.stamp(segment, &route, view.next_statement()) };
        tokio::select! {
            slices = self.network.call(&route.address, &call) => Ok(slices?.pop().unwrap_or_default()),
            () = view.leader.route_lost(segment, &route) => Err(SqlError::interrupted(format!("segment {segment} lost its primary"))),
        }
    }
}
