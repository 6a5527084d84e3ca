//! Finds out whether a write can run in [rounds](plan::WriteRounds).
//!
//! It can if all that it writes and returns is *linear* in the rows of one *driver*, and every attempt would compute the
//! same from all else. Then to write for one part of the driver's rows and for the rest is to write for them all.
//!
//! A plan that deletes must also give all the rows of one file to one round. A row that is met twice is then met twice in
//! that round, and a file gets at most one patch.

use std::collections::HashSet;

use expr::ColumnId;
use plan::Division;
use plan::logical::{CteId, ScanColumn};
use plan::physical::{Gang, Motion, Node, NodeId, Operator, Routing};

use crate::checkpoints::{is_deterministic, is_linear};

pub struct Divided {
    /// The motion that brings the coordinator the count of rows, or those that are returned.
    pub gather: NodeId,
    pub driver: NodeId,
    pub division: Division,
    /// The nodes that run in every round.
    pub repeated: HashSet<NodeId>,
}

/// What runs in every round.
#[derive(Default)]
struct Repeated<'a> {
    nodes: Vec<&'a Node>,
    /// The definitions that write.
    ctes: Vec<CteId>,
    /// The leaves, apart from the scans of those.
    sources: Vec<&'a Node>,
}

pub fn divide(root: &Node) -> Option<Divided> {
    let mut repeated = Repeated::default();
    let mut computed_once = Vec::new();
    let mut node = root;
    loop {
        match &node.operator {
            Operator::With { cte, sites } if node.inputs[0].writes_when_read() => {
                repeated.add(&node.inputs[0], *sites)?;
                repeated.ctes.push(*cte);
            }
            Operator::With { sites, .. } if is_deterministic(&node.inputs[0], *sites) => computed_once.push(node),
            Operator::Project(_) | Operator::Aggregate { partial: false, .. } => {}
            Operator::Motion(Motion { routing: Routing::Gather { .. }, .. }) => break,
            _ => return None,
        }
        node = node.inputs.last()?;
    }
    repeated.add(node, Gang::Coordinator)?;
    if !repeated.nodes.iter().any(|node| node.operator.properties().writes) {
        return None;
    }
    let (driver, division) = repeated.driver(&computed_once)?;

    // Whatever runs once must not read what differs from round to round.
    if let Operator::With { cte, .. } = driver.operator {
        repeated.ctes.push(cte);
    }
    let ids: HashSet<_> = repeated.nodes.iter().map(|node| node.id).collect();
    let mut is_read_once = false;
    root.visit(&mut |node| {
        is_read_once |= matches!(&node.operator, Operator::CteScan { cte, .. } if repeated.ctes.contains(cte))
            && !ids.contains(&node.id);
    });
    (!is_read_once).then_some(Divided { gather: node.id, driver: driver.id, division, repeated: ids })
}

impl<'a> Repeated<'a> {
    /// `None` unless `node`, which `gang` runs, is linear in its leaves.
    fn add(&mut self, node: &'a Node, gang: Gang) -> Option<()> {
        self.nodes.push(node);
        let inputs = match &node.operator {
            Operator::CteScan { cte, .. } if self.ctes.contains(cte) => return Some(()),
            Operator::Scan(scan) if scan.table.is_replicated => return None,
            Operator::Scan(_) | Operator::CteScan { .. } => None,
            Operator::Series { split: true, .. } if is_one_row(&node.inputs[0]) => None,
            Operator::Insert { table, .. } if table.export.is_some() => return None,
            Operator::Delete { table, .. } if table.is_replicated => return None,
            Operator::Insert { .. } | Operator::Delete { .. } | Operator::OnlyOn(_) | Operator::UnionAll { .. } => {
                Some(&node.inputs[..])
            }
            _ if is_linear(node, gang) => Some(&node.inputs[..1]),
            _ => return None,
        };
        let Some(inputs) = inputs else { return (gang == Gang::All).then(|| self.sources.push(node)) };
        inputs.iter().try_for_each(|input| self.add(input, node.operator.input_gang(0, gang)))
    }

    fn driver(&self, computed_once: &[&'a Node]) -> Option<(&'a Node, Division)> {
        let deleted_id = |node: &&Node| match node.operator {
            Operator::Delete { row_id, .. } => Some(row_id.id),
            _ => None,
        };
        let deleted: Vec<_> = self.nodes.iter().filter_map(deleted_id).collect();
        let first = *self.sources.first()?;
        match &first.operator {
            Operator::CteScan { cte, .. } => {
                let defines =
                    |node: &&&Node| matches!(node.operator, Operator::With { cte: it, sites: Gang::All } if it == *cte);
                let row_id = self.shared_column(*cte, &deleted)?;
                Some((computed_once.iter().find(defines)?, Division::Slices { row_id }))
            }
            _ if self.sources.len() > 1 => None,
            _ if deleted.is_empty() => Some((first, Division::Blocks)),
            Operator::Scan(scan) => {
                let (own, _) = scan.columns.iter().find(|(_, source)| *source == ScanColumn::RowId)?;
                deleted.iter().all(|id| *id == own.id).then_some((first, Division::Files))
            }
            _ => None,
        }
    }

    /// If all the sources scan `cte`: the one column of that which they output under these names.
    fn shared_column(&self, cte: CteId, names: &[ColumnId]) -> Option<ColumnId> {
        let mut outputs = Vec::new();
        for source in &self.sources {
            match &source.operator {
                Operator::CteScan { cte: scanned, columns } if *scanned == cte => outputs.extend(columns),
                _ => return None,
            }
        }
        let shared = |name: &ColumnId| outputs.iter().find(|(own, _)| own.id == *name).map(|(_, shared)| *shared);
        let first = shared(names.first()?)?;
        names.iter().all(|name| shared(name) == Some(first)).then_some(first)
    }
}

fn is_one_row(node: &Node) -> bool {
    matches!(&node.operator, Operator::Values { rows, .. } if rows.len() == 1) && is_deterministic(node, Gang::All)
}
