//! Gives the order that a subquery, view, CTE or function wrote to the nodes that read it.
//!
//! Rows keep no order on their way through joins, motions and spills. So each *reader* of an order is given the order's
//! keys here, before any rewrite, and the sort that they came from is removed. The readers are:
//!
//! - the client, a limit, and an expression that has an effect, each of which gets a sort beneath it;
//! - an aggregate that collects its values, and a [`window`] function that tells peers apart;
//! - another sort, whose ties the order breaks.
//!
//! [`RowOrders`] says which rows have an order. The keys' columns are carried up through the nodes between.
//!
//! Invariant: afterwards an order matters only where it is spelled out in the reader, or where the nodes between the
//! reader and a sort pass their rows on in order.

mod join;
mod unread_windows;
mod window;

use std::collections::{BTreeMap, HashMap};

use expr::{Aggregate, Column, ColumnId, Expr, SortKey};
use itertools::Itertools;
use model::{Type, Value};
use plan::logical::{CteId, Logical, Series};
use plan::{Columns, RowOrder, RowOrders};

pub use self::unread_windows::drop_unread_windows;
use crate::decorrelate::filter_before_lateral;
use crate::rewrite::contains;
use crate::scalar::{advances_sequence, columns_of, is_swayed_by_order, size, substitute};
use crate::subquery_joins::{is_subquery, joins_subquery};

/// A VALUES list of so few rows calls `nextval` in order without a sort.
const MAX_UNSORTED_VALUES: usize = 1000;
/// Nested projections could otherwise double a condition or a key at each level.
const MAX_COPIED_EXPRESSION: usize = 1000;

pub fn make_explicit(root: &mut Logical, columns: &mut Columns) {
    let mut pass = Pass { orders: RowOrders::within(root), columns, definitions: HashMap::new() };
    if pass.is_written(root) && !is_delivered(root) {
        pass.sort(root, false);
    } else {
        pass.visit(root, false);
    }
}

/// Whether the rows will come in their order without another sort.
fn is_delivered(node: &Logical) -> bool {
    match node {
        Logical::Sort { .. } => true,
        Logical::Limit { .. } if counts_rows(node) => true,
        Logical::Series { input, .. } => is_one_stream(input),
        Logical::Project { input, .. }
        | Logical::Filter { input, .. }
        | Logical::Barrier { input }
        | Logical::Limit { input, .. }
        | Logical::With { body: input, .. } => is_delivered(input),
        _ => false,
    }
}

/// Whether the rows come from a limit, and so on one site. A subquery could be joined in above the limit.
fn is_one_stream(node: &Logical) -> bool {
    match node {
        Logical::Limit { input, .. } => counts_rows(node) && !contains(input, &joins_subquery),
        Logical::Project { input, .. } | Logical::Filter { input, .. } | Logical::Series { input, .. } => {
            is_one_stream(input)
        }
        _ => false,
    }
}

/// A recursion may be endless, so its rows can be numbered only above its limit.
fn limits_recursion(node: &Logical) -> bool {
    matches!(node, Logical::Limit { limit: Some(_), .. }) && has_recursion(node)
}

fn has_recursion(node: &Logical) -> bool {
    contains(node, &|it| matches!(it, Logical::Recursive { .. }))
}

/// Whether rows in a positional order could be shared among workers. One short VALUES list is one batch, and a recursion
/// may be endless.
fn may_be_shuffled(node: &Logical) -> bool {
    let is_shared = |it: &Logical| match it {
        Logical::Values { rows, .. } => rows.len() > MAX_UNSORTED_VALUES,
        _ => matches!(it, Logical::Series { .. } | Logical::Join { .. } | Logical::CteScan { .. }),
    };
    let is_endless_series = |it: &Logical| matches!(it, Logical::Series { series, .. } if series.is_endless());
    contains(node, &is_shared) && !has_recursion(node) && !contains(node, &is_endless_series)
}

/// Limits the inputs of a UNION ALL that may be endless, so that a sort of its first rows can end. Only the rows that meet
/// `condition` count. This serves those that [`crate::recursion_limits`] could not end, as beneath a volatile filter.
fn limit_recursions(node: &mut Logical, rows: u64, mut condition: Expr) {
    if condition.is_volatile() || size(&condition) > MAX_COPIED_EXPRESSION {
        return;
    }
    match node {
        Logical::Filter { input, predicate } => {
            limit_recursions(input, rows, Expr::all(vec![predicate.clone(), condition]));
        }
        Logical::Project { input, exprs } => {
            condition.replace(&mut |part| Some(exprs.iter().find(|it| part.as_column() == Some(it.0))?.1.clone()));
            limit_recursions(input, rows, condition);
        }
        Logical::UnionAll { columns, inputs } => {
            for (input, outputs) in inputs.iter_mut().filter(|(input, _)| has_recursion(input)) {
                let mut own = condition.clone();
                own.replace(&mut |part| {
                    Some(outputs[columns.iter().position(|it| part.as_column() == Some(*it))?].into())
                });
                *input = Logical::Limit { input: Box::new(input.take().filter(own)), offset: 0, limit: Some(rows) };
            }
        }
        _ => {}
    }
}

