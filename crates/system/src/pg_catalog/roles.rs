//! Roles and their members.
//!
//! Invariant: no formula reads a password's verifier, so not even a superuser can select one.

use model::catalog::{ObjectClass, Role};
use model::scram::HIDDEN_PASSWORD;
use model::{ObjectId, RoleId, Type, Value};

use crate::{IntoValue, Module, Snapshot, array, function, relation};

type System = crate::Relation<Snapshot>;

pub const MODULE: Module<Snapshot> = Module {
    relations: &[PG_AUTHID, PG_ROLES, PG_USER, PG_GROUP, PG_AUTH_MEMBERS, PG_DB_ROLE_SETTING, PG_DEFAULT_ACL],
    functions: &[function("pg_get_userbyid", &[Type::Oid], Type::Name, |snapshot, args| {
        Ok(snapshot.role_name(RoleId(args.object(0).0)).into_value())
    })],
};

fn connection_limit(role: &Role) -> i64 {
    role.connection_limit.map_or(-1, i64::from)
}

/// PostgreSQL's first superuser has the attribute, though no superuser needs it.
fn bypasses_row_security(role: &Role) -> bool {
    role.bypasses_row_security || role.id == RoleId::BOOTSTRAP
}

/// Each has its database or its role.
fn all_settings(snapshot: &Snapshot) -> impl Iterator<Item = (ObjectId, RoleId, Value)> {
    let of_roles = snapshot.catalog.roles().iter().map(|role| (ObjectId::default(), role.id, &role.settings));
    let of_databases = snapshot.catalog.databases().map(|database| (database.id, RoleId::PUBLIC, &database.settings));
    of_roles.chain(of_databases).filter_map(|(database, role, stored)| Some((database, role, settings(stored)?)))
}

fn settings(stored: &[(String, String)]) -> Option<Value> {
    let assignments = stored.iter().map(|(name, value)| format!("{name}={value}"));
    (!stored.is_empty()).then(|| array(Type::TEXT_ARRAY, assignments))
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
        rolbypassrls: Bool = bypasses_row_security(role),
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
        rolbypassrls: Bool = bypasses_row_security(role),
        rolconfig: TEXT_ARRAY = settings(&role.settings),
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
        usebypassrls: Bool = bypasses_row_security(user),
        passwd: Text = HIDDEN_PASSWORD,
        valuntil: TimestampTz = user.valid_until,
        useconfig: TEXT_ARRAY = settings(&user.settings),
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
    for (database, role, settings) in all_settings(snapshot) => {
        setdatabase: Oid = *database,
        setrole: Oid = *role,
        setconfig: TEXT_ARRAY = settings.clone(),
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
            ObjectClass::Type => 'T',
            ObjectClass::Sequence => 'S',
            _ => 'r',
        },
        defaclacl: ACL = array(Type::ACL, grants.items(scope.creator, snapshot.catalog.roles())),
    }
);
