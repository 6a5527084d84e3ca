//! A way to compute a result, while the planner is still comparing ways.
//!
//! Paths share their inputs, offer every column that they could, and have no numbers yet. The winner becomes a tree
//! of [`plan::physical::Node`]s in [`crate::finish`].

use std::rc::Rc;

use expr::{Column, ColumnId, SortKey};
use model::{Rule, RuleSet};
use plan::physical::Operator;

use crate::dataflow;
use crate::estimate::Profile;
use crate::feedback::{Guess, JoinChoice, ResultId};
use crate::locus::{Locus, Sites};

#[derive(Clone, Debug)]
pub struct Path {
    pub operator: Operator,
    pub inputs: Vec<Rc<Path>>,
    /// For the first inputs, if the operator takes them whole or by position: exactly what each must output.
    pub input_columns: Vec<Vec<Column>>,
    pub columns: Vec<Column>,
    pub locus: Locus,
    /// The order of each site's rows, which a gather will keep.
    pub order: Vec<SortKey>,
    /// The columns whose row ids are still on the segment that stores the row. A row id means nothing on any other
    /// segment.
    pub resident_row_ids: Vec<ColumnId>,
    /// Counting each row once, however many sites have a copy.
    pub rows: f64,
    /// The cost of this operator and all of its inputs. See [`crate::cost`].
    pub cost: f64,
    /// The rules that put this operator here. They count as fired only if the path wins.
    pub rules: RuleSet,
    /// The result that it computes, if that has a name. This and the next two fields go into the plan's [`crate::Trace`].
    pub result: Option<ResultId>,
    /// Set on a join.
    pub join_choice: Option<JoinChoice>,
    /// Set on a scan whose filters' selectivity was guessed.
    pub guess: Option<Guess>,
}

impl Path {
    pub fn new(operator: Operator, inputs: Vec<Rc<Path>>, locus: Locus, rows: f64, own_cost: f64) -> Self {
        memory::checkpoint();
        let offered: Vec<&[Column]> = inputs.iter().map(|input| input.columns.as_slice()).collect();
        let columns = dataflow::offered(&operator, &offered);
        let properties = operator.properties();
        let order = if let Operator::Sort { keys, .. } = &operator {
            keys.clone()
        } else if properties.keeps_order {
            inputs[0].order.clone()
        } else {
            Vec::new()
        };
        let resident_row_ids = if properties.keeps_row_ids_local {
            inputs.iter().flat_map(|input| &input.resident_row_ids).copied().collect()
        } else {
            Vec::new()
        };
        let cost = own_cost + inputs.iter().map(|input| input.cost).sum::<f64>();
        Self {
            operator,
            inputs,
            input_columns: Vec::new(),
            columns,
            locus,
            order,
            resident_row_ids,
            rows: rows.max(1.0),
            cost,
            rules: RuleSet::default(),
            result: None,
            join_choice: None,
            guess: None,
        }
    }

    /// Whether its rows have an order that only a merge would make whole.
    pub fn is_sorted_on_each_segment(&self) -> bool {
        self.locus.sites == Sites::Spread && !self.order.is_empty()
    }

    pub fn has_motion(&self) -> bool {
        matches!(self.operator, Operator::Motion(_)) || self.inputs.iter().any(|input| input.has_motion())
    }

    /// Puts an operator on top that leaves the rows where they are.
    #[must_use]
    pub fn then(self, operator: Operator, rows: f64, own_cost: f64) -> Self {
        let locus = self.locus;
        Self::new(operator, vec![Rc::new(self)], locus, rows, own_cost)
    }

    #[must_use]
    pub fn made_by(mut self, rule: Rule) -> Self {
        self.rules.insert(rule);
        self
    }

    #[must_use]
    pub fn at(self, locus: impl Into<Locus>) -> Self {
        Self { locus: locus.into(), ..self }
    }
}

/// The paths for one result that are worth keeping, cheapest first. A costlier path is kept if it has a different
/// locus, which may save a motion later.
pub struct Choices {
    pub profile: Profile,
    pub paths: Vec<Path>,
}

impl Choices {
    const KEPT: usize = 3;

    pub fn new(profile: Profile, mut candidates: Vec<Path>) -> Self {
        candidates.sort_by(|a, b| a.cost.total_cmp(&b.cost));
        let mut paths: Vec<Path> = Vec::new();
        for candidate in candidates {
            if paths.len() < Self::KEPT && paths.iter().all(|cheaper| cheaper.locus != candidate.locus) {
                paths.push(candidate);
            }
        }
        Self { profile, paths }
    }

    pub fn only(profile: Profile, path: Path) -> Self {
        Self { profile, paths: vec![path] }
    }

    pub fn into_best(mut self) -> (Profile, Path) {
        (self.profile, self.paths.swap_remove(0))
    }
}
