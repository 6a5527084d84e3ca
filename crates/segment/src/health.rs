//! Measures a copy's memory, backfill and damage, for an operator.

use memory::Broker;
use segment_api::{Backfill, Integrity, ProcessHealth};
use storage::Condition;

use crate::server::Server;

pub(crate) fn of_copy(broker: &Broker, server: &Server) -> ProcessHealth {
    let store = &server.store;
    let missing_bytes = store.files_that_are(Condition::Missing).iter().map(|file| file.length).sum();
    let backfill = (missing_bytes > 0).then(|| Backfill { missing_bytes, total_bytes: store.stored_bytes() });
    let integrity = Integrity {
        last_scrub: store.last_scrub(),
        damaged_files: store.file_counts().damaged + u64::from(store.has_damaged_log()),
        has_quarantine: store.has_quarantine(),
    };
    let history_bytes = Some(store.files().undo_log().usage().bytes);
    let disk = Some(server.space.lock().disk);
    ProcessHealth {
        backfill,
        integrity: Some(integrity),
        history_bytes,
        disk,
        ..ProcessHealth::of_this_process(broker)
    }
}
