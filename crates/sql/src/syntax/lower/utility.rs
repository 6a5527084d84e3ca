//! The statements that work on tables without defining them.

use grammar::raw::{self, Node, ObjectType};
use model::catalog::Privileges;
use model::{LockMode, Result, SqlError};

use super::{
    Kind, Lowering, contents, items, kind, malformed, non_empty, options, relation_name, relation_names, required,
    string, strings, value_text,
};
use crate::ExplainStyle;
use crate::command::{Command, Commented, Copy, CopyRows, OptionValue};
use crate::refusal::refuse;
use crate::syntax::syntax_error;

impl Lowering<'_> {
    pub(super) fn explain(&mut self, explain: &raw::ExplainStmt) -> Result<Command> {
        let mut analyze = false;
        let mut style = ExplainStyle { costs: true, rules: false, is_json: false, expressions: true };
        for (name, value) in option_values(&explain.options)? {
            match (name.as_str(), &value) {
                ("analyze", _) => analyze = value.boolean(&name)?,
                ("costs", _) => style.costs = value.boolean(&name)?,
                ("rules", _) => style.rules = value.boolean(&name)?,
                ("verbose" | "buffers" | "timing" | "summary" | "settings" | "wal", _) => drop(value.boolean(&name)?),
                ("format", OptionValue::One(format)) if matches!(format.as_str(), "text" | "json") => {
                    style.is_json = format == "json"
                }
                ("format", _) => return Err(SqlError::unsupported("EXPLAIN in any format but text and JSON")),
                _ => return Err(syntax_error(format!("unrecognized EXPLAIN option \"{name}\""))),
            }
        }
        match self.command(required(&explain.query)?)? {
            Command::Execute { .. } => Err(SqlError::unsupported("EXPLAIN EXECUTE")),
            Command::Declare { .. } => Err(SqlError::unsupported("EXPLAIN DECLARE")),
            command => Ok(Command::Explain { command: Box::new(command), analyze, style }),
        }
    }

    pub(super) fn declare(&mut self, declare: &raw::DeclareCursorStmt) -> Result<Command> {
        const BINARY: i32 = 0x1;
        const SCROLL: i32 = 0x2;
        const HOLD: i32 = 0x20;
        refuse(declare.options & BINARY != 0, "DECLARE BINARY")?;
        refuse(declare.options & SCROLL != 0, "DECLARE SCROLL")?;
        let query = Box::new(self.query(required(&declare.query)?)?);
        Ok(Command::Declare { cursor: declare.portalname.clone(), query, hold: declare.options & HOLD != 0 })
    }

    pub(super) fn copy(&mut self, copy: &raw::CopyStmt) -> Result<Command> {
        // An empty path looks like no path in the tree.
        let direction = self.text.find(0, if copy.is_from { "from" } else { "to" }).ok_or_else(malformed)?;
        let is_client = ["stdin", "stdout"].iter().any(|word| self.text.has_words(direction + 1, word));
        if copy.is_program {
            return Ok(Command::CopyWithProgram);
        }
        let condition = self.optional_expr(&copy.where_clause)?;
        let rejects = self.extensions.rejects.take();
        if rejects.is_some() && !copy.is_from {
            return Err(syntax_error("COPY single row error handling only available using COPY FROM"));
        }
        let rows = match &copy.relation {
            Some(table) if copy.is_from => CopyRows::IntoTable(relation_name(table), strings(&copy.attlist)?),
            Some(table) => CopyRows::OutOfTable(relation_name(table), strings(&copy.attlist)?),
            None => CopyRows::OutOfQuery(Box::new(self.query_within("COPY", required(&copy.query)?)?)),
        };
        let path = (!is_client).then(|| copy.filename.clone());
        let (logs, mut options): (Vec<_>, Vec<_>) =
            option_values(&copy.options)?.into_iter().partition(|(name, _)| name == "file_log");
        options.extend(self.extensions.fills_missing_fields.then(|| ("fill_missing_fields".into(), OptionValue::None)));
        let file_log = match &logs[..] {
            [] => None,
            [(_, OptionValue::One(log))] if path.is_some() && copy.is_from => Some(log.clone()),
            _ => return Err(syntax_error("FILE_LOG takes the name of one table, and is only for loading files")),
        };
        Ok(Command::Copy(Copy { rows, path, options, rejects, file_log, condition }))
    }

    pub(super) fn comment(&self, comment: &raw::CommentStmt) -> Result<Command> {
        let object = required(&comment.object)?;
        let subject = match comment.objtype() {
            ObjectType::ObjectColumn => Commented::Column(strings(items(object))?),
            ObjectType::ObjectTabconstraint => {
                let mut table = strings(items(object))?;
                Commented::Constraint { name: table.pop().ok_or_else(malformed)?, table }
            }
            ObjectType::ObjectPolicy => {
                let mut table = strings(items(object))?;
                Commented::Policy { name: table.pop().ok_or_else(malformed)?, table }
            }
            kind if super::types::is_type(kind) || kind == ObjectType::ObjectDomconstraint => {
                super::types::commented(kind, object)?
            }
            ObjectType::ObjectRole => Commented::Role(string(object)?),
            ObjectType::ObjectDatabase => Commented::Database(string(object)?),
            kind if super::routines::is_routine(kind) => {
                Commented::Routine(super::routines::routine_name(kind, object)?)
            }
            other => Commented::Object(self.object_kind(other)?, strings(items(object))?),
        };
        Ok(Command::Comment(subject, comment.comment.clone()))
    }
}

