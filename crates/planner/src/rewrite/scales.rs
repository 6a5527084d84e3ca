//! Carries a `Numeric` column as two: a `Decimal`, and the scale to show it with. See [`Scaled`].
//!
//! A column is split where it is computed. Its halves pass through joins, unions, CTEs, groupings and windows, and
//! whatever reads it reads them instead. The column itself is made again only where it is needed whole, as the client
//! needs it. Pruning then drops the scales that nothing shows.
//!
//! Invariant: a node that would have output a split column outputs its halves.

use std::collections::HashMap;

use expr::{Aggregate, AggregateFunction, Column, ColumnId, Context, Expr, Scaled, SortKey};
use itertools::Itertools;
use model::{Rule, Type, Value};
use plan::logical::Logical;
use plan::{Columns, Window, WindowCall, WindowFunction};

use crate::scalar::{ColumnSet, ids};

/// A sum is taken to stay within so many times the largest term that its type allows, and a sum of sums has about the
/// same terms. One that passed 38 digits after all would fail, as a sum of `Decimal`s does.
const SUM_GROWTH: f64 = 1e11;
const FURTHER_SUM_GROWTH: f64 = 3.0;

pub fn split(root: &mut Logical, outputs: &ColumnSet, columns: &mut Columns, context: &Context) {
    if !context.rules.is_enabled(Rule::SplitScales) {
        return;
    }
    let mut whole = if super::writes(root) { outputs.clone() } else { ColumnSet::new() };
    root.visit(&mut |node| match node {
        Logical::Insert { values, .. } => whole.extend(ids(values)),
        Logical::Recursive { seed, step, .. } => whole.extend(&ids(&seed.1) | &ids(&step.1)),
        _ => {}
    });
    // A scan gives a column whole only if its CTE has it whole, and that may be the scan of another.
    loop {
        let before = whole.len();
        root.visit(&mut |node| {
            if let Logical::CteScan { columns, .. } = node {
                let shared = columns.iter().filter(|(own, _)| whole.contains(&own.id)).map(|it| it.1).collect_vec();
                whole.extend(shared);
            }
        });
        if whole.len() == before {
            break;
        }
    }
    let mut splitter = Splitter { columns, context, whole, halves: HashMap::new(), bounds: HashMap::new() };
    root.visit_mut(&mut |node| splitter.split_node(node));
    splitter.rejoin(root, outputs.iter().copied());
}

/// The columns that stand for a `Numeric` one.
#[derive(Clone, Copy)]
struct Halves {
    value: Column,
    scale: Option<Column>,
}

impl Halves {
    fn columns(self) -> impl Iterator<Item = Column> {
        [self.value].into_iter().chain(self.scale)
    }

    fn scaled(self) -> Scaled {
        Scaled { value: self.value.into(), scale: self.scale.map(Expr::from) }
    }
}

/// A magnitude that values stay within.
#[derive(Clone, Copy, Default)]
struct Bound {
    all_terms: f64,
    /// What it would be if each sum that they come from had a single term.
    one_term: f64,
}

impl Bound {
    const UNKNOWN: Bound = Bound { all_terms: f64::INFINITY, one_term: f64::INFINITY };
    const OF_COUNT: Bound = Bound { all_terms: SUM_GROWTH, one_term: 1.0 };

    fn max(self, other: Bound) -> Bound {
        Bound { all_terms: self.all_terms.max(other.all_terms), one_term: self.one_term.max(other.one_term) }
    }

    fn summed(self) -> Bound {
        Bound { all_terms: (self.one_term * SUM_GROWTH).max(self.all_terms * FURTHER_SUM_GROWTH), ..self }
    }
}

struct Splitter<'a> {
    columns: &'a mut Columns,
    context: &'a Context,
    /// The columns that are not to be split.
    whole: ColumnSet,
    halves: HashMap<ColumnId, Halves>,
    /// The type of a sum has all 38 digits, though its values have far fewer.
    bounds: HashMap<ColumnId, Bound>,
}

