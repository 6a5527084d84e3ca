//! What a join's plan says, turned into positions and compiled expressions.

use std::sync::atomic::AtomicBool;

use arrow::array::ArrayRef;
use expr::{Column, ColumnId, Context, Evaluator, Expr, Hazard};
use model::batch::comparable;
use model::{Batch, Layout, Result, Rule, Rules, Type};
use packing::NarrowBatch;
use plan::physical::{Join, JoinKind, Node};

use super::band::Band;
use super::by_arms::ArrangedJoin;
use super::disjunction::Disjunction;
use super::one_sided::OneSidedCondition;
use crate::rowset::columns::{ids, position};
use crate::rowset::oversize::{self, BatchSizeCheck};
use crate::rowset::placement::PARTITIONS;

pub struct JoinSpec {
    pub kind: JoinKind,
    pub probe: Side,
    pub build: Side,
    /// For each key.
    pub nulls_equal: Vec<bool>,
    /// With the columns that it reads, which are all that is gathered for a pair until it is known to match.
    pub residual: Option<(Evaluator, Vec<JoinOutput>)>,
    /// The parts of the residual that can be looked up.
    pub band: Option<Band>,
    pub disjunction: Option<Disjunction>,
    /// Present with a disjunction, unless the join must see all of a probe row's matches together, or test each pair only once.
    pub by_arms: Option<ArrangedJoin>,
    /// The parts of the residual that read only the probe side, and only the build side.
    pub probe_condition: Option<OneSidedCondition>,
    pub build_condition: Option<OneSidedCondition>,
    pub outputs: Vec<JoinOutput>,
    /// The columns with which an arranged batch of build rows begins.
    pub build_payload: Vec<ColumnId>,
    /// For each column of an arranged batch of build rows: whether a table has found too many values in it to number.
    /// The tables of other partitions then do not try.
    pub is_varied: Vec<AtomicBool>,
    /// How many rows are expected to probe for each one that is built.
    pub probes_per_row: f64,
    pub rules: Rules,
}

#[derive(Clone, Copy)]
pub enum JoinOutput {
    Probe(usize),
    Build(usize),
    Mark,
}

/// One input, as the join holds and spills it: the columns that are needed after the keys have matched, and then
/// the keys that are not among those.
pub struct Side {
    /// Positions in the input.
    payload: Vec<usize>,
    other_keys: Vec<Evaluator>,
    /// Positions in an arranged batch.
    pub keys: Vec<usize>,
    pub layouts: Vec<Layout>,
    /// Names for the columns of an arranged batch. A key that is not among the payload has one that no plan uses.
    pub columns: Vec<Column>,
    /// The keys by whose distribution hash a motion has sorted either side, if it has: their positions in an arranged
    /// batch, and their types.
    pub placement: Vec<(usize, Type)>,
    /// Where each column of an arranged batch is in the input, unless some key is computed.
    input_positions: Option<Vec<usize>>,
}

impl JoinSpec {
    /// `placement_keys` are those of the join's keys by which a motion has sorted either side, in the motion's order.
    pub fn new(node: &Node, join: &Join, placement_keys: &[usize], context: &Context) -> Result<Self> {
        let residual_columns: Vec<ColumnId> = join.residual.iter().flat_map(Expr::columns).collect();
        let needed = |input: &Node| -> Vec<Column> {
            let is_needed = |id| residual_columns.contains(&id) || node.columns.iter().any(|column| column.id == id);
            input.columns.iter().copied().filter(|column| is_needed(column.id)).collect()
        };
        let probe = needed(&node.inputs[0]);
        let build = needed(&node.inputs[1]);
        let source = |id: ColumnId| match (&join.kind, probe.iter().position(|column| column.id == id)) {
            (JoinKind::Mark(mark), _) if mark.id == id => Ok(JoinOutput::Mark),
            (_, Some(position)) => Ok(JoinOutput::Probe(position)),
            _ => position(id, &ids(&build)).map(JoinOutput::Build),
        };
        let compile = |residual: &Expr| -> Result<_> {
            let sources = residual_columns.iter().map(|id| source(*id)).collect::<Result<_>>()?;
            Ok((Evaluator::new(residual, &residual_columns, context)?, sources))
        };
        let residual_for = |rule| join.residual.as_ref().filter(|_| context.rules.is_enabled(rule));
        let disjunction = residual_for(Rule::DisjunctiveJoin)
            .map_or(Ok(None), |residual| Disjunction::of(residual, &ids(&probe), &ids(&build), context))?;
        let banded = residual_for(Rule::BandJoin);
        let build_keys: Vec<_> = join.keys.iter().map(|key| &key.build).collect();
        let probe_keys: Vec<_> = join.keys.iter().map(|key| &key.probe).collect();
        let build_side = Side::new(&node.inputs[1], &build, &build_keys, placement_keys, context)?;
        let probe_side = Side::new(&node.inputs[0], &probe, &probe_keys, placement_keys, context)?;
        let may_test_twice = join.residual.iter().all(|residual| !residual.risks(&[Hazard::Variation]));
        let by_arms = (disjunction.is_some() && join.kind != JoinKind::Single && may_test_twice)
            .then(|| ArrangedJoin::new(node, join, [(&probe, &probe_side), (&build, &build_side)], context));
        Ok(Self {
            by_arms,
            is_varied: build_side.layouts.iter().map(|_| false.into()).collect(),
            rules: context.rules.clone(),
            band: banded.map_or(Ok(None), |residual| Band::of(residual, &ids(&probe), &ids(&build), context))?,
            disjunction,
            probe_condition: OneSidedCondition::of(join.residual.as_ref(), &ids(&probe), context)?,
            build_condition: OneSidedCondition::of(join.residual.as_ref(), &ids(&build), context)?,
            kind: join.kind.clone(),
            build_payload: ids(&build),
            probes_per_row: node.inputs[0].estimated_rows / node.inputs[1].estimated_rows.max(1.0),
            probe: probe_side,
            build: build_side,
            nulls_equal: join.keys.iter().map(|key| key.nulls_equal).collect(),
            residual: join.residual.as_ref().map(compile).transpose()?,
            outputs: node.columns.iter().map(|column| source(column.id)).collect::<Result<_>>()?,
        })
    }

