//! The *chain* of operators that a scan's rows pass through in a finished path, and what carrying a column up it costs.
//!
//! Two passes shorten the way of wide columns: [`super::fetch`] reads them later, and [`super::early_evaluation`] uses them sooner.

use std::rc::Rc;

use expr::{Column, ColumnId};
use plan::physical::{Gang, JoinKind, Operator, Scan};

use super::Planner;
use crate::path::Path;
use crate::scalar::{ColumnSet, ids};
use crate::{cost, dataflow};

/// One operator on the way from the root to a scan.
#[derive(Clone)]
pub struct Step<'p> {
    pub path: &'p Path,
    /// Its position among the inputs of the step above.
    pub position: usize,
    pub gang: Gang,
    /// The columns that something above reads.
    pub wanted: Rc<ColumnSet>,
    /// The columns that a join above reads. They stay in the scan, where its run-time filters test them.
    pub joined: Rc<ColumnSet>,
    /// Whether its rows will be moved before anything depends on where they are.
    pub is_free_to_move: bool,
    /// Whether a limit above may stop reading its rows.
    pub may_be_cut_short: bool,
}

impl Planner<'_> {
    pub(super) fn share_of(&self, step: &Step) -> f64 {
        self.cluster.share(step.path.locus.sites)
    }

    /// What a step costs for each further byte in the rows of its input `below`.
    pub(super) fn byte_cost(&self, step: &Step, below: &Step) -> f64 {
        self.byte_cost_between(step.path, below.path, below.position)
    }

    pub(super) fn byte_cost_between(&self, path: &Path, below: &Path, position: usize) -> f64 {
        let input = self.rows_per_site(below);
        let output = self.rows_per_site(path);
        let (held, copied) = match &path.operator {
            Operator::Motion(_) => (0.0, 5.0 * input + 2.5 * output),
            // A top-N keeps a row until later ones displace it.
            Operator::Sort { limit: Some(_), .. } => (input.min(4.0 * output), 0.0),
            Operator::Sort { .. }
            | Operator::Window(_)
            | Operator::RangePartition(_)
            | Operator::PiecewiseWindow(_) => (input, 0.0),
            Operator::Join(_) if position == 1 => (input, output),
            Operator::Join(_) | Operator::Filter(_) | Operator::PartitionTopN(_) | Operator::Series { .. } => {
                (0.0, output)
            }
            _ => (0.0, 0.0),
        };
        cost::carry(held, copied)
    }
}

/// The chain from the root down to the scan that has one of these columns.
pub fn steps_to<'p>(root: &'p Path, outputs: &[Column], scan: impl Fn(ColumnId) -> bool) -> Option<Vec<Step<'p>>> {
    way_to(root, &scan).map(|way| steps_along(root, outputs, &way))
}

/// The positions of the inputs that lead to a scan. None lead into a recursion, where no motion may be added.
fn way_to(path: &Path, scan: &impl Fn(ColumnId) -> bool) -> Option<Vec<usize>> {
    match &path.operator {
        Operator::Scan(own) => own.columns.iter().any(|(column, _)| scan(column.id)).then(Vec::new),
        Operator::Recursive { .. } => None,
        // Its source is a second reading of some scan, for keys alone.
        Operator::Prefilter(_) => Some([vec![0], way_to(&path.inputs[0], scan)?].concat()),
        _ => path.inputs.iter().enumerate().find_map(|(position, input)| {
            let mut way = way_to(input, scan)?;
            way.insert(0, position);
            Some(way)
        }),
    }
}

fn steps_along<'p>(root: &'p Path, outputs: &[Column], way: &[usize]) -> Vec<Step<'p>> {
    let mut steps = vec![Step {
        path: root,
        position: 0,
        gang: Gang::Coordinator,
        wanted: Rc::new(ids(outputs)),
        joined: Rc::default(),
        is_free_to_move: false,
        may_be_cut_short: false,
    }];
    for &position in way {
        let above = &steps[steps.len() - 1];
        let operator = &above.path.operator;
        let path = &*above.path.inputs[position];
        let read = dataflow::read(operator);
        let wanted = match above.path.input_columns.get(position) {
            Some(columns) => ids(columns),
            None => &*above.wanted | &read,
        };
        let is_free_to_move = match operator {
            Operator::Motion(_) => true,
            Operator::Filter(_)
            | Operator::Project(_)
            | Operator::Sort { .. }
            | Operator::Aggregate { partial: true, .. } => above.is_free_to_move,
            _ => false,
        };
        steps.push(Step {
            path,
            position,
            gang: operator.input_gang(position, above.gang),
            wanted: Rc::new(wanted),
            joined: if let Operator::Join(_) = operator {
                Rc::new(&*above.joined | &read)
            } else {
                above.joined.clone()
            },
            is_free_to_move,
            may_be_cut_short: matches!(operator, Operator::Limit { limit: Some(_), .. })
                || above.may_be_cut_short && !is_stopped_by(operator, position),
        });
    }
    steps
}

pub fn scan_of<'p>(leaf: &Step<'p>) -> &'p Scan {
    let Operator::Scan(scan) = &leaf.path.operator else { unreachable!("the last step is a scan") };
    scan
}

/// Whether an operator reads all of this input before it outputs anything.
pub fn is_stopped_by(operator: &Operator, input: usize) -> bool {
    match operator.properties().flow {
        plan::Flow::Streaming => false,
        plan::Flow::HashJoin | plan::Flow::Prefilter => input == 1,
        _ => true,
    }
}

pub fn is_null_extended_by(operator: &Operator, input: usize) -> bool {
    let Operator::Join(join) = operator else { return false };
    matches!((&join.kind, input), (JoinKind::Full, _) | (JoinKind::Left | JoinKind::Single, 1) | (JoinKind::Right, 0))
}

/// The share of the rows that the scan is estimated to output, which it will still output beneath this step. Run-time
/// filters drop the rest in the scan, and so does a limit that ends it early.
pub fn share_that_reaches(step: &Step, below: &Step, has_stopped: bool) -> f64 {
    let needed = match &step.path.operator {
        Operator::Join(join) if below.position == 0 && !join.runtime_filters.is_empty() => step.path.rows,
        Operator::Limit { offset, limit: Some(limit) } if !has_stopped => offset.saturating_add(*limit) as f64,
        _ => return 1.0,
    };
    (needed / below.path.rows).min(1.0)
}

pub fn with_input(path: &Path, position: usize, input: Path) -> Path {
    let mut path = path.clone();
    path.cost += input.cost - path.inputs[position].cost;
    path.inputs[position] = Rc::new(input);
    path
}