pub(super) fn lock(lock: &raw::LockStmt) -> Result<Command> {
    const ACCESS_SHARE: i32 = 1;
    const ROW_SHARE: i32 = 2;
    const ROW_EXCLUSIVE: i32 = 3;
    const SHARE_UPDATE_EXCLUSIVE: i32 = 4;
    const SHARE: i32 = 5;
    const SHARE_ROW_EXCLUSIVE: i32 = 6;
    // A reader takes no lock, so it never waits.
    refuse(lock.nowait && lock.mode != ACCESS_SHARE, "LOCK ... NOWAIT")?;
    let changing = Privileges::UPDATE | Privileges::DELETE | Privileges::TRUNCATE;
    let (mode, privileges) = match lock.mode {
        ACCESS_SHARE => (None, Privileges::SELECT),
        ROW_SHARE => (Some(LockMode::RowShare), changing),
        ROW_EXCLUSIVE => (Some(LockMode::Append), changing | Privileges::INSERT),
        SHARE_UPDATE_EXCLUSIVE => (Some(LockMode::ShareUpdate), changing),
        SHARE => (Some(LockMode::Share), changing),
        SHARE_ROW_EXCLUSIVE => (Some(LockMode::ShareRow), changing),
        _ => (Some(LockMode::Exclusive), changing),
    };
    Ok(Command::Lock(relation_names(&lock.relations)?, mode, privileges))
}

pub(super) fn cluster(cluster: &raw::ClusterStmt) -> Result<Command> {
    for (name, value) in option_values(&cluster.params)? {
        if name != "verbose" {
            return Err(syntax_error(format!("unrecognized CLUSTER option \"{name}\"")));
        }
        value.boolean(&name)?;
    }
    Ok(Command::Cluster { table: cluster.relation.as_ref().map(relation_name), index: non_empty(&cluster.indexname) })
}

/// VACUUM or ANALYZE. Their options and column lists are checked, but change no answer.
pub(super) fn vacuum(vacuum: &raw::VacuumStmt) -> Result<Command> {
    let command = if vacuum.is_vacuumcmd { "VACUUM" } else { "ANALYZE" };
    let unrecognized = |name: &str| Err(syntax_error(format!("unrecognized {command} option \"{name}\"")));
    let mut analyzes = !vacuum.is_vacuumcmd;
    let mut is_full = false;
    let mut is_parallel = false;
    let mut processes_toast = true;
    for (name, value) in option_values(&vacuum.options)? {
        match name.as_str() {
            "verbose" | "skip_locked" => drop(value.boolean(&name)?),
            _ if !vacuum.is_vacuumcmd => return unrecognized(&name),
            "analyze" => analyzes = value.boolean(&name)?,
            "full" => is_full = value.boolean(&name)?,
            "process_toast" => processes_toast = value.boolean(&name)?,
            "freeze" | "disable_page_skipping" | "truncate" => drop(value.boolean(&name)?),
            "index_cleanup" if matches!(&value, OptionValue::One(word) if word.eq_ignore_ascii_case("auto")) => {}
            "index_cleanup" => drop(value.boolean(&name)?),
            "parallel" => is_parallel = parallel_workers(&value)? > 0,
            _ => return unrecognized(&name),
        }
    }
    refuse(is_full && is_parallel, "VACUUM FULL in parallel")?;
    refuse(is_full && !processes_toast, "VACUUM FULL without PROCESS_TOAST")?;
    let table = |node: &Node| {
        let table = contents!(node, VacuumRelation)?;
        refuse(!analyzes && !table.va_cols.is_empty(), "a list of columns without the option ANALYZE")?;
        Ok((relation_name(required(&table.relation)?), strings(&table.va_cols)?))
    };
    let tables = vacuum.rels.iter().map(table).collect::<Result<_>>()?;
    Ok(if vacuum.is_vacuumcmd { Command::Vacuum(tables) } else { Command::Analyze(tables) })
}

fn parallel_workers(value: &OptionValue) -> Result<u16> {
    match value {
        OptionValue::One(digits) if let Ok(workers @ ..=1024) = digits.parse::<u16>() => Ok(workers),
        _ => Err(syntax_error("parallel option requires a value between 0 and 1024")),
    }
}

pub(super) fn option_values(nodes: &[Node]) -> Result<Vec<(String, OptionValue)>> {
    let lower = |(name, value): (&str, Option<&Node>)| {
        let Some(value) = value else { return Ok((name.to_owned(), OptionValue::None)) };
        let value = match kind(value)? {
            Kind::AStar(_) => OptionValue::Star,
            Kind::List(list) => OptionValue::Names(strings(&list.items)?),
            _ => OptionValue::One(value_text(value)?),
        };
        Ok((name.to_owned(), value))
    };
    options(nodes)?.into_iter().map(lower).collect()
}

impl OptionValue {
    pub fn boolean(&self, name: &str) -> Result<bool> {
        let is_any =
            |words: [&str; 3]| matches!(self, Self::One(value) if words.contains(&value.to_lowercase().as_str()));
        match self {
            Self::None => Ok(true),
            _ if is_any(["true", "on", "1"]) => Ok(true),
            _ if is_any(["false", "off", "0"]) => Ok(false),
            _ => Err(syntax_error(format!("{name} requires a Boolean value"))),
        }
    }
}
