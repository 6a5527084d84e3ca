//! Keeps the catalog's later fields out of the log while a coordinator would skip them.
//!
//! The first build of format version 2 skips some fields that version 2 has gained since, and keeps its catalog when it is
//! upgraded. It would then differ from the others' for good. The cluster version cannot tell that build from this one, so
//! the coordinators are asked. One that is silent is not waited for, since one failure must not stop DDL.

use std::time::Duration;

use futures::future::join_all;
use interconnect::{CallError, Network};
use model::call::{Call, Lane};
use model::catalog::CatalogChange;
use model::{Result, SqlError, SqlState};

use crate::LocalLog;

const PATIENCE: Duration = Duration::from_secs(2);

/// A build that skips the later fields does not know this call, and refuses it.
pub(crate) struct KeepsLaterFields;

impl Call for KeepsLaterFields {
    type Reply = ();
    const NAME: &'static str = "keeps_later_fields";
    const LANE: Lane = Lane::Control;
}

/// Call it before listening, so that a coordinator which is only starting never refuses.
pub(crate) fn serve(network: &Network) {
    network.handle(|KeepsLaterFields| std::future::ready(Ok(())));
}

impl LocalLog {
    /// Fails if another coordinator would apply less than the whole of these changes.
    pub async fn check_all_would_keep(&self, changes: &[CatalogChange]) -> Result<()> {
        if !changes.iter().any(CatalogChange::has_later_fields) {
            return Ok(());
        }
        let peers = &self.log.peers;
        let ask = async |peer| (peer, peers.call(peer, &KeepsLaterFields, PATIENCE).await);
        let answers = join_all(peers.others().map(ask)).await;
        let Some((peer, _)) = answers.iter().find(|(_, answer)| matches!(answer, Err(CallError::Refused(_)))) else {
            return Ok(());
        };
        let message = format!("this definition needs a newer build than host {} runs", peers.host_name_of(*peer));
        Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).hint("Finish upgrading the cluster."))
    }
}
