//! How the room on a disk is shared out.
//!
//! Each kind of write has a [`Claim`], and stops at that claim's *floor* of free bytes. A write that can give room back has
//! a lower floor than one that takes it, so a disk that loads have filled can still be emptied.
//!
//! Invariant: no data file takes a disk below [`KEPT_FOR_LOGS_BYTES`], and only spills, scratch files and
//! compactions that free more than they write go far into the reserve.

/// Without their logs the coordinators would stop, and nobody could even drop a table.
pub const KEPT_FOR_LOGS_BYTES: u64 = 32 << 20;
/// The size of a full column file of ordinary rows. The reserve holds one, unless the disk is tiny.
const FULL_FILE_BYTES: u64 = 48 << 20;

/// One disk, at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskSpace {
    /// Tells the disks of one host apart.
    pub device: u64,
    pub free_bytes: u64,
    pub total_bytes: u64,
}

/// What some bytes are written for. Each may go further into a disk than those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    /// The old files of a stand-in, which must leave room for the new writes of every copy on the disk.
    StandIn,
    /// A temporary table's files, which stop before any history has to give way.
    Temporary,
    /// New rows.
    Load,
    /// Rows that are committed already: a rewrite that frees nothing, such as a merge, or a copy that catches up.
    Committed,
    /// A file that takes the place of larger ones, which are then removed. Scratch files go as far.
    Rewrite,
    /// Another copy's log, or a trial write. Without those, a copy that returns could not take its role again.
    Log,
}

impl DiskSpace {
    /// The room between the logs' and the floor of loads.
    pub fn reserve_bytes(self) -> u64 {
        FULL_FILE_BYTES.min(self.total_bytes / 10) + self.total_bytes / 1000
    }

    /// The free bytes that a write with this claim must leave.
    pub fn floor(self, claim: Claim) -> u64 {
        let reserve = self.reserve_bytes();
        let kept = match claim {
            Claim::StandIn => 2 * reserve + reserve / 2,
            Claim::Temporary => reserve + reserve / 4,
            Claim::Load => reserve,
            Claim::Committed => reserve - reserve / 4,
            Claim::Rewrite => 0,
            Claim::Log => return KEPT_FOR_LOGS_BYTES / 4 * 3,
        };
        KEPT_FOR_LOGS_BYTES + kept
    }

    pub fn room_for(self, claim: Claim) -> u64 {
        self.free_bytes.saturating_sub(self.floor(claim))
    }

    /// Spill files give their room back, so on a disk that loads have filled they may borrow half of the reserve.
    pub fn room_for_spills(self) -> u64 {
        self.room_for(Claim::Load).max(self.room_for(Claim::Rewrite).min(self.reserve_bytes() / 2))
    }

    /// Whether so little is free that rewrites must take turns, and those that give room back come first.
    pub fn is_short(self) -> bool {
        self.room_for(Claim::StandIn) == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_claim_goes_further_than_the_one_before_on_a_disk_of_any_size() {
        for total_bytes in [100 << 20, 1 << 30, 4 << 40] {
            let disk = DiskSpace { total_bytes, ..DiskSpace::default() };
            let claims = [Claim::StandIn, Claim::Temporary, Claim::Load, Claim::Committed, Claim::Rewrite, Claim::Log];
            assert!(claims.is_sorted() && claims.map(|claim| disk.floor(claim)).is_sorted_by(|a, b| a > b));
        }
    }
}
