//! The errors that conversions of many types share.

use model::{SqlError, SqlState, Type};

#[cold]
pub fn invalid_syntax(ty: Type, text: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, format!("invalid input syntax for type {ty}: \"{text}\""))
}

#[cold]
pub fn out_of_range(ty: Type) -> SqlError {
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, format!("{ty} out of range"))
}
