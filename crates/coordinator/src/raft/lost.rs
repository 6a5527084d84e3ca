//! An operator's word that a peer is gone, so that this coordinator may restart without hearing from it.
//!
//! The declaration lapses when the peer is next heard from. An old disk may hold one that has lapsed, and so may two
//! disks from one backup. So it counts only if the remaining peer holds it too, and has it from the operator or has
//! rejoined since it last started. If both restart at once, the operator is asked again.
//!
//! Invariant: the lapse is flushed before this coordinator takes an entry from that peer, or counts its answer.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use model::call::{Call, TrafficClass};
use model::{CoordinatorId, SqlError, SqlState};

use super::Peers;
use super::confirm::WhichTerm;
use super::store::{Change, Image, Store};

const LOOK_EVERY: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// An operator's word that this coordinator's process is gone, so that the others may restart without it.
pub struct DeclareLost(pub CoordinatorId);

impl Call for DeclareLost {
    type Reply = ();
    const NAME: &'static str = "raft.declare_lost";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

pub fn serve(peers: &Peers, store: &Store) {
    let told = store.clone();
    let me = peers.me;
    peers.network.handle(move |DeclareLost(lost)| {
        let store = told.clone();
        async move {
            if lost == me {
                let message = format!("coordinator {lost} is running, so it is not lost");
                return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
            }
            store.save(Change::Lost(Some(lost))).await?;
            store.is_lost_confirmed.store(true, Ordering::Relaxed);
            Ok(())
        }
    });
}

impl Store {
    /// Ends any declaration that this peer is lost.
    pub(super) async fn note_alive(&self, peer: CoordinatorId) -> io::Result<()> {
        self.save_if(|image| image.lost == Some(peer), Change::Lost(None)).await
    }

    /// The image, without a declaration that only the disk speaks for.
    pub(super) fn image_for_peer(&self) -> Image {
        let is_confirmed = self.is_lost_confirmed.load(Ordering::Relaxed);
        let image = self.image().clone();
        Image { lost: image.lost.filter(|_| is_confirmed), ..image }
    }
}

/// Two standbys never call each other otherwise, so one would not notice that the other is back.
/// Returns if the disk fails.
pub async fn watch_for_return(peers: Arc<Peers>, store: Store) -> io::Result<()> {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let Some(lost) = peers.others().find(|peer| store.image().lost == Some(*peer)) else { continue };
        if peers.call_fenced(lost, WhichTerm { fence: None }, CALL_TIMEOUT).await.is_ok() {
            tracing::info!("coordinator {lost} has returned, so it is no longer declared lost");
            store.note_alive(lost).await?;
        }
    }
}
