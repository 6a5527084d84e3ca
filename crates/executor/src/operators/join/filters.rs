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
use model::{Batch, MotionId, Result, Site, SqlError};
use plan::physical::{RuntimeFilter, RuntimeFilterId};

use crate::runtime::run::Run;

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
    pub async fn complete(self, run: &Run) -> Result<(RuntimeFilterId, ReadyFilter)> {
        let Self { plan, mut filter, mut held } = self;
        if let Some(motion) = plan.exchange {
            filter = unite(run, motion, filter).await?;
        }
        held.require(filter.held_bytes())?;
        Ok((plan.id, ReadyFilter { filter: Arc::new(filter), _held: held }))
    }
}

async fn unite(run: &Run, motion: MotionId, mut filter: KeyFilter) -> Result<KeyFilter> {
    let (here, (up, down)) = (run.segment()?.0, ((motion, Leg::First), (motion, Leg::Second)));
    let children: Vec<_> = run.grid.children(here).map(Site::Segment).collect();
    receive(run, up, &children, |theirs| filter.merge(&theirs)).await?;
    if let Some(parent) = run.grid.parent(here).map(Site::Segment) {
        send(run, up, &[parent], &filter).await?;
        receive(run, down, &[parent], |whole| filter = whole).await?;
    }
    send(run, down, &children, &filter).await?;
    Ok(filter)
}

async fn send(run: &Run, channel: Channel, to: &[Site], filter: &KeyFilter) -> Result<()> {
    if to.is_empty() {
        return Ok(());
    }
    let bytes = BinaryArray::from_iter_values([postcard::to_stdvec(filter).map_err(garbled)?]);
    run.streams.sender(channel, to).broadcast(&Batch::new(vec![Arc::new(bytes)], 1), true).await
}

async fn receive(run: &Run, channel: Channel, from: &[Site], mut take: impl FnMut(KeyFilter)) -> Result<()> {
    if from.is_empty() {
        return Ok(());
    }
    let receiver = run.streams.receiver(channel, from);
    while let Some(batch) = receiver.next().await? {
        take(postcard::from_bytes(batch.column(0).as_binary::<i32>().value(0)).map_err(garbled)?);
    }
    Ok(())
}

fn garbled(error: postcard::Error) -> SqlError {
    SqlError::internal(format!("a run-time filter is garbled: {error}"))
}

impl ReadyFilter {
    pub fn filter(&self) -> Arc<KeyFilter> {
        self.filter.clone()
    }
}
