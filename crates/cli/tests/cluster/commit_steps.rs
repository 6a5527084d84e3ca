//! A process is killed at exactly one step of a commit.

use testbed::{Cluster, PausePoints, Role, Session};

use crate::LEDGERLINE;

const INSERT: &str = "INSERT INTO t SELECT generate_series(1, 1000)";

/// Commits an insert on a coordinator, and kills the first process that comes to `point`. Returns that one's role, and the outcome.
async fn commit_and_kill_at(point: &str, on: Role) -> (Cluster, Role, Result<(), tokio_postgres::Error>) {
    let mut cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    let points = PausePoints::of(&mut cluster);
    cluster.up().await;
    let status = cluster.await_health().await;
    let session = cluster.connect_at(&status.one(on).host).await;
    session.run("CREATE TABLE t (n int) DISTRIBUTED BY (n)").await;
    session.run(&format!("BEGIN; {INSERT}")).await;

    points.hold(point);
    let kill = async {
        let pid = points.await_arrival(point).await;
        let victim = status.processes.iter().find(|process| process.pid == Some(pid)).unwrap();
        victim.alone().kill();
        points.release(point);
        victim.role
    };
    let (outcome, role) = tokio::join!(session.batch_execute("COMMIT"), kill);
    cluster.await_health().await;
    (cluster, role, outcome)
}

async fn assert_both_copies_have_one_insert(session: &Session) {
    for reads_mirrors in ["off", "on"] {
        session.run(&format!("SET ledgerline.force_mirrors = {reads_mirrors}")).await;
        assert_eq!(session.value("SELECT count(*), sum(n) FROM t").await, "1000|500500");
    }
}

#[tokio::test]
async fn a_commit_survives_a_primary_that_dies_before_its_mirror_has_the_prepare() {
    let (cluster, role, outcome) = commit_and_kill_at("prepare", Role::Standby).await;
    assert_eq!(role, Role::Primary);
    outcome.unwrap();
    assert_both_copies_have_one_insert(&cluster.connect().await).await;
}

#[tokio::test]
async fn the_next_leader_commits_prepared_writes_if_the_leader_dies_before_it_decides() {
    let (cluster, role, outcome) = commit_and_kill_at("commit", Role::Standby).await;
    assert_eq!(role, Role::Coordinator);
    outcome.unwrap();
    assert_both_copies_have_one_insert(&cluster.connect().await).await;
}

#[tokio::test]
async fn prepared_writes_are_rolled_back_if_the_leader_dies_with_their_session() {
    let (cluster, role, outcome) = commit_and_kill_at("commit", Role::Coordinator).await;
    assert_eq!(role, Role::Coordinator);
    outcome.unwrap_err();
    let session = cluster.connect().await;
    assert_eq!(session.value("SELECT count(*) FROM t").await, "0");
    session.run(INSERT).await;
    assert_both_copies_have_one_insert(&session).await;
}
