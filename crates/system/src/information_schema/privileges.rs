//! The grants that the asker made or received, and the roles that it has.

use itertools::Itertools;
use model::catalog::{Privileges, Relation, TableColumn};
use model::{ColumnNumber, RoleId};

use super::{System, yes_or_no};
use crate::{Module, Snapshot, relation};

pub const MODULE: Module<Snapshot> = Module {
    relations: &[TABLE_PRIVILEGES, ROLE_TABLE_GRANTS, COLUMN_GRANTS, ENABLED_ROLES, APPLICABLE_ROLES],
    functions: &[],
};

/// Of one privilege.
#[derive(Clone, Copy)]
struct Grant<'a> {
    table: &'a Relation,
    /// Unset if it is on the whole table.
    column: Option<ColumnNumber>,
    grantor: RoleId,
    grantee: RoleId,
    name: &'static str,
    privilege: Privileges,
}

impl Grant<'_> {
    fn grantee_name(self, snapshot: &Snapshot) -> String {
        if self.grantee == RoleId::PUBLIC { "PUBLIC".to_owned() } else { snapshot.role_name(self.grantee) }
    }

    fn is_grantable(self, snapshot: &Snapshot) -> bool {
        snapshot.catalog.owns(self.grantee, self.table.id())
    }
}

fn grants(snapshot: &Snapshot, with_public: bool) -> impl Iterator<Item = Grant<'_>> {
    let of_table = |table| {
        let access = snapshot.catalog.access(Relation::id(table))?;
        let split = |(column, (grantee, held)): (_, (RoleId, Privileges))| {
            let grant =
                move |(name, privilege)| Grant { table, column, grantor: access.owner, grantee, name, privilege };
            held.iter_names().map(grant)
        };
        let whole = access.effective_grants();
        let of_columns = access.columns.iter().flat_map(|(number, grants)| grants.iter().map(|it| (Some(*number), it)));
        Some(whole.iter().map(|grant| (None, grant)).chain(of_columns).flat_map(split).collect::<Vec<_>>())
    };
    let tables = snapshot.catalog.relations().filter(|relation| relation.as_sequence().is_none());
    tables.filter_map(of_table).flatten().filter(move |grant| {
        with_public && grant.grantee == RoleId::PUBLIC
            || snapshot.acts_as(grant.grantor)
            || snapshot.acts_as(grant.grantee)
    })
}

macro_rules! table_grants {
    ($name:ident($oid:literal), with_public: $with_public:literal) => {
        relation!(information_schema.$name($oid), |snapshot|
            for grant in grants(snapshot, $with_public).filter(|grant| grant.column.is_none()) => {
                grantor: Name = snapshot.role_name(grant.grantor),
                grantee: Name = grant.grantee_name(snapshot),
                table_catalog: Name = &snapshot.asker.database,
                table_schema: Name = &grant.table.name().schema,
                table_name: Name = &grant.table.name().name,
                privilege_type: Varchar(None) = grant.name,
                is_grantable: Varchar(None) = yes_or_no(grant.is_grantable(snapshot)),
                with_hierarchy: Varchar(None) = yes_or_no(grant.privilege == Privileges::SELECT),
            }
        )
    };
}

const TABLE_PRIVILEGES: System = table_grants!(table_privileges(13020), with_public: true);
const ROLE_TABLE_GRANTS: System = table_grants!(role_table_grants(13021), with_public: false);

fn grants_by_column(snapshot: &Snapshot) -> impl Iterator<Item = (Grant<'_>, &TableColumn)> {
    let possible = grants(snapshot, true).filter(|grant| Privileges::OF_COLUMNS.contains(grant.privilege));
    let pairs = possible.flat_map(|grant| grant.table.columns().iter().map(move |column| (grant, column)));
    pairs
        .filter(|(grant, column)| grant.column.is_none_or(|number| number == column.number))
        .unique_by(|(grant, column)| (grant.table.id(), column.number, grant.grantee, grant.name))
}

const COLUMN_GRANTS: System = relation!(information_schema.column_privileges(13022), |snapshot|
    for (grant, column) in grants_by_column(snapshot) => {
        grantor: Name = snapshot.role_name(grant.grantor),
        grantee: Name = grant.grantee_name(snapshot),
        table_catalog: Name = &snapshot.asker.database,
        table_schema: Name = &grant.table.name().schema,
        table_name: Name = &grant.table.name().name,
        column_name: Name = &column.name,
        privilege_type: Varchar(None) = grant.name,
        is_grantable: Varchar(None) = yes_or_no(grant.is_grantable(snapshot)),
    }
);

const ENABLED_ROLES: System = relation!(information_schema.enabled_roles(13023), |snapshot|
    for role in snapshot.catalog.roles().iter().filter(|role| snapshot.acts_as(role.id)) => {
        role_name: Name = &role.name,
    }
);

const APPLICABLE_ROLES: System = relation!(information_schema.applicable_roles(13024), |snapshot|
    for (member, membership) in snapshot.memberships().filter(|(member, _)| snapshot.acts_as(member.id)) => {
        grantee: Name = &member.name,
        role_name: Name = snapshot.role_name(membership.role),
        is_grantable: Varchar(None) = yes_or_no(membership.is_admin),
    }
);
