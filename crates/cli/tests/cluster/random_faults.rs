//! Faults drawn at random, one on the heels of another, while clients hold what they get against the promises.
//!
//! The next fault does not wait for health, so it meets backfills, handovers and elections half done. Only a fault that
//! destroys a disk waits, since two of those can lose data in any system.
//!
//! `LEDGERLINE_FAULTS=200` runs the long version, and `LEDGERLINE_SEED` draws other faults.

use std::fs;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use testbed::{Cluster, Process, Role};
use tokio::time::sleep;

use crate::LEDGERLINE;
use crate::copies::{data_files, scribble_on};
use crate::restart::assert_mirrors_equal_primaries;
use crate::workload::Workload;

#[derive(Clone, Copy, Debug)]
enum Fault {
    KillProcess,
    KillBothCopies,
    KillHost,
    KillEverything,
    PauseProcess,
    PauseHost,
    EmptyDisk,
    OldDisk,
    DamagedDisk,
}

const FAULTS: [Fault; 9] = {
    use Fault::*;
    [KillProcess, KillBothCopies, KillHost, KillEverything, PauseProcess, PauseHost, EmptyDisk, OldDisk, DamagedDisk]
};

pub fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_promises_hold_under_random_faults() {
    let mut random = StdRng::seed_from_u64(setting("LEDGERLINE_SEED", 1));
    let cluster = Cluster::start(LEDGERLINE, 4, 2).await;
    let mut workload = Workload::start(&cluster).await;
    for round in 0..setting("LEDGERLINE_FAULTS", 12) {
        let (fault, lasts) =
            (*FAULTS.choose(&mut random).unwrap(), Duration::from_millis(random.random_range(0..6000)));
        let destroys_a_disk = matches!(fault, Fault::EmptyDisk | Fault::OldDisk | Fault::DamagedDisk);
        if destroys_a_disk {
            cluster.await_health().await;
        }
        let running = cluster.status().await.select(|process| process.pid.is_some() && process.role != Role::Host);
        let victim = running.0.choose(&mut random).unwrap();
        println!("fault {round}: {fault:?} for {lasts:?} on {victim:?}");
        inflict(&cluster, &mut workload, fault, victim, lasts).await;
        if random.random_bool(0.5) {
            workload.await_progress().await;
        }
    }
    cluster.await_health().await;
    workload.await_progress().await;
    workload.finish(&cluster).await;
    cluster.await_health().await.assert_within_memory_caps();
    assert_mirrors_equal_primaries(&cluster).await;
}

async fn inflict(cluster: &Cluster, workload: &mut Workload, fault: Fault, victim: &Process, lasts: Duration) {
    let host_dir = cluster.dir().join(&victim.host);
    let status = cluster.status().await;
    let host = status.on_host(&victim.host);
    match fault {
        Fault::KillProcess => victim.alone().kill(),
        Fault::KillBothCopies => status.copies_of(victim.segment.unwrap_or(0)).kill(),
        Fault::KillEverything => status.all().kill(),
        Fault::PauseProcess | Fault::PauseHost => {
            let paused = if let Fault::PauseHost = fault { host } else { victim.alone() };
            paused.pause();
            sleep(lasts).await;
            paused.resume();
        }
        Fault::KillHost => {
            host.kill();
            sleep(lasts).await;
        }
        Fault::EmptyDisk => {
            host.kill();
            fs::remove_dir_all(&host_dir).unwrap();
            sleep(lasts).await;
        }
        Fault::OldDisk => {
            host.pause();
            cluster.back_up(&host_dir, "old");
            host.resume();
            workload.await_progress().await;
            cluster.await_health().await.on_host(&victim.host).kill();
            cluster.restore(&host_dir, "old");
            sleep(lasts).await;
        }
        Fault::DamagedDisk => {
            host.kill();
            for copy in host.0.iter().filter(|process| process.segment.is_some()) {
                data_files(copy).iter().step_by(2).for_each(|file| scribble_on(file));
                scribble_on(&copy.dir.join("log"));
            }
            sleep(lasts).await;
        }
    }
    cluster.up().await;
}
