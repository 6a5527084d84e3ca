//! The [premises](super::premises) of changes that do not carry what they were decided on.
//!
//! A change that alters an object applies only while that is still `old`. A drop has only an id, a new object has only
//! the grants that it derived from elsewhere, and a REVOKE names only the objects that it found. What those relied on is
//! noted here, from the committed catalog, and must still be so when they commit.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use super::changes::{access_changed_meanwhile, changed_meanwhile};
use super::{
    Access, Catalog, CatalogChange, Database, DefaultScope, Grants, Premise, QualifiedName, Relation, Role, Routine,
    UserType,
};
use crate::{ObjectId, RoleId, SqlError, SqlState};

#[derive(Clone, Debug, PartialEq)]
pub enum Seen {
    /// A relation that is being dropped has this name. Its lock keeps out all other changes but moves of its rows.
    Relation(QualifiedName),
    Routine(Arc<Routine>),
    Type(Arc<UserType>),
    Database(Arc<Database>),
    /// As [`standing`] gives it.
    Role(Box<Role>),
    /// What a new partition derives its rights from has not been narrowed.
    Rights(Box<Access>),
    /// Default privileges give at least these grants.
    Defaults(DefaultScope, Grants),
    /// A table whose rights are being narrowed has no other partitions than these.
    Partitions(BTreeSet<ObjectId>),
    /// Default privileges that are being narrowed have opened no other objects than these.
    Opened(DefaultScope, BTreeSet<ObjectId>),
}

impl Seen {
    pub(super) fn conflict(&self) -> SqlError {
        let what = match self {
            Seen::Relation(_) | Seen::Partitions(_) => return changed_meanwhile(),
            Seen::Role(_) | Seen::Rights(_) | Seen::Defaults(..) | Seen::Opened(..) => {
                return access_changed_meanwhile();
            }
            Seen::Routine(_) => "function",
            Seen::Type(_) => "type",
            Seen::Database(_) => "database",
        };
        SqlError::new(
            SqlState::SERIALIZATION_FAILURE,
            format!("a {what} was altered or dropped by another transaction"),
        )
        .hint("Run the transaction again.")
    }
}

impl Eq for Seen {}

/// A premise has its object's id too, which tells most of them apart.
impl Hash for Seen {
    fn hash<H: Hasher>(&self, state: &mut H) {
        std::mem::discriminant(self).hash(state);
    }
}

/// A role without what it can change itself, and so could use to put off its drop, or what other roles' drops change.
fn standing(role: &Role) -> Box<Role> {
    Box::new(Role { password: None, settings: Vec::new(), member_of: Vec::new(), sponsor: None, ..role.clone() })
}

/// What a role goes by among premises and guards.
fn of_role(role: RoleId) -> ObjectId {
    ObjectId(role.0)
}

fn revokes(old: &Grants, new: &Grants) -> bool {
    old.iter().any(|(role, held)| !new.iter().any(|(to, kept)| to == role && kept.contains(held)))
}

fn narrows(old: &Access, new: &Access) -> bool {
    old.owner != new.owner
        || old.row_security != new.row_security
        || revokes(&old.effective_grants(), &new.effective_grants())
}

fn is_open_to_others(access: &Access) -> bool {
    access.effective_grants().iter().any(|(grantee, _)| grantee != access.owner)
}

/// The tables that get new partitions.
fn grown(changes: &[CatalogChange]) -> BTreeSet<ObjectId> {
    let table = |change: &CatalogChange| match change {
        CatalogChange::Create(Relation::Partition(partition), _) => Some(partition.table),
        _ => None,
    };
    changes.iter().filter_map(table).collect()
}

/// The object that a change alters without holding its lock. It shares the guard that a drop takes alone.
pub(super) fn altered(change: &CatalogChange) -> Option<ObjectId> {
    match change {
        CatalogChange::ReplaceRole { old, new } if standing(old) != standing(new) => Some(of_role(old.id)),
        CatalogChange::ReplaceDatabase { old, .. } => Some(old.id),
        CatalogChange::ReplaceRoutine { old, .. } => Some(old.id),
        _ => None,
    }
}

impl Catalog {
    pub(super) fn is_as_seen(&self, id: ObjectId, seen: &Seen) -> bool {
        match seen {
            Seen::Relation(name) => self.get(id).is_some_and(|it| it.name() == name),
            Seen::Routine(routine) => self.routine(id) == Some(routine),
            Seen::Type(ty) => self.user_type(id) == Some(ty),
            Seen::Database(database) => self.database(id) == Some(database),
            Seen::Role(role) => self.roles.get(role.id).is_some_and(|it| standing(it) == *role),
            Seen::Rights(old) => self.access(id).is_some_and(|new| !narrows(old, new)),
            Seen::Defaults(scope, old) => !revokes(old, &self.default_grants(*scope)),
            Seen::Partitions(known) => self.descendants(id).iter().all(|it| known.contains(it)),
            Seen::Opened(scope, known) => {
                self.made_under(*scope).all(|(id, access)| known.contains(&id) || !is_open_to_others(access))
            }
        }
    }

