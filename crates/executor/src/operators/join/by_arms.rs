//! Joins on a [disjunction](super::disjunction) that is far too large for memory, by one hash join for each arm.
//!
//! No one hash brings together the matches of all arms. So the pairs come from an inner join on each arm's keys, which
//! leaves out those of earlier arms. And the rows of a side whose fate the join must tell pass through a mark join for
//! each arm in turn, until they have a match or there is no arm left.
//!
//! A pair may thus be tested several times, so the condition must give the same answer each time.

use arrow::array::{Array, AsArray};
use arrow::buffer::BooleanBuffer;
use expr::{Column, ColumnId, CompareOp, Context, Expr};
use futures::TryStreamExt;
use memory::Account;
use model::{Batch, Result, Type};
use plan::lookup::Sides;
use plan::physical::{Join, JoinKey, JoinKind, Node, Operator};
use spill::{SpillFile, Spills};

use super::partitions::{Partitions, Splitter, fan_out};
use super::probe::Prober;
use super::spec::{JoinSpec, Side};
use super::spill::{PartitionedJoin, TABLE_BYTES_PER_FLAT_BYTE};
use super::table::BuildRows;
use crate::operators::rowwise::keep;
use crate::rowset::partition_store::{PartitionBatches, PartitionRows};
use crate::stream::{self, Output, Rows};

/// The ids of the columns that are made up here begin with this one, far above any plan's.
const MARK: Column = Column { id: ColumnId(u32::MAX / 2), ty: Type::Bool };

/// A join, as one of two inputs whose rows have been arranged for it.
#[derive(Clone)]
pub struct ArrangedJoin {
    /// Only its id is used, and its columns, which are the join's outputs.
    node: Node,
    kind: JoinKind,
    /// The columns of the probe side, and of the build side.
    inputs: [Vec<Column>; 2],
    keys: Vec<JoinKey>,
    residual: Expr,
    context: Context,
}

impl ArrangedJoin {
    /// `sides` has the payload of each, and the positions of its keys.
    pub fn new(node: &Node, join: &Join, sides: [(&[Column], &Side); 2], context: &Context) -> Self {
        let mut inputs = sides.map(|(payload, _)| payload.to_vec());
        let mut made_up = (MARK.id.0 + 1..).map(ColumnId);
        let mut keys = Vec::new();
        for (number, key) in join.keys.iter().enumerate() {
            let [probe, build] = [(0, &key.probe), (1, &key.build)].map(|(side, value)| {
                let position = sides[side].1.keys[number];
                if position == inputs[side].len() {
                    inputs[side].extend(made_up.next().map(|id| Column { id, ty: value.ty() }));
                }
                inputs[side][position].into()
            });
            keys.push(JoinKey { probe, build, ..*key });
        }
        let node = leaf(node, node.columns.clone());
        let residual = join.residual.clone().unwrap_or(Expr::TRUE);
        Self { node, kind: join.kind.clone(), inputs, keys, residual, context: context.clone() }
    }

    /// The kind of join must not be `Single`, and no key of an arm may fail for these rows.
    pub async fn join(
        &self,
        spec: &JoinSpec,
        rows: [&PartitionRows; 2],
        memory: &Account,
        output: &Output,
    ) -> Result<()> {
        let [probe, build] = rows;
        if spec.outputs_pairs() {
            let mut conditions = vec![self.residual.clone()];
            for arm in self.arms() {
                let spec = self.spec(JoinKind::Inner, &arm, Expr::all(conditions.clone()), &self.node.columns)?;
                let mut pairs = hash_join(spec, probe.batches(), build.clone(), memory.clone());
                while let Some(batch) = pairs.try_next().await? {
                    output.emit(batch).await;
                }
                let are_equal = Expr::all(arm.into_iter().map(equality).collect());
                conditions.push(Expr::Not(Box::new(Expr::Coalesce(vec![are_equal, Expr::FALSE]))));
            }
        }
        if spec.tracks_probe_rows() {
            self.verdicts(probe, build, memory, output).await?;
        }
        if spec.tracks_build_rows() {
            self.mirrored().verdicts(build, probe, memory, output).await?;
        }
        Ok(())
    }

    fn arms(&self) -> Vec<Vec<JoinKey>> {
        let is_built = |id| self.inputs[1].iter().any(|column| column.id == id);
        Sides(&is_built).keys_of_arms(&self.residual).expect("the join has a disjunction")
    }

