//! The operator that keeps a stage's output on the coordinator, so that losing a segment does not lose that work.

use std::time::Duration;

use expr::ColumnId;
use model::MotionId;

use crate::physical::{Node, NodeId, Operator};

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
    pub min_millis: u32,
    /// The motion by which the sites agree that all their build sides are in memory.
    pub agreement: MotionId,
    /// If some are not, they use this one to agree that rounds are not worth their cost. Without it, there is one round.
    pub brevity_agreement: Option<MotionId>,
    /// The motion by which the segments tell each other where they stopped ...
    pub exchange: MotionId,
    /// ... and the one by which the grid's head tells the coordinator.
    pub report: MotionId,
    /// A motion's id is used only once, so each round adds this to it. It exceeds every id in the plan.
    pub motion_stride: u16,
    pub writes: Option<WriteRounds>,
}

/// One attempt has at most so many rounds.
pub const MAX_ROUNDS: u16 = 200;

/// Rounds that write. Each also runs the WITH definitions that write, and the segments hold its changes as a statement
/// of their own. [`Rounds::scan`] is then the *driver*: a scan, a split series, or the `With` that is sliced.
#[derive(Clone, Copy, Debug)]
pub struct WriteRounds {
    pub division: Division,
    /// The motion by which the sites agree that every mirror has a round.
    pub mirrored: MotionId,
}

/// How a driver's rows are divided among the rounds. Two rounds never delete from the same file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Division {
    /// Between any two blocks, since nothing is deleted.
    Blocks,
    /// Between the files of the table from which the plan deletes.
    Files,
    /// Into *slices*: a row that has this id goes by its file, and any other by a hash of its values.
    Slices { row_id: ColumnId },
}

impl Node {
    /// The checkpoint beneath which this plan writes in rounds, if it does.
    pub fn write_checkpoint(&self) -> Option<(&Node, &Rounds)> {
        let mut path = std::iter::successors(Some(self), |node| node.inputs.last());
        path.find_map(|node| match &node.operator {
            Operator::Checkpoint(Checkpoint { rounds: Some(rounds @ Rounds { writes: Some(_), .. }), .. }) => {
                Some((node, rounds))
            }
            _ => None,
        })
    }
}

impl Rounds {
    pub fn min_length(&self) -> Duration {
        Duration::from_millis(self.min_millis.into())
    }
}

/// How far a scan has got: the block that it will read next, and what it will read after that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScanPosition {
    /// A position in the list of the table's files.
    pub file: u32,
    pub block: u32,
    /// A digest of that list, by which the segment's other copy checks that it has the same one.
    pub listing: u64,
    /// All that is unread, in its order. It is empty if that is simply the rest of the table.
    pub stretches: Vec<Stretch>,
}

impl ScanPosition {
    pub const START: Self = Self { file: 0, block: 0, listing: 0, stretches: Vec::new() };
    pub const END: Self = Self { file: u32::MAX, block: 0, listing: 0, stretches: Vec::new() };

    /// The position of a scan that has yet to read these stretches, of which there is at least one.
    pub fn before(mut unread: Vec<Stretch>, listing: u64) -> Self {
        let BlockAddress { file, block } = unread[0].start;
        if unread.len() == 1 && unread[0].end == Stretch::WHOLE_TABLE.end {
            unread.clear();
        }
        Self { file, block, listing, stretches: unread }
    }

    pub fn unread(&self) -> Vec<Stretch> {
        let rest = Stretch { start: BlockAddress { file: self.file, block: self.block }, ..Stretch::WHOLE_TABLE };
        if self.stretches.is_empty() { vec![rest] } else { self.stretches.clone() }
    }
}

/// Addresses compare in stored order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BlockAddress {
    /// A position in the list of the table's files.
    pub file: u32,
    pub block: u32,
}

/// The blocks of a table from one address up to another, which is not among them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stretch {
    pub start: BlockAddress,
    pub end: BlockAddress,
}

/// The most stretches that a scan may have unread. The report of a round has a column for each.
pub const MAX_STRETCHES: usize = 8;

impl Stretch {
    pub const WHOLE_TABLE: Self =
        Self { start: BlockAddress { file: 0, block: 0 }, end: BlockAddress { file: u32::MAX, block: 0 } };

    pub fn contains(self, address: BlockAddress) -> bool {
        (self.start..self.end).contains(&address)
    }
}
