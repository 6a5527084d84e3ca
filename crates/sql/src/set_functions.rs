//! Which functions return sets, and what a call of one is bound to.

use expr::{Column, Expr};
use plan::logical::Series;

pub(crate) const EXPAND_ARRAY: &str = "information_schema._pg_expandarray";

pub(crate) fn returns_set(name: &str) -> bool {
    const OF_VALUES: [&str; 6] = [
        "generate_series",
        "generate_subscripts",
        "unnest",
        "string_to_table",
        "regexp_split_to_table",
        "regexp_matches",
    ];
    OF_VALUES.contains(&name) || json_function(name) == Some("object_keys") || column_names(name).is_some()
}

/// What follows `json_` or `jsonb_` in its name.
pub(crate) fn json_function(name: &str) -> Option<&str> {
    name.strip_prefix("json_").or(name.strip_prefix("jsonb_"))
}

/// Whether its caller says which columns it gives.
pub(crate) fn has_defined_columns(name: &str) -> bool {
    matches!(json_function(name), Some("to_record" | "to_recordset" | "populate_record" | "populate_recordset"))
}

/// Those of a function that names its columns.
pub(crate) fn column_names(function: &str) -> Option<&'static [&'static str]> {
    match function {
        EXPAND_ARRAY => Some(&["x", "n"]),
        "aclexplode" => Some(&["grantor", "grantee", "privilege_type", "is_grantable"]),
        "pg_options_to_table" => Some(&["option_name", "option_value"]),
        "pg_partition_ancestors" => Some(&["relid"]),
        "pg_partition_tree" => Some(&["relid", "parentrelid", "isleaf", "level"]),
        "pg_get_keywords" => Some(&["word", "catcode", "barelabel", "catdesc", "baredesc"]),
        _ => match json_function(function)? {
            "array_elements" | "array_elements_text" => Some(&["value"]),
            "each" | "each_text" => Some(&["key", "value"]),
            _ => None,
        },
    }
}

pub(crate) enum Set {
    Series(Series),
    Elements(Column, Expr),
}

impl Set {
    pub fn column(&self) -> Column {
        match self {
            Set::Series(Series { column, .. }) | Set::Elements(column, _) => *column,
        }
    }

    pub fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        match self {
            Set::Series(series) => vec![&mut series.start, &mut series.stop, &mut series.step],
            Set::Elements(_, array) => vec![array],
        }
    }
}
