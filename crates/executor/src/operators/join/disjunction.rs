//! Finds the candidates of a join on one key or another, which has no key of its own, without trying every pair.
//!
//! The build rows are indexed once for each arm of the disjunction, by a hash of that arm's keys. A probe row is looked
//! up in each index in turn. All of its matches are found on one site and in one step, so every kind of join works.
//!
//! Invariant: a pair for which the residual is true shares a group in some arm, and is a candidate in the first such
//! arm. The residual has the last word, so keys that only share a hash need no care here.

use arrow::array::ArrayRef;
use expr::{ColumnId, Context, Evaluator, Expr};
use model::batch::comparable;
use model::{Batch, Result};
use plan::physical::JoinKey;

use super::index::Index;
use super::keys::{Coding, NO_CODE, NONE};
use super::pairs::Pairs;
use super::table::members_by_group;

const CODING: Coding = Coding::Hashed { seed: 0 };

pub struct Disjunction {
    arms: Vec<Arm>,
}

/// Keys over the two sides' payloads.
struct Arm {
    probe: Vec<Evaluator>,
    build: Vec<Evaluator>,
    nulls_equal: Vec<bool>,
}

pub struct ArmIndex {
    index: Index,
    /// For each build row.
    group_of: Vec<u32>,
    /// Group `g` is `members[starts[g]..starts[g + 1]]`.
    pub starts: Vec<u32>,
    pub members: Vec<u32>,
}

impl Disjunction {
    /// `None` if no conjunct of the residual is a disjunction with keys in every arm.
    pub fn of(residual: &Expr, probe: &[ColumnId], build: &[ColumnId], context: &Context) -> Result<Option<Self>> {
        let is_over = |expr: &Expr, side: &[ColumnId]| expr.columns().iter().all(|id| side.contains(id));
        let keys_of = |conjunct: &Expr| plan::keys_of_arms(conjunct, |it| is_over(it, probe), |it| is_over(it, build));
        let Some(arms) = residual.clone().into_conjuncts().iter().find_map(keys_of) else { return Ok(None) };
        let compile = |keys: Vec<JoinKey>| {
            Ok(Arm {
                probe: keys.iter().map(|key| Evaluator::new(&key.probe, probe, context)).collect::<Result<_>>()?,
                build: keys.iter().map(|key| Evaluator::new(&key.build, build, context)).collect::<Result<_>>()?,
                nulls_equal: keys.iter().map(|key| key.nulls_equal).collect(),
            })
        };
        Ok(Some(Self { arms: arms.into_iter().map(compile).collect::<Result<_>>()? }))
    }

    /// What the indexes of so many rows take, with the codes of one arm while they are made.
    pub fn bytes_for(&self, rows: usize) -> usize {
        self.arms.len() * (Index::bytes_for(NO_CODE, rows) + 3 * rows * size_of::<u32>()) + rows * size_of::<u64>()
    }

    /// `None` if a key fails, perhaps on a row that the residual would never have been asked about.
    pub fn index(&self, payload: &Batch) -> Option<Vec<ArmIndex>> {
        let index = |arm: &Arm| {
            let codes = arm.codes(&arm.build, payload)?;
            let (index, group_of, groups) = Index::build(NO_CODE, codes.len(), |first, count, batch| {
                batch.clear();
                batch.extend_from_slice(&codes[first..][..count]);
            });
            let (starts, members) = members_by_group(&group_of, groups);
            Some(ArmIndex { index, group_of, starts, members })
        };
        self.arms.iter().map(index).collect()
    }

    /// For each arm, the group of each probe row or [`NONE`]. It too is `None` if a key fails.
    pub fn find(&self, indexes: &[ArmIndex], payload: &Batch) -> Option<Vec<Vec<u32>>> {
        let find = |(arm, ArmIndex { index, .. }): (&Arm, &ArmIndex)| {
            let mut groups = Vec::with_capacity(payload.rows());
            index.find(&arm.codes(&arm.probe, payload)?, &mut groups);
            Some(groups)
        };
        self.arms.iter().zip(indexes).map(find).collect()
    }
}

impl Arm {
    fn codes(&self, keys: &[Evaluator], payload: &Batch) -> Option<Vec<u64>> {
        let mut all = Vec::with_capacity(payload.rows());
        let mut codes = Vec::new();
        for batch in crate::operators::rowwise::usual_batches(payload.clone()) {
            let evaluate = |key: &Evaluator| key.evaluate(&batch).ok().map(|values| comparable(&values));
            let keys: Vec<ArrayRef> = keys.iter().map(evaluate).collect::<Option<_>>()?;
            CODING.encode(&keys, &self.nulls_equal, batch.rows(), &mut codes);
            all.extend_from_slice(&codes);
        }
        Some(all)
    }
}

/// Drops the pairs that were candidates in an earlier arm. `earlier` has the probe rows' groups in each of those.
pub fn without_repeats(pairs: Pairs, indexes: &[ArmIndex], earlier: &[Vec<u32>]) -> Pairs {
    let is_new = |&(probe, build): &(u32, u32)| {
        let mut groups = earlier.iter().zip(indexes).map(|(own, index)| (own[probe as usize], &index.group_of));
        groups.all(|(group, group_of)| group == NONE || group != group_of[build as usize])
    };
    let all = (0..pairs.build.len()).map(|pair| (pairs.probe_row(pair), pairs.build.value(pair)));
    let (probe, build): (Vec<u32>, Vec<u32>) = all.filter(is_new).unzip();
    Pairs { probe: Some(probe.into()), build: build.into() }
}
