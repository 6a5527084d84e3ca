//! CREATE, ALTER and DROP POLICY, and how policies and grants on columns follow a change to a table's columns.
//!
//! Like GRANT, the statements take no lock, and of two transactions that change one table's, the second fails with 40001.

use std::collections::HashMap;

use itertools::Itertools;
use model::catalog::{Access, CatalogChange, Definition, Policy, PolicyCommand, Relation, RowSecurity, Table};
use model::{ColumnNumber, ObjectId, Result, RoleId, SqlError, SqlState};

use crate::Statement;
use crate::define::Definer;
use crate::policy_command::{PolicyAction, PolicyClauses, PolicyStatement};
use crate::relation::{no_such_relation, wrong_kind};
use crate::syntax::{RoleName, syntax_error};

impl Definer<'_> {
    pub fn policy_statement(&mut self, PolicyStatement { name, table, action }: &PolicyStatement) -> Result<Statement> {
        let (tag, may_skip) = match action {
            PolicyAction::Create { .. } => ("CREATE POLICY", false),
            PolicyAction::Alter(_) | PolicyAction::Rename(_) => ("ALTER POLICY", false),
            PolicyAction::Drop { if_exists } => ("DROP POLICY", *if_exists),
        };
        let Some(relation) = self.find_relation(table)? else {
            return self.skip_or_fail(may_skip, no_such_relation(table)).map(|()| self.defined(tag));
        };
        self.require_owner(relation.id())?;
        self.require_plain_table(relation.id())?;
        let problem = |state, name: &str, problem: &str| {
            SqlError::new(state, format!("policy \"{name}\" for table \"{}\" {problem}", relation.name().name))
        };
        let mut policies = self.catalog.policies_of(relation.id()).to_vec();
        let position = |name: &str| policies.iter().position(|policy| policy.name == name);
        match (action, position(name)) {
            (PolicyAction::Create { .. }, Some(_)) => {
                return Err(problem(SqlState::DUPLICATE_OBJECT, name, "already exists"));
            }
            (&PolicyAction::Create { command, is_restrictive, ref clauses }, None) => {
                let id = self.fresh_object();
                let mut policy = Policy {
                    id,
                    name: name.clone(),
                    command,
                    is_restrictive,
                    roles: Vec::new(),
                    using: None,
                    check: None,
                };
                self.apply_clauses(&relation, &mut policy, clauses)?;
                policies.push(policy);
            }
            (PolicyAction::Rename(new), _) if position(new).is_some() => {
                return Err(problem(SqlState::DUPLICATE_OBJECT, new, "already exists"));
            }
            (_, None) => {
                self.skip_or_fail(may_skip, problem(SqlState::UNDEFINED_OBJECT, name, "does not exist"))?;
                return Ok(self.defined(tag));
            }
            (PolicyAction::Alter(clauses), Some(at)) => self.apply_clauses(&relation, &mut policies[at], clauses)?,
            (PolicyAction::Rename(new), Some(at)) => policies[at].name.clone_from(new),
            (PolicyAction::Drop { .. }, Some(at)) => drop(policies.remove(at)),
        }
        self.edit_row_security(relation.id(), |security| security.policies = policies)?;
        Ok(self.defined(tag))
    }

    fn apply_clauses(&mut self, table: &Relation, policy: &mut Policy, clauses: &PolicyClauses) -> Result<()> {
        let PolicyClauses { roles, using, check } = clauses;
        if matches!(policy.command, PolicyCommand::Select | PolicyCommand::Delete) && check.is_some() {
            return Err(syntax_error("WITH CHECK cannot be applied to SELECT or DELETE"));
        }
        if policy.command == PolicyCommand::Insert && using.is_some() {
            return Err(syntax_error("only WITH CHECK expression allowed for INSERT"));
        }
        if roles.iter().any(|role| matches!(role, RoleName::Public)) {
            policy.roles = vec![RoleId::PUBLIC];
            if roles.len() > 1 {
                self.notice(SqlState::WARNING, "ignoring specified roles other than PUBLIC".to_owned());
            }
        } else if !roles.is_empty() {
            policy.roles = self.roles(roles)?.into_iter().unique().collect();
        }
        for (stored, written) in [(&mut policy.using, using), (&mut policy.check, check)] {
            if let Some(condition) = written {
                *stored = Some(self.define_policy(table, condition)?);
            }
        }
        self.catalog.check_policy_outlives_session(table.name(), policy)
    }

    pub(super) fn edit_row_security(&mut self, table: ObjectId, edit: impl FnOnce(&mut RowSecurity)) -> Result<()> {
        self.require_plain_table(table)?;
        self.replace_access(table, |access| access.with_row_security(edit))
    }

    /// Rows that move to a new partition stay under the row security of the one that they came from.
    pub(super) fn copy_row_security(&mut self, from: ObjectId, to: ObjectId) -> Result<()> {
        let Some(mut copy) = self.catalog.row_security(from).cloned() else { return Ok(()) };
        for policy in &mut copy.policies {
            policy.id = self.fresh_object();
            policy.definitions_mut().for_each(|condition| *condition = condition.on_table(to));
        }
        self.edit_row_security(to, |security| *security = copy)
    }

    fn require_plain_table(&self, id: ObjectId) -> Result<()> {
        let is_other = |it: &&Relation| it.noun() != "table" || it.as_table().is_some_and(|it| it.external.is_some());
        self.catalog.get(id).filter(is_other).map_or(Ok(()), |other| Err(wrong_kind(other.name(), "table")))
    }

    /// As in PostgreSQL, a policy that was only for these roles goes too.
    pub(super) fn remove_from_policies(&mut self, roles: &[RoleId]) -> Result<()> {
        let naming = self.catalog.policies().filter(|(_, policy)| policy.roles.iter().any(|it| roles.contains(it)));
        for table in naming.map(|(table, _)| table).dedup().collect_vec() {
            self.edit_row_security(table, |security| {
                security.policies.iter_mut().for_each(|policy| policy.roles.retain(|role| !roles.contains(role)));
                security.policies.retain(|policy| !policy.roles.is_empty());
            })?;
        }
        Ok(())
    }

    /// The names of the policies, of any table, that read this column. Each comes with its table.
    pub(super) fn policies_reading(&self, table: &Table, column: ColumnNumber) -> Vec<(ObjectId, String)> {
        let is_it = |(id, number)| number == column && self.catalog.root_table(id).is_some_and(|it| it.id == table.id);
        let reading =
            self.catalog.policies().filter(|(_, it)| it.definitions().flat_map(Definition::columns).any(is_it));
        reading.map(|(table, policy)| (table, policy.name.clone())).collect()
    }

    /// Drops the grants on a column that is going, and the policies that read it.
    pub(super) fn drop_access_to_column(&mut self, table: &Table, column: ColumnNumber, cascade: bool) -> Result<()> {
        for (holder, name) in self.policies_reading(table, column) {
            self.cascade_to(&format!("policy {name} on {}", self.describe(holder)), cascade)?;
            self.edit_row_security(holder, |security| security.policies.retain(|policy| policy.name != name))?;
        }
        for id in self.catalog.descendants(table.id).into_iter().chain([table.id]) {
            let others = |old: &Access| old.columns.iter().filter(|(number, _)| *number != column).cloned().collect();
            self.replace_access(id, |old| Access { columns: others(old), ..old.clone() })?;
        }
        Ok(())
    }

    /// Has grants and policies follow the columns of these relations to new numbers.
    pub(super) fn renumber_in_access(
        &mut self,
        ids: &[ObjectId],
        numbers: &HashMap<ColumnNumber, ColumnNumber>,
    ) -> Result<()> {
        let before = self.catalog.clone();
        for (object, old) in before.accesses().filter(|(id, access)| ids.contains(id) || access.row_security.is_some())
        {
            let mut new = old.with_row_security(|security| {
                let conditions = security.policies.iter_mut().flat_map(Policy::definitions_mut);
                conditions.for_each(|condition| *condition = condition.renumbered_in(ids, numbers));
            });
            if ids.contains(&object) {
                for (number, grants) in std::mem::take(&mut new.columns) {
                    numbers.get(&number).inspect(|number| new.set_column_grants(**number, grants));
                }
            }
            // Even one that changes nothing conflicts with a grant that is made meanwhile, by an old number.
            if new != *old || ids.contains(&object) {
                self.change(CatalogChange::replace_access(object, old.clone(), new))?;
            }
        }
        Ok(())
    }
}
