//! The table of functions and operators, one file for each family.
//!
//! To add a function, add a line to its family's `FUNCTIONS`: the name, the parameters' types, the result's type, and
//! what it computes for one row. NULLs, constants, dictionaries and the range of the result's type are seen to.
//! Mark it `stable` or `volatile` if PostgreSQL does.

mod arithmetic;
mod array;
pub mod bitmaps;
mod borrowed;
mod bytes;
pub(crate) mod call;
pub(crate) mod cast;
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
mod like;
mod long_search;
mod math;
mod meaning;
pub(crate) mod moments;
mod positions;
pub(crate) mod power_sums;
mod record;
mod regex;
mod regex_dialect;
mod released;
mod sample;
pub(crate) mod scales;
mod sequences;
mod string;
mod submatch;
mod unicode;
mod value_index;

use arrow::array::ArrayRef;
use hashbrown::HashMap;
use memory::Global;
use model::version::{self, FormatVersion, NEWEST, OLDEST_SERVED};
use model::{Element, Result, Type, Value};

pub use self::borrowed::unit_length;
pub use self::bytes::DIGEST;
use self::call::{Call, Row};
pub use self::distribution::SEGMENT_OF;
pub(crate) use self::fields::start_of;
pub use self::formatting::quote_identifier;
pub(crate) use self::handle::resolve_decoded;
pub use self::identifiers::{parse_identifier, split_identifiers};
pub use self::meaning::{Case, Meaning, Operator};
use crate::system::Signature;
use crate::vector::Datum;
use crate::vector::cell::{Cell, View, Written};
use crate::{Collation, Expr};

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

/// Divides an exact sum by the number of its terms. Unlike other divisions it cannot fail: a sum of none is NULL.
pub const MEAN: &str = "(mean)";

/// As a parameter: a value of any type, as it is.
pub(crate) const ANY: Type = Type::Unknown;
/// As a parameter: any array. The function's other such arrays, and its [`ANY`]s, get the same type of element.
pub(crate) const ANY_ARRAY: Type = Type::Array(Element::ANY);

/// What a function computes for one row.
#[derive(Clone, Copy)]
pub(crate) enum Definition {
    Returns(Returner),
    Writes(Writer),
    /// For a function that has no meaning for one row alone. It is given the number of rows, and sees to NULLs itself.
    Batch(fn(&Call, &[View], usize) -> Result<ArrayRef>),
}

type Returner = for<'a> fn(Row<'a>) -> Result<Cell<'a>>;

/// Appends a new text or array to the bytes of the rows before it, so that no row allocates.
type Writer = fn(Row, &mut Vec<u8>) -> Result<Written>;

const WRITTEN: Result<Written> = Ok(Written::Value);

/// The same function for whole arrays, of which at least one is not a scalar. `None` leaves the batch to the definition.
type Kernel = fn(&Call, &[Datum]) -> Option<ArrayRef>;

/// Finds a more exact type for the result, such as a `Decimal` for a `Numeric`, if these arguments give one.
type Refine = fn(&[Expr]) -> Option<Type>;

/// Whether a call with these arguments and this type of result is sure not to fail.
type Proof = fn(&[Expr], Type) -> bool;

pub(crate) struct Overload {
    /// Synonyms, separated by spaces.
    names: &'static str,
    /// `Numeric` admits any `Decimal` too, and `Text` any string, without conversion.
    parameters: &'static [Type],
    /// How many of the last parameters may be left out.
    optional: usize,
    /// Whether the last parameter may be repeated.
    is_variadic: bool,
    returns: Type,
    refine: Option<Refine>,
    pub definition: Definition,
    pub kernel: Option<Kernel>,
    /// Whether a NULL argument makes the result NULL.
    pub is_strict: bool,
    pub is_volatile: bool,
    /// Whether PostgreSQL declares it STABLE: its result may depend on the session or the clock.
    pub is_stable: bool,
    /// Whether the blanks that pad its first argument count.
    pub sees_padding: bool,
    /// Whether its result starts at the same subscript as the array that it is given.
    pub keeps_lower_bound: bool,
    /// Whether its result is the same wherever an array's subscripts start.
    pub ignores_subscripts: bool,
    pub is_infallible: Proof,
    /// Some calls count as infallible since only absurd arguments fail them. This says that not even those can.
    pub is_leakproof: Proof,
    pub meaning: Option<Meaning>,
    /// Whether it runs a regular expression over its first argument.
    pub uses_regex: bool,
    /// The collation for which it stands in for the plain overload of the same meaning.
    pub collation: Collation,
}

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