    pub fn outputs_pairs(&self) -> bool {
        matches!(self.kind, JoinKind::Inner | JoinKind::Left | JoinKind::Right | JoinKind::Full | JoinKind::Single)
    }

    pub fn outputs_unmatched_probe_rows(&self) -> bool {
        self.kind.keeps_unmatched_probe_rows()
    }

    pub fn outputs_unmatched_build_rows(&self) -> bool {
        matches!(self.kind, JoinKind::Right | JoinKind::Full | JoinKind::RightAnti)
    }

    /// Whether it matters which probe rows have matched.
    pub fn tracks_probe_rows(&self) -> bool {
        self.outputs_unmatched_probe_rows() || self.kind == JoinKind::LeftSemi
    }

    pub fn tracks_build_rows(&self) -> bool {
        self.outputs_unmatched_build_rows() || self.kind == JoinKind::RightSemi
    }

    /// Whether a probe row's first match settles it.
    pub fn needs_one_match(&self) -> bool {
        matches!(self.kind, JoinKind::LeftSemi | JoinKind::LeftAnti | JoinKind::Mark(_))
    }

    /// Whether the build side is only a set of keys.
    pub fn needs_only_keys(&self) -> bool {
        self.needs_one_match() && self.residual.is_none()
    }
}

impl Side {
    fn new(
        input: &Node,
        payload: &[Column],
        keys: &[&Expr],
        placement_keys: &[usize],
        context: &Context,
    ) -> Result<Self> {
        let available = input.column_ids();
        let mut side = Side {
            payload: crate::rowset::columns::positions(payload, &available)?,
            other_keys: Vec::new(),
            keys: Vec::new(),
            layouts: payload.iter().map(|column| column.ty.layout()).collect(),
            columns: payload.to_vec(),
            placement: Vec::new(),
            input_positions: None,
        };
        let mut input_positions: Vec<_> = side.payload.iter().copied().map(Some).collect();
        for key in keys {
            let held = key.as_column().and_then(|key| payload.iter().position(|column| column.id == key.id));
            side.keys.push(held.unwrap_or(side.layouts.len()));
            if held.is_none() {
                side.other_keys.push(Evaluator::new(key, &available, context)?);
                side.layouts.push(key.ty().layout());
                side.columns.push(Column { id: ColumnId(u32::MAX - side.other_keys.len() as u32), ty: key.ty() });
                input_positions.push(key.as_column().and_then(|key| available.iter().position(|id| *id == key.id)));
            }
        }
        side.placement = placement_keys.iter().map(|&key| (side.keys[key], keys[key].ty())).collect();
        side.input_positions = input_positions.into_iter().collect();
        Ok(side)
    }

    pub fn payload_columns(&self) -> usize {
        self.payload.len()
    }

    /// The payload of an arranged batch.
    pub fn payload_of(&self, batch: &Batch) -> Batch {
        Batch::new(batch.columns()[..self.payload.len()].to_vec(), batch.rows())
    }

    pub fn key_layouts(&self) -> impl Iterator<Item = Layout> {
        self.keys.iter().map(|&key| self.layouts[key])
    }

    /// Arranges as many of the first rows that are `pending`, a stack, as make a batch.
    pub fn arrange_next(&self, pending: &mut Vec<Batch>) -> Result<Option<Batch>> {
        oversize::apply_to_next(pending, |input| {
            let mut size_check = BatchSizeCheck::default();
            let payload = self.payload.iter().map(|&position| Ok(input.column(position).clone()));
            let columns = payload.chain(self.other_keys.iter().map(|key| size_check.add(key.evaluate(input)?)));
            Ok(Batch::new(columns.collect::<Result<_>>()?, input.rows()))
        })
    }

    /// Arranges a message of a partitioned motion without opening it, if it is sorted and no key has to be computed.
    pub fn arrange_message(&self, message: &NarrowBatch) -> Option<NarrowBatch> {
        let positions = self.input_positions.as_ref().filter(|_| message.partitions() == PARTITIONS)?;
        Some(message.project(positions))
    }

    /// The keys of an arranged batch, ready to be hashed and equated.
    pub fn keys_of(&self, batch: &Batch) -> Vec<ArrayRef> {
        self.keys.iter().map(|&key| comparable(batch.column(key))).collect()
    }
}
