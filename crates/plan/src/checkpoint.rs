//! The operator that keeps a stage's output on the coordinator, so that losing a segment does not lose that work.

use model::MotionId;

use crate::physical::NodeId;

/// On the coordinator: stores all the rows of its input, which is a gather, and then outputs them. They outlive the attempt.
#[derive(Clone, Debug)]
pub struct Checkpoint {
    pub rounds: Option<Rounds>,
    /// Whether its rows would not otherwise pass through the coordinator. It fails if there are too many for that.
    pub is_detour: bool,
    /// Whether an earlier attempt has stored all of its rows. Nothing beneath it runs then.
    pub is_complete: bool,
    /// For tests: its first rounds read one block each, and it interrupts its query now and then.
    pub is_forced: bool,
}

/// How a checkpoint's input is computed a part at a time. In each *round*, every segment reads on in the *driving scan*
/// for a while, and all the rows that come of that reach the checkpoint. Joins keep their build sides between rounds.
#[derive(Clone, Debug)]
pub struct Rounds {
    pub scan: NodeId,
    /// Where each segment's scan is to begin.
    pub starts: Vec<ScanPosition>,
    /// The least time for which a round scans.
    pub least_millis: u32,
    /// The motion by which the sites agree that all their build sides can be probed again.
    pub agreement: MotionId,
    /// The motion by which the segments tell each other where they stopped ...
    pub exchange: MotionId,
    /// ... and the one by which the grid's head tells the coordinator.
    pub report: MotionId,
    /// A motion's id is used only once, so each round adds this to it. It exceeds every id in the plan.
    pub motion_stride: u16,
}

/// The first block that a scan has not read yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScanPosition {
    /// A position in the list of the table's files.
    pub file: u32,
    pub block: u32,
    /// A digest of that list, by which the segment's other copy checks that it has the same one.
    pub listing: u64,
}

impl ScanPosition {
    pub const START: Self = Self { file: 0, block: 0, listing: 0 };
    pub const END: Self = Self { file: u32::MAX, block: 0, listing: 0 };
}
