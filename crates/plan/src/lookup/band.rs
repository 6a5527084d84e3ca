//! Finds the range in which a join's condition puts the values of one side, given those of the other.

use expr::{CompareOp, Expr, Meaning, Operator};
use model::{Layout, Type, Value};

use super::{Side, Sides, is_null};

/// One side of a [`Limit`].
#[derive(Clone, Debug, PartialEq)]
pub struct End {
    pub value: Expr,
    /// Both ends have one or neither has. It decides where the values are equal, unless it is NULL at either end.
    pub tie_breaker: Option<TieBreaker>,
    /// The limit does not apply to a row for which any of these is true, as `until IS NULL` is of an open period.
    pub unless: Vec<Expr>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct TieBreaker {
    pub value: Expr,
    pub descending: bool,
}

/// Says that `lower <= upper`, where the two read different sides and have one type.
#[derive(Clone, Debug, PartialEq)]
pub struct Limit {
    pub lower: End,
    pub upper: End,
}

/// Whether a comparison is false of equal values.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Strictness {
    Strict,
    Inclusive,
}

/// At least one of the two is present.
pub struct Band {
    /// Its lower end is of the build side.
    pub floor: Option<Limit>,
    /// Its upper end is of the build side.
    pub ceiling: Option<Limit>,
}

impl Limit {
    pub(super) fn new(lower: &Expr, upper: &Expr) -> Limit {
        let [lower, upper] =
            [lower, upper].map(|value| End { value: expr::as_join_key(value), tie_breaker: None, unless: Vec::new() });
        Limit { lower, upper }
    }

    /// For values that may differ in type.
    pub(super) fn between(lower: Expr, upper: Expr) -> Option<Limit> {
        let Expr::Compare(_, lower, upper) = expr::compare(CompareOp::LtEq, lower, upper).ok()? else { return None };
        Some(Limit::new(&lower, &upper))
    }

    fn values(&self) -> usize {
        1 + usize::from(self.lower.tie_breaker.is_some())
    }

    /// `None` unless the condition says no more and no less than this limit, of two whole numbers, dates or times.
    pub fn strictness_in(&self, condition: &Expr) -> Option<Strictness> {
        let Limit { lower, upper } = self;
        let arms = if let Expr::Or(arms) = condition { arms } else { std::slice::from_ref(condition) };
        let exceptions = || lower.unless.iter().chain(&upper.unless);
        let others: Vec<_> = arms.iter().filter(|arm| exceptions().all(|exception| exception != *arm)).collect();
        let (strictness, low, high) = match others[..] {
            [Expr::Compare(CompareOp::Lt, low, high) | Expr::Compare(CompareOp::Gt, high, low)] => {
                (Strictness::Strict, low, high)
            }
            [Expr::Compare(CompareOp::LtEq, low, high) | Expr::Compare(CompareOp::GtEq, high, low)] => {
                (Strictness::Inclusive, low, high)
            }
            _ => return None,
        };
        let is_same = **low == lower.value
            && **high == upper.value
            && low.ty() == high.ty()
            && matches!(low.ty().layout(), Layout::I16 | Layout::I32 | Layout::I64)
            && lower.tie_breaker.is_none()
            && exceptions().all(|exception| arms.contains(exception));
        is_same.then_some(strictness)
    }

    /// How well it and a limit in the other direction bound one quantity. It is best if they share an end.
    pub fn kinship(&self, other: &Limit) -> u8 {
        let are_alike = |a: &End, b: &End| a.value.columns() == b.value.columns();
        let shares_end = are_alike(&self.lower, &other.upper) || are_alike(&self.upper, &other.lower);
        2 * u8::from(shares_end) + u8::from(self.lower.value.ty() == other.lower.value.ty())
    }
}