/// Whether the keys of the window that last sorted the rows begin with these.
fn is_windowed_by(node: &Logical, keys: Vec<Expr>) -> bool {
    match node {
        _ if keys.is_empty() => true,
        Logical::Window { input, window } => {
            let own = window.partition_by.iter().chain(window.order_by.iter().map(|key| &key.expr)).collect_vec();
            let agree = own.iter().zip(&keys).all(|(own, key)| *own == key);
            agree && (keys.len() <= own.len() || is_windowed_by(input, keys))
        }
        Logical::Project { input, exprs } => {
            let sources: Vec<_> = keys.iter().map(|key| substitute(key.clone(), exprs)).collect();
            sources.iter().all(|key| size(key) <= MAX_COPIED_EXPRESSION) && is_windowed_by(input, sources)
        }
        Logical::Join { kind, left, .. } if is_subquery(kind) => is_windowed_by(left, keys),
        Logical::Filter { input, .. }
        | Logical::Barrier { input }
        | Logical::Limit { input, .. }
        | Logical::With { body: input, .. } => is_windowed_by(input, keys),
        _ => false,
    }
}

/// A count does not show which rows a limit keeps, so the limit needs no sort that was not written for it. Returns the part
/// of the count's input whose readers must still be served.
fn rows_to_count(input: &mut Logical) -> &mut Logical {
    fn is_limit(node: &Logical) -> bool {
        match node {
            Logical::Project { input, .. } => is_limit(input),
            _ => matches!(node, Logical::Limit { .. }),
        }
    }
    if is_limit(input) && !input.is_volatile() && !has_recursion(input) {
        return rows_to_count(input.inputs_mut().swap_remove(0));
    }
    input
}

fn counts_rows(limit: &Logical) -> bool {
    !matches!(limit, Logical::Limit { offset: 0, limit: None, .. })
}

struct Pass<'a> {
    orders: RowOrders,
    columns: &'a mut Columns,
    /// The definitions of the CTEs whose bodies are being visited.
    definitions: HashMap<CteId, Definition>,
}

struct Definition {
    plan: Logical,
    /// Set once a scan has asked for them. Each is a column.
    keys: Option<Vec<SortKey>>,
}

