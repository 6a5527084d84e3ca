//! Tells an operator why a coordinator does not [rejoin](super::rejoin), and takes the operator's word that it should.
//!
//! Invariant: that word counts for one attempt to join, and only if an attempt has already failed for want of a log.

use std::future::ready;
use std::sync::Arc;

use model::call::{Call, TrafficClass};
use parking_lot::Mutex;
use protocol::LogStatus;

use super::Peers;
use super::rejoin::Memory;
use super::store::Store;

pub struct GetJoinState;

impl Call for GetJoinState {
    type Reply = JoinState;
    const NAME: &'static str = "raft.join_state";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    /// A coordinator without a log does not know the cluster version. One of an earlier build refuses the call.
    const IS_NEGOTIATED: bool = true;
}

#[derive(Clone, Default)]
pub struct JoinState {
    /// Whether it has no log, though it may have had one.
    pub has_no_log: bool,
    /// Which log it waits for, and what to do about that.
    pub missing_log: Option<String>,
    /// Whether there is no host left whose start could help.
    pub needs_operator: bool,
}

#[derive(Clone, Default)]
pub struct Waiting(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    shown: JoinState,
    is_loss_accepted: bool,
}

impl Waiting {
    pub(super) fn serve(peers: &Peers, store: &Store, had_a_log: bool) -> Waiting {
        let waiting = Waiting::default();
        let asked = waiting.clone();
        let store = store.clone();
        let is_first_of_generation = peers.is_first_of_generation;
        peers.network.handle(move |GetJoinState| {
            let memory = Memory { is_first_of_generation, ..Memory::of(&store.image(), had_a_log) };
            let has_no_log = memory.log_status() == LogStatus::Empty;
            ready(Ok(JoinState { has_no_log, ..asked.0.lock().shown.clone() }))
        });
        waiting
    }

    /// Called after each attempt.
    pub(super) fn note(&self, missing_log: Option<String>, needs_operator: bool) {
        let mut state = self.0.lock();
        state.is_loss_accepted &= missing_log.is_some();
        state.shown = JoinState { missing_log, needs_operator, ..JoinState::default() };
    }

    pub fn accept_loss(&self) {
        let mut state = self.0.lock();
        state.is_loss_accepted = state.shown.missing_log.is_some();
    }

    pub(super) fn take_acceptance(&self) -> bool {
        std::mem::take(&mut self.0.lock().is_loss_accepted)
    }
}
