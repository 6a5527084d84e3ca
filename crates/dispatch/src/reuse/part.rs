//! Finds the aggregates of a bound query whose groups could be kept and brought up to date.
//!
//! The limits of ranges in such a *part's* filters are its *bounds*. Parts that differ only in those are a *family*, and the
//! groups of one can be made from those of another.

use std::collections::HashMap;

use expr::{Aggregate, AggregateFunction, Column, CompareOp, Context, Expr, Hazard};
use model::{Batch, Type, Value};
use plan::Columns;
use plan::logical::{CteId, Logical, Query};

use super::key::folded;

/// A larger query would take too long to compare with its past, and to plan several times.
const MAX_NODES: usize = 200;

/// An aggregate, with the WITH queries that it reads in their places, and its filters' constants computed.
#[derive(Clone)]
pub(super) struct Part {
    pub input: Logical,
    pub keys: Vec<Column>,
    /// The query's own, and then a count of the rows unless it has one.
    pub aggregates: Vec<(Column, Aggregate)>,
    pub columns: Columns,
}

/// The positions, in the order of [`Logical::visit`], of the aggregates that may make a part.
pub(super) fn candidates(root: &Logical) -> Vec<usize> {
    let mut found = Vec::new();
    let mut nodes = 0;
    root.visit(&mut |node| {
        if let Logical::Aggregate { aggregates, .. } | Logical::GroupingSets { aggregates, .. } = node
            && aggregates.iter().all(|(_, aggregate)| can_be_updated(aggregate))
        {
            found.push(nodes);
        }
        nodes += 1;
    });
    if nodes <= MAX_NODES { found } else { Vec::new() }
}

fn can_be_updated(aggregate: &Aggregate) -> bool {
    let has_rule = match aggregate.function {
        AggregateFunction::Count | AggregateFunction::Min | AggregateFunction::Max => true,
        AggregateFunction::Sum => {
            matches!(aggregate.ty, Type::Int8 | Type::Decimal { .. } | Type::Numeric | Type::Float8)
        }
        _ => false,
    };
    has_rule && !aggregate.distinct && aggregate.order_by.is_empty()
}

fn is_float_sum(aggregate: &Aggregate) -> bool {
    aggregate.function == AggregateFunction::Sum && aggregate.ty == Type::Float8
}

fn node_at<'a>(node: &'a mut Logical, position: &mut usize) -> Option<&'a mut Logical> {
    if *position == 0 {
        return Some(node);
    }
    *position -= 1;
    node.inputs_mut().into_iter().find_map(|input| node_at(input, position))
}

/// A query that lacks a part, and so waits for its groups.
pub(super) struct Rest {
    query: Query,
    position: usize,
}

impl Rest {
    /// Whether the whole query could end without all of the groups, as beside an empty input or beneath a LIMIT.
    pub fn may_spare_part(&self) -> bool {
        let mut may_spare = false;
        self.query.root.visit(&mut |node| {
            may_spare |= node.inputs().len() > 1 || matches!(node, Logical::Limit { .. } | Logical::Filter { .. });
        });
        may_spare
    }

    pub fn over(self, part: &Part, groups: &Batch) -> Query {
        let Rest { mut query, mut position } = self;
        let columns = part.outputs();
        let literals = |row| groups.row(row).into_iter().zip(&columns).map(|(value, it)| Expr::Literal(value, it.ty));
        let rows = (0..groups.rows()).map(|row| literals(row).collect()).collect();
        *node_at(&mut query.root, &mut position).expect("the part was there") = Logical::Values { columns, rows };
        query
    }
}

/// Takes out one of the [`candidates`], if it can be run alone and always gives the same rows.
pub(super) fn split(query: &Query, position: usize, context: &Context) -> Option<(Part, Rest)> {
    let mut query = query.clone();
    let mut definitions = definitions_read_once(&query.root);
    let node = node_at(&mut query.root, &mut { position })?;
    let position = position + group_once(node, &mut query.columns);
    let node = node_at(&mut query.root, &mut { position })?;
    let Logical::Aggregate { mut input, keys, mut aggregates } = node.take() else { return None };
    inline(&mut input, &mut definitions, &mut query.columns)?;
    if aggregates.iter().all(|(_, aggregate)| *aggregate != Aggregate::count_rows()) {
        aggregates.push((query.columns.add("count", Type::Int8), Aggregate::count_rows()));
    }
    let mut part = Part { input: *input, keys, aggregates, columns: query.columns.clone() };
    let whole = part.tree();
    let mut is_alone = whole.free_columns().is_empty();
    whole.visit(&mut |node| is_alone &= !node.exprs().into_iter().any(Expr::needs_coordinator));
    // The order in which floats are added is not promised, so the part itself may add them.
    let exact = part
        .aggregates
        .iter()
        .filter(|(_, it)| !is_float_sum(it) || it.exprs().any(|expr| expr.is_volatile() || expr.may_never_end()));
    // Its terms meet rows that the query does not, so nothing in it may take any time over one.
    let hazards = [Hazard::Variation, Hazard::EndlessLoop, Hazard::UnboundedRows];
    if !is_alone || part.input.clone().aggregate(part.keys.clone(), exact.cloned().collect()).risks(&hazards) {
        return None;
    }
    part.input.visit_mut(&mut |node| {
        if let Logical::Filter { predicate, .. } = node {
            *predicate = Expr::all(folded(std::mem::replace(predicate, Expr::TRUE), context).into_conjuncts());
        }
    });
    Some((part, Rest { query, position }))
}