impl Sides<'_> {
    pub fn band(self, condition: &Expr) -> Option<Band> {
        let (floors, ceilings): (Vec<_>, Vec<_>) =
            self.limits(condition).into_iter().partition(|limit| self.of(&limit.lower.value) == Some(Side::Build));
        let pairs = floors.iter().flat_map(|floor| ceilings.iter().map(move |ceiling| (floor, ceiling)));
        let (floor, ceiling) = match pairs
            .rev()
            .max_by_key(|(floor, ceiling)| (floor.kinship(ceiling), floor.values() + ceiling.values()))
        {
            Some((floor, ceiling)) => (Some(floor), Some(ceiling)),
            None => (floors.first(), ceilings.first()),
        };
        floor.or(ceiling).map(|_| Band { floor: floor.cloned(), ceiling: ceiling.cloned() })
    }

    /// The limits that hold for each pair of rows for which the condition does.
    pub fn limits(self, condition: &Expr) -> Vec<Limit> {
        let mut limits = Vec::new();
        for conjunct in self.joining_conjuncts(condition) {
            limits.extend(overlap(&conjunct).unwrap_or_else(|| self.limits_of_all(&self.arms(&conjunct))));
        }
        limits.retain(|limit| self.are_opposite(&limit.lower.value, &limit.upper.value));
        limits
    }

    /// An arm that does not imply a limit must be an exception to it, which one side can tell alone.
    fn limits_of_all(self, arms: &[Vec<Expr>]) -> Vec<Limit> {
        let limits_of = |arm: &Vec<Expr>| arm.iter().flat_map(|part| self.stated_by(part)).collect::<Vec<_>>();
        let stated: Vec<_> = arms.iter().map(limits_of).collect();
        let with_exceptions = |stated_limit: &Limit| {
            let Limit { lower, upper } = stated_limit;
            let is_equality = |part: &Expr| match part {
                Expr::Compare(CompareOp::Eq, a, b) => [Limit::new(a, b), Limit::new(b, a)].contains(stated_limit),
                _ => false,
            };
            let is_strict = |part: &Expr| match part {
                Expr::Compare(CompareOp::Lt, a, b) | Expr::Compare(CompareOp::Gt, b, a) => {
                    Limit::new(a, b) == *stated_limit
                }
                _ => false,
            };
            let mut limit = stated_limit.clone();
            let mut tied = Vec::new();
            for (arm, own) in arms.iter().zip(&stated) {
                if !own.contains(stated_limit) && !arm.iter().any(is_equality) {
                    let exception = |end: &End| self.conditions_on(self.of(&end.value)?, arm);
                    // Either side's will do, but a test for NULL is likely to be the rarer.
                    let is_open = |end: &End| {
                        arm.iter().any(|it| matches!(it, Expr::IsNull(_)) && self.of(it) == self.of(&end.value))
                    };
                    match exception(upper).filter(|_| is_open(upper) || !is_open(lower)) {
                        Some(condition) => limit.upper.unless.push(condition),
                        None => limit.lower.unless.push(exception(lower)?),
                    }
                } else if !arm.iter().any(is_strict) {
                    tied.push((arm, own));
                }
            }
            let decides_ties = |second: &&Limit| {
                let ends = [&second.lower, &second.upper];
                let tests = |part: &Expr, end: &End| matches!(part, Expr::IsNull(it) if is_null_with(&end.value, it));
                let is_unknown = |arm: &[Expr]| arm.iter().any(|part| ends.iter().any(|end| tests(part, end)));
                *second != stated_limit
                    && self.are_opposite(&second.lower.value, &second.upper.value)
                    && tied.iter().all(|(arm, own)| own.contains(second) || is_unknown(arm))
                    && ends.iter().all(|end| end.unless.is_empty())
                    && [lower, ends[0]]
                        .iter()
                        .all(|end| !matches!(end.value.ty().layout(), Layout::Bytes | Layout::Numeric))
            };
            if let Some(second) = tied.iter().flat_map(|(_, own)| *own).find(decides_ties).filter(|_| arms.len() > 1) {
                let descending = self.of(&second.lower.value) != self.of(&lower.value);
                let ends = if descending { [&second.upper, &second.lower] } else { [&second.lower, &second.upper] };
                [limit.lower.tie_breaker, limit.upper.tie_breaker] =
                    ends.map(|end| Some(TieBreaker { value: end.value.clone(), descending }));
            }
            Some(limit)
        };
        stated.iter().flatten().filter_map(with_exceptions).collect()
    }

    fn stated_by(self, condition: &Expr) -> Vec<Limit> {
        match condition {
            _ if !self.are_both_in(condition) => Vec::new(),
            Expr::Compare(CompareOp::Lt | CompareOp::LtEq, lower, upper)
            | Expr::Compare(CompareOp::Gt | CompareOp::GtEq, upper, lower) => {
                let mut limits = self.limits_of_difference(lower, upper);
                for low in self.operands_of(Meaning::Greatest, lower) {
                    for high in self.operands_of(Meaning::Least, upper) {
                        if self.are_opposite(low, high) {
                            let mut limit = Limit::new(low, high);
                            // These two functions pass over a NULL.
                            limit.lower.unless.extend((*low != **lower).then(|| is_null(low)));
                            limit.upper.unless.extend((*high != **upper).then(|| is_null(high)));
                            limits.push(limit);
                        }
                    }
                }
                limits
            }
            _ => prefix_of(condition).and_then(|(text, prefix)| starting_with(text, &prefix)).unwrap_or_default(),
        }
    }

    /// The arguments of a call with this meaning that reads both sides. Anything else stands for itself.
    fn operands_of(self, meaning: Meaning, expr: &Expr) -> &[Expr] {
        match expr {
            Expr::Call { function, args, ty }
                if function.meaning() == Some(meaning)
                    && self.are_both_in(expr)
                    && args.iter().all(|arg| arg.ty() == *ty) =>
            {
                args
            }
            _ => std::slice::from_ref(expr),
        }
    }
}

