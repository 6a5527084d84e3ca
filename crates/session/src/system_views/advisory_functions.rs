//! Declares `pg_advisory_lock` and its kin. The session makes their calls itself, so no formula here should be reached.

use expr::system::SystemMeaning::{self, AdvisoryLock, AdvisoryUnlock};
use model::SqlError;
use model::Type::{self, Bool, Int4, Int8, Void};
use system::{Function, Module, function};

use super::Live;

macro_rules! of_either_key {
    ($($name:literal -> $returns:ident = $meaning:ident { $($field:ident: $value:literal),* },)+) => {
        &[
            declare("pg_advisory_unlock_all", &[], Void, AdvisoryUnlock { is_shared: false }),
            $(
                declare($name, &[Int8], $returns, $meaning { is_shared: false, $($field: $value),* }),
                declare($name, &[Int4, Int4], $returns, $meaning { is_shared: false, $($field: $value),* }),
                declare(concat!($name, "_shared"), &[Int8], $returns, $meaning { is_shared: true, $($field: $value),* }),
                declare(concat!($name, "_shared"), &[Int4, Int4], $returns, $meaning { is_shared: true, $($field: $value),* }),
            )+
        ]
    };
}

pub(crate) const MODULE: Module<Live> = Module {
    relations: &[],
    functions: of_either_key! {
        "pg_advisory_lock" -> Void = AdvisoryLock { ends_with_transaction: false, only_tries: false },
        "pg_advisory_xact_lock" -> Void = AdvisoryLock { ends_with_transaction: true, only_tries: false },
        "pg_try_advisory_lock" -> Bool = AdvisoryLock { ends_with_transaction: false, only_tries: true },
        "pg_try_advisory_xact_lock" -> Bool = AdvisoryLock { ends_with_transaction: true, only_tries: true },
        "pg_advisory_unlock" -> Bool = AdvisoryUnlock {},
    },
};

const fn declare(
    name: &'static str,
    parameters: &'static [Type],
    returns: Type,
    meaning: SystemMeaning,
) -> Function<Live> {
    function(name, parameters, returns, |_, _| Err(misplaced())).volatile().means(meaning)
}

pub(crate) fn misplaced() -> SqlError {
    SqlError::unsupported("an advisory lock function anywhere but as an item of a SELECT without FROM")
}
