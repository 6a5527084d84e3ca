//! Puts a question to the leader without knowing who it is: all three coordinators are asked, and only it answers.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_all;
use interconnect::Network;
use model::call::Call;
use model::config::ClusterConfig;

const REDIAL_INTERVAL: Duration = Duration::from_millis(50);

/// `None` if no leader has answered within `patience`.
pub async fn ask<C: Call>(
    network: &Arc<Network>,
    config: &ClusterConfig,
    question: &C,
    patience: Duration,
) -> Option<C::Reply> {
    let keep_asking = async |address: String| {
        let mut pause = REDIAL_INTERVAL;
        loop {
            match network.call(&address, question).await {
                Ok(answer) => return answer,
                Err(_) => tokio::time::sleep(pause).await,
            }
            pause += REDIAL_INTERVAL;
        }
    };
    let calls = config.coordinator_ids().map(|id| keep_asking(config.coordinator_address(id)).boxed_local());
    tokio::time::timeout(patience, select_all(calls)).await.ok().map(|(answer, _, _)| answer)
}
