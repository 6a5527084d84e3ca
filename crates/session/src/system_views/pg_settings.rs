//! A session's settings, as a relation and as functions.
//!
//! `set_config` runs in the executor, which cannot reach the session. So it changes the statement's own copy of the
//! settings, and leaves an [`Assignment`] that the session carries out as a SET before it does anything else.

use std::collections::BTreeSet;
use std::sync::Arc;

use expr::system::SystemMeaning::{self, ReadsSetting, WritesSetting};
use expr::{Column, Expr};
use model::Type::{Bool, Text};
use model::{Result, SqlError, SqlState, Type, Value};
use parking_lot::Mutex;
use plan::logical::Logical;
use sql::Statement;
use system::{Args, IntoValue, Module, NULL, array, function, relation};

use super::Live;
use crate::settings::{self, Kind, Settings};

pub(crate) const CURRENT_SETTING: &str = "current_setting";
/// One statement may make so many. Each has been checked to be of a bounded size.
const MAX_ASSIGNMENTS: usize = 100;
/// These settings are kept by the transaction, and not in [`Settings`].
const OF_TRANSACTION: [&str; 2] = ["transaction_isolation", "transaction_read_only"];

pub(crate) const MODULE: Module<Live> = Module {
    relations: &[relation!(pg_catalog.pg_settings(12104), |live|
        for shown in live.settings.current.lock().describe() => {
            name: Text = shown.name,
            setting: Text = &shown.value,
            unit: Text = match shown.kind {
                Kind::Milliseconds => Some("ms"),
                Kind::Kilobytes => Some("kB"),
                _ => None,
            },
            category: Text = NULL,
            short_desc: Text = NULL,
            extra_desc: Text = NULL,
            context: Text = match shown.kind {
                Kind::ReadOnly => "internal",
                _ if settings::is_for_superusers(shown.name) => "superuser",
                _ => "user",
            },
            vartype: Text = match shown.kind {
                Kind::Bool => "bool",
                Kind::Integer(..) | Kind::Milliseconds | Kind::Kilobytes => "integer",
                Kind::Isolation => "enum",
                _ => "string",
            },
            source: Text = shown.source,
            min_val: Text = shown.kind.range().map(|(least, _)| least.to_string()),
            max_val: Text = shown.kind.range().map(|(_, most)| most.to_string()),
            enumvals: TEXT_ARRAY = matches!(shown.kind, Kind::Isolation)
                .then(|| array(Type::TEXT_ARRAY, ["serializable", "repeatable read", "read committed", "read uncommitted"])),
            boot_val: Text = shown.default,
            reset_val: Text = &shown.after_reset,
            sourcefile: Text = NULL,
            sourceline: Int4 = NULL,
            pending_restart: Bool = false,
        }
    )],
    functions: &[
        function(CURRENT_SETTING, &[Text], Text, current_setting).means(ReadsSetting),
        function(CURRENT_SETTING, &[Text, Bool], Text, current_setting).means(ReadsSetting),
        function("set_config", &[Text, Text, Bool], Text, set_config).volatile().sees_nulls().means(WritesSetting),
    ],
};

pub(crate) struct Assignment {
    pub name: String,
    pub value: Option<String>,
    pub is_local: bool,
}

pub(crate) type Assignments = Arc<Mutex<Vec<Assignment>>>;

/// The names of some settings that have been read. Whoever wants to know of the next ones empties it.
pub(crate) type SettingReads = Arc<Mutex<BTreeSet<String>>>;
const MAX_READS: usize = 256;
const MAX_READ_NAME_BYTES: usize = 256;

/// The settings as one statement has them.
pub(crate) struct StatementSettings {
    current: Mutex<Settings>,
    /// Those that it may not change, since the rest of it would go on with their old values.
    in_use: Vec<String>,
    reads: SettingReads,
    of_transaction: [Option<String>; 2],
    assignments: Assignments,
}

impl StatementSettings {
    /// `show` gives the value of a setting that belongs to the transaction.
    pub(crate) fn new(
        settings: Settings,
        in_use: Vec<String>,
        reads: SettingReads,
        assignments: Assignments,
        show: impl Fn(&str) -> Option<String>,
    ) -> Self {
        Self { current: Mutex::new(settings), in_use, reads, of_transaction: OF_TRANSACTION.map(show), assignments }
    }
}

fn current_setting(live: &Live, args: Args) -> Result<Value> {
    let name = args.text(0).to_lowercase();
    let mut reads = live.settings.reads.lock();
    if reads.len() < MAX_READS && name.len() <= MAX_READ_NAME_BYTES && !reads.contains(&name) {
        reads.insert(name.clone());
    }
    drop(reads);
    match OF_TRANSACTION.iter().position(|special| *special == name) {
        Some(position) => Ok(live.settings.of_transaction[position].as_ref().into_value()),
        None => match live.settings.current.lock().get(&name) {
            Err(_) if args.is_true(1) => Ok(NULL),
            value => value.map(IntoValue::into_value),
        },
    }
}

