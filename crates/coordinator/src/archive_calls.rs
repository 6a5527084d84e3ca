//! What `ledgerline archive`, `backup`, `restore`, `promote` and `rollback` ask of the leader. Each call may be repeated.

use std::sync::Arc;
use std::time::SystemTime;

use interconnect::Network;
use model::call::{Call, TrafficClass};
use model::{ByteSize, Result, SegmentId, SqlError};
use protocol::{Archived, Promotion, RestoreSource, TableChoice};

use crate::{Coordinator, Leader, Route};

/// Starts archiving, or changes its settings. What is left out stays as it is.
#[derive(Default)]
pub struct SetArchive {
    pub location: Option<String>,
    pub keep_days: Option<u32>,
    pub hold_back: Option<ByteSize>,
}

pub struct StopArchive;

/// Has a fenced cluster take writes again, and stop archiving. Returns whether it was fenced.
pub struct Unfence;

/// Returns when all that was committed before it is in the archive.
pub struct Backup {
    /// Whether to write a base, and so send again any live file that the archive has lost.
    pub is_full: bool,
}

/// Deletes what no moment from `keep_from` on needs, and returns its size. The default is what the settings keep.
pub struct PruneArchive {
    pub keep_from: Option<SystemTime>,
}

/// Begins a restore, or takes its next step.
pub struct AdvanceRestore {
    pub location: String,
    pub at: Option<SystemTime>,
    /// A random number that is the same in all the calls of one command.
    pub run: u64,
    pub table: Option<TableChoice>,
    pub mode: RestoreMode,
    /// Whether to take a data file that is damaged or missing in the archive as it is.
    pub accepts_damage: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum RestoreMode {
    Plain,
    /// It counts as finished when the follower has reached the archive's end.
    Follow,
    Rollback,
}

pub struct Promote {
    pub accepts_loss: bool,
}

/// Asks what a rollback would lose, and changes nothing.
pub struct PlanRollback;

pub struct RollbackPlan {
    pub source: RestoreSource,
    /// The segments that have lost every copy. There are none once a rollback has passed the point of no return.
    pub lost: Vec<SegmentId>,
    pub later_commits: u64,
    pub named_snapshots: Vec<String>,
}

pub struct RestoreReport {
    pub source: RestoreSource,
    pub is_finished: bool,
    /// Counted from 1. It is 0 if the call only began the restore, or prepared a rollback.
    pub pass: u16,
    pub passes: u16,
    pub bytes_done: u64,
    pub bytes: u64,
    /// Set by the step that creates a single table.
    pub foreign_keys_left_out: Vec<String>,
    /// The tables that this step gave a damaged file.
    pub damaged_tables: Vec<String>,
}

/// Gives up an unfinished restore, and returns whether there was one.
pub struct CancelRestore;

macro_rules! calls {
    ($($wire_name:literal: $call:ident -> $reply:ty = $method:ident, cancellable: $cancellable:literal;)*) => {
        $(impl Call for $call {
            type Reply = $reply;
            const NAME: &'static str = $wire_name;
            const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
            const CANCELLABLE: bool = $cancellable;
        })*

        pub fn serve(network: &Network, coordinator: &Arc<Coordinator>) {
            $(let asked = coordinator.clone();
            network.handle(move |call: $call| {
                let leader = asked.leader_for_operator(asked.config().digest());
                async move {
                    let leader = leader?;
                    leader.while_leading(leader.$method(call)).await
                }
            });)*
        }
    };
}

calls! {
    "set_archive": SetArchive -> () = set_archive, cancellable: true;
    "stop_archive": StopArchive -> () = stop_archive, cancellable: true;
    "unfence": Unfence -> bool = unfence, cancellable: true;
    "promote": Promote -> Promotion = promote, cancellable: false;
    "plan_rollback": PlanRollback -> RollbackPlan = plan_rollback, cancellable: true;
    "backup": Backup -> Archived = backup, cancellable: true;
    "prune_archive": PruneArchive -> u64 = prune_archive, cancellable: true;
    "advance_restore": AdvanceRestore -> RestoreReport = advance_restore_unless_fenced, cancellable: false;
    "cancel_restore": CancelRestore -> bool = cancel_restore, cancellable: false;
}

impl Leader {
    /// Below cluster version 5, the log itself would let the step pass.
    async fn advance_restore_unless_fenced(self: &Arc<Self>, call: AdvanceRestore) -> Result<RestoreReport> {
        self.applied().state.check_restore_may_go_on()?;
        self.advance_restore(call).await
    }

    /// Makes a call that may take hours, unless the primary is lost first. It lets go of the route, so that no drain
    /// waits for the call.
    pub(crate) async fn call_primary<C: Call>(&self, segment: SegmentId, route: Route, call: C) -> Result<C::Reply> {
        let address = route.address.clone();
        let target = route.target;
        drop(route);
        tokio::select! {
            reply = self.log.peers.network.call(&address, &call) => Ok(reply?),
            _ = self.membership_where(|state| !state.membership(segment).still_has(target)) => {
                Err(SqlError::interrupted(format!("segment {segment} lost its primary")))
            }
        }
    }
}
