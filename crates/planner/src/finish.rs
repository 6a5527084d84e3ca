//! Turns the chosen path into a physical plan: numbers its nodes and motions, and lets each node output only the
//! columns that something above it reads.

use std::collections::HashMap;

use expr::{Column, Expr};
use itertools::Itertools;
use model::{MotionId, Result, RuleSet, SqlError, SqlState};
use plan::Grid;
use plan::physical::{Gang, Join, Node, NodeId, Operator, Plan, Routing};

use crate::path::Path;
use crate::scalar::{columns_of, ids};
use crate::{Environment, MirroredStages, Trace, checkpoints, dataflow, empty_build, free_joins, runtime_filter};

pub fn finish(
    path: &Path,
    outputs: Vec<Column>,
    has_hidden_rows: bool,
    environment: &Environment,
) -> Result<(Plan, Trace, Option<MirroredStages>)> {
    let mut finisher = Finisher {
        grid: environment.grid(),
        nodes: 0,
        motions: MotionIds::default(),
        cost: 0.0,
        motion_costs: HashMap::new(),
        fired: RuleSet::default(),
        trace: Trace { cost: path.cost, ..Trace::default() },
    };
    let mut root = finisher.node(path, outputs, Gang::Coordinator)?;
    free_joins::apply(&mut root, &mut finisher.trace, &mut finisher.motions, &mut finisher.nodes, environment)?;
    runtime_filter::connect(&mut root, &mut finisher.motions, finisher.nodes, has_hidden_rows, environment)?;
    finisher.fired.iter().for_each(|rule| environment.rules().record(rule));
    empty_build::mark(&mut root, &mut finisher.motions, environment.rules())?;
    let stages =
        checkpoints::add(&mut root, finisher.cost, &finisher.motion_costs, &mut finisher.motions, environment)?;
    Ok((Plan { root, grid: finisher.grid, cost: finisher.cost }, finisher.trace, stages))
}

#[derive(Default)]
pub struct MotionIds(u16);

impl MotionIds {
    pub fn take(&mut self) -> Result<MotionId> {
        let too_many = || SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, "statement needs too many motions");
        self.0 = self.0.checked_add(1).ok_or_else(too_many)?;
        Ok(MotionId(self.0))
    }
}

struct Finisher {
    grid: Grid,
    nodes: u32,
    motions: MotionIds,
    cost: f64,
    /// The cost of each motion, with all that is beneath it.
    motion_costs: HashMap<NodeId, f64>,
    fired: RuleSet,
    trace: Trace,
}

impl Finisher {
    fn node(&mut self, path: &Path, columns: Vec<Column>, gang: Gang) -> Result<Node> {
        let cost_before = self.cost;
        let node = self.untraced_node(path, columns, gang)?;
        if matches!(node.operator, Operator::Motion(_)) {
            self.motion_costs.insert(node.id, self.cost - cost_before);
        }
        self.trace.results.extend(path.result.map(|result| (node.id, (result, path.rows))));
        self.trace.joins.extend(path.join_choice.map(|choice| (node.id, choice)));
        self.trace.guessed_scans.extend(path.guess.filter(|_| gang == Gang::All).map(|guess| (node.id, guess)));
        Ok(node)
    }

    fn untraced_node(&mut self, path: &Path, columns: Vec<Column>, gang: Gang) -> Result<Node> {
        let sites = |gang: Gang| f64::from(self.grid.size(gang));
        let estimated_rows = if path.locus.sites.has_copies() { path.rows * sites(gang) } else { path.rows };
        self.fired = self.fired.union(path.rules);
        let mut wanted = ids(&columns);
        let computed: Option<Vec<_>> = match &path.operator {
            // What has an effect is computed even if nobody wants its value. A projection computes its outputs in their
            // order, so its calls must be output in the order in which they were written.
            Operator::Project(exprs) => {
                let is_call = |(column, expr): &&(Column, Expr)| {
                    expr.runs_even_if_unused() || expr.reads_sequence() && wanted.contains(&column.id)
                };
                let calls = exprs.iter().filter(is_call).map(|(column, _)| *column).collect_vec();
                let (asked, plain): (Vec<_>, Vec<_>) = columns.iter().copied().partition(|it| calls.contains(it));
                (asked != calls).then(|| [plain, calls].concat())
            }
            Operator::Values { columns: own, rows } => {
                let effects =
                    own.iter().enumerate().filter(|(i, _)| rows.iter().any(|row| row[*i].runs_even_if_unused()));
                let all = columns.iter().chain(effects.map(|(_, column)| column)).copied().unique().collect_vec();
                (all != columns).then_some(all)
            }
            Operator::Window(window) | Operator::PiecewiseWindow(plan::physical::PiecewiseWindow { window, .. }) => {
                let all = columns.iter().copied().chain(window.unconditional_results()).unique().collect_vec();
                (all != columns).then_some(all)
            }
            // Only a projection may output a column twice.
            _ => (wanted.len() < columns.len()).then(|| columns.iter().copied().unique().collect()),
        };
        if let Some(computed) = computed {
            let id = self.node_id();
            let input = self.node(path, computed, gang)?;
            return Ok(Node {
                id,
                operator: Operator::Project(Vec::new()),
                inputs: vec![input],
                columns,
                estimated_rows,
            });
        }
        let busy_sites = sites(gang).max(sites(path.operator.input_gang(0, gang)));
        self.cost += busy_sites * (path.cost - path.inputs.iter().map(|input| input.cost).sum::<f64>());

        let mut operator = path.operator.clone();
        match &mut operator {
            Operator::Project(exprs) => {
                exprs.retain(|(column, _)| wanted.contains(&column.id));
                if exprs.is_empty() {
                    return self.node(&path.inputs[0], columns, gang);
                }
            }
            Operator::Scan(scan) => {
                wanted.extend(columns_of(&scan.filters));
                scan.columns.retain(|(column, _)| wanted.contains(&column.id));
            }
            Operator::Join(Join { table_broadcast: Some(broadcast), .. }) => broadcast.motion = self.motions.take()?,
            Operator::RangePartition(partition) => partition.ranges.exchange = self.motions.take()?,
            Operator::PiecewiseWindow(piecewise) => piecewise.exchange = self.motions.take()?,
            Operator::Coarsen(coarsen) => {
                coarsen.ranges.exchange = self.motions.take()?;
                coarsen.count_exchange = self.motions.take()?;
            }
            Operator::Motion(motion) => {
                motion.id = self.motions.take()?;
                if matches!(motion.routing, Routing::Broadcast) && gang != Gang::All {
                    motion.routing = Routing::Gather { merge: Vec::new() };
                }
            }
            _ => {}
        }
        wanted.extend(dataflow::read(&operator));
        let id = self.node_id();
        let mut inputs = Vec::new();
        for (position, input) in path.inputs.iter().enumerate() {
            let by_name =
                || input.columns.iter().copied().filter(|column| wanted.contains(&column.id)).unique().collect();
            let columns = path.input_columns.get(position).cloned().unwrap_or_else(by_name);
            inputs.push(self.node(input, columns, operator.input_gang(position, gang))?);
        }
        Ok(Node { id, operator, inputs, columns, estimated_rows })
    }

    fn node_id(&mut self) -> NodeId {
        self.nodes += 1;
        NodeId(self.nodes - 1)
    }
}
