//! An archive whose log has lost its end, its middle or all of it.

use std::fs;

use super::rig::*;

#[tokio::test]
async fn an_archive_that_lost_its_newest_records_does_not_pass_for_an_older_one() {
    let (source, folder) = start_with_folder(2).await;
    let session = source.connect().await;
    session.run("CREATE TABLE numbers AS SELECT 1 AS n").await;
    succeeds(&source, &["backup"]).await;
    let records_kept = files_in(format!("{folder}/log")).len();
    session.run("INSERT INTO numbers VALUES (2)").await;
    let lost_moment = now();
    succeeds(&source, &["backup"]).await;
    source.down().await;
    files_in(format!("{folder}/log"))[records_kept..].iter().for_each(|record| fs::remove_file(record).unwrap());

    let damage = format!("the archive is damaged: \"{folder}/log/");
    for verb in ["verify", "show"] {
        assert!(inspect(&source, verb, &folder).await.unwrap_err().contains(&damage));
    }
    let target = start(2, None, &[]).await;
    fails_with(&target, &["restore", "--from", &folder], &damage).await;
    fails_with(&target, &["restore", "--from", &folder, "--at", &lost_moment], &damage).await;
    fs::remove_file(format!("{folder}/latest")).unwrap();
    let complaint = target.ledgerline(&["restore", "--from", &folder]).await.unwrap_err();
    assert!(complaint.contains("/latest\" is missing"), "{complaint}");
    let (_, hinted_moment) = complaint.trim().rsplit_once("--at ").unwrap();
    succeeds(&target, &["restore", "--from", &folder, "--at", hinted_moment]).await;
    assert_eq!(target.connect().await.rows("TABLE numbers").await, ["1"]);
}

#[tokio::test]
async fn moments_after_a_new_base_need_no_record_before_it() {
    let (cluster, folder) = start_with_folder(2).await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE numbers AS SELECT 1 AS n").await;
    for _ in 0..4 {
        succeeds(&cluster, &["backup"]).await;
    }
    fs::remove_file(format!("{folder}/log/000000000002")).unwrap();
    fs::write(format!("{folder}/log/000000000003"), "damage").unwrap();
    succeeds(&cluster, &["backup", "--full"]).await;
    let moment = now();
    succeeds(&cluster, &["backup"]).await;
    let restore_as = |name| ["restore", "--from", &folder, "--table", "numbers", "--as", name];
    succeeds(&cluster, &[&restore_as("first")[..], &["--at", &moment]].concat()).await;
    let records = files_in(format!("{folder}/log"));
    let copy = cluster.scratch("copy").display().to_string();
    let last = records.iter().rfind(|record| !record.to_str().unwrap().contains('#')).unwrap();
    let ends = [&records[0], last].map(|record| record.to_str().unwrap().replace(&folder, &copy));
    for file in files_in(&folder).into_iter().filter(|file| file.parent() != last.parent() || file <= last) {
        let to = std::path::Path::new(&copy).join(file.strip_prefix(&folder).unwrap());
        let _unless_it_was_a_draft = fs::create_dir_all(to.parent().unwrap()).and_then(|()| fs::copy(file, to));
    }
    ends.iter().for_each(|record| fs::write(record, "damage").unwrap());
    let shown =
        std::process::Command::new(crate::LEDGERLINE).args(["archive", "show", "--from", &copy]).output().unwrap();
    let complaint = String::from_utf8(shown.stderr).unwrap();
    assert!(!shown.status.success() && ends.iter().all(|record| complaint.contains(record)), "{complaint}");
    let shown = String::from_utf8(shown.stdout).unwrap();
    let ["From", from, "to", to, ..] = shown.split(' ').collect::<Vec<_>>()[..] else { panic!("{shown}") };
    for (name, at) in [("earliest", from), ("latest", to)] {
        succeeds(&cluster, &["restore", "--from", &copy, "--table", "numbers", "--as", name, "--at", at]).await;
    }

    succeeds(&cluster, &["archive", "prune", "--before", &moment]).await;
    assert!(inspect(&cluster, "verify --segment=2", &folder).await.unwrap_err().contains("nothing of segment 2"));
    inspect(&cluster, "verify --segment=0", &folder).await.unwrap();
    inspect(&cluster, "verify", &folder).await.unwrap();

    // The floor is now above 0, and it outlasts the log.
    succeeds(&cluster, &["backup"]).await;
    fs::remove_dir_all(format!("{folder}/log")).unwrap();
    succeeds(&cluster, &["backup"]).await;
    succeeds(&cluster, &restore_as("second")).await;
    assert_eq!(session.rows("TABLE first; TABLE second").await, ["1", "1"]);
}
