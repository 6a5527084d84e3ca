//! Makes a statement's calls of `pg_advisory_lock` and its kin.
//!
//! An expression cannot wait. So the session makes the calls before the query runs, and puts their results in their
//! places. That is only right for a call that is made exactly once: an item of a SELECT without FROM.

use std::time::Duration;

use dispatch::ReadView;
use expr::Expr;
use expr::system::SystemMeaning::{self, AdvisoryLock, AdvisoryUnlock};
use model::{Lockable, Result, SqlError, SqlState, Type, Value};
use plan::logical::Logical;

use super::Session;
use crate::advisory::{Lock, Until};
use crate::system_views::advisory_functions::misplaced;

fn is_advisory_call(expr: &Expr) -> bool {
    matches!(expr.system_meaning(), Some(AdvisoryLock { .. } | AdvisoryUnlock { .. }))
}

pub(super) fn count_advisory_calls(plan: &Logical) -> usize {
    let mut count = 0;
    let mut note = |expr: &Expr| count += usize::from(is_advisory_call(expr));
    plan.visit(&mut |node| node.exprs().into_iter().for_each(|expr| expr.visit(&mut note)));
    count
}

/// The calls that are items of the SELECT lists over a single row, in the order in which they are to be made.
fn calls_made_once(plan: &mut Logical, is_wanted: fn(&Expr) -> bool) -> Option<Vec<&mut Expr>> {
    match plan {
        Logical::Project { input, exprs } => {
            let mut calls = calls_made_once(input, is_wanted)?;
            calls.extend(exprs.iter_mut().map(|(_, expr)| operand(expr)).filter(|expr| is_wanted(expr)));
            Some(calls)
        }
        // A filter above the calls does not keep them from being made.
        Logical::Filter { input, .. } => calls_made_once(input, is_wanted).filter(|calls| !calls.is_empty()),
        _ => (*plan == Logical::unit()).then(Vec::new),
    }
}

pub(super) fn operand(expr: &mut Expr) -> &mut Expr {
    match expr {
        Expr::Cast { input, .. } | Expr::Not(input) | Expr::IsNull(input) => operand(input),
        _ => expr,
    }
}

impl Session {
    pub(super) async fn make_advisory_calls(&mut self, root: &mut Logical, view: &ReadView) -> Result<()> {
        let count = count_advisory_calls(root);
        if count == 0 {
            return Ok(());
        }
        let context = self.context_at(view);
        for call in
            calls_made_once(root, is_advisory_call).filter(|calls| calls.len() == count).ok_or_else(misplaced)?
        {
            let (Expr::SystemFunctionCall { args, .. }, Some(meaning)) = (&*call, call.system_meaning()) else {
                continue;
            };
            if args.iter().any(|arg| !arg.columns().is_empty()) {
                return Err(misplaced());
            }
            let args = self.memory.guarded(|| {
                args.iter().map(|arg| expr::evaluate_constant(arg, &context)).collect::<Result<Vec<_>>>()
            })?;
            let result = match self.advisory_call(meaning, &args).await? {
                None => Value::Null,
                Some(_) if call.ty() == Type::Void => Value::Text(String::new()),
                Some(has_succeeded) => Value::Bool(has_succeeded),
            };
            *call = Expr::Literal(result, call.ty());
        }
        Ok(())
    }

    /// Returns whether it succeeded, unless an argument is NULL.
    async fn advisory_call(&mut self, meaning: SystemMeaning, args: &[Value]) -> Result<Option<bool>> {
        let key = match *args {
            [] => {
                self.advisory.unlock_all();
                return Ok(Some(true));
            }
            [Value::Int(key)] => Lockable::Advisory { key: key as i64, is_pair: false },
            [Value::Int(high), Value::Int(low)] => {
                Lockable::Advisory { key: (high as i64) << 32 | i64::from(low as u32), is_pair: true }
            }
            _ => return Ok(None),
        };
        let is_shared = matches!(meaning, AdvisoryLock { is_shared: true, .. } | AdvisoryUnlock { is_shared: true });
        let lock = Lock { key, is_shared };
        let AdvisoryLock { ends_with_transaction, only_tries, .. } = meaning else {
            let was_held = self.advisory.unlock(lock);
            if !was_held {
                let kind = if lock.is_shared { "ShareLock" } else { "ExclusiveLock" };
                self.notices.push(SqlError::new(SqlState::WARNING, format!("you don't own a lock of type {kind}")));
            }
            return Ok(Some(was_held));
        };
        let until = match ends_with_transaction {
            true => Until::TransactionEnd { savepoints_before: self.savepoints_made },
            false => Until::Unlocked,
        };
        let timeout = if only_tries { Some(Duration::ZERO) } else { self.settings.timeout("lock_timeout") };
        // This session may have just freed the same lock, by ending an earlier holder.
        self.advisory.await_releases(&self.leader).await;
        self.handle.set_writing(true);
        self.handle.activity().waits_for_lock = true;
        let outcome = loop {
            let transaction = self.transaction.as_mut().expect("a statement has begun");
            let spare = transaction.conflict_locks.spare();
            let writer = transaction.begun_writer().map(|writer| (writer, &spare[..]));
            match self.advisory.lock((&self.leader, &self.handle), writer, lock, until, timeout).await {
                Err(error) if transaction.spare_key_locks_after(&error) => {
                    transaction.writer().await?.await_releases().await?;
                }
                outcome => break outcome,
            }
        };
        self.handle.activity().waits_for_lock = false;
        match outcome {
            // Only a leader of an older build lets a try wait.
            Err(error) if only_tries && error.state == SqlState::DEADLOCK_DETECTED => {
                self.advisory.roll_back_to(u64::MAX);
                Ok(Some(false))
            }
            Ok(false) if !only_tries => {
                Err(SqlError::new(SqlState::LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout"))
            }
            outcome => outcome.map(Some),
        }
    }
}
