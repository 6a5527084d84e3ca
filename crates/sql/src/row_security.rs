//! Applies a table's policies to the statement that reads or writes it.
//!
//! A scan gets their conditions as a filter, beneath a [`Logical::Barrier`]. An insert gets them as checks. A write that
//! looks at its target's values must also pass the policies for SELECT, which is known only once all of it is bound, so
//! [`Binder::guard_write`] comes last. The checks and actions of keys see every row, as in PostgreSQL.
//!
//! Invariant: no plan outlives its statement, so policies are those of the role and the commit of each execution.

use expr::{Column, Expr};
use model::catalog::{Definition, Policy, PolicyCommand, Table};
use model::{ObjectId, Result, RoleId, SqlError, SqlState};
use plan::logical::{Check, Logical, Scan, ScanColumn};

use crate::binder::Binder;
use crate::relation::{Guarded, SEGMENT_ID};
use crate::scalar::not;
use crate::scope::{Field, Source, WholeRow};

/// The row that a check is of, which decides how its failure is worded.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum CheckedRow {
    New,
    /// The stored row that ON CONFLICT would update.
    Conflicting,
    /// The stored row that MERGE would update or delete.
    Matched,
}

/// The scan that makes a column.
fn maker_of(plan: &mut Logical, column: Column) -> Option<&mut Logical> {
    if matches!(plan, Logical::Scan(_)) && plan.outputs().contains(&column) {
        return Some(plan);
    }
    plan.inputs_mut().into_iter().find_map(|input| maker_of(input, column))
}

fn deletes_from(plan: &Logical, id: ObjectId) -> bool {
    matches!(plan, Logical::Delete { table, .. } if table.id == id)
        || plan.inputs().into_iter().any(|input| deletes_from(input, id))
}

