//! Builds well-typed expressions, by the rules of chapter 10 of PostgreSQL's manual, "Type Conversion".
//!
//! The one departure is that `numeric` is two types here. `Decimal` is used wherever PostgreSQL would show all rows
//! with the same number of places, and `Numeric` elsewhere; `scale` decides which.

mod array;
mod coercion;
mod collation;
mod comparison;
mod operands;
mod overload;
mod parameters;
mod scale;
mod scaled;
mod system_function;

pub use array::{array_type, compare_any, empty_array, ignoring_subscripts};
pub use coercion::{Coercion, coerce, common_type, is_read_by_settings, key_of, unify};
pub use collation::{behind_key, call_under, collate, compare_by_keys, key_of_text, key_with_padding, text_of_key};
pub(crate) use comparison::bare_operand;
pub use comparison::{compare, in_list, items_of_in};
pub use operands::operand_types;
pub use overload::{call, call_as, is_passable, keep_best_overloads, spell_casts_to_text};
pub use parameters::ParameterInference;
pub use scale::{fixed_scale, number_literal};
pub use scaled::{Scaled, bound, fits, split_scales};
pub use system_function::call_system_function;
