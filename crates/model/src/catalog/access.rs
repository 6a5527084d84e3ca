//! Who owns an object, and who else may use it.
//!
//! This is kept beside an object's definition and not in it. So a GRANT neither waits for the night's load nor makes
//! it fail, and plans carry no lists of grants to the segments.
//!
//! Invariant: only an owner grants, since there is no GRANT OPTION. A grant therefore needs no grantor, and revoking
//! one never cascades.

use std::sync::Arc;

use super::{Catalog, Roles, RowSecurity};
use crate::{ColumnNumber, ObjectId, Result, RoleId, SqlError, SqlState};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Privileges(u16);

bitflags::bitflags! {
    /// In the order of `LETTERS`. REFERENCES and TRIGGER can be granted, but nothing needs them.
    impl Privileges: u16 {
        const INSERT = 1;
        const SELECT = 1 << 1;
        const UPDATE = 1 << 2;
        const DELETE = 1 << 3;
        const TRUNCATE = 1 << 4;
        const REFERENCES = 1 << 5;
        const TRIGGER = 1 << 6;
        const USAGE = 1 << 7;
        const CREATE = 1 << 8;
        const TEMPORARY = 1 << 9;
        const CONNECT = 1 << 10;
        const EXECUTE = 1 << 11;
    }
}

/// How PostgreSQL abbreviates each privilege.
const LETTERS: &str = "arwdDxtUCTcX";

impl Privileges {
    /// Those that can be granted on single columns.
    pub const OF_COLUMNS: Self = Self::SELECT.union(Self::INSERT).union(Self::UPDATE).union(Self::REFERENCES);

    /// The privilege that a word of SQL names.
    pub fn named(word: &str) -> Option<Self> {
        let word = word.to_uppercase();
        Self::from_name(if word == "TEMP" { "TEMPORARY" } else { &word })
    }

    /// The name of the privilege that a letter of an `aclitem` stands for.
    pub fn name_of_letter(letter: char) -> Option<&'static str> {
        Some(Self::all().iter_names().nth(LETTERS.find(letter)?)?.0)
    }

    fn letters(self) -> String {
        Self::all()
            .iter()
            .zip(LETTERS.chars())
            .filter(|(one, _)| self.contains(*one))
            .map(|(_, letter)| letter)
            .collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ObjectClass {
    Database,
    Schema,
    /// A table or a view.
    Relation,
    Routine,
    Sequence,
    /// A domain or an enum.
    Type,
}

impl ObjectClass {
    pub fn noun(self) -> &'static str {
        match self {
            ObjectClass::Database => "database",
            ObjectClass::Schema => "schema",
            ObjectClass::Relation => "relation",
            ObjectClass::Routine => "function",
            ObjectClass::Sequence => "sequence",
            ObjectClass::Type => "type",
        }
    }

    /// What ALL PRIVILEGES means.
    pub fn privileges(self) -> Privileges {
        let of_database = Privileges::CREATE | Privileges::TEMPORARY | Privileges::CONNECT;
        match self {
            ObjectClass::Database => of_database,
            ObjectClass::Schema => Privileges::USAGE | Privileges::CREATE,
            ObjectClass::Relation => Privileges::all() - of_database - Privileges::USAGE - Privileges::EXECUTE,
            ObjectClass::Routine => Privileges::EXECUTE,
            ObjectClass::Type => Privileges::USAGE,
            ObjectClass::Sequence => Privileges::USAGE | Privileges::SELECT | Privileges::UPDATE,
        }
    }
}

/// At most one entry for each grantee, in the order in which they were first granted anything.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Grants(pub(super) Vec<(RoleId, Privileges)>);

impl Grants {
    /// What an object has until something is granted or revoked.
    pub fn initial(class: ObjectClass, owner: RoleId) -> Self {
        let mut grants = Self::default();
        if class == ObjectClass::Database {
            grants.grant(RoleId::PUBLIC, Privileges::TEMPORARY | Privileges::CONNECT);
        }
        if matches!(class, ObjectClass::Routine | ObjectClass::Type) {
            grants.grant(RoleId::PUBLIC, class.privileges());
        }
        grants.grant(owner, class.privileges());
        grants
    }

    pub fn iter(&self) -> impl Iterator<Item = (RoleId, Privileges)> {
        self.0.iter().copied()
    }

    pub fn grant(&mut self, grantee: RoleId, privileges: Privileges) {
        match self.0.iter_mut().find(|(role, _)| *role == grantee) {
            Some((_, held)) => *held |= privileges,
            None if privileges.is_empty() => {}
            None => self.0.push((grantee, privileges)),
        }
    }

    pub fn revoke(&mut self, grantee: RoleId, privileges: Privileges) {
        self.0.iter_mut().filter(|(role, _)| *role == grantee).for_each(|(_, held)| *held -= privileges);
        self.0.retain(|(_, held)| !held.is_empty());
    }

