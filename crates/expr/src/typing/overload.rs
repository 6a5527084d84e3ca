//! Chooses among the overloads of a function or operator.

use model::version::{self, FormatVersion, NEWEST, OLDEST_SERVED};
use model::{Result, SqlError, SqlState, Type, Value};

use super::coercion::{check_one_shape, required};
use super::{Coercion, array, coerce, comparison, fixed_scale, key_of, scale, unify};
use crate::functions::absent::is_known_but_absent;
use crate::functions::overload::{ANY, Overload, family};
use crate::functions::{Meaning, overloads, overloads_at};
use crate::type_properties::{Category, classify};
use crate::{CompareOp, Expr, Function};

/// Rounding to this many places makes zero of whatever `(zero_if_tiny)` does.
const MAX_PLACES_KEPT: i128 = 22;

/// Picks an overload and coerces the arguments to it. Operators go by their symbols (`+`, `||`, `~~`, `~*`), unary
/// with one argument. SQL's special syntax goes by PostgreSQL's function names (`extract`, `substring`, `btrim`,
/// `timezone`, `like_escape`). `nullif`, `greatest`, `least`, `now` and `current_date` are functions too.
pub fn call(name: &str, args: Vec<Expr>) -> Result<Expr> {
    if let ("(try_cast)", [value, wanted]) = (name, &args[..]) {
        // A pair of types that has no cast is a mistake, and not a bad value.
        coerce(Expr::null(value.ty()), wanted.ty(), Coercion::Explicit)?;
    }
    let args = match (name, &args[..]) {
        // Converting the result back from an instant would move a time that the clocks skip.
        ("nullif", [a, b]) if (a.ty(), b.ty()) == (Type::Timestamp, Type::TimestampTz) => {
            return call("(nullif_instant)", args);
        }
        ("to_json" | "to_jsonb", [arg]) if arg.ty() == Type::Unknown => {
            return fail!(DATATYPE_MISMATCH, "could not determine polymorphic type because input has type unknown");
        }
        ("round" | "trunc", [_, ..]) => without_hidden_places(args)?,
        ("nullif", [_, _]) => return null_if(args),
        ("array", _) => array::as_elements(args)?,
        ("||", [a, b]) if let Some(function) = array::concatenation(a.ty(), b.ty()) => return call(function, args),
        ("greatest" | "least", _) => unify(&name.to_ascii_uppercase(), args)?,
        ("||", [a, b]) if is_text_with_other(a.ty(), b.ty()) || is_text_with_other(b.ty(), a.ty()) => {
            args.into_iter().map(|arg| coerce(arg, Type::Text, Coercion::Assignment)).collect::<Result<_>>()?
        }
        _ => array::with_one_element_type(name, args)?,
    };
    let overload = choose(name, &args.iter().map(Expr::ty).collect::<Vec<_>>())?;
    let pass = |(position, arg)| match overload.parameter(position) {
        Type::Text if position > 0 || !overload.sees_padding => pass(key_of(arg), Type::Text),
        parameter => pass(arg, parameter),
    };
    let mut args: Vec<Expr> = (0..).zip(args).map(pass).collect::<Result<_>>()?;
    if overload.meaning == Some(Meaning::NumericSum) {
        let others = [args[1].ty(), args[0].ty()];
        args = args.into_iter().zip(others).map(|(term, other)| scale::beside(term, other)).collect();
    }
    let ty = overload.result_type(&args);
    Ok(Expr::resolved_call(name, args, ty))
}

impl Function {
    /// A call of the same function with other arguments, for which the overload is chosen anew.
    pub fn call(&self, args: Vec<Expr>) -> Result<Expr> {
        Ok(call(self.name(), args)?.with_derivation(self.derivation()))
    }
}

/// Writes out the cast by which PostgreSQL gives a `varchar` to whatever takes `text`. Here none is needed.
pub fn spell_casts_to_text(expr: &mut Expr) {
    expr.children_mut().into_iter().for_each(spell_casts_to_text);
    let types: Vec<Type> = expr.children().into_iter().map(Expr::ty).collect();
    let takes_text: Vec<bool> = match &mut *expr {
        Expr::Cast { to: Type::Text, explicit, .. } => return *explicit = true,
        Expr::Compare(..) | Expr::InList(..) => vec![true; types.len()],
        Expr::Call { function, .. } if function.meaning() == Some(Meaning::FirstOrNull) => vec![true; types.len()],
        Expr::Call { function, .. } if let Some(overload) = function.overload() => {
            (0..types.len()).map(|position| overload.parameter(position) == Type::Text).collect()
        }
        _ => return,
    };
    for (operand, takes_text) in expr.children_mut().into_iter().zip(takes_text) {
        if takes_text && matches!(operand.ty(), Type::Varchar(_)) {
            let input = Box::new(std::mem::replace(operand, Expr::TRUE));
            *operand = Expr::Cast { input, to: Type::Text, explicit: true };
        }
    }
}