/// Makes grouping sets combine the groups of one aggregate by all of their keys. Returns how far down that then is.
fn group_once(node: &mut Logical, columns: &mut Columns) -> usize {
    let outputs = node.outputs();
    let Logical::GroupingSets { input, keys, aggregates, .. } = node else { return 0 };
    let mut partial = Vec::new();
    let mut results = HashMap::new();
    for (column, aggregate) in aggregates {
        let of_group = columns.add_like(*column);
        let combined = columns.add_like(*column);
        let result = match aggregate.function {
            AggregateFunction::Count => Expr::Coalesce(vec![combined.into(), Expr::bigint(0)]),
            _ => combined.into(),
        };
        results.insert(std::mem::replace(column, combined).id, result);
        partial.push((of_group, std::mem::replace(aggregate, aggregate.combining(of_group))));
    }
    let mut all_keys: Vec<_> = keys.iter().map(|(_, key)| *key).collect();
    all_keys.sort_by_key(|key| key.id);
    all_keys.dedup();
    **input = input.take().aggregate(all_keys, partial);
    let result = |column: Column| (column, results.remove(&column.id).unwrap_or(column.into()));
    *node = node.take().project(outputs.into_iter().map(result).collect());
    2
}

fn definitions_read_once(root: &Logical) -> HashMap<CteId, Logical> {
    let mut readers = HashMap::<CteId, usize>::new();
    let mut definitions = Vec::new();
    root.visit(&mut |node| match node {
        Logical::CteScan { cte, .. } => *readers.entry(*cte).or_default() += 1,
        Logical::With { cte, definition, .. } => definitions.push((*cte, &**definition)),
        _ => {}
    });
    let read_once = definitions.into_iter().filter(|(cte, _)| readers.get(cte) == Some(&1));
    read_once.map(|(cte, definition)| (cte, definition.clone())).collect()
}

/// Puts its definition in the place of each scan of a WITH query. Fails if one has other readers, or is recursive.
fn inline(node: &mut Logical, definitions: &mut HashMap<CteId, Logical>, columns: &mut Columns) -> Option<()> {
    match node {
        Logical::With { body, .. } => *node = body.take(),
        Logical::CteScan { cte, columns: scanned } => {
            let (definition, renamed) = definitions.remove(cte)?.duplicate(columns);
            let source = |(column, source): &(Column, _)| Some((*column, Expr::from(*renamed.get(source)?)));
            *node = definition.project(scanned.iter().map(source).collect::<Option<_>>()?);
        }
        _ => return node.inputs_mut().into_iter().try_for_each(|input| inline(input, definitions, columns)),
    }
    inline(node, definitions, columns)
}

impl Part {
    pub fn outputs(&self) -> Vec<Column> {
        self.keys.iter().copied().chain(self.aggregates.iter().map(|(column, _)| *column)).collect()
    }

    /// Leaves out the columns of its groups in which two runs may differ.
    pub fn exact_columns(&self, groups: &Batch) -> Batch {
        let is_exact = self.keys.iter().map(|_| true).chain(self.aggregates.iter().map(|(_, it)| !is_float_sum(it)));
        groups.project(
            &is_exact.enumerate().filter_map(|(position, is_exact)| is_exact.then_some(position)).collect::<Vec<_>>(),
        )
    }

    pub fn tree(&self) -> Logical {
        self.input.clone().aggregate(self.keys.clone(), self.aggregates.clone())
    }

    pub fn bounds(&self) -> Vec<i128> {
        let mut bounds = Vec::new();
        self.input.visit(&mut |node| {
            if let Logical::Filter { predicate, .. } = node {
                bounds.extend(conjuncts(predicate).iter().filter_map(as_bound).map(|(_, limit)| limit));
            }
        });
        bounds
    }

    /// The member of its family that has these bounds. It has 0 for any that are missing.
    pub fn with_bounds(&self, bounds: &[i128]) -> Part {
        fn set(node: &mut Logical, bounds: &mut std::slice::Iter<'_, i128>) {
            if let Logical::Filter { predicate, .. } = node {
                let mut parts = conjuncts(predicate).to_vec();
                for part in parts.iter_mut().filter(|part| as_bound(part).is_some()) {
                    if let Expr::Compare(_, _, limit) = part {
                        **limit = Expr::Literal(Value::Int(bounds.next().copied().unwrap_or(0)), limit.ty());
                    }
                }
                *predicate = Expr::all(parts);
            }
            node.inputs_mut().into_iter().for_each(|input| set(input, bounds));
        }
        let mut member = self.clone();
        set(&mut member.input, &mut bounds.iter());
        member
    }
}

pub(super) fn conjuncts(predicate: &Expr) -> &[Expr] {
    if let Expr::And(parts) = predicate { parts } else { std::slice::from_ref(predicate) }
}

/// If a condition limits a whole number, a decimal or a time: whether from below, and to what.
pub(super) fn as_bound(condition: &Expr) -> Option<(bool, i128)> {
    let Expr::Compare(op, _, limit) = condition else { return None };
    let Expr::Literal(Value::Int(limit), _) = **limit else { return None };
    match op {
        CompareOp::Gt | CompareOp::GtEq => Some((true, limit)),
        CompareOp::Lt | CompareOp::LtEq => Some((false, limit)),
        CompareOp::Eq | CompareOp::NotEq | CompareOp::NotDistinct => None,
    }
}
