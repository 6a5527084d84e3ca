//! Keeps three empty coordinators from beginning a log until an operator tells them to.
//!
//! They cannot tell a new cluster from one whose disks were replaced, or that has moved on to other hosts. So they stay
//! out of Raft until one of them has a log, or `ledgerline init` sends [`Found`]. The founding itself is one flush: the
//! first entry of coordinator 0's log. Nothing else is stored, so a command that is interrupted can simply be run again.
//!
//! Invariant: a log is begun only by a process that was sent [`Found`], and then heard from both others that they have none.

use std::future::ready;
use std::sync::Arc;

use model::call::{Call, TrafficClass};
use model::config::ConfigDigest;
use model::{SqlError, SqlState};
use parking_lot::Mutex;

use super::Peers;
use super::rejoin::last_of;
use super::store::Store;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FoundingState {
    /// It has no log, and has yet to hear from both of the others.
    #[default]
    Unknown,
    /// None of the three has a log.
    Awaited,
    /// It has a log, or its folder shows that it once had one.
    Founded,
}

pub struct GetFoundingState;

impl Call for GetFoundingState {
    type Reply = FoundingState;
    const NAME: &'static str = "raft.founding_state";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    /// There is no cluster version yet. A coordinator of an earlier build refuses the call.
    const IS_NEGOTIATED: bool = true;
}

/// An operator's word that the cluster is new. A coordinator that does not [await](FoundingState::Awaited) it ignores it.
pub struct Found {
    pub config_digest: ConfigDigest,
}

impl Call for Found {
    type Reply = ();
    const NAME: &'static str = "raft.found";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const IS_NEGOTIATED: bool = true;
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Consent {
    #[default]
    NotNeeded,
    Awaited,
    Given,
}

/// The operator's consent, which is kept in memory only.
#[derive(Clone, Default)]
pub(super) struct Founding(Arc<Mutex<Consent>>);

impl Founding {
    pub(super) fn serve(peers: &Peers, store: &Store, had_a_log: bool) -> Founding {
        let founding = Founding::default();
        let asked = founding.clone();
        let store = store.clone();
        peers.network.handle(move |GetFoundingState| {
            let has_log = last_of(&store.image()).is_some();
            ready(Ok(match *asked.0.lock() {
                _ if has_log || had_a_log => FoundingState::Founded,
                Consent::NotNeeded => FoundingState::Unknown,
                Consent::Awaited | Consent::Given => FoundingState::Awaited,
            }))
        });
        let told = founding.clone();
        let own_digest = peers.config.digest();
        peers.network.handle(move |Found { config_digest }| {
            if config_digest != own_digest {
                return ready(Err(SqlError::new(SqlState::CONFIG_FILE_ERROR, "the configuration files differ")));
            }
            told.replace(Consent::Awaited, Consent::Given);
            ready(Ok(()))
        });
        founding
    }

    /// Notes that none of the three coordinators has a log, and returns whether to begin one.
    pub(super) fn may_begin_log(&self) -> bool {
        self.replace(Consent::NotNeeded, Consent::Awaited) == Consent::Given
    }

    /// Forgets any consent, since it was given for three coordinators that were known to be empty.
    pub(super) fn withdraw(&self) {
        *self.0.lock() = Consent::NotNeeded;
    }

    fn replace(&self, expected: Consent, new: Consent) -> Consent {
        let mut consent = self.0.lock();
        if *consent == expected {
            *consent = new;
        }
        *consent
    }
}