impl Binder<'_> {
    /// `None` if whoever uses the table here may use all its rows.
    pub fn guarded(&mut self, table: ObjectId) -> Option<Guarded> {
        let role = self.reader();
        if self.recorder.is_on() || !self.catalog.limits_rows(role, table) {
            return None;
        }
        self.columns.has_hidden_rows = true;
        if !self.environment.applies_row_security() {
            let name = self.name_of(table);
            let error =
                SqlError::denied(format!("query would be affected by row-level security policy for table \"{name}\""));
            let hint = "To disable the policy for the table's owner, use ALTER TABLE NO FORCE ROW LEVEL SECURITY.";
            self.deny(if self.catalog.owns(role, table) { error.hint(hint) } else { error });
        }
        Some(Guarded { table, role })
    }

    /// For a use of a table to which no policy can be applied.
    pub fn require_all_rows(&mut self, role: RoleId, table: ObjectId, verb: &str) {
        if self.catalog.limits_rows(role, table) {
            let error = SqlError::denied(format!("permission denied to {verb} {}", self.describe(table)));
            self.deny(error.detail("That would bypass its row-level security."));
        }
    }

    /// The rows of a scan that its reader may see. `table` is its id today.
    pub fn visible_rows(&mut self, scan: Scan, table: ObjectId) -> Result<Logical> {
        let Some(guarded) = self.guarded(table) else { return Ok(Logical::Scan(scan)) };
        self.usage.guarded_scans.push((guarded, scan.columns[0].0));
        self.guard_scan(scan, guarded, &[PolicyCommand::Select])
    }

    /// FOR UPDATE and FOR SHARE give only rows that could be updated. `scans` each have one of their columns.
    pub fn guard_locked_rows(&mut self, from: &mut Logical, scans: &[(Guarded, Column)]) -> Result<()> {
        for &(guarded, column) in scans {
            self.guard_maker_of(from, column, guarded, &[PolicyCommand::Update])?;
        }
        Ok(())
    }

    /// Takes the plan of one write, without its WITH queries.
    pub fn guard_write(&mut self, plan: &mut Logical, table: &Table) -> Result<()> {
        let search = self.writes.search.take();
        let Some(guarded) = self.guarded(table.id) else { return Ok(()) };
        if let Some((row_id, command)) = search {
            self.guard_maker_of(plan, row_id, guarded, &self.with_select(command))?;
        }
        let is_merge = matches!(search, Some((_, None)));
        let inserting =
            if is_merge { vec![PolicyCommand::Insert] } else { self.with_select(Some(PolicyCommand::Insert)) };
        let updating = self.with_select(Some(PolicyCommand::Update));
        self.guard_inserts(plan, guarded, [&inserting, &updating])
    }

    /// The commands whose policies a row of the write must pass.
    pub fn with_select(&self, command: Option<PolicyCommand>) -> Vec<PolicyCommand> {
        command.into_iter().chain(self.writes.reads_target.then_some(PolicyCommand::Select)).collect()
    }

    fn guard_inserts(
        &mut self,
        node: &mut Logical,
        guarded: Guarded,
        [inserting, updating]: [&[PolicyCommand]; 2],
    ) -> Result<()> {
        match node {
            Logical::Insert { input, table, values, checks, .. } if table.id == guarded.table => {
                let commands = if deletes_from(input, table.id) { updating } else { inserting };
                let row = self.row_of(table, values);
                let mut first = self.policy_checks(table.id, commands, &row, CheckedRow::New)?;
                **input = self.prepare_for_checks(input.take(), &mut first)?;
                checks.splice(..0, first);
                Ok(())
            }
            other => {
                other.inputs_mut().into_iter().try_for_each(|it| self.guard_inserts(it, guarded, [inserting, updating]))
            }
        }
    }

    /// What fails the statement for a row that the policies of these commands do not allow.
    pub fn policy_checks(
        &mut self,
        table: ObjectId,
        commands: &[PolicyCommand],
        row: &Source,
        checked: CheckedRow,
    ) -> Result<Vec<Check>> {
        let Some(guarded) = self.guarded(table) else { return Ok(Vec::new()) };
        let which = if checked == CheckedRow::Matched { "target" } else { "new" };
        let part = if checked == CheckedRow::New { "" } else { " (USING expression)" };
        let name = self.name_of(table);
        let mut checks = Vec::new();
        for &command in commands {
            let is_new = checked == CheckedRow::New && command != PolicyCommand::Select;
            for (policy, passes) in self.conditions(guarded, command, row, is_new)? {
                let policy = policy.map(|name| format!(" \"{name}\"")).unwrap_or_default();
                let message =
                    format!("{which} row violates row-level security policy{policy}{part} for table \"{name}\"");
                checks.push(Check {
                    violated: not(Expr::Coalesce(vec![passes, Expr::FALSE])),
                    error: SqlError::denied(message),
                });
            }
        }
        Ok(checks)
    }

    fn guard_maker_of(
        &mut self,
        plan: &mut Logical,
        column: Column,
        guarded: Guarded,
        commands: &[PolicyCommand],
    ) -> Result<()> {
        if let Some(node) = maker_of(plan, column)
            && let Logical::Scan(scan) = node.take()
        {
            *node = self.guard_scan(scan, guarded, commands)?;
            return Ok(());
        }
        Err(SqlError::unsupported("this use of a table with row-level security"))
    }

    /// Whatever moment the rows are of, the policies read the present, so an entitlement that is withdrawn opens nothing.
    fn guard_scan(&mut self, scan: Scan, guarded: Guarded, commands: &[PolicyCommand]) -> Result<Logical> {
        if let Some(past) = self.past_in_force() {
            let policies = commands.iter().flat_map(|command| self.policies_for(guarded, *command));
            policies.filter_map(|it| it.using).try_for_each(|using| past.drift.check_columns(guarded.table, &using))?;
        }
        self.in_the_present(|binder| binder.filter_by_policies(scan, guarded, commands))
    }

    fn policies_for(&self, guarded: Guarded, command: PolicyCommand) -> Vec<Policy> {
        let roles = self.catalog.roles().inherited_by(guarded.role);
        let applies = |policy: &&Policy| {
            [PolicyCommand::All, command].contains(&policy.command)
                && policy.roles.iter().any(|role| *role == RoleId::PUBLIC || roles.contains(role))
        };
        self.catalog.policies_of(guarded.table).iter().filter(applies).cloned().collect()
    }

    fn filter_by_policies(&mut self, scan: Scan, guarded: Guarded, commands: &[PolicyCommand]) -> Result<Logical> {
        let row = self.scanned_row(&scan, guarded.table);
        let mut conditions = Vec::new();
        for &command in commands {
            conditions.extend(self.conditions(guarded, command, &row, false)?.into_iter().map(|(_, passes)| passes));
        }
        let scan = Logical::Scan(scan);
        if conditions.is_empty() {
            return Ok(scan);
        }
        let outputs = scan.outputs();
        let allowed = self.filter(scan, Expr::all(conditions))?;
        let input = if allowed.outputs() == outputs { allowed } else { allowed.keep(outputs) };
        Ok(Logical::Barrier { input: Box::new(input) })
    }

    /// Its columns have their names of today, though the scan may be of the past.
    fn scanned_row(&self, scan: &Scan, table: ObjectId) -> Source {
        let present = self.catalog.get(table).map_or(&[][..], |relation| relation.columns());
        let mut row = Source { row: WholeRow::OfRelation(table), ..Source::default() };
        for (column, source) in &scan.columns {
            let field = |name: &str| Field { name: name.to_owned(), column: *column };
            match source {
                ScanColumn::Stored(stored) => {
                    row.fields.extend(present.iter().find(|it| it.number == stored.number).map(|it| field(&it.name)));
                }
                ScanColumn::SegmentId => row.hidden.push(field(SEGMENT_ID)),
                ScanColumn::PartitionId => row.hidden.push(field("tableoid")),
                _ => {}
            }
        }
        row
    }

    /// All that must hold for a row: that any permissive policy allows it, and then each restrictive one, with its name.
    fn conditions(
        &mut self,
        guarded: Guarded,
        command: PolicyCommand,
        row: &Source,
        is_new: bool,
    ) -> Result<Vec<(Option<String>, Expr)>> {
        let mut permissive = Vec::new();
        let mut conditions = Vec::new();
        for policy in self.policies_for(guarded, command) {
            let Some(definition) = policy.check.as_ref().filter(|_| is_new).or(policy.using.as_ref()) else { continue };
            let passes = self.policy_condition(guarded, definition, row)?;
            match policy.is_restrictive {
                true => conditions.push((Some(policy.name.clone()), passes)),
                false => permissive.push(passes),
            }
        }
        let any = match permissive.len() {
            0 => return Ok(vec![(None, Expr::FALSE)]),
            1 => permissive.remove(0),
            _ => Expr::Or(permissive),
        };
        conditions.insert(0, (None, any));
        conditions.retain(|(_, passes)| *passes != Expr::TRUE);
        Ok(conditions)
    }

    fn policy_condition(&mut self, guarded: Guarded, definition: &Definition, row: &Source) -> Result<Expr> {
        let Guarded { table, .. } = guarded;
        if definition.range_table.len() > 1 && self.policies.iter().any(|enclosing| enclosing.table == table) {
            let message = format!("infinite recursion detected in policy for relation \"{}\"", self.name_of(table));
            self.denial = Some(SqlError::new(SqlState::INVALID_OBJECT_DEFINITION, message));
            return Ok(Expr::FALSE);
        }
        if let Some(drift) = self.drift() {
            drift.check_columns(table, definition)?;
            drift.check_policy(table, definition)?;
        }
        let views = std::mem::take(&mut self.views);
        // A policy may read columns that the role may not, and that is no use of them by the statement.
        let used = std::mem::take(&mut self.usage.columns);
        let forbidden = std::mem::take(&mut self.usage.forbidden);
        self.policies.push(guarded);
        let bound = self.apart(|binder| binder.nested(|binder| binder.stored_policy(definition, row)));
        self.policies.pop();
        (self.views, self.usage.columns, self.usage.forbidden) = (views, used, forbidden);
        // A read of the past has been denied if its table lacks a column that the policy reads.
        bound.map_err(|error| self.denial.take().unwrap_or(error))
    }

    fn name_of(&self, table: ObjectId) -> String {
        self.catalog.get(table).map(|relation| relation.name().name.clone()).unwrap_or_default()
    }
}
