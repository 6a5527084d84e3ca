//! What planning gives.

use std::time::Duration;

use model::RuleSet;
use plan::Columns;
use plan::physical::Plan;

use crate::MirroredStages;
use crate::feedback::Trace;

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
}

/// A plan that was given up while it ran, and why.
#[derive(Clone, Debug)]
pub struct Revision {
    pub(crate) ran_for: Duration,
    pub(crate) surprises: Vec<String>,
    pub(crate) joins: Vec<String>,
}
