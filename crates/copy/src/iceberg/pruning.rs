//! Rules out manifests and files by their partitions, and files by the bounds of their columns.
//!
//! Each of those gives an [`Extent`] of one column. Whatever is not understood rules out nothing.

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashMap};

use expr::{Coercion, Column, CompareOp, Context, Expr};
use jiff::civil::Date;
use model::{Type, Value};
use parking_lot::Mutex;

use super::manifests::Record;
use super::metadata::{Metadata, PartitionField};
use super::types::Kind;
use crate::names::best_matches;
use crate::{FilteredReader, FolderFilter};

const MICROSECONDS_AN_HOUR: i128 = 3_600_000_000;
/// Each file is put to every part of a test, so a longer AND or OR is replaced by a weaker one.
const MAX_PARTS: usize = 256;
/// The milliseconds from 1970 to the year 10000.
const MAX_MILLISECONDS: i128 = 253_402_300_800_000;

/// A condition that every wanted row passes.
pub(super) enum Test {
    All(Vec<Test>),
    Any(Vec<Test>),
    Column(i64, Kind, ColumnTest),
}

pub(super) enum ColumnTest {
    /// Never by equality.
    Compare(CompareOp, Value),
    OneOf(ValueSet),
    IsNull,
    IsNotNull,
}

/// The values that a column may equal, in order.
pub(super) struct ValueSet {
    values: Vec<Value>,
    /// The buckets that have them, by the number of buckets. `None` if that is not certain for some value.
    buckets: Mutex<HashMap<u32, Option<Vec<Value>>>>,
}

fn sorted(mut values: Vec<Value>) -> Vec<Value> {
    values.sort_by(|one, other| one.compare(other).unwrap_or(Ordering::Equal));
    values
}

impl ValueSet {
    fn test(id: i64, kind: Kind, values: Vec<Value>) -> Test {
        Test::Column(id, kind, ColumnTest::OneOf(Self { values: sorted(values), buckets: Mutex::default() }))
    }

    fn may_be_in_buckets(&self, kind: Kind, count: u32, extent: &Extent) -> bool {
        let bucket = |value| kind.bucket(value, count).map(Value::Int);
        let mut known = self.buckets.lock();
        let buckets =
            known.entry(count).or_insert_with(|| self.values.iter().map(bucket).collect::<Option<_>>().map(sorted));
        buckets.as_ref().is_none_or(|buckets| extent.allows_one_of(buckets))
    }
}

/// What some rows may have in one column, or in a partition field that is made from it.
pub(super) struct Extent {
    low: Option<Value>,
    high: Option<Value>,
    may_have_null: bool,
    may_have_value: bool,
    /// Whether `high` is only the first bytes of the highest value.
    is_high_a_prefix: bool,
}

impl Extent {
    pub fn of_value(value: &Value) -> Self {
        let bound = Some(value.clone()).filter(|value| !value.is_null());
        Self {
            may_have_null: bound.is_none(),
            may_have_value: bound.is_some(),
            low: bound.clone(),
            high: bound,
            is_high_a_prefix: false,
        }
    }

    /// Takes the summary of a partition field in a manifest. `kind` is that of its column.
    pub fn of_summary(summary: Record, field: &PartitionField, kind: Kind) -> Self {
        let keeps_type = field.transform == "identity" || field.transform.starts_with("truncate");
        let has_no_nan = !matches!(kind, Kind::Float | Kind::Double) || summary.is_false("contains_nan");
        let kind = if keeps_type { kind } else { Kind::Int };
        let bound = |name| kind.read_bound(summary.bytes(name).filter(|_| has_no_nan)?);
        let may_have_null = !summary.is_false("contains_null");
        Self {
            low: bound("lower_bound"),
            high: bound("upper_bound"),
            may_have_null,
            may_have_value: true,
            is_high_a_prefix: false,
        }
    }

