//! Racks, and the commands that move copies and coordinators: `up --racks`, `rebalance` and `retire`.

use std::collections::BTreeSet;

use testbed::{Cluster, Role, Status};

use crate::restart::assert_mirrors_equal_primaries;
use crate::workload::Workload;
use crate::{LEDGERLINE, releases};

/// Each as in "rack r0".
async fn fatal_losses(cluster: &Cluster) -> Vec<String> {
    let json = cluster.ledgerline(&["status", "--json"]).await.unwrap();
    let status: serde_json::Value = serde_json::from_str(&json).unwrap();
    let losses = status["would_not_survive"].as_array().expect("there is a leader").iter();
    losses.map(|loss| format!("{} {}", loss["kind"].as_str().unwrap(), loss["name"].as_str().unwrap())).collect()
}

#[track_caller]
fn assert_nothing_shares_a_rack(status: &Status) {
    let running = status.select(|process| process.role != Role::Host && process.pid.is_some()).0;
    // The coordinators are the processes without a segment.
    let places: BTreeSet<_> = running.iter().map(|process| (process.segment, process.rack.as_ref().unwrap())).collect();
    assert_eq!(places.len(), running.len(), "{running:#?}");
}

#[tokio::test]
async fn a_running_cluster_is_told_its_racks_is_killed_while_it_moves_and_then_survives_the_loss_of_one() {
    let cluster = Cluster::start(LEDGERLINE, 6, 1).await;
    let mut workload = Workload::start(&cluster).await;
    let refusal = cluster.ledgerline(&["rebalance", "--rack=h0=a", "--rack=h1=b", "--rack=h2=c"]).await.unwrap_err();
    assert!(refusal.contains("host \"h3\" has no rack"), "{refusal}");

    // A drain holds the moves back.
    cluster.ledgerline(&["drain", "--host=h5"]).await.unwrap();
    let racks: Vec<_> = (0..6).map(|host| format!("--rack=h{host}=r{}", host / 2)).collect();
    let mut arguments = vec!["rebalance", "--timeout=0"];
    arguments.extend(racks.iter().map(String::as_str));
    let complaint = cluster.ledgerline(&arguments).await.unwrap_err();
    assert!(complaint.contains("moves have yet to begin") && complaint.contains("shares its rack"), "{complaint}");
    assert!(complaint.contains("no move begins until h5 is undrained"), "{complaint}");
    assert!(fatal_losses(&cluster).await.contains(&"rack r0".to_owned()));

    let _has_not_waited = cluster.ledgerline(&["undrain", "--host=h5", "--timeout=0"]).await;
    cluster.down().await;
    cluster.up().await;
    cluster.ledgerline(&["rebalance", "--timeout=120"]).await.unwrap();
    let status = cluster.await_health().await;
    assert_nothing_shares_a_rack(&status);
    assert_eq!(fatal_losses(&cluster).await, [""; 0]);

    status.in_rack(status.one(Role::Coordinator).rack.as_ref().unwrap()).kill();
    workload.await_progress().await;
    assert_nothing_shares_a_rack(&cluster.await_status("writes are taken", |status| status.takes_writes).await);
    let text = cluster.ledgerline(&["status"]).await.unwrap();
    assert!(text.contains("It would not survive the loss of:\n  rack r"), "{text}");

    cluster.try_up(&["--racks=3"]).await.unwrap();
    cluster.await_health().await;
    workload.finish(&cluster).await;
    assert_mirrors_equal_primaries(&cluster).await;
}

#[tokio::test]
async fn a_new_cluster_starts_in_its_racks_and_no_change_may_break_them() {
    let cluster = Cluster::reserve(LEDGERLINE, 4, 1).await;
    for (flag, reason) in [("--racks=2", "at least three racks"), ("--racks=5", "cannot fill 5 racks")] {
        let refusal = cluster.try_up(&[flag]).await.unwrap_err();
        assert!(refusal.contains(reason) && !cluster.dir().exists(), "{refusal}");
    }
    cluster.try_up(&["--racks=3"]).await.unwrap();
    let status = cluster.await_health().await;
    assert_nothing_shares_a_rack(&status);
    assert_eq!(status.in_rack("r0").0, status.select(|process| ["h0", "h1"].contains(&&*process.host)).0);
    assert_eq!(fatal_losses(&cluster).await, [""; 0]);

    let mirror = status.select(|process| process.segment == Some(0) && process.role == Role::Mirror).0.remove(0).host;
    let session = cluster.connect().await;
    for (sql, reason) in [
        (format!("SELECT gp_move_home(0, '{mirror}', 'h1')"), "would not survive the loss of rack r0"),
        ("SELECT gp_add_host('h4', '127.0.0.2', 5432, 0)".to_owned(), "has no rack"),
        ("SELECT gp_add_host('h4', '127.0.0.2', 5432, 0, 'a b')".to_owned(), "rack name"),
    ] {
        let error = session.error(&sql).await;
        assert!(error.starts_with("55000") && error.contains(reason), "{sql}: {error}");
    }
    let refusal = cluster.ledgerline(&["retire", "--host=h3"]).await.unwrap_err();
    assert!(refusal.contains("at least three racks"), "{refusal}");
}

#[tokio::test]
async fn the_leaders_host_is_retired_under_writers() {
    let cluster = Cluster::start(LEDGERLINE, 4, 1).await;
    let mut workload = Workload::start(&cluster).await;
    let before = cluster.status().await;
    let host = &before.one(Role::Coordinator).host;
    let arguments = ["retire", "--timeout=120", "--host", host];
    let output = cluster.ledgerline(&arguments).await.unwrap();
    assert!(before.on_host(host).0.iter().all(|process| !process.is_running()));
    let after = cluster.await_health().await;
    assert!(output.contains(&after.dsn) && after.dsn != before.dsn, "{output}");
    assert!(after.on_host(host).0.is_empty() && after.draining.is_none());
    cluster.ledgerline(&arguments).await.expect("it can be run again");

    after.on_host(&after.one(Role::Coordinator).host).kill();
    workload.await_progress().await;
    workload.finish(&cluster).await;
}

#[tokio::test]
async fn a_retirement_ends_although_the_new_home_of_a_copy_has_died() {
    // Fewer hosts would lack the slots to do without two.
    let cluster = Cluster::start(LEDGERLINE, 8, 1).await;
    let workload = Workload::start(&cluster).await;
    cluster.status().await.on_host("h3").kill();
    cluster.connect().await.run("SELECT gp_move_home(6, 'h7', 'h3')").await;

    let output = cluster.ledgerline(&["retire", "--host=h7", "--timeout=120"]).await.unwrap();
    assert!(output.contains("h7 is retired") && output.contains("needs h3 to be started or retired"), "{output}");
    cluster.await_status("h7 is retired", |status| status.on_host("h7").0.is_empty()).await;
    cluster.ledgerline(&["retire", "--host=h3", "--timeout=120"]).await.unwrap();

    // A `drain` that is still asking when its host retires must not begin again, or no other host could be drained.
    cluster.ledgerline(&["drain", "--host=h7"]).await.unwrap();
    assert_eq!(cluster.await_health().await.draining, None);
    workload.finish(&cluster).await;
}

#[tokio::test]
async fn a_cluster_of_release_0_2_takes_racks_once_it_is_migrated() {
    let cluster = releases::start("0.2").await;
    cluster.try_up(&["--racks=3"]).await.unwrap();
    let status = cluster.await_health().await;
    assert_nothing_shares_a_rack(&status);
    status.in_rack("r0").kill();
    releases::check_contents(&cluster.connect().await, "0.2").await;
}