/// Whether a value is NULL wherever another is.
fn is_null_with(value: &Expr, other: &Expr) -> bool {
    value == other || other.as_column().is_some_and(|column| value.is_null_when(&|id| id == column.id))
}

/// A text, and what the condition says that it starts with.
fn prefix_of(condition: &Expr) -> Option<(&Expr, Expr)> {
    fn beginning_of(part: &Expr) -> Option<&Expr> {
        let Expr::Call { function, args, .. } = part else { return None };
        match (function.meaning()?, &args[..]) {
            (Meaning::Left, [text, _]) | (Meaning::Substring, [text, Expr::Literal(Value::Int(1), _), _]) => Some(text),
            _ => None,
        }
    }
    let (text, prefix) = match condition {
        Expr::Call { function, args, .. } => match (function.meaning()?, &args[..]) {
            (Meaning::Like, [text, pattern]) if !starts_with_wildcard(pattern) => {
                (text, expr::call("(fixed_prefix)", vec![pattern.clone()]).ok()?)
            }
            (Meaning::StartsWith, [text, prefix]) => (text, prefix.clone()),
            _ => return None,
        },
        Expr::Compare(CompareOp::Eq, a, b) => {
            [(a, b), (b, a)].into_iter().find_map(|(part, prefix)| Some((beginning_of(part)?, Expr::clone(prefix))))?
        }
        _ => return None,
    };
    // The blanks that pad a `char(n)` count for LIKE, and not in its order.
    let is_plain = |it: &Expr| matches!(it.ty(), Type::Text | Type::Varchar(_));
    (is_plain(text) && is_plain(&prefix)).then_some((text, prefix))
}

fn starts_with_wildcard(pattern: &Expr) -> bool {
    match pattern {
        Expr::Literal(Value::Text(text), _) => text.starts_with(['%', '_']),
        Expr::Call { function, args, .. }
            if function.operator() == Some(Operator::Concatenate) || function.meaning() == Some(Meaning::Concat) =>
        {
            starts_with_wildcard(&args[0])
        }
        _ => false,
    }
}

fn starting_with(text: &Expr, prefix: &Expr) -> Option<Vec<Limit>> {
    let successor = expr::call("(successor)", vec![prefix.clone()]).ok()?;
    let mut ceiling = Limit::new(text, &successor);
    ceiling.upper.unless.push(is_null(&successor));
    Some(vec![Limit::new(prefix, text), ceiling])
}

/// OVERLAPS is a CASE on the starts of two periods. In each branch the later start is before some period's end, so that
/// neither period starts after the other has ended.
fn overlap(condition: &Expr) -> Option<Vec<Limit>> {
    use CompareOp::{Eq, Gt, Lt};
    let Expr::Case { branches, otherwise } = condition else { return None };
    let [(Expr::Compare(Gt, a, b), if_later), (second, if_earlier), (third, _)] = &branches[..] else { return None };
    let compares = |test: &Expr, op| *test == Expr::Compare(op, a.clone(), b.clone());
    let starts_within = |test: &Expr, own: &[Expr], other: &[Expr]| {
        let Expr::Or(arms) = test else { return false };
        let is_of = |end: &Expr, ends: &[Expr]| arguments_of(Meaning::Greatest, end) == Some(ends);
        let is_own = |it: &Expr| is_of(it, own) || arguments_of(Meaning::Least, it) == Some(own);
        arms.iter().all(|arm| matches!(arm, Expr::Compare(Lt, early, late) if is_own(early) && is_of(late, other)))
    };
    let ends = [arguments_of(Meaning::Least, a)?, arguments_of(Meaning::Least, b)?];
    let is_overlap = compares(second, Lt)
        && compares(third, Eq)
        && matches!(**otherwise, Expr::Literal(Value::Null, _))
        && [a, b].iter().all(|start| !matches!(***start, Expr::Case { .. }))
        && starts_within(if_later, ends[0], ends[1])
        && starts_within(if_earlier, ends[1], ends[0]);
    let limit = |(own, other): (&[Expr], &[Expr])| {
        Limit::between(expr::call("least", own.to_vec()).ok()?, expr::call("greatest", other.to_vec()).ok()?)
    };
    is_overlap.then(|| [(ends[0], ends[1]), (ends[1], ends[0])].into_iter().map(limit).collect())?
}

/// The arguments of a call with this meaning, if the expression is that call wherever it is not NULL.
fn arguments_of(meaning: Meaning, expr: &Expr) -> Option<&[Expr]> {
    match expr {
        Expr::Call { function, args, .. } if function.meaning() == Some(meaning) => Some(args),
        Expr::Case { branches, otherwise } => match (&branches[..], &**otherwise) {
            ([(_, known)], Expr::Literal(Value::Null, _)) => arguments_of(meaning, known),
            _ => None,
        },
        _ => None,
    }
}
