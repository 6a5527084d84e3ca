//! Puts a question to the leader without knowing who it is: all three coordinators are asked, and only it answers.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use coordinator::IsCoordinatorStarved;
use futures::FutureExt;
use futures::future::select_all;
use interconnect::{CallError, Network};
use model::Retry;
use model::call::Call;
use model::config::ClusterConfig;

const REDIAL_INTERVAL: Duration = Duration::from_millis(50);
const STARVATION_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A starved leader is held up anew at each step of its answer, so that can take far longer than the silence for which it
/// would be replaced. This is the minute within which service must resume.
const MAX_STARVATION: Duration = Duration::from_secs(60);
/// After this, only a coordinator that has mostly been found starved is waited for. On a busy machine an idle one sometimes is.
const MAX_FITFUL_STARVATION: Duration = Duration::from_secs(20);

/// `None` if no leader has answered within `timeout`.
pub async fn ask<C: Call>(
    network: &Arc<Network>,
    config: &ClusterConfig,
    question: &C,
    timeout: Duration,
) -> Option<C::Reply> {
    ask_until(network, config, question, timeout, Result::ok).await
}

/// Like [`ask`], but passes over the answers that `accepts` does not, and goes on waiting for another.
pub async fn ask_for<C: Call>(
    network: &Arc<Network>,
    config: &ClusterConfig,
    question: &C,
    timeout: Duration,
    accepts: impl Fn(&C::Reply) -> bool,
) -> Option<C::Reply> {
    ask_until(network, config, question, timeout, |outcome| outcome.ok().filter(&accepts)).await
}

/// Like [`ask`], but `timeout` starts afresh whenever a host says that its coordinator is waiting for a processor.
pub async fn ask_even_if_starved<C: Call>(
    network: &Arc<Network>,
    config: &ClusterConfig,
    question: &C,
    timeout: Duration,
) -> Option<C::Reply> {
    let began = Instant::now();
    let await_starvation = async |coordinator, tally: &Tally| {
        let address = config.host_process_address(config.coordinator_host(coordinator));
        loop {
            tokio::time::sleep(STARVATION_CHECK_INTERVAL).await;
            let is_starved = matches!(network.call(&address, &IsCoordinatorStarved { coordinator }).await, Ok(true));
            if tally.renews_timeout(is_starved, began.elapsed()) {
                return;
            }
        }
    };
    let tallies: Vec<_> = config.coordinator_ids().map(|id| (id, Tally::default())).collect();
    let any_starves = || select_all(tallies.iter().map(|(id, tally)| await_starvation(*id, tally).boxed_local()));
    tokio::select! {
        answer = ask(network, config, question, timeout + MAX_STARVATION) => answer,
        () = async { while tokio::time::timeout(timeout, any_starves()).await.is_ok() {} } => None,
    }
}

/// How many more times a coordinator has been found starved than not.
#[derive(Default)]
struct Tally(Cell<i32>);

impl Tally {
    fn renews_timeout(&self, is_starved: bool, waited: Duration) -> bool {
        self.0.update(|surplus| surplus + if is_starved { 1 } else { -1 });
        is_starved && (waited < MAX_FITFUL_STARVATION || self.0.get() > 0)
    }
}

/// Like [`ask`], for a request that the leader may refuse, and that does no harm if it is repeated.
pub async fn request<C: Call>(
    network: &Arc<Network>,
    config: &ClusterConfig,
    request: &C,
    timeout: Duration,
) -> anyhow::Result<C::Reply> {
    let if_final = |outcome| match outcome {
        Ok(reply) => Some(Ok(reply)),
        Err(CallError::Refused(error)) if error.retry != Retry::AfterInterruption => Some(Err(error)),
        Err(_) => None,
    };
    Ok(ask_until(network, config, request, timeout, if_final).await.context("no leader answers")??)
}

async fn ask_until<C: Call, T>(
    network: &Arc<Network>,
    config: &ClusterConfig,
    question: &C,
    timeout: Duration,
    if_final: impl Fn(Result<C::Reply, CallError>) -> Option<T>,
) -> Option<T> {
    let keep_asking = async |address: String| {
        let mut pause = REDIAL_INTERVAL;
        loop {
            match if_final(network.call(&address, question).await) {
                Some(answer) => return answer,
                None => tokio::time::sleep(pause).await,
            }
            pause += REDIAL_INTERVAL;
        }
    };
    let calls = config.coordinator_ids().map(|id| keep_asking(config.coordinator_address(id)).boxed_local());
    tokio::time::timeout(timeout, select_all(calls)).await.ok().map(|(answer, _, _)| answer)
}

#[test]
fn only_a_coordinator_that_is_mostly_starved_is_awaited_for_long() {
    let last_renewal = |looks: [bool; 3]| {
        let tally = Tally::default();
        let renews = |second: &u64| tally.renews_timeout(looks[*second as usize % 3], Duration::from_secs(*second));
        (0..60).filter(renews).max()
    };
    assert_eq!(last_renewal([false, true, true]), Some(59));
    assert_eq!(last_renewal([false, true, false]), Some(19));
    assert_eq!(last_renewal([false, false, false]), None);
}
