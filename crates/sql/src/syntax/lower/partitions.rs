//! PostgreSQL's PARTITION OF, ATTACH PARTITION and DETACH PARTITION.

use grammar::raw::{self, AlterTableType, Node};
use model::{Result, SqlError};

use super::{Kind, Lowering, contents, kind, malformed, relation_name, required};
use crate::command::{Command, Name};
use crate::partition_command::{CreatePartition, Edge, PartitionAction, PartitionCommand, WrittenBounds};
use crate::refusal::refuse;

impl Lowering<'_> {
    /// Gives a CREATE TABLE its PARTITION BY clause, if it had one.
    pub(super) fn partitioned(&mut self, command: Command) -> Command {
        match (command, self.extensions.partition_by.take()) {
            (Command::CreateTable(create), Some(by)) => {
                Command::Partition(Box::new(PartitionCommand::CreateTable(create, by)))
            }
            (command, _) => command,
        }
    }

    pub(super) fn create_partition(
        &mut self,
        create: &raw::CreateStmt,
        bounds: &raw::PartitionBoundSpec,
    ) -> Result<Command> {
        let relation = required(&create.relation)?;
        let constraint = |lowering: &mut Self, element: &Node| match kind(element)? {
            Kind::Constraint(constraint) => lowering.constraint(constraint, None),
            _ => Err(SqlError::unsupported("a partition's own options for a column")),
        };
        refuse(create.oncommit() == raw::OnCommitAction::OncommitDrop, "a partition with ON COMMIT")?;
        Ok(Command::Partition(Box::new(PartitionCommand::CreatePartition(CreatePartition {
            name: relation_name(relation),
            temporary: relation.relpersistence == "t",
            if_not_exists: create.if_not_exists,
            parent: relation_name(contents!(create.inh_relations.first().ok_or_else(malformed)?, RangeVar)?),
            bounds: self.for_values(bounds)?,
            constraints: self.each(&create.table_elts, constraint)?,
            partition_by: self.extensions.partition_by.take(),
            distribution: self.extensions.distribution.take(),
        }))))
    }

    /// `None` for any other ALTER TABLE. DETACH always takes a moment, so CONCURRENTLY changes nothing.
    pub(super) fn attach_or_detach(&mut self, alter: &raw::AlterTableStmt) -> Result<Option<Command>> {
        let [only] = &alter.cmds[..] else { return Ok(None) };
        let command = contents!(only, AlterTableCmd)?;
        let Some(Kind::PartitionCmd(partition)) = command.def.as_ref().and_then(|def| def.node.as_ref()) else {
            return Ok(None);
        };
        let name = relation_name(required(&partition.name)?);
        let action = match (command.subtype(), &partition.bound) {
            (AlterTableType::AtAttachPartition, Some(bounds)) => {
                PartitionAction::Attach(name, self.for_values(bounds)?)
            }
            (AlterTableType::AtDetachPartition, _) => PartitionAction::Detach(name),
            _ => return Ok(None),
        };
        let table = relation_name(required(&alter.relation)?);
        let alter = PartitionCommand::Alter { table, if_exists: alter.missing_ok, path: Vec::new(), action };
        Ok(Some(Command::Partition(Box::new(alter))))
    }

    fn for_values(&mut self, bounds: &raw::PartitionBoundSpec) -> Result<WrittenBounds> {
        let mut edge = |values, is_inclusive| self.exprs(values).map(|values| Some(Edge { values, is_inclusive }));
        match bounds.strategy.as_str() {
            _ if bounds.is_default => Ok(WrittenBounds::Default),
            "r" => Ok(WrittenBounds::Range {
                start: edge(&bounds.lowerdatums, true)?,
                end: edge(&bounds.upperdatums, false)?,
            }),
            "l" => self.exprs(&bounds.listdatums).map(WrittenBounds::List),
            _ => Err(SqlError::new(model::SqlState::INVALID_TABLE_DEFINITION, "no table is partitioned by hash")),
        }
    }
}

/// Each table, and whether it was written with ONLY.
pub(super) fn truncated_tables(truncate: &raw::TruncateStmt) -> Result<Vec<(Name, bool)>> {
    let table = |node: &Node| contents!(node, RangeVar).map(|table| (relation_name(table), !table.inh));
    truncate.relations.iter().map(table).collect()
}
