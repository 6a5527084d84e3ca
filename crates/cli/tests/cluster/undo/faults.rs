//! History survives kills, lost disks and damage.

use std::fs;

use testbed::Role;

use super::*;

#[tokio::test]
async fn history_survives_the_loss_of_every_disk_in_turn() {
    let (cluster, db) = with_payments(3).await;
    let marks = make_history(&db).await;
    db.run("SELECT ledgerline.keep_snapshot('before')").await;
    db.run("DROP TABLE payment").await;
    await_retirement(&cluster, &db).await;
    for host in ["h0", "h1", "h2"] {
        cluster.await_health().await.on_host(host).kill();
        fs::remove_dir_all(cluster.dir().join(host)).unwrap();
        let db = cluster.connect().await;
        assert_marks(&db, &marks[..1]).await;
        cluster.up().await;
    }
    cluster.await_health().await;
    let db = cluster.connect().await;
    assert_marks(&db, &marks).await;
    db.run("UNDROP TABLE payment; SET ledgerline.force_mirrors = on").await;
    assert_marks(&db, &marks).await;
    assert_eq!(digest(&db, "payment").await, digest(&db, &as_of("before")).await);
}

#[tokio::test]
async fn every_moment_reads_right_though_all_processes_are_killed_while_it_is_retired() {
    let (cluster, _) = with_payments(3).await;
    let mut marks = Vec::new();
    for round in 0..5 {
        let db = cluster.connect().await;
        for step in 0..3 + round {
            db.run(&format!("UPDATE payment SET amount = amount + 1 WHERE id % {} = 0", 1 + step * 50)).await;
            marks.push(mark(&db).await);
            db.run(&format!("DELETE FROM payment WHERE id % 97 = {}", round * 8 + step)).await;
            tokio::time::sleep(std::time::Duration::from_millis(400)).await;
        }
        cluster.status().await.all().kill();
        cluster.up().await;
    }
    let db = cluster.connect().await;
    cluster.await_health().await;
    await_retirement(&cluster, &db).await;
    assert_marks(&db, &marks).await;
    db.run("SET ledgerline.force_mirrors = on").await;
    assert_marks(&db, &marks).await;
}

#[tokio::test]
async fn damaged_history_is_fetched_from_the_other_copy() {
    let (cluster, db) = with_payments(3).await;
    let marks = make_history(&db).await;
    db.run("TRUNCATE payment").await;
    await_retirement(&cluster, &db).await;
    let status = cluster.await_health().await;
    let [first, second] = [0, 1]
        .map(|segment| status.select(|it| it.segment == Some(segment) && it.role == Role::Primary).0.remove(0).dir);
    cluster.down().await;
    let indexes = entries(&first.join("history")).into_iter().map(|chunk| chunk.join("index"));
    let damaged: Vec<_> = indexes.chain(files_in_history(&second)).collect();
    for file in &damaged {
        let mut bytes = fs::read(file).unwrap();
        let middle = bytes.len() / 2;
        // Several of these names may be of one file.
        bytes[middle..middle + 6].copy_from_slice(b"damage");
        fs::write(file, bytes).unwrap();
    }
    let damaged: Vec<_> = damaged.into_iter().map(|file| (fs::read(&file).unwrap(), file)).collect();
    cluster.up().await;
    assert_marks(&cluster.connect().await, &marks).await;
    let is_mended = |(bytes, file): &(Vec<u8>, PathBuf)| fs::read(file).ok().as_ref() != Some(bytes);
    eventually("the damage is mended", async || damaged.iter().all(is_mended).then_some(())).await;
    cluster.await_health().await;
    assert_marks(&cluster.connect().await, &marks).await;
}
