//! `WITH RECURSIVE`: runs the step over the last round's rows until a round is empty.
//!
//! Rounds run only as their rows are wanted, so a `LIMIT` above ends an endless recursion, as in PostgreSQL.
//! Rounds spill, and so does a `UNION`'s record of the rows that it has [`Seen`].

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::TryStreamExt;
use model::Result;
use plan::logical::CteId;
use plan::physical::{Gang, Node, NodeId, Operator};

use crate::operator::Writer;
use crate::operators::seen::Seen;
use crate::rowset::columns::{ids, positions};
use crate::rowset::spool::{Spool, SpoolWriter};
use crate::runtime::phases::{self, Sink};
use crate::runtime::run::{Prepared, Run};
use crate::stream::{self, Rows};

pub fn recursive(run: &Arc<Run>, node: &Node, gang: Gang) -> Result<Rows> {
    let Operator::Recursive { cte, ref columns, distinct } = node.operator else { unreachable!("not a recursion") };
    let run = run.clone();
    let columns = ids(columns);
    let outputs = positions(&node.columns, &columns)?;
    let memory = run.local.meter(node).memory.clone();
    let mut seen = distinct.then(|| Seen::new(&memory));
    let mut round = run.open(&node.inputs[0], gang, 1)?.remove(0);
    let mut step = Step::new(&run, node.inputs[1].clone(), cte, gang);
    Ok(stream::generate(|output| async move {
        loop {
            let mut writer = SpoolWriter::new(columns.clone(), &memory);
            while let Some(mut batch) = round.try_next().await? {
                if let Some(seen) = &mut seen {
                    batch = memory::refusable(|| seen.keep_new(batch))?;
                }
                if batch.rows() > 0 {
                    memory::refusable(|| writer.push(batch.clone()))?;
                }
                output.emit(batch.project(&outputs)).await;
            }
            let spool = writer.into_spool();
            if spool.rows() == 0 {
                return Ok(());
            }
            round = step.start(&run, &spool).await?;
        }
    }))
}

struct Step {
    plan: Node,
    cte: CteId,
    gang: Gang,
    /// What is the same in every round: the spools of enclosing `With`s, and tables built without the last round.
    /// Opening a node takes its entry, so each round is given these again.
    constant: HashMap<NodeId, Prepared>,
    /// The nodes whose phases need not be run again.
    settled: HashSet<NodeId>,
}

impl Step {
    fn new(run: &Run, plan: Node, cte: CteId, gang: Gang) -> Self {
        let mut constant = HashMap::new();
        plan.visit(&mut |node| constant.extend(run.prepared.lock().remove_entry(&node.id)));
        plan.visit(&mut |node| _ = run.compiled.lock().entry(node.id).or_default());
        Self { plan, cte, gang, constant, settled: HashSet::new() }
    }

    async fn start(&mut self, run: &Arc<Run>, last_round: &Arc<Spool>) -> Result<Rows> {
        for (id, prepared) in &self.constant {
            let fresh = match prepared {
                Prepared::Join(built) => built.for_another_probe()?.map(|built| Prepared::Join(Arc::new(built))),
                _ => None,
            };
            run.prepared.lock().insert(*id, fresh.unwrap_or_else(|| prepared.clone()));
        }
        run.offer(self.cte, last_round, &self.plan);
        for phase in phases::before(&self.plan, self.gang) {
            let (Sink::Build(node) | Sink::Breaker(node, _) | Sink::Spool(node)) = phase.sink else { continue };
            if self.settled.contains(&node.id) {
                continue;
            }
            let input = phase.input;
            run.run_phases(vec![phase]).await?;
            if let Some(Prepared::Join(built)) = run.prepared.lock().get(&node.id)
                && self.is_constant(input)
                && let Some(kept) = built.for_another_probe()?
            {
                self.constant.insert(node.id, Prepared::Join(Arc::new(kept)));
                self.settled.insert(node.id);
                input.visit(&mut |below| {
                    self.settled.insert(below.id);
                    // No round reads it again, so its memory and files are freed.
                    self.constant.remove(&below.id);
                });
            }
        }
        Ok(run.open(&self.plan, self.gang, 1)?.remove(0))
    }

    /// Whether `node` is sure to output the same rows in every round.
    fn is_constant(&self, node: &Node) -> bool {
        let is_constant_cte = matches!(node.operator, Operator::CteScan { .. })
            && (self.constant.contains_key(&node.id) || self.settled.contains(&node.id));
        let varies = node.operator.properties().varies_between_rounds && !is_constant_cte;
        !varies && node.inputs.iter().all(|input| self.is_constant(input))
    }
}
