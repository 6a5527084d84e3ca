//! An entry of the table of functions: its signature, what it computes, and what rules may assume of it.

use arrow::array::ArrayRef;
use model::{Element, Result, Type};

use super::call::{Call, Row};
use super::meaning::Meaning;
use crate::vector::Datum;
use crate::vector::cell::{Cell, View, Written};
use crate::{Collation, Expr};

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

pub(super) const WRITTEN: Result<Written> = Ok(Written::Value);

/// The same function for whole arrays, of which at least one is not a scalar. `None` leaves the batch to the definition.
type Kernel = fn(&Call, &[Datum]) -> Option<ArrayRef>;

/// Finds a more exact type for the result, such as a `Decimal` for a `Numeric`, if these arguments give one.
type Refine = fn(&[Expr]) -> Option<Type>;

/// Whether a call with these arguments and this type of result is sure not to fail.
type Proof = fn(&[Expr], Type) -> bool;

pub(crate) struct Overload {
    /// Synonyms, separated by spaces.
    pub(super) names: &'static str,
    /// `Numeric` admits any `Decimal` too, and `Text` any string, without conversion.
    pub(super) parameters: &'static [Type],
    /// How many of the last parameters may be left out.
    pub(super) optional: usize,
    /// Whether the last parameter may be repeated.
    pub(super) is_variadic: bool,
    pub(super) returns: Type,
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

pub(super) const fn function(
    names: &'static str,
    parameters: &'static [Type],
    returns: Type,
    compute: Returner,
) -> Overload {
    overload(names, parameters, returns, Definition::Returns(compute))
}

pub(super) const fn writer(names: &'static str, parameters: &'static [Type], returns: Type, write: Writer) -> Overload {
    overload(names, parameters, returns, Definition::Writes(write))
}

pub(super) const fn overload(
    names: &'static str,
    parameters: &'static [Type],
    returns: Type,
    definition: Definition,
) -> Overload {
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

pub(super) fn ok<'a>(result: impl Into<Cell<'a>>) -> Result<Cell<'a>> {
    Ok(result.into())
}

impl Overload {
    pub(super) const fn optional(self, optional: usize) -> Self {
        Self { optional, ..self }
    }

    pub(super) const fn variadic(self) -> Self {
        Self { is_variadic: true, ..self }
    }

    pub(super) const fn refined(self, refine: Refine) -> Self {
        Self { refine: Some(refine), ..self }
    }

    pub(super) const fn kernel(self, kernel: Kernel) -> Self {
        Self { kernel: Some(kernel), ..self }
    }

    pub(super) const fn sees_nulls(self) -> Self {
        Self { is_strict: false, ..self }
    }

    pub(super) const fn sees_padding(self) -> Self {
        Self { sees_padding: true, ..self }
    }

    pub(super) const fn keeps_lower_bound(self) -> Self {
        Self { keeps_lower_bound: true, ..self }
    }

    pub(super) const fn ignores_subscripts(self) -> Self {
        Self { ignores_subscripts: true, ..self }
    }

    pub(super) const fn volatile(self) -> Self {
        Self { is_volatile: true, ..self }
    }

    pub(super) const fn stable(self) -> Self {
        Self { is_stable: true, ..self }
    }

    pub(super) const fn infallible(self) -> Self {
        self.infallible_if(|_, _| true)
    }

    pub(super) const fn infallible_if(self, is_infallible: Proof) -> Self {
        Self { is_infallible, ..self }
    }

    pub(super) const fn leakproof_if(self, is_leakproof: Proof) -> Self {
        Self { is_leakproof, ..self }
    }

    pub(super) const fn not_leakproof(self) -> Self {
        self.leakproof_if(|_, _| false)
    }

    pub(super) const fn means(self, meaning: Meaning) -> Self {
        Self { meaning: Some(meaning), ..self }
    }

    pub(super) const fn uses_regex(self) -> Self {
        Self { uses_regex: true, ..self }
    }

    pub(super) const fn under(self, collation: Collation) -> Self {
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
