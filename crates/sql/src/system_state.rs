//! What an expression or a plan reads besides plain tables: the catalog, a sequence or the session's state.

use expr::Expr;
use expr::system::FunctionId;
use expr::system::SystemMeaning::ReadsSetting;
use model::{ObjectId, Type};
use plan::logical::Logical;

/// Stands for the session's role and settings among the tables that a statement reads. No object has this id.
pub const SESSION_SETTINGS: ObjectId = ObjectId(1);
/// Stands for everything else that is no plain table.
pub const SYSTEM_STATE: ObjectId = ObjectId(0);

pub(crate) fn is_object_name(ty: Type) -> bool {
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
