//! Computes a `Numeric` as two cheap values: a `Decimal`, and the scale with which PostgreSQL would show it.
//!
//! `coalesce(tip, 0) + coalesce(bonus, 0)` has the value of the same sum of `Decimal`s. Its scale is the same expression
//! over its operands' scales, with the greater of two in the place of their sum. Only what can see the scale puts the
//! two together again. A comparison, or a cast to a number, reads the value alone.
//!
//! Invariant: the scale is NULL exactly where the value is. The value has no digit beyond that scale.

use model::{Type, Value};

use super::scale::{covering, fixed_scale};
use super::{Coercion, coerce, compare, in_list};
use crate::functions::Meaning;
use crate::functions::cast::fixed_scale_of;
use crate::functions::scales::{SCALE, SCALE_OF_PRODUCT, SCALE_OF_SUM, WITH_SCALE};
use crate::type_properties::digits;
use crate::{ColumnId, CompareOp, Expr, Function};

/// Some operands appear in both halves, so nesting could double an expression again and again.
const MAX_NODES: usize = 1000;

/// A magnitude that a column's values stay within, if one is known that is less than its type allows.
pub type Bounds<'a> = &'a dyn Fn(ColumnId) -> Option<f64>;

#[derive(Clone)]
pub struct Scaled {
    /// A `Decimal`.
    pub value: Expr,
    /// An `Int2`. Without one, every row shows the scale of the value's type.
    pub scale: Option<Expr>,
}

impl Scaled {
    /// The halves of a `Decimal`, a constant, or what [`Self::into_numeric`] gave.
    pub fn of(expr: &Expr) -> Option<Scaled> {
        let value = match expr {
            _ if let Some(args) = expr.arguments_of(Meaning::WithScale) => {
                return Some(Scaled { value: args[0].clone(), scale: Some(args[1].clone()) });
            }
            Expr::Literal(Value::Null, Type::Numeric) => Expr::null(Type::Decimal { precision: 1, scale: 0 }),
            Expr::Literal(..) | Expr::Cast { .. } => fixed_scale(expr.clone()),
            _ if expr.ty() == Type::Numeric => return None,
            _ => expr.clone(),
        };
        let may_be_copied = !value.is_volatile() && !value.needs_coordinator();
        (matches!(value.ty(), Type::Decimal { .. }) && may_be_copied).then_some(Scaled { value, scale: None })
    }

    pub fn into_numeric(self) -> Expr {
        match self.scale {
            Some(scale) => Expr::resolved_call(WITH_SCALE, vec![self.value, scale], Type::Numeric),
            None => Expr::Cast { input: Box::new(self.value), to: Type::Numeric, explicit: false },
        }
    }

    /// The scale of the value's type, which is the most that any row shows.
    pub fn held_scale(&self) -> u8 {
        fixed_scale_of(self.value.ty()).expect("the value is a decimal")
    }

    /// The scale of each row.
    pub fn shown_scale(&self) -> Expr {
        match (&self.scale, &self.value) {
            (Some(scale), _) => scale.clone(),
            (None, Expr::Literal(Value::Null, _)) => Expr::null(Type::Int2),
            (None, Expr::Literal(..)) => Expr::Literal(Value::Int(self.held_scale().into()), Type::Int2),
            (None, value) => scale_call(SCALE, vec![value.clone()]),
        }
    }

    /// Gives alternatives one type. Either all have a scale afterwards, or none needs one.
    pub fn unify(alternatives: Vec<Scaled>) -> Option<Vec<Scaled>> {
        let is_null = |it: &Scaled| matches!(it.value, Expr::Literal(Value::Null, _));
        let ty = covering(alternatives.iter().filter(|it| !is_null(it)).map(|it| it.value.ty()))?;
        let is_uniform = |it: &Scaled| is_null(it) || it.scale.is_none() && Some(it.held_scale()) == fixed_scale_of(ty);
        let needs_scales = !alternatives.iter().all(is_uniform);
        let widen = |it: Scaled| {
            let scale = needs_scales.then(|| it.shown_scale());
            Some(Scaled { value: coerce(it.value, ty, Coercion::Implicit).ok()?, scale })
        };
        alternatives.into_iter().map(widen).collect()
    }
}