    pub fn of_column(file: Record, column: i64, kind: Kind) -> Self {
        let count = |name| file.statistic(name, column)?.int("value");
        // A NaN is above all numbers, and is in no bound.
        let has_no_nan = !matches!(kind, Kind::Float | Kind::Double) || count("nan_value_counts") == Some(0);
        let bound = |name| kind.read_bound(file.statistic(name, column).filter(|_| has_no_nan)?.bytes("value")?);
        let nulls = count("null_value_counts");
        Self {
            low: bound("lower_bounds"),
            high: bound("upper_bounds"),
            may_have_null: nulls != Some(0),
            may_have_value: nulls.is_none() || nulls != count("value_counts"),
            is_high_a_prefix: false,
        }
    }

    /// Some writers take in another program's file with bounds in that file's unit, which the manifest does not name.
    pub fn in_any_unit(self, kind: Kind) -> Self {
        if !matches!(kind, Kind::Timestamp | Kind::TimestampTz | Kind::Time) {
            return self;
        }
        let readings = |bound: Option<Value>| {
            let time = bound?.as_int().filter(|time| kind != Kind::Time && time.abs() <= 1000 * MAX_MILLISECONDS)?;
            Some([time, if time.abs() <= MAX_MILLISECONDS { 1000 * time } else { time }])
        };
        // Nanoseconds are rounded when they are read, and a writer may have cut them off.
        let low = readings(self.low.clone()).map(|[one, other]| Value::Int(one.min(other) - 1));
        let high = readings(self.high.clone()).map(|[one, other]| Value::Int(one.max(other) + 1));
        Self { low, high, ..self }
    }

    /// How the highest value compares with this one, if that is known.
    fn high_against(&self, value: &Value) -> Option<Ordering> {
        match (self.high.as_ref()?, value) {
            (Value::Bytes(prefix), Value::Bytes(bytes)) if self.is_high_a_prefix && bytes.starts_with(prefix) => None,
            (high, _) => high.compare(value),
        }
    }

    /// The values are in order, so only the first that is not too low need be tried.
    fn allows_one_of(&self, values: &[Value]) -> bool {
        let first = values.partition_point(|value| !self.allows(CompareOp::LtEq, value));
        values.get(first).is_some_and(|value| self.allows(CompareOp::GtEq, value))
    }

    fn allows(&self, operator: CompareOp, value: &Value) -> bool {
        let low = self.low.as_ref().and_then(|low| low.compare(value));
        let high = self.high_against(value);
        match operator {
            CompareOp::Lt => low.is_none_or(|it| it.is_lt()),
            CompareOp::LtEq => low.is_none_or(|it| it.is_le()),
            CompareOp::Gt => high.is_none_or(|it| it.is_gt()),
            CompareOp::GtEq => high.is_none_or(|it| it.is_ge()),
            _ => true,
        }
    }
}

/// The first value of a column that has this number of hours, days, months or years since 1970.
fn start_of(unit: &str, number: i128, kind: Kind) -> Option<i128> {
    let days_until = |month: i128| {
        let date = Date::new((1970 + month.div_euclid(12)).try_into().ok()?, month.rem_euclid(12) as i8 + 1, 1).ok()?;
        Some(i128::from(date.since(Date::constant(1970, 1, 1)).ok()?.get_days()))
    };
    let hours = match unit {
        "hour" => number,
        "day" => 24 * number,
        "month" => 24 * days_until(number)?,
        _ => 24 * days_until(12 * number)?,
    };
    match kind {
        Kind::Date => Some(hours / 24),
        Kind::Timestamp | Kind::TimestampTz => Some(hours * MICROSECONDS_AN_HOUR),
        _ => None,
    }
}

