//! Cuts a write short at each point where it takes hold of rows, so that those can be named even if a later step fails.

use expr::{Aggregate, Column};
use model::Type;
use plan::logical::{CteId, JoinKind, Logical, Query, Scan, ScanColumn};

use crate::scalar::{is_null, not};

/// The WITH queries that a node may read, outermost first.
type Definitions<'a> = Vec<(CteId, &'a Logical)>;

/// One query for each step of a write, in the order in which it takes them. Each does all that its step needs, and no more.
pub fn steps_of_write(write: &Query) -> impl Iterator<Item = Query> {
    let mut steps = Vec::new();
    find_steps(&write.root, &mut Vec::new(), &mut steps);
    let mut steps = steps.into_iter();
    std::iter::from_fn(move || {
        let (node, definitions) = steps.next()?;
        let mut step = node.clone();
        if let Logical::Delete { if_repeated, .. } = &mut step {
            *if_repeated = None;
        }
        if let Some((scan, segment_id, row_id)) = rows_met_by(node) {
            let input = Box::new(step.filter(not(is_null(row_id.into()))));
            step = Logical::Delete { input, table: scan.table.clone(), segment_id, row_id, if_repeated: None };
        }
        let mut columns = write.columns.clone();
        let count = columns.add("count", Type::Int8);
        let counted = step.aggregate(Vec::new(), vec![(count, Aggregate::count_rows())]);
        let root =
            definitions.into_iter().rfold(counted, |body, (cte, definition)| body.after(cte, definition.clone()));
        Some(Query { root, outputs: vec![("count".to_owned(), count)], columns })
    })
}

fn find_steps<'a>(node: &'a Logical, scope: &mut Definitions<'a>, steps: &mut Vec<(&'a Logical, Definitions<'a>)>) {
    if let Logical::With { cte, definition, body } = node {
        find_steps(definition, scope, steps);
        scope.push((*cte, definition));
        find_steps(body, scope, steps);
        scope.pop();
        return;
    }
    node.inputs().into_iter().for_each(|input| find_steps(input, scope, steps));
    if matches!(node, Logical::Delete { .. } | Logical::Insert { export: None, .. }) || rows_met_by(node).is_some() {
        steps.push((node, scope.clone()));
    }
}

/// If this is the join of an upsert's or a MERGE's rows to their target, returns its scan, segment id and row id.
fn rows_met_by(node: &Logical) -> Option<(&Scan, Column, Column)> {
    let Logical::Join { kind: JoinKind::Left, right, .. } = node else { return None };
    let leaf = std::iter::successors(Some(&**right), |node| node.inputs().first().copied()).last()?;
    let Logical::Scan(scan) = leaf else { return None };
    let outputs = right.outputs();
    let output = |wanted| {
        let (column, _) = scan.columns.iter().find(|(_, source)| *source == wanted)?;
        outputs.contains(column).then_some(*column)
    };
    Some((scan, output(ScanColumn::SegmentId)?, output(ScanColumn::RowId)?))
}
