//! CREATE SCHEMA, with the statements within it.

use grammar::raw::{self, Node};
use itertools::Itertools;
use model::{Result, SqlError};

use super::roles::role_name;
use super::{Kind, Lowering, non_empty};
use crate::command::{Command, RoleName};
use crate::refusal::refuse;

/// As in PostgreSQL, the statements run by their kinds, so that a view may come before its table.
fn rank(element: &Node) -> u8 {
    match element.node {
        Some(Kind::CreateSeqStmt(_)) => 0,
        Some(Kind::CreateStmt(_)) => 1,
        Some(Kind::ViewStmt(_)) => 2,
        Some(Kind::IndexStmt(_)) => 3,
        _ => 4,
    }
}

impl Lowering<'_> {
    pub(super) fn create_schema(&mut self, schema: &raw::CreateSchemaStmt) -> Result<Command> {
        let owner = schema.authrole.as_ref().map_or(Ok(RoleName::CurrentUser), role_name)?;
        // Nothing says which of its statements such a clause is part of.
        let has_clause = self.extensions.distribution.is_some() || !self.extensions.key_hints.is_empty();
        refuse(has_clause, "DISTRIBUTED or NOT ENFORCED within CREATE SCHEMA")?;
        let element = |element: &Node| match &element.node {
            Some(Kind::CreateStmt(create)) if create.partspec.is_some() || create.partbound.is_some() => {
                Err(SqlError::unsupported("partitions within CREATE SCHEMA"))
            }
            Some(Kind::CreateTrigStmt(_)) => Err(SqlError::unsupported("CREATE TRIGGER")),
            _ => self.command_node(element),
        };
        let elements = schema.schema_elts.iter().sorted_by_key(|it| rank(it)).map(element).try_collect()?;
        Ok(Command::CreateSchema {
            name: non_empty(&schema.schemaname),
            owner,
            if_not_exists: schema.if_not_exists,
            elements,
        })
    }
}
