//! Numbers the [aliases](model::tid) that sessions give to the blocks of `ctid`s.
//!
//! The log counts the numbers that have been reserved, and a leader gives out only those that its own entry added to the
//! count. The count is no part of the catalog, so a rollback does not take it back, and a follower keeps its own.
//!
//! Invariant: no number is given out twice. See `journal/ctid.md`.

use std::ops::Range;

use model::tid::{ALIAS_NUMBERS, scattered};
use model::{Result, SqlError, SqlState};
use protocol::Command;
use tokio::sync::Mutex;

use crate::Leader;

/// A leader reserves ahead by as much as it has given out, within these bounds. An election wastes what is left.
const MIN_AHEAD: u32 = 256;
const MAX_AHEAD: u32 = 1 << 16;

/// One term's supply of numbers.
#[derive(Default)]
pub struct AliasNumbering {
    supply: Mutex<Supply>,
}

impl AliasNumbering {
    /// The first of so many numbers in a row, modulo [`ALIAS_NUMBERS`]. Fails with 2200H once the cluster has too few left.
    pub async fn take(&self, leader: &Leader, count: u32) -> Result<u32> {
        let mut supply = self.supply.lock().await;
        loop {
            if let Some(position) = supply.take(count) {
                // Each cluster begins at a place of its own, since a client may move to another, as after a promotion.
                return Ok((scattered(leader.log.peers.config.cluster_id.0) + position) % ALIAS_NUMBERS);
            }
            leader.require_current_log().await?;
            let range = supply.next_reservation(leader.applied().state.reserved_tid_aliases(), count)?;
            leader.append(Command::ReserveTidAliases { from: range.start, to: range.end }).await?;
            supply.add(range);
        }
    }
}

#[derive(Default)]
struct Supply {
    free: Range<u32>,
    given: u32,
}

impl Supply {
    fn take(&mut self, count: u32) -> Option<u32> {
        let first = self.free.start;
        self.free.start = first.checked_add(count).filter(|end| *end <= self.free.end)?;
        self.given += count;
        Some(first)
    }

    /// What to reserve for a request of `count`, when the log has counted `reserved`.
    fn next_reservation(&self, reserved: u32, count: u32) -> Result<Range<u32>> {
        if reserved >= ALIAS_NUMBERS {
            let message = "the cluster has used up its aliases for ctid";
            return Err(SqlError::new(SqlState::SEQUENCE_GENERATOR_LIMIT_EXCEEDED, message));
        }
        let ahead = self.given.clamp(MIN_AHEAD, MAX_AHEAD);
        Ok(reserved..(reserved + ahead).saturating_add(count).min(ALIAS_NUMBERS))
    }

    fn add(&mut self, reserved: Range<u32>) {
        let start = if reserved.start == self.free.end { self.free.start } else { reserved.start };
        self.free = start..reserved.end;
    }
}

#[cfg(test)]
mod tests {
    use model::Term;
    use protocol::ClusterState;

    use super::*;

    fn take(supply: &mut Supply, state: &mut ClusterState, count: u32) -> Result<u32> {
        loop {
            if let Some(first) = supply.take(count) {
                return Ok(first);
            }
            let range = supply.next_reservation(state.reserved_tid_aliases(), count)?;
            let command = Command::ReserveTidAliases { from: range.start, to: range.end };
            state.apply(Term(1), &command).unwrap();
            assert!(state.apply(Term(1), &command).is_err(), "two leaders reserved one range");
            supply.add(range);
        }
    }

    #[test]
    fn leaders_in_turn_use_up_the_numbers_and_repeat_none() {
        let mut state = ClusterState::default();
        let mut supply = Supply::default();
        let mut end = 0;
        for (request, count) in [1, 300, 65_536, 7, 40_000].into_iter().cycle().enumerate() {
            if request % 101 == 0 {
                supply = Supply::default();
            }
            let Ok(first) = take(&mut supply, &mut state, count) else { break };
            assert!(first >= end && first + count <= ALIAS_NUMBERS);
            end = first + count;
        }
        assert!(end > ALIAS_NUMBERS - 3 * MAX_AHEAD);
        let refusal = take(&mut Supply::default(), &mut state, 1).unwrap_err();
        assert_eq!(refusal.state, SqlState::SEQUENCE_GENERATOR_LIMIT_EXCEEDED);
    }
}
