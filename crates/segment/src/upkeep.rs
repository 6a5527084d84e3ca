//! What a copy does in the background to become whole and stay so.
//!
//! A new tail mirror, a copy with an empty or damaged disk, and one that was away for a week all do the same: take a
//! recent manifest from any other copy, then fetch the files that it names and they lack, from whoever has each. That
//! is also how a tail and an old copy, neither of them whole, make a whole one.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use model::Result;
use rand::seq::SliceRandom;
use storage::Condition;
use tokio::time::{Instant, sleep, sleep_until};

use crate::blocking;
use crate::server::Server;

const SCRUB_EVERY: Duration = Duration::from_secs(7 * 24 * 3600);
const SAMPLE_BYTES: u64 = 1 << 30;
const LOOK_EVERY: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
const RETRY_MANIFEST_AFTER: Duration = Duration::from_millis(100);
const MOST_UNTIDY_REPORTED: usize = 16;

/// Returns only if the copy's folder or its log fails.
pub async fn run(server: &Arc<Server>) -> Result<Infallible> {
    tokio::select! {
        never = keep_manifest_current(server) => Ok(never),
        never = backfill(server) => Ok(never),
        never = repair(server) => Ok(never),
        never = scrub(server) => Ok(never),
        never = try_the_disk(server) => Ok(never),
        failure = tidy(server) => failure,
        error = server.store.broken() => Err(error),
    }
}

/// Commits wait for a new mirror's manifest, so this never queues behind backfill.
async fn keep_manifest_current(server: &Server) -> Infallible {
    loop {
        let _ = server.replica.subscribe().wait_for(|replica| replica.needs_manifest(server.store.applied())).await;
        if !adopt_a_manifest(server).await {
            sleep(RETRY_MANIFEST_AFTER).await;
        }
    }
}

async fn adopt_a_manifest(server: &Server) -> bool {
    for place in server.peers.places() {
        match server.fetcher.manifest_of(place).await {
            Ok(Some(manifest)) if !server.replica.borrow().needs_manifest(manifest.applied()) => {
                tracing::info!(host = %place.host, applied = %manifest.applied(), "took a manifest");
                server.adopt(manifest);
                return true;
            }
            // The primary is only a flush away from the base, and the copies after it may take long not to answer.
            Ok(Some(_)) if server.replica.borrow().membership().primary.is_some_and(|it| it.place == place) => break,
            Ok(_) => {}
            Err(error) => tracing::debug!(%error, "could not fetch a manifest"),
        }
    }
    false
}

async fn backfill(server: &Server) -> Infallible {
    let mut changes = server.replica.subscribe();
    loop {
        let _ = changes.changed().await;
        if !changes.borrow().needs_manifest(server.store.applied()) {
            fetch_all(server, Condition::Missing).await;
        }
    }
}

/// A file that is damaged on every copy is tried less and less often.
async fn repair(server: &Server) -> Infallible {
    let mut pause = LOOK_EVERY;
    loop {
        sleep(pause).await;
        pause = if fetch_all(server, Condition::Damaged).await { LOOK_EVERY } else { LONGEST_PAUSE.min(2 * pause) };
    }
}

/// Returns whether it got them all.
async fn fetch_all(server: &Server, condition: Condition) -> bool {
    let wanted = server.store.files_that_are(condition);
    let mut fetched = 0;
    for file in &wanted {
        let due = Instant::now() + time_for(server, file.length);
        match server.fetcher.fetch(file).await {
            Ok(()) => {
                fetched += 1;
                sleep_until(due).await;
            }
            Err(error) => tracing::debug!(file = %file.id, %error, "could not fetch a file"),
        }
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

/// Nothing reads a mirror's files until the day that they are needed, so they are verified at each start and weekly.
///
/// The copy is suspect until that is done. So that a large one is not suspect for an hour after every restart, a sound
/// sample is taken to speak for the rest.
async fn scrub(server: &Server) -> Infallible {
    let mut changes = server.replica.subscribe();
    let (mut bytes_read, mut has_found_damage) = (0, false);
    let mut next_round = Instant::now() + SCRUB_EVERY;
    loop {
        let _ = changes.changed().await;
        if Instant::now() >= next_round {
            next_round += SCRUB_EVERY;
            server.sample_is_sound.store(true, Ordering::Relaxed);
            server.store.files().doubt_all();
        }
        let mut unverified = server.store.files_that_are(Condition::Unverified);
        unverified.shuffle(&mut rand::rng());
        for file in unverified {
            let (files, length, began) = (server.store.files().clone(), file.length, Instant::now());
            has_found_damage |= !blocking(move || Ok(files.verify(&file))).await.unwrap_or(false);
            bytes_read += length;
            if bytes_read > SAMPLE_BYTES {
                server.sample_is_sound.store(!has_found_damage, Ordering::Relaxed);
                sleep_until(began + time_for(server, length)).await;
            }
        }
    }
}

async fn tidy(server: &Arc<Server>) -> Result<Infallible> {
    loop {
        sleep(LOOK_EVERY).await;
        let store = server.store.clone();
        let untidy = blocking(move || store.tidy().map(|()| store.untidy())).await?;
        *server.untidy.lock() = untidy.into_iter().take(MOST_UNTIDY_REPORTED).collect();
    }
}

/// A copy without a role has nothing to flush, and to learn that its disk is better by giving it one would hold up commits.
/// A member tries too after a slow flush, so that it soon shows whether that was the first of many.
async fn try_the_disk(server: &Server) -> Infallible {
    loop {
        sleep(LOOK_EVERY).await;
        let files = server.store.files().clone();
        if !server.replica.borrow().is_member() || !files.disk().slow_streak().is_zero() {
            // The disk keeps its own record of how it went.
            let _ = blocking(move || Ok(files.try_a_flush()?)).await;
        }
    }
}

/// Backfill and scrubbing each leave the rest of the disk and the network to queries.
fn time_for(server: &Server, bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / server.backfill_rate.0 as f64)
}
