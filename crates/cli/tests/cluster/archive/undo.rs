//! The archive has clones and undropped tables, though their origins have been pruned from it.

use super::rig::{inspect, now, start, start_with_folder, succeeds};

#[tokio::test]
async fn a_clone_and_an_undropped_table_are_restored_after_a_prune() {
    let (source, folder) = start_with_folder(3).await;
    let db = source.connect().await;
    db.run("CREATE TABLE t AS SELECT n, md5(n::text) AS note, 1 AS amount FROM generate_series(1, 40000) n").await;
    db.run("DELETE FROM t WHERE n % 9 = 0").await;
    db.run("UPDATE t SET amount = 2").await;
    db.run("SELECT ledgerline.keep_snapshot('before')").await;
    let digest = |table| format!("SELECT count(*), sum(n * amount), max(note) FROM {table}");
    let expected = db.value(&digest("t")).await;
    db.run("DROP TABLE t").await;
    succeeds(&source, &["backup"]).await;
    succeeds(&source, &["backup", "--full"]).await;
    succeeds(&source, &["archive", "prune", "--before", &now()]).await;
    db.run("CREATE TABLE twin CLONE t FOR SYSTEM_TIME AS OF 'before'").await;
    db.run("UNDROP TABLE t").await;
    succeeds(&source, &["backup"]).await;
    inspect(&source, "verify", &folder).await.unwrap();

    let target = start(2, None, &[]).await;
    succeeds(&target, &["restore", "--from", &folder]).await;
    let db = target.connect().await;
    assert_eq!([db.value(&digest("t")).await, db.value(&digest("twin")).await], [&*expected; 2]);
}
