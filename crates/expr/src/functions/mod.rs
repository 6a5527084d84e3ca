//! The table of functions and operators, one file for each family.
//!
//! To add a function, add a line to its family's `FUNCTIONS`: the name, the parameters' types, the result's type, and
//! what it computes for one row. NULLs, constants, dictionaries and the range of the result's type are seen to.
//! Mark it `stable` or `volatile` if PostgreSQL does.

pub(crate) mod absent;
mod arithmetic;
mod array;
pub mod bitmaps;
mod borrowed;
mod bytes;
pub(crate) mod call;
pub(crate) mod cast;
mod chain;
mod collation;
mod conditional;
mod datetime;
mod decimal;
mod distribution;
mod fields;
mod formatting;
mod handle;
mod identifiers;
mod json_access;
mod json_arguments;
mod json_build;
mod json_change;
mod json_expand;
pub(crate) mod like;
mod long_search;
mod math;
mod meaning;
pub(crate) mod moments;
pub(crate) mod overload;
mod positions;
pub(crate) mod power_sums;
mod record;
mod regex;
mod regex_classes;
mod regex_dialect;
mod released;
mod sample;
pub(crate) mod scales;
mod sequences;
mod string;
mod submatch;
mod unicode;
mod value_index;

use hashbrown::HashMap;
use memory::Global;
use model::version::{self, FormatVersion, NEWEST, OLDEST_SERVED};

pub use self::borrowed::unit_length;
pub use self::bytes::DIGEST;
pub use self::decimal::MEAN;
pub use self::distribution::SEGMENT_OF;
pub(crate) use self::fields::start_of;
pub use self::formatting::quote_identifier;
pub(crate) use self::handle::resolve_decoded;
pub use self::identifiers::{parse_identifier, split_identifiers};
pub use self::meaning::{Case, Meaning, Operator};
use self::overload::Overload;
use crate::system::Signature;

static FAMILIES: &[&[Overload]] = &[
    arithmetic::FUNCTIONS,
    array::FUNCTIONS,
    bitmaps::FUNCTIONS,
    borrowed::FUNCTIONS,
    bytes::FUNCTIONS,
    collation::FUNCTIONS,
    conditional::FUNCTIONS,
    datetime::FUNCTIONS,
    decimal::FUNCTIONS,
    distribution::FUNCTIONS,
    fields::FUNCTIONS,
    formatting::FUNCTIONS,
    identifiers::FUNCTIONS,
    json_access::FUNCTIONS,
    json_build::FUNCTIONS,
    json_change::FUNCTIONS,
    json_expand::FUNCTIONS,
    like::FUNCTIONS,
    math::FUNCTIONS,
    moments::FUNCTIONS,
    power_sums::FUNCTIONS,
    record::FUNCTIONS,
    regex::FUNCTIONS,
    sample::FUNCTIONS,
    scales::FUNCTIONS,
    sequences::FUNCTIONS,
    string::FUNCTIONS,
    unicode::FUNCTIONS,
];

/// An overload under one of its names.
#[derive(Clone, Copy)]
pub(crate) struct NamedOverload {
    /// In [`NAMED_OVERLOADS`].
    position: u16,
    name: &'static str,
    overload: &'static Overload,
    operator: Option<Operator>,
}

impl std::ops::Deref for NamedOverload {
    type Target = Overload;

    fn deref(&self) -> &Overload {
        self.overload
    }
}

static NAMED_OVERLOADS: Global<Vec<NamedOverload>> = Global::new(|| {
    let entry =
        |(position, (name, overload))| NamedOverload { position, name, overload, operator: Operator::named(name) };
    (0..).zip(named_overloads()).map(entry).collect()
});

type OverloadsByName = HashMap<&'static str, Vec<NamedOverload>>;

/// The overloads that the cluster version allows. Hiding the others makes old and new builds choose alike.
pub(crate) fn overloads(name: &str) -> &'static [NamedOverload] {
    overloads_at(version::active().min(NEWEST), name)
}

pub(crate) fn overloads_at(version: FormatVersion, name: &str) -> &'static [NamedOverload] {
    static BY_VERSION: Global<Vec<OverloadsByName>> =
        Global::new(|| (OLDEST_SERVED.0..=NEWEST.0).map(|version| table_at(FormatVersion(version))).collect());
    BY_VERSION[usize::from(version.0 - OLDEST_SERVED.0)].get(name).map_or(&[], Vec::as_slice)
}

fn table_at(version: FormatVersion) -> OverloadsByName {
    let releases = released::Releases::read();
    let mut by_name = OverloadsByName::new();
    for overload in NAMED_OVERLOADS.iter().filter(|overload| releases.since(overload.name, overload) <= version) {
        by_name.entry(overload.name).or_default().push(*overload);
    }
    by_name
}

fn named_overloads() -> impl Iterator<Item = (&'static str, &'static Overload)> {
    FAMILIES.iter().copied().flatten().flat_map(|overload| overload.names.split(' ').map(move |name| (name, overload)))
}

/// Every overload that a client can call, with all of its optional parameters.
pub fn signatures() -> impl Iterator<Item = Signature> {
    // The binder's own, such as `=any`, mix letters and marks.
    let is_callable = |name: &&str| {
        name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_') || !name.contains(char::is_alphabetic)
    };
    FAMILIES.iter().copied().flatten().flat_map(move |overload| {
        let &Overload { names, parameters, returns, is_volatile, is_strict, .. } = overload;
        let callable = names.split(' ').filter(is_callable);
        callable.map(move |name| Signature { name, parameters, returns, is_volatile, is_strict, meaning: None })
    })
}

/// Whether any overload of this name is volatile, for a call that has not been resolved yet.
pub fn names_volatile_function(name: &str) -> bool {
    overloads(name).iter().any(|overload| overload.is_volatile)
}

pub fn has_function(name: &str) -> bool {
    !overloads(name).is_empty()
}

#[cfg(test)]
mod tests;
