//! What cannot be read is never taken for absent, what is damaged is kept, and damage is found before it matters.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use redb::{Database, TableDefinition};
use serde_json::Value;
use testbed::{Cluster, Process, Role, Session, eventually};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::copies::{CHECK, after_loads, copy, data_files, loaded_cluster, scribble_on};

const LOST_COMMITS: &str = "the coordinators' log has lost commits";

/// Adds a record that is rightly hashed but has an unknown tag, as another build might write.
fn with_unknown_record(mut log: &[u8]) -> Vec<u8> {
    let mut records = Vec::new();
    while let Some((length, rest)) = log.split_first_chunk() {
        let (record, later) = rest[8..].split_at(u32::from_le_bytes(*length) as usize);
        records.push(record);
        log = later;
    }
    records.insert(1, &[99]);
    let mut forged = Vec::new();
    let mut hash = 0;
    for record in records {
        hash = xxh3_64_with_seed(record, hash);
        forged.extend((record.len() as u32).to_le_bytes().iter().chain(&hash.to_le_bytes()).chain(record));
    }
    forged
}

fn contents(paths: impl IntoIterator<Item = PathBuf>) -> BTreeMap<PathBuf, Vec<u8>> {
    paths.into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn put_back(files: &BTreeMap<PathBuf, Vec<u8>>) {
    files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
}

pub fn raft_file(cluster: &Cluster, id: usize) -> PathBuf {
    cluster.dir().join(format!("h{id}/coordinator-{id}/raft.redb"))
}

/// Leaves it to the copies to expose an old log.
fn forget_witness_files(cluster: &Cluster) {
    (0..3).for_each(|id| drop(fs::remove_file(cluster.dir().join(format!("h{id}/witness")))));
}

/// Starts the hosts of a cluster that will not come to take writes.
async fn start_hosts(cluster: &Cluster) {
    let _up = cluster.command(&cluster.dir(), &["up", "--detach"]).spawn().unwrap();
    cluster.await_status("there is a leader", |status| status.term.is_some()).await;
}

async fn await_report(cluster: &Cluster, text: &str) {
    let says_it = async || cluster.ledgerline(&["status"]).await.unwrap().contains(text).then_some(());
    eventually(&format!("status says {text:?}"), says_it).await;
}

async fn reported(cluster: &Cluster, process: &Process, field: &str) -> Value {
    let status: Value = serde_json::from_str(&cluster.ledgerline(&["status", "--json"]).await.unwrap()).unwrap();
    let is_it = |entry: &&Value| entry["dir"].as_str().map(Path::new) == Some(&process.dir);
    status["processes"].as_array().unwrap().iter().find(is_it).unwrap()[field].clone()
}

async fn assert_all_rows_return(cluster: &Cluster) {
    cluster.await_health().await;
    assert_eq!(cluster.connect().await.value(CHECK).await, after_loads(1));
}

#[tokio::test]
async fn logs_that_cannot_be_decoded_stop_both_copies_and_are_left_alone() {
    let (cluster, _) = loaded_cluster(3).await;
    let copies = cluster.status().await.copies_of(0).0;
    cluster.down().await;
    let sound = contents(copies.iter().map(|copy| copy.dir.join("log")));
    sound.iter().for_each(|(path, log)| fs::write(path, with_unknown_record(log)).unwrap());
    let everything = || contents(sound.keys().cloned().chain(copies.iter().flat_map(data_files)));
    let forged = everything();

    let complaint = cluster.try_up(&[]).await.unwrap_err();
    assert!(everything() == forged, "a folder was changed");
    assert!(complaint.contains("unknown to this build"), "{complaint}");
    await_report(&cluster, "of segment 0 is stopped: cannot read the log").await;
    for copy in &copies {
        assert!(reported(&cluster, copy, "error").await.as_str().unwrap().contains("unknown to this build"));
    }
    assert_eq!(cluster.connect().await.error(CHECK).await, "57P03: segment 0 is unavailable");
    assert!(cluster.logs().iter().any(|(_, text)| text.contains("unknown to this build")));

    put_back(&sound);
    assert_all_rows_return(&cluster).await;
}

#[tokio::test]
async fn logs_that_are_damaged_on_both_copies_are_kept_with_their_files_and_neither_copy_serves() {
    let (cluster, _) = loaded_cluster(3).await;
    let copies = cluster.status().await.copies_of(0).0;
    cluster.down().await;
    let sound = contents(copies.iter().map(|copy| copy.dir.join("log")));
    sound.keys().for_each(|log| scribble_on(log));
    let damaged = contents(sound.keys().cloned().chain(copies.iter().flat_map(data_files)));

    start_hosts(&cluster).await;
    assert_eq!(cluster.connect().await.error(CHECK).await, "57P03: segment 0 is unavailable");
    for copy in &copies {
        for (path, bytes) in damaged.iter().filter(|(path, _)| path.starts_with(&copy.dir)) {
            let kept = copy.dir.join("damaged/1").join(path.strip_prefix(&copy.dir).unwrap());
            assert!(fs::read(&kept).is_ok_and(|kept| kept == *bytes), "{} was not kept", kept.display());
        }
    }
    await_report(&cluster, "recovering from damage to its log").await;

    // One sound log is enough for both.
    cluster.down().await;
    put_back(&sound.into_iter().take(1).collect());
    cluster.up().await;
    assert_all_rows_return(&cluster).await;
}

#[tokio::test]
async fn damage_that_no_query_reads_is_found_and_repaired_or_else_reported() {
    let (cluster, session) = loaded_cluster(3).await;
    session.run("CREATE TABLE lost AS SELECT * FROM t DISTRIBUTED BY (n)").await;
    let status = cluster.status().await;
    let mirror = copy(&status, 0, Role::Mirror);
    let sound = contents(data_files(&mirror));
    sound.keys().for_each(|file| scribble_on(file));
    scribble_on(&mirror.dir.join("log"));
    // The newest file of another segment is beyond repair.
    for copy in status.copies_of(1).0 {
        let sequence = |file: &PathBuf| file.to_str().unwrap().rsplit('-').next().unwrap().parse::<u64>().unwrap();
        scribble_on(&data_files(&copy).into_iter().max_by_key(sequence).unwrap());
    }
    let damaged_at = session.value("SELECT now()").await;

    let scrubbed = format!(
        "SELECT content, sum(damaged_files) FROM gp_segment_configuration
         WHERE last_scrub > '{damaged_at}' GROUP BY 1 HAVING count(*) = 2 ORDER BY 1"
    );
    let is_repaired = async || (contents(data_files(&mirror)) == sound).then_some(());
    eventually("the mirror is repaired", is_repaired).await;
    let has_ended = async || (session.rows(&scrubbed).await == ["0|0", "1|2", "2|0"]).then_some(());
    eventually("every copy has been scrubbed", has_ended).await;
    assert!(mirror.dir.join("damaged/1/log").exists());
    assert!(!cluster.status().await.healthy);
    await_report(&cluster, "of segment 1 is damaged: 1 of its files await repair").await;
    assert!(reported(&cluster, &mirror, "last_scrub").await.is_string());

    session.run("DROP TABLE lost").await;
    cluster.await_health().await;
    // The mirror's folder is now enough.
    cluster.down().await;
    fs::remove_dir_all(copy(&status, 0, Role::Primary).dir).unwrap();
    cluster.up().await;
    assert_all_rows_return(&cluster).await;
}

#[tokio::test]
async fn a_bad_block_on_the_last_copy_leaves_the_other_tables_their_failover() {
    let (cluster, session) = loaded_cluster(5).await;
    let status = cluster.status().await;
    let primary = copy(&status, 3, Role::Primary);
    let mirror = copy(&status, 3, Role::Mirror);
    let files_of_t = data_files(&primary);
    session.run("CREATE TABLE scratch AS SELECT * FROM t DISTRIBUTED BY (n)").await;
    cluster.down().await;
    let sound = contents(data_files(&primary).into_iter().filter(|file| !files_of_t.contains(file)));
    sound.keys().for_each(|file| scribble_on(file));
    fs::remove_dir_all(&mirror.dir).unwrap();
    cluster.ledgerline(&["up", "--detach"]).await.unwrap();
    await_report(&cluster, "public.scratch: segment 3 on ").await;
    await_report(&cluster, &format!(", segment 3 on {}", mirror.host)).await;
    let is_rebuilt = async || (data_files(&mirror).len() == data_files(&primary).len()).then_some(());
    eventually("the mirror has every file", is_rebuilt).await;
    let status = cluster.status().await;
    assert!(!status.healthy);

    status.on_host(&primary.host).kill();
    let session = cluster.connect().await;
    assert_eq!(session.value(CHECK).await, after_loads(1));
    let check_scratch = CHECK.replace("FROM t", "FROM scratch");
    assert!(session.error(&check_scratch).await.starts_with("XX001"));

    // A sound file that turns up later still repairs the copies.
    put_back(&sound);
    cluster.up().await;
    cluster.await_health().await;
    assert_eq!(session.value(&check_scratch).await, after_loads(1));
}

#[tokio::test]
async fn a_file_that_the_last_copy_has_lost_leaves_the_other_tables_their_failover() {
    let (cluster, session) = loaded_cluster(5).await;
    let status = cluster.status().await;
    let primary = copy(&status, 3, Role::Primary);
    let mirror = copy(&status, 3, Role::Mirror);
    let files_of_t = data_files(&primary);
    session.run("CREATE TABLE scratch AS SELECT * FROM t DISTRIBUTED BY (n)").await;
    status.on_host(&mirror.host).kill();
    let lost: Vec<_> = data_files(&primary).into_iter().filter(|file| !files_of_t.contains(file)).collect();
    lost.iter().for_each(|file| fs::write(file, "").unwrap());
    let is_stand_in = |it: &Process| it.segment == Some(3) && it.host != primary.host && it.host != mirror.host;
    let is_rebuilt = |it: &Process| is_stand_in(it) && data_files(it).len() == data_files(&primary).len();
    let status = cluster.await_status("a stand-in has every file", |it| !it.select(is_rebuilt).0.is_empty()).await;
    await_report(&cluster, "public.scratch: segment 3 on ").await;

    status.on_host(&primary.host).kill();
    let session = cluster.connect().await;
    assert_eq!(session.value(CHECK).await, after_loads(1));
    let check_scratch = CHECK.replace("FROM t", "FROM scratch");
    assert!(session.error(&check_scratch).await.starts_with("XX001"));
    assert!(session.error("UPDATE scratch SET hash = upper(hash)").await.starts_with("XX001"));

    // The old mirror has not been dropped in favour of a file of zeros.
    cluster.up().await;
    cluster.await_health().await;
    assert_eq!(session.value(&check_scratch).await, after_loads(1));
}

#[tokio::test]
async fn a_last_copy_that_restarts_without_a_file_serves_the_other_tables() {
    let (cluster, session) = loaded_cluster(4).await;
    let status = cluster.status().await;
    let primary = copy(&status, 3, Role::Primary);
    let mirror = copy(&status, 3, Role::Mirror);
    let files_of_t = data_files(&primary);
    session.run("CREATE TABLE scratch AS SELECT * FROM t DISTRIBUTED BY (n)").await;
    let restarting = status.select(|it| it.dir == primary.dir);
    restarting.pause();
    status.on_host(&mirror.host).kill();
    let lost = data_files(&primary).into_iter().filter(|file| !files_of_t.contains(file));
    lost.for_each(|file| fs::remove_file(file).unwrap());
    restarting.kill();
    await_report(&cluster, "public.scratch: segment 3 on ").await;
    let session = cluster.connect().await;
    assert_eq!(eventually("t is served", async || session.try_rows(CHECK).await.ok()).await, [after_loads(1)]);
    let check_scratch = CHECK.replace("FROM t", "FROM scratch");
    let refusal = session.error(&check_scratch).await;
    assert!(refusal.starts_with("XX001"), "{refusal}");

    cluster.up().await;
    cluster.await_health().await;
    assert_eq!(session.value(&check_scratch).await, after_loads(1));
}

#[tokio::test]
async fn a_coordinators_log_that_cannot_be_decoded_stays_where_it_is() {
    let (cluster, _) = loaded_cluster(3).await;
    cluster.down().await;
    let sound = contents([raft_file(&cluster, 1)]);
    let database = Database::open(raft_file(&cluster, 1)).unwrap();
    let transaction = database.begin_write().unwrap();
    transaction.open_table(TableDefinition::<u64, &[u8]>::new("entries")).unwrap().insert(1, &[0xff][..]).unwrap();
    transaction.commit().unwrap();
    drop(database);

    let complaint = cluster.try_up(&[]).await.unwrap_err();
    assert!(complaint.contains("raft.redb") && complaint.contains("unknown to this build"), "{complaint}");
    await_report(&cluster, "h1: the standby is stopped: cannot read the log").await;

    cluster.down().await;
    put_back(&sound);
    cluster.up().await;
    assert_all_rows_return(&cluster).await;
}

#[tokio::test]
async fn coordinators_that_lost_their_logs_neither_found_a_new_cluster_nor_trust_the_one_that_is_left() {
    let (cluster, _) = loaded_cluster(3).await;
    cluster.down().await;
    let sound = [0, 1].map(|id| contents([raft_file(&cluster, id)]));
    // The coordinator that founds new clusters has an empty disk, and so no reason of its own to hesitate.
    fs::remove_dir_all(raft_file(&cluster, 0).parent().unwrap()).unwrap();
    fs::write(raft_file(&cluster, 1), "damaged").unwrap();
    fs::remove_file(raft_file(&cluster, 2)).unwrap();
    // At first no log is left, and then one.
    for log in &sound {
        let complaint = cluster.try_up(&[]).await.unwrap_err();
        assert!(complaint.contains("too many coordinators have lost their logs"), "{complaint}");
        assert_eq!(cluster.status().await.term, None);
        cluster.down().await;
        put_back(log);
    }
    cluster.up().await;
    assert_all_rows_return(&cluster).await;
}

#[tokio::test]
async fn a_host_does_not_delete_the_last_copy_of_a_segment_that_it_was_not_assigned() {
    let (cluster, _) = loaded_cluster(3).await;
    let [one, other] = cluster.status().await.copies_of(0).0.try_into().unwrap();
    let third = ["h0", "h1", "h2"].into_iter().find(|host| ![&*one.host, &*other.host].contains(host)).unwrap();
    cluster.down().await;
    let stray = cluster.dir().join(third).join("segment-0");
    fs::rename(&one.dir, &stray).unwrap();
    fs::remove_dir_all(&other.dir).unwrap();

    start_hosts(&cluster).await;
    assert_eq!(cluster.connect().await.error(CHECK).await, "57P03: segment 0 is unavailable");
    cluster.down().await;
    assert!(stray.exists());

    cluster.back_up(&stray, "last");
    cluster.restore(&one.dir, "last");
    cluster.up().await;
    assert_all_rows_return(&cluster).await;
    eventually("the stray folder is deleted", async || (!stray.exists()).then_some(())).await;
}

#[tokio::test]
async fn no_cluster_is_founded_anew_over_a_host_with_data() {
    let (cluster, _) = loaded_cluster(3).await;
    let copies = cluster.status().await.copies_of(0).0;
    cluster.down().await;
    let logs = contents((0..3).map(|id| raft_file(&cluster, id)));
    let remove_logs = || logs.keys().for_each(|log| fs::remove_dir_all(log.parent().unwrap()).unwrap());
    // An empty copy would be whole in the new cluster, and the full one would become its mirror.
    fs::remove_dir_all(&copies[0].dir).unwrap();
    let stored = || contents(data_files(&copies[1]).into_iter().chain([copies[1].dir.join("log")]));
    let before = stored();

    for has_witness_files in [true, false] {
        remove_logs();
        if !has_witness_files {
            forget_witness_files(&cluster);
        }
        let complaint = cluster.try_up(&[]).await.unwrap_err();
        assert!(complaint.contains("no coordinator has a log"), "{complaint}");
        assert_eq!(cluster.status().await.term, None);
        cluster.down().await;
        assert!(stored() == before, "the last copy was changed");
    }

    put_back(&logs);
    cluster.up().await;
    assert_all_rows_return(&cluster).await;
}

/// Stops a cluster that made the table `later` after all its folders were copied to the backup `old`. Returns its copies.
async fn cluster_with_an_old_backup() -> (Cluster, Vec<Process>) {
    let (cluster, _) = loaded_cluster(3).await;
    let copies = cluster.await_health().await.select(|process| process.segment.is_some()).0;
    cluster.down().await;
    cluster.back_up(&cluster.dir(), "old");
    cluster.up().await;
    cluster.await_health().await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE later AS SELECT * FROM t DISTRIBUTED BY (n)").await;
    assert_eq!(session.value(COUNT_LATER).await, "100000");
    cluster.await_health().await;
    cluster.down().await;
    (cluster, copies)
}

const COUNT_LATER: &str = "SELECT count(*) FROM later WHERE hash = md5(n::text)";

fn restore_from_old(cluster: &Cluster, dir: &Path) {
    cluster.back_up(&cluster.scratch("old").join(dir.strip_prefix(cluster.dir()).unwrap()), "part");
    cluster.restore(dir, "part");
}

/// Starts the cluster on the old log, which must refuse and leave the copies in `ahead` as they are. Puts the right log back.
/// It does so twice: with the hosts' witness files, and then with only the copies to expose the log.
async fn assert_old_log_is_refused(cluster: &Cluster, ahead: &[PathBuf]) {
    assert_old_log_is_refused_once(cluster, ahead).await;
    forget_witness_files(cluster);
    assert_old_log_is_refused_once(cluster, ahead).await;
}

async fn assert_old_log_is_refused_once(cluster: &Cluster, ahead: &[PathBuf]) {
    let logs = contents((0..3).map(|id| raft_file(cluster, id)));
    logs.keys().for_each(|log| restore_from_old(cluster, log.parent().unwrap()));
    let files = |dir: &PathBuf| fs::read_dir(dir.join("files")).unwrap().map(|file| file.unwrap().path());
    let stored = || contents(ahead.iter().flat_map(|dir| files(dir).chain([dir.join("log")])));
    let before = stored();

    start_hosts(cluster).await;
    await_report(cluster, LOST_COMMITS).await;
    assert!(!cluster.status().await.healthy);
    let refusal = Session::open(&cluster.dsn()).await.err().expect("a client was let in");
    assert!(refusal.contains(LOST_COMMITS), "{refusal}");
    // This waits for ten seconds, which is time enough for any harm to be done.
    let complaint = cluster.try_up(&[]).await.unwrap_err();
    assert!(complaint.contains(LOST_COMMITS), "{complaint}");
    cluster.down().await;
    assert!(stored() == before, "a copy was changed");
    put_back(&logs);
}

#[tokio::test]
async fn a_log_from_an_old_backup_neither_answers_nor_touches_the_copies_that_are_ahead_of_it() {
    let (cluster, copies) = cluster_with_an_old_backup().await;
    // Each segment has one copy that is whole by the old log, and one that alone holds the later table.
    let (restored, ahead): (Vec<_>, Vec<_>) = copies.iter().partition(|copy| copy.role == Role::Primary);
    restored.iter().for_each(|copy| restore_from_old(&cluster, &copy.dir));
    assert_old_log_is_refused(&cluster, &ahead.iter().map(|copy| copy.dir.clone()).collect::<Vec<_>>()).await;
    cluster.up().await;
    assert_all_rows_return(&cluster).await;
    assert_eq!(cluster.connect().await.value(COUNT_LATER).await, "100000");
}

#[tokio::test]
async fn a_copy_that_an_old_log_never_heard_of_is_kept_and_without_it_the_whole_backup_starts() {
    let (cluster, copies) = cluster_with_an_old_backup().await;
    let homes: Vec<_> = copies.iter().filter(|copy| copy.segment == Some(0)).collect();
    let third = ["h0", "h1", "h2"].into_iter().find(|host| homes.iter().all(|home| home.host != *host)).unwrap();
    let stand_in = cluster.dir().join(third).join("segment-0");
    cluster.back_up(&homes[0].dir, "stand-in");
    fs::rename(cluster.scratch("stand-in"), &stand_in).unwrap();
    copies.iter().for_each(|copy| restore_from_old(&cluster, &copy.dir));
    assert_old_log_is_refused(&cluster, &[stand_in]).await;

    cluster.restore(&cluster.dir(), "old");
    cluster.up().await;
    assert_all_rows_return(&cluster).await;
}

#[tokio::test]
async fn a_log_that_lacks_only_a_change_to_the_catalog_is_refused_though_it_is_of_the_same_term() {
    let (cluster, session) = loaded_cluster(3).await;
    let coordinators = cluster.status().await.select(|it| matches!(it.role, Role::Coordinator | Role::Standby));
    coordinators.pause();
    let old = contents((0..3).map(|id| raft_file(&cluster, id)));
    coordinators.resume();
    let everything = cluster.status().await.select(|_| true);
    session.run("CREATE VIEW later AS SELECT 1").await;
    everything.kill();
    cluster.down().await;
    let latest = contents(old.keys().cloned());

    put_back(&old);
    start_hosts(&cluster).await;
    let refusal = Session::open(&cluster.dsn()).await.err().expect("a client was let in");
    assert!(refusal.contains(LOST_COMMITS), "{refusal}");
    cluster.down().await;

    put_back(&latest);
    cluster.up().await;
    assert_eq!(cluster.connect().await.value("TABLE later").await, "1");
}

#[tokio::test]
async fn a_log_that_lacks_only_a_change_of_layout_is_refused() {
    let cluster = Cluster::start(crate::LEDGERLINE, 3, 1).await;
    cluster.down().await;
    let old = contents((0..3).map(|id| raft_file(&cluster, id)));
    cluster.up().await;
    cluster.connect().await.run("SELECT gp_move_home(0, 'h0', 'h2')").await;
    cluster.down().await;

    put_back(&old);
    start_hosts(&cluster).await;
    let refusal = Session::open(&cluster.dsn()).await.err().expect("a client was let in");
    assert!(refusal.contains(LOST_COMMITS), "{refusal}");
}

/// Starts only these hosts, and waits until they have a leader.
async fn start_only(cluster: &Cluster, hosts: &[&str]) -> Vec<tokio::process::Child> {
    let config = format!("--config={}", cluster.dir().join("cluster.toml").display());
    let start = |host: &&str| {
        let mut command =
            cluster.command(&cluster.dir().join(host), &["host", "--overcommit", "--name", host, &config]);
        command.stdout(std::process::Stdio::null()).spawn().unwrap()
    };
    let running = hosts.iter().map(start).collect();
    cluster.await_status("there is a leader", |status| status.term.is_some()).await;
    running
}

#[tokio::test]
async fn restored_hosts_answer_nothing_until_every_host_has_vouched_for_their_log() {
    let cluster = Cluster::start(crate::LEDGERLINE, 6, 1).await;
    cluster.connect().await.run("CREATE VIEW v AS SELECT 'old'").await;
    cluster.down().await;
    cluster.back_up(&cluster.dir(), "old");
    cluster.up().await;
    cluster.connect().await.run("CREATE OR REPLACE VIEW v AS SELECT 'new'").await;
    let witness = |host: &str| fs::read(cluster.dir().join(host).join("witness")).ok();
    eventually("h5 has caught up", async || (witness("h5") == witness("h0")).then_some(())).await;
    cluster.down().await;
    let restored = ["h0", "h1", "h2"];
    restored.iter().for_each(|host| restore_from_old(&cluster, &cluster.dir().join(host)));

    let _restored = start_only(&cluster, &restored).await;
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    assert!(Session::open(&cluster.dsn()).await.is_err(), "a client was let in");
    await_report(&cluster, "vouch for their log: h3, h4, h5").await;
    let _ahead = start_only(&cluster, &["h5"]).await;
    await_report(&cluster, "has lost commits: the witness file on h5").await;
}

#[tokio::test]
async fn a_running_statement_ends_when_a_late_host_shows_that_the_log_has_lost_commits() {
    let cluster = Cluster::start(crate::LEDGERLINE, 4, 1).await;
    cluster.connect().await.run("CREATE TABLE t AS SELECT generate_series(1, 20) AS n").await;
    cluster.down().await;
    cluster.back_up(&cluster.dir(), "old");
    cluster.up().await;
    cluster.await_health().await;
    cluster.connect().await.run("DELETE FROM t").await;
    cluster.await_health().await;
    cluster.down().await;
    let restored = ["h0", "h1", "h2"];
    restored.iter().for_each(|host| restore_from_old(&cluster, &cluster.dir().join(host)));

    // Nothing tells this from a cluster that was restored whole and has one host down, so the operator decides.
    let _restored = start_only(&cluster, &restored).await;
    await_report(&cluster, "vouch for their log: h3").await;
    cluster.ledgerline(&["declare-lost", "--host=h3"]).await.unwrap();
    cluster.await_status("writes are taken", |status| status.takes_writes).await;
    let reader = cluster.connect().await;
    let observer = cluster.connect().await;
    let start_late_host = async {
        let running = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'SELECT n,%'";
        eventually("the statement runs", async || (observer.value(running).await == "1").then_some(())).await;
        start_only(&cluster, &["h3"]).await
    };
    let (refusal, _ahead) = tokio::join!(reader.error("SELECT n, pg_sleep(n / 2.0) FROM t"), start_late_host);
    assert!(refusal.contains(LOST_COMMITS), "{refusal}");
}

#[tokio::test]
async fn a_host_that_is_declared_lost_is_waited_for_again_after_the_next_restart() {
    let cluster = Cluster::start(crate::LEDGERLINE, 5, 1).await;
    cluster.connect().await.run("CREATE VIEW v AS SELECT 1").await;
    let refusal = cluster.ledgerline(&["declare-lost", "--host=h3"]).await.unwrap_err();
    assert!(refusal.contains("nothing waits for it"), "{refusal}");
    for _ in 0..2 {
        cluster.down().await;
        let _running = start_only(&cluster, &["h0", "h1", "h2"]).await;
        await_report(&cluster, "vouch for their log: h3, h4.").await;
        cluster.ledgerline(&["declare-lost", "--host=h3"]).await.unwrap();
        await_report(&cluster, "vouch for their log: h4.").await;
        cluster.ledgerline(&["declare-lost", "--host=h4"]).await.unwrap();
        let read = async || Session::open(&cluster.dsn()).await.ok()?.try_rows("TABLE v").await.ok();
        assert_eq!(eventually("the view is read", read).await, ["1"]);
        cluster.down().await;
    }
}

#[tokio::test]
async fn damage_to_the_files_of_running_coordinators_is_found_and_repaired() {
    let (cluster, _) = loaded_cluster(3).await;
    let standbys = cluster.status().await.select(|process| process.role == Role::Standby).0;
    for standby in &standbys {
        let file = fs::File::options().write(true).open(standby.dir.join("raft.redb")).unwrap();
        let snapshot = fs::read(standby.dir.join("raft.redb")).unwrap();
        // The cluster's id is in a page that no append rewrites.
        for (position, _) in snapshot.windows(5).enumerate().filter(|(_, bytes)| bytes == b"owner") {
            std::os::unix::fs::FileExt::write_all_at(&file, b"stray", position as u64).unwrap();
        }
    }
    let damaged_at = jiff::Timestamp::now();
    for standby in &standbys {
        let is_repaired = async || {
            let last_scrub: jiff::Timestamp = reported(&cluster, standby, "last_scrub").await.as_str()?.parse().ok()?;
            (last_scrub > damaged_at && standby.dir.join("raft.redb.damaged-1").exists()).then_some(())
        };
        eventually("the standby's file is repaired", is_repaired).await;
    }
    // With two damaged files the cluster would not start again.
    cluster.down().await;
    cluster.up().await;
    assert_all_rows_return(&cluster).await;
}
