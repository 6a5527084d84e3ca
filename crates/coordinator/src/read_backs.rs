//! Keeps a spare copy until a member has read its own files again.
//!
//! The failure detector goes by what the members last found, which may be two weeks old. A block that has gone bad on both
//! since then may be sound only on the spare.
//!
//! Invariant: a copy is dropped only after a pass that began once it was due to go, and whose findings have been reported.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use model::SegmentId;
use model::version::FormatVersion;
use protocol::{ClusterState, Command, Member, Place, ReadBack};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep};

use crate::Leader;

/// The longest that it takes a copy to report the damage that it has found.
const REPORT_DELAY: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A pass that ended longer ago is made again.
const MAX_AGE: Duration = Duration::from_secs(600);

/// By each spare that is due to be dropped.
#[derive(Default)]
pub(crate) struct ReadBacks(BTreeMap<(SegmentId, Place), Pass>);

struct Pass {
    reader: Member,
    /// When it ended, and whether the reader had no damaged file.
    outcome: Arc<OnceLock<(Instant, bool)>>,
    task: AbortHandle,
}

impl Drop for Pass {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl ReadBacks {
    /// Takes out the drops that must wait, and begins the passes that they wait for. The detector proposes them again.
    pub fn hold_back_drops(&mut self, leader: &Leader, state: &ClusterState, commands: &mut Vec<Command>) {
        self.0.retain(|(segment, spare), pass| {
            let membership = state.membership(*segment);
            let is_member = [membership.primary, membership.mirror].iter().flatten().any(|it| it.place == *spare);
            let is_stale = pass.outcome.get().is_some_and(|(ended, _)| ended.elapsed() > MAX_AGE);
            membership.copies.contains(spare) && !is_member && membership.has(pass.reader) && !is_stale
        });
        commands.retain(|command| match *command {
            Command::DropCopy { segment, place, .. } if state.version() >= FormatVersion::V7 => {
                let Some(mirror) = state.membership(segment).mirror else { return false };
                let pass =
                    self.0.entry((segment, place)).or_insert_with(|| Pass::begin(leader, segment, place, mirror));
                pass.outcome.get().is_some_and(|&(ended, is_sound)| {
                    is_sound || leader.heartbeats.has_answered_since((segment, pass.reader.place), ended + REPORT_DELAY)
                })
            }
            _ => true,
        });
    }
}

impl Pass {
    fn begin(leader: &Leader, segment: SegmentId, spare: Place, reader: Member) -> Pass {
        let network = leader.log.peers.network.clone();
        let address = leader.address_of(reader.place);
        let outcome = Arc::new(OnceLock::new());
        let result = outcome.clone();
        let task = leader.runtime.spawn(async move {
            loop {
                match network.call(&address, &ReadBack { segment, spare }).await {
                    Ok(is_sound) => return result.set((Instant::now(), is_sound)),
                    Err(_) => sleep(RETRY_INTERVAL).await,
                }
            }
        });
        Pass { reader, outcome, task: task.abort_handle() }
    }
}
