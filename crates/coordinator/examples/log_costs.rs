//! Measures what a snapshot and a commit record cost, with three coordinators on loopback and no segments.
//!
//! `cargo run --release -p ledgerline-coordinator --example log_costs [PORT]`

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use interconnect::{Credentials, Network};
use ledgerline_coordinator::{Changes, Coordinator, Found, Leader, Leadership, serve_as_witness};
use model::ClusterId;
use model::config::ClusterConfig;
use tokio::runtime::Builder;

const RUN_FOR: Duration = Duration::from_secs(2);

fn main() -> Result<(), Box<dyn Error>> {
    let port = std::env::args().nth(1).map_or(Ok(7432), |port| port.parse())?;
    let config = Arc::new(ClusterConfig::loopback(ClusterId(1), 3, 1, port)?);
    let dir = tempfile::tempdir()?;
    let mut coordinators = Vec::new();
    for id in config.coordinator_ids() {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let (credentials, dir) = (Credentials::new(config.cluster_id, b"key", None), dir.path().join(id.to_string()));
        let directory = model::directory::Directory::new(config.clone());
        let coordinator =
            runtime.block_on(Coordinator::start(config.clone(), directory, credentials, id, false, &dir))?;
        // The others would take a closed port for a blocked one.
        let results = Network::new(Credentials::new(config.cluster_id, b"key", None));
        runtime.block_on(results.listen(&config.motion_address(id)))?;
        coordinators.push((coordinator, runtime));
    }
    Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut hosts = Vec::new();
        for host in config.host_ids() {
            let network = Network::new(Credentials::new(config.cluster_id, b"key", None));
            let host_dir = tempfile::tempdir()?;
            serve_as_witness(&network, config.digest(), host_dir.path())?;
            network.listen(&config.host_process_address(host)).await?;
            hosts.push((network, host_dir));
        }
        let operator = Network::new(Credentials::new(config.cluster_id, b"key", None));
        let leader = loop {
            for id in config.coordinator_ids() {
                let found = Found { config_digest: config.digest() };
                operator.call(&config.coordinator_address(id), &found).await.expect("the coordinators are running");
            }
            match coordinators[0].0.leadership() {
                Leadership::Here(leader) => break leader,
                _ => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        };
        for callers in [1, 40, 300] {
            measure("snapshot", callers, &leader, async |leader| leader.snapshot().await.map(drop)).await;
        }
        for callers in [1, 40] {
            measure("commit", callers, &leader, async |leader| {
                leader.begin().commit(Changes::default()).await.map(drop)
            })
            .await;
        }
        std::io::Result::Ok(())
    })?;
    Ok(())
}

async fn measure(
    name: &str,
    callers: usize,
    leader: &Arc<Leader>,
    act: impl AsyncFn(&Arc<Leader>) -> model::Result<()>,
) {
    let began = Instant::now();
    let caller = async |_| {
        let mut waits = Vec::new();
        while began.elapsed() < RUN_FOR {
            let asked = Instant::now();
            act(leader).await.expect("the leader keeps the leadership");
            waits.push(asked.elapsed());
        }
        waits
    };
    let mut waits = join_all((0..callers).map(caller)).await.concat();
    waits.sort();
    let (rate, median, p99) =
        (waits.len() as u64 / RUN_FOR.as_secs(), waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
    println!("{name:8} {callers:3} callers: {rate:8}/s, median {median:9.1?}, p99 {p99:9.1?}");
}