/// For one of the binder's own functions, whose result is of whichever type it is asked for.
pub fn call_as(name: &str, args: Vec<Expr>, ty: Type) -> Result<Expr> {
    match call(name, args)? {
        Expr::Call { function, args, .. } => Ok(Expr::Call { function, args, ty }),
        other => Ok(other),
    }
}

/// For `round(x::numeric, 2)`. A float may need more places than a numeric has, but only if it is so small that the
/// result is zero anyway.
fn without_hidden_places(mut args: Vec<Expr>) -> Result<Vec<Expr>> {
    let keeps_few = matches!(args[1..], [] | [Expr::Literal(Value::Int(..=MAX_PLACES_KEPT), _)]);
    if let Expr::Cast { input, to: Type::Numeric, .. } = &mut args[0]
        && matches!(input.ty(), Type::Float4 | Type::Float8)
        && keeps_few
    {
        let float = std::mem::replace(&mut **input, Expr::null(Type::Float8));
        **input = call("(zero_if_tiny)", vec![float])?;
    }
    Ok(args)
}

fn is_text_with_other(text: Type, other: Type) -> bool {
    (text.is_string() || text == Type::Unknown) && !matches!((text, other), (Type::Unknown, Type::Bytea | Type::Jsonb))
}

/// The arguments are compared in one type, but the result keeps the scale or width of the first.
fn null_if(args: Vec<Expr>) -> Result<Expr> {
    let first = args[0].ty();
    let second = args[1].ty();
    comparison::comparison_type(first, second).ok_or_else(|| no_such_operator("=", &[first, second]))?;
    // Comparing may hide scales or padding, which the result must still show.
    let args = match (first, second) {
        _ if [first, second].iter().any(|ty| ty.element().is_some()) => unify("NULLIF", args)?,
        (_, Type::Float4) => comparison::alike(CompareOp::Eq, args)?,
        (Type::Numeric | Type::Jsonb | Type::Record(_), _) | (_, Type::Jsonb) => unify("NULLIF", args)?,
        (Type::Char(None), Type::Char(_) | Type::Varchar(_) | Type::Unknown)
        | (Type::Varchar(_) | Type::Unknown, Type::Char(_)) => {
            args.into_iter().map(|arg| coerce(arg, Type::Char(None), Coercion::Implicit)).collect::<Result<_>>()?
        }
        _ => comparison::alike(CompareOp::Eq, args)?,
    };
    let shared = args[0].ty();
    let ty = match first {
        Type::Float4 | Type::Date | Type::Timestamp => first,
        _ if first.is_integer() && (second.is_integer() || second == Type::Unknown) => first,
        _ if shared.is_exact_number() => scale::covering([first]).unwrap_or(shared),
        _ if matches!(shared, Type::Varchar(_)) || second == Type::Text => Type::Text,
        _ => shared,
    };
    coerce(Expr::resolved_call("nullif", args, shared), ty, Coercion::Explicit)
}

fn pass(arg: Expr, parameter: Type) -> Result<Expr> {
    match (arg.ty(), parameter) {
        (Type::Unknown, ANY) => coerce(arg, Type::Text, Coercion::Implicit),
        (_, ANY) => Ok(arg),
        (Type::Unknown, Type::Numeric) => coerce(arg, parameter, Coercion::Implicit).map(fixed_scale),
        (_, Type::Numeric) => Ok(fixed_scale(scale::as_decimal(arg))),
        (ty, _) if family(ty) == parameter => Ok(arg),
        _ => coerce(arg, parameter, Coercion::Implicit),
    }
}

fn is_operator(name: &str) -> bool {
    !name.starts_with(|c: char| c.is_alphanumeric() || c == '_')
}

fn is_preferred(ty: Type) -> bool {
    matches!(ty, Type::Float8 | Type::Oid | Type::Text | Type::TimestampTz | Type::Interval | Type::Bool)
}

/// Keeps the candidates that satisfy the test at the most positions.
fn keep_best<C>(
    candidates: &mut Vec<C>,
    types: &[Type],
    parameter: impl Fn(&C, usize) -> Type,
    test: impl Fn(Type, Type) -> bool,
) {
    let score = |candidate: &C| (0..).zip(types).filter(|&(i, &ty)| test(ty, parameter(candidate, i))).count();
    let best = candidates.iter().map(score).max();
    candidates.retain(|candidate| Some(score(candidate)) == best);
}

/// Whether an argument of one type may be passed for a parameter of another. `Unknown` as a parameter takes any.
pub fn is_passable(ty: Type, parameter: Type) -> bool {
    parameter == ANY || parameter == family(ty) || required(ty, parameter) == Some(Coercion::Implicit)
}

