//! What a copy does in the background to become whole and stay so.
//!
//! A new tail mirror, a copy with an empty or damaged disk, and one that was away for a week all do the same: take a
//! recent manifest from any other copy, then fetch the files that it names and they lack, from whoever has each. That
//! is also how a tail and an old copy, neither of them whole, make a whole one.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use memory::Broker;
use model::{Claim, Epoch, Result, SqlState, StorageId};
use rand::seq::SliceRandom;
use storage::{Condition, FileRecord};
use tokio::time::{Instant, sleep, sleep_until};

use crate::backfill::Backfill;
use crate::blocking;
use crate::fetch::Urgency;
use crate::mirroring::{MANIFEST_TIMEOUT, send_owed_work};
use crate::salvage::{LostFiles, salvage};
use crate::scrub_pace::ScrubPace;
use crate::server::Server;

const SAMPLE_BYTES: u64 = 1 << 30;
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// While writers wait for it, the store is tidied so many times as often.
const TIDIES_UNDER_PRESSURE: u32 = 4;
const MAX_UNTRIED: Duration = Duration::from_secs(3);
const MAX_PAUSE: Duration = Duration::from_secs(16);
const RETRY_MANIFEST_AFTER: Duration = Duration::from_millis(100);
/// A copy that waits for room takes a newer manifest this often, or spends at most one part in so many of its time on that.
const REFRESH_MANIFEST_EVERY: Duration = Duration::from_secs(3);
const REFRESH_REST_FACTOR: u32 = 50;
const MAX_SLOW_FAILURES: u32 = 3;
const MAX_UNTIDY_REPORTED: usize = 16;
const MAX_DAMAGED_REPORTED: usize = 16;

/// Returns only if the copy's folder or its log fails.
pub async fn run(server: &Arc<Server>, broker: &Arc<Broker>) -> Result<Infallible> {
    tokio::select! {
        never = keep_manifest_current(server) => Ok(never),
        never = backfill(server) => Ok(never),
        never = look_for_room(server) => Ok(never),
        never = send_owed_work(server) => Ok(never),
        never = repair(server) => Ok(never),
        never = crate::history::repair(server) => Ok(never),
        never = crate::history::prune(server) => Ok(never),
        never = verify_after_start(server) => Ok(never),
        failure = scrub(server) => failure,
        never = try_the_disk(server, broker) => Ok(never),
        never = disk::keep_watching(sleep) => Ok(never),
        failure = tidy(server) => failure,
        failure = tend_backlog(server) => failure,
        error = server.store.broken() => Err(error),
    }
}

/// A new mirror can apply no commit without a manifest, so this never queues behind backfill.
async fn keep_manifest_current(server: &Server) -> Infallible {
    let mut failures = (Epoch::default(), 0);
    loop {
        let _ = server.replica.subscribe().wait_for(|replica| replica.needs_manifest(server.store.applied())).await;
        let epoch = server.replica.borrow().membership().epoch;
        let began = Instant::now();
        if adopt_a_manifest(server).await {
            *server.no_manifest_in.lock() = None;
            continue;
        }
        // Commits go on beside a slow attempt, so nothing else would show that every one of those fails.
        if began.elapsed() >= MANIFEST_TIMEOUT {
            failures = (epoch, if failures.0 == epoch { failures.1 + 1 } else { 1 });
            *server.no_manifest_in.lock() = (failures.1 >= MAX_SLOW_FAILURES).then_some(epoch);
        }
        sleep(RETRY_MANIFEST_AFTER).await;
    }
}

/// A copy without a role follows no commits. Only a newer manifest shows it which of its files it no longer needs.
async fn look_for_room(server: &Server) -> Infallible {
    loop {
        let began = Instant::now();
        let disk = server.space.lock().disk;
        let lacks_room =
            disk.room_for(Claim::Load) < disk.reserve_bytes() || server.defers_backfill.load(Ordering::Relaxed);
        if lacks_room && !server.replica.borrow().is_member() {
            adopt_a_manifest(server).await;
        }
        sleep(REFRESH_MANIFEST_EVERY.max((began.elapsed() * REFRESH_REST_FACTOR).min(MAX_PAUSE * 10))).await;
    }
}

/// Commits go on while a manifest is fetched, and their write sets must not fill the memory.
async fn tend_backlog(server: &Server) -> Result<Infallible> {
    let mut changes = server.replica.subscribe();
    loop {
        let _ = changes.changed().await;
        let is_behind = changes.borrow().needs_manifest(server.store.applied());
        if is_behind || server.store.awaits_shelf() {
            let store = server.store.clone();
            blocking(move || store.tend_backlog()).await?;
        }
    }
}

