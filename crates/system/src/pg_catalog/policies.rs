//! The policies of row-level security.

use itertools::Itertools;
use model::catalog::{Definition, Policy, PolicyCommand, Relation};
use model::{Result, RoleId, Type, Value};

use super::expression;
use crate::{Args, IntoValue, Module, Snapshot, array, function, relation};

type System = crate::Relation<Snapshot>;

pub const MODULE: Module<Snapshot> = Module {
    relations: &[PG_POLICY, PG_POLICIES],
    functions: &[
        function("row_security_active", &[Type::Oid], Type::Bool, is_active),
        function("row_security_active", &[Type::Text], Type::Bool, is_active),
    ],
};

fn is_active(snapshot: &Snapshot, args: Args) -> Result<Value> {
    Ok(snapshot.catalog.limits_rows(snapshot.asker.role, snapshot.relation_argument(args, 0)?).into_value())
}

fn policies(snapshot: &Snapshot) -> impl Iterator<Item = (&Relation, &Policy)> {
    snapshot.catalog.policies().filter_map(|(table, policy)| Some((snapshot.catalog.get(table)?, policy)))
}

fn spell(snapshot: &Snapshot, table: &Relation, condition: Option<&Definition>) -> Option<String> {
    expression(snapshot, table, condition?, false)
}

/// Its letter and its word.
fn names_of(command: PolicyCommand) -> (char, &'static str) {
    match command {
        PolicyCommand::All => ('*', "ALL"),
        PolicyCommand::Select => ('r', "SELECT"),
        PolicyCommand::Insert => ('a', "INSERT"),
        PolicyCommand::Update => ('w', "UPDATE"),
        PolicyCommand::Delete => ('d', "DELETE"),
    }
}

fn role_names(snapshot: &Snapshot, policy: &Policy) -> Value {
    let name = |role: &RoleId| if *role == RoleId::PUBLIC { "public".to_owned() } else { snapshot.role_name(*role) };
    array(Type::NAME_ARRAY, policy.roles.iter().map(name).sorted())
}

pub const PG_POLICY: System = relation!(pg_catalog.pg_policy(3256), |snapshot|
    for &(table, policy) in policies(snapshot) => {
        oid: Oid = policy.id,
        polname: Name = &policy.name,
        polrelid: Oid = table.id(),
        polcmd: InternalChar = names_of(policy.command).0,
        polpermissive: Bool = !policy.is_restrictive,
        polroles: OID_ARRAY = array(Type::OID_ARRAY, policy.roles.iter().copied()),
        polqual: NodeTree = spell(snapshot, table, policy.using.as_ref()),
        polwithcheck: NodeTree = spell(snapshot, table, policy.check.as_ref()),
    }
);

const PG_POLICIES: System = relation!(pg_catalog.pg_policies(12018), |snapshot|
    for &(table, policy) in policies(snapshot) => {
        schemaname: Name = &table.name().schema,
        tablename: Name = &table.name().name,
        policyname: Name = &policy.name,
        permissive: Text = if policy.is_restrictive { "RESTRICTIVE" } else { "PERMISSIVE" },
        roles: NAME_ARRAY = role_names(snapshot, policy),
        cmd: Text = names_of(policy.command).1,
        qual: Text = spell(snapshot, table, policy.using.as_ref()),
        with_check: Text = spell(snapshot, table, policy.check.as_ref()),
    }
);
