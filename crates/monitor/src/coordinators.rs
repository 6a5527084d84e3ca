//! Calls to the other two coordinators, which are not waited for if they are dead or paused.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use interconnect::Network;
use leader::Locator;
use model::CoordinatorId;
use model::call::{Address, Call};

/// Longer than a coordinator waits for its segments.
const TIMEOUT: Duration = Duration::from_secs(3);
/// Several times as long as it takes to learn from the leader that another coordinator has opened a link.
const AGE_OF_NEWS: Duration = Duration::from_millis(400);

#[derive(Clone)]
pub(crate) struct OtherCoordinators {
    pub network: Arc<Network>,
    pub locator: Arc<Locator>,
}

impl OtherCoordinators {
    pub async fn ask<C: Call>(&self, id: CoordinatorId, question: &C) -> Option<C::Reply> {
        self.ask_at(&self.address_of(id), question).await
    }

    pub async fn ask_at<C: Call>(&self, address: &str, question: &C) -> Option<C::Reply> {
        tokio::time::timeout(TIMEOUT, self.network.call(address, question)).await.ok()?.ok()
    }

    pub fn address_of(&self, id: CoordinatorId) -> Address {
        self.locator.coordinator().config().motion_address(id)
    }

    pub fn ids(&self) -> Vec<CoordinatorId> {
        let coordinator = self.locator.coordinator();
        coordinator.config().coordinator_ids().filter(|id| *id != coordinator.id()).collect()
    }

    /// Gives up early on work that needs a coordinator which has no link to the leader.
    pub async fn while_linked<T>(&self, id: CoordinatorId, work: impl Future<Output = T>) -> Option<T> {
        let is_unlinked = async {
            tokio::time::sleep(AGE_OF_NEWS).await;
            !self.locator.linked_peers().contains(&id)
        };
        tokio::select! {
            // After a stall here both may be ready.
            biased;
            outcome = work => Some(outcome),
            true = is_unlinked => None,
        }
    }

    pub async fn ask_all<C: Call>(&self, question: &C) -> Vec<C::Reply> {
        let ask = async |id| self.while_linked(id, self.ask(id, question)).await.flatten();
        join_all(self.ids().into_iter().map(ask)).await.into_iter().flatten().collect()
    }
}