const fn function(names: &'static str, parameters: &'static [Type], returns: Type, compute: Returner) -> Overload {
    overload(names, parameters, returns, Definition::Returns(compute))
}

const fn writer(names: &'static str, parameters: &'static [Type], returns: Type, write: Writer) -> Overload {
    overload(names, parameters, returns, Definition::Writes(write))
}

const fn overload(names: &'static str, parameters: &'static [Type], returns: Type, definition: Definition) -> Overload {
    Overload {
        names,
        parameters,
        optional: 0,
        is_variadic: false,
        returns,
        refine: None,
        definition,
        kernel: None,
        is_strict: true,
        is_volatile: false,
        is_stable: false,
        sees_padding: false,
        keeps_lower_bound: false,
        ignores_subscripts: false,
        is_infallible: |_, _| false,
        is_leakproof: |_, _| true,
        meaning: None,
        uses_regex: false,
        collation: Collation::Default,
    }
}

fn ok<'a>(result: impl Into<Cell<'a>>) -> Result<Cell<'a>> {
    Ok(result.into())
}

/// Whether a substring's bounds are constants, and its length is not negative.
fn has_valid_span(args: &[Expr], _: Type) -> bool {
    matches!(args, [_, Expr::Literal(Value::Int(_), _), Expr::Literal(Value::Int(0..), _)])
}

impl Overload {
    const fn optional(self, optional: usize) -> Self {
        Self { optional, ..self }
    }

    const fn variadic(self) -> Self {
        Self { is_variadic: true, ..self }
    }

    const fn refined(self, refine: Refine) -> Self {
        Self { refine: Some(refine), ..self }
    }

    const fn kernel(self, kernel: Kernel) -> Self {
        Self { kernel: Some(kernel), ..self }
    }

    const fn sees_nulls(self) -> Self {
        Self { is_strict: false, ..self }
    }

    const fn sees_padding(self) -> Self {
        Self { sees_padding: true, ..self }
    }

    const fn keeps_lower_bound(self) -> Self {
        Self { keeps_lower_bound: true, ..self }
    }

    const fn ignores_subscripts(self) -> Self {
        Self { ignores_subscripts: true, ..self }
    }

    const fn volatile(self) -> Self {
        Self { is_volatile: true, ..self }
    }

    const fn stable(self) -> Self {
        Self { is_stable: true, ..self }
    }

    const fn infallible(self) -> Self {
        self.infallible_if(|_, _| true)
    }

    const fn infallible_if(self, is_infallible: Proof) -> Self {
        Self { is_infallible, ..self }
    }

    const fn leakproof_if(self, is_leakproof: Proof) -> Self {
        Self { is_leakproof, ..self }
    }

    const fn not_leakproof(self) -> Self {
        self.leakproof_if(|_, _| false)
    }

    const fn means(self, meaning: Meaning) -> Self {
        Self { meaning: Some(meaning), ..self }
    }

    const fn uses_regex(self) -> Self {
        Self { uses_regex: true, ..self }
    }

    const fn under(self, collation: Collation) -> Self {
        Self { collation, ..self }
    }

    /// Whether a row takes much longer than looking its result up would.
    pub fn is_costly(&self) -> bool {
        self.kernel.is_none() || matches!(self.meaning, Some(Meaning::PeriodStart | Meaning::CalendarField))
    }

