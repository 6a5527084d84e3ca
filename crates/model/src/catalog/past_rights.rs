//! The gate through which every read, clone and statistic of history goes.
//!
//! Today's grants and policies apply to an old table as they stand. Two things have no rights of today to apply:
//!
//! - A dropped relation. Nobody can list or revoke its last grants, so they count only as far as today's confirm them.
//! - An old view or SECURITY DEFINER function, which may since have been made to hide more, by a new text or by a change
//!   to the rows that it consults. It runs as its caller, unless its owner has granted HISTORY on it.
//!
//! Invariant: what cannot be shown to be allowed today is refused.

use super::{Access, Drift, LastSchema, Past, Privileges, Relation};
use crate::{ObjectId, Result, RoleId, SqlError, SqlState};

/// What a use of an old table does about the rows and columns that its role may not see.
#[derive(Clone, Copy, PartialEq)]
pub enum PastUse {
    /// It applies today's policies and grants on columns.
    Filtered,
    /// It takes them too.
    Whole,
}

impl Past {
    /// Whether an old view or routine has its owner's rights when `role` uses it. The owner of today must be that of the
    /// moment, or one role's text would run with the rights of another.
    pub fn lends_to(&self, role: RoleId, object: ObjectId) -> bool {
        let Drift { then, now, .. } = &*self.drift;
        let has_same_owner =
            then.access(object).zip(now.access(object)).is_some_and(|(old, new)| old.owner == new.owner);
        has_same_owner && now.has_history_of(role, object)
    }

    /// Says why a right was missing within a view or a routine that lent none.
    pub fn explain_denial(&self, error: SqlError, lender: ObjectId) -> SqlError {
        if error.state != SqlState::INSUFFICIENT_PRIVILEGE || error.hint.is_some() {
            return error;
        }
        let Drift { then, now, .. } = &*self.drift;
        let remedy = match now.access(lender) {
            Some(access) if self.lends_to(access.owner, lender) => "Its owner can GRANT HISTORY on it.",
            _ => "It has since been dropped or given to another owner, so HISTORY does not reach that moment.",
        };
        error.hint(format!("In the past, {} runs as its caller. {remedy}", then.describe(lender)))
    }

    /// A name is looked up among today's schemas, and the relation's own may be gone, or have been another.
    pub fn check_may_name(&self, role: RoleId, relation: &Relation) -> Result<()> {
        match self.catalog.schema_id(&relation.name().schema) {
            Some(schema) if !self.catalog.privileges(role, schema).contains(Privileges::USAGE) => {
                Err(self.drift.denied(schema))
            }
            _ => Ok(()),
        }
    }

    pub fn check_may_read(&self, role: RoleId, table: &Relation, usage: PastUse) -> Result<()> {
        let Past { catalog, drift, .. } = self;
        self.check_may_name(role, table)?;
        let id = table.id();
        if usage == PastUse::Whole && !catalog.may_read_all_of(role, id) {
            return Err(drift.denied(id));
        }
        if catalog.limits_rows(role, id) {
            let mut conditions = catalog.policies_of(id).iter().filter_map(|policy| policy.using.as_ref());
            conditions.try_for_each(|condition| drift.check_columns(id, condition))?;
        }
        if !catalog.privileges(role, id).contains(Privileges::SELECT) {
            if !catalog.column_privileges(role, id, None).contains(Privileges::SELECT) {
                return Err(drift.denied(id));
            }
            drift.check_numbering(id)?;
        }
        drift.check_right(role, id, Privileges::SELECT)
    }
}

impl Drift {
    /// Takes a right that a dropped relation gave last, and fails unless it still stands.
    pub(super) fn check_last_grant(&self, role: RoleId, dropped: &Relation, last: &Access) -> Result<()> {
        let roles = self.now.roles();
        if roles.has_privileges_of(role, last.owner) {
            return Ok(());
        }
        if self.was_moved_out_of_reach(role, dropped) {
            return Err(self
                .denied(dropped.id())
                .detail("It may have been moved to another schema before it was dropped."));
        }
        let needs_no_grant = roles.has_privileges_of(role, RoleId::READ_ALL_DATA)
            || self.now.privileges_under(RoleId::PUBLIC, last).contains(Privileges::SELECT);
        // Its schema may have been renamed since, and another may have taken that one's name.
        let names = [self.now.name_from(&self.then, dropped.name()), dropped.name().clone()];
        let heirs = Vec::from_iter(names.iter().filter_map(|name| self.now.find(name)));
        let confirms = |heir: &&Relation| {
            let owner = self.now.access(heir.id()).map(|access| access.owner);
            let schema = self.now.schema_id(&heir.name().schema);
            // A query may hide what the old rows show. An old view stores none, and lends no rights once it is dropped.
            let is_alike = matches!(dropped, Relation::View(_)) || dropped.query().is_none() && heir.query().is_none();
            // Otherwise a role could confirm its own grant, by making a table of that name.
            (needs_no_grant || owner.is_some_and(|owner| roles.has_privileges_of(owner, last.owner)))
                && is_alike
                && self.now.may_read_all_of(role, heir.id())
                && schema.is_some_and(|schema| self.now.privileges(role, schema).contains(Privileges::USAGE))
        };
        let stands = if heirs.is_empty() { needs_no_grant } else { heirs.iter().all(confirms) };
        if stands {
            return Ok(());
        }
        Err(self
            .denied(dropped.id())
            .detail("It has been dropped, and no relation that has taken its name gives the same right."))
    }

    /// Whether a relation may have been dropped from another schema than it had, which the role is not known to be allowed to use.
    fn was_moved_out_of_reach(&self, role: RoleId, dropped: &Relation) -> bool {
        let old_name = &dropped.name().schema;
        let own = self.schema_of(dropped.id());
        let may_use = |schema| self.privileges_now(role, schema).is_ok_and(|it| it.contains(Privileges::USAGE));
        let name = match self.dropped.last_schema_of(dropped.id()) {
            _ if self.now.roles().has_privileges_of(role, RoleId::READ_ALL_DATA) => return false,
            Some(&LastSchema::Known(schema)) => return Some(schema) != own && !may_use(schema),
            Some(LastSchema::Named(name)) if name != old_name => name,
            // Below cluster version 5 a materialized view's was not kept.
            None if dropped.is_materialized_view() => return true,
            _ => return false,
        };
        match self.now.schema_id(name) {
            Some(schema) => Some(schema) != own && !may_use(schema),
            // If its own schema has lost the old name, it may have had this one.
            None => self.now.schema_id(old_name) == own && !self.then.schema_id(name).is_some_and(may_use),
        }
    }
}
