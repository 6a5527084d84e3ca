//! What planning gives.

use std::time::Duration;

use model::{RuleSet, SegmentId};
use plan::Columns;
use plan::physical::Plan;

use crate::MirroredStages;
use crate::feedback::Trace;

#[derive(Clone)]
pub struct Planned {
    pub plan: Plan,
    pub columns: Columns,
    /// The rules that made this plan what it is.
    pub fired: RuleSet,
    /// The rules that neither it nor its operators may use.
    pub disabled: RuleSet,
    pub trace: Trace,
    pub mirrored_stages: Option<MirroredStages>,
    /// The earlier plans of the statement that were given up for this one, oldest first.
    pub revisions: Vec<Revision>,
    /// The segments that it [runs without](crate::plan_around), in order.
    pub absent: Vec<SegmentId>,
}

impl Planned {
    pub fn participants(&self) -> Vec<SegmentId> {
        self.plan.participants().into_iter().filter(|segment| !self.absent.contains(segment)).collect()
    }
}

/// A plan that was given up while it ran, and why.
#[derive(Clone, Debug)]
pub struct Revision {
    pub(crate) ran_for: Duration,
    pub(crate) surprises: Vec<String>,
    pub(crate) joins: Vec<String>,
}
