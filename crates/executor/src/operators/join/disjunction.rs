//! Finds the candidates of a join on one key or another, without trying every pair of rows that share its own keys.
//!
//! The build rows are indexed once for each arm of the disjunction, by a hash of that arm's keys and of the row's group
//! in the join's table. A probe row is looked up in each index in turn. All of its matches are found on one site and
//! in one step, so every kind of join works.
//!
//! Invariant: a pair for which the residual is true shares a group in some arm, and is a candidate in the first such
//! arm. The residual has the last word, so an arm's keys that only share a hash need no care here.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int32Array};
use expr::{ColumnId, Context, Evaluator, Expr};
use model::batch::comparable;
use model::{Batch, Result};
use plan::lookup::{Side, Sides};
use plan::physical::JoinKey;

use super::band::Bounds;
use super::index::Index;
use super::keys::{Coding, NO_CODE, NONE};
use super::pairs::Pairs;
use super::table::members_by_group;

const CODING: Coding = Coding::Hashed { seed: 0 };

/// If a join's own keys leave no group larger than this, its members are simply tried.
const SMALL_GROUP: u32 = 16;

pub struct Disjunction {
    arms: Vec<Arm>,
}

/// Keys over the two sides' payloads.
struct Arm {
    probe: Vec<Evaluator>,
    build: Vec<Evaluator>,
    /// For each key, and then for the group.
    nulls_equal: Vec<bool>,
}

pub struct ArmIndexes {
    pub arms: Vec<ArmIndex>,
    /// Each build row's group in the join's table.
    group_of: Vec<u32>,
}

/// Where the rows of a probe batch have been looked up so far.
#[derive(Default)]
pub struct ArmLookups {
    /// Each row's group in the join's table. It is empty unless arms are being tried.
    pub groups: Vec<u32>,
    /// Each row's group in each of the earlier arms.
    pub arms: Vec<Vec<u32>>,
}

pub struct ArmIndex {
    index: Index,
    /// For each build row.
    group_of: Vec<u32>,
    /// Group `g` is `members[starts[g]..starts[g + 1]]`.
    pub starts: Vec<u32>,
    pub members: Vec<u32>,
    pub bounds: Option<Bounds>,
}

impl Disjunction {
    /// `None` if no conjunct of the residual is a disjunction whose arms can be looked up.
    pub fn of(residual: &Expr, probe: &[ColumnId], build: &[ColumnId], context: &Context) -> Result<Option<Self>> {
        let Some(arms) = Sides(&|id| build.contains(&id)).keys_of_arms(residual) else { return Ok(None) };
        let compile = |keys: Vec<JoinKey>| {
            Ok(Arm {
                probe: keys.iter().map(|key| Evaluator::new(&key.probe, probe, context)).collect::<Result<_>>()?,
                build: keys.iter().map(|key| Evaluator::new(&key.build, build, context)).collect::<Result<_>>()?,
                nulls_equal: keys.iter().map(|key| key.nulls_equal).chain([false]).collect(),
            })
        };
        Ok(Some(Self { arms: arms.into_iter().map(compile).collect::<Result<_>>()? }))
    }

    pub fn arms(&self) -> usize {
        self.arms.len()
    }

    /// Whether no key fails for any of these rows of one side.
    pub fn can_compute(&self, payload: &Batch, side: Side) -> bool {
        let mut keys = self.arms.iter().flat_map(|arm| if side == Side::Probe { &arm.probe } else { &arm.build });
        keys.all(|key| key.evaluate(payload).is_ok())
    }

    /// What the indexes of so many rows take, with the codes of one arm while they are made.
    pub fn bytes_for(&self, rows: usize) -> usize {
        self.arms.len() * (Index::bytes_for(NO_CODE, rows) + 3 * rows * size_of::<u32>())
            + rows * (size_of::<u64>() + size_of::<u32>())
    }

    /// `starts` and `members` are the groups of the join's table. It is `None` if they are all small. So it is if a key
    /// fails, perhaps on a row that the residual would never have been asked about.
    pub fn index(&self, payload: &Batch, starts: &[u32], members: &[u32], has_keys: bool) -> Option<ArmIndexes> {
        let groups = starts.windows(2).map(|ends| ends[0]..ends[1]);
        if has_keys && groups.clone().all(|group| group.end - group.start <= SMALL_GROUP) {
            return None;
        }
        let mut own_group_of = vec![NONE; payload.rows()];
        for (number, group) in (0..).zip(groups) {
            group.for_each(|place| own_group_of[members[place as usize] as usize] = number);
        }
        let index = |arm: &Arm| {
            let codes = arm.codes(&arm.build, payload, &own_group_of)?;
            let (index, group_of, groups) = Index::build(NO_CODE, codes.len(), |first, count, batch| {
                batch.clear();
                batch.extend_from_slice(&codes[first..][..count]);
            });
            let (starts, members) = members_by_group(&group_of, groups);
            Some(ArmIndex { index, group_of, starts, members, bounds: None })
        };
        Some(ArmIndexes { arms: self.arms.iter().map(index).collect::<Option<_>>()?, group_of: own_group_of })
    }

    /// For each arm, the group of each probe row or [`NONE`]. It too is `None` if a key fails.
    pub fn find(&self, indexes: &ArmIndexes, payload: &Batch, own_groups: &[u32]) -> Option<Vec<Vec<u32>>> {
        let find = |(arm, ArmIndex { index, members, .. }): (&Arm, &ArmIndex)| {
            if members.is_empty() {
                return Some(vec![NONE; payload.rows()]);
            }
            let mut groups = Vec::with_capacity(payload.rows());
            index.find(&arm.codes(&arm.probe, payload, own_groups)?, &mut groups);
            Some(groups)
        };
        self.arms.iter().zip(&indexes.arms).map(find).collect()
    }
}

impl Arm {
    fn codes(&self, keys: &[Evaluator], payload: &Batch, groups: &[u32]) -> Option<Vec<u64>> {
        let mut all = Vec::with_capacity(payload.rows());
        let mut codes = Vec::new();
        for batch in crate::operators::rowwise::usual_batches(payload.clone()) {
            let evaluate = |key: &Evaluator| key.evaluate(&batch).ok().map(|values| comparable(&values));
            let mut keys: Vec<ArrayRef> = keys.iter().map(evaluate).collect::<Option<_>>()?;
            let groups = groups[all.len()..][..batch.rows()].iter();
            keys.push(Arc::new(groups.map(|&it| (it != NONE).then_some(it as i32)).collect::<Int32Array>()));
            CODING.encode(&keys, &self.nulls_equal, batch.rows(), &mut codes);
            all.extend_from_slice(&codes);
        }
        Some(all)
    }
}

/// Drops the pairs that were candidates in an earlier arm, and those whose own keys only share a hash.
pub fn without_repeats(pairs: Pairs, indexes: &ArmIndexes, tried: &ArmLookups) -> Pairs {
    let is_new = |&(probe, build): &(u32, u32)| {
        let mut groups = tried.arms.iter().zip(&indexes.arms).map(|(own, arm)| (own[probe as usize], &arm.group_of));
        tried.groups[probe as usize] == indexes.group_of[build as usize]
            && groups.all(|(group, group_of)| group == NONE || group != group_of[build as usize])
    };
    let all = (0..pairs.build.len()).map(|pair| (pairs.probe_row(pair), pairs.build.value(pair)));
    let (probe, build): (Vec<u32>, Vec<u32>) = all.filter(is_new).unzip();
    Pairs { probe: Some(probe.into()), build: build.into() }
}
