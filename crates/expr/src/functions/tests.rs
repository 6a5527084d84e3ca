//! Calls every function and cast with the worst arguments that can be thought of.

use model::numeric::{Long, ten_to};
use model::{Interval, Numeric, Result, SqlState, Type, Value};
use rand::prelude::*;

use super::overload::{ANY, ANY_ARRAY};
use super::*;
use crate::time::{DATES, DAY, TIMESTAMPS};
use crate::{Coercion, Context, Expr, Format, ValueWriter, call, coerce, evaluate_constant};

#[rustfmt::skip]
const TYPES: [Type; 27] = {
    use Type::*;
    [
        Bool, Int2, Int4, Int8, Float4, Float8, Numeric, Decimal { precision: 38, scale: 38 }, Text, Char(Some(3)), Date,
        Time, Timestamp, TimestampTz, Interval, Uuid, Bytea, Oid, Name, InternalChar, Json, Jsonb, Int2Vector, crate::record::ANY_RECORD,
        Type::TEXT_ARRAY,
        Type::INT4_ARRAY, Type::CHAR_ARRAY,
    ]
};

/// Scraps of dates, intervals, templates, patterns and formats.
const SCRAPS: &str = "0 1 9 12 59 2025 99999999999 2147483647 9223372036854775807 - + : . , / é 𝄞 e T Z P % _ \\ \" ( ) \
    [ ] | * ? { } ^ $ # s jan day year week hours ago bc pm j now UTC YYYY Y,YYY MM DD Mon Dy HH MI SSSS MS FF6 TZH \
    IYYY IW IDDD DDD CC J RM RN FM FX TH S V EEEE PR hex base64 epoch millennium julian";

const JSONBS: [&str; 8] =
    ["1", "-0.50", "null", r#""é\n""#, "[]", "{}", r#"[1, ["0"], {"0": null}]"#, r#"{"0": {"1": [true]}, "é": null}"#];
const JSONS: [&str; 4] = [" 1e999999 ", r#""\u0000""#, r#"["\ud800"]"#, r#"{"0":1 , "0" :[ ]}"#];

fn awkward(random: &mut StdRng, ty: Type) -> Value {
    let mut among = |least: i64, most: i64| {
        let choices = [least, least + 1, -1, 0, 1, 2, 12, 40, most - 1, most];
        *choices.map(|value| value.clamp(least, most)).choose(random).unwrap()
    };
    let int32 = |among: &mut dyn FnMut(i64, i64) -> i64| among(i32::MIN.into(), i32::MAX.into());
    match ty {
        Type::Bool => Value::Bool(among(0, 1) == 0),
        Type::Int2 => Value::Int(among(i16::MIN.into(), i16::MAX.into()).into()),
        Type::Int4 => Value::Int(int32(&mut among).into()),
        Type::Int8 => Value::Int(among(i64::MIN, i64::MAX).into()),
        Type::Time => Value::Int(among(0, DAY).into()),
        Type::Date if among(0, 99) == 99 => Value::Int(i32::MAX.into()),
        Type::Date => Value::Int(among(DATES.start, DATES.end - 1).into()),
        Type::Timestamp | Type::TimestampTz if among(0, 99) == 99 => Value::Int(i64::MIN.into()),
        Type::Timestamp | Type::TimestampTz => Value::Int(among(TIMESTAMPS.start, TIMESTAMPS.end - 1).into()),
        Type::Interval => {
            let months = int32(&mut among) as i32;
            let days = int32(&mut among) as i32;
            Value::Interval(Interval { months, days, micros: among(i64::MIN, i64::MAX) })
        }
        Type::Numeric | Type::Decimal { .. } => {
            let nines = 10_i128.pow(among(0, 38) as u32) - 1;
            let mantissa = nines * i128::from(among(-1, 1));
            let scale = among(0, 38) as u8;
            let long =
                Long { units: ten_to(among(0, 400) as u32) * mantissa + among(0, 1), scale: among(0, 1100) as u32 };
            match ty {
                Type::Numeric if among(0, 2) == 2 => Value::Numeric(long.into()),
                Type::Numeric => Value::Numeric(Numeric::new(mantissa, scale)),
                _ => Value::Int(mantissa),
            }
        }
        Type::Float4 => Value::Float((*[0.0, -1.5, f32::MAX, f32::NAN].choose(random).unwrap()).into()),
        Type::Float8 => {
            Value::Float(*[0.0, -1.5, 3e9, 1e-300, f64::MAX, f64::NAN, f64::NEG_INFINITY].choose(random).unwrap())
        }
        _ if let Some(element) = ty.element() => {
            let mut item = |_| if random.random_ratio(1, 5) { Value::Null } else { awkward(random, element) };
            let items: Vec<_> = (0..3).map(&mut item).collect();
            crate::array_value(ty, &items[random.random_range(0..=3)..])
        }
        Type::Oid => Value::Int(among(0, u32::MAX.into()).into()),
        Type::InternalChar => Value::Text("1".to_owned()),
        Type::Json => Value::Text(JSONBS.iter().chain(&JSONS).choose(random).unwrap().to_string()),
        Type::Jsonb => Value::Text(JSONBS.choose(random).unwrap().to_string()),
        Type::Record(_) => {
            let types = [Type::TimestampTz, Type::Jsonb, Type::TEXT_ARRAY];
            let fields = types.map(|ty| Expr::Literal(awkward(random, ty), ty));
            let heading = crate::record_heading(types.map(|ty| ("é", ty, None)));
            evaluate_constant(
                &call("(row)", [heading].into_iter().chain(fields).collect()).unwrap(),
                &Context::default(),
            )
            .unwrap()
        }
        Type::Name => Value::Text("é".repeat(31)),
        Type::Uuid => Value::Bytes(vec![7; 16]),
        Type::Bytea => Value::Bytes((0..among(0, 3)).map(|_| random.random()).collect()),
        Type::Char(_) => Value::Text("é".to_owned()),
        _ => {
            let scraps: Vec<&str> = SCRAPS.split(' ').chain([" "; 8]).collect();
            Value::Text((0..random.random_range(0..7)).map(|_| *scraps.choose(random).unwrap()).collect())
        }
    }
}

fn answers_or_refuses(expr: Result<Expr>, context: &Context) {
    let Ok(expr) = expr else { return };
    let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        let array = evaluate_constant(&expr, context)?.repeat(expr.ty().layout(), 1);
        [Format::Text, Format::Binary].into_iter().try_for_each(|format| {
            ValueWriter::new(&array, expr.ty(), format, context).map(|writer| _ = writer.write(0, &mut Vec::new()))
        })
    }));
    let is_sound = outcome.is_ok_and(|result| result.err().is_none_or(|error| error.state != SqlState::INTERNAL_ERROR));
    assert!(is_sound, "{expr:?}");
}

