//! `pg_stat_database`. Only connections are counted. Every other figure is NULL, which says that it is not known.

use std::sync::Arc;

use model::catalog::Database;
use system::{Module, NULL, relation};

use super::{Live, Watcher};

pub(crate) const MODULE: Module<Live> = Module {
    relations: &[relation!(pg_catalog.pg_stat_database(12408), |live|
        for (database, backends) in live.watcher.databases_in_use().await => {
            datid: Oid = database.id,
            datname: Name = &database.name,
            numbackends: Int4 = *backends,
            xact_commit: Int8 = NULL,
            xact_rollback: Int8 = NULL,
            blks_read: Int8 = NULL,
            blks_hit: Int8 = NULL,
            tup_returned: Int8 = NULL,
            tup_fetched: Int8 = NULL,
            tup_inserted: Int8 = NULL,
            tup_updated: Int8 = NULL,
            tup_deleted: Int8 = NULL,
            conflicts: Int8 = NULL,
            temp_files: Int8 = NULL,
            temp_bytes: Int8 = NULL,
            deadlocks: Int8 = NULL,
            checksum_failures: Int8 = NULL,
            checksum_last_failure: TimestampTz = NULL,
            blk_read_time: Float8 = NULL,
            blk_write_time: Float8 = NULL,
            session_time: Float8 = NULL,
            active_time: Float8 = NULL,
            idle_in_transaction_time: Float8 = NULL,
            sessions: Int8 = NULL,
            sessions_abandoned: Int8 = NULL,
            sessions_fatal: Int8 = NULL,
            sessions_killed: Int8 = NULL,
            stats_reset: TimestampTz = NULL,
        }
    )],
    functions: &[],
};

impl Watcher {
    /// Each with its sessions on all coordinators.
    async fn databases_in_use(&self) -> Vec<(&Arc<Database>, usize)> {
        let sessions = self.sessions().await;
        let count = |name: &str| sessions.iter().filter(|session| *session.activity.database == *name).count();
        self.view.catalog.databases().map(|database| (database, count(&database.name))).collect()
    }
}