/// Of the overloads that can take these arguments, keeps those that PostgreSQL's rules prefer. `parameter` gives an
/// overload's type for the argument at a position.
pub fn keep_best_overloads<C>(candidates: &mut Vec<C>, types: &[Type], parameter: impl Fn(&C, usize) -> Type) {
    keep_best(candidates, types, &parameter, |ty, parameter| ty != Type::Unknown && family(ty) == parameter);
    keep_best(candidates, types, &parameter, |ty, parameter| {
        ty != Type::Unknown
            && (family(ty) == parameter || is_preferred(parameter) && classify(ty).0 == classify(parameter).0)
    });

    // An unknown is taken for a string if it may be; or else for the preferred type of the one category on offer.
    // If one unknown is offered neither, none is taken for anything.
    let guess = |position: usize| {
        let offered: Vec<Type> = candidates.iter().map(|candidate| parameter(candidate, position)).collect();
        let is_one_category = offered.iter().all(|&ty| classify(ty).0 == classify(offered[0]).0);
        let wanted =
            offered.iter().find(|&&ty| classify(ty).0 == Category::String || is_one_category && is_preferred(ty));
        (is_one_category || wanted.is_some()).then_some((position, wanted.copied()))
    };
    let guesses: Option<Vec<_>> =
        (0..types.len()).filter(|&position| types[position] == Type::Unknown).map(guess).collect();
    for (position, wanted) in guesses.unwrap_or_default() {
        let is_wanted = |candidate: &C| wanted.is_none_or(|wanted| parameter(candidate, position) == wanted);
        if candidates.iter().any(is_wanted) {
            candidates.retain(is_wanted);
        }
    }
    let mut known = types.iter().map(|&ty| family(ty)).filter(|&ty| ty != Type::Unknown);
    if let Some(first) = known.next().filter(|first| candidates.len() > 1 && known.all(|ty| ty == *first)) {
        let is_alike = |candidate: &C| (0..types.len()).all(|i| is_passable(first, parameter(candidate, i)));
        if candidates.iter().filter(|candidate| is_alike(candidate)).count() == 1 {
            candidates.retain(is_alike);
        }
    }
}

pub(super) fn choose(name: &str, types: &[Type]) -> Result<&'static Overload> {
    if (name, types) == ("age", &[Type::Xid]) {
        return Err(model::SqlError::unsupported("the age of a transaction ID"));
    }
    let all = |overload: &Overload, test: &dyn Fn(Type, Type) -> bool| {
        (0..).zip(types).all(|(i, &ty)| test(ty, overload.parameter(i)))
    };
    let mut candidates: Vec<&'static Overload> = overloads(name).iter().map(|it| &**it).collect();
    let fits = |overload: &&Overload| overload.takes(types.len()) && all(overload, &is_passable);
    candidates.retain(fits);
    let mut versions = (OLDEST_SERVED.0..=NEWEST.0).map(FormatVersion);
    if candidates.is_empty()
        && let Some(since) = versions.find(|version| overloads_at(*version, name).iter().any(|it| fits(&&**it)))
    {
        version::require(since, signature(name, types))?;
    }

    // An operator first takes an unknown operand to be of the other's type.
    let known: Vec<Type> = types.iter().map(|&ty| family(ty)).filter(|&ty| ty != Type::Unknown).collect();
    if let (true, [_, _], [known]) = (is_operator(name), types, &known[..])
        && let Some(overload) = candidates.iter().find(|overload| all(overload, &|_, parameter| parameter == *known))
    {
        return Ok(overload);
    }
    keep_best_overloads(&mut candidates, types, |overload, position| overload.parameter(position));
    match candidates[..] {
        [overload] => Ok(overload),
        [] if is_known_but_absent(name, types) => {
            let kind = if is_operator(name) { "operator" } else { "function" };
            Err(SqlError::unsupported(format_args!("{kind} {}", signature(name, types))))
        }
        [] => Err(no_such_function(name, types)),
        _ => {
            let message = match is_operator(name) {
                true => format!("operator is not unique: {}", signature(name, types)),
                false => format!("function {} is not unique", signature(name, types)),
            };
            Err(SqlError::new(SqlState::AMBIGUOUS_FUNCTION, message).hint("You might need to add explicit type casts."))
        }
    }
}

fn signature(name: &str, types: &[Type]) -> String {
    match types {
        [operand] if is_operator(name) => format!("{name} {operand}"),
        [left, right] if is_operator(name) => format!("{left} {name} {right}"),
        _ => format!("{name}({})", types.iter().map(Type::to_string).collect::<Vec<_>>().join(", ")),
    }
}

pub(super) fn no_such_function(name: &str, types: &[Type]) -> SqlError {
    if is_operator(name) {
        return no_such_operator(name, types);
    }
    if let Err(refusal) = check_one_shape(types) {
        return refusal;
    }
    SqlError::new(SqlState::UNDEFINED_FUNCTION, format!("function {} does not exist", signature(name, types)))
        .hint("No function matches the given name and argument types. You might need to add explicit type casts.")
}

pub(super) fn no_such_operator(symbol: &str, types: &[Type]) -> SqlError {
    if let Err(refusal) = check_one_shape(types) {
        return refusal;
    }
    SqlError::new(SqlState::UNDEFINED_FUNCTION, format!("operator does not exist: {}", signature(symbol, types)))
        .hint("No operator matches the given name and argument types. You might need to add explicit type casts.")
}
