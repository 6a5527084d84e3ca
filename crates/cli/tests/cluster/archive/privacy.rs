//! No statement reads or writes an archive.

use std::fs;

use testbed::{Cluster, ObjectServer, Session};

use super::rig::*;
use crate::LEDGERLINE;

/// `beside` is the folder that holds an archive named `wh`, as a statement spells it.
async fn assert_out_of_reach(session: &Session, beside: &str) {
    session.run("CREATE TABLE lines (line text)").await;
    for (direction, path) in [
        ("FROM", "wh"),
        ("FROM", "*/manifests"),
        ("FROM", "wh/log/000000000000"),
        ("TO", "wh/floors/000000000099"),
        ("TO", "wh/log/"),
        ("TO", "wh/archive"),
    ] {
        let error = session.error(&format!("COPY lines {direction} '{beside}/{path}'")).await;
        assert!(error.starts_with("42501"), "{direction} {path}: {error}");
    }
    // Names alone do not make an archive.
    for path in ["other/archive", "other/log/000000000000"] {
        session.run(&format!("COPY (SELECT 'a line') TO '{beside}/{path}'; COPY lines FROM '{beside}/{path}'")).await;
    }
    assert_eq!(session.value("SELECT count(*) FROM lines").await, "2");
}

#[tokio::test]
async fn an_archive_is_refused_where_statements_reach_and_is_closed_to_them_if_it_gets_there() {
    let server = ObjectServer::start().await;
    let mut cluster = Cluster::reserve(LEDGERLINE, 2, 1).await;
    cluster.environment = server.environment();
    let incoming = cluster.scratch("incoming").display().to_string();
    fs::create_dir(&incoming).unwrap();
    let flags = ["--load-folder", &incoming, "--bucket", "ledgerline"];
    let places = [(format!("{incoming}/wh"), "is in the load folder"), (server.url("wh"), "is in a bucket that")];
    for (place, wanted) in &places {
        let complaint = cluster.try_up(&[&flags[..], &["--archive", place]].concat()).await.unwrap_err();
        assert!(complaint.contains(wanted) && !cluster.dir().exists(), "{complaint}");
    }
    cluster.try_up(&flags).await.unwrap();
    for (place, wanted) in &places {
        fails_with(&cluster, &["archive", "set", "--to", place], wanted).await;
    }

    let link = cluster.scratch("link").display().to_string();
    std::os::unix::fs::symlink(&incoming, &link).unwrap();
    succeeds(&cluster, &["archive", "set", "--to", &format!("{link}/wh")]).await;
    succeeds(&cluster, &["backup"]).await;
    let session = cluster.connect().await;
    assert_out_of_reach(&session, &incoming).await;

    let _other = start(2, Some(&server), &["--archive", &server.url("wh")]).await;
    session.run("DROP TABLE lines").await;
    assert_out_of_reach(&session, "s3://ledgerline").await;
}