    /// The join whose verdicts on its probe rows are this one's on its build rows.
    fn mirrored(&self) -> Self {
        let mut mirrored = self.clone();
        mirrored.inputs.reverse();
        mirrored.keys.iter_mut().for_each(|key| std::mem::swap(&mut key.probe, &mut key.build));
        mirrored.kind = match self.kind {
            JoinKind::RightSemi => JoinKind::LeftSemi,
            JoinKind::RightAnti => JoinKind::LeftAnti,
            _ => JoinKind::Left,
        };
        mirrored
    }

    fn spec(&self, kind: JoinKind, arm: &[JoinKey], residual: Expr, outputs: &[Column]) -> Result<JoinSpec> {
        let inputs = self.inputs.iter().map(|columns| leaf(&self.node, columns.clone())).collect();
        let node = Node { inputs, ..leaf(&self.node, outputs.to_vec()) };
        let join = Join::new(kind, [&self.keys, arm].concat(), Some(residual));
        Ok(JoinSpec { disjunction: None, by_arms: None, ..JoinSpec::new(&node, &join, &[], &self.context)? })
    }

    /// Outputs the probe rows that the kind of join outputs by themselves.
    async fn verdicts(
        &self,
        probe: &PartitionRows,
        build: &PartitionRows,
        memory: &Account,
        output: &Output,
    ) -> Result<()> {
        let whole = self.spec(self.kind.clone(), &[], self.residual.clone(), &self.node.columns)?;
        let nothing = BuildRows::new(&whole).into_table(&whole, memory.reservation())?;
        let mut judge = Prober::new(&whole, &nothing, memory);
        let outputs = [&self.inputs[0][..], &[MARK]].concat();
        let arms = self.arms();
        let mut unmatched: Option<SpillFile> = None;
        for (number, arm) in arms.iter().enumerate() {
            let spec = self.spec(JoinKind::Mark(MARK), arm, self.residual.clone(), &outputs)?;
            let rows = unmatched.take().map_or_else(|| probe.batches(), |file| Box::new(file.reader()));
            let mut marked = hash_join(spec, rows, build.clone(), memory.clone());
            let mut later = (number + 1 < arms.len()).then(|| memory.spill()).transpose()?;
            while let Some(batch) = marked.try_next().await? {
                if let Some((marks, columns)) = batch.columns().split_last().filter(|_| batch.rows() > 0) {
                    let mut rows = Batch::new(columns.to_vec(), batch.rows());
                    let mut marks = marks.as_boolean().values().clone();
                    if let Some(later) = &mut later {
                        later.write(&keep(rows.clone(), !&marks)?)?;
                        rows = keep(rows, marks)?;
                        marks = BooleanBuffer::new_set(rows.rows());
                    }
                    judge.probe(&rows, Some(&marks), true, output).await?;
                }
                output.still_working().await;
            }
            unmatched = later.map(|file| file.finish());
        }
        Ok(())
    }
}

fn leaf(like: &Node, columns: Vec<Column>) -> Node {
    let operator = Operator::UnionAll { columns: columns.clone() };
    Node { id: like.id, operator, inputs: Vec::new(), columns, estimated_rows: 1.0 }
}

fn equality(key: JoinKey) -> Expr {
    let op = if key.nulls_equal { CompareOp::NotDistinct } else { CompareOp::Eq };
    Expr::Compare(op, Box::new(key.probe), Box::new(key.build))
}

fn hash_join(spec: JoinSpec, probe: PartitionBatches, build: PartitionRows, memory: Account) -> Rows {
    stream::generate(|output| async move {
        let count = fan_out(build.flat_bytes() as usize * TABLE_BYTES_PER_FLAT_BYTE);
        let join = PartitionedJoin::new(Partitions::new(count, 1, &memory), &memory);
        let sides = [
            (&spec.build, build.batches(), &join.build, false),
            (&spec.probe, probe, &join.probe, spec.tracks_probe_rows()),
        ];
        for (side, batches, partitions, keeps_all) in sides {
            let mut splitter = Splitter::new(partitions.clone(), &memory)?;
            for batch in batches {
                let mut pending = vec![batch?];
                while let Some(mut arranged) = side.arrange_next(&mut pending)? {
                    // Most rows may fail an arm's conditions, and would all fall in one partition.
                    for (key, _) in side.keys.iter().zip(&spec.nulls_equal).filter(|(_, nulls_equal)| !**nulls_equal) {
                        if let Some(nulls) = arranged.column(*key).logical_nulls().filter(|_| !keeps_all) {
                            arranged = keep(arranged, nulls.into_inner())?;
                        }
                    }
                    splitter.push(side, &arranged, 0)?;
                    splitter.flush_if_full()?;
                }
                output.still_working().await;
            }
            splitter.flush(0)?;
        }
        join.join(&spec, &memory, &output).await
    })
}
