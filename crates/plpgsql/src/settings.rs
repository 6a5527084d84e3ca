//! The `plpgsql.` settings, and any other that only routines heed.

use model::Severity;
use sql::NameConflict;

#[derive(Clone, Copy)]
pub struct Settings {
    /// For a body without `#variable_conflict`.
    pub(crate) on_conflict: NameConflict,
    pub(crate) checks_asserts: bool,
    /// Whether every SELECT INTO fails on finding a second row.
    pub(crate) refuses_more_rows: bool,
    /// Whether a row must have as many fields as there are targets.
    pub(crate) counts_targets: bool,
    /// What a RAISE reports beneath this is dropped.
    pub(crate) min_severity: Severity,
}

impl Settings {
    /// `get` gives the value of a setting that has been set.
    pub fn read<'a>(get: impl Fn(&str) -> Option<&'a str>) -> Self {
        let has = |name, wanted: &[&str]| {
            let mut items = get(name).into_iter().flat_map(|value| value.split(','));
            items.any(|item| wanted.iter().any(|wanted| item.trim().eq_ignore_ascii_case(wanted)))
        };
        let on_conflict = match "plpgsql.variable_conflict" {
            name if has(name, &["use_column"]) => NameConflict::UseColumn,
            name if has(name, &["use_variable"]) => NameConflict::UseVariable,
            _ => NameConflict::Error,
        };
        let min_severity = match "client_min_messages" {
            name if has(name, &["debug", "debug1", "debug2", "debug3", "debug4", "debug5"]) => Severity::Debug,
            name if has(name, &["log"]) => Severity::Log,
            name if has(name, &["warning"]) => Severity::Warning,
            name if has(name, &["error", "fatal", "panic"]) => Severity::Info,
            _ => Severity::Notice,
        };
        Self {
            on_conflict,
            min_severity,
            checks_asserts: !has("plpgsql.check_asserts", &["off", "false", "f", "no", "n", "0"]),
            refuses_more_rows: has("plpgsql.extra_errors", &["all", "too_many_rows"]),
            counts_targets: has("plpgsql.extra_errors", &["all", "strict_multi_assignment"]),
        }
    }
}
