//! A cluster that is stopped as a whole, however rudely, comes back with every commit and nothing else.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;

use testbed::{Cluster, Process, Role, eventually};

use crate::LEDGERLINE;
use crate::workload::Workload;

/// `None` if compaction took a file away during the reading.
fn data_files(copy: &Process) -> Option<BTreeMap<OsString, Vec<u8>>> {
    let files = fs::read_dir(copy.dir.join("files")).ok()?.flatten();
    files.map(|file| Some((file.file_name(), fs::read(file.path()).ok()?))).collect()
}

pub async fn assert_mirrors_equal_primaries(cluster: &Cluster) {
    for segment in 0..cluster.hosts * cluster.config().segments_per_host {
        eventually(&format!("both copies of segment {segment} have the same files"), async || {
            let [one, other] = cluster.status().await.copies_of(segment).0.try_into().ok()?;
            (data_files(&one).filter(|files| !files.is_empty())? == data_files(&other)?).then_some(())
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killing_every_process_during_writes_loses_no_commit_and_leaves_no_fragment() {
    let cluster = Cluster::start(LEDGERLINE, 4, 2).await;
    let mut workload = Workload::start(&cluster).await;
    for _ in 0..5 {
        cluster.status().await.all().kill();
        cluster.up().await;
        workload.await_progress().await;
    }
    workload.finish(&cluster).await;
    cluster.await_health().await;
    assert_mirrors_equal_primaries(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_that_went_back_in_time_while_all_were_stopped_loses_nothing() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let mut workload = Workload::start(&cluster).await;
    let leaders_host = cluster.dir().join(&cluster.status().await.one(Role::Coordinator).host);
    cluster.down().await;
    cluster.back_up(&leaders_host, "old");
    cluster.up().await;
    workload.await_progress().await;

    cluster.status().await.all().kill();
    cluster.restore(&leaders_host, "old");
    cluster.up().await;
    workload.await_progress().await;
    workload.finish(&cluster).await;
    cluster.await_health().await;
    assert_mirrors_equal_primaries(&cluster).await;
}