impl ColumnTest {
    /// `extent` is that of the column's values after the transform.
    pub fn may_pass(&self, kind: Kind, transform: &str, extent: Extent) -> bool {
        let (name, width) = transform.trim_end_matches(']').split_once('[').unwrap_or((transform, "0"));
        let is_known = matches!(name, "identity" | "bucket" | "truncate" | "hour" | "day" | "month" | "year");
        let Some(width) = width.parse::<u32>().ok().filter(|_| is_known) else { return true };
        match self {
            Self::IsNull => return extent.may_have_null,
            _ if !extent.may_have_value => return false,
            Self::IsNotNull => return true,
            Self::OneOf(set) if name == "bucket" => return set.may_be_in_buckets(kind, width, &extent),
            Self::OneOf(_) | Self::Compare(..) => {}
        }
        let allows = |extent: Extent| match self {
            Self::OneOf(set) => extent.allows_one_of(&set.values),
            Self::Compare(operator, value) => extent.allows(*operator, value),
            Self::IsNull | Self::IsNotNull => true,
        };
        let int = |bound: &Option<Value>| Some(i128::from(i64::try_from(bound.as_ref()?.as_int()?).ok()?));
        let (low, high) = match name {
            "identity" => return allows(extent),
            "bucket" => return true,
            "truncate" if matches!(extent.high, Some(Value::Bytes(_))) => {
                return allows(Extent { is_high_a_prefix: true, ..extent });
            }
            "truncate" => {
                // The lowest numbers of a type wrap around to its highest when they are truncated.
                let has_wrapped = |high: &i128| {
                    [i32::MAX.into(), i64::MAX.into()]
                        .iter()
                        .any(|max: &i128| (0..width.into()).contains(&(max - high)))
                };
                let Some(high) = int(&extent.high).filter(|high| !has_wrapped(high)) else { return true };
                (extent.low.clone(), Some(Value::Int(high + i128::from(width) - 1)))
            }
            unit => {
                // Early versions of the Java library put times before 1970 in the next partition.
                let low = int(&extent.low).and_then(|low| start_of(unit, low - i128::from(low <= 0), kind));
                let high = int(&extent.high).and_then(|high| Some(start_of(unit, high + 1, kind)? - 1));
                (low.map(Value::Int), high.map(Value::Int))
            }
        };
        allows(Extent { low, high, ..extent })
    }
}

impl Test {
    /// Some reader of the table must want a row.
    pub fn new(filter: Option<&FolderFilter>, metadata: &Metadata) -> Self {
        let Some(FolderFilter { readers, context, .. }) = filter else { return Test::All(Vec::new()) };
        let of_reader = |reader| {
            let translator = Translator { reader, metadata, context };
            Test::all(reader.conditions.iter().filter_map(|condition| translator.test(condition)).collect())
        };
        Test::Any(readers.iter().map(of_reader).collect())
    }

    fn all(mut parts: Vec<Test>) -> Self {
        parts.truncate(MAX_PARTS);
        Test::All(parts)
    }

    /// The equalities of each column become one look-up.
    fn any(alternatives: Vec<Test>) -> Self {
        let mut sets = BTreeMap::new();
        let mut parts = Vec::new();
        for alternative in alternatives {
            match alternative {
                Test::Column(id, kind, ColumnTest::OneOf(set)) => {
                    sets.entry(id).or_insert((kind, Vec::new())).1.extend(set.values)
                }
                other => parts.push(other),
            }
        }
        parts.extend(sets.into_iter().map(|(id, (kind, values))| ValueSet::test(id, kind, values)));
        if parts.len() == 1 {
            return parts.remove(0);
        }
        if parts.len() <= MAX_PARTS {
            return Test::Any(parts);
        }
        // Such as a list of pairs. A column that each part limits to some values must have one of them all.
        let of_all = |(id, kind, _): (i64, Kind, &ValueSet)| {
            let sets = parts.iter().map(|part| part.value_sets().find(|set| set.0 == id).map(|set| &set.2.values));
            Some(ValueSet::test(id, kind, sets.collect::<Option<Vec<_>>>()?.into_iter().flatten().cloned().collect()))
        };
        Test::all(parts[0].value_sets().filter_map(of_all).collect())
    }

    /// Those that every row which passes has a value in, with their columns.
    fn value_sets(&self) -> impl Iterator<Item = (i64, Kind, &ValueSet)> {
        let parts = if let Test::All(parts) = self { &parts[..] } else { std::slice::from_ref(self) };
        parts.iter().filter_map(|part| match part {
            Test::Column(id, kind, ColumnTest::OneOf(set)) => Some((*id, *kind, set)),
            _ => None,
        })
    }

