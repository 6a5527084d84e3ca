//! Keeps a coordinator that has moved from being in two places at once.
//!
//! A move does not change Raft's members. To Raft it is a restart with an empty disk, which [`super::rejoin`] makes safe
//! provided that the old process is dead. But its host may be paused or cut off, so the other two must *treat* it as
//! dead. Each move begins a new generation of that coordinator, and each of Raft's calls carries a [`Fence`]:
//!
//! - A call is answered only if both sides agree on the generations of the caller and of the callee. This is checked
//!   again after the call has taken effect, and the caller drops a reply from a generation that has ended meanwhile.
//! - The new process rejoins only once both others agree with it on all three generations. By then neither will
//!   acknowledge anything to the old one, so all that the old one helped to commit is in the logs that it is shown.
//! - A coordinator whose disk has forgotten the move must rejoin too, and so cannot take part until it has learned of it.
//!
//! Invariant: once a generation takes part in Raft, no earlier one of the same coordinator is part of any majority.

use std::sync::atomic::Ordering;
use std::time::Duration;

use interconnect::CallError;
use model::call::Call;
use model::config::{COORDINATORS, Generations};
use model::{CoordinatorId, Result, SqlError};

use super::Peers;
use super::confirm::WhichTerm;
use super::format::{Append, AskForVote, HandOver, InstallSnapshot};

/// Who is calling, and the generations that it knows.
#[derive(Clone, Copy, Debug)]
pub struct Fence {
    pub(super) from: CoordinatorId,
    pub(super) generations: Generations,
}

/// A call that carries a fence. It has none until the cluster version allows coordinators to move.
pub trait Fenced: Call {
    fn fence(&mut self) -> &mut Option<Fence>;
}

macro_rules! fenced {
    ($($call:ty),*) => {$(
        impl Fenced for $call {
            fn fence(&mut self) -> &mut Option<Fence> {
                &mut self.fence
            }
        }
    )*};
}

fenced!(Append, AskForVote, HandOver, InstallSnapshot, WhichTerm);

impl Peers {
    /// The generations as this process knows them. Its own is the one with which it started.
    pub(super) fn generations(&self) -> Generations {
        let mut generations = self.directory.current().generations();
        generations.0[usize::from(self.me.0)] = self.config.generations().of(self.me);
        generations
    }

    /// Makes a call that a replaced process must neither make nor answer.
    pub(crate) async fn call_fenced<C: Fenced>(
        &self,
        peer: CoordinatorId,
        mut call: C,
        timeout: Duration,
    ) -> Result<C::Reply, CallError> {
        let generations = self.generations();
        *call.fence() = Some(Fence { from: self.me, generations });
        let reply = self.call(peer, &call, timeout).await?;
        if self.generations().of(peer) != generations.of(peer) {
            return Err(CallError::Lost(format!("coordinator {peer} has moved")));
        }
        if self.is_retired.load(Ordering::SeqCst) {
            return Err(CallError::Lost("this coordinator has moved".to_owned()));
        }
        Ok(reply)
    }

    pub(crate) fn check_fence(&self, fence: Option<Fence>) -> Result<()> {
        if admits(self.me, self.generations(), fence) && !self.is_retired.load(Ordering::SeqCst) {
            return Ok(());
        }
        Err(SqlError::interrupted("a coordinator has moved, and one side has not learned of it"))
    }
}

fn admits(me: CoordinatorId, known: Generations, fence: Option<Fence>) -> bool {
    match fence {
        Some(Fence { from, generations }) => {
            usize::from(from.0) < COORDINATORS && [from, me].iter().all(|&id| generations.of(id) == known.of(id))
        }
        // The caller is unknown, so it might be any coordinator that has moved.
        None => known == Generations::default(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_generations_of_the_two_sides_count() {
        let from = |id, generations| Some(Fence { from: CoordinatorId(id), generations: Generations(generations) });
        let admitted = |fence| admits(CoordinatorId(0), Generations([1, 2, 0]), fence);
        assert!(admitted(from(1, [1, 2, 0])));
        assert!(admitted(from(2, [1, 1, 0])), "the move of a third must not part the two that stay");
        assert!(!admitted(from(1, [1, 1, 0])), "the caller has been replaced");
        assert!(!admitted(from(1, [1, 3, 0])), "the caller's predecessor is not shut out yet");
        assert!(!admitted(from(2, [2, 2, 0])), "the call is meant for this process's successor");
        assert!(!admitted(from(3, [1, 2, 0])));
        assert!(!admitted(None));
    }
}
