//! What each aggregate means, written as plainly as possible, for tests to compare with.

use expr::{Aggregate, AggregateFunction, Expr};
use model::{Interval, Type, Value};

use crate::rowset::samples::{Row, ascending, compare, position};

/// The type that the binder would give a function of this argument, if there is such a function.
pub fn result_type(function: AggregateFunction, argument: Type) -> Option<Type> {
    use AggregateFunction::*;
    match (function, argument) {
        (Count, _) | (Sum, Type::Int2 | Type::Int4) => Some(Type::Int8),
        (Sum, Type::Int8) => Some(Type::Decimal { precision: 38, scale: 0 }),
        (Sum, Type::Decimal { scale, .. }) => Some(Type::Decimal { precision: 38, scale }),
        (Sum, Type::Bool | Type::Text | Type::Bytea) => None,
        (BitAnd | BitOr, _) => argument.is_integer().then_some(argument),
        (StringAgg, _) => matches!(argument, Type::Text | Type::Bytea).then_some(argument),
        (PercentileCont, _) => (argument == Type::Float8).then_some(argument),
        _ => Some(argument),
    }
}

pub fn evaluate(expr: &Expr, row: &Row) -> Value {
    if let Expr::Literal(value, _) = expr { value.clone() } else { row[position(expr)].clone() }
}

pub fn aggregate(aggregate: &Aggregate, rows: &[&Row]) -> Value {
    use AggregateFunction::*;
    let Aggregate { function, args, distinct, filter, order_by, .. } = aggregate;
    let is_ordered_set = matches!(function, PercentileCont | PercentileDisc | Mode);
    let value = if is_ordered_set { &order_by[0].expr } else { args.first().unwrap_or(&Expr::TRUE) };
    let admits = |row: &Row| filter.as_ref().is_none_or(|filter| evaluate(filter, row) == Value::Bool(true));
    let mut rows: Vec<&Row> =
        rows.iter().copied().filter(|row| admits(row) && !evaluate(value, row).is_null()).collect();
    if *distinct {
        let by_value = [ascending(value.as_column().unwrap())];
        rows.sort_by(|a, b| compare(a, b, &by_value));
        rows.dedup_by(|a, b| compare(a, b, &by_value).is_eq());
    }
    rows.sort_by(|a, b| compare(a, b, order_by));
    let values: Vec<Value> = rows.iter().map(|row| evaluate(value, row)).collect();
    if values.is_empty() && *function != Count {
        return Value::Null;
    }
    let order = |a: &&Value, b: &&Value| a.compare(b).unwrap();
    let integers = || values.iter().map(|value| value.as_int().unwrap());
    let float = |value: &Value| if let Value::Float(float) = value { *float } else { unreachable!() };
    let fraction = || float(&evaluate(&args[0], rows[0]));
    match function {
        Count => Value::Int(values.len() as i128),
        Sum => values.iter().cloned().reduce(add).unwrap(),
        Min | AnyValue => values.iter().min_by(order).unwrap().clone(),
        Max => values.iter().max_by(order).unwrap().clone(),
        BitAnd => Value::Int(integers().fold(!0, |a, b| a & b)),
        Moments | PowerSums => unreachable!("the SQL scripts compare it with PostgreSQL"),
        BitOr => Value::Int(integers().fold(0, |a, b| a | b)),
        StringAgg | ArrayAgg => {
            let delimiters = rows.iter().map(|row| evaluate(&args[1], row));
            values
                .iter()
                .zip(delimiters)
                .flat_map(|(value, delimiter)| [delimiter, value.clone()])
                .skip(1)
                .reduce(add)
                .unwrap()
        }
        PercentileDisc => values[((fraction() * values.len() as f64).ceil() as usize).max(1) - 1].clone(),
        PercentileCont => {
            let place = fraction() * (values.len() - 1) as f64;
            let below = float(&values[place.floor() as usize]);
            let above = float(&values[place.ceil() as usize]);
            Value::Float(if place.fract() == 0.0 { below } else { below + place.fract() * (above - below) })
        }
        Mode => values.chunk_by(|a, b| order(&a, &b).is_eq()).rev().max_by_key(|run| run.len()).unwrap()[0].clone(),
    }
}

fn add(a: Value, b: Value) -> Value {
    match (a, b) {
        (a, Value::Null) => a,
        (Value::Int(a), Value::Int(b)) => Value::Int(a + b),
        (Value::Float(a), Value::Float(b)) => Value::Float(a + b),
        (Value::Numeric(a), Value::Numeric(b)) => {
            let mut sum = a.long().into_owned();
            sum.add(&b.long());
            Value::Numeric(sum.into())
        }
        (Value::Interval(a), Value::Interval(b)) => Value::Interval(Interval {
            months: a.months + b.months,
            days: a.days + b.days,
            micros: a.micros + b.micros,
        }),
        (Value::Text(a), Value::Text(b)) => Value::Text(a + &b),
        (Value::Bytes(a), Value::Bytes(b)) => Value::Bytes([a, b].concat()),
        terms => unreachable!("{terms:?} cannot be added"),
    }
}
