//! Proves that a recursive UNION ends though its step drops no row: it can make only so many rows that differ.

use std::collections::HashMap;

use expr::{Column, ColumnId, Expr, Meaning};
use model::Type;

use crate::logical::{CteId, Logical};

/// Going through so many values takes minutes. A generator of pseudo-random numbers is not meant to come round.
const MAX_MODULUS: u128 = 1_000_000;

/// Which values a column of the step can take, over all rounds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Range {
    /// Those of a finite set that no round changes, such as a table's.
    Fixed,
    /// Those too, and those of the last round.
    Carried,
    Open,
}

type Ranges = HashMap<ColumnId, Range>;

pub(crate) fn runs_out_of_values(cte: CteId, step: &Logical, outputs: &[Column]) -> bool {
    let mut ranges = Ranges::new();
    note_ranges(cte, step, &mut ranges);
    outputs.iter().all(|output| range_of(&(*output).into(), &ranges) < Range::Open)
}

fn note_ranges(cte: CteId, node: &Logical, ranges: &mut Ranges) {
    node.inputs().into_iter().for_each(|input| note_ranges(cte, input, ranges));
    match node {
        Logical::Scan(scan) => ranges.extend(scan.columns.iter().map(|(column, _)| (column.id, Range::Fixed))),
        Logical::CteScan { cte: read, columns } if *read == cte => {
            ranges.extend(columns.iter().map(|(column, _)| (column.id, Range::Carried)));
        }
        Logical::Project { exprs, .. } => {
            for (column, value) in exprs {
                ranges.insert(column.id, range_of(value, ranges));
            }
        }
        _ => {}
    }
}

fn range_of(value: &Expr, ranges: &Ranges) -> Range {
    let of = |part: &Expr| range_of(part, ranges);
    let widest = |parts: Vec<&Expr>| parts.into_iter().map(of).max().unwrap_or(Range::Fixed);
    match value {
        _ if value.ty() == Type::Bool => Range::Fixed,
        Expr::Column(column) => ranges.get(&column.id).copied().unwrap_or(Range::Open),
        Expr::Case { branches, otherwise } => widest(branches.iter().map(|it| &it.1).chain([&**otherwise]).collect()),
        Expr::Coalesce(_) | Expr::Cast { .. } => widest(value.children()),
        _ if value.is_volatile_call() => Range::Open,
        _ => match (value.meaning(), Vec::from_iter(value.children().into_iter().map(of)).as_slice()) {
            (_, operands) if operands.iter().all(|operand| *operand == Range::Fixed) => Range::Fixed,
            (Some(Meaning::Remainder), [_, Range::Fixed])
                if value.ty().is_integer() && !is_large(value.children()[1]) =>
            {
                Range::Fixed
            }
            // None of these is further from zero than what it is made of.
            (Some(Meaning::IntegerQuotient | Meaning::FirstOrNull), [first, _]) => Range::Carried.max(*first),
            (Some(Meaning::Greatest | Meaning::Least), operands) => {
                operands.iter().copied().fold(Range::Carried, Range::max)
            }
            _ => Range::Open,
        },
    }
}

fn is_large(modulus: &Expr) -> bool {
    match modulus {
        Expr::Literal(value, _) => value.as_int().is_some_and(|value| value.unsigned_abs() > MAX_MODULUS),
        Expr::Cast { input, .. } => is_large(input),
        _ => false,
    }
}
