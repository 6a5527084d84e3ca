//! The names that release 0.1 does not know. A definition keeps them as text, so it may have them only once the cluster
//! can no longer go back to that release. Scalar functions and types see to this themselves.

use model::Result;
use model::version::{self, FormatVersion};

use crate::binder::Binder;

const LATER_FUNCTIONS: &str = "acldefault gp_read_error_log median pg_export_snapshot pg_get_function_sqlbody \
    pg_get_functiondef pg_is_wal_replay_paused pg_partition_ancestors pg_partition_root pg_partition_tree";

const LATER_CATALOGS: &str = "pg_amop pg_amproc pg_cast pg_exttable pg_init_privs pg_largeobject_metadata \
    pg_partitions pg_prepared_xacts pg_replication_slots pg_seclabel pg_seclabels pg_shseclabel pg_stat_gssapi \
    pg_stats pg_timezone_names pg_transform pg_ts_config pg_ts_dict pg_ts_parser pg_ts_template";

fn require_if(is_later: bool, name: &str) -> Result<()> {
    if is_later {
        version::require(FormatVersion::V2, format!("{name} in a view, a default or a check"))
    } else {
        Ok(())
    }
}

impl Binder<'_> {
    pub fn check_may_store_call(&self, name: &str, arguments: usize) -> Result<()> {
        let is_later =
            || LATER_FUNCTIONS.split_whitespace().any(|later| later == name) || name == "decode" && arguments > 2;
        require_if(self.recorder.is_some() && is_later(), name)
    }

    pub fn check_may_store_catalog(&self, name: &str) -> Result<()> {
        require_if(self.recorder.is_some() && LATER_CATALOGS.split_whitespace().any(|later| later == name), name)
    }
}