    /// The objects that a scope's default privileges may have applied to, in any schema.
    fn made_under(&self, scope: DefaultScope) -> impl Iterator<Item = (ObjectId, &Access)> {
        let wanted = (scope.creator, scope.class, scope.database);
        self.accesses().filter(move |(_, it)| (it.owner, it.class, it.database) == wanted)
    }

    /// What these changes rely on of this committed catalog. What their own transaction has made, no other can change.
    pub fn seen_by(&self, changes: &[CatalogChange]) -> Vec<Premise> {
        let grown = grown(changes);
        let (mut sources, mut narrowed) = (BTreeSet::new(), BTreeSet::new());
        let mut premises = Vec::new();
        for change in changes {
            premises.extend(self.seen_by_drop(change));
            premises.extend(self.defaults_seen_by(change));
            match change {
                CatalogChange::Repartition(change) if grown.contains(&change.table) => {
                    let parents = change.partitions.iter().map(|it| it.parent);
                    sources.extend(parents.chain(change.branches.iter().map(|it| it.parent)).flatten());
                    sources.extend(change.removed.iter().copied().chain([change.table]));
                }
                CatalogChange::ReplaceAccess { object, old, new } if narrows(old, new) => {
                    narrowed
                        .extend(self.root_table(*object).filter(|it| it.partitioning.is_declared()).map(|it| it.id));
                }
                CatalogChange::ReplaceDefaultGrants { scope, old, new } if revokes(old, new) => {
                    let known = self.made_under(*scope).map(|(id, _)| id).collect();
                    premises.push(Premise::AsSeen(of_role(scope.creator), Seen::Opened(*scope, known)));
                }
                _ => {}
            }
        }
        let rights = |id| Some(Premise::AsSeen(id, Seen::Rights(Box::new(self.access(id)?.clone()))));
        premises.extend(sources.into_iter().filter_map(rights));
        let partitions = |id| Premise::AsSeen(id, Seen::Partitions(self.descendants(id).into_iter().collect()));
        premises.extend(narrowed.into_iter().map(partitions));
        premises
    }

    fn seen_by_drop(&self, change: &CatalogChange) -> Option<Premise> {
        let (id, seen) = match change {
            CatalogChange::Drop(id) => (*id, Seen::Relation(self.get(*id)?.name().clone())),
            CatalogChange::DropRoutine(id) => (*id, Seen::Routine(self.routine(*id)?.clone())),
            CatalogChange::DropType(id) => (*id, Seen::Type(self.user_type(*id)?.clone())),
            CatalogChange::DropDatabase(id) => (*id, Seen::Database(self.database(*id)?.clone())),
            CatalogChange::DropRole(id) => (of_role(*id), Seen::Role(standing(self.roles.get(*id)?))),
            CatalogChange::DropSchema { name, database } => {
                return Some(Premise::SchemaNamed(self.schema_in(*database, name)?, name.clone()));
            }
            _ => return None,
        };
        Some(Premise::AsSeen(id, seen))
    }

    fn defaults_seen_by(&self, change: &CatalogChange) -> Vec<Premise> {
        let (name, access) = match change {
            CatalogChange::Create(new, access) => (Some(new.name()), access),
            CatalogChange::CreateRoutine(new, access) => (Some(&new.name), access),
            CatalogChange::CreateType(new, access) => (Some(&new.name), access),
            CatalogChange::CreateSchema { access, .. } => (None, access),
            _ => return Vec::new(),
        };
        if !is_open_to_others(access) {
            return Vec::new();
        }
        let premise = |schema| {
            let scope = DefaultScope { creator: access.owner, class: access.class, schema, database: access.database };
            Premise::AsSeen(of_role(access.owner), Seen::Defaults(scope, self.default_grants(scope)))
        };
        let schema = name.and_then(|name| self.schema_in(access.database, &name.schema));
        schema.map(Some).into_iter().chain([None]).map(premise).collect()
    }

    /// The guards that these changes take alone, since those whom they conflict with only share them.
    pub(super) fn claimed(&self, changes: &[CatalogChange]) -> impl Iterator<Item = ObjectId> {
        let claims = changes.iter().filter_map(|change| match change {
            CatalogChange::DropRole(id) => Some(of_role(*id)),
            CatalogChange::DropDatabase(id) => Some(*id),
            CatalogChange::ReplaceDefaultGrants { scope, old, new } if revokes(old, new) => {
                Some(of_role(scope.creator))
            }
            _ => None,
        });
        claims.chain(grown(changes).into_iter().filter(|table| self.get(*table).is_some()))
    }
}
