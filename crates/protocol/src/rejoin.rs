//! Decides whether the logs that a starting coordinator can reach hold every commit.
//!
//! Each acknowledged commit is on two coordinators. So if two logs are empty or unheard, the third may be behind, and only an
//! operator can accept it.
//!
//! A move gives up one of the three logs on purpose, and the new process begins with
//! none. So two coordinators are no longer enough to be sure: one may be that empty process, and the other may have been
//! down while the third and the old process committed.
//!
//! The old process counts towards nothing that is acknowledged after its move's own entry. So a log that has the entry has
//! all that it helped to acknowledge. And a host learns of a move only once that is committed, so a log without the entry
//! is known to be short. The missing entries are then in the folder that the old process left behind.
//!
//! Invariant: unless an operator accepts the loss, no coordinator joins while two logs that may hold a commit are unheard or
//! gone, nor with a log that lacks a known move while one that may have it is.

use model::CoordinatorId;
use model::config::{COORDINATORS, Generations};

/// Far more elections than two coordinators hold before the first that wins has told their hosts of a move.
pub const SKIPPED_TERMS: u64 = 64;

/// What a starting coordinator has found out about itself or a peer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LogStatus {
    Present,
    /// It has no log, and may have had one.
    Empty,
    /// It has just moved, and is sure that it has never had a log.
    New,
    DeclaredLost,
    /// It is silent, and the starting coordinator's predecessor has answered in its place.
    Silent,
}

#[derive(Clone, Copy, Debug)]
pub struct Rejoin {
    /// The moves that the coordinator's host has learned of.
    pub known: Generations,
    /// By coordinator id.
    pub logs: [LogStatus; COORDINATORS],
}

impl Rejoin {
    pub fn has_declaration(&self) -> bool {
        self.logs.contains(&LogStatus::DeclaredLost)
    }

    /// Whether both holders of some commit may be among the logs that are gone or unheard.
    pub fn may_lack_commits(&self) -> bool {
        self.logs.iter().filter(|log| !matches!(log, LogStatus::Present | LogStatus::New)).count() >= 2
    }

    /// Whether a log that ends with these generations has the entry of each known move.
    pub fn has_every_move(&self, logged: Generations) -> bool {
        self.known.0.iter().zip(logged.0).all(|(known, logged)| logged >= *known)
    }

    /// Whether the hosts must be asked for the logs that moves have left behind. `logged` is of the most recent log so far.
    ///
    /// A coordinator that is declared lost may have won a term by the old process's vote, which only that folder records.
    pub fn needs_retired_logs(&self, logged: Generations) -> bool {
        let has_moved = self.known != Generations::default();
        has_moved && (!self.has_every_move(logged) || self.has_declaration())
    }

    /// How far coordinator `me` must go beyond the highest term that it has heard of. `own` is of the log on its disk.
    ///
    /// A declaration may let it take over while its old host is down too. The old process and the lost coordinator, who
    /// need not know of the move, may hold elections of their own, before or after. They acknowledge nothing, but their
    /// entries must never look more recent than those that are acknowledged. So only the new side skips, and only once.
    pub fn terms_to_skip(&self, me: CoordinatorId, own: Generations, logged: Generations) -> u64 {
        let takes_over = own.of(me) < self.known.of(me) && logged.of(me) == self.known.of(me);
        if takes_over && self.has_declaration() { SKIPPED_TERMS } else { 0 }
    }

    /// `logged` is of the most recent log, those left behind included.
    ///
    /// If all that stayed have shown a log and none has the move, they were restored from a backup that missed a host. No
    /// later log can be overwritten then, and only a leader can name that host to the operator.
    pub fn may_join(&self, logged: Generations) -> bool {
        let is_accounted_for = |id: usize| match self.logs[id] {
            LogStatus::Present => true,
            LogStatus::Empty | LogStatus::New => logged.0[id] < self.known.0[id],
            LogStatus::DeclaredLost | LogStatus::Silent => false,
        };
        self.has_every_move(logged) || (0..COORDINATORS).all(is_accounted_for)
    }
}
