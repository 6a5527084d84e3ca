//! `pg_export_snapshot`.

use model::{Result, SqlError, SqlState, Type, Value};
use system::{Args, Module, function};

use super::Live;

/// One transaction may make so many.
const MAX_EXPORTS: usize = 100;

pub(crate) const MODULE: Module<Live> =
    Module { relations: &[], functions: &[function("pg_export_snapshot", &[], Type::Text, export).volatile()] };

fn export(live: &Live, _: Args) -> Result<Value> {
    let Some(exports) = &live.exports else {
        return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, "cannot export a snapshot from a subtransaction"));
    };
    let Some(exports) = exports.upgrade() else { return Err(SqlError::internal("the transaction has ended")) };
    let mut exports = exports.lock();
    if exports.len() >= MAX_EXPORTS {
        let message = format!("a transaction may export at most {MAX_EXPORTS} snapshots");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    let view = &live.watcher.view;
    if view.past_commit().is_some() {
        return Err(SqlError::unsupported("exporting a snapshot that is read as history"));
    }
    // The export outlives the query.
    let name = memory::charge_to_process(|| {
        let export = view.leader.export_snapshot(&view.snapshot);
        let name = export.name();
        exports.push(export);
        name
    });
    Ok(Value::Text(name))
}
