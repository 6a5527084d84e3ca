//! Greenplum's catalogs of resource groups, and its views of them.

use model::catalog::ResourceGroup;
use model::units::{KILOBYTES, MILLISECONDS};

use super::NO_OID;
use crate::{Module, Snapshot, relation};

type System = crate::Relation<Snapshot>;

pub const MODULE: Module<Snapshot> =
    Module { relations: &[PG_RESGROUP, PG_RESGROUPCAPABILITY, GP_RESGROUP_CONFIG, GP_RESGROUP_ROLE], functions: &[] };

/// Greenplum shows every limit as text, and this for none.
const NO_LIMIT: &str = "-1";
/// Its numbers for the kinds of limit.
const CONCURRENCY: i16 = 1;
const CPU_WEIGHT: i16 = 3;

fn concurrency(group: &ResourceGroup) -> String {
    group.concurrency.map_or(NO_LIMIT.to_owned(), |limit| limit.to_string())
}

const PG_RESGROUP: System = relation!(pg_catalog.pg_resgroup(6436), |snapshot|
    for group in snapshot.catalog.roles().resource_groups() => {
        oid: Oid = group.id,
        rsgname: Name = &group.name,
        parent: Oid = NO_OID,
    }
);

const PG_RESGROUPCAPABILITY: System = relation!(pg_catalog.pg_resgroupcapability(6439), |snapshot|
    for (group, kind, value) in snapshot.catalog.roles().resource_groups().flat_map(|group| {
        [(group.id, CONCURRENCY, concurrency(&group)), (group.id, CPU_WEIGHT, group.weight.to_string())]
    }) => {
        resgroupid: Oid = *group,
        reslimittype: Int2 = *kind,
        value: Text = value,
    }
);

const GP_RESGROUP_CONFIG: System = relation!(pg_catalog.gp_resgroup_config(12460), |snapshot|
    for group in snapshot.catalog.roles().resource_groups() => {
        groupid: Oid = group.id,
        groupname: Name = &group.name,
        concurrency: Text = concurrency(group),
        cpu_max_percent: Text = NO_LIMIT,
        cpu_weight: Text = group.weight.to_string(),
        cpuset: Text = NO_LIMIT,
        memory_quota: Text = NO_LIMIT,
        min_cost: Text = "0",
        io_limit: Text = NO_LIMIT,
        statement_timeout: Text = MILLISECONDS.spell(group.statement_timeout.unwrap_or_default().as_millis() as u64),
        temp_file_limit: Text = group.temp_file_limit.map_or(NO_LIMIT.to_owned(), |bytes| KILOBYTES.spell(bytes >> 10)),
    }
);

const GP_RESGROUP_ROLE: System = relation!(pg_catalog.gp_resgroup_role(12461), |snapshot|
    for role in snapshot.catalog.roles().iter() => {
        rrrolname: Name = &role.name,
        rrrsgname: Name = snapshot.catalog.roles().resource_group_of(role.id).name.clone(),
    }
);