fn scale_call(name: &str, args: Vec<Expr>) -> Expr {
    Expr::resolved_call(name, args, Type::Int2)
}

/// Rewrites whatever in an expression can be computed from `Decimal`s. It keeps its type, its values and their scales.
pub fn split_scales(expr: &mut Expr, bounds: Bounds) {
    expr.children_mut().into_iter().for_each(|child| split_scales(child, bounds));
    let is_numeric = |expr: &Expr| expr.ty() == Type::Numeric;
    if !expr.children().into_iter().any(is_numeric) {
        return;
    }
    let rewritten = match is_numeric(expr) {
        true => split(expr, bounds).map(Scaled::into_numeric).filter(is_safe_to_copy),
        false => by_values(expr),
    };
    if let Some(rewritten) = rewritten {
        *expr = rewritten;
    }
}

fn is_safe_to_copy(expr: &Expr) -> bool {
    let mut nodes = 0;
    expr.visit(&mut |_| nodes += 1);
    nodes <= MAX_NODES && !expr.is_volatile() && !expr.needs_coordinator()
}

/// A node that cannot see the scales of its operands, on their values alone.
fn by_values(expr: &Expr) -> Option<Expr> {
    let value = |operand: &Expr| Some(Scaled::of(operand)?.value);
    match expr {
        Expr::Compare(op, left, right) => compare(*op, value(left)?, value(right)?).ok(),
        Expr::InList(sought, items) => in_list(value(sought)?, items.iter().map(value).collect::<Option<_>>()?).ok(),
        Expr::IsNull(operand) => Some(Expr::IsNull(Box::new(value(operand)?))),
        Expr::Cast { input, to, explicit } if to.is_exact_number() || *to == Type::Float8 => {
            Some(Expr::Cast { input: Box::new(value(input)?), to: *to, explicit: *explicit })
        }
        Expr::Call { function, args, ty } if expr.meaning() == Some(Meaning::Rounding) => {
            let args = [value(&args[0])?].into_iter().chain(args[1..].iter().cloned()).collect();
            Some(Expr::Call { function: function.clone(), args, ty: *ty })
        }
        _ => None,
    }
}

/// The halves of a `Numeric` whose operands have been split.
fn split(expr: &Expr, bounds: Bounds) -> Option<Scaled> {
    match expr {
        Expr::Coalesce(args) => choice(args, Expr::Coalesce),
        Expr::Case { branches, otherwise } => {
            let results = branches.iter().map(|(_, then)| then).chain([&**otherwise]);
            choice(results, |results| case(branches.iter().map(|(when, _)| when.clone()), results))
        }
        Expr::Call { function, args, .. } => match expr.meaning()? {
            Meaning::FirstOrNull => {
                let first = Scaled::of(&args[0])?;
                let is_equal = compare(CompareOp::Eq, first.value.clone(), Scaled::of(&args[1])?.value).ok()?;
                let unless_equal = |half: Expr| case([is_equal.clone()], vec![Expr::null(half.ty()), half]);
                Some(Scaled { value: unless_equal(first.value), scale: first.scale.map(unless_equal) })
            }
            Meaning::Greatest | Meaning::Least => extreme(function, args),
            meaning @ (Meaning::NumericSum | Meaning::NumericProduct | Meaning::NumericWithSign) => {
                arithmetic(function, meaning, args)
                    .filter(|result| fits(bound(&result.value, bounds), result.held_scale()))
            }
            _ => None,
        },
        _ => None,
    }
}

/// The last result is the ELSE.
fn case(conditions: impl IntoIterator<Item = Expr>, mut results: Vec<Expr>) -> Expr {
    let otherwise = Box::new(results.pop().expect("there is an ELSE"));
    Expr::Case { branches: conditions.into_iter().zip(results).collect(), otherwise }
}

