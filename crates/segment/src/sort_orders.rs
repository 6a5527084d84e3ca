//! Sends the mirror the new order of the rows that a compaction has sorted, before that commits.
//!
//! With it the mirror, once promoted, can find the rows that open transactions have deleted from the replaced files.
//! Nothing else needs it, so the commit goes on without if the mirror does not take it.

use std::sync::Arc;
use std::time::Duration;

use model::call::{Call, TrafficClass};
use model::version::{self, FormatVersion};
use model::{Result, SqlError, TxnId};
use protocol::Place;
use storage::{FileId, OrderPage, WriteSet};
use tokio::time::timeout;

use crate::server::Server;

const PAGE_TIMEOUT: Duration = Duration::from_secs(10);

pub struct MirrorOrder {
    pub(crate) txn: TxnId,
    pub(crate) sort: FileId,
    pub(crate) number: u32,
    pub(crate) ranks: Vec<u32>,
}

impl Call for MirrorOrder {
    type Reply = ();
    const NAME: &'static str = "mirror_order";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Files;
}

/// Call once the mirror has the write set.
pub async fn send(server: &Server, mirror: Place, writes: &Arc<WriteSet>) {
    if !version::allows(FormatVersion::V7) {
        return;
    }
    for page in writes.order_pages() {
        if let Err(error) = send_page(server, mirror, writes.clone(), page).await {
            tracing::warn!("the mirror lacks the order of a sort, and could not follow its rows: {error}");
            return;
        }
    }
}

async fn send_page(server: &Server, mirror: Place, writes: Arc<WriteSet>, page: OrderPage) -> Result<()> {
    let txn = writes.txn;
    let read = move || writes.read_order(page).ok_or_else(|| SqlError::interrupted("it cannot be read here"));
    let call = MirrorOrder { txn, sort: page.sort, number: page.number, ranks: crate::blocking(read).await? };
    let answer = timeout(PAGE_TIMEOUT, server.peers.call(mirror, &call)).await;
    Ok(answer.map_err(|_| SqlError::interrupted("it did not answer"))??)
}

pub async fn accept(server: Arc<Server>, MirrorOrder { txn, sort, number, ranks }: MirrorOrder) -> Result<()> {
    crate::blocking(move || server.store.accept_order(txn, OrderPage { sort, number }, &ranks)).await
}
