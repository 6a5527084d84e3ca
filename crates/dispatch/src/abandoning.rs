//! Tells the segments which attempts at a write will never count, so that their files go before the transaction ends.
//!
//! Nothing depends on this: the call may be lost. A copy refuses whoever names an abandoned statement, so a mistake here could
//! fail a transaction, but not change its rows.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use interconnect::Network;
use leader::LeaderHandle;
use model::call::Address;
use model::{SegmentId, TxnId};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use segment_api::Abandon;

use crate::query::Dispatch;

const TIMEOUT: Duration = Duration::from_secs(10);

/// Statement numbers that do not count yet. Dropping it abandons them.
pub struct Uncounted {
    network: Arc<Network>,
    leader: LeaderHandle,
    txn: Option<TxnId>,
    runtime: tokio::runtime::Handle,
    sent: Mutex<Sent>,
}

#[derive(Default)]
struct Sent {
    statements: RoaringBitmap,
    segments: BTreeSet<SegmentId>,
    /// The copies that have run them. One that has lost its role since still has its files.
    addresses: BTreeSet<Address>,
}

impl Dispatch {
    pub fn uncounted(&self) -> Uncounted {
        Uncounted {
            network: self.dispatcher.network.clone(),
            leader: self.view.leader.clone(),
            txn: self.view.txn,
            runtime: tokio::runtime::Handle::current(),
            sent: Mutex::default(),
        }
    }
}

impl Uncounted {
    pub fn add(&self, statements: impl IntoIterator<Item = u32>, segments: &[SegmentId]) {
        let mut sent = self.sent.lock();
        sent.statements.extend(statements);
        sent.segments.extend(segments);
    }

    pub(crate) fn add_copies(&self, addresses: impl Iterator<Item = Address>) {
        self.sent.lock().addresses.extend(addresses);
    }

    /// Leaves all of them to the caller.
    pub(crate) fn release(&self) {
        self.sent.lock().statements.clear();
    }

    pub(crate) fn abandon_all_but(&self, kept: &RoaringBitmap) {
        let sent = &mut *self.sent.lock();
        let statements = &sent.statements - kept;
        sent.statements &= kept;
        let Some(txn) = self.txn else { return };
        if statements.is_empty() {
            return;
        }
        let members = sent.segments.iter().flat_map(|segment| self.leader.members(*segment)).flatten();
        sent.addresses.extend(members.map(|place| self.leader.address_of(place)));
        let addresses = sent.addresses.clone();
        let network = self.network.clone();
        self.runtime.spawn(async move {
            let call = Abandon { txn, statements };
            let calls = addresses.iter().map(|address| network.call(address, &call));
            let _ = tokio::time::timeout(TIMEOUT, futures::future::join_all(calls)).await;
        });
    }
}

impl Drop for Uncounted {
    fn drop(&mut self) {
        memory::charge_to_process(|| self.abandon_all_but(&RoaringBitmap::new()));
    }
}
