//! Which roles the grants on an object name: `aclexplode` and `pg_shdepend`.

use model::catalog::{Grants, Privileges};
use model::{ObjectId, Result, RoleId, Type, Value};

use super::policies::PG_POLICY;
use super::relations::{PG_CLASS, PG_NAMESPACE};
use super::routines::PG_PROC;
use crate::{Args, Module, Snapshot, array, function, relation};

const PG_AUTHID: u32 = 1260;

pub const MODULE: Module<Snapshot> = Module {
    relations: &[relation!(pg_catalog.pg_shdepend(1214), |snapshot|
        for &(class, object, role, kind) in dependencies_on_roles(snapshot) => {
            dbid: Oid = snapshot.catalog.current_database(),
            classid: Oid = class,
            objid: Oid = object,
            objsubid: Int4 = 0,
            refclassid: Oid = PG_AUTHID,
            refobjid: Oid = role,
            deptype: InternalChar = kind,
        }
    )],
    functions: &[function("(acl column)", &[Type::ACL, Type::Int8], Type::TEXT_ARRAY, exploded_column)],
};

/// As in PostgreSQL, nothing is recorded for the first superuser, who cannot be dropped.
fn dependencies_on_roles(snapshot: &Snapshot) -> impl Iterator<Item = (ObjectId, ObjectId, RoleId, char)> {
    let catalog = &snapshot.catalog;
    let schemas = catalog.schemas().map(|(_, id)| (PG_NAMESPACE.heading.id, id));
    let relations = catalog.relations().map(|relation| (PG_CLASS.heading.id, relation.id()));
    let routines = catalog.routines().map(|routine| (PG_PROC.heading.id, routine.id));
    let policies = catalog
        .policies()
        .flat_map(|(_, policy)| policy.roles.iter().map(|role| (PG_POLICY.heading.id, policy.id, *role, 'r')));
    let rights = schemas.chain(relations).chain(routines).flat_map(move |(class, object)| {
        let owner = snapshot.owner(object);
        let grants = catalog.access(object).map(|access| access.effective_grants()).unwrap_or_default();
        let mut roles = vec![(owner, 'o')];
        let history = catalog.access(object).into_iter().flat_map(|access| access.history.iter().copied());
        let only_history = history.filter(|role| grants.iter().all(|(grantee, _)| grantee != *role));
        let grantees = grants.iter().map(|(grantee, _)| grantee).chain(only_history);
        roles.extend(grantees.filter(|grantee| *grantee != owner).map(|grantee| (grantee, 'a')));
        roles.into_iter().map(move |(role, kind)| (class, object, role, kind))
    });
    rights.chain(policies).filter(|(_, _, role, _)| ![RoleId::BOOTSTRAP, RoleId::PUBLIC].contains(role))
}

/// One of the columns of `aclexplode`, as text.
fn exploded_column(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let roles = snapshot.catalog.roles();
    let oid_of = |spelled: &str| {
        let role = roles.iter().find(|role| Grants::spell(role.id, roles) == spelled);
        role.map_or(0, |role| role.id.0).to_string()
    };
    let mut column = Vec::new();
    for item in args.elements(0) {
        let Value::Text(item) = item else { continue };
        let mut is_quoted = false;
        let is_separator = |character| {
            is_quoted ^= character == '"';
            !is_quoted && matches!(character, '=' | '/')
        };
        let [grantee, letters, grantor] = item.split(is_separator).collect::<Vec<_>>()[..] else { continue };
        let grantor = oid_of(grantor);
        let grantee = oid_of(grantee);
        for privilege in letters.chars().filter_map(Privileges::name_of_letter) {
            column.push([&grantor, &grantee, privilege, "false"][args.int(1) as usize].to_owned());
        }
    }
    Ok(array(Type::TEXT_ARRAY, column))
}
