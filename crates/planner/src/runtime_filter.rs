//! Connects the run-time filters that joins offer to the scans that can use them.
//!
//! A join that drops unmatched probe rows has no use for any row whose key is not among its build keys. The key is
//! followed down the probe side, as long as removing such rows early changes only rows that have the same key.
//! A value that must reach, or not pass, one of the build side's is followed in the same way.
//!
//! Invariant: a scan filters by the keys of every site that might join its rows. If the rows will cross a motion,
//! and each site has only a share of the build side, the sites therefore exchange their filters. If each has all
//! of the build side they do not, so a higher join's filter may thin that side only if it is the same on every site.

use std::collections::HashSet;

use expr::{Column, ColumnId, Expr};
use model::{Result, Rule, Rules};
use plan::physical::{FilterBasis, Gang, JoinKind, Node, Operator, RuntimeFilterId};

use crate::finish::MotionIds;
use crate::scalar::{filtered_column, widened_column};

pub fn connect(root: &mut Node, motions: &mut MotionIds, rules: &Rules, segments: u16) -> Result<()> {
    let mut has_partial_copies = false;
    root.visit(&mut |node| {
        if let Operator::Delete { table, .. } = &node.operator {
            has_partial_copies |= table.is_replicated && table.segments < segments;
        }
    });
    Connector { motions, rules, has_partial_copies, filters: 0, from_whole_builds: HashSet::new() }
        .connect(root, Gang::Coordinator)
}

struct Connector<'a> {
    motions: &'a mut MotionIds,
    rules: &'a Rules,
    /// Whether rows are deleted from a narrow replicated table. A segment without a copy takes an empty build side for
    /// the whole, so its filters must not thin the rows that it sends to others.
    has_partial_copies: bool,
    filters: u16,
    /// The filters that are not exchanged, though they must be the same on every site.
    from_whole_builds: HashSet<RuntimeFilterId>,
}

impl Connector<'_> {
    fn connect(&mut self, node: &mut Node, gang: Gang) -> Result<()> {
        // Lower joins go first, so that a scan tries its filters in the order that the search found best.
        for (position, input) in node.inputs.iter_mut().enumerate() {
            self.connect(input, node.operator.input_gang(position, gang))?;
        }
        let Operator::Join(join) = &mut node.operator else { return Ok(()) };
        for mut filter in std::mem::take(&mut join.runtime_filters) {
            let operands = filter.basis.operands(&join.keys);
            let key: Option<Vec<_>> = operands.iter().map(|[probe, _]| scanned_for(probe, operands.len())).collect();
            let Some(key) = key.filter(|_| self.filters < u16::MAX) else { continue };
            filter.id = RuntimeFilterId(self.filters);
            // A site that does not run the join would have no filter to use.
            let mut descent = Descent {
                id: filter.id,
                from_whole_builds: &self.from_whole_builds,
                may_cross: gang == Gang::All && !self.has_partial_copies,
                has_landed: false,
                has_crossed: false,
            };
            descent.follow(&mut node.inputs[0], &key, false);
            if descent.has_landed {
                let needs_exchange = filter.exchange.is_some() && descent.has_crossed;
                if descent.has_crossed && !needs_exchange {
                    self.from_whole_builds.insert(filter.id);
                }
                filter.exchange = needs_exchange.then(|| self.motions.take()).transpose()?;
                self.rules.record(match filter.basis {
                    FilterBasis::Keys(_) => Rule::RuntimeKeyFilter,
                    FilterBasis::Bound { .. } => Rule::RuntimeRangeFilter,
                });
                join.runtime_filters.push(filter);
                self.filters += 1;
            }
        }
        Ok(())
    }
}

struct Descent<'a> {
    id: RuntimeFilterId,
    from_whole_builds: &'a HashSet<RuntimeFilterId>,
    may_cross: bool,
    has_landed: bool,
    has_crossed: bool,
}

impl Descent<'_> {
    /// The parts of `key` are among the node's outputs. They go down only together.
    fn follow(&mut self, node: &mut Node, key: &[Column], is_past_motion: bool) {
        if let Operator::Scan(scan) = &mut node.operator {
            let filter = (self.id, key.iter().map(|part| part.id).collect());
            if !scan.runtime_filters.contains(&filter) {
                scan.runtime_filters.push(filter);
            }
            self.has_landed = true;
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
        for (position, first) in sources(node, key[0], key.len()) {
            let source =
                |part: &Column| sources(node, *part, key.len()).into_iter().find(|(input, _)| *input == position);
            let rest = key[1..].iter().map(|part| Some(source(part)?.1));
            if let Some(key) = [Some(first)].into_iter().chain(rest).collect::<Option<Vec<_>>>() {
                let crosses = is_motion || (has_whole_build && position == 1);
                self.follow(&mut node.inputs[position], &key, is_past_motion || crosses);
            }
        }
    }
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
        Operator::Project(exprs) => match exprs.iter().find(|(made, _)| *made == column) {
            Some((_, expr)) => scanned_for(expr, parts).map(|source| (0, source)).into_iter().collect(),
            None => passed_on(),
        },
        Operator::Filter(_) | Operator::Motion(_) | Operator::Series { .. } | Operator::Sort { limit: None, .. } => {
            passed_on()
        }
        Operator::Fetch(_) => passed_on(),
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
            let partners = join.keys.iter().filter_map(|key| {
                let operands = [widened_column(&key.probe)?, widened_column(&key.build)?];
                let fits = operands[1 - side].ty.layout().width() <= column.ty.layout().width();
                (operands[side] == column && fits).then_some((1 - side, operands[1 - side]))
            });
            [(side, column)].into_iter().chain(partners).collect()
        }
        _ => Vec::new(),
    }
}
