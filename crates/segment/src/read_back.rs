//! Reads a member's files again before a spare copy, which may have the only sound form of a block, is deleted.
//!
//! Damage that is found is repaired as any is, from the spare too, and no copy is dropped beside a member that is suspect.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use model::call::{Call, TrafficClass};
use model::{Result, SegmentId};
use protocol::ReadBack;
use storage::{Condition, FileId, FileRecord, Store};
use tokio::time::{sleep_until, timeout};

use crate::blocking;
use crate::server::{Server, check_segment};

const LIST_TIMEOUT: Duration = Duration::from_secs(10);
/// So much is read at full speed.
const UNPACED_BYTES: u64 = 1 << 30;
/// The rest is read so many times as fast as a copy is filled, since nothing is sent or written.
const SPEED_UP: f64 = 4.0;

/// Asks another copy which files it could supply.
pub struct ListHeldFiles {
    pub(crate) segment: SegmentId,
}

impl Call for ListHeldFiles {
    type Reply = Vec<FileId>;
    const NAME: &'static str = "list_held_files";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Files;
}

fn trusted_files(store: &Store) -> Vec<Arc<FileRecord>> {
    let mut files = [Condition::Sound, Condition::Unverified].map(|it| store.files_that_are(it)).concat();
    files.retain(|file| file.inline.is_none());
    files
}

pub async fn list_held_files(server: Arc<Server>, call: ListHeldFiles) -> Result<Vec<FileId>> {
    check_segment(server.segment, call.segment)?;
    blocking(move || Ok(server.store.files().present())).await
}

pub async fn read_back(server: Arc<Server>, call: ReadBack) -> Result<bool> {
    check_segment(server.segment, call.segment)?;
    pause_points::reach("read_back").await;
    let listed = timeout(LIST_TIMEOUT, server.peers.call(call.spare, &ListHeldFiles { segment: call.segment })).await;
    // A spare that does not answer can repair nothing.
    let mut unread: HashSet<_> = listed.ok().and_then(|files| files.ok()).into_iter().flatten().collect();
    let mut bytes_read = 0;
    for file in trusted_files(&server.store) {
        if !unread.remove(&file.id) {
            continue;
        }
        let began = Instant::now();
        let length = file.length;
        let files = server.store.files().clone();
        let read = move || {
            files.scrub(&file, &mut |_| {});
            Ok(())
        };
        blocking(read).await?;
        bytes_read += length;
        if bytes_read > UNPACED_BYTES {
            let share = Duration::from_secs_f64(length as f64 / server.backfill_rate.0 as f64 / SPEED_UP);
            sleep_until((began + share).into()).await;
        }
    }
    Ok(server.store.file_counts().damaged == 0)
}
