//! Corrects the planner's estimates with what a running plan has really found.
//!
//! A result is known by a [`ResultId`], which is the same in every plan of one query, whatever the order of its joins. Each
//! plan has a [`Trace`] that says which of its nodes compute which results. [`crate::observed`] turns the segments' observations of
//! those nodes into [`Feedback`], with which the query can be planned again.
//!
//! To learn whether starting again would pay, the running plan must be costed with the same feedback. So the trace also
//! records each [`JoinChoice`], and the search can be made to repeat those choices.
//!
//! Invariant: no answer depends on anything here. Two results that share an id only share an estimate.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use expr::Expr;
use plan::logical::Logical;
use plan::physical::NodeId;

use crate::locus::Move;
use crate::path::Choices;

/// Names a set of rows that a query may compute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ResultId(u64);

impl ResultId {
    /// A node is known by its kind and its columns, whose ids are unique within a query.
    pub fn of(node: &Logical) -> Self {
        let name = (std::mem::discriminant(node), node.outputs());
        Self(BuildHasherDefault::<DefaultHasher>::default().hash_one(name))
    }

    /// Returns the id of the join of these results, in whatever order.
    pub fn of_join(relations: impl Iterator<Item = ResultId>) -> Self {
        Self(relations.fold(0, |sum, relation| sum.wrapping_add(relation.0)))
    }
}

/// What is known of the number of rows in a result. `most` may be infinite.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RowBounds {
    pub(crate) least: f64,
    pub(crate) most: f64,
}

impl RowBounds {
    pub(crate) fn between(least: f64, most: f64) -> Self {
        Self { least: least.max(1.0), most: most.max(least).max(1.0) }
    }

    /// Returns the nearest number to `estimate` that agrees with what is known.
    pub fn correct(self, estimate: f64) -> f64 {
        estimate.clamp(self.least, self.most)
    }
}

/// The values of a redistribution's keys that turned out to be hot.
#[derive(Clone, Debug)]
pub struct HotValues {
    pub keys: Vec<Expr>,
    /// The distribution hash of each value, and the fraction of the rows that have it.
    pub shares: Vec<(u64, f64)>,
}

/// What earlier attempts at a query have shown.
#[derive(Clone, Debug, Default)]
pub struct Feedback {
    pub(crate) rows: HashMap<ResultId, RowBounds>,
    pub(crate) hot_values: Vec<HotValues>,
    /// The joins whose broadcast has passed its cap. They are not capped again, since their size is now known.
    pub(crate) passed_caps: Vec<JoinChoice>,
    /// The choices that the search must repeat. It is empty unless a running plan is being costed.
    pub(crate) fixed_joins: Vec<JoinChoice>,
}

impl Feedback {
    /// Returns the same feedback, but with the joins fixed as the plan of `trace` is making them.
    #[must_use]
    pub fn repeating(&self, trace: &Trace) -> Self {
        let as_made = |&(_, choice): &(NodeId, JoinChoice)| match choice.cap {
            Some(_) if self.has_passed_cap(choice.tree, choice.sets) => JoinChoice {
                moves: [Move::Redistribute; 2],
                has_key_filters: false,
                has_whole_build: false,
                cap: None,
                ..choice
            },
            _ => choice,
        };
        Self { fixed_joins: trace.joins.iter().map(as_made).collect(), ..self.clone() }
    }

    /// Whether the joins of `trace` are those that are fixed here, whatever their caps.
    pub fn fixes_the_joins_of(&self, trace: &Trace) -> bool {
        let uncapped = |choice: &JoinChoice| JoinChoice { cap: None, ..*choice };
        self.fixed_joins.iter().map(uncapped).eq(trace.joins.iter().map(|(_, choice)| uncapped(choice)))
    }

    pub(crate) fn has_passed_cap(&self, tree: ResultId, sets: [u64; 2]) -> bool {
        self.passed_caps.iter().any(|choice| choice.tree == tree && choice.sets == sets)
    }

    pub(crate) fn knows_sizes(&self) -> bool {
        !self.rows.is_empty()
    }

    pub(crate) fn rows_of(&self, result: ResultId) -> Option<RowBounds> {
        self.rows.get(&result).copied()
    }

    /// Marks the paths as computing `result`, and corrects their size if it is known.
    pub(crate) fn apply(&self, result: ResultId, choices: &mut Choices) {
        choices.paths.iter_mut().for_each(|path| path.result = Some(result));
        if let Some(bounds) = self.rows_of(result) {
            choices.profile.correct(bounds.correct(choices.profile.rows));
            choices.paths.iter_mut().for_each(|path| path.rows = bounds.correct(path.rows));
        }
    }
}

/// How the search decided to make one join.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct JoinChoice {
    /// The whole tree of joins, and the two sets of its relations that this join unites.
    pub tree: ResultId,
    pub sets: [u64; 2],
    /// Whether each input was aggregated early, or had its duplicates removed.
    pub are_reduced: [bool; 2],
    pub moves: [Move; 2],
    pub hot: Option<usize>,
    pub build: usize,
    pub has_key_filters: bool,
    /// Whether every site has all of the build side.
    pub has_whole_build: bool,
    /// See [`crate::capped_broadcast`].
    pub cap: Option<u64>,
}

impl JoinChoice {
    /// Whether the join, as it was planned, can come to be made in this way.
    pub fn allows(&self, moves: [Move; 2], hot: Option<usize>, build: usize) -> bool {
        let may_move_so = moves == self.moves || self.cap.is_some() && moves == [Move::Redistribute; 2];
        may_move_so && hot == self.hot && build == self.build
    }
}

/// What the planner assumed and chose in making a plan.
#[derive(Clone, Debug, Default)]
pub struct Trace {
    /// Nanoseconds on the busiest site: see [`crate::cost`].
    pub cost: f64,
    /// The scans whose filters' selectivity is little more than a guess.
    pub(crate) guessed_scans: Vec<(NodeId, Guess)>,
    /// Each node that computes a named result, with the estimated rows of one copy of it.
    pub(crate) results: HashMap<NodeId, (ResultId, f64)>,
    /// Each join comes after those beneath it.
    pub(crate) joins: Vec<(NodeId, JoinChoice)>,
}

/// Where the rows that pass a guessed filter are likely to lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guess {
    Scattered,
    /// They may all lie in a few blocks, so a sample that finds none of them proves nothing.
    Clustered,
}

impl Trace {
    pub fn has_joins(&self) -> bool {
        !self.joins.is_empty()
    }

    pub fn scans_to_sample(&self) -> Vec<NodeId> {
        self.guessed_scans.iter().map(|(node, _)| *node).collect()
    }
}
