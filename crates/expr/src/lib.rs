//! Scalar expressions with PostgreSQL's meaning, and their vectorised evaluation.
//!
//! An expression lives through three steps. `typing` builds an [`Expr`], choosing overloads and casts as PostgreSQL
//! would. [`simplify`] computes what is constant. `eval` runs the rest on batches.
//!
//! Each function in `functions` is defined once, for one row, and that definition is its meaning. The few that
//! dominate queries also have a kernel for whole arrays, which may decline any batch: when it meets an overflow, say.
//! So kernels never word an error and never look at NULLs, and a test can hold each against its definition.
//!
//! The folders are layers, and each imports only from those after it: `eval`, `typing`, `functions`, `template` (the
//! patterns of `to_char`), `value_formats` (text and binary), `json`, `vector`, `numeric` and `time`.

/// An error with this SQLSTATE and message.
macro_rules! error {
    ($state:ident, $($message:tt)+) => {
        model::SqlError::new(model::SqlState::$state, format!($($message)+))
    };
}

macro_rules! fail {
    ($($arguments:tt)+) => {
        Err(error!($($arguments)+))
    };
}

mod aggregate;
mod array;
mod byte_search;
mod clock_reads;
mod collation;
mod context;
mod effects;
mod errors;
mod eval;
mod explain;
mod format;
mod functions;
mod handler_conditions;
mod hazards;
pub mod json;
pub mod numeric;
mod padding;
mod periods;
pub mod program;
mod properties;
mod record;
mod reg;
mod row_lists;
mod simplify;
mod sleep;
mod spaces;
mod stale_names;
pub mod system;
mod template;
mod time;
mod tree;
mod type_properties;
mod typing;
mod unnest;
mod value_formats;
mod vector;

pub use aggregate::{Aggregate, AggregateFunction, SortKey};
pub use array::{ArrayDirectory, MAX_ARRAY_BYTES, array_elements, array_value};
pub use collation::Derivation;
pub use context::{Context, IntervalStyle, Sequences};
pub use eval::{Evaluation, Evaluator, EvaluatorList, as_join_key, evaluate_constant};
pub use functions::like::RequiredSubstring;
pub use functions::moments::Moments;
pub use functions::power_sums::PowerSums;
pub use functions::{
    Case, DIGEST, MEAN, Meaning, Operator, SEGMENT_OF, bitmaps, has_function, names_volatile_function,
    parse_identifier, quote_identifier, signatures, split_identifiers, unit_length,
};
pub use hazards::{Hazard, MAX_SAFE_TERM_DIGITS};
pub use model::Collation;
pub use record::{record_heading, record_values};
pub use reg::{no_such_object, parts as reg_parts, reg_number, reg_value};
pub use simplify::simplify;
pub use sleep::Sleep;
pub use stale_names::{carries_names, name_anew};
pub use time::zone::{check_time_zone, named_zones};
pub use time::{DATES, TIMESTAMPS, timestamp_to_date};
pub use tree::{Column, ColumnId, CompareOp, Expr, Function};
pub use type_properties::{equal_means_same, is_immutable_cast, is_lossless_cast, needs_key};
pub use typing::{
    Coercion, ParameterInference, Scaled, array_type, behind_key, bound, call, call_as, call_system_function,
    call_under, coerce, collate, common_type, compare, compare_any, compare_by_keys, empty_array, fits, fixed_scale,
    ignoring_subscripts, in_list, is_passable, is_read_by_settings, items_of_in, keep_best_overloads, key_of,
    key_of_text, key_with_padding, number_literal, operand_types, spell_casts_to_text, split_scales, text_of_key,
    unify,
};
pub use unnest::Unnester;
pub use value_formats::text::read_bool;
pub use value_formats::{Format, MAX_NAME_BYTES, ValueReader, ValueWriter};
