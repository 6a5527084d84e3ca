//! Run-time filters, on their way from a join's build side to the scans of its probe side.
//!
//! Invariant: a filter becomes ready only when it covers the keys of every site that could join a scanned row.

use std::sync::Arc;

use arrow::array::{AsArray, BinaryArray};
use columnar::{KeyFilter, KeyFilterBuilder};
use interconnect::Streams;
use memory::{Account, Reservation};
use model::{Batch, Result, Site, SqlError};
use plan::physical::{RuntimeFilter, RuntimeFilterId};

/// Covers this site's build rows.
pub struct LocalFilter {
    plan: RuntimeFilter,
    filter: KeyFilter,
    held: Reservation,
}

pub struct ReadyFilter {
    filter: Arc<KeyFilter>,
    _held: Reservation,
}

impl LocalFilter {
    pub fn new(plan: RuntimeFilter, builder: KeyFilterBuilder, sites: usize, memory: &Account) -> Self {
        let filter = builder.finish(if plan.exchange.is_some() { sites } else { 1 });
        Self { plan, filter, held: memory.reservation() }
    }

    /// Swaps filters with the other `sites` that run the join, if the plan says so.
    pub async fn complete(self, streams: &Streams, sites: &[Site]) -> Result<(RuntimeFilterId, ReadyFilter)> {
        let Self { plan, mut filter, mut held } = self;
        if let Some(motion) = plan.exchange {
            let garbled = |error: postcard::Error| SqlError::internal(format!("a run-time filter is garbled: {error}"));
            let mine = BinaryArray::from_iter_values([postcard::to_stdvec(&filter).map_err(garbled)?]);
            let (sender, receiver) = (streams.sender(motion, sites), streams.receiver(motion, sites));
            let send = async {
                sender.broadcast(&Batch::new(vec![Arc::new(mine)], 1)).await?;
                sender.finish().await
            };
            let receive = async {
                while let Some(batch) = receiver.next().await? {
                    filter.merge(&postcard::from_bytes(batch.column(0).as_binary::<i32>().value(0)).map_err(garbled)?);
                }
                Ok(())
            };
            futures::future::try_join(send, receive).await?;
        }
        held.require(filter.held_bytes())?;
        Ok((plan.id, ReadyFilter { filter: Arc::new(filter), _held: held }))
    }
}

impl ReadyFilter {
    pub fn filter(&self) -> Arc<KeyFilter> {
        self.filter.clone()
    }
}