    /// As PostgreSQL spells an `aclitem[]`'s elements, such as `analysts=r/loader`.
    pub fn items(&self, grantor: RoleId, roles: &Roles) -> Vec<String> {
        let spell = |role| Self::spell(role, roles);
        self.iter().map(|(grantee, held)| format!("{}={}/{}", spell(grantee), held.letters(), spell(grantor))).collect()
    }

    /// A role's name, as an `aclitem` has it.
    pub fn spell(role: RoleId, roles: &Roles) -> String {
        match roles.name_of(role) {
            _ if role == RoleId::PUBLIC => String::new(),
            name if name.chars().all(|c| c.is_ascii_alphanumeric() || c == '_') => name,
            name => format!("\"{}\"", name.replace('"', "\"\"")),
        }
    }

    pub(super) fn roles(&self) -> impl Iterator<Item = RoleId> {
        self.iter().map(|(grantee, _)| grantee).filter(|grantee| *grantee != RoleId::PUBLIC)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Access {
    pub class: ObjectClass,
    pub owner: RoleId,
    /// `None` means [`Grants::initial`], and is shown as NULL.
    pub grants: Option<Grants>,
    /// The database that the object is in. It is unset for the first, and for a database itself.
    pub database: Option<ObjectId>,
    /// What is granted on single columns, besides what is granted on their relation. None of these is empty.
    pub columns: Vec<(ColumnNumber, Grants)>,
    pub row_security: Option<Arc<RowSecurity>>,
    /// A view's `security_barrier`: its reader's conditions learn nothing of the rows that it leaves out.
    pub is_barrier: bool,
    /// A view's `security_invoker`: it reads with the current user's rights, and not its owner's.
    pub is_invoker: bool,
    /// The roles that have HISTORY on a view or a routine: in the past, it lends its owner's rights only to them.
    /// This is no [`Privileges`], since ALL must not give it, and PostgreSQL's clients know no letter for it.
    pub history: Vec<RoleId>,
}

impl Access {
    pub fn new(class: ObjectClass, owner: RoleId) -> Self {
        Self {
            class,
            owner,
            grants: None,
            database: None,
            columns: Vec::new(),
            row_security: None,
            is_barrier: false,
            is_invoker: false,
            history: Vec::new(),
        }
    }

    /// As in PostgreSQL 15, anyone may look into the default schema, but not create there.
    pub fn of_default_schema(owner: RoleId) -> Self {
        let mut grants = Grants::initial(ObjectClass::Schema, owner);
        grants.grant(RoleId::PUBLIC, Privileges::USAGE);
        Self { grants: Some(grants), ..Self::new(ObjectClass::Schema, owner) }
    }

    pub fn column_grants(&self, column: ColumnNumber) -> Option<&Grants> {
        self.columns.iter().find(|(number, _)| *number == column).map(|(_, grants)| grants)
    }

    pub fn set_column_grants(&mut self, column: ColumnNumber, grants: Grants) {
        self.columns.retain(|(number, _)| *number != column);
        self.columns.extend((!grants.0.is_empty()).then_some((column, grants)));
        self.columns.sort_by_key(|(number, _)| *number);
    }

    pub fn effective_grants(&self) -> Grants {
        self.grants.clone().unwrap_or_else(|| Grants::initial(self.class, self.owner))
    }

    /// `relacl`, `nspacl` or `datacl`.
    pub fn acl_items(&self, roles: &Roles) -> Option<Vec<String>> {
        Some(self.grants.as_ref()?.items(self.owner, roles))
    }

    /// The new owner takes over whatever the old one held.
    #[must_use]
    pub fn owned_by(&self, owner: RoleId) -> Self {
        let transfer = |old: &Grants| {
            let mut new = Grants::default();
            old.iter().for_each(|(role, held)| new.grant(if role == self.owner { owner } else { role }, held));
            new
        };
        let columns = self.columns.iter().map(|(column, grants)| (*column, transfer(grants))).collect();
        Self { owner, grants: self.grants.as_ref().map(transfer), columns, ..self.clone() }
    }

    /// All the roles that it names.
    pub fn roles(&self) -> impl Iterator<Item = RoleId> {
        let grants = self.grants.iter().chain(self.columns.iter().map(|(_, grants)| grants));
        let targets = self.policies().iter().flat_map(|policy| &policy.roles).chain(&self.history).copied();
        grants.flat_map(Grants::roles).chain(targets.filter(|role| *role != RoleId::PUBLIC)).chain([self.owner])
    }
}

/// The future objects to which an ALTER DEFAULT PRIVILEGES applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DefaultScope {
    pub creator: RoleId,
    pub class: ObjectClass,
    /// Grants for one schema add to those for all, which in turn replace [`Grants::initial`].
    pub schema: Option<ObjectId>,
    /// Unset for the first database.
    pub database: Option<ObjectId>,
}

impl DefaultScope {
    /// What the scope has until something is granted or revoked.
    pub fn initial_grants(self) -> Grants {
        if self.schema.is_some() { Grants::default() } else { Grants::initial(self.class, self.creator) }
    }
}

impl Catalog {
    /// Whether `role` may alter and drop the object, and grant it to others.
    pub fn owns(&self, role: RoleId, object: ObjectId) -> bool {
        self.access(object).is_some_and(|access| self.roles.has_privileges_of(role, access.owner))
    }

