//! `regclass` and its kin: an oid that shows as the name of what it stands for.
//!
//! Only the coordinator has a catalog, and a value may be spelled on any segment. So a value is the oid and then the
//! name, and sorts by the oid. Making one is a question for the [`crate::system::System`].
//!
//! The name is right only for the catalog and the search path of the statement that made the value. Whoever keeps one
//! for longer must call `name_anew` on it.

use model::{Registry, SqlError, SqlState, Value};

pub fn reg_value(oid: u32, name: &str) -> Value {
    Value::Bytes(named(oid, name))
}

pub(crate) fn named(oid: u32, name: &str) -> Vec<u8> {
    [&oid.to_be_bytes(), name.as_bytes()].concat()
}

/// The value for an oid that stands for nothing.
pub(crate) fn nameless(oid: u32) -> Vec<u8> {
    named(oid, &if oid == 0 { "-".to_owned() } else { oid.to_string() })
}

/// The oid, if that is what the text gives instead of a name.
pub fn reg_number(text: &str) -> Option<u32> {
    if text == "-" { Some(0) } else { text.parse().ok().filter(|_| !text.starts_with('+')) }
}

pub fn parts(value: &[u8]) -> (u32, &[u8]) {
    value.split_first_chunk().map_or((0, &[]), |(oid, name)| (u32::from_be_bytes(*oid), name))
}

pub fn no_such_object(registry: Registry, name: &str) -> SqlError {
    let (state, kind) = match registry {
        Registry::Class => (SqlState::UNDEFINED_TABLE, "relation"),
        Registry::Type => (SqlState::UNDEFINED_OBJECT, "type"),
        Registry::Proc | Registry::Procedure => (SqlState::UNDEFINED_FUNCTION, "function"),
        Registry::Namespace => (SqlState::INVALID_SCHEMA_NAME, "schema"),
        Registry::Role => (SqlState::UNDEFINED_OBJECT, "role"),
    };
    SqlError::new(state, format!("{kind} \"{name}\" does not exist"))
}
