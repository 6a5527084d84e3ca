//! Computes what is constant, and puts conditions in the shape that a planner looks for: NOT pushed down to the
//! comparisons, AND and OR flat, and whatever all arms of an OR demand brought out in front of it.
//!
//! Invariant: the result has the same type as the original, and the same value for every row that had one.

use model::{Rule, Rules, Type, Value};

use crate::context::Clock;
use crate::eval::constant_value;
use crate::functions::Meaning;
use crate::typing::bare_operand;
use crate::{CompareOp, Context, Expr, is_lossless_cast, periods, row_lists};

/// A longer constant is cheaper to compute on each segment than to send there.
const MAX_FOLDED_BYTES: usize = 64 << 10;

/// A part that would fail is left to fail when it is run, if it ever is.
pub fn simplify(mut expr: Expr, context: &Context) -> Expr {
    if let Ok(clock) = Clock::new(context) {
        simplify_in_place(&mut expr, &clock);
    }
    expr
}

fn simplify_in_place(expr: &mut Expr, clock: &Clock) {
    expr.children_mut().into_iter().for_each(|child| simplify_in_place(child, clock));
    *expr = folded(expr, clock).unwrap_or_else(|| rewrite(std::mem::replace(expr, Expr::TRUE), clock));
}

fn is_literal(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(..))
}

fn is_null(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(Value::Null, _))
}

fn is_foldable(expr: &Expr) -> bool {
    let is_leaf = matches!(expr, Expr::Column(_) | Expr::Literal(..) | Expr::Parameter(..));
    !is_leaf && expr.children().into_iter().all(is_literal) && !expr.is_volatile() && !expr.may_never_end()
}

/// Whether it holds a constant such as `1/0`. PostgreSQL computes that before it finds the value to be unneeded, so a
/// NULL beside it, or a later operand of AND or OR, must not hide the error.
fn has_failing_constant(expr: &Expr, clock: &Clock) -> bool {
    let mut fails = false;
    expr.visit(&mut |part| fails = fails || is_foldable(part) && constant_value(part, clock).is_err());
    fails
}

fn folded(expr: &Expr, clock: &Clock) -> Option<Expr> {
    if !is_foldable(expr) || !clock.rules.is_enabled(Rule::ConstantFolding) {
        return None;
    }
    match constant_value(expr, clock).ok()? {
        Value::Text(text) if text.len() > MAX_FOLDED_BYTES => None,
        Value::Bytes(bytes) if bytes.len() > MAX_FOLDED_BYTES => None,
        value => {
            clock.rules.record(Rule::ConstantFolding);
            Some(Expr::Literal(value, expr.ty()))
        }
    }
}

/// The `x` of `round(x::numeric, 2)`, which is how PostgreSQL has one round a float.
fn rounded_float(expr: &Expr) -> Option<&Expr> {
    let Expr::Call { args, ty: Type::Decimal { .. }, .. } = expr else { return None };
    let ([Expr::Cast { input, to: Type::Numeric, .. }]
    | [Expr::Cast { input, to: Type::Numeric, .. }, Expr::Literal(Value::Int(0..), _)]) = &args[..]
    else {
        return None;
    };
    (input.ty() == Type::Float8 && expr.meaning() == Some(Meaning::Rounding)).then_some(input)
}

