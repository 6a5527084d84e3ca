//! A cluster so large that plans and rows are relayed, through a grid whose last row is short.

use testbed::{Cluster, Role};

use crate::LEDGERLINE;
use crate::workload::Workload;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn readers_do_not_notice_lost_relays() {
    let cluster = Cluster::start(LEDGERLINE, 13, 3).await;
    let mut workload = Workload::start(&cluster).await;

    // Each segment is a hub for some of the queries.
    let paused = cluster.await_health().await.one(Role::Primary).alone();
    paused.pause();
    workload.await_progress().await;
    paused.resume();

    cluster.await_health().await.on_host("h7").kill();
    workload.await_progress().await;
    cluster.up().await;

    cluster.await_health().await;
    workload.await_progress().await;
    assert_eq!(workload.finish(&cluster).await.read_errors, Vec::<String>::new());
}