#[test]
fn no_argument_makes_a_function_panic() {
    let random = &mut StdRng::seed_from_u64(0);
    let context = Context { time_zone: "Pacific/Apia".to_owned(), ..Context::default() };
    // Only the binder can call these, and they trust it for the form of their arguments.
    let trusting = ["(numbered)", "(row)", "(field)", "(key)", "(as_text_array)"];
    for overload in FAMILIES.iter().copied().flatten().filter(|overload| !trusting.contains(&overload.names)) {
        let name = overload.names.split(' ').next().unwrap();
        for _ in 0..if overload.parameters.contains(&Type::Text) { 3000 } else { 300 } {
            let count = overload.parameters.len() - random.random_range(0..=overload.optional);
            let element = *TYPES.choose(random).unwrap();
            let argument = |&parameter: &Type| {
                let ty = match parameter {
                    ANY if overload.takes_arrays() => element,
                    ANY => *TYPES.choose(random).unwrap(),
                    ANY_ARRAY => element.array().unwrap_or(Type::OidVector),
                    _ => parameter,
                };
                Expr::Literal(if random.random_ratio(1, 30) { Value::Null } else { awkward(random, ty) }, ty)
            };
            answers_or_refuses(call(name, overload.parameters[..count].iter().map(argument).collect()), &context);
        }
    }
}

#[test]
fn no_value_makes_a_cast_panic() {
    let random = &mut StdRng::seed_from_u64(0);
    let context = Context { time_zone: "Pacific/Apia".to_owned(), ..Context::default() };
    for (from, to) in TYPES.into_iter().flat_map(|from| TYPES.map(|to| (from, to))) {
        for _ in 0..if from == Type::Text { 30_000 } else { 100 } {
            answers_or_refuses(coerce(Expr::Literal(awkward(random, from), from), to, Coercion::Explicit), &context);
        }
    }
}

/// Each multiplication passes a preemption point, and a watcher is asked at most once at each.
#[test]
fn a_factorial_that_is_too_large_is_refused_before_it_is_computed() {
    let factorial = call("factorial", vec![Expr::bigint(32_178)]).unwrap();
    let looks = std::cell::Cell::new(0);
    let count_look = || {
        looks.set(looks.get() + 1);
        Ok(())
    };
    let evaluate = || evaluate_constant(&factorial, &Context::default());
    let outcome = memory::watching(&count_look, || memory::Account::standalone(1 << 30).guarded(evaluate));
    assert_eq!(outcome.unwrap_err().state, SqlState::NUMERIC_VALUE_OUT_OF_RANGE);
    // The evaluator has points of its own: at its start, at both nodes, and at the row.
    assert!(looks.get() <= 4, "it looked {} times", looks.get());
}

/// The planner's estimates go by meanings, so an overload without its name's meaning would be estimated blindly.
#[test]
fn every_overload_of_these_names_declares_a_meaning() {
    for name in ["%", "~~", "~~*", "!~", "!~*", "!~~", "!~~*", "extract", "date_part", "date_trunc"] {
        let overloads = super::overloads(name);
        assert!(!overloads.is_empty() && overloads.iter().all(|overload| overload.meaning.is_some()), "{name}");
    }
}