/// Simplifies one node, whose children are simple already.
fn rewrite(expr: Expr, clock: &Clock) -> Expr {
    let ty = expr.ty();
    let rules = &clock.rules;
    match expr {
        Expr::Not(operand) if has_negation(&operand) && rules.try_fire(Rule::NegationPushdown) => negate(*operand),
        Expr::And(parts) => simplify_connective(parts, false, clock),
        // The mark was only for the binder, and would hide a column from every rule.
        Expr::Call { function, mut args, .. } if function.meaning() == Some(Meaning::Collate) && args[0].ty() == ty => {
            args.swap_remove(0)
        }
        Expr::Or(parts) => factor(simplify_connective(parts, true, clock), rules),
        Expr::Cast { input, to, .. } if input.ty() == to && rules.try_fire(Rule::CastUnwrapping) => *input,
        Expr::IsNull(operand) => match *operand {
            Expr::Cast { input, to, .. }
                if is_lossless_cast(input.ty(), to) && rules.try_fire(Rule::CastUnwrapping) =>
            {
                Expr::IsNull(input)
            }
            operand => Expr::IsNull(Box::new(operand)),
        },
        Expr::Call { function, args, .. }
            if args.iter().any(is_null)
                && function.is_strict()
                && !args.iter().any(|arg| has_failing_constant(arg, clock))
                && rules.try_fire(Rule::NullPropagation) =>
        {
            Expr::null(ty)
        }
        _ if let Some(float) = rounded_float(&expr)
            && rules.try_fire(Rule::RoundedFloatCast) =>
        {
            Expr::Cast { input: Box::new(float.clone()), to: ty, explicit: true }
        }
        Expr::Compare(op, left, right)
            if (is_null(&left) || is_null(&right))
                && !has_failing_constant(&left, clock)
                && !has_failing_constant(&right, clock)
                && rules.try_fire(Rule::NullPropagation) =>
        {
            match op {
                CompareOp::NotDistinct => Expr::IsNull(if is_null(&left) { right } else { left }),
                _ => Expr::null(Type::Bool),
            }
        }
        Expr::Compare(..) | Expr::InList(..) => {
            let bare = bare_operand(expr, clock.zone.fixed_offset(), rules);
            match periods::as_range(&bare, clock.zone.fixed_offset() == Some(0)) {
                Some(bounds) if rules.try_fire(Rule::PeriodToRange) => {
                    connect(bounds.into_iter().map(|bound| rewrite(bound, clock)).collect(), false)
                }
                _ => bare,
            }
        }
        Expr::Case { mut branches, mut otherwise }
            if branches.iter().any(|(when, _)| is_literal(when)) && rules.try_fire(Rule::DeadBranchElimination) =>
        {
            branches.retain(|(when, _)| !is_literal(when) || *when == Expr::TRUE);
            if let Some(certain) = branches.iter().position(|(when, then)| *when == Expr::TRUE && then.ty() == ty) {
                *otherwise = branches.swap_remove(certain).1;
                branches.truncate(certain);
            }
            if branches.is_empty() { *otherwise } else { Expr::Case { branches, otherwise } }
        }
        Expr::Coalesce(mut args)
            if args.iter().all(|arg| arg.ty() == ty)
                && has_dead_argument(&args)
                && rules.try_fire(Rule::DeadBranchElimination) =>
        {
            args.retain(|arg| !is_null(arg));
            args.truncate(args.iter().position(is_literal).map_or(args.len(), |last| last + 1));
            if args.len() > 1 { Expr::Coalesce(args) } else { args.pop().unwrap_or(Expr::null(ty)) }
        }
        other => other,
    }
}

/// Whether COALESCE has an argument that is never its result, or has no choice to make.
fn has_dead_argument(args: &[Expr]) -> bool {
    args.split_last()
        .is_none_or(|(last, earlier)| earlier.is_empty() || is_null(last) || earlier.iter().any(is_literal))
}

/// Whether [`negate`] can do better than to put NOT in front.
fn has_negation(expr: &Expr) -> bool {
    match expr {
        Expr::Compare(op, ..) => op.negated().is_some(),
        _ => matches!(expr, Expr::Literal(..) | Expr::Not(_) | Expr::And(_) | Expr::Or(_)),
    }
}

