//! From bounds as they were written to values in the types of the key.

use expr::{Coercion, Expr};
use model::catalog::{Bounds, RangeBound, Strategy, TableColumn};
use model::{Result, SqlError, SqlState, Type, Value};

use super::{invalid_definition, invalid_object};
use crate::define::Definer;
use crate::partition_command::{Edge, Element, WrittenBounds};
use crate::scope::Clause;
use crate::syntax::ast;
use crate::write::assign;

/// As in Greenplum.
const MAX_PARTITIONS: usize = 32_767;

/// One partition of those that an [`Element`] stands for.
pub(super) struct Planned<'a> {
    pub label: Option<String>,
    pub name: Option<&'a str>,
    pub bounds: Bounds,
    pub subpartitions: &'a [Element],
}

pub(super) fn check_count(partitions: usize) -> Result<()> {
    let message = || format!("a statement can make at most {MAX_PARTITIONS} partitions");
    if partitions > MAX_PARTITIONS { Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message())) } else { Ok(()) }
}

impl Definer<'_> {
    pub(super) fn key_value(&mut self, written: &ast::Expr, column: &TableColumn) -> Result<Value> {
        let value = self.standalone(Clause::PartitionBound, written).map_err(|error| match error.state {
            SqlState::UNDEFINED_COLUMN => SqlError::unsupported("a column reference in a partition bound"),
            _ => error,
        })?;
        self.constant_of(value, column)
    }

    fn constant_of(&mut self, value: Expr, column: &TableColumn) -> Result<Value> {
        let value = assign(value, column, "the partition bound")?;
        self.value_now(&value)?.ok_or_else(|| SqlError::unsupported("a partition bound that is not a constant"))
    }

    /// A range without a start or an end is open on that side.
    pub(super) fn bounds(
        &mut self,
        written: &WrittenBounds,
        key: &[TableColumn],
        strategy: Strategy,
    ) -> Result<Bounds> {
        match (written, strategy) {
            (WrittenBounds::Default, _) => Ok(Bounds::Default),
            (WrittenBounds::List(items), Strategy::List) => {
                let mut values = Vec::new();
                let mut seen = std::collections::HashSet::new();
                for item in items {
                    values.extend(Some(self.key_value(item, &key[0])?).filter(|value| seen.insert(value.clone())));
                }
                Ok(Bounds::List(values))
            }
            (WrittenBounds::Range { start, end }, Strategy::Range) => {
                let open = |bound: RangeBound| Ok(vec![bound; key.len()]);
                let from =
                    start.as_ref().map_or(open(RangeBound::MinValue), |it| self.edge(it, key, !it.is_inclusive))?;
                let to = end.as_ref().map_or(open(RangeBound::MaxValue), |it| self.edge(it, key, it.is_inclusive))?;
                match RangeBound::compare_all(&from, &to).is_lt() {
                    true => Ok(Bounds::Range { from, to }),
                    false => Err(invalid_object("empty range bound specified for a partition")),
                }
            }
            _ => Err(invalid_definition(format!("invalid bound specification for a {} partition", strategy.name()))),
        }
    }

    /// Ranges include their starts and not their ends. An edge that says otherwise moves to the next value.
    fn edge(&mut self, edge: &Edge, key: &[TableColumn], moves_on: bool) -> Result<Vec<RangeBound>> {
        if edge.values.len() != key.len() {
            return Err(invalid_definition("a range bound must specify exactly one value per partitioning column"));
        }
        let mut bounds: Vec<RangeBound> = Vec::new();
        for (written, column) in edge.values.iter().zip(key) {
            let bound = match &written.kind {
                ast::ExprKind::Column(name) if *name == ["minvalue"] => RangeBound::MinValue,
                ast::ExprKind::Column(name) if *name == ["maxvalue"] => RangeBound::MaxValue,
                _ => match self.key_value(written, column)? {
                    Value::Null => return Err(invalid_object("cannot specify NULL in range bound")),
                    value => RangeBound::Value(value),
                },
            };
            if bounds.last().is_some_and(|last| !matches!(last, RangeBound::Value(_)) && *last != bound) {
                let message = "every bound following MINVALUE or MAXVALUE must be the same";
                return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
            }
            bounds.push(bound);
        }
        if let (Some(RangeBound::Value(value)), Some(column), true) = (bounds.last_mut(), key.last(), moves_on) {
            match self.successor(value, column)? {
                Some(next) => *value = next,
                None => *bounds.last_mut().expect("it has a value") = RangeBound::MaxValue,
            }
        }
        Ok(bounds)
    }

    /// The least value of the column that is greater than this one, if there is any.
    fn successor(&mut self, value: &Value, column: &TableColumn) -> Result<Option<Value>> {
        let is_last = |number: i128| match column.ty {
            Type::Date => !expr::DATES.contains(&(number as i64 + 1)),
            Type::Timestamp | Type::TimestampTz => !expr::TIMESTAMPS.contains(&(number as i64).saturating_add(1)),
            Type::Decimal { precision, .. } => number + 1 == 10i128.pow(precision.into()),
            ty => ty.layout().width().is_some_and(|bytes| number == i128::MAX >> (128 - 8 * bytes)),
        };
        match value {
            Value::Int(number) => Ok((!is_last(*number)).then(|| Value::Int(number + 1))),
            // Text holds no NUL.
            Value::Text(text) => Ok(Some(Value::Text(format!("{text}\u{1}")))),
            _ => Err(SqlError::unsupported(format!("START EXCLUSIVE or END INCLUSIVE for type {}", column.ty))),
        }
    }

    /// The partitions that Greenplum's list stands for. As there, the default comes first.
    pub(super) fn expand<'e>(
        &mut self,
        elements: &'e [Element],
        key: &[TableColumn],
        strategy: Strategy,
    ) -> Result<Vec<Planned<'e>>> {
        let mut all = Vec::new();
        for element in elements {
            all.push(self.bounds(&element.bounds, key, strategy)?);
        }
        let open = all.clone();
        let order = order_of_ranges(elements, &open);
        for (rank, &position) in order.iter().enumerate() {
            let [before, after] = [order[..rank].last(), order.get(rank + 1)].map(|it| it.map(|it| &open[*it]));
            close_at_neighbours(&mut all[position], &elements[position].bounds, before, after);
        }
        let mut planned = Vec::new();
        for (element, bounds) in elements.iter().zip(all) {
            let Element { label, name, every, subpartitions, .. } = element;
            let one = |label, bounds| Planned { label, name: name.as_deref(), bounds, subpartitions };
            match every {
                // A dump spells out each partition, and keeps the EVERY that made it.
                Some(step) if name.is_none() => {
                    let numbered = |(number, bounds)| one(label.as_ref().map(|it| format!("{it}_{number}")), bounds);
                    planned.extend((1..).zip(self.steps(&bounds, step, key)?).map(numbered));
                }
                _ => planned.push(one(label.clone(), bounds)),
            }
            check_count(planned.len())?;
        }
        planned.sort_by_key(|partition| partition.bounds != Bounds::Default);
        Ok(planned)
    }

    /// Cuts a range at each multiple of a step from its start.
    fn steps(&mut self, whole: &Bounds, step: &ast::Expr, key: &[TableColumn]) -> Result<Vec<Bounds>> {
        let needs = || invalid_definition("EVERY needs a range of one column, with a START and an END");
        let Bounds::Range { from, to } = whole else { return Err(needs()) };
        let ([RangeBound::Value(start)], [RangeBound::Value(end)], [column]) = (&from[..], &to[..], key) else {
            return Err(needs());
        };
        let mut step = self.standalone(Clause::PartitionBound, step)?;
        if step.ty() == Type::Unknown {
            let is_moment = matches!(column.ty, Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz);
            step = expr::coerce(step, if is_moment { Type::Interval } else { column.ty }, Coercion::Implicit)?;
        }
        let mut ranges = Vec::new();
        let mut low = start.clone();
        while low.compare(end).is_some_and(|order| order.is_lt()) {
            let count = Expr::Literal(Value::Int(ranges.len() as i128 + 1), Type::Int4);
            let distance = expr::call("*", vec![step.clone(), count])?;
            let high = match self
                .constant_of(expr::call("+", vec![Expr::Literal(start.clone(), column.ty), distance])?, column)
            {
                Err(error) if error.state == SqlState::NUMERIC_VALUE_OUT_OF_RANGE => end.clone(),
                Ok(high) if high.compare(end).is_some_and(|order| order.is_gt()) => end.clone(),
                high => high?,
            };
            if !high.compare(&low).is_some_and(|order| order.is_gt()) {
                return Err(invalid_object("EVERY parameter too small"));
            }
            let from = vec![RangeBound::Value(std::mem::replace(&mut low, high.clone()))];
            ranges.push(Bounds::Range { from, to: vec![RangeBound::Value(high)] });
            check_count(ranges.len())?;
        }
        Ok(ranges)
    }
}

