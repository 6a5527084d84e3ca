//! INSERT, UPDATE and DELETE.

use grammar::raw::{self, Node};
use model::Result;

use super::query::alias;
use super::{Kind, Lowering, contents, kind, malformed, relation_name, required, string};
use crate::ast::{Assignment, Search, Write, WriteAction};
use crate::command::Command;
use crate::refusal::refuse;

impl Lowering<'_> {
    /// There are no identity columns for OVERRIDING to apply to.
    pub(super) fn insert(&mut self, insert: &raw::InsertStmt) -> Result<Command> {
        refuse(insert.on_conflict_clause.is_some(), "ON CONFLICT")?;
        let columns = insert.cols.iter().map(target_column).collect::<Result<_>>()?;
        let rows = insert.select_stmt.as_deref().map(|query| self.query(query)).transpose()?;
        self.write(
            &insert.with_clause,
            &insert.relation,
            WriteAction::Insert { columns, rows },
            &insert.cols,
            &insert.returning_clause,
        )
    }

    pub(super) fn update(&mut self, update: &raw::UpdateStmt) -> Result<Command> {
        let assignments = self.assignments(&update.target_list)?;
        let search = self.search(&update.from_clause, &update.where_clause)?;
        let action = WriteAction::Update { assignments, search };
        self.write(&update.with_clause, &update.relation, action, &update.target_list, &update.returning_clause)
    }

    pub(super) fn delete(&mut self, delete: &raw::DeleteStmt) -> Result<Command> {
        let action = WriteAction::Delete(self.search(&delete.using_clause, &delete.where_clause)?);
        self.write(&delete.with_clause, &delete.relation, action, &[], &delete.returning_clause)
    }

    fn write(
        &mut self,
        with: &Option<raw::WithClause>,
        table: &Option<raw::RangeVar>,
        action: WriteAction,
        targets: &[Node],
        returning: &Option<raw::ReturningClause>,
    ) -> Result<Command> {
        let table = required(table)?;
        refuse(returning.as_ref().is_some_and(|clause| !clause.options.is_empty()), "RETURNING WITH")?;
        Ok(Command::Write(Box::new(Write {
            with: self.with(with)?,
            table: relation_name(table),
            only: !table.inh,
            alias: alias(&table.alias)?,
            action,
            assigned_field: targets.iter().find_map(assigned_field),
            returning: returning.as_ref().map(|clause| self.outputs(&clause.exprs)).transpose()?,
        })))
    }

    fn search(&mut self, others: &[Node], condition: &Option<Box<Node>>) -> Result<Search> {
        Ok(Search { others: self.each(others, Self::table_reference)?, condition: self.optional_expr(condition)? })
    }

    /// The grammar gives `(a, b) = value` as one item for each column.
    fn assignments(&mut self, targets: &[Node]) -> Result<Vec<Assignment>> {
        let mut assignments = Vec::new();
        for target in targets {
            let column = target_column(target)?;
            let value = required(&contents!(target, ResTarget)?.val)?;
            match (kind(value)?, assignments.last_mut()) {
                (Kind::MultiAssignRef(part), _) if part.colno == 1 => {
                    assignments.push(Assignment::Row(vec![column], self.expr(required(&part.source)?)?));
                }
                (Kind::MultiAssignRef(_), Some(Assignment::Row(columns, _))) => columns.push(column),
                (Kind::MultiAssignRef(_), _) => return Err(malformed()),
                _ => assignments.push(Assignment::Column(column, self.expr(value)?)),
            }
        }
        Ok(assignments)
    }
}

fn target_column(target: &Node) -> Result<String> {
    let target = contents!(target, ResTarget)?;
    let is_subscript = |step: &Node| matches!(step.node, Some(Kind::AIndices(_)));
    refuse(target.indirection.first().is_some_and(is_subscript), "assigning to a part of an array")?;
    Ok(target.name.clone())
}

fn assigned_field(target: &Node) -> Option<(String, String)> {
    let Some(Kind::ResTarget(target)) = &target.node else { return None };
    let field = string(target.indirection.first()?).unwrap_or_else(|_| "*".to_owned());
    Some((target.name.clone(), field))
}