impl Pass<'_> {
    fn is_written(&self, node: &Logical) -> bool {
        self.orders.of(node) == RowOrder::Written
    }

    fn is_sorted(&self, node: &Logical) -> bool {
        self.orders.of(node) >= RowOrder::Windowed
    }

    fn is_ordered(&self, node: &Logical) -> bool {
        self.orders.of(node) != RowOrder::Unspecified
    }

    /// Serves the readers in a plan. If the order of its rows `is_wanted`, which requires that they have one, returns
    /// its keys. The plan then outputs their columns, and need no longer sort.
    fn visit(&mut self, node: &mut Logical, is_wanted: bool) -> Vec<SortKey> {
        if is_wanted {
            // Otherwise rows that the filter drops would be numbered first.
            filter_before_lateral(node);
            join::filter_product(node);
        }
        let needs_sorted_input = self.needs_sorted_input(node);
        if let (true, Logical::Limit { input, offset, limit: Some(limit) }) = (needs_sorted_input, &mut *node) {
            limit_recursions(input, offset.saturating_add(*limit), Expr::TRUE);
            join::limit_sides(input, offset.saturating_add(*limit));
        }
        let ends_recursion = is_wanted && !needs_sorted_input && limits_recursion(node);
        match node {
            Logical::Limit { input, .. } if ends_recursion => {
                self.visit(input, false);
                vec![ascending(self.number_rows(node, Vec::new()).into())]
            }
            Logical::Sort { input, keys } => {
                self.break_ties(input, keys);
                if !is_wanted && !keys.is_empty() {
                    return Vec::new();
                }
                let keys = std::mem::take(keys);
                *node = input.take();
                keys
            }
            Logical::Project { input, .. }
            | Logical::Filter { input, .. }
            | Logical::Barrier { input }
            | Logical::Limit { input, .. }
            | Logical::Insert { input, .. } => {
                let keys = if needs_sorted_input { self.sort(input, is_wanted) } else { self.visit(input, is_wanted) };
                pass_on(node, &keys);
                keys
            }
            Logical::Aggregate { input, keys, aggregates }
                if keys.is_empty() && columns_of(aggregates.iter().flat_map(|(_, call)| call.exprs())).is_empty() =>
            {
                self.visit(rows_to_count(input), false)
            }
            Logical::Aggregate { input, aggregates, .. } | Logical::GroupingSets { input, aggregates, .. } => {
                self.aggregate(input, aggregates);
                Vec::new()
            }
            Logical::Window { .. } => self.window(node, is_wanted),
            Logical::With { cte, definition, body } => self.with(*cte, definition, body, is_wanted),
            Logical::Recursive { seed: (seed, _), step: (step, _), .. } => {
                // A recursion runs on one site, and outputs its rows as they come.
                for part in [seed, step] {
                    _ = if self.is_sorted(part) { self.sort(part, false) } else { self.visit(part, false) };
                }
                Vec::from_iter(is_wanted.then(|| ascending(self.number_rows(node, Vec::new()).into())))
            }
            Logical::CteScan { cte, columns } if is_wanted => self.cte_scan(*cte, columns),
            Logical::Values { columns, rows } if is_wanted => {
                let position = self.columns.add("position", Type::Int8);
                columns.push(position);
                rows.iter_mut().zip(0..).for_each(|(row, number)| row.push(Expr::bigint(number)));
                vec![ascending(position.into())]
            }
            Logical::Series { input, series } if is_wanted => {
                self.keys_without_ties(input).into_iter().chain(key_of_series(series)).collect()
            }
            Logical::Join { kind, left, right, .. } if is_wanted => self.join(kind, left, right),
            Logical::UnionAll { columns, inputs } if is_wanted => self.union(columns, inputs),
            _ => {
                node.inputs_mut().into_iter().for_each(|input| _ = self.visit(input, false));
                Vec::new()
            }
        }
    }

    fn needs_sorted_input(&self, node: &Logical) -> bool {
        match node {
            Logical::Limit { input, .. } if counts_rows(node) => match self.orders.of(input) {
                RowOrder::Written | RowOrder::Windowed => true,
                // The limit of a correlated subquery becomes a window, whose rows may be moved.
                RowOrder::Positional => !input.free_columns().is_empty(),
                RowOrder::Unspecified => false,
            },
            Logical::Project { input, .. } | Logical::Filter { input, .. } => {
                node.exprs().into_iter().any(is_swayed_by_order)
                    && match self.orders.of(input) {
                        RowOrder::Written | RowOrder::Windowed => true,
                        RowOrder::Positional => {
                            node.exprs().into_iter().any(advances_sequence) && may_be_shuffled(input)
                        }
                        RowOrder::Unspecified => false,
                    }
            }
            // Rows that are stored in order make narrow zones.
            Logical::Insert { input, .. } => is_delivered(input) && self.is_written(input),
            _ => false,
        }
    }

    /// Like [`Self::visit`], and makes ordered rows come from a sort, under nothing but projections.
    fn sort(&mut self, node: &mut Logical, is_wanted: bool) -> Vec<SortKey> {
        if let Logical::Project { input, .. } = node {
            let keys = self.sort(input, is_wanted);
            pass_on(node, &keys);
            return keys;
        }
        let keys = self.visit(node, true);
        if !keys.is_empty() {
            *node = Logical::Sort { input: Box::new(node.take()), keys: keys.clone() };
        }
        if is_wanted { keys } else { Vec::new() }
    }

    /// PostgreSQL does not sort rows again that are already in the order that it needs.
    fn break_ties(&mut self, input: &mut Logical, keys: &mut Vec<SortKey>) {
        let breaks_ties = match self.orders.of(input) {
            RowOrder::Written => true,
            RowOrder::Windowed => is_windowed_by(input, keys.iter().map(|key| key.expr.clone()).collect()),
            RowOrder::Positional => keys.is_empty(),
            RowOrder::Unspecified => false,
        };
        let earlier = self.visit(input, breaks_ties);
        append(keys, earlier);
    }

    fn aggregate(&mut self, input: &mut Logical, aggregates: &mut [(Column, Aggregate)]) {
        let readers = aggregates.iter_mut().filter(|(_, aggregate)| aggregate.is_swayed_by_order()).collect_vec();
        let keys = self.visit(input, !readers.is_empty() && self.is_ordered(input));
        readers.into_iter().for_each(|(_, aggregate)| aggregate.order_by.clone_from(&keys));
    }

    /// The keys of whatever order the rows have.
    fn keys(&mut self, node: &mut Logical) -> Vec<SortKey> {
        self.visit(node, self.is_ordered(node))
    }

    /// Rows go by the number of their input, and then by its keys. Inputs share a column for keys that are alike.
    fn union(&mut self, columns: &mut Vec<Column>, inputs: &mut [(Logical, Vec<Column>)]) -> Vec<SortKey> {
        let mut shared: BTreeMap<usize, Vec<SortKey>> = BTreeMap::new();
        let mut values = Vec::new();
        for (input, _) in inputs.iter_mut() {
            let mut own = HashMap::new();
            for (position, key) in self.keys(input).into_iter().enumerate() {
                let candidates = shared.entry(position).or_default();
                let form = |key: &SortKey| (key.expr.ty(), key.descending, key.nulls_first);
                let found = candidates.iter().position(|other| form(other) == form(&key)).unwrap_or_else(|| {
                    candidates.push(SortKey { expr: self.columns.add("key", key.expr.ty()).into(), ..key });
                    candidates.len() - 1
                });
                own.insert(column_of(&candidates[found]).id, key.expr);
            }
            values.push(own);
        }
        let branch = self.columns.add("branch", Type::Int8);
        let keys = [ascending(branch.into())].into_iter().chain(shared.into_values().flatten()).collect_vec();
        for (((input, outputs), mut own), number) in inputs.iter_mut().zip(values).zip(0..) {
            own.insert(branch.id, Expr::bigint(number));
            let value = |united: Column| {
                (self.columns.add_like(united), own.remove(&united.id).unwrap_or(Expr::null(united.ty)))
            };
            let computed = keys.iter().map(column_of).map(value).collect_vec();
            outputs.extend(computed.iter().map(|(column, _)| *column));
            *input = input.take().extend(computed);
        }
        columns.extend(keys.iter().map(column_of));
        keys
    }

    fn with(&mut self, cte: CteId, definition: &mut Logical, body: &mut Logical, is_wanted: bool) -> Vec<SortKey> {
        self.definitions.insert(cte, Definition { plan: definition.take(), keys: None });
        let keys = self.visit(body, is_wanted);
        let Definition { plan, keys: read } = self.definitions.remove(&cte).expect("it has just been put there");
        *definition = plan;
        if read.is_none() {
            self.visit(definition, false);
        }
        keys
    }

    fn cte_scan(&mut self, cte: CteId, columns: &mut Vec<(Column, ColumnId)>) -> Vec<SortKey> {
        let Definition { mut plan, keys } = self.definitions.remove(&cte).expect("an ordered scan is inside its With");
        let keys = keys.unwrap_or_else(|| {
            // All the scans must agree on the order of rows that tie.
            let mut keys = self.keys_without_ties(&mut plan);
            let mut computed = Vec::new();
            for key in &mut keys {
                let column = self.columns.add("key", key.expr.ty());
                computed.push((column, std::mem::replace(&mut key.expr, column.into())));
            }
            plan = plan.take().extend(computed);
            keys
        });
        let read = |key: &SortKey| {
            let own = self.columns.add_like(column_of(key));
            columns.push((own, column_of(key).id));
            SortKey { expr: own.into(), ..*key }
        };
        let own_keys = keys.iter().map(read).collect();
        self.definitions.insert(cte, Definition { plan, keys: Some(keys) });
        own_keys
    }
}

