//! Connects the run-time filters that joins offer to the scans that can use them.
//!
//! A join that drops unmatched probe rows has no use for any row whose key is not among its build keys. The key is
//! followed down the probe side, as long as removing such rows early changes only rows that have the same key.
//! A value that must reach, or not pass, one of the build side's is followed in the same way. Where a key that
//! has crossed a motion can be followed no further, an `ApplyFilter` tests it there. A `Prefilter` offers a filter too.
//!
//! Invariant: a scan filters by the keys of every site that might join its rows. If the rows will cross a motion,
//! and each site has only a share of the build side, the sites therefore exchange their filters. If each has all
//! of the build side they do not, so a higher join's filter may thin that side only if it is the same on every site.

use std::collections::HashSet;

use expr::{Column, ColumnId, Expr};
use model::{MotionId, Result, Rule, Rules, Type};
use plan::Grid;
use plan::physical::{
    Enlargement, FilterBasis, Gang, JoinKey, JoinKind, Node, NodeId, Operator, RuntimeFilter, RuntimeFilterId,
};

use crate::Environment;
use crate::finish::MotionIds;
use crate::phantoms::{PhantomPolicy, makes_phantoms};
use crate::scalar::{filtered_column, widened_column};

/// Fewer rows than this are not worth an operator to filter them.
const MIN_INTERMEDIATE_ROWS: f64 = 100_000.0;
/// A filter that no estimate asked for must have this many rows to test for each that it is made of.
const MIN_CASCADE_RATIO: f64 = 4.0;
/// A filter may have this many bytes for each row that one site tests against it. Each byte is sent twice by each site.
const FILTER_BYTES_PER_ROW: f64 = 6.0;

/// The most bytes that are worth uniting, for a filter against which each site tests so many rows.
///
/// Among relays, the head's host receives and sends the whole filter once for each row of the grid, while all others wait.
pub fn max_exchanged_bytes(grid: Grid, tested_rows: f64) -> f64 {
    let copies = if grid.has_relays() { grid.height() } else { 1 };
    FILTER_BYTES_PER_ROW * tested_rows / f64::from(copies)
}

/// `nodes` is the first node id that the plan does not use.
pub fn connect(
    root: &mut Node,
    motions: &mut MotionIds,
    nodes: u32,
    has_hidden_rows: bool,
    environment: &Environment,
) -> Result<()> {
    let mut has_partial_copies = false;
    root.visit(&mut |node| {
        if let Operator::Delete { table, .. } = &node.operator {
            has_partial_copies |= table.is_replicated && table.segments < environment.segments;
        }
    });
    let from_whole_builds = HashSet::new();
    let phantom_policy = PhantomPolicy { has_hidden_rows };
    let mut connector =
        Connector { motions, environment, phantom_policy, has_partial_copies, nodes, filters: 0, from_whole_builds };
    connector.connect(root, Gang::Coordinator, false)?;
    let rules = environment.rules();
    if connector.filters > 0 && rules.is_enabled(Rule::FilterCascade) && rules.is_enabled(Rule::RuntimeKeyFilter) {
        connector.cascade(root, Gang::Coordinator, &mut Vec::new())?;
    }
    Ok(())
}

struct Connector<'a> {
    phantom_policy: PhantomPolicy,
    motions: &'a mut MotionIds,
    environment: &'a Environment<'a>,
    /// Whether rows are deleted from a narrow replicated table. A segment without a copy takes an empty build side for
    /// the whole, so its filters must not thin the rows that it sends to others.
    has_partial_copies: bool,
    nodes: u32,
    filters: u16,
    /// The filters that are not exchanged, though they must be the same on every site.
    from_whole_builds: HashSet<RuntimeFilterId>,
}