/// The values of alternatives in one type, and their scales if those differ.
fn halves<'a>(alternatives: impl IntoIterator<Item = &'a Expr>) -> Option<(Vec<Expr>, Option<Vec<Expr>>)> {
    let alternatives = Scaled::unify(alternatives.into_iter().map(Scaled::of).collect::<Option<_>>()?)?;
    let (values, scales): (Vec<_>, Vec<_>) = alternatives.into_iter().map(|it| (it.value, it.scale)).unzip();
    Some((values, scales.into_iter().collect()))
}

fn choice<'a>(alternatives: impl IntoIterator<Item = &'a Expr>, choose: impl Fn(Vec<Expr>) -> Expr) -> Option<Scaled> {
    let (values, scales) = halves(alternatives)?;
    Some(Scaled { value: choose(values), scale: scales.map(choose) })
}

/// Of equal arguments, the first is the result.
fn extreme(function: &Function, args: &[Expr]) -> Option<Scaled> {
    let (values, scales) = halves(args)?;
    let value = function.call(values.clone()).ok()?;
    let is_result = |arg: &Expr| Expr::Compare(CompareOp::Eq, Box::new(arg.clone()), Box::new(value.clone()));
    let scale = scales.map(|scales| case(values.iter().map(is_result), scales));
    Some(Scaled { value, scale })
}

fn arithmetic(function: &Function, meaning: Meaning, args: &[Expr]) -> Option<Scaled> {
    let mut args: Vec<Scaled> = args.iter().map(Scaled::of).collect::<Option<_>>()?;
    let value = function.call(args.iter().map(|arg| arg.value.clone()).collect()).ok()?;
    let held = fixed_scale_of(value.ty())?;
    let scales = || args.iter().map(Scaled::shown_scale).collect();
    let scale = match meaning {
        _ if args.iter().all(|arg| arg.scale.is_none()) => None,
        Meaning::NumericSum if args.iter().any(|arg| arg.scale.is_none() && arg.held_scale() == held) => None,
        Meaning::NumericSum => Some(scale_call(SCALE_OF_SUM, scales())),
        Meaning::NumericProduct => Some(scale_call(SCALE_OF_PRODUCT, scales())),
        _ => args.pop()?.scale,
    };
    Some(Scaled { value, scale })
}

/// Whether a `Decimal` of this scale holds any number up to the bound. Beyond that it fails, and a `Numeric` does not.
pub fn fits(bound: f64, scale: u8) -> bool {
    bound < 0.99 * 10f64.powi(i32::from(Type::MAX_PRECISION) - i32::from(scale))
}

/// A magnitude that the values of an integer or a `Decimal` stay within.
pub fn bound(expr: &Expr, bounds: Bounds) -> f64 {
    let Some((whole, scale)) = digits(expr.ty()) else { return f64::INFINITY };
    let of = |operand: &Expr| bound(operand, bounds);
    let derived = match expr {
        Expr::Column(column) => bounds(column.id),
        Expr::Literal(value, _) => Some(value.as_int().unwrap_or(0).unsigned_abs() as f64 / 10f64.powi(scale.into())),
        Expr::Cast { input, .. } => Some(of(input) + 1.0),
        Expr::Coalesce(args) => args.iter().map(of).reduce(f64::max),
        Expr::Case { branches, otherwise } => Some(branches.iter().map(|it| of(&it.1)).fold(of(otherwise), f64::max)),
        Expr::Call { args, .. } => match expr.meaning() {
            Some(Meaning::NumericSum | Meaning::NumericWithSign) => Some(args.iter().map(of).sum()),
            Some(Meaning::NumericProduct) => Some(args.iter().map(of).product()),
            Some(Meaning::Greatest | Meaning::Least | Meaning::FirstOrNull) => args.iter().map(of).reduce(f64::max),
            Some(Meaning::Rounding) => Some(2.0 * of(&args[0]) + 1.0),
            _ => None,
        },
        _ => None,
    };
    derived.unwrap_or(f64::INFINITY).min(10f64.powi(whole.into()))
}