fn ascending(expr: Expr) -> SortKey {
    SortKey { expr, descending: false, nulls_first: false }
}

fn column_of(key: &SortKey) -> Column {
    key.expr.as_column().expect("the key has been given a column")
}

/// Adds the keys that could break a tie.
fn append(keys: &mut Vec<SortKey>, more: Vec<SortKey>) {
    for key in more {
        if keys.iter().all(|earlier| earlier.expr != key.expr) {
            keys.push(key);
        }
    }
}

/// If the node is a projection, has it output the keys' columns too.
fn pass_on(node: &mut Logical, keys: &[SortKey]) {
    if let Logical::Project { input, exprs } = node
        && !keys.is_empty()
    {
        let mut missing = columns_of(keys.iter().map(|key| &key.expr));
        missing.retain(|id| exprs.iter().all(|(column, _)| column.id != *id));
        exprs.extend(input.outputs().into_iter().filter(|it| missing.contains(&it.id)).map(|it| (it, it.into())));
    }
}

fn key_of_series(series: &Series) -> Option<SortKey> {
    match series.step {
        Expr::Literal(Value::Int(step), _) => Some(SortKey { descending: step < 0, ..ascending(series.column.into()) }),
        _ => series.distance_from_start().ok().filter(|key| !key.expr.is_volatile()),
    }
}
