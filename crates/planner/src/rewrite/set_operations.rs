//! Turns INTERSECT and EXCEPT into semi and anti joins.
//!
//! The binder spells both as a grouping of a union, which counts each distinct row's copies on each side. That moves and
//! groups both sides whole. A join holds only its smaller side, and filters the scan of the other by that side's keys.
//!
//! A join relies on estimates to find out that its inputs are mostly duplicates, where a grouping finds out as it runs.
//! So the grouping stays unless the sides have a stored column in common, of which there are statistics.

use expr::{Aggregate, AggregateFunction, Column, CompareOp, Expr};
use model::{Rule, Rules, Value};
use plan::logical::{JoinKind, Logical, ScanColumn};

use super::{map_inputs, writes};
use crate::scalar::{as_literal, columns_of, ids, uncast};

pub fn as_joins(node: Logical, rules: &Rules) -> Logical {
    let mut node = map_inputs(node, |input| as_joins(input, rules));
    if let Logical::Project { input, exprs } = &mut node
        && let Some(operation) = SetOperation::of(input)
        && columns_of(exprs.iter().map(|(_, expr)| expr)).is_subset(&ids(operation.keys))
        && operation.sources().any(|sources| sources.iter().all(Option::is_some))
        && !writes(input)
        && rules.try_fire(Rule::SetOperationToJoin)
    {
        **input = operation.join();
    }
    node
}

struct SetOperation<'a> {
    kind: JoinKind,
    keys: &'a [Column],
    /// Each side with its columns, of which the first become `keys`.
    sides: &'a [(Logical, Vec<Column>); 2],
}

impl<'a> SetOperation<'a> {
    /// Recognises what the binder makes of INTERSECT or EXCEPT without ALL.
    fn of(node: &'a Logical) -> Option<Self> {
        let Logical::Filter { input, predicate: Expr::And(conjuncts) } = node else { return None };
        let Logical::Aggregate { input, keys, aggregates } = &**input else { return None };
        let Logical::UnionAll { columns, inputs } = &**input else { return None };
        let [(in_both, count_both), (in_left, count_left)] = &aggregates[..] else { return None };
        let (tag, compared) = columns.split_last()?;
        let sides: &[_; 2] = inputs[..].try_into().ok()?;
        let counts_sides = compared == &keys[..]
            && *count_both == Aggregate::count_rows()
            && *count_left == Aggregate::new(AggregateFunction::Count, vec![(*tag).into()], in_left.ty)
            && sides.each_ref().map(tag_of) == [Some(&Value::Bool(true)), Some(&Value::Null)];

        let compare = |op, a: Expr, b: Expr| Expr::Compare(op, Box::new(a), Box::new(b));
        let in_right = expr::call("-", vec![(*in_both).into(), (*in_left).into()]).ok()?;
        let [is_in_left, test] = &conjuncts[..] else { return None };
        let kind = if *test == compare(CompareOp::Lt, (*in_left).into(), (*in_both).into()) {
            JoinKind::Semi
        } else if *test == compare(CompareOp::Eq, in_right, Expr::bigint(0)) {
            JoinKind::Anti
        } else {
            return None;
        };
        let needs_left = *is_in_left == compare(CompareOp::Gt, (*in_left).into(), Expr::bigint(0));
        (counts_sides && needs_left).then_some(Self { kind, keys, sides })
    }

    /// For each key, where each side gets it from.
    fn sources(&self) -> impl Iterator<Item = [Option<StoredColumn>; 2]> {
        (0..self.keys.len()).map(|key| self.sides.each_ref().map(|(side, own)| stored_column(side, own[key])))
    }

    fn join(&self) -> Logical {
        let [(left, left_columns), (right, right_columns)] = self.sides.clone();
        let equalities = itertools::izip!(self.keys, right_columns, self.sources()).map(|(key, other, sources)| {
            // NULLs match here. Where one side has none that makes no difference, and only `=` gets a run-time filter.
            let may_match_nulls = sources.iter().flatten().all(|source| source.is_nullable);
            let op = if may_match_nulls { CompareOp::NotDistinct } else { CompareOp::Eq };
            Expr::Compare(op, Box::new((*key).into()), Box::new(other.into()))
        });
        let renamed = left.project(self.keys.iter().zip(left_columns).map(|(key, own)| (*key, own.into())).collect());
        let joined = renamed.join(self.kind.clone(), right, Expr::all(equalities.collect()));
        joined.aggregate(self.keys.to_vec(), Vec::new())
    }
}

/// The constant in a side's last column.
fn tag_of((side, own): &(Logical, Vec<Column>)) -> Option<&Value> {
    let Logical::Project { exprs, .. } = side else { return None };
    as_literal(&exprs.iter().find(|(column, _)| Some(column) == own.last())?.1)
}

struct StoredColumn {
    is_nullable: bool,
}

/// The column of a table that one of a node's outputs repeats, if there is one.
fn stored_column(node: &Logical, column: Column) -> Option<StoredColumn> {
    match node {
        Logical::Scan(scan) => match &scan.columns.iter().find(|(own, _)| *own == column)?.1 {
            ScanColumn::Stored(stored) => Some(StoredColumn { is_nullable: !stored.not_null }),
            ScanColumn::SegmentId | ScanColumn::RowId | ScanColumn::PartitionId | ScanColumn::Tid => None,
        },
        Logical::Project { input, exprs } => {
            stored_column(input, uncast(&exprs.iter().find(|(own, _)| *own == column)?.1).as_column()?)
        }
        Logical::Filter { input, .. } | Logical::Aggregate { input, .. } => stored_column(input, column),
        Logical::Join { kind, left, right, .. } => {
            let (source, is_null_extended) = match stored_column(left, column) {
                Some(source) => (source, *kind == JoinKind::Full),
                None => (stored_column(right, column)?, *kind != JoinKind::Inner),
            };
            Some(StoredColumn { is_nullable: source.is_nullable || is_null_extended })
        }
        _ => None,
    }
}