impl Connector<'_> {
    /// `may_fail` is of the operators above, as far as the keys of the nearest join. That drops the phantoms of a `Prefilter`.
    fn connect(&mut self, node: &mut Node, gang: Gang, may_fail: bool) -> Result<()> {
        // Lower joins go first, so that a scan tries its filters in the order that the search found best.
        for (position, input) in node.inputs.iter_mut().enumerate() {
            let may_fail = match &node.operator {
                Operator::Join(join) => self.phantom_policy.minds_keys(&join.keys, position),
                other => may_fail || self.phantom_policy.minds_operator(other),
            };
            self.connect(input, node.operator.input_gang(position, gang), may_fail)?;
        }
        match &mut node.operator {
            Operator::Join(join) => {
                for filter in std::mem::take(&mut join.runtime_filters) {
                    // A phantom has no partner of an equal key, so only a range can bring one to the residual.
                    let residual = join.residual.as_ref().filter(|_| !matches!(filter.basis, FilterBasis::Keys(_)));
                    let may_fail = self.phantom_policy.minds_keys(&join.keys, 0)
                        || residual.is_some_and(|it| self.phantom_policy.minds(it));
                    join.runtime_filters.extend(self.land(
                        filter,
                        &join.keys,
                        &mut node.inputs[0],
                        gang,
                        false,
                        may_fail,
                    )?);
                }
            }
            Operator::Prefilter(prefilter) => {
                match self.land(prefilter.filter.clone(), &prefilter.keys, &mut node.inputs[0], gang, true, may_fail)? {
                    Some(filter) => {
                        let rule = if filter.is_negated { Rule::AntiJoinPrefilter } else { Rule::PredicateTransfer };
                        self.environment.rules().record(rule);
                        prefilter.filter = filter;
                    }
                    None => {
                        let input = node.inputs.swap_remove(0);
                        *node = Node {
                            operator: Operator::Project(Vec::new()),
                            inputs: vec![input],
                            columns: node.columns.clone(),
                            ..*node
                        };
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// The search gives no filter to a join whose build side has all of its keys. But once a filter from `above` has
    /// thinned that side it has few, so each filter can lead to another, down to the largest table.
    fn cascade(&mut self, node: &mut Node, gang: Gang, above: &mut Vec<RuntimeFilterId>) -> Result<()> {
        let inherited = above.len();
        if let (Operator::Join(join), [probe, build]) = (&mut node.operator, &mut node.inputs[..]) {
            if !join.kind.keeps_unmatched_probe_rows()
                && join.runtime_filters.is_empty()
                && let Some(key) = join.keys.iter().position(|key| !key.nulls_equal)
                && MIN_CASCADE_RATIO * build.estimated_rows <= probe.estimated_rows
                && is_thinned(build, above)
            {
                // Sites may thin their copies of the build side differently, so a filter that crosses a motion is exchanged.
                let filter = RuntimeFilter::new(FilterBasis::Keys(vec![key]), Some(MotionId::default()));
                let may_fail = self.phantom_policy.minds_keys(&join.keys, 0);
                if let Some(filter) = self.land(filter, &join.keys, probe, gang, false, may_fail)? {
                    self.environment.rules().record(Rule::FilterCascade);
                    join.runtime_filters.push(filter);
                }
            }
            above.extend(join.runtime_filters.iter().map(|filter| filter.id));
        }
        for (position, input) in node.inputs.iter_mut().enumerate() {
            self.cascade(input, node.operator.input_gang(position, gang), above)?;
        }
        above.truncate(inherited);
        Ok(())
    }

    /// Applies a filter as far down `input` as it can, and returns it if that is anywhere. With `is_scattered`, a row's
    /// key may be on any site, as if the row were about to cross a motion.
    fn land(
        &mut self,
        mut filter: RuntimeFilter,
        keys: &[JoinKey],
        input: &mut Node,
        gang: Gang,
        is_scattered: bool,
        may_fail: bool,
    ) -> Result<Option<RuntimeFilter>> {
        // A site that does not run the join would have no filter to use.
        let may_cross = gang == Gang::All && !self.has_partial_copies;
        if self.filters == u16::MAX || is_scattered && !may_cross {
            return Ok(None);
        }
        filter.id = RuntimeFilterId(self.filters);
        let rules = self.environment.rules();
        let is_of_keys = matches!(filter.basis, FilterBasis::Keys(_));
        let operands = filter.basis.operands(keys);
        let is_forced = self.environment.options.exaggeration % 2 == 1;
        let mut descent = Descent {
            phantom_policy: self.phantom_policy,
            id: filter.id,
            from_whole_builds: &self.from_whole_builds,
            rules,
            nodes: &mut self.nodes,
            min_intermediate_rows: if is_forced { 0.0 } else { MIN_INTERMEDIATE_ROWS },
            may_cross,
            is_of_keys,
            is_of_dates: matches!(operands[..], [[_, build]] if build.ty() == Type::Date),
            tested_rows: None,
            has_crossed: false,
        };
        let key: Option<Vec<_>> = operands.iter().map(|[probe, _]| scanned_for(probe, operands.len())).collect();
        match key {
            Some(key) => descent.follow(input, &key, is_scattered, may_fail),
            None if is_of_keys && may_cross && matches!(input.operator, Operator::Motion(_)) => {
                descent.apply_above(&mut input.inputs[0], operands.iter().map(|[probe, _]| (*probe).clone()).collect());
            }
            None => {}
        }
        let Descent { tested_rows: Some(tested_rows), has_crossed, .. } = descent else { return Ok(None) };
        let needs_exchange = filter.exchange.is_some() && has_crossed;
        if has_crossed && !needs_exchange {
            self.from_whole_builds.insert(filter.id);
        }
        filter.exchange = needs_exchange.then(|| self.motions.take()).transpose()?;
        if is_of_keys && rules.is_enabled(Rule::LargeKeyFilter) {
            let exchanges = if needs_exchange { Some((self.motions.take()?, self.motions.take()?)) } else { None };
            let tested_rows = tested_rows / f64::from(self.environment.segments);
            let max_bytes = match needs_exchange {
                true => max_exchanged_bytes(self.environment.grid(), tested_rows),
                false => FILTER_BYTES_PER_ROW * tested_rows,
            } as u64;
            filter.enlargement = Some(Enlargement { max_bytes, exchanges });
        }
        rules.record(if is_of_keys { Rule::RuntimeKeyFilter } else { Rule::RuntimeRangeFilter });
        self.filters += 1;
        Ok(Some(filter))
    }
}

struct Descent<'a> {
    phantom_policy: PhantomPolicy,
    id: RuntimeFilterId,
    from_whole_builds: &'a HashSet<RuntimeFilterId>,
    rules: &'a Rules,
    nodes: &'a mut u32,
    min_intermediate_rows: f64,
    may_cross: bool,
    is_of_keys: bool,
    /// Whether the filter holds dates. Only a scan can test a timestamp against those.
    is_of_dates: bool,
    /// The estimated rows that the filter is applied to, once it has landed somewhere.
    tested_rows: Option<f64>,
    has_crossed: bool,
}

impl Descent<'_> {
    /// Tests the output of `node`, which is about to cross a motion.
    fn apply_above(&mut self, node: &mut Node, key: Vec<Expr>) {
        let is_large = node.estimated_rows >= self.min_intermediate_rows;
        if !(is_large && self.rules.try_fire(Rule::IntermediateKeyFilter)) {
            return;
        }
        *self.tested_rows.get_or_insert(0.0) += node.estimated_rows;
        self.has_crossed = true;
        let operator = Operator::ApplyFilter { id: self.id, key };
        let above =
            Node { id: NodeId(*self.nodes), operator, inputs: Vec::new(), columns: node.columns.clone(), ..*node };
        *self.nodes += 1;
        let below = std::mem::replace(node, above);
        node.inputs.push(below);
    }

    /// The parts of `key` are among the node's outputs. They go down only together. `may_fail` is of the operators above.
    fn follow(&mut self, node: &mut Node, key: &[Column], is_past_motion: bool, may_fail: bool) {
        if let Operator::Scan(scan) = &mut node.operator {
            let filter = (self.id, key.iter().map(|part| part.id).collect());
            if !scan.runtime_filters.contains(&filter) {
                scan.runtime_filters.push(filter);
            }
            *self.tested_rows.get_or_insert(0.0) += node.estimated_rows;
            self.has_crossed |= is_past_motion;
            return;
        }
        let is_motion = matches!(node.operator, Operator::Motion(_));
        if is_motion && !self.may_cross {
            return;
        }
        // Such a build side decides which rows other sites get, so thinning it counts as crossing a motion.
        let has_whole_build = matches!(&node.operator, Operator::Join(join)
            if join.runtime_filters.iter().any(|filter| self.from_whole_builds.contains(&filter.id)));
        let mut has_gone_on = false;
        for (position, first) in sources(node, key[0], key.len()) {
            if may_fail && makes_phantoms(&node.operator, position) {
                continue;
            }
            let source =
                |part: &Column| sources(node, *part, key.len()).into_iter().find(|(input, _)| *input == position);
            let rest = key[1..].iter().map(|part| Some(source(part)?.1));
            if let Some(key) = [Some(first)].into_iter().chain(rest).collect::<Option<Vec<_>>>() {
                let crosses = is_motion || (has_whole_build && position == 1);
                let may_fail = may_fail || self.phantom_policy.minds_operator(&node.operator);
                self.follow(&mut node.inputs[position], &key, is_past_motion || crosses, may_fail);
                has_gone_on = true;
            }
        }
        let has_timestamp = key.iter().any(|part| part.ty == Type::Timestamp);
        if !has_gone_on && is_past_motion && self.is_of_keys && !(self.is_of_dates && has_timestamp) {
            self.apply_above(node, key.iter().map(|&part| part.into()).collect());
        }
    }
}

fn is_thinned(node: &Node, filters: &[RuntimeFilterId]) -> bool {
    matches!(&node.operator, Operator::Scan(scan) if scan.runtime_filters.iter().any(|(id, _)| filters.contains(id)))
        || node.inputs.iter().any(|input| is_thinned(input, filters))
}

/// The column that a filter of so many parts can test in the place of this value.
fn scanned_for(value: &Expr, parts: usize) -> Option<Column> {
    if parts == 1 { filtered_column(value) } else { widened_column(value) }
}

/// The inputs, and their columns, on which a filter on this output may be applied instead.
fn sources(node: &Node, column: Column, parts: usize) -> Vec<(usize, Column)> {
    let has = |position: usize, id: ColumnId| node.inputs[position].columns.iter().any(|column| column.id == id);
    let passed_on = || if has(0, column.id) { vec![(0, column)] } else { Vec::new() };
    match &node.operator {
        // The effects must happen for the rows that the join drops too.
        Operator::Project(exprs) if exprs.iter().any(|(_, expr)| expr.runs_even_if_unused()) => Vec::new(),
        Operator::Filter(predicate) if predicate.runs_even_if_unused() => Vec::new(),
        Operator::Project(exprs) => match exprs.iter().find(|(made, _)| *made == column) {
            Some((_, expr)) => scanned_for(expr, parts).map(|source| (0, source)).into_iter().collect(),
            None => passed_on(),
        },
        Operator::Filter(_) | Operator::Motion(_) | Operator::Series { .. } | Operator::Sort { limit: None, .. } => {
            passed_on()
        }
        Operator::Fetch(_) | Operator::Prefilter(_) | Operator::ApplyFilter { .. } => passed_on(),
        Operator::Aggregate { keys, .. } if keys.contains(&column) => passed_on(),
        Operator::Window(window) if window.partition_by.contains(&column.into()) => passed_on(),
        Operator::PiecewiseWindow(it) if it.window.partition_by.contains(&column.into()) => passed_on(),
        Operator::RangePartition(it) if it.ranges.partition_by.contains(&column.into()) => passed_on(),
        Operator::Coarsen(it) if it.ranges.partition_by.contains(&column.into()) => passed_on(),
        Operator::PartitionTopN(list) if list.partition_by.contains(&column.into()) => passed_on(),
        Operator::UnionAll { columns } => {
            let Some(index) = columns.iter().position(|united| *united == column) else { return Vec::new() };
            node.inputs.iter().map(|input| input.columns[index]).enumerate().collect()
        }
        Operator::Join(join) => {
            let Some(side) = (0..2).find(|side| has(*side, column.id)) else { return Vec::new() };
            let is_null_extended = match join.kind {
                JoinKind::Full => true,
                JoinKind::Left | JoinKind::Single => side == 1,
                JoinKind::Right => side == 0,
                _ => false,
            };
            if is_null_extended {
                return Vec::new();
            }
            // The filter also applies to the other side's join key: a row that it drops there could only have matched
            // rows that it drops on this side.
            let equals = equal_columns(&node.inputs[side], column);
            let partners = join.keys.iter().filter_map(|key| {
                let operands = [widened_column(&key.probe)?, widened_column(&key.build)?];
                let fits = operands[1 - side].ty.layout().usual_width() <= column.ty.layout().usual_width();
                (equals.contains(&operands[side]) && fits).then_some((1 - side, operands[1 - side]))
            });
            [(side, column)].into_iter().chain(partners).collect()
        }
        _ => Vec::new(),
    }
}

/// The columns that inner joins have equated with this one in each of a node's rows, itself among them. A join tests only
/// one member of such a class, which need not be the one that a filter came by.
fn equal_columns(node: &Node, column: Column) -> Vec<Column> {
    let mut pairs = Vec::new();
    let mut pending = vec![node];
    while let Some(node) = pending.pop() {
        match &node.operator {
            Operator::Join(join) if join.kind == JoinKind::Inner => {
                pairs.extend(join.keys.iter().filter_map(|key| key.probe.as_column().zip(key.build.as_column())));
                pending.extend(&node.inputs);
            }
            Operator::Filter(_) | Operator::Motion(_) | Operator::Project(_) | Operator::Prefilter(_) => {
                pending.extend(node.inputs.first());
            }
            _ => {}
        }
    }
    let mut equals = vec![column];
    while let Some(position) = pairs.iter().position(|(a, b)| equals.contains(a) != equals.contains(b)) {
        let (a, b) = pairs.swap_remove(position);
        equals.push(if equals.contains(&a) { b } else { a });
    }
    equals
}