async fn adopt_a_manifest(server: &Server) -> bool {
    for place in server.peers.places() {
        let manifest = match server.fetcher.manifest_of(place).await {
            Ok(Some(manifest)) => manifest,
            Ok(None) => continue,
            Err(error) => {
                tracing::debug!(%error, "could not fetch a manifest");
                continue;
            }
        };
        let applied = manifest.applied();
        let replica = server.replica.borrow().clone();
        let is_recent = !replica.needs_manifest(applied);
        if replica.wants_manifest_at(applied, server.store.has_prepared())
            && (is_recent || applied > server.store.applied())
        {
            tracing::info!(host = %place.host, %applied, "took a manifest");
            server.adopt(manifest);
        }
        // The primary is only a flush away from the base, and the copies after it may take long not to answer.
        if is_recent || replica.membership().primary.is_some_and(|it| it.place == place) {
            return is_recent;
        }
    }
    false
}

async fn backfill(server: &Server) -> Infallible {
    let mut lost_files = LostFiles::at_start(server);
    let mut changes = server.replica.subscribe();
    loop {
        let _ = changes.changed().await;
        let is_deferred = server.defers_backfill.load(Ordering::Relaxed);
        let has_manifest = !changes.borrow().needs_manifest(server.store.applied());
        lost_files.note_backfill(server).await;
        if !is_deferred && has_manifest {
            pause_points::reach("backfill").await;
            fetch_all(server, Condition::Missing).await;
            if let Err(error) = lost_files.review(server).await {
                tracing::debug!(%error, "could not salvage the files that are lost");
            }
        }
    }
}

/// A file that is damaged on every copy is tried less and less often.
async fn repair(server: &Server) -> Infallible {
    let mut pause = LOOK_EVERY;
    loop {
        sleep(pause).await;
        pause = if fetch_all(server, Condition::Damaged).await { LOOK_EVERY } else { MAX_PAUSE.min(2 * pause) };
    }
}

/// Returns whether it got them all.
pub async fn fetch_all(server: &Server, condition: Condition) -> bool {
    let wanted = server.store.files_that_are(condition);
    let is_backfill = condition == Condition::Missing;
    let may_go_on = || !(is_backfill && server.defers_backfill.load(Ordering::Relaxed));
    let claim = if is_backfill { Claim::Committed } else { Claim::Rewrite };
    let fetch = async |file: Arc<FileRecord>| {
        let mut outcome = server.fetcher.fetch(&file, Urgency::Background, claim).await;
        if outcome.as_ref().is_err_and(|error| error.state != SqlState::DISK_FULL) {
            let files = server.store.files().clone();
            let record = file.clone();
            outcome =
                if is_backfill { salvage(server, &file).await } else { blocking(move || files.mend(&record)).await };
        }
        outcome.inspect_err(|error| tracing::debug!(file = %file.id, %error, "could not fetch a file")).is_ok()
    };
    // A repair runs beside backfill, and is not shown.
    let tally = if is_backfill { &server.backfill } else { &Backfill::default() };
    let fetched = tally.run(&wanted, server.backfill_rate, may_go_on, fetch).await;
    if !may_go_on() {
        return false;
    }
    if fetched > 0 {
        tracing::info!("fetched {fetched} of {} files that were {condition:?}", wanted.len());
    }
    // A copy that is not a member follows no commits, so its manifest may name files that are gone everywhere.
    if fetched < wanted.len() && !server.replica.borrow().is_member() {
        adopt_a_manifest(server).await;
    }
    fetched == wanted.len()
}

/// Anything may have happened to the folder while the copy was down, so it is suspect until its files are verified.
///
/// So that a large one is not suspect for an hour after every restart, a sound sample is taken to speak for the rest,
/// which are left to the scrub.
async fn verify_after_start(server: &Server) -> Infallible {
    let mut changes = server.replica.subscribe();
    let mut bytes_read = 0;
    let mut has_found_damage = false;
    loop {
        let _ = changes.changed().await;
        let mut unverified = server.store.files_that_are(Condition::Unverified);
        unverified.shuffle(&mut rand::rng());
        for file in unverified {
            let files = server.store.files().clone();
            let length = file.length;
            let began = Instant::now();
            has_found_damage |= !blocking(move || Ok(files.verify(&file))).await.unwrap_or(false);
            bytes_read += length;
            if bytes_read > SAMPLE_BYTES {
                if !has_found_damage {
                    server.sample_is_sound.store(true, Ordering::Relaxed);
                    return std::future::pending().await;
                }
                sleep_until(began + time_for(server, length)).await;
            }
        }
    }
}

