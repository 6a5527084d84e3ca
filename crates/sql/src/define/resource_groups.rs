//! CREATE, ALTER and DROP RESOURCE GROUP, which only a superuser may run.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use model::catalog::{CatalogChange, ResourceGroup};
use model::{Result, RoleId, SqlError, SqlState, units};

use crate::Statement;
use crate::define::Definer;
use crate::syntax::{ResourceGroupCommand, syntax_error};

/// Greenplum's limit.
const MAX_GROUPS: usize = 100;
const MAX_WEIGHT: u32 = 500;
/// Greenplum's ways of setting hardware aside. Scripts that have them must run, but here nothing is kept idle for a group.
const IGNORED_ATTRIBUTES: [&str; 9] = [
    "cpu_max_percent",
    "cpuset",
    "io_limit",
    "memory_auditor",
    "memory_limit",
    "memory_quota",
    "memory_shared_quota",
    "memory_spill_ratio",
    "min_cost",
];

impl Definer<'_> {
    pub fn resource_group_command(&mut self, command: &ResourceGroupCommand) -> Result<Statement> {
        self.require_superuser_if(true, "manage resource groups")?;
        let tag = match command {
            ResourceGroupCommand::Create { name, attributes } => {
                self.create_resource_group(name, attributes)?;
                "CREATE RESOURCE GROUP"
            }
            ResourceGroupCommand::Alter { name, attribute } => {
                let old = self.catalog.roles().resource_group_named(name)?;
                let mut new = ResourceGroup::clone(&old);
                self.set_group_attribute(&mut new, attribute)?;
                self.change(CatalogChange::ReplaceResourceGroup { old: Some(old), new: Some(Arc::new(new)) })?;
                "ALTER RESOURCE GROUP"
            }
            ResourceGroupCommand::Drop { name, if_exists } => {
                self.drop_resource_group(name, *if_exists)?;
                "DROP RESOURCE GROUP"
            }
        };
        Ok(self.defined(tag))
    }

    fn create_resource_group(&mut self, name: &str, attributes: &[(String, String)]) -> Result<()> {
        if name == "none" {
            return Err(SqlError::new(SqlState::RESERVED_NAME, "resource group name \"none\" is reserved"));
        }
        if !attributes.iter().map(|(name, _)| name).all_unique() {
            return Err(syntax_error("conflicting or redundant options"));
        }
        if self.catalog.roles().resource_groups().count() >= MAX_GROUPS {
            let message = format!("a cluster can have at most {MAX_GROUPS} resource groups");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let mut group = ResourceGroup::new(self.environment.fresh_role()?, name);
        attributes.iter().try_for_each(|attribute| self.set_group_attribute(&mut group, attribute))?;
        self.change(CatalogChange::ReplaceResourceGroup { old: None, new: Some(Arc::new(group)) })
    }

    fn drop_resource_group(&mut self, name: &str, if_exists: bool) -> Result<()> {
        match self.catalog.roles().resource_group_named(name) {
            Err(absent) => self.skip_or_fail(if_exists, absent),
            Ok(group) if group.is_built_in() => {
                let message = format!("cannot drop default resource group \"{name}\"");
                Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message))
            }
            Ok(group) => self.change(CatalogChange::ReplaceResourceGroup { old: Some(group), new: None }),
        }
    }

    fn set_group_attribute(&mut self, group: &mut ResourceGroup, (name, value): &(String, String)) -> Result<()> {
        let invalid = || {
            SqlError::new(
                SqlState::INVALID_PARAMETER_VALUE,
                format!("invalid value for option \"{name}\": \"{value}\""),
            )
        };
        let within = |range: RangeInclusive<u32>| {
            let number = value.parse().ok().filter(|number| range.contains(number));
            number
                .ok_or_else(|| invalid().hint(format!("Use a whole number from {} to {}.", range.start(), range.end())))
        };
        let is_admin_group = group.id == self.catalog.roles().resource_group_of(RoleId::BOOTSTRAP).id;
        match name.as_str() {
            "cpu_weight" => group.weight = within(1..=MAX_WEIGHT)?,
            // Greenplum 6 gives the weight as a percentage.
            "cpu_rate_limit" => group.weight = within(1..=100)? * (MAX_WEIGHT / 100),
            "concurrency" if value == "-1" => group.concurrency = None,
            // Zero would stop the queries of every superuser.
            "concurrency" => group.concurrency = Some(within(u32::from(is_admin_group)..=i32::MAX as u32)?),
            "statement_timeout" if is_admin_group => {
                return Err(invalid().detail("A superuser must always have the time to undo a mistake."));
            }
            "statement_timeout" => {
                let milliseconds = units::MILLISECONDS.parse(value).ok_or_else(invalid)?;
                group.statement_timeout = (milliseconds > 0).then(|| Duration::from_millis(milliseconds));
            }
            "temp_file_limit" if value == "-1" => group.temp_file_limit = None,
            "temp_file_limit" => group.temp_file_limit = Some(units::KILOBYTES.parse(value).ok_or_else(invalid)? << 10),
            _ if IGNORED_ATTRIBUTES.contains(&name.as_str()) => {
                let message = format!("{} has no effect: groups share the cluster by CPU_WEIGHT", name.to_uppercase());
                self.notice(SqlState::WARNING, message);
            }
            _ => return Err(syntax_error(format!("option \"{name}\" not recognized"))),
        }
        Ok(())
    }
}
