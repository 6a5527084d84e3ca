//! What a copy does in the background to become whole and stay so.
//!
//! A new tail mirror, a copy with an empty or damaged disk, and one that was away for a week all do the same: take a
//! recent manifest from any other copy, then fetch the files that it names and they lack, from whoever has each. That
//! is also how a tail and an old copy, neither of them whole, make a whole one.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use model::SqlState;
use tokio::time::{Instant, sleep, sleep_until};

use crate::blocking;
use crate::server::Server;

/// Backfill and scrubbing each leave the rest of the disk and the network to queries.
const BYTES_PER_SECOND: f64 = (100 << 20) as f64;
const SCRUB_EVERY: Duration = Duration::from_secs(7 * 24 * 3600);
const TIDY_EVERY: Duration = Duration::from_secs(1);
const RETRY_MANIFEST_AFTER: Duration = Duration::from_millis(100);
const MOST_UNTIDY_REPORTED: usize = 16;

pub async fn run(server: &Arc<Server>) -> Infallible {
    tokio::select! {
        never = keep_manifest_current(server) => never,
        never = backfill(server) => never,
        never = scrub(server) => never,
        never = tidy(server) => never,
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
            // A member that is only a flush away from the base is a better bet than the copies after it.
            Ok(Some(_)) if server.replica.borrow().membership().primary.is_some() => return false,
            Ok(_) => {}
            Err(error) => tracing::debug!(%error, "could not fetch a manifest"),
        }
    }
    false
}

async fn backfill(server: &Server) -> Infallible {
    let files = server.store.files();
    let mut changes = server.replica.subscribe();
    loop {
        let _ = changes.changed().await;
        if changes.borrow().needs_manifest(server.store.applied()) {
            continue;
        }
        let wanted = server.store.named_files(|file| !files.has(file) || files.is_damaged(file.id));
        let mut failures = 0;
        for file in &wanted {
            let due = Instant::now() + time_for(file.length);
            match server.fetcher.fetch(file).await {
                Ok(()) => sleep_until(due).await,
                Err(error) => {
                    tracing::debug!(file = %file.id, %error, "could not fetch a file");
                    failures += 1;
                    if error.state == SqlState::DATA_CORRUPTED {
                        files.give_up_repair(file.id);
                        sleep_until(due).await;
                    }
                }
            }
        }
        if failures < wanted.len() {
            tracing::info!(fetched = wanted.len() - failures, failures, "backfilled");
        }
        // A copy that is not a member follows no commits, so its manifest may name files that are gone everywhere.
        let is_member = {
            let replica = changes.borrow();
            replica.membership().has(replica.me())
        };
        if failures > 0 && !is_member {
            adopt_a_manifest(server).await;
        }
    }
}

/// Nothing reads a mirror's files until the day that they are needed, so they are checked at each start and weekly.
async fn scrub(server: &Server) -> Infallible {
    loop {
        // Files that only a later manifest names are as worth checking as any.
        let _ = server.replica.subscribe().wait_for(|replica| has_manifest(server, replica)).await;
        for file in server.store.named_files(|file| server.store.files().has(file)) {
            let (files, due) = (server.store.files().clone(), Instant::now() + time_for(file.length));
            let _ = blocking(move || Ok(files.verify(&file))).await;
            sleep_until(due).await;
        }
        sleep(SCRUB_EVERY).await;
    }
}

fn has_manifest(server: &Server, replica: &protocol::Replica) -> bool {
    !replica.membership().copies.is_empty() && !replica.needs_manifest(server.store.applied())
}

async fn tidy(server: &Arc<Server>) -> Infallible {
    loop {
        sleep(TIDY_EVERY).await;
        let server = server.clone();
        let _ = blocking(move || {
            server.store.tidy();
            let untidy = server.store.untidy().into_iter().take(MOST_UNTIDY_REPORTED).collect();
            *server.untidy.lock() = untidy;
            Ok(())
        })
        .await;
    }
}

fn time_for(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)
}
