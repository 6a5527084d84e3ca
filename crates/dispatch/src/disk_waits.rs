//! Tells a query that is slow because it waits for disks from one that is slow by its own doing.
//!
//! Starting the first again, or probing it, would only give the disks more to do.

use executor::IsDiskBound;
use futures::future::join_all;

use crate::Dispatcher;
use crate::status::QueryRecord;

const MAX_WAIT: std::time::Duration = std::time::Duration::from_secs(1);

impl Dispatcher {
    /// Asks a few of the segments that run the query's latest attempt. One of an earlier build does not answer.
    pub(crate) async fn is_disk_bound(&self, record: &QueryRecord) -> bool {
        let call = IsDiskBound { query: record.id() };
        let segments = record.sampled_segments();
        let questions =
            segments.iter().map(|address| tokio::time::timeout(MAX_WAIT, self.network.call(address, &call)));
        join_all(questions.collect::<Vec<_>>()).await.into_iter().any(|answer| matches!(answer, Ok(Ok(true))))
    }
}
