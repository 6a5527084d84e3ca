//! Finds the functions that read more than plain tables and their arguments: the catalog, a sequence or the session's state.
//!
//! The binder sees what a written expression asks, and a plan shows what its views and policies do.
//! Only a function's text shows what the interpreter will ask without either.

use expr::Expr;
use expr::system::FunctionId;
use expr::system::SystemMeaning::ReadsSetting;
use model::{ObjectId, Result, Type};
use plan::logical::Logical;

use crate::binder::Binder;
use crate::environment::Survey;
use crate::invocation::Callee;

/// Stands for the session's role and settings among the tables that a statement reads. No object has this id.
pub const SESSION_SETTINGS: ObjectId = ObjectId(1);
/// Stands for everything else that is no plain table.
pub const SYSTEM_STATE: ObjectId = ObjectId(0);

const OBJECT_NAME_TYPES: &str = "regclass regnamespace regproc regprocedure regrole regtype";
const SETTING_FUNCTIONS: &str = "current_role current_schema current_setting current_user session_user user";

fn is_object_name(ty: Type) -> bool {
    matches!(ty.element().unwrap_or(ty), Type::Reg(_))
}

/// What one node of an expression reads. A call with an effect is made only when its row is fetched, and so misses nothing.
pub(crate) fn state_read_by(part: &Expr) -> Option<ObjectId> {
    match part {
        Expr::SystemFunctionCall { function, .. } if function.meaning == Some(ReadsSetting) => Some(SESSION_SETTINGS),
        Expr::SystemFunctionCall { function, .. } => {
            let is_users = [FunctionId::ROUTINE, FunctionId::FAILURE, FunctionId::DRAWN].contains(&function.id);
            (!is_users && !function.is_volatile).then_some(SYSTEM_STATE)
        }
        _ => is_object_name(part.ty()).then_some(SYSTEM_STATE),
    }
}

pub fn state_read_in(plan: &Logical) -> Vec<ObjectId> {
    let mut read = Vec::new();
    plan.visit(&mut |node| {
        for expr in node.exprs() {
            read.extend(expr.reads_sequence().then_some(SYSTEM_STATE));
            expr.visit(&mut |part| read.extend(state_read_by(part)));
        }
    });
    read
}

impl Binder<'_> {
    pub(super) fn note_state_named_in(&mut self, callee: &Callee) -> Result<()> {
        let Some(system) = self.environment.context().system.clone() else { return Ok(()) };
        let asks = |name: &String| {
            let overloads = if expr::has_function(name) { Vec::new() } else { system.overloads(name) };
            matches!(name.as_str(), "currval" | "lastval")
                || overloads.iter().any(|(_, it)| !it.is_volatile && it.meaning != Some(ReadsSetting))
        };
        let Survey { called, named, .. } = self.survey_of_bodies(&callee.routine, |_| false)?;
        let has_any = |words: &str| words.split(' ').any(|word| named.contains(word) || called.contains(word));
        let gives_name = callee.columns.iter().any(|(_, ty)| is_object_name(*ty));
        if called.iter().any(asks) || has_any(OBJECT_NAME_TYPES) || gives_name {
            self.calls.tables_read.push(SYSTEM_STATE);
        }
        self.calls.tables_read.extend(has_any(SETTING_FUNCTIONS).then_some(SESSION_SETTINGS));
        Ok(())
    }
}
