//! INSERT, UPDATE, DELETE and MERGE.

use grammar::raw::{self, CmdType, MergeMatchKind, Node, OnConflictAction, OverridingKind};
use model::{Result, SqlError, SqlState};

use super::query::alias;
use super::{Kind, Lowering, contents, kind, malformed, non_empty, relation_name, required, string};
use crate::ast::{
    Arbiter, Assignment, ColumnName, InsertColumns, Merge, MergeAction, MergeRows, OnConflict, Overriding, Search,
    When, Write, WriteAction,
};
use crate::command::Command;
use crate::refusal::refuse;
use crate::syntax::syntax_error;

impl Lowering<'_> {
    pub(super) fn insert(&mut self, insert: &raw::InsertStmt) -> Result<Command> {
        let columns = self.insert_columns(&insert.cols, insert.r#override())?;
        let rows = insert.select_stmt.as_deref().map(|query| self.query(query)).transpose()?;
        let clause = insert.on_conflict_clause.as_deref();
        let on_conflict = clause.map(|clause| self.on_conflict(clause)).transpose()?;
        self.write(
            &insert.with_clause,
            &insert.relation,
            WriteAction::Insert { columns, rows, on_conflict },
            insert.cols.iter().chain(clause.iter().flat_map(|clause| &clause.target_list)),
            &insert.returning_clause,
        )
    }

    /// No partial index can be an arbiter, so a condition on the arbiter can rule none out.
    fn on_conflict(&mut self, clause: &raw::OnConflictClause) -> Result<OnConflict> {
        let position = self.position_at(clause.infer.as_ref().map_or(clause.location, |infer| infer.location));
        let column = |node: &Node| {
            let message = "there is no unique or exclusion constraint matching the ON CONFLICT specification";
            non_empty(&contents!(node, IndexElem)?.name)
                .map(|name| ColumnName { name, position })
                .ok_or_else(|| SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message))
        };
        let arbiter = match &clause.infer {
            None => Arbiter::Any,
            Some(infer) if infer.index_elems.is_empty() => Arbiter::Constraint(infer.conname.clone()),
            Some(infer) => Arbiter::Columns(infer.index_elems.iter().map(column).collect::<Result<_>>()?),
        };
        if clause.action() != OnConflictAction::OnconflictUpdate {
            return Ok(OnConflict { arbiter, update: None });
        }
        if arbiter == Arbiter::Any {
            return Err(
                syntax_error("ON CONFLICT DO UPDATE requires inference specification or constraint name").at(position)
            );
        }
        let update = (self.assignments(&clause.target_list)?, self.optional_expr(&clause.where_clause)?);
        Ok(OnConflict { arbiter, update: Some(update) })
    }

    pub(super) fn merge(&mut self, merge: &raw::MergeStmt) -> Result<Command> {
        refuse(merge.returning_clause.is_some(), "MERGE with RETURNING")?;
        if merge.with_clause.as_ref().is_some_and(|with| with.recursive) {
            return Err(syntax_error("WITH RECURSIVE is not supported for MERGE statement"));
        }
        let source = self.table_reference(required(&merge.source_relation)?)?;
        let on = self.expr(required(&merge.join_condition)?)?;
        let mut clauses = Vec::<When>::new();
        let mut targets = Vec::new();
        for clause in &merge.merge_when_clauses {
            let clause = contents!(clause, MergeWhenClause)?;
            targets.extend(&clause.target_list);
            let clause = self.when(clause)?;
            if clauses.iter().any(|earlier| earlier.rows == clause.rows && earlier.condition.is_none()) {
                return Err(syntax_error("unreachable WHEN clause specified after unconditional WHEN clause"));
            }
            clauses.push(clause);
        }
        self.write(
            &merge.with_clause,
            &merge.relation,
            WriteAction::Merge(Merge { source, on, clauses }),
            targets,
            &None,
        )
    }

    fn when(&mut self, clause: &raw::MergeWhenClause) -> Result<When> {
        let action = match clause.command_type() {
            CmdType::CmdNothing => MergeAction::Nothing,
            CmdType::CmdDelete => MergeAction::Delete,
            CmdType::CmdUpdate => MergeAction::Update(self.assignments(&clause.target_list)?),
            CmdType::CmdInsert => MergeAction::Insert(
                self.insert_columns(&clause.target_list, clause.r#override())?,
                self.exprs(&clause.values)?,
            ),
            _ => return Err(malformed()),
        };
        let rows = match clause.match_kind() {
            MergeMatchKind::MergeWhenMatched => MergeRows::Matched,
            MergeMatchKind::MergeWhenNotMatchedBySource => MergeRows::OnlyInTarget,
            _ => MergeRows::OnlyInSource,
        };
        Ok(When { rows, condition: self.optional_expr(&clause.condition)?, action })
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

    fn write<'n>(
        &mut self,
        with: &Option<raw::WithClause>,
        table: &Option<raw::RangeVar>,
        action: WriteAction,
        targets: impl IntoIterator<Item = &'n Node>,
        returning: &Option<raw::ReturningClause>,
    ) -> Result<Command> {
        let table = required(table)?;
        refuse(returning.as_ref().is_some_and(|clause| !clause.options.is_empty()), "RETURNING WITH")?;
        Ok(Command::Write(Box::new(Write {
            with: self.with(with)?,
            table: relation_name(table),
            position: self.position_at(table.location),
            only: !table.inh,
            alias: alias(&table.alias)?,
            action,
            assigned_field: targets.into_iter().find_map(|target| self.assigned_field(target)),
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
            let column = self.target_column(target)?;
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

    fn insert_columns(&self, targets: &[Node], overriding: OverridingKind) -> Result<InsertColumns> {
        let overriding = match overriding {
            OverridingKind::OverridingSystemValue => Some(Overriding::SystemValue),
            OverridingKind::OverridingUserValue => Some(Overriding::UserValue),
            _ => None,
        };
        Ok(InsertColumns {
            names: targets.iter().map(|target| self.target_column(target)).collect::<Result<_>>()?,
            overriding,
        })
    }

    fn target_column(&self, target: &Node) -> Result<ColumnName> {
        let target = contents!(target, ResTarget)?;
        let is_subscript = |step: &Node| matches!(step.node, Some(Kind::AIndices(_)));
        refuse(target.indirection.first().is_some_and(is_subscript), "assigning to a part of an array")?;
        Ok(ColumnName { name: target.name.clone(), position: self.position_at(target.location) })
    }

    fn assigned_field(&self, node: &Node) -> Option<(ColumnName, String)> {
        let Some(Kind::ResTarget(target)) = &node.node else { return None };
        let field = string(target.indirection.first()?).unwrap_or_else(|_| "*".to_owned());
        Some((self.target_column(node).ok()?, field))
    }
}