/// Queries may not read a mirror until the day that it is needed, so every copy keeps reading back all that it stores.
///
/// Fails if something is damaged that only a restart can rebuild.
async fn scrub(server: &Server) -> Result<Infallible> {
    loop {
        let store = server.store.clone();
        let mut pace =
            ScrubPace::new(store.stored_bytes(), server.scrub_period, server.scrub_rate.0, Instant::now().into());
        let pass = move || {
            // What was set aside may be as large as the copy, and is released only after a pass.
            let hurry_if_set_aside = |pace: &mut ScrubPace| {
                if store.has_quarantine() {
                    pace.hurry();
                }
            };
            store.scrub(&mut |bytes| {
                hurry_if_set_aside(&mut pace);
                pace.pause_after(bytes);
            })?;
            hurry_if_set_aside(&mut pace);
            Ok(pace.next_pass().into())
        };
        let next_pass = blocking(pass).await?;
        let base = {
            let replica = server.replica.borrow();
            replica.is_member().then_some(replica.membership().base)
        };
        let store = server.store.clone();
        if let Some(base) = base
            && let Err(error) = blocking(move || store.release_quarantine(base)).await
        {
            tracing::warn!(%error, "could not release the files that were set aside");
        }
        sleep_until(next_pass).await;
    }
}

async fn tidy(server: &Arc<Server>) -> Result<Infallible> {
    loop {
        for _ in 0..TIDIES_UNDER_PRESSURE {
            sleep(LOOK_EVERY / TIDIES_UNDER_PRESSURE).await;
            if server.store.holds_writers_back() {
                break;
            }
        }
        let store = server.store.clone();
        let tidy = move || store.tidy().map(|()| (store.untidy(), store.damaged_storages(), store.damage_digest()));
        let (untidy, mut damaged, damage_digest) = blocking(tidy).await?;
        *server.damage_digest.lock() = damage_digest;
        let shared = server.clone();
        let measure = move || Ok((shared.old_files.storage_to_report(&shared.store), shared.store.measure_space()?));
        let (old, space) = blocking(measure).await?;
        *server.space.lock() = space;
        let old = old.filter(|storage| !untidy.contains(storage));
        *server.untidy.lock() = some_to_report(untidy.into_iter().chain(old).collect());
        damaged.truncate(MAX_DAMAGED_REPORTED);
        *server.damaged.lock() = damaged;
    }
}

/// The leader passes over some tables, such as those that were dropped and that a snapshot still sees. So that they cannot
/// crowd the others out, half of the report is those that changed last, and the rest is drawn by lot.
fn some_to_report(mut untidy: Vec<StorageId>) -> Vec<StorageId> {
    let latest = untidy.len().min(MAX_UNTIDY_REPORTED / 2);
    untidy[latest..].shuffle(&mut rand::rng());
    untidy.truncate(MAX_UNTIDY_REPORTED);
    untidy
}

/// Makes trial reads and writes, so that a disk which is stuck or failing shows while there is no work for it, and one that is
/// well shows too: the leader relieves a host only if it knows the other hosts' disks to work.
///
/// Trials are frequent while the answer is awaited. A copy without a role gets one only when its disk has recovered. After
/// a slow call or a failure, they show whether that persists. And open transactions may be waiting for a slow host.
async fn try_the_disk(server: &Server, broker: &Arc<Broker>) -> Infallible {
    let mut tried_at = Instant::now();
    loop {
        sleep(LOOK_EVERY).await;
        let files = server.store.files().clone();
        let is_due = tried_at.elapsed() >= server.trial_interval;
        let is_in_doubt =
            !server.replica.borrow().is_member() || !files.disk().slow_streak().is_zero() || disk::is_disk_in_doubt();
        let is_awaited = is_due || server.has_writers.load(Ordering::Relaxed);
        let flushes = is_in_doubt || (is_awaited && !files.disk().has_flushed_within(MAX_UNTRIED));
        if !is_due && !flushes {
            continue;
        }
        tried_at = Instant::now();
        let broker = broker.clone();
        // The disk and its watch keep their own records of how it went.
        let trial = move || {
            files.try_a_read();
            spill::SpillArea::of(&broker).try_the_disk(false);
            Ok(if flushes { files.try_a_flush() } else { Ok(()) }?)
        };
        let _ = blocking(trial).await;
    }
}

/// The verification after a start leaves the rest of the disk to queries.
fn time_for(server: &Server, bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / server.backfill_rate.0 as f64)
}
