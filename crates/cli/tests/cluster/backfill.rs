//! What is copied when hosts go and come: how much, from where, how fast, and that all ends up at home again.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::SystemTime;

use model::ByteSize;
use testbed::{Cluster, Process, Role, Session, Status, eventually};

use crate::LEDGERLINE;
use crate::copies::{copy, data_files};
use crate::loading::reconfigure;

/// Gives every segment one file. Each is in a table of its own, so that compaction leaves them alone.
async fn load(session: &Session, tables: std::ops::Range<usize>) {
    for table in tables {
        let rows = "SELECT n, md5(n::text) FROM generate_series(1, 200000) n";
        session.run(&format!("CREATE TABLE t{table} AS {rows} DISTRIBUTED BY (n)")).await;
    }
}

fn copies(status: &Status) -> Vec<Process> {
    status.select(|process| process.segment.is_some()).0
}

fn roles(status: &Status) -> BTreeMap<PathBuf, Role> {
    copies(status).into_iter().map(|copy| (copy.dir, copy.role)).collect()
}

/// A file that is fetched again has the same name, but was written later.
fn when_written(copies: &[Process]) -> BTreeMap<PathBuf, (u64, SystemTime)> {
    let stamp = |file: &PathBuf| fs::metadata(file).map(|it| (it.ino(), it.modified().unwrap())).unwrap();
    copies.iter().flat_map(data_files).map(|file| (file.clone(), stamp(&file))).collect()
}

#[tokio::test]
async fn backfill_runs_between_many_hosts_at_once_and_keeps_to_its_rate_without_holding_commits() {
    let cluster = Cluster::start(LEDGERLINE, 7, 2).await;
    load(&cluster.connect().await, 0..3).await;
    // At this rate the first file is all that a tail may fetch today.
    let session = reconfigure(&cluster, |config| config.backfill_rate = ByteSize(1)).await;
    let before = cluster.await_health().await;

    before.on_host("h5").kill();
    let tails_of =
        |status: &Status| status.select(|it| it.segment.is_some() && !roles(&before).contains_key(&it.dir)).0;
    let have_begun = |status: &Status| tails_of(status).iter().filter(|tail| !data_files(tail).is_empty()).count() == 4;
    let status = cluster.await_status("four tails have begun", |it| it.takes_writes && have_begun(it)).await;
    let tails = tails_of(&status);
    assert!(tails.iter().all(|tail| tail.dir.join("backfilling").exists()));
    let sources = tails.iter().map(|tail| copy(&status, tail.segment.unwrap(), Role::Primary).host);
    assert_eq!(sources.collect::<BTreeSet<_>>().len(), 4);
    assert_eq!(tails.iter().map(|tail| &tail.host).collect::<BTreeSet<_>>().len(), 4);

    load(&session, 3..8).await;
    let files: Vec<_> = tails.iter().map(|tail| data_files(tail).len()).collect();
    assert_eq!(files, [1 + 5; 4], "one of the three old files, and the five new ones");

    let status: serde_json::Value =
        serde_json::from_str(&cluster.ledgerline(&["status", "--json"]).await.unwrap()).unwrap();
    let rebuilds = status["rebuilding"].as_array().unwrap();
    let has_time_left =
        |it: &serde_json::Value| it["bytes_left"].as_u64() > Some(0) && it["seconds_left"].as_u64() > Some(0);
    assert!(rebuilds.len() == 4 && rebuilds.iter().all(has_time_left), "{rebuilds:?}");
}

#[tokio::test]
async fn a_returning_host_fetches_only_what_it_lacks_and_takes_back_its_roles() {
    let cluster = Cluster::start(LEDGERLINE, 4, 2).await;
    let session = cluster.connect().await;
    load(&session, 0..3).await;
    let before = cluster.await_health().await;
    let away = before.select(|process| process.host == "h3" && process.segment.is_some()).0;
    let kept = when_written(&away);
    assert_eq!(kept.len(), 4 * 3);

    before.on_host("h3").kill();
    let is_replaced = |status: &Status| status.takes_writes && copies(status).len() == 16 + 4;
    let stand_ins = roles(&cluster.await_status("its copies have stand-ins", is_replaced).await).into_keys();
    let stand_ins: Vec<_> = stand_ins.filter(|dir| !roles(&before).contains_key(dir)).collect();
    load(&session, 3..5).await;
    cluster.up().await;

    cluster.await_status("every role is at home", |status| status.healthy && roles(status) == roles(&before)).await;
    eventually("the stand-ins are deleted", async || stand_ins.iter().all(|dir| !dir.exists()).then_some(())).await;
    let (old, new): (BTreeMap<_, _>, _) = when_written(&away).into_iter().partition(|it| kept.contains_key(&it.0));
    assert_eq!((old, new.len()), (kept, 4 * 2));
}

#[tokio::test]
async fn hosts_that_vanish_together_start_no_copying() {
    let cluster = Cluster::start(LEDGERLINE, 8, 1).await;
    let session = cluster.connect().await;
    load(&session, 0..1).await;
    let before = cluster.await_health().await;
    // No two of these share a segment, and they are too many ever to be given up on.
    let is_gone = |process: &Process| ["h3", "h5", "h7"].contains(&process.host.as_str());
    let files = when_written(&copies(&before));
    before.select(is_gone).kill();

    assert_eq!(session.value("SELECT count(*) FROM t0").await, "200000");
    // The refusal comes only after the leader has long waited for mirrors.
    assert!(session.error("INSERT INTO t0 SELECT generate_series(1, 100)").await.starts_with("57P03"));
    assert!(roles(&cluster.status().await).keys().eq(roles(&before).keys()), "a copy was added");

    cluster.up().await;
    cluster.await_status("every role is at home", |status| status.healthy && roles(status) == roles(&before)).await;
    assert_eq!(when_written(&copies(&before)), files);
}
