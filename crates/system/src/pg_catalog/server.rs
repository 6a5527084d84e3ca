//! What administrators' tools ask about the server itself.

use model::{Interval, Registry, SqlError, SqlState, Type, Value};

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
        pg_catalog.pg_shseclabel(3592) {
            objoid: Oid, classoid: Oid, provider: Text, label: Text,
        }
        pg_catalog.pg_parameter_acl(6243) {
            oid: Oid, parname: Text, paracl: ACL,
        }
        pg_catalog.pg_init_privs(3394) {
            objoid: Oid, classoid: Oid, objsubid: Int4, privtype: InternalChar, initprivs: ACL,
        }
        pg_catalog.pg_largeobject_metadata(2995) {
            oid: Oid, lomowner: Oid, lomacl: ACL,
        }
        pg_catalog.pg_transform(3576) {
            oid: Oid, trftype: Oid, trflang: Oid, trffromsql: Reg(Registry::Proc), trftosql: Reg(Registry::Proc),
        }
        pg_catalog.pg_amop(2602) {
            oid: Oid, amopfamily: Oid, amoplefttype: Oid, amoprighttype: Oid, amopstrategy: Int2,
            amoppurpose: InternalChar, amopopr: Oid, amopmethod: Oid, amopsortfamily: Oid,
        }
        pg_catalog.pg_amproc(2603) {
            oid: Oid, amprocfamily: Oid, amproclefttype: Oid, amprocrighttype: Oid, amprocnum: Int2,
            amproc: Reg(Registry::Proc),
        }
        pg_catalog.pg_ts_config(3602) {
            oid: Oid, cfgname: Name, cfgnamespace: Oid, cfgowner: Oid, cfgparser: Oid,
        }
        pg_catalog.pg_ts_dict(3600) {
            oid: Oid, dictname: Name, dictnamespace: Oid, dictowner: Oid, dicttemplate: Oid, dictinitoption: Text,
        }
        pg_catalog.pg_ts_parser(3601) {
            oid: Oid, prsname: Name, prsnamespace: Oid, prsstart: Reg(Registry::Proc), prstoken: Reg(Registry::Proc),
            prsend: Reg(Registry::Proc), prsheadline: Reg(Registry::Proc), prslextype: Reg(Registry::Proc),
        }
        pg_catalog.pg_ts_template(3764) {
            oid: Oid, tmplname: Name, tmplnamespace: Oid, tmplinit: Reg(Registry::Proc), tmpllexize: Reg(Registry::Proc),
        }
    },
    functions: &[],
};
