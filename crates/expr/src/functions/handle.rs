//! Resolves a [`Function`], and answers for it from the table.
//!
//! Invariant: the overload is the first of its name that takes the call's arguments. Plans carry only the name, so this
//! is the overload that every other process finds too. To give a call arguments of other types, use [`Function::call`].

use std::fmt;

use model::codec::{Budget, DecodeError, Decoder, EncodeError, Encoder, Format, Sampler, Write};
use model::version::NEWEST;
use model::{Result, SqlError, Type};

use super::overload::{ANY, Overload, family};
use super::{Meaning, NAMED_OVERLOADS, NamedOverload, Operator, overloads, overloads_at};
use crate::tree::{Function, Target};
use crate::{Collation, Derivation, Expr};

impl Function {
    /// The overload of this name for arguments that have been coerced already.
    pub(crate) fn resolve(name: &str, args: &[Expr]) -> Function {
        let admits = |parameter: Type, ty: Type| {
            [ANY, family(ty), ty].contains(&parameter) || (parameter, ty) == (Type::Text, Type::Unknown)
        };
        let takes_args = |overload: &&NamedOverload| {
            overload.takes(args.len()) && (0..).zip(args).all(|(i, arg)| admits(overload.parameter(i), arg.ty()))
        };
        // A plan may be read just before its reader learns that the cluster version has been raised.
        match overloads(name).iter().chain(overloads_at(NEWEST, name)).find(takes_args) {
            Some(overload) => Function {
                target: Target::Resolved(overload.position),
                derivation: Derivation::implicit(overload.collation),
            },
            None => Function::unresolved(name.into()),
        }
    }

    fn unresolved(name: Box<str>) -> Function {
        Function { target: Target::Unresolved(name), derivation: Derivation::default() }
    }

    pub fn meaning(&self) -> Option<Meaning> {
        self.overload()?.meaning
    }

    pub fn operator(&self) -> Option<Operator> {
        self.named()?.operator
    }

    /// The collation under which it runs. That is the default, if its result is the same under any.
    pub fn collation(&self) -> Collation {
        self.derivation.collation
    }

    /// For [`Meaning::Collate`], what it gives to its argument.
    pub fn derivation(&self) -> Derivation {
        self.derivation
    }

    pub fn is_volatile(&self) -> bool {
        self.overload().is_some_and(|it| it.is_volatile)
    }

    pub fn is_immutable(&self) -> bool {
        self.overload().is_some_and(|it| !it.is_volatile && !it.is_stable)
    }

    /// Whether a NULL argument makes the result NULL.
    pub fn is_strict(&self) -> bool {
        self.overload().is_some_and(|it| it.is_strict)
    }

    /// Whether it runs a regular expression over its first argument.
    pub fn uses_regex(&self) -> bool {
        self.overload().is_some_and(|it| it.uses_regex)
    }

    /// Whether its result depends on which letters its collation knows.
    pub fn uses_letters(&self) -> bool {
        self.uses_regex()
            || matches!(self.meaning(), Some(Meaning::ChangeOfCase(_) | Meaning::ILike | Meaning::NotILike))
    }

    pub(crate) fn is_infallible(&self, args: &[Expr], ty: Type) -> bool {
        self.overload().is_some_and(|it| (it.is_infallible)(args, ty))
    }

    pub(crate) fn is_leakproof(&self, args: &[Expr], ty: Type) -> bool {
        self.overload().is_some_and(|it| (it.is_leakproof)(args, ty))
    }

    /// Whether it is written with a symbol, or is one of the binder's own.
    pub(crate) fn is_symbolic(&self) -> bool {
        !self.name().starts_with(char::is_alphabetic)
    }

    /// Whether only the binder can call it. Those have their names in parentheses.
    pub(crate) fn is_internal(&self) -> bool {
        self.name().starts_with('(')
    }

    pub(crate) fn overload(&self) -> Option<&'static Overload> {
        Some(self.named()?.overload)
    }

    /// The overload with which to evaluate a call. It is the one that a plan's reader finds, so that a rewrite which
    /// breaks the invariant cannot make a kernel read values of another type, or a coordinator disagree with its segments.
    pub(crate) fn overload_for(&self, args: &[Expr]) -> Result<&'static Overload> {
        let found = Function::resolve(self.name(), args);
        debug_assert!(self.target == found.target, "{self} no longer takes {args:?}");
        found.overload().ok_or_else(|| SqlError::internal(format!("no overload of {self} takes its arguments")))
    }

    fn named(&self) -> Option<&'static NamedOverload> {
        if let Target::Resolved(position) = self.target { Some(&NAMED_OVERLOADS[usize::from(position)]) } else { None }
    }

    /// Only for resolving, sending and showing a call.
    pub(crate) fn name(&self) -> &str {
        match &self.target {
            Target::Resolved(position) => NAMED_OVERLOADS[usize::from(*position)].name,
            Target::Unresolved(name) => name,
        }
    }
}

impl Expr {
    /// A call whose arguments already match one of the name's overloads.
    pub(crate) fn resolved_call(name: &str, args: Vec<Expr>, ty: Type) -> Expr {
        Expr::Call { function: Function::resolve(name, &args), args, ty }
    }

    /// Sets a call's collation, and leaves anything else alone.
    pub(crate) fn with_derivation(mut self, derivation: Derivation) -> Expr {
        if let Expr::Call { function, .. } = &mut self {
            function.derivation = derivation;
        }
        self
    }
}

impl fmt::Display for Function {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl fmt::Debug for Function {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self.name(), f)
    }
}

/// Only the name is sent. A blank and a collation follow it, if that changes the result.
impl Format for Function {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        let is_implied = self.overload().is_none_or(|it| it.collation == self.collation());
        match self.uses_letters() && !is_implied {
            true => encoder.str(&format!("{} {}", self.name(), self.collation().name())).map(drop),
            false => encoder.str(self.name()).map(drop),
        }
    }

    /// The arguments come later, and then [`resolve_decoded`] finds the overload.
    fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
        String::decode(decoder, budget).map(|name| Function::unresolved(name.into()))
    }

    fn sample(sampler: &mut Sampler) -> Self {
        Function::unresolved(String::sample(sampler).into())
    }
}

pub(crate) fn resolve_decoded(mut call: Expr) -> Expr {
    if let Expr::Call { function, args, .. } = &mut call {
        let collated = function.name().split_once(' ').and_then(|(name, it)| Some((name, Collation::named(it)?)));
        *function = match collated {
            Some((name, it)) => Function { derivation: Derivation::implicit(it), ..Function::resolve(name, args) },
            None => Function::resolve(function.name(), args),
        };
    }
    call
}
