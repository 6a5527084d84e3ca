//! Declares `pg_advisory_lock` and its kin. The session makes their calls itself, so no formula here should be reached.

use model::SqlError;
use model::Type::{self, Bool, Int4, Int8, Void};
use system::{Function, Module, function};

use super::Live;

macro_rules! of_either_key {
    ($($name:literal -> $returns:ident,)+) => {
        &[
            declare("pg_advisory_unlock_all", &[], Void),
            $(
                declare($name, &[Int8], $returns),
                declare($name, &[Int4, Int4], $returns),
                declare(concat!($name, "_shared"), &[Int8], $returns),
                declare(concat!($name, "_shared"), &[Int4, Int4], $returns),
            )+
        ]
    };
}

pub(crate) const MODULE: Module<Live> = Module {
    relations: &[],
    functions: of_either_key! {
        "pg_advisory_lock" -> Void,
        "pg_advisory_xact_lock" -> Void,
        "pg_try_advisory_lock" -> Bool,
        "pg_try_advisory_xact_lock" -> Bool,
        "pg_advisory_unlock" -> Bool,
    },
};

const fn declare(name: &'static str, parameters: &'static [Type], returns: Type) -> Function<Live> {
    function(name, parameters, returns, |_, _| Err(misplaced())).volatile()
}

pub(crate) fn is_advisory(name: &str) -> bool {
    name.starts_with("pg_advisory_") || name.starts_with("pg_try_advisory_")
}

pub(crate) fn misplaced() -> SqlError {
    SqlError::unsupported("an advisory lock function anywhere but as an item of a SELECT without FROM")
}