    /// Whether `role` owns a view or a routine, or has been granted HISTORY on it.
    pub fn has_history_of(&self, role: RoleId, object: ObjectId) -> bool {
        let mut grantees = self.access(object).into_iter().flat_map(|access| &access.history);
        self.owns(role, object) || grantees.any(|to| *to == RoleId::PUBLIC || self.roles.has_privileges_of(role, *to))
    }

    /// All that `role` may do with the object, by any route.
    pub fn privileges(&self, role: RoleId, object: ObjectId) -> Privileges {
        self.access(object).map_or(Privileges::empty(), |access| self.privileges_under(role, access))
    }

    pub(super) fn privileges_under(&self, role: RoleId, access: &Access) -> Privileges {
        if self.roles.is_superuser(role) {
            return access.class.privileges();
        }
        let inherited = self.roles.inherited_by(role);
        let usage = if access.class == ObjectClass::Schema { Privileges::USAGE } else { Privileges::empty() };
        let everywhere = [
            (RoleId::READ_ALL_DATA, usage | Privileges::SELECT),
            (RoleId::WRITE_ALL_DATA, usage | Privileges::INSERT | Privileges::UPDATE | Privileges::DELETE),
        ];
        let grants = access.effective_grants();
        let held = grants.iter().chain(everywhere).filter(|(to, _)| *to == RoleId::PUBLIC || inherited.contains(to));
        held.map(|(_, privileges)| privileges).collect::<Privileges>() & access.class.privileges()
    }

    /// What `role` has been granted on single columns of a relation: on one of them or, without one, on any.
    pub fn column_privileges(&self, role: RoleId, relation: ObjectId, column: Option<ColumnNumber>) -> Privileges {
        let Some(access) = self.access(relation).filter(|access| !access.columns.is_empty()) else {
            return Privileges::empty();
        };
        let inherited = self.roles.inherited_by(role);
        let chosen = access.columns.iter().filter(|(number, _)| column.is_none_or(|column| column == *number));
        let granted = chosen.flat_map(|(_, grants)| grants.iter());
        granted.filter(|(to, _)| *to == RoleId::PUBLIC || inherited.contains(to)).map(|(_, held)| held).collect()
    }

    /// Whether `role` may read every row and every column of a table.
    pub fn may_read_all_of(&self, role: RoleId, table: ObjectId) -> bool {
        self.privileges(role, table).contains(Privileges::SELECT) && !self.limits_rows(role, table)
    }

    /// `has_table_privilege` and its kin: whether `role` has any of a list such as `SELECT, INSERT WITH GRANT OPTION`.
    /// The list may name the `foreign` privileges too, which only a superuser has if the object's class lacks them.
    pub fn has_privilege(&self, role: RoleId, object: ObjectId, wanted: &str, foreign: Privileges) -> Result<bool> {
        let own = self.access(object).map_or(Privileges::all(), |access| access.class.privileges());
        let possible = own | foreign;
        let holds = |word: &str| {
            let lower = word.trim().to_lowercase();
            // PostgreSQL still takes the name of this privilege, which nobody has any more.
            if lower == "rule" && possible.contains(Privileges::SELECT) {
                return Ok(false);
            }
            if lower == "history" && own.intersects(Privileges::TRIGGER | Privileges::EXECUTE) {
                return Ok(self.has_history_of(role, object));
            }
            let to_grant = lower.strip_suffix(" with grant option");
            let privilege = Privileges::named(to_grant.unwrap_or(&lower)).filter(|named| possible.contains(*named));
            let privilege = privilege.ok_or_else(|| unrecognized_privilege(word))?;
            Ok(if to_grant.is_some() {
                self.owns(role, object)
            } else if !own.contains(privilege) {
                self.roles.is_superuser(role)
            } else {
                self.privileges(role, object).contains(privilege)
            })
        };
        wanted.split(',').try_fold(false, |any, word| holds(word).map(|holds| holds || any))
    }

    /// The access that an object starts with.
    pub fn access_of_new(&self, class: ObjectClass, creator: RoleId, schema: Option<ObjectId>) -> Access {
        let database = self.stored_database();
        let mut grants = self.default_grants(DefaultScope { creator, class, schema: None, database });
        if schema.is_some() {
            let added = self.default_grants(DefaultScope { creator, class, schema, database });
            added.iter().for_each(|(grantee, privileges)| grants.grant(grantee, privileges));
        }
        grants.0.sort_by_key(|(grantee, _)| *grantee);
        Access {
            grants: Some(grants).filter(|grants| *grants != Grants::initial(class, creator)),
            database,
            ..Access::new(class, creator)
        }
    }

    pub fn default_grants(&self, scope: DefaultScope) -> Grants {
        self.defaults.get(&scope).cloned().unwrap_or_else(|| scope.initial_grants())
    }
}

pub(super) fn unrecognized_privilege(word: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("unrecognized privilege type: \"{}\"", word.trim()))
}