/// The positions of the ranges among these, lowest first. One that was written without a start is placed by its end.
fn order_of_ranges(elements: &[Element], bounds: &[Bounds]) -> Vec<usize> {
    let mut edges = Vec::new();
    for (position, (element, bounds)) in elements.iter().zip(bounds).enumerate() {
        if let (WrittenBounds::Range { start, .. }, Bounds::Range { from, to }) = (&element.bounds, bounds) {
            edges.push((if start.is_some() { from } else { to }, start.is_some(), position));
        }
    }
    edges.sort_by(|a, b| RangeBound::compare_all(a.0, b.0).then(a.1.cmp(&b.1)));
    edges.into_iter().map(|(_, _, position)| position).collect()
}

/// A range that was written without a start begins where the one before it ends, and likewise for its end.
pub(super) fn close_at_neighbours(
    bounds: &mut Bounds,
    written: &WrittenBounds,
    before: Option<&Bounds>,
    after: Option<&Bounds>,
) {
    let (Bounds::Range { from, to }, WrittenBounds::Range { start, end }) = (bounds, written) else { return };
    if let (None, Some(Bounds::Range { to: earlier_end, .. })) = (start, before) {
        from.clone_from(earlier_end);
    }
    if let (None, Some(Bounds::Range { from: later_start, .. })) = (end, after) {
        to.clone_from(later_start);
    }
}
