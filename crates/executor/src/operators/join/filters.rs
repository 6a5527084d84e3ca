//! Run-time filters, on their way from a join's build side to the scans of its probe side.
//!
//! Where the sites' filters must be united, each merges its children's into its own and sends that to its parent
//! ([`plan::Grid::parent`]). The whole then comes back down the same tree: two messages a site, at any size.
//!
//! Invariant: a filter becomes ready only when it covers the keys of every site that could join a scanned row.

use std::sync::Arc;

use arrow::array::{AsArray, BinaryArray};
use columnar::{KeyFilter, KeyFilterBuilder};
use interconnect::{Channel, Leg};
use memory::{Account, Reservation};
use model::{Batch, MotionId, Result, Site, SqlError, codec};
use plan::physical::{RuntimeFilter, RuntimeFilterId};

use crate::worker::site::SiteContext;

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

    /// Unites it with those of the other segments, if the plan says so.
    pub async fn complete(self, local: &SiteContext) -> Result<(RuntimeFilterId, ReadyFilter)> {
        let Self { plan, mut filter, mut held } = self;
        if let Some(motion) = plan.exchange {
            filter = unite(local, motion, filter).await?;
        }
        held.require(filter.held_bytes())?;
        Ok((plan.id, ReadyFilter { filter: Arc::new(filter), _held: held }))
    }
}

async fn unite(local: &SiteContext, motion: MotionId, mut filter: KeyFilter) -> Result<KeyFilter> {
    let (here, (up, down)) = (local.segment()?.0, ((motion, Leg::First), (motion, Leg::Second)));
    let children: Vec<_> = local.grid.children(here).map(Site::Segment).collect();
    receive(local, up, &children, |theirs| filter.merge(&theirs)).await?;
    if let Some(parent) = local.grid.parent(here).map(Site::Segment) {
        send(local, up, &[parent], &filter).await?;
        receive(local, down, &[parent], |whole| filter = whole).await?;
    }
    send(local, down, &children, &filter).await?;
    Ok(filter)
}

async fn send(local: &SiteContext, channel: Channel, to: &[Site], filter: &KeyFilter) -> Result<()> {
    if to.is_empty() {
        return Ok(());
    }
    let bytes = BinaryArray::from_iter_values([codec::to_bytes(filter).map_err(garbled)?]);
    local.streams.sender(channel, to).broadcast(&Batch::new(vec![Arc::new(bytes)], 1), true).await
}

async fn receive(local: &SiteContext, channel: Channel, from: &[Site], mut take: impl FnMut(KeyFilter)) -> Result<()> {
    if from.is_empty() {
        return Ok(());
    }
    let receiver = local.streams.receiver(channel, from);
    while let Some(batch) = receiver.next().await? {
        take(codec::from_bytes(batch.column(0).as_binary::<i32>().value(0)).map_err(garbled)?);
    }
    Ok(())
}

fn garbled(error: codec::CodecError) -> SqlError {
    error.refusal().unwrap_or_else(|| SqlError::internal(format!("a run-time filter is garbled: {error}")))
}

impl ReadyFilter {
    pub fn filter(&self) -> Arc<KeyFilter> {
        self.filter.clone()
    }
}
