//! Puts a CTE's definition in the place of its scans, where that is cheaper than keeping its rows.
//!
//! It is when there is one scan; and when the definition only reads a few tables, since a column file is faster to
//! read again than a spool, and each reader's filters can then prune it. Any other that gives the same rows each time
//! is offered for copying, since its readers' filters and join keys could leave little of it.

use std::collections::HashMap;

use expr::{Column, ColumnId, Hazard};
use model::{Rule, Rules};
use plan::Columns;
use plan::logical::{CteId, Logical, ScanColumn};

use super::offers::{Offer, Offers};
use super::{contains, map_inputs, writes};
use crate::scalar::size;

/// The most expression nodes that a definition may have and still be copied.
const COPIED_SIZE: usize = 200;
/// Each table of a union counts as so many.
const UNION_INPUT_SIZE: usize = 10;
/// The most plan nodes that all the copies of an offered definition may have.
const MAX_OFFERED_NODES: usize = 400;

pub fn inline(node: Logical, columns: &mut Columns, offers: &mut Offers, rules: &Rules) -> Logical {
    match map_inputs(node, |input| inline(input, columns, offers, rules)) {
        Logical::With { cte, mut definition, mut body } if !writes(&definition) => {
            let mut scans = 0;
            body.visit(&mut |node| {
                scans += usize::from(matches!(node, Logical::CteScan { cte: id, .. } if *id == cte))
            });
            if scans <= 1 && rules.try_fire(Rule::CteInlining) {
                replace_scans(&mut body, cte, &mut || {
                    let names = definition.outputs().into_iter().map(|column| (column.id, column)).collect();
                    (definition.take(), names)
                });
            } else if scans > 1
                && reading_size(&definition).is_some_and(|size| size <= COPIED_SIZE)
                && rules.try_fire(Rule::CteDuplication)
            {
                replace_scans(&mut body, cte, &mut || definition.duplicate(columns));
            } else if scans > 1
                && may_be_copied(&definition, scans)
                && rules.is_enabled(Rule::CteCopying)
                && offers.make(Offer::CopyCte(cte))
            {
                rules.record(Rule::CteCopying);
                // As in PostgreSQL, a reader's expression that can fail sees only the rows that the definition keeps.
                let guarded = Logical::Barrier { input: definition };
                replace_scans(&mut body, cte, &mut || guarded.duplicate(columns));
            } else {
                return Logical::With { cte, definition, body };
            }
            *body
        }
        other => other,
    }
}

pub(super) fn may_be_copied(definition: &Logical, scans: usize) -> bool {
    let mut nodes = 0;
    definition.visit(&mut |_| nodes += 1);
    let names_rows = |node: &Logical| matches!(node, Logical::Scan(scan) if scan.columns.iter().any(|(_, source)| *source == ScanColumn::RowId));
    nodes * scans <= MAX_OFFERED_NODES
        && !definition.is_fence()
        && !definition.risks(&[Hazard::Variation, Hazard::EndlessLoop, Hazard::UnboundedRows])
        && !contains(definition, &names_rows)
}

/// The size of a definition's expressions, if all it does is to filter, project and unite tables repeatably.
fn reading_size(node: &Logical) -> Option<usize> {
    let (input, exprs) = match node {
        Logical::Scan(_) => return Some(0),
        Logical::UnionAll { inputs, .. } => {
            return inputs.iter().map(|(input, _)| Some(UNION_INPUT_SIZE + reading_size(input)?)).sum();
        }
        Logical::Filter { input, predicate } => (input, vec![predicate]),
        Logical::Project { input, exprs } => (input, exprs.iter().map(|(_, expr)| expr).collect()),
        _ => return None,
    };
    let own: Option<usize> = exprs.into_iter().map(|expr| (!expr.is_volatile()).then(|| size(expr) - 1)).sum();
    Some(1 + own? + reading_size(input)?)
}

/// `definition` gives a definition, and its names for the columns that the scans ask for.
fn replace_scans(
    node: &mut Logical,
    cte: CteId,
    definition: &mut impl FnMut() -> (Logical, HashMap<ColumnId, Column>),
) {
    match node {
        Logical::CteScan { cte: id, columns } if *id == cte => {
            let (definition, names) = definition();
            *node = definition.project(columns.iter().map(|(own, shared)| (*own, names[shared].into())).collect());
        }
        _ => node.inputs_mut().into_iter().for_each(|input| replace_scans(input, cte, definition)),
    }
}
