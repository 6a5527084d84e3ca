//! Which routines a session is running, and what the innermost may do.

use std::sync::Arc;

use dispatch::ReadView;
use memory::Account;
use model::catalog::{Catalog, Table, changed_meanwhile};
use model::{CommitNumber, ObjectId, Result, RoleId, SqlError};
use monitor::Guard;
use plan::logical::Logical;
use plpgsql::{Notices, Runtime};
use sql::{Bound, Statement, Write};

/// What a session keeps about the routines that its statement is running.
pub(crate) struct Routines {
    pub runtime: Arc<Runtime>,
    pub notices: Arc<Notices>,
    pub scope: Scope,
    /// How many statements have been bound with a volatile LIMIT, OFFSET or the like.
    pub draws: u64,
    /// The file of the call that has just ended, until its statement takes it.
    pub spilled: Option<Arc<spill::SpillFile>>,
}

/// What the innermost routine may do. Outside all routines it is the default.
#[derive(Clone, Default)]
pub(crate) struct Scope {
    /// The routines that are running, outermost first.
    stack: Vec<ObjectId>,
    /// Its owner. A DO block is part of the body that runs it, if any does.
    pub body_owner: Option<RoleId>,
    /// Set if it is not volatile, and so must see what its caller sees. Otherwise each statement has a view of its own.
    pub callers_view: Option<ReadView>,
    /// Set inside a SECURITY DEFINER function of an old commit, which may see no other.
    pub definers_commit: Option<CommitNumber>,
    /// Set if it may write nothing.
    pub only_reads: bool,
    /// Set if its notices may yet be taken back, since it is only being tried or its statement may run again.
    pub is_provisional: bool,
    /// Set if one call stands for any number of them, so that nothing may vary in it.
    pub stands_for_many: bool,
    /// Set if those are volatile calls in the rows of a FROM clause.
    pub is_for_rows: bool,
    /// The tables that its callers are about to write, outermost first. PostgreSQL shows a volatile function their first rows.
    half_written: Vec<ObjectId>,
    /// How many of those a volatile function has been called since. Whatever that calls sees their rows too.
    visibly_half_written: usize,
    pub may_end_transaction: bool,
    pub loops_over_writes: usize,
    /// How many portals are being begun by a FETCH, each within the last.
    pub portals: usize,
    pub has_owners_rights: bool,
    /// The role that called each SECURITY DEFINER function that is running.
    pub callers_of_definers: Vec<RoleId>,
    /// Set inside a REFRESH or a validation, which may leave nothing behind in the session.
    pub is_restricted: bool,
    /// The logs that the session's own SQL is about to name, as they were when it chose to trust them.
    pub logs: Vec<Arc<Table>>,
}

impl Scope {
    /// The scope with which a routine that is called from this one begins.
    pub fn for_callee(&self, may_end_transaction: bool) -> Scope {
        Scope { may_end_transaction, ..self.clone() }
    }

    pub fn depth(&self) -> usize {
        self.stack.len()
    }

    pub fn enter(&mut self, routine: ObjectId) {
        self.stack.push(routine);
    }

    /// Notes the tables that the caller's statement is about to write.
    pub fn note_half_written(&mut self, write: &Write, catalog: &Catalog) {
        self.half_written.push(write.table.id);
        for target in &write.targets {
            self.half_written.push(target.root);
            self.half_written.extend(catalog.descendants(target.root));
        }
    }

    /// Notes a call of a volatile function, which sees the rows that its callers have written so far.
    pub fn expose_half_written(&mut self) {
        self.visibly_half_written = self.half_written.len();
    }

    pub fn restricted(&self) -> Scope {
        Scope { may_end_transaction: false, has_owners_rights: true, is_restricted: true, ..self.clone() }
    }

    /// Whoever owns a log or its schema could meanwhile have put code of her own behind its name.
    pub fn check_logs_are_the_same(&self, catalog: &Catalog) -> Result<()> {
        let is_the_same = |log: &Arc<Table>| {
            let now = catalog.find(&log.name).and_then(|it| catalog.table_of(it));
            now.is_some_and(|now| now.id == log.id && now.columns == log.columns && now.checks == log.checks)
        };
        if self.logs.iter().all(is_the_same) { Ok(()) } else { Err(changed_meanwhile()) }
    }
}

impl Routines {
    pub fn new(memory: &Account, guard: Guard) -> Self {
        let notices = Notices::new(memory);
        Self {
            runtime: Runtime::new(memory.clone(), notices.clone(), guard),
            notices,
            scope: Scope::default(),
            draws: 0,
            spilled: None,
        }
    }

    /// Has the notices so far sent at once, if they are certain.
    pub fn publish_notices(&self) {
        if !self.scope.is_provisional {
            self.notices.publish();
        }
    }

    pub fn is_running(&self) -> bool {
        !self.scope.stack.is_empty()
    }

    pub fn running(&self) -> &[ObjectId] {
        &self.scope.stack
    }

    /// Fails if the routine that is running may not run this statement.
    pub fn check_allows(&self, statement: &Statement) -> Result<()> {
        let Scope { only_reads, is_restricted, .. } = &self.scope;
        match statement {
            Statement::Begin { .. }
            | Statement::Commit
            | Statement::Rollback
            | Statement::Savepoint(_)
            | Statement::Release(_)
            | Statement::RollbackTo(_)
                if self.is_running() =>
            {
                return Err(controls_transaction());
            }
            Statement::Prepare { .. }
            | Statement::Deallocate(_)
            | Statement::Declare { hold: true, .. }
            | Statement::Close(_)
                if *is_restricted =>
            {
                return Err(SqlError::denied("cannot execute this statement within security-restricted operation"));
            }
            _ => {}
        }
        if *only_reads && !matches!(statement, Statement::Query(_) | Statement::Show(_)) {
            return Err(SqlError::unsupported("a statement other than SELECT in a function that is not volatile"));
        }
        Ok(())
    }

    /// The same for a statement that has been bound, with every query that is to be run for it.
    pub fn check_allows_bound(&self, bound: &Bound) -> Result<()> {
        self.check_allows(&bound.statement)?;
        let mut queries = bound.queries().filter(|_| self.is_running());
        queries.try_for_each(|query| self.check_query(&query.root, bound.has_volatile_reads))
    }

    fn check_query(&self, root: &Logical, has_volatile_reads: bool) -> Result<()> {
        let Scope { stands_for_many, half_written, visibly_half_written, .. } = &self.scope;
        let half_written = if has_volatile_reads { half_written } else { &half_written[..*visibly_half_written] };
        if *stands_for_many && any_node(root, &|node| node.exprs().into_iter().any(expr::Expr::is_volatile)) {
            return Err(SqlError::unsupported("a volatile expression in a function that is called for each row"));
        }
        let is_half_written =
            |node: &Logical| matches!(node, Logical::Scan(scan) if half_written.contains(&scan.table.id));
        if any_node(root, &is_half_written) {
            return Err(SqlError::unsupported(
                "reading a table in a volatile function, while its caller writes that table",
            )
            .hint("Declare the function STABLE."));
        }
        Ok(())
    }
}

pub(crate) fn controls_transaction() -> SqlError {
    SqlError::unsupported("this way of controlling a transaction, in a function,")
}

pub(crate) fn any_node(node: &Logical, test: &impl Fn(&Logical) -> bool) -> bool {
    test(node) || node.inputs().into_iter().any(|input| any_node(input, test))
}