fn negate(expr: Expr) -> Expr {
    match expr {
        Expr::Literal(Value::Bool(value), ty) => Expr::Literal(Value::Bool(!value), ty),
        Expr::Literal(Value::Null, _) => expr,
        Expr::Not(operand) => *operand,
        Expr::And(parts) => connect(parts.into_iter().map(negate).collect(), true),
        Expr::Or(parts) => connect(parts.into_iter().map(negate).collect(), false),
        Expr::Compare(op, left, right) => match op.negated() {
            Some(opposite) => Expr::Compare(opposite, left, right),
            None => Expr::Not(Box::new(Expr::Compare(op, left, right))),
        },
        other => Expr::Not(Box::new(other)),
    }
}

fn simplify_connective(parts: Vec<Expr>, decisive: bool, clock: &Clock) -> Expr {
    let rules = &clock.rules;
    let lookups = rules.is_enabled(Rule::EqualitiesToList).then(|| row_lists::as_lookups(&parts, !decisive, clock));
    let parts = lookups.flatten().inspect(|_| rules.record(Rule::EqualitiesToList)).unwrap_or(parts);
    let decider =
        parts.iter().position(|part| matches!(part, Expr::Literal(Value::Bool(value), _) if *value == decisive));
    let fails_first = parts[..decider.unwrap_or(0)].iter().any(|part| has_failing_constant(part, clock));
    if fails_first || !rules.is_enabled(Rule::BooleanSimplification) {
        return if decisive { Expr::Or(parts) } else { Expr::And(parts) };
    }
    let count = parts.len();
    let connected = connect(parts, decisive);
    if !matches!((&connected, decisive), (Expr::And(kept), false) | (Expr::Or(kept), true) if kept.len() == count) {
        rules.record(Rule::BooleanSimplification);
    }
    connected
}

/// OR if true is the value that decides, AND if false is.
fn connect(parts: Vec<Expr>, decisive: bool) -> Expr {
    let constant = |value| Expr::Literal(Value::Bool(value), Type::Bool);
    let mut flat = Vec::with_capacity(parts.len());
    for part in parts {
        match (part, decisive) {
            (Expr::And(inner), false) | (Expr::Or(inner), true) => flat.extend(inner),
            (Expr::Literal(Value::Bool(value), _), _) if value == decisive => return constant(decisive),
            (Expr::Literal(Value::Bool(_), _), _) => {}
            (other, _) => flat.push(other),
        }
    }
    let mut seen = hashbrown::HashSet::new();
    let is_new: Vec<bool> = flat.iter().map(|part| seen.insert(part) || part.is_volatile()).collect();
    drop(seen);
    let mut parts: Vec<Expr> =
        flat.into_iter().zip(is_new).filter_map(|(part, is_new)| is_new.then_some(part)).collect();
    match parts.len() {
        0 | 1 => parts.pop().unwrap_or(constant(!decisive)),
        _ if decisive => Expr::Or(parts),
        _ => Expr::And(parts),
    }
}

/// `(a AND b) OR (a AND c)` becomes `a AND (b OR c)`, which may bring a join's key to light.
fn factor(expr: Expr, rules: &Rules) -> Expr {
    fn conjuncts(arm: &Expr) -> &[Expr] {
        if let Expr::And(parts) = arm { parts } else { std::slice::from_ref(arm) }
    }
    let Expr::Or(arms) = expr else { return expr };
    // A conjunct that can fail may be guarded by one before it, and must then stay behind that one.
    let is_shared = |part: &&Expr| {
        let is_unguarded = || !part.can_fail() || arms.iter().all(|arm| conjuncts(arm).first() == Some(part));
        arms.iter().all(|arm| conjuncts(arm).contains(part)) && !part.is_volatile() && is_unguarded()
    };
    let mut shared: Vec<Expr> = arms.first().into_iter().flat_map(conjuncts).filter(is_shared).cloned().collect();
    if shared.is_empty() || !rules.try_fire(Rule::CommonConjunctFactoring) {
        return Expr::Or(arms);
    }
    let rest = |arm: Expr| Expr::all(arm.into_conjuncts().into_iter().filter(|part| !shared.contains(part)).collect());
    let rest = connect(arms.into_iter().map(rest).collect(), true);
    shared.push(rest);
    connect(shared, false)
}
