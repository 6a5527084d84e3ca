//! What administrators' tools ask about the server itself.

use model::{Interval, SqlError, SqlState, Type, Value};

use crate::relation::empty_relations;
use crate::{Module, Snapshot, function, relation};

pub const MODULE: Module<Snapshot> = Module {
    relations: &[relation!(pg_catalog.pg_timezone_names(12122), |snapshot|
        for zone in expr::named_zones(snapshot.asker.now) => {
            name: Text = &zone.name,
            abbrev: Text = &zone.abbreviation,
            utc_offset: Interval = Value::Interval(Interval { months: 0, days: 0, micros: zone.offset }),
            is_dst: Bool = zone.is_summer,
        }
    )],
    functions: &[function("pg_is_wal_replay_paused", &[], Type::Bool, |_, _| {
        Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, "recovery is not in progress"))
    })
    .volatile()],
};

/// Ledgerline has none of these things. A `pg_lsn` is declared as text.
pub const ABSENT: Module<Snapshot> = Module {
    relations: empty_relations! {
        pg_catalog.pg_replication_slots(12261) {
            slot_name: Name, plugin: Name, slot_type: Text, datoid: Oid, database: Name, temporary: Bool, active: Bool,
            active_pid: Int4, xmin: Xid, catalog_xmin: Xid, restart_lsn: Text, confirmed_flush_lsn: Text,
            wal_status: Text, safe_wal_size: Int8, two_phase: Bool,
        }
        pg_catalog.pg_stat_gssapi(12257) {
            pid: Int4, gss_authenticated: Bool, principal: Text, encrypted: Bool,
        }
        pg_catalog.pg_prepared_xacts(12090) {
            transaction: Xid, gid: Text, prepared: TimestampTz, owner: Name, database: Name,
        }
        pg_catalog.pg_seclabel(3596) {
            objoid: Oid, classoid: Oid, objsubid: Int4, provider: Text, label: Text,
        }
        pg_catalog.pg_shseclabel(3592) {
            objoid: Oid, classoid: Oid, provider: Text, label: Text,
        }
        pg_catalog.pg_seclabels(12099) {
            objoid: Oid, classoid: Oid, objsubid: Int4, objtype: Text, objnamespace: Oid, objname: Text, provider: Text,
            label: Text,
        }
    },
    functions: &[],
};
