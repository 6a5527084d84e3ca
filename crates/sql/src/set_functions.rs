//! Which functions return sets, what a call of one is bound to, and the order of its rows.

use expr::{Column, Expr, SortKey};
use model::{Result, Value};
use plan::logical::{Logical, Series};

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

/// A key that rises along a series, whichever way it steps.
pub(crate) fn distance_from_start(series: &Series) -> Result<SortKey> {
    let difference = |a: Expr, b: Expr| expr::call("-", vec![a, b]);
    let value = Expr::Column(series.column);
    let start = series.start.clone();
    let expr = expr::call("greatest", vec![difference(value.clone(), start.clone())?, difference(start, value)?])?;
    Ok(SortKey { expr, descending: false, nulls_first: false })
}

/// The order in which PostgreSQL would deliver these rows, if a sort or a set gives them one. Rows here keep no order
/// on their way to an aggregate, so one that collects them must ask for it. The plan is made to give the keys' columns.
pub(crate) fn natural_order(plan: &mut Logical) -> Vec<SortKey> {
    match plan {
        Logical::Sort { keys, .. } => keys.clone(),
        Logical::Filter { input, .. } | Logical::Limit { input, .. } | Logical::With { body: input, .. } => {
            natural_order(input)
        }
        Logical::Series { input, series } => {
            let descending = matches!(&series.step, Expr::Literal(Value::Int(..0), _));
            let own = match series.step {
                Expr::Literal(Value::Int(_), _) => {
                    Some(SortKey { expr: series.column.into(), descending, nulls_first: false })
                }
                _ => distance_from_start(series).ok().filter(|key| !key.expr.is_volatile()),
            };
            let outer = natural_order(input);
            if outer.is_empty() && !input.has_at_most_one_row() {
                outer
            } else {
                outer.into_iter().chain(own).collect()
            }
        }
        Logical::Project { input, exprs } => {
            let keys = natural_order(input);
            let is_wanted = |column: &Column| keys.iter().any(|key| key.expr.columns().contains(&column.id));
            let is_given = |column: &Column| exprs.iter().any(|(given, _)| given == column);
            let missing: Vec<_> =
                input.outputs().into_iter().filter(|column| is_wanted(column) && !is_given(column)).collect();
            exprs.extend(missing.into_iter().map(|column| (column, column.into())));
            keys
        }
        _ => Vec::new(),
    }
}