    pub fn may_pass(&self, of_column: &impl Fn(i64, Kind, &ColumnTest) -> bool) -> bool {
        match self {
            Test::All(parts) => parts.iter().all(|part| part.may_pass(of_column)),
            Test::Any(parts) => parts.iter().any(|part| part.may_pass(of_column)),
            Test::Column(id, kind, test) => of_column(*id, *kind, test),
        }
    }
}

struct Translator<'a> {
    reader: &'a FilteredReader,
    metadata: &'a Metadata,
    context: &'a Context,
}

/// Whether a column of this type has the table's values, in their order.
fn keeps_order(declared: Type, kind: Kind) -> bool {
    match kind {
        Kind::Int | Kind::Long | Kind::Decimal { .. } => declared.is_exact_number(),
        Kind::Float | Kind::Double => matches!(declared, Type::Float4 | Type::Float8),
        Kind::String => matches!(declared, Type::Text | Type::Varchar(_)),
        _ => declared == kind.sql_type(),
    }
}

impl Translator<'_> {
    fn test(&self, condition: &Expr) -> Option<Test> {
        let null_test = |operand, test| self.column(operand).map(|(id, kind)| Test::Column(id, kind, test));
        match condition {
            Expr::And(parts) => Some(Test::all(parts.iter().filter_map(|part| self.test(part)).collect())),
            Expr::Or(parts) => parts.iter().map(|part| self.test(part)).collect::<Option<_>>().map(Test::any),
            Expr::IsNull(operand) => null_test(operand, ColumnTest::IsNull),
            Expr::Not(inner) if let Expr::IsNull(operand) = &**inner => null_test(operand, ColumnTest::IsNotNull),
            Expr::Column(_) => self.comparison(CompareOp::Eq, condition, &Expr::TRUE),
            Expr::InList(sought, items) => {
                let equalities = items.iter().map(|item| self.comparison(CompareOp::Eq, sought, item));
                equalities.collect::<Option<_>>().map(Test::any)
            }
            Expr::Compare(operator, left, right) => {
                self.comparison(*operator, left, right).or_else(|| self.comparison(operator.mirrored(), right, left))
            }
            _ => None,
        }
    }

    fn column(&self, operand: &Expr) -> Option<(i64, Kind)> {
        let (id, kind) = match operand {
            Expr::Cast { input, to, .. } if expr::is_lossless_cast(input.ty(), *to) => self.column(input)?,
            Expr::Column(Column { id, .. }) => {
                let (_, name) = self.reader.columns.iter().find(|(column, _)| column.id == *id)?;
                let fields = self.metadata.columns().ok()?;
                let [position] = best_matches(name, fields.iter().map(|field| &field.name))[..] else { return None };
                (fields[position].id, fields[position].kind()?)
            }
            _ => return None,
        };
        keeps_order(operand.ty(), kind).then_some((id, kind))
    }

    fn comparison(&self, operator: CompareOp, operand: &Expr, constant: &Expr) -> Option<Test> {
        let (id, kind) = self.column(operand).filter(|_| constant.columns().is_empty())?;
        let as_type = |value: Expr, ty| {
            expr::evaluate_constant(&expr::coerce(value, ty, Coercion::Explicit).ok()?, self.context).ok()
        };
        let written = as_type(constant.clone(), constant.ty())?;
        let value = as_type(Expr::Literal(written.clone(), constant.ty()), kind.sql_type())?;
        let is_exact =
            as_type(Expr::Literal(value.clone(), kind.sql_type()), constant.ty())?.compare(&written)?.is_eq();
        let value = if let Value::Text(text) = value { Value::Bytes(text.into_bytes()) } else { value };
        is_exact.then(|| match operator {
            CompareOp::Eq => ValueSet::test(id, kind, vec![value]),
            _ => Test::Column(id, kind, ColumnTest::Compare(operator, value)),
        })
    }
}