fn set_config(live: &Live, args: Args) -> Result<Value> {
    let [Value::Text(name), value, _] = args.values else {
        return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, "SET requires parameter name"));
    };
    let name = name.to_lowercase();
    let value = (!value.is_null()).then(|| args.text(1));
    let is_local = args.is_true(2);
    if OF_TRANSACTION.contains(&&*name) || matches!(&*name, "role" | "session_authorization") {
        return Err(SqlError::unsupported(format!("set_config of {name}")).hint("Use SET."));
    }
    let mut settings = live.settings.current.lock();
    let mut assignments = live.settings.assignments.lock();
    if assignments.len() >= MAX_ASSIGNMENTS {
        let message = format!("a statement may call set_config at most {MAX_ASSIGNMENTS} times");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    settings::check_allowed(&name, settings.identity().has_superusers_rights())?;
    let in_use = live.settings.in_use.contains(&name).then(|| settings.get(&name).ok().map(|it| it.to_string()));
    settings.set(&name, value, is_local)?;
    if in_use.is_some_and(|before| before != settings.get(&name).ok().map(|it| it.to_string())) {
        return Err(SqlError::unsupported(format!("changing {name} in the middle of a query that depends on it"))
            .hint("Change it in a statement of its own."));
    }
    let shown = settings.get(&name)?.into_value();
    assignments.push(Assignment { name, value: value.map(str::to_owned), is_local });
    Ok(shown)
}

/// Makes `current_setting` see a `set_config` of the same statement.
///
/// Expressions are computed a column at a time, and PostgreSQL's a row at a time. The two agree when there is only
/// one row, provided that `current_setting` is not computed while planning. Other statements are refused.
pub(crate) fn order_reads(statement: &mut Statement) -> Result<()> {
    let root = match statement {
        Statement::Query(query) | Statement::CopyOut { query, .. } | Statement::Declare { query, .. } => {
            &mut query.root
        }
        Statement::Write(write) => &mut write.query.root,
        _ => return Ok(()),
    };
    let written = names_passed_to(WritesSetting, root);
    let may_be_written =
        |read: &Option<String>| written.iter().any(|name| name.is_none() || read.is_none() || name == read);
    if written.is_empty() || !names_passed_to(ReadsSetting, root).iter().any(may_be_written) {
        return Ok(());
    }
    // A WITH query is computed once, so if it holds every call, the rest of the statement does not matter.
    let count_calls =
        |plan: &Logical| [WritesSetting, ReadsSetting].map(|meaning| names_passed_to(meaning, plan).len());
    let all_calls = count_calls(root);
    let mut ordered = None;
    root.visit_mut(&mut |node| {
        if let Logical::With { definition, .. } = node
            && count_calls(definition) == all_calls
            && definition.free_columns().is_empty()
        {
            ordered = Some(order_reads_of_one_row(definition));
        }
    });
    ordered.unwrap_or_else(|| order_reads_of_one_row(root))
}

pub(crate) fn order_reads_of_one_row(root: &mut Logical) -> Result<()> {
    let unsupported = || SqlError::unsupported("calling set_config and current_setting for the rows of a relation");
    let mut node = match root {
        Logical::Limit { input, offset: 0, limit: None } => &mut **input,
        unfenced => unfenced,
    };
    while let Logical::Project { input, exprs } = node {
        while merge_projection(exprs, input) {}
        // Whatever is left beneath is computed first, though it may have been written later.
        if exprs.iter().any(|(_, expr)| expr.has_effect()) && !names_passed_to(ReadsSetting, input).is_empty() {
            return Err(unsupported());
        }
        exprs.iter_mut().for_each(|(_, expr)| keep_from_folding(expr));
        node = input;
    }
    if *node == Logical::unit() { Ok(()) } else { Err(unsupported()) }
}

/// The binder computes a SELECT list's effects after its other outputs. This puts them back in one list, in the order
/// in which they were written. Returns whether it removed a projection.
fn merge_projection(outputs: &mut [(Column, Expr)], input: &mut Logical) -> bool {
    let Logical::Project { input: lower_input, exprs: lower } = input else { return false };
    let only_passes = outputs.iter().all(|(_, expr)| expr.as_column().is_some() || expr.columns().is_empty());
    if !only_passes || lower.iter().any(|(_, expr)| expr.is_volatile()) {
        return false;
    }
    for (_, output) in outputs {
        if let Some((_, expr)) = lower.iter().find(|(column, _)| output.as_column() == Some(*column)) {
            *output = expr.clone();
        }
    }
    *input = std::mem::replace(&mut **lower_input, Logical::unit());
    true
}

/// The setting that each call names, if that is a constant.
pub(crate) fn names_passed_to(meaning: SystemMeaning, root: &Logical) -> Vec<Option<String>> {
    let mut names = Vec::new();
    let mut note = |part: &Expr| match part {
        Expr::SystemFunctionCall { function, args, .. } if function.meaning == Some(meaning) => {
            names.push(match &args[0] {
                Expr::Literal(Value::Text(name), _) => Some(name.to_lowercase()),
                _ => None,
            })
        }
        _ => {}
    };
    root.visit(&mut |node| node.exprs().into_iter().for_each(|expr| expr.visit(&mut note)));
    names
}

fn keep_from_folding(expr: &mut Expr) {
    if let Expr::SystemFunctionCall { function, .. } = expr {
        function.is_volatile |= function.meaning == Some(ReadsSetting);
    }
    expr.children_mut().into_iter().for_each(keep_from_folding);
}
