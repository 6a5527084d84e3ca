//! Publishing an export's files is a commit: it happens once, and nothing after it invites the client to try again.

use std::fs;

use crate::loading::{cluster_with_folder, write};

#[tokio::test]
async fn no_error_says_rolled_back_once_files_are_published() {
    let (_cluster, session, folder) = cluster_with_folder(3, 1).await;
    session.run("CREATE WRITABLE EXTERNAL TABLE outgoing (id int) LOCATION ('out') FORMAT 'csv'").await;
    let conflict = "RAISE serialization_failure";
    let fail = format!("DO $$ BEGIN {conflict}; END $$");
    for sql in [
        format!("INSERT INTO outgoing VALUES (1); {fail}"),
        format!("COPY (SELECT 1) TO 'one'; {fail}"),
        format!("DO $$ BEGIN INSERT INTO outgoing VALUES (2); COMMIT; {conflict}; END $$"),
    ] {
        assert!(session.error(&sql).await.starts_with("08007"), "{sql}");
        assert!(session.error(&fail).await.starts_with("40001"), "after {sql}");
    }
    session.run("BEGIN; INSERT INTO outgoing VALUES (3); SAVEPOINT s").await;
    assert!(session.error("SET statement_timeout = 50; SELECT pg_sleep(600)").await.starts_with("57014"));
    assert!(session.error(&format!("ROLLBACK TO s; {fail}")).await.starts_with("08007"));
    assert!(session.error(&format!("ROLLBACK; {fail}")).await.starts_with("40001"));
    assert_eq!(fs::read_dir(folder.join("out")).unwrap().count(), 3);
}

#[tokio::test]
async fn an_export_does_not_publish_into_a_folder_that_another_has_claimed() {
    let (_cluster, session, folder) = cluster_with_folder(3, 1).await;
    write(&folder, "out/_publishing", "");
    assert!(session.error("COPY (SELECT 1) TO 'out/'").await.starts_with("58P02"));
    fs::remove_file(folder.join("out/_publishing")).unwrap();
    session.run("COPY (SELECT 1) TO 'out/'").await;
    assert!(!folder.join("out/_publishing").exists());
}