    pub fn takes(&self, count: usize) -> bool {
        count + self.optional >= self.parameters.len() && (self.is_variadic || count <= self.parameters.len())
    }

    pub fn takes_arrays(&self) -> bool {
        self.parameters.contains(&ANY_ARRAY)
    }

    pub fn parameter(&self, position: usize) -> Type {
        self.parameters[position.min(self.parameters.len() - 1)]
    }

    pub fn result_type(&self, args: &[Expr]) -> Type {
        self.refine.and_then(|refine| refine(args)).unwrap_or(self.returns)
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

/// The name of the overload that has this meaning under a collation.
pub(crate) fn name_under(meaning: Meaning, collation: Collation) -> Option<&'static str> {
    named_overloads().find(|(_, it)| (it.meaning, it.collation) == (Some(meaning), collation)).map(|(name, _)| name)
}

/// Whether any overload of this name is volatile, for a call that has not been resolved yet.
pub fn names_volatile_function(name: &str) -> bool {
    overloads(name).iter().any(|overload| overload.is_volatile)
}

pub fn has_function(name: &str) -> bool {
    !overloads(name).is_empty()
}

/// Whether PostgreSQL has such a function, so that a call is no mistake of the client's. The list is not complete.
pub(crate) fn is_known_but_absent(name: &str, types: &[Type]) -> bool {
    const PREFIXES: &str = "array_fill array_to_ts json_populate_ jsonb_populate_ json_to_ts jsonb_to_ts jsonb_path_ xml to_ts ts_ txid_ pg_sleep_";
    const NAMES: &str = "acosd asind atan2d atand cosd cotd current_time get_bit \
        normalize set_bit setseed sind tand timeofday to_ascii unistr current_query daterange int4range \
        int8range numrange tsrange tstzrange has_language_privilege has_parameter_privilege has_tablespace_privilege \
        has_type_privilege is_normalized lo_create \
        lo_from_bytea lo_get lo_put lo_unlink phraseto_tsquery plainto_tsquery query_to_xml \
        table_to_xml websearch_to_tsquery";
    match (name, types) {
        ("@?" | "@@", [Type::Jsonb, _]) => true,
        ("@@", [text, _]) => text.is_string() || *text == Type::Unknown,
        ("timezone", [_, Type::Time]) | ("timestamptz", [Type::Date, Type::Time]) | ("length", [Type::Bytea, _]) => {
            true
        }
        ("~~" | "!~~" | "like_escape", [Type::Bytea | Type::Unknown, Type::Bytea | Type::Unknown]) => true,
        ("~<~" | "~<=~" | "~>=~" | "~>~" | "width_bucket", [_, _]) => true,
        _ => {
            PREFIXES.split(' ').any(|prefix| name.starts_with(prefix))
                || NAMES.split(' ').any(|absent| absent == name)
                || include_str!("absent.txt").split_whitespace().any(|absent| absent == name)
                || is_type_conversion(name)
        }
    }
}

/// The functions through which PostgreSQL reads and writes a type's values, such as `float8out` and `date_send`.
fn is_type_conversion(name: &str) -> bool {
    const TYPES: &str = "array_ bool bpchar bytea char date_ float4 float8 int2 int4 int8 interval_ json_ jsonb_ name numeric_ oid \
        text time_ timestamp_ timestamptz_ uuid_ varchar";
    let mut directions = TYPES.split(' ').filter_map(|ty| name.strip_prefix(ty));
    directions.any(|direction| ["in", "out", "send", "recv"].contains(&direction))
}

/// The type by which an argument is matched with a parameter.
pub(crate) fn family(ty: Type) -> Type {
    match ty {
        Type::Decimal { .. } => Type::Numeric,
        Type::Record(_) => crate::record::ANY_RECORD,
        _ if ty.is_string() => Type::Text,
        _ if ty.element().is_some() => ANY_ARRAY,
        other => other,
    }
}

#[cfg(test)]
mod tests;