impl Splitter<'_> {
    /// The node's inputs have been done.
    fn split_node(&mut self, node: &mut Logical) {
        if let Logical::Project { exprs, .. } = node {
            let passed_on = |(column, expr): (Column, Expr)| match self.halves.get(&column.id) {
                Some(halves) => halves.columns().map(|half| (half, half.into())).collect(),
                None => vec![(column, expr)],
            };
            *exprs = std::mem::take(exprs).into_iter().flat_map(passed_on).collect();
        }
        node.exprs_mut().into_iter().for_each(|expr| self.rewrite(expr));
        let computed_after = match node {
            Logical::Project { exprs, .. } => {
                *exprs = std::mem::take(exprs).into_iter().flat_map(|(it, expr)| self.project(it, expr)).collect();
                return;
            }
            Logical::Sort { keys, .. } => return by_values(keys),
            Logical::CteScan { columns, .. } => return self.cte_scan(columns),
            Logical::UnionAll { columns, inputs } => return self.union(columns, inputs),
            Logical::Window { window, .. } => return self.window(window),
            Logical::Aggregate { keys, aggregates, .. } => self.aggregate(keys, aggregates),
            _ => return,
        };
        *node = node.take().extend(computed_after);
    }

    fn rewrite(&self, expr: &mut Expr) {
        let mut has_numerics = false;
        expr.visit(&mut |part| has_numerics |= part.ty() == Type::Numeric);
        if !has_numerics {
            return;
        }
        let mut new = expr.clone();
        new.replace(&mut |part| Some(self.halves.get(&part.as_column()?.id)?.scaled().into_numeric()));
        expr::split_scales(&mut new, &|id| Some(self.bounds.get(&id)?.all_terms));
        if new != *expr {
            self.context.rules.record(Rule::SplitScales);
            *expr = expr::simplify(new, self.context);
        }
    }

    fn bound(&self, expr: &Expr) -> Bound {
        let by = |part: fn(&Bound) -> f64| expr::bound(expr, &|id| self.bounds.get(&id).map(part));
        Bound { all_terms: by(|it| it.all_terms), one_term: by(|it| it.one_term) }
    }

    fn set_bound(&mut self, column: Column, bound: Bound) {
        if column.ty.is_exact_number() && bound.all_terms.is_finite() {
            self.bounds.insert(column.id, bound);
        }
    }

    fn may_split(&self, column: Column) -> bool {
        column.ty == Type::Numeric && !self.whole.contains(&column.id)
    }

    fn add_halves(&mut self, column: Column, ty: Type, has_scale: bool, bound: Bound) -> Halves {
        self.context.rules.record(Rule::SplitScales);
        let name = self.columns.name(column.id).to_owned();
        let scale = has_scale.then(|| self.columns.add(format!("{name}_scale"), Type::Int2));
        let halves = Halves { value: self.columns.add(name, ty), scale };
        self.set_bound(halves.value, bound);
        self.halves.insert(column.id, halves);
        halves
    }

    fn add_halves_like(&mut self, column: Column, like: &Scaled, bound: Bound) -> Halves {
        self.add_halves(column, like.value.ty(), like.scale.is_some(), bound)
    }

    /// Makes those of these columns that have been split.
    fn rejoin(&self, node: &mut Logical, wanted: impl Iterator<Item = ColumnId>) {
        let joined = |id| Some((Column { id, ty: Type::Numeric }, self.halves.get(&id)?.scaled().into_numeric()));
        *node = node.take().extend(wanted.unique().filter_map(joined).collect());
    }

    fn project(&mut self, column: Column, expr: Expr) -> Vec<(Column, Expr)> {
        let Some(scaled) = self.may_split(column).then(|| Scaled::of(&expr)).flatten() else {
            self.set_bound(column, self.bound(&expr));
            return vec![(column, expr)];
        };
        let halves = self.add_halves_like(column, &scaled, self.bound(&scaled.value));
        halves.columns().zip([scaled.value].into_iter().chain(scaled.scale)).collect()
    }

    fn cte_scan(&mut self, columns: &mut Vec<(Column, ColumnId)>) {
        for (own, shared) in std::mem::take(columns) {
            let Some(shared) = self.halves.get(&shared).copied() else {
                self.set_bound(own, self.bounds.get(&shared).copied().unwrap_or(Bound::UNKNOWN));
                columns.push((own, shared));
                continue;
            };
            let own = self.add_halves_like(own, &shared.scaled(), self.bound(&shared.value.into()));
            columns.extend(own.columns().zip(shared.columns().map(|half| half.id)));
        }
    }

    fn union(&mut self, columns: &mut Vec<Column>, inputs: &mut [(Logical, Vec<Column>)]) {
        let sources = inputs.iter_mut().map(|(_, own)| std::mem::take(own)).collect_vec();
        let mut computed = vec![Vec::new(); inputs.len()];
        for (position, column) in std::mem::take(columns).into_iter().enumerate() {
            let sources = sources.iter().map(|own| own[position]).collect_vec();
            let scaled = sources.iter().map(|source| Some(self.halves.get(&source.id)?.scaled()));
            let scaled = scaled.collect::<Option<Vec<_>>>().filter(|all| !all.is_empty() && self.may_split(column));
            let values: Vec<Vec<Expr>> = match scaled.and_then(Scaled::unify) {
                Some(all) => {
                    let bound = all.iter().map(|it| self.bound(&it.value)).fold(Bound::default(), Bound::max);
                    columns.extend(self.add_halves_like(column, &all[0], bound).columns());
                    all.into_iter().map(|it| [it.value].into_iter().chain(it.scale).collect()).collect()
                }
                None => {
                    columns.push(column);
                    self.set_bound(
                        column,
                        sources.iter().map(|it| self.bound(&(*it).into())).fold(Bound::default(), Bound::max),
                    );
                    let whole =
                        |it: &Column| self.halves.get(&it.id).map_or((*it).into(), |it| it.scaled().into_numeric());
                    sources.iter().map(|source| vec![whole(source)]).collect()
                }
            };
            for (((_, own), computed), values) in inputs.iter_mut().zip(&mut computed).zip(values) {
                own.extend(values.into_iter().map(|value| {
                    value.as_column().unwrap_or_else(|| {
                        let new = self.columns.add(self.columns.name(column.id).to_owned(), value.ty());
                        computed.push((new, value));
                        new
                    })
                }));
            }
        }
        inputs.iter_mut().zip(computed).for_each(|((input, _), computed)| *input = input.take().extend(computed));
    }

    /// Returns what is to be computed from the groups.
    fn aggregate(&mut self, keys: &mut [Column], aggregates: &mut Vec<(Column, Aggregate)>) -> Vec<(Column, Expr)> {
        let mut computed_after = Vec::new();
        for (result, aggregate) in std::mem::take(aggregates) {
            let parts = self.aggregate_in_halves(result, &aggregate);
            let parts = parts.or_else(|| self.extreme_with_scale(result, &aggregate, &mut computed_after));
            aggregates.extend(parts.unwrap_or_else(|| vec![self.whole_aggregate(result, aggregate)]));
        }
        // Equal keys may differ in their scales, and a group shows that of any of its rows.
        for key in keys {
            let Some(halves) = self.halves.get(&key.id).copied() else { continue };
            let scale = halves.scale.map(|scale| {
                let any = self.columns.add_like(scale);
                aggregates.push((any, Aggregate::new(AggregateFunction::AnyValue, vec![scale.into()], Type::Int2)));
                any
            });
            self.halves.insert(key.id, Halves { scale, ..halves });
            *key = halves.value;
        }
        computed_after
    }

    fn whole_aggregate(&mut self, result: Column, mut aggregate: Aggregate) -> (Column, Aggregate) {
        let bound = match (aggregate.function, &mut aggregate.args[..]) {
            (AggregateFunction::Count, args) => {
                args.iter_mut().filter(|_| aggregate.order_by.is_empty()).for_each(by_value);
                Bound::OF_COUNT
            }
            (AggregateFunction::Sum, [term]) => self.bound(term).summed(),
            (AggregateFunction::Min | AggregateFunction::Max | AggregateFunction::AnyValue, [arg]) => self.bound(arg),
            _ => Bound::UNKNOWN,
        };
        self.set_bound(result, bound);
        (result, aggregate)
    }

    /// The one argument of an aggregate, if the result may be split and the aggregate computed twice.
    fn scaled_argument(&self, result: Column, aggregate: &Aggregate) -> Option<Scaled> {
        let [argument] = &aggregate.args[..] else { return None };
        let is_plain = !aggregate.distinct && aggregate.order_by.is_empty();
        let is_repeatable = !aggregate.exprs().any(|expr| expr.is_volatile() || expr.needs_coordinator());
        (self.may_split(result) && is_plain && is_repeatable).then(|| Scaled::of(argument))?
    }

    /// A sum shows the greatest scale of its terms.
    fn aggregate_in_halves(&mut self, result: Column, aggregate: &Aggregate) -> Option<Vec<(Column, Aggregate)>> {
        use AggregateFunction::{AnyValue, Max, Min, Sum};
        let scaled = self.scaled_argument(result, aggregate)?;
        let (ty, bound) = match aggregate.function {
            Sum => {
                let bound = Some(self.bound(&scaled.value).summed());
                let bound = bound.filter(|it| expr::fits(it.all_terms, scaled.held_scale()))?;
                (Type::Decimal { precision: Type::MAX_PRECISION, scale: scaled.held_scale() }, bound)
            }
            Min | Max | AnyValue if scaled.scale.is_none() => (scaled.value.ty(), self.bound(&scaled.value)),
            _ => return None,
        };
        let halves = self.add_halves(result, ty, scaled.scale.is_some(), bound);
        let part = |function, arg, ty| Aggregate { function, args: vec![arg], ty, ..aggregate.clone() };
        let value = part(aggregate.function, scaled.value, ty);
        let scale = scaled.scale.map(|scale| part(Max, scale, Type::Int2));
        Some(halves.columns().zip([value].into_iter().chain(scale)).collect())
    }

    /// An extreme needs the scale of its own row, so that travels in two further places of the value.
    fn extreme_with_scale(
        &mut self,
        result: Column,
        aggregate: &Aggregate,
        computed_after: &mut Vec<(Column, Expr)>,
    ) -> Option<Vec<(Column, Aggregate)>> {
        use AggregateFunction::{AnyValue, Max, Min};
        let scaled =
            self.scaled_argument(result, aggregate).filter(|_| matches!(aggregate.function, Min | Max | AnyValue))?;
        let ty = scaled.value.ty();
        let places = scaled.held_scale() + 2;
        let bound = Some(self.bound(&scaled.value)).filter(|bound| expr::fits(bound.all_terms + 1.0, places))?;
        let cast = |input: Expr, to: Type| Expr::Cast { input: Box::new(input), to, explicit: true };
        let operator = |name: &str, left: Expr, right: Expr| expr::call(name, vec![left, right]).ok();
        let unit = Expr::Literal(Value::Int(1), Type::Decimal { precision: places, scale: places });
        let marked = operator("+", scaled.value, operator("*", scaled.scale?, unit)?)?;
        let extreme = self.columns.add("extreme", marked.ty());
        // A scale is less than 50, so it is rounded away.
        let value = cast(extreme.into(), ty);
        let units =
            Expr::Literal(Value::Int(10i128.pow(places.into())), Type::Decimal { precision: places + 1, scale: 0 });
        let scale = cast(operator("*", operator("-", extreme.into(), value.clone())?, units)?, Type::Int2);
        computed_after.extend(self.add_halves(result, ty, true, bound).columns().zip([value, scale]));
        Some(vec![(extreme, Aggregate { args: vec![marked], ty: extreme.ty, ..aggregate.clone() })])
    }

    fn window(&mut self, window: &mut Window) {
        window.partition_by.iter_mut().for_each(by_value);
        by_values(&mut window.tie_breakers);
        if !window.calls.iter().any(|(_, call)| call.frame.has_value_bound()) {
            by_values(&mut window.order_by);
        }
        for (result, WindowCall { function, frame }) in std::mem::take(&mut window.calls) {
            let parts = match function {
                WindowFunction::Aggregate(aggregate) => {
                    let parts = self.aggregate_in_halves(result, &aggregate);
                    let parts = parts.unwrap_or_else(|| vec![self.whole_aggregate(result, aggregate)]);
                    parts.into_iter().map(|(column, part)| (column, WindowFunction::Aggregate(part))).collect()
                }
                other => self.pick_in_halves(result, &other).unwrap_or_else(|| vec![(result, other)]),
            };
            let call = |(column, function)| (column, WindowCall { function, frame: frame.clone() });
            window.calls.extend(parts.into_iter().map(call));
        }
    }

    /// A function that gives the value of some other row is called for each half.
    fn pick_in_halves(&mut self, result: Column, function: &WindowFunction) -> Option<Vec<(Column, WindowFunction)>> {
        let mut of_values = self.may_split(result).then(|| function.clone())?;
        let picked = picked(&mut of_values)?.into_iter().map(|expr| Scaled::of(expr)).collect::<Option<_>>()?;
        let picked = Scaled::unify(picked)?;
        let bound = picked.iter().map(|it| self.bound(&it.value)).fold(Bound::default(), Bound::max);
        let halves = self.add_halves_like(result, &picked[0], bound);
        let picking = |half: fn(&Scaled) -> Expr| {
            let mut function = function.clone();
            self::picked(&mut function).into_iter().flatten().zip(&picked).for_each(|(expr, it)| *expr = half(it));
            function
        };
        Some(halves.columns().zip([picking(|it| it.value.clone()), picking(Scaled::shown_scale)]).collect())
    }
}

/// The expressions whose values a window function may give, if it does nothing else and may be called twice.
fn picked(function: &mut WindowFunction) -> Option<Vec<&mut Expr>> {
    use WindowFunction::*;
    match function {
        Lag { value, offset: Expr::Literal(..), default } | Lead { value, offset: Expr::Literal(..), default } => {
            Some(vec![value, default])
        }
        FirstValue(value) | LastValue(value) | NthValue(value, Expr::Literal(..)) => Some(vec![value]),
        _ => None,
    }
}

/// For an expression that is only compared or counted.
fn by_value(expr: &mut Expr) {
    if let Some(scaled) = (expr.ty() == Type::Numeric).then(|| Scaled::of(expr)).flatten() {
        *expr = scaled.value;
    }
}

fn by_values(keys: &mut [SortKey]) {
    keys.iter_mut().for_each(|key| by_value(&mut key.expr));
}
