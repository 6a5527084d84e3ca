//! Roles and their members.
//!
//! Invariant: no formula reads a password's verifier, so not even a superuser can select one.

use model::catalog::{ObjectClass, Role};
use model::{RoleId, Type, Value};

use super::NO_OID;
use crate::{IntoValue, Module, Snapshot, array, function, relation};

type System = crate::Relation<Snapshot>;

const HIDDEN_PASSWORD: &str = "********";

pub const MODULE: Module<Snapshot> = Module {
    relations: &[PG_AUTHID, PG_ROLES, PG_USER, PG_GROUP, PG_AUTH_MEMBERS, PG_DB_ROLE_SETTING, PG_DEFAULT_ACL],
    functions: &[function("pg_get_userbyid", &[Type::Oid], Type::Name, |snapshot, args| {
        Ok(snapshot.role_name(RoleId(args.object(0).0)).into_value())
    })],
};

fn connection_limit(role: &Role) -> i64 {
    role.connection_limit.map_or(-1, i64::from)
}

fn settings(role: &Role) -> Option<Value> {
    let assignments = role.settings.iter().map(|(name, value)| format!("{name}={value}"));
    (!role.settings.is_empty()).then(|| array(Type::TEXT_ARRAY, assignments))
}

pub const PG_AUTHID: System = relation!(pg_catalog.pg_authid(1260), |snapshot|
    for role in snapshot.require_may_read_all("pg_authid").map(|()| snapshot.catalog.roles().iter())? => {
        oid: Oid = role.id,
        rolname: Name = &role.name,
        rolsuper: Bool = role.is_superuser,
        rolinherit: Bool = role.inherits,
        rolcreaterole: Bool = role.can_create_roles,
        rolcreatedb: Bool = role.can_create_databases,
        rolcanlogin: Bool = role.can_log_in,
        rolreplication: Bool = false,
        rolbypassrls: Bool = false,
        rolconnlimit: Int4 = connection_limit(role),
        rolpassword: Text = role.password.is_some().then_some(HIDDEN_PASSWORD),
        rolvaliduntil: TimestampTz = role.valid_until,
        rolresgroup: Oid = snapshot.catalog.roles().resource_group_of(role.id).id,
    }
);

const PG_ROLES: System = relation!(pg_catalog.pg_roles(12000), |snapshot|
    for role in snapshot.catalog.roles().iter() => {
        rolname: Name = &role.name,
        rolsuper: Bool = role.is_superuser,
        rolinherit: Bool = role.inherits,
        rolcreaterole: Bool = role.can_create_roles,
        rolcreatedb: Bool = role.can_create_databases,
        rolcanlogin: Bool = role.can_log_in,
        rolreplication: Bool = false,
        rolconnlimit: Int4 = connection_limit(role),
        rolpassword: Text = HIDDEN_PASSWORD,
        rolvaliduntil: TimestampTz = role.valid_until,
        rolbypassrls: Bool = false,
        rolconfig: TEXT_ARRAY = settings(role),
        oid: Oid = role.id,
        rolresgroup: Oid = snapshot.catalog.roles().resource_group_of(role.id).id,
    }
);

const PG_USER: System = relation!(pg_catalog.pg_user(12014), |snapshot|
    for user in snapshot.catalog.roles().iter().filter(|role| role.can_log_in) => {
        usename: Name = &user.name,
        usesysid: Oid = user.id,
        usecreatedb: Bool = user.can_create_databases,
        usesuper: Bool = user.is_superuser,
        userepl: Bool = false,
        usebypassrls: Bool = false,
        passwd: Text = HIDDEN_PASSWORD,
        valuntil: TimestampTz = user.valid_until,
        useconfig: TEXT_ARRAY = settings(user),
    }
);

fn members(snapshot: &Snapshot, group: RoleId) -> impl Iterator<Item = RoleId> {
    let roles = snapshot.catalog.roles().iter();
    roles.filter(move |role| role.member_of.iter().any(|membership| membership.role == group)).map(|role| role.id)
}

const PG_GROUP: System = relation!(pg_catalog.pg_group(12010), |snapshot|
    for group in snapshot.catalog.roles().iter().filter(|role| !role.can_log_in) => {
        groname: Name = &group.name,
        grosysid: Oid = group.id,
        grolist: OID_ARRAY = array(Type::OID_ARRAY, members(snapshot, group.id)),
    }
);

const PG_AUTH_MEMBERS: System = relation!(pg_catalog.pg_auth_members(1261), |snapshot|
    for (member, membership) in snapshot.memberships() => {
        roleid: Oid = membership.role,
        member: Oid = member.id,
        grantor: Oid = membership.grantor,
        admin_option: Bool = membership.is_admin,
    }
);

const PG_DB_ROLE_SETTING: System = relation!(pg_catalog.pg_db_role_setting(2964), |snapshot|
    for role in snapshot.catalog.roles().iter().filter(|role| !role.settings.is_empty()) => {
        setdatabase: Oid = NO_OID,
        setrole: Oid = role.id,
        setconfig: TEXT_ARRAY = settings(role),
    }
);

const PG_DEFAULT_ACL: System = relation!(pg_catalog.pg_default_acl(826), |snapshot|
    for &(position, (scope, grants)) in (1..).zip(snapshot.catalog.defaults()) => {
        oid: Oid = position,
        defaclrole: Oid = scope.creator,
        defaclnamespace: Oid = scope.schema.unwrap_or_default(),
        defaclobjtype: InternalChar = match scope.class {
            ObjectClass::Schema => 'n',
            ObjectClass::Routine => 'f',
            ObjectClass::Sequence => 'S',
            _ => 'r',
        },
        defaclacl: ACL = array(Type::ACL, grants.items(scope.creator, snapshot.catalog.roles())),
    }
);
